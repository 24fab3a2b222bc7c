//! Reads a number from text, as Java does.

use std::borrow::Cow;
use std::sync::LazyLock;

use num_bigint::BigUint;
use regex::Regex;

use super::exact::{Exact, narrowed};
use crate::types::Type;
use crate::value::{Failure, Outcome, Owned, Value};

/// No more bear on a double, but for whether all the rest are zeros.
const HEX_DIGITS: usize = 16;
/// Beyond this power of two, so many digits are infinite or zero.
const MAX_POWER: i64 = 1200;

/// None if it is no number of that type.
pub fn parse(text: &str, to: &Type) -> Outcome<Option<Owned>> {
    if to.is_float() {
        return Ok(double(text.trim_matches(|it| it <= ' '), to).map(Value::Double));
    }
    let plain = in_plain_digits(text);
    let value = match to {
        Type::Integer(bits) => {
            plain.parse().ok().and_then(|it| narrowed(it, *bits)).map(Into::into)
        }
        Type::Word { .. } if plain.contains(['.', 'e', 'E']) => None,
        _ => Exact::parse(&plain).and_then(|it| it.to(to).ok()),
    };
    // Dune does not say whether it takes them.
    if matches!(to, Type::Word { .. }) && value.is_some() && !text.is_ascii() {
        return Err(Failure::Unsupported(format!("'{text:.100}' has digits of another script")));
    }
    Ok(value)
}

/// Java takes the digits of any script that one unit of UTF-16 holds. Each script's ten stand together.
fn in_plain_digits(text: &str) -> Cow<'_, str> {
    static DIGIT: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"[\d&&\x{80}-\x{ffff}]").expect("it is valid"));
    if text.is_ascii() {
        return text.into();
    }
    DIGIT.replace_all(text, |found: &regex::Captures| {
        let before = ('\0'..found[0].chars().next().expect("it matched one")).rev();
        let before = before.take_while(|it| DIGIT.is_match(it.encode_utf8(&mut [0; 4])));
        (before.count() % 10).to_string()
    })
}

fn double(text: &str, ty: &Type) -> Option<f64> {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let number: Cow<str> = match unsigned {
        "NaN" | "Infinity" => unsigned.into(),
        _ if unsigned.starts_with(|it: char| it.is_ascii_digit() || it == '.') => {
            let number = unsigned.strip_suffix(['d', 'D', 'f', 'F']).unwrap_or(unsigned);
            match number.strip_prefix("0x").or(number.strip_prefix("0X")) {
                Some(hex) => hex_in_decimal(hex)?.into(),
                None => number.into(),
            }
        }
        _ => return None,
    };
    let size =
        if *ty == Type::Real { number.parse::<f32>().map(f64::from) } else { number.parse() };
    size.ok().map(|it| if text.starts_with('-') && !it.is_nan() { -it } else { it })
}

/// Takes such as `1.8p-3`, and gives a number that rounds alike.
fn hex_in_decimal(text: &str) -> Option<String> {
    let (number, power) = text.split_once(['p', 'P'])?;
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let (digits, size) =
        ([whole, fraction].concat(), power.strip_prefix(['+', '-']).unwrap_or(power));
    let is_in = |text: &str, radix| !text.is_empty() && text.chars().all(|it| it.is_digit(radix));
    if !is_in(&digits, 16) || !is_in(size, 10) {
        return None;
    }
    let size = i64::from(size.parse().unwrap_or(u32::MAX));
    let digits = digits.trim_start_matches('0');
    let (first, rest) = digits.split_at(digits.len().min(HEX_DIGITS));
    let bits = u128::from_str_radix(first, 16).unwrap_or(0) << 1;
    let bits = BigUint::from(bits | u128::from(rest.bytes().any(|it| it != b'0')));
    let shift = 4 * (rest.len() as i64 - fraction.len() as i64) - 1;
    let power = shift + if power.starts_with('-') { -size } else { size };
    Some(match power.clamp(-MAX_POWER, MAX_POWER) {
        power @ 0.. => (bits << power).to_string(),
        power => format!("{}e{power}", bits * BigUint::from(5_u8).pow(-power as u32)),
    })
}
