//! Reads one source's part of a bundle from the store.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{Fields, Schema};
use futures::{StreamExt, stream};
use object_store::ObjectStore;
use parking_lot::Mutex;
use rebundle_columnar::{Io, Keep, Scan, ScanBatch, ScanOptions};
use rebundle_model::connection::StoreAccess;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, Problem, layout};

use super::LeasedTask;
use crate::{Batches, Fault, Route};

/// One client for each bucket, so that connections outlive tasks.
pub struct Stores {
    /// Where a task's requests run.
    pub io: Io,
    access: StoreAccess,
    clients: Mutex<HashMap<String, Arc<dyn ObjectStore>>>,
}

impl Stores {
    pub fn new(access: StoreAccess, io: Io) -> Self {
        Self { io, access, clients: Mutex::default() }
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
        let options = ScanOptions { io: stores.io.clone(), ..options };
        let open = |file: &SourceFile| Ok((stores.bucket(&file.bucket)?, file.clone()));
        let files = files.iter().map(open).collect::<Result<_, Problem>>()?;
        Ok(Self { files, block_column: block_column.to_owned(), options })
    }

    pub fn files(&self) -> impl Iterator<Item = &SourceFile> {
        self.files.iter().map(|(_, file)| file)
    }

    /// The same files, read for one route alone.
    pub fn only(&self, route: &Route) -> Self {
        let mut only = self.clone();
        let fields = self.options.schema.fields().iter();
        let fields = fields.filter(|field| route.schema.fields().find(field.name()).is_some());
        only.options.schema = Arc::new(Schema::new(fields.cloned().collect::<Fields>()));
        only.options.routes = vec![route.in_scan()];
        only.options.prune = route.pushdown.prune.clone();
        only
    }

    /// Starts to fetch the rows of `blocks`, with these options unless `adjust` changes them.
    pub fn scan(&self, blocks: BlockRange, adjust: impl FnOnce(&mut ScanOptions)) -> Scan {
        let mut options = self.options.clone();
        options.keep = Some(Keep { column: self.block_column.clone(), blocks });
        adjust(&mut options);
        let inputs = self.files.iter().cloned();
        let inputs = inputs.map(|(store, file)| rebundle_columnar::Input { store, file });
        Scan::start(inputs.collect(), options)
    }

    /// As [`Self::scan`], for the block column alone.
    pub fn scan_blocks(&self, blocks: BlockRange) -> Scan {
        self.scan(blocks, |options| {
            let column = options.schema.index_of(&self.block_column);
            let narrow = column.and_then(|at| options.schema.project(&[at]));
            options.schema = Arc::new(narrow.expect("a source has its block column"));
            options.routes.iter_mut().for_each(|route| route.schema = Arc::clone(&options.schema));
        })
    }
}

/// A scan whose bytes and waits are charged to a task.
pub struct Reader {
    pub scan: Scan,
    lease: Arc<LeasedTask>,
    charged: u64,
}

impl Reader {
    pub fn new(scan: Scan, lease: &Arc<LeasedTask>) -> Self {
        Self { scan, lease: Arc::clone(lease), charged: 0 }
    }

    pub async fn next(&mut self) -> Result<Option<ScanBatch>, Fault> {
        Ok(self.next_routed().await?.map(|mut batches| batches.swap_remove(0)))
    }

    pub async fn next_routed(&mut self) -> Result<Option<Vec<ScanBatch>>, Fault> {
        // The slot's queue shares this thread, and may have a task to start fetching for.
        tokio::task::yield_now().await;
        let next = self.lease.with_store(self.scan.next_routed()).await;
        let fetched = self.scan.fetched_bytes();
        self.lease.count_read(fetched - std::mem::replace(&mut self.charged, fetched));
        Ok(next?)
    }

    pub fn into_batches(self) -> Batches {
        let next = |mut reader: Self| async move {
            Ok(reader.next().await?.map(|read| (read.batch, reader)))
        };
        stream::try_unfold(self, next).boxed()
    }
}
