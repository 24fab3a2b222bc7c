//! What counts as an old export's values: not placeholders, and not the same ones in other rows.

use super::moves::{keeps, replaces};
use super::*;
use crate::imports::write_query;

const KEYED: &str = "i as log_index, b * 10 + i + 1 as n";

/// With four rows `i` in each block `b` before the `end`.
fn export(cluster: &Cluster, name: &str, end: u32, columns: &str) {
    let query = format!(
        "select b as block_number, {columns} from range({end}) r(b), range(4) s(i) order by b"
    );
    write_query(cluster, &format!("{name}/data"), &query);
    cluster.ok(&format!("import {name} {name}"));
}

fn start() -> Cluster {
    Cluster::start("--workers 1 --slots 2 --retention 0s")
}

fn purge(cluster: &Cluster, name: &str) {
    cluster.ok(&format!("drop {name}"));
    cluster.ok("gc");
}

#[test]
fn placeholders_beside_a_log_index_are_no_correction() {
    for is_purged in [false, true] {
        let cluster = start();
        let sql = "select block_number, log_index, n + 1 as n from";
        export(&cluster, "logs", 1000, KEYED);
        runs(&cluster, &format!("{sql} logs"), "t");
        if is_purged {
            purge(&cluster, "logs");
        }
        for (name, value) in [("zeros", 0), ("negative", -1), ("corrected", 7)] {
            export(
                &cluster,
                name,
                1000,
                &format!(
                    "i as log_index, case when b = 500 then {value} else b * 10 + i + 1 end as n"
                ),
            );
            let outcome = if value > 0 { replaces } else { keeps };
            outcome(&cluster, &format!("{sql} {name}"), "t");
        }
    }
}

#[test]
fn placeholders_fill_no_nulls() {
    let cluster = start();
    let columns = |to, fee| {
        format!(
            "{KEYED}, case when i > 0 then 'bob' else {to} end as payee, case when b > 99 then b % 3 else {fee} end as fee"
        )
    };
    export(&cluster, "logs", 900, &columns("null", "null"));
    export(&cluster, "blank", 1000, &columns("''", "0"));
    export(&cluster, "filled", 1000, &columns("null", "b % 3"));
    for column in ["payee", "fee"] {
        runs(
            &cluster,
            &format!("{COPY} logs where {column} is null or block_number % 2 = 1"),
            column,
        );
        keeps(
            &cluster,
            &format!("{COPY} blank where {column} is null or block_number % 2 = 1"),
            column,
        );
    }
    runs(&cluster, "select sum(fee * n) as n from logs", "total");
    replaces(&cluster, "select sum(fee * n) as n from filled", "total");
}

#[test]
fn a_new_filter_loses_no_rows_to_a_hole_in_a_further_column() {
    let cluster = start();
    export(&cluster, "logs", 2000, KEYED);
    let nulls = [
        ("hole", "b = 500"),
        ("among", "i = 3 or b between 500 and 520"),
        ("bundle", "b >= 1000"),
        ("sound", "i = 3"),
        ("rare", "b % 50 > 0 or i > 0"),
    ];
    for (name, is_null) in nulls {
        export(
            &cluster,
            name,
            2000,
            &format!("{KEYED}, case when not ({is_null}) then 1 end as status"),
        );
    }
    for (table, head) in [("t", COPY), ("total", "select sum(n) as n from")] {
        runs(&cluster, &format!("{head} logs"), table);
        for name in ["hole", "among", "bundle"] {
            keeps(&cluster, &format!("{head} {name} where status = 1 or log_index = 0"), table);
        }
        replaces(&cluster, &format!("{head} sound where status = 1"), table);
    }
    let edits = [
        format!("{COPY} rare where status is null"),
        "select block_number, n + coalesce(status, 0) as n from bundle".into(),
    ];
    for (at, edit) in edits.iter().enumerate() {
        runs(&cluster, &format!("{COPY} logs"), &format!("t{at}"));
        replaces(&cluster, edit, &format!("t{at}"));
    }
}

