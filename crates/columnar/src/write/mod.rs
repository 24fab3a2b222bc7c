//! Writes one Parquet file of a target, in bounded memory.

mod boolean;
mod budget;
mod column;
mod compress;
mod delta;
mod dictionary;
mod encoder;
mod fallback;
mod frame;
mod huffman;
mod hyperloglog;
mod packing;
mod pages;
mod read_back;
mod row_group;
mod time_bounds;
pub(crate) mod upload;
mod values;

use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, SchemaRef};
use futures::future::OptionFuture;
use object_store::ObjectStore;
use parquet::arrow::ArrowSchemaConverter;
use parquet::file::metadata::{
    FileMetaData, ParquetMetaData, ParquetMetaDataWriter, RowGroupMetaData,
};
use parquet::schema::types::SchemaDescPtr;
use rebundle_model::job::DataFile;
use rebundle_model::schema::Column;
use rebundle_model::{BlockRange, Problem};

use self::budget::EncodingBudget;
pub use self::budget::MinEntries;
use self::row_group::{RowGroup, open_pages_bytes};
use self::upload::{Upload, Uploaded};
use crate::weight::{Scale, light_rows};
use crate::{Error, Io, conform_keeping_layouts, target_schema};

/// Parquet cannot cut a value in two, and readers hold a page at a time.
const MAX_ROW_BYTES: usize = 64 << 20;

const MIN_SPARE_BYTES: usize = 2 << 20;
const CREATED_BY: &str =
    concat!("rebundle version ", env!("CARGO_PKG_VERSION"), " (build release)");

#[derive(Clone, Debug)]
pub struct WriteOptions {
    pub columns: Vec<Column>,
    /// Empty for a table without blocks, whose rows count as of block 0.
    pub block_column: String,
    /// The blocks that rows may be from.
    pub blocks: BlockRange,
    /// Bytes for the open row group and for the upload. S3's parts are at least 5 MiB, so a large
    /// file cannot be written in under 12 MiB.
    pub memory: usize,
}

/// Nothing is visible in the store until [`Self::finish`]. Dropping the writer abandons the file.
pub struct FileWriter {
    schema: SchemaRef,
    block_column: Option<usize>,
    allowed: BlockRange,
    seen: Option<BlockRange>,
    rows: u64,
    /// For the open row group and the upload together.
    memory: usize,

    layout: SchemaDescPtr,
    group: Option<RowGroup>,
    groups: Vec<RowGroupMetaData>,
    budget: EncodingBudget,
    upload: Upload,
    /// A write failed or was dropped part way, so the file would lack rows or bytes.
    torn: bool,
}

impl FileWriter {
    pub fn new(
        store: Arc<dyn ObjectStore>,
        key: String,
        options: &WriteOptions,
    ) -> Result<Self, Error> {
        let schema = target_schema(&options.columns);
        let layout = ArrowSchemaConverter::new().convert(&schema).map_err(unwritable)?;
        // Some is kept for the step that overfills a row group, and for compressing its pages.
        let memory =
            options.memory - (options.memory / 8).max(MIN_SPARE_BYTES).min(options.memory / 2);
        let mut upload = Upload::new(store, &key, memory)?;
        upload.append("PAR1".into());
        let name = &options.block_column;
        let block_column = (!name.is_empty()).then(|| schema.index_of(name));
        Ok(Self {
            block_column: block_column.transpose().map_err(unwritable)?,
            allowed: options.blocks,
            seen: None,
            rows: 0,
            memory,
            layout: Arc::new(layout),
            group: None,
            groups: Vec::new(),
            budget: EncodingBudget::default(),
            upload,
            torn: false,
            schema,
        })
    }

    /// Has its requests run there, and its uploads draw on that pool and not on its own memory.
    pub fn with_io(mut self, io: Io) -> Self {
        self.upload.set_io(io);
        self
    }

    /// Has it learn from the earlier files of the same columns, and teach the later ones.
    pub fn with_min_entries(mut self, entries: MinEntries) -> Self {
        self.budget.min_entries = entries;
        self
    }

    /// Adds rows, cast to the target's columns. Waits while the store is slow.
    pub async fn write(&mut self, batch: &RecordBatch) -> Result<(), Error> {
        if batch.num_rows() == 0 {
            return Ok(());
        }
        self.check_whole()?;
        self.torn = true;
        let batch = conform_keeping_layouts(batch, &self.schema)?;
        self.note_blocks(&batch)?;
        self.rows += batch.num_rows() as u64;
        let mut start = 0;
        while start < batch.num_rows() {
            let step = start..batch.num_rows().min(start + row_group::STEP_ROWS);
            let (rows, bytes) = light_rows(batch.columns(), step, self.memory / 16, Scale::File);
            if bytes > MAX_ROW_BYTES {
                let message = format!("a row has {bytes} bytes; the limit is {MAX_ROW_BYTES}");
                return Err(Problem::invalid(message).hint("split it into several rows").into());
            }
            self.update_budget();
            let group = match &mut self.group {
                Some(group) => group,
                closed => closed.insert(
                    RowGroup::new(&self.schema, self.layout.clone(), self.memory)
                        .map_err(unwritable)?,
                ),
            };
            group.write(&batch.slice(start, rows), &mut self.budget).map_err(unwritable)?;
            start += rows;
            let room = self.memory.saturating_sub(self.upload.unsent_bytes());
            if group.is_full(room.max(self.memory / 2)) {
                self.close_group()?;
            }
            let used = self.group.as_ref().map_or(open_pages_bytes(self.memory), RowGroup::memory);
            self.upload.send(used).await?;
        }
        self.torn = false;
        Ok(())
    }

