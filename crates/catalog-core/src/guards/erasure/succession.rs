//! Which of a bundle's old inputs each new one stands for, and which it displaces.

use itertools::Itertools;

use super::input::{BLOCKS, Block, Input, has_counts, states};
use super::rivals::Changes;

/// The states in which the old rows had read one import.
type States<'a> = Vec<&'a Input<'a>>;

/// One of the new inputs.
pub struct Heir<'a> {
    pub input: &'a Input<'a>,
    /// The old rows were not made from this import.
    pub is_first_read: bool,
    /// Its own earlier states, and those of the imports that it succeeds.
    pub formers: Vec<&'a Input<'a>>,
    /// Those that have no successor, and whose place it takes. They count as having lost all rows.
    pub displaced: Vec<&'a Input<'a>>,
}

pub struct Succession<'a> {
    pub heirs: Vec<Heir<'a>>,
    /// Those that had shaped the rows, and that a rerun leaves out.
    pub given_up: Vec<&'a Input<'a>>,
}

impl<'a> Succession<'a> {
    pub fn of(
        before: &'a [Input<'a>],
        now: &'a [Input<'a>],
        Changes { rivalries, were_only_joined, fed_nothing, .. }: &Changes,
        is_update: bool,
    ) -> Self {
        let imports = before.iter().unique_by(|it| it.reading.import);
        let imports = imports.map(|it| states(before, it)).collect_vec();
        let is_unread = |its: &States| states(now, its[0]).is_empty();
        let had_shaped_rows = |its: &States| !were_only_joined.contains(&its[0].reading.import);
        // An update need not read what its table was made from, nor a rerun what an update read.
        let is_dropped = |its: &States| {
            is_unread(its) && !is_update && !its.iter().all(|it| it.reading.is_patch)
        };
        let rivalry = |its: &States, input: &Input| {
            let pair = (its[0].reading.import, input.reading.import);
            rivalries.iter().find(|it| (it.old, it.new) == pair)
        };
        let (dropped, others): (Vec<_>, Vec<_>) = imports.iter().partition(|its| is_dropped(its));
        let set_aside = others.iter().copied().filter(|its| is_unread(its)).collect_vec();

        let mut matching = Matching::new(before, now);
        let dropped =
            dropped.into_iter().filter(|its| !matching.place(its, |_| true)).collect_vec();
        // One that is still read has the last claim to a successor.
        let others = others.iter().sorted_by_key(|its| !is_unread(its));
        let unplaced = others.filter(|its| !matching.place(its, |it| rivalry(its, it).is_some()));
        let unplaced = unplaced.copied().collect_vec();

        let heirs = now.iter().zip(matching.formers).map(|(input, mut formers)| {
            let is_first_read = states(before, input).is_empty();
            // Any counts would equal those of an import without rows.
            let is_its_export = |its: &&&States| {
                its.iter().any(|it| it.has_rows()) == input.has_rows() && input.is_export_of(its)
            };
            if is_first_read {
                formers.extend(set_aside.iter().filter(is_its_export).copied().flatten());
            }
            // Then the function has the inputs that it had, one of them under another name.
            let is_stand_in = !is_update && formers.iter().any(|it| states(now, it).is_empty());
            let gives_up_a_column = |its: &States| {
                rivalry(its, input).is_some_and(|it| it.has_peer || !input.is_export_of(its))
                    && (is_unread(its) || !is_stand_in)
            };
            // A dropped import counts against every other, unless it was no more than a filter.
            let is_missed = |its: &States| {
                is_dropped(its)
                    && (!fed_nothing.contains(&its[0].reading.import)
                        || is_first_read && had_shaped_rows(its))
            };
            let displaced = dropped.iter().chain(&unplaced).copied();
            let displaced = displaced.filter(|its| gives_up_a_column(its) || is_missed(its));
            let displaced = displaced.flatten().copied().collect();
            Heir { input, is_first_read, formers, displaced }
        });
        // An import that had those counts all along has taken over nothing.
        let takes_over = |it: &Input, its: &States| {
            it.is_export_of(its) && !states(before, it).iter().any(|was| was.is_export_of(its))
        };
        let given_up =
            set_aside.iter().filter(|its| !is_update && !now.iter().any(|it| takes_over(it, its)));
        let given_up = given_up.chain(&dropped).copied().filter(|its| had_shaped_rows(its));
        Self { heirs: heirs.collect(), given_up: given_up.flatten().copied().collect() }
    }
}

/// An import succeeds itself, and another if it has that one's count wherever that had rows. Its rows of
/// a block count for one such import only, and not for one whose columns only another new import has.
struct Matching<'a> {
    now: &'a [Input<'a>],
    /// All three have an entry for each of `now`.
    own: Vec<States<'a>>,
    formers: Vec<States<'a>>,
    spare: Vec<Vec<Block>>,
}

impl<'a> Matching<'a> {
    fn new(before: &'a [Input<'a>], now: &'a [Input<'a>]) -> Self {
        let own = now.iter().map(|it| states(before, it)).collect_vec();
        let spare = now.iter().map(|it| it.blocks.clone()).collect();
        Self { now, formers: own.clone(), own, spare }
    }

    /// Whether an import with these `states` has found a successor among those that `may_follow` it.
    fn place(&mut self, states: &States<'a>, may_follow: impl Fn(&Input) -> bool) -> bool {
        let now = self.now;
        let found = states
            .iter()
            .cartesian_product(now.iter().positions(may_follow).collect_vec())
            .sorted_by_cached_key(|(was, heir)| now[*heir].distance(was))
            .find(|(was, heir)| self.succeeds(*heir, was));
        let Some((was, heir)) = found else { return false };
        // Two paths may have found it in two states.
        for state in now.iter().positions(|it| it.reading.import == now[heir].reading.import) {
            with_rows(was).for_each(|at| self.spare[state][at].rows = None);
            self.formers[state].extend(states);
        }
        true
    }

    fn succeeds(&self, heir: usize, was: &Input) -> bool {
        let Self { now, own, spare, .. } = self;
        let has_gained =
            |at: usize| own[heir].iter().any(|it| it.blocks[at].rows < spare[heir][at].rows);
        let may_succeed = match own[heir].is_empty() {
            // Any counts would equal those of an import without rows.
            true => was.has_rows() || !now[heir].has_rows(),
            // As when its hole has been mended, and the patch is dropped.
            false => !own.iter().any(Vec::is_empty) && with_rows(was).any(has_gained),
        };
        // A table of blocks has the counts of any export that has one row in some of them.
        let has_its_columns = |it: usize| now[it].reading.dataset == was.reading.dataset;
        let has_likelier = !has_its_columns(heir)
            && (0..now.len()).any(|it| own[it].is_empty() && has_its_columns(it));
        may_succeed && !has_likelier && has_counts(&spare[heir], &was.blocks)
    }
}

fn with_rows(input: &Input) -> impl Iterator<Item = usize> {
    (0..BLOCKS).filter(|at| input.blocks[*at].may_have_rows())
}
