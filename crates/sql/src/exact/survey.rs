//! What a query's text holds that its plan would not show.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::execution::SessionState;
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, GroupByExpr, JoinConstraint, JoinOperator, SelectItem, SetExpr,
    SetOperator, SetQuantifier, TableFactor, Visit, Visitor,
};
use rebundle_model::Problem;

/// The names in `FROM name(...)`. Refuses clauses that DataFusion ignores or gets wrong, since
/// the query would run and give other rows than it asks for.
pub fn table_functions(statement: &ast::Statement) -> Result<BTreeSet<String>, Problem> {
    let mut survey = Survey(BTreeSet::new());
    match statement.visit(&mut survey) {
        ControlFlow::Continue(()) => Ok(survey.0),
        ControlFlow::Break(problem) => Err(problem),
    }
}

/// In `round(sum(x)) FILTER (...)` or `round(x) OVER (...)`, DataFusion ignores the clause.
pub fn check_clauses(statement: &Statement, session: &SessionState) -> Result<(), Problem> {
    let Statement::Statement(query) = statement else { return Ok(()) };
    let check = |expr: &ast::Expr| {
        let ast::Expr::Function(call) = expr else { return ControlFlow::Continue(()) };
        let name = call.name.to_string().to_lowercase();
        refuse(
            (call.over.is_some() || call.filter.is_some())
                && session.scalar_functions().contains_key(&name),
            &format!("OVER or FILTER after `{name}`"),
            "put it right after the aggregate, as in `round(sum(x) OVER (...))`",
        )
    };
    ast::visit_expressions(query, check).break_value().map_or(Ok(()), Err)
}

struct Survey(BTreeSet<String>);

fn refuse(present: bool, clause: &str, hint: &str) -> ControlFlow<Problem> {
    if present {
        return ControlFlow::Break(Problem::invalid(format!("not supported: {clause}")).hint(hint));
    }
    ControlFlow::Continue(())
}

