//! Follows decoded values through a plan, so that a 256-bit word acts as the number that it is.
//!
//! Every word stays plain binary, and only the expressions whose result depends on its type change.
//! Where a type cannot be told, such an expression is refused. No node's names or types change.

mod comparison;
mod cuts;
mod doubles;
mod exact;
mod expression;
mod hex_text;
mod implicit;
mod kind;
mod operand;
mod order_guard;
mod scope;
mod stored;
mod text;
mod ties;

use std::collections::HashMap;
use std::mem::take;
use std::ops::RangeFrom;
use std::sync::Arc;

use arrow::datatypes::FieldRef;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, TableReference};
use datafusion::error::Result;
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{
    Distinct, Expr, JoinConstraint, LogicalPlan, MaterializedCteId, MaterializedCtePlan,
    Projection, Union, Values,
};
use rebundle_model::TableName;
use rebundle_model::schema::Columns;

use self::comparison::{Test, compare};
use self::cuts::Cuts;
pub use self::exact::{Digits, Exact, Words};
use self::kind::Kind;
use self::operand::{Operand, shown};
pub use self::order_guard::ORDER_GUARD;
use self::scope::{Relation, Scope, constant_bytes, constant_text, find};
pub use self::stored::OutputKinds;
use crate::bytes::{is_bytes, is_text};
use crate::refusal;
use crate::types::ADDRESS;

/// The true names and the columns of the tables that a query reads, by the names that it gives them.
pub type TableColumns<'a> = HashMap<&'a TableReference, (&'a TableName, &'a Columns)>;

/// Takes a plan that has not been analysed.
pub fn resolve(
    plan: LogicalPlan,
    tables: TableColumns,
    exact: Option<Exact>,
) -> Result<(LogicalPlan, OutputKinds)> {
    let (materialized, recursive, cast_cuts) = Default::default();
    let mut resolver = Resolver { tables, materialized, recursive, ties: 0.., cast_cuts, exact };
    let (plan, kinds) = resolver.plan(plan, &[])?;
    let plan = resolver.cast_cuts.check(plan)?;
    let names = plan.schema().fields().iter().map(|field| field.name().clone());
    let output = OutputKinds::new(Kind::Struct(names.zip(kinds).collect()));
    Ok((plan, output))
}

struct Resolver<'a> {
    tables: TableColumns<'a>,
    materialized: HashMap<MaterializedCteId, Vec<Kind>>,
    /// The recursive queries that are being resolved, and the kinds of their first terms.
    recursive: Vec<(String, Vec<Kind>)>,
    ties: RangeFrom<usize>,
    /// Those whose digits a later node casts.
    cast_cuts: Cuts,
    exact: Option<Exact>,
}

