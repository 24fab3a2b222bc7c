//! A bundle that has no rows for a function is not read, and one that has any loses none.

use std::slice::from_ref;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, FixedSizeBinaryArray, Int64Array, RecordBatch,
    StringArray,
};
use itertools::Itertools;
use object_store::ObjectStoreExt;
use rebundle_columnar::{FileFilter, FilterBuilder, Footer, Input, chunk_crcs};
use rebundle_model::schema::{Columns, LITTLE_ENDIAN};
use rebundle_model::table::SourceFile;
use rebundle_model::worker_link::Ending;
use rebundle_model::{Span, TableId};

use crate::data::{Shape, logs};
use crate::harness::{Attempt, Run, Slot, Table, World};

const ROWS: usize = 9000;
const GROUP_ROWS: usize = 1000;
/// Only this row has contract, event and selector 7. None has 8.
const RARE: usize = 4321;

fn address(number: u8) -> Vec<u8> {
    [0xab, number].repeat(10)
}

fn event(number: u8) -> Vec<u8> {
    [0xcd, number].repeat(16)
}

fn selector(number: u8) -> Vec<u8> {
    vec![number << 4, 0xef, 0, number]
}

fn hex(bytes: &[u8]) -> String {
    format!("0x{:02x}", bytes.iter().format(""))
}

/// With `spell`, the columns are text.
fn events(spell: Option<fn(usize, String) -> String>) -> RecordBatch {
    let plain = logs(&Shape { rows: ROWS, width: 300, ..Shape::default() });
    let column = |value: fn(u8) -> Vec<u8>| -> ArrayRef {
        let values = (0..ROWS).map(|row| value(if row == RARE { 7 } else { row as u8 % 5 }));
        let values = values.enumerate().map(|(row, it)| (row % 100 > 0).then_some((row, it)));
        match spell {
            None => Arc::new(BinaryArray::from_iter(values.map(|it| it.map(|it| it.1)))),
            Some(spell) => {
                let text = |(row, it): (usize, Vec<u8>)| spell(row, hex(&it));
                Arc::new(StringArray::from_iter(values.map(|it| it.map(text))))
            }
        }
    };
    let own =
        plain.schema_ref().fields().iter().map(|it| (it.name().as_str(), plain[it.name()].clone()));
    let input = column(|it| [selector(it), address(it)].concat());
    let more = [("address", column(address)), ("topic0", column(event)), ("input", input)];
    RecordBatch::try_from_iter(own.chain(more)).unwrap()
}

fn filter_key(table: &Table) -> object_store::path::Path {
    FileFilter::key(table.pin.id, &table.files[0]).into()
}

fn put_filter(world: &World, table: &Table, change: impl FnOnce(&mut Vec<u8>)) {
    let input = Input { store: world.store.clone(), file: table.files[0].clone() };
    world.runtime.block_on(async {
        let mut filter = FilterBuilder::read(input, "block_number", &[]).await.unwrap();
        change(&mut filter);
        world.store.put(&filter_key(table), filter.into()).await.unwrap();
    });
}

/// Its rows, and the bytes that it has read.
fn answer(world: &World, slot: &mut Slot, text: &str, tables: &[&Table]) -> (Vec<String>, u64) {
    let run = slot.submit(text, tables);
    let attempt = slot.complete(&run, run.all());
    (world.rows(&attempt.results).into_iter().sorted().collect(), bytes(&attempt))
}

fn bytes(attempt: &Attempt) -> u64 {
    attempt.results.iter().map(|it| it.bytes_read).sum()
}

/// `A`, `E` and `S` stand for the contract, event and selector of that `number`.
fn select(test: &str, number: u8) -> String {
    let test = [("$A", address(number)), ("$E", event(number)), ("$S", selector(number))]
        .iter()
        .fold(test.replace("$X", &hex(&address(9))), |all, it| all.replace(it.0, &hex(&it.1)));
    format!("SELECT block_number, id, data FROM logs WHERE {test}")
}

