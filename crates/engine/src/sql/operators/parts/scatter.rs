//! Deals rows out to files by a hash of their key. Rows with one key stay together and in order.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::interleave;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::spill_file::SpillFile;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_expr_common::utils::evaluate_expressions_to_arrays;
use datafusion::physical_plan::SpillManager;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rebundle_columnar::unpinned;

use crate::batches::{assemble, visible_bytes};
use crate::sql::operators::bounded::{Rows, scratch};

pub const PARTS: usize = 32;
/// Rows wait, uncounted, until there are this many bytes to write.
const WAITING_BYTES: usize = 4 << 20;

pub type Key = Arc<dyn PhysicalExpr>;

/// Whether keys that are equal surely have one hash. Not so `random()`, or the two zeros of a double.
pub fn hashes_as_it_compares(key: &Key, schema: &SchemaRef) -> bool {
    let is_plain =
        |ty: DataType| ty.is_primitive() && !ty.is_floating() || ty.is_string() || ty.is_binary();
    !is_volatile(key) && key.data_type(schema).is_ok_and(is_plain)
}

pub struct Scatter {
    keys: Vec<Key>,
    seed: RandomState,
    scratch: SpillManager,
    waiting: Vec<RecordBatch>,
    waiting_bytes: usize,
    parts: Vec<Part>,
}

#[derive(Default)]
struct Part {
    /// A batch that waits, and a row of it.
    picks: Vec<(usize, usize)>,
    file: Option<Writer>,
}

/// Appends a batch, or given none, ends the file. It wraps a type that DataFusion does not export.
type Writer = Box<dyn FnMut(Option<RecordBatch>) -> Result<Option<Arc<dyn SpillFile>>> + Send>;

fn writer(scratch: &SpillManager) -> Result<Writer> {
    let mut file = scratch.create_in_progress_file("a part")?;
    Ok(Box::new(move |batch| match batch {
        Some(batch) => file.append_batch(&batch).map(|_| None),
        None => file.finish(),
    }))
}

impl Scatter {
    /// The parts of a part need another `depth`, and so another hash.
    pub fn new(keys: &[Key], schema: SchemaRef, depth: u32, context: &TaskContext) -> Self {
        Self {
            keys: keys.to_vec(),
            seed: RandomState::with_seed(0x5ca7_7e20 + u64::from(depth)),
            scratch: scratch(context, schema),
            waiting: Vec::new(),
            waiting_bytes: 0,
            parts: (0..PARTS).map(|_| Part::default()).collect(),
        }
    }

    pub fn hashes(&self, batch: &RecordBatch) -> Result<Vec<u64>> {
        let mut hashes = vec![0; batch.num_rows()];
        create_hashes(evaluate_expressions_to_arrays(&self.keys, batch)?, &self.seed, &mut hashes)?;
        Ok(hashes)
    }

    /// Takes the `rows` of `batch`, each with its hash.
    pub fn add(
        &mut self,
        batch: RecordBatch,
        rows: impl Iterator<Item = (usize, u64)>,
    ) -> Result<()> {
        for (row, hash) in rows {
            self.parts[hash as usize % PARTS].picks.push((self.waiting.len(), row));
        }
        self.waiting_bytes +=
            visible_bytes(&batch) + batch.num_rows() * size_of::<(usize, usize)>();
        self.waiting.push(batch);
        if self.waiting_bytes >= WAITING_BYTES { self.write() } else { Ok(()) }
    }

    fn write(&mut self) -> Result<()> {
        let (waiting, schema) = (std::mem::take(&mut self.waiting), self.scratch.schema());
        self.waiting_bytes = 0;
        for Part { picks, file } in self.parts.iter_mut().filter(|part| !part.picks.is_empty()) {
            let pick = |column| {
                let arrays = waiting.iter().map(|batch| batch.column(column).as_ref());
                interleave(&arrays.collect_vec(), picks).map(|picked| unpinned(&picked))
            };
            let columns = (0..schema.fields().len()).map(pick).try_collect()?;
            let write = match file {
                Some(file) => file,
                None => file.insert(writer(&self.scratch)?),
            };
            write(Some(assemble(schema, columns, picks.len())?))?;
            picks.clear();
        }
        Ok(())
    }

    /// Each part's file is opened when it is first read, and removed with its stream.
    pub fn finish(&mut self) -> Result<Vec<Rows>> {
        self.write()?;
        let read = |part: Part| {
            let file = part.file.map(|mut write| write(None)).transpose()?.flatten();
            let scratch = self.scratch.clone();
            let open = move |file| scratch.read_spill_as_stream_unbuffered(file, None);
            Ok(stream::iter(file).map(open).try_flatten().boxed())
        };
        std::mem::take(&mut self.parts).into_iter().map(read).collect()
    }
}
