//! Gathers what decides the state of tables.

use rebundle_model::api::advice::Freshness;
use rebundle_model::refresh::PlanQuestion;
use rebundle_model::{Problem, TableName};
use rebundle_scheduler_core::refresh::freshness::{Circumstances, freshness};
use rebundle_scheduler_core::refresh::outcomes::{self, Outcome};

use super::Refreshes;

impl Refreshes {
    /// Of this `table` and all that it is made from, or else of all tables.
    pub async fn freshness(
        &self,
        caller: &PlanQuestion,
        table: Option<TableName>,
    ) -> Result<Vec<Freshness>, Problem> {
        let writers = &self.core.query(|core, _| core.writers_by_run()).await?;
        let at_work = writers.keys().cloned().collect();
        let mut question = PlanQuestion { at: caller.at, at_work, ..PlanQuestion::default() };
        question.request.tables.extend(table);
        let tables = self.submitter.survey_tables(&question).await?;
        let records = self.state.scan(outcomes::ALL).await?;
        let outcomes = records.iter().filter_map(|it| Outcome::decode(it).ok()).collect();
        let status = |it: &std::sync::Arc<super::Machine>| it.durable.borrow().status().clone();
        let unfinished = &Vec::from_iter(self.unfinished.lock().values().map(status));
        Ok(freshness(tables, Circumstances { caller, writers, unfinished, outcomes }))
    }
}
