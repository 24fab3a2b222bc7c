//! An overlap brings no nulls for values, even where little is left to compare it with.

use rebundle_testkit::Cluster;

use crate::imports::source_versions::both_ways;
use crate::imports::write_query;

/// Overwrites in place the file of blocks `200:300` with a longer one, and gives the exit code of its import.
/// The old files have a null in every tenth block.
fn overwrite(fork: u32, is_null: &str) -> i32 {
    let cluster = Cluster::start("--workers 1");
    let write = |file: &str, blocks: &str, fork: u32, is_null: &str| {
        let x = format!("sha256((b * 10 + (b >= {fork})::int)::text)");
        let n = format!("case when not (b % 10 = 0 or {is_null}) then b end");
        let query = format!(
            "select b as block_number, {x} as block_hash, {n} as n from range({blocks}) r(b)"
        );
        write_query(&cluster, &format!("{file}/{file}"), &query);
        let [_, in_place] = both_ways(&cluster, file);
        in_place
    };
    cluster.ok(&format!("import logs {}", write("first", "0, 200", 900, "false")));
    cluster.ok(&format!("import logs {} --append", write("tip", "200, 300", 900, "false")));
    let tip = write("tip", "200, 400", fork, is_null);
    let import = cluster.run(&format!("import logs {tip} --from-block 200"));
    let code = import.code;
    if code != 0 {
        import.says("can no longer be read").says("--replace");
        cluster.ok(&format!("import logs {tip} --from-block 200 --replace"));
    }
    assert_eq!(cluster.ok("query --csv 'select count(*) n from logs'").stdout, "n\n400\n");
    code
}

#[test]
fn nulls_count_in_a_file_that_was_overwritten_in_place() {
    assert_eq!(overwrite(900, "b = 255"), 2);
    assert_eq!(overwrite(280, "b between 251 and 259"), 2);
    // The orphaned blocks had more nulls than that.
    assert_eq!(overwrite(280, "b = 255"), 2);
    assert_eq!(overwrite(280, "b >= 300"), 0);
    assert_eq!(overwrite(280, "b >= 280"), 0);
}

#[test]
fn an_overwritten_file_may_bring_the_nulls_of_further_columns_and_fields() {
    let cluster = Cluster::start("--workers 1");
    let [narrow, wide] = [", named_struct('a', 1) as s", ", named_struct('a', 1, 'b', 2) as s"];
    let cases = [
        ("added", ["", ", 1 as fee", ", 1 as fee"]),
        ("field", [narrow, narrow, wide]),
        ("earlier", [narrow, wide, wide]),
    ];
    for (name, more) in cases {
        let steps = [
            ("first", "0, 200", ""),
            ("tip", "200, 300", "--append"),
            ("tip", "200, 400", "--from-block 200"),
        ];
        for (more, (file, blocks, option)) in more.into_iter().zip(steps) {
            let query = format!(
                "select b as block_number, i as log_index, sha256(b::text) as block_hash, \
                 nullif(i, 3) as n{more} from range({blocks}) r(b), range(4) s(i)"
            );
            write_query(&cluster, &format!("{name}_{file}/{file}"), &query);
            let [_, in_place] = both_ways(&cluster, &format!("{name}_{file}"));
            cluster.ok(&format!("import {name} {in_place} {option}"));
        }
    }
}

#[test]
fn a_fork_without_hashes_may_differ_only_by_nulls() {
    let cluster = Cluster::start("--workers 1");
    write_query(&cluster, "old/x", "select b as block_number, 5 as n from range(300) r(b)");
    write_query(&cluster, "fork/y", "select 299 as block_number, null::bigint as n");
    cluster.ok("import list old");
    cluster.ok("import list fork --from-block 299");
    assert_eq!(cluster.ok("query --csv 'select count(n) n from list'").stdout, "n\n299\n");
}

#[test]
fn a_copy_from_before_a_correction_under_the_same_hashes_is_stale() {
    let cluster = Cluster::start("--workers 1");
    let export = |folder: &str, from: u32, n: &str| {
        let query = format!(
            "select b as block_number, sha256(b::text) as block_hash, {n} as n from range({from}, 3000) r(b)"
        );
        write_query(&cluster, &format!("{folder}/logs__{from}_to_2999"), &query);
    };
    export("sound", 0, "b");
    export("spoilt", 0, "if(b between 1600 and 1699, 0, b)");
    export("mended", 1000, "b");
    cluster.ok("import old sound");
    cluster.ok("import new spoilt");
    for source in ["old", "new", "copy"] {
        cluster.write(&format!("{source}.sql"), format!("select block_number, n from {source}"));
    }
    cluster.ok("run old.sql --into t");
    cluster.ok("run new.sql --into copy");
    cluster.ok("import new mended --from-block 1000 --replace");
    cluster.ok("declare new --replaces old");
    let rows = cluster.numbers("t");
    cluster.run("run copy.sql --into t").exits(2).says("`rebundle refresh copy`");
    assert_eq!(cluster.numbers("t"), rows);
    cluster.ok("refresh copy");
    cluster.ok("run copy.sql --into t");
    assert_eq!(cluster.numbers("t"), rows);
}
