//! The active scheduler's Prometheus metrics, copied from the core once a second so that a scrape
//! never waits for it.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use rebundle_model::api::runs::{Counts, RunState};
use rebundle_model::time::Now;
use rebundle_node::Node;
use rebundle_scheduler_core::Scheduler;

use crate::driver::Core;

const REFRESH: Duration = Duration::from_secs(1);

type Level = Gauge<f64, AtomicU64>;
type Label = [(&'static str, String); 1];

#[derive(Clone, Default)]
struct Metrics {
    runs: Family<Label, Level>,
    bundles: Family<Label, Level>,
    unresolved: Level,
    oldest_unresolved: Level,
    backlog: Level,
    commits: Family<Label, Level>,
    window: Level,
    requests_sent: Counter,
    requests_refused: Counter,
    workers: Level,
    slots: Level,
    busy_slots: Level,
    waiting_tasks: Level,
    wanted_slots: Level,
    store_window: Level,
    rare_paths: Family<Label, Counter>,
}

pub async fn keep_current(node: Node, core: Core) {
    let metrics = Metrics::default();
    node.metrics(|registry| {
        metrics.clone().register(registry);
        let help = "Steps of the one thread that decides, by their length";
        registry.register("scheduler_step_seconds", help, core.step_seconds.clone());
    });
    loop {
        let metrics = metrics.clone();
        if core.query(move |core, now| metrics.copy_from(core, now)).await.is_err() {
            return;
        }
        tokio::time::sleep(REFRESH).await;
    }
}

impl Metrics {
    fn register(self, registry: &mut Registry) {
        registry.register("runs", "Unfinished runs, by state", self.runs);
        registry.register("bundles", "Bundles of unfinished runs, by state", self.bundles);
        registry.register(
            "unresolved_bundles",
            "Commits whose outcome is unknown",
            self.unresolved,
        );
        registry.register(
            "oldest_unresolved_seconds",
            "How long the oldest unknown outcome has been unknown",
            self.oldest_unresolved,
        );
        registry.register("commit_backlog", "Sealed jobs with no outcome yet", self.backlog);
        registry.register("commits_under_way", "Those jobs, by what they wait for", self.commits);
        registry.register("catalog_window", "Full requests that may be in flight", self.window);
        registry.register("catalog_requests_sent", "Requests to the catalog", self.requests_sent);
        registry.register(
            "catalog_requests_refused",
            "Requests that the catalog refused for load",
            self.requests_refused,
        );
        registry.register("workers", "Workers that can take work", self.workers);
        registry.register("slots", "Slots of those workers", self.slots);
        registry.register("busy_slots", "Slots that are running a task", self.busy_slots);
        registry.register(
            "waiting_tasks",
            "Tasks that more workers would take",
            self.waiting_tasks,
        );
        registry.register("wanted_slots", "Slots that would have work now", self.wanted_slots);
        let meaning = "The bytes that may be under way while the store is the limit, or else 0";
        registry.register("store_window_bytes", meaning, self.store_window);
        registry.register("scheduler_rare_paths", "Unusual events, by name", self.rare_paths);
    }

    fn copy_from(&self, core: &Scheduler, now: Now) {
        let pressure = core.pressure(now);
        self.unresolved.set(pressure.unresolved as f64);
        self.oldest_unresolved.set(pressure.oldest_unresolved_ms as f64 / 1000.0);
        self.backlog.set(pressure.backlog as f64);
        for (stage, count) in core.commits_by_stage() {
            self.commits.get_or_create(&[("stage", stage.into())]).set(count as f64);
        }
        self.window.set(core.commit_window() as f64);
        raise(&self.requests_sent, pressure.requests_sent);
        raise(&self.requests_refused, pressure.requests_refused);
        for (path, count) in core.rare_paths() {
            raise(&self.rare_paths.get_or_create(&[("path", path.to_string())]), *count);
        }

        let mut runs = core.runs(now);
        runs.retain(|run| !run.state.has_ended());
        for state in [RunState::Queued, RunState::Running] {
            let count = runs.iter().filter(|run| run.state == state).count();
            self.runs.get_or_create(&[("state", state.to_string())]).set(count as f64);
        }
        for (place, (state, _)) in Counts::default().by_state().into_iter().enumerate() {
            let sum: u64 = runs.iter().map(|run| run.counts.by_state()[place].1).sum();
            self.bundles.get_or_create(&[("state", state.to_string())]).set(sum as f64);
        }

        self.waiting_tasks.set(core.waiting_tasks(now) as f64);
        self.wanted_slots.set(self.busy_slots.get() + self.waiting_tasks.get());
        self.store_window.set(core.store_window_bytes().unwrap_or(0.0));
        let mut workers = core.workers();
        // A sum of no floats is -0.
        self.busy_slots
            .set(workers.iter().map(|worker| u64::from(worker.busy_slots)).sum::<u64>() as f64);
        workers.retain(|worker| worker.active);
        self.workers.set(workers.len() as f64);
        self.slots.set(workers.iter().map(|worker| u64::from(worker.slots)).sum::<u64>() as f64);
    }
}

fn raise(counter: &Counter, to: u64) {
    counter.inc_by(to.saturating_sub(counter.get()));
}
