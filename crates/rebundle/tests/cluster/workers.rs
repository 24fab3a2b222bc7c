//! Workers come and go, and their slots die, without loss.

mod kubernetes;

use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::RunState;
use rebundle_model::api::tables::Collected;
use rebundle_testkit::{Cluster, Signal, eventually, numbers, processes};

/// Doubles `n`, after hashing a few megabytes for each row.
const SLOW_DOUBLE: &str = "select block_number, \
    n * 2 + length(md5(repeat(cast(n + 100 as varchar), 1000000))) - 32 as n from numbers";

pub fn only_slot_of(worker: u32) -> u32 {
    eventually("the worker has one slot", || match processes::family(worker)[..] {
        [_, slot] => Ok(slot),
        ref family => Err(family.to_vec()),
    })
}

#[test]
fn a_worker_joins_in_mid_run_and_drains_without_loss() {
    // The lease outlasts the test, so only a drain that releases its work lets the run end.
    let cluster = Cluster::start("--workers 1 --slots 1 --lease 10m");
    cluster.import_numbers("numbers", 0..60);
    cluster.write("f.sql", SLOW_DOUBLE);
    let first_slot = only_slot_of(cluster.active(Role::Worker));
    cluster.signal(first_slot, Signal::STOP);
    cluster.ok("run f.sql --into t --id r --detach");
    cluster.until("r", "work is leased", |status| status.counts.running > 0);

    let mut second = cluster.spawn("worker --config cluster/nodes/worker-1.toml");
    cluster.until("r", "the new worker has committed", |status| status.counts.committed > 0);
    let second_slot = only_slot_of(second.pid());
    second.signal(Signal::TERM);
    second.finish().exits(0);
    assert!(!processes::is_alive(second_slot));
    assert_eq!(cluster.status("r").state, RunState::Running);

    cluster.signal(first_slot, Signal::CONT);
    cluster.ok("wait r");
    assert_eq!(cluster.numbers("t"), numbers(0..60, |n| n * 2));
}

#[test]
fn a_crashed_slot_is_replaced_and_its_worker_lives() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    cluster.import_numbers("numbers", 0..3);
    cluster.write("f.sql", "select block_number, n from numbers");
    let worker = cluster.active(Role::Worker);
    let slot = only_slot_of(worker);
    cluster.signal(slot, Signal::STOP);
    cluster.ok("run f.sql --into t --id r --detach");
    cluster.until("r", "work is leased", |status| status.counts.running > 0);

    cluster.signal(slot, Signal::KILL);
    cluster.ok("wait r");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
    assert_eq!(cluster.active(Role::Worker), worker);
}

#[test]
fn a_worker_killed_in_mid_upload_leaves_nothing_partial_and_one_copy() {
    const ROWS: i64 = 2_000_000;
    let cluster = Cluster::start("--workers 1 --slots 1");
    cluster.import_numbers("numbers", 0..1);
    // One input row gives 64 MB that will not compress, so it is one upload of many parts.
    let rows = format!("select block_number, unnest(range({ROWS})) as n from numbers where n = 0");
    cluster.write("f.sql", format!("select *, sha256(cast(n as varchar)) as hash from ({rows})"));
    let worker = cluster.active(Role::Worker);
    let slot = only_slot_of(worker);
    cluster.signal(slot, Signal::STOP);
    cluster.ok("run f.sql --into t --id r --detach");

    let url = format!("{}/_/metrics", cluster.connection().store.endpoint);
    let http = rebundle_client::http_client(&url, None).unwrap();
    eventually("a part has reached the store", || {
        // The slot moves in short steps, so it cannot finish between two looks.
        processes::signal(slot, Signal::CONT);
        std::thread::sleep(std::time::Duration::from_millis(20));
        processes::signal(slot, Signal::STOP);
        let text = cluster.block_on(async { http.get(&url).send().await?.text().await }).unwrap();
        let mut lines = text.lines();
        let bytes =
            lines.find_map(|line| line.strip_prefix("rebundle_store_received_bytes_total "));
        let bytes: u64 = bytes.unwrap().parse().unwrap();
        if bytes > 4 << 20 { Ok(()) } else { Err(bytes) }
    });
    let mut stored = cluster.objects("tables");
    stored.retain(|key| key.contains("/data/"));
    let is_mark = |key: &String| key.ends_with(rebundle_model::layout::BEGUN);
    assert!(matches!(&stored[..], [key] if is_mark(key)), "{stored:?}");
    cluster.signal(worker, Signal::STOP);
    cluster.signal(slot, Signal::KILL);
    cluster.signal(worker, Signal::KILL);

    cluster.ok("wait r");
    assert!(cluster.numbers("t").into_iter().eq((0..ROWS).map(|n| (0, n))), "the rows differ");
    assert_eq!(cluster.json::<Collected>("gc").unfinished_uploads, 1);
}

#[test]
fn a_hung_slot_is_killed_at_the_task_timeout_and_its_work_redone() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    cluster.import_numbers("numbers", 0..3);
    cluster.write("f.sql", "select block_number, n from numbers");
    let slot = only_slot_of(cluster.active(Role::Worker));
    cluster.signal(slot, Signal::STOP);

    cluster.ok("run f.sql --into t --task-timeout 3s");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
    assert!(!processes::is_alive(slot));
    assert!(cluster.log("worker-1").contains("took no input and gave no output for 3s"));
}

#[test]
fn a_function_past_its_memory_fails_its_own_bundle_and_no_node() {
    let cluster = Cluster::start("--workers 1 --slots 1 --slot-memory 256MiB");
    cluster.import_numbers("numbers", 0..3);
    let nodes = || [Role::Worker, Role::Scheduler].map(|role| cluster.active(role));
    let before = nodes();
    // One value of a gigabyte, in a row of the second bundle.
    let hoard = "length(replace(repeat('x', if(n = 15, 100000, 0)), 'x', repeat('y', 10000)))";
    cluster.write("row.sql", format!("select block_number, n + {hoard} as n from numbers"));
    cluster.run("run row.sql --into t").exits(1).says("256.0 MiB of memory").says("1000:2000");
    assert_eq!(cluster.numbers("t"), numbers([0, 2], |n| n));

    // Planning evaluates a constant, so this one is met in the check at submit.
    let constant = "length(replace(replace(repeat('x', 1000), 'x', repeat('y', 1000)), 'y', repeat('z', 1000)))";
    cluster.write("constant.sql", format!("select block_number, {constant} as n from numbers"));
    cluster.run("run constant.sql --into u").exits(2).says("256.0 MiB of memory");
    cluster.run("table u").exits(2);
    assert_eq!(nodes(), before);
}

#[test]
fn a_slot_dies_with_its_worker() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let worker = cluster.active(Role::Worker);
    let slot = only_slot_of(worker);
    cluster.signal(worker, Signal::KILL);
    eventually("the slot has gone", || if processes::is_alive(slot) { Err(slot) } else { Ok(()) });
}
