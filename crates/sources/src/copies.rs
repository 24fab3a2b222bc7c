//! Tells shards of a block range, which may overlap, from copies of it, which would double rows.
//!
//! Every row counts, at any size. Two rows can be the same only if their block and index are, so
//! those two columns are read first, and the others only in blocks where they repeat.

mod passes;

use std::sync::LazyLock;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef, UInt64Type};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use itertools::Itertools;
use rebundle_columnar::Footer;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BlockSet, Problem};
use regex::Regex;
use xxhash_rust::xxh3::xxh3_64;

use self::passes::{Entries, PASS_BYTES, Passes, Tally};
use crate::columns::plain;
use crate::steps::{Progress, concurrently};
use crate::stores::read_problem;
use crate::{File, Version, blocks};

/// With its block, each of these names a log.
pub(crate) const LOG_INDEX: [&str; 4] = ["logindex", "logidx", "evtindex", "eventindex"];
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

/// Only raw logs have these, and they have one row for each log.
const TOPICS: [&str; 2] = ["topic0", "topics"];

pub(crate) async fn refuse(version: &Version<'_>, progress: &dyn Progress) -> anyhow::Result<()> {
    let (new, contested) = new_and_contested(version.files);
    let index = first_of(version.columns, &LOG_INDEX);
    let suspect = if index.is_some() { &new } else { &contested };
    let files = version.files.iter().filter(|file| suspect.overlaps(file.input.file.blocks));
    let files = files.collect_vec();
    let schemas = concurrently(files.iter().copied().cloned().collect(), || (), schema_of).await?;
    let among = |is_chosen: &dyn Fn(&File, &SchemaRef) -> bool| {
        let chosen = files.iter().copied().zip(&schemas).filter(|(file, it)| is_chosen(file, it));
        let (files, schemas) = chosen.unzip();
        Comparison { version, files, schemas, progress }
    };

    let has_index = |schema: &SchemaRef| {
        index.as_ref().is_some_and(|index| schema.column_with_name(&index.name).is_some())
    };
    let is_keyed = among(&|_, schema| has_index(schema)).refuse_logs(&new).await?;
    let overlapping = among(&|file, _| contested.overlaps(file.input.file.blocks));
    if is_keyed && overlapping.schemas.iter().copied().all(has_index) {
        return Ok(());
    }
    overlapping.refuse_rows(&contested).await
}

struct Comparison<'a> {
    version: &'a Version<'a>,
    files: Vec<&'a File>,
    schemas: Vec<&'a SchemaRef>,
    progress: &'a dyn Progress,
}

