//! A source answers for its move to another import, unless that came after an edit of it or of a table above it.
//! The move was then judged by fewer rows than a table below may have read.

use std::collections::{BTreeMap, BTreeSet};

use super::Judge;
use crate::script::RunNo;

/// What is true of a table, or of any that it has read.
#[derive(Clone, Copy, Default)]
struct Past {
    is_edited: bool,
    reads_a_comer: bool,
    has_moved_after_an_edit: bool,
}

impl Judge<'_> {
    /// Whether one of the `comers` has come behind a `source` of that `reader` in that way, `since` a run.
    pub(super) fn has_moved_after_an_edit(
        &self,
        [reader, source]: [usize; 2],
        since: RunNo,
        comers: &BTreeSet<usize>,
    ) -> bool {
        let comer = Past { reads_a_comer: true, ..Past::default() };
        let mut known = BTreeMap::from_iter(comers.iter().map(|it| (*it, comer)));
        known.insert(reader, Past::default());
        self.past(source, since, &mut known).has_moved_after_an_edit
    }

    fn past(&self, table: usize, since: RunNo, known: &mut BTreeMap<usize, Past>) -> Past {
        if let Some(known) = known.get(&table) {
            return *known;
        }
        let line = std::iter::successors(Some(table), |it| self.tables[*it].replaced_by);
        let line = Vec::from_iter(line);
        line.iter().for_each(|it| _ = known.entry(*it).or_default());
        let runs = line.iter().flat_map(|it| self.runs_of(*it));
        let (mut own, mut last) = (Past::default(), None);
        for (run, plan) in runs.filter_map(|(id, it)| Some((id, it.plan()?))) {
            let (before, was_edited) = (last.replace(plan).filter(|_| run > since), own.is_edited);
            own.is_edited |= before.is_some_and(|it| it.function != plan.function);
            for source in &plan.sources {
                let its = self.past(*source, since, known);
                let is_move =
                    its.reads_a_comer && before.is_some_and(|it| !it.sources.contains(source));
                own.has_moved_after_an_edit |= its.has_moved_after_an_edit || was_edited && is_move;
                own.is_edited |= its.is_edited;
                own.reads_a_comer |= its.reads_a_comer;
            }
        }
        known.insert(table, own);
        own
    }
}
