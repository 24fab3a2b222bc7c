//! What Trino's types and functions say of a value, beyond the type that holds it.

use rebundle_abi::{Digits, Words};
use rebundle_model::schema::ColumnKind;

use crate::deeper;
use crate::expr::{Expr, Node};
use crate::types::{Type, field_name};
use crate::value::Value;

/// The text that these give may be hex without `0x`, or a piece of hex.
const CUTTING: [&str; 12] = [
    "ltrim",
    "regexp_extract",
    "regexp_extract_all",
    "regexp_replace",
    "regexp_split",
    "replace",
    "reverse",
    "rtrim",
    "substr",
    "substring",
    "to_hex",
    "trim",
];
const WORD_DIGITS: i64 = 64;

/// All that a table must remember, for the next query to read a column of this type as that.
pub fn of_type(ty: &Type) -> Words {
    of_parts(ty, &|ty| match ty {
        Type::Integer(8) => Words::Stored(ColumnKind::Tinyint),
        Type::Integer(16) => Words::Stored(ColumnKind::Smallint),
        Type::Integer(64) => Words::Stored(ColumnKind::Bigint),
        Type::Json => Words::Stored(ColumnKind::Json),
        Type::Timestamp { digits, .. } => ColumnKind::TIMESTAMPS
            .get(usize::from(*digits))
            .map_or(Words::None, |it| Words::Stored(*it)),
        _ => Words::None,
    })
}

/// Of what a program with this `body` gives.
pub fn of_program(body: &Expr) -> Words {
    let digits = digits(body);
    of_parts(&body.ty, &|ty| if is_text(ty) { Words::Text(digits) } else { Words::None })
}

fn of_parts(ty: &Type, other: &dyn Fn(&Type) -> Words) -> Words {
    match ty {
        Type::Word { signed } => Words::Number { signed: *signed },
        Type::Array(item) => of_parts(item, other),
        Type::Map(key, value) => Words::Fields(vec![
            ("key".into(), of_parts(key, other)),
            ("value".into(), of_parts(value, other)),
        ]),
        Type::Row(fields) => {
            let field =
                |(at, (name, ty)): (_, &(_, _))| (field_name(name, at), of_parts(ty, other));
            Words::Fields(fields.iter().enumerate().map(field).collect())
        }
        _ => other(ty),
    }
}

fn is_text(ty: &Type) -> bool {
    matches!(ty, Type::Varchar(_) | Type::Json)
}

fn digits(text: &Expr) -> Digits {
    let operands = text.operands();
    let is = |at: usize, test: fn(&Value) -> bool| operands[at].known().is_some_and(test);
    let separates =
        |it: &Value| !it.text().is_empty() && !it.text().contains(char::is_alphanumeric);
    let own = match if let Node::Call(operation, _) = &text.node { &*operation.name } else { "" } {
        name if CUTTING.contains(&name) && !matches!(operands[0].ty, Type::Array(_)) => Digits::Cut,
        "to_base" if !is(1, |it| it.int() == 10) => Digits::Cut,
        "split" | "split_part" if !is(1, separates) => Digits::Cut,
        "lpad" | "rpad" if !is(1, |it| it.int() % WORD_DIGITS != 0) => Digits::Padded,
        "format" if is(0, |it| it.text().contains("%0")) => Digits::Padded,
        _ => Digits::Kept,
    };
    let parts = operands.iter().filter(|it| it.ty.has(is_text));
    parts.map(|it| deeper(|| digits(it))).fold(own, Ord::max)
}
