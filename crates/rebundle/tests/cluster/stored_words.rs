//! A table remembers which of its words are numbers, and no order guesses where it does not.

use rebundle_testkit::{Cluster, Output};
use serde_json::Value;

const UNCLEAR: &str = "its table does not say whether values with the top bit are negative";
/// `w` is -5 to 4, and `u` is near 2^256 wherever `w` is negative.
const WORDS: &str = "
    SELECT block_number, w, to_uint256(unhex(hex(w))) AS u, to_int256(0) AS zero, [w] AS l,
        named_struct('w', w) AS s, keccak256(w) AS id
    FROM (SELECT n * 100 AS block_number, to_int256(n - 5) AS w FROM source)";

fn run(cluster: &Cluster, sql: &str, options: &str) -> Output {
    cluster.write("f.sql", sql);
    cluster.run(&format!("run f.sql --per-bundle {options}"))
}

fn with_words() -> Cluster {
    let cluster = Cluster::start("");
    cluster.import_numbers("source", 0..1);
    run(&cluster, WORDS, "--into a").exits(0);
    cluster
}

fn query(cluster: &Cluster, sql: &str) -> Output {
    cluster.run(&format!("query --json \"{sql}\""))
}

fn answer(cluster: &Cluster, sql: &str) -> String {
    let rows: Value = query(cluster, sql).exits(0).json();
    rows[0]["x"].to_string().replace('"', "")
}

/// Each with its answer, if `w` is signed.
const ORDERS: [(&str, &str); 12] = [
    ("SELECT int256_to_text(min(w)) AS x FROM a", "-5"),
    ("SELECT int256_to_text(max(l[1])) AS x FROM a", "4"),
    ("SELECT int256_to_text(max(s['w'])) AS x FROM a", "4"),
    ("SELECT int256_to_text(max(v)) AS x FROM (SELECT unnest(l) AS v FROM a)", "4"),
    ("SELECT block_number AS x FROM a ORDER BY w DESC LIMIT 1", "900"),
    ("SELECT count(*) AS x FROM a WHERE w < zero", "5"),
    ("SELECT count(*) AS x FROM a WHERE zero BETWEEN w AND zero", "6"),
    ("SELECT count(*) AS x FROM a WHERE greatest(w, zero) = zero", "6"),
    ("SELECT count(*) AS x FROM a WHERE zero > ANY (SELECT w FROM a)", "10"),
    ("SELECT count(*) AS x FROM a JOIN a b ON a.w < b.zero", "50"),
    ("SELECT first_value(block_number) OVER (ORDER BY w) AS x FROM a LIMIT 1", "0"),
    ("SELECT first_value(block_number ORDER BY w) AS x FROM a", "0"),
];

#[test]
fn numbers_keep_their_types_from_table_to_table() {
    let cluster = with_words();
    let shown = cluster.ok("table a").stdout;
    assert!(shown.contains("binary (int256)") && shown.contains("binary (uint256)"), "{shown}");
    // Into a new table, into one that exists, from itself, and back again.
    run(&cluster, "SELECT * FROM a", "--into b").exits(0);
    run(&cluster, "SELECT * FROM b", "--into a").exits(0);
    run(&cluster, "SELECT * FROM a", "--into a --id again").exits(0);
    cluster.ok("rollback again");
    for (sql, expected) in ORDERS {
        assert_eq!(answer(&cluster, sql), expected, "{sql}");
    }
    assert_eq!(answer(&cluster, "SELECT block_number AS x FROM a ORDER BY u DESC LIMIT 1"), "400");
    assert_eq!(answer(&cluster, "SELECT hex(max(id)) = max(hex(id)) AS x FROM a"), "true");

    let totals = "SELECT min(block_number) AS block_number, min(w) AS low, sum(w) AS net FROM b";
    run(&cluster, totals, "--into c").exits(0);
    assert_eq!(answer(&cluster, "SELECT (low + net)::TEXT AS x FROM c WHERE net < 0"), "-10");
}

#[test]
fn a_run_that_gives_another_type_makes_a_table_forget_until_its_rows_are_gone() {
    let cluster = with_words();
    cluster.import_numbers("later", 1..2);
    let unsigned = WORDS.replace("to_int256(n - 5)", "to_uint256(0)").replace("source", "later");
    let unsigned = unsigned.replace("[w]", "[to_int256(0)]");
    run(&cluster, &unsigned, "--into a --blocks 1k: --id unsigned").exits(0);
    query(&cluster, "SELECT max(w) FROM a").says(UNCLEAR);
    assert_eq!(answer(&cluster, "SELECT max(to_int256(w))::TEXT AS x FROM a"), "4");
    assert_eq!(answer(&cluster, "SELECT max(l[1])::TEXT AS x FROM a"), "4");
    cluster.ok("rollback unsigned");
    assert_eq!(answer(&cluster, "SELECT max(w)::TEXT AS x FROM a"), "4");
}

#[test]
fn words_of_no_known_type_are_not_ordered_by_guess() {
    let cluster = with_words();
    cluster.write("f.py", "def transform(batch):\n    return batch\n");
    cluster.ok("run f.py --from a --into a");
    let others = [
        "SELECT array_max(l) FROM a",
        "SELECT block_number FROM a ORDER BY s",
        "SELECT DISTINCT ON (w) block_number FROM a ORDER BY w LIMIT 1",
        "SELECT array_agg(DISTINCT w ORDER BY w) FROM a",
        "SELECT max(coalesce(w, to_uint256(0))) FROM a",
    ];
    for sql in ORDERS.map(|it| it.0).into_iter().chain(others) {
        query(&cluster, sql).says(UNCLEAR);
    }
    let lowest = "SELECT min(block_number) AS block_number, min(w) AS low FROM a";
    run(&cluster, lowest, "--into b").exits(1).says(UNCLEAR).says("to_int256(x)");

    // Nothing says that these are hashes any more. Words that are not negative have one order.
    query(&cluster, "SELECT max(id) FROM a").says(UNCLEAR);
    assert_eq!(answer(&cluster, "SELECT max(hex(id)) > '0x8' AS x FROM a"), "true");
    let positive = "SELECT int256_to_text(max(w)) AS x FROM a WHERE block_number >= 500";
    assert_eq!(answer(&cluster, positive), "4");
}
