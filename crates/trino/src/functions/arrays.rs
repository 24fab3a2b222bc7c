//! Arrays and rows.

use std::cmp::Ordering;
use std::collections::HashSet;

use itertools::Itertools;

use super::casts::{coerce, print, unify};
use super::comparisons::{contains, extreme};
use super::{fitted, maps, misused};
use crate::expr::{Expr, Layout, Operation};
use crate::types::{BIGINT, INTEGER, Type, VARCHAR, field_name};
use crate::value::{Failure, Outcome, Owned, Value, fail, ok};
use crate::{Result, invalid, unsupported};

pub const NAMES: &str = "\
    array_distinct array_except array_intersect array_join array_max array_min array_position
    array_remove array_sort array_union arrays_overlap cardinality concat contains element_at flatten
    repeat reverse row slice zip";

fn list(values: &[Value]) -> Outcome {
    Ok(values.iter().map(Value::owned).collect())
}

pub fn array(items: Vec<Expr>) -> Result<Expr> {
    let (items, ty) = unify(items, "an array")?;
    Ok(Operation::new("array", list).strict_in(0).call(items, Type::array(ty)))
}

pub fn row(fields: Vec<Expr>) -> Expr {
    let ty = Type::row(fields.iter().map(|it| it.ty.clone()));
    Operation::new("row", list).strict_in(0).call(fields, ty)
}

pub fn field(row: Expr, name: &str) -> Result<Expr> {
    let Type::Row(fields) = &row.ty else {
        return invalid(format!("`.{name}` follows {}, which is no row", row.ty));
    };
    match fields.iter().positions(|it| it.0.as_deref() == Some(name)).exactly_one().ok() {
        Some(at) => Ok(field_at(row, at)),
        None => invalid(format!("{} has no one field `{name}`", row.ty)),
    }
}

fn field_at(row: Expr, at: usize) -> Expr {
    let Type::Row(fields) = &row.ty else { unreachable!("it is a row") };
    let (name, ty) = (field_name(&fields[at].0, at), fields[at].1.clone());
    let is_native = row.layout() == Layout::Usual && !name.contains(['$', '\'']);
    let operation = Operation::new(&format!("field {at}"), move |it| Ok(it[0].list()[at].clone()));
    operation.native(is_native.then(|| format!("get_field($1, '{name}')"))).call([row], ty)
}

pub fn subscript(whole: Expr, place: Expr) -> Result<Expr> {
    let both = [whole.clone(), place.clone()];
    let found = match (&whole.ty, place.known()) {
        (Type::Row(fields), Some(Value::Integer(at))) if matches!(place.ty, Type::Integer(_)) => (1
            ..=fields.len() as i64)
            .contains(at)
            .then(|| field_at(whole.clone(), *at as usize - 1)),
        (Type::Array(item), _) => fitted(&both, &[whole.ty.clone(), BIGINT]).map(|both| {
            let kernel = |it: &[Value]| match item_at(it)? {
                Some(item) if it[1].int() > 0 => Ok(item),
                _ => fail(format!(
                    "an array of {} items has no place {}",
                    it[0].list().len(),
                    it[1].int()
                )),
            };
            Operation::new("subscript", kernel).partial(true).call(both, (**item).clone())
        }),
        _ => maps::lookup(&whole, &place, true),
    };
    found.map_or_else(|| misused("[]", &both), Ok)
}

/// A negative place counts from the end.
fn item_at(it: &[Value]) -> Outcome<Option<Owned>> {
    let (items, place) = (it[0].list(), it[1].int());
    if place == 0 {
        return fail("arrays count from 1");
    }
    let at = if place < 0 { items.len() as i64 + place } else { place - 1 };
    Ok(usize::try_from(at).ok().and_then(|at| items.get(at)).cloned())
}

