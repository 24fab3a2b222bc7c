//! Reads from a plan where its input may be cut without changing its output.
//!
//! A node is *local* if running it on each block alone, and laying the outputs end to end, gives
//! what running it once gives. That is proved from the leaves up, along with the columns that hold,
//! in every row, the block that the row came from. Whatever is not proved is never split.

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, JoinType};
use datafusion::logical_expr::{Expr, Join, LogicalPlan};
use rebundle_model::plan::Splitting;
use rebundle_sql::any_node;

use super::cross_bundle::{NeedsHash, PICKING};
use super::table::SourceTable;

/// Takes an optimised plan, in which `DISTINCT`, set operations and most subqueries have become
/// aggregates and joins. `ties` are its places where hashes are the keys, if none lies in two blocks.
pub fn classify(plan: &LogicalPlan, sources: usize, ties: &[NeedsHash]) -> Splitting {
    match local(plan, ties) {
        Some(Local { row_wise: true, .. }) if sources == 1 => Splitting::Rows,
        Some(_) => Splitting::Blocks,
        None => Splitting::Never,
    }
}

struct Local {
    /// The input may be cut inside a block too.
    row_wise: bool,
    /// The output columns that are never null and equal the block of the row's input.
    keys: BTreeSet<usize>,
}

impl Local {
    fn is_key(&self, expr: &Expr, schema: &DFSchema) -> bool {
        match expr {
            Expr::Alias(alias) => self.is_key(&alias.expr, schema),
            Expr::Column(column) => {
                schema.maybe_index_of_column(column).is_some_and(|at| self.keys.contains(&at))
            }
            // Such a cast keeps the value or fails. Joins add one when two sources differ in type.
            Expr::Cast(cast) => {
                let to = cast.field.data_type();
                (to.is_integer() || matches!(to, DataType::Decimal128(_, 0)))
                    && self.is_key(&cast.expr, schema)
            }
            _ => false,
        }
    }

    fn keys_among(&self, exprs: &[Expr], schema: &DFSchema) -> BTreeSet<usize> {
        (0..exprs.len()).filter(|at| self.is_key(&exprs[*at], schema)).collect()
    }
}

