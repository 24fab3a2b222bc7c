//! Reads another role's state, and neither writes to it nor disturbs its holder.

use std::sync::Arc;

use object_store::ObjectStore;
use object_store::path::Path;
use rebundle_model::Problem;
use rebundle_model::api::nodes::Role;
use slatedb::{DbReader, DbReaderMode};
use tokio::sync::Mutex;

use crate::objects::Objects;
use crate::{State, home, stored_key};

/// The holder may delete a file of the state that was opened, so each try opens it anew.
const TRIES: u32 = 3;

/// Opens the state at its first read. It may lag, so it suits records that no longer change.
pub struct StateReader {
    store: Arc<dyn ObjectStore>,
    role: Role,
    db_path: Path,
    open: Mutex<Option<DbReader>>,
}

impl StateReader {
    pub fn beside(own: &State, role: Role) -> Self {
        let guard = &own.reader.guard;
        let db_path = home::db_beside(&guard.db_path, role);
        Self { store: guard.store.clone(), role, db_path, open: Mutex::default() }
    }

    pub async fn get(&self, key: &str) -> Result<Option<Vec<u8>>, Problem> {
        for _ in 1..TRIES {
            match self.try_to_get(key).await {
                Ok(value) => return Ok(value),
                Err(_) => self.close().await,
            }
        }
        self.try_to_get(key).await.map_err(|error| {
            Problem::unavailable(format!("cannot read the {}'s state: {error}", self.role))
        })
    }

    async fn try_to_get(&self, key: &str) -> Result<Option<Vec<u8>>, slatedb::Error> {
        let mut open = self.open.lock().await;
        let reader = match &mut *open {
            Some(reader) => reader,
            closed => {
                let objects = Objects::new(self.store.clone(), Arc::default());
                let builder = DbReader::builder(self.db_path.clone(), objects);
                closed.insert(builder.with_reader_mode(DbReaderMode::FollowLatest).build().await?)
            }
        };
        Ok(reader.get(stored_key(key)).await?.map(Vec::from))
    }

    pub async fn close(&self) {
        if let Some(reader) = self.open.lock().await.take()
            && let Err(error) = reader.close().await
        {
            tracing::debug!(%error, "closing the {}'s state", self.role);
        }
    }
}
