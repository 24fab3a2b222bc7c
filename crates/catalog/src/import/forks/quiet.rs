//! An import has no hash for a block without rows. So where it is quiet after a fork, nothing shows its side.

use rebundle_catalog_core::{Neighbour, Records, Result, chains, read};
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BlockSet, TableId};
use rebundle_sources::names;

use super::Versions;
use crate::{Shared, stored};

impl Versions<'_> {
    /// For a next version whose hashes change at a `fork`. See [`rebundle_catalog_core::Renewal::quiet`].
    pub(super) async fn quiet_imports(
        &self,
        shared: &Shared,
        fork: Option<u64>,
    ) -> Result<Vec<(TableId, BlockSet)>> {
        let Some(fork) = fork else { return Ok(Vec::new()) };
        let (table, stamps) = (self.table.clone(), self.stamps.clone());
        let find = move |it: &dyn Records| {
            let others = chains::neighbours(it, (&table, &stamps), fork, true)?.into_iter();
            others.map(|(_, other)| Ok((other.import, quiet_blocks(it, &other, fork)?))).collect()
        };
        stored::read(&shared.state, find).await
    }
}

/// From the `fork` to the first file with a later row. A hash shows the fork of its own file, and of no earlier one.
fn quiet_blocks(records: &dyn Records, other: &Neighbour, fork: u64) -> Result<BlockSet> {
    if other.end <= fork {
        return Ok(BlockSet::default());
    }
    let later = BlockRange { start: fork, end: other.end };
    let files = read::files_in(records, (other.import, other.version), later, "")?;
    // One without a range in its name has the blocks that follow the rows before it.
    let start =
        |it: &SourceFile| names::parse(&names::shown(it)).map_or(0, |_| names::span(it).start);
    let end = files.iter().filter(|it| it.rows > 0).map(start).fold(other.end, u64::min);
    Ok(BlockSet::from_iter((fork < end).then_some(BlockRange { end, ..later })))
}
