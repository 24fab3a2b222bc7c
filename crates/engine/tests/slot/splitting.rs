//! Cutting a bundle never changes a function's output.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch, UInt32Array};
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::DataType;
use datafusion::prelude::SessionContext;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_model::plan::Splitting;
use rebundle_model::worker_link::Ending;
use rebundle_model::{BUNDLE_BLOCKS, Span};

use crate::data::{Shape, logs};
use crate::harness::{World, text_rows};

const ROWS: &[&str] = &[
    "SELECT * FROM logs",
    "SELECT block_number, id FROM logs WHERE n <> 0 AND 10 / (n + 1) > 2 AND kind LIKE '%n%'",
    "SELECT block_number, id FROM logs WHERE id < 40 OR id > 2000",
    "SELECT block_number, id FROM logs WHERE n IS NULL AND kind = 'mint' AND block_number >= 1400",
    "SELECT block_number, m * m AS q FROM (SELECT *, n + id AS m FROM logs) t WHERE m % 3 = 1",
    "SELECT CAST(1500 AS BIGINT) AS block_number FROM logs",
    "SELECT block_number, id FROM logs WHERE false",
    "SELECT block_number, id, unnest(range(n)) AS i FROM logs WHERE n IS NOT NULL",
    "SELECT block_number, id, unnest(range(n * 4000)) AS i, unnest(range(id * 1000)) AS j \
     FROM logs WHERE id < 10",
    "SELECT * FROM (SELECT block_number, id, unnest(range(2000)) AS i FROM logs) WHERE i = id",
    "SELECT block_number, id FROM logs WHERE n = 1 UNION ALL SELECT block_number, -id FROM logs",
    "SELECT block_number, label FROM logs LEFT JOIN (VALUES (1, 'a'), (2, 'b')) v(n, label) USING (n)",
    "SELECT block_number, value FROM logs, generate_series(1, 2)",
];

const BLOCKS: &[&str] = &[
    "SELECT block_number, count(*) AS c, sum(n) AS s FROM logs GROUP BY 1",
    "SELECT block_number, kind, count(DISTINCT n) AS c FROM logs GROUP BY 1, 2 HAVING count(*) > 1",
    "SELECT block_number, k, one, sum(m) AS s FROM (SELECT block_number, upper(kind) AS k, 1 AS one, \
     coalesce(n, 0) AS m FROM logs WHERE n IS NULL OR n > 2) GROUP BY 1, 2, 3",
    "SELECT DISTINCT block_number, kind FROM logs",
    "SELECT block_number, count(*) AS c FROM (SELECT * FROM logs l ORDER BY id) GROUP BY 1",
    "SELECT DISTINCT ON (block_number) block_number, id FROM logs ORDER BY block_number, id DESC",
    "SELECT block_number, id, lag(id) OVER (PARTITION BY block_number ORDER BY id) AS p FROM logs",
    "SELECT block_number, id, sum(n) OVER (PARTITION BY kind, block_number) AS s FROM logs",
    "SELECT a.block_number, a.id, b.id AS o FROM logs a JOIN logs b \
     ON a.block_number = b.block_number AND a.n = b.n AND a.id < b.id",
    "SELECT block_number, logs.id, txs.id AS tx FROM logs LEFT JOIN chain.txs USING (block_number, n)",
    "SELECT coalesce(l.block_number, t.block_number) AS block_number, l.id, t.id AS tx \
     FROM logs l FULL JOIN chain.txs t ON l.block_number = t.block_number AND l.n = t.n",
    "SELECT t.block_number, count(l.id) AS c FROM logs l RIGHT JOIN chain.txs t \
     ON l.block_number = t.block_number GROUP BY 1",
    "SELECT block_number, id FROM logs l \
     WHERE NOT EXISTS (SELECT 1 FROM chain.txs t WHERE t.block_number = l.block_number)",
    "SELECT block_number, id FROM logs WHERE block_number IN (SELECT block_number FROM chain.txs)",
    "SELECT block_number, id FROM logs a \
     WHERE id = (SELECT max(id) FROM logs b WHERE b.block_number = a.block_number)",
    "SELECT block_number, n FROM logs UNION SELECT block_number, n FROM chain.txs",
    "SELECT block_number, id FROM logs UNION ALL SELECT block_number, id FROM chain.txs",
    "SELECT block_number, n FROM logs EXCEPT SELECT block_number, n FROM logs WHERE kind = 'swap'",
    "SELECT block_number, n FROM logs INTERSECT SELECT block_number, n FROM chain.txs",
    "SELECT block_number, id FROM logs ORDER BY block_number, id DESC",
];

