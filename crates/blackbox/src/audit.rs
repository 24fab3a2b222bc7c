//! The last look, once everything has healed: every run, job, table, stored file and node.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use object_store::ObjectStore;
use rebundle_model::api::nodes::Role;
use rebundle_model::{JobId, layout};
use rebundle_testkit::{DEADLINE, Deployment};

use crate::clients::TABLES;
use crate::oracle::Oracle;
use crate::record::{Answer, Call, DONE, Request, Time};
use crate::recorder::Recorder;

/// Waits until every run has ended and can't be resumed. None if that does not happen.
pub fn settle(recorder: &Recorder<'_>) -> Option<Time> {
    let closed = patiently(|| {
        let call = recorder.send(Request::Runs);
        let all_closed = call.statuses().iter().all(|run| run.state.has_ended() && !run.resumable);
        (call.code == DONE && all_closed).then_some(()).ok_or(())
    });
    closed.ok().map(|()| recorder.now())
}

pub fn read_everything(recorder: &Recorder<'_>, oracle: Option<&Oracle>) {
    recorder.send(Request::Gc);
    for run in recorder.send(Request::Runs).statuses() {
        let call = recorder.send(Request::Status(run.run.clone()));
        let bundles = call.statuses().iter().flat_map(|status| status.bundles.iter().flatten());
        bundles.for_each(|bundle| ask_about(recorder, &bundle.job));
    }
    for table in TABLES {
        for read in [Request::Export, Request::Verify] {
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

/// Once retention has passed, the store must hold the current files of targets and of
/// uploaded sources, and no others.
pub fn leftovers(cluster: &Deployment) -> Option<String> {
    let client = cluster.client();
    let access = &client.connection().store;
    let store = rebundle_s3::connect(access).unwrap();
    let compare = async || -> Result<(), Box<dyn std::error::Error>> {
        client.gc().await?;
        let mut needed = BTreeSet::new();
        for table in client.tables().await? {
            if table.pin.name.name() == "refused" {
                return Err("a refused run left its table behind".into());
            }
            let files =
                client.table_files(&table.pin.name).await?.content.source_files(&access.bucket);
            needed.extend(files.into_iter().map(|file| file.key));
        }
        let listing = store.list(None);
        let mut stored: BTreeSet<_> =
            listing.map_ok(|it| it.location.to_string()).try_collect().await?;
        stored.retain(|key| layout::job_of(key).is_some() || key.starts_with(layout::UPLOADS));
        match stored.symmetric_difference(&needed).next() {
            Some(key) if needed.contains(key) => Err(format!("{key} is lost").into()),
            Some(key) => Err(format!("{key} is never collected").into()),
            None => Ok(()),
        }
    };
    patiently(|| cluster.block_on(compare())).err().map(|error| error.to_string())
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

fn patiently<E>(mut attempt: impl FnMut() -> Result<(), E>) -> Result<(), E> {
    let began = Instant::now();
    loop {
        match attempt() {
            Err(_) if began.elapsed() < DEADLINE => sleep(Duration::from_millis(500)),
            outcome => return outcome,
        }
    }
}
