//! Aggregates, each as those of the default dialect that give the same.

use itertools::Itertools;

use super::Analyzer;
use super::calls::Call;
use super::expressions::{boolean, case};
use super::scope::Scope;
use super::select::{check_key, clause, direction};
use crate::expr::{Expr, Layout};
use crate::functions::{self, coerce, is_null, misused, negate, not};
use crate::types::{BIGINT, MAX_DIGITS, Type};
use crate::{Result, invalid, unsupported};

pub const NAMES: &str = "\
    any_value approx_distinct approx_percentile arbitrary array_agg avg bool_and bool_or count count_if
    every map_agg max max_by min min_by stddev stddev_pop stddev_samp sum var_pop var_samp variance";

/// What every aggregate that stands for one call is written with.
#[derive(Clone)]
struct Clauses {
    distinct: &'static str,
    order: String,
    filter: Option<String>,
    over: String,
}

impl Clauses {
    fn of(&self, name: &str, argument: &str) -> String {
        let Self { distinct, order, filter, over } = self;
        let order = if matches!(name, "array_agg" | "first_value") { order } else { "" };
        let filter = filter.as_ref().map(|it| format!(" FILTER (WHERE {it})")).unwrap_or_default();
        format!("{name}({distinct}{argument}{order}){filter}{over}")
    }
}

