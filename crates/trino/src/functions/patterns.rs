//! `LIKE`, and the regular expressions that mean the same in Java and here.

use regex::{Captures, Regex};

use super::text::check_length;
use super::{fitted, misused};
use crate::expr::{Expr, Operation};
use crate::types::{BIGINT, Type, VARCHAR};
use crate::value::{Failure, Outcome, Owned, Value, fail, ok};
use crate::{Result, unsupported};

pub const NAMES: &str = "regexp_extract regexp_extract_all regexp_like regexp_replace regexp_split";

/// Takes the text, the pattern and perhaps an escape.
pub fn like(operands: Vec<Expr>) -> Result<Expr> {
    let Some(texts) = fitted(&operands, &vec![VARCHAR; operands.len()]) else {
        return misused("LIKE", &operands);
    };
    // The default dialect takes a backslash for an escape.
    let is_native =
        texts.len() == 2 && texts[1].known().is_some_and(|it| !it.text().contains('\\'));
    let kernel = |it: &[Value]| {
        let text: Vec<char> = it[0].text().chars().collect();
        ok(matches(&text, &wildcards(it[1].text(), it.get(2).map(Value::text))?))
    };
    Ok(Operation::new("like", kernel)
        .native(is_native.then_some("($1 LIKE $2)"))
        .call(texts, Type::Boolean))
}

#[derive(Clone, Copy, PartialEq)]
enum Wildcard {
    Any,
    One,
    Just(char),
}

fn wildcards(pattern: &str, escape: Option<&str>) -> Outcome<Vec<Wildcard>> {
    if escape.is_some_and(|it| it.chars().count() != 1) {
        return fail("the escape of LIKE must be one character");
    }
    let (escape, mut chars, mut parts) =
        (escape.and_then(|it| it.chars().next()), pattern.chars(), Vec::new());
    while let Some(char) = chars.next() {
        parts.push(match char {
            _ if Some(char) == escape => match chars.next() {
                Some(next) if ['%', '_', char].contains(&next) => Wildcard::Just(next),
                _ => return fail("the escape of LIKE must stand before `%`, `_` or itself"),
            },
            '%' => Wildcard::Any,
            '_' => Wildcard::One,
            _ => Wildcard::Just(char),
        });
    }
    Ok(parts)
}

fn matches(text: &[char], pattern: &[Wildcard]) -> bool {
    let (mut at, mut part, mut retry) = (0, 0, None);
    while at < text.len() {
        (at, part) = match (pattern.get(part), retry) {
            (Some(Wildcard::Any), _) => *retry.insert((at, part + 1)),
            (Some(it), _) if [Wildcard::One, Wildcard::Just(text[at])].contains(it) => {
                (at + 1, part + 1)
            }
            (_, Some((at, part))) => *retry.insert((at + 1, part)),
            _ => return false,
        };
    }
    pattern[part..].iter().all(|it| *it == Wildcard::Any)
}

struct Pattern {
    plain: Regex,
    /// If it has a `$`, which in Java also matches before a line feed that ends the text.
    by_lines: Option<Regex>,
}

impl Pattern {
    fn new(java: &str) -> Option<Self> {
        let [plain, by_lines] = ["$", "(?m:$)"].map(|end| translated(java, end));
        let by_lines =
            Regex::new(&by_lines?).ok().filter(|it| Some(it.as_str()) != plain.as_deref());
        Some(Self { plain: Regex::new(&plain?).ok()?, by_lines })
    }

    /// Java also finds an empty match right after another.
    fn find<'a>(&'a self, text: &'a str) -> Outcome<impl Iterator<Item = Captures<'a>>> {
        let regex = match (&self.by_lines, text.strip_suffix('\n')) {
            (Some(_), Some(rest)) if rest.contains('\n') => {
                return Err(Failure::Unsupported(
                    "a pattern with `$` meets text of several lines".into(),
                ));
            }
            (Some(by_lines), Some(_)) => by_lines,
            _ => &self.plain,
        };
        let mut start = 0;
        Ok(std::iter::from_fn(move || {
            let found = (start <= text.len()).then(|| regex.captures_at(text, start))??;
            let whole = found.get_match();
            let step = text[whole.end()..].chars().next().map_or(1, char::len_utf8);
            start = whole.end() + if whole.is_empty() { step } else { 0 };
            Some(found)
        }))
    }
}

