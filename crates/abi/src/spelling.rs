//! One spelling for each address and hash, so that a comparison finds it however it was written.
//!
//! An address is the same in a word as alone. Hex text is the same in any case, and an address or a
//! hash is the same without its `0x` or its leading zeros. Spaces around it do not count. Any other
//! value is its own only spelling.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, StringArray, StringViewArray, StringViewBuilder,
    make_array, make_comparator,
};
use arrow::compute::{SortOptions, cast, interleave};
use arrow::datatypes::{DataType, FieldRef, Int64Type};
use datafusion::common::utils::list_ndims;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use rebundle_kernels::hex::are_lower;

use crate::bytes::{ByteColumn, after_prefix, cast_layout, in_layout, is_hex, list_item, trimmed};
use crate::decode::any_arguments;
use crate::types::{ADDRESS, WORD};

/// The name of the function that [`canonical`] calls.
pub const CANONICAL_HEX: &str = "canonical_hex";

/// Fewer digits without `0x` are more likely a word than a selector or part of an address.
pub const MIN_BARE_DIGITS: usize = 8;
/// Before an address in a word.
const PADDING: &str = "000000000000000000000000";

/// `value` in its one spelling, at any depth.
pub fn canonical(value: Expr) -> Expr {
    Way::Canonical.call(vec![value])
}

/// `wanted` as `among` spells it, if it is there. Either may be a list.
pub fn spelt_as_in(wanted: Expr, among: Expr) -> Expr {
    Way::AsIn.call(vec![wanted, among])
}

/// As [`spelt_as_in`], for only the first `count` items of a list that are there.
pub fn first_spelt_as_in(wanted: Expr, among: Expr, count: Expr) -> Expr {
    Way::AsIn.call(vec![wanted, among, count])
}

/// Puts both in lower case, in the rows where `pattern` is a piece of hex.
pub fn ignore_case_of_hex(text: &mut Expr, pattern: &mut Expr) {
    *text = Way::LowerBesideHex.call(vec![std::mem::take(text), pattern.clone()]);
    *pattern = Way::LowerBesideHex.call(vec![std::mem::take(pattern)]);
}

/// Whether `text` is hex that has letters, and is long enough to be known for that or says so.
pub fn is_hex_piece(text: &str) -> bool {
    let is_bare = || text.len() >= MIN_BARE_DIGITS && text.contains(|c: char| c.is_ascii_digit());
    let digits = after_prefix(text);
    let letters = digits.unwrap_or(text);
    is_hex(letters) && (digits.is_some() || is_bare()) && letters.contains(char::is_alphabetic)
}

/// The same, perhaps with wildcards.
pub fn is_hex_pattern(pattern: &str) -> bool {
    is_hex_piece(&pattern.replace(['%', '_'], ""))
}

/// The address in `word`, if it holds no more than that.
pub fn unpadded(word: &[u8]) -> Option<&[u8]> {
    word.strip_prefix(&[0; WORD - ADDRESS]).filter(|rest| rest.len() == ADDRESS)
}

/// Its digits, if `text` is hex with `0x`, or an address or a hash without.
pub fn hex_digits(text: &str) -> Option<&str> {
    let text = trimmed(text);
    let bare = || [2 * ADDRESS, 2 * WORD].contains(&text.len()).then_some(text);
    after_prefix(text).or_else(bare).filter(|digits| is_hex(digits))
}

fn canonical_text(text: &str) -> Cow<'_, str> {
    let Some(digits) = hex_digits(text) else {
        return if is_hex_piece(text) { text.to_ascii_lowercase().into() } else { text.into() };
    };
    // Zeros before fewer digits than an address has are part of the value, as in a selector.
    let is_number = (2 * ADDRESS..=2 * WORD).contains(&digits.len())
        || digits == "0"
        || digits.starts_with(|it| it != '0');
    let number = if is_number { digits.trim_start_matches('0') } else { digits };
    let mut widths = [2 * ADDRESS, 2 * WORD].into_iter().filter(|_| is_number);
    let width = widths.find(|width| *width >= number.len()).unwrap_or(number.len());
    let is_lower = || text.starts_with("0x") && !text.bytes().any(|it| it.is_ascii_uppercase());
    if width == digits.len() && text.len() == 2 + width && is_lower() {
        return text.into();
    }
    format!("0x{number:0>width$}").to_ascii_lowercase().into()
}

