//! Finds what further blocks can do to the rows that a plan has returned.
//!
//! A plan does not show how its tables were made. So each claim names what it takes for granted of
//! them, and the catalog checks that against their runs' records. Whatever is not understood here
//! holds only if nothing changes that it reads.

use std::collections::BTreeSet;
use std::iter::zip;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, JoinType};
use datafusion::logical_expr::{
    Aggregate, Expr, Join, LogicalPlan, SortExpr, TableScan, WindowFrameBound,
    WindowFunctionDefinition,
};
use itertools::{Itertools, chain};
use rebundle_model::flow::Drift;
use rebundle_model::flow::proof::{Claim, Proof, Stays};
use rebundle_model::table::NO_BLOCK_COLUMN;
use rebundle_sql::{any_node, subquery};

use crate::sql::table::SourceTable;
use crate::sql::whole::WholeTable;

/// A claim with more is recorded as one about whole tables.
const MAX_PREMISES: usize = 64;

/// The output of one node.
pub struct Drifts {
    /// Of what decides which rows it has.
    rows: Value,
    columns: Vec<Value>,
    /// Later blocks of its input give it only rows of later blocks.
    appends: Claim,
    tables: BTreeSet<String>,
    has_blocks: bool,
}

#[derive(Clone, Default)]
struct Value {
    stays: Claim,
    /// The tables whose columns it is made from.
    from: BTreeSet<String>,
    /// It is a table's block column.
    is_block: bool,
    /// It is made from a group or a window that later blocks can change.
    is_total: bool,
}

/// The inputs of a node, whose columns its expressions name.
struct Scope<'a>(Vec<(&'a Drifts, &'a DFSchema)>);

impl Drifts {
    pub fn of(plan: &LogicalPlan) -> Self {
        let inputs = plan.inputs().into_iter().map(Self::of).collect_vec();
        let scope =
            Scope(zip(&inputs, plan.inputs().into_iter().map(|it| &**it.schema())).collect());
        let mut node = Self {
            rows: Value::all(inputs.iter().map(|it| &it.rows)),
            columns: inputs.iter().flat_map(|it| &it.columns).cloned().collect(),
            appends: inputs.iter().fold(Claim::default(), |all, it| all.and(&it.appends)),
            tables: inputs.iter().flat_map(|it| &it.tables).cloned().collect(),
            has_blocks: inputs.iter().any(|it| it.has_blocks),
        };
        for expr in plan.expressions() {
            let _cannot_fail = expr.apply(|it| {
                node.tables.extend(subquery(it).into_iter().flat_map(|it| tables(&it.subquery)));
                Ok(TreeNodeRecursion::Continue)
            });
        }
        let mut any = Value::all(&node.columns).unless_changed(&node.tables);
        any.from.clone_from(&node.tables);
        let each = |all: &[Expr]| all.iter().map(|it| scope.value(it)).collect_vec();
        let mut is_understood = true;
        match plan {
            LogicalPlan::TableScan(it) => {
                node = scanned(plan, it);
                is_understood = it.fetch.is_none() && it.filters.is_empty();
                any = Value { from: node.tables.clone(), ..any.unless_changed(&node.tables) };
            }
            LogicalPlan::SubqueryAlias(_) => {}
            LogicalPlan::Sort(it) if it.fetch.is_none() => {}
            LogicalPlan::Filter(it) => node.choose_by(&scope.value(&it.predicate)),
            LogicalPlan::Projection(it) => node.columns = each(&it.expr),
            LogicalPlan::Aggregate(it) => node.group(it, &scope),
            LogicalPlan::Window(it) => {
                node.columns.extend(it.window_expr.iter().map(|it| scope.total(it, &[])));
            }
            LogicalPlan::Unnest(it) => {
                node.choose_by(&Value::all(
                    it.list_type_columns.iter().map(|it| &node.columns[it.0]),
                ));
                node.columns =
                    it.dependency_indices.iter().map(|at| node.columns[*at].clone()).collect();
            }
            LogicalPlan::Union(it) => {
                let column = |at: usize| Value {
                    is_block: inputs.iter().all(|it| it.columns[at].is_block),
                    ..Value::all(inputs.iter().map(|it| &it.columns[at]))
                };
                node.columns = (0..it.schema.fields().len()).map(column).collect();
            }
            LogicalPlan::Join(it) => node.join(it, &scope),
            // It has each left row once, whatever the right side has.
            LogicalPlan::AsOfJoin(_) => {
                let Self { rows, columns, appends, .. } = &inputs[0];
                (node.rows, node.appends) = (rows.clone(), appends.clone());
                let right = node.columns.iter_mut().skip(columns.len());
                right.for_each(|it| *it = it.clone().unless_changed(&node.tables));
            }
            _ => is_understood = false,
        }
        let width = plan.schema().fields().len();
        if !is_understood || node.columns.len() != width {
            node.choose_by(&any);
            node.columns = vec![any; width];
        }
        node
    }

