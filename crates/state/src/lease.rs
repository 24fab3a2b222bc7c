//! Decides who tries to take over, and when. No promise rests on it.
//!
//! The active process rewrites one small object every second. A standby claims that object once
//! it has stopped changing: soon if its holder is gone or does not answer, otherwise after a long wait.
//! Silence is counted in the standby's own successful requests, never on a clock, so a store that
//! is down, slow or full, or a machine that stalls as a whole, deposes nobody.
//!
//! A rewrite that is cut off can destroy the object. That is only silence, and the lease then moves
//! on to a new key, the next generation. A store may also serve an old version of it. That too is
//! only silence, unless the state has lost an object as well.

use std::sync::Arc;
use std::time::Duration;

use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use parking_lot::Mutex;
use rebundle_model::api::nodes::Role;
use rebundle_settings::Halt;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use uuid::Uuid;

use crate::checks::json;
use crate::probe::Probe;
use crate::unacknowledged::Unacknowledged;
use crate::{Ended, Term, home};

pub(crate) const RENEW_EVERY: Duration = Duration::from_secs(1);
const POLL_EVERY: Duration = Duration::from_millis(500);
/// Polls without a change, before a standby asks whether the holder's process is gone.
const POLLS_IF_GONE: u32 = 3;
/// Polls without a change or an answer to a probe. A late request to the store stops only the first.
const POLLS_IF_FROZEN: u32 = 5;
/// Polls without a change, before a holder that may be alive loses the lease.
const POLLS_IF_SILENT: u32 = 16;
/// No standby claims a lease this soon after a renewal was sent, since its polls take longer.
const FRESH_FOR: Duration = POLL_EVERY.saturating_mul(POLLS_IF_GONE);
/// A request that hangs on a dead connection must not use up the holder's time.
const FIRST_RENEWAL_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a lease must be unreadable, on a store that lists it promptly, before a standby gives it
/// up. A machine of a store denies objects for up to 15 s after its restart.
const LOST_AFTER: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    /// Every write adds one.
    serial: u64,
    holder: Option<Holder>,
    /// The key of the state's newest object at the time.
    stored: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Holder {
    term: Uuid,
    url: String,
}

/// The record as it was stored at one moment.
pub(crate) struct Sighting {
    generation: u64,
    record: Record,
    /// None if the object is lost.
    version: Option<UpdateVersion>,
}

/// When this process sent the latest renewal that was stored.
#[derive(Clone, Default)]
pub(crate) struct Renewal(Arc<Mutex<Option<Instant>>>);

impl Renewal {
    /// Whether no takeover can have begun, if the clocks run at one speed. That may save a wait, but
    /// never a check.
    pub fn is_fresh(&self) -> bool {
        self.0.lock().is_some_and(|sent| sent.elapsed() < FRESH_FOR)
    }
}

#[derive(Clone)]
pub(crate) struct LeaderLease {
    store: Arc<dyn ObjectStore>,
    folder: Path,
    role: Role,
    generation: u64,
    /// The highest that has been seen in this generation.
    highest_serial: u64,
    /// An object that the state had when the lease was at its highest.
    stored_by_then: Option<Path>,
    /// How long a read may take. It grows on a slow store.
    patience: Duration,
    pub renewal: Renewal,
}

impl LeaderLease {
    pub fn new(store: Arc<dyn ObjectStore>, folder: Path, role: Role) -> Self {
        Self {
            store,
            folder,
            role,
            generation: 0,
            highest_serial: 0,
            stored_by_then: None,
            patience: FIRST_RENEWAL_TIMEOUT,
            renewal: Renewal::default(),
        }
    }

    fn path(&self, generation: u64) -> Path {
        match generation {
            0 => self.folder.clone().join("lease.json"),
            later => self.folder.clone().join(format!("{later}.lease.json")),
        }
    }

    /// Only if absent, or a late copy would vacate the lease.
    pub async fn create(&self) -> object_store::Result<()> {
        let vacant = json(&Record::default());
        rebundle_s3::create(&*self.store, &self.path(0), vacant.into()).await.map(drop)
    }

