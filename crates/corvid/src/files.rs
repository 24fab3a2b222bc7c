//! Writes a chain as cryo would: one Parquet file per table and bundle. A bundle is streamed, so
//! memory is bounded by one row group per thread.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use alloy_primitives::{U256, hex};
use anyhow::{Context, Result};
use arrow::array::{
    ArrayRef, BinaryArray, BooleanArray, Float64Array, RecordBatch, StringArray, UInt32Array,
    UInt64Array,
};
use itertools::Itertools;
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::WriterProperties;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use rebundle_model::{BUNDLE_BLOCKS, Problem};

use crate::chain::{Bundle, Chain};
use crate::draw::{Draw, Rng, Stream, address, rng};
use crate::events::Kind;
use crate::logs::{Log, Source};

const BATCH_ROWS: usize = 8192;
const CHAIN_ID: u64 = 0xC0_271D;
const GENESIS_TIME: u32 = 1_600_000_000;
const TRANSFER_SELECTOR: [u8; 4] = hex!("a9059cbb");

/// What the logs came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    pub bundles: u64,
    pub rows: u64,
    pub bytes: u64,
}

impl Chain {
    /// Writes `dir/logs`, and the other tables that were asked for, on every core. An earlier
    /// chain there is replaced whole, or else refused.
    pub fn write(&self, dir: impl AsRef<Path>) -> Result<Summary> {
        self.check()?;
        let writer = Writer { chain: self, source: Source::new(self.seed), dir: dir.as_ref() };
        let plan = self.plan();
        self.refuse_leftovers(dir.as_ref(), &plan)?;
        let sizes = plan.iter().par_bridge().map(|bundle| writer.bundle(*bundle));
        let bytes = sizes.sum::<Result<u64>>()?;
        Ok(Summary { bundles: self.bundles, rows: plan.iter().map(|b| b.rows).sum(), bytes })
    }

    /// A file that this chain would not overwrite would be imported along with it.
    fn refuse_leftovers(&self, dir: &Path, plan: &[Bundle]) -> Result<(), Problem> {
        let tables = [("logs", true), ("transactions", self.transactions), ("blocks", self.blocks)];
        for (table, is_written) in tables {
            let ours: HashSet<OsString> = (plan.iter().filter(|_| is_written))
                .map(|bundle| file_name(table, *bundle).into())
                .collect();
            // A folder that cannot be read cannot be written either, which is reported then.
            let present = fs::read_dir(dir.join(table)).into_iter().flatten().flatten();
            let leftovers = (present.map(|entry| entry.file_name()))
                .filter(|name| !ours.contains(name) && !name.as_encoded_bytes().starts_with(b"."));
            if let Some(name) = leftovers.min() {
                let path = dir.join(table).join(name);
                return Err(Problem::invalid(format!(
                    "{} is not part of this chain",
                    path.display()
                ))
                .hint("name a new folder, so that an import does not mix two chains"));
            }
        }
        Ok(())
    }
}

fn file_name(table: &str, bundle: Bundle) -> String {
    format!("corvid__{table}__{:08}_to_{:08}.parquet", bundle.first_block, last_block(bundle))
}

fn last_block(bundle: Bundle) -> u64 {
    bundle.first_block + BUNDLE_BLOCKS - 1
}

struct Writer<'a> {
    chain: &'a Chain,
    source: Source,
    dir: &'a Path,
}

