//! Which blocks an export shows that it has every row of.
//!
//! Rows never show that: three shards of four look like the whole of a filtered table. And a file
//! speaks only for itself, so a block is vouched for only if no other file leaves it open.

use itertools::Itertools;
use rebundle_model::api::tables::{Import, ImportFlags};
use rebundle_model::census::Vouching;
use rebundle_model::{BlockRange, BlockSet};

use crate::{File, names};

/// What matters here of one file.
#[derive(Clone, Copy)]
pub struct Witness<'a> {
    pub name: &'a str,
    /// From its lowest row to its highest.
    pub rows: Option<BlockRange>,
    /// A manifest or a count of parts shows that its export lacks no file, or its importer says so.
    pub is_counted: bool,
    /// A file that is kept from the version before has had its say.
    pub is_new: bool,
}

impl<'a> Witness<'a> {
    pub fn of(file: &'a File, flags: ImportFlags, previous: Option<&Import>) -> Self {
        let replaces = flags.replace && previous.is_some();
        let (listed, is_new) = (&file.input.file, file.schema.is_some());
        let is_counted =
            listed.origin.is_counted || replaces || is_new && flags.allow_missing_shards;
        Self {
            name: &file.name,
            rows: (listed.rows > 0).then_some(listed.blocks),
            is_counted,
            is_new,
        }
    }

    /// Its folder and dataset, and the blocks of which its name says that it has all rows.
    fn claim(&self) -> Option<((&'a str, &'a str), BlockRange)> {
        let named = names::parse(self.name).filter(|it| !it.is_part)?;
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
    let (mut named, mut counted, mut open, mut added) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for file in files {
        let claim = file.claim();
        added.extend(claim.map(|it| it.1).or(file.rows).filter(|_| file.is_new));
        match claim {
            Some(claim) => named.push(claim),
            None if file.is_counted => counted.extend(file.rows),
            None => open.extend(file.rows),
        }
    }
    let whole: BlockSet = named.iter().map(|(_, blocks)| *blocks).collect();
    // One partition's file does not stand in for another's.
    for series in named.into_iter().into_group_map().into_values() {
        open.extend(BlockSet::from(series).gaps().ranges());
    }
    let where_rows = BlockSet::from(counted).difference(&whole);
    Vouching { whole, where_rows }.within(&BlockSet::from(added).difference(&open.into()))
}

#[cfg(test)]
mod tests {
    use rebundle_model::list_ranges;

    use super::*;

    /// Files that are called `counted` are.
    fn vouched(files: &[(&str, u64, u64)], is_meant: bool) -> [String; 2] {
        let files = files.iter().map(|&(name, start, end)| Witness {
            name,
            rows: (start < end).then_some(BlockRange { start, end }),
            is_counted: name == "counted" || is_meant,
            is_new: true,
        });
        let found = of(files);
        [found.whole, found.where_rows].map(|it| list_ranges(it.ranges()))
    }

    #[test]
    fn a_name_vouches_unless_it_is_untrue_or_of_a_part() {
        let files =
            [("0_to_999.pq", 5, 6), ("1000_to_1999.pq", 0, 0), ("2000_to_3000.pq", 2000, 3001)];
        assert_eq!(vouched(&files, false), ["0:3001", "none"]);
        assert_eq!(vouched(&[("0_to_999.pq", 0, 2000)], false), ["none"; 2]);
        assert_eq!(vouched(&[("0_to_999_part1.pq", 0, 1000)], false), ["none"; 2]);
    }

    #[test]
    fn no_file_vouches_for_the_blocks_that_another_leaves_open() {
        let files = [("0_to_2999.pq", 0, 3000), ("counted", 3000, 5000), ("shard", 2000, 4000)];
        assert_eq!(vouched(&files, false), ["0:2000", "4000:5000"]);
        assert_eq!(vouched(&files, true), ["0:3000", "3000:5000"]);
        let files =
            [("a/0_to_2999.pq", 0, 1), ("b/0_to_999.pq", 0, 1), ("b/2000_to_2999.pq", 0, 0)];
        assert_eq!(vouched(&files, false), ["0:1000, 2000:3000", "none"]);
    }
}
