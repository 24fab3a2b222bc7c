//! Runs that share a scan share nothing else.

use itertools::Itertools;
use rebundle_model::slot_link::{FromSlot, ToSlot};
use rebundle_model::table::WholeInput;
use rebundle_model::worker_link::Ending;
use rebundle_model::{AttemptId, BUNDLE_BLOCKS, Span, UnixMillis};

use crate::control::HOT;
use crate::data::{Shape, logs};
use crate::harness::{Attempt, SUBMITTED_AT, World, sql};

#[test]
fn members_get_what_they_would_alone_from_one_read_and_fail_alone() {
    let world = World::new();
    let logs =
        world.table("logs", &[logs(&Shape { rows: 30_000, width: 99, ..Shape::default() })], 9000);
    let mut slot = world.slot();
    let bytes = |attempt: &Attempt| attempt.results.iter().map(|r| r.bytes_read).sum::<u64>();
    for order in ["", "ORDER BY block_number, id", "ORDER BY id DESC"] {
        let runs = [
            "id, data FROM logs WHERE n = 1",
            "id, 1 / (id - 20000) AS x FROM logs",
            "id, kind, data FROM logs WHERE kind = 'swap'",
        ]
        .map(|rest| slot.submit(&format!("SELECT block_number, {rest} {order}"), &[&logs]));
        let task = slot.start(&runs.each_ref(), runs[0].all());
        let shared = slot.follow(&task, |_, _| {});
        assert!(matches!(&shared[1].ending, Ending::Failed(f) if f.cause.contains("zero")));

        let mut bytes_alone = 0;
        for at in [0, 2] {
            let alone = slot.complete(&runs[at], runs[at].all());
            assert_eq!(shared[at].ending, Ending::Finished);
            assert!(world.rows(&shared[at].results) == world.rows(&alone.results), "{order}");
            bytes_alone += bytes(&alone);
        }
        assert!(shared.iter().map(bytes).sum::<u64>() < bytes_alone * 2 / 3);
    }
}

#[test]
fn a_crowd_shares_one_read_and_those_that_write_much_give_back_their_memory() {
    let world = World::new();
    let logs =
        world.table("logs", &[logs(&Shape { rows: 30_000, width: 99, ..Shape::default() })], 9000);
    let mut slot = world.slot();
    let runs = Vec::from_iter((0..128).map(|at| {
        let (test, order) = match at % 2 {
            0 => (format!("id = {at}"), "ORDER BY block_number, id"),
            _ => (format!("id <> {at}"), ""),
        };
        slot.submit(
            &format!("SELECT block_number, id, data FROM logs WHERE {test} {order}"),
            &[&logs],
        )
    }));
    let task = slot.start(&runs.iter().collect_vec(), ALL_BLOCKS);
    let shared = slot.follow(&task, |_, _| {});
    for (at, attempt) in shared.iter().enumerate() {
        let rows = [1, 29_999][at % 2];
        assert_eq!((&attempt.ending, attempt.row_count()), (&Ending::Finished, rows), "{at}");
    }
    let results = || shared.iter().flat_map(|it| &it.results);
    assert!(results().map(|it| it.bytes_read).sum::<u64>() < logs.files[0].bytes * 11 / 10);
    assert!(results().flat_map(|it| &it.files).map(|it| &it.key).all_unique());
    let most = shared.iter().position_max_by_key(|it| it.results[0].files.len()).unwrap();
    assert!(shared[most].results[0].files.len() > 1);
    let alone = slot.complete(&runs[most], runs[most].all());
    assert!(world.rows(&shared[most].results) == world.rows(&alone.results));
}

