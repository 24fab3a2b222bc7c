//! Has workers see to it that a source's next version holds its old rows, and sum those that could be overwritten.

use std::collections::BTreeMap;
use std::mem::take;

use futures::{StreamExt, TryStreamExt, stream};
use rebundle_catalog_core::censuses::{self, NewCensus};
use rebundle_catalog_core::records::Table;
use rebundle_catalog_core::{Records, Result, block_hashes, unforked};
use rebundle_model::api::tables::Import;
use rebundle_model::chains::ChainsByBundle;
use rebundle_model::connection::KeyPair;
use rebundle_model::inspection::{Excerpt, Question};
use rebundle_model::inspection_link::Asker;
use rebundle_model::row_sums::{BlockSums, FindRows, Missing, Recorded, SumRows, Summed};
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BlockSet, BundleSet, Problem, ProblemKind};
use rebundle_sources::kept_rows::{self, Change, Readers, Reorg};

use super::forks::Versions;
use super::ledger::Ledger;
use crate::inspector::batches;
use crate::{Shared, stored};

const QUESTIONS_AT_ONCE: usize = 128;

/// They read with the importer's keys.
#[derive(Clone, Copy)]
pub struct Workers<'a>(pub &'a Shared, pub &'a (Option<KeyPair>, Asker), pub &'a Ledger);

/// The `changed` censuses are those of the new version, whose hashes have been recorded.
pub async fn refuse_losses(
    workers: Workers<'_>,
    versions @ &Versions { table, old, new, .. }: &Versions<'_>,
    changed: &[NewCensus],
    from_block: Option<u64>,
) -> Result<()> {
    if new.is_lookup() {
        return Ok(());
    }
    let bundles = tokio::task::block_in_place(|| kept_rows::at_issue(old, new));
    let changed = Vec::from_iter(changed.iter().filter(|it| bundles.contains(it.bundle)).cloned());
    let reorg = match from_block {
        Some(from) => Some(reorg(workers, versions, from, &bundles).await?),
        None => None,
    };
    let (source, covered) = (table.clone(), new.listing.covered.clone());
    let find = move |records: &dyn Records| {
        let recorded = censuses::recorded(records, &source, &bundles)?;
        Ok((censuses::next_counts(&recorded, &changed, &covered), recorded))
    };
    let (counts, recorded) = &stored::read(&workers.0.state, find).await?;
    let (name, reorg) = (&table.name, reorg.as_ref());
    Change { name, old, new, recorded, counts, reorg }.refuse_losses(&workers).await
}

/// For a `--replace`. Has workers find the `changed` bundles that keep their rows, but in the blocks that are `forked`.
pub async fn replace_lines(
    workers: Workers<'_>,
    &Versions { table, old, new, .. }: &Versions<'_>,
    forked: &BlockSet,
    changed: &mut [NewCensus],
) -> Result<()> {
    let (source, bundles) = (table.clone(), changed.iter().map(|it| it.bundle).collect());
    let find = move |records: &dyn Records| censuses::recorded(records, &source, &bundles);
    let recorded = &stored::read(&workers.0.state, find).await?;
    let counts = &censuses::next_counts(recorded, changed, &new.listing.covered);
    let change = Change { name: &table.name, old, new, recorded, counts, reorg: None };
    let found = match change.same_bundles(&workers, forked).await {
        Ok(found) => found,
        Err(outage @ Problem { kind: ProblemKind::Unavailable, .. }) => return Err(outage),
        // The old files may be why it is replaced.
        Err(problem) => {
            tracing::warn!(%problem, "cannot compare an import's rows with those that it replaces");
            BundleSet::default()
        }
    };
    censuses::replace_lines(changed, &found);
    Ok(())
}

/// What the hashes show of a reorg `from` that block, if files go in the bundles `at_issue`.
async fn reorg(
    workers: Workers<'_>,
    &Versions { table, new, stamps, .. }: &Versions<'_>,
    from: u64,
    at_issue: &BundleSet,
) -> Result<Reorg> {
    let later = BlockSet::from(BlockRange { start: from, end: u64::MAX });
    let mut parents = ChainsByBundle::new();
    if rebundle_sources::chains::link_in(&new.columns).is_some() {
        let blocks = later.intersection(&at_issue.into());
        let merge = |all: &mut ChainsByBundle, found| all.extend(found);
        parents = workers.ask_all(block_hashes::parent_questions(new, &blocks), merge).await?;
    }
    // A file that stays may have the hash that covers the blocks of one that goes.
    let bundles = later.intersection(&(&new.listing.covered).into()).bundles().union(at_issue);
    let (source, stamps) = (table.clone(), stamps.clone());
    let find = move |it: &dyn Records| unforked::blocks(it, &source, (&stamps, &parents), &bundles);
    Ok(Reorg { from, unforked: stored::read(&workers.0.state, find).await? })
}

