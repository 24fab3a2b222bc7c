//! Some or all rows of a side, ready to be probed: in memory if they fit, and otherwise on scratch disk.

use arrow::array::ArrayRef;
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::TryStreamExt;

use super::flat::{Builder, Flat};
use super::indexed::{Indexed, MAX_KEY_BYTES};
use super::matches::Matches;
use super::side::Shape;
use super::{Sides, Unbound};
use crate::Fault;

const CONSUMER: &str = "a lookup's rows";

pub enum Part {
    Flat(Box<Charged>),
    Indexed(Box<Indexed>),
}

/// It counts against the operators' memory.
pub struct Charged {
    pub flat: Flat,
    memory: MemoryReservation,
}

/// Which rows of a side a [`Flat`] is to have.
#[derive(Clone, Copy)]
pub enum Keep<'a> {
    All,
    /// Each key's latest, among them and these earlier ones.
    Latest(Option<&'a Flat>),
}

impl Charged {
    pub fn of(flat: Flat, bytes: usize, sides: &Sides) -> Self {
        let memory = MemoryConsumer::new(CONSUMER).register(sides.pool());
        memory.resize(bytes);
        Self { flat, memory }
    }

    /// None if its rows are of other types, or take more than this `room`.
    pub async fn build(
        shape: &Shape,
        keep: Keep<'_>,
        room: usize,
        sides: &Sides,
    ) -> Result<Option<Self>, Fault> {
        let Some(layout) = shape.layout()?.filter(|_| room > 0) else { return Ok(None) };
        let memory = MemoryConsumer::new(CONSUMER).register(sides.pool());
        let read = async |frugal| {
            let mut rows = match keep {
                Keep::Latest(Some(earlier)) => earlier.reopen(),
                Keep::Latest(None) | Keep::All => Builder::new(&layout),
            };
            let mut batches = sides.run_dense(shape.rows()?, frugal).await?;
            while let Some(batch) = batches.try_next().await? {
                rows.add(&batch)?;
                let is_due = rows.memory() > room / 8 && rows.rows() > 2 * rows.keys();
                if is_due && matches!(keep, Keep::Latest(_)) {
                    rows = rows.latest()?.reopen();
                }
                if rows.memory() > room {
                    return Ok(None);
                }
                memory.resize(rows.memory());
            }
            Ok(Some(if matches!(keep, Keep::All) { rows.finish()? } else { rows.latest()? }))
        };
        let flat = match read(false).await {
            Err(Fault::Memory(_)) => read(true).await,
            outcome => outcome,
        };
        Ok(flat?.filter(|it| it.heaviest <= MAX_KEY_BYTES).map(|flat| {
            memory
                .resize(flat.memory() + if sides.witness.is_some() { 8 * flat.rows() } else { 0 });
            Self { flat, memory }
        }))
    }
}

impl Part {
    /// It takes about so much `room` in memory at most.
    pub async fn build(shape: &Shape, room: usize, sides: &Sides) -> Result<Self, Unbound> {
        Ok(match Charged::build(shape, Keep::All, room, sides).await? {
            Some(it) => Self::Flat(it.into()),
            None => Self::Indexed(
                Indexed::build(shape, sides).await?.map_err(Unbound::TooLarge)?.into(),
            ),
        })
    }

    pub fn find(&self, probed: &[ArrayRef]) -> Result<Matches> {
        match self {
            Self::Flat(it) => it.flat.find(probed, None),
            Self::Indexed(it) => it.find(probed),
        }
    }

    /// For each probe, at least the bytes that its matches take.
    pub fn weights(&self, probed: &[ArrayRef]) -> Result<Vec<u64>> {
        match self {
            Self::Flat(it) => it.flat.weights(probed),
            Self::Indexed(it) => it.weights(probed),
        }
    }

    /// The most of any probe.
    pub fn heaviest(&self) -> usize {
        match self {
            Self::Flat(it) => it.flat.heaviest,
            Self::Indexed(it) => it.index.heaviest,
        }
    }

    pub fn is_unique(&self) -> bool {
        match self {
            Self::Flat(it) => it.flat.is_unique,
            Self::Indexed(it) => it.index.is_unique,
        }
    }

    pub fn memory(&self) -> usize {
        match self {
            Self::Flat(it) => it.memory.size(),
            Self::Indexed(it) => it.memory(),
        }
    }

    pub fn file_bytes(&self) -> u64 {
        match self {
            Self::Flat(_) => 0,
            Self::Indexed(it) => it.index.file_bytes,
        }
    }
}
