//! One table's `metadata/` folder, laid out as a file-system Iceberg table is.
//!
//! Each generation is one `v<N>.metadata.json`, created only if absent, so two catalog processes
//! never fork the history. `version-hint.text` names the newest and never goes back. Manifests and
//! lists are written once, under names that start with the generation that brought them and end with
//! their checksum. A document holds its own.
//!
//! The hint moves only to a generation that the store has acknowledged, so no other is served. It is
//! the one thing that is overwritten, and a listing rebuilds it if that destroys it.
//!
//! A generation reuses files only from the one before it. So a file that one generation lacks is
//! needed by no later one, which is all that [`Folder::tidy`] has to know.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{Manifest, ManifestFile};
use object_store::path::Path;
use object_store::{Error, GetOptions, ObjectMeta, ObjectStore, PutMode, UpdateVersion};
use rebundle_catalog_core::Result;
use rebundle_model::layout::VERSION_HINT as HINT;
use rebundle_model::{TableId, UnixMillis, layout};
use rebundle_s3::{Creation, Racer};
use uuid::Uuid;

use crate::document::{Document, Snapshot, checksum};
use crate::{failed, manifests};

/// For a write whose reply is lost, or that loses a race.
const TRIES: usize = 8;
const LISTS_READ_AT_ONCE: usize = 16;

/// Counts a table's `metadata.json` files, from 1.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Generation(u64);

impl Generation {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    fn document_name(self) -> String {
        format!("v{}.metadata.json", self.0)
    }

    pub fn of_document(name: &str) -> Option<Self> {
        name.strip_prefix('v')?.strip_suffix(".metadata.json")?.parse().ok().map(Self)
    }

    fn of_avro(name: &str) -> Option<Self> {
        name.strip_suffix(".avro")?.split_once('-')?.0.parse().ok().map(Self)
    }
}

/// A stored `metadata.json`.
pub struct Stored {
    pub url: String,
    pub generation: Generation,
    pub document: Document,
}

/// What the next generation builds on.
pub struct Newest {
    pub generation: Generation,
    /// None if it is missing or damaged.
    pub stored: Option<Stored>,
    /// Whether the hint names it. If not, its writer may have died before it was stored whole.
    pub is_published: bool,
    /// The condition for replacing the hint, as it was then.
    pub replaces_hint: PutMode,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Integrity {
    Whole,
    /// Every file can be read, but some have no checksum.
    Unknown,
    Damaged,
}

#[derive(Clone)]
pub struct Folder {
    store: Arc<dyn ObjectStore>,
    racer: Arc<Racer>,
    /// `s3://<bucket>/`
    pub bucket_url: String,
    table: TableId,
}

impl Folder {
    pub fn new(
        store: Arc<dyn ObjectStore>,
        racer: Arc<Racer>,
        bucket: &str,
        table: TableId,
    ) -> Self {
        Self { store, racer, bucket_url: format!("s3://{bucket}/"), table }
    }

    pub fn table_location(&self) -> String {
        format!("{}{}", self.bucket_url, layout::table(self.table))
    }

    /// Stores a file under a name that none has had, and returns its URL. A late one is raced under
    /// another name. `what` is for people who look at the folder.
    pub async fn put_avro(
        &self,
        generation: Generation,
        what: &str,
        body: Bytes,
    ) -> Result<String> {
        let sum = checksum(&body);
        let name = |_| format!("{}-{what}-{}_{sum}.avro", generation.0, Uuid::new_v4().simple());
        let paths = (0..).map(|n: u32| self.path(&name(n)));
        let stored = self.racer.create(&*self.store, paths, body.into()).await;
        Ok(format!("{}{}", self.bucket_url, stored.map_err(failed)?.0))
    }

    /// That generation, if it is whole, the newest, and named by the hint.
    pub async fn published(&self, expected: Generation) -> Option<Stored> {
        let next = self.path(&expected.next().document_name());
        let next = self.store.get_opts(&next, GetOptions::new().with_head(true));
        match tokio::join!(next, self.hint(), self.document(expected)) {
            (Err(Error::NotFound { .. }), Ok(hinted), stored) if hinted == Some(expected) => {
                stored.ok()?
            }
            _ => None,
        }
    }

    pub async fn last_generation(&self) -> Result<Generation> {
        Ok(self.list().await?.0)
    }

