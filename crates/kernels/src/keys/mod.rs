//! Numbers rows by their keys. Joins, groups and windows all use this one table.
//!
//! A chain's rows come in runs of equal keys, as the logs of a transaction do. So rows are taken a tile at
//! a time, while it is in the cache, and only the first of each run is hashed and looked up.
//!
//! Only hashes are compared at first. The keys are then checked a column at a time, and a collision is an
//! error, so the caller needs another way.

mod column;

use std::hash::{BuildHasher, RandomState};
use std::iter::zip;
use std::ops::Range;
use std::sync::LazyLock;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use prefetch_index::prefetch_index;

use self::column::{Column, fold};
use crate::NULL;

/// What a table holds for each row at most, beside its keys.
pub const ROW_BYTES: usize = 56;
const TILE_ROWS: usize = 1024;
/// A slot is asked for this many lookups early.
const AHEAD: usize = 16;
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// Anyone can write to a chain, and so could choose keys that collide under known ones. No number depends on them.
static SEEDS: LazyLock<[u64; 2]> =
    LazyLock::new(|| [0, 1].map(|it| RandomState::new().hash_one(it)));

pub struct KeyTable {
    keys: Vec<Column>,
    /// Each is [`NULL`], or has a key's number under the `mask`, and bits of its hash above that.
    slots: Vec<u32>,
    mask: u32,
    /// For each distinct key, in the order in which they first come.
    hashes: Vec<u64>,
    pub firsts: Vec<u32>,
    /// For each row, its key's place among those. Nulls are equal.
    pub numbers: Vec<u32>,
}

/// Whether values of this type are equal just when their bytes are, once they are canonical.
pub fn is_key(ty: &DataType) -> bool {
    ty.is_primitive() || ty.is_string() || ty.is_binary() || *ty == DataType::Boolean
}

/// Runs of rows with equal keys. None reaches across two tiles.
#[derive(Default)]
struct Runs {
    firsts: Vec<u32>,
    hashes: Vec<u64>,
}

impl Runs {
    /// Adds those of the tile at row `start`, and gives each of its `rows` its run's place.
    fn extend(&mut self, keys: &[Column], start: usize, rows: &mut [u32]) {
        let (mut changed, mut firsts) = ([false; TILE_ROWS], [0; TILE_ROWS]);
        changed[0] = true;
        for key in keys {
            key.mark_changes(start + 1..start + rows.len(), &mut changed[1..]);
        }
        let (before, mut count) = (self.firsts.len(), 0);
        for ((run, changed), row) in zip(zip(rows, changed), start as u32..) {
            firsts[count % TILE_ROWS] = row;
            count += usize::from(changed);
            *run = (before + count - 1) as u32;
        }
        self.firsts.extend_from_slice(&firsts[..count]);
        let [start, seed] = *SEEDS;
        self.hashes.resize(before + count, start);
        keys.iter().for_each(|key| key.hash(&firsts[..count], &mut self.hashes[before..], seed));
        self.hashes[before..].iter_mut().for_each(|it| *it = fold(*it, GOLDEN_RATIO));
    }
}

impl KeyTable {
    /// Takes at least one column.
    pub fn new(keys: &[ArrayRef]) -> Result<Self, ArrowError> {
        let (mut numbers, keys) = (vec![0; keys[0].len()], columns(keys)?);
        let mut runs = Runs {
            firsts: Vec::with_capacity(numbers.len()),
            hashes: Vec::with_capacity(numbers.len()),
        };
        for (rows, start) in zip(numbers.chunks_mut(TILE_ROWS), (0..).step_by(TILE_ROWS)) {
            runs.extend(&keys, start, rows);
        }
        let count = runs.firsts.len();
        let mut table = Self {
            keys,
            slots: vec![NULL; 3 * count + 1],
            mask: ((count + 1).next_power_of_two() - 1) as u32,
            hashes: runs.hashes,
            firsts: runs.firsts,
            numbers: Vec::new(),
        };
        let of_runs = table.number_runs()?;
        if table.firsts.len() < count {
            numbers.iter_mut().for_each(|it| *it = of_runs[*it as usize]);
        }
        Ok(Self { numbers, ..table })
    }

