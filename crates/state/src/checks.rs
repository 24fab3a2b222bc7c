//! What a node checks of a store before it trusts it.
//!
//! Only a definite answer, given more than once, halts a node. A store that is down, slow or full delays it.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use object_store::path::Path;
use object_store::{
    Attribute, Error, GetOptions, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion,
};
use rebundle_model::FORMAT_VERSION;
use rebundle_model::connection::StoreAccess;
use rebundle_s3::{Creation, ErrorKind, Missing, Refusal, create, verifies_checksums};
use rebundle_settings::{Halt, Settings};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use uuid::Uuid;

use crate::register::Register;

/// Where every release looks for a bucket's identity.
pub const IDENTITY: &str = "identity.json";
/// The register that stands in for it, since a write that is cut off can destroy that object.
const IDENTITY_REGISTER: &str = "identity";
/// How long that object may take before the register is asked as well.
const IDENTITY_PATIENCE: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How often the store must refuse, or say that it has no such bucket.
const LOOKS_BEFORE_A_VERDICT: u32 = 3;
/// The same for any other 404, which a machine of a store gives for a while after its restart.
const LOOKS_BEFORE_NO_STORE: u32 = 60;
const RACERS: usize = 8;
const RACES: usize = 3;
/// The fresh probes in which a flaw may show again. One that takes a race shows in only some.
const SECOND_LOOKS: usize = 30;

/// What one probe has found wrong with a store.
type Flaw = Option<&'static str>;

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

