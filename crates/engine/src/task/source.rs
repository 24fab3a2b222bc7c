//! Reads one source's part of a bundle from the store.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{Fields, Schema};
use futures::{StreamExt, stream};
use object_store::ObjectStore;
use parking_lot::Mutex;
use rebundle_columnar::{Footers, Io, Keep, Scan, ScanBatch, ScanOptions};
use rebundle_model::connection::StoreAccess;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, Problem, Span, layout};

use super::LeasedTask;
use crate::{Batches, Fault, Route};

/// A scan that is cut into steps gives at most this many rows at a time. A page is then mostly used
/// while it is in the cache, and a route that takes few rows still gets enough to be worth a call.
const LONG_BATCH_ROWS: usize = 131_072;

/// One client for each bucket, so that connections outlive tasks.
pub struct Stores {
    /// Where a task's requests run.
    pub io: Io,
    access: StoreAccess,
    clients: Mutex<HashMap<String, Arc<dyn ObjectStore>>>,
    lookups: std::sync::OnceLock<Arc<crate::sql::Lookups>>,
}

impl Stores {
    pub fn new(access: StoreAccess, io: Io) -> Self {
        Self { io, access, clients: Mutex::default(), lookups: Default::default() }
    }

    pub fn lookups(&self) -> Arc<crate::sql::Lookups> {
        Arc::clone(
            self.lookups.get_or_init(|| crate::sql::Lookups::new(self.access.clone()).into()),
        )
    }

    pub fn bucket(&self, bucket: &str) -> Result<Arc<dyn ObjectStore>, Problem> {
        let mut clients = self.clients.lock();
        if !clients.contains_key(bucket) {
            let client = rebundle_s3::connect_bucket(&self.access, bucket)?;
            clients.insert(bucket.to_owned(), Arc::new(client));
        }
        Ok(Arc::clone(&clients[bucket]))
    }

    pub fn data_bucket(&self) -> &str {
        &self.access.bucket
    }

    /// Where targets are written.
    pub fn data(&self) -> Result<Arc<dyn ObjectStore>, Problem> {
        self.bucket(&self.access.bucket)
    }

    /// Whether the cluster deletes this file once no version that it keeps refers to it.
    pub fn collects(&self, file: &SourceFile) -> bool {
        file.bucket == self.access.bucket
            && (layout::is_managed(&file.key) || file.key.starts_with(layout::UPLOADS))
    }
}

/// The files of one source that overlap a bundle, and how to read them.
#[derive(Clone)]
pub struct Source {
    files: Vec<(Arc<dyn ObjectStore>, SourceFile)>,
    pub block_column: String,
    pub options: ScanOptions,
}

impl Source {
    pub fn new(
        stores: &Stores,
        files: &[SourceFile],
        block_column: &str,
        options: ScanOptions,
    ) -> Result<Self, Problem> {
        let options = ScanOptions { io: stores.io.clone(), footers: Footers::default(), ..options };
        let open = |file: &SourceFile| Ok((stores.bucket(&file.bucket)?, file.clone()));
        let files = files.iter().map(open).collect::<Result<_, Problem>>()?;
        Ok(Self { files, block_column: block_column.to_owned(), options })
    }

    fn files(&self) -> impl Iterator<Item = &SourceFile> {
        self.files.iter().map(|(_, file)| file)
    }

    pub fn rows(&self) -> u64 {
        self.files().map(|file| file.rows).sum()
    }

    pub fn bytes(&self) -> u64 {
        self.files().map(|file| file.bytes).sum()
    }

    /// Whether its files have no rows of other blocks.
    pub fn lies_in(&self, blocks: BlockRange) -> bool {
        let blocks = self.to_read(blocks);
        self.files().all(|it| blocks.start <= it.blocks.start && it.blocks.end <= blocks.end)
    }

    fn to_read(&self, blocks: BlockRange) -> BlockRange {
        let end = self.files().filter_map(|it| it.origin.read_until).fold(blocks.end, u64::min);
        BlockRange { start: blocks.start.min(end), end }
    }

    /// The same files, read for one route alone.
    pub fn only(&self, route: &Route) -> Self {
        let mut only = self.narrowed(route.in_scan());
        only.options.prune = route.pushdown.prune.clone();
        only
    }

