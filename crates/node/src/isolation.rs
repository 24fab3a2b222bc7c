//! Finds out whether the keys that workers and analysts hold reach the state, by trying them.
//!
//! Whoever can write the state can forge tokens and commits.

use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{ObjectStoreExt, Result};
use rebundle_model::Problem;
use rebundle_model::connection::StoreAccess;
use rebundle_s3::{ErrorKind, Refusal};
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
            // Workers' machines have a role of their own, which cannot be tried from this one.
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
        // Beside the state, so that a policy for its prefix covers it.
        let path = Path::from(format!("state/probes/{}", Uuid::new_v4()));
        self.owner.put(&path, "".into()).await?;
        let (write, read) = tokio::join!(client.put(&path, "".into()), client.get(&path));
        self.owner.delete(&path).await?;
        let can = match (is_allowed(write)?, is_allowed(read)?) {
            (true, _) => "write",
            (false, true) => "read",
            (false, false) => return Ok(None),
        };
        let message = format!("{whose} can {can} the cluster's state in bucket `{}`", self.bucket);
        Ok(Some(Problem::conflict(message).hint(HINT)))
    }
}

pub(crate) fn is_allowed<T>(outcome: Result<T>) -> Result<bool> {
    match outcome {
        Ok(_) => Ok(true),
        Err(error) if ErrorKind::of(&error) == ErrorKind::Refused(Refusal::Keys) => Ok(false),
        Err(error) => Err(error),
    }
}
