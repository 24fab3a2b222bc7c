//! The memory of DataFusion's operators.
//!
//! With DataFusion's own pools, one side of a sort-merge join takes all there is to merge its runs,
//! and the other side cannot start. Here nobody may hold more than an even share.

use std::collections::HashMap;
use std::fmt;

use datafusion::error::{DataFusionError, Result};
use datafusion::execution::memory_pool::{
    MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation, human_readable_size,
};
use parking_lot::Mutex;

#[derive(Debug)]
pub struct EvenPool {
    limit: usize,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// The operators that can spill, and so would each fill any share.
    spillers: usize,
    by_consumer: HashMap<usize, usize>,
    total: usize,
}

impl EvenPool {
    pub fn new(limit: usize) -> Self {
        Self { limit, state: Mutex::default() }
    }
}

impl State {
    fn held(&mut self, reservation: &MemoryReservation) -> &mut usize {
        self.by_consumer.entry(reservation.consumer().id()).or_default()
    }

    fn add(&mut self, reservation: &MemoryReservation, bytes: usize) {
        *self.held(reservation) += bytes;
        self.total += bytes;
    }
}

impl MemoryPool for EvenPool {
    fn name(&self) -> &str {
        "even"
    }

    fn register(&self, consumer: &MemoryConsumer) {
        self.state.lock().spillers += usize::from(consumer.can_spill());
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        let mut state = self.state.lock();
        state.spillers -= usize::from(consumer.can_spill());
        state.by_consumer.remove(&consumer.id());
    }

    fn grow(&self, reservation: &MemoryReservation, additional: usize) {
        self.state.lock().add(reservation, additional);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        let mut state = self.state.lock();
        *state.held(reservation) -= bytes;
        state.total -= bytes;
    }

    fn try_grow(&self, reservation: &MemoryReservation, additional: usize) -> Result<()> {
        let mut state = self.state.lock();
        let share = self.limit / state.spillers.max(1);
        let wanted = *state.held(reservation) + additional;
        if wanted > share || state.total + additional > self.limit {
            return Err(DataFusionError::ResourcesExhausted(format!(
                "{} asked for {} in all; joins, sorts and aggregates have {} together",
                reservation.consumer().name(),
                human_readable_size(wanted),
                human_readable_size(self.limit),
            )));
        }
        state.add(reservation, additional);
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.state.lock().total
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.limit)
    }
}

impl fmt::Display for EvenPool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "even({})", human_readable_size(self.limit))
    }
}
