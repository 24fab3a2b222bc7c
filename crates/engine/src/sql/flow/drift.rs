//! Finds what further input can do to the rows that a plan has returned.

use std::iter::zip;

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, JoinType};
use datafusion::logical_expr::{
    Expr, Join, LogicalPlan, SortExpr, TableScan, WindowFrameBound, WindowFunctionDefinition,
};
use itertools::Itertools;
use rebundle_model::flow::Drift;
use rebundle_sql::subquery;

use crate::sql::table::SourceTable;

/// The output of one node.
#[derive(Clone)]
pub struct Drifts {
    /// Of what decides which rows it has.
    pub rows: Drift,
    columns: Vec<Value>,
}

#[derive(Clone, Copy)]
struct Value {
    drift: Drift,
    /// It is made from a source's block or time.
    is_place: bool,
    /// It is that very block, or the block's time.
    is_block: bool,
    /// Later blocks cannot change it.
    is_settled: bool,
}

const CONSTANT: Value =
    Value { drift: Drift::Fixed, is_place: false, is_block: false, is_settled: true };

/// The columns that an expression can name.
type Scope<'a> = [(&'a [Value], &'a DFSchema)];

impl Drifts {
    pub fn of(plan: &LogicalPlan) -> Self {
        let inputs = plan.inputs().into_iter().map(Self::of).collect_vec();
        let scope = zip(&inputs, plan.inputs()).map(|(it, own)| (&it.columns[..], &**own.schema()));
        let scope = &scope.collect_vec()[..];
        let mut node = Self {
            rows: inputs.iter().map(|it| it.rows).fold(Drift::Fixed, Ord::max),
            columns: inputs.iter().flat_map(|it| &it.columns).copied().collect(),
        };
        let any = node.columns.iter().copied().fold(CONSTANT, Value::and).loose();
        match plan {
            LogicalPlan::TableScan(it) if it.fetch.is_none() => node.columns = scanned(it),
            LogicalPlan::Values(it) => node.columns = vec![CONSTANT; it.schema.fields().len()],
            LogicalPlan::SubqueryAlias(_) => {}
            LogicalPlan::Sort(it) if it.fetch.is_none() => {}
            LogicalPlan::Filter(it) => node.choose_by(&it.predicate, scope),
            LogicalPlan::Projection(it) => {
                node.columns = it.expr.iter().map(|it| value(it, scope)).collect();
            }
            LogicalPlan::Aggregate(it) => {
                it.group_expr.iter().for_each(|key| node.choose_by(key, scope));
                node.columns = it.group_expr.iter().map(|it| value(it, scope)).collect();
                node.columns
                    .extend(it.aggr_expr.iter().map(|own| total(own, &it.group_expr, scope)));
            }
            LogicalPlan::Window(it) => {
                node.columns.extend(it.window_expr.iter().map(|it| total(it, &[], scope)));
            }
            LogicalPlan::Unnest(it) => {
                let lists = it.list_type_columns.iter().map(|(at, _)| node.columns[*at].drift);
                node.rows = lists.fold(node.rows, Ord::max);
                node.columns = it.dependency_indices.iter().map(|at| node.columns[*at]).collect();
            }
            LogicalPlan::Union(it) => {
                let column = |at| {
                    inputs.iter().map(|it| it.columns[at]).reduce(Value::and).unwrap_or(CONSTANT)
                };
                node.columns = (0..it.schema.fields().len()).map(column).collect();
            }
            LogicalPlan::Join(it) => node.join(it, scope),
            _ => (node.rows, node.columns) = (node.rows.max(any.drift), Vec::new()),
        }
        let width = plan.schema().fields().len();
        if node.columns.len() != width {
            (node.rows, node.columns) = (node.rows.max(any.drift), vec![any; width]);
        }
        node
    }

    pub fn by_column(&self) -> impl Iterator<Item = Drift> {
        self.columns.iter().map(|it| it.drift.max(self.rows))
    }

