//! Functions of JSON. Their paths are of members and items only.

use std::sync::LazyLock;

use itertools::Itertools;
use regex::Regex;

use super::json_text::{Json, Members, Parser, is_whole};
use super::{Overload, fitted, is, misused};
use crate::expr::{Expr, Operation};
use crate::types::{BIGINT, Type, VARCHAR};
use crate::value::{Failure, Outcome, Value, fail, ok};
use crate::{Result, unsupported};

pub const NAMES: &str = "json_extract json_extract_scalar json_query json_size json_value";

pub const OVERLOADS: &[Overload] = &[
    ("json_parse", "varchar -> json!", |it| {
        let mut parser = Parser(it[0].text());
        match parser.first().filter(|_| parser.peek().is_none()) {
            Some(json) => ok(json.rewritten(Members::Sorted).to_string()),
            None => fail(format!("'{:.100}' is not JSON", it[0].text())),
        }
    }),
    ("json_format", "json -> varchar", |it| Ok(it[0].owned())),
    ("json_array_length", "varchar -> bigint", array_length),
    ("json_array_length", "json -> bigint", array_length),
];

/// Its groups are a name after a dot, a number in brackets and a name in quotes.
static STEP: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"^(?:\.([A-Za-z0-9_]+)|\[([0-9]{1,9})\]|\["([^"\\]*)"\]|\."([^"\\]*)")"#)
        .expect("it is valid")
});

fn array_length(it: &[Value]) -> Outcome {
    ok(if let Some(Json::Array(items)) = Parser(it[0].text()).first() {
        Some(items.len())
    } else {
        None
    })
}

/// Each step's key, and whether it is an item's number. The `standard` quotes names in another way.
fn steps(path: &str, is_standard: bool) -> Option<Vec<(String, bool)>> {
    let (mut rest, mut steps) = (path.strip_prefix('$')?, Vec::new());
    while !rest.is_empty() {
        let found = STEP.captures(rest)?;
        let (group, key) = (1..=4).find_map(|at| Some((at, found.get(at)?.as_str())))?;
        let is_number = key.starts_with(|it: char| it.is_ascii_digit());
        let is_foreign =
            if is_standard { group == 3 || group == 1 && is_number } else { group == 4 };
        (!is_foreign).then_some(())?;
        steps.push((key.to_owned(), group == 2));
        rest = &rest[found.get_match().end()..];
    }
    Some(steps)
}

/// If it is a constant.
fn path<'a>(name: &str, arguments: &'a [Expr]) -> Result<Option<&'a str>> {
    match arguments {
        [json, path]
            if path.ty == VARCHAR && is(json, |it| matches!(it, Type::Varchar(_) | Type::Json)) =>
        {
            Ok(path.known().map(Value::text))
        }
        _ => misused(name, arguments),
    }
}

pub fn call(name: &str, arguments: &[Expr]) -> Result<Option<Expr>> {
    let (result, gives): (fn(Json) -> Value<'static>, _) = match name {
        "json_extract" => (|it| it.rewritten(Members::All).to_string().into(), Type::Json),
        "json_extract_scalar" => (|it| scalar(&it).into(), VARCHAR),
        "json_size" => {
            let size = |it: Json| match it {
                Json::Array(items) => items.len().into(),
                Json::Object(members) => members.len().into(),
                _ => Value::Integer(0),
            };
            (size, BIGINT)
        }
        _ => return json_query(name, arguments.to_vec(), false).map(Some),
    };
    let known = match path(name, arguments)?.map(|path| (path, steps(path, false))) {
        Some((path, None)) => return unsupported(format!("the path '{path}'")),
        known => known.and_then(|it| it.1),
    };
    let kernel = move |it: &[Value]| {
        let computed = known.is_none().then(|| steps(it[1].text(), false)).flatten();
        let Some(steps) = known.as_ref().or(computed.as_ref()) else {
            let cause = format!("the path '{:.100}' is not of members and items", it[1].text());
            return Err(Failure::Unsupported(cause));
        };
        let mut parser = Parser(it[0].text());
        let is_there = steps.iter().try_for_each(|(key, _)| parser.enter(key));
        ok(is_there
            .and_then(|()| if steps.is_empty() { parser.first() } else { parser.value(0) })
            .map(result))
    };
    Ok(Some(Operation::new(name, kernel).call(arguments, gives)))
}

fn scalar(json: &Json) -> Option<String> {
    match json {
        Json::Text(text) | Json::Number(text) => Some(text.to_string()),
        Json::Boolean(it) => Some(it.to_string()),
        _ => None,
    }
}

/// The standard's `json_query` and `json_value`, which give null for any error.
pub fn json_query(name: &str, arguments: Vec<Expr>, omits_quotes: bool) -> Result<Expr> {
    let Some(path) = path(name, &arguments)? else {
        return unsupported(format!("`{name}` of a path that is no constant"));
    };
    let (mode, rest) = path.trim().split_once(' ').unwrap_or_default();
    let (is_lax, steps) = (mode.eq_ignore_ascii_case("lax"), steps(rest.trim_start(), true));
    let Some(steps) = steps.filter(|_| is_lax || mode.eq_ignore_ascii_case("strict")) else {
        return unsupported(format!("the path '{path}'"));
    };
    let result: fn(&Json) -> Option<String> = match (name, omits_quotes) {
        ("json_query", false) => |it| Some(it.to_string()),
        ("json_query", true) => |it| scalar(it).or_else(|| Some(it.to_string())),
        ("json_value", false) => |it| match it {
            Json::Number(digits) if is_whole(digits) => {
                digits.parse::<i64>().ok().map(|it| it.to_string())
            }
            Json::Number(digits) => {
                digits.parse().ok().map(|it| super::casts::double_text(it, &Type::Double))
            }
            _ => scalar(it),
        },
        _ => return unsupported(format!("OMIT QUOTES in `{name}`")),
    };
    let kernel = move |it: &[Value]| {
        let mut parser = Parser(it[0].text());
        let whole = if parser.peek().is_some() { parser.first() } else { Some(Json::Null) };
        let whole = whole.map(|it| it.rewritten(Members::Merged));
        let mut found = Vec::from_iter(&whole);
        for (key, is_item) in &steps {
            found = found.into_iter().flat_map(|it| step(it, key, *is_item, is_lax)).collect();
        }
        ok(found.into_iter().exactly_one().ok().and_then(result))
    };
    let name = format!("{name}{}", if omits_quotes { " omit quotes" } else { "" });
    let Some(arguments) = fitted(&arguments, &[VARCHAR, VARCHAR]) else {
        return misused(&name, &arguments);
    };
    Ok(Operation::new(&name, kernel).call(arguments, VARCHAR))
}

/// A lax path takes an array for its items, and anything else for an array of itself.
fn step<'a, 'b>(json: &'a Json<'b>, key: &str, is_item: bool, is_lax: bool) -> Vec<&'a Json<'b>> {
    match (json, is_item) {
        (Json::Array(items), true) => {
            Vec::from_iter(key.parse().ok().and_then(|at: usize| items.get(at)))
        }
        (_, true) if is_lax && key.parse() == Ok(0) => vec![json],
        (Json::Object(members), false) => {
            members.iter().filter(|it| it.0 == key).map(|it| &it.1).collect()
        }
        (Json::Array(items), false) if is_lax => {
            items.iter().flat_map(|it| step(it, key, false, false)).collect()
        }
        _ => Vec::new(),
    }
}
