//! Which blocks an export shows that it has every row of.
//!
//! Rows never show that: three shards of four look like the whole of a filtered table. And a file
//! speaks only for itself, so a block is vouched for only if no other file leaves it open.
//!
//! Files that share blocks are shards or partitions, whatever they are called. Any of those may be
//! missing, or end early, so none of their export's names vouches.
//!
//! Nor does a manifest or a count of parts. It shows that no file was lost, and not which blocks the
//! extractor put in them.

use itertools::Itertools;
use rebundle_model::census::Vouching;
use rebundle_model::{BlockRange, BlockSet};

use crate::shards::exports;
use crate::{File, names};

/// A file's folder and dataset, and the blocks of which its name says that it has all rows.
type Claim<'a> = ((&'a str, &'a str), BlockRange);

/// What matters here of one file.
#[derive(Clone, Copy)]
pub struct Witness<'a> {
    pub name: &'a str,
    /// From its lowest row to its highest.
    pub rows: Option<BlockRange>,
    /// A file that is kept from the version before has had its say.
    pub is_new: bool,
}

impl<'a> Witness<'a> {
    pub fn of(file: &'a File) -> Self {
        let (listed, is_new) = (&file.input.file, file.schema.is_some());
        Self { name: &file.name, rows: (listed.rows > 0).then_some(listed.blocks), is_new }
    }

    fn claim(&self) -> Option<Claim<'a>> {
        let named =
            names::parse(self.name).filter(|it| !it.is_part && !exports::is_a_share(self.name))?;
        let (blocks, rows) = (named.blocks, self.rows.unwrap_or(named.blocks));
        let folder = self.name.rsplit_once('/').unwrap_or_default().0;
        // A row may show that a round end is inclusive.
        (blocks.start <= rows.start && rows.end - 1 <= blocks.end).then(|| {
            ((folder, named.dataset), BlockRange { end: blocks.end.max(rows.end), ..blocks })
        })
    }
}

/// What the new ones among all of a version's files vouch for.
pub fn of<'a>(files: impl IntoIterator<Item = Witness<'a>>) -> Vouching {
    let mut files = files.into_iter().map(|it| (it, it.claim())).collect_vec();
    take_empty_overlaps_once(&mut files);
    let is_shared = shares_a_claim(files.iter());
    let (mut named, mut open, mut added) = (Vec::new(), Vec::new(), Vec::new());
    for (file, claim) in files {
        added.extend(claim.map(|it| it.1).or(file.rows).filter(|_| file.is_new));
        match claim.filter(|_| !is_shared) {
            Some(claim) => named.push(claim),
            None => open.extend(file.rows),
        }
    }
    let claimed: BlockSet = named.iter().map(|(_, blocks)| *blocks).collect();
    // One partition's file does not stand in for another's.
    for series in named.into_iter().into_group_map().into_values() {
        open.extend(BlockSet::from(series).gaps().ranges());
    }
    Vouching { named: claimed, ..Vouching::default() }
        .within(&BlockSet::from(added).difference(&open.into()))
}

/// An empty file may repeat the kept ones' last blocks, where they have no rows either. It claims only later ones.
fn take_empty_overlaps_once(files: &mut Vec<(Witness, Option<Claim>)>) {
    let kept = || files.iter().filter(|it| !it.0.is_new);
    let quiet_from = kept().filter_map(|it| Some(it.0.rows?.end)).max().unwrap_or(0);
    let end = kept().filter_map(|it| Some(it.1?.1.end)).max().unwrap_or(0);
    files.retain_mut(|(file, claim)| match claim {
        Some((_, blocks)) if file.is_new && file.rows.is_none() && quiet_from <= blocks.start => {
            blocks.start = blocks.start.max(end);
            blocks.start < blocks.end
        }
        Some(_) | None => true,
    });
}

/// The blocks that the kept files' names vouched for, if the new ones show those files to be parts.
pub fn withdrawn(files: &[Witness]) -> BlockSet {
    let files = files.iter().map(|it| (*it, it.claim())).collect_vec();
    let kept = files.iter().filter(|(file, _)| !file.is_new);
    match shares_a_claim(files.iter()) && !shares_a_claim(kept.clone()) {
        true => kept.filter_map(|(_, claim)| claim.map(|it| it.1)).collect(),
        false => BlockSet::default(),
    }
}

