//! Registers Parquet files, a table's snapshot or a lookup's CSV files as a source's next version.
//!
//! Every file is inspected, and the set as a whole, before the one request that changes the table.
//! So a bad file leaves the source as it was.

mod ahead;
mod copy;
mod csv;
mod cut;
mod destination;
mod find;
mod follow;
mod lakes;
mod listing;
mod overlap;
mod snapshot;
mod upload;
mod wanted;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use itertools::Itertools;
use rebundle_model::api::drafts::{Draft, DraftOptions, DraftRequest};
use rebundle_model::api::tables::{Import, ImportFlags, TableSummary, Tip};
use rebundle_model::layout::UploadKey;
use rebundle_model::schema::{ColumnKind, CsvType};
use rebundle_model::table::{NO_BLOCK_COLUMN, SourceFile};
use rebundle_model::{BlockRange, BlockSet, Problem, ProblemKind, TableName, size};
use rebundle_sources::checksums::Recorded;
use rebundle_sources::draft::{self, Found};
use rebundle_sources::kept_rows::refuse_short_export;
use rebundle_sources::names::reaches;
use rebundle_sources::stores::footer;
use rebundle_sources::tip::is_beyond;
use serde::Serialize;

use self::ahead::Ahead;
pub use self::csv::Seed;
use self::cut::Cut;
pub use self::destination::{Destination, Place};
pub use self::follow::{Follower, Look};
use self::overlap::Source;
use crate::steps::{Progress, concurrently};

/// A worker's draft repeats each file's projection in one request and one answer. With more, the
/// command makes the draft itself.
const MAX_PROJECTION_BYTES: usize = 16 << 20;

/// With more, the cost is in the files anyway.
const MAX_FILES_AT_TIP: usize = 1000;

/// Where the files are, and the [`DraftOptions`].
#[derive(Clone, Default)]
pub struct ImportOptions {
    /// A file, a folder, or `s3://bucket/prefix` on the cluster's store.
    pub location: String,
    /// Only files whose name or relative path matches this pattern.
    pub only: Option<String>,
    /// What the columns of a lookup's CSV files hold, by their names.
    pub types: BTreeMap<String, CsvType>,
    /// The binary columns of a lookup that hold 256-bit numbers.
    pub words: BTreeMap<String, ColumnKind>,
    /// That of a Delta table's partition times, where its files name none.
    pub partition_zone: Option<String>,
    pub draft: DraftOptions,
    pub choice: Option<Choice>,
}

/// The files that a follower has chosen among those that are there.
#[derive(Clone)]
pub struct Choice {
    /// As they were when it read them. The import fails if one has changed since.
    files: Vec<Found>,
    /// The tables' revision, from before it looked at the source.
    revision: u64,
}

/// The table, and what its [`Draft`] said.
#[derive(Debug, Serialize)]
pub struct Imported {
    #[serde(flatten)]
    pub table: TableSummary,
    /// Between the first and the last covered block.
    pub gaps: BlockSet,
    /// What the covered bundles lack.
    pub holes: BlockSet,
    /// What the source has of those bundles.
    pub partial: BlockSet,
    pub partial_columns: Vec<String>,
    pub bundles_dropped: u64,
    pub unplaced: Vec<String>,
    /// The files that an append left out, since rows of theirs had been retracted.
    pub passed_over: Vec<String>,
    /// The blocks that `--from-block` took, whether or not other rows came in their place.
    pub retracted: BlockSet,
    pub retracted_rows: u64,
}

