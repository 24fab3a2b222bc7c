//! Refuses every cast that nobody wrote, unless it is known to keep its value.
//!
//! DataFusion gives operands a common type from lists of its own, and some of those round, cut or
//! reinterpret. So the casts in a plan are marked before coercion, and whichever are new after it
//! must be [lossless](keeps_value).

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, TimeUnit};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, TryCast, cast};

use super::casts::objection;
use super::decimals::as_decimal;
use super::refuse;
use crate::errors::with_sql_types;

/// The name of a written cast's field, which is otherwise empty.
const WRITTEN: &str = "written";
/// They are meant to take text as its UTF-8.
const ON_BYTES: [&str; 8] =
    ["decode", "digest", "encode", "md5", "sha224", "sha256", "sha384", "sha512"];

/// Runs right before type coercion. It also judges the casts that will leave no trace in the plan.
#[derive(Debug)]
pub struct MarkWrittenCasts;

impl FunctionRewrite for MarkWrittenCasts {
    fn name(&self) -> &str {
        "mark_written_casts"
    }

    fn rewrite(
        &self,
        mut expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        match &mut expr {
            Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. }) => {
                rename(field, WRITTEN);
            }
            Expr::WindowFunction(call)
                if let ("lag" | "lead", [value, _, default]) =
                    (call.fun.name(), &call.params.args[..]) =>
            {
                check(default, &value.get_type(schema)?, schema)?;
            }
            Expr::Case(case) => {
                let results = case.when_then_expr.iter().map(|(_, result)| result);
                check_branches(results.chain(&case.else_expr).map(|result| (&**result, schema)))?;
            }
            // A `FLOAT` rounds its results anyway.
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_numerical_operators() => {
                let is = |it: &Expr, test: fn(&DataType) -> bool| {
                    it.get_type(schema).is_ok_and(|ty| test(&ty))
                };
                if [&left, &right].iter().any(|it| is(it, |ty| *ty == DataType::Float32)) {
                    let exact = [left, right]
                        .into_iter()
                        .filter(|it| is(it, |ty| ty.is_integer() || ty.is_decimal()));
                    exact.for_each(|it| write_cast(it, DataType::Float32));
                }
            }
            Expr::ScalarFunction(call) => {
                let given = call.args.iter().map(|it| Ok(it.to_field(schema)?.1));
                // Whatever else is wrong with the call is reported by coercion itself.
                let given = given.collect::<Result<Vec<_>>>().unwrap_or_default();
                let taken = fields_with_udf(&given, &*call.func).unwrap_or_default();
                let is_on_bytes = ON_BYTES.contains(&call.func.name());
                for ((argument, from), to) in call.args.iter_mut().zip(given).zip(taken) {
                    let (from, to) = (from.data_type(), to.data_type());
                    if is_on_bytes && from.is_string() && to.is_binary() {
                        write_cast(argument, to.clone());
                    } else if argument.as_literal().is_some() {
                        // Coercion converts it on the spot.
                        check(argument, to, schema)?;
                    }
                }
            }
            _ => return Ok(Transformed::no(expr)),
        }
        Ok(Transformed::yes(expr))
    }
}

/// Takes a plan that has not been analysed.
pub fn check_unions(plan: &LogicalPlan) -> Result<()> {
    plan.apply_with_subqueries(|node| {
        let LogicalPlan::Union(union) = node else { return Ok(TreeNodeRecursion::Continue) };
        for at in 0..union.schema.fields().len() {
            let column = |input: &LogicalPlan| match input {
                LogicalPlan::Projection(select) if constant(&select.expr[at]).is_some() => {
                    select.expr[at].clone()
                }
                _ => input.schema().qualified_field(at).into(),
            };
            let columns: Vec<_> = union.inputs.iter().map(|input| column(input)).collect();
            check_branches(columns.iter().zip(union.inputs.iter().map(|it| &**it.schema())))?;
        }
        Ok(TreeNodeRecursion::Continue)
    })
    .map(drop)
}

