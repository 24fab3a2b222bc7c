//! Row-wise and block-local functions in one task, whose positions are rows.

use std::time::Duration;

use arrow::array::RecordBatch;
use itertools::Itertools;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_model::Span;
use rebundle_model::plan::Language;
use rebundle_model::slot_link::{FromSlot, ToSlot};
use rebundle_model::worker_link::{Ending, Report, SpanResult};

use crate::data::{Shape, logs};
use crate::harness::{Run, Slot, Table, World};
use crate::splitting::expected;

const MIXED: [&str; 6] = [
    "SELECT block_number, id, data FROM logs WHERE kind = 'swap'",
    "SELECT block_number, count(*) AS c, max(data) AS d FROM logs WHERE kind = 'swap' GROUP BY 1",
    "SELECT block_number, id, unnest(range(n)) AS i FROM logs WHERE n IS NOT NULL",
    "SELECT block_number, id, lag(kind) OVER (PARTITION BY block_number ORDER BY id) AS p FROM logs",
    "SELECT a.block_number, a.id, b.id AS o FROM logs a JOIN logs b ON a.block_number = b.block_number \
     AND a.id = b.id + 1 WHERE a.kind = 'mint' AND b.kind = 'swap'",
    "SELECT block_number, sum(n) AS s FROM logs WHERE id BETWEEN 1000 AND 1200 GROUP BY 1",
];

fn submit(slot: &mut Slot, text: &str, table: &Table) -> Run {
    let mut run = slot.submit(text, &[table]);
    run.plan.splitting = run.plan.splitting.for_run(Language::Sql, 1);
    run
}

fn assert_whole(world: &World, run: &Run, results: &[SpanResult], rows: &RecordBatch, case: &str) {
    let text = &run.plan.function.text;
    let wanted = world.runtime.block_on(expected(text, &[("logs", rows)]));
    let got = world.rows(results);
    assert!(got.iter().sorted().eq(wanted.iter().sorted()), "{case}: {text}");
}

/// Each run has cuts of its own too, so a span must mean the same alone and in any company.
#[test]
fn any_company_in_any_spans_gives_each_run_its_rows() {
    let shapes = [true, false].into_iter().cartesian_product([16, 900]);
    let shapes = shapes.cartesian_product([1000..2000, 900..2100, 1500..1504]);
    for (seed, ((sorted, width), blocks)) in (0..).zip(shapes) {
        let (world, mut rng) = (World::new(), ChaCha8Rng::seed_from_u64(seed));
        let rows = logs(&Shape { seed, rows: 3000, blocks, sorted, width });
        let cut = rng.random_range(1..3000);
        let files = [rows.slice(0, cut), rows.slice(cut, 3000 - cut)];
        let table = world.table("logs", &files, rng.random_range(100..3000));
        let checkpoints = Duration::from_millis(if rng.random() { 0 } else { 3_600_000 });
        let mut slot = world.slot_with(world.access(), 512 << 20, checkpoints);
        let runs = MIXED.map(|text| submit(&mut slot, text, &table));

        let cuts = (0..5).map(|_| rng.random_range(0..3000)).chain([0, 1, 2999, 3000]);
        let mut results = vec![Vec::new(); runs.len()];
        for (start, end) in cuts.sorted().dedup().collect_vec().into_iter().tuple_windows() {
            let crews = (0..runs.len()).into_group_map_by(|_| rng.random_bool(0.8));
            for crew in crews.into_values().sorted() {
                let members = crew.iter().map(|at| &runs[*at]).collect_vec();
                let task = slot.start(&members, Span { start, end });
                for (at, attempt) in crew.iter().zip(slot.follow(&task, |_, _| {})) {
                    assert_eq!(attempt.ending, Ending::Finished);
                    assert_eq!(attempt.tiles_from(start), end);
                    results[*at].extend(attempt.results);
                }
            }
        }
        for (run, results) in runs.iter().zip(&results) {
            assert_whole(&world, run, results, &rows, &format!("seed {seed}"));
        }
    }
}

#[test]
fn splits_and_drains_at_any_moment_lose_and_double_nothing() {
    for (sorted, blocks) in [(true, 1000..1030), (true, 800..2200), (false, 990..1030)] {
        let world = World::new();
        let rows = logs(&Shape { rows: 60_000, blocks, sorted, width: 40, ..Shape::default() });
        let table = world.table("logs", std::slice::from_ref(&rows), 7000);
        let runs = MIXED.map(|text| submit(&mut world.slot(), text, &table));
        let (mut results, mut start, mut turn) = (vec![Vec::new(); runs.len()], 0, 0);
        while start < 60_000 {
            let mut slot = world.slot_with(world.access(), 512 << 20, Duration::from_millis(2));
            let task = slot.start(&runs.each_ref(), Span { start, end: 60_000 });
            let order = if turn % 2 == 0 { ToSlot::Split(task.id) } else { ToSlot::Drain };
            let mut order = Some(order);
            let attempts = slot.follow(&task, |slot, message| {
                if matches!(message, FromSlot::Report(Report::Result(_))) {
                    order.take().into_iter().for_each(|order| slot.send(order));
                }
            });
            let ends = attempts.iter().map(|attempt| attempt.tiles_from(start));
            (start, turn) = (ends.dedup().exactly_one().ok().unwrap(), turn + 1);
            results.iter_mut().zip(attempts).for_each(|(all, it)| all.extend(it.results));
        }
        assert!(turn > 1);
        for (run, results) in runs.iter().zip(&results) {
            assert_whole(&world, run, results, &rows, &format!("sorted: {sorted}"));
        }
    }
}

#[test]
fn both_kinds_get_their_rows_from_one_read_and_fail_alone() {
    let world = World::new();
    let rows = logs(&Shape { rows: 30_000, width: 400, ..Shape::default() });
    let table = world.table("logs", std::slice::from_ref(&rows), 9000);
    let mut slot = world.slot();
    let failing = [
        "SELECT block_number, 1 / (id - 20000) AS x FROM logs",
        "SELECT block_number, max(1 / (id - 10000)) AS x FROM logs GROUP BY 1",
    ];
    let runs = failing.iter().chain(&MIXED).map(|text| submit(&mut slot, text, &table));
    let runs = runs.collect_vec();
    let task = slot.start(&runs.iter().collect_vec(), runs[0].all());
    let attempts = slot.follow(&task, |_, _| {});
    for attempt in &attempts[..2] {
        assert!(matches!(&attempt.ending, Ending::Failed(it) if it.cause.contains("zero")));
    }
    for (run, attempt) in runs.iter().zip(&attempts).skip(2) {
        assert_eq!(attempt.ending, Ending::Finished);
        assert_whole(&world, run, &attempt.results, &rows, "beside failures");
    }
    let read: u64 = attempts.iter().flat_map(|it| &it.results).map(|it| it.bytes_read).sum();
    assert!(read < table.files[0].bytes * 11 / 10, "{read}");
}
