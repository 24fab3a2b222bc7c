//! Rewrites plans so that they decode no more than they use. No rewrite changes a result.
//!
//! Analysts name a decoding in a subquery, then filter on it and pick fields. DataFusion would
//! build the whole struct, so the subquery's projection is lifted to where its uses are. There
//! `IS NOT NULL` becomes a match, and `.field` decodes that field alone.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::functions::core::get_field;
use datafusion::functions::core::getfield::GetFieldFunc;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, Projection, ScalarUDFImpl};
use datafusion::optimizer::{AnalyzerRule, OptimizerConfig, OptimizerRule};

use crate::arithmetic::Arithmetic;
use crate::decode::{Bound, Decode, Output, holder};
use crate::near_ties::UnlessClose;
use crate::numbers::Convert;
use crate::provenance::UnlessHex;
use crate::types::Type;

#[derive(Debug)]
pub struct NarrowDecoding;

/// Runs before DataFusion's optimiser, which would share one whole struct among its uses.
impl AnalyzerRule for NarrowDecoding {
    fn name(&self) -> &str {
        "narrow_decoding"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let plan = plan.transform_up_with_subqueries(|node| {
            lift(node)?.transform_data(|node| rewrite_expressions(node, narrow))
        });
        let plan = plan?.data;
        // The optimiser may move a trusted read into the filter, where it sees other events' words.
        if may_overflow(&plan)? {
            return plan.transform_down_with_subqueries(trust_topmost_filter).data();
        }
        plan.transform_up_with_subqueries(trust_filter).data()
    }
}

/// Narrows the uses that the optimiser has since pushed through joins and unions.
impl OptimizerRule for NarrowDecoding {
    fn name(&self) -> &str {
        "narrow_decoding"
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        plan.transform_up_with_subqueries(|node| rewrite_expressions(node, narrow))
    }
}

fn rewrite_expressions(
    node: LogicalPlan,
    rewrite: impl Fn(Expr) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let names = NamePreserver::new(&node);
    let named = |expr: Expr| {
        let name = names.save(&expr);
        Ok(expr.transform_up(&rewrite)?.update_data(|expr| name.restore(expr)))
    };
    node.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(named),
        _ => named(expr),
    })
}

/// The function and arguments of `expr`, if it calls an `F`.
pub fn call_of<F: ScalarUDFImpl>(expr: &Expr) -> Option<(&F, &[Expr])> {
    match expr {
        Expr::Alias(alias) => call_of(&alias.expr),
        Expr::ScalarFunction(call) => Some((call.func.inner().downcast_ref()?, &call.args)),
        _ => None,
    }
}

fn whole_struct(expr: &Expr) -> Option<(&Bound, &[Expr])> {
    call_of::<Bound>(expr).filter(|(bound, _)| bound.output == Output::Struct)
}

fn rebind(bound: &Bound, output: Output, columns: &[Expr]) -> Expr {
    Bound::new(Arc::clone(&bound.decoder), output).call(columns.to_vec())
}

/// Makes `expr` a match or a single field, if it uses no more of a decoding.
pub fn narrow(expr: Expr) -> Result<Transformed<Expr>> {
    if let Expr::Alias(_) = expr {
        return Ok(Transformed::no(expr));
    }
    if let Some((decode, [signature, columns @ ..])) = call_of::<Decode>(&expr) {
        return Ok(Transformed::yes(decode.bind(signature.as_literal())?.call(columns.to_vec())));
    }
    let matches = |e| whole_struct(e).map(|(bound, args)| rebind(bound, Output::Matches, args));
    let narrowed = match &expr {
        Expr::IsNotNull(operand) => matches(operand),
        Expr::IsNull(operand) => matches(operand).map(|matches| !matches),
        _ => one_field(&expr),
    };
    Ok(narrowed.map_or(Transformed::no(expr), Transformed::yes))
}

fn one_field(expr: &Expr) -> Option<Expr> {
    let (_, [whole, name, path @ ..]) = call_of::<GetFieldFunc>(expr)? else { return None };
    let (bound, columns) = whole_struct(whole)?;
    let name = name.as_literal()?.try_as_str()??;
    let index = bound.decoder.arguments.iter().position(|argument| argument.name == name)?;
    // The match is an argument, so that DataFusion computes it once for all fields.
    let column = holder(columns, bound.decoder.arguments[index].source).clone();
    let matches = rebind(bound, Output::Matches, columns);
    let field = rebind(bound, Output::Field(index), &[column, matches]);
    Some(if path.is_empty() { field } else { get_field().call([&[field], path].concat()) })
}

