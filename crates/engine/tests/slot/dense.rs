//! The routed, dense path gives the rows that DataFusion's operators give on views.

mod routes;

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
const QUERIES: [&str; 13] = [
    "SELECT block_number, address, e.a AS a, e.b AS b, e.c AS c, e.d AS d \
     FROM (SELECT *, _ AS e FROM LOGS) WHERE e IS NOT NULL",
    "SELECT block_number, topic0, data, e.a AS a, e.c AS c FROM (SELECT *, _ AS e FROM LOGS)",
    "SELECT block_number, e.b AS b, hex(e.v) AS h, uint256_to_text(e.v) AS t, int256_to_double(e.v) AS f, \
     uint256_to_decimal(e.v, 18) AS x FROM (SELECT *, _ AS e FROM LOGS) WHERE e IS NOT NULL",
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
    "SELECT block_number, hex(address) AS a, e.v AS v FROM (SELECT *, _ AS e FROM LOGS) \
     WHERE e IS NOT NULL AND hex(address) IN ('HEX1', 'HEX2')",
    "SELECT block_number, CASE WHEN address = CONTRACT1 THEN 'one' WHEN e.v > 3 THEN 'a text of many bytes' END AS k, \
     CASE WHEN topic1 = topic2 THEN e.v WHEN block_number > 1500 THEN f.v ELSE e.v END AS v, \
     CASE WHEN e.v = f.v THEN NULL WHEN topic3 IS NULL THEN block_number ELSE -1 END AS n \
     FROM (SELECT *, _ AS e, @ AS f FROM LOGS)",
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
                .replace("HEX1", &format!("0x{}", hex(&[1; 20])))
                .replace("HEX2", &format!("0x{}", hex(&[2; 20])))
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
