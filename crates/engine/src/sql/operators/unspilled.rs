//! Stops what cannot spill before it gets its slot killed.
//!
//! The pool counts what an operator holds once it has it, and none of the copies that it makes at its
//! end. So before each large step, these ask whether the slot has room for it.

use std::fmt;
use std::sync::Arc;

use datafusion::common::resources_err;
use datafusion::error::Result;
use datafusion::execution::memory_pool::{
    MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation, human_readable_size,
};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use futures::{StreamExt, TryStreamExt, stream};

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

/// An aggregate that keeps its groups' values. It gets memory only while their copies would fit too.
#[derive(Debug)]
pub struct ListingAggregate {
    aggregate: Arc<dyn ExecutionPlan>,
    copies: usize,
}

impl ListingAggregate {
    pub fn new(node: &Arc<dyn ExecutionPlan>) -> Option<Self> {
        let functions = node.downcast_ref::<AggregateExec>()?.aggr_expr();
        let copies = functions.iter().map(|it| copies(it)).max().filter(|it| *it > 0)?;
        Some(Self { aggregate: Arc::clone(node), copies })
    }

    fn execute(&self, input: Rows, outer: &TaskContext) -> Result<SendableRecordBatchStream> {
        let pool = RoomForCopies { pool: Arc::clone(outer.memory_pool()), copies: self.copies };
        let runtime = RuntimeEnvBuilder::from_runtime_env(&outer.runtime_env())
            .with_memory_pool(Arc::new(pool))
            .build_arc()?;
        let own = context(runtime, outer.session_config().clone());
        with_inputs(&self.aggregate, vec![input])?.execute(0, own)
    }
}

impl Operator for ListingAggregate {
    fn run(self: Arc<Self>, input: SendableRecordBatchStream, context: Arc<TaskContext>) -> Rows {
        stream::iter([self.execute(input.boxed(), &context)]).try_flatten().boxed()
    }
}

#[derive(Debug)]
struct RoomForCopies {
    pool: Arc<dyn MemoryPool>,
    copies: usize,
}

impl MemoryPool for RoomForCopies {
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
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.pool.shrink(reservation, bytes);
    }

    fn try_grow(&self, reservation: &MemoryReservation, additional: usize) -> Result<()> {
        let bytes = reservation.size() + additional;
        // What spills copies only a group at a time, and it stays within the pool.
        if !reservation.consumer().can_spill() {
            fit("a group's values and their copies", bytes, bytes * self.copies)?;
        }
        self.pool.try_grow(reservation, additional)
    }

    fn reserved(&self) -> usize {
        self.pool.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.pool.memory_limit()
    }
}

impl fmt::Display for RoomForCopies {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.pool.fmt(f)
    }
}
