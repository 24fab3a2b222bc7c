//! One check of hashes: its turns, its records, and its way to the workers.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use futures::TryStreamExt;
use itertools::Itertools;
use object_store::ObjectMeta;
use rebundle_catalog_core::hash_keys::{self, HashRecord};
use rebundle_catalog_core::{Command, Result, read};
use rebundle_hashes::Merged;
use rebundle_model::hash_keys::{HashCheck, HashColumn, HashFact, IndexPart, Repeats, Segment};
use rebundle_model::inspection::Question;
use rebundle_model::inspection_link::Asker;
use rebundle_model::table::{SourceFile, TablePin};
use rebundle_model::{BundleSet, Problem, ProblemKind, TableId, UserName, layout};
use rebundle_node::Turn;

use crate::{Shared, listings, stored};

/// A segment that no record names after this long was left by an attempt that failed.
const STRAY_AFTER: Duration = Duration::from_hours(24);
/// It has an end, since nothing tells the catalog that a submit was cancelled.
const OUTAGE_PATIENCE: Duration = Duration::from_mins(10);
const OUTAGE_PAUSE: Duration = Duration::from_secs(1);

pub struct Desk<'a> {
    shared: &'a Shared,
    asker: Asker,
    /// A user's is listed for as long as this lasts.
    check: Arc<(UserName, HashCheck)>,
    tables: Vec<TableId>,
    /// What is found with one is no fact of its table.
    pub part: Option<Part<'a>>,
    has_asked: AtomicBool,
}

/// The files of a table that have blocks of some bundles.
#[derive(Clone, Copy)]
pub struct Part<'a> {
    pub pin: &'a TablePin,
    pub bundles: &'a BundleSet,
    /// To those of another version. A column has one index, so they are indexed as one table.
    pub adds_files: bool,
}

impl Drop for Desk<'_> {
    fn drop(&mut self) {
        // Upkeep that keeps failing gets no answer, and may yet leave segments.
        let may_have_written = self.asker == Asker::Upkeep || *self.has_asked.get_mut();
        for table in self.tables.iter().filter(|_| may_have_written) {
            tokio::spawn(delete_strays(self.shared.clone(), *table));
        }
    }
}

