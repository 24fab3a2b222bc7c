//! Writes a script by hand.

use super::chain::{BLOCKS, Chain, Density};
use super::declarations::Heeds;
use super::export::{Export, Flaw, Layout, Tally};
use super::function::{Function, Shape};
use super::{Import, Mode, Name, RunNo, RunOptions, Script, Step};

pub const DENSE: Density = Density { max_step: 2, max_rows: 3, is_keyed: false };
pub const SHARDS: Layout = Layout::Shards(Tally::Uncounted);
pub const SORTED: Layout = Layout::Sorted(Tally::Uncounted);

impl Script {
    pub(super) fn empty() -> Self {
        Self::of([DENSE, Density { max_step: 5, ..DENSE }])
    }

    pub(super) fn of(densities: [Density; 2]) -> Self {
        Self { chain: Chain::new(0, densities), steps: Vec::new(), heeds: Heeds::IfTrue }
    }

    pub(super) fn then(mut self, step: Step) -> Self {
        self.steps.push(step);
        self
    }

    pub(super) fn next_id(&self) -> RunNo {
        RunNo(self.steps.len())
    }

    pub(super) fn import(self, name: Name, layout: Layout, flaw: Option<Flaw>) -> Self {
        let is_known =
            self.steps.iter().any(|it| matches!(it, Step::Import(it) if it.name == name));
        let mode = if is_known { Mode::Replace } else { Mode::Plain };
        let export = Export { blocks: 0..BLOCKS, layout, files: 4, load: 0, flaw };
        self.then(Step::Import(Import {
            name,
            export,
            mode,
            declares_blocks: false,
            allow_missing_shards: false,
        }))
    }

    /// Changes the last step, which is an import.
    pub(super) fn with(mut self, change: fn(&mut Import)) -> Self {
        let Some(Step::Import(import)) = self.steps.last_mut() else { panic!("it is no import") };
        change(import);
        self
    }

    /// Changes what the last step, which is a run, adds to each value.
    pub(super) fn with_plus(mut self, plus: i64) -> Self {
        let Some(Step::Run { function, .. }) = self.steps.last_mut() else {
            panic!("it is no run")
        };
        function.plus = plus;
        self
    }

    /// Cancels the last step, which is a run, before it has written.
    pub(super) fn stopped(mut self) -> Self {
        let Some(Step::Run { options, .. }) = self.steps.last_mut() else { panic!("it is no run") };
        options.cancel_after = Some(0);
        self
    }

    pub(super) fn run(self, shape: Shape, sources: &[Name], into: Name) -> Self {
        let (id, function) = (self.next_id(), Function { shape, sources: sources.into(), plus: 1 });
        self.then(Step::Run { id, function, into, options: RunOptions::default() })
    }

    pub(super) fn repair(self, table: Name, bundle: usize) -> Self {
        let id = self.next_id();
        self.then(Step::Lose { table, bundle }).then(Step::Repair { id, table, cancel_after: None })
    }
}