impl Resolver<'_> {
    /// `outer` has the columns of the queries around it.
    fn plan(&mut self, plan: LogicalPlan, outer: &[Relation]) -> Result<(LogicalPlan, Vec<Kind>)> {
        let (plan, inputs) = self.inputs(plan, outer)?;
        let schema = merge_schema(&plan.inputs());
        let (subqueries, cast_cuts) = Default::default();
        let mut scope =
            Scope { schema, inputs: &inputs, outer, subqueries, cast_cuts, exact: self.exact };
        let names = NamePreserver::new(&plan);
        let mut plan = plan.map_expressions(|expr| self.named(expr, &names, &mut scope))?.data;
        resolve_keys(&mut plan, &scope)?;
        let mut kinds = self.kinds(&mut plan, &scope)?;
        self.cast_cuts = take(&mut self.cast_cuts).and(scope.cast_cuts.take());
        if kinds.contains(&Kind::SortKey) {
            plan = Arc::unwrap_or_clone(project(Arc::new(plan), &kinds, |mut column| {
                if column.kind == Kind::SortKey {
                    column.wrap(expression::from_sort_key);
                }
                Ok(())
            })?);
            let keys = kinds.iter_mut().filter(|kind| **kind == Kind::SortKey);
            keys.for_each(|kind| *kind = Kind::Number { signed: true });
        }
        Ok((ties::by_columns(plan, &mut self.ties)?, kinds))
    }

    fn inputs(
        &mut self,
        plan: LogicalPlan,
        outer: &[Relation],
    ) -> Result<(LogicalPlan, Vec<Relation>)> {
        let (mut inputs, depth) = (Vec::<Relation>::new(), self.recursive.len());
        let is_join = matches!(plan, LogicalPlan::Join(_));
        let (mut cte, mut recursive) = match &plan {
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(cte)) => (Some(cte.id), None),
            LogicalPlan::RecursiveQuery(query) => (None, Some(query.name.clone())),
            _ => (None, None),
        };
        let plan = plan.map_children(|input| {
            // The right side of a lateral join sees the left.
            let lateral = if is_join { &inputs[..] } else { &[] };
            let (input, kinds) = self.plan(input, &[outer, lateral].concat())?;
            self.materialized.extend(cte.take().map(|id| (id, kinds.clone())));
            self.recursive.extend(recursive.take().map(|name| (name, kinds.clone())));
            inputs.push(Relation { schema: Arc::clone(input.schema()), kinds });
            Ok(Transformed::yes(input))
        })?;
        self.recursive.truncate(depth);
        Ok((plan.data, inputs))
    }

    fn named(
        &mut self,
        expr: Expr,
        names: &NamePreserver,
        scope: &mut Scope,
    ) -> Result<Transformed<Expr>> {
        if let Expr::GroupingSet(_) = expr {
            return expr.map_children(|key| self.named(key, names, scope));
        }
        let name = names.save(&expr);
        let resolved = expr.transform_up(|mut expr| {
            if let Expr::ScalarSubquery(rows)
            | Expr::Exists(Exists { subquery: rows, .. })
            | Expr::InSubquery(InSubquery { subquery: rows, .. })
            | Expr::SetComparison(SetComparison { subquery: rows, .. }) = &mut expr
            {
                let outer = [scope.outer, scope.inputs].concat();
                let (plan, kinds) = self.plan(LogicalPlan::clone(&rows.subquery), &outer)?;
                rows.subquery = Arc::new(plan);
                scope.subqueries.push((rows.clone(), kinds));
            }
            expression::resolve(&mut expr, scope)?;
            Ok(Transformed::yes(expr))
        })?;
        let check =
            |it: &Expr| expression::check_bound(it, scope).map(|()| TreeNodeRecursion::Continue);
        resolved.data.apply(check)?;
        Ok(resolved.update_data(|expr| name.restore(expr)))
    }

    /// The kinds of the columns that `plan` gives.
    fn kinds(&self, plan: &mut LogicalPlan, scope: &Scope) -> Result<Vec<Kind>> {
        let of = |exprs: &[Expr]| exprs.iter().map(|it| scope.kind(it)).collect::<Vec<_>>();
        let schema = Arc::clone(plan.schema());
        let given = || scope.inputs.iter().flat_map(|input| input.kinds.iter().cloned());
        let mut kinds = match plan {
            LogicalPlan::Projection(projection) => of(&projection.expr),
            LogicalPlan::Distinct(Distinct::On(on)) => of(&on.select_expr),
            LogicalPlan::Window(window) => given().chain(of(&window.window_expr)).collect(),
            LogicalPlan::Aggregate(aggregate) => {
                let keys = grouping_set_to_exprlist(&aggregate.group_expr)?;
                let mut kinds: Vec<_> = keys.into_iter().map(|key| scope.kind(key)).collect();
                kinds.resize(schema.fields().len() - aggregate.aggr_expr.len(), Kind::Unknown);
                [kinds, of(&aggregate.aggr_expr)].concat()
            }
            LogicalPlan::Values(values) => constants(values, scope)?,
            LogicalPlan::Union(union) => unite(union, scope)?,
            LogicalPlan::RecursiveQuery(query) => {
                let kinds = recur(&query.name, scope.inputs)?;
                text::check_recursion(&query.recursive_term, &kinds, scope)?;
                kinds
            }
            LogicalPlan::TableScan(scan) => {
                match self.recursive.iter().rfind(|(name, _)| name == scan.table_name.table()) {
                    Some((_, kinds)) => kinds.iter().map(lasting).collect(),
                    None => {
                        let table = self.tables.get(&scan.table_name).copied();
                        let kind = |field: &FieldRef| stored::column_kind(field, table);
                        schema.fields().iter().map(kind).collect()
                    }
                }
            }
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) => {
                self.materialized.get(&scan.id).cloned().unwrap_or_default()
            }
            LogicalPlan::MaterializedCte(_) => scope.inputs[1].kinds.clone(),
            LogicalPlan::Unnest(unnest) => {
                let kind = |(field, from): (&FieldRef, &usize)| {
                    let input = &scope.inputs[0];
                    match field
                        .name()
                        .strip_prefix(&format!("{}.", input.schema.field(*from).name()))
                    {
                        Some(member) => input.kinds[*from].field(member),
                        None => input.kinds[*from].clone(),
                    }
                };
                schema.fields().iter().zip(&unnest.dependency_indices).map(kind).collect()
            }
            _ if given().count() == schema.fields().len() => given().collect(),
            LogicalPlan::Join(join) if join.schema == *join.left.schema() => {
                scope.inputs[0].kinds.clone()
            }
            _ => {
                let kind = |column: &Column| find(scope.inputs, column).unwrap_or(Kind::Unknown);
                schema.columns().iter().map(kind).collect()
            }
        };
        kinds.resize(schema.fields().len(), Kind::Unknown);
        Ok(kinds)
    }
}

