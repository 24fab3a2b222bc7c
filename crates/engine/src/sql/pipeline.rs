//! The filters and projections above a scan, as steps that name their columns by position.

mod fuse;

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema};
use datafusion::error::Result;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan};
use itertools::Itertools;
use rebundle_abi::dense;
use rebundle_sql::any_node;

use self::fuse::fuse;
use super::table::SourceTable;

#[derive(Clone)]
pub struct Pipeline {
    /// Its place among the run's sources.
    pub source: usize,
    /// The columns that the scan gives.
    pub scan: SchemaRef,
    pub steps: Vec<Step>,
    /// The columns that it was planned to give.
    pub output: SchemaRef,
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
    /// `None` if the plan holds anything but filters and projections over one scan of a source.
    pub fn of(plan: &LogicalPlan) -> Result<Option<Self>> {
        let has_union = any_node(plan, |node| matches!(node, LogicalPlan::Union(_)));
        Ok(if has_union { None } else { Self::branches(plan)?.and_then(|mut all| all.pop()) })
    }

    /// One for each scan, if the plan also holds nothing but `UNION ALL`.
    pub fn branches(plan: &LogicalPlan) -> Result<Option<Vec<Self>>> {
        let is_other = |node: &LogicalPlan| match node {
            LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => false,
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => false,
            LogicalPlan::TableScan(scan) => {
                SourceTable::of(scan).is_none() || scan.fetch.is_some() || scan.skip.is_some()
            }
            _ => true,
        };
        let fused = |branch: Self| {
            let output = Arc::clone(plan.schema().inner());
            Ok(Self { steps: fuse(branch.steps)?, output, ..branch })
        };
        let all = || collect(plan)?.into_iter().map(fused).collect();
        (!any_node(plan, is_other)).then(all).transpose()
    }

    /// `None` unless the plan is a scan of a source, whose limit is then left to others.
    pub fn of_scan(plan: &LogicalPlan) -> Option<Self> {
        let LogicalPlan::TableScan(scan) = plan else { return None };
        let (source, scan) = (SourceTable::of(scan)?.index, Arc::clone(plan.schema().inner()));
        Some(Self { source, output: Arc::clone(&scan), scan, steps: Vec::new() })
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
        scan => return Ok(Vec::from_iter(Pipeline::of_scan(scan))),
    };
    let (conditions, below) = match under_aliases(input) {
        LogicalPlan::Filter(filter) => (
            positional(split_conjunction(&filter.predicate), filter.input.schema())?,
            &*filter.input,
        ),
        other => (Vec::new(), other),
    };
    let step = Step { input: Arc::clone(below.schema().inner()), conditions, outputs };
    let mut branches = collect(below)?;
    branches.iter_mut().for_each(|branch| branch.steps.push(step.clone()));
    Ok(branches)
}

impl Step {
    pub fn identity(input: &SchemaRef) -> Self {
        Self {
            input: Arc::clone(input),
            conditions: Vec::new(),
            outputs: Self::every_column(input),
        }
    }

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

/// In rising order.
pub fn columns_used<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Vec<usize> {
    let used = exprs.into_iter().flat_map(Expr::column_refs).map(position);
    used.collect::<BTreeSet<_>>().into_iter().collect()
}

/// Replaces each column with what `value` gives for its position.
pub fn substitute(expr: Expr, value: impl Fn(usize) -> Expr) -> Result<Expr> {
    replace_columns(expr, |column| Ok(value(position(column))))
}

fn positional<'a>(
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
        Expr::Not(inner) => is_cheap(inner),
        Expr::BinaryExpr(binary) if matches!(binary.op, And | Or) => {
            is_cheap(&binary.left) && is_cheap(&binary.right)
        }
        Expr::BinaryExpr(binary) => {
            matches!(binary.op, Eq | NotEq | Lt | LtEq | Gt | GtEq)
                && plain(&binary.left)
                && plain(&binary.right)
        }
        other => plain(other) || dense::compared(other).is_some_and(|all| all.iter().all(plain)),
    }
}
