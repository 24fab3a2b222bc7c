//! Reads a function's [`Picks`] from its plan.

mod conditions;
mod sums;
mod values;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::iter::zip;

use datafusion::common::JoinType;
use datafusion::logical_expr::utils::{split_binary, split_conjunction};
use datafusion::logical_expr::{Expr, Join, LogicalPlan, Operator};
use itertools::Itertools;
use rebundle_model::flow::picks::{Match, Matched, Picks, Way};

use self::values::{Ranking, Scope, Trace, Value};

/// `subtracts` says that it may keep only the rows for which an outer join finds no match.
pub fn of(plan: &LogicalPlan, subtracts: bool) -> Picks {
    let Node { tables, matched, columns } = Node::of(plan, subtracts);
    let only_filters = |name: &String| columns.iter().all(|it| !it.givers.contains(name));
    let filters = tables.into_iter().map(|it| it.0).filter(only_filters).collect();
    let names = plan.schema().fields().iter().map(|it| it.name().clone());
    let columns = zip(names, columns.iter().map(Value::leads)).collect();
    Picks { matched, filters, columns, is_partial: false }
}

/// The output of one node.
struct Node {
    tables: BTreeSet<(String, bool)>,
    matched: BTreeSet<Matched>,
    columns: Vec<Value>,
}

impl Node {
    fn of(plan: &LogicalPlan, subtracts: bool) -> Self {
        let inputs = plan.inputs().into_iter().map(|it| Self::of(it, subtracts)).collect_vec();
        let mut node = Self {
            tables: inputs.iter().flat_map(|it| it.tables.clone()).collect(),
            matched: inputs.iter().flat_map(|it| it.matched.clone()).collect(),
            columns: inputs.into_iter().flat_map(|it| it.columns).collect(),
        };
        let scope = &Scope {
            schemas: plan.inputs().into_iter().map(|it| &**it.schema()).collect(),
            columns: node.columns.clone(),
            groups: if let LogicalPlan::Aggregate(it) = plan { &it.group_expr } else { &[] },
            tables: node.tables.clone(),
            flags: RefCell::default(),
        };
        let each = |all: &[Expr]| all.iter().map(|it| scope.value(it)).collect_vec();
        match plan {
            LogicalPlan::TableScan(scan) => {
                let (table, columns) = values::scanned(plan, scan);
                (node.tables, node.columns) = ([table].into(), columns);
            }
            LogicalPlan::Projection(it) => node.columns = each(&it.expr),
            LogicalPlan::Aggregate(it) => {
                node.columns = match &it.group_expr[..] {
                    [Expr::GroupingSet(sets)] => {
                        let keys = sets.distinct_expr().into_iter().map(|it| scope.value(it));
                        keys.chain([Value::default()]).collect()
                    }
                    keys => each(keys),
                };
                node.columns.extend(each(&it.aggr_expr));
            }
            LogicalPlan::Window(it) => node.columns.extend(each(&it.window_expr)),
            LogicalPlan::Sort(it) => {
                let ranking = it.fetch.and_then(|rows| scope.ranking(&[], &it.expr, rows == 1));
                ranking.iter().for_each(|it| node.keep_first(it));
            }
            LogicalPlan::Filter(it) => node.choose_by(&split_conjunction(&it.predicate), scope),
            LogicalPlan::Join(it) => node.join(it, scope, subtracts),
            LogicalPlan::Unnest(it) => {
                node.columns =
                    it.dependency_indices.iter().map(|at| scope.columns[*at].clone()).collect();
            }
            LogicalPlan::Union(it) => {
                let width = it.schema.fields().len();
                let column = |at| Value::any_of(scope.columns[at..].iter().step_by(width).cloned());
                node.columns = (0..width).map(column).collect();
            }
            _ => {}
        }
        let width = plan.schema().fields().len();
        if node.columns.len() != width {
            node.columns = vec![Value::any_of(node.columns).computed(); width];
        }
        node
    }

