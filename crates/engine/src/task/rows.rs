//! Feeds row-wise functions: any rows will do for a call, and a position is a row's ordinal.

use rebundle_columnar::Scan;

use super::shared_scan::{Load, SharedScan};
use super::source::{Reader, Source};
use super::{Halt, LeasedTask};
use crate::Input;
use crate::batches::slices;

/// The scan routes this many batches' worth of rows at a time. A page is then mostly used while it
/// is in the cache, and a route that takes few rows still gets enough to be worth a call.
const BATCHES_AT_ONCE: usize = 8;

pub fn scan(source: &Source, lease: &LeasedTask) -> Scan {
    source.scan(lease.task.bundle.blocks(), |options| {
        options.span = Some(lease.unclaimed());
        options.batch_rows *= BATCHES_AT_ONCE;
    })
}

pub async fn feed(
    shared_scan: &mut SharedScan<'_>,
    source: &Source,
    first: Scan,
) -> Result<(), Halt> {
    let (lease, batch_rows) = (shared_scan.lease, source.options.batch_rows);
    let mut reader = Reader::new(first, lease);
    loop {
        let unclaimed = lease.unclaimed();
        if unclaimed.is_empty() {
            return Ok(());
        }
        reader.scan.stop_at(unclaimed.end);
        let next = lease.stop.run_until_cancelled(reader.next_routed()).await;
        let Some(next) = next else { return Ok(()) };
        let Some(routes) = next? else {
            // Whatever is left holds no rows for the functions.
            if let Some(rest) = lease.claim(unclaimed.end) {
                shared_scan.reach(rest.end);
            }
            return Ok(());
        };
        // A split may come at any time, and leave the rest of the batches to another task.
        let mut fed = vec![0_usize; routes.len()];
        loop {
            let end =
                |(at, rows): (usize, _)| routes[at].position_after(fed[at].saturating_add(rows));
            let end = shared_scan.paces().map(end).min().unwrap_or(routes[0].position);
            let Some(span) = lease.claim(end) else { break };
            let (mut inputs, mut counts) = (Vec::new(), Vec::new());
            for (read, fed) in routes.iter().zip(&mut fed) {
                let rows = read.rows_before(span.end) - *fed;
                inputs.push(Input::of(slices(read.batch.slice(*fed, rows), batch_rows).collect()));
                counts.push(rows);
                *fed += rows;
            }
            shared_scan.feed(&inputs, Load::Rows(&counts)).await?;
            shared_scan.reach(span.end);
        }
    }
}
