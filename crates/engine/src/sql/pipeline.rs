//! The filters and projections above a scan, as steps that name their columns by position.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use arrow::datatypes::{Field, FieldRef, SchemaRef};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::error::Result;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan};
use itertools::Itertools;
use rebundle_abi::dense;
use rebundle_sql::any_node;

use super::table::SourceTable;

/// Writing out each column's definition can double an expression at every step.
const MAX_INLINED_NODES: usize = 256;

#[derive(Clone)]
pub struct Pipeline {
    pub table: TableScan,
    /// The columns that it gives.
    pub scan: SchemaRef,
    pub steps: Vec<Step>,
}

/// A filter, and then a projection of the rows that pass.
#[derive(Clone)]
pub struct Step {
    pub input: SchemaRef,
    /// The cheap ones, and then the others in the order written.
    pub conditions: Vec<Expr>,
    pub outputs: Vec<Expr>,
}

impl Pipeline {
    /// One for each scan of a source, if the plan holds nothing else but filters, projections and
    /// `UNION ALL`.
    pub fn branches(plan: &LogicalPlan) -> Result<Option<Vec<Self>>> {
        Self::is_all_of(plan).then(|| collect(plan)).transpose()
    }

    pub fn is_all_of(plan: &LogicalPlan) -> bool {
        let is_other = |node: &LogicalPlan| match node {
            LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => false,
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => false,
            // A scan's own limit is only a hint, since a limit above it does the cutting.
            LogicalPlan::TableScan(scan) => SourceTable::of(scan).is_none(),
            _ => true,
        };
        !any_node(plan, is_other)
    }
}

fn collect(plan: &LogicalPlan) -> Result<Vec<Pipeline>> {
    let (outputs, input) = match under_aliases(plan) {
        LogicalPlan::Union(union) => {
            return union.inputs.iter().map(|input| collect(input)).flatten_ok().collect();
        }
        LogicalPlan::Projection(projection) => {
            (positional(&projection.expr, projection.input.schema())?, &*projection.input)
        }
        filter @ LogicalPlan::Filter(_) => (Step::every_column(filter.schema().inner()), filter),
        LogicalPlan::TableScan(table) => {
            let scan = Arc::clone(table.projected_schema.inner());
            return Ok(vec![Pipeline { table: table.clone(), scan, steps: Vec::new() }]);
        }
        other => unreachable!("{} is no part of a pipeline", other.display()),
    };
    let (mut conditions, below) = match under_aliases(input) {
        LogicalPlan::Filter(filter) => (
            positional(split_conjunction(&filter.predicate), filter.input.schema())?,
            &*filter.input,
        ),
        other => (Vec::new(), other),
    };
    conditions.sort_by_key(|condition| !is_cheap(condition));
    let step = Step { input: Arc::clone(below.schema().inner()), conditions, outputs };
    let mut branches = collect(below)?;
    branches.iter_mut().for_each(|branch| branch.steps.push(step.clone()));
    Ok(branches)
}

impl Step {
    fn every_column(schema: &SchemaRef) -> Vec<Expr> {
        (0..schema.fields().len()).map(column).collect()
    }

    /// Changes the conditions in order, and then the outputs.
    pub fn rewrite(self, mut change: impl FnMut(Expr) -> Result<Expr>) -> Result<Self> {
        let conditions = self.conditions.into_iter().map(&mut change).try_collect()?;
        let outputs = self.outputs.into_iter().map(change).try_collect()?;
        Ok(Self { conditions, outputs, ..self })
    }

    /// The same step on an input of just the columns that it uses.
    pub fn narrowed(self) -> Result<Self> {
        let used = columns_used(self.conditions.iter().chain(&self.outputs));
        let input = Arc::new(self.input.project(&used)?);
        let renumber = |expr| substitute(expr, |at| column(used.partition_point(|it| *it < at)));
        Self { input, ..self }.rewrite(renumber)
    }
}

pub fn column(at: usize) -> Expr {
    Expr::Column(Column::new_unqualified(at.to_string()))
}

pub fn position(column: &Column) -> usize {
    column.name.parse().expect("a step names columns by position")
}

/// What gives types to a step's expressions.
pub fn by_position(fields: &[FieldRef]) -> Result<DFSchema> {
    let named = |(at, it): (usize, &FieldRef)| Field::clone(it).with_name(at.to_string());
    DFSchema::from_unqualified_fields(
        fields.iter().enumerate().map(named).collect(),
        HashMap::new(),
    )
}

/// In rising order.
pub fn columns_used<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Vec<usize> {
    let used = exprs.into_iter().flat_map(Expr::column_refs).map(position);
    used.collect::<BTreeSet<_>>().into_iter().collect()
}

/// Replaces each column with what `value` gives for its position.
pub fn substitute(expr: Expr, value: impl Fn(usize) -> Expr) -> Result<Expr> {
    replace_columns(expr, |column| Ok(value(position(column))))
}

/// As [`substitute`]. A field of what was a column of whole structs can then be decoded alone.
pub fn inlined(expr: &Expr, value: impl Fn(usize) -> Expr) -> Result<Expr> {
    substitute(expr.clone(), value)?.transform_up(dense::narrow).data()
}

pub fn is_small(expr: &Expr) -> bool {
    let mut nodes = 0;
    let count = expr.apply(|_| {
        nodes += 1;
        Ok(TreeNodeRecursion::Continue)
    });
    count.is_ok() && nodes <= MAX_INLINED_NODES
}

pub fn positional<'a>(
    exprs: impl IntoIterator<Item = &'a Expr>,
    schema: &DFSchema,
) -> Result<Vec<Expr>> {
    let numbered = |named: &Column| schema.index_of_column(named).map(column);
    exprs.into_iter().map(|expr| replace_columns(expr.clone(), numbered)).collect()
}

fn replace_columns(expr: Expr, new: impl Fn(&Column) -> Result<Expr>) -> Result<Expr> {
    expr.transform_up(|expr| match expr {
        Expr::Column(column) => new(&column).map(Transformed::yes),
        // A name is the plan's business, and would hide from a rewrite what lies under it.
        Expr::Alias(alias) if alias.metadata.is_none() => Ok(Transformed::yes(*alias.expr)),
        other => Ok(Transformed::no(other)),
    })
    .data()
}

/// An alias renames a table but keeps its columns in place.
fn under_aliases(plan: &LogicalPlan) -> &LogicalPlan {
    match plan {
        LogicalPlan::SubqueryAlias(alias) => under_aliases(&alias.input),
        other => other,
    }
}

/// Whether it cannot fail, and costs less than picking out rows would.
pub fn is_cheap(condition: &Expr) -> bool {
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
