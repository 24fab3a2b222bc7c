//! Runs ahead of the decoder: reads footers, picks row groups, and starts their requests.
//!
//! Half of a scan's memory, and any that it has only for fetching, is for requested row groups and
//! the ends of the next files. Credit is taken before a request starts, and given back once its row
//! groups have been decoded. When that is used up, a scan borrows what its pool can spare.

use std::ops::Range;
use std::sync::Arc;

use futures::StreamExt;
use rebundle_model::Span;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_util::task::AbortOnDropHandle;

use super::checksums::{Chunk, WINDOW_BYTES};
use super::chunk::{ChunkBytes, Requested};
use super::demand::Demand;
use super::file::OpenFile;
use super::footer::TAIL_BYTES;
use super::lead::Role;
use super::object::Counts;
use super::page_starts::Cut;
use super::requests::{covering, holds, hull, least_windows, length, short_enough, total};
use super::{Input, ScanOptions};
use crate::io::{Borrower, Credit, Use};
use crate::{Error, FileFilter};

const MAX_HELD_WHOLE: u32 = 1 << 16;
const FILES_AHEAD: usize = 4;
/// Credit for even the smallest request, which bounds how many are open.
const MIN_CREDIT_BYTES: u64 = 256 << 10;
/// What an open column is taken to hold: writers aim at 1 MiB for a dictionary, and for a page.
const OPEN_COLUMN_BYTES: u64 = 2 << 20;
/// The columns that are decoded side by side for spilling, and the fewest that are worth it.
pub(super) const SPILLED_AT_ONCE: usize = 4;
const MIN_SPILLED_COLUMNS: usize = 32;

/// A row group that has rows to read.
pub(super) struct Selected {
    pub index: usize,
    /// The position of its first row.
    pub first_row: u64,
    pub rows: Span,
    pub demand: Arc<Demand>,
    /// Whether its columns are too many to decode side by side.
    pub spills: bool,
    /// One for each leaf of those columns.
    chunks: Vec<Chunk>,
}

pub(super) struct Planned {
    pub file: Arc<OpenFile>,
    pub group: Selected,
    pub chunks: Vec<ChunkBytes>,
    pub credit: Arc<Held>,
}

/// Bytes of the pool, and of the scan's own share unless they are borrowed.
pub(super) type Held = (Credit, Option<OwnedSemaphorePermit>);

/// What the row groups of one request may take, in bytes.
#[derive(Clone, Copy)]
struct Room {
    usual: u64,
    /// If they would otherwise be read twice.
    most: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Whole,
    InWindows,
}

/// `None` follows the last row group.
type Sender = mpsc::UnboundedSender<Result<Option<Planned>, Error>>;

pub(super) struct Planner {
    options: Arc<ScanOptions>,
    span: Span,
    counts: Arc<Counts>,
    groups: Sender,
    borrower: Borrower,
    /// Lacks a permit for each row group that [`Self::borrow_whole`] has let in.
    held_whole: Arc<Semaphore>,
    role: Role,
}

impl Planner {
    pub fn new(
        options: Arc<ScanOptions>,
        span: Span,
        counts: Arc<Counts>,
        groups: Sender,
        role: Role,
    ) -> Self {
        let borrower = options.io.borrower(options.read_ahead);
        let held_whole = Arc::new(Semaphore::new(MAX_HELD_WHOLE as usize));
        Self { options, span, counts, groups, borrower, held_whole, role }
    }

    pub async fn run(self, inputs: Vec<Input>) {
        let ended = self.plan(inputs).await;
        // The scan may have been dropped, and then nobody needs to know.
        let _ = self.groups.send(ended.map(|()| None));
    }

    fn share(&self, denominator: u64) -> u64 {
        (self.options.memory as u64).clamp(32, u32::MAX.into()) / denominator
    }

