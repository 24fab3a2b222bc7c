//! What users have declared, whether it is true, and whether a refusal's hint is of any use.

use std::collections::BTreeSet;

use super::names::Change;
use super::{Judge, Verdict, Violation, ensure, refuse};
use crate::Scene;
use crate::drivers::{End, Outcome};
use crate::script::Step;
use crate::script::chain::in_blocks;
use crate::script::declarations::{Declaration, Heeds, Word};

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Declared {
    pub is_complete: bool,
    pub replaces: BTreeSet<usize>,
    pub stamps: BTreeSet<String>,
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

/// Whether a refusal says what to declare, or which table between to make again.
pub fn has_way_on(said: &str) -> bool {
    ["`rebundle declare ", "`rebundle refresh ", "` again from all of `", "make the sources again"]
        .iter()
        .any(|it| said.contains(it))
}
