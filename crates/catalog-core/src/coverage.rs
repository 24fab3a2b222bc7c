//! Which blocks of its bundles a table has.
//!
//! A source's holes are gaps, which no run writes. So only a run's first and last bundles can be
//! partial, but any can have blocks that its sources were unsure of. One record for the run says
//! which. A bundle finds it by the job that made its rows, which a rollback keeps.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use itertools::Itertools;
use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{
    BlockRange, BlockSet, BundleId, BundleSet, Coverage, JobId, RunId, RunSeq, TableId, list_ranges,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::lineage::{self, Input};
use crate::records::{Content, Held, Run, Table, TableKind};
use crate::store::Typed;
use crate::txn::Txn;
use crate::writers::Writer;
use crate::{Records, Result, doubts, keys, read};

/// What the bundles of an import, or of a run, lack. Stored format 1 did not keep this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holes {
    pub missing: BlockSet,
    /// Covered, but a source has no rows there, and nothing vouches that there are none.
    pub unsure: BlockSet,
    /// Those of `unsure` that another of a run's sources was sure of, and may have had rows in.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    pub partly: BlockSet,
    /// Under stored format 2, a run recorded what was unsure only in its first and last bundles.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_of_every_bundle: bool,
}

fn ends(bundles: &BundleSet) -> BundleSet {
    bundles.iter().next().into_iter().chain(bundles.iter().next_back()).collect()
}

/// Format 1 recorded only bundles. Its blocks between files may be those of a file that was missing.
pub(crate) fn of_import(
    records: &dyn Records,
    table: TableId,
    version: TableVersion,
) -> Result<(BundleSet, Holes)> {
    let covered = records.require(&keys::imported_bundles(table, version))?;
    let doubts = records.find(&keys::imported_doubts(table, version))?;
    let mut holes = match records.find(&keys::imported_holes(table, version))? {
        Some(holes) => holes,
        None if doubts.is_some() => Holes::default(),
        None => {
            let files = records.all(keys::imported_pages(table, version))?.into_iter().flatten();
            let unsure = BlockSet::from(&covered).difference(&files.map(|it| it.blocks).collect());
            Holes { unsure, ..Holes::default() }
        }
    };
    holes.unsure = holes.unsure.union(&doubts.unwrap_or_default());
    Ok((covered, holes))
}

pub(crate) fn is_of_format_1(
    records: &dyn Records,
    id: TableId,
    version: TableVersion,
) -> Result<bool> {
    Ok(records.find(&keys::imported_bundles(id, version))?.is_some()
        && records.find(&keys::imported_holes(id, version))?.is_none())
}

/// What the imports behind a run of an older format were unsure of, as far as that can be told.
/// `known` has the answers so far.
fn unsure_of_inputs(
    records: &dyn Records,
    id: &RunId,
    known: &mut BTreeMap<RunId, BlockSet>,
) -> Result<BlockSet> {
    if let Some(unsure) = known.get(id) {
        return Ok(unsure.clone());
    }
    let run = read::run(records, id)?;
    let writer = records.find(&keys::writer(run.opened.table, run.opened.seq))?;
    let inputs = writer.iter().filter_map(Writer::recipe).flat_map(|recipe| &recipe.inputs);
    let mut unsure = BlockSet::default();
    for input in inputs.clone() {
        unsure = unsure.union(&unsure_since(records, input)?);
    }
    for source in run.sources {
        let input = inputs.clone().find(|input| input.id == source);
        for (maker, blocks) in makers(records, source, input, run.opened.seq)? {
            unsure = unsure.union(&unsure_of_inputs(records, &maker, known)?.intersection(&blocks));
        }
        // Format 1 did not record the version, so it is known only if there was no other.
        let version = match input {
            Some(input) => input.version,
            None if is_of_format_1(records, source, TableVersion(2))? => continue,
            None => TableVersion(1),
        };
        if records.find(&keys::imported_bundles(source, version))?.is_some() {
            unsure = unsure.union(&of_import(records, source, version)?.1.unsure);
        }
    }
    known.insert(id.clone(), unsure.clone());
    Ok(unsure)
}

