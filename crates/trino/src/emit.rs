//! Writes expressions in the default dialect, and collects the programs that they call.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::logical_expr::{ScalarUDF, ScalarUDFImpl};
use itertools::Itertools;

use crate::expr::{Expr, Form, Layout, Node};
use crate::program::Program;
use crate::types::Type;
use crate::value::{Owned, Value};
use crate::{Result, deeper, unsupported};

/// A condition that may fail is shielded by at most so many of those before it.
const MAX_SHIELDS: usize = 16;
const MAX_SQL_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct Emitter {
    programs: BTreeMap<String, ScalarUDF>,
}

pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

pub fn integer_name(bits: u8) -> &'static str {
    match bits {
        8 => "TINYINT",
        16 => "SMALLINT",
        32 => "INT",
        _ => "BIGINT",
    }
}

impl Emitter {
    pub fn functions(self) -> Vec<ScalarUDF> {
        self.programs.into_values().collect()
    }

    /// Its values are then in the usual layout.
    pub fn usual(&mut self, expr: &Expr) -> Result<String> {
        match (&expr.node, &expr.ty) {
            (Node::Sql(_, Layout::Usual), _) | (_, Type::Other(_)) => self.sql(expr),
            (Node::Sql(text, _), Type::Integer(bits)) => {
                Ok(format!("CAST({text} AS {})", integer_name(*bits)))
            }
            (Node::Sql(..), ty) => self.program(expr, ty.arrow()),
            _ => self.sql(expr),
        }
    }

    /// As a key of a group or a sort, where a bare number would be a position.
    pub fn key(&mut self, expr: &Expr) -> Result<String> {
        match (&expr.node, &expr.ty) {
            (Node::Constant(_), Type::Integer(64)) => self.program(expr, DataType::Int64),
            _ => self.sql(expr),
        }
    }

    /// Its values are then in its own [`Expr::layout`].
    pub fn sql(&mut self, expr: &Expr) -> Result<String> {
        let text = deeper(|| match &expr.node {
            Node::Sql(text, _) => Ok(text.to_string()),
            Node::Constant(value) if let Some(text) = literal(value, &expr.ty) => Ok(text),
            Node::Call(operation, operands) if let Some(template) = &operation.native => {
                let texts = match operation.takes_stored {
                    true => self.compared(operands)?,
                    false => self.all(operands)?,
                };
                Ok(filled(template, &texts))
            }
            Node::Form(form, operands) if *form != Form::Try => self.form(*form, operands),
            _ => self.program(expr, expr.ty.arrow()),
        })?;
        if text.len() > MAX_SQL_BYTES {
            return unsupported("an expression this large");
        }
        Ok(text)
    }

    fn all(&mut self, exprs: &[Expr]) -> Result<Vec<String>> {
        exprs.iter().map(|it| self.usual(it)).collect()
    }

    /// Leaves stored columns as they are where the planner compares them exactly, so that their
    /// statistics and keys are of use.
    pub fn compared(&mut self, operands: &[Expr]) -> Result<Vec<String>> {
        let columns = operands.iter().filter(|it| it.as_constant().is_none());
        let layout = columns.map(Expr::layout).all_equal_value().ok();
        let are_exact = |micros: i64| {
            let mut constants = operands.iter().filter_map(Expr::known);
            constants.all(|it| it.int() % micros == 0 && it.int().checked_mul(1000).is_some())
        };
        let stored = match (&operands[0].ty, layout) {
            (Type::Integer(_), _) => None,
            (_, Some(Layout::Stored(ty @ DataType::Timestamp(unit, _))))
                if are_exact(match unit {
                    TimeUnit::Second => 1_000_000,
                    TimeUnit::Millisecond => 1000,
                    TimeUnit::Microsecond | TimeUnit::Nanosecond => 1,
                }) =>
            {
                Some(ty)
            }
            _ if operands.len() == 1 => None,
            _ => return self.all(operands),
        };
        let text = |it: &Expr| match (&stored, it.as_constant()) {
            (Some(ty), Some(_)) => self.program(it, ty.clone()),
            _ => self.sql(it),
        };
        operands.iter().map(text).collect()
    }

    fn form(&mut self, form: Form, operands: &[Expr]) -> Result<String> {
        let texts = self.all(operands)?;
        if form == Form::Coalesce {
            return Ok(format!("coalesce({})", texts.join(", ")));
        }
        if let (Form::Case, (branches, [otherwise])) = (form, texts.as_chunks::<2>()) {
            let branches = branches.iter().map(|[test, then]| format!("WHEN {test} THEN {then} "));
            return Ok(format!("(CASE {}ELSE {otherwise} END)", branches.format("")));
        }
        // Trino stops at the first operand that decides, where the planner would compute them all.
        let (word, test, decided) =
            if form == Form::And { (" AND ", "NOT ", false) } else { (" OR ", "", true) };
        let shielded = operands.iter().zip(&texts).enumerate().map(|(at, (operand, text))| {
            let before = texts[..at].iter().rev().filter(|it| !it.contains("(SELECT "));
            let shields = before.take(MAX_SHIELDS).collect_vec();
            if shields.is_empty() || !may_fail(operand) || may_join(operand) {
                return text.clone();
            }
            let shields = shields.iter().rev().map(|it| format!("WHEN {test}{it} THEN {decided} "));
            format!("(CASE {}ELSE {text} END)", shields.format(""))
        });
        Ok(format!("({})", shielded.format(word)))
    }

