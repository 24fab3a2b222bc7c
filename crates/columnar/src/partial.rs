//! A partial: the rows that one task of a [stage](rebundle_model::stages) gives, sorted by their places
//! so that a reader fetches only its own.
//!
//! It is chunks of Arrow IPC, which holds any type, and then an index of them. Rows are sorted as many at
//! a time as fit in memory, so a place may have a chunk in each such run. Its rows keep their order.
//!
//! Runs whose places are all over, as hashes are, can be merged on scratch disk. A reader then finds its chunks
//! of many runs side by side, and takes them with one request.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt16Array, UInt64Array};
use arrow::compute::{cast, concat_batches, interleave};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, UInt64Type};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamWriter;
use bytes::{Buf, BufMut, Bytes};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use rebundle_model::job::DataFile;
use rebundle_model::stages::BUCKETS;
use rebundle_model::{BlockRange, Problem};
use tokio_util::task::AbortOnDropHandle;

use crate::read::object::Object;
use crate::scratch::{Frame, OpenScratch, ScratchFile};
use crate::write::upload::{Upload, Uploaded};
use crate::{Error, Io, Scale, unpinned, weight};

/// A reader fetches up to a chunk too much at each end of its places, in each run.
const CHUNKS_IN_RUN: usize = 256;
const MIN_CHUNK_BYTES: usize = 32 << 10;
/// So that a partial takes about half a gigabyte of scratch at most.
const MERGED_RUNS: usize = 16;
/// A chunk that is merged has no places from both sides of a multiple of this.
const PLACES_IN_GROUP: u64 = BUCKETS.div_ceil(CHUNKS_IN_RUN as u64);
/// The first read of a file. It has the index, and all of a small file.
const TAIL_BYTES: u64 = 64 << 10;
const READ_BYTES: u64 = 2 << 20;
const READS_AT_ONCE: usize = 8;
const FILES_AT_ONCE: usize = 32;
const ENTRY_BYTES: usize = 28;

struct Chunk {
    places: BlockRange,
    bytes: Range<u64>,
    crc: u32,
}

/// Nothing is visible in the store until [`Self::finish`]. Dropping the writer abandons the file.
pub struct PartialWriter {
    key: String,
    schema: SchemaRef,
    memory: usize,
    run: Vec<Vec<ArrayRef>>,
    /// Each row's place, and where in `run` it is.
    order: Vec<(u64, u32, u32)>,
    run_bytes: usize,
    chunks: Vec<Chunk>,
    rows: u64,
    upload: Upload,
    /// Where runs are merged, if they are.
    scratch: Option<PathBuf>,
    merging: Option<Merging>,
}

/// Runs that are yet to be uploaded.
struct Merging {
    file: OpenScratch,
    chunks: Vec<(BlockRange, Frame)>,
    runs: usize,
}

impl PartialWriter {
    pub fn new(
        store: Arc<dyn ObjectStore>,
        key: &str,
        schema: &Schema,
        memory: usize,
        io: Io,
    ) -> Result<Self, Error> {
        let mut upload = Upload::new(store, key, memory)?;
        upload.set_io(io);
        let (run, order, run_bytes, chunks, rows, scratch, merging) = Default::default();
        Ok(Self {
            key: key.into(),
            schema: Arc::new(schema.clone()),
            memory,
            run,
            order,
            run_bytes,
            chunks,
            rows,
            upload,
            scratch,
            merging,
        })
    }

    /// For places that are buckets.
    #[must_use]
    pub fn merging_in(self, scratch: &Path) -> Self {
        Self { scratch: Some(scratch.into()), ..self }
    }

    /// Takes a place for each row. Waits while the store is slow.
    pub async fn write(&mut self, rows: &RecordBatch, places: &[u64]) -> Result<(), Error> {
        let batch = self.run.len() as u32;
        self.order.extend(places.iter().zip(0..).map(|(place, row)| (*place, batch, row)));
        let columns: Vec<_> = rows.columns().iter().map(unpinned).collect();
        // Even an array of one row has its buffers.
        let overhead = 16 * places.len() + 256 * columns.len();
        self.run_bytes += weight(&columns, 0..places.len(), Scale::Memory) + overhead;
        self.run.push(columns);
        if self.run_bytes >= self.memory {
            if let Some(folder) = self.scratch.as_ref().filter(|_| self.merging.is_none()) {
                let file = ScratchFile::new_in(folder).and_then(|it| it.open());
                let file = file.map_err(|it| scratch_error(&self.key, &it))?;
                self.merging = Some(Merging { file, chunks: Vec::new(), runs: 0 });
            }
            self.end_run().await?;
        }
        Ok(())
    }

