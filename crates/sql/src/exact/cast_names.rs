//! Lets one query have both `sum(x)` and `sum(x::DOUBLE)`.
//!
//! DataFusion knows an aggregate, a window or an `unnest` by its text without casts, brackets and
//! subqueries. So it would find two columns of one name, or take two lists for one. In such calls each
//! of those is wrapped in a `CASE` that names it, and that the optimiser removes.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::ControlFlow;

use datafusion::functions_aggregate::all_default_aggregate_functions;
use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{BinaryOperator, CaseWhen, CastKind, Expr, Statement, Value};

use super::unnest_names::{is_subquery, is_unnest};
use crate::visit::{visit_expressions, visit_expressions_mut};

const GO_ON: ControlFlow<()> = ControlFlow::Continue(());

pub fn name_casts(query: &mut Statement) {
    let mut meanings: HashMap<String, HashSet<String>> = HashMap::new();
    let _ = visit_expressions(query, |expr| {
        if is_known_by_text(expr) {
            let mut named = expr.clone();
            visit_expressions_mut(&mut named, name_part)?;
            meanings.entry(family(expr)).or_default().insert(outline(&named, true));
        }
        GO_ON
    });
    meanings.retain(|_, meanings| meanings.len() > 1);
    if meanings.is_empty() {
        return;
    }
    let _ = visit_expressions_mut(query, |expr| {
        if is_known_by_text(expr) && meanings.contains_key(&family(expr)) {
            visit_expressions_mut(expr, name_part)?;
        }
        GO_ON
    });
}

/// Equal for calls that may get one name. A list has too many spellings to tell.
fn family(call: &Expr) -> String {
    if is_unnest(call) { String::new() } else { outline(call, false) }
}

fn is_known_by_text(expr: &Expr) -> bool {
    spans_rows(expr) || is_unnest(expr)
}

/// Whether it is a call of an aggregate or a window function.
pub fn spans_rows(expr: &Expr) -> bool {
    let Expr::Function(call) = expr else { return false };
    let name = call.name.to_string().to_lowercase();
    call.over.is_some()
        || (all_default_aggregate_functions().iter())
            .any(|it| it.name() == name || it.aliases().contains(&name))
}

/// A call's text, less what two spellings of it may differ in.
pub fn outline(call: &Expr, with_casts: bool) -> String {
    let mut call = call.clone();
    let _ = visit_expressions_mut(&mut call, |expr| {
        drop_qualifiers(expr);
        match expr {
            Expr::Nested(inner) => *expr = (**inner).clone(),
            Expr::Cast { expr: inner, .. } if !with_casts => *expr = (**inner).clone(),
            _ if is_subquery(expr) && !with_casts => *expr = Expr::value(Value::Null),
            _ => {}
        }
        GO_ON
    });
    call.to_string().to_lowercase().replace('"', "")
}

pub fn drop_qualifiers(expr: &mut Expr) {
    if let Expr::CompoundIdentifier(parts) = expr {
        *expr = Expr::Identifier(parts.remove(parts.len() - 1));
    }
}

fn name_part(expr: &mut Expr) -> ControlFlow<()> {
    let label = match &*expr {
        Expr::Cast { kind: CastKind::TryCast | CastKind::SafeCast, data_type, .. } => {
            format!("TRY {data_type}")
        }
        Expr::Cast { data_type, .. } => data_type.to_string(),
        Expr::Nested(inner) if !is_closed(inner) => "()".into(),
        _ if is_subquery(expr) => {
            format!("{:x}", BuildHasherDefault::<DefaultHasher>::new().hash_one(expr.to_string()))
        }
        _ => return GO_ON,
    };
    disguise(expr, label);
    GO_ON
}

/// Whether brackets around it could change nothing.
fn is_closed(expr: &Expr) -> bool {
    use Expr::{Case, CompoundFieldAccess, CompoundIdentifier, Function, Identifier, Nested};
    matches!(expr, Expr::Value(_) | Identifier(_) | CompoundIdentifier(_) | Nested(_))
        || matches!(expr, Function(_) | Case { .. } | CompoundFieldAccess { .. })
}

/// Keeps its value, and gives it a text with `label` in it until the optimiser has run.
pub fn disguise(expr: &mut Expr, label: String) {
    let text = |text| Box::new(Expr::value(Value::SingleQuotedString(text)));
    let condition =
        Expr::BinaryOp { left: text(label), op: BinaryOperator::NotEq, right: text(String::new()) };
    only_when(expr, condition);
}

pub fn only_when(expr: &mut Expr, condition: Expr) {
    *expr = Expr::Case {
        case_token: AttachedToken::empty(),
        end_token: AttachedToken::empty(),
        operand: None,
        conditions: vec![CaseWhen { condition, result: expr.clone() }],
        else_result: None,
    };
}
