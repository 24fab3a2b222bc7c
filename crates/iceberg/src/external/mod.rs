//! Keeps the targets of some namespaces current in a company's own catalog.
//!
//! Nothing about that catalog is stored. Each pass reads what it names, and corrects it, so a takeover
//! or a lost reply needs no care. An entry is ours if it names a file among our tables.

mod glue;
mod http;
mod rest;

use std::collections::BTreeMap;
use std::time::Duration;

use rebundle_catalog_core::{Result, read};
use rebundle_model::{Problem, TableId, TableName, layout};
use rebundle_node::Settings;
use serde_json::Value;
use tokio::sync::Mutex;

use self::glue::Glue;
use self::rest::Rest;
use crate::Warehouse;
use crate::folder::{Generation, Stored};

const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_mins(1);

/// What a catalog has under one name.
struct Entry {
    /// Empty unless it is an Iceberg table.
    metadata_location: String,
    /// What an update has to send back.
    record: Value,
}

#[async_trait::async_trait]
trait Catalog: Send + Sync {
    async fn entries(&self, namespace: &str) -> Result<BTreeMap<String, Entry>>;

    async fn put(&self, name: &TableName, new: &Stored, old: Option<&Entry>) -> Result<()>;

    /// Leaves its files alone.
    async fn remove(&self, namespace: &str, name: &str) -> Result<()>;
}

#[derive(Default)]
struct Pass {
    /// The oldest metadata of each table that a catalog may name.
    named: BTreeMap<TableId, Generation>,
    /// Why a catalog may name something older still.
    stale: Option<Problem>,
    /// Why a table could not be added. That puts no reader at risk.
    absent: Option<Problem>,
}

pub struct ExternalCatalogs {
    warehouse: Warehouse,
    settings: Settings,
    one_pass: Mutex<()>,
}

impl ExternalCatalogs {
    pub fn new(warehouse: Warehouse, settings: &Settings) -> Self {
        Self { warehouse, settings: settings.clone(), one_pass: Mutex::default() }
    }

    /// Makes a pass now, and whenever a run finishes or a name passes to another table.
    pub async fn follow(&self) -> ! {
        let mut pause = FIRST_PAUSE;
        loop {
            let only_one = self.one_pass.lock().await;
            let Pass { stale, absent, .. } = self.pass().await;
            drop(only_one);
            if let Some(problem) = stale.or(absent) {
                tracing::warn!(%problem, "the external catalog is behind, and will be tried again");
                let _ = tokio::time::timeout(pause, self.warehouse.next_change()).await;
                pause = LONGEST_PAUSE.min(pause * 2);
            } else {
                pause = FIRST_PAUSE;
                self.warehouse.next_change().await;
            }
        }
    }

    /// Unlists expired snapshots and deletes old metadata. Call it between expiry and the sweep, and
    /// delete nothing if it fails: an external catalog may then still name what has expired.
    pub async fn tidy(&self) -> Result<()> {
        let _only_one = self.one_pass.lock().await;
        match self.pass().await {
            Pass { stale: Some(cause), .. } => {
                Err(Problem::conflict(format!("the external catalog may name old files: {cause}"))
                    .hint(
                        "nothing is deleted until it is current, or is taken out of the settings",
                    ))
            }
            Pass { named, .. } => self.warehouse.tidy(&named).await,
        }
    }

    async fn pass(&self) -> Pass {
        let (settings, mut pass) = (&self.settings, Pass::default());
        if let Some(it) = &settings.catalog.glue {
            self.update(Glue::connect(it, settings), &it.namespaces, &mut pass).await;
        }
        if let Some(it) = &settings.catalog.rest {
            self.update(Rest::connect(it).await, &it.namespaces, &mut pass).await;
        }
        pass
    }

    async fn update(&self, catalog: Result<impl Catalog>, namespaces: &[String], pass: &mut Pass) {
        for namespace in namespaces {
            let outcome = match &catalog {
                Ok(catalog) => self.update_namespace(catalog, namespace, pass).await,
                Err(problem) => Err(problem.clone()),
            };
            pass.stale = pass.stale.take().or(outcome.err());
        }
    }

    async fn update_namespace(
        &self,
        catalog: &dyn Catalog,
        namespace: &str,
        pass: &mut Pass,
    ) -> Result<()> {
        // Read before the term is confirmed, so a deposed process cannot have seen its successor's writes.
        let mut entries = catalog.entries(namespace).await?;
        let moment = self.warehouse.moment().await?;
        let bucket = format!("s3://{}/", self.settings.store.bucket);
        let is_ours = |it: &Entry| {
            it.metadata_location.strip_prefix(&bucket).and_then(layout::place).is_some()
        };
        for table in moment.read(read::every_table).await? {
            if table.retired.is_some() || table.name.namespace() != namespace {
                continue;
            }
            let Some(stored) = self.warehouse.catch_up(&moment, table.id).await? else { continue };
            let oldest = pass.named.entry(table.id).or_insert(stored.generation);
            *oldest = stored.generation.min(*oldest);
            match entries.remove(table.name.name()) {
                Some(old) if old.metadata_location == stored.url => {}
                Some(old) if !is_ours(&old) => {
                    tracing::warn!(table = %table.name, "the external catalog has another table of this name");
                }
                old => {
                    self.confirm_term().await?;
                    let outcome = catalog.put(&table.name, &stored, old.as_ref()).await;
                    let first = if old.is_some() { &mut pass.stale } else { &mut pass.absent };
                    *first = first.take().or(outcome.err());
                }
            }
        }
        entries.retain(|_, entry| is_ours(entry));
        for name in entries.keys() {
            self.confirm_term().await?;
            catalog.remove(namespace, name).await?;
        }
        Ok(())
    }

    /// Only Glue's updates are conditional.
    async fn confirm_term(&self) -> Result<()> {
        self.warehouse.moment().await.map(drop)
    }
}
