//! Typing for a query that another dialect has checked, and in which nothing is left to interpret.

use datafusion::logical_expr::{Expr, ScalarUDF};
use rebundle_model::schema::ColumnKind;

use super::cuts::Cuts;
use super::kind::Kind;
use super::scope::Scope;
use super::text;

/// An extension of a session. Bytes and text are then compared as they are, and a double is only a
/// double. It tells what each function of that dialect gives.
#[derive(Clone, Copy)]
pub struct Exact(pub fn(&ScalarUDF) -> Option<Words>);

/// What a value's type does not say of it. A list has that of its items.
#[derive(Clone, Debug)]
pub enum Words {
    None,
    Number {
        signed: bool,
    },
    Text(Digits),
    /// A type of that dialect which matters only to a table.
    Stored(ColumnKind),
    /// Of a struct, or a map's `key` and `value`.
    Fields(Vec<(String, Words)>),
}

/// What a function does to the digits in its arguments. A later one outweighs an earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Digits {
    /// Each run of them stays whole.
    Kept,
    /// It may put zeros before them, until they are as many as a word's.
    Padded,
    /// It cuts them out, or writes hex without `0x`.
    Cut,
}

impl Words {
    /// Of a call with these `arguments`.
    pub(super) fn kind(self, arguments: &[Expr], scope: &Scope) -> Kind {
        let is_number = |it| scope.kind(it).is_of_numbers() || scope.data_type(it).is_numeric();
        match self {
            Self::None | Self::Stored(_) => Kind::Unknown,
            Self::Number { signed } => Kind::Number { signed },
            Self::Text(Digits::Cut) => Kind::Piece(Cuts::lost()),
            Self::Text(Digits::Padded) if arguments.iter().any(is_number) => {
                Kind::Padded { has_only_numbers: false }
            }
            Self::Text(_) => text::of_parts(arguments.iter().map(|it| scope.kind(it))),
            Self::Fields(all) => Kind::Struct(
                all.into_iter().map(|(name, it)| (name, it.kind(arguments, scope))).collect(),
            ),
        }
    }
}
