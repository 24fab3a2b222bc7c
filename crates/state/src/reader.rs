//! Reads a state that another process may hold, and neither writes to it nor disturbs its holder.

use std::sync::Arc;

use object_store::ObjectStore;
use object_store::path::Path;
use rebundle_model::Problem;
use rebundle_model::api::nodes::Role;
use rebundle_model::state::Record;
use slatedb::{DbReader, DbReaderMode};
use tokio::sync::Mutex;

use crate::objects::Objects;
use crate::{State, home, read, stored_key};

/// The holder may delete a file of the state that was opened, so each try opens it anew.
const TRIES: u32 = 3;

/// Opens the state at its first read. It may lag, so it suits records that no longer change.
pub struct StateReader {
    store: Arc<dyn ObjectStore>,
    role: Role,
    db_path: Path,
    open: Mutex<Option<Arc<DbReader>>>,
}

impl StateReader {
    pub fn beside(own: &State, role: Role) -> Self {
        let guard = &own.reader.guard;
        Self::new(guard.store.clone(), role, home::db_beside(&guard.db_path, role))
    }

    pub(crate) fn new(store: Arc<dyn ObjectStore>, role: Role, db_path: Path) -> Self {
        Self { store, role, db_path, open: Mutex::default() }
    }

    pub async fn get(&self, key: &str) -> Result<Option<Vec<u8>>, Problem> {
        self.read(|db| async move { Ok(db.get(stored_key(key)).await?.map(Vec::from)) }).await
    }

    pub async fn scan(&self, prefix: &str) -> Result<Vec<Record>, Problem> {
        let scan = |db: Arc<DbReader>| async move {
            read::collect(db.scan_prefix(stored_key(prefix), ..).await?, usize::MAX).await
        };
        self.read(scan).await
    }

    async fn read<T, F>(&self, read: impl Fn(Arc<DbReader>) -> F) -> Result<T, Problem>
    where
        F: Future<Output = Result<T, slatedb::Error>>,
    {
        let attempt = || async { read(self.opened().await?).await };
        for _ in 1..TRIES {
            match attempt().await {
                Ok(value) => return Ok(value),
                Err(_) => self.close().await,
            }
        }
        attempt().await.map_err(|error| {
            Problem::unavailable(format!("cannot read the {}'s state: {error}", self.role))
        })
    }

    async fn opened(&self) -> Result<Arc<DbReader>, slatedb::Error> {
        let mut open = self.open.lock().await;
        if let Some(reader) = &*open {
            return Ok(reader.clone());
        }
        let objects = Objects::new(self.store.clone(), Arc::default());
        let builder = DbReader::builder(self.db_path.clone(), objects);
        let reader = builder.with_reader_mode(DbReaderMode::FollowLatest).build().await?;
        Ok(open.insert(Arc::new(reader)).clone())
    }

    pub async fn close(&self) {
        if let Some(reader) = self.open.lock().await.take()
            && let Err(error) = reader.close().await
        {
            tracing::debug!(%error, "closing the {}'s state", self.role);
        }
    }
}
