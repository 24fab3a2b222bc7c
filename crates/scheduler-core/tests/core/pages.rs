//! Light jobs are stored by pages.

use rebundle_model::api::nodes::Faults;
use rebundle_model::api::runs::BundleState;
use rebundle_scheduler_core::Config;

use crate::harness::{Ask, World};

const BUNDLES: u64 = 3000;

fn mostly_empty(config: Config) -> World {
    let mut world = World::new(config, 2, 4, vec![100; BUNDLES as usize]);
    world.functions.gives_rows = Box::new(|job| job.bundle.0 % 50 == 7);
    world.functions.row_digest = Some(1);
    world
}

#[test]
fn an_empty_bundle_takes_a_few_bytes_and_keeps_its_own_status() {
    let mut world = mostly_empty(Config::default());
    for run in ["first", "again"] {
        world.submit(Ask::new(run).table("t"));
        world.finish(run);
        assert_eq!(world.records(&format!("run/{run}/job/")), []);
        let pages = world.records(&format!("run/{run}/page/"));
        let bytes: usize = pages.iter().map(|(key, value)| key.len() + value.len()).sum();
        assert!(bytes < 4 * BUNDLES as usize, "{bytes}");
        for (bundle, status) in (0..).zip(world.bundles(run)) {
            let rows = if bundle % 50 == 7 { 100 } else { 0 };
            assert_eq!((status.state, status.rows), (BundleState::Committed, Some(rows)));
        }
    }
}

#[test]
fn no_takeover_cancel_or_lost_reply_takes_back_or_repeats_what_a_page_holds() {
    let mut world = mostly_empty(Config::default());
    world.set_faults(Faults { drop_reply: 0.2, duplicate_reply: 0.2, seed: 3, ..Faults::NONE });
    world.submit(Ask::new("fix"));
    for step in 1..=8 {
        world.until(|world| world.status("fix").counts.committed >= step * 100);
        let before = world.status("fix").counts.committed;
        if step % 3 == 0 {
            world.cancel("fix").unwrap();
            if world.wait("fix").resumable {
                world.resume("fix").unwrap();
            }
        } else {
            world.take_over(0);
        }
        assert!(world.status("fix").counts.committed >= before);
    }
    world.finish("fix");
    let status = world.status("fix");
    assert_eq!((status.counts.committed, status.rows), (BUNDLES, BUNDLES / 50 * 100));
    assert_eq!(world.records("run/fix/job/"), []);
}
