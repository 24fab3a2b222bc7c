//! Groups by the equality that a later join uses.
//!
//! `=` takes all spellings of an address as one. If a group kept them apart, a list that was made
//! distinct for a join would match a row once for each. So such a key is grouped in its one spelling,
//! and gives the least of those that its rows have.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use datafusion::common::JoinType::{Full, Inner, Left, Right};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, TableReference};
use datafusion::error::Result;
use datafusion::functions_aggregate::min_max::min;
use datafusion::logical_expr::expr::Alias;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Aggregate, Cast, Expr, ExprSchemable, LogicalPlan, Projection};
use datafusion::optimizer::ApplyOrder;
use itertools::Itertools;
use rebundle_abi::{CANONICAL_HEX, canonical_hex};

use super::rule::Rule;
use super::with_names;

/// Must follow the rules that make groups of `DISTINCT`, and move conditions below groups.
pub const MERGE_SPELLINGS: Rule =
    Rule { name: "merge_spellings", order: ApplyOrder::TopDown, rewrite: |plan, _| of_plan(plan) };

/// The key that an output column gives, in any of its spellings.
pub fn key_at(groups: &Aggregate, at: usize) -> Option<&Expr> {
    let keys = &groups.group_expr;
    if let Some(key) = keys.get(at) {
        return Some(key);
    }
    let call = bare(groups.aggr_expr.get(at - keys.len())?);
    keys.iter().filter_map(respelt).find(|key| min(Expr::clone(key)) == *call)
}

/// `plan` with each least spelling as a key again, for whatever tells keys from totals.
pub fn with_plain_keys(plan: &LogicalPlan) -> Result<LogicalPlan> {
    let plain = plan.clone().transform_up_with_subqueries(|node| {
        let LogicalPlan::Aggregate(groups) = &node else { return Ok(Transformed::no(node)) };
        let (mut keys, mut calls) = (groups.group_expr.clone(), Vec::new());
        for (at, call) in (keys.len()..).zip(&groups.aggr_expr) {
            match key_at(groups, at) {
                Some(key) => {
                    keys.push(NamePreserver::new_for_projection().save(call).restore(key.clone()))
                }
                None => calls.push(call.clone()),
            }
        }
        if calls.len() == groups.aggr_expr.len() {
            return Ok(Transformed::no(node));
        }
        let plain = Aggregate::try_new(Arc::clone(&groups.input), keys, calls)?;
        let (plain, output) = (Arc::new(LogicalPlan::Aggregate(plain)), Arc::clone(&groups.schema));
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::new_from_schema(plain, output))))
    });
    Ok(plain?.data)
}

/// What `expr` gives in its one spelling.
fn respelt(expr: &Expr) -> Option<&Expr> {
    match bare(expr) {
        Expr::ScalarFunction(call) if call.name() == CANONICAL_HEX => call.args.first(),
        _ => None,
    }
}

fn bare(expr: &Expr) -> &Expr {
    if let Expr::Alias(alias) = expr { bare(&alias.expr) } else { expr }
}

/// The column whose values `expr` passes on.
fn passed(expr: &Expr) -> Option<Column> {
    match expr {
        Expr::Alias(Alias { expr, .. }) | Expr::Cast(Cast { expr, .. }) => passed(expr),
        _ => expr.try_as_col().cloned(),
    }
}

fn has_spellings(key: &Expr, schema: &DFSchema) -> bool {
    respelt(key).is_none() && key.get_type(schema).is_ok_and(|ty| ty.is_string() || ty.is_binary())
}

/// For each `WITH` that is read twice, the columns whose spellings are merged.
type Merged = HashMap<TableReference, BTreeSet<Column>>;

/// A `WITH` has the same groups in each use, even if only one is joined.
fn of_plan(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let mut merged = Merged::new();
    let mut plan = plan.transform_down_with_subqueries(|node| of_join(node, &mut merged))?;
    if !merged.is_empty() {
        let in_each_use = |node: LogicalPlan| match &node {
            LogicalPlan::SubqueryAlias(it) if let Some(columns) = merged.get(&it.alias) => {
                let places =
                    columns.iter().filter_map(|column| it.schema.maybe_index_of_column(column));
                let places = places.collect();
                merge(node, &places, &mut Merged::new())
            }
            _ => Ok(Transformed::no(node)),
        };
        plan.data = plan.data.transform_down_with_subqueries(in_each_use)?.data;
    }
    Ok(Transformed::new(plan.data, plan.transformed, TreeNodeRecursion::Jump))
}