/// Beside text, a number becomes text, and then 9 is above 10. That is plainly meant only if the
/// text is a constant and no number.
fn check_branches<'a>(branches: impl Iterator<Item = (&'a Expr, &'a DFSchema)>) -> Result<()> {
    let (mut number, mut text) = (None, None);
    for (branch, schema) in branches {
        let is_word =
            |it: ScalarValue| !it.is_null() && it.to_string().trim().parse::<f64>().is_err();
        match branch.get_type(schema) {
            Ok(ty) if ty.is_numeric() => number = Some(branch),
            Ok(ty) if ty.is_string() && constant(branch).is_some_and(is_word) => return Ok(()),
            Ok(ty) if ty.is_string() => text = Some(branch),
            _ => {}
        }
    }
    let (Some(number), Some(text)) = (number, text) else { return Ok(()) };
    let [number, text] = [number, text].map(|it| it.human_display().to_string());
    refuse(
        format!(
            "the number `{number:.80}` and the text `{text:.80}` in one CASE or column of a UNION"
        ),
        "cast one to the type of the other, or write the constant without quotes",
    )
}

fn write_cast(value: &mut Expr, to: DataType) {
    *value = cast(std::mem::take(value), to);
    if let Expr::Cast(cast) = value {
        rename(&mut cast.field, WRITTEN);
    }
}

fn rename(field: &mut FieldRef, name: &str) {
    *field = Arc::new(field.as_ref().clone().with_name(name));
}

/// Runs right after type coercion, and takes the marks off.
#[derive(Debug)]
pub struct RefuseLossyCoercion;

impl FunctionRewrite for RefuseLossyCoercion {
    fn name(&self) -> &str {
        "refuse_lossy_coercion"
    }

    fn rewrite(
        &self,
        mut expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        let (Expr::Cast(Cast { expr: value, field })
        | Expr::TryCast(TryCast { expr: value, field })) = &mut expr
        else {
            return Ok(Transformed::no(expr));
        };
        if field.name() != WRITTEN {
            return check(value, field.data_type(), schema).map(|()| Transformed::no(expr));
        }
        rename(field, "");
        Ok(Transformed::yes(expr))
    }
}

fn check(value: &Expr, to: &DataType, schema: &DFSchema) -> Result<()> {
    let Ok(from) = value.get_type(schema) else { return Ok(()) };
    let shown = || value.human_display().to_string();
    if let Some((what, hint)) = objection(&from, to) {
        return refuse(format!("taking `{:.80}`, {what}", shown()), hint);
    }
    if fits(value, &from, to) {
        return Ok(());
    }
    let [from, to] = [&from, to].map(|ty| with_sql_types(&ty.to_string()));
    refuse(
        format!("taking `{:.80}`, of type {from}, for {to}, which would change its value", shown()),
        "cast it, or what stands beside it, to the type that is meant; `unhex(x)` reads hex text",
    )
}

/// A constant is judged by its value, and so is each constant in a list.
fn fits(value: &Expr, from: &DataType, to: &DataType) -> bool {
    match (value, from, to) {
        (Expr::ScalarFunction(call), DataType::List(from), DataType::List(to))
            if call.name() == "make_array" =>
        {
            call.args.iter().all(|item| fits(item, from.data_type(), to.data_type()))
        }
        (_, DataType::Timestamp(..), DataType::Timestamp(unit, _))
            if *unit >= TimeUnit::Millisecond && has_whole_millis(value) =>
        {
            true
        }
        _ => match constant(value) {
            Some(value) if !from.is_nested() => holds(&value, to),
            _ => keeps_value(from, to),
        },
    }
}

/// The clock has no finer digits, whatever its type says.
fn has_whole_millis(time: &Expr) -> bool {
    match time {
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("now", []) => true,
            ("date_trunc", [_, time]) => has_whole_millis(time),
            _ => false,
        },
        Expr::Alias(alias) => has_whole_millis(&alias.expr),
        Expr::Cast(cast) => has_whole_millis(&cast.expr),
        Expr::BinaryExpr(sum) => {
            let is_whole = matches!(constant(&sum.right), Some(ScalarValue::IntervalMonthDayNano(Some(it)))
                if it.nanoseconds % 1_000_000 == 0);
            is_whole && has_whole_millis(&sum.left)
        }
        _ => false,
    }
}

