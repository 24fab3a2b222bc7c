//! Decides which column each name means, before DataFusion sees the query.
//!
//! DataFusion finds a name by its text, among inputs and outputs at once, and looks further out if
//! it finds two. The binder knows the columns of every table around a name. It writes the query
//! again so that no choice is left: `USING` becomes `ON`, a name that could be mistaken gets its
//! table, and what a sort key reads of the inputs is planned beside the outputs.

mod expressions;
mod joins;
mod outer_sorts;
mod row_names;
mod scope;
mod select;
mod sort_plans;
mod sorts;
mod structs;

use std::cell::Cell;
use std::collections::{BTreeSet, HashMap};

use arrow::datatypes::SchemaRef;
use datafusion::common::TableReference;
use datafusion::error::Result;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{
    PipeOperator, Query, SetExpr, SetQuantifier, Statement, TableAlias, With,
};

use self::scope::{Names, Relation, Scope};
use self::select::Output;
pub use self::sort_plans::simplify_sorts;
use crate::syntax::{Types, normal};

/// Of the tables that a query reads, by the names that it gives them.
pub type Schemas = HashMap<TableReference, SchemaRef>;

/// Plans a query that is bound.
type Planner<'a> = &'a dyn Fn(Statement) -> Result<LogicalPlan>;

pub fn bind(query: &Statement, tables: &Schemas, types: Types, plan: Planner) -> Result<Statement> {
    let Statement::Query(query) = query else { unreachable!("only queries are parsed") };
    let has_clash = Cell::new(false);
    let bound = bind_by(query, tables, types, plan, Dotted::Field(&has_clash));
    let is_valid = |query: &Statement| {
        let analyse =
            |it| types.0.analyzer().execute_and_check(it, types.0.config_options(), |_, _| ());
        plan(query.clone()).and_then(analyse).is_ok()
    };
    if has_clash.get() && !bound.as_ref().is_ok_and(is_valid) {
        return bind_by(query, tables, types, plan, Dotted::OuterColumn);
    }
    bound
}

/// What `s.x` means where `s` is both a column and a table further out. Only types can tell whether
/// that column has such a field.
#[derive(Clone, Copy)]
enum Dotted<'a> {
    /// It is set once such a name has been met.
    Field(&'a Cell<bool>),
    OuterColumn,
}

fn bind_by(
    query: &Query,
    tables: &Schemas,
    types: Types,
    plan: Planner,
    dotted: Dotted,
) -> Result<Statement> {
    let mut aliased = BTreeSet::new();
    // That a table needs an alias shows only after it has been passed.
    loop {
        let (mut bound, known) = (Box::new(query.clone()), aliased.len());
        let (ctes, withs, scopes) = Default::default();
        let mut binder =
            Binder { tables, types, plan, dotted, ctes, withs, scopes, relations: 0, aliased };
        // A part that was planned on the way may have failed for want of that alias.
        let outcome = binder.query(&mut bound, None);
        if binder.aliased.len() == known {
            return outcome.map(|_| Statement::Query(bound));
        }
        aliased = binder.aliased;
    }
}

struct Binder<'a> {
    tables: &'a Schemas,
    types: Types<'a>,
    plan: Planner<'a>,
    dotted: Dotted<'a>,
    /// The nearest comes last, in all three.
    ctes: Vec<(String, Names)>,
    /// With the queries that have been bound so far.
    withs: Vec<With>,
    scopes: Vec<Scope>,
    /// How many have been met.
    relations: usize,
    /// The IDs of those that have no name, and need one. Others get none, since it would show in
    /// the names of outputs.
    aliased: BTreeSet<usize>,
}

