//! Gives censuses to the bundles of an import that are [`Trust::Uncounted`].
//!
//! Its retained versions are gone through from the newest back. Each takes over what it shares with
//! the one after it, so that a file is read once however many versions list it.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::api::tables::Import;
use rebundle_model::census::LateCount;
use rebundle_model::table::{Listing, SourceFile, TableVersion};
use rebundle_model::{BlockSet, BundleSet, RunSeq, TableId};

use crate::commands::censuses;
use crate::commands::censuses::{NewCensus, Stamps, Trust};
use crate::lineage::coverage;
use crate::state::keys;
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::writers::{Recipe, Writer};
use crate::{Command, Records, Result};

pub use crate::state::censuses::Uncounted;

/// A catalog that is restarted has at most about this many files of a sorted import read again.
const FILES_PER_PASS: usize = 1000;

pub fn imports(records: &dyn Records) -> Result<Vec<Uncounted>> {
    records.all(keys::all_uncounted())
}

/// Those among these tables, behind any run that has written one, or behind what such a run would read now.
pub fn behind(records: &dyn Records, mut tables: Vec<TableId>) -> Result<Vec<Uncounted>> {
    let (mut all, mut seen) = (imports(records)?, BTreeSet::new());
    while let Some(table) = tables.pop().filter(|_| !all.is_empty()) {
        if !seen.insert(table) {
            continue;
        }
        let writers = records.all(keys::writers_after(table, RunSeq(0)))?;
        let remakes = records.all(keys::remakes(table))?;
        let replayed = remakes.iter().flat_map(|it| &it.steps).map(|it| &it.1);
        let recipes = writers.iter().filter_map(Writer::recipe).chain(replayed);
        let inputs = recipes.flat_map(Recipe::tables).map(|it| ((it.id, &it.name), it));
        for input in BTreeMap::from_iter(inputs).into_values() {
            tables.push(input.id);
            tables.extend(input.table_now(records)?.map(|it| it.id));
        }
    }
    all.retain(|it| seen.contains(&it.import));
    Ok(all)
}

fn of(records: &dyn Records, import: TableId) -> Result<Option<Uncounted>> {
    records.find(&keys::uncounted(import))
}

/// Newest first.
pub fn versions(records: &dyn Records, import: TableId) -> Result<Vec<TableVersion>> {
    let table = records.find(&keys::table(import))?;
    Ok(table.iter().flat_map(|it| it.oldest.0..=it.version.0).rev().map(TableVersion).collect())
}

/// Some bundles of one version, to be counted together.
pub struct Pass {
    /// It lists just the files that have rows in them.
    pub import: Import,
    id: TableId,
    version: TableVersion,
    pub stamps: Stamps,
    is_judged: bool,
}

/// The new stamps of some bundles of one version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Counted {
    import: TableId,
    version: TableVersion,
    stamps: Stamps,
    /// What the version turns out to be unsure of there.
    unsure: BlockSet,
}

/// What a version can take over from the next, which has just had its turn, and the passes that its
/// other bundles need.
pub fn plan(
    records: &dyn Records,
    id: TableId,
    version: TableVersion,
) -> Result<(Option<Command>, Vec<Pass>)> {
    let (stamps, next) = (Stamps::load(records, id, version)?, TableVersion(version.0 + 1));
    let stamps = stamps.within(&stamps.with_trust(Trust::Uncounted));
    let table = records.find(&keys::table(id))?.filter(|it| it.retains(version));
    let (Some(Table { kind: TableKind::Imported(columns), block_column, .. }), Some(uncounted)) =
        (table.filter(|_| stamps != Stamps::default()), records.find(&keys::uncounted(id))?)
    else {
        return Ok((None, Vec::new()));
    };
    let later = Stamps::load(records, id, next)?;
    let shared = stamps.shared_with(&later);
    let counted = shared.difference(&later.with_trust(Trust::Uncounted));
    let mut taken = None;
    if !counted.is_empty() {
        let unsure = coverage::recorded(records, id, next)?.unsure();
        let (stamps, unsure) = (later.within(&counted), unsure.intersection(&(&counted).into()));
        taken = Some(Command::Counted(Counted { import: id, version, stamps, unsure }));
    }
    let mut left = stamps.bundles().difference(&shared);
    if left.is_empty() {
        return Ok((taken, Vec::new()));
    }
    let (coverage, mut passes) = (coverage::recorded(records, id, version)?, Vec::new());
    let mut files = coverage::import_listing(records, id, version)?.files;
    while !left.is_empty() {
        files.retain(|it| left.overlaps(it.blocks));
        let bundles = match files.get(..FILES_PER_PASS) {
            Some(first) => {
                left.intersection(&BundleSet::covering(first.iter().map(|it| it.blocks)))
            }
            None => left.clone(),
        };
        let own: Vec<SourceFile> =
            files.iter().filter(|it| bundles.overlaps(it.blocks)).cloned().collect();
        let (columns, block_column) = (columns.clone(), block_column.clone());
        passes.push(Pass {
            import: Import { columns, block_column, listing: Listing::new(&coverage, own) },
            id,
            version,
            stamps: stamps.within(&bundles),
            is_judged: !uncounted.unjudged.contains(&version),
        });
        left = left.difference(&bundles);
    }
    Ok((taken, passes))
}

