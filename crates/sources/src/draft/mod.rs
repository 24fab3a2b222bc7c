//! Reads files, and drafts the import that would register them: their columns, rows and blocks.
//!
//! The command does this for local files, and a worker for those that are in the store.

mod append;
mod decimals;
mod inspect;
mod meanings;
mod pruned;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore};
use rebundle_columnar::Input;
use rebundle_model::api::drafts::{Draft, DraftOptions, DraftRequest, StoredFile};
use rebundle_model::api::tables::Import;
use rebundle_model::census::Vouching;
use rebundle_model::inspection::FileFacts;
use rebundle_model::table::{Listing, NO_BLOCK_COLUMN, Projection, SourceFile};
use rebundle_model::{BlockRange, BlockSet, Coverage, DEFAULT_BLOCK_COLUMN, Problem, list_ranges};

pub use self::inspect::inspect;
pub(crate) use self::meanings::columns;
pub use self::meanings::{forget_unshown_types, read_texts};
use crate::checksums::Recorded;
use crate::steps::{Progress, for_each_file};
use crate::stores::{Buckets, inputs};
use crate::vouching::{self, Witness};
use crate::{File, Survey, Version, columns, datasets, known, lookups, names, shards};

#[derive(Clone)]
pub struct Found {
    /// As the user would write it.
    pub name: String,
    /// None for a local file.
    pub bucket: Option<String>,
    pub store: Arc<dyn ObjectStore>,
    pub meta: ObjectMeta,
    /// For a file of an Iceberg or Delta snapshot.
    pub projection: Option<Box<Projection>>,
    /// For one that was converted from a CSV.
    pub csv_digest: Option<Box<str>>,
}

impl Found {
    pub fn stored(&self) -> StoredFile {
        let Self { meta, projection, .. } = self;
        let (key, etag) = (meta.location.to_string(), meta.e_tag.clone().unwrap_or_default());
        StoredFile { key, bytes: meta.size, etag, projection: projection.clone() }
    }

    /// With no rows or blocks, since those are not known yet.
    pub fn input(&self) -> Input {
        let mut file = self.stored().unread(self.bucket.as_deref().unwrap_or_default());
        file.origin.csv_digest.clone_from(&self.csv_digest);
        Input { store: self.store.clone(), file }
    }
}

/// Whoever can have workers examine a draft's new files.
#[expect(async_fn_in_trait, reason = "every caller knows the type, and so whether it is `Send`")]
pub trait Examiner {
    /// The draft reads any of them that gets no facts.
    async fn examine(self, found: &[Found], block_column: &str) -> anyhow::Result<Vec<FileFacts>>;
}

impl Examiner for Vec<FileFacts> {
    async fn examine(self, _: &[Found], _: &str) -> anyhow::Result<Self> {
        Ok(self)
    }
}

pub async fn in_place(
    access: &dyn Buckets,
    DraftRequest { bucket, files, options }: DraftRequest,
    previous: Option<Import>,
    facts: Vec<FileFacts>,
) -> anyhow::Result<Draft> {
    if files.is_empty() {
        return Err(Problem::invalid("the request lists no file").into());
    }
    let store = access.open(&bucket)?;
    let found = files.into_iter().map(|StoredFile { key, bytes, etag, projection }| {
        let location = Path::parse(&key).map_err(|error| Problem::invalid(error.to_string()))?;
        let (e_tag, last_modified) = (Some(etag), Default::default());
        let meta = ObjectMeta { location, size: bytes, e_tag, last_modified, version: None };
        let name = format!("s3://{bucket}/{key}");
        Ok(Found {
            name,
            bucket: Some(bucket.clone()),
            store: store.clone(),
            meta,
            projection,
            csv_digest: None,
        })
    });
    let found = found.collect::<Result<_, Problem>>()?;
    let (draft, files) = begin(access, (found, facts), previous, &options, &()).await?;
    Ok(finish(draft, files.into_iter().map(|file| file.input.file).collect()))
}