    /// The most that it holds of what it has requested, without borrowing.
    fn fetched(&self) -> u64 {
        (self.share(2) + self.options.fetch_memory as u64).min(u32::MAX.into())
    }

    async fn plan(&self, inputs: Vec<Input>) -> Result<(), Error> {
        let credits = Arc::new(Semaphore::new(self.fetched() as usize));
        let (mut next_row, mut wanted) = (0, Vec::new());
        for input in inputs {
            let first_row = next_row;
            next_row += input.file.rows;
            let keep = self.options.keep.as_ref();
            let (routes, filters) = (&self.options.routes, &self.options.filters);
            if !self.within(first_row..next_row).is_empty()
                && routes.iter().any(|it| filters.may_pass(&input.file, &it.predicates))
                && keep.is_none_or(|keep| keep.blocks.overlaps(input.file.blocks))
            {
                wanted.push((input, first_row));
            }
        }
        let mut files_left = wanted.len();
        let filters = wanted.iter().map(|(input, _)| self.options.filters.of(&input.file));
        let mut filters = Vec::from_iter(filters).into_iter();
        let opening = futures::stream::iter(wanted).map(|(input, row)| self.open(input, row));
        let mut files = opening.buffered(FILES_AHEAD).boxed();
        while let Some(file) = files.next().await {
            let file = Arc::new(file?);
            files_left -= 1;
            let mut groups = self.select(&file, filters.next().flatten())?.into_iter().peekable();
            while let Some(first) = groups.next() {
                // Small row groups that lie close together share their requests.
                let (mut extent, mut together) = (first.extent(), vec![first]);
                while let Some(next) = groups.next_if(|next| {
                    extent = hull(extent.clone(), next.extent());
                    length(&extent) <= self.share(16)
                }) {
                    together.push(next);
                }
                let is_last = files_left == 0 && groups.peek().is_none();
                self.request(&file, together, &credits, is_last).await?;
            }
        }
        Ok(())
    }

    fn within(&self, rows: Range<u64>) -> Span {
        Span { start: rows.start.max(self.span.start), end: rows.end.min(self.span.end) }
    }