fn of_join(node: LogicalPlan, merged: &mut Merged) -> Result<Transformed<LogicalPlan>> {
    match &node {
        LogicalPlan::Join(it) if matches!(it.join_type, Inner | Left | Right | Full) => {}
        _ => return Ok(Transformed::no(node)),
    }
    let mut compared = Vec::new();
    node.apply_expressions(|condition| {
        condition.apply(|part| {
            compared.extend(respelt(part).and_then(passed));
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    in_inputs(node, &compared, merged)
}

fn in_inputs(
    node: LogicalPlan,
    compared: &[Column],
    merged: &mut Merged,
) -> Result<Transformed<LogicalPlan>> {
    node.map_children(|input| {
        let places = compared.iter().filter_map(|it| input.schema().maybe_index_of_column(it));
        let places = places.collect();
        merge(input, &places, merged)
    })
}

/// Takes the places of the output columns that a join compares.
fn merge(
    mut node: LogicalPlan,
    places: &BTreeSet<usize>,
    merged: &mut Merged,
) -> Result<Transformed<LogicalPlan>> {
    use LogicalPlan as Plan;
    let named = |at: &usize| Column::from(node.schema().qualified_field(*at));
    let compared = places.iter().map(named).collect_vec();
    match &mut node {
        _ if places.is_empty() => Ok(Transformed::no(node)),
        Plan::Aggregate(groups) if !matches!(groups.group_expr[..], [Expr::GroupingSet(_)]) => {
            Ok(merge_groups(groups, places, merged)?
                .map_or(Transformed::no(node), Transformed::yes))
        }
        Plan::Projection(it) => {
            let compared = places.iter().filter_map(|at| passed(&it.expr[*at])).collect_vec();
            in_inputs(node, &compared, merged)
        }
        Plan::Filter(filter) => {
            let tested = filter.predicate.column_refs().into_iter().cloned().collect_vec();
            let windows = node.map_children(|it| merge_partitions(it, &tested, &compared))?;
            windows.transform_data(|node| in_inputs(node, &compared, merged))
        }
        Plan::SubqueryAlias(it) => {
            let name = it.alias.clone();
            let node = node.map_children(|input| merge(input, places, merged))?;
            if node.transformed && with_names::as_written(&name).is_some() {
                merged.entry(name).or_default().extend(compared);
            }
            Ok(node)
        }
        Plan::Limit(_) | Plan::Sort(_) | Plan::Union(_) => {
            node.map_children(|input| merge(input, places, merged))
        }
        Plan::AsOfJoin(_) | Plan::Join(_) | Plan::Unnest(_) | Plan::Window(_) => {
            in_inputs(node, &compared, merged)
        }
        _ => Ok(Transformed::no(node)),
    }
}

fn merge_groups(
    groups: &Aggregate,
    places: &BTreeSet<usize>,
    merged: &mut Merged,
) -> Result<Option<LogicalPlan>> {
    let (mut keys, mut calls) = (groups.group_expr.clone(), groups.aggr_expr.clone());
    // `DISTINCT ON` gives its keys as first values.
    let key_of = |at: &usize| match at.checked_sub(keys.len()).map(|at| bare(&calls[at])) {
        None => Some(*at),
        Some(Expr::AggregateFunction(call)) if call.func.name() == "first_value" => {
            keys.iter().position(|key| bare(key) == bare(&call.params.args[0]))
        }
        Some(_) => None,
    };
    let joined = places.iter().filter_map(key_of).unique();
    let joined = joined.filter(|at| has_spellings(&keys[*at], groups.input.schema())).collect_vec();
    if joined.is_empty() {
        return Ok(None);
    }
    let compared = joined.iter().filter_map(|at| passed(&keys[*at])).collect_vec();
    let mut output = groups.schema.iter().map(Expr::from).collect_vec();
    for at in joined {
        let (key, (table, field)) = (bare(&keys[at]).clone(), groups.schema.qualified_field(at));
        let least = format!("least spelling of {}", output[at]);
        keys[at] = canonical_hex(key.clone()).alias(format!("one spelling of {}", output[at]));
        calls.push(min(key).alias(&least));
        output[at] =
            Expr::from(Column::from_name(least)).alias_qualified(table.cloned(), field.name());
    }
    let groups =
        LogicalPlan::Aggregate(Aggregate::try_new(Arc::clone(&groups.input), keys, calls)?);
    let groups = Arc::new(in_inputs(groups, &compared, merged)?.data);
    Ok(Some(LogicalPlan::Projection(Projection::try_new(output, groups)?)))
}

/// For the windows by whose outputs a filter chooses some rows of each key.
fn merge_partitions(
    mut node: LogicalPlan,
    tested: &[Column],
    compared: &[Column],
) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Window(window) = &mut node else { return Ok(Transformed::no(node)) };
    let (schema, mut changed) = (window.input.schema(), false);
    let outputs = window.schema.columns().split_off(schema.fields().len());
    // The calls of one node must have the same keys.
    let is_tested = outputs.iter().any(|it| tested.contains(it));
    for named in window.window_expr.iter_mut().filter(|_| is_tested) {
        let Expr::WindowFunction(mut call) = bare(named).clone() else { continue };
        for key in &mut call.params.partition_by {
            if passed(key).is_some_and(|it| compared.contains(&it)) && has_spellings(key, schema) {
                *key = canonical_hex(std::mem::take(key));
            }
        }
        let call = Expr::WindowFunction(call);
        if call != *bare(named) {
            (*named, changed) =
                (NamePreserver::new_for_projection().save(named).restore(call), true);
        }
    }
    Transformed::new_transformed(node, changed)
        .transform_data(|node| node.map_children(|it| merge_partitions(it, tested, compared)))
}
