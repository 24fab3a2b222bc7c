//! Functions of text. Places count its characters from 1.

use std::ops::Range;

use itertools::Itertools;

use super::{Overload, fitted};
use crate::Result;
use crate::expr::{Expr, Operation};
use crate::types::{BIGINT, Type, VARCHAR};
use crate::value::{Failure, Outcome, Value, fail, ok};

pub const NAMES: &str = "concat concat_ws substr substring";
/// No function makes a value much longer than its arguments, unless it stays below this.
pub const MAX_BYTES: usize = 16 << 20;

pub const OVERLOADS: &[Overload] = &[
    ("length", "varchar -> bigint", |it| ok(it[0].text().chars().count())),
    ("lower", "varchar -> varchar", |it| ok(recased(it[0].text(), str::to_ascii_lowercase, lower))),
    ("upper", "varchar -> varchar", |it| ok(recased(it[0].text(), str::to_ascii_uppercase, upper))),
    ("reverse", "varchar -> varchar", |it| ok(it[0].text().chars().rev().collect::<String>())),
    ("trim", "varchar -> varchar", |it| ok(it[0].text().trim_matches(is_space))),
    ("ltrim", "varchar -> varchar", |it| ok(it[0].text().trim_start_matches(is_space))),
    ("rtrim", "varchar -> varchar", |it| ok(it[0].text().trim_end_matches(is_space))),
    ("trim", "varchar, varchar -> varchar", |it| ok(it[0].text().trim_matches(among(&it[1])))),
    ("ltrim", "varchar, varchar -> varchar", |it| {
        ok(it[0].text().trim_start_matches(among(&it[1])))
    }),
    ("rtrim", "varchar, varchar -> varchar", |it| ok(it[0].text().trim_end_matches(among(&it[1])))),
    ("replace", "varchar, varchar -> varchar", |it| ok(it[0].text().replace(it[1].text(), ""))),
    ("replace", "varchar, varchar, varchar -> varchar", |it| {
        let (text, old, new) = (it[0].text(), it[1].text(), it[2].text());
        check_length(
            text.matches(old).count().saturating_mul(new.len().saturating_sub(old.len())),
        )?;
        ok(text.replace(old, new))
    }),
    ("strpos", "varchar, varchar -> bigint", |it| {
        let text = it[0].text();
        ok(text.find(it[1].text()).map_or(0, |at| text[..at].chars().count() + 1))
    }),
    ("starts_with", "varchar, varchar -> boolean", |it| ok(it[0].text().starts_with(it[1].text()))),
    ("lpad", "varchar, bigint, varchar -> varchar", |it| pad_text(it, true)),
    ("rpad", "varchar, bigint, varchar -> varchar", |it| pad_text(it, false)),
    ("split", "varchar, varchar -> array(varchar)", |it| split(it, i32::MAX.into())),
    ("split", "varchar, varchar, bigint -> array(varchar)", |it| split(it, it[2].int())),
    ("split_part", "varchar, varchar, bigint -> varchar", |it| {
        let (text, Some(at)) =
            (it[0].text(), usize::try_from(it[2].int()).ok().and_then(|it| it.checked_sub(1)))
        else {
            return fail("the parts of `split_part` count from 1");
        };
        match it[1].text() {
            "" => ok(text.chars().nth(at).map(String::from)),
            separator => ok(text.split(separator).nth(at)),
        }
    }),
    ("chr", "bigint -> varchar", |it| {
        let char = u32::try_from(it[0].int()).ok().and_then(char::from_u32);
        char.map_or_else(
            || fail(format!("{} is no character", it[0].int())),
            |it| ok(it.to_string()),
        )
    }),
];

pub fn call(name: &str, arguments: &[Expr]) -> Result<Option<Expr>> {
    let texts = fitted(arguments, &vec![VARCHAR; arguments.len()]).filter(|it| it.len() > 1);
    Ok(match (name, arguments, texts) {
        ("concat", _, Some(texts)) => texts.into_iter().reduce(|left, right| {
            let operation = Operation::new("||", |it| ok([it[0].text(), it[1].text()].concat()));
            operation.native(Some("($1 || $2)")).call([left, right], VARCHAR)
        }),
        ("concat_ws", _, Some(texts)) => Some(
            Operation::new(name, |it| joined(&it[0], &it[1..])).strict_in(1).call(texts, VARCHAR),
        ),
        ("concat_ws", _, None) => fitted(arguments, &[VARCHAR, Type::array(VARCHAR)]).map(|both| {
            Operation::new(name, |it| joined(&it[0], it[1].list())).call(both, VARCHAR)
        }),
        ("substr" | "substring", [_, _] | [_, _, _], _) => {
            let operation = Operation::new("substr", |it| ok(substring(it)));
            fitted(arguments, &[VARCHAR, BIGINT, BIGINT][..arguments.len()])
                .map(|all| operation.native(native_substr(arguments)).call(all, VARCHAR))
        }
        _ => None,
    })
}

