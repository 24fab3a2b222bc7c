//! `GROUP BY` across bundles. Each task sends the states of its groups, and those are merged by the
//! hash of their keys.
//!
//! The values of a `DISTINCT` aggregate are first made keys themselves, so that no task needs all of
//! one group's. An aggregate whose state is all of its rows, as a median's is, has the rows sent.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Column, ScalarValue};
use datafusion::error::Result;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, GroupingSet, LogicalPlan, LogicalPlanBuilder, lit, when,
};
use itertools::Itertools;

use super::cutter::{Cutter, Fragment, Spread};
use super::guards::has_guard;
use super::phase::{Gives, Phase};
use super::{column, columns, named_as};

/// How the names begin of those whose state is a few values, and which pass over nulls.
const TOTALLING: [&str; 12] = [
    "avg", "bit_", "bool_", "corr", "count", "covar", "max", "min", "regr_", "stddev", "sum", "var",
];
const CHOOSING: [&str; 3] = ["any_value", "first_value", "last_value"];

/// Rows that are some keys, and then a state for each of `phases`.
struct States {
    rows: Fragment,
    phases: Vec<Phase>,
}

impl States {
    fn keys(&self) -> Vec<Expr> {
        columns(&self.rows.plan).into_iter().dropping_back(self.phases.len()).collect()
    }

    fn merges(&self, gives: Gives) -> Vec<Expr> {
        let states = columns(&self.rows.plan).into_iter().skip(self.keys().len());
        self.phases.iter().zip(states).map(|(it, state)| it.merge(state, gives)).collect()
    }
}

