//! Counts and logs what the catalog does.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use rebundle_catalog_core::Note;
use rebundle_model::api::tables::Collected;
use rebundle_model::job::Outcome;
use rebundle_node::Node;
use tracing::{debug, error, info, warn};

type Labelled = Family<[(&'static str, &'static str); 1], Counter>;

#[derive(Clone, Default)]
pub struct Metrics {
    pub requests: Counter,
    pub busy_seconds: Counter<f64, AtomicU64>,
    pub read_seconds: Counter<f64, AtomicU64>,
    pub inspections: Gauge,
    pub filtered_files: Gauge,
    pub hash_upkeeps: Counter,
    runs: Labelled,
    jobs: Labelled,
    rare_paths: Labelled,
    collected: Labelled,
    collected_bytes: Counter,
}

impl Metrics {
    pub fn register(node: &Node) -> Self {
        let metrics = Self::default();
        let Self {
            requests,
            busy_seconds,
            read_seconds,
            inspections,
            filtered_files,
            hash_upkeeps,
            runs,
            jobs,
            rare_paths,
            collected,
            collected_bytes,
        } = metrics.clone();
        node.metrics(|registry| {
            let registry = registry.sub_registry_with_prefix("catalog");
            registry.register("requests", "Requests from schedulers", requests);
            registry.register("busy_seconds", "Time in the one loop that decides", busy_seconds);
            registry.register(
                "read_seconds",
                "The part of that in reads of the state",
                read_seconds,
            );
            registry.register(
                "inspections",
                "Questions that workers have yet to answer",
                inspections,
            );
            registry.register(
                "filtered_files",
                "Imported files that have a filter",
                filtered_files,
            );
            registry.register(
                "hash_upkeeps",
                "Checks of hashes made ahead of submits",
                hash_upkeeps,
            );
            registry.register("runs", "Runs opened, refused, finished and closed", runs);
            registry.register("jobs", "Outcomes recorded, and commits rejected", jobs);
            registry.register("rare_paths", "Faults played and unusual cases met", rare_paths);
            registry.register("collected", "Files, uploads and versions collected", collected);
            registry.register("collected_bytes", "Size of the files collected", collected_bytes);
        });
        metrics
    }

    pub fn note(&self, note: &Note) {
        let (family, label) = match note {
            Note::Opened(run, seq) => {
                info!(%run, %seq, "opened a run");
                (&self.runs, ("event", "opened"))
            }
            Note::Refused(run, problem) => {
                info!(%run, reason = ?problem.message, "refused a run");
                (&self.runs, ("event", "refused"))
            }
            Note::Finished(..) => (&self.runs, ("event", "finished")),
            Note::Due(_) | Note::Named => return,
            Note::Closed(run) => {
                info!(%run, "closed a run");
                (&self.runs, ("event", "closed"))
            }
            Note::Recorded(job, outcome) => {
                debug!(run = %job.run, %job, ?outcome, "recorded an outcome");
                let outcome = match outcome {
                    Outcome::Committed { .. } => "committed",
                    Outcome::Superseded { .. } => "superseded",
                    Outcome::Abandoned => "abandoned",
                    Outcome::Failed { reason }
                    | Outcome::Unverified { reason }
                    | Outcome::Conflicted { reason } => {
                        warn!(run = %job.run, %job, reason, "a job failed");
                        "failed"
                    }
                };
                (&self.jobs, ("outcome", outcome))
            }
            Note::Rejected(job, reason) => {
                error!(run = %job.run, %job, reason, "a commit broke the protocol");
                (&self.jobs, ("outcome", "rejected"))
            }
            Note::Rare(path) => (&self.rare_paths, ("path", path.into())),
        };
        family.get_or_create(&[label]).inc();
    }

    pub fn collected(&self, collected: Collected) {
        let Collected { files, bytes, unfinished_uploads, versions } = collected;
        if collected != Collected::default() {
            info!(files, bytes, unfinished_uploads, versions, "collected garbage");
        }
        self.collected_bytes.inc_by(bytes);
        for (kind, count) in
            [("file", files), ("upload", unfinished_uploads), ("version", versions)]
        {
            self.collected.get_or_create(&[("kind", kind)]).inc_by(count);
        }
    }
}