    /// It has the columns of both sides so far.
    fn join(&mut self, join: &Join, scope: &Scope) {
        use JoinType::*;
        let keys = join.on.iter().map(|(a, b)| a.clone().eq(b.clone()));
        keys.chain(join.filter.clone()).for_each(|it| self.choose_by(&it, scope));
        let (left, right) = (scope[0].0, scope[1].0);
        // A null gives way to a value when a match comes.
        let optional = |side: &[Value]| side.iter().map(|it| it.loose()).collect_vec();
        self.columns = match join.join_type {
            Inner => return,
            Left => [left, &optional(right)].concat(),
            Right => [&optional(left), right].concat(),
            Full => optional(&self.columns),
            LeftSemi | LeftAnti => left.to_vec(),
            RightSemi | RightAnti => right.to_vec(),
            LeftMark => [left, &[CONSTANT.loose()]].concat(),
            RightMark => [right, &[CONSTANT.loose()]].concat(),
        };
        if matches!(join.join_type, Full | LeftAnti | RightAnti) {
            self.rows = self.rows.max(Drift::Unknown);
        }
    }

    fn choose_by(&mut self, condition: &Expr, scope: &Scope) {
        let own = value(condition, scope);
        self.rows = self.rows.max(match own.drift {
            Drift::Fixed => Drift::Fixed,
            _ if own.is_settled => Drift::Falls,
            Drift::Moves if own.is_place => Drift::Moves,
            Drift::Falls | Drift::Unknown | Drift::Moves => Drift::Unknown,
        });
    }
}

impl Value {
    fn and(self, other: Self) -> Self {
        Self {
            drift: self.drift.max(other.drift),
            is_place: self.is_place || other.is_place,
            is_block: self.is_block && other.is_block,
            is_settled: self.is_settled && other.is_settled,
        }
    }

    fn loose(self) -> Self {
        Self { drift: self.drift.max(Drift::Unknown), is_block: false, is_settled: false, ..self }
    }
}

fn scanned(scan: &TableScan) -> Vec<Value> {
    let source = SourceTable::of(scan);
    let each = scan.projected_schema.fields().iter().map(|field| {
        let is_place = source.as_ref().is_some_and(|it| is_place(field, &it.block_column));
        let is_block = source.as_ref().is_some_and(|it| it.block_column == *field.name())
            || is_place && field.name().starts_with("block_time");
        Value { is_place, is_block, ..CONSTANT }
    });
    each.collect()
}

/// Whether it has a row's block or time.
pub fn is_place(field: &Field, block_column: &str) -> bool {
    matches!(field.data_type(), DataType::Timestamp(..))
        || field.name().ends_with("timestamp")
        || field.name() == block_column
}

fn value(expr: &Expr, scope: &Scope) -> Value {
    match expr {
        Expr::Alias(it) => value(&it.expr, scope),
        Expr::Cast(it) => value(&it.expr, scope),
        Expr::Column(it) => {
            let mut found = scope
                .iter()
                .filter_map(|(all, schema)| Some(all[schema.maybe_index_of_column(it)?]));
            found.next().unwrap_or(CONSTANT.loose())
        }
        _ => {
            let mut all = subquery(expr).map_or(CONSTANT, |it| {
                Drifts::of(&it.subquery).columns.into_iter().fold(CONSTANT, Value::and).loose()
            });
            let _cannot_fail = expr.apply_children(|it| {
                all = all.and(value(it, scope));
                Ok(TreeNodeRecursion::Continue)
            });
            if all.drift == Drift::Falls { all.loose() } else { all }
        }
    }
}

fn total(expr: &Expr, groups: &[Expr], scope: &Scope) -> Value {
    let is_by_block = |order: &[SortExpr], groups: &[Expr]| {
        let first = order.iter().find(|it| !groups.contains(&it.expr));
        first.is_some_and(|it| it.asc && value(&it.expr, scope).is_block)
    };
    let (is_first, looks_back) = match expr.clone().unalias() {
        Expr::AggregateFunction(it) => match it.func.name() {
            "first_value" => (is_by_block(&it.params.order_by, groups), false),
            name => (name == "min", false),
        },
        Expr::WindowFunction(it) => {
            let stops_at_its_row = match it.fun.name() {
                "row_number" | "rank" | "dense_rank" => true,
                _ => {
                    matches!(it.fun, WindowFunctionDefinition::AggregateUDF(_))
                        && !matches!(
                            it.params.window_frame.end_bound,
                            WindowFrameBound::Following(_)
                        )
                }
            };
            (false, stops_at_its_row && is_by_block(&it.params.order_by, &it.params.partition_by))
        }
        _ => (false, false),
    };
    let read = value(expr, scope);
    let drift = if is_first { read.drift.max(Drift::Falls) } else { Drift::Moves };
    Value { drift, is_settled: read.is_settled && looks_back, ..read }
}
