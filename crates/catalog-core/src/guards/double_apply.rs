//! Whether a source has the change of a run already, so that a redo would apply it twice.

use std::collections::BTreeSet;
use std::slice;

use rebundle_model::{BundleSet, RunSeq, TableName};

use crate::lineage::ancestry::{self, Runs};
use crate::lineage::history::History;
use crate::lineage::{copies, makers};
use crate::state::ancestry::{Ancestry, unite};
use crate::state::keys;
use crate::state::marks::Input;
use crate::state::records::Run;
use crate::state::store::Typed;
use crate::state::summaries::every_bundle;
use crate::state::writers::hashes;
use crate::{Records, Result};

/// What a redo's origin did to the rows of one source.
pub(crate) struct Change<'a> {
    pub records: &'a dyn Records,
    pub origin: &'a Run,
    pub name: &'a TableName,
    /// What the origin read under that name.
    pub then: Option<&'a Input>,
    /// Each that its function is known by.
    pub hashes: BTreeSet<&'a str>,
}

impl Change<'_> {
    /// Whether some of `bundles` of a source have it once more than the rows that the origin read.
    /// Any run of its function can have made it, in any table.
    pub fn is_in(&self, now: &Input, bundles: &BundleSet) -> Result<bool> {
        let (records, opened) = (self.records, &self.origin.opened);
        let same = self.then.map(|it| it.shared_with(now, bundles)).unwrap_or_default();
        let bundles = &bundles.difference(&same);
        let ancestry = &now.ancestry;
        if ancestry.is_empty() || bundles.is_empty() {
            return Ok(false);
        }
        let own = History::load(records, opened.table)?;
        let earlier = Ancestry::of_runs(slice::from_ref(own.get(opened.seq)));
        let (all, whole_now) =
            (&every_bundle(), ancestry::of_whole_tables(records, ancestry, bundles)?);
        let mut whole_then = ancestry::of_whole_tables(records, &earlier, all)?;
        for input in &own.recipe(opened.seq).whole {
            whole_then.extend(ancestry::of_whole_tables(records, &input.ancestry, all)?);
            whole_then.push(input.ancestry.clone());
        }
        let mut tables = BTreeSet::new();
        for hash in &self.hashes {
            tables.extend(records.all(keys::applications(hash))?.iter().map(|it| it.table));
        }
        // For each run of the function, where it has come to lie behind the source, or has ceased to.
        let (mut gained, mut lost) = (Vec::new(), Vec::new());
        for table in tables {
            let (mut now, mut then) =
                (ancestry.runs_of(table, bundles), earlier.runs_of(table, bundles));
            let [grown, had] = [&whole_now, &whole_then]
                .map(|read| Vec::from_iter(read.iter().flat_map(|it| it.runs_of(table, all))));
            let bundled = now.clone();
            now.extend(grown);
            then.extend(had.clone());
            let read = then.iter().fold(bundles.clone(), |read, (_, its)| read.union(its));
            if now.is_empty() && then.is_empty() {
                continue;
            }
            let is_own = table == opened.table;
            let history = &if is_own { own.clone() } else { History::load(records, table)? };
            let is_origin = |run| is_own && history.have_one_origin(run, opened.seq);
            let is_alike =
                |run| hashes(&history.recipe(run).digest).any(|it| self.hashes.contains(it));
            then.extend(is_own.then(|| (opened.seq, self.origin.bundles.clone())));
            let now = ancestry::runs_behind(records, history, now)?;
            let then = ancestry::runs_behind(records, history, then)?;
            let bundled = ancestry::runs_behind(records, history, bundled)?;
            let mut changed_whole = BundleSet::default();
            for (run, its) in ancestry::runs_behind(records, history, had)? {
                if is_alike(run) {
                    changed_whole = changed_whole.union(&self.changed_by(history, run, &its)?);
                }
            }
            for (run, mut new) in beyond(history, &now, &then) {
                if is_own && !is_origin(run) && self.is_earlier_text(history, run, &new)? {
                    return Ok(true);
                } else if is_alike(run) {
                    // A table that was read whole with the change has it no more often for having grown.
                    if !changed_whole.is_empty() && !history.recipe(run).is_update {
                        let bundled = bundled.get(&run).cloned().unwrap_or_default();
                        new = new.intersection(&changed_whole.union(&bundled));
                    }
                    gained.push(self.changed_by(history, run, &new)?);
                }
            }
            for (&run, its) in now.iter().filter(|(run, _)| is_origin(**run)) {
                if !self.changed_by(history, run, its)?.is_empty() {
                    return Ok(true);
                }
            }
            for (run, gone) in beyond(history, &then, &now) {
                if is_alike(run) && !is_origin(run) {
                    lost.push(self.changed_by(history, run, &gone.intersection(&read))?);
                }
            }
        }
        // A rerun of an earlier step makes the change no more often than the run that it replaces.
        for mut new in gained {
            for gone in &mut lost {
                (new, *gone) = (new.difference(gone), gone.difference(&new));
            }
            if !new.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Those of `bundles` in which a run did more than copy its source.
    fn changed_by(&self, history: &History, run: RunSeq, bundles: &BundleSet) -> Result<BundleSet> {
        Ok(bundles.difference(&copies::copied(self.records, history.get(run), bundles)?))
    }

    /// Whether the origin may be a rerun, with another text, of an earlier run from that name into
    /// its table, whose change the source has in `bundles`.
    fn is_earlier_text(&self, history: &History, run: RunSeq, bundles: &BundleSet) -> Result<bool> {
        let (origin, writer) = (self.origin, history.get(run));
        if history.age(run) >= history.age(origin.opened.seq) {
            return Ok(false);
        }
        let is_read =
            |it: &&Input| it.name == *self.name || self.then.is_some_and(|then| then.id == it.id);
        let Some(read) = writer.inputs().iter().find(is_read) else {
            return Ok(false);
        };
        let bundles = self.changed_by(history, run, bundles)?;
        if bundles.intersects(&origin.bundles) {
            return Ok(true);
        } else if bundles.is_empty() || origin.builds_on_target() {
            return Ok(false);
        }
        let both = writer.bundles.intersection(&origin.bundles);
        if self.then.is_some_and(|then| !then.shared_with(read, &both).is_empty()) {
            return Ok(true);
        }
        // A change that the source had before the origin was tried is an earlier step.
        let mut had = Vec::new();
        for input in history.get(origin.opened.seq).inputs() {
            let ancestry = makers::ancestry_elsewhere(self.records, origin, input, &bundles)?;
            had.extend(ancestry.runs_of(history.table, &bundles));
        }
        let had = ancestry::runs_behind(self.records, history, had)?;
        Ok(!beyond(history, &[(run, bundles)].into(), &had).is_empty())
    }
}

/// Each of `runs` where `others` lack it. A redo takes the place of its origin, and counts as that.
fn beyond(history: &History, runs: &Runs, others: &Runs) -> Runs {
    let (mut known, mut found) = (Runs::new(), Runs::new());
    others.iter().for_each(|(&run, its)| unite(&mut known, history.first_origin(run), its));
    for (&run, its) in runs {
        let known = known.entry(history.first_origin(run)).or_default();
        unite(&mut found, run, &its.difference(known));
        *known = known.union(its);
    }
    found
}
