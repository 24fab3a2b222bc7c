//! Carries out whatever is left of the migrations, at a takeover.

use std::ops::Range;

use rebundle_catalog_core::Records as _;
use rebundle_migrations::{MIGRATIONS, Records, Result, SCHEDULERS};
use rebundle_model::Problem;
use rebundle_model::api::nodes::Role;
use rebundle_model::state::Record;
use rebundle_node::{State, StateReader};
use tokio::runtime::Handle;
use tokio::task::block_in_place;

use crate::stored::Stored;

pub async fn run(state: &State) -> Result<()> {
    let now = rebundle_node::now().wall;
    let both = Both {
        own: Stored::Latest(state.clone()),
        schedulers: StateReader::beside(state, Role::Scheduler),
    };
    for migration in MIGRATIONS {
        while let Some(changes) = block_in_place(|| migration.next_batch(&both, now))? {
            let records = changes.len();
            state.commit(changes).await?;
            tracing::info!(migration = migration.name, records, "migrating the state");
        }
    }
    both.schedulers.close().await;
    Ok(())
}

/// The catalog's records, with the scheduler's under [`SCHEDULERS`].
struct Both {
    own: Stored,
    schedulers: StateReader,
}

impl Records for Both {
    fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        let mut values = self.own.get_many(keys)?;
        for (key, value) in keys.iter().zip(&mut values) {
            if let Some(key) = key.strip_prefix(SCHEDULERS) {
                *value = Handle::current().block_on(self.schedulers.get(key))?;
            }
        }
        Ok(values)
    }

    fn scan(&self, range: Range<String>, limit: usize) -> Result<Vec<Record>> {
        self.own.scan(range, limit)
    }

    fn damaged(&self, evidence: String) -> Problem {
        self.own.damaged(evidence)
    }
}