const NEVER: &[&str] = &[
    "SELECT block_number, id FROM logs ORDER BY id LIMIT 10",
    "SELECT block_number, id FROM logs ORDER BY id OFFSET 10",
    "SELECT block_number, id FROM logs ORDER BY id DESC",
    "SELECT block_number, id FROM logs ORDER BY block_number DESC, id",
    "SELECT block_number, row_number() OVER (ORDER BY block_number, id) AS r FROM logs",
    "SELECT block_number, count(*) OVER (PARTITION BY kind) AS c FROM logs",
    "SELECT block_number, count(*) OVER (PARTITION BY block_number / 10) AS c FROM logs",
    "SELECT block_number, count(*) OVER (PARTITION BY block_number) + count(*) OVER () AS c FROM logs",
    "SELECT min(block_number) AS block_number, count(*) AS c FROM logs",
    "SELECT min(block_number) AS block_number, kind FROM logs GROUP BY kind",
    "SELECT DISTINCT 1500 AS block_number, kind FROM logs",
    "SELECT DISTINCT ON (kind) block_number, kind FROM logs ORDER BY kind, id",
    "SELECT block_number, count(*) AS c \
     FROM (SELECT block_number / 10 * 10 AS block_number FROM logs) GROUP BY 1",
    "SELECT coalesce(block_number, 1000) AS block_number, count(*) AS c FROM logs \
     GROUP BY ROLLUP (logs.block_number)",
    "SELECT a.block_number, b.id FROM logs a JOIN logs b ON a.id = b.id + 1",
    "SELECT a.block_number, b.id FROM logs a JOIN logs b ON a.block_number = b.block_number + 1",
    "SELECT a.block_number, b.id FROM logs a JOIN logs b \
     ON (a.block_number = b.block_number OR a.id = b.id) WHERE a.id < 50",
    // The padded side of an outer join is null in many blocks.
    "SELECT min(l.block_number) AS block_number, count(*) AS c FROM logs l \
     LEFT JOIN chain.txs t ON l.block_number = t.block_number GROUP BY t.block_number",
    "SELECT coalesce(block_number, 1000) AS block_number, v.n \
     FROM (VALUES (1), (99)) v(n) LEFT JOIN logs ON logs.n = v.n",
    "SELECT block_number, id, most FROM logs, (SELECT max(id) AS most FROM chain.txs)",
    "SELECT block_number, id FROM logs WHERE id > (SELECT avg(id) FROM logs)",
    "SELECT block_number, id FROM logs WHERE id NOT IN (SELECT n FROM chain.txs WHERE n > 0)",
    "SELECT block_number, id FROM logs WHERE EXISTS (SELECT 1 FROM chain.txs WHERE id = 3)",
    "SELECT block_number, id FROM logs UNION ALL SELECT 1000, 0",
    "SELECT block_number, count(*) AS c FROM (SELECT block_number FROM logs \
     UNION ALL SELECT 1000 AS block_number FROM logs) GROUP BY 1",
    "WITH RECURSIVE up AS (SELECT block_number, n FROM logs WHERE id < 9 \
     UNION ALL SELECT block_number, n + 1 FROM up WHERE n < 5) SELECT * FROM up",
    "WITH t AS (SELECT block_number, id FROM logs) \
     SELECT a.block_number, b.id FROM t a JOIN t b ON a.id = b.id + 1",
];

/// What DataFusion alone cannot answer, each with its class and a spelling that it can.
const BORROWED: &[(Splitting, &str, &str)] = &[
    (
        Splitting::Rows,
        "SELECT block_number, i, j, nth FROM logs \
         CROSS JOIN UNNEST(range(coalesce(n, 0)), [id]) WITH ORDINALITY AS u(i, j, nth)",
        "SELECT block_number, unnest(range(coalesce(n, 0))), unnest([id]), \
         unnest(generate_series(1, greatest(n, 1))) FROM logs",
    ),
    (
        Splitting::Rows,
        "SELECT block_number, i FROM logs LEFT JOIN unnest(range(n * 4000)) u(i) ON true WHERE id < 20",
        "SELECT block_number, unnest_outer(range(n * 4000)) FROM logs WHERE id < 20",
    ),
    (
        Splitting::Rows,
        "SELECT block_number, e.* FROM (SELECT *, {id: id, size: if(n = 1, length(data))} AS e FROM logs)",
        "SELECT block_number, id, CASE WHEN n = 1 THEN octet_length(data) END FROM logs",
    ),
    (
        Splitting::Blocks,
        "SELECT block_number, min_by(id, -id) AS last, count_if(id > 900) AS c FROM logs GROUP BY 1",
        "SELECT block_number, max(id), count(*) FILTER (WHERE id > 900) FROM logs GROUP BY 1",
    ),
];

