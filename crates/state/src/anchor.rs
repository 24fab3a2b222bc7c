//! Ties a role's state to the data bucket, so that an older state or a copy is never served.
//!
//! Under `anchor/<role>/` the data bucket has a register that names the last term, and a folder for
//! each term. A process counts its groups of changes in the state, and acknowledges the nth only
//! once it has created an empty mark `n` in that folder. A successor must know that term, and have
//! counted as far as its marks go. It then fills the next number with a fence. So of two copies of
//! one state, only one can ever acknowledge a change.
//!
//! A data bucket that is full or down must not stop `drop`, `gc` or `status`. Changes then go on
//! unmarked, and the last is marked as soon as it can be. Until then no other request is confirmed,
//! and each change is counted in the node's [`Notes`]. At other times those follow within a second,
//! in case both buckets go back together. A process that takes over a full bucket only looks at the
//! marks, and makes none until it has fenced its predecessor and is named in the register. A catalog
//! deletes files meanwhile, so it first claims the bucket by the [reserve](super::reserve).
//!
//! A process that starts knocks, and the active one answers with a change. So a copy of a state that
//! is in use lacks one by the time that its lease has run out, and the original goes on. The active
//! one also looks at what the other [remembers](super::remembered).

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStore, ObjectStoreExt};
use rebundle_model::UnixMillis;
use rebundle_model::api::nodes::Role;
use rebundle_model::state::{Change, StateVersion};
use rebundle_s3::{Creation, create_marked};
use rebundle_settings::{Halt, Settings};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};
use uuid::Uuid;

use crate::checks::{Bucket, json, unless_full};
use crate::notes::Notes;
use crate::register::{Reading, Register};
use crate::remembered::{LAST_WORK_KEY, Reached, Remembered};
use crate::reserve::{Claim, Reserve};
use crate::writer::Batch;
use crate::{Ended, State, Term};

const RESTORES_KEY: &str = "anchor/restores";
const BY_BUCKET: &str = "the data bucket";
const BY_NOTES: &str = "a node, by its `notes_dir`,";
/// Marks are deleted this many at a time.
const MARKS_KEPT: u64 = 100;
/// How long a change waits for its mark. Enough for a request that is lost to be sent again.
const MARK_PATIENCE: Duration = Duration::from_secs(5);
/// How long a process that changes nothing takes to notice a fence or a knock. A standby waits
/// longer for its lease.
pub(crate) const WATCH_EVERY: Duration = Duration::from_secs(1);
/// How long an active process takes to answer a knock on a full bucket, where its change first waits for a mark.
pub(crate) const ANSWER_TIME: Duration =
    MARK_PATIENCE.saturating_add(WATCH_EVERY.saturating_mul(4));
/// The number of a knock among the marks, which count from 1.
const KNOCK: u64 = 0;

#[derive(Serialize, Deserialize)]
struct Holder {
    term: Uuid,
    /// The highest `accept_older_state` that has been used.
    restores: u16,
}

fn count_key(term: Uuid) -> String {
    format!("anchor/marks/{term}")
}

/// Which part of taking the data bucket from its holder is done.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Taking {
    Whole,
    /// All but the writes to the data bucket, unless this is a restore or the first term.
    Look,
    /// Those writes, for a term that may have counted changes since.
    Rest,
}

/// How far a term has shown that no other state serves the data bucket.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Hold {
    Register,
    Reserve,
    None,
}

pub struct Anchor<'a> {
    pub store: Arc<dyn ObjectStore>,
    pub notes: Notes,
    pub settings: &'a Settings,
    pub role: Role,
}

