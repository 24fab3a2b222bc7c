//! What functions need of the tables that they see whole, kept once for all slots of a worker.
//!
//! The first slot that needs some [`rows`] of a table [`fetch`]es them, and writes them with their
//! [`index`] into the worker's [`folder`]. Every slot then maps those files, and copies nothing.

mod fetch;
mod folder;
mod index;
mod keys;
mod rows;

use std::path::PathBuf;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, RecordBatch, UInt32Array};
use arrow::compute::{interleave, take};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use bytesize::ByteSize;
use futures::TryStreamExt;
use rebundle_model::Problem;
use rebundle_model::slot_link::LookupSetup;
use rebundle_model::table::TablePin;

pub use self::fetch::Fetcher;
use self::folder::{Entry, Folder};
use self::index::Index;
pub use self::keys::{Capitals, Keys};
use self::rows::{RowWriter, place};
use crate::batches::{assemble, unpin_column};
use crate::task::Stores;
use crate::{Batches, Fault};

const ROWS_FILE: &str = "rows.arrows";
const INDEX_FILE: &str = "index";

/// The tables that one run sees whole, and the means to load what it needs of them.
pub struct Lookups<'a> {
    pub tables: &'a [TablePin],
    pub fetcher: Fetcher<'a>,
    pub room: Room,
}

/// One run's share of the worker's folder.
pub struct Room {
    folder: Folder,
    left: u64,
}

/// How rows are found. The columns that say so come after the ones that are kept.
#[derive(Debug)]
pub struct Layout {
    pub columns: SchemaRef,
    pub keys: Option<Arc<Keys>>,
    /// The rows come sorted by this one further column.
    pub order: Option<Arc<Keys>>,
}

/// Rows in mapped files. Each has a number.
#[derive(Debug)]
pub struct Lookup {
    pub rows: usize,
    pub bytes: u64,
    /// An Arrow IPC stream.
    pub path: PathBuf,
    pub columns: SchemaRef,
    batches: Vec<RecordBatch>,
    index: Option<Index>,
    order: Vec<BinaryArray>,
}

impl<'a> Lookups<'a> {
    pub fn new(
        tables: &'a [TablePin],
        setup: &LookupSetup,
        stores: &'a Stores,
        scan_memory: usize,
    ) -> Self {
        let room = Room { folder: Folder::new(setup), left: setup.for_one_run() };
        Self { tables, fetcher: Fetcher { stores, memory: scan_memory }, room }
    }
}

impl Room {
    /// `identity` must tell these rows from all others. They are computed only if no slot of the
    /// worker has done so. `what` names them to the user.
    pub async fn load(
        &mut self,
        identity: &str,
        what: &str,
        layout: &Layout,
        rows: impl Future<Output = Result<Batches, Fault>>,
    ) -> Result<Lookup, Fault> {
        let mut entry = self.folder.open(&format!("{identity} {layout:?}")).await?;
        if !entry.is_complete() {
            let mut writer = RowWriter::create(&entry.path(ROWS_FILE), layout)?;
            let mut batches = rows.await?;
            while let Some(batch) = batches.try_next().await? {
                writer.write(batch)?;
                self.left_after(writer.cost(), what)?;
            }
            writer.finish()?;
            if layout.keys.is_some() {
                let keys = bytes_at(&rows::read(entry.map(ROWS_FILE)?)?, layout.key_column());
                self.left_after(entry.bytes() + Index::least_bytes(&keys), what)?;
                Index::write(&entry.path(INDEX_FILE), &keys).map_err(Fault::scratch)?;
            }
            entry.complete()?;
        }
        self.left = self.left_after(entry.bytes(), what)?;
        Lookup::open(&entry, layout)
    }

    fn left_after(&self, bytes: u64, what: &str) -> Result<u64, Problem> {
        self.left.checked_sub(bytes).ok_or_else(|| {
            Problem::invalid(format!(
                "what the function needs of {what} takes too much memory: the limit for a run's \
                 lookups is {}",
                ByteSize(self.folder.for_one_run)
            ))
            .hint("read fewer of its columns or rows, or ask the operator for more `worker.lookup_memory`")
        })
    }
}

impl Layout {
    fn key_column(&self) -> usize {
        self.columns.fields().len()
    }
}

