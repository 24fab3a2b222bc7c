//! Feeds functions that are never split: one call, on the whole bundle.

use std::sync::Arc;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rebundle_columnar::Scan;

use super::shared_scan::{Load, SharedScan};
use super::source::{Reader, Source};
use super::spool::Spool;
use super::{Halt, LeasedTask};
use crate::Input;

pub fn scan(source: &Source, lease: &LeasedTask) -> Scan {
    source.scan(lease.task.bundle.blocks(), |_| {})
}

pub async fn feed(
    shared_scan: &mut SharedScan<'_>,
    sources: &[Source],
    scans: Vec<Scan>,
) -> Result<(), Halt> {
    let (lease, runner) = (shared_scan.lease, shared_scan.runner);
    let work = async {
        let mut inputs = Vec::new();
        for (source, first) in sources.iter().zip(scans) {
            let mut input = from_store(source, first, lease);
            if shared_scan.is_shared() {
                let spool = Spool::new(&runner.scratch, runner.budget.spool() / sources.len());
                input = spool.fill(input.open()).await?.finish()?;
            }
            inputs.push(input);
        }
        shared_scan.feed(&inputs, Load::Fixed).await?;
        // Claimed last, so that progress never shows a running call as complete.
        if let Some(all) = lease.claim(lease.task.span.end) {
            shared_scan.reach(all.end);
        }
        Ok(())
    };
    lease.stop.run_until_cancelled(work).await.unwrap_or(Ok(()))
}

/// Reads the store again each time that it is opened.
fn from_store(source: &Source, first: Scan, lease: &Arc<LeasedTask>) -> Input {
    let shared = Arc::new((source.clone(), Arc::clone(lease), Mutex::new(Some(first))));
    Input::new(move || {
        let shared = Arc::clone(&shared);
        // A plan opens all of its scans at once, but seldom reads many at once.
        let start = async move {
            let (source, lease, first) = &*shared;
            let again = || source.scan(lease.task.bundle.blocks(), |options| options.memory /= 2);
            Reader::new(first.lock().take().unwrap_or_else(again), lease).into_batches()
        };
        stream::once(start).flatten().boxed()
    })
}
