//! `--from-block`: cuts the source's files and the new ones at that block.
//!
//! What is left is an append, of files that have only later rows, to a source that has only earlier ones.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use itertools::{Either, Itertools};
use rebundle_columnar::Input;
use rebundle_model::api::tables::Import;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::{FileMark, SourceFile};
use rebundle_model::{BlockRange, BlockSet, Problem, ProblemKind};
use rebundle_sources::columns::chain_in;
use rebundle_sources::draft::{Found, inspect};
use rebundle_sources::earlier_rows::row_hashes;
use rebundle_sources::names::{self, reaches};
use rebundle_sources::{File, Survey, blocks, checksums};
use tempfile::TempDir;

use super::copy::copy_rows;
use crate::steps::concurrently;
use crate::stores::{Buckets, inputs};

/// Their hashes are held in memory.
const MAX_EARLIER_ROWS: usize = 20_000_000;

pub struct Cut {
    /// The new files' rows from the block on.
    pub found: Vec<Found>,
    /// The earlier rows of each of the source's files that reaches the block.
    pub copies: Vec<File>,
    /// The new files that had earlier rows, and so are not listed as they are. Each is followed by the
    /// copy of its later rows, if it has any.
    pub passed_over: Vec<FileMark>,
    folder: TempDir,
}

/// Those that have none of these `marks`, and the names and marks of the others.
pub async fn without(
    found: Vec<Found>,
    marks: Vec<FileMark>,
    block_column: &str,
) -> anyhow::Result<(Vec<Found>, Vec<(String, FileMark)>)> {
    let marks = Arc::new(marks.into_iter().into_group_map_by(|it| it.bytes));
    let sift = |found: Found| {
        let (marks, block_column) = (marks.clone(), block_column.to_owned());
        async move {
            let Some(alike) = marks.get(&found.meta.size) else { return Ok(Either::Left(found)) };
            let mark = examine(found.clone(), block_column).await?.input.file.mark();
            Ok(match mark.filter(|it| alike.contains(it)) {
                Some(mark) => Either::Right((found.name, mark)),
                None => Either::Left(found),
            })
        }
    };
    Ok(concurrently(found, || (), sift).await?.into_iter().partition_map(|it| it))
}

/// As a local file is, so that it has its checksums.
async fn examine(found: Found, block_column: String) -> anyhow::Result<File> {
    inspect(Found { bucket: None, ..found }, None, block_column, Survey::default()).await
}

impl Cut {
    fn new() -> std::io::Result<Self> {
        let (found, copies, passed_over) = Default::default();
        Ok(Self { found, copies, passed_over, folder: tempfile::tempdir()? })
    }

    /// Finds the copies that earlier cuts made of these `originals`, by making each again that is lost or damaged.
    pub async fn again(
        access: &dyn Buckets,
        source: &Import,
        originals: Vec<Found>,
    ) -> anyhow::Result<Self> {
        let (mut cut, inspect) = (Self::new()?, |it| examine(it, source.block_column.clone()));
        let mut listed = source.listing.files.clone();
        for original in concurrently(originals, || (), inspect).await? {
            let SourceFile { blocks, rows, .. } = original.input.file;
            let is_part = |it: &&SourceFile| {
                it.rows < rows && blocks.start <= it.blocks.start && it.blocks.end <= blocks.end
            };
            for part in inputs(access, listed.iter().filter(is_part).cloned())? {
                match checksums::hold(&part).await {
                    Ok(true) => continue,
                    Err(problem) if problem.kind == ProblemKind::Unavailable => Err(problem)?,
                    Ok(false) | Err(_) => {}
                }
                let copy = cut.copy(&original, source, part.file.blocks).await?;
                if inspect(copy.clone()).await?.input.file.mark() == part.file.mark() {
                    listed.retain(|it| *it != part.file);
                    cut.found.push(Found { name: File::kept(part).name, ..copy });
                }
            }
        }
        Ok(cut)
    }

