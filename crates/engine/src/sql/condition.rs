//! A condition on each row of a table, as `--check` gives it.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::execution::SessionState;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::prelude::SessionConfig;
use futures::{FutureExt, TryStreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use rebundle_columnar::scan_schema;
use rebundle_model::schema::{Column, Columns};
use rebundle_model::{Problem, UnixMillis};
use rebundle_sql::{Select, Table, problem};

use super::direct::Direct;
use super::lower::lower;
use super::pipeline::Pipeline;
use super::table::SourceTable;
use crate::{Fault, Input};

const TABLE: &str = "output";

pub struct Condition {
    pipeline: Pipeline,
    session: SessionState,
    /// For each layout that its columns have come in.
    lowered: Mutex<HashMap<SchemaRef, Arc<Direct>>>,
}

impl Condition {
    pub fn plan(text: &str, columns: &[Column], now: UnixMillis) -> Result<Self, Problem> {
        let not_of_a_row =
            || Problem::invalid("it must be one expression of a single row's columns");
        let select = Select::of_expression(text, TABLE)?;
        let name = select.tables().into_iter().exactly_one().map_err(|_| not_of_a_row())?;
        let columns = Columns::Target(columns.to_vec());
        let rows = Arc::new(SourceTable::new(0, scan_schema(&columns)?, ""));
        let config = SessionConfig::new().with_target_partitions(1);
        let session = select.session(config, &RuntimeEnv::default(), &Default::default(), now)?;
        let tables = [(name, Table { rows, columns })].into();
        let (plan, _) = select.plan(&session, &tables).now_or_never().expect("it reads nothing")?;
        let plan = session.optimize(&plan).map_err(problem)?;
        rebundle_sql::try_calls(&plan, &session).map_err(problem)?;

        let branches = Pipeline::branches(&plan).map_err(problem)?;
        let pipeline = branches.into_iter().flatten().exactly_one().map_err(|_| not_of_a_row())?;
        let keeps_all = pipeline.steps.iter().all(|step| step.conditions.is_empty());
        match &plan.schema().fields()[..] {
            [only] if *only.data_type() != DataType::Boolean => {
                Err(Problem::invalid(format!("it gives {}, not true or false", only.data_type())))
            }
            [_] if keeps_all => Ok(Self { pipeline, session, lowered: Mutex::default() }),
            _ => Err(not_of_a_row()),
        }
    }

    pub fn reads(&self) -> &SchemaRef {
        &self.pipeline.scan
    }

    /// The first of these rows for which it is false or null. They have the columns that it [reads](Self::reads).
    pub async fn first_untrue(&self, rows: RecordBatch) -> Result<Option<usize>, Fault> {
        let (direct, mut before) = (self.lowered(rows.schema())?, 0);
        let mut answers = direct.run(Input::of(vec![rows]).open());
        while let Some(answers) = answers.try_next().await? {
            let answers = answers.column(0).as_boolean();
            if answers.true_count() < answers.len() {
                return Ok(answers.iter().position(|it| it != Some(true)).map(|at| before + at));
            }
            before += answers.len();
        }
        Ok(None)
    }

    fn lowered(&self, layout: SchemaRef) -> Result<Arc<Direct>, Fault> {
        let mut known = self.lowered.lock();
        if !known.contains_key(&layout) {
            let direct = lower(self.pipeline.steps.clone(), &layout, &self.session)?;
            known.insert(Arc::clone(&layout), Arc::new(direct));
        }
        Ok(Arc::clone(&known[&layout]))
    }
}
