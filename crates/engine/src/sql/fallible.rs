//! Tells the expressions that no row can make fail. Only those may see rows that the query spares them.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};
use itertools::Itertools;
use rebundle_sql::holds_all;

/// These take any text or number.
const TOTAL: [&str; 17] = [
    "btrim",
    "canonical",
    "character_length",
    "coalesce",
    "contains",
    "ends_with",
    "isnan",
    "left",
    "lower",
    "ltrim",
    "nullif",
    "octet_length",
    "right",
    "rtrim",
    "starts_with",
    "strpos",
    "upper",
];
/// A pattern may become a regular expression, whose size has a limit.
const MAX_PATTERN_BYTES: usize = 256;

/// What is not known to be safe counts as able to fail.
pub fn never_fails(expr: &Expr, schema: &DFSchema) -> bool {
    expr.exists(|node| is_safe(node, schema).map(|it| !it)).is_ok_and(|found| !found)
}

/// Given that its operands are.
fn is_safe(node: &Expr, schema: &DFSchema) -> Result<bool> {
    use Operator::*;
    let is_flat = |expr: &Expr| expr.get_type(schema).map(|ty| !ty.is_nested());
    Ok(match node {
        Expr::Column(_) | Expr::Literal(..) | Expr::Not(_) => true,
        Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::IsUnknown(_) | Expr::IsNotUnknown(_) => true,
        Expr::IsTrue(_) | Expr::IsNotTrue(_) | Expr::IsFalse(_) | Expr::IsNotFalse(_) => true,
        Expr::Case(case) => case.expr.as_deref().map_or(Ok(true), is_flat)?,
        Expr::InList(list) => is_flat(&list.expr)?,
        Expr::BinaryExpr(binary) => match binary.op {
            And | Or => true,
            Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom => {
                is_flat(&binary.left)?
            }
            Plus | Minus | Multiply => node.get_type(schema)?.is_floating(),
            _ => false,
        },
        Expr::Like(like) => {
            let pattern = like.pattern.as_literal().and_then(|it| it.try_as_str().flatten());
            like.escape_char.is_none()
                && pattern.is_some_and(|it| it.len() <= MAX_PATTERN_BYTES && !it.contains('\\'))
        }
        Expr::Cast(cast) => holds_all(&cast.expr.get_type(schema)?, cast.field.data_type()),
        Expr::ScalarFunction(call) => {
            let types: Vec<_> = call.args.iter().map(|it| it.get_type(schema)).try_collect()?;
            let is_plain = |ty: &DataType| ty.is_string() || ty.is_numeric() || ty.is_binary();
            let is_place = |it: &Expr| {
                matches!(it.as_literal(), Some(ScalarValue::Int64(Some(1..0x7fff_ffff))))
            };
            TOTAL.contains(&call.name()) && types.iter().all(is_plain)
                || call.name() == "substr" && call.args[1..].iter().all(is_place)
                || rebundle_abi::dense::never_fails(node, &types)
        }
        _ => false,
    })
}