    pub fn nth_route(&self, at: usize) -> Self {
        self.narrowed(self.options.routes[at].clone())
    }

    fn narrowed(&self, route: rebundle_columnar::Route) -> Self {
        let mut narrow = self.clone();
        let fields = self.options.schema.fields().iter();
        let fields = fields.filter(|field| route.schema.fields().find(field.name()).is_some());
        narrow.options.schema = Arc::new(Schema::new(fields.cloned().collect::<Fields>()));
        narrow.options.routes = vec![route];
        narrow
    }

    /// Starts to fetch the rows of `blocks`, with these options unless `adjust` changes them.
    pub fn scan(&self, blocks: BlockRange, adjust: impl FnOnce(&mut ScanOptions)) -> Scan {
        let mut options = self.options_for(blocks);
        adjust(&mut options);
        Scan::start(self.inputs(), options)
    }

    /// As [`Self::scan`], in long batches, and perhaps only of some positions.
    pub fn scan_in_steps(&self, blocks: BlockRange, span: Option<Span>) -> Scan {
        Scan::start(self.inputs(), self.in_steps(blocks, span))
    }

    /// As [`Self::scan`], for the block column alone, of every row.
    pub fn scan_blocks(&self, blocks: BlockRange) -> Scan {
        Scan::start(self.inputs(), self.blocks_alone(blocks))
    }

    /// [`Self::scan_in_steps`] and [`Self::scan_blocks`], which fetch the block column once.
    pub fn scan_in_steps_and_blocks(&self, blocks: BlockRange) -> (Scan, Scan) {
        Scan::start_pair(self.inputs(), self.in_steps(blocks, None), self.blocks_alone(blocks))
    }

    fn inputs(&self) -> Vec<rebundle_columnar::Input> {
        let files = self.files.iter().cloned();
        files.map(|(store, file)| rebundle_columnar::Input { store, file }).collect()
    }

    fn options_for(&self, blocks: BlockRange) -> ScanOptions {
        let keep = Keep { column: self.block_column.clone(), blocks: self.to_read(blocks) };
        ScanOptions { keep: Some(keep), ..self.options.clone() }
    }

    fn in_steps(&self, blocks: BlockRange, span: Option<Span>) -> ScanOptions {
        ScanOptions { span, batch_rows: LONG_BATCH_ROWS, ..self.options_for(blocks) }
    }

    fn blocks_alone(&self, blocks: BlockRange) -> ScanOptions {
        let column = self.options.schema.index_of(&self.block_column);
        let narrow = column.and_then(|at| self.options.schema.project(&[at]));
        let schema = Arc::new(narrow.expect("a source has its block column"));
        ScanOptions { schema, routes: Vec::new(), ..self.options_for(blocks) }
    }
}

/// A scan whose bytes and waits are charged to a task.
pub struct Reader {
    pub scan: Scan,
    /// Every row before this one has been given.
    pub position: u64,
    lease: Arc<LeasedTask>,
    charged: u64,
}

impl Reader {
    pub fn new(scan: Scan, lease: &Arc<LeasedTask>) -> Self {
        Self { scan, position: 0, lease: Arc::clone(lease), charged: 0 }
    }

    pub async fn next(&mut self) -> Result<Option<ScanBatch>, Fault> {
        Ok(self.next_until(u64::MAX).await?.map(|mut batches| batches.swap_remove(0)))
    }

    /// The next rows of each route, but none from `end` on.
    pub async fn next_until(&mut self, end: u64) -> Result<Option<Vec<ScanBatch>>, Fault> {
        // The slot's queue shares this thread, and may have a task to start fetching for.
        tokio::task::yield_now().await;
        let next = self.lease.with_store(self.scan.next_until(end)).await;
        let fetched = self.scan.fetched_bytes();
        self.lease.count_read(fetched - std::mem::replace(&mut self.charged, fetched));
        Ok(next?.inspect(|routes| self.position = routes[0].position))
    }

    pub fn into_batches(self) -> Batches {
        let next = |mut reader: Self| async move {
            Ok(reader.next().await?.map(|read| (read.batch, reader)))
        };
        stream::try_unfold(self, next).boxed()
    }
}
