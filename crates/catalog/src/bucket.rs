//! What the catalog does in the data bucket. A store error is an `Unavailable` problem.

use std::fmt::Display;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use http::{HeaderValue, Method};
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};
use object_store::{Error, GetOptions, ObjectMeta, ObjectStore};
use rebundle_catalog_core::Result;
use rebundle_model::Problem;
use rebundle_model::api::tables::Upload;
use rebundle_model::connection::StoreAccess;
use rebundle_node::{Node, State};

/// Long enough to upload a large folder over a slow line.
const UPLOAD_URL_LIFE: Duration = Duration::from_secs(24 * 3600);

pub struct Bucket {
    pub name: String,
    pub store: AmazonS3,
    access: StoreAccess,
    /// None until the catalog has taken over.
    state: Option<State>,
}

impl Bucket {
    pub fn new(node: &Node, state: Option<State>) -> Self {
        let access = node.settings().store.clone();
        Self { name: access.bucket.clone(), store: node.store().clone(), access, state }
    }

    pub async fn has(&self, key: &str) -> Result<bool> {
        match rebundle_s3::get(&self.store, &key.into(), GetOptions::new().with_head(true)).await {
            Ok(_) => Ok(true),
            Err(Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(failed(error)),
        }
    }

    /// An address that can create the object, with a body of that checksum. It outlives its user's
    /// token, so it must never be able to replace a file.
    pub async fn offer_upload(&self, key: String, checksum: Option<&str>) -> Result<Upload> {
        let signed = rebundle_s3::create_headers(&self.access, checksum)?;
        let text = |value: &HeaderValue| value.to_str().expect("it is ASCII").to_owned();
        let headers = signed.iter().map(|(name, value)| (name.to_string(), text(value))).collect();
        let (path, mut options) = (Path::from(&*key), SignedUrlOptions::new());
        options.signed_headers = signed;
        let url = self.store.signed_url_opts(Method::PUT, &path, UPLOAD_URL_LIFE, &options).await;
        Ok(Upload { key, url: url.map_err(failed)?.into(), headers })
    }

    /// The objects whose keys start with `prefix`, which need not end at a `/`.
    pub fn list(&self, prefix: String) -> BoxStream<'static, Result<ObjectMeta>> {
        rebundle_s3::list_starting_with(self.store.clone(), prefix).map_err(failed).boxed()
    }

    pub async fn delete(&self, paths: Vec<Path>) -> Result<()> {
        if let Some(state) = self.state.as_ref().filter(|_| !paths.is_empty()) {
            state.require_right_to_delete()?;
        }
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
