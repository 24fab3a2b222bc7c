//! Rows of a side that do not fit in memory: an [`Index`] by their keys, and a [`Cache`] of those in use.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::compute::SortOptions;
use arrow::datatypes::Fields;
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, Operator, ident};
use futures::TryStreamExt;
use itertools::Itertools;
use parking_lot::Mutex;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::bloom::Bloom;
use super::cache::Cache;
use super::index::{Index, Writer};
use super::matches::Matches;
use super::side::Shape;
use super::sought::{KeyRange, SoughtKeys};
use super::{Sides, WholeTable};
use crate::Fault;

/// Each slot writes its own.
pub const MAX_INDEX_BYTES: u64 = 2 << 30;
/// The rows of one key are decoded together.
pub const MAX_KEY_BYTES: usize = 32 << 20;

pub struct Indexed {
    pub index: Index,
    /// Of the values. All may be null.
    pub fields: Fields,
    /// Set if a witness takes them.
    pub sought: Option<Mutex<SoughtKeys>>,
    /// How many bytes at the end of the keys that must be equal are a time.
    time_bytes: usize,
    codec: Codec,
    bloom: Bloom,
    memory: MemoryReservation,
    cache: Mutex<Option<Cache>>,
    cache_memory: MemoryReservation,
    /// With its limit.
    pool: (Arc<dyn MemoryPool>, usize),
}

/// Arrow's row format, whose bytes sort as the values do.
struct Codec {
    keys: RowConverter,
    /// With whether an equal time matches. Times sort so that the match comes before the probe.
    time: Option<(RowConverter, bool)>,
    values: RowConverter,
}

impl Codec {
    /// Takes the keys, and then any time.
    fn encode(&self, columns: &[ArrayRef]) -> Result<Keys> {
        let (keys, time) = columns.split_at(columns.len() - usize::from(self.time.is_some()));
        let times = self.time.as_ref().map(|(it, _)| it.convert_columns(time)).transpose()?;
        Ok(Keys { equal: self.keys.convert_columns(keys)?, times })
    }
}

struct Keys {
    equal: Rows,
    times: Option<Rows>,
}

impl Keys {
    fn write(&self, row: usize, key: &mut Vec<u8>) {
        self.equal.row(row).data().clone_into(key);
        key.extend_from_slice(self.times.as_ref().map_or(&[], |it| it.row(row).data()));
    }
}

impl Indexed {
    /// The inner error says which limit it is past.
    pub async fn build(shape: &Shape, sides: &Sides) -> Result<Result<Self, String>, Fault> {
        let (op, is_distinct) = (shape.as_of.as_ref().map(|it| it.0), shape.is_distinct);
        let (equal, sorted, descending) = (shape.keys.len(), shape.probed(), shape.looks_ahead());
        // Of several rows with one time, every slot must keep the same. A probe's matches come by their values.
        let ordered = sorted + if op.is_some() || !is_distinct { shape.values.len() } else { 0 };
        let order = (0..ordered).map(|at| name(at).sort(at != equal || !descending, at < sorted));
        let plan = LogicalPlanBuilder::from(shape.rows()?).sort(order)?.build()?;

        let fields = plan.schema().fields();
        let converter = |columns: Range<usize>, descending| {
            let options = SortOptions { descending, nulls_first: true };
            let types = fields[columns].iter().map(|it| it.data_type().clone());
            RowConverter::new(types.map(|it| SortField::new_with_options(it, options)).collect())
        };
        let or_at = matches!(op, Some(Operator::GtEq | Operator::LtEq));
        let codec = Codec {
            keys: converter(0..equal, false)?,
            time: op
                .map(|_| converter(equal..sorted, descending).map(|it| (it, or_at)))
                .transpose()?,
            values: converter(sorted..fields.len(), false)?,
        };
        let rows = WholeTable::all_in(&plan).iter().map(WholeTable::rows).sum();
        // Filters take less as the pool fills, so any number of them leave half of it.
        let room = (sides.memory() / 2).saturating_sub(sides.pool().reserved()) / 4;
        let memory = MemoryConsumer::new("an index").register(sides.pool());
        memory.grow(Bloom::bytes_for(rows, room));
        let write = async |frugal| {
            let writer = Writer::new(&sides.scratch, is_distinct);
            let (mut writer, mut bloom) =
                (writer.map_err(Fault::scratch)?, Bloom::new(memory.size()));
            let (mut batches, mut key) = (sides.run_alone(plan.clone(), frugal).await?, Vec::new());
            while let Some(batch) = batches.try_next().await? {
                let (keys, values) = batch.columns().split_at(sorted);
                let keys = codec.encode(keys)?;
                for (row, value) in codec.values.convert_columns(values)?.iter().enumerate() {
                    keys.write(row, &mut key);
                    bloom.add(keys.equal.row(row).data());
                    writer.add(&key, value.data()).map_err(Fault::scratch)?;
                }
                if let Some(excess) = excess(&writer.index, sides.memory() / 3) {
                    return Ok(Err(excess));
                }
            }
            bloom.shrink();
            Ok(Ok((writer.finish().map_err(Fault::scratch)?, bloom)))
        };
        let written = match write(false).await {
            Err(Fault::Memory(_)) => write(true).await,
            outcome => outcome,
        };
        let values = shape.fields()?;
        Ok(written?.map(|(index, bloom)| {
            memory.resize(index.memory + bloom.bytes());
            let time =
                Some(fields[equal - 1].data_type()).filter(|it| it.is_temporal() && op.is_none());
            let time_bytes = time.and_then(|it| it.primitive_width()).map_or(0, |it| it + 1);
            let sought = sides
                .witness
                .as_ref()
                .map(|_| Mutex::new(SoughtKeys::new(sides.pool(), sides.memory())));
            Self {
                index,
                fields: values,
                sought,
                time_bytes,
                codec,
                bloom,
                memory,
                cache: Mutex::default(),
                cache_memory: MemoryConsumer::new("a lookup's cache").register(sides.pool()),
                pool: (Arc::clone(sides.pool()), sides.memory()),
            }
        }))
    }

