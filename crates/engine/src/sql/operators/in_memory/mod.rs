//! Runs a block-local plan or a stage on the rows of one step, if they fit in memory, with dense columns throughout.
//!
//! Any error, lack of memory included, only means that the operators that spill must do this step.
//! So they alone decide whether a bundle fails, and an expression may be tried on rows that a join drops.

mod group;
mod held;
mod join;
mod lower;
mod stock;
#[cfg(test)]
mod tests;
mod totals;
mod unnest;
mod wanted;
mod window;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::tree_node::{TransformedResult, TreeNode};
use datafusion::common::{DFSchema, plan_err};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use datafusion::physical_expr::PhysicalSortExpr;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rebundle_abi::dense::cast_layout;
use rebundle_columnar::{Scale, weight};
use rebundle_kernels::keys::{KeyTable, ROW_BYTES};
use rebundle_sql::{any_node, canonical_keys};

use self::group::Group;
pub use self::held::Held;
use self::join::Join;
use self::lower::{Lowering, every_column};
use self::stock::Stock;
use self::unnest::Unnest;
use self::wanted::numbered;
use self::window::Window;
use crate::batches::assemble;
use crate::sql::cross_bundle::REQUIRE_HASH;
use crate::sql::direct::Direct;
use crate::sql::leaf::{Leaf, Routes};
use crate::sql::pipeline;
use crate::{Call, Input, StepCache};

/// A step's nodes call each other, so a larger plan would need a deep stack.
const MAX_NODES: usize = 400;

pub struct InMemory {
    root: Node,
    /// The root's columns, by the plan's names.
    output: SchemaRef,
}

struct Node {
    /// Its columns as they are laid out, and in the types that SQL gives them. Both name them by position.
    schema: SchemaRef,
    planned: SchemaRef,
    kind: Box<Kind>,
}

enum Kind {
    Leaf(Leaf),
    Map(Node, Map),
    /// To the layouts of the node's schema.
    Cast(Node),
    Union(Vec<Node>),
    Join(Join),
    Group(Group),
    Window(Window),
    Unnest(Unnest),
    Sort(Node, Vec<PhysicalSortExpr>),
    Stock(Stock),
}

/// A filter and a projection.
struct Map {
    input: SchemaRef,
    output: SchemaRef,
    planned: SchemaRef,
    direct: Arc<Direct>,
}

struct Step {
    inputs: Vec<Input>,
    cache: StepCache,
    /// Empty. All that is held is charged beside it.
    memory: MemoryReservation,
}

struct Charged {
    keys: KeyTable,
    /// While they are held, no other arrays can come to lie at their addresses.
    _columns: Vec<ArrayRef>,
    memory: MemoryReservation,
}

impl InMemory {
    /// Takes an optimised plan that keeps no state. An error means that it has a shape which only the other operators run.
    pub fn compile(
        plan: &LogicalPlan,
        routes: &mut Routes,
        session: &SessionState,
    ) -> Result<Self> {
        let draws = |it: &Expr| {
            Ok(it.is_volatile_node()
                && !matches!(it, Expr::ScalarFunction(call) if call.name() == REQUIRE_HASH))
        };
        let mut nodes = 0;
        let is_unfit = any_node(plan, |node| {
            nodes += 1;
            node.expressions().iter().any(|it| it.exists(draws).unwrap_or(true))
        });
        if is_unfit || nodes > MAX_NODES {
            return plan_err!("the plan draws random numbers or is very large");
        }
        let canonical = plan.clone().transform_up(canonical_keys).data()?;
        let names = plan.schema().fields();
        let root = Lowering { session, routes }.node(&canonical, &every_column(names.len()))?;
        let fields = root.schema.fields().iter().zip(names);
        let fields = fields.map(|(field, named)| Field::clone(field).with_name(named.name()));
        Ok(Self { output: Arc::new(Schema::new(fields.collect_vec())), root })
    }

    pub async fn run(&self, call: &Call, pool: &Arc<dyn MemoryPool>) -> Result<Held> {
        let memory = MemoryConsumer::new("a step").register(pool);
        let step = Step { inputs: call.inputs.clone(), cache: call.cache.clone(), memory };
        let Held { batch, memory } = self.root.run(&step).await?;
        Ok(Held {
            batch: assemble(&self.output, batch.columns().to_vec(), batch.num_rows())?,
            memory,
        })
    }
}

impl Node {
    fn new(schema: SchemaRef, planned: SchemaRef, kind: Kind) -> Self {
        Self { schema, planned, kind: Box::new(kind) }
    }

    /// The same values, with its first columns in these layouts.
    fn laid_out(self, layouts: &[DataType]) -> Result<Self> {
        let mut fields = self.schema.fields().to_vec();
        for (field, to) in fields.iter_mut().zip(layouts) {
            let from = field.data_type();
            if !(from == to
                || from.is_binary() && to.is_binary()
                || from.is_string() && to.is_string())
            {
                return plan_err!("{from} and {to} are no layouts of one type");
            }
            *field = Arc::new(Field::clone(field).with_data_type(to.clone()));
        }
        let schema = numbered(&fields);
        Ok(match schema == self.schema {
            true => self,
            false => Self::new(schema, Arc::clone(&self.planned), Kind::Cast(self)),
        })
    }

