//! Work that was planned before a reorg brings no orphaned rows back.

use rebundle_testkit::{Cluster, GATE, Gate};

use super::{rows, write};
use crate::imports::chains::runs;
use crate::python::with_python;

/// `copy.py` waits at the gate whenever it is loaded.
fn with_a_slow_copy() -> (Cluster, Gate) {
    let cluster = with_python("", 1);
    write(&cluster, "logs/logs__0_to_2999.parquet", &rows(0..3000, 1, 0), false);
    cluster.ok("import logs logs");
    cluster.write("copy.py", format!("{GATE}gate()\ndef transform(batch): return batch\n"));
    runs(&cluster, "select * from logs", "between");
    let gate = Gate::under(&cluster.path("cluster/scratch"));
    (cluster, gate)
}

#[test]
fn a_copy_that_is_checked_while_its_target_is_refreshed_keeps_out_of_the_new_fork() {
    let (cluster, gate) = with_a_slow_copy();
    runs(&cluster, "select * from logs", "t");
    write(&cluster, "fork/logs__2990_to_2999.parquet", &rows(2990..3000, 1, 1), false);
    cluster.ok("import logs fork --from-block 2990");
    let copy = cluster.spawn("run copy.py --from between --into t --id copy");
    gate.until_one_waits();
    cluster.ok("refresh t");
    let _open = gate.open();
    copy.finish().exits(1).says("orphaned rows");
    let chain = [rows(0..2990, 1, 0), rows(2990..3000, 1, 1)].concat();
    for command in ["close copy", "refresh between", "run copy.py --from between --into t"] {
        cluster.ok(command);
        assert!(cluster.numbers("t") == chain, "{command}");
    }
}

#[test]
fn an_earlier_refresh_writes_no_rows_that_a_later_one_found_to_be_gone() {
    let retracted = (3000..3010, "--append", "import logs none --from-block 3000");
    let restored = (0..3000, "--replace", "restore logs");
    for (source, (blocks, option, undo)) in
        [("logs", retracted.clone()), ("logs", restored), ("between", retracted)]
    {
        let (cluster, gate) = with_a_slow_copy();
        std::fs::create_dir(cluster.path("none")).unwrap();
        let open = gate.open();
        cluster.ok(&format!("run copy.py --from {source} --into t"));
        drop(open);
        let file = format!("wrong/logs__{}_to_{}.parquet", blocks.start, blocks.end - 1);
        write(&cluster, &file, &rows(blocks, 1, 1), false);
        cluster.ok(&format!("import logs wrong {option}"));
        cluster.ok("refresh t --id earlier --detach");
        gate.until_one_waits();
        cluster.ok(undo);
        cluster.ok("refresh t");
        let _open = gate.open();
        cluster.ok("wait earlier");
        assert!(cluster.numbers("t") == rows(0..3000, 1, 0), "{source}: {undo}");
    }
}

#[test]
fn a_refresh_does_not_start_over_for_a_new_lookup_or_a_new_tip() {
    let (cluster, gate) = with_a_slow_copy();
    let import = |n: i64| {
        cluster.write("prices.csv", format!("price\n{n}\n"));
        cluster.ok("import prices prices.csv --lookup");
        write(&cluster, &format!("tip{n}/x__3000_to_3009.parquet"), &rows(3000..3010, 1, n), false);
        cluster.ok(&format!("import logs tip{n} --from-block 3000"));
    };
    import(1);
    let open = gate.open();
    cluster.ok("run copy.py --from logs --into t");
    drop(open);
    runs(&cluster, "select block_number, n * price as n from t cross join prices", "priced");
    import(2);
    cluster.ok("refresh priced --id earlier --detach");
    gate.until_one_waits();
    import(3);
    let _open = gate.open();
    for (command, n) in [("wait earlier", 2), ("refresh priced", 3)] {
        cluster.ok(command);
        assert_eq!(cluster.numbers("priced")[3000], (3000, (30_000 + n) * n));
    }
}

#[test]
fn an_undo_puts_back_the_bundles_that_its_run_removed() {
    for undo in ["rollback bad", "restore t --to good"] {
        let cluster = crate::with_numbers("", 4);
        let rows = |bundles, factor| rebundle_testkit::numbers(0..bundles, move |n| n * factor);
        cluster.ok("run double.sql --into t --id good");
        std::fs::create_dir(cluster.path("none")).unwrap();
        cluster.ok("import numbers none --from-block 2000 --replace");
        cluster.ok("run triple.sql --into t --id bad");
        assert_eq!(cluster.numbers("t"), rows(2, 3));
        cluster.ok("restore numbers");
        cluster.ok(&format!("{undo} --id undo"));
        assert_eq!(cluster.numbers("t"), rows(4, 2));
        cluster.ok("rollback undo");
        assert_eq!(cluster.numbers("t"), rows(2, 3));
        cluster.ok("refresh t");
        assert_eq!(cluster.numbers("t"), rows(4, 3));
    }
}

#[test]
fn an_undo_puts_back_no_removed_bundle_that_is_still_retracted_or_a_later_runs() {
    let cluster = crate::with_numbers("", 4);
    let rows = |bundles, factor| rebundle_testkit::numbers(0..bundles, move |n| n * factor);
    cluster.ok("run double.sql --into t");
    cluster.ok("run double.sql --into u");
    std::fs::create_dir(cluster.path("none")).unwrap();
    cluster.ok("import numbers none --from-block 2000 --replace");
    for options in ["t --id first", "t --id second", "u --id only"] {
        cluster.ok(&format!("run triple.sql --into {options}"));
    }
    cluster.ok("rollback only");
    cluster.ok("refresh u");
    assert_eq!(cluster.numbers("u"), rows(2, 2));
    cluster.ok("restore numbers");
    cluster.ok("rollback first");
    assert_eq!(cluster.numbers("t"), rows(2, 3));
    cluster.ok("rollback second");
    assert_eq!(cluster.numbers("t"), rows(4, 2));
}
