//! A side's keys as bytes, its times as numbers, and a hash table that numbers the keys.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BinaryViewArray, Int64Array, UInt8Array, UInt32Array,
    UInt64Array,
};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, UInt8Type, UInt32Type, UInt64Type};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::error::Result;
use prefetch_index::prefetch_index;
use rebundle_abi::dense::cast_layout;
use rebundle_kernels::{NULL, same};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const AHEAD: usize = 16;

/// The first and the last of some [`ordinals`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Times(pub i64, pub i64);

impl Times {
    pub const ALL: Self = Self(i64::MIN, i64::MAX);

    pub fn of(times: &Int64Array) -> Option<Self> {
        Some(Self(arrow::compute::min(times)?, arrow::compute::max(times)?))
    }

    /// Makes `all` reach these too.
    pub fn add_to(self, all: &mut Option<Self>) {
        *all = Some(all.map_or(self, |it| Self(it.0.min(self.0), it.1.max(self.1))));
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.0 <= other.1 && other.0 <= self.1
    }
}

pub fn has_ordinals(ty: &DataType) -> bool {
    ty.is_integer() || matches!(ty, DataType::Timestamp(..) | DataType::Date32 | DataType::Date64)
}

/// Numbers in the order of these `values`, or the other way round. So an as-of join only ever looks back.
pub fn ordinals(values: &ArrayRef, is_reversed: bool) -> Result<Int64Array> {
    let rising: Int64Array = match values.as_primitive_opt::<UInt64Type>() {
        Some(values) => values.unary(|it| it.cast_signed() ^ i64::MIN),
        None => cast(values, &DataType::Int64)?.as_primitive::<Int64Type>().clone(),
    };
    Ok(if is_reversed { rising.unary(|it| !it) } else { rising })
}

/// The values of that type which have these rising [`ordinals`].
pub fn values_at(Times(first, last): Times, ty: &DataType) -> Result<ArrayRef> {
    let both = Int64Array::from(vec![first, last]);
    Ok(match ty {
        DataType::UInt64 => {
            Arc::new(both.unary::<_, UInt64Type>(|it| (it ^ i64::MIN).cast_unsigned()))
        }
        other => cast(&both, other)?,
    })
}

/// None where a key is its own bytes. It takes bytes and text in any layout.
pub struct KeyCodec(Option<(RowConverter, Vec<DataType>)>);

pub struct Keys {
    bytes: Bytes,
    /// The same in every slot and release, since memos keep them. None is zero.
    pub hashes: Vec<u32>,
    /// Those that equal no other.
    nulls: Option<NullBuffer>,
}

enum Bytes {
    Even(Buffer, usize),
    Dense(BinaryArray),
    Views(BinaryViewArray),
    Rows(Rows),
}

impl KeyCodec {
    pub fn new(types: &[DataType], nulls_match: bool) -> Result<Self> {
        use DataType::*;
        let is_plain = match types {
            [] => true,
            _ if nulls_match => false,
            [ty] => ty.is_primitive() || matches!(ty, BinaryView | Utf8View | Binary | Utf8),
            _ => false,
        };
        let fields = types.iter().cloned().map(SortField::new).collect();
        Ok(Self(
            (!is_plain)
                .then(|| RowConverter::new(fields))
                .transpose()?
                .map(|it| (it, types.to_vec())),
        ))
    }

    pub fn encode(&self, columns: &[ArrayRef], rows: usize) -> Result<Keys> {
        let (bytes, nulls) = match (&self.0, columns) {
            (Some((converter, types)), _) => {
                let columns = zip(columns, types).map(|(it, ty)| cast_layout(it, ty));
                (
                    Bytes::Rows(converter.convert_columns(&columns.collect::<Result<Vec<_>>>()?)?),
                    None,
                )
            }
            (None, [only]) => (Bytes::of(only), only.nulls().cloned()),
            (None, _) => (Bytes::Even(Buffer::default(), 0), None),
        };
        let hashes = (0..rows).map(|row| (xxh3_64(bytes.at(row)) >> 32).max(1) as u32).collect();
        Ok(Keys { bytes, hashes, nulls })
    }
}

