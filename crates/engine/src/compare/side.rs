//! Reads one side of a bundle, and hashes its values so that equal ones of either side agree.

use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::buffer::ScalarBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, UInt64Type};
use arrow::row::{RowConverter, SortField};
use rebundle_columnar::{Scan, ScanOptions, little_endian_columns, scan_schema, to_text};
use rebundle_model::BlockRange;
use rebundle_model::comparison::Comparison;

use crate::Fault;
use crate::task::{Source, Stores};

/// Small, since each column is copied once to be hashed.
const BATCH_ROWS: usize = 2048;

/// A column of either side.
pub struct Column {
    pub name: String,
    /// The sides give it different types.
    as_text: bool,
}

pub struct Side {
    source: Source,
    blocks: BlockRange,
}

pub struct Rows {
    pub batch: RecordBatch,
    pub blocks: ScalarBuffer<u64>,
}

pub fn open(
    Comparison { tables, sides, .. }: &Comparison,
    stores: &Stores,
    memory: usize,
) -> Result<([Side; 2], Vec<Column>), Fault> {
    let schemas = [scan_schema(&tables[0].columns)?, scan_schema(&tables[1].columns)?];
    let side = |at: usize| {
        let mut options = ScanOptions::new(Arc::clone(&schemas[at]));
        options.little_endian = little_endian_columns(&tables[at].columns);
        (options.memory, options.batch_rows) = (memory, BATCH_ROWS);
        let source = Source::new(stores, &sides.files[at], &tables[at].block_column, options)?;
        Ok::<_, Fault>(Side { source, blocks: sides.bundle.blocks() })
    };
    let [old, new] = schemas.each_ref().map(|schema| schema.fields());
    let added = new.iter().filter(|field| old.find(field.name()).is_none());
    let columns = old.iter().chain(added).map(|field| Column {
        name: field.name().clone(),
        as_text: new.find(field.name()).is_some_and(|it| it.1.data_type() != field.data_type()),
    });
    Ok(([side(0)?, side(1)?], columns.collect()))
}

impl Side {
    /// Every scan gives the rows in the same order.
    pub fn scan(&self) -> Scan {
        self.source.scan(self.blocks, |_| {})
    }

    pub async fn next(&self, scan: &mut Scan) -> Result<Option<Rows>, Fault> {
        // The slot's last task may still be finishing its uploads on this thread.
        tokio::task::yield_now().await;
        let Some(read) = scan.next().await? else { return Ok(None) };
        let blocks = cast(&read.batch[self.source.block_column.as_str()], &DataType::UInt64)?;
        let blocks = blocks.as_primitive::<UInt64Type>().values().clone();
        Ok(Some(Rows { batch: read.batch, blocks }))
    }
}

impl Column {
    /// A hash of each row's block, this column's name, and its value there. With a random key,
    /// nobody can choose values that collide.
    pub fn hashes(&self, rows: &Rows, key: &RandomState) -> Result<Vec<u128>, Fault> {
        let mut named = key.build_hasher();
        self.name.hash(&mut named);
        let hash = |row: usize, value: Option<&[u8]>| {
            let mut hasher = named.clone();
            (rows.blocks[row], value).hash(&mut hasher);
            let upper = hasher.finish();
            hasher.write_u8(0);
            u128::from(upper) << 64 | u128::from(hasher.finish())
        };
        let each_row = 0..rows.batch.num_rows();
        let values: ArrayRef = match rows.batch.column_by_name(&self.name) {
            None => return Ok(each_row.map(|row| hash(row, None)).collect()),
            Some(values) if self.as_text => Arc::new(to_text(values)?),
            Some(values) => Arc::clone(values),
        };
        let nulls = values.logical_nulls();
        let is_valid = |row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
        let converter = RowConverter::new(vec![SortField::new(values.data_type().clone())])?;
        let bytes = converter.convert_columns(&[values])?;
        Ok(each_row.map(|row| hash(row, is_valid(row).then(|| bytes.row(row).data()))).collect())
    }
}
