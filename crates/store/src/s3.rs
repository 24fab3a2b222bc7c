//! The S3 operations that rebundle and Iceberg readers use.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use futures::TryStreamExt;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use s3s::dto::*;
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, s3_error};
use uuid::Uuid;

use crate::blocking;
use crate::bucket::Bucket;
use crate::checksum::{Verifier, checksums_of};
use crate::listing::{self, MAX_PAGE};
use crate::multipart::{Upload, UploadName};
use crate::object::{self, Attributes, Description, Draft};

type Answer<T> = S3Result<S3Response<T>>;

pub struct Backend {
    pub buckets: BTreeMap<String, Arc<Bucket>>,
    /// What the buckets' and the drafts' paths start from.
    pub _folder: std::fs::File,
    pub drafts: Arc<Path>,
    pub uploads: Mutex<BTreeMap<UploadName, Arc<Upload>>>,
    pub sent_bytes: Counter,
    pub received_bytes: Counter,
}

fn etag(description: &Description) -> Option<ETag> {
    Some(ETag::Strong(description.etag.clone()))
}

fn matches(condition: &ETagCondition, description: &Description) -> bool {
    condition.as_etag().is_none_or(|wanted| wanted.value() == description.etag)
}

struct Conditions {
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
}

impl Conditions {
    /// `excluded` is the answer when `If-None-Match` matches, which differs for reads and writes.
    fn check(&self, current: Option<&Description>, excluded: fn() -> S3Error) -> S3Result<()> {
        match (current, &self.if_match, &self.if_none_match) {
            (None, Some(_), _) => Err(s3_error!(NoSuchKey)),
            (Some(current), Some(wanted), _) if !matches(wanted, current) => {
                Err(s3_error!(PreconditionFailed))
            }
            (Some(current), _, Some(unwanted)) if matches(unwanted, current) => Err(excluded()),
            _ => Ok(()),
        }
    }

    fn allow_read(&self, current: &Description) -> S3Result<()> {
        self.check(Some(current), || s3_error!(NotModified))
    }

    fn allow_write(&self, current: Option<&Description>) -> S3Result<()> {
        self.check(current, || s3_error!(PreconditionFailed))
    }
}

fn attributes(content_type: Option<ContentType>, metadata: Option<Metadata>) -> Attributes {
    Attributes { content_type, metadata: metadata.into_iter().flatten().collect(), upload: None }
}

fn metadata(description: &Description) -> Option<Metadata> {
    Some(description.attributes.metadata.clone().into_iter().collect())
}

/// A 500, which clients retry: a full or failing disk only delays them.
fn disk_error(error: io::Error) -> S3Error {
    tracing::warn!(%error, "a request failed");
    s3_error!(InternalError, "{error}")
}

fn page_size(asked: Option<i32>) -> usize {
    asked.map_or(MAX_PAGE, |asked| (asked.max(1) as usize).min(MAX_PAGE))
}

impl Backend {
    fn bucket(&self, name: &str) -> S3Result<Arc<Bucket>> {
        self.buckets.get(name).cloned().ok_or_else(|| s3_error!(NoSuchBucket))
    }

    fn upload(&self, name: &UploadName) -> S3Result<Arc<Upload>> {
        self.uploads.lock().get(name).cloned().ok_or_else(|| s3_error!(NoSuchUpload))
    }

    async fn end_upload(&self, name: &UploadName) -> bool {
        let upload = self.uploads.lock().remove(name);
        // Dropping an upload removes its parts' files.
        blocking(move || upload.is_some()).await
    }

    async fn receive(&self, body: Option<StreamingBlob>, expected: Checksum) -> S3Result<Draft> {
        let mut verifier = Verifier::new(expected);
        let body = body.unwrap_or_else(|| s3s::Body::empty().into()).map_err(io::Error::other);
        let body = body.inspect_ok(|bytes| verifier.update(bytes));
        let draft = Draft::receive(self.drafts.clone(), body).await.map_err(disk_error)?;
        self.received_bytes.inc_by(draft.size);
        verifier.finish().map(|()| draft)
    }
}

