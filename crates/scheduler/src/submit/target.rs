//! Asks the catalog which blocks a run's target has now, and in which it could lose rows.

use rebundle_model::api::repair::Repair;
use rebundle_model::api::runs::{FunctionRun, Submit};
use rebundle_model::census::{Forecast, ForecastQuestion, Reads};
use rebundle_model::chains::{ChainCheck, ChainQuestion};
use rebundle_model::connection::Secret;
use rebundle_model::ends::{EndsAnswer, EndsQuestion};
use rebundle_model::hash_keys::{HashQuestion, Repeats, SharedHashes};

use rebundle_model::replay::ReplayPlan;
use rebundle_model::slot_link::Checked;
use rebundle_model::table::TablePin;
use rebundle_model::{BundleSet, Coverage, Problem, RunSeq, TableId, UserName};
use rebundle_node::Settings;
use rebundle_node::http::Catalogs;
use rebundle_node::link::{ENDS_PATH, HASHES_PATH, SHARED_HASHES_PATH, UNDOS_PATH};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// It asks over HTTP, where the catalog answers from a snapshot and no commit waits behind it.
pub struct Targets {
    catalogs: Catalogs,
    token: Secret,
}

impl Targets {
    pub fn new(settings: &Settings) -> anyhow::Result<Self> {
        let token = settings.token.clone().expect("the dialer needs it too");
        Ok(Self { catalogs: Catalogs::new(settings)?, token })
    }

    pub async fn plan_repair(&self, repair: &Repair) -> Result<ReplayPlan, Problem> {
        self.catalogs.plan_repair(repair, &self.token).await
    }

    /// Refused if it would bring back rows that fail the checks which its table has inherited.
    pub async fn check_undo(
        &self,
        user: &UserName,
        seq: Option<RunSeq>,
        undo: &Submit,
    ) -> Result<(), Problem> {
        self.catalogs.ask_about_hashes(UNDOS_PATH, &(user, seq, undo), &self.token).await
    }

    pub async fn ask<T: DeserializeOwned>(
        &self,
        path: &str,
        question: &impl Serialize,
    ) -> Result<T, Problem> {
        self.catalogs.ask(path, question, &self.token).await
    }

    pub async fn ask_at_length<T: DeserializeOwned>(
        &self,
        path: &str,
        question: &impl Serialize,
    ) -> Result<T, Problem> {
        self.catalogs.ask_about_hashes(path, question, &self.token).await
    }

    /// Whether each hash lies in one block. Refused if one would tie rows of two bundles.
    pub async fn check_hashes(&self, question: &HashQuestion) -> Result<bool, Problem> {
        self.catalogs.ask_about_hashes(HASHES_PATH, question, &self.token).await
    }

    pub async fn shared_hashes(&self, question: &SharedHashes) -> Result<Repeats, Problem> {
        self.catalogs.ask_about_hashes(SHARED_HASHES_PATH, question, &self.token).await
    }

    pub async fn ends(&self, question: &EndsQuestion) -> Result<EndsAnswer, Problem> {
        self.ask(ENDS_PATH, question).await
    }

    /// Nothing, if there is no table.
    pub async fn coverage(&self, target: Option<&TablePin>) -> Result<Coverage, Problem> {
        match target {
            Some(target) => self.catalogs.coverage(&target.name, &self.token).await,
            None => Ok(Coverage::default()),
        }
    }

    pub async fn forecast(
        &self,
        target: &TablePin,
        question: &ForecastQuestion,
    ) -> Result<Forecast, Problem> {
        self.catalogs.forecast(&target.name, question, &self.token).await
    }

    pub async fn check_chains(
        &self,
        request: &FunctionRun,
        (sources, whole): (&[TablePin], &[TablePin]),
        bundles: BundleSet,
        planned: Option<(&Checked, Pairs)>,
    ) -> Result<ChainCheck, Problem> {
        let (checked, apart) = planned.unzip();
        let reads =
            Reads { sources: sources.iter().map(|it| (it.id, it.version)).collect(), bundles };
        // A table without blocks has all the sources of its flow among the `whole` ones.
        let flow = checked.and_then(|it| it.flow.clone()).filter(|_| !sources.is_empty());
        let question = ChainQuestion {
            reads,
            whole: whole.iter().map(|it| (it.id, it.version)).collect(),
            allow_other_chain: request.allow_other_chain,
            flow,
            apart,
        };
        self.catalogs.check_chains(&request.into, &question, &self.token).await
    }
}

type Pairs = Vec<[TableId; 2]>;
