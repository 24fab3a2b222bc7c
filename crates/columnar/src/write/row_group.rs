//! The open row group: a writer for each top-level column.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, FieldRef, Schema};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, ZstdLevel};
use parquet::errors::Result;
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::schema::types::SchemaDescPtr;

use super::boolean::BooleanColumn;
use super::budget::EncodingBudget;
use super::column::FlatColumn;
use super::dictionary::MAX_ENTRIES;
use super::history::History;
use super::upload::Upload;
use super::values::ValueBuffer;
use crate::page_header::{PageHeader, PageKind};

/// The most rows that one call may add.
pub(super) const STEP_ROWS: usize = 8192;
const MAX_ROWS: usize = MAX_ENTRIES - STEP_ROWS;
/// With more for each column, dictionaries outgrow the cache and lose more time than they save bytes.
const LEAF_BYTES: usize = 3 << 19;
const MIN_BYTES: usize = 12 << 20;
/// Keeps every offset in a row group far below 2^31.
const MAX_BYTES: usize = 128 << 20;
/// Pages of this size compress about as well as larger ones, and fit in the cache.
const MAX_PAGE_BYTES: usize = 256 << 10;
const MIN_PAGE_BYTES: usize = 8 << 10;

/// A finished column chunk. Its offsets count from its own start.
pub(super) struct Chunk {
    pub metadata: ColumnChunkMetaData,
    pub pieces: Vec<Bytes>,
}

pub(super) struct RowGroup {
    layout: SchemaDescPtr,
    columns: Vec<ColumnWriter>,
    rows: usize,
    /// The most that one call has added. Like columns all grow in the same call, so that is foreseen.
    step_rows: usize,
    memory: usize,
}

enum ColumnWriter {
    Flat(Box<FlatColumn>),
    Boolean(Box<BooleanColumn>),
    /// The `parquet` crate writes a file of this nested column alone, whose chunks are then taken over.
    Stock(Box<ArrowWriter<Vec<u8>>>),
}

impl RowGroup {
    pub fn new(
        schema: &Schema,
        layout: SchemaDescPtr,
        memory: usize,
        history: &History,
    ) -> Result<Self> {
        let leaves = layout.num_columns();
        let page_bytes = (open_pages_bytes(memory) / leaves).clamp(MIN_PAGE_BYTES, MAX_PAGE_BYTES);
        let first_leaves = (0..leaves).filter(|&leaf| {
            leaf == 0 || layout.get_column_root_idx(leaf) != layout.get_column_root_idx(leaf - 1)
        });
        let columns = schema.fields().iter().zip(first_leaves).enumerate();
        let columns = columns.map(|(index, (field, leaf))| {
            let history = history.get(index);
            match FlatColumn::new(layout.column(leaf), field.data_type(), page_bytes, history) {
                Some(flat) => Ok(ColumnWriter::Flat(Box::new(flat))),
                None if field.data_type() == &DataType::Boolean => {
                    Ok(ColumnWriter::Boolean(Box::new(BooleanColumn::new(layout.column(leaf)))))
                }
                None => Ok(ColumnWriter::Stock(Box::new(stock_writer(field, page_bytes)?))),
            }
        });
        Ok(Self {
            columns: columns.collect::<Result<_>>()?,
            layout,
            rows: 0,
            step_rows: 0,
            memory: 0,
        })
    }

    pub fn write(&mut self, batch: &RecordBatch, budget: &mut EncodingBudget) -> Result<()> {
        self.rows += batch.num_rows();
        self.step_rows = self.step_rows.max(batch.num_rows());
        let scratch = &mut ValueBuffer::default();
        for (index, column) in self.columns.iter_mut().enumerate() {
            match column {
                ColumnWriter::Flat(flat) => flat.write(batch.column(index), scratch, budget)?,
                ColumnWriter::Boolean(booleans) => booleans.write(batch.column(index))?,
                ColumnWriter::Stock(stock) => stock.write(&batch.project(&[index])?)?,
            }
        }
        self.memory = self.count_memory();
        Ok(())
    }

    pub fn is_full(&self, memory: usize) -> bool {
        let useful = (self.layout.num_columns() * LEAF_BYTES).clamp(MIN_BYTES, MAX_BYTES);
        self.rows >= MAX_ROWS || self.memory >= memory.min(useful)
    }

    pub fn memory(&self) -> usize {
        self.memory
    }

    fn count_memory(&self) -> usize {
        let memory = self.columns.iter().map(|column| match column {
            ColumnWriter::Flat(flat) => {
                (flat.encoder.memory(self.step_rows), flat.encoder.open_bytes())
            }
            ColumnWriter::Boolean(booleans) => (booleans.memory(), booleans.bytes()),
            ColumnWriter::Stock(stock) => (stock.memory_size(), 2 * stock.in_progress_size()),
        });
        // Columns are copied one at a time.
        let (held, copied) = memory.fold((0, 0), |all, one| (all.0 + one.0, one.1.max(all.1)));
        held + copied
    }