pub fn constant(expr: &Expr) -> Option<ScalarValue> {
    match expr {
        Expr::Literal(value, _) => Some(value.clone()),
        Expr::Alias(alias) => constant(&alias.expr),
        Expr::Cast(cast) => constant(&cast.expr)?.cast_to(cast.field.data_type()).ok(),
        Expr::Negative(operand) => constant(operand)?.arithmetic_negate().ok(),
        _ => None,
    }
}

/// Whether a cast of `value` gives that value, or fails.
fn holds(value: &ScalarValue, to: &DataType) -> bool {
    let from = value.data_type();
    let instant =
        |zone: Option<Arc<str>>| value.cast_to(&DataType::Timestamp(TimeUnit::Nanosecond, zone));
    // What the constant stands for, in a type that has room for all of it.
    let meant = match to {
        _ if value.is_null() => return true,
        _ if to.is_decimal() && (from.is_floating() || from.is_string()) => {
            match as_decimal(value.to_string().trim()) {
                Some(Expr::Literal(digits, _)) => Ok(digits),
                _ => return from.is_string(),
            }
        }
        DataType::Date32 | DataType::Date64 if from.is_string() => instant(None),
        DataType::Timestamp(_, zone) if from.is_string() => instant(zone.clone()),
        _ if keeps_value(&from, to) => return true,
        _ if from.is_string() && to.is_binary() => return value.to_string().is_empty(),
        _ if from.is_binary() => return false,
        _ => Ok(value.clone()),
    };
    let Ok(meant) = meant else { return true };
    let back = meant.cast_to(to).map(|there| there.cast_to(&meant.data_type()));
    back.map_or(true, |back| back.is_ok_and(|back| back == meant))
}

/// Whether a cast gives each value of `from` as it is, or fails. A double is the exception: whatever
/// is computed in doubles is rounded to one.
fn keeps_value(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    let scale = |ty: &DataType| match ty {
        Decimal32(_, scale) | Decimal64(_, scale) | Decimal128(_, scale) | Decimal256(_, scale) => {
            Some(*scale)
        }
        _ => ty.is_integer().then_some(0),
    };
    let both = |from: &FieldRef, to: &FieldRef| keeps_value(from.data_type(), to.data_type());
    match (from, to) {
        _ if from == to || from.is_null() => true,
        (Dictionary(_, from), _) => keeps_value(from, to),
        (_, Dictionary(_, to)) => keeps_value(from, to),
        (
            List(from) | LargeList(from) | FixedSizeList(from, _),
            List(to) | LargeList(to) | FixedSizeList(to, _),
        ) => both(from, to),
        (Map(from, _), Map(to, _))
            if let (Struct(from), Struct(to)) = (from.data_type(), to.data_type()) =>
        {
            from.iter().zip(to).all(|(from, to)| both(from, to))
        }
        (Struct(from), Struct(to)) => from.iter().enumerate().all(|(at, from)| {
            to.find(from.name()).map(|it| it.1).or(to.get(at)).is_some_and(|to| both(from, to))
        }),
        _ if let (Some(from), Some(to)) = (scale(from), scale(to)) => from <= to,
        (Int8 | Int16 | UInt8 | UInt16 | Float16, Float32) => true,
        (_, Float64) => from.is_numeric() || from.is_string(),
        (Boolean, _) if to.is_numeric() => true,
        // The days that are added to a date, once coercion has made seconds of them.
        (Int64, Duration(TimeUnit::Second)) => true,
        (Date32 | Date64, Date32 | Date64 | Timestamp(..)) => true,
        (Timestamp(from, _), Timestamp(to, _))
        | (Duration(from), Duration(to))
        | (Time32(from) | Time64(from), Time32(to) | Time64(to)) => from <= to,
        (Time32(_) | Time64(_) | Duration(_) | Interval(_), Interval(_)) => true,
        (Time32(_) | Time64(_), Duration(TimeUnit::Nanosecond)) => true,
        _ if from.is_binary() => to.is_binary(),
        _ if from.is_string() => !to.is_binary() && !to.is_decimal(),
        _ => to.is_string() && !from.is_nested(),
    }
}