impl Analyzer<'_> {
    pub fn aggregate(&mut self, call: &Call, outer: &Scope) -> Result<Expr> {
        let scope = &if call.over.is_some() { *outer } else { outer.of_rows() };
        if call.ignores_nulls || call.over.is_some() && (call.is_distinct || !call.order.is_empty())
        {
            return unsupported(format!("such a clause in `{}`", call.name));
        }
        let arguments = self.exprs(call.arguments.iter().copied(), scope)?;
        if call.is_distinct {
            arguments.iter().try_for_each(|it| check_key(it, "DISTINCT"))?;
        }
        let mut order = Vec::new();
        for key in call.order {
            let value = self.expr(&key.expr, scope)?;
            order.push(format!("{}{}", self.emit.key(&value)?, direction(key, &value)?));
        }
        let clauses = Clauses {
            distinct: if call.is_distinct { "DISTINCT " } else { "" },
            order: clause(" ORDER BY ", order),
            filter: call.filter.map(|it| self.condition(it, scope)).transpose()?,
            over: call.over.map_or(Ok(String::new()), |it| self.over(it, scope))?,
        };
        match (call.name, &arguments[..]) {
            ("count", [] | [_])
                if !call.is_distinct && arguments.iter().all(|it| it.known().is_some()) =>
            {
                Ok(Expr::sql(clauses.of("count", "*"), BIGINT, Layout::Usual))
            }
            ("max_by" | "min_by", [value, key]) if key.ty.is_orderable() && !call.is_distinct => {
                self.picked(call, value, key, clauses, scope)
            }
            ("approx_percentile", [value, share])
                if value.ty.is_number() && share.ty.is_number() =>
            {
                let Some(share) =
                    coerce(share.clone(), &Type::Double).known().map(|it| it.double())
                else {
                    return unsupported("`approx_percentile` of a share that is no constant");
                };
                let ty = match value.ty {
                    Type::Integer(_) => BIGINT,
                    Type::Real | Type::Decimal(..) => Type::Real,
                    _ => Type::Double,
                };
                functions::percentile(
                    self.one("array_agg", coerce(value.clone(), &ty), &clauses)?,
                    share,
                )
            }
            ("map_agg", [key, _]) if key.ty.is_comparable() && !call.is_distinct => {
                Ok(functions::first_entries(self.one(
                    "array_agg",
                    functions::row(arguments),
                    &clauses,
                )?))
            }
            (name, [value]) => self.one(name, value.clone(), &clauses),
            (name, _) => misused(name, &arguments),
        }
    }

    /// An aggregate of one argument.
    fn one(&mut self, name: &str, value: Expr, clauses: &Clauses) -> Result<Expr> {
        let ty = value.ty.clone();
        let mut plain = |name: &str, value: Expr, gives: &Type, layout| {
            Ok(Expr::sql(clauses.of(name, &self.emit.usual(&value)?), gives.clone(), layout))
        };
        let double = || coerce(value.clone(), &Type::Double);
        match (name, &ty) {
            ("count_if", _) => {
                let counted =
                    case(vec![boolean(value)?], vec![Expr::constant(true, Type::Boolean)])?;
                plain("count", counted, &BIGINT, Layout::Usual)
            }
            ("count", _) => {
                Ok(Expr::sql(clauses.of(name, &self.emit.sql(&value)?), BIGINT, Layout::Usual))
            }
            // An exact count is as near as any.
            ("approx_distinct", _) if ty.is_comparable() => {
                self.one("count", value, &Clauses { distinct: "DISTINCT ", ..clauses.clone() })
            }
            ("sum", Type::Integer(_)) => {
                plain(name, coerce(value, &BIGINT), &BIGINT, Layout::Usual)
            }
            ("sum", Type::Decimal(_, scale)) => {
                let wide = Type::Decimal(MAX_DIGITS, *scale);
                plain(name, coerce(value, &wide), &wide, Layout::Unknown)
            }
            ("sum", Type::Word { .. }) => plain(name, value, &ty, Layout::Usual),
            ("avg", Type::Decimal(..)) => {
                let (sum, count) =
                    (self.one("sum", value.clone(), clauses)?, self.one("count", value, clauses)?);
                Ok(functions::mean(sum, count, ty))
            }
            ("sum" | "avg", Type::Real) => {
                functions::cast(plain(name, double(), &Type::Double, Layout::Usual)?, &ty, false)
            }
            (
                "sum" | "avg" | "stddev" | "stddev_pop" | "stddev_samp" | "var_pop" | "var_samp",
                _,
            ) if ty.is_number() => plain(name, double(), &Type::Double, Layout::Usual),
            ("variance", _) if ty.is_number() => {
                plain("var_samp", double(), &Type::Double, Layout::Usual)
            }
            ("bool_and" | "every", _) => {
                plain("bool_and", boolean(value)?, &Type::Boolean, Layout::Usual)
            }
            ("bool_or", _) => plain(name, boolean(value)?, &Type::Boolean, Layout::Usual),
            // NaN is the last choice of both, and the default dialect has it above all numbers.
            ("max", _) if ty.is_float() => negate(self.one("min", negate(value)?, clauses)?),
            ("min" | "max" | "any_value" | "arbitrary", _)
                if ty != Type::Unknown && (ty.is_orderable() || name.starts_with('a')) =>
            {
                let name = if name == "arbitrary" { "any_value" } else { name };
                Ok(Expr::sql(clauses.of(name, &self.emit.sql(&value)?), ty, value.layout()))
            }
            ("array_agg", _) if !matches!(ty, Type::Other(_)) => {
                // With `DISTINCT`, it must be written as its sort key is.
                let text = clauses.of(name, &self.emit.key(&value)?);
                Ok(functions::unless_empty(Expr::sql(text, Type::array(ty), Layout::Unknown)))
            }
            _ => misused(name, &[value]),
        }
    }

    /// `max_by` and `min_by`, whose value may be null, but not their key.
    fn picked(
        &mut self,
        call: &Call,
        value: &Expr,
        key: &Expr,
        clauses: Clauses,
        scope: &Scope,
    ) -> Result<Expr> {
        let (key, direction) = match call.name {
            "max_by" if key.ty.is_float() => (negate(key.clone())?, "ASC"),
            "max_by" => (key.clone(), "DESC"),
            _ => (key.clone(), "ASC"),
        };
        let order = format!(" ORDER BY {} {direction} NULLS LAST", self.emit.key(&key)?);
        let has_key = not(is_null(key));
        let Some(over) = call.over else {
            let has_key = self.emit.sql(&has_key)?;
            let filter = Some(clauses.filter.iter().chain([&has_key]).join(" AND "));
            let text =
                Clauses { order, filter, ..clauses }.of("first_value", &self.emit.sql(value)?);
            return Ok(Expr::sql(text, value.ty.clone(), value.layout()));
        };
        let window = super::windows::resolved(over, scope)?;
        if call.filter.is_some() || !window.order_by.is_empty() || window.window_frame.is_some() {
            return invalid(format!("`{}` takes only `OVER (PARTITION BY ...)` here", call.name));
        }
        let value = case(vec![has_key], vec![value.clone()])?;
        let (partition, first) = (self.partition(&window, scope)?, self.emit.usual(&value)?);
        let frame = "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING";
        let text = format!("first_value({first}) OVER ({partition}{order} {frame})");
        Ok(Expr::sql(text, value.ty, Layout::Usual))
    }
}