    /// Of its rows alone, if its tables were imports.
    pub fn of_rows(&self) -> Drift {
        self.rows.drift()
    }

    /// Likewise, of each column together with its rows.
    pub fn by_column(&self) -> impl Iterator<Item = Drift> {
        self.columns.iter().map(|it| it.drift().max(self.of_rows()))
    }

    /// For the plan with this `schema`.
    pub fn proof(&self, schema: &DFSchema) -> Proof {
        let claim = |Value { stays, .. }: &Value| match stays.premises.len() {
            0..=MAX_PREMISES => stays.clone(),
            _ => Claim::given(&self.tables, Stays::Everything),
        };
        let columns = zip(schema.fields(), &self.columns);
        let columns = columns.map(|(field, it)| (field.name().clone(), claim(it))).collect();
        let filters = &self.tables - &Value::all(&self.columns).from;
        Proof { rows: claim(&self.rows), columns, filters }
    }

    fn choose_by(&mut self, value: &Value) {
        self.rows = Value::all([&self.rows, value]);
    }

    fn group(&mut self, Aggregate { group_expr, aggr_expr, .. }: &Aggregate, scope: &Scope) {
        self.columns = group_expr.iter().map(|it| scope.value(it)).collect();
        self.choose_by(&Value::all(&self.columns));
        if group_expr.is_empty() {
            self.rows = Value::default();
        }
        if !self.columns.iter().any(|it| it.is_block) {
            self.appends = Claim::given(&self.tables, Stays::Everything);
        }
        self.columns.extend(aggr_expr.iter().map(|it| scope.total(it, group_expr)));
    }

    /// It has the columns of both sides so far.
    fn join(&mut self, join: &Join, scope: &Scope) {
        use JoinType::*;
        let [left, right] = [0, 1].map(|at| scope.0[at].0);
        let keys = join.on.iter().map(|(a, b)| [a, b].map(|it| scope.value(it))).collect_vec();
        let filter = join.filter.as_ref().map(|it| scope.value(it));
        let condition = Value::all(chain(keys.iter().flatten(), &filter));
        self.choose_by(&condition);
        if left.has_blocks
            && right.has_blocks
            && !keys.iter().any(|[a, b]| a.is_block && b.is_block)
        {
            self.appends = Claim::given(&self.tables, Stays::Everything);
        }
        // Whether a row has a match can change with any new row of the other side.
        let is_matched = |side: &Self| Value {
            from: BTreeSet::new(),
            ..condition.clone().unless_changed(&side.tables)
        };
        let optional = |side: &Self| {
            side.columns.iter().map(|it| Value::all([it, &is_matched(side)])).collect_vec()
        };
        let mark = |side: &Self| vec![Value { from: side.tables.clone(), ..is_matched(side) }];
        self.columns = match join.join_type {
            Inner => return,
            Left => [left.columns.clone(), optional(right)].concat(),
            Right => [optional(left), right.columns.clone()].concat(),
            Full => [optional(left), optional(right)].concat(),
            LeftSemi | LeftAnti => left.columns.clone(),
            RightSemi | RightAnti => right.columns.clone(),
            LeftMark => [left.columns.clone(), mark(right)].concat(),
            RightMark => [right.columns.clone(), mark(left)].concat(),
        };
        if matches!(join.join_type, Full | LeftAnti) {
            self.choose_by(&is_matched(right));
        }
        if matches!(join.join_type, Full | RightAnti) {
            self.choose_by(&is_matched(left));
        }
    }
}

impl Value {
    /// One that is computed from all of these.
    fn all<'a>(values: impl IntoIterator<Item = &'a Self>) -> Self {
        values.into_iter().fold(Self::default(), |mut all, it| {
            all.from.extend(it.from.iter().cloned());
            Self { stays: all.stays.and(&it.stays), is_total: all.is_total || it.is_total, ..all }
        })
    }

    /// It stays only while nothing at all changes in these `tables`.
    fn unless_changed(mut self, tables: &BTreeSet<String>) -> Self {
        self.stays.premises.retain(|it| !tables.contains(&it.table));
        let stays = self.stays.and(&Claim::given(tables, Stays::Everything));
        Self { stays, is_block: false, ..self }
    }

    fn drift(&self) -> Drift {
        match self.stays.premises.iter().any(|it| it.stays == Stays::Everything) {
            true if self.is_total => Drift::Moves,
            true => Drift::Unknown,
            false if self.stays.looks_back => Drift::Falls,
            false => Drift::Fixed,
        }
    }
}

