//! Which of a target's runs stood when, and which lie behind a bundle's rows.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::{BundleSet, RunId, RunSeq, TableId};

use super::ancestry::Ancestry;
use super::keys;
use super::marks::{self, Input, MarkMap, overlap};
use super::runs::{Act, Jobs, Progress, Recipe, Remake, Run, Writer};
use super::summaries::Extent;
use crate::Result;
use crate::txn::{Txn, under};

/// Also of a purged table. It is empty for an import.
pub struct History {
    table: TableId,
    writers: BTreeMap<RunSeq, Writer>,
    /// Undos that have settled no job, and so do not count.
    idle: BTreeSet<RunSeq>,
}

impl History {
    pub fn load(txn: &Txn, table: TableId) -> Result<Self> {
        let writers = txn.all::<Writer>(under(&format!("writer/{table}")))?;
        let undos = || writers.iter().filter(|it| it.recipe().is_none());
        let progress = txn.find_many::<Progress>(undos().map(|it| keys::progress(&it.run)))?;
        let idle =
            undos().zip(progress).filter(|it| it.1.as_ref().is_none_or(|it| it.settled == 0));
        let idle = idle.map(|(undo, _)| undo.seq).collect();
        Ok(Self { table, writers: writers.into_iter().map(|it| (it.seq, it)).collect(), idle })
    }

    pub fn is_empty(&self) -> bool {
        self.writers.is_empty()
    }

    /// Undone ones too. Newest first.
    pub fn functions_before(&self, run: RunSeq) -> impl Iterator<Item = (&Writer, &Recipe)> {
        self.writers.range(..run).rev().filter_map(|(_, it)| Some((it, it.recipe()?)))
    }

    /// The function runs that stood when `run`, into any table, was opened. Newest first.
    pub fn standing_before(&self, run: RunSeq) -> impl Iterator<Item = (&Writer, &Recipe)> {
        let undone = self.undone_before(run);
        self.functions_before(run).filter(move |it| !undone.contains(&it.0.seq))
    }

    /// A run stands unless a standing undo covers it. A rollback covers its subject, and a restore all
    /// that came after its subject. A repair goes with its origin instead.
    fn undone_before(&self, run: RunSeq) -> BTreeSet<RunSeq> {
        let (mut undone, mut restored) = (BTreeSet::new(), None);
        for (&seq, writer) in self.writers.range(..run).rev() {
            if restored.is_some_and(|to| to < seq)
                && !writer.recipe().is_some_and(|it| it.is_repair)
            {
                undone.insert(seq);
            }
            match writer.act {
                _ if undone.contains(&seq) || self.idle.contains(&seq) => {}
                Act::Function(_) => {}
                Act::Rollback(subject) => _ = undone.insert(subject),
                Act::Restore(to) => restored = Some(to),
            }
        }
        for (&seq, writer) in self.writers.range(..run) {
            let origin = writer.recipe().filter(|it| it.is_repair).and_then(|it| it.redo_of);
            if origin.is_some_and(|it| undone.contains(&it)) {
                undone.insert(seq);
            }
        }
        undone
    }

    fn places(&self) -> BTreeMap<&RunId, RunSeq> {
        self.writers.values().map(|it| (&it.run, it.seq)).collect()
    }

    /// Marks each bundle with the run that last made its rows.
    pub fn makers(&self, held: &[Extent]) -> MarkMap {
        let places = self.places();
        let place =
            |it: &Extent| it.made.remade.as_ref().map_or_else(|| places[&it.made.by], |it| it.by);
        held.iter().map(|it| (marks::range(it.blocks), place(it).0)).collect()
    }

    /// Marks each bundle with the run that last changed its rows.
    pub fn marks(&self, held: &[Extent]) -> MarkMap {
        let places = self.places();
        let place =
            |it: &Extent| it.made.changed_by_remake.unwrap_or_else(|| places[&it.made.changed_by]);
        held.iter().map(|it| (marks::range(it.blocks), place(it).0)).collect()
    }

