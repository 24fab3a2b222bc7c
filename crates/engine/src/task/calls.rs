//! Cuts the rows of some blocks into the calls of a Python function, by nothing but those rows and
//! the function's own output. So every attempt makes the same calls.

use std::collections::VecDeque;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::DataType;
use futures::{StreamExt, TryStreamExt, stream};
use rebundle_columnar::{Scale, weight};
use rebundle_model::BlockRange;

use super::by_block::{block_numbers, cut, divide, inconsistent, only, sorted};
use super::shared_scan::OUTPUT_BYTES;
use super::spool::Spool;
use crate::function::Batching;
use crate::query::Query;
use crate::{Batches, Fault, Input};

/// For a batch of several blocks. It fits the memory that is shared with the function.
const INPUT_BYTES: u64 = 12 << 20;

/// Rows in the order of their blocks, in parts that fit in memory unless they are one block.
pub struct Parts {
    rest: VecDeque<Input>,
    column: String,
    /// If the rows are a query's.
    query: Option<Query>,
}

impl Parts {
    pub async fn new(
        input: Input,
        blocks: BlockRange,
        column: &str,
        query: Option<&Query>,
        spool: &Spool,
    ) -> Result<Self, Fault> {
        let rest = deal(input, blocks, column, spool).await?;
        Ok(Self { rest, column: column.to_owned(), query: query.cloned() })
    }

    async fn next(&mut self) -> Result<Option<RecordBatch>, Fault> {
        while let Some(input) = self.rest.pop_front() {
            let batches: Vec<RecordBatch> = input.open().try_collect().await?;
            let Some(first) = batches.first() else { continue };
            let all = concat_batches(first.schema_ref(), &batches)?;
            drop((batches, input));
            return Ok(Some(match &self.query {
                Some(query) => query.in_order(all)?,
                None => sorted(all, &self.column)?,
            }));
        }
        Ok(None)
    }

    pub fn into_batches(self) -> Batches {
        let next = |mut parts: Self| async { Ok(parts.next().await?.map(|part| (part, parts))) };
        stream::try_unfold(self, next).boxed()
    }
}

async fn deal(
    input: Input,
    blocks: BlockRange,
    column: &str,
    spool: &Spool,
) -> Result<VecDeque<Input>, Fault> {
    let (mut held, mut bytes, mut batches) = (Vec::new(), 0, input.open());
    while bytes <= INPUT_BYTES {
        let Some(batch) = batches.try_next().await? else { return Ok([Input::of(held)].into()) };
        bytes += weigh(&batch, 0..batch.num_rows());
        held.push(batch);
    }
    drop((held, batches));

    let (mut bytes, mut batches) = (vec![0; (blocks.end - blocks.start) as usize], input.open());
    while let Some(batch) = batches.try_next().await? {
        let mut row = 0;
        for alike in block_numbers(&batch, column)?.values().chunk_by(|a, b| a == b) {
            let total = bytes.get_mut(alike[0].wrapping_sub(blocks.start) as usize);
            *total.ok_or_else(inconsistent)? += weigh(&batch, row..row + alike.len());
            row += alike.len();
        }
    }
    let parts = divide(blocks, INPUT_BYTES, |block| bytes[(block - blocks.start) as usize]);
    if parts.len() == 1 {
        return Ok([input].into());
    }
    let mut spools: Vec<_> = parts.iter().map(|_| spool.part(parts.len())).collect();
    let mut batches = input.open();
    while let Some(batch) = batches.try_next().await? {
        let numbers = block_numbers(&batch, column)?;
        let (first, last) = (numbers.values().iter().min(), numbers.values().iter().max());
        let Some((&start, &last)) = first.zip(last) else { continue };
        for (part, spool) in parts.iter().zip(&mut spools) {
            if part.overlaps(BlockRange { start, end: last + 1 }) {
                spool.push(only(&batch, column, *part)?)?;
            }
        }
    }
    spools.into_iter().map(Spool::finish).collect()
}

/// The calls of a `transform`.
pub struct Calls {
    parts: Parts,
    batching: Batching,
    /// What is left of the latest part.
    rest: Option<RecordBatch>,
    /// Of the last call.
    rows: Option<u64>,
}

