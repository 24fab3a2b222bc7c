//! Solidity's types, with their place in an encoding and the Arrow type that each becomes.

use std::collections::HashSet;

use alloy_dyn_abi::DynSolType;
use alloy_json_abi::Param;
use arrow::datatypes::{DataType, Field, Fields};
use heck::ToSnakeCase;

/// The ABI's unit, in bytes.
pub const WORD: usize = 32;

/// A selector's length, in bytes.
pub const SELECTOR: usize = 4;

/// An address's length, in bytes.
pub const ADDRESS: usize = 20;

/// Bounds every recursion over a type.
const MAX_DEPTH: usize = 32;

/// Keeps offsets far from overflow. No block has room for a value this large.
const MAX_HEAD_BYTES: usize = 1 << 26;

/// A type whose encoding is one word. Sizes are in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Scalar {
    Bool,
    Address,
    Uint(usize),
    Int(usize),
    FixedBytes(usize),
}

impl Scalar {
    /// The narrowest type that holds every value. Iceberg has no unsigned integers.
    pub fn data_type(self) -> DataType {
        match self {
            Self::Bool => DataType::Boolean,
            Self::Uint(..4) | Self::Int(..=4) => DataType::Int32,
            Self::Uint(..8) | Self::Int(..=8) => DataType::Int64,
            Self::Uint(_) | Self::Int(_) | Self::Address | Self::FixedBytes(_) => {
                DataType::BinaryView
            }
        }
    }

    /// The same, with bytes at a fixed width instead of behind views.
    pub fn dense_type(self) -> DataType {
        match self.data_type() {
            DataType::BinaryView => DataType::FixedSizeBinary(self.bytes_in_word().1 as i32),
            other => other,
        }
    }

    /// Where in its word a value that is kept as bytes starts, and its length.
    pub fn bytes_in_word(self) -> (usize, usize) {
        match self {
            Self::Address => (WORD - ADDRESS, ADDRESS),
            Self::FixedBytes(len) => (0, len),
            Self::Bool | Self::Uint(_) | Self::Int(_) => (0, WORD),
        }
    }

    /// Whether every word is a value of this type, so that checking it need not read it.
    pub fn takes_any_word(self) -> bool {
        matches!(self, Self::Address | Self::Uint(WORD) | Self::Int(WORD) | Self::FixedBytes(WORD))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Type {
    Scalar(Scalar),
    Bytes,
    String,
    Array { item: Box<Type>, len: Option<usize> },
    Tuple(Vec<Member>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Member {
    pub name: String,
    pub ty: Type,
    /// Where its head starts, from the start of its tuple.
    pub offset: usize,
}

impl Type {
    /// `components` name the members of the tuple that `ty` is, or is an array of.
    pub fn new(ty: &DynSolType, components: &[Param], depth: usize) -> Result<Self, String> {
        if depth > MAX_DEPTH {
            return Err(format!("types are nested more than {MAX_DEPTH} deep"));
        }
        let array = |item, len| {
            Self::new(item, components, depth + 1)
                .map(|item| Self::Array { item: item.into(), len })
        };
        let ty = match ty {
            DynSolType::Bool => Self::Scalar(Scalar::Bool),
            DynSolType::Address => Self::Scalar(Scalar::Address),
            DynSolType::Uint(bits) => Self::Scalar(Scalar::Uint(bits / 8)),
            DynSolType::Int(bits) => Self::Scalar(Scalar::Int(bits / 8)),
            DynSolType::FixedBytes(size) => Self::Scalar(Scalar::FixedBytes(*size)),
            DynSolType::Function => Self::Scalar(Scalar::FixedBytes(24)),
            DynSolType::Bytes => Self::Bytes,
            DynSolType::String => Self::String,
            DynSolType::Array(item) => array(item, None)?,
            DynSolType::FixedArray(item, len) => array(item, Some(*len))?,
            DynSolType::Tuple(types) => {
                let names = field_names(components.iter().map(|param| param.name.as_str()));
                let types = types.iter().zip(components);
                let types = types.map(|(ty, param)| Self::new(ty, &param.components, depth + 1));
                Self::tuple(names.into_iter().zip(types.collect::<Result<Vec<_>, _>>()?))
            }
        };
        match ty.head_bytes() {
            0 => Err("a tuple or fixed array is empty".into()),
            1..=MAX_HEAD_BYTES => Ok(ty),
            _ => Err(format!("a fixed array takes more than {} MiB", MAX_HEAD_BYTES >> 20)),
        }
    }

    pub fn tuple(members: impl IntoIterator<Item = (String, Type)>) -> Self {
        let mut end = 0;
        let members = members.into_iter().map(|(name, ty)| {
            let offset = end;
            end += ty.head_bytes();
            Member { name, ty, offset }
        });
        Self::Tuple(members.collect())
    }

    /// Whether the head is an offset to the value, and not the value.
    pub fn is_dynamic(&self) -> bool {
        match self {
            Self::Scalar(_) => false,
            Self::Bytes | Self::String => true,
            Self::Array { item, len } => len.is_none() || item.is_dynamic(),
            Self::Tuple(members) => members.iter().any(|member| member.ty.is_dynamic()),
        }
    }

    /// The room that a value takes in the tuple or array that holds it.
    pub fn head_bytes(&self) -> usize {
        match self {
            _ if self.is_dynamic() => WORD,
            Self::Array { item, len: Some(len) } => item.head_bytes().saturating_mul(*len),
            Self::Tuple(members) => members.iter().map(|member| member.ty.head_bytes()).sum(),
            _ => WORD,
        }
    }

    pub fn data_type(&self) -> DataType {
        match self {
            Self::Scalar(scalar) => scalar.data_type(),
            Self::Bytes => DataType::BinaryView,
            Self::String => DataType::Utf8View,
            Self::Array { item, .. } => DataType::new_list(item.data_type(), true),
            Self::Tuple(members) => DataType::Struct(fields(members)),
        }
    }
}

pub fn fields(members: &[Member]) -> Fields {
    members.iter().map(|member| Field::new(&member.name, member.ty.data_type(), true)).collect()
}

/// Distinct snake_case names, since SQL folds unquoted names to lower case.
pub fn field_names<'a>(names: impl IntoIterator<Item = &'a str>) -> Vec<String> {
    let mut taken = HashSet::new();
    let names = names.into_iter().enumerate().map(|(position, name)| {
        let mut name = name.to_snake_case();
        if name.is_empty() {
            name = format!("arg{position}");
        }
        while !taken.insert(name.clone()) {
            name = format!("{name}_{position}");
        }
        name
    });
    names.collect()
}
