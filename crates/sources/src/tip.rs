//! An append is checked against the *tip* of a large source: its last files, and a few witnesses of the others.
//!
//! Rows can repeat only within their blocks, so most checks look no further than a new file's neighbours. The
//! few that look at all names see the same in the witnesses. Whatever reaches further back is checked against
//! the whole source.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::api::tables::Import;
use rebundle_model::table::SourceFile;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BlockSet};

use crate::vouching::{self, Witness};
use crate::{known, names, shards};

/// The blocks before a new file whose rows any check reads.
pub const MARGIN: u64 = 2 * BUNDLE_BLOCKS;

/// Those of these `files` that stand for all, to the checks of files with later blocks. The witnesses of several
/// lists together have those of the whole. It keeps their order.
pub fn witnesses(files: Vec<SourceFile>) -> Vec<SourceFile> {
    let shown = Vec::from_iter(files.iter().map(names::shown));
    let each = files.iter().zip(&shown).map(|(file, name)| Witness {
        name,
        rows: (file.rows > 0).then_some(file.blocks),
        is_new: false,
    });
    let mut kept = BTreeSet::from_iter(vouching::telling(&Vec::from_iter(each)));
    // The last of each bucket, dataset and series of parts.
    let mut last = BTreeMap::new();
    for (at, (file, name)) in files.iter().zip(&shown).enumerate() {
        let mut note = |kind, rank: u64| {
            let known = last.entry(kind).or_insert((rank, at));
            *known = (rank, at).max(*known);
        };
        note((0, &*file.bucket, ""), names::span(file).end);
        let named = names::parse(name);
        if let Some(named) = named.filter(|_| file.rows > 0) {
            note((1, named.dataset, ""), named.blocks.overlaps(file.blocks).into());
        }
        // A series whose names all have this file's first block cannot go on among later blocks.
        let own = named.filter(|it| file.rows == 0 || it.blocks.overlaps(file.blocks));
        shards::parts_of(name)
            .filter(|((before, _), _)| own.is_none_or(|it| before.len() <= it.dataset.len()))
            .for_each(|((before, after), number)| note((2, before, after), number));
    }
    kept.extend(last.into_values().map(|it| it.1));
    // Pruning goes by the first.
    kept.insert(0);
    files.into_iter().enumerate().filter(|it| kept.contains(&it.0)).map(|it| it.1).collect()
}

/// Whether an append of this `import` leaves a source as it is before that block, but for the `copies` of rows
/// before a reorg.
pub fn is_beyond(import: &Import, source: &Import, from: u64, reorg: Option<u64>) -> bool {
    let (listing, earlier) = (&import.listing, BlockSet::from(BlockRange { start: 0, end: from }));
    let is_copy = |it: &SourceFile| reorg.is_some_and(|reorg| it.blocks.end <= reorg);
    let is_later = |it: &SourceFile| {
        names::span(it).start + if is_copy(it) { MARGIN } else { 0 } >= from
            && it.origin.projection.is_none()
    };
    let (had, later) =
        (source.listing.coverage(), BlockRange { start: from, end: u64::MAX }.into());
    reorg.is_none_or(|it| it >= from)
        && listing.files.iter().all(is_later)
        && listing.vouching.iter().all(|it| it.blocks().intersection(&earlier).is_empty())
        && had.union(&listing.coverage()).without(&later) == had.without(&later)
        && known::read_as(&import.columns) == known::read_as(&source.columns)
}

#[cfg(test)]
mod tests {
    use rebundle_model::api::drafts::StoredFile;

    use super::*;

    fn file(key: String, start: u64, end: u64) -> SourceFile {
        let unread = StoredFile { key, bytes: 1, etag: "e".into(), projection: None }.unread("b");
        SourceFile { rows: 1, blocks: BlockRange { start, end }, ..unread }
    }

    fn named(folder: &str, start: u64) -> SourceFile {
        file(format!("{folder}/logs__{start}_to_{}.parquet", start + 999), start, start + 1000)
    }

    #[test]
    fn a_few_files_stand_for_any_number_whatever_their_extractor() {
        let forms: [fn(u64, u64) -> String; 6] = [
            |first, last| format!("a/ethereum__logs__{first:08}_to_{last:08}.parquet"),
            |first, last| format!("a/erc20_{first}_to_{last}_part000.parquet"),
            |first, last| format!("a/{first:012}_to_{last:012}.parquet"),
            |first, last| format!("a/{first:010}-{:010}.parquet", last + 1),
            |first, last| format!("a/{first:010}-{last:010}-32ee9457/logs.parquet"),
            |first, _| format!("a/1000/{first}.parquet"),
        ];
        for form in forms {
            let all = (0..40).map(|it| it * 1000).map(|it| file(form(it, it + 999), it, it + 1000));
            let few = witnesses(all.collect());
            assert!(few.len() <= 8, "{} like {}", few.len(), few[0].key);
        }
    }

    #[test]
    fn new_names_vouch_for_the_same_blocks_beside_the_witnesses_as_beside_all_files() {
        let plain = || (0..40).map(|it| named("a", it * 1000));
        let others = [
            None,
            Some(named("b", 7000)),
            Some(file("c/day.parquet".into(), 9500, 10_500)),
            Some(named("b", 40_000)),
        ];
        for other in others {
            let mut old = Vec::from_iter(plain().chain(other));
            old.sort_by_key(|it| it.blocks.start);
            let new = [named("a", 50_000), named("b", 52_000), named("a", 51_000)];
            let vouched = |old: &[SourceFile]| {
                let all =
                    Vec::from_iter(old.iter().chain(&new).map(|it| (names::shown(it), it.blocks)));
                vouching::of(all.iter().enumerate().map(|(at, (name, blocks))| Witness {
                    name,
                    rows: Some(*blocks),
                    is_new: at >= old.len(),
                }))
            };
            for page in [1, 4, 8, 10, 50] {
                let few =
                    witnesses(old.chunks(page).flat_map(|it| witnesses(it.to_vec())).collect());
                assert!(few.len() <= 8, "{}", few.len());
                assert_eq!(vouched(&few), vouched(&old), "in pages of {page}");
            }
        }
    }
}
