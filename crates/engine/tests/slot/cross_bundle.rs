//! A function whose rows would depend on where bundles end is refused, unless that is meant.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, BinaryArray, Int64Array, RecordBatch, StringArray};
use rebundle_model::plan::Splitting;
use rebundle_model::worker_link::Ending;
use rebundle_model::{Problem, Span};
use rebundle_testkit::Condition;

use crate::data::{Shape, logs};
use crate::harness::{Table, World};

/// `logs` and `txs`, each with a `transaction_hash` that is null where `id` is 0.
fn tables(world: &World) -> [Table; 2] {
    let rows = logs(&Shape { rows: 20, ..Shape::default() });
    let hashes: BinaryArray = (0..20_u8).map(|id| (id > 0).then_some([id; 32])).collect();
    let hashes = Arc::new(hashes) as ArrayRef;
    let schema = rows.schema();
    let names = schema.fields().iter().map(|field| field.name().as_str());
    let columns = (names.zip(rows.columns().iter().cloned()))
        .chain(["transaction_hash", "parent_hash"].map(|name| (name, Arc::clone(&hashes))));
    let rows = [RecordBatch::try_from_iter(columns).unwrap()];
    ["logs", "txs"].map(|name| world.table(name, &rows, 500))
}

const ON_BLOCK: &str = "l.block_number = t.block_number";
const ON_HASH: &str = "l.transaction_hash = t.transaction_hash";
const KNOWN: &str = "WHERE t.transaction_hash IS NOT NULL";
const IN_TXS: &str = "transaction_hash IN (SELECT transaction_hash FROM txs)";

fn not_in(rest: &str) -> String {
    let list = format!("SELECT t.transaction_hash FROM txs t {rest}");
    format!("SELECT block_number FROM logs WHERE transaction_hash NOT IN ({list})")
}

#[test]
fn what_is_tied_to_the_block_or_a_hash_is_accepted() {
    let world = World::new();
    let [logs, txs] = tables(&world);
    let mut slot = world.slot();
    slot.per_bundle = false;
    let refused: Vec<_> = [
        "SELECT block_number, id FROM logs ORDER BY kind".into(),
        "SELECT block_number, kind, count(*) AS n FROM logs GROUP BY 1, 2".into(),
        "SELECT min(block_number) AS block_number, count(DISTINCT kind) AS n FROM logs GROUP BY transaction_hash".into(),
        "SELECT min(block_number) AS block_number FROM logs GROUP BY 'tx ' || hex(transaction_hash)".into(),
        "SELECT block_number / 100 * 100 AS block_number, count(*) AS n FROM logs GROUP BY 1".into(),
        "SELECT min(block_number) AS block_number FROM logs GROUP BY block_number::BIGINT UNSIGNED / 1000".into(),
        "SELECT block_number, count(*) AS n FROM logs GROUP BY block_number, ROLLUP (kind)".into(),
        "SELECT DISTINCT block_number, kind FROM logs".into(),
        "SELECT DISTINCT ON (transaction_hash) block_number FROM logs".into(),
        "SELECT block_number FROM logs EXCEPT SELECT block_number FROM txs".into(),
        "SELECT block_number, id FROM logs UNION SELECT block_number, id FROM txs".into(),
        "SELECT block_number, sum(id) OVER (PARTITION BY transaction_hash ORDER BY id) AS n FROM logs".into(),
        "SELECT block_number FROM (SELECT block_number, unnest([1, 2]) AS k FROM logs) GROUP BY block_number, k".into(),
        "SELECT block_number FROM logs LEFT JOIN (VALUES ('swap')) v(k) ON k = kind, range(3)".into(),
        "SELECT block_number FROM logs WHERE id NOT IN (SELECT * FROM range(3)) AND id > (SELECT max(value) FROM range(3))".into(),
        format!("SELECT l.block_number FROM logs l JOIN txs t ON {ON_BLOCK} AND l.id < t.id"),
        format!("SELECT l.block_number FROM logs l, txs t WHERE {ON_HASH}"),
        format!("SELECT l.block_number FROM logs l LEFT JOIN txs t ON {ON_HASH} LEFT JOIN logs m ON m.block_number = t.block_number"),
        format!("SELECT coalesce(l.block_number, t.block_number) AS block_number, count(*) AS n FROM logs l FULL JOIN txs t ON {ON_BLOCK} GROUP BY 1"),
        format!("SELECT l.block_number FROM logs l ASOF JOIN txs t MATCH_CONDITION (l.id >= t.id) ON {ON_BLOCK}"),
        format!("SELECT block_number, (SELECT t.id FROM txs t WHERE {ON_HASH}) AS n FROM logs l"),
        format!("SELECT block_number FROM logs l WHERE NOT EXISTS (SELECT 1 FROM txs t WHERE {ON_BLOCK}) OR id = 1"),
        "SELECT block_number, transaction_hash IN (SELECT transaction_hash FROM txs WHERE transaction_hash IS NOT NULL) AS known FROM logs".into(),
        not_in(&format!("JOIN logs l ON {ON_HASH} {KNOWN} AND l.n = 1")),
        not_in(&format!("LEFT JOIN logs l ON {ON_BLOCK} {KNOWN} AND l.n IS NULL")),
        not_in(&format!("{KNOWN} AND t.transaction_hash IN (SELECT transaction_hash FROM logs WHERE n = 1)")),
        not_in(&format!("{KNOWN} QUALIFY count(*) OVER (PARTITION BY t.transaction_hash) > 1")),
        format!("SELECT block_number, CASE WHEN {IN_TXS} THEN 1 ELSE 0 END AS known FROM logs"),
        format!("SELECT block_number FROM logs WHERE id = 1 OR {IN_TXS}"),
        format!("WITH t AS (SELECT * FROM txs) SELECT l.block_number FROM t l JOIN t ON {ON_BLOCK}"),
        format!("WITH RECURSIVE l AS (SELECT block_number, id FROM logs UNION ALL SELECT t.block_number, t.id FROM l JOIN txs t ON {ON_BLOCK} AND t.id = l.id + 1) SELECT * FROM l"),
        "WITH t AS (SELECT min(block_number) AS block_number FROM txs GROUP BY transaction_hash) SELECT block_number, count(*) AS n FROM t GROUP BY 1".into(),
    ]
    .into_iter()
    .filter_map(|sql: String| Some((slot.check(&sql, &[&logs, &txs], None, 0).err()?, sql)))
    .collect();
    assert!(refused.is_empty(), "{refused:#?}");
}

