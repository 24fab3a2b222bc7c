//! Dates and timestamps, all in UTC.

use chrono::{DateTime, Datelike, Months, NaiveDateTime, Timelike};

use super::casts::{cast, coerce};
use super::exact::integer;
use super::{Overload, fitted, is, misused, time_text};
use crate::expr::{Expr, Operation};
use crate::types::{BIGINT, MAX_TIME_DIGITS, Type, VARCHAR};
use crate::value::{Failure, Outcome, Owned, Value, fail, ok};
use crate::{Result, unsupported};

pub const NAMES: &str = "\
    at_timezone date date_add date_diff date_format date_trunc day day_of_month day_of_week day_of_year
    dow doy hour last_day_of_month millisecond minute month quarter second sequence to_unixtime week
    week_of_year year year_of_week yow";
pub const SECOND: i64 = 1_000_000;
pub const DAY: i64 = 86_400 * SECOND;
const MILLI: i64 = 1000;
const MAX_SEQUENCE: usize = 10_000;

pub const OVERLOADS: &[Overload] = &[
    ("from_unixtime", "double -> timestamp(3) with time zone", |it| {
        let millis = it[0].double() * 1000.0;
        let millis = if millis - millis.floor() >= 0.5 { millis.ceil() } else { millis.floor() };
        checked(millis as i128 * i128::from(MILLI)).map(Value::Integer)
    }),
    ("from_iso8601_date", "varchar -> date!", |it| time_text::parse_iso(it[0].text(), &Type::Date)),
    ("from_iso8601_timestamp", "varchar -> timestamp(3) with time zone!", |it| {
        time_text::parse_iso(it[0].text(), &Type::Timestamp { digits: 3, zoned: true })
    }),
];

#[derive(Clone, Copy, PartialEq)]
enum Unit {
    Micros(i64),
    Months(i64),
}

fn unit(name: &Expr, ty: &Type) -> Result<Unit> {
    let written = name.known().filter(|_| name.ty == VARCHAR).map(|it| it.text().to_lowercase());
    Ok(match (written.as_deref(), ty) {
        (Some("year"), _) => Unit::Months(12),
        (Some("quarter"), _) => Unit::Months(3),
        (Some("month"), _) => Unit::Months(1),
        (Some("week"), _) => Unit::Micros(7 * DAY),
        (Some("day"), _) => Unit::Micros(DAY),
        (Some("hour"), Type::Timestamp { .. }) => Unit::Micros(3600 * SECOND),
        (Some("minute"), Type::Timestamp { .. }) => Unit::Micros(60 * SECOND),
        (Some("second"), Type::Timestamp { .. }) => Unit::Micros(SECOND),
        (Some("millisecond"), Type::Timestamp { .. }) => Unit::Micros(MILLI),
        (Some(name), _) => return unsupported(format!("the unit '{name}' of a {ty}")),
        (None, _) => return unsupported("a unit of time that is no constant"),
    })
}

fn beyond() -> Failure {
    Failure::Unsupported("a time is over 200,000 years away".into())
}

fn checked(micros: i128) -> Outcome<i64> {
    let micros = i64::try_from(micros).map_err(|_| beyond())?;
    (micros.unsigned_abs() < 200_000 * 366 * DAY as u64).then_some(micros).ok_or_else(beyond)
}

/// The microseconds of a date or a timestamp.
pub fn instant(value: i64, ty: &Type) -> Outcome<i64> {
    checked(i128::from(value) * i128::from(if *ty == Type::Date { DAY } else { 1 }))
}

/// The date of `micros`, or the nearest timestamp.
pub fn of_instant(micros: i64, ty: &Type) -> Owned {
    Value::Integer(match ty {
        Type::Timestamp { digits, .. } => {
            let step = 10_i64.pow((MAX_TIME_DIGITS - digits).into());
            (micros + step / 2).div_euclid(step) * step
        }
        _ => micros.div_euclid(DAY),
    })
}

pub fn calendar(micros: i64) -> Outcome<NaiveDateTime> {
    DateTime::from_timestamp_micros(micros).map(|it| it.naive_utc()).ok_or_else(beyond)
}

pub fn convert(value: i64, from: &Type, to: &Type) -> Outcome {
    Ok(of_instant(instant(value, from)?, to))
}

