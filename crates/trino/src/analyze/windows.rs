//! Window functions and their frames.

use datafusion::sql::sqlparser::ast::{
    self, NamedWindowExpr, WindowFrameBound, WindowFrameUnits, WindowSpec, WindowType,
};

use super::Analyzer;
use super::calls::Call;
use super::scope::Scope;
use super::select::{check_key, clause, direction};
use crate::expr::{Expr, Layout};
use crate::functions::{coerce, misused};
use crate::types::{BIGINT, Type};
use crate::{Result, invalid, unsupported};

pub const NAMES: &str = "\
    cume_dist dense_rank first_value lag last_value lead nth_value ntile percent_rank rank row_number";
const DAY_MILLIS: i64 = 86_400_000;

impl Analyzer<'_> {
    pub fn window_function(
        &mut self,
        call: &Call,
        over: &WindowType,
        scope: &Scope,
    ) -> Result<Expr> {
        let (name, arguments) = (call.name, self.exprs(call.arguments.iter().copied(), scope)?);
        let count = |it: &Expr, least: i64| match (&it.ty, it.known()) {
            (Type::Integer(_), Some(count)) if count.int() >= least => Ok(count.int().to_string()),
            _ => unsupported(format!("`{name}` with a count that is no constant from {least} on")),
        };
        let (texts, ty, layout) = match (name, &arguments[..]) {
            ("row_number" | "rank" | "dense_rank", []) => (Vec::new(), BIGINT, Layout::Unknown),
            ("percent_rank" | "cume_dist", []) => (Vec::new(), Type::Double, Layout::Usual),
            ("ntile", [parts]) => (vec![count(parts, 1)?], BIGINT, Layout::Unknown),
            ("lag" | "lead", [value, offset, default])
                if let Some(ty) = value.ty.common(&default.ty) =>
            {
                return self.shifted(
                    call,
                    [value, default].map(|it| coerce(it.clone(), &ty)),
                    count(offset, 0)?,
                    over,
                    scope,
                );
            }
            ("first_value" | "last_value" | "lag" | "lead", [value]) => {
                (vec![self.emit.sql(value)?], value.ty.clone(), value.layout())
            }
            ("lag" | "lead" | "nth_value", [value, offset]) => {
                let offset = count(offset, (name == "nth_value").into())?;
                (vec![self.emit.sql(value)?, offset], value.ty.clone(), value.layout())
            }
            _ => return misused(name, &arguments),
        };
        let nulls = if call.ignores_nulls { " IGNORE NULLS" } else { "" };
        let text = format!("{name}({}){nulls}{}", texts.join(", "), self.over(over, scope)?);
        Ok(Expr::sql(text, ty, layout))
    }

    /// `lag` or `lead` with a default, which may be any expression.
    fn shifted(
        &mut self,
        call: &Call,
        [value, default]: [Expr; 2],
        offset: String,
        over: &WindowType,
        scope: &Scope,
    ) -> Result<Expr> {
        let (name, over, text) = (call.name, self.over(over, scope)?, self.emit.usual(&value)?);
        let (found, marker) = match call.ignores_nulls {
            true => {
                let found = format!("{name}({text}, {offset}) IGNORE NULLS{over}");
                (found.clone(), found)
            }
            false => {
                (format!("{name}({text}, {offset}){over}"), format!("{name}(true, {offset}){over}"))
            }
        };
        let is_outside = Expr::sql(format!("({marker} IS NULL)"), Type::Boolean, Layout::Usual);
        super::expressions::case(
            vec![is_outside],
            vec![default, Expr::sql(found, value.ty, Layout::Usual)],
        )
    }

    pub fn partition(&mut self, window: &WindowSpec, scope: &Scope) -> Result<String> {
        let keys = self.exprs(&window.partition_by, scope)?;
        keys.iter().try_for_each(|it| check_key(it, "PARTITION BY"))?;
        let texts = keys.iter().map(|it| self.emit.key(it));
        Ok(clause("PARTITION BY ", texts.collect::<Result<_>>()?))
    }

    pub fn over(&mut self, over: &WindowType, scope: &Scope) -> Result<String> {
        let window = resolved(over, scope)?;
        let (partition, mut order) = (self.partition(&window, scope)?, Vec::new());
        let keys = self.exprs(window.order_by.iter().map(|it| &it.expr), scope)?;
        for (key, value) in window.order_by.iter().zip(&keys) {
            order.push(format!("{}{}", self.emit.key(value)?, direction(key, value)?));
        }
        let mut frame = String::new();
        if let Some(ast::WindowFrame { units, start_bound, end_bound }) = &window.window_frame {
            let end = end_bound.as_ref().unwrap_or(&WindowFrameBound::CurrentRow);
            let [start, end] = [start_bound, end].map(|it| self.bound(it, *units, &keys, scope));
            frame = format!(" {units} BETWEEN {} AND {}", start?, end?);
        }
        Ok(format!(" OVER ({partition}{}{frame})", clause(" ORDER BY ", order)))
    }

    fn bound(
        &mut self,
        bound: &WindowFrameBound,
        units: WindowFrameUnits,
        keys: &[Expr],
        scope: &Scope,
    ) -> Result<String> {
        let (offset, word) = match bound {
            WindowFrameBound::Preceding(Some(offset)) => (self.expr(offset, scope)?, "PRECEDING"),
            WindowFrameBound::Following(Some(offset)) => (self.expr(offset, scope)?, "FOLLOWING"),
            _ => return Ok(bound.to_string()),
        };
        let key = keys.first().filter(|_| keys.len() == 1).map(|it| &it.ty);
        let is_range = units == WindowFrameUnits::Range;
        let is_whole = matches!(offset.ty, Type::Integer(_) | Type::Millis | Type::Months);
        let count = offset.known().filter(|_| is_whole).map(|it| it.int()).filter(|it| *it >= 0);
        Ok(match (count, &offset.ty, key) {
            (Some(count), Type::Integer(_), key)
                if !is_range || matches!(key, Some(Type::Integer(_))) =>
            {
                format!("{count} {word}")
            }
            (Some(count), Type::Millis, Some(Type::Timestamp { .. })) if is_range => {
                format!("INTERVAL '{count} milliseconds' {word}")
            }
            (Some(count), Type::Millis, Some(Type::Date))
                if is_range && count % DAY_MILLIS == 0 =>
            {
                format!("INTERVAL '{} days' {word}", count / DAY_MILLIS)
            }
            _ => return unsupported(format!("the frame `{units} {bound}` in this order")),
        })
    }
}

