//! `+`, `-`, `*`, `/` and `%`.

use alloy_primitives::{I256, U256};

use super::casts::{coerce, float};
use super::exact::{
    Exact, WORD, in_type, integer, narrowed, rescaled, rounded_quotient, short, ten_to, within,
};
use super::{misused, times};
use crate::Result;
use crate::expr::{Expr, Operation};
use crate::shortcuts::{Miss, fold};
use crate::types::{MAX_DIGITS, Type};
use crate::value::{Outcome, Value, fail, ok};

const BY_ZERO: &str = "division by zero";

pub fn arithmetic(operator: &str, left: Expr, right: Expr) -> Result<Expr> {
    let sides = [left, right];
    if let Some(time) = times::arithmetic(operator, &sides) {
        return Ok(time);
    }
    let ty = match sides[0].ty.common(&sides[1].ty) {
        Some(Type::Unknown) => Type::Integer(32),
        Some(ty) if ty.is_number() => ty,
        _ => return misused(operator, &sides),
    };
    let (sign, template) = (operator.as_bytes()[0], format!("($1 {operator} $2)"));
    let is_partial = matches!(operator, "/" | "%") && sides[1].known().is_none() && !ty.is_float();
    if let Type::Decimal(..) = ty {
        let types = sides.each_ref().map(|it| it.ty.as_decimal().or(ty.as_decimal()));
        let [Some(left), Some(right)] = types else { unreachable!("both convert to a decimal") };
        let Some(gives @ Type::Decimal(most, _)) = decimal_type(sign, left, right) else {
            return misused(operator, &sides);
        };
        let shortcut = fold(move |a, b| match shortly(sign, (a, left.1), (b, right.1)) {
            Some(digits) => within(digits, most).ok_or(Miss::Fails),
            None if b == 0 && matches!(sign, b'/' | b'%') => Err(Miss::Fails),
            None => Err(Miss::Unknown),
        });
        let (types, ty) = (sides.each_ref().map(|it| it.ty.clone()), gives.clone());
        let operation = Operation::new(operator, move |it| exactly(sign, it, &types, &ty));
        return Ok(operation.shortcut(shortcut).partial(is_partial).call(sides, gives));
    }
    let (sides, types) = (sides.map(|it| coerce(it, &ty)), [ty.clone(), ty.clone()]);
    let kernel = move |it: &[Value]| match &types[0] {
        Type::Integer(bits) => of_integers(sign, it[0].int(), it[1].int())
            .map_or_else(|| fail(BY_ZERO), |it| integer(it, *bits)),
        Type::Word { signed } => match of_words(sign, it[0].bytes(), it[1].bytes(), *signed) {
            Some(word) => ok(&word[..]),
            None if matches!(sign, b'/' | b'%') && it[1].bytes() == [0; WORD] => fail(BY_ZERO),
            None => exactly(sign, it, &types, &types[0]),
        },
        ty => Ok(float(of_doubles(sign, it[0].double(), it[1].double()), ty)),
    };
    let shortcut = match ty {
        Type::Integer(bits) => Some(fold(move |a, b| {
            of_integers(sign, a, b).and_then(|it| narrowed(it, bits)).ok_or(Miss::Fails)
        })),
        Type::Double => Some(fold(move |a, b| Ok(of_doubles(sign, a, b)))),
        _ => None,
    };
    let is_native = ty != Type::Real && (operator != "%" || ty != Type::Double);
    let operation = Operation::new(operator, kernel).native(is_native.then_some(template));
    Ok(operation.shortcut(shortcut).partial(is_partial).call(sides, ty))
}

/// Each is a decimal's digits and scale.
fn decimal_type(sign: u8, left: (u8, u8), right: (u8, u8)) -> Option<Type> {
    let (whole, scale) = ([left.0 - left.1, right.0 - right.1], left.1.max(right.1));
    let (digits, scale) = match sign {
        b'+' | b'-' => (whole[0].max(whole[1]) + scale + 1, scale),
        b'*' => (left.0 + right.0, left.1 + right.1),
        b'/' => (left.0 + right.1 + right.1.saturating_sub(left.1), scale),
        _ => (whole[0].min(whole[1]) + scale, scale),
    };
    (scale <= MAX_DIGITS).then_some(Type::Decimal(digits.clamp(1, MAX_DIGITS), scale))
}

/// None for a division by zero.
#[inline]
fn of_integers(sign: u8, a: i64, b: i64) -> Option<i128> {
    let (wide_a, wide_b) = (i128::from(a), i128::from(b));
    Some(match sign {
        b'+' => wide_a + wide_b,
        b'-' => wide_a - wide_b,
        b'*' => wide_a * wide_b,
        _ if b == 0 => return None,
        b'/' => a.checked_div(b).map_or(-wide_a, i128::from),
        _ => a.wrapping_rem(b).into(),
    })
}

