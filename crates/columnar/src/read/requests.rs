//! Turns the ranges that a scan wants into those that it asks a store for.
//!
//! Beside its bytes, each request costs MinIO a stripe of 1 MiB, wherever it ends. So requests are
//! few and long, unless that takes many bytes that nobody wants.

use std::ops::Range;

use super::checksums::{Chunk, WINDOW_BYTES};

/// Sending a gap this wide costs less than another request, on any store.
const NARROW_GAP_BYTES: u64 = 128 << 10;
/// A store reads no more for a gap this wide than for another request.
const WIDE_GAP_BYTES: u64 = 1 << 20;
/// Wide gaps may add one byte for so many that are wanted.
const WANTED_PER_WASTED: u64 = 8;
/// One connection to S3 is slower than the decoder, so ranges are joined only up to this length.
const MAX_JOINED_BYTES: u64 = 8 << 20;
/// Columns in windows give up room to whole ones until they hold one of so many of their bytes.
const MAX_BYTES_PER_HELD: u64 = 3;

/// Sorted ranges that do not overlap, with each `wanted` range inside one of them. No wide gap takes
/// them past `most` bytes.
pub(super) fn covering(mut wanted: Vec<Range<u64>>, most: u64) -> Vec<Range<u64>> {
    wanted.sort_unstable_by_key(|range| range.start);
    // The longest is waited for in any case, and a little more hardly delays it.
    let longest = wanted.iter().map(length).max().unwrap_or(0);
    let longest = MAX_JOINED_BYTES.max(longest + longest / 4);
    let near = joined(wanted.clone(), longest, |gap| gap <= NARROW_GAP_BYTES);
    let mut spare = total(&near) / WANTED_PER_WASTED;
    let wide = joined(wanted, longest, |gap| {
        let fills_wide = (NARROW_GAP_BYTES + 1..=WIDE_GAP_BYTES.min(spare)).contains(&gap);
        spare -= if fills_wide { gap } else { 0 };
        fills_wide || gap <= NARROW_GAP_BYTES
    });
    if wide.len() < near.len() && total(&wide) <= most { wide } else { near }
}

/// `fills` is asked about the width of each gap that could be filled.
fn joined(
    mut sorted: Vec<Range<u64>>,
    longest: u64,
    mut fills: impl FnMut(u64) -> bool,
) -> Vec<Range<u64>> {
    sorted.dedup_by(|next, kept| {
        let both = hull(kept.clone(), next.clone());
        let joins =
            next.start < kept.end || length(&both) <= longest && fills(next.start - kept.end);
        if joins {
            *kept = both;
        }
        joins
    });
    sorted
}

/// What a chunk holds at least, since only whole windows can be checked.
pub(super) fn least_windows(chunk: &Chunk) -> u64 {
    length(&chunk.range).min(chunk.window_crcs.len().min(2) as u64 * WINDOW_BYTES)
}

/// Of chunks that do not fit in `room` together, those that are fetched whole all the same, and so
/// share their requests: the shortest, while the others keep enough for long windows.
pub(super) fn short_enough<'a>(
    chunks: impl Iterator<Item = &'a Chunk>,
    mut room: u64,
) -> Vec<Range<u64>> {
    let mut chunks = Vec::from_iter(chunks);
    chunks.sort_by_key(|chunk| length(&chunk.range));
    let mut rest: u64 = chunks.iter().map(|chunk| length(&chunk.range)).sum();
    let fits = |chunk: &&Chunk| {
        let bytes = length(&chunk.range);
        (room, rest) = (room.saturating_sub(bytes), rest - bytes);
        bytes == least_windows(chunk) || room > rest / MAX_BYTES_PER_HELD
    };
    chunks.into_iter().take_while(fits).map(|chunk| chunk.range.clone()).collect()
}

pub(super) fn holds(outer: &Range<u64>, inner: &Range<u64>) -> bool {
    outer.start <= inner.start && inner.end <= outer.end
}

pub(super) fn hull(a: Range<u64>, b: Range<u64>) -> Range<u64> {
    a.start.min(b.start)..a.end.max(b.end)
}

pub(super) fn length(range: &Range<u64>) -> u64 {
    range.end - range.start
}

pub(super) fn total(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(length).sum()
}
