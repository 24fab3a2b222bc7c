//! The bundles of whose input the product can have no doubt, so that only the rule for replacing may refuse them.

use std::ops::Range;

use itertools::Itertools;

use super::Judge;
use super::content::Content;
use super::replacing::Swap;
use super::version::Version;
use crate::Scene;
use crate::script::chain::blocks_of;

impl<'a> Judge<'a> {
    /// Nothing if the table lacks the bundle.
    pub(super) fn swap(
        &'a self,
        table: usize,
        bundle: usize,
        new: &'a Content,
    ) -> Option<Swap<'a>> {
        let old = self.tables[table].bundles[bundle].as_ref()?;
        let is_publish = new.making.as_ref().is_some_and(|it| it.table != table);
        Some(Swap { judge: self, table, bundle, old, new, is_publish })
    }

    /// Why the rule for replacing must let these rows in, if it must.
    pub(super) fn must_pass(&self, table: usize, bundle: usize, new: &Content) -> Option<Scene> {
        self.swap(table, bundle, new).map_or(Some(Scene::PlainFirstFill), |it| it.must_pass())
    }

    /// Whether the imports behind new rows surely cover the same blocks of one fork, and all that the table has.
    pub(super) fn has_no_gap(&self, table: usize, bundle: usize, new: &Content) -> bool {
        let all = blocks_of(bundle..bundle + 1);
        let tip = |version: &Version| version.tip.clamp(all.start, all.end);
        let Ok(end) = new.reads.iter().map(|it| tip(it)).all_equal_value() else { return false };
        let held = self.tables[table].bundles[bundle].iter().flat_map(|it| &it.reads);
        let may_mix_forks = self.tables.iter().flat_map(|it| &it.retractions).any(|it| *it < end)
            && match &new.reads[..] {
                [only] => !std::ptr::eq(&**only, only.present(&self.tables)),
                _ => true,
            };
        end > all.start
            && !may_mix_forks
            && held.into_iter().all(|it| tip(it) <= end)
            && new.reads.iter().all(|it| covers(it, all.start..end))
    }
}

/// Rows or the user's word show that it reaches these blocks, and nothing in them looks like a hole.
fn covers(version: &Version, blocks: Range<u32>) -> bool {
    // Nothing shows where a hole ends, if the blocks after it are quiet.
    let continues_a_hole = blocks.start.checked_sub(1).is_some_and(|before| {
        !version.block(before).is_exported && version.block(blocks.start).may_be_doubted()
    });
    let blocks = version.blocks(blocks);
    // Nor that an earlier export reaches into this bundle, if its rows end before it.
    let first_named = blocks.iter().position(|it| it.is_named).filter(|it| *it > 0);
    let begins_late =
        first_named.is_some_and(|at| blocks[..at].iter().all(|it| it.rows == 0 && !it.is_vouched));
    !continues_a_hole
        && !begins_late
        && blocks.iter().all(|it| it.is_exported || !it.may_be_doubted())
        && (blocks.iter().any(|it| it.rows > 0) || blocks.iter().all(|it| it.is_vouched))
}
