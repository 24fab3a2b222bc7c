//! Looks files up in the data bucket, and has workers read those whose size and ETag are no proof.
//!
//! A look outlasts the request that began it, and what it finds is kept until its job can be
//! decided. So however slow the store is, each try of a commit gets further than the last.
//!
//! What is found ahead of a commit counts only for a moment, since the file may be lost meanwhile. The
//! scheduler has it renewed just before the commit leaves. A commit that is held up looks for itself.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture, Shared, join_all, lazy, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use itertools::{Itertools, izip};
use moka::future::Cache;
use object_store::{GetOptions, ObjectStore};

use rebundle_catalog_core::{Lookup, Sighting};
use rebundle_model::inspection::{CheckFiles, Condition, Difference};
use rebundle_model::job::DataFile;
use rebundle_model::{JobId, RunId};
use rebundle_s3::{ErrorKind, Missing};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::comparisons::Comparer;
use crate::inspector::{Inspector, batches};
use crate::reading::Reading;

/// At 25 ms each, this allows 20,000 a second.
pub const LOOKUPS_AT_ONCE: usize = 512;
/// A look that takes longer leaves its job open, so that the rest of its request is answered.
const ROUND: Duration = Duration::from_secs(5);
/// Once some job's looks have all ended, a request waits only this long for each further look. So a
/// slow prefix or file holds up no other job, while a queue of lookups is waited for.
const LULL: Duration = Duration::from_millis(500);
/// A result that nobody has asked for in this long is dropped.
const KEPT_FOR: Duration = Duration::from_hours(1);
/// What was found ahead of a commit counts this long. That is less than a [`ROUND`].
const FRESH_FOR: Duration = Duration::from_secs(2);
/// For this long after a file was read, which a full backlog needs, its size and ETag renew that.
const RENEWABLE_FOR: Duration = Duration::from_secs(15);

pub type Look = Shared<BoxFuture<'static, Sighting>>;

pub struct FileChecks {
    store: Arc<dyn ObjectStore>,
    lookups: Semaphore,
    inspector: Inspector,
    comparer: Comparer,
    /// By job and key. Each job has its files looked at anew.
    begun: Cache<(JobId, String), Look>,
    /// The looks that have ended ahead of their commits.
    early: Cache<(JobId, String), Early>,
}

#[derive(Clone)]
struct Early {
    sighting: Sighting,
    read: Instant,
    seen: Instant,
}

impl FileChecks {
    pub fn new(store: Arc<dyn ObjectStore>, inspector: Inspector) -> Self {
        Self {
            store,
            lookups: Semaphore::new(LOOKUPS_AT_ONCE),
            comparer: Comparer::new(inspector.clone()),
            inspector,
            begun: Cache::builder().time_to_idle(KEPT_FOR).build(),
            early: Cache::builder().time_to_live(RENEWABLE_FOR).build(),
        }
    }

    /// One sighting for each file, in order.
    pub async fn for_commits(self: Arc<Self>, lookups: Vec<Lookup>) -> Vec<Sighting> {
        let deadline = Instant::now() + ROUND;
        for subject in lookups.iter().filter(|it| it.sides.is_none()).map(subject) {
            if let Some(early) = self.early.remove(&subject).await
                && early.seen.elapsed() < FRESH_FOR
            {
                let look = ready(early.sighting).boxed().shared();
                drop(self.begun.get_with(subject, ready(look)).await);
            }
        }
        let found = until_lull(&lookups, self.looks(&lookups).await, deadline).await;
        self.forget_used(&lookups, &found).await;
        let otherwise =
            if Instant::now() < deadline { Sighting::Pending } else { Sighting::StoreError };
        found.into_iter().map(|it| it.unwrap_or(otherwise.clone())).collect()
    }

