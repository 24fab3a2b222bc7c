//! Reads a function's [`Flow`] from its plan.
//!
//! A value is made from whatever its expression names. A total is also made from whatever decides
//! which rows it counts and how often, and so is a value that an outer join may leave null.

mod bases;

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, JoinType};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::{Case, Expr, Join, LogicalPlan};
use itertools::Itertools;
use rebundle_model::flow::{ColumnFlow, Flow, Origin, Part};
use rebundle_sql::any_node;

use super::table::SourceTable;

/// A flow is stored with its run. One with more counts as unknown.
const MAX_ORIGINS: usize = 20_000;

/// The dialect's own operators. Those for words have their types behind, as in `add[uint256,uint256]`.
const ARITHMETIC: [&str; 5] = ["add", "subtract", "multiply", "divide", "total"];

type Origins = BTreeSet<Origin>;

/// The output of one node.
struct Traced {
    rows: Origins,
    repeats: Origins,
    columns: Vec<Values>,
}

#[derive(Clone, Default)]
struct Values {
    from: Origins,
    keyed_by: Origins,
    /// It is null where an outer join has found no match.
    is_optional: bool,
    /// The sources' columns that each value is copied or computed from.
    builds_on: BTreeMap<Origin, Rows>,
}

/// How a node's rows stand to a source's. An upsert has neither property.
#[derive(Clone, Copy)]
struct Rows {
    has_all: bool,
    has_no_others: bool,
}

/// Takes an optimised plan.
pub fn of(plan: &LogicalPlan) -> Option<Flow> {
    let Traced { rows, repeats, mut columns } = trace(plan);
    // What is read and has not been followed anywhere counts for every column.
    let mut astray = scanned(plan);
    let followed = columns.iter().fold(rows.clone(), |all, it| &all | &it.origins());
    astray.retain(|it| {
        !followed.contains(it) && !followed.contains(&Origin { part: Part::Any, ..*it })
    });
    columns.iter_mut().for_each(|it| it.keyed_by.extend(astray.clone()));
    if columns.iter().map(|it| it.from.len() + it.keyed_by.len()).sum::<usize>() > MAX_ORIGINS {
        return None;
    }
    let columns = zip(plan.schema().fields(), columns).map(
        |(field, Values { from, keyed_by, builds_on, .. })| {
            let namesake = Part::Column(field.name().clone());
            let sources = |holds: fn(&Rows) -> bool| {
                let own = builds_on.iter().filter(|(it, rows)| it.part == namesake && holds(rows));
                own.map(|(it, _)| it.source).collect()
            };
            let (builds_on, keeps_all) =
                (sources(|it| it.has_all || it.has_no_others), sources(|it| it.has_all));
            (field.name().clone(), ColumnFlow { from, keyed_by, builds_on, keeps_all })
        },
    );
    Some(Flow {
        bases: bases::of(plan),
        meetings: bases::meetings(plan),
        rows,
        repeats,
        columns: columns.collect(),
    })
}

fn trace(plan: &LogicalPlan) -> Traced {
    let traced = match plan {
        LogicalPlan::TableScan(scan) if scan.filters.is_empty() && scan.fetch.is_none() => {
            SourceTable::of(scan).map(|it| Traced::source(it.index, plan.schema()))
        }
        LogicalPlan::SubqueryAlias(it) => Some(trace(&it.input)),
        LogicalPlan::Sort(it) if it.fetch.is_none() => Some(trace(&it.input)),
        LogicalPlan::Filter(_) | LogicalPlan::Limit(_) | LogicalPlan::Sort(_) => {
            let input = plan.inputs()[0];
            let mut traced = trace(input).with_rows(false, true);
            for expr in plan.expressions() {
                traced.rows.extend(traced.values(&expr, input.schema()).origins());
            }
            Some(traced)
        }
        LogicalPlan::Projection(it) => {
            let input = trace(&it.input);
            let columns = it.expr.iter().map(|expr| input.values(expr, it.input.schema()));
            Some(Traced { columns: columns.collect(), ..input })
        }
        LogicalPlan::Aggregate(it) => {
            let (mut input, schema) = (trace(&it.input), it.input.schema());
            let keys = it.group_expr.iter().map(|key| input.values(key, schema)).collect_vec();
            input.rows.extend(keys.iter().flat_map(Values::origins));
            let totals = it.aggr_expr.iter().map(|total| input.total(total, schema));
            let columns = keys.into_iter().chain(totals).collect();
            let is_plain = !matches!(it.group_expr[..], [Expr::GroupingSet(_)]);
            Some(Traced { columns, repeats: Origins::new(), ..input }).filter(|_| is_plain)
        }
        LogicalPlan::Window(it) => {
            let mut input = trace(&it.input);
            let totals = it.window_expr.iter().map(|total| input.total(total, it.input.schema()));
            input.columns.extend(totals.collect_vec());
            Some(input)
        }
        LogicalPlan::Unnest(it) => {
            let mut input = trace(&it.input).with_rows(false, true);
            for (at, _) in &it.list_type_columns {
                input.rows.extend(input.columns[*at].origins());
            }
            let columns = it.dependency_indices.iter().map(|at| input.columns[*at].clone());
            Some(Traced { columns: columns.collect(), ..input })
        }
        LogicalPlan::Union(it) => it.inputs.iter().map(|arm| trace(arm)).reduce(Traced::union),
        LogicalPlan::Join(it) => Some(join(it)),
        _ => None,
    };
    let width = plan.schema().fields().len();
    traced.filter(|it| it.columns.len() == width).unwrap_or_else(|| {
        let from = sources_of(plan);
        let columns = vec![Values { from: from.clone(), ..Values::default() }; width];
        Traced { rows: from, repeats: Origins::new(), columns }
    })
}

