//! Finds the imports that may take others' places, and whether they have those ones' values.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use itertools::{Itertools, iproduct};
use rebundle_model::TableId;
use rebundle_model::census::Census;
use rebundle_model::likeness::Likeness;

use super::rule::Replacement;
use super::whole;
use crate::lineage::moves::{Evidence, Move};
use crate::state::provenance::{Provenance, Reading};
use crate::{Records, Result};

#[derive(Debug, Default)]
pub struct Moves {
    /// By the old import and the new one.
    found: BTreeMap<[TableId; 2], Likeness>,
    /// Those that no record shows yet. They count as differing.
    pub unsettled: BTreeSet<Move>,
    /// The imports that are read whole, and need no comparison.
    pub vouched: BTreeSet<TableId>,
    /// As [`whole::unbroken`] finds them.
    pub unbroken: BTreeSet<TableId>,
}

impl Moves {
    /// From the `censuses` that the `replacement` needs.
    pub fn in_bundle(
        records: &dyn Records,
        replacement: &Replacement,
        censuses: &[Option<Census>],
    ) -> Result<Self> {
        let Replacement { bundle, before, now, rivalries, behind, .. } = replacement;
        let mut all = Self::default();
        let Some((olds, news)) = censuses.split_at_checked(before.len()) else { return Ok(all) };
        let is_new = |import: &TableId| before.iter().all(|was| was.import != *import);
        let [had, has] = [before, now].map(|all| all.iter().map(|it| it.import));
        let dropped = rivalries.iter().filter(|it| replacement.only_drops_repeats(it));
        let pairs = iproduct!(had, has.filter(is_new)).chain(dropped.map(|it| (it.old, it.new)));
        for imports in pairs.map(<[_; 2]>::from).unique() {
            let are_rivals = rivalries.iter().any(|it| [it.old, it.new] == imports);
            let states = |readings, censuses, import| {
                let both = zip::<&Vec<_>, &[Option<Census>]>(readings, censuses);
                both.filter_map(move |(it, census): (&Reading, _)| {
                    Some((it.stamp.census, census.as_ref().filter(|_| it.import == import)?))
                })
            };
            let rows = |it: &(_, &Census)| it.1.rows.unpack().iter().sum::<u64>();
            let Some(was) = states(before, olds, imports[0]).max_by_key(rows) else { continue };
            for is in states(now, news, imports[1]) {
                let it = Move::new(
                    records,
                    (*behind, Some(*bundle)),
                    imports,
                    vec![(bundle.blocks(), [was.0, is.0])],
                )?;
                match it.evidence(records, [was.1, is.1])? {
                    Evidence::Known(found) => all.add(it, Some(found)),
                    Evidence::Due(..) if are_rivals => all.add(it, None),
                    Evidence::Due(..) => _ = all.found.insert(imports, Likeness::Differs),
                }
            }
        }
        Ok(all)
    }

    /// Of the imports behind what the `old` rows and the `new` ones have read whole.
    pub fn of_whole(records: &dyn Records, [old, new]: [&Provenance; 2]) -> Result<Self> {
        let vouched = whole::vouched(records, [old, new])?;
        let mut all = Self {
            vouched: vouched.clone(),
            unbroken: whole::unbroken(records, [old, new])?,
            ..Self::default()
        };
        for (was, is) in whole::moves(old, new).filter(|it| !vouched.contains(&it.1.0)) {
            let censuses = was.3.iter().flat_map(|(blocks, had)| {
                is.3.overlapping(blocks)
                    .map(move |(blocks, has)| (blocks, [had.census, has.census]))
            });
            let it = Move::new(records, ([old, new], None), [was.0, is.0], censuses.collect())?;
            let found = it.recorded(records)?;
            all.add(it, found);
        }
        Ok(all)
    }

    pub fn likeness(&self, old: TableId, new: TableId) -> Likeness {
        self.found.get(&[old, new]).copied().unwrap_or(Likeness::Differs)
    }

    fn add(&mut self, it: Move, found: Option<Likeness>) {
        let least = self.found.entry(it.imports).or_insert(Likeness::Wholly);
        *least = found.unwrap_or(Likeness::Differs).min(*least);
        self.unsettled.extend(found.is_none().then_some(it));
    }
}
