//! Gives a plan over wide rows smaller batches.
//!
//! DataFusion's joins, filters and aggregates gather rows into batches of one count, however short
//! those that they are given, and count none of that memory. A running plan cannot change the count.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use datafusion::common::resources_err;
use datafusion::execution::memory_pool::MemoryLimit;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use futures::StreamExt;

use super::bounded::{Operator, Rows};
use crate::batches::{BATCH_BYTES, visible_bytes};

/// A merge holds a few batches of every run that it merges.
const FRUGAL_BATCH_ROWS: usize = 512;
/// A full batch may take one part in so many of the operators' memory, and in any slot this much.
const SHARE: usize = 4;
const HARMLESS_BYTES: usize = 16 << 20;

/// The bytes of a row, in the widest stretch that a run's scans have stopped at.
#[derive(Default)]
pub struct WideRows(AtomicUsize);

impl WideRows {
    pub fn frugal_batch_rows(&self) -> usize {
        (BATCH_BYTES / self.0.load(Ordering::Relaxed).max(1)).clamp(1, FRUGAL_BATCH_ROWS)
    }

    /// If `context` has one of these, `rows` fail for memory once a full batch of them is too large.
    /// The call is then made again, frugally.
    pub fn watch(rows: Rows, context: &TaskContext) -> Rows {
        let config = context.session_config();
        let (Some(widest), None, MemoryLimit::Finite(limit)) = (
            config.get_extension::<Self>(),
            config.get_extension::<WatchedAbove>(),
            context.memory_pool().memory_limit(),
        ) else {
            return rows;
        };
        let (most, mut count, mut bytes) = (config.batch_size(), 0, 0);
        let watched = rows.map(move |batch| {
            let batch = batch?;
            let size = visible_bytes(&batch);
            (count, bytes) = (count + batch.num_rows(), bytes + size);
            if bytes > HARMLESS_BYTES.max(limit / SHARE) {
                widest.0.fetch_max(size / batch.num_rows(), Ordering::Relaxed);
                return resources_err!("{count} rows of input took {bytes} bytes");
            }
            if count >= most {
                (count, bytes) = (0, 0);
            }
            Ok(batch)
        });
        watched.boxed()
    }
}

/// [`WideRows::watch`] as a node of a plan.
#[derive(Debug)]
pub struct Watch;

impl Operator for Watch {
    fn run(self: Arc<Self>, input: SendableRecordBatchStream, context: Arc<TaskContext>) -> Rows {
        WideRows::watch(input.boxed(), &context)
    }
}

/// In the context of scans whose rows are watched only further up.
pub struct WatchedAbove;
