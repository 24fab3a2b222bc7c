//! Tells shards of a block range, which may overlap, from copies of it, which would double rows.
//!
//! Only files that overlap are read, and rows are compared in a sample of their blocks: each file's
//! first and last, and evenly spaced ones. A small source is compared in every block.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, LazyLock};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::row::{RowConverter, SortField};
use itertools::Itertools;
use rebundle_columnar::{Footer, Input};
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BlockSet, Problem};
use regex::Regex;
use xxhash_rust::xxh3::xxh3_64;

use crate::columns::plain;
use crate::steps::{Progress, concurrently, scanning};
use crate::stores::read_problem;
use crate::{File, Version, blocks};

/// About as many rows as are compared, beside those of first and last blocks.
const SAMPLE_ROWS: u64 = 500_000;
/// Of one block of one file, the rows with the lowest hashes are kept.
const ROWS_PER_BLOCK: usize = 64;

/// With its block, each of these names a log.
const LOG_INDEX: [&str; 4] = ["logindex", "logidx", "evtindex", "eventindex"];
/// Some extractors count logs within a transaction, and some files hold several chains.
const TRANSACTION: [&str; 5] =
    ["transactionindex", "txindex", "transactionhash", "txhash", "evttxhash"];
const CHAIN: [&str; 5] = ["chainid", "chain", "blockchain", "network", "metanetworkname"];
/// Columns that describe an extraction, and so differ between two of the same rows.
static STAMP: LazyLock<Regex> = LazyLock::new(|| {
    let words =
        "extract|ingest|export|fetch|sync|insert|updat|scrap|loaded|load_|etl|batch_id|run_id";
    Regex::new(&format!("(?i)^_|_at$|(^|_)({words})|file_?name|source_file")).expect("it is valid")
});

/// For each sampled block of a file, how often it has the row with each hash, in order of hash.
type Sample = BTreeMap<u64, Vec<(u64, u32)>>;

struct Probes {
    /// Blocks that two files may both have rows of.
    contested: BlockSet,
    ends: BTreeSet<u64>,
    stride: u64,
}

impl Probes {
    fn has(&self, block: u64) -> bool {
        (block.is_multiple_of(self.stride) || self.ends.contains(&block))
            && self.contested.overlaps(BlockRange { start: block, end: block + 1 })
    }
}

pub(crate) async fn refuse(version: &Version<'_>, progress: &dyn Progress) -> anyhow::Result<()> {
    let contested = contested(version.files);
    let suspects = version.files.iter().filter(|file| contested.overlaps(file.input.file.blocks));
    let suspects: Vec<&File> = suspects.collect();
    if suspects.is_empty() {
        return Ok(());
    }
    let owned = suspects.iter().copied().cloned().collect();
    let schemas = concurrently(owned, || (), schema_of).await?;
    let bounds = || suspects.iter().map(|file| file.input.file.blocks);
    let rows = suspects.iter().fold(0, |sum, file| file.input.file.rows.saturating_add(sum));
    let probes = Arc::new(Probes {
        contested,
        ends: bounds().flat_map(|blocks| [blocks.start, blocks.end - 1]).collect(),
        // Odd, so that shards by a power of two are all met.
        stride: (rows / SAMPLE_ROWS) | 1,
    });
    let samples = async |columns: Vec<SourceColumn>| {
        progress.begin("comparing", suspects.len());
        let inputs = suspects.iter().map(|file| file.input.clone()).collect();
        let block_column = version.block_column;
        let sample = |input| sample(input, columns.clone(), block_column.into(), probes.clone());
        scanning(inputs, || progress.file_done(), sample).await
    };

    let mut shared = version.columns.to_vec();
    shared.retain(|column| schemas.iter().all(|it| it.column_with_name(&column.name).is_some()));
    let mut by_key = None;
    if let Some(key) = log_key(&shared, version.block_column) {
        let samples = samples(key).await?;
        // A table may have several rows for each log.
        let mut rows = samples.iter().flat_map(BTreeMap::values).flatten();
        by_key = rows.all(|(_, count)| *count == 1).then(|| twins(&samples, |_, _| true));
    }
    let (found, what) = match by_key {
        Some(found) => (found, "logs"),
        None => {
            shared.retain(|it| it.name == version.block_column || !STAMP.is_match(&it.name));
            // Shards of a table without a key have some equal rows by chance.
            (twins(&samples(shared).await?, |twins, rows| 2 * twins >= rows), "rows")
        }
    };
    let Some((a, b, block)) = found else { return Ok(()) };
    let (a, b) = (a.min(b), a.max(b));
    let files = [a, b].map(|place| (&*suspects[place].name, &schemas[place]));
    Err(refusal(files, &format!("the same {what} of block {block}")).into())
}

pub fn refusal([(a, ours), (b, theirs)]: [(&str, &SchemaRef); 2], what: &str) -> Problem {
    let has_more = |a: &SchemaRef, b: &SchemaRef| {
        a.fields().iter().any(|field| b.column_with_name(field.name()).is_none())
    };
    if has_more(ours, theirs) && has_more(theirs, ours) {
        return Problem::invalid(format!("{a} and {b} both hold {what}, with different columns"))
            .hint("import different datasets one at a time, as with `--only '*__logs__*'`");
    }
    Problem::invalid(format!("two copies of one range: {a} and {b} both hold {what}")).hint(
        "remove one, or choose files with `--only`. To swap a file of the source, import them all \
         without `--append`. If both are meant, pass `--allow-duplicates`; nothing was imported",
    )
}

