//! Bundle keys: values that the rows of only one bundle can have.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, JoinType};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator};
use rebundle_abi::{CANONICAL_HEX, ORDER_GUARD};
use rebundle_model::BUNDLE_BLOCKS;

/// They write a hash another way.
const SPELLINGS: [&str; 6] = ["decode", "encode", "hex", "lower", "unhex", "upper"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// `block / divisor * factor`, where a bundle is a whole number of divisors.
    Block { divisor: u64, factor: u64 },
    /// Of a transaction or a block. Unlike a block, it may be null in a source.
    Hash,
}

pub const BLOCK: Kind = Kind::Block { divisor: 1, factor: 1 };

impl Kind {
    pub fn of_hash(table: &str, column: &str) -> Option<Self> {
        rebundle_model::hash_keys::is_hash(table, column).then_some(Self::Hash)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key {
    pub kind: Kind,
    /// A bit for each of [`Keys::origins`] in whose rows no outer join has made it null.
    pub present: u64,
}

/// What is known of a node's columns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keys {
    pub columns: Vec<Option<Key>>,
    /// A bit for each input that a row may stem from. Only a full join makes more than one.
    pub origins: u64,
}

impl Keys {
    /// Takes, for each column, its kind and whether every row has it.
    pub fn new(columns: impl IntoIterator<Item = Option<(Kind, bool)>>) -> Self {
        let key = |(kind, is_present): (_, bool)| Key { kind, present: is_present.into() };
        Self { columns: columns.into_iter().map(|it| it.map(key)).collect(), origins: 1 }
    }

    /// As [`Self::new`] takes them.
    pub fn plain(&self) -> impl Iterator<Item = Option<(Kind, bool)>> {
        self.columns.iter().map(|key| key.map(|key| (key.kind, key.present == self.origins)))
    }

    /// The keys that a column has in the rows of both.
    pub fn union(&self, other: &Self) -> Self {
        Self::new(
            self.plain()
                .zip(other.plain())
                .map(|(a, b)| a.zip(b).filter(|(a, b)| a.0 == b.0).map(|(a, b)| (a.0, a.1 && b.1))),
        )
    }

    /// The kind of `expr`, if it is a key that no outer join has made null.
    pub fn present(&self, expr: &Expr, schema: &DFSchema) -> Option<Kind> {
        self.of(expr, schema).filter(|key| key.present == self.origins).map(|key| key.kind)
    }

    /// Whether some part of `expr` turns a hash into, or out of, anything but bytes and hex.
    pub fn respells(&self, expr: &Expr, schema: &DFSchema) -> bool {
        let is = |it: &Expr, text| it.as_literal().and_then(|it| it.try_as_str()?) == Some(text);
        let respells = |part: &Expr| {
            let is_other = match part {
                Expr::BinaryExpr(BinaryExpr { left, op: Operator::StringConcat, .. }) => {
                    !is(left, "0x")
                }
                Expr::ScalarFunction(call) if matches!(call.name(), "decode" | "encode") => {
                    !call.args.get(1).is_some_and(|format| is(format, "hex"))
                }
                _ => false,
            };
            Ok(is_other && self.of(part, schema).is_some())
        };
        expr.exists(respells).expect("the visit cannot fail")
    }

