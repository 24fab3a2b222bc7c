//! One `SELECT`, and its order.

use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, Distinct, GroupByExpr, OrderByExpr, OrderBySort, SelectFlavor, SelectItem,
    SelectItemQualifiedWildcardKind,
};
use itertools::Itertools;

use super::scope::{Column, Scope};
use super::{Analyzer, Rows, has_function, names};
use crate::expr::Expr;
use crate::{Result, invalid, unsupported};

pub struct Item {
    pub column: Column,
    /// Its name, or else its text.
    pub label: String,
}

impl Analyzer<'_> {
    pub fn select(
        &mut self,
        select: &ast::Select,
        order: &[OrderByExpr],
        outer: &Scope,
    ) -> Result<Rows> {
        let ast::Select {
            select_token: _,
            optimizer_hints: _,
            distinct: distinct @ (None | Some(Distinct::All | Distinct::Distinct)),
            select_modifiers: None,
            top: None,
            top_before_distinct: _,
            projection,
            exclude: None,
            into: None,
            from,
            lateral_views,
            prewhere: None,
            selection,
            connect_by,
            group_by: GroupByExpr::Expressions(group_by, modifiers),
            cluster_by,
            distribute_by,
            sort_by,
            having,
            named_window,
            qualify: None,
            window_before_qualify: _,
            value_table_mode: None,
            flavor: SelectFlavor::Standard,
        } = select
        else {
            return unsupported(format!("a clause of `{select}`"));
        };
        let others = lateral_views.len() + connect_by.len() + modifiers.len();
        if others + cluster_by.len() + distribute_by.len() + sort_by.len() > 0 {
            return unsupported(format!("a clause of `{select}`"));
        }
        let (mut clauses, columns) = self.from(from, outer)?;
        let scope = Scope { windows: named_window, ..outer.around(&columns) };
        if let Some(condition) = selection {
            clauses += &format!(" WHERE {}", self.condition(condition, &scope)?);
        }
        let mut keys = Vec::new();
        clauses += &self.group_by(group_by, projection, &scope, &mut keys)?;
        let scope = Scope { keys: &keys, ..scope };
        if let Some(condition) = having {
            clauses += &format!(" HAVING {}", self.condition(condition, &scope)?);
        }
        let items = self.items(projection, &scope)?;
        let is_distinct = *distinct == Some(Distinct::Distinct);
        if is_distinct {
            items.iter().try_for_each(|it| check_key(&it.column.value, "DISTINCT"))?;
        }
        clauses += &self.order_of_outputs(order, &items, &scope, is_distinct)?;
        let (list, outputs) = self.select_list(items)?;
        let distinct = if is_distinct { "DISTINCT " } else { "" };
        Ok(Rows { sql: format!("SELECT {distinct}{list}{clauses}"), outputs })
    }

    fn items(&mut self, projection: &[SelectItem], scope: &Scope) -> Result<Vec<Item>> {
        let mut items = Vec::new();
        let mut push = |name: Option<String>, text: &dyn ToString, value| {
            let label = name.clone().unwrap_or_else(|| format!("{:.60}", text.to_string()));
            items.push(Item { column: Column { table: Vec::new(), name, value }, label });
        };
        for item in projection {
            let table = match item {
                SelectItem::UnnamedExpr(expr) => {
                    push(own_name(expr), expr, self.expr(expr, scope)?);
                    continue;
                }
                SelectItem::ExprWithAlias { expr, alias } => {
                    push(Some(alias.value.clone()), expr, self.expr(expr, scope)?);
                    continue;
                }
                SelectItem::Wildcard(options) if options.to_string().is_empty() => Vec::new(),
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(table),
                    options,
                ) if options.to_string().is_empty() => names(table),
                _ => return unsupported(format!("`{item}`")),
            };
            let table = table.iter().map(String::as_str).collect_vec();
            let columns = scope.columns.iter().filter(|it| it.is_of(&table)).collect_vec();
            if columns.is_empty() {
                return invalid(format!("`{item}` names no table's columns"));
            }
            for (at, column) in columns.into_iter().enumerate() {
                let value = self.as_key(column.value.clone(), scope)?;
                push(column.name.clone(), &format!("_col{at}"), value);
            }
        }
        Ok(items)
    }

    fn group_by(
        &mut self,
        group_by: &[ast::Expr],
        projection: &[SelectItem],
        scope: &Scope,
        keys: &mut Vec<Expr>,
    ) -> Result<String> {
        let has_position = group_by.iter().any(|it| position(it).is_some());
        let items = if has_position { self.items(projection, scope)? } else { Vec::new() };
        let mut key = |key: &ast::Expr| {
            let key = match position(key) {
                Some(at) => at_position(&items, at, "GROUP BY")?.clone(),
                None => self.expr(key, scope)?,
            };
            check_key(&key, "GROUP BY")?;
            let text = self.emit.key(&key);
            keys.push(key);
            text
        };
        let mut texts: Vec<String> = Vec::new();
        for element in group_by {
            let (word, sets) = match element {
                ast::Expr::Rollup(sets) => ("ROLLUP", sets),
                ast::Expr::Cube(sets) => ("CUBE", sets),
                ast::Expr::GroupingSets(sets) => ("GROUPING SETS", sets),
                ast::Expr::Tuple(set) if !set.is_empty() => {
                    texts.extend(set.iter().map(&mut key).collect::<Result<Vec<_>>>()?);
                    continue;
                }
                _ => {
                    texts.push(key(element)?);
                    continue;
                }
            };
            let mut set = |set: &Vec<ast::Expr>| {
                Ok(format!(
                    "({})",
                    set.iter().map(&mut key).collect::<Result<Vec<_>>>()?.join(", ")
                ))
            };
            let sets = sets.iter().map(&mut set).collect::<Result<Vec<_>>>()?;
            texts.push(format!("{word} ({})", sets.join(", ")));
        }
        let texts = texts.iter().enumerate().filter(|(at, text)| {
            // A second `ROLLUP` of the same keys makes more rows.
            text.starts_with(['R', 'G']) || text.starts_with("CUBE") || !texts[..*at].contains(text)
        });
        Ok(clause(" GROUP BY ", texts.map(|it| it.1.clone()).collect()))
    }

    /// The clause that sorts `items`. Its names mean those first, and then the columns of `inputs`.
    pub fn order_of_outputs(
        &mut self,
        order: &[OrderByExpr],
        items: &[Item],
        inputs: &Scope,
        is_distinct: bool,
    ) -> Result<String> {
        let columns = items.iter().map(|it| it.column.clone()).collect_vec();
        let scope = Scope { are_outputs: true, ..inputs.with(&columns) };
        let mut texts = Vec::new();
        for key in order {
            let value = match position(&key.expr) {
                Some(at) => at_position(items, at, "ORDER BY")?.clone(),
                None => self.expr(&key.expr, &scope)?,
            };
            let text = match columns.iter().position(|it| it.value == value) {
                Some(at) => (at + 1).to_string(),
                None if is_distinct => {
                    return invalid(format!(
                        "`{}` must be an output, for DISTINCT to be sorted by it",
                        key.expr
                    ));
                }
                None => self.emit.key(&value)?,
            };
            texts.push(format!("{text}{}", direction(key, &value)?));
        }
        Ok(clause(" ORDER BY ", texts))
    }
}

