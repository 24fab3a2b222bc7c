//! Casts, and the conversions that need none.

use arrow::datatypes::DataType;
use itertools::Itertools;

use super::exact::{
    Exact, in_type, integer, narrowed, out_of_range, padded, rescaled, short, within,
};
use super::{json_casts, maps, number_text, time_text, times};
use crate::emit::integer_name;
use crate::expr::{Expr, Layout, Node, Operation};
use crate::shortcuts::{Miss, Shortcut, map, tried};
use crate::types::Type;
use crate::value::{Outcome, Owned, Value, fail, ok, or_null};
use crate::{Result, invalid, unsupported};

/// `what` names the place that needs one type.
pub fn common_type<'a>(types: impl IntoIterator<Item = &'a Type>, what: &str) -> Result<Type> {
    types.into_iter().try_fold(Type::Unknown, |all, ty| match all.common(ty) {
        Some(both) => Ok(both),
        None => invalid(format!("{what} cannot have both {all} and {ty}")),
    })
}

pub fn unify(values: Vec<Expr>, what: &str) -> Result<(Vec<Expr>, Type)> {
    let ty = common_type(values.iter().map(|it| &it.ty), what)?;
    Ok((values.into_iter().map(|it| coerce(it, &ty)).collect(), ty))
}

/// Takes a type that it converts to.
pub fn coerce(value: Expr, to: &Type) -> Expr {
    converted(value, to, false)
}

pub fn cast(value: Expr, to: &Type, is_try: bool) -> Result<Expr> {
    if !can_cast(&value.ty, to) {
        return unsupported(format!("a cast of {} to {to}", value.ty));
    }
    // A table's decimal that is marked as a `BIGINT` is stored as one again, if a cast asks for that.
    if value.ty == *to
        && to.has(|it| matches!(it, Type::Integer(_)))
        && matches!(value.layout(), Layout::Stored(it) if has_decimal(&it))
    {
        let same = Operation::new(&format!("cast to {to}"), |it: &[Value]| Ok(it[0].owned()));
        return Ok(same.native(Some("$1")).call([value], to.clone()));
    }
    Ok(converted(value, to, is_try))
}

fn has_decimal(stored: &DataType) -> bool {
    match stored {
        DataType::List(part) | DataType::Map(part, _) => has_decimal(part.data_type()),
        DataType::Struct(fields) => fields.iter().any(|it| has_decimal(it.data_type())),
        plain => plain.is_decimal(),
    }
}

fn converted(value: Expr, to: &Type, is_try: bool) -> Expr {
    use Type::*;
    let (from, gives) = (value.ty.clone(), to.without_lengths());
    if from == *to {
        return value;
    }
    if from == Unknown && !matches!(value.node, Node::Call(..) | Node::Form(..)) {
        return Expr::constant(Value::Null, gives);
    }
    let word = |signed: &bool| if *signed { "int256" } else { "uint256" };
    let (native, is_total) = match (&from, to) {
        (Timestamp { digits, zoned }, Timestamp { digits: more, zoned: same })
            if digits <= more && zoned == same && matches!(value.node, Node::Sql(..)) =>
        {
            return Expr { ty: gives, ..value };
        }
        (Integer(few), Integer(bits)) => {
            (Some(format!("CAST($1 AS {})", integer_name(*bits))), few < bits)
        }
        (Integer(_), Varchar(None)) => (Some("CAST($1 AS VARCHAR)".into()), true),
        (Varbinary, Varchar(None)) => (Some("hex($1)".into()), true),
        (Integer(_), Double) => (Some("CAST($1 AS DOUBLE)".into()), true),
        (Integer(_) | Word { .. }, Word { signed }) => {
            (Some(format!("to_{}($1)", word(signed))), false)
        }
        (Word { signed }, Double) => (Some(format!("{}_to_double($1)", word(signed))), true),
        (Word { signed }, Varchar(None)) => (Some(format!("{}_to_text($1)", word(signed))), true),
        _ => (None, from.converts_to(to) || *to == Varchar(None) && from != Json),
    };
    let shortcut = shortcut(&from, to).map(|it| if is_try { tried(it) } else { it });
    let (name, to) = (format!("{}cast to {to}", if is_try { "try " } else { "" }), to.clone());
    let kernel = move |it: &[Value]| {
        let outcome = convert(&it[0], &from, &to);
        if is_try { or_null(outcome) } else { outcome }
    };
    let operation = Operation::new(&name, kernel).native(native.filter(|_| is_total || !is_try));
    operation.shortcut(shortcut).on_stored().partial(!is_total && !is_try).call([value], gives)
}

