//! Hands out the routes of one source by block, in rising order, whatever order its files are in.
//!
//! A first pass over the block column counts each block's rows. Sorted input is then read once and
//! cut where its blocks start. Unsorted input is read once too, and dealt onto shelves on scratch
//! disk, each for a range of blocks. Rows of one block always keep their order.

use std::iter::zip;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use itertools::Itertools;
use rebundle_columnar::Scan;
use rebundle_model::{BlockRange, Span};

use super::LeasedTask;
use super::census::{Census, block_numbers, only};
use super::cursor::{Cursor, Window};
use super::source::{Reader, Source};
use super::spool::Spool;
use crate::{Fault, Input};

/// Up to this many bytes of files, a second read would cost more than keeping everything.
const SMALL_BYTES: u64 = 2 << 20;
/// Each is an open file.
const MAX_SHELVES: u64 = 128;
const MIN_SHELF_ROWS: u64 = 16_384;

/// What [`Counted::new`] begins with.
pub struct Scans {
    /// Its last route has the block column of every row.
    first: Scan,
    first_has_all: bool,
    /// Of the source's routes, if it need not wait for the first to say which rows are wanted.
    second: Option<Scan>,
}

impl Scans {
    /// Counts `blocks`. `wants_all` of them, or else some that only the count will tell.
    pub fn start(source: &Source, blocks: BlockRange, wants_all: bool) -> Self {
        if source.files().map(|file| file.bytes).sum::<u64>() <= SMALL_BYTES {
            let first = source.scan(blocks, |options| {
                options.routes.push(source.block_route());
                options.prune = None;
            });
            return Self { first, first_has_all: true, second: None };
        }
        let first = source.scan_blocks(blocks);
        let is_wanted = |of: BlockRange| blocks.start <= of.start && of.end <= blocks.end;
        let all_wanted = wants_all && source.files().all(|file| is_wanted(file.blocks));
        Self {
            first,
            first_has_all: false,
            second: all_wanted.then(|| source.scan(blocks, |_| {})),
        }
    }
}

/// A source whose blocks have been counted.
pub struct Counted<'a> {
    pub census: Census,
    source: &'a Source,
    lease: &'a Arc<LeasedTask>,
    memory: usize,
    /// Everything, if it was read along with the count and fits.
    kept: Option<Vec<Window>>,
    second: Option<Scan>,
}

impl<'a> Counted<'a> {
    pub async fn new(
        source: &'a Source,
        Scans { first, first_has_all, second }: Scans,
        lease: &'a Arc<LeasedTask>,
        memory: usize,
    ) -> Result<Self, Fault> {
        let extent = source.files().map(|file| file.rows).sum::<u64>().max(1);
        let mut census = Census::new(lease.task.bundle.blocks(), extent);
        let (mut kept, mut bytes) = (first_has_all.then(Vec::new), 0);
        let mut reader = Reader::new(first, lease);
        while let Some(mut window) = reader.next_routed().await? {
            census.add(&window.pop().expect("a scan has a route"), &source.block_column)?;
            bytes += window.iter().map(|it| it.batch.get_array_memory_size()).sum::<usize>();
            kept.take_if(|_| bytes > memory / 2);
            kept.iter_mut().for_each(|kept| kept.push(window.clone()));
        }
        Ok(Self { census, source, lease, memory, kept, second })
    }

    /// Stands at the start of `span`, and gives at least its rows that are in `blocks`.
    async fn cursor(&mut self, span: Span, blocks: BlockRange) -> Result<Cursor, Fault> {
        let mut cursor = match &self.kept {
            Some(windows) => Cursor::replay(windows.clone()),
            None => {
                let narrowed = || self.source.scan(blocks, |options| options.span = Some(span));
                Cursor::new(Reader::new(self.second.take().unwrap_or_else(narrowed), self.lease))
            }
        };
        if self.kept.is_some() {
            while cursor.next_before(span.start).await?.is_some() {}
        }
        Ok(cursor)
    }

    /// With `rows`, it has a [`Shelves::cursor`] over those positions too.
    pub async fn shelve(
        mut self,
        blocks: BlockRange,
        rows: Option<Span>,
        scratch: &Path,
    ) -> Result<Shelves, Fault> {
        let (source, memory) = (self.source, self.memory);
        let rows = if self.census.sorted {
            let own = self.census.span(blocks);
            let span = rows.map_or(own, |rows| Span { end: rows.end.max(own.end), ..rows });
            let wanted = if rows.is_some() { self.census.blocks } else { blocks };
            let cursor = Box::new(self.cursor(span, wanted).await?);
            let spools = spools(source, scratch, memory);
            Rows::Sorted { cursor, spools, from: own.start }
        } else {
            let cursor = self.cursor(Span { start: 0, end: u64::MAX }, blocks).await?;
            let shelves = deal(cursor, &self.census, blocks, source, scratch, memory).await?;
            let cursor = OptionFuture::from(rows.map(|rows| self.cursor(rows, self.census.blocks)));
            Rows::Dealt { shelves, cursor: cursor.await.transpose()?.map(Box::new) }
        };
        let (source, scratch) = (source.clone(), scratch.to_owned());
        Ok(Shelves { census: self.census, source, scratch, memory, rows })
    }
}

pub struct Shelves {
    census: Census,
    source: Source,
    scratch: PathBuf,
    memory: usize,
    rows: Rows,
}

enum Rows {
    Sorted {
        cursor: Box<Cursor>,
        /// For each route, the rows that the cursor has passed since blocks were last taken.
        spools: Vec<Spool>,
        /// Where the first wanted block starts.
        from: u64,
    },
    Dealt {
        shelves: Vec<Shelf>,
        /// A second read, for functions that take rows in the order of their files.
        cursor: Option<Box<Cursor>>,
    },
}

