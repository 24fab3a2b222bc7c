//! Answers a submit's question about hashes from what is recorded, and has workers find out the rest.

use std::collections::{BTreeMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use axum::extract::State;
use futures::TryStreamExt;
use itertools::Itertools;
use object_store::ObjectMeta;
use parking_lot::Mutex;
use rebundle_catalog_core::hash_keys::{self, HashRecord};
use rebundle_catalog_core::{Command, Result, read};
use rebundle_model::hash_keys::{
    HashCheck, HashColumn, HashFact, HashQuestion, IndexPart, Makers, Repeats, Segment,
    SharedHashes,
};
use rebundle_model::inspection::Question;
use rebundle_model::inspection_link::Asker;
use rebundle_model::table::{SourceFile, TablePin};
use rebundle_model::{BundleSet, Problem, ProblemKind, TableId, UserName, layout};
use rebundle_node::http::Json;
use rebundle_node::{ApiResult, Caller, Turns};

use crate::{Shared, listings, stored};

/// A segment that no record names after this long was left by an attempt that failed.
const STRAY_AFTER: Duration = Duration::from_hours(24);
/// It has an end, since nothing tells the catalog that a submit was cancelled.
const OUTAGE_PATIENCE: Duration = Duration::from_mins(10);
const OUTAGE_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct HashChecks {
    /// Submits that need the same column wait for one indexing of it.
    columns: Turns<HashColumn>,
    under_way: Mutex<Vec<Weak<(UserName, HashCheck)>>>,
}

/// Whether each hash lies in one block, unless the function is refused.
pub async fn of_submit(
    State(shared): State<Shared>,
    caller: Caller,
    Json(question): Json<HashQuestion>,
) -> ApiResult<bool> {
    caller.require_scheduler()?;
    let desk = Desk::new(&shared, &question.user, &question.function.sources);
    let repeats = desk.repeats(&rebundle_hashes::columns(&question)).await?;
    Ok(Json(through_outages(|| rebundle_hashes::judge(&desk, &question, &repeats)).await?))
}

pub async fn of_columns(
    State(state): State<Shared>,
    caller: Caller,
    Json(question): Json<SharedHashes>,
) -> ApiResult<Repeats> {
    caller.require_scheduler()?;
    Ok(Json(shared(&state, &question).await?))
}

pub async fn makers(
    State(shared): State<Shared>,
    caller: Caller,
    Json(target): Json<TableId>,
) -> ApiResult<Makers> {
    caller.require_scheduler()?;
    Ok(Json(shared.read(move |it| hash_keys::makers(it, target)).await?))
}

pub async fn shared(
    shared: &Shared,
    SharedHashes { user, columns, within }: &SharedHashes,
) -> Result<Repeats> {
    let mut desk = Desk::new(shared, user, columns.iter().map(|(pin, _)| pin));
    if let Some((((last, _), others), bundles)) = columns.split_last().zip(within.as_ref()) {
        let adds_files = others.iter().any(|it| it.0.id == last.id && it.0.version != last.version);
        desk.part = Some(Part { pin: last, bundles, adds_files });
    }
    let pinned = columns
        .iter()
        .rev()
        .map(|(pin, name)| (HashColumn { table: pin.id, name: name.clone() }, pin));
    let pinned = Vec::from_iter(BTreeMap::from_iter(pinned));
    desk.repeats(&pinned).await
}

/// List the checks of hashes that the caller's submits and dry runs wait for
#[utoipa::path(get, path = "/api/v1/hash-checks",
    responses((status = OK, body = [HashCheck]), (status = "default", body = Problem)))]
pub async fn hash_checks(
    State(shared): State<Shared>,
    caller: Caller,
) -> ApiResult<Vec<HashCheck>> {
    caller.require_user()?;
    let under_way = shared.hash_checks.under_way.lock();
    let own = under_way.iter().filter_map(Weak::upgrade).filter(|it| it.0 == caller.name());
    Ok(Json(own.map(|it| it.1.clone()).collect()))
}

struct Desk<'a> {
    shared: &'a Shared,
    /// It is listed for as long as this lasts.
    check: Arc<(UserName, HashCheck)>,
    tables: Vec<TableId>,
    /// What is found with one is no fact of its table.
    part: Option<Part<'a>>,
    has_asked: AtomicBool,
}

/// The files of a table that have blocks of some bundles.
#[derive(Clone, Copy)]
struct Part<'a> {
    pin: &'a TablePin,
    bundles: &'a BundleSet,
    /// To those of another version. A column has one index, so they are indexed as one table.
    adds_files: bool,
}

impl Drop for Desk<'_> {
    fn drop(&mut self) {
        for table in self.tables.iter().filter(|_| self.has_asked.load(Ordering::Relaxed)) {
            tokio::spawn(delete_strays(self.shared.clone(), *table));
        }
    }
}

