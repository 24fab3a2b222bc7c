//! The sessions that were ended before their time.
//!
//! A session is known by its user and its end. They are kept in the scheduler's state, so a sign-out
//! holds across takeovers, in a [`Mirror`], so that it outlasts a restore, and in memory, so that
//! `/health` needs no store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rebundle_model::state::Change;
use rebundle_model::{UnixMillis, UserName};
use rebundle_node::{Ended, Mirror, Node, State, now};
use tokio::time::timeout;

const STANDBY_PATIENCE: Duration = Duration::from_millis(500);
const PREFIX: &str = "signed-out/";
/// With this many, the oldest also stands for all of that user's sessions that are older still.
const KEPT_PER_USER: usize = 256;

#[derive(Clone, Default)]
pub struct SignOuts(Arc<Mutex<BTreeMap<UserName, BTreeSet<UnixMillis>>>>);

/// The active scheduler's, which can be added to.
pub struct KeptSignOuts {
    pub all: SignOuts,
    state: State,
    mirror: Mirror,
}

impl KeptSignOuts {
    pub async fn load(node: &Node, state: &State) -> Result<Arc<Self>, Ended> {
        let all = SignOuts::default();
        for (key, value) in state.scan(PREFIX).await? {
            let (user, end) = serde_json::from_slice(&value)
                .map_err(|error| state.undecodable(format!("{key}: {error}")))?;
            all.0.lock().entry(user).or_default().insert(end);
        }
        let mut knocks = state.knocks();
        let kept = Arc::new(Self { all, state: state.clone(), mirror: Mirror::of_sign_outs(node) });
        let (changes, follower) = (kept.add_mirrored().await?, kept.clone());
        tokio::spawn(async move {
            follower.keep(changes).await?;
            // A scheduler that starts may remember others.
            while knocks.changed().await.is_ok() {
                if let Ok(changes) = follower.add_mirrored().await {
                    follower.keep(changes).await?;
                }
            }
            Ok::<_, Ended>(())
        });
        Ok(kept)
    }

    async fn add_mirrored(&self) -> Result<Vec<Change>, Ended> {
        Ok(self.all.add_named(&self.mirror.read().await.map_err(Ended::Halted)?))
    }

    pub async fn add(&self, user: &UserName, end: UnixMillis) -> Result<(), Ended> {
        self.keep(self.all.add(user, end)).await
    }

    async fn keep(&self, changes: Vec<Change>) -> Result<(), Ended> {
        self.state.commit(changes).await?;
        self.mirror.keep(|| self.all.names(now().wall)).await;
        Ok(())
    }
}

fn parse(name: &str) -> Option<(UserName, UnixMillis)> {
    let (end, user) = name.split_once('-')?;
    Some((user.parse().ok()?, UnixMillis(end.parse().ok()?)))
}

impl SignOuts {
    /// For a standby. While the store is down it goes by what it has learnt, since the page must
    /// then show which nodes answer.
    pub async fn learn_from(&self, mirror: &Mirror) {
        if let Ok(Ok(names)) = timeout(STANDBY_PATIENCE, mirror.read()).await {
            let _it_has_no_state = self.add_named(&names);
        }
    }

    fn add_named(&self, names: &BTreeSet<String>) -> Vec<Change> {
        let named = names.iter().filter_map(|name| parse(name));
        let new = named.filter(|(user, end)| *end > now().wall && !self.cover(user, *end));
        new.flat_map(|(user, end)| self.add(&user, end)).collect()
    }

    /// Of those sessions that would still work.
    fn names(&self, now: UnixMillis) -> BTreeSet<String> {
        let all = self.0.lock();
        let ends =
            all.iter().flat_map(|(user, ends)| ends.range(now..).map(move |end| (user, end)));
        ends.map(|(user, end)| format!("{}-{user}", end.0)).collect()
    }

    pub fn cover(&self, user: &UserName, end: UnixMillis) -> bool {
        self.0.lock().get(user).is_some_and(|ends| {
            ends.contains(&end) || (ends.len() >= KEPT_PER_USER && ends.first() > Some(&end))
        })
    }

    #[must_use = "the changes make it outlast a takeover"]
    fn add(&self, user: &UserName, end: UnixMillis) -> Vec<Change> {
        let key = |end: UnixMillis| format!("{PREFIX}{user}/{}", end.0);
        let mut changes = vec![Change::put(key(end), &(user, end))];
        let mut all = self.0.lock();
        let ends = all.entry(user.clone()).or_default();
        ends.insert(end);
        while ends.len() > KEPT_PER_USER {
            changes.extend(ends.pop_first().map(key).map(Change::delete));
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sign_out_that_is_no_longer_kept_still_holds() {
        let (sign_outs, ann) = (SignOuts::default(), "ann".parse().unwrap());
        let ends = || (1..1000).map(|it| UnixMillis(it * 2));
        ends().for_each(|end| drop(sign_outs.add(&ann, end)));
        assert_eq!(sign_outs.0.lock()[&ann].len(), KEPT_PER_USER);
        assert!(ends().all(|end| sign_outs.cover(&ann, end)));
        assert!(!sign_outs.cover(&ann, UnixMillis(1901)));
        assert!(!sign_outs.cover(&"bob".parse().unwrap(), UnixMillis(2)));
    }
}
