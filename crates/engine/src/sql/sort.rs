//! Sorts input that fits in memory, eight bytes of key at a time. The rest is left to DataFusion.
//!
//! DataFusion sorts each batch by comparing column after column, and then merges the batches.
//! Here nearly every comparison is of two integers, and rows that are in order cost one pass.

use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::utils::memory::RecordBatchMemoryCounter;
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use super::bounded::{Operator, hand_over};
use crate::batches::unpin;

/// Eight bytes of a row's key, and the row's place in the input.
type Entry = (u64, u32);

#[derive(Debug)]
pub struct Sort {
    order: LexOrdering,
    encoding: RowConverter,
    spilling: Arc<dyn ExecutionPlan>,
}

impl Sort {
    /// `None` for a sort with a limit, which keeps only that many rows, or with keys of rare types.
    pub fn new(sort: &SortExec) -> Option<Self> {
        let schema = sort.schema();
        let fields = sort.expr().iter().map(|key| {
            Some(SortField::new_with_options(key.expr.data_type(&schema).ok()?, key.options))
        });
        let encoding = RowConverter::new(fields.collect::<Option<_>>()?).ok()?;
        let spilling = Arc::new(sort.clone());
        sort.fetch().is_none().then(|| Self { order: sort.expr().clone(), encoding, spilling })
    }

    async fn sort(
        self: Arc<Self>,
        mut input: SendableRecordBatchStream,
        memory: MemoryReservation,
        context: Arc<TaskContext>,
    ) -> Result<BoxStream<'static, Result<RecordBatch>>> {
        let (mut held, mut keys) = (Vec::new(), self.encoding.empty_rows(0, 0));
        let mut counter = RecordBatchMemoryCounter::new();
        while let Some(batch) = input.try_next().await? {
            let columns = self.order.iter().map(|key| key.evaluate_to_sort_column(&batch));
            let columns = columns.map(|column| Ok(column?.values)).collect::<Result<Vec<_>>>()?;
            self.encoding.append(&mut keys, &columns)?;
            counter.count_batch(&batch);
            held.push(batch);
            // The rows count twice, since joining the batches copies them.
            let entries = keys.num_rows() * size_of::<Entry>();
            let needed = 2 * counter.memory_usage() + keys.size() + entries;
            if u32::try_from(keys.num_rows()).is_err() || memory.try_resize(needed).is_err() {
                drop((keys, memory));
                return hand_over(&self.spilling, held, input, context);
            }
        }
        let schema = input.schema();
        drop(input);
        let order = UInt32Array::from(order(&keys));
        drop(keys);
        let rows = concat_batches(&schema, &held)?;
        memory.resize(counter.memory_usage() + order.len() * size_of::<u32>());

        let most = context.session_config().batch_size();
        let batches = (0..order.len()).step_by(most).map(move |at| {
            let _counted_until_dropped = &memory;
            let picks = order.slice(at, most.min(order.len() - at));
            // Otherwise each batch would be charged for the buffers of all.
            Ok(unpin(take_record_batch(&rows, &picks)?)?)
        });
        Ok(stream::iter(batches).boxed())
    }
}

impl Operator for Sort {
    fn run(
        self: Arc<Self>,
        input: SendableRecordBatchStream,
        context: Arc<TaskContext>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let consumer = MemoryConsumer::new("a sort").with_can_spill(true);
        let memory = consumer.register(context.memory_pool());
        stream::once(self.sort(input, memory, context)).try_flatten().boxed()
    }
}

/// The places of `keys` in rising order. Equal keys keep theirs.
fn order(keys: &Rows) -> Vec<u32> {
    let key = |row: u32| keys.row(row as usize).data();
    let mut entries: Vec<Entry> = (0..keys.num_rows() as u32).map(|row| (0, row)).collect();
    // Runs of entries whose keys agree on so many bytes.
    let mut ties = vec![(0..entries.len(), 0)];
    while let Some((run, agreed)) = ties.pop() {
        let (mut start, tied) = (run.start, &mut entries[run]);
        for (word, row) in tied.iter_mut() {
            *word = first_word(&key(*row)[agreed..]);
        }
        tied.sort_unstable();
        for same in tied.chunk_by(|a, b| a.0 == b.0) {
            // No key is a prefix of another, so these all end in this word, or none does.
            if same.len() > 1 && key(same[0].1).len() > agreed + 8 {
                ties.push((start..start + same.len(), agreed + 8));
            }
            start += same.len();
        }
    }
    entries.iter().map(|(_, row)| *row).collect()
}

/// Padded with zeros.
fn first_word(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 8];
        padded[..bytes.len()].copy_from_slice(bytes);
        padded
    }))
}
