//! Runs any plan in one partition and in bounded memory, on DataFusion's operators and a few of ours.

mod bounded;
mod few_rows;
mod frugal;
mod in_steps;
mod joins;
mod ordered;
mod parts;
mod pool;
mod sets;
mod sort;
mod unnest;
mod wide_rows;
mod window;

use std::sync::Arc;

use datafusion::error::Result;
use datafusion::execution::{
    SendableRecordBatchStream, SessionState, SessionStateBuilder, TaskContext,
};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use rebundle_model::plan::Splitting;
use rebundle_sql::any_node;
use tokio::sync::Mutex;

use self::bounded::BoundMemory;
use self::frugal::{SpillingJoins, without_null_aware_joins};
use self::in_steps::in_steps;
use self::joins::smaller_sides_first;
use self::ordered::SortFirst;
use self::parts::{InParts, SourceRows};
pub use self::pool::EvenPool;
pub use self::wide_rows::WideRows;
use crate::Call;
use crate::sql::leaf::{CallInputs, Leaf, Routes};

pub struct Operators {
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
        let plan = routes.cut(plan, session)?;
        let by_block = splitting == Splitting::Blocks;
        let rules = |frugal| {
            let mut rules = session.physical_optimizers().to_vec();
            rules.push(Arc::new(SortFirst { by_block, frugal }));
            // Other functions are called on pieces that fit.
            if !frugal && splitting == Splitting::Never {
                rules.push(Arc::new(InParts));
            }
            rules.push(Arc::new(BoundMemory));
            if frugal {
                rules.insert(0, Arc::new(SpillingJoins));
            }
            rules
        };
        let (session, frugal) =
            (with_rules(session, rules(false)), with_rules(session, rules(true)));

        let physical = physical(&plan, &session).await?;
        // These keep state that a copy of the plan would share.
        let stateful = |node: &LogicalPlan| match node {
            LogicalPlan::TableScan(scan) => Leaf::of(scan).is_none(),
            LogicalPlan::Subquery(_)
            | LogicalPlan::RecursiveQuery(_)
            | LogicalPlan::MaterializedCte(_) => true,
            _ => false,
        };
        let template = (!any_node(&plan, stateful))
            .then(|| Mutex::new(Template { logical: plan.clone(), physical }));

        Ok(Self { plan, splitting, session, frugal, wide_rows: Arc::default(), template })
    }

    pub async fn execute(&self, call: Call) -> Result<SendableRecordBatchStream> {
        let config = self.session.config().clone();
        let (plan, config) = match call.frugal {
            true => {
                let mut session = self.frugal.clone();
                *session.config_mut() = config.with_batch_size(self.wide_rows.frugal_batch_rows());
                let plan = without_null_aware_joins(self.plan.clone())?;
                (physical(&plan, &session).await?, session.config().clone())
            }
            false => {
                let config = config.with_extension(Arc::clone(&self.wide_rows));
                (self.quick_plan(&call.rows).await?, config)
            }
        };
        let config = config
            .with_extension(Arc::new(CallInputs(call.inputs)))
            .with_extension(Arc::new(SourceRows(call.rows.into_iter().max().unwrap_or(0))));
        // Functions are bound when planning, so the context needs none.
        let context = TaskContext::new(
            None,
            String::new(),
            config,
            Default::default(),
            Default::default(),
            Default::default(),
            Default::default(),
            Arc::clone(self.session.runtime_env()),
        );
        execute_stream(plan, Arc::new(context))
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

fn with_rules(
    session: &SessionState,
    rules: Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>>,
) -> SessionState {
    SessionStateBuilder::from(session.clone())
        .with_physical_optimizer_rules(rules)
        .with_execution_props(session.execution_props().clone())
        .build()
}

/// `SessionState::create_physical_plan` would optimise the logical plan a second time.
async fn physical(plan: &LogicalPlan, session: &SessionState) -> Result<Arc<dyn ExecutionPlan>> {
    let plan = in_steps(plan.clone(), session)?;
    session.query_planner().create_physical_plan(&plan, session).await
}
