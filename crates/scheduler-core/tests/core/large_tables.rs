//! A large table or a slow answer costs other users nothing.

use rebundle_scheduler_core::Config;

use crate::harness::{Ask, World};

#[test]
fn a_large_rollback_is_sealed_as_the_catalog_settles_it_also_across_a_takeover() {
    let mut world = World::new(Config::default(), 4, 8, vec![1; 12_000]);
    world.submit(Ask::new("bad"));
    world.finish("bad");
    world.roll_back("undo", "bad").unwrap();
    let mut backlog = 0;
    for committed in [1000, 12_000] {
        world.until(|world| {
            backlog = backlog.max(world.scheduler.pressure(world.clock()).backlog);
            world.status("undo").counts.committed >= committed
        });
        world.take_over(0);
    }
    assert_eq!(backlog, 8000);
    assert_eq!(world.partitions("bad"), []);
}