/// The runs whose rows a `reader` found in a target, and where. Under format 1, which recorded no
/// `input`, each is taken to have replaced those before it.
fn makers(
    records: &dyn Records,
    target: TableId,
    input: Option<&Input>,
    reader: RunSeq,
) -> Result<Vec<(RunId, BlockSet)>> {
    let mut writers = records.all(keys::writers_after(target, RunSeq(0)))?;
    writers.retain(|it| it.seq < reader && it.recipe().is_some());
    let in_turn = writers.iter().flat_map(|writer| {
        writer.bundles.ranges().iter().map(|it| (it.start..it.end, writer.seq.0))
    });
    let marks = input.map_or_else(|| in_turn.collect(), |input| input.marks.map());
    let blocks = marks.iter().map(|(it, seq)| (*seq, BlockRange { start: it.start, end: it.end }));
    let mut blocks = blocks.into_group_map();
    let found = |writer: Writer| Some((writer.run, blocks.remove(&writer.seq.0)?.into()));
    Ok(writers.into_iter().filter_map(found).collect())
}

/// What a source is unsure of now, in the bundles whose files have not changed since they were read.
fn unsure_since(records: &dyn Records, input: &Input) -> Result<BlockSet> {
    let Some(table) = whole_import(records, input.id)? else { return Ok(BlockSet::default()) };
    let (then, now) = (input.marks.map(), lineage::marks(records, &table)?);
    let unchanged = then.iter().flat_map(|(read, mark)| {
        let same = now.overlapping(read).filter(move |(_, other)| *other == mark);
        same.map(|(it, _)| BlockRange {
            start: it.start.max(read.start),
            end: it.end.min(read.end),
        })
    });
    Ok(of_import(records, table.id, table.version)?.1.unsure.intersection(&unchanged.collect()))
}

/// The blocks of a run that its imports now lack. Those may be holes that it took for covered, in a
/// version that has since expired. `known` has what each import covers.
fn gaps_since(
    records: &dyn Records,
    id: &RunId,
    known: &mut BTreeMap<TableId, BlockSet>,
) -> Result<BlockSet> {
    let (run, mut gaps) = (read::run(records, id)?, BlockSet::default());
    for source in run.sources {
        let Some(table) = whole_import(records, source)? else { continue };
        if let Entry::Vacant(place) = known.entry(source) {
            let (covered, holes) = of_import(records, source, table.version)?;
            place.insert(BlockSet::from(&covered).difference(&holes.missing));
        }
        gaps = gaps.union(&BlockSet::from(&run.bundles).difference(&known[&source]));
    }
    Ok(gaps)
}

/// None for a target, and for a source that is being purged.
pub(crate) fn whole_import(records: &dyn Records, id: TableId) -> Result<Option<Table>> {
    let is_source =
        |it: &Table| matches!(it.kind, TableKind::Imported(_)) && it.retains(it.version);
    Ok(read::table_with_id(records, id)?.filter(is_source))
}

/// The blocks that these bundles of a target were made from.
pub(crate) fn of_bundles<'a>(
    records: &dyn Records,
    held: impl IntoIterator<Item = &'a Held>,
) -> Result<Coverage> {
    let contents: Vec<&Content> = held.into_iter().filter_map(|it| it.content.as_ref()).collect();
    let spans = |contents: &[&Content]| -> BlockSet {
        contents.iter().flat_map(|content| &content.files).map(|file| file.blocks).collect()
    };
    let mut by_run = BTreeMap::<&RunId, Vec<&Content>>::new();
    contents.iter().for_each(|it| by_run.entry(&it.made_by().run).or_default().push(it));
    let recorded = records.find_many(by_run.keys().map(|run| keys::run_holes(run)))?;
    let (mut missing, mut unsure, mut quiet) = (Vec::new(), Vec::new(), Vec::new());
    let (mut known, mut sources) = (BTreeMap::new(), BTreeMap::new());
    for ((run, made), holes) in by_run.into_iter().zip(recorded) {
        let blocks: BlockSet = made.iter().map(|it| it.made_by().bundle.blocks()).collect();
        let unrecorded = || {
            let unsure = BlockSet::from(&ends(&read::run(records, run)?.bundles));
            Result::Ok(Holes { unsure: unsure.difference(&spans(&made)), ..Holes::default() })
        };
        let holes = holes.map_or_else(unrecorded, Ok)?;
        missing.extend(blocks.intersection(&holes.missing).ranges());
        unsure.extend(blocks.intersection(&holes.unsure).ranges());
        let mut had_no_rows = holes.unsure.difference(&holes.partly);
        if !holes.is_of_every_bundle {
            let doubts = unsure_of_inputs(records, run, &mut known)?;
            let gaps = gaps_since(records, run, &mut sources)?.difference(&spans(&made));
            unsure.extend(blocks.intersection(&doubts.union(&gaps)).ranges());
            had_no_rows = had_no_rows.union(&doubts);
        }
        quiet.extend(blocks.intersection(&had_no_rows).ranges());
    }
    let bundles = contents.iter().map(|content| content.staged_by.bundle).collect();
    let coverage = Coverage::of(&bundles, &missing.into(), &unsure.into());
    let spanned = spans(&contents).intersection(&coverage.blocks);
    Ok(Coverage { spanned, quiet: quiet.into(), ..coverage })
}