/// DataFusion alone, on the bundle's rows in memory: no scans, pieces or plans of ours.
pub async fn expected(text: &str, tables: &[(&str, &RecordBatch)]) -> Vec<String> {
    let context = SessionContext::new();
    context.sql("CREATE SCHEMA chain").await.unwrap();
    for &(name, batch) in tables {
        let blocks = cast(&batch["block_number"], &DataType::UInt32).unwrap();
        let blocks = UInt32Array::from(blocks.to_data());
        let inside = BooleanArray::from_unary(&blocks, |block| block / 1000 == 1);
        context.register_batch(name, filter_record_batch(batch, &inside).unwrap()).unwrap();
    }
    let batches = context.sql(text).await.unwrap().collect().await.unwrap();
    batches.iter().flat_map(text_rows).collect()
}

fn split_output_equals_unsplit(seed: u64, sorted: bool, width: usize) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let world = World::new();
    let blocks = if rng.random() { 1000..2000 } else { 900..2100 };
    let logs_rows = logs(&Shape { seed, rows: 3000, blocks, sorted, width });
    let txs_rows = logs(&Shape { seed: !seed, rows: 900, blocks: 950..1900, sorted, width });
    // Another integer type, so that joins need a cast.
    let wide = cast(&txs_rows["block_number"], &DataType::Int64).unwrap();
    let others = ["id", "n"].map(|name| (name, Arc::clone(&txs_rows[name])));
    let txs_rows = RecordBatch::try_from_iter([("block_number", wide)].into_iter().chain(others));
    let txs_rows = txs_rows.unwrap();

    let cut = rng.random_range(1..3000);
    let files = [logs_rows.slice(0, cut), logs_rows.slice(0, 0), logs_rows.slice(cut, 3000 - cut)];
    let logs = world.table("logs", &files, rng.random_range(100..3000));
    let txs = world.table("chain.txs", std::slice::from_ref(&txs_rows), 400);
    let checkpoints = Duration::from_millis(if rng.random() { 0 } else { 3_600_000 });
    let mut slot = world.slot_with(world.access(), 512 << 20, checkpoints);

    let classes = [(Splitting::Rows, ROWS), (Splitting::Blocks, BLOCKS), (Splitting::Never, NEVER)];
    let plain = classes.iter().flat_map(|(c, all)| all.iter().map(move |text| (*c, *text, *text)));
    let mut sharers = Vec::new();
    for (class, text, stock) in plain.chain(BORROWED.iter().copied()) {
        let run = slot.submit(text, &[&logs, &txs]);
        assert_eq!(run.plan.splitting, class, "{text}");
        let spans = cut_up(run.all().end, &mut rng);
        let results: Vec<_> =
            spans.iter().flat_map(|it| slot.complete(&run, *it).results).collect();

        let mut got = world.rows(&results);
        let tables = [("logs", &logs_rows), ("chain.txs", &txs_rows)];
        let mut wanted = world.runtime.block_on(expected(stock, &tables));
        if !text.contains("FROM logs ORDER BY") {
            got.sort_unstable();
            wanted.sort_unstable();
        }
        assert!(got == wanted, "seed {seed}, spans {spans:?}: {text}");
        sharers.extend((class != Splitting::Never).then_some((run, wanted)));
    }

    // Whatever their sources, and whether they are row-wise or block-local.
    sharers.shuffle(&mut rng);
    for crew in sharers.chunks(12) {
        let runs: Vec<_> = crew.iter().map(|(run, _)| run).collect();
        let mut results = vec![Vec::new(); runs.len()];
        for span in cut_up(BUNDLE_BLOCKS, &mut rng) {
            let task = slot.start_as(&runs, span, true);
            for (at, mut attempt) in slot.follow(&task, |_, _| {}).into_iter().enumerate() {
                // A busy machine can make any member seem slow.
                if attempt.ending == Ending::Unshared {
                    let task = slot.start_as(&runs[at..=at], span, true);
                    attempt = slot.follow(&task, |_, _| {}).remove(0);
                }
                assert_eq!(attempt.ending, Ending::Finished, "{}", runs[at].plan.function.text);
                assert_eq!(attempt.tiles_from(span.start), span.end);
                results[at].extend(attempt.results);
            }
        }
        for ((run, wanted), results) in crew.iter().zip(results) {
            let (text, mut got) = (&run.plan.function.text, world.rows(&results));
            if !text.contains("FROM logs ORDER BY") {
                got.sort_unstable();
            }
            assert!(got == *wanted, "seed {seed}, shared: {text}");
        }
    }
}

fn cut_up(end: u64, rng: &mut ChaCha8Rng) -> Vec<Span> {
    let mut cuts: Vec<u64> = (0..4).map(|_| rng.random_range(0..end)).chain([0, end]).collect();
    cuts.sort_unstable();
    cuts.dedup();
    cuts.windows(2).map(|pair| Span { start: pair[0], end: pair[1] }).collect()
}

#[test]
fn split_output_equals_unsplit_on_sorted_input() {
    (0..3).for_each(|seed| split_output_equals_unsplit(seed, true, 16));
}