#[test]
fn what_reaches_across_bundles_is_refused_unless_it_is_meant() {
    let world = World::new();
    let [logs, txs] = tables(&world);
    let mut slot = world.slot();
    let first = "SELECT min(l.block_number) AS block_number FROM logs l";
    let each = "SELECT l.block_number FROM logs l";
    for (sql, cause) in [
        (first.into(), "an aggregate or a DISTINCT is tied neither"),
        (format!("{first} GROUP BY kind"), "grouped by `l.kind`"),
        (format!("{first} GROUP BY parent_hash"), "grouped by"),
        (format!("{first} GROUP BY block_number / 7200"), "grouped by"),
        (format!("{first} GROUP BY block_number % 10"), "grouped by"),
        (format!("{first} GROUP BY (block_number + 5) / 10"), "grouped by"),
        (format!("{first} GROUP BY (block_number / 100.0)::INT UNSIGNED"), "grouped by"),
        (format!("{first} GROUP BY block_number::DECIMAL(10, -4)"), "grouped by"),
        (format!("{first} LEFT JOIN txs t ON {ON_BLOCK} LEFT JOIN logs m ON m.block_number = l.block_number AND m.id = 1 GROUP BY CASE WHEN t.block_number IS NOT NULL THEN m.block_number ELSE l.block_number END"), "grouped by"),
        (format!("{each} WHERE transaction_hash NOT IN (SELECT transaction_hash FROM txs)"), "a null hash"),
        ("SELECT block_number, transaction_hash IN (SELECT transaction_hash FROM txs) AS known FROM logs".into(), "a null hash"),
        (format!("SELECT block_number, CASE WHEN NOT ({IN_TXS}) THEN 1 END AS new FROM logs"), "a null hash"),
        (format!("{each} WHERE id = 1 OR NOT ({IN_TXS})"), "a null hash"),
        (not_in(&format!("RIGHT JOIN logs l ON {ON_HASH}")), "a join"),
        (not_in(&format!("LEFT JOIN logs l ON {ON_HASH}")), "a null hash"),
        (format!("{first} GROUP BY ROLLUP (block_number)"), "an aggregate"),
        (format!("{first} GROUP BY GROUPING SETS ((block_number), (kind))"), "grouped by"),
        (format!("{first} LEFT JOIN txs t ON {ON_BLOCK} GROUP BY t.block_number"), "grouped by"),
        (format!("{first} FULL JOIN txs t ON {ON_BLOCK} GROUP BY l.block_number"), "grouped by"),
        ("SELECT DISTINCT ON (kind) block_number FROM logs".into(), "a DISTINCT"),
        (
            "SELECT block_number, sum(id) OVER (ORDER BY block_number) AS n FROM logs".into(),
            "start again",
        ),
        (
            "SELECT block_number, lag(id) OVER (PARTITION BY kind ORDER BY id) AS n FROM logs"
                .into(),
            "partitioned by",
        ),
        (format!("{each} JOIN txs t ON l.id = t.id"), "miss its matches"),
        (format!("{each} JOIN txs t ON l.block_number = t.block_number + 1"), "a join"),
        (format!("{each} JOIN txs t ON l.block_number = t.block_number / 10"), "a join"),
        (format!("{each} JOIN txs t ON l.block_number = t.id"), "a join"),
        (format!("{each} JOIN txs t ON l.transaction_hash = t.parent_hash"), "a join"),
        (format!("{each} JOIN txs t ON {ON_BLOCK} OR l.id = t.id"), "a join"),
        (format!("{each}, txs t"), "a join"),
        (
            format!("{each} ASOF JOIN txs t MATCH_CONDITION (l.block_number >= t.block_number)"),
            "a join",
        ),
        (format!("{each} RIGHT JOIN (VALUES ('swap')) v(k) ON k = kind"), "constant rows"),
        (format!("{each} UNION ALL SELECT 1000"), "constant rows"),
        (format!("{each} WHERE id IN (SELECT n FROM txs)"), "a join or a subquery"),
        (format!("{each} WHERE EXISTS (SELECT 1 FROM txs WHERE n = 1)"), "a join or a subquery"),
        (format!("{each} WHERE id > (SELECT avg(id) FROM txs)"), "a subquery is tied neither"),
        (format!("{each} ORDER BY id LIMIT 5"), "a LIMIT"),
        (format!("{each} LIMIT 5"), "a LIMIT"),
        (format!("{each} OFFSET 5"), "a LIMIT"),
    ] {
        slot.per_bundle = false;
        let Err(problem) = slot.check(&sql, &[&logs, &txs], None, 0) else { panic!("{sql}") };
        assert!(problem.message.contains(cause), "{sql}: {problem:?}");
        assert!(problem.hint.unwrap().contains("`--per-bundle`"), "{sql}");
        slot.per_bundle = true;
        slot.submit(&sql, &[&logs, &txs]);
    }
}

