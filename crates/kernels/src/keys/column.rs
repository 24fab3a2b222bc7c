//! One column of keys, as bytes in any layout, and the three passes that a table makes over it.

use std::iter::zip;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BinaryViewArray};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use multiversion::multiversion;

use crate::{NULL, even_width, same};

/// In place of a width: values are of any, or null.
const ANY: usize = 0;

/// Runs `$body` with `$WIDTH` a constant, at which hashing and comparing take a few instructions.
macro_rules! specialised {
    ($width:expr, $WIDTH:ident => $body:expr) => {
        specialised!($width, $WIDTH => $body, 4 8 20 32 42 66)
    };
    ($width:expr, $WIDTH:ident => $body:expr, $($common:literal)*) => {
        match $width {
            $($common => {
                const $WIDTH: usize = $common;
                $body
            })*
            _ => {
                const $WIDTH: usize = ANY;
                $body
            }
        }
    };
}

pub struct Column {
    pub ty: DataType,
    layout: Layout,
    pub nulls: Option<NullBuffer>,
}

enum Layout {
    Even(Buffer, usize),
    Uneven(BinaryArray),
    Views(BinaryViewArray),
}

impl Column {
    pub fn new(array: &ArrayRef) -> Result<Self, ArrowError> {
        let dense = |values: BinaryArray| match even_width(values.offsets()) {
            Some(width) => Layout::Even(values.values().slice(values.offsets()[0] as usize), width),
            None => Layout::Uneven(values),
        };
        let layout = match array.data_type() {
            DataType::Binary => dense(array.as_binary().clone()),
            DataType::Utf8 => dense(array.as_string::<i32>().clone().into()),
            DataType::BinaryView => Layout::Views(array.as_binary_view().clone()),
            DataType::Utf8View => Layout::Views(array.as_string_view().clone().to_binary_view()),
            DataType::FixedSizeBinary(width) => {
                Layout::Even(array.as_fixed_size_binary().values().clone(), *width as usize)
            }
            DataType::Boolean => {
                Layout::Even(array.as_boolean().values().iter().map(u8::from).collect(), 1)
            }
            ty if let Some(width) = ty.primitive_width() => {
                let data = array.to_data();
                Layout::Even(data.buffers()[0].slice(data.offset() * width), width)
            }
            DataType::LargeBinary | DataType::LargeUtf8 => {
                let bytes = arrow::compute::cast(array, &DataType::LargeBinary)?;
                Layout::Views(bytes.as_binary::<i64>().into())
            }
            ty => return Err(ArrowError::InvalidArgumentError(format!("{ty} is no key"))),
        };
        let nulls = array.nulls().filter(|it| it.null_count() > 0).cloned();
        Ok(Self { ty: array.data_type().clone(), layout, nulls })
    }

    fn width(&self) -> usize {
        match self.layout {
            Layout::Even(_, width) if self.nulls.is_none() => width,
            _ => ANY,
        }
    }

    /// Gives each row's value. `WIDTH` is [`ANY`], or its own.
    #[inline(always)]
    fn values<'a, const WIDTH: usize>(&'a self) -> impl Fn(usize) -> Option<&'a [u8]> {
        let even: &[u8] = if let Layout::Even(bytes, _) = &self.layout { bytes } else { &[] };
        #[inline(always)]
        move |row| match &self.layout {
            _ if WIDTH != ANY => Some(&even[row * WIDTH..][..WIDTH]),
            _ if self.nulls.as_ref().is_some_and(|it| it.is_null(row)) => None,
            Layout::Even(_, width) => Some(&even[row * width..][..*width]),
            Layout::Uneven(values) => Some(values.value(row)),
            Layout::Views(values) => Some(values.value(row)),
        }
    }

    /// Marks those of `rows` that differ from the row before, which there must be.
    pub fn mark_changes(&self, rows: Range<usize>, changed: &mut [bool]) {
        specialised!(self.width(), WIDTH => mark_changes::<WIDTH>(self, rows, changed));
    }

    /// Mixes the value of each of `rows` into its hash, in the same way for every layout.
    pub fn hash(&self, rows: &[u32], hashes: &mut [u64], seed: u64) {
        specialised!(self.width(), WIDTH => hash::<WIDTH>(self, rows, hashes, seed));
    }

    /// Whether each of `rows` has the value that `other` has in the same one of `theirs`, unless that is [`NULL`].
    pub fn agrees(&self, rows: &[u32], other: &Self, theirs: &[u32]) -> bool {
        let width = if self.width() == other.width() { self.width() } else { ANY };
        specialised!(width, WIDTH => agree::<WIDTH>(self, rows, other, theirs))
    }
}