/// A draft that lists no file yet, and the files for it. Local ones have passed every check.
pub async fn begin(
    access: &dyn Buckets,
    (mut found, examiner): (Vec<Found>, impl Examiner),
    previous: Option<Import>,
    options: &DraftOptions,
    progress: &dyn Progress,
) -> anyhow::Result<(Draft, Vec<File>)> {
    let flags = options.flags;
    let appended = previous.as_ref().filter(|_| flags.append);
    let block_column = (options.block_column.clone())
        .or_else(|| previous.as_ref().map(|previous| previous.block_column.clone()))
        .unwrap_or_else(|| DEFAULT_BLOCK_COLUMN.into());
    let is_lookup = block_column == NO_BLOCK_COLUMN;
    lookups::refuse_other_kind(is_lookup, previous.as_ref())?;
    if is_lookup && !options.blocks.is_empty() {
        return Err(Problem::invalid("a lookup has no blocks").hint("leave out `--blocks`").into());
    }

    let listed = inputs(access, appended.iter().flat_map(|it| it.listing.files.clone()))?;
    let given = found.len();
    let (mut kept, mut again, survey) = (Vec::new(), Vec::new(), Survey::default());
    if appended.is_some() {
        append::Sorted { new: found, kept, again } =
            append::only_new(found, listed, &survey, progress).await?;
        if is_lookup {
            append::refuse_known_lookup((&found, &again, &kept), flags.allow_duplicates)?;
        }
    }
    let kept = kept.into_iter().map(File::kept).collect_vec();
    let recorded = Recorded::of(previous.as_ref());
    let facts =
        if is_lookup { Vec::new() } else { examiner.examine(&found, &block_column).await? };
    let examined =
        known::among(facts, &found.iter().map(Found::input).collect_vec(), &block_column).await;
    let found = found.into_iter().zip(examined).collect();
    let inspect = |(found, examined): (Found, Option<known::Examined>)| {
        let (bucket, etag) = (found.bucket.as_deref(), found.meta.e_tag.as_deref());
        let key = found.meta.location.as_ref();
        let recorded = bucket.zip(etag).and_then(|(bucket, etag)| recorded.find(bucket, key, etag));
        let recorded = recorded.cloned();
        let examined = examined.filter(|_| recorded.is_none());
        inspect::inspect_unless(examined, found, recorded, block_column.clone(), survey.clone())
    };
    let files = for_each_file("inspecting", found, progress, inspect).await?;
    let (mut files, empty): (Vec<_>, Vec<_>) =
        files.into_iter().partition(|it| it.input.file.rows > 0);
    if !is_lookup {
        crate::mark_counted(&mut files, &empty).await?;
    }

    if let Some(from) = previous.as_ref().and_then(|it| it.listing.keep_from) {
        let known = appended.map_or(&[][..], |it| &it.columns);
        pruned::refuse_new_chain((&files, &kept), (known, &block_column), from).await?;
        if flags.append && files.len() == given {
            pruned::refuse_if_all(&files, from)?;
        }
    }

    // An empty file's columns count only if there is no other, since it gives them no values.
    let telling = if files.is_empty() && appended.is_none() { &empty } else { &files };
    let mut columns =
        meanings::columns((&telling.iter().collect_vec(), &kept), previous.as_ref(), options)
            .await?;
    if let Some(earlier) = appended.filter(|_| is_lookup) {
        decimals::narrow(&mut columns, &earlier.columns, (&files, &kept)).await?;
    }
    let (datasets, mut unplaced) = (datasets(files.iter().chain(&kept)), Vec::new());
    // A sparse source's longer export may have the same bytes, under a name that vouches for more.
    let later_names: HashMap<_, _> = again.iter().map(|(it, key)| (key, &*it.name)).collect();
    let witnesses = kept.iter().map(|it| match later_names.get(&it.input.file.key) {
        Some(name) if append::renamed(name, &it.input).is_some() => {
            Witness { name, is_new: true, ..Witness::of(it) }
        }
        Some(_) | None => Witness::of(it),
    });
    let mut witnesses = witnesses.chain(files.iter().map(Witness::of)).collect_vec();
    for file in empty.iter().filter(|_| !is_lookup) {
        match names::parse(&file.name).filter(|_| file.is_like(&datasets, &columns)) {
            Some(named) => {
                survey.add_empty(named);
                witnesses.push(Witness::of(file));
            }
            None => unplaced.push(file.name.clone()),
        }
    }
    let before = appended.map(|it| it.listing.coverage()).unwrap_or_default();
    let coverage = match &options.blocks[..] {
        [] if is_lookup => Coverage::default(),
        [] => survey.coverage((&kept, &before), &columns, &block_column).await?,
        blocks => before.union(&declared(blocks, &before, &files)?),
    };
    let whole = options.blocks.iter().copied().collect();
    let vouching = (!is_lookup)
        .then(|| vouching::of(witnesses).union(&Vouching { whole, ..Vouching::default() }));
    if let Some(first) = unplaced.first().filter(|_| coverage.blocks.is_empty()) {
        let problem =
            Problem::invalid(format!("{first} has no rows, and names no blocks of this dataset"));
        return Err(problem.hint("name an empty file like `logs__1000_to_1999.parquet`, and choose one dataset with `--only`").into());
    }
    let is_everywhere = |name: &String| {
        appended.is_none_or(|it| columns::find(&it.columns, name).is_some())
            && files.iter().all(|file| file.contents().any(|(field, _)| field.name() == name))
    };
    let names = columns.iter().map(|column| column.name.clone());
    let partial_columns = names.filter(|name| !is_everywhere(name)).collect();
    let version = Version {
        access,
        files: &[],
        columns: &columns,
        block_column: &block_column,
        coverage: &coverage,
    };
    // A worker checks files that are in the store already just as well.
    if files.iter().any(is_local) {
        let files = &[&kept[..], &files].concat();
        Version { files, ..version }.check(previous.as_ref(), flags, progress).await?;
    }
    if !(again.is_empty() || is_lookup || flags.allow_missing_shards) {
        let (again, copies): (Vec<_>, HashSet<_>) = again.into_iter().unzip();
        let inspect =
            |found| inspect::inspect(found, None, block_column.clone(), Survey::default());
        let mut all = for_each_file("inspecting", again, progress, inspect).await?;
        all.extend_from_slice(&files);
        crate::mark_counted(&mut all, &empty).await?;
        all.extend(kept.into_iter().filter(|it| !copies.contains(&it.input.file.key)));
        shards::refuse(&Version { files: &all, ..version }, flags.allow_duplicates).await?;
    }
    // The catalog has these already, and terabytes' worth would not fit one request.
    for SourceFile { bucket, key, etag, origin, .. } in
        files.iter_mut().map(|it| &mut it.input.file)
    {
        if recorded.find(bucket, key, etag).is_some() {
            origin.chunk_crcs.clear();
        }
    }
    let mut coverage = coverage;
    if let Some(from) = previous.as_ref().and_then(|it| it.listing.keep_from) {
        files.retain(|it| it.input.file.blocks.end > from);
        let listed = appended.iter().flat_map(|it| &it.listing.files);
        let left = files.iter().map(|it| &it.input.file).chain(listed);
        coverage = coverage.pruned(from, left.map(|it| it.blocks));
    }
    let bundles_dropped = previous.map_or(0, |previous| dropped(&previous.listing, &coverage));
    let listing = Listing { vouching, ..Listing::new(&coverage, Vec::new()) };
    let import = Import { columns, block_column, listing };
    Ok((Draft { import, partial_columns, bundles_dropped, unplaced }, files))
}

