//! Refuses a log, transaction or block that is there twice, in two files or in one.

use std::collections::HashSet;

use itertools::Itertools;
use rebundle_model::schema::SourceColumn;
use rebundle_model::{BlockRange, BlockSet, Problem};

use super::tallies::{Indexes, NO_KEY, Row, Seen};
use super::{Comparison, names_of};
use crate::File;
use crate::columns::{CHAIN, LOG_INDEX, TRACE, are_blocks, are_raw_logs, block_hash, first_of};
use crate::passes::Entries;

/// Some extractors count logs within a transaction.
pub(super) const TRANSACTION: [&str; 5] =
    ["transactionindex", "txindex", "transactionhash", "txhash", "evttxhash"];
/// What two extractions of one raw log agree on.
const PAYLOAD: [&str; 7] = ["address", "topics", "topic0", "topic1", "topic2", "topic3", "data"];

/// Where shards have fewer rows, their overlap may by chance have no key twice in one file.
const FEW_ROWS: u64 = 1000;

/// What a table's rows are, as far as its columns tell.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Logs,
    Transactions,
    Blocks,
}

impl Kind {
    /// With the column that numbers such rows in their block.
    pub(super) fn of(columns: &[SourceColumn]) -> Option<(SourceColumn, Self)> {
        let indexes = [
            (first_of(columns, &LOG_INDEX), Self::Logs),
            (first_of(columns, &TRANSACTION), Self::Transactions),
            (block_hash(columns).filter(|_| are_blocks(columns)), Self::Blocks),
        ];
        indexes.into_iter().find_map(|(index, kind)| Some((index?, kind)))
    }

    fn noun(self) -> &'static str {
        match self {
            Self::Logs => "logs",
            Self::Transactions => "transactions",
            Self::Blocks => "hash",
        }
    }
}

/// The columns that name a log or a transaction within its block, beginning with its index.
pub(crate) fn key_of(columns: &[SourceColumn]) -> Vec<SourceColumn> {
    let Some((index, _)) = Kind::of(columns).filter(|it| it.1 != Kind::Blocks) else {
        return Vec::new();
    };
    let trace = trace_of(columns);
    let all = [Some(index), first_of(columns, &TRANSACTION), first_of(columns, &CHAIN), trace];
    all.into_iter().flatten().dedup().collect()
}

/// The column that tells the calls of one transaction apart.
pub(super) fn trace_of(columns: &[SourceColumn]) -> Option<SourceColumn> {
    first_of(columns, &TRACE).filter(|_| matches!(Kind::of(columns), Some((_, Kind::Transactions))))
}

impl Comparison<'_> {
    /// The blocks in which two rows agree on `key`, which starts with an index, or one has none.
    pub(super) async fn repeats(
        &self,
        blocks: &BlockSet,
        key: &[SourceColumn],
    ) -> anyhow::Result<BlockSet> {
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
        let indexes = Indexes { key: names_of(key), chains: self.chains_of_folders() };
        self.passes().run(blocks, &self.to_read(key), indexes, note).await?;
        Ok(found.into())
    }

    /// All the columns that name a row, and those of the `blocks`, in which the `index` repeats, where
    /// they all do.
    async fn whole_key(
        &self,
        blocks: &BlockSet,
        index: &SourceColumn,
        kind: Kind,
    ) -> anyhow::Result<(Vec<SourceColumn>, BlockSet)> {
        let shared = self.shared();
        let transaction = first_of(&shared, &TRANSACTION).filter(|it| it != index);
        let mut key = vec![index.clone()];
        key.extend(self.without_nulls(blocks, transaction).await?);
        key.extend(self.without_nulls(blocks, self.chain()).await?);
        // Here a null is a value: the transaction's own call.
        key.extend(first_of(&shared, &TRACE).filter(|_| kind == Kind::Transactions));
        let blocks = if key.len() > 1 { self.repeats(blocks, &key).await? } else { blocks.clone() };
        Ok((key, blocks))
    }

    /// Refuses a row that a new file holds twice, in the `blocks` where the `index` repeats. If other
    /// rows of one key differ, it names no row, and equal ones may be two transfers of one batch.
    pub(super) async fn refuse_keys_in_one_file(
        &self,
        blocks: &BlockSet,
        index: &SourceColumn,
        kind: Kind,
    ) -> anyhow::Result<()> {
        let ((key, blocks), shared) = (self.whole_key(blocks, index, kind).await?, self.shared());
        let are_raw = are_raw_logs(&shared);
        let content = match are_raw {
            true => PAYLOAD.iter().filter_map(|name| first_of(&shared, &[name])).collect(),
            false => self.content(),
        };
        let (mut names_rows, mut doubled) = (true, None);
        let judge = |block, rows: &[(Row, u32)]| {
            if rows[0].0.key != NO_KEY {
                names_rows &= are_raw || rows.iter().map(|(row, _)| row.file).all_unique();
                let twice = rows.iter().find(|(row, count)| *count > 1 && self.is_new(row.file));
                doubled = doubled.or(twice.map(|(row, _)| (row.file, block)));
            }
            Ok(())
        };
        self.each_key(&blocks, (&key, &content), judge).await?;
        let Some((file, block)) = doubled.filter(|_| names_rows) else { return Ok(()) };
        let (file, what) = (&self.files[file as usize].name, kind.noun());
        let message = format!("{file} holds two copies of the same {what} of block {block}");
        let hint = "export it again with each row once, as by `SELECT DISTINCT`. If both are meant, \
                    pass `--allow-duplicates`; nothing was imported";
        Err(Problem::invalid(message).hint(hint).into())
    }

    /// Refuses a key that two files hold, in the `blocks` where the `index` repeats. Returns its
    /// columns, and whether it tells the files' rows apart.
    pub(super) async fn refuse_keys(
        &self,
        blocks: &BlockSet,
        index: &SourceColumn,
        kind: Kind,
    ) -> anyhow::Result<(Vec<SourceColumn>, bool)> {
        let (shared, is_log, what) = (self.shared(), kind == Kind::Logs, kind.noun());
        let (key, mut blocks) = self.whole_key(blocks, index, kind).await?;
        let files = || self.files.iter().map(|file| &file.input.file);
        if !blocks.is_empty() && files().map(|file| file.rows).sum::<u64>() < FEW_ROWS {
            blocks = files().map(|file| file.blocks).collect();
        }
        let content = if is_log && are_raw_logs(&shared) { key.clone() } else { self.content() };

        // Keys with different rows in one file, keys in several files, and an example of those.
        let (mut is_keyed, mut several, mut spread, mut example) = (true, 0, 0, None);
        let mut seams = HashSet::new();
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
            None => Ok((key, is_keyed && example.is_none())),
        }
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
}