/// A day that the new month lacks becomes its last.
fn added(micros: i64, count: i64, unit: Unit) -> Outcome<i64> {
    match unit {
        Unit::Micros(step) => checked(i128::from(micros) + i128::from(count) * i128::from(step)),
        Unit::Months(step) => {
            let months =
                count.checked_mul(step).and_then(|it| u32::try_from(it.unsigned_abs()).ok());
            let (time, months) = (calendar(micros)?, Months::new(months.ok_or_else(beyond)?));
            let time = if count < 0 {
                time.checked_sub_months(months)
            } else {
                time.checked_add_months(months)
            };
            checked(time.ok_or_else(beyond)?.and_utc().timestamp_micros().into())
        }
    }
}

fn truncated(micros: i64, unit: Unit) -> Outcome<i64> {
    match unit {
        // Weeks start on Monday, and the count of days on a Thursday.
        Unit::Micros(step) => Ok(micros - (micros + 3 * DAY).rem_euclid(step)),
        Unit::Months(step) => {
            let time = calendar(micros)?;
            let first = micros - micros.rem_euclid(DAY) - i64::from(time.day0()) * DAY;
            added(first, -(i64::from(time.month0()) % step), Unit::Months(1))
        }
    }
}

/// The whole units from `start` to `end`, each in milliseconds.
fn elapsed(start: i64, end: i64, unit: Unit) -> Outcome<i64> {
    let [start, end] = [start, end].map(|it| it - it.rem_euclid(MILLI));
    let step = match unit {
        Unit::Micros(step) => {
            return Ok(((i128::from(end) - i128::from(start)) / i128::from(step)) as i64);
        }
        Unit::Months(_) if end < start => return elapsed(end, start, unit).map(|it| -it),
        Unit::Months(step) => step,
    };
    let (from, to) = (calendar(start)?, calendar(end)?);
    let years = i64::from(to.year() - from.year());
    let months = 12 * years + i64::from(to.month()) - i64::from(from.month());
    Ok((months - i64::from(added(start, months, Unit::Months(1))? > end)) / step)
}

/// What has an interval or a time for an operand.
pub fn arithmetic(operator: &str, sides: &[Expr; 2]) -> Option<Expr> {
    use Type::{Date, Integer, Millis, Months, Timestamp};
    let ([left, right], sign) = (sides, if operator == "-" { -1 } else { 1 });
    let (operation, sides, gives) = match (operator, &left.ty, &right.ty) {
        ("+", Millis | Months, Date | Timestamp { .. }) | ("*", Integer(_), Millis | Months) => {
            return arithmetic(operator, &[right.clone(), left.clone()]);
        }
        ("+" | "-", time @ (Date | Timestamp { .. }), interval @ (Millis | Months)) => {
            let unit = if *interval == Millis { Unit::Micros(MILLI) } else { Unit::Months(1) };
            let gives = match (time, interval) {
                (Timestamp { digits, zoned }, Millis) => {
                    Timestamp { digits: 3.max(*digits), zoned: *zoned }
                }
                _ => time.clone(),
            };
            let ty = gives.clone();
            let kernel = move |it: &[Value]| match added(
                instant(it[0].int(), &ty)?,
                sign * it[1].int(),
                unit,
            )? {
                micros if ty == Date && micros % DAY != 0 => fail("a date takes only whole days"),
                micros => Ok(of_instant(micros, &ty)),
            };
            (Operation::new(operator, kernel), sides.clone(), gives)
        }
        ("-", a, b) if a.is_time() && b.is_time() => {
            let ty = a.common(b)?;
            let sides = sides.clone().map(|it| coerce(it, &ty));
            let kernel = move |it: &[Value]| {
                let micros =
                    i128::from(instant(it[0].int(), &ty)?) - i128::from(instant(it[1].int(), &ty)?);
                integer((micros + i128::from(MILLI / 2)).div_euclid(MILLI.into()), 64)
            };
            (Operation::new(operator, kernel), sides, Millis)
        }
        ("+" | "-", Millis, Millis) | ("+" | "-", Months, Months) => {
            let kernel = move |it: &[Value]| {
                integer(i128::from(it[0].int()) + i128::from(sign) * i128::from(it[1].int()), 62)
            };
            (Operation::new(operator, kernel), sides.clone(), left.ty.clone())
        }
        ("*", Millis | Months, Integer(_)) => {
            let kernel =
                |it: &[Value]| integer(i128::from(it[0].int()) * i128::from(it[1].int()), 62);
            (Operation::new(operator, kernel), sides.clone(), left.ty.clone())
        }
        _ => return None,
    };
    Some(operation.call(sides, gives))
}