impl Bytes {
    fn of(column: &Arc<dyn Array>) -> Self {
        match column.data_type() {
            DataType::BinaryView => Self::Views(column.as_binary_view().clone()),
            DataType::Utf8View => Self::Views(column.as_string_view().clone().to_binary_view()),
            DataType::Binary => Self::Dense(column.as_binary().clone()),
            DataType::Utf8 => Self::Dense(column.as_string::<i32>().clone().into()),
            DataType::FixedSizeBinary(width) => {
                Self::Even(column.as_fixed_size_binary().values().clone(), *width as usize)
            }
            other => {
                let width = other.primitive_width().expect("any other key is converted");
                let data = column.to_data();
                Self::Even(data.buffers()[0].slice(data.offset() * width), width)
            }
        }
    }

    #[inline(always)]
    fn at(&self, row: usize) -> &[u8] {
        match self {
            Self::Even(bytes, width) => &bytes[row * width..][..*width],
            Self::Dense(values) => values.value(row),
            Self::Views(values) => values.value(row),
            Self::Rows(rows) => rows.row(row).data(),
        }
    }
}

/// Among so many `slots`. It rises with the hash, so one table's hashes are found in another in one sweep.
#[inline(always)]
pub fn home(hash: u32, slots: usize) -> usize {
    ((u64::from(hash) * slots as u64) >> 32) as usize
}

/// Asks for the slot of a hash that comes some rows after `row`. A search's branches are too hard to
/// foresee for the processor to get that far by itself.
#[inline(always)]
pub fn fetch_home<T>(slots: &[T], hashes: &[u32], row: usize) {
    if let Some(&later) = hashes.get(row + AHEAD) {
        prefetch_index(slots, home(later, slots.len()));
    }
}

/// Numbers keys in the order in which they first come.
#[derive(Clone)]
pub struct KeySet {
    /// Each has a key's hash and number, or [`EMPTY`]. Half are empty at least.
    slots: Vec<(u32, u32)>,
    bytes: Vec<u8>,
    /// Where each key begins, and then where the last one ends. None while all have the same `width`.
    starts: Vec<u32>,
    width: usize,
    len: usize,
}

const EMPTY: (u32, u32) = (0, NULL);

impl Default for KeySet {
    fn default() -> Self {
        Self { slots: vec![EMPTY; 64], bytes: Vec::new(), starts: Vec::new(), width: 0, len: 0 }
    }
}

impl KeySet {
    pub fn to_arrays(&self) -> [ArrayRef; 4] {
        let slots = self.slots.iter().flat_map(|&(hash, number)| [hash, number]);
        [
            Arc::new(UInt32Array::from_iter_values(slots)),
            Arc::new(UInt8Array::from(self.bytes.clone())),
            Arc::new(UInt32Array::from(self.starts.clone())),
            Arc::new(UInt64Array::from(vec![self.width as u64, self.len as u64])),
        ]
    }

