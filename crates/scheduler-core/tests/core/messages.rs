//! Messages to and from the catalog that are very large, or very late.

use rebundle_model::catalog_link::CONTROL_BYTES;
use rebundle_model::schema::{Column, ColumnType};
use rebundle_model::size::MAX_TABLE_COLUMN_BYTES;
use rebundle_scheduler_core::Config;

use crate::harness::{Ask, World};

fn world() -> World {
    World::new(Config::default(), 1, 2, vec![20_000; 2])
}

fn wide(run: &str, bytes: usize) -> Ask {
    let field = Column::new("x".repeat(bytes), ColumnType::Int);
    Ask { column: ColumnType::Struct(vec![field]), ..Ask::new(run) }
}

#[test]
fn columns_past_the_limit_are_refused_before_anything_is_recorded() {
    let mut world = world();
    let submit = world.prepare(&wide("wide", MAX_TABLE_COLUMN_BYTES));
    world.lose_request = Box::new(|request| panic!("{:?} was sent", request.id));
    let stored = world.store.clone();
    assert!(world.command(submit).unwrap_err().message.ends_with("the limit is 4 MiB"));
    assert!(world.store == stored);
}

#[test]
fn opens_that_wait_together_are_packed_by_bytes() {
    const EACH: usize = 1 << 20;
    let mut world = world();
    let submits = Vec::from_iter((0..7).map(|n| world.prepare(&wide(&format!("r{n}"), EACH))));
    world.lose_request = Box::new(|_| true);
    let calls = Vec::from_iter(submits.into_iter().map(|submit| world.call(submit)));
    world.pass(1000);
    world.lose_request = Box::new(|_| false);
    for call in calls {
        world.status_answer(call).unwrap();
    }
    let asks = Vec::from_iter((0..9).map(|_| Ask::new("r0")));
    let describes = Vec::from_iter(asks.iter().map(|ask| world.describe(ask)));
    for (ask, call) in asks.iter().zip(describes) {
        world.checked(ask, call);
    }
    assert!(world.largest_message < CONTROL_BYTES + 2 * EACH, "{}", world.largest_message);
}

#[test]
fn a_run_ends_however_late_every_reply_is() {
    for reply_ms in [45_000, 300_000] {
        let mut world = world();
        world.submit(Ask::new("first").table("t"));
        world.finish("first");
        let submit = world.prepare(&Ask::new("second").table("t"));
        world.reply_ms = reply_ms;
        world.command(submit).unwrap();
        world.finish("second");
        world.close("second").unwrap();
    }
}
