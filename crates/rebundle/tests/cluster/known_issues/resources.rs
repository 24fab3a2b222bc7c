//! Memory and storage that nothing accounts for.

use crate::with_numbers;

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_ten_million_rows_of_a_constant_list_fit_a_slot() {
    let cluster = with_numbers("--workers 1 --slots 1", 1);
    let text = "select block_number, unnest(range(10000000)) as a, unnest(range(1, 10000001)) as b
        from numbers where n = 0";
    cluster.write("f.sql", text);
    let run = cluster.run("run f.sql --into t");
    assert!(!run.stderr.contains("memory"), "known issue: the lists are built while planning");
    run.exits(0);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_diff_leaves_nothing_in_the_store() {
    let cluster = with_numbers("", 1);
    cluster.ok("run double.sql --into t");
    cluster.write("rates.csv", "n,rate\n1,5\n");
    cluster.ok("import rates rates.csv --lookup");
    cluster.write("f.sql", "select block_number, rate as n from numbers join rates using (n)");
    cluster.ok("run f.sql --into t --diff");
    cluster.ok("gc");
    let has_memos =
        super::stored(&cluster, "tables").iter().any(|it| it.as_ref().contains("/memos/"));
    assert!(!has_memos, "known issue: a diff writes memos");
}