/// Each part but the greatest is what the next greater one leaves.
fn of_interval(field: &str, interval: Expr) -> Result<Expr> {
    let (unit, count) = match (field, &interval.ty) {
        ("year", Type::Months) => (12, i64::MAX),
        ("month", Type::Months) => (1, 12),
        ("day" | "day_of_month", Type::Millis) => (DAY / MILLI, i64::MAX),
        ("hour", Type::Millis) => (3_600_000, 24),
        ("minute", Type::Millis) => (60_000, 60),
        ("second", Type::Millis) => (1000, 60),
        ("millisecond", Type::Millis) => (1, 1000),
        _ => return misused(field, &[interval]),
    };
    Ok(Operation::new(field, move |it| ok(it[0].int() / unit % count)).call([interval], BIGINT))
}

pub fn extract(field: &str, time: Expr) -> Result<Expr> {
    if matches!(time.ty, Type::Millis | Type::Months) {
        return of_interval(field, time);
    }
    let part: fn(NaiveDateTime) -> i64 = match field {
        "year" => |it| it.year().into(),
        "quarter" => |it| it.quarter().into(),
        "month" => |it| it.month().into(),
        "week" | "week_of_year" => |it| it.iso_week().week().into(),
        "year_of_week" | "yow" => |it| it.iso_week().year().into(),
        "day" | "day_of_month" => |it| it.day().into(),
        "day_of_week" | "dow" => |it| it.weekday().number_from_monday().into(),
        "day_of_year" | "doy" => |it| it.ordinal().into(),
        "hour" => |it| it.hour().into(),
        "minute" => |it| it.minute().into(),
        "second" => |it| it.second().into(),
        "millisecond" => |it| (it.nanosecond() / 1_000_000).into(),
        _ => return unsupported(format!("the part `{field}` of a time")),
    };
    if !is(&time, Type::is_time) {
        return misused(field, &[time]);
    }
    let ty = time.ty.clone();
    let kernel = move |it: &[Value]| ok(part(calendar(instant(it[0].int(), &ty)?)?));
    Ok(Operation::new(field, kernel).call([time], BIGINT))
}

