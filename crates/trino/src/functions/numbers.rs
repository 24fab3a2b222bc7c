//! Functions of numbers, and of their bits.

use num_bigint::BigInt;
use num_traits::{Signed, Zero};

use super::casts::{coerce, float};
use super::exact::{Exact, WORD, integer, rounded_quotient, ten_to};
use super::{Overload, arithmetic, fitted};
use crate::Result;
use crate::expr::{Expr, Operation};
use crate::shortcuts::map;
use crate::types::{BIGINT, INTEGER, MAX_DIGITS, Type};
use crate::value::{Failure, Outcome, Value, fail, ok};

pub const NAMES: &str = "\
    abs bitwise_and bitwise_left_shift bitwise_not bitwise_or bitwise_right_shift
    bitwise_right_shift_arithmetic bitwise_xor ceil ceiling floor mod round sign truncate";

pub const OVERLOADS: &[Overload] = &[
    ("power pow", "double, double -> double", |it| ok(power(it[0].double(), it[1].double()))),
    ("sqrt", "double -> double", |it| ok(it[0].double().sqrt())),
    ("cbrt", "double -> double", |it| ok(it[0].double().cbrt())),
    ("exp", "double -> double", |it| ok(it[0].double().exp())),
    ("ln", "double -> double", |it| ok(it[0].double().ln())),
    ("log2", "double -> double", |it| ok(it[0].double().ln() / std::f64::consts::LN_2)),
    ("log10", "double -> double", |it| ok(it[0].double().log10())),
    ("log", "double, double -> double", |it| ok(it[1].double().ln() / it[0].double().ln())),
    ("e", "-> double", |_| ok(std::f64::consts::E)),
    ("pi", "-> double", |_| ok(std::f64::consts::PI)),
    ("nan", "-> double", |_| ok(f64::NAN)),
    ("infinity", "-> double", |_| ok(f64::INFINITY)),
    ("is_nan", "double -> boolean", |it| ok(it[0].is_nan())),
    ("is_finite", "double -> boolean", |it| ok(it[0].double().is_finite())),
    ("is_infinite", "double -> boolean", |it| ok(it[0].double().is_infinite())),
    ("bitwise_and", "bigint, bigint -> bigint", |it| ok(it[0].int() & it[1].int())),
    ("bitwise_or", "bigint, bigint -> bigint", |it| ok(it[0].int() | it[1].int())),
    ("bitwise_xor", "bigint, bigint -> bigint", |it| ok(it[0].int() ^ it[1].int())),
    ("bitwise_not", "bigint -> bigint", |it| ok(!it[0].int())),
    ("bit_count", "bigint, bigint -> bigint", |it| match it[1].int() {
        bits @ 2..=64 => {
            integer(it[0].int().into(), bits as u8)?;
            ok(i64::from((it[0].int() << (64 - bits)).count_ones()))
        }
        _ => fail("`bit_count` takes from 2 to 64 bits"),
    }),
    ("bit_count", "uint256, bigint -> bigint", |it| match it[1].int() {
        256 => ok(it[0].bytes().iter().map(|it| i64::from(it.count_ones())).sum::<i64>()),
        _ => Err(Failure::Unsupported("`bit_count` of a uint256 takes 256 bits".into())),
    }),
    ("from_base", "varchar, bigint -> bigint!", |it| {
        let number = i64::from_str_radix(it[0].text(), radix(&it[1])?);
        number
            .map_or_else(|_| fail(format!("'{:.100}' is no bigint in that base", it[0].text())), ok)
    }),
    ("to_base", "bigint, bigint -> varchar", |it| {
        ok(BigInt::from(it[0].int()).to_str_radix(radix(&it[1])?))
    }),
];

fn radix(radix: &Value) -> Outcome<u32> {
    if (2..=36).contains(&radix.int()) {
        Ok(radix.int() as u32)
    } else {
        fail("a base is from 2 to 36")
    }
}

/// Java has no answer where C has 1.
fn power(base: f64, exponent: f64) -> f64 {
    if base.abs() == 1.0 && !exponent.is_finite() { f64::NAN } else { base.powf(exponent) }
}

pub fn call(name: &str, arguments: &[Expr]) -> Result<Option<Expr>> {
    Ok(match (name, arguments) {
        ("mod", [a, b]) => Some(arithmetic("%", a.clone(), b.clone())?),
        (_, [value, count]) if name.contains("shift") => shift(name, value, count),
        _ if name.starts_with("bitwise") => of_words(name, arguments),
        ("round", [value, digits]) if value.ty.is_number() && digits.ty.converts_to(&INTEGER) => {
            let (ty, digits) = (value.ty.clone(), coerce(digits.clone(), &INTEGER));
            let gives = match ty {
                Type::Decimal(digits, scale) => Type::Decimal(MAX_DIGITS.min(digits + 1), scale),
                _ => ty.clone(),
            };
            let to = gives.clone();
            let kernel = move |it: &[Value]| round(&it[0], it[1].int(), &ty, &to);
            Some(Operation::new(name, kernel).call([value.clone(), digits], gives))
        }
        (_, [value]) if value.ty.is_number() && name != "mod" => Some(unary(name, value)),
        _ => None,
    })
}