fn shortcut(from: &Type, to: &Type) -> Option<Shortcut> {
    use Type::*;
    Some(match (from.clone(), to.clone()) {
        (Integer(_), Integer(bits)) => map(move |it| narrowed(it, bits).ok_or(Miss::Fails)),
        (Integer(_), Double) => map(|it: i64| Ok(it as f64)),
        (Decimal(most, scale), Double) => {
            map(move |it| as_double(it, most, scale).ok_or(Miss::Unknown))
        }
        (Integer(_) | Decimal(..), Decimal(most, scale)) => {
            let own = from.as_decimal().filter(|it| it.1 <= scale)?.1;
            map(move |it| {
                rescaled((it, own), scale).and_then(|it| within(it, most)).ok_or(Miss::Fails)
            })
        }
        _ => return None,
    })
}

/// Trino divides a decimal of up to 18 digits, and gives the nearest double for a longer one. One division
/// gives that too, if doubles hold both of its sides.
#[inline]
fn as_double(digits: i128, most: u8, scale: u8) -> Option<f64> {
    match scale {
        0 => Some(digits as f64),
        ..=18 if most <= 18 || digits.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS => {
            Some(digits as i64 as f64 / 10_i64.pow(scale.into()) as f64)
        }
        _ => None,
    }
}

fn can_cast(from: &Type, to: &Type) -> bool {
    use Type::*;
    let is_plain = |it: &Type| it.is_number() || *it == Boolean;
    match (from, to) {
        (Unknown, _) | (Json, Json) | (Varbinary, Varbinary) => true,
        (Json, _) => json_casts::reads(to),
        (_, Json) => json_casts::writes(from),
        (Varchar(_), _) => is_plain(to) || to.is_time() || matches!(to, Varchar(_) | Varbinary),
        (_, Varchar(_)) => is_plain(from) || from.is_time() || *from == Varbinary,
        (Word { .. }, Varbinary) | (Varbinary, Word { .. }) => true,
        (Array(_), Array(_)) | (Map(..), Map(..)) | (Row(_), Row(_)) => {
            let (from, to) = (from.parts(), to.parts());
            from.len() == to.len() && from.iter().zip(to).all(|(from, to)| can_cast(from, to))
        }
        _ => is_plain(from) && is_plain(to) || from.is_time() && to.is_time(),
    }
}

pub fn convert(value: &Value, from: &Type, to: &Type) -> Outcome {
    use Type::*;
    match (from, to) {
        _ if value.is_null() || from == to => Ok(value.owned()),
        (Json, _) => json_casts::read(value.text(), to),
        (_, Json) => json_casts::write(value, from),
        (Varchar(_), _) => parse(value.text(), to),
        (_, Varchar(length)) => match print(value, from)? {
            text if length.is_some_and(|it| text.len() > it) => out_of_range(text, to),
            text => ok(text),
        },
        (Array(from), Array(to)) => value.list().iter().map(|it| convert(it, from, to)).collect(),
        (Row(_), Row(_)) => fields(value, from, to),
        (Map(..), Map(..)) => {
            maps::of_entries(value.list().iter().map(|it| fields(it, from, to)).try_collect()?)
        }
        (Date | Timestamp { .. }, _) => times::convert(value.int(), from, to),
        (Word { .. }, Varbinary) => Ok(value.owned()),
        (Varbinary, _) => super::bytes::number(value.bytes(), to),
        (Real | Double, _) => of_double(value.double(), from, to),
        (Integer(_), Integer(bits)) => integer(value.int().into(), *bits),
        (Integer(_), Word { signed }) if *signed || value.int() >= 0 => {
            ok(padded(&value.int().to_be_bytes(), if value.int() < 0 { 0xff } else { 0 }))
        }
        (Integer(_), Double) => ok(value.int() as f64),
        (Integer(_), Real) => ok(f64::from(value.int() as f32)),
        (Decimal(most, scale), Double)
            if let Some(it) = as_double(value.decimal(), *most, *scale) =>
        {
            ok(it)
        }
        (Decimal(..=18, scale), Real) => {
            ok(f64::from(value.decimal() as f32 / 10_i64.pow((*scale).into()) as f32))
        }
        (Integer(_) | Decimal(..), Decimal(_, scale))
            if let Some(digits) = short(value, from).and_then(|it| rescaled(it, *scale))
                && let Some(decimal) = in_type(digits, to) =>
        {
            Ok(decimal)
        }
        (_, Real | Double) => parse(&Exact::of(value, from).to_string(), to),
        (_, Boolean) => ok(!Exact::of(value, from).is_zero()),
        _ => Exact::of(value, from).to(to),
    }
}