#[test]
fn writers_give_back_memory_while_the_slot_is_short_of_it() {
    let world = World::new();
    let logs =
        world.table("logs", &[logs(&Shape { rows: 30_000, width: 99, ..Shape::default() })], 9000);
    let [usual, short] = [world.slot(), world.slot_that_is_short_of_memory()].map(|mut slot| {
        let text = |at| format!("SELECT block_number, id, data FROM logs WHERE id <> {at}");
        let runs = Vec::from_iter((0..20).map(|at| slot.submit(&text(at), &[&logs])));
        let task = slot.start(&runs.iter().collect_vec(), runs[0].all());
        let shared = slot.follow(&task, |_, _| {});
        assert!(
            shared.iter().all(|it| (&it.ending, it.row_count()) == (&Ending::Finished, 29_999))
        );
        let files = shared.iter().flat_map(|it| &it.results).map(|it| it.files.len());
        let rows = shared.iter().step_by(7).map(|it| world.rows(&it.results)).collect_vec();
        (files.max().unwrap(), rows)
    });
    assert!(usual.0 == 1 && short.0 > 1, "{} and {} files", usual.0, short.0);
    assert!(usual.1 == short.1);
}

const ALL_BLOCKS: Span = Span { start: 0, end: BUNDLE_BLOCKS };

#[test]
fn runs_of_any_sources_and_splitting_read_each_byte_once_in_any_order_of_blocks() {
    let world = World::new();
    for sorted in [true, false] {
        let table = |name, seed, rows| {
            let shape = Shape { seed, rows, sorted, width: 99, ..Shape::default() };
            world.table(name, &[logs(&shape)], 30_000)
        };
        let tables = [&table("logs", 1, 100_000), &table("txs", 2, 40_000)];
        let mut slot = world.slot();
        let runs = [
            "SELECT block_number, id, data FROM logs WHERE kind = 'swap' AND n = 1",
            "SELECT block_number, id, data FROM txs WHERE kind = 'mint' AND n = 2",
            "SELECT block_number, count(DISTINCT data) AS c FROM logs GROUP BY 1",
            "SELECT block_number, t.data, l.id FROM txs t JOIN logs l USING (block_number, n) \
             WHERE l.kind = 'swap' AND t.id % 100 = 0",
        ]
        .map(|text| slot.submit(text, &tables));
        let task = slot.start(&runs.each_ref(), ALL_BLOCKS);
        let shared = slot.follow(&task, |_, _| {});
        for (run, attempt) in runs.iter().zip(&shared) {
            let alone = slot.complete(run, run.all());
            let [ours, its] =
                [attempt, &alone].map(|it| world.rows(&it.results).into_iter().sorted());
            assert!(its.len() >= 1000 && ours.eq(its), "{}", run.plan.function.text);
        }
        let read: u64 = shared.iter().flat_map(|it| &it.results).map(|it| it.bytes_read).sum();
        let stored: u64 = tables.iter().map(|table| table.files[0].bytes).sum();
        assert!(read < stored + stored / 20, "{read} of {stored}");
    }
}

#[test]
fn a_row_wise_job_that_is_stuck_in_one_block_leaves_to_be_cut_by_rows() {
    let world = World::new();
    let shape = Shape { rows: 200_000, blocks: 1500..1501, ..Shape::default() };
    let logs = world.table("logs", &[logs(&shape)], 50_000);
    let mut slot = world.slot();
    let run = slot.submit(HOT, &[&logs]);
    let task = slot.start_as(&[&run], ALL_BLOCKS, true);
    assert_eq!(slot.follow(&task, |_, _| {})[0].ending, Ending::Unshared);
}