/// The dialects agree on a constant start from 1 on, and a constant length from 0 on.
pub fn native_substr(arguments: &[Expr]) -> Option<&'static str> {
    let is_from = |(place, least): (&Expr, i64)| {
        let is_within = |it: &Value| (least..i32::MAX.into()).contains(&it.int());
        matches!(place.ty, Type::Integer(_)) && place.known().is_some_and(is_within)
    };
    arguments[1..].iter().zip([1, 0]).all(is_from).then_some("substr($1, $*)")
}

fn joined(separator: &Value, texts: &[Value]) -> Outcome {
    ok(texts.iter().filter_map(Value::present).map(Value::text).join(separator.text()))
}

pub fn check_length(bytes: usize) -> Outcome<()> {
    match bytes <= MAX_BYTES {
        true => Ok(()),
        false => {
            Err(Failure::Unsupported(format!("a value would have over {} MiB", MAX_BYTES >> 20)))
        }
    }
}

fn recased(text: &str, of_ascii: fn(&str) -> String, of_any: fn(char) -> char) -> String {
    if text.is_ascii() { of_ascii(text) } else { text.chars().map(of_any).collect() }
}

/// Each character has one in the other case, whatever stands beside it.
fn lower(char: char) -> char {
    char.to_lowercase().next().unwrap_or(char)
}

fn upper(char: char) -> char {
    let capital = match char {
        '\u{1f80}'..='\u{1f87}' | '\u{1f90}'..='\u{1f97}' | '\u{1fa0}'..='\u{1fa7}' => {
            char::from_u32(u32::from(char) + 8)
        }
        '\u{1fb3}' | '\u{1fc3}' | '\u{1ff3}' => char::from_u32(u32::from(char) + 9),
        _ => char.to_uppercase().exactly_one().ok(),
    };
    capital.unwrap_or(char)
}

/// As Java has it, so not a space that must not break.
fn is_space(char: char) -> bool {
    matches!(char, '\u{1c}'..='\u{1f}')
        || char.is_whitespace() && !matches!(char, '\u{85}' | '\u{a0}' | '\u{2007}' | '\u{202f}')
}

fn among<'a>(characters: &'a Value) -> impl Fn(char) -> bool + 'a {
    let characters = characters.text();
    move |it| characters.contains(it)
}

/// What `substr` takes of so many units, given its start and perhaps its length.
pub fn window(size: usize, places: &[Value]) -> Range<usize> {
    let (start, length) = (places[0].int(), places.get(1).map_or(i64::MAX, Value::int));
    let first = if start < 0 { size as i64 + start } else { start - 1 };
    if first < 0 || first >= size as i64 || length <= 0 {
        return 0..0;
    }
    first as usize..first.saturating_add(length).min(size as i64) as usize
}

fn substring(arguments: &[Value]) -> String {
    let text = arguments[0].text();
    if text.is_ascii() {
        return text[window(text.len(), &arguments[1..])].to_owned();
    }
    let window = window(text.chars().count(), &arguments[1..]);
    text.chars().skip(window.start).take(window.len()).collect()
}

/// Cut to `size`, or filled up to it.
pub fn pad<T: Copy>(units: &[T], size: i64, fill: &[T], is_left: bool) -> Outcome<Vec<T>> {
    let (Ok(size), false) = (usize::try_from(size), fill.is_empty()) else {
        return fail("padding needs a size from 0 on, and something to fill with");
    };
    check_length(size)?;
    let kept = &units[..size.min(units.len())];
    let fill = fill.iter().copied().cycle().take(size - kept.len()).collect_vec();
    Ok(if is_left { [&fill, kept].concat() } else { [kept, &fill].concat() })
}

fn pad_text(it: &[Value], is_left: bool) -> Outcome {
    let [text, fill] = [0, 2].map(|at| it[at].text().chars().collect_vec());
    ok(String::from_iter(pad(&text, it[1].int(), &fill, is_left)?))
}

fn split(it: &[Value], limit: i64) -> Outcome {
    match (it[1].text(), limit) {
        (_, ..=0) => fail("the limit of `split` must be positive"),
        ("", 2..) => fail("the separator of `split` is empty"),
        (separator, _) => Ok(it[0].text().splitn(limit as usize, separator).collect()),
    }
}
