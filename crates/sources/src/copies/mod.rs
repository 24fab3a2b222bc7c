//! Tells shards of a block range, which may overlap, from copies of it, which would double rows.
//!
//! Every row counts, in every block that two files span. Two rows can be the same only if their block
//! and index are, so those two columns are read first, and the others only where they repeat.

mod names;
mod stretch;
mod tallies;

use std::sync::LazyLock;

use arrow::datatypes::SchemaRef;
use itertools::Itertools;
use rebundle_model::schema::SourceColumn;
use rebundle_model::{BlockRange, BlockSet, Problem};
use regex::Regex;

pub(crate) use self::names::refuse as refuse_by_name;
use self::stretch::Stretch;
pub(crate) use self::tallies::hashes;
use self::tallies::{Indexes, NO_KEY, Row, Rows, Seen};
use crate::columns::{CHAIN, LOG_INDEX, TRACE, are_raw_logs, first_of};
use crate::passes::{Entries, Passes};
use crate::steps::{Progress, concurrently};
use crate::stores::footer;
use crate::{File, Version, blocks};

/// Some extractors count logs within a transaction, and some files hold several chains.
const TRANSACTION: [&str; 5] =
    ["transactionindex", "txindex", "transactionhash", "txhash", "evttxhash"];
/// A table of uncles has one of these, and their hashes where a table of blocks has its own.
const UNCLE: [&str; 4] = ["uncleindex", "uncleposition", "nephewhash", "nephewnumber"];
/// Columns that describe an extraction, and so differ between two of the same rows.
static STAMP: LazyLock<Regex> = LazyLock::new(|| {
    let words =
        "extract|ingest|export|fetch|sync|insert|updat|scrap|loaded|load_|etl|batch_id|run_id";
    let loaders = "_|airbyte|ab_|dlt_|fivetran|gs_|hoodie|peerdb|sdc_|partition|file|version$";
    Regex::new(&format!("(?i)^_({loaders})|_at$|(^|_)({words})|modified|file_?name|source_file"))
        .expect("it is valid")
});

/// Where shards have fewer rows, their overlap may by chance have no key twice in one file.
const FEW_ROWS: u64 = 1000;

/// What a table's rows are, as far as its columns tell.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Logs,
    Transactions,
    Blocks,
}

pub(crate) async fn refuse(version: &Version<'_>, progress: &dyn Progress) -> anyhow::Result<()> {
    let (new, contested) = new_and_contested(version.files);
    let all = Comparison::of(version, &contested, progress).await?;
    let column = |names: &[&str]| first_of(version.columns, names);
    let has_blocks = column(&["parenthash"]).is_some() && column(&UNCLE).is_none();
    let names = ["blockhash", "evtblockhash"].into_iter().chain(has_blocks.then_some("hash"));
    let hash = column(&names.collect_vec());
    let indexes = [
        (column(&LOG_INDEX), Kind::Logs),
        (column(&TRANSACTION), Kind::Transactions),
        (hash.clone().filter(|_| has_blocks), Kind::Blocks),
    ];
    let mut is_keyed = false;
    if let Some((index, kind)) = indexes.into_iter().find_map(|(it, kind)| Some((it?, kind))) {
        let indexed = all.with_column(&index);
        is_keyed = indexed.refuse_keys(&contested, index, kind).await?
            && indexed.files.len() == all.files.len();
    }
    if !is_keyed {
        all.refuse_rows(&contested).await?;
    }
    if let Some(hash) = hash {
        let touched = Comparison::of(version, &new, progress).await?;
        touched.with_column(&hash).refuse_forks(&new, hash).await?;
    }
    Ok(())
}

struct Comparison<'a> {
    version: &'a Version<'a>,
    files: Vec<&'a File>,
    schemas: Vec<SchemaRef>,
    progress: &'a dyn Progress,
}

impl<'a> Comparison<'a> {
    /// Of the files that span any of these blocks.
    async fn of(
        version: &'a Version<'a>,
        blocks: &BlockSet,
        progress: &'a dyn Progress,
    ) -> anyhow::Result<Self> {
        let files = version.files.iter().filter(|file| blocks.overlaps(file.input.file.blocks));
        let files = files.collect_vec();
        let schemas =
            concurrently(files.iter().copied().cloned().collect(), || (), schema_of).await?;
        Ok(Self { version, files, schemas, progress })
    }