    pub async fn at(
        from: u64,
        access: &dyn Buckets,
        previous: &Import,
        mut found: Vec<Found>,
    ) -> anyhow::Result<Self> {
        let (earlier, later) =
            (BlockRange { start: 0, end: from }, BlockRange { start: from, end: u64::MAX });
        let mut cut = Self::new()?;
        let inspect = |found| examine(found, previous.block_column.clone());
        let (gone, kept): (Vec<_>, Vec<_>) =
            previous.listing.files.iter().partition(|it| reaches(it, from));

        let in_place: HashSet<_> =
            kept.iter().map(|it| (Some(&it.bucket), &*it.key, Some(&it.etag))).collect();
        found.retain(|Found { bucket, meta, .. }| {
            !in_place.contains(&(bucket.as_ref(), meta.location.as_ref(), meta.e_tag.as_ref()))
        });
        let (found, _) = without(
            found,
            kept.iter().filter_map(|it| it.mark()).collect(),
            &previous.block_column,
        )
        .await?;
        let mut with_earlier_rows = Vec::new();
        for (file, found) in
            concurrently(found.clone(), || (), inspect).await?.into_iter().zip(found)
        {
            let SourceFile { rows, blocks, .. } = file.input.file;
            let named = names::parse(&file.name).map(|it| it.blocks);
            let spans = named.into_iter().chain((rows > 0).then_some(blocks)).collect::<BlockSet>();
            if !spans.overlaps(earlier) {
                cut.found.push(found);
                continue;
            }
            let mark = |file: &File| file.input.file.mark().filter(|_| file.input.file.rows > 0);
            cut.passed_over.extend(mark(&file));
            if spans.overlaps(later) {
                let copy = cut.copy(&file, previous, later).await?;
                cut.passed_over.extend(mark(&inspect(copy.clone()).await?));
                cut.found.push(copy);
            }
            with_earlier_rows.extend((rows > 0 && blocks.start < from).then_some(file));
        }

        // The rows of a file that was overwritten in place are gone. The catalog still compares their counts.
        let mut source = previous.clone();
        let is_overwritten = |old: &SourceFile, new: &File| old.key == new.input.file.key;
        source
            .listing
            .files
            .retain(|old| !with_earlier_rows.iter().any(|new| is_overwritten(old, new)));
        let (mut to_copy, others): (Vec<_>, Vec<_>) = with_earlier_rows
            .into_iter()
            .partition(|new| gone.iter().any(|old| is_overwritten(old, new)));
        refuse_new_rows(access, &source, &others, earlier).await?;

        let straddling = source
            .listing
            .files
            .into_iter()
            .filter(|it| reaches(it, from) && it.blocks.start < from);
        to_copy.extend(inputs(access, straddling)?.into_iter().map(File::kept));
        for file in to_copy {
            let mut copy = inspect(cut.copy(&file, previous, earlier).await?).await?;
            let chain = file.input.file.origin.chain.as_deref().or(chain_in(&file.name));
            copy.input.file.origin.chain = chain.map(Into::into);
            cut.copies.push(copy);
        }
        Ok(cut)
    }

    /// A local file with its rows of these blocks, whose name claims no others.
    async fn copy(
        &self,
        file: &File,
        source: &Import,
        wanted: BlockRange,
    ) -> anyhow::Result<Found> {
        let (Input { store, file: listed }, mut kept) = (&file.input, Vec::new());
        let column = blocks::column(&source.columns, &source.block_column);
        let choose = |_: &_, blocks: &[i64]| {
            kept.extend(blocks.iter().map(|it| (wanted.start..wanted.end).contains(&(*it as u64))));
            Ok(())
        };
        blocks::scan(file.input.clone(), column, &source.block_column, None, choose).await?;
        let copy = copy_rows(
            store,
            (&listed.key, Some(&listed.etag)),
            listed.origin.projection.clone(),
            kept.into(),
            self.folder.path(),
        )
        .await?;
        let name = match names::parse(&file.name).filter(|it| it.blocks.overlaps(wanted)) {
            Some(named) => named.within(wanted, &file.name),
            None => file.name.clone(),
        };
        Ok(Found { name, ..copy })
    }
}

/// Refuses new `files` that have a row, in the `earlier` blocks, which the source lacks. The reorg is then
/// deeper than was said.
async fn refuse_new_rows(
    access: &dyn Buckets,
    source: &Import,
    files: &[File],
    earlier: BlockRange,
) -> anyhow::Result<()> {
    let is_in_all = |column: &&SourceColumn| {
        files.iter().all(|file| file.contents().any(|(it, _)| *it.name() == column.name))
    };
    let columns = source.columns.iter().filter(is_in_all).cloned().collect_vec();
    let spans = BlockSet::from_iter(files.iter().map(|it| it.input.file.blocks))
        .intersection(&earlier.into());
    let own = source.listing.files.iter().filter(|it| spans.overlaps(it.blocks)).cloned();
    let new = files.iter().map(|it| (it.input.clone(), true));
    // By block and hash, how many more the new files have.
    let mut surplus = HashMap::<(i64, u64), u64>::new();
    for (input, is_new) in new.chain(inputs(access, own)?.into_iter().map(|it| (it, false))) {
        let count = |batch: &arrow::array::RecordBatch, blocks: &[i64]| {
            let rows = row_hashes(batch)?;
            for (row, &block) in rows.iter().zip(blocks).filter(|it| (*it.1 as u64) < earlier.end) {
                let key = (block, *row);
                if is_new {
                    *surplus.entry(key).or_default() += 1;
                } else if let Some(more) = surplus.get_mut(&key) {
                    *more = more.saturating_sub(1);
                }
            }
            if surplus.len() > MAX_EARLIER_ROWS {
                let message =
                    format!("the new files have over {MAX_EARLIER_ROWS} rows before that block");
                return Err(Problem::invalid(message).hint("choose the last files with `--only`"));
            }
            Ok(())
        };
        blocks::scan(input, columns.clone(), &source.block_column, None, count).await?;
    }
    let first =
        surplus.into_iter().filter(|(_, more)| *more > 0).map(|((block, _), _)| block).min();
    first.map_or(Ok(()), |block| {
        let message = format!("the files have rows of block {block} that the source lacks");
        let hint = format!(
            "if that block has changed too, pass `--from-block {block}`; nothing was imported"
        );
        Err(Problem::conflict(message).hint(hint).into())
    })
}
