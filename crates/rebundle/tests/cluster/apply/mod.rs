//! `apply`: a folder of models becomes the tables that a new build of it would give.

mod access;
mod columns;
mod dbt;
mod dbt_contracts;
mod dbt_settings;
mod decode;
mod ends;
mod exits;
mod faults;
mod http;
mod order;
mod ownership;
mod stages;
mod switches;

use std::fs;

use rebundle_model::api::apply::{ApplyStatus, DryApply};
use rebundle_model::api::runs::RunStatus;
use rebundle_testkit::{Cluster, Output, numbers};

const A: &str = "select block_number, n * 2 as n from numbers";
const B: &str = "select block_number, n + 1 as n from a";
const C: &str = "select * from dex.b";

fn model(cluster: &Cluster, file: &str, text: &str) {
    let path = cluster.path(format!("p/{file}"));
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, text).unwrap();
}

/// `numbers` makes `a`, which makes `dex.b`, which makes `dex.c`. None is applied yet.
fn three_levels(options: &str) -> Cluster {
    let cluster = Cluster::start(options);
    cluster.import_numbers("numbers", 0..3);
    for (file, text) in [("a.sql", A), ("dex/b.sql", B), ("dex/deeper/c.sql", C)] {
        model(&cluster, file, text);
    }
    cluster
}

/// Such as `a new done 3`: each model's change, state and bundles.
fn outline(output: &Output) -> Vec<String> {
    let tables = output.json::<ApplyStatus>().tables.into_iter();
    tables.map(|it| format!("{} {} {} {}", it.table, it.change, it.state, it.bundles)).collect()
}

#[track_caller]
fn apply(cluster: &Cluster, options: &str) -> Vec<String> {
    outline(&cluster.ok(&format!("apply p --json {options}")))
}

/// The models that an apply would run.
#[track_caller]
fn changes(cluster: &Cluster, options: &str) -> Vec<String> {
    let tables =
        cluster.json::<DryApply>(&format!("apply p --dry-run {options}")).tables.into_iter();
    tables
        .filter(|it| it.change.to_string() != "unchanged")
        .map(|it| it.table.to_string())
        .collect()
}

#[test]
fn new_and_changed_models_are_run_and_the_others_refreshed() {
    let cluster = three_levels("");
    model(&cluster, "dex/total.sql", "select sum(n) as n from dex.c");
    for passed_over in [".hidden.sql", ".git/x.sql", "notes.md"] {
        model(&cluster, passed_over, "nonsense");
    }
    let dry = cluster.json::<DryApply>("apply p --dry-run").tables;
    assert_eq!((dry[0].bundles, dry[2].bundles, dry[0].bytes_to_read > Some(0)), (3, 3, true));
    assert!(cluster.json::<Vec<RunStatus>>("runs").is_empty());
    assert_eq!(
        apply(&cluster, ""),
        ["a new done 3", "dex.b new done 3", "dex.c new done 3", "dex.total new done 1"]
    );
    assert_eq!(cluster.numbers("dex.c"), numbers(0..3, |n| n * 2 + 1));

    model(&cluster, "a.sql", &format!("-- Why.\n{};\n", A.replace(' ', "\n  ")));
    assert!(apply(&cluster, "").iter().all(|it| it.ends_with("unchanged done 0")));
    assert_eq!(cluster.json::<Vec<RunStatus>>("runs").len(), 4);

    cluster.import_numbers("numbers", [3]);
    model(&cluster, "dex/b.sql", &B.replace("+ 1", "+ 5"));
    assert_eq!(
        apply(&cluster, "--id fix"),
        [
            "a unchanged done 1",
            "dex.b changed done 4",
            "dex.c unchanged done 4",
            "dex.total unchanged done 1"
        ]
    );
    assert_eq!(cluster.numbers("dex.c"), numbers(0..4, |n| n * 2 + 5));
    assert_eq!(cluster.rows("dex.total", &["n"]), [[(39 * 40 + 200).to_string()]]);
    for command in ["status fix", "wait fix", "cancel fix", "apply p --id fix"] {
        assert_eq!(outline(&cluster.ok(&format!("{command} --json")))[1], "dex.b changed done 4");
    }
    cluster.run("apply p --id fix --allow-shrink").exits(2).says("other arguments");
}

