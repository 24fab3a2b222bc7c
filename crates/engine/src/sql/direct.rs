//! Runs a plan of filters and projections as plain calls on each batch.
//!
//! Unlike DataFusion's operators this has nothing to set up for each bundle, and never copies the
//! bytes behind a view.

use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::take;
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::DFSchema;
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use futures::{StreamExt, TryStreamExt, future};
use itertools::Itertools;
use rebundle_columnar::is_true;
use rebundle_sql::any_node;

use super::table::SourceTable;
use crate::batches::assemble;
use crate::{Batches, Fault};

/// Stages that apply in order to batches with the columns of the plan's scan.
#[derive(Debug)]
pub struct Direct(Vec<Stage>);

/// A filter, and then a projection of the rows that pass.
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
        let is_other = |node: &LogicalPlan| match node {
            LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
                false
            }
            LogicalPlan::TableScan(scan) => {
                SourceTable::of(scan).is_none() || scan.fetch.is_some() || scan.skip.is_some()
            }
            _ => true,
        };
        if any_node(plan, is_other) {
            return Ok(None);
        }
        let mut stages = Vec::new();
        let mut node = plan;
        loop {
            let (exprs, input) = match node {
                LogicalPlan::Projection(projection) => {
                    (projection.expr.clone(), &*projection.input)
                }
                LogicalPlan::Filter(_) => {
                    (node.schema().columns().into_iter().map(Expr::Column).collect(), node)
                }
                LogicalPlan::SubqueryAlias(alias) => {
                    node = &alias.input;
                    continue;
                }
                _ => break,
            };
            let (conditions, below) = match under_aliases(input) {
                LogicalPlan::Filter(filter) => {
                    (split_conjunction(&filter.predicate), &*filter.input)
                }
                other => (Vec::new(), other),
            };
            let (cheap, costly): (Vec<_>, Vec<_>) =
                conditions.into_iter().partition(|e| is_cheap(e));
            let each = |conditions: Vec<&Expr>| -> Result<Vec<Evaluator>> {
                let one = |e| Evaluator::new(std::slice::from_ref(e), below.schema(), session);
                conditions.into_iter().map(one).collect()
            };
            let output = Evaluator::new(&exprs, input.schema(), session)?;
            let schema = output.schema(node.schema())?;
            stages.push(Stage { cheap: each(cheap)?, costly: each(costly)?, output, schema });
            node = below;
        }
        stages.reverse();
        Ok(Some(Self(stages)))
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
            let rows = stage.passing(&batch)?;
            if rows.count(&batch) == 0 {
                return Ok(None);
            }
            let input = stage.output.gather(&batch, &rows)?;
            let evaluate =
                |expr: &Arc<dyn PhysicalExpr>| expr.evaluate(&input)?.into_array(input.num_rows());
            let columns = stage.output.exprs.iter().map(evaluate).try_collect()?;
            batch = assemble(&stage.schema, columns, input.num_rows())?;
        }
        Ok(Some(batch))
    }
}

impl Stage {
    fn passing(&self, batch: &RecordBatch) -> Result<Rows> {
        let mut passed = BooleanBuffer::new_set(batch.num_rows());
        for condition in &self.cheap {
            passed = &passed & &condition.test(batch, &Rows::All)?;
        }
        let mut rows = Rows::All.narrow(&passed);
        for condition in &self.costly {
            if rows.count(batch) == 0 {
                break;
            }
            let passed = condition.test(batch, &rows)?;
            rows = rows.narrow(&passed);
        }
        Ok(rows)
    }
}

/// Some rows of a batch.
enum Rows {
    All,
    At(UInt32Array),
}

impl Rows {
    fn count(&self, batch: &RecordBatch) -> usize {
        match self {
            Self::All => batch.num_rows(),
            Self::At(rows) => rows.len(),
        }
    }

    /// `passed` has one bit for each of these rows.
    fn narrow(self, passed: &BooleanBuffer) -> Self {
        let count = passed.count_set_bits();
        if count == passed.len() {
            return self;
        }
        let mut kept = Vec::with_capacity(count);
        match self {
            Self::All => kept.extend(passed.set_indices_u32()),
            Self::At(rows) => kept.extend(passed.set_indices().map(|at| rows.value(at))),
        }
        Self::At(kept.into())
    }
}

/// Expressions, bound to just the columns that they use.
#[derive(Debug)]
struct Evaluator {
    columns: Vec<usize>,
    input: SchemaRef,
    exprs: Vec<Arc<dyn PhysicalExpr>>,
}

impl Evaluator {
    fn new(exprs: &[Expr], schema: &DFSchema, session: &SessionState) -> Result<Self> {
        let used = exprs.iter().flat_map(Expr::column_refs).map(|c| schema.index_of_column(c));
        let columns: Vec<usize> = used.process_results(|at| at.sorted().dedup().collect())?;
        let fields = columns.iter().map(|at| schema.qualified_field(*at));
        let fields = fields.map(|(table, field)| (table.cloned(), Arc::clone(field))).collect();
        let narrow = DFSchema::new_with_metadata(fields, schema.metadata().clone())?;
        let planning = PhysicalPlanningContext::default();
        let bind = |e| create_physical_expr(e, &narrow, session.execution_props(), &planning);
        let exprs = exprs.iter().map(bind).try_collect()?;
        Ok(Self { columns, input: Arc::clone(narrow.inner()), exprs })
    }

    /// The schema of its output, with the names in `named`.
    fn schema(&self, named: &DFSchema) -> Result<SchemaRef> {
        let fields = self.exprs.iter().zip(named.fields()).map(|(expr, named)| {
            let field = Arc::unwrap_or_clone(expr.return_field(&self.input)?);
            Ok(field.with_name(named.name()))
        });
        Ok(Arc::new(Schema::new(fields.collect::<Result<Vec<_>>>()?)))
    }

    fn gather(&self, batch: &RecordBatch, rows: &Rows) -> Result<RecordBatch> {
        let columns = self.columns.iter().map(|at| match rows {
            Rows::All => Ok(Arc::clone(batch.column(*at))),
            Rows::At(rows) => take(batch.column(*at), rows, None),
        });
        Ok(assemble(&self.input, columns.try_collect()?, rows.count(batch))?)
    }

    /// For which of `rows` its one expression is true.
    fn test(&self, batch: &RecordBatch, rows: &Rows) -> Result<BooleanBuffer> {
        let input = self.gather(batch, rows)?;
        let answers = self.exprs[0].evaluate(&input)?.into_array(input.num_rows())?;
        // An untyped NULL is no array of booleans.
        Ok(answers
            .as_boolean_opt()
            .map_or_else(|| BooleanBuffer::new_unset(answers.len()), is_true))
    }
}

/// An alias renames a table but keeps its columns in place.
fn under_aliases(plan: &LogicalPlan) -> &LogicalPlan {
    match plan {
        LogicalPlan::SubqueryAlias(alias) => under_aliases(&alias.input),
        other => other,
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
