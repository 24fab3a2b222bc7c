//! Makes one column of each key of `USING` or `NATURAL`: the left side's, in its place.
//!
//! DataFusion keeps both, and for `*` hides the one whose table's name sorts last. So the order of
//! columns would depend on aliases, and the bare name would be unclear in `WHERE` or after two joins.
//! The right side's is dropped instead, unless the query names it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::ControlFlow::{self, Continue};
use std::sync::Arc;

use datafusion::common::Column;
use datafusion::common::tree_node::TreeNode;
use datafusion::error::Result;
use datafusion::logical_expr::planner::{
    PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, Ident, Join, JoinConstraint, JoinOperator, Query, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, Statement, TableAlias, TableAliasColumnDef,
    TableFactor, TableWithJoins, Visitor, VisitorMut,
};
use itertools::Itertools;

use super::bare_keys::{Keys, may_be_key};
use super::qualifiers::normal;
use super::refuse;
use crate::visit::{change, read};

/// The alias of the brackets around such a join. Its columns are the query's [`Mentions`].
const MARK: &str = "USING join";

/// Puts each such join in brackets, for [`OneKey`] to plan. Gives whether a bare key might
/// have been taken for an output.
pub fn mark_joins(query: &mut Statement) -> bool {
    let mut joins = Joins::default();
    let Continue(()) = change(query, &mut joins);
    joins.was_unclear
}

#[derive(Default)]
struct Joins {
    /// For each query around the visit, what its `ORDER BY` mentions, and the keys of its `SELECT`.
    sorts: Vec<(Mentions, Vec<Keys>)>,
    was_unclear: bool,
}

impl VisitorMut for Joins {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        let mut mentions = Mentions::default();
        read(&query.order_by, &mut mentions)?;
        self.sorts.push((mentions, Vec::new()));
        Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        let (_, joins) = self.sorts.pop().expect("it was pushed before");
        if let (SetExpr::Select(select), Some(order)) = (&*query.body, &mut query.order_by) {
            for keys in joins {
                self.was_unclear |= keys.mark_sort(select, order)?;
            }
        }
        Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        let (sorted, joins) = self.sorts.last_mut().expect("a SELECT is in a query");
        let mut mentions = sorted.clone();
        read(&*select, &mut mentions)?;
        if select.projection.iter().any(|it| matches!(it, SelectItem::Wildcard(_))) {
            mentions.paths.insert("*".into());
        }
        *joins = Keys::of(select, &mentions);
        for keys in joins {
            self.was_unclear |= keys.mark(select)?;
        }
        select.from.iter_mut().for_each(|tables| bracket(tables, &mentions));
        Continue(())
    }
}

#[derive(Clone, Default)]
pub struct Mentions {
    /// Such as `t.k` and `t.*`. They may be of another `t`, which only keeps a column.
    paths: BTreeSet<String>,
    pub bare: BTreeSet<String>,
}

impl Mentions {
    pub fn has(&self, table: &str, column: &str) -> bool {
        [column, "*"].iter().any(|name| self.paths.contains(&format!("{table}.{name}")))
    }
}

