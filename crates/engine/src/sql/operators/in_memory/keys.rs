//! Numbers rows by their keys. Joins, groups and windows all use this one table.
//!
//! Only hashes are compared at first. The keys are then checked a column at a time, and a collision
//! is an error, so that step goes to the operators that spill.

use std::iter::zip;

use arrow::array::{Array, ArrayRef, AsArray, make_comparator};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use datafusion::common::exec_err;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::error::Result;
use rebundle_kernels::{NULL, same};

/// In place of a row or a number.
pub const NONE: u32 = NULL;
/// What a table holds for each row at most, beside its keys.
pub const ROW_BYTES: usize = 56;
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

pub struct KeyTable {
    keys: Vec<ArrayRef>,
    slots: Vec<u32>,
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

impl KeyTable {
    pub fn new(keys: &[ArrayRef]) -> Result<Self> {
        let hashes = hashes(keys)?;
        let rows = hashes.len();
        let mut table = Self {
            keys: keys.to_vec(),
            slots: vec![NONE; (4 * rows).next_power_of_two()],
            hashes: Vec::with_capacity(rows),
            firsts: Vec::with_capacity(rows),
            numbers: Vec::new(),
        };
        let number = |(hash, row): (u64, u32)| {
            let slot = table.slot(hash);
            if table.slots[slot] == NONE {
                table.slots[slot] = table.firsts.len() as u32;
                table.hashes.push(hash);
                table.firsts.push(row);
            }
            table.slots[slot]
        };
        table.numbers = zip(hashes, 0..).map(number).collect();
        if !table.is_unique() {
            table.check(keys, &table.numbers)?;
        }
        Ok(table)
    }

    /// Then a key's number is its row.
    pub fn is_unique(&self) -> bool {
        self.firsts.len() == self.numbers.len()
    }

    /// The number of each row's key, or [`NONE`].
    pub fn find(&self, keys: &[ArrayRef], nulls_match: bool) -> Result<Vec<u32>> {
        let hashes = hashes(keys)?.into_iter();
        let mut numbers: Vec<u32> = hashes.map(|hash| self.slots[self.slot(hash)]).collect();
        for nulls in keys.iter().filter_map(|key| key.nulls()).filter(|_| !nulls_match) {
            (!nulls.inner()).set_indices().for_each(|row| numbers[row] = NONE);
        }
        self.check(keys, &numbers)?;
        Ok(numbers)
    }

    /// The rows of key `n` are `rows[starts[n]..starts[n + 1]]`, in order. Gives `(starts, rows)`.
    pub fn rows_by_key(&self) -> (Vec<u32>, Vec<u32>) {
        let mut starts = vec![0; self.firsts.len() + 1];
        self.numbers.iter().for_each(|number| starts[*number as usize] += 1);
        (1..starts.len()).for_each(|at| starts[at] += starts[at - 1]);
        let mut rows = vec![0; self.numbers.len()];
        for (row, number) in self.numbers.iter().enumerate().rev() {
            starts[*number as usize] -= 1;
            rows[starts[*number as usize] as usize] = row as u32;
        }
        (starts, rows)
    }

    fn slot(&self, hash: u64) -> usize {
        let mask = self.slots.len() - 1;
        let mut slot = (hash >> 24) as usize & mask;
        while self.hashes.get(self.slots[slot] as usize).is_some_and(|held| *held != hash) {
            slot = (slot + 1) & mask;
        }
        slot
    }

