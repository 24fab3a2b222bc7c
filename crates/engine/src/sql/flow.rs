//! Reads a function's [`Flow`] from its plan.
//!
//! A value is made from whatever its expression names. A total is also made from whatever decides
//! which rows it counts and how often, and so is a value that an outer join may leave null.

mod bases;
mod drift;
mod kept;
mod strict;
mod subtracted;

use std::collections::BTreeSet;
use std::iter::zip;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, JoinType, ScalarValue};
use datafusion::logical_expr::{Expr, Join, LogicalPlan, TableScan};
use itertools::{Itertools, izip};
use rebundle_model::flow::{Aggregation, ColumnFlow, Drift, Flow, Origin, Part};
use rebundle_model::table::NO_BLOCK_COLUMN;
use rebundle_sql::{any_node, subquery};

use self::drift::Drifts;
use super::table::SourceTable;
use super::whole::WholeTable;

/// A flow is stored with its run. One with more counts as unknown.
const MAX_ORIGINS: usize = 20_000;

type Origins = BTreeSet<Origin>;

/// The output of one node.
struct Traced {
    rows: Origins,
    repeats: Origins,
    /// The greatest of what decides which rows it has.
    chosen_by: Aggregation,
    columns: Vec<Values>,
}

#[derive(Clone, Default)]
struct Values {
    from: Origins,
    keyed_by: Origins,
    /// The sources' columns of which it has every value.
    keeps: Origins,
    aggregation: Aggregation,
    /// Its only one.
    constant: Option<ScalarValue>,
}

/// Takes an optimised plan.
pub fn of(plan: &LogicalPlan) -> Option<Flow> {
    let Traced { rows, repeats, chosen_by, mut columns } = trace(plan);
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
    let columns = izip!(plan.schema().fields(), columns, strict::of(plan), drifts.by_column());
    let columns = columns.map(
        |(field, Values { from, keyed_by, keeps, aggregation, .. }, strict_in, drift)| {
            let namesake = Part::Column(field.name().clone());
            let keeps_all =
                keeps.iter().filter(|it| it.part == namesake).map(|it| it.source).collect();
            let aggregation =
                if chosen_by == Aggregation::Choice { chosen_by } else { aggregation };
            (
                field.name().clone(),
                ColumnFlow { from, keyed_by, keeps_all, aggregation, strict_in, drift },
            )
        },
    );
    let subtracted = subtracted::of(plan);
    Some(Flow {
        bases: bases::of(plan),
        meetings: bases::meetings(plan),
        only_grows: drifts.of_rows() == Drift::Fixed,
        proof: Some(drifts.proof(plan.schema()).into()),
        subtracted,
        decided_by: None,
        required: Some(bases::required(plan).into_iter().collect()),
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
            let mut traced = trace(input).thinned();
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
            let key = |key| Values { keeps: Origins::new(), ..input.values(key, schema) };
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
            let mut input = trace(&it.input).thinned();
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
        let inputs = plan.inputs().into_iter().map(trace);
        let inner = inputs
            .map(|it| it.columns.iter().map(|it| it.aggregation).fold(it.chosen_by, Ord::max));
        let aggregation = inner.max().map(|it| Aggregation::Total.over(it));
        let aggregation = aggregation.filter(|_| !from.is_empty()).unwrap_or_default();
        let columns = vec![Values { from: from.clone(), aggregation, ..Values::default() }; width];
        Traced { rows: from, repeats: Origins::new(), chosen_by: aggregation, columns }
    })
}

