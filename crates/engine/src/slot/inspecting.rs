//! Runs inspections on threads of their own, and shows the parent meanwhile that the slot lives.

use std::sync::Arc;

use rebundle_columnar::Io;
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection_link::Encoded;
use rebundle_model::slot_link::{FromSlot, INSPECTION_PULSE};
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use super::{Outbox, STACK_BYTES};
use crate::Room;
use crate::inspect::inspect_with;
use crate::task::Stores;

/// An import's checks compare its files with each other, so they cannot be shared between workers.
const THREADS: usize = 4;

pub struct Inspecting {
    access: StoreAccess,
    room: Room,
    /// From the first inspection on, so that connections outlive it.
    started: Option<(Runtime, Arc<Stores>)>,
}

impl Inspecting {
    pub fn new(access: StoreAccess, room: Room) -> Self {
        Self { access, room, started: None }
    }

    pub async fn answer(&mut self, question: Encoded, outbox: &Outbox) -> anyhow::Result<()> {
        if self.started.is_none() {
            let threads = Builder::new_multi_thread()
                .worker_threads(THREADS)
                .thread_stack_size(STACK_BYTES)
                .enable_all()
                .build()?;
            let stores = Stores::new(self.access.clone(), Io::on(threads.handle().clone()));
            self.started = Some((threads, Arc::new(stores)));
        }
        let (threads, stores) = self.started.as_ref().expect("they have just been started");
        let (access, room) = (self.access.clone(), self.room.clone());
        let mut inspection = threads.spawn(inspect_with(access, stores.clone(), room, question));
        let outcome = loop {
            match timeout(INSPECTION_PULSE, &mut inspection).await {
                Ok(outcome) => break outcome,
                Err(_) => outbox.send(&FromSlot::Inspecting),
            }
        };
        // A panic ends the process, and counts as a crash.
        outbox.send(&FromSlot::Inspected(outcome?));
        Ok(())
    }
}

impl Drop for Inspecting {
    fn drop(&mut self) {
        if let Some((threads, _)) = self.started.take() {
            threads.shutdown_background();
        }
    }
}