    /// Its `hashes` and `firsts` are those of runs. Keeps the first of each key, and gives each run's number.
    fn number_runs(&mut self) -> Result<Vec<u32>, ArrowError> {
        let (count, mut distinct) = (self.firsts.len(), 0);
        let mut numbers = Vec::with_capacity(count);
        for start in (0..count).step_by(TILE_ROWS) {
            let (mut repeats, mut originals) = (Vec::new(), Vec::new());
            for run in start..count.min(start + TILE_ROWS) {
                self.prefetch(self.hashes.get(run + AHEAD));
                let (hash, row) = (self.hashes[run], self.firsts[run]);
                numbers.push(match self.search(hash) {
                    Ok(number) => {
                        repeats.push(row);
                        originals.push(self.firsts[number as usize]);
                        number
                    }
                    Err(slot) => {
                        (self.hashes[distinct], self.firsts[distinct]) = (hash, row);
                        self.slots[slot] = hash as u32 & !self.mask | distinct as u32;
                        distinct += 1;
                        distinct as u32 - 1
                    }
                });
            }
            self.check(&self.keys, &repeats, &originals)?;
        }
        self.hashes.truncate(distinct);
        self.firsts.truncate(distinct);
        Ok(numbers)
    }

    /// Then a key's number is its row.
    pub fn is_unique(&self) -> bool {
        self.firsts.len() == self.numbers.len()
    }

    /// The number of each row's key, or [`NULL`].
    pub fn find(&self, keys: &[ArrayRef], nulls_match: bool) -> Result<Vec<u32>, ArrowError> {
        let (mut numbers, keys) = (vec![0; keys[0].len()], columns(keys)?);
        if zip(&keys, &self.keys).any(|(a, b)| a.ty != b.ty) {
            return Err(ArrowError::InvalidArgumentError("keys differ in their layout".into()));
        }
        let (mut runs, [mut found, mut held]) = (Runs::default(), [[NULL; TILE_ROWS]; 2]);
        for (rows, start) in zip(numbers.chunks_mut(TILE_ROWS), (0..).step_by(TILE_ROWS)) {
            runs.extend(&keys, start, rows);
            for (run, hash) in runs.hashes.iter().enumerate() {
                self.prefetch(runs.hashes.get(run + AHEAD));
                found[run] = self.search(*hash).unwrap_or(NULL);
                held[run] = self.firsts.get(found[run] as usize).copied().unwrap_or(NULL);
            }
            self.check(&keys, &runs.firsts, &held)?;
            rows.iter_mut().for_each(|it| *it = found[*it as usize % TILE_ROWS]);
            runs.firsts.clear();
            runs.hashes.clear();
        }
        for nulls in keys.iter().filter_map(|key| key.nulls.as_ref()).filter(|_| !nulls_match) {
            (!nulls.inner()).set_indices().for_each(|row| numbers[row] = NULL);
        }
        Ok(numbers)
    }

    pub fn rows_by_key(&self) -> RowsByKey {
        let mut starts = vec![0; self.firsts.len() + 1];
        if self.numbers.is_sorted() {
            starts[..self.firsts.len()].copy_from_slice(&self.firsts);
            starts[self.firsts.len()] = self.numbers.len() as u32;
            return RowsByKey { starts, rows: (0..self.numbers.len() as u32).collect() };
        }
        self.numbers.iter().for_each(|number| starts[*number as usize] += 1);
        (1..starts.len()).for_each(|at| starts[at] += starts[at - 1]);
        let mut rows = vec![0; self.numbers.len()];
        for (row, number) in self.numbers.iter().enumerate().rev() {
            starts[*number as usize] -= 1;
            rows[starts[*number as usize] as usize] = row as u32;
        }
        RowsByKey { starts, rows }
    }

