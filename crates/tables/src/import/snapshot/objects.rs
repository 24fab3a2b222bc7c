//! The files that a table's metadata names, on this machine or in the store.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use rebundle_model::Problem;
use reqwest::Url;

use super::{unreadable, unsupported};
use crate::stores::{Buckets, Content, store_problem};

/// Of one file of metadata or deletes, which is held in memory.
pub const MAX_BYTES: u64 = 2 << 30;

#[derive(Clone)]
pub struct Object {
    /// None on this machine.
    pub bucket: Option<String>,
    pub store: Arc<dyn ObjectStore>,
    pub path: Path,
}

impl fmt::Display for Object {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.bucket {
            Some(bucket) => write!(f, "s3://{bucket}/{}", self.path),
            None => write!(f, "/{}", self.path),
        }
    }
}

impl Object {
    pub fn below(&self, relative: &str) -> Result<Self, Problem> {
        let path = Path::parse(format!("{}/{relative}", self.path));
        Ok(Self { path: path.map_err(|error| unreadable(&relative, error))?, ..self.clone() })
    }

    pub async fn head(&self) -> Result<ObjectMeta, Problem> {
        self.store.head(&self.path).await.map_err(|error| match error {
            object_store::Error::NotFound { .. } => Problem::invalid(format!("{self} is missing"))
                .hint("the snapshot may have expired, or the table been moved; import its newest"),
            error => store_problem(error),
        })
    }

    /// Reads it whole.
    pub async fn parse<T>(
        &self,
        parse: impl FnOnce(Bytes) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let (meta, mut bytes) = (self.head().await?, Vec::new());
        if meta.size > MAX_BYTES {
            return Err(unreadable(self, format!("it has over {} GiB", MAX_BYTES >> 30)).into());
        }
        let add = |piece: &Bytes| std::io::Write::write_all(&mut bytes, piece);
        Content::read(&self.store, self.path.as_ref(), meta.e_tag.as_deref(), add).await?;
        Ok(parse(bytes.into()).map_err(|error| unreadable(self, error))?)
    }
}

/// One client for each bucket.
pub struct Stores<'a> {
    access: &'a dyn Buckets,
    open: HashMap<String, Arc<dyn ObjectStore>>,
    local: Arc<dyn ObjectStore>,
}

impl<'a> Stores<'a> {
    pub fn new(access: &'a dyn Buckets) -> Self {
        Self { access, open: HashMap::new(), local: Arc::new(LocalFileSystem::new()) }
    }

    /// What the user typed.
    pub fn given(&mut self, location: &str) -> anyhow::Result<Object> {
        let url = Url::parse(location).ok().filter(|it| it.scheme() == "file");
        let path = match url.and_then(|it| it.to_file_path().ok()) {
            Some(path) => path,
            None if location.contains("://") => return Ok(self.stored(location)?),
            None => location.into(),
        };
        Ok(Object {
            bucket: None,
            store: self.local.clone(),
            path: Path::from_filesystem_path(path)?,
        })
    }

    /// An address in the metadata of `table`. One without a scheme is on the table's disk, or in
    /// its bucket.
    pub fn named(&mut self, table: &Object, address: &str) -> Result<Object, Problem> {
        // Whoever can write to a bucket must not be able to have the importer's own files uploaded.
        let local = address.strip_prefix("file:").filter(|_| table.bucket.is_none());
        match local.unwrap_or(address) {
            url if url.contains(":/") && !url.starts_with('/') => self.stored(url),
            path => Object { path: Path::default(), ..table.clone() }
                .below(path.trim_start_matches('/')),
        }
    }

    fn stored(&mut self, url: &str) -> Result<Object, Problem> {
        let is_s3 = |(scheme, _): &(&str, _)| {
            ["s3", "s3a", "s3n"].iter().any(|it| scheme.eq_ignore_ascii_case(it))
        };
        let Some((_, rest)) = url.split_once("://").filter(is_s3) else {
            return Err(unsupported(format!("a file outside the store, {url}")));
        };
        let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
        let store = match self.open.entry(bucket.into()) {
            Entry::Occupied(open) => open.get().clone(),
            Entry::Vacant(closed) => closed.insert(self.access.open(bucket)?).clone(),
        };
        Object { bucket: Some(bucket.into()), store, path: Path::default() }.below(key)
    }
}
