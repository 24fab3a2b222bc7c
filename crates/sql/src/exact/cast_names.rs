//! Lets one query have both `sum(x)` and `sum(x::DOUBLE)`.
//!
//! DataFusion knows an aggregate, a window or an `unnest` by its text without casts, brackets and
//! subqueries. So it would find two columns of one name, or take two lists for one. In such calls each
//! of those is wrapped in a `CASE` that names it, and that the optimiser removes.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{BinaryOperator, CaseWhen, CastKind, Expr, Statement, Value};

use super::unnest_names::is_unnest;
use crate::syntax::{Types, is_subquery, outline, spans_rows};
use crate::visit::{visit_expressions, visit_expressions_mut};

const GO_ON: ControlFlow<()> = ControlFlow::Continue(());

pub fn name_casts(query: &mut Statement, types: Types) {
    let name_part = |expr: &mut Expr| name_part(expr, types);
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

fn name_part(expr: &mut Expr, types: Types) -> ControlFlow<()> {
    let label = match &*expr {
        Expr::Cast { kind: CastKind::TryCast | CastKind::SafeCast, data_type, .. } => {
            format!("TRY {}", types.name(data_type))
        }
        Expr::Cast { data_type, .. } => types.name(data_type),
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
fn disguise(expr: &mut Expr, label: String) {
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