    pub fn of(&self, expr: &Expr, schema: &DFSchema) -> Option<Key> {
        let of = |expr: &Expr| self.of(expr, schema);
        let hash = |expr: &Expr| of(expr).filter(|key| key.kind == Kind::Hash);
        let quotient = |expr: &Expr| {
            let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right }) = expr else {
                return None;
            };
            let divisor = positive(right).filter(|it| BUNDLE_BLOCKS.is_multiple_of(*it))?;
            let key = of(left).filter(|key| key.kind == BLOCK)?;
            Some(Key { kind: Kind::Block { divisor, factor: 1 }, ..key })
        };
        let product = |left: &Expr, right: &Expr| {
            let (key, factor) =
                of(left).zip(positive(right)).or_else(|| of(right).zip(positive(left)))?;
            let Kind::Block { divisor, factor: 1 } = key.kind else { return None };
            Some(Key { kind: Kind::Block { divisor, factor }, ..key })
        };
        match expr {
            Expr::Alias(alias) => of(&alias.expr),
            Expr::Column(column) => *self.columns.get(schema.maybe_index_of_column(column)?)?,
            Expr::Cast(cast) => {
                let keeps_apart = match cast.field.data_type() {
                    DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => *scale >= 0,
                    to => {
                        to.is_integer()
                            || to.is_string()
                            || to.is_binary()
                            || *to == DataType::Float64
                    }
                };
                of(&cast.expr).filter(|_| keeps_apart)
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
                Operator::Divide if expr.get_type(schema).ok()?.is_integer() => quotient(expr),
                Operator::Multiply => product(left, right),
                Operator::StringConcat => hash(left).or_else(|| hash(right)),
                _ => None,
            },
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                ("trunc" | "floor", [value]) => quotient(value).or_else(|| of(value)),
                ("multiply", [left, right]) => product(left, right),
                ("coalesce", values) => first_present(values.iter().map(of)),
                (CANONICAL_HEX | ORDER_GUARD, [value]) => of(value),
                (name, [value, ..]) if SPELLINGS.contains(&name) => hash(value),
                _ => None,
            },
            // What the optimiser makes of `coalesce`.
            Expr::Case(case) if case.expr.is_none() => {
                let arms = case.when_then_expr.iter().map(|(when, then)| {
                    let Expr::IsNotNull(tested) = &**when else { return None };
                    of(then).filter(|_| uncast(tested) == uncast(then))
                });
                first_present(arms.chain(case.else_expr.as_deref().map(of)))
            }
            _ => None,
        }
    }
}

/// A cast is null only where its operand is.
fn uncast(expr: &Expr) -> &Expr {
    match expr {
        Expr::Cast(cast) => uncast(&cast.expr),
        Expr::Alias(alias) => uncast(&alias.expr),
        _ => expr,
    }
}

fn first_present(keys: impl Iterator<Item = Option<Key>>) -> Option<Key> {
    keys.reduce(|a, b| {
        let (a, b) = a.zip(b).filter(|(a, b)| a.kind == b.kind)?;
        Some(Key { kind: a.kind, present: a.present | b.present })
    })?
}

/// The value of a constant that is a whole number above zero.
fn positive(expr: &Expr) -> Option<u64> {
    let value = expr.as_literal()?;
    let whole = value.cast_to(&DataType::UInt64).ok()?;
    let is_exact = whole.cast_to(&value.data_type()).is_ok_and(|back| back == *value);
    u64::try_from(whole).ok().filter(|number| is_exact && *number > 0)
}

/// The keys of a join's output, which has `width` columns.
pub fn joined(kind: JoinType, left: Keys, right: Keys, width: usize) -> Keys {
    use JoinType::*;
    let mut keys = match kind {
        LeftSemi | LeftAnti | LeftMark => left,
        RightSemi | RightAnti | RightMark => right,
        // A row has a row of one side or the other, so the right's origins get bits of their own.
        Full if left.origins.count_ones() + right.origins.count_ones() <= u64::BITS => {
            let shift = left.origins.count_ones();
            let moved = right
                .columns
                .iter()
                .map(|key| key.map(|key| Key { present: key.present << shift, ..key }));
            Keys {
                columns: left.columns.into_iter().chain(moved).collect(),
                origins: left.origins | right.origins << shift,
            }
        }
        Full => Keys::new([]),
        Inner | Left | Right => {
            // The side with several origins keeps them, for a later `coalesce`.
            let by_left = kind == Left || kind == Inner && left.origins >= right.origins;
            let origins = if by_left { left.origins } else { right.origins };
            let beside = |other: &Keys| {
                let present = |is_present| if is_present && kind == Inner { origins } else { 0 };
                let key = |(kind, is_present)| Key { kind, present: present(is_present) };
                other.plain().map(|it| it.map(key)).collect()
            };
            let sides = if by_left {
                [left.columns, beside(&right)]
            } else {
                [beside(&left), right.columns]
            };
            Keys { columns: sides.concat(), origins }
        }
    };
    keys.columns.resize(width, None);
    keys
}
