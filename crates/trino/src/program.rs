//! An expression that the default dialect cannot state, as a function that computes it row by row, unless
//! it has a [shortcut](shortcuts).

use std::hash::{Hash, Hasher};

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::common::{ScalarValue, exec_err};
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use rebundle_abi::Words;
use sha2::{Digest, Sha256};

use crate::columns::{Reader, with_integers, write};
use crate::expr::{Expr, Form, Node, Operation};
use crate::types::Type;
use crate::value::{Failure, Outcome, Value, or_null};
use crate::{marks, shortcuts};

/// Equal expressions have one name, in any query, so that runs can share them.
#[derive(Debug)]
pub struct Program {
    name: String,
    body: Expr,
    /// Of its inputs.
    takes: Vec<Type>,
    gives: DataType,
    signature: Signature,
}

impl Program {
    /// The `body` reads only inputs and constants.
    pub(crate) fn new(body: Expr, takes: Vec<Type>, gives: DataType) -> Self {
        let digest = Sha256::digest(format!("{body:?} {gives}"));
        let name = format!("{}#{}", outermost(&body), const_hex::encode(&digest[..8]));
        Self { name, body, takes, gives, signature: Signature::variadic_any(Volatility::Immutable) }
    }

    fn compute(&self, inputs: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        if let Some(column) = shortcuts::take(&self.body, inputs, rows, false) {
            return Ok(column);
        }
        let readers = inputs.iter().map(|it| Reader::new(it)).collect::<Result<Vec<_>>>()?;
        let Some((operation, operands, is_tried)) = self.only_call() else {
            let (mut inputs, mut variables) = (Vec::new(), Vec::new());
            return self.column(rows, |row| {
                inputs.clear();
                inputs.extend(readers.iter().map(|it| it.get(row)));
                self.body.evaluate(&inputs, &mut variables).map(Value::into_owned)
            });
        };
        let constant = |it: &Expr| it.as_constant().cloned().unwrap_or(Value::Null);
        let mut arguments: Vec<Value> = operands.iter().map(constant).collect();
        let read = operands.iter().enumerate().filter_map(|(at, it)| match it.node {
            Node::Input(input) => Some((at, &readers[input])),
            _ => None,
        });
        let read: Vec<_> = read.collect();
        self.column(rows, |row| {
            for (at, reader) in &read {
                arguments[*at] = reader.get(row);
            }
            let outcome = operation.run(&arguments, &mut |_, _| unreachable!("it has no lambda"));
            if is_tried { or_null(outcome) } else { outcome }
        })
    }

    /// Most bodies are one operation on inputs and constants, and need no walk for each row. Also
    /// tells whether `TRY` is around it.
    fn only_call(&self) -> Option<(&Operation, &[Expr], bool)> {
        let (call, is_tried) = match &self.body.node {
            Node::Form(Form::Try, tried) => (&tried[0], true),
            _ => (&self.body, false),
        };
        let Node::Call(operation, operands) = &call.node else { return None };
        let is_leaf = |it: &Expr| matches!(it.node, Node::Input(_) | Node::Constant(_));
        operands.iter().all(is_leaf).then_some((operation, operands, is_tried))
    }

    fn column(&self, rows: usize, mut value: impl FnMut(usize) -> Outcome) -> Result<ArrayRef> {
        let mut failure = None;
        let values = (0..rows).map(|row| match failure.is_none().then(|| value(row)) {
            Some(Ok(value)) => value,
            Some(Err(first)) => {
                failure = Some(first);
                Value::Null
            }
            None => Value::Null,
        });
        let column = write(values, &self.body.ty.arrow());
        let (cause, hint) = match failure {
            None => return column,
            Some(Failure::Invalid(cause)) => (cause, "`TRY(...)` gives null for such a value"),
            Some(Failure::Unsupported(cause)) => {
                (cause, "leave such rows out, or test for them with CASE")
            }
        };
        exec_err!("{cause}\nhint: {hint}")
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
    let Program { body, .. } = function.inner().downcast_ref()?;
    Some(marks::of_program(body))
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
        let inputs = call.args.iter().zip(&self.takes);
        let inputs = inputs.map(|(it, ty)| with_integers(it.to_array(rows)?, ty));
        let inputs = inputs.collect::<Result<Vec<_>>>()?;
        let column = arrow::compute::cast(&self.compute(&inputs, rows)?, &self.gives)?;
        Ok(match is_constant {
            true => ColumnarValue::Scalar(ScalarValue::try_from_array(&column, 0)?),
            false => ColumnarValue::Array(column),
        })
    }
}
