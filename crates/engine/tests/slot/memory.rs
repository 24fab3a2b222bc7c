//! Functions whose state is many times the operators' memory still give the right rows.
//! Resident memory is a matter for the benchmarks, since these slots share the test's process.

use std::time::Duration;

use arrow::array::RecordBatch;
use datafusion::error::DataFusionError;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::prelude::{SessionConfig, SessionContext};
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use rebundle_model::plan::Splitting;
use rebundle_model::slot_link::FromSlot;
use rebundle_model::worker_link::Ending;
use rebundle_testkit::Condition;

use crate::data::{Shape, logs};
use crate::harness::{Slot, Table, World, text_rows};
use crate::splitting::expected;

const ROWS: u64 = 200_000;

/// About 64 MB of input, in one row group, for a slot whose operators get 32 MiB.
fn cramped(world: &World, shape: Shape) -> (Table, Slot) {
    let rows = logs(&Shape { rows: ROWS as usize, width: 256, ..shape });
    let slot = world.slot_with(world.access(), 192 << 20, rebundle_engine::CHECKPOINT_INTERVAL);
    (world.table("logs", &[rows], usize::MAX), slot)
}

const JOIN: &str =
    "SELECT a.block_number, a.data = b.data AS same FROM logs a JOIN logs b ON a.id = b.id";

#[test]
fn joins_windows_sorts_and_aggregates_across_blocks_spill() {
    let world = World::new();
    let (logs, mut slot) = cramped(&world, Shape::default());
    for text in [
        JOIN,
        "SELECT block_number, data, count(*) OVER (PARTITION BY id / 7) AS n FROM logs",
        "SELECT block_number, data FROM logs ORDER BY data",
        "SELECT min(block_number) AS block_number, data FROM logs GROUP BY data",
    ] {
        let run = slot.submit(text, &[&logs]);
        assert_eq!(run.plan.splitting, Splitting::Never);
        assert_eq!(slot.complete(&run, run.all()).row_count(), ROWS, "{text}");
    }
}

#[test]
fn a_sort_that_spills_keeps_the_order_of_ties() {
    let world = World::new();
    let (logs, mut slot) = cramped(&world, Shape::default());
    let run = slot.submit("SELECT block_number, kind, id, data FROM logs ORDER BY kind", &[&logs]);
    let rows = world.rows(&slot.complete(&run, run.all()).results);
    assert_eq!(rows.len() as u64, ROWS);
    assert!(rows.iter().is_sorted_by_key(|row| {
        let mut values = row.split('|').skip(1);
        (values.next(), values.next().unwrap().parse::<u64>().unwrap())
    }));
}

/// The small side fills its sort's share at about 72,000 rows. Just short of that it has not
/// spilled, and has no room to spare for its last step.
#[test]
fn a_join_fits_whether_or_not_its_small_side_is_about_to_spill() {
    let world = World::new();
    let (wide, mut slot) = cramped(&world, Shape::default());
    for rows in (60_000..=80_000).step_by(2500) {
        let name = format!("small_{rows}");
        let small = logs(&Shape { rows, width: 32, ..Shape::default() });
        let small = world.table(&name, &[small], usize::MAX);
        // Only a join on doubles sorts.
        for text in [JOIN.into(), JOIN.replace(".id", ".id::DOUBLE")] {
            let run = slot.submit(&text.replace("logs b", &format!("{name} b")), &[&wide, &small]);
            assert_eq!(slot.complete(&run, run.all()).row_count(), rows as u64);
        }
    }
}

/// Only a join that streams its large side gives that side's rows in their order.
#[test]
fn a_join_holds_its_small_side_wherever_that_is_written() {
    let world = World::new();
    let (large, mut slot) = cramped(&world, Shape::default());
    let small = world.table("small", &[logs(&Shape { rows: 50, ..Shape::default() })], 50);
    for from in [
        "logs JOIN small ON logs.id % 50 = small.id",
        "small JOIN logs ON logs.id % 50 = small.id",
        "logs LEFT JOIN small ON logs.id % 50 = small.id WHERE logs.id >= 0",
        "logs WHERE id % 50 IN (SELECT id FROM small)",
    ] {
        let text = format!("SELECT logs.block_number, logs.id, logs.data FROM {from}");
        let run = slot.submit(&text, &[&large, &small]);
        let rows = world.rows(&slot.complete(&run, run.all()).results);
        let ids = rows.iter().map(|row| row.split('|').nth(1).unwrap().parse::<u64>().unwrap());
        assert!(ids.eq(0..ROWS), "{text}");
    }
}

