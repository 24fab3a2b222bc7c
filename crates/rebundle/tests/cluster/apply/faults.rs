//! A project is accepted whole or not at all, and a model that fails stops only those below it.

use rebundle_model::api::runs::RunStatus;
use rebundle_testkit::{Cluster, numbers};

use super::{A, B, apply, changes, model, outline, three_levels};

#[test]
fn one_refusal_lists_every_fault_with_its_file_and_changes_nothing() {
    let cluster = three_levels("");
    model(&cluster, "typed.sql", A);
    model(&cluster, "wide.sql", A);
    apply(&cluster, "");
    model(&cluster, "a.sql", &A.replace('2', "7"));
    model(&cluster, "fresh.sql", "select block_number, n as m from numbers");
    model(&cluster, "loop2.sql", "select * from loop1");
    model(&cluster, "dex/c.sql", A);
    let faults = [
        ("syntax.sql", "select block_number\nfrom numbers where", ""),
        ("column.sql", "select block_number, n from fresh", "`n`"),
        ("source.sql", "select * from numbrs", "there is no table `numbrs`"),
        ("loop1.sql", "select * from loop2", "made from itself"),
        ("own.sql", "select * from own", "reads its own table"),
        (
            "option.sql",
            "-- rebundle: --id x\nselect * from a",
            "line 1: `--id` describes one submit",
        ),
        ("check.sql", "-- rebundle: --check 'nope > 0'\nselect * from a", "nope"),
        ("param.sql", "select block_number, $by as n from a", "`$by` has no value"),
        ("bad name.sql", A, "name"),
        ("dex/deeper/c.sql", A, "dex/c.sql makes `dex.c` too"),
    ];
    faults.iter().for_each(|(file, text, _)| model(&cluster, file, text));
    model(&cluster, "below_a_fault.sql", "select * from syntax join option using (block_number)");
    model(&cluster, "typed.sql", "select block_number, n::int as n from numbers");
    model(&cluster, "wide.sql", &format!("-- rebundle: --blocks 1000:\n{A}"));
    let replacing = [("typed.sql", "", "~ n"), ("wide.sql", "", "its blocks 0:1000")];
    for options in ["", "--dry-run"] {
        let said = cluster.run(&format!("apply p {options}")).exits(2).says("13 faults").stderr;
        let listed = said.replace("\n    ", " ");
        for (file, _, cause) in faults.iter().chain(&replacing) {
            let line = listed.lines().find(|it| it.starts_with(&format!("  {file}: ")));
            assert!(line.is_some_and(|it| it.contains(cause)), "{file} in {said}");
        }
    }
    assert_eq!(cluster.json::<Vec<RunStatus>>("runs").len(), 5);
}

#[test]
fn only_a_new_or_changed_model_needs_the_right_to_write_and_a_dry_run_needs_none() {
    let cluster = three_levels("");
    apply(&cluster, "");
    cluster.ok("user add ada --write 'dex.*'");
    model(&cluster, "dex/b.sql", &B.replace("+ 1", "+ 2"));
    apply(&cluster, "--cluster ada.json");
    model(&cluster, "a.sql", &A.replace('2', "3"));
    model(&cluster, "dex/b.sql", B);
    assert_eq!(changes(&cluster, "--cluster ada.json"), ["a", "dex.b"]);
    cluster
        .run("apply p --cluster ada.json")
        .exits(2)
        .says("a.sql: it is changed, and `ada` may not");
    assert_eq!(cluster.numbers("dex.c"), numbers(0..3, |n| n * 2 + 2));
}

#[test]
fn a_half_rewritten_model_blocks_only_those_below_and_is_run_again_when_its_file_is_reverted() {
    let cluster = three_levels("");
    apply(&cluster, "");
    model(&cluster, "side.sql", "select * from a");
    let failing = "+ (case when block_number = 2999 then 'x' else '9' end)::int";
    model(&cluster, "dex/b.sql", &B.replace("+ 1", failing));
    let output = cluster.run("apply p --json").exits(1).says("dex/b.sql: run").says("2000:3000");
    assert_eq!(
        outline(&output),
        [
            "a unchanged done 0",
            "side new done 3",
            "dex.b changed failed 2",
            "dex.c unchanged blocked 0"
        ]
    );
    assert_eq!(cluster.numbers("dex.c"), numbers(0..3, |n| n * 2 + 1));
    assert!(cluster.json::<Vec<RunStatus>>("runs").iter().all(|it| !it.resumable));
    assert_eq!(changes(&cluster, ""), ["dex.b"]);

    model(&cluster, "dex/b.sql", B);
    assert_eq!(apply(&cluster, "")[1..3], ["side unchanged done 0", "dex.b changed done 3"]);
    for table in ["dex.b", "dex.c"] {
        assert_eq!(cluster.numbers(table), numbers(0..3, |n| n * 2 + 1));
    }
    model(&cluster, "dex/b.sql", &format!("{B} where n = 0"));
    cluster.run("apply p").exits(1).says("`--allow-shrink`");
    apply(&cluster, "--allow-shrink");
    assert_eq!(cluster.numbers("dex.c"), [(0, 1)]);
}

#[test]
fn a_model_drops_a_chain_by_the_run_that_its_refusal_names() {
    let cluster = Cluster::start("");
    for (name, chain) in [("old", 1), ("kept", 2)] {
        cluster.import_numbers(name, 0..2);
        cluster.ok(&format!("declare {name} --chain {chain}"));
    }
    model(&cluster, "t.sql", "select * from old union all select * from kept");
    cluster.ok("apply p");
    model(&cluster, "t.sql", "select * from kept");
    cluster.ok("apply p --stage s");
    cluster.run("publish --stage s").says("run the model's file `--into t` with");
    cluster.run("apply p --dry-run").exits(2).says("/p/t.sql --into t --allow-other-chain`");
    let said = cluster.run("apply p").exits(2).stderr;
    cluster.ok(said.split('`').find_map(|it| it.strip_prefix("rebundle ")).expect(&said));
    cluster.ok("apply p");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n));
}
