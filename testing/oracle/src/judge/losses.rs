//! Whether putting one content in the place of another loses a row of the chain.
//!
//! A row is *lost* if the bundle had it, whole exports would have kept it, and the bundle lacks it
//! now. Such a loss is excused only where nothing shows it, so that the files could as well be whole
//! ones of another chain, and the function meant as it is.

use itertools::Itertools;

use super::content::Content;
use super::version::Version;
use crate::script::chain::{BUNDLE_BLOCKS, Row, block_of_value, blocks_of};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Loss {
    None,
    /// An uncounted export was short when the bundle first read it.
    Unknowable,
    /// With what shows it.
    Evident(String),
}

/// `whole` is the trace that whole exports would have given `new`.
pub fn judge(old: &Content, new: &Content, whole: &[Row]) -> Loss {
    if whole == new.trace {
        return Loss::None;
    }
    let values = |trace: &[Row]| trace.iter().map(|row| row.value).sorted_unstable().collect_vec();
    let (had, has, due) = (values(&old.trace), values(&new.trace), values(whole));
    let is_lost = |row: &&Row| {
        let count = |values: &[i64]| {
            let from = values.partition_point(|it| *it < row.value);
            values[from..].iter().take_while(|it| **it == row.value).count()
        };
        count(&has) < count(&had).min(count(&due))
    };
    // A total keeps a row under another block, where a join can lose it too.
    let blocks =
        whole.iter().filter(is_lost).flat_map(|row| [block_of_value(row.value), row.block]);
    let mut loss = Loss::None;
    for block in blocks.dedup() {
        let mut short = new.reads.iter().filter(|version| version.block(block).lacks_rows());
        if let Some(sign) = short.find_map(|version| sign(old, new, version, block)) {
            return Loss::Evident(format!("{sign}, in block {block}"));
        }
        loss = Loss::Unknowable;
    }
    loss
}

/// What shows that `short` lacks rows of this block, to someone who does not know the chain.
fn sign(old: &Content, new: &Content, short: &Version, block: u32) -> Option<&'static str> {
    let rows = |version: &Version| version.block(block).rows;
    let fullest = |content: &Content| {
        content.reads.iter().filter(|it| it.dataset == short.dataset).map(|it| rows(it)).max()
    };
    let earlier = old.reads.iter().filter(|it| it.table == short.table).map(|it| rows(it)).min();
    if earlier > Some(rows(short)) {
        return Some("an earlier version of the source had more rows");
    }
    let has_given_way =
        |before: &Version| before.dataset == short.dataset && !new.reads_table(before.table);
    let replaces_a_fuller_one = !old.reads_table(short.table)
        && old.reads.iter().any(|it| has_given_way(it) && rows(it) > rows(short));
    // Beside a new import that looks just like the old one, `short` could be any other new source.
    let has_look_alike = |before: &Version| {
        let bundle = (block / BUNDLE_BLOCKS) as usize;
        let mut others =
            new.reads.iter().filter(|it| it.table != short.table && !old.reads_table(it.table));
        has_given_way(before)
            && others.any(|it| {
                it.is_keyed == before.is_keyed
                    && it.compares(before, blocks_of(bundle..bundle + 1), |now, was| {
                        was == 0 || now == was
                    })
            })
    };
    let mut fuller =
        old.reads.iter().filter(|it| it.dataset == short.dataset && rows(it) > rows(short));
    if (fullest(new) < fullest(old) || replaces_a_fuller_one)
        && !fuller.all(|it| has_look_alike(it))
    {
        return Some("the export that was read before had more rows");
    }
    if new.rows_in(block) >= old.rows_in(block) {
        return None;
    }
    if short.block(block).is_in_glaring_hole() {
        return Some("the table has fewer rows inside a hole of a source");
    }
    (!old.reads.iter().any(|it| it.table == short.table || has_given_way(it)))
        .then_some("the table has fewer rows with a new source that nobody vouched for")
}
