//! Tells the author of a `transform` that gets one block a call what large batches would gain.

use std::slice::from_ref;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::TryStreamExt;
use tokio::time::{Instant, timeout_at};

use super::trials::{Stop, Trials};
use super::{Argument, BATCH_ROWS};
use crate::task::by_block::cut;
use crate::{Fault, Printer};

/// Enough to show a call's cost, and few enough for a function whose calls are slow.
const BLOCKS: usize = 64;
/// Then calls take half of the time.
const LEAST_GAIN: f64 = 2.0;

impl Trials<'_> {
    /// None unless calls take most of the time for these rows, and one batch gives the same output.
    pub(super) async fn advice(&mut self, rows: &RecordBatch) -> Result<Option<String>, Stop> {
        let mut blocks = cut(rows, self.block_column(), 1)?;
        blocks.truncate(BLOCKS);
        let whole = rows.slice(0, blocks.iter().map(RecordBatch::num_rows).sum());
        let until = self.deadline(self.check.sample_time);
        let (mut apart, mut together) = (f64::MAX, f64::MAX);
        // The better of two, since a first call may fill caches.
        for _ in 0..2 {
            together = together.min(self.time(from_ref(&whole), until).await?);
            apart = apart.min(self.time(&blocks, until).await?);
            if together <= 0.0 || apart < together * LEAST_GAIN {
                return Ok(None);
            }
        }
        // The first in a process that has had many calls, so that state shows too.
        let used = self.pass(&blocks, Some(until), false).await?;
        let afresh = self.pass_afresh(from_ref(&whole), Some(until)).await?;
        if afresh.rows() == 0 || !used.differences(&afresh).is_empty() {
            return Ok(None);
        }
        let function = &self.function;
        let could_split =
            function.query.is_none() && function.batching.is_some_and(|it| !it.is_stateless);
        let (condition, line) = match could_split {
            true => (" and keeps nothing between calls", "\n    STATEFUL = False"),
            false => ("", ""),
        };
        Ok(Some(format!(
            "On {} sampled blocks, the function gave the same rows {:.1} times as fast in one batch \
             as with a call for each block.\nIf it treats each block alone{condition}, add to its \
             file:\n    BATCH_ROWS = {BATCH_ROWS}{line}",
            blocks.len(),
            apart / together
        )))
    }

    /// The CPU seconds of a call for each batch. The clock would show the machine's load instead.
    async fn time(&self, batches: &[RecordBatch], until: Instant) -> Result<f64, Stop> {
        let batches = batches.iter().map(|it| self.as_read(it)).collect::<Result<_, _>>()?;
        let print: Printer = Arc::new(drop);
        let timed = async {
            let before = self.function.cpu_seconds(&print).await?;
            let output =
                Arc::clone(&self.function).output(Argument::Batches(batches), print.clone());
            output.try_for_each(async |_| Ok(())).await?;
            Ok::<_, Fault>(self.function.cpu_seconds(&print).await? - before)
        };
        Ok(timeout_at(until, timed).await.map_err(|_| Stop::Slow)??)
    }
}
