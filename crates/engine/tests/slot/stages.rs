//! A function with stages gives the rows of one query, however its stages are divided among tasks.

mod ranges;
mod summaries;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::compute::cast;
use datafusion::datasource::MemTable;
use datafusion::prelude::{DataFrame, SessionConfig};
use itertools::Itertools;
use object_store::ObjectStoreExt;
use rebundle_columnar::{conform, scan_schema, target_schema};
use rebundle_model::job::DataFile;
use rebundle_model::plan::RunPlan;
use rebundle_model::slot_link::{FootprintQuestion, FromSlot, ToSlot};
use rebundle_model::stages::{BUCKETS, Cut, Stage, StageTask, Wanted, make_whole_table};
use rebundle_model::worker_link::{Ending, Task};
use rebundle_model::{BlockRange, BundleId, Epoch, JobId, Problem, Span, TaskId};
use rebundle_sql::Select;

use crate::data::{Shape, logs};
use crate::harness::{Attempt, SUBMITTED_AT, Slot, Table, World, sql, text_rows};

/// Bundle 2 is empty.
const BUNDLES: u64 = 5;

struct Chain {
    slot: Slot,
    tables: Vec<Table>,
    batches: Vec<Vec<RecordBatch>>,
    tasks: u64,
    /// Of the tasks of a stage that is cut by blocks, unless it is the last.
    ends: Vec<u64>,
    wanted: Option<BlockRange>,
    world: World,
}

impl Chain {
    /// `logs` has a sorted and an unsorted file of so many rows, whose IDs repeat.
    fn new(rows: usize) -> Self {
        let file =
            |seed, rows, blocks, sorted| logs(&Shape { seed, rows, blocks, sorted, width: 30 });
        let batches = vec![
            vec![file(1, rows, 0..2000, true), file(2, rows, 3000..5000, false)],
            vec![file(3, 40, 0..2000, true), file(4, 40, 3000..5000, true)],
        ];
        let world = World::new();
        let tables =
            ["logs", "txs"].iter().zip(&batches).map(|it| world.table(it.0, it.1, rows / 3));
        let (tables, ends) = (tables.collect(), vec![0, 1000, 4000, 5000]);
        Self { slot: world.slot(), tables, batches, tasks: 0, ends, wanted: None, world }
    }

    fn stages(&mut self, text: &str) -> Result<Vec<Stage>, Problem> {
        self.slot.send(ToSlot::Footprints(Box::new(FootprintQuestion {
            function: sql(text),
            tables: self.tables.iter().map(|it| it.pin.clone()).collect(),
            // Too many for each slot to total them.
            rows: vec![u64::from(u32::MAX); self.tables.len()],
            may_stage: true,
            per_bundle: false,
            block_column: "block_number".into(),
            submitted_at: SUBMITTED_AT,
        })));
        let FromSlot::Footprints(found) = self.slot.next() else { panic!("no footprints") };
        Ok(found?.stages)
    }

    fn submit(&mut self, text: &str) -> RunPlan {
        self.slot.stages = self.stages(text).unwrap_or_else(|it| panic!("{text}: {it:?}"));
        assert!(!self.slot.stages.is_empty(), "{text}");
        let plan = self.slot.submit_function(sql(text), &self.tables).plan;
        self.slot.send(ToSlot::Plan(Arc::new(plan.clone())));
        plan
    }

    fn task(&mut self, plan: &RunPlan, made: &[Vec<DataFile>], places: BlockRange) -> Attempt {
        let (stage, bundle) = (made.len(), BundleId::of_block(places.start));
        let partials = plan.stages[stage].inputs.iter().map(|at| made[*at].clone()).collect();
        let wanted = self.wanted.map(|blocks| Wanted { blocks, has_files: true });
        self.tasks += 1;
        let task = Task {
            id: TaskId { epoch: Epoch(1), serial: self.tasks },
            bundle,
            span: Span { start: 0, end: 1 },
            by_blocks: false,
            jobs: vec![JobId { run: plan.run.clone(), bundle, generation: 0 }],
            inputs: self.tables.iter().map(|it| it.files.clone()).collect(),
            tables: Vec::new(),
            digests: None,
            staged: Some(StageTask { stage, places, partials, wanted, now: None }),
        };
        self.slot.send(ToSlot::Run(task.clone()));
        self.slot.follow(&task, |_, _| {}).remove(0)
    }

