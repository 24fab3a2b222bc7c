//! The format and the version of a role's state.

use rebundle_model::FORMAT_VERSION;
use rebundle_model::state::StateVersion;
use serde::{Deserialize, Serialize};

/// Goes with every write. A node that was already standing by when the state was upgraded has
/// passed its check of the bucket, so this is what stops it.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Stamp {
    Format1(StateVersion),
    /// Format 1's release cannot read this, and halts.
    Later {
        format: u32,
        version: StateVersion,
    },
}

impl Stamp {
    pub fn of(version: StateVersion) -> Vec<u8> {
        crate::checks::json(&Self::Later { format: FORMAT_VERSION, version }).into()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use rebundle_model::api::nodes::Role;
    use uuid::Uuid;

    use super::*;
    use crate::checks::json;
    use crate::{Home, VERSION_KEY};

    #[tokio::test(start_paused = true)]
    async fn a_standby_does_not_take_over_a_state_that_a_later_release_has_written() {
        let home = Home::new(Arc::new(InMemory::new()), Uuid::nil(), Role::Catalog);
        home.create().await.unwrap();
        let (state, format) = (home.take_over("a").await.unwrap(), FORMAT_VERSION + 1);
        let later = Stamp::Later { format, version: state.version() };
        state.db.put(VERSION_KEY, json(&later)).await.unwrap();
        state.db.flush().await.unwrap();
        drop(state);
        let halt = home.take_over("b").await.err().unwrap().to_string();
        assert!(halt.contains(&format!("is in stored format {format}")), "{halt}");
    }

    #[tokio::test(start_paused = true)]
    async fn the_format_is_raised_by_the_first_write() {
        for old in 1..FORMAT_VERSION {
            let home = Home::new(Arc::new(InMemory::new()), Uuid::nil(), Role::Catalog);
            home.create().await.unwrap();
            let state = home.take_over("a").await.unwrap();
            let version = state.version();
            let stamp = if old == 1 {
                Stamp::Format1(version)
            } else {
                Stamp::Later { format: old, version }
            };
            state.db.put(VERSION_KEY, json(&stamp)).await.unwrap();
            state.db.flush().await.unwrap();
            drop(state);
            let state = home.take_over("b").await.unwrap();
            state.confirm().await.unwrap();
            let stamp = state.db.get(VERSION_KEY).await.unwrap().unwrap();
            assert_eq!(stamp, Stamp::of(state.version()));
        }
    }

    #[test]
    fn the_first_release_cannot_read_a_stamp() {
        assert!(serde_json::from_slice::<StateVersion>(&Stamp::of(StateVersion(7))).is_err());
    }
}
