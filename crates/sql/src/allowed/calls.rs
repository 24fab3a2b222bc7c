//! The clauses that a call may have, by its kind of function. DataFusion ignores the others, as it
//! would the `FILTER` of `round(sum(x)) FILTER (...)`.

use std::ops::ControlFlow;

use datafusion::execution::SessionState;
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArgumentList, FunctionArguments, Statement, Value,
};
use rebundle_model::Problem;

use super::functions::is_in;
use super::syntax::unlisted;
use crate::errors::refuse_if;
use crate::visit::visit_expressions;

/// The planner itself knows them.
const PLANNED: &str = "make_map unnest unnest_outer";
/// The aggregates that heed `DISTINCT`, or that repeats make no difference to.
const TAKE_DISTINCT: &str = "\
    any_value approx_distinct array_agg avg bit_and bit_or bit_xor bool_and bool_or count max median
    min nth_value percentile_cont string_agg sum var var_pop";
/// The window functions that heed `IGNORE NULLS`.
const SKIP_NULLS: &str = "array_agg first_value lag last_value lead nth_value";

pub fn check_calls(statement: &Statement, session: &SessionState) -> Result<(), Problem> {
    let check = |expr: &Expr| match expr {
        Expr::Function(call) => check_call(call, session),
        _ => ControlFlow::Continue(()),
    };
    visit_expressions(statement, check).break_value().map_or(Ok(()), Err)
}

fn check_call(call: &Function, session: &SessionState) -> ControlFlow<Problem> {
    let Function {
        name,
        uses_odbc_syntax: _,
        parameters,
        args,
        within_group,
        filter,
        null_treatment,
        over,
    } = call;
    let name = match &name.0[..] {
        [part] if let Some(name) = part.as_ident() => {
            IdentNormalizer::default().normalize(name.clone())
        }
        _ => name.to_string(),
    };
    let FunctionArgumentList { duplicate_treatment, args, clauses } = match (parameters, args) {
        (FunctionArguments::None, FunctionArguments::List(list)) => list,
        // Such as `current_date`, or a column named `user`.
        (FunctionArguments::None, FunctionArguments::None) => return ControlFlow::Continue(()),
        _ => return unlisted(call),
    };
    let is_scalar = session.scalar_functions().contains_key(&name) || is_in(PLANNED, &name);
    let window = session.window_functions().get(&name);
    let aggregate = session.aggregate_functions().get(&name);
    let main_name = match (aggregate, window) {
        (Some(function), _) => function.name(),
        (_, Some(function)) => function.name(),
        _ if is_scalar => &name,
        _ => return ControlFlow::Break(unknown(&name, session)),
    };

    let (mut is_ordered, mut has_null_clause) =
        (!within_group.is_empty(), null_treatment.is_some());
    for clause in clauses {
        match clause {
            FunctionArgumentClause::IgnoreOrRespectNulls(_) => has_null_clause = true,
            FunctionArgumentClause::OrderBy(keys) => {
                is_ordered = true;
                // It would be a position among the columns of the tables.
                let is_number = |expr: &Expr| matches!(expr, Expr::Value(it) if matches!(it.value, Value::Number(..)));
                let what = format!("a number in the ORDER BY of `{name}`");
                refuse_if(keys.iter().any(|key| is_number(&key.expr)), what, "name the column")?;
            }
            _ => unlisted(call)?,
        }
    }
    for argument in args {
        let (FunctionArg::Named { arg, .. }
        | FunctionArg::ExprNamed { arg, .. }
        | FunctionArg::Unnamed(arg)) = argument;
        match arg {
            FunctionArgExpr::Expr(_) => {}
            FunctionArgExpr::Wildcard if main_name == "count" => {}
            // `count(t.*)` would count the rows that an outer join filled with nulls.
            _ => refuse_if(
                true,
                format!("`{name}({arg})`"),
                "name a column, as in `count(t.block_number)`",
            )?,
        }
    }

    let is_distinct = *duplicate_treatment == Some(DuplicateTreatment::Distinct);
    let is_ranking = window.is_some() && over.is_some();
    refuse_if(
        is_scalar && (over.is_some() || filter.is_some()),
        format!("OVER or FILTER after `{name}`"),
        "put it right after the aggregate, as in `round(sum(x) OVER (...))`",
    )?;
    refuse_if(
        !is_scalar && aggregate.is_none() && over.is_none(),
        format!("`{name}` without OVER"),
        "add `OVER (PARTITION BY ... ORDER BY ...)`",
    )?;
    refuse_if(is_scalar && is_ordered, format!("ORDER BY in `{name}`"), "put it in the aggregate")?;
    refuse_if(
        is_ranking && filter.is_some(),
        format!("FILTER after `{name}` with OVER"),
        "filter the rows first, or use CASE and IGNORE NULLS",
    )?;
    refuse_if(
        is_distinct && (is_scalar || is_ranking || !is_in(TAKE_DISTINCT, main_name)),
        format!("DISTINCT in `{name}`"),
        "take the distinct rows in a subquery first",
    )?;
    refuse_if(
        has_null_clause && (is_scalar || over.is_some() && !is_in(SKIP_NULLS, main_name)),
        format!("IGNORE NULLS or RESPECT NULLS in `{name}`"),
        "leave it out",
    )
}

fn unknown(name: &str, session: &SessionState) -> Problem {
    let mut known: Vec<_> = (session.scalar_functions().keys())
        .chain(session.aggregate_functions().keys())
        .chain(session.window_functions().keys())
        .collect();
    known.sort();
    let problem = Problem::invalid(format!("there is no function `{name:.80}`"));
    if rebundle_trino::has_function(name) {
        return problem.hint("Trino has it: add `--dialect trino`");
    }
    problem
        .hint(
            "the functions are DataFusion's, and those for chains, such as \
             `decode_event`, `to_uint256` and `hex`",
        )
        .suggest(name, known.into_iter().map(String::as_str))
}
