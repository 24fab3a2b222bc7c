//! Maps, each as a list of its pairs.

use std::collections::HashSet;

use itertools::Itertools;

use super::arrays::{column, identity, zipped};
use super::casts::coerce;
use super::fitted;
use crate::Result;
use crate::expr::{Expr, Operation};
use crate::types::{BIGINT, Type};
use crate::value::{Outcome, Owned, Value, fail, ok};

pub const NAMES: &str =
    "cardinality element_at map map_concat map_entries map_from_entries map_keys map_values";

pub fn of_entries(entries: Vec<Owned>) -> Outcome {
    let mut keys = HashSet::new();
    for entry in &entries {
        match entry.present().and_then(|it| it.list()[0].present()) {
            None => return fail("a map's key is null"),
            Some(key) if !keys.insert(identity(key)) => return fail("a map has one key twice"),
            Some(_) => {}
        }
    }
    ok(entries)
}

/// A map of the first of these `pairs` for each key that is not null.
pub fn first_entries(pairs: Expr) -> Expr {
    let types = pairs.ty.parts()[0].parts();
    let ty = Type::map(types[0].clone(), types[1].clone());
    let kernel = |it: &[Value]| {
        let entries = it[0].list().iter().filter(|it| !it.list()[0].is_null());
        let entries = entries.unique_by(|it| identity(&it.list()[0])).cloned().collect_vec();
        ok((!entries.is_empty()).then_some(entries))
    };
    Operation::new("map_agg", kernel).call([pairs], ty)
}

/// If it `is_strict`, a key that the map lacks fails.
pub fn lookup(map: &Expr, key: &Expr, is_strict: bool) -> Option<Expr> {
    let Type::Map(own, value) = &map.ty else { return None };
    let common = own.common(&key.ty)?;
    let both = [
        coerce(map.clone(), &Type::map(common.clone(), (**value).clone())),
        coerce(key.clone(), &common),
    ];
    let kernel = move |it: &[Value]| match it[0]
        .list()
        .iter()
        .map(Value::list)
        .find(|entry| entry[0].equals(&it[1]) == Some(true))
    {
        None if is_strict => fail("a map lacks the key; `element_at` gives null for that"),
        entry => ok(entry.map(|it| it[1].clone())),
    };
    let name = if is_strict { "subscript" } else { "element_at" };
    Some(Operation::new(name, kernel).partial(is_strict).call(both, (**value).clone()))
}

pub fn call(name: &str, arguments: &[Expr]) -> Result<Option<Expr>> {
    let types = arguments.iter().map(|it| &it.ty).collect_vec();
    let plain = |kernel: fn(&[Value]) -> Outcome, gives| {
        Some(Operation::new(name, kernel).call(arguments, gives))
    };
    Ok(match (name, &types[..]) {
        ("map", []) => plain(|_| of_entries(Vec::new()), Type::map(Type::Unknown, Type::Unknown)),
        ("map", [Type::Array(key), Type::Array(value)]) if key.is_comparable() => {
            let kernel = |it: &[Value]| match it[0].list().len() == it[1].list().len() {
                true => of_entries(zipped(it)),
                false => fail("a map's keys and values differ in number"),
            };
            plain(kernel, Type::Map(key.clone(), value.clone()))
        }
        ("map_from_entries", [Type::Array(entry)])
            if let Type::Row(both) = &**entry
                && let [(_, key), (_, value)] = &both[..]
                && key.is_comparable() =>
        {
            plain(|it| of_entries(it[0].list().to_vec()), Type::map(key.clone(), value.clone()))
        }
        ("map_entries", [map @ Type::Map(..)]) => {
            plain(|it| Ok(it[0].owned()), Type::array(Type::row(map.parts().into_iter().cloned())))
        }
        ("cardinality", [Type::Map(..)]) => plain(|it| ok(it[0].list().len()), BIGINT),
        ("map_keys", [Type::Map(key, _)]) => Some(column(&arguments[0], 0, (**key).clone())),
        ("map_values", [Type::Map(_, value)]) => Some(column(&arguments[0], 1, (**value).clone())),
        ("element_at", [_, _]) => lookup(&arguments[0], &arguments[1], false),
        ("map_concat", [_, _, ..])
            if let Some(ty @ Type::Map(..)) =
                types.iter().try_fold(Type::Unknown, |all, it| all.common(it)) =>
        {
            // A later map's value wins, and its entries come first.
            let kernel = |it: &[Value]| {
                Ok(it
                    .iter()
                    .rev()
                    .flat_map(Value::list)
                    .unique_by(|it| identity(&it.list()[0]))
                    .cloned()
                    .collect())
            };
            fitted(arguments, &vec![ty.clone(); types.len()])
                .map(|it| Operation::new(name, kernel).call(it, ty))
        }
        _ => None,
    })
}
