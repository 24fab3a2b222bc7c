//! The one place that knows which languages there are.

use std::path::PathBuf;
use std::sync::Arc;

use datafusion::execution::runtime_env::RuntimeEnv;
use itertools::Itertools;
use rebundle_model::checks::TableChecks;
use rebundle_model::hash_keys::{HashUse, KeyedFunction, Tie};
use rebundle_model::plan::{self, Language, RunPlan};
use rebundle_model::slot_link::{
    Check, Checked, FootprintQuestion, Footprints, QueryQuestion, SlotSetup,
};
use rebundle_model::stages::Stage;
use rebundle_model::table::{TablePin, WholeInput};
use rebundle_model::{Problem, TableName, UnixMillis};
use rebundle_sql::Select;

use crate::python::{self, PythonFunction};
use crate::row_checks::RowChecks;
use crate::sql::{Planned, SqlFunction, StageFunction, Staged, Ties, Whole, footprints, is_hash};
use crate::task::Stores;
use crate::{Function, Room, check};

pub struct Languages {
    /// Shared by all SQL in the slot, since only one call runs at a time.
    operators: Arc<RuntimeEnv>,
    python: rebundle_python::Host,
    scratch: PathBuf,
}

impl Languages {
    pub fn new(setup: &SlotSetup) -> anyhow::Result<Self> {
        Ok(Self {
            operators: Room::of(setup).operators()?,
            python: rebundle_python::Host::new(setup),
            scratch: setup.scratch.clone(),
        })
    }

    /// The tables that a function names itself.
    pub fn sources(&self, function: &plan::Function) -> Result<Vec<TableName>, Problem> {
        match function.language {
            Language::Sql => Select::of(function)?.sources(),
            Language::Python => Ok(Vec::new()),
        }
    }

    pub async fn footprints(
        &self,
        question: &FootprintQuestion,
        stores: &Stores,
    ) -> Result<Footprints, Problem> {
        let FootprintQuestion { tables, block_column, .. } = question;
        let all = tables.iter().map(|pin| WholeInput { pin: pin.clone(), files: Vec::new() });
        let whole = Whole::new(&all.collect::<Vec<_>>(), block_column, stores, &self.scratch)?;
        footprints(question, whole, &self.operators).await
    }

    pub async fn check(&self, check: &Check, stores: &Stores) -> Result<Checked, Problem> {
        let checked = self.check_function(check, stores).await?;
        let columns = checked.columns.iter().chain(check.target.iter().flatten());
        RowChecks::new(&TableChecks {
            checks: check.checks.clone(),
            columns: columns.unique_by(|it| &it.name).cloned().collect(),
            block_column: check.block_column.clone(),
            now: check.submitted_at,
        })?;
        Ok(checked)
    }

    async fn check_function(&self, check: &Check, stores: &Stores) -> Result<Checked, Problem> {
        let Check { function, sources, submitted_at, per_bundle, .. } = check;
        let whole = &Whole::new(&check.whole, &check.block_column, stores, &self.scratch)?;
        // The sample of a function with stages is one call of all its SQL.
        let ties =
            if *per_bundle || !check.stages.is_empty() { Ties::PerBundle } else { Ties::Bundles };
        let plan = async |text: &str| {
            let sql = rebundle_model::plan::Function { text: text.into(), ..function.clone() };
            SqlFunction::plan(&sql, sources, whole, *submitted_at, ties, &self.operators).await
        };
        match function.language {
            Language::Sql if !check.stages.is_empty() => {
                let checked = check::sql(plan(&function.text).await?, check, stores).await?;
                let staged = self.staged(function, sources, whole, *submitted_at, &check.stages);
                Ok(check::in_stages(checked, sources.len(), &staged.await?.check().await?))
            }
            Language::Sql => check::sql(plan(&function.text).await?, check, stores).await,
            Language::Python => {
                python::check(&self.python, check, stores, &self.scratch, plan).await
            }
        }
    }

    pub async fn query(&self, question: &QueryQuestion) -> Result<Option<String>, Problem> {
        python::query_of(&self.python, question).await
    }

    pub async fn hash_use(
        &self,
        question: &KeyedFunction,
        stores: &Stores,
    ) -> Result<HashUse, Problem> {
        let KeyedFunction { function, sources, whole, block_column, submitted_at } = question;
        let whole = &Whole::new(whole, block_column, stores, &self.scratch)?;
        let sql = SqlFunction::plan(
            function,
            sources,
            whole,
            *submitted_at,
            Ties::Blocks,
            &self.operators,
        )
        .await?;
        let columns = sources.iter().zip(sql.reads()).map(|(pin, read)| {
            let names = read.fields().iter().map(|field| field.name().clone());
            names.filter(|name| is_hash(&pin.name.to_string(), name)).collect()
        });
        let ties = sql.needs.iter().map(|need| Tie {
            is_respelt: need.is_respelt,
            list_may_have_null: need.list_may_have_null,
        });
        Ok(HashUse { columns: columns.collect(), ties: ties.collect(), splitting: sql.splitting })
    }

    pub async fn load_stage(
        &self,
        plan: &RunPlan,
        stage: usize,
        now: UnixMillis,
        stores: &Stores,
    ) -> Result<StageFunction, Problem> {
        let RunPlan { function, sources, stages, .. } = plan;
        let whole = &Whole::new(&plan.whole, &plan.block_column, stores, &self.scratch)?;
        self.staged(function, sources, whole, now, stages).await?.load(stage).await
    }

    /// Cuts a function again, into the `stages` that it was found to have.
    async fn staged<'a>(
        &self,
        function: &plan::Function,
        sources: &[TablePin],
        whole: &'a Whole,
        now: UnixMillis,
        stages: &[Stage],
    ) -> Result<Staged<'a>, Problem> {
        let planned = Planned::new(function, sources, whole, now, &self.operators).await?;
        let staged = Staged::new(planned, sources, whole)?;
        if staged.stages() != stages {
            return Err(Problem::invalid("another release cut this function into other stages")
                .hint("close the run, and submit it again"));
        }
        Ok(staged)
    }

    pub async fn load(
        &self,
        plan: &RunPlan,
        stores: &Stores,
    ) -> Result<Arc<dyn Function>, Problem> {
        let RunPlan { function, sources, submitted_at, .. } = plan;
        let plan_sql = async |text: &str, ties| {
            let whole = &Whole::new(&plan.whole, &plan.block_column, stores, &self.scratch)?;
            let sql = rebundle_model::plan::Function { text: text.into(), ..function.clone() };
            SqlFunction::plan(&sql, sources, whole, *submitted_at, ties, &self.operators).await
        };
        Ok(match function.language {
            Language::Sql => Arc::new(plan_sql(&function.text, Ties::of(plan)).await?),
            Language::Python => Arc::new(PythonFunction::load(&self.python, plan, plan_sql).await?),
        })
    }
}
