//! Memory and storage that nothing accounts for.

use crate::with_numbers;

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
