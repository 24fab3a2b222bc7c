//! A source that changes while a submit is being checked does not refuse it.

use rebundle_model::api::nodes::Role;
use rebundle_testkit::processes::family;
use rebundle_testkit::{Cluster, Signal, eventually, numbers};

use crate::python::{SCHEMA, with_python};

const COPY: &str = "def transform(b): return b";

/// Copies `source` into `t`. Its check is held, once it has pinned the source, until `change` is
/// over. The function is Python, whose check asks the catalog before it asks a slot.
fn copy_across(cluster: &Cluster, source: &str, code: &str, change: impl FnOnce()) {
    cluster.write("f.py", format!("import pyarrow as pa\n{code}\n"));
    let scheduler = cluster.active(Role::Scheduler);
    let slots: Vec<_> = family(scheduler).into_iter().filter(|pid| *pid != scheduler).collect();
    slots.iter().for_each(|slot| cluster.signal(*slot, Signal::STOP));
    let submit = cluster.spawn(&format!("run f.py --from {source} --into t"));
    eventually("the check has begun", || {
        let log = cluster.log("scheduler-1");
        log.contains("trying a function table=t").then_some(()).ok_or(log)
    });
    change();
    slots.iter().for_each(|slot| cluster.signal(*slot, Signal::CONT));
    submit.finish().exits(0);
    assert!(cluster.log("scheduler-1").contains("checking again"));
}

#[test]
fn a_source_that_is_replaced_and_collected_during_the_check_is_checked_again() {
    // The first needs no sample, so its check passes and the catalog notices.
    let whole = format!("{SCHEMA}def transform_bundle(numbers): return numbers");
    for code in [&whole, &format!("{SCHEMA}{COPY}"), COPY] {
        let cluster = with_python("--retention 0s", 1);
        copy_across(&cluster, "numbers", code, || {
            cluster.import_numbers("later", 1..3);
            cluster.ok("import numbers later --replace");
            cluster.ok("gc");
        });
        assert_eq!(cluster.numbers("t"), numbers(1..3, |n| n));
    }
}

#[test]
fn a_source_whose_rewriting_ends_during_the_check_is_checked_again() {
    for options in ["", "--retention 0s"] {
        let cluster = with_python(options, 2);
        cluster.write("old.sql", "select block_number, n from numbers");
        cluster.write("new.sql", "select block_number, n * 2 as n from numbers");
        cluster.ok("run old.sql --into middle");
        cluster.ok("faults --drop-request 1");
        cluster.ok("run new.sql --into middle --id new --detach");
        copy_across(&cluster, "middle", COPY, || {
            cluster.ok("faults --clear");
            cluster.ok("wait new");
            cluster.ok("gc");
        });
        assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
    }
}