fn unary(name: &str, value: &Expr) -> Expr {
    let ty = value.ty.clone();
    if ty.is_float() {
        let function: fn(f64) -> f64 = match name {
            "abs" => f64::abs,
            "sign" => |it| if it == 0.0 { it } else { it.signum() },
            "floor" => f64::floor,
            "round" => f64::round,
            "truncate" => f64::trunc,
            _ => f64::ceil,
        };
        return Operation::new(name, move |it| ok(function(it[0].double())))
            .shortcut(map(move |it| Ok(function(it))))
            .call([value.clone()], ty);
    }
    let gives = match (name, &ty) {
        ("sign", Type::Decimal(..)) => Type::Decimal(1, 0),
        ("truncate", Type::Decimal(digits, scale)) => Type::Decimal((digits - scale).max(1), 0),
        ("abs" | "sign", _) => ty.clone(),
        (_, Type::Decimal(digits, scale)) => Type::Decimal(digits - scale + 1.min(*scale), 0),
        _ => return value.clone(),
    };
    let function: fn(&BigInt, BigInt) -> BigInt = match name {
        "abs" => |it, _| it.abs(),
        "sign" => |it, _| it.signum(),
        "round" => |it, one| rounded_quotient(it, &one),
        "truncate" => |it, one| it / one,
        "floor" => |it, one| it / &one - u8::from((it % one).is_negative()),
        _ => |it, one| it / &one + u8::from((it % one).is_positive()),
    };
    let (to, keeps_scale) = (gives.clone(), name == "abs");
    let kernel = move |it: &[Value]| {
        let Exact { digits, scale } = Exact::of(&it[0], &ty);
        Exact {
            digits: function(&digits, ten_to(scale)),
            scale: if keeps_scale { scale } else { 0 },
        }
        .to(&to)
    };
    let native = match (name, &gives) {
        // The default dialect's is unsigned.
        ("abs", Type::Word { signed: true }) => Some("to_int256(abs($1))"),
        ("abs", Type::Word { signed: false }) => Some("abs($1)"),
        _ => None,
    };
    Operation::new(name, kernel).native(native).call([value.clone()], gives)
}

fn round(value: &Value, digits: i64, ty: &Type, gives: &Type) -> Outcome {
    if ty.is_float() {
        let (value, factor) = (value.double(), 10_f64.powf(digits as f64));
        let scaled = (value * factor).round();
        return Ok(float(if scaled.is_finite() { scaled / factor } else { value }, ty));
    }
    let Exact { digits: whole, scale } = Exact::of(value, ty);
    let unit = ten_to((i64::from(scale) - digits).clamp(0, 100) as u32);
    Exact { digits: rounded_quotient(&whole, &unit) * unit, scale }.to(gives)
}

fn of_words(name: &str, arguments: &[Expr]) -> Option<Expr> {
    let ty = arguments.iter().try_fold(Type::Unknown, |all, it| all.common(&it.ty))?;
    let count = if name == "bitwise_not" { 1 } else { 2 };
    let words =
        fitted(arguments, &vec![ty.clone(); count]).filter(|_| matches!(ty, Type::Word { .. }))?;
    let function: fn(u8, u8) -> u8 = match name {
        "bitwise_and" => |a, b| a & b,
        "bitwise_or" => |a, b| a | b,
        "bitwise_xor" => |a, b| a ^ b,
        "bitwise_not" => |a, _| !a,
        _ => return None,
    };
    let kernel = move |it: &[Value]| {
        let pairs = it[0].bytes().iter().zip(it[count - 1].bytes());
        ok(pairs.map(|(a, b)| function(*a, *b)).collect::<Vec<u8>>())
    };
    Some(Operation::new(name, kernel).call(words, ty))
}

/// Bits that leave the type are lost.
fn shift(name: &str, value: &Expr, count: &Expr) -> Option<Expr> {
    let ty = value.ty.clone();
    let bits = match ty {
        Type::Integer(bits) => usize::from(bits),
        Type::Word { .. } => 8 * WORD,
        _ => return None,
    };
    let operands = fitted(&[value.clone(), count.clone()], &[ty.clone(), BIGINT])?;
    let (is_left, keeps_sign, gives) =
        (name.contains("left"), name.ends_with("arithmetic"), ty.clone());
    let kernel = move |it: &[Value]| {
        let Ok(count) = usize::try_from(it[1].int()) else {
            return Err(Failure::Unsupported("a shift by a negative count".into()));
        };
        let (value, count, all) =
            (Exact::of(&it[0], &ty).digits, count.min(bits), BigInt::from(1) << bits);
        let mask = &all - 1;
        let mut shifted: BigInt = match (is_left, keeps_sign) {
            (true, _) => (value << count) & mask,
            (false, true) => (value >> count) & mask,
            (false, false) => (value & mask) >> count,
        };
        if ty != (Type::Word { signed: false }) && !(&shifted >> (bits - 1)).is_zero() {
            shifted -= all;
        }
        Exact::whole(shifted).to(&ty)
    };
    Some(Operation::new(name, kernel).call(operands, gives))
}