    /// The output's rows, and the files of each stage.
    fn run(&mut self, plan: &RunPlan) -> (Vec<String>, Vec<Vec<DataFile>>) {
        let (mut made, mut results) = (Vec::new(), Vec::new());
        for stage in &plan.stages {
            let bounds = match stage.cut {
                Cut::Keys => vec![0, 1, 400, BUCKETS],
                Cut::Blocks if made.len() + 1 < plan.stages.len() => self.ends.clone(),
                Cut::Blocks => {
                    let all = BlockRange { start: 0, end: BUNDLES * 1000 };
                    let BlockRange { start, end } = self.wanted.unwrap_or(all);
                    (start..=end).step_by(1000).collect()
                }
            };
            results.clear();
            for (start, end) in bounds.into_iter().tuple_windows() {
                let attempt = self.task(plan, &made, BlockRange { start, end });
                assert_eq!(attempt.ending, Ending::Finished, "{}", plan.function.text);
                results.extend(attempt.results);
            }
            made.push(results.iter().flat_map(|it| it.files.clone()).collect());
        }
        (self.world.rows(&results), made)
    }

    async fn one_query(&self, plan: &RunPlan) -> Vec<String> {
        let table = |(table, batches): (&Table, &Vec<RecordBatch>)| {
            let schema = scan_schema(&table.pin.columns).unwrap();
            let scanned = |batch: &RecordBatch| {
                let columns = batch.columns().iter().zip(schema.fields());
                let columns = columns.map(|(it, field)| cast(it, field.data_type()).unwrap());
                RecordBatch::try_new(Arc::clone(&schema), columns.collect()).unwrap()
            };
            let rows =
                MemTable::try_new(Arc::clone(&schema), vec![batches.iter().map(scanned).collect()]);
            let (rows, columns) = (Arc::new(rows.unwrap()), table.pin.columns.clone());
            (table.pin.name.clone(), rebundle_sql::Table { rows, columns })
        };
        let tables = self.tables.iter().zip(&self.batches).map(table).collect();
        let (select, config) =
            (Select::of(&plan.function).unwrap(), SessionConfig::new().with_target_partitions(1));
        let session =
            select.session(config, &Default::default(), &BTreeMap::new(), SUBMITTED_AT).unwrap();
        let (query, _) = select.plan(&session, &tables).await.unwrap();
        let batches = DataFrame::new(session, query).collect().await.unwrap();
        let stored = batches.iter().map(|it| conform(it, &target_schema(&plan.columns)).unwrap());
        stored.flat_map(|it| text_rows(&it)).collect()
    }

    /// Gives the files of each stage.
    fn assert_right(&mut self, text: &str) -> Vec<Vec<DataFile>> {
        let plan = self.submit(text);
        let (ours, made) = self.run(&plan);
        let theirs = self.world.runtime.block_on(self.one_query(&plan));
        assert_same(&ours, &theirs, text);
        if plan.stages.iter().any(|it| it.summarises || it.looks_back) {
            let ranges = [(0, 3000), (3000, 4000), (4000, 5000)];
            let parts = ranges.map(|(start, end)| self.run_for(&plan, BlockRange { start, end }));
            assert_same(&parts.concat(), &theirs, text);
            if plan.stages[plan.stages.len() - 1].looks_back {
                let early = self.batches.iter().map(|it| it[..1].to_vec()).collect();
                let all = std::mem::replace(&mut self.batches, early);
                assert_same(&parts[0], &self.world.runtime.block_on(self.one_query(&plan)), text);
                self.batches = all;
            }
        }
        made
    }

