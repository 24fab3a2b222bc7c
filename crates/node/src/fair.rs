//! A semaphore of which no user can hold, or queue for, more than a share.
//!
//! A request waits first among its own user's and only then among everybody's. So a user with a
//! thousand requests is ahead of the next user by one share at most.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rebundle_model::{Problem, ProblemKind, UserName};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// One user's requests that hold a permit or wait for one. More are refused at once.
pub const MAX_REQUESTS_PER_USER: usize = 1000;

pub struct FairSemaphore {
    /// What it is for, to follow "requests for".
    what: &'static str,
    all: Arc<Semaphore>,
    share: u32,
    /// How many permits it has given.
    given: AtomicU64,
    users: Mutex<HashMap<UserName, Weak<Semaphore>>>,
}

#[must_use]
pub struct FairPermit {
    own: OwnedSemaphorePermit,
    all: OwnedSemaphorePermit,
}

impl FairSemaphore {
    pub fn new(what: &'static str, capacity: u32, share: u32) -> Self {
        assert!(share < capacity, "one user must leave something for the others");
        let all = Arc::new(Semaphore::new(capacity as usize));
        Self { what, all, share, given: AtomicU64::new(0), users: Mutex::default() }
    }

    /// Whoever wants more than a share gets a whole one.
    pub async fn acquire(&self, user: &UserName, units: u64) -> Result<FairPermit, Problem> {
        self.acquire_unless_stuck(user, units, Duration::MAX).await
    }

    /// Waits behind the user's own for any time, and behind others' while any of them get through.
    pub async fn acquire_unless_stuck(
        &self,
        user: &UserName,
        units: u64,
        patience: Duration,
    ) -> Result<FairPermit, Problem> {
        let units = units.min(self.share.into()) as u32;
        let own = self.queue_of(user)?.acquire_many_owned(units).await.expect("it never closes");
        let mut turn = pin!(self.all.clone().acquire_many_owned(units));
        loop {
            let before = self.given.load(Ordering::Relaxed);
            match timeout(patience, &mut turn).await {
                Ok(all) => {
                    self.given.fetch_add(1, Ordering::Relaxed);
                    return Ok(FairPermit { own, all: all.expect("it never closes") });
                }
                Err(_) if self.given.load(Ordering::Relaxed) > before => {}
                Err(_) => return Err(self.waited(patience)),
            }
        }
    }

    pub async fn acquire_within(
        &self,
        user: &UserName,
        units: u64,
        patience: Duration,
    ) -> Result<FairPermit, Problem> {
        timeout(patience, self.acquire(user, units)).await.map_err(|_| self.waited(patience))?
    }

    fn waited(&self, time: Duration) -> Problem {
        let (what, seconds) = (self.what, time.as_secs());
        overloaded(format!("this request waited {seconds} s behind others for {what}"))
    }

    /// Each waiter and each permit holds one reference to it.
    fn queue_of(&self, user: &UserName) -> Result<Arc<Semaphore>, Problem> {
        let mut users = self.users.lock();
        let Some(queue) = users.get(user).and_then(Weak::upgrade) else {
            let queue = Arc::new(Semaphore::new(self.share as usize));
            users.retain(|_, queue| queue.strong_count() > 0);
            users.insert(user.clone(), Arc::downgrade(&queue));
            return Ok(queue);
        };
        if Arc::strong_count(&queue) > MAX_REQUESTS_PER_USER {
            return Err(overloaded(format!(
                "`{user}` already has {MAX_REQUESTS_PER_USER} requests for {} under way",
                self.what
            )));
        }
        Ok(queue)
    }
}

impl FairPermit {
    /// Gives back all but `units`.
    pub fn shrink_to(&mut self, units: u64) {
        let spare = self.own.num_permits().saturating_sub(units as usize);
        drop((self.own.split(spare), self.all.split(spare)));
    }
}

fn overloaded(message: String) -> Problem {
    Problem::new(ProblemKind::Overloaded, message).hint("try again in a minute, with fewer at once")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn user(name: &str) -> UserName {
        name.parse().unwrap()
    }

    #[tokio::test]
    async fn a_newcomer_goes_before_a_users_backlog() {
        let (places, ada, bo, cy) =
            (FairSemaphore::new("x", 4, 3), user("ada"), user("bo"), user("cy"));
        let mut held = Vec::new();
        for _ in 0..3 {
            held.push(places.acquire(&ada, 1).await.unwrap());
        }
        let mut backlog: Vec<_> = (0..50).map(|_| Box::pin(places.acquire(&ada, 1))).collect();
        assert!(backlog.iter_mut().all(|next| next.now_or_never().is_none()));
        let _bos = places.acquire(&bo, 1).now_or_never().expect("a place is kept").unwrap();

        let mut cys = Box::pin(places.acquire(&cy, 1));
        assert!((&mut cys).now_or_never().is_none());
        held.pop();
        assert!((&mut backlog[0]).now_or_never().is_none());
        assert!(cys.now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_is_given_up_only_behind_others_who_are_stuck() {
        let (places, patience) = (FairSemaphore::new("x", 2, 1), Duration::from_secs(30));
        let hold = async |name: &str, seconds| {
            let _place = places.acquire_unless_stuck(&user(name), 1, patience).await?;
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            Ok::<_, Problem>(())
        };
        let moving =
            ["a", "a", "b", "c", "d", "e"].map(|it| hold(it, if it == "a" { 99 } else { 20 }));
        futures::future::try_join_all(moving).await.unwrap();
        let (_, _, third) = tokio::join!(hold("a", 99), hold("b", 99), hold("c", 1));
        assert_eq!(third.unwrap_err().kind, ProblemKind::Overloaded);
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_queue_or_a_long_wait_is_refused_and_leaves_nothing_held() {
        let (room, ada) = (FairSemaphore::new("x", 20, 10), user("ada"));
        let mut whole = room.acquire(&ada, u64::MAX).await.unwrap();
        let late = room.acquire_within(&ada, 1, Duration::from_secs(30)).await.err().unwrap();
        assert_eq!(late.kind, ProblemKind::Overloaded);

        let wait = |_| Box::pin(tokio::task::unconstrained(room.acquire(&ada, 1)));
        let mut queue: Vec<_> = (1..MAX_REQUESTS_PER_USER).map(wait).collect();
        assert!(queue.iter_mut().all(|next| next.now_or_never().is_none()));
        assert!(room.acquire(&ada, 1).await.err().unwrap().message.contains("1000 requests"));
        drop(queue);
        whole.shrink_to(4);
        assert!(room.acquire(&ada, 7).now_or_never().is_none());
        assert!(room.acquire(&ada, 6).now_or_never().is_some());
    }
}