fn local(plan: &LogicalPlan, ties: &[NeedsHash]) -> Option<Local> {
    let mut subqueries_are_constant = true;
    let visit = plan.apply_subqueries(|subquery| {
        subqueries_are_constant &= is_constant(subquery);
        Ok(TreeNodeRecursion::Continue)
    });
    if visit.is_err() || !subqueries_are_constant {
        return None;
    }
    let own_ties = || ties.iter().filter(|tie| tie.is_of_one_block && tie.node == *plan);
    match plan {
        LogicalPlan::TableScan(scan) if scan.fetch.is_none() && scan.skip.is_none() => {
            let source = SourceTable::of(scan)?;
            let block = scan.projected_schema.index_of_column_by_name(None, &source.block_column);
            Some(Local { row_wise: true, keys: block.into_iter().collect() })
        }
        LogicalPlan::EmptyRelation(empty) if !empty.produce_one_row => {
            Some(Local { row_wise: true, keys: BTreeSet::new() })
        }
        LogicalPlan::Filter(filter) => local(&filter.input, ties),
        LogicalPlan::SubqueryAlias(alias) => local(&alias.input, ties),
        LogicalPlan::Projection(projection) => {
            let input = local(&projection.input, ties)?;
            let keys = input.keys_among(&projection.expr, projection.input.schema());
            Some(Local { keys, ..input })
        }
        LogicalPlan::Unnest(unnest) => {
            // A key is an integer, so a column that stems from one is a plain copy.
            let input = local(&unnest.input, ties)?;
            let stems = unnest.dependency_indices.iter().enumerate();
            let keys = stems.filter(|(_, from)| input.keys.contains(from)).map(|(at, _)| at);
            Some(Local { keys: keys.collect(), ..input })
        }
        LogicalPlan::Aggregate(aggregate) => {
            let input = local(&aggregate.input, ties)?;
            let sets = aggregate.group_expr.iter().any(|e| matches!(e, Expr::GroupingSet(_)));
            let schema = aggregate.input.schema();
            let mut keys = input.keys_among(&aggregate.group_expr, schema);
            let is_local = !sets && (!keys.is_empty() || own_ties().next().is_some());
            let picks_key = |expr: &Expr| match expr.clone().unalias_nested().data {
                Expr::AggregateFunction(call) if PICKING.contains(&call.func.name()) => {
                    call.params.filter.is_none()
                        && call.params.args.first().is_some_and(|it| input.is_key(it, schema))
                }
                _ => false,
            };
            let functions = (aggregate.group_expr.len()..).zip(&aggregate.aggr_expr);
            keys.extend(functions.filter(|(_, expr)| picks_key(expr)).map(|(at, _)| at));
            is_local.then_some(Local { row_wise: false, keys })
        }
        LogicalPlan::Window(window) => {
            let input = local(&window.input, ties)?;
            let by_block = |expr: &Expr| match expr.clone().unalias_nested().data {
                Expr::WindowFunction(function) => {
                    let partition = &function.params.partition_by;
                    let has = |key: &Expr| partition.iter().any(|it| it.clone().unalias() == *key);
                    !input.keys_among(partition, window.input.schema()).is_empty()
                        || own_ties().any(|tie| tie.hashes[0].iter().all(has))
                }
                _ => false,
            };
            window.window_expr.iter().all(by_block).then_some(Local { row_wise: false, ..input })
        }
        // Blocks are taken in rising order, so only such a sort holds across the pieces of a file.
        LogicalPlan::Sort(sort) if sort.fetch.is_none() => {
            let input = local(&sort.input, ties)?;
            let first = sort.expr.first()?;
            (first.asc && input.is_key(&first.expr, sort.input.schema()))
                .then_some(Local { row_wise: false, ..input })
        }
        LogicalPlan::Union(union) => {
            let inputs: Option<Vec<_>> =
                union.inputs.iter().map(|input| local(input, ties)).collect();
            inputs?.into_iter().reduce(|a, b| Local {
                row_wise: a.row_wise && b.row_wise,
                keys: &a.keys & &b.keys,
            })
        }
        // In `NOT IN`, one null anywhere changes every row's answer.
        LogicalPlan::Join(join) if !join.null_aware => {
            local_join(join, own_ties().next().is_some(), ties)
        }
        _ => None,
    }
}

fn local_join(join: &Join, is_on_hash: bool, ties: &[NeedsHash]) -> Option<Local> {
    use JoinType::*;
    // The sides that every output row has a row of. The other may be padded with nulls, or absent.
    let (from_left, from_right) = match join.join_type {
        Inner => (true, true),
        Left | LeftSemi | LeftAnti | LeftMark => (true, false),
        Right | RightSemi | RightAnti | RightMark => (false, true),
        Full => (false, false),
    };
    let right_starts_at = match join.join_type {
        RightSemi | RightAnti | RightMark => 0,
        _ => join.left.schema().fields().len(),
    };
    let (left, right) = (local(&join.left, ties), local(&join.right, ties));
    let row_wise = match (&left, &right) {
        // A lookup in a constant table, whose unmatched rows are not output.
        (Some(left), _) if from_left && is_constant(&join.right) => left.row_wise,
        (_, Some(right)) if from_right && is_constant(&join.left) => right.row_wise,
        (Some(left), Some(right)) => {
            let on_block = |(l, r): &(Expr, Expr)| {
                left.is_key(l, join.left.schema()) && right.is_key(r, join.right.schema())
            };
            (is_on_hash || join.on.iter().any(on_block)).then_some(false)?
        }
        _ => return None,
    };
    let left = left.filter(|_| from_left).into_iter().flat_map(|side| side.keys);
    let right = right.filter(|_| from_right).into_iter().flat_map(|side| side.keys);
    Some(Local { row_wise, keys: left.chain(right.map(|at| at + right_starts_at)).collect() })
}

/// Whether `plan` gives the same rows whenever it runs, whatever the input.
fn is_constant(plan: &LogicalPlan) -> bool {
    let varies = |node: &LogicalPlan| match node {
        LogicalPlan::TableScan(scan) => SourceTable::of(scan).is_some(),
        // It stands for a query that is planned elsewhere.
        LogicalPlan::MaterializedCte(_) | LogicalPlan::Extension(_) => true,
        _ => node.expressions().iter().any(Expr::is_volatile),
    };
    !any_node(plan, varies)
}
