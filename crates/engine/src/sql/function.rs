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
use rebundle_model::checks::CopiedHashes;
use rebundle_model::flow::Flow;
use rebundle_model::plan::{self, Language, Splitting};
use rebundle_model::slot_link::ColumnsRead;
use rebundle_model::table::TablePin;
use rebundle_model::{Problem, TableName, UnixMillis};
use rebundle_sql::{OutputKinds, Select, Table, any_node, duplicate, problem};

use super::class::classify;
use super::cross_bundle::NeedsHash;
use super::demands::tell_scans;
use super::leaf::{Leaf, Routes};
use super::needs::Needs;
use super::operators::{Operators, in_one_partition};
use super::order::{Order, with_one_order};
use super::pipeline::Pipeline;
use super::table::SourceTable;
use super::whole::{Listed, PerBundle, Whole, WholeTable, Witness, settle_shared};
use super::{cross_bundle, flow};
use crate::{Batches, Call, Function, Route};

/// The lock of a run that is right only while certain hashes are not null, and lie in one bundle.
const CHECKS_HASHES: &str = "checks hashes";
const MAX_EXPLAIN_LINE_CHARS: usize = 2000;

pub struct SqlFunction {
    pub output: SchemaRef,
    pub kinds: OutputKinds,
    /// The places of the output columns that only stamp `now()`.
    pub stamps: Vec<usize>,
    /// As in [`Planned`].
    pub reads_clock: bool,
    pub splitting: Splitting,
    /// Only a Python function's `SOURCE` is held to that of the files.
    pub order: Order,
    /// The run's lock, or why its rows would differ from those of one query over whole tables.
    pub lock: Result<Option<String>, Problem>,
    /// What that lock stands for.
    pub needs: Vec<NeedsHash>,
    /// The output columns that are hashes of their own bundle.
    hashes: Vec<String>,
    pub session: SessionState,
    /// It still has its joins to the tables that it reads whole.
    plan: LogicalPlan,
    sources: Vec<TableName>,
    reads: Vec<SchemaRef>,
    routes: Vec<Route>,
    executor: Executor,
    needed: Needs,
    listed: Option<Listed>,
    witness: Option<Arc<Witness>>,
}

/// What is known of the rows that only a hash ties together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ties {
    /// Nothing, and the function's rows need not be those of one query.
    PerBundle,
    /// They are of one bundle.
    Bundles,
    /// They are of one block.
    Blocks,
}

impl Ties {
    /// The check has decided. Only a run with a lock has something left to prove.
    pub fn of(run: &plan::RunPlan) -> Self {
        match (&run.lock, run.splitting) {
            (None, _) => Self::PerBundle,
            (Some(_), Splitting::Never) => Self::Bundles,
            (Some(_), Splitting::Rows | Splitting::Blocks) => Self::Blocks,
        }
    }
}

pub enum Executor {
    /// The plan is one of these, or their `UNION ALL`.
    Leaves(Vec<Leaf>),
    Operators(Arc<Operators>),
    PerBundle(Arc<PerBundle>),
}

impl Executor {
    pub async fn compile(
        plan: &LogicalPlan,
        session: &SessionState,
        splitting: Splitting,
        routes: &mut Routes,
    ) -> datafusion::error::Result<Self> {
        let plan = tell_scans(settle_shared(plan.clone())?)?;
        let Some(pipelines) = Pipeline::branches(&plan)? else {
            let operators = Operators::compile(plan, session, splitting, routes).await?;
            return Ok(Self::Operators(Arc::new(operators)));
        };
        let leaf = |pipeline| routes.leaf(pipeline, plan.schema().inner(), session);
        Ok(Self::Leaves(pipelines.iter().map(leaf).try_collect()?))
    }

    fn needs(&self) -> Needs {
        match self {
            Self::Leaves(all) => Needs::Any(all.iter().map(|it| Needs::Rows(it.input)).collect()),
            Self::Operators(operators) => Needs::of(operators.plan()),
            Self::PerBundle(_) => Needs::NOTHING,
        }
    }

    pub fn call(&self, call: Call) -> Batches {
        match self {
            Executor::Leaves(leaves) => {
                let open = move |leaf: Leaf| leaf.open(&call.inputs);
                stream::iter(leaves.clone()).flat_map(open).boxed()
            }
            Executor::PerBundle(plan) => Arc::clone(plan).run(call),
            Executor::Operators(operators) => {
                let operators = Arc::clone(operators);
                let start = async move { operators.execute(call).await };
                stream::once(start).try_flatten().err_into().boxed()
            }
        }
    }
}

