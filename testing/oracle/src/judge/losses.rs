//! Whether putting one content in the place of another loses a row of the chain.
//!
//! A row is *lost* if the bundle had it and lacks it now, and either whole exports would have kept it,
//! or its source is no longer read. Such a loss is excused only if the same files and commands could be meant:
//! the user has vouched for what is read, or an edit reads no export that is shorter than one which the
//! bundle had read already.

use itertools::Itertools;

use super::Table;
use super::content::Content;
use super::version::Version;
use crate::script::chain::{Row, block_of_value, blocks_of, in_blocks, in_bundle};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Loss {
    None,
    /// An uncounted export was short when the bundle first read it.
    Unknowable,
    /// With what shows it.
    Evident(String),
}

pub struct Swap<'a> {
    pub tables: &'a [Table],
    pub bundle: usize,
    pub old: &'a Content,
    pub new: &'a Content,
    /// The imports behind `new`. For an update, only those that it reads beside its target.
    pub reads: Vec<&'a Version>,
    /// The trace that whole exports would have given `new`.
    pub whole: &'a [Row],
}

/// How often a trace has a row of the chain.
fn counter(trace: &[Row]) -> impl Fn(&Row) -> usize {
    let values = trace.iter().map(|row| row.value).sorted_unstable().collect_vec();
    move |row| {
        let from = values.partition_point(|it| *it < row.value);
        values[from..].iter().take_while(|it| **it == row.value).count()
    }
}

