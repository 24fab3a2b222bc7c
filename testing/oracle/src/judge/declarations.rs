//! What users have declared, whether it is true, and whether a refusal's hint is of any use.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use itertools::Itertools;

use super::names::Change;
use super::version::Version;
use super::{Judge, Verdict, Violation, ensure, refuse};
use crate::Scene;
use crate::drivers::{End, Outcome};
use crate::script::Step;
use crate::script::chain::in_blocks;
use crate::script::declarations::{Declaration, Heeds, Word, withheld_in};

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Declared {
    pub is_complete: bool,
    pub replaces: BTreeSet<usize>,
    pub stamps: BTreeSet<String>,
}

/// The two imports of a `--replaces` that a refusal has offered, as they were then.
pub struct Offer {
    pub new: Rc<Version>,
    pub old: Rc<Version>,
}

impl Judge<'_> {
    pub(super) fn declare(&mut self, declaration: &Declaration, outcome: &Outcome) -> Verdict {
        let Some((table, after)) = self.effect(declaration) else { return refuse(outcome) };
        if outcome.end != End::Done {
            let may_be_forgotten = matches!(declaration.word, Word::Replaces(_))
                && self.tables.iter().any(|it| it.has_expired);
            ensure!(may_be_forgotten, PlainDeclarationRefused, "{}", outcome.said);
            return Ok(());
        }
        let before = std::mem::replace(&mut self.tables[table].declared, after);
        if before != self.tables[table].declared {
            let changes = self.changes.entry(declaration.import).or_default();
            changes.push(Change::Declare { table, before });
        }
        Ok(())
    }

    /// The import, and all that would be declared of it. Nothing if a name is of no import.
    fn effect(&self, Declaration { import, word }: &Declaration) -> Option<(usize, Declared)> {
        let table = *self.names.get(import)?;
        let mut after = self.tables[table].declared.clone();
        match word {
            Word::Complete => after.is_complete = true,
            Word::Replaces(old) => {
                let is_named = |it: &usize| *it != table && self.tables[*it].names.contains(old);
                let mut named = (0..self.tables.len()).filter(is_named).peekable();
                named.peek()?;
                after.is_complete = true;
                after.replaces.extend(named);
            }
            Word::Stamps(column) => drop(after.stamps.insert(column.clone())),
            Word::Chain(_) | Word::KeepFrom(_) => panic!("only tables of cases judge {word:?}"),
        }
        Some((table, after))
    }

    /// Of the import's present files.
    fn is_true(&self, Declaration { import, word }: &Declaration) -> bool {
        let version = self.tables[self.names[import]].version.as_ref().expect("it is an import");
        let is_whole = version.rows == in_blocks(self.chain.rows(version.dataset), 0..version.tip);
        match word {
            Word::Complete => is_whole,
            Word::Replaces(old) => is_whole && old.dataset() == import.dataset(),
            Word::Stamps(column) => column == self.chain.columns(import.dataset()).stamp,
            Word::Chain(_) | Word::KeepFrom(_) => false,
        }
    }

    /// Whether a user types what a refusal has printed. Nobody calls the values themselves stamps.
    pub fn is_typed(&self, hinted: &Declaration, heeds: Heeds) -> Result<bool, Violation> {
        ensure!(self.effect(hinted).is_some(), UselessHint, "`{hinted}` names no import");
        Ok(self.is_true(hinted)
            || heeds == Heeds::Always && !matches!(hinted.word, Word::Stamps(_)))
    }

    /// A refusal offers `--replaces` unless the new import has fewer rows than the old, and then names such blocks.
    pub fn check_counts(
        &mut self,
        offered: &[Step],
        withheld: &[(Declaration, Range<u32>)],
    ) -> Verdict {
        for step in offered {
            if let Step::Declare(it) = step {
                let block = self.short_blocks(it, false).and_then(|it| it.first().copied());
                ensure!(block.is_none(), UselessHint, "the counts of {block:?} contradict `{it}`");
                self.offers.extend(self.offer(it).filter(|it| it.new.dataset == it.old.dataset));
            }
        }
        for (it, Range { start, end }) in withheld {
            let is_so = |all: Vec<u32>| all.contains(start) && all.contains(&(end - 1));
            let is_so = self.short_blocks(it, true).is_none_or(is_so);
            ensure!(is_so, UselessHint, "the counts of {start}:{end} allow `{it}`");
        }
        Ok(())
    }

    /// Nothing unless it is a `--replaces`, and only one import has had the old name.
    fn offer(&self, Declaration { import, word }: &Declaration) -> Option<Offer> {
        let Word::Replaces(old) = word else { return None };
        let table = self.tables.iter().positions(|it| it.names.contains(old)).exactly_one().ok()?;
        let [new, old] = [self.names.get(import)?, self.names.get(old).filter(|it| **it == table)?];
        let [new, old] = [new, old].map(|it| self.tables[*it].version.clone());
        Some(Offer { new: new?, old: old? })
    }

    /// Those in which the import has fewer rows than the one that it would replace.
    /// Unless `any` counts, it has some rows there, so they are no gap.
    fn short_blocks(&self, declaration: &Declaration, any: bool) -> Option<Vec<u32>> {
        let Offer { new, old } = self.offer(declaration)?;
        let blocks = old.rows.iter().map(|it| it.block).dedup();
        let blocks = blocks.filter(|it| new.block(*it).rows < old.block(*it).rows);
        Some(blocks.filter(|it| any || new.block(*it).rows > 0).collect())
    }

    pub fn is_news(&self, declaration: &Declaration) -> bool {
        self.effect(declaration).is_some_and(|(table, after)| self.tables[table].declared != after)
    }

    pub fn followed_hints(has_changed: bool) -> Verdict {
        ensure!(has_changed, UselessHint, "all that it asks for was declared already");
        Ok(())
    }

    pub fn typed_hint(outcome: &Outcome) -> Verdict {
        ensure!(outcome.end == End::Done, UselessHint, "{}", outcome.said);
        Ok(())
    }

    /// The step is done, after so many `refusals` whose hints were followed.
    pub fn note_lifted(&mut self, step: &Step, refusals: usize) {
        let scene = match step {
            Step::Import(_) => Scene::HintLiftedAnImportsRefusal,
            Step::Publish { .. } => Scene::HintLiftedAPublishsRefusal,
            _ => Scene::HintLiftedARunsRefusal,
        };
        self.scenes.count_if(refusals > 0, scene);
    }
}

/// Whether a refusal says what to declare, which rows an export lacks, or which table between to make again.
pub fn has_way_on(said: &str) -> bool {
    ["`rebundle declare ", "`rebundle refresh ", "` again from all of `", "make the sources again"]
        .iter()
        .any(|it| said.contains(it))
        || !withheld_in(said).is_empty()
}
