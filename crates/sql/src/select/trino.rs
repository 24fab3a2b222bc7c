//! Parses a query of the Trino dialect, and plans what that is lowered to.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::common::TableReference;
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::parser::DFParserBuilder;
use datafusion::sql::resolve::resolve_table_references;
use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::tokenizer::TokenWithSpan;
use itertools::Itertools;
use rebundle_abi::{Exact, OutputKinds};
use rebundle_model::plan::Dialect;
use rebundle_model::{Problem, TableName};
use rebundle_trino::{Lowered, Trino};

use super::{Select, Table, find, only_query, statement_of, table_name};
use crate::errors::problem;
use crate::patch::Patches;
use crate::{params, size};

/// Lowering puts brackets around everything. `size` sets the limit that counts.
const MAX_LOWERED_NESTING: usize = 2000;

impl Select {
    pub(super) fn in_trino(
        tokens: Vec<TokenWithSpan>,
        params: &BTreeMap<String, String>,
        namespace: String,
        patches: Patches,
    ) -> Result<Self, Problem> {
        let parser = DFParserBuilder::new(rebundle_trino::prepare(tokens)).with_dialect(&Trino);
        let mut query = only_query(parser)?;
        size::check(&mut query)?;
        params::bind(&mut query, params)?;
        let (written, _) =
            resolve_table_references(&statement_of(&query), true).map_err(problem)?;
        let tables = written.into_iter().map(|table| {
            let name = match table.schema() {
                Some(namespace) => TableReference::partial(namespace, table.table()),
                None => table.clone(),
            };
            Ok((table, table_name(&name, &namespace)?))
        });
        let tables: Vec<_> = tables.collect::<Result<_, Problem>>()?;
        let in_catalogs = tables.iter().filter(|it| it.0.catalog().is_some());
        if let Some(name) = in_catalogs.map(|it| &it.1).duplicates().next() {
            let problem = Problem::invalid(format!("`{name}` is named in two catalogs"));
            return Err(problem.hint("catalogs are ignored, so give the two tables other names"));
        }
        Ok(Self { query, tables, namespace, patches, dialect: Dialect::Trino })
    }

    pub(super) fn plan_lowered(
        &self,
        session: &SessionState,
        tables: &BTreeMap<TableName, Table>,
    ) -> Result<(LogicalPlan, OutputKinds), Problem> {
        let ast::Statement::Query(query) = &self.query else {
            unreachable!("only queries are parsed")
        };
        let table = |path: &[String]| {
            let name = match path {
                [.., namespace, name] => TableName::new(namespace, name)?,
                _ => TableName::new(&self.namespace, &path.concat())?,
            };
            let Table { rows, columns } = find(tables, &name)?;
            Ok(rebundle_trino::Table { name, schema: rows.schema(), columns })
        };
        let Lowered { sql, functions, types } = rebundle_trino::lower(query, &table)?;
        let mut session = session.clone();
        session.config_mut().set_extension(Arc::new(Exact(rebundle_trino::words_of)));
        for function in functions {
            session.register_udf(Arc::new(function)).map_err(problem)?;
        }
        let lowered = size::parsing(rebundle_abi::tokenize(&sql).map_err(problem)?, |tokens| {
            let parser = DFParserBuilder::new(tokens).with_recursion_limit(MAX_LOWERED_NESTING);
            let (namespace, patches) = (self.namespace.clone(), self.patches.clone());
            Self::of_query(only_query(parser)?, &BTreeMap::new(), namespace, patches)
        })?;
        let (plan, kinds) = lowered.plan_as_written(&session, tables)?;
        Ok((plan, kinds.with_types(types)))
    }
}