#[test]
fn a_null_hash_that_is_a_groups_only_tie_fails_its_bundle() {
    let world = World::new();
    let [logs, txs] = tables(&world);
    let mut slot = world.slot();
    for sql in [
        "SELECT min(block_number) AS block_number FROM logs KEPT GROUP BY transaction_hash",
        "SELECT block_number, count(*) OVER (PARTITION BY transaction_hash) AS n FROM logs KEPT",
        "SELECT block_number FROM (SELECT * FROM logs KEPT) WHERE transaction_hash NOT IN (SELECT transaction_hash FROM txs WHERE transaction_hash IS NOT NULL)",
        "SELECT l.block_number FROM (SELECT * FROM logs KEPT) l JOIN (SELECT * FROM txs KEPT) t ON l.transaction_hash IS NOT DISTINCT FROM t.transaction_hash",
    ] {
        let (all, some) = (sql.replace("KEPT", ""), sql.replace("KEPT", "WHERE id > 0"));
        slot.per_bundle = false;
        let run = slot.submit(&all, &[&logs, &txs]);
        let Ending::Failed(failure) = slot.attempt(&run, run.all()).ending else { panic!("{all}") };
        assert!(failure.cause.starts_with("a null hash"), "{all}: {failure:?}");
        for (sql, per_bundle) in [(some, false), (all, true)] {
            slot.per_bundle = per_bundle;
            let run = slot.submit(&sql, &[&logs, &txs]);
            slot.complete(&run, run.all());
        }
    }
}

