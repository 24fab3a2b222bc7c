//! Parses and plans exactly one `SELECT`, in a session that has no way to name a file.

mod clock;
mod trino;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chrono::DateTime;
use datafusion::catalog::{CatalogProvider, MemoryCatalogProvider, MemorySchemaProvider};
use datafusion::catalog::{CatalogProviderList, MemoryCatalogProviderList, TableProvider};
use datafusion::common::TableReference;
use datafusion::error::DataFusionError;
use datafusion::execution::SessionState;
use datafusion::execution::object_store::{DefaultObjectStoreRegistry, ObjectStoreUrl};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::prelude::{SQLOptions, SessionConfig};
use datafusion::sql::parser::{DFParserBuilder, Statement};
use datafusion::sql::resolve::resolve_table_references;
use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use futures::FutureExt;
use itertools::Itertools;
use rebundle_abi::OutputKinds;
use rebundle_model::plan::{Dialect, Function};
use rebundle_model::schema::Columns;
use rebundle_model::{Problem, TableName, UnixMillis};

pub(crate) use self::clock::CLOCKS;
use crate::errors::{FILES_HINT, only_select, problem};
use crate::patch::{Patch, Patches};
use crate::syntax::Types;
use crate::visit::visit_expressions_mut;
use crate::{allowed, bind, borrowed, exact, params, size};

const CATALOG: &str = "rebundle";

/// A table that a query may read.
pub struct Table {
    pub rows: Arc<dyn TableProvider>,
    pub columns: Columns,
}

/// One parsed query.
pub struct Select {
    query: ast::Statement,
    /// Each table as it is written, and its one true spelling.
    tables: Vec<(TableReference, TableName)>,
    /// Where a name without one is looked up.
    namespace: String,
    patches: Patches,
    /// In any but the default, the query is as it was written.
    dialect: Dialect,
}

impl Select {
    pub fn parse(text: &str) -> Result<Self, Problem> {
        Self::with(text, &BTreeMap::new(), None, Dialect::Default)
    }

    /// With its parameters, and in its namespace.
    pub fn of(function: &Function) -> Result<Self, Problem> {
        Self::with(
            &function.text,
            &function.params,
            function.namespace.as_deref(),
            function.dialect,
        )
    }

    /// The query that gives one expression for each row of a `table`. Positions in errors are those of the `text`.
    pub fn of_expression(text: &str, table: &str) -> Result<Self, Problem> {
        let tokenize = |text: &str| tokenize(text, Dialect::Default);
        let unplaced = |text: &str| {
            tokenize(text)
                .map(|all| all.into_iter().map(|it| TokenWithSpan::wrap(it.token)).collect_vec())
        };
        size::parsing(tokenize(&as_shown(text))?, |tokens| {
            let mut parser = DFParserBuilder::new(tokens.clone()).build().map_err(problem)?.parser;
            let whole = parser.parse_expr().and_then(|_| parser.expect_token(&Token::EOF));
            whole.map_err(|error| problem(error.into()))?;
            let query = [
                unplaced("SELECT (")?,
                tokens,
                unplaced(&format!(") AS result FROM \"{table}\""))?,
            ];
            let namespace = TableName::DEFAULT_NAMESPACE.to_owned();
            Self::of_tokens(query.concat(), &BTreeMap::new(), namespace, Patches::default())
        })
    }

    fn with(
        text: &str,
        params: &BTreeMap<String, String>,
        namespace: Option<&str>,
        dialect: Dialect,
    ) -> Result<Self, Problem> {
        let namespace =
            TableName::checked_namespace(namespace.unwrap_or(TableName::DEFAULT_NAMESPACE))?;
        let text = &as_shown(text);
        let patches = Patches::of(text)?;
        size::parsing(tokenize(text, dialect)?, |tokens| match dialect {
            Dialect::Default => Self::of_tokens(tokens, params, namespace.to_string(), patches),
            Dialect::Trino => Self::in_trino(tokens, params, namespace.to_string(), patches),
        })
    }

    fn of_tokens(
        tokens: Vec<TokenWithSpan>,
        params: &BTreeMap<String, String>,
        namespace: String,
        patches: Patches,
    ) -> Result<Self, Problem> {
        Self::of_query(only_query(DFParserBuilder::new(tokens))?, params, namespace, patches)
    }

