//! LZ4 as Hadoop frames it, which Spark writes for `compression=lz4`.
//!
//! A block has its plain size, and then chunks, each with its packed size. The `parquet` crate takes
//! only a block of one chunk, and Hadoop begins another after about 256 KiB.

use super::{Format, SPARE_BYTES, lz4_length};

/// As [`super::decompress`]. None also for the other forms that go by this codec's name.
pub fn decompress(mut input: &[u8], out: &mut [u8]) -> Option<()> {
    let mut written = 0;
    while !input.is_empty() {
        let end = written + size(&mut input)?;
        while written < end {
            let packed = size(&mut input)?;
            let chunk = input.split_off(..packed)?;
            let next = Some(written + plain_size(chunk)?).filter(|it| *it <= end)?;
            super::decompress(Format::Lz4, chunk, out.get_mut(written..next + SPARE_BYTES)?)?;
            written = next;
        }
    }
    (written + SPARE_BYTES == out.len()).then_some(())
}

fn size(input: &mut &[u8]) -> Option<usize> {
    Some(u32::from_be_bytes(*input.split_off(..4)?.first_chunk()?) as usize)
}

/// No header has it, so the lengths of the literals and matches are added up.
fn plain_size(mut chunk: &[u8]) -> Option<usize> {
    let mut size = 0;
    loop {
        let token = usize::from(*chunk.split_off_first()?);
        let literal = lz4_length(&mut chunk, token >> 4)?;
        size += chunk.split_off(..literal)?.len();
        if chunk.split_off(..2).is_none() {
            return Some(size);
        }
        size += 4 + lz4_length(&mut chunk, token & 15)?;
    }
}