/// With what it takes from the named windows.
pub fn resolved(over: &WindowType, scope: &Scope) -> Result<WindowSpec> {
    let by_name = |name: &ast::Ident| WindowSpec {
        window_name: Some(name.clone()),
        partition_by: Vec::new(),
        order_by: Vec::new(),
        window_frame: None,
    };
    let mut window = match over {
        WindowType::WindowSpec(window) => window.clone(),
        WindowType::NamedWindow(name) => by_name(name),
    };
    let mut earlier = scope.windows;
    while let Some(name) = window.window_name.take() {
        let Some(at) = earlier.iter().position(|it| it.0.value == name.value) else {
            return invalid(format!("there is no window `{name}`"));
        };
        let base = match &earlier[at].1 {
            NamedWindowExpr::WindowSpec(base) => base.clone(),
            NamedWindowExpr::NamedWindow(name) => by_name(name),
        };
        earlier = &earlier[..at];
        if !window.partition_by.is_empty()
            || !window.order_by.is_empty() && !base.order_by.is_empty()
        {
            return invalid(format!("a window may add to `{name}`, but not change it"));
        }
        window = WindowSpec {
            order_by: [window.order_by, base.order_by].concat(),
            window_frame: window.window_frame.or(base.window_frame),
            ..base
        };
    }
    Ok(window)
}