/// Lists the files, once they are in the store.
pub fn finish(mut draft: Draft, files: Vec<SourceFile>) -> Draft {
    let listing = &mut draft.import.listing;
    listing.files = Listing::new(&listing.coverage(), in_order(files)).files;
    draft
}

pub fn is_local(file: &File) -> bool {
    file.input.file.bucket.is_empty()
}

/// What `--blocks` says. A run would pass over any rows beyond them.
fn declared(blocks: &[BlockRange], before: &Coverage, files: &[File]) -> Result<Coverage, Problem> {
    let blocks: BlockSet = blocks.iter().copied().collect();
    let covered = blocks.union(&before.blocks);
    for File { name, input, .. } in files {
        let rows = input.file.blocks;
        let ends = [rows.start, rows.end - 1].map(|start| BlockRange { start, end: start + 1 });
        if !ends.into_iter().all(|end| covered.overlaps(end)) {
            let shown = list_ranges(blocks.ranges());
            let message = format!("{name} has rows of blocks {rows}, beyond `--blocks` {shown}");
            return Err(Problem::invalid(message)
                .hint("name all the blocks that the files hold, or choose files with `--only`"));
        }
    }
    Ok(Coverage::exactly(blocks))
}

/// By name, with `part-9` before `part-10`. Of a local path, only the last two parts and its partitions are kept.
fn in_order(mut files: Vec<SourceFile>) -> Vec<SourceFile> {
    files.sort_by_cached_key(|file| {
        let name = file.origin.name.as_ref().unwrap_or(&file.key).as_bytes();
        let runs = name.chunk_by(|a, b| a.is_ascii_digit() && b.is_ascii_digit());
        let padded = runs.flat_map(|run| {
            let width = if run[0].is_ascii_digit() { 20_usize } else { 0 };
            std::iter::repeat_n(b'0', width.saturating_sub(run.len())).chain(run.iter().copied())
        });
        (padded.collect_vec(), name.to_vec(), file.key.clone())
    });
    let paths = files.iter().filter_map(|it| it.origin.name.as_deref()).tuple_windows();
    let shared =
        |(a, b): (&str, &str)| a.split('/').zip(b.split('/')).take_while(|it| it.0 == it.1).count();
    let root = paths.map(shared).min().unwrap_or(usize::MAX);
    for origin in files.iter_mut().map(|file| &mut file.origin) {
        let Some(name) = &mut origin.name else { continue };
        origin.chain = columns::chain_in(name).map(Into::into);
        let folder = name.rmatch_indices('/').nth(1).map_or(0, |(slash, _)| slash + 1);
        let above = name[..folder].split_terminator('/').collect_vec();
        let first =
            above.iter().take(root).rposition(|it| !it.contains('=')).map_or(0, |it| it + 1);
        origin.partitions = (first < above.len()).then(|| above[first..].join("/"));
        name.drain(..folder);
    }
    files
}

fn dropped(previous: &Listing, next: &Coverage) -> u64 {
    BlockSet::from(&previous.covered).difference(&next.blocks.widened()).bundles().len()
}
