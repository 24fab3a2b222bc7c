//! An import has no hash for a block without rows. So where it is quiet after a fork, nothing shows its side.

use rebundle_catalog_core::{Neighbour, Quiet, Records, Result, Retraction, chains, read};
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BlockSet};
use rebundle_sources::names;

use super::Versions;
use crate::{Shared, stored};

impl Versions<'_> {
    /// For a next version whose hashes change at a `fork`.
    pub(super) async fn quiet_imports(
        &self,
        shared: &Shared,
        fork: Option<u64>,
    ) -> Result<Vec<Quiet>> {
        let Some(start) = fork else { return Ok(Vec::new()) };
        let orphaned = BlockRange { start, end: self.old.listing.coverage().known.end() };
        let (table, stamps) = (self.table.clone(), self.stamps.clone());
        let find = move |it: &dyn Records| {
            let others = chains::neighbours(it, (&table, &stamps), start, true)?.into_iter();
            others.map(|(_, other)| quiet(it, &other, orphaned)).collect()
        };
        stored::read(&shared.state, find).await
    }

    /// See [`rebundle_catalog_core::Renewal::shown`]. A hash shows the fork of its own file, and of no earlier one.
    pub(super) fn shown(&self) -> BlockSet {
        let [new, _] = self.new.unshared(Some(self.old));
        let shown = |it: &SourceFile| BlockRange { end: it.blocks.end, ..names::span(it) };
        new.iter().filter(|it| it.rows > 0).map(shown).collect()
    }

    /// Among the new ones. A follower that catches up takes a quiet file together with the next.
    pub(super) fn start_of_last_file(&self) -> u64 {
        let [new, _] = self.new.unshared(Some(self.old));
        new.iter().map(|it| names::span(it).start).fold(0, u64::max)
    }
}

/// From the first `orphaned` block to the first file with a later row.
fn quiet(records: &dyn Records, other: &Neighbour, orphaned: BlockRange) -> Result<Quiet> {
    let first_shown = first_shown(records, other, orphaned.start)?;
    let between =
        |start, end| BlockSet::from_iter((start < end).then_some(BlockRange { start, end }));
    let last = if first_shown.is_some() { 0 } else { orphaned.end };
    Ok(Quiet {
        import: other.import,
        blocks: between(orphaned.start, first_shown.unwrap_or(other.end)),
        unseen: between(orphaned.start.max(other.end), last),
    })
}

/// Where the first file begins that has a row from the `fork` on.
fn first_shown(records: &dyn Records, other: &Neighbour, fork: u64) -> Result<Option<u64>> {
    let files = |start, end| match start < end {
        true => {
            read::files_in(records, (other.import, other.version), BlockRange { start, end }, "")
        }
        false => Ok(Vec::new()),
    };
    let later = files(fork, other.end)?;
    let first = later.iter().filter(|it| it.rows > 0).min_by_key(|it| names::span(it).start);
    let Some(first) = first else { return Ok(None) };
    let start = names::span(first).start;
    if fork < start && names::parse(&names::shown(first)).is_none() {
        // Without a range in its name, only a `--from-block` can say that it begins before its rows.
        let seam = Retraction::last_seam(records, other.import, start)?;
        if let Some(seam) = seam
            && files(seam, start)?.is_empty()
        {
            return Ok(Some(seam));
        }
    }
    Ok(Some(start))
}
