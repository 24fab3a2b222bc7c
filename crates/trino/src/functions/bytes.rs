//! Functions of bytes. Those named `varbinary_...` are Dune's, and follow its documentation.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BinaryViewBuilder};
use base64::Engine;
use base64::engine::general_purpose::{GeneralPurpose, PAD_INDIFFERENT, STANDARD};
use num_bigint::BigUint;
use sha2::Digest;

use super::exact::{WORD, in_type, out_of_range, padded, word};
use super::text::{check_length, native_substr, pad, window};
use super::{Overload, fitted};
use crate::Result;
use crate::columns::{Reader, Values};
use crate::expr::{Expr, Operation};
use crate::shortcuts::{Call, Operand, Shortcut};
use crate::types::{BIGINT, INTEGER, Type};
use crate::value::{Failure, Outcome, Value, fail, ok};

pub const NAMES: &str = "\
    concat length substr varbinary_concat varbinary_length varbinary_starts_with varbinary_substring
    varbinary_to_int256 varbinary_to_uint256";
/// Each is the one with `varbinary` for `bytearray`.
pub const OLD_NAMES: &str = "\
    bytearray_concat bytearray_length bytearray_ltrim bytearray_position bytearray_replace
    bytearray_reverse bytearray_rtrim bytearray_starts_with bytearray_substring bytearray_to_bigint
    bytearray_to_decimal bytearray_to_int256 bytearray_to_integer bytearray_to_uint256";
const JAVAS_BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    PAD_INDIFFERENT.with_decode_allow_trailing_bits(true),
);
const BASE58: &[u8] = b"123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz";
/// The work grows with its square.
const MAX_BASE58: usize = 64 << 10;

pub const OVERLOADS: &[Overload] = &[
    ("from_hex", "varchar -> varbinary!", |it| {
        let cause = || fail(format!("'{:.100}' is not pairs of hex digits", it[0].text()));
        const_hex::decode(it[0].text()).map_or_else(|_| cause(), ok)
    }),
    ("to_hex", "varbinary -> varchar", |it| ok(const_hex::encode_upper(it[0].bytes()))),
    ("to_utf8", "varchar -> varbinary", |it| ok(it[0].text().as_bytes())),
    ("from_utf8", "varbinary -> varchar", |it| ok(from_utf8(it[0].bytes()))),
    ("to_base64", "varbinary -> varchar", |it| ok(STANDARD.encode(it[0].bytes()))),
    ("from_base64", "varchar -> varbinary!", |it| {
        let text = it[0].text();
        let is_padded_right = !text.ends_with('=') || text.len().is_multiple_of(4);
        match JAVAS_BASE64.decode(text) {
            Ok(bytes) if is_padded_right => ok(bytes),
            _ => fail(format!("'{text:.100}' is not base 64")),
        }
    }),
    ("to_base58 tobase58", "varbinary -> varchar", |it| to_base58(it[0].bytes())),
    ("from_base58 frombase58", "varchar -> varbinary!", |it| from_base58(it[0].text())),
    ("md5", "varbinary -> varbinary", |it| ok(&md5::Md5::digest(it[0].bytes())[..])),
    ("sha1", "varbinary -> varbinary", |it| ok(&sha1::Sha1::digest(it[0].bytes())[..])),
    ("sha256", "varbinary -> varbinary", |it| ok(&sha2::Sha256::digest(it[0].bytes())[..])),
    ("sha512", "varbinary -> varbinary", |it| ok(&sha2::Sha512::digest(it[0].bytes())[..])),
    ("keccak", "varbinary -> varbinary", |it| {
        ok(alloy_primitives::keccak256(it[0].bytes()).to_vec())
    }),
    ("reverse varbinary_reverse", "varbinary -> varbinary", |it| {
        ok(it[0].bytes().iter().rev().copied().collect::<Vec<u8>>())
    }),
    ("lpad", "varbinary, bigint, varbinary -> varbinary", |it| {
        ok(pad(it[0].bytes(), it[1].int(), it[2].bytes(), true)?)
    }),
    ("rpad", "varbinary, bigint, varbinary -> varbinary", |it| {
        ok(pad(it[0].bytes(), it[1].int(), it[2].bytes(), false)?)
    }),
    ("to_big_endian_32", "integer -> varbinary", |it| ok(&it[0].int().to_be_bytes()[4..])),
    ("to_big_endian_64", "bigint -> varbinary", |it| ok(&it[0].int().to_be_bytes()[..])),
    ("from_big_endian_32", "varbinary -> integer!", |it| number(exactly(&it[0], 4)?, &INTEGER)),
    ("from_big_endian_64", "varbinary -> bigint!", |it| number(exactly(&it[0], 8)?, &BIGINT)),
    ("varbinary_to_integer", "varbinary -> integer!", |it| number(it[0].bytes(), &INTEGER)),
    ("varbinary_to_bigint", "varbinary -> bigint!", |it| number(it[0].bytes(), &BIGINT)),
    ("varbinary_to_decimal", "varbinary -> decimal(38,0)!", |it| {
        number(it[0].bytes(), &Type::Decimal(38, 0))
    }),
    ("varbinary_ltrim", "varbinary -> varbinary", |it| ok(&it[0].bytes()[zeros(it[0].bytes())..])),
    ("varbinary_rtrim", "varbinary -> varbinary", |it| {
        let bytes = it[0].bytes();
        ok(&bytes[..bytes.iter().rposition(|it| *it != 0).map_or(0, |at| at + 1)])
    }),
    ("varbinary_position", "varbinary, varbinary -> bigint", |it| {
        ok(find(it[0].bytes(), it[1].bytes()).map_or(0, |at| at + 1))
    }),
    ("varbinary_replace", "varbinary, varbinary, varbinary -> varbinary", |it| {
        let (mut rest, old, mut replaced) = (it[0].bytes(), it[1].bytes(), Vec::new());
        if old.is_empty() {
            return Err(Failure::Unsupported("`varbinary_replace` is to replace nothing".into()));
        }
        while let Some(at) = find(rest, old) {
            replaced.extend([&rest[..at], it[2].bytes()].concat());
            check_length(replaced.len())?;
            rest = &rest[at + old.len()..];
        }
        ok([&replaced, rest].concat())
    }),
];

