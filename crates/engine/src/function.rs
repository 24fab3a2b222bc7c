//! All that the task runner knows about a function, whatever its language.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};

use crate::batches::slices;
use crate::query::Query;
use crate::sql::{Listed, Pushdown, Witness};
use crate::{Fault, StepCache};

/// Nothing is computed until it is polled, so a reader that waits suspends the whole chain.
pub type Batches = BoxStream<'static, Result<RecordBatch, Fault>>;

/// Passes on what a function prints.
pub type Printer = Arc<dyn Fn(String) + Send + Sync>;

/// A function from streams of source batches to a stream of output batches.
///
/// It is loaded once for each run and slot, and then called for one piece of input at a time: some
/// rows, some whole blocks or a whole bundle, as the run's splitting allows.
pub trait Function: Send + Sync {
    /// One for each input. If the function is row-wise, a call may have any rows of each.
    fn routes(&self) -> &[Route];

    /// Dropping the stream abandons the call.
    fn call(self: Arc<Self>, call: Call) -> Batches;

    /// False only if a call gives no rows, given which inputs may have any.
    fn may_give_rows(&self, _has_rows: &dyn Fn(usize) -> bool) -> bool {
        true
    }

    /// Set if it joins a source's contracts to a list.
    fn listed(&self) -> Option<&Listed> {
        None
    }

    /// Set if its routes are a query's. It is then called on that query's rows of a whole bundle.
    fn query(&self) -> Option<&Query> {
        None
    }

    /// Set if it reads tables whole, and its rows follow from those and its input alone.
    fn witness(&self) -> Option<&Arc<Witness>> {
        self.query()?.sql.witness()
    }

    /// Kept for as long as a task runs the function. Otherwise its process may have to go.
    fn hold(&self) -> Option<rebundle_python::Hold> {
        None
    }

    /// Set if each batch must be whole blocks, cut where the input alone decides.
    fn whole_blocks(&self) -> Option<Batching> {
        None
    }

    /// Lets other functions be called before its next call. False if it cannot.
    fn pause(&self) -> bool {
        true
    }

    /// Drops all that calls have left which a later one could depend on.
    fn forget(&self) {}

    /// Whether the order of its output may be meant, so that a change to that is a change of rows.
    fn orders_rows(&self) -> bool {
        true
    }

    /// The most rows in a batch. The default keeps a batch in the processor's cache.
    fn batch_rows(&self) -> usize {
        8192
    }
}

/// The rows and columns of one source that make one input of a function.
#[derive(Clone)]
pub struct Route {
    /// Its place among the run's sources.
    pub source: usize,
    /// The columns, each in the layout that is wanted.
    pub schema: SchemaRef,
    /// The input has exactly the rows that pass its predicates.
    pub pushdown: Pushdown,
}

impl Route {
    /// All rows of each source, with these columns.
    pub fn each(schemas: &[SchemaRef]) -> Vec<Self> {
        let route = |(source, schema)| Self { source, schema, pushdown: Pushdown::default() };
        schemas.iter().cloned().enumerate().map(route).collect()
    }

    pub(crate) fn in_scan(&self) -> rebundle_columnar::Route {
        let (schema, predicates) = (Arc::clone(&self.schema), self.pushdown.predicates.clone());
        rebundle_columnar::Route { schema, predicates }
    }
}

#[derive(Clone, Copy)]
pub struct Batching {
    /// The most rows in a call of several blocks.
    pub rows: u64,
    /// Each block of a call is a batch of its own.
    pub by_block: bool,
    /// No call depends on earlier ones, so a task may end inside its bundle.
    pub is_stateless: bool,
    /// Its rows give little output, so its first call need not be small.
    pub is_light: bool,
    /// A bundle is cut into no more sections than its calls need.
    pub has_full_sections: bool,
}

pub struct Call {
    /// One for each input, with exactly the rows and columns of its [`Route`].
    pub inputs: Vec<Input>,
    /// How many rows each source's files have. It says only which sources are the larger.
    pub rows: Vec<u64>,
    /// An earlier call ended in [`Fault::Memory`], so trade speed for memory if that is possible.
    pub frugal: bool,
    pub print: Printer,
    pub cache: StepCache,
}

impl Call {
    /// One outside any task, whose prints nobody reads.
    pub fn alone(inputs: Vec<Input>, rows: Vec<u64>, frugal: bool) -> Self {
        Self { inputs, rows, frugal, print: Arc::new(drop), cache: StepCache::default() }
    }
}

/// One route's part of a call. It can be read any number of times, as a self-join must.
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
            let columns = schema.fields().iter().map(|field| {
                // A route may have one column in two layouts.
                let same = have.fields().iter().position(|other| other == field);
                same.map_or_else(|| have.index_of(field.name()), Ok)
            });
            Ok(batch.project(&columns.collect::<Result<Vec<_>, _>>()?)?)
        })
    }

    pub(crate) fn in_slices(&self, rows: usize) -> Self {
        let input = self.clone();
        let cut = move |batch| stream::iter(slices(batch, rows)).map(Ok);
        Self::new(move || input.open().map_ok(cut).try_flatten().boxed())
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
