//! Decides what is left to compare, and shares that between workers.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use futures::future::try_join_all;
use rebundle_model::hash_keys::{Compare, Compared, HashFact, IndexPart, Repeats, Segment};

use crate::index::id;
use crate::{Desk, Result};

/// A share with fewer entries is not worth its process.
const LEAST_SHARE: u64 = 4 << 20;
/// Each share asks each segment for a range, and a store may read a whole MiB to answer. With so many,
/// a full segment's ranges are about that long.
const USUAL_SHARES: u64 = 64;
/// It takes 2 GiB of scratch.
const LARGEST_SHARE: u64 = 128 << 20;
/// A share holds the hashes that it searches for in memory.
const SOUGHT_PER_SHARE: u64 = 1 << 20;
/// About how many entries are read to find one hash.
const READ_PER_SOUGHT: u64 = 16 << 10;

/// Takes the parts of each column.
pub async fn compare_parts(
    desk: &impl Desk,
    indexes: &[Vec<IndexPart>],
    earlier: Option<&HashFact>,
) -> Result<Compared> {
    if let Some(fact) = earlier
        && let Some(Change { added, kept }) = Change::since(fact, indexes)
        && entries(&added) < entries(&kept).min(USUAL_SHARES * SOUGHT_PER_SHARE)
    {
        let mut compared = compare(desk, &added, &kept).await?;
        compared.repeats.add(&fact.repeats);
        return Ok(compared);
    }
    let all = indexes.iter().flatten().flat_map(|part| part.segments.clone());
    compare(desk, &Vec::from_iter(all), &[]).await
}

#[derive(Default)]
struct Change {
    added: Vec<Segment>,
    /// Their repeats are exactly the fact's.
    kept: Vec<Segment>,
}

impl Change {
    /// None if some of the fact's repeats may have gone.
    fn since(fact: &HashFact, indexes: &[Vec<IndexPart>]) -> Option<Self> {
        let mut change = Self::default();
        for (column, parts) in indexes.iter().enumerate() {
            let mut unseen: HashSet<_> = fact.parts.get(column)?.iter().collect();
            for part in parts {
                let own = [id(part)];
                let was_compared = [&own[..], &part.made_of[..]]
                    .into_iter()
                    .find(|ids| !ids.is_empty() && ids.iter().all(|it| unseen.contains(it)));
                match was_compared {
                    Some(ids) => {
                        ids.iter().for_each(|it| _ = unseen.remove(it));
                        change.kept.extend_from_slice(&part.segments);
                    }
                    None => change.added.extend_from_slice(&part.segments),
                }
            }
            if !unseen.is_empty() && fact.repeats != Repeats::default() {
                return None;
            }
        }
        Some(change)
    }
}

/// The repeats of the hashes in `segments`, there and in those that they are compared `against`.
pub async fn compare(
    desk: &impl Desk,
    segments: &[Segment],
    against: &[Segment],
) -> Result<Compared> {
    let own = entries(segments);
    let searched = |it: &Segment| {
        let span = it.layout.map_or(u64::MAX, |it| it.highest - it.lowest);
        let read = (own * READ_PER_SOUGHT) as f64 * (span as f64 / u64::MAX as f64);
        it.entries.min(read as u64)
    };
    let least = if against.is_empty() { 0 } else { own.div_ceil(SOUGHT_PER_SHARE) };
    let ask = |prefixes| {
        let (segments, against) = (within(segments, &prefixes), within(against, &prefixes));
        desk.ask(Compare { segments, against, prefixes })
    };
    let asks = shares(own + against.iter().map(searched).sum::<u64>(), least).map(ask);
    let mut all = Compared::default();
    for Compared { repeats, lost } in try_join_all(Vec::from_iter(asks)).await? {
        all.lost.extend(lost);
        all.repeats.add(&repeats);
    }
    Ok(all)
}

pub fn entries(segments: &[Segment]) -> u64 {
    segments.iter().map(|segment| segment.entries).sum()
}

/// Cuts all prefixes into at `least` so many ranges, for work on that many entries.
pub fn shares(entries: u64, least: u64) -> impl Iterator<Item = RangeInclusive<u64>> {
    let usual = entries.div_ceil(LEAST_SHARE).min(USUAL_SHARES);
    let shares = u128::from(usual.max(entries.div_ceil(LARGEST_SHARE)).max(least));
    let start = move |share: u128| (share << u64::BITS) / shares;
    (0..shares).map(move |share| start(share) as u64..=(start(share + 1) - 1) as u64)
}

/// Those that may have some of these prefixes.
pub fn within(segments: &[Segment], prefixes: &RangeInclusive<u64>) -> Vec<Segment> {
    let overlaps = |it: &&Segment| {
        it.layout.is_none_or(|it| it.lowest <= *prefixes.end() && *prefixes.start() <= it.highest)
    };
    segments.iter().filter(overlaps).cloned().collect()
}