#[test]
fn split_output_equals_unsplit_on_unsorted_input() {
    (3..6).for_each(|seed| split_output_equals_unsplit(seed, false, 16));
}

/// Files of a few megabytes do not come with their footers.
#[test]
fn split_output_equals_unsplit_on_large_sorted_input() {
    (6..8).for_each(|seed| split_output_equals_unsplit(seed, true, 900));
}

#[test]
fn split_output_equals_unsplit_on_large_unsorted_input() {
    (8..10).for_each(|seed| split_output_equals_unsplit(seed, false, 900));
}

#[test]
fn a_bare_limit_is_never_split() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    let run = slot.submit("SELECT block_number FROM logs LIMIT 700", &[&logs]);
    assert_eq!(run.plan.splitting, Splitting::Never);
    assert_eq!(slot.complete(&run, run.all()).row_count(), 700);
}

#[test]
fn empty_input_has_one_result_and_no_file() {
    let world = World::new();
    let mut logs = world.table("logs", &[logs(&Shape { rows: 0, ..Shape::default() })], 500);
    let mut slot = world.slot();
    for _ in ["an empty file", "no file"] {
        for text in [ROWS[0], BLOCKS[0], NEVER[0]] {
            let run = slot.submit(text, &[&logs]);
            let attempt = slot.complete(&run, run.all());
            assert!(matches!(&attempt.results[..], [only] if only.files.is_empty()), "{text}");
        }
        logs.files.clear();
    }
}

#[test]
fn row_groups_that_statistics_rule_out_are_not_read() {
    let world = World::new();
    let rows = logs(&Shape { rows: 40_000, width: 400, ..Shape::default() });
    let logs = world.table("logs", std::slice::from_ref(&rows), 2000);
    let mut slot = world.slot();
    let conditions = [
        "id BETWEEN 5999 AND 6000",
        "block_number = 1500 AND n IS NULL",
        &format!("id = 39999 OR kind > 'swap' OR data > X'ffffffffffff{}'", "00".repeat(27)),
    ];
    for (condition, order) in conditions.iter().flat_map(|c| [(c, ""), (c, "ORDER BY 1, 2")]) {
        let text = format!("SELECT block_number, id, data FROM logs WHERE {condition} {order}");
        let run = slot.submit(&text, &[&logs]);
        let results = slot.complete(&run, run.all()).results;
        let tables = [("logs", &rows), ("chain.txs", &rows)];
        assert!(world.rows(&results) == world.runtime.block_on(expected(&text, &tables)), "{text}");
        assert!(results[0].bytes_read < logs.files[0].bytes / 3, "{text}: {results:?}");
    }
}

#[test]
fn words_give_what_narrow_integers_do() {
    let world = World::new();
    let rows = logs(&Shape { rows: 40_000, ..Shape::default() });
    let logs = world.table("logs", std::slice::from_ref(&rows), 2000);
    let mut slot = world.slot();
    let window = "OVER (PARTITION BY block_number ORDER BY x, id ROWS 3 PRECEDING)";
    for select in [
        "sum(x)::BIGINT AS a, min(x)::BIGINT AS b, max(-x)::BIGINT AS c FROM t GROUP BY 1",
        &format!("id, (sum(x) {window})::BIGINT AS a, (min(x) {window})::BIGINT AS b FROM t"),
        "id, (sum(x) OVER (PARTITION BY block_number))::BIGINT AS a FROM t WHERE abs(x) > 9",
    ] {
        let text = |ty: &str| {
            let x = format!("(id::BIGINT * 7919 % 1001)::{ty} - 500 AS x");
            format!("WITH t AS (SELECT *, {x} FROM logs) SELECT block_number, {select}")
        };
        let run = slot.submit(&text("INT256"), &[&logs]);
        let results = slot.complete(&run, run.all()).results;
        let mut narrow = world.runtime.block_on(expected(&text("BIGINT"), &[("logs", &rows)]));
        let mut wide = world.rows(&results);
        wide.sort();
        narrow.sort();
        assert!(wide == narrow && !wide.is_empty(), "{select}");
    }
}

#[test]
fn bounds_say_nothing_about_a_cast_that_changes_the_order() {
    let world = World::new();
    let blocks: ArrayRef = Arc::new(UInt32Array::from(vec![1000; 3]));
    let signs = Arc::new(arrow::array::Int64Array::from(vec![-1, 0, 1]));
    let rows = RecordBatch::try_from_iter([("block_number", blocks), ("n", signs)]).unwrap();
    let logs = world.table("logs", &[rows], 3);
    let mut slot = world.slot();
    let run = slot.submit("SELECT * FROM logs WHERE n::BOOLEAN::INT = 0", &[&logs]);
    assert_eq!(world.rows(&slot.complete(&run, run.all()).results), ["1000|0"]);
}