impl Visitor for Survey {
    type Break = Problem;

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<Problem> {
        refuse(query.settings.is_some(), "SETTINGS", "leave it out")?;
        refuse(query.for_clause.is_some(), "FOR XML and FOR JSON", "leave it out")?;
        check_set_operations(&query.body)
    }

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<Problem> {
        refuse(select.prewhere.is_some(), "PREWHERE", "put the condition in WHERE")?;
        refuse(!select.connect_by.is_empty(), "CONNECT BY", "use WITH RECURSIVE")?;
        refuse(select.exclude.is_some(), "EXCLUDE after a list", "write `* EXCLUDE (...)`")?;
        let (GroupByExpr::All(modifiers) | GroupByExpr::Expressions(_, modifiers)) =
            &select.group_by;
        refuse(!modifiers.is_empty(), "WITH after GROUP BY", "write `GROUP BY ROLLUP (...)`")?;
        let by_pattern = select.projection.iter().any(|item| {
            matches!(item, SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options)
                if options.opt_ilike.is_some())
        });
        refuse(by_pattern, "`* ILIKE`", "name the columns")?;
        let star = select.projection.iter().any(|it| matches!(it, SelectItem::Wildcard(_)));
        select.from.iter().try_for_each(|tables| check_joins(tables, star))
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<Problem> {
        // It is a power in DuckDB and PostgreSQL, but here `10^18` would be 24.
        let caret = matches!(expr, ast::Expr::BinaryOp { op: BinaryOperator::BitwiseXor, .. });
        refuse(
            caret,
            "`^`",
            "write `power(10, 18)` or `1e18` for a power, and `a XOR b` for bits",
        )?;
        check_shift(expr)?;
        check_number(expr)
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<Problem> {
        if let TableFactor::Table { sample, .. } | TableFactor::Derived { sample, .. } = factor {
            refuse(sample.is_some(), "TABLESAMPLE", "use a condition such as `random() < 0.1`")?;
        }
        if let TableFactor::Table { version, partitions, with_ordinality, .. } = factor {
            refuse(version.is_some(), "a table's version", "tables are read as they are now")?;
            refuse(!partitions.is_empty(), "PARTITION after a table", "choose `--blocks`")?;
            refuse(*with_ordinality, "WITH ORDINALITY", "use `row_number()`")?;
        }
        if let TableFactor::Table { name, args: Some(_), .. } | TableFactor::Function { name, .. } =
            factor
        {
            self.0.insert(name.to_string().to_lowercase());
        }
        ControlFlow::Continue(())
    }
}

/// DataFusion plans these as joins, which do not count how often a row repeats.
fn check_set_operations(body: &SetExpr) -> ControlFlow<Problem> {
    let SetExpr::SetOperation { left, op, set_quantifier, right } = body else {
        return ControlFlow::Continue(());
    };
    refuse(
        *op != SetOperator::Union && *set_quantifier == SetQuantifier::All,
        &format!("{op} ALL"),
        "leave out ALL; to keep repeated rows apart, number them with `row_number()`",
    )?;
    check_set_operations(left)?;
    check_set_operations(right)
}

/// A `USING` column should have the key of whichever side has a row. DataFusion takes the left
/// side's where it is named, and for `*` the side whose name sorts first.
fn check_joins(tables: &ast::TableWithJoins, star: bool) -> ControlFlow<Problem> {
    use JoinOperator::{AsOf, FullOuter, Left, LeftOuter, Right, RightOuter};
    let merges = |on: &_| matches!(on, JoinConstraint::Using(_) | JoinConstraint::Natural);
    for join in &tables.joins {
        match &join.join_operator {
            Left(on) | LeftOuter(on) | AsOf { constraint: on, .. } => refuse(
                star && merges(on),
                "`*` over an outer join with USING or NATURAL",
                "name the columns, as in `SELECT logs.*, blocks.timestamp`",
            )?,
            Right(on) | RightOuter(on) | FullOuter(on) => refuse(
                merges(on),
                "RIGHT and FULL JOIN with USING or NATURAL",
                "join with ON, and select `coalesce(a.key, b.key)`",
            )?,
            _ => {}
        }
    }
    let mut relations = tables.joins.iter().map(|join| &join.relation).chain([&tables.relation]);
    relations.try_for_each(|relation| match relation {
        TableFactor::NestedJoin { table_with_joins, .. } => check_joins(table_with_joins, star),
        _ => ControlFlow::Continue(()),
    })
}

/// `x >> 8 & 255` would be read as `x >> (8 & 255)`, as it is in no other language.
fn check_shift(expr: &ast::Expr) -> ControlFlow<Problem> {
    use BinaryOperator::{BitwiseAnd, PGBitwiseShiftLeft, PGBitwiseShiftRight, Xor};
    let is_unclear = matches!(expr,
        ast::Expr::BinaryOp { op: PGBitwiseShiftLeft | PGBitwiseShiftRight, right, .. }
            if matches!(**right, ast::Expr::BinaryOp { op: BitwiseAnd | Xor, .. }));
    refuse(is_unclear, "`&` or XOR right after a shift", "add brackets, as in `(x >> 8) & 255`")
}

/// DataFusion reads a whole number that fits no 64-bit type as the nearest double.
fn check_number(expr: &ast::Expr) -> ControlFlow<Problem> {
    let (sign, literal) = match expr {
        ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } => ("-", &**expr),
        other => ("", other),
    };
    let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) = literal
    else {
        return ControlFlow::Continue(());
    };
    let number = format!("{sign}{}", digits.replace('_', ""));
    let is_whole = digits.bytes().all(|byte| byte.is_ascii_digit() || byte == b'_');
    refuse(
        is_whole && number.parse::<i64>().is_err() && number.parse::<u64>().is_err(),
        &format!("the bare number {number:.80}, which has over 64 bits"),
        &format!("write `'{number:.80}'::DECIMAL(38, 0)`, or add `.0` for the nearest double"),
    )
}