impl Comparison<'_> {
    fn passes(&self) -> Passes<'_> {
        let Self { version, files, progress, .. } = self;
        Passes { files, block_column: version.block_column, bytes: PASS_BYTES, progress: *progress }
    }

    /// The columns that tell what a row holds, as opposed to when it was extracted.
    fn content(&self) -> Vec<SourceColumn> {
        let Version { columns, block_column, .. } = self.version;
        let is_content = |it: &&SourceColumn| it.name == *block_column || !STAMP.is_match(&it.name);
        columns.iter().filter(is_content).cloned().collect()
    }

    fn shared(&self, mut columns: Vec<SourceColumn>) -> Vec<SourceColumn> {
        let schemas = self.schemas.iter().dedup().collect_vec();
        columns
            .retain(|it| schemas.iter().all(|schema| schema.column_with_name(&it.name).is_some()));
        columns
    }

    /// With the block column, and each once.
    fn to_read(&self, columns: &[SourceColumn]) -> Vec<SourceColumn> {
        let block = blocks::column(self.version.columns, self.version.block_column);
        block.iter().chain(columns).unique_by(|column| &column.name).cloned().collect()
    }

    /// The blocks in which two rows agree on `key`, which starts with an index.
    async fn repeats(&self, blocks: &BlockSet, key: &[SourceColumn]) -> anyhow::Result<BlockSet> {
        let mut found = Vec::<BlockRange>::new();
        let note = |entries: &Entries<u64, Seen>| {
            for (&(start, _), _) in entries.iter().filter(|(_, seen)| seen.repeats) {
                match found.last_mut().filter(|last| last.end >= start) {
                    Some(last) => last.end = start + 1,
                    None => found.push(BlockRange { start, end: start + 1 }),
                }
            }
            Ok(())
        };
        self.passes().run(blocks, &self.to_read(key), Indexes(names(key)), note).await?;
        Ok(found.into())
    }

    /// Refuses a log that is there twice. Returns whether the key tells all rows apart.
    async fn refuse_logs(&self, blocks: &BlockSet) -> anyhow::Result<bool> {
        let shared = self.shared(self.version.columns.to_vec());
        let Some(index) = first_of(&shared, &LOG_INDEX) else { return Ok(false) };
        let more = [first_of(&shared, &TRANSACTION), first_of(&shared, &CHAIN)];
        let key = [index].into_iter().chain(more.into_iter().flatten()).collect_vec();
        let mut blocks = self.repeats(blocks, &key[..1]).await?;
        if key.len() > 1 {
            blocks = self.repeats(&blocks, &key).await?;
        }

        let is_raw = first_of(&shared, &TOPICS).is_some() && first_of(&shared, &["data"]).is_some();
        let content = if is_raw { key.clone() } else { self.content() };
        let (mut is_keyed, mut has_several_rows_a_log, mut extracted_again) = (true, false, None);
        let judge = |entries: &Entries<Row, u32>| {
            for ((block, log), rows) in
                &entries.iter().chunk_by(|((block, it), _)| (*block, it.log))
            {
                if log == NO_LOG {
                    is_keyed = false;
                    continue;
                }
                let rows = rows.map(|((_, row), count)| (*row, *count)).collect_vec();
                let twice =
                    rows.iter().filter(|(_, count)| *count > 1).map(|(row, _)| (*row, *row));
                let pairs = || rows.iter().map(|(row, _)| *row).tuple_windows::<(Row, Row)>();
                let is_new = |(a, b): &(Row, Row)| self.is_new(a.file) || self.is_new(b.file);
                let equal = pairs().filter(|(a, b)| a.content == b.content);
                if let Some((a, b)) = twice.chain(equal).find(is_new) {
                    return Err(self.refusal(a.file, b.file, "logs", block));
                }
                has_several_rows_a_log |= !rows.iter().map(|(row, _)| row.file).all_unique();
                extracted_again = extracted_again.or(pairs().find(is_new).map(|it| (it, block)));
            }
            Ok(())
        };
        let rows = Rows { log: names(&key), content: names(&content) };
        self.passes().run(&blocks, &self.to_read(&[key, content].concat()), rows, judge).await?;
        match extracted_again.filter(|_| !has_several_rows_a_log) {
            Some(((a, b), block)) => Err(self.refusal(a.file, b.file, "logs", block).into()),
            None => Ok(is_keyed && !has_several_rows_a_log),
        }
    }

    /// Refuses a file if others have half of its rows, in the blocks that others have rows of.
    /// Shards of a table without a key have some equal rows by chance.
    async fn refuse_rows(&self, blocks: &BlockSet) -> anyhow::Result<()> {
        let content = self.shared(self.content());
        if let Some(index) = first_of(&content, &TRANSACTION)
            && self.repeats(blocks, &[index]).await?.is_empty()
        {
            return Ok(());
        }
        let mut tallies = vec![(0_u64, 0_u64, None); self.files.len()];
        let count = |entries: &Entries<Row, u32>| {
            for (block, rows) in &entries.iter().chunk_by(|((block, _), _)| *block) {
                let rows = rows.map(|((_, row), count)| (row.content, *count, row.file));
                let rows = rows.sorted_unstable().collect_vec();
                if rows.iter().map(|(.., file)| file).all_equal() {
                    continue;
                }
                for equal in rows.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)) {
                    for &(.., file) in equal {
                        let (twins, rows, example) = &mut tallies[file as usize];
                        *rows += 1;
                        if let Some(&(.., other)) = equal.iter().find(|other| other.2 != file) {
                            *twins += 1;
                            example.get_or_insert((file, other, block));
                        }
                    }
                }
            }
            Ok(())
        };
        let rows = Rows { log: Vec::new(), content: names(&content) };
        self.passes().run(blocks, &content, rows, count).await?;
        let mut copies = tallies.into_iter().filter(|(twins, rows, _)| 2 * twins >= *rows);
        match copies.find_map(|(.., example)| example) {
            Some((a, b, block)) => Err(self.refusal(a, b, "rows", block).into()),
            None => Ok(()),
        }
    }

    /// What only the previous version's files repeat was accepted then.
    fn is_new(&self, file: u32) -> bool {
        self.files[file as usize].schema.is_some()
    }

    fn refusal(&self, a: u32, b: u32, what: &str, block: u64) -> Problem {
        let files = [a.min(b), a.max(b)].map(|place| place as usize);
        let files = files.map(|place| (&*self.files[place].name, self.schemas[place]));
        if a != b {
            return refusal(files, &format!("the same {what} of block {block}"));
        }
        Problem::invalid(format!("{} holds a log of block {block} twice", files[0].0)).hint(
            "export it again with each log once. If both rows are meant, pass \
             `--allow-duplicates`; nothing was imported",
        )
    }
}

