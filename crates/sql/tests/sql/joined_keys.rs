//! A list that was made distinct for a join has each address once, in however many spellings.

use crate::harness::expect;

const TABLES: &str = "WITH t(token) AS (VALUES ('0xab'), ('usdc')), \
    v(token, n) AS (VALUES ('0xab', 1), ('0xAB', 1), ('usdc', 1), ('USDC', 1), (NULL, 1))";

#[tokio::test]
async fn a_distinct_list_with_two_spellings_doubles_no_row() {
    for list in [
        "SELECT DISTINCT token FROM v",
        "SELECT DISTINCT ON (token) token, n FROM v",
        "SELECT token FROM v UNION SELECT token FROM t",
        "SELECT token FROM v GROUP BY n, token HAVING count(DISTINCT n) = 1 ORDER BY 1 LIMIT 9",
        "SELECT token, rank() OVER (PARTITION BY token ORDER BY n) FROM v \
         QUALIFY row_number() OVER (PARTITION BY token ORDER BY n) = 1",
    ] {
        for from in [
            format!("t JOIN ({list}) k USING (token)"),
            format!("t LEFT JOIN ({list}) k ON k.token = t.token OR t.token = ''"),
            format!("({list}) k, t WHERE k.token = t.token"),
        ] {
            expect(&[(&format!("{TABLES} SELECT t.token FROM {from}"), "0xab usdc")]).await;
        }
    }
}

#[tokio::test]
async fn a_merged_group_has_all_rows_and_a_spelling_of_theirs() {
    let groups = "(SELECT token, sum(n) AS n FROM v GROUP BY 1) g";
    expect(&[
        (
            &format!("{TABLES} SELECT g.* FROM {groups} LEFT JOIN t USING (token)"),
            "0xAB|2 USDC|1 null|1 usdc|1",
        ),
        (&format!("{TABLES} SELECT * FROM {groups}"), "0xAB|1 0xab|1 USDC|1 null|1 usdc|1"),
    ])
    .await;
}

#[tokio::test]
async fn each_use_of_a_with_has_the_groups_of_the_one_that_is_joined() {
    let joined = |rest| {
        format!(
            "{TABLES}, w AS (SELECT token, sum(n) AS n FROM v GROUP BY 1) \
             SELECT g.*, (SELECT count(*) FROM w) FROM w g JOIN t USING (token) {rest}"
        )
    };
    expect(&[
        (&joined("WHERE n = (SELECT max(n) FROM w)"), "0xAB|2|4"),
        (&joined("JOIN (SELECT max(n) AS n FROM w other) m USING (n)"), "0xAB|2|4"),
    ])
    .await;
}