/// Each row is a block, and the byte of which its hash is made.
fn hashed(world: &World, name: &str, rows: &[(i64, Option<u8>)], as_text: bool) -> Table {
    let bytes = rows.iter().map(|(_, byte)| byte.map(|byte| [byte; 32]));
    let hashes: ArrayRef = match as_text {
        true => Arc::new(StringArray::from_iter(bytes.map(|it| it.map(const_hex::encode_upper)))),
        false => Arc::new(BinaryArray::from_iter(bytes)),
    };
    let blocks: ArrayRef = Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.0)));
    let rows = RecordBatch::try_from_iter([("block_number", blocks), ("tx_hash", hashes)]).unwrap();
    world.table(name, &[rows], 500)
}

#[test]
fn a_hash_that_would_tie_rows_of_two_bundles_is_refused() {
    let world = World::new();
    let mut slot = world.slot();
    slot.per_bundle = false;
    for byte in [0, 0xab] {
        let txs = hashed(&world, "txs", &[(1000, Some(1)), (1999, Some(byte))], false);
        let fees = hashed(&world, "fees", &[(1000, Some(1)), (2000, Some(byte))], true);
        let twice = hashed(&world, "twice", &[(1999, Some(byte)), (2000, Some(byte))], false);
        let (tables, hash) = ([&txs, &fees, &twice], const_hex::encode_prefixed([byte; 32]));
        for sql in [
            "SELECT min(block_number) AS block_number FROM twice t KEPT GROUP BY tx_hash BLOCK",
            "SELECT block_number, count(*) OVER (PARTITION BY 'tx ' || hex(tx_hash) BLOCK) AS n FROM twice t KEPT",
            "SELECT a.block_number FROM twice a JOIN (SELECT * FROM twice t KEPT) b USING (tx_hash BLOCK)",
            "SELECT t.block_number FROM txs t LEFT JOIN fees f ON hex(t.tx_hash) = hex(f.tx_hash) SAME KEPT",
        ] {
            let with = |kept: &str, block, same| {
                sql.replace("KEPT", kept).replace("BLOCK", block).replace("SAME", same)
            };
            let problem = slot.check(&with("", "", ""), &tables, None, 0).err().expect(sql);
            let named = [&hash[..42], "is in blocks 1000:2000 and in 2000:3000"];
            assert!(named.iter().all(|it| problem.message.contains(it)), "{sql}: {problem:?}");
            for sound in [
                with(&format!("WHERE t.tx_hash <> {hash}"), "", ""),
                with("", ", block_number", "AND t.block_number = f.block_number"),
            ] {
                let run = slot.submit(&sound, &tables);
                slot.complete(&run, run.all());
            }
        }
        // Only one side has it, so those rows never meet. Which rows are drawn cannot be known.
        let join = "SELECT t.block_number FROM twice t JOIN txs x USING (tx_hash) WHERE";
        slot.submit(&format!("{join} x.block_number = 1000"), &tables);
        let drawn = "SELECT min(block_number) AS block_number FROM twice WHERE random() < 1e-9 GROUP BY tx_hash";
        assert!(slot.check(drawn, &tables, None, 0).is_err());
        slot.submit("SELECT min(block_number) AS block_number FROM txs GROUP BY tx_hash", &tables);
    }
}

