//! `format`, for the conversions of text and numbers that models use.

use std::sync::LazyLock;

use itertools::Itertools;
use regex::Regex;

use super::casts::print;
use super::exact::Exact;
use crate::expr::{Expr, Operation};
use crate::types::{Type, VARCHAR};
use crate::value::{Outcome, Value, ok};
use crate::{Result, unsupported};

pub const NAMES: &str = "format";

/// Its groups are the flags, the width, the precision and the letter.
static CONVERSION: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^%(0,|,0|[0,]?)([1-9][0-9]?)?(?:\.([0-9]{1,2}))?([sdf%])").expect("it is valid")
});

enum Part {
    Text(String),
    Argument(Conversion),
}

struct Conversion {
    place: usize,
    ty: Type,
    pads_with_zeros: bool,
    has_commas: bool,
    width: usize,
    /// Only `%f` has them.
    decimals: Option<u32>,
}

fn parts(mut format: &str, arguments: &[Expr]) -> Option<Vec<Part>> {
    let (mut parts, mut places) = (Vec::new(), 1..);
    while let Some(start) = format.find('%') {
        parts.push(Part::Text(format[..start].into()));
        let found = CONVERSION.captures(&format[start..])?;
        format = &format[start + found.get_match().end()..];
        if &found[0] == "%%" {
            parts.push(Part::Text("%".into()));
            continue;
        }
        let number = |at| found.get(at).and_then(|it| it.as_str().parse::<u32>().ok());
        let (place, flags) = (places.next()?, &found[1]);
        let ty = arguments.get(place)?.ty.clone();
        let is_whole = matches!(ty, Type::Integer(_) | Type::Word { .. });
        let decimals = match (&found[4], number(3), &ty) {
            ("f", decimals, Type::Double | Type::Decimal(..)) => decimals.or(Some(6)),
            ("d", None, _) if is_whole => None,
            ("s", None, _)
                if flags.is_empty() && (is_whole || ty == VARCHAR || ty == Type::Boolean) =>
            {
                None
            }
            _ => return None,
        };
        let (pads_with_zeros, has_commas) = (flags.contains('0'), flags.contains(','));
        let width = number(2).or((!pads_with_zeros).then_some(0))? as usize;
        parts.push(Part::Argument(Conversion {
            place,
            ty,
            pads_with_zeros,
            has_commas,
            width,
            decimals,
        }));
    }
    parts.push(Part::Text(format.into()));
    Some(parts)
}

impl Conversion {
    fn text(&self, value: &Value) -> Outcome<String> {
        let Self { ty, width, decimals, .. } = self;
        let is_finite = !matches!(value, Value::Double(it) if !it.is_finite());
        if value.is_null() || !ty.is_number() || !is_finite {
            let text = match value {
                Value::Null => format!("{:.*}", decimals.map_or(4, |it| it as usize), "null"),
                _ => print(value, ty)?,
            };
            let missing = width.saturating_sub(text.encode_utf16().count());
            return Ok(" ".repeat(missing) + &text);
        }
        let written = print(value, ty)?;
        let size = Exact::parse(written.trim_start_matches('-')).expect("it is a finite number");
        let scale = decimals.unwrap_or(0);
        let digits = Exact { digits: size.at_scale(scale), scale }.to_string();
        let (whole, fraction) = digits.split_at(digits.find('.').unwrap_or(digits.len()));
        let groups = whole.as_bytes().rchunks(if self.has_commas { 3 } else { whole.len() }).rev();
        let digits = groups.map(String::from_utf8_lossy).join(",") + fraction;
        let sign = if written.starts_with('-') { "-" } else { "" };
        Ok(match self.pads_with_zeros {
            true => format!("{sign}{digits:0>0$}", width.saturating_sub(sign.len())),
            false => format!("{:>width$}", [sign, &digits].concat()),
        })
    }
}

pub fn call(name: &str, arguments: &[Expr]) -> Result<Option<Expr>> {
    let Some(format) = arguments.first().filter(|it| it.ty == VARCHAR) else { return Ok(None) };
    let Some(parts) = format.known().and_then(|it| parts(it.text(), arguments)) else {
        return unsupported("this use of `format`")
            .map_err(|it| it.hint("it takes a constant with `%s`, `%d` and `%f`, as in '%,.2f'"));
    };
    let kernel = move |it: &[Value]| {
        let texts = parts.iter().map(|part| match part {
            Part::Text(text) => Ok(text.clone()),
            Part::Argument(conversion) => conversion.text(&it[conversion.place]),
        });
        ok(texts.collect::<Outcome<String>>()?)
    };
    Ok(Some(Operation::new(name, kernel).strict_in(1).call(arguments, VARCHAR)))
}