fn join(join: &Join) -> Traced {
    use JoinType::*;
    let (left, right) = (trace(&join.left), trace(&join.right));
    let schemas = [join.left.schema(), join.right.schema()];
    let mut keys = Origins::new();
    for expr in join.on.iter().flat_map(|(a, b)| [a, b]).chain(&join.filter) {
        zip([&left, &right], schemas)
            .for_each(|(it, own)| keys.extend(it.values(expr, own).origins()));
    }
    let matches = &(&left.rows | &right.rows) | &keys;
    let mut repeats = &left.repeats | &right.repeats;
    match join.join_type {
        Left => repeats.extend(right.rows.clone()),
        Right => repeats.extend(left.rows.clone()),
        _ => {}
    }
    let beside = |rows, left: Traced, right: Traced| Traced {
        rows,
        repeats,
        columns: [left.columns, right.columns].concat(),
    };
    let optional = |mut side: Traced, keeps_all| {
        for values in &mut side.columns {
            values.from.extend(side.rows.clone());
            values.keyed_by.extend(keys.clone());
            values.is_optional = true;
        }
        side.with_rows(keeps_all, false)
    };
    let marked = |mut side: Traced, from| {
        side.columns.push(Values { from, ..Values::default() });
        side
    };
    match join.join_type {
        Inner => beside(matches, left.with_rows(false, true), right.with_rows(false, true)),
        Left => beside(left.rows.clone(), left, optional(right, false)),
        Right => beside(right.rows.clone(), optional(left, false), right),
        Full => beside(matches, optional(left, true), optional(right, true)),
        LeftSemi | LeftAnti => Traced { rows: matches, ..left.with_rows(false, true) },
        RightSemi | RightAnti => Traced { rows: matches, ..right.with_rows(false, true) },
        LeftMark => marked(left, matches),
        RightMark => marked(right, matches),
    }
}

impl Values {
    fn origins(&self) -> Origins {
        &self.from | &self.keyed_by
    }
}

impl Traced {
    fn source(source: usize, schema: &DFSchema) -> Self {
        let columns = schema.fields().iter().map(|it| {
            let origin = Origin { source, part: Part::Column(it.name().clone()) };
            let rows = Rows { has_all: true, has_no_others: true };
            Values {
                from: [origin.clone()].into(),
                builds_on: [(origin, rows)].into(),
                ..Values::default()
            }
        });
        let [rows, repeats] =
            [Part::Rows, Part::Repeats].map(|part| [Origin { source, part }].into());
        Self { rows, repeats, columns: columns.collect() }
    }

    fn with_rows(mut self, keeps_all: bool, adds_none: bool) -> Self {
        for rows in self.columns.iter_mut().flat_map(|it| it.builds_on.values_mut()) {
            rows.has_all &= keeps_all;
            rows.has_no_others &= adds_none;
        }
        self
    }

    fn union(self, other: Self) -> Self {
        let columns = zip(self.columns, other.columns).map(|(a, b)| {
            let builds_on = a.builds_on.keys().chain(b.builds_on.keys()).map(|origin| {
                let arms = [&a, &b].map(|it| it.builds_on.get(origin));
                let has_all = arms.iter().any(|it| it.is_some_and(|it| it.has_all));
                let has_no_others = arms.iter().all(|it| it.is_some_and(|it| it.has_no_others));
                (origin.clone(), Rows { has_all, has_no_others })
            });
            Values {
                builds_on: builds_on.collect(),
                from: &a.from | &b.from,
                keyed_by: &a.keyed_by | &b.keyed_by,
                is_optional: a.is_optional || b.is_optional,
            }
        });
        Self {
            columns: columns.collect(),
            rows: &self.rows | &other.rows,
            repeats: &self.repeats | &other.repeats,
        }
    }

