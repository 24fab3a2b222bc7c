//! The files of one job's next result. There is one, unless a crowded task needs its memory back.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use object_store::ObjectStore;
use rebundle_columnar::{Error, FileWriter, Io, WriteOptions};
use rebundle_model::job::DataFile;
use rebundle_model::plan::RunPlan;
use rebundle_model::{BlockRange, layout};

use super::LeasedTask;
use crate::Fault;

/// Where a consumer writes.
#[derive(Clone)]
pub struct Output {
    pub store: Arc<dyn ObjectStore>,
    pub io: Io,
    /// The most that its writer may hold.
    pub memory: usize,
    /// What it would have if all of the task's writers wanted as much.
    pub share: usize,
}

pub struct Files {
    pub output: Output,
    plan: Arc<RunPlan>,
    blocks: BlockRange,
    /// What their keys begin with.
    prefix: String,
    /// Opened by its first row.
    open: Option<FileWriter>,
    /// In the order of their rows.
    closed: Vec<BoxFuture<'static, Result<DataFile, Error>>>,
    /// How many have ever been closed early. It keeps their keys apart, also after they are discarded.
    early: usize,
}

impl Files {
    pub fn new(lease: &LeasedTask, at: usize, plan: &Arc<RunPlan>, output: Output) -> Self {
        let folder = layout::attempt(plan.target, &lease.attempt(at));
        Self {
            output,
            plan: Arc::clone(plan),
            blocks: lease.task.bundle.blocks(),
            prefix: format!("{folder}/{}", lease.file_prefix),
            open: None,
            closed: Vec::new(),
            early: 0,
        }
    }

    /// The result starts at position `since`.
    pub async fn write(&mut self, batch: &RecordBatch, since: u64) -> Result<(), Fault> {
        let file = match self.open.take() {
            Some(file) => file,
            None => self.begin(since)?,
        };
        Ok(self.open.insert(file).write(batch).await?)
    }

    fn begin(&self, since: u64) -> Result<FileWriter, Error> {
        let options = WriteOptions {
            columns: self.plan.columns.clone(),
            block_column: self.plan.block_column.clone(),
            blocks: self.blocks,
            memory: self.output.memory,
        };
        let key = match self.early {
            0 => format!("{}{since}.parquet", self.prefix),
            early => format!("{}{since}_{early}.parquet", self.prefix),
        };
        let store = Arc::clone(&self.output.store);
        Ok(FileWriter::new(store, key, &options)?.with_io(self.output.io.clone()))
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_none() && self.closed.is_empty()
    }

    pub fn held(&self) -> usize {
        self.open.iter().flat_map(FileWriter::held).sum()
    }

    /// Ends the open row group, or the file if that would free more.
    pub async fn shrink(&mut self) -> Result<(), Fault> {
        match &mut self.open {
            Some(file) if matches!(file.held(), [group, unsent] if group > unsent) => {
                let flush = AssertUnwindSafe(file.flush()).catch_unwind().await;
                Ok(flush.map_err(|panic| Fault::panicked(&*panic))??)
            }
            _ => {
                self.early += 1;
                self.close_open()
            }
        }
    }

    fn close_open(&mut self) -> Result<(), Fault> {
        let close = AssertUnwindSafe(|| self.open.take().map_or(Ok(None), FileWriter::close));
        let closed = catch_unwind(close).map_err(|panic| Fault::panicked(&*panic))??;
        self.closed.extend(closed.map(FutureExt::boxed));
        Ok(())
    }

    /// The future only waits for the store.
    pub fn close(&mut self) -> impl Future<Output = Result<Vec<DataFile>, Fault>> + use<> {
        let (last, all) = (self.close_open(), std::mem::take(&mut self.closed));
        async move {
            last?;
            Ok(try_join_all(all).await?)
        }
    }

    pub fn discard(&mut self) {
        (self.open, self.closed) = (None, Vec::new());
    }
}