impl Anchor<'_> {
    /// Call it before waiting for the lease.
    pub async fn knock(&self) -> Result<(), Halt> {
        let remembered = self.remembered();
        self.bucket().patiently(|| remembered.show_own()).await?;
        let (_, Some(holder)) = self.holder(self.role).await? else { return Ok(()) };
        let path = self.marks_of(holder.term).path(KNOCK);
        let knock = || rebundle_s3::create(&*self.store, &path, "".into());
        self.bucket().patiently(knock).await.map(drop)
    }

    /// Makes `state` the one that the data bucket belongs to, or ends its term.
    pub async fn claim(&self, state: &mut State) -> Result<(), Ended> {
        let term = state.term.clone();
        let take = async {
            let whole = self.take_from_holder(state, Taking::Whole);
            match unless_full(&self.settings.store, whole).await {
                Some(taken) => taken,
                None => self.take_while_full(state).await,
            }
        };
        let claimed = tokio::select! {
            claimed = take => claimed,
            ended = term.over() => Err(ended),
        };
        let (restores, hold) = claimed.inspect_err(|ended| term.end(ended.clone()))?;
        let is_holder = hold == Hold::Register;
        state.restores = restores;
        state.epoch = state.epoch.after_restores(restores);
        let marks = Arc::new(Marks { restores, hold, ..self.marks_of(term.id) });
        marks.tally.is_holder.store(is_holder, Ordering::Relaxed);
        *marks.tally.last_work.lock() = record(state, LAST_WORK_KEY).await?.flatten();
        marks.note().await;
        assert!(state.progress.marks.set(marks.clone()).is_ok(), "a term claims the bucket once");
        // A handle on the state would keep the term from ending with its owner.
        let (queue, knocks) = (state.queue.downgrade(), state.progress.knocks.clone());
        tokio::spawn(marks.watch(term, move || {
            knocks.send_replace(());
            let changes = vec![Change::put(RESTORES_KEY.into(), &restores)];
            if let Some(queue) = queue.upgrade() {
                let _fails_once_ended = queue.send(Batch { changes, ..Batch::default() });
            }
        }));
        if !is_holder {
            tracing::warn!("the data bucket is full, so only what frees it is confirmed");
            // Earlier terms may have left changes unmarked. This one stands for them.
            *state.progress.marked_until.lock() = UnixMillis::default();
            state.commit(vec![Change::put(RESTORES_KEY.into(), &restores)]).await?;
        }
        Ok(())
    }

    /// Does what a full bucket kept [`Self::claim`] from doing. Call it once the knock is stored.
    pub async fn finish_claim(&self, state: &State) -> Result<(), Ended> {
        let is_holder = &state.progress.marks.get().expect("it has claimed").tally.is_holder;
        if !is_holder.load(Ordering::Relaxed) {
            // If this state is a copy, the original answers the knock meanwhile.
            sleep(3 * WATCH_EVERY).await;
            self.take_from_holder(state, Taking::Rest).await?;
            is_holder.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Fails once another node shows notes that `state` lacks.
    pub async fn until_a_loss(&self, state: &State) -> Result<Infallible, Ended> {
        let (remembered, mut knocks) = (self.remembered(), state.knocks());
        loop {
            let Ok(shown) = remembered.shown().await else {
                sleep(WATCH_EVERY).await;
                continue;
            };
            if lacks_one_of(state, state.restores, &shown).await? {
                return Err(self.refusal(BY_NOTES, state, &shown).await?);
            }
            remembered.put_away(shown).await;
            knocks.changed().await.expect("the state has the sender");
        }
    }

    /// Answers knocks on a full bucket, and refills the reserve. Fails if another state has claimed it.
    pub async fn keep_reserve(&self, state: &State) -> Result<Infallible, Ended> {
        let Some(reserve) = self.reserve(state) else { return std::future::pending().await };
        let marks = state.progress.marks.get().expect("it has claimed");
        loop {
            let refill = async {
                while reserve.is_unused().await? || !marks.is_holder() || !marks.cover_all().await {
                    sleep(WATCH_EVERY).await;
                }
                reserve.refill().await
            };
            let is_ours = tokio::select! {
                knock = reserve.until_a_knock() => {
                    knock?;
                    reserve.claim().await? != Claim::Lost
                }
                is_refilled = refill => is_refilled? && reserve.note_whole().await.map(|()| true)?,
            };
            if !is_ours {
                return Err(self.refusal(BY_BUCKET, state, &BTreeSet::new()).await?);
            }
        }
    }

    async fn take_while_full(&self, state: &State) -> Result<(u16, Hold), Ended> {
        let taken = self.take_from_holder(state, Taking::Look).await?;
        let Some(reserve) = self.reserve(state).filter(|_| taken.1 == Hold::None) else {
            return Ok(taken);
        };
        match reserve.take().await? {
            Claim::Lost => Err(self.refusal(BY_BUCKET, state, &BTreeSet::new()).await?),
            Claim::Impossible => Ok(taken),
            // Another state may have found room meanwhile, and refilled the reserve.
            Claim::Won => match self.take_from_holder(state, Taking::Look).await? {
                (restores, Hold::None) => Ok((restores, Hold::Reserve)),
                taken => Ok(taken),
            },
        }
    }

    /// Also returns how often the state has been restored.
    async fn take_from_holder(&self, state: &State, taking: Taking) -> Result<(u16, Hold), Ended> {
        let reserve = self.reserve(state);
        let (own, accepted) = (state.term.id, self.settings.accept_older_state);
        let recorded: Option<u16> = record(state, RESTORES_KEY).await?;
        let remembered = self.remembered();
        let mut noted =
            self.bucket().patiently(|| remembered.shown()).await.map_err(Ended::Halted)?;
        noted.extend(remembered.own().await);
        loop {
            let (seen, holder) = self.holder(self.role).await.map_err(Ended::Halted)?;
            let used = holder.as_ref().map_or(0, |holder| holder.restores);
            let restores = recorded.unwrap_or(0).max(used).max(accepted);
            if lacks_one_of(state, restores, &noted).await? {
                return Err(self.refusal(BY_NOTES, state, &noted).await?);
            }
            let is_restore = restores > used;
            if let Some(reserve) = &reserve
                && !is_restore
                && reserve.is_claimed_by_another().await?
            {
                return Err(self.refusal(BY_BUCKET, state, &noted).await?);
            }
            let only_looks = taking == Taking::Look && holder.is_some() && !is_restore;
            let previous = holder.map(|it| it.term).filter(|term| *term != own);
            if let Some(previous) = previous {
                let counted = record(state, &count_key(previous)).await?;
                let allowed = if is_restore { Some(u64::MAX) } else { counted };
                let marks = self.marks_of(previous);
                let fence = || marks.fence(counted, allowed, only_looks);
                if !self.bucket().patiently(fence).await.map_err(Ended::Halted)? {
                    return Err(self.refusal(BY_BUCKET, state, &noted).await?);
                }
            }
            let mut start =
                vec![Change::put(count_key(own), &0), Change::put(RESTORES_KEY.into(), &restores)];
            start.extend(is_restore.then(Reserve::forget));
            start.push(Change::put(LAST_WORK_KEY.into(), &last_work(state, restores).await?));
            state.commit(if taking == Taking::Rest { Vec::new() } else { start }).await?;
            if only_looks {
                return Ok((restores, Hold::None));
            }
            let (register, holder) =
                (self.register(self.role), json(&Holder { term: own, restores }));
            // After an error it may have counted, and then the next try finds its number taken.
            let written = self.bucket().patiently(|| register.write(&seen, holder.clone())).await;
            if written.map_err(Ended::Halted)?.is_some() {
                if let Some(previous) = previous {
                    tokio::spawn(self.marks_of(previous).delete_before(u64::MAX));
                }
                // A term that serves already leaves this to `keep_reserve`.
                if let Some(reserve) = reserve.filter(|_| taking != Taking::Rest) {
                    if !reserve.refill().await? {
                        return Err(self.refusal(BY_BUCKET, state, &noted).await?);
                    }
                    reserve.note_whole().await?;
                }
                return Ok((restores, Hold::Register));
            }
        }
    }

    async fn holder(&self, role: Role) -> Result<(Reading, Option<Holder>), Halt> {
        let register = self.register(role);
        let seen = self.bucket().patiently(|| register.read()).await?;
        let holder = seen.value.as_deref().map(serde_json::from_slice).transpose();
        let holder = holder.map_err(|error| {
            Halt::new(
                format!("`anchor/{role}/holder/` in the data bucket is damaged: {error}"),
                "make sure that `state_store` names the newest state, and delete that folder",
            )
        })?;
        Ok((seen, holder))
    }

    async fn refusal(
        &self,
        witness: &str,
        state: &State,
        noted: &BTreeSet<Reached>,
    ) -> Result<Ended, Ended> {
        // A process that has been deposed lacks its successor's changes too.
        state.confirm().await?;
        // Formats 1 and 2 recorded none.
        let recorded: Option<u16> = record(state, RESTORES_KEY).await?;
        let mut used = noted.iter().map(|it| it.restores).chain(recorded).max().unwrap_or(0);
        let advice = match recorded {
            Some(_) => "check `state_store`, and bring back the state's latest contents",
            None => {
                "this state is from before an upgrade. If you went back to it on purpose, accept it. \
                 If not, bring back the upgraded state"
            }
        };
        // One number serves both roles.
        for role in [Role::Catalog, Role::Scheduler] {
            let (_, holder) = self.holder(role).await.map_err(Ended::Halted)?;
            used = holder.map_or(used, |holder| used.max(holder.restores));
        }
        let role = self.role;
        let evidence = format!(
            "{witness} has been used with a newer state than this {role}'s, or with another copy of it"
        );
        Ok(Ended::Halted(Halt::until_accepted(&evidence, advice, used)))
    }

    fn remembered(&self) -> Remembered<'_> {
        Remembered { store: &*self.store, notes: &self.notes, role: self.role }
    }

    /// Only a catalog deletes files.
    fn reserve<'a>(&'a self, state: &'a State) -> Option<Reserve<'a>> {
        let (store, bucket) = (&*self.store, self.bucket());
        (self.role == Role::Catalog).then_some(Reserve { store, bucket, state })
    }

    fn bucket(&self) -> Bucket<'_> {
        Bucket::new(&*self.store, &self.settings.store)
    }

    fn register(&self, role: Role) -> Register<'_> {
        Register::new(&*self.store, format!("anchor/{role}/holder").into())
    }

    fn marks_of(&self, term: Uuid) -> Marks {
        let folder = format!("anchor/{}/marks/{term}", self.role).into();
        let (store, notes) = (self.store.clone(), self.notes.clone());
        Marks { store, notes, folder, term, restores: 0, hold: Hold::None, tally: Arc::default() }
    }
}

