//! Runs any plan in one partition and in bounded memory, on DataFusion's operators and a few of ours.
//! A step of a row-wise or block-local plan, or a small call of a stage, is first tried [in memory](in_memory).

mod as_of;
mod bounded;
mod distinct_counts;
mod few_rows;
mod frugal;
mod in_memory;
mod in_steps;
mod joins;
mod ordered;
mod parts;
mod pool;
mod sets;
mod sort;
mod steady;
mod unnest;
mod unspilled;
mod wide_rows;
mod window;

use std::sync::Arc;

use datafusion::error::Result;
use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryLimit, MemoryPool};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::execution::{
    SendableRecordBatchStream, SessionState, SessionStateBuilder, TaskContext,
};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use datafusion::prelude::SessionConfig;
use futures::{StreamExt, stream};
use rebundle_model::plan::Splitting;
use rebundle_sql::any_node;
use tokio::sync::Mutex;

use self::bounded::{BoundMemory, Rows};
use self::frugal::{SpillingJoins, Streaming, without_null_aware_joins};
use self::in_memory::{Held, InMemory};
use self::in_steps::in_steps;
use self::joins::smaller_sides_first;
use self::ordered::SortFirst;
use self::parts::{InParts, SourceRows};
pub use self::pool::EvenPool;
pub use self::steady::{Steady, minds_order};
pub use self::wide_rows::WideRows;
use crate::Call;
use crate::batches::slices;
use crate::sql::leaf::{CallInputs, Leaf, Routes};
use crate::sql::order::keep_unnested_sorts;

/// The digest and the writer then read a batch from the processor's cache.
const OUTPUT_ROWS: usize = 8192;
/// A larger call is unlikely to fit in memory, and its input would be read twice.
const SMALL_CALL_ROWS: u64 = 1 << 18;
/// A task of row-wise functions gives the operators' memory to its writers.
const ROW_WISE_BYTES: usize = 16 << 20;

pub struct Operators {
    in_memory: Option<InMemory>,
    plan: LogicalPlan,
    splitting: Splitting,
    session: SessionState,
    /// The same session, but all that can spill or stream does.
    frugal: SessionState,
    wide_rows: Arc<WideRows>,
    /// `None` if every call must be planned afresh.
    template: Option<Mutex<Template>>,
}

/// A physical plan that is never executed itself, but copied for each call.
struct Template {
    /// It changes only when the sides of a join do.
    logical: LogicalPlan,
    physical: Arc<dyn ExecutionPlan>,
}

impl Operators {
    /// Takes an optimised plan, and adds what it reads to `routes`.
    pub async fn compile(
        plan: LogicalPlan,
        session: &SessionState,
        splitting: Splitting,
        routes: &mut Routes,
    ) -> Result<Self> {
        let (session, frugal) =
            (with_rules(session, splitting, false), with_rules(session, splitting, true));

        let (whole, plan) = (plan.clone(), routes.cut(plan, &session)?);
        let physical = physical(&plan, &session).await?;
        let is_stateless = !any_node(&plan, keeps_state);
        let in_memory = ((splitting != Splitting::Never || routes.is_of_stage) && is_stateless)
            .then(|| InMemory::compile(&whole, routes, &session));
        let in_memory = in_memory.and_then(Result::ok);
        let template =
            is_stateless.then(|| Mutex::new(Template { logical: plan.clone(), physical }));

        Ok(Self {
            in_memory,
            plan,
            splitting,
            session,
            frugal,
            wide_rows: Arc::default(),
            template,
        })
    }

    /// With its leaves.
    pub fn plan(&self) -> &LogicalPlan {
        &self.plan
    }

    pub async fn execute(&self, mut call: Call) -> Result<Rows> {
        call.frugal |= rebundle_sql::skips_first_try(&self.session);
        let is_small =
            self.splitting != Splitting::Never || call.rows.iter().sum::<u64>() <= SMALL_CALL_ROWS;
        if let Some(in_memory) = self.in_memory.as_ref().filter(|_| is_small && !call.frugal) {
            if let Ok(Held { batch, memory }) = in_memory.run(&call, &self.step_pool()).await {
                let batches = slices(batch, OUTPUT_ROWS).inspect(move |_| _ = &memory);
                return Ok(stream::iter(batches).map(Ok).boxed());
            }
            call.cache.clear();
        }
        let config = self.session.config().clone();
        let (plan, config) = match call.frugal {
            true => {
                let (mut session, rows) = (self.frugal.clone(), self.wide_rows.frugal_batch_rows());
                *session.config_mut() = config.with_batch_size(rows);
                (frugal_plan(self.plan.clone(), &session).await?, session.config().clone())
            }
            false => {
                let config = config.with_extension(Arc::clone(&self.wide_rows));
                (self.quick_plan(&call.rows).await?, config)
            }
        };
        let config = config
            .with_extension(Arc::new(CallInputs(call.inputs)))
            .with_extension(Arc::new(SourceRows(call.rows.into_iter().max().unwrap_or(0))));
        Ok(execute_stream(plan, context(Arc::clone(self.session.runtime_env()), config))?.boxed())
    }

