//! Lets the core, which never awaits, read the durable state.
//!
//! Each read blocks its thread, so it must be made where blocking is allowed.

use std::ops::Range;
use std::sync::Arc;

use futures::TryFutureExt;
use futures::future::try_join_all;
use itertools::Itertools;
use rebundle_catalog_core::{Decode, Decoded, Records, Result};
use rebundle_iceberg::Moment;
use rebundle_model::Problem;
use rebundle_model::state::Record;
use rebundle_node::State;
use rebundle_node::reads::{self, Reader};
use tokio::runtime::Handle;

use crate::cached::{CachedSnapshot, CachedState};

pub enum Stored {
    /// Whatever is durable at each read. That suffices for the only writer, who knows the rest.
    Latest(State),
    /// One moment.
    At(CachedSnapshot),
}

impl Stored {
    pub async fn read<T: Send + 'static>(
        self,
        question: impl FnOnce(&dyn Records) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        reads::in_turn(move |reader| question(&Asked { stored: &self, reader })).await
    }

    async fn get(&self, key: &str) -> Result<Option<Vec<u8>>> {
        Ok(match self {
            Self::Latest(state) => state.get(key).await?,
            Self::At(it) => it.snapshot.get(key).await?,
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

    fn get_decoded(&self, keys: &[String], decode: Decode) -> Result<Vec<Option<Decoded>>> {
        match self {
            Self::Latest(_) => rebundle_catalog_core::decoded(keys, &self.get_many(keys)?, decode),
            Self::At(it) => it.cache.get(self, keys, decode),
        }
    }

    fn scan(&self, range: Range<String>, limit: usize) -> Result<Vec<Record>> {
        Handle::current().block_on(async {
            Ok(match self {
                Self::Latest(state) => state.scan_range(range, limit).await?,
                Self::At(it) => it.snapshot.scan_range(range, limit).await?,
            })
        })
    }

    fn fan_out(&self, count: usize, read: &(dyn Fn(&dyn Records, usize) + Sync)) {
        Reader::default().fan_out(count, |it| read(self, it));
    }

    fn damaged(&self, evidence: String) -> Problem {
        match self {
            Self::Latest(state) => state.undecodable(evidence).into(),
            Self::At(it) => it.snapshot.undecodable(evidence).into(),
        }
    }
}

/// As one question reads them. Its reads fail once nobody waits for the answer.
struct Asked<'a> {
    stored: &'a Stored,
    reader: &'a Reader,
}

impl Records for Asked<'_> {
    fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        self.reader.require_asker()?;
        self.stored.get_many(keys)
    }

    fn get_decoded(&self, keys: &[String], decode: Decode) -> Result<Vec<Option<Decoded>>> {
        self.reader.require_asker()?;
        self.stored.get_decoded(keys, decode)
    }

    fn scan(&self, range: Range<String>, limit: usize) -> Result<Vec<Record>> {
        self.reader.require_asker()?;
        self.stored.scan(range, limit)
    }

    fn fan_out(&self, count: usize, read: &(dyn Fn(&dyn Records, usize) + Sync)) {
        self.reader.fan_out(count, |it| read(self, it));
    }

    fn damaged(&self, evidence: String) -> Problem {
        self.stored.damaged(evidence)
    }
}

/// The state as Iceberg metadata is derived from it.
pub struct Confirmed(pub CachedState);

#[async_trait::async_trait]
impl rebundle_iceberg::Source for Confirmed {
    async fn moment(&self) -> Result<Moment> {
        self.0.confirm().await?;
        self.own_moment().await
    }

    async fn own_moment(&self) -> Result<Moment> {
        Ok(Moment(Arc::new(Stored::At(self.0.snapshot().await?))))
    }

    fn state(&self) -> &State {
        &self.0
    }
}

/// Answers from one snapshot. The term is not confirmed, so a successor may know more.
pub async fn read<T: Send + 'static>(
    state: &CachedState,
    question: impl FnOnce(&dyn Records) -> Result<T> + Send + 'static,
) -> Result<T> {
    Stored::At(state.snapshot().await?).read(question).await
}
