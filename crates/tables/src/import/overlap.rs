//! Compares the new files' rows of blocks that the source has already with the source's own.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::api::tables::Import;
use rebundle_model::row_sums::Missing;
use rebundle_model::schema::SourceColumn;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BlockSet, Problem, TableName};
use rebundle_sources::File;
use rebundle_sources::kept_rows::{Search, Side, advise_stamps};

use crate::stores::{Buckets, inputs};

#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub name: &'a TableName,
    pub access: &'a dyn Buckets,
    pub version: &'a Import,
    /// The columns that are declared to describe the extraction.
    pub stamps: &'a BTreeSet<String>,
}

impl Source<'_> {
    /// Refuses new `files` that have a row, in these `blocks`, which the source lacks. A reorg is then deeper
    /// than was said.
    pub async fn refuse_new_rows(&self, files: &[File], blocks: &BlockSet) -> anyhow::Result<()> {
        let is_in_all = |column: &SourceColumn| {
            files.iter().all(|file| file.contents().any(|(it, _)| *it.name() == column.name))
        };
        let columns = self.columns().filter(is_in_all).collect_vec();
        let new = self.missing([files, &self.files_in(blocks)?], &columns, blocks).await?;
        let Some(block) = first_block(&new) else { return Ok(()) };
        let message = format!("the files have rows of block {block} that the source lacks");
        let hint = format!("if that block has changed too, pass `--from-block {block}`");
        Err(Problem::conflict(message).hint(self.hint(&new, &hint)).into())
    }

    /// Unless the source has exactly the rows that the `files` have in these `blocks`, this is why they were
    /// `refused`. They may `go_on` past its end.
    pub async fn refuse_other_rows(
        &self,
        (files, go_on): (&[File], bool),
        blocks: &BlockSet,
        refused: &Problem,
    ) -> anyhow::Result<()> {
        let (own, columns) = (self.files_in(blocks)?, self.columns().collect_vec());
        let lacking = self.missing([&own, files], &columns, blocks).await?;
        let mut other = self.missing([files, &own], &columns, blocks).await?;
        other.merge(lacking);
        let Some(block) = first_block(&other) else { return Ok(()) };
        let hint = match go_on && blocks.end() - block <= BUNDLE_BLOCKS {
            true => format!(
                "if a reorg begins in block {block}, where their rows differ, pass `--from-block {block}` \
                 in place of `--append`. If the files hold further rows of those blocks, pass \
                 `--allow-duplicates`"
            ),
            false => refused.hint.clone().unwrap_or_default().replace(NOTHING_IMPORTED, ""),
        };
        Err(refused.clone().hint(self.hint(&other, &hint)).into())
    }

    fn columns(&self) -> impl Iterator<Item = SourceColumn> {
        self.version.columns.iter().filter(|it| !self.stamps.contains(&it.name)).cloned()
    }

    fn files_in(&self, blocks: &BlockSet) -> Result<Vec<File>, Problem> {
        let files = self.version.listing.files.iter().filter(|it| blocks.overlaps(it.blocks));
        Ok(inputs(self.access, files.cloned())?.into_iter().map(File::kept).collect())
    }

    /// The rows of the first files that the second lack. Pruned blocks are passed over.
    async fn missing(
        &self,
        files: [&[File]; 2],
        columns: &[SourceColumn],
        blocks: &BlockSet,
    ) -> anyhow::Result<Missing> {
        let pruned = self.version.listing.keep_from.map(|end| BlockRange { start: 0, end });
        let blocks = &blocks.difference(&BlockSet::from_iter(pruned));
        let [old, new] = files.map(|files| Side { files, columns });
        Search { old, new, block_column: &self.version.block_column }.run(blocks).await
    }

    fn hint(&self, missing: &Missing, otherwise: &str) -> String {
        let stamps = advise_stamps(self.name, &missing.columns);
        match missing.may_be_stamps {
            true => format!("{stamps}. Otherwise, {otherwise}{NOTHING_IMPORTED}"),
            false => format!("{otherwise}{NOTHING_IMPORTED}"),
        }
    }
}

const NOTHING_IMPORTED: &str = "; nothing was imported";

fn first_block(missing: &Missing) -> Option<u64> {
    missing.rows.blocks().hull().map(|it| it.start)
}