    /// The functions behind the rows of these `makers`, down through any updates, each with its bundles.
    pub fn applied(&self, txn: &Txn, makers: MarkMap) -> Result<Vec<(Recipe, BundleSet)>> {
        let (mut found, mut pending) = (BTreeMap::<_, Vec<_>>::new(), Vec::from_iter(makers));
        while let Some((blocks, run)) = pending.pop() {
            let recipe = self.writers.get(&RunSeq(run)).and_then(Writer::recipe);
            let inputs = recipe.iter().filter(|it| it.is_update).flat_map(|it| &it.inputs);
            if let Some(own) = { inputs }.find(|it| it.id == self.table) {
                let beneath = own.marks.0.overlapping(&blocks);
                pending.extend(beneath.map(|(part, older)| (overlap(part, &blocks), *older)));
            }
            found.entry(RunSeq(run)).or_default().push(marks::blocks(&blocks));
        }
        let (mut remade, mut own) = (Vec::new(), Vec::new());
        for (run, blocks) in found {
            let bundles = BundleSet::covering(blocks);
            if let Some(writer) = self.writers.get(&run) {
                own.extend(writer.recipe().map(|it| (it.clone(), bundles)));
            } else {
                let Remake { steps, .. } = txn.require(&keys::remake(self.table, run))?;
                remade.extend(steps.into_iter().map(|it| (it.1, bundles.clone())));
            }
        }
        // A remake reads no rows of its own table, so it is the lowest.
        remade.extend(own);
        Ok(remade)
    }

    /// Of the rows of these `makers`.
    pub fn ancestry_of(&self, txn: &Txn, makers: MarkMap) -> Result<Ancestry> {
        let mut parts = Vec::new();
        for (recipe, bundles) in self.applied(txn, makers)? {
            let others = recipe.inputs.into_iter().filter(|it| it.id != self.table);
            parts.extend(others.map(|input| (input.ancestry, bundles.clone())));
        }
        Ancestry::joined(txn, &parts)
    }

    /// The [`Input::ancestry`] that follows from the marks with which `reader` read this table.
    pub fn trace(
        &self,
        txn: &Txn,
        reader: &Run,
        input: &Input,
        bundles: &BundleSet,
    ) -> Result<Ancestry> {
        if self.is_empty() {
            Ok(Ancestry::default())
        } else if input.id == reader.opened.table {
            self.ancestry_of(txn, input.marks.0.clone())
        } else {
            let makers = self.makers_then(txn, reader.opened.seq, &input.marks.0)?;
            Ok(self.ancestry_of(txn, makers)?.and(input, bundles))
        }
    }

    /// The runs that had last made the rows with these `marks` when `reader` was opened. Another than
    /// the one that marks them may have made the same rows anew.
    fn makers_then(&self, txn: &Txn, reader: RunSeq, marks: &MarkMap) -> Result<MarkMap> {
        let (places, mut makers) = (self.places(), marks.clone());
        let newest = self.newest(txn, reader, &marks::bundles_of(marks))?;
        for run in newest.iter().map(|it| RunSeq(*it.1)).sorted().dedup() {
            let writer = &self.writers[&run];
            let made = marks::with_mark(&newest, run, &writer.bundles);
            let unmarked = made.difference(&marks::with_mark(marks, run, &made));
            for (bundle, job) in Jobs::last(txn, &writer.run, &unmarked)? {
                let since = job.same_since_remake.or_else(|| Some(places[&job.same_since?]));
                if since.is_some_and(|it| marks.get(&bundle.first_block()) == Some(&it.0)) {
                    makers.insert(marks::range(bundle.blocks()), run.0);
                }
            }
        }
        Ok(makers)
    }

    /// Marks each of `bundles` with the newest run that stood before `reader`, and has got there.
    pub fn newest(&self, txn: &Txn, reader: RunSeq, bundles: &BundleSet) -> Result<MarkMap> {
        let (mut marks, mut left) = (MarkMap::new(), bundles.clone());
        for (writer, _) in self.standing_before(reader) {
            if left.intersects(&writer.bundles) {
                let its = Jobs::settled(txn, writer)?.intersection(&left);
                marks.extend(marks::marked(&its, writer.seq.0));
                left = left.difference(&its);
            }
        }
        Ok(marks)
    }
}