impl Scope<'_> {
    fn value(&self, expr: &Expr) -> Value {
        match expr {
            Expr::Alias(it) => self.value(&it.expr),
            Expr::Cast(it) if it.field.data_type().is_integer() => self.value(&it.expr),
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
                let mut found = self.0.iter().filter_map(|(input, schema)| {
                    Some(input.columns[schema.maybe_index_of_column(column)?].clone())
                });
                found.next().unwrap_or_else(|| {
                    let tables = self.0.iter().flat_map(|it| &it.0.tables).cloned().collect();
                    let any = Value::default().unless_changed(&tables);
                    Value { from: tables, ..any }
                })
            }
            _ => {
                let mut parts = Vec::new();
                if let Some(it) = subquery(expr) {
                    let from = tables(&it.subquery);
                    let own = Value { from: from.clone(), is_total: true, ..Value::default() };
                    parts.push(own.unless_changed(&from));
                    parts.extend(it.outer_ref_columns.iter().map(|it| self.value(it)));
                }
                let _cannot_fail = expr.apply_children(|it| {
                    parts.push(self.value(it));
                    Ok(TreeNodeRecursion::Continue)
                });
                Value::all(&parts)
            }
        }
    }

    /// Of an aggregate over these `groups`, or of a window.
    fn total(&self, expr: &Expr, groups: &[Expr]) -> Value {
        let is_by_block = |order: &[SortExpr], groups: &[Expr]| {
            let first = order.iter().find(|it| !groups.contains(&it.expr));
            first.is_some_and(|it| it.asc && self.value(&it.expr).is_block)
        };
        let expr = expr.clone().unalias();
        let looks_back = match &expr {
            Expr::AggregateFunction(it) => match it.func.name() {
                "first_value" => is_by_block(&it.params.order_by, groups),
                "min" => self.value(&it.params.args[0]).is_block,
                _ => false,
            },
            Expr::WindowFunction(it) => {
                let stops_at_its_row = match it.fun.name() {
                    "row_number" | "rank" | "dense_rank" => true,
                    "lag" => it.params.args.len() == 1,
                    _ => {
                        matches!(it.fun, WindowFunctionDefinition::AggregateUDF(_))
                            && !matches!(
                                it.params.window_frame.end_bound,
                                WindowFrameBound::Following(_)
                            )
                    }
                };
                stops_at_its_row && is_by_block(&it.params.order_by, &it.params.partition_by)
            }
            _ => false,
        };
        let (input, read) = (self.0[0].0, self.value(&expr));
        if !looks_back {
            return Value { is_total: true, ..read.unless_changed(&input.tables) };
        }
        let stays = read.stays.clone().and(&input.rows.stays).and(&input.appends);
        Value { stays: Claim { looks_back, ..stays }, is_total: true, ..read }
    }
}

/// The name and block column of a stored table. Generated rows have neither.
fn stored(node: &LogicalPlan, scan: &TableScan) -> Option<(String, String)> {
    match (WholeTable::of(node), SourceTable::of(scan)) {
        (Some(it), _) => {
            Some((it.version.pin.name.to_string(), it.version.pin.block_column.clone()))
        }
        (None, Some(SourceTable { name, block_column, .. })) => Some((
            name.map_or_else(|| scan.table_name.to_string(), |it| it.to_string()),
            block_column,
        )),
        (None, None) => None,
    }
}

fn tables(plan: &LogicalPlan) -> BTreeSet<String> {
    let mut all = BTreeSet::new();
    any_node(plan, |node| {
        if let LogicalPlan::TableScan(scan) = node {
            all.extend(stored(node, scan).map(|it| it.0));
        }
        false
    });
    all
}

fn scanned(node: &LogicalPlan, scan: &TableScan) -> Drifts {
    let (table, block_column) = stored(node, scan).unzip();
    let tables = BTreeSet::from_iter(table);
    let columns = scan.projected_schema.fields().iter().map(|field| Value {
        stays: Claim::given(&tables, Stays::Column(field.name().clone())),
        from: tables.clone(),
        is_block: block_column.as_ref() == Some(field.name()),
        is_total: false,
    });
    Drifts {
        rows: Value { stays: Claim::given(&tables, Stays::Rows), ..Value::default() },
        columns: columns.collect(),
        appends: Claim::given(&tables, Stays::Blocks),
        has_blocks: block_column.is_some_and(|it| it != NO_BLOCK_COLUMN),
        tables,
    }
}
