//! The sessions that were ended before their time.
//!
//! A session is known by its user and its end. They are kept in the scheduler's state, so a sign-out
//! holds across takeovers, and in memory, so that `/health` needs no store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use rebundle_model::state::Change;
use rebundle_model::{UnixMillis, UserName};
use rebundle_node::{Ended, State};

use super::sessions::LIFETIME;

const PREFIX: &str = "signed-out/";
/// Holds how often the state has been restored, and the last end of a session from before that.
const RESTORED: &str = "sessions-before-restore";
/// With this many, the oldest also stands for all of that user's sessions that are older still.
const KEPT_PER_USER: usize = 256;

/// A standby has none. It shows only which nodes answer.
#[derive(Clone, Default)]
pub struct SignOuts {
    ends: Arc<Mutex<BTreeMap<UserName, BTreeSet<UnixMillis>>>>,
    /// A restored state may have forgotten sign-outs, so every session from before it is over.
    all_before: Option<UnixMillis>,
}

impl SignOuts {
    pub async fn load(state: &State) -> Result<Self, Ended> {
        let restored =
            state.get(RESTORED).await?.as_deref().map(serde_json::from_slice).transpose();
        let mut restored: Option<(u16, UnixMillis)> =
            restored.map_err(|error| state.undecodable(format!("{RESTORED}: {error}")))?;
        if restored.map_or(0, |(restores, _)| restores) < state.restores() {
            let now = restored.insert((state.restores(), rebundle_node::now().wall + LIFETIME));
            state.commit(vec![Change::put(RESTORED.into(), now)]).await?;
        }
        let loaded = Self { all_before: restored.map(|(_, end)| end), ..Self::default() };
        for (key, value) in state.scan(PREFIX).await? {
            let (user, end) = serde_json::from_slice(&value)
                .map_err(|error| state.undecodable(format!("{key}: {error}")))?;
            loaded.ends.lock().entry(user).or_default().insert(end);
        }
        Ok(loaded)
    }

    pub fn cover(&self, user: &UserName, end: UnixMillis) -> bool {
        Some(end) < self.all_before
            || self.ends.lock().get(user).is_some_and(|ends| {
                ends.contains(&end) || (ends.len() >= KEPT_PER_USER && ends.first() > Some(&end))
            })
    }

    #[must_use = "the changes make it outlast a takeover"]
    pub fn add(&self, user: &UserName, end: UnixMillis) -> Vec<Change> {
        let key = |end: UnixMillis| format!("{PREFIX}{user}/{}", end.0);
        let mut changes = vec![Change::put(key(end), &(user, end))];
        let mut all = self.ends.lock();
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
        assert_eq!(sign_outs.ends.lock()[&ann].len(), KEPT_PER_USER);
        assert!(ends().all(|end| sign_outs.cover(&ann, end)));
        assert!(!sign_outs.cover(&ann, UnixMillis(1901)));
        assert!(!sign_outs.cover(&"bob".parse().unwrap(), UnixMillis(2)));
    }
}
