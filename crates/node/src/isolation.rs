//! Finds out whether the keys that workers and analysts hold reach the state, by trying them.
//!
//! Whoever can write the state can forge tokens and commits.

use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{ObjectStoreExt, Result};
use rebundle_model::Problem;
use rebundle_model::api::nodes::Role;
use rebundle_model::connection::StoreAccess;
use rebundle_s3::{ErrorKind, Refusal};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::Settings;
use crate::settings::KeyPair;

const HINT: &str = "keep the state in a bucket of its own, which only the keys under \
    `[state_store]` can use. If you trust every worker and analyst as you do the operator, pass \
    `--allow-shared-state` to `init`, or set `allow_shared_state = true` in a node's settings";

/// Clients for the state bucket: with its own keys, and with those that should be refused.
pub(crate) struct Isolation {
    owner: AmazonS3,
    workers: Option<AmazonS3>,
    analysts: Option<AmazonS3>,
    bucket: String,
}

impl Isolation {
    pub fn of(settings: &Settings) -> Result<Self, Problem> {
        let state = settings.state_access();
        let workers = match settings.store.credentials {
            None => Some(KeyPair::from(settings.store.clone()).to(state)),
            Some(_) if settings.state_store.is_none() => Some(settings.store.clone()),
            // Workers' machines have a role of their own, which each tries: see `StatePlace`.
            Some(_) => None,
        };
        let analysts = settings.read_only_store.as_ref().map(|keys| keys.to(&settings.store));
        let with = |access: Option<StoreAccess>| {
            let access = access.filter(|_| !settings.allow_shared_state);
            access.as_ref().map(rebundle_s3::connect).transpose()
        };
        Ok(Self {
            owner: rebundle_s3::connect(state)?,
            workers: with(workers)?,
            analysts: with(analysts.map(|access| KeyPair::from(access).to(state)))?,
            bucket: state.bucket.clone(),
        })
    }

    /// What workers' or analysts' keys can do that they should not.
    pub async fn breach(&self) -> Result<Option<Problem>> {
        match self.try_keys(&self.workers, "workers' keys, `store`,").await? {
            None => self.breach_by_analysts().await,
            found => Ok(found),
        }
    }

    pub async fn breach_by_analysts(&self) -> Result<Option<Problem>> {
        self.try_keys(&self.analysts, "analysts' keys, `read_only_store`,").await
    }

    async fn try_keys(&self, client: &Option<AmazonS3>, whose: &str) -> Result<Option<Problem>> {
        let Some(client) = client else { return Ok(None) };
        // A role that cannot be assumed today says nothing of what it may do.
        client.credentials().get_credential().await?;
        let path = probe();
        self.owner.put(&path, "".into()).await?;
        let (write, read) = tokio::join!(client.put(&path, "".into()), client.get(&path));
        self.owner.delete(&path).await?;
        Ok(breach(whose, &self.bucket, is_allowed(write)?, is_allowed(read)?))
    }
}

fn breach(whose: &str, bucket: &str, writes: bool, reads: bool) -> Option<Problem> {
    let can = if writes { "write" } else { "read" };
    let message = format!("{whose} can {can} the cluster's state in bucket `{bucket}`");
    (writes || reads).then(|| Problem::conflict(message).hint(HINT))
}

/// Where the state is, without keys. A scheduler tells each worker that joins.
#[derive(Clone, Serialize, Deserialize)]
pub struct StatePlace(StoreAccess);

impl StatePlace {
    /// None if workers may reach it, or share its bucket.
    pub(crate) fn of(settings: &Settings) -> Option<Self> {
        let state = settings.state_store.as_ref();
        let state = state.filter(|_| !settings.allow_shared_state)?;
        Some(Self(KeyPair::default().to(state)))
    }

    /// What this machine's role can do there. A store that it cannot reach is as good as closed.
    pub async fn breach_by_role(&self, worker: &Settings) -> Option<Problem> {
        if worker.store.credentials.is_none() || worker.allow_shared_state {
            return None;
        }
        let client = rebundle_s3::connect(&KeyPair::from(worker.store.clone()).to(&self.0)).ok()?;
        let (probe, folder) = (probe(), format!("state/{}/{}", worker.cluster, Role::Scheduler));
        let writes = client.put(&probe, "".into()).await.is_ok();
        if writes {
            let _litter_at_worst = client.delete(&probe).await;
        }
        let reads = client.head(&format!("{folder}/lease.json").into()).await.is_ok();
        breach("this worker's role", &self.0.bucket, writes, reads)
    }
}

/// Beside the state, so that a policy for its prefix covers it.
fn probe() -> Path {
    format!("state/probes/{}", Uuid::new_v4()).into()
}

pub(crate) fn is_allowed<T>(outcome: Result<T>) -> Result<bool> {
    match outcome {
        Ok(_) => Ok(true),
        Err(error) if ErrorKind::of(&error) == ErrorKind::Refused(Refusal::Keys) => Ok(false),
        Err(error) => Err(error),
    }
}