/// Those that the default dialect has too, at least for some arguments.
pub fn call(name: &str, arguments: &[Expr]) -> Result<Option<Expr>> {
    let all = vec![Type::Varbinary; arguments.len()];
    let (operation, types, gives) = match (name.trim_start_matches("varbinary_"), arguments.len()) {
        _ if arguments.iter().all(|it| it.ty != Type::Varbinary) && !name.contains('_') => {
            return Ok(None);
        }
        ("concat", 2..) => {
            let kernel =
                |it: &[Value]| ok(it.iter().map(Value::bytes).collect::<Vec<_>>().concat());
            (Operation::new("concat", kernel), all, Type::Varbinary)
        }
        ("length", 1) => {
            let operation = Operation::new("length", |it| ok(it[0].bytes().len()));
            (operation.native(Some("CAST(octet_length($1) AS BIGINT)")), all, BIGINT)
        }
        ("starts_with", 2) => {
            let operation =
                Operation::new("starts_with", |it| ok(it[0].bytes().starts_with(it[1].bytes())));
            (operation.native(Some("starts_with($1, $2)")), all, Type::Boolean)
        }
        ("substr" | "substring", count @ (2 | 3)) => {
            let types = [Type::Varbinary, BIGINT, BIGINT][..count].to_vec();
            let kernel = |it: &[Value]| ok(&it[0].bytes()[window(it[0].bytes().len(), &it[1..])]);
            (
                Operation::new("substr", kernel).native(native_substr(arguments)),
                types,
                Type::Varbinary,
            )
        }
        ("to_int256" | "to_uint256", 1) => {
            let ty = Type::Word { signed: name.ends_with("_int256") };
            let gives = ty.clone();
            let operation = Operation::new(name, move |it| number(it[0].bytes(), &ty));
            (operation.partial(true).shortcut(Arc::new(words) as Shortcut), all, gives)
        }
        _ => return Ok(None),
    };
    Ok(fitted(arguments, &types).map(|it| operation.call(it, gives)))
}