/// Optimised, and with a footprint for each scan.
pub struct Planned {
    pub plan: LogicalPlan,
    kinds: OutputKinds,
    stamps: Vec<usize>,
    pub session: SessionState,
    /// Of the sources.
    pub schemas: Vec<SchemaRef>,
    /// The time is an input: it may have a say in the function's rows.
    pub reads_clock: bool,
    /// It may at least stamp them.
    pub calls_clock: bool,
}

impl Planned {
    pub async fn new(
        function: &plan::Function,
        sources: &[TablePin],
        whole: &Whole,
        now: UnixMillis,
        runtime: &RuntimeEnv,
    ) -> Result<Self, Problem> {
        let select = Select::of(function)?;
        select.sources()?;
        let calls_clock = select.calls_clock();
        let reads_clock = match function.language {
            Language::Sql => select.reads_clock(),
            // Python may compute with any column of its `SOURCE`.
            Language::Python => calls_clock,
        };
        let mut schemas = Vec::new();
        let mut tables: BTreeMap<_, _> = whole.tables().collect();
        for (index, pin) in sources.iter().enumerate() {
            let schema = rebundle_columnar::scan_schema(&pin.columns)?;
            schemas.push(Arc::clone(&schema));
            let mut table = SourceTable::new(index, schema, &pin.block_column);
            table.name = Some(pin.name.clone());
            tables.insert(
                pin.name.clone(),
                Table { rows: Arc::new(table), columns: pin.columns.clone() },
            );
        }
        let session =
            select.session(in_one_partition(SessionConfig::new()), runtime, &function.abis, now)?;
        let (plan, kinds) = select.plan(&session, &tables).await?;
        let stamps = rebundle_sql::stamps(&plan);
        let plan = whole.assign(session.optimize(&plan).map_err(problem)?, sources)?;
        Ok(Self { plan, kinds, stamps, session, schemas, reads_clock, calls_clock })
    }
}

impl SqlFunction {
    /// Also computes what it needs of the tables that it reads `whole`. The text of a Python
    /// `function` is its `SOURCE`.
    pub async fn plan(
        function: &plan::Function,
        sources: &[TablePin],
        whole: &Whole,
        now: UnixMillis,
        ties: Ties,
        runtime: &RuntimeEnv,
    ) -> Result<Self, Problem> {
        let Planned { plan, kinds, stamps, session, schemas, reads_clock, .. } =
            Planned::new(function, sources, whole, now, runtime).await?;
        rebundle_sql::try_calls(&plan, &session).map_err(problem)?;
        let output = Arc::clone(plan.schema().inner());
        let all = whole.tables().map(|(_, table)| table.rows.schema()).chain(schemas.clone());
        check_names(&output, &function.text, &all.collect_vec())?;
        if ties != Ties::PerBundle {
            whole.check(&plan)?;
        }
        let order = Order::of(&plan);
        let unbound = whole.is_read_by(&plan).then(|| plan.clone());
        let witness = (unbound.is_some() && !reads_clock).then(Arc::<Witness>::default);
        let whole = &whole.seen_by(witness.clone());
        let plan = whole.bind(plan, &session, sources.is_empty()).await?;

        let reads = columns_read(&plan, &schemas);
        let needs =
            if ties == Ties::PerBundle { Ok(Vec::new()) } else { cross_bundle::prove(&plan) };
        let in_one_block = needs.as_deref().ok().filter(|_| ties == Ties::Blocks);
        let splitting = match whole.is_read_by(&plan) {
            true => Splitting::Never,
            false => classify(&plan, sources.len(), in_one_block.unwrap_or_default()),
        };
        let hashes = cross_bundle::hash_columns(&plan);
        let plan = cross_bundle::with_checks(plan, needs.as_deref().unwrap_or_default())
            .map_err(problem)?;
        let lock = needs.as_ref().map(|it| (!it.is_empty()).then(|| CHECKS_HASHES.to_owned()));
        let lock = lock.map_err(Problem::clone);
        let executed = match function.language {
            Language::Python => with_one_order(plan.clone(), order).map_err(problem)?,
            Language::Sql => plan.clone(),
        };
        let (executor, routes) = match whole.is_read_by(&plan) {
            true => {
                let per_bundle = PerBundle::new(executed.clone(), sources.len(), whole, &session);
                let per_bundle = per_bundle.await.map_err(problem)?;
                (Executor::PerBundle(Arc::new(per_bundle)), Route::each(&reads))
            }
            false => {
                let mut routes = Routes::default();
                let executor = Executor::compile(&executed, &session, splitting, &mut routes).await;
                (executor.map_err(problem)?, routes.with_each_source(sources.len()))
            }
        };
        if let Some(witness) = &witness {
            witness.begin().map_err(|fault| Problem::unavailable(fault.to_string()))?;
        }
        let may_skip = !cross_bundle::has_checks(&executed);
        let listed = match unbound.as_ref().filter(|_| may_skip) {
            Some(plan) => whole.seen_by(None).listed(plan, &session).await,
            None => None,
        };
        Ok(Self {
            output,
            kinds,
            stamps,
            reads_clock,
            splitting,
            order,
            lock,
            needs: needs.unwrap_or_default(),
            hashes,
            session,
            sources: sources.iter().map(|pin| pin.name.clone()).collect(),
            reads,
            plan: unbound.unwrap_or(plan),
            routes,
            needed: if may_skip { executor.needs() } else { Needs::NOTHING },
            listed,
            executor,
            witness,
        })
    }