#[test]
fn a_model_is_unchanged_only_if_every_bundle_has_all_that_its_file_says() {
    let cluster = three_levels("");
    model(&cluster, "abis/x.json", "[]");
    let header = "-- rebundle: --unique block_number,n --check 'n >= $least'\n-- rebundle: --abi ../abis/x.json";
    let b = format!("{header}\n{}", B.replace("+ 1", "+ $by"));
    model(&cluster, "dex/b.sql", &b);
    let params = "--param by=1 --param least=0";
    apply(&cluster, params);
    assert!(changes(&cluster, params).is_empty());
    for other in ["--param by=2 --param least=0", "--param by=1 --param least=1"] {
        assert_eq!(changes(&cluster, other), ["dex.b"]);
    }
    cluster.run(&format!("apply p {params} --param typo=1")).exits(2).says("no model uses");
    for (old, new) in [
        ("--unique block_number,n", ""),
        ("--abi", "--skip-gaps --abi"),
        ("from a", "from a where true"),
    ] {
        model(&cluster, "dex/b.sql", &b.replace(old, new));
        assert_eq!(changes(&cluster, params), ["dex.b"], "{old}");
    }
    model(&cluster, "dex/b.sql", &b);
    model(
        &cluster,
        "abis/x.json",
        r#"[{"type": "event", "name": "E", "inputs": [], "anonymous": false}]"#,
    );
    assert_eq!(changes(&cluster, params), ["dex.b"]);

    // A check that is taken out ends.
    model(&cluster, "dex/b.sql", &B.replace("+ 1", "- 100"));
    apply(&cluster, "");
    cluster.write("patch.sql", A.replace("* 2", "* 3"));
    cluster.write("update.sql", "select block_number, n + 1 as n from a");
    for by_hand in ["run patch.sql --into a --blocks 1000:2000", "run update.sql --into a"] {
        cluster.ok(by_hand);
        assert_eq!(apply(&cluster, "")[0], "a changed done 3", "{by_hand}");
        assert_eq!(cluster.numbers("dex.c"), numbers(0..3, |n| n * 2 - 100));
    }
}

#[test]
fn an_added_column_reaches_a_star_below_and_no_other_model() {
    let cluster = three_levels("");
    model(&cluster, "narrow.sql", "select block_number, n from dex.b");
    apply(&cluster, "");
    model(&cluster, "dex/b.sql", &B.replace(" from", ", n as m from"));
    model(&cluster, "user.sql", "select block_number, m as n from dex.c");
    assert_eq!(changes(&cluster, ""), ["dex.b", "dex.c", "user"]);
    apply(&cluster, "");
    assert_eq!(cluster.numbers("user"), numbers(0..3, |n| n * 2));
    assert!(changes(&cluster, "").is_empty());
}

#[test]
fn a_selection_takes_all_below_it_and_their_inputs_also_through_a_table_without_a_file() {
    let cluster = three_levels("");
    apply(&cluster, "");
    cluster.write("by_hand.sql", "select * from dex.b");
    cluster.ok("run by_hand.sql --into by_hand");
    model(&cluster, "side.sql", "select * from numbers");
    model(
        &cluster,
        "last.sql",
        "select block_number, h.n + side.n as n from by_hand h join side using (block_number)",
    );
    model(&cluster, "apart.sql", "select nonsense from numbers");
    model(&cluster, "dex/b.sql", &B.replace("+ 1", "+ 2"));
    let output = cluster.ok("apply p --select dex.b --json");
    assert_eq!(
        outline(&output),
        [
            "a unchanged done 0",
            "side new done 3",
            "dex.b changed done 3",
            "dex.c unchanged done 3",
            "last new done 3"
        ]
    );
    assert_eq!(output.json::<ApplyStatus>().others[0].bundles, 3);
    assert_eq!(cluster.numbers("last"), numbers(0..3, |n| n * 3 + 2));
    cluster.run("apply p --select dex.bb").exits(2).says("did you mean `dex.b`");
}

#[test]
fn one_folder_serves_several_namespaces() {
    let cluster = Cluster::start("");
    model(&cluster, "a.sql", &A.replace('2', "$by"));
    model(&cluster, "b.sql", B);
    for (namespace, by) in [("eth", 2), ("base", 3)] {
        cluster.import_numbers(&format!("{namespace}.numbers"), 0..by as u64);
        apply(&cluster, &format!("--namespace {namespace} --param by={by}"));
        assert_eq!(
            cluster.numbers(&format!("{namespace}.b")),
            numbers(0..by as u64, |n| n * by + 1)
        );
    }
    assert!(changes(&cluster, "--namespace eth --param by=2").is_empty());
    model(&cluster, "dex/c.sql", B);
    cluster
        .run("apply p --namespace eth --param by=2")
        .exits(2)
        .says("dex/c.sql: it is in a subfolder");
}

#[test]
fn python_models_stand_above_and_below_sql() {
    let cluster = three_levels("");
    let same = "def transform(batch):\n    return batch\n";
    model(&cluster, "copy.py", &format!("# rebundle: --from a\n{same}"));
    model(
        &cluster,
        "fed.py",
        &format!("SOURCE = 'select block_number, n * $by as n from copy'\n{same}"),
    );
    model(&cluster, "last.sql", "select * from fed");
    apply(&cluster, "--param by=5");
    assert_eq!(cluster.numbers("last"), numbers(0..3, |n| n * 10));
    assert!(changes(&cluster, "--param by=5").is_empty());
    assert_eq!(changes(&cluster, "--param by=6"), ["fed"]);
    model(&cluster, "copy.py", "# rebundle: --from a\nimport nonsense");
    cluster.run("apply p --param by=5").exits(2).says("copy.py: ").says("nonsense");
}
