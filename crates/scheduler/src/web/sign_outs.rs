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

const PREFIX: &str = "signed-out/";
/// With this many, the oldest also stands for all of that user's sessions that are older still.
const KEPT_PER_USER: usize = 256;

/// A standby has none. It shows only which nodes answer.
#[derive(Clone, Default)]
pub struct SignOuts(Arc<Mutex<BTreeMap<UserName, BTreeSet<UnixMillis>>>>);

impl SignOuts {
    pub async fn load(state: &State) -> Result<Self, Ended> {
        let loaded = Self::default();
        for (key, value) in state.scan(PREFIX).await? {
            let (user, end) = serde_json::from_slice(&value)
                .map_err(|error| state.undecodable(format!("{key}: {error}")))?;
            loaded.0.lock().entry(user).or_default().insert(end);
        }
        Ok(loaded)
    }

    pub fn cover(&self, user: &UserName, end: UnixMillis) -> bool {
        self.0.lock().get(user).is_some_and(|ends| {
            ends.contains(&end) || (ends.len() >= KEPT_PER_USER && ends.first() > Some(&end))
        })
    }

    #[must_use = "the changes make it outlast a takeover"]
    pub fn add(&self, user: &UserName, end: UnixMillis) -> Vec<Change> {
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
