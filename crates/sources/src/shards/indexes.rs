//! What the holes in each block's indexes of logs tell of the logs that are missing.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt64Array};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use itertools::{Itertools, izip};
use rebundle_model::{BlockRange, Problem};
use xxhash_rust::xxh3::xxh3_64;

use crate::columns::{CHAIN, LOG_INDEX, first_of, plain};
use crate::copies::hashes;
use crate::steps::scanning;
use crate::{File, Version, blocks};

/// A missing shard takes logs from all over, so a stretch of blocks shows it.
const PROBED_BLOCKS: u64 = 10_000;

/// Of one block's indexes.
#[derive(Clone, Copy, Default)]
struct Count {
    rows: u64,
    highest: u64,
    has_zero: bool,
}

/// What the source lacks of one chain's logs, in a stretch of blocks.
pub struct Lack<'a> {
    /// Those of the files in question that have any of them.
    pub files: Vec<&'a File>,
    pub share: f64,
    /// The share of blocks that have no logs, and so show no holes. None if an index repeats.
    pub quiet: Option<f64>,
    /// One file has them all, and in each block as nearly half as dealing them out would leave.
    /// What a filter keeps varies far more from block to block.
    pub is_one_of_two: bool,
}

/// For each chain that the new `files` have. Nothing, if the rows have no index.
pub async fn lacks<'a>(version: &Version<'a>, files: &[&'a File]) -> anyhow::Result<Vec<Lack<'a>>> {
    let mut lacks = probe(version, files, true).await?;
    // Files with no rows in that stretch may be of another chain, which is at another height.
    let (mut rest, mut known) = (files.to_vec(), 0);
    while first_of(version.columns, &CHAIN).is_some() && known < lacks.len() {
        let seen = lacks[known..].iter().flat_map(|lack| &lack.files).map(|file| &file.name);
        let seen: HashSet<_> = seen.collect();
        rest.retain(|file| !seen.contains(&file.name));
        known = lacks.len();
        lacks.extend(probe(version, &rest, true).await?);
    }
    Ok(lacks)
}

async fn probe<'a>(
    version: &Version<'a>,
    files: &[&File],
    by_column: bool,
) -> anyhow::Result<Vec<Lack<'a>>> {
    let starts = files.iter().map(|file| file.input.file.blocks.start).sorted().collect_vec();
    let (Some(index), Some(&start)) =
        (first_of(version.columns, &LOG_INDEX), starts.get(starts.len() / 2))
    else {
        return Ok(Vec::new());
    };
    let end = files.iter().map(|file| file.input.file.blocks.end).fold(start, u64::max);
    let probed = BlockRange { start, end: end.min(start + PROBED_BLOCKS) };
    let mut columns = [blocks::column(version.columns, version.block_column), vec![index]].concat();
    columns.extend(first_of(version.columns, &CHAIN).filter(|_| by_column));
    let read =
        version.files.iter().filter(|it| it.input.file.blocks.overlaps(probed)).collect_vec();

    let counts = Arc::new(Mutex::new(BTreeMap::<(u64, i64), Count>::new()));
    let has_null_chain = Arc::new(AtomicBool::new(false));
    let count = |place: usize| {
        let (input, in_path) = (read[place].input.clone(), chain_in(&read[place].name));
        let (columns, counts) = (columns.clone(), counts.clone());
        let has_null_chain = has_null_chain.clone();
        let names = columns.iter().map(|column| column.name.clone()).collect_vec();
        async move {
            let mut chains = BTreeSet::new();
            let add = |batch: &RecordBatch, blocks: &[i64]| {
                let Some(indexes) = numbers(&batch[&names[1]]) else { return Ok(()) };
                let is_null = names[2..].iter().any(|name| batch[name].logical_null_count() > 0);
                has_null_chain.fetch_or(is_null, Ordering::Relaxed);
                let in_rows = hashes(batch, &names[2..]);
                let in_rows = in_rows.map_err(|error| Problem::invalid(error.to_string()))?;
                let mut counts = counts.lock().expect("no holder panics");
                for (&block, index, in_row) in izip!(blocks, &indexes, in_rows) {
                    let is_probed = (probed.start..probed.end).contains(&(block as u64));
                    let Some(index) = index.filter(|_| is_probed) else { continue };
                    let chain = if names.len() > 2 { in_row } else { in_path };
                    chains.insert(chain);
                    let count = counts.entry((chain, block)).or_default();
                    count.rows += 1;
                    count.highest = count.highest.max(index);
                    count.has_zero |= index == 0;
                }
                Ok(())
            };
            blocks::scan(input, columns, &names[0], Some(probed), add).await?;
            Ok(chains)
        }
    };
    let chains = scanning((0..read.len()).collect(), || (), count).await?;
    // Such a column cannot tell chains apart.
    if has_null_chain.load(Ordering::Relaxed) {
        return Box::pin(probe(version, files, false)).await;
    }

    let names: HashSet<_> = files.iter().map(|file| &file.name).collect();
    let holders =
        izip!(read, chains).flat_map(|(file, of)| of.into_iter().map(move |it| (it, file)));
    let counts = counts.lock().expect("no holder panics");
    let lack = |(chain, mut files): (u64, Vec<&'a File>)| {
        let counts = counts.range((chain, 0)..=(chain, i64::MAX)).map(|(_, count)| count);
        let first = u64::from(!counts.clone().any(|count| count.has_zero));
        // Logs that are lost from the end of a block leave no hole, so only those before its last count.
        let busy =
            counts.map(|it| ((it.highest - first) as f64, (it.rows - 1) as f64)).collect_vec();
        let sum = |of: fn(f64, f64) -> f64| busy.iter().map(|it| of(it.0, it.1)).sum::<f64>();
        let (blocks, implied) = (busy.len() as f64, sum(|implied, _| implied).max(1.0));
        let share = sum(|implied, rows| (implied - rows).max(0.0)) / implied;
        // It is 1 if each log is there by the toss of a coin, and over 5 for filters of mainnet's.
        let spread = sum(|implied, rows| (implied - 2.0 * rows).powi(2)) / implied;
        let is_telling = blocks >= 32.0 && implied >= 4.0 * blocks;
        let is_one_of_two =
            files.len() == 1 && is_telling && (0.45..0.55).contains(&share) && spread < 1.5;
        let quiet = (busy.iter().all(|(implied, rows)| rows <= implied))
            .then(|| 1.0 - blocks / (probed.end - start) as f64);
        files.retain(|file| file.schema.is_some() && names.contains(&file.name));
        (!files.is_empty()).then_some(Lack { files, share, quiet, is_one_of_two })
    };
    Ok(holders.into_group_map().into_iter().sorted_by_key(|it| it.0).filter_map(lack).collect())
}

/// Stands for the chain of files that have it only in a folder's name, as in `chain=base/`.
fn chain_in(path: &str) -> u64 {
    let mut partitions = path.split('/').filter_map(|folder| folder.split_once('='));
    let chain = partitions.find(|(key, _)| CHAIN.contains(&&*plain(key)));
    xxh3_64(chain.unwrap_or_default().1.as_bytes())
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
