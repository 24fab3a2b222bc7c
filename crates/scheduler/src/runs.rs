//! What is known about runs: from the core's memory, or else from the stored state.
//!
//! Memory is always asked first. A run leaves it only once its records are durable, so in this
//! order none can be missed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rebundle_model::api::runs::{
    BundleDetail, BundleStatus, FunctionRun, ListQuery, MAX_LISTED_RUNS, RunLogs, RunStatus,
    Stretch,
};
use rebundle_model::plan::Function;
use rebundle_model::schema::Column;
use rebundle_model::state::Record;
use rebundle_model::{BundleId, Problem, RunId, RunSeq, TableName};
use rebundle_node::{RoundsBy, State};
use rebundle_scheduler_core::{Lookup, stored};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::driver::{Core, look_up, stopping};

/// How often to read an ended run that is resumed or closed during each read.
const READS_TO_TRY: usize = 5;
/// How many runs' functions are read at a time.
const SPECS_AT_ONCE: usize = 16;

#[derive(Clone)]
pub struct Runs {
    core: Core,
    state: State,
    /// By the fields of their query. Each open web page asks for one every second.
    lists: Arc<RoundsBy<(usize, RunSeq), Listed>>,
}

type Listed = Result<Vec<RunStatus>, Problem>;

impl Runs {
    pub fn new(core: Core, state: State) -> Self {
        Self { core, state, lists: Arc::default() }
    }

    pub async fn list(&self, query: ListQuery) -> Listed {
        let runs = self.clone();
        self.lists
            .join((query.newest, query.before), async move { runs.read_list(query).await })
            .await
    }

    async fn read_list(&self, query: ListQuery) -> Listed {
        let ListQuery { newest, before } = query;
        if newest > MAX_LISTED_RUNS {
            let message = format!("`newest` is {newest}, and the limit is {MAX_LISTED_RUNS}");
            return Err(Problem::invalid(message).hint("ask for older runs with `before=SEQ`"));
        }
        let in_memory = self.core.query(|core, now| core.runs(now)).await?;
        let closed = self.state.scan_range(stored::history_before(before), newest).await?;
        decode(move || stored::list(in_memory, &closed, query)).await
    }

    pub async fn status(&self, run: &RunId) -> Result<RunStatus, Problem> {
        let id = run.clone();
        if let Some(status) = self.core.query(move |core, now| core.status(now, &id)).await? {
            return Ok(status);
        }
        if let Some(record) = self.state.get(&stored::closed_key(run)).await? {
            return decode(move || stored::status(&record)).await;
        }
        let recent = self.core.query(|core, now| core.runs(now)).await?;
        Err(Problem::unknown_run(run)
            .suggest(run.as_str(), recent.iter().map(|status| status.run.as_str())))
    }

    /// Returns when the run has ended, or after `patience`.
    pub async fn wait(&self, run: &RunId, patience: Duration) -> Result<(), Problem> {
        // Listening starts before looking, so that an end in between is heard.
        let mut endings = self.core.endings();
        let ended = async {
            while !self.status(run).await?.state.has_ended() {
                while endings.recv().await.is_ok_and(|ended| ended != *run) {}
            }
            Ok(())
        };
        timeout(patience, ended).await.unwrap_or(Ok(()))
    }

    pub async fn status_with_bundles(&self, run: &RunId) -> Result<RunStatus, Problem> {
        for _ in 0..READS_TO_TRY {
            // One query, so that the counts are those of these very bundles.
            let id = run.clone();
            let live =
                self.core.query(move |core, now| core.status(now, &id).zip(core.bundles(&id)));
            if let Some((status, bundles)) = live.await? {
                return Ok(RunStatus { bundles: Some(bundles), ..status });
            }
            // An ended run's records change only after an order, which raises its revision.
            let status = self.status(run).await?;
            let bundles = self.stored_bundles(run).await?;
            if status.state.has_ended() && self.status(run).await?.revision == status.revision {
                return Ok(RunStatus { bundles: Some(bundles), ..status });
            }
        }
        Err(Problem::unavailable(format!("run `{run}` kept changing while it was read"))
            .hint("ask again"))
    }

    pub async fn map(&self, run: &RunId) -> Result<Vec<Stretch>, Problem> {
        let id = run.clone();
        if let Some(map) = self.core.query(move |core, _| core.map(&id)).await? {
            return Ok(map);
        }
        let run = self.status(run).await?.run;
        let records = self.state.scan(&stored::run_prefix(&run)).await?;
        decode(move || stored::map(&run, &records)).await
    }