#[test]
fn a_join_by_block_fits_on_sorted_unsorted_and_one_block_input() {
    let text = format!("{JOIN} AND a.block_number = b.block_number");
    let unsorted = Shape { sorted: false, ..Shape::default() };
    for shape in [Shape::default(), unsorted, Shape { blocks: 1500..1501, ..Shape::default() }] {
        let world = World::new();
        let (logs, mut slot) = cramped(&world, shape);
        let run = slot.submit(&text, &[&logs]);
        assert_eq!(run.plan.splitting, Splitting::Blocks);
        let rows = world.rows(&slot.complete(&run, run.all()).results);
        assert!(rows.len() as u64 == ROWS && rows.iter().all(|row| row.ends_with("|true")));
    }
}

#[test]
fn state_that_cannot_spill_is_unshared_and_then_fails_with_a_hint() {
    let world = World::new();
    let (logs, mut slot) = cramped(&world, Shape::default());
    let runs = ["array_length(array_agg(data))", "count(*)"].map(|x| {
        slot.submit(
            &format!("SELECT min(block_number) AS block_number, {x} AS x FROM logs"),
            &[&logs],
        )
    });
    let task = slot.start(&runs.each_ref(), runs[0].all());
    let shared = slot.follow(&task, |_, _| {});
    assert_eq!((&shared[0].ending, &shared[1].ending), (&Ending::Unshared, &Ending::Finished));

    let Ending::Failed(failure) = slot.attempt(&runs[0], runs[0].all()).ending else { panic!() };
    assert!(failure.cause.contains("memory") && failure.detail.unwrap().contains("--slot-memory"));
}

/// The rows of `text` in a 160 MiB slot, against those that DataFusion gives with no limit.
/// Says of each text whether its rows came in the order of their first column, a number.
pub fn assert_spills(rows: usize, width: usize, texts: &[&str]) -> Vec<bool> {
    let world = World::new();
    let batch = logs(&Shape { rows, width, ..Shape::default() });
    let table = world.table("logs", std::slice::from_ref(&batch), 20_000).with_plain_data();
    let mut slot = world.slot_with(world.access(), 160 << 20, rebundle_engine::CHECKPOINT_INTERVAL);
    let mut in_order = Vec::new();
    for text in texts {
        let text = format!("SELECT 1000 AS block_number, * FROM ({text})");
        let run = slot.submit(&text, &[&table]);
        let mut ours = world.rows(&slot.complete(&run, run.all()).results);
        let mut theirs = world.runtime.block_on(expected(&text, &[("logs", &batch)]));
        in_order.push(ours.is_sorted_by_key(|row| row.split('|').nth(1)?.parse::<i64>().ok()));
        ours.sort_unstable();
        theirs.sort_unstable();
        assert!(ours == theirs, "{text}");
    }
    in_order
}

#[test]
fn totals_over_partitions_that_do_not_fit_spill() {
    let partition = "PARTITION BY CASE WHEN id BETWEEN 9000 AND 90000 THEN 0 ELSE id / 3 END";
    assert_spills(
        100_000,
        256,
        &[
            "SELECT data, count(*) OVER () AS a, sum(n) FILTER (WHERE n > 2) OVER () AS b FROM logs",
            "SELECT data, max(id) OVER (PARTITION BY id / 49152) AS a FROM logs",
            "SELECT data, max(id) FILTER (WHERE kind = array_max([kind, 'n'])) \
             OVER (PARTITION BY id / 49152) AS a FROM logs",
            &format!("SELECT data, sum(n) OVER ({partition}) AS a FROM logs"),
        ],
    );
}

