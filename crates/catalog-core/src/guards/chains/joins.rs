//! Sources whose rows meet are on one fork, also where hashes do not prove that they are not.
//!
//! A union's arms may lag behind each other, but a join drops or mismatches the rows of two forks, and a
//! group adds them up.

use itertools::{Itertools, iproduct};
use rebundle_model::chains::{ChainQuestion, Evidence, Fork, InputName, Meeting};
use rebundle_model::flow::{ColumnFlow, Flow};
use rebundle_model::{BlockRange, BlockSet, BundleSet};

use super::doubts::are_of_other_chains;
use super::retracted::orphans;
use super::{Check, Source};
use crate::Result;
use crate::lineage::pinned::Pinned;
use crate::lineage::retracted;
use crate::lineage::sets::blocks_from;
use crate::state::censuses::Stamps;
use crate::state::doubts::{Doubt, Doubts};
use crate::state::load;
use crate::state::provenance::Imports;
use crate::state::records::Table;
use crate::state::summaries::every_bundle;

impl Check<'_> {
    /// The gaps between sources that may meet. Once the plan is known, one beside a table that is read
    /// whole is a refusal.
    pub(super) fn forks_of_joins(
        &self,
        question: &ChainQuestion,
        read: &[Source],
        target: Option<&Table>,
    ) -> Result<Vec<Fork>> {
        let ChainQuestion { reads, whole, apart, flow, .. } = question;
        let upsert =
            target.zip(flow.as_ref()).filter(|_| apart.is_some()).and_then(|(it, flow)| {
                let at = reads.sources.iter().position(|pin| pin.0 == it.id)?;
                Some((it.id, Upsert::of(flow, at)?))
            });
        let (sources, mut all) =
            (read.iter().unique_by(|it| it.table.pin()).collect_vec(), Vec::new());
        // A union that was written to a table has kept its arms' forks.
        let unions = sources.iter().filter(|it| it.inputs.len() > 1).map(|it| [*it, *it]);
        for pair @ [a, b] in sources.iter().copied().array_combinations().chain(unions) {
            let ids = pair.map(|it| it.table.id());
            if apart.iter().flatten().any(|&[a, b]| ids == [a, b] || ids == [b, a]) {
                continue;
            }
            let is_whole = whole.iter().any(|it| ids.contains(&it.0));
            let bundles = if is_whole { &every_bundle() } else { &reads.bundles };
            let mut found = self.all_forks(&pair, bundles)?;
            found.retain(|it| it.evidence == Evidence::FewHashes);
            for pair in [[a, b], [b, a]] {
                let id = pair[1].table.id();
                let part = match upsert.filter(|it| it.0 == id).map(|it| it.1) {
                    Some(_) if ids[0] == ids[1] => continue,
                    None if ids[0] == ids[1] => Part::Source,
                    Some(Upsert::OfRows) => continue,
                    Some(Upsert::OfValues) => Part::Upserted,
                    None if target.is_some_and(|it| it.id == id) => Part::Target,
                    None => Part::Source,
                };
                found.extend(self.unfollowed(pair, bundles, part)?);
            }
            if let Some(fork) = found.first().filter(|_| is_whole && apart.is_some()) {
                return Err(fork.refusal().hint(fork.way_on()));
            }
            all.extend(found);
        }
        Ok(all)
    }

    /// For a query, which has no bundles to skip.
    pub fn refuse_forks_of(&self, Meeting { tables }: &Meeting) -> Result<()> {
        let [a, b] =
            tables.map(|it| Source::of(Pinned::load(self.records, (it.id, it.version))?, false));
        let (pair @ [a, b], all) = ([&a?, &b?], &every_bundle());
        let mut found = self.all_forks(&pair, all)?;
        for pair in [[a, b], [b, a]] {
            found.extend(self.unfollowed(pair, all, Part::Source)?);
        }
        // All rows from before a fork are on both of its sides.
        let end = tables[0].end.min(tables[1].end);
        let is_read = |it: &Fork| it.blocks.hull().is_some_and(|it| it.start < end);
        found.into_iter().find(is_read).map_or(Ok(()), |it| Err(it.refusal_of_query()))
    }

    /// The reorgs that the `first` source's rows have followed, and the `second`'s have not.
    fn unfollowed(&self, pair: [&Source; 2], bundles: &BundleSet, part: Part) -> Result<Vec<Fork>> {
        let [ahead, lagging] = pair.map(|it| it.table.provenance(bundles));
        let both = [(pair[0], &ahead?.kept), (pair[1], &lagging?.kept)];
        match self.lags(both, [every_bundle(), every_bundle()], part)?[..] {
            [] => Ok(Vec::new()),
            _ => self.lags(both, [self.stale_in(pair[0])?, self.stale_in(pair[1])?], part),
        }
    }

    /// Bundles that are not `stale` have the rows of the present imports.
    fn lags(
        &self,
        [(first, ahead), (second, lagging)]: [(&Source, &Imports); 2],
        stale: [BundleSet; 2],
        part: Part,
    ) -> Result<Vec<Fork>> {
        let (records, mut old, mut found) = (self.records, Imports::default(), Vec::new());
        old.extend(lagging, &stale[1]);
        let orphans = orphans(records, &old)?;
        for ((own, name, _, read), (other, its_name, _, its)) in
            iproduct!(ahead.iter(), lagging.iter().collect_vec())
        {
            let (mut blocks, mut doubts) = (orphans.of(&[other]), Vec::new());
            if own == other {
                if part == Part::Upserted {
                    blocks =
                        blocks.difference(&retracted::unchanged(records, (other, its), &blocks)?);
                }
                if part != Part::Source {
                    let revised =
                        |it: &Stamps, stale| retracted::revised(records, (own, &it.within(stale)));
                    blocks = blocks
                        .union(&revised(its, &stale[1])?.difference(&revised(read, &stale[0])?));
                }
            } else {
                let chains = |it: &Source, id| {
                    it.inputs.iter().filter(|it| it.import == id).cloned().collect_vec()
                };
                if !are_of_other_chains(&chains(first, own), &chains(second, other)) {
                    let all = Doubts::load(records, other)?;
                    doubts.extend(all.iter().filter(|it| it.taken_by.0 == own).cloned());
                }
                // A table that was made before the import renewed them still has the doubted rows.
                let each =
                    doubts.iter().map(|it| it.open().union(&it.blocks.intersection(&blocks)));
                blocks = each.fold(BlockSet::default(), |all, it| all.union(&it));
            }
            blocks = blocks.intersection(&(&read.bundles().intersection(&its.bundles())).into());
            // Beyond its end, an import has no fork for the other's rows to meet.
            if !blocks.is_empty()
                && let Some(now) = load::whole_table(records, own)?
            {
                let now = Pinned::now(records, &now);
                let (beyond, same) =
                    (blocks_from(now.blocks()?.end()), now.stamps()?.shared_with(read));
                let present = same.union(&every_bundle().difference(&stale[0]));

                blocks = blocks.difference(&beyond.intersection(&(&present).into()));
            }
            let unsure = blocks.bundles().intersection(&stale[0]);
            blocks = blocks.difference(&retracted::since(records, [(own, read)], &unsure)?);
            if !blocks.is_empty() {
                let inputs = [(name, first), (its_name, second)].map(|(import, source)| {
                    InputName { import: import.clone(), table: source.table.name.clone() }
                });
                found.push(Fork { inputs, evidence: evidence(&doubts, &blocks), blocks });
            }
        }
        Ok(found)
    }
}