fn join(join: &Join) -> Traced {
    use JoinType::*;
    let (left, right) = (trace(&join.left), trace(&join.right));
    let schemas = [join.left.schema(), join.right.schema()];
    let (mut keys, mut chosen_by) = (Origins::new(), left.chosen_by.max(right.chosen_by));
    for expr in join.on.iter().flat_map(|(a, b)| [a, b]).chain(&join.filter) {
        for values in zip([&left, &right], schemas).map(|(it, own)| it.values(expr, own)) {
            keys.extend(values.origins());
            chosen_by = chosen_by.max(values.aggregation);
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
        chosen_by,
        columns: [left.columns, right.columns].concat(),
    };
    let optional = |mut side: Traced, keeps_all| {
        for values in &mut side.columns {
            values.from.extend(side.rows.clone());
            values.keyed_by.extend(keys.clone());
        }
        if keeps_all { side } else { side.thinned() }
    };
    let marked = |mut side: Traced, from| {
        side.columns.push(Values { from, ..Values::default() });
        side
    };
    match join.join_type {
        Inner => beside(matches, left.thinned(), right.thinned()),
        Left => beside(left.rows.clone(), left, optional(right, false)),
        Right => beside(right.rows.clone(), optional(left, false), right),
        Full => beside(matches, optional(left, true), optional(right, true)),
        LeftSemi | LeftAnti => Traced { rows: matches, chosen_by, ..left.thinned() },
        RightSemi | RightAnti => Traced { rows: matches, chosen_by, ..right.thinned() },
        LeftMark => marked(left, matches),
        RightMark => marked(right, matches),
    }
}

impl Values {
    /// In a union. Other values of the same source could cancel them in a sum.
    fn kept_beside(&self, other: &Self) -> Origins {
        let is_unread = |kept: &Origin| other.from.iter().all(|it| it.source != kept.source);
        self.keeps.iter().filter(|it| other.keeps.contains(it) || is_unread(it)).cloned().collect()
    }

    fn origins(&self) -> Origins {
        &self.from | &self.keyed_by
    }
}

impl Traced {
    fn source(source: usize, schema: &DFSchema) -> Self {
        let columns = schema.fields().iter().map(|it| {
            let origin = Origin { source, part: Part::Column(it.name().clone()) };
            Values { from: [origin.clone()].into(), keeps: [origin].into(), ..Values::default() }
        });
        let [rows, repeats] =
            [Part::Rows, Part::Repeats].map(|part| [Origin { source, part }].into());
        Self { rows, repeats, chosen_by: Aggregation::None, columns: columns.collect() }
    }

    fn choose_by(&mut self, values: &Values) {
        self.rows.extend(values.origins());
        self.chosen_by = self.chosen_by.max(values.aggregation);
    }

    fn thinned(mut self) -> Self {
        self.columns.iter_mut().for_each(|it| it.keeps.clear());
        self
    }

    fn union(self, other: Self) -> Self {
        let [own, its] =
            [&self, &other].map(|it| BTreeSet::from_iter(it.rows.iter().map(|it| it.source)));
        let in_arm = |it: &Values, other: &Values| {
            let is_shared = it.constant.is_some() && it.constant == other.constant;
            if it.from.is_empty() && own != its && !is_shared {
                Aggregation::Label
            } else {
                it.aggregation
            }
        };
        let columns = zip(self.columns, other.columns).map(|(a, b)| Values {
            aggregation: in_arm(&a, &b).max(in_arm(&b, &a)),
            constant: a.constant.clone().filter(|_| a.constant == b.constant),
            keeps: &a.kept_beside(&b) | &b.kept_beside(&a),
            from: &a.from | &b.from,
            keyed_by: &a.keyed_by | &b.keyed_by,
        });
        Self {
            columns: columns.collect(),
            rows: &self.rows | &other.rows,
            repeats: &self.repeats | &other.repeats,
            chosen_by: self.chosen_by.max(other.chosen_by),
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
        let mut operands = Vec::new();
        for it in self.read_by(expr, schema) {
            from.extend(it.from.clone());
            keyed_by.extend(it.keyed_by.clone());
            operands.push(it.aggregation);
        }
        let _cannot_fail = expr.apply(|expr| {
            for origin in subquery(expr).into_iter().flat_map(|it| sources_of(&it.subquery)) {
                from.insert(origin);
                operands.push(Aggregation::Choice);
            }
            Ok(TreeNodeRecursion::Continue)
        });
        // A third source could take away what the first has given.
        let is_plain = from.iter().map(|it| it.source).dedup().count() <= 2;
        let keeps = self.kept(expr, schema, is_plain, None);
        let constant = self.constant(expr, schema);
        Values { from, keyed_by, keeps, aggregation: combined(&operands), constant }
    }

    fn constant(&self, expr: &Expr, schema: &DFSchema) -> Option<ScalarValue> {
        match expr {
            Expr::Alias(it) => self.constant(&it.expr, schema),
            Expr::Literal(it, _) => Some(it.clone()),
            _ => self.columns[column(expr, schema)?].constant.clone(),
        }
    }

    fn total(&self, expr: &Expr, schema: &DFSchema) -> Values {
        let mut values = self.values(expr, schema);
        values.from.extend(self.rows.clone());
        values.keyed_by.extend(self.repeats.clone());
        if !values.from.is_empty() {
            values.aggregation = aggregation(expr).over(values.aggregation.max(self.chosen_by));
        }
        values
    }
}

fn aggregation(total: &Expr) -> Aggregation {
    match total {
        Expr::Alias(it) => aggregation(&it.expr),
        Expr::AggregateFunction(it) if matches!(it.func.name(), "sum" | "count") => {
            Aggregation::Sum
        }
        _ => Aggregation::Total,
    }
}

/// Two sums may make an average, and other totals a choice.
fn combined(operands: &[Aggregation]) -> Aggregation {
    let totals = operands.iter().filter(|it| matches!(it, Aggregation::Sum | Aggregation::Total));
    match (operands.iter().copied().max().unwrap_or_default(), totals.count()) {
        (most, 0 | 1) => most,
        (Aggregation::Sum, _) => Aggregation::Total,
        _ => Aggregation::Choice,
    }
}

fn column(expr: &Expr, schema: &DFSchema) -> Option<usize> {
    schema.maybe_index_of_column(expr.try_as_col()?)
}

/// The name of the table that a `node` scans, its block column, and whether it is a bundled source.
fn table_of(node: &LogicalPlan, scan: &TableScan) -> (String, String, bool) {
    match (WholeTable::of(node), SourceTable::of(scan)) {
        (Some(it), _) => {
            (it.version.pin.name.to_string(), it.version.pin.block_column.clone(), false)
        }
        (None, Some(SourceTable { name: Some(name), block_column, .. })) => {
            (name.to_string(), block_column, true)
        }
        (None, _) => (scan.table_name.to_string(), NO_BLOCK_COLUMN.into(), false),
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
