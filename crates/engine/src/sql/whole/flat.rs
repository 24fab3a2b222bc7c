//! Rows of a side in memory: a hash table of their keys, and dense columns in the order of key, time and values.

mod arrays;

use std::cell::LazyCell;
use std::cmp::Ordering;
use std::iter::{repeat_n, zip};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, new_empty_array};
use arrow::compute::{LexicographicalComparator, SortColumn, SortOptions, concat};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use itertools::Itertools;
use rebundle_abi::dense::cast_layout;
use rebundle_columnar::dense_type;
use rebundle_kernels::{NULL, take};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::index::ENTRY_BYTES;
use super::keys::{KeyCodec, KeySet, Keys, Times, has_ordinals, ordinals};
use super::matches::Matches;
use super::side::Shape;
use super::sought::SoughtHashes;

const DIGESTS_AT_ONCE: usize = 8192;

/// What the columns of a side's rows are: keys, perhaps a time, and values.
pub struct Layout {
    codec: KeyCodec,
    keys: usize,
    time: Option<Time>,
    values: Vec<DataType>,
    is_distinct: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Time {
    Equal,
    AsOf { or_at: bool, is_reversed: bool },
}

pub struct Flat {
    layout: Arc<Layout>,
    keys: KeySet,
    /// The first row of each key, and then the end. None if each has one row.
    starts: Option<Vec<u32>>,
    /// Of each row, if they have any.
    times: Vec<i64>,
    values: Vec<ArrayRef>,
    /// Of each row.
    digests: OnceLock<Vec<u64>>,
    /// No probe has two matches.
    pub is_unique: bool,
    /// The most that one probe's matches weigh.
    pub heaviest: usize,
}

/// Takes rows in any order.
pub struct Builder {
    layout: Arc<Layout>,
    keys: KeySet,
    /// Of each row's key.
    numbers: Vec<u32>,
    times: Vec<i64>,
    /// Each column's pieces.
    values: Vec<Vec<ArrayRef>>,
    value_bytes: usize,
}

impl Layout {
    /// None unless a [`Flat`] can hold the rows of this `shape`, whose columns have these `types`.
    pub fn of(shape: &Shape, types: &[DataType]) -> Result<Option<Arc<Self>>> {
        let (probed, values) = types.split_at(shape.probed());
        let last = probed.last().expect("a side has a key");
        let time = match shape.as_of {
            Some((op, _)) => Some(Time::AsOf {
                or_at: matches!(op, Operator::GtEq | Operator::LtEq),
                is_reversed: shape.looks_ahead(),
            }),
            None => (last.is_temporal() && has_ordinals(last) && !shape.nulls_match)
                .then_some(Time::Equal),
        };
        let values = values.iter().map(dense_type).collect_vec();
        let is_plain =
            |ty: &DataType| width(ty).is_some() || matches!(ty, DataType::Binary | DataType::Utf8);
        if time.is_some() && !has_ordinals(last) || !values.iter().all(is_plain) {
            return Ok(None);
        }
        let keys = probed.len() - usize::from(time.is_some());
        let codec = KeyCodec::new(&probed[..keys], shape.nulls_match)?;
        Ok(Some(Arc::new(Self { codec, keys, time, values, is_distinct: shape.is_distinct })))
    }

    fn encode(&self, columns: &[ArrayRef]) -> Result<(Keys, Option<Int64Array>)> {
        let is_reversed = matches!(self.time, Some(Time::AsOf { is_reversed: true, .. }));
        let times = self.time.map(|_| ordinals(&columns[self.keys], is_reversed)).transpose()?;
        Ok((self.codec.encode(&columns[..self.keys], columns[0].len())?, times))
    }
}

fn width(ty: &DataType) -> Option<usize> {
    match ty {
        DataType::Null | DataType::Boolean => Some(1),
        DataType::FixedSizeBinary(width) => Some(*width as usize),
        other => other.primitive_width(),
    }
}

/// At least the bytes that these `rows` of some `values` take once they are paired with others.
fn weight(values: &[ArrayRef], rows: Range<usize>) -> usize {
    let bytes = |column: &ArrayRef| {
        let offsets = match column.data_type() {
            DataType::Binary => column.as_binary::<i32>().offsets(),
            DataType::Utf8 => column.as_string::<i32>().offsets(),
            other => return rows.len() * width(other).expect("it is a plain value"),
        };
        (offsets[rows.end] - offsets[rows.start]) as usize + rows.len() * size_of::<i32>()
    };
    rows.len() * ENTRY_BYTES + values.iter().map(bytes).sum::<usize>()
}

impl Builder {
    pub fn new(layout: &Arc<Layout>) -> Self {
        Self {
            layout: Arc::clone(layout),
            keys: KeySet::default(),
            numbers: Vec::new(),
            times: Vec::new(),
            values: layout.values.iter().map(|it| vec![new_empty_array(it)]).collect(),
            value_bytes: 0,
        }
    }

