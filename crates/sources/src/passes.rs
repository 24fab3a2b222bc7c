//! Sorts what many files hold by block, in bounded memory and with no disk.
//!
//! A pass keeps the lowest blocks that fit, and leaves the others to the next. Only files that have
//! those blocks are read, so sorted files are read about once, and unsorted ones once in each pass.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use arrow::array::{BooleanArray, RecordBatch};
use arrow::error::ArrowError;
use itertools::Itertools;
use rebundle_model::schema::SourceColumn;
use rebundle_model::{BlockRange, BlockSet, Problem};
use tokio::sync::Semaphore;

use crate::steps::{Progress, scanning};
use crate::{File, blocks};

/// The entries of one pass. The tree that holds them takes up to twice as much.
const PASS_BYTES: usize = 128 << 20;
/// Passes share that, so that the bound holds for the process.
static ROOM: Semaphore = Semaphore::const_new(PASS_BYTES);

/// In order of block.
pub type Entries<K, V> = BTreeMap<(u64, K), V>;

type Pair<T> = (<T as Tally>::Key, <T as Tally>::Value);

/// What to remember of rows.
pub trait Tally: Clone + Send + Sync + 'static {
    type Key: Ord + Copy + Send;
    type Value: Copy + Send;

    /// One for each row of the file at this place.
    fn entries(&self, file: usize, batch: &RecordBatch) -> Result<Vec<Pair<Self>>, ArrowError>;

    fn merge(a: Self::Value, b: Self::Value) -> Self::Value;
}

#[derive(Clone, Copy)]
pub struct Passes<'a> {
    pub files: &'a [&'a File],
    pub block_column: &'a str,
    pub progress: &'a dyn Progress,
}

struct Pass<T: Tally> {
    entries: Entries<T::Key, T::Value>,
    /// Falls whenever the entries outgrow their room.
    blocks: BlockRange,
    room: usize,
}

impl<T: Tally> Pass<T> {
    fn add(&mut self, key: (u64, T::Key), value: T::Value) -> Result<(), Problem> {
        if key.0 < self.blocks.end {
            self.entries.entry(key).and_modify(|it| *it = T::merge(*it, value)).or_insert(value);
        }
        if self.entries.len() > self.room
            && let Some(((highest, _), _)) = self.entries.pop_last()
        {
            self.blocks.end = highest;
            while let Some(last) = self.entries.last_entry().filter(|it| it.key().0 == highest) {
                last.remove();
            }
            if self.entries.is_empty() {
                let (block, room) = (self.blocks.end, self.room);
                let message = format!("block {block} has over {room} rows, too many to compare");
                return Err(Problem::invalid(message)
                    .hint("check `--block-column`, or pass `--allow-duplicates`"));
            }
        }
        Ok(())
    }
}

impl Passes<'_> {
    /// Shows `visit` the entries of every row in `wanted`, each block's all at once.
    pub async fn run<T: Tally>(
        &self,
        wanted: &BlockSet,
        columns: &[SourceColumn],
        tally: T,
        visit: impl FnMut(&Entries<T::Key, T::Value>) -> Result<(), Problem>,
    ) -> anyhow::Result<()> {
        self.run_by_file(wanted, |_| columns.to_vec(), tally, visit).await
    }

    /// The same, where the file at each place is read with its own `columns`.
    pub async fn run_by_file<T: Tally>(
        &self,
        wanted: &BlockSet,
        columns: impl Fn(usize) -> Vec<SourceColumn>,
        tally: T,
        mut visit: impl FnMut(&Entries<T::Key, T::Value>) -> Result<(), Problem>,
    ) -> anyhow::Result<()> {
        let entry_bytes = size_of::<((u64, T::Key), T::Value)>();
        let room = PASS_BYTES / entry_bytes;
        let rows = self.files.iter().map(|it| it.input.file.rows).fold(0, u64::saturating_add);
        let most = rows.min(room as u64) as u32 * entry_bytes as u32;
        let mut wanted = Arc::new(wanted.clone());
        while let Some(blocks) = wanted.hull() {
            let _turn = ROOM.acquire_many(most).await?;
            let pass = Arc::new(Mutex::new(Pass::<T> { entries: Entries::new(), blocks, room }));
            let bounds = |place: &usize| self.files[*place].input.file.blocks;
            let places = (0..self.files.len()).filter(|place| wanted.overlaps(bounds(place)));
            let places = places.sorted_by_key(bounds).collect_vec();
            self.progress.begin("comparing", places.len());
            let read = |place: usize| {
                let (input, columns) = (self.files[place].input.clone(), columns(place));
                let (pass, wanted, tally) = (pass.clone(), wanted.clone(), tally.clone());
                let block_column = self.block_column.to_owned();
                async move {
                    let lock = || pass.lock().expect("no holder panics");
                    let within = lock().blocks;
                    if !within.overlaps(input.file.blocks) {
                        return Ok(());
                    }
                    let add = |batch: &RecordBatch, blocks: &[i64]| {
                        let end = lock().blocks.end;
                        let entries = entries(&tally, place, batch, blocks, &wanted, end)
                            .map_err(|error| Problem::invalid(error.to_string()))?;
                        let mut pass = lock();
                        entries.into_iter().try_for_each(|(key, value)| pass.add(key, value))
                    };
                    Ok(blocks::scan(input, columns, &block_column, Some(within), add).await?)
                }
            };
            scanning(places, || self.progress.file_done(), read).await?;
            let pass = pass.lock().expect("no holder panics");
            visit(&pass.entries)?;
            wanted = Arc::new(wanted.difference(&pass.blocks.into()));
        }
        Ok(())
    }
}

type Entry<T> = ((u64, <T as Tally>::Key), <T as Tally>::Value);

/// Those of a batch's rows that are `wanted` and below `end`, with neighbours merged.
fn entries<T: Tally>(
    tally: &T,
    file: usize,
    batch: &RecordBatch,
    blocks: &[i64],
    wanted: &BlockSet,
    end: u64,
) -> Result<Vec<Entry<T>>, ArrowError> {
    let blocks = || blocks.iter().map(|block| *block as u64);
    let is_kept = |start| start < end && wanted.overlaps(BlockRange { start, end: start + 1 });
    let runs = blocks().dedup_with_count();
    let kept = runs.flat_map(|(rows, block)| std::iter::repeat_n(is_kept(block), rows));
    let kept = kept.collect_vec();
    let batch = arrow::compute::filter_record_batch(batch, &BooleanArray::from(kept.clone()))?;
    let blocks = blocks().zip(kept).filter_map(|(block, kept)| kept.then_some(block));
    let entries = blocks.zip(tally.entries(file, &batch)?);
    let entries = entries.map(|(block, (key, value))| ((block, key), value));
    let merge = |a: Entry<T>, b: Entry<T>| match a.0 == b.0 {
        true => Ok((a.0, T::merge(a.1, b.1))),
        false => Err((a, b)),
    };
    Ok(entries.coalesce(merge).collect())
}