    #[inline(always)]
    fn home(&self, hash: u64) -> usize {
        (((hash >> 32) * self.slots.len() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn prefetch(&self, hash: Option<&u64>) {
        hash.into_iter().for_each(|it| prefetch_index(&self.slots, self.home(*it)));
    }

    /// The number of the key with this hash, or else the slot that it would get.
    #[inline(always)]
    fn search(&self, hash: u64) -> Result<u32, usize> {
        let (mut at, tag) = (self.home(hash), hash as u32 & !self.mask);
        while self.slots[at] != NULL {
            let number = self.slots[at] ^ tag;
            if number <= self.mask && self.hashes[number as usize] == hash {
                return Ok(number);
            }
            at = if at + 1 == self.slots.len() { 0 } else { at + 1 };
        }
        Err(at)
    }

    /// That these `rows` of `keys` equal those that are `held` here.
    fn check(&self, keys: &[Column], rows: &[u32], held: &[u32]) -> Result<(), ArrowError> {
        let agree = zip(keys, &self.keys).all(|(sought, own)| sought.agrees(rows, own, held));
        agree.then_some(()).ok_or_else(|| ArrowError::ComputeError("two keys have one hash".into()))
    }
}

/// Each key's rows, in order.
pub struct RowsByKey {
    starts: Vec<u32>,
    pub rows: Vec<u32>,
}

impl RowsByKey {
    /// Where those of the key with this number are among the `rows`.
    #[inline]
    pub fn places(&self, number: u32) -> Range<usize> {
        self.starts[number as usize] as usize..self.starts[number as usize + 1] as usize
    }
}

fn columns(keys: &[ArrayRef]) -> Result<Vec<Column>, ArrowError> {
    keys.iter().map(Column::new).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;
    use std::sync::Arc;

    use arrow::array::{BinaryArray, Int64Array};
    use arrow::compute::cast;
    use arrow::row::{RowConverter, SortField};
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Few values, so that they repeat. Each has one byte that tells it from the others.
    fn column(rng: &mut ChaCha8Rng, ty: &DataType, widths: &[usize], rows: usize) -> ArrayRef {
        let (nulls, run) = (*[0.0, 0.2].choose(rng).unwrap(), rng.random_range(1..5));
        let draw = |_| Some(rng.random_range(0..40_usize)).filter(|_| !rng.random_bool(nulls));
        let values = (0..=rows).map(draw).flat_map(|it| vec![it; run]).take(rows + 1);
        let values = values.collect::<Vec<_>>();
        let bytes = |it: usize| {
            let width = widths[it % widths.len()];
            Vec::from_iter((0..width).map(|at| u8::from(at == it * 7 % width)))
        };
        let array: ArrayRef = match ty.is_binary() || ty.is_string() {
            true => Arc::new(BinaryArray::from_iter(values.iter().map(|it| it.map(bytes)))),
            false => {
                Arc::new(Int64Array::from_iter(values.iter().map(|it| it.map(|it| it as i64))))
            }
        };
        cast(&array, ty).unwrap().slice(1, rows)
    }

    #[test]
    fn rows_get_the_numbers_that_a_map_of_their_keys_gives() {
        use DataType::*;
        let types = [Int32, Int64, Boolean, Decimal128(38, 0), Binary, Utf8, BinaryView, LargeUtf8];
        for seed in 0..600 {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let types = Vec::from_iter((0..=seed % 3).map(|_| types.choose(rng).unwrap().clone()));
            let widths = [0, 3, 4, 7, 8, 13, 16, 20, 32, 42, 66, 90];
            let widths = Vec::from_iter(widths.sample(rng, 2).copied());
            let [held, sought] = [(); 2].map(|()| {
                let (rows, kinds) = (rng.random_range(0..2500), rng.random_range(1..=2));
                Vec::from_iter(types.iter().map(|ty| column(rng, ty, &widths[..kinds], rows)))
            });
            let encoding = RowConverter::new(types.into_iter().map(SortField::new).collect());
            let rows = [&held, &sought].map(|it| encoding.as_ref().unwrap().convert_columns(it));
            let ([of_held, of_sought], mut map) = (rows.map(Result::unwrap), HashMap::new());
            let numbers = Vec::from_iter(of_held.iter().map(|row| {
                let next = map.len() as u32;
                *map.entry(row).or_insert(next)
            }));

            let table = KeyTable::new(&held).unwrap();
            assert_eq!(table.numbers, numbers, "seed {seed}");
            let by_key = table.rows_by_key();
            for (number, first) in zip(0.., &table.firsts) {
                let own = &by_key.rows[by_key.places(number)];
                assert!(own[0] == *first && own.is_sorted(), "seed {seed}");
                assert!(own.iter().all(|it| numbers[*it as usize] == number), "seed {seed}");
            }
            for nulls_match in [true, false] {
                let wanted = of_sought.iter().enumerate().map(|(at, row)| {
                    let may_match = nulls_match || sought.iter().all(|it| it.is_valid(at));
                    map.get(&row).filter(|_| may_match).map_or(NULL, |it| *it)
                });
                assert!(table.find(&sought, nulls_match).unwrap().into_iter().eq(wanted), "{seed}");
            }
        }
    }

    #[test]
    fn a_collision_is_noticed() {
        let keys = |values: Vec<&[u8]>| [Arc::new(BinaryArray::from(values)) as ArrayRef];
        let (one, other) = (keys(vec![&[1; 32]]), keys(vec![&[2; 32]]));
        let mut table = KeyTable::new(&one).unwrap();
        assert_eq!(table.find(&one, false).unwrap(), [0]);
        table.keys = columns(&other).unwrap();
        assert!(table.find(&one, false).is_err());

        table.keys = columns(&keys(vec![&[1; 32], &[2; 32]])).unwrap();
        (table.slots, table.hashes, table.firsts) = (vec![NULL; 7], vec![5, 5], vec![0, 1]);
        assert!(table.number_runs().is_err());
    }
}
