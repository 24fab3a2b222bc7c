//! Copies one version of a table into a folder: all of it, or nothing.

mod reshape;
mod rewrite;
mod staging;

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use rebundle_client::Client;
use rebundle_columnar::{Input, prove, target_schema};
use rebundle_model::api::tables::{TableContent, TableSnapshot};
use rebundle_model::job::DataFile;
use rebundle_model::layout::UploadKey;
use rebundle_model::schema::Columns;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BlockSet, Coverage, Problem, ProblemKind, TableName};
use rebundle_sources::checksums;

use serde::Serialize;

use self::reshape::reshape;
use self::rewrite::Rewrite;
use self::staging::Staging;
use crate::steps::{Progress, for_each_file};
use crate::stores::{Content, inputs, read_problem};

/// How many versions to try, when each is replaced and collected while it is being copied.
const VERSIONS_TO_TRY: usize = 5;

#[derive(Debug, Serialize)]
pub struct Exported {
    pub version: TableVersion,
    pub files: usize,
    pub rows: u64,
    pub bytes: u64,
}

pub async fn export(
    client: &Client,
    table: &TableName,
    dir: &Path,
    progress: &dyn Progress,
) -> anyhow::Result<Exported> {
    let mut version = client.snapshot(table).await?;
    if dir.to_string_lossy().contains("://") {
        let problem = Problem::invalid(format!("cannot export to the address {}", dir.display()));
        return Err(problem.hint("name a local folder, and copy the files on from there").into());
    }
    let is_new = !dir.exists();
    for _ in 1..VERSIONS_TO_TRY {
        let error = match copy_version(client, &version, dir, is_new, progress).await {
            Ok(exported) => return Ok(exported),
            Err(error) => error,
        };
        let damaged = |problem: &Problem| problem.kind == ProblemKind::Conflict;
        if !error.downcast_ref().is_some_and(damaged) {
            return Err(error);
        }
        let newer = client.snapshot(table).await?;
        if newer.files.pin == version.files.pin {
            let hint = match version.files.content {
                TableContent::Target(_) => {
                    format!("`rebundle verify {table}` names every damaged bundle")
                }
                TableContent::Imported(_) => format!("import `{table}` again"),
            };
            return Err(Problem::conflict(error.to_string()).hint(hint).into());
        }
        version = newer;
    }
    copy_version(client, &version, dir, is_new, progress).await
}

async fn copy_version(
    client: &Client,
    TableSnapshot { files: version, coverage }: &TableSnapshot,
    dir: &Path,
    is_new: bool,
    progress: &dyn Progress,
) -> anyhow::Result<Exported> {
    let staging = Staging::claim(dir)?;
    let access = &client.connection().store;
    let mut files = version.content.source_files(&access.bucket);
    let name = &version.pin.name;
    if files.iter().any(|it| it.origin.is_unverified) && !client.table(name).await?.declared.intact
    {
        let unverified = files.iter_mut().filter(|it| it.origin.is_unverified);
        unverified.for_each(|it| it.origin.needs_proof = Some(name.clone().into()));
    }
    let inputs = inputs(access, files)?;
    let exported = Exported {
        version: version.pin.version,
        files: inputs.len(),
        rows: inputs.iter().map(|input| input.file.rows).sum(),
        bytes: inputs.iter().map(|input| input.file.bytes).sum(),
    };
    let mut records = match &version.content {
        TableContent::Target(partitions) => partitions.as_slice(),
        TableContent::Imported(_) => &[],
    }
    .iter()
    .flat_map(|partition| partition.files.clone());
    let (schema, rewrite) = match &version.pin.columns {
        Columns::Target(columns) => (Some(target_schema(columns)), None),
        Columns::Imported(columns) => (None, Rewrite::of(&inputs, columns).await?.map(Arc::new)),
    };
    let with_rows: BlockSet = inputs.iter().map(|input| input.file.blocks).collect();
    let files = inputs.into_iter().map(|input| (input, records.next())).enumerate().collect();

    let empty = coverage.known.difference(&with_rows.widened());
    let names = for_each_file("copying", files, progress, |(place, (input, record))| {
        let blocks = match stands_for(input.file.blocks, coverage, &empty) {
            _ if version.pin.is_lookup() => String::new(),
            Some(BlockRange { start, end }) => format!("{start:010}_to_{:010}_", end - 1),
            None => format!("{:010}_", input.file.blocks.start),
        };
        let name = format!("{blocks}part{place:06}.parquet");
        let (files, schema, rewrite) = (staging.files(), schema.clone(), rewrite.clone());
        async move {
            if input.file.origin.is_unverified {
                prove(&input).await.map_err(read_problem)?;
            }
            let file = files.make(&name, |path| File::create(path))?;
            let file = file.with_context(|| format!("cannot create {name}"))?;
            match rewrite {
                Some(rewrite) => rewrite.write(input, file).await?,
                None => copy(input, record, file).await?,
            }
            let finish = move |path: &Path| schema.map_or(Ok(()), |it| reshape(path, &it));
            let finished = move || files.make(&name, finish)?.map(|()| name);
            tokio::task::spawn_blocking(finished).await?
        }
    });
    let names = names.await?;
    if is_new { staging.swap_in() } else { staging.move_in(&names) }
        .with_context(|| format!("cannot move the files into {}", dir.display()))?;
    Ok(exported)
}

/// All that the table has of a file's bundles around its `rows`, since an import takes the blocks
/// that a name leaves out to be missing. None unless the table is known to have them all, since an
/// import believes a name. The `empty` bundles beside it have no file of their own, and go with it.
fn stands_for(rows: BlockRange, coverage: &Coverage, empty: &BlockSet) -> Option<BlockRange> {
    let around = BlockSet::from(rows).widened().intersection(&coverage.blocks);
    let around = around.ranges().iter().copied().find(|range| range.overlaps(rows))?;
    let is_known = BlockSet::from(vec![around, rows]).difference(&coverage.known).is_empty();
    let next = empty.ranges().partition_point(|it| it.start < around.end);
    let after = empty.ranges().get(next).filter(|it| it.start == around.end);
    let is_first = |it: &BlockRange| {
        !coverage.known.overlaps(BlockRange { start: it.start.saturating_sub(1), end: it.start })
            || it.start == 0
    };
    let before = empty.ranges()[..next].last().filter(|it| it.end == around.start && is_first(it));
    let (start, end) = (before.unwrap_or(&around).start, after.unwrap_or(&around).end);
    is_known.then_some(BlockRange { start, end })
}

async fn copy(input: Input, record: Option<DataFile>, mut copy: File) -> anyhow::Result<()> {
    let Input { store, file } = &input;
    let content = Content::read(store, &file.key, None, |piece| copy.write_all(piece)).await?;
    // A checksum proves more than an ETag does, and outlasts a restore of the bucket.
    let difference = match record {
        Some(record) => content.difference(&record),
        None if UploadKey::parse(&file.key)
            .is_some_and(|it| it.is_for(content.hash.digest128())) =>
        {
            None
        }
        None if content
            .etag
            .iter()
            .any(|it| it.trim_matches('"') != file.etag.trim_matches('"')) =>
        {
            Some(format!("{} has changed", file.key))
        }
        None => (!checksums::hold(&input).await?).then(|| format!("{} is damaged", file.key)),
    };
    difference.map_or(Ok(()), |difference| Err(Problem::conflict(difference).into()))
}
