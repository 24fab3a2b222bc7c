//! Makes an argument mean the same, and be refused alike, whether it is a constant or is computed.
//!
//! Each rule looks at the values of a call, so it cannot matter how they were written.

use std::sync::Arc;

use arrow::array::{AsArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF};
use itertools::Itertools;
use regex::Regex;

use super::refuse;
use super::wrapped::Around;

/// Runs after type coercion.
#[derive(Debug)]
pub struct SecondArguments;

impl FunctionRewrite for SecondArguments {
    fn name(&self) -> &str {
        "second_arguments"
    }

    fn rewrite(
        &self,
        mut expr: Expr,
        _: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        let Expr::ScalarFunction(call) = &mut expr else { return Ok(Transformed::no(expr)) };
        let second = call.args.get(1).and_then(Expr::as_literal);
        let rule = match call.name() {
            "regexp_match" => Rule::Pattern,
            "to_char" => Rule::Format,
            _ if matches!(second, Some(ScalarValue::Int64(Some(0..)))) => {
                return Ok(Transformed::no(expr));
            }
            "lpad" | "rpad" => Rule::Length,
            "substr" => Rule::Start,
            _ => return Ok(Transformed::no(expr)),
        };
        if let Some(Some(text)) = second.and_then(ScalarValue::try_as_str) {
            rule.check(text)?;
        }
        call.func = rule.wrap(&call.func);
        Ok(Transformed::yes(expr))
    }
}

/// What the second argument is.
#[derive(Debug, PartialEq, Eq, Hash)]
enum Rule {
    Pattern,
    Format,
    /// A negative one would size a buffer.
    Length,
    /// A negative one would start that far before the first character, and not from the end.
    Start,
}

impl Rule {
    fn check(&self, text: &str) -> Result<()> {
        match self {
            Self::Format if !text.contains('%') => refuse(
                "a format of `to_char` with no `%`",
                "write it as for strftime: '%Y-%m-%d %H:%M'",
            ),
            // A group that took no part is left out of the list, and the later ones move up.
            Self::Pattern
                if let Ok(regex) = Regex::new(text)
                    && regex.static_captures_len() != Some(regex.captures_len()) =>
            {
                let hint = "write `(x?)` for `(x)?`, and `(a|b)` for `(a)|(b)`";
                refuse("a group of `regexp_match` that a match may leave out", hint)
            }
            _ => Ok(()),
        }
    }
}

impl Around for Rule {
    fn invoke(&self, function: &ScalarUDF, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let column =
            |at: usize, rows, ty| -> Result<_> { Ok(cast(&call.args[at].to_array(rows)?, &ty)?) };
        let rows = call.number_rows;
        let numbers: Int64Array = match self {
            Self::Pattern | Self::Format => {
                let texts = column(1, 1, DataType::Utf8View)?;
                texts
                    .as_string_view()
                    .iter()
                    .flatten()
                    .unique()
                    .try_for_each(|it| self.check(it))?;
                return function.invoke_with_args(call);
            }
            Self::Length => {
                column(1, rows, DataType::Int64)?.as_primitive::<Int64Type>().unary(|it| it.max(0))
            }
            Self::Start => {
                let (texts, starts) =
                    (column(0, rows, DataType::Utf8View)?, column(1, rows, DataType::Int64)?);
                let rows = texts.as_string_view().iter().zip(starts.as_primitive::<Int64Type>());
                rows.map(|(text, start)| match start? {
                    back @ ..0 => Some((text?.chars().count() as i64 + back).max(0) + 1),
                    start => Some(start),
                })
                .collect()
            }
        };
        call.args[1] = ColumnarValue::Array(Arc::new(numbers));
        function.invoke_with_args(call)
    }
}