    pub fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        let (probed, values) = batch.columns().split_at(batch.num_columns() - self.values.len());
        let (keys, times) = self.layout.encode(probed)?;
        self.keys.add(&keys, &mut self.numbers);
        self.times.extend(times.iter().flat_map(|it| it.values()));
        let values: Vec<_> =
            zip(values, &self.layout.values).map(|(it, ty)| cast_layout(it, ty)).try_collect()?;
        self.add_values(values);
        Ok(())
    }

    fn add_values(&mut self, values: Vec<ArrayRef>) {
        let rows = values[0].len();
        self.value_bytes += weight(&values, 0..rows) - rows * ENTRY_BYTES;
        zip(&mut self.values, values).for_each(|(all, more)| all.push(more));
    }

    pub fn rows(&self) -> usize {
        self.numbers.len()
    }

    pub fn keys(&self) -> usize {
        self.keys.len()
    }

    pub fn memory(&self) -> usize {
        self.keys.memory() + 4 * self.numbers.len() + 8 * self.times.len() + self.value_bytes
    }

    pub fn finish(self) -> Result<Flat> {
        self.keeping(false)
    }

    /// With only the latest row of each key.
    pub fn latest(self) -> Result<Flat> {
        self.keeping(true)
    }

    fn keeping(self, only_latest: bool) -> Result<Flat> {
        let Self { layout, mut keys, numbers, mut times, values, .. } = self;
        keys.shrink_to_fit();
        let whole = |pieces: Vec<ArrayRef>| concat(&pieces.iter().map(|it| &**it).collect_vec());
        let mut values: Vec<_> = values.into_iter().map(whole).try_collect()?;
        let mut starts = None;
        if numbers.len() > keys.len() {
            let is_as_of = matches!(layout.time, Some(Time::AsOf { .. }));
            let ties = LazyCell::new(|| ties(&values));
            // Of several rows with one time, every slot must keep the same.
            let wins =
                |row: u32, over: u32| is_as_of && ties.compare(row as usize, over as usize).is_lt();
            let order = match only_latest {
                true => Order::of_latest(&numbers, &times, keys.len(), wins),
                false if layout.is_distinct => {
                    Order::of(&numbers, &times, keys.len()).distinct(wins)
                }
                false => Order::of(&numbers, &times, keys.len())
                    .with_ties_by(|a, b| ties.compare(a as usize, b as usize)),
            };
            drop(ties);
            (values, times, starts) =
                (take(&values, &order.rows)?, order.times, Some(order.starts));
        }
        times.shrink_to_fit();
        let starts = starts.filter(|_| values[0].len() > keys.len());
        let digests = OnceLock::new();
        let mut flat =
            Flat { layout, keys, starts, times, values, digests, is_unique: true, heaviest: 0 };
        (flat.is_unique, flat.heaviest) = flat.survey();
        Ok(flat)
    }
}

/// Rows by key and time. Those of key `n` are `rows[starts[n]..starts[n + 1]]`.
struct Order {
    starts: Vec<u32>,
    rows: Vec<u32>,
    /// Of each of those, if they have any.
    times: Vec<i64>,
}

impl Order {
    /// Takes the number of each row's key.
    fn of(numbers: &[u32], times: &[i64], keys: usize) -> Self {
        let mut starts = vec![0; keys + 1];
        numbers.iter().for_each(|it| starts[*it as usize] += 1);
        (1..starts.len()).for_each(|at| starts[at] += starts[at - 1]);
        let mut rows = vec![0; numbers.len()];
        for (row, number) in numbers.iter().enumerate().rev() {
            starts[*number as usize] -= 1;
            rows[starts[*number as usize] as usize] = row as u32;
        }
        if times.is_empty() {
            return Self { starts, rows, times: Vec::new() };
        }
        let mut sorted = Vec::from_iter(rows.iter().map(|row| times[*row as usize]));
        for own in starts.windows(2).map(|it| it[0] as usize..it[1] as usize) {
            if !sorted[own.clone()].is_sorted() {
                rows[own.clone()].sort_by_key(|row| times[*row as usize]);
                sorted[own].sort_unstable();
            }
        }
        Self { starts, rows, times: sorted }
    }

