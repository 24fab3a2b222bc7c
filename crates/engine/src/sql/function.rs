//! A run's SQL, planned once and then called for each piece of input.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::execution::SessionState;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::logical_expr::LogicalPlan;
use datafusion::prelude::SessionConfig;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rebundle_model::plan::{self, Splitting};
use rebundle_model::table::TablePin;
use rebundle_model::{Problem, UnixMillis};
use rebundle_sql::{OutputKinds, Select, Table, any_node, duplicate, problem};

use super::class::classify;
use super::lookups::LookupTable;
use super::operators::Operators;
use super::pipeline::Pipeline;
use super::routed::Routed;
use super::table::{Scans, SourceTable};
use super::{Lock, Pushdown, cross_bundle};
use crate::fault::Unplanned;
use crate::lookup::Lookups;
use crate::{Batches, Call, Function};

const MAX_EXPLAIN_LINE_CHARS: usize = 2000;

pub struct SqlFunction {
    pub output: SchemaRef,
    pub kinds: OutputKinds,
    pub splitting: Splitting,
    /// The run's lock, or why its rows would differ from those of one query over whole tables.
    pub lock: Result<Option<String>, Problem>,
    plan: LogicalPlan,
    /// On its lookups.
    notes: Vec<String>,
    /// Those that it reads of each source.
    pub columns: Vec<SchemaRef>,
    executor: Executor,
}

enum Executor {
    /// The plan is nothing but pipelines, and `UNION ALL`.
    Pipelines(Routed),
    Operators(Arc<Operators>),
}

impl Executor {
    async fn compile(
        plan: &LogicalPlan,
        session: &SessionState,
        splitting: Splitting,
    ) -> datafusion::error::Result<Self> {
        if let Some(pipelines) = Pipeline::branches(plan)? {
            return Routed::compile(pipelines, |_| false, session).map(Self::Pipelines);
        }
        let scans = Scans::of(plan, true, session)?;
        let operators = Operators::compile(plan.clone(), scans, session, splitting).await?;
        Ok(Self::Operators(Arc::new(operators)))
    }

    fn routed(&self) -> &Routed {
        match self {
            Self::Pipelines(routed) => routed,
            Self::Operators(operators) => &operators.scans.routed,
        }
    }
}

impl SqlFunction {
    /// Unless `lock` checks hashes, the rows need not be those of one query.
    pub async fn plan(
        function: &plan::Function,
        sources: &[TablePin],
        mut lookups: Lookups<'_>,
        now: UnixMillis,
        lock: Lock,
        runtime: &RuntimeEnv,
    ) -> Result<Self, Unplanned> {
        let select = Select::parse(&function.text)?;
        select.sources()?;
        let mut schemas = Vec::new();
        let mut tables = BTreeMap::new();
        for (index, pin) in sources.iter().enumerate() {
            let schema = rebundle_columnar::scan_schema(&pin.columns)?;
            schemas.push(Arc::clone(&schema));
            let table = SourceTable::new(index, schema, &pin.block_column);
            tables.insert(
                pin.name.clone(),
                Table { rows: Arc::new(table), columns: pin.columns.clone() },
            );
        }
        let (mut known, exact_decimals) = (schemas.clone(), lock.exact_decimals);
        for pin in lookups.tables {
            let schema = rebundle_columnar::scan_schema(&pin.columns)?;
            known.push(Arc::clone(&schema));
            let rows = Arc::new(LookupTable { pin: pin.clone(), schema });
            tables.insert(pin.name.clone(), Table { rows, columns: pin.columns.clone() });
        }
        let mut session = select.session(config(), runtime, &function.abis, now)?;
        if !lock.exact_decimals {
            rebundle_abi::restore_null_decimals(&mut session);
        }
        let (plan, kinds) = select.plan(&session, &tables).await?;
        let plan = session.optimize(&plan).map_err(problem)?;
        let output = Arc::clone(plan.schema().inner());
        check_names(&output, &function.text, &known)?;

        let splitting = classify(&plan, sources.len());
        let needs = if lock.checks_hashes { cross_bundle::prove(&plan) } else { Ok(Vec::new()) };
        let plan = cross_bundle::with_checks(plan, needs.as_deref().unwrap_or_default())
            .map_err(problem)?;
        let lock = needs.map(|needs| Lock { checks_hashes: !needs.is_empty(), ..lock }.text());
        let (written, run) =
            (plan, format!("{:?}", (function, sources, lookups.tables, now, exact_decimals)));
        // A run that is refused need not wait for its lookups.
        if !lookups.tables.is_empty() {
            lock.clone()?;
        }
        let plan = super::fields::read_first(written.clone(), &session).map_err(problem)?;
        let (plan, notes) = super::lookups::load(&plan, &run, &session, &mut lookups).await?;
        let executor = Executor::compile(&plan, &session, splitting).await.map_err(problem)?;
        Ok(Self {
            output,
            kinds,
            splitting,
            lock,
            columns: columns_read(&plan, &schemas),
            plan: written,
            notes,
            executor,
        })
    }

