//! Functions of one argument for hex, hashes and selectors.

use std::sync::Arc;

use alloy_primitives::keccak256;
use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, FixedSizeBinaryArray, Int32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use rebundle_model::Problem;

use crate::bytes::ByteColumn;
use crate::decode::any_arguments;
use crate::decoder::Framing;
use crate::signature::{Abis, Kind};
use crate::types::SELECTOR;
use crate::{bytes, refuse};

pub fn functions(abis: &Arc<Abis>) -> impl Iterator<Item = ScalarUDF> {
    [
        ("hex", Operation::Hex { is_dense: false }),
        ("unhex", Operation::Unhex),
        ("keccak256", Operation::Keccak),
        ("event_topic", Operation::Selector(Kind::Event, Arc::clone(abis))),
        ("call_selector", Operation::Selector(Kind::Call, Arc::clone(abis))),
    ]
    .into_iter()
    .map(|(name, operation)| Helper { name, operation, signature: any_arguments() }.into())
}

/// The bytes that a decoding would read from hex text.
pub fn parse_hex(text: Expr) -> Expr {
    call("parse_hex", Operation::ParseHex, text)
}

/// How many bytes a decoding would read. Null has none.
pub fn length(bytes: Expr) -> Expr {
    call("byte_length", Operation::Length, bytes)
}

/// Where a call has its selector. The rest of a text is not looked at.
pub fn first_bytes(bytes: Expr) -> Expr {
    call("selector_of", Operation::FirstBytes, bytes)
}

/// The same bytes, behind views.
pub fn views(bytes: Expr) -> Expr {
    call("views", Operation::Unhex, bytes)
}

fn call(name: &'static str, operation: Operation, argument: Expr) -> Expr {
    ScalarUDF::from(Helper { name, operation, signature: any_arguments() }).call(vec![argument])
}

#[derive(Debug, PartialEq, Eq, Hash)]
enum Operation {
    Hex { is_dense: bool },
    Unhex,
    Keccak,
    Selector(Kind, Arc<Abis>),
    // These are never written in SQL.
    ParseHex,
    Length,
    FirstBytes,
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Helper {
    name: &'static str,
    operation: Operation,
    signature: Signature,
}

impl Helper {
    pub fn is_parse(&self) -> bool {
        self.operation == Operation::ParseHex
    }

    pub fn is_length(&self) -> bool {
        self.operation == Operation::Length
    }

    /// If it gives text, the same without views.
    pub fn dense(&self) -> Option<ScalarUDF> {
        let (operation, signature) = (Operation::Hex { is_dense: true }, any_arguments());
        matches!(self.operation, Operation::Hex { .. })
            .then(|| Self { name: self.name, operation, signature }.into())
    }
}

impl ScalarUDFImpl for Helper {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(match self.operation {
            Operation::Hex { is_dense } => bytes::text_type(is_dense),
            Operation::ParseHex => crate::dense::PARSED_HEX,
            Operation::Length => DataType::Int32,
            Operation::FirstBytes => DataType::FixedSizeBinary(SELECTOR as i32),
            Operation::Unhex | Operation::Keccak | Operation::Selector(..) => DataType::BinaryView,
        })
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        if !matches!(args.arg_fields, [field] if bytes::holds_bytes(field.data_type())) {
            let message = format!("`{}` takes one argument, of binary or text", self.name);
            return Err(refuse(
                Problem::invalid(message).hint("for an integer's digits, use `to_hex`"),
            ));
        }
        if let Operation::Selector(kind, abis) = &self.operation {
            selector(*kind, abis, args.scalar_arguments[0]).map_err(refuse)?;
        }
        Ok(Arc::new(Field::new(self.name, self.return_type(&[])?, true)))
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let column = args.args[0].to_array(args.number_rows)?;
        let result: ArrayRef = match &self.operation {
            Operation::Hex { .. } => bytes::cast_layout(
                &crate::hex::encode(&ByteColumn::of(&column, None)?)?,
                args.return_type(),
            )?,
            Operation::ParseHex => Arc::new(bytes::parse_hex(&column, Some(bytes::UNFIT))?),
            Operation::Length => {
                let column = ByteColumn::to_decode(&column, None)?;
                let lengths = (0..args.number_rows).map(|row| column.value(row).len() as i32);
                Arc::new(Int32Array::from_iter_values(lengths))
            }
            Operation::FirstBytes => Arc::new(selectors(&column)?),
            Operation::Unhex => Arc::new(bytes::convert(&column, None)?),
            Operation::Keccak => {
                let bytes = cast(&column, &DataType::BinaryView)?;
                let hashes = bytes.as_binary_view().iter().map(|value| value.map(keccak256));
                Arc::new(hashes.collect::<BinaryViewArray>())
            }
            Operation::Selector(kind, abis) => {
                let signature = match &args.args[0] {
                    ColumnarValue::Scalar(signature) => Some(signature),
                    ColumnarValue::Array(_) => None,
                };
                let selector = selector(*kind, abis, signature).map_err(refuse)?;
                return Ok(ColumnarValue::Scalar(ScalarValue::BinaryView(selector)));
            }
        };
        Ok(ColumnarValue::Array(result))
    }
}

fn selectors(column: &ArrayRef) -> Result<FixedSizeBinaryArray> {
    fn collect(
        rows: usize,
        selector: impl Fn(usize) -> Option<[u8; SELECTOR]>,
    ) -> FixedSizeBinaryArray {
        let mut all = vec![[0; SELECTOR]; rows];
        let valid = BooleanBuffer::collect_bool(rows, |row| {
            selector(row).map(|it| all[row] = it).is_some()
        });
        FixedSizeBinaryArray::new(SELECTOR as i32, all.into_flattened().into(), Some(valid.into()))
    }
    if !bytes::is_text(column.data_type()) {
        return Ok(match ByteColumn::of(column, None)? {
            // A view has its value's first bytes.
            ByteColumn::Views(array) => collect(array.len(), |row| {
                let view = Some(array.views()[row]).filter(|_| array.is_valid(row))?;
                (view as u32 as usize >= SELECTOR).then(|| ((view >> 32) as u32).to_le_bytes())
            }),
            bytes => collect(column.len(), |row| bytes.value(row).first_chunk().copied()),
        });
    }
    let selector = |text: &str| {
        let digits = bytes::after_prefix(text).unwrap_or(text).as_bytes();
        const_hex::decode_to_array(digits.get(..2 * SELECTOR)?).ok()
    };
    let texts = cast(column, &DataType::Utf8View)?;
    let texts = texts.as_string_view();
    Ok(collect(texts.len(), |row| texts.is_valid(row).then(|| selector(texts.value(row)))?))
}

/// What a signature's logs or calls start with. An anonymous event has nothing.
fn selector(
    kind: Kind,
    abis: &Abis,
    signature: Option<&ScalarValue>,
) -> Result<Option<Vec<u8>>, Problem> {
    let text = signature.and_then(|value| value.try_as_str().flatten()).ok_or_else(|| {
        Problem::invalid("a signature must be a constant in single quotes")
            .hint("to hash a column of canonical signatures, use `keccak256`")
    })?;
    Ok(match abis.decoder(kind, text)?.framing {
        Framing::Log { topic0, .. } => topic0.map(Vec::from),
        Framing::Call { selector } => Some(selector.into()),
        Framing::Bare => None,
    })
}
