//! Plans what workers read of exports' values, at an import and for a [`Move`], and records what they find.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use itertools::Itertools;
use rebundle_model::likeness::{CompareExports, Excerpt, Likeness, Measure};
use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{BlockSet, BundleId, TableId};

use crate::lineage::moves::Evidence;
pub use crate::lineage::moves::Move;
use crate::state::censuses::{CensusId, Stamps};
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::{keys, listings};
use crate::{Command, Records, Result};

/// Their censuses are in memory together.
const BUNDLES_AT_ONCE: usize = 500;
/// A question is cut once its files have this many, at the next bundle that brings another.
const QUESTION_BYTES: u64 = 1 << 30;

/// By [`Move::id`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdicts(Vec<(u128, Likeness)>);

/// The move that each bundle of a question is of.
pub struct Subjects(BTreeMap<BundleId, u128>);

impl Subjects {
    /// The command that records what was `found`.
    pub fn command(&self, found: BTreeMap<BundleId, Likeness>) -> Command {
        let each = found.into_iter().filter_map(|(bundle, it)| Some((*self.0.get(&bundle)?, it)));
        Command::RecordLikeness(Verdicts(each.collect()))
    }
}

struct Due {
    of: Move,
    blocks: BlockSet,
    measure: Measure,
}

/// For all that the records do not show of these `moves`, and that retained files can.
pub fn questions(
    records: &dyn Records,
    moves: &BTreeSet<Move>,
) -> Result<Vec<(CompareExports, Subjects)>> {
    let (mut open, mut all) = (Vec::new(), Vec::new());
    weigh(records, BTreeSet::from_iter(moves.iter().flat_map(Move::by_bundle)), |of, found| {
        if let Some(Evidence::Due(blocks, measure)) = found {
            open.push(Due { of, blocks, measure });
        }
    })?;
    let groups =
        open.iter().into_group_map_by(|it| (it.of.imports, (&it.of.read, &it.of.deciding)));
    for ((imports, _), dues) in BTreeMap::from_iter(groups) {
        let [olds, news] = [0, 1].map(|side| {
            let censuses = dues.iter().map(|it| (it.of.bundle(), it.of.censuses[0].1[side]));
            versions(records, imports[side], &censuses.collect_vec())
        });
        let readable = zip(dues, zip(olds?, news?)).filter_map(|(due, (old, new))| {
            let CensusId(census) = due.of.censuses[0].1[0];
            let old = if matches!(due.measure, Measure::Recorded(_)) { old } else { Some(old?) };
            Some(((old, new?, census), due))
        });
        for ((old, new, _), mut dues) in BTreeMap::from_iter(readable.into_group_map()) {
            dues.sort_by_key(|it| it.of.bundle());
            let old = old.map(|it| excerpt(records, imports[0], it, &dues)).transpose()?;
            let both = [old.unwrap_or_default(), excerpt(records, imports[1], new, &dues)?];
            all.extend(batches(&dues, &both[1].files).map(|it| question(&both, it)));
        }
    }
    Ok(all)
}

/// Once those are answered, the command that sums up each of the `moves` whose bundles are all known.
pub fn conclusion(records: &dyn Records, moves: &BTreeSet<Move>) -> Result<Command> {
    let mut verdicts = Vec::new();
    for whole in moves {
        if whole.recorded(records)?.is_none() {
            let mut least = Some(Likeness::Wholly);
            weigh(records, whole.by_bundle(), |_, found| match found {
                Some(Evidence::Known(it)) => least = least.min(Some(it)),
                Some(Evidence::Due(..)) | None => least = None,
            })?;
            verdicts.extend(least.map(|it| (whole.id(), it)));
        }
    }
    Ok(Command::RecordLikeness(Verdicts(verdicts)))
}

pub(crate) fn record(txn: &mut Txn, Verdicts(all): &Verdicts) {
    all.iter().for_each(|(id, it)| txn.put(keys::likeness(*id), it));
}

