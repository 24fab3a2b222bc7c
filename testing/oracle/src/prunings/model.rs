//! The functions that each bundle of one table is to have, from what its user typed and was told.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;

use crate::script::chain::Row;
use crate::script::function::Function;
use crate::script::{Name, RunNo};

#[derive(Default)]
pub struct Model {
    /// The bundles of each import, with those that have been pruned.
    pub imports: BTreeMap<Name, Vec<Vec<Row>>>,
    /// Oldest first.
    pub commands: Vec<(RunNo, Command)>,
    /// How many there were when the last pruning was undone. No other follows.
    pub thawed_after: Option<usize>,
}

pub enum Command {
    /// Its user was told that it leaves the first so many bundles as they are.
    Fix {
        function: Function,
        spared: usize,
        /// Those that were made and pruned while it was stopped. Only a later fix excuses them.
        missed: Range<usize>,
    },
    Update {
        function: Function,
        bundles: Range<usize>,
    },
    Rollback(RunNo),
}

impl Model {
    pub fn stands(&self, id: RunNo) -> bool {
        let undoes = |it: &Command| matches!(it, Command::Rollback(of) if *of == id);
        !self.commands.iter().any(|(undo, it)| undoes(it) && self.stands(*undo))
    }

    /// Oldest first. A thawed bundle gets the last fix, unless an update has built on its frozen rows.
    fn recipe(&self, bundle: usize) -> Vec<&Function> {
        let (mut frozen, mut thawed) = (Vec::new(), Vec::new());
        for (place, (_, command)) in
            self.commands.iter().enumerate().filter(|(_, it)| self.stands(it.0))
        {
            match command {
                Command::Fix { function, spared, missed } => {
                    let is_fix = |(id, it): &(RunNo, Command)| {
                        matches!(it, Command::Fix { .. }) && self.stands(*id)
                    };
                    let is_excused =
                        missed.contains(&bundle) && self.commands[place + 1..].iter().any(is_fix);
                    thawed = vec![function];
                    if bundle >= *spared && !is_excused {
                        frozen = vec![function];
                    }
                }
                Command::Update { function, bundles } if bundles.contains(&bundle) => {
                    if self.thawed_after.is_none_or(|it| place < it) {
                        thawed.clone_from(&frozen);
                    }
                    frozen.push(function);
                    thawed.push(function);
                }
                Command::Update { .. } | Command::Rollback(_) => {}
            }
        }
        if self.thawed_after.is_some() { thawed } else { frozen }
    }

    pub fn rows(&self, bundle: usize) -> Vec<Row> {
        self.recipe(bundle).into_iter().fold(Vec::new(), |own, function| {
            let read = |name| match self.imports.get(name) {
                Some(import) => import.get(bundle).map_or(&[][..], Vec::as_slice),
                None => &own,
            };
            function.apply(&function.sources.iter().map(read).collect_vec())
        })
    }
}