impl Swap<'_> {
    pub fn loss(&self) -> Loss {
        // Whatever they were made from, the table still has them all. A total has no index.
        let are_totals =
            [self.old, self.new].iter().any(|it| it.rows.iter().all(|it| it.index == 0));
        let [had, has] = [self.old, self.new].map(|it| {
            it.rows
                .iter()
                .counts_by(|row| (row.block, row.value, (!are_totals).then_some(row.index)))
        });
        if had.iter().all(|(row, times)| has.get(row) >= Some(times)) {
            return Loss::None;
        }
        self.loss_of_a_source().map_or_else(|| self.loss_by_a_short_export(), Loss::Evident)
    }

    /// A source that is no longer read counts as one without rows, unless all others are vouched for.
    fn loss_of_a_source(&self) -> Option<String> {
        let Self { old, new, .. } = self;
        let mut dropped = old.givers.iter().filter(|it| !new.reads_table(it.table));
        dropped.find_map(|before| {
            let (had, has) = (counter(&old.trace), counter(&new.trace));
            let versions = || old.reads.iter().filter(|was| was.table == before.table);
            let successors =
                new.reads.iter().filter(|it| versions().any(|was| self.has_counts_of(it, was)));
            let successors = successors.map(|it| it.table).collect_vec();
            // The function has then left it out by itself.
            let is_still_read = |row: &Row| {
                let mut holders = new.reads.iter().filter(|it| it.rows.binary_search(row).is_ok());
                holders.any(|it| old.reads_table(it.table) || successors.contains(&it.table))
            };
            let lost = in_bundle(&before.rows, self.bundle)
                .iter()
                .filter(|it| has(it) == 0 && had(it) > 0 && !is_still_read(it));
            let block = lost.map(|row| row.block).find(|&it| !self.is_vouched_for(before, it))?;
            Some(format!(
                "a source is no longer read, beside one that nobody vouched for in block {block}"
            ))
        })
    }

    /// The user's word is behind all that is read in this `block`, or behind a new export of a `dropped`
    /// source while the others have the counts that they had.
    fn is_vouched_for(&self, dropped: &Version, block: u32) -> bool {
        let Self { old, new, .. } = self;
        let is_vouched = |it: &Version| it.block(block).has_users_word();
        let has_new_export = (new.reads.iter()).any(|it| {
            it.dataset == dropped.dataset && !old.reads_table(it.table) && is_vouched(it)
        });
        let is_as_before = |it: &Version| {
            let mut versions = old.reads.iter().filter(|was| was.table == it.table);
            let blocks = blocks_of(self.bundle..self.bundle + 1);
            old.reads_table(it.table)
                && versions.all(|was| it.compares(was, blocks.clone(), |now, was| now == was))
        };
        new.reads.iter().all(|it| is_vouched(it) || has_new_export && is_as_before(it))
    }

    fn loss_by_a_short_export(&self) -> Loss {
        let Self { old, new, whole, .. } = *self;
        if whole == new.trace {
            return Loss::None;
        }
        let (had, has, due) = (counter(&old.trace), counter(&new.trace), counter(whole));
        let lost = whole.iter().filter(|row| has(row) < had(row).min(due(row)));
        let mut loss = Loss::None;
        // A total keeps a row under another block, where a join can lose it too.
        let places =
            lost.flat_map(|row| [block_of_value(row.value), row.block].map(|it| (it, row.value)));
        for (block, value) in places.dedup() {
            // The row came from a source that is still read, and lacks it now by the user's word.
            let has_it = |it: &Version| {
                in_blocks(&it.rows, block..block + 1).iter().any(|it| it.value == value)
            };
            let is_withdrawn = old.reads.iter().filter(|was| has_it(was)).map(|was| {
                let now = || self.reads.iter().filter(|it| it.table == was.table);
                now().next().is_some()
                    && now().all(|it| !has_it(it) && it.block(block).has_users_word())
            });
            let is_withdrawn =
                is_withdrawn.dedup().eq([true]) && !self.reads.iter().any(|it| has_it(it));
            let is_blameless =
                |it: &Version| is_withdrawn && old.reads.iter().any(|was| std::ptr::eq(&**was, it));
            let suspects = self.reads.iter().filter(|it| !is_blameless(it));
            let mut short = suspects.filter(|it| it.lacks_rows(block, it.present(self.tables)));
            if let Some(sign) = short.find_map(|version| self.sign(version, block)) {
                return Loss::Evident(format!("{sign}, in block {block}"));
            }
            loss = Loss::Unknowable;
        }
        loss
    }

    /// What shows that `short` lacks rows of this block, to someone who does not know the chain.
    fn sign(&self, short: &Version, block: u32) -> Option<&'static str> {
        let Self { old, new, reads, .. } = self;
        let rows = |version: &Version| version.block(block).rows;
        let exports = || old.reads.iter().filter(|it| it.dataset == short.dataset);
        let earlier = exports().filter(|it| it.table == short.table).map(|it| rows(it)).min();
        if earlier > Some(rows(short)) {
            return Some("an earlier version of the source had more rows");
        }
        let is_new = |it: &Version| !old.reads_table(it.table);
        // An update is no other for going into a copy first.
        let is_copy = new.ancestors.iter().any(|(_, it)| std::ptr::eq(&**it, *old));
        let has_given_way = |before: &Version| {
            reads.iter().all(|it| it.table != before.table)
                || is_copy
                    && is_new(short)
                    && new.paths_of(before.table) <= old.paths_of(before.table)
        };
        let is_made_up_for = |before: &Version| {
            reads.iter().any(|it| it.dataset == short.dataset && rows(it) >= rows(before))
        };
        let has_fallen = |before: &Version| match has_given_way(before) {
            true => is_new(short) || !is_made_up_for(before),
            false => {
                new.reads.iter().all(|it| it.dataset != short.dataset || rows(it) < rows(before))
            }
        };
        // A rerun may leave out one that gave nothing, as it could be of any dataset.
        let counts = |it: &Version| {
            new.reads_table(it.table) || old.givers.iter().any(|giver| giver.table == it.table)
        };
        let mut fuller = exports().filter(|it| rows(it) > rows(short) && counts(it));
        if fuller.any(|it| has_fallen(it)) {
            return Some("the export that was read before had more rows");
        }
        if !exports().any(|it| has_rows_of(short, it, block)) {
            return Some("the bundle had read no export that is as short");
        }
        if new.rows_in(block) >= old.rows_in(block) || !new.is_shaped_by(short.table) {
            return None;
        }
        if short.block(block).is_in_glaring_hole() {
            return Some("the table has fewer rows inside a hole of a source");
        }
        // One with the rows of an export that was read before is that export again.
        let is_another = |it: &Version| {
            new.reads_table(it.table)
                && !(self.has_counts_of(short, it) && has_rows_of(short, it, block))
        };
        (is_new(short) && exports().all(|it| is_another(it)))
            .then_some("the table has fewer rows with a new source that nobody vouched for")
    }

    /// Wherever `before` had rows.
    fn has_counts_of(&self, version: &Version, before: &Version) -> bool {
        let blocks = blocks_of(self.bundle..self.bundle + 1);
        version.compares(before, blocks, |now, was| was == 0 || now == was)
    }
}

fn has_rows_of(version: &Version, other: &Version, block: u32) -> bool {
    in_blocks(&other.rows, block..block + 1).iter().all(|it| version.rows.binary_search(it).is_ok())
}
