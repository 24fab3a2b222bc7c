//! Which blocks of its bundles a table has.
//!
//! A source's holes are gaps, which no run writes. So only a run's first and last bundles can be
//! partial, but any can have blocks that its sources were unsure of. One record for the run says
//! which. A bundle finds it by the job that made its rows, which a rollback keeps.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{BlockSet, BundleId, BundleSet, Coverage, JobId, RunId, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::lineage::doubts::Version;
use crate::lineage::inputs;
use crate::lineage::tracing_back::{self, Tracer};
use crate::state::keys;
use crate::state::records::{Content, Held, Table, TableKind};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::views::read;
use crate::{Records, Result};

/// What the bundles of an import, or of a run, lack. Stored format 1 did not keep this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holes {
    pub missing: BlockSet,
    /// Covered, but a source has no rows there, and nothing vouches that there are none.
    pub unsure: BlockSet,
    /// Those of `unsure` that another import behind a run was sure of, and may have had rows in.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    pub partly: BlockSet,
    /// Each source's part of `unsure`, if a run had several. Empty before stored format 5.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub of_each: BTreeMap<TableId, BlockSet>,
    /// Under stored format 2, a run recorded what was unsure only in its first and last bundles.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_of_every_bundle: bool,
    /// Those of `unsure` in which a run's source may have rows that no survey has seen. None before
    /// stored format 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unseen: Option<BlockSet>,
    /// False before stored format 5, whose runs are [traced back](crate::lineage::tracing_back) for the rest.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_complete: bool,
}

impl Holes {
    /// Those of `unsure` that one of a run's own sources was sure of. Before stored format 5, that is
    /// what `partly` meant.
    pub(crate) fn with_a_sure_source(&self) -> BlockSet {
        if !self.is_complete {
            return self.partly.clone();
        }
        let each = self.of_each.values().map(|its| self.unsure.difference(its));
        each.fold(BlockSet::default(), |all, blocks| all.union(&blocks))
    }
}

pub(crate) fn ends(bundles: &BundleSet) -> BundleSet {
    bundles.iter().next().into_iter().chain(bundles.iter().next_back()).collect()
}

/// What an import itself said. Format 1 recorded only bundles, and its blocks between files may be
/// those of a file that was missing.
pub(crate) fn declared(
    records: &dyn Records,
    table: TableId,
    version: TableVersion,
) -> Result<Holes> {
    if let Some(holes) = records.find(&keys::imported_holes(table, version))? {
        return Ok(holes);
    }
    let covered = BlockSet::from(&records.require(&keys::imported_bundles(table, version))?);
    let files = records.all(keys::imported_pages(table, version))?.into_iter().flatten();
    let unsure = covered.difference(&files.map(|it| it.blocks).collect());
    Ok(Holes { unsure, ..Holes::default() })
}

pub(crate) fn of_import(
    records: &dyn Records,
    table: TableId,
    version: TableVersion,
) -> Result<(BundleSet, Holes)> {
    let covered = records.require(&keys::imported_bundles(table, version))?;
    let Some(doubts) = records.find(&keys::imported_doubts(table, version))? else {
        return Ok((covered, declared(records, table, version)?));
    };
    let holes = records.find(&keys::imported_holes(table, version))?.unwrap_or_default();
    Ok((covered, Holes { unsure: holes.unsure.union(&doubts), ..holes }))
}

pub(crate) fn is_of_format_1(
    records: &dyn Records,
    id: TableId,
    version: TableVersion,
) -> Result<bool> {
    Ok(records.find(&keys::imported_bundles(id, version))?.is_some()
        && records.find(&keys::imported_holes(id, version))?.is_none())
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
    Ok(traced(records, held, &mut Tracer::new(records))?.0)
}

