//! Output as decoders give it, with Corvid's statistics.

use std::sync::Arc;

use arrow::array::*;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

/// A table's share of the source's rows, and its columns besides the block, log index and hash:
/// `t`oken, `p`ool and `h`older addresses; `a`mounts, `s`igned ones and `l`egs that are half zero,
/// as words; the `d`ouble of the last word; `i`ntegers and `b`ooleans. Capitals are hex text, but
/// `N` is an amount in digits, `D` a decimal, `E` one of a few names and `O` an optional address.
pub type Table = (f64, &'static str);

pub const DOZEN: [Table; 12] = [
    (0.45, "thhad"),
    (0.45, "ithhabb"),
    (0.44, "thhad"),
    (0.05, "phhsdsdadadi"),
    (0.05, "thhldb"),
    (0.05, "pthiiadadad"),
    (0.05, "phhldldldld"),
    (0.05, "phadad"),
    (0.05, "tpttadad"),
    (0.05, "thhhadad"),
    (0.05, "ptthadadhb"),
    (0.05, "pahtabadad"),
];

pub const TEXT: [Table; 6] = [
    (0.45, "THHN"),
    (0.45, "THHDb"),
    (0.15, "EPHONN"),
    (0.05, "THHNb"),
    (0.05, "PHHDDi"),
    (0.05, "PHOAN"),
];

pub const BUNDLE_ROWS: usize = 300_000;
/// Source rows for each batch of every table.
const STEP_ROWS: usize = 8192;

/// The batches of one bundle.
pub fn batches((share, columns): Table, seed: u64) -> Vec<RecordBatch> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let (mut blocks, mut indices, mut hashes, mut hash) = (vec![], vec![], vec![], [0_u8; 32]);
    for row in 0..BUNDLE_ROWS as u32 {
        if rng.random_bool(0.3) {
            hash = rng.random();
        }
        if rng.random_bool(share) {
            blocks.push(row / 300);
            indices.push(row % 300);
            hashes.push(hash);
        }
    }
    let rows = blocks.len();
    let hashes: ArrayRef = match columns.starts_with(char::is_uppercase) {
        true => hex(&fixed(hashes)),
        false => Arc::new(BinaryArray::from_iter_values(hashes)),
    };
    let mut all = vec![
        Arc::new(UInt32Array::from(blocks)),
        Arc::new(UInt32Array::from(indices)) as _,
        hashes,
    ];
    for kind in columns.chars() {
        all.push(column(kind, rows, &all[all.len() - 1], rng));
    }
    let names = ["block".to_owned()].into_iter().chain((1..).map(|at| format!("c{at}")));
    let batch = RecordBatch::try_from_iter(names.zip(all)).unwrap();
    let steps = BUNDLE_ROWS / STEP_ROWS;
    let start = |step| rows * step / steps;
    (0..steps).map(|step| batch.slice(start(step), start(step + 1) - start(step))).collect()
}

fn column(kind: char, rows: usize, last: &ArrayRef, rng: &mut ChaCha8Rng) -> ArrayRef {
    let mut addresses = |count, skew| fixed((0..rows).map(|_| address(count, skew, rng)).collect());
    match kind {
        't' => addresses(50_000.0, 0.2),
        'p' => addresses(3000.0, 0.1),
        'h' => addresses(2e6, 0.05),
        'T' | 'P' | 'H' | 'A' => hex(&column(kind.to_ascii_lowercase(), rows, last, rng)),
        'O' => {
            let is_null = (0..rows).map(|_| rng.random_bool(0.3)).collect();
            arrow::compute::nullif(&column('H', rows, last, rng), &is_null).unwrap()
        }
        'a' | 's' | 'l' => {
            let word = |_| {
                let value = match (kind, amount(rng), rng.random()) {
                    ('s', size, true) => -size,
                    ('l', _, true) => 0,
                    (_, size, _) => size,
                };
                arrow::datatypes::i256::from_i128(value).to_be_bytes()
            };
            fixed((0..rows).map(word).collect())
        }
        'd' => {
            let low = |word: &[u8]| i128::from_be_bytes(*word.last_chunk().unwrap()) as f64;
            let words = last.as_fixed_size_binary().iter().flatten();
            Arc::new(Float64Array::from_iter_values(words.map(low)))
        }
        'N' => {
            Arc::new(StringViewArray::from_iter_values((0..rows).map(|_| amount(rng).to_string())))
        }
        'D' => {
            let amounts = Decimal128Array::from_iter_values((0..rows).map(|_| amount(rng)));
            Arc::new(amounts.with_precision_and_scale(38, 18).unwrap())
        }
        'E' => {
            let names = (0..rows).map(|_| ["swap", "mint", "burn"].choose(rng).unwrap());
            Arc::new(StringViewArray::from_iter_values(names))
        }
        'i' => Arc::new(Int32Array::from_iter_values((0..rows).map(|_| rng.random_range(0..300)))),
        'b' => Arc::new((0..rows).map(|_| rng.random_bool(0.05)).collect::<BooleanArray>()),
        _ => unreachable!("no column is `{kind}`"),
    }
}

fn fixed<const WIDTH: usize>(values: Vec<[u8; WIDTH]>) -> ArrayRef {
    Arc::new(FixedSizeBinaryArray::new(WIDTH as i32, values.into_flattened().into(), None))
}

fn hex(values: &ArrayRef) -> ArrayRef {
    let text = values.as_fixed_size_binary().iter().flatten().map(const_hex::encode_prefixed);
    cast(&StringArray::from_iter_values(text), &DataType::Utf8View).unwrap()
}

/// Zipf's law, with an exponent of one plus `skew`.
fn address(count: f64, skew: f64, rng: &mut ChaCha8Rng) -> [u8; 20] {
    let rank = (1.0 - rng.random::<f64>() * (1.0 - count.powf(-skew))).powf(-1.0 / skew);
    ChaCha8Rng::seed_from_u64(rank as u64).random()
}

/// A fifth are round.
fn amount(rng: &mut ChaCha8Rng) -> i128 {
    if rng.random_bool(0.2) {
        return [1, 2, 5, 10].choose(rng).unwrap() * 10_i128.pow(rng.random_range(6..19));
    }
    let bytes: u32 = (0..3).map(|_| rng.random_range(0..5)).sum();
    (rng.random::<u128>() >> (120 - 8 * bytes)) as i128
}
