//! Infers the kind of an expression from those of the columns that it may name.

use std::cell::RefCell;

use arrow::datatypes::DataType;
use datafusion::common::utils::base_type;
use datafusion::common::{Column, DFSchema, DFSchemaRef, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, Subquery};

use super::cuts::Cuts;
use super::exact::Exact;
use super::kind::{Convention, Kind};
use super::order_guard::OrderGuard;
use super::{doubles, implicit, text};
use crate::arithmetic::{Arithmetic, Operation};
use crate::bytes::{has_leaf, is_bytes, is_text};
use crate::decode::Decode;
use crate::numbers::{Convert, Target};
use crate::provenance::UnlessHex;
use crate::reading::is_decimal_constant;
use crate::rewrite::call_of;
use crate::slices::{Slice, Slicer};
use crate::types::ADDRESS;

/// Functions that give one of their arguments, or items of them. So do those named `array_...`.
const PASSING: [&str; 14] = [
    "any_value",
    "coalesce",
    "first_value",
    "flatten",
    "greatest",
    "lag",
    "last_value",
    "lead",
    "least",
    "make_array",
    "max",
    "min",
    "nth_value",
    "nullif",
];

pub fn passes_on(function: &str) -> bool {
    PASSING.contains(&function) || function.starts_with("array_")
}

/// Whether it gives a part of a struct or a map.
fn takes_apart(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(it) if it.name() == "get_field" || it.name().starts_with("map_"))
}

/// A plan's columns.
#[derive(Clone)]
pub struct Relation {
    pub schema: DFSchemaRef,
    pub kinds: Vec<Kind>,
}

/// Looks in `relations` from the last to the first.
pub fn find(relations: &[Relation], column: &Column) -> Option<Kind> {
    let kind = |relation: &Relation, at: Option<usize>| Some(relation.kinds[at?].clone());
    let exact = |it: &Relation| {
        let mut columns = it.schema.iter();
        kind(
            it,
            columns.position(|(table, field)| {
                table == column.relation.as_ref() && *field.name() == column.name
            }),
        )
    };
    let loose = |it: &Relation| kind(it, it.schema.maybe_index_of_column(column));
    relations.iter().rev().find_map(exact).or_else(|| relations.iter().rev().find_map(loose))
}

/// What the expressions of one node see.
pub struct Scope<'a> {
    pub schema: DFSchema,
    pub inputs: &'a [Relation],
    pub outer: &'a [Relation],
    /// The subqueries that have been resolved so far, and their columns' kinds.
    pub subqueries: Vec<(Subquery, Vec<Kind>)>,
    /// The cuts in other nodes whose digits this one casts.
    pub cast_cuts: RefCell<Cuts>,
    pub exact: Option<Exact>,
}