/// Fewer bytes than the type has get zeros before them, and so have no sign.
pub fn number(bytes: &[u8], ty: &Type) -> Outcome {
    let width = match ty {
        Type::Integer(bits) => usize::from(*bits / 8),
        Type::Decimal(..) => WORD / 2,
        _ => WORD,
    };
    if bytes.len() > width {
        return fail(format!("{} bytes are too many for {ty}, which has {width}", bytes.len()));
    } else if width == WORD {
        return ok(padded(bytes, 0));
    }
    let unused = 128 - 8 * width;
    let bits = bytes.iter().fold(0, |bits: i128, byte| bits << 8 | i128::from(*byte));
    let number = bits << unused >> unused;
    in_type(number, ty).map_or_else(|| out_of_range(number, ty), Ok)
}

/// Values that are words already are not copied.
fn words(call: &Call) -> Option<ArrayRef> {
    let [Operand::Column(column)] = call.operands else { return None };
    let Values::Bytes(bytes) = Reader::new(column).ok()?.values else { return None };
    if bytes.iter().flatten().all(|it| it.len() == WORD) {
        return Some(Arc::clone(column));
    }
    let mut words = BinaryViewBuilder::with_capacity(bytes.len());
    for value in &bytes {
        match value.map(|it| word(it, 0)) {
            Some(None) if !call.is_tried => return None,
            word => words.append_option(word.flatten()),
        }
    }
    Some(Arc::new(words.finish()))
}

fn exactly<'a>(bytes: &'a Value, width: usize) -> Outcome<&'a [u8]> {
    match bytes.bytes() {
        bytes if bytes.len() == width => Ok(bytes),
        bytes => fail(format!("{width} bytes are needed, and not {}", bytes.len())),
    }
}

/// Trino replaces a bad sequence once, with as many continuation bytes as its first byte announces.
fn from_utf8(mut bytes: &[u8]) -> String {
    let mut text = String::with_capacity(bytes.len());
    while let Some(valid) = bytes.utf8_chunks().next().map(|it| it.valid()) {
        text.push_str(valid);
        let Some((first, rest)) = bytes[valid.len()..].split_first() else { break };
        let announced = match first.leading_ones() {
            length @ 2..=6 => length as usize - 1,
            _ => 0,
        };
        let continuing = rest.iter().take(announced).take_while(|it| it.leading_ones() == 1);
        text.push(char::REPLACEMENT_CHARACTER);
        bytes = &rest[continuing.count()..];
    }
    text
}

fn zeros(digits: &[u8]) -> usize {
    digits.iter().take_while(|it| **it == 0).count()
}

fn find(bytes: &[u8], part: &[u8]) -> Option<usize> {
    if part.is_empty() { Some(0) } else { bytes.windows(part.len()).position(|it| it == part) }
}

/// Each leading zero stays one.
fn rebased(digits: &[u8], from: u32, to: u32) -> Outcome<Vec<u8>> {
    if digits.len() > MAX_BASE58 {
        return Err(Failure::Unsupported(format!("base 58 takes at most {MAX_BASE58} digits")));
    }
    let (zeros, rest) = digits.split_at(zeros(digits));
    let number = BigUint::from_radix_be(rest, from).filter(|_| !rest.is_empty());
    Ok([zeros, &number.map(|it| it.to_radix_be(to)).unwrap_or_default()].concat())
}

fn to_base58(bytes: &[u8]) -> Outcome {
    ok(rebased(bytes, 256, 58)?
        .iter()
        .map(|it| char::from(BASE58[usize::from(*it)]))
        .collect::<String>())
}

fn from_base58(text: &str) -> Outcome {
    let digits =
        text.bytes().map(|digit| BASE58.iter().position(|it| *it == digit).map(|it| it as u8));
    match digits.collect::<Option<Vec<u8>>>() {
        Some(digits) => ok(rebased(&digits, 58, 256)?),
        None => fail(format!("'{text:.100}' is not base 58")),
    }
}