    /// So that a probe's matches have one order, however the side was read and wherever it is held.
    fn with_ties_by(mut self, compare: impl Fn(u32, u32) -> Ordering) -> Self {
        for own in self.starts.windows(2).map(|it| it[0] as usize..it[1] as usize) {
            let mut at = own.start;
            while at < own.end {
                let later = self.times.get(at..own.end);
                let equal = later.map(|all| all.iter().take_while(|it| **it == all[0]).count());
                let end = equal.map_or(own.end, |rows| at + rows);
                self.rows[at..end].sort_unstable_by(|a, b| compare(*a, *b));
                at = end;
            }
        }
        self
    }

    /// With the one row of each key and time that `wins` over the others.
    fn distinct(mut self, wins: impl Fn(u32, u32) -> bool) -> Self {
        let (Self { starts, rows, times }, mut from, mut kept) = (&mut self, 0, 0);
        for end in &mut starts[1..] {
            let first = kept;
            for at in from..*end as usize {
                if kept > first && times.get(at) == times.get(kept - 1) {
                    if wins(rows[at], rows[kept - 1]) {
                        rows[kept - 1] = rows[at];
                    }
                    continue;
                }
                rows[kept] = rows[at];
                if let Some(&time) = times.get(at) {
                    times[kept] = time;
                }
                kept += 1;
            }
            (from, *end) = (*end as usize, kept as u32);
        }
        rows.truncate(kept);
        times.truncate(kept);
        self
    }

    /// With just the latest row of each key.
    fn of_latest(
        numbers: &[u32],
        times: &[i64],
        keys: usize,
        wins: impl Fn(u32, u32) -> bool,
    ) -> Self {
        let mut latest = vec![(i64::MIN, NULL); keys];
        for (row, (number, &time)) in (0..).zip(zip(numbers, times)) {
            let best = &mut latest[*number as usize];
            if time > best.0 || time == best.0 && (best.1 == NULL || wins(row, best.1)) {
                *best = (time, row);
            }
        }
        let (times, rows) = latest.into_iter().unzip();
        Self { starts: (0..=keys as u32).collect(), rows, times }
    }
}

fn ties(values: &[ArrayRef]) -> LexicographicalComparator {
    let options = Some(SortOptions { descending: false, nulls_first: false });
    let columns = values.iter().map(|it| SortColumn { values: Arc::clone(it), options });
    LexicographicalComparator::try_new(&columns.collect_vec()).expect("they are plain values")
}

impl Flat {
    /// Whether it is unique, and its heaviest matches.
    fn survey(&self) -> (bool, usize) {
        let is_even = self.layout.values.iter().all(|it| width(it).is_some());
        let (mut most, mut heaviest) = (0, 0);
        for number in 0..self.keys.len() as u32 {
            let Range { mut start, end } = self.rows_of(number);
            while start < end {
                let later = self.times.get(start..end);
                let equal = later.map(|all| all.iter().take_while(|it| **it == all[0]).count());
                let rows = start..start + equal.unwrap_or(end - start);
                if rows.len() > most || !is_even {
                    heaviest = heaviest.max(weight(&self.values, rows.clone()));
                }
                (most, start) = (most.max(rows.len()), rows.end);
            }
        }
        (most <= 1, heaviest)
    }

    /// Without any digests, which take 8 bytes a row.
    pub fn memory(&self) -> usize {
        let values = self.values.iter().map(|it| it.get_array_memory_size()).sum::<usize>();
        let starts = self.starts.as_deref().map_or(0, size_of_val);
        self.keys.memory() + starts + 8 * self.times.len() + values
    }

    pub fn rows(&self) -> usize {
        self.values[0].len()
    }

