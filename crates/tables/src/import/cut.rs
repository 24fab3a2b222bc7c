//! Cuts the source's files and the new ones at a block, for `--from-block` or an append that overlaps.
//!
//! What is left is an append, of files that have only later rows, to a source that has only earlier ones.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use itertools::{Either, Itertools};
use rebundle_columnar::Input;
use rebundle_model::api::tables::{Import, ImportFlags};
use rebundle_model::table::{FileMark, SourceFile};
use rebundle_model::{BlockRange, BlockSet, Problem, ProblemKind};
use rebundle_sources::columns::chain_in;
use rebundle_sources::draft::{Found, inspect};
use rebundle_sources::names::{self, reaches};
use rebundle_sources::{File, Survey, Version, checksums};
use tempfile::TempDir;

use super::copy::copy_blocks;
use super::overlap::Source;
use crate::steps::concurrently;
use crate::stores::{Buckets, footer, inputs};

pub struct Cut {
    /// The new files' rows from the block on.
    pub found: Vec<Found>,
    /// The earlier rows of each of the source's files that reaches the block.
    pub copies: Vec<File>,
    /// The new files that had earlier rows, and so are not listed as they are. Each is followed by the
    /// copy of its later rows, if it has any.
    pub passed_over: Vec<FileMark>,
    /// The mark of each copy that an append makes, and that of its original.
    originals: Vec<[FileMark; 2]>,
    /// The name of each copy of later rows, and that of its original.
    names: Vec<[String; 2]>,
    /// The files that reach the block, and that the source does not have.
    unlisted: Vec<String>,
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
pub async fn examine(found: Found, block_column: String) -> anyhow::Result<File> {
    inspect(Found { bucket: None, ..found }, None, block_column, Survey::default()).await
}

/// Those that are none of the `listed` files.
async fn unlisted(
    mut found: Vec<Found>,
    listed: &[&SourceFile],
    block_column: &str,
) -> anyhow::Result<Vec<Found>> {
    let in_place: HashSet<_> =
        listed.iter().map(|it| (Some(&it.bucket), &*it.key, Some(&it.etag))).collect();
    found.retain(|Found { bucket, meta, .. }| {
        !in_place.contains(&(bucket.as_ref(), meta.location.as_ref(), meta.e_tag.as_ref()))
    });
    Ok(without(found, listed.iter().flat_map(|it| it.marks()).collect(), block_column).await?.0)
}

/// Those of its name and its rows.
fn spans(file: &File) -> BlockSet {
    let SourceFile { rows, blocks, .. } = file.input.file;
    let named = names::parse(&file.name).map(|it| it.blocks);
    named.into_iter().chain((rows > 0).then_some(blocks)).collect()
}

fn file_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

impl Cut {
    fn new() -> std::io::Result<Self> {
        let (found, copies, passed_over, originals, names, unlisted) = Default::default();
        Ok(Self {
            found,
            copies,
            passed_over,
            originals,
            names,
            unlisted,
            folder: tempfile::tempdir()?,
        })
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

    /// For an append that was `refused` for its copies. Drops the blocks before the source's end from the
    /// files that are `found`, if it has exactly those rows. Their export has some `others`, which were passed over.
    pub async fn drop_leading_blocks(
        &mut self,
        source @ Source { version, .. }: Source<'_>,
        (found, others): (&mut Vec<Found>, Vec<Found>),
        (refused, flags): (&Problem, ImportFlags),
    ) -> anyhow::Result<()> {
        let listed = version.listing.files.iter().collect_vec();
        let end = listed.iter().map(|it| names::span(it).end).max().unwrap_or(0);
        let (earlier, later) =
            (BlockRange { start: 0, end }, BlockRange { start: end, end: u64::MAX });
        let inspect = |found| examine(found, version.block_column.clone());
        let new = unlisted(found.clone(), &listed, &version.block_column).await?;
        let mut files = concurrently(new, || (), inspect).await?;
        let go_on = files.iter().any(|it| spans(it).overlaps(later));
        // One that overwrites a file of the source takes its place.
        let keys: HashSet<_> = listed.iter().map(|it| &it.key).collect();
        files.retain(|it| spans(it).overlaps(earlier) && !keys.contains(&it.input.file.key));
        // A name may leave out its last block, if one of the source's begins with that.
        let starts: HashSet<_> = listed.iter().map(|it| names::span(it).start).collect();
        let compared = files.iter().filter_map(|file| {
            let (BlockRange { start, end }, rows) = (spans(file).hull()?, file.input.file.blocks);
            let is_exclusive = start + 1 < end && rows.end < end && starts.contains(&(end - 1));
            Some(BlockRange { start, end: end - u64::from(is_exclusive) })
        });
        let blocks = BlockSet::from_iter(compared);
        let blocks = blocks.intersection(&earlier.into());
        if blocks.is_empty() {
            return Err(refused.clone().into());
        }
        let is_decided =
            |it: &Problem| it.kind == ProblemKind::Unavailable || it.message == refused.message;
        // Where the rows cannot be compared, nothing is dropped.
        let mut compared = source.refuse_other_rows((&files, go_on), &blocks, refused).await;
        if compared.is_err() {
            // Two exports of few rows can have a file in common, whose rows none of the others has.
            let near = listed.iter().filter(|it| blocks.overlaps(it.blocks));
            let marks = near.flat_map(|it| it.marks()).collect();
            let (_, again) = without(found.clone(), marks, &version.block_column).await?;
            let again = found.iter().filter(|it| again.iter().any(|(name, _)| *name == it.name));
            let mut all =
                concurrently(again.cloned().chain(others).collect(), || (), inspect).await?;
            all.retain(|it| spans(it).ranges().iter().any(|it| blocks.overlaps(*it)));
            if !all.is_empty() {
                all.extend(files.iter().cloned());
                let second = source.refuse_other_rows((&all, go_on), &blocks, refused).await;
                compared = compared.or_else(|first| second.map_err(|_| first));
            }
        }
        compared.map_err(|error| {
            if error.downcast_ref().is_some_and(is_decided) {
                error
            } else {
                refused.clone().into()
            }
        })?;
        // No file of theirs is left for the later checks to find a missing part by.
        if !go_on {
            let (access, columns, block_column) =
                (source.access, &version.columns, &version.block_column);
            let dropped = Version {
                access,
                files: &files,
                columns,
                block_column,
                coverage: &version.listing.coverage(),
            };
            let flags =
                ImportFlags { allow_duplicates: true, allow_missing_columns: true, ..flags };
            dropped.check(None, flags, &()).await?;
        }
        let cut: HashSet<_> = files.iter().map(|it| &it.input.file.key).collect();
        found.retain(|it| !cut.contains(&it.meta.location.to_string()));
        // A hole without rows is filled by the names that reach across it.
        let holes = version.listing.coverage().blocks.gaps();
        for file in &files {
            let named = names::parse(&file.name).filter(|it| !it.is_part).map(|it| it.blocks);
            for hole in
                holes.intersection(&BlockSet::from_iter(named)).intersection(&blocks).ranges()
            {
                found.push(self.copy(file, version, *hole).await?);
            }
        }
        for file in files.iter().filter(|it| spans(it).overlaps(later)) {
            let copy = self.copy(file, version, later).await?;
            let marks = inspect(copy.clone()).await?.input.file.mark().zip(file.input.file.mark());
            self.originals.extend(marks.map(<[_; 2]>::from));
            self.names.push([copy.name.clone(), file.name.clone()]);
            found.push(copy);
        }
        Ok(())
    }

    /// So that a later append of the same folder knows the files that were cut.
    pub fn note_originals(&self, files: &mut [SourceFile]) {
        for file in files {
            let own = self.originals.iter().find(|it| file.mark() == Some(it[0]));
            file.origin.cut_from = own.map(|it| it[1].into());
        }
    }

    /// A refusal of copies, as it concerns the user's own files.
    pub fn explain(&self, mut problem: Problem, is_retraction: bool) -> Problem {
        for [copy, original] in &self.names {
            problem.message = problem.message.replace(file_name(copy), file_name(original));
        }
        if !is_retraction {
            return problem;
        }
        let only = match &self.unlisted[..] {
            [one] => format!("`--only '{}'`", file_name(one)),
            _ => "`--only`".into(),
        };
        problem.hint(format!(
            "every file that reaches the block is taken for the new fork. Leave out those of the old \
             one, as with {only}. If both are meant, pass `--allow-duplicates`; nothing was imported"
        ))
    }

    /// An unverified file of the source is copied only if its ETag shows it sound, where that `needs_proof`. A block
    /// that `is_chosen` by a follower is nobody's word to leave out the new files' earlier values.
    pub async fn at(
        from: u64,
        source: Source<'_>,
        found: Vec<Found>,
        needs_proof: bool,
        is_chosen: bool,
    ) -> anyhow::Result<Self> {
        let Source { access, version: previous, .. } = source;
        let (earlier, later) =
            (BlockRange { start: 0, end: from }, BlockRange { start: from, end: u64::MAX });
        let mut cut = Self::new()?;
        let inspect = |found| examine(found, previous.block_column.clone());
        let (gone, kept): (Vec<_>, Vec<_>) =
            previous.listing.files.iter().partition(|it| reaches(it, from));

        let found = unlisted(found, &kept, &previous.block_column).await?;
        let marks: BTreeSet<_> = gone.iter().flat_map(|it| it.marks()).collect();
        let mut with_earlier_rows = Vec::new();
        for (file, found) in
            concurrently(found.clone(), || (), inspect).await?.into_iter().zip(found)
        {
            let SourceFile { rows, blocks, .. } = file.input.file;
            let (spans, is_listed) =
                (spans(&file), file.input.file.mark().is_some_and(|it| marks.contains(&it)));
            if previous.listing.keep_from.is_some_and(|it| !spans.is_empty() && spans.end() <= it) {
                continue;
            }
            cut.unlisted.extend((spans.overlaps(later) && !is_listed).then(|| file.name.clone()));
            if !spans.overlaps(earlier) {
                cut.found.push(found);
                continue;
            }
            let mark = |file: &File| file.input.file.mark().filter(|_| file.input.file.rows > 0);
            cut.passed_over.extend(mark(&file));
            if spans.overlaps(later) {
                let copy = cut.copy(&file, previous, later).await?;
                cut.passed_over.extend(mark(&inspect(copy.clone()).await?));
                cut.names.push([copy.name.clone(), file.name.clone()]);
                cut.found.push(copy);
            }
            with_earlier_rows.extend((rows > 0 && blocks.start < from).then_some(file));
        }

        // The rows of a file that was overwritten or deleted are taken from the new files. The catalog compares
        // their sums.
        let is_overwritten = |old: &SourceFile, new: &File| old.key == new.input.file.key;
        let mut readable = previous.clone();
        readable
            .listing
            .files
            .retain(|old| !with_earlier_rows.iter().any(|new| is_overwritten(old, new)));
        let (overwriting, others): (Vec<_>, Vec<_>) = with_earlier_rows
            .into_iter()
            .partition(|new| gone.iter().any(|old| is_overwritten(old, new)));
        let mut to_copy = overwriting.into_iter().map(|it| (it, earlier)).collect_vec();
        let (extracted, mut lost) =
            (others.iter().flat_map(|it| spans(it).hull()).collect(), Vec::new());
        let straddling = readable.listing.files.iter().filter(|it| reaches(it, from));
        for mut input in inputs(access, straddling.filter(|it| it.blocks.start < from).cloned())? {
            let rows = BlockRange { end: input.file.blocks.end.min(from), ..input.file.blocks };
            if BlockSet::from(rows).difference(&extracted).is_empty() && is_gone(&input).await? {
                readable.listing.files.retain(|it| *it != input.file);
                lost.push(rows);
                continue;
            }
            let origin = &mut input.file.origin;
            origin.needs_proof =
                (needs_proof && origin.is_unverified).then(|| source.name.clone().into());
            let file = File::kept(input);
            refuse_damaged(&file).await?;
            to_copy.push((file, earlier));
        }
        let (lost, blocks) = (BlockSet::from(lost), others.iter().map(|it| it.input.file.blocks));
        let blocks = BlockSet::from_iter(blocks).intersection(&earlier.into()).difference(&lost);
        let before = Source { version: &readable, ..source };
        // A file that an earlier reorg has cut may lie beside a later extraction of its rows.
        let was_cut = |it: &File| {
            it.input.file.mark().is_some_and(|it| previous.listing.passed_over.contains(&it))
        };
        let (cut_before, new): (Vec<_>, Vec<_>) = others.iter().cloned().partition(was_cut);
        for files in cut_before.chunks(1).chain([&*new]) {
            let own = BlockSet::from_iter(files.iter().map(|it| it.input.file.blocks));
            before.refuse_new_rows(files, &blocks.intersection(&own)).await?;
        }
        if is_chosen && !others.is_empty() {
            before.refuse_new_values(&others, &blocks).await?;
        }
        for (file, rows) in others.iter().cartesian_product(lost.ranges()) {
            // Its name goes on to claim the quiet blocks before the reorg.
            let end =
                if rows.end == lost.end() && blocks.end() <= rows.end { from } else { rows.end };
            let is_there = file.input.file.blocks.overlaps(*rows);
            to_copy.extend(is_there.then(|| (file.clone(), BlockRange { end, ..*rows })));
        }
        for (file, blocks) in to_copy {
            let mut copy = inspect(cut.copy(&file, previous, blocks).await?).await?;
            let chain = file.input.file.origin.chain.as_deref().or(chain_in(&file.name));
            copy.input.file.origin.chain = chain.map(Into::into);
            copy.input.file.origin.partitions.clone_from(&file.input.file.origin.partitions);
            cut.copies.push(copy);
        }
        Ok(cut)
    }

    async fn copy(
        &self,
        file: &File,
        source: &Import,
        wanted: BlockRange,
    ) -> anyhow::Result<Found> {
        copy_blocks(file, (&source.columns, &source.block_column), wanted, self.folder.path()).await
    }
}

/// Whether a file of the source has been deleted or overwritten.
async fn is_gone(input: &Input) -> Result<bool, Problem> {
    match footer(input).await {
        Err(outage) if outage.kind == ProblemKind::Unavailable => Err(outage),
        found => Ok(found.is_err_and(|it| it.kind == ProblemKind::Conflict)),
    }
}

/// A copy gets checksums of its own, which would hide any damage for good.
async fn refuse_damaged(File { name, input, .. }: &File) -> Result<(), Problem> {
    match checksums::hold(input).await {
        Ok(true) => Ok(()),
        Err(problem) if problem.kind != ProblemKind::Invalid => Err(problem),
        Ok(false) | Err(_) => Err(Problem::conflict(format!(
            "{name} has rows from before the reorg, but is damaged, and fails its checksums"
        ))
        .hint("extract all of its blocks again, and import them with `--from-block` at its first; nothing was imported")),
    }
}
