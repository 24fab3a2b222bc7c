//! The moves that only seeds from [`super::FIRST_SEED_WITH_DECLARATIONS`] on have.

use itertools::Itertools;

use super::{Generator, TARGETS, other_name};
use crate::script::chain::BLOCKS;
use crate::script::declarations::{Declaration, Word};
use crate::script::function::{Function, Shape};
use crate::script::{Import, Mode, Name, Step};

impl Generator {
    /// True or not. Now and then it is taken back.
    pub(super) fn declare(&mut self) -> Option<()> {
        let import = self.any(self.imports.keys().copied().collect_vec())?;
        let words = [Word::Replaces(other_name(import)), Word::Replaces(import)];
        let word = if self.chance(0.7) { Word::Complete } else { self.pick(&words) };
        self.push(Step::Declare(Declaration { import, word }));
        self.edit();
        self.chance(0.2).then(|| self.push(Step::Restore(import)))?
    }

    /// A table moves to a second export, which is declared to be complete or to be the first.
    pub(super) fn replace_export(&mut self) -> Option<()> {
        let (table, recipe) = self.any(self.recipes.clone())?;
        let function = self.with_other_import(recipe)?;
        let Some(&Step::Import(Import { name, .. })) = self.steps.last() else { return None };
        let word = self.pick(&[Word::Complete, Word::Replaces(other_name(name))]);
        self.push(Step::Declare(Declaration { import: name, word }));
        self.run(function, table);
        self.rerun_readers(&[table])
    }

    /// In the same layout, and perhaps with other stamps.
    pub(super) fn extract_again(&mut self) -> Option<()> {
        let (name, mut import) = self.any(self.imports.clone())?;
        (import.mode, import.export.blocks) = (Mode::Plain, 0..self.tip);
        import.export.load = self.pick(&[0, 1]);
        import.export.flaw = self.chance(self.spoilt).then(|| self.flaw(&(0..self.tip)));
        self.push(Step::Import(import));
        self.rerun_readers(&[name])
    }

    /// Each export begins with blocks that its source has, and may have no others.
    pub(super) fn append_with_overlap(&mut self) -> Option<()> {
        let start = self.tip - self.pick(&[1, 10, 300, 1000]);
        self.tip = BLOCKS.min(self.tip + self.pick(&[0, 100, 600]));
        for (_, mut import) in self.imports.clone() {
            (import.mode, import.export.blocks) = (Mode::Append, start..self.tip);
            let is_spoilt = self.chance(self.spoilt / 3.0);
            import.export.flaw = is_spoilt.then(|| self.flaw(&import.export.blocks));
            self.push(Step::Import(import));
        }
        self.rerun_readers(&self.imports.keys().copied().collect_vec())
    }

    /// The chain has had no reorg, so an export that differs is spoilt.
    pub(super) fn retract(&mut self) -> Option<()> {
        let from = self.tip - self.pick(&[20, 300, 500, 900]);
        let start = from - self.pick(&[0, 0, 10, 100]);
        let mut names = Vec::new();
        for (name, mut import) in self.imports.clone() {
            (import.mode, import.export.blocks) = (Mode::FromBlock(from), start..self.tip);
            let is_spoilt = self.chance(self.spoilt);
            import.export.flaw = is_spoilt.then(|| self.flaw(&import.export.blocks));
            if self.chance(0.8) {
                names.push(name);
                self.push(Step::Import(import));
            }
        }
        self.rerun_readers(&names)
    }

    /// A table that another is made from is emptied or thinned, and filled from another export.
    pub(super) fn refill_source(&mut self) -> Option<()> {
        let (source, import) = (self.pick(&TARGETS), self.pick(&[Name::Logs, Name::Txs]));
        let of = |shape, source| Function { shape, sources: vec![source], plus: 0 };
        self.push(Step::Drop(source));
        let first = self.next_id();
        self.run(of(Shape::Copy, import), source);
        let below = self.function(vec![source], other_name(source));
        self.run(below, other_name(source));
        let shape = self.pick(&[Shape::Copy, Shape::Copy, Shape::Filter(2)]);
        match shape {
            Shape::Copy if self.chance(0.3) => self.push(Step::Drop(source)),
            Shape::Copy => self.push(Step::Rollback { id: self.next_id(), of: first }),
            _ => self.run(of(shape, import), source),
        };
        let moved = self.with_other_import(of(shape, import))?;
        self.run(moved.clone(), source);
        if shape != Shape::Copy {
            self.run(Function { shape: Shape::Copy, ..moved }, source);
        }
        self.rerun_readers(&[source])
    }

    /// The main job: a fix joins another table than before.
    pub(super) fn swap_join(&mut self) -> Option<()> {
        let (table, recipe) = self.any(self.recipes.clone())?;
        let names = self.imports.keys().chain(self.recipes.keys()).copied();
        let others = names.filter(|it| *it != table && !recipe.sources.contains(it)).collect_vec();
        let sources = vec![recipe.sources[0], self.any(others)?];
        let shape = self.pick(&[Shape::Join, Shape::LeftJoin, Shape::Enrich, Shape::Union]);
        self.run(Function { shape, sources, ..recipe }, table);
        self.rerun_readers(&[table])
    }
}
