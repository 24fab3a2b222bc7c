//! Runs ahead of the decoder: reads footers, picks row groups, and starts their requests.
//!
//! Of a scan's memory, half is for requested row groups, an eighth for the ends of the next files,
//! and the rest for pages. Credit is taken before a request starts, and given back once its row
//! groups have been decoded. When its half is used up, a scan borrows what its pool can spare.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryFutureExt, future};
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, Span};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_util::task::AbortOnDropHandle;

use super::checksums::{crc_of, damaged};
use super::chunk::{ChunkBytes, WINDOWS, fetch};
use super::footer::{Footer, TAIL_BYTES, chunk_range};
use super::object::{BY_DIGEST, Object};
use super::{ColumnPredicate, Input, ScanOptions};
use crate::io::{Borrower, Credit, Use};
use crate::{Content, Error};

const FILES_AHEAD: usize = 4;
/// Fetching a gap this wide costs about as much as another request.
const MAX_GAP_BYTES: u64 = 128 << 10;
/// One connection to S3 is slower than the decoder, so larger ranges go in several requests.
const MAX_JOINED_BYTES: u64 = 4 << 20;
/// Credit for even the smallest request, which bounds how many are open.
const MIN_CREDIT_BYTES: u64 = 256 << 10;
const MIN_WINDOW_BYTES: u64 = 4 << 10;
/// What an open column is taken to hold: writers aim at 1 MiB for a dictionary, and for a page.
const OPEN_COLUMN_BYTES: u64 = 2 << 20;
/// The columns that are decoded side by side for spilling, and the fewest that are worth it.
pub(super) const SPILLED_AT_ONCE: usize = 4;
const MIN_SPILLED_COLUMNS: usize = 32;

/// A file whose footer has been read.
pub(super) struct OpenFile {
    pub object: Arc<Object>,
    pub footer: Footer,
    /// For each of the scan's columns, the Parquet columns under it.
    pub leaves: Vec<Range<usize>>,
    blocks: BlockRange,
    first_row: u64,
    tail: Bytes,
    /// Of each chunk, if its import recorded them.
    crcs: Vec<u32>,
}

/// A row group that has rows to read.
pub(super) struct Selected {
    pub index: usize,
    /// The position of its first row.
    pub first_row: u64,
    pub rows: Span,
    pub tests: Vec<Tests>,
    /// For each route, whether any row could take it.
    pub open_routes: Vec<bool>,
    /// The leaves of each tested column, and then those of the scan's columns that the file has.
    pub columns: Vec<Range<usize>>,
    /// Whether its columns are too many to decode side by side.
    pub spills: bool,
    /// Where each of those leaves lies in the file.
    chunks: Vec<Range<u64>>,
    crcs: Vec<Option<u32>>,
}

/// The predicates on one column, each with the routes whose rows must pass it.
#[derive(Default)]
pub(super) struct Tests {
    pub predicates: Vec<ColumnPredicate>,
    pub routes: Vec<Range<usize>>,
}

pub(super) struct Planned {
    pub file: Arc<OpenFile>,
    pub group: Selected,
    pub chunks: Vec<ChunkBytes>,
    pub credit: Arc<Held>,
}

/// Bytes of the pool, and of the scan's own share unless they are borrowed.
pub(super) type Held = (Credit, Option<OwnedSemaphorePermit>);

pub(super) struct Planner {
    pub options: Arc<ScanOptions>,
    pub span: Span,
    pub fetched: Arc<AtomicU64>,
    /// `None` follows the last row group.
    pub groups: mpsc::UnboundedSender<Result<Option<Planned>, Error>>,
    pub borrower: Borrower,
}

impl Planner {
    pub async fn run(self, inputs: Vec<Input>) {
        let ended = self.plan(inputs).await;
        // The scan may have been dropped, and then nobody needs to know.
        let _ = self.groups.send(ended.map(|()| None));
    }

    fn share(&self, denominator: u64) -> u64 {
        (self.options.memory as u64).clamp(32, u32::MAX.into()) / denominator
    }

