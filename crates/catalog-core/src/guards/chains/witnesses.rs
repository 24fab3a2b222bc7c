//! Finds the other imports that a reorg may have left on the orphaned fork.
//!
//! Only blocks that come with other hashes, or else with other rows, show that an import has taken one.

use std::collections::BTreeMap;
use std::iter::zip;

use itertools::{Itertools, iproduct, izip};
use rebundle_model::census::BlockCounts;
use rebundle_model::chains::Divergence;
use rebundle_model::{BlockRange, BlockSet, BundleId, BundleSet, TableId};

use super::input::Input;
use crate::lineage::coverage;
use crate::state::censuses::Stamps;
use crate::state::keys;
use crate::state::provenance::Imports;
use crate::state::records::{Table, TableKind};
use crate::state::retractions::{Retraction, Retractions};
use crate::state::store::Typed;
use crate::state::thresholds::lowered;
use crate::state::witnesses::{Testimony, Witness, Witnessed, WitnessedReorg};
use crate::{Records, Result};

/// About 2 MB of censuses, for a busy chain.
const BUNDLES_AT_ONCE: usize = 250;

/// How a version of an import follows the one before.
pub struct Renewal<'a> {
    pub retraction: Option<&'a Retraction>,
    /// The blocks of the files that went.
    pub replaced: BlockSet,
    /// Those that the user names in `--blocks`, or replaces by `--replace`.
    pub declared: BlockSet,
    pub divergence: Divergence,
    /// Each witness whose reorg it follows with values that do not match, and the first block of those.
    pub mismatches: BTreeMap<TableId, u64>,
    /// Where its blocks end.
    pub end: u64,
    /// Of the bundles that it changes.
    pub counts: Vec<(BundleId, &'a BlockCounts)>,
}

/// The other imports that name a chain of one, where either lacks hashes.
#[derive(Clone, Default)]
pub struct Witnesses(Vec<[Input; 2]>);

impl Witnesses {
    pub fn find(records: &dyn Records, import: &Table, from: u64) -> Result<Self> {
        let (own, mut found) = (named_chains(records, import)?, Vec::new());
        let others = records.all(keys::tables())?.into_iter().filter(|it| {
            matches!(it.kind, TableKind::Imported(_)) && it.retired.is_none() && it.id != import.id
        });
        for other in others.filter(|_| !own.is_empty()) {
            let its = named_chains(records, &other)?;
            let undecided = iproduct!(&own, &its).find(|(a, b)| {
                a.chain == b.chain
                    && [a, b].iter().any(|it| !it.with_hashes.overlaps(onwards(from)))
            });
            found.extend(undecided.map(|(own, its)| [own.clone(), its.clone()]));
        }
        Ok(Self(found))
    }

