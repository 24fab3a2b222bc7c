//! The routed, dense path gives the rows that DataFusion's operators give on views.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, Int64Array, RecordBatch, StringArray};
use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_model::plan::Splitting;
use rebundle_model::worker_link::Ending;

use crate::harness::World;

const ROWS: usize = 3000;
const TYPES: [&str; 9] =
    ["address", "uint256", "int256", "uint160", "int24", "uint48", "bool", "bytes32", "bytes4"];
/// `_` stands for a decoding, `@` for another, and `LOGS` for the source.
const QUERIES: [&str; 18] = [
    "SELECT block_number, address, e.a AS a, e.b AS b, e.c AS c, e.d AS d \
     FROM (SELECT *, _ AS e FROM LOGS) WHERE e IS NOT NULL",
    "SELECT block_number, topic0, data, e.a AS a, e.c AS c FROM (SELECT *, _ AS e FROM LOGS)",
    "SELECT block_number, e.b AS b, hex(e.v) AS h, uint256_to_text(e.v) AS t, int256_to_double(e.v) AS f, \
     try_uint256_to_decimal(e.v, 18) AS x FROM (SELECT *, _ AS e FROM LOGS) WHERE e IS NOT NULL",
    "SELECT block_number, e.a AS a, e.v AS v FROM (SELECT *, _ AS e FROM LOGS) \
     WHERE e IS NOT NULL AND e.v > 3 AND uint256_to_double(e.v) < 1e40 AND e.a IS NOT NULL",
    "SELECT block_number, e FROM (SELECT *, _ AS e FROM LOGS) WHERE e IS NOT NULL",
    "SELECT block_number, hex(address) AS a, e.v AS v FROM (SELECT *, _ AS e FROM LOGS) \
     WHERE e IS NOT NULL AND address IN (CONTRACT1, CONTRACT2) AND hex(address) <> hex(CONTRACT1)",
    "SELECT block_number, CASE WHEN e IS NOT NULL THEN e.v ELSE f.v END AS v, length(hex(data)) AS n \
     FROM (SELECT *, _ AS e, @ AS f FROM LOGS) WHERE e IS NOT NULL OR f IS NOT NULL",
    "SELECT block_number, 1 AS n, e.v AS v FROM (SELECT *, _ AS e FROM LOGS) WHERE e IS NOT NULL UNION ALL \
     SELECT block_number, 2, f.v FROM (SELECT *, @ AS f FROM LOGS) WHERE f IS NOT NULL AND block_number % 3 > 0",
    "SELECT block_number, f.v AS v, e IS NULL AS other FROM (SELECT *, _ AS e, @ AS f FROM LOGS) WHERE f IS NOT NULL",
    "SELECT block_number, topic3 IS NULL AS short, hex(topic1) AS t FROM LOGS WHERE topic1 = topic2",
    "SELECT block_number, e.a = e.a AS same, e.v <> f.v AS other, address IN (CONTRACT1, CONTRACT2) AS known, \
     address NOT IN (CONTRACT1, NULL) AS never, CONTRACT2 <> address AS rest, topic1 = topic3 AS t \
     FROM (SELECT *, _ AS e, @ AS f FROM LOGS)",
    "SELECT block_number, e.a AS a, hex(e.v) AS h, hex(e.v) AS again FROM (SELECT *, _ AS e FROM LOGS) \
     WHERE uint256_to_double(e.v) > 1e9 OR NOT e.v IN (1, 2)",
    "SELECT block_number, e.v AS v, f.v AS w FROM (SELECT *, _ AS e, @ AS f FROM LOGS) \
     WHERE e.v > 3 OR f.v > 3 OR block_number % 50 = 0",
    "SELECT block_number, e.v AS v FROM (SELECT *, _ AS e FROM LOGS) WHERE NOT (e.v > 3 AND block_number % 2 = 0) \
     AND (e.v < 9) IS NOT TRUE AND coalesce(uint256_to_double(e.v), 1) > 0 AND concat(hex(e.v), '') <> 'x'",
    "SELECT block_number, CASE WHEN n > 0 THEN 60 / n END AS a, CASE WHEN n > 1 THEN 60 / n END AS b, n + n AS c \
     FROM (SELECT block_number, block_number % 4 AS n FROM LOGS)",
    "SELECT block_number, address, topic1 FROM LOGS WHERE address NOT IN (CONTRACT1, CONTRACT2) AND topic1 IS NOT NULL",
    "SELECT block_number, t, length(t) AS n FROM (SELECT *, upper(hex(e.v)) AS t FROM (SELECT *, _ AS e FROM LOGS)) \
     WHERE t LIKE '0X00%' AND t > '0X0'",
    "SELECT block_number, uint256_to_decimal(e.v, 18) AS x FROM (SELECT *, _ AS e FROM LOGS) \
     WHERE e IS NOT NULL AND uint256_to_double(e.v) < 1e37",
];