/// For what a node sorts or joins by, which no expression compares.
fn resolve_keys(plan: &mut LogicalPlan, scope: &Scope) -> Result<()> {
    let pairs = match plan {
        LogicalPlan::Sort(sort) => return expression::sort(&mut sort.expr, scope),
        LogicalPlan::Distinct(Distinct::On(on)) => {
            // Those that are its keys sort only the groups, and must stay as the keys are.
            let Some(order) = &mut on.sort_expr else { return Ok(()) };
            let count = on.on_expr.len().min(order.len());
            // Repeated at the end, they change no order, and are guarded there.
            let unclear = order[..count].iter().filter(|key| scope.kind(&key.expr).may_hide_sign());
            order.extend(unclear.cloned().collect::<Vec<_>>());
            let (keys, rest) = order.split_at_mut(count);
            if let Some(key) = keys.iter().find(|key| scope.kind(&key.expr).has_sign()) {
                let cause =
                    format!("not supported: DISTINCT ON the signed word `{}`", shown(&key.expr));
                return refusal(
                    cause,
                    "write `QUALIFY row_number() OVER (PARTITION BY ... ORDER BY ...) = 1`",
                );
            }
            return expression::sort(rest, scope);
        }
        LogicalPlan::Join(join) => &mut join.on,
        LogicalPlan::AsOfJoin(join) => {
            let condition = &mut *join.match_condition;
            let sides = [&mut condition.left, &mut condition.right];
            compare(&mut sides.map(|it| Operand::new(it, scope)), Test::Order)?;
            for (left, right) in &mut join.on {
                let mut keys = [&mut *left, right].map(|it| Operand::new(it, scope));
                implicit::check_compared(&mut keys, scope)?;
                compare(&mut keys, Test::Equality)?;
                if left.try_as_col().and(right.try_as_col()).is_none() {
                    join.join_constraint = JoinConstraint::On;
                }
            }
            return Ok(());
        }
        _ => return Ok(()),
    };
    // These are the keys of `USING`, `INTERSECT` and `EXCEPT`.
    let mut is_respelt = false;
    for (left, right) in pairs {
        let mut keys = [left.clone(), right.clone()];
        let sides = [0, 1].map(|at| {
            let (inputs, outer) = (&scope.inputs[at..=at], scope.outer);
            Scope {
                schema: DFSchema::clone(&inputs[0].schema),
                inputs,
                outer,
                subqueries: Vec::new(),
                cast_cuts: Default::default(),
                exact: scope.exact,
            }
        });
        let mut operands: Vec<_> =
            keys.iter_mut().zip(&sides).map(|(key, side)| Operand::new(key, side)).collect();
        let is_text_pair = operands.iter().all(|it| is_text(&it.ty));
        let are_numbers = operands.iter().all(Operand::is_number);
        implicit::check_keys(&mut operands, scope)?;
        if is_text_pair || operands.iter().any(|it| is_bytes(&it.ty) || it.ty.is_nested()) {
            compare(&mut operands, Test::Equality)?;
        }
        if keys != [left.clone(), right.clone()] {
            if are_numbers {
                let cause = format!("the two sides of `{}` differ in type", shown(left));
                return refusal(cause, "join with ON, or apply `to_int256(x)` to both");
            }
            ([*left, *right], is_respelt) = (keys, true);
        }
    }
    // Those of `USING` must be columns.
    if is_respelt && let LogicalPlan::Join(join) = plan {
        join.join_constraint = JoinConstraint::On;
    }
    Ok(())
}

