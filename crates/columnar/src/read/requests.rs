//! Turns the ranges that a scan wants into those that it asks a store for.
//!
//! A store reads whole stripes, even for one byte. So no two requests should touch the same stripe,
//! unless that takes many bytes that nobody wants.

use std::ops::Range;

/// MinIO's.
pub(super) const STRIPE_BYTES: u64 = 1 << 20;
/// Sending a gap this wide costs less than another request, on any store.
const NARROW_GAP_BYTES: u64 = 128 << 10;
/// Wider gaps may add one byte for so many that are wanted.
const WANTED_PER_WASTED: u64 = 8;
/// One connection to S3 is slower than the decoder, so longer ranges go in several requests.
const MAX_REQUEST_BYTES: u64 = 8 << 20;

/// Sorted ranges that do not overlap, and cover all that is `wanted`. No wide gap takes them past
/// `most` bytes.
pub(super) fn covering(mut wanted: Vec<Range<u64>>, most: u64) -> Vec<Range<u64>> {
    wanted.sort_unstable_by_key(|range| range.start);
    let near = joined(wanted, |gap| length(&gap) <= NARROW_GAP_BYTES);
    let bytes = total(&near);
    let mut spare = (bytes / WANTED_PER_WASTED).min(most.saturating_sub(bytes));
    let mut gaps = Vec::from_iter(near.windows(2).map(|pair| pair[0].end..pair[1].start));
    gaps.sort_by_key(length);
    gaps.retain(|gap| {
        let left = spare.checked_sub(length(gap)).filter(|_| length(gap) <= STRIPE_BYTES);
        left.inspect(|left| spare = *left).is_some()
    });
    joined(near, |gap| gaps.contains(&gap)).into_iter().flat_map(cut_at_stripes).collect()
}

fn joined(mut sorted: Vec<Range<u64>>, fills: impl Fn(Range<u64>) -> bool) -> Vec<Range<u64>> {
    sorted.dedup_by(|next, kept| {
        let joins = next.start <= kept.end || fills(kept.end..next.start);
        if joins {
            kept.end = kept.end.max(next.end);
        }
        joins
    });
    sorted
}

/// As few requests as will do, of about one length.
fn cut_at_stripes(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let first = range.start / STRIPE_BYTES;
    let stripes = range.end.div_ceil(STRIPE_BYTES) - first;
    let count = stripes.div_ceil(MAX_REQUEST_BYTES / STRIPE_BYTES);
    let border = move |nth: u64| {
        ((first + stripes * nth / count) * STRIPE_BYTES).clamp(range.start, range.end)
    };
    (0..count).map(move |nth| border(nth)..border(nth + 1)).filter(|it| !it.is_empty())
}

pub(super) fn length(range: &Range<u64>) -> u64 {
    range.end - range.start
}

pub(super) fn total(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(length).sum()
}
