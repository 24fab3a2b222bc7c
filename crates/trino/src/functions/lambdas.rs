//! Functions that take lambdas.

use std::sync::Arc;

use itertools::Itertools;

use super::arrays::zipped;
use super::casts::coerce;
use super::maps;
use crate::expr::{Apply, Expr, Node, Operation};
use crate::types::Type;
use crate::value::{Outcome, Owned, Value, ok};
use crate::{Result, invalid};

pub const NAMES: &str = "\
    all_match any_match filter map_filter none_match reduce transform transform_keys transform_values
    zip_with";

/// Those that end a call's arguments.
pub struct Lambdas<'a> {
    pub count: usize,
    /// Gives the one at this place, with variables of these types.
    pub lower: &'a mut dyn FnMut(usize, &[&Type]) -> Result<Expr>,
}

type Kernel = fn(&[Value], Apply) -> Outcome;

pub fn with_lambdas(name: &str, mut values: Vec<Expr>, lambdas: Lambdas) -> Result<Expr> {
    let types = values.iter().map(|it| it.ty.clone()).collect_vec();
    let Lambdas { count, lower } = lambdas;
    let test = |lambda| giving(lambda, &Type::Boolean);
    let (kernel, lambda, gives): (Kernel, _, _) = match (name, &types[..], count) {
        ("reduce", [Type::Array(item), _], 2) => return reduce(item, values, lower),
        ("transform", [Type::Array(item)], 1) => {
            let lambda = lower(0, &[item])?;
            let gives = Type::array(lambda.ty.clone());
            (|it, apply| it[0].list().iter().map(|item| apply(1, &[item])).collect(), lambda, gives)
        }
        ("filter", [whole @ Type::Array(item)], 1) => (
            |it, apply| kept(&it[0], |item| apply(1, &[item])),
            test(lower(0, &[item])?)?,
            whole.clone(),
        ),
        ("any_match" | "all_match" | "none_match", [Type::Array(item)], 1) => {
            let kernel: Kernel = match name {
                "any_match" => |it, apply| ok(any(&it[0], true, apply)?),
                "all_match" => |it, apply| ok(any(&it[0], false, apply)?.map(|it| !it)),
                _ => |it, apply| ok(any(&it[0], true, apply)?.map(|it| !it)),
            };
            (kernel, test(lower(0, &[item])?)?, Type::Boolean)
        }
        ("zip_with", [Type::Array(left), Type::Array(right)], 1) => {
            let lambda = lower(0, &[left, right])?;
            let gives = Type::array(lambda.ty.clone());
            let kernel: Kernel =
                |it, apply| zipped(&it[..2]).iter().map(|pair| apply(2, &both(pair))).collect();
            values.push(lambda);
            return Ok(Operation::with_lambdas(name, kernel).strict_in(2).call(values, gives));
        }
        ("map_filter", [whole @ Type::Map(key, value)], 1) => (
            |it, apply| kept(&it[0], |entry| apply(1, &both(entry))),
            test(lower(0, &[key, value])?)?,
            whole.clone(),
        ),
        ("transform_values", [Type::Map(key, value)], 1) => {
            let lambda = lower(0, &[key, value])?;
            let gives = Type::map((**key).clone(), lambda.ty.clone());
            (|it, apply| ok(with_part(&it[0], 1, apply)?), lambda, gives)
        }
        ("transform_keys", [Type::Map(key, value)], 1) => {
            let lambda = lower(0, &[key, value])?;
            let gives = Type::map(lambda.ty.clone(), (**value).clone());
            (|it, apply| maps::of_entries(with_part(&it[0], 0, apply)?), lambda, gives)
        }
        _ => {
            return invalid(format!(
                "`{name}` does not take ({}) and {count} lambdas",
                types.iter().join(", ")
            ));
        }
    };
    values.push(lambda);
    Ok(Operation::with_lambdas(name, kernel).call(values, gives))
}

/// The same lambda, with a result of the type `ty`.
fn giving(lambda: Expr, ty: &Type) -> Result<Expr> {
    match &lambda.node {
        Node::Lambda(first, body) if body.ty.converts_to(ty) => Ok(Expr {
            ty: ty.clone(),
            node: Node::Lambda(*first, Arc::new(coerce(Expr::clone(body), ty))),
        }),
        _ => invalid(format!("a lambda gives {}, where {ty} is needed", lambda.ty)),
    }
}

fn reduce(
    item: &Type,
    mut values: Vec<Expr>,
    lower: &mut dyn FnMut(usize, &[&Type]) -> Result<Expr>,
) -> Result<Expr> {
    // The state is as wide as its first step makes it.
    let step = lower(0, &[&values[1].ty, item])?;
    let state = values[1].ty.common(&step.ty).unwrap_or(step.ty);
    if !values[1].ty.converts_to(&state) {
        return invalid(format!(
            "the state of `reduce` cannot be both {} and {state}",
            values[1].ty
        ));
    }
    let (step, last) = (giving(lower(0, &[&state, item])?, &state)?, lower(1, &[&state])?);
    let kernel: Kernel = |it, apply| {
        let state =
            it[0].list().iter().try_fold(it[1].owned(), |state, item| apply(2, &[&state, item]))?;
        apply(3, &[&state])
    };
    let (first, gives) = (coerce(values.remove(1), &state), last.ty.clone());
    Ok(Operation::with_lambdas("reduce", kernel).call([values.remove(0), first, step, last], gives))
}

fn both(pair: &Owned) -> [&Owned; 2] {
    [&pair.list()[0], &pair.list()[1]]
}

fn kept(items: &Value, mut test: impl FnMut(&Owned) -> Outcome) -> Outcome {
    let items = items.list().iter().map(|it| Ok(test(it)?.is_true().then(|| it.clone())));
    items.filter_map(Outcome::transpose).collect()
}

/// Whether the test of any item gives `wanted`, unless a null leaves that open.
fn any(items: &Value, wanted: bool, apply: Apply) -> Outcome<Option<bool>> {
    let mut is_open = false;
    for item in items.list() {
        match apply(1, &[item])? {
            Value::Boolean(it) if it == wanted => return Ok(Some(true)),
            other => is_open |= other.is_null(),
        }
    }
    Ok((!is_open).then_some(false))
}

/// A map's entries, with a new key or a new value.
fn with_part(map: &Value, at: usize, apply: Apply) -> Outcome<Vec<Owned>> {
    let entry = |entry: &Owned| {
        let mut parts = entry.list().to_vec();
        parts[at] = apply(1, &both(entry))?;
        ok(parts)
    };
    map.list().iter().map(entry).collect()
}
