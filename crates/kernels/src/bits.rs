//! Turns a bitmap into a selection vector.

use arrow::buffer::BooleanBuffer;
use multiversion::multiversion;

#[multiversion(targets("x86_64+avx2+popcnt"))]
pub fn set_places(bits: &BooleanBuffer) -> Vec<u32> {
    let count = bits.count_set_bits();
    if count == bits.len() {
        return (0..count as u32).collect();
    }
    if count < bits.len() / 32 {
        return bits.set_indices_u32().collect();
    }
    // Eight are written for each byte, and those too many are written over.
    let (mut places, mut end) = (vec![0; count + 8], 0);
    for (byte, start) in bits.sliced().iter().take(bits.len().div_ceil(8)).zip((0..).step_by(8)) {
        let eight = &mut places[end..end + 8];
        eight.copy_from_slice(&SET_BITS[usize::from(*byte)].map(|bit| start + u32::from(bit)));
        end = count.min(end + byte.count_ones() as usize);
    }
    places.truncate(count);
    places
}

/// For each byte, the places of its set bits.
static SET_BITS: [[u8; 8]; 256] = {
    let (mut all, mut at) = ([[0; 8]; 256], 0_usize);
    while at < 256 * 8 {
        let (byte, bit) = (at / 8, at % 8);
        if byte >> bit & 1 == 1 {
            all[byte][(byte & ((1 << bit) - 1)).count_ones() as usize] = bit as u8;
        }
        at += 1;
    }
    all
};
