//! What the death of a worker costs, late in a bundle that no idle slot has helped with.

use std::time::{Duration, Instant};

use rebundle_corvid::{Chain, ERC20_TRANSFERS};
use rebundle_model::api::nodes::Role;
use rebundle_testkit::Signal;
use rebundle_testkit::processes::family;

use super::costly;
use crate::report::{at_most, figure, heading, number};
use crate::rig::{Rig, Usage, shell};

/// The bundle takes about a minute.
const EFFORT: &str = "120";

pub fn run(seed: u64) {
    let chain = Chain { seed, bundles: 1, hot: 1, mean_rows: 20_000, ..Chain::default() };
    let rig = Rig::start(shell(), "--workers 1 --slots 1", chain);
    let sql = costly(&ERC20_TRANSFERS, EFFORT);
    let worker = rig.active(Role::Worker);
    // CPU time says how far the work has come, even on a machine that is busy with other things.
    let cpu = || family(worker).into_iter().map(|pid| Usage::of(pid).cpu_seconds).sum::<f64>();
    let (undisturbed, _) = rig.time("calm", &sql, "");

    let (once, began) = (cpu(), Instant::now());
    rig.submit("killed", &sql, "");
    while cpu() < 1.9 * once {
        let status = rig.look("killed", Duration::from_millis(200));
        assert!(!status.state.has_ended(), "it ended before the kill");
    }
    let killed_after = began.elapsed().as_secs_f64();
    rig.signal(worker, Signal::KILL);
    let status = rig.wait("killed");
    let disturbed = began.elapsed().as_secs_f64();

    heading(format_args!("A worker killed at 90% of a hot bundle; seed {seed}"));
    figure("undisturbed, s", number(undisturbed));
    figure("killed after, s", number(killed_after));
    figure("done after, with the worker's restart, s", number(disturbed));
    at_most("slot time redone, s", status.work.redone_ms as f64 / 1000.0, 15.0);
    rig.check("calm", &ERC20_TRANSFERS);
    rig.check("killed", &ERC20_TRANSFERS);
}
