//! Counts the unusual paths that nodes and requests took, to show that the test reached them.

use std::collections::BTreeMap;

use rebundle_model::api::nodes::Role;
use rebundle_testkit::Deployment;

use crate::Workload;
use crate::record::{Answer, Change, DONE, INTERRUPTED, Record, Request, Work};

/// The test goes on past its time until it has seen each of these.
const REQUIRED: [&str; 8] = [
    "scheduler split",
    "scheduler backup",
    "scheduler shared_task",
    "scheduler queued",
    "scheduler unresolved",
    "scheduler superseded",
    "store hedged_request",
    "store late_request",
];

/// Among pipelines, only a row-wise and a block-local run can share a task.
const REQUIRED_OF_UPKEEP: [&str; 1] = ["scheduler shared_task"];

/// How often clients saw the outcomes that the rules of order, shrinking and undoing are about.
pub fn outcomes(record: &Record) -> BTreeMap<&'static str, u64> {
    let mut counts = BTreeMap::new();
    for call in &record.calls {
        let is_refused = call.statuses().iter().any(|it| it.rows_refused.is_some());
        let outcome = match (&call.request, call.code, &call.answer) {
            (_, INTERRUPTED, _) => "interrupted",
            (_, _, Answer::Job(it)) if it.reason.as_ref().is_some_and(|it| it.contains("kept")) => {
                "lost a race"
            }
            (_, _, Answer::Withdrawn) => "withdrawn",
            (Request::Reserve(_), DONE, _) => "sent late",
            (Request::Upkeep { step, .. }, DONE, _) => step.into(),
            (Request::Status(_), ..) if call.statuses().iter().any(|it| it.unchanged > 1) => {
                "unchanged"
            }
            (Request::Wait(_), ..) if is_refused => "refused for shrinking",
            (Request::Status(_), ..) if call.statuses().iter().any(|it| it.held_back > 0) => {
                "held back"
            }
            (Request::Submit { work, follow: false, .. }, DONE, _) => match work {
                Work::Rollback(_) => "rolled back",
                Work::Restore { .. } => "restored to a run",
                _ => continue,
            },
            (Request::Change { change: Change::Restore, .. }, DONE, _) => "restored a name",
            _ => continue,
        };
        *counts.entry(outcome).or_default() += 1;
    }
    counts
}

/// The last count that each process gave. What it did just before it was killed is missed.
#[derive(Default)]
pub struct Coverage(BTreeMap<(String, Option<u32>), u64>);

impl Coverage {
    pub fn sample(&mut self, cluster: &Deployment) {
        for node in cluster.of(Role::Scheduler).chain(cluster.of(Role::Catalog)) {
            let pid = node.pid();
            for line in cluster.metrics(node).unwrap_or_default().lines() {
                if let Some((_, sample)) = line.split_once("rare_paths_total{path=\"")
                    && let Some((path, count)) = sample.split_once("\"} ")
                {
                    self.0.insert((format!("{} {path}", node.role), pid), count.parse().unwrap());
                }
            }
        }
        let links =
            |to_store| cluster.links.iter().filter(move |it| (it.to == "store") == to_store);
        let late = |to_store| links(to_store).map(|link| link.proxy.answered_too_late()).sum();
        let on_links = [
            ("store hedged_request", links(true).map(|link| link.proxy.hedged()).sum()),
            ("store late_request", late(true)),
            ("api late_request", late(false)),
        ];
        self.0.extend(on_links.map(|(path, count)| ((path.into(), None), count)));
    }

    pub fn totals(&self) -> BTreeMap<String, u64> {
        let mut totals = BTreeMap::new();
        for ((path, _), count) in self.0.iter().filter(|(_, count)| **count > 0) {
            *totals.entry(path.clone()).or_default() += count;
        }
        totals
    }

    pub fn missing(&self, workload: Workload) -> Vec<&'static str> {
        let totals = self.totals();
        let required =
            if workload == Workload::Upkeep { &REQUIRED_OF_UPKEEP[..] } else { &REQUIRED };
        required.iter().copied().filter(|path| !totals.contains_key(*path)).collect()
    }
}
