//! Groups by the equality that a later join uses.
//!
//! `=` takes all spellings of an address as one. If a group kept them apart, a list that was made
//! distinct for a join would match a row once for each. So such a key is grouped in its one spelling,
//! and gives the least of those that its rows have. A window's partitions are merged in the same way.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use datafusion::common::JoinType::{Full, Inner, Left, Right};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, TableReference};
use datafusion::error::Result;
use datafusion::functions_aggregate::min_max::min;
use datafusion::logical_expr::expr::Alias;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{
    Aggregate, Cast, Expr, ExprSchemable, LogicalPlan, Projection, Window, ident, when,
};
use datafusion::optimizer::ApplyOrder;
use itertools::Itertools;
use rebundle_abi::{CANONICAL_HEX, canonical_hex};

use super::repeats::windows;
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
    let mut plan = plan.transform_down_with_subqueries(|node| {
        let compared = compared_by(&node)?;
        in_inputs(node, &compared, &mut merged)
    })?;
    if !merged.is_empty() {
        let in_each_use = |node: LogicalPlan| match &node {
            LogicalPlan::SubqueryAlias(it) if let Some(keys) = merged.get(&it.alias) => {
                let places = keys.iter().filter_map(|key| it.schema.maybe_index_of_column(key));
                let places = places.collect();
                merge(node, &places, &mut Merged::new()).map(|it| Transformed::yes(it.data))
            }
            _ => Ok(Transformed::no(node)),
        };
        plan.data = plan.data.transform_down_with_subqueries(in_each_use)?.data;
    }
    // After a `Jump`, the optimiser would still bring each node below here.
    Ok(Transformed::new(plan.data, plan.transformed, TreeNodeRecursion::Stop))
}

/// The columns that `node` compares in their one spelling, if it is a join that pairs rows.
fn compared_by(node: &LogicalPlan) -> Result<Vec<Column>> {
    let mut compared = Vec::new();
    match node {
        LogicalPlan::Join(it) if matches!(it.join_type, Inner | Left | Right | Full) => {}
        LogicalPlan::AsOfJoin(_) => {}
        _ => return Ok(compared),
    }
    node.apply_expressions(|condition| {
        condition.apply(|part| {
            compared.extend(respelt(part).and_then(passed));
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(compared)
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
        Plan::Aggregate(groups) => {
            let has_sets = matches!(groups.group_expr[..], [Expr::GroupingSet(_)]);
            let merge = if has_sets { merge_sets } else { merge_groups };
            Ok(merge(groups, places, merged)?.map_or(Transformed::no(node), Transformed::yes))
        }
        Plan::Projection(it) => {
            let compared = places.iter().filter_map(|at| passed(&it.expr[*at])).collect_vec();
            in_inputs(node, &compared, merged)
        }
        Plan::Window(window) => {
            if !merge_partitions(window, &compared) {
                return in_inputs(node, &compared, merged);
            }
            // Calls that shared a sort may no longer do so.
            let node = windows(&window.window_expr, Plan::clone(&window.input))?;
            in_inputs(node, &compared, merged).map(|it| Transformed::yes(it.data))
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
        Plan::AsOfJoin(_) | Plan::Filter(_) | Plan::Join(_) | Plan::Unnest(_) => {
            in_inputs(node, &compared, merged)
        }
        _ => Ok(Transformed::no(node)),
    }
}

/// Returns whether a key has changed.
fn merge_partitions(window: &mut Window, compared: &[Column]) -> bool {
    let (schema, mut changed) = (window.input.schema(), false);
    for named in &mut window.window_expr {
        let Expr::WindowFunction(mut call) = bare(named).clone() else { continue };
        for key in &mut call.params.partition_by {
            if passed(key).is_some_and(|it| compared.contains(&it)) && has_spellings(key, schema) {
                let one = canonical_hex(key.clone());
                let repeats = call.params.order_by.iter_mut().filter(|it| it.expr == *key);
                repeats.for_each(|it| it.expr = one.clone());
                *key = one;
            }
        }
        let call = Expr::WindowFunction(call);
        if call != *bare(named) {
            (*named, changed) =
                (NamePreserver::new_for_projection().save(named).restore(call), true);
        }
    }
    changed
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
    regrouped(
        Aggregate::try_new(Arc::clone(&groups.input), keys, calls)?,
        output,
        &compared,
        merged,
    )
}

/// As [`merge_groups`]. The least spelling is null in the sets that leave its key out.
fn merge_sets(
    groups: &Aggregate,
    places: &BTreeSet<usize>,
    merged: &mut Merged,
) -> Result<Option<LogicalPlan>> {
    let keys = grouping_set_to_exprlist(&groups.group_expr)?;
    let joined = places.iter().filter_map(|at| Some((*at, *keys.get(*at)?)));
    let joined = joined.filter(|(_, key)| has_spellings(key, groups.input.schema())).collect_vec();
    if joined.is_empty() {
        return Ok(None);
    }
    let compared = joined.iter().filter_map(|(_, key)| passed(key)).collect_vec();
    let (mut sets, mut calls) = (groups.group_expr[0].clone(), groups.aggr_expr.clone());
    let mut output = groups.schema.iter().map(Expr::from).collect_vec();
    for (at, key) in joined {
        let [one, least] = ["one", "least"].map(|it| format!("{it} spelling of {}", output[at]));
        let respelt = canonical_hex(bare(key).clone()).alias(&one);
        sets = sets
            .map_children(|it| Ok(Transformed::yes(if it == *key { respelt.clone() } else { it })))?
            .data;
        calls.push(min(bare(key).clone()).alias(&least));
        let (table, field) = groups.schema.qualified_field(at);
        output[at] = when(ident(one).is_not_null(), ident(least))
            .end()?
            .alias_qualified(table.cloned(), field.name());
    }
    regrouped(
        Aggregate::try_new(Arc::clone(&groups.input), vec![sets], calls)?,
        output,
        &compared,
        merged,
    )
}

fn regrouped(
    groups: Aggregate,
    output: Vec<Expr>,
    compared: &[Column],
    merged: &mut Merged,
) -> Result<Option<LogicalPlan>> {
    let groups = Arc::new(in_inputs(LogicalPlan::Aggregate(groups), compared, merged)?.data);
    Ok(Some(LogicalPlan::Projection(Projection::try_new(output, groups)?)))
}