    /// About the row group's size in the file.
    pub fn bytes(&self) -> usize {
        let bytes = self.columns.iter().map(|column| match column {
            ColumnWriter::Flat(flat) => flat.encoder.bytes(),
            ColumnWriter::Boolean(booleans) => booleans.bytes(),
            ColumnWriter::Stock(stock) => stock.in_progress_size(),
        });
        bytes.sum()
    }

    pub fn finish(
        self,
        ordinal: usize,
        file: &mut Upload,
        budget: &mut EncodingBudget,
        history: &History,
    ) -> Result<RowGroupMetaData> {
        let mut group = RowGroupMetaData::builder(self.layout)
            .set_num_rows(self.rows as i64)
            .set_ordinal(ordinal as i32)
            .set_file_offset(file.bytes() as i64);
        let mut uncompressed_bytes = 0;
        for (index, column) in self.columns.into_iter().enumerate() {
            let chunks = match column {
                ColumnWriter::Flat(flat) => {
                    let (chunk, learnt) = flat.finish(budget)?;
                    history.set(index, learnt);
                    vec![chunk]
                }
                ColumnWriter::Boolean(booleans) => vec![booleans.finish(budget)?],
                ColumnWriter::Stock(stock) => stock_chunks(*stock)?,
            };
            for Chunk { metadata, pieces } in chunks {
                uncompressed_bytes += metadata.uncompressed_size();
                group = group.add_column_metadata(moved(metadata, file.bytes() as i64)?);
                pieces.into_iter().for_each(|piece| file.append(piece));
            }
        }
        group.set_total_byte_size(uncompressed_bytes).build()
    }
}

/// The part of a writer's `memory` for pages that are not yet full. A row group takes it at once.
pub(super) fn open_pages_bytes(memory: usize) -> usize {
    memory / 6
}

fn stock_writer(field: &FieldRef, page_bytes: usize) -> Result<ArrowWriter<Vec<u8>>> {
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_max_row_group_row_count(None)
        .set_data_page_size_limit(page_bytes)
        .set_dictionary_page_size_limit(4 * page_bytes)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_offset_index_disabled(true);
    let options = ArrowWriterOptions::new()
        .with_properties(properties.build())
        .with_skip_arrow_metadata(true);
    ArrowWriter::try_new_with_options(Vec::new(), Arc::new(Schema::new([field.clone()])), options)
}

fn stock_chunks(mut writer: ArrowWriter<Vec<u8>>) -> Result<Vec<Chunk>> {
    let metadata = writer.finish()?;
    let file = Bytes::from(std::mem::take(writer.inner_mut()));
    assert_eq!(metadata.num_row_groups(), 1, "the stock writer has no limit on a row group");
    let chunk = |column: &ColumnChunkMetaData| {
        let (start, length) = column.byte_range();
        with_crcs(column, file.slice(start as usize..(start + length) as usize))
    };
    metadata.row_group(0).columns().iter().map(chunk).collect()
}

/// The `parquet` crate writes no CRCs, so its pages get new headers.
fn with_crcs(column: &ColumnChunkMetaData, mut pages: Bytes) -> Result<Chunk> {
    let (mut pieces, mut bytes, mut dictionary_bytes) = (Vec::new(), 0, None);
    while !pages.is_empty() {
        let (header, length) = PageHeader::read(&pages).expect("the stock writer made this page");
        let body = pages.split_to(length + header.compressed_bytes as usize).split_off(length);
        let mut head = Vec::new();
        PageHeader { crc: Some(crc32fast::hash(&body)), ..header }.write(&mut head);
        bytes += (head.len() + body.len()) as i64;
        if header.kind == PageKind::Dictionary {
            dictionary_bytes = Some(bytes);
        }
        // A slice would keep the whole chunk in memory until its last page is sent.
        pieces.extend([head.into(), Bytes::copy_from_slice(&body)]);
    }
    let metadata = (column.clone().into_builder())
        .set_dictionary_page_offset(dictionary_bytes.map(|_| 0))
        .set_data_page_offset(dictionary_bytes.unwrap_or(0))
        .set_total_compressed_size(bytes)
        .set_total_uncompressed_size(column.uncompressed_size() + bytes - column.compressed_size())
        .build()?;
    Ok(Chunk { metadata, pieces })
}

fn moved(chunk: ColumnChunkMetaData, by: i64) -> Result<ColumnChunkMetaData> {
    let (dictionary, data) = (chunk.dictionary_page_offset(), chunk.data_page_offset());
    chunk
        .into_builder()
        .set_dictionary_page_offset(dictionary.map(|offset| offset + by))
        .set_data_page_offset(data + by)
        .build()
}
