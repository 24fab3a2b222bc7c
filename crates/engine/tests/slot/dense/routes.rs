//! However a query words its conditions, and wherever it puts them, its route has the same tests.

use std::sync::Arc;

use alloy_primitives::hex::encode;
use alloy_primitives::keccak256;
use arrow::array::{ArrayRef, BinaryArray, Int64Array, RecordBatch, StringArray};
use itertools::Itertools;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::{Slot, Table, World};

const ROWS: i64 = 1500;
const DECODED: &str = "SELECT *, decode_event('Moved(address indexed src, address indexed dst, \
                       uint256 amount, bool done)', topic0, topic1, topic2, topic3, data) AS e FROM LOGS";

/// Each row has wordings of one meaning. `@1` is a contract, and `#1` an account.
const OF_THE_EVENT: [&[&str]; 6] = [
    &["e IS NOT NULL", "NOT (e IS NULL)", "(e IS NULL) IS FALSE"],
    &[
        "e.src = #1",
        "#1 = e.src",
        "e.src IN (#1)",
        "e IS NOT NULL AND e.src = #1",
        "(e.src = #1) IS TRUE",
    ],
    &["e.dst IN (#1, #2)", "(e.dst = #2 OR e.dst = #1)", "NOT (e.dst <> #1 AND e.dst <> #2)"],
    &["NOT e.done", "e.done = false", "e.done <> true", "e.done IS FALSE"],
    &["uint256_to_double(e.amount) > 2", "2 < uint256_to_double(e.amount)"],
    &["(e.src = #1 OR e.dst = #1)", "(e.dst = #1 OR e.src = #1) AND e IS NOT NULL"],
];
const OF_COLUMNS: [&[&str]; 5] = [
    &[
        "address IN (@1, @2, @3, @4)",
        "address IN (@4, @3, @2, @1, @1)",
        "(address IN (@1, @2) OR address = @4 OR @3 = address)",
    ],
    &["address <> @2 AND address <> @5", "address NOT IN (@5, @2)", "NOT (address IN (@2, @5))"],
    &["n BETWEEN 1 AND 7", "n <= 7 AND 1 <= n", "NOT (n < 1 OR n > 7)"],
    &["note IS NULL", "NOT (note IS NOT NULL)"],
    &["kind LIKE 'a%'", "starts_with(kind, 'a')"],
];
/// `?` is the condition. All give the same rows.
const SHAPES: [&str; 7] = [
    "SELECT block_number, id, e.dst AS dst FROM (DECODED) WHERE ?",
    "WITH a AS (DECODED), b AS (SELECT *, id + 1 AS next FROM a) \
     SELECT block_number, next - 1 AS id, e.dst AS dst FROM b WHERE ?",
    "SELECT block_number, id, e.dst AS dst FROM (DECODED UNION ALL DECODED) WHERE ? GROUP BY 1, 2, 3",
    "SELECT l.block_number, id, e.dst AS dst FROM (DECODED) l JOIN blocks b USING (block_number) WHERE ?",
    "SELECT l.block_number, id, e.dst AS dst FROM blocks b JOIN (DECODED) l \
     ON l.block_number = b.block_number AND ?",
    "SELECT block_number, id, e.dst AS dst FROM (DECODED) \
     WHERE ? AND block_number <= (SELECT max(block_number) FROM blocks)",
    "SELECT block_number, max(id) OVER (PARTITION BY block_number, id) AS id, e.dst AS dst \
     FROM (DECODED) WHERE ?",
];