pub fn call(name: &str, arguments: &[Expr]) -> Result<Option<Expr>> {
    let time = arguments.iter().map(|it| &it.ty).filter(|it| it.is_time());
    let time = time.cloned().reduce(|a, b| a.common(&b).unwrap_or(a));
    let (ty, gives) = (time.clone().unwrap_or(Type::Date), time.clone().unwrap_or(Type::Date));
    let (operation, types, gives) = match (name, arguments) {
        ("date", [value]) if is(value, |it| it.is_time() || *it == VARCHAR) => {
            return cast(value.clone(), &Type::Date, false).map(Some);
        }
        ("sequence", _) => return Ok(sequence(arguments, time)),
        (_, [value]) if matches!(value.ty, Type::Millis | Type::Months) => {
            return of_interval(name, value.clone()).map(Some);
        }
        _ if time.is_none() => return Ok(None),
        ("at_timezone", [value, zone])
            if zone.ty == VARCHAR
                && let Type::Timestamp { digits, .. } = value.ty =>
        {
            if !zone.known().is_some_and(|it| time_text::is_utc(it.text())) {
                return unsupported("a time zone other than UTC");
            }
            return Ok(Some(coerce(value.clone(), &Type::Timestamp { digits, zoned: true })));
        }
        ("date_trunc", [name, _]) => {
            let unit = unit(name, &ty)?;
            let kernel = move |it: &[Value]| {
                Ok(of_instant(truncated(instant(it[1].int(), &ty)?, unit)?, &ty))
            };
            (Operation::new("date_trunc", kernel), vec![VARCHAR, gives.clone()], gives)
        }
        ("date_add", [name, _, _]) => {
            let unit = unit(name, &ty)?;
            let kernel = move |it: &[Value]| {
                Ok(of_instant(added(instant(it[2].int(), &ty)?, it[1].int(), unit)?, &ty))
            };
            (Operation::new("date_add", kernel), vec![VARCHAR, BIGINT, gives.clone()], gives)
        }
        ("date_diff", [name, _, _]) => {
            let unit = unit(name, &ty)?;
            let kernel = move |it: &[Value]| {
                ok(elapsed(instant(it[1].int(), &ty)?, instant(it[2].int(), &ty)?, unit)?)
            };
            (Operation::new("date_diff", kernel), vec![VARCHAR, gives.clone(), gives], BIGINT)
        }
        ("date_format", [_, format]) if format.ty == VARCHAR => {
            let Some(format) = format.known().and_then(|it| time_text::format_of(it.text())) else {
                return unsupported("this format of `date_format`, or one that is no constant");
            };
            let kernel = move |it: &[Value]| {
                let millis =
                    convert(it[0].int(), &ty, &Type::Timestamp { digits: 3, zoned: false })?;
                ok(calendar(millis.int())?.format(&format).to_string())
            };
            (Operation::new(name, kernel), vec![gives, VARCHAR], VARCHAR)
        }
        ("to_unixtime", [_]) => {
            let kernel = move |it: &[Value]| {
                let micros = instant(it[0].int(), &ty)?;
                // Trino keeps the milliseconds of a time with a zone apart, and rounds twice.
                let is_zoned = matches!(ty, Type::Timestamp { zoned: true, .. });
                let rest = if is_zoned { micros.rem_euclid(MILLI) } else { 0 };
                ok((micros - rest) as f64 / SECOND as f64 + rest as f64 / SECOND as f64)
            };
            (Operation::new(name, kernel), vec![gives], Type::Double)
        }
        ("last_day_of_month", [_]) => {
            let kernel = move |it: &[Value]| {
                let first = truncated(instant(it[0].int(), &ty)?, Unit::Months(1))?;
                Ok(of_instant(added(first, 1, Unit::Months(1))? - DAY, &Type::Date))
            };
            (Operation::new(name, kernel), vec![gives], Type::Date)
        }
        (_, [time]) if !name.starts_with("date") && name != "at_timezone" => {
            return extract(name, time.clone()).map(Some);
        }
        _ => return Ok(None),
    };
    Ok(fitted(arguments, &types).map(|it| operation.call(it, gives)))
}

/// Of integers, or of times if it has any.
fn sequence(arguments: &[Expr], time: Option<Type>) -> Option<Expr> {
    let (ty, step, unit) = match (time, arguments.get(2).map(|it| &it.ty)) {
        (None, _) => (BIGINT, BIGINT, None),
        (Some(Type::Date), None) => (Type::Date, Type::Millis, Some(Unit::Micros(DAY))),
        (Some(time), Some(Type::Millis)) => (time, Type::Millis, Some(Unit::Micros(MILLI))),
        (Some(time), Some(Type::Months)) => (time, Type::Months, Some(Unit::Months(1))),
        _ => return None,
    };
    let arguments =
        fitted(arguments, &[ty.clone(), ty.clone(), step][..arguments.len().clamp(2, 3)])?;
    let gives = Type::array(ty.clone());
    let kernel = move |it: &[Value]| {
        let (start, stop) = (it[0].int(), it[1].int());
        let step = it.get(2).map_or(if stop < start { -1 } else { 1 }, Value::int);
        if step == 0 || stop != start && (stop < start) != (step < 0) {
            return fail("the step of a sequence must lead from its start to its stop");
        }
        if ty == Type::Date && unit == Some(Unit::Micros(MILLI)) && step % (DAY / MILLI) != 0 {
            return fail("a sequence of dates takes only whole days");
        }
        let mut items = Vec::new();
        for count in 0..=MAX_SEQUENCE as i64 {
            let item = match unit {
                None => i128::from(start) + i128::from(count) * i128::from(step),
                Some(unit) => {
                    of_instant(added(instant(start, &ty)?, count.saturating_mul(step), unit)?, &ty)
                        .int()
                        .into()
                }
            };
            if if step < 0 { item < stop.into() } else { item > stop.into() } {
                return Ok(items.into_iter().collect());
            }
            items.push(item as i64);
        }
        fail(format!("a sequence may have at most {MAX_SEQUENCE} items"))
    };
    Some(Operation::new("sequence", kernel).partial(true).call(arguments, gives))
}