#[test]
fn ranks_and_edges_of_partitions_that_do_not_fit_spill() {
    let over = |calls: &[&str], window: &str| {
        let calls =
            calls.iter().enumerate().map(|(at, call)| format!("{call} OVER ({window}) AS c{at}"));
        format!("SELECT id, data, {} FROM logs", calls.collect::<Vec<_>>().join(", "))
    };
    let partition = "PARTITION BY CASE WHEN id BETWEEN 9000 AND 90000 THEN 0 ELSE id / 3 END";
    let whole = "ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING";
    assert_spills(
        100_000,
        256,
        &[
            &over(
                &["ntile(7)", "ntile(200000)", "lead(kind, 9000)", "lag([data])"],
                &format!("{partition} ORDER BY id"),
            ),
            &over(
                &["percent_rank()", "cume_dist()", "rank()"],
                "ORDER BY CASE WHEN id < 60000 THEN n ELSE id / 5 END",
            ),
            &over(
                &["first_value(n) IGNORE NULLS", "last_value(kind)", "sum(n)"],
                &format!("{partition} {whole}"),
            ),
        ],
    );
}

#[test]
fn lead_finds_its_value_past_any_run_of_nulls() {
    let sparse = "CASE WHEN id IN (7, 8, 20000, 20009, 139000, 139001, 139500) THEN data END";
    let calls = [
        format!("lead({sparse}) IGNORE NULLS"),
        format!("lead({sparse}, 3, 'none'::BYTEA) IGNORE NULLS"),
        "lead(n, 2, -1) IGNORE NULLS".into(),
        "lag(n, -1) IGNORE NULLS".into(),
        "lag(n) IGNORE NULLS".into(),
    ];
    let calls = calls.iter().enumerate().map(|(at, call)| format!("{call} OVER w AS c{at}"));
    let calls = calls.collect::<Vec<_>>().join(", ");
    let text = format!("SELECT id, {calls} FROM logs WINDOW w AS (ORDER BY id)");
    assert_spills(140_000, 16, &[&text]);
}

#[test]
fn aggregates_over_the_frames_of_a_long_partition_are_right() {
    let over = |frame| {
        format!(
            "SELECT id, sum(n::DOUBLE) OVER w AS a, count(DISTINCT id / 9) FILTER (WHERE n > 1) OVER w AS b, \
             max(n) OVER w AS c FROM logs WINDOW w AS (ORDER BY {frame})"
        )
    };
    let frames = [
        "id / 20000",
        "id ROWS 20000 PRECEDING",
        "id ROWS BETWEEN 5 FOLLOWING AND 9 FOLLOWING",
        "id ROWS BETWEEN UNBOUNDED PRECEDING AND 3 PRECEDING",
        "id / 7 RANGE BETWEEN 9 PRECEDING AND 2 PRECEDING",
        "id / 7 GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW",
        "id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
    ];
    assert_spills(140_000, 16, &frames.map(over).each_ref().map(String::as_str));
}

#[test]
fn frames_of_many_ties_spill_the_columns_that_they_do_not_use() {
    let calls = "sum(id) FILTER (WHERE kind = 'swap') OVER w AS a, rank() OVER w AS b";
    let text = |window| format!("SELECT id, data, {calls} FROM logs WINDOW w AS ({window})");
    let moving = "PARTITION BY id / 70000 ORDER BY n GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING";
    assert_spills(100_000, 256, &[&text("ORDER BY n"), &text(moving)]);
}

#[test]
fn a_list_of_hashes_spills_though_they_are_checked() {
    let world = World::new();
    let rows = logs(&Shape { rows: 100_000, width: 256, ..Shape::default() });
    let columns = [("block_number", "block_number"), ("id", "id"), ("tx_hash", "data")];
    let rows = RecordBatch::try_from_iter(columns.map(|(name, from)| (name, rows[from].clone())));
    let table = world.table("logs", &[rows.unwrap()], 20_000);
    let mut slot = world.slot_with(world.access(), 160 << 20, rebundle_engine::CHECKPOINT_INTERVAL);
    slot.per_bundle = false;
    let list = "(SELECT tx_hash FROM logs WHERE id % 4 = 0 AND tx_hash IS NOT NULL)";
    let run = slot
        .submit(&format!("SELECT block_number FROM logs WHERE tx_hash NOT IN {list}"), &[&table]);
    assert_eq!(slot.complete(&run, run.all()).row_count(), 75_000);
}