    /// It has the columns of both sides so far.
    fn join(&mut self, join: &Join, scope: &Scope, subtracts: bool) {
        use JoinType::*;
        let keys = join.on.iter().map(|(a, b)| a.clone().eq(b.clone())).collect_vec();
        let all = keys.iter().chain(join.filter.iter().flat_map(split_conjunction)).collect_vec();
        if matches!(join.join_type, Inner | LeftSemi | RightSemi) {
            self.choose_by(&all, scope);
        } else {
            let kept = if matches!(join.join_type, Right | RightAnti | RightMark) {
                &join.right
            } else {
                &join.left
            };
            let groups = join.on.iter().flat_map(|(a, b)| [a.clone(), b.clone()]).collect_vec();
            let parts =
                all.iter().filter(|_| subtracts).flat_map(|it| split_binary(it, Operator::Or));
            let order = parts.filter_map(|it| scope.unbeaten(it, kept.schema())).collect_vec();
            scope.ranking(&groups, &order, true).iter().for_each(|it| self.keep_first(it));
            let is_anti = matches!(join.join_type, LeftAnti | RightAnti);
            for (holds, counts) in [(true, !is_anti), (false, subtracts)] {
                all.iter().filter(|_| counts).for_each(|it| _ = self.note(it, holds, scope));
            }
        }
        let (left, right) = self.columns.split_at(join.left.schema().fields().len());
        let mark = [Value::given_by(&self.tables)];
        self.columns = match join.join_type {
            Inner | Left | Right | Full => return,
            LeftSemi | LeftAnti => left.to_vec(),
            RightSemi | RightAnti => right.to_vec(),
            LeftMark => [left, &mark].concat(),
            RightMark => [right, &mark].concat(),
        };
    }

    /// A row that follows a pick has picked values itself, but for the other keys that it is found by.
    fn choose_by(&mut self, conditions: &[&Expr], scope: &Scope) {
        let keys = conditions.iter().map(|it| scope.equated(it)).collect_vec();
        for (condition, own) in zip(conditions, &keys) {
            let matched = self.note(condition, true, scope);
            let groups = scope.value(condition).keys;
            for (column, was) in zip(&mut self.columns, &scope.columns) {
                let is_key =
                    keys.iter().flatten().contains(was) || was.origins().is_subset(&groups);
                if own.contains(was) || !is_key {
                    column.chosen_by.extend(matched.clone());
                }
            }
        }
        for ranking in conditions.iter().filter_map(|it| scope.value(it).ranking) {
            self.keep_first(&ranking);
        }
        for (table, ends) in conditions.iter().flat_map(|it| scope.bounds(it)) {
            self.columns.iter_mut().for_each(|it| it.end_with(&table, &ends));
        }
    }

    /// Returns what a row is chosen by, if it stays where that `condition` `holds`, or where it does not.
    fn note(&mut self, condition: &Expr, holds: bool, scope: &Scope) -> Vec<Trace> {
        let mut found = scope.matched(condition, holds);
        // A condition among whole tables asks nothing of a bundled row.
        let named =
            condition.column_refs().into_iter().map(|it| scope.value(&Expr::Column(it.clone())));
        if Value::any_of(named).traces.iter().all(|it| !it.is_bundled) {
            found.iter_mut().filter(|it| it.1 == Match::Equal).for_each(|it| it.1 = Match::Unknown);
        }
        let others = found.iter().filter(|(it, by)| match it.is_bundled {
            // A function's own totals of its bundled sources show in its drift.
            true => !matches!(it.lead.way, Way::Picked(_)),
            // That chooses the rows of the whole table, and not those that are joined to it.
            false => !by.is_by_a_constant(),
        });
        self.matched.extend(others.map(|(it, by)| Matched { lead: it.lead.clone(), by: *by }));
        found.into_iter().filter_map(Trace::of_chosen_row).collect()
    }

    fn keep_first(&mut self, ranking: &Ranking) {
        self.columns.iter_mut().for_each(|it| *it = ranking.first(it));
    }
}
