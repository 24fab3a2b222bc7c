//! Long and deep queries are answered, or refused by the name of the limit, on a small stack.

use itertools::Itertools;
use rebundle_sql::Select;

use crate::harness::answer;

fn nested(depth: usize, before: &str, after: &str) -> String {
    format!("SELECT {}gas{} FROM blocks", before.repeat(depth), after.repeat(depth))
}

/// Each `WITH` query is `step`, in which `@` is the one before.
fn stacked(depth: usize, step: &str) -> String {
    let next = |n| format!(", a{} AS ({})", n + 1, step.replace('@', &format!("a{n}")));
    format!("WITH a0 AS (SELECT gas FROM blocks){} FROM a{depth}", (0..depth).map(next).join(""))
}

#[test]
fn a_query_that_is_too_large_is_refused_before_it_is_planned() {
    let (deep, terms, selects) = ("256 operators deep", "250000 terms", "2000 SELECTs");
    for (sql, limit) in [
        (nested(257, "", "+1"), deep),
        (nested(450_000, "", "+1"), deep),
        (nested(100_000, "", "::INT"), deep),
        (nested(100_000, "", " IS NULL"), deep),
        (nested(1000, "", "['a']"), deep),
        (nested(1000, "", ".a"), deep),
        (format!("SELECT 1::INT{}", "[]".repeat(100_000)), deep),
        (nested(450_000, "", "+1") + " (", "syntax error"),
        (nested(600_000, "", ",1"), "limit is 1000000"),
        (nested(260_000, "", ",1"), terms),
        (nested(20, "coalesce(", ", 1)"), terms),
        (nested(20, "NVL(", ", 1)"), terms),
        (nested(30, "", " BETWEEN true AND true"), terms),
        (nested(30, "", " IN (true, false)"), terms),
        (nested(30, "", " = ANY ([true, false])"), terms),
        (stacked(30, "FROM @ UNION ALL FROM @"), selects),
        (stacked(30, "SELECT x.gas FROM @ x JOIN @ y USING (gas)"), selects),
        (stacked(30, "SELECT (SELECT max(gas) FROM @) AS gas FROM @"), selects),
        (stacked(30, "WITH b AS (FROM @) FROM b UNION ALL FROM B"), selects),
        (stacked(3000, "FROM blocks"), selects),
        (vec!["SELECT 1"; 100_000].join(" UNION "), selects),
        (vec!["VALUES (1)"; 100_000].join(" UNION "), selects),
        (format!("FROM blocks{}", " |> WHERE true".repeat(3000)), selects),
    ] {
        let Err(problem) = Select::parse(&sql) else { panic!("it took {sql:.100}") };
        assert!(problem.message.contains(limit), "{sql:.100}: {problem}");
    }
}

#[test]
fn a_query_that_is_only_long_is_taken() {
    let addresses = (0..90_000).map(|n| format!("0x{n:040x}")).join(",");
    for sql in [
        nested(255, "", "+1"),
        nested(20, "coalesce(1, ", ")"),
        stacked(500, "SELECT gas + 1 AS gas FROM @"),
        format!("SELECT * FROM events WHERE address IN ({addresses})"),
    ] {
        assert!(Select::parse(&sql).is_ok(), "{sql:.100}");
    }
}

#[tokio::test]
async fn a_long_chain_of_and_or_or_keeps_its_meaning() {
    let chain = |op, term: fn(usize) -> String| (1..=5000).map(term).join(op);
    let any = chain(" OR ", |n| format!("gas = {}", n * 200));
    let all = chain(" AND ", |n| format!("gas <> {}", n * 200));
    for (condition, expected) in [
        (any.clone(), "7|false 8|true 9|false"),
        (format!("{any} OR NULL"), "7|null 8|true 9|null"),
        (format!("{all} AND gas > 100 OR gas = 200"), "7|false 8|true 9|true"),
    ] {
        assert_eq!(
            answer(&format!("SELECT block_number, {condition} AS x FROM blocks")).await,
            expected
        );
    }
}

#[test]
fn a_condition_that_doubles_below_each_select_is_refused() {
    let filtered = |depth| {
        let squares = stacked(depth, "SELECT (gas * gas) % 1009 AS gas FROM @");
        let (with, last) = squares.rsplit_once(" FROM ").unwrap();
        let sql = format!("{with} SELECT gas FROM {last} WHERE gas > 0");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let slot = std::thread::Builder::new().stack_size(64 << 20);
        slot.spawn(move || runtime.block_on(answer(&sql))).unwrap().join().unwrap()
    };
    let squared = [100, 200, 300].map(|gas| (0..8).fold(gas, |gas, _| gas * gas % 1009));
    assert_eq!(filtered(8), squared.iter().map(i32::to_string).sorted().join(" "));
    assert!(filtered(40).starts_with("error: a condition has over 250000 terms"));
}
