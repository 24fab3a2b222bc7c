//! The forms of SQL whose rows 0.4.0 and 0.5.0 changed. Any other means what it meant in 0.3.0.

use std::collections::BTreeSet;
use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{
    CastKind, DataType, ExactNumberInfo, Expr, Function, Join, Select, SelectFlavor, SelectItem,
    Statement, TableFactor, TableWithJoins, Value, Visit, Visitor, visit_expressions,
};
use rebundle_sql::{disguise_lookalikes, mark_joins, merging, widen_floats};

use super::meaning::{arguments, require};

const CHANGED_CALLS: &str = "\
    array_except array_remove_all array_remove_n array_replace_all array_replace_n arrow_try_cast
    cast_to_type list_except list_remove_all list_remove_n list_replace_all list_replace_n log
    percentile_cont quantile_cont try_cast_to_type";

/// Those of 0.5.0. `is_no_decimal` tells that of a column.
pub fn since_meaning_2(
    query: &Vec<Statement>,
    is_no_decimal: &dyn Fn(&Expr) -> bool,
) -> ControlFlow<String> {
    visit_expressions(query, |expr| {
        let is_changed = match expr {
            Expr::Cast { data_type: DataType::Array(_) | DataType::Struct(..), .. }
            | Expr::TypedString(_) => widen_floats(&mut expr.clone()),
            Expr::Function(call) => match &*name(call) {
                "median" | "quantile_cont" | "percentile_cont" => {
                    let sorted = call.within_group.first().map(|key| &key.expr);
                    match sorted.or(arguments(call).next()) {
                        Some(Expr::Cast { data_type, .. }) => names_decimal(data_type),
                        value => !value.is_some_and(is_no_decimal),
                    }
                }
                name => name.ends_with("_remove_n") || name.ends_with("_replace_n"),
            },
            _ => false,
        };
        require(!is_changed, expr)
    })?;
    query.iter().try_for_each(|query| {
        require(!mark_joins(&mut query.clone()), &"USING")?;
        require(!disguise_lookalikes(&mut query.clone()), &"ORDER BY")
    })
}

/// Those of 0.4.0. `is_exact` tells of an expression that it is surely no double.
pub fn since_meaning_1(
    query: &Vec<Statement>,
    is_exact: &dyn Fn(&Expr) -> bool,
) -> ControlFlow<String> {
    query.visit(&mut Changes { is_exact })
}

struct Changes<'a> {
    is_exact: &'a dyn Fn(&Expr) -> bool,
}

impl Visitor for Changes<'_> {
    type Break = String;

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<String> {
        let is_lateral =
            |it: &Join| matches!(it.relation, TableFactor::Derived { lateral: true, .. });
        let joins = || select.from.iter().flat_map(|it| &it.joins);
        require(!joins().any(|it| is_lateral(it) && merging(it).is_some()), select)?;
        let has_star = select.flavor == SelectFlavor::FromFirstNoSelect
            || select.projection.iter().any(|it| matches!(it, SelectItem::Wildcard(_)));
        require(!has_star || !select.from.iter().any(merges_keys), select)?;
        // Two lists were once taken for one if they differed only in these parts.
        let (mut lists, mut has_such_part) = (BTreeSet::new(), false);
        let _ = visit_expressions(&select.projection, |expr| {
            if matches!(expr, Expr::Function(call) if name(call).starts_with("unnest")) {
                let search = visit_expressions(expr, |part| match part {
                    Expr::Cast { .. } | Expr::Nested(_) | Expr::Subquery(_) => Break(()),
                    Expr::InSubquery { .. } | Expr::Exists { .. } => Break(()),
                    _ => Continue(()),
                });
                has_such_part |= search.is_break();
                lists.insert(expr.to_string());
            }
            Continue::<()>(())
        });
        require(lists.len() < 2 || !has_such_part, select)
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<String> {
        let is_changed = match expr {
            Expr::Function(call) => {
                let name = name(call);
                let reads_time = name.starts_with("to_time") || name == "to_unixtime";
                let casts = name.starts_with("arrow_") && expr.to_string().contains("Decimal");
                casts
                    || CHANGED_CALLS.split_whitespace().any(|it| it == name)
                    || reads_time && arguments(call).count() > 1
            }
            Expr::Cast { data_type: DataType::Float(ExactNumberInfo::Precision(25..)), .. } => true,
            // Hex text inside it was null.
            Expr::Cast {
                kind: CastKind::TryCast | CastKind::SafeCast,
                data_type: DataType::Array(_) | DataType::Struct(..),
                ..
            } => true,
            Expr::Cast { expr: value, data_type, .. } => {
                let is_constant = matches!(**value, Expr::Value(_));
                names_decimal(data_type) && !is_constant && !(self.is_exact)(value)
            }
            Expr::Value(it) if let Some(text) = it.value.clone().into_string() => {
                text.eq_ignore_ascii_case("0x0")
            }
            // Such a constant was compared with a decimal as a double.
            Expr::Value(it) if let Value::Number(digits, _) = &it.value => {
                let is_far = |it: f64| it != 0.0 && !(1e-38..1e38).contains(&it);
                digits.contains(['.', 'e', 'E'])
                    && (digits.len() > 38 || digits.parse().is_ok_and(is_far))
            }
            _ => false,
        };
        require(!is_changed, expr)
    }
}

fn names_decimal(ty: &DataType) -> bool {
    ["DEC", "NUMERIC"].iter().any(|name| ty.to_string().contains(name))
}

fn name(call: &Function) -> String {
    call.name.to_string().to_lowercase().replace(['"', '`'], "")
}

fn merges_keys(tables: &TableWithJoins) -> bool {
    let is_nested_merge = |table: &TableFactor| match table {
        TableFactor::NestedJoin { table_with_joins, .. } => merges_keys(table_with_joins),
        _ => false,
    };
    is_nested_merge(&tables.relation)
        || tables
            .joins
            .iter()
            .any(|join| is_nested_merge(&join.relation) || merging(join).is_some())
}
