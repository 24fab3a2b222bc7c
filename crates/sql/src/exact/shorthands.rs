//! Writes out short forms that DataFusion parses and then reads as something else.

use std::mem;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, CaseWhen, DataType, Distinct, ExactNumberInfo, ExcludeSelectItem, Expr,
    FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments, GroupByExpr, Ident,
    JoinOperator, NullTreatment, ObjectNamePart, ReplaceSelectElement, Select, SelectFlavor,
    SelectItem, SelectItemQualifiedWildcardKind, Statement, TableFactor, TableWithJoins,
    TypedString, Value, VisitorMut, WildcardAdditionalOptions,
};
use rebundle_model::Problem;

use crate::errors::unsupported;
use crate::syntax::normal;
use crate::visit::change;

pub fn write_out(query: &mut Statement) -> Result<(), Problem> {
    change(query, &mut Shorthands).break_value().map_or(Ok(()), Err)
}

struct Shorthands;

impl VisitorMut for Shorthands {
    type Break = Problem;

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Problem> {
        // `FROM t` would have no columns.
        if select.flavor == SelectFlavor::FromFirstNoSelect {
            select.flavor = SelectFlavor::Standard;
            select.projection = vec![SelectItem::Wildcard(WildcardAdditionalOptions::default())];
        }
        select.from.iter_mut().for_each(name_sides);
        select.projection.iter_mut().for_each(star);
        if let Some(Distinct::On(keys)) = &mut select.distinct {
            unbracket(keys);
            for key in keys.iter_mut().filter(|it| matches!(it, Expr::Value(_))) {
                by_position(key, &select.projection)?;
                // A bare name would mean an output.
                *key = Expr::Nested(Box::new(key.clone()));
            }
        }
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            unbracket(keys);
            for key in keys {
                if let Expr::GroupingSets(sets) | Expr::Cube(sets) | Expr::Rollup(sets) = key {
                    sets.iter_mut().for_each(unbracket);
                    let mut keys = sets.iter_mut().flatten();
                    keys.try_for_each(|key| by_position(key, &select.projection))?;
                }
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Problem> {
        if let TableFactor::NestedJoin { table_with_joins, .. } = table {
            name_sides(table_with_joins);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Problem> {
        null_tests(expr);
        widen_floats(expr);
        // `any_value` would ignore its `ORDER BY`.
        if let Expr::Function(call) = expr
            && let [ObjectNamePart::Identifier(name)] = &mut call.name.0[..]
            && name.value.eq_ignore_ascii_case("any_value")
            && let FunctionArguments::List(list) = &call.args
            && list.clauses.iter().any(|it| matches!(it, FunctionArgumentClause::OrderBy(_)))
        {
            name.value = "first_value".into();
            call.null_treatment.get_or_insert(NullTreatment::IgnoreNulls);
        }
        ControlFlow::Continue(())
    }
}

/// A `SEMI` or `ANTI` join keeps the left side.
fn name_sides(tables: &mut TableWithJoins) {
    for join in &mut tables.joins {
        match &join.join_operator {
            JoinOperator::Semi(on) => join.join_operator = JoinOperator::LeftSemi(on.clone()),
            JoinOperator::Anti(on) => join.join_operator = JoinOperator::LeftAnti(on.clone()),
            _ => {}
        }
    }
}

/// These choose their types by rules of their own, which make a `FLOAT` of two kinds of integer.
fn null_tests(expr: &mut Expr) {
    let Expr::Function(call) = expr else { return };
    let ([ObjectNamePart::Identifier(name)], FunctionArguments::List(list)) =
        (&mut call.name.0[..], &mut call.args)
    else {
        return;
    };
    use {FunctionArg::Unnamed, FunctionArgExpr::Expr as Plain};
    let is_bare = call.over.is_none()
        && call.filter.is_none()
        && list.duplicate_treatment.is_none()
        && list.clauses.is_empty();
    // Beside it, anything becomes text.
    let is_word = |argument: &FunctionArg| {
        matches!(argument, Unnamed(Plain(Expr::Value(it)))
            if matches!(&it.value, Value::SingleQuotedString(text) if text.parse::<f64>().is_err()))
    };
    match (name.value.to_lowercase().as_str(), &mut list.args[..]) {
        ("ifnull" | "nvl", both @ [_, _]) if !both.iter().any(is_word) => {
            name.value = "coalesce".into()
        }
        ("nvl2", [Unnamed(Plain(tested)), Unnamed(Plain(result)), Unnamed(Plain(other))])
            if is_bare =>
        {
            let condition = Expr::IsNotNull(Box::new(Expr::Nested(Box::new(tested.clone()))));
            *expr = Expr::Case {
                case_token: AttachedToken::empty(),
                end_token: AttachedToken::empty(),
                operand: None,
                conditions: vec![CaseWhen { condition, result: result.clone() }],
                else_result: Some(Box::new(other.clone())),
            };
        }
        _ => {}
    }
}

/// Keys in brackets would be one struct.
fn unbracket(keys: &mut Vec<Expr>) {
    for key in mem::take(keys) {
        let mut inner = match key {
            Expr::Tuple(items) if !items.is_empty() => items,
            Expr::Nested(item) => vec![*item],
            other => {
                keys.push(other);
                continue;
            }
        };
        unbracket(&mut inner);
        keys.append(&mut inner);
    }
}

/// A number would be a constant.
fn by_position(key: &mut Expr, items: &[SelectItem]) -> ControlFlow<Problem> {
    let Expr::Value(value) = key else { return ControlFlow::Continue(()) };
    let Value::Number(digits, _) = &value.value else { return ControlFlow::Continue(()) };
    let is_one_column = |item: &SelectItem| {
        matches!(item, SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. })
    };
    let before = digits.parse().ok().and_then(|position| items.get(..position));
    *key = match before.filter(|items| items.iter().all(is_one_column)).and_then(<[_]>::last) {
        Some(SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) => {
            expr.clone()
        }
        _ => {
            let what =
                format!("position {digits:.20}, which is outside the SELECT list or after a `*`");
            return ControlFlow::Break(unsupported(what, "name the column"));
        }
    };
    ControlFlow::Continue(())
}

/// The names after a `*` would be matched in the case that they are written in, and a `REPLACE`
/// that matches nothing would be dropped.
fn star(item: &mut SelectItem) {
    let (table, options) = match item {
        SelectItem::Wildcard(options) => (Vec::new(), options),
        SelectItem::QualifiedWildcard(
            SelectItemQualifiedWildcardKind::ObjectName(table),
            options,
        ) => (table.0.iter().filter_map(ObjectNamePart::as_ident).cloned().collect(), options),
        _ => return,
    };
    let excluded = match &mut options.opt_exclude {
        Some(ExcludeSelectItem::Single(name)) => std::slice::from_mut(name),
        Some(ExcludeSelectItem::Multiple(names)) => names,
        None => &mut [],
    };
    for part in excluded.iter_mut().flat_map(|name| &mut name.0) {
        if let ObjectNamePart::Identifier(name) = part {
            fold_case(name);
        }
    }
    if let Some(except) = &mut options.opt_except {
        fold_case(&mut except.first_element);
        except.additional_elements.iter_mut().for_each(fold_case);
    }
    if let Some(replace) = &mut options.opt_replace {
        replace.items.iter_mut().for_each(|item| fold_case(&mut item.column_name));
        // Only the first replacement of a name is used. This second one fails if there is no such column.
        for name in replace.items.clone().into_iter().map(|item| item.column_name) {
            let expr = match table.is_empty() {
                true => Expr::Identifier(name.clone()),
                false => Expr::CompoundIdentifier(table.iter().chain([&name]).cloned().collect()),
            };
            let check = ReplaceSelectElement { expr, column_name: name, as_keyword: true };
            replace.items.push(Box::new(check));
        }
    }
}

fn fold_case(name: &mut Ident) {
    name.value = normal(name);
}

/// A `FLOAT(53)` would have 24 bits, whatever it asks for.
fn widen_floats(expr: &mut Expr) {
    if let Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. }) = expr {
        widen(data_type);
    }
}

fn widen(ty: &mut DataType) {
    use ArrayElemTypeDef::{AngleBracket, Qualified, SquareBracket};
    match ty {
        DataType::Float(ExactNumberInfo::Precision(25..)) => *ty = DataType::DoublePrecision,
        DataType::Array(AngleBracket(item) | SquareBracket(item, _) | Qualified(item, _)) => {
            widen(item)
        }
        DataType::Struct(fields, _) => fields.iter_mut().for_each(|it| widen(&mut it.field_type)),
        _ => {}
    }
}