#[test]
fn the_same_values_are_in_the_same_rows() {
    for (place, is_purged) in itertools::iproduct!(["log_index", "kind"], [false, true]) {
        let cluster = start();
        export(&cluster, "logs", 1500, &format!("i as {place}, b * 10 + i as n"));
        runs(&cluster, &format!("select sum(n) as n from logs where {place} > 0"), "t");
        if is_purged {
            purge(&cluster, "logs");
        }
        export(&cluster, "shuffled", 2000, &format!("i as {place}, b * 10 + 3 - i as n"));
        keeps(&cluster, &format!("select sum(n) as n from shuffled where {place} > 0"), "t");
        export(&cluster, "wider", 2000, "b * 10 + i as amount, i as place, b + i as tx_index");
        replaces(&cluster, "select sum(amount) as n from wider where place > 0", "t");
    }
}

#[test]
fn a_key_shows_the_same_rows_though_the_old_files_are_gone_and_another_column_differs() {
    let cluster = start();
    export(&cluster, "logs", 1000, &format!("{KEYED}, 'a' as node"));
    runs(&cluster, "select sum(n * log_index) as n from logs", "t");
    purge(&cluster, "logs");
    export(&cluster, "again", 2000, &format!("{KEYED}, 'b' as node, i / 2 as tx_index"));
    replaces(&cluster, "select sum(n * log_index) as n from again", "t");
}

#[test]
fn a_stamp_may_differ_only_if_nothing_else_rests_on_it() {
    let cluster = start();
    let stamps = [("logs", 1000, "50"), ("same", 2000, "50"), ("other", 2000, "50 - b / 900")];
    for (name, end, stamp) in stamps {
        export(&cluster, name, end, &format!("{KEYED}, {stamp} as updated_at"));
    }
    let functions = [
        "select block_number, n + # as n from $ where updated_at > 49",
        "select sum(n) + # as n from $ where updated_at > 49",
        "select min(block_number) as block_number, sum(n) + # as n from $ where updated_at > 49 group by log_index",
        "select sum(case when updated_at > 49 then n end) + # as n from $",
    ];
    for (at, sql) in functions.iter().enumerate() {
        let (table, edit) = (&format!("t{at}"), sql.replace('#', "1"));
        runs(&cluster, &sql.replace('#', "0").replace('$', "logs"), table);
        keeps(&cluster, &edit.replace('$', "other"), table);
        replaces(&cluster, &edit.replace('$', "same"), table);
    }
    runs(&cluster, "select * from logs", "copied");
    replaces(&cluster, "select * from other where n % 2 = 0", "copied");
}

#[test]
fn hex_without_a_letter_is_the_same_in_any_spelling() {
    let cluster = start();
    let (even, odd) = ("to_hex(4096 + b)", "to_hex(b)");
    export(&cluster, "bare", 1000, &format!("{even} as x, {odd} as y"));
    export(&cluster, "marked", 2000, &format!("'0x' || {even} as x, '0x' || {odd} as y"));
    export(&cluster, "raw", 3000, &format!("decode({even}, 'hex') as x, {odd} as y"));
    for name in ["bare", "marked", "raw"] {
        replaces(
            &cluster,
            &format!("select count(distinct x) + count(distinct y) as n from {name}"),
            "t",
        );
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_an_unusual_placeholder_beside_a_log_index_is_no_correction() {
    let cluster = start();
    export(&cluster, "logs", 1000, KEYED);
    export(&cluster, "nines", 1000, "i as log_index, 999999 as n");
    runs(&cluster, "select * from logs", "t");
    cluster.write("f.sql", "select * from nines");
    assert_ne!(cluster.run("run f.sql --into t").code, 0, "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_growing_total_may_move_to_corrected_values() {
    let cluster = start();
    export(&cluster, "logs", 1000, KEYED);
    export(&cluster, "corrected", 2000, "i as log_index, b * 10 + i + 2 as n");
    runs(&cluster, "select sum(n) as n from logs", "t");
    cluster.write("f.sql", "select sum(n) as n from corrected");
    assert_eq!(cluster.run("run f.sql --into t").code, 0, "known issue");
}