/// For a gap in these `blocks`. If none of the `doubts` is open there, only a table lags.
fn evidence(doubts: &[Doubt], blocks: &BlockSet) -> Evidence {
    let open = doubts.iter().filter(|it| !it.open().intersection(blocks).is_empty()).collect_vec();
    let (from, end) =
        (open.iter().map(|it| it.from()).min(), open.iter().map(|it| it.open().end()).max());
    from.zip(end).map_or(Evidence::Reorg, |(start, end)| Evidence::Doubt {
        blocks: BlockRange { start, end },
        is_disputed: open.iter().any(|it| it.is_disputed),
    })
}

/// That of a source which may lag.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Source,
    /// It also waits for blocks that were [revised](crate::Retraction::revised), since an update would keep their
    /// old values.
    Target,
    /// Likewise, but not for those that came again unchanged.
    Upserted,
}

/// A function in which other sources' rows take the place of its target's.
#[derive(Clone, Copy)]
enum Upsert {
    /// That is how it takes a reorg.
    OfRows,
    /// A join may give them some of the target's values, as `coalesce` does in either order.
    OfValues,
}

impl Upsert {
    /// None if a join gives those rows a column that only the `target` has.
    fn of(flow: &Flow, target: usize) -> Option<Self> {
        let mut found = Self::OfRows;
        for ColumnFlow { from, keyed_by, .. } in flow.columns.values() {
            let keys = || keyed_by.iter().map(|it| it.source == target);
            let values = || from.iter().map(|it| it.source == target);
            if values().contains(&true) && keys().contains(&false) {
                if !values().contains(&false) {
                    return None;
                } else if keys().contains(&true) {
                    found = Self::OfValues;
                }
            }
        }
        (!flow.bases.iter().map(|it| it.contains(&target)).all_equal()).then_some(found)
    }
}
