//! The rule for replacing a bundle, as the manual states it.
//!
//! Where that leaves room, there are two answers: what the product *may* do, and what it *must*.

use std::collections::BTreeSet;
use std::rc::Rc;

use itertools::Itertools;

use super::Judge;
use super::content::{Content, Input};
use super::version::Version;
use crate::Scene;
use crate::script::RunNo;
use crate::script::chain::{Row, has_all, in_blocks, in_bundle};

type Imports = BTreeSet<usize>;

/// New rows for a bundle that a table has.
#[derive(Clone, Copy)]
pub struct Swap<'a> {
    pub judge: &'a Judge<'a>,
    pub table: usize,
    pub bundle: usize,
    pub old: &'a Content,
    pub new: &'a Content,
    pub is_publish: bool,
}

impl Swap<'_> {
    /// Whether the rule lets the new rows in, by any reading.
    pub fn may_pass(&self) -> bool {
        let mut readings = self.old_imports().into_iter().chain([self.old.imports()]);
        self.keeps_rows_before(u32::MAX) || readings.any(|it| self.may_be_free(&it))
    }

    /// Why the rule lets them in by every reading, if it does.
    pub fn must_pass(&self) -> Option<Scene> {
        // Behind a table, an import may count as the one that is declared to replace it.
        let is_replaced = |it: &Rc<Version>| self.replacers(it).next().is_some();
        let tables = self.new.making.iter().flat_map(|it| &it.inputs).map(|it| &*it.1);
        let mut tables =
            tables.filter(|it| it.making.is_some()).chain(self.is_publish.then_some(self.new));
        if self.may_have_an_outdated_source() || tables.any(|it| it.reads.iter().any(is_replaced)) {
            return None;
        }
        let can_be_compared = !self.judge.tables[self.table].is_damaged[self.bundle];
        let keeps_rows =
            self.new.rows == self.old.rows || can_be_compared && self.keeps_rows_before(u32::MAX);
        let ground = |old: &Imports| {
            let is_compared = self.is_publish
                || self.is_unchanged()
                || !self.may_be_on(old) && !self.may_be_on(&self.old.imports());
            self.sure_freedom(old).or((is_compared && keeps_rows).then_some(Scene::ComparedAndKept))
        };
        self.old_imports().iter().map(ground).reduce(Option::and)?
    }

    /// What a refusal that the rule allows has come upon.
    pub fn objection(&self) -> Scene {
        let old = &self.old_imports()[0];
        if self.may_have_an_outdated_source() {
            Scene::OutdatedSourceRefused
        } else if self.may_be_on(old) {
            Scene::EditOnIncompleteImportsRefused
        } else if self.may_have_a_second_export(old) {
            Scene::SecondExportRefused
        } else {
            Scene::IncompleteImportRefused
        }
    }

    fn sure_freedom(&self, old: &Imports) -> Option<Scene> {
        let new = self.new.imports();
        let is_on_old_imports =
            self.coming(old).next().is_none() && self.going(old).next().is_none();
        if is_on_old_imports && *old != new && (self.is_unchanged() || old.len() == 1) {
            (new.len() == old.len()).then_some(Scene::FreeOnADeclaredReplacement)
        } else if *old == new && self.is_unchanged() {
            Some(Scene::FreeRerun)
        } else if *old == new && old.len() == 1 {
            Some(Scene::FreeEditOnOneImport)
        } else {
            None
        }
        .or_else(|| {
            let are_complete = self.new.reads.iter().all(|it| self.is_complete(it));
            (are_complete && !self.may_have_a_second_export(old))
                .then_some(Scene::FreeOnCompleteImports)
        })
    }

    fn may_be_free(&self, old: &Imports) -> bool {
        let [old, new] = [old, &self.new.imports()].map(|it| self.as_declared(it));
        let has_second_export =
            (&new - &old).iter().cartesian_product(&(&old - &new)).any(|it| self.are_alike(it));
        old == new && (old.len() == 1 || self.may_be_unchanged())
            || !has_second_export && self.new.reads.iter().all(|it| self.may_be_complete(it))
    }

    /// Whether exactly these may count as behind the new rows.
    fn may_be_on(&self, old: &Imports) -> bool {
        self.as_declared(old) == self.as_declared(&self.new.imports())
    }

    fn is_unchanged(&self) -> bool {
        let [old, new] = [self.old, self.new].map(|it| it.recipe().map(|it| &it.function));
        old.eq(new)
    }

    /// To repeat one run of a recipe with updates may count too.
    fn may_be_unchanged(&self) -> bool {
        let new = self.new.making.as_ref().map(|it| &it.function);
        self.old.recipe().any(|it| Some(&it.function) == new)
    }

    /// Each set of imports that may be meant by those behind the recipe's sources now.
    pub fn old_imports(&self) -> Vec<Imports> {
        let inputs = self.old.recipe().flat_map(|it| it.other_inputs().map(|its| (it.run, its)));
        let each = inputs.map(|(run, input)| self.behind(input, run)).collect_vec();
        let is_recorded = each.iter().any(|(recorded, _)| recorded.is_some());
        let both = each.into_iter().map(|(a, b)| a.into_iter().chain(b).dedup().collect_vec());
        let mixed = both.multi_cartesian_product().map(|it| it.into_iter().flatten().collect());
        mixed.chain(is_recorded.then(|| self.old.imports())).unique().collect()
    }

    /// The imports that `run` recorded of a source, and those behind that now, as far as each may count.
    fn behind(&self, (source, read): &Input, run: RunNo) -> (Option<Imports>, Option<Imports>) {
        let (judge, recorded) = (self.judge, Some(read.imports()));
        let Some(now) = judge.published_over(*source).filter(|it| *it != self.table) else {
            return (recorded, None);
        };
        let Some(held) = &judge.tables[now].bundles[self.bundle] else { return (recorded, None) };
        let undos = || judge.runs_of(now).filter(|(id, it)| *id > run && it.plan().is_none());
        if now == *source && undos().any(|(_, it)| it.committed.contains(&self.bundle)) {
            return (recorded, None);
        }
        let first_run = self.old.recipe().map(|it| it.run).fold(run, Ord::min);
        let comers = &self.new.imports() - &self.old.imports();
        let is_in_doubt = undos().next().is_some()
            || judge.runs_of(*source).any(|(id, it)| id > run && it.plan().is_none())
            || judge.tables[*source].names.len() > 1
            || judge.tables[now].names.len() > 2
            || judge.has_moved_after_an_edit([self.table, *source], first_run, &comers);
        (recorded.filter(|_| is_in_doubt), Some(held.imports()))
    }

    fn replaces(&self, new: usize, old: usize) -> bool {
        new == old || self.judge.tables[new].declared.replaces.contains(&old)
    }

    /// Those behind the new rows that are not declared to be any of the old.
    fn coming(&self, old: &Imports) -> impl Iterator<Item = usize> {
        let new = self.new.imports().into_iter();
        new.filter(move |new| !old.iter().any(|old| self.replaces(*new, *old)))
    }

    fn going(&self, old: &Imports) -> impl Iterator<Item = usize> {
        let new = self.new.imports();
        old.iter().copied().filter(move |old| !new.iter().any(|new| self.replaces(*new, *old)))
    }

    fn may_have_a_second_export(&self, old: &Imports) -> bool {
        let going = self.going(old).collect_vec();
        self.new.imports().difference(old).cartesian_product(&going).any(|it| self.are_alike(it))
    }

    /// With each import as the first of those that any declarations join it to.
    fn as_declared(&self, imports: &Imports) -> Imports {
        let first = |import: &usize| {
            let mut same = Imports::from([*import]);
            while let Some(next) = (0..self.judge.tables.len()).find(|&other| {
                let joins = |&it: &usize| self.replaces(it, other) || self.replaces(other, it);
                !same.contains(&other) && same.iter().any(joins)
            }) {
                same.insert(next);
            }
            same.pop_first()
        };
        imports.iter().filter_map(first).collect()
    }

    /// Whether they share over half of their columns' names.
    fn are_alike(&self, (a, b): (&usize, &usize)) -> bool {
        let [a, b] = [a, b].map(|it| self.judge.tables[*it].names[0].dataset());
        let [a, b] = [a, b].map(|it| self.judge.chain.columns(it).all());
        2 * a.iter().filter(|it| b.contains(it)).count() > b.len()
    }

    fn is_complete(&self, version: &Version) -> bool {
        let (table, present) = (&self.judge.tables[version.table], self.present(version));
        (table.declared.is_complete || version.is_surely_complete(self.bundle))
            && self.judge.names.get(&table.names[0]) == Some(&version.table)
            && self.may_lack(version, present).is_empty()
    }

    /// The blocks in which counts fail to show that a `version` has all rows of an `other`.
    fn may_lack(&self, version: &Version, other: &Version) -> BTreeSet<u32> {
        let [own, its] = [version, other].map(|it| self.present(version).line_of(it, self.bundle));
        let is_kin = std::ptr::eq(version, other) || own.is_some() && own == its;
        let has = |row| is_kin && self.rows(version).binary_search(row).is_ok();
        self.rows(other).iter().filter(|it| !has(it)).map(|it| it.block).collect()
    }

    /// The present versions of the imports that are declared to replace this one's.
    pub fn replacers(&self, version: &Version) -> impl Iterator<Item = &Version> {
        let same = self.as_declared(&[version.table].into());
        let others = self.judge.tables.iter().filter(|it| !it.declared.replaces.is_empty());
        let others = others.filter_map(|it| it.version.as_deref());
        others.filter(move |it| {
            it.table != version.table && self.as_declared(&[it.table].into()) == same
        })
    }

    fn may_be_complete(&self, version: &Version) -> bool {
        let mut presents = self.replacers(version).chain([self.present(version)]);
        // An update does not answer for what its own table lacked already.
        let others = self.new.making.iter().flat_map(|it| it.other_inputs());
        let is_only_held = !self.is_publish
            && others.flat_map(|(_, it)| &it.reads).all(|it| !std::ptr::eq(&**it, version));
        presents.any(|it| self.may_be_complete_by(version, it, is_only_held))
    }

    fn may_be_complete_by(&self, version: &Version, present: &Version, may_lag: bool) -> bool {
        let own = self.rows(version);
        let is_vouched = |it: &Version| own.iter().all(|row| it.block(row.block).has_users_word());
        // Rows after its last may be those of later blocks.
        let reached = own.last().map_or(0, |it| it.block);
        let gained = self
            .rows(present)
            .iter()
            .filter(|it| it.block < reached)
            .dedup_by(|a, b| a.block == b.block);
        (self.judge.tables[present.table].declared.is_complete
            || is_vouched(version)
            || is_vouched(present))
            && (may_lag
                || gained
                    .map(|it| it.block)
                    .all(|it| present.block(it).rows <= version.block(it).rows))
    }

    /// Whether a table between may lack rows of an import, in a block where the bundle had them and the import has.
    pub fn may_have_an_outdated_source(&self) -> bool {
        let sources = self.new.making.iter().flat_map(|it| it.other_inputs());
        let reads = match self.is_publish {
            true => self.new.reads.iter().collect_vec(),
            false => sources.flat_map(|(_, it)| &it.reads).collect(),
        };
        reads.into_iter().any(|it| {
            let mut had = self.old.reads.iter().filter(|old| self.replaces(it.table, old.table));
            let gained = self.may_lack(it, self.present(it));
            had.any(|old| !gained.is_empty() && !self.may_lack(it, old).is_disjoint(&gained))
        })
    }

    /// The rows that the bundle had read of this version's import, or of one that it replaces, and that it has now.
    pub fn still_had(&self, version: &Version) -> Vec<Row> {
        let present = self.rows(self.present(version));
        let read = self.old.reads.iter().filter(|it| self.replaces(version.table, it.table));
        let rows = read.flat_map(|it| self.rows(it));
        rows.filter(|it| present.binary_search(it).is_ok()).copied().sorted().dedup().collect()
    }

    /// The lowest block that an import has retracted since the bundle read it.
    pub fn first_retracted(&self) -> u32 {
        let since = |it: &Version| &self.judge.tables[it.table].retractions[it.retractions..];
        self.old.reads.iter().flat_map(|it| since(it)).min().copied().unwrap_or(u32::MAX)
    }

    pub fn keeps_rows_before(&self, block: u32) -> bool {
        has_all(&self.new.rows, in_blocks(&self.old.rows, 0..block))
    }

    pub fn present(&self, version: &Version) -> &Version {
        version.present(&self.judge.tables)
    }

    pub fn rows<'v>(&self, version: &'v Version) -> &'v [Row] {
        in_bundle(&version.rows, self.bundle)
    }
}
