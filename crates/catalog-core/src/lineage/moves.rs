//! Whether an import has the values of one whose place it takes.
//!
//! Two censuses with equal counts show that. Otherwise workers [find it out](crate::likeness), and it is
//! recorded for good, since a census never changes.

use std::collections::BTreeSet;

use itertools::izip;
use rebundle_model::census::Census;
use rebundle_model::likeness::{Likeness, Measure, Uses};
use rebundle_model::{BlockRange, BlockSet, BundleId, TableId};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_128;

use crate::lineage::retracted;
use crate::state::censuses::CensusId;
use crate::state::keys::{self, Key};
use crate::state::provenance::Provenance;
use crate::state::retractions::Retractions;
use crate::state::roles;
use crate::state::store::Typed;
use crate::{Records, Result};

/// From an old import to a new one, in some bundles.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Move {
    pub(crate) imports: [TableId; 2],
    /// The columns that are read of either, if that is known.
    pub(crate) read: Option<BTreeSet<String>>,
    /// As the new one's roles [give them](roles::Roles::deciding).
    pub(crate) deciding: BTreeSet<u64>,
    /// Those of both so far. Each leaves less to compare.
    retractions: Vec<BlockRange>,
    pub(crate) censuses: Vec<(BlockRange, [CensusId; 2])>,
}

/// What the records show of a move of one bundle.
pub(crate) enum Evidence {
    Known(Likeness),
    /// These blocks have to be read.
    Due(BlockSet, Measure),
}

impl Move {
    /// With the provenance `behind` the held rows, and the new ones, in one `bundle` of their table or in all.
    pub(crate) fn new(
        records: &dyn Records,
        (behind, bundle): ([&Provenance; 2], Option<BundleId>),
        imports: [TableId; 2],
        censuses: Vec<(BlockRange, [CensusId; 2])>,
    ) -> Result<Self> {
        let both =
            [Retractions::load(records, imports[0])?, Retractions::load(records, imports[1])?];
        let is_near = |it: &BlockRange| censuses.iter().any(|own| own.0.overlaps(*it));
        let retractions = both
            .iter()
            .flat_map(Retractions::standing)
            .map(|it| it.blocks)
            .filter(is_near)
            .collect();
        let [was, is] = [0, 1].map(|at| behind[at].columns_read.get(&imports[at])?.as_ref());
        let read = was.zip(is).map(|(was, is)| was | is);
        let deciding = behind[1].roles.deciding(imports[1], bundle);
        Ok(Self { imports, read, deciding, retractions, censuses })
    }

    pub(crate) fn id(&self) -> u128 {
        xxh3_128(&serde_json::to_vec(self).expect("it has no map"))
    }

    pub(crate) fn recorded(&self, records: &dyn Records) -> Result<Option<Likeness>> {
        records.find(&keys::likeness(self.id()))
    }

    pub(crate) fn by_bundle(&self) -> impl Iterator<Item = Self> {
        let each = self.censuses.iter().flat_map(|(all, ids)| all.bundles().map(|it| (it, *ids)));
        each.map(|(bundle, ids)| Self {
            imports: self.imports,
            read: self.read.clone(),
            deciding: self.deciding.clone(),
            retractions: Vec::from_iter(
                self.retractions.iter().copied().filter(|it| it.overlaps(bundle.blocks())),
            ),
            censuses: vec![(bundle.blocks(), ids)],
        })
    }

    /// For imports with these `columns`.
    pub(crate) fn uses<'a>(&self, columns: impl Iterator<Item = &'a String>) -> Uses {
        let decides = |name: &&String| self.deciding.iter().any(|it| roles::bits(name) & !it == 0);
        Uses { read: self.read.clone(), deciding: columns.filter(decides).cloned().collect() }
    }

    /// Its first.
    pub(crate) fn bundle(&self) -> BundleId {
        BundleId::of_block(self.censuses[0].0.start)
    }

    /// Those of its first bundle.
    pub(crate) fn census_keys(&self) -> [Key<Census>; 2] {
        [0, 1].map(|at| keys::census(self.imports[at], self.censuses[0].1[at], self.bundle()))
    }

    /// For a move of one bundle, which has these censuses.
    pub(crate) fn evidence(
        &self,
        records: &dyn Records,
        [old, new]: [&Census; 2],
    ) -> Result<Evidence> {
        let (bundle, mut old) = (self.bundle(), old.clone());
        if !self.retractions.is_empty() {
            let [was, is] = self.imports;
            let own =
                Retractions::load(records, was)?.since(bundle, Some(&old)).unwrap_or_default();
            let later = retracted::from_heirs(records, [is], (was, self.censuses[0].1[0]), bundle)?;
            old.retract(bundle, &own.union(&later));
        }
        let counts = izip!(bundle.first_block().., old.rows.unpack(), new.rows.unpack());
        let (vouched, open): (Vec<_>, Vec<_>) = counts
            .filter(|(_, had, _)| *had > 0)
            .partition(|(block, _, has)| new.vouching.covers_without_names(*block, *has));
        if let Some((had, has)) = old.values.as_ref().zip(new.values.as_ref())
            && old.rows == new.rows
            && let Some(found) = has.pairing(had, &self.uses(had.0.keys())).likeness()
        {
            return Ok(Evidence::Known(found));
        }
        if open.is_empty() {
            return Ok(Evidence::Known(Likeness::Vouched));
        }
        if open.iter().any(|(_, had, has)| has < had) {
            return Ok(Evidence::Known(Likeness::Differs));
        }
        let measure = match old.values.filter(|_| vouched.is_empty()) {
            _ if open.iter().any(|(_, had, has)| has > had) => Measure::Rows,
            Some(sums) => Measure::Recorded(sums),
            None => Measure::Sums,
        };
        let due = Evidence::Due(BlockSet::of_blocks(open.iter().map(|it| it.0)), measure);
        Ok(self.recorded(records)?.map_or(due, Evidence::Known))
    }
}
