//! Kills an active node under load, and times what that interrupts.

use std::time::{Duration, Instant};

use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::RunStatus;
use rebundle_testkit::{Signal, eventually};

use crate::rig::Rig;

pub fn runs(rig: &Rig) -> Vec<RunStatus> {
    rig.block_on(rig.client().runs()).expect("the scheduler answers")
}

/// Kills the active node of a role, and returns the seconds until its successor has committed a
/// bundle and the scheduler shows it.
pub fn take_over(rig: &Rig, role: Role) -> f64 {
    let (old, began) = (rig.active(role), Instant::now());
    let commits = || rig.metric(Role::Catalog, COMMITS);
    rig.signal(old, Signal::KILL);
    rig.node(role, |node| node.active && node.pid != old);
    let active_after = began.elapsed();
    let (at_the_catalog, at_the_scheduler) = (commits(), committed(rig));
    eventually("commits resume", || {
        std::thread::sleep(Duration::from_millis(50));
        (commits() > at_the_catalog && committed(rig) > at_the_scheduler).then_some(()).ok_or(())
    });
    crate::report::figure(&format!("a new {role} is active after"), format!("{active_after:.2?}"));
    began.elapsed().as_secs_f64()
}

const COMMITS: &str = "rebundle_catalog_jobs_total{outcome=\"committed\"}";

pub fn committed(rig: &Rig) -> u64 {
    runs(rig).iter().map(|run| run.counts.committed).sum()
}