    fn run_for(&mut self, plan: &RunPlan, wanted: BlockRange) -> Vec<String> {
        self.wanted = Some(wanted);
        let (rows, _) = self.run(plan);
        self.wanted = None;
        rows
    }
}

#[track_caller]
fn assert_same(ours: &[String], theirs: &[String], text: &str) {
    let mut pairs = ours.iter().sorted().zip_longest(theirs.iter().sorted());
    assert_eq!(pairs.find(|it| it.both().is_none_or(|(a, b)| a != b)), None, "{text}");
}

fn assert_all_right(texts: &str) {
    let mut chain = Chain::new(300);
    texts.split(';').for_each(|text| drop(chain.assert_right(text)));
}

#[test]
fn groups_are_those_of_one_query() {
    assert_all_right(
        "SELECT kind, n, count(*) c, count(n) d, sum(id) s, avg(n) a, min(hex(data)) m, max(kind) k, sum(to_uint256(id)) w FROM logs GROUP BY 1, 2;
        SELECT kind, max(block_number) block_number, max_by(data, (block_number, id)) d, min_by(n, block_number::BIGINT * 1000 + id) e FROM logs GROUP BY 1;
        SELECT count(*) c, sum(n) FILTER (WHERE id > 7) s, bool_or(n = 3) b, bit_xor(id) x, round(stddev(id), 6) v, round(corr(id, n), 6) r FROM logs;
        SELECT count(*) c, sum(n) s, count(DISTINCT n) d, max_by(id, n) m FROM logs WHERE id < 0;
        SELECT count(*) c FROM logs;
        SELECT DISTINCT kind, n FROM logs;
        SELECT DISTINCT ON (n) block_number, n, id FROM logs ORDER BY n, block_number DESC, id;
        SELECT kind, count(DISTINCT id) d, count(*) c FROM logs GROUP BY 1 HAVING count(*) > 1;
        SELECT n, count(DISTINCT id) a, count(DISTINCT kind) b, sum(DISTINCT id) c, count(DISTINCT id) FILTER (WHERE kind = 'swap') d, sum(id) FILTER (WHERE id > 9) e, count(*) f, approx_distinct(id) g FROM logs GROUP BY 1;
        SELECT kind, median(id) m, array_agg(id ORDER BY id)[3] a FROM logs GROUP BY 1;
        SELECT kind, n, grouping(n) g, count(*) c FROM logs GROUP BY ROLLUP (kind, n);
        SELECT kind, count(*) c FROM logs WHERE id < 0 GROUP BY ROLLUP (kind);
        SELECT kind, n, count(DISTINCT id) c FROM logs GROUP BY kind, CUBE (n);
        SELECT (n - 3) * 0.0::DOUBLE z, [n, 1] l, count(*) c FROM logs GROUP BY 1, 2;
        SELECT c, count(*) ids FROM (SELECT id % 50, count(n) c FROM logs GROUP BY 1) GROUP BY 1;
        SELECT c, count(*) blocks FROM (SELECT block_number, count(*) c FROM logs GROUP BY 1) GROUP BY 1;
        SELECT l.kind, count(t.id) c FROM logs l LEFT JOIN txs t ON t.block_number / 100 = l.block_number / 100 GROUP BY 1;
        SELECT kind, count(*) c FROM (SELECT kind FROM logs UNION ALL SELECT kind FROM txs UNION ALL SELECT 'own') GROUP BY 1;
        SELECT id FROM logs EXCEPT SELECT id FROM txs",
    );
}

