//! The hashes that one file gives its blocks, by which a follower tells the next file from a reorg's.

use std::collections::BTreeMap;
use std::iter::zip;
use std::slice::from_ref;

use arrow::array::RecordBatch;
use itertools::Itertools;
use rebundle_columnar::Input;
use rebundle_model::chains::Fingerprint;
use rebundle_model::schema::SourceColumn;
use rebundle_model::{Problem, ProblemKind};

use crate::block_hashes::fingerprints;
use crate::columns::{block_hash, find, merge, parent_hash, reads_as};
use crate::stores::footer;
use crate::{blocks, columns};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct FileHashes {
    pub blocks: BTreeMap<u64, Fingerprint>,
    /// The hash that its first block names as its parent's.
    pub parent: Option<Fingerprint>,
}

/// Those of a source's `columns` that say how [`read`] reads a file.
pub fn telling(columns: &[SourceColumn]) -> Vec<SourceColumn> {
    block_hash(columns).into_iter().chain(parent_hash(columns)).collect()
}

/// As a source with these `known` columns would record them. None if the file has no footer, as while it is
/// being written.
pub async fn read(
    (name, mut input): (&str, Input),
    block_column: &str,
    known: &[SourceColumn],
) -> Result<Option<FileHashes>, Problem> {
    let footer = match footer(&input).await {
        Err(problem) if problem.kind == ProblemKind::Unavailable => return Err(problem),
        Err(_) => return Ok(None),
        Ok(footer) => footer,
    };
    let mut all = FileHashes::default();
    // Its columns may have no types, or be none at all.
    if footer.rows() == 0 {
        return Ok(Some(all));
    }
    (input.file.rows, input.file.footer_crc) = (footer.rows(), Some(footer.crc()));
    let naming =
        |problem: Problem| Problem { message: format!("{name}: {}", problem.message), ..problem };
    let schema = blocks::check_column(footer.schema(), block_column).map_err(naming)?;
    let columns = rebundle_columnar::unify([(name, &*schema)]).map_err(naming)?;
    let hash = block_hash(&columns).ok_or_else(|| {
        Problem::invalid(format!("{name} has no block hashes, without which no reorg can be seen"))
            .hint("export `block_hash` too, or import with `--append` in a job of your own")
    })?;
    let hash = as_known(hash, known);
    let parent = parent_hash(&columns).map(|it| as_known(it, known));
    let mut wanted = blocks::column(&columns, block_column);
    wanted.extend(parent.iter().chain([&hash]).cloned());
    let mut first = None;
    let add = |batch: &RecordBatch, blocks: &[i64]| {
        let of = |column: &SourceColumn| {
            let found = fingerprints(&batch[&column.name]);
            let short = |it: Option<u64>| it.map(|it| (it as Fingerprint).max(1));
            found.map(|it| it.into_iter().map(short))
        };
        let hashes = of(&hash).map_err(|it| Problem::invalid(it.to_string()))?;
        for (block, hash) in zip(blocks, hashes).dedup() {
            let Some(hash) = hash else { continue };
            if *all.blocks.entry(*block as u64).or_insert(hash) != hash {
                return Err(Problem::invalid(format!("it gives block {block} two hashes"))
                    .hint("a followed file has one fork of one chain; move it away"));
            }
        }
        // A column of that name may be anything, and then matches no block's hash.
        let parents = parent.iter().filter_map(|it| of(it).ok()).flatten();
        first = zip(blocks.iter().copied(), parents).chain(first).min();
        Ok(())
    };
    blocks::scan(input, wanted, block_column, None, add).await.map_err(naming)?;
    if all.blocks.is_empty() {
        return Err(Problem::invalid(format!("{name} has only empty block hashes"))
            .hint("extract it again"));
    }
    Ok(Some(FileHashes { parent: first.and_then(|it| it.1), ..all }))
}

/// A source may read bytes as hex text, or backwards.
fn as_known(own: SourceColumn, known: &[SourceColumn]) -> SourceColumn {
    let Some(known) = find(known, &own.name) else { return own };
    let [stored, declared] = [&own, known]
        .map(|it| columns::schema(from_ref(it)).ok().map(|it| it.field(0).data_type().clone()));
    let is_text =
        stored.zip(declared).is_some_and(|(stored, declared)| reads_as(&stored, &declared));
    if is_text || merge(from_ref(known), from_ref(&own)).is_err() { known.clone() } else { own }
}