    pub fn from_arrays([slots, bytes, starts, sizes]: [ArrayRef; 4]) -> Self {
        let (slots, _) = slots.as_primitive::<UInt32Type>().values().as_chunks();
        let size = |at| sizes.as_primitive::<UInt64Type>().value(at) as usize;
        Self {
            slots: slots.iter().map(|&[hash, number]| (hash, number)).collect(),
            bytes: bytes.as_primitive::<UInt8Type>().values().to_vec(),
            starts: starts.as_primitive::<UInt32Type>().values().to_vec(),
            width: size(0),
            len: size(1),
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn memory(&self) -> usize {
        size_of_val(&self.slots[..]) + self.bytes.len() + size_of_val(&self.starts[..])
    }

    pub fn shrink_to_fit(&mut self) {
        self.bytes.shrink_to_fit();
        self.starts.shrink_to_fit();
    }

    #[inline(always)]
    pub fn key(&self, number: u32) -> &[u8] {
        match self.starts.get(number as usize..number as usize + 2) {
            Some(&[start, end]) => &self.bytes[start as usize..end as usize],
            _ => &self.bytes[number as usize * self.width..][..self.width],
        }
    }

    /// Appends the number of each of these `keys`, none of which is null.
    pub fn add(&mut self, keys: &Keys, numbers: &mut Vec<u32>) {
        numbers.extend(keys.hashes.iter().enumerate().map(|(row, &hash)| {
            fetch_home(&self.slots, &keys.hashes, row);
            let key = keys.bytes.at(row);
            let slot = self.slot(hash, key);
            match self.slots[slot].1 {
                NULL => self.insert(slot, hash, key),
                number => number,
            }
        }));
    }

    /// The number of each, or [`NULL`].
    pub fn find(&self, keys: &Keys) -> Vec<u32> {
        // Within a pass no load waits for another, so their misses of the cache overlap.
        let first = |(row, &hash): (usize, &u32)| {
            fetch_home(&self.slots, &keys.hashes, row);
            self.with_hash(hash).next().unwrap_or(NULL)
        };
        let mut numbers = Vec::from_iter(keys.hashes.iter().enumerate().map(first));
        for row in 0..numbers.len() {
            if let Some(&later) = numbers.get(row + AHEAD) {
                // A key may lie in two lines of the cache. For no key, these are just wasted.
                prefetch_index(&self.bytes, later as usize * self.width);
                prefetch_index(&self.bytes, (later as usize + 1) * self.width);
            }
            if numbers[row] != NULL && !same(self.key(numbers[row]), keys.bytes.at(row)) {
                numbers[row] = self.slots[self.slot(keys.hashes[row], keys.bytes.at(row))].1;
            }
        }
        if let Some(nulls) = &keys.nulls {
            (!nulls.inner()).set_indices().for_each(|row| numbers[row] = NULL);
        }
        numbers
    }

    /// The numbers of all keys with this `hash`.
    #[inline(always)]
    pub fn with_hash(&self, hash: u32) -> impl Iterator<Item = u32> {
        let mut slot = self.home(hash);
        std::iter::from_fn(move || {
            loop {
                let (its, number) = self.slots[slot];
                slot = (slot + 1) & (self.slots.len() - 1);
                if its == hash || number == NULL {
                    return Some(number).filter(|it| *it != NULL);
                }
            }
        })
    }

    #[inline(always)]
    fn home(&self, hash: u32) -> usize {
        home(hash, self.slots.len())
    }

    /// The one that has this `key`, or would get it.
    #[inline(always)]
    fn slot(&self, hash: u32, key: &[u8]) -> usize {
        let mut slot = self.home(hash);
        loop {
            let (its, number) = self.slots[slot];
            if number == NULL || its == hash && same(self.key(number), key) {
                return slot;
            }
            slot = (slot + 1) & (self.slots.len() - 1);
        }
    }

    fn insert(&mut self, slot: usize, hash: u32, key: &[u8]) -> u32 {
        let number = self.len as u32;
        if number == 0 {
            self.width = key.len();
        } else if self.starts.is_empty() && key.len() != self.width {
            self.starts.extend((0..=number).map(|it| it * self.width as u32));
        }
        self.bytes.extend_from_slice(key);
        if !self.starts.is_empty() {
            self.starts
                .push(u32::try_from(self.bytes.len()).expect("it is within a slot's memory"));
        }
        (self.slots[slot], self.len) = ((hash, number), self.len + 1);
        if 2 * self.len > self.slots.len() {
            let more = vec![EMPTY; 2 * self.slots.len()];
            for held in
                std::mem::replace(&mut self.slots, more).into_iter().filter(|it| it.1 != NULL)
            {
                let mut slot = self.home(held.0);
                while self.slots[slot].1 != NULL {
                    slot = (slot + 1) & (self.slots.len() - 1);
                }
                self.slots[slot] = held;
            }
        }
        number
    }
}
