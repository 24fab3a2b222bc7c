//! Feeds block-local functions: a call gets all rows of some consecutive blocks, from every
//! source, and a position is a block's offset in the bundle.
//!
//! Calls are kept small, so a join or an aggregate over a hot bundle rarely needs to spill.

use rebundle_model::{BlockRange, Span};

use super::shared_scan::{Load, SharedScan};
use super::shelves::{Scans, Shelves};
use super::source::Source;
use super::{Halt, LeasedTask};
use crate::Fault;

pub fn scan(source: &Source, lease: &LeasedTask) -> Scans {
    Scans::start(source, blocks(lease, lease.unclaimed()))
}

fn blocks(lease: &LeasedTask, span: Span) -> BlockRange {
    let first = lease.task.bundle.first_block();
    BlockRange { start: first + span.start, end: first + span.end }
}

pub async fn feed(
    shared_scan: &mut SharedScan<'_>,
    sources: &[Source],
    scans: Vec<Scans>,
) -> Result<(), Halt> {
    let (lease, runner) = (shared_scan.lease, shared_scan.runner);
    let memory = runner.budget.spool() / sources.len();
    // Operators hold several copies of their input.
    let call_bytes = runner.budget.operators() / if shared_scan.frugal { 32 } else { 8 };

    let mut shelves = Vec::new();
    for (source, scans) in sources.iter().zip(scans) {
        let wanted = blocks(lease, lease.unclaimed());
        let open = Shelves::open(source, scans, wanted, lease, &runner.scratch, memory);
        let Some(opened) = lease.stop.run_until_cancelled(open).await else { return Ok(()) };
        shelves.push(opened?);
    }
    loop {
        let unclaimed = blocks(lease, lease.unclaimed());
        let rows_in = |block| shelves.iter().map(|source| source.rows_in(block)).sum::<u64>();
        // As many blocks as the pace allows, but always one that has rows.
        let (pace, mut rows, mut end) = (shared_scan.pace(), 0, unclaimed.start);
        while end < unclaimed.end && (rows == 0 || rows + rows_in(end) <= pace.max(rows)) {
            rows += rows_in(end);
            end += 1;
        }
        let Some(span) = lease.claim(end - lease.task.bundle.first_block()) else { return Ok(()) };
        let claimed = blocks(lease, span);
        let rows: u64 = (claimed.start..claimed.end).map(rows_in).sum();

        let take = async {
            let (mut inputs, mut bytes) = (Vec::new(), 0);
            for source in &mut shelves {
                let (input, size) = source.take(claimed).await?;
                inputs.push(input);
                bytes += size;
            }
            Ok::<_, Fault>((inputs, bytes))
        };
        let Some(taken) = lease.stop.run_until_cancelled(take).await else { return Ok(()) };
        let (inputs, bytes) = taken?;
        if rows > 0 {
            let fullness = bytes as f64 / call_bytes as f64;
            shared_scan.feed(&inputs, Load::Blocks { rows, fullness }).await?;
        }
        shared_scan.reach(span.end);
    }
}