#[inline]
fn of_doubles(sign: u8, a: f64, b: f64) -> f64 {
    match sign {
        b'+' => a + b,
        b'-' => a - b,
        b'*' => a * b,
        b'/' => a / b,
        _ => a % b,
    }
}

/// What [`exactly`] gives, unless that may fail.
fn of_words(sign: u8, a: &[u8], b: &[u8], is_signed: bool) -> Option<[u8; WORD]> {
    macro_rules! checked {
        ($a:expr, $b:expr) => {
            match sign {
                b'+' => $a.checked_add($b),
                b'-' => $a.checked_sub($b),
                b'*' => $a.checked_mul($b),
                b'/' => $a.checked_div($b),
                _ => $a.checked_rem($b),
            }
        };
    }
    let [a, b] = [a, b].map(U256::from_be_slice);
    let word = match is_signed {
        true => checked!(I256::from_raw(a), I256::from_raw(b))?.into_raw(),
        false => checked!(a, b)?,
    };
    Some(word.to_be_bytes())
}

/// The digits that [`exactly`] gives, where 128 bits hold each step. Each side has its scale.
#[inline]
fn shortly(sign: u8, a: (i128, u8), b: (i128, u8)) -> Option<i128> {
    let scale = a.1.max(b.1);
    match sign {
        b'+' => rescaled(a, scale)?.checked_add(rescaled(b, scale)?),
        b'-' => rescaled(a, scale)?.checked_sub(rescaled(b, scale)?),
        b'*' => a.0.checked_mul(b.0),
        b'/' => {
            let dividend = rescaled(a, scale + b.1)?;
            let quotient = dividend.checked_div(b.0)?;
            let rest = (dividend - quotient * b.0).unsigned_abs();
            let is_rounded_away = rest >= b.0.unsigned_abs() - rest;
            Some(quotient + i128::from(is_rounded_away) * dividend.signum() * b.0.signum())
        }
        _ => rescaled(a, scale)?.checked_rem(rescaled(b, scale)?),
    }
}

fn exactly(sign: u8, sides: &[Value], types: &[Type; 2], gives: &Type) -> Outcome {
    if let [Some(a), Some(b)] = [0, 1].map(|at| short(&sides[at], &types[at]))
        && let Some(value) = shortly(sign, a, b).and_then(|digits| in_type(digits, gives))
    {
        return Ok(value);
    }
    let [a, b] = [0, 1].map(|at| Exact::of(&sides[at], &types[at]));
    if sign == b'*' {
        return Exact { digits: a.digits * b.digits, scale: a.scale + b.scale }.to(gives);
    }
    let scale = a.scale.max(b.scale);
    let (is_by_zero, a, b) = (b.is_zero(), a.at_scale(scale), b.at_scale(scale));
    let digits = match sign {
        b'+' => a + b,
        b'-' => a - b,
        _ if is_by_zero => return fail(BY_ZERO),
        b'/' if matches!(gives, Type::Decimal(..)) => rounded_quotient(&(a * ten_to(scale)), &b),
        b'/' => a / b,
        _ => a % b,
    };
    Exact { digits, scale }.to(gives)
}

pub fn negate(value: Expr) -> Result<Expr> {
    let ty = value.ty.clone();
    let (kernel, native): (fn(&[Value]) -> Outcome, _) = match ty {
        Type::Unknown => return Ok(value),
        Type::Integer(_) => return arithmetic("-", Expr::constant(0_i64, ty), value),
        Type::Word { .. } => {
            let (from, gives) = (ty, Type::Word { signed: true });
            let kernel = move |it: &[Value]| {
                Exact::whole(-Exact::of(&it[0], &from).digits).to(&Type::Word { signed: true })
            };
            return Ok(Operation::new("negate", kernel)
                .native(Some("(- $1)"))
                .call([value], gives));
        }
        Type::Real | Type::Double => (|it| Ok(Value::Double(-it[0].double())), Some("(- $1)")),
        Type::Decimal(..) => (|it| Ok(Value::Decimal(-it[0].decimal())), None),
        Type::Millis | Type::Months => (|it| integer(-i128::from(it[0].int()), 64), None),
        _ => return misused("-", &[value]),
    };
    Ok(Operation::new("negate", kernel).native(native).call([value], ty))
}

/// The average of decimals of the type `ty`.
pub fn mean(sum: Expr, count: Expr, ty: Type) -> Expr {
    let (types, gives) = ([sum.ty.clone(), count.ty.clone()], ty.clone());
    Operation::new("avg", move |it| exactly(b'/', it, &types, &ty)).call([sum, count], gives)
}