/// The digits of its one spelling, if `text` is an address or a word as extractors write them.
#[inline]
fn regular_digits(text: &str) -> Option<&str> {
    /// Digits and letters alternate at random, so nothing branches on one.
    fn is_lower_hex<const N: usize>(digits: &str) -> bool {
        let is_digit = |it: &u8| (it.wrapping_sub(b'0') < 10) | (it.wrapping_sub(b'a') < 6);
        let digits = digits.as_bytes().as_array::<N>();
        digits.is_some_and(|digits| digits.iter().fold(true, |all, it| all & is_digit(it)))
    }
    let digits = text.strip_prefix("0x")?;
    if is_lower_hex::<{ 2 * WORD }>(digits) {
        return digits.strip_prefix(PADDING).or(Some(digits));
    }
    is_lower_hex::<{ 2 * ADDRESS }>(digits).then_some(digits)
}

/// Whether all that are not empty are addresses, or all are hashes, in their one spelling.
fn are_regular(texts: &StringArray) -> bool {
    let offsets = &texts.offsets()[..];
    let all = &texts.value_data()[offsets[0] as usize..offsets[texts.len()] as usize];
    let lengths = || offsets.array_windows().map(|[start, end]| end - start);
    let width = lengths().find(|length| *length > 0).unwrap_or(0);
    let is_even = lengths().fold(true, |all, length| all & ((length == 0) | (length == width)));
    let is_padded = |text: &[u8]| text[2..].starts_with(PADDING.as_bytes());
    let width = width as usize;
    is_even
        && [2 + 2 * ADDRESS, 2 + 2 * WORD].contains(&width)
        && are_lower(all, width)
        && (width == 2 + 2 * ADDRESS || !all.chunks_exact(width).any(is_padded))
}

/// Most columns are spelt so already, and are then not copied.
fn respell_texts(values: &dyn Array) -> Result<ArrayRef> {
    let is_own = |text: &str| match regular_digits(text) {
        Some(digits) => digits.len() + 2 == text.len(),
        None => matches!(canonical_text(text), Cow::Borrowed(_)),
    };
    if values
        .as_string_opt::<i32>()
        .is_some_and(|dense| are_regular(dense) || dense.iter().flatten().all(is_own))
    {
        return Ok(values.slice(0, values.len()));
    }
    let views = cast_layout(values, &DataType::Utf8View)?;
    if views.as_string_view().iter().flatten().all(is_own) {
        return Ok(views);
    }
    let (mut respelt, mut prefixed) =
        (StringViewBuilder::with_capacity(views.len()), "0x".to_owned());
    for text in views.as_string_view() {
        match text.and_then(regular_digits) {
            Some(digits) => {
                prefixed.truncate(2);
                prefixed.push_str(digits);
                respelt.append_value(&prefixed);
            }
            None => respelt.append_option(text.map(canonical_text)),
        }
    }
    Ok(Arc::new(respelt.finish()))
}

fn has_padding(values: &dyn Array) -> Result<bool> {
    let column = ByteColumn::of(values, None)?;
    Ok(in_layout!(&column, array => array.iter().flatten().any(|it| unpadded(it).is_some())))
}

fn respell(values: &dyn Array) -> Result<ArrayRef> {
    let ty = values.data_type();
    let respelt: ArrayRef = match ty {
        _ if ty.is_string() => respell_texts(values)?,
        DataType::Binary | DataType::BinaryView if !has_padding(values)? => {
            values.slice(0, values.len())
        }
        DataType::Binary | DataType::LargeBinary | DataType::BinaryView => {
            let bytes = cast(values, &DataType::BinaryView)?;
            let bytes = bytes.as_binary_view().iter().map(|it| unpadded(it?).or(it));
            Arc::new(bytes.collect::<BinaryViewArray>())
        }
        _ => {
            let data = values.to_data();
            let children = data.child_data().iter();
            let children = children.map(|it| Ok(respell(&make_array(it.clone()))?.to_data()));
            let children = children.collect::<Result<_>>()?;
            make_array(data.into_builder().child_data(children).build()?)
        }
    };
    Ok(cast(&respelt, ty)?)
}