    /// Begins or renews what the jobs' commits will find done. Yields each job once all its looks have ended.
    pub async fn ahead<'a>(
        self: &'a Arc<Self>,
        lookups: &'a [Lookup],
    ) -> impl Stream<Item = JobId> + 'a {
        let mut reads = Vec::new();
        for lookup in lookups {
            reads.push(self.renew(lookup).await);
        }
        let looks = izip!(lookups, self.looks(lookups).await, reads);
        let by_job = looks.into_group_map_by(|it| &it.0.job);
        FuturesUnordered::from_iter(by_job.into_iter().map(async |(job, looks)| {
            let found = join_all(looks.iter().map(|it| it.1.clone())).await;
            for ((lookup, _, read), sighting) in looks.into_iter().zip(found) {
                // Its commit is to meet the store's trouble for itself, if that lasts.
                if !is_final(&sighting) {
                    self.early.invalidate(&subject(lookup)).await;
                    self.forget(lookup).await;
                } else if lookup.sides.is_none() {
                    let seen = Instant::now();
                    let early = Early { sighting, read: read.unwrap_or(seen), seen };
                    self.early.insert(subject(lookup), early).await;
                    self.forget(lookup).await;
                }
            }
            job.clone()
        }))
    }

    /// Begins a lookup in place of a read, if the file was lately read and sound. Gives the time of that.
    async fn renew(self: &Arc<Self>, lookup: &Lookup) -> Option<Instant> {
        let Early { sighting, read, .. } = self.early.get(&subject(lookup)).await?;
        let is_sound = lookup.sides.is_none() && sighting == sound(&lookup.file);
        if !is_sound || read.elapsed() >= RENEWABLE_FOR {
            return None;
        }
        let (this, owned) = (self.clone(), lookup.clone());
        let look = async move {
            let Lookup { job, file, .. } = &owned;
            match this.sight(&file.key, Sighting::StoreError).await {
                Sighting::Found { bytes, etag } if bytes == file.bytes && has_etag(file, &etag) => {
                    sighting
                }
                _ => this.examine(&owned, Some(this.reading(&job.run, vec![file.clone()]))).await,
            }
        };
        drop(self.begin(lookup, look).await);
        Some(read)
    }

    async fn looks(self: &Arc<Self>, lookups: &[Lookup]) -> Vec<Look> {
        let mut compared = self.comparer.looks(lookups).await.into_iter();
        let (mut looks, mut readings) = (Vec::new(), self.readings(lookups));
        for lookup in lookups {
            looks.push(match lookup.sides {
                Some(_) => compared.next().expect("each comparison has a look"),
                None => self.look(lookup, readings.remove(&subject(lookup))).await,
            });
        }
        looks
    }

    async fn look(self: &Arc<Self>, lookup: &Lookup, reading: Option<Reading<Condition>>) -> Look {
        let (this, owned) = (self.clone(), lookup.clone());
        self.begin(lookup, async move { this.examine(&owned, reading).await }).await
    }

    /// Unless the file has a look already.
    async fn begin(
        &self,
        lookup: &Lookup,
        look: impl Future<Output = Sighting> + Send + 'static,
    ) -> Look {
        let begin = lazy(|_| {
            tokio::spawn(look).map(|it| it.unwrap_or(Sighting::StoreError)).boxed().shared()
        });
        self.begun.get_with(subject(lookup), begin).await
    }

    /// And what has failed, so that it is tried anew.
    async fn forget_used(&self, lookups: &[Lookup], found: &[Option<Sighting>]) {
        let unknown = lookups.iter().zip(found).filter(|it| !it.1.as_ref().is_some_and(is_final));
        let unknown = unknown.filter(|(lookup, found)| lookup.sides.is_none() || found.is_none());
        let undecided: HashSet<_> = unknown.map(|(lookup, _)| &lookup.job).collect();
        for (lookup, found) in lookups.iter().zip(found) {
            let Some(found) = found else { continue };
            if !is_final(found) || lookup.sides.is_none() && !undecided.contains(&lookup.job) {
                self.forget(lookup).await;
            }
        }
    }

    async fn forget(&self, lookup: &Lookup) {
        match &lookup.sides {
            Some(sides) => self.comparer.forget(sides).await,
            None => self.begun.invalidate(&subject(lookup)).await,
        }
    }

    /// For each file that has to be read. Runs share none, so that they take turns on the workers.
    fn readings(&self, lookups: &[Lookup]) -> HashMap<(JobId, String), Reading<Condition>> {
        let due = lookups.iter().filter(|it| it.is_read && it.sides.is_none());
        let due = due.filter(|it| !self.begun.contains_key(&subject(it)));
        let mut readings = HashMap::new();
        for (run, due) in due.into_group_map_by(|lookup| &lookup.job.run) {
            for batch in batches(due, |it| it.file.bytes) {
                let files = batch.iter().map(|lookup| lookup.file.clone()).collect();
                let reading = self.reading(run, files);
                readings.extend(batch.into_iter().map(|it| (subject(it), reading.clone())));
            }
        }
        readings
    }

    fn reading(&self, run: &RunId, files: Vec<DataFile>) -> Reading<Condition> {
        let question = |files, patience| CheckFiles { files, counts_rows: false, patience };
        Reading::new(&self.inspector, run, files, question)
    }

    /// Right bytes are reported under the recorded ETag, whatever ETag they have now.
    async fn examine(&self, lookup: &Lookup, reading: Option<Reading<Condition>>) -> Sighting {
        let Lookup { job, file, is_read, .. } = lookup;
        let sound = sound(file);
        // A file that has been read whole needs no lookup. Of any other, that tells what is wrong.
        let read = OptionFuture::from(reading.clone().map(|it| it.of(&file.key))).await;
        let denial = format!("{} is listed, but cannot be read", file.key);
        let if_denied = match read {
            Some(Ok(Condition::Sound)) => return sound,
            Some(Ok(Condition::Damaged(_))) => Sighting::Damaged(denial),
            // A new file is made again once. If that does not help, the job keeps its other
            // generations for a `resume`.
            None if job.generation == 0 => Sighting::Damaged(denial),
            Some(Ok(Condition::Refused(_)) | Err(_)) | None => Sighting::Refused(denial),
        };
        match self.sight(&file.key, if_denied).await {
            Sighting::Found { bytes, etag }
                if bytes == file.bytes && (*is_read || !has_etag(file, &etag)) => {}
            sighting => return sighting,
        }
        let alone = || self.reading(&job.run, vec![file.clone()]);
        match reading.unwrap_or_else(alone).of(&file.key).await {
            Ok(Condition::Sound) => sound,
            Ok(Condition::Damaged(cause)) => Sighting::Damaged(cause),
            // A rerun has the rows to upload in its place.
            Ok(Condition::Refused(problem)) => {
                Sighting::Damaged(format!("{} cannot be read: {problem}", file.key))
            }
            Err(sighting) => sighting,
        }
    }

    pub async fn sight(&self, key: &str, if_denied: Sighting) -> Sighting {
        let _turn = self.lookups.acquire().await;
        let head = GetOptions::new().with_head(true);
        let error = match rebundle_s3::get(&self.store, &key.into(), head).await {
            Ok(found) => {
                let (bytes, etag) = (found.meta.size, found.meta.e_tag.unwrap_or_default());
                return Sighting::Found { bytes, etag };
            }
            Err(error) => error,
        };
        let hint = match ErrorKind::of(&error) {
            ErrorKind::Missing(Missing::Object) => return Sighting::NotFound,
            ErrorKind::Denied => return if_denied,
            ErrorKind::Missing(Missing::Bucket) => "check the catalog's `store`",
            ErrorKind::Refused(refusal) => refusal.hint(),
            ErrorKind::Changed | ErrorKind::Throttled | ErrorKind::Transient => {
                tracing::debug!(key, %error, "cannot check a file");
                return Sighting::StoreError;
            }
        };
        let cause = rebundle_s3::cause(&error);
        tracing::warn!(key, cause, hint, "the store refuses to show a file");
        Sighting::Refused(format!("{cause}; {hint}"))
    }
}