/// Shows `visit` the evidence for each of these moves of one bundle, or none if it lacks a census.
fn weigh(
    records: &dyn Records,
    moves: impl IntoIterator<Item = Move>,
    mut visit: impl FnMut(Move, Option<Evidence>),
) -> Result<()> {
    for moves in &moves.into_iter().chunks(BUNDLES_AT_ONCE) {
        let moves = moves.collect_vec();
        let censuses = records.find_many(moves.iter().flat_map(Move::census_keys))?;
        for (it, (old, new)) in zip(moves, censuses.into_iter().tuples()) {
            let found = old.zip(new).map(|(old, new)| it.evidence(records, [&old, &new]));
            visit(it, found.transpose()?);
        }
    }
    Ok(())
}

/// For each of these `censuses`, the latest retained version of the `import` that has it.
fn versions(
    records: &dyn Records,
    import: TableId,
    censuses: &[(BundleId, CensusId)],
) -> Result<Vec<Option<TableVersion>>> {
    let mut found = vec![None; censuses.len()];
    let Some(table) = records.find(&keys::table(import))? else { return Ok(found) };
    let all = (table.oldest.0..=table.version.0).rev().map(TableVersion);
    for version in all.filter(|it| table.retains(*it)) {
        let stamps = Stamps::load(records, import, version)?;
        for (own, &(bundle, census)) in zip(&mut found, censuses) {
            *own = own.or(stamps.at(bundle).filter(|it| it.census == census).map(|_| version));
        }
        if !found.contains(&None) {
            break;
        }
    }
    Ok(found)
}

fn blocks_of(dues: &[&Due]) -> BlockSet {
    dues.iter().flat_map(|it| it.blocks.ranges()).copied().collect()
}

fn excerpt(
    records: &dyn Records,
    import: TableId,
    version: TableVersion,
    dues: &[&Due],
) -> Result<Excerpt> {
    let Table { kind, block_column, .. } = records.require(&keys::table(import))?;
    let TableKind::Imported(columns) = kind else { panic!("a target has no census") };
    let blocks = blocks_of(dues);
    let hull = blocks.hull().expect("some block is due");
    let mut files = listings::files_in(records, import, version, hull)?;
    files.retain(|it| it.rows > 0 && blocks.overlaps(it.blocks));
    files.sort_by_key(|it| it.blocks);
    Ok(Excerpt { files, columns, block_column, blocks })
}

/// Both lists are in block order. Bundles of the same `files` stay together, so that those are read once.
fn batches<'a>(dues: &'a [&Due], files: &[SourceFile]) -> impl Iterator<Item = &'a [&'a Due]> {
    let (mut files, mut bytes) = (files.iter().peekable(), 0);
    dues.chunk_by(move |last, next| {
        let [last, next] = [last, next].map(|it| it.of.bundle().blocks().end);
        bytes +=
            files.peeking_take_while(|it| it.blocks.start < last).map(|it| it.bytes).sum::<u64>();
        let is_cut =
            bytes >= QUESTION_BYTES && files.peek().is_some_and(|it| it.blocks.start < next);
        bytes *= u64::from(!is_cut);
        !is_cut
    })
}

fn question(both: &[Excerpt; 2], dues: &[&Due]) -> (CompareExports, Subjects) {
    let blocks = blocks_of(dues);
    let [old, new] = both.each_ref().map(|all| Excerpt {
        files: all.files.iter().filter(|it| blocks.overlaps(it.blocks)).cloned().collect(),
        columns: all.columns.clone(),
        block_column: all.block_column.clone(),
        blocks: blocks.clone(),
    });
    let bundles = dues.iter().map(|it| (it.of.bundle(), it.measure.clone())).collect();
    let subjects = Subjects(dues.iter().map(|it| (it.of.bundle(), it.of.id())).collect());
    let uses = dues[0].of.uses(new.columns.iter().map(|it| &it.name));
    (CompareExports { old, new, uses, bundles }, subjects)
}
