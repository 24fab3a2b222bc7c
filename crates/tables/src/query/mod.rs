//! One `SELECT` over whole tables, run on the client, for a quick look at results.

mod forks;
mod parquet;
mod render;
mod scratch;
mod second_try;
mod table;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use datafusion::error::DataFusionError;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SendableRecordBatchStream, SessionState};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::execute_stream;
use datafusion::prelude::SessionConfig;
use rebundle_client::Client;
use rebundle_model::plan::Function;
use rebundle_model::{Problem, UnixMillis};
use rebundle_sql::{Select, Table, problem};

pub(crate) use parquet::{PortableWriter, parquet_properties, properties_of_copy};
pub use render::Preview;
use scratch::Scratch;
use table::WholeTable;

/// Past this, a query spills to the temporary folder.
const QUERY_MEMORY_BYTES: usize = 4 << 30;
const PLANNING_DEADLINE: Duration = Duration::from_mins(2);

/// A query's rows, computed as they are taken.
pub struct Answer {
    rows: SendableRecordBatchStream,
    _scratch: Scratch,
}

/// Reads one version of each table that the `query` names.
///
/// As a run does, it brings together no rows of two forks, unless `may_mix_forks`.
/// If it runs out of memory, it is run again `frugally`, on operators that spill.
pub async fn query<F>(
    client: &Client,
    query: &Function,
    now: UnixMillis,
    may_mix_forks: bool,
    frugally: impl FnOnce(LogicalPlan, SessionState) -> F,
) -> anyhow::Result<Answer>
where
    F: Future<Output = Result<SendableRecordBatchStream, DataFusionError>>,
{
    let select = Select::of(query)?;
    let mut tables = BTreeMap::new();
    let names = select.tables();
    let pins = if names.is_empty() { Vec::new() } else { client.pins(&names).await? };
    for pin in pins {
        let (name, columns) = (pin.name.clone(), pin.columns.clone());
        let rows = Arc::new(WholeTable::new(client.clone(), pin)?);
        tables.insert(name, Table { rows, columns });
    }
    let scratch = Scratch::new();
    let runtime = RuntimeEnvBuilder::new()
        .with_memory_limit(QUERY_MEMORY_BYTES, 1.0)
        .with_disk_manager_builder(scratch.disk())
        .build()?;
    let state = select.session(SessionConfig::new(), &runtime, &query.abis, now)?;
    // A task of its own, since planning never yields to a timer.
    let planning = tokio::spawn(async move {
        let (plan, _) = select.plan(&state, &tables).await?;
        let plan = state.optimize(&plan).map_err(problem)?;
        let steps = state.query_planner().create_physical_plan(&plan, &state).await;
        Ok::<_, Problem>((steps.map_err(problem)?, plan, state))
    });
    let planned = tokio::time::timeout(PLANNING_DEADLINE, planning).await.map_err(|_| {
        Problem::invalid("the query was not planned in 2 minutes")
            .hint("write a part of it into a table, with a run")
    })?;
    let (steps, plan, state) = planned??;
    let meetings = forks::meetings(&plan);
    if !meetings.is_empty() && !may_mix_forks {
        client.refuse_forks(&meetings).await?;
    }
    let may_outgrow = second_try::may_outgrow(&plan);
    let mut rows = execute_stream(steps, state.task_ctx()).map_err(problem)?;
    if may_outgrow {
        rows = second_try::or_else(rows, || frugally(plan, state))
            .await
            .map_err(second_try::problem)?;
    }
    Ok(Answer { rows, _scratch: scratch })
}