impl Pass {
    /// The commands that record what was found in its files.
    pub fn commands(self, mut found: LateCount) -> Vec<Command> {
        let Self { import, id, version, stamps, is_judged } = self;
        let (claimed, bundles) =
            (import.listing.coverage().known, stamps.bundles().difference(&found.unread));
        let known = if is_judged { claimed.clone() } else { claimed.intersection(&found.known) };
        let new = bundles.iter().map(|bundle| {
            let rows = found.rows.0.remove(&bundle).unwrap_or_default();
            let census = censuses::census(bundle, rows, &found.vouching, &known);
            let id = stamps.at(bundle).expect("it has a stamp").census;
            NewCensus { id, bundle, census, line: None }
        });
        let new: Vec<_> = new.collect();
        let unsure = claimed.difference(&known).intersection(&(&bundles).into());
        let stamps = new.iter().map(NewCensus::stamp).collect();
        let mut commands = censuses::batches(id, new);
        commands.push(Command::Counted(Counted { import: id, version, stamps, unsure }));
        commands
    }
}

pub(crate) fn record(txn: &mut Txn, counted: &Counted) -> Result<()> {
    let &Counted { import, version, ref stamps, ref unsure } = counted;
    if txn.find(&keys::table(import))?.is_some_and(|it| it.retains(version)) {
        let all: Stamps = Stamps::load(txn, import, version)?.iter().chain(stamps.iter()).collect();
        all.store(txn, import, version)?;
        let mut holes = txn.require(&keys::imported_holes(import, version))?;
        holes.unsure = holes.unsure.union(unsure);
        txn.put(keys::imported_holes(import, version), &holes);
    }
    Ok(())
}

/// For a new version, which may have been planned before the last round ended.
pub(crate) fn store_stamps(txn: &mut Txn, table: &Table, stamps: &Stamps) -> Result<()> {
    let import = table.id;
    if !stamps.with_trust(Trust::Uncounted).is_empty() {
        let tried = Uncounted { import, was_tried: true, unjudged: [].into() };
        let mut uncounted = of(txn, import)?.unwrap_or(tried);
        if !uncounted.unjudged.is_empty() {
            uncounted.unjudged.insert(table.version);
        }
        txn.put(keys::uncounted(import), &uncounted);
    }
    stamps.store(txn, import, table.version)
}

/// Whether no retained version has a bundle left to count.
pub fn is_done(records: &dyn Records, import: TableId) -> Result<bool> {
    for version in versions(records, import)? {
        if !Stamps::load(records, import, version)?.with_trust(Trust::Uncounted).is_empty() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Every version has had its turn.
pub(crate) fn end_round(txn: &mut Txn, import: TableId, is_done: bool) -> Result<()> {
    let key = keys::uncounted(import);
    match txn.find(&key)?.filter(|_| !is_done) {
        Some(uncounted) => txn.put(key, &Uncounted { was_tried: true, ..uncounted }),
        None => txn.delete(key),
    }
    Ok(())
}