    /// It takes one trip if the folder is empty, or if the newest is the `expected` one.
    pub async fn newest(&self, expected: Option<Generation>) -> Result<Newest> {
        let read = async |generation| tokio::join!(self.hint(), self.document(generation));
        let (listing, (hinted, document)) = match expected {
            Some(expected) => tokio::join!(self.list(), read(expected)),
            None => match self.list().await? {
                empty @ (Generation(0), PutMode::Create) => (Ok(empty), (Ok(None), Ok(None))),
                (listed, mode) => (Ok((listed, mode)), read(listed).await),
            },
        };
        let ((listed, replaces_hint), hinted) =
            (listing?, hinted.map(Option::unwrap_or_default).ok());
        let generation = listed.max(hinted.unwrap_or_default());
        let is_published = hinted == Some(generation);
        let is_read = generation == expected.unwrap_or(listed);
        let document = if is_read { document } else { self.document(generation).await };
        let stored = match document {
            Err(_) if !is_published => None,
            stored => stored?,
        };
        Ok(Newest { generation, stored, is_published, replaces_hint })
    }

    /// None if another process has written this generation first, or a later one since.
    pub async fn append(
        &self,
        mut next: Generation,
        mut document: Document,
        replaces_hint: PutMode,
    ) -> Result<Option<Stored>> {
        let body = Bytes::from(document.seal().map_err(failed)?);
        for _ in 0..TRIES {
            let name = next.document_name();
            let path = self.path(&name);
            match rebundle_s3::create(&*self.store, &path, body.clone().into()).await {
                Ok(Creation::Stored(_)) => {
                    let stored = Stored { url: self.url(&name), generation: next, document };
                    return Ok(self.point_to(next, replaces_hint).await?.then_some(stored));
                }
                Ok(Creation::Taken) => return Ok(None),
                Ok(Creation::Unsure) => next = next.next(),
                Err(error) => return Err(failed(error)),
            }
        }
        Err(failed("the store does not acknowledge its writes"))
    }

    /// None if the snapshot's list is missing or damaged.
    pub async fn manifests(&self, snapshot: &Snapshot) -> Result<Option<Vec<ManifestFile>>> {
        let list = self.avro(&snapshot.manifest_list).await?;
        Ok(list.and_then(|bytes| manifests::parse_list(&bytes).ok()))
    }

    /// Reads every list and manifest of `document`.
    pub async fn integrity(&self, document: &Document) -> Result<Integrity> {
        let mut read = BTreeSet::new();
        for snapshot in &document.snapshots {
            let Some(mut manifests) = self.manifests(snapshot).await? else {
                return Ok(Integrity::Damaged);
            };
            manifests.retain(|it| read.insert(it.manifest_path.clone()));
            let is_sound = |listed: ManifestFile| async move {
                let bytes = self.avro(&listed.manifest_path).await?;
                let bytes = bytes.filter(|it| it.len() as i64 == listed.manifest_length);
                let parse = move || bytes.is_some_and(|it| Manifest::parse_avro(&it).is_ok());
                tokio::task::spawn_blocking(parse).await.map_err(failed)
            };
            let verdicts =
                stream::iter(manifests).map(is_sound).buffer_unordered(LISTS_READ_AT_ONCE);
            if verdicts.try_collect::<Vec<_>>().await?.contains(&false) {
                return Ok(Integrity::Damaged);
            }
        }
        let mut all = document.snapshots.iter().map(|it| &it.manifest_list).chain(&read);
        let is_checked = all.all(|url| checksum_in(name_in(url)).is_some());
        Ok(if is_checked { Integrity::Whole } else { Integrity::Unknown })
    }

    /// Deletes what only those generations need that were replaced more than `grace` ago, and are
    /// older than any that an external catalog has `named`.
    pub async fn tidy(
        &self,
        now: UnixMillis,
        grace: Duration,
        named: Option<Generation>,
    ) -> Result<()> {
        let hinted = self.hint().await?.unwrap_or_default();
        let in_use = named.unwrap_or(hinted).min(hinted);
        let listing = self.store.list(Some(&layout::metadata(self.table).into()));
        let objects: Vec<ObjectMeta> = listing.try_collect().await.map_err(failed)?;
        let name = |object: &ObjectMeta| name_in(object.location.as_ref()).to_owned();
        let age = |object: &ObjectMeta| {
            now - UnixMillis(object.last_modified.timestamp_millis().unsigned_abs())
        };
        let settled = objects.iter().filter(|object| age(object) >= grace);
        let settled = settled.filter_map(|object| Generation::of_document(&name(object)));
        let Some(oldest_kept) = settled.filter(|it| *it <= in_use).max() else { return Ok(()) };
        let older = |generation_of: fn(&str) -> Option<Generation>| -> Vec<String> {
            let names = objects.iter().map(name);
            names.filter(|name| generation_of(name).is_some_and(|it| it < oldest_kept)).collect()
        };
        let documents = older(Generation::of_document);
        if documents.is_empty() {
            return Ok(());
        }
        let Some(needed) = self.needed_by(oldest_kept).await? else { return Ok(()) };
        let mut avro = older(Generation::of_avro);
        avro.retain(|name| !needed.contains(name));
        self.delete(avro).await?;
        // These go last, so that a pass that is cut short is noticed and done again.
        self.delete(documents).await
    }

