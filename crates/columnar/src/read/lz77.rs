//! Decompresses LZ4 and Snappy, 64 bytes at a time.
//!
//! A chain's pages are short literals and short matches, in no order that a processor could predict,
//! and their matches often overlap themselves. The libraries branch on all of that. Here each takes
//! one load, one shuffle and one store, and what that writes too much is written over by the next.

pub(super) mod hadoop;
mod stream;
mod window;

use std::hint::select_unpredictable as pick;

pub(super) use self::stream::SnappyReader;
use self::window::{BLOCK, Block, Kernel, Window};

#[derive(Clone, Copy, Debug)]
pub(super) enum Format {
    Lz4,
    Snappy,
    /// As many of its elements as are whole and fit, `after` so many bytes of earlier output.
    SnappyElements {
        after: usize,
    },
}

/// How much input was left, and where the output ends.
struct Stop {
    unread: usize,
    end: usize,
}

/// What [`decompress`] needs of its output beyond the bytes that it gives.
pub(super) const SPARE_BYTES: usize = BLOCK;

/// Fills all of `out` but its spare bytes. None if `input` is damaged, or is of another size.
pub(super) fn decompress(format: Format, input: &[u8], out: &mut [u8]) -> Option<()> {
    Kernel::best().run(format, input, out).map(drop)
}

#[inline(always)]
fn decode(
    format: Format,
    mut input: &[u8],
    out: &mut [u8],
    repeat: impl Fn(&Block, usize) -> Block,
) -> Option<Stop> {
    let (is_whole, after) = match format {
        Format::Lz4 | Format::Snappy => (true, 0),
        Format::SnappyElements { after } => (false, after),
    };
    let mut out = Window::new(out, after, repeat)?;
    let unread = match format {
        Format::Lz4 => lz4(input, &mut out).map(|()| 0)?,
        _ if is_whole && snappy_size(&mut input)? != out.room() => return None,
        _ => snappy(input, &mut out),
    };
    (!is_whole || (unread, out.room()) == (0, 0)).then_some(Stop { unread, end: out.end() })
}

#[inline(always)]
fn lz4(mut input: &[u8], out: &mut Window<impl Fn(&Block, usize) -> Block>) -> Option<()> {
    loop {
        let token = usize::from(*input.split_off_first()?);
        let length = lz4_length(&mut input, token >> 4)?;
        out.literal(&mut input, length)?;
        let Some((offset, rest)) = input.split_first_chunk() else {
            return input.is_empty().then_some(());
        };
        input = rest;
        let length = 4 + lz4_length(&mut input, token & 15)?;
        out.copy(u16::from_le_bytes(*offset).into(), length)?;
    }
}

/// 15 goes on in the next byte, and 255 in the byte after that.
#[inline(always)]
fn lz4_length(input: &mut &[u8], start: usize) -> Option<usize> {
    let Some(next) = input.first() else { return (start < 15).then_some(start) };
    let mut length = pick(start == 15, 15 + usize::from(*next), start);
    *input = &input[usize::from(start == 15)..];
    let mut goes_on = length == 15 + 255;
    while goes_on {
        let next = *input.split_off_first()?;
        (length, goes_on) = (length + usize::from(next), next == 255);
    }
    Some(length)
}

/// What a tag says of an element of Snappy that fits a block. A literal is given the offset of one
/// block, and a longer element none.
#[derive(Clone, Copy)]
struct Tag {
    length: u16,
    offset: u16,
    /// The rest of the offset, among the bytes that follow.
    mask: u32,
}

static TAGS: [Tag; 256] = {
    let (mut tags, mut tag) = ([Tag { length: 0, offset: 0, mask: 0 }; 256], 0);
    while tag < 256 {
        let high = tag as u16 >> 2;
        tags[tag] = match tag & 3 {
            0 => {
                Tag { length: high + 1, offset: if high < 60 { BLOCK as u16 } else { 0 }, mask: 0 }
            }
            1 => Tag { length: 4 + (high & 7), offset: high >> 3 << 8, mask: 0xff },
            2 => Tag { length: high + 1, offset: 0, mask: 0xffff },
            _ => Tag { length: high + 1, offset: 0, mask: 0 },
        };
        tag += 1;
    }
    tags
};

/// Takes the header, which says how many bytes the elements give.
fn snappy_size(input: &mut &[u8]) -> Option<usize> {
    let header = input.split_off(..=input.iter().take(5).position(|byte| *byte < 0x80)?)?;
    Some(header.iter().rfold(0, |size, byte| size << 7 | usize::from(byte & 0x7f)))
}

/// It stops before the first element that it cannot add, and says how much input is left.
#[inline(always)]
fn snappy(mut input: &[u8], out: &mut Window<impl Fn(&Block, usize) -> Block>) -> usize {
    loop {
        while let Some([tag, next @ ..]) = input.first_chunk::<{ 1 + BLOCK }>() {
            let (Tag { length, offset, mask }, tag) = (TAGS[usize::from(*tag)], usize::from(*tag));
            let number = u32::from_le_bytes(*next.first_chunk().expect("it is a block"));
            let (offset, is_literal) =
                (usize::from(offset) | (number & mask) as usize, tag & 3 == 0);
            if out.short(is_literal, next, offset, length.into()).is_none() {
                break;
            }
            input = &input[1 + pick(is_literal, (tag >> 2) + 1, tag & 3)..];
        }
        let unread = input.len();
        if snappy_element(&mut input, out).is_none() {
            return unread;
        }
    }
}

#[inline(always)]
fn snappy_element(
    input: &mut &[u8],
    out: &mut Window<impl Fn(&Block, usize) -> Block>,
) -> Option<()> {
    let tag = usize::from(*input.split_off_first()?);
    let (Tag { length, offset, .. }, kind) = (TAGS[tag], tag & 3);
    let number = input.split_off(..[(tag >> 2).saturating_sub(59), 1, 2, 4][kind])?;
    let is_long = !number.is_empty();
    let number = number.iter().rfold(0, |all, byte| all << 8 | usize::from(*byte));
    match kind {
        0 => out.literal(input, if is_long { number + 1 } else { length.into() }),
        _ => out.copy(usize::from(offset) | number, length.into()),
    }
}

#[cfg(test)]
mod tests;