    async fn plan(&self, inputs: Vec<Input>) -> Result<(), Error> {
        let credits = Arc::new(Semaphore::new(self.share(2) as usize));
        let (mut next_row, mut wanted) = (0, Vec::new());
        for input in inputs {
            let first_row = next_row;
            next_row += input.file.rows;
            let keep = self.options.keep.as_ref();
            if !self.within(first_row..next_row).is_empty()
                && keep.is_none_or(|keep| keep.blocks.overlaps(input.file.blocks))
            {
                wanted.push((input, first_row));
            }
        }
        let opening = futures::stream::iter(wanted).map(|(input, row)| self.open(input, row));
        let mut files = opening.buffered(FILES_AHEAD).boxed();
        while let Some(file) = files.next().await {
            let file = Arc::new(file?);
            let mut groups = self.select(&file)?.into_iter().peekable();
            while let Some(first) = groups.next() {
                // Small row groups that lie close together share their requests.
                let (mut extent, mut together) = (first.extent(), vec![first]);
                while let Some(next) = groups.next_if(|next| {
                    extent = hull(extent.clone(), next.extent());
                    length(&extent) <= self.share(16)
                }) {
                    together.push(next);
                }
                self.request(&file, together, &credits).await?;
            }
        }
        Ok(())
    }

    fn within(&self, rows: Range<u64>) -> Span {
        Span { start: rows.start.max(self.span.start), end: rows.end.min(self.span.end) }
    }