fn tables(world: &World, is_text: bool, random: &mut ChaCha8Rng) -> [Table; 2] {
    let word = |n: u8, bytes: usize| [vec![0; 32 - bytes], vec![n; bytes]].concat();
    let mut log = || {
        let mut small = |end: u8| random.random_range(0..end);
        let topic0 =
            keccak256(["Moved(address,address,uint256,bool)", "Other()"][small(5) as usize / 4]);
        let mut log = [
            Some(topic0.to_vec()),
            Some(word(small(3), 20)),
            Some(word(small(3), 20)),
            (small(5) == 0).then(|| word(1, 1)),
            Some([word(small(9), 1), word(small(5) / 2, 1)].concat()),
            Some(vec![1 + small(6); 20]),
        ];
        if small(8) == 0 {
            log[small(6) as usize] =
                [None, Some(Vec::new()), Some(vec![1; 20])][small(3) as usize].clone();
        }
        log
    };
    let rows = (0..ROWS).map(|_| log()).collect_vec();
    let mut spell = |bytes: &Vec<u8>| match random.random_range(0..30) {
        0 => encode(bytes),
        1 => format!("0X{}", encode(bytes).to_uppercase()),
        2 => format!("0x{}g", encode(bytes)),
        _ => format!("0x{}", encode(bytes)),
    };
    let bytes = [0, 1, 2, 3, 4, 5].map(|at| -> ArrayRef {
        let values = rows.iter().map(|row| row[at].as_ref());
        match is_text {
            true => Arc::new(StringArray::from_iter(values.map(|it| it.map(&mut spell)))),
            false => Arc::new(BinaryArray::from_iter(values)),
        }
    });
    let numbers =
        |of: fn(i64) -> Option<i64>| Arc::new(Int64Array::from_iter((0..ROWS).map(of))) as _;
    let texts = |all: [Option<&'static str>; 3]| {
        Arc::new(StringArray::from_iter(all.into_iter().cycle().take(ROWS as usize))) as _
    };
    let others: [(_, ArrayRef); 5] = [
        ("block_number", numbers(|row| Some(1000 + row / 5))),
        ("id", numbers(Some)),
        ("n", numbers(|row| (row % 13 > 0).then_some(row % 11))),
        ("note", texts([None, Some("x"), None])),
        ("kind", texts([Some("ab"), None, Some("a")])),
    ];
    let names = ["topic0", "topic1", "topic2", "topic3", "data", "address"];
    let logs = RecordBatch::try_from_iter(names.into_iter().zip(bytes).chain(others)).unwrap();
    let blocks: ArrayRef = Arc::new(Int64Array::from_iter_values(1000..1000 + ROWS / 5));
    let blocks = RecordBatch::try_from_iter([("block_number", blocks)]).unwrap();
    [world.table("logs", &[logs], 600), world.table("blocks", &[blocks], 600)]
}

fn written_out(text: &str, is_text: bool) -> String {
    let quote = if is_text { "'" } else { "" };
    (1..=5).fold(text.replace("DECODED", DECODED), |text, n| {
        let address = format!("0x{}", encode([n; 20]));
        text.replace(&format!("@{n}"), &format!("{quote}{address}{quote}"))
            .replace(&format!("#{n}"), &address)
    })
}

/// The tests of each route through `logs`, as a dry run shows them.
fn tests(slot: &mut Slot, text: &str, tables: &[Table]) -> Vec<Vec<String>> {
    let checked = slot.check(text, &tables.iter().collect_vec(), None, 0);
    let explain = checked.unwrap_or_else(|problem| panic!("{text}: {problem}")).0.explain;
    let of_route = |route: &str| {
        let tests = route.lines().skip(1).map_while(|line| line.strip_prefix("  where "));
        tests.map(String::from).collect()
    };
    explain.split("\nRoute: logs").skip(1).map(of_route).collect()
}

fn rows(world: &World, slot: &mut Slot, text: &str, tables: &[Table]) -> Vec<String> {
    let run = slot.submit(text, &tables.iter().collect_vec());
    world.rows(&slot.complete(&run, run.all()).results).into_iter().sorted().collect()
}

/// Nothing is pushed below a limit.
fn unrouted(text: &str) -> String {
    text.replace("LOGS", "(SELECT * FROM logs LIMIT 1000000)")
}