/// The arrays that `UNNEST` makes a column of, and each one's name. Rows and maps give several.
pub fn spread(whole: Expr) -> Result<Vec<(Option<String>, Expr)>> {
    let fields = match &whole.ty {
        Type::Array(item) if let Type::Row(fields) = &**item => fields.clone(),
        Type::Array(item) if **item != Type::Unknown => return Ok(vec![(None, whole)]),
        Type::Map(key, value) => vec![(None, (**key).clone()), (None, (**value).clone())],
        ty => return unsupported(format!("UNNEST of {ty}")),
    };
    Ok(fields
        .into_iter()
        .enumerate()
        .map(|(at, (name, ty))| (name, column(&whole, at, ty)))
        .collect())
}

/// One field, of the type `ty`, of each of these `rows` or of a map's entries.
pub fn column(rows: &Expr, at: usize, ty: Type) -> Expr {
    let kernel = move |it: &[Value]| {
        Ok(it[0].list().iter().map(|row| row.present().map(|it| it.list()[at].clone())).collect())
    };
    Operation::new(&format!("fields {at}"), kernel).call([rows.clone()], Type::array(ty))
}

/// An aggregate of no rows is null.
pub fn unless_empty(items: Expr) -> Expr {
    let (kernel, ty) =
        (|it: &[Value]| ok((!it[0].list().is_empty()).then(|| it[0].owned())), items.ty.clone());
    Operation::new("unless empty", kernel).call([items], ty)
}

/// The item that so great a `share` of the others lie below.
pub fn percentile(items: Expr, share: f64) -> Result<Expr> {
    if !(0.0..=1.0).contains(&share) {
        return invalid("a percentile is from 0 to 1");
    }
    let ty = items.ty.parts()[0].clone();
    let gives = ty.clone();
    let kernel = move |it: &[Value]| {
        if it[0].list().iter().any(|it| matches!(it, Value::Double(it) if !it.is_finite())) {
            return Err(Failure::Unsupported("a percentile takes only finite numbers".into()));
        }
        let sorted = sorted(it[0].list().iter().filter_map(Value::present), &ty)?;
        ok(sorted.get((share * sorted.len() as f64) as usize).or(sorted.last()).cloned())
    };
    Ok(Operation::new(&format!("percentile {share}"), kernel).call([items], gives))
}

/// Nulls are last.
fn sorted<'a>(items: impl Iterator<Item = &'a Owned>, ty: &Type) -> Outcome<Vec<Owned>> {
    let (nulls, mut items): (Vec<_>, Vec<_>) = items.cloned().partition(Value::is_null);
    // Whatever can be compared with itself can be with the rest.
    items.iter().try_for_each(|it| it.order(it, ty).map(drop))?;
    items.sort_by(|a, b| a.order(b, ty).unwrap_or(Ordering::Equal));
    Ok([items, nulls].concat())
}

/// Equal for values that are not distinct.
pub fn identity(value: &Value) -> String {
    match value {
        Value::Double(it) if *it == 0.0 => "0".into(),
        Value::List(items) => format!("[{}]", items.iter().map(identity).join(",")),
        _ => format!("{value:?}"),
    }
}

fn distinct<'a>(items: impl IntoIterator<Item = &'a Owned>) -> Owned {
    items.into_iter().unique_by(|it| identity(it)).cloned().collect()
}

/// The distinct items of `items` that are, or are not, among the `others`.
fn sifted(items: &Value, others: &Value, is_among: bool) -> Owned {
    let others: HashSet<_> = others.list().iter().map(identity).collect();
    distinct(items.list().iter().filter(|it| others.contains(&identity(it)) == is_among))
}

/// Trino fails where a null inside an item leaves this open.
fn is_equal(item: &Value, wanted: &Value) -> Outcome<bool> {
    let unknown =
        || Failure::Unsupported("an array's items hold nulls, and cannot be compared".into());
    if item.is_null() { Ok(false) } else { item.equals(wanted).ok_or_else(unknown) }
}

fn slice(it: &[Value]) -> Outcome {
    let (items, start, length) = (it[0].list(), it[1].int(), it[2].int());
    if start == 0 || length < 0 {
        return fail("a slice starts at no place 0, and has no negative length");
    }
    list(&items[super::text::window(items.len(), &it[1..])])
}