const OF_BYTES: [&str; 9] = [
    "address = $A",
    "$E = topic0",
    "address IN ($A, $X) AND n IS DISTINCT FROM 9",
    "address = $X OR address = $A",
    "address = $A AND topic0 = $E OR address = $X AND n = 1",
    "hex(address) = '$A'",
    "address = unhex('$A')",
    "substr(input, 1, 4) = $S",
    "starts_with(input, $S)",
];
const OF_TEXT: [&str; 9] = [
    "address = '$A'",
    "'$E' = topic0",
    "lower(address) = '$A'",
    "topic0 IN ('$E', '$X')",
    "substr(input, 1, 10) = '$S'",
    "left(input, 10) = '$S'",
    "lower(substr(input, 1, 10)) IN ('$S', '0x0badf00d')",
    "input LIKE '$S%'",
    "starts_with(input, '$S')",
];

#[test]
fn a_filter_spares_the_row_groups_that_lack_what_any_wording_asks_for() {
    let world = World::new();
    let (mut slot, mut missed) = (world.slot(), Vec::new());
    let mixed_case = |row: usize, it: String| match row % 3 {
        0 => it.to_uppercase().replacen('X', "x", 1),
        _ => it,
    };
    for (spell, tests) in [(None, OF_BYTES), (Some(mixed_case as _), OF_TEXT)] {
        let [plain, filtered] = [(); 2].map(|()| world.table("logs", &[events(spell)], GROUP_ROWS));
        put_filter(&world, &filtered, |_| {});
        for (test, number) in tests.iter().cartesian_product([0, 1, 7, 8]) {
            let text = select(test, number);
            let [(right, _), (rows, read)] =
                [&plain, &filtered].map(|it| answer(&world, &mut slot, &text, &[it]));
            assert!(rows == right && rows.is_empty() == (number == 8), "{text}");
            let most = match number {
                8 => 1000,
                7 => filtered.files[0].bytes * 2 / 3 / 2,
                _ => u64::MAX,
            };
            missed.extend((read > most).then(|| format!("{text}: {read}")));
        }
    }
    assert!(missed.is_empty(), "{missed:#?}");
}

#[test]
fn no_other_spelling_and_no_other_test_loses_a_row() {
    let world = World::new();
    let mut slot = world.slot();
    let spellings: [fn(usize, String) -> String; 5] = [
        |row, it| if row == RARE { format!(" {it} ") } else { it },
        |row, it| if row == RARE { it[2..].into() } else { it },
        |row, it| if row == RARE { it.to_uppercase() } else { it },
        |row, it| if row == RARE { format!("0x{:0>64}", &it[2..]) } else { it },
        |row, it| if row == RARE { it.replace("0x", "\\x") } else { it },
    ];
    let others = [
        "address <> '$A' AND id < 9",
        "address = '$X' OR address IS NULL",
        "coalesce(address, '$X') = '$X'",
        "address = '$X' OR n = 1",
        "NOT starts_with(input, '$S') AND id < 9",
        "substr(input, 11, 40) = substr('$A', 3)",
    ];
    for spell in spellings {
        let [plain, filtered] =
            [(); 2].map(|()| world.table("logs", &[events(Some(spell))], GROUP_ROWS));
        put_filter(&world, &filtered, |_| {});
        for text in OF_TEXT.iter().chain(&others).map(|it| select(it, 7)) {
            let [right, rows] =
                [&plain, &filtered].map(|it| answer(&world, &mut slot, &text, &[it]).0);
            assert!(rows == right, "{text}");
        }
    }
}

/// The `events` of bytes, with this column in the place of any of its name.
fn events_with(name: &str, column: ArrayRef) -> RecordBatch {
    let all = events(None);
    let names = all.schema_ref().fields().iter().map(|it| it.name().as_str());
    let others = names.filter(|it| *it != name).map(|it| (it, all[it].clone()));
    RecordBatch::try_from_iter(others.chain([(name, column)])).unwrap()
}