    fn program(&mut self, expr: &Expr, gives: DataType) -> Result<String> {
        let mut inputs = Vec::new();
        let body = match &expr.node {
            Node::Variable(_) | Node::Lambda(..) => {
                return unsupported("a lambda's variable in a subquery or an aggregate");
            }
            Node::Call(operation, operands) => {
                let operands = operands.iter().map(|it| match it.node {
                    Node::Constant(_) | Node::Lambda(..) => with_inputs(it, &mut inputs),
                    _ => input(it, &mut inputs),
                });
                Expr {
                    ty: expr.ty.clone(),
                    node: Node::Call(operation.clone(), operands.collect()),
                }
            }
            _ => with_inputs(expr, &mut inputs),
        };
        if let Some(ty) = inputs.iter().map(|it| &it.ty).find(|it| matches!(it, Type::Other(_))) {
            return unsupported(format!("computing with a column of the type {ty}"));
        }
        if has_free_variable(&body, 0) {
            return unsupported("a lambda's variable in a subquery or an aggregate");
        }
        let mut arguments = inputs.iter().map(|it| self.sql(it)).collect::<Result<Vec<_>>>()?;
        if arguments.is_empty() {
            arguments.push("NULL".into());
        }
        let program = Program::new(body, inputs.into_iter().map(|it| it.ty).collect(), gives);
        let call = format!("{}({})", quoted(program.name()), arguments.join(", "));
        self.programs.insert(program.name().to_owned(), program.into());
        Ok(call)
    }
}

fn input(expr: &Expr, inputs: &mut Vec<Expr>) -> Expr {
    let at = inputs.iter().position(|it| it == expr).unwrap_or_else(|| {
        inputs.push(expr.clone());
        inputs.len() - 1
    });
    Expr { ty: expr.ty.clone(), node: Node::Input(at) }
}

/// All of `expr` that a program can compute itself.
fn with_inputs(expr: &Expr, inputs: &mut Vec<Expr>) -> Expr {
    let mut each = |all: &[Expr]| all.iter().map(|it| deeper(|| with_inputs(it, inputs))).collect();
    let node = match &expr.node {
        Node::Sql(..) => return input(expr, inputs),
        Node::Call(operation, operands) => Node::Call(operation.clone(), each(operands)),
        Node::Form(form, operands) => Node::Form(*form, each(operands)),
        Node::Lambda(first, body) => Node::Lambda(*first, Arc::new(with_inputs(body, inputs))),
        other => other.clone(),
    };
    Expr { ty: expr.ty.clone(), node }
}

/// Whether it reads a variable of a lambda around it, inside `depth` of its own.
fn has_free_variable(expr: &Expr, depth: usize) -> bool {
    match &expr.node {
        Node::Variable(_) => depth == 0,
        Node::Lambda(first, _) if depth == 0 && *first > 0 => true,
        Node::Lambda(_, body) => has_free_variable(body, depth + 1),
        _ => expr.operands().iter().any(|it| has_free_variable(it, depth)),
    }
}

fn may_fail(expr: &Expr) -> bool {
    match &expr.node {
        Node::Form(Form::Try, _) => false,
        Node::Call(operation, _) if operation.is_partial => true,
        _ => expr.operands().iter().any(may_fail),
    }
}

/// A shield would hide the keys of a join.
fn may_join(expr: &Expr) -> bool {
    matches!(&expr.node, Node::Call(operation, sides)
        if &*operation.name == "=" && sides.iter().all(|it| it.as_constant().is_none()))
}

/// `$*` stands for all operands but the first.
fn filled(template: &str, operands: &[String]) -> String {
    let mut parts = template.split('$');
    let mut text = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        match part.as_bytes()[0] {
            b'*' => text += &operands[1..].join(", "),
            digit => text += &operands[usize::from(digit - b'1')],
        }
        text += &part[1..];
    }
    text
}

fn literal(value: &Owned, ty: &Type) -> Option<String> {
    Some(match (value, ty) {
        (Value::Null, Type::Unknown) => "NULL".into(),
        (Value::Boolean(it), _) => it.to_string(),
        (Value::Integer(it @ 0..), Type::Integer(64)) => it.to_string(),
        (Value::Integer(it), Type::Integer(bits)) if *it != i64::MIN => {
            format!("CAST({it} AS {})", integer_name(*bits))
        }
        (Value::Text(it), _) => format!("'{}'", it.replace('\'', "''")),
        (Value::Bytes(it), Type::Varbinary) => format!("X'{}'", const_hex::encode(it)),
        _ => return None,
    })
}