/// What each look has found by then.
async fn until_lull(
    lookups: &[Lookup],
    looks: Vec<Look>,
    deadline: Instant,
) -> Vec<Option<Sighting>> {
    let mut found = vec![None; looks.len()];
    let mut open = lookups.iter().counts_by(|lookup| &lookup.job);
    let mut looks = FuturesUnordered::from_iter(
        looks.into_iter().enumerate().map(|(at, look)| look.map(move |it| (at, it))),
    );
    let (mut until, mut has_a_job_ended) = (deadline, false);
    while let Ok(Some((at, sighting))) = timeout_at(until, looks.next()).await {
        let left = open.get_mut(&lookups[at].job).expect("all were counted");
        *left -= 1;
        has_a_job_ended |= *left == 0 && sighting != Sighting::StoreError;
        found[at] = Some(sighting);
        if has_a_job_ended {
            until = deadline.min(Instant::now() + LULL);
        }
    }
    found
}

fn sound(file: &DataFile) -> Sighting {
    Sighting::Found { bytes: file.bytes, etag: file.etag.clone() }
}

fn is_final(sighting: &Sighting) -> bool {
    matches!(
        sighting,
        Sighting::Found { .. }
            | Sighting::Damaged(_)
            | Sighting::Compared(Difference::Found { .. })
    )
}

fn subject(lookup: &Lookup) -> (JobId, String) {
    (lookup.job.clone(), lookup.file.key.clone())
}