    fn open(
        &self,
        Input { store, file }: Input,
        first_row: u64,
    ) -> impl Future<Output = Result<OpenFile, Error>> + use<> {
        let etag = if file.is_unchecked_upload() { BY_DIGEST.into() } else { file.etag };
        let SourceFile { key, bytes, rows, footer_crc, blocks, origin, .. } = file;
        let small = self.share(8) / FILES_AHEAD as u64;
        // Footers grow with their files. A guess that is too small costs one more request.
        let tail_bytes =
            if bytes <= small { bytes } else { TAIL_BYTES.max(small.min(bytes >> 11)) };
        let (options, fetched) = (self.options.clone(), self.fetched.clone());
        let object = Arc::new(Object { store, key: key.clone(), bytes, etag, fetched });
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let fetch = Footer::fetch(&object, tail_bytes);
            let (footer, tail) = options.io.timed(Use::Input, tail_bytes as usize, fetch).await?;
            let is_damaged = match footer_crc {
                Some(crc) => crc != footer.crc(),
                None => {
                    let length = Footer::length(&object.key, &tail, bytes)? as usize;
                    let tested = options.routes.iter().flat_map(|route| &route.predicates);
                    (options.schema.fields().iter().map(|field| field.name()))
                        .chain(tested.map(|predicate| &predicate.column))
                        .any(|name| footer.misspells(name, &tail[tail.len() - length..]))
                }
            };
            if is_damaged {
                return Err(Error::corrupt(&object.key, "its footer is damaged"));
            }
            if footer.rows() != rows {
                let reason = format!("it has {} rows, not {rows}", footer.rows());
                return Err(Error::Changed { key: object.key.clone(), reason });
            }
            let is_undecided = |name: &&String| {
                footer.content(name).0 == Content::Ambiguous
                    && !options.little_endian.contains(name)
            };
            let tested = options.routes.iter().flat_map(|route| &route.predicates);
            let read = options.schema.fields().iter().map(|field| field.name());
            if origin.is_unchecked
                && let Some(name) = read.chain(tested.map(|it| &it.column)).find(is_undecided)
            {
                let reason = format!(
                    "ClickHouse wrote it, and its import did not ask whether `{name}` holds backward \
                     integers. Import it again, with `--little-endian` or `--raw-bytes`"
                );
                return Err(Error::corrupt(&object.key, reason));
            }
            let leaves = options.schema.fields().iter().map(|field| footer.leaves(field.name()));
            let leaves = leaves.collect();
            Ok(OpenFile {
                object,
                footer,
                leaves,
                blocks,
                first_row,
                tail,
                crcs: origin.chunk_crcs,
            })
        }));
        async move { task.await.map_err(|error| Error::store(key, error))? }
    }

    fn select(&self, file: &OpenFile) -> Result<Vec<Selected>, Error> {
        let (mut next_row, mut selected) = (file.first_row, Vec::new());
        let routes = &self.options.routes;
        // A column that the file lacks is null, which passes no predicate.
        let is_present = |it: &ColumnPredicate| !file.footer.leaves(&it.column).is_empty();
        let open_routes: Vec<_> =
            routes.iter().map(|route| route.predicates.iter().all(is_present)).collect();
        if !open_routes.contains(&true) {
            return Ok(selected);
        }
        for (index, group) in file.footer.metadata().row_groups().iter().enumerate() {
            let first_row = next_row;
            next_row += group.num_rows() as u64;
            let rows = self.within(first_row..next_row);
            // The bounds of reversed values are no bounds of what is delivered.
            let prune =
                self.options.prune.as_ref().filter(|_| self.options.little_endian.is_empty());
            if rows.is_empty() || prune.is_some_and(|prune| prune(group)) {
                continue;
            }
            let mut tests = BTreeMap::<String, Tests>::new();
            let mut add = |predicate: ColumnPredicate, routes| {
                let column = tests.entry(predicate.column.clone()).or_default();
                column.predicates.push(predicate);
                column.routes.push(routes);
            };
            if let Some(keep) = &self.options.keep {
                let blocks = file.footer.group_bounds(index, &keep.column).unwrap_or(file.blocks);
                if !keep.blocks.overlaps(blocks) {
                    continue;
                }
                if blocks.start < keep.blocks.start || keep.blocks.end < blocks.end {
                    if file.footer.leaves(&keep.column).len() != 1 {
                        let reason = format!("it has no block column `{}`", keep.column);
                        return Err(Error::corrupt(&file.object.key, reason));
                    }
                    add(keep.predicate(), 0..routes.len());
                }
            }
            for (at, route) in routes.iter().enumerate().filter(|(at, _)| open_routes[*at]) {
                route.predicates.iter().for_each(|predicate| add(predicate.clone(), at..at + 1));
            }
            let present = file.leaves.iter().filter(|leaves| !leaves.is_empty()).cloned();
            let tested = tests.keys().map(|column| file.footer.leaves(column));
            let columns: Vec<_> = tested.chain(present).collect();
            let leaves = columns.iter().cloned().flatten();
            let open =
                |leaf| (group.column(leaf).uncompressed_size() as u64).min(OPEN_COLUMN_BYTES);
            let spills = columns.len() >= MIN_SPILLED_COLUMNS
                && leaves.clone().map(open).sum::<u64>() > 2 * self.share(1);
            let crc = |leaf| file.crcs.get(index * group.num_columns() + leaf).copied();
            let crcs = leaves.clone().map(crc).collect();
            let chunks = leaves.map(|leaf| chunk_range(group.column(leaf))).collect();
            let (tests, open_routes) = (tests.into_values().collect(), open_routes.clone());
            selected.push(Selected {
                index,
                first_row,
                rows,
                tests,
                open_routes,
                columns,
                spills,
                chunks,
                crcs,
            });
        }
        Ok(selected)
    }

    async fn request(
        &self,
        file: &Arc<OpenFile>,
        groups: Vec<Selected>,
        credits: &Arc<Semaphore>,
    ) -> Result<(), Error> {
        let tail_start = file.object.bytes - file.tail.len() as u64;
        let chunks = groups.iter().flat_map(|group| &group.chunks);
        let ranges = joined(chunks.filter(|chunk| chunk.start < tail_start).cloned().collect());
        let bytes: u64 = ranges.iter().map(length).sum();
        let in_windows = bytes > self.share(4) || groups.iter().any(|group| group.spills);
        let credit = bytes.max(MIN_CREDIT_BYTES * ranges.len() as u64) + file.tail.len() as u64;
        let (credit, io) = (credit.min(self.share(4)) as usize, &self.options.io);
        let credit = Arc::new(tokio::select! {
            biased;
            own = credits.clone().acquire_many_owned(credit as u32) => {
                (io.credit(Use::Input, credit), Some(own.expect("the semaphore is never closed")))
            }
            borrowed = self.borrower.borrow(credit) => (borrowed, None),
        });

        // A decoder may stop before a chunk's last window, so such chunks are read twice.
        for (chunk, crc) in groups.iter().filter(|_| in_windows).flat_map(Selected::checked_chunks)
        {
            let piece = self.share(4).max(MIN_WINDOW_BYTES);
            if let Some(crc) = crc
                && crc != crc_of(&file.object, chunk.clone(), piece).await?
            {
                return Err(damaged(&file.object.key));
            }
        }

        let whole = ranges.into_iter().filter(|_| !in_windows);
        let fetches: Vec<_> =
            whole.map(|range| (range.start, fetch(io, &file.object, range).shared())).collect();
        let chunk_bytes = |(chunk, crc): (&Range<u64>, Option<u32>)| {
            let (object, size) = (file.object.clone(), length(chunk));
            let named = object.clone();
            let part = move |bytes: Bytes, offset: u64| {
                let bytes = bytes.slice(offset as usize..(offset + size) as usize);
                let is_sound = crc.is_none_or(|crc| crc == crc32fast::hash(&bytes));
                future::ready(if is_sound { Ok(bytes) } else { Err(damaged(&named.key)) })
            };
            if let Some(offset) = chunk.start.checked_sub(tail_start) {
                ChunkBytes::whole(object, size, part(file.tail.clone(), offset).boxed())
            } else if in_windows {
                // Each column's windows last for about the same number of rows.
                let share = (self.share(4) as f64 * size as f64 / bytes as f64) as u64;
                let window = (share / (WINDOWS + 1)).max(MIN_WINDOW_BYTES);
                let mut chunk = ChunkBytes::in_windows(io, object, chunk.clone(), window);
                chunk.request();
                chunk
            } else {
                let (start, fetch) =
                    &fetches[fetches.partition_point(|(at, _)| *at <= chunk.start) - 1];
                let offset = chunk.start - start;
                ChunkBytes::whole(
                    object,
                    size,
                    fetch.clone().and_then(move |bytes| part(bytes, offset)).boxed(),
                )
            }
        };
        for group in groups {
            let leaves = group.columns.iter().map(Range::len).max().unwrap_or(1);
            let open = ((SPILLED_AT_ONCE + group.tests.len()) * leaves) as u64;
            let window = (self.share(4) / open / (WINDOWS + 1)).max(MIN_WINDOW_BYTES);
            let later = |chunk: &Range<u64>| {
                ChunkBytes::in_windows(io, file.object.clone(), chunk.clone(), window)
            };
            let chunks = match group.spills {
                true => group.chunks.iter().map(later).collect(),
                false => group.checked_chunks().map(chunk_bytes).collect(),
            };
            let planned = Planned { file: file.clone(), group, chunks, credit: credit.clone() };
            let _ = self.groups.send(Ok(Some(planned)));
        }
        Ok(())
    }
}

impl Selected {
    fn checked_chunks(&self) -> impl Iterator<Item = (&Range<u64>, Option<u32>)> {
        self.chunks.iter().zip(self.crcs.iter().copied())
    }

    fn extent(&self) -> Range<u64> {
        self.chunks.iter().cloned().reduce(hull).unwrap_or(0..0)
    }
}

/// Sorted ranges that do not overlap, with each given range inside one of them.
fn joined(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, kept| {
        let both = hull(kept.clone(), next.clone());
        let near = next.start <= kept.end + MAX_GAP_BYTES && length(&both) <= MAX_JOINED_BYTES;
        let joins = near || next.start < kept.end;
        if joins {
            *kept = both;
        }
        joins
    });
    ranges
}

fn hull(a: Range<u64>, b: Range<u64>) -> Range<u64> {
    a.start.min(b.start)..a.end.max(b.end)
}

fn length(range: &Range<u64>) -> u64 {
    range.end - range.start
}