impl<'a> Desk<'a> {
    fn new<'p>(
        shared: &'a Shared,
        user: &UserName,
        pins: impl IntoIterator<Item = &'p TablePin>,
    ) -> Self {
        let (tables, names) = pins.into_iter().map(|it| (it.id, it.name.clone())).unique().unzip();
        let check = Arc::new((user.clone(), HashCheck { tables: names }));
        let mut under_way = shared.hash_checks.under_way.lock();
        under_way.retain(|it| it.strong_count() > 0);
        under_way.push(Arc::downgrade(&check));
        Self { shared, check, tables, part: None, has_asked: AtomicBool::new(false) }
    }

    /// Each try takes its columns' turns anew, so that a lost file holds up no other check.
    async fn repeats(&self, pinned: &[(HashColumn, &TablePin)]) -> Result<Repeats> {
        through_outages(|| self.try_repeats(pinned)).await
    }

    async fn try_repeats(&self, pinned: &[(HashColumn, &TablePin)]) -> Result<Repeats> {
        let (columns, versions): (Vec<_>, Vec<_>) =
            pinned.iter().map(|(column, pin)| (column.clone(), pin.version)).unzip();
        if columns.is_empty() {
            return Ok(Repeats::default());
        }
        let recorded = || {
            let (columns, versions) = (columns.clone(), versions.clone());
            stored::read(&self.shared.state, move |records| {
                Ok(hash_keys::fact(records, &columns)?.filter(|fact| fact.versions == versions))
            })
        };
        if self.part.is_none()
            && let Some(fact) = recorded().await?
        {
            return Ok(fact.repeats);
        }
        // The columns are sorted, so no two checks can wait for each other.
        let mut turns = Vec::new();
        for column in &columns {
            turns.push(self.shared.hash_checks.columns.take(column).await);
        }
        if self.part.is_none()
            && let Some(fact) = recorded().await?
        {
            return Ok(fact.repeats);
        }
        let repeats = rebundle_hashes::compare_columns(self, pinned).await?;
        if self.part.is_some() {
            return Ok(repeats);
        }
        let fact = HashFact { versions, repeats: repeats.clone() };
        self.record(HashRecord::Fact(columns, fact)).await?;
        Ok(repeats)
    }

    async fn listed(&self, source: &TablePin) -> Result<Vec<SourceFile>> {
        let _credit = listings::credit(self.shared, &self.check.0, &source.name).await?;
        let (id, version, bucket) = (source.id, source.version, self.shared.bucket.name.clone());
        let listing = move |records: &dyn rebundle_catalog_core::Records| {
            read::listing(records, id, version, &bucket)
        };
        match stored::read(&self.shared.state, listing).await {
            Ok(listing) => Ok(listing.files),
            Err(gone) if gone.kind == ProblemKind::Conflict => Err(Problem::outdated(&source.name)),
            Err(problem) => Err(problem),
        }
    }

    async fn record(&self, record: HashRecord) -> Result<()> {
        self.shared.inbox.command(Command::RecordHashKeys(record)).await.map(drop)
    }
}

#[async_trait]
impl rebundle_hashes::Desk for Desk<'_> {
    async fn ask<Q: Question>(&self, question: Q) -> Result<Q::Facts> {
        let asker = Asker::User(self.check.0.clone());
        if self.has_asked.load(Ordering::Relaxed) {
            return self.shared.inspector.send(None, asker, question).await;
        }
        let facts = self.shared.inspector.ask(asker, question).await?;
        self.has_asked.store(true, Ordering::Relaxed);
        Ok(facts)
    }

    async fn files(&self, source: &TablePin) -> Result<Vec<SourceFile>> {
        let Some(Part { pin, bundles, adds_files }) = self.part.filter(|it| it.pin.id == source.id)
        else {
            return self.listed(source).await;
        };
        let mut files = self.listed(pin).await?;
        files.retain(|it| bundles.overlaps(it.blocks));
        if adds_files {
            let both = self.listed(source).await?.into_iter().chain(files);
            let each = both.unique_by(|it| format!("{}/{} {}", it.bucket, it.key, it.version()));
            files = each.sorted_by_key(|it| it.blocks.start).collect();
        }
        Ok(files)
    }

    async fn index(&self, column: &HashColumn) -> Result<Vec<IndexPart>> {
        let column = column.clone();
        stored::read(&self.shared.state, move |records| hash_keys::index(records, &column)).await
    }

    async fn add(&self, column: &HashColumn, part: &IndexPart) -> Result<()> {
        self.record(HashRecord::AddPart(column.clone(), part.clone())).await
    }

    async fn remove(&self, column: &HashColumn, part: &IndexPart) -> Result<()> {
        self.record(HashRecord::RemovePart(column.clone(), part.clone())).await
    }

    async fn delete(&self, segments: &[Segment]) -> Result<()> {
        self.shared.bucket.delete(segments.iter().map(|it| it.key.as_str().into()).collect()).await
    }
}

async fn through_outages<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    let began = tokio::time::Instant::now();
    loop {
        match attempt().await {
            Err(problem) if problem.is_outage() && began.elapsed() < OUTAGE_PATIENCE => {
                tracing::warn!(%problem, "a check of hashes waits for the store");
            }
            outcome => return outcome,
        }
        tokio::time::sleep(OUTAGE_PAUSE).await;
    }
}

async fn delete_strays(shared: Shared, table: TableId) {
    let delete = async {
        let prefix = format!("{}/", layout::hash_index(table));
        let mut found: Vec<ObjectMeta> = shared.bucket.list(prefix).try_collect().await?;
        found.retain(|it| SystemTime::from(it.last_modified) + STRAY_AFTER < SystemTime::now());
        if found.is_empty() {
            return Ok(());
        }
        let parts = stored::read(&shared.state, move |it| hash_keys::indexes(it, table)).await?;
        let named: HashSet<_> =
            parts.into_iter().flat_map(|part| part.segments).map(|it| it.key).collect();
        found.retain(|object| !named.contains(object.location.as_ref()));
        shared.bucket.delete(found.into_iter().map(|object| object.location).collect()).await
    };
    if let Err(problem) = delete.await {
        tracing::warn!(%table, %problem, "cannot delete stray parts of an index of hashes");
    }
}
