//! Lets any number of askers share one costly answer, which is never older than their question.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// So a crowd that never stops asking keeps the work going a third of the time.
const REST_TIMES: u32 = 2;
const LONGEST_REST: Duration = Duration::from_secs(3);

pub struct Rounds<T> {
    /// The one that has yet to begin.
    next: Mutex<Option<WeakShared<BoxFuture<'static, T>>>>,
    /// Held by the round that is under way. It has the end of the last one's rest.
    turn: tokio::sync::Mutex<Instant>,
}

impl<T: Clone + Send + Sync + 'static> Rounds<T> {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { next: Mutex::default(), turn: Instant::now().into() })
    }

    /// Waits for the next round, which does this `work` unless it has another's. It stops with its last asker.
    pub async fn join(self: &Arc<Self>, work: impl Future<Output = T> + Send + 'static) -> T {
        let round = {
            let mut next = self.next.lock();
            let round = next.as_ref().and_then(WeakShared::upgrade);
            let round = round.unwrap_or_else(|| self.clone().round(work).boxed().shared());
            *next = round.downgrade();
            round
        };
        round.await
    }

    async fn round(self: Arc<Self>, work: impl Future<Output = T>) -> T {
        let mut rested_at = self.turn.lock().await;
        sleep(rested_at.saturating_duration_since(Instant::now())).await;
        *self.next.lock() = None;
        let began = Instant::now();
        let answer = work.await;
        *rested_at = Instant::now() + LONGEST_REST.min(began.elapsed() * REST_TIMES);
        answer
    }
}

/// Those of each question that somebody waits for. So a lone asker never meets a rest.
pub struct RoundsBy<K, T>(Mutex<BTreeMap<K, Weak<Rounds<T>>>>);

impl<K, T> Default for RoundsBy<K, T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord, T: Clone + Send + Sync + 'static> RoundsBy<K, T> {
    /// The `question` must determine what the `work` does, whoever asks.
    pub async fn join(&self, question: K, work: impl Future<Output = T> + Send + 'static) -> T {
        let rounds = {
            let mut all = self.0.lock();
            all.get(&question).and_then(Weak::upgrade).unwrap_or_else(|| {
                let rounds = Rounds::new();
                all.retain(|_, it| it.strong_count() > 0);
                all.insert(question, Arc::downgrade(&rounds));
                rounds
            })
        };
        rounds.join(work).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use futures::future::join_all;
    use tokio::time::timeout;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Gives the number of the round, which takes ten seconds.
    async fn ask(rounds: &Arc<Rounds<u32>>, begun: &Arc<AtomicU32>, after: Duration) -> u32 {
        sleep(after).await;
        let begun = begun.clone();
        let work = async move {
            let number = begun.fetch_add(1, Ordering::Relaxed);
            sleep(10 * SECOND).await;
            number
        };
        rounds.join(work).await
    }

    #[tokio::test(start_paused = true)]
    async fn those_who_ask_during_a_round_or_its_rest_share_the_next() {
        let (rounds, begun) = (Rounds::new(), Arc::default());
        let asks = [0, 1, 5, 12, 14].map(|it| ask(&rounds, &begun, it * SECOND));
        assert_eq!(join_all(asks).await, [0, 1, 1, 1, 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn only_those_with_one_question_share_a_round_and_a_lone_asker_does_not_wait() {
        let (rounds, start) = (RoundsBy::default(), Instant::now());
        let ask = |(question, asker)| rounds.join(question, sleep(SECOND).map(move |()| asker));
        let asks = [('a', 0), ('a', 1), ('b', 2), ('a', 3)].map(ask);
        let answers = join_all(asks).await;
        assert_eq!((answers[2], answers[3]), (2, answers[1]));
        let before = start.elapsed();
        assert_eq!(ask(('a', 4)).await, 4);
        assert_eq!(start.elapsed() - before, SECOND);
    }

    #[tokio::test(start_paused = true)]
    async fn a_round_outlasts_its_first_asker_but_not_its_last() {
        let (rounds, begun, start) = (Rounds::new(), Arc::default(), Instant::now());
        let give_up = |at, after| timeout(at * SECOND, ask(&rounds, &begun, after * SECOND));
        let answers = join_all([give_up(4, 0), give_up(6, 1), give_up(99, 2)]).await;
        assert_eq!(Vec::from_iter(answers.into_iter().map(Result::ok)), [None, None, Some(1)]);
        assert_eq!(start.elapsed().as_secs(), 14);
    }
}
