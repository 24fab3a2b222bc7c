//! Until format 6, a run did not record the imports behind it. They follow from the marks that it read.
//!
//! Where it has none, its input is unknown: it gets a census that no import will ever have.

use rebundle_model::flow::Flow;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockSet, BundleSet, RunId, RunSeq, TableId, TableName};
use serde::Deserialize;

use super::censuses::of_marks;
use super::{Next, Visit};
use crate::Result;
use crate::lineage::coverage;
use crate::state::censuses::Stamps;
use crate::state::marks::Input;
use crate::state::provenance::{Dataset, Holes, Imports, Provenance};
use crate::state::records::{Run, TableKind};
use crate::state::roles::{Read, Roles};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::writers::Writer;
use crate::state::{keys, marks, summaries};

const RUNS_PER_STEP: usize = 1000;

/// The runs whose rows it read go first. That chain can be as long as a table's history.
pub fn of_run(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let id: RunId = visit.id(txn)?;
    if visit.record::<Run>(txn)?.rolls_back.is_some() || txn.find(&keys::provenance(&id))?.is_some()
    {
        return Ok(Next::Record);
    }
    let (mut waiting, mut done) = (vec![id], 0);
    while let Some(id) = waiting.last().cloned() {
        if done == RUNS_PER_STEP {
            return Ok(Next::Part(0));
        }
        let run = txn.require(&keys::run(&id))?;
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
    let writer = txn.find(&keys::writer(run.opened.table, run.opened.seq))?;
    let inputs = writer.as_ref().and_then(Writer::recipe).map_or(&[][..], |it| &it.inputs);
    let (mut all, mut kept, mut read) = <(Provenance, Imports, Imports)>::default();
    all.allows_other_chain = true;
    let mut sources = Vec::new();
    let block_column = txn.find(&keys::table(run.opened.table))?.map(|it| it.block_column);
    // No run had its flow recorded, so any source may have fed any column that it wrote.
    let of_unknown = |sources: &[Read<Roles>]| {
        let flow = Flow::unknown(&run.opened.columns, sources.len());
        Roles::of(&flow, block_column.as_deref().unwrap_or_default(), sources, &run.bundles)
            .signed(None)
    };
    for &source in &run.sources {
        let mut roles = Roles::default();
        let imports = if source == run.opened.table { &mut kept } else { &mut read };
        let input = inputs.iter().find(|it| it.id == source);
        let (name, mut left) = (name(txn, source, input)?, run.bundles.clone());
        let dataset = txn.find(&keys::table(source))?.as_ref().and_then(Dataset::of);
        let writers = txn.all(keys::writers_after(source, RunSeq(0)))?;
        if let Some(input) = input.filter(|_| writers.is_empty()) {
            let stamps = of_import(input, &run.bundles);
            left = left.difference(&stamps.bundles());
            imports.add(source, &name, dataset, stamps);
        }
        for Maker { run: maker, bundles, is_certain } in makers(txn, run, source, input, &writers)?
        {
            let bundles = bundles.intersection(&left);
            if bundles.is_empty() || waiting.contains(&maker) {
                continue;
            }
            let Some(behind) = txn.find(&keys::provenance(&maker))? else { return Ok(Err(maker)) };
            match is_certain {
                true => imports.inherit(&behind, &bundles),
                false => inherit_as_unknown(imports, &behind, &unknown(run, &bundles)),
            }
            roles.inherit(&behind.roles, &bundles);
            if is_certain && run.sources.len() == 1 {
                all.follow(&maker, &behind, &bundles);
            }
            left = left.difference(&bundles);
        }
        imports.add(source, &name, dataset, unknown(run, &left));
        // A table whose makers are unknown stands for them.
        roles.inherit(&of_unknown(&[Read::Import(source)]), &left);
        sources.push(if writers.is_empty() { Read::Import(source) } else { Read::Target(roles) });
    }
    Ok(Ok(Provenance { read, kept, roles: of_unknown(&sources), ..all }))
}

/// 0.1.0 recorded no marks, and each of its versions of an import has its own number for one.
fn of_import(input: &Input, bundles: &BundleSet) -> Stamps {
    match input.marks.map() {
        marks if marks.is_empty() && input.version != TableVersion::default() => {
            of_marks(&marks::marked(bundles, RunSeq(input.version.0)))
        }
        marks => of_marks(&marks),
    }
}

fn unknown(run: &Run, bundles: &BundleSet) -> Stamps {
    of_marks(&marks::marked(bundles, RunSeq(u64::MAX - run.opened.seq.0)))
}

fn inherit_as_unknown(imports: &mut Imports, behind: &Provenance, unknown: &Stamps) {
    for (id, name, dataset, stamps) in behind.imports() {
        imports.add(id, name, dataset, unknown.within(&stamps.bundles()));
    }
}

fn name(txn: &Txn, source: TableId, input: Option<&Input>) -> Result<TableName> {
    let present = txn.find(&keys::table(source))?.map(|it| it.name);
    let known = input.map(|it| it.name.clone()).or(present);
    known.map_or_else(|| format!("purged_{}", source.0.simple()).parse(), Ok)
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
    writers: &[Writer],
) -> Result<Vec<Maker>> {
    let functions = || writers.iter().rev().filter(|it| it.recipe().is_some());
    let earlier = || functions().filter(|it| it.seq < reader.opened.seq);
    let marks = input.map(|it| it.marks.map()).unwrap_or_default();
    let maker = |run: &RunId, bundles, is_certain| Maker { run: run.clone(), bundles, is_certain };
    let (mut found, mut present) = (Vec::new(), Vec::new());
    if let Some(table) = txn.find(&keys::table(source))?.filter(|it| it.retains(it.version)) {
        if let Some(input) = input.filter(|it| !marks.is_empty() && table.retains(it.version)) {
            let read = summaries::at(txn, &table, input.version, &reader.bundles)?;
            return Ok(summaries::by_maker(&read)
                .into_iter()
                .map(|(run, its)| maker(run, its, true))
                .collect());
        }
        present = summaries::at(txn, &table, table.version, &reader.bundles)?;
        present.retain(|held| earlier().any(|it| it.run == *held.maker()));
    }
    for writer in functions() {
        let marked = marks::with_mark(&marks, writer.seq, &reader.bundles);
        if !marked.is_empty() {
            // A rerun may have made the same rows from other imports.
            let same =
                Vec::from_iter(present.iter().filter(|it| *it.changed_by() == writer.run).cloned());
            found.extend(
                summaries::by_maker(&same)
                    .into_iter()
                    .map(|(run, its)| maker(run, its.intersection(&marked), true)),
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
    if let Some(OldHoles { missing, unsure, unseen }) = txn.take(keys::run_holes(id).into())? {
        return Ok(Holes { missing, unsure: unsure.difference(&unseen.unwrap_or_default()) });
    }
    // Format 1 did not record where in its first and last bundles a run's input began and ended.
    let ends = coverage::ends(&run.bundles);
    let jobs = txn.find_many(ends.iter().map(|it| keys::jobs(id, it)))?;
    let jobs = jobs.iter().flatten().filter_map(|it| it.generations.last());
    let with_rows = jobs.flat_map(|it| it.manifest.files()).map(|file| file.blocks).collect();
    let mut unsure = BlockSet::from(&ends).difference(&with_rows);
    if let [source] = run.sources[..]
        && let Some(table) = txn.find(&keys::table(source))?.filter(|it| it.retains(it.oldest))
        && matches!(table.kind, TableKind::Imported(_))
    {
        let extent = coverage::recorded(txn, source, table.oldest)?.known.hull();
        unsure = unsure.difference(&extent.into_iter().collect());
    }
    Ok(Holes { unsure, ..Holes::default() })
}