    pub fn explain(&self) -> String {
        // A constant such as `range(1000000)` is written out in full.
        let plan = crate::check::with_hex(&self.plan.display_indent().to_string());
        let lines = plan.lines().map(|line| crate::check::shorten(line, MAX_EXPLAIN_LINE_CHARS));
        lines.chain(self.notes.iter().cloned()).join("\n")
    }
}

impl Function for SqlFunction {
    fn reads(&self) -> &[SchemaRef] {
        &self.executor.routed().reads
    }

    fn source(&self, input: usize) -> usize {
        self.executor.routed().sources[input]
    }

    fn pushdown(&self, input: usize) -> Option<&Pushdown> {
        self.executor.routed().pushdowns.get(input)
    }

    fn orders_rows(&self) -> bool {
        any_node(&self.plan, |node| matches!(node, LogicalPlan::Sort(_)))
    }

    fn call(self: Arc<Self>, call: Call) -> Batches {
        match &self.executor {
            Executor::Pipelines(routed) => {
                stream::iter(routed.run(call.inputs)).flat_map(|rows| rows.open()).boxed()
            }
            Executor::Operators(operators) => {
                let operators = Arc::clone(operators);
                let start = async move { operators.execute(call).await };
                stream::once(start).try_flatten().err_into().boxed()
            }
        }
    }
}

fn config() -> SessionConfig {
    let mut config = SessionConfig::new().with_target_partitions(1);
    let optimizer = &mut config.options_mut().optimizer;
    // These filters are state inside a plan, and our scans cannot use them.
    optimizer.enable_dynamic_filter_pushdown = false;
    optimizer.enable_join_dynamic_filter_pushdown = false;
    optimizer.enable_topk_dynamic_filter_pushdown = false;
    optimizer.enable_aggregate_dynamic_filter_pushdown = false;
    config
}

/// For each source, the columns that any scan of it needs, in the table's order.
fn columns_read(plan: &LogicalPlan, sources: &[SchemaRef]) -> Vec<SchemaRef> {
    let mut read = vec![BTreeSet::new(); sources.len()];
    any_node(plan, |node| {
        if let LogicalPlan::TableScan(scan) = node
            && let Some(source) = SourceTable::of(scan)
        {
            let all = || (0..source.schema.fields().len()).collect();
            read[source.index].extend(scan.projection.clone().unwrap_or_else(all));
        }
        false
    });
    let project = |(schema, columns): (&SchemaRef, BTreeSet<usize>)| {
        let columns = columns.into_iter().collect_vec();
        Arc::new(schema.project(&columns).expect("a scan names its table's columns"))
    };
    sources.iter().zip(read).map(project).collect()
}

/// DataFusion names a bare expression after its text, which no table should have for a column.
fn check_names(output: &SchemaRef, text: &str, sources: &[SchemaRef]) -> Result<(), Problem> {
    let names = || output.fields().iter().map(|field| field.name());
    let chosen = |name: &str| {
        name.chars().all(|c| c.is_alphanumeric() || c == '_')
            || ['"', '`', '\''].iter().any(|quote| text.contains(&format!("{quote}{name}{quote}")))
            || sources.iter().any(|schema| schema.index_of(name).is_ok())
    };
    if let Some((at, name)) = names().find_position(|name| !chosen(name)) {
        let shown: String = name.chars().take(80).collect();
        return Err(Problem::invalid(format!("output column {} has no name: {shown}", at + 1))
            .hint("add `AS <name>` after the expression"));
    }
    names().duplicates_by(|name| name.to_lowercase()).next().map_or(Ok(()), |n| Err(duplicate(n)))
}
