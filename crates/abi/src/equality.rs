//! `=`, `<>` and `IN` on bytes in any layout, so that dense columns need no views for them.

use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature,
};
use rebundle_kernels::same;

use crate::bytes::{ByteColumn, in_layout};
use crate::decode::any_arguments;

/// DataFusion looks a value up in a longer list, which is then quicker than comparing it with each.
const MAX_CONSTANTS: usize = 8;

/// Whether its one argument is among `constants`, or without any, whether its two are equal.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Equal {
    constants: Vec<Vec<u8>>,
    signature: Signature,
}

/// The same test as `expr`, if that compares operands of which `is_bytes` holds.
pub fn equality(expr: &Expr, is_bytes: impl Fn(&Expr) -> bool) -> Option<Expr> {
    let constant = |expr: &Expr| match expr.as_literal()? {
        ScalarValue::BinaryView(bytes) => bytes.clone(),
        _ => None,
    };
    let (operands, constants, negated) = match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Eq | Operator::NotEq), right }) => {
            let operands = [left, right].into_iter().filter(|it| constant(it).is_none());
            let constants = [left, right].into_iter().filter_map(|it| constant(it));
            (operands.collect(), constants.collect(), *op == Operator::NotEq)
        }
        Expr::InList(it) if (1..=MAX_CONSTANTS).contains(&it.list.len()) => {
            (vec![&it.expr], it.list.iter().map(constant).collect::<Option<_>>()?, it.negated)
        }
        _ => return None,
    };
    if operands.is_empty() || !operands.iter().all(|operand| is_bytes(operand)) {
        return None;
    }
    let function = ScalarUDF::from(Equal { constants, signature: any_arguments() });
    let equal = function.call(operands.into_iter().map(|operand| Expr::clone(operand)).collect());
    Some(if negated { !equal } else { equal })
}

impl ScalarUDFImpl for Equal {
    fn name(&self) -> &str {
        "bytes_equal"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let rows = args.number_rows;
        let columns = args.args.iter().map(|it| ByteColumn::of(&it.to_array(rows)?, None));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let equal = match &columns[..] {
            [left, right] => {
                in_layout!(left, left => in_layout!(right, right => {
                    BooleanBuffer::collect_bool(rows, |row| same(left.value(row), right.value(row)))
                }))
            }
            _ => in_layout!(&columns[0], array => BooleanBuffer::collect_bool(rows, |row| {
                let value = array.value(row);
                self.constants.iter().fold(false, |any, constant| any | same(value, constant))
            })),
        };
        let nulls = NullBuffer::union_many(columns.iter().map(|column| column.array().nulls()));
        Ok(ColumnarValue::Array(Arc::new(BooleanArray::new(equal, nulls))))
    }
}
