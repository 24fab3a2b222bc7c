//! The rows that are held for a Python function in a task of steps.
//!
//! A `SOURCE` runs step by step, beside the task's other functions. Python gets its rows in one pass, once
//! the bundle has been read. So no batch shows where a step ended, and only one process needs memory at a time.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rebundle_model::BlockRange;

use super::calls::{Calls, Parts};
use super::spool::Spool;
use crate::function::Batching;
use crate::query::Query;
use crate::sql::Order;
use crate::{Fault, Input};

pub struct Held {
    pub rows: Rows,
    /// Its share of the checkpoints that have passed without it.
    pub cost: Duration,
    pub bytes_read: u64,
}

pub enum Rows {
    /// What its `SOURCE` has given.
    Query(Box<Spool>),
    /// Those of the [backlog](super::backlog), from this block on.
    Table { next: u64 },
}

/// What the function has yet to be given.
pub enum Pass {
    Transform(Box<Calls>),
    Bundle(Option<Input>),
}

impl Held {
    pub fn new(rows: Rows) -> Self {
        Self { rows, cost: Duration::ZERO, bytes_read: 0 }
    }
}

impl Pass {
    pub async fn new(
        rows: Spool,
        query: &Query,
        batching: Option<Batching>,
        bundle: BlockRange,
        spool: &Spool,
    ) -> Result<Self, Fault> {
        let rows = rows.finish()?;
        let Some(batching) = batching else {
            return Ok(Self::Bundle(Some(for_bundle(rows, query, bundle, spool.sibling()))));
        };
        let parts = Parts::new(rows, bundle, &query.block_column, Some(query), spool).await?;
        Ok(Self::Transform(Box::new(Calls::new(parts, batching))))
    }

    /// The input of the next call, given the bytes that the last one gave.
    pub async fn next(&mut self, output_bytes: usize) -> Result<Option<Input>, Fault> {
        match self {
            Self::Transform(calls) => calls.next(output_bytes).await,
            Self::Bundle(input) => Ok(input.take()),
        }
    }
}

/// A query's rows as `transform_bundle` reads them.
pub fn for_bundle(rows: Input, query: &Query, bundle: BlockRange, spool: Spool) -> Input {
    if query.sql.order == Order::Asked {
        return rows;
    }
    let query = query.clone();
    Input::new(move || {
        let (rows, query, spool) = (rows.clone(), query.clone(), spool.sibling());
        let parts = async move {
            Parts::new(rows, bundle, &query.block_column, Some(&query), &spool).await
        };
        stream::once(parts).map_ok(Parts::into_batches).try_flatten().boxed()
    })
}