impl Binder<'_> {
    /// `itself` is the name by which a recursive query reads its own rows.
    fn query(&mut self, query: &mut Query, itself: Option<&TableAlias>) -> Result<Vec<Output>> {
        strip_brackets(query);
        let known = (self.ctes.len(), self.withs.len());
        if let Some(with) = &mut query.with {
            let (with_token, recursive) = (with.with_token.clone(), with.recursive);
            self.withs.push(With { with_token, recursive, cte_tables: Vec::new() });
            for cte in &mut with.cte_tables {
                let outputs = self.query(&mut cte.query, with.recursive.then_some(&cte.alias))?;
                self.define(&cte.alias, &outputs);
                self.withs[known.1].cte_tables.push(cte.clone());
            }
        }
        self.bind(&mut query.limit_clause)?;
        let (mut outputs, hidden) = match &mut *query.body {
            SetExpr::Select(select) => self.select(select, sorts::keys(&mut query.order_by))?,
            body => {
                let keys = sorts::keys(&mut query.order_by);
                (self.sorted_body(body, keys, itself)?, Vec::new())
            }
        };
        for pipe in &mut query.pipe_operators {
            outputs = self.pipe(pipe, outputs)?;
        }
        sorts::write_as_pipes(query, hidden);
        self.ctes.truncate(known.0);
        self.withs.truncate(known.1);
        Ok(outputs)
    }

    fn define(&mut self, cte: &TableAlias, outputs: &[Output]) {
        self.ctes.push((normal(&cte.name), scope::renamed(select::names(outputs), cte)));
    }

    fn body(&mut self, body: &mut SetExpr, itself: Option<&TableAlias>) -> Result<Vec<Output>> {
        use SetQuantifier::{AllByName, ByName, DistinctByName};
        match body {
            SetExpr::Select(select) => Ok(self.select(select, &mut [])?.0),
            SetExpr::Query(query) => self.query(query, itself),
            SetExpr::SetOperation { left, set_quantifier, right, .. } => {
                let mut outputs = self.body(left, None)?;
                if let Some(itself) = itself {
                    self.define(itself, &outputs);
                }
                for more in self.body(right, None)? {
                    if matches!(set_quantifier, ByName | AllByName | DistinctByName)
                        && outputs.iter().all(|it| it.name != more.name)
                    {
                        outputs.push(more);
                    }
                }
                Ok(outputs)
            }
            SetExpr::Values(values) => {
                self.bind(values)?;
                let width = values.rows.first().map_or(0, |row| row.len());
                Ok((1..=width).map(|at| Output::named(Some(format!("column{at}")))).collect())
            }
            _ => unreachable!("no other is allowed"),
        }
    }

    fn pipe(&mut self, pipe: &mut PipeOperator, inputs: Vec<Output>) -> Result<Vec<Output>> {
        let scope = self.scope_of(&inputs);
        self.within(scope, |binder| match pipe {
            PipeOperator::Select { exprs } => binder.outputs(exprs),
            PipeOperator::Extend { exprs } => Ok([inputs, binder.outputs(exprs)?].concat()),
            other => binder.bind(other).map(|()| inputs),
        })
    }

    fn scope_of(&mut self, outputs: &[Output]) -> Scope {
        vec![Relation::new(self.next_id(), Vec::new(), select::names(outputs))]
    }

    fn next_id(&mut self) -> usize {
        self.relations += 1;
        self.relations
    }

    fn within<T>(&mut self, scope: Scope, bind: impl FnOnce(&mut Self) -> T) -> T {
        self.scopes.push(scope);
        let result = bind(self);
        self.scopes.pop();
        result
    }
}

/// An `ORDER BY` sees the inputs of a `SELECT` through brackets that finish nothing.
fn strip_brackets(query: &mut Query) {
    while query.order_by.is_some()
        && let SetExpr::Query(inner) = &mut *query.body
        && let Query { with, body, order_by: None, limit_clause: None, pipe_operators, .. } =
            &mut **inner
        && pipe_operators.is_empty()
        && (with.is_none() || query.with.is_none())
    {
        query.with = query.with.take().or(with.take());
        query.body = body.clone();
    }
}