/// `None` for anything whose meaning may differ.
fn translated(java: &str, end: &str) -> Option<String> {
    let (mut pattern, mut chars, mut is_in_class) = (String::new(), java.chars(), false);
    while let Some(char) = chars.next() {
        let rest = chars.as_str();
        match char {
            '\\' => match chars.next()? {
                class @ ('d' | 'D' | 's' | 'S' | 'w' | 'W') => {
                    let not = if class.is_uppercase() { "^" } else { "" };
                    let name = match class.to_ascii_lowercase() {
                        'd' => "digit",
                        's' => "space",
                        _ => "word",
                    };
                    pattern += &format!("[[:{not}{name}:]]");
                }
                escape @ ('n' | 'r' | 't' | 'f' | 'x') => pattern.extend(['\\', escape]),
                plain if !plain.is_alphanumeric() => pattern += &regex::escape(&plain.to_string()),
                _ => return None,
            },
            '[' if is_in_class || rest.trim_start_matches('^').starts_with(']') => return None,
            '&' | '-' | '~' if is_in_class && rest.starts_with(char) => return None,
            '[' | ']' => {
                is_in_class = char == '[';
                pattern.push(char);
            }
            _ if is_in_class => pattern.push(char),
            '$' => pattern += end,
            '*' | '+' | '?' | '}' if rest.starts_with(['+', '*', '{']) => return None,
            '(' if rest.starts_with('?')
                && !["?:", "?i)", "?s)"].iter().any(|it| rest.starts_with(it)) =>
            {
                return None;
            }
            _ => pattern.push(char),
        }
    }
    Some(pattern)
}

pub fn call(name: &str, arguments: &[Expr]) -> Result<Option<Expr>> {
    let types = [VARCHAR, VARCHAR, if name == "regexp_replace" { VARCHAR } else { BIGINT }];
    let most = if matches!(name, "regexp_like" | "regexp_split") { 2 } else { 3 };
    let Some(arguments) = fitted(arguments, &types[..arguments.len().clamp(2, most)]) else {
        return Ok(None);
    };
    let Some(written) = arguments[1].known().map(Value::text) else {
        return unsupported(format!("`{name}` of a pattern that is no constant"));
    };
    let Some(pattern) = Pattern::new(written) else {
        return unsupported(format!("the pattern '{written}'"));
    };
    let (kernel, gives): (fn(&Pattern, &[Value]) -> Outcome, _) = match name {
        "regexp_like" => {
            (|pattern, it| ok(pattern.find(it[0].text())?.next().is_some()), Type::Boolean)
        }
        "regexp_extract" => (|pattern, it| ok(groups(pattern, it)?.next()), VARCHAR),
        "regexp_extract_all" => {
            (|pattern, it| Ok(groups(pattern, it)?.collect()), Type::array(VARCHAR))
        }
        "regexp_split" => (split, Type::array(VARCHAR)),
        _ => (replace, VARCHAR),
    };
    Ok(Some(Operation::new(name, move |it| kernel(&pattern, it)).call(arguments, gives)))
}

fn group(pattern: &Pattern, number: i64) -> Outcome<usize> {
    let group = usize::try_from(number).ok().filter(|it| *it < pattern.plain.captures_len());
    group.map_or_else(|| fail(format!("the pattern has no group {number}")), Ok)
}

fn groups<'a>(pattern: &'a Pattern, it: &'a [Value]) -> Outcome<impl Iterator<Item = Owned> + 'a> {
    let group = group(pattern, it.get(2).map_or(0, Value::int))?;
    Ok(pattern.find(it[0].text())?.map(move |it| it.get(group).map(|it| it.as_str()).into()))
}

fn split(pattern: &Pattern, it: &[Value]) -> Outcome {
    let (text, mut start, mut parts) = (it[0].text(), 0, Vec::new());
    for found in pattern.find(text)? {
        parts.push(&text[start..found.get_match().start()]);
        start = found.get_match().end();
    }
    Ok(parts.into_iter().chain([&text[start..]]).collect())
}

fn replace(pattern: &Pattern, it: &[Value]) -> Outcome {
    let (text, mut start, mut replaced) = (it[0].text(), 0, String::new());
    for found in pattern.find(text)? {
        replaced += &text[start..found.get_match().start()];
        start = found.get_match().end();
        let mut chars = it.get(2).map_or("", Value::text).chars().peekable();
        while let Some(char) = chars.next() {
            match (char, matches!(char, '\\' | '$').then(|| chars.next()).flatten()) {
                ('\\', Some(plain)) => replaced.push(plain),
                ('$', Some(digit @ '0'..='9')) => {
                    let value = |it: char| i64::from(it as u8 - b'0');
                    let mut number = group(pattern, value(digit))? as i64;
                    while let Some(more) = chars.next_if(|it| {
                        it.is_ascii_digit() && group(pattern, 10 * number + value(*it)).is_ok()
                    }) {
                        number = 10 * number + value(more);
                    }
                    replaced += found.get(number as usize).map_or("", |it| it.as_str());
                }
                ('\\' | '$', _) => {
                    return fail("a replacement has a `$` without a group, or ends in `\\`");
                }
                _ => replaced.push(char),
            }
        }
        check_length(replaced.len().saturating_sub(text.len()))?;
    }
    ok(replaced + &text[start..])
}
