//! Takes a call apart, and hands it to its kind of function.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{
    self, DuplicateTreatment, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArguments, NullTreatment, OrderByExpr,
};
use itertools::Itertools;

use super::expressions::case;
use super::scope::{Column, Scope};
use super::{Analyzer, aggregates, names, windows};
use crate::expr::{Expr, Form, Layout, Node};
use crate::functions::{self, Lambdas, is_listed, unify};
use crate::parse::OMIT_QUOTES;
use crate::types::Type;
use crate::{Result, invalid, unsupported};

const SPECIAL: &str = "coalesce current_date current_timestamp grouping if now try";

/// Whether the dialect has a function of this name.
pub fn has_function(name: &str) -> bool {
    known().any(|it| it == name)
}

fn known() -> impl Iterator<Item = &'static str> {
    let lists = [SPECIAL, aggregates::NAMES, windows::NAMES];
    lists.into_iter().flat_map(str::split_whitespace).chain(functions::names())
}

pub struct Call<'a> {
    pub name: &'a str,
    pub arguments: Vec<&'a ast::Expr>,
    pub is_distinct: bool,
    pub order: &'a [OrderByExpr],
    pub filter: Option<&'a ast::Expr>,
    pub ignores_nulls: bool,
    pub over: Option<&'a ast::WindowType>,
}

impl Analyzer<'_> {
    pub fn function(&mut self, function: &ast::Function, scope: &Scope) -> Result<Expr> {
        let name = names(&function.name).join(".");
        if function.args == FunctionArguments::None && !has_function(&name) {
            // The parser takes `user` for a function.
            return Ok(scope.find(&[&name])?.0);
        }
        if !has_function(&name) {
            return unsupported(format!("the function `{name}`"))
                .map_err(|it| it.suggest(&name, known()));
        }
        let Some(call) = parts(&name, function) else {
            return unsupported(format!("`{function}`"));
        };
        if is_listed(aggregates::NAMES, &name) {
            return self.aggregate(&call, scope);
        }
        let is_plain = !call.is_distinct && call.order.is_empty() && call.filter.is_none();
        match (is_listed(windows::NAMES, &name), call.over) {
            (true, Some(over)) if is_plain => self.window_function(&call, over, scope),
            (true, None) => invalid(format!("`{name}` needs OVER")),
            (false, None) if is_plain && !call.ignores_nulls => {
                self.scalar(&name, &call.arguments, scope)
            }
            _ => invalid(format!("`{name}` takes no such clause")),
        }
    }

    fn scalar(&mut self, name: &str, arguments: &[&ast::Expr], scope: &Scope) -> Result<Expr> {
        if let [rest @ .., ast::Expr::Identifier(last)] = arguments
            && last.value == OMIT_QUOTES
        {
            return functions::json_query(name, self.exprs(rest.iter().copied(), scope)?, true);
        }
        let is_value = |it: &&ast::Expr| !matches!(it, ast::Expr::Lambda(_));
        let values = self.exprs(arguments.iter().copied().take_while(is_value), scope)?;
        if values.len() < arguments.len() {
            let lambdas = &arguments[values.len()..];
            let mut lambda =
                |at: usize, types: &[&Type]| self.lambda(lambdas.get(at).copied(), types, scope);
            return functions::with_lambdas(
                name,
                values,
                Lambdas { count: lambdas.len(), lower: &mut lambda },
            );
        }
        match (name, &values[..]) {
            ("if", [test, results @ ..]) if matches!(results.len(), 1 | 2) => {
                case(vec![test.clone()], results.to_vec())
            }
            ("coalesce", [_, ..]) => {
                let (values, ty) = unify(values, "`coalesce`")?;
                Ok(Form::Coalesce.of(values, ty))
            }
            ("try", [value]) => Ok(Form::Try.of([value.clone()], value.ty.clone())),
            ("now" | "current_timestamp" | "current_date", []) => {
                let now =
                    Expr::sql("now()", Type::Timestamp { digits: 3, zoned: true }, Layout::Unknown);
                if name == "current_date" { functions::call("date", vec![now]) } else { Ok(now) }
            }
            ("grouping", [_, ..]) if values.len() < 32 => {
                let keys: Vec<_> = values.iter().map(|it| self.emit.key(it)).try_collect()?;
                Ok(Expr::sql(
                    format!("grouping({})", keys.join(", ")),
                    crate::types::INTEGER,
                    Layout::Unknown,
                ))
            }
            _ => functions::call(name, values),
        }
    }

    fn lambda(
        &mut self,
        lambda: Option<&ast::Expr>,
        types: &[&Type],
        scope: &Scope,
    ) -> Result<Expr> {
        let Some(ast::Expr::Lambda(ast::LambdaFunction { params, body, .. })) = lambda else {
            return invalid("a function lacks a lambda");
        };
        if params.len() != types.len() || params.iter().any(|it| it.data_type.is_some()) {
            return invalid(format!(
                "the lambda of `{body:.80}` must have {} variables",
                types.len()
            ));
        }
        let first = scope.variables;
        let variables = params.iter().zip(types).zip(first..).map(|((it, ty), at)| Column {
            table: Vec::new(),
            name: Some(it.name.value.clone()),
            value: Expr { ty: (*ty).clone(), node: Node::Variable(at) },
        });
        let variables = variables.collect_vec();
        let body =
            self.expr(body, &Scope { variables: first + types.len(), ..scope.with(&variables) })?;
        Ok(Expr { ty: body.ty.clone(), node: Node::Lambda(first, Arc::new(body)) })
    }
}

fn parts<'a>(name: &'a str, function: &'a ast::Function) -> Option<Call<'a>> {
    let ast::Function {
        name: _,
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args,
        within_group,
        filter,
        null_treatment,
        over,
    } = function
    else {
        return None;
    };
    let mut call = Call {
        name,
        arguments: Vec::new(),
        is_distinct: false,
        order: &[],
        filter: filter.as_deref(),
        ignores_nulls: *null_treatment == Some(NullTreatment::IgnoreNulls),
        over: over.as_ref(),
    };
    let list = match args {
        FunctionArguments::None => return Some(call),
        FunctionArguments::List(list) if within_group.is_empty() => list,
        _ => return None,
    };
    call.is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
    call.order = match &list.clauses[..] {
        [] => &[],
        [FunctionArgumentClause::OrderBy(keys)] => keys,
        _ => return None,
    };
    for argument in &list.args {
        match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => call.arguments.push(expr),
            FunctionArg::Unnamed(FunctionArgExpr::Wildcard)
                if name == "count" && list.args.len() == 1 => {}
            _ => return None,
        }
    }
    Some(call)
}