impl Writer<'_> {
    /// Returns the size of the logs' file.
    fn bundle(&self, bundle: Bundle) -> Result<u64> {
        let logs = || self.source.logs(bundle, self.chain.unsorted);
        if self.chain.blocks {
            let blocks = bundle.first_block..bundle.first_block + BUNDLE_BLOCKS;
            self.file("blocks", bundle, blocks, |blocks| self.blocks(blocks))?;
        }
        if self.chain.transactions {
            let firsts = logs().filter(|log| log.opens_transaction);
            self.file("transactions", bundle, firsts, |logs| self.transactions(logs))?;
        }
        self.file("logs", bundle, logs(), |logs| self.logs(logs))
    }

    fn file<T>(
        &self,
        table: &str,
        bundle: Bundle,
        rows: impl Iterator<Item = T>,
        columns: impl Fn(&[T]) -> Vec<(&'static str, ArrayRef)>,
    ) -> Result<u64> {
        let folder = self.dir.join(table);
        let path = folder.join(file_name(table, bundle));
        let batch = |rows: &[T]| {
            let chain_id = ("chain_id", longs(rows, |_| CHAIN_ID));
            let columns = columns(rows).into_iter().chain([chain_id]);
            RecordBatch::try_from_iter_with_nullable(
                columns.map(|(name, array)| (name, array, true)),
            )
        };
        let write = || -> Result<u64> {
            let properties = WriterProperties::builder()
                .set_compression(Compression::ZSTD(ZstdLevel::try_new(3)?))
                .set_max_row_group_row_count(Some(self.chain.row_group_rows))
                .set_data_page_row_count_limit(usize::MAX)
                .build();
            fs::create_dir_all(&folder)?;
            let file = File::create(&path)?;
            let mut writer = ArrowWriter::try_new(&file, batch(&[])?.schema(), Some(properties))?;
            let mut order = rng(self.source.seed, Stream::Order, last_block(bundle));
            for rows in &rows.chunks(BATCH_ROWS) {
                let mut rows: Vec<_> = rows.collect();
                if self.chain.unsorted {
                    rows.shuffle(&mut order);
                }
                writer.write(&batch(&rows)?)?;
            }
            writer.close()?;
            Ok(file.metadata()?.len())
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    fn logs(&self, logs: &[Log]) -> Vec<(&'static str, ArrayRef)> {
        let topic = |index| self.bytes(logs.iter().map(|log| log.words(true).nth(index)));
        let data = |log: &Log| log.words(false).copied().collect::<Vec<_>>().into_flattened();
        vec![
            ("block_number", ints(logs, |log| log.at.block)),
            ("transaction_index", ints(logs, |log| log.at.transaction_index)),
            ("log_index", ints(logs, |log| log.at.log_index)),
            ("transaction_hash", self.bytes(logs.iter().map(|l| Some(l.at.transaction_hash)))),
            ("address", self.bytes(logs.iter().map(|log| Some(address(&log.emitter))))),
            ("topic0", self.bytes(logs.iter().map(|log| Some(log.event.topic0)))),
            ("topic1", topic(0)),
            ("topic2", topic(1)),
            ("topic3", topic(2)),
            ("data", self.bytes(logs.iter().map(|log| Some(data(log))))),
            ("n_data_bytes", ints(logs, |log| 32 * log.words(false).count() as u32)),
        ]
    }

    /// One transaction for each of `logs`, which it emitted first. A transfer was called for.
    fn transactions(&self, logs: &[Log]) -> Vec<(&'static str, ArrayRef)> {
        struct Transaction {
            from: Vec<u8>,
            value: U256,
            input: Vec<u8>,
            gas_used: u64,
            gas_price: u64,
        }
        let transaction = |log: &Log| {
            let mut rng = Rng::from_seed(log.at.transaction_hash);
            let mut draw = |draw| self.source.world.draw(draw, &mut rng);
            let (from, value, selector, arguments) = match log.event.kind {
                Kind::Erc20Transfer => {
                    (log.values[0], [0; 32], TRANSFER_SELECTOR, &log.values[1..])
                }
                _ => {
                    let [a, b, c, d, ..] = log.event.topic0;
                    (draw(Draw::Holder), draw(Draw::Leg), [d, c, b, a], &log.values[..])
                }
            };
            Transaction {
                from: address(&from).into(),
                value: U256::from_be_bytes(value),
                input: [&selector, arguments.as_flattened()].concat(),
                gas_used: rng.random_range(21_000..400_000),
                gas_price: rng.random_range(1_000_000_000..60_000_000_000),
            }
        };
        let rows: Vec<_> = logs.iter().map(transaction).collect();
        let values = || rows.iter().map(|row| row.value);
        vec![
            ("block_number", ints(logs, |log| log.at.block)),
            ("transaction_index", longs(logs, |log| log.at.transaction_index.into())),
            ("transaction_hash", self.bytes(logs.iter().map(|l| Some(l.at.transaction_hash)))),
            ("from_address", self.bytes(rows.iter().map(|row| Some(&row.from)))),
            ("to_address", self.bytes(logs.iter().map(|log| Some(address(&log.emitter))))),
            ("value_binary", self.bytes(values().map(|value| Some(value.to_be_bytes::<32>())))),
            (
                "value_string",
                Arc::new(StringArray::from_iter_values(values().map(|v| v.to_string()))),
            ),
            ("value_f64", Arc::new(Float64Array::from_iter_values(values().map(f64::from)))),
            ("input", self.bytes(rows.iter().map(|row| Some(&row.input)))),
            ("gas_used", longs(&rows, |row| row.gas_used)),
            ("gas_price", longs(&rows, |row| row.gas_price)),
            ("success", Arc::new(BooleanArray::from(vec![true; rows.len()]))),
        ]
    }

    fn blocks(&self, numbers: &[u64]) -> Vec<(&'static str, ArrayRef)> {
        let block = |number: &u64| {
            let mut rng = rng(self.source.seed, Stream::Block, *number);
            let [hash, author] =
                [Draw::Hash, Draw::Pool].map(|d| self.source.world.draw(d, &mut rng));
            (hash, author, rng.random_range(0..30_000_000), rng.random_range(7..40_000_000_000))
        };
        let rows: Vec<_> = numbers.iter().map(block).collect();
        vec![
            ("block_hash", self.bytes(rows.iter().map(|(hash, ..)| Some(hash)))),
            ("author", self.bytes(rows.iter().map(|(_, author, ..)| Some(address(author))))),
            ("block_number", ints(numbers, |number| *number as u32)),
            ("gas_used", longs(&rows, |(_, _, gas_used, _)| *gas_used)),
            (
                "timestamp",
                ints(numbers, |n| GENESIS_TIME.saturating_add((*n as u32).saturating_mul(2))),
            ),
            ("base_fee_per_gas", longs(&rows, |(.., base_fee)| *base_fee)),
        ]
    }

    fn bytes(&self, values: impl Iterator<Item = Option<impl AsRef<[u8]>>>) -> ArrayRef {
        if self.chain.hex {
            Arc::new(values.map(|v| v.map(const_hex::encode_prefixed)).collect::<StringArray>())
        } else {
            Arc::new(values.collect::<BinaryArray>())
        }
    }
}

fn ints<T>(rows: &[T], value: impl Fn(&T) -> u32) -> ArrayRef {
    Arc::new(UInt32Array::from_iter_values(rows.iter().map(value)))
}

fn longs<T>(rows: &[T], value: impl Fn(&T) -> u64) -> ArrayRef {
    Arc::new(UInt64Array::from_iter_values(rows.iter().map(value)))
}
