//! Predicate pushdown: what a scan can test for a pipeline, before it decodes a row's other columns.
//!
//! The tests are what the filters imply about one column of bytes or text: that it is or is not
//! among some constants, or fits an event's topics. None of them can fail.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, new_null_array};
use arrow::datatypes::{DataType, Field, FieldRef, SchemaRef};
use datafusion::common::{Column, DFSchema};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use itertools::Itertools;
use rebundle_abi::dense;
use rebundle_columnar::{ColumnPredicate, Prune, is_true};

use super::pipeline::{Pipeline, substitute};
use super::prune;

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
    pub fn of(pipeline: &Pipeline, session: &SessionState) -> Result<Self> {
        let (scan, mut found) = (&pipeline.scan, Self::default());
        let first = pipeline.steps.iter().take(1).flat_map(|step| &step.conditions);
        let steady = first.filter(|condition| !condition.is_volatile());
        let mut conditions: Vec<_> = steady.map(|it| named(it.clone(), scan)).try_collect()?;
        let is_bytes = |field: &&FieldRef| {
            matches!(field.data_type(), DataType::BinaryView | DataType::Utf8View)
        };
        let tests = |test: fn(&Expr, &Field) -> Option<Expr>| {
            let pairs = conditions.iter().cartesian_product(scan.fields().iter().filter(is_bytes));
            pairs.filter_map(|(it, field)| Some((test(it, field)?, field))).collect_vec()
        };
        // Most rows pass an exclusion, so it is not worth a route of its own if there is a better.
        let selective = [tests(implied), tests(dense::topic3_test)].concat();
        for (test, field) in if selective.is_empty() { tests(exclusion) } else { selective } {
            if !found.tests.contains(&test) {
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

fn predicate(test: Expr, field: &FieldRef, session: &SessionState) -> Result<ColumnPredicate> {
    let alone = DFSchema::from_unqualified_fields([Arc::clone(field)].into(), HashMap::new())?;
    let test = session.create_physical_expr(test, &alone)?;
    let passing = move |values: ArrayRef| -> Result<_> {
        let values = RecordBatch::try_new(Arc::clone(alone.inner()), vec![values])?;
        Ok(is_true(test.evaluate(&values)?.into_array(values.num_rows())?.as_boolean()))
    };
    let passes_null = passing(new_null_array(field.data_type(), 1))?.value(0);
    let test = move |values| passing(values).map_err(|error| error.to_string());
    let predicate = ColumnPredicate::new(Arc::clone(field), test);
    Ok(if passes_null { predicate.passing_null() } else { predicate })
}

/// A condition on `field` alone that holds wherever `condition` does.
fn implied(condition: &Expr, field: &Field) -> Option<Expr> {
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
        _ => dense::topic0_test(condition, field),
    }
}

/// `condition`, if it says that `field` is none of some constants.
fn exclusion(condition: &Expr, field: &Field) -> Option<Expr> {
    let is_exclusion = match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::NotEq, right }) => {
            is_spelling_of(left, field) && is_constant(right)
        }
        Expr::InList(list) if list.negated && !list.list.is_empty() => {
            is_spelling_of(&list.expr, field) && list.list.iter().all(is_constant)
        }
        _ => false,
    };
    is_exclusion.then(|| condition.clone())
}

fn is_constant(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(..))
}

/// Whether `expr` is the column itself, perhaps in another case, or as or from hex.
fn is_spelling_of(expr: &Expr, field: &Field) -> bool {
    match expr {
        Expr::Column(column) => column.name == *field.name(),
        Expr::ScalarFunction(call) if let [argument] = &call.args[..] => {
            ["lower", "upper", "hex", "unhex"].contains(&call.name())
                && is_spelling_of(argument, field)
        }
        _ => false,
    }
}