pub fn clause(words: &str, items: Vec<String>) -> String {
    if items.is_empty() { String::new() } else { format!("{words}{}", items.join(", ")) }
}

/// Nulls are last in either direction.
pub fn direction(key: &OrderByExpr, value: &Expr) -> Result<String> {
    if !value.ty.is_orderable() {
        return unsupported(format!("the order of `{}`, which is {}", key.expr, value.ty));
    }
    let direction = match (&key.options.sort, &key.with_fill) {
        (None | Some(OrderBySort::Asc), None) => "ASC",
        (Some(OrderBySort::Desc), None) => "DESC",
        _ => return unsupported(format!("`{key}`")),
    };
    let nulls = if key.options.nulls_first == Some(true) { "FIRST" } else { "LAST" };
    Ok(format!(" {direction} NULLS {nulls}"))
}

pub fn check_key(key: &Expr, clause: &str) -> Result<()> {
    if key.ty.is_comparable() { Ok(()) } else { unsupported(format!("{clause} of {}", key.ty)) }
}

fn position(key: &ast::Expr) -> Option<usize> {
    match key {
        ast::Expr::Nested(inner) => position(inner),
        ast::Expr::Value(it) if let ast::Value::Number(digits, _) = &it.value => {
            digits.parse().ok()
        }
        _ => None,
    }
}

fn at_position<'a>(items: &'a [Item], at: usize, clause: &str) -> Result<&'a Expr> {
    match items.get(at.wrapping_sub(1)) {
        Some(item) => Ok(&item.column.value),
        None => invalid(format!("`{clause} {at}` names no output")),
    }
}

fn own_name(expr: &ast::Expr) -> Option<String> {
    match expr {
        ast::Expr::Identifier(name) => Some(name.value.clone()),
        ast::Expr::CompoundIdentifier(path) => Some(path.last()?.value.clone()),
        ast::Expr::Nested(inner) => own_name(inner),
        // The parser takes `user` for a function.
        ast::Expr::Function(call) if call.args == ast::FunctionArguments::None => {
            names(&call.name).pop().filter(|it| !has_function(it))
        }
        ast::Expr::CompoundFieldAccess { access_chain, .. } => match access_chain.last()? {
            AccessExpr::Dot(field) => own_name(field),
            AccessExpr::Subscript(_) => None,
        },
        _ => None,
    }
}