/// For a term that begins. It stands for work itself if it accepts a loss, or if nothing says what was done before.
async fn last_work(state: &State, restores: u16) -> Result<Option<Reached>, Ended> {
    let is_new = state.inherited() == StateVersion(0);
    let known: Option<Option<Reached>> = record(state, LAST_WORK_KEY).await?;
    let known = known.or(is_new.then_some(None));
    let own = Reached { term: state.term.id, restores, counted: 0 };
    Ok(known.filter(|it| it.map_or(0, |it| it.restores) == restores).unwrap_or(Some(own)))
}

/// What was noted before the last of the state's `restores` has been given up.
async fn lacks_one_of(
    state: &State,
    restores: u16,
    noted: &BTreeSet<Reached>,
) -> Result<bool, Ended> {
    for reached in noted.iter().filter(|it| it.restores >= restores) {
        if record(state, &count_key(reached.term)).await? < Some(reached.counted) {
            return Ok(true);
        }
    }
    Ok(false)
}

pub(crate) async fn record<T: DeserializeOwned>(
    state: &State,
    key: &str,
) -> Result<Option<T>, Ended> {
    let record = state.get(key).await?.as_deref().map(serde_json::from_slice).transpose();
    record.map_err(|error| state.undecodable(format!("`{key}`: {error}")))
}

