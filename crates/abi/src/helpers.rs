//! Functions of one argument for hex, hashes and selectors.

use std::sync::Arc;

use alloy_primitives::keccak256;
use arrow::array::{ArrayRef, AsArray, BinaryViewArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::functions::core::coalesce;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use rebundle_model::Problem;

use crate::bytes::ByteColumn;
use crate::decode::any_arguments;
use crate::decoder::Framing;
use crate::signature::{Abis, Kind};
use crate::{bytes, hex, refuse};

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

pub fn parse_hex() -> ScalarUDF {
    Helper { name: "parse_hex", operation: Operation::ParseHex, signature: any_arguments() }.into()
}

/// Hex text as `hex` would write it, and any other text as it is.
pub fn respelt(text: Expr) -> Expr {
    let apply = |name, operation, argument| {
        ScalarUDF::from(Helper { name, operation, signature: any_arguments() }).call(vec![argument])
    };
    let bytes = apply("unhex", Operation::Unhex, text.clone());
    coalesce().call(vec![apply("hex", Operation::Hex { is_dense: false }, bytes), text])
}

#[derive(Debug, PartialEq, Eq, Hash)]
enum Operation {
    Hex {
        is_dense: bool,
    },
    Unhex,
    /// As a decoding reads text, and never written in SQL.
    ParseHex,
    Keccak,
    Selector(Kind, Arc<Abis>),
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Helper {
    name: &'static str,
    operation: Operation,
    signature: Signature,
}

impl Helper {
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
            Operation::Hex { .. } => {
                cast(&hex::encode(&ByteColumn::of(&column, None)?)?, args.return_type())?
            }
            Operation::ParseHex => Arc::new(hex::parse(&column, Some(bytes::UNFIT))?),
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