    fn check(&self, keys: &[ArrayRef], numbers: &[u32]) -> Result<()> {
        let has_same_types = zip(keys, &self.keys).all(|(a, b)| a.data_type() == b.data_type());
        if has_same_types
            && fit_a_word(keys)
            && fit_a_word(&self.keys)
            && !has_nulls(keys)
            && !has_nulls(&self.keys)
        {
            return Ok(());
        }
        let first = |number: &u32| self.firsts.get(*number as usize).copied().unwrap_or(NONE);
        let rows: Vec<u32> = numbers.iter().map(first).collect();
        for (sought, held) in zip(keys, &self.keys) {
            if !agree(sought, held, &rows)? {
                return exec_err!("two keys have one hash");
            }
        }
        Ok(())
    }
}

fn hashes(keys: &[ArrayRef]) -> Result<Vec<u64>> {
    let mut hashes = vec![0; keys[0].len()];
    match fit_a_word(keys) {
        true => hash_words(keys, &mut hashes),
        false => _ = create_hashes(keys, &RandomState::default(), &mut hashes)?,
    }
    // DataFusion leaves a hash as it is for a null, so keys with nulls in other places would collide.
    for (nulls, place) in zip(keys, 1_u64..).filter_map(|(key, at)| Some((key.nulls()?, at))) {
        let mix = |row: usize| hashes[row] = (hashes[row] ^ place).wrapping_mul(GOLDEN_RATIO);
        (!nulls.inner()).set_indices().for_each(mix);
    }
    Ok(hashes)
}

/// As a block does, or a block and a place in it.
fn fit_a_word(keys: &[ArrayRef]) -> bool {
    let width = |key: &ArrayRef| key.data_type().primitive_width();
    match keys {
        [key] => matches!(width(key), Some(4 | 8)),
        [a, b] => [width(a), width(b)] == [Some(4); 2],
        _ => false,
    }
}

fn has_nulls(keys: &[ArrayRef]) -> bool {
    keys.iter().any(|it| it.null_count() > 0)
}

/// Each step can be undone, so keys without nulls are equal if their hashes are.
fn hash_words(keys: &[ArrayRef], hashes: &mut [u64]) {
    for data in keys.iter().map(Array::to_data) {
        let is_wide = data.data_type().primitive_width() == Some(8);
        match is_wide {
            true => hashes.copy_from_slice(&data.buffer(0)[..data.len()]),
            false => zip(&mut *hashes, data.buffer::<u32>(0))
                .for_each(|(hash, value)| *hash = *hash << 32 | u64::from(*value)),
        }
        let earlier = if is_wide { 0 } else { u64::MAX << 32 };
        if let Some(nulls) = data.nulls() {
            (!nulls.inner()).set_indices().for_each(|row| hashes[row] &= earlier);
        }
    }
    for hash in hashes {
        let stirred = (*hash ^ *hash >> 32 ^ GOLDEN_RATIO).wrapping_mul(GOLDEN_RATIO);
        *hash = (stirred ^ stirred >> 32).wrapping_mul(GOLDEN_RATIO);
    }
}

/// Whether each value of `a` equals that of `b` in its row among `rows`.
fn agree(a: &ArrayRef, b: &ArrayRef, rows: &[u32]) -> Result<bool> {
    let pairs = Pairs { rows, nulls: [a.nulls(), b.nulls()] };
    Ok(match (a.data_type(), a.data_type().primitive_width()) {
        (ty, _) if ty != b.data_type() => return exec_err!("keys differ in their layout"),
        (DataType::Binary, _) => {
            let (a, b) = (a.as_binary::<i32>(), b.as_binary::<i32>());
            pairs.all(|i, j| same(a.value(i), b.value(j)))
        }
        (DataType::Utf8, _) => {
            let (a, b) = (a.as_string::<i32>(), b.as_string::<i32>());
            pairs.all(|i, j| same(a.value(i).as_bytes(), b.value(j).as_bytes()))
        }
        (DataType::FixedSizeBinary(_), _) => {
            let (a, b) = (a.as_fixed_size_binary(), b.as_fixed_size_binary());
            pairs.all(|i, j| same(a.value(i), b.value(j)))
        }
        (_, Some(4)) => pairs.all_of_width::<4>(a, b),
        (_, Some(8)) => pairs.all_of_width::<8>(a, b),
        _ => {
            let compare = make_comparator(a, b, Default::default())?;
            pairs.all(|i, j| compare(i, j).is_eq())
        }
    })
}

struct Pairs<'a> {
    rows: &'a [u32],
    nulls: [Option<&'a NullBuffer>; 2],
}

impl Pairs<'_> {
    fn all(&self, same: impl Fn(usize, usize) -> bool) -> bool {
        let pairs = self.rows.iter().enumerate().filter(|(_, row)| **row != NONE);
        let mut pairs = pairs.map(|(at, row)| (at, *row as usize));
        let is_null = |side: usize, row| self.nulls[side].is_some_and(|it| it.is_null(row));
        match self.nulls {
            [None, None] => pairs.all(|(i, j)| same(i, j)),
            _ => pairs.all(|(i, j)| match (is_null(0, i), is_null(1, j)) {
                (false, false) => same(i, j),
                (a, b) => a == b,
            }),
        }
    }

    fn all_of_width<const N: usize>(&self, a: &ArrayRef, b: &ArrayRef) -> bool {
        let data = [a, b].map(|it| it.to_data());
        let [a, b] = data.each_ref().map(|it| &it.buffers()[0].as_chunks::<N>().0[it.offset()..]);
        self.all(|i, j| a[i] == b[j])
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{BinaryArray, Int32Array, Int64Array};

    use super::*;

    #[test]
    fn nulls_in_other_places_differ_and_a_collision_is_noticed() {
        let column = |values: [Option<i64>; 2]| Arc::new(Int64Array::from(values.to_vec())) as _;
        let keys = [column([Some(7); 2]), column([Some(1), None]), column([None, Some(1)])];
        assert!(KeyTable::new(&keys).unwrap().is_unique());
        let short = |values: &[Option<i32>]| Arc::new(Int32Array::from(values.to_vec())) as _;
        let (zero, one) = (Some(0), Some(1));
        let keys = [
            short(&[zero, None, zero, None, one, zero]),
            short(&[zero, zero, None, None, zero, one]),
        ];
        let table = KeyTable::new(&keys).unwrap();
        assert!(table.is_unique());
        assert_eq!(table.find(&keys.map(|it| it.slice(3, 3)), false).unwrap(), [NONE, 4, 5]);

        let bytes = |value: &[u8]| [Arc::new(BinaryArray::from(vec![value])) as ArrayRef];
        let table = KeyTable::new(&bytes(&[1; 32])).unwrap();
        assert!(table.check(&bytes(&[1; 32]), &[0]).is_ok());
        assert!(table.check(&bytes(&[2; 32]), &[0]).is_err());
    }
}