    pub async fn wait_for_vacancy(&mut self, own_url: &str) -> Result<Sighting, Halt> {
        let (mut last, mut unchanged) = (None, 0);
        let (mut pause, mut probing) = (Duration::ZERO, None::<Probe>);
        let mut lost_since = None;
        loop {
            sleep(std::mem::replace(&mut pause, POLL_EVERY)).await;
            // A generation that has been left may still be readable, and would seem silent.
            if (last.is_none() || unchanged >= POLLS_IF_GONE - 1)
                && self.find_generation().await? == Some(true)
            {
                last = None;
            }
            let seen = self.look().await?;
            if seen.as_ref().is_none_or(|seen| seen.version.is_some()) {
                lost_since = None;
            }
            let Some(seen) = seen else { continue };
            if seen.version.is_none() {
                if lost_since.get_or_insert_with(Instant::now).elapsed() >= LOST_AFTER {
                    tracing::warn!("the {}'s lease is lost; taking over", self.role);
                    return Ok(seen);
                }
                continue;
            }
            let Some(holder) = &seen.record.holder else {
                if self.state_is_whole(&seen, None).await? {
                    return Ok(seen);
                }
                continue;
            };
            let same = last.replace(seen.record.serial) == Some(seen.record.serial);
            unchanged = if same { unchanged + 1 } else { 0 };
            probing.take_if(|probe| probe.url() != holder.url);
            let probe = probing.get_or_insert_with(|| Probe::new(&holder.url));
            probe.poll();
            if unchanged < POLLS_IF_GONE {
                continue;
            }
            // We listen at `own_url`, so a holder that did is our predecessor.
            let is_gone = holder.url == own_url || probe.is_refused;
            let is_frozen = probe.silent_polls.min(Some(unchanged)) >= Some(POLLS_IF_FROZEN);
            if is_gone || is_frozen || unchanged >= POLLS_IF_SILENT {
                if !self.state_is_whole(&seen, None).await? {
                    continue;
                }
                tracing::info!(
                    from = holder.url,
                    "the active {} is silent; taking over",
                    self.role
                );
                return Ok(seen);
            }
            // The holder can only be blamed for not writing while writing works.
            if self.store.put(&self.folder.clone().join("probe"), "".into()).await.is_err() {
                unchanged -= 1;
            }
        }
    }

    /// Of all who saw the same vacancy, at most one gets the lease.
    pub async fn claim(&mut self, vacancy: Sighting, term: Uuid, url: &str) -> Option<Held> {
        let holder = Holder { term, url: url.into() };
        let seen = match self.replace(&vacancy, &holder, None).await {
            Some(seen) => seen,
            // It may have been written all the same. A halt will show again at the next poll.
            None => self.look().await.ok()??,
        };
        (seen.record.holder.as_ref() == Some(&holder)).then(|| Held {
            lease: self.clone(),
            holder,
            seen,
        })
    }

    /// None if the write lost, failed, or has an unknown fate.
    async fn replace(
        &mut self,
        old: &Sighting,
        holder: &Holder,
        stored: Option<&Path>,
    ) -> Option<Sighting> {
        let serial = old.record.serial.max(self.highest_serial) + 1;
        let record =
            Record { serial, holder: Some(holder.clone()), stored: stored.map(Path::to_string) };
        let generation = old.generation + u64::from(old.version.is_none());
        let condition = old.version.clone().map_or(PutMode::Create, PutMode::Update);
        let sent = Instant::now();
        match self
            .store
            .put_opts(&self.path(generation), json(&record).into(), condition.into())
            .await
        {
            Ok(written) => {
                (self.generation, self.highest_serial) = (generation, record.serial);
                self.stored_by_then = stored.cloned();
                *self.renewal.0.lock() = Some(sent);
                Some(Sighting { generation, record, version: Some(written.into()) })
            }
            Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => None,
            Err(error) => {
                tracing::warn!(%error, "cannot write the lease");
                None
            }
        }
    }

    /// Whether the lease is older than one that was stored.
    fn is_set_back(&self, seen: &Sighting) -> bool {
        seen.version.is_some() && seen.record.serial < self.highest_serial
    }

