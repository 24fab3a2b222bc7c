//! What the catalog does in the data bucket. A store error is an `Unavailable` problem.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use http::{HeaderValue, Method};
use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};
use object_store::{Error, ObjectMeta, ObjectStore, ObjectStoreExt};
use rebundle_catalog_core::{Lookup, Result, Sighting};
use rebundle_model::Problem;
use rebundle_model::api::tables::Upload;
use rebundle_node::Node;
use rebundle_s3::ErrorKind;
use tokio::sync::Semaphore;

use crate::contents::Contents;

/// At 25 ms each, this allows 20,000 a second.
const LOOKUPS_AT_ONCE: usize = 512;
/// A lookup that takes longer leaves its job open, so that the rest of its request is answered.
const LOOKUP_DEADLINE: Duration = Duration::from_secs(5);
/// Long enough to upload a large folder over a slow line.
const UPLOAD_URL_LIFE: Duration = Duration::from_secs(24 * 3600);

pub struct Bucket {
    pub name: String,
    pub store: AmazonS3,
    lookups: Semaphore,
    contents: Contents,
}

impl Bucket {
    pub fn new(node: &Node) -> Self {
        Self {
            name: node.settings().store.bucket.clone(),
            store: node.store().clone(),
            lookups: Semaphore::new(LOOKUPS_AT_ONCE),
            contents: Contents::new(node.store().clone()),
        }
    }

    /// One sighting for each file, in order.
    pub async fn look_up(self: Arc<Self>, lookups: Vec<Lookup>) -> Vec<Sighting> {
        let tasks = lookups.into_iter().map(|it| tokio::spawn(self.clone().examine(it)));
        join_all(tasks).await.into_iter().map(|it| it.unwrap_or(Sighting::StoreError)).collect()
    }

    async fn examine(self: Arc<Self>, lookup: Lookup) -> Sighting {
        let is_recorded = |etag: &str| etag.trim_matches('"') == lookup.file.etag.trim_matches('"');
        match self.sight(lookup.file.key.clone()).await {
            Sighting::Found { bytes, etag }
                if bytes == lookup.file.bytes
                    && (lookup.kept_by.is_some() || !is_recorded(&etag)) =>
            {
                let read = tokio::time::timeout(LOOKUP_DEADLINE, self.contents.check(lookup, etag));
                read.await.unwrap_or(Sighting::StoreError)
            }
            sighting => sighting,
        }
    }

    async fn sight(&self, key: String) -> Sighting {
        let _turn = self.lookups.acquire().await;
        match tokio::time::timeout(LOOKUP_DEADLINE, self.store.head(&Path::from(&*key))).await {
            Ok(Ok(found)) => {
                Sighting::Found { bytes: found.size, etag: found.e_tag.unwrap_or_default() }
            }
            Ok(Err(error)) => match ErrorKind::of(&error) {
                ErrorKind::Missing(_) => Sighting::NotFound,
                // That says nothing of the file, and its job has to get a true outcome.
                ErrorKind::Refused(refusal) => {
                    let (cause, hint) = (rebundle_s3::cause(&error), refusal.hint());
                    tracing::warn!(key, cause, hint, "the store refuses to show a staged file");
                    Sighting::StoreError
                }
                ErrorKind::Changed | ErrorKind::Throttled | ErrorKind::Transient => {
                    tracing::debug!(key, %error, "cannot check a file");
                    Sighting::StoreError
                }
            },
            Err(_elapsed) => Sighting::StoreError,
        }
    }

    pub async fn has(&self, key: &str) -> Result<bool> {
        match self.store.head(&Path::from(key)).await {
            Ok(_) => Ok(true),
            Err(Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(failed(error)),
        }
    }

    /// An address that can create the object, with a body of that checksum. It outlives its user's
    /// token, so it must never be able to replace a file.
    pub async fn offer_upload(&self, key: String, checksum: &str) -> Result<Upload> {
        let signed = rebundle_s3::create_headers(Some(checksum)).ok_or_else(|| {
            Problem::invalid("each checksum must be a CRC-64/NVME: 8 bytes, in Base64")
        })?;
        let text = |value: &HeaderValue| value.to_str().expect("it is ASCII").to_owned();
        let headers = signed.iter().map(|(name, value)| (name.to_string(), text(value))).collect();
        let (path, mut options) = (Path::from(&*key), SignedUrlOptions::new());
        options.signed_headers = signed;
        let url = self.store.signed_url_opts(Method::PUT, &path, UPLOAD_URL_LIFE, &options).await;
        Ok(Upload { key, url: url.map_err(failed)?.into(), headers })
    }

    /// The objects whose keys start with `prefix`, which need not end at a `/`.
    pub fn list(&self, prefix: String) -> BoxStream<'static, Result<ObjectMeta>> {
        let (store, first) = (self.store.clone(), Some(PaginatedListOptions::default()));
        let pages = stream::try_unfold(first, move |page| {
            let (store, prefix) = (store.clone(), prefix.clone());
            async move {
                let Some(page) = page else { return Result::Ok(None) };
                let listed = store.list_paginated(Some(&prefix), page).await.map_err(failed)?;
                let after =
                    |it| PaginatedListOptions { page_token: Some(it), ..Default::default() };
                Ok(Some((
                    stream::iter(listed.result.objects).map(Ok),
                    listed.page_token.map(after),
                )))
            }
        });
        pages.try_flatten().boxed()
    }

    pub async fn delete(&self, paths: Vec<Path>) -> Result<()> {
        let mut deleted = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
        while let Some(outcome) = deleted.next().await {
            unless_gone(outcome)?;
        }
        Ok(())
    }
}

/// For a delete, which is done if its object is not there.
pub fn unless_gone<T>(outcome: object_store::Result<T>) -> Result<()> {
    match outcome {
        Ok(_) | Err(Error::NotFound { .. }) => Ok(()),
        Err(error) => Err(failed(error)),
    }
}

pub fn failed(error: impl Display) -> Problem {
    Problem::unavailable(format!("a request to the store failed: {error}"))
}
