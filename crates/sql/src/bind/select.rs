//! Binds the clauses of one `SELECT`, and finds its outputs.

use std::collections::BTreeMap;

use datafusion::error::Result;
use datafusion::sql::sqlparser::ast::{
    Distinct, ExcludeSelectItem, Expr, GroupByExpr, OrderByExpr, ReplaceSelectItem, Select,
    SelectItem, SelectItemQualifiedWildcardKind, VisitMut, WildcardAdditionalOptions,
};
use itertools::Itertools;

use super::Binder;
use super::expressions::{Next, Part, top_down};
use super::scope::{Names, Relation, owner, owners};
use super::sorts::{Hidden, is_only_aggregated, pin_groups};
use crate::syntax::{
    excluding, is_grouped, normal, outline, parts, path, quoted, spans_rows, unbracketed,
};

#[derive(Clone)]
pub struct Output {
    pub name: Option<String>,
    /// The ID of the table whose column of that name it is.
    pub table: Option<usize>,
    /// That column is a key which its bare name does not mean.
    pub is_merged: bool,
    /// None under a `*`.
    pub expr: Option<Box<Expr>>,
}

impl Output {
    pub fn named(name: Option<String>) -> Self {
        Self { name, table: None, is_merged: false, expr: None }
    }

    fn of(table: &Relation, name: &Option<String>) -> Self {
        let is_merged = name.as_ref().is_some_and(|it| table.merged.contains_key(it));
        Self { name: name.clone(), table: Some(table.id), is_merged, expr: None }
    }
}

pub fn names(outputs: &[Output]) -> Names {
    outputs.iter().map(|it| it.name.clone()).collect()
}

/// The only one of that name.
pub fn called<'a>(outputs: &'a [Output], name: &str) -> Option<&'a Output> {
    outputs.iter().filter(|it| it.name.as_deref() == Some(name)).exactly_one().ok()
}

/// Those of `*`.
pub fn all_columns(scope: &[Relation]) -> Vec<Output> {
    let shown = scope.iter().flat_map(|table| {
        let is_shown =
            |it: &&Option<String>| it.as_ref().is_none_or(|it| !table.merged.contains_key(it));
        table.columns.iter().filter(is_shown).map(|name| Output::of(table, name))
    });
    shown.collect()
}

