//! Says why new rows do not replace the old freely, and which commands would let them.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::inspection::Unproven;
use rebundle_model::{BlockRange, BundleId, BundleSet, Problem, TableName, list_ranges};

use super::fewer::Fewer;
use super::import::{Import, Standing};
use crate::Result;
use crate::lineage::pinned::Pinned;
use crate::lineage::retracted;
use crate::state::provenance::Provenance;

/// Those of any number of bundles.
#[derive(Default)]
pub struct Reasons {
    unvouched: BTreeSet<(Standing, TableName)>,
    /// Those of them that may lack blocks, with the longest ranges.
    unsure: BTreeMap<TableName, String>,
    pub outdated: BTreeSet<Remedy>,
    /// Each with the import that goes, and any blocks in which it has fewer rows than that.
    second_exports: BTreeMap<[TableName; 2], Option<BlockRange>>,
    pub changes_chains: bool,
    /// The target, if it has yet to take a reorg.
    forked: Option<TableName>,
    /// An import that is complete, if at all, only with other files than the run reads.
    pub outgrown: Option<TableName>,
}

/// For a derived `source` that is older than an `import`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Remedy {
    pub source: TableName,
    pub import: TableName,
    /// A refresh would read that import.
    pub is_read: bool,
}

impl Remedy {
    fn step(&self) -> String {
        let Self { source, import, is_read } = self;
        match is_read {
            true => format!("run `rebundle refresh {source}`"),
            false => format!("make `{source}` again from all of `{import}`"),
        }
    }
}

impl Reasons {
    pub fn outgrown(import: &TableName) -> Self {
        Self { outgrown: Some(import.clone()), ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.unvouched.is_empty()
            && self.outdated.is_empty()
            && self.second_exports.is_empty()
            && self.outgrown.is_none()
            && !self.changes_chains
    }

    pub fn add_unvouched(&mut self, import: &Import) {
        self.unvouched.insert((import.standing, import.name.clone()));
        self.unsure.extend(import.unsure.iter().map(|it| (import.name.clone(), it.clone())));
    }

    pub fn add_second_export(&mut self, new: &Import, old: &Import, short: Option<BlockRange>) {
        match new.standing {
            Standing::Named => {
                let known =
                    self.second_exports.entry([new, old].map(|it| it.name.clone())).or_default();
                *known = known.or(short);
            }
            Standing::Displaced | Standing::Dropped | Standing::Gone => {
                self.unvouched.insert((Standing::Gone, new.name.clone()));
            }
        }
    }

    /// Rows that were made from retracted blocks must be kept like any, since nothing else shows that the new input
    /// is whole there. So the hint offers to take the reorg first.
    pub fn note_reorg(&mut self, target: &Pinned, old: &Provenance, at: BundleId) -> Result<()> {
        if !retracted::behind(target.records, old, &BundleSet::from_iter([at]))?.is_empty() {
            self.forked = Some(target.name.clone());
        }
        Ok(())
    }

    pub fn absorb(&mut self, mut other: Self) {
        self.unvouched.append(&mut other.unvouched);
        self.unsure.append(&mut other.unsure);
        self.outdated.append(&mut other.outdated);
        self.second_exports.append(&mut other.second_exports);
        self.changes_chains |= other.changes_chains;
    }

    pub fn unproven(&self) -> Unproven {
        if let Some(import) = &self.outgrown {
            return Unproven {
                cause: format!("`{import}` has changed since this run read it"),
                way_on:
                    "only its present files can be taken for complete; close the run if it is open"
                        .into(),
            };
        }
        let (mut causes, mut commands, mut steps) = (Vec::new(), Vec::new(), Vec::new());
        if self.changes_chains {
            causes.push("one chain's rows may give way to those of another chain".into());
            steps.push("if that is meant, pass `--allow-other-chain`".into());
        }
        for ([new, old], short) in &self.second_exports {
            let earlier = if new == old { "an earlier " } else { "" };
            let cause = format!("`{new}` may be a second export of {earlier}`{old}`");
            if let Some(blocks) = short {
                causes.push(format!("{cause}, with fewer rows, first in blocks {blocks}"));
                steps.push(format!(
                    "import the rows that `{new}` lacks, or if they are meant to go, write a new table and \
                     `publish` it with `--allow-shrink`"
                ));
            } else {
                causes.push(cause);
                commands.push(format!("`rebundle declare {new} --replaces {old}`"));
            }
        }
        // `--replaces` declares it complete too.
        let is_open = |it: &&(Standing, TableName)| {
            it.0 != Standing::Named || self.second_exports.keys().all(|own| own[0] != it.1)
        };
        let mut names = Vec::new();
        for (standing, name) in self.unvouched.iter().filter(is_open) {
            let complete = format!("`rebundle declare {name} --complete`");
            let earlier = if *standing == Standing::Named { "" } else { "the dropped " };
            names.push(format!("{earlier}`{name}`"));
            match standing {
                Standing::Named => commands.push(complete),
                Standing::Displaced => {
                    commands.push(format!("`rebundle declare {name} --replaces {name}`"))
                }
                Standing::Dropped => {
                    commands.extend([format!("`rebundle restore {name}`"), complete])
                }
                Standing::Gone => steps.push(format!(
                    "make the sources again without `{name}`, or write a new table and `publish` it with \
                     `--allow-shrink`"
                )),
            }
        }
        if !names.is_empty() {
            let verb = if names.len() == 1 { "is" } else { "are" };
            causes.push(format!("nothing says that {} {verb} complete", listed(names)));
        }
        for it @ Remedy { source, import, .. } in &self.outdated {
            causes.push(format!("`{import}` has gained rows since `{source}` was made"));
            steps.push(it.step());
        }
        if let Some(target) = &self.forked {
            steps
                .push(format!("if a reorg took those rows, first run `rebundle refresh {target}`"));
        }
        if !commands.is_empty() {
            let unsure = self.unsure.iter();
            steps.extend(
                unsure.map(|(name, it)| format!("check why `{name}` has no rows in blocks {it}")),
            );
            let commands = listed(commands.into_iter().unique().collect());
            steps.push(format!("if no rows are missing from those files, run {commands}"));
        }
        Unproven { cause: listed(causes), way_on: steps.into_iter().unique().join("; ") }
    }

    /// Of an edited function on the old imports.
    pub fn edit_refusal(&self, target: &TableName) -> Problem {
        let Unproven { cause, way_on } = self.unproven();
        Problem::conflict(format!(
            "the function of `{target}` has changed, and could lose rows that one of its imports lacks: {cause}"
        ))
        .hint(way_on)
    }
}

impl Fewer {
    pub fn refusal(&self, target: &TableName) -> Problem {
        let (Remedy { source, import, .. }, blocks) =
            (&self.remedy, list_ranges(self.blocks.ranges()));
        Problem::conflict(format!(
            "`{source}` has fewer rows of `{import}` in blocks {blocks} than `{target}` was made from, or older ones"
        ))
        .hint(format!(
            "{}, or run its function on those blocks if it was given other `--blocks`",
            self.remedy.step()
        ))
    }
}

fn listed(mut all: Vec<String>) -> String {
    let last = all.pop().unwrap_or_default();
    if all.is_empty() { last } else { format!("{} and {last}", all.join(", ")) }
}
