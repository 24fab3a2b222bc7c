//! The store as SlateDB sees it: each key is written once, by one PUT.
//!
//! Left alone, SlateDB overwrites its tables on a retry, sends large ones in parts, and takes an
//! object that it can read for one that is stored. Here, what the store has not acknowledged is
//! stored again under a new key:
//!
//! | Object | Its new key |
//! |---|---|
//! | A table | A spare, which reads fall back on |
//! | A manifest | The next number, since each holds everything |
//! | A fence | The next number, which SlateDB takes by itself |
//! | Another log object | A table: see [`Unacknowledged`] |
//!
//! A boundary, the one thing that SlateDB changes in place, is kept in a [`Register`].

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt, future};
use object_store::path::Path;
use object_store::{
    Attribute, AttributeValue, CopyOptions, Error, GetOptions, GetResult, GetResultPayload,
    ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt, PutMultipartOptions,
    PutOptions, PutPayload, PutResult, Result, UploadPart,
};
use rebundle_s3::{Creation, create, create_anew, create_marked};
use tokio::time::sleep;
use uuid::Uuid;

use crate::checksum::{self, is_manifest};
use crate::register::Register;
use crate::unacknowledged::Unacknowledged;

/// Between the copies of a manifest, and the tries of a table that SlateDB does not retry.
const PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, derive_more::Display)]
#[display("{store}")]
pub(crate) struct Objects {
    store: Arc<dyn ObjectStore>,
    unacknowledged: Arc<Unacknowledged>,
}

enum Kind {
    Table,
    Log(u64),
    Manifest(u64),
    Boundary,
}

impl Kind {
    fn of(path: &Path) -> Self {
        let stem = path.filename().and_then(|name| name.split('.').next());
        let is_in_log = path.parent().is_some_and(|folder| folder.filename() == Some("wal"));
        match stem.and_then(|stem| stem.parse().ok()) {
            Some(number) if is_manifest(path) => Self::Manifest(number),
            Some(number) if is_in_log => Self::Log(number),
            _ if path.extension() == Some("boundary") => Self::Boundary,
            _ => Self::Table,
        }
    }
}

/// `compacted/<table>` has its spares in `spares/<table>/`.
fn spares_in(tables: &Path) -> Path {
    tables.parent().unwrap_or_default().join("spares")
}

fn spares_of(table: &Path) -> Path {
    spares_in(&table.parent().unwrap_or_default()).join(table.filename().unwrap_or_default())
}

/// The size of each table of the folder that is listed, or has a spare that is.
pub(crate) async fn table_sizes(
    store: &dyn ObjectStore,
    tables: &Path,
) -> Result<HashMap<Path, u64>> {
    let of_spare = |spare: ObjectMeta| {
        let folder = spare.location.parent().unwrap_or_default();
        (tables.clone().join(folder.filename().unwrap_or_default()), spare.size)
    };
    let spares = store.list(Some(&spares_in(tables))).map_ok(of_spare);
    spares.chain(store.list(Some(tables)).map_ok(|it| (it.location, it.size))).try_collect().await
}

impl Objects {
    pub fn new(store: Arc<dyn ObjectStore>, unacknowledged: Arc<Unacknowledged>) -> Arc<Self> {
        Arc::new(Self { store, unacknowledged })
    }

    async fn put_table(&self, path: &Path, body: PutPayload) -> Result<PutResult> {
        match create(&*self.store, path, body.clone()).await? {
            Creation::Stored(stored) => Ok(stored),
            // No two tables have one name, so it is an earlier try of this one.
            Creation::Taken | Creation::Unsure => {
                let spares = spares_of(path);
                let keys = (0..).map(|_| spares.clone().join(Uuid::new_v4().to_string()));
                Ok(create_anew(&*self.store, keys, body).await?.1)
            }
        }
    }

    async fn get_table(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let error = match self.store.get_opts(path, options.clone()).await {
            Err(error) => error,
            found => return found,
        };
        let mut spares = self.store.list(Some(&spares_of(path)));
        while let Some(spare) = spares.try_next().await? {
            if let Ok(mut found) = self.store.get_opts(&spare.location, options.clone()).await {
                found.meta.location = path.clone();
                return Ok(found);
            }
        }
        Err(error)
    }

    async fn put_manifest(
        &self,
        path: &Path,
        mut number: u64,
        mut body: PutPayload,
        mark: AttributeValue,
    ) -> Result<PutResult> {
        let mut next = path.clone();
        loop {
            match create_marked(&*self.store, &next, body.clone(), mark.clone()).await? {
                Creation::Stored(stored) => return Ok(self.note(&next, stored)),
                Creation::Taken if next == *path => return Err(taken(path)),
                // It was built on ours, and may not have been acknowledged either.
                Creation::Taken => body = self.store.get(&next).await?.bytes().await?.into(),
                Creation::Unsure => {}
            }
            number += 1;
            let name = format!("{number:020}.{}", path.extension().unwrap_or_default());
            next = path.parent().unwrap_or_default().join(name);
            sleep(PAUSE.mul_f64(rand::random())).await;
        }
    }