fn bytes_at(batches: &[RecordBatch], column: usize) -> Vec<BinaryArray> {
    batches.iter().map(|batch| batch.column(column).as_binary().clone()).collect()
}

impl Lookup {
    fn open(entry: &Entry, layout: &Layout) -> Result<Self, Fault> {
        let batches = rows::read(entry.map(ROWS_FILE)?)?;
        let keys = layout.keys.as_ref().map(|_| bytes_at(&batches, layout.key_column()));
        let index = keys.map(|keys| entry.map(INDEX_FILE).map(|file| Index::new(file, keys)));
        let order = layout.order.as_ref().map(|_| bytes_at(&batches, layout.key_column() + 1));
        Ok(Self {
            rows: batches.iter().map(RecordBatch::num_rows).sum(),
            bytes: entry.bytes(),
            path: entry.path(ROWS_FILE),
            columns: Arc::clone(&layout.columns),
            index: index.transpose()?,
            order: order.unwrap_or_default(),
            batches,
        })
    }

    pub fn index(&self) -> &Index {
        self.index.as_ref().expect("only rows with keys are looked up")
    }

    /// What a row is sorted by, as [`Keys`] encodes it.
    pub fn order_of(&self, row: u32) -> &[u8] {
        let (batch, at) = place(row);
        self.order[batch].value(at)
    }

    /// One column of these rows. A null row gives a null.
    pub fn take(&self, column: usize, rows: &UInt32Array) -> Result<ArrayRef, ArrowError> {
        if let [only] = &self.batches[..] {
            return take(only.column(column), rows, None);
        }
        let mut arrays: Vec<&dyn Array> =
            self.batches.iter().map(|batch| &**batch.column(column)).collect();
        let null = arrow::array::new_null_array(self.columns.field(column).data_type(), 1);
        let mut places: Vec<_> = rows.values().iter().map(|row| place(*row)).collect();
        if rows.null_count() > 0 || arrays.is_empty() {
            let nulls = rows.nulls().map(|valid| !valid.inner());
            let nulls = nulls.iter().flat_map(|nulls| nulls.set_indices());
            nulls.for_each(|at| places[at] = (arrays.len(), 0));
            arrays.push(&null);
        }
        interleave(&arrays, &places)
    }

    /// Each row's number, and then these columns as they lie in the file.
    pub fn numbered(
        self: Arc<Self>,
        columns: Vec<usize>,
    ) -> impl Iterator<Item = Result<RecordBatch, ArrowError>> {
        (0..self.batches.len()).map(move |at| {
            let batch = &self.batches[at];
            let numbers = (0..batch.num_rows()).map(|row| rows::number(at, row));
            let numbers = Arc::new(UInt32Array::from_iter_values(numbers)) as ArrayRef;
            let columns = columns.iter().map(|column| Arc::clone(batch.column(*column)));
            RecordBatch::try_from_iter([numbers].into_iter().chain(columns).map(|it| ("", it)))
        })
    }

    /// Every row, in copies that an operator may keep and count.
    pub fn copies(
        self: Arc<Self>,
        most: usize,
    ) -> impl Iterator<Item = Result<RecordBatch, ArrowError>> {
        let sizes: Vec<_> = self.batches.iter().map(RecordBatch::num_rows).collect();
        let pieces = sizes.into_iter().enumerate().flat_map(move |(batch, size)| {
            (0..size).step_by(most).map(move |at| (batch, at..size.min(at + most)))
        });
        pieces.map(move |(batch, piece)| {
            let rows = UInt32Array::from_iter_values(piece.map(|at| rows::number(batch, at)));
            let copy = |column| Ok(unpin_column(&self.take(column, &rows)?));
            let columns = (0..self.columns.fields().len()).map(copy);
            assemble(&self.columns, columns.collect::<Result<_, ArrowError>>()?, rows.len())
        })
    }

    /// For a dry run.
    pub fn describe(&self, what: &str) -> String {
        let indexed = if self.index.is_some() { "indexed" } else { "not indexed" };
        let (rows, bytes) = (self.rows, ByteSize(self.bytes));
        format!("Each worker keeps {rows} rows of {what}, {indexed}, in {bytes}")
    }
}
