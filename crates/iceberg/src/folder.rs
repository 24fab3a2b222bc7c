//! One table's `metadata/` folder, laid out as a file-system Iceberg table is.
//!
//! Each generation is one `v<N>.metadata.json`, created only if absent, so two catalog processes
//! never fork the history. `version-hint.text` names the newest and never goes back. Manifests and
//! lists are written once, under names that start with the generation that brought them.
//!
//! A generation reuses files only from the one before it. So a file that one generation lacks is
//! needed by no later one, which is all that [`Folder::tidy`] has to know.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::ManifestFile;
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use rebundle_catalog_core::Result;
use rebundle_model::{TableId, UnixMillis, layout};
use rebundle_s3::Creation;
use uuid::Uuid;

use crate::document::{Document, Snapshot};
use crate::{failed, manifests};

const HINT: &str = "version-hint.text";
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

    fn of_document(name: &str) -> Option<Self> {
        name.strip_prefix('v')?.strip_suffix(".metadata.json")?.parse().ok().map(Self)
    }

    fn of_avro(name: &str) -> Option<Self> {
        name.strip_suffix(".avro")?.split_once('-')?.0.parse().ok().map(Self)
    }
}

/// A stored `metadata.json`.
pub struct Stored {
    pub url: String,
    pub document: Document,
}

#[derive(Clone)]
pub struct Folder {
    store: Arc<dyn ObjectStore>,
    /// `s3://<bucket>/`
    pub bucket_url: String,
    table: TableId,
}

impl Folder {
    pub fn new(store: Arc<dyn ObjectStore>, bucket: &str, table: TableId) -> Self {
        Self { store, bucket_url: format!("s3://{bucket}/"), table }
    }

    pub fn table_location(&self) -> String {
        format!("{}{}", self.bucket_url, layout::table(self.table))
    }

    /// A name that no file has had. `what` is for people who look at the folder.
    pub fn new_avro_url(&self, generation: Generation, what: &str) -> String {
        self.url(&format!("{}-{what}-{}.avro", generation.0, Uuid::new_v4().simple()))
    }

    pub async fn put(&self, url: &str, body: Bytes) -> Result<()> {
        self.store.put(&self.path(name_in(url)), body.into()).await.map(drop).map_err(failed)
    }

    /// The newest generation, and its document unless that is missing or damaged.
    pub async fn newest(&self) -> Result<(Generation, Option<Stored>)> {
        let (hinted, _) = self.hint().await?;
        let mut newest = hinted;
        while self.get(&newest.next().document_name()).await?.is_some() {
            newest = newest.next();
        }
        if newest != hinted {
            // Its writer may have died between the document and the hint.
            self.point_to(newest).await?;
        }
        Ok((newest, self.document(newest).await?))
    }

    /// None if another process has written this generation first.
    pub async fn append(&self, next: Generation, document: Document) -> Result<Option<Stored>> {
        let name = next.document_name();
        let body = serde_json::to_vec(&document).map_err(failed)?;
        let path = self.path(&name);
        let created = rebundle_s3::create(&*self.store, &path, body.into()).await;
        if matches!(created.map_err(failed)?, Creation::Taken) {
            return Ok(None);
        }
        self.point_to(next).await?;
        Ok(Some(Stored { url: self.url(&name), document }))
    }

    /// None if the snapshot's list is missing or damaged.
    pub async fn manifests(&self, snapshot: &Snapshot) -> Result<Option<Vec<ManifestFile>>> {
        let list = self.get(name_in(&snapshot.manifest_list)).await?;
        Ok(list.and_then(|(bytes, _)| manifests::parse_list(&bytes).ok()))
    }

    /// Deletes what only those generations need that were replaced more than `grace` ago.
    pub async fn tidy(&self, now: UnixMillis, grace: Duration) -> Result<()> {
        let (hinted, _) = self.hint().await?;
        let listing = self.store.list(Some(&layout::metadata(self.table).into()));
        let objects: Vec<ObjectMeta> = listing.try_collect().await.map_err(failed)?;
        let name = |object: &ObjectMeta| name_in(object.location.as_ref()).to_owned();
        let age = |object: &ObjectMeta| {
            now - UnixMillis(object.last_modified.timestamp_millis().unsigned_abs())
        };
        let settled = objects.iter().filter(|object| age(object) >= grace);
        let settled = settled.filter_map(|object| Generation::of_document(&name(object)));
        let Some(oldest_kept) = settled.filter(|it| *it <= hinted).max() else { return Ok(()) };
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
        let document = document.and_then(|(bytes, _)| serde_json::from_slice(&bytes).ok());
        Ok(document.map(|document| Stored { url: self.url(&name), document }))
    }

    /// What the hint says, and the condition for replacing exactly that.
    async fn hint(&self) -> Result<(Generation, PutMode)> {
        let Some((text, meta)) = self.get(HINT).await? else {
            return Ok((Generation::default(), PutMode::Create));
        };
        let generation = String::from_utf8_lossy(&text).trim().parse().map(Generation);
        let version = UpdateVersion { e_tag: meta.e_tag, version: meta.version };
        Ok((generation.unwrap_or_default(), PutMode::Update(version)))
    }

    async fn point_to(&self, generation: Generation) -> Result<()> {
        // A lost race means that the hint has moved on, so a few rounds settle it.
        for _ in 0..8 {
            let (hinted, mode) = self.hint().await?;
            if hinted >= generation {
                return Ok(());
            }
            let text = generation.0.to_string();
            match self.store.put_opts(&self.path(HINT), text.into(), mode.into()).await {
                Ok(_) => return Ok(()),
                Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => {}
                Err(error) => return Err(failed(error)),
            }
        }
        Err(failed(format!("the store keeps refusing to replace {HINT}")))
    }

    async fn get(&self, name: &str) -> Result<Option<(Bytes, ObjectMeta)>> {
        match self.store.get(&self.path(name)).await {
            Ok(found) => {
                let meta = found.meta.clone();
                Ok(Some((found.bytes().await.map_err(failed)?, meta)))
            }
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

fn name_in(url: &str) -> &str {
    url.rsplit_once('/').map_or(url, |(_, name)| name)
}
