//! Runs a pipeline of filters and projections as plain calls on each batch.
//!
//! Unlike DataFusion's operators this has nothing to set up for each bundle, and never copies the
//! bytes behind a view.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{FilterBuilder, FilterPredicate};
use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::DFSchema;
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use futures::{StreamExt, TryStreamExt, future};
use itertools::Itertools;
use rebundle_columnar::is_true;

use super::pipeline::{Pipeline, Step, columns_used};
use crate::batches::assemble;
use crate::{Batches, Fault};

/// Stages that apply in order to batches with the columns of the plan's scan.
#[derive(Debug, Default)]
pub struct Direct(Vec<Stage>);

/// A [`Step`], bound to the types of its input.
#[derive(Debug)]
struct Stage {
    /// Conditions that cannot fail and cost less than picking out rows would.
    cheap: Vec<Evaluator>,
    /// The others, in the order written. Each sees only the rows that passed so far.
    costly: Vec<Evaluator>,
    output: Evaluator,
    schema: SchemaRef,
}

impl Direct {
    /// `None` if the plan holds anything but filters and projections over one source.
    pub fn compile(plan: &LogicalPlan, session: &SessionState) -> Result<Option<Self>> {
        let Some(Pipeline { steps, .. }) = Pipeline::of(plan)? else { return Ok(None) };
        let mut direct = Self::default();
        steps.iter().try_for_each(|step| direct.push(step, &step.input, session))?;
        Ok(Some(direct.named_as(plan.schema().inner())))
    }

    /// Adds a step whose input has the types of `input`.
    pub fn push(&mut self, step: &Step, input: &Schema, session: &SessionState) -> Result<()> {
        let (cheap, costly): (Vec<_>, Vec<_>) = step.conditions.iter().partition(|e| is_cheap(e));
        let each = |conditions: Vec<&Expr>| -> Result<Vec<Evaluator>> {
            let one = |e| Evaluator::new(std::slice::from_ref(e), input, session);
            conditions.into_iter().map(one).collect()
        };
        let output = Evaluator::new(&step.outputs, input, session)?;
        let schema = output.schema()?;
        self.0.push(Stage { cheap: each(cheap)?, costly: each(costly)?, output, schema });
        Ok(())
    }

    /// Gives the output's columns the names of these.
    pub fn named_as(mut self, names: &Schema) -> Self {
        if let Some(Stage { schema, .. }) = self.0.last_mut() {
            let fields = zip(schema.fields(), names.fields());
            let fields = fields.map(|(field, named)| Field::clone(field).with_name(named.name()));
            *schema = Arc::new(Schema::new(fields.collect_vec()));
        }
        self
    }

    /// `None` for a bare scan.
    pub fn output(&self) -> Option<&SchemaRef> {
        self.0.last().map(|stage| &stage.schema)
    }

    pub fn run(self: Arc<Self>, input: Batches) -> Batches {
        let apply = move |batch| future::ready(self.apply(batch).map_err(Fault::from));
        input.try_filter_map(apply).boxed()
    }

    /// `None` when no row passes.
    fn apply(&self, mut batch: RecordBatch) -> Result<Option<RecordBatch>> {
        for stage in &self.0 {
            let Some(rows) = stage.passing(&batch)? else { return Ok(None) };
            let columns = stage.output.evaluate(&batch, &rows)?;
            batch = assemble(&stage.schema, columns, rows.count())?;
        }
        Ok(Some(batch))
    }
}

impl Stage {
    /// `None` when no row passes.
    fn passing(&self, batch: &RecordBatch) -> Result<Option<FilterPredicate>> {
        let mut passed = BooleanBuffer::new_set(batch.num_rows());
        for condition in &self.cheap {
            passed &= &condition.test(batch, &filter(&BooleanBuffer::new_set(batch.num_rows())))?;
        }
        let mut rows = filter(&passed);
        for condition in &self.costly {
            if rows.count() == 0 {
                break;
            }
            let still = condition.test(batch, &rows)?;
            if still.count_set_bits() < still.len() {
                passed = narrow(&passed, still);
                rows = filter(&passed);
            }
        }
        Ok(Some(rows).filter(|rows| rows.count() > 0))
    }
}

fn filter(rows: &BooleanBuffer) -> FilterPredicate {
    FilterBuilder::new(&BooleanArray::new(rows.clone(), None)).optimize().build()
}

/// Those of `rows` that are `kept`, which has a bit for each of them.
fn narrow(rows: &BooleanBuffer, kept: BooleanBuffer) -> BooleanBuffer {
    if kept.len() == rows.len() {
        return kept;
    }
    let (mut all, mut from) = (BooleanBufferBuilder::new(rows.len()), kept.offset());
    for (start, end) in rows.set_slices() {
        all.append_n(start - all.len(), false);
        all.append_packed_range(from..from + end - start, kept.values());
        from += end - start;
    }
    all.append_n(rows.len() - all.len(), false);
    all.finish()
}

/// Expressions, bound to just the columns that they use.
#[derive(Debug)]
struct Evaluator {
    columns: Vec<usize>,
    input: SchemaRef,
    exprs: Vec<Arc<dyn PhysicalExpr>>,
}

impl Evaluator {
    fn new(exprs: &[Expr], schema: &Schema, session: &SessionState) -> Result<Self> {
        let columns = columns_used(exprs);
        let fields = columns.iter().map(|at| schema.field(*at).clone().with_name(at.to_string()));
        let narrow =
            DFSchema::from_unqualified_fields(fields.collect(), schema.metadata().clone())?;
        let planning = PhysicalPlanningContext::default();
        let bind = |e| create_physical_expr(e, &narrow, session.execution_props(), &planning);
        let exprs = exprs.iter().map(bind).try_collect()?;
        Ok(Self { columns, input: Arc::clone(narrow.inner()), exprs })
    }

    fn schema(&self) -> Result<SchemaRef> {
        let fields = self.exprs.iter().map(|expr| expr.return_field(&self.input));
        Ok(Arc::new(Schema::new(fields.collect::<Result<Vec<_>>>()?)))
    }

    fn evaluate(&self, batch: &RecordBatch, rows: &FilterPredicate) -> Result<Vec<ArrayRef>> {
        let columns = self.columns.iter().map(|at| rows.filter(batch.column(*at)));
        let input = assemble(&self.input, columns.try_collect()?, rows.count())?;
        self.exprs.iter().map(|expr| expr.evaluate(&input)?.into_array(rows.count())).collect()
    }

    /// For which of `rows` its one expression is true.
    fn test(&self, batch: &RecordBatch, rows: &FilterPredicate) -> Result<BooleanBuffer> {
        let answers = &self.evaluate(batch, rows)?[0];
        // An untyped NULL is no array of booleans.
        Ok(answers
            .as_boolean_opt()
            .map_or_else(|| BooleanBuffer::new_unset(answers.len()), is_true))
    }
}

fn is_cheap(condition: &Expr) -> bool {
    use datafusion::logical_expr::Operator::*;
    let plain = |expr: &Expr| matches!(expr, Expr::Column(_) | Expr::Literal(..));
    match condition {
        Expr::IsNull(inner) | Expr::IsNotNull(inner) => plain(inner),
        Expr::BinaryExpr(binary) => {
            matches!(binary.op, Eq | NotEq | Lt | LtEq | Gt | GtEq)
                && plain(&binary.left)
                && plain(&binary.right)
        }
        other => plain(other),
    }
}