#[test]
fn the_hex_of_an_address_of_another_width_is_found() {
    let world = World::new();
    let mut slot = world.slot();
    let short = address(7)[..19].to_vec();
    let long = [&[0x41], &address(7)[..]].concat();
    for (rare, sought) in [(&short, [&[0], &short[..]].concat()), (&long, long.clone())] {
        let values = (0..ROWS).map(|row| if row == RARE { rare.clone() } else { address(1) });
        let rows = events_with("address", Arc::new(BinaryArray::from_iter_values(values)));
        let logs = world.table("logs", &[rows], GROUP_ROWS);
        put_filter(&world, &logs, |_| {});
        let word = format!("0x{:0>64}", &hex(&sought)[2..]);
        for text in [hex(&sought), word].iter().filter(|it| it.len() != 44) {
            let text = select(&format!("hex(address) = '{text}'"), 7);
            assert_eq!(answer(&world, &mut slot, &text, &[&logs]).0.len(), 1, "{text}");
        }
    }
}

/// The same files in a table whose `topic0` is stored backwards, and then the one that has their filter.
fn reversed_and_as_stored(world: &World) -> [Table; 2] {
    let backwards = |row| event(if row == RARE { 7 } else { 1 }).into_iter().rev().collect_vec();
    let topics = FixedSizeBinaryArray::try_from_iter((0..ROWS).map(backwards)).unwrap();
    let stored = world.table("logs", &[events_with("topic0", Arc::new(topics))], GROUP_ROWS);
    put_filter(world, &stored, |_| {});
    let mut reversed = stored.clone();
    let Columns::Imported(columns) = &mut reversed.pin.columns else { unreachable!() };
    columns.iter_mut().find(|it| it.name == "topic0").unwrap().ty = LITTLE_ENDIAN.into();
    [reversed, stored]
}

#[test]
fn a_filter_says_nothing_of_a_column_that_is_now_read_backwards() {
    let world = World::new();
    let ([mut reversed, stored], mut slot) = (reversed_and_as_stored(&world), world.slot());
    let text = select("topic0 = $E", 7);
    assert_eq!(answer(&world, &mut slot, &text, &[&stored]).0.len(), 0);
    assert_eq!(answer(&world, &mut slot, &text, &[&reversed]).0.len(), 1);

    // Nor does that of another import of the file.
    (reversed.pin.name, reversed.pin.id) =
        ("others".parse().unwrap(), TableId(uuid::Uuid::new_v4()));
    let both = format!("{text} UNION ALL {}", text.replace("logs", "others"));
    assert_eq!(answer(&world, &mut slot, &both, &[&stored, &reversed]).0.len(), 1);
}

#[test]
fn runs_that_read_the_same_files_in_two_ways_share_no_scan() {
    let world = World::new();
    let (tables, mut slot) = (reversed_and_as_stored(&world), world.slot());
    let runs = tables.each_ref().map(|it| slot.submit(&select("topic0 = $E", 7), &[it]));
    let task = slot.start(&runs.each_ref(), runs[0].all());
    let shared = slot.follow(&task, |_, _| {});
    let found = shared.iter().map(|it| (it.row_count(), it.ending.clone())).collect_vec();
    assert_eq!(found, [(1, Ending::Finished), (0, Ending::Unshared)]);
}

#[test]
fn a_filter_that_was_cut_by_another_block_column_loses_no_row() {
    let world = World::new();
    // By this column, only the first row group is in the bundle.
    let heights = Int64Array::from_iter_values((0..ROWS as i64).map(|row| 1000 + row));
    let logs = world.table("logs", &[events_with("height", Arc::new(heights))], GROUP_ROWS);
    let input = Input { store: world.store.clone(), file: logs.files[0].clone() };
    world.runtime.block_on(async {
        let filter = FilterBuilder::read(input, "height", &[]).await.unwrap();
        world.store.put(&filter_key(&logs), filter.into()).await.unwrap();
    });
    let text = select("address = $A", 7);
    assert_eq!(answer(&world, &mut world.slot(), &text, &[&logs]).0.len(), 1);
}

