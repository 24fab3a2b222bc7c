//! The last look, once everything has healed: every run, job, table, stored file and node.

use std::collections::BTreeSet;
use std::error::Error;
use std::sync::mpsc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use object_store::ObjectStore;
use rebundle_model::api::nodes::Role;
use rebundle_model::api::tables::TableSummary;
use rebundle_model::{JobId, layout};
use rebundle_testkit::{DEADLINE, Deployment};

use crate::clients::{AGAIN, MENDED, SAME, SHARED, TABLES, WIDE};
use crate::oracle::Oracle;
use crate::record::{Answer, Call, DONE, Inventory, Request, Time};
use crate::recorder::Recorder;

/// Waits until every run has ended and can't be resumed. None if that does not happen.
pub fn settle(recorder: &Recorder<'_>) -> Option<Time> {
    let all_closed = |call: &Call| {
        call.code == DONE
            && call.statuses().iter().all(|run| run.state.has_ended() && !run.resumable)
    };
    all_closed(&patiently(|| recorder.send(Request::Runs), all_closed)).then(|| recorder.now())
}

/// Nothing changes any more, so runs, jobs and tables are read side by side.
pub fn read_everything(recorder: &Recorder<'_>, oracle: Option<&Oracle>) {
    recorder.send(Request::Gc);
    let runs = recorder.send(Request::Runs);
    let (to_ask, jobs) = mpsc::channel();
    thread::scope(|scope| {
        scope.spawn(|| read_tables(recorder, oracle, &runs));
        scope.spawn(|| jobs.into_iter().for_each(|job| ask_about(recorder, &job)));
        for run in runs.statuses() {
            let call = recorder.send(Request::Status(run.run.clone()));
            let bundles = call.statuses().iter().flat_map(|it| it.bundles.iter().flatten());
            bundles.for_each(|bundle| to_ask.send(bundle.job.clone()).expect("it is still asking"));
        }
        drop(to_ask);
    });
}

fn read_tables(recorder: &Recorder<'_>, oracle: Option<&Oracle>, runs: &Call) {
    SHARED.into_iter().for_each(|table| recorder.read_by_hint(table));
    let targets: BTreeSet<_> = runs.statuses().iter().map(|run| run.table.name()).collect();
    let kept = targets
        .into_iter()
        .filter(|it| [WIDE, MENDED, SAME].iter().any(|kind| it.starts_with(kind)));
    for table in kept.chain([AGAIN]).chain(TABLES) {
        for read in [Request::Export, Request::Query, Request::Verify] {
            recorder.send(read(table.into()));
        }
        recorder.cluster.of(Role::Catalog).for_each(|node| recorder.read_iceberg(node, table));
        let exists = recorder.send(Request::Table(table.into())).code == DONE;
        oracle.filter(|_| exists).inspect(|oracle| recorder.read_with_a_library(oracle, table));
    }
}

/// Over HTTP, since there are thousands.
fn ask_about(recorder: &Recorder<'_>, job: &JobId) {
    let begin = recorder.now();
    match recorder.cluster.block_on(recorder.cluster.client().job(job)) {
        Ok(status) => {
            let (end, request, answer) =
                (recorder.now(), Request::Job(job.clone()), Answer::Job(status));
            recorder.calls.lock().push(Call {
                begin,
                end,
                request,
                code: DONE,
                said: "".into(),
                answer,
            });
        }
        Err(_) => drop(recorder.send(Request::Job(job.clone()))),
    }
}

/// What the store holds, once collection has had every chance to put it right.
pub fn inventory(cluster: &Deployment) -> Result<Inventory, Box<dyn Error>> {
    let client = cluster.client();
    let access = &client.connection().store;
    let store = rebundle_s3::connect(access).unwrap();
    let take = async || -> Result<Inventory, Box<dyn Error>> {
        client.gc().await?;
        let mut inventory = Inventory::default();
        for TableSummary { pin, .. } in client.tables().await? {
            let files = client.table_files(&pin.name).await?.content.source_files(&access.bucket);
            inventory.needed.extend(files.into_iter().map(|file| file.key));
            inventory.tables.insert(pin.id, pin.name.name().into());
        }
        for prefix in [layout::TABLES, layout::UPLOADS] {
            let listing: Vec<_> = store.list(Some(&prefix.into())).try_collect().await?;
            inventory.stored.extend(listing.iter().map(|it| it.location.to_string()));
        }
        Ok(inventory)
    };
    patiently(|| cluster.block_on(take()), |it| it.as_ref().is_ok_and(|it| it.flaw().is_none()))
}

/// A node may end when it is deposed or drained, and for no other reason.
pub fn crashes(cluster: &Deployment) -> Vec<String> {
    let mut crashes = Vec::new();
    for node in &cluster.nodes {
        let allowed: &[i32] = match node.role {
            Role::Catalog | Role::Scheduler => &[1],
            // SIGTERM can come before a new worker listens for it.
            Role::Worker => &[0, 143],
            Role::Store => &[],
        };
        let exits = node.exits().into_iter().filter(|code| !allowed.contains(code));
        crashes.extend(exits.map(|code| format!("{} exited with code {code}", node.name)));
        let log = node.log();
        let is_crash = |line: &&str| {
            line.contains("panicked at")
                || line.starts_with("error:") && !line.contains("no longer the active one")
        };
        crashes.extend(log.lines().filter(is_crash).map(|line| format!("{}: {line}", node.name)));
    }
    crashes
}

/// The first attempt that is good, or else the last.
fn patiently<T>(attempt: impl Fn() -> T, is_good: impl Fn(&T) -> bool) -> T {
    let began = Instant::now();
    loop {
        match attempt() {
            outcome if is_good(&outcome) || began.elapsed() > DEADLINE => return outcome,
            _ => sleep(Duration::from_millis(500)),
        }
    }
}
