//! Tells shards of a block range, which may overlap, from copies of it, which would double rows.
//!
//! Every row of a new file counts. Two rows can be the same only if their block and index are, so
//! those two columns are read first, and the others only where they repeat.

mod forks;
mod keyless;
mod keys;
mod names;
mod order;
mod stamps;
mod stretch;
mod tallies;

use std::slice;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use itertools::Itertools;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BlockSet, Problem};

use self::keys::Kind;
pub(crate) use self::keys::key_of;
pub(crate) use self::names::refuse as refuse_by_name;
pub(crate) use self::order::Order;
pub(crate) use self::tallies::hashes;
use self::tallies::{NO_KEY, Row, Rows};
use crate::columns::{CHAIN, block_hash, chain_number, first_of, is_stamp};
use crate::passes::{Entries, Passes};
use crate::steps::{Progress, concurrently};
use crate::stores::footer;
use crate::{File, Version, blocks, known};

/// The previous version's files, which were accepted beside each other.
#[derive(Clone, Copy)]
pub(crate) struct Earlier<'a> {
    pub files: &'a [SourceFile],
    pub is_appended_to: bool,
}

pub(crate) async fn refuse(
    version: &Version<'_>,
    earlier: Earlier<'_>,
    progress: &dyn Progress,
) -> anyhow::Result<()> {
    let (new, contested) = new_and_contested(version.files);
    let touched = Comparison::of(version, &new, progress).await?;
    let overlapping = touched.only(|file, _| contested.overlaps(file.input.file.blocks));
    let read_as = known::read_as(version.columns);
    let is_sound =
        |it: &File| it.facts.as_ref().is_some_and(|it| it.has_no_copies && it.read_as == read_as);
    let doubted = version
        .files
        .iter()
        .filter(|it| it.schema.is_some() && it.input.file.rows > 0 && !is_sound(it));
    let doubted = BlockSet::from_iter(doubted.map(|it| it.input.file.blocks));
    let (is_each_sound, unread) = (doubted.is_empty(), &contested.union(&doubted));
    let (mut key, mut is_keyed) = (Vec::new(), false);
    if let Some((index, kind)) = Kind::of(version.columns) {
        let (all, rivals) = (touched.with_column(&index), overlapping.with_column(&index));
        let repeats = all.repeats(unread, slice::from_ref(&index)).await?;
        (key, is_keyed) =
            rivals.refuse_keys(&repeats.intersection(&contested), &index, kind).await?;
        is_keyed &= rivals.files.len() == overlapping.files.len();
        if !is_each_sound {
            all.refuse_keys_in_one_file(&repeats, &index, kind).await?;
        }
    }
    if let Some(hash) = block_hash(version.columns) {
        touched.with_column(&hash).refuse_forks(unread, hash).await?;
    }
    if !is_keyed {
        overlapping.refuse_rows(&contested).await?;
        overlapping.refuse_other_exports(&contested, &key, earlier).await?;
    }
    Ok(())
}

/// The column that numbers rows in their block.
fn index_of(columns: &[SourceColumn]) -> Option<SourceColumn> {
    Some(Kind::of(columns)?.0)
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

    fn only(&self, counts: impl Fn(&File, &SchemaRef) -> bool) -> Self {
        let files = self.files.iter().copied().zip(self.schemas.iter().cloned());
        let (files, schemas) = files.filter(|(file, schema)| counts(file, schema)).unzip();
        Self { files, schemas, ..*self }
    }

    fn with_column(&self, column: &SourceColumn) -> Self {
        self.only(|_, schema| schema.column_with_name(&column.name).is_some())
    }

    fn chain(&self) -> Option<SourceColumn> {
        first_of(&self.shared(), &CHAIN)
    }

    /// Each file's chain, if folders name them all and no column does. Otherwise they are all 0.
    fn chains_of_folders(&self) -> Arc<[u64]> {
        let named: Option<_> = self.files.iter().map(|file| chain_number(&file.name)).collect();
        named.filter(|_| self.chain().is_none()).unwrap_or_else(|| vec![0; self.files.len()].into())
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
        columns.retain(|it| it.name == self.version.block_column || !is_stamp(&it.name));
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
        columns: (&[SourceColumn], &[SourceColumn]),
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
        self.tally(blocks, columns, group).await
    }

    async fn tally(
        &self,
        blocks: &BlockSet,
        (key, content): (&[SourceColumn], &[SourceColumn]),
        visit: impl FnMut(&Entries<Row, u32>) -> Result<(), Problem>,
    ) -> anyhow::Result<()> {
        let columns = self.to_read(&[key, content].concat());
        self.passes().run(blocks, &columns, self.rows(key, content), visit).await
    }

    fn rows(&self, key: &[SourceColumn], content: &[SourceColumn]) -> Rows {
        Rows { key: names_of(key), content: names_of(content), chains: self.chains_of_folders() }
    }

    /// The column or nothing. A null may stand for any value, so it tells no two rows apart.
    async fn without_nulls(
        &self,
        blocks: &BlockSet,
        column: Option<SourceColumn>,
    ) -> anyhow::Result<Vec<SourceColumn>> {
        let (Some(column), mut has_nulls) = (column, false) else { return Ok(Vec::new()) };
        let note = |_, rows: &[(Row, u32)]| {
            has_nulls |= rows[0].0.key == NO_KEY;
            Ok(())
        };
        self.each_key(blocks, (slice::from_ref(&column), &[]), note).await?;
        Ok(if has_nulls { Vec::new() } else { vec![column] })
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