    /// With these `columns` as DataFusion's functions expect them.
    fn with_planned(self, columns: Range<usize>) -> Result<Self> {
        let layout = |at| {
            let schema = if columns.contains(&at) { &self.planned } else { &self.schema };
            schema.field(at).data_type().clone()
        };
        let layouts = (0..columns.end).map(layout).collect_vec();
        self.laid_out(&layouts)
    }

    fn run<'a>(&'a self, step: &'a Step) -> BoxFuture<'a, Result<Held>> {
        let (schema, memory) = (&self.schema, &step.memory);
        let run = async move {
            match &*self.kind {
                Kind::Leaf(leaf) => {
                    Held::collect(schema, leaf.open(&step.inputs).err_into(), memory).await
                }
                Kind::Map(input, map) => map.run(input.run(step).await?.batch.clone(), step).await,
                Kind::Cast(input) => {
                    let rows = input.run(step).await?;
                    let columns = rows.columns().iter().zip(schema.fields());
                    let columns = columns
                        .map(|(it, field)| cast_layout(it, field.data_type()))
                        .try_collect()?;
                    Held::new(assemble(schema, columns, rows.num_rows())?, memory)
                }
                Kind::Union(arms) => {
                    let rows = stream::iter(0..arms.len()).then(|at| arms[at].run(step));
                    Held::collect(schema, rows.map_ok(|it| it.batch), memory).await
                }
                Kind::Join(join) => join.run(schema, step).await,
                Kind::Group(group) => group.run(schema, step).await,
                Kind::Window(window) => window.run(schema, step).await,
                Kind::Unnest(unnest) => unnest.run(schema, step).await,
                Kind::Sort(input, keys) => {
                    let rows = input.run(step).await?;
                    let memory = memory.new_empty();
                    memory.try_grow(rows.memory.size() + rows.num_rows() * ROW_BYTES)?;
                    Held::gather(&rows, &super::sort::order(&encode_order(keys, &rows)?), &memory)
                }
                Kind::Stock(stock) => stock.run(schema, step).await,
            }
        };
        run.boxed()
    }
}

impl Map {
    fn new(
        planned: &SchemaRef,
        actual: &SchemaRef,
        conditions: Vec<Expr>,
        outputs: Vec<Expr>,
        session: &SessionState,
    ) -> Result<Self> {
        let logical = DFSchema::try_from(Arc::clone(planned))?;
        let fields: Vec<_> =
            outputs.iter().map(|it| it.to_field(&logical).map(|it| it.1)).try_collect()?;
        let step = pipeline::Step { input: Arc::clone(planned), conditions, outputs };
        let direct = crate::sql::lower::lower(vec![step], actual, session)?;
        let output = numbered(direct.output().expect("it has a step").fields());
        Ok(Self {
            input: Arc::clone(actual),
            output,
            planned: numbered(&fields),
            direct: Arc::new(direct),
        })
    }

    async fn run(&self, rows: RecordBatch, step: &Step) -> Result<Held> {
        let output = Arc::clone(&self.direct).run(Input::of(vec![rows]).open());
        Held::collect(&self.output, output.err_into(), &step.memory).await
    }
}

impl Step {
    fn number(&self, keys: &[ArrayRef]) -> Result<Charged> {
        let memory = self.memory.new_empty();
        memory.try_grow(keys[0].len() * ROW_BYTES)?;
        Ok(Charged { keys: KeyTable::new(keys)?, _columns: keys.to_vec(), memory })
    }

    /// The table of a join's held `side`. All runs of the step share it, if its keys are a route's own columns.
    fn table(&self, side: &Node, keys: &[ArrayRef]) -> Result<Arc<Charged>> {
        let Kind::Leaf(leaf) = &*side.kind else { return self.number(keys).map(Arc::new) };
        let place = |key: &ArrayRef| {
            let data = key.to_data();
            let nulls = data.nulls().map(|it| (it.buffer().as_ptr(), it.offset()));
            let buffers = data.buffers().iter().map(|it| it.as_ptr()).collect_vec();
            format!("{:?}", (data.data_type(), data.offset(), data.len(), buffers, nulls))
        };
        let name = keys.iter().map(place).join(" ");
        if let Some(table) = self.cache.get(leaf.input, &name) {
            return Ok(table);
        }
        let table = Arc::new(self.number(keys)?);
        if !leaf.only_picks_columns() {
            // They outlast the side's rows, and are not the route's.
            table.memory.try_grow(weight(keys, 0..keys[0].len(), Scale::Memory))?;
        }
        self.cache.insert(leaf.input, &name, Arc::clone(&table));
        Ok(table)
    }
}

/// A key for each of `rows`, whose bytes sort in this `order`.
fn encode_order(order: &[PhysicalSortExpr], rows: &RecordBatch) -> Result<Rows> {
    let keys: Vec<_> = order.iter().map(|key| key.evaluate_to_sort_column(rows)).try_collect()?;
    let field = |it: &arrow::compute::SortColumn| {
        SortField::new_with_options(it.values.data_type().clone(), it.options.unwrap_or_default())
    };
    let encoding = RowConverter::new(keys.iter().map(field).collect())?;
    Ok(encoding.convert_columns(&keys.into_iter().map(|it| it.values).collect_vec())?)
}