/// `plan`, with a projection above it if `change` changes any of its columns.
fn project(
    plan: Arc<LogicalPlan>,
    kinds: &[Kind],
    mut change: impl FnMut(Operand) -> Result<()>,
) -> Result<Arc<LogicalPlan>> {
    let (mut exprs, mut changed) = (Vec::new(), false);
    for ((table, field), kind) in plan.schema().iter().zip(kinds) {
        let mut expr = Expr::from((table, field));
        change(Operand {
            expr: &mut expr,
            kind: kind.clone(),
            ty: field.data_type().clone(),
            odd: false,
            computed: None,
            is_exact: false,
        })?;
        if !matches!(expr, Expr::Column(_)) {
            (expr, changed) = (expr.alias_qualified(table.cloned(), field.name()), true);
        }
        exprs.push(expr);
    }
    if !changed {
        return Ok(plan);
    }
    Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(exprs, plan)?)))
}

/// Where a column is a number in every input, gives it one type.
fn unite(union: &mut Union, scope: &Scope) -> Result<Vec<Kind>> {
    let (inputs, mut kinds) = (scope.inputs, Vec::new());
    for (at, field) in union.schema.fields().iter().enumerate() {
        let column = inputs.iter().map(|it| (&it.kinds[at], it.schema.field(at).data_type()));
        let signed = column.clone().filter(|it| is_bytes(it.1)).filter_map(|it| it.0.sign()).max();
        let is_number = |kind: &Kind| matches!(kind, Kind::Number { .. } | Kind::Null);
        kinds.push(match signed {
            Some(_) if field.data_type().is_numeric() => {
                let cause =
                    format!("`{}` is a 256-bit integer in only part of a UNION", field.name());
                return refusal(
                    cause,
                    "write `to_uint256(x)` or `to_int256(x)` in the other parts",
                );
            }
            Some(signed) if column.clone().all(|(kind, ty)| is_number(kind) || ty.is_numeric()) => {
                Kind::Number { signed }
            }
            _ => {
                let rounding = implicit::rounding_in_union(union, at, scope);
                Kind::any_of(column.map(|it| it.0.clone()).chain([rounding]))
            }
        });
    }
    for (input, relation) in union.inputs.iter_mut().zip(inputs) {
        let mut signs = kinds.iter().map(Kind::sign);
        *input = project(Arc::clone(input), &relation.kinds, |mut column| {
            match signs.next().flatten() {
                Some(signed) if !column.ty.is_nested() => column.convert(signed),
                _ => Ok(()),
            }
        })?;
    }
    Ok(kinds)
}

/// What a recursive term may take a column for, given the first term's kind.
fn lasting(first: &Kind) -> Kind {
    match first {
        Kind::Number { .. } | Kind::Mixed | Kind::Struct(_) | Kind::Untyped { .. } => first.clone(),
        Kind::BareHex | Kind::Piece(_) | Kind::Rounded => first.clone(),
        Kind::Padded { .. } => Kind::Padded { has_only_numbers: false },
        _ if first.is_hex() => Kind::Prefixed,
        _ => Kind::Unknown,
    }
}

fn recur(name: &str, terms: &[Relation]) -> Result<Vec<Kind>> {
    let kinds = terms[0].kinds.iter().zip(&terms[1].kinds).map(|(first, next)| {
        let both = Kind::any_of([first.clone(), next.clone()]);
        if both != *first && (first.sign().is_some() || both.has_sign()) {
            let cause = format!("a number has different types in the two parts of `{name}`");
            return refusal(cause, "write `to_int256(x)` or `to_uint256(x)` in both");
        }
        Ok(both)
    });
    kinds.collect()
}

/// Refuses a slip in a list of addresses.
fn constants(values: &Values, scope: &Scope) -> Result<Vec<Kind>> {
    let kinds = (0..values.schema.fields().len()).map(|at| {
        let column = values
            .values
            .iter()
            .map(|row| if let Expr::Alias(alias) = &row[at] { &*alias.expr } else { &row[at] });
        if scope.exact.is_some() {
            return Ok(Kind::any_of(column.map(|it| scope.kind(it))));
        }
        column.clone().filter_map(constant_text).try_for_each(hex_text::check_constant)?;
        let bytes = column.clone().filter_map(constant_bytes);
        if bytes.clone().any(|it| it.len() == ADDRESS)
            && let Some(slip) = bytes.clone().find(|it| it.len().abs_diff(ADDRESS) == 1)
        {
            let (len, slip) = (slip.len(), const_hex::encode_prefixed(slip));
            let cause = format!("`{slip}` is among addresses, but has {len} bytes");
            return refusal(cause, "copy the address again");
        }
        Ok(Kind::any_of(column.map(|it| scope.kind(it))))
    });
    kinds.collect()
}
