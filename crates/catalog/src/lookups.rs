//! Keeps a request's commits from waiting for its slowest lookups.
//!
//! One busy machine of a store has a file in nearly every request. Such a lookup is left to go on,
//! and its job takes it up when the commit is sent again.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rebundle_catalog_core::Sighting;
use rebundle_model::layout::job_of;
use tokio::time::{Instant, timeout};

/// Once three lookups in four are answered, the rest get as long again, and at least this. A commit
/// takes about as long to come again.
const LEAST_GRACE: Duration = Duration::from_millis(250);
/// How long the lookups of a job that was left behind stand for its files. Were the prompt ones made
/// again, a job of many files would have another late each time.
const KEPT_FOR: Duration = Duration::from_secs(10);

type Lookup = Shared<BoxFuture<'static, Sighting>>;

#[derive(Default)]
pub struct Lookups {
    /// With the time at which each was first left behind.
    late: Mutex<HashMap<String, (Instant, Lookup)>>,
}

impl Lookups {
    /// One sighting for each key, in order.
    pub async fn most_of<F>(&self, keys: Vec<String>, sight: impl Fn(String) -> F) -> Vec<Sighting>
    where
        F: Future<Output = Sighting> + Send + 'static,
    {
        let began = Instant::now();
        self.late.lock().retain(|_, (since, _)| began - *since < KEPT_FOR);
        let look_up = |key: &String| match self.late.lock().get(key) {
            Some((_, lookup)) => lookup.clone(),
            None => {
                let task = tokio::spawn(sight(key.clone()));
                task.map(|it| it.unwrap_or(Sighting::StoreError)).boxed().shared()
            }
        };
        let lookups: Vec<Lookup> = keys.iter().map(look_up).collect();
        let mut answers: FuturesUnordered<_> = lookups.iter().cloned().collect();
        answers.by_ref().take(keys.len() - keys.len() / 4).count().await;
        let _ = timeout(began.elapsed().max(LEAST_GRACE), answers.count()).await;

        let unanswered = keys.iter().zip(&lookups).filter(|(_, lookup)| lookup.peek().is_none());
        let left_behind: BTreeSet<_> = unanswered.filter_map(|(key, _)| job_of(key)).collect();
        let mut late = self.late.lock();
        let sighting = |(key, lookup): (String, Lookup)| match lookup.peek().cloned() {
            None => {
                late.entry(key).or_insert((Instant::now(), lookup));
                Sighting::Late
            }
            Some(found @ Sighting::Found { .. }) => {
                if job_of(&key).is_some_and(|job| left_behind.contains(&job)) {
                    late.entry(key).or_insert((Instant::now(), lookup));
                }
                found
            }
            // Each miss that counts against a file has to be a lookup of its own.
            Some(other) => {
                late.remove(&key);
                other
            }
        };
        keys.into_iter().zip(lookups).map(sighting).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use rebundle_model::{TableId, layout};
    use tokio::time::sleep;

    use super::*;

    fn found() -> Sighting {
        Sighting::Found { bytes: 1, etag: "etag".into() }
    }

    /// Each key is the milliseconds that its lookup takes.
    #[derive(Default)]
    struct Store {
        lookups: Lookups,
        heads: AtomicU32,
    }

    impl Store {
        /// Returns the sightings, the milliseconds and how many lookups were begun.
        async fn ask(&self, keys: &[u64], answer: &Sighting) -> (Vec<Sighting>, u128, u32) {
            let sight = |key: String| {
                self.heads.fetch_add(1, Ordering::Relaxed);
                let answer = answer.clone();
                sleep(Duration::from_millis(key.parse().unwrap())).map(|()| answer)
            };
            let (began, keys) = (Instant::now(), keys.iter().map(u64::to_string).collect());
            let sightings = self.lookups.most_of(keys, sight).await;
            (sightings, began.elapsed().as_millis(), self.heads.swap(0, Ordering::Relaxed))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_lookup_is_left_behind_and_taken_up_when_its_commit_comes_again() {
        let (store, keys) = (Store::default(), [10, 3000, 20, 30]);
        let without_it = vec![found(), Sighting::Late, found(), found()];
        assert_eq!(store.ask(&keys, &found()).await, (without_it.clone(), 280, 4));
        assert_eq!(store.ask(&keys, &found()).await, (without_it.clone(), 280, 3));
        assert_eq!(store.ask(&[3000], &found()).await, (vec![found()], 2440, 0));
        assert_eq!(store.ask(&keys, &found()).await, (vec![found(); 4], 30, 3));
        sleep(KEPT_FOR).await;
        assert_eq!(store.ask(&keys, &found()).await, (without_it, 280, 4));
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_prompt_files_of_a_job_that_was_left_behind_are_not_looked_up_again() {
        let key = |(job, file): (&str, &str)| {
            format!(
                "{}/1-1/{file}",
                layout::job(TableId(Default::default()), &job.parse().unwrap())
            )
        };
        let files = [("fix.0.0", "slow"), ("fix.0.0", "a"), ("fix.0.0", "b"), ("fix.1000.0", "c")];
        let (lookups, keys, begun) = (Lookups::default(), files.map(key), Mutex::new(Vec::new()));
        let sight = |key: String| {
            let seconds = u64::from(key.ends_with("slow"));
            begun.lock().push(key);
            sleep(Duration::from_secs(seconds)).map(|()| found())
        };
        assert_eq!(lookups.most_of(keys.to_vec(), sight).await[0], Sighting::Late);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(lookups.most_of(keys.to_vec(), sight).await, vec![found(); 4]);
        assert_eq!(begun.lock()[4..], keys[3..]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_slow_everywhere_is_waited_for() {
        let answered = Store::default().ask(&[900, 1000, 1100, 2000], &found()).await;
        assert_eq!(answered, (vec![found(); 4], 2000, 4));
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_miss_or_error_is_reported_once() {
        for answer in [Sighting::NotFound, Sighting::StoreError] {
            let (store, keys) = (Store::default(), [10, 20, 30, 1000]);
            for _ in 0..2 {
                assert_eq!(store.ask(&keys, &answer).await.0[3], Sighting::Late);
                sleep(Duration::from_secs(1)).await;
                assert_eq!(store.ask(&keys, &answer).await.0[3], answer);
            }
        }
    }
}
