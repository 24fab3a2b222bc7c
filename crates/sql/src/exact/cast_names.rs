//! Lets one query have both `sum(x)` and `sum(x::DOUBLE)`.
//!
//! DataFusion knows an aggregate or a window by its text without the casts, and so would find two
//! columns of one name. In such calls each cast is wrapped in a `CASE` that names its type, and
//! that the optimiser removes.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use datafusion::functions_aggregate::all_default_aggregate_functions;
use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CaseWhen, CastKind, Expr, Statement, Value, visit_expressions,
    visit_expressions_mut,
};

const GO_ON: ControlFlow<()> = ControlFlow::Continue(());

pub fn name_casts(query: &mut Statement) {
    let mut meanings: HashMap<String, HashSet<String>> = HashMap::new();
    let _ = visit_expressions(query, |expr| {
        if spans_rows(expr) {
            meanings.entry(outline(expr, false)).or_default().insert(outline(expr, true));
        }
        GO_ON
    });
    meanings.retain(|_, meanings| meanings.len() > 1);
    if meanings.is_empty() {
        return;
    }
    let _ = visit_expressions_mut(query, |expr| {
        if spans_rows(expr) && meanings.contains_key(&outline(expr, false)) {
            visit_expressions_mut(expr, wrap_cast)?;
        }
        GO_ON
    });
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
        match expr {
            Expr::CompoundIdentifier(parts) => {
                *expr = Expr::Identifier(parts.remove(parts.len() - 1))
            }
            Expr::Nested(inner) => *expr = (**inner).clone(),
            Expr::Cast { expr: inner, .. } if !with_casts => *expr = (**inner).clone(),
            _ => {}
        }
        GO_ON
    });
    call.to_string().to_lowercase().replace('"', "")
}

fn wrap_cast(expr: &mut Expr) -> ControlFlow<()> {
    if let Expr::Cast { kind, data_type, .. } = expr {
        let is_try = matches!(kind, CastKind::TryCast | CastKind::SafeCast);
        let label = format!("{}{data_type}", if is_try { "TRY " } else { "" });
        disguise(expr, label);
    }
    GO_ON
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