impl ImportOptions {
    /// The command that imports this `table` so, for a hint to add to.
    fn command(&self, table: &TableName) -> String {
        let Self { location, only, draft, .. } = self;
        let DraftOptions { block_column, blocks, little_endian, raw_bytes, flags, .. } = draft;
        let is_lookup = block_column.as_deref() == Some(NO_BLOCK_COLUMN);
        let switches = [
            ("--lookup", is_lookup),
            ("--append", flags.append),
            ("--replace", flags.replace),
            ("--allow-duplicates", flags.allow_duplicates),
            ("--allow-missing-columns", flags.allow_missing_columns),
            ("--allow-missing-shards", flags.allow_missing_shards),
            ("--allow-other-chain", flags.allow_other_chain),
        ];
        let values = [
            ("--only", Vec::from_iter(only.clone())),
            ("--block-column", Vec::from_iter(block_column.clone().filter(|_| !is_lookup))),
            ("--blocks", blocks.iter().map(ToString::to_string).collect()),
            ("--little-endian", little_endian.clone()),
            ("--raw-bytes", raw_bytes.clone()),
        ];
        let switches = switches.iter().filter(|it| it.1).map(|it| format!(" {}", it.0));
        let values = values
            .iter()
            .flat_map(|(flag, all)| all.iter().map(move |it| format!(" {flag} {}", quoted(it))));
        format!("rebundle import {table} {}{}", quoted(location), switches.chain(values).join(""))
    }
}

/// For a shell.
fn quoted(text: &str) -> String {
    shlex::try_quote(text).map_or_else(|_| text.into(), String::from)
}

pub async fn import(
    cluster: &impl Destination,
    table: &TableName,
    options: &ImportOptions,
    progress: &dyn Progress,
) -> anyhow::Result<Imported> {
    let ImportFlags { append, from_block, .. } = options.draft.flags;
    let mut seen = None;
    if (append || from_block.is_some())
        && let Some((revision, Tip { import, from })) = cluster.tip(table).await?
    {
        let source = Present { revision, version: Some(import), tip_from: Some(from) };
        let outcome = add_to(cluster, (table, source), options, progress).await;
        // Only the whole source can refuse.
        if !problem_of(&outcome)
            .is_some_and(|it| matches!(it.kind, ProblemKind::Invalid | ProblemKind::Conflict))
        {
            return outcome;
        }
        seen = Some(revision);
    }
    let (revision, version) = cluster.current(table).await?;
    let source = Present { revision: seen.unwrap_or(revision), version, tip_from: None };
    add_to(cluster, (table, source), options, progress).await
}

/// What an import knows of its source.
#[derive(Clone)]
struct Present {
    /// That of the tables, from before the files were found.
    revision: u64,
    version: Option<Import>,
    /// The version has only the files that matter from this block on.
    tip_from: Option<u64>,
}

async fn add_to(
    cluster: &impl Destination,
    source: (&TableName, Present),
    options: &ImportOptions,
    progress: &dyn Progress,
) -> anyhow::Result<Imported> {
    let ImportFlags { append, from_block, .. } = options.draft.flags;
    let mut cut = None;
    let mut outcome = attempt(cluster, source.clone(), options, (&mut cut, None), progress).await;
    // Only an append that is refused pays for reading its overlap.
    if let Some(refused) = refusal_of_copies(&outcome).filter(|_| append && from_block.is_none()) {
        outcome = attempt(cluster, source, options, (&mut cut, Some(&refused)), progress).await;
    }
    match refusal_of_copies(&outcome).zip(cut) {
        Some((refused, cut)) => Err(cut.explain(refused, from_block.is_some()).into()),
        None => outcome,
    }
}

fn problem_of(outcome: &anyhow::Result<Imported>) -> Option<&Problem> {
    let error = outcome.as_ref().err()?;
    match error.downcast_ref() {
        Some(rebundle_client::Error::Refused(problem)) => Some(problem),
        _ => error.downcast_ref(),
    }
}

/// One that `--allow-duplicates` would lift.
fn refusal_of_copies(outcome: &anyhow::Result<Imported>) -> Option<Problem> {
    let problem = problem_of(outcome)?;
    problem.hint.as_ref()?.contains("--allow-duplicates").then(|| problem.clone())
}

fn before_the_tip() -> anyhow::Error {
    Problem::conflict("the files reach back before the source's tip").into()
}

/// By their statistics, so that nothing is read or uploaded in vain.
async fn refuse_before(from: u64, found: &[Found], block_column: &str) -> anyhow::Result<()> {
    let look = |found: Found| {
        let block_column = block_column.to_owned();
        async move {
            let footer = footer(&found.input()).await?;
            let is_later = footer.block_bounds(&block_column).is_some_and(|it| it.start >= from);
            (is_later || footer.rows() == 0).then_some(()).ok_or_else(before_the_tip)
        }
    };
    match found.len() {
        ..=MAX_FILES_AT_TIP => concurrently(found.to_vec(), || (), look).await.map(drop),
        _ => Err(before_the_tip()),
    }
}