#[test]
fn filters_that_the_scan_applies_lose_no_row_alone_or_shared() {
    let world = World::new();
    let shape = Shape { rows: 20_000, blocks: 900..2100, width: 1, ..Shape::default() };
    let logs = world.table("logs", &[logs(&shape)], 9000);
    let mut slot = world.slot();
    let filters = [
        "KIND = 'swap'",
        "KIND = 'mint' AND DATA IN (x'01', x'02', x'03', x'04', NULL)",
        "KIND = 'swap' OR DATA = x'07'",
        "(KIND = 'mint' AND n = 1) OR (n = 2 AND 'swap' = KIND)",
        "KIND NOT IN ('swap', 'a', 'b', 'c') AND DATA = x'09'",
    ];
    for shape in [
        "SELECT block_number, id FROM logs WHERE _",
        "SELECT block_number, count(*) AS c FROM logs WHERE _ GROUP BY 1",
    ] {
        let mut submit = |filter: &str, kind, data| {
            let filter = filter.replace("KIND", kind).replace("DATA", data);
            slot.submit(&shape.replace("WHERE _", &format!("WHERE {filter}")), &[&logs])
        };
        let runs = filters.map(|filter| submit(filter, "kind", "data"));
        // No scan can apply these.
        let hidden =
            filters.map(|filter| submit(filter, "lower(kind)", "CASE WHEN id >= 0 THEN data END"));
        let expected = hidden.map(|run| world.rows(&slot.complete(&run, run.all()).results));
        assert!(expected.iter().all(|rows| !rows.is_empty()));
        for members in [&[0][..], &[1], &[2], &[3], &[4], &[0, 1], &[1, 3], &[1, 4], &[0, 2, 4]] {
            let crew: Vec<_> = members.iter().map(|at| &runs[*at]).collect();
            let task = slot.start(&crew, runs[0].all());
            for (at, attempt) in members.iter().zip(slot.follow(&task, |_, _| {})) {
                assert!(
                    world.rows(&attempt.results) == expected[*at],
                    "{} in {members:?}",
                    filters[*at]
                );
            }
        }
    }
}

#[test]
fn a_far_slower_member_is_unshared_and_the_rest_finish() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape { rows: 200_000, ..Shape::default() })], 50_000);
    let mut slot = world.slot();
    let runs = [HOT, "SELECT block_number, id FROM logs"].map(|text| slot.submit(text, &[&logs]));
    let task = slot.start(&runs.each_ref(), runs[0].all());
    let attempts = slot.follow(&task, |_, _| {});
    assert_eq!(attempts[0].ending, Ending::Unshared);
    assert_eq!((&attempts[1].ending, attempts[1].row_count()), (&Ending::Finished, 200_000));
}

#[test]
fn revoking_one_member_leaves_the_others_running() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape { rows: 1000, ..Shape::default() })], 500);
    let mut slot = world.slot();
    let runs = [HOT, HOT].map(|text| slot.submit(text, &[&logs]));
    let task = slot.start(&runs.each_ref(), runs[0].all());
    let attempts = slot.follow(&task, |slot, message| {
        if matches!(message, FromSlot::Progress { .. }) {
            slot.send(ToSlot::Revoke(AttemptId { task: task.id, job: task.jobs[0].clone() }));
        }
    });
    assert_eq!(attempts[0].ending, Ending::Released);
    assert_eq!((&attempts[1].ending, attempts[1].row_count()), (&Ending::Finished, 1000));
}

#[test]
fn each_run_has_the_calendar_of_its_own_time() {
    let world = World::new();
    let [logs, mut tokens] = [("logs", 100), ("tokens", 1)]
        .map(|(name, rows)| world.table(name, &[logs(&Shape { rows, ..Shape::default() })], 100));
    tokens.pin.block_column.clear();
    let mut slot = world.slot();
    let text = format!(
        "SELECT l.block_number, l.id FROM logs l JOIN (
             SELECT t.id + second AS id FROM tokens t, range(0, to_unixtime(now()) - {}) s(second)
         ) calendar USING (id)",
        SUBMITTED_AT.0 / 1000
    );
    for seconds in [10, 30] {
        let mut run = slot.submit("SELECT block_number, id FROM logs", &[&logs]);
        run.plan.function = sql(&text);
        run.plan.whole = vec![WholeInput { pin: tokens.pin.clone(), files: tokens.files.clone() }];
        run.plan.submitted_at = UnixMillis(SUBMITTED_AT.0 + 1000 * seconds);
        assert_eq!(slot.complete(&run, run.all()).row_count(), seconds);
    }
}
