//! Reads from a plan whether it can put other values in the place of a source's.
//!
//! It cannot if it copies each of that source's columns, and either keeps all of its rows, as a union
//! does, or has no others, as a join does. An upsert does neither. What is not proved may replace them.

use datafusion::common::JoinType;
use datafusion::logical_expr::{Expr, LogicalPlan};
use itertools::Itertools;
use rebundle_model::table::TablePin;

use super::table::SourceTable;

/// How a column of a plan stands to one of the source.
#[derive(Clone, Copy, Default)]
struct Values {
    has_all: bool,
    has_no_others: bool,
}

/// Takes an optimised plan. A row's block is where it is, and none of its values.
pub fn extends(plan: &LogicalPlan, index: usize, source: &TablePin) -> bool {
    let Ok(schema) = rebundle_columnar::scan_schema(&source.columns) else { return false };
    let is_compared = |name: &&String| **name != source.block_column || schema.fields().len() == 1;
    schema.fields().iter().map(|it| it.name()).filter(is_compared).all(|name| {
        let at = plan.schema().fields().iter().position(|it| it.name() == name);
        let values = at.and_then(|at| trace(plan, at, (index, name)));
        values.is_some_and(|it| it.has_all || it.has_no_others)
    })
}

/// None unless the column `at` is a copy of the `origin`, which is a source and one of its columns.
fn trace(plan: &LogicalPlan, at: usize, origin: (usize, &str)) -> Option<Values> {
    let (table, field) = plan.schema().qualified_field(at);
    let from = |input: &LogicalPlan, keeps_all: bool, adds_none: bool| {
        let at =
            input.schema().iter().position(|it| (it.0, it.1.name()) == (table, field.name()))?;
        let Values { has_all, has_no_others } = trace(input, at, origin)?;
        Some(Values { has_all: has_all && keeps_all, has_no_others: has_no_others && adds_none })
    };
    match plan {
        LogicalPlan::TableScan(scan) => {
            let has_all = scan.filters.is_empty() && scan.fetch.is_none();
            ((SourceTable::of(scan)?.index, field.name().as_str()) == origin)
                .then_some(Values { has_all, has_no_others: true })
        }
        LogicalPlan::Projection(it) => trace(&it.input, copied(&it.expr[at], &it.input)?, origin),
        LogicalPlan::SubqueryAlias(it) => trace(&it.input, at, origin),
        LogicalPlan::Window(it) => from(&it.input, true, true),
        LogicalPlan::Sort(it) => from(&it.input, it.fetch.is_none(), true),
        LogicalPlan::Aggregate(it) => from(&it.input, true, true),
        LogicalPlan::Filter(_) | LogicalPlan::Limit(_) | LogicalPlan::Unnest(_) => {
            from(plan.inputs()[0], false, true)
        }
        LogicalPlan::Union(union) => {
            let arms = union.inputs.iter().map(|it| trace(it, at, origin).unwrap_or_default());
            let arms = arms.collect_vec();
            Some(Values {
                has_all: arms.iter().any(|it| it.has_all),
                has_no_others: arms.iter().all(|it| it.has_no_others),
            })
        }
        LogicalPlan::Join(join) => {
            use JoinType::{Full, Left, LeftMark, Right, RightMark};
            let kind = join.join_type;
            from(&join.left, matches!(kind, Left | LeftMark | Full), !matches!(kind, Right | Full))
                .or_else(|| {
                    let keeps_all = matches!(kind, Right | RightMark | Full);
                    from(&join.right, keeps_all, !matches!(kind, Left | Full))
                })
        }
        _ => None,
    }
}

/// The column of `input` that it is. Unions add casts where their arms differ in type.
fn copied(expr: &Expr, input: &LogicalPlan) -> Option<usize> {
    match expr {
        Expr::Alias(alias) => copied(&alias.expr, input),
        Expr::Cast(cast) => copied(&cast.expr, input),
        Expr::Column(column) => input.schema().maybe_index_of_column(column),
        _ => None,
    }
}
