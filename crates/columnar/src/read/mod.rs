//! Streams the rows of source files, in order and in bounded memory.
//!
//! A planner task requests bytes ahead of their use. Each column's pages are decompressed as its
//! rows are needed, and only once. Large pages are [cut up](large_page), so memory does not follow the
//! size of row groups or files.
//! Predicates are evaluated first, from the smallest column to the largest and each in the rows that
//! are left, and say which routes each row takes. The other columns are decoded only where a row
//! takes one, and are copied straight into that route's arrays.

mod as_stored;
mod checksums;
mod chunk;
mod column;
mod demand;
mod file;
mod flat;
mod flat_page;
mod footer;
mod group;
mod hex;
mod large_page;
mod lead;
mod leaf;
mod lz77;
pub(crate) mod object;
mod output;
mod page;
pub(crate) mod page_starts;
mod pages;
mod piece;
mod plain;
mod plan;
mod predicate;
mod projection;
mod requests;
mod runs;
mod selection;
mod spill;
mod stock;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrow::array::RecordBatch;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::SchemaRef;
use futures::Stream;
use object_store::ObjectStore;
use parquet::file::metadata::RowGroupMetaData;
use rebundle_model::Span;
use rebundle_model::table::SourceFile;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

pub use self::as_stored::rows_as_stored;
pub use self::checksums::chunk_crcs;
pub use self::file::Footers;
pub use self::file::{matches_etag, prove};
pub use self::footer::Footer;
use self::group::GroupReader;
use self::lead::Role;
use self::object::Counts;
use self::plan::{Planned, Planner};
pub use self::predicate::{ColumnPredicate, Keep, is_true};
use self::selection::extent;
use crate::{Error, Filters, Io};

/// A file, and the store of its bucket.
#[derive(Clone, Debug)]
pub struct Input {
    pub store: Arc<dyn ObjectStore>,
    pub file: SourceFile,
}

/// Says that a row group has no row of interest.
pub type Prune = Arc<dyn Fn(&RowGroupMetaData) -> bool + Send + Sync>;

/// The rows and columns that one consumer of a scan wants. Routes may overlap.
#[derive(Clone)]
pub struct Route {
    /// Some of the scan's columns, each as the scan has it or as its [`crate::dense_type`].
    ///
    /// Text may also be asked for as `Binary`, beside or in place of itself, and is then parsed as
    /// hex of either case, with or without `0x`. Any other text gives one zero byte.
    pub schema: SchemaRef,
    /// A row takes the route if it passes them all. Routes with equal ones share their arrays.
    pub predicates: Vec<ColumnPredicate>,
}

#[derive(Clone)]
pub struct ScanOptions {
    /// A projection of [`crate::scan_schema`]. A column that a file lacks is null.
    pub schema: SchemaRef,
    /// Columns of fixed width whose values are to be reversed.
    pub little_endian: Vec<String>,
    /// Columns of bytes that no import has said to be meant so. Those that may be ClickHouse's integers fail.
    pub undecided: Vec<String>,
    pub keep: Option<Keep>,
    /// Rows of the files laid end to end, before any is filtered out.
    pub span: Option<Span>,
    pub prune: Option<Prune>,
    /// By these it skips the row groups that no route has a row in. They must be of all that it keeps.
    pub filters: Filters,
    /// Whom rows are for. Without any, there is one for all rows and columns.
    pub routes: Vec<Route>,
    /// Bytes for fetched data, decompressed pages and the batch that is being made.
    pub memory: usize,
    /// More, only for bytes that have been requested.
    pub fetch_memory: usize,
    pub footers: Footers,
    /// Where its requests run. It may borrow there until this much input is held, its own included.
    pub io: Io,
    pub read_ahead: usize,
    /// The most distinct rows that the routes get at a time.
    pub batch_rows: usize,
}

impl ScanOptions {
    pub fn new(schema: SchemaRef) -> Self {
        Self {
            schema,
            little_endian: Vec::new(),
            undecided: Vec::new(),
            keep: None,
            span: None,
            prune: None,
            filters: Filters::default(),
            routes: Vec::new(),
            memory: 64 << 20,
            fetch_memory: 0,
            footers: Footers::none(),
            io: Io::default(),
            read_ahead: 0,
            batch_rows: 8192,
        }
    }
}

#[derive(Clone, Debug)]
pub struct ScanBatch {
    /// May have no rows.
    pub batch: RecordBatch,
    /// Every row before this one has been delivered or filtered out.
    pub position: u64,
    /// Which of the positions just before that one are the batch's rows.
    kept: BooleanBuffer,
}

impl ScanBatch {
    /// How many of its rows lie before `position`.
    pub fn rows_before(&self, position: u64) -> usize {
        let after = self.position.saturating_sub(position) as usize;
        self.kept.slice(0, self.kept.len().saturating_sub(after)).count_set_bits()
    }

    /// A position that exactly `rows` of its rows lie before, or its end if it has no more.
    pub fn position_after(&self, rows: usize) -> u64 {
        self.position - (self.kept.len() - extent(&self.kept, rows)) as u64
    }
}