#[test]
fn equal_meanings_take_equal_routes_and_lose_no_row() {
    let world = World::new();
    let mut slot = world.slot();
    for seed in 0..16 {
        let (random, is_text) = (&mut ChaCha8Rng::seed_from_u64(seed), seed % 2 == 1);
        let tables = tables(&world, is_text, random);
        let mut meanings = OF_COLUMNS.sample(random, seed as usize % 3).collect_vec();
        meanings.push(&OF_THE_EVENT[seed as usize / 2 % OF_THE_EVENT.len()]);
        let texts = SHAPES.map(|shape| {
            meanings.shuffle(random);
            let condition = meanings.iter().map(|it| it.choose(random).unwrap()).join(" AND ");
            written_out(&shape.replace('?', &condition), is_text)
        });
        let expected = rows(&world, &mut slot, &unrouted(&texts[0]), &tables);
        assert!(!expected.is_empty(), "{}", texts[0]);
        let texts = texts.map(|text| text.replace("LOGS", "logs"));
        let first = tests(&mut slot, &texts[0], &tables);
        assert!(first[0].iter().any(|test| test.contains("topic0")), "{first:?}");
        for text in &texts {
            assert_eq!(tests(&mut slot, text, &tables), first, "{text}\n{}", texts[0]);
            assert!(rows(&world, &mut slot, text, &tables) == expected, "{text}");
        }
    }
}

#[test]
fn a_route_asks_for_the_event_exactly_where_other_rows_cannot_count() {
    let world = World::new();
    let mut slot = world.slot();
    let joined = |kind: &str, on: &str| {
        format!(
            "SELECT coalesce(l.block_number, b.block_number) AS block_number, id FROM (DECODED) l \
             {kind} JOIN blocks b ON l.block_number = b.block_number AND {on}"
        )
    };
    let filtered = |condition| format!("SELECT block_number, id FROM (DECODED) WHERE {condition}");
    let on_amount = "CAST(uint256_to_decimal(e.amount) AS BIGINT) = b.block_number % 9";
    let listed = |word| {
        format!(
            "SELECT block_number, id FROM (DECODED) \
             WHERE uint256_to_double(e.amount) {word} (SELECT block_number - 998 FROM blocks)"
        )
    };
    let cases = [
        (filtered("e.amount * 2 > 4"), true),
        (filtered("CASE WHEN e.done THEN n > 3 ELSE false END"), true),
        (filtered("coalesce(e.done, true)"), false),
        (filtered("e.done IS NOT TRUE"), false),
        (filtered("e.done OR n = 1"), false),
        (filtered("e.src IS DISTINCT FROM #1"), false),
        (joined("", on_amount), true),
        (joined("", "uint256_to_double(e.amount) < b.block_number % 9"), true),
        (joined("", "true") + " WHERE e.amount * 2 > 4", true),
        (joined("RIGHT", on_amount), true),
        (joined("LEFT", on_amount), false),
        (joined("FULL", on_amount), false),
        (joined("RIGHT", "true") + " WHERE e.done IS NULL", false),
        (listed("IN"), true),
        (listed("NOT IN"), false),
    ];
    for is_text in [false, true] {
        let tables = tables(&world, is_text, &mut ChaCha8Rng::seed_from_u64(1));
        for (text, asks) in &cases {
            let text = written_out(text, is_text);
            let routed = text.replace("LOGS", "logs");
            let tests = tests(&mut slot, &routed, &tables).concat();
            assert_eq!(tests.iter().any(|it| it.contains("topic0")), *asks, "{text}: {tests:?}");
            let expected = rows(&world, &mut slot, &unrouted(&text), &tables);
            assert!(rows(&world, &mut slot, &routed, &tables) == expected, "{text}");
        }
    }
}

#[test]
fn a_condition_that_can_fail_is_not_tested_in_the_scan() {
    let world = World::new();
    let mut slot = world.slot();
    let tables = tables(&world, false, &mut ChaCha8Rng::seed_from_u64(1));
    let text = "SELECT block_number, id FROM logs WHERE id % 11 > 0 AND 10 / n > 2 AND kind = 'a'";
    assert_eq!(tests(&mut slot, text, &tables), [[r#"kind = Utf8View("a")"#]]);
    assert!(!rows(&world, &mut slot, text, &tables).is_empty());
}
