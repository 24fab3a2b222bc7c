//! What a node checks of a store before it trusts it.
//!
//! Only a definite answer halts a node. A store that is down, slow or full delays it.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use object_store::path::Path;
use object_store::{
    Attribute, Attributes, Error, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion,
};
use rebundle_model::FORMAT_VERSION;
use rebundle_model::connection::StoreAccess;
use rebundle_s3::{Creation, ErrorKind, Refusal, create_if_absent, verifies_checksums};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{Halt, Settings};

pub(crate) const IDENTITY: &str = "identity.json";
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A store of several machines can answer 404 for a moment while one of them restarts.
const LOOKS_BEFORE_EMPTY: u32 = 3;
const RACERS: usize = 8;
const RACES: usize = 3;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Identity {
    format: u32,
    /// Optional only so that a newer format is reported as such, whatever its fields.
    cluster: Option<Uuid>,
}

/// Checks that the data bucket is this cluster's, in a format that this release knows.
pub async fn verify_identity(settings: &Settings) -> Result<(), Halt> {
    let store = rebundle_s3::connect(&settings.store)?;
    Bucket::new(&store, &settings.store).belongs_to(settings.cluster).await
}

/// A bucket under examination.
pub struct Bucket<'a> {
    store: &'a dyn ObjectStore,
    name: String,
}

impl<'a> Bucket<'a> {
    pub fn new(store: &'a dyn ObjectStore, access: &StoreAccess) -> Self {
        Self { store, name: format!("bucket `{}` at {}", access.bucket, access.endpoint) }
    }

    pub async fn belongs_to(&self, cluster: Uuid) -> Result<(), Halt> {
        let name = &self.name;
        for _ in 0..LOOKS_BEFORE_EMPTY {
            let Some(found) = self.identity().await? else {
                tokio::time::sleep(RETRY_PAUSE).await;
                continue;
            };
            return match found {
                Identity { format, .. } if format > FORMAT_VERSION => {
                    Err(newer_format(name, format))
                }
                Identity { cluster: other, .. } if other != Some(cluster) => Err(Halt::new(
                    format!("{name} belongs to another cluster, {}", other.unwrap_or_default()),
                    format!("this node's `cluster_id` is {cluster}: check its endpoint and bucket"),
                )),
                Identity { .. } => Ok(()),
            };
        }
        Err(Halt::new(
            format!("{name} is empty: it holds no cluster"),
            "check the endpoint and bucket, and that the store has its disk. Only for a new \
             cluster, run `rebundle init`",
        ))
    }

    pub(crate) async fn is_free_for(&self, cluster: Uuid) -> Result<(), Halt> {
        let is_taken = self.identity().await?.is_some_and(|found| found.cluster != Some(cluster));
        if is_taken { Err(self.occupied()) } else { Ok(()) }
    }

    /// Marks the bucket as `cluster`'s, unless it is another's.
    pub(crate) async fn assign_to(&self, cluster: Uuid) -> Result<(), Halt> {
        let identity = Identity { format: FORMAT_VERSION, cluster: Some(cluster) };
        let (path, body) = (Path::from(IDENTITY), json(&identity));
        let _either = self.patiently(|| create_if_absent(self.store, &path, body.clone())).await?;
        if self.identity().await? == Some(identity) { Ok(()) } else { Err(self.occupied()) }
    }

    /// Makes every older release refuse the bucket from now on.
    pub(crate) async fn raise_format(&self) -> Result<(), Halt> {
        let path = Path::from(IDENTITY);
        let raise = || async {
            let found = self.store.get(&path).await?;
            let ObjectMeta { e_tag, version, .. } = found.meta.clone();
            // One that cannot be read was written by a later release, since this node started.
            let identity = serde_json::from_slice::<Identity>(&found.bytes().await?).ok();
            if let Some(old) = identity.filter(|identity| identity.format < FORMAT_VERSION) {
                let raised = json(&Identity { format: FORMAT_VERSION, ..old });
                let unchanged = PutMode::Update(UpdateVersion { e_tag, version });
                self.store.put_opts(&path, raised.into(), unchanged.into()).await?;
            }
            Ok(())
        };
        self.patiently(raise).await
    }

    fn occupied(&self) -> Halt {
        Halt::new(
            format!("{} already holds a cluster", self.name),
            "use that cluster's settings files, or give the new one an empty bucket",
        )
    }

    async fn identity(&self) -> Result<Option<Identity>, Halt> {
        let read = || async {
            match self.store.get(&IDENTITY.into()).await {
                Ok(found) => found.bytes().await.map(Some),
                Err(Error::NotFound { .. }) => Ok(None),
                Err(error) => Err(error),
            }
        };
        let Some(bytes) = self.patiently(read).await? else { return Ok(None) };
        serde_json::from_slice(&bytes).map(Some).map_err(|error| {
            Halt::new(
                format!("`{IDENTITY}` in {} is not a cluster's identity: {error}", self.name),
                "check the endpoint and bucket",
            )
        })
    }

