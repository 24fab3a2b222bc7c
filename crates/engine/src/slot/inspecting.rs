//! Runs an inspection on threads of its own, and shows the parent meanwhile that the slot lives.

use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection_link::Encoded;
use rebundle_model::slot_link::{FromSlot, INSPECTION_PULSE};
use tokio::runtime::Builder;
use tokio::time::timeout;

use super::{Outbox, STACK_BYTES};
use crate::Room;

/// An import's checks compare its files with each other, so they cannot be shared between workers.
const THREADS: usize = 4;

pub async fn answer(
    store: StoreAccess,
    room: Room,
    question: Encoded,
    outbox: &Outbox,
) -> anyhow::Result<()> {
    let threads = Builder::new_multi_thread()
        .worker_threads(THREADS)
        .thread_stack_size(STACK_BYTES)
        .enable_all()
        .build()?;
    let mut inspection = threads.spawn(crate::inspect(store, room, question));
    let outcome = loop {
        match timeout(INSPECTION_PULSE, &mut inspection).await {
            Ok(outcome) => break outcome,
            Err(_) => outbox.send(&FromSlot::Inspecting),
        }
    };
    threads.shutdown_background();
    // A panic ends the process, and counts as a crash.
    outbox.send(&FromSlot::Inspected(outcome?));
    Ok(())
}