/// The places of those `files` on which it depends what later ones vouch for, and of those that could share a
/// claim with a file before or after them all.
pub(crate) fn telling(files: &[Witness]) -> Vec<usize> {
    let files = files.iter().map(|it| (*it, it.claim())).collect_vec();
    let claims = files.iter().enumerate().filter_map(|(at, (file, claim))| {
        let ((folder, dataset), blocks) = (*claim)?;
        // A folder that is named for its blocks gets no later ones.
        let has_range = file.name.rsplit_once('/') == Some((folder, dataset));
        Some(((if has_range { "" } else { folder }, dataset), (blocks.end, at)))
    });
    let mut found = Vec::from_iter(claims.into_grouping_map().max().into_values().map(|it| it.1));
    for spans in spans(files.iter()).into_group_map_by(|it| it.1).into_values() {
        found.extend(spans.iter().min().map(|it| it.2));
        found.extend(spans.iter().max_by_key(|it| it.0.end).map(|it| it.2));
    }
    found.extend(sharers(files.iter()).into_iter().flatten());
    found
}

fn shares_a_claim<'a>(files: impl Iterator<Item = &'a (Witness<'a>, Option<Claim<'a>>)>) -> bool {
    sharers(files).is_some()
}

/// Each file's span, whether its name claims that, and its place.
fn spans<'a>(
    files: impl Iterator<Item = &'a (Witness<'a>, Option<Claim<'a>>)>,
) -> impl Iterator<Item = (BlockRange, bool, usize)> {
    files.enumerate().filter_map(|(at, (file, claim))| {
        Some((claim.map(|it| it.1).or(file.rows)?, claim.is_some(), at))
    })
}

/// The places of a span that a name claims and another that overlaps it. Names with exclusive ends meet in one block.
fn sharers<'a>(
    files: impl Iterator<Item = &'a (Witness<'a>, Option<Claim<'a>>)>,
) -> Option<[usize; 2]> {
    let (mut end_of_any, mut end_of_claims) = ((0, 0), (0, 0));
    spans(files).sorted().find_map(|(BlockRange { start, end }, is_claim, at)| {
        let earlier = if is_claim { end_of_any } else { end_of_claims };
        let end = ((end - 1).max(start + 1), at);
        end_of_any = end_of_any.max(end);
        if is_claim {
            end_of_claims = end_of_claims.max(end);
        }
        (start < earlier.0).then_some([earlier.1, at])
    })
}

#[cfg(test)]
mod tests {
    use rebundle_model::list_ranges;

    use super::*;

    fn vouched(files: &[(&str, u64, u64)]) -> String {
        let files = files.iter().map(|&(name, start, end)| Witness {
            name,
            rows: (start < end).then_some(BlockRange { start, end }),
            is_new: true,
        });
        list_ranges(of(files).blocks().ranges())
    }

    #[test]
    fn a_name_vouches_unless_it_is_untrue_or_of_a_part() {
        let files =
            [("0_to_999.pq", 5, 6), ("1000_to_1999.pq", 0, 0), ("2000_to_3000.pq", 2000, 3001)];
        assert_eq!(vouched(&files), "0:3001");
        assert_eq!(vouched(&[("0_to_999.pq", 0, 2000)]), "none");
        assert_eq!(vouched(&[("0_to_999_part1.pq", 0, 1000)]), "none");
    }

    #[test]
    fn no_file_vouches_for_the_blocks_that_another_leaves_open() {
        let files = [("0_to_2999.pq", 0, 3000), ("day", 3000, 5000), ("shard", 3000, 4000)];
        assert_eq!(vouched(&files), "0:3000");
        let files =
            [("a/1000_to_1999.pq", 0, 0), ("b/0_to_999.pq", 0, 1), ("b/2000_to_2999.pq", 0, 0)];
        assert_eq!(vouched(&files), "0:1000, 2000:3000");
    }

    #[test]
    fn an_empty_file_may_repeat_the_last_blocks_only_where_they_have_no_rows() {
        for (last_row, expected) in [(989, "1000:1100"), (990, "none")] {
            let rows = Some(BlockRange { start: 0, end: last_row + 1 });
            let empty = ["990_to_994.pq", "995_to_1099.pq"];
            let empty = empty.map(|name| Witness { name, rows: None, is_new: true });
            let kept = Witness { name: "0_to_999.pq", rows, is_new: false };
            let found = of([kept].into_iter().chain(empty));
            assert_eq!(list_ranges(found.blocks().ranges()), expected);
        }
    }

    #[test]
    fn no_name_vouches_in_an_export_whose_files_share_blocks() {
        let files = [("0_to_2999.pq", 0, 3000), ("day", 3000, 5000), ("shard", 2000, 4000)];
        assert_eq!(vouched(&files), "none");
        let files =
            [("a/0_to_2999.pq", 0, 1), ("b/0_to_999.pq", 0, 1), ("b/2000_to_2999.pq", 0, 0)];
        assert_eq!(vouched(&files), "none");
        assert_eq!(vouched(&[("a/5_to_5.pq", 5, 6), ("b/5_to_5.pq", 5, 6)]), "none");
        let seam = [("0_to_500.pq", 0, 500), ("500_to_999.pq", 500, 1000)];
        assert_eq!(vouched(&seam), "0:1000");
    }
}