#[async_trait::async_trait]
impl S3 for Backend {
    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Answer<HeadBucketOutput> {
        self.bucket(&request.input.bucket).map(|_| S3Response::new(Default::default()))
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Answer<HeadObjectOutput> {
        let HeadObjectInput { bucket, key, if_match, if_none_match, .. } = request.input;
        let stored = self.bucket(&bucket)?.head(&key).ok_or_else(|| s3_error!(NoSuchKey))?;
        let description = &stored.description;
        Conditions { if_match, if_none_match }.allow_read(description)?;
        Ok(S3Response::new(HeadObjectOutput {
            accept_ranges: Some("bytes".into()),
            content_length: Some(description.size as i64),
            content_type: description.attributes.content_type.clone(),
            e_tag: etag(description),
            last_modified: Some(description.modified.into()),
            metadata: metadata(description),
            ..Default::default()
        }))
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Answer<GetObjectOutput> {
        let GetObjectInput { bucket, key, if_match, if_none_match, range, .. } = request.input;
        let bucket = self.bucket(&bucket)?;
        let found = blocking(move || bucket.get(&key)).await.map_err(disk_error)?;
        let (stored, file) = found.ok_or_else(|| s3_error!(NoSuchKey))?;
        let description = &stored.description;
        Conditions { if_match, if_none_match }.allow_read(description)?;
        let size = description.size;
        let bytes = range.map_or(Ok(0..size), |range| range.check(size))?;
        let content_range = range.and(bytes.end.checked_sub(1));
        let content_range =
            content_range.map(|last| format!("bytes {}-{last}/{size}", bytes.start));
        let sent_bytes = self.sent_bytes.clone();
        let body = object::send(file, bytes.clone()).inspect_ok(move |chunk| {
            sent_bytes.inc_by(chunk.len() as u64);
        });
        Ok(S3Response::new(GetObjectOutput {
            body: Some(StreamingBlob::wrap(body)),
            content_length: Some((bytes.end - bytes.start) as i64),
            content_range,
            content_type: description.attributes.content_type.clone(),
            e_tag: etag(description),
            last_modified: Some(description.modified.into()),
            metadata: metadata(description),
            ..Default::default()
        }))
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Answer<PutObjectOutput> {
        let input = request.input;
        let bucket = self.bucket(&input.bucket)?;
        let conditions =
            Conditions { if_match: input.if_match, if_none_match: input.if_none_match };
        let attributes = attributes(input.content_type, input.metadata);
        let draft = self.receive(input.body, checksums_of!(input)).await?;
        let put =
            move || bucket.put(input.key, draft, attributes, |now| conditions.allow_write(now));
        let stored = blocking(put).await.map_err(disk_error)??;
        let e_tag = etag(&stored.description);
        Ok(S3Response::new(PutObjectOutput { e_tag, ..Default::default() }))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Answer<DeleteObjectOutput> {
        let bucket = self.bucket(&request.input.bucket)?;
        blocking(move || bucket.delete(&request.input.key)).await.map_err(disk_error)?;
        Ok(S3Response::new(Default::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Answer<DeleteObjectsOutput> {
        let bucket = self.bucket(&request.input.bucket)?;
        let delete = move |object: ObjectIdentifier| {
            bucket.delete(&object.key)?;
            Ok(DeletedObject { key: Some(object.key), ..Default::default() })
        };
        let objects = request.input.delete.objects;
        let deleted = blocking(|| objects.into_iter().map(delete).collect::<io::Result<_>>()).await;
        let deleted = Some(deleted.map_err(disk_error)?);
        Ok(S3Response::new(DeleteObjectsOutput { deleted, ..Default::default() }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Answer<ListObjectsV2Output> {
        let input = request.input;
        let after = input.continuation_token.as_deref().or(input.start_after.as_deref());
        let page = listing::page(
            &self.bucket(&input.bucket)?.index(),
            input.prefix.as_deref().unwrap_or_default(),
            input.delimiter.as_deref().unwrap_or_default(),
            after.unwrap_or_default(),
            page_size(input.max_keys),
        );
        let objects = page.objects.iter().map(|stored| Object {
            key: Some(stored.description.key.clone()),
            size: Some(stored.description.size as i64),
            e_tag: etag(&stored.description),
            last_modified: Some(stored.description.modified.into()),
            ..Default::default()
        });
        let folder = |prefix| CommonPrefix { prefix: Some(prefix) };
        Ok(S3Response::new(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: input.prefix,
            delimiter: input.delimiter,
            key_count: Some((page.objects.len() + page.folders.len()) as i32),
            contents: Some(objects.collect()),
            common_prefixes: Some(page.folders.into_iter().map(folder).collect()),
            is_truncated: Some(page.next.is_some()),
            next_continuation_token: page.next,
            ..Default::default()
        }))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Answer<CreateMultipartUploadOutput> {
        let CreateMultipartUploadInput { bucket, key, content_type, metadata, .. } = request.input;
        self.bucket(&bucket)?;
        let name = UploadName { bucket, key, id: Uuid::new_v4().to_string() };
        let upload = Some(name.id.clone());
        let upload = Upload::new(Attributes { upload, ..attributes(content_type, metadata) });
        self.uploads.lock().insert(name.clone(), Arc::new(upload));
        Ok(S3Response::new(CreateMultipartUploadOutput {
            bucket: Some(name.bucket),
            key: Some(name.key),
            upload_id: Some(name.id),
            ..Default::default()
        }))
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Answer<UploadPartOutput> {
        let expected = checksums_of!(request.input);
        let UploadPartInput { bucket, key, upload_id: id, part_number, body, .. } = request.input;
        let upload = self.upload(&UploadName { bucket, key, id })?;
        let part = self.receive(body, expected).await?;
        let e_tag = Some(ETag::Strong(part.etag.clone()));
        upload.add(part_number, part)?;
        Ok(S3Response::new(UploadPartOutput { e_tag, ..Default::default() }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Answer<CompleteMultipartUploadOutput> {
        let input = request.input;
        let bucket = self.bucket(&input.bucket)?;
        let name = UploadName { bucket: input.bucket, key: input.key, id: input.upload_id };
        let conditions =
            Conditions { if_match: input.if_match, if_none_match: input.if_none_match };
        let stored = match self.upload(&name) {
            Ok(upload) => {
                let named = input.multipart_upload.and_then(|upload| upload.parts);
                let parts = upload.chosen(&named.unwrap_or_default())?;
                let (drafts, key) = (self.drafts.clone(), name.key.clone());
                let put = move || {
                    let draft = Draft::join(&drafts, &parts)?;
                    bucket.put(key, draft, upload.attributes.clone(), |now| {
                        conditions.allow_write(now)
                    })
                };
                blocking(put).await.map_err(disk_error)??
            }
            Err(unknown) => bucket
                .head(&name.key)
                .filter(|stored| stored.description.attributes.upload.as_ref() == Some(&name.id))
                .ok_or(unknown)?,
        };
        self.end_upload(&name).await;
        Ok(S3Response::new(CompleteMultipartUploadOutput {
            bucket: Some(name.bucket),
            key: Some(name.key),
            e_tag: etag(&stored.description),
            ..Default::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Answer<AbortMultipartUploadOutput> {
        let AbortMultipartUploadInput { bucket, key, upload_id: id, .. } = request.input;
        let existed = self.end_upload(&UploadName { bucket, key, id }).await;
        existed.then(|| S3Response::new(Default::default())).ok_or_else(|| s3_error!(NoSuchUpload))
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Answer<ListMultipartUploadsOutput> {
        let input = request.input;
        self.bucket(&input.bucket)?;
        let prefix = input.prefix.as_deref().unwrap_or_default();
        let past_marker = |name: &UploadName| match (&input.key_marker, &input.upload_id_marker) {
            (None, _) => true,
            (Some(key), None) => name.key > *key,
            (Some(key), Some(id)) => (&name.key, &name.id) > (key, id),
        };
        let uploads = self.uploads.lock();
        let mut wanted = uploads.iter().filter(|(name, _)| {
            name.bucket == input.bucket && name.key.starts_with(prefix) && past_marker(name)
        });
        let page: Vec<_> = (wanted.by_ref().take(page_size(input.max_uploads)))
            .map(|(name, upload)| MultipartUpload {
                key: Some(name.key.clone()),
                upload_id: Some(name.id.clone()),
                initiated: Some(upload.started.into()),
                ..Default::default()
            })
            .collect();
        let last = wanted.next().and(page.last());
        Ok(S3Response::new(ListMultipartUploadsOutput {
            bucket: Some(input.bucket.clone()),
            is_truncated: Some(last.is_some()),
            next_key_marker: last.and_then(|last| last.key.clone()),
            next_upload_id_marker: last.and_then(|last| last.upload_id.clone()),
            uploads: Some(page),
            ..Default::default()
        }))
    }
}