/// Gives the `changed` censuses the sums of their files. Also gives those of the last blocks, if they change.
pub async fn add_sums(
    workers: Workers<'_>,
    present: Option<(&Table, &Import)>,
    new: &Import,
    changed: &mut [NewCensus],
) -> Result<Option<BlockSums>> {
    let mut renewed = BundleSet::from_iter(changed.iter().map(|it| it.bundle));
    if let Some((_, old)) = present {
        renewed = renewed.intersection(&block_hashes::with_other_files([old, new]));
    }
    let due = renewed.intersection(&kept_rows::overwritable(new));
    let (mut sums, mut last) = (BTreeMap::new(), None);
    if !due.is_empty() {
        let (table, bundles) = (present.map(|it| it.0.clone()), due.clone());
        let find = move |records: &dyn Records| match &table {
            Some(table) => censuses::recorded(records, table, &bundles),
            None => Ok(Recorded::default()),
        };
        let recorded = stored::read(&workers.0.state, find).await?;
        match kept_rows::next_sums(&workers, (present.map(|it| it.1), new), &recorded, &due).await {
            Ok(found) => (sums, last) = (found.0, Some(found.1)),
            Err(outage @ Problem { kind: ProblemKind::Unavailable, .. }) => return Err(outage),
            // Only a version that overwrites these files will miss them.
            Err(problem) => tracing::warn!(%problem, "cannot sum an import's rows"),
        }
    }
    for it in changed.iter_mut().filter(|it| renewed.contains(it.bundle)) {
        it.census.sums = sums.remove(&it.bundle);
    }
    Ok(last)
}

impl Workers<'_> {
    async fn ask_all<Q: Question<Facts: Default>>(
        &self,
        questions: Vec<Q>,
        merge: impl Fn(&mut Q::Facts, Q::Facts),
    ) -> Result<Q::Facts> {
        let Self(shared, (keys, asker), _) = self;
        let asks =
            questions.into_iter().map(|it| shared.inspector.send(keys.clone(), asker.clone(), it));
        let mut answers = stream::iter(Vec::from_iter(asks)).buffer_unordered(QUESTIONS_AT_ONCE);
        let mut all = Q::Facts::default();
        while let Some(answer) = answers.try_next().await? {
            merge(&mut all, answer);
        }
        Ok(all)
    }
}

impl Readers for Workers<'_> {
    async fn sum(&self, mut all: SumRows) -> Result<Summed> {
        let mut recalled = self.2.recall_sums(&self.0.bucket, &mut all).await;
        let (files, blocks) = (take(&mut all.excerpt.files), take(&mut all.excerpt.blocks));
        let question = |files: Vec<SourceFile>| {
            let blocks =
                BlockSet::from_iter(files.iter().map(|it| it.blocks)).intersection(&blocks);
            SumRows { excerpt: Excerpt { files, blocks, ..all.excerpt.clone() }, ..all.clone() }
        };
        let questions = batches(files, |it| it.bytes).into_iter().map(question).collect();
        recalled.merge(self.ask_all(questions, Summed::merge).await?);
        Ok(recalled)
    }

    /// A block's rows must meet in one worker, so unsorted files all go to the same.
    async fn find_rows(&self, FindRows { old, new }: FindRows) -> Result<Missing> {
        let batches = batches(old.files.iter().collect(), |it| it.bytes);
        let mut starts = Vec::from_iter(batches.iter().map(|it| it[0].blocks.start));
        starts.push(u64::MAX);
        let ranges = starts.windows(2).map(|it| BlockRange { start: it[0], end: it[1] });
        let parts = ranges.map(|it| BlockSet::from(it).intersection(&old.blocks));
        let question =
            |blocks: BlockSet| FindRows { old: old.within(&blocks), new: new.within(&blocks) };
        self.ask_all(parts.filter(|it| !it.is_empty()).map(question).collect(), Missing::merge)
            .await
    }
}
