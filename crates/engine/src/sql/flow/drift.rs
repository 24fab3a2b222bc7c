//! Finds what further input can do to the rows that a plan has returned.

use std::iter::zip;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, JoinType};
use datafusion::logical_expr::{BinaryExpr, Expr, Join, LogicalPlan, Operator, TableScan};
use itertools::Itertools;
use rebundle_model::flow::Drift;
use rebundle_sql::subquery;

use crate::sql::table::SourceTable;

/// The output of one node.
#[derive(Clone)]
pub struct Drifts {
    /// Of what decides which rows it has.
    pub rows: Drift,
    pub is_placed_by_whole: bool,
    columns: Vec<Value>,
}

#[derive(Clone, Copy)]
struct Value {
    drift: Drift,
    /// It is made from a source's block or time.
    is_place: bool,
    /// It is that very block or time, and not its day, say.
    is_exact: bool,
    /// It is made from a table that is read whole.
    is_whole: bool,
}

const CONSTANT: Value =
    Value { drift: Drift::Fixed, is_place: false, is_exact: false, is_whole: false };

/// The columns that an expression can name.
type Scope<'a> = [(&'a [Value], &'a DFSchema)];

impl Drifts {
    pub fn of(plan: &LogicalPlan) -> Self {
        let inputs = plan.inputs().into_iter().map(Self::of).collect_vec();
        let scope = zip(&inputs, plan.inputs()).map(|(it, own)| (&it.columns[..], &**own.schema()));
        let scope = &scope.collect_vec()[..];
        let mut node = Self {
            rows: inputs.iter().map(|it| it.rows).fold(Drift::Fixed, Ord::max),
            is_placed_by_whole: inputs.iter().any(|it| it.is_placed_by_whole),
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
                node.columns.extend(it.aggr_expr.iter().map(|it| total(it, scope)));
            }
            LogicalPlan::Window(it) => {
                node.columns.extend(it.window_expr.iter().map(|it| total(it, scope)));
            }
            LogicalPlan::Unnest(it) => {
                let lists = it.list_type_columns.iter().map(|(at, _)| node.columns[*at].drift);
                node.rows = lists.fold(node.rows, Ord::max);
                node.columns = it.dependency_indices.iter().map(|at| node.columns[*at]).collect();
            }
            LogicalPlan::Union(it) => {
                let column = |at| inputs.iter().map(|it| it.columns[at]).fold(CONSTANT, Value::and);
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
            Drift::Moves if own.is_place => Drift::Moves,
            Drift::Falls | Drift::Unknown | Drift::Moves => Drift::Unknown,
        });
        let places = |expr: &Expr| {
            let Expr::BinaryExpr(BinaryExpr { left, op, right }) = expr else { return Ok(false) };
            let (a, b) = (value(left, scope), value(right, scope));
            Ok(matches!(op, Operator::Eq | Operator::IsNotDistinctFrom)
                && (a.is_exact && b.is_whole || b.is_exact && a.is_whole))
        };
        self.is_placed_by_whole |= condition.exists(places).unwrap_or(true);
    }
}

impl Value {
    fn and(self, other: Self) -> Self {
        Self {
            drift: self.drift.max(other.drift),
            is_place: self.is_place || other.is_place,
            is_exact: self.is_exact || other.is_exact,
            is_whole: self.is_whole || other.is_whole,
        }
    }

    fn loose(self) -> Self {
        Self { drift: self.drift.max(Drift::Unknown), ..self }
    }
}

fn scanned(scan: &TableScan) -> Vec<Value> {
    let source = SourceTable::of(scan);
    let each = scan.projected_schema.fields().iter().map(|field| {
        let is_time = matches!(field.data_type(), DataType::Timestamp(..))
            || field.name().ends_with("timestamp");
        let is_place =
            source.as_ref().is_some_and(|it| is_time || it.block_column == *field.name());
        Value { is_place, is_exact: is_place, is_whole: source.is_none(), ..CONSTANT }
    });
    each.collect()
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
            all.is_exact = false;
            if all.drift == Drift::Falls { all.loose() } else { all }
        }
    }
}

fn total(expr: &Expr, scope: &Scope) -> Value {
    let read = value(expr, scope);
    let is_min =
        matches!(expr.clone().unalias(), Expr::AggregateFunction(it) if it.func.name() == "min");
    Value { drift: if is_min { read.drift.max(Drift::Falls) } else { Drift::Moves }, ..read }
}
