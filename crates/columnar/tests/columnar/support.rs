//! A store that can be watched and broken, and shorthand for whole scans and writes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetRange, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload,
    PutResult, Result, UploadPart,
};
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use rebundle_columnar::{
    Error, FileWriter, Footer, Input, Scan, ScanOptions, WriteOptions, output_columns_with_block,
    scan_schema, unify,
};
use rebundle_model::BlockRange;
use rebundle_model::schema::Columns;
use rebundle_model::table::SourceFile;

pub const EVERY_BLOCK: BlockRange = BlockRange { start: 0, end: u64::MAX };

/// Its replies are copies, as over a network. It discards the parts of uploads, and reads zeros there.
#[derive(Debug, Default)]
pub struct Watched {
    pub inner: InMemory,
    pub latency: Duration,
    pub reads: AtomicUsize,
    pub ranges: std::sync::Mutex<Vec<std::ops::Range<u64>>>,
    pub down: AtomicBool,
    /// Of an upload in parts, only the first part can be read.
    pub loses_parts: bool,
    pub aborted: Arc<AtomicBool>,
    pub part_sizes: Arc<std::sync::Mutex<Vec<usize>>>,
}

impl Watched {
    pub fn with_latency(latency: Duration) -> Arc<Self> {
        Arc::new(Self { latency, ..Self::default() })
    }
}

impl std::fmt::Display for Watched {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("watched")
    }
}

fn outage() -> object_store::Error {
    object_store::Error::Generic { store: "watched", source: "it is down".into() }
}

#[async_trait]
impl ObjectStore for Watched {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.reads.fetch_add(1, Relaxed);
        if let Some(GetRange::Bounded(range)) = &options.range {
            self.ranges.lock().unwrap().push(range.clone());
        }
        if !self.latency.is_zero() {
            tokio::time::sleep(self.latency).await;
        }
        if self.down.load(Relaxed) {
            return Err(outage());
        }
        if let Some(GetRange::Bounded(range)) = options.range.clone()
            && self.inner.head(path).await?.size == 0
        {
            if self.loses_parts && range.start > 0 {
                return Err(outage());
            }
            let zeros = Bytes::from(vec![0; (range.end - range.start) as usize]);
            let payload = GetResultPayload::Stream(futures::stream::iter([Ok(zeros)]).boxed());
            return Ok(GetResult { payload, range, ..self.inner.get(path).await? });
        }
        let mut reply = self.inner.get_opts(path, options).await?;
        if let GetResultPayload::Stream(stream) = reply.payload {
            let copies = stream.map(|bytes| Ok(Bytes::copy_from_slice(&bytes?)));
            reply.payload = GetResultPayload::Stream(copies.boxed());
        }
        Ok(reply)
    }

    async fn put_opts(&self, path: &Path, body: PutPayload, opts: PutOptions) -> Result<PutResult> {
        self.inner.put_opts(path, body, opts).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        let inner = self.inner.put_multipart_opts(path, options).await?;
        let (latency, aborted, down) =
            (self.latency, self.aborted.clone(), self.down.load(Relaxed));
        Ok(Box::new(Discarding { inner, latency, aborted, down, sizes: self.part_sizes.clone() }))
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.inner.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.inner.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.inner.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.inner.copy_opts(from, to, options).await
    }
}

#[derive(Debug)]
struct Discarding {
    inner: Box<dyn MultipartUpload>,
    latency: Duration,
    aborted: Arc<AtomicBool>,
    down: bool,
    sizes: Arc<std::sync::Mutex<Vec<usize>>>,
}

#[async_trait]
impl MultipartUpload for Discarding {
    fn put_part(&mut self, part: PutPayload) -> UploadPart {
        self.sizes.lock().unwrap().push(part.content_length());
        let (sent, down) = (tokio::time::sleep(self.latency), self.down);
        async move {
            sent.await;
            drop(part);
            if down { Err(outage()) } else { Ok(()) }
        }
        .boxed()
    }

    async fn complete(&mut self) -> Result<PutResult> {
        self.inner.complete().await
    }

    async fn abort(&mut self) -> Result<()> {
        self.aborted.store(true, Relaxed);
        Ok(())
    }
}

pub fn stock_file(batch: &RecordBatch, properties: WriterProperties) -> Bytes {
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(batch).unwrap();
    writer.into_inner().unwrap().into()
}

/// Stores a file, and says what an import would.
pub async fn import(
    store: Arc<dyn ObjectStore>,
    key: &str,
    content: Bytes,
) -> (Input, ScanOptions) {
    let bytes = content.len() as u64;
    let etag = store.put(&Path::parse(key).unwrap(), content.into()).await.unwrap().e_tag.unwrap();
    let footer = Footer::read(&store, key, bytes, &etag).await.unwrap();
    let columns = Columns::Imported(unify([(key, footer.schema().as_ref())]).unwrap());
    let (bucket, key, rows) = ("data".to_owned(), key.to_owned(), footer.rows());
    let file = SourceFile {
        bucket,
        key,
        bytes,
        rows,
        footer_crc: None,
        origin: Default::default(),
        etag,
        blocks: EVERY_BLOCK,
    };
    (Input { store, file }, ScanOptions::new(scan_schema(&columns).unwrap()))
}

pub async fn read_all(inputs: Vec<Input>, options: ScanOptions) -> Result<RecordBatch, Error> {
    let (schema, most) = (options.schema.clone(), options.batch_rows);
    let (mut scan, mut batches) = (Scan::start(inputs, options), Vec::new());
    while let Some(next) = scan.next().await? {
        assert!(next.batch.num_rows() <= most);
        next.batch.columns().iter().for_each(|column| column.to_data().validate_full().unwrap());
        batches.push(next.batch);
    }
    Ok(concat_batches(&schema, &batches).unwrap())
}

/// Options for writing rows like these, whose block column is `block`.
pub fn write_options(like: &RecordBatch, memory: usize) -> WriteOptions {
    let mut columns = output_columns_with_block(&like.schema(), "block").unwrap();
    columns.iter_mut().zip(1..).for_each(|(column, id)| column.id = id);
    WriteOptions { columns, block_column: "block".into(), blocks: EVERY_BLOCK, memory }
}

pub async fn own_file(batches: &[RecordBatch], options: &WriteOptions) -> Bytes {
    let store = Arc::new(InMemory::new());
    let mut writer = FileWriter::new(store.clone(), "file".into(), options).unwrap();
    for batch in batches {
        writer.write(batch).await.unwrap();
    }
    writer.finish().await.unwrap().unwrap();
    store.get(&"file".into()).await.unwrap().bytes().await.unwrap()
}