/// Of the table's current version.
pub fn of(records: &dyn Records, table: &Table) -> Result<Coverage> {
    match table.kind {
        TableKind::Imported(_) => Ok(read::imported(records, table.id, table.version)?.coverage()),
        TableKind::Target(_) => of_bundles(
            records,
            &read::partitions(records, table, table.version, read::EVERY_BUNDLE)?,
        ),
    }
}

/// What a run's bundles will lack: whatever any of its sources does.
pub(crate) fn of_run(txn: &Txn, sources: &[TablePin], bundles: &BundleSet) -> Result<Holes> {
    let (ends, blocks) = (BlockSet::from(&ends(bundles)), BlockSet::from(bundles));
    let mut holes = Holes { is_of_every_bundle: true, ..Holes::default() };
    let mut of_all = blocks.clone();
    for pin in sources {
        let table = txn.require(&keys::table(pin.id))?;
        let source = match table.kind {
            TableKind::Imported(_) => of_import(txn, pin.id, pin.version)?.1,
            TableKind::Target(_) => {
                let all = blocks.hull().expect("a run has bundles");
                let span = BundleId::of_block(all.start)..BundleId::of_block(all.end);
                let coverage = of_bundles(txn, &read::partitions(txn, &table, pin.version, span)?)?;
                Holes { missing: coverage.missing(), unsure: coverage.unsure(), ..Holes::default() }
            }
        };
        holes.missing = holes.missing.union(&source.missing.intersection(&ends));
        holes.unsure = holes.unsure.union(&source.unsure.intersection(&blocks));
        of_all = of_all.intersection(&source.unsure);
    }
    Ok(Holes { partly: holes.unsure.difference(&of_all), ..holes })
}

/// Whether two jobs of one bundle are known to have had the same blocks of it as input.
pub(crate) fn same_blocks(records: &dyn Records, jobs: [&JobId; 2]) -> Result<bool> {
    let [a, b] = jobs.map(|job| {
        let (holes, blocks) =
            (records.find(&keys::run_holes(&job.run))?, BlockSet::from(job.bundle.blocks()));
        Result::Ok(holes.map(|it| [it.missing, it.unsure].map(|holes| blocks.intersection(&holes))))
    });
    Ok(a?.zip(b?).is_some_and(|(a, b)| a == b))
}

/// Why `job` may not replace what is held, if that was made from blocks which its input lacks, or
/// may have rows in blocks which its input is unsure of.
///
/// The check at submit cannot see a bundle that an earlier run has yet to commit.
pub(crate) fn shortfall(
    txn: &Txn,
    run: &Run,
    job: &JobId,
    held: Option<&Held>,
) -> Result<Option<String>> {
    let has_rows =
        held.and_then(|held| held.content.as_ref()).is_some_and(|it| !it.files.is_empty());
    if !has_rows && (held.is_none() || !ends(&run.bundles).contains(job.bundle)) {
        return Ok(None);
    }
    let Holes { missing, mut unsure, mut partly, is_of_every_bundle } =
        txn.find(&keys::run_holes(&job.run))?.unwrap_or_default();
    if !is_of_every_bundle {
        // Another of its sources may have been sure of these.
        let doubts = doubts::of_inputs(txn, &job.run, run)?;
        (partly, unsure) = (doubts.difference(&unsure), unsure.union(&doubts));
    }
    if !missing.overlaps(job.bundle.blocks()) && !unsure.overlaps(job.bundle.blocks()) {
        return Ok(None);
    }
    let now = of_bundles(txn, held)?;
    let lost = [
        ("lacks", now.held().intersection(&missing)),
        ("may lack", now.doubted(&unsure, &unsure.difference(&partly))),
    ];
    Ok(lost.into_iter().find(|(_, lost)| !lost.is_empty()).map(|(lacks, lost)| {
        format!("the input {lacks} blocks {}, which the table has", list_ranges(lost.ranges()))
    }))
}
