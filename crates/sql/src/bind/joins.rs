//! Finds the tables of a `FROM`, and writes each `USING` and `NATURAL` as an `ON`.
//!
//! Such a key is the left side's column, in its place. DataFusion would keep whichever belongs to the
//! table whose name sorts first, and would not compare the keys of a lateral join.

use datafusion::error::Result;
use datafusion::sql::planner::object_name_to_table_reference;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Join, JoinConstraint, JoinOperator, ObjectName, TableAlias, TableFactor,
    TableWithJoins,
};
use itertools::Itertools;

use super::expressions::has_part;
use super::scope::{Names, Relation, Scope, made_up_name, owner, owners, qualifier, renamed};
use super::{Binder, select};
use crate::errors::refuse;
use crate::syntax::{normal, parts, path, quoted};

impl Binder<'_> {
    pub(super) fn tables(&mut self, from: &mut Vec<TableWithJoins>) -> Result<Scope> {
        let mut scope = Vec::new();
        for mut tables in std::mem::take(from) {
            let own = self.joins(&mut tables, &scope)?;
            if self.reads_across_comma(&tables, &own, &scope) {
                tables = cross_joined(std::mem::take(from), tables);
            }
            from.push(tables);
            scope.extend(own);
        }
        // DataFusion lets a table without a namespace match any.
        let names = || self.scopes.iter().flatten().chain(&scope).map(|it| &it.name[..]);
        if let Some([_, table]) = names().find(|it| it.len() == 2 && names().contains(&&it[1..])) {
            return refuse(
                format!("two tables called `{table}`, of which only one has a namespace"),
                "give each an alias of its own",
            );
        }
        Ok(scope)
    }

    /// Whether an `ON` among these `tables` names one `before` them, as in `a, b JOIN c ON a.k = c.k`,
    /// or an as-of join follows a lateral table, and the comma may as well bind first.
    fn reads_across_comma(&self, tables: &TableWithJoins, own: &Scope, before: &Scope) -> bool {
        use JoinOperator::*;
        let is_across = |expr: &Expr| {
            let names = path(expr).iter().map(normal).collect_vec();
            let has =
                |it: &Scope| qualifier(it, &names).is_some() || !owners(it, &names[0]).is_empty();
            !names.is_empty() && has(before) && !self.scopes.iter().chain([own]).any(has)
        };
        let is_lateral = matches!(
            tables.relation,
            TableFactor::UNNEST { .. } | TableFactor::Derived { lateral: true, .. }
        );
        let mut joins = tables.joins.iter().map(|it| &it.join_operator);
        joins.clone().all(|it| {
            matches!(it, Join(_) | Inner(_) | CrossJoin(_) | Left(_) | LeftOuter(_) | AsOf { .. })
        }) && !before.is_empty()
            && joins.any(|it| {
                has_part(it, |_| false, is_across) || matches!(it, AsOf { .. }) && is_lateral
            })
    }

    /// A lateral table also sees those `before`.
    fn joins(&mut self, tables: &mut TableWithJoins, before: &[Relation]) -> Result<Scope> {
        use JoinOperator::*;
        let mut left = self.table(&mut tables.relation, before)?;
        for join in &mut tables.joins {
            let mut right = self.table(&mut join.relation, &[before, &left].concat())?;
            let join = &mut join.join_operator;
            self.within([&left[..], &right].concat(), |binder| binder.bind(join))?;
            let is_inner = matches!(join, Join(_) | Inner(_));
            match join {
                Join(on) | Inner(on) | Left(on) | LeftOuter(on) | AsOf { constraint: on, .. } => {
                    for key in self.write_as_on(on, &left, &right)? {
                        let kept = is_inner.then_some(owner(&left, &key)?.id);
                        let merged = owner(&right, &key)?.id;
                        for table in &mut right {
                            if table.id == merged || table.merged.get(&key) == Some(&Some(merged)) {
                                table.merged.insert(key.clone(), kept);
                            }
                        }
                    }
                }
                Semi(on) | LeftSemi(on) | Anti(on) | LeftAnti(on) => {
                    self.write_as_on(on, &left, &right)?;
                    right.clear();
                }
                RightSemi(on) | RightAnti(on) => {
                    self.write_as_on(on, &left, &right)?;
                    left.clear();
                }
                _ => {}
            }
            left.append(&mut right);
        }
        Ok(left)
    }

    /// Gives the keys.
    fn write_as_on(
        &mut self,
        on: &mut JoinConstraint,
        left: &Scope,
        right: &Scope,
    ) -> Result<Vec<String>> {
        let keys = match on {
            JoinConstraint::Using(keys) => {
                keys.iter().map(|it| parts(it).join(".")).unique().collect_vec()
            }
            JoinConstraint::Natural => {
                if [left, right].iter().all(|side| side.iter().any(|it| it.columns.contains(&None)))
                {
                    return refuse(
                        "NATURAL JOIN of two tables that both have a column without a name of its own",
                        "name those columns with AS, or join with USING",
                    );
                }
                let names = right.iter().flat_map(Relation::shown).unique();
                names.filter(|it| !owners(left, it).is_empty()).cloned().collect()
            }
            JoinConstraint::On(_) | JoinConstraint::None => Vec::new(),
        };
        let binary =
            |left, op, right| Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) };
        let mut tests = Vec::new();
        for key in &keys {
            let [left, right] =
                [owner(left, key)?, owner(right, key)?].map(|it| self.qualified(it, quoted(key)));
            tests.push(binary(left, BinaryOperator::Eq, right));
        }
        if let Some(all) = tests.into_iter().tree_reduce(|a, b| binary(a, BinaryOperator::And, b)) {
            *on = JoinConstraint::On(all);
        }
        Ok(keys)
    }

    fn table(&mut self, table: &mut TableFactor, before: &[Relation]) -> Result<Scope> {
        let (name, columns, alias) = match table {
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let scope = self.joins(table_with_joins, before)?;
                let Some(given) = alias.clone() else { return Ok(scope) };
                let columns = renamed(select::names(&select::all_columns(&scope)), &given);
                let relation = Relation::new(self.next_id(), vec![normal(&given.name)], columns);
                if scope.iter().any(|it| !it.merged.is_empty()) {
                    let alias = alias.take();
                    let subquery = crate::syntax::select_from(
                        self.stars(&scope, &Default::default())?,
                        table.clone(),
                    );
                    *table = TableFactor::Derived { lateral: false, subquery, alias, sample: None };
                }
                return Ok(vec![relation]);
            }
            TableFactor::Table { name, args: None, alias, .. } => {
                (parts(name), self.stored(name)?, alias)
            }
            TableFactor::Table { args: Some(call), alias, .. } => {
                self.bind(&mut call.args)?;
                (Vec::new(), vec![Some(SERIES.into())], alias)
            }
            TableFactor::Function { args, alias, .. } => {
                self.within(before.to_vec(), |binder| binder.bind(args))?;
                (Vec::new(), vec![Some(SERIES.into())], alias)
            }
            TableFactor::UNNEST { array_exprs, alias, .. } => {
                self.within(before.to_vec(), |binder| binder.bind(array_exprs))?;
                (Vec::new(), vec![None; array_exprs.len()], alias)
            }
            TableFactor::Derived { lateral, subquery, alias, .. } => {
                let seen = if *lateral { before.to_vec() } else { Vec::new() };
                let outputs = self.within(seen, |binder| binder.query(subquery, None))?;
                (Vec::new(), select::names(&outputs), alias)
            }
            _ => unreachable!("no other is allowed"),
        };
        let id = self.next_id();
        if self.aliased.contains(&id) {
            *alias = Some(TableAlias {
                explicit: true,
                name: made_up_name(id),
                columns: Vec::new(),
                at: None,
            });
        }
        Ok(vec![match alias {
            Some(alias) => Relation::new(id, vec![normal(&alias.name)], renamed(columns, alias)),
            None => Relation::new(id, name, columns),
        }])
    }

    fn stored(&self, name: &ObjectName) -> Result<Names> {
        let name = object_name_to_table_reference(name.clone(), true)?;
        if let Some((_, columns)) = self.ctes.iter().rfind(|(cte, _)| *cte == name.to_string()) {
            return Ok(columns.clone());
        }
        let fields = self.tables.get(&name).into_iter().flat_map(|it| it.fields());
        Ok(fields.map(|it| Some(it.name().clone())).collect())
    }
}

fn cross_joined(before: Vec<TableWithJoins>, last: TableWithJoins) -> TableWithJoins {
    let bracketed = |it: TableWithJoins| match it.joins.is_empty() {
        true => it.relation,
        false => TableFactor::NestedJoin { table_with_joins: Box::new(it), alias: None },
    };
    let mut tables = before.into_iter().map(bracketed).chain([last.relation]);
    let relation = tables.next().expect("it has the last");
    let join_operator = JoinOperator::CrossJoin(JoinConstraint::None);
    let cross = |relation| Join { relation, global: false, join_operator: join_operator.clone() };
    TableWithJoins { relation, joins: tables.map(cross).chain(last.joins).collect() }
}

/// The column of every table function.
const SERIES: &str = "value";