/// Also gives all that a run would take over from them.
pub(crate) fn traced<'a>(
    records: &dyn Records,
    held: impl IntoIterator<Item = &'a Held>,
    tracer: &mut Tracer,
) -> Result<(Coverage, Holes)> {
    let contents: Vec<&Content> = held.into_iter().filter_map(|it| it.content.as_ref()).collect();
    let spans = |contents: &[&Content]| -> BlockSet {
        contents.iter().flat_map(|content| &content.files).map(|file| file.blocks).collect()
    };
    let mut by_run = BTreeMap::<&RunId, Vec<&Content>>::new();
    contents.iter().for_each(|it| by_run.entry(&it.made_by().run).or_default().push(it));
    let recorded = records.find_many(by_run.keys().map(|run| keys::run_holes(run)))?;
    let (mut missing, mut unsure, mut quiet) = (Vec::new(), Vec::new(), Vec::new());
    let (mut unseen, mut partly, mut sources) = (Vec::new(), Vec::new(), BTreeMap::new());
    for ((run, made), holes) in by_run.into_iter().zip(recorded) {
        let blocks: BlockSet = made.iter().map(|it| it.made_by().bundle.blocks()).collect();
        let unrecorded = || {
            let unsure = BlockSet::from(&ends(&read::run(records, run)?.bundles));
            Result::Ok(Holes { unsure: unsure.difference(&spans(&made)), ..Holes::default() })
        };
        let holes = holes.map_or_else(unrecorded, Ok)?;
        missing.extend(blocks.intersection(&holes.missing).ranges());
        let doubts = tracer.doubts(run)?;
        unsure.extend(blocks.intersection(&holes.unsure.union(&doubts.unsure)).ranges());
        if !holes.is_of_every_bundle {
            let gaps = gaps_since(records, run, &mut sources)?.difference(&spans(&made));
            unsure.extend(blocks.intersection(&gaps).ranges());
        }
        let had_no_rows =
            holes.unsure.union(&doubts.unsure).difference(&doubts.partly.union(&doubts.unseen));
        partly.extend(blocks.intersection(&doubts.partly).ranges());
        quiet.extend(blocks.intersection(&had_no_rows).ranges());
        unseen.extend(blocks.intersection(&doubts.unseen).ranges());
    }
    let bundles = contents.iter().map(|content| content.staged_by.bundle).collect();
    let coverage = Coverage::of(&bundles, &missing.into(), &unsure.into());
    let spanned = spans(&contents).intersection(&coverage.blocks);
    let (missing, unsure, unseen) = (coverage.missing(), coverage.unsure(), Some(unseen.into()));
    let holes = Holes { missing, unsure, partly: partly.into(), unseen, ..Holes::default() };
    Ok((Coverage { spanned, quiet: quiet.into(), ..coverage }, holes))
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

/// What one version of a run's source lacks. For a target, also the bundles that it has in `span`.
pub(crate) fn of_source(
    records: &dyn Records,
    (id, version): Version,
    span: Range<BundleId>,
    tracer: &mut Tracer,
) -> Result<(Holes, Option<Vec<Held>>)> {
    let table = read::table_with_id(records, id)?.filter(|it| it.retains(version));
    let table = table.ok_or_else(|| read::expired(version))?;
    if matches!(table.kind, TableKind::Target(_)) {
        let held = read::partitions(records, &table, version, span)?;
        return Ok((traced(records, &held, tracer)?.1, Some(held)));
    }
    let marks = inputs::import_marks(records, id, version)?;
    let unseen = Some(tracing_back::unseen(records, id, &marks)?);
    Ok((Holes { unseen, ..of_import(records, id, version)?.1 }, None))
}

/// What a run's bundles will lack: whatever any of its sources does.
pub(crate) fn of_run(txn: &Txn, sources: &[TablePin], bundles: &BundleSet) -> Result<Holes> {
    let (ends, blocks) = (BlockSet::from(&ends(bundles)), BlockSet::from(bundles));
    let mut holes = Holes { is_of_every_bundle: true, is_complete: true, ..Holes::default() };
    let (mut of_all, mut unseen) = (blocks.clone(), BlockSet::default());
    let all = blocks.hull().expect("a run has bundles");
    for pin in sources {
        let span = BundleId::of_block(all.start)..BundleId::of_block(all.end);
        let (source, _) = of_source(txn, (pin.id, pin.version), span, &mut Tracer::new(txn))?;
        holes.missing = holes.missing.union(&source.missing.intersection(&ends));
        let unsure = source.unsure.intersection(&blocks);
        holes.unsure = holes.unsure.union(&unsure);
        holes.of_each.insert(pin.id, unsure);
        of_all = of_all.intersection(&source.unsure.difference(&source.partly));
        unseen = unseen.union(&source.unseen.unwrap_or_default().intersection(&source.unsure));
    }
    if sources.len() == 1 || holes.unsure.is_empty() {
        holes.of_each.clear();
    }
    let unseen = Some(unseen.intersection(&blocks));
    Ok(Holes { partly: holes.unsure.difference(&of_all), unseen, ..holes })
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