#[test]
fn hashes_that_lie_in_one_block_each_let_a_function_be_split() {
    let world = World::new();
    let mut slot = world.slot();
    slot.per_bundle = false;
    let rows =
        [(1000, Some(1)), (1000, Some(1)), (1001, Some(2)), (1700, Some(3)), (1700, Some(4))];
    let txs = hashed(&world, "txs", &rows, false);
    let near = hashed(&world, "fees", &[(1000, Some(1)), (1700, Some(3)), (1800, None)], true);
    let apart = hashed(&world, "fees", &[(1000, Some(1)), (1001, Some(3))], true);
    let join = "FROM txs t LEFT JOIN fees f ON hex(t.tx_hash) = hex(f.tx_hash)";
    let grouped = "SELECT min(block_number) AS block_number, count(*) AS n FROM txs GROUP BY";
    let windows = "SELECT block_number, count(*) OVER (PARTITION BY tx_hash) AS n";
    for (sql, fees, splitting) in [
        (format!("SELECT t.block_number, f.block_number AS n {join}"), &near, Splitting::Blocks),
        (format!("SELECT t.block_number, f.block_number AS n {join}"), &apart, Splitting::Never),
        (format!("{grouped} tx_hash"), &near, Splitting::Blocks),
        (
            format!("SELECT block_number, max(n) AS n FROM ({grouped} tx_hash) GROUP BY 1"),
            &near,
            Splitting::Blocks,
        ),
        (format!("{grouped} 'tx ' || hex(tx_hash)"), &near, Splitting::Never),
        (format!("{windows} FROM txs"), &near, Splitting::Blocks),
        (
            format!("{windows}, count(*) OVER (PARTITION BY block_number / 100) AS m FROM txs"),
            &near,
            Splitting::Never,
        ),
        (format!("{windows} FROM txs ORDER BY n"), &near, Splitting::Never),
    ] {
        let run = slot.submit(&sql, &[&txs, fees]);
        assert_eq!(run.plan.splitting, splitting, "{sql}");
        let spans = match splitting {
            Splitting::Blocks => {
                [(0, 1), (1, 701), (701, 1000)].map(|(start, end)| Span { start, end }).to_vec()
            }
            Splitting::Rows | Splitting::Never => vec![run.all()],
        };
        let results = spans.into_iter().flat_map(|span| slot.complete(&run, span).results);
        let mut rows = world.rows(&Vec::from_iter(results));
        let mut whole = run.clone();
        whole.plan.splitting = Splitting::Never;
        let mut expected = world.rows(&slot.complete(&whole, whole.all()).results);
        rows.sort();
        expected.sort();
        assert!(!rows.is_empty() && rows == expected, "{sql}: {rows:?} for {expected:?}");
    }
}

#[test]
fn a_list_of_hashes_is_refused_only_if_some_bundle_gives_it_a_null() {
    let world = World::new();
    let txs = hashed(&world, "txs", &[(1000, Some(1)), (1001, Some(2))], false);
    let logs = hashed(&world, "logs", &[(1000, Some(1)), (5000, None)], false);
    let mut slot = world.slot();
    slot.per_bundle = false;
    let sql = "SELECT block_number, tx_hash IN (SELECT tx_hash FROM logs KEPT) AS known FROM txs";
    let problem = slot.check(&sql.replace("KEPT", ""), &[&txs, &logs], None, 0).err().unwrap();
    assert!(problem.message.contains("a null hash"), "{problem:?}");
    let run = slot.submit(&sql.replace("KEPT", "WHERE block_number < 5000"), &[&txs, &logs]);
    let mut rows = world.rows(&slot.attempt(&run, run.all()).results);
    rows.sort();
    assert_eq!(rows, ["1000|true", "1001|false"]);
}

#[test]
fn a_hash_in_two_bundles_is_found_in_any_spelling() {
    let world = World::new();
    let mut slot = world.slot();
    slot.per_bundle = false;
    let txs = hashed(&world, "txs", &[(1999, Some(0))], false);
    let (postgres, base64) = (format!("\\x{:064}", 0), format!("{:A<43}=", ""));
    for (text, fees, on) in [
        (&postgres, "fees", "f.tx_hash = '\\x' || encode(t.tx_hash, 'hex')"),
        (&base64, "fees", "decode(f.tx_hash, 'base64') = t.tx_hash"),
        (&base64, "(SELECT decode(tx_hash, 'base64') AS h FROM fees)", "f.h = t.tx_hash"),
    ] {
        let sql = format!("SELECT t.block_number FROM txs t JOIN {fees} f ON {on}");
        let [near, far] = [1000, 2000].map(|block| {
            let blocks: ArrayRef = Arc::new(Int64Array::from(vec![block, 5000]));
            let hashes: ArrayRef = Arc::new(StringArray::from(vec![Some(text.as_str()), None]));
            let rows = RecordBatch::try_from_iter([("block_number", blocks), ("tx_hash", hashes)]);
            world.table("fees", &[rows.unwrap()], 500)
        });
        let problem = slot.check(&sql, &[&txs, &far], None, 0).err().expect(&sql);
        assert!(problem.message.contains("1000:2000 and in 2000:3000"), "{sql}: {problem:?}");
        let run = slot.submit(&sql, &[&txs, &near]);
        assert_eq!(world.rows(&slot.complete(&run, run.all()).results), ["1999"], "{sql}");
    }
}

