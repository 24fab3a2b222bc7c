//! Feeds row-wise functions: any rows will do for a call, and a position is a row's ordinal.

use arrow::array::RecordBatch;
use itertools::Itertools;
use rebundle_columnar::Scan;

use super::cursor::Cursor;
use super::shared_scan::{Load, SharedScan};
use super::source::{Reader, Source};
use super::{Halt, LeasedTask};
use crate::Input;

pub fn scan(source: &Source, lease: &LeasedTask) -> Scan {
    source.scan(lease.task.bundle.blocks(), |options| options.span = Some(lease.unclaimed()))
}

pub async fn feed(shared_scan: &mut SharedScan<'_>, first: Scan) -> Result<(), Halt> {
    let lease = shared_scan.lease;
    let mut cursor = Cursor::new(Reader::new(first, lease));
    // A split may come at any time, and leave the rest of what has been read to another task.
    while !lease.unclaimed().is_empty() {
        cursor.stop_at(lease.unclaimed().end);
        if step(shared_scan, &mut cursor, u64::MAX).await?.is_none() {
            break;
        }
        shared_scan.reach(cursor.position());
    }
    Ok(())
}

/// Claims the next rows before `end`, and feeds them to the row-wise consumers. Returns them by
/// route, or `None` if nothing could be claimed.
pub async fn step(
    shared_scan: &mut SharedScan<'_>,
    cursor: &mut Cursor,
    end: u64,
) -> Result<Option<Vec<RecordBatch>>, Halt> {
    let lease = shared_scan.lease;
    let Some(filled) = lease.stop.run_until_cancelled(cursor.fill()).await else { return Ok(None) };
    filled?;
    let Some(span) = lease.claim(cursor.reach(shared_scan.paces()).min(end)) else {
        return Ok(None);
    };
    let batches = cursor.take(span.end);
    if !batches.is_empty() {
        let counts = batches.iter().map(RecordBatch::num_rows).collect_vec();
        let inputs = batches.iter().map(|batch| Input::of(vec![batch.clone()]));
        shared_scan.feed(&inputs.collect_vec(), Load::Rows(&counts)).await?;
    }
    Ok(Some(batches))
}
