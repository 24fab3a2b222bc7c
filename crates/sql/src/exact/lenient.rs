//! A copy of a condition that keeps each row on which the condition would fail.
//!
//! It can go below a join, where the condition itself cannot. There it thins the join's input, and
//! guards whatever is computed from the rows that are left.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::compute::concat;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility, ident,
};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use itertools::Itertools;

use super::overflow::is_checked;
use crate::walk::{any_node, subquery};

/// Whether it has a division, a cast or arithmetic that some value of a column makes fail.
pub fn can_fail(expr: &Expr, schema: &DFSchema) -> bool {
    let fails = |node: &Expr| {
        let is_risky = match node {
            Expr::BinaryExpr(it) if it.op.is_numerical_operators() => {
                let ty = node.get_type(schema)?;
                let divides = matches!(it.op, Operator::Divide | Operator::Modulo);
                ty.is_decimal() || ty.is_integer() && divides && it.right.any_column_refs()
            }
            Expr::Cast(it) => {
                let (from, to) = (it.expr.get_type(schema)?, it.field.data_type());
                let reads = from.is_string() && !to.is_binary();
                (reads || from.is_numeric() && to.is_numeric()) && !holds_all(&from, to)
            }
            _ => is_checked(node),
        };
        Ok(is_risky && node.any_column_refs())
    };
    expr.exists(fails).unwrap_or(false)
}

/// Whether every value of one type can be cast to the other.
pub fn holds_all(from: &DataType, to: &DataType) -> bool {
    match to {
        _ if from.is_string() => to.is_string(),
        DataType::Float64 => from.is_numeric(),
        DataType::Decimal128(digits, scale) => {
            from.is_integer() && i16::from(*digits) - i16::from(*scale) >= 20
        }
        _ => {
            from.is_integer()
                && to.is_integer()
                && (to.is_signed_integer() || from.is_unsigned_integer())
                && from.primitive_width() < to.primitive_width()
        }
    }
}

/// None for a condition that rests on more than its row.
pub fn copy(condition: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    if condition.is_volatile()
        || condition.contains_outer()
        || condition.exists(|it| Ok(subquery(it).is_some()))?
    {
        return Ok(None);
    }
    let (mut operands, mut fields) = (Vec::new(), Vec::new());
    let test = condition.clone().transform_down(|part| {
        if !is_column_or_field(&part) {
            return Ok(Transformed::no(part));
        }
        let name = operands.len().to_string();
        fields.push((*part.to_field(schema)?.1).clone().with_name(&name).with_nullable(true));
        operands.push(part);
        Ok(Transformed::new(ident(name), true, TreeNodeRecursion::Jump))
    })?;
    let schema = Arc::new(Schema::new(fields));
    let test = create_physical_expr(
        &test.data,
        &schema.clone().try_into()?,
        &ExecutionProps::new(),
        &Default::default(),
    )?;
    let signature = Signature::variadic_any(Volatility::Immutable);
    let copy = MayHold { of: condition.to_string(), test, schema, signature };
    Ok(Some(ScalarUDF::from(copy).call(operands)))
}

/// Anything else could fail, where the condition would not have computed it.
fn is_column_or_field(expr: &Expr) -> bool {
    match expr {
        Expr::ScalarFunction(call) if call.name() == "get_field" => {
            is_column_or_field(&call.args[0])
        }
        _ => matches!(expr, Expr::Column(_)),
    }
}

/// Whether an earlier pass has put this `copy` somewhere in `plan`.
pub fn is_in(copy: &Expr, plan: &LogicalPlan) -> bool {
    let is_it = |it: &Expr| Ok(original(it) == original(copy));
    any_node(plan, |node| node.expressions().iter().any(|it| it.exists(is_it).unwrap_or(false)))
}

fn original(copy: &Expr) -> Option<&str> {
    let Expr::ScalarFunction(call) = copy else { return None };
    Some(&call.func.inner().downcast_ref::<MayHold>()?.of)
}

#[derive(Debug)]
struct MayHold {
    /// The text of the condition.
    of: String,
    test: Arc<dyn PhysicalExpr>,
    schema: SchemaRef,
    signature: Signature,
}

impl PartialEq for MayHold {
    fn eq(&self, other: &Self) -> bool {
        (&self.of, &self.test) == (&other.of, &other.test)
    }
}

impl Eq for MayHold {}

impl std::hash::Hash for MayHold {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.of.hash(state);
    }
}

impl MayHold {
    fn on(&self, rows: &RecordBatch) -> Result<ArrayRef> {
        let (all, half) = (rows.num_rows(), rows.num_rows() / 2);
        match self.test.evaluate(rows) {
            Ok(holds) => holds.into_array(all),
            Err(_) if half == 0 => Ok(Arc::new(BooleanArray::from(vec![true; all]))),
            Err(_) => {
                let first = self.on(&rows.slice(0, half))?;
                Ok(concat(&[&first, &self.on(&rows.slice(half, all - half))?])?)
            }
        }
    }
}

impl ScalarUDFImpl for MayHold {
    fn name(&self) -> &str {
        "may_hold"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns =
            call.args.iter().zip(self.schema.fields()).map(|(it, field)| {
                it.cast_to(field.data_type(), None)?.into_array(call.number_rows)
            });
        let rows = RecordBatch::try_new(self.schema.clone(), columns.try_collect()?)?;
        self.on(&rows).map(ColumnarValue::Array)
    }
}
