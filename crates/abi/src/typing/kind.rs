//! What is known of a value beyond its SQL type. A list has the kind of its items.

use std::collections::BTreeSet;

use super::cuts::Cuts;
use crate::bytes::is_bytes;
use crate::reading::Form;
use crate::types::{ADDRESS, Scalar, Type, WORD};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    Unknown,
    /// Always null, and so of any kind.
    Null,
    Number {
        signed: bool,
    },
    /// Half of a number, or a sum of such halves.
    Half {
        signed: bool,
    },
    /// The sort key of a signed number.
    SortKey,
    Address,
    /// Other bytes of one length.
    Fixed(usize),
    /// A table's column whose name says what it holds on an EVM chain.
    Named(Convention),
    /// So many bytes, cut from untyped ones.
    Cut(usize),
    /// 64 digits that were cut from text, with or without `0x` before them.
    CutText {
        /// Whether that text is known to be hex.
        of_hex: bool,
    },
    /// A table's bytes that are no numbers, of a width that is not known.
    Bytes,
    /// Bytes that may be numbers.
    Untyped {
        /// They come from a table, whose writer may have meant signed numbers.
        stored: bool,
        /// Their width, where it is known that those under 32 bytes all have one.
        narrow: Option<usize>,
    },
    /// Signed numbers in some rows, and something else in others.
    Mixed,
    /// Text that `hex` made, so it starts with `0x`.
    HexText,
    /// The text of numbers, none of which is bare hex.
    DecimalText,
    /// Text among which is hex with `0x`.
    Prefixed,
    /// Text among which is hex without `0x`.
    BareHex,
    /// Text with digits that were cut out of other text, which may have been hex.
    Piece(Cuts),
    /// Text that need not be a number, but has no hex: a printed time, or a piece of a number.
    NoHex,
    /// Text among which are decimal digits with zeros before them, perhaps as many as a word has.
    Padded {
        has_only_numbers: bool,
    },
    /// Text of imports, which these commands would make decimal text.
    Undeclared(BTreeSet<String>),
    /// A double that the query has computed, which may lack digits of the number that was meant.
    Rounded,
    /// Also a map, whose fields are `key` and `value`.
    Struct(Vec<(String, Kind)>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Convention {
    Address,
    Hash,
    /// A word that may hold an address or a number.
    Topic,
}

impl Kind {
    pub fn untyped(stored: bool) -> Self {
        Self::Untyped { stored, narrow: None }
    }

    pub fn decoded(ty: &Type) -> Self {
        match ty {
            Type::Scalar(Scalar::Address) => Self::Address,
            Type::Scalar(Scalar::FixedBytes(len)) => Self::Fixed(*len),
            Type::Scalar(scalar) if is_bytes(&scalar.data_type()) => {
                Self::Number { signed: matches!(scalar, Scalar::Int(_)) }
            }
            Type::Scalar(_) | Type::Bytes | Type::String => Self::Unknown,
            Type::Array { item, .. } => Self::decoded(item),
            Type::Tuple(members) => Self::Struct(
                members.iter().map(|it| (it.name.clone(), Self::decoded(&it.ty))).collect(),
            ),
        }
    }

    pub fn field(&self, name: &str) -> Self {
        match self {
            Self::Struct(fields) => {
                fields.iter().find(|field| field.0 == name).map_or(Self::Unknown, |it| it.1.clone())
            }
            Self::Mixed | Self::Untyped { .. } => self.clone(),
            _ => Self::Unknown,
        }
    }

    /// Whether it is signed, if it is a number.
    pub fn sign(&self) -> Option<bool> {
        if let Self::Number { signed } = self { Some(*signed) } else { None }
    }

    /// Whether it, or any field inside it, passes `test`.
    pub fn has(&self, test: fn(&Self) -> bool) -> bool {
        match self {
            Self::Struct(fields) => fields.iter().any(|field| field.1.has(test)),
            _ => test(self),
        }
    }

    pub fn has_number(&self) -> bool {
        self.has(|it| matches!(it, Self::Number { .. } | Self::Mixed))
    }

    /// Whether its bytes may sort otherwise than its values.
    pub fn has_sign(&self) -> bool {
        self.has(|it| matches!(it, Self::Number { signed: true } | Self::Mixed))
    }

    /// Whether it may hold signed numbers, though nothing says so.
    pub fn may_hide_sign(&self) -> bool {
        use Convention::{Address, Topic};
        self.has(|it| {
            matches!(
                it,
                Self::Untyped { stored: true, .. } | Self::Named(Address | Topic) | Self::Cut(_)
            )
        })
    }

    /// Whether it may hold a table's addresses, hashes or words.
    pub fn may_be_words(&self) -> bool {
        self.has(|it| {
            matches!(
                it,
                Self::Untyped { stored: true, .. } | Self::Named(_) | Self::Cut(WORD) | Self::Bytes
            )
        })
    }

    /// Whether it is known to be no number.
    pub fn is_plain_bytes(&self) -> bool {
        matches!(self, Self::Address | Self::Fixed(_) | Self::Named(Convention::Hash) | Self::Bytes)
    }

    /// Whether some of its text is known to be hex, so that any piece of it may be hex digits.
    pub fn is_hex(&self) -> bool {
        matches!(
            self,
            Self::HexText | Self::Prefixed | Self::BareHex | Self::CutText { of_hex: true }
        )
    }

    /// Whether its text is known to have no hex.
    pub fn is_of_numbers(&self) -> bool {
        matches!(self, Self::DecimalText | Self::NoHex | Self::Padded { has_only_numbers: true })
    }

    /// Those of its text, at any depth.
    pub fn cuts(&self) -> Cuts {
        match self {
            Self::Piece(cuts) => cuts.clone(),
            Self::Struct(fields) => {
                fields.iter().map(|it| it.1.cuts()).fold(Cuts::default(), Cuts::and)
            }
            _ => Cuts::default(),
        }
    }

    /// How it is read as a number.
    pub fn form(&self) -> Form {
        match self {
            Self::DecimalText => Form::Decimal,
            Self::NoHex | Self::Padded { .. } => Form::Doubted { is_cast: false },
            Self::Undeclared(commands) => {
                Form::Undeclared(Vec::from_iter(commands.iter().cloned()).join("` and `"))
            }
            Self::Number { .. } | Self::CutText { .. } => Form::Width(WORD),
            Self::Fixed(len) | Self::Cut(len) | Self::Untyped { narrow: Some(len), .. } => {
                Form::Width(*len)
            }
            _ => Form::Unknown,
        }
    }

    pub fn width(&self) -> Option<usize> {
        match self {
            Self::Number { .. } => Some(WORD),
            Self::Named(Convention::Hash | Convention::Topic) => Some(WORD),
            Self::Address | Self::Named(Convention::Address) => Some(ADDRESS),
            Self::Fixed(len) | Self::Cut(len) => Some(*len),
            _ => None,
        }
    }

    /// Of a value that may be any of `kinds`.
    pub fn any_of(kinds: impl IntoIterator<Item = Self>) -> Self {
        kinds.into_iter().fold(Self::Null, Self::or)
    }

    fn or(self, other: Self) -> Self {
        use Kind::*;
        let stored = self.may_hide_sign() || other.may_hide_sign();
        match (self, other) {
            (Null, kind) | (kind, Null) => kind,
            (a, b) if a == b => a,
            (Rounded, _) | (_, Rounded) => Rounded,
            (BareHex, _) | (_, BareHex) => BareHex,
            (CutText { .. }, CutText { .. }) => CutText { of_hex: true },
            (Piece(a), Piece(b)) => Piece(a.and(b)),
            (Piece(cuts), CutText { .. }) | (CutText { .. }, Piece(cuts)) => {
                Piece(cuts.and(Cuts::lost()))
            }
            (kind @ Piece(_), _) | (_, kind @ Piece(_)) => kind,
            (CutText { of_hex: false }, _) | (_, CutText { of_hex: false }) => Piece(Cuts::lost()),
            (NoHex, DecimalText) | (DecimalText, NoHex) => NoHex,
            (a @ Padded { .. }, b) | (b, a @ Padded { .. }) if !matches!(b, CutText { .. }) => {
                Padded { has_only_numbers: a.is_of_numbers() && b.is_of_numbers() }
            }
            (a, b) if a.is_hex() || b.is_hex() => Prefixed,
            (Undeclared(a), Undeclared(b)) => Undeclared(&a | &b),
            (kind @ Undeclared(_), DecimalText) | (DecimalText, kind @ Undeclared(_)) => kind,
            (Struct(fields), other @ Struct(_)) => {
                let both =
                    |(name, kind): (String, Self)| (name.clone(), kind.or(other.field(&name)));
                Struct(fields.into_iter().map(both).collect())
            }
            (a, b) if a.has_sign() || b.has_sign() => Mixed,
            (Number { .. } | Untyped { .. }, _) | (_, Number { .. } | Untyped { .. }) => {
                Self::untyped(stored)
            }
            (a, b) if a.width().is_none() || a.width() != b.width() => {
                if stored || a.may_be_words() || b.may_be_words() {
                    if a.is_plain_bytes() && b.is_plain_bytes() {
                        Bytes
                    } else {
                        Self::untyped(true)
                    }
                } else {
                    Unknown
                }
            }
            (Cut(_), Named(Convention::Hash)) | (Named(Convention::Hash), Cut(_)) => Cut(WORD),
            (Named(_), Named(_)) => Named(Convention::Topic),
            (kind @ Named(_), _) | (_, kind @ Named(_)) | (Fixed(_), kind) | (kind, _) => kind,
        }
    }
}