#[test]
fn groups_that_are_sorted_first_keep_each_functions_order() {
    let calls = "array_agg(id ORDER BY id DESC)[2] AS a, array_agg(id ORDER BY id)[1] AS b, \
        last_value(id ORDER BY id) AS c, first_value(id ORDER BY data) AS d, \
        first_value(id ORDER BY id DESC) AS e";
    let text = |from| format!("SELECT n, {calls} FROM {from} GROUP BY 1");
    let twice = "(SELECT * FROM logs UNION ALL SELECT * FROM logs WHERE n = 1)";
    assert_spills(20_000, 40, &[&text("logs"), &text(twice)]);
}

#[test]
fn in_as_a_value_spills() {
    let flag =
        |list| format!("SELECT id, data, n IN (SELECT n FROM logs {list}) AS flag FROM logs l");
    assert_spills(
        100_000,
        256,
        &[
            &flag("WHERE id < 99 AND n < 4"),
            &flag("WHERE id < 99 AND (n < 4 OR n IS NULL)"),
            &flag("WHERE id < 0"),
            &flag("o WHERE o.id / 3 = l.id / 2"),
            "SELECT id, data FROM logs l WHERE n NOT IN (SELECT n FROM logs o WHERE o.id / 3 = l.id / 2)",
        ],
    );
}

#[test]
fn in_spills_though_most_rows_have_one_value_of_its_correlation() {
    let rows = "(SELECT *, nullif(greatest(id / 10, 9990), 9999) AS k FROM logs)";
    let lists = ["n < 4", "n < 4 OR n IS NULL", "n < 4 AND k <> 9995 OR k = 9993"];
    let texts = lists.map(|only| {
        let list =
            format!("(SELECT n FROM {rows} o WHERE o.k = l.k AND id % 1000 > 900 AND ({only}))");
        [
            format!("SELECT id, data FROM {rows} l WHERE n NOT IN {list}"),
            format!("SELECT id, data, n IN {list} AS flag FROM {rows} l"),
        ]
    });
    assert_spills(100_000, 256, &Vec::from_iter(texts.iter().flatten().map(String::as_str)));
}

#[test]
fn not_in_and_cross_joins_spill_the_large_side_that_is_written_first() {
    let not_in =
        |list| format!("SELECT id, data FROM logs WHERE n NOT IN (SELECT n FROM logs {list})");
    assert_spills(
        100_000,
        256,
        &[
            &not_in("WHERE n < 4"),
            &not_in("WHERE n < 4 OR n IS NULL"),
            &not_in("WHERE id < 0"),
            "SELECT data, k FROM logs, (SELECT id AS k FROM logs WHERE id < 2)",
        ],
    );
}

#[test]
fn long_limits_and_not_in_of_tuples_spill() {
    let not_in = |list| {
        format!(
            "SELECT id, data FROM (SELECT *, nullif(id, 7) a, nullif(id % 9000, 1) b FROM logs) l \
             WHERE (a, b) NOT IN (SELECT nullif(id, 2), nullif(id, 3) FROM logs o WHERE {list})"
        )
    };
    assert_spills(
        100_000,
        256,
        &[
            "SELECT id, data FROM logs ORDER BY data, id LIMIT 90000 OFFSET 3",
            &not_in("id < 9"),
            &not_in("id < 0"),
            &not_in("id < 9 AND o.id % 2 = l.id % 3"),
        ],
    );
}