    async fn end_run(&mut self) -> Result<(), Error> {
        let (run, mut order) = (std::mem::take(&mut self.run), std::mem::take(&mut self.order));
        order.sort_by_key(|(place, ..)| *place);
        let chunks =
            (std::mem::take(&mut self.run_bytes) / MIN_CHUNK_BYTES).clamp(1, CHUNKS_IN_RUN);
        let mut most = order.len().div_ceil(chunks).max(1);
        let group = self.merging.as_ref().map_or(u64::MAX, |_| PLACES_IN_GROUP);
        // An ordinary group is one chunk.
        most *= if self.merging.is_some() { 2 } else { 1 };
        let groups = order.chunk_by(|a, b| a.0 / group == b.0 / group);
        for rows in Vec::from_iter(groups.flat_map(|it| it.chunks(most))) {
            let encoded = self.encode(&run, rows).map_err(|error| {
                Problem::invalid(format!("rows cannot be passed to the next stage: {error}"))
            })?;
            let places = BlockRange { start: rows[0].0, end: rows[rows.len() - 1].0 + 1 };
            let Some(Merging { file, chunks, .. }) = &mut self.merging else {
                self.put(places, encoded).await?;
                continue;
            };
            chunks
                .push((places, file.append(&encoded).map_err(|it| scratch_error(&self.key, &it))?));
        }
        self.rows += order.len() as u64;
        self.merging.iter_mut().for_each(|it| it.runs += 1);
        if self.merging.as_ref().is_some_and(|it| it.runs == MERGED_RUNS) {
            self.merge().await?;
        }
        Ok(())
    }

    async fn merge(&mut self) -> Result<(), Error> {
        let Some(Merging { file, mut chunks, .. }) = self.merging.take() else { return Ok(()) };
        chunks.sort_by_key(|(places, _)| places.start / PLACES_IN_GROUP);
        for (places, frame) in chunks {
            self.put(places, file.read(frame).map_err(|it| scratch_error(&self.key, &it))?).await?;
        }
        Ok(())
    }

    async fn put(&mut self, places: BlockRange, encoded: Vec<u8>) -> Result<(), Error> {
        let (start, crc) = (self.upload.bytes(), crc32fast::hash(&encoded));
        self.upload.append(encoded.into_boxed_slice().into());
        self.chunks.push(Chunk { places, bytes: start..self.upload.bytes(), crc });
        self.upload.send(0).await
    }

    fn encode(
        &self,
        run: &[Vec<ArrayRef>],
        rows: &[(u64, u32, u32)],
    ) -> Result<Vec<u8>, ArrowError> {
        let picks: Vec<_> =
            rows.iter().map(|(_, batch, row)| (*batch as usize, *row as usize)).collect();
        let pick = |at: usize| {
            let arrays: Vec<_> = run.iter().map(|columns| columns[at].as_ref()).collect();
            interleave(&arrays, &picks).map(|it| unpinned(&it))
        };
        let mut columns =
            (0..self.schema.fields().len()).map(pick).collect::<Result<Vec<_>, _>>()?;
        let places = rows.iter().map(|it| it.0);
        let places: ArrayRef = match u16::try_from(rows[rows.len() - 1].0) {
            Ok(_) => Arc::new(UInt16Array::from_iter_values(places.map(|it| it as u16))),
            Err(_) => Arc::new(UInt64Array::from_iter_values(places)),
        };
        let place = Arc::new(Field::new("place", places.data_type().clone(), false));
        let fields = Vec::from_iter(self.schema.fields().iter().cloned().chain([place]));
        columns.push(places);
        let rows = RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?;
        let room = Vec::with_capacity(rows.get_array_memory_size());
        let mut writer = StreamWriter::try_new(room, rows.schema_ref())?;
        writer.write(&rows)?;
        writer.into_inner()
    }

    /// Stores the file. Without rows there is none.
    pub async fn finish(mut self) -> Result<Option<DataFile>, Error> {
        self.end_run().await?;
        self.merge().await?;
        let join = |a: BlockRange, b: BlockRange| BlockRange {
            start: a.start.min(b.start),
            end: a.end.max(b.end),
        };
        let Some(blocks) = self.chunks.iter().map(|it| it.places).reduce(join) else {
            return Ok(None);
        };
        let mut index = Vec::new();
        for Chunk { places, bytes, crc } in &self.chunks {
            [places.start, places.end, bytes.end].into_iter().for_each(|it| index.put_u64(it));
            index.put_u32(*crc);
        }
        index.put_u64(self.upload.bytes());
        let footer_crc = Some(crc32fast::hash(&index));
        self.upload.append(index.into());
        let Uploaded { key, bytes, checksum, etag } = self.upload.finish().await?;
        Ok(Some(DataFile {
            key,
            bytes,
            rows: self.rows,
            checksum,
            etag,
            footer_crc,
            blocks,
            times: Vec::new(),
        }))
    }
}

fn scratch_error(key: &str, error: &std::io::Error) -> Error {
    Error::Scratch { key: key.into(), reason: error.to_string() }
}

