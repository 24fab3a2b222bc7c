//! The keys that a run's wanted bundles have. What other bundles tell of any other key is not sent on.

use std::iter::zip;

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::DataType;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Fault;
use crate::sql::Bloom;

const MOST_BYTES: usize = 8 << 20;

/// It lets a few other keys pass too, and the same ones on every machine.
pub struct Sieve {
    /// The places of their columns.
    keys: Vec<usize>,
    bloom: Bloom,
}

impl Sieve {
    pub fn new(keys: Vec<usize>) -> Self {
        Self { keys, bloom: Bloom::new(Bloom::bytes_for(u64::MAX, MOST_BYTES)) }
    }

    pub fn add(&mut self, rows: &RecordBatch) -> Result<(), Fault> {
        self.hashes(rows)?.into_iter().for_each(|it| self.bloom.add(&it.to_le_bytes()));
        Ok(())
    }

    pub fn finish(mut self) -> Self {
        self.bloom.shrink();
        self
    }

    pub fn sift(&self, rows: &RecordBatch) -> Result<RecordBatch, Fault> {
        let hashes = self.hashes(rows)?;
        let passes = BooleanArray::from_unary(&arrow::array::UInt64Array::from(hashes), |it| {
            self.bloom.may_have(&it.to_le_bytes())
        });
        Ok(filter_record_batch(rows, &passes)?)
    }

    /// Equal for rows that SQL puts in one partition. A key of a rare type tells none apart.
    fn hashes(&self, rows: &RecordBatch) -> Result<Vec<u64>, Fault> {
        let mut hashes = vec![0; rows.num_rows()];
        for at in &self.keys {
            let key = rebundle_sql::canonical(rows.column(*at).clone())?;
            let all = &mut hashes;
            match (key.data_type(), key.data_type().primitive_width()) {
                (DataType::Binary, _) => mix(all, key.as_binary::<i32>().iter()),
                (DataType::FixedSizeBinary(_), _) => mix(all, key.as_fixed_size_binary().iter()),
                (DataType::Utf8, _) => {
                    mix(all, key.as_string::<i32>().iter().map(|it| it.map(str::as_bytes)));
                }
                (_, Some(width)) => {
                    let data = key.to_data();
                    let values = data.buffers()[0][data.offset() * width..].chunks_exact(width);
                    let values = values.take(data.len()).enumerate();
                    mix(all, values.map(|(row, it)| data.is_valid(row).then_some(it)));
                }
                _ => {}
            }
        }
        Ok(hashes)
    }
}

fn mix<'a>(hashes: &mut [u64], values: impl Iterator<Item = Option<&'a [u8]>>) {
    for (hash, value) in zip(hashes, values) {
        *hash = xxh3_64_with_seed(value.unwrap_or_default(), *hash);
    }
}
