//! Until format 6, a run did not record the imports behind it. They follow from the marks that it read.
//!
//! Where it has none, its input is unknown: it gets a census that no import will ever have.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockSet, BundleSet, RunId, RunSeq, TableId, TableName};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Next, Visit};
use crate::Result;
use crate::records::ancestry::unite;
use crate::records::history::History;
use crate::records::imports::{self, Holes, Stamps};
use crate::records::marks::{self, Input};
use crate::records::runs::{Jobs, Run, Writer};
use crate::records::tables::{Table, purged_name};
use crate::records::{keys, summaries};
use crate::txn::Txn;

const RUNS_PER_STEP: usize = 1000;

#[derive(Default, Serialize, Deserialize)]
struct Provenance {
    /// Behind the run's sources, but for its own target.
    read: Vec<Import>,
    /// Behind the rows that an update builds on.
    kept: Vec<Import>,
    latest: Vec<Import>,
    allows_other_chain: bool,
    /// For a run whose only source is a target: the runs from whose rows its own follow.
    roots: BTreeMap<RunId, BundleSet>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Import {
    id: TableId,
    name: TableName,
    /// Stands for the names of its columns.
    dataset: Option<u64>,
    stamps: Stamps,
}

impl Import {
    /// An import comes more than once where two paths have found a bundle in two states.
    fn add_to(&self, all: &mut Vec<Self>, mut stamps: Stamps) {
        for known in all.iter_mut().filter(|it| it.id == self.id) {
            let taken = known.stamps.bundles().difference(&stamps.shared_with(&known.stamps));
            let left = stamps.within(&taken);
            stamps.0.extend(std::mem::take(&mut known.stamps.0));
            known.stamps = std::mem::replace(&mut stamps, left);
        }
        if !stamps.0.is_empty() {
            all.push(Self { stamps, ..self.clone() });
        }
    }
}

impl Provenance {
    /// Notes that these `bundles` are made from nothing but the rows that `run` gave them, which have
    /// this provenance `behind` them.
    fn follow(&mut self, run: &RunId, behind: &Self, bundles: &BundleSet) {
        let mut own = bundles.clone();
        for (root, its) in &behind.roots {
            unite(&mut self.roots, root.clone(), &its.intersection(bundles));
            own = own.difference(its);
        }
        unite(&mut self.roots, run.clone(), &own);
    }
}

/// The runs whose rows it read go first. That chain can be as long as a table's history.
pub fn of_run(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let id: RunId = visit.id(txn)?;
    if visit.record::<Run>(txn)?.rolls_back.is_some() || txn.has(&keys::provenance(&id))? {
        return Ok(Next::Record);
    }
    let (mut waiting, mut done) = (vec![id], 0);
    while let Some(id) = waiting.last().cloned() {
        if done == RUNS_PER_STEP {
            return Ok(Next::Part(0));
        }
        let run = Run::load(txn, &id)?;
        match trace(txn, &run, &waiting)? {
            Err(first) => waiting.push(first),
            Ok(provenance) => {
                let holes = holes(txn, &id, &run)?;
                txn.put(keys::run_holes(&id), &holes);
                txn.put(keys::provenance(&id), &provenance);
                waiting.pop();
                done += 1;
            }
        }
    }
    Ok(Next::Record)
}

/// The inner error is a run that has to go first.
fn trace(
    txn: &Txn,
    run: &Run,
    waiting: &[RunId],
) -> Result<std::result::Result<Provenance, RunId>> {
    let writer = txn.find(&run.writer_key())?;
    let inputs = writer.as_ref().and_then(Writer::recipe).map_or(&[][..], |it| &it.inputs);
    let mut all = Provenance { allows_other_chain: true, ..Provenance::default() };
    let (mut kept, mut read) = (Vec::new(), Vec::new());
    for &source in &run.sources {
        let imports = if source == run.opened.table { &mut kept } else { &mut read };
        let input = inputs.iter().find(|it| it.id == source);
        let (itself, mut left) = (as_import(txn, source, input)?, run.bundles.clone());
        let history = History::load(txn, source)?;
        if let Some(input) = input.filter(|_| history.is_empty()) {
            let stamps = of_import(input, &run.bundles);
            left = left.difference(&stamps.bundles());
            itself.add_to(imports, stamps);
        }
        for Maker { run: maker, bundles, is_certain } in makers(txn, run, source, input, &history)?
        {
            let bundles = bundles.intersection(&left);
            if bundles.is_empty() || waiting.contains(&maker) {
                continue;
            }
            let Some(behind) = txn.find::<Provenance>(&keys::provenance(&maker))? else {
                return Ok(Err(maker));
            };
            for import in behind.kept.iter().chain(&behind.read) {
                let stamps = import.stamps.within(&bundles);
                import.add_to(
                    imports,
                    if is_certain { stamps } else { unknown(run, &stamps.bundles()) },
                );
            }
            if is_certain && run.sources.len() == 1 {
                all.follow(&maker, &behind, &bundles);
            }
            left = left.difference(&bundles);
        }
        // A table whose makers are unknown stands for them.
        itself.add_to(imports, unknown(run, &left));
    }
    Ok(Ok(Provenance { read, kept, ..all }))
}

/// 0.1.0 recorded no marks, and each of its versions of an import has its own number for one.
fn of_import(input: &Input, bundles: &BundleSet) -> Stamps {
    if input.marks.0.is_empty() && input.version != TableVersion::default() {
        return Stamps::of_marks(&marks::marked(bundles, input.version.0));
    }
    Stamps::of_marks(&input.marks.0)
}

fn unknown(run: &Run, bundles: &BundleSet) -> Stamps {
    Stamps::of_marks(&marks::marked(bundles, u64::MAX - run.opened.seq.0))
}

/// Without any stamps.
fn as_import(txn: &Txn, id: TableId, input: Option<&Input>) -> Result<Import> {
    let table = Table::find(txn, id)?;
    let dataset = table.as_ref().and_then(Table::imported_columns).map(|columns| {
        xxh3_64(columns.iter().map(|it| it.name.to_lowercase()).sorted().join("\0").as_bytes())
    });
    let name = input.map(|it| it.name.clone()).or(table.map(|it| it.name));
    let name = name.map_or_else(|| purged_name(id), Ok)?;
    Ok(Import { id, name, dataset, stamps: Vec::new().into() })
}

struct Maker {
    run: RunId,
    bundles: BundleSet,
    /// It made the very rows that were read. Otherwise it only shows which imports fed their table.
    is_certain: bool,
}

/// The runs that may have made what `reader` found in a target, the best evidence first.
fn makers(
    txn: &Txn,
    reader: &Run,
    source: TableId,
    input: Option<&Input>,
    history: &History,
) -> Result<Vec<Maker>> {
    let earlier = || history.functions_before(reader.opened.seq).map(|it| it.0);
    let marks = input.map(|it| it.marks.0.clone()).unwrap_or_default();
    let maker = |run: &RunId, bundles, is_certain| Maker { run: run.clone(), bundles, is_certain };
    let (mut found, mut present) = (Vec::new(), Vec::new());
    if let Some(table) = Table::find_whole(txn, source)? {
        if let Some(input) = input.filter(|it| !marks.is_empty() && table.retains(it.version)) {
            let read = summaries::at(txn, source, input.version, &reader.bundles)?;
            let makers = summaries::by_maker(&read).into_iter();
            return Ok(makers.map(|(run, its)| maker(run, its, true)).collect());
        }
        present = summaries::at(txn, source, table.version, &reader.bundles)?;
        present.retain(|held| earlier().any(|it| it.run == held.made.by));
    }
    for (writer, _) in history.functions_before(RunSeq(u64::MAX)) {
        let marked = marks::with_mark(&marks, writer.seq, &reader.bundles);
        if !marked.is_empty() {
            // A rerun may have made the same rows from other imports.
            let same =
                summaries::by_maker(present.iter().filter(|it| it.made.changed_by == writer.run));
            found.extend(
                same.into_iter().map(|(run, its)| maker(run, its.intersection(&marked), true)),
            );
            found.push(maker(&writer.run, marked, true));
        }
    }
    found
        .extend(summaries::by_maker(&present).into_iter().map(|(run, its)| maker(run, its, false)));
    found.extend(earlier().map(|it| maker(&it.run, it.bundles.clone(), false)));
    Ok(found)
}

/// Those of formats 2 to 5.
#[derive(Deserialize)]
struct OldHoles {
    missing: BlockSet,
    unsure: BlockSet,
    /// Those of `unsure` in which the input may have had rows after all.
    unseen: Option<BlockSet>,
}

fn holes(txn: &mut Txn, id: &RunId, run: &Run) -> Result<Holes> {
    if let Some(OldHoles { missing, unsure, unseen }) = txn.take(keys::run_holes(id))? {
        return Ok(Holes { missing, unsure: unsure.difference(&unseen.unwrap_or_default()) });
    }
    // Format 1 did not record where in its first and last bundles a run's input began and ended.
    let ends =
        run.bundles.iter().next().into_iter().chain(run.bundles.iter().next_back()).collect();
    let with_rows = Jobs::last(txn, id, &ends)?.iter().flat_map(|it| it.1.blocks()).collect();
    let mut unsure = BlockSet::from(&ends).difference(&with_rows);
    if let [source] = run.sources[..]
        && let Some(table) = Table::find_whole(txn, source)?.filter(Table::is_import)
    {
        let extent = imports::coverage(txn, source, table.oldest)?.known.hull();
        unsure = unsure.difference(&extent.into_iter().collect());
    }
    Ok(Holes { unsure, ..Holes::default() })
}
