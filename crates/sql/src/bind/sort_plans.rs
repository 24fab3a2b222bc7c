//! Takes out of a plan what [`super::sorts`] put around each sort.
//!
//! Sort keys and outputs are planned by now, so they are compared by what they compute, however
//! they are spelt.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, SchemaError, plan_err, schema_err};
use datafusion::error::Result;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, Projection, Sort};
use itertools::Itertools;

use super::sorts::HIDDEN;
use crate::walk::subquery;

pub fn simplify_sorts(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|mut node| {
        if let LogicalPlan::Sort(sort) = &mut node
            && let LogicalPlan::Projection(all) = &*sort.input
            && all.expr.iter().cloned().eq(all.input.schema().iter().map(Expr::from))
        {
            sort.input = Arc::clone(&all.input);
            return Ok(Transformed::yes(node));
        }
        if let LogicalPlan::Projection(shown) = &node
            && let LogicalPlan::Sort(sort) = &*shown.input
            && sort.input.schema().fields().iter().any(|it| it.name().starts_with(HIDDEN))
            && let Some(plan) = without_hidden(shown, sort)?
        {
            return Ok(Transformed::yes(plan));
        }
        Ok(Transformed::no(node))
    })
    .data()
}

/// Has the sort compute its keys from the outputs, and from whichever inputs it needs beside them.
fn without_hidden(shown: &Projection, sort: &Sort) -> Result<Option<LogicalPlan>> {
    let (rows, is_distinct) = match &*sort.input {
        LogicalPlan::Distinct(Distinct::All(rows)) => (&**rows, true),
        rows => (rows, false),
    };
    let as_it_is = || match is_distinct {
        true => plan_err!(
            "after SELECT DISTINCT, ORDER BY can use only what is selected\nadd the sort key to the SELECT list"
        ),
        false => Ok(None),
    };
    let LogicalPlan::Projection(all) = rows else { return as_it_is() };
    let (hidden, outputs): (Vec<_>, Vec<_>) = all
        .schema
        .columns()
        .into_iter()
        .zip(&all.expr)
        .partition(|(column, _)| column.name.starts_with(HIDDEN));
    let (mut keys, mut inputs) = (HashMap::new(), Vec::new());
    for (column, key) in hidden {
        if let Some(key) = over_outputs(&column.name, key, &outputs, &mut inputs)? {
            keys.insert(column, key);
        } else {
            inputs.push(key.clone());
        }
    }
    if is_distinct && !inputs.is_empty() {
        return as_it_is();
    }
    let needs_inputs = !inputs.is_empty();
    let columns = outputs.into_iter().map(|(_, expr)| expr).chain(inputs.iter().unique()).cloned();
    let mut rows =
        LogicalPlan::Projection(Projection::try_new(columns.collect(), Arc::clone(&all.input))?);
    if is_distinct {
        rows = LogicalPlan::Distinct(Distinct::All(Arc::new(rows)));
    }
    let mut sort = Sort { input: Arc::new(rows), ..sort.clone() };
    for key in &mut sort.expr {
        let restore = |part: Expr| {
            let key = part.try_as_col().and_then(|it| keys.get(it)).cloned();
            Ok(key.map_or(Transformed::no(part), Transformed::yes))
        };
        key.expr = key.expr.clone().transform_up(restore).data()?;
    }
    let sort = LogicalPlan::Sort(sort);
    Ok(Some(match needs_inputs {
        true => LogicalPlan::Projection(Projection::try_new(shown.expr.clone(), Arc::new(sort))?),
        false => sort,
    }))
}

/// Puts an output in place of each part that equals it, and adds the columns that are left to
/// `inputs`. None if the sort cannot compute it: a subquery is left, or an output's namesake.
fn over_outputs(
    name: &str,
    key: &Expr,
    outputs: &[(Column, &Expr)],
    inputs: &mut Vec<Expr>,
) -> Result<Option<Expr>> {
    let values =
        outputs.iter().map(|(_, expr)| (*expr).clone().unalias_nested().data).collect_vec();
    let mut has_namesake = false;
    let key = key.clone().unalias_nested().data.transform_down(|part| {
        if let Some(at) = values.iter().position(|it| *it == part && it.as_literal().is_none()) {
            return Ok(Transformed::new(
                outputs[at].0.clone().into(),
                true,
                TreeNodeRecursion::Jump,
            ));
        }
        if let Expr::Column(input) = &part {
            // Engines differ on which of the two is meant.
            if name.lines().contains(&&*input.name) {
                let field = Box::new(Column::from_name(&input.name));
                return schema_err!(SchemaError::AmbiguousReference { field });
            }
            let is_namesake =
                |it: &Column| it.name == input.name || it.flat_name() == input.flat_name();
            if outputs.iter().any(|(output, _)| is_namesake(output)) {
                has_namesake = true;
            } else {
                inputs.push(part.clone());
            }
        }
        Ok(Transformed::no(part))
    });
    let key = key.data()?;
    Ok((!has_namesake && !key.exists(|it| Ok(subquery(it).is_some()))?).then_some(key))
}
