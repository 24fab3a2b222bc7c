//! Expressions, other than calls and constants.

use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, BinaryOperator, CastKind, CeilFloorKind, DateTimeField, Spanned, Subscript,
    TrimWhereField, UnaryOperator,
};
use itertools::Itertools;
use rebundle_model::Problem;

use super::scope::Scope;
use super::{Analyzer, literals, names};
use crate::expr::{Expr, Form, Layout};
use crate::functions::{
    self, arithmetic, array, as_condition, call, cast, coerce, common_type, compare, field, is_in,
    is_null, is_same, like, not, subscript, unify,
};
use crate::types::Type;
use crate::value::Value;
use crate::{Result, deeper, invalid, unsupported};

const MAX_TERMS: usize = 1_000_000;
const PLACE: &str = " (line ";

impl Analyzer<'_> {
    pub fn expr(&mut self, expr: &ast::Expr, scope: &Scope) -> Result<Expr> {
        let lowered = deeper(|| self.lower(expr, scope)).map_err(|it| placed(it, expr))?;
        if lowered.exceeds(&mut { MAX_TERMS }) {
            return unsupported("an expression this large");
        }
        self.as_key(lowered, scope)
    }

    pub fn exprs<'a>(
        &mut self,
        exprs: impl IntoIterator<Item = &'a ast::Expr>,
        scope: &Scope,
    ) -> Result<Vec<Expr>> {
        exprs.into_iter().map(|it| self.expr(it, scope)).collect()
    }

    /// A key of `GROUP BY` must stay whole, and be written as it was there.
    pub fn as_key(&mut self, expr: Expr, scope: &Scope) -> Result<Expr> {
        if expr.operands().is_empty() || !scope.keys.contains(&expr) {
            return Ok(expr);
        }
        Ok(Expr::sql(self.emit.sql(&expr)?, expr.ty, Layout::Usual))
    }

    /// One that keeps rows, so that false and null are alike.
    pub fn condition(&mut self, condition: &ast::Expr, scope: &Scope) -> Result<String> {
        let mut tests = Vec::new();
        for test in chain(condition, &BinaryOperator::And) {
            tests.push(match test {
                ast::Expr::InSubquery { expr, subquery, negated: false } => self
                    .among_rows(expr, "IN", subquery, true, scope)
                    .map_err(|it| placed(it, expr))?,
                _ => as_condition(self.test(test, scope)?),
            });
        }
        let all =
            if tests.len() == 1 { tests.remove(0) } else { Form::And.of(tests, Type::Boolean) };
        self.emit.sql(&all)
    }

    pub fn test(&mut self, test: &ast::Expr, scope: &Scope) -> Result<Expr> {
        boolean(self.expr(test, scope)?).map_err(|it| placed(it, test))
    }

    fn lower(&mut self, expr: &ast::Expr, scope: &Scope) -> Result<Expr> {
        use ast::Expr::*;
        let negate_if = |negated: bool, test| if negated { not(test) } else { test };
        match expr {
            Nested(inner) => self.expr(inner, scope),
            Identifier(name) => path(&[&name.value], scope),
            CompoundIdentifier(parts) => {
                path(&parts.iter().map(|it| &*it.value).collect_vec(), scope)
            }
            CompoundFieldAccess { root, access_chain } => self.access(root, access_chain, scope),
            Value(value) => literals::value(&value.value),
            TypedString(literal) => literals::typed(literal),
            Interval(interval) => literals::interval(interval),
            UnaryOp { op: UnaryOperator::Not, expr } => self.test(expr, scope).map(not),
            UnaryOp { op: UnaryOperator::Minus, expr } => match &**expr {
                Value(it) if let ast::Value::Number(digits, false) = &it.value => {
                    literals::number(&format!("-{digits}"))
                }
                _ => functions::negate(self.expr(expr, scope)?),
            },
            UnaryOp { op: UnaryOperator::Plus, expr: operand } => {
                match self.expr(operand, scope)? {
                    number if number.ty.is_number() => Ok(number),
                    other => invalid(format!("`+` does not take {}", other.ty)),
                }
            }
            BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
                let tests: Vec<_> =
                    chain(expr, op).into_iter().map(|it| self.test(it, scope)).try_collect()?;
                Ok(if *op == BinaryOperator::And { Form::And } else { Form::Or }
                    .of(tests, Type::Boolean))
            }
            BinaryOp { left, op, right } => {
                use BinaryOperator::*;
                let (left, right) = (self.expr(left, scope)?, self.expr(right, scope)?);
                match op {
                    Eq | NotEq | Lt | LtEq | Gt | GtEq => compare(&op.to_string(), left, right),
                    Plus | Minus | Multiply | Divide | Modulo => {
                        arithmetic(&op.to_string(), left, right)
                    }
                    StringConcat => call("concat", vec![left, right]),
                    _ => unsupported(format!("the operator `{op}`")),
                }
            }
            IsNull(value) => self.expr(value, scope).map(is_null),
            IsNotNull(value) => self.expr(value, scope).map(is_null).map(not),
            IsDistinctFrom(left, right) | IsNotDistinctFrom(left, right) => {
                let same = is_same(self.expr(left, scope)?, self.expr(right, scope)?)?;
                Ok(negate_if(matches!(expr, IsDistinctFrom(..)), same))
            }
            Between { expr, negated, low, high } => {
                let (all, _) = unify(self.exprs([&**expr, low, high], scope)?, "BETWEEN")?;
                let bound = |op, at: usize| compare(op, all[0].clone(), all[at].clone());
                Ok(negate_if(
                    *negated,
                    Form::And.of([bound(">=", 1)?, bound("<=", 2)?], Type::Boolean),
                ))
            }
            InList { expr, list, negated } => Ok(negate_if(
                *negated,
                is_in(self.exprs([&**expr].into_iter().chain(list), scope)?)?,
            )),
            Like { negated, any: false, expr, pattern, escape_char } => {
                let operands = [expr, pattern].into_iter().chain(escape_char).map(|it| &**it);
                Ok(negate_if(*negated, like(self.exprs(operands, scope)?)?))
            }
            Case { operand, conditions, else_result, .. } => {
                let operand = operand.as_ref().map(|it| self.expr(it, scope)).transpose()?;
                let tests = self.exprs(conditions.iter().map(|it| &it.condition), scope)?;
                let tests = match operand {
                    None => tests,
                    Some(operand) => {
                        let (all, _) = unify([vec![operand], tests].concat(), "CASE")?;
                        all[1..]
                            .iter()
                            .map(|it| compare("=", all[0].clone(), it.clone()))
                            .try_collect()?
                    }
                };
                let results = conditions.iter().map(|it| &it.result).chain(else_result.as_deref());
                case(tests, self.exprs(results, scope)?)
            }
            Cast {
                kind: kind @ (CastKind::Cast | CastKind::TryCast),
                expr,
                data_type: ast::DataType::Custom(ty, _),
                format: None,
            } => {
                let to = Type::parse(&names(ty).concat())?;
                cast(self.expr(expr, scope)?, &to, *kind == CastKind::TryCast)
            }
            Tuple(fields) => Ok(functions::row(self.exprs(fields, scope)?)),
            Array(ast::Array { elem, named: true }) => array(self.exprs(elem, scope)?),
            AnyOp { left, compare_op, right, .. } | AllOp { left, compare_op, right }
                if let Subquery(query) = &**right
                    && ["=", "<>", "<", "<=", ">", ">="].contains(&&*compare_op.to_string()) =>
            {
                let test =
                    format!("{compare_op} {}", if let AnyOp { .. } = expr { "ANY" } else { "ALL" });
                self.among_rows(left, &test, query, false, scope)
            }
            Function(function) => self.function(function, scope),
            Subquery(_) | Exists { .. } | InSubquery { .. } => self.subquery(expr, scope),
            _ => self.special_call(expr, scope),
        }
    }

    /// Calls that have a syntax of their own.
    fn special_call(&mut self, expr: &ast::Expr, scope: &Scope) -> Result<Expr> {
        use ast::Expr::*;
        const WHOLE: CeilFloorKind = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);
        let (name, arguments): (_, Vec<&ast::Expr>) = match expr {
            Ceil { expr, field } if *field == WHOLE => ("ceil", vec![expr]),
            Floor { expr, field } if *field == WHOLE => ("floor", vec![expr]),
            Position { expr, r#in } => ("strpos", vec![r#in, expr]),
            Substring { expr, substring_from: Some(start), substring_for, .. } => {
                ("substr", [&**expr, start].into_iter().chain(substring_for.as_deref()).collect())
            }
            Trim { trim_where, trim_what, expr, trim_characters } => {
                let name = match trim_where {
                    Some(TrimWhereField::Leading) => "ltrim",
                    Some(TrimWhereField::Trailing) => "rtrim",
                    _ => "trim",
                };
                let characters =
                    trim_what.as_deref().into_iter().chain(trim_characters.iter().flatten());
                (name, [&**expr].into_iter().chain(characters).collect())
            }
            AtTimeZone { timestamp, time_zone } => ("at_timezone", vec![timestamp, time_zone]),
            Extract { field, expr, syntax: ast::ExtractSyntax::From } => {
                let time = self.expr(expr, scope)?;
                return functions::extract(&field.to_string().to_lowercase(), time);
            }
            _ => return unsupported(format!("`{expr}`")),
        };
        call(name, self.exprs(arguments, scope)?)
    }

    fn access(&mut self, root: &ast::Expr, chain: &[AccessExpr], scope: &Scope) -> Result<Expr> {
        fn name(step: &AccessExpr) -> Option<&str> {
            let AccessExpr::Dot(ast::Expr::Identifier(name)) = step else { return None };
            Some(&name.value)
        }
        // The parser takes `t.list[1]` for steps from `t`.
        let (mut value, rest) = match root {
            ast::Expr::Identifier(first) => {
                let names =
                    [&*first.value].into_iter().chain(chain.iter().map_while(name)).collect_vec();
                (path(&names, scope)?, &chain[names.len() - 1..])
            }
            _ => (self.expr(root, scope)?, chain),
        };
        for step in rest {
            value = self.as_key(value, scope)?;
            value = match (name(step), step) {
                (Some(name), _) => field(value, name)?,
                (_, AccessExpr::Subscript(Subscript::Index { index })) => {
                    subscript(value, self.expr(index, scope)?)?
                }
                _ => return unsupported(format!("`{root}{step}`")),
            };
        }
        Ok(value)
    }

    fn subquery(&mut self, expr: &ast::Expr, scope: &Scope) -> Result<Expr> {
        let (test, negated) = match expr {
            ast::Expr::InSubquery { expr, subquery, negated } => {
                (self.among_rows(expr, "IN", subquery, false, scope)?, negated)
            }
            ast::Expr::Exists { subquery, negated } => {
                let rows = self.query(subquery, scope, false)?;
                (
                    Expr::sql(format!("(EXISTS ({}))", rows.sql), Type::Boolean, Layout::Usual),
                    negated,
                )
            }
            ast::Expr::Subquery(query) => {
                let rows = self.query(query, scope, false)?;
                let [output] = &rows.outputs[..] else {
                    return unsupported("a subquery of several columns as a value");
                };
                return Ok(Expr::sql(
                    format!("({})", rows.sql),
                    output.ty.clone(),
                    output.layout.clone(),
                ));
            }
            _ => unreachable!("it is a subquery"),
        };
        Ok(if *negated { not(test) } else { test })
    }

    /// The `test` is `IN`, or one such as `> ALL`. With `keeps_rows`, null may stand for false.
    fn among_rows(
        &mut self,
        value: &ast::Expr,
        test: &str,
        query: &ast::Query,
        keeps_rows: bool,
        scope: &Scope,
    ) -> Result<Expr> {
        let rows = self.query(query, scope, false)?;
        let values = match value {
            ast::Expr::Tuple(values) if keeps_rows => self.exprs(values, scope)?,
            _ => vec![self.expr(value, scope)?],
        };
        let is_plain = |it: &Expr| !it.ty.is_nested() && !it.ty.is_float();
        let (alias, mut sides) = (self.alias("rows"), [Vec::new(), Vec::new()]);
        let is_whole = values.len() == rows.outputs.len();
        let mut is_changed = false;
        for (value, output) in values.into_iter().zip(&rows.outputs).filter(|_| is_whole) {
            let (both, _) = unify(vec![value, output.read(&alias)], "IN")?;
            let operator = test.split_once(' ').map_or("=", |it| it.0);
            let pair = compare(operator, both[0].clone(), both[1].clone())?;
            let both =
                if is_plain(&both[0]) { both } else { as_condition(pair).operands().to_vec() };
            if !keeps_rows && !is_plain(&both[0]) {
                sides[0].clear();
                break;
            }
            let texts = self.emit.compared(&both)?;
            is_changed |= texts[1] != self.emit.sql(&output.read(&alias))?;
            sides[0].push(texts[0].clone());
            sides[1].push(format!("{} AS _col{}", texts[1], sides[1].len()));
        }
        if sides[0].is_empty() {
            return unsupported(format!(
                "`{value} {test} (SELECT ...)`, of these columns and in this place"
            ))
            .map_err(|it| it.hint("write `EXISTS` or `NOT EXISTS`"));
        }
        let [values, items] = sides.map(|it| it.join(", "));
        let sql = match is_changed {
            true => format!("SELECT {items} FROM ({}) AS {alias}", rows.sql),
            false => rows.sql,
        };
        Ok(Expr::sql(format!("(({values}) {test} ({sql}))"), Type::Boolean, Layout::Usual))
    }
}