/// Dropping a scan ends its requests.
pub struct Scan {
    options: Arc<ScanOptions>,
    /// The positions that have yet to be read.
    span: Span,
    group: Option<Box<GroupReader>>,
    planned: mpsc::UnboundedReceiver<Result<Option<Planned>, Error>>,
    /// Set once the last row group has been received.
    is_planned: bool,
    /// See [`Self::lend`].
    lent: usize,
    failed: Option<Error>,
    counts: Arc<Counts>,
    _planner: AbortOnDropHandle<()>,
}

impl Scan {
    /// Starts fetching at once. To hide the store's latency, start a scan before it is needed.
    pub fn start(inputs: Vec<Input>, options: ScanOptions) -> Self {
        Self::start_as(Role::Alone, inputs, options)
    }

    /// Two scans of the same files. The second makes no request for bytes that the first asks for at
    /// its start. They may be read in any order.
    pub fn start_pair(inputs: Vec<Input>, first: ScanOptions, second: ScanOptions) -> (Self, Self) {
        let (leader, follower) = Role::pair();
        (Self::start_as(leader, inputs.clone(), first), Self::start_as(follower, inputs, second))
    }

    fn start_as(role: Role, inputs: Vec<Input>, mut options: ScanOptions) -> Self {
        if options.routes.is_empty() {
            options.routes.push(Route { schema: options.schema.clone(), predicates: Vec::new() });
        }
        let rows = inputs.iter().map(|input| input.file.rows).sum();
        let span = options.span.unwrap_or(Span { start: 0, end: rows });
        let span = Span { start: span.start, end: span.end.min(rows) };
        let (options, counts) = (Arc::new(options), Arc::<Counts>::default());
        let (groups, planned) = mpsc::unbounded_channel();
        let planner = Planner::new(options.clone(), span, counts.clone(), groups, role);
        let _planner = AbortOnDropHandle::new(options.io.spawn(planner.run(inputs)));
        Self {
            options,
            span,
            group: None,
            planned,
            is_planned: false,
            lent: 0,
            failed: None,
            counts,
            _planner,
        }
    }

    /// The next rows of the first route.
    pub async fn next(&mut self) -> Result<Option<ScanBatch>, Error> {
        Ok(self.next_routed().await?.map(|mut batches| batches.swap_remove(0)))
    }

    /// The next rows of each route, up to one position. The last is the end of the span, or of the
    /// files.
    ///
    /// Dropping the future loses nothing. After an error, every call gives that error again.
    pub async fn next_routed(&mut self) -> Result<Option<Vec<ScanBatch>>, Error> {
        self.next_until(u64::MAX).await
    }

    /// As [`Self::next_routed`], but it does not pass `position`, and gives nothing once it is there.
    pub async fn next_until(&mut self, position: u64) -> Result<Option<Vec<ScanBatch>>, Error> {
        if let Some(error) = &self.failed {
            return Err(error.clone());
        }
        let end = self.span.end.min(position);
        if self.span.start >= end {
            return Ok(None);
        }
        let read = self.read(end).await.inspect_err(|error| self.failed = Some(error.clone()))?;
        self.span.start = read[0].position;
        Ok(Some(read))
    }

    async fn read(&mut self, end: u64) -> Result<Vec<ScanBatch>, Error> {
        if self.group.is_none() && !self.is_planned {
            let planned =
                self.planned.recv().await.expect("the planner ends with a last message")?;
            self.is_planned = planned.is_none();
            self.group = planned.map(|planned| Box::new(GroupReader::new(planned, &self.options)));
        }
        let Some(group) = self.group.as_mut().filter(|group| group.rows.start < end) else {
            let nothing = |route: &Route| ScanBatch {
                batch: RecordBatch::new_empty(route.schema.clone()),
                position: end,
                kept: BooleanBuffer::new_set(0),
            };
            return Ok(self.options.routes.iter().map(nothing).collect());
        };
        let batch = group.next(end, self.lent, &self.options).await?;
        self.group.take_if(|group| group.rows.is_empty());
        Ok(batch)
    }

    /// Says how much memory the caller has set aside for keeping each of the next batches. They may
    /// then take that much, if it is more than the scan's own share for one.
    pub fn lend(&mut self, memory: usize) {
        self.lent = memory;
    }

    /// Leaves the rows from `position` on unread.
    pub fn stop_at(&mut self, position: u64) {
        self.span.end = self.span.end.min(position);
    }

    pub fn fetched_bytes(&self) -> u64 {
        self.counts.fetched.load(Ordering::Relaxed)
    }

    /// Of the pages that have been opened.
    pub fn decompressed_bytes(&self) -> u64 {
        self.counts.decompressed.load(Ordering::Relaxed)
    }

    pub fn into_stream(self) -> impl Stream<Item = Result<ScanBatch, Error>> + Send + 'static {
        futures::stream::try_unfold(self, |mut scan| async {
            Ok(scan.next().await?.map(|batch| (batch, scan)))
        })
    }
}
