//! The whole check of columns, on real segments. Only the tables' files are made up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_trait::async_trait;
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_hashes::{Desk, Merged, compare_columns};
use rebundle_model::hash_keys::{
    Compare, HashColumn, HashFact, HashInspection, IndexPart, Repeat, Repeats, Segment,
};
use rebundle_model::inspection::{Inspection, Question};
use rebundle_model::inspection_link::Encoded;
use rebundle_model::layout::Digest;
use rebundle_model::schema::Columns;
use rebundle_model::table::{SourceFile, TablePin, TableVersion};
use rebundle_model::{BundleId, Problem, TableId};
use serde_json::json;
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_128;

use super::compare::{compare, merge};
use super::segments::SegmentWriter;
use super::sightings::{BOTH_SIDES, Sighting};
use crate::inspect::Room;

/// What each file claims to have, so that it is a part of its own.
const FILE_ROWS: u64 = 5 << 20;

struct File {
    listed: SourceFile,
    /// A number for each hash, and its block.
    rows: Vec<(u64, u64)>,
}

struct Chain {
    store: Arc<InMemory>,
    scratch: tempfile::TempDir,
    pins: [TablePin; 2],
    files: BTreeMap<TableId, Vec<File>>,
    indexes: Mutex<BTreeMap<HashColumn, Vec<IndexPart>>>,
    fact: Option<HashFact>,
    comparisons: Mutex<Vec<Compare>>,
}

impl Chain {
    fn new() -> Self {
        let pin = |n: u128| TablePin {
            name: format!("t{n}").parse().unwrap(),
            id: TableId(Uuid::from_u128(n)),
            version: TableVersion(1),
            columns: Columns::Imported(Vec::new()),
            block_column: "block_number".into(),
        };
        Self {
            store: Arc::default(),
            scratch: tempfile::tempdir().unwrap(),
            pins: [0, 1].map(pin),
            files: [0, 1].map(|n| (pin(n).id, Vec::new())).into(),
            indexes: Mutex::default(),
            fact: None,
            comparisons: Mutex::default(),
        }
    }

    fn table(&mut self, table: usize) -> &mut Vec<File> {
        self.files.get_mut(&self.pins[table].id).unwrap()
    }

    /// The next bundle, whose blocks each have their own number as a hash, and these `others`.
    fn append(&mut self, table: usize, others: &[u64]) {
        let start = self.table(table).len() as u64 * 1000;
        let listed = json!({
            "bucket": "b", "key": Uuid::new_v4(), "etag": "e", "bytes": 1, "rows": FILE_ROWS,
            "blocks": {"start": start, "end": start + 1000},
        });
        let own = (start..start + 1000).map(|block| (block, block));
        let rows = own.chain(others.iter().map(|hash| (*hash, start))).collect();
        self.table(table).push(File { listed: serde_json::from_value(listed).unwrap(), rows });
    }

    fn columns(&self) -> Vec<(HashColumn, &TablePin)> {
        self.pins.iter().map(|it| (HashColumn { table: it.id, name: "h".into() }, it)).collect()
    }

    /// Holds the verdict against the rows, and gives the comparisons that it took.
    async fn check(&mut self) -> Vec<Compare> {
        let fact = compare_columns(self, &self.columns(), self.fact.as_ref()).await.unwrap();
        let mut blocks = BTreeMap::<u64, BTreeSet<u64>>::new();
        for (hash, block) in self.files.values().flatten().flat_map(|file| &file.rows) {
            blocks.entry(*hash).or_default().insert(*block);
        }
        let bundles = |it: &BTreeSet<u64>| it.iter().map(|it| BundleId::of_block(*it)).collect();
        let shared = blocks.values().map(bundles).filter(|it: &BTreeSet<_>| it.len() > 1);
        let Repeats { is_any_in_two_blocks, bundles, example } = &fact.repeats;
        assert_eq!(*is_any_in_two_blocks, blocks.values().any(|it| it.len() > 1));
        assert_eq!(*bundles, shared.flatten().collect());
        assert_eq!(example.is_none(), bundles.is_empty());
        self.fact = Some(fact);
        std::mem::take(&mut self.comparisons.lock())
    }

    async fn merge(&self) -> usize {
        let mut merges = 0;
        for (column, pin) in self.columns() {
            if let Some(merged) = Merged::write(self, &column, pin).await.unwrap() {
                merged.adopt(self, &column).await.unwrap();
                merges += 1;
            }
        }
        merges
    }

