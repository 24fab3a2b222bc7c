//! Finds the files that lie among an import's and were not chosen, as with `--only`.

use std::collections::HashSet;

use itertools::Itertools;
use rebundle_columnar::{Footer, Input};
use rebundle_model::table::{Origin, SourceFile};
use rebundle_model::{BlockRange, ProblemKind};

use super::folder::{self, Folder};
use super::is_upload;
use crate::steps::concurrently;
use crate::stores::read_problem;
use crate::{File, Version};

/// Those that have the new files' columns, below the folder that has all of these, or in other
/// partitions of the same export.
pub async fn find(version: &Version<'_>) -> anyhow::Result<Vec<File>> {
    let (mut new, kept): (Vec<_>, Vec<_>) =
        version.files.iter().partition(|it| it.schema.is_some());
    let Some(&like) = new.iter().find(|file| !is_upload(file)) else { return Ok(Vec::new()) };
    // So that the search never leaves one bucket.
    new.retain(|file| !is_upload(file) && file.input.file.bucket == like.input.file.bucket);
    let mut common = folder::split(&like.name).0;
    while !new.iter().all(|file| file.name.starts_with(common)) {
        common = folder::parent(common);
    }
    let top = folder::with_those_above(common).last().unwrap_or(common);
    // A file that is named alone may lie in any folder at all.
    let enters =
        |path: &str| new.len() > 1 && path.starts_with(common) || folder::is_partition(path);
    let folders = Folder::walk(vec![top.into()], &like.input.store, enters).await?;

    let chosen: HashSet<_> = version.files.iter().map(|file| &file.name).collect();
    let paths = folders
        .iter()
        .flat_map(|it| it.files_like(like).map(|(name, _)| format!("{}{name}", it.path)));
    let paths = paths.filter(|path| !chosen.contains(path)).collect_vec();
    let open = |path| open(path, like.clone(), version.block_column.to_owned());
    let mut files = concurrently(paths, || (), open).await?.into_iter().flatten().collect_vec();
    // A kept upload has lost most of its path.
    let likeness = |file: &File| (file.input.file.bytes, folder::split(&file.name).1.to_owned());
    let kept: HashSet<_> = kept.into_iter().map(likeness).collect();
    files.retain(|file| !kept.contains(&likeness(file)));
    Ok(files)
}

/// None if it is no Parquet file with the columns of `like`.
async fn open(name: String, like: File, block_column: String) -> anyhow::Result<Option<File>> {
    let Input { store, file: SourceFile { bucket, .. } } = like.input;
    let Some(meta) = folder::head(&name, &store).await? else { return Ok(None) };
    let (key, etag) = (meta.location.to_string(), meta.e_tag.unwrap_or_default());
    let footer = match Footer::read(&store, &key, meta.size, &etag).await.map_err(read_problem) {
        Err(problem) if problem.kind == ProblemKind::Unavailable => return Err(problem.into()),
        Ok(footer) if like.schema.is_some_and(|it| it.fields() == footer.schema().fields()) => {
            footer
        }
        Ok(_) | Err(_) => return Ok(None),
    };
    let any = BlockRange { start: 0, end: i64::MAX as u64 };
    let blocks = footer.block_bounds(&block_column).unwrap_or(any);
    let (bytes, rows, origin) = (meta.size, footer.rows(), Origin::default());
    let file = SourceFile { bucket, key, bytes, rows, etag, footer_crc: None, blocks, origin };
    Ok(Some(File { name, input: Input { store, file }, schema: None, contents: Vec::new() }))
}
