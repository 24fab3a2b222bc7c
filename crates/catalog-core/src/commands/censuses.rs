//! Works out and stores the censuses of an import's version.
//!
//! They are planned from a snapshot, beside the catalog's loop, and stored in small batches. Only the
//! change that gives a version its [`Stamps`] makes them count.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use itertools::Itertools;
use rebundle_model::census::{BlockCounts, Census, Recount, RowCounts, Vouching};
use rebundle_model::row_sums::Recorded;
use rebundle_model::{BlockRange, BlockSet, BundleId, BundleSet, Coverage, Problem, TableId};

use crate::lineage::coverage;
use crate::lineage::ends::pruned;
use crate::lineage::sets::onwards;
pub use crate::state::censuses::{CensusId, Stamp, Stamps, Trust};
use crate::state::records::Table;
use crate::state::retractions::Retractions;
use crate::state::store::Typed;
use crate::state::thresholds::lowered;
use crate::state::txn::Txn;
use crate::state::{keys, load};
use crate::{Command, Records, Result};

/// About 1 MB, for a busy chain.
const CENSUSES_PER_CHANGE: usize = 250;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewCensus {
    pub id: CensusId,
    pub bundle: BundleId,
    pub census: Census,
    /// The first census of its [line](crate::lineage::counted), unless that is itself.
    pub line: Option<CensusId>,
}

impl NewCensus {
    pub(super) fn stamp(&self) -> (BlockRange, Stamp) {
        let trust = Trust::of(self.bundle, &self.census);
        (self.bundle.blocks(), Stamp { census: self.id, trust })
    }
}

/// For the version that follows the `previous` one and has this `coverage`: the censuses that it
/// changes, which get this `id`, and all of its stamps. They keep their sums and lines for now.
pub fn plan(
    records: &dyn Records,
    previous: Option<&Table>,
    coverage: &Coverage,
    recount: Recount,
    id: CensusId,
) -> Result<(Vec<NewCensus>, Stamps)> {
    let Recount { mut rows, afresh, rehashed, vouching, withdrawn, replaces, retracted, narrow } =
        recount;
    let (covered, known) = (coverage.blocks.bundles(), &coverage.known);
    let (mut stamps, mut was_known) = (Stamps::default(), BlockSet::default());
    let (mut earlier, cut) = (Retractions::default(), BundleSet::covering(retracted));
    if let Some(table) = previous {
        earlier = Retractions::load(records, table.id)?;
        coverage::retained(records, table.id, table.version)?;
        stamps = Stamps::load(records, table.id, table.version)?.within(&covered);
        was_known = coverage::of(records, table)?.known;
    }
    let claimed = vouching.blocks().bundles();
    let touched = [
        rows.0.keys().copied().collect(),
        afresh.union(&rehashed).union(&cut),
        withdrawn.union(&narrow).bundles(),
        known.union(&was_known).difference(&known.intersection(&was_known)).bundles(),
        claimed.difference(&stamps.with_trust(Trust::Vouched)),
    ];
    let untouched = touched.iter().fold(stamps.bundles(), |left, it| left.difference(it));
    let touched = if replaces { covered } else { covered.difference(&untouched) };

    let (mut changed, mut uncounted) = (Vec::new(), Vec::new());
    for bundles in &touched.iter().chunks(lowered(CENSUSES_PER_CHANGE)) {
        let key = |it| Some(keys::census(previous?.id, stamps.at(it)?.census, it));
        let bundles = bundles.collect_vec();
        let mut found = records.find_many(bundles.iter().filter_map(|it| key(*it)))?.into_iter();
        let key = |it| Some(keys::census_line(previous?.id, stamps.at(it)?.census, it));
        let mut lines = records.find_many(bundles.iter().filter_map(|it| key(*it)))?.into_iter();
        for bundle in bundles {
            let line = stamps.at(bundle).map(|it| lines.next().flatten().unwrap_or(it.census));
            let (added, is_afresh) = (rows.0.remove(&bundle), afresh.contains(bundle));
            let old = stamps.at(bundle).and_then(|_| found.next());
            if old == Some(None) && !is_afresh {
                // There are no counts to add to.
                let stamp = Stamp { census: id, trust: Trust::Uncounted };
                uncounted.extend(added.map(|_| (bundle.blocks(), stamp)));
                continue;
            }
            let mut old = old.flatten();
            if let Some((old, blocks)) =
                old.as_mut().zip(retracted).filter(|_| cut.contains(bundle))
            {
                old.retract(bundle, &blocks.into());
            }
            let kept = old.iter().filter(|_| !is_afresh).map(|it| &it.rows);
            let rows: BlockCounts = kept.chain(&added).sum();
            let carried = match &old {
                Some(old) if !replaces => carried(bundle, old, &rows),
                _ => Vouching::default(),
            };
            let carried = carried.within(&BlockSet::from(bundle.blocks()).difference(&withdrawn));
            let vouching = vouching.within(&bundle.blocks().into()).union(&carried);
            let retractions = earlier.count_in(bundle) + usize::from(cut.contains(bundle));
            let kept = old.iter().filter(|_| !is_afresh);
            let narrow = kept.fold(narrow.intersection(&bundle.blocks().into()), |all, it| {
                all.union(&it.narrow)
            });
            let narrow = narrow.difference(&vouching.whole);
            let sums = old.as_ref().and_then(|it| it.sums.clone());
            let fresh = census(bundle, rows, &vouching, known);
            let census = Census { retractions, narrow, sums, ..fresh };
            if old.as_ref() != Some(&census) || rehashed.contains(bundle) {
                changed.push(NewCensus { id, bundle, census, line });
            }
        }
    }
    let stamps =
        stamps.iter().chain(uncounted).chain(changed.iter().map(NewCensus::stamp)).collect();
    Ok((changed, stamps))
}

