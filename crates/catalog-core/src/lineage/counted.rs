//! Whether one state of an import's bundle may lack rows of another.
//!
//! Counts tell only where one has all rows of the other, as an import's next version must. That makes a *line* of
//! censuses. A `--replace` by other rows or a lake's rewrite begins a new one, a restore takes censuses out of theirs, and a
//! retraction takes blocks.

use std::sync::LazyLock;

use itertools::izip;
use rebundle_model::census::Census;
use rebundle_model::{BlockSet, BundleId, BundleSet, TableId};

use crate::state::censuses::CensusId;
use crate::state::keys;
use crate::state::provenance::State;
use crate::state::retractions::Retractions;
use crate::state::store::Typed;
use crate::{Records, Result};

static NO_ROWS: LazyLock<Census> = LazyLock::new(Census::default);

/// One bundle of an import, at some time. The default has no rows.
#[derive(Default)]
pub(crate) struct Counted {
    pub census: Census,
    /// The first census of its line.
    line: Option<(TableId, CensusId)>,
    /// The blocks that retractions may have given other rows since.
    changed: BlockSet,
}

impl Counted {
    /// For each of these `bundles`, which all have a stamp. None if its files were never counted.
    pub fn load(
        records: &dyn Records,
        (import, stamps): State,
        bundles: &BundleSet,
    ) -> Result<Vec<Option<Self>>> {
        let ids = || bundles.iter().map(|it| (stamps.at(it).expect("it has one").census, it));
        let censuses = records.find_many(ids().map(|it| keys::census(import, it.0, it.1)))?;
        let lines = records.find_many(ids().map(|it| keys::census_line(import, it.0, it.1)))?;
        let undone = records.find(&keys::undone_censuses(import))?.unwrap_or_default();
        let retractions = Retractions::load(records, import)?;
        let each = izip!(ids(), censuses, lines).map(|((id, bundle), census, line)| {
            let since = retractions.after(bundle, Some(census.as_ref()?));
            Some(Self {
                census: census?,
                line: (!undone.contains(&id)).then(|| (import, line.unwrap_or(id))),
                changed: since.iter().flat_map(|it| it.1.changed().ranges().to_vec()).collect(),
            })
        });
        Ok(each.collect())
    }

    /// The blocks of its `bundle` in which the `other` may have a row that it lacks, but for reorgs.
    pub fn lacks(&self, bundle: BundleId, other: &Self) -> BlockSet {
        let is_kin = self.line.is_some() && self.line == other.line;
        if is_kin { &self.census } else { &NO_ROWS }.fewer_than(bundle, &other.census)
    }

    /// Likewise, where its fork is meant. Then only counts tell in the blocks that a reorg has changed since.
    pub fn lacks_on_its_fork(&self, bundle: BundleId, other: &Self) -> BlockSet {
        let fewer = self.census.fewer_than(bundle, &other.census);
        self.lacks(bundle, other).difference(&self.changed).union(&fewer)
    }

    /// Those of its `bundle` in which the `present` state may have a row that it lacks.
    pub fn gained_by(&self, bundle: BundleId, present: &Self) -> BlockSet {
        let with_rows = NO_ROWS.fewer_than(bundle, &present.census);
        self.lacks(bundle, present).union(&with_rows.intersection(&self.changed))
    }
}