#[test]
fn totals_can_be_joined_and_limited() {
    assert_all_right(
        "SELECT a.id, b.id other, a.c, b.d FROM (SELECT id, count(*) c FROM logs WHERE n = 1 GROUP BY 1) a FULL JOIN (SELECT id, sum(n) d FROM txs GROUP BY 1) b ON a.id = b.id;
        SELECT l.block_number, l.id, t.c FROM logs l LEFT JOIN (SELECT n, count(*) c FROM logs GROUP BY 1) t ON t.n = l.n;
        SELECT t.n, count(*) c FROM logs l LEFT JOIN txs t ON t.id = l.id GROUP BY 1;
        SELECT t.id, count(*) c FROM logs l LEFT JOIN txs t ON t.id = l.id GROUP BY 1;
        SELECT t.id, l.id other, count(*) c FROM txs t RIGHT JOIN logs l ON t.id = l.id GROUP BY 1, 2;
        SELECT k, count(id) c FROM (VALUES ('swap'), ('none')) v(k) LEFT JOIN logs ON k = kind GROUP BY 1;
        SELECT block_number, id FROM logs WHERE id > (SELECT avg(id) FROM logs);
        SELECT id FROM logs, (SELECT max(id) m FROM txs) WHERE id < m;
        SELECT count(*) c FROM logs WHERE id NOT IN (SELECT n FROM txs);
        SELECT count(*) c FROM logs WHERE n NOT IN (SELECT id + 3 FROM txs);
        SELECT kind, count(*) c FROM logs l WHERE n = 1 OR EXISTS (SELECT 1 FROM txs t WHERE t.id = l.id) GROUP BY 1;
        SELECT l.kind, sum(t.id) s FROM logs l ASOF JOIN txs t MATCH_CONDITION (l.id >= t.id) ON l.kind = t.kind GROUP BY 1;
        WITH t AS (SELECT n, count(*) c FROM logs GROUP BY 1) SELECT a.n, a.c - b.c d FROM t a JOIN t b ON a.n = b.n + 1;
        SELECT kind, count(*) c FROM logs GROUP BY 1 UNION ALL SELECT 'all', count(*) FROM logs;
        SELECT id, sum(n) s FROM logs GROUP BY 1 ORDER BY s DESC, id LIMIT 7 OFFSET 2;
        SELECT id, sum(n) s FROM logs GROUP BY 1 ORDER BY id OFFSET 290;
        SELECT block_number, id FROM logs ORDER BY id, block_number LIMIT 9;
        SELECT count(*) c FROM (SELECT * FROM logs LIMIT 17)",
    );
}

#[test]
fn a_key_that_an_order_repeats_hides_no_later_one() {
    assert_all_right(
        "SELECT kind, first_value(id ORDER BY n, n, id DESC) f FROM logs GROUP BY 1;
        SELECT DISTINCT ON (kind) kind, id FROM logs ORDER BY 1, kind, id DESC;
        SELECT last_value(id ORDER BY n, n::BIGINT DESC, id) l FROM logs",
    );
}

#[test]
fn a_total_may_have_a_subquery_inside() {
    assert_all_right(
        "SELECT kind, count_if(id > (SELECT avg(id) FROM logs)) c FROM logs GROUP BY 1;
        SELECT sum(id * (SELECT max(n) FROM txs)) s, count(DISTINCT id % (SELECT max(n) FROM txs)) d FROM logs;
        SELECT first_value(id ORDER BY id % (SELECT max(n) FROM txs), id % (SELECT max(id) FROM txs), id) f FROM logs",
    );
}

#[test]
fn without_an_order_all_rows_have_the_first_rank() {
    assert_all_right(
        "SELECT block_number, rank() OVER (PARTITION BY kind) r FROM logs;
        SELECT block_number, dense_rank() OVER () r FROM logs;
        SELECT block_number, count(*) OVER (RANGE UNBOUNDED PRECEDING) c FROM logs",
    );
}

#[test]
fn a_null_block_in_any_bundle_counts_for_in() {
    let blocks = "SELECT b.block_number FROM txs a LEFT JOIN txs b \
        ON b.block_number = a.block_number AND b.block_number < 4000";
    assert_all_right(&format!(
        "SELECT count(*) c FROM logs WHERE block_number NOT IN ({blocks}) OR id < 9;
        SELECT block_number IN ({blocks}) is_in, count(*) c FROM logs GROUP BY 1"
    ));
}