/// For `bundles` whose new rows may have any values, whatever their counts and hashes.
pub fn begin_lines(changed: &mut [NewCensus], bundles: &BundleSet) {
    changed.iter_mut().filter(|it| bundles.contains(it.bundle)).for_each(|it| it.line = None);
}

/// For a `--replace`. Only the bundles that are known to have the `same` rows keep their lines.
pub fn replace_lines(changed: &mut [NewCensus], same: &BundleSet) {
    changed.iter_mut().filter(|it| !same.contains(it.bundle)).for_each(|it| it.line = None);
}

/// What vouched for a bundle says nothing of the export that has given it other `rows` since.
fn carried(bundle: BundleId, old: &Census, rows: &BlockCounts) -> Vouching {
    let counts = (bundle.first_block()..).zip(zip(old.rows.unpack(), rows.unpack()));
    let changed = BlockSet::of_blocks(counts.filter(|(_, (a, b))| a != b).map(|it| it.0));
    let changed = BlockSet::from_iter(changed.hull());
    old.vouching.within(&BlockSet::from(bundle.blocks()).difference(&changed))
}

pub(super) fn census(
    bundle: BundleId,
    rows: BlockCounts,
    vouching: &Vouching,
    known: &BlockSet,
) -> Census {
    let blocks = BlockSet::from(bundle.blocks());
    let unsure = blocks.difference(known);
    Census {
        rows,
        vouching: vouching.within(&blocks.difference(&unsure)),
        unsure,
        ..Census::default()
    }
}

/// With the censuses of these `bundles`.
pub fn recorded(records: &dyn Records, source: &Table, bundles: &BundleSet) -> Result<Recorded> {
    let stamps = load::declarations(records, source.id)?.stamps;
    if bundles.is_empty() {
        return Ok(Recorded { stamps, ..Recorded::default() });
    }
    let own = Stamps::load(records, source.id, source.version)?;
    let ids = bundles.iter().filter_map(|it| Some((it, own.at(it)?.census))).collect_vec();
    let found = records.find_many(ids.iter().map(|it| keys::census(source.id, it.1, it.0)))?;
    let censuses = zip(ids, found).filter_map(|((bundle, _), it)| Some((bundle, it?))).collect();
    let last = records.find(&keys::last_sums(source.id))?.unwrap_or_default();
    Ok(Recorded { stamps, censuses, last })
}

/// Those that the `recorded` bundles have in a version which has `changed` these, and `covered` those.
pub fn next_counts(
    recorded: &Recorded,
    changed: &[NewCensus],
    covered: &BundleSet,
) -> BTreeMap<BundleId, BlockCounts> {
    let kept = recorded.censuses.iter().filter(|it| covered.contains(*it.0));
    let all = kept.chain(changed.iter().map(|it| (&it.bundle, &it.census)));
    all.map(|(bundle, it)| (*bundle, it.rows.clone())).collect()
}

/// Refuses unless these `rows` are what a source has in `bundles`, before that block.
pub fn refuse_other_rows(
    records: &dyn Records,
    source: &Table,
    bundles: &BundleSet,
    rows: &RowCounts,
    before: u64,
) -> Result<()> {
    let stamps = Stamps::load(records, source.id, source.version)?;
    // A census still counts the files that were pruned from its bundle.
    let bundles = bundles.intersection(&onwards(pruned::kept_from(records, source.id)?));
    for (bundle, stamp) in bundles.iter().filter_map(|it| Some((it, stamps.at(it)?))) {
        let Some(census) = records.find(&keys::census(source.id, stamp.census, bundle))? else {
            continue;
        };
        let both =
            zip(census.rows.unpack(), rows.0.get(&bundle).cloned().unwrap_or_default().unpack());
        if let Some((block, (had, has))) =
            zip(bundle.first_block()..before, both).find(|(_, (a, b))| a != b)
        {
            let message =
                format!("the files have {has} rows of block {block}, and the source has {had}");
            return Err(Problem::conflict(message)
                .hint(format!("if that block has changed too, pass `--from-block {block}`")));
        }
    }
    Ok(())
}

/// The commands that store an import's censuses.
pub fn batches(import: TableId, censuses: Vec<NewCensus>) -> Vec<Command> {
    let batches = censuses.into_iter().chunks(lowered(CENSUSES_PER_CHANGE));
    batches.into_iter().map(|it| Command::RecordCensuses(import, it.collect())).collect()
}

pub(crate) fn record(txn: &mut Txn, import: TableId, censuses: &[NewCensus]) {
    for NewCensus { id, bundle, census, line } in censuses {
        txn.put(keys::census(import, *id, *bundle), census);
        line.iter().for_each(|it| txn.put(keys::census_line(import, *id, *bundle), it));
    }
}

/// For a restore, which gives an `import` these `earlier` stamps again.
pub(super) fn undo(txn: &mut Txn, import: &Table, earlier: &Stamps) -> Result<()> {
    let ids = |stamps: &Stamps| BTreeSet::from_iter(stamps.iter().map(|it| it.1.census));
    let mut undone = txn.find(&keys::undone_censuses(import.id))?.unwrap_or_default();
    undone.extend(&ids(&Stamps::load(txn, import.id, import.version)?) - &ids(earlier));
    txn.put(keys::undone_censuses(import.id), &undone);
    Ok(())
}
