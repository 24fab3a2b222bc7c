//! The type that a writer guessed for a column of only nulls gives way to that of other files.

use rebundle_testkit::{Cluster, python_script};

use super::source_versions::both_ways;

fn with_files() -> Cluster {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let mut write = python_script(include_str!("null_columns.py"));
    write.current_dir(cluster.path(""));
    assert!(write.status().unwrap().success());
    cluster
}

#[track_caller]
fn has_one_row_of_values(cluster: &Cluster, rows: usize) {
    let totals = "count(*) as n, sum(fee), max(price), max(exact), max(name), count(topic0), \
                  count(data), bool_and(ok), min(time)::date, count(ids)";
    let answer = cluster.ok(&format!("query --csv 'select {totals} from t'")).stdout;
    let expected = format!("{rows},7,0.5,1.25,swap,1,1,true,2024-01-01,1");
    assert_eq!(answer.lines().nth(1), Some(&*expected));
    // A scan tests these before it casts, and parses the hex itself.
    let topic = "ab".repeat(32);
    let tests = [
        "fee = 7",
        "price < 1",
        "name IN ('swap', 'mint')",
        &format!("topic0 = '0x{topic}'"),
        "decode_abi('uint256 x', topic0) IS NOT NULL",
        "length(data) = 32",
        "ok",
        "time > '2020-01-01'",
    ];
    let arms = tests.map(|it| format!("SELECT block_number FROM t WHERE {it}"));
    cluster.write("f.sql", arms.join(" UNION ALL "));
    cluster.ok("run f.sql --into found");
    let found = cluster.ok("query --csv 'select count(*) n, min(block_number) b from found'");
    assert_eq!(found.stdout, "n,b\n8,4\n");
    cluster.ok("drop found");
}

#[test]
fn files_of_one_import_take_the_type_of_the_values() {
    let cluster = with_files();
    for location in both_ways(&cluster, "all") {
        cluster.ok(&format!("import t {location}"));
        has_one_row_of_values(&cluster, 5);
        cluster.ok("drop t");
    }
}

#[test]
fn appended_nulls_take_the_type_of_the_source() {
    let cluster = with_files();
    for location in both_ways(&cluster, "late") {
        cluster.ok("import t values");
        cluster.ok(&format!("import t {location} --append"));
        has_one_row_of_values(&cluster, 5);
        cluster.ok("drop t");
    }
}

#[test]
fn an_append_may_bring_the_first_values() {
    let cluster = with_files();
    for guess in ["text", "double", "int", "bytes"] {
        for location in both_ways(&cluster, "values") {
            cluster.ok(&format!("import t {guess}"));
            cluster.ok(&format!("import t {location} --append"));
            has_one_row_of_values(&cluster, 2);
            cluster.ok("drop t");
        }
    }
}

#[test]
fn a_value_in_any_earlier_file_keeps_its_type() {
    let cluster = with_files();
    cluster.ok("import t words");
    cluster.ok("import t late --only 5.parquet --append");
    cluster.run("import t values --append").exits(2).says("`fee` is string");
}

#[test]
fn a_type_with_values_does_not_give_way() {
    let cluster = with_files();
    cluster.ok("import t words");
    for location in both_ways(&cluster, "values") {
        cluster.run(&format!("import t {location} --append")).exits(2).says("`fee` is string");
    }
}
