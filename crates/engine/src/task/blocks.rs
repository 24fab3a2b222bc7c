//! Feeds block-local functions: a call gets all rows of some consecutive blocks, from every source.
//! Calls are kept small, so a join or an aggregate over a hot bundle rarely needs to spill.
//!
//! Where positions are rows, a block belongs to the span that has its [`Census::starts`], and
//! row-wise functions may share the scan. They get exactly the span's rows, as they would alone.
//!
//! [`Census::starts`]: super::census::Census::starts

use itertools::Itertools;
use rebundle_model::plan::Splitting;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, Span};

use super::census::leading;
use super::shared_scan::{Load, SharedScan};
use super::shelves::{Counted, Scans};
use super::source::Source;
use super::{Halt, LeasedTask, rows};

/// Routes may be empty for a while and then not, and a call cannot be split.
const MAX_CALL_ROWS: u64 = 1 << 18;

pub fn scan(source: &Source, lease: &LeasedTask, splitting: Splitting) -> Scans {
    let (bundle, span) = (lease.task.bundle.blocks(), lease.unclaimed());
    if splitting == Splitting::Blocks {
        let blocks = BlockRange { start: bundle.start + span.start, end: bundle.start + span.end };
        return Scans::start(source, blocks, true);
    }
    Scans::start(source, bundle, span.len() == splitting.extent(source.files()))
}

/// The position of each of a bundle's blocks, and then its extent.
struct Starts {
    first_block: u64,
    positions: Vec<u64>,
}

impl Starts {
    fn of(&self, block: u64) -> u64 {
        self.positions[(block - self.first_block) as usize]
    }

    fn blocks(&self, span: Span) -> BlockRange {
        let from = |position| self.positions.partition_point(|start| *start < position) as u64;
        let [start, end] = [span.start, span.end].map(|it| self.first_block + from(it));
        BlockRange { start, end }
    }
}

pub async fn feed(
    shared_scan: &mut SharedScan<'_>,
    sources: &[Source],
    scans: Vec<Scans>,
    splitting: Splitting,
) -> Result<(), Halt> {
    let outcome = feed_calls(shared_scan, sources, scans, splitting).await;
    if outcome.is_err() {
        // The open files may have rows from past the last position that was reached.
        shared_scan.discard();
    }
    outcome
}

async fn feed_calls(
    shared_scan: &mut SharedScan<'_>,
    sources: &[Source],
    scans: Vec<Scans>,
    splitting: Splitting,
) -> Result<(), Halt> {
    let (lease, runner) = (shared_scan.lease, shared_scan.runner);
    let memory = runner.budget.spool() / sources.len();
    // Operators hold several copies of their input.
    let call_bytes = shared_scan.memory().unwrap_or(runner.budget.operators())
        / if shared_scan.frugal { 32 } else { 8 };
    let has_rows = shared_scan.has_row_wise();

    let open = async {
        let first_block = lease.task.bundle.first_block();
        let mut starts = Starts { first_block, positions: (0..=BUNDLE_BLOCKS).collect() };
        let mut shelves = Vec::new();
        for (source, scans) in sources.iter().zip(scans) {
            let counted = Counted::new(source, scans, lease, memory).await?;
            if splitting != Splitting::Blocks {
                starts.positions = counted.census.starts();
            }
            let span = lease.unclaimed();
            let rows = Some(span).filter(|_| has_rows);
            shelves.push(counted.shelve(starts.blocks(span), rows, &runner.scratch).await?);
        }
        Ok::<_, Halt>((starts, shelves))
    };
    let Some(opened) = lease.stop.run_until_cancelled(open).await else { return Ok(()) };
    let (starts, mut shelves) = opened?;

    while let unclaimed = lease.unclaimed()
        && !unclaimed.is_empty()
    {
        let census = shelves.iter().map(|source| source.census()).collect_vec();
        let rows_in = |block| census.iter().map(|it| it.rows_in(block)).sum::<u64>();
        let most = shared_scan.pace().min(MAX_CALL_ROWS);
        let blocks = leading(starts.blocks(unclaimed), most, rows_in);
        // The rows before the first block are the end of one that is another task's.
        let cuts = [starts.of(blocks.start), starts.of(blocks.end)];
        let cut = cuts[usize::from(cuts[0] == unclaimed.start)];

        if has_rows {
            while let Some(cursor) = shelves[0].cursor()
                && cursor.position() < cut
                && let Some(batches) = rows::step(shared_scan, cursor, cut).await?
            {
                shelves[0].put(batches)?;
            }
        } else {
            lease.claim(cut);
        }
        let span = Span { start: unclaimed.start, end: lease.unclaimed().start };
        if span.is_empty() {
            return Ok(());
        }

        // The last block may go on past the span, and is read to its end even during a drain.
        let blocks = starts.blocks(span);
        let take = async {
            let (mut inputs, mut rows, mut bytes) = (Vec::new(), 0, 0);
            for source in &mut shelves {
                let (routes, size) = source.take(blocks).await?;
                inputs.extend(routes);
                (rows, bytes) = (rows + source.census().rows(blocks), bytes + size);
            }
            Ok::<_, Halt>((inputs, rows, bytes))
        };
        let Some(taken) = lease.while_live(take).await else { return Ok(()) };
        let (inputs, rows, bytes) = taken?;
        if rows > 0 {
            let fullness = bytes as f64 / call_bytes as f64;
            shared_scan.feed(&inputs, Load::Blocks { rows, fullness }).await?;
        }
        shared_scan.reach(span.end);
    }
    Ok(())
}
