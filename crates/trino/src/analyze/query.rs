//! `WITH`, set operations, `VALUES` and limits.

use std::collections::HashSet;

use datafusion::sql::sqlparser::ast::{
    self, Cte, LimitClause, OrderByExpr, OrderByKind, SetExpr, SetOperator, SetQuantifier,
};
use itertools::Itertools;

use super::scope::{Column, Output, Scope};
use super::select::Item;
use super::{Analyzer, Rows};
use crate::emit::quoted;
use crate::expr::{Expr, Layout};
use crate::functions::{coerce, common_type, unify};
use crate::types::Type;
use crate::{Result, deeper, invalid, unsupported};

impl Analyzer<'_> {
    /// Only the order of the query that `is_outermost`, or of one with a limit, means anything.
    pub fn query(&mut self, query: &ast::Query, outer: &Scope, is_outermost: bool) -> Result<Rows> {
        let ast::Query {
            with,
            body,
            order_by,
            limit_clause,
            fetch,
            locks,
            for_clause: None,
            settings: None,
            format_clause: None,
            pipe_operators,
        } = query
        else {
            return unsupported(format!("`{query}`"));
        };
        if !(locks.is_empty() && pipe_operators.is_empty()) {
            return unsupported(format!("`{query}`"));
        }
        let order = match order_by {
            None => &[][..],
            Some(ast::OrderBy { kind: OrderByKind::Expressions(keys), interpolate: None }) => keys,
            Some(other) => return unsupported(format!("`{other}`")),
        };
        let (visible, limits) = (self.named.len(), limits(limit_clause, fetch)?);
        let with = with.as_ref().map_or(Ok(String::new()), |it| self.with(it, outer))?;
        let order = if is_outermost || !limits.is_empty() { order } else { &[] };
        let rows = deeper(|| match &**body {
            SetExpr::Select(select) => self.select(select, order, outer),
            SetExpr::Query(inner) if order.is_empty() && limits.is_empty() && with.is_empty() => {
                self.query(inner, outer, is_outermost)
            }
            _ => {
                let rows = self.body(body, outer)?;
                let is_bare = order.is_empty() && limits.is_empty();
                if is_bare { Ok(rows) } else { self.sorted(rows, order, outer) }
            }
        })?;
        self.named.truncate(visible);
        Ok(Rows { sql: format!("{with}{}{limits}", rows.sql), ..rows })
    }

    fn with(&mut self, with: &ast::With, outer: &Scope) -> Result<String> {
        if with.recursive {
            return unsupported("WITH RECURSIVE");
        }
        if let Some(name) =
            with.cte_tables.iter().map(|it| &it.alias.name.value).duplicates().next()
        {
            return invalid(format!("two `WITH` queries are named `{name}`"));
        }
        let mut definitions = Vec::new();
        for cte in &with.cte_tables {
            let Cte { alias, query, from: None, materialized: None, closing_paren_token: _ } = cte
            else {
                return unsupported(format!("`{cte}`"));
            };
            let Rows { sql, mut outputs } = self.query(query, outer, false)?;
            rename(outputs.iter_mut().map(|it| &mut it.name).collect(), alias)?;
            let name = self.alias(&alias.name.value);
            definitions.push(format!("{name} AS ({sql})"));
            self.named.push((alias.name.value.clone(), Rows { sql: name, outputs }));
        }
        Ok(format!("WITH {} ", definitions.join(", ")))
    }

    fn body(&mut self, body: &SetExpr, outer: &Scope) -> Result<Rows> {
        match body {
            SetExpr::Select(select) => self.select(select, &[], outer),
            SetExpr::Query(query) => {
                let rows = self.query(query, outer, false)?;
                Ok(Rows { sql: format!("({})", rows.sql), ..rows })
            }
            SetExpr::Values(values) => self.values(values, outer),
            SetExpr::SetOperation { op, set_quantifier, .. } => {
                use {SetOperator::*, SetQuantifier::*};
                let word = match (op, set_quantifier) {
                    (Union, All) => " UNION ALL ",
                    (Union, None | Distinct) => " UNION ",
                    (Intersect, None | Distinct) => " INTERSECT ",
                    (Except, None | Distinct) => " EXCEPT ",
                    _ => return unsupported(format!("{op} {set_quantifier}")),
                };
                let (mut arms, mut first) = (Vec::new(), body);
                while let SetExpr::SetOperation { left, op: other, set_quantifier: its, right } =
                    first
                    && (other, its) == (op, set_quantifier)
                {
                    arms.push(&**right);
                    first = left;
                }
                let arms = [first].into_iter().chain(arms.into_iter().rev());
                let arms = arms.map(|it| deeper(|| self.body(it, outer))).try_collect()?;
                self.combine(arms, word)
            }
            _ => unsupported(format!("`{body}`")),
        }
    }

    fn combine(&mut self, arms: Vec<Rows>, word: &str) -> Result<Rows> {
        let mut outputs = arms[0].outputs.clone();
        if arms.iter().any(|it| it.outputs.len() != outputs.len()) {
            return invalid(format!("the queries around{word}differ in their number of columns"));
        }
        for (at, output) in outputs.iter_mut().enumerate() {
            let column = || arms.iter().map(|it| &it.outputs[at]);
            let what = format!("column {} of the{word}", at + 1);
            output.ty = common_type(column().map(|it| &it.ty), what.trim_end())?;
            let is_kept = |it: &Output| it.ty == output.ty && it.layout == output.layout;
            if !column().all(is_kept) || output.layout == Layout::Unknown {
                output.layout = Layout::Usual;
            }
            if word != " UNION ALL " && !output.ty.is_comparable() {
                return unsupported(format!("{} of {}", word.trim(), output.ty));
            }
        }
        let mut texts = Vec::new();
        for arm in arms {
            let mut pairs = arm.outputs.iter().zip(&outputs);
            if pairs.clone().all(|(own, all)| own.ty == all.ty && own.layout == all.layout) {
                texts.push(format!("({})", arm.sql));
                continue;
            }
            let (alias, mut items) = (self.alias("arm"), Vec::new());
            for (own, all) in &mut pairs {
                let value = coerce(own.read(&alias), &all.ty);
                let text = match all.layout {
                    Layout::Usual => self.emit.usual(&value)?,
                    _ => self.emit.sql(&value)?,
                };
                items.push(format!("{text} AS {}", quoted(&all.label)));
            }
            texts.push(format!("(SELECT {} FROM ({}) AS {alias})", items.join(", "), arm.sql));
        }
        Ok(Rows { sql: texts.join(word), outputs })
    }

    fn values(&mut self, values: &ast::Values, outer: &Scope) -> Result<Rows> {
        let width = values.rows.first().map_or(0, |it| it.content.len());
        if width == 0 || values.rows.iter().any(|it| it.content.len() != width) {
            return invalid("the rows of VALUES differ in their number of columns");
        }
        let (alias, mut rows) = (self.alias("rows"), vec![Vec::new(); values.rows.len()]);
        let (mut outputs, mut items) = (Vec::new(), Vec::new());
        for at in 0..width {
            let column = values.rows.iter().map(|it| self.expr(&it.content[at], outer));
            let (column, ty) =
                unify(column.try_collect()?, &format!("column {} of VALUES", at + 1))?;
            if width == 1 && matches!(ty, Type::Row(_)) {
                return unsupported("VALUES of one row in brackets");
            }
            for (row, value) in rows.iter_mut().zip(&column) {
                row.push(self.emit.usual(value)?);
            }
            let label = format!("_col{at}");
            items.push(format!("{alias}.column{} AS {label}", at + 1));
            outputs.push(Output { name: None, label, ty, layout: Layout::Usual });
        }
        let rows = rows.iter().map(|it| format!("({})", it.join(", "))).join(", ");
        Ok(Rows {
            sql: format!("SELECT {} FROM (VALUES {rows}) AS {alias}", items.join(", ")),
            outputs,
        })
    }

    /// A plain `SELECT` of all `rows`, in this `order`.
    fn sorted(&mut self, rows: Rows, order: &[OrderByExpr], outer: &Scope) -> Result<Rows> {
        let alias = self.alias("rows");
        let item = |it: &Output| Item {
            column: Column { table: Vec::new(), name: it.name.clone(), value: it.read(&alias) },
            label: it.label.clone(),
        };
        let items = rows.outputs.iter().map(item).collect_vec();
        let order = self.order_of_outputs(order, &items, outer, false)?;
        let (list, outputs) = self.select_list(items)?;
        Ok(Rows { sql: format!("SELECT {list} FROM ({}) AS {alias}{order}", rows.sql), outputs })
    }

    pub fn select_list(&mut self, items: Vec<Item>) -> Result<(String, Vec<Output>)> {
        let (mut texts, mut outputs, mut taken) = (Vec::new(), Vec::new(), HashSet::new());
        for (at, Item { column, mut label }) in items.into_iter().enumerate() {
            while !taken.insert(label.clone()) {
                label = format!("{label} ({})", at + 1);
            }
            let Column { name, value, .. } = column;
            texts.push(format!("{} AS {}", self.emit.sql(&value)?, quoted(&label)));
            let layout = value.layout();
            let Expr { ty, .. } = value;
            outputs.push(Output { name, label, ty, layout });
        }
        Ok((texts.join(", "), outputs))
    }
}