#[inline(always)]
fn equal(a: Option<&[u8]>, b: Option<&[u8]>) -> bool {
    a.zip(b).map_or(a.is_none() && b.is_none(), |(a, b)| same(a, b))
}

#[multiversion(targets("x86_64+avx2+bmi2"))]
fn mark_changes<const WIDTH: usize>(column: &Column, rows: Range<usize>, changed: &mut [bool]) {
    if let (Layout::Even(bytes, _), 1..) = (&column.layout, WIDTH) {
        let values = &bytes.as_chunks::<WIDTH>().0[rows.start - 1..rows.end];
        for (changed, (before, value)) in zip(changed, zip(values, &values[1..])) {
            *changed |= if WIDTH <= 8 { before != value } else { !same(before, value) };
        }
        return;
    }
    let value = column.values::<ANY>();
    for (changed, row) in zip(changed, rows) {
        *changed = *changed || !equal(value(row - 1), value(row));
    }
}

#[multiversion(targets("x86_64+avx2+bmi2"))]
fn hash<const WIDTH: usize>(column: &Column, rows: &[u32], hashes: &mut [u64], seed: u64) {
    let value = column.values::<WIDTH>();
    for (hash, row) in zip(hashes, rows) {
        *hash = match value(*row as usize) {
            Some(bytes) => mix(*hash, bytes, seed),
            None => fold(*hash, !seed),
        };
    }
}

#[multiversion(targets("x86_64+avx2+bmi2"))]
fn agree<const WIDTH: usize>(a: &Column, of_a: &[u32], b: &Column, of_b: &[u32]) -> bool {
    let (a, b, mut all) = (a.values::<WIDTH>(), b.values::<WIDTH>(), true);
    for (own, other) in zip(of_a, of_b) {
        all &= *other == NULL || equal(a(*own as usize), b(*other as usize));
    }
    all
}

/// As foldhash mixes, but inlined at each width.
#[inline(always)]
fn mix(mut hash: u64, bytes: &[u8], seed: u64) -> u64 {
    let seed = seed.wrapping_add(2 * bytes.len() as u64);
    let halves = |hash: u64, pair: &[u8; 16]| {
        let pair = u128::from_le_bytes(*pair);
        fold(hash ^ pair as u64, seed ^ (pair >> 64) as u64)
    };
    if let Some(last) = bytes.last_chunk() {
        for pair in bytes[..bytes.len() - 1].as_chunks().0 {
            hash = halves(hash, pair);
        }
        return halves(hash, last);
    }
    let word = |it: &[u8; 8]| u64::from_le_bytes(*it);
    let half = |it: &[u8; 4]| u64::from(u32::from_le_bytes(*it));
    let (low, high) = match (bytes.first_chunk().zip(bytes.last_chunk()), bytes) {
        (Some((first, _)), _) if bytes.len() == 8 => (word(first), 0),
        (Some((first, last)), _) => (word(first), word(last)),
        _ if let Some((first, last)) = bytes.first_chunk().zip(bytes.last_chunk()) => {
            (half(first) << 32 | half(last), 0)
        }
        _ => (bytes.iter().fold(0, |all, byte| all << 8 | u64::from(*byte)), 0),
    };
    fold(hash ^ low, seed ^ high)
}

#[inline(always)]
pub fn fold(a: u64, b: u64) -> u64 {
    let product = u128::from(a) * u128::from(b);
    product as u64 ^ (product >> 64) as u64
}