    fn open(
        &self,
        input: Input,
        first_row: u64,
    ) -> impl Future<Output = Result<OpenFile, Error>> + use<> {
        let (key, bytes) = (input.file.key.clone(), input.file.bytes);
        let small = self.share(8) / FILES_AHEAD as u64;
        // Footers grow with their files. A guess that is too small costs one more request.
        let tail_bytes =
            if bytes <= small { bytes } else { TAIL_BYTES.max(small.min(bytes >> 11)) };
        let (options, counts) = (self.options.clone(), self.counts.clone());
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            OpenFile::open(input, first_row, tail_bytes, &options, counts).await
        }));
        async move { task.await.map_err(|error| Error::store(key, error))? }
    }

    fn select(&self, file: &OpenFile, filter: Option<&FileFilter>) -> Result<Vec<Selected>, Error> {
        let (mut next_row, mut selected) = (file.first_row, Vec::new());
        let demand = Arc::new(Demand::new(&self.options, file)?);
        if !demand.open_lanes.contains(&true) {
            return Ok(selected);
        }
        for (index, group) in file.footer.metadata().row_groups().iter().enumerate() {
            let first_row = next_row;
            next_row += group.num_rows() as u64;
            let rows = self.within(first_row..next_row);
            // The bounds of reversed values are no bounds of what is delivered.
            let prune =
                self.options.prune.as_ref().filter(|_| self.options.little_endian.is_empty());
            let lacks_all = |it: &FileFilter| {
                !self.options.routes.iter().any(|route| it.may_pass_in(index, &route.predicates))
            };
            if rows.is_empty()
                || filter.is_some_and(lacks_all)
                || prune.is_some_and(|prune| prune(group))
            {
                continue;
            }
            let mut demand = demand.clone();
            if let Some(keep) = &self.options.keep {
                let blocks = file.footer.group_bounds(index, &keep.column).unwrap_or(file.blocks);
                if !keep.blocks.overlaps(blocks) {
                    continue;
                }
                if blocks.start < keep.blocks.start || keep.blocks.end < blocks.end {
                    let (leaves, lanes) =
                        (file.footer.leaves(&keep.column), demand.open_lanes.len());
                    if leaves.len() != 1 {
                        let reason = format!("it has no block column `{}`", keep.column);
                        return Err(Error::corrupt(&file.object.key, reason));
                    }
                    Arc::make_mut(&mut demand).add_test(leaves, &keep.predicate(), 0..lanes);
                }
            }
            let leaves = demand.columns.iter().flat_map(|column| column.leaves.clone());
            let mut chunks: Vec<_> = leaves
                .clone()
                .map(|leaf| file.checksums.chunk(&file.footer, index, leaf))
                .collect();
            let pages =
                |leaf| (group.column(leaf).uncompressed_size() as u64).min(OPEN_COLUMN_BYTES);
            let open: u64 = leaves.clone().map(pages).chain(chunks.iter().map(least_windows)).sum();
            let spills = demand.columns.len() >= MIN_SPILLED_COLUMNS && open > 2 * self.share(1);
            if let Some(filter) = filter.filter(|_| !spills && rows.len() < next_row - first_row) {
                let own = rows.start - first_row..rows.end - first_row;
                let cut = |(chunk, leaf): (Chunk, _)| {
                    chunk.cut(filter.page_starts(index, leaf), own.clone())
                };
                chunks = chunks.into_iter().zip(leaves).map(cut).collect();
            }
            selected.push(Selected { index, first_row, rows, demand, spills, chunks });
        }
        Ok(selected)
    }

    /// Windows hide little of a distant store's latency, so there a large row group is held whole if
    /// the pool can spare that. It is waited for only while the decoder has earlier ones to go on with.
    async fn borrow_whole(&self, bytes: u64) -> Option<Held> {
        let credit = tokio::select! {
            biased;
            credit = self.borrower.borrow(bytes as usize) => credit,
            _ = self.held_whole.acquire_many(MAX_HELD_WHOLE) => return None,
        };
        Some((credit, self.held_whole.clone().try_acquire_owned().ok()))
    }

    /// Waits for the memory that these row groups take while they are fetched and decoded.
    async fn admit(
        &self,
        file: &OpenFile,
        groups: &[Selected],
        ranges: &[Range<u64>],
        Room { usual, most }: Room,
        credits: &Arc<Semaphore>,
    ) -> (Held, Mode) {
        let (bytes, spills) = (total(ranges), groups.iter().any(|group| group.spills));
        if bytes > most
            && !spills
            && let Some(held) = self.borrow_whole(bytes).await
        {
            return (held, Mode::Whole);
        }
        let mode = if spills || bytes > most { Mode::InWindows } else { Mode::Whole };
        let credit = bytes.max(MIN_CREDIT_BYTES * ranges.len() as u64) + file.tail.len() as u64;
        let credit = credit.min(if mode == Mode::InWindows { usual } else { usual.max(bytes) });
        let held = tokio::select! {
            biased;
            own = credits.clone().acquire_many_owned(credit as u32) => {
                let own = own.expect("the semaphore is never closed");
                (self.options.io.credit(Use::Input, credit as usize), Some(own))
            }
            borrowed = self.borrower.borrow(credit as usize) => (borrowed, None),
        };
        (held, mode)
    }

    async fn request(
        &self,
        file: &Arc<OpenFile>,
        groups: Vec<Selected>,
        credits: &Arc<Semaphore>,
        is_last: bool,
    ) -> Result<(), Error> {
        let (io, tail_start) = (&self.options.io, file.object.bytes - file.tail.len() as u64);
        let chunks = || groups.iter().flat_map(Selected::all_chunks);
        let lacking = || chunks().filter(|chunk| chunk.range.start < tail_start);
        let wanted = Vec::from_iter(lacking().map(|chunk| chunk.range.clone()));
        let until = groups.last().map_or(0, |group| group.rows.end);
        let followed = self.role.follow(file.first_row, &wanted, until).await;

        // Half leaves room to fetch the next while this is decoded, which is worth less than
        // fetching this once.
        let usual = if is_last { self.fetched() - self.share(4) } else { self.fetched() / 2 };
        let most = if chunks().any(Chunk::is_checked_only_whole) { self.fetched() } else { usual };
        let ranges = covering(wanted, usual);
        let admit = self.admit(file, &groups, &ranges, Room { usual, most }, credits);
        let (credit, mode) = self.role.wait_for_memory(admit).await;
        let credit = Arc::new(credit);

        let ranges = match mode {
            Mode::Whole => ranges,
            Mode::InWindows => {
                // Rows would be delivered before the last of such a chunk had come, so it is read twice.
                for chunk in chunks().filter(|chunk| chunk.is_checked_only_whole()) {
                    self.role.release();
                    chunk.check(&file.object, self.share(4).max(WINDOW_BYTES)).await?;
                }
                let spills = groups.iter().any(|group| group.spills);
                covering(short_enough(lacking().filter(|_| !spills), usual), 0)
            }
        };
        let (mut windowed_bytes, mut windows_room) = (0, usual);
        for Chunk { range, .. } in lacking() {
            match ranges.iter().any(|it| holds(it, range)) {
                true => windows_room = windows_room.saturating_sub(length(range)),
                false => windowed_bytes += length(range),
            }
        }
        let start = |range| Requested::start(io, &file.object, range);
        let requested = followed.unwrap_or_else(|| ranges.into_iter().map(start).collect());
        self.role.note(file.first_row, &requested, until);

        let tail = [Requested::at(tail_start, file.tail.clone())];
        let windows = |Chunk { range, window_crcs, .. }, memory| {
            ChunkBytes::in_windows(io, file.object.clone(), range, window_crcs, memory)
        };
        let chunk_bytes = |chunk: Chunk| {
            let reads = if chunk.range.start < tail_start { &requested[..] } else { &tail };
            ChunkBytes::whole(&file.object, &chunk, reads).unwrap_or_else(|| {
                // Each column's share lasts for about the same number of rows.
                let share =
                    windows_room as f64 * length(&chunk.range) as f64 / windowed_bytes as f64;
                let mut chunk = windows(chunk, share as u64);
                chunk.request();
                chunk
            })
        };
        let with_dictionary = |mut chunk: Chunk| {
            let cut = chunk.cut.take().map(|it| {
                let Cut { dictionary, skip, first_row } = *it;
                Box::new(Cut { dictionary: dictionary.map(chunk_bytes), skip, first_row })
            });
            let mut bytes = chunk_bytes(chunk);
            bytes.cut = cut;
            bytes
        };
        for mut group in groups {
            let leaves = group.demand.columns.iter().map(|it| it.leaves.len()).max().unwrap_or(1);
            let later = |chunk| windows(chunk, self.share(4) / (SPILLED_AT_ONCE * leaves) as u64);
            let chunks = std::mem::take(&mut group.chunks).into_iter();
            let chunks = match group.spills {
                true => chunks.map(later).collect(),
                false => chunks.map(with_dictionary).collect(),
            };
            let planned = Planned { file: file.clone(), group, chunks, credit: credit.clone() };
            let _ = self.groups.send(Ok(Some(planned)));
        }
        Ok(())
    }
}

impl Selected {
    fn all_chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.chunks
            .iter()
            .chain(self.chunks.iter().filter_map(|it| it.cut.as_ref()?.dictionary.as_ref()))
    }

    fn extent(&self) -> Range<u64> {
        self.all_chunks().map(|chunk| chunk.range.clone()).reduce(hull).unwrap_or(0..0)
    }
}
