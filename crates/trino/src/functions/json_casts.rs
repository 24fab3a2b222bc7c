//! Casts from and to JSON.

use itertools::Itertools;

use super::casts::{convert, double_text, parse, print};
use super::json_text::{Json, Members, Parser, is_whole, of_double};
use super::maps;
use crate::types::{BIGINT, Type};
use crate::value::{Outcome, Owned, Value, fail, ok};

fn is_key(ty: &Type) -> bool {
    matches!(ty, Type::Varchar(_) | Type::Integer(_) | Type::Boolean)
}

pub fn reads(ty: &Type) -> bool {
    match ty {
        Type::Map(key, value) => is_key(key) && reads(value),
        Type::Array(_) | Type::Row(_) => ty.parts().into_iter().all(reads),
        _ => ty.is_number() || matches!(ty, Type::Boolean | Type::Varchar(None) | Type::Json),
    }
}

pub fn writes(ty: &Type) -> bool {
    match ty {
        Type::Map(key, value) => is_key(key) && writes(value),
        Type::Array(_) | Type::Row(_) => ty.parts().into_iter().all(writes),
        _ => reads(ty) || matches!(ty, Type::Unknown | Type::Date),
    }
}

pub fn read(text: &str, ty: &Type) -> Outcome {
    Parser(text)
        .first()
        .map_or_else(|| fail(format!("'{text:.100}' is not JSON")), |it| value(it, ty))
}

fn value(json: Json, ty: &Type) -> Outcome {
    let double = |digits: &str| digits.parse().unwrap_or(f64::NAN);
    match (json, ty) {
        (json, Type::Json) => ok(format!("{:#}", json.rewritten(Members::Sorted))),
        (Json::Null, _) => Ok(Value::Null),
        (Json::Array(items), Type::Array(item)) => {
            items.into_iter().map(|it| value(it, item)).collect()
        }
        (Json::Array(items), Type::Row(fields)) if items.len() == fields.len() => {
            items.into_iter().zip(fields).map(|(it, field)| value(it, &field.1)).collect()
        }
        (Json::Object(members), Type::Row(fields)) if fields.iter().all(|it| it.0.is_some()) => {
            let field = |(name, ty): &(Option<String>, Type)| match members
                .iter()
                .filter(|it| Some(it.0.to_lowercase()) == *name)
                .at_most_one()
            {
                Ok(member) => member.map_or(Ok(Value::Null), |it| value(it.1.clone(), ty)),
                Err(_) => fail("an object of JSON has a field twice"),
            };
            fields.iter().map(field).collect()
        }
        (Json::Object(members), Type::Map(key, item)) => {
            let entries = members
                .into_iter()
                .map(|(name, json)| ok(vec![parse(&name, key)?, value(json, item)?]));
            maps::of_entries(entries.collect::<Outcome<Vec<Owned>>>()?)
        }
        (Json::Text(text), _) if !ty.is_nested() => parse(&text, ty),
        (Json::Boolean(it), _) if !ty.is_nested() => {
            convert(&Value::Boolean(it), &Type::Boolean, ty)
        }
        (Json::Number(digits), Type::Boolean) if is_whole(&digits) => {
            ok(parse(&digits, &BIGINT)?.int() != 0)
        }
        (Json::Number(digits), Type::Boolean) => ok(double(&digits) != 0.0),
        (Json::Number(digits), Type::Varchar(_)) if !is_whole(&digits) => {
            ok(double_text(double(&digits), &Type::Double))
        }
        (Json::Number(digits), Type::Integer(_) | Type::Word { .. }) if !is_whole(&digits) => {
            convert(&Value::Double(double(&digits)), &Type::Double, ty)
        }
        (Json::Number(digits), _) if !ty.is_nested() => parse(&digits, ty),
        (json, _) => fail(format!("'{:.100}' cannot be cast to {ty}", json.to_string())),
    }
}

pub fn write(value: &Value, ty: &Type) -> Outcome {
    ok(json(value, ty)?.to_string())
}

fn json<'a>(value: &'a Value, ty: &Type) -> Outcome<Json<'a>> {
    Ok(match ty {
        _ if value.is_null() => Json::Null,
        Type::Boolean => Json::Boolean(value.boolean()),
        Type::Real | Type::Double => of_double(value.double(), ty),
        // It is written as it is.
        Type::Json => Json::Number(value.text().into()),
        Type::Array(item) => {
            Json::Array(value.list().iter().map(|it| json(it, item)).try_collect()?)
        }
        Type::Row(fields) => {
            let fields = value.list().iter().zip(fields);
            let members = fields.map(|(it, (name, ty))| {
                Ok((name.clone().unwrap_or_default().into(), json(it, ty)?))
            });
            Json::Object(members.collect::<Outcome<_>>()?)
        }
        Type::Map(key, item) => {
            let entries = value.list().iter().map(Value::list);
            let members = entries.map(|it| Ok((print(&it[0], key)?, json(&it[1], item)?)));
            let mut members = members.collect::<Outcome<Vec<_>>>()?;
            members.sort_by(|a, b| a.0.encode_utf16().cmp(b.0.encode_utf16()));
            Json::Object(members.into_iter().map(|(key, value)| (key.into(), value)).collect())
        }
        _ if ty.is_number() => Json::Number(print(value, ty)?.into()),
        _ => Json::Text(print(value, ty)?.into()),
    })
}
