//! An expression that the default dialect cannot state, as a function that computes it row by row.

use std::hash::{Hash, Hasher};

use arrow::datatypes::DataType;
use datafusion::common::{ScalarValue, exec_datafusion_err};
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use rebundle_abi::Words;
use sha2::{Digest, Sha256};

use crate::columns::{Reader, write};
use crate::expr::{Expr, Node};
use crate::types::{Type, field_name};
use crate::value::{Failure, Value};

/// The text that these give may be a piece of hex.
const CUTTING: [&str; 8] = [
    "ltrim",
    "regexp_extract",
    "regexp_replace",
    "replace",
    "rtrim",
    "substr",
    "substring",
    "trim",
];

/// Equal expressions have one name, in any query, so that runs can share them.
#[derive(Debug)]
pub struct Program {
    name: String,
    body: Expr,
    gives: DataType,
    signature: Signature,
}

impl Program {
    /// The `body` reads only inputs and constants.
    pub(crate) fn new(body: Expr, gives: DataType) -> Self {
        let digest = Sha256::digest(format!("{body:?} {gives}"));
        let name = format!("{}#{}", outermost(&body), const_hex::encode(&digest[..8]));
        Self { name, body, gives, signature: Signature::variadic_any(Volatility::Immutable) }
    }
}

fn outermost(expr: &Expr) -> &str {
    match &expr.node {
        Node::Call(operation, _) => &operation.name,
        Node::Constant(_) => "constant",
        Node::Input(_) => "convert",
        _ => "try",
    }
}

/// What the bytes or the text that `function` gives stand for, if it is a program.
pub fn words_of(function: &ScalarUDF) -> Option<Words> {
    fn of(ty: &Type) -> Words {
        match ty {
            Type::Word { signed } => Words::Number { signed: *signed },
            Type::Array(item) => of(item),
            Type::Map(key, value) => {
                Words::Fields(vec![("key".into(), of(key)), ("value".into(), of(value))])
            }
            Type::Row(fields) => {
                let fields = fields.iter().enumerate();
                Words::Fields(fields.map(|(at, it)| (field_name(&it.0, at), of(&it.1))).collect())
            }
            _ => Words::None,
        }
    }
    let Program { body, .. } = function.inner().downcast_ref()?;
    let is_cut = matches!(body.ty, Type::Varchar(_)) && CUTTING.contains(&outermost(body));
    Some(if is_cut { Words::Cut } else { of(&body.ty) })
}

impl PartialEq for Program {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Program {}

impl Hash for Program {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl ScalarUDFImpl for Program {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.gives.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let is_constant = call.number_rows > 0
            && call.args.iter().all(|it| matches!(it, ColumnarValue::Scalar(_)));
        let rows = if is_constant { 1 } else { call.number_rows };
        let readers = call.args.iter().map(|it| Reader::new(&it.to_array(rows)?));
        let readers = readers.collect::<Result<Vec<_>>>()?;
        let (mut inputs, mut variables) = (Vec::new(), Vec::new());
        let mut values = Vec::with_capacity(rows);
        for row in 0..rows {
            inputs.clear();
            inputs.extend(readers.iter().map(|it| it.get(row)));
            values.push(match self.body.evaluate(&inputs, &mut variables) {
                Ok(value) => value.into_owned(),
                Err(failure) => {
                    let (cause, hint) = match failure {
                        Failure::Invalid(cause) => {
                            (cause, "`TRY(...)` gives null for such a value")
                        }
                        Failure::Unsupported(cause) => {
                            (cause, "leave such rows out, or test for them with CASE")
                        }
                    };
                    return Err(exec_datafusion_err!("{cause}\nhint: {hint}"));
                }
            });
        }
        let column = write(&values.iter().collect::<Vec<&Value>>(), &self.body.ty.arrow())?;
        let column = arrow::compute::cast(&column, &self.gives)?;
        Ok(match is_constant {
            true => ColumnarValue::Scalar(ScalarValue::try_from_array(&column, 0)?),
            false => ColumnarValue::Array(column),
        })
    }
}