/// The rows of `files` that have one of these `places`, in order. `on_fetch` hears of each read's bytes.
pub fn read_partials(
    store: Arc<dyn ObjectStore>,
    files: Vec<DataFile>,
    places: BlockRange,
    io: Io,
    on_fetch: impl Fn(u64) + Send + 'static,
) -> impl Stream<Item = Result<RecordBatch, Error>> + Send + 'static {
    let open = move |file| Partial::reads(Arc::clone(&store), file, places, io.clone());
    let reads = stream::iter(files).map(open).buffered(FILES_AT_ONCE);
    let reads = reads.map_ok(|reads| stream::iter(reads).map(|it| Ok(it.fetch()))).try_flatten();
    reads.try_buffered(READS_AT_ONCE).map(move |fetched: Result<(Read, Bytes), Error>| {
        let (read, bytes) = fetched?;
        on_fetch(bytes.len() as u64);
        read.decode(bytes, places).map_err(|error| Error::corrupt(&read.file.object.key, error))
    })
}

#[derive(Clone)]
struct Partial {
    object: Arc<Object>,
    tail: Bytes,
    io: Io,
}

/// Chunks that follow one another.
struct Read {
    file: Partial,
    chunks: Vec<Chunk>,
}

impl Partial {
    async fn reads(
        store: Arc<dyn ObjectStore>,
        DataFile { key, bytes, etag, footer_crc, .. }: DataFile,
        places: BlockRange,
        io: Io,
    ) -> Result<Vec<Read>, Error> {
        let object =
            Arc::new(Object { store, key, bytes, etag, counts: Arc::default(), scanned: None });
        let mut file = Self { object, tail: Bytes::new(), io };
        file.tail = file.fetch(bytes.saturating_sub(TAIL_BYTES)..bytes).await?;
        let start = file.tail.last_chunk().map_or(0, |it| u64::from_be_bytes(*it));
        // No chunk is smaller than its entry, so a damaged start cannot have all of a file fetched.
        let index = file.fetch(start.clamp(bytes - bytes / 4, bytes)..bytes).await?;
        if Some(crc32fast::hash(&index)) != footer_crc {
            return Err(Error::corrupt(&file.object.key, "its index fails its checksum"));
        }
        let (mut reads, mut start) = (Vec::<Read>::new(), 0);
        for mut entry in index.chunks_exact(ENTRY_BYTES) {
            let own = BlockRange { start: entry.get_u64(), end: entry.get_u64() };
            let chunk = Chunk { places: own, bytes: start..entry.get_u64(), crc: entry.get_u32() };
            start = chunk.bytes.end;
            let has_room = |it: &&mut Read| {
                it.bytes().end == chunk.bytes.start && start - it.bytes().start <= READ_BYTES
            };
            match reads.last_mut().filter(has_room) {
                _ if !own.overlaps(places) => {}
                Some(read) => read.chunks.push(chunk),
                None => reads.push(Read { file: file.clone(), chunks: vec![chunk] }),
            }
        }
        Ok(reads)
    }

    async fn fetch(&self, range: Range<u64>) -> Result<Bytes, Error> {
        if let Some(start) = range.start.checked_sub(self.object.bytes - self.tail.len() as u64) {
            return Ok(self.tail.slice(start as usize..(start + range.end - range.start) as usize));
        }
        let object = Arc::clone(&self.object);
        let read = AbortOnDropHandle::new(self.io.spawn(async move { object.read(range).await }));
        read.await.map_err(|error| Error::store(&self.object.key, error))?
    }
}

impl Read {
    fn bytes(&self) -> Range<u64> {
        self.chunks[0].bytes.start..self.chunks[self.chunks.len() - 1].bytes.end
    }

    async fn fetch(self) -> Result<(Self, Bytes), Error> {
        let bytes = self.file.fetch(self.bytes()).await?;
        Ok((self, bytes))
    }

    fn decode(&self, mut bytes: Bytes, wanted: BlockRange) -> Result<RecordBatch, ArrowError> {
        let mut batches = Vec::new();
        for chunk in &self.chunks {
            let encoded = bytes.split_to((chunk.bytes.end - chunk.bytes.start) as usize);
            let is_sound = crc32fast::hash(&encoded) == chunk.crc;
            let rows = is_sound.then(|| StreamDecoder::new().decode(&mut encoded.into()));
            let Some(mut rows) = rows.transpose()?.flatten() else {
                return Err(ArrowError::IpcError("a chunk fails its checksum".into()));
            };
            let places = cast(&rows.remove_column(rows.num_columns() - 1), &DataType::UInt64)?;
            let places = places.as_primitive::<UInt64Type>().values();
            let [start, end] =
                [wanted.start, wanted.end].map(|at| places.partition_point(|it| *it < at));
            batches.push(rows.slice(start, end - start));
        }
        concat_batches(batches[0].schema_ref(), &batches)
    }
}
