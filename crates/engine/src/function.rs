//! All that the task runner knows about a function, whatever its language.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};

use crate::Fault;
use crate::sql::Pushdown;

/// Keeps a batch in the processor's cache.
pub const BATCH_ROWS: usize = 8192;

/// Nothing is computed until it is polled, so a reader that waits suspends the whole chain.
pub type Batches = BoxStream<'static, Result<RecordBatch, Fault>>;

/// Passes on what a function prints.
pub type Printer = Arc<dyn Fn(String) + Send + Sync>;

/// A function from streams of source batches to a stream of output batches.
///
/// It is loaded once for each run and slot, and then called for one piece of input at a time: some
/// rows, some whole blocks or a whole bundle, as the run's splitting allows.
pub trait Function: Send + Sync {
    /// The columns to read, for each input.
    fn reads(&self) -> &[SchemaRef];

    /// Which of the run's sources an input is of.
    fn source(&self, input: usize) -> usize {
        input
    }

    /// Dropping the stream abandons the call.
    fn call(self: Arc<Self>, call: Call) -> Batches;

    /// Kept for as long as a task runs the function. Between tasks its process may have to go.
    fn hold(&self) -> Option<rebundle_python::Hold> {
        None
    }

    /// Set if it must get whole blocks in order, in batches that the input alone decides.
    fn whole_blocks(&self) -> Option<Batching> {
        None
    }

    /// The next call is a task's first, and must not see what earlier ones have left.
    fn forget(&self) {}

    /// Where the calls since [`Self::forget`] have left something that later ones could see.
    fn kept<'a>(&'a self, _print: &'a Printer) -> BoxFuture<'a, Result<Option<String>, Fault>> {
        Box::pin(future::ok(None))
    }

    /// Whether the order of its output may be meant, so that a change to that is a change of rows.
    fn orders_rows(&self) -> bool {
        true
    }

    /// The most rows in a batch.
    fn batch_rows(&self) -> usize {
        BATCH_ROWS
    }

    /// What the scan must leave out of one input.
    fn pushdown(&self, _input: usize) -> Option<&Pushdown> {
        None
    }
}

impl dyn Function {
    pub fn inputs_of(&self, source: usize) -> impl Iterator<Item = usize> {
        (0..self.reads().len()).filter(move |input| self.source(*input) == source)
    }
}

#[derive(Clone, Copy)]
pub struct Batching {
    /// The most rows in a call, unless they are one block.
    pub rows: u64,
    /// A call has a batch for each block, not one for all.
    pub by_block: bool,
}

pub struct Call {
    /// One for each input, with exactly the columns of [`Function::reads`].
    pub inputs: Vec<Input>,
    /// How many rows each source's files have. It says only which sources are the larger.
    pub rows: Vec<u64>,
    /// An earlier call ended in [`Fault::Memory`], so trade speed for memory if that is possible.
    pub frugal: bool,
    /// The bytes that its operators may hold, if that is less than the slot has for them.
    pub memory: Option<usize>,
    pub print: Printer,
}

/// Some of a source's part of a call. It can be read any number of times, as a self-join must.
#[derive(Clone)]
pub struct Input(Arc<dyn Fn() -> Batches + Send + Sync>);

impl Input {
    pub fn new(open: impl Fn() -> Batches + Send + Sync + 'static) -> Self {
        Self(Arc::new(open))
    }

    pub fn of(batches: Vec<RecordBatch>) -> Self {
        Self::new(move || stream::iter(batches.clone()).map(Ok).boxed())
    }

    pub fn open(&self) -> Batches {
        (self.0)()
    }

    /// Keeps the columns that `schema` names, in its order.
    pub(crate) fn select(&self, schema: &SchemaRef) -> Self {
        let schema = Arc::clone(schema);
        self.map(move |batch| {
            let have = batch.schema_ref();
            let columns = schema.fields().iter().map(|field| have.index_of(field.name()));
            Ok(batch.project(&columns.collect::<Result<Vec<_>, _>>()?)?)
        })
    }

    pub(crate) fn map(
        &self,
        change: impl Fn(RecordBatch) -> Result<RecordBatch, Fault> + Clone + Send + Sync + 'static,
    ) -> Self {
        let input = self.clone();
        Self::new(move || {
            let change = change.clone();
            input.open().and_then(move |batch| future::ready(change(batch))).boxed()
        })
    }
}