    /// Halts if the state has gone back with the lease. False when the store cannot say.
    async fn state_is_whole(&self, seen: &Sighting, newest: Option<&Path>) -> Result<bool, Halt> {
        if !self.is_set_back(seen) {
            return Ok(true);
        }
        for path in self.stored_by_then.iter().chain(newest) {
            match rebundle_s3::is_listed(&*self.store, path).await {
                Ok(true) => {}
                Ok(false) => {
                    return Err(Halt::gone_back(format_args!(
                        "the {}'s lease was at write {} and is now at {}, and {path} is missing",
                        self.role, self.highest_serial, seen.record.serial
                    )));
                }
                Err(_) => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Moves to the newest generation, and says whether that is another. None when the store
    /// cannot say.
    async fn find_generation(&mut self) -> Result<Option<bool>, Halt> {
        let listing = self.store.list_with_delimiter(Some(&self.folder));
        let Ok(Ok(listing)) = timeout(self.patience, listing).await else { return Ok(None) };
        if listing.common_prefixes.is_empty() {
            return Err(home::missing(self.role));
        }
        let generation = |name: &str| name.strip_suffix(".lease.json")?.parse().ok();
        let listed = listing.objects.iter().filter_map(|it| generation(it.location.filename()?));
        let newer = listed.max().filter(|newest| *newest > self.generation);
        if let Some(newer) = newer {
            (self.generation, self.highest_serial) = (newer, 0);
        }
        Ok(Some(newer.is_some()))
    }

    /// None when the store cannot say.
    async fn look(&mut self) -> Result<Option<Sighting>, Halt> {
        let read = async {
            let found = self.store.get(&self.path(self.generation)).await?;
            let (e_tag, version) = (found.meta.e_tag.clone(), found.meta.version.clone());
            Ok::<_, Error>((found.bytes().await?, UpdateVersion { e_tag, version }))
        };
        let read = timeout(self.patience, read).await.map_err(|late| late.to_string());
        if read.is_err() {
            self.patience = (2 * self.patience).min(2 * LOST_AFTER);
        }
        let (bytes, version) = match read.and_then(|read| read.map_err(|it| it.to_string())) {
            Ok(found) => found,
            Err(error) => {
                tracing::warn!(error, "cannot read the lease");
                let is_lost = self.find_generation().await? == Some(false);
                let (generation, record) = (self.generation, Record::default());
                return Ok(is_lost.then_some(Sighting { generation, record, version: None }));
            }
        };
        let record: Record = serde_json::from_slice(&bytes).map_err(|error| {
            let message = format!("{} is damaged: {error}", self.path(self.generation));
            Halt::new(
                message,
                "stop this role's nodes and replace its contents with {\"serial\": 0}",
            )
        })?;
        if record.serial > self.highest_serial {
            self.highest_serial = record.serial;
            self.stored_by_then = record.stored.as_deref().map(Path::from);
        }
        Ok(Some(Sighting { generation: self.generation, record, version: Some(version) }))
    }
}

pub(crate) struct Held {
    lease: LeaderLease,
    holder: Holder,
    seen: Sighting,
}

impl Held {
    /// Renews for as long as the term lasts, and ends it if another process claims the lease.
    pub async fn keep(mut self, term: Term, unacknowledged: Arc<Unacknowledged>) {
        tokio::select! {
            _ = term.over() => {}
            reason = self.renew_until_lost(&unacknowledged) => term.end(reason),
        }
    }

    async fn renew_until_lost(&mut self, unacknowledged: &Unacknowledged) -> Ended {
        let mut patience = FIRST_RENEWAL_TIMEOUT;
        sleep(RENEW_EVERY).await;
        loop {
            match timeout(patience, self.renew(unacknowledged)).await {
                Ok(Err(ended)) => return ended,
                Ok(Ok(())) => {
                    patience = FIRST_RENEWAL_TIMEOUT;
                    sleep(RENEW_EVERY).await;
                }
                // On a store that is merely slow, some attempt has to be given enough time.
                Err(_) => patience = patience.saturating_mul(2),
            }
        }
    }

    async fn renew(&mut self, unacknowledged: &Unacknowledged) -> Result<(), Ended> {
        let last_stored = unacknowledged.last_stored.lock().clone();
        let newest = last_stored.as_ref();
        if let Some(seen) = self.lease.replace(&self.seen, &self.holder, newest).await {
            self.seen = seen;
            return Ok(());
        }
        let Some(seen) = self.lease.look().await.map_err(Ended::Halted)? else { return Ok(()) };
        if self.lease.is_set_back(&seen) {
            if self.lease.state_is_whole(&seen, newest).await.map_err(Ended::Halted)? {
                // The next renewal mends the lease.
                self.seen = seen;
            }
            return Ok(());
        }
        match &seen.record.holder {
            Some(other) if *other != self.holder => {
                Err(Ended::Deposed(format!("{} has taken over", other.url)))
            }
            _ => {
                self.seen = seen;
                Ok(())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn a_late_copy_of_inits_write_does_not_halt_the_holder() {
        let store = Arc::new(InMemory::new());
        store.put(&"state/db/manifest".into(), "".into()).await.unwrap();
        let mut lease = LeaderLease::new(store, "state".into(), Role::Catalog);
        lease.create().await.unwrap();
        let vacancy = lease.wait_for_vacancy("here").await.unwrap();
        let mut held = lease.claim(vacancy, Uuid::nil(), "here").await.unwrap();
        lease.create().await.unwrap();
        assert!(held.renew(&Unacknowledged::default()).await.is_ok());
    }
}
