//! Has workers examine an import's new files, and keeps what they find until the import is recorded.
//!
//! The facts of a few batches are an object in the data bucket, named by its content. So a draft and the check after
//! it read each file once between them, also across a takeover or a second try. They are only a cache: a file
//! whose facts are lost is read again.

use std::collections::{BTreeMap, HashMap};

use axum::extract::State;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path as Key;
use rebundle_catalog_core::records::TableKind;
use rebundle_catalog_core::{Records, Result, read};
use rebundle_model::api::drafts::{DraftOptions, DraftRequest};
use rebundle_model::api::tables::Import;
use rebundle_model::inspection::{
    CountsKept, EXAMINED_AT_ONCE, ExamineFiles, FileFacts, FileId, RowFacts, batches,
};
use rebundle_model::inspection_link::Asker;
use rebundle_model::layout::Digest;
use rebundle_model::table::{Listing, NO_BLOCK_COLUMN, SourceFile};
use rebundle_model::{DEFAULT_BLOCK_COLUMN, Problem, TableName};
use rebundle_node::http::{Json, Path};
use rebundle_node::{ApiResult, Caller};
use serde::de::DeserializeOwned;
use tokio::task::block_in_place;
use xxhash_rust::xxh3::xxh3_128;

use super::pages::FOLDER;
use crate::bucket::Bucket;
use crate::{Shared, stored};

/// Batches, and their files. Every later step of the import fetches every object.
const IN_ONE_OBJECT: (usize, u64) = (32, 192);
const GROUPS_AT_ONCE: usize = 1024;
const OBJECTS_AT_ONCE: usize = 32;

/// Examine files ahead of their import
///
/// Workers read each once, with the caller's rights, and a draft or an import that lists it reads it no
/// more. The answer has the facts of those that could be read. Nothing changes.
#[utoipa::path(post, path = "/api/v1/tables/{table}/examined", request_body = DraftRequest,
    params(("table" = String, Path)),
    responses((status = OK, body = [FileFacts]), (status = "default", body = Problem)))]
pub async fn examine(
    State(shared): State<Shared>,
    caller: Caller,
    Path(table): Path<TableName>,
    Json(request): Json<DraftRequest>,
) -> ApiResult<Vec<FileFacts>> {
    caller.require_write(&table)?;
    let _turn = shared.examinations.acquire(&caller.name(), 1).await?;
    let mut ledger = Ledger::default();
    ledger
        .examine(&shared, (&caller, &table), request.unread_files(), (&request.options, None))
        .await?;
    Ok(Json(ledger.into_facts()))
}

/// List the files that the caller has had examined for an import that is yet to be made
#[utoipa::path(get, path = "/api/v1/tables/{table}/examined", params(("table" = String, Path)),
    responses((status = OK, body = [FileFacts]), (status = "default", body = Problem)))]
pub async fn examined(
    State(shared): State<Shared>,
    caller: Caller,
    Path(table): Path<TableName>,
) -> ApiResult<Vec<FileFacts>> {
    caller.require_write(&table)?;
    let _turn = shared.imports.acquire(&caller.name(), 1).await?;
    Ok(Json(Ledger::load(&shared.bucket, (&caller, &table)).await.into_facts()))
}

/// The facts that one user has of files for one table.
#[derive(Default)]
pub struct Ledger {
    /// Each with the place of its object, which also has the facts of its rows.
    files: HashMap<FileId, (FileFacts, Option<usize>)>,
    objects: Vec<Key>,
    counts: CountsKept,
}

fn folder((caller, table): (&Caller, &TableName)) -> String {
    format!("{FOLDER}_examined/{}/{table}/", caller.name())
}

/// Where examinations leave filters, since a new table has no folder yet. Any that stay there expire as pages do.
pub fn staged_filters(table: &TableName) -> String {
    format!("{FOLDER}_filters/{table}/")
}

/// An object has two lines: the facts of its files, and those of their rows.
async fn line<T: DeserializeOwned>(bucket: &Bucket, key: Key, number: usize) -> Option<Vec<T>> {
    let name: Digest = key.filename()?.parse().ok()?;
    let bytes = bucket.store.get(&key).await.ok()?.bytes().await.ok()?;
    block_in_place(|| {
        let line = bytes.splitn(2, |it| *it == b'\n').nth(number)?;
        serde_json::from_slice(line).ok().filter(|_| xxh3_128(&bytes) == name.0)
    })
}

impl Ledger {
    pub async fn load(bucket: &Bucket, owner: (&Caller, &TableName)) -> Self {
        let keys =
            bucket.list(folder(owner)).map_ok(|it| it.location).try_collect::<Vec<_>>().await;
        let mut ledger = Self { objects: keys.unwrap_or_default(), ..Self::default() };
        let read = |(place, key)| future::join(future::ready(place), line(bucket, key, 0));
        let reads = Vec::from_iter(ledger.objects.iter().cloned().enumerate().map(read));
        let mut found = stream::iter(reads).buffer_unordered(OBJECTS_AT_ONCE);
        while let Some((place, facts)) = found.next().await {
            ledger.add(facts.unwrap_or_default(), Some(place));
        }
        ledger
    }

    fn add(&mut self, facts: Vec<FileFacts>, place: Option<usize>) {
        for mut facts in facts {
            self.counts.admit(&mut facts);
            self.files.insert(facts.id.clone(), (facts, place));
        }
    }

