//! Stops what cannot spill before it gets its slot killed.
//!
//! The pool counts what an operator holds once it has it, and none of the copies that it makes at its
//! end. So before each large step, these ask whether the slot has room for it.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{ArrayRef, RecordBatch};
use datafusion::common::resources_err;
use datafusion::error::Result;
use datafusion::execution::memory_pool::{
    MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation, human_readable_size,
};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use futures::{StreamExt, TryStreamExt, future, stream};

use super::bounded::{Operator, Rows, with_inputs};
use super::context;
use crate::slot::has_room;

/// Less fits in the margin that a slot keeps.
pub const HARMLESS_BYTES: usize = 4 << 20;

/// Fails unless the slot has room for `more` bytes, beside `what` takes these `bytes`.
pub fn fit(what: &str, bytes: usize, more: usize) -> Result<()> {
    if bytes + more < HARMLESS_BYTES || has_room(more) {
        return Ok(());
    }
    resources_err!("{what} take {} or more, and cannot spill", human_readable_size(bytes + more))
}

/// How many copies of its state a function makes to give its value.
pub fn copies(function: &AggregateFunctionExpr) -> usize {
    let own = match function.fun().name() {
        "percentile_cont" | "string_agg" => 2,
        "array_agg" | "median" | "nth_value" => 1,
        _ => return 0,
    };
    own + usize::from(function.is_distinct())
}

/// An aggregate that keeps its groups' values, and copies them when a group ends.
#[derive(Debug)]
pub struct ListingAggregate {
    aggregate: Arc<dyn ExecutionPlan>,
    keys: Vec<Arc<dyn PhysicalExpr>>,
    copies: usize,
}

impl ListingAggregate {
    pub fn new(node: &Arc<dyn ExecutionPlan>) -> Option<Self> {
        let aggregate = node.downcast_ref::<AggregateExec>()?;
        let copies =
            aggregate.aggr_expr().iter().map(|it| copies(it)).max().filter(|it| *it > 0)?;
        Some(Self {
            aggregate: Arc::clone(node),
            keys: aggregate.group_expr().input_exprs(),
            copies,
        })
    }

    fn execute(
        self: Arc<Self>,
        input: Rows,
        outer: &TaskContext,
    ) -> Result<SendableRecordBatchStream> {
        let pool = Arc::new(Tally { pool: Arc::clone(outer.memory_pool()), bytes: 0.into() });
        let runtime = RuntimeEnvBuilder::from_runtime_env(&outer.runtime_env())
            .with_memory_pool(Arc::clone(&pool) as _)
            .build_arc()?;
        let own = context(runtime, outer.session_config().clone());
        let (aggregate, mut last_row) = (Arc::clone(&self.aggregate), None);
        // At its end the input is dropped, and a sort's memory with it.
        let watched = input.map(Some).chain(stream::iter([None])).filter_map(move |next| {
            let next = next.transpose().and_then(|next| {
                let bytes = pool.bytes.load(Relaxed);
                if bytes >= HARMLESS_BYTES && self.ends_group(last_row.as_ref(), next.as_ref())? {
                    fit("a group's values and their copies", bytes, bytes * self.copies)?;
                }
                last_row = next.as_ref().and_then(last_of).or(last_row.take());
                Ok(next)
            });
            future::ready(next.transpose())
        });
        with_inputs(&aggregate, vec![watched.boxed()])?.execute(0, own)
    }

    /// Whether the group of the `last_row` so far ends with the `next` batch, if there is one.
    fn ends_group(
        &self,
        last_row: Option<&RecordBatch>,
        next: Option<&RecordBatch>,
    ) -> Result<bool> {
        let Some(next) = next else { return Ok(true) };
        let keys = |row: &RecordBatch| -> Result<Vec<ArrayRef>> {
            self.keys.iter().map(|key| key.evaluate(row)?.into_array(1)).collect()
        };
        let Some((before, after)) = last_row.zip(last_of(next)) else { return Ok(false) };
        Ok(keys(before)? != keys(&after)?)
    }
}

fn last_of(rows: &RecordBatch) -> Option<RecordBatch> {
    Some(rows.slice(rows.num_rows().checked_sub(1)?, 1))
}

impl Operator for ListingAggregate {
    fn run(self: Arc<Self>, input: SendableRecordBatchStream, context: Arc<TaskContext>) -> Rows {
        stream::iter([self.execute(input.boxed(), &context)]).try_flatten().boxed()
    }
}

/// A pool as one aggregate uses it, with the bytes that it holds and cannot spill.
#[derive(Debug)]
struct Tally {
    pool: Arc<dyn MemoryPool>,
    bytes: AtomicUsize,
}

impl Tally {
    /// What spills has many groups, none of which is large.
    fn counted(reservation: &MemoryReservation, bytes: usize) -> usize {
        if reservation.consumer().can_spill() { 0 } else { bytes }
    }
}

impl MemoryPool for Tally {
    fn name(&self) -> &str {
        self.pool.name()
    }

    fn register(&self, consumer: &MemoryConsumer) {
        self.pool.register(consumer);
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        self.pool.unregister(consumer);
    }

    fn grow(&self, reservation: &MemoryReservation, additional: usize) {
        self.pool.grow(reservation, additional);
        self.bytes.fetch_add(Self::counted(reservation, additional), Relaxed);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.pool.shrink(reservation, bytes);
        self.bytes.fetch_sub(Self::counted(reservation, bytes), Relaxed);
    }

    fn try_grow(&self, reservation: &MemoryReservation, additional: usize) -> Result<()> {
        self.pool.try_grow(reservation, additional)?;
        self.bytes.fetch_add(Self::counted(reservation, additional), Relaxed);
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.pool.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.pool.memory_limit()
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.pool.fmt(f)
    }
}