impl Binder<'_> {
    /// Also gives what the `sort` needs of the inputs.
    pub(super) fn select(
        &mut self,
        select: &mut Select,
        sort: &mut [OrderByExpr],
    ) -> Result<(Vec<Output>, Vec<Hidden>)> {
        let scope = self.tables(&mut select.from)?;
        self.within(scope, |binder| {
            binder.bind(&mut select.selection)?;
            binder.open_structs(select)?;
            let outputs = binder.outputs(&mut select.projection)?;
            binder.check_row_names(select, sort, &outputs)?;
            binder.group_by(&mut select.group_by, &outputs)?;
            let shadows = binder.shadows(select, &outputs);
            binder.beside_outputs(&mut select.having, &shadows)?;
            binder.beside_outputs(&mut select.qualify, &shadows)?;
            binder.beside_outputs(&mut select.named_window, &shadows)?;
            let Some(Distinct::On(keys)) = &mut select.distinct else {
                let hidden = binder.sort_keys(select, &outputs, sort)?;
                pin_groups(&mut select.group_by, &outputs, &hidden);
                return Ok((outputs, hidden));
            };
            sort.iter_mut().for_each(|key| key.expr = unbracketed(&key.expr).clone());
            for key in keys.iter_mut().chain(sort.iter_mut().map(|key| &mut key.expr)) {
                binder.distinct_key(key, &outputs, &shadows)?;
            }
            Ok((outputs, Vec::new()))
        })
    }

    pub(super) fn outputs(&mut self, items: &mut Vec<SelectItem>) -> Result<Vec<Output>> {
        use SelectItemQualifiedWildcardKind::ObjectName;
        let mut outputs = Vec::new();
        self.bind(items)?;
        for item in std::mem::take(items) {
            match &item {
                SelectItem::UnnamedExpr(expr) => {
                    outputs.push(self.output(expr, self.default_name(expr)))
                }
                SelectItem::ExprWithAlias { expr, alias } => {
                    outputs.push(self.output(expr, Some(normal(alias))))
                }
                SelectItem::QualifiedWildcard(ObjectName(name), options) => {
                    let tables = self.nearest().iter().filter(|it| it.is_called(&parts(name)));
                    let all = tables
                        .flat_map(|table| table.columns.iter().map(|name| Output::of(table, name)));
                    outputs.extend(with_options(all.collect(), options));
                }
                SelectItem::Wildcard(options) => {
                    outputs.extend(with_options(all_columns(self.nearest()), options));
                    if self.nearest().iter().any(|it| !it.merged.is_empty()) {
                        items.extend(self.stars(&self.nearest().clone(), options)?);
                        continue;
                    }
                }
                _ => unreachable!("no other is allowed"),
            }
            items.push(item);
        }
        Ok(outputs)
    }

    fn output(&self, expr: &Expr, name: Option<String>) -> Output {
        let input =
            self.input(unbracketed(expr)).filter(|(_, column)| name.as_ref() == Some(column));
        let output = match input {
            Some((table, _)) => Output::of(table, &name),
            None => Output::named(name),
        };
        Output { expr: Some(Box::new(expr.clone())), ..output }
    }

    /// Only a column has one. It may be of a table further out.
    fn default_name(&self, expr: &Expr) -> Option<String> {
        let names = path(unbracketed(expr)).iter().map(normal).collect_vec();
        let (column, table) = names.split_last()?;
        let is_column = table.is_empty()
            || self.scopes.iter().flatten().any(|it| it.is_called(table) && it.has(column));
        is_column.then(|| column.clone())
    }

    /// A `*` as one for each table, less its merged keys.
    pub(super) fn stars(
        &mut self,
        scope: &[Relation],
        options: &WildcardAdditionalOptions,
    ) -> Result<Vec<SelectItem>> {
        let (excluded, mut stars) = (excluded(options), Vec::new());
        let replaced = || options.opt_replace.iter().flat_map(|it| &it.items);
        for name in excluded.iter().cloned().chain(replaced().map(|it| normal(&it.column_name))) {
            owner(scope, &name)?;
        }
        for table in scope {
            let is_left_out =
                |name: &String| table.merged.contains_key(name) || excluded.contains(name);
            let (left_out, kept): (Vec<_>, Vec<_>) =
                table.columns.iter().flatten().cloned().partition(is_left_out);
            if left_out.len() < table.columns.len() {
                let items = replaced()
                    .filter(|it| kept.contains(&normal(&it.column_name)))
                    .cloned()
                    .collect_vec();
                let opt_replace = (!items.is_empty()).then_some(ReplaceSelectItem { items });
                let name = SelectItemQualifiedWildcardKind::ObjectName(self.name_of(table).into());
                let options = WildcardAdditionalOptions {
                    opt_replace,
                    ..excluding(left_out.iter().map(quoted))
                };
                stars.push(SelectItem::QualifiedWildcard(name, options));
            }
        }
        Ok(stars)
    }

    /// The key of an inner join also groups the outputs that it equals.
    fn group_by(&mut self, group_by: &mut GroupByExpr, outputs: &[Output]) -> Result<()> {
        let GroupByExpr::Expressions(keys, _) = group_by else { return Ok(()) };
        let is_key = |keys: &[Expr], id, name: &String| {
            keys.iter()
                .filter_map(|key| self.input(key))
                .any(|(table, key)| table.id == id && key == *name)
        };
        for expr in outputs.iter().filter_map(|it| it.expr.as_deref()) {
            if let Some((table, name)) = self.input(expr)
                && let Some(&Some(kept)) = table.merged.get(&name)
                && is_key(keys, kept, &name)
                && !is_key(keys, table.id, &name)
            {
                keys.push(expr.clone());
            }
        }
        self.bind(keys)
    }

    fn shadows(&self, select: &Select, outputs: &[Output]) -> Shadows {
        let names = outputs.iter().filter(|it| it.table.is_none()).filter_map(|it| it.name.clone());
        let names = names.filter(|name| !owners(self.nearest(), name).is_empty()).collect_vec();
        let keys = match &select.group_by {
            GroupByExpr::Expressions(keys, _) => keys.iter().flat_map(members).collect(),
            GroupByExpr::All(_) => Vec::new(),
        };
        let known = outputs.iter().filter_map(|it| it.expr.as_deref()).chain(keys);
        let per_group = ((is_grouped(select) || select.having.is_some()) && !names.is_empty())
            .then(|| known.map(|it| outline(it, true)).collect());
        let gone = names.iter().filter(|it| is_only_aggregated(select, it));
        let unrivalled =
            gone.filter_map(|it| Some((it.clone(), called(outputs, it)?.expr.clone()?))).collect();
        Shadows { names, unrivalled, per_group }
    }

    /// For a clause that sees the outputs too. An input comes first, wherever it still has a value.
    fn beside_outputs(&mut self, clause: &mut impl VisitMut, shadows: &Shadows) -> Result<()> {
        let Some(per_group) = &shadows.per_group else {
            return self.bind_to_inputs(clause, &shadows.names);
        };
        top_down(clause, &mut |part| {
            match part {
                Part::Expr(expr)
                    if is_aggregate(expr) || per_group.contains(&outline(expr, true)) =>
                {
                    self.bind_to_inputs(expr, &shadows.names)?;
                }
                Part::Expr(expr) if path(expr).is_empty() => return Ok(Next::Enter),
                Part::Expr(name) => match path(name) {
                    [bare] if let Some(output) = shadows.unrivalled.get(&normal(bare)) => {
                        *name = Expr::Nested(output.clone());
                    }
                    _ => self.bind(name)?,
                },
                Part::Query(query) => self.bind(query)?,
            }
            Ok(Next::Skip)
        })
    }

    /// Of `DISTINCT ON`, or of its `ORDER BY`. Both are computed before the outputs.
    fn distinct_key(
        &mut self,
        key: &mut Expr,
        outputs: &[Output],
        shadows: &Shadows,
    ) -> Result<()> {
        let ([name], scope) = (path(key), self.nearest()) else {
            self.beside_outputs(key, shadows)?;
            return top_down(key, &mut |part| {
                let Part::Expr(expr) = part else { return Ok(Next::Skip) };
                let [name] = path(expr) else { return Ok(Next::Enter) };
                let name = normal(name);
                if let Some(Output { expr: Some(value), .. }) = called(outputs, &name)
                    && !self.scopes.iter().flatten().any(|it| it.has(&name))
                {
                    *expr = Expr::Nested(value.clone());
                }
                Ok(Next::Skip)
            });
        };
        let Some(output) = called(outputs, &normal(name)) else { return self.bind(key) };
        if self.scopes.iter().flatten().filter(|it| it.has(&normal(name))).count() > 1
            && let Some(table) = scope.iter().find(|it| Some(it.id) == output.table)
        {
            *key = self.qualified(&table.clone(), name.clone());
        }
        Ok(())
    }
}