    /// Examines those of the `files` that it lacks. They are read as `declared`, or else as a draft with these
    /// `options` would. A lookup has no use for it.
    pub async fn examine(
        &mut self,
        shared: &Shared,
        owner @ (caller, table): (&Caller, &TableName),
        mut files: Vec<SourceFile>,
        (options, declared): (&DraftOptions, Option<&Import>),
    ) -> Result<()> {
        let name = table.clone();
        let find = move |records: &dyn Records| {
            let Some(table) = read::find_table(records, &name)? else {
                return Ok(Default::default());
            };
            let stamps = read::declarations(records, table.id)?.stamps;
            let TableKind::Imported(columns) = table.kind else { return Ok((None, stamps)) };
            Ok((Some((columns, table.block_column)), stamps))
        };
        let (present, stamps) = stored::read(&shared.state, find).await?;
        let previous = declared.map(|it| (it.columns.clone(), it.block_column.clone())).or(present);
        let block_column = options.block_column.as_ref().or(previous.as_ref().map(|it| &it.1));
        let block_column = block_column.map_or(DEFAULT_BLOCK_COLUMN, |it| it).to_owned();
        files.retain(|it| self.of(it).is_none_or(|its| its.block_column != block_column));
        if files.is_empty() || block_column == NO_BLOCK_COLUMN {
            return Ok(());
        }
        let previous = previous.map(|(columns, block_column)| Import {
            columns,
            block_column,
            listing: Listing::default(),
        });
        let (keys, asker) =
            (super::keys_of(caller, shared.node.settings())?, Asker::User(caller.name()));
        // An analyst's keys cannot write.
        let stages_filters = shared.node.settings().catalog.filters && keys.is_none();
        let none = ExamineFiles {
            files: Vec::new(),
            block_column,
            previous,
            options: options.clone(),
            stamps,
            filters: stages_filters.then(|| staged_filters(table)),
        };
        shared.inspector.admit(&asker).await?;
        let ask = |files| {
            shared.inspector.send(
                keys.clone(),
                asker.clone(),
                ExamineFiles { files, ..none.clone() },
            )
        };
        let ask_and_keep = |group: Vec<Vec<SourceFile>>| {
            let asked = future::try_join_all(group.into_iter().map(ask));
            async move {
                let (facts, rows): (Vec<_>, Vec<_>) = asked.await?.into_iter().flatten().unzip();
                let key = keep(&shared.bucket, &folder(owner), &facts, rows).await;
                Result::Ok((facts, key))
            }
        };
        let all = batches(files, EXAMINED_AT_ONCE, |it| it.bytes);
        let groups = batches(all, IN_ONE_OBJECT, |batch| batch.len() as u64);
        let asks = Vec::from_iter(groups.into_iter().map(ask_and_keep));
        let mut answers = stream::iter(asks).buffer_unordered(GROUPS_AT_ONCE);
        while let Some((facts, key)) = answers.try_next().await? {
            self.add(facts, key.is_some().then_some(self.objects.len()));
            self.objects.extend(key);
        }
        Ok(())
    }

    pub fn of(&self, file: &SourceFile) -> Option<&FileFacts> {
        self.entry(file).map(|it| &it.0)
    }

    fn entry(&self, file: &SourceFile) -> Option<&(FileFacts, Option<usize>)> {
        (!self.files.is_empty()).then(|| self.files.get(&file.id())).flatten()
    }

    pub fn of_all(&self, files: &[SourceFile]) -> Vec<FileFacts> {
        files.iter().filter_map(|it| self.of(it)).cloned().collect()
    }

    fn into_facts(self) -> Vec<FileFacts> {
        self.files.into_values().map(|it| it.0).collect()
    }

    /// Whether it should have the facts of a file's rows, as they are read with the columns of this digest.
    pub fn has_rows_of(&self, file: &SourceFile, read_as: u64, block_column: &str) -> bool {
        self.entry(file).is_some_and(|(facts, place)| {
            place.is_some()
                && facts.counts.is_some()
                && (facts.read_as, &*facts.block_column) == (read_as, block_column)
                && facts.chunk_crcs == file.origin.chunk_crcs
        })
    }

    /// Shows `visit` those of the rows of each of these `files`, with its place among them.
    pub async fn visit_rows(
        &self,
        bucket: &Bucket,
        files: &[&SourceFile],
        mut visit: impl FnMut(usize, RowFacts),
    ) {
        let mut wanted = BTreeMap::<usize, HashMap<&FileId, usize>>::new();
        for (at, (facts, place)) in
            files.iter().enumerate().filter_map(|(at, it)| Some((at, self.entry(it)?)))
        {
            place.iter().for_each(|it| _ = wanted.entry(*it).or_default().insert(&facts.id, at));
        }
        let read = |(place, its): (usize, _)| {
            future::join(
                line::<(FileId, RowFacts)>(bucket, self.objects[place].clone(), 1),
                future::ready(its),
            )
        };
        let reads = Vec::from_iter(wanted.into_iter().map(read));
        let mut found = stream::iter(reads).buffer_unordered(OBJECTS_AT_ONCE);
        while let Some((rows, its)) = found.next().await {
            for (id, rows) in rows.into_iter().flatten() {
                if let Some(at) = its.get(&id) {
                    visit(*at, rows);
                }
            }
        }
    }

    pub async fn delete(self, bucket: &Bucket) {
        let _expire_instead = bucket.delete(self.objects).await;
    }
}

/// None if the store does not take them.
async fn keep(
    bucket: &Bucket,
    folder: &str,
    facts: &[FileFacts],
    rows: Vec<RowFacts>,
) -> Option<Key> {
    facts.first()?;
    let object = block_in_place(|| {
        let rows = Vec::from_iter(facts.iter().map(|it| &it.id).zip(rows));
        [serde_json::to_vec(facts), serde_json::to_vec(&rows)]
            .map(|it| it.expect("they were JSON"))
            .join(&b'\n')
    });
    let key = Key::from(format!("{folder}{}", Digest(xxh3_128(&object))));
    bucket.store.put(&key, object.into()).await.ok().map(|_| key)
}
