//! The files that a team imports: a chain that grows and forks, and a list of tokens.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, Int64Array, RecordBatch};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rebundle_testkit::{Shell, write_parquet};

use super::model::{Row, Rows};

/// Blocks from one that has logs to the next. Files begin and end at multiples of it.
const STRIDE: i64 = 50;
/// Bundles that no reorg reaches, and that are never the last.
pub const FINAL_BUNDLES: i64 = 2;

#[derive(Clone, Default)]
pub struct Imports {
    pub logs: Rows,
    pub tokens: Rows,
    end: i64,
}

impl Imports {
    /// Writes the chain's next blocks into `folder`, and returns the arguments of their import.
    pub fn extend(
        &mut self,
        rng: &mut ChaCha8Rng,
        shell: &Shell,
        folder: &str,
        forks: bool,
    ) -> String {
        let [back, on] = [(); 2].map(|()| STRIDE * rng.random_range(1..19));
        let (blocks, option) = match self.end {
            0 => (0..3000 + on, String::new()),
            end if forks => {
                let from = (end - back).max(FINAL_BUNDLES * 1000 + STRIDE);
                (from..from + on, format!("--from-block {from}"))
            }
            end => (end..end + on, "--append".into()),
        };
        let (rows, fork) = (logs(rng, blocks.clone()), rng.random::<[u8; 24]>());
        let column = |value: fn(&Row) -> Option<i64>| {
            Arc::new(rows.iter().map(value).collect::<Int64Array>()) as ArrayRef
        };
        let hash = |row: &Row| Some([&fork[..], &row.block_number?.to_be_bytes()].concat());
        let columns = [
            ("block_number", column(|row| row.block_number)),
            ("log_index", column(|row| row.log_index)),
            ("token", column(|row| Some(row.token))),
            ("amount", column(|row| Some(row.amount))),
            ("block_hash", Arc::new(rows.iter().map(hash).collect::<BinaryArray>())),
        ];
        let name = format!("{folder}/logs__{:08}_to_{:08}.parquet", blocks.start, blocks.end - 1);
        write_parquet(&shell.path(name), &RecordBatch::try_from_iter(columns).unwrap());
        self.logs.retain(|row| row.block_number < Some(blocks.start));
        self.logs.extend(rows);
        self.end = blocks.end;
        format!("{folder} {option}")
    }

    /// Changes one token, which the list may have lacked, so that most bundles keep their rows.
    pub fn list_tokens(&mut self, rng: &mut ChaCha8Rng, shell: &Shell, name: &str) -> String {
        let one = rng.random_range(0..self.end / 700 + 4);
        for token in if self.tokens.is_empty() { vec![0, 2, 3, 5] } else { vec![one] } {
            self.tokens.retain(|row| row.token != token);
            self.tokens.push(Row { token, amount: rng.random_range(2..1000), ..Row::default() });
        }
        self.tokens.sort_unstable();
        let lines = self.tokens.iter().map(|row| format!("{},{}\n", row.token, row.amount));
        shell.write(&format!("{name}.csv"), format!("token,amount\n{}", String::from_iter(lines)));
        format!("{name}.csv --lookup")
    }
}

/// Token 0 is all over the chain, and each of the others in two or three bundles.
fn logs(rng: &mut ChaCha8Rng, blocks: Range<i64>) -> Rows {
    let places = itertools::iproduct!(blocks.step_by(STRIDE as usize), 0..2);
    let row = |(block, index)| Row {
        block_number: Some(block),
        log_index: Some(index),
        token: if rng.random_bool(0.1) { 0 } else { block / 700 + rng.random_range(1..3) },
        // `swaps` keeps each block's first log, so none of its bundles is empty.
        amount: rng.random_range(1..200_000) * 5 + rng.random_range(1 - index..5),
        extra: None,
    };
    places.map(row).collect()
}