    fn segments(&self) -> Vec<Segment> {
        self.indexes.lock().values().flatten().flat_map(|part| part.segments.clone()).collect()
    }

    async fn stored(&self) -> usize {
        self.store.list(None).try_collect::<Vec<_>>().await.unwrap().len()
    }

    fn room(&self) -> Room {
        Room { memory: 0, scratch: self.scratch.path().into() }
    }

    async fn write(&self, sightings: Vec<Sighting>) -> Vec<Segment> {
        let mut writer = SegmentWriter::new(self.store.clone(), self.pins[0].id, 8 << 20);
        writer.add(sightings).await.unwrap();
        writer.finish().await.unwrap()
    }
}

fn fingerprint(hash: u64) -> u128 {
    xxh3_128(&hash.to_le_bytes())
}

#[async_trait]
impl Desk for Chain {
    async fn ask<Q: Question>(&self, question: Q) -> Result<Q::Facts, Problem> {
        let Inspection::Hashes(question) = question.into() else { unreachable!() };
        let (store, room) = (self.store.clone(), self.room());
        let facts = match *question {
            HashInspection::IndexColumn(it) => {
                let files = self.files[&it.source.id].iter();
                let rows =
                    files.filter(|own| it.files.contains(&own.listed)).flat_map(|it| &it.rows);
                let seen = |&(hash, block): &_| Sighting::new(fingerprint(hash), block, BOTH_SIDES);
                let seen = Vec::from_iter(rows.map(seen));
                Encoded::new(&self.write(seen).await)
            }
            HashInspection::Compare(it) => {
                self.comparisons.lock().push(it.clone());
                Encoded::new(&compare(store, room, it).await.unwrap())
            }
            HashInspection::Merge(it) => Encoded::new(&merge(store, room, it).await.unwrap()),
            _ => unreachable!("no function is judged"),
        };
        facts.decode()
    }

    async fn files(&self, source: &TablePin) -> Result<Vec<SourceFile>, Problem> {
        Ok(self.files[&source.id].iter().map(|it| it.listed.clone()).collect())
    }

    async fn index(&self, column: &HashColumn) -> Result<Vec<IndexPart>, Problem> {
        Ok(self.indexes.lock().get(column).cloned().unwrap_or_default())
    }

    async fn add(&self, column: &HashColumn, part: &IndexPart) -> Result<(), Problem> {
        self.replace(column, &[], part).await
    }

    async fn remove(&self, column: &HashColumn, part: &IndexPart) -> Result<(), Problem> {
        self.indexes.lock().entry(column.clone()).or_default().retain(|it| it != part);
        Ok(())
    }

    async fn replace(
        &self,
        column: &HashColumn,
        parts: &[IndexPart],
        merged: &IndexPart,
    ) -> Result<(), Problem> {
        let mut indexes = self.indexes.lock();
        let index = indexes.entry(column.clone()).or_default();
        index.retain(|it| !parts.contains(it));
        index.push(merged.clone());
        Ok(())
    }

    async fn delete(&self, segments: &[Segment]) -> Result<(), Problem> {
        for segment in segments {
            self.store.delete(&segment.key.as_str().into()).await.unwrap();
        }
        Ok(())
    }
}

async fn checked_chain(bundles: usize) -> Chain {
    let mut chain = Chain::new();
    (0..2 * bundles).for_each(|at| chain.append(at % 2, &[]));
    chain.check().await;
    chain
}

