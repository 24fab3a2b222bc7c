//! Predicate pushdown: what a scan can test for a pipeline, before it decodes a row's other columns.
//!
//! The tests are what the filters imply about one column of bytes or text: that it equals a
//! constant, or is an event's `topic0`. Few rows pass those, none can fail, and null passes none.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, FieldRef, SchemaRef};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator};
use itertools::Itertools;
use rebundle_columnar::{ColumnPredicate, Prune, is_true};
use rebundle_sql::any_node;

use super::pipeline::{Pipeline, column, columns_used, substitute};
use super::prune;
use super::table::SourceTable;

/// Writing out each column's definition can double an expression at every step.
const MAX_INLINED_NODES: usize = 256;

/// A row that fails any of this makes no difference to a function's output.
#[derive(Clone, Default)]
pub struct Pushdown {
    /// Over the source's own column names. Functions whose tests are equal can share their rows.
    pub tests: Vec<Expr>,
    /// One for each test.
    pub predicates: Vec<ColumnPredicate>,
    pub prune: Option<Prune>,
}

impl Pushdown {
    /// Nothing, unless the plan has just one scan of a source.
    pub fn of_plan(plan: &LogicalPlan, session: &SessionState) -> Result<Self> {
        let (mut scans, mut highest) = (0, Ok(None));
        any_node(plan, |node| {
            if let LogicalPlan::TableScan(scan) = node {
                scans += usize::from(SourceTable::of(scan).is_some());
            }
            if let Ok(None) = highest {
                highest = Pipeline::of(node);
            }
            false
        });
        highest?.filter(|_| scans == 1).map_or(Ok(Self::default()), |it| Self::of(&it, session))
    }

    pub fn of(pipeline: &Pipeline, session: &SessionState) -> Result<Self> {
        let (scan, mut found) = (&pipeline.scan, Self::default());
        let mut conditions = conditions_on_scan(pipeline)?;
        let is_bytes = |field: &&FieldRef| {
            matches!(field.data_type(), DataType::BinaryView | DataType::Utf8View)
        };
        for (condition, field) in
            conditions.iter().cartesian_product(scan.fields().iter().filter(is_bytes))
        {
            if let Some(test) = implied(condition, field).filter(|it| !found.tests.contains(it)) {
                found.predicates.push(predicate(test.clone(), field, session)?);
                found.tests.push(test);
            }
        }
        conditions.extend(found.tests.iter().cloned());
        found.prune = prune::row_groups(&conditions, scan, session);
        Ok(found)
    }
}

/// A first step's expression, with the source's own column names.
pub fn named(expr: Expr, scan: &SchemaRef) -> Result<Expr> {
    substitute(expr, |at| Expr::Column(Column::new_unqualified(scan.field(at).name())))
}

/// The conditions of every step that can be written in terms of the scan's columns.
fn conditions_on_scan(pipeline: &Pipeline) -> Result<Vec<Expr>> {
    let mut columns = (0..pipeline.scan.fields().len()).map(|at| Some(column(at))).collect_vec();
    let mut conditions = Vec::new();
    for step in &pipeline.steps {
        let inline = |expr: &Expr| {
            let is_known = columns_used([expr]).into_iter().all(|at| columns[at].is_some());
            let defined = |at: usize| columns[at].clone().expect("it was just seen to be known");
            (is_known && !expr.is_volatile()).then(|| substitute(expr.clone(), defined)).transpose()
        };
        for condition in &step.conditions {
            for part in inline(condition)?.iter().flat_map(split_conjunction) {
                conditions.push(named(part.clone(), &pipeline.scan)?);
            }
        }
        let small = |expr| inline(expr).map(|inlined| inlined.filter(is_small));
        columns = step.outputs.iter().map(small).try_collect()?;
    }
    Ok(conditions)
}

fn is_small(expr: &Expr) -> bool {
    let mut nodes = 0;
    let count = expr.apply(|_| {
        nodes += 1;
        Ok(TreeNodeRecursion::Continue)
    });
    count.is_ok() && nodes <= MAX_INLINED_NODES
}

fn predicate(test: Expr, field: &FieldRef, session: &SessionState) -> Result<ColumnPredicate> {
    let alone = DFSchema::from_unqualified_fields([Arc::clone(field)].into(), HashMap::new())?;
    let test = session.create_physical_expr(test, &alone)?;
    let passing = move |values: ArrayRef| -> Result<_> {
        let values = RecordBatch::try_new(Arc::clone(alone.inner()), vec![values])?;
        Ok(is_true(test.evaluate(&values)?.into_array(values.num_rows())?.as_boolean()))
    };
    let test = move |values| passing(values).map_err(|error| error.to_string());
    Ok(ColumnPredicate::new(Arc::clone(field), test))
}

/// A condition on `field` alone that holds wherever `condition` does.
fn implied(condition: &Expr, field: &FieldRef) -> Option<Expr> {
    let is_constant = |expr: &Expr| matches!(expr, Expr::Literal(..));
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
            implied(left, field).or_else(|| implied(right, field))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            Some(implied(left, field)?.or(implied(right, field)?))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            let compares = |a: &Expr, b| is_spelling_of(a, field) && is_constant(b);
            (compares(left, right) || compares(right, left)).then(|| condition.clone())
        }
        Expr::InList(list) if !list.negated && is_spelling_of(&list.expr, field) => {
            list.list.iter().all(is_constant).then(|| condition.clone())
        }
        _ => rebundle_abi::topic0_test(condition, field),
    }
}

/// Whether `expr` is the column itself, perhaps in another case, or as or from hex.
fn is_spelling_of(expr: &Expr, field: &FieldRef) -> bool {
    match expr {
        Expr::Column(column) => column.name == *field.name(),
        Expr::ScalarFunction(call) if let [argument] = &call.args[..] => {
            ["lower", "upper", "hex", "unhex", rebundle_abi::CANONICAL_HEX].contains(&call.name())
                && is_spelling_of(argument, field)
        }
        _ => false,
    }
}