    fn of_query(
        mut query: ast::Statement,
        params: &BTreeMap<String, String>,
        namespace: String,
        patches: Patches,
    ) -> Result<Self, Problem> {
        size::check(&mut query)?;
        params::bind(&mut query, params)?;
        borrowed::write_out(&mut query)?;
        let functions = allowed::check_syntax(&query)?;
        let _ = visit_expressions_mut(&mut query, rebundle_abi::keep_wide_numbers);
        exact::text(&mut query, &patches)?;
        let (references, _) =
            resolve_table_references(&statement_of(&query), true).map_err(problem)?;
        let tables = references
            .into_iter()
            .filter(|table| table.schema().is_some() || !functions.contains(table.table()))
            .map(|table| Ok((table.clone(), table_name(&table, &namespace)?)))
            .collect::<Result<_, Problem>>()?;
        Ok(Self { query, tables, namespace, patches, dialect: Dialect::Default })
    }

    /// The tables that it reads, in order of name, each once.
    pub fn tables(&self) -> Vec<TableName> {
        let names: BTreeSet<_> = self.tables.iter().map(|(_, name)| name.clone()).collect();
        names.into_iter().collect()
    }

    /// As [`Self::tables`], for a function, which needs at least one.
    pub fn sources(&self) -> Result<Vec<TableName>, Problem> {
        if self.tables.is_empty() {
            return Err(Problem::invalid("the SQL reads no table")
                .hint("a function runs over the bundles of a source: add `FROM <table>`"));
        }
        Ok(self.tables())
    }

    /// A session with the ABI functions, in which `now()` is `now` and no object store exists.
    pub fn session(
        &self,
        mut config: SessionConfig,
        runtime: &RuntimeEnv,
        abis: &BTreeMap<String, String>,
        now: UnixMillis,
    ) -> Result<SessionState, Problem> {
        config = config.with_default_catalog_and_schema(CATALOG, &self.namespace);
        config.set_extension(Arc::new(self.patches.clone()));
        config.options_mut().sql_parser.collect_spans = true;
        // With no zone, `to_timestamp` and `TIMESTAMPTZ` give no instant, which `AT TIME ZONE` then moves
        // the wrong way.
        config = config.set_str("datafusion.execution.time_zone", "+00:00");
        let runtime = RuntimeEnvBuilder::from_runtime_env(runtime)
            .with_object_store_registry(Arc::new(DefaultObjectStoreRegistry::new()))
            .build_arc()
            .map_err(problem)?;
        let local_files = ObjectStoreUrl::local_filesystem();
        runtime.deregister_object_store(local_files.as_ref()).map_err(problem)?;
        let context = allowed::context(config, runtime);
        context.register_udf(borrowed::date_diff());
        rebundle_abi::register(&context, abis)?;
        let mut state = exact::rules(&context, &self.patches).map_err(problem)?;
        let options = Arc::clone(state.config_options());
        let props = state.execution_props_mut();
        props.mark_start_execution(options);
        props.query_execution_start_time =
            DateTime::from_timestamp_millis(now.0.try_into().unwrap_or(i64::MAX));
        Ok(state)
    }

    /// Plans it over `tables` and nothing else. The plan is not optimised yet.
    pub async fn plan(
        &self,
        session: &SessionState,
        tables: &BTreeMap<TableName, Table>,
    ) -> Result<(LogicalPlan, OutputKinds), Problem> {
        match self.dialect {
            Dialect::Default => self.plan_as_written(session, tables),
            Dialect::Trino => self.plan_lowered(session, tables),
        }
    }

    fn plan_as_written(
        &self,
        session: &SessionState,
        tables: &BTreeMap<TableName, Table>,
    ) -> Result<(LogicalPlan, OutputKinds), Problem> {
        let mut columns = rebundle_abi::TableColumns::new();
        let mut schemas = bind::Schemas::new();
        let catalog = Arc::new(MemoryCatalogProvider::new());
        for (written, name) in &self.tables {
            let table = find(tables, name)?;
            register(&catalog, written, &self.namespace, &table.rows).map_err(problem)?;
            columns.insert(written, (name, &table.columns));
            schemas.insert(written.clone(), table.rows.schema());
        }
        let catalogs = Arc::new(MemoryCatalogProviderList::new());
        catalogs.register_catalog(CATALOG.into(), catalog);
        let mut session = session.clone();
        session.register_catalog_list(catalogs);

        allowed::check_calls(&self.query, &session)?;
        let (plan, kinds) = self.bind_and_plan(&session, &schemas, &columns).map_err(problem)?;
        // No allowed syntax writes, but this does not depend on that list.
        SQLOptions::new()
            .with_allow_ddl(false)
            .with_allow_dml(false)
            .with_allow_statements(false)
            .verify_plan(&plan)
            .map_err(|_| only_select("the SQL writes a table"))?;
        Ok((exact::plan(plan, &self.patches)?, kinds))
    }

