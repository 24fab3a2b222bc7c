//! Reads a function's [`Flow`] from its plan.
//!
//! A value is made from whatever its expression names. A total is also made from whatever decides
//! which rows it counts and how often, and so is a value that an outer join may leave null.

mod bases;
mod drift;

use std::collections::BTreeSet;
use std::iter::zip;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, JoinType};
use datafusion::logical_expr::{Expr, Join, LogicalPlan};
use itertools::{Itertools, izip};
use rebundle_model::flow::{ColumnFlow, Drift, Flow, Origin, Part};
use rebundle_sql::{any_node, subquery};

use self::drift::Drifts;
use super::table::SourceTable;

/// A flow is stored with its run. One with more counts as unknown.
const MAX_ORIGINS: usize = 20_000;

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
}

/// Takes an optimised plan.
pub fn of(plan: &LogicalPlan) -> Option<Flow> {
    let Traced { rows, repeats, mut columns } = trace(plan);
    // What is read and has not been followed anywhere counts for every column.
    let mut astray = scanned(plan);
    let followed = columns.iter().fold(&rows | &repeats, |all, it| &all | &it.origins());
    astray.retain(|it| {
        !followed.contains(it) && !followed.contains(&Origin { part: Part::Any, ..*it })
    });
    columns.iter_mut().for_each(|it| it.keyed_by.extend(astray.clone()));
    if columns.iter().map(|it| it.from.len() + it.keyed_by.len()).sum::<usize>() > MAX_ORIGINS {
        return None;
    }
    let drifts = Drifts::of(plan);
    let columns = izip!(plan.schema().fields(), columns, drifts.by_column());
    let columns = columns.map(|(field, Values { from, keyed_by }, drift)| {
        (field.name().clone(), ColumnFlow { from, keyed_by, drift })
    });
    Some(Flow {
        bases: bases::of(plan),
        query_bases: Default::default(),
        meetings: bases::meetings(plan),
        only_grows: drifts.of_rows() == Drift::Fixed,
        proof: Some(drifts.proof(plan.schema()).into()),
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
            let mut traced = trace(input);
            for expr in plan.expressions() {
                traced.choose_by(&traced.values(&expr, input.schema()));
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
            let key = |key| input.values(key, schema);
            let keys = it.group_expr.iter().map(key).collect_vec();
            keys.iter().for_each(|key| input.choose_by(key));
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
            let mut input = trace(&it.input);
            for (at, _) in &it.list_type_columns {
                input.choose_by(&input.columns[*at].clone());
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
        for values in zip([&left, &right], schemas).map(|(it, own)| it.values(expr, own)) {
            keys.extend(values.origins());
        }
    }
    let matches = &(&left.rows | &right.rows) | &keys;
    let mut repeats = &left.repeats | &right.repeats;
    match join.join_type {
        Left => repeats.extend(&right.rows | &keys),
        Right => repeats.extend(&left.rows | &keys),
        _ => {}
    }
    let beside = |rows, left: Traced, right: Traced| Traced {
        rows,
        repeats,
        columns: [left.columns, right.columns].concat(),
    };
    let optional = |mut side: Traced| {
        for values in &mut side.columns {
            values.from.extend(side.rows.clone());
            values.keyed_by.extend(keys.clone());
        }
        side
    };
    let marked = |mut side: Traced, from| {
        side.columns.push(Values { from, ..Values::default() });
        side
    };
    match join.join_type {
        Inner => beside(matches, left, right),
        Left => beside(left.rows.clone(), left, optional(right)),
        Right => beside(right.rows.clone(), optional(left), right),
        Full => beside(matches, optional(left), optional(right)),
        LeftSemi | LeftAnti => Traced { rows: matches, ..left },
        RightSemi | RightAnti => Traced { rows: matches, ..right },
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
            Values { from: [origin].into(), ..Values::default() }
        });
        let [rows, repeats] =
            [Part::Rows, Part::Repeats].map(|part| [Origin { source, part }].into());
        Self { rows, repeats, columns: columns.collect() }
    }

    fn choose_by(&mut self, values: &Values) {
        self.rows.extend(values.origins());
    }

    fn union(self, other: Self) -> Self {
        let columns = zip(self.columns, other.columns)
            .map(|(a, b)| Values { from: &a.from | &b.from, keyed_by: &a.keyed_by | &b.keyed_by });
        Self {
            columns: columns.collect(),
            rows: &self.rows | &other.rows,
            repeats: &self.repeats | &other.repeats,
        }
    }

    /// It skips columns that are not in that `schema`.
    fn read_by(&self, expr: &Expr, schema: &DFSchema) -> impl Iterator<Item = &Values> {
        let read = expr.column_refs().into_iter().filter_map(|it| schema.maybe_index_of_column(it));
        read.map(|at| &self.columns[at])
    }

    /// Of an expression over this node's output.
    fn values(&self, expr: &Expr, schema: &DFSchema) -> Values {
        let (mut from, mut keyed_by) = (Origins::new(), Origins::new());
        for it in self.read_by(expr, schema) {
            from.extend(it.from.clone());
            keyed_by.extend(it.keyed_by.clone());
        }
        let _cannot_fail = expr.apply(|expr| {
            for origin in subquery(expr).into_iter().flat_map(|it| sources_of(&it.subquery)) {
                from.insert(origin);
            }
            Ok(TreeNodeRecursion::Continue)
        });
        Values { from, keyed_by }
    }

    fn total(&self, expr: &Expr, schema: &DFSchema) -> Values {
        let mut values = self.values(expr, schema);
        values.from.extend(self.rows.clone());
        values.keyed_by.extend(self.repeats.clone());
        values
    }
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