#[test]
fn a_hash_is_found_in_files_that_different_inspections_read() {
    let world = World::new();
    let file = |bundle: i64| {
        let blocks: ArrayRef = Arc::new(Int64Array::from(vec![bundle * 1000]));
        let hashes: ArrayRef =
            Arc::new(StringArray::from(vec![format!("0x{:064x}", bundle % 519)]));
        RecordBatch::try_from_iter([("block_number", blocks), ("tx_hash", hashes)]).unwrap()
    };
    let txs = world.table("txs", &Vec::from_iter((1..=520).map(file)), 500);
    let mut slot = world.slot();
    slot.per_bundle = false;
    for key in ["tx_hash", "'tx ' || tx_hash"] {
        let sql = format!("SELECT min(block_number) AS block_number FROM txs GROUP BY {key}");
        let message = slot.check(&sql, &[&txs], None, 0).err().expect(key).message;
        assert!(message.contains("blocks 1000:2000 and in 520000:521000"), "{message}");
    }
}

#[test]
fn a_file_of_many_bundles_is_not_read_again_for_each() {
    let world = World::new();
    let rows: Vec<_> = (1..=2000).rev().map(|bundle| (bundle * 1000, Some(0))).collect();
    let txs = hashed(&world, "txs", &rows, false);
    let (access, link) = world.access_over(Condition::Healthy);
    let mut slot = world.slot_with(access, 512 << 20, Duration::from_secs(3600));
    slot.per_bundle = false;
    let grouped = |kept| {
        format!("SELECT min(block_number) AS block_number FROM txs WHERE {kept} GROUP BY tx_hash")
    };
    slot.submit(&grouped(format!("tx_hash <> 0x{:064}", 0)), &[&txs]);
    let list = "SELECT tx_hash FROM txs WHERE block_number = 1";
    slot.submit(&format!("SELECT block_number FROM txs WHERE tx_hash NOT IN ({list})"), &[&txs]);
    let problem = slot.check(&grouped("block_number > 1998000".into()), &[&txs], None, 0);
    let message = problem.err().unwrap().message;
    assert!(message.contains("blocks 1999000:2000000 and in 2000000:2001000"), "{message}");
    assert!((1..500).contains(&link.gets()), "{} reads", link.gets());
}

/// Each leaves out the zero hash, but its keys cannot be computed at the submit. With the cause,
/// and with the block column as a key or not.
fn uncomputable(with_block: bool) -> [(Result<(), Problem>, &'static str); 3] {
    let world = World::new();
    let mut slot = world.slot();
    slot.per_bundle = false;
    let rows = [(1000, Some(1)), (1001, Some(0)), (2000, Some(0)), (2001, Some(2))];
    let txs = hashed(&world, "txs", &rows, false);
    let kept = format!("SELECT * FROM txs WHERE tx_hash <> 0x{:064}", 0);
    let keys = if with_block { "tx_hash, block_number" } else { "tx_hash" };
    let grouped = |also| {
        format!("SELECT min(block_number) AS block_number FROM ({kept} AND {also}) GROUP BY {keys}")
    };
    let recursion = format!(
        "WITH RECURSIVE r AS (SELECT *, 0 AS n FROM ({kept}) UNION ALL SELECT r.block_number, \
         r.tx_hash, n + 1 FROM r JOIN ({kept}) t USING ({keys}) WHERE n < 1) SELECT * FROM r"
    );
    [
        (recursion, "a recursion"),
        (grouped("random() < 2"), "`random()`"),
        (grouped("10 / (2001 - block_number) < 5"), "blocks 2000:3000 fail"),
    ]
    .map(|(sql, cause)| (slot.check(&sql, &[&txs], None, 0).map(drop), cause))
}

#[test]
fn keys_that_cannot_be_computed_are_accepted_beside_the_block_column() {
    uncomputable(true).into_iter().for_each(|(verdict, cause)| verdict.expect(cause));
}

#[test]
fn known_issue_keys_that_cannot_be_computed_are_refused_though_the_shared_hash_is_left_out() {
    for (verdict, cause) in uncomputable(false) {
        let problem = verdict.expect_err(cause);
        assert!(problem.message.contains(cause), "{problem:?}");
        assert!(problem.hint.unwrap().starts_with("add the block column to the keys; "));
    }
}