/// One term's folder.
#[derive(Clone)]
pub(crate) struct Marks {
    store: Arc<dyn ObjectStore>,
    notes: Notes,
    folder: Path,
    term: Uuid,
    restores: u16,
    /// As it was when the term began.
    hold: Hold,
    tally: Arc<Tally>,
}

#[derive(Default)]
struct Tally {
    /// The groups that are durable in the state.
    counted: AtomicU64,
    made: watch::Sender<u64>,
    /// The last among those, or in an earlier term.
    last_work: parking_lot::Mutex<Option<Reached>>,
    noted: Mutex<Option<Reached>>,
    /// While set, no change waits for its mark.
    is_refused: AtomicBool,
    /// The register names this term. Until then no successor would look at its marks.
    is_holder: AtomicBool,
}

impl Marks {
    /// These records go into the group that [`Self::make`] will follow.
    pub fn count(&self, has_work: bool) -> impl Iterator<Item = (String, Bytes)> {
        let work = has_work.then(|| (LAST_WORK_KEY.into(), json(&self.reached(self.next()))));
        work.into_iter().chain([(count_key(self.term), json(&self.next()))])
    }

    /// Whether it is marked. Never returns if the term has been fenced.
    pub async fn make(&self, term: &Term, has_work: bool) -> bool {
        let number = self.tally.counted.fetch_add(1, Ordering::Relaxed) + 1;
        if has_work {
            *self.tally.last_work.lock() = Some(self.reached(number));
        }
        if !self.tally.is_refused.load(Ordering::Relaxed) {
            self.mark(number, term).await;
        }
        if term.is_over() {
            std::future::pending().await
        }
        let is_marked = self.made() >= number;
        if !is_marked {
            self.note().await;
        }
        is_marked
    }

    /// Whether every group so far is marked, or soon is.
    pub async fn cover_all(&self) -> bool {
        let counted = self.tally.counted.load(Ordering::Relaxed);
        let mut made = self.tally.made.subscribe();
        timeout(2 * WATCH_EVERY, made.wait_for(|made| *made >= counted)).await.is_ok()
    }

    pub fn may_be_a_copy(&self) -> bool {
        self.hold == Hold::None && !self.is_holder()
    }

    fn is_holder(&self) -> bool {
        self.tally.is_holder.load(Ordering::Relaxed)
    }

    fn made(&self) -> u64 {
        *self.tally.made.borrow()
    }

    fn reached(&self, counted: u64) -> Reached {
        Reached { term: self.term, restores: self.restores, counted }
    }