/// Moves a projection that decodes a whole struct above, or into, the `node` that reads it.
fn lift(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let lifted = match node.inputs().as_slice() {
        [LogicalPlan::Projection(below)] if can_lift(below, &node)? => lifted(below, &node)?,
        _ => None,
    };
    Ok(lifted
        .map_or(Transformed::no(node), |lifted| Transformed::yes(LogicalPlan::Projection(lifted))))
}

fn can_lift(below: &Projection, node: &LogicalPlan) -> Result<bool> {
    if !below.expr.iter().any(|expr| whole_struct(expr).is_some()) {
        return Ok(false);
    }
    // A volatile expression must not be copied, and a subquery may name the columns that go away.
    for expr in below.expr.iter().chain(&node.expressions()) {
        let pinned = expr.exists(|expr| {
            Ok(expr.is_volatile_node()
                || matches!(expr, Expr::Exists(_) | Expr::InSubquery(_))
                || matches!(expr, Expr::ScalarSubquery(_) | Expr::SetComparison(_)))
        });
        if pinned? {
            return Ok(false);
        }
    }
    Ok(true)
}

fn lifted(below: &Projection, node: &LogicalPlan) -> Result<Option<Projection>> {
    let inline = |expr: &Expr| {
        let inlined = expr.clone().transform_up(|expr| match &expr {
            Expr::Column(column) => {
                let source = &below.expr[below.schema.index_of_column(column)?];
                Ok(Transformed::yes(source.clone().unalias()))
            }
            _ => narrow(expr),
        });
        inlined.data()
    };
    let mut input = Arc::clone(&below.input);
    let exprs = match node {
        LogicalPlan::Projection(above) => above.expr.iter().map(inline).collect::<Result<_>>()?,
        LogicalPlan::SubqueryAlias(_) => below.expr.clone(),
        LogicalPlan::Filter(filter) => {
            let filter = Filter::try_new(inline(&filter.predicate)?, input)?;
            input = Arc::new(LogicalPlan::Filter(filter));
            below.expr.clone()
        }
        _ => return Ok(None),
    };
    let named = exprs
        .into_iter()
        .zip(node.schema().iter())
        .map(|(expr, (table, field))| expr.unalias().alias_qualified(table.cloned(), field.name()));
    Projection::try_new(named.collect(), input).map(Some)
}

/// Whether some words make `expr` fail.
pub fn can_overflow(expr: &Expr) -> bool {
    let calculates = |expr: &Expr| {
        Ok(call_of::<Arithmetic>(expr).is_some_and(|it| it.0.may_fail())
            || call_of::<UnlessClose>(expr).is_some()
            || call_of::<UnlessHex>(expr).is_some()
            || call_of::<Convert>(expr).is_some_and(|it| it.0.may_fail()))
    };
    expr.exists(calculates).expect("the search cannot fail")
}

fn may_overflow(plan: &LogicalPlan) -> Result<bool> {
    let search = plan.apply_with_subqueries(|node| {
        node.apply_expressions(|expr| {
            let found = can_overflow(expr);
            Ok(if found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
        })
    });
    Ok(search? == TreeNodeRecursion::Stop)
}

/// Stops below the first node that has a condition to push down.
fn trust_topmost_filter(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match node {
        LogicalPlan::Filter(_) | LogicalPlan::Join(_) => {
            Ok(Transformed::new(node, false, TreeNodeRecursion::Jump))
        }
        _ => trust_filter(node),
    }
}

/// Above a filter that keeps only matching rows, reads scalar fields without matching again.
fn trust_filter(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let mut known = Vec::new();
    let mut below = match &node {
        LogicalPlan::Projection(projection) => projection.input.as_ref(),
        LogicalPlan::Aggregate(aggregate) => aggregate.input.as_ref(),
        _ => return Ok(Transformed::no(node)),
    };
    while let LogicalPlan::Filter(filter) = below {
        known.extend(split_conjunction(&filter.predicate).into_iter().cloned());
        below = &filter.input;
    }
    rewrite_expressions(node, |expr| {
        if let Expr::ScalarFunction(_) = expr
            && let Some((bound, [column, matches])) = call_of::<Bound>(&expr)
            && let Output::Field(index) = bound.output
            && let Type::Scalar(_) = bound.decoder.arguments[index].ty
            && !expr.is_volatile()
            && known.contains(matches)
        {
            return Ok(Transformed::yes(rebind(bound, bound.output, std::slice::from_ref(column))));
        }
        Ok(Transformed::no(expr))
    })
}