    /// Without its cache, which goes when memory is short.
    pub fn memory(&self) -> usize {
        self.memory.size()
    }

    pub fn find(&self, keys: &[ArrayRef]) -> Result<Matches> {
        // An error may leave it half filled, and then drops it.
        let cache = self.cache.lock().take();
        let mut cache = cache.map_or_else(|| Cache::new(self, keys), Ok)?;
        let found = cache.find(self, keys)?;
        let mut matches =
            Matches::among(cache.gather(found.iter().cloned().flatten())?, found.len());
        for own in found {
            matches.push(matches.rows.len()..matches.rows.len() + own.len());
        }
        // The caches of all runs together leave half of the pool to the operators.
        let (pool, limit) = &self.pool;
        self.cache_memory.resize(cache.bytes());
        if cache.bytes() <= limit / 4 && pool.reserved() <= limit / 2 {
            *self.cache.lock() = Some(cache);
        } else {
            self.cache_memory.free();
        }
        Ok(matches)
    }

    /// The columns of the matching rows, and for each row of `keys`, which of those are its own.
    pub fn search(&self, keys: &[ArrayRef]) -> Result<(Vec<Range<usize>>, Vec<ArrayRef>)> {
        let (count, keys) = (keys[0].len(), self.codec.encode(keys)?);
        let (parser, mut rows) = (self.codec.values.parser(), self.codec.values.empty_rows(0, 0));
        let (mut cursor, mut key, mut found) = (self.index.cursor(), Vec::new(), vec![0..0; count]);
        let likely = keys.equal.iter().zip(0..).filter(|(key, _)| self.bloom.may_have(key.data()));
        for (_, row) in likely.sorted_unstable() {
            keys.write(row, &mut key);
            let start = rows.num_rows();
            match self.codec.time {
                None => cursor.equal(&key, |value| rows.push(parser.parse(value)))?,
                Some((_, or_at)) => {
                    if let Some((its, value)) = cursor.before(&key, or_at)?
                        && its.starts_with(keys.equal.row(row).data())
                    {
                        rows.push(parser.parse(value));
                    }
                }
            }
            found[row] = start..rows.num_rows();
        }
        Ok((found, self.codec.values.convert_rows(&rows)?))
    }

    pub fn note(&self, keys: &[ArrayRef], sought: &mut SoughtKeys) -> Result<()> {
        let Keys { equal, times } = self.codec.encode(keys)?;
        for (row, equal) in equal.iter().enumerate() {
            let (key, time) = equal.data().split_at(equal.data().len() - self.time_bytes);
            sought.add(key, times.as_ref().map_or(time, |it| it.row(row).data()));
        }
        Ok(())
    }

    /// Of all the entries that a search within these ranges could find.
    pub fn digest(&self, ranges: &[KeyRange]) -> std::io::Result<u128> {
        let (mut cursor, mut sum) = (self.index.cursor(), 0_u128);
        let mut add = |key: &[u8], value: &[u8]| {
            sum = sum.wrapping_add(xxh3_128_with_seed(value, xxh3_64(key)));
        };
        let may_have =
            |key: &[u8]| key.is_empty() || self.time_bytes > 0 || self.bloom.may_have(key);
        for KeyRange { key, times } in ranges.iter().filter(|it| may_have(&it.key)) {
            let [first, last] = times.each_ref().map(|time| [&key[..], time].concat());
            if self.codec.time.is_some()
                && let Some((its, value)) = cursor.before(&first, false)?
                && its.starts_with(key)
            {
                add(its, value);
            }
            cursor.between(&first, &last, &mut add)?;
        }
        Ok(sum)
    }

    pub fn digest_of_all(&self) -> std::io::Result<u128> {
        // A key begins with a small number, which says whether it is null.
        self.digest(&[KeyRange { key: [].into(), times: [[].into(), [u8::MAX].into()] }])
    }

    /// For each row of `keys`, at least the bytes that its matches take.
    pub fn weights(&self, keys: &[ArrayRef]) -> Result<Vec<u64>> {
        let (count, keys, mut key) = (keys[0].len(), self.codec.encode(keys)?, Vec::new());
        let weight = |row| {
            keys.write(row, &mut key);
            self.index.weight_of(&key) as u64
        };
        Ok((0..count).map(weight).collect())
    }
}

fn name(at: usize) -> Expr {
    ident(format!("#{at}"))
}

fn excess(index: &Index, memory: usize) -> Option<String> {
    if index.file_bytes > MAX_INDEX_BYTES {
        Some(format!("its index is over the limit of {} GiB", MAX_INDEX_BYTES >> 30))
    } else if index.heaviest > MAX_KEY_BYTES {
        let limit = MAX_KEY_BYTES >> 20;
        Some(format!("the rows that one row is compared with are over the limit of {limit} MiB"))
    } else {
        let limit = memory >> 20;
        (index.memory > memory).then(|| {
            format!("its index needs over the {limit} MiB of memory that `--slot-memory` leaves it")
        })
    }
}