    fn bind_and_plan(
        &self,
        session: &SessionState,
        schemas: &bind::Schemas,
        columns: &rebundle_abi::TableColumns,
    ) -> Result<(LogicalPlan, OutputKinds), DataFusionError> {
        let is_bound = self.patches.has(Patch::Binder);
        let simplify = match is_bound {
            true => |plan| borrowed::unnest_in_place(bind::simplify_sorts(plan)?),
            false => borrowed::unnest_in_place,
        };
        let plan = |mut query: ast::Statement| {
            if self.patches.has(Patch::CastNames) {
                exact::name_casts(&mut query, Types(session));
            }
            let query = Statement::Statement(Box::new(query));
            let planning = rebundle_abi::plan(session, query, columns.clone(), simplify);
            planning.now_or_never().expect("the catalog is in memory")
        };
        plan(match is_bound {
            true => bind::bind(&self.query, schemas, Types(session), &|it| Ok(plan(it)?.0))?,
            false => self.query.clone(),
        })
    }
}

pub(crate) fn tokenize(text: &str, dialect: Dialect) -> Result<Vec<TokenWithSpan>, Problem> {
    let tokens = match dialect {
        Dialect::Default => rebundle_abi::tokenize(text),
        Dialect::Trino => rebundle_abi::tokenize_in(&rebundle_trino::Trino, text),
    };
    tokens.map_err(problem)
}

fn only_query(parser: DFParserBuilder) -> Result<ast::Statement, Problem> {
    let mut parser = parser.build().map_err(problem)?;
    let mut statements = parser.parse_statements().map_err(problem)?;
    let Some(statement) = statements.pop_front() else {
        return Err(only_select("the SQL is empty"));
    };
    if !statements.is_empty() {
        return Err(only_select(format!("the SQL has {} statements", statements.len() + 1)));
    }
    Ok(match statement {
        Statement::Statement(inner) if matches!(*inner, ast::Statement::Query(_)) => *inner,
        other => {
            let text = other.to_string();
            let verb = text.split_whitespace().next().unwrap_or_default();
            let problem = only_select(format!("`{verb}` is not allowed"));
            return Err(match verb {
                "SHOW" | "DESCRIBE" | "DESC" => problem.hint(LOOKING_HINT),
                _ => problem,
            });
        }
    })
}

const LOOKING_HINT: &str = "`rebundle tables` lists tables, and `rebundle table NAME` shows one";

/// Editors show a lone CR as the end of a line, but a comment would run on past it.
pub(crate) fn as_shown(text: &str) -> String {
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    text.split("\r\n").map(|line| line.replace('\r', "\n")).join("\r\n")
}

fn statement_of(query: &ast::Statement) -> Statement {
    Statement::Statement(Box::new(query.clone()))
}

fn table_name(table: &TableReference, namespace: &str) -> Result<TableName, Problem> {
    let namespace = table.schema().unwrap_or(namespace);
    let name = TableName::new(namespace, table.table()).ok().filter(|_| table.catalog().is_none());
    name.ok_or_else(|| Problem::invalid(format!("`{table}` is not a table name")).hint(FILES_HINT))
}

fn find<'a>(
    tables: &'a BTreeMap<TableName, Table>,
    name: &TableName,
) -> Result<&'a Table, Problem> {
    tables.get(name).ok_or_else(|| {
        Problem::not_found(format!("there is no table `{name}`"))
            .hint("`rebundle tables` lists them")
            .suggest(&name.to_string(), tables.keys().map(TableName::to_string))
    })
}

fn register(
    catalog: &MemoryCatalogProvider,
    written: &TableReference,
    namespace: &str,
    table: &Arc<dyn TableProvider>,
) -> Result<(), DataFusionError> {
    let namespace = written.schema().unwrap_or(namespace);
    let schema = catalog.schema(namespace).unwrap_or_else(|| Arc::new(MemorySchemaProvider::new()));
    if !schema.table_exist(written.table()) {
        schema.register_table(written.table().into(), Arc::clone(table))?;
    }
    catalog.register_schema(namespace, schema).map(drop)
}
