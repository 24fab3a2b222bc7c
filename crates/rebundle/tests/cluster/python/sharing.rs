//! Python functions without a `SOURCE` share a scan, with each other and with SQL.

use rebundle_model::api::nodes::Role;
use rebundle_testkit::numbers;

use super::with_python;

#[test]
fn transforms_share_tasks_and_one_that_fails_harms_no_other() {
    let cluster = with_python("--workers 1 --slots 1", 9);
    let stateless = "STATEFUL = False\nBATCH_ROWS = 500";
    let runs = [
        ("stateful", "BATCH_ROWS = 500", "pass"),
        ("stateless", stateless, "pass"),
        ("faulty", stateless, "assert batch['block_number'][0].as_py() // 1000 != 1"),
    ];
    cluster.with_workers_paused(|| {
        cluster.ok("run triple.sql --into sql --id sql --detach");
        for (name, top, line) in runs {
            let code = format!("{top}\ndef transform(batch):\n    {line}\n    return batch");
            cluster.write("f.py", &code);
            cluster.ok(&format!("run f.py --from numbers --into {name} --id {name} --detach"));
        }
    });
    for (name, factor) in [("sql", 3), ("stateful", 1), ("stateless", 1)] {
        cluster.ok(&format!("wait {name}"));
        assert_eq!(cluster.numbers(name), numbers(0..9, |n| n * factor), "{name}");
    }
    cluster.run("wait faulty").exits(1).says("AssertionError");
    let shared = "rebundle_scheduler_rare_paths_total{path=\"shared_task\"}";
    assert!(cluster.metric(Role::Scheduler, shared) > 0.0);
}