    /// Of an expression over this node's output. It skips columns that are not in that `schema`.
    fn values(&self, expr: &Expr, schema: &DFSchema) -> Values {
        let (mut from, mut keyed_by) = (Origins::new(), Origins::new());
        let _cannot_fail = expr.apply(|expr| {
            match expr {
                Expr::Column(_) => {
                    if let Some(it) = column(expr, schema).map(|at| &self.columns[at]) {
                        from.extend(it.from.clone());
                        keyed_by.extend(it.keyed_by.clone());
                    }
                }
                Expr::ScalarSubquery(subquery)
                | Expr::Exists(Exists { subquery, .. })
                | Expr::SetComparison(SetComparison { subquery, .. })
                | Expr::InSubquery(InSubquery { subquery, .. }) => {
                    from.extend(sources_of(&subquery.subquery));
                }
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        });
        let columns =
            |exprs: Vec<&Expr>| Vec::from_iter(exprs.iter().filter_map(|it| column(it, schema)));
        let mut optional = columns(null_carriers(expr));
        optional.retain(|at| self.columns[*at].is_optional);
        // A missing match would erase the other operands' values.
        let kept =
            columns(operands(expr)).into_iter().filter(|at| optional.iter().all(|it| it == at));
        let builds_on = kept.flat_map(|at| self.columns[at].builds_on.clone()).collect();
        Values { from, keyed_by, builds_on, is_optional: !optional.is_empty() }
    }

    fn total(&self, expr: &Expr, schema: &DFSchema) -> Values {
        let mut values = self.values(expr, schema);
        values.from.extend(self.rows.clone());
        values.keyed_by.extend(self.repeats.clone());
        values
    }
}

/// The columns that have a part in every value of `expr`, unless they are null. Any other function of
/// two columns may choose between them, as `greatest` does.
fn operands(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::Column(_) => vec![expr],
        Expr::Alias(it) => operands(&it.expr),
        Expr::Cast(it) => operands(&it.expr),
        Expr::TryCast(it) => operands(&it.expr),
        Expr::Negative(it) => operands(it),
        Expr::BinaryExpr(it) => [operands(&it.left), operands(&it.right)].concat(),
        Expr::AggregateFunction(it) if it.func.name() == "sum" && it.params.filter.is_none() => {
            operands(&it.params.args[0])
        }
        Expr::ScalarFunction(it) if it.name() == "nullif" => Vec::new(),
        Expr::ScalarFunction(it) if it.name() == "coalesce" => operands(&it.args[0]),
        Expr::ScalarFunction(it)
            if it.name().split('[').next().is_some_and(|name| ARITHMETIC.contains(&name))
                || it.args.iter().filter(|it| it.any_column_refs()).count() == 1 =>
        {
            it.args.iter().flat_map(operands).collect()
        }
        Expr::Case(Case { expr: None, when_then_expr: arms, else_expr }) => {
            // Each column is followed through the arms that it can reach with a value.
            let all = arms.iter().map(|it| &it.1).chain(else_expr).flat_map(|it| operands(it));
            let is_in_all = |column: &&Expr| {
                let has = |it: &Expr| operands(it).contains(column);
                let is_it = |it: &Expr| operands(it) == [*column];
                for (when, then) in arms {
                    match &**when {
                        Expr::IsNull(it) if is_it(it) => {}
                        Expr::IsNotNull(it) if is_it(it) => return has(then),
                        _ if !has(then) => return false,
                        _ => {}
                    }
                }
                else_expr.as_deref().is_some_and(has)
            };
            all.unique().filter(is_in_all).collect()
        }
        _ => Vec::new(),
    }
}

/// The columns whose nulls may come through, as no `coalesce` or `CASE` stands around them.
fn null_carriers(expr: &Expr) -> Vec<&Expr> {
    let mut found = Vec::new();
    let _cannot_fail = expr.apply(|expr| {
        found.extend(Some(expr).filter(|it| it.try_as_col().is_some()));
        Ok(match expr {
            Expr::ScalarFunction(it) if it.name() == "coalesce" => TreeNodeRecursion::Jump,
            Expr::Case(_) => TreeNodeRecursion::Jump,
            _ => TreeNodeRecursion::Continue,
        })
    });
    found
}

fn column(expr: &Expr, schema: &DFSchema) -> Option<usize> {
    schema.maybe_index_of_column(expr.try_as_col()?)
}

fn sources_of(plan: &LogicalPlan) -> Origins {
    scanned(plan).into_iter().map(|it| Origin { part: Part::Any, ..it }).collect()
}

fn scanned(plan: &LogicalPlan) -> Origins {
    let mut all = Origins::new();
    any_node(plan, |node| {
        if let LogicalPlan::TableScan(scan) = node
            && let Some(source) = SourceTable::of(scan)
        {
            let Traced { rows, columns, .. } = Traced::source(source.index, node.schema());
            all.extend(columns.into_iter().flat_map(|it| it.from).chain(rows));
        }
        false
    });
    all
}
