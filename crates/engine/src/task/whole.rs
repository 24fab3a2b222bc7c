//! Feeds functions that are never split: one call, on the whole bundle.

use std::sync::Arc;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rebundle_columnar::Scan;

use super::shared_scan::{Load, SharedScan};
use super::source::{Reader, Source};
use super::spool::Spool;
use super::{Halt, LeasedTask};
use crate::{Fault, Input};

/// Whether one read fills a spool for each route. Otherwise each is read when the plan opens it.
fn is_spooled(source: &Source, lease: &LeasedTask) -> bool {
    let routes = &source.options.routes;
    lease.task.jobs.len() > 1
        || (routes.len() > 1 && routes.iter().all(|route| !route.predicates.is_empty()))
}

pub fn scan(source: &Source, lease: &LeasedTask) -> Scan {
    let blocks = lease.task.bundle.blocks();
    match is_spooled(source, lease) {
        true => source.scan(blocks, |_| {}),
        false => source.only(source.options.routes[0].clone()).scan(blocks, |_| {}),
    }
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
            if is_spooled(source, lease) {
                let memory = runner.budget.spool() / sources.len() / source.options.routes.len();
                let spools =
                    source.options.routes.iter().map(|_| Spool::new(&runner.scratch, memory));
                inputs.extend(fill(spools.collect(), Reader::new(first, lease)).await?);
            } else {
                let (mut first, routes) = (Some(first), source.options.routes.iter().cloned());
                inputs.extend(routes.map(|it| from_store(source.only(it), first.take(), lease)));
            }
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

async fn fill(mut spools: Vec<Spool>, mut reader: Reader) -> Result<Vec<Input>, Fault> {
    while let Some(routes) = reader.next_routed().await? {
        spools.iter_mut().zip(routes).try_for_each(|(spool, read)| spool.push(read.batch))?;
    }
    spools.into_iter().map(Spool::finish).collect()
}

/// Reads the store again each time that it is opened.
fn from_store(source: Source, first: Option<Scan>, lease: &Arc<LeasedTask>) -> Input {
    let shared = Arc::new((source, Arc::clone(lease), Mutex::new(first)));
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