fn fields(row: &Value, from: &Type, to: &Type) -> Outcome {
    let types = from.parts().into_iter().zip(to.parts());
    row.list().iter().zip(types).map(|(it, (from, to))| convert(it, from, to)).collect()
}

fn of_double(value: f64, from: &Type, to: &Type) -> Outcome {
    match to {
        Type::Boolean => ok(value != 0.0),
        Type::Real | Type::Double => Ok(float(value, to)),
        _ if !value.is_finite() => out_of_range(value, to),
        Type::Integer(bits) => integer(value.round() as i128, *bits),
        _ => Exact::parse(&shortest(value, from)).expect("it is finite").to(to),
    }
}

/// Rounded to a `REAL`, if that is its type.
pub fn float(value: f64, ty: &Type) -> Owned {
    Value::Double(if *ty == Type::Real { f64::from(value as f32) } else { value })
}

/// The fewest digits that give it, as in `1.5E0`.
fn shortest(value: f64, ty: &Type) -> String {
    if *ty == Type::Real { format!("{:E}", value as f32) } else { format!("{value:E}") }
}

/// As a cast writes it, such as `6.4E1`.
pub fn double_text(value: f64, ty: &Type) -> String {
    match shortest(value, ty) {
        text if value.is_infinite() => text.replace("inf", "Infinity"),
        text if value == 0.0 || text.contains('.') => text,
        text => text.replace('E', ".0E"),
    }
}

pub fn print(value: &Value, ty: &Type) -> Outcome<String> {
    Ok(match ty {
        Type::Boolean => value.boolean().to_string(),
        Type::Integer(_) => value.int().to_string(),
        Type::Real => {
            let rounded = format!("{:.6E}", value.double()).parse().unwrap_or(f64::NAN);
            double_text(rounded, &Type::Double)
        }
        Type::Double => double_text(value.double(), ty),
        Type::Varchar(_) | Type::Json => value.text().to_owned(),
        Type::Varbinary => const_hex::encode_prefixed(value.bytes()),
        Type::Date | Type::Timestamp { .. } => time_text::print(value.int(), ty)?,
        _ => Exact::of(value, ty).to_string(),
    })
}

pub fn parse(text: &str, to: &Type) -> Outcome {
    let value = match to {
        Type::Varchar(length) => {
            let end = length.and_then(|it| text.char_indices().nth(it));
            Some(text[..end.map_or(text.len(), |it| it.0)].into())
        }
        Type::Varbinary => Some(text.as_bytes().into()),
        Type::Boolean => match &*text.to_ascii_lowercase() {
            "t" | "true" | "1" => Some(true.into()),
            "f" | "false" | "0" => Some(false.into()),
            _ => None,
        },
        Type::Date | Type::Timestamp { .. } => time_text::parse(text, to)?,
        _ => number_text::parse(text, to)?,
    };
    value.map_or_else(|| fail(format!("'{text:.100}' cannot be cast to {to}")), Ok)
}
