//! Which of a bundle's old imports each new one stands for. One with an old one's counts is no shorter
//! than that was, so its counts are judged as if it were that import. So are those of one that has all its rows.

use std::collections::BTreeMap;
use std::iter::zip;

use itertools::{Itertools, iproduct};
use rebundle_model::TableId;
use rebundle_model::likeness::Likeness;

use super::input::{BLOCKS, Input};
use super::moves::Moves;
use crate::state::roles::Cast;

/// From each new import to its old one. No two stand for the same.
pub type StandIns = BTreeMap<TableId, TableId>;

/// The casts are of the old rows and the new, and `was_missing` says of each block whether the old input lacked it.
pub fn stand_ins(
    before: &[Input],
    now: &[Input],
    [had, cast]: [&Cast; 2],
    moves: &Moves,
    was_missing: impl Fn(usize) -> bool,
) -> StandIns {
    let stays = |old: &Input| cast.contains_key(&old.reading.import);
    let is_new = |new: &&Input| before.iter().all(|it| it.reading.import != new.reading.import);
    // A dense export has a sparse one's counts too. So it may add rows only where no import had any. Beside
    // another new one, which could be the true successor, it may add them only at the end.
    let had_rows = |at: &usize| before.iter().any(|it| it.blocks[*at].may_have_rows());
    let is_alone = now.iter().filter(is_new).map(|it| it.reading.import).all_equal();
    let last = (0..BLOCKS).rfind(had_rows);
    let may_add = |at: usize| !had_rows(&at) && (is_alone || Some(at) > last);
    let has_counts = |new: &Input, old: &Input| {
        let end = old.blocks.iter().rposition(|it| it.may_have_rows());
        let is_append = |at| is_alone && new.reading.is_like(old.reading) && Some(at) > end;
        zip(&new.blocks, &old.blocks).enumerate().all(|(at, (own, was))| {
            own.rows.is_some() && own.rows == was.rows
                || !was.may_have_rows()
                    && (was_missing(at) || !stays(old) && (may_add(at) || is_append(at)))
        })
    };
    // Of two equal exports, it stands for the one whose part it plays.
    let part = |cast: &Cast, it: &Input| {
        cast.get(&it.reading.import).map(|it| (it.shapes_rows(), it.columns.len()))
    };
    let distance = |(new, old): &(&Input, &Input)| {
        let may_differ = match moves.likeness(old.reading.import, new.reading.import) {
            Likeness::Differs | Likeness::Corrected => true,
            // They were not compared.
            Likeness::Vouched => stays(old) || !new.reading.is_like(old.reading),
            Likeness::Holed | Likeness::WhereRead => stays(old),
            Likeness::Wholly => false,
        };
        (may_differ, stays(old), new.distance(old), part(cast, new) != part(had, old))
    };
    // Two datasets may have equal counts, so a new one with the old one's columns is the likelier successor.
    let is_likeliest = |new: &Input, old: &Input| {
        let is_alike = |it: &Input| it.reading.is_like(old.reading);
        is_alike(new) || !now.iter().filter(is_new).any(is_alike)
    };
    let has_rows = |new: &Input, old: &Input| {
        !stays(old) && moves.likeness(old.reading.import, new.reading.import) == Likeness::Wholly
    };
    let pairs = iproduct!(now.iter().filter(is_new), before)
        .filter(|(new, old)| has_rows(new, old) || is_likeliest(new, old) && has_counts(new, old));
    let mut found = StandIns::new();
    for (new, old) in pairs.sorted_by_cached_key(distance) {
        if !found.values().contains(&old.reading.import) {
            found.entry(new.reading.import).or_insert(old.reading.import);
        }
    }
    found
}
