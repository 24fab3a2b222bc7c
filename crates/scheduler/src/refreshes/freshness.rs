//! Gathers what decides the state of tables.

use std::collections::BTreeMap;
use std::sync::Arc;

use rebundle_model::api::advice::Freshness;
use rebundle_model::api::refresh::RefreshStatus;
use rebundle_model::refresh::{PlanQuestion, Surveyed};
use rebundle_model::{Problem, RunId, TableName};
use rebundle_node::{Caller, now};
use rebundle_scheduler_core::refresh::freshness::{Circumstances, freshness};
use rebundle_scheduler_core::refresh::outcomes::{self, Outcome};

use super::{Machine, Refreshes, question_of};

/// It is the same for every user.
pub(super) struct Survey {
    tables: Vec<Surveyed>,
    writers: BTreeMap<RunId, TableName>,
    unfinished: Vec<RefreshStatus>,
    outcomes: Vec<Outcome>,
}

impl Refreshes {
    /// Every open web page asks for this, so one survey serves all who wait.
    pub async fn freshness_of_all(
        self: &Arc<Self>,
        caller: Caller,
    ) -> Result<Vec<Freshness>, Problem> {
        let all = self.clone();
        let survey = self.surveys.join(async move { all.survey(None).await.map(Arc::new) });
        Ok(survey.await?.as_seen_by(caller))
    }

    /// None for an import.
    pub async fn freshness(
        &self,
        caller: Caller,
        table: TableName,
    ) -> Result<Option<Freshness>, Problem> {
        let _turn = self.previews.acquire(&caller.name(), 1).await?;
        let all = self.survey(Some(table.clone())).await?.as_seen_by(caller);
        Ok(all.into_iter().find(|it| it.table == table))
    }

    /// Of this `table` and all that it is made from, or else of all tables.
    async fn survey(&self, table: Option<TableName>) -> Result<Survey, Problem> {
        let writers = self.core.query(|core, _| core.writers_by_run()).await?;
        let at_work = writers.keys().cloned().collect();
        let mut question = PlanQuestion { at: now().wall, at_work, ..PlanQuestion::default() };
        question.request.tables.extend(table);
        let tables = self.submitter.survey_tables(&question).await?;
        let records = self.state.scan(outcomes::ALL).await?;
        let outcomes = records.iter().filter_map(|it| Outcome::decode(it).ok()).collect();
        let status = |it: &Arc<Machine>| it.durable.borrow().status().clone();
        let unfinished = Vec::from_iter(self.unfinished.lock().values().map(status));
        Ok(Survey { tables, writers, unfinished, outcomes })
    }
}

impl Survey {
    fn as_seen_by(&self, caller: Caller) -> Vec<Freshness> {
        let Self { tables, writers, unfinished, outcomes } = self;
        let (caller, outcomes) = (&question_of(caller), outcomes.clone());
        freshness(tables.clone(), Circumstances { caller, writers, unfinished, outcomes })
    }
}
