//! The cluster's tokens: a register of hashes on the state store, which every node reads.
//!
//! A token is refused only on a reading that began after the request did, so a new one works at
//! once. An analyst's is accepted only on a recent reading, so a revoked one soon stops working.
//! The others are accepted on any reading, so that nodes get in even while the store is down.

mod old_place;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use object_store::ObjectStore;
use object_store::path::Path;
use rebundle_model::api::revisions::{Collection, ERA};
use rebundle_model::api::users::{NewUser, User};
use rebundle_model::connection::{Secret, StoreAccess};
use rebundle_model::{Problem, UnixMillis, UserName};
use rebundle_state::notes::Notes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use uuid::Uuid;

use super::Caller;
use super::traces::{CHANGES, REVOKED, Traces, trace};
use crate::Halt;
use crate::checks::{Bucket, json};
use crate::register::{self, Register};
use crate::settings::KeyPair;

/// How long an analyst's revoked token can go on working.
pub(super) const FRESH_FOR: Duration = Duration::from_secs(1);
/// How long anyone else's can, while the store is up.
const READ_EVERY: Duration = Duration::from_secs(5);
/// How long a request waits for the store before it is told to try again.
const STORE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// This much of a token's hash is public, and names it. The other 128 bits are not.
const ID_DIGITS: usize = 32;
const MAX_ANALYSTS: usize = 10_000;
const MAX_TOKENS_PER_ROLE: usize = 100;
const MAX_PATTERNS: usize = 100;
/// A revision that is more writes old than this is refused, whomever those concerned.
const WRITES_REMEMBERED: u64 = 1000;

/// Keyed by the token's SHA-256. Tokens are 256 random bits, so a plain hash hides them.
type Accounts = BTreeMap<String, Account>;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Account {
    pub caller: Caller,
    pub created: UnixMillis,
    #[serde(default)]
    pub reads_through_catalog: bool,
    /// The store itself knows the holder's keys. With neither, the holder has its shared key.
    #[serde(default)]
    is_known_to_store: bool,
}

impl Account {
    fn of_role(caller: Caller, created: UnixMillis) -> Self {
        Self { caller, created, reads_through_catalog: false, is_known_to_store: false }
    }

    fn has_own_keys(&self) -> bool {
        self.reads_through_catalog || self.is_known_to_store
    }

    pub fn own_keys(&self, token: &str) -> Option<KeyPair> {
        self.has_own_keys().then(|| keys_from(&hash(token)))
    }

    fn user(&self) -> Option<User> {
        let Caller::Analyst { name, writable } = self.caller.clone() else { return None };
        let (direct, shared_key) = (!self.reads_through_catalog, !self.has_own_keys());
        Some(User { name, writable, created: self.created, direct, shared_key, unrecorded: false })
    }
}

