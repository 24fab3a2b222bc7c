//! The columns of targets, in Iceberg's types, and of imported sources, in Arrow's.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A target's Iceberg partition field, which no column may share a name with. It becomes an Avro
/// name, so it is not made from the block column's, which is any text.
pub const PARTITION_FIELD: &str = "rebundle_first_block";

/// An Iceberg v2 type.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[schema(no_recursion)]
pub enum ColumnType {
    Boolean,
    Int,
    Long,
    Float,
    Double,
    Decimal { precision: u8, scale: u8 },
    Date,
    Time,
    Timestamp,
    Timestamptz,
    String,
    Fixed(u32),
    Binary,
    List(Box<Column>),
    Map { key: Box<Column>, value: Box<Column> },
    Struct(Vec<Column>),
}

/// As the Iceberg specification writes it.
impl fmt::Display for ColumnType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Decimal { precision, scale } => write!(f, "decimal({precision}, {scale})"),
            Self::Fixed(bytes) => write!(f, "fixed[{bytes}]"),
            Self::List(element) => write!(f, "list<{}>", element.ty),
            Self::Map { key, value } => write!(f, "map<{}, {}>", key.ty, value.ty),
            Self::Struct(fields) => {
                let fields = fields.iter().map(|field| format!("{}: {}", field.name, field.ty));
                write!(f, "struct<{}>", fields.collect::<Vec<_>>().join(", "))
            }
            simple => f.write_str(simple.into()),
        }
    }
}

/// A column of a target. Every column but a map's key may hold nulls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Column {
    /// The Iceberg field ID. Zero until the catalog assigns it, when a run opens.
    pub id: i32,
    pub name: String,
    #[serde(rename = "type")]
    pub ty: ColumnType,
    /// Set while every run with rows in this column has given values of that kind.
    #[serde(rename = "number", default, skip_serializing_if = "Option::is_none")]
    pub kind: Option<ColumnKind>,
}

impl Column {
    pub fn new(name: impl Into<String>, ty: ColumnType) -> Self {
        Self { id: 0, name: name.into(), ty, kind: None }
    }
}

/// What a column holds, where its type does not say: how its bytes or text are numbers, or its type in Trino.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ColumnKind {
    /// A big-endian word of 32 bytes.
    Uint256,
    /// The same, in two's complement.
    Int256,
    /// No number: a hash, or a decoded `bytes32`.
    Bytes,
    /// Text that SQL made from numbers, or that was declared decimal and has been checked.
    DecimalText,
    /// Text among which is hex with `0x`.
    HexText,
    /// Text among which are hex digits without `0x`, such as the pieces of hex text.
    BareHex,
    /// Pieces of text that may have been hex.
    CutText,
    /// Text among which are decimal digits with zeros before them, as many as a hex word has.
    PaddedDigits,
    /// Trino's types, where they are stored as another.
    Tinyint,
    Smallint,
    Bigint,
    Json,
    Timestamp0,
    Timestamp1,
    Timestamp2,
    Timestamp3,
    Timestamp4,
    Timestamp5,
}

impl ColumnKind {
    /// By the digits after their seconds. A stored timestamp has six.
    pub const TIMESTAMPS: [Self; 6] = [
        Self::Timestamp0,
        Self::Timestamp1,
        Self::Timestamp2,
        Self::Timestamp3,
        Self::Timestamp4,
        Self::Timestamp5,
    ];

    /// Whether it has a say in the values that a reader computes: without their mark, padded digits pass for hex.
    /// The others only decide what is refused.
    pub fn is_type(self) -> bool {
        use ColumnKind::{BareHex, Bytes, CutText, DecimalText, HexText};
        !matches!(self, Bytes | DecimalText | HexText | BareHex | CutText)
    }
}

/// The type of a source's column whose files have little-endian integers. Functions get them as
/// big-endian bytes, like the chain's own words.
pub const LITTLE_ENDIAN: &str = "LittleEndian";

/// A column of an imported source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SourceColumn {
    pub name: String,
    /// An Arrow data type, as `DataType` prints and parses it.
    #[serde(rename = "type")]
    pub ty: String,
    /// Its bytes are meant as they are stored, though they may look like text or integers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub raw_bytes: bool,
    /// The catalog sets it, from the values and from what is declared.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kind: Option<ColumnKind>,
    /// What its Iceberg or Delta table knows it by, under any name. Only if an option gave it a meaning.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub identity: Option<String>,
    /// How a lookup's CSV files are read, if `--types` has said so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub csv_type: Option<CsvType>,
}

/// What a column of CSV holds, where its values leave that open.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    strum::Display,
    strum::EnumString,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum CsvType {
    Text,
    /// Commas mark its thousands.
    Number,
    /// Dates or times, with the month before the day.
    Mdy,
    /// With the day first.
    Dmy,
}

impl SourceColumn {
    pub fn new(name: impl Into<String>, ty: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            ty: ty.into(),
            raw_bytes: false,
            kind: None,
            identity: None,
            csv_type: None,
        }
    }

    /// Whether a file gives the same values as either. Their kinds depend on other files too.
    pub fn reads_like(&self, other: &Self) -> bool {
        (&self.name, &self.ty, self.raw_bytes) == (&other.name, &other.ty, other.raw_bytes)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Columns {
    Imported(Vec<SourceColumn>),
    Target(Vec<Column>),
}
