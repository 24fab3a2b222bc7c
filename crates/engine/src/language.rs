//! The one place that knows which languages there are.

use std::path::PathBuf;
use std::sync::Arc;

use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use rebundle_model::plan::{self, Language, RunPlan};
use rebundle_model::slot_link::{Check, Checked, Hashes, SlotSetup};
use rebundle_model::{Problem, TableName};
use rebundle_sql::Select;

use crate::budget::Budget;
use crate::python::{self, PythonFunction};
use crate::sql::{EvenPool, Repeats, SqlFunction};
use crate::task::Stores;
use crate::{Function, check};

pub struct Languages {
    /// Shared by all SQL in the slot, since only one call runs at a time.
    operators: Arc<RuntimeEnv>,
    python: rebundle_python::Host,
    scratch: PathBuf,
    budget: Budget,
}

impl Languages {
    pub fn new(setup: &SlotSetup) -> anyhow::Result<Self> {
        let (budget, scratch) = (Budget::new(setup.memory), setup.scratch.clone());
        let pool = EvenPool::new(budget.operators());
        let operators = RuntimeEnvBuilder::new()
            .with_memory_pool(Arc::new(pool))
            .with_disk_manager_builder(rebundle_sql::spill_to(setup.scratch.clone()))
            .build_arc()?;
        Ok(Self { operators, python: rebundle_python::Host::new(setup), scratch, budget })
    }

    /// The tables that a function names itself.
    pub fn sources(&self, function: &plan::Function) -> Result<Vec<TableName>, Problem> {
        match function.language {
            Language::Sql => Select::parse(&function.text)?.sources(),
            Language::Python => Ok(Vec::new()),
        }
    }

    pub async fn check(&self, check: &Check, stores: &Stores) -> Result<Checked, Problem> {
        let Check { function, sources, submitted_at, per_bundle, .. } = check;
        match function.language {
            Language::Sql => {
                let sql = SqlFunction::plan(
                    function,
                    sources,
                    *submitted_at,
                    *per_bundle,
                    &self.operators,
                );
                check::sql(sql.await?, check, stores).await
            }
            Language::Python => python::check(&self.python, check, stores).await,
        }
    }

    pub async fn check_hashes(&self, question: &Hashes, stores: &Stores) -> Result<(), Problem> {
        let Hashes { function, sources, submitted_at, .. } = question;
        let sql =
            SqlFunction::plan(function, sources, *submitted_at, false, &self.operators).await?;
        let (reads, session) = (sql.reads(), &sql.session);
        let (scratch, memory) = (&self.scratch, self.budget.operators());
        Repeats { question, reads, session, stores, scratch, memory }.refuse(&sql.needs).await
    }

    /// Uses a moment without work to get ready for the next function.
    pub fn idle(&self) {
        self.python.start_ahead();
    }

    pub async fn load(&self, plan: &RunPlan) -> Result<Arc<dyn Function>, Problem> {
        let RunPlan { function, sources, submitted_at, .. } = plan;
        match function.language {
            Language::Sql => {
                // The check has decided. Only a run with a lock has something left to prove.
                let per_bundle = plan.lock.is_none();
                let sql = SqlFunction::plan(
                    function,
                    sources,
                    *submitted_at,
                    per_bundle,
                    &self.operators,
                );
                Ok(Arc::new(sql.await?))
            }
            Language::Python => Ok(Arc::new(PythonFunction::load(&self.python, plan).await?)),
        }
    }
}