/// The items of all rows, and where each row's start. What is no list, or `is_one` item, has one
/// for each.
fn items(rows: &ArrayRef, is_one: bool) -> Result<(ArrayRef, Vec<usize>)> {
    let Some(item) = list_item(rows.data_type()).filter(|_| !is_one) else {
        return Ok((Arc::clone(rows), (0..=rows.len()).collect()));
    };
    let lists = cast(rows, &DataType::new_large_list(item.clone(), true))?;
    let lists = lists.as_list::<i64>();
    Ok((Arc::clone(lists.values()), lists.offsets().iter().map(|at| *at as usize).collect()))
}

fn respell_as_in(rows: &ArrayRef, among: &ArrayRef, counts: Option<ArrayRef>) -> Result<ArrayRef> {
    let counts = counts.map(|it| cast(&it, &DataType::Int64)).transpose()?;
    let is_one = list_ndims(rows.data_type()) < list_ndims(among.data_type()).max(1);
    let ((wanted, wanted_starts), (among, among_starts)) =
        (items(rows, is_one)?, items(among, false)?);
    let among = cast(&among, wanted.data_type())?;
    let order = make_comparator(&respell(&wanted)?, &respell(&among)?, SortOptions::default())?;
    let mut picks: Vec<_> = (0..wanted.len()).map(|at| (0, at)).collect();
    for (row, (own, others)) in wanted_starts.windows(2).zip(among_starts.windows(2)).enumerate() {
        let count =
            counts.as_ref().map_or(i64::MAX, |it| it.as_primitive::<Int64Type>().value(row));
        let find = |at| Some((at, (others[0]..others[1]).find(|other| order(at, *other).is_eq())?));
        for (at, other) in (own[0]..own[1]).filter_map(find).take(count.max(0) as usize) {
            picks[at] = (1, other);
        }
    }
    let picked = interleave(&[&wanted, &among], &picks)?;
    if is_one {
        return Ok(picked);
    }
    Ok(make_array(rows.to_data().into_builder().child_data(vec![picked.to_data()]).build()?))
}

fn lower_beside_hex(texts: &ArrayRef, patterns: &ArrayRef) -> Result<ArrayRef> {
    let (views, patterns) =
        (cast(texts, &DataType::Utf8View)?, cast(patterns, &DataType::Utf8View)?);
    let rows = views.as_string_view().iter().zip(patterns.as_string_view());
    let lowered = rows.map(|(text, pattern)| match pattern.is_some_and(is_hex_pattern) {
        true => text.map(|text| Cow::from(text.to_ascii_lowercase())),
        false => text.map(Cow::from),
    });
    Ok(cast(&lowered.collect::<StringViewArray>(), texts.data_type())?)
}

#[derive(Debug, PartialEq, Eq, Hash)]
enum Way {
    Canonical,
    AsIn,
    LowerBesideHex,
}

impl Way {
    fn call(self, arguments: Vec<Expr>) -> Expr {
        ScalarUDF::from(Respell { way: self, signature: any_arguments() }).call(arguments)
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Respell {
    way: Way,
    signature: Signature,
}

impl ScalarUDFImpl for Respell {
    fn name(&self) -> &str {
        match self.way {
            Way::Canonical => CANONICAL_HEX,
            Way::AsIn => "spelt_as_in",
            Way::LowerBesideHex => "lower_beside_hex",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn is_strict(&self) -> bool {
        self.way == Way::Canonical
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(Arc::clone(&arguments.arg_fields[0]))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let column = |at: usize| call.args[at].to_array(call.number_rows);
        Ok(ColumnarValue::Array(match self.way {
            Way::Canonical => respell(&column(0)?)?,
            Way::AsIn => {
                let counts = (call.args.len() > 2).then(|| column(2)).transpose()?;
                respell_as_in(&column(0)?, &column(1)?, counts)?
            }
            Way::LowerBesideHex => lower_beside_hex(&column(0)?, &column(call.args.len() - 1)?)?,
        }))
    }
}
