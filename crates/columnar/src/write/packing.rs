//! Parquet's encodings of integers: runs and bit-packing.

use std::ops::BitOr;

use arrow::array::{ArrowNativeTypeOp, NullBufferBuilder};
use multiversion::multiversion;
use parquet::util::bit_util::num_required_bits;

use crate::page_header::put_varint;

/// Where runs of one index are shorter than this on average, nothing is gained by finding them.
const SHORT_RUN: usize = 2;

/// The definition levels of a flat column, which are its validity bitmap. That is then emptied.
pub(super) fn levels(valid: &mut NullBufferBuilder) -> Vec<u8> {
    let (rows, mut run) = (valid.len(), Vec::new());
    match valid.finish().filter(|nulls| nulls.null_count() > 0) {
        Some(nulls) => {
            put_varint(&mut run, (rows.div_ceil(8) as u64) << 1 | 1);
            run.extend_from_slice(&nulls.validity()[..rows.div_ceil(8)]);
        }
        None => {
            put_varint(&mut run, (rows as u64) << 1);
            run.push(1);
        }
    }
    [&(run.len() as u32).to_le_bytes(), &run[..]].concat()
}

/// How many differ from the one before. The first counts.
#[multiversion(targets("x86_64+avx2"))]
pub(super) fn changes(indices: &[u32]) -> usize {
    let mut changes = 1;
    for [before, index] in indices.array_windows() {
        changes += u32::from(before != index);
    }
    changes as usize
}

/// About the size of packed indices into a dictionary of so many `entries`.
pub(super) fn index_bytes(indices: usize, changes: usize, entries: usize) -> usize {
    let width = usize::from(num_required_bits(entries.max(2) as u64 - 1));
    (indices * width / 8).min(changes * (width.div_ceil(8) + 2))
}

pub(super) fn pack_indices(indices: &[u32]) -> Vec<u8> {
    let width = num_required_bits(indices.iter().fold(1, |all, index| all | index).into());
    let mut out = Vec::with_capacity(512 + indices.len() * usize::from(width) / 8);
    out.push(width);
    let (mut packed, mut at) = (0, 0);
    if changes(indices) * SHORT_RUN < indices.len() {
        // Packed indices come in groups of eight, so a run can only begin after such a group.
        while let Some(&group @ [index, ..]) = indices[at..].first_chunk::<8>() {
            if group != [index; 8] {
                at += 8;
                continue;
            }
            put_packed(&indices[packed..at], width, &mut out);
            let eights = indices[at..].as_chunks().0.iter().take_while(|it| **it == group).count();
            let rest = indices[at + 8 * eights..].iter().take_while(|it| **it == index).count();
            put_varint(&mut out, (8 * eights as u64 + rest as u64) << 1);
            out.extend_from_slice(&index.to_le_bytes()[..usize::from(width).div_ceil(8)]);
            at += 8 * eights + rest;
            packed = at;
        }
    }
    put_packed(&indices[packed..], width, &mut out);
    out
}

/// Zeros fill the last group.
fn put_packed(indices: &[u32], width: u8, out: &mut Vec<u8>) {
    let (groups, rest) = indices.as_chunks::<8>();
    if !indices.is_empty() {
        put_varint(out, (indices.len().div_ceil(8) as u64) << 1 | 1);
        pack(groups.as_flattened(), width, out);
    }
    if !rest.is_empty() {
        pack(&std::array::from_fn::<_, 8, _>(|at| *rest.get(at).unwrap_or(&0)), width, out);
    }
}

pub(super) trait Integer:
    ArrowNativeTypeOp + BitOr<Output = Self> + Ord + Into<i64>
{
}
impl Integer for u32 {}
impl Integer for i32 {}
impl Integer for i64 {}

/// Appends groups of eight values, in which no bit beyond `width` is set.
#[inline(always)]
pub(super) fn pack<T: Integer>(values: &[T], width: u8, out: &mut Vec<u8>) {
    macro_rules! by_width {
        ($($bits:literal)*) => {
            match width {
                0 => {}
                $($bits => pack_bits::<T, $bits>(values, out),)*
                _ => pack_wide(values, width.into(), out),
            }
        };
    }
    by_width!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24);
}

fn pack_bits<T: Integer, const BITS: usize>(values: &[T], out: &mut Vec<u8>) {
    let (groups, start) = (values.as_chunks::<8>().0, out.len());
    out.resize(start + groups.len() * BITS, 0);
    for (packed, values) in out[start..].as_chunks_mut::<BITS>().0.iter_mut().zip(groups) {
        let mut words = [0_u64; 4];
        for (index, value) in values.iter().enumerate() {
            let (value, at) = ((*value).into() as u64, index * BITS);
            words[at / 64] |= value << (at % 64);
            if at % 64 + BITS > 64 {
                words[at / 64 + 1] |= value >> (64 - at % 64);
            }
        }
        packed.copy_from_slice(&words.map(u64::to_le_bytes).as_flattened()[..BITS]);
    }
}

fn pack_wide<T: Integer>(values: &[T], width: usize, out: &mut Vec<u8>) {
    let (mut bits, mut used) = (0_u128, 0);
    for value in values {
        bits |= u128::from((*value).into() as u64 & u64::MAX >> (64 - width)) << used;
        used += width;
        if used >= 64 {
            out.extend_from_slice(&(bits as u64).to_le_bytes());
            (bits, used) = (bits >> 64, used - 64);
        }
    }
    out.extend_from_slice(&bits.to_le_bytes()[..used / 8]);
}

/// The least and the greatest. Before AVX2, x86 cannot compare several at once.
#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
pub(super) fn bounds<T: Integer>(values: &[T]) -> Option<(i64, i64)> {
    let (mut least, mut most) = (*values.first()?, *values.first()?);
    for value in values {
        (least, most) = (least.min(*value), most.max(*value));
    }
    Some((least.into(), most.into()))
}
