//! Refuses a block with two hashes, in one file or two.

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use itertools::Itertools;
use rebundle_model::schema::SourceColumn;
use rebundle_model::{BlockSet, Problem};

use super::Comparison;
use super::tallies::{NO_KEY, Row, Rows};
use crate::block_hashes::fingerprints;
use crate::passes::{Entries, Tally};

/// Counts rows whose key is their block's hash, and whose content is their chain.
#[derive(Clone)]
struct Hashes {
    column: String,
    chains: Rows,
}

impl Tally for Hashes {
    type Key = Row;
    type Value = u32;

    fn entries(&self, file: usize, batch: &RecordBatch) -> Result<Vec<(Row, u32)>, ArrowError> {
        let mut entries = self.chains.entries(file, batch)?;
        for ((row, _), hash) in entries.iter_mut().zip(fingerprints(&batch[&self.column])?) {
            row.key = hash.unwrap_or(NO_KEY);
        }
        Ok(entries)
    }

    fn merge(a: u32, b: u32) -> u32 {
        Rows::merge(a, b)
    }
}

impl Comparison<'_> {
    pub(super) async fn refuse_forks(
        &self,
        blocks: &BlockSet,
        hash: SourceColumn,
    ) -> anyhow::Result<()> {
        let chain = Vec::from_iter(self.chain());
        let judge = |entries: &Entries<Row, u32>| {
            let hashed = entries.keys().filter(|(_, row)| row.key != NO_KEY);
            for (block, rows) in &hashed.chunk_by(|(block, _)| *block) {
                let rows = rows.map(|(_, row)| row).sorted_by_key(|row| row.content);
                let is_fork = |(a, b): &(&Row, &Row)| {
                    a.content == b.content
                        && a.key != b.key
                        && (self.is_new(a.file) || self.is_new(b.file))
                };
                if let Some((a, b)) = rows.tuple_windows().find(is_fork) {
                    let files = [a.file, b.file].into_iter().sorted().dedup();
                    let files = files.map(|file| &self.files[file as usize].name).join(" and ");
                    return Err(Problem::invalid(format!(
                        "block {block} has two hashes in {files}: they hold both forks of a reorg"
                    ))
                    .hint(
                        "extract those blocks again, and import the files without `--append`. If \
                         both forks are meant, pass `--allow-duplicates`; nothing was imported",
                    ));
                }
            }
            Ok(())
        };
        let hashes = Hashes { column: hash.name.clone(), chains: self.rows(&[], &chain) };
        self.passes().run(blocks, &self.to_read(&[vec![hash], chain].concat()), hashes, judge).await
    }
}
