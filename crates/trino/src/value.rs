//! One value, whose type the query's analysis knows.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::Arc;

use crate::types::Type;

#[derive(Clone, Debug, PartialEq)]
pub enum Value<'a> {
    Null,
    Boolean(bool),
    /// Also a date's days, a timestamp's microseconds, and an interval.
    Integer(i64),
    /// Without its point.
    Decimal(i128),
    /// Also a `REAL`.
    Double(f64),
    /// Also JSON.
    Text(Cow<'a, str>),
    /// Also a 256-bit integer.
    Bytes(Cow<'a, [u8]>),
    /// Also a row's fields, and a map's pairs.
    List(Arc<[Owned]>),
}

pub type Owned = Value<'static>;
pub type Outcome<T = Owned> = Result<T, Failure>;

#[derive(Debug)]
pub enum Failure {
    /// Trino fails too, and `TRY` gives null.
    Invalid(String),
    /// Trino may have an answer that is not known here, so nothing may hide this.
    Unsupported(String),
}

pub fn fail<T>(cause: impl Into<String>) -> Outcome<T> {
    Err(Failure::Invalid(cause.into()))
}

/// Null where Trino would have failed.
pub fn or_null(outcome: Outcome<Value<'_>>) -> Outcome<Value<'_>> {
    if let Err(Failure::Invalid(_)) = outcome { Ok(Value::Null) } else { outcome }
}

pub fn ok(value: impl Into<Owned>) -> Outcome {
    Ok(value.into())
}

macro_rules! accessors {
    ($($name:ident: $variant:ident($inner:ident) -> $ty:ty = $get:expr;)*) => {$(
        pub fn $name(&self) -> $ty {
            let Self::$variant($inner) = self else { unreachable!("{self:?} has another type") };
            $get
        }
    )*};
}

impl Value<'_> {
    accessors! {
        boolean: Boolean(it) -> bool = *it;
        int: Integer(it) -> i64 = *it;
        decimal: Decimal(it) -> i128 = *it;
        double: Double(it) -> f64 = *it;
        text: Text(it) -> &str = it;
        bytes: Bytes(it) -> &[u8] = it;
        list: List(it) -> &[Owned] = it;
    }

    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    pub fn is_true(&self) -> bool {
        matches!(self, Self::Boolean(true))
    }

    pub fn is_nan(&self) -> bool {
        matches!(self, Self::Double(it) if it.is_nan())
    }

    pub fn present(&self) -> Option<&Self> {
        Some(self).filter(|it| !it.is_null())
    }

    pub fn borrowed(&self) -> Value<'_> {
        match self {
            Self::Text(it) => Value::Text(Cow::Borrowed(it)),
            Self::Bytes(it) => Value::Bytes(Cow::Borrowed(it)),
            other => other.clone(),
        }
    }

    pub fn owned(&self) -> Owned {
        match self {
            Self::Null => Value::Null,
            Self::Boolean(it) => Value::Boolean(*it),
            Self::Integer(it) => Value::Integer(*it),
            Self::Decimal(it) => Value::Decimal(*it),
            Self::Double(it) => Value::Double(*it),
            Self::Text(it) => (**it).into(),
            Self::Bytes(it) => (**it).into(),
            Self::List(it) => Value::List(Arc::clone(it)),
        }
    }

    pub fn into_owned(self) -> Owned {
        match self {
            Self::Text(it) => it.into_owned().into(),
            Self::Bytes(it) => it.into_owned().into(),
            other => other.owned(),
        }
    }

    /// As by `=`, so `None` where that depends on a null.
    pub fn equals(&self, other: &Value) -> Option<bool> {
        match (self, other) {
            (Self::Null, _) | (_, Value::Null) => None,
            (Self::List(a), Value::List(b)) => {
                let items = || a.iter().zip(b.iter()).map(|(a, b)| a.equals(b));
                if a.len() != b.len() || items().any(|it| it == Some(false)) {
                    return Some(false);
                }
                items().all(|it| it.is_some()).then_some(true)
            }
            _ => Some(self == other),
        }
    }

    /// As by `IS NOT DISTINCT FROM`.
    pub fn is_same(&self, other: &Value) -> bool {
        match (self, other) {
            (Self::List(a), Value::List(b)) => {
                a.len() == b.len() && a.iter().zip(b.iter()).all(|(a, b)| a.is_same(b))
            }
            _ => self == other || self.is_nan() && other.is_nan(),
        }
    }

    /// As by `ORDER BY`, with NaN after all numbers. Neither is null.
    pub fn order(&self, other: &Value, ty: &Type) -> Outcome<Ordering> {
        Ok(match (self, other) {
            (Self::Boolean(a), Value::Boolean(b)) => a.cmp(b),
            (Self::Integer(a), Value::Integer(b)) => a.cmp(b),
            (Self::Decimal(a), Value::Decimal(b)) => a.cmp(b),
            (Self::Double(a), Value::Double(b)) => {
                a.partial_cmp(b).unwrap_or_else(|| a.is_nan().cmp(&b.is_nan()))
            }
            (Self::Text(a), Value::Text(b)) => a.cmp(b),
            (Self::Bytes(a), Value::Bytes(b)) if *ty == Type::Word { signed: true } => {
                (a[0].cast_signed(), &a[1..]).cmp(&(b[0].cast_signed(), &b[1..]))
            }
            (Self::Bytes(a), Value::Bytes(b)) => a.cmp(b),
            (Self::List(a), Value::List(b)) => {
                for ((a, b), ty) in a.iter().zip(b.iter()).zip(ty.parts().into_iter().cycle()) {
                    let order = a.order(b, ty)?;
                    if order.is_ne() {
                        return Ok(order);
                    }
                }
                a.len().cmp(&b.len())
            }
            _ => {
                let cause = "arrays and rows that hold a null have no order";
                return Err(Failure::Unsupported(cause.into()));
            }
        })
    }
}

macro_rules! conversions {
    ($($ty:ty: $inner:ident => $value:expr;)*) => {$(
        impl From<$ty> for Owned {
            fn from($inner: $ty) -> Self {
                $value
            }
        }
    )*};
}

conversions! {
    bool: it => Self::Boolean(it);
    i64: it => Self::Integer(it);
    usize: it => Self::Integer(it as i64);
    f64: it => Self::Double(it);
    String: it => Self::Text(it.into());
    &str: it => it.to_owned().into();
    Vec<u8>: it => Self::Bytes(it.into());
    &[u8]: it => it.to_vec().into();
    Vec<Owned>: it => Self::List(it.into());
}

impl<T: Into<Owned>> From<Option<T>> for Owned {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}

impl<T: Into<Owned>> FromIterator<T> for Owned {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Self::List(items.into_iter().map(Into::into).collect())
    }
}