    /// Tries what the cluster needs of either bucket. This finds a store that lacks it; it proves
    /// none correct.
    pub(crate) async fn is_fit(&self) -> Result<(), Halt> {
        self.can_fence().await?;
        let (name, path) = (&self.name, probe());
        if !self.patiently(|| verifies_checksums(self.store, &path)).await? {
            let _litter_at_worst = self.store.delete(&path).await;
            return Err(Halt::new(
                format!("{name} stored an upload that fails its checksum"),
                "use a store that verifies `x-amz-checksum-crc64nvme`, such as Amazon S3, or MinIO \
                 from RELEASE.2025-01-20",
            ));
        }
        let stored = self.patiently(|| self.store.put(&path, "".into())).await?;
        if stored.version.is_some_and(|version| version != "null") {
            tracing::warn!(
                "{name} is versioned, so it keeps all that is overwritten or collected, and S3 \
                 throttles a bucket with millions of versions of one key. Give it a lifecycle rule \
                 that expires noncurrent versions, unless it has one"
            );
        }
        self.patiently(|| self.store.delete(&path)).await
    }

    /// Tries what fencing, and writing a file only once, rest on.
    pub async fn can_fence(&self) -> Result<(), Halt> {
        for _ in 0..RACES {
            let path = probe();
            let flaw = self.find_flaw(&path).await?;
            let deleted = self.patiently(|| self.store.delete(&path)).await;
            if let Some(flaw) = flaw {
                return Err(Halt::new(
                    format!("{} cannot keep state safely: {flaw}", self.name),
                    "use a store with atomic conditional PUT and user metadata, such as Amazon S3 \
                     or MinIO",
                ));
            }
            deleted?;
        }
        Ok(())
    }

    /// Each request is retried alone, so this also gets through a store that fails many of them.
    async fn find_flaw(&self, path: &Path) -> Result<Option<&'static str>, Halt> {
        let store = self.store;
        let racer = |_| self.patiently(|| create_if_absent(store, path, Bytes::from("raced")));
        let outcomes = try_join_all((0..RACERS).map(racer)).await?;
        if outcomes.iter().filter(|&&outcome| outcome == Creation::Created).count() > 1 {
            return Ok(Some("its conditional PUT let several writers create one object"));
        }

        let raced = self.patiently(|| store.head(path)).await?;
        let key = Attribute::Metadata("probe".into());
        let marked = Attributes::from_iter([(key.clone(), "kept")]);
        self.patiently(|| store.put_opts(path, "replaced".into(), marked.clone().into())).await?;
        if self.patiently(|| store.get(path)).await?.attributes.get(&key).is_none() {
            return Ok(Some("it drops objects' user metadata"));
        }

        let stale = PutMode::Update(UpdateVersion { e_tag: raced.e_tag, version: raced.version });
        let overwrite = || async {
            match store.put_opts(path, "stale".into(), stale.clone().into()).await {
                Ok(_) => Ok(Some("its conditional PUT replaced an object that had changed")),
                Err(Error::Precondition { .. }) => Ok(None),
                Err(error) => Err(error),
            }
        };
        self.patiently(overwrite).await
    }

    /// Repeats `attempt` until the store either does it or definitely refuses.
    pub(crate) async fn patiently<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, Halt>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let name = &self.name;
        let mut not_found = 0;
        loop {
            let mut outcome = std::pin::pin!(attempt());
            // The client retries for a long time in silence, and the operator is watching.
            let outcome = loop {
                match tokio::time::timeout(Duration::from_secs(3), &mut outcome).await {
                    Ok(outcome) => break outcome,
                    Err(_) => tracing::warn!("waiting for {name}"),
                }
            };
            let error = match outcome {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            match ErrorKind::of(&error) {
                ErrorKind::Refused(refusal) => {
                    tracing::error!(cause = rebundle_s3::cause(&error), "cannot use {name}");
                    let message = match refusal {
                        Refusal::Keys => format!("{name} refused this node's keys"),
                        Refusal::Region => format!("{name} is in another region"),
                        Refusal::Archived | Refusal::Request => {
                            format!("{name} refused a request: {error}")
                        }
                    };
                    return Err(Halt::new(message, refusal.hint()));
                }
                ErrorKind::Missing(_) if not_found == LOOKS_BEFORE_EMPTY => {
                    return Err(Halt::new(format!("{name} does not exist"), "create it first"));
                }
                ErrorKind::Missing(_) => not_found += 1,
                ErrorKind::Changed | ErrorKind::Throttled | ErrorKind::Transient => {
                    tracing::warn!(%error, "waiting for {name}");
                }
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

pub(crate) fn newer_format(what: &str, format: u32) -> Halt {
    Halt::new(
        format!(
            "{what} is in stored format {format}, and this release knows only up to {FORMAT_VERSION}"
        ),
        "upgrade rebundle on this machine",
    )
}

fn probe() -> Path {
    Path::from(format!("probes/{}", Uuid::new_v4()))
}

/// The stored form of the few objects that are kept outside a role's state.
pub(crate) fn json(record: &impl Serialize) -> Bytes {
    serde_json::to_vec(record).expect("records have only string keys").into()
}
