//! Typing for a query that another dialect has checked, and in which nothing is left to interpret.

use datafusion::logical_expr::ScalarUDF;

use super::cuts::Cuts;
use super::kind::Kind;

/// An extension of a session. Bytes and text are then compared as they are, and a double is only a
/// double. It tells what each function of that dialect gives.
#[derive(Clone, Copy)]
pub struct Exact(pub fn(&ScalarUDF) -> Option<Words>);

/// What a value's type does not say of it. A list has that of its items.
pub enum Words {
    None,
    Number {
        signed: bool,
    },
    /// Text that was cut out of other text.
    Cut,
    /// Of a struct, or a map's `key` and `value`.
    Fields(Vec<(String, Words)>),
}

impl From<Words> for Kind {
    fn from(words: Words) -> Self {
        match words {
            Words::None => Self::Unknown,
            Words::Number { signed } => Self::Number { signed },
            Words::Cut => Self::Piece(Cuts::lost()),
            Words::Fields(all) => {
                Self::Struct(all.into_iter().map(|it| (it.0, it.1.into())).collect())
            }
        }
    }
}
