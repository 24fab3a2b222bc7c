//! Gives SlateDB's manifests the checksum that its tables and logs have, and they lack.
//!
//! With one byte changed in a manifest, SlateDB may panic, wait for ever, or go on with a wrong
//! state. The checksum follows the manifest's own bytes. There it survives any copy of the bucket,
//! as user metadata would not, and SlateDB's own tools can still read the manifest.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use sha2::{Digest, Sha256};
use slatedb_common::retry::NonRetryable;

const CHECKSUM_BYTES: usize = 32;

#[derive(Debug, thiserror::Error)]
#[error("{0} fails its checksum")]
pub(super) struct Corrupt(Path);

impl Corrupt {
    /// SlateDB passes it on as if the store were unavailable.
    pub fn behind(error: &slatedb::Error) -> Option<&Self> {
        NonRetryable::find(error)?.0.downcast_ref()
    }
}

#[derive(Debug, derive_more::Display)]
pub(super) struct Checksummed(pub Arc<dyn ObjectStore>);

fn is_manifest(path: &Path) -> bool {
    matches!(path.extension(), Some("manifest" | "compactions"))
}

fn checksum(content: &[Bytes]) -> Bytes {
    content.iter().fold(Sha256::new(), Digest::chain_update).finalize().to_vec().into()
}

#[async_trait]
impl ObjectStore for Checksummed {
    async fn put_opts(
        &self,
        path: &Path,
        mut body: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        if is_manifest(path) {
            let checksum = checksum(body.as_ref());
            body = body.into_iter().chain([checksum]).collect();
        }
        self.0.put_opts(path, body, options).await
    }

    /// SlateDB never reads a part of a manifest.
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let has_checksum = is_manifest(path) && !options.head;
        let reply = self.0.get_opts(path, options).await?;
        if !has_checksum {
            return Ok(reply);
        }
        let (meta, attributes) = (reply.meta.clone(), reply.attributes.clone());
        let mut content = reply.bytes().await?;
        let size = content.len().saturating_sub(CHECKSUM_BYTES);
        if content.split_off(size) != checksum(std::slice::from_ref(&content)) {
            // SlateDB would retry any other error without end.
            let source = Box::new(NonRetryable(Box::new(Corrupt(path.clone()))));
            return Err(Error::Generic { store: "state", source });
        }
        Ok(GetResult {
            payload: GetResultPayload::Stream(stream::iter([Ok(content)]).boxed()),
            meta: ObjectMeta { size: size as u64, ..meta },
            range: 0..size as u64,
            attributes,
            extensions: Default::default(),
        })
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.0.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list(prefix)
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list_with_offset(prefix, offset)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.0.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.0.copy_opts(from, to, options).await
    }
}