pub fn has_etag(file: &DataFile, etag: &str) -> bool {
    etag.trim_matches('"') == file.etag.trim_matches('"')
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use object_store::limit::LimitStore;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    /// One job's files, in a store that takes this long over each lookup, one at a time.
    async fn staged(files: usize, seconds: u64) -> (Arc<FileChecks>, Vec<Lookup>) {
        let wait_get_per_call = Duration::from_secs(seconds);
        let slow = ThrottleConfig { wait_get_per_call, ..ThrottleConfig::default() };
        let store = LimitStore::new(ThrottledStore::new(InMemory::new(), slow), 1);
        let (job, mut lookups) = ("r.0.0".parse::<JobId>().unwrap(), Vec::new());
        for key in (0..files).map(|n| n.to_string()) {
            let etag = store.put(&key.as_str().into(), "a".into()).await.unwrap().e_tag.unwrap();
            let (checksum, blocks) = (String::new(), job.bundle.blocks());
            let file = DataFile {
                key,
                bytes: 1,
                rows: 1,
                checksum,
                etag,
                footer_crc: None,
                times: Vec::new(),
                blocks,
            };
            lookups.push(Lookup { file, job: job.clone(), is_read: false, sides: None });
        }
        (Arc::new(FileChecks::new(Arc::new(store), Inspector::default())), lookups)
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_file_holds_up_only_its_own_job() {
        let (checks, mut lookups) = staged(3, 0).await;
        lookups[2].job = "slow.0.0".parse().unwrap();
        let (release, slow) = tokio::sync::oneshot::channel();
        checks.begun.insert(subject(&lookups[2]), slow.map(Result::unwrap).boxed().shared()).await;
        let began = Instant::now();
        let found = checks.clone().for_commits(lookups.clone()).await;
        assert!(matches!(
            found[..],
            [Sighting::Found { .. }, Sighting::Found { .. }, Sighting::Pending]
        ));
        assert_eq!(began.elapsed(), LULL);
        release.send(found[0].clone()).unwrap();
        assert_eq!(checks.for_commits(lookups.split_off(2)).await, found[..1]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_commit_does_not_wait_for_what_was_found_ahead_but_looks_again_for_what_was_not() {
        let (checks, mut lookups) = staged(2, 1).await;
        (lookups[1].job, lookups[1].file.key) = ("r.1000.0".parse().unwrap(), "late".into());
        assert_eq!(checks.ahead(&lookups).await.count().await, 2);
        checks.store.put(&"late".into(), "a".into()).await.unwrap();
        let began = Instant::now();
        let found = checks.clone().for_commits(lookups[..1].to_vec()).await;
        assert!(matches!(found[..], [Sighting::Found { .. }]) && began.elapsed().is_zero());
        assert_ne!(checks.for_commits(lookups.split_off(1)).await, [Sighting::NotFound]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_commit_that_is_held_up_does_not_rely_on_what_was_found_ahead() {
        let (checks, lookups) = staged(1, 1).await;
        assert_eq!(checks.ahead(&lookups).await.count().await, 1);
        checks.store.delete(&"0".into()).await.unwrap();
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert!(!matches!(checks.for_commits(lookups).await[..], [Sighting::Found { .. }]));
    }

    /// No worker is there to read, so only a lookup can find a file sound.
    #[tokio::test(start_paused = true)]
    async fn a_lookup_renews_a_recent_read_of_a_file_that_has_not_changed() {
        for (seconds, is_written_over, is_renewed) in
            [(10, false, true), (10, true, false), (15, false, false)]
        {
            let (checks, mut lookups) = staged(1, 1).await;
            assert_eq!(checks.ahead(&lookups).await.count().await, 1);
            lookups[0].is_read = true;
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            if is_written_over {
                checks.store.put(&"0".into(), "b".into()).await.unwrap();
            }
            let _ = tokio::time::timeout(ROUND, checks.ahead(&lookups).await.count()).await;
            let began = Instant::now();
            let found = checks.for_commits(lookups.clone()).await;
            assert_eq!(found == [sound(&lookups[0].file)], is_renewed, "{seconds} s");
            assert!(!is_renewed || began.elapsed().is_zero());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn lookups_that_take_longer_than_a_round_add_up() {
        for (files, seconds, rounds) in [(1, 7, 2), (41, 1, 9)] {
            let (store, lookups) = staged(files, seconds).await;
            let finds_all = async || {
                let found = store.clone().for_commits(lookups.clone()).await;
                found.iter().all(|it| matches!(it, Sighting::Found { .. }))
            };
            for _ in 1..rounds {
                assert!(!finds_all().await);
            }
            assert!(finds_all().await, "{files} files");
            assert!(!finds_all().await, "what has been used is not kept");
        }
    }
}