fn overlap(it: &[Value]) -> Outcome {
    let tests: Vec<_> =
        it[0].list().iter().map(|item| contains(it[1].list(), item)).try_collect()?;
    let is_found = tests.iter().any(Value::is_true);
    ok((is_found || !tests.iter().any(Value::is_null)).then_some(is_found))
}

pub fn call(name: &str, arguments: &[Expr]) -> Result<Option<Expr>> {
    match (name, arguments) {
        ("row", [_, ..]) => return Ok(Some(row(arguments.to_vec()))),
        ("concat", [_, _, ..]) => return Ok(concat(arguments)),
        ("zip", [_, _, ..]) => return Ok(zip(arguments)),
        ("repeat", [item, _]) => {
            let kernel = |it: &[Value]| match it[1].present().map(Value::int) {
                None => Ok(Value::Null),
                Some(count @ 0..=10_000) => Ok((0..count).map(|_| it[0].owned()).collect()),
                Some(count) => {
                    Err(Failure::Unsupported(format!("`repeat` cannot make {count} items")))
                }
            };
            let operation = Operation::new(name, kernel).strict_in(0);
            return Ok(fitted(arguments, &[item.ty.clone(), INTEGER])
                .map(|it| operation.call(it, Type::array(item.ty.clone()))));
        }
        _ => {}
    }
    let Some(whole @ Type::Array(item)) = arguments.first().map(|it| &it.ty) else {
        return Ok(None);
    };
    let (whole, item, ty) = (whole.clone(), (**item).clone(), (**item).clone());
    let plain = |kernel: fn(&[Value]) -> Outcome| Operation::new(name, kernel);
    let (operation, types, gives) = match (name, &arguments[1..]) {
        ("cardinality", []) => (plain(|it| ok(it[0].list().len())), vec![whole], BIGINT),
        ("element_at", [_]) => (plain(|it| ok(item_at(it)?)), vec![whole, BIGINT], item),
        ("slice", [_, _]) => (plain(slice), vec![whole.clone(), BIGINT, BIGINT], whole),
        ("reverse", []) => (
            plain(|it| Ok(it[0].list().iter().rev().cloned().collect())),
            vec![whole.clone()],
            whole,
        ),
        ("flatten", []) if matches!(item, Type::Array(_)) => {
            let kernel = |it: &[Value]| {
                Ok(it[0]
                    .list()
                    .iter()
                    .filter_map(Value::present)
                    .flat_map(Value::list)
                    .cloned()
                    .collect())
            };
            (plain(kernel), vec![whole], item)
        }
        ("array_join", [_] | [_, _])
            if item.is_number()
                || item.is_time()
                || matches!(
                    item,
                    Type::Boolean | Type::Varchar(_) | Type::Varbinary | Type::Unknown
                ) =>
        {
            let kernel = move |it: &[Value]| {
                let text = |item: &Owned| {
                    item.present()
                        .map(|it| print(it, &ty))
                        .or(it.get(2).map(|it| Ok(it.text().into())))
                };
                ok(it[0]
                    .list()
                    .iter()
                    .filter_map(text)
                    .collect::<Outcome<Vec<_>>>()?
                    .join(it[1].text()))
            };
            (
                Operation::new(name, kernel),
                [whole, VARCHAR, VARCHAR][..arguments.len()].to_vec(),
                VARCHAR,
            )
        }
        _ if !item.is_comparable() => return Ok(None),
        ("array_distinct", []) => {
            (plain(|it| Ok(distinct(it[0].list()))), vec![whole.clone()], whole)
        }
        ("array_sort", []) if item.is_orderable() => (
            Operation::new(name, move |it| ok(sorted(it[0].list().iter(), &ty)?)),
            vec![whole.clone()],
            whole,
        ),
        ("array_max" | "array_min", []) if item.is_orderable() => {
            let wanted = if name == "array_min" { Ordering::Less } else { Ordering::Greater };
            (Operation::new(name, move |it| extreme(it[0].list(), &ty, wanted)), vec![whole], item)
        }
        ("contains" | "array_position" | "array_remove", [wanted])
            if let Some(item) = item.common(&wanted.ty) =>
        {
            let types = vec![Type::array(item.clone()), item];
            let position = |it: &[Value]| {
                let tests = it[0].list().iter().map(|item| is_equal(item, &it[1]));
                ok(tests
                    .process_results(|mut it| it.position(|is_it| is_it))?
                    .map_or(0, |at| at + 1))
            };
            let remove = |it: &[Value]| {
                let kept = it[0]
                    .list()
                    .iter()
                    .map(|item| Ok((!is_equal(item, &it[1])?).then(|| item.clone())));
                kept.filter_map(Outcome::transpose).collect()
            };
            match name {
                "contains" => (plain(|it| contains(it[0].list(), &it[1])), types, Type::Boolean),
                "array_position" => (plain(position), types, BIGINT),
                _ => (plain(remove), types.clone(), types[0].clone()),
            }
        }
        ("array_union" | "array_intersect" | "array_except" | "arrays_overlap", [other])
            if let Some(both) = whole.common(&other.ty) =>
        {
            let types = vec![both.clone(); 2];
            match name {
                "array_union" => {
                    (plain(|it| Ok(distinct(it[0].list().iter().chain(it[1].list())))), types, both)
                }
                "array_except" => (plain(|it| Ok(sifted(&it[0], &it[1], false))), types, both),
                // The items come in the order of the longer.
                "array_intersect" => {
                    let kernel = |it: &[Value]| {
                        let longer = usize::from(it[0].list().len() < it[1].list().len());
                        Ok(sifted(&it[longer], &it[1 - longer], true))
                    };
                    (plain(kernel), types, both)
                }
                _ => (plain(overlap), types, Type::Boolean),
            }
        }
        _ => return Ok(None),
    };
    Ok(fitted(arguments, &types).map(|it| operation.call(it, gives)))
}

