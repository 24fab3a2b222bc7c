//! Reads and writes small pieces of a query's syntax.

use std::ops::ControlFlow;

use datafusion::common::DFSchema;
use datafusion::execution::SessionState;
use datafusion::functions_aggregate::all_default_aggregate_functions;
use datafusion::logical_expr::ExprSchemable;
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    CastKind, DataType, ExcludeSelectItem, Expr, GroupByExpr, Ident, ObjectName, Query, Select,
    SelectItem, SetExpr, TableFactor, Value, WildcardAdditionalOptions,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use itertools::Itertools;

use crate::visit::visit_expressions_mut;

const GO_ON: ControlFlow<()> = ControlFlow::Continue(());

pub fn normal(name: &Ident) -> String {
    IdentNormalizer::default().normalize(name.clone())
}

pub fn quoted(name: impl Into<String>) -> Ident {
    Ident::with_quote('"', name)
}

pub fn parts(name: &ObjectName) -> Vec<String> {
    name.0.iter().filter_map(|part| part.as_ident()).map(normal).collect()
}

/// Empty unless it is a name, with or without dots.
pub fn path(expr: &Expr) -> &[Ident] {
    match expr {
        Expr::Identifier(name) => std::slice::from_ref(name),
        Expr::CompoundIdentifier(names) => names,
        _ => &[],
    }
}

pub fn unbracketed(expr: &Expr) -> &Expr {
    match expr {
        Expr::Nested(inner) => unbracketed(inner),
        _ => expr,
    }
}

pub fn has_cast(expr: &Expr) -> bool {
    matches!(unbracketed(expr), Expr::Cast { .. })
}

/// The column that it is, but for casts.
pub fn column_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(name) => Some(name.value.to_lowercase()),
        Expr::CompoundIdentifier(parts) => Some(parts.last()?.value.to_lowercase()),
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => column_name(inner),
        _ => None,
    }
}

pub fn is_grouped(select: &Select) -> bool {
    !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty())
}

pub fn is_subquery(expr: &Expr) -> bool {
    matches!(expr, Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. })
}

/// Whether it is a call of an aggregate or a window function.
pub fn spans_rows(expr: &Expr) -> bool {
    let Expr::Function(call) = expr else { return false };
    let name = call.name.to_string().to_lowercase();
    call.over.is_some()
        || (all_default_aggregate_functions().iter())
            .any(|it| it.name() == name || it.aliases().contains(&name))
}

/// An expression's text, less what two spellings of it may differ in.
pub fn outline(whole: &Expr, with_casts: bool) -> String {
    let mut whole = whole.clone();
    let _ = visit_expressions_mut(&mut whole, |expr| {
        match expr {
            Expr::CompoundIdentifier(parts) => {
                *expr = Expr::Identifier(parts.remove(parts.len() - 1))
            }
            Expr::Nested(inner) => *expr = (**inner).clone(),
            Expr::Cast { expr: inner, .. } if !with_casts => *expr = (**inner).clone(),
            _ if is_subquery(expr) && !with_casts => *expr = Expr::value(Value::Null),
            _ => {}
        }
        GO_ON
    });
    whole.to_string().to_lowercase().replace('"', "")
}

/// Knows which names of types mean the same.
#[derive(Clone, Copy)]
pub struct Types<'a>(pub &'a SessionState);

impl Types<'_> {
    /// That of the planned type. The 256-bit types have none, and only one spelling.
    pub fn name(self, ty: &DataType) -> String {
        let schema = DFSchema::empty();
        let planned = self.0.create_logical_expr(&format!("CAST(NULL AS {ty})"), &schema);
        planned
            .and_then(|it| it.get_type(&schema))
            .map_or_else(|_| ty.to_string().to_lowercase(), |it| it.to_string())
    }

    /// Equal for expressions that differ only in brackets, and in how names and casts are written.
    pub fn spelling(self, expr: &Expr) -> Expr {
        let mut expr = expr.clone();
        let _ = visit_expressions_mut(&mut expr, |part| {
            match part {
                Expr::Nested(inner) => *part = (**inner).clone(),
                Expr::Identifier(name) => *name = Ident { span: name.span, ..quoted(normal(name)) },
                Expr::Function(call) => call.name = quoted(parts(&call.name).join(".")).into(),
                Expr::Cast { kind, data_type, .. } => {
                    *data_type = DataType::Custom(quoted(self.name(data_type)).into(), Vec::new());
                    if *kind == CastKind::DoubleColon {
                        *kind = CastKind::Cast;
                    }
                }
                _ => {}
            }
            GO_ON
        });
        expr
    }
}

/// The options of a `*` without these columns.
pub fn excluding(columns: impl Iterator<Item = Ident>) -> WildcardAdditionalOptions {
    let columns = columns.map(ObjectName::from).collect_vec();
    let opt_exclude = (!columns.is_empty()).then_some(ExcludeSelectItem::Multiple(columns));
    WildcardAdditionalOptions { opt_exclude, ..Default::default() }
}

pub fn select_from(items: Vec<SelectItem>, table: TableFactor) -> Box<Query> {
    let mut query = plain_query();
    if let SetExpr::Select(select) = &mut *query.body {
        (select.projection, select.from[0].relation) = (items, table);
    }
    query
}

/// One `SELECT` from one table, with no other clause.
pub fn plain_query() -> Box<Query> {
    let parser = Parser::new(&GenericDialect).try_with_sql("SELECT * FROM t");
    parser.and_then(|mut it| it.parse_query()).expect("it is valid")
}
