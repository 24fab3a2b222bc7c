//! The replacements of a bundle that are plain work, and so must not be refused.
//!
//! They are those from input that is vouched for, and reruns and edits on the same exports, on
//! longer ones, or on equal ones under other names. A rerun may leave out what has only
//! filled other columns.
//! Of any other, the judge asks only that it loses nothing.

use std::ops::Range;
use std::rc::Rc;

use itertools::Itertools;

use super::Table;
use super::content::Content;
use super::version::Version;
use crate::Scene;
use crate::script::chain::blocks_of;

/// The kind of plain work that this is, if any.
pub fn replacement(tables: &[Table], table: usize, new: &Content, bundle: usize) -> Option<Scene> {
    let table = &tables[table];
    let all = blocks_of(bundle..bundle + 1);
    let tip = |version: &Version| version.tip.clamp(all.start, all.end);
    let end = new.reads.iter().map(|it| tip(it)).all_equal_value().ok()?;
    let blocks = all.start..end;
    if blocks.is_empty() || !new.reads.iter().all(|it| is_whole(it, blocks.clone())) {
        return None;
    }
    let Some(old) = &table.bundles[bundle] else { return Some(Scene::PlainFirstFill) };
    if old.reads.iter().any(|it| tip(it) > end) {
        return None;
    }
    // More rows in its source's present version disprove the user's word.
    let vouches = |version: &Version| {
        version.blocks(blocks.clone()).iter().all(|it| it.is_vouched)
            && version.compares(version.present(tables), blocks.clone(), |own, its| own >= its)
    };
    // One partition of a fuller export that was read before would have the same names.
    let may_be_a_partition = |now: &Version| {
        let is_fuller = |was: &Version| !now.compares(was, all.clone(), |now, was| now >= was);
        now.blocks(all.clone()).iter().any(|it| it.is_vouched_by_name)
            && (new.paths_of(now.table) > old.paths_of(now.table)
                || new.paths[now.dataset as usize] > old.paths[now.dataset as usize])
            && old.reads.iter().any(|was| is_fuller(was))
    };
    if new.reads.iter().all(|it| vouches(it) && !may_be_a_partition(it)) {
        return Some(Scene::PlainFromVouchedInput);
    }
    if std::ptr::eq(old.root(), new.root()) {
        return Some(Scene::PlainEditOnTheSameRows);
    }

    let follows = |now: &Version, before: &Version| match now.table == before.table {
        true => now.compares(before, all.clone(), |now, before| now >= before),
        false => {
            now.dataset == before.dataset
                && !old.reads_table(now.table)
                && !new.reads_table(before.table)
                && now.compares(before, all.clone(), |now, before| before == 0 || now == before)
                && is_whole(before, all.start..tip(before))
        }
    };
    let only_enriched = |before: &Version| {
        !old.is_based_on(before.table)
            && !new.reads_table(before.table)
            && old.givers.iter().all(|it| it.table != before.table)
    };
    let (left_out, needed): (Vec<_>, Vec<_>) =
        old.reads.iter().cloned().partition(|it| only_enriched(it));
    let datasets = |reads: &[Rc<Version>]| {
        reads.iter().unique_by(|it| it.table).map(|it| it.dataset as usize).sorted().collect_vec()
    };
    // One of its imports is read once more, perhaps in the place of another.
    let reads_again = (0..2).any(|it| new.paths[it] > old.paths[it])
        || old.reads.iter().any(|it| new.paths_of(it.table) > old.paths_of(it.table));
    let may_overwrite =
        datasets(&old.reads).len() > 1 && reads_again && new.rows != old.rows && !new.adds_to(old);
    let has_same_input = datasets(&needed) == datasets(&new.reads)
        && !may_overwrite
        && needed.iter().all(|before| new.reads.iter().any(|now| follows(now, before)))
        && new.reads.iter().all(|now| needed.iter().any(|before| follows(now, before)));
    let is_uncountable = table.is_damaged[bundle] && new.rows != old.rows;
    // Where one source has rows and another may have a hole, fewer rows can mean either.
    let is_ambiguous = |block: u32| {
        new.reads.iter().any(|it| it.block(block).may_be_doubted())
            && (reads_again || old.reads.iter().any(|it| it.block(block).rows > 0))
            && (is_uncountable || new.rows_in(block) < old.rows_in(block))
    };
    // Whole exports may be added, if each held row stays.
    let only_adds = !table.is_damaged[bundle]
        && new.rows == old.rows
        && old.reads.iter().all(|before| new.reads.iter().any(|now| follows(now, before)))
        && new
            .reads
            .iter()
            .all(|it| it.blocks(blocks.clone()).iter().all(|it| !it.may_be_doubted()));
    if !(has_same_input || only_adds) || blocks.into_iter().any(is_ambiguous) {
        return None;
    }
    Some(if !left_out.is_empty() {
        Scene::PlainRerunAfterAnUpdate
    } else if new.reads.iter().any(|it| !old.reads_table(it.table)) {
        Scene::PlainUnderAnotherName
    } else if old.reads.iter().any(|it| tip(it) < end) {
        Scene::PlainGrowthOfABundle
    } else if new.rows.len() < old.rows.len() {
        Scene::PlainEditToFewerRows
    } else {
        Scene::PlainRerun
    })
}

/// It has every row of these blocks, and rows or the user's word show that it reaches them.
fn is_whole(version: &Version, blocks: Range<u32>) -> bool {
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
        && blocks.iter().all(|it| it.is_exported)
        && (blocks.iter().any(|it| it.rows > 0) || blocks.iter().all(|it| it.is_vouched))
}