impl Calls {
    pub fn new(parts: Parts, batching: Batching) -> Self {
        Self { parts, batching, rest: None, rows: None }
    }

    /// The batches of the next call, given the bytes that the last one gave.
    pub async fn next(&mut self, output_bytes: usize) -> Result<Option<Input>, Fault> {
        let all = match self.rest.take().filter(|rest| rest.num_rows() > 0) {
            Some(rest) => rest,
            None if let Some(part) = self.parts.next().await? => part,
            None => return Ok(None),
        };
        let Batching { rows: most, by_block, is_light, .. } = self.batching;
        let most = most.min(match self.rows {
            _ if by_block => most,
            Some(rows) => rows * OUTPUT_BYTES as u64 / output_bytes.max(1) as u64,
            None if is_light => most,
            // One block, since each row may give millions.
            None => 0,
        });
        let (column, mut rows) = (&self.parts.column, 0);
        for block in block_numbers(&all, column)?.values().chunk_by(|a, b| a == b) {
            if rows > 0 && (rows + block.len()) as u64 > most {
                break;
            }
            rows += block.len();
        }
        (self.rest, self.rows) = (Some(all.slice(rows, all.num_rows() - rows)), Some(rows as u64));
        let call = all.slice(0, rows);
        Ok(Some(Input::of(if by_block { cut(&call, column, 1)? } else { vec![call] })))
    }
}

/// `batch` in slices that each fit the memory that is shared with a function, or are one row.
pub fn light_slices(batch: RecordBatch) -> Vec<RecordBatch> {
    match batch.num_rows() {
        0 => Vec::new(),
        rows if rows == 1 || weigh(&batch, 0..rows) <= INPUT_BYTES => vec![batch],
        rows => [batch.slice(0, rows / 2), batch.slice(rows / 2, rows - rows / 2)]
            .into_iter()
            .flat_map(light_slices)
            .collect(),
    }
}

/// The bytes of some rows. Unlike the size of their buffers, it depends on nothing but their values.
fn weigh(batch: &RecordBatch, rows: Range<usize>) -> u64 {
    batch.columns().iter().map(|column| weigh_values(column, rows.clone())).sum::<usize>() as u64
}

fn weigh_values(array: &ArrayRef, rows: Range<usize>) -> usize {
    let viewed = |views: &[u128]| {
        let valid = rows.clone().filter(|row| array.nulls().is_none_or(|it| it.is_valid(*row)));
        valid.map(|row| views[row] as u32 as usize).sum::<usize>()
    };
    let within = |offsets: &[i32]| offsets[rows.start] as usize..offsets[rows.end] as usize;
    let dense = |offsets: &[i32]| {
        let nulls = array.nulls().map(|it| !&it.inner().slice(rows.start, rows.len()));
        let hidden = nulls.iter().flat_map(|nulls| nulls.set_indices()).map(|row| rows.start + row);
        within(offsets).len()
            - hidden.map(|row| (offsets[row + 1] - offsets[row]) as usize).sum::<usize>()
    };
    let inner = match array.data_type() {
        DataType::BinaryView => viewed(array.as_binary_view().views()),
        DataType::Utf8View => viewed(array.as_string_view().views()),
        DataType::Binary => dense(array.as_binary::<i32>().offsets()),
        DataType::Utf8 => dense(array.as_string::<i32>().offsets()),
        DataType::List(_) => {
            let list = array.as_list::<i32>();
            weigh_values(list.values(), within(list.offsets()))
        }
        DataType::Map(..) => {
            let (map, entries) = (array.as_map(), within(array.as_map().offsets()));
            weigh_values(map.keys(), entries.clone()) + weigh_values(map.values(), entries)
        }
        DataType::Struct(_) => {
            array.as_struct().columns().iter().map(|it| weigh_values(it, rows.clone())).sum()
        }
        DataType::Boolean | DataType::Null => 0,
        fixed if fixed.is_primitive() => 0,
        _ => weight(std::slice::from_ref(array), rows.clone(), Scale::File),
    };
    inner + rows.len() * array.data_type().primitive_width().unwrap_or(4)
}
