//! Refuses casts whose result is not the value that was meant, whether written or implied.
//!
//! Arrow casts between numbers and times by their storage. A block's timestamp in seconds would be
//! read as days or nanoseconds, and `timestamp > DATE '2024-01-01'` would be true of every block.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, TimeUnit};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::Transformed;
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, TryCast, cast};

use super::refuse;

/// Runs after type coercion.
#[derive(Debug)]
pub struct RefuseUnclearCasts;

impl FunctionRewrite for RefuseUnclearCasts {
    fn name(&self) -> &str {
        "refuse_unclear_casts"
    }

    fn rewrite(
        &self,
        expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        let (value, to) = match &expr {
            Expr::Cast(Cast { expr: value, field })
            | Expr::TryCast(TryCast { expr: value, field }) => (&**value, field.data_type()),
            Expr::ScalarFunction(call) if call.name() == "to_date" => {
                (&call.args[0], &DataType::Date32)
            }
            _ => return Ok(Transformed::no(expr)),
        };
        match value.get_type(schema).ok().and_then(|from| objection(&from, to)) {
            Some((what, hint)) => {
                let value = value.human_display().to_string();
                refuse(format!("taking `{value:.80}`, {what}"), hint)
            }
            None => Ok(with_times_as_text(expr, schema)),
        }
    }
}

/// In the text of a list or a struct, a time that cannot be shown would be the text of that error.
/// A cast of the times alone fails.
fn with_times_as_text(mut expr: Expr, schema: &DFSchema) -> Transformed<Expr> {
    fn replaced(ty: &DataType) -> DataType {
        let field =
            |it: &FieldRef| Arc::new(it.as_ref().clone().with_data_type(replaced(it.data_type())));
        match ty {
            DataType::List(item) => DataType::List(field(item)),
            DataType::LargeList(item) => DataType::LargeList(field(item)),
            DataType::FixedSizeList(item, len) => DataType::FixedSizeList(field(item), *len),
            DataType::Map(entries, sorted) => DataType::Map(field(entries), *sorted),
            DataType::Struct(fields) => DataType::Struct(fields.iter().map(field).collect()),
            _ if ty.is_temporal() => DataType::Utf8,
            _ => ty.clone(),
        }
    }
    if let Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) =
        &mut expr
        && field.data_type().is_string()
        && let Ok(from) = value.get_type(schema)
        && from.is_nested()
        && replaced(&from) != from
    {
        **value = cast(std::mem::take(value), replaced(&from));
        return Transformed::yes(expr);
    }
    Transformed::no(expr)
}

pub fn objection(from: &DataType, to: &DataType) -> Option<(&'static str, &'static str)> {
    use DataType::*;
    match (from, to) {
        // DataFusion plans `BIGINT::TIMESTAMP` by way of this.
        (Int64, Timestamp(TimeUnit::Second, _)) => None,
        (_, Date32 | Date64 | Timestamp(..) | Time32(_) | Time64(_)) if from.is_numeric() => {
            Some((
                "a number, for a date or a time",
                "write `to_timestamp(x)` for seconds since 1970, or `DATE '1970-01-01' + x` for days",
            ))
        }
        // Its unit is that of the finer of two timestamps, which nobody named.
        (Duration(_), _) if to.is_numeric() => {
            Some(("an interval, for a number", "write `extract(epoch FROM x)` for its seconds"))
        }
        // The bytes would be little-endian, and equal no word.
        _ if from.is_numeric() && to.is_binary() => Some((
            "a number, for bytes",
            "write `unhex(lpad(to_hex(x), 64, '0'))` for a word of 32 bytes",
        )),
        // Fields are matched by name, and one with no match is dropped.
        (Struct(from), Struct(to)) => {
            let matched = |field: &FieldRef| to.find(field.name());
            if from.iter().any(|it| matched(it).is_some())
                && from.iter().any(|it| matched(it).is_none())
            {
                return Some((
                    "a struct, for one with other fields",
                    "pick the fields first, or give both the same ones with `named_struct`",
                ));
            }
            from.iter().find_map(|it| objection(it.data_type(), matched(it)?.1.data_type()))
        }
        (List(from), List(to)) => objection(from.data_type(), to.data_type()),
        _ => None,
    }
}
