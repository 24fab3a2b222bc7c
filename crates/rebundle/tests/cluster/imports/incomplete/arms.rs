//! A union's new arm may add to a total, and may not take the old arm's place in it.

use super::across_bundles::with_a_short_export;
use super::*;

const COUNTS: &str = "select block_number, count(*) as n from $ group by 1";
const ROWS: &str = "select block_number, n from $";
const LABELLED: &str = "select block_number, n, '$' as arm from $";

/// By block, across bundles, and without blocks.
const GROUPS: [&str; 3] = [
    "select block_number, # as n from $ group by 1",
    "select min(block_number) as block_number, # as n from $ group by block_number / 1500",
    "select # as n from $",
];

/// Makes a table by each of the `totals` from the `arm` of `logs`, directly and through a table between.
/// Then `short` gets such an arm too.
fn gains_an_arm(arm: &str, totals: &[String], is_accepted: bool) {
    let cluster = with_a_short_export();
    let [old, new] = ["logs", "short"].map(|it| arm.replace('$', it));
    let both = format!("{old} union all {new}");
    let each = |arms: &str| {
        let sources = [format!("({arms})"), "between_them".into()];
        let all = itertools::iproduct!(totals, sources).map(|(sql, from)| sql.replace('$', &from));
        Vec::from_iter(all.enumerate().map(|(at, sql)| (format!("t{at}"), sql)))
    };
    runs(&cluster, &old, "between_them");
    each(&old).iter().for_each(|(table, sql)| runs(&cluster, sql, table));
    runs(&cluster, &both, "between_them");
    for (table, sql) in each(&both) {
        let sum = || cluster.ok(&format!("query 'select sum(n) from {table}'")).stdout;
        let before = sum();
        cluster.write("f.sql", &sql);
        let run = cluster.run(&format!("run f.sql --into {table}"));
        assert_eq!(run.code == 0, is_accepted, "{sql}: {}", run.stderr);
        if !is_accepted {
            run.says("`short` may have a gap");
            assert_eq!(sum(), before, "{sql}");
        }
    }
}

fn grouped(total: &str) -> [String; 3] {
    GROUPS.map(|it| it.replace('#', total))
}

#[test]
fn a_short_export_in_a_new_arm_lowers_no_total() {
    gains_an_arm(COUNTS, &grouped("min(n)"), false);
}

#[test]
fn nor_does_it_by_an_average_a_window_a_join_or_a_limit() {
    let totals = [
        &GROUPS[0].replace('#', "sum(n) * 10 / count(*)"),
        "select * from $ qualify row_number() over (partition by block_number order by n) = 1",
        "select a.* from $ a left anti join $ b on a.block_number = b.block_number and a.n > b.n",
        "select n from $ order by n limit 1",
    ];
    gains_an_arm(COUNTS, &totals.map(String::from), false);
}

#[test]
fn nor_does_it_by_a_label() {
    let total = "count(*) - count(*) filter (where arm = 'short') * 2";
    gains_an_arm(LABELLED, &grouped(total)[..1], false);
}

#[test]
#[should_panic(expected = "may have a gap")]
fn known_issue_a_new_arm_may_change_a_top_ten() {
    let top = "select n % 7 as k, count(*) as n from $ group by 1 order by 2 desc, 1 limit 10";
    gains_an_arm(ROWS, &[top.into()], true);
}

#[test]
fn a_new_arm_is_added_to_sums_of_totals() {
    gains_an_arm(COUNTS, &grouped("sum(n)"), true);
}

#[test]
fn a_new_arm_is_added_to_any_total_of_rows() {
    gains_an_arm(ROWS, &grouped("avg(n)"), true);
}

#[test]
fn a_constant_that_all_arms_share_is_no_label() {
    let cluster = decoded();
    import(&cluster, "rare", &logs(0..3000, 1), "");
    let total = |rows: &str| format!("select block_number, sum(w) as n from ({rows}) group by 1");
    let arm = |from| format!("select block_number, 1 as w from {from}");
    runs(&cluster, &total(&arm("logs")), "weighed");
    runs(&cluster, &total(&format!("{} union all {}", arm("logs"), arm("rare"))), "weighed");
    assert!(cluster.numbers("weighed") == Vec::from_iter((0..3000).map(|block| (block, 6))));
}
