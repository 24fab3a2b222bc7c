//! Brings the indexes of hash columns up to their tables' pinned versions, and compares them.

use std::collections::{BTreeSet, HashSet};

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rebundle_model::Problem;
use rebundle_model::hash_keys::{
    HashColumn, HashFact, HashQuestion, IndexColumn, IndexPart, PartId, Segment,
};
use rebundle_model::table::{SourceFile, TablePin};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::compare::compare_parts;
use crate::{BATCH_FILES, BATCH_ROWS, Desk, INSPECTIONS_AT_ONCE, Result, batches};

/// Each append leaves a small part, and each part costs every comparison its requests. Beyond this
/// many, their files are indexed again together.
const MAX_SMALL_PARTS: usize = 16;
const TRIES: usize = 3;

/// Those whose comparison says something about the function, sorted. The index knows only bytes and
/// hex, so there are none if all its keys are written in another way.
pub fn columns(question: &HashQuestion) -> Vec<(HashColumn, &TablePin)> {
    let mut columns = Vec::new();
    if question.uses.ties.iter().any(|tie| !tie.is_respelt) {
        for (pin, names) in question.function.sources.iter().zip(&question.uses.columns) {
            let column = |name: &String| (HashColumn { table: pin.id, name: name.clone() }, pin);
            columns.extend(names.iter().map(column));
        }
    }
    columns.sort_by(|a, b| a.0.cmp(&b.0));
    columns
}

/// Reads only files that no index has yet, and compares only what an `earlier` fact of the same columns
/// leaves open. Nobody else may change these indexes meanwhile.
pub async fn compare_columns(
    desk: &impl Desk,
    columns: &[(HashColumn, &TablePin)],
    earlier: Option<&HashFact>,
) -> Result<HashFact> {
    let mut lost = BTreeSet::new();
    for _ in 0..TRIES {
        let updates = Vec::from_iter(columns.iter().map(|it| update(desk, &it.0, it.1, &lost)));
        let indexes = try_join_all(updates).await?;
        let compared = compare_parts(desk, &indexes, earlier).await?;
        if compared.lost.is_empty() {
            return Ok(HashFact {
                versions: columns.iter().map(|(_, pin)| pin.version).collect(),
                repeats: compared.repeats,
                parts: indexes.iter().map(|parts| parts.iter().map(id).collect()).collect(),
            });
        }
        lost = compared.lost;
    }
    Err(keeps_losing(&lost))
}

/// The part of [`compare_columns`] that one column takes. Nobody else may change its index meanwhile.
pub async fn index_column(desk: &impl Desk, column: &HashColumn, source: &TablePin) -> Result<()> {
    update(desk, column, source, &BTreeSet::new()).await.map(drop)
}

pub fn keeps_losing(lost: &BTreeSet<String>) -> Problem {
    let key = lost.first().map_or("", String::as_str);
    Problem::unavailable(format!("the store has lost or damaged `{key}`, which was just written"))
}

pub fn id(part: &IndexPart) -> PartId {
    PartId(xxh3_64(&Vec::from_iter(part.files.iter().flat_map(|it| it.to_le_bytes()))))
}

pub fn is_small(part: &IndexPart) -> bool {
    part.files.len() < BATCH_FILES / 4 && part.rows < BATCH_ROWS / 4
}

/// Gives the parts that together have all hashes of the pinned version, and no others.
async fn update(
    desk: &impl Desk,
    column: &HashColumn,
    source: &TablePin,
    lost: &BTreeSet<String>,
) -> Result<Vec<IndexPart>> {
    let mut files = stamped(source, desk.files(source).await?);
    let (kept, outdated) = sort_out(desk.index(column).await?, &files, lost);
    let removals = Vec::from_iter(outdated.iter().map(|part| async move {
        desk.remove(column, part).await?;
        desk.delete(&part.segments).await
    }));
    stream::iter(removals).buffer_unordered(INSPECTIONS_AT_ONCE).try_collect::<()>().await?;

    let indexed: HashSet<u64> = kept.iter().flat_map(|part| part.files.clone()).collect();
    files.retain(|(stamp, _)| !indexed.contains(stamp));
    let additions = batches(files, |it| it.1.rows).into_iter().map(|batch| async move {
        let (stamps, files): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let rows = files.iter().map(|file| file.rows).sum();
        let question = IndexColumn { source: source.clone(), column: column.name.clone(), files };
        let segments = desk.ask(question).await?;
        let part = IndexPart { files: stamps, rows, segments, made_of: Vec::new() };
        desk.add(column, &part).await?;
        Ok::<_, Problem>(part)
    });
    let additions = stream::iter(Vec::from_iter(additions)).buffer_unordered(INSPECTIONS_AT_ONCE);
    let added: Vec<_> = additions.try_collect().await?;
    Ok(kept.into_iter().chain(added).collect())
}

/// The files with rows, each with a digest of all that decides what is read from it.
pub fn stamped(source: &TablePin, files: Vec<SourceFile>) -> Vec<(u64, SourceFile)> {
    let shape = serde_json::to_vec(&(&source.columns, &source.block_column));
    let shape = xxh3_64(&shape.expect("columns are plain data"));
    let stamp = |file: SourceFile| {
        let (SourceFile { bucket, key, blocks, .. }, version) = (&file, file.version());
        (xxh3_64_with_seed(format!("{bucket}\0{key}\0{version}\0{blocks}").as_bytes(), shape), file)
    };
    files.into_iter().filter(|file| file.rows > 0).map(stamp).collect()
}

/// The parts to keep, and the others.
fn sort_out(
    parts: Vec<IndexPart>,
    files: &[(u64, SourceFile)],
    lost: &BTreeSet<String>,
) -> (Vec<IndexPart>, Vec<IndexPart>) {
    let present: HashSet<_> = files.iter().map(|(stamp, _)| stamp).collect();
    let is_readable = |it: &Segment| it.layout.is_some() && !lost.contains(&it.key);
    let (mut kept, mut outdated): (Vec<_>, Vec<_>) = parts.into_iter().partition(|part| {
        part.files.iter().all(|stamp| present.contains(stamp))
            && part.segments.iter().all(is_readable)
    });
    let has_new_files = kept.iter().map(|part| part.files.len()).sum::<usize>() < files.len();
    if has_new_files && kept.iter().filter(|part| is_small(part)).count() >= MAX_SMALL_PARTS {
        outdated.extend(kept.extract_if(.., |part| is_small(part)));
    }
    (kept, outdated)
}
