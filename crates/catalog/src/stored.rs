//! Lets the core, which never awaits, read the durable state.
//!
//! Each read blocks its thread, so it must be made where blocking is allowed.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use futures::TryFutureExt;
use futures::future::try_join_all;
use itertools::Itertools;
use rebundle_catalog_core::{Records, Result};
use rebundle_iceberg::Moment;
use rebundle_model::Problem;
use rebundle_model::state::Record;
use rebundle_node::{Snapshot, State};
use tokio::runtime::Handle;
use tokio::task::JoinError;

/// The threads of one question about many tables. Each waits for a dozen reads of a table, one after another.
const READERS: usize = 64;

pub enum Stored {
    /// Whatever is durable at each read. That suffices for the only writer, who knows the rest.
    Latest(State),
    /// One moment. Taking it waits for the write in flight.
    At(Snapshot),
}

impl Stored {
    pub async fn read<T: Send + 'static>(
        self,
        question: impl FnOnce(&dyn Records) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        tokio::task::spawn_blocking(move || question(&self)).await.map_err(interrupted)?
    }

    async fn get(&self, key: &str) -> Result<Option<Vec<u8>>> {
        Ok(match self {
            Self::Latest(state) => state.get(key).await?,
            Self::At(snapshot) => snapshot.get(key).await?,
        })
    }
}

impl Records for Stored {
    fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        // Only so many reads run at once, and neighbouring keys would all wait for the same block.
        // In this order, the first reads are spread evenly over the keys.
        let spread = (0..keys.len()).sorted_unstable_by_key(|place| place.reverse_bits());
        let mut values = vec![None; keys.len()];
        let reads = spread.map(|place| self.get(&keys[place]).map_ok(move |value| (place, value)));
        // All on this thread. Each read counts references to every table of the state, and
        // spreading the reads over threads only has them fight over those counts.
        for (place, value) in Handle::current().block_on(try_join_all(reads))? {
            values[place] = value;
        }
        Ok(values)
    }

    fn scan(&self, range: Range<String>, limit: usize) -> Result<Vec<Record>> {
        Handle::current().block_on(async {
            Ok(match self {
                Self::Latest(state) => state.scan_range(range, limit).await?,
                Self::At(snapshot) => snapshot.scan_range(range, limit).await?,
            })
        })
    }

    fn fan_out(&self, count: usize, read: &(dyn Fn(&dyn Records, usize) + Sync)) {
        let (runtime, next) = (Handle::current(), AtomicUsize::new(0));
        let work = || {
            let _entered = runtime.enter();
            let numbers = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            numbers.take_while(|it| *it < count).for_each(|it| read(self, it));
        };
        thread::scope(|scope| {
            // If no thread can be had, this one does it all.
            (1..count.min(READERS))
                .for_each(|_| drop(thread::Builder::new().spawn_scoped(scope, work)));
            work();
        });
    }

    fn damaged(&self, evidence: String) -> Problem {
        match self {
            Self::Latest(state) => state.undecodable(evidence).into(),
            Self::At(snapshot) => snapshot.undecodable(evidence).into(),
        }
    }
}

/// The state as Iceberg metadata is derived from it.
pub struct Confirmed(pub State);

#[async_trait::async_trait]
impl rebundle_iceberg::Source for Confirmed {
    async fn moment(&self) -> Result<Moment> {
        self.0.confirm().await?;
        Ok(Moment(Arc::new(Stored::At(self.0.snapshot().await?))))
    }

    fn state(&self) -> &State {
        &self.0
    }
}

/// Answers from one snapshot. The term is not confirmed, so a successor may know more.
pub async fn read<T: Send + 'static>(
    state: &State,
    question: impl FnOnce(&dyn Records) -> Result<T> + Send + 'static,
) -> Result<T> {
    Stored::At(state.snapshot().await?).read(question).await
}

fn interrupted(error: JoinError) -> Problem {
    Problem::unavailable(format!("the catalog could not read its state: {error}"))
}