#[test]
fn windows_are_those_of_one_query() {
    let calls = [
        "sum(n) OVER w a, count(n) OVER w b, avg(n) OVER w c, min(id) OVER w d, max(kind) OVER w e, row_number() OVER w f",
        "sum(to_int256(n - 3)) OVER w a, sum(id) FILTER (WHERE id % 97 = 0) OVER w b, bool_and(id <> 200) OVER w c",
        "lag(id) OVER w a, lead(data, 3) OVER w b, lag(n, 2, -1) OVER w c, count(*) OVER w d",
        "lead(id, 40) OVER w a, lag(id, -1) OVER w b",
        "sum(id) OVER (w ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING) a, max(id) OVER (w ROWS BETWEEN 4 PRECEDING AND 2 PRECEDING) b",
        "last_value(CASE WHEN id % 50 = 0 THEN id END) IGNORE NULLS OVER w a, first_value(n) IGNORE NULLS OVER w b",
        "ntile(4) OVER w a, first_value(id) OVER w b",
    ];
    let windows = [
        "PARTITION BY kind, n ORDER BY block_number, id",
        "ORDER BY block_number DESC, id",
        "PARTITION BY id % 2 ORDER BY to_timestamp(nullif(block_number, 7) * 12 - 30000), id",
        "PARTITION BY kind ORDER BY id, block_number",
    ];
    let text = |(calls, window): (&str, &str)| {
        let calls = calls.replace("(w ", &format!("({window} "));
        format!(
            "SELECT block_number, id, {} FROM logs",
            calls.replace(" w ", &format!(" ({window}) "))
        )
    };
    assert_all_right(&calls.into_iter().cartesian_product(windows).map(text).join(";"));
}

#[test]
fn windows_compose_and_keep_ties_together() {
    assert_all_right(
        "SELECT block_number, rank() OVER w a, dense_rank() OVER w b, sum(id) OVER w c FROM logs WINDOW w AS (ORDER BY block_number / 100 * 100);
        SELECT block_number, sum(id) OVER (PARTITION BY kind) a, count(*) OVER () b, max(id) OVER (PARTITION BY kind, n) c FROM logs;
        SELECT count(DISTINCT r) a, max(r) b FROM (SELECT row_number() OVER (ORDER BY block_number / 500 * 500) r FROM logs);
        SELECT block_number, id FROM logs QUALIFY row_number() OVER (PARTITION BY kind, n ORDER BY block_number DESC, id) = 1;
        SELECT * FROM (SELECT block_number, id, rank() OVER (PARTITION BY kind ORDER BY id / 4) r FROM logs) WHERE r <= 5 ORDER BY id;
        SELECT day, c, sum(c) OVER (ORDER BY day) s FROM (SELECT block_number / 700 AS day, count(*) c FROM logs GROUP BY 1);
        SELECT kind, max(gap) m FROM (SELECT kind, block_number - lag(block_number) OVER (PARTITION BY kind ORDER BY block_number) gap FROM logs) GROUP BY 1",
    );
}

#[test]
fn the_rows_of_one_hot_key_do_not_meet_in_one_task() {
    let mut chain = Chain::new(3000);
    for text in [
        "SELECT block_number, sum(n) OVER w a, lag(id) OVER w b FROM logs WINDOW w AS (ORDER BY block_number, id)",
        "SELECT block_number FROM logs QUALIFY row_number() OVER (ORDER BY id, block_number) = 1",
        "SELECT kind, sum(id) s, max_by(id, (block_number, id)) m FROM logs GROUP BY 1",
        "SELECT block_number FROM logs WHERE id > (SELECT avg(id) FROM logs)",
    ] {
        let made = chain.assert_right(text);
        let by_keys = chain.slot.stages.iter().filter(|it| it.cut == Cut::Keys);
        let rows: u64 =
            by_keys.flat_map(|it| &it.inputs).flat_map(|at| &made[*at]).map(|it| it.rows).sum();
        assert!((1..20).contains(&rows), "{rows} rows: {text}");
    }
}