struct Shelf {
    blocks: BlockRange,
    routes: Vec<Input>,
    bytes: usize,
}

/// One for each route. Those that are not taken by block stay empty.
fn spools(source: &Source, scratch: &Path, memory: usize) -> Vec<Spool> {
    let spool = |_| Spool::new(scratch, memory / source.routes_by_block().max(1));
    source.by_block.iter().map(spool).collect()
}

impl Shelf {
    fn new(blocks: BlockRange, spools: Vec<Spool>) -> Result<Self, Fault> {
        let bytes = spools.iter().map(Spool::bytes).sum();
        Ok(Self { blocks, bytes, routes: spools.into_iter().map(Spool::finish).try_collect()? })
    }
}

impl Shelves {
    pub fn census(&self) -> &Census {
        &self.census
    }

    /// What is taken from it must be [`Self::put`] back, and must not lie on both sides of the first
    /// block's start.
    pub fn cursor(&mut self) -> Option<&mut Cursor> {
        match &mut self.rows {
            Rows::Sorted { cursor, .. } => Some(cursor),
            Rows::Dealt { cursor, .. } => cursor.as_deref_mut(),
        }
    }

    /// Keeps the rows that the cursor has just passed.
    pub fn put(&mut self, batches: Vec<RecordBatch>) -> Result<(), Fault> {
        let Rows::Sorted { cursor, spools, from } = &mut self.rows else { return Ok(()) };
        let routes = zip(&self.source.options.routes, &self.source.by_block);
        for ((route, by_block), (spool, batch)) in routes.zip(zip(spools, batches)) {
            let is_adjacent = route.predicates.is_empty() && self.census.is_dense();
            let push = if is_adjacent { Spool::push_adjacent } else { Spool::push };
            if *by_block && cursor.position() > *from {
                push(spool, batch)?;
            }
        }
        Ok(())
    }

    /// Each route's rows of `blocks`, which follow those last taken, and about their size in bytes.
    pub async fn take(&mut self, blocks: BlockRange) -> Result<(Vec<Input>, usize), Fault> {
        let span = self.census.span(blocks);
        for end in [span.start, span.end] {
            while let Rows::Sorted { cursor, .. } = &mut self.rows
                && !span.is_empty()
                && let Some(batches) = cursor.next_before(end).await?
            {
                self.put(batches)?;
            }
        }
        match &mut self.rows {
            Rows::Sorted { spools: full, .. } => {
                let empty = spools(&self.source, &self.scratch, self.memory);
                let shelf = Shelf::new(blocks, std::mem::replace(full, empty))?;
                Ok((shelf.routes, shelf.bytes))
            }
            Rows::Dealt { shelves, .. } => {
                shelves.retain(|shelf| shelf.blocks.end > blocks.start);
                let touched = || shelves.iter().filter(|shelf| shelf.blocks.overlaps(blocks));
                let all_rows: u64 = touched().map(|shelf| self.census.rows(shelf.blocks)).sum();
                let all_bytes: usize = touched().map(|shelf| shelf.bytes).sum();
                let bytes = all_bytes as u64 * self.census.rows(blocks) / all_rows.max(1);
                let route = |at: usize| {
                    let inputs = touched().map(|shelf| shelf.routes[at].clone()).collect_vec();
                    let all = Input::new(move || {
                        stream::iter(inputs.clone()).flat_map(|input| input.open()).boxed()
                    });
                    let column = self.source.block_column.clone();
                    all.map(move |batch| only(&batch, &column, blocks))
                };
                Ok(((0..self.source.by_block.len()).map(route).collect(), bytes as usize))
            }
        }
    }
}

async fn deal(
    mut cursor: Cursor,
    census: &Census,
    blocks: BlockRange,
    source: &Source,
    scratch: &Path,
    memory: usize,
) -> Result<Vec<Shelf>, Fault> {
    let most = (MAX_SHELVES / source.routes_by_block().max(1) as u64).max(1);
    let share = census.rows(blocks).div_ceil(most).max(MIN_SHELF_ROWS);
    let (mut ranges, mut range_of, mut rows) = (Vec::<BlockRange>::new(), Vec::new(), 0);
    for block in blocks.start..blocks.end {
        match ranges.last_mut().filter(|_| rows < share) {
            Some(open) => open.end = block + 1,
            None => {
                ranges.push(BlockRange { start: block, end: block + 1 });
                rows = 0;
            }
        }
        rows += census.rows_in(block);
        range_of.push(ranges.len() - 1);
    }

    // Half, since many small batches take more than their bytes.
    let shelf = |_| spools(source, scratch, memory / ranges.len() / 2);
    let mut shelves = ranges.iter().map(shelf).collect_vec();
    while !ranges.is_empty()
        && let Some(batches) = cursor.next_before(u64::MAX).await?
    {
        for (route, batch) in batches.iter().enumerate().filter(|(at, _)| source.by_block[*at]) {
            let mut hands = vec![Vec::new(); ranges.len()];
            for (row, block) in (0..).zip(block_numbers(batch, &source.block_column)?.values()) {
                if let Some(range) = range_of.get(block.wrapping_sub(blocks.start) as usize) {
                    hands[*range].push(row);
                }
            }
            for (spools, rows) in zip(&mut shelves, hands).filter(|(_, rows)| !rows.is_empty()) {
                spools[route].push(take_record_batch(batch, &UInt32Array::from(rows))?)?;
            }
        }
    }
    zip(ranges, shelves).map(|(blocks, spools)| Shelf::new(blocks, spools)).collect()
}
