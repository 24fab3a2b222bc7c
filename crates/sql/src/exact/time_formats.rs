//! Reads a time by its format as `strptime` does: a part that the format lacks is zero.
//!
//! DataFusion gives midnight wherever the parts make no whole time, as an hour without minutes
//! does, and it takes `.%f` for a count of nanoseconds.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{Array, AsArray, StringArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use chrono::format::{self, Item, Numeric, Parsed, StrftimeItems};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, exec_datafusion_err};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{ColumnarValue, Expr, ExprSchemable, ScalarFunctionArgs, ScalarUDF};
use itertools::Itertools;

use super::refuse;
use super::wrapped::Around;

/// Whether this function takes a text, and then formats that can hold a time of day.
fn reads_time_formats(name: &str) -> bool {
    name.starts_with("to_time") || name == "to_unixtime"
}

/// Runs after type coercion.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct TimeFormats;

impl FunctionRewrite for TimeFormats {
    fn name(&self) -> &str {
        "time_formats"
    }

    fn rewrite(
        &self,
        mut expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        if let Expr::ScalarFunction(call) = &mut expr
            && let [text, formats @ ..] = &call.args[..]
            && reads_time_formats(call.name())
            && !formats.is_empty()
            && text.get_type(schema)?.is_string()
        {
            for format in formats.iter().filter_map(|it| it.as_literal()?.try_as_str()?) {
                Format::new(format)?;
            }
            call.func = Self.wrap(&call.func);
            return Ok(Transformed::yes(expr));
        }
        Ok(Transformed::no(expr))
    }
}

/// Hands the function each time in ISO 8601, and no format.
impl Around for TimeFormats {
    fn invoke(&self, function: &ScalarUDF, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (rows, has_date) = (call.number_rows, function.name() != "to_time");
        let column = |it: &ColumnarValue| Ok(cast(&it.to_array(rows)?, &DataType::Utf8View)?);
        let columns = call.args.iter().map(column).collect::<Result<Vec<_>>>()?;
        let cell = |at: usize, row| {
            columns[at].is_valid(row).then(|| columns[at].as_string_view().value(row))
        };
        let times = (0..rows).map(|row| {
            let Some(text) = cell(0, row) else { return Ok(None) };
            let mut time = Ok(None);
            for format in (1..columns.len()).filter_map(|at| cell(at, row)) {
                time = Format::new(format)?.read(text, has_date).map(Some).map_err(|why| {
                    exec_datafusion_err!("cannot read '{text:.80}' by the format '{format}': {why}")
                });
                if time.is_ok() {
                    break;
                }
            }
            time
        });
        call.args = vec![ColumnarValue::Array(Arc::new(times.collect::<Result<StringArray>>()?))];
        call.arg_fields.truncate(1);
        function.invoke_with_args(call)
    }
}

struct Format {
    /// In chrono's dialect.
    parts: String,
    ends_in_zone_name: bool,
}

impl Format {
    fn new(written: &str) -> Result<Self> {
        let before_zone = written.trim_end().strip_suffix(" %Z");
        let pieces = before_zone.unwrap_or(written).split("%%");
        if pieces.clone().any(|piece| piece.contains("%Z")) {
            return refuse("`%Z` inside a format", "put it last, after a space");
        }
        let parts = pieces.map(|piece| piece.replace(".%f", "%.f")).join("%%");
        let is_count = |item| matches!(item, Item::Numeric(Numeric::Nanosecond, _));
        if StrftimeItems::new(&parts).take_while(|it| *it != Item::Error).any(is_count) {
            let hint = "give its number of digits, as `%3f`, `%6f` or `%9f`";
            return refuse("`%f` that follows no `.` in a format", hint);
        }
        Ok(Self { parts, ends_in_zone_name: before_zone.is_some() })
    }

    fn read(&self, text: &str, has_date: bool) -> Result<String, Box<dyn std::error::Error>> {
        let (text, zone) = match text.trim_end().rsplit_once(' ') {
            Some((text, zone)) if self.ends_in_zone_name => (text, Some(zone.parse::<Tz>()?)),
            None if self.ends_in_zone_name => return Err("it names no zone".into()),
            _ => (text, None),
        };
        let mut parsed = Parsed::new();
        format::parse(&mut parsed, text, StrftimeItems::new(&self.parts))?;
        if parsed.timestamp().is_none() {
            // Each leaves a part alone that is set already.
            let _ = [parsed.set_ampm(false), parsed.set_hour12(12)];
            let _ = [parsed.set_minute(0), parsed.set_second(0)];
        }
        Ok(match zone {
            _ if !has_date => parsed.to_naive_time()?.to_string(),
            Some(zone) => parsed.to_datetime_with_timezone(&zone)?.to_utc().to_rfc3339(),
            None => {
                let _ = parsed.set_offset(0);
                parsed.to_datetime()?.to_utc().to_rfc3339()
            }
        })
    }
}