impl Scope<'_> {
    /// Whatever leaves an expression without a type is reported by the analyser.
    pub fn data_type(&self, expr: &Expr) -> DataType {
        expr.get_type(&self.schema).unwrap_or(DataType::Null)
    }

    pub fn subquery(&self, subquery: &Subquery) -> &[Kind] {
        let found = self.subqueries.iter().rfind(|known| known.0.subquery == subquery.subquery);
        found.map_or(&[], |known| &known.1)
    }

    /// Takes an expression that has been resolved.
    pub fn kind(&self, expr: &Expr) -> Kind {
        match self.exact {
            Some(_) => self.as_written(expr),
            None => Kind::any_of([self.as_written(expr), implicit::rounding(expr, self)]),
        }
    }

    fn as_written(&self, expr: &Expr) -> Kind {
        match expr {
            Expr::Alias(alias) => self.kind(&alias.expr),
            Expr::Column(column) => find(self.inputs, column).unwrap_or(Kind::Unknown),
            Expr::OuterReferenceColumn(_, column) => {
                find(self.outer, column).unwrap_or(Kind::Unknown)
            }
            Expr::ScalarSubquery(rows) => {
                self.subquery(rows).first().cloned().unwrap_or(Kind::Unknown)
            }
            Expr::Literal(value, _) if value.is_null() => Kind::Null,
            Expr::Literal(..) if let Some(bytes) = constant_bytes(expr) => Kind::Fixed(bytes.len()),
            Expr::Literal(..) if constant_text(expr).is_some_and(is_decimal_constant) => {
                Kind::DecimalText
            }
            Expr::Literal(..) => Kind::Unknown,
            Expr::ScalarFunction(call)
                if let Some(words) = self.exact.and_then(|it| it.0(&call.func)) =>
            {
                words.kind(&call.args, self)
            }
            _ if !takes_apart(expr) && base_type(&self.data_type(expr)).is_floating() => {
                doubles::kind(expr, self)
            }
            Expr::Cast(cast) => self.cast(&cast.expr, cast.field.data_type()),
            Expr::TryCast(cast) => self.cast(&cast.expr, cast.field.data_type()),
            Expr::Case(case) => {
                let results = case.when_then_expr.iter().map(|(_, result)| result);
                Kind::any_of(results.chain(&case.else_expr).map(|result| self.kind(result)))
            }
            Expr::ScalarFunction(call) => self.call(expr, call),
            Expr::AggregateFunction(call) => self.passed(call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => self.passed(call.fun.name(), &call.params.args),
            Expr::BinaryExpr(it)
                if it.op == Operator::StringConcat && self.data_type(expr).is_nested() =>
            {
                Kind::any_of([self.kind(&it.left), self.kind(&it.right)])
            }
            Expr::BinaryExpr(_) if is_bytes(&self.data_type(expr)) => Kind::untyped(true),
            Expr::BinaryExpr(it) if it.op == Operator::StringConcat => {
                text::joined(&[&it.left, &it.right], self)
            }
            _ => Kind::Unknown,
        }
    }

    fn cast(&self, value: &Expr, to: &DataType) -> Kind {
        let from = self.data_type(value);
        if base_type(&from).is_numeric() && is_text(&base_type(to)) {
            return Kind::DecimalText;
        }
        if from.is_temporal() && is_text(to) {
            return Kind::NoHex;
        }
        let same = |test: fn(&DataType) -> bool| test(&from) && test(to);
        let keeps = from.is_null() || same(is_bytes) || same(is_text) || same(DataType::is_nested);
        match keeps {
            true => self.kind(value),
            false if has_leaf(to, is_text) => text::of_parts([self.kind(value)]),
            false => Kind::Unknown,
        }
    }

    fn call(&self, expr: &Expr, call: &ScalarFunction) -> Kind {
        if let Some((arithmetic, _)) = call_of::<Arithmetic>(expr) {
            return match arithmetic.operation {
                Operation::SortKey => Kind::SortKey,
                Operation::Sign | Operation::Digits => Kind::Unknown,
                Operation::HighHalf | Operation::LowHalf => {
                    Kind::Half { signed: arithmetic.signed }
                }
                _ => Kind::Number { signed: arithmetic.signed },
            };
        }
        if call_of::<Convert>(expr).is_some_and(|it| it.0.target == Target::Text) {
            return Kind::DecimalText;
        }
        // Its cut has been checked.
        if call_of::<UnlessHex>(expr).is_some() {
            return Kind::Unknown;
        }
        if let Some((_, [value])) = call_of::<OrderGuard>(expr) {
            return self.kind(value);
        }
        if let Some((slicer, arguments)) = call_of::<Slicer>(expr) {
            return match (slicer.slice, arguments) {
                (Slice::Address, _) => Kind::Address,
                (Slice::Reverse, [whole]) => {
                    self.kind(whole).width().map_or(Kind::untyped(true), Kind::Cut)
                }
                (Slice::Substring, [key, _]) if self.kind(key) == Kind::SortKey => {
                    Kind::Number { signed: true }
                }
                (Slice::Substring, [whole, place @ ..]) => {
                    let kind = self.kind(whole);
                    let stored = kind.may_hide_sign() || kind == Kind::Unknown;
                    match place.get(1).and_then(Expr::as_literal) {
                        Some(ScalarValue::Int64(Some(len @ 1..=32))) => match *len as usize {
                            len if stored && len != ADDRESS => Kind::Cut(len),
                            len => Kind::Fixed(len),
                        },
                        _ => Kind::untyped(stored),
                    }
                }
                _ => Kind::Unknown,
            };
        }
        if let Some((decode, [signature, ..])) = call_of::<Decode>(expr) {
            let Ok(bound) = decode.bind(signature.as_literal()) else { return Kind::Unknown };
            let fields = bound.decoder.arguments.iter();
            return Kind::Struct(
                fields.map(|it| (it.name.clone(), Kind::decoded(&it.ty))).collect(),
            );
        }
        match (call.name(), &call.args[..]) {
            ("get_field", [whole, path @ ..]) => {
                path.iter().fold(self.kind(whole), |kind, name| {
                    kind.field(constant_text(name).unwrap_or_default())
                })
            }
            ("struct", values) => Kind::Struct(
                values
                    .iter()
                    .enumerate()
                    .map(|(at, it)| (format!("c{at}"), self.kind(it)))
                    .collect(),
            ),
            ("named_struct", parts) => {
                let field = |[name, value]: &[Expr; 2]| {
                    (constant_text(name).unwrap_or_default().to_owned(), self.kind(value))
                };
                Kind::Struct(parts.as_chunks().0.iter().map(field).collect())
            }
            ("map", [keys, values]) => Kind::Struct(vec![
                ("key".into(), self.kind(keys)),
                ("value".into(), self.kind(values)),
            ]),
            ("map_keys", [map]) => self.kind(map).field("key"),
            ("map_values" | "map_extract", [map, ..]) => self.kind(map).field("value"),
            ("map_entries", [map]) => self.kind(map),
            ("arrays_zip", lists) => Kind::Struct(
                (1..).zip(lists).map(|(at, it)| (format!("{at}"), self.kind(it))).collect(),
            ),
            ("sha224" | "sha256" | "sha384" | "sha512" | "digest", _) => Kind::Bytes,
            ("keccak256" | "event_topic", _) => Kind::Named(Convention::Hash),
            ("unhex" | "decode", _) => Kind::untyped(true),
            ("call_selector", _) => Kind::Fixed(4),
            (name, arguments) if passes_on(name) => self.passed(name, arguments),
            (name, arguments) => {
                text::of_call(expr, name, arguments, self).unwrap_or(Kind::Unknown)
            }
        }
    }

    fn passed(&self, name: &str, arguments: &[Expr]) -> Kind {
        let kinds =
            |values: &mut dyn Iterator<Item = &Expr>| Kind::any_of(values.map(|it| self.kind(it)));
        // The other arguments are places and counts.
        let is_value = |it: &&Expr| !matches!(self.data_type(it), ty if ty.is_numeric() || ty == DataType::Boolean);
        match name {
            "sum" | "nullif" | "array_sort" | "array_except" | "array_intersect" => {
                kinds(&mut arguments.iter().take(1))
            }
            _ if name.starts_with("array_remove") => kinds(&mut arguments.iter().take(1)),
            "array_length" | "array_ndims" | "array_dims" => Kind::Unknown,
            "array_to_string" | "string_agg" => {
                text::of_parts(arguments.iter().map(|it| self.kind(it)))
            }
            _ if name.starts_with("array_has") || name.starts_with("array_position") => {
                Kind::Unknown
            }
            _ if passes_on(name) => kinds(&mut arguments.iter().filter(is_value)),
            _ => Kind::Unknown,
        }
    }
}

fn constant(expr: &Expr, of_type: fn(&DataType) -> bool) -> Option<&ScalarValue> {
    match expr {
        Expr::Literal(value, _) => Some(value).filter(|it| of_type(&it.data_type())),
        Expr::Cast(cast) if of_type(cast.field.data_type()) => constant(&cast.expr, of_type),
        _ => None,
    }
}

pub fn constant_text(expr: &Expr) -> Option<&str> {
    constant(expr, is_text)?.try_as_str()?
}

pub fn constant_bytes(expr: &Expr) -> Option<&[u8]> {
    match constant(expr, is_bytes)? {
        ScalarValue::Binary(bytes) | ScalarValue::BinaryView(bytes) => bytes.as_deref(),
        _ => None,
    }
}
