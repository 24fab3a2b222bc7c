//! Keeps the targets of some namespaces current in a company's own catalog.
//!
//! Nothing about that catalog is stored. Each pass reads what it names, and corrects it, so a takeover
//! or a lost reply needs no care. An entry is ours if it names metadata that our store has had.

mod glue;
mod http;
mod rest;

use std::collections::BTreeMap;
use std::time::Duration;

use rebundle_catalog_core::{Result, read};
use rebundle_model::{Problem, ProblemKind, TableId, TableName};
use rebundle_node::Settings;
use rebundle_node::checks::unless_full;
use serde_json::Value;
use tokio::sync::Mutex;
use tokio::time::Instant;

use self::glue::Glue;
use self::rest::Rest;
use crate::Warehouse;
use crate::folder::{Generation, Stored};

const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_mins(1);
/// A request without an answer may yet arrive, and set an entry back. So passes follow each other for this long.
const WATCH: Duration = Duration::from_mins(10);
const WATCHFUL_PAUSE: Duration = Duration::from_secs(5);

/// What a catalog has under one name.
#[derive(Default)]
struct Entry {
    /// Empty unless it is an Iceberg table.
    metadata_location: String,
    /// What an update has to send back.
    record: Value,
}

#[async_trait::async_trait]
trait Catalog: Send + Sync {
    /// Each is an error if it is listed, but cannot be loaded.
    async fn entries(&self, namespace: &str) -> Result<BTreeMap<String, Result<Entry>>>;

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
    has_unanswered: bool,
}

impl Pass {
    fn note(&mut self, write: Result<()>, was_listed: bool) {
        let Err(problem) = write else { return };
        self.has_unanswered |= problem.kind == ProblemKind::Unavailable;
        // A catalog does not list an entry that we may not see.
        let exists = was_listed || problem.kind == ProblemKind::Conflict;
        if exists { &mut self.stale } else { &mut self.absent }.get_or_insert(problem);
    }
}

pub struct ExternalCatalogs {
    warehouse: Warehouse,
    settings: Settings,
    /// Held throughout a pass.
    watch_until: Mutex<Instant>,
}

impl ExternalCatalogs {
    pub fn new(warehouse: Warehouse, settings: &Settings) -> Self {
        // The last catalog may have left a request on its way.
        let watch_until = Mutex::new(Instant::now() + WATCH);
        Self { warehouse, settings: settings.clone(), watch_until }
    }

    /// Makes a pass now, and whenever a run finishes or a name passes to another table.
    pub async fn follow(&self) -> ! {
        let mut pause = FIRST_PAUSE;
        loop {
            let mut watch_until = self.watch_until.lock().await;
            let Pass { stale, absent, .. } = self.pass(&mut watch_until).await;
            let longest =
                if Instant::now() < *watch_until { WATCHFUL_PAUSE } else { Duration::MAX };
            drop(watch_until);
            let wait = if let Some(problem) = stale.or(absent) {
                tracing::warn!(%problem, "the external catalog is behind, and will be tried again");
                let next = LONGEST_PAUSE.min(pause * 2);
                std::mem::replace(&mut pause, next).min(longest)
            } else {
                pause = FIRST_PAUSE;
                longest
            };
            let _ = tokio::time::timeout(wait, self.warehouse.next_change()).await;
        }
    }

    /// Unlists expired snapshots and deletes old metadata. Call it between expiry and the sweep, and
    /// delete nothing if it fails: an external catalog may then still name what has expired.
    pub async fn tidy(&self) -> Result<()> {
        let mut watch_until = self.watch_until.lock().await;
        let pass = self.pass(&mut watch_until).await;
        if pass.has_unanswered {
            self.warehouse.changed();
        }
        match pass {
            Pass { stale: Some(cause), .. } => {
                Err(Problem::conflict(format!("the external catalog may name old files: {cause}"))
                    .hint(
                        "nothing is deleted until it is current, or is taken out of the settings",
                    ))
            }
            // Each table's new metadata would wait for the room that only the sweep can make.
            Pass { named, .. } => unless_full(&self.settings.store, self.warehouse.tidy(&named))
                .await
                .unwrap_or(Ok(())),
        }
    }

    async fn pass(&self, watch_until: &mut Instant) -> Pass {
        let (settings, mut pass) = (&self.settings, Pass::default());
        if let Some(it) = &settings.catalog.glue {
            self.update(Glue::connect(it, settings), &it.namespaces, &mut pass).await;
        }
        if let Some(it) = &settings.catalog.rest {
            self.update(Rest::connect(it, settings).await, &it.namespaces, &mut pass).await;
        }
        if pass.has_unanswered {
            *watch_until = Instant::now() + WATCH;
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
        let mut tables = moment.read(read::every_table).await?;
        tables.retain(|it| it.name.namespace() == namespace);
        for table in tables.iter().filter(|it| it.retired.is_none()) {
            let Some(stored) = self.warehouse.catch_up(&moment, table.id).await? else { continue };
            let oldest = pass.named.entry(table.id).or_insert(stored.generation);
            *oldest = stored.generation.min(*oldest);
            let old = match entries.remove(table.name.name()).transpose() {
                Ok(Some(old)) if old.metadata_location == stored.url => continue,
                Ok(Some(old)) if !self.warehouse.has_written(&old.metadata_location).await? => {
                    tracing::warn!(table = %table.name, "the external catalog has another table of this name");
                    continue;
                }
                Ok(old) => old,
                // The metadata that it names is gone, so it serves nobody.
                Err(problem) if problem.kind == ProblemKind::NotFound => Some(Entry::default()),
                Err(problem) => {
                    pass.stale.get_or_insert(problem);
                    continue;
                }
            };
            self.confirm_term().await?;
            pass.note(catalog.put(&table.name, &stored, old.as_ref()).await, old.is_some());
        }
        for (name, entry) in entries {
            match entry {
                Ok(it) if self.warehouse.has_written(&it.metadata_location).await? => {
                    self.confirm_term().await?;
                    pass.note(catalog.remove(namespace, &name).await, true);
                }
                // It may be that of a table which was dropped.
                Err(problem)
                    if problem.kind != ProblemKind::NotFound
                        && tables
                            .iter()
                            .any(|it| it.retired.is_some() && it.name.name() == name) =>
                {
                    pass.stale.get_or_insert(problem);
                }
                Ok(_) | Err(_) => {}
            }
        }
        Ok(())
    }

    /// Only Glue's updates are conditional.
    async fn confirm_term(&self) -> Result<()> {
        self.warehouse.moment().await.map(drop)
    }
}