#[test]
fn an_unverified_file_is_refused_whatever_its_filter_says() {
    let world = World::new();
    let logs = world.table("logs", &[events(None)], GROUP_ROWS);
    put_filter(&world, &logs, |_| {});
    let mut slot = world.slot();
    let mut run = slot.submit(&select("address = $A", 8), &[&logs]);
    let file = &mut run.inputs[0][0];
    (file.origin.is_unverified, file.origin.needs_proof) = (true, Some(logs.pin.name.into()));
    let damage = async {
        let path = file.key.as_str().into();
        world.store.put(&path, vec![0; file.bytes as usize].into()).await.unwrap();
    };
    world.runtime.block_on(damage);
    let ending = slot.attempt(&run, run.all()).ending;
    assert!(matches!(ending, Ending::Failed(_)), "{ending:?}");
}

#[test]
fn a_filter_that_is_damaged_cut_short_or_of_another_file_has_the_file_read() {
    let world = World::new();
    let logs = world.table("logs", &[events(None)], GROUP_ROWS);
    let mut slot = world.slot();
    let run = slot.submit(&select("address = $A", 7), &[&logs]);
    let mut size = 0;
    put_filter(&world, &logs, |it| size = it.len());
    for at in (0..size).step_by(23) {
        for cuts in [false, true] {
            put_filter(&world, &logs, |it| if cuts { it.truncate(at) } else { it[at] ^= 0x81 });
            assert_eq!(slot.complete(&run, run.all()).row_count(), 1, "{at} {cuts}");
        }
    }
    let other = world.table("logs", &[events(None).slice(0, RARE)], GROUP_ROWS);
    put_filter(&world, &other, |_| {});
    world.runtime.block_on(async {
        let its = world.store.get(&filter_key(&other)).await.unwrap().bytes().await.unwrap();
        world.store.put(&filter_key(&logs), its.into()).await.unwrap();
    });
    assert_eq!(slot.complete(&run, run.all()).row_count(), 1);
}

#[test]
fn a_part_of_a_large_row_group_fetches_only_its_pages_and_checks_them() {
    let world = World::new();
    let rows = logs(&Shape { rows: 150_000, width: 250, ..Shape::default() });
    // One column has a dictionary throughout, and one only in its first pages.
    let data = rows["data"].as_binary::<i32>();
    let coded = (0..data.len()).map(|it| data.value(it * 7919 % 3001));
    let columns = ["block_number", "id", "n", "data"].map(|it| (it, rows[it].clone()));
    let coded = ("coded", Arc::new(BinaryArray::from_iter_values(coded)) as ArrayRef);
    let rows = RecordBatch::try_from_iter(columns.into_iter().chain([coded])).unwrap();
    let [plain, mut filtered] = [(); 2].map(|()| world.table("logs", from_ref(&rows), 1 << 20));
    let input = Input { store: world.store.clone(), file: filtered.files[0].clone() };
    filtered.files[0].origin.chunk_crcs = world.runtime.block_on(async {
        let SourceFile { key, bytes, etag, .. } = &input.file;
        chunk_crcs(&input, &Footer::read(&input.store, key, *bytes, etag).await.unwrap())
            .await
            .unwrap()
    });
    put_filter(&world, &filtered, |_| {});
    let mut slot = world.slot();
    let text =
        "SELECT block_number, id, n, substr(data, 1, 3) AS a, substr(coded, 1, 3) AS b FROM logs";
    let mut runs = [&plain, &filtered].map(|it| slot.submit(text, &[it]));
    let part = |slot: &mut Slot, run: &Run, start, end, by_blocks| {
        let task = slot.start_as(&[run], Span { start, end }, by_blocks);
        slot.follow(&task, |_, _| {}).remove(0)
    };
    for (start, end, by_blocks) in [
        (0, 9, false),
        (3000, 9000, false),
        (70_001, 70_002, false),
        (149_000, 150_000, false),
        (500, 530, true),
    ] {
        let [right, found] = runs.each_ref().map(|it| part(&mut slot, it, start, end, by_blocks));
        assert!(found.row_count() > 0 && world.rows(&found.results) == world.rows(&right.results));
        assert!(bytes(&found) < plain.files[0].bytes / 4, "{start}: {}", bytes(&found));
    }
    runs[1].inputs[0][0].origin.chunk_crcs[5..].iter_mut().for_each(|it| *it ^= 1);
    let ending = part(&mut slot, &runs[1], 70_001, 70_002, false).ending;
    let Ending::Failed(failure) = ending else { panic!("{ending:?}") };
    assert!(failure.detail.unwrap().contains("fails the checksum"));
}