/// Of arrays, or of an array and an item.
fn concat(parts: &[Expr]) -> Option<Expr> {
    let is_array = |it: &Expr| matches!(it.ty, Type::Array(_));
    let common =
        |parts: &[Expr]| parts.iter().try_fold(Type::Unknown, |all, it| all.common(&it.ty));
    let listed = |it: &Expr| {
        Operation::new("only item", list).call([it.clone()], Type::array(it.ty.clone()))
    };
    let parts = match parts {
        _ if parts.iter().all(is_array) && common(parts).is_some() => parts.to_vec(),
        [a, b] if a.ty == Type::Unknown || b.ty == Type::Unknown => return None,
        [a, b] if is_array(a) && a.ty.common(&listed(b).ty).is_some() => vec![a.clone(), listed(b)],
        [a, b] if is_array(b) => vec![listed(a), b.clone()],
        _ => return None,
    };
    let ty = common(&parts)?;
    let kernel = |it: &[Value]| Ok(it.iter().flat_map(Value::list).cloned().collect());
    Some(
        Operation::new("concat", kernel)
            .call(parts.into_iter().map(|it| coerce(it, &ty)).collect_vec(), ty),
    )
}

/// The items at each place, with nulls for the shorter arrays.
pub fn zipped(arrays: &[Value]) -> Vec<Owned> {
    let length = arrays.iter().map(|it| it.list().len()).max().unwrap_or(0);
    (0..length).map(|at| arrays.iter().map(|it| it.list().get(at).cloned()).collect()).collect()
}

fn zip(arrays: &[Expr]) -> Option<Expr> {
    let item =
        |it: &Expr| if let Type::Array(item) = &it.ty { Some((**item).clone()) } else { None };
    let ty = Type::array(Type::row(arrays.iter().map(item).collect::<Option<Vec<_>>>()?));
    Some(Operation::new("zip", |it| ok(zipped(it))).call(arrays, ty))
}