/// Where a new file overlaps any other.
fn contested(files: &[File]) -> BlockSet {
    let (mut overlaps, mut reach) = (Vec::new(), 0);
    let with_rows = || files.iter().filter(|file| file.input.file.rows > 0);
    for blocks in with_rows().map(|file| file.input.file.blocks).sorted() {
        overlaps.push(BlockRange { end: blocks.end.min(reach), ..blocks });
        reach = reach.max(blocks.end);
    }
    let new = with_rows().filter(|file| file.schema.is_some()).map(|file| file.input.file.blocks);
    BlockSet::from(overlaps).intersection(&new.collect())
}

async fn schema_of(File { input, schema, .. }: File) -> anyhow::Result<SchemaRef> {
    if let Some(schema) = schema {
        return Ok(schema);
    }
    let SourceFile { key, bytes, etag, .. } = &input.file;
    Ok(Footer::read(&input.store, key, *bytes, etag).await.map_err(read_problem)?.schema().clone())
}

/// The columns that name a log, if these are logs.
fn log_key(columns: &[SourceColumn], block_column: &str) -> Option<Vec<SourceColumn>> {
    let first_of = |names: &[&str]| {
        names.iter().find_map(|name| columns.iter().find(|it| plain(&it.name) == *name)).cloned()
    };
    let mut key = blocks::column(columns, block_column);
    key.push(first_of(&LOG_INDEX)?);
    key.extend(first_of(&TRANSACTION).into_iter().chain(first_of(&CHAIN)));
    Some(key.into_iter().unique_by(|column| column.name.clone()).collect())
}

async fn sample(
    input: Input,
    columns: Vec<SourceColumn>,
    block_column: String,
    probes: Arc<Probes>,
) -> anyhow::Result<Sample> {
    let within = BlockSet::from(input.file.blocks).intersection(&probes.contested).hull();
    let mut sample = Sample::new();
    let visit = |batch: &RecordBatch, blocks: &[i64]| {
        let probed = || blocks.iter().map(|block| *block as u64);
        let kept: Vec<bool> = probed().map(|block| probes.has(block)).collect();
        let hashes = hashes(batch, &kept).map_err(|error| Problem::invalid(error.to_string()))?;
        let blocks = probed().zip(&kept).filter_map(|(block, kept)| kept.then_some(block));
        for (block, hash) in blocks.zip(hashes) {
            let rows = sample.entry(block).or_default();
            match rows.binary_search_by_key(&hash, |(hash, _)| *hash) {
                Ok(place) => rows[place].1 = rows[place].1.saturating_add(1),
                Err(place @ ..ROWS_PER_BLOCK) => {
                    rows.truncate(ROWS_PER_BLOCK - 1);
                    rows.insert(place, (hash, 1));
                }
                Err(_) => {}
            }
        }
        Ok(())
    };
    blocks::scan(input, columns, &block_column, within, visit).await?;
    Ok(sample)
}

fn hashes(batch: &RecordBatch, kept: &[bool]) -> arrow::error::Result<Vec<u64>> {
    let batch = arrow::compute::filter_record_batch(batch, &kept.to_vec().into())?;
    let fields = batch.columns().iter().map(|column| SortField::new(column.data_type().clone()));
    let rows = RowConverter::new(fields.collect())?.convert_columns(batch.columns())?;
    Ok(rows.iter().map(|row| xxh3_64(row.as_ref())).collect())
}

/// A file that `is_copy`, given how many of its rows another file has too and how many it has in
/// blocks that another has rows of. With it come such another file, and a block.
fn twins(samples: &[Sample], is_copy: impl Fn(u64, u64) -> bool) -> Option<(usize, usize, u64)> {
    let mut by_block: BTreeMap<u64, Vec<_>> = BTreeMap::new();
    for (file, sample) in samples.iter().enumerate() {
        sample
            .iter()
            .for_each(|(block, rows)| by_block.entry(*block).or_default().push((file, rows)));
    }
    let mut tallies = vec![(0, 0, None); samples.len()];
    for (block, files) in by_block.into_iter().filter(|(_, files)| files.len() > 1) {
        // Above this hash, some file's rows were left out.
        let full = files.iter().filter_map(|(_, rows)| rows.get(ROWS_PER_BLOCK - 1));
        let limit = full.map(|(hash, _)| *hash).min().unwrap_or(u64::MAX);
        let mut holders: HashMap<_, Vec<usize>> = HashMap::new();
        for (file, rows) in files {
            for row in rows.iter().take_while(|(hash, _)| *hash <= limit) {
                holders.entry(row).or_default().push(file);
            }
        }
        for files in holders.values() {
            for file in files {
                let (twins, rows, example) = &mut tallies[*file];
                *rows += 1;
                if let Some(other) = files.iter().find(|other| *other != file) {
                    *twins += 1;
                    example.get_or_insert((*file, *other, block));
                }
            }
        }
    }
    tallies.into_iter().find_map(|(twins, rows, example)| example.filter(|_| is_copy(twins, rows)))
}