    fn step_pool(&self) -> Arc<dyn MemoryPool> {
        match self.splitting {
            Splitting::Rows => Arc::new(GreedyMemoryPool::new(ROW_WISE_BYTES)),
            Splitting::Blocks | Splitting::Never => {
                Arc::clone(&self.session.runtime_env().memory_pool)
            }
        }
    }

    async fn quick_plan(&self, rows: &[u64]) -> Result<Arc<dyn ExecutionPlan>> {
        let logical = smaller_sides_first(self.plan.clone(), rows, self.splitting)?;
        let Some(template) = &self.template else { return physical(&logical, &self.session).await };
        let mut template = template.lock().await;
        if template.logical != logical {
            *template = Template { physical: physical(&logical, &self.session).await?, logical };
        }
        reset_plan_states(Arc::clone(&template.physical))
    }
}

/// Whether a copy of its physical plan would share state with the original.
fn keeps_state(node: &LogicalPlan) -> bool {
    match node {
        LogicalPlan::TableScan(scan) => Leaf::of(scan).is_none(),
        LogicalPlan::Subquery(_)
        | LogicalPlan::RecursiveQuery(_)
        | LogicalPlan::MaterializedCte(_) => true,
        _ => false,
    }
}

/// Functions are bound when planning, so the context needs none.
fn context(runtime: Arc<RuntimeEnv>, config: SessionConfig) -> Arc<TaskContext> {
    Arc::new(TaskContext::new(
        None,
        String::new(),
        config,
        Default::default(),
        Default::default(),
        Default::default(),
        Default::default(),
        runtime,
    ))
}

fn with_rules(session: &SessionState, splitting: Splitting, frugal: bool) -> SessionState {
    let by_block = splitting == Splitting::Blocks;
    let steady = session.config().get_extension::<Steady>();
    let mut rules = session.physical_optimizers().to_vec();
    rules.push(Arc::new(SortFirst { by_block, frugal, is_steady: steady.is_some() }));
    rules.extend(steady.map(|it| it as _));
    // Other functions are called on pieces that fit.
    if !frugal && splitting == Splitting::Never {
        rules.push(Arc::new(InParts));
    }
    if frugal {
        rules.insert(0, Arc::new(SpillingJoins));
        rules.push(Arc::new(Streaming::Limits));
    }
    rules.push(Arc::new(BoundMemory));
    rules.extend(frugal.then(|| Arc::new(Streaming::AsOfJoins) as _));
    SessionStateBuilder::from(session.clone())
        .with_physical_optimizer_rules(rules)
        .with_execution_props(session.execution_props().clone())
        .build()
}

/// Runs an optimised `plan` over any tables as a function's second try does: in one partition, on
/// operators that spill or stream, and within the memory that its `session` has.
pub async fn run_frugally(
    plan: LogicalPlan,
    session: SessionState,
) -> Result<SendableRecordBatchStream> {
    let mut runtime = RuntimeEnvBuilder::from_runtime_env(session.runtime_env());
    if let MemoryLimit::Finite(bytes) = session.runtime_env().memory_pool.memory_limit() {
        // They use more than they count.
        runtime = runtime.with_memory_pool(Arc::new(EvenPool::new(bytes / 3)));
    }
    let mut session = with_rules(&session, Splitting::Never, true);
    let config = in_one_partition(session.config().clone());
    *session.config_mut() = config.with_batch_size(WideRows::default().frugal_batch_rows());
    let plan = frugal_plan(plan, &session).await?;
    execute_stream(plan, context(runtime.build_arc()?, session.config().clone()))
}

pub fn in_one_partition(config: SessionConfig) -> SessionConfig {
    let mut config = config.with_target_partitions(1);
    let optimizer = &mut config.options_mut().optimizer;
    // These filters are state inside a plan, and our scans cannot use them.
    optimizer.enable_dynamic_filter_pushdown = false;
    optimizer.enable_join_dynamic_filter_pushdown = false;
    optimizer.enable_topk_dynamic_filter_pushdown = false;
    optimizer.enable_aggregate_dynamic_filter_pushdown = false;
    config
}

async fn frugal_plan(plan: LogicalPlan, session: &SessionState) -> Result<Arc<dyn ExecutionPlan>> {
    let plan = distinct_counts::without_distinct_counts(without_null_aware_joins(plan)?)?;
    physical(&plan, session).await
}

/// `SessionState::create_physical_plan` would optimise the logical plan a second time.
async fn physical(plan: &LogicalPlan, session: &SessionState) -> Result<Arc<dyn ExecutionPlan>> {
    let plan = keep_unnested_sorts(in_steps(plan.clone(), session)?)?;
    session.query_planner().create_physical_plan(&plan, session).await
}