#[tokio::test]
async fn every_verdict_is_that_of_the_rows_through_appends_reorgs_merges_and_losses() {
    let (mut merges, mut searches, mut verdicts) = (0, 0, BTreeSet::new());
    for seed in 0..12 {
        let (mut chain, mut random) = (checked_chain(8).await, ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..40 {
            let table = random.random_range(0..2);
            let end = chain.table(table).len() as u64 * 1000;
            match random.random_range(0..20) {
                0 => chain.append(table, &[random.random_range(0..end)]),
                1 => chain.append(table, &[end + 5]),
                2..6 if end > 4000 => _ = chain.table(table).pop(),
                6..9 => merges += chain.merge().await,
                9 => {
                    let segments = chain.segments();
                    let lost = random.random_range(0..segments.len());
                    chain.delete(&segments[lost..=lost]).await.unwrap();
                }
                _ => chain.append(table, &[]),
            }
            if random.random_bool(0.7) {
                searches += chain.check().await.iter().filter(|it| !it.against.is_empty()).count();
                let repeats = &chain.fact.as_ref().unwrap().repeats;
                verdicts.insert((repeats.is_any_in_two_blocks, repeats.example.is_some()));
            }
        }
    }
    assert!(merges > 10 && searches > 100 && verdicts.len() == 3, "{merges} {searches}");
}

#[tokio::test]
async fn only_appended_hashes_are_sought_and_after_a_merge_in_few_segments() {
    let mut chain = checked_chain(20).await;
    chain.append(0, &[]);
    let [only] = &chain.check().await[..] else { panic!("it takes one share") };
    assert_eq!((only.segments.len(), only.against.len()), (1, 40));

    assert_eq!((chain.merge().await, chain.merge().await), (2, 0));
    // Each table's last bundle stays apart, for a reorg.
    assert_eq!((chain.segments().len(), chain.stored().await), (4, 4));
    assert!(chain.check().await.is_empty());
    chain.table(0).pop();
    chain.append(0, &[7]);
    let [only] = &chain.check().await[..] else { panic!("it takes one share") };
    assert_eq!((only.segments.len(), only.against.len()), (1, 3));
}

#[tokio::test]
async fn a_merge_is_dropped_if_one_of_its_files_has_gone_meanwhile() {
    let mut chain = checked_chain(10).await;
    let (column, pin) = chain.columns().remove(0);
    let merged = Merged::write(&chain, &column, pin).await.unwrap().unwrap();
    chain.table(0).remove(3);
    chain.check().await;
    merged.adopt(&chain, &column).await.unwrap();
    assert_eq!((chain.segments().len(), chain.stored().await), (19, 19));
}

#[tokio::test]
async fn an_index_from_before_format_9_is_made_again() {
    let mut chain = checked_chain(3).await;
    let old = chain.segments();
    for part in chain.indexes.lock().values_mut().flatten() {
        let [Segment { key, etag, entries, .. }] = &part.segments[..] else {
            panic!("it is small")
        };
        let segments = [json!({"key": key, "etag": etag, "entries": entries})];
        let stored = json!({"files": part.files, "rows": part.rows, "segments": segments});
        *part = serde_json::from_value(stored).unwrap();
    }
    let fact = json!({"versions": [1, 1], "repeats": Repeats::default()});
    chain.fact = Some(serde_json::from_value(fact).unwrap());
    chain.append(1, &[7]);
    assert_eq!(chain.check().await[0].segments.len(), 7);
    assert!(chain.segments().iter().all(|new| old.iter().all(|old| old.key != new.key)));
    assert_eq!(chain.stored().await, 7);
}

/// Among more than the memory holds. The hash `n` is on the first side, in bundle `n % 100`.
async fn repeats(others: &[(u64, u64, u8)]) -> Repeats {
    let chain = Chain::new();
    let usual = (0..400_000).map(|n| (n, n % 100 * 1000, 1));
    let all = usual.clone().chain(usual).chain(others.iter().copied());
    let all = all.map(|(hash, block, sides)| Sighting::new(fingerprint(hash), block, sides));
    let segments = chain.write(all.collect()).await;
    let question = Compare { segments, against: Vec::new(), prefixes: 0..=u64::MAX };
    let spilt = compare(chain.store.clone(), chain.room(), question.clone()).await.unwrap();
    let no_scratch = Room { memory: 0, scratch: chain.scratch.path().join("missing") };
    compare(chain.store.clone(), no_scratch, question).await.expect_err("it has to spill");
    spilt.repeats
}

#[tokio::test]
async fn repeats_are_found_across_scratch_files() {
    // Only the first is on the other side and in another bundle.
    let found = repeats(&[(700, u64::MAX / 2, 2), (1400, 0, 2), (2100, 50_000, 1)]).await;
    let bundles = [BundleId(0), BundleId::of_block(u64::MAX / 2)];
    let fingerprint: Digest = Sighting::new(fingerprint(700), 0, 0).fingerprint();
    assert_eq!(found.example, Some(Repeat { fingerprint, bundles }));
    assert_eq!(found.bundles, bundles.into_iter().collect());
}

#[tokio::test]
async fn a_hash_in_two_blocks_of_one_bundle_is_told_apart() {
    assert_eq!(repeats(&[(1400, 0, 2), (2100, 50_000, 1)]).await, Repeats::default());
    let spread = Repeats { is_any_in_two_blocks: true, ..Repeats::default() };
    assert_eq!(repeats(&[(1400, 1, 2)]).await, spread);
    assert_eq!(repeats(&[(1 << 40, 1, 1), (1 << 40, 2, 2)]).await, spread);
}