    pub(crate) fn imports(&self) -> Vec<TableId> {
        self.0.iter().map(|[_, its]| its.import).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those whose reorgs have left rows of the `import` in doubt, each with those blocks.
    pub fn ahead_of(
        &self,
        records: &dyn Records,
        import: TableId,
    ) -> Result<Vec<(Table, BlockSet)>> {
        let (Witnessed(heard), mut found) = (Witnessed::load(records, import)?, Vec::new());
        for id in self.imports() {
            let retractions = Retractions::load(records, id)?;
            let its =
                heard.iter().filter(|it| it.taken_by.0 == id && retractions.stands(it.taken_by.1));
            let blocks =
                its.fold(BlockSet::default(), |all, it| all.union(&it.uncleared(&it.blocks)));
            if !blocks.is_empty() {
                found.push((records.require(&keys::table(id))?, blocks));
            }
        }
        Ok(found)
    }

    /// Of the version that follows the `previous` one.
    pub fn testimony(
        &self,
        records: &dyn Records,
        previous: &Table,
        renewal: Renewal,
    ) -> Result<Testimony> {
        let Renewal {
            retraction,
            mut replaced,
            declared: mut renewed,
            divergence,
            mismatches,
            end,
            counts,
        } = renewal;
        let Divergence { last_same, first_change, unread } = divergence;
        let from = retraction.filter(|it| it.is_declared()).map(|it| it.blocks.start);
        renewed = renewed.union(&from.map(onwards).into_iter().collect());
        if let Some(([own, _], last)) = self.0.first().zip(replaced.ranges().last().copied())
            && with_rows(records, own, &onwards(last.end).into())?.is_empty()
        {
            // Its last rows were replaced, so all later ones are as new.
            let later = onwards(last.end).into();
            replaced = replaced.union(&later);
            if renewed.contains(last.end - 1) {
                renewed = renewed.union(&later);
            }
        }
        // Where rows cannot be compared, the user's word stands.
        let unread = unread.intersection(&renewed);
        let rehashed = retraction.and_then(|it| it.rehashed.clone()).unwrap_or_default();
        // A sparse import may end before the reorg that it takes.
        let unshown = from.filter(|_| last_same.is_none() && first_change.is_none());
        let changes = BlockSet::of_blocks(first_change).union(&unread).union(&rehashed);
        let first = changes.hull().map(|it| it.start);
        let same_until = last_same.map(|it| (it + 1).min(first.unwrap_or(u64::MAX)));
        if first.or(from).is_none() && renewed.intersection(&replaced).is_empty() {
            return Ok(Testimony { renewed, ..Testimony::default() });
        }
        let had = BlockRange { start: 0, end: coverage::of(records, previous)?.known.end() };
        let orphaned = match from {
            Some(_) => BlockSet::from_iter(first.map(onwards)).intersection(&had.into()),
            None => rehashed.clone(),
        };
        let new = counts.iter().filter(|it| orphaned.overlaps(it.0.blocks()));
        let new = BlockSet::of_blocks(new.flat_map(|it| filled(it.0, it.1)).sorted());
        let Witnessed(heard) = Witnessed::load(records, previous.id)?;
        let mut witnesses = Vec::new();
        for [own, its] in &self.0 {
            let table = records.require(&keys::table(its.import))?;
            let has = BlockRange { start: 0, end: coverage::of(records, &table)?.known.end() };
            let changed = with_rows(records, own, &orphaned)?.union(&new);
            let both = with_rows(records, its, &orphaned)?.intersection(&changed);
            // What follows an orphan is one too, unless a later block has kept its hash.
            let start = match (from, rehashed.hull()) {
                (Some(_), _) => first_change
                    .filter(|it| orphaned.contains(*it))
                    .into_iter()
                    .chain(both.hull().map(|it| it.start))
                    .min(),
                (None, Some(it)) => with_rows(records, own, &onwards(it.end).into())?
                    .is_empty()
                    .then(|| rehashed.ranges().last().map_or(it.start, |last| last.start)),
                (None, None) => None,
            };
            let later = with_rows(records, its, &start.map(onwards).into_iter().collect())?;
            let blocks = both.union(&later.hull().into_iter().collect());
            // A sparse witness may have come first, and have had no orphans to show that. It has then
            // renewed the fork's blocks since this import did, and ends nearer its new end than its old.
            let is_same_round = |it: &&WitnessedReorg| {
                let was = it.overlapped.end();
                it.taken_by.0 == its.import
                    && first.is_some_and(|block| it.uncleared(&it.overlapped).contains(block))
                    && it.end > was.max(was.midpoint(end))
                    && both.intersection(&it.overlapped).is_empty()
            };
            let cleared =
                heard.iter().rfind(is_same_round).map(|it| (it.taken_by.1, it.renewed.clone()));
            // One that only gets shorter has surely had a reorg.
            let sign = |start| BlockRange {
                start,
                end: if end <= start { had.end.max(start + 1) } else { start + 1 },
            };
            let signs = BlockSet::from_iter(unshown.map(sign))
                .union(&changes)
                .union(&orphaned)
                .union(&blocks);
            let overlapped = if first.is_none() {
                renewed.intersection(&has.into())
            } else {
                BlockSet::default()
            };
            let disputed = BlockSet::from_iter(mismatches.get(&its.import).map(|it| onwards(*it)))
                .intersection(&has.into());
            witnesses.push(Witness {
                import: its.import,
                signs,
                blocks,
                overlapped,
                cleared,
                disputed,
            });
        }
        let Some(start) = first.or(unshown) else {
            return Ok(Testimony { renewed, witnesses, end, ..Testimony::default() });
        };
        let earliest = same_until.or(from).or(replaced.hull().map(|it| it.start));
        let forked = BlockSet::from(onwards(earliest.unwrap_or(start)));
        Ok(Testimony {
            forked: forked.union(&BlockSet::of_blocks(from)),
            witnesses,
            end,
            renewed: renewed.union(&replaced),
        })
    }
}

fn onwards(start: u64) -> BlockRange {
    BlockRange { start, end: u64::MAX }
}

/// By the hashes that the `previous` version and the one with the `new` stamps give these `blocks`. None
/// unless both have hashes, and are of one chain.
pub fn divergence(
    records: &dyn Records,
    (previous, new): (&Table, &Stamps),
    blocks: &BlockSet,
) -> Result<Option<Divergence>> {
    let old = Stamps::load(records, previous.id, previous.version)?;
    let (old, new) =
        (chains_in(records, previous, old)?, chains_in(records, previous, new.clone())?);
    let ([old], [new]) = (&old[..], &new[..]) else { return Ok(None) };
    let bundles = blocks.bundles();
    if [old, new].iter().any(|it| it.with_rows.difference(&it.with_hashes).intersects(&bundles)) {
        return Ok(None);
    }
    let mut found = Divergence::default();
    let bundles = bundles.intersection(&old.with_hashes.union(&new.with_hashes));
    for page in &bundles.iter().chunks(lowered(BUNDLES_AT_ONCE)) {
        let page = BundleSet::from_iter(page);
        let (was, now) = (old.hashes(records, &page)?, new.hashes(records, &page)?);
        for bundle in page.iter() {
            let [was, now] =
                [&was, &now].map(|it| it.get(&bundle).map_or([0; _], |it| it.unpack()));
            let all = izip!(bundle.first_block().., was, now).filter(|it| blocks.contains(it.0));
            for (block, was, now) in all {
                if was != now {
                    return Ok(Some(Divergence { first_change: Some(block), ..found }));
                } else if was != 0 {
                    found.last_same = Some(block);
                }
            }
        }
    }
    Ok(Some(found))
}

fn named_chains(records: &dyn Records, import: &Table) -> Result<Vec<Input>> {
    named_in(records, import, Stamps::load(records, import.id, import.version)?)
}

/// The chains that an import names in the version with these `stamps`.
pub(super) fn named_in(
    records: &dyn Records,
    import: &Table,
    stamps: Stamps,
) -> Result<Vec<Input>> {
    Ok(chains_in(records, import, stamps)?.into_iter().filter(|it| it.chain.names_one()).collect())
}

fn chains_in(records: &dyn Records, import: &Table, stamps: Stamps) -> Result<Vec<Input>> {
    let mut imports = Imports::default();
    imports.add(import.id, &import.name, None, stamps);
    Input::all(records, &import.name, &imports)
}

/// Those of `blocks` in which an `input` has rows.
fn with_rows(records: &dyn Records, input: &Input, blocks: &BlockSet) -> Result<BlockSet> {
    let (bundles, mut found) = (blocks.bundles().intersection(&input.with_rows), Vec::new());
    for page in bundles.iter().collect_vec().chunks(lowered(BUNDLES_AT_ONCE)) {
        let keys = page.iter().map(|it| {
            keys::census(input.import, input.stamps.at(*it).expect("it has rows").census, *it)
        });
        for (bundle, census) in zip(page, records.find_many(keys)?) {
            found.extend(
                BlockSet::of_blocks(filled(*bundle, &census.unwrap_or_default().rows)).ranges(),
            );
        }
    }
    Ok(BlockSet::from(found).intersection(blocks))
}

fn filled(bundle: BundleId, rows: &BlockCounts) -> impl Iterator<Item = u64> + use<> {
    zip(bundle.first_block().., rows.unpack()).filter(|it| it.1 > 0).map(|it| it.0)
}