    async fn put_log(
        &self,
        path: &Path,
        number: u64,
        body: PutPayload,
        mark: AttributeValue,
    ) -> Result<PutResult> {
        let is_fence = body.content_length() == 0;
        match create_marked(&*self.store, path, body, mark).await? {
            Creation::Stored(stored) => Ok(self.note(path, stored)),
            Creation::Unsure if !is_fence => {
                tracing::warn!(%path, "the store did not acknowledge a write; flushing the state");
                self.unacknowledged.raise(number);
                Ok(unversioned())
            }
            Creation::Taken | Creation::Unsure => Err(taken(path)),
        }
    }

    fn note(&self, path: &Path, stored: PutResult) -> PutResult {
        *self.unacknowledged.last_stored.lock() = Some(path.clone());
        stored
    }

    fn boundary(&self, path: &Path) -> Register<'_> {
        Register::new(&*self.store, format!("{path}s").into())
    }

    /// A boundary only rises, which is all that SlateDB's conditions are for.
    async fn put_boundary(&self, path: &Path, new: Bytes) -> Result<PutResult> {
        let number = |text: &Bytes| String::from_utf8_lossy(text).trim().parse::<u64>().ok();
        let raise =
            |old: Option<&Bytes>| (old.and_then(number) < number(&new)).then(|| new.clone());
        self.boundary(path).update(raise).await.map(|()| unversioned())
    }

    async fn get_boundary(&self, path: &Path) -> Result<GetResult> {
        match self.boundary(path).read().await?.value.filter(|value| !value.is_empty()) {
            Some(value) => Ok(reply(path, value)),
            // Where formats 1 and 2 kept it.
            None => self.store.get(path).await,
        }
    }
}

fn taken(path: &Path) -> Error {
    Error::AlreadyExists { path: path.to_string(), source: "another write has that key".into() }
}

fn unversioned() -> PutResult {
    PutResult { e_tag: None, version: None, extensions: Default::default() }
}

fn reply(path: &Path, content: Bytes) -> GetResult {
    let (location, size, last_modified) = (path.clone(), content.len() as u64, Default::default());
    GetResult {
        payload: GetResultPayload::Stream(stream::iter([Ok(content)]).boxed()),
        meta: ObjectMeta { location, last_modified, size, e_tag: None, version: None },
        range: 0..size,
        attributes: Default::default(),
        extensions: Default::default(),
    }
}

#[async_trait]
impl ObjectStore for Objects {
    async fn put_opts(
        &self,
        path: &Path,
        body: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        // SlateDB keeps this over its retries. It is stored under another name, where SlateDB
        // cannot find it and so take a refused write for a stored one.
        let mark = options.attributes.get(&Attribute::Metadata("slatedbputid".into()));
        let mark = mark.cloned().unwrap_or_else(|| Uuid::new_v4().to_string().into());
        match Kind::of(path) {
            Kind::Table => self.put_table(path, body).await,
            Kind::Log(number) => self.put_log(path, number, body, mark).await,
            Kind::Manifest(number) => {
                self.put_manifest(path, number, checksum::append(body), mark).await
            }
            Kind::Boundary => self.put_boundary(path, body.into()).await,
        }
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        match Kind::of(path) {
            Kind::Table => self.get_table(path, options).await,
            Kind::Boundary => self.get_boundary(path).await,
            // SlateDB never reads a part of a manifest.
            Kind::Manifest(_) if !options.head => {
                let found = self.store.get_opts(path, options).await?;
                let ObjectMeta { last_modified, .. } = found.meta;
                let mut found = reply(path, checksum::strip(path, found.bytes().await?)?);
                found.meta.last_modified = last_modified;
                Ok(found)
            }
            Kind::Manifest(_) => self.store.get_opts(path, options).await,
            // A successor takes the first log object that is missing for the end of the log.
            Kind::Log(_) => rebundle_s3::get(&*self.store, path, options).await,
        }
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Ok(Box::new(WholeTable { objects: self.clone(), path: path.clone(), pieces: Vec::new() }))
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let store = self.store.clone();
        let after_its_spares = move |path: Path| {
            let store = store.clone();
            async move {
                if matches!(Kind::of(&path), Kind::Table) {
                    let spares = store.list(Some(&spares_of(&path))).map_ok(|it| it.location);
                    store.delete_stream(spares.boxed()).try_collect::<Vec<_>>().await?;
                }
                Ok(path)
            }
        };
        self.store.delete_stream(paths.and_then(after_its_spares).boxed())
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.store.list(prefix)
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.store.list_with_offset(prefix, offset)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.store.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.store.copy_opts(from, to, options).await
    }
}

/// Gathers a table's parts into one PUT.
#[derive(Debug)]
struct WholeTable {
    objects: Objects,
    path: Path,
    pieces: Vec<Bytes>,
}

#[async_trait]
impl MultipartUpload for WholeTable {
    fn put_part(&mut self, part: PutPayload) -> UploadPart {
        self.pieces.extend(part);
        future::ok(()).boxed()
    }

    async fn complete(&mut self) -> Result<PutResult> {
        let body: PutPayload = self.pieces.drain(..).collect();
        loop {
            match self.objects.put_table(&self.path, body.clone()).await {
                Ok(stored) => return Ok(stored),
                Err(error) => tracing::warn!(%error, "cannot store a table of the state yet"),
            }
            sleep(PAUSE).await;
        }
    }

    async fn abort(&mut self) -> Result<()> {
        self.pieces.clear();
        Ok(())
    }
}
