//! A range in a file's name says which blocks it has, and not which of their rows.
//!
//! One contract's folder of a partitioned export is the same bytes as a whole export of that contract.
//! So names do not vouch for an import that is new to a bundle or to a column, if the bundle has read a
//! fuller one with the same columns. Nor do they if it takes the place of a fuller one, whatever their
//! columns.

use std::iter::zip;

use rebundle_model::BlockSet;
use rebundle_model::census::Census;

use super::rule::Replacement;
use crate::state::provenance::Reading;

/// Takes back what such names vouch for, in the `censuses` that the `replacement` needs.
pub fn discount(replacement: &Replacement, censuses: &mut [Option<Census>]) {
    let Replacement { before, now, rivalries, .. } = replacement;
    let Some((old, new)) = censuses.split_at_mut_checked(before.len()) else { return };
    let is_new = |one: &Reading| before.iter().all(|it| it.import != one.import);
    let is_replaced = |was: &Reading, new: &Reading| {
        rivalries.iter().any(|it| (it.old, it.new) == (was.import, new.import))
    };
    for (reading, census) in
        zip(now, new).filter(|(it, _)| is_new(it) || replacement.is_rival(it.import))
    {
        let Some(census) = census.as_mut().filter(|it| !it.vouching.named.is_empty()) else {
            continue;
        };
        let mut alike = zip(before, &*old)
            .filter(|(was, _)| was.dataset == reading.dataset || is_replaced(was, reading))
            .filter_map(|(_, census)| census.as_ref());
        let rows = census.rows.unpack();
        if alike.any(|was| zip(&rows, was.rows.unpack()).any(|(own, was)| *own < was)) {
            census.vouching.named = BlockSet::default();
        }
    }
}