fn creations(accounts: &Accounts, caller: &Caller) -> impl Iterator<Item = UnixMillis> {
    accounts.values().filter(move |account| account.caller == *caller).map(|it| it.created)
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Stored {
    /// Rises with each change.
    serial: u64,
    accounts: Accounts,
    /// The serial of the last write to each analyst who was added or revoked lately.
    changed: BTreeMap<UserName, u64>,
    /// The IDs of tokens that are revoked, until a node has seen that in the data bucket.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    unrecorded: BTreeSet<String>,
}

impl Stored {
    /// Its name among the [`CHANGES`].
    fn mark(&self) -> String {
        let tokens: String = self.accounts.keys().map(|hash| id(hash)).collect();
        format!("{}-{}", self.serial, id(&hash(&tokens)))
    }

    fn revocations(&self) -> BTreeSet<String> {
        self.unrecorded.iter().map(|id| trace(REVOKED, id)).collect()
    }

    /// Whether one of the marked `changes` is later, or shows that a serial has been used twice.
    fn lacks_one_of(&self, mut changes: BTreeSet<String>) -> bool {
        changes.insert(self.mark());
        let serials = changes.iter().filter_map(|mark| mark.split('-').next()?.parse::<u64>().ok());
        // Accepting a loss begins another era.
        let mut serials = serials.filter(|serial| serial / ERA == self.serial / ERA);
        let mut seen = BTreeSet::new();
        serials.any(|serial| serial > self.serial || !seen.insert(serial))
    }

    /// Notes a change to an analyst, unless there has been another since revision `seen`.
    fn claim(&mut self, name: &UserName, seen: u64) -> Result<(), Problem> {
        let forgotten = self.serial.saturating_sub(WRITES_REMEMBERED);
        self.changed.retain(|_, serial| *serial > forgotten);
        let changed = self.changed.insert(name.clone(), self.serial + 1);
        if (changed.unwrap_or(forgotten)..=self.serial).contains(&seen) {
            return Ok(());
        }
        Err(Collection::Users.changed_meanwhile(format_args!("the user `{name}`")))
    }
}

struct Reading {
    began: Instant,
    stored: Stored,
    seen: register::Reading,
}

pub(crate) fn new_token() -> Secret {
    format!("rb_{}", const_hex::encode(rand::random::<[u8; 32]>())).into()
}

fn hash(token: &str) -> String {
    const_hex::encode(Sha256::digest(token))
}

fn id(hash: &str) -> &str {
    hash.get(..ID_DIGITS).unwrap_or(hash)
}

/// A signature cannot be checked without its secret, so that follows from what is stored. Whoever
/// can read the state could read the tables anyway.
fn keys_from(token_hash: &str) -> KeyPair {
    let secret_key = hash(&format!("store key {token_hash}")).into();
    KeyPair { access_key: id(token_hash).into(), secret_key, ..KeyPair::default() }
}

pub(crate) struct Directory {
    store: Arc<dyn ObjectStore>,
    traces: Traces,
    /// The cluster's part of the state.
    folder: Path,
    latest: watch::Sender<Option<Arc<Reading>>>,
    /// One request to the store at a time, however many unknown tokens arrive.
    turn: tokio::sync::Mutex<()>,
}

impl Directory {
    pub fn new(
        store: Arc<dyn ObjectStore>,
        data: Arc<dyn ObjectStore>,
        notes: Notes,
        cluster: Uuid,
    ) -> Self {
        let folder = format!("state/{cluster}").into();
        Self {
            store,
            traces: Traces::new(data, notes),
            folder,
            latest: watch::Sender::default(),
            turn: Default::default(),
        }
    }

    pub fn connect(
        cluster: Uuid,
        data: &StoreAccess,
        state: &StoreAccess,
        notes: Notes,
    ) -> Result<Self, Problem> {
        let (store, data) = (rebundle_s3::connect(state)?, rebundle_s3::connect(data)?);
        Ok(Self::new(Arc::new(store), Arc::new(data), notes, cluster))
    }

    fn register(&self) -> Register<'_> {
        Register::new(&*self.store, self.folder.clone().join("tokens"))
    }

    pub async fn create(&self, tokens: &[(Caller, &Secret)]) -> object_store::Result<()> {
        let created = crate::now().wall;
        let accounts: Accounts = (tokens.iter().cloned())
            .map(|(caller, token)| (hash(token.expose()), Account::of_role(caller, created)))
            .collect();
        let body = json(&Stored { accounts, ..Stored::default() });
        // Only if absent, or a repeat would bring these tokens back and drop all others.
        self.register().update(|old| old.is_none().then(|| body.clone())).await
    }

    pub(super) async fn account(&self, token: &str) -> Result<Option<Account>, Problem> {
        let hash = hash(token);
        let found = self.find(|accounts| accounts.get_key_value(&hash)).await?;
        Ok(found.map(|(_, account)| account))
    }

    pub(super) async fn has(
        &self,
        name: &UserName,
        created: Option<UnixMillis>,
    ) -> Result<bool, Problem> {
        let is_meant =
            |it: &Account| it.caller.name() == *name && created.is_none_or(|at| at == it.created);
        let found = self.find(|accounts| accounts.iter().find(|it| is_meant(it.1)));
        Ok(found.await?.is_some())
    }

    /// The analyst whose own store keys these are.
    pub async fn holder_of_keys(
        &self,
        access_key: &str,
    ) -> Result<Option<(UserName, KeyPair)>, Problem> {
        let found = self.find(|accounts| {
            let first = accounts.range(access_key.to_owned()..).next();
            first.filter(|(hash, account)| id(hash) == access_key && account.has_own_keys())
        });
        Ok(found.await?.map(|(hash, account)| (account.caller.name(), keys_from(&hash))))
    }

    async fn find(
        &self,
        pick: impl Fn(&Accounts) -> Option<(&String, &Account)>,
    ) -> Result<Option<(String, Account)>, Problem> {
        let owned = |(hash, account): (&String, &Account)| (hash.clone(), account.clone());
        let latest = self.latest.borrow().clone();
        if let Some(reading) = latest
            && let Some(found) = pick(&reading.stored.accounts)
            && (!matches!(found.1.caller, Caller::Analyst { .. })
                || reading.began.elapsed() < FRESH_FOR)
        {
            return Ok(Some(owned(found)));
        }
        Ok(pick(&self.read().await?.stored.accounts).map(owned))
    }

    /// Resolves once a token that this node has accepted is revoked.
    pub fn revoked(&self, token: &str) -> impl Future<Output = ()> + use<> {
        let (mut latest, hash) = (self.latest.subscribe(), hash(token));
        let is_gone = move |it: &Reading| !it.stored.accounts.contains_key(&hash);
        async move { drop(latest.wait_for(|it| it.as_deref().is_some_and(&is_gone)).await) }
    }

    /// Never returns.
    pub async fn follow_changes(&self) {
        let read = async {
            loop {
                sleep(READ_EVERY).await;
                let _logged = self.read().await;
            }
        };
        // Apart, so that a data bucket that hangs holds up no reading.
        let record = async {
            let mut recorded = None;
            loop {
                sleep(READ_EVERY).await;
                let Some(latest) = self.latest.borrow().clone() else { continue };
                if recorded.as_ref() != Some(&latest.stored) && self.record(&latest.stored).await {
                    recorded = Some(latest.stored.clone());
                }
            }
        };
        tokio::join!(read, record);
    }

    /// Tells other nodes what only this one's notes have. If that fails, it is made up for later.
    pub async fn share_notes(&self) {
        let _logged = tokio::join!(self.read(), self.traces.exchange(BTreeSet::new()));
    }

    /// Makes up for traces that could not be left, or were lost. False if that has to be repeated.
    async fn record(&self, seen: &Stored) -> bool {
        let tick_off = |stored: &mut Stored| {
            stored.unrecorded.retain(|id| !seen.unrecorded.contains(id));
            Ok(())
        };
        self.traces.exchange(seen.revocations()).await && self.update(tick_off).await.is_ok()
    }

    /// Whether the data bucket has every revocation, so that no restore of the state revives a token.
    pub async fn has_recorded_revocations(&self) -> Result<bool, Problem> {
        let recording = self.traces.exchange(self.read().await?.stored.revocations());
        Ok(timeout(super::traces::PATIENCE, recording).await.unwrap_or(false))
    }

    /// The mark of the present revision, or None if the store has lost a change. It outwaits any outage.
    pub async fn whole_revision(&self) -> Option<String> {
        loop {
            // In this order, since a change is marked after it is stored.
            if let Ok(changes) = self.traces.names(CHANGES).await
                && let Ok(reading) = self.read().await
            {
                return (!reading.stored.lacks_one_of(changes)).then(|| reading.stored.mark());
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Looks again whenever the revision is no longer the one that was `whole`, or a node `knocks`.
    pub async fn until_a_loss(&self, mut whole: String, mut knocks: watch::Receiver<()>) {
        loop {
            let has_knocked = matches!(timeout(READ_EVERY, knocks.changed()).await, Ok(Ok(())));
            if has_knocked
                || self.latest.borrow().as_ref().is_some_and(|it| it.stored.mark() != whole)
            {
                let Some(revision) = self.whole_revision().await else { return };
                whole = revision;
            }
        }
    }

    /// Makes every lower revision too old.
    pub async fn raise_revision(&self, lowest: u64) -> Result<(), Problem> {
        self.update(|stored| {
            stored.serial = stored.serial.max(lowest);
            Ok(())
        })
        .await
    }

    /// Adds a token for the operator or a kind of node, beside those that it has.
    pub async fn issue(&self, caller: &Caller) -> Result<Secret, Problem> {
        let token = new_token();
        let hash = hash(token.expose());
        self.update(|Stored { accounts, .. }| {
            let others: Vec<_> = creations(accounts, caller).collect();
            if !accounts.contains_key(&hash) && others.len() >= MAX_TOKENS_PER_ROLE {
                return Err(Problem::conflict(format!(
                    "there are already {MAX_TOKENS_PER_ROLE} such tokens"
                ))
                .hint("revoke the old ones first"));
            }
            // The newest must be known as such, whatever this machine's clock says.
            let after_others = others.into_iter().map(|it| it + Duration::from_millis(1));
            let created = after_others.fold(crate::now().wall, Ord::max);
            accounts.entry(hash.clone()).or_insert(Account::of_role(caller.clone(), created));
            Ok(())
        })
        .await?;
        Ok(token)
    }

    /// Revokes all but the newest of the caller's tokens, and returns how many that was.
    pub async fn revoke_old(&self, caller: &Caller) -> Result<usize, Problem> {
        let created: Vec<_> = creations(&self.read().await?.stored.accounts, caller).collect();
        let Some(&newest) = created.iter().max() else { return Ok(0) };
        self.update(|Stored { accounts, .. }| {
            accounts.retain(|_, account| account.caller != *caller || account.created >= newest);
            Ok(())
        })
        .await?;
        Ok(created.len() - 1)
    }

    pub async fn analysts(&self) -> Result<Vec<User>, Problem> {
        let mut users: Vec<_> =
            self.read().await?.stored.accounts.values().filter_map(Account::user).collect();
        users.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(users)
    }

    pub async fn revision(&self) -> Result<u64, Problem> {
        Ok(self.read().await?.stored.serial)
    }

    /// Returns the analyst's token and account.
    pub(super) async fn add(
        &self,
        NewUser { name, writable }: NewUser,
        direct: bool,
        is_known_to_store: bool,
        seen: u64,
    ) -> Result<(Secret, Account), Problem> {
        if writable.len() > MAX_PATTERNS {
            return Err(Problem::invalid(format!("a user has at most {MAX_PATTERNS} patterns"))
                .hint("one pattern can cover many tables, as `team.*` does"));
        }
        let token = new_token();
        let hash = hash(token.expose());
        let caller = Caller::Analyst { name: name.clone(), writable };
        let account = Account {
            caller,
            created: crate::now().wall,
            reads_through_catalog: !direct,
            is_known_to_store,
        };
        self.update(|stored| {
            if stored.accounts.contains_key(&hash) {
                return Ok(());
            }
            if let Some(namesake) = stored.accounts.values().find(|it| it.caller.name() == name) {
                return Err(match namesake.user() {
                    Some(_) => Problem::conflict(format!("there is already a user `{name}`"))
                        .hint("choose another name, or revoke that user first"),
                    None => Problem::conflict(format!(
                        "`{name}` is the name of one of the cluster's own roles"
                    ))
                    .hint("choose another name"),
                });
            }
            stored.claim(&name, seen)?;
            stored.accounts.insert(hash.clone(), account.clone());
            if stored.accounts.values().filter_map(Account::user).count() > MAX_ANALYSTS {
                return Err(Problem::conflict(format!(
                    "there are already {MAX_ANALYSTS} analysts"
                ))
                .hint("revoke some first"));
            }
            Ok(())
        })
        .await?;
        Ok((token, account))
    }

    pub async fn revoke(&self, name: &UserName, seen: u64) -> Result<User, Problem> {
        let users = self.analysts().await?;
        let Some(user) = users.iter().find(|user| user.name == *name) else {
            return Err(Problem::not_found(format!("there is no analyst `{name}`"))
                .hint("`rebundle user list` shows who there is")
                .suggest(name.as_str(), users.iter().map(|user| user.name.as_str())));
        };
        self.update(|stored| {
            if stored.accounts.values().any(|account| account.caller.name() == *name) {
                stored.claim(name, seen)?;
                stored.accounts.retain(|_, account| account.caller.name() != *name);
            }
            Ok(())
        })
        .await?;
        Ok(user.clone())
    }

    /// `change` must be idempotent: a write whose reply was lost looks like one that lost a race.
    async fn update(
        &self,
        change: impl Fn(&mut Stored) -> Result<(), Problem>,
    ) -> Result<(), Problem> {
        // A write that was not acknowledged is made again, even if it can be read.
        let mut has_tried = false;
        loop {
            let reading = self.read().await?;
            let mut stored = reading.stored.clone();
            change(&mut stored)?;
            if stored.accounts != reading.stored.accounts {
                stored.serial += 1;
            } else if stored == reading.stored && !has_tried {
                return Ok(());
            }
            let before = reading.stored.accounts.keys();
            let gone = before.filter(|hash| !stored.accounts.contains_key(*hash));
            stored.unrecorded.extend(gone.map(|hash| id(hash).to_owned()));
            match self.register().write(&reading.seen, json(&stored)).await {
                Ok(Some(_)) => {
                    // Only now, or a revocation that was cut off would take effect at some later
                    // start. And a data bucket that is full or down must not prevent one.
                    let mut traces = stored.revocations();
                    traces.insert(trace(CHANGES, &stored.mark()));
                    let _or_else_later = self.traces.add(traces).await;
                    // This brings the node's own copy up to date.
                    return self.read().await.map(drop);
                }
                Ok(None) => has_tried = true,
                Err(error) => return Err(unavailable(error.into())),
            }
        }
    }

    /// Halts if the tokens are missing or make no sense, which no retry would cure.
    pub async fn require_whole(&self, bucket: &Bucket<'_>) -> Result<(), Halt> {
        let read = || async {
            match self.stored_bytes().await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                outcome => outcome.map(|(_, bytes)| Some(bytes)),
            }
        };
        let flaw = match bucket.patiently(read).await? {
            None => "missing from the store",
            Some(bytes) if serde_json::from_slice::<Stored>(&bytes).is_err() => "damaged",
            Some(_) => return Ok(()),
        };
        let hint = format!("restore `tokens/` and `tokens.json` under `{}/`", self.folder);
        Err(Halt::new(format!("the tokens' part of the state is {flaw}"), hint))
    }

    async fn stored_bytes(&self) -> object_store::Result<(register::Reading, Bytes)> {
        let seen = self.register().read().await?;
        let bytes = match &seen.value {
            Some(value) => value.clone(),
            None => self.old_object().await?.0,
        };
        Ok((seen, bytes))
    }

    /// Tokens that are not among the `known` ones may come from a backup, and are rid of revoked ones.
    async fn fetch(&self, known: Option<&Reading>) -> anyhow::Result<Reading> {
        loop {
            let began = Instant::now();
            let (seen, bytes) = self.stored_bytes().await?;
            let mut stored: Stored = serde_json::from_slice(&bytes)?;
            let tokens = stored.accounts.len();
            let is_known = |hash| known.is_some_and(|it| it.stored.accounts.contains_key(hash));
            if !stored.accounts.keys().all(is_known) {
                let revoked = self.traces.names(REVOKED).await?;
                stored.accounts.retain(|hash, _| !revoked.contains(id(hash)));
                if seen.value.is_none() {
                    self.hold_against_censuses(&mut stored).await?;
                }
            }
            // The register's first entry would hide what an older catalog goes on changing.
            if stored.accounts.len() == tokens || seen.value.is_none() {
                return Ok(Reading { began, stored, seen });
            }
            stored.serial += 1;
            self.register().write(&seen, json(&stored)).await?;
        }
    }

    /// A reading that began after this call did.
    async fn read(&self) -> Result<Arc<Reading>, Problem> {
        let asked = Instant::now();
        let read = async {
            let _turn = self.turn.lock().await;
            let latest = self.latest.borrow().clone();
            if let Some(shared) = latest.clone().filter(|it| it.began > asked) {
                return Ok(shared);
            }
            let reading = Arc::new(self.fetch(latest.as_deref()).await?);
            // Every link is listening, so they are woken only for a change.
            self.latest.send_if_modified(|latest| {
                latest
                    .replace(reading.clone())
                    .is_some_and(|old| old.stored.accounts != reading.stored.accounts)
            });
            anyhow::Ok(reading)
        };
        let outcome = timeout(STORE_TIMEOUT, read).await;
        outcome.unwrap_or_else(|late| Err(late.into())).map_err(unavailable)
    }
}

/// The cause goes only to the log, since the caller may be anyone.
fn unavailable(error: anyhow::Error) -> Problem {
    tracing::warn!(%error, "cannot reach the tokens on the store");
    Problem::unavailable("this node cannot reach the store that holds the tokens")
        .hint("try again once the store is back")
}
