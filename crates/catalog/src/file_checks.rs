//! Looks files up in the data bucket, and has workers read those whose size and ETag are no proof.
//!
//! A look outlasts the request that began it, so however slow the store is, each try of a commit gets
//! further than the last. But once all of a job's looks have ended they count only for a moment, since a
//! file may be lost meanwhile. A commit that comes later looks again.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture, Shared, join_all, lazy};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use itertools::Itertools;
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
/// And only this long for the last tenth of many jobs. Some of so many are nearly always slow.
const SHORT_LULL: Duration = Duration::from_millis(150);
const MANY_JOBS: usize = 32;
/// A result that nobody has asked for in this long is dropped.
const KEPT_FOR: Duration = Duration::from_hours(1);
/// How long a job's looks count, from the end of the last.
const FRESH_FOR: Duration = Duration::from_secs(2);
/// For this long after a file was read, its size and ETag renew that ahead of its commit.
const RENEWABLE_FOR: Duration = Duration::from_secs(5);

pub type Look = Shared<BoxFuture<'static, Sighting>>;

pub struct FileChecks {
    store: Arc<dyn ObjectStore>,
    lookups: Semaphore,
    inspector: Inspector,
    comparer: Comparer,
    /// By job and key. Each job has its files looked at anew.
    begun: Cache<(JobId, String), Begun>,
}

#[derive(Clone)]
struct Begun {
    look: Look,
    began: Instant,
    ended: Arc<OnceLock<Instant>>,
    counts_for: Duration,
    /// When the file was read, if this look only renews that.
    read: Option<Instant>,
}

/// Why files are looked at.
#[derive(Clone, Copy, PartialEq)]
enum Occasion {
    Commit,
    Ahead,
}

impl FileChecks {
    pub fn new(store: Arc<dyn ObjectStore>, inspector: Inspector) -> Self {
        Self {
            store,
            lookups: Semaphore::new(LOOKUPS_AT_ONCE),
            comparer: Comparer::new(inspector.clone()),
            inspector,
            begun: Cache::builder().time_to_idle(KEPT_FOR).build(),
        }
    }

    /// One sighting for each file, in order.
    pub async fn for_commits(self: Arc<Self>, lookups: Vec<Lookup>) -> Vec<Sighting> {
        let deadline = Instant::now() + ROUND;
        let looks = self.looks(&lookups, Occasion::Commit).await;
        let found = until_lull(&lookups, looks, deadline).await;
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
        let looks = lookups.iter().zip(self.looks(lookups, Occasion::Ahead).await);
        let by_job = looks.into_group_map_by(|(lookup, _)| &lookup.job);
        FuturesUnordered::from_iter(by_job.into_iter().map(async |(job, looks)| {
            let found = join_all(looks.iter().map(|(_, look)| look.clone())).await;
            for ((lookup, _), sighting) in looks.into_iter().zip(found) {
                // Its commit is to meet the store's trouble for itself, if that lasts.
                if !is_final(&sighting) {
                    self.forget(lookup).await;
                }
            }
            job.clone()
        }))
    }

    async fn looks(self: &Arc<Self>, lookups: &[Lookup], occasion: Occasion) -> Vec<Look> {
        let repeated = self.end_old_looks(lookups, occasion).await;
        let mut compared = self.comparer.looks(lookups).await.into_iter();
        let (mut looks, mut readings) = (Vec::new(), self.readings(lookups));
        for lookup in lookups {
            if lookup.sides.is_some() {
                looks.push(compared.next().expect("each comparison has a look"));
                continue;
            }
            let (this, owned) = (self.clone(), lookup.clone());
            let reading = readings.remove(&subject(lookup));
            let look = async move { this.examine(&owned, reading).await };
            let counts_for = repeated.get(&lookup.job).copied().unwrap_or(FRESH_FOR);
            looks.push(self.begin(lookup, look, counts_for, None).await);
        }
        looks
    }

    /// Forgets or renews the looks that no longer count. Gives how long their jobs' next ones will.
    async fn end_old_looks<'a>(
        self: &Arc<Self>,
        lookups: &'a [Lookup],
        occasion: Occasion,
    ) -> HashMap<&'a JobId, Duration> {
        let mut known = Vec::new();
        for lookup in lookups.iter().filter(|it| it.sides.is_none()) {
            known.extend(self.begun.get(&subject(lookup)).await.map(|begun| (lookup, begun)));
        }
        let mut repeated = HashMap::new();
        for (job, looks) in known.into_iter().into_group_map_by(|(lookup, _)| &lookup.job) {
            let ends = looks.iter().map(|(_, begun)| begun.ended.get().copied());
            let Some(last) = ends.collect::<Option<Vec<_>>>().into_iter().flatten().max() else {
                continue;
            };
            if occasion == Occasion::Commit {
                let Begun { began, counts_for, .. } = looks[0].1;
                if last.elapsed() < counts_for {
                    continue;
                }
                // Looks that outlast each request would otherwise never count, if the tries are far apart.
                repeated.insert(job, counts_for * if last - began < LULL { 1 } else { 2 });
            }
            for (lookup, begun) in looks {
                self.forget(lookup).await;
                let read = begun.read.unwrap_or(last);
                if occasion == Occasion::Ahead
                    && read.elapsed() < RENEWABLE_FOR
                    && begun.look.await == sound(&lookup.file)
                {
                    self.renew(lookup, read).await;
                }
            }
        }
        repeated
    }

    /// Begins a lookup that stands for a sound `read`, unless the file has changed.
    async fn renew(self: &Arc<Self>, lookup: &Lookup, read: Instant) {
        let (this, owned) = (self.clone(), lookup.clone());
        let look = async move {
            let Lookup { job, file, .. } = &owned;
            match this.sight(&file.key, Sighting::StoreError).await {
                Sighting::Found { bytes, etag } if bytes == file.bytes && has_etag(file, &etag) => {
                    sound(file)
                }
                _ => this.examine(&owned, Some(this.reading(&job.run, vec![file.clone()]))).await,
            }
        };
        drop(self.begin(lookup, look, FRESH_FOR, Some(read)).await);
    }

    /// Unless the file has a look already.
    async fn begin(
        &self,
        lookup: &Lookup,
        look: impl Future<Output = Sighting> + Send + 'static,
        counts_for: Duration,
        read: Option<Instant>,
    ) -> Look {
        let begin = lazy(|_| {
            let ended = Arc::new(OnceLock::new());
            let end = Arc::clone(&ended);
            let look = tokio::spawn(look.inspect(move |_| _ = end.set(Instant::now())));
            let look = look.map(|it| it.unwrap_or(Sighting::StoreError)).boxed().shared();
            Begun { look, began: Instant::now(), ended, counts_for, read }
        });
        self.begun.get_with(subject(lookup), begin).await.look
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
    let (mut until, mut has_a_job_ended, mut jobs_left) = (deadline, false, open.len());
    while let Ok(Some((at, sighting))) = timeout_at(until, looks.next()).await {
        let left = open.get_mut(&lookups[at].job).expect("all were counted");
        *left -= 1;
        jobs_left -= usize::from(*left == 0);
        has_a_job_ended |= *left == 0 && sighting != Sighting::StoreError;
        found[at] = Some(sighting);
        if has_a_job_ended {
            let are_stragglers = open.len() >= MANY_JOBS && jobs_left * 10 <= open.len();
            until = deadline.min(Instant::now() + if are_stragglers { SHORT_LULL } else { LULL });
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
mod tests;