/// A bit for each index, so that 64 logs of a block take one entry. Names the index, and then the
/// key's other columns.
#[derive(Clone)]
struct Indexes(Vec<String>);

#[derive(Clone, Copy)]
struct Seen {
    bits: u64,
    repeats: bool,
}

impl Tally for Indexes {
    type Key = u64;
    type Value = Seen;

    fn entries(&self, _: usize, batch: &RecordBatch) -> Result<Vec<(u64, Seen)>, ArrowError> {
        let index = &batch[&self.0[0]];
        if !index.data_type().is_integer() {
            let entry = |hash| (hash, Seen { bits: 1, repeats: false });
            return Ok(hashes(batch, &self.0)?.into_iter().map(entry).collect());
        }
        let index = arrow::compute::cast(index, &DataType::UInt64)?;
        let rows = index.as_primitive::<UInt64Type>().iter().zip(hashes(batch, &self.0[1..])?);
        let entry = |(index, rest): (Option<u64>, u64)| {
            let index = index.unwrap_or(u64::MAX);
            (rest.wrapping_add(index / 64), Seen { bits: 1 << (index % 64), repeats: false })
        };
        Ok(rows.map(entry).collect())
    }

    fn merge(a: Seen, b: Seen) -> Seen {
        Seen { bits: a.bits | b.bits, repeats: a.repeats || b.repeats || a.bits & b.bits != 0 }
    }
}

/// Counts each file's equal rows. Names the columns of a [`Row`]'s hashes.
#[derive(Clone)]
struct Rows {
    log: Vec<String>,
    content: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Row {
    log: u64,
    content: u64,
    file: u32,
}

/// For a row without an index.
const NO_LOG: u64 = 0;

impl Tally for Rows {
    type Key = Row;
    type Value = u32;

    fn entries(&self, file: usize, batch: &RecordBatch) -> Result<Vec<(Row, u32)>, ArrowError> {
        let nulls = self.log.first().and_then(|index| batch[index].logical_nulls());
        let rows = hashes(batch, &self.log)?.into_iter().zip(hashes(batch, &self.content)?);
        let entry = |(place, (log, content))| {
            let log = if nulls.as_ref().is_some_and(|it| it.is_null(place)) { NO_LOG } else { log };
            (Row { log, content, file: file as u32 }, 1)
        };
        Ok(rows.enumerate().map(entry).collect())
    }

    fn merge(a: u32, b: u32) -> u32 {
        a.saturating_add(b)
    }
}

fn hashes(batch: &RecordBatch, columns: &[String]) -> Result<Vec<u64>, ArrowError> {
    if columns.is_empty() {
        return Ok(vec![NO_LOG; batch.num_rows()]);
    }
    let columns: Vec<ArrayRef> = columns.iter().map(|name| batch[name].clone()).collect();
    let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
    let rows = RowConverter::new(fields.collect())?.convert_columns(&columns)?;
    Ok(rows.iter().map(|row| xxh3_64(row.as_ref())).collect())
}

fn names(columns: &[SourceColumn]) -> Vec<String> {
    columns.iter().map(|column| column.name.clone()).collect()
}

pub(crate) fn first_of(columns: &[SourceColumn], names: &[&str]) -> Option<SourceColumn> {
    names.iter().find_map(|name| columns.iter().find(|it| plain(&it.name) == *name)).cloned()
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

/// The new files' blocks, and those where one overlaps any other file.
fn new_and_contested(files: &[File]) -> (BlockSet, BlockSet) {
    let (mut overlaps, mut reach) = (Vec::new(), 0);
    let with_rows = || files.iter().filter(|file| file.input.file.rows > 0);
    for blocks in with_rows().map(|file| file.input.file.blocks).sorted() {
        overlaps.push(BlockRange { end: blocks.end.min(reach), ..blocks });
        reach = reach.max(blocks.end);
    }
    let new = with_rows().filter(|file| file.schema.is_some()).map(|file| file.input.file.blocks);
    let new: BlockSet = new.collect();
    let contested = BlockSet::from(overlaps).intersection(&new);
    (new, contested)
}

async fn schema_of(File { input, schema, .. }: File) -> anyhow::Result<SchemaRef> {
    if let Some(schema) = schema {
        return Ok(schema);
    }
    let SourceFile { key, bytes, etag, .. } = &input.file;
    Ok(Footer::read(&input.store, key, *bytes, etag).await.map_err(read_problem)?.schema().clone())
}