struct Shadows {
    /// Those of both an input and another output.
    names: Vec<String>,
    /// The outputs of those names whose input a `GROUP BY` would leave without a value.
    unrivalled: BTreeMap<String, Box<Expr>>,
    /// After `GROUP BY`, the outlines of what has one value in each group.
    per_group: Option<Vec<String>>,
}

pub fn is_aggregate(expr: &Expr) -> bool {
    matches!(expr, Expr::Function(call) if call.over.is_none()) && spans_rows(expr)
}

fn members(key: &Expr) -> Vec<&Expr> {
    match key {
        Expr::GroupingSets(sets) | Expr::Cube(sets) | Expr::Rollup(sets) => {
            sets.iter().flatten().collect()
        }
        _ => vec![key],
    }
}

pub fn excluded(options: &WildcardAdditionalOptions) -> Vec<String> {
    let names = match &options.opt_exclude {
        Some(ExcludeSelectItem::Single(name)) => std::slice::from_ref(name),
        Some(ExcludeSelectItem::Multiple(names)) => names,
        None => &[],
    };
    let excepted = options
        .opt_except
        .iter()
        .flat_map(|it| it.additional_elements.iter().chain([&it.first_element]));
    names.iter().map(|it| parts(it).join(".")).chain(excepted.map(normal)).collect()
}

pub fn with_options(mut outputs: Vec<Output>, options: &WildcardAdditionalOptions) -> Vec<Output> {
    let excluded = excluded(options);
    outputs.retain(|it| it.name.as_ref().is_none_or(|name| !excluded.contains(name)));
    for output in &mut outputs {
        let mut replaced = options.opt_replace.iter().flat_map(|it| &it.items);
        if let Some(item) = replaced.find(|it| output.name == Some(normal(&it.column_name))) {
            (output.table, output.expr) = (None, Some(Box::new(item.expr.clone())));
        }
    }
    outputs
}
