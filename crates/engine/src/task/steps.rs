//! Feeds a task step by step. A step is some of the task's span, with the rows of every route in it.
//!
//! Where a step may end depends on what the task's positions count. Each step pushes the plans and writers
//! out of the cache, so steps are long. But they fit in memory, so that a hot bundle's join rarely spills.

use std::sync::Arc;

use futures::{StreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rebundle_columnar::{Scan, ScanBatch};
use rebundle_model::plan::Splitting;
use rebundle_model::{BlockRange, Span};

use super::by_block::leading;
use super::gather::{Gather, Size, Step};
use super::routes::Reads;
use super::shared_scan::{Load, SharedScan};
use super::shelves::{Scans, Shelves};
use super::source::{Reader, Source};
use super::spool::Spool;
use super::{Halt, LeasedTask};
use crate::{Fault, Input};

/// The rows of its largest source that a step of several blocks should have, if time and memory allow.
const STEP_ROWS: u64 = 120_000;
/// Files this many times smaller than the memory for a step's rows are taken to fit there.
const EXPANSION: u64 = 4;

/// The scans that a task begins with. They fetch while it waits for its turn.
pub enum Start {
    /// A position is a row's ordinal, and any rows will do for a step.
    Rows(Scan),
    /// A position is a block's offset, and a step has all rows of some blocks from every source.
    Blocks(Vec<Scans>),
    /// The same, but this span is small enough for one step. So its blocks need not be counted.
    Small(Span, Vec<Scan>),
    /// There is one step, of any size.
    Whole(Vec<Unbounded>),
}

pub enum Unbounded {
    /// Several inputs need the source, so it is read once and kept.
    Kept(Scan),
    /// Each route is read from the store whenever it is opened. This is the first one's scan.
    Streamed(Scan),
}

impl Start {
    /// `pace` is the rows that the first step may have. `spool` is the memory for a step's rows.
    pub fn new(
        reads: &Reads,
        lease: &LeasedTask,
        unit: Splitting,
        pace: u64,
        spool: usize,
    ) -> Self {
        let (sources, span) = (&reads.sources, lease.unclaimed());
        let bundle = lease.task.bundle.blocks();
        match (unit, &sources[..]) {
            (Splitting::Rows, [source]) => Self::Rows(source.scan_in_steps(bundle, Some(span))),
            (Splitting::Blocks, [_, ..]) => {
                let blocks = blocks(lease, span);
                let is_small = |it: &Source| it.lies_in(blocks) && it.rows() <= pace.min(STEP_ROWS);
                if !sources.iter().all(is_small) {
                    return Self::Blocks(
                        sources.iter().map(|it| Scans::start(it, blocks)).collect(),
                    );
                }
                Self::Small(span, sources.iter().map(|it| it.scan_in_steps(blocks, None)).collect())
            }
            _ => {
                let fits =
                    sources.iter().map(Source::bytes).sum::<u64>() * EXPANSION < spool as u64;
                let keeps = fits || reads.inputs.len() > 1;
                let start = |(source, uses): (&Source, &usize)| match keeps && *uses > 1 {
                    true => Unbounded::Kept(source.scan(bundle, |_| {})),
                    false => Unbounded::Streamed(source.nth_route(0).scan(bundle, |_| {})),
                };
                Self::Whole(sources.iter().zip(&reads.uses).map(start).collect())
            }
        }
    }
}

fn blocks(lease: &LeasedTask, span: Span) -> BlockRange {
    let first = lease.task.bundle.first_block();
    BlockRange { start: first + span.start, end: first + span.end }
}

/// Feeds what is left of the task, unless it is stopped first.
pub async fn feed(
    shared_scan: &mut SharedScan<'_>,
    sources: &[Source],
    start: Start,
) -> Result<(), Halt> {
    let lease = shared_scan.lease;
    let mut cursor = match start {
        Start::Whole(scans) => {
            let whole = lease.stop.run_until_cancelled(whole(shared_scan, sources, scans));
            return whole.await.unwrap_or(Ok(()));
        }
        Start::Rows(scan) => Cursor::Rows(Box::new(Reader::new(scan, lease)), Vec::new()),
        Start::Small(span, scans) => Cursor::Small(span, scans),
        Start::Blocks(scans) => Cursor::Uncounted(scans),
    };
    while !lease.unclaimed().is_empty() {
        let next = lease.stop.run_until_cancelled(cursor.next(shared_scan, sources)).await;
        let Some((step, load, end)) = next.transpose()?.flatten() else { break };
        shared_scan.feed(&step, load).await?;
        shared_scan.reach(end);
        shared_scan.keep(step).await?;
    }
    Ok(())
}

enum Cursor {
    /// Has each route's latest batch, with how many of its rows have been fed.
    Rows(Box<Reader>, Vec<(ScanBatch, usize)>),
    Small(Span, Vec<Scan>),
    Uncounted(Vec<Scans>),
    Blocks(Vec<Shelves>),
}

/// A step that has been claimed, and the position at which it ends.
type Claimed = Option<(Step, Load, u64)>;

impl Cursor {
    async fn next(
        &mut self,
        shared_scan: &SharedScan<'_>,
        sources: &[Source],
    ) -> Result<Claimed, Fault> {
        let (lease, spool) = (shared_scan.lease, &shared_scan.runner.spool());
        loop {
            match self {
                Self::Rows(reader, held) => return some_rows(shared_scan, reader, held).await,
                Self::Blocks(shelves) => return some_blocks(shared_scan, shelves, spool).await,
                Self::Small(span, scans) => {
                    let Some(claimed) = lease.claim(span.end) else { return Ok(None) };
                    if claimed == *span {
                        let mut step = Step::default();
                        for (source, scan) in sources.iter().zip(std::mem::take(scans)) {
                            step.extend(all_of(source, scan, lease, spool).await?);
                        }
                        let rows = sources.iter().map(Source::rows).max().unwrap_or(0);
                        return Ok(Some((step, Load::Blocks { rows }, span.end)));
                    }
                    // A split has given some of the scans' rows to another task.
                    lease.rewind(claimed.start);
                    let start = |source| Scans::start(source, blocks(lease, claimed));
                    *self = Self::Uncounted(sources.iter().map(start).collect());
                }
                Self::Uncounted(scans) => {
                    let (mut shelves, dealt) = (Vec::new(), shared_scan.runner.spool());
                    let dealt = dealt.part(sources.len());
                    for (source, scans) in sources.iter().zip(std::mem::take(scans)) {
                        let wanted = blocks(lease, lease.unclaimed());
                        shelves.push(Shelves::open(source, scans, wanted, lease, &dealt).await?);
                    }
                    *self = Self::Blocks(shelves);
                }
            }
        }
    }
}

/// As many of the scan's next rows as every function can take in one call.
async fn some_rows(
    shared_scan: &SharedScan<'_>,
    reader: &mut Reader,
    held: &mut Vec<(ScanBatch, usize)>,
) -> Result<Claimed, Fault> {
    let (lease, unclaimed) = (shared_scan.lease, shared_scan.lease.unclaimed());
    while held.first().is_none_or(|(read, _)| read.position <= unclaimed.start) {
        held.clear();
        reader.scan.stop_at(unclaimed.end);
        let Some(routes) = reader.next_until(u64::MAX).await? else {
            // Whatever is left holds no rows for the functions.
            return Ok(lease.claim(unclaimed.end).map(|it| (Step::default(), Load::Rows, it.end)));
        };
        held.extend(routes.into_iter().map(|read| (read, 0)));
    }
    let end =
        |(at, rows): (usize, usize)| held[at].0.position_after(held[at].1.saturating_add(rows));
    let end = shared_scan.paces().map(end).min().unwrap_or(held[0].0.position);
    // A split may come at any time, and leave the rest of the batches to another task.
    let Some(span) = lease.claim(end) else { return Ok(None) };
    let mut step = Step::default();
    for (read, fed) in held {
        let rows = read.rows_before(span.end) - *fed;
        let batch = read.batch.slice(*fed, rows);
        step.sizes.push(Size { rows: rows as u64, bytes: 0 });
        step.inputs.push(Input::of(Vec::from_iter((rows > 0).then_some(batch))));
        *fed += rows;
    }
    Ok(Some((step, Load::Rows, span.end)))
}

/// As many blocks as the pace allows, but always one that has rows.
async fn some_blocks(
    shared_scan: &SharedScan<'_>,
    shelves: &mut [Shelves],
    spool: &Spool,
) -> Result<Claimed, Fault> {
    let lease = shared_scan.lease;
    let rows_in = |block| shelves.iter().map(|it| it.histogram().rows_in(block)).max().unwrap_or(0);
    let rows_of = |blocks: BlockRange| (blocks.start..blocks.end).map(rows_in).sum::<u64>();
    let unclaimed = blocks(lease, lease.unclaimed());
    // Steps of even size leave no crumb for the last.
    let (left, most) = (rows_of(unclaimed), shared_scan.pace().min(STEP_ROWS));
    let even = left.div_ceil(left.div_ceil(most).max(1));
    let end = leading(unclaimed, (even + even / 16).min(most), rows_in).end;
    let Some(span) = lease.claim(end - lease.task.bundle.first_block()) else { return Ok(None) };

    let (rows, mut step) = (rows_of(blocks(lease, span)), Step::default());
    for source in shelves {
        step.extend(source.take(blocks(lease, span), spool).await?);
    }
    Ok(Some((step, Load::Blocks { rows }, span.end)))
}

async fn all_of(
    source: &Source,
    scan: Scan,
    lease: &Arc<LeasedTask>,
    spool: &Spool,
) -> Result<Step, Fault> {
    let mut gather = Gather::new(source, spool);
    gather.read(&mut Reader::new(scan, lease), u64::MAX).await?;
    gather.finish()
}

async fn whole(
    shared_scan: &mut SharedScan<'_>,
    sources: &[Source],
    scans: Vec<Unbounded>,
) -> Result<(), Halt> {
    let (lease, spool, mut step) = (shared_scan.lease, shared_scan.runner.spool(), Step::default());
    for (source, scan) in sources.iter().zip(scans) {
        step.extend(match scan {
            Unbounded::Kept(scan) => all_of(source, scan, lease, &spool).await?,
            Unbounded::Streamed(first) => {
                let (mut first, routes) = (Some(first), 0..source.options.routes.len());
                let input = |at| {
                    from_store(
                        source.nth_route(at),
                        lease.task.bundle.blocks(),
                        first.take(),
                        lease,
                    )
                };
                Step::of(routes.map(input).collect_vec())
            }
        });
    }
    shared_scan.feed(&step, Load::Fixed).await?;
    // Claimed last, so that progress never shows a running call as complete.
    if let Some(all) = lease.claim(lease.task.span.end) {
        shared_scan.reach(all.end);
    }
    Ok(())
}

/// Reads the store again each time that it is opened.
pub fn from_store(
    source: Source,
    blocks: BlockRange,
    first: Option<Scan>,
    lease: &Arc<LeasedTask>,
) -> Input {
    let shared = Arc::new((source, Arc::clone(lease), Mutex::new(first)));
    Input::new(move || {
        let shared = Arc::clone(&shared);
        // A plan opens all of its scans at once, but seldom reads many at once.
        let start = async move {
            let (source, lease, first) = &*shared;
            let again = || source.scan(blocks, |options| options.memory /= 2);
            Reader::new(first.lock().take().unwrap_or_else(again), lease).into_batches()
        };
        stream::once(start).flatten().boxed()
    })
}