    /// For each source, the columns that it reads or tests, as they were planned.
    pub fn reads(&self) -> &[SchemaRef] {
        &self.reads
    }

    /// Of its `sources`, and of the tables that it reads whole.
    pub fn columns_read(&self, sources: &[TablePin]) -> ColumnsRead {
        let mut all = crate::check::columns_read(sources, &self.reads);
        any_node(&self.plan, |node| {
            if let (Some(table), LogicalPlan::TableScan(scan)) = (WholeTable::of(node), node) {
                let tested = scan.filters.iter().flat_map(|it| it.column_refs()).map(|it| &it.name);
                let names = node.schema().fields().iter().map(|it| it.name()).chain(tested);
                all.entry(table.version.pin.id).or_default().extend(names.cloned());
            }
            false
        });
        all
    }

    pub fn flow(&self) -> Option<Flow> {
        rebundle_sql::with_plain_keys(&self.plan).ok().and_then(|it| flow::of(&it))
    }

    pub fn copied_hashes(&self) -> CopiedHashes {
        self.with_origins(&self.hashes)
    }

    /// For stages, which place each row by its `block_column`.
    pub fn hashes_beside(&self, block_column: &str) -> CopiedHashes {
        self.with_origins(&cross_bundle::hashes_beside(&self.plan, block_column))
    }

    /// Each may be any of the hashes that the function reads.
    fn with_origins(&self, hashes: &[String]) -> CopiedHashes {
        let mut read = Vec::new();
        for (at, (table, schema)) in self.sources.iter().zip(&self.reads).enumerate() {
            let names = schema.fields().iter().map(|it| it.name().clone());
            read.extend(
                names.filter(|it| cross_bundle::is_hash(table.name(), it)).map(|it| (at, it)),
            );
        }
        hashes.iter().map(|it| (it.clone(), read.clone())).collect()
    }

    /// The plan, and then what each route tests and reads.
    pub fn explain(&self) -> String {
        let route = |route: &Route| {
            let mut columns = route.schema.fields().iter().map(|it| it.name()).unique();
            let tests = route.pushdown.tests.iter().map(|test| format!("\n  where {test}"));
            let source = &self.sources[route.source];
            format!("Route: {source} ({}){}", columns.join(", "), tests.format(""))
        };
        let routes = self.routes.iter().map(route).join("\n");
        plan_text(&format!("{}\n{routes}", self.plan.display_indent()))
    }
}

/// DataFusion's text of a plan, made fit for a person.
pub fn plan_text(text: &str) -> String {
    // A constant such as `range(1000000)` is written out in full.
    let short = |line| crate::check::shorten(line, MAX_EXPLAIN_LINE_CHARS);
    let text = crate::check::with_hex(text);
    text.lines().map(short).join("\n")
}

impl Function for SqlFunction {
    fn routes(&self) -> &[Route] {
        &self.routes
    }

    fn witness(&self) -> Option<&Arc<Witness>> {
        self.witness.as_ref()
    }

    fn may_give_rows(&self, has_rows: &dyn Fn(usize) -> bool) -> bool {
        self.needed.are_met(has_rows)
    }

    fn listed(&self) -> Option<&Listed> {
        self.listed.as_ref()
    }

    fn orders_rows(&self) -> bool {
        self.order == Order::Asked
    }

    fn call(self: Arc<Self>, call: Call) -> Batches {
        self.executor.call(call)
    }
}

/// For each source, the columns that any scan of it needs, in the table's order.
pub fn columns_read(plan: &LogicalPlan, sources: &[SchemaRef]) -> Vec<SchemaRef> {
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
