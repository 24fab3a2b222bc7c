//! Whether finished runs make the scheduler and the catalog larger, or slower to take over.

use std::time::Instant;

use bytesize::ByteSize;
use futures::TryStreamExt;
use object_store::ObjectStore;
use rebundle_model::api::nodes::Role;
use rebundle_node::Settings;

use super::slot::has_rows;
use super::workers::Workers;
use super::{FUNCTION, check, start};
use crate::report::{at_most, figure, heading, number};
use crate::rig::{Rig, Usage, shell};
use crate::takeover::take_over;

/// Each wave rewrites this many tables, one run for each.
const WAVE: usize = 10;
const ROLES: [Role; 2] = [Role::Scheduler, Role::Catalog];

#[derive(clap::Args)]
pub struct Args {
    /// Of ten runs each
    #[arg(long, default_value_t = 20)]
    waves: usize,
    /// In each run
    #[arg(long, default_value_t = 42_000)]
    bundles: u64,
    /// Only one bundle in this many has rows. Millions of staged objects would fill a tmpfs
    #[arg(long, default_value_t = 100)]
    rows_in_every: u64,
}

pub fn run(&Args { waves, bundles, rows_in_every }: &Args, seed: u64) {
    let rig = start(shell(), bundles, seed);
    let _workers = Workers::start(&rig, 200, 40_000.0, rows_in_every);
    rig.write("function.sql", FUNCTION);
    heading(format_args!("Runs of {bundles} bundles pile up, with SIMULATED workers"));
    figure(
        "finished runs",
        "stored state, bundles/s; then for each role, MiB now and at most, CPU s",
    );
    for wave in 1..=waves + 1 {
        let began = Instant::now();
        let runs: [_; WAVE] = std::array::from_fn(|table| format!("wave{wave}-{table}"));
        for (table, run) in runs.iter().enumerate() {
            rig.ok(&format!("run function.sql --into table{table} --id {run} --detach"));
        }
        // Between these, one process of each role lives through all the waves.
        if wave == 2 || wave == waves + 1 {
            heading(format_args!("Takeovers after {} finished runs", (wave - 1) * WAVE));
            for role in ROLES {
                at_most("commits resume after, s", take_over(&rig, role), 10.0);
            }
        }
        runs.iter().for_each(|run| drop(rig.wait(run)));
        let rate = (WAVE as u64 * bundles) as f64 / began.elapsed().as_secs_f64();
        let [scheduler, catalog] = ROLES.map(|role| {
            let used = Usage::of(rig.active(role));
            let used = [used.resident_mib, used.peak_resident_mib, used.cpu_seconds].map(number);
            format!("{role} {}", used.join(", "))
        });
        let state = format!("{}, {}", stored_state(&rig), number(rate));
        figure(&(wave * WAVE).to_string(), format_args!("{state}; {scheduler}; {catalog}"));
        // Each table in turn, since checking all would take longer than the wave.
        let checked = check(&rig, &runs[wave % WAVE], |bundle| has_rows(bundle, rows_in_every));
        assert_eq!(checked as u64, bundles);
    }
}

pub fn stored_state(rig: &Rig) -> ByteSize {
    let settings = Settings::read(&rig.path("cluster/nodes/catalog-1.toml")).unwrap();
    let store = rebundle_s3::connect(settings.state_access()).expect("the store has an address");
    let objects = store.list(Some(&"state".into()));
    let bytes = objects.try_fold(0, async |sum, object| Ok(sum + object.size));
    ByteSize(rig.block_on(bytes).expect("the store is up"))
}