#[test]
fn as_of_joins_spill() {
    let join = |sign, on| {
        format!(
            "SELECT l.id, r.id / 1200 AS period, octet_length(r.data) AS bytes \
             FROM (SELECT id, n FROM logs WHERE id % 70 = 0 UNION ALL SELECT NULL, 1) l \
             ASOF JOIN logs r MATCH_CONDITION (l.id / 1200 {sign} r.id / 1200) {on}"
        )
    };
    let texts =
        [join(">=", "ON l.n = r.n"), join(">", ""), join("<", "ON l.n = r.n"), join("<=", "")];
    assert_spills(100_000, 256, &texts.each_ref().map(String::as_str));
}

#[test]
fn a_join_that_spills_matches_minus_zero_with_zero() {
    let zeros = |key| format!("(SELECT id, data, (id % {key} - 1) * 0.0 AS f FROM logs)");
    let (a, b) = (zeros(2), zeros(3));
    let text = format!("SELECT a.id, a.data = b.data AS same FROM {a} a JOIN {b} b USING (f, id)");
    assert_spills(
        100_000,
        256,
        &[&text, &text.replace("(SELECT id,", "(SELECT id::DOUBLE AS id,")],
    );
}

#[test]
fn an_outer_join_that_spills_leaves_each_group_whole() {
    let text = "SELECT a.k, b.k AS other, count(*) AS rows, max(a.data) AS data \
        FROM (SELECT id / 50 AS k, * FROM logs) a LEFT JOIN (SELECT id AS k, * FROM logs) b \
        ON a.k = b.k AND a.data < b.data GROUP BY 1, 2";
    assert_spills(
        100_000,
        256,
        &[text, &text.replace(" AS k", "::DOUBLE AS k").replace("id / 50", "(id / 50)")],
    );
}

#[test]
fn set_operations_anti_joins_and_several_windows_spill() {
    assert_spills(
        400_000,
        32,
        &[
            "SELECT data, kind FROM logs EXCEPT SELECT data, kind FROM logs WHERE n > 0",
            "SELECT data, n / 2.0 AS f FROM logs EXCEPT SELECT data, n / 2.0 FROM logs WHERE n > 0",
            "SELECT id, data FROM logs a \
             WHERE NOT EXISTS (SELECT 1 FROM logs b WHERE b.data = a.data AND b.n > 0)",
            "SELECT id, count(*) OVER (PARTITION BY data) AS a, rank() OVER (ORDER BY n) AS b, \
             min(data) OVER (PARTITION BY id / 2 ORDER BY id) AS c FROM logs",
        ],
    );
}

#[test]
fn a_window_partition_that_cannot_fit_fails_before_it_is_held() {
    let world = World::new();
    let (logs, mut slot) = cramped(&world, Shape::default());
    let text = "SELECT block_number, data, nth_value(data, 2) OVER () AS n FROM logs";
    let run = slot.submit(text, &[&logs]);
    let Ending::Failed(failure) = slot.attempt(&run, run.all()).ending else { panic!() };
    assert!(failure.detail.unwrap().contains("a window's partition"));
}

/// The join gives 14 MB at once, or 12 MB when it is frugal. The window counts that twice, and has
/// 21 MiB.
#[test]
fn a_window_takes_its_first_batch_even_if_that_is_over_its_memory() {
    let pairs = "logs a JOIN logs b ON a.id / 100 = b.id / 100";
    assert_spills(24, 24_000, &[&format!("SELECT a.data, count(*) OVER () AS n FROM {pairs}")]);
}

#[test]
fn window_partitions_that_cross_batches_are_whole() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape { rows: 60_000, ..Shape::default() })], 9000);
    let mut slot = world.slot();
    for size in [3, 20_000] {
        let text = format!(
            "SELECT block_number, count(*) OVER (PARTITION BY id % (60000 / {size})) AS n FROM logs"
        );
        let run = slot.submit(&text, &[&logs]);
        let rows = world.rows(&slot.complete(&run, run.all()).results);
        assert!(rows.len() == 60_000 && rows.iter().all(|row| row.ends_with(&format!("|{size}"))));
    }
}