impl Cutter<'_> {
    pub fn group(
        &mut self,
        node: &LogicalPlan,
        group: &Aggregate,
        rows: Fragment,
    ) -> Result<Fragment> {
        let (common, has_sets) = match &group.group_expr[..] {
            [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => {
                let is_common = |key: &&Expr| sets.iter().all(|it| it.contains(key));
                (sets[0].iter().filter(is_common).cloned().collect(), true)
            }
            [Expr::GroupingSet(_)] => (Vec::new(), true),
            keys => (keys.to_vec(), false),
        };
        if rows.serves(node, &common)? {
            return rows.under(node);
        }
        let calls: Option<Vec<_>> = group.aggr_expr.iter().map(mergeable).collect();
        let Some(calls) = calls.filter(|it| !(has_sets && it.iter().any(is_of_distinct))) else {
            return self.by_hash(rows, &common)?.under(node);
        };
        let (distinct, plain): (Vec<_>, Vec<_>) =
            (0..calls.len()).partition(|at| is_of_distinct(&calls[*at]));
        let pick = |places: &[usize]| places.iter().map(|at| calls[*at].clone()).collect_vec();
        let states = match distinct[..] {
            [] => self.states(rows, group.group_expr.clone(), pick(&plain))?,
            _ => self.distinct_states(rows, &group.group_expr, pick(&plain), pick(&distinct))?,
        };
        let keys = states.keys().len();
        let totals = self.merge(states, Gives::Value)?.rows;
        let order = plain.iter().chain(&distinct).zip(keys..).sorted().map(|(_, at)| at);
        let outputs = (0..keys).chain(order).map(|at| column(&totals.plan, at)).collect();
        totals.then(|it| named_as(it, outputs, &group.schema))
    }

    fn states(
        &mut self,
        rows: Fragment,
        keys: Vec<Expr>,
        calls: Vec<AggregateFunction>,
    ) -> Result<States> {
        let (phases, calls) = self.first_phases(&rows, calls)?;
        let rows = rows.piecewise(|it| self.aggregate(it, keys, calls))?;
        // The ID of a grouping set must not keep its name as a key.
        let renamed = columns(&rows.plan).into_iter().map(|it| self.named(it)).collect();
        Ok(States { rows: rows.piecewise(|it| super::project(it, renamed))?, phases })
    }

    fn first_phases(
        &self,
        rows: &Fragment,
        calls: Vec<AggregateFunction>,
    ) -> Result<(Vec<Phase>, Vec<Expr>)> {
        calls.into_iter().map(|it| Phase::first(it, rows.plan.schema(), self.session)).collect()
    }

    fn merge(&mut self, mut states: States, gives: Gives) -> Result<States> {
        let (keys, merges) = (states.keys(), states.merges(gives));
        let (is_first, to_states) =
            (states.rows.spread == Spread::Bundles, states.merges(Gives::State));
        let rows = self.together(states.rows, &keys)?;
        if let Some(stage) = self.sender_of(&rows).filter(|_| is_first) {
            let merge = self.aggregate(rows.plan.clone(), keys.clone(), to_states)?;
            self.merges.insert(stage, merge);
        }
        states.rows = rows.then(|it| self.aggregate(it, keys, merges))?;
        Ok(states)
    }

    /// The states of the `plain` calls, and then of the `distinct` ones.
    fn distinct_states(
        &mut self,
        mut rows: Fragment,
        keys: &[Expr],
        mut plain: Vec<AggregateFunction>,
        mut distinct: Vec<AggregateFunction>,
    ) -> Result<States> {
        let only_if = |condition, value: Expr, rows: &Fragment| {
            let null = ScalarValue::try_from(value.get_type(rows.plan.schema())?)?;
            when(condition, value).otherwise(lit(null))
        };
        let counted = |call: &mut AggregateFunction| match call.params.filter.take() {
            Some(filter) => only_if(*filter, call.params.args.remove(0), &rows),
            None => Ok(call.params.args.remove(0)),
        };
        let each: Vec<Expr> = distinct.iter_mut().map(counted).try_collect()?;
        let unique = each.iter().unique().cloned().collect_vec();
        let mut values = unique.clone();
        if values.len() > 1 {
            // Each row is copied for each value, and a copy has nulls for the others.
            let copy;
            (rows, copy) = self.copies(rows, values.len())?;
            for (value, at) in values.iter_mut().zip(0_u64..) {
                *value = only_if(copy.clone().eq(lit(at)), value.clone(), &rows)?;
            }
            for AggregateFunction { params, .. } in &mut plain {
                let is_first = copy.clone().eq(lit(0_u64));
                let both = params.filter.take().into_iter().fold(is_first, |a, b| a.and(*b));
                params.filter = Some(Box::new(both));
            }
        }
        let finer =
            keys.iter().cloned().chain(values.into_iter().map(|it| self.named(it))).collect();
        let finer = self.states(rows, finer, plain)?;
        let finer = self.merge(finer, Gives::State)?;

        let (mut own_keys, mut calls) = (finer.keys(), finer.merges(Gives::State));
        let values = own_keys.split_off(keys.len());
        for (call, value) in distinct.iter_mut().zip(&each) {
            let at = unique.iter().position(|it| it == value).expect("it is one of them");
            (call.params.args, call.params.distinct) = (vec![values[at].clone()], false);
        }
        let (phases, firsts) = self.first_phases(&finer.rows, distinct)?;
        calls.extend(firsts);
        let rows = finer.rows.piecewise(|it| self.aggregate(it, own_keys, calls))?;
        Ok(States { rows, phases: [finer.phases, phases].concat() })
    }

    /// Also gives the column that numbers a row's copies.
    fn copies(&mut self, rows: Fragment, count: usize) -> Result<(Fragment, Expr)> {
        let numbers = (0..count as u64).map(ScalarValue::from).collect_vec();
        let list = lit(ScalarValue::List(ScalarValue::new_list(&numbers, &DataType::UInt64, true)));
        let (rows, at) = self.with_columns(rows, &[list])?;
        let list = Column::from(rows.plan.schema().qualified_field(at[0]));
        let rows =
            rows.piecewise(|it| LogicalPlanBuilder::from(it).unnest_column(list)?.build())?;
        let number = column(&rows.plan, at[0]);
        Ok((rows, number))
    }

    fn aggregate(
        &mut self,
        input: LogicalPlan,
        keys: Vec<Expr>,
        calls: Vec<Expr>,
    ) -> Result<LogicalPlan> {
        let calls = calls.into_iter().map(|it| self.named(it)).collect();
        Aggregate::try_new(Arc::new(input), keys, calls).map(LogicalPlan::Aggregate)
    }
}

/// The call, if its states are small and can be merged in any order.
fn mergeable(expr: &Expr) -> Option<AggregateFunction> {
    let Expr::AggregateFunction(mut call) = expr.clone().unalias_nested().data else { return None };
    if has_guard(expr) {
        return None;
    }
    let name = call.func.name();
    if CHOOSING.contains(&name) {
        return (!call.params.distinct).then_some(call);
    }
    let totals = name == "approx_distinct" || TOTALLING.iter().any(|it| name.starts_with(it));
    call.params.order_by.clear();
    (totals && (!is_of_distinct(&call) || call.params.args.len() == 1)).then_some(call)
}

/// The state of `approx_distinct` takes 16 KiB, which is more than most groups' values do.
fn is_of_distinct(call: &AggregateFunction) -> bool {
    call.params.distinct || call.func.name() == "approx_distinct"
}
