//! Compares a bundle's rows, block by block, with those that would replace them.

use itertools::izip;
use rebundle_model::census::{BlockCounts, Shortfall};
use rebundle_model::job::DataFile;
use rebundle_model::{BlockSet, BundleId, TableName};

use crate::state::records::{Content, Table};

/// Its files have to be counted before the new ones may replace the held ones.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Comparison {
    pub(crate) target: TableName,
    /// The target's.
    pub block_column: String,
    bundle: BundleId,
    pub held: Vec<DataFile>,
    pub new: Vec<DataFile>,
    watched: Vec<Shortfall>,
    /// The held rows were made by the same function from the same files. If they are lost, the new ones
    /// are what they had been.
    pub(crate) is_replay: bool,
}

impl Comparison {
    /// None if the records show that no `watched` block loses rows.
    pub(super) fn of(
        target: &Table,
        [held, new]: [&Content; 2],
        watched: Vec<Shortfall>,
    ) -> Option<Self> {
        let (bundle, block_column) = (held.staged_by.bundle, target.block_column.clone());
        let is_same = held.digest().zip(new.digest()).is_some_and(|(a, b)| a.has_same_rows(b));
        let is_watched =
            |file: &&DataFile| watched.iter().any(|it| it.blocks.overlaps(file.blocks));
        let [held, new] =
            [held, new].map(|it| Vec::from_iter(it.files.iter().filter(is_watched).cloned()));
        let target = target.name.clone();
        (!is_same && !held.is_empty()).then_some(Self {
            target,
            block_column,
            bundle,
            held,
            new,
            watched,
            is_replay: false,
        })
    }

    pub(crate) fn files(&self) -> impl Iterator<Item = &DataFile> {
        self.held.iter().chain(&self.new)
    }

    /// Why the bundle stays as it is, if this `held` file cannot be read.
    pub(crate) fn unreadable(&self, DataFile { key, .. }: &DataFile) -> String {
        let (target, import) = (&self.target, &self.watched[0].import);
        format!(
            "source `{import}` may have a gap, and {key}, whose rows would show it, cannot be read; \
             repair it as `rebundle verify {target}` says. If that has failed, vouch for the \
             source with `rebundle import --blocks`, and repeat this run"
        )
    }

    /// From the counts of the held files and of the new ones.
    pub fn shortfall(&self, held: &[BlockCounts], new: &[BlockCounts]) -> Option<Shortfall> {
        let [held, new] = [held, new].map(|it| it.iter().sum::<BlockCounts>().unpack());
        let fewer =
            izip!(self.bundle.first_block().., held, new).filter(|(_, held, new)| new < held);
        let fewer = BlockSet::of_blocks(fewer.map(|(block, ..)| block));
        self.watched.iter().find_map(|it| {
            Some(Shortfall { blocks: it.blocks.intersection(&fewer).hull()?.into(), ..it.clone() })
        })
    }
}
