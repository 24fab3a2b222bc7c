//! Divides the sources of a union of different chains into the arms that end by themselves.
//!
//! The function's plan shows which sources are joined. Those of different chains are parted even so, since
//! the union may lie beneath the join, or in a table. A source with several chains is in an arm for each.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::TableId;
use rebundle_model::ends::Arms;

use super::Source;
use crate::lineage::chains::{self, Chain};
use crate::lineage::pinned::Pinned;
use crate::state::provenance::Imports;
use crate::{Records, Result};

pub(crate) struct Union<'a> {
    pub(super) records: &'a dyn Records,
    pub(super) sources: &'a [Source],
    /// Behind each of them.
    pub(super) imports: Vec<Imports>,
    pub(super) chains: Vec<Vec<Chain>>,
    /// The places of each arm's sources.
    pub(super) arms: BTreeSet<Vec<usize>>,
}

impl<'a> Union<'a> {
    /// None unless each of the `planned` arms is of known chains, and some differ. Nor is there a need
    /// for one while all `sources` begin and end together.
    pub fn of(
        records: &'a dyn Records,
        sources: &'a [Source],
        planned: &Arms,
    ) -> Result<Option<Self>> {
        let hulls = || sources.iter().map(|it| it.blocks.hull());
        if hulls().all_equal() || hulls().contains(&None) {
            return Ok(None);
        }
        let imports = sources.iter().map(|it| Pinned::load(records, it.pin)?.imports());
        let imports: Vec<_> = imports.try_collect()?;
        let chains: Vec<_> = imports.iter().map(|it| chains::behind(records, it)).try_collect()?;
        let known = known_chains(records, &chains)?;
        if planned.is_empty() && known.iter().all(|it| it.len() < 2) {
            return Ok(None);
        }
        let arm_of = |at: &usize| planned.iter().position(|it| it.contains(&sources[*at].pin.0));
        let mut arms = BTreeSet::new();
        for joined in (0..sources.len()).into_group_map_by(arm_of).into_values() {
            let all = BTreeSet::from_iter(joined.iter().flat_map(|it| &known[*it]));
            if all.is_empty() {
                return Ok(None);
            }
            arms.extend(all.into_iter().map(|chain| {
                let may_have = |at: &usize| known[*at].is_empty() || known[*at].contains(chain);
                joined.iter().copied().filter(may_have).collect_vec()
            }));
        }
        Ok((arms.len() > 1).then_some(Self { records, sources, imports, chains, arms }))
    }

    /// Whether both are among its sources, and in no arm together.
    pub(super) fn keeps_apart(&self, pair: [TableId; 2]) -> bool {
        let places = pair.map(|id| self.sources.iter().position(|it| it.pin.0 == id));
        let [Some(a), Some(b)] = places else { return false };
        !self.arms.iter().any(|it| it.contains(&a) && it.contains(&b))
    }
}

/// Numbers the chains that are known to differ, and gives those that each source may have. One has none
/// if it may have any.
pub(super) fn known_chains(
    records: &dyn Records,
    sources: &[Vec<Chain>],
) -> Result<Vec<BTreeSet<usize>>> {
    let key = |it: &Chain| (it.import, it.label.0.clone());
    let all = sources.iter().flatten().unique_by(|it| key(it));
    // Most can be told from those that show most.
    let all = all.sorted_by_key(|it| (it.name.is_id(), it.with_hashes.len())).rev();
    let (all, mut distinct) = (all.collect_vec(), Vec::<&Chain>::new());
    let may_be = |chain: &Chain, distinct: &[&Chain]| -> Result<Vec<usize>> {
        let each = distinct.iter().map(|it| chains::differ(records, chain, it));
        each.process_results(|all| all.positions(|differs| !differs).collect())
    };
    for chain in &all {
        if may_be(chain, &distinct)?.is_empty() {
            distinct.push(chain);
        }
    }
    let mut known = vec![BTreeSet::new(); sources.len()];
    for chain in all.iter().filter(|_| distinct.len() > 1) {
        let numbers = may_be(chain, &distinct)?;
        let has_it = |its: &Vec<Chain>| its.iter().any(|it| key(it) == key(chain));
        for at in sources.iter().positions(has_it).filter(|_| numbers.len() < distinct.len()) {
            known[at].extend(&numbers);
        }
    }
    Ok(known)
}