    fn with_column(&self, column: &SourceColumn) -> Self {
        let files = self.files.iter().copied().zip(self.schemas.iter().cloned());
        let (files, schemas) =
            files.filter(|(_, schema)| schema.column_with_name(&column.name).is_some()).unzip();
        Self { files, schemas, ..*self }
    }

    fn passes(&self) -> Passes<'_> {
        let Self { version, files, progress, .. } = self;
        Passes { files, block_column: version.block_column, progress: *progress }
    }

    /// The columns that every file has.
    fn shared(&self) -> Vec<SourceColumn> {
        let schemas = self.schemas.iter().dedup().collect_vec();
        let is_shared = |it: &&SourceColumn| {
            schemas.iter().all(|schema| schema.column_with_name(&it.name).is_some())
        };
        self.version.columns.iter().filter(is_shared).cloned().collect()
    }

    /// Those of them that tell what a row holds, as opposed to when it was extracted.
    fn content(&self) -> Vec<SourceColumn> {
        let mut columns = self.shared();
        columns.retain(|it| it.name == self.version.block_column || !STAMP.is_match(&it.name));
        columns
    }

    /// With the block column, and each once.
    fn to_read(&self, columns: &[SourceColumn]) -> Vec<SourceColumn> {
        let block = blocks::column(self.version.columns, self.version.block_column);
        block.iter().chain(columns).unique_by(|column| &column.name).cloned().collect()
    }

    /// Shows `visit` each block's rows that share a key, with how often their file has each.
    async fn each_key(
        &self,
        blocks: &BlockSet,
        (key, content): (&[SourceColumn], &[SourceColumn]),
        mut visit: impl FnMut(u64, &[(Row, u32)]) -> Result<(), Problem>,
    ) -> anyhow::Result<()> {
        let group = |entries: &Entries<Row, u32>| {
            for ((block, _), rows) in
                &entries.iter().chunk_by(|((block, row), _)| (*block, row.key))
            {
                visit(block, &rows.map(|((_, row), count)| (*row, *count)).collect_vec())?;
            }
            Ok(())
        };
        let rows = Rows { key: names_of(key), content: names_of(content) };
        self.passes().run(blocks, &self.to_read(&[key, content].concat()), rows, group).await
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
        self.passes().run(blocks, &self.to_read(key), Indexes(names_of(key)), note).await?;
        Ok(found.into())
    }

    async fn has_nulls(&self, blocks: &BlockSet, column: &SourceColumn) -> anyhow::Result<bool> {
        let mut found = false;
        let note = |_, rows: &[(Row, u32)]| {
            found |= rows[0].0.key == NO_KEY;
            Ok(())
        };
        self.each_key(blocks, (std::slice::from_ref(column), &[]), note).await?;
        Ok(found)
    }

    /// Refuses a key that two files hold. Returns whether it tells rows apart.
    async fn refuse_keys(
        &self,
        blocks: &BlockSet,
        index: SourceColumn,
        kind: Kind,
    ) -> anyhow::Result<bool> {
        let shared = self.shared();
        let is_log = kind == Kind::Logs;
        let what = match kind {
            Kind::Logs => "logs",
            Kind::Transactions => "transactions",
            Kind::Blocks => "hash",
        };
        let more = [first_of(&shared, &TRANSACTION), first_of(&shared, &CHAIN)];
        let mut key = vec![index];
        let mut blocks = self.repeats(blocks, &key).await?;
        for column in more.into_iter().flatten() {
            // A null may stand for any value, so it tells no two rows apart.
            if column.name != key[0].name && !self.has_nulls(&blocks, &column).await? {
                key.push(column);
            }
        }
        // Here a null is a value: the transaction's own call.
        key.extend(first_of(&shared, &TRACE).filter(|_| kind == Kind::Transactions));
        if key.len() > 1 {
            blocks = self.repeats(&blocks, &key).await?;
        }
        let files = || self.files.iter().map(|file| &file.input.file);
        if !blocks.is_empty() && files().map(|file| file.rows).sum::<u64>() < FEW_ROWS {
            blocks = files().map(|file| file.blocks).collect();
        }
        let content = if is_log && are_raw_logs(&shared) { key.clone() } else { self.content() };

        // Keys with different rows in one file, keys in several files, and an example of those.
        let (mut is_keyed, mut several, mut spread, mut example) = (true, 0, 0, None);
        let mut seams = std::collections::HashSet::new();
        let judge = |block, rows: &[(Row, u32)]| {
            if rows[0].0.key == NO_KEY {
                is_keyed = false;
                return Ok(());
            }
            let pairs = rows.iter().map(|(row, _)| row).tuple_windows();
            let mut pairs = pairs.filter(|(a, b): &(&Row, &Row)| self.are_rivals(a.file, b.file));
            if let Some((a, b)) = pairs.clone().find(|(a, b)| is_log && a.content == b.content) {
                return Err(self.refusal(a.file, b.file, what, block));
            }
            let is_in_one_file = !rows.iter().map(|(row, _)| row.file).all_unique();
            several += usize::from(is_in_one_file || self.are_dealt(block, rows));
            if let Some((a, b)) = pairs.next() {
                // A cut between two files may fall inside one transaction.
                let is_cut = kind == Kind::Transactions
                    && a.content != b.content
                    && seams.insert([a.file.min(b.file), a.file.max(b.file)]);
                spread += usize::from(!is_cut);
                example.get_or_insert((a.file, b.file, block));
            }
            Ok(())
        };
        self.each_key(&blocks, (&key, &content), judge).await?;
        // A table may have several rows for each key. Its shards then share keys, but one file in
        // every so many has two rows of a key too.
        match example.filter(|_| spread > 4 * several * self.files.len()) {
            Some((a, b, block)) => Err(self.refusal(a, b, what, block).into()),
            None => Ok(is_keyed && example.is_none()),
        }
    }

    /// Refuses a file if others have half of its rows, in the blocks that others have rows of.
    /// Also refuses a [`Stretch`] in which two unsorted exports meet. Shards of a table without a
    /// key have some equal rows by chance.
    async fn refuse_rows(&self, blocks: &BlockSet) -> anyhow::Result<()> {
        let mut tallies = vec![(0_u64, 0_u64, None); self.files.len()];
        let mut stretch = Stretch::default();
        let as_copies = |(a, b, block)| self.refusal(a, b, "rows", block);
        let count = |block, rows: &[(Row, u32)]| {
            // A file that has all of its rows twice is a copy all the same.
            let counts = rows.iter().map(|(row, count)| (row.file, *count)).into_group_map();
            if counts.len() == 1 {
                return stretch.end().map_err(as_copies);
            }
            let least = counts.into_iter().map(|(file, counts)| match counts[..] {
                [_] => (file, 1),
                _ => (file, counts.into_iter().min().unwrap_or(1)),
            });
            let least: std::collections::HashMap<_, _> = least.collect();
            let are_twins = |(a, m): &(Row, u32), (b, n): &(Row, u32)| {
                let [m, n, p, q] = [*m, *n, least[&a.file], least[&b.file]].map(u64::from);
                self.are_rivals(a.file, b.file) && (m == n || m * q == n * p)
            };
            let (mut is_copied, mut distinct, mut pair) = (true, 0, None);
            for equal in rows.chunk_by(|a, b| a.0.content == b.0.content) {
                let mut have_twins = true;
                for row in equal {
                    let (twins, rows, example) = &mut tallies[row.0.file as usize];
                    *rows += 1;
                    let twin = equal.iter().find(|other| are_twins(row, other));
                    have_twins &= twin.is_some();
                    if let Some((other, _)) = twin {
                        *twins += 1;
                        example.get_or_insert((row.0.file, other.file, block));
                    }
                }
                // Each export deals a row that repeats to its shards in its own way.
                let counts = || equal.iter().map(|(_, count)| u64::from(*count));
                let total: u64 = counts().sum();
                let halves = total.is_multiple_of(2) && counts().all(|count| 2 * count <= total);
                let mut files = equal.iter().map(|(row, _)| row.file).tuple_windows();
                pair = files.find(|(a, b)| self.are_rivals(*a, *b));
                is_copied &= pair.is_some() && (have_twins || halves);
                distinct += 1;
            }
            let bounds = least.keys().map(|file| self.files[*file as usize].input.file.blocks);
            match pair.filter(|_| is_copied) {
                Some((a, b)) => stretch.add((a, b, block), distinct, bounds).map_err(as_copies),
                None => stretch.end().map_err(as_copies),
            }
        };
        self.each_key(blocks, (&[], &self.content()), count).await?;
        stretch.end().map_err(as_copies)?;
        let mut copies = tallies.into_iter().filter(|(twins, rows, _)| 2 * twins >= *rows);
        match copies.find_map(|(.., example)| example) {
            Some(example) => Err(as_copies(example).into()),
            None => Ok(()),
        }
    }

    /// Refuses a block with two hashes, in one file or two.
    async fn refuse_forks(&self, blocks: &BlockSet, hash: SourceColumn) -> anyhow::Result<()> {
        let chain = Vec::from_iter(first_of(&self.shared(), &CHAIN));
        let judge = |entries: &Entries<Row, u32>| {
            let hashed = entries.keys().filter(|(_, row)| row.key != NO_KEY);
            for (block, rows) in &hashed.chunk_by(|(block, _)| *block) {
                let rows = rows.map(|(_, row)| row).sorted_by_key(|row| row.content);
                let is_fork = |(a, b): &(&Row, &Row)| {
                    a.content == b.content
                        && a.key != b.key
                        && (self.is_new(a.file) || self.is_new(b.file))
                };
                if let Some((a, b)) = rows.tuple_windows().find(is_fork) {
                    let files = [a.file, b.file].into_iter().sorted().dedup();
                    let files = files.map(|file| &self.files[file as usize].name).join(" and ");
                    return Err(Problem::invalid(format!(
                        "block {block} has two hashes in {files}: they hold both forks of a reorg"
                    ))
                    .hint(
                        "extract those blocks again, and import the files without `--append`. If \
                         both forks are meant, pass `--allow-duplicates`; nothing was imported",
                    ));
                }
            }
            Ok(())
        };
        let rows = Rows { key: vec![hash.name.clone()], content: names_of(&chain) };
        self.passes().run(blocks, &self.to_read(&[vec![hash], chain].concat()), rows, judge).await
    }

    /// Whether a key's rows were dealt out to shards in turn. Corrected copies would come in pairs,
    /// or be in every file that spans the block.
    fn are_dealt(&self, block: u64, rows: &[(Row, u32)]) -> bool {
        let spans = |file: &&&File| {
            (file.input.file.blocks.start..file.input.file.blocks.end).contains(&block)
        };
        rows.iter().map(|(row, _)| row.content).dedup().count() > 2
            && self.files.iter().filter(spans).nth(rows.len()).is_some()
    }

    fn is_new(&self, file: u32) -> bool {
        self.files[file as usize].schema.is_some()
    }

    /// What only the previous version's files repeat was accepted then.
    fn are_rivals(&self, a: u32, b: u32) -> bool {
        a != b && (self.is_new(a) || self.is_new(b))
    }

    fn refusal(&self, a: u32, b: u32, what: &str, block: u64) -> Problem {
        let files = [a.min(b), a.max(b)].map(|place| place as usize);
        let files = files.map(|place| (&*self.files[place].name, &self.schemas[place]));
        refusal(files, &format!("the same {what} of block {block}"))
    }
}

fn names_of(columns: &[SourceColumn]) -> Vec<String> {
    columns.iter().map(|column| column.name.clone()).collect()
}

fn refusal([(a, ours), (b, theirs)]: [(&str, &SchemaRef); 2], what: &str) -> Problem {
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
    match schema {
        Some(schema) => Ok(schema),
        None => Ok(footer(&input).await?.schema().clone()),
    }
}
