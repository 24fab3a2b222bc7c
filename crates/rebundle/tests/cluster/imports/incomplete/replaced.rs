//! A table that was made before a `--replace` of its import is behind only where the rows have changed.

use super::*;

/// Gives `logs` two rows in each block, in two files that meet at the `seam`.
fn replace(cluster: &Cluster, seam: u32, n: &str, label: &str) {
    _ = std::fs::remove_dir_all(cluster.path("logs"));
    let columns = format!("i as log_index, {n} as n, '{label}' as label");
    write_export(cluster, "logs", 0..seam, &columns);
    write_export(cluster, "logs", seam..2000, &columns);
    cluster.ok("import logs logs --replace");
}

const SOUND: &str = "b + i";
const SPOILT: &str = "case when b = 1500 then 0 else b + i end";

#[test]
fn the_same_rows_in_other_files_refuse_no_move_edit_or_publish() {
    let cluster = Cluster::start("--workers 1");
    replace(&cluster, 1000, SOUND, "a");
    export(&cluster, "txs", 0..2000, "i as place");
    runs(&cluster, "select * from logs", "copy");
    let join = |how| format!("select c.* from copy c {how} join txs using (block_number)");
    runs(&cluster, &join("left"), "joined");
    replace(&cluster, 700, SOUND, "a");
    for table in ["moved", "published"] {
        runs(&cluster, "select * from logs", table);
    }
    replaces(&cluster, "select * from copy where n > 5", "moved");
    replaces(&cluster, &join("inner"), "joined");
    cluster.ok("publish copy --as published");
}

#[test]
fn a_column_that_is_declared_a_stamp_puts_no_table_behind() {
    let cluster = Cluster::start("--workers 1");
    replace(&cluster, 1000, SOUND, "monday");
    cluster.ok("declare logs --stamps label");
    for (sql, table) in [("logs", "base"), ("base", "derived")] {
        runs(&cluster, &format!("select * from {sql}"), table);
    }
    replace(&cluster, 1000, SOUND, "tuesday");
    cluster.ok("refresh base");
    replace(&cluster, 1000, SOUND, "wednesday");
    replaces(&cluster, "select * from base where n > 5", "derived");
}

#[test]
fn a_source_with_values_that_its_import_has_corrected_is_refused_with_any_option() {
    let cluster = Cluster::start("--workers 1");
    replace(&cluster, 1000, SOUND, "monday");
    cluster.ok("declare logs --stamps label");
    runs(&cluster, "select * from logs", "base");
    runs(&cluster, "select * from base", "derived");
    replace(&cluster, 1000, SPOILT, "tuesday");
    cluster.ok("refresh base");
    replace(&cluster, 1000, SOUND, "wednesday");
    for option in ["", "--allow-other-chain"] {
        let command = format!("run f.sql --into derived {option}");
        changes_nothing(&cluster, &command, "derived")
            .says("blocks 1000:2000")
            .says("refresh base");
    }
    cluster.ok("refresh base");
    replaces(&cluster, "select * from base", "derived");
}

#[test]
fn a_resumed_edit_may_drop_rows_unless_its_import_has_gained_some_in_their_blocks() {
    for (columns, code) in [("i as place", 0), ("i + 1 as place", 1)] {
        let cluster = Cluster::start("--workers 1");
        export(&cluster, "logs", 0..1500, "i as log_index");
        export(&cluster, "txs", 0..1500, "i as place");
        runs(&cluster, "select * from logs", "t");
        let edit =
            "select l.* from logs l join txs using (block_number) where log_index + place = 0";
        cluster.write("f.sql", edit);
        cluster.with_workers_paused(|| {
            cluster.ok("run f.sql --into t --id edit --detach");
            cluster.ok("cancel edit");
            cluster.run("wait edit").exits(1);
        });
        write_export(&cluster, "again", 0..3000, columns);
        cluster.ok("import txs again --replace");
        cluster.ok("resume edit");
        cluster.run("wait edit").exits(code);
    }
}

/// `derived` has the first of three versions of the column `v`, and its source `base` has the second.
fn with_versions(values: [&str; 3]) -> Cluster {
    let cluster = Cluster::start("--workers 1");
    let replace = |value: &str| {
        write_export(&cluster, "logs", 0..2000, &format!("i as log_index, {value} as v"));
        cluster.ok("import logs logs --replace");
    };
    replace(values[0]);
    runs(&cluster, "select * from logs", "base");
    runs(&cluster, "select * from base", "derived");
    replace(values[1]);
    cluster.ok("refresh base");
    replace(values[2]);
    cluster
}

#[test]
fn a_source_with_a_spoilt_constant_that_its_import_has_mended_is_refused() {
    for values in [
        ["1", "0", "2"],
        ["'ok'", "null::text", "'fine'"],
        ["'ok'", "'?'", "'ok'"],
        ["'ok'", "'?'", "'fine'"],
        ["'ok'", "'?'", "case when b % 1000 = 5 then 'failed' else 'ok' end"],
    ] {
        let cluster = with_versions(values);
        for command in ["run f.sql --into derived", "publish base --as derived"] {
            changes_nothing(&cluster, command, "derived").says("refresh base");
        }
        cluster.ok("refresh base");
        replaces(&cluster, "select * from base", "derived");
    }
}