/// Gives columns the names that `alias` lists, if it lists any.
pub fn rename(names: Vec<&mut Option<String>>, alias: &ast::TableAlias) -> Result<()> {
    let ast::TableAlias { explicit: _, name, columns, at } = alias;
    if at.is_some() || columns.iter().any(|it| it.data_type.is_some()) {
        return unsupported(format!("`{alias}`"));
    }
    if !columns.is_empty() && columns.len() != names.len() {
        let (given, all) = (columns.len(), names.len());
        return invalid(format!("`{name}` names {given} columns, but has {all}"));
    }
    for (name, column) in names.into_iter().zip(columns) {
        *name = Some(column.name.value.clone());
    }
    Ok(())
}

fn limits(limit: &Option<LimitClause>, fetch: &Option<ast::Fetch>) -> Result<String> {
    let number = |word: &str, it: &ast::Expr| match it.to_string().parse::<u64>() {
        Ok(number) => Ok(format!(" {word} {number}")),
        Err(_) => invalid(format!("{word} takes a number, and not `{it}`")),
    };
    let (limit, offset) = match limit {
        None => (None, None),
        Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
            (limit.as_ref(), offset.as_ref())
        }
        Some(other) => return unsupported(format!("`{other}`")),
    };
    let limit = match (limit, fetch) {
        (limit, None) => limit.map(|it| number("LIMIT", it)),
        (None, Some(ast::Fetch { with_ties: false, percent: false, quantity })) => {
            Some(quantity.as_ref().map_or(Ok(" LIMIT 1".into()), |it| number("LIMIT", it)))
        }
        (_, Some(fetch)) => return unsupported(format!("`{fetch}`")),
    };
    limit.into_iter().chain(offset.map(|it| number("OFFSET", &it.value))).collect()
}
