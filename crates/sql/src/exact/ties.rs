//! Ties a correlated subquery to its outer row by the columns that were meant, or refuses it.
//!
//! DataFusion makes a join of the subquery, and then finds the tied columns by their bare names. Of
//! `e.block_number` and `c.block_number` it takes the first. And it reads a name that fits two of a
//! subquery's tables as the outer row's column.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, ExprSchema};
use datafusion::error::Result;
use datafusion::logical_expr::utils::{
    conjunction, find_out_reference_exprs, merge_schema, split_conjunction,
};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, Projection};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig};

use super::refuse;
use super::rule::Rule;

const TIE: &str = "__tie";

/// Gives a tied column a name of its own, if anything else in its subquery has the same, or if it lies
/// below a join. It runs just before subqueries become joins, in each pass, since later rules take the
/// names away.
pub const NAME_TIES: Rule =
    Rule { name: "name_ties", order: ApplyOrder::TopDown, rewrite: in_subquery };

fn in_subquery(
    plan: LogicalPlan,
    config: &dyn OptimizerConfig,
) -> Result<Transformed<LogicalPlan>> {
    // Both a lateral subquery and one in an expression are visited as this node.
    let LogicalPlan::Subquery(subquery) = &plan else { return Ok(Transformed::no(plan)) };
    let shared = shared_names(&subquery.subquery)?;
    plan.map_children(|inner| name_ties(inner, false, &shared, config))
}

/// The names that more than one table or expression gives to a column.
fn shared_names(plan: &LogicalPlan) -> Result<BTreeSet<String>> {
    let (mut seen, mut shared) = (BTreeSet::new(), BTreeSet::new());
    plan.apply(|node| {
        let made: Vec<String> = match node {
            LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_) => (node.expressions().iter())
                .filter(|expr| !matches!(expr, Expr::Column(_)))
                .map(|expr| expr.qualified_name().1)
                .collect(),
            _ if node.inputs().is_empty() => {
                node.schema().fields().iter().map(|field| field.name().clone()).collect()
            }
            _ => Vec::new(),
        };
        shared.extend(made.into_iter().filter(|name| !seen.insert(name.clone())));
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(shared)
}

/// DataFusion adds a tied column to each projection above its filter, but not to a join. So below
/// one the copies are passed on here.
pub fn name_ties(
    plan: LogicalPlan,
    below_join: bool,
    shared: &BTreeSet<String>,
    config: &dyn OptimizerConfig,
) -> Result<Transformed<LogicalPlan>> {
    let passes_on = match plan {
        LogicalPlan::Subquery(_) => return Ok(Transformed::no(plan)),
        LogicalPlan::Join(_) => true,
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
            below_join
        }
        _ => false,
    };
    let plan = plan.map_children(|input| name_ties(input, passes_on, shared, config))?;
    let changed = plan.transformed;
    plan.transform_data(|node| match node {
        LogicalPlan::Filter(filter) => copy_tied(filter, below_join, shared, config),
        LogicalPlan::Projection(Projection { mut expr, input, .. }) if changed && below_join => {
            let copies = input.schema().iter().filter(|(_, field)| field.name().starts_with(TIE));
            let missing: Vec<_> = copies.map(Expr::from).filter(|it| !expr.contains(it)).collect();
            expr.extend(missing);
            Projection::try_new(expr, input).map(LogicalPlan::Projection).map(Transformed::yes)
        }
        other if changed => other.recompute_schema().map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    })
}

fn copy_tied(
    filter: Filter,
    keep_copies: bool,
    shared: &BTreeSet<String>,
    config: &dyn OptimizerConfig,
) -> Result<Transformed<LogicalPlan>> {
    let mut copies = BTreeMap::new();
    let mut rename = |expr| match expr {
        Expr::Column(column)
            if keep_copies && !column.name.starts_with(TIE) || shared.contains(&column.name) =>
        {
            let copy = copies.entry(column).or_insert_with(|| config.alias_generator().next(TIE));
            Ok(Transformed::yes(Expr::Column(Column::from_name(copy.clone()))))
        }
        other => Ok(Transformed::no(other)),
    };
    let mut conditions = Vec::new();
    for condition in split_conjunction(&filter.predicate).into_iter().cloned() {
        let is_tie = condition.contains_outer();
        conditions.push(if is_tie { condition.transform_up(&mut rename)?.data } else { condition });
    }
    let Some(predicate) = conjunction(conditions).filter(|_| !copies.is_empty()) else {
        return Ok(Transformed::no(LogicalPlan::Filter(filter)));
    };
    let schema = Arc::clone(filter.input.schema());
    let copies = copies.into_iter().map(|(column, name)| Expr::Column(column).alias(name));
    let columns = schema.iter().map(Expr::from).chain(copies).collect();
    let widened = LogicalPlan::Projection(Projection::try_new(columns, filter.input)?);
    let filtered = LogicalPlan::Filter(Filter::try_new(predicate, Arc::new(widened))?);
    if keep_copies {
        return Ok(Transformed::yes(filtered));
    }
    let narrowed = Projection::new_from_schema(Arc::new(filtered), schema);
    Ok(Transformed::yes(LogicalPlan::Projection(narrowed)))
}

/// Takes a plan that has not been analysed.
pub fn check_outer_columns(plan: &LogicalPlan) -> Result<()> {
    plan.apply_with_subqueries(|node| {
        let input = merge_schema(&node.inputs());
        if let LogicalPlan::Join(join) = node {
            check_lateral_types(&join.left, &join.right)?;
        }
        node.apply_subqueries(|subquery| {
            subquery.apply_children(|inner| {
                inner.apply(|node| {
                    if matches!(node, LogicalPlan::Subquery(_)) {
                        return Ok(TreeNodeRecursion::Jump);
                    }
                    match outer_columns(node).find(|column| !input.has_column(column)) {
                        Some(column) => refuse(
                            format!("a subquery's use of `{column}`, from further out"),
                            "a subquery sees only the row of the query right around it, and after \
                             GROUP BY only the keys: join the tables instead",
                        ),
                        None => Ok(TreeNodeRecursion::Continue),
                    }
                })
            })
        })
    })
    .map(drop)
}

/// Of two tables with one name, DataFusion gives a `LATERAL` subquery the rows of the nearer, and
/// the types of the one further out.
fn check_lateral_types(left: &LogicalPlan, right: &LogicalPlan) -> Result<()> {
    let subquery = match right {
        LogicalPlan::SubqueryAlias(alias) => return check_lateral_types(left, &alias.input),
        LogicalPlan::Subquery(subquery) => subquery,
        _ => return Ok(()),
    };
    for used in &subquery.outer_ref_columns {
        if let Expr::OuterReferenceColumn(field, column) = used
            && let Ok(nearer) = left.schema().field_from_column(column)
            && nearer.data_type() != field.data_type()
        {
            return refuse(
                format!("`{column}` under LATERAL, where a table further out has the same name"),
                "give one of the two tables another alias",
            );
        }
    }
    Ok(())
}

fn outer_columns(node: &LogicalPlan) -> impl Iterator<Item = Column> {
    let used = node.expressions().into_iter().flat_map(|expr| find_out_reference_exprs(&expr));
    used.filter_map(|expr| match expr {
        Expr::OuterReferenceColumn(_, column) => Some(column),
        _ => None,
    })
}
