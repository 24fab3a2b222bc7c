//! Compares the new files' rows of blocks that the source has already with the source's own.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::api::tables::Import;
use rebundle_model::row_sums::Missing;
use rebundle_model::schema::SourceColumn;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BlockSet, Problem, TableName};
use rebundle_sources::columns::{find, names_a_fork};
use rebundle_sources::kept_rows::{Search, Side, advise_stamps, quoted};
use rebundle_sources::{File, chains, file_hashes};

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
        let further = self.missing([files, &own], &columns, blocks).await?;
        let has_all = lacking.rows.count() == 0;
        let (further_rows, mut other) = (further.rows.count(), further);
        other.merge(lacking);
        let Some(block) = first_block(&other) else {
            return self.refuse_further_columns([files, &own], blocks, refused).await;
        };
        // An import from a block takes the place of all that follows.
        let is_at_the_end = go_on && blocks.end() - block <= BUNDLE_BLOCKS;
        let hint = if has_all && !self.are_forks([files, &own]).await {
            let way_on = self.way_to_take(blocks, block);
            format!(
                "the files have the source's rows of those blocks, and more. To take them, {way_on}"
            )
        } else {
            let block_column =
                rebundle_sources::blocks::column(&columns, &self.version.block_column);
            let rows = self.missing([files, &[]], &block_column, blocks).await?.rows.count();
            let may_be_further = further_rows == rows && !self.are_forks([files, &own]).await;
            match (is_at_the_end, may_be_further) {
                (true, true) => format!(
                    "{}. If the files hold further rows of those blocks, pass `--allow-duplicates`",
                    self.advise_reorg(files, block)
                ),
                (true, false) => self.advise_reorg(files, block),
                (false, true) => {
                    refused.hint.clone().unwrap_or_default().replace(NOTHING_IMPORTED, "")
                }
                (false, false) => format!(
                    "their rows differ from the source's in block {block}. Leave those files out, as with \
                     `--only`, or import the whole export with `--replace` in place of `--append`"
                ),
            }
        };
        Err(refused.clone().hint(self.hint(&other, &hint)).into())
    }

    /// Refuses new `files` that have values of a new column in these `blocks`, which are to be left out.
    pub async fn refuse_new_values(&self, files: &[File], blocks: &BlockSet) -> anyhow::Result<()> {
        let refused =
            Problem::conflict("the files have a new column in blocks that the source has");
        self.refuse_further_columns([files, &self.files_in(blocks)?], blocks, &refused).await
    }

    /// For `files` whose rows of these `blocks` are the source's `own`, in the source's columns.
    async fn refuse_further_columns(
        &self,
        [files, own]: [&[File]; 2],
        blocks: &BlockSet,
        refused: &Problem,
    ) -> anyhow::Result<()> {
        let Import { columns, block_column, .. } = self.version;
        let mut further = columns_of(files)?;
        further.retain(|it| find(columns, &it.name).is_none());
        if further.is_empty() {
            return Ok(());
        }
        further.extend(rebundle_sources::blocks::column(columns, block_column));
        let (old, new) = (Side { files, columns: &further }, Side { files: own, columns });
        let lost = Search { old, new, block_column }.run(&self.unpruned(blocks)).await?;
        let Some(block) = first_block(&lost) else { return Ok(()) };
        let hint = format!(
            "from block {block} on, the files also have values of {}, which the source lacks. To take them, \
             {}{NOTHING_IMPORTED}",
            quoted(&lost.columns),
            self.way_to_take(blocks, block)
        );
        Err(refused.clone().hint(hint).into())
    }

    /// For files that have all the source's rows of these `blocks`, and more from that `block` on.
    fn way_to_take(&self, blocks: &BlockSet, block: u64) -> String {
        let later = BlockSet::from(BlockRange { start: block, end: u64::MAX });
        let lost = self.version.listing.coverage().known.intersection(&later).difference(blocks);
        match lost.is_empty() {
            true => format!("pass `--from-block {block}` in place of `--append`"),
            false => "import the whole export without `--append`".into(),
        }
    }

    fn advise_reorg(&self, files: &[File], block: u64) -> String {
        let is_earlier = |it: &File| it.input.file.rows > 0 && it.input.file.blocks.start < block;
        let from = format!("pass `--from-block {block}` in place of `--append`");
        match files.iter().any(is_earlier) || chains::link_in(&self.version.columns).is_some() {
            true => format!("if a reorg begins in block {block}, where their rows differ, {from}"),
            false => format!(
                "their rows differ in block {block}, and they have no earlier ones, so a reorg may be deeper. \
                 Extract again from an earlier block, or if it begins there, {from}"
            ),
        }
    }

    /// Whether two sets of files give a block different hashes.
    async fn are_forks(&self, both: [&[File]; 2]) -> bool {
        let Import { columns, block_column, .. } = self.version;
        let mut hashes = BTreeMap::new();
        for File { name, input, .. } in both.into_iter().flatten() {
            let read = file_hashes::read((name, input.clone()), block_column, columns).await;
            let mut own = read.ok().flatten().unwrap_or_default().blocks.into_iter();
            if own.any(|(block, hash)| *hashes.entry(block).or_insert(hash) != hash) {
                return true;
            }
        }
        false
    }

    fn columns(&self) -> impl Iterator<Item = SourceColumn> {
        let counts = |it: &&SourceColumn| !self.stamps.contains(&it.name) || names_a_fork(&it.name);
        self.version.columns.iter().filter(counts).cloned()
    }

    fn unpruned(&self, blocks: &BlockSet) -> BlockSet {
        let pruned = self.version.listing.keep_from.map(|end| BlockRange { start: 0, end });
        blocks.difference(&BlockSet::from_iter(pruned))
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
        let blocks = &self.unpruned(blocks);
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

/// Those of new `files`, as they are stored.
pub fn columns_of(files: &[File]) -> Result<Vec<SourceColumn>, Problem> {
    rebundle_columnar::unify(
        files.iter().filter_map(|it| Some((&*it.name, &**it.schema.as_ref()?))),
    )
}

fn first_block(missing: &Missing) -> Option<u64> {
    missing.rows.blocks().hull().map(|it| it.start)
}
