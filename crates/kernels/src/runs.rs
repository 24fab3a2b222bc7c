//! Runs of equal values. A block's or a transaction's fields repeat in each of its rows, so work on them
//! need only be done for the first of each run.

use multiversion::multiversion;

use crate::same;

/// How many runs these `values` make.
#[multiversion(targets("x86_64+avx2"))]
pub fn count<const WIDTH: usize>(values: &[[u8; WIDTH]]) -> usize {
    let mut count = u32::from(!values.is_empty());
    for [before, value] in values.array_windows() {
        count += u32::from(before != value);
    }
    count as usize
}

/// Writes each value's run to `numbers`, and each run's first row to `firsts`. Says how many there are.
#[inline(always)]
pub fn number<const WIDTH: usize>(
    values: &[[u8; WIDTH]],
    numbers: &mut [u32],
    firsts: &mut [u32],
) -> usize {
    let (numbers, mut count) = (&mut numbers[..values.len()], 0);
    for (row, value) in values.iter().enumerate() {
        firsts[count] = row as u32;
        count += usize::from(row == 0 || !same(&values[row - 1], value));
        numbers[row] = count as u32 - 1;
    }
    count
}
