//! Counts the indexes of each chain's logs, block by block.
//!
//! A column or a folder such as `chain=base/` may name the chain. Whether or not one does, a chain has
//! each index once, so two datasets that both have one are of two chains.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt64Array};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use itertools::{Itertools, izip};
use rebundle_model::schema::SourceColumn;
use rebundle_model::{BlockRange, Problem};

use super::folder;
use super::parts::{self, Part};
use crate::columns::chain_number;
use crate::copies::hashes;
use crate::steps::scanning;
use crate::{File, blocks};

/// Each has counts of its own until it has been read.
const DATASETS_AT_ONCE: usize = 32;

/// Of one block's indexes.
#[derive(Clone, Copy, Default)]
pub struct Count {
    pub rows: u64,
    pub highest: u64,
    /// A bit for each of the lowest.
    seen: u64,
}

impl Count {
    fn of(index: u64) -> Self {
        Self { rows: 1, highest: index, seen: if index < 64 { 1 << index } else { 0 } }
    }

    pub fn has_zero(&self) -> bool {
        self.seen & 1 == 1
    }
}

#[derive(Default)]
pub struct Chain {
    pub counts: BTreeMap<i64, Count>,
    /// The places of the files that have any of it.
    pub files: BTreeSet<usize>,
    /// How often an index was there already.
    repeated: u64,
}

impl Chain {
    fn add(&mut self, block: i64, more: Count) {
        let count = self.counts.entry(block).or_default();
        self.repeated += u64::from((count.seen & more.seen).count_ones());
        count.rows += more.rows;
        count.highest = count.highest.max(more.highest);
        count.seen |= more.seen;
    }

    /// More often than a few stray copies would.
    fn repeats(&self) -> bool {
        16 * self.repeated > self.counts.len() as u64
    }

    fn shares_an_index(&self, other: &Self) -> bool {
        let seen = |block| self.counts.get(block).map_or(0, |count| count.seen);
        other.counts.iter().any(|(block, count)| seen(block) & count.seen != 0)
    }

    fn join(mut self, other: Self) -> Self {
        other.counts.into_iter().for_each(|(block, count)| self.add(block, count));
        self.files.extend(other.files);
        self.repeated += other.repeated;
        self
    }
}

/// The `columns` are the block's, the index and perhaps the chain's. None if the chain's column has
/// nulls, and so cannot tell chains apart.
pub async fn count(
    files: &[&File],
    by_dataset: bool,
    columns: &[SourceColumn],
    probed: BlockRange,
) -> anyhow::Result<Option<Vec<Chain>>> {
    let datasets = (0..files.len())
        .into_group_map_by(|place| by_dataset.then(|| dataset(&files[*place].name)));
    let datasets = datasets.into_iter().sorted().map(|(_, places)| places).collect_vec();
    let has_null_chain = Arc::new(AtomicBool::new(false));
    let mut named = BTreeMap::<u64, Vec<Chain>>::new();
    for datasets in datasets.chunks(DATASETS_AT_ONCE) {
        let found = Arc::new(Mutex::new(BTreeMap::<(usize, u64), Chain>::new()));
        let read = |(dataset, place): (usize, usize)| {
            let (input, in_path) = (files[place].input.clone(), chain_number(&files[place].name));
            let (columns, found) = (columns.to_vec(), found.clone());
            let has_null_chain = has_null_chain.clone();
            let names = columns.iter().map(|column| column.name.clone()).collect_vec();
            async move {
                let add = |batch: &RecordBatch, blocks: &[i64]| {
                    let Some(indexes) = numbers(&batch[&names[1]]) else { return Ok(()) };
                    let is_null = names[2..].iter().any(|it| batch[it].logical_null_count() > 0);
                    has_null_chain.fetch_or(is_null, Ordering::Relaxed);
                    let in_rows = hashes(batch, &names[2..]);
                    let in_rows = in_rows.map_err(|error| Problem::invalid(error.to_string()))?;
                    let mut found = found.lock().expect("no holder panics");
                    for (&block, index, in_row) in izip!(blocks, &indexes, in_rows) {
                        let is_probed = (probed.start..probed.end).contains(&(block as u64));
                        let Some(index) = index.filter(|_| is_probed) else { continue };
                        let name = if names.len() > 2 { in_row } else { in_path.unwrap_or(0) };
                        let chain = found.entry((dataset, name)).or_default();
                        chain.add(block, Count::of(index));
                        chain.files.insert(place);
                    }
                    Ok(())
                };
                Ok(blocks::scan(input, columns, &names[0], Some(probed), add).await?)
            }
        };
        let places = datasets.iter().enumerate();
        let places = places.flat_map(|(dataset, all)| all.iter().map(move |it| (dataset, *it)));
        scanning(places.collect(), || (), read).await?;
        let found = std::mem::take(&mut *found.lock().expect("no holder panics"));
        for ((_, name), logs) in found {
            sort_into(named.entry(name).or_default(), logs);
        }
    }
    let chains = named.into_values().flatten().collect();
    Ok((!has_null_chain.load(Ordering::Relaxed)).then_some(chains))
}

/// Datasets come in order of path, so the last chain that has room for one is the likeliest.
fn sort_into(chains: &mut Vec<Chain>, logs: Chain) {
    // Some extractors count logs within a transaction. Then an index tells no chains apart.
    let joined = if logs.repeats() || chains.iter().any(Chain::repeats) {
        chains.drain(..).fold(logs, |logs, chain| chain.join(logs))
    } else {
        match chains.iter().rposition(|chain| !chain.shares_an_index(&logs)) {
            Some(place) => chains.remove(place).join(logs),
            None => logs,
        }
    };
    chains.push(joined);
}

/// What the paths of one export's files have in common.
pub fn dataset(path: &str) -> Vec<&str> {
    let (folders, name) = folder::split(path);
    let is_shard = |name: &&str| Part::all(name).iter().any(Part::is_called_a_shard);
    folders.split('/').filter(|name| !is_shard(name)).chain([parts::stem(name)]).collect()
}

/// Also those that are text, as `0x1f` in a node's own answers.
fn numbers(column: &ArrayRef) -> Option<UInt64Array> {
    if !column.data_type().is_string() {
        return Some(cast(column, &DataType::UInt64).ok()?.as_primitive().clone());
    }
    let number = |text: &str| match text.strip_prefix("0x") {
        Some(digits) => u64::from_str_radix(digits, 16).ok(),
        None => text.parse().ok(),
    };
    let texts = cast(column, &DataType::Utf8View).ok()?;
    Some(texts.as_string_view().iter().map(|text| text.and_then(number)).collect())
}
