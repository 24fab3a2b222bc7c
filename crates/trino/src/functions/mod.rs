//! The operators and the scalar functions: which types each takes, and what it gives.

mod arrays;
mod bytes;
mod casts;
mod comparisons;
mod exact;
mod format;
mod json;
mod json_casts;
mod json_text;
mod lambdas;
mod maps;
mod number_text;
mod numbers;
mod operators;
mod patterns;
mod text;
mod time_text;
mod times;

use itertools::Itertools;

pub use self::arrays::{array, field, percentile, row, spread, subscript, unless_empty};
pub use self::casts::{cast, coerce, common_type, convert, unify};
pub use self::comparisons::{as_condition, compare, is_in, is_null, is_same, not};
pub use self::json::json_query;
pub use self::lambdas::{Lambdas, with_lambdas};
pub use self::maps::first_entries;
pub use self::operators::{arithmetic, mean, negate};
pub use self::patterns::like;
pub use self::time_text::time_literal_type;
pub use self::times::extract;
use crate::expr::{Expr, Operation};
use crate::types::Type;
use crate::value::{Outcome, Value};
use crate::{Result, invalid};

/// Its names, its types, and how it is computed from arguments that are not null. A `!` after the
/// types says that it [is partial](Operation::is_partial).
type Overload = (&'static str, &'static str, fn(&[Value]) -> Outcome);
/// Checks a call of a function whose type depends on its arguments. `None` if it takes no such.
type Generic = fn(&str, &[Expr]) -> Result<Option<Expr>>;

const OVERLOADS: [&[Overload]; 5] =
    [numbers::OVERLOADS, text::OVERLOADS, bytes::OVERLOADS, times::OVERLOADS, json::OVERLOADS];
const GENERICS: [(&str, Generic); 10] = [
    (comparisons::NAMES, comparisons::call),
    (numbers::NAMES, numbers::call),
    (text::NAMES, text::call),
    (format::NAMES, format::call),
    (bytes::NAMES, bytes::call),
    (patterns::NAMES, patterns::call),
    (times::NAMES, times::call),
    (arrays::NAMES, arrays::call),
    (maps::NAMES, maps::call),
    (json::NAMES, json::call),
];

pub fn is_listed(list: &str, name: &str) -> bool {
    list.split_whitespace().any(|it| it == name)
}

pub fn names() -> impl Iterator<Item = &'static str> {
    let overloaded = OVERLOADS.into_iter().flatten().map(|it| it.0);
    let lists = overloaded.chain(GENERICS.map(|it| it.0)).chain([lambdas::NAMES, bytes::OLD_NAMES]);
    lists.flat_map(str::split_whitespace)
}

pub fn call(written: &str, arguments: Vec<Expr>) -> Result<Expr> {
    let name = &written.replace("bytearray_", "varbinary_");
    for (_, generic) in GENERICS.iter().filter(|it| is_listed(it.0, name)) {
        if let Some(call) = generic(name, &arguments)? {
            return Ok(call);
        }
    }
    for (names, types, kernel) in OVERLOADS.into_iter().flatten().filter(|it| is_listed(it.0, name))
    {
        let (takes, gives) =
            types.trim_end_matches('!').split_once("-> ").expect("it has a result");
        let takes: Vec<_> =
            takes.trim_end().split_terminator(", ").map(Type::parse).try_collect()?;
        if let Some(arguments) = fitted(&arguments, &takes) {
            let name = names.split(' ').next().unwrap_or(name);
            let operation = Operation::new(name, *kernel).partial(types.ends_with('!'));
            return Ok(operation.call(arguments, Type::parse(gives)?));
        }
    }
    misused(written, &arguments)
}

/// `arguments` in these `types`, if they convert to them.
fn fitted(arguments: &[Expr], types: &[Type]) -> Option<Vec<Expr>> {
    let pairs = arguments.iter().zip(types);
    let fit = arguments.len() == types.len() && pairs.clone().all(|(it, ty)| it.ty.converts_to(ty));
    fit.then(|| pairs.map(|(it, ty)| coerce(it.clone(), ty)).collect())
}

/// Whether its values are all of one of these types, or null.
fn is(expr: &Expr, test: fn(&Type) -> bool) -> bool {
    expr.ty == Type::Unknown || test(&expr.ty)
}

pub fn misused<T>(name: &str, arguments: &[Expr]) -> Result<T> {
    invalid(format!("`{name}` does not take ({})", arguments.iter().map(|it| &it.ty).join(", ")))
}
