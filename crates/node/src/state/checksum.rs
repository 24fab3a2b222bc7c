//! Gives SlateDB's manifests the checksum that its tables and logs have, and they lack.
//!
//! With one byte changed in a manifest, SlateDB may panic, wait for ever, or go on with a wrong
//! state. So the checksum travels in the object's metadata, and one that fails it is handed over as
//! cut short. A store's error would not do: SlateDB retries those without end.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use object_store::path::Path;
use object_store::{
    Attribute, AttributeValue, CopyOptions, GetOptions, GetResult, GetResultPayload, ListResult,
    MultipartUpload, ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload,
    PutResult, Result,
};
use sha2::{Digest, Sha256};

const KEY: Attribute = Attribute::Metadata(std::borrow::Cow::Borrowed("rebundlesum"));

#[derive(Debug, derive_more::Display)]
pub(super) struct Checksummed(pub Arc<dyn ObjectStore>);

fn checksum<'a>(content: impl IntoIterator<Item = &'a Bytes>) -> AttributeValue {
    let hasher = content.into_iter().fold(Sha256::new(), Digest::chain_update);
    const_hex::encode(hasher.finalize()).into()
}

#[async_trait]
impl ObjectStore for Checksummed {
    async fn put_opts(
        &self,
        path: &Path,
        body: PutPayload,
        mut options: PutOptions,
    ) -> Result<PutResult> {
        if matches!(path.extension(), Some("manifest" | "compactions")) {
            options.attributes.insert(KEY, checksum(&body));
        }
        self.0.put_opts(path, body, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let is_whole = options.range.is_none() && !options.head;
        let mut reply = self.0.get_opts(path, options).await?;
        let Some(expected) = reply.attributes.get(&KEY).filter(|_| is_whole) else {
            return Ok(reply);
        };
        let as_stream = |bytes| GetResultPayload::Stream(stream::iter([Ok(bytes)]).boxed());
        let body = GetResult {
            payload: std::mem::replace(&mut reply.payload, as_stream(Bytes::new())),
            meta: reply.meta.clone(),
            range: reply.range.clone(),
            attributes: Default::default(),
            extensions: Default::default(),
        };
        let content = body.bytes().await?;
        if checksum([&content]) == *expected {
            reply.payload = as_stream(content);
        } else {
            tracing::warn!(%path, "an object of the state fails its checksum");
            (reply.range, reply.meta.size) = (0..0, 0);
        }
        Ok(reply)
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
