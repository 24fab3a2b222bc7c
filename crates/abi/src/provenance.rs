//! Finds out whether the digits in a piece of text were cut out of hex.
//!
//! The same cut is made in a twin of the text, in which all that may be hex has other digits. A number
//! that comes out alike in both owes nothing to hex, whichever functions made the cut.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, StringViewArray};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use crate::bytes::{is_hex, trimmed};
use crate::decode::any_arguments;
use crate::reading::{Form, texts};
use crate::spelling::MIN_BARE_DIGITS;

/// `text`, with other digits wherever it may be hex.
pub fn twin(text: Expr) -> Expr {
    ScalarUDF::from(Twin(any_arguments())).call(vec![text])
}

/// The `piece` of `whole`, which fails if it has a number that the piece of the [`twin`] lacks.
/// One digit is the same in any base, unless it `is_part` of a longer text.
pub fn unless_hex(piece: Expr, of_twin: Expr, whole: Expr, is_part: bool, form: Form) -> Expr {
    let check = UnlessHex { is_part, form, signature: any_arguments() };
    ScalarUDF::from(check).call(vec![piece, of_twin, whole])
}

pub fn is_in_token(it: char) -> bool {
    it.is_ascii_alphanumeric() || it == '\\'
}

fn tokens(text: &str) -> impl Iterator<Item = &str> + Clone {
    text.split(|it| !is_in_token(it)).filter(|it| !it.is_empty())
}

/// The end of a `token` of `text` that may be hex. That is none only for a word, and for a few
/// decimal digits that stand apart from the rest, as in a date.
fn hex_end<'a>(token: &'a str, text: &str) -> &'a str {
    if let Some((before, digits)) = token.rsplit_once(['x', 'X'])
        && before.ends_with(['0', '\\'])
    {
        return digits;
    }
    let stands_apart = token.len() < MIN_BARE_DIGITS.min(trimmed(text).len())
        && token.bytes().all(|it| it.is_ascii_digit());
    if is_hex(token) && !stands_apart { token } else { "" }
}

/// Zeros stay, since they are the same in any base, and padding is found by them.
fn other_digits(text: &str) -> Cow<'_, str> {
    if tokens(text).all(|it| hex_end(it, text).is_empty()) {
        return text.into();
    }
    let mut twin = String::with_capacity(text.len());
    for run in text.split_inclusive(|it| !is_in_token(it)) {
        let (token, end) = run.split_at(run.trim_end_matches(|it| !is_in_token(it)).len());
        let digits = hex_end(token, text);
        twin.push_str(&token[..token.len() - digits.len()]);
        twin.extend(digits.bytes().map(|it| match it {
            b'1'..=b'8' => char::from(it + 1),
            b'9' => '1',
            _ => char::from(it),
        }));
        twin.push_str(end);
    }
    twin.into()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Twin(Signature);

impl ScalarUDFImpl for Twin {
    fn name(&self) -> &str {
        "with_other_hex"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Utf8View)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let texts = texts(&call.args[0].to_array(call.number_rows)?)?;
        let twins: StringViewArray = texts.iter().map(|it| it.map(other_digits)).collect();
        Ok(ColumnarValue::Array(Arc::new(twins)))
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct UnlessHex {
    is_part: bool,
    form: Form,
    signature: Signature,
}

impl UnlessHex {
    /// The first number in `piece` that was cut out of hex.
    fn doubt<'a>(&self, piece: &'a str, of_twin: &str, whole: &str) -> Option<&'a str> {
        let counts = |it: &str| it.trim_start_matches('0').len() > usize::from(!self.is_part);
        let is_number = |it: &str| counts(it) && is_hex(it) && it.parse::<f64>().is_ok();
        // A pattern that names the hex finds nothing in the twin.
        let is_only_apart = |number: &str| {
            tokens(whole).any(|it| it == number)
                && tokens(whole).all(|it| it == number || !hex_end(it, whole).contains(number))
        };
        let is_uncut = |number: &str, other: &str| {
            let is_padded = |all: &str, end: &str| {
                all.strip_suffix(end).is_some_and(|zeros| zeros.bytes().all(|it| it == b'0'))
            };
            let twin = other_digits(whole);
            let mut pairs = tokens(whole).zip(tokens(&twin));
            pairs.any(|(own, twin)| is_padded(number, own) && is_padded(other, twin))
        };
        let mut pairs = tokens(piece).zip(tokens(of_twin).chain(std::iter::repeat("")));
        let found = pairs.find(|(it, other)| {
            it != other && is_number(it) && !is_uncut(it, other) && !is_only_apart(it)
        });
        found.map(|(number, _)| number)
    }
}

impl ScalarUDFImpl for UnlessHex {
    fn name(&self) -> &str {
        "unless_cut_from_hex"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(Arc::clone(&arguments.arg_fields[0]))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns: Vec<ArrayRef> = ColumnarValue::values_to_arrays(&call.args)?;
        let (pieces, twins) = (texts(&columns[0])?, texts(&columns[1])?);
        for ((piece, twin), whole) in pieces.iter().zip(&twins).zip(&texts(&columns[2])?) {
            if let (Some(piece), Some(whole)) = (piece, whole)
                && Some(piece) != twin
                && let Some(number) = self.doubt(piece, twin.unwrap_or_default(), whole)
            {
                return self.form.two_bases(number);
            }
        }
        Ok(call.args[0].clone())
    }
}