/// The second task's file is away while the first is suspended, so to fetch it then would fail.
#[test]
fn nothing_is_fetched_ahead_beside_a_shared_task_that_fills_the_slot() {
    let world = World::new();
    let (large, _) = cramped(&world, Shape::default());
    let small = world.table("small", &[logs(&Shape { rows: 50, ..Shape::default() })], 50);
    let (access, link) = world.access_over(Condition::UploadsCut);
    let mut slot = world.slot_with(access, 192 << 20, Duration::from_secs(3600));
    let text =
        "SELECT block_number, data, count(*) OVER (PARTITION BY block_number) AS n FROM logs";
    let sharers = [(); 2].map(|()| slot.submit(text, &[&large]));
    let next = slot.submit("SELECT block_number, data FROM small", &[&small]);

    let key = small.files[0].key.as_str().into();
    let mut away = Some(world.runtime.block_on(async {
        let bytes = world.store.get(&key).await.unwrap().bytes().await.unwrap();
        world.store.delete(&key).await.unwrap();
        bytes
    }));
    let first = slot.start(&sharers.each_ref(), sharers[0].all());
    let second = slot.start(&[&next], next.all());
    let mut reports = 0;
    let attempts = slot.follow(&second, |_, message| {
        let FromSlot::Progress { progress, .. } = message else { return };
        reports += usize::from(progress.task == first.id);
        if let Some(bytes) = away.take_if(|_| reports == 4) {
            world.runtime.block_on(world.store.put(&key, bytes.into())).unwrap();
            link.set(Condition::Healthy);
        }
    });
    assert_eq!((&attempts[0].ending, attempts[0].row_count()), (&Ending::Finished, 50));
}

#[test]
fn a_store_that_takes_nothing_suspends_the_function_and_is_no_hang() {
    let world = World::new();
    let (logs, _) = cramped(&world, Shape::default());
    let (access, link) = world.access_over(Condition::UploadsCut);
    let mut is_cut = true;
    let mut slot = world.slot_with(access, 192 << 20, Duration::from_secs(3600));
    let run = slot.submit("SELECT block_number, data FROM logs", &[&logs]);
    let task = slot.start(&[&run], run.all());

    let mut seen: Vec<(u64, u64)> = Vec::new();
    let attempts = slot.follow(&task, |_, message| {
        let FromSlot::Progress { progress, pulse } = message else { return };
        seen.push((progress.position, *pulse));
        seen.retain(|(position, _)| *position == progress.position);
        seen.dedup();
        // The position stands while the pulse goes on.
        if seen.len() > 4 && progress.position > 0 && std::mem::take(&mut is_cut) {
            link.set(Condition::Healthy);
            assert!(progress.position < ROWS * 2 / 3 && progress.store_wait_ms > 0, "{progress:?}");
        }
    });
    assert!(!is_cut, "the function was never suspended");
    assert_eq!((&attempts[0].ending, attempts[0].row_count()), (&Ending::Finished, ROWS));
}

#[tokio::test]
async fn a_query_whose_join_does_not_fit_spills_on_its_second_try() {
    let runtime = RuntimeEnvBuilder::new().with_memory_limit(48 << 20, 1.0).build_arc().unwrap();
    let context = SessionContext::new_with_config_rt(SessionConfig::new(), runtime);
    let rows = logs(&Shape { rows: ROWS as usize, width: 256, ..Shape::default() });
    context.register_batch("logs", rows).unwrap();
    let text = "SELECT a.id FROM logs a LEFT JOIN logs b ON a.data = b.data AND b.id <> 7 WHERE b.id IS NULL";
    let query = context.sql(text).await.unwrap();
    let error = query.clone().collect().await.unwrap_err();
    assert!(matches!(error.find_root(), DataFusionError::ResourcesExhausted(_)), "{error}");

    let plan = query.into_optimized_plan().unwrap();
    let rows = rebundle_engine::run_frugally(plan, context.state()).await.unwrap();
    let rows: Vec<_> = rows.try_collect().await.unwrap();
    assert_eq!(Vec::from_iter(rows.iter().flat_map(text_rows)), ["7"]);
}