/// There may be one more result than tests.
pub fn case(tests: Vec<Expr>, mut results: Vec<Expr>) -> Result<Expr> {
    results.resize(tests.len() + 1, Expr::constant(Value::Null, Type::Unknown));
    let ty = common_type(results.iter().map(|it| &it.ty), "the results of CASE or `if`")?;
    let tests: Vec<_> = tests.into_iter().map(boolean).try_collect()?;
    let results = results.into_iter().map(|it| coerce(it, &ty));
    Ok(Form::Case.of(tests.into_iter().interleave(results).collect_vec(), ty))
}

pub fn boolean(test: Expr) -> Result<Expr> {
    match test.ty {
        Type::Boolean | Type::Unknown => Ok(coerce(test, &Type::Boolean)),
        ty => invalid(format!("a condition must be boolean, and not {ty}")),
    }
}

fn path(path: &[&str], scope: &Scope) -> Result<Expr> {
    let (column, used) = scope.find(path)?;
    path[used..].iter().try_fold(column, |row, name| field(row, name))
}

/// The operands of `a AND b AND c`, or of `OR`.
fn chain<'a>(expr: &'a ast::Expr, operator: &BinaryOperator) -> Vec<&'a ast::Expr> {
    let (mut operands, mut rest) = (Vec::new(), vec![expr]);
    while let Some(next) = rest.pop() {
        match next {
            ast::Expr::BinaryOp { left, op, right } if op == operator => {
                rest.extend([&**right, left])
            }
            ast::Expr::Nested(inner) => rest.push(inner),
            _ => operands.push(next),
        }
    }
    operands
}

fn placed(mut problem: Problem, expr: &ast::Expr) -> Problem {
    if !problem.message.contains(PLACE) {
        let start = expr.span().start;
        if start.line > 0 {
            problem.message += &format!("{PLACE}{}, column {})", start.line, start.column);
        }
    }
    problem
}