/// None if the store says, while `work` waits, that the bucket has no room.
pub async fn unless_full<T>(access: &StoreAccess, work: impl Future<Output = T>) -> Option<T> {
    let full = async {
        let mut answers = 0;
        while answers < LOOKS_BEFORE_A_VERDICT {
            tokio::time::sleep(2 * RETRY_PAUSE).await;
            answers = if rebundle_s3::is_full(access, &probe()).await { answers + 1 } else { 0 };
        }
    };
    tokio::select! {
        done = work => Some(done),
        () = full => None,
    }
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

    pub fn of_state(store: &'a dyn ObjectStore) -> Self {
        Self { store, name: "the state's bucket".into() }
    }

    pub async fn belongs_to(&self, cluster: Uuid) -> Result<(), Halt> {
        let name = &self.name;
        match self.identity().await? {
            Some(Identity { format, .. }) if format > FORMAT_VERSION => {
                Err(newer_format(name, format))
            }
            Some(Identity { cluster: other, .. }) if other != Some(cluster) => Err(Halt::new(
                format!("{name} belongs to another cluster, {}", other.unwrap_or_default()),
                format!("this node's `cluster_id` is {cluster}: check its endpoint and bucket"),
            )),
            Some(_) => Ok(()),
            None => Err(Halt::new(
                format!("{name} is empty: it holds no cluster"),
                "check the endpoint and bucket, and that the store has its disk. Only for a new \
                 cluster, run `rebundle init`",
            )),
        }
    }

    pub async fn has_reached_format(&self, format: u32) -> Result<bool, Halt> {
        Ok(self.identity().await?.is_some_and(|found| found.format >= format))
    }

    pub async fn is_free_for(&self, cluster: Uuid) -> Result<(), Halt> {
        let is_taken = self.identity().await?.is_some_and(|found| found.cluster != Some(cluster));
        if is_taken { Err(self.occupied()) } else { Ok(()) }
    }

    /// Marks the bucket as `cluster`'s, unless it is another's.
    pub async fn assign_to(&self, cluster: Uuid) -> Result<(), Halt> {
        let identity = Identity { format: FORMAT_VERSION, cluster: Some(cluster) };
        let (path, body) = (Path::from(IDENTITY), json(&identity));
        let _any = self.patiently(|| create(self.store, &path, body.clone().into())).await?;
        if self.identity().await? != Some(identity) {
            return Err(self.occupied());
        }
        let register = self.register();
        self.patiently(|| register.update(|old| old.is_none().then(|| body.clone()))).await
    }

    /// Makes every older release refuse the bucket from now on.
    pub async fn raise_format(&self, cluster: Uuid) -> Result<(), Halt> {
        let raised = json(&Identity { format: FORMAT_VERSION, cluster: Some(cluster) });
        // One that cannot be parsed was written by a later release, since this node started.
        let is_older = |stored: &Bytes| {
            serde_json::from_slice::<Identity>(stored).is_ok_and(|it| it.format < FORMAT_VERSION)
        };
        let (register, path) = (self.register(), Path::from(IDENTITY));
        let raise = || async {
            register.update(|old| old.is_none_or(is_older).then(|| raised.clone())).await?;
            let condition = match timeout(IDENTITY_PATIENCE, self.store.get(&path)).await {
                Ok(Ok(found)) => {
                    let (e_tag, version) = (found.meta.e_tag.clone(), found.meta.version.clone());
                    if !is_older(&found.bytes().await?) {
                        return Ok(());
                    }
                    PutMode::Update(UpdateVersion { e_tag, version })
                }
                Ok(Err(Error::NotFound { .. })) => PutMode::Create,
                // An older release cannot read it either, and the next takeover looks again.
                Ok(Err(_)) | Err(_) => return Ok(()),
            };
            match self.store.put_opts(&path, raised.clone().into(), condition.into()).await {
                Ok(_) | Err(Error::AlreadyExists { .. }) => Ok(()),
                Err(error) => Err(error),
            }
        };
        self.patiently(raise).await
    }

    fn register(&self) -> Register<'a> {
        Register::new(self.store, IDENTITY_REGISTER.into())
    }

    fn occupied(&self) -> Halt {
        Halt::new(
            format!("{} already holds a cluster", self.name),
            "use that cluster's settings files, or give the new one an empty bucket",
        )
    }

    async fn identity(&self) -> Result<Option<Identity>, Halt> {
        let path = Path::from(IDENTITY);
        let read = || async {
            let mut object = std::pin::pin!(async {
                match rebundle_s3::get(self.store, &path, GetOptions::new()).await {
                    Ok(found) => found.bytes().await.map(Some),
                    Err(Error::NotFound { .. }) => Ok(None),
                    Err(error) => Err(error),
                }
            });
            let prompt = match timeout(IDENTITY_PATIENCE, &mut object).await {
                Ok(Ok(Some(bytes))) => return Ok(Some(bytes)),
                other => other.ok(),
            };
            match (self.register().read().await.map(|it| it.value), prompt) {
                (Ok(Some(bytes)), _) if !bytes.is_empty() => Ok(Some(bytes)),
                (Err(error), Some(Ok(None))) if is_passing(&error) => Err(error),
                (_, Some(outcome)) => outcome,
                (_, None) => object.await,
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
    pub async fn is_fit(&self) -> Result<(), Halt> {
        self.can_fence().await?;
        let (name, path) = (&self.name, probe());
        if !self.verifies_checksums().await? {
            return Err(Halt::new(
                format!("{name} stored an upload that fails its checksum"),
                "use a store that verifies `x-amz-checksum-crc64nvme`, such as Amazon S3, or MinIO \
                 from RELEASE.2025-01-20. For one that verifies `Content-MD5`, set \
                 `upload_checksum = \"md5\"`",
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

    pub async fn verifies_checksums(&self) -> Result<bool, Halt> {
        let path = probe();
        let verifies = self.patiently(|| verifies_checksums(self.store, &path)).await?;
        if !verifies {
            let _litter_at_worst = self.store.delete(&path).await;
        }
        Ok(verifies)
    }

    /// Tries what fencing, and writing a file only once, rest on.
    pub async fn can_fence(&self) -> Result<(), Halt> {
        self.halt_if_repeated(|| self.patiently(|| self.probe_metadata())).await?;
        self.still_excludes().await?;
        self.halt_if_repeated(|| self.probe_stale_update()).await
    }

    /// The part of that which a store can lose while it runs, as MinIO does with a second pool.
    pub async fn still_excludes(&self) -> Result<(), Halt> {
        self.halt_if_repeated(|| self.probe_race()).await
    }

    /// A probe whose own write was cut off can find its object gone, and so a condition that passes.
    async fn halt_if_repeated<F>(&self, probe: impl Fn() -> F) -> Result<(), Halt>
    where
        F: Future<Output = Result<Flaw, Halt>>,
    {
        let first = try_join_all((0..RACES).map(|_| probe())).await?;
        let Some(flaw) = first.into_iter().flatten().next() else { return Ok(()) };
        for _ in 0..SECOND_LOOKS {
            if probe().await?.is_some() {
                return Err(self.cannot_fence(flaw));
            }
        }
        tracing::warn!(
            "{} failed one probe, and passed the next {SECOND_LOOKS}: {flaw}",
            self.name
        );
        Ok(())
    }

    fn cannot_fence(&self, flaw: &str) -> Halt {
        Halt::new(
            format!("{} cannot keep state safely: {flaw}", self.name),
            "use a store with atomic conditional PUT and user metadata, such as Amazon S3, or MinIO \
             with one server pool",
        )
    }

    async fn probe_metadata(&self) -> object_store::Result<Flaw> {
        let path = probe();
        let _marked_either_way = create(self.store, &path, "marked".into()).await?;
        let found = self.store.get(&path).await;
        let _litter_at_worst = self.store.delete(&path).await;
        let is_kept =
            found?.attributes.iter().any(|(key, _)| matches!(key, Attribute::Metadata(_)));
        Ok((!is_kept).then_some("it drops objects' user metadata"))
    }

    async fn probe_race(&self) -> Result<Flaw, Halt> {
        let path = probe();
        let racer = |_| self.patiently(|| create(self.store, &path, "raced".into()));
        let outcomes = try_join_all((0..RACERS).map(racer)).await?;
        let _litter_at_worst = self.store.delete(&path).await;
        let winners = outcomes.iter().filter(|it| !matches!(it, Creation::Taken)).count();
        Ok((winners > 1).then_some("its conditional PUT let several writers create one object"))
    }

    /// The stale version is another object's, since an overwrite that is cut off can destroy one.
    async fn probe_stale_update(&self) -> Result<Flaw, Halt> {
        let (store, other, path) = (self.store, probe(), probe());
        let stale = self.patiently(|| store.put(&other, "earlier".into())).await?;
        let _there = self.patiently(|| create(store, &path, "later".into())).await?;
        let stale = PutMode::Update(stale.into());
        let update = || async {
            match store.put_opts(&path, "stale".into(), stale.clone().into()).await {
                Ok(_) => Ok(Some("its conditional PUT replaced an object that had changed")),
                Err(Error::Precondition { .. }) => Ok(None),
                Err(error) => Err(error),
            }
        };
        let flaw = self.patiently(update).await?;
        try_join_all([&other, &path].map(|path| self.patiently(|| store.delete(path)))).await?;
        Ok(flaw)
    }

    /// Repeats `attempt` until the store either does it or definitely refuses.
    pub async fn patiently<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, Halt>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let name = &self.name;
        let (mut refusals, mut not_found) = (0, 0);
        loop {
            let mut outcome = std::pin::pin!(attempt());
            // The client retries for a long time in silence, and the operator is watching.
            let outcome = loop {
                match timeout(Duration::from_secs(3), &mut outcome).await {
                    Ok(outcome) => break outcome,
                    Err(_) => tracing::warn!("waiting for {name}"),
                }
            };
            let error = match outcome {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            match ErrorKind::of(&error) {
                ErrorKind::Refused(_) if refusals < LOOKS_BEFORE_A_VERDICT => refusals += 1,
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
                ErrorKind::Missing(missing) => {
                    let looks = match missing {
                        Missing::Bucket => LOOKS_BEFORE_A_VERDICT,
                        Missing::Object => LOOKS_BEFORE_NO_STORE,
                    };
                    if not_found >= looks {
                        return Err(Halt::new(format!("{name} does not exist"), "create it first"));
                    }
                    not_found += 1;
                }
                ErrorKind::Changed
                | ErrorKind::Denied
                | ErrorKind::Throttled
                | ErrorKind::Transient => {
                    tracing::warn!(%error, "waiting for {name}");
                }
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

fn is_passing(error: &Error) -> bool {
    matches!(ErrorKind::of(error), ErrorKind::Denied | ErrorKind::Throttled | ErrorKind::Transient)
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
pub fn json(record: &impl Serialize) -> Bytes {
    serde_json::to_vec(record).expect("records have only string keys").into()
}
