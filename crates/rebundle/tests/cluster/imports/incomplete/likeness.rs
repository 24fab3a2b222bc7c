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

/// Whether a total may move from an export with the `old` column to a longer one with the `new`.
fn moves([old, new]: [&str; 2], total: &str) -> bool {
    let cluster = start();
    export(&cluster, "logs", 1500, &format!("{KEYED}, {old}"));
    export(&cluster, "again", 2000, &format!("{KEYED}, {new}"));
    runs(&cluster, &total.replace('$', "logs"), "t");
    cluster.write("f.sql", total.replace('$', "again"));
    cluster.run("run f.sql --into t").code == 0
}

#[test]
fn digits_are_not_the_same_with_and_without_0x() {
    let columns = ["'0x1' as v", "case when b < 200 then '1' else '0x1' end as v"];
    assert!(!moves(columns, "select count(*) as n from $ where v = '0x1'"));
}

#[test]
fn true_values_that_fill_nulls_may_have_a_zero() {
    assert!(moves(["case when b > 99 then b end as v", "b as v"], "select sum(v) as n from $"));
}

#[test]
fn placeholders_count_in_a_fuller_export_and_in_a_further_column() {
    let cluster = start();
    export(&cluster, "logs", 1000, &format!("{KEYED}, case when i > 0 then 'bob' end as v"));
    let payee = "case when i > 0 then 'bob' when b < 500 then '' end as v";
    write_query(
        &cluster,
        "fuller/data",
        &format!("select b as block_number, {KEYED}, {payee} from range(1000) r(b), range(5) s(i)"),
    );
    cluster.ok("import fuller fuller");
    runs(&cluster, "select count(*) as n from logs where v is null", "total");
    keeps(&cluster, "select count(*) as n from fuller where v is null", "total");
    export(
        &cluster,
        "wider",
        1000,
        &format!("{KEYED}, case when b < 200 then '' else 'ok' end as status"),
    );
    runs(&cluster, &format!("{COPY} logs"), "t");
    keeps(&cluster, &format!("{COPY} wider where status = 'ok'"), "t");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_hex_without_a_letter_may_gain_its_0x() {
    let columns = ["to_hex(4096 + b) as v", "'0x' || to_hex(4096 + b) as v"];
    assert!(moves(columns, "select count(distinct v) as n from $"), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_stamp_that_decides_nothing_may_differ() {
    let columns = ["50 as extracted_at", "51 as extracted_at"];
    assert!(moves(columns, "select sum(n) + count(extracted_at) as n from $"), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_count_by_a_stamp_alone_is_no_copy_of_it() {
    let total = "select count(*) filter (where updated_at > 49) as n from $";
    assert!(!moves(["50 as updated_at", "49 as updated_at"], total), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_values_keep_their_rows_under_one_key() {
    let cluster = start();
    export(&cluster, "logs", 1500, "0 as log_index, i as kind, i + 1 as n");
    export(&cluster, "again", 2000, "0 as log_index, i as kind, 4 - i as n");
    runs(&cluster, "select sum(n) as n from logs where kind = 3", "t");
    cluster.write("f.sql", "select sum(n) as n from again where kind = 3");
    assert_ne!(cluster.run("run f.sql --into t").code, 0, "known issue");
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