    pub async fn note(&self) {
        let mut noted = self.tally.noted.lock().await;
        let Some(last) = *self.tally.last_work.lock() else { return };
        if noted.replace(last) != Some(last) {
            last.note(&self.notes).await;
        }
    }

    /// Ends the term if it has been fenced.
    async fn mark(&self, number: u64, term: &Term) {
        if !self.is_holder() {
            return;
        }
        let outcome = match timeout(MARK_PATIENCE, self.try_mark(number)).await {
            Ok(outcome) => outcome.map_err(|error| error.to_string()),
            Err(late) => Err(late.to_string()),
        };
        let was_refused = self.tally.is_refused.swap(outcome.is_err(), Ordering::Relaxed);
        match outcome {
            Ok(true) => {
                let before = self.made();
                self.tally.made.send_modify(|made| *made = number.max(*made));
                if number / MARKS_KEPT > before / MARKS_KEPT {
                    tokio::spawn(self.clone().delete_before(number - 1));
                }
            }
            Ok(false) => term.end(fenced()),
            Err(_) if was_refused => {}
            Err(error) => {
                tracing::warn!(error, "changes go unmarked until the data bucket is back")
            }
        }
    }

    /// False if there is a fence.
    async fn try_mark(&self, number: u64) -> object_store::Result<bool> {
        let (path, writer) = (self.path(number), self.term.to_string().into());
        let has_skipped = self.made() + 1 < number;
        // A fence may be at any number that was skipped. The first look keeps a fenced term from
        // marking, and the second finds a fence whose writer has not seen this mark.
        let is_clear = async || Ok::<_, Error>(!has_skipped || !self.has_fence().await?);
        Ok(is_clear().await?
            // A listing shows even a mark that was cut off, and it has no content to lose.
            && !matches!(create_marked(&*self.store, &path, "".into(), writer).await?, Creation::Taken)
            && is_clear().await?)
    }

    async fn has_fence(&self) -> object_store::Result<bool> {
        self.store.list(Some(&self.folder)).try_any(async |object| object.size > 0).await
    }

    /// Keeps the term from making another mark. False if it has made more than are `allowed`, and
    /// then it is left alone. `counted` is how far the caller's state has it.
    async fn fence(
        &self,
        counted: Option<u64>,
        allowed: Option<u64>,
        only_looks: bool,
    ) -> object_store::Result<bool> {
        let mut fenced_at = None;
        loop {
            let made = self.listed().await?.into_iter().max().unwrap_or(0);
            if Some(made) > allowed {
                return Ok(false);
            }
            let number = made.max(counted.unwrap_or(0)) + 1;
            if only_looks || fenced_at.replace(number) == Some(number) {
                return Ok(true);
            }
            // If a mark got there first, the next listing shows it.
            let _either =
                rebundle_s3::create(&*self.store, &self.path(number), "fence".into()).await?;
        }
    }

    async fn watch(self: Arc<Self>, term: Term, answer: impl Fn()) {
        let knock = self.path(KNOCK);
        let mut due = 0;
        while timeout(WATCH_EVERY, term.over()).await.is_err() {
            tokio::spawn({
                let marks = self.clone();
                async move { marks.note().await }
            });
            let counted = self.tally.counted.load(Ordering::Relaxed);
            if self.made() < std::mem::replace(&mut due, counted) {
                self.mark(counted, &term).await;
            }
            if self.store.head(&self.path(self.next())).await.is_ok_and(|found| found.size > 0) {
                term.end(fenced());
            }
            if self.store.head(&knock).await.is_ok() && self.store.delete(&knock).await.is_ok() {
                answer();
            }
        }
    }

    /// A fence stays for good, since the process that it stops may only be paused.
    async fn delete_before(self, end: u64) {
        let old =
            self.listed().await.unwrap_or_default().into_iter().filter(|number| *number < end);
        let old: Vec<_> = old.map(|number| Ok(self.path(number))).collect();
        let _litter_at_worst = self.store.delete_stream(stream::iter(old).boxed()).count().await;
    }

    async fn listed(&self) -> object_store::Result<Vec<u64>> {
        let marks =
            self.store.list(Some(&self.folder)).try_filter_map(async |object: ObjectMeta| {
                Ok(object
                    .location
                    .filename()
                    .and_then(|it| it.parse::<u64>().ok())
                    .filter(|_| object.size == 0))
            });
        marks.try_collect().await
    }

    fn next(&self) -> u64 {
        self.tally.counted.load(Ordering::Relaxed) + 1
    }

    fn path(&self, number: u64) -> Path {
        self.folder.clone().join(format!("{number:020}"))
    }
}

fn fenced() -> Ended {
    Ended::Deposed("another process has claimed the data bucket".into())
}
