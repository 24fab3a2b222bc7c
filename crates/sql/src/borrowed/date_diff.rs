//! `date_diff(unit, start, end)`: how many of that unit's boundaries lie between two times, in UTC.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::compute::kernels::arity::try_binary;
use arrow::compute::{CastOptions, cast, cast_with_options};
use arrow::datatypes::{DataType, Field, FieldRef, Int64Type, TimeUnit};
use arrow::error::ArrowError;
use arrow::temporal_conversions::{NANOSECONDS, NANOSECONDS_IN_DAY};
use chrono::{Datelike, NaiveDate};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};
use itertools::Itertools;

use crate::errors::refuse;

#[derive(Clone, Copy)]
enum Unit {
    Months(i32),
    /// DuckDB counts whole sevens of days, and not Mondays.
    Week,
    Nanos(i64),
}

const UNITS: [(&str, Unit); 10] = [
    ("year", Unit::Months(12)),
    ("quarter", Unit::Months(3)),
    ("month", Unit::Months(1)),
    ("week", Unit::Week),
    ("day", Unit::Nanos(NANOSECONDS_IN_DAY)),
    ("hour", Unit::Nanos(3600 * NANOSECONDS)),
    ("minute", Unit::Nanos(60 * NANOSECONDS)),
    ("second", Unit::Nanos(NANOSECONDS)),
    ("millisecond", Unit::Nanos(1_000_000)),
    ("microsecond", Unit::Nanos(1000)),
];

impl Unit {
    fn named(name: Option<&ScalarValue>) -> Result<Self> {
        let name = name.and_then(|it| it.try_as_str()?).unwrap_or_default().to_lowercase();
        let singular = name.strip_suffix('s').unwrap_or(&name);
        match UNITS.iter().find(|(known, _)| *known == singular) {
            Some((_, unit)) => Ok(*unit),
            None => {
                let known = UNITS.iter().map(|(name, _)| format!("'{name}'")).join(", ");
                refuse("this unit of `date_diff`", &format!("write one of {known}"))
            }
        }
    }

    /// Takes nanoseconds since 1970. None if a time or the result is out of range.
    fn between(self, start: i128, end: i128) -> Option<i64> {
        let crossed = |nanos: i64| end.div_euclid(nanos.into()) - start.div_euclid(nanos.into());
        let month = |time: i128| {
            let days = time.div_euclid(NANOSECONDS_IN_DAY.into()).try_into().ok()?;
            NaiveDate::from_epoch_days(days).map(|date| date.year() * 12 + date.month0() as i32)
        };
        match self {
            Self::Months(n) => {
                Some((month(end)?.div_euclid(n) - month(start)?.div_euclid(n)).into())
            }
            Self::Week => (crossed(NANOSECONDS_IN_DAY) / 7).try_into().ok(),
            Self::Nanos(nanos) => crossed(nanos).try_into().ok(),
        }
    }
}

pub fn date_diff() -> ScalarUDF {
    ScalarUDF::from(DateDiff(Signature::any(3, Volatility::Immutable))).with_aliases(["datediff"])
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct DateDiff(Signature);

impl ScalarUDFImpl for DateDiff {
    fn name(&self) -> &str {
        "date_diff"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Int64)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        Unit::named(call.scalar_arguments[0])?;
        let is_time = |ty: &DataType| nanos_in_tick(ty).is_some() || ty.is_string() || ty.is_null();
        if !call.arg_fields[1..].iter().all(|it| is_time(it.data_type())) {
            let hint = "write `to_timestamp(x)` for seconds since 1970";
            return refuse("`date_diff` of anything but dates and timestamps", hint);
        }
        Ok(Arc::new(Field::new(self.name(), DataType::Int64, true)))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let unit = Unit::named(Some(&ScalarValue::try_from_array(&call.args[0].to_array(1)?, 0)?))?;
        let read = |at: usize| ticks(call.args[at].to_array(call.number_rows)?);
        let ((starts, start_tick), (ends, end_tick)) = (read(1)?, read(2)?);
        let spans: Int64Array = try_binary(&starts, &ends, |start, end| {
            unit.between(i128::from(start) * start_tick, i128::from(end) * end_tick)
                .ok_or_else(|| ArrowError::ComputeError("`date_diff` is out of range".into()))
        })?;
        Ok(ColumnarValue::Array(Arc::new(spans)))
    }
}

/// The stored numbers, and the nanoseconds that each counts. No one unit holds all times.
fn ticks(times: ArrayRef) -> Result<(Int64Array, i128)> {
    let Some(tick) = nanos_in_tick(times.data_type()) else {
        let strict = CastOptions { safe: false, ..Default::default() };
        let micros = DataType::Timestamp(TimeUnit::Microsecond, None);
        return ticks(cast_with_options(&times, &micros, &strict)?);
    };
    Ok((cast(&times, &DataType::Int64)?.as_primitive::<Int64Type>().clone(), tick.into()))
}

fn nanos_in_tick(ty: &DataType) -> Option<i64> {
    match ty {
        DataType::Date32 => Some(NANOSECONDS_IN_DAY),
        DataType::Timestamp(TimeUnit::Second, _) => Some(NANOSECONDS),
        DataType::Date64 | DataType::Timestamp(TimeUnit::Millisecond, _) => Some(1_000_000),
        DataType::Timestamp(TimeUnit::Microsecond, _) => Some(1000),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => Some(1),
        _ => None,
    }
}