    async fn stored_bundles(&self, run: &RunId) -> Result<Vec<BundleStatus>, Problem> {
        let (records, run) = (self.state.scan(&stored::run_prefix(run)).await?, run.clone());
        decode(move || stored::bundles(&run, &records)).await
    }

    pub async fn bundle(&self, run: &RunId, bundle: BundleId) -> Result<BundleDetail, Problem> {
        let id = run.clone();
        if let Some(detail) = self.core.query(move |core, _| core.bundle(&id, bundle)).await? {
            return detail;
        }
        let run = self.status(run).await?.run;
        let mut records = Vec::new();
        for key in stored::bundle_keys(&run, bundle) {
            records.extend(look_up(&self.state, Lookup::Key(key)).await?);
        }
        decode(move || stored::bundle(&run, bundle, &records)).await?
    }

    pub async fn function(&self, run: &RunId) -> Result<FunctionRun, Problem> {
        let status = self.status(run).await?;
        let records = look_up(&self.state, Lookup::Key(stored::spec_key(run))).await?;
        decode(move || stored::function(&status, &records)).await?.ok_or_else(|| {
            Problem::invalid(format!(
                "run `{run}` is a rollback or a repair, and has no function of its own"
            ))
        })
    }

    pub async fn sources(&self, run: &RunId) -> Result<Vec<TableName>, Problem> {
        let run = self.status(run).await?.run;
        let records = look_up(&self.state, Lookup::Key(stored::spec_key(&run))).await?;
        decode(move || stored::sources(&run, &records)).await
    }

    /// Each run's status, and the record at its [`stored::spec_key`].
    pub async fn specs(&self, runs: Vec<RunId>) -> Result<Vec<(RunStatus, Vec<Record>)>, Problem> {
        let each = stream::iter(runs).map(|run| async move {
            let status = self.status(&run).await?;
            Ok((status, look_up(&self.state, Lookup::Key(stored::spec_key(&run))).await?))
        });
        each.buffered(SPECS_AT_ONCE).try_collect().await
    }

    pub async fn lock(&self, run: &RunId, function: &Function) -> Result<Option<String>, Problem> {
        self.stored_lock(self.status(run).await?.run, function).await
    }

    async fn stored_lock(
        &self,
        run: RunId,
        function: &Function,
    ) -> Result<Option<String>, Problem> {
        let function = function.clone();
        let records = look_up(&self.state, Lookup::Key(stored::spec_key(&run))).await?;
        decode(move || stored::lock(&run, &function, &records)).await
    }

    /// The digests of one hash that runs of a Python `function` have had.
    pub async fn single_hashes(&self, function: &Function) -> Result<Vec<String>, Problem> {
        // The oldest run with each. An undo has the digest of an older run.
        let (mut oldest, mut query) = (BTreeMap::new(), ListQuery::default());
        loop {
            let page = self.list(query).await?;
            let next = page.get(query.newest - 1).map(|last| last.seq);
            let single = page.into_iter().filter(|it| !it.digest.contains('+'));
            oldest.extend(single.map(|it| (it.digest, it.run)));
            let Some(before) = next else { break };
            query.before = before;
        }
        let each = stream::iter(oldest).map(|(digest, run)| async move {
            Ok(self.stored_lock(run, function).await?.map(|_| digest))
        });
        let found: Result<Vec<_>, Problem> = each.buffered(SPECS_AT_ONCE).try_collect().await;
        Ok(found?.into_iter().flatten().collect())
    }

    pub async fn columns(&self, run: &RunId) -> Result<Vec<Column>, Problem> {
        let run = self.status(run).await?.run;
        let records = look_up(&self.state, Lookup::Key(stored::spec_key(&run))).await?;
        decode(move || stored::columns(&run, &records)).await
    }

    pub async fn logs(&self, run: &RunId) -> Result<RunLogs, Problem> {
        self.status(run).await?;
        let records = self.state.scan(&stored::logs_prefix(run)).await?;
        decode(move || stored::logs(&records)).await
    }
}

/// A run may have a million records, which is too many for a thread that also serves heartbeats.
async fn decode<T: Send + 'static>(
    decode: impl FnOnce() -> Result<T, stored::Corrupt> + Send + 'static,
) -> Result<T, Problem> {
    spawn_blocking(decode).await.map_err(stopping)?.map_err(|corrupt| {
        tracing::error!(%corrupt, "a stored record cannot be read");
        Problem::unavailable(format!("the scheduler cannot read its stored state: {corrupt}"))
    })
}
