//! Predicate pushdown: what a scan tests for a route, before it decodes a row's other columns.
//!
//! Each test is of one column, and cannot fail. [`super::implied`] derives them.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{Field, FieldRef, SchemaRef};
use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::Expr;
use itertools::Itertools;
use rebundle_abi::dense;
use rebundle_columnar::{ColumnPredicate, Prune, is_true};

use super::casts::bind;
use super::lower::lower_expr;
use super::pipeline::{by_position, column, columns_used, substitute};
use super::{normal, one_of, prune};

/// A row that fails any of this makes no difference to a function's output.
#[derive(Clone, Default)]
pub struct Pushdown {
    /// Over the source's own column names, in one wording and order. Functions whose tests are equal
    /// can share their rows.
    pub tests: Vec<Expr>,
    /// One for each test.
    pub predicates: Vec<ColumnPredicate>,
    pub prune: Option<Prune>,
}

impl Pushdown {
    /// `tests` and `conditions` name the columns of `scan` by position. The latter may be of several
    /// columns, and serve only to skip row groups.
    pub fn new(
        tests: Vec<Expr>,
        conditions: Vec<Expr>,
        scan: &SchemaRef,
        session: &SessionState,
    ) -> Result<Self> {
        let name = |at: usize| Expr::Column(Column::new_unqualified(scan.field(at).name()));
        let mut found = Self::default();
        let by_column = tests.into_iter().into_group_map_by(|test| columns_used([test])[0]);
        for (at, tests) in by_column.into_iter().sorted_by_key(|(at, _)| scan.field(*at).name()) {
            let alone: Vec<_> =
                tests.into_iter().map(|it| substitute(it, |_| column(0))).try_collect()?;
            for test in normal::conjuncts(alone) {
                let field = &scan.fields()[at];
                found
                    .predicates
                    .push(predicate(&test, field, session)?.passing_only(one_of::of(&test, field)));
                found.tests.push(substitute(test, |_| name(at))?);
            }
        }
        let mut all: Vec<_> =
            conditions.into_iter().map(|it| substitute(it, name)).try_collect()?;
        all.extend(found.tests.iter().cloned());
        found.prune = prune::row_groups(&all, scan, session);
        Ok(found)
    }
}

/// Takes a test of column 0.
fn predicate(test: &Expr, field: &FieldRef, session: &SessionState) -> Result<ColumnPredicate> {
    let is_column = |it: &Expr| matches!(it, Expr::Column(_));
    if let Some((_, bytes)) = dense::length_test(test).filter(|(of, _)| is_column(of)) {
        return Ok(ColumnPredicate::length(field, bytes));
    }
    // The scan parses hex text faster than an expression could, and once for each entry.
    let parsed = |it: &Expr| (field.data_type().is_string() && is_column(it)).then(|| column(1));
    let on_bytes = |it| Ok(Transformed::yes(dense::on_parsed(it, parsed)));
    let on_bytes = test.clone().transform_up(on_bytes).data()?;
    let is_parsed = columns_used([&on_bytes]) == [1];
    let (test, given) = match is_parsed {
        true => (substitute(on_bytes, |_| column(0))?, dense::PARSED_HEX),
        false => (test.clone(), field.data_type().clone()),
    };
    let alone = by_position(&[Arc::new(Field::new("", given.clone(), true))])?;
    let test = lower_expr(test, true, &alone, alone.as_arrow())?;
    let test = bind(&test, &alone, session)?;
    let passing = move |values: ArrayRef| -> Result<BooleanBuffer> {
        let values = RecordBatch::try_new(Arc::clone(alone.inner()), vec![values])?;
        Ok(is_true(test.evaluate(&values)?.into_array(values.num_rows())?.as_boolean()))
    };
    let passes_null = passing(new_null_array(&given, 1))?.value(0);
    let test = move |values| passing(values).map_err(|error| error.to_string());
    let predicate = match is_parsed {
        true => ColumnPredicate::parsed(field.name(), test),
        false => ColumnPredicate::new(Arc::clone(field), test),
    };
    Ok(if passes_null { predicate.passing_null() } else { predicate })
}