#[test]
fn the_other_side_of_a_join_is_read_only_if_it_could_give_rows() {
    let world = World::new();
    let (rows, mut slot) = (events(None), world.slot());
    let blocks = rows["block_number"].as_primitive::<arrow::datatypes::UInt32Type>();
    let blocks = blocks.values().iter().dedup().count();
    let [logs, txs] = ["logs", "txs"].map(|it| world.table(it, &[events(None)], GROUP_ROWS));
    put_filter(&world, &logs, |_| {});
    let none = format!("({})", select("address = $A", 8));
    let by = "USING (block_number, id)";
    let on = "ON l.block_number = t.block_number AND l.id = t.id";
    for (text, count) in [
        (format!("SELECT block_number, t.data FROM {none} l JOIN txs t {by}"), 0),
        (format!("SELECT block_number, t.data FROM {none} l LEFT JOIN txs t {by}"), 0),
        (format!("SELECT block_number, t.data FROM txs t LEFT SEMI JOIN {none} l {by}"), 0),
        (
            format!(
                "SELECT block_number, count(t.data) AS c FROM txs t JOIN {none} l {by} GROUP BY 1"
            ),
            0,
        ),
        (format!("SELECT t.block_number, l.data FROM {none} l RIGHT JOIN txs t {on}"), ROWS),
        (format!("SELECT t.block_number, l.data FROM {none} l FULL JOIN txs t {on}"), ROWS),
        (format!("SELECT block_number, id FROM txs t LEFT ANTI JOIN {none} l {by}"), ROWS),
        (format!("SELECT block_number FROM {none} UNION SELECT block_number FROM txs"), blocks),
        (format!("SELECT 1500 AS block_number, count(*) AS c FROM {none}"), 1),
        (format!("SELECT 1500 AS block_number, count(*) AS c FROM {none} GROUP BY ROLLUP (id)"), 1),
    ] {
        let (rows, read) = answer(&world, &mut slot, &text, &[&logs, &txs]);
        assert!(rows.len() == count && (count > 0 || read < 1000), "{text}: {} {read}", rows.len());
    }
}

#[test]
fn a_function_that_found_nothing_last_time_tests_before_it_fetches_the_rest() {
    let world = World::new();
    let mut slot = world.slot();
    let [all, early] =
        [ROWS, RARE].map(|it| world.table("logs", &[events(None).slice(0, it)], ROWS));
    let txs =
        world.table("txs", &[logs(&Shape { rows: ROWS, width: 300, ..Shape::default() })], ROWS);
    let rare = select("substr(input, 5, 20) = $A", 7);
    let text = format!(
        "SELECT block_number, l.data, t.data AS t FROM ({rare}) l JOIN txs t USING (block_number, id)"
    );
    let mut run = slot.submit(&text, &[&all, &txs]);
    let place = run.plan.sources.iter().position(|it| it.id == all.pin.id).unwrap();
    let seen = [&early, &early, &all, &early, &early].map(|table| {
        run.inputs[place].clone_from(&table.files);
        let attempt = slot.complete(&run, run.all());
        (attempt.row_count(), bytes(&attempt) < txs.files[0].bytes)
    });
    assert_eq!(seen, [(0, false), (0, true), (1, false), (0, false), (0, true)]);
}
