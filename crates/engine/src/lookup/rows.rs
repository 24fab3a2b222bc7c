//! A lookup's rows as an Arrow IPC stream, which is written in bounded memory and read in place.

use std::fs::File;
use std::io::BufWriter;
use std::iter::zip;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::buffer::Buffer;
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamWriter;

use super::Layout;
use crate::Fault;
use crate::batches::{assemble, slices, unpin, visible_bytes};

/// A row's number is its batch, and then this many bits for its place there. The most that
/// `worker.lookup_memory` can be leaves enough bits for the batch.
const PLACE_BITS: u32 = 18;
const BATCH_BYTES: usize = 8 << 20;
const PIECE_ROWS: usize = 8192;
/// What even a row without columns counts as, so that the limit on bytes bounds the rows too.
const LEAST_ROW_BYTES: u64 = 4;

pub fn number(batch: usize, at: usize) -> u32 {
    (batch << PLACE_BITS | at) as u32
}

pub fn place(row: u32) -> (usize, usize) {
    ((row >> PLACE_BITS) as usize, (row & ((1 << PLACE_BITS) - 1)) as usize)
}

pub struct RowWriter<'a> {
    layout: &'a Layout,
    schema: SchemaRef,
    file: StreamWriter<BufWriter<File>>,
    pending: Vec<RecordBatch>,
    pending_rows: usize,
    pending_bytes: usize,
    rows: u64,
    bytes: u64,
}

impl<'a> RowWriter<'a> {
    pub fn create(path: &Path, layout: &'a Layout) -> Result<Self, Fault> {
        let encoded = layout.keys.iter().chain(&layout.order);
        let encoded = encoded.map(|_| Arc::new(Field::new("", DataType::Binary, true)));
        let fields: Vec<_> = layout.columns.fields().iter().cloned().chain(encoded).collect();
        let schema = Arc::new(Schema::new(fields));
        let file = File::create(path).map_err(Fault::scratch)?;
        let file = StreamWriter::try_new_buffered(file, &schema).map_err(Fault::scratch)?;
        let (pending, pending_rows, pending_bytes, rows, bytes) = Default::default();
        Ok(Self { layout, schema, file, pending, pending_rows, pending_bytes, rows, bytes })
    }

    pub fn write(&mut self, batch: RecordBatch) -> Result<(), Fault> {
        for piece in slices(batch, PIECE_ROWS) {
            let piece = unpin(self.encode(&piece)?)?;
            let (rows, bytes) = (piece.num_rows(), visible_bytes(&piece));
            if self.pending_rows + rows > 1 << PLACE_BITS || self.pending_bytes >= BATCH_BYTES {
                self.flush()?;
            }
            self.pending.push(piece);
            self.pending_rows += rows;
            self.pending_bytes += bytes;
            self.rows += rows as u64;
            self.bytes += bytes as u64;
        }
        Ok(())
    }

    fn encode(&self, batch: &RecordBatch) -> Result<RecordBatch, Fault> {
        let (kept, mut rest) = batch.columns().split_at(self.layout.key_column());
        let kept = zip(kept, self.schema.fields()).map(|(it, field)| cast(it, field.data_type()));
        let mut columns = kept.collect::<Result<Vec<_>, _>>()?;
        for keys in self.layout.keys.iter().chain(&self.layout.order) {
            let own = rest.split_off(..keys.len()).expect("the rows come with their keys");
            columns.push(Arc::new(keys.encode(own, batch.num_rows())?));
        }
        Ok(assemble(&self.schema, columns, batch.num_rows())?)
    }

    /// In bytes, so far.
    pub fn cost(&self) -> u64 {
        self.bytes.max(self.rows * LEAST_ROW_BYTES)
    }

    fn flush(&mut self) -> Result<(), Fault> {
        let batch = concat_batches(&self.schema, &std::mem::take(&mut self.pending))?;
        // Taking rows costs a little for each buffer of each batch.
        let compact = |column: &ArrayRef| match column.data_type() {
            DataType::BinaryView => Arc::new(column.as_binary_view().gc()) as ArrayRef,
            DataType::Utf8View => Arc::new(column.as_string_view().gc()),
            _ => Arc::clone(column),
        };
        let columns = batch.columns().iter().map(compact).collect();
        let batch = assemble(&self.schema, columns, self.pending_rows)?;
        (self.pending_rows, self.pending_bytes) = (0, 0);
        self.file.write(&batch).map_err(Fault::scratch)
    }

    pub fn finish(mut self) -> Result<(), Fault> {
        if !self.pending.is_empty() {
            self.flush()?;
        }
        self.file.finish().map_err(Fault::scratch)
    }
}

/// Takes a file that a [`RowWriter`] has finished.
#[allow(unsafe_code)]
pub fn read(mut file: Buffer) -> Result<Vec<RecordBatch>, Fault> {
    // SAFETY: this program wrote the file from valid arrays, in a folder that no function can write.
    // Validating it would make every slot read every page.
    let mut decoder = unsafe { StreamDecoder::new().with_skip_validation(true) };
    let batches = std::iter::from_fn(|| decoder.decode(&mut file).transpose());
    Ok(batches.collect::<Result<_, _>>()?)
}