    fn check_whole(&self) -> Result<(), Problem> {
        if self.torn { Err(unwritable("an earlier write did not finish")) } else { Ok(()) }
    }

    fn update_budget(&mut self) {
        let held = self.group.as_ref().map_or(0, RowGroup::memory) + self.upload.unsent_bytes();
        self.budget.free_memory = self.memory.saturating_sub(held);
        self.budget.file_bytes = self.bytes();
    }

    fn close_group(&mut self) -> Result<(), Problem> {
        self.update_budget();
        if let Some(group) = self.group.take() {
            let closed = group
                .finish(self.groups.len(), &mut self.upload, &mut self.budget)
                .map_err(unwritable)?;
            self.groups.push(closed);
        }
        Ok(())
    }

    fn note_blocks(&mut self, batch: &RecordBatch) -> Result<(), Problem> {
        let Some(column) = self.block_column else {
            self.seen = Some(BlockRange { start: 0, end: 1 });
            return Ok(());
        };
        let name = self.schema.field(column).name();
        let stray = |what: String| {
            Problem::invalid(what).hint("each row must keep the block of the input that it is from")
        };
        let blocks = cast(batch.column(column), &DataType::Int64).map_err(unwritable)?;
        let blocks = blocks.as_primitive::<Int64Type>();
        let (0, Some((lowest, highest))) = (blocks.null_count(), packing::bounds(blocks.values()))
        else {
            return Err(stray(format!("a row's `{name}` is null")));
        };
        let BlockRange { start, end } = self.allowed;
        for block in [lowest, highest] {
            if !u64::try_from(block).is_ok_and(|block| (start..end).contains(&block)) {
                return Err(stray(format!(
                    "a row's `{name}` is {block}, outside its bundle, blocks {start}:{end}"
                )));
            }
        }
        let (start, end) = (lowest as u64, highest as u64 + 1);
        let seen = self.seen.get_or_insert(BlockRange { start, end });
        *seen = BlockRange { start: seen.start.min(start), end: seen.end.max(end) };
        Ok(())
    }

    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// About the size of the file, were it finished now.
    pub fn bytes(&self) -> u64 {
        self.upload.bytes() + self.group.as_ref().map_or(0, RowGroup::bytes) as u64
    }

    /// The memory of its open row group, and of output that is too little to be sent yet.
    pub fn held(&self) -> [usize; 2] {
        [self.group.as_ref().map_or(0, RowGroup::memory), self.upload.unsent_bytes()]
    }

    /// Ends the open row group early, which frees most of its memory.
    pub async fn flush(&mut self) -> Result<(), Error> {
        self.check_whole()?;
        self.torn = true;
        self.close_group()?;
        self.upload.send(0).await?;
        self.torn = false;
        Ok(())
    }

    /// Stores the file. Without rows there is none.
    pub async fn finish(self) -> Result<Option<DataFile>, Error> {
        OptionFuture::from(self.close()?).await.transpose()
    }

    /// Encodes the rest, and starts to send it. The future only waits for the store.
    pub fn close(
        mut self,
    ) -> Result<Option<impl Future<Output = Result<DataFile, Error>> + Send>, Error> {
        self.check_whole()?;
        let Some(blocks) = self.seen else { return Ok(None) };
        self.close_group()?;
        let file = FileMetaData::new(
            2,
            self.rows as i64,
            Some(CREATED_BY.into()),
            None,
            self.layout,
            None,
        );
        let (metadata, mut footer) = (ParquetMetaData::new(file, self.groups), Vec::new());
        ParquetMetaDataWriter::new(&mut footer, &metadata).finish().map_err(unwritable)?;
        let footer_crc = Some(crc32fast::hash(&footer));
        self.upload.append(footer.into());
        let times = time_bounds::of(&metadata);
        let (rows, uploaded) = (self.rows, self.upload.finish());
        Ok(Some(async move {
            let Uploaded { key, bytes, checksum, etag } = uploaded.await?;
            Ok(DataFile { key, bytes, rows, checksum, etag, footer_crc, blocks, times })
        }))
    }
}

fn unwritable(error: impl std::fmt::Display) -> Problem {
    Problem::invalid(format!("the output cannot be written as Parquet: {error}"))
}