    /// To add more rows to a copy of these.
    pub fn reopen(&self) -> Builder {
        let numbers =
            (0..self.keys.len() as u32).flat_map(|it| repeat_n(it, self.rows_of(it).len()));
        let (keys, numbers, times) = (self.keys.clone(), numbers.collect(), self.times.clone());
        let mut builder = Builder { keys, numbers, times, ..Builder::new(&self.layout) };
        builder.add_values(self.values.clone());
        builder
    }

    #[inline(always)]
    fn rows_of(&self, number: u32) -> Range<usize> {
        let at = number as usize;
        self.starts.as_ref().map_or(at..at + 1, |it| it[at] as usize..it[at + 1] as usize)
    }

    /// Those of a key that a probe at any of these times could match.
    #[inline(always)]
    fn rows_at(&self, number: u32, Times(first, last): Times) -> Range<usize> {
        let rows = self.rows_of(number);
        let Some(time) = self.layout.time else { return rows };
        let (times, or_at) =
            (&self.times[rows.clone()], !matches!(time, Time::AsOf { or_at: false, .. }));
        let until = |time: i64| times.partition_point(|it| *it < time || or_at && *it == time);
        let end = until(last);
        let start = match time {
            Time::Equal => end - times[..end].iter().rev().take_while(|it| **it >= first).count(),
            Time::AsOf { .. } => if first == last { end } else { until(first) }.saturating_sub(1),
        };
        rows.start + start..rows.start + end
    }

    fn each_match(
        &self,
        (keys, times): &(Keys, Option<Int64Array>),
        mut visit: impl FnMut(Range<usize>),
    ) {
        for (row, number) in self.keys.find(keys).into_iter().enumerate() {
            visit(match times {
                _ if number == NULL => 0..0,
                None => self.rows_of(number),
                Some(times) if times.is_null(row) => 0..0,
                Some(times) => self.rows_at(number, Times(times.value(row), times.value(row))),
            });
        }
    }

    pub fn find(&self, probed: &[ArrayRef], sought: Option<&mut SoughtHashes>) -> Result<Matches> {
        let keys = self.layout.encode(probed)?;
        if let Some(sought) = sought {
            sought.add(&keys.0.hashes, keys.1.as_ref().and_then(Times::of));
        }
        let mut found = Matches::among(self.values.clone(), probed[0].len());
        self.each_match(&keys, |rows| found.push(rows));
        Ok(found)
    }

    pub fn weights(&self, probed: &[ArrayRef]) -> Result<Vec<u64>> {
        let mut all = Vec::new();
        self.each_match(&self.layout.encode(probed)?, |it| {
            all.push(weight(&self.values, it) as u64)
        });
        Ok(all)
    }

    /// Of all rows that a key with one of these `hashes` could match at these `times`.
    pub fn digest(&self, hashes: impl Iterator<Item = u32>, times: Option<Times>) -> u128 {
        let (digests, times) = (self.digests(), times.unwrap_or(Times::ALL));
        // The loads of one pass overlap.
        let mut numbers = Vec::new();
        hashes.for_each(|it| numbers.extend(self.keys.with_hash(it)));
        let sum = |number| {
            digests[self.rows_at(number, times)].iter().map(|it| u128::from(*it)).sum::<u128>()
        };
        numbers.into_iter().map(sum).sum()
    }

    pub fn digest_of_all(&self) -> u128 {
        self.digests().iter().map(|it| u128::from(*it)).sum()
    }

    fn digests(&self) -> &[u64] {
        self.digests.get_or_init(|| {
            let (mut all, rows) = (Vec::new(), self.values[0].len());
            all.reserve_exact(rows);
            for number in 0..self.keys.len() as u32 {
                all.extend(repeat_n(xxh3_64(self.keys.key(number)), self.rows_of(number).len()));
            }
            for (digest, time) in zip(&mut all, &self.times) {
                *digest = xxh3_64_with_seed(&time.to_le_bytes(), *digest);
            }
            let fields = self.layout.values.iter().cloned().map(SortField::new).collect();
            let converter = RowConverter::new(fields).expect("they are plain values");
            for (start, some) in
                zip((0..).step_by(DIGESTS_AT_ONCE), all.chunks_mut(DIGESTS_AT_ONCE))
            {
                let values = self.values.iter().map(|it| it.slice(start, some.len())).collect_vec();
                let values = converter.convert_columns(&values).expect("they have those types");
                zip(some, &values).for_each(|(it, row)| *it = xxh3_64_with_seed(row.data(), *it));
            }
            all
        })
    }
}