#[test]
fn more_keys_than_a_slot_holds_are_merged() {
    let mut chain = Chain::new(120_000);
    chain.slot = chain.world.slot_with(chain.world.access(), 128 << 20, Duration::MAX);
    chain.assert_right(
        "SELECT count(*) c, sum(s) s, sum(m) m FROM (SELECT data, sum(id) s, max_by(n, id) m FROM logs GROUP BY 1)",
    );
}

#[test]
fn a_task_that_is_cut_into_several_calls_keeps_each_key_and_bundle_together() {
    Chain::new(70_000).assert_right(
        "SELECT count(*) c, sum(r) s, sum(l) t FROM (SELECT row_number() OVER w r, lag(block_number) OVER w l FROM logs WINDOW w AS (PARTITION BY id ORDER BY block_number))",
    );
}

#[test]
fn a_missing_or_damaged_partial_is_named() {
    let mut chain = Chain::new(300);
    let plan = chain.submit("SELECT kind, count(*) c FROM logs GROUP BY 1");
    assert!(make_whole_table(&plan.stages));
    let file = chain.run(&plan).1[0][0].clone();
    let all = BlockRange { start: 0, end: BUCKETS };
    let lost = Ending::LostPartial(file.key.clone());
    let damaged = DataFile { footer_crc: Some(0), ..file.clone() };
    assert_eq!(chain.task(&plan, &[vec![damaged]], all).ending, lost);
    chain.world.runtime.block_on(chain.world.store.delete(&file.key.as_str().into())).unwrap();
    assert_eq!(chain.task(&plan, &[vec![file]], all).ending, lost);
}

#[test]
fn a_task_that_is_run_again_gives_the_same_partial() {
    let mut chain = Chain::new(30_000);
    let plan = chain.submit(
        "SELECT id % 999 k, sum(id / 7.0::DOUBLE) s, count(DISTINCT n) d FROM logs GROUP BY 1",
    );
    let mut checksums =
        || chain.run(&plan).1[..2].concat().into_iter().map(|it| it.checksum).collect_vec();
    assert_eq!(checksums(), checksums());
}

#[test]
fn what_cannot_be_cut_is_refused_with_the_way_on() {
    let mut chain = Chain::new(30);
    for (text, remedy) in [
        (
            "SELECT block_number / 7200 * 7200 AS block_number, count(*) c FROM logs GROUP BY 1",
            "another name",
        ),
        (
            "WITH RECURSIVE r AS (SELECT id FROM txs UNION SELECT l.n FROM r JOIN logs l ON l.id = r.id) SELECT count(*) c FROM r",
            "keep the block",
        ),
    ] {
        let problem = chain.stages(text).unwrap_err();
        assert!(problem.hint.as_ref().is_some_and(|it| it.contains(remedy)), "{problem:?}");
    }
}

#[test]
fn bytes_of_unclear_order_are_noticed_though_no_slot_read_both_kinds() {
    let mut chain = Chain::new(300);
    for outputs in [
        "max(data) a",
        "max(data) a, min(data) b",
        "max_by(id, data) a",
        "max(data) OVER (ORDER BY block_number) a, min(data) OVER (ORDER BY block_number) b",
    ] {
        let one_kind_in_a_bundle = "(block_number < 1000) = (encode(data, 'hex') < '8')";
        let plan =
            chain.submit(&format!("SELECT {outputs} FROM logs WHERE {one_kind_in_a_bundle}"));
        let (mut made, mut endings) = (Vec::new(), Vec::new());
        for _ in &plan.stages {
            let attempts = [0, 1].map(|bundle| {
                chain.slot.send(ToSlot::Forget(plan.run.clone()));
                chain.slot.send(ToSlot::Plan(Arc::new(plan.clone())));
                chain.task(&plan, &made, BundleId(bundle).blocks())
            });
            made.push(
                attempts
                    .iter()
                    .flat_map(|it| &it.results)
                    .flat_map(|it| it.files.clone())
                    .collect(),
            );
            endings.extend(attempts.map(|it| it.ending));
        }
        assert!(format!("{endings:?}").contains("is unclear"), "{outputs}: {endings:?}");
    }
}
