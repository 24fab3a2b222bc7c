//! Decompresses Snappy's raw format.
//!
//! In hex text, literals and copies are short and alternate at random, so a decoder that branches
//! on their kind or length mostly waits for its wrong guesses. Here each is one move of 64 bytes,
//! whose surplus the next one overwrites. journal/reader-kernels.md times it against the libraries.

use std::hint::select_unpredictable;

/// The longest copy that the format has.
const BLOCK: usize = 64;
/// Output is zeroed this far ahead, so that it is still in the cache when it is written.
const AHEAD: usize = 16 << 10;

/// What an element's first byte says. The offset is zero for a literal, and for a rare kind.
#[derive(Clone, Copy)]
struct Tag {
    length: u16,
    high_bits: u16,
    /// The offset's bits among the next two bytes.
    mask: u16,
    /// At a smaller offset, one move is not enough.
    least_offset: u16,
}

static TAGS: [Tag; 256] = {
    let rare = Tag { length: 0, high_bits: 0, mask: 0, least_offset: 1 };
    let (mut tags, mut tag) = ([rare; 256], 0);
    while tag < 256 {
        let (length, short) = ((tag >> 2) + 1, (tag >> 2 & 7) + 4);
        tags[tag as usize] = match tag & 3 {
            0 if length <= 60 => Tag { length, least_offset: 0, ..rare },
            1 => Tag { length: short, high_bits: tag >> 5 << 8, mask: 0xff, least_offset: short },
            2 => Tag { length, high_bits: 0, mask: 0xffff, least_offset: length },
            _ => rare,
        };
        tag += 1;
    }
    tags
};

/// Adds to `out`, and gives `size` if `packed` is sound and holds exactly that many bytes.
pub(super) fn append(packed: &[u8], size: usize, out: &mut Vec<u8>) -> Option<usize> {
    let last = packed.iter().take(5).position(|byte| *byte < 0x80)?;
    let (stated, mut rest) = packed.split_at(last + 1);
    if stated.iter().rfold(0, |all, byte| all << 7 | usize::from(byte & 0x7f)) != size {
        return None;
    }
    let (start, mut end) = (out.len(), 0);
    loop {
        (rest, end) = common_elements(rest, &mut out[start..], end);
        let Some(tag) = rest.split_off_first().map(|tag| usize::from(*tag)) else {
            return (end == size).then_some(size);
        };
        let mut number = |bytes: usize| {
            Some(rest.split_off(..bytes)?.iter().rfold(0, |all, byte| all << 8 | *byte as usize))
        };
        let (length, offset) = match (tag & 3, tag >> 2) {
            (0, length @ ..60) => (length + 1, None),
            (0, bytes) => (number(bytes - 59)? + 1, None),
            (1, high) => ((high & 7) + 4, Some(high >> 3 << 8 | number(1)?)),
            (2, length) => (length + 1, Some(number(2)?)),
            (_, length) => (length + 1, Some(number(4)?)),
        };
        if start + end + length + BLOCK > out.len() {
            out.resize(start + size.min(end + length + AHEAD), 0);
        }
        let out = out[start..].get_mut(..end + length)?;
        match offset {
            None => out[end..].copy_from_slice(rest.split_off(..length)?),
            Some(0) => return None,
            Some(offset) => {
                // A copy may overlap itself. Each round then doubles the pattern.
                let (from, mut to) = (end.checked_sub(offset)?, end);
                while to < out.len() {
                    let count = (to - from).min(out.len() - to);
                    out.copy_within(from..from + count, to);
                    to += count;
                }
            }
        }
        end += length;
    }
}

/// Goes on from `end` until an element is rare, unsound, or near the end of either side.
#[inline(never)]
fn common_elements<'a>(packed: &'a [u8], out: &mut [u8], mut end: usize) -> (&'a [u8], usize) {
    let (Some(last_at), Some(last_end)) =
        (packed.len().checked_sub(BLOCK + 1), out.len().checked_sub(BLOCK))
    else {
        return (packed, end);
    };
    let mut at = 0;
    while at <= last_at && end <= last_end {
        let [tag, literal @ ..] = packed[at..].first_chunk::<{ BLOCK + 1 }>().expect("it fits");
        let (tag, kind) = (usize::from(*tag), usize::from(*tag & 3));
        let Tag { length, high_bits, mask, least_offset } = TAGS[tag];
        let offset = usize::from(u16::from_le_bytes([literal[0], literal[1]]) & mask | high_bits);
        if offset >= least_offset.into()
            && let Some(from) = end.checked_sub(offset)
        {
            let copied = out[from..].first_chunk().expect("a block follows the end");
            let block = *select_unpredictable(kind == 0, literal, copied);
            out[end..end + BLOCK].copy_from_slice(&block);
        } else if offset == 1 && end > 0 {
            let byte = out[end - 1];
            out[end..end + BLOCK].fill(byte);
        } else {
            break;
        }
        end += usize::from(length);
        at += select_unpredictable(kind == 0, (tag >> 2) + 2, kind + 1);
    }
    (&packed[at..], end)
}

#[cfg(test)]
mod tests {
    use parquet::basic::Compression;
    use parquet::compression::{CodecOptions, create_codec};
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    fn decompress(packed: &[u8], size: usize) -> Option<Vec<u8>> {
        let mut out = vec![7; 3];
        super::append(packed, size, &mut out).map(|_| out.split_off(3))
    }

    #[test]
    fn agrees_with_the_snap_crate_on_sound_and_damaged_input() {
        let snap = create_codec(Compression::SNAPPY, &CodecOptions::default());
        let (mut snap, mut refused) = (snap.unwrap().unwrap(), 0);
        for seed in 0..3000 {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let (mut plain, size) = (vec![0], 1 << random.random_range(0..17));
            while plain.len() < size {
                let [length, reach] = [8, 17].map(|bits| 1 << random.random_range(0..bits));
                let offset = random.random_range(1..=plain.len().min(reach));
                let is_new = random.random_bool(0.4);
                for _ in 0..random.random_range(1..=length) {
                    plain.push(if is_new { random.random() } else { plain[plain.len() - offset] });
                }
            }
            let mut packed = Vec::new();
            snap.compress(&plain, &mut packed).unwrap();
            assert!(decompress(&packed, plain.len()) == Some(plain.clone()), "seed {seed}");
            for _ in 0..10 {
                let (mut packed, at) = (packed.clone(), random.random_range(0..packed.len()));
                match random.random_range(0..8) {
                    0 => packed.truncate(at),
                    1 => packed[at] = 0,
                    _ => packed[at] = random.random(),
                }
                let mut expected = Vec::new();
                let written = snap.decompress(&packed, &mut expected, Some(plain.len()));
                let expected = (written.ok() == Some(plain.len())).then_some(expected);
                refused += usize::from(expected.is_none());
                assert!(decompress(&packed, plain.len()) == expected, "seed {seed}");
            }
        }
        assert!((5000..25_000).contains(&refused), "{refused}");
    }
}
