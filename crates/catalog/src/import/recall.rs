//! Answers from a [`Ledger`] what it can of a question about rows, and leaves the rest of it to workers.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::chains::{BlockHashes, ChainsByBundle};
use rebundle_model::inspection::{ReadChains, RowFacts};
use rebundle_model::row_sums::{SumRows, Summed};
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BlockSet, BundleSet};
use rebundle_sources::{chains, known};

use super::ledger::Ledger;
use crate::bucket::Bucket;

impl Ledger {
    /// The bundles of which it knows all files. It takes those from the `question`.
    pub async fn recall_chains(
        &self,
        bucket: &Bucket,
        question: &mut ReadChains,
    ) -> ChainsByBundle {
        let (read_as, as_parents) = (known::read_as(&question.columns), question.as_parents);
        let reach = |it: &SourceFile| BlockRange {
            start: it.blocks.start.saturating_sub(as_parents.into()),
            ..it.blocks
        };
        let is_known = |it: &&SourceFile| {
            !question.marks_rows && self.has_rows_of(it, read_as, &question.block_column)
        };
        let (mut known, unknown): (Vec<_>, Vec<_>) = question.files.iter().partition(is_known);
        let mut open = Vec::from_iter(unknown.into_iter().map(reach));
        let answerable = question.bundles.difference(&BundleSet::covering(open.clone()));
        known.retain(|it| answerable.overlaps(reach(it)));
        let (mut all, mut unseen) = (ChainsByBundle::new(), BTreeSet::from_iter(0..known.len()));
        let add = |at: usize, mut rows: RowFacts| {
            let is_alike = rows.folder.as_deref() == chains::of_folder(known[at]);
            let Some(found) = rows.hashes[usize::from(as_parents)].take().filter(|_| is_alike)
            else {
                return;
            };
            unseen.remove(&at);
            for (bundle, chains) in found.into_iter().filter(|it| answerable.contains(it.0)) {
                if !join(&mut all.entry(bundle).or_default().0, chains.0) {
                    open.push(bundle.blocks());
                }
            }
        };
        self.visit_rows(bucket, &known, add).await;
        let names = BTreeSet::from_iter(all.values().flat_map(|it| it.0.keys()));
        if names.len() > chains::MAX_CHAINS {
            return ChainsByBundle::new();
        }
        open.extend(unseen.into_iter().map(|at| reach(known[at])));
        let open = question.bundles.intersection(&BundleSet::covering(open));
        all.retain(|bundle, _| !open.contains(*bundle));
        if !all.is_empty() || open.is_empty() {
            // The parent of a bundle's first block is in the one before.
            let children = open
                .ranges()
                .iter()
                .map(|it| BlockRange { end: it.end + u64::from(as_parents), ..*it });
            let bundles = BundleSet::covering(children).intersection(&question.bundles);
            question.files.retain(|it| bundles.overlaps(reach(it)));
            question.bundles = bundles;
        }
        all
    }

    /// The sums of the files that it knows. It takes those from the `question`.
    pub async fn recall_sums(&self, bucket: &Bucket, question: &mut SumRows) -> Summed {
        let SumRows { excerpt, columns, apart, singly_from } = question;
        let (read_as, mut summed) = (known::read_as(columns), Summed::default());
        let is_known = |it: &&SourceFile| {
            it.blocks.end <= *singly_from
                && self.has_rows_of(it, read_as, &excerpt.block_column)
                && BlockSet::from(it.blocks).difference(&excerpt.blocks).is_empty()
        };
        let known = Vec::from_iter(excerpt.files.iter().filter(is_known));
        if known.is_empty() || known::read_as(&excerpt.columns) != read_as {
            return summed;
        }
        let mut done = BTreeSet::new();
        let add = |at: usize, rows: RowFacts| {
            if let Some((_, sums)) = rows.sums.filter(|it| it.0 == *apart) {
                summed.sums.add(&sums);
                done.insert(known[at].id());
            }
        };
        self.visit_rows(bucket, &known, add).await;
        excerpt.files.retain(|it| !done.contains(&it.id()));
        summed
    }
}

/// Adds one more file's hashes of a bundle. False if it gives some block another.
fn join<K: Ord>(all: &mut BTreeMap<K, BlockHashes>, more: BTreeMap<K, BlockHashes>) -> bool {
    more.into_iter().all(|(chain, hashes)| match all.entry(chain) {
        Entry::Vacant(place) => {
            place.insert(hashes);
            true
        }
        Entry::Occupied(mut known) => {
            let (own, its) = (known.get().unpack(), hashes.unpack());
            known.insert(BlockHashes::pack(&std::array::from_fn(|at| own[at] | its[at])));
            own.iter().zip(its).all(|(own, its)| *own == 0 || its == 0 || *own == its)
        }
    })
}