struct Event {
    signature: String,
    topic0: Vec<u8>,
    /// The types of `a`, `b`, `c` and `v`. The first so many are indexed. `d` is last, in the data.
    types: [&'static str; 4],
    indexed: usize,
    is_dynamic: bool,
}

impl Event {
    fn new(random: &mut ChaCha8Rng) -> Self {
        let types =
            [0, 1, 2, 3].map(|at| if at < 3 { *TYPES.choose(random).unwrap() } else { "uint256" });
        let (indexed, is_dynamic) = (random.random_range(0..=3), random.random_bool(0.3));
        let all = || types.into_iter().chain([if is_dynamic { "bytes" } else { "uint8" }]);
        let argument = |((ty, name), at): ((&str, char), usize)| {
            format!("{ty}{} {name}", if at < indexed { " indexed" } else { "" })
        };
        // Events of one name and different types must not be taken for each other.
        let signature =
            format!("E({})", all().zip("abcvd".chars()).zip(0..).map(argument).join(", "));
        let topic0 = alloy_primitives::keccak256(format!("E({})", all().join(","))).to_vec();
        Self { signature, topic0, types, indexed, is_dynamic }
    }

    /// Four topics and the data. One log in five is spoilt in some way.
    fn log(&self, random: &mut ChaCha8Rng) -> [Option<Vec<u8>>; 5] {
        let number = |n: u8| [vec![0; 31], vec![n]].concat();
        let mut word = |ty: &str| {
            let most = match ty {
                "bool" => return number(random.random_range(0..2)),
                "bytes4" => return [random.random::<[u8; 4]>().to_vec(), vec![0; 28]].concat(),
                "int24" => 2,
                "uint48" => 6,
                "address" | "uint160" => 20,
                _ => 32,
            };
            let (mut word, length) = (random.random::<[u8; 32]>(), random.random_range(0..=most));
            word[..32 - length].fill(if ty.starts_with("int") && random.random() {
                0xff
            } else {
                0
            });
            word.to_vec()
        };
        let words = self.types.map(&mut word);
        let mut log = [Some(self.topic0.clone()), None, None, None, None];
        (0..self.indexed).for_each(|at| log[at + 1] = Some(words[at].clone()));
        let mut data = words[self.indexed..].concat();
        data.extend(match self.is_dynamic {
            true => [number(data.len() as u8 + 32), number(random.random_range(0..=32)), number(9)]
                .concat(),
            false => number(random.random()),
        });
        log[4] = Some(data);
        if random.random_bool(0.2) {
            let part = &mut log[random.random_range(0..5)];
            let length = part.as_ref().map_or(32, Vec::len);
            let length = *[0, 1, 12, 31, 33, length, length + 32].choose(random).unwrap();
            *part = random.random_bool(0.8).then(|| (0..length).map(|_| random.random()).collect());
        }
        log
    }
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn logs(events: &[Event], is_text: bool, random: &mut ChaCha8Rng) -> RecordBatch {
    let rows = (0..ROWS).map(|_| events.choose(random).unwrap().log(random)).collect_vec();
    let addresses = (0..ROWS).map(|_| Some(vec![random.random_range(1..5); 20])).collect_vec();
    let parts = (0..5).map(|at| rows.iter().map(|row| row[at].clone()).collect_vec());
    let mut spell = |bytes: Vec<u8>| match random.random_range(0..40) {
        0 => hex(&bytes),
        1 => format!("0X{}", hex(&bytes).to_uppercase()),
        2 => format!("0x{}g", hex(&bytes)),
        _ => format!("0x{}", hex(&bytes)),
    };
    let columns = parts.chain([addresses]).map(|values| -> ArrayRef {
        match is_text {
            true => {
                Arc::new(StringArray::from_iter(values.into_iter().map(|it| it.map(&mut spell))))
            }
            false => Arc::new(BinaryArray::from_iter(values)),
        }
    });
    let blocks = Int64Array::from_iter_values((0..ROWS as i64).map(|row| 1000 + row / 3));
    let names = ["topic0", "topic1", "topic2", "topic3", "data", "address", "block_number"];
    RecordBatch::try_from_iter(names.into_iter().zip(columns.chain([Arc::new(blocks) as _])))
        .unwrap()
}

#[test]
fn routed_functions_alone_and_together_equal_the_general_path() {
    let world = World::new();
    let mut slot = world.slot();
    for seed in 0..12 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let events = (0..3).map(|_| Event::new(random)).collect_vec();
        let is_text = seed % 3 == 2;
        let logs = world.table("logs", &[logs(&events, is_text, random)], 1100);
        let texts = QUERIES.map(|query| {
            let mut decode = || {
                let signature = &events.choose(random).unwrap().signature;
                format!("decode_event('{signature}', topic0, topic1, topic2, topic3, data)")
            };
            let quote = if is_text { "'" } else { "" };
            let contract = |n: u8| format!("{quote}0x{}{quote}", hex(&[n; 20]));
            (query.replace(" _ ", &format!(" {} ", decode())).replace('@', &decode()))
                .replace("CONTRACT1", &contract(1))
                .replace("CONTRACT2", &contract(2))
        });
        let runs =
            texts.each_ref().map(|text| slot.submit(&text.replace("LOGS", "logs"), &[&logs]));
        let task = slot.start(&runs.each_ref(), runs[0].all());
        let shared = slot.follow(&task, |_, _| {});

        for (at, text) in texts.iter().enumerate() {
            // No filter is pushed below a limit, and the plan is then not row-wise.
            let general = text.replace("LOGS", "(SELECT * FROM logs LIMIT 1000000)");
            let general = slot.submit(&general, &[&logs]);
            let splittings = (runs[at].plan.splitting, general.plan.splitting);
            assert_eq!(splittings, (Splitting::Rows, Splitting::Never));
            let expected = world.rows(&slot.complete(&general, general.all()).results);
            assert!(!expected.is_empty() || at == 9, "seed {seed}: {text}");
            for attempt in [&shared[at], &slot.complete(&runs[at], runs[at].all())] {
                assert_eq!(attempt.ending, Ending::Finished, "seed {seed}: {text}");
                let rows = world.rows(&attempt.results);
                assert!(rows.iter().sorted().eq(expected.iter().sorted()), "seed {seed}: {text}");
            }
        }
    }
}

/// As [`QUERIES`], but the decoding passes through operators.
const ON_OPERATORS: [&str; 7] = [
    "SELECT block_number, e.a AS a, hex(e.v) AS v, e.d AS d FROM (SELECT *, rank() OVER (PARTITION BY \
     block_number, hex(e.v) ORDER BY hex(address)) AS r FROM (SELECT *, _ AS e FROM LOGS) WHERE e IS NOT NULL) WHERE r = 1",
    "SELECT block_number, e, e.b AS b, count(e.c) OVER (PARTITION BY block_number) AS n \
     FROM (SELECT *, _ AS e FROM LOGS)",
    "SELECT l.block_number, l.e.a AS a, r.e.b AS b, r.e IS NULL AS alone FROM (SELECT *, _ AS e FROM LOGS) l \
     LEFT JOIN (SELECT *, @ AS e FROM LOGS) r ON l.block_number = r.block_number AND hex(l.e.v) = hex(r.e.v)",
    "SELECT block_number, l.e.a AS a FROM (SELECT *, _ AS e FROM LOGS) l WHERE EXISTS (SELECT 1 FROM \
     (SELECT *, @ AS e FROM LOGS) r WHERE r.block_number = l.block_number AND r.e.d IS NOT NULL)",
    "SELECT block_number, i, e.c AS c, hex(e.v) AS v FROM (SELECT block_number, e, unnest(range(block_number % 3)) AS i \
     FROM (SELECT *, _ AS e FROM LOGS) WHERE e IS NOT NULL) WHERE i > 0 OR e.a IS NULL",
    "SELECT block_number, hex(e.v) AS v, count(e.a) AS n, max(hex(address)) AS a \
     FROM (SELECT *, _ AS e FROM LOGS) WHERE address IN (CONTRACT1, CONTRACT2) GROUP BY 1, 2",
    "SELECT block_number, e.a AS a, e.d AS d FROM (SELECT * FROM (SELECT *, _ AS e FROM LOGS) \
     WHERE e IS NOT NULL ORDER BY block_number, hex(e.v), hex(topic1), hex(topic2), hex(topic3), hex(data) LIMIT 100)",
];

#[test]
fn routes_and_fields_under_operators_equal_the_general_path() {
    let world = World::new();
    let mut slot = world.slot();
    for seed in 0..6 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let events = (0..3).map(|_| Event::new(random)).collect_vec();
        let quote = if seed % 3 == 2 { "'" } else { "" };
        let logs = world.table("logs", &[logs(&events, seed % 3 == 2, random)], 1100);
        for query in ON_OPERATORS {
            let [one, other] = [(); 2].map(|()| &events.choose(random).unwrap().signature);
            let mut rows = |source: &str, around: &str| {
                let decode = |signature| {
                    let call = format!(
                        "decode_event('{signature}', topic0, topic1, topic2, topic3, data)"
                    );
                    around.replace('?', &call)
                };
                let contract = |n: u8| format!("{quote}0x{}{quote}", hex(&[n; 20]));
                let text = (query.replace(" _ ", &format!(" {} ", decode(one))))
                    .replace('@', &decode(other))
                    .replace("CONTRACT1", &contract(1))
                    .replace("CONTRACT2", &contract(2));
                let run = slot.submit(&text.replace("LOGS", source), &[&logs]);
                world
                    .rows(&slot.complete(&run, run.all()).results)
                    .into_iter()
                    .sorted()
                    .collect_vec()
            };
            // No filter passes a limit, and no field is read from inside a `CASE`.
            let general = "(SELECT * FROM logs LIMIT 1000000)";
            let expected = rows(general, "CASE WHEN block_number > 0 THEN ? END");
            assert!(!expected.is_empty() && rows("logs", "?") == expected, "seed {seed}: {query}");
        }
    }
}
