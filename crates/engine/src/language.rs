//! The one place that knows which languages there are.

use std::sync::Arc;

use datafusion::execution::DiskManager;
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use rebundle_model::plan::{self, Language, RunPlan, Splitting};
use rebundle_model::slot_link::{Check, Checked, LookupSetup, SlotSetup};
use rebundle_model::table::TablePin;
use rebundle_model::{Problem, TableName};
use rebundle_sql::Select;

use crate::budget::Budget;
use crate::lookup::Lookups;
use crate::python::{self, PythonFunction};
use crate::slot::heap;
use crate::sql::{EvenPool, Lock, ScratchFolder, SqlFunction};
use crate::task::Stores;
use crate::{Fault, Function, check};

pub struct Languages {
    /// Shared by all SQL in the slot, since only one call runs at a time.
    operators: Arc<RuntimeEnv>,
    python: rebundle_python::Host,
    lookups: LookupSetup,
    budget: Budget,
}

impl Languages {
    pub fn new(setup: &SlotSetup) -> anyhow::Result<Self> {
        let pool = EvenPool::new(Budget::new(setup.memory).operators());
        let files = Arc::new(ScratchFolder(setup.scratch.clone()));
        let operators = RuntimeEnvBuilder::new()
            .with_memory_pool(Arc::new(pool))
            .with_disk_manager_builder(DiskManager::builder().with_temp_file_factory(files))
            .build_arc()?;
        Ok(Self {
            operators,
            python: rebundle_python::Host::new(setup),
            lookups: setup.lookups.clone(),
            budget: Budget::new(setup.memory),
        })
    }

    fn lookups<'a>(&self, tables: &'a [TablePin], stores: &'a Stores) -> Lookups<'a> {
        Lookups::new(tables, &self.lookups, stores, self.budget.scan())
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
                let exact_decimals = rebundle_abi::may_call_exact_decimals(&function.text);
                let lock = Lock { checks_hashes: !per_bundle, exact_decimals };
                let sql = SqlFunction::plan(
                    function,
                    sources,
                    self.lookups(&check.lookups, stores),
                    *submitted_at,
                    lock,
                    &self.operators,
                );
                check::sql(sql.await?, check, stores).await
            }
            Language::Python => {
                heap::make_room();
                python::check(&self.python, check, stores, self.lookups(&check.lookups, stores))
                    .await
            }
        }
    }

    /// Uses a moment without work to get ready for the next function.
    pub fn idle(&self) {
        heap::keep_freed_pages();
        self.python.start_ahead();
    }

    pub async fn load(&self, plan: &RunPlan, stores: &Stores) -> Result<Arc<dyn Function>, Fault> {
        let RunPlan { function, sources, submitted_at, .. } = plan;
        let is_row_wise_sql =
            function.language == Language::Sql && plan.splitting == Splitting::Rows;
        if !is_row_wise_sql || !plan.lookups.is_empty() {
            heap::make_room();
        }
        match function.language {
            Language::Sql => {
                // The check has decided. Only a run that checks hashes has something left to prove.
                let lock = Lock::parse(plan.lock.as_deref());
                let sql = SqlFunction::plan(
                    function,
                    sources,
                    self.lookups(&plan.lookups, stores),
                    *submitted_at,
                    lock,
                    &self.operators,
                );
                Ok(Arc::new(sql.await?))
            }
            Language::Python => Ok(Arc::new(
                PythonFunction::load(&self.python, plan, self.lookups(&plan.lookups, stores))
                    .await?,
            )),
        }
    }
}
