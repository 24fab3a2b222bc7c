//! Writes `e.*` of a struct as one output for each of its fields.
//!
//! Only a plan knows those, so `SELECT e` is planned first, from the same tables.

use arrow::datatypes::DataType;
use datafusion::common::plan_err;
use datafusion::error::Result;
use datafusion::sql::sqlparser::ast::{
    Expr, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, Statement, TableWithJoins,
    WildcardAdditionalOptions,
};
use itertools::Itertools;

use super::Binder;
use super::expressions::with_fields;
use super::scope::{Relation, owner, owners, qualifier};
use super::select::{Output, excluded, with_options};
use crate::syntax::{normal, parts, plain_query, quoted};

impl Binder<'_> {
    /// Takes a `SELECT` whose tables are bound. A table comes before a column of its name.
    pub(super) fn open_structs(&mut self, select: &mut Select) -> Result<()> {
        for item in std::mem::take(&mut select.projection) {
            match &item {
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(name),
                    options,
                ) if self.is_column(&parts(name)) => {
                    let path = name.0.iter().filter_map(|it| it.as_ident()).cloned().collect_vec();
                    let whole = match &path[..] {
                        [column] => Expr::Identifier(column.clone()),
                        _ => Expr::CompoundIdentifier(path),
                    };
                    let fields = self.fields(&whole, &select.from)?;
                    select.projection.extend(items(&whole, fields, options)?);
                }
                _ => select.projection.push(item),
            }
        }
        Ok(())
    }

    fn is_column(&self, path: &[String]) -> bool {
        let scope = self.nearest();
        qualifier(scope, path).is_some()
            || !scope.iter().any(|it| it.is_called(path)) && !owners(scope, &path[0]).is_empty()
    }

    fn fields(&mut self, whole: &Expr, from: &[TableWithJoins]) -> Result<Vec<String>> {
        let (mut bound, mut query) = (whole.clone(), plain_query());
        self.bind(&mut bound)?;
        if let SetExpr::Select(select) = &mut *query.body {
            (select.projection, select.from) =
                (vec![SelectItem::UnnamedExpr(bound)], from.to_vec());
        }
        for with in self.withs.iter().rev() {
            let mut outer = plain_query();
            (outer.with, *outer.body) = (Some(with.clone()), SetExpr::Query(query));
            query = outer;
        }
        match (self.plan)(Statement::Query(query))?.schema().field(0).data_type() {
            DataType::Struct(fields) => Ok(fields.iter().map(|it| it.name().clone()).collect()),
            _ => plan_err!(
                "`{whole}.*` needs a table or a struct, and `{whole}` is neither\nleave out the `.*`"
            ),
        }
    }
}

fn items(
    whole: &Expr,
    fields: Vec<String>,
    options: &WildcardAdditionalOptions,
) -> Result<Vec<SelectItem>> {
    let fields = Relation::new(0, Vec::new(), fields.into_iter().map(Some).collect());
    let replaced = options.opt_replace.iter().flat_map(|it| &it.items);
    let named = excluded(options);
    for name in named.into_iter().chain(replaced.map(|it| normal(&it.column_name))) {
        owner(std::slice::from_ref(&fields), &name)?;
    }
    let outputs = with_options(fields.columns.into_iter().map(Output::named).collect(), options);
    let item = |output: Output| {
        let alias = quoted(output.name?);
        let field = || with_fields(whole.clone(), std::slice::from_ref(&alias));
        Some(SelectItem::ExprWithAlias { expr: output.expr.map_or_else(field, |it| *it), alias })
    };
    Ok(outputs.into_iter().filter_map(item).collect())
}
