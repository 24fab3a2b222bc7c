//! Has a decoding give the fields that are used of it, in place of its struct.
//!
//! `SELECT *, decode_event(...) AS e` below a window, a join or an `unnest` would decode every
//! argument, and have the operator copy them all. Reading a field cannot fail, so it may come first.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::functions::core::getfield::GetFieldFunc;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection};
use datafusion::optimizer::Optimizer;
use itertools::Itertools;
use rebundle_abi::dense;

/// The first turns a field of a decoding into a read, and the second drops the struct.
const RULES: [&str; 2] = ["narrow_decoding", "optimize_projections"];

/// Takes an optimised plan, and gives one with the same rows and columns.
pub fn read_first(plan: LogicalPlan, session: &SessionState) -> Result<LogicalPlan> {
    let mut count = 0;
    let plan = plan.transform_up(|node| replace_uses(node, &mut count))?;
    if !plan.transformed {
        return Ok(plan.data);
    }
    let rules = session.optimizers().iter().filter(|rule| RULES.contains(&rule.name()));
    Optimizer::with_rules(rules.cloned().collect()).optimize(plan.data, session, |_, _| {})
}

/// `count` is that of the columns that have been added to the plan.
fn replace_uses(node: LogicalPlan, count: &mut usize) -> Result<Transformed<LogicalPlan>> {
    use LogicalPlan::{Aggregate, Filter, Join, Sort, Window};
    let is_set = |key: &Expr| matches!(key, Expr::GroupingSet(_));
    match &node {
        LogicalPlan::Projection(_) | Filter(_) | Window(_) | Join(_) | Sort(_) => {}
        Aggregate(aggregate) if !aggregate.group_expr.iter().any(is_set) => {}
        _ => return Ok(Transformed::no(node)),
    }
    let (names, schema) = (NamePreserver::new(&node), Arc::clone(node.schema()));
    let mut inputs = node.inputs().into_iter().cloned().collect_vec();
    let mut added = HashMap::new();
    let mut add = |expr: &Expr| {
        if let Expr::ScalarFunction(call) = expr
            && call.func.inner().is::<GetFieldFunc>()
            && let [Expr::Column(whole), path @ ..] = &call.args[..]
            && path.iter().all(|name| name.as_literal().is_some())
            && !added.contains_key(expr)
        {
            let field = Field { call, name: format!("__field {count}") };
            if let Some(column) = field.add_to_one(&mut inputs, whole)? {
                *count += 1;
                added.insert(expr.clone(), Expr::Column(column));
            }
        }
        Ok(TreeNodeRecursion::Continue)
    };
    node.apply_expressions(|expr| expr.apply(&mut add))?;
    if added.is_empty() {
        return Ok(Transformed::no(node));
    }
    let replace =
        |expr| Ok(added.get(&expr).cloned().map_or(Transformed::no(expr), Transformed::yes));
    let node = with_inputs(node, inputs)?.map_expressions(|expr| {
        let name = names.save(&expr);
        Ok(expr.transform_down(replace)?.update_data(|expr| name.restore(expr)))
    })?;
    let node = Arc::new(node.data.recompute_schema()?);
    Ok(Transformed::yes(LogicalPlan::Projection(Projection::new_from_schema(node, schema))))
}

/// A call of `get_field`, and the name of the column that is to hold its values.
struct Field<'a> {
    call: &'a ScalarFunction,
    name: String,
}

impl Field<'_> {
    /// Adds it to the one of `plans` that has column `whole`, if that is a decoding.
    fn add_to_one(&self, plans: &mut [LogicalPlan], whole: &Column) -> Result<Option<Column>> {
        let having = plans.iter_mut().filter_map(|plan| {
            let at = plan.schema().maybe_index_of_column(whole)?;
            Some((plan, at))
        });
        let Ok((plan, at)) = having.exactly_one() else { return Ok(None) };
        let Some(wider) = stacker::maybe_grow(256 << 10, 4 << 20, || self.add(plan, at))? else {
            return Ok(None);
        };
        *plan = wider;
        Ok(Some(plan.schema().qualified_field_with_unqualified_name(&self.name)?.into()))
    }

    fn add(&self, plan: &LogicalPlan, at: usize) -> Result<Option<LogicalPlan>> {
        use LogicalPlan::{Filter, Join, Limit, Sort, SubqueryAlias, Unnest, Window};
        let mut inputs = plan.inputs().into_iter().cloned().collect_vec();
        let of_input = |at| Column::from(plan.inputs()[0].schema().qualified_field(at));
        let whole = match plan {
            LogicalPlan::Projection(select) => {
                let is_struct = matches!(select.schema.field(at).data_type(), DataType::Struct(_));
                let value = match select.expr[at].clone().unalias_nested().data {
                    Expr::Column(whole) => self.add_to_one(&mut inputs, &whole)?.map(Expr::Column),
                    whole if is_struct && dense::takes_dense(&whole) && !whole.is_volatile() => {
                        let field = self.call.func.call([&[whole], &self.call.args[1..]].concat());
                        Some(field.alias(&self.name))
                    }
                    _ => None,
                };
                let wider = |value| {
                    let exprs = select.expr.iter().cloned().chain([value]).collect();
                    Projection::try_new(exprs, Arc::new(inputs.remove(0)))
                };
                return Ok(value.map(wider).transpose()?.map(LogicalPlan::Projection));
            }
            SubqueryAlias(_) => of_input(at),
            Unnest(unnest) => match of_input(unnest.dependency_indices[at]) {
                opened if unnest.exec_columns.iter().any(|it| it.name == opened.name) => {
                    return Ok(None);
                }
                copied => copied,
            },
            Filter(_) | Window(_) | Join(_) | Sort(_) | Limit(_) => {
                plan.schema().qualified_field(at).into()
            }
            _ => return Ok(None),
        };
        self.add_to_one(&mut inputs, &whole)?.map(|_| with_inputs(plan.clone(), inputs)).transpose()
    }
}

fn with_inputs(node: LogicalPlan, inputs: Vec<LogicalPlan>) -> Result<LogicalPlan> {
    let mut inputs = inputs.into_iter();
    let next = |_| Ok(Transformed::yes(inputs.next().expect("it has as many inputs as before")));
    node.map_children(next)?.data.recompute_schema()
}