impl<'a> Desk<'a> {
    pub fn of_user<'p>(
        shared: &'a Shared,
        user: &UserName,
        pins: impl IntoIterator<Item = &'p TablePin>,
    ) -> Self {
        let desk = Self::new(shared, Asker::User(user.clone()), user.clone(), pins);
        let mut under_way = shared.hash_checks.under_way.lock();
        under_way.retain(|it| it.strong_count() > 0);
        under_way.push(Arc::downgrade(&desk.check));
        desk
    }

    pub fn of_upkeep(shared: &'a Shared, pins: &[TablePin]) -> Self {
        Self::new(shared, Asker::Upkeep, "catalog".parse().expect("it is a valid name"), pins)
    }

    /// Listings are read on the credit of `user`.
    fn new<'p>(
        shared: &'a Shared,
        asker: Asker,
        user: UserName,
        pins: impl IntoIterator<Item = &'p TablePin>,
    ) -> Self {
        let (tables, names) = pins.into_iter().map(|it| (it.id, it.name.clone())).unique().unzip();
        let check = Arc::new((user, HashCheck { tables: names }));
        Self { shared, asker, check, tables, part: None, has_asked: AtomicBool::new(false) }
    }

    /// Each try takes its columns' turns anew, so that a lost file holds up no other check.
    pub async fn repeats(&self, pinned: &[(HashColumn, &TablePin)]) -> Result<Repeats> {
        if pinned.is_empty() {
            return Ok(Repeats::default());
        }
        if self.asker != Asker::Upkeep && self.part.is_none() {
            self.shared.hash_checks.upkeep.note_question(pinned);
        }
        through_outages(|| self.try_repeats(pinned)).await
    }

    async fn try_repeats(&self, pinned: &[(HashColumn, &TablePin)]) -> Result<Repeats> {
        let columns = Vec::from_iter(pinned.iter().map(|it| it.0.clone()));
        let answers = |fact: &HashFact| self.is_answered_by(fact, pinned);
        if let Some(fact) = self.fact(&columns).await?.filter(answers) {
            return Ok(fact.repeats);
        }
        let _turns = self.turns(&columns).await?;
        let earlier = match self.fact(&columns).await? {
            Some(fact) if answers(&fact) => return Ok(fact.repeats),
            earlier => earlier,
        };
        let fact = rebundle_hashes::compare_columns(self, pinned, earlier.as_ref()).await?;
        let repeats = fact.repeats.clone();
        if self.part.is_none() {
            self.record(HashRecord::Fact(columns, fact)).await?;
        }
        Ok(repeats)
    }

    fn is_answered_by(&self, fact: &HashFact, pinned: &[(HashColumn, &TablePin)]) -> bool {
        let (known, wanted) = (fact.versions.iter(), pinned.iter().map(|(_, pin)| &pin.version));
        match self.asker {
            // A submit may overtake it, and then it must not put the indexes back.
            Asker::Upkeep => known.zip(wanted).all(|(known, wanted)| known >= wanted),
            _ => self.part.is_none() && known.eq(wanted),
        }
    }

    /// The last one, of whichever versions.
    pub async fn fact(&self, columns: &[HashColumn]) -> Result<Option<HashFact>> {
        let columns = columns.to_vec();
        stored::read(&self.shared.state, move |it| hash_keys::fact(it, &columns)).await
    }

    /// The columns are sorted, so no two checks can wait for each other.
    async fn turns(&self, columns: &[HashColumn]) -> Result<Vec<Turn>> {
        let take = async {
            let mut turns = Vec::new();
            for column in columns {
                turns.push(self.shared.hash_checks.columns.take(column).await);
            }
            turns
        };
        // Upkeep keeps its turn while there is no worker, and a user is to be told of that.
        tokio::select! {
            biased;
            turns = take => Ok(turns),
            Err(problem) = self.admit() => Err(problem),
        }
    }

    async fn admit(&self) -> Result<()> {
        match self.has_asked.load(Ordering::Relaxed) {
            true => Ok(()),
            false => self.shared.inspector.admit(&self.asker).await,
        }
    }

    /// One after another, each under its own turn, so a submit does not wait for those that it does not need.
    pub async fn index_each(&self, pinned: &[(HashColumn, &TablePin)]) -> Result<()> {
        for one in pinned {
            through_outages(|| self.index_one(one, pinned)).await?;
        }
        Ok(())
    }

    async fn index_one(
        &self,
        (column, pin): &(HashColumn, &TablePin),
        all: &[(HashColumn, &TablePin)],
    ) -> Result<()> {
        let _turn = self.shared.hash_checks.columns.take(column).await;
        let columns = Vec::from_iter(all.iter().map(|it| it.0.clone()));
        match self.fact(&columns).await? {
            Some(fact) if self.is_answered_by(&fact, all) => Ok(()),
            _ => rebundle_hashes::index_column(self, column, pin).await,
        }
    }

    /// Only its last step takes the column's turn, so no submit waits for it.
    pub async fn merge(&self, column: &HashColumn, pin: &TablePin) -> Result<()> {
        let Some(merged) = Merged::write(self, column, pin).await? else { return Ok(()) };
        let _turn = self.shared.hash_checks.columns.take(column).await;
        merged.adopt(self, column).await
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
        self.admit().await?;
        let facts = self.shared.inspector.send(None, self.asker.clone(), question).await?;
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

    async fn replace(
        &self,
        column: &HashColumn,
        parts: &[IndexPart],
        merged: &IndexPart,
    ) -> Result<()> {
        self.record(HashRecord::Merge(column.clone(), parts.to_vec(), merged.clone())).await
    }

    async fn delete(&self, segments: &[Segment]) -> Result<()> {
        self.shared.bucket.delete(segments.iter().map(|it| it.key.as_str().into()).collect()).await
    }
}

pub async fn through_outages<T, F: Future<Output = Result<T>>>(
    attempt: impl Fn() -> F,
) -> Result<T> {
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
