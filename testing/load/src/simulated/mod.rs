//! Benchmarks of a real scheduler, catalog and store under simulated workers.
//!
//! A simulated worker is the real worker's state machine on a real connection. Only its slot is pretend:
//! it reads nothing, waits, and stages one tiny object for each job, which the catalog checks.

pub mod busy_day;
pub mod fleet;
pub mod history;
mod slot;
pub mod workers;

use std::collections::BTreeMap;

use rebundle_corvid::Chain;
use rebundle_model::api::runs::BundleState;
use rebundle_model::api::tables::TableContent;
use rebundle_model::{BundleId, layout};
use rebundle_node::Settings;
use rebundle_testkit::{Shell, Signal};

use crate::rig::Rig;

/// One output row for each input row, which is what a simulated slot reports.
const FUNCTION: &str = "SELECT block_number FROM logs";
const WORKER_SETTINGS: &str = "worker.toml";

/// A cluster with standbys and no worker. A worker's settings are left in [`WORKER_SETTINGS`].
fn start(shell: Shell, bundles: u64, seed: u64) -> Rig {
    let chain = Chain { seed, bundles, mean_rows: 5, ..Chain::default() };
    let mut rig = Rig::start(shell, "--workers 1 --schedulers 2 --catalogs 2", chain);
    let mut settings = Settings::read(&rig.path("cluster/nodes/worker-1.toml")).unwrap();
    rig.cluster.stop(Signal::TERM);
    rig.cluster.up("--workers 0 --max-active 12");
    settings.schedulers = rig.connection().schedulers;
    settings.store = rig.connection().store;
    settings.save(&rig.path(WORKER_SETTINGS)).expect("the scratch folder is writable");
    rig
}

/// Stops the benchmark unless each bundle that the run reports committed is held by that very job,
/// with files of that job that cover each input row once. Returns how many there were.
fn check(rig: &Rig, run: &str, has_rows: impl Fn(BundleId) -> bool) -> usize {
    let content = |table: &str| {
        let files = rig.block_on(rig.client().table_files(&table.parse().unwrap()));
        files.expect("the catalog answers").content
    };
    let status = rig.status(run);
    let (TableContent::Imported(source), TableContent::Target(partitions)) =
        (content("logs"), content(&status.table.to_string()))
    else {
        unreachable!("`logs` was imported, and a run wrote the other");
    };
    let rows = source.files.iter().map(|file| (BundleId::of_block(file.blocks.start), file.rows));
    let rows: BTreeMap<_, _> = rows.collect();
    let held: BTreeMap<_, _> = partitions.iter().map(|it| (&it.job, &it.files)).collect();

    let mut bundles = status.bundles.expect("they were asked for");
    bundles.retain(|bundle| bundle.state == BundleState::Committed);
    assert_eq!(bundles.len() as u64, status.counts.committed);
    for bundle in &bundles {
        let job = &bundle.job;
        let files = held.get(job).unwrap_or_else(|| panic!("{job} does not hold its bundle"));
        let expected = if has_rows(job.bundle) { rows[&job.bundle] } else { 0 };
        assert_eq!(files.iter().map(|file| file.rows).sum::<u64>(), expected, "{job}");
        assert_eq!(bundle.rows, Some(expected), "{job}");
        assert!(files.iter().all(|file| layout::job_of(&file.key).as_ref() == Some(job)), "{job}");
    }
    bundles.len()
}