/// Leaves the `cut` that it makes. An append that was `refused` for its copies drops its leading blocks.
async fn attempt(
    cluster: &impl Destination,
    (table, Present { revision, version: mut previous, tip_from }): (&TableName, Present),
    options: &ImportOptions,
    (cut, refused): (&mut Option<Cut>, Option<&Problem>),
    progress: &dyn Progress,
) -> anyhow::Result<Imported> {
    let revision = options.choice.as_ref().map_or(revision, |it| it.revision);
    let tip = tip_from.and_then(|from| Some((from, previous.clone()?)));
    let keys = previous.iter().flat_map(|it| &it.listing.files).map(|it| &it.key);
    let listed = &keys.filter(|it| UploadKey::parse(it).is_some()).cloned().collect();
    let place = Place { table, revision, listed };
    let earlier = previous.as_ref().map(|it| &it.block_column);
    let block_column = options.draft.block_column.as_ref().or(earlier);
    let is_lookup = block_column.is_some_and(|it| it == NO_BLOCK_COLUMN);
    if let Some(refused) = refused.filter(|_| is_lookup || previous.is_none()) {
        return Err(refused.clone().into());
    }
    let snapshot = snapshot::find(cluster.buckets(), (table, options), is_lookup, progress).await?;
    let (is_snapshot, given) = (snapshot.is_some(), options);
    if !given.types.is_empty() && (is_snapshot || !is_lookup) {
        let problem = Problem::invalid("`--types` is for the CSV files of a lookup");
        return Err(problem.hint("pass `--lookup` too, or leave it out").into());
    }
    let (mut found, mut options, _copies) = match snapshot {
        Some((found, options, copies)) => (found, options, Some(copies)),
        None => (
            find::find(cluster.buckets(), table, options, is_lookup).await?,
            options.draft.clone(),
            None,
        ),
    };
    if let Some((from, tip)) = &tip {
        if options.flags.from_block.is_some_and(|it| it < *from) {
            return Err(before_the_tip());
        }
        refuse_before(*from, &found, &tip.block_column).await?;
    }
    let converted = (is_lookup && !is_snapshot).then(tempfile::tempdir).transpose()?;
    let mut chosen = csv::Choices::new();
    if let Some(folder) = converted.as_ref().map(|it| it.path()) {
        chosen =
            csv::convert(&mut found, cluster.buckets(), (table, given), previous.as_mut(), folder)
                .await?;
    }
    // A snapshot records which files and columns its table has, so nothing is guessed from names.
    options.flags.allow_missing_shards |= is_snapshot;
    options.flags.allow_missing_columns |= is_snapshot;
    let mut flags = options.flags;
    let (access, mut copies, mut passed_over) = (cluster.buckets(), Vec::new(), Vec::new());
    let (mut left_out, mut retracted, mut retracted_rows) = (Vec::new(), BlockSet::default(), 0);
    if let Some(from) = flags.from_block {
        let previous = Import::to_retract(previous.as_mut(), table)?;
        let source = Source {
            name: table,
            access,
            version: previous,
            stamps: &cluster.stamps(table).await?,
        };
        let is_unverified = previous.listing.files.iter().any(|it| it.origin.is_unverified);
        let needs_proof = is_unverified && !cluster.is_intact(table).await?;
        let cut =
            cut.insert(Cut::at(from, source, found, needs_proof, given.choice.is_some()).await?);
        (found, passed_over) = (take(&mut cut.found), take(&mut cut.passed_over));
        copies = cluster.place(place, take(&mut cut.copies), progress).await?;
        let later = BlockRange { start: from, end: u64::MAX };
        retracted = previous.listing.coverage().trimmed().intersection(&later.into());
        let gone = previous.listing.retract(from, |it| reaches(it, from), copies.clone());
        let [had, kept] = [&gone, &copies].map(|it| it.iter().map(|it| it.rows).sum::<u64>());
        retracted_rows = had.saturating_sub(kept);
        options.blocks.iter_mut().for_each(|it| it.start = it.start.max(from));
        (options.flags.append, options.flags.replace) = (true, false);
    } else if let Some(version @ Import { listing, block_column, .. }) =
        previous.as_ref().filter(|_| flags.append)
    {
        // One that the source has again is like any other: a damaged copy of it is mended.
        let listed = BTreeSet::from_iter(listing.files.iter().filter_map(SourceFile::mark));
        let taken = listing.files.iter().filter_map(|it| it.origin.cut_from.as_deref());
        let taken = BTreeSet::from_iter(taken);
        let marks =
            listing.passed_over.iter().chain(taken.clone()).filter(|it| !listed.contains(it));
        let mut originals = found.clone();
        let (others, mut passed) =
            cut::without(found, marks.copied().collect(), block_column).await?;
        originals.retain(|it| passed.iter().any(|(name, _)| *name == it.name));
        passed.retain(|(_, mark)| !taken.contains(mark));
        (found, (left_out, passed_over)) = (others, passed.into_iter().unzip());
        let mut again = Cut::again(access, version, originals.clone()).await?;
        if let Some(refused) = refused {
            let source =
                Source { name: table, access, version, stamps: &cluster.stamps(table).await? };
            again.drop_leading_blocks(source, (&mut found, originals), (refused, flags)).await?;
        }
        if refused.is_some() || !again.found.is_empty() {
            found.append(&mut again.found);
            *cut = Some(again);
        }
    }

    let draft = if let Ok(Some(bucket)) = found.iter().map(|it| it.bucket.clone()).all_equal_value()
        && cut.is_none()
        && found.iter().map(|it| size::bytes(&it.projection)).sum::<usize>() <= MAX_PROJECTION_BYTES
    {
        let request =
            DraftRequest { bucket, files: found.iter().map(Found::stored).collect(), options };
        if !is_lookup {
            let (recorded, mut new) = (Recorded::of(previous.as_ref()), request.clone());
            new.files.retain(|it| recorded.find(&request.bucket, &it.key, &it.etag).is_none());
            cluster.examine(table, new, progress).await?;
        }
        cluster.draft(table, request).await?
    } else {
        let ahead = Ahead::new(cluster, place, &options, progress);
        let is_replaced = !(options.flags.append || flags.replace || is_lookup || is_snapshot);
        let replaced = previous.as_ref().filter(|_| is_replaced).cloned();
        let (draft, files) =
            draft::begin(cluster.buckets(), (found, &ahead), previous, &options, progress).await?;
        if let Some(old) = replaced.filter(|_| files.iter().any(draft::is_local)) {
            let new = draft::finish(
                draft.clone(),
                files.iter().map(|it| it.input.file.clone()).collect(),
            );
            let source = (table, cluster.stamps(table).await?);
            refuse_short_export(access, source, [&old, &new.import], &files).await?;
        }
        // Only then has the draft made the checks.
        if files.iter().any(draft::is_local) {
            // A worker cannot see which of the folder's files are empty, or were left out.
            flags.allow_missing_shards = true;
            // Nor can it see their manifests and partitions, which show what is one export.
            flags.allow_duplicates |= !is_snapshot;
        }
        draft::finish(draft, ahead.place(files).await?)
    };

    let Draft { mut import, partial_columns, bundles_dropped, unplaced } = draft;
    if tip.is_some_and(|(from, tip)| !is_beyond(&import, &tip, from, flags.from_block)) {
        return Err(before_the_tip());
    }
    cut.iter().for_each(|it| it.note_originals(&mut import.listing.files));
    for column in &mut import.columns {
        column.csv_type = chosen.get(&column.name).copied().or(column.csv_type);
        column.kind = given.words.get(&column.name).copied().or(column.kind);
    }
    import.listing.files.extend(copies);
    import.listing.passed_over = passed_over;
    let table = cluster.record(table, &import, flags, revision).await?;
    let coverage = import.listing.coverage();
    let (gaps, holes, partial) =
        (coverage.trimmed().gaps(), coverage.missing(), coverage.partial());
    Ok(Imported {
        table,
        gaps,
        holes,
        partial,
        partial_columns,
        bundles_dropped,
        unplaced,
        passed_over: left_out,
        retracted,
        retracted_rows,
    })
}
