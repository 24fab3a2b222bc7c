//! Typed, two-way streams between nodes, over WebSocket.
//!
//! Messages arrive whole and in order for as long as a link lasts. Any trouble closes it, and what
//! was in flight may be lost: a peer that is silent or too slow, a message over the limit, or the
//! end of this process's term. The protocols above start afresh on the next link.

mod accept;
mod dial;
mod pump;

use std::marker::PhantomData;
use std::sync::Arc;

use serde::Serialize;
use tokio::sync::mpsc;

pub use self::accept::Upgrade;
pub use self::dial::Dialer;
use self::pump::Outbox;

/// Where the catalog accepts the scheduler.
pub const CATALOG_PATH: &str = "/link/v1/catalog";
/// Where the scheduler asks the catalog for a list of files, which may be too large for a link.
pub const LISTINGS_PATH: &str = "/link/v1/listings";
/// Where the scheduler accepts workers.
pub const WORKER_PATH: &str = "/link/v1/worker";

pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// A link closes when this much waits to be sent.
const MAX_QUEUED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

/// Carries the dialling node's [`crate::witness::Seen`], so that it is checked before any message.
const SEEN_HEADER: &str = "rebundle-seen";

pub struct Link<Out, In> {
    pub tx: Sender<Out>,
    pub rx: Receiver<In>,
}

pub struct Sender<T> {
    outbox: Arc<Outbox>,
    message: PhantomData<fn(T)>,
}

impl<T: Serialize> Sender<T> {
    /// Queues a message without waiting. False if the link is closed.
    pub fn send(&self, message: T) -> bool {
        self.outbox.push(&message)
    }
}

impl<T> Sender<T> {
    /// Closes the link, after a short try at sending what is queued.
    pub fn close(&self) {
        self.outbox.close();
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self { outbox: self.outbox.clone(), message: PhantomData }
    }
}

/// Dropping it closes the link.
pub struct Receiver<T> {
    inbox: mpsc::Receiver<T>,
    outbox: Arc<Outbox>,
}

impl<T> Receiver<T> {
    /// The next message, or None once the link is closed. Safe to cancel.
    pub async fn recv(&mut self) -> Option<T> {
        self.inbox.recv().await
    }
}

impl<T> Drop for Receiver<T> {
    fn drop(&mut self) {
        self.outbox.close();
    }
}