impl Visitor for Mentions {
    type Break = Infallible;

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Infallible> {
        use SelectItemQualifiedWildcardKind::ObjectName;
        for item in &select.projection {
            if let SelectItem::QualifiedWildcard(ObjectName(name), _) = item {
                let table = name.0.last().and_then(|it| it.as_ident());
                self.paths.extend(table.map(|table| format!("{}.*", normal(table))));
            }
        }
        Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<Infallible> {
        if let ast::Expr::Identifier(name) = expr {
            self.bare.insert(normal(name));
        }
        let pairs = path(expr).into_iter().map(normal).tuple_windows();
        self.paths.extend(pairs.map(|(table, column)| format!("{table}.{column}")));
        Continue(())
    }
}

fn path(expr: &ast::Expr) -> Vec<&Ident> {
    match expr {
        ast::Expr::Identifier(name) => vec![name],
        ast::Expr::CompoundIdentifier(names) => names.iter().collect(),
        ast::Expr::CompoundFieldAccess { root, access_chain } => {
            let fields = access_chain.iter().filter_map(|access| match access {
                AccessExpr::Dot(field) => Some(field),
                AccessExpr::Subscript(_) => None,
            });
            [&**root].into_iter().chain(fields).flat_map(path).collect()
        }
        _ => Vec::new(),
    }
}

fn bracket(tables: &mut TableWithJoins, mentions: &Mentions) {
    let joined = tables.joins.iter_mut().map(|join| &mut join.relation);
    for relation in joined.chain([&mut tables.relation]) {
        if let TableFactor::NestedJoin { table_with_joins, .. } = relation {
            bracket(table_with_joins, mentions);
        }
    }
    for join in std::mem::take(&mut tables.joins) {
        let is_merging = merging(&join).is_some();
        tables.joins.push(join);
        if is_merging {
            let columns = mentions.paths.iter().map(TableAliasColumnDef::from_name).collect();
            let alias = TableAlias { explicit: true, name: MARK.into(), columns, at: None };
            let table_with_joins = Box::new(tables.clone());
            let relation = TableFactor::NestedJoin { table_with_joins, alias: Some(alias) };
            *tables = TableWithJoins { relation, joins: Vec::new() };
        }
    }
}

/// The constraint, if it is `USING` or `NATURAL` and the left side has a key in every row.
pub fn merging(join: &Join) -> Option<&JoinConstraint> {
    use JoinOperator::{AsOf, Inner, Left, LeftOuter};
    match &join.join_operator {
        JoinOperator::Join(on) | Inner(on) | Left(on) | LeftOuter(on) => Some(on),
        AsOf { constraint, .. } => Some(constraint),
        _ => None,
    }
    .filter(|on| matches!(on, JoinConstraint::Using(_) | JoinConstraint::Natural))
}

#[derive(Debug)]
pub struct OneKey;

impl RelationPlanner for OneKey {
    fn plan_relation(
        &self,
        relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        match relation {
            TableFactor::NestedJoin { table_with_joins, alias: Some(alias) }
                if alias.name == MARK.into() =>
            {
                let on = table_with_joins.joins.last().and_then(merging).cloned();
                let join =
                    context.plan(TableFactor::NestedJoin { table_with_joins, alias: None })?;
                let paths = alias.columns.into_iter().map(|it| it.name.value).collect();
                let mentions = Mentions { paths, ..Mentions::default() };
                let plan =
                    without_right_keys(join, &on.expect("only these are marked"), &mentions)?;
                Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, None))))
            }
            other => Ok(RelationPlanning::Original(Box::new(other))),
        }
    }
}

fn without_right_keys(
    mut plan: LogicalPlan,
    on: &JoinConstraint,
    mentions: &Mentions,
) -> Result<LogicalPlan> {
    // Keys that cannot be hashed are compared in a filter above the join.
    let join = if let LogicalPlan::Filter(filter) = &plan { &filter.input } else { &plan };
    let [left, right] = join.inputs()[..] else { return Ok(plan) };
    let is_key = |column: &Column| may_be_key(on, &column.name);
    let is_lateral = right.exists(|it| Ok(it.contains_outer_reference()))?;
    let mut columns = plan.schema().columns();
    for key in right.schema().columns().into_iter().filter(is_key) {
        let Some(kept) = left.schema().columns_with_unqualified_name(&key.name).into_iter().next()
        else {
            continue;
        };
        let table = key.relation.as_ref().map_or("", |table| table.table());
        if !mentions.has(table, &key.name) {
            columns.retain(|column| *column != key);
        } else if mentions.paths.contains("*") && (key < kept || is_lateral) {
            return refuse(
                format!("`*` over USING or NATURAL in a query that also reads `{key}`"),
                "name the columns, as in `SELECT logs.*, blocks.timestamp`",
            );
        }
    }
    // DataFusion drops the keys of a lateral join, and keeps only its other conditions.
    let join = match &mut plan {
        LogicalPlan::Filter(filter) => Arc::make_mut(&mut filter.input),
        other => other,
    };
    if is_lateral && let LogicalPlan::Join(join) = join {
        let keys = join.on.drain(..).map(|(left, right)| left.eq(right));
        join.filter = conjunction(keys.chain(join.filter.take()));
    }
    // DataFusion would hide these columns' namesakes from every `*` further out.
    if let LogicalPlan::Join(join) = &mut plan
        && join.on.iter().all(|(_, key)| key.try_as_col().is_some_and(|it| !columns.contains(it)))
    {
        join.join_constraint = datafusion::common::JoinConstraint::On;
    }
    LogicalPlanBuilder::from(plan).project(columns.into_iter().map(Expr::Column))?.build()
}