    /// None if a part cannot be read, since a 404 must never lead to a delete.
    async fn needed_by(&self, generation: Generation) -> Result<Option<BTreeSet<String>>> {
        let Some(Stored { document, .. }) = self.document(generation).await? else {
            return Ok(None);
        };
        let mut needed = BTreeSet::new();
        let mut lists = stream::iter(document.snapshots)
            .map(|snapshot| async move { (self.manifests(&snapshot).await, snapshot) })
            .buffer_unordered(LISTS_READ_AT_ONCE);
        while let Some((manifests, snapshot)) = lists.next().await {
            let Some(manifests) = manifests? else { return Ok(None) };
            let urls = manifests.iter().map(|it| &it.manifest_path);
            needed.extend(urls.chain([&snapshot.manifest_list]).map(|url| name_in(url).to_owned()));
        }
        Ok(Some(needed))
    }

    async fn document(&self, generation: Generation) -> Result<Option<Stored>> {
        let name = generation.document_name();
        let document = self.get(&name).await?;
        let document = document.and_then(|bytes| Document::parse(&bytes));
        Ok(document.map(|document| Stored { url: self.url(&name), generation, document }))
    }

    async fn hint(&self) -> Result<Option<Generation>> {
        let text = self.get(HINT).await?;
        Ok(text.and_then(|text| String::from_utf8_lossy(&text).trim().parse().ok().map(Generation)))
    }

    /// The newest generation that is listed, and the condition for replacing the hint as listed.
    async fn list(&self) -> Result<(Generation, PutMode)> {
        // Manifests and lists, whose names start with a digit, come before this.
        let (folder, after) = (layout::metadata(self.table).into(), self.path("v"));
        let mut listing = self.store.list_with_offset(Some(&folder), &after);
        let (mut newest, mut mode) = (Generation::default(), PutMode::Create);
        while let Some(object) = listing.try_next().await.map_err(failed)? {
            let name = name_in(object.location.as_ref());
            newest = newest.max(Generation::of_document(name).unwrap_or_default());
            if name == HINT {
                mode = PutMode::Update(UpdateVersion { e_tag: object.e_tag, version: None });
            }
        }
        Ok((newest, mode))
    }

    /// False if the hint may name a later generation. `mode` is from a listing that had none.
    async fn point_to(&self, generation: Generation, mut mode: PutMode) -> Result<bool> {
        for _ in 0..TRIES {
            let text = generation.0.to_string();
            match self.store.put_opts(&self.path(HINT), text.into(), mode.into()).await {
                Ok(_) => return Ok(true),
                Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => {}
                Err(error) => return Err(failed(error)),
            }
            mode = match self.list().await? {
                (newest, _) if newest > generation => return Ok(false),
                (_, mode) => mode,
            };
        }
        Err(failed(format!("the store keeps refusing to replace {HINT}")))
    }

    /// None if it is missing or fails its checksum.
    async fn avro(&self, url: &str) -> Result<Option<Bytes>> {
        let name = name_in(url);
        let sum = checksum_in(name);
        Ok(self.get(name).await?.filter(|bytes| sum.is_none_or(|sum| checksum(bytes) == sum)))
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        match rebundle_s3::get(&*self.store, &self.path(name), GetOptions::new()).await {
            Ok(found) => found.bytes().await.map(Some).map_err(failed),
            Err(Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(failed(error)),
        }
    }

    async fn delete(&self, names: Vec<String>) -> Result<()> {
        let paths: Vec<_> = names.iter().map(|name| Ok(self.path(name))).collect();
        let deleted = self.store.delete_stream(stream::iter(paths).boxed());
        deleted.try_for_each(async |_| Ok(())).await.map_err(failed)
    }

    fn path(&self, name: &str) -> Path {
        format!("{}/{name}", layout::metadata(self.table)).into()
    }

    fn url(&self, name: &str) -> String {
        format!("{}{}", self.bucket_url, self.path(name))
    }
}

/// Releases before 0.3.0 gave a file none.
fn checksum_in(name: &str) -> Option<&str> {
    name.trim_end_matches(".avro").split_once('_').map(|(_, sum)| sum)
}

fn name_in(url: &str) -> &str {
    url.rsplit_once('/').map_or(url, |(_, name)| name)
}
