//! What looks like a sign of a whole export, and is none.

use super::*;

#[test]
fn names_do_not_vouch_for_a_short_export_whose_columns_are_renamed() {
    let cluster = decoded();
    for (name, per_block) in [("short", 4), ("fuller", 6)] {
        let (file, rows) = (format!("{name}/x__0_to_2999"), logs(0..3000, per_block));
        write_logs(&cluster, &file, &rows, &[INDEX, ("renamed", N.1)]);
        cluster.ok(&format!("import {name} {name}"));
    }
    finds_short(&cluster, &format!("{TOTAL} short group by 1"), "totals");
    finds_short(&cluster, "select block_number, renamed as n from short", "t");
    needs_declarations(&cluster, &format!("{TOTAL} fuller group by 1"), "totals");
}

#[test]
fn only_names_or_blocks_vouch_for_a_new_import() {
    let cluster = decoded();
    cluster.ok("declare logs --complete");
    let cases = [
        ("x__0_to_2999", "", true),
        ("part-00000-of-00001", "", false),
        ("data", "--blocks 0:3000", true),
        ("data", "--allow-missing-shards", false),
        ("data", "--replace", false),
    ];
    for (at, (file, options, is_complete)) in cases.into_iter().enumerate() {
        let (name, columns) = (format!("in{at}"), [("place", INDEX.1), ("gas", N.1)]);
        for per_block in [5, 4].into_iter().skip((options != "--replace").into()) {
            write_logs(&cluster, &format!("{name}/{file}"), &logs(0..3000, per_block), &columns);
            cluster.ok(&format!("import {name} {name} {options}"));
        }
        runs(&cluster, &format!("{COPY} logs"), &format!("t{at}"));
        let sql = format!(
            "select l.block_number, n from logs l join {name} s on s.block_number = l.block_number and gas = n"
        );
        match is_complete {
            true => replaces(&cluster, &sql, &format!("t{at}")),
            false => needs_declarations(&cluster, &sql, &format!("t{at}")),
        }
    }
}

#[test]
fn a_table_of_a_dropped_export_is_not_complete_by_a_fuller_one_that_replaces_it() {
    let cluster = decoded();
    import(&cluster, "again", &logs(0..3000, 4), "--blocks 0:3000");
    runs(&cluster, &format!("{COPY} again"), "staged");
    cluster.ok("drop again");
    import(&cluster, "again", &whole(), "");
    runs(&cluster, &format!("{COPY} again"), "own");
    cluster.write("f.sql", format!("{COPY} staged"));
    changes_nothing(&cluster, "run f.sql --into own", "own");
    cluster.ok("declare again --replaces again");
    changes_nothing(&cluster, "run f.sql --into t", "t");
    follow(&cluster, &changes_nothing(&cluster, "run f.sql --into own", "own").exits(2));
    cluster.ok("run f.sql --into own");
    assert_eq!(cluster.numbers("own").len(), whole().len());
}

#[test]
fn an_append_of_known_files_is_refused_if_it_lacks_a_part() {
    let cluster = Cluster::start("--workers 1");
    for (file, first) in [
        ("old/part-00000-of-00002", 0),
        ("old/part-00001-of-00002", 1000),
        ("moved/part-00000-of-00002", 0),
        ("moved/part-00001-of-00002", 1000),
        ("new/part-00000-of-00002", 1000),
        ("later/old/part-00000-of-00002", 0),
        ("skipping/data_0", 0),
        ("skipping/data_2", 1000),
    ] {
        write_logs(&cluster, file, &logs(first..first + 1000, 1), &[INDEX, N]);
    }
    cluster.ok("import logs old");
    for short in ["new", "later", "skipping"] {
        cluster.run(&format!("import logs {short} --append")).exits(2).says("is missing");
    }
    for sound in ["old", "moved", "new --allow-missing-shards"] {
        cluster.ok(&format!("import logs {sound} --append"));
    }
}
