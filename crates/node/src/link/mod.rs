//! Typed, two-way streams between nodes, over WebSocket.
//!
//! Messages arrive whole and in order for as long as a link lasts. Any trouble closes it, and what
//! was in flight may be lost: a peer that is silent or takes nothing, or the end of this process's
//! term. The protocols above start afresh on the next link, and say the same again. So a burst of
//! large messages must not close it: each waits its turn, and is encoded only then.

mod accept;
mod dial;
mod pump;

use axum::http::{HeaderMap, HeaderValue};
use rebundle_model::Problem;
use tokio::sync::mpsc;
use tokio::sync::mpsc::error::TrySendError;
use tokio_util::sync::CancellationToken;

pub use self::accept::Upgrade;
pub use self::dial::Dialer;
use crate::checks::json;
use crate::witness::{Seen, Witness};

/// Where the catalog accepts the scheduler.
pub const CATALOG_PATH: &str = "/link/v1/catalog";
/// Where it accepts the scheduler's second link, on which it asks for inspections.
pub const INSPECTIONS_PATH: &str = "/link/v1/inspections";
/// Where the scheduler asks the catalog for a list of files, which may be too large for a link.
pub const LISTINGS_PATH: &str = "/link/v1/listings";
/// With a target's name, and the versions of a run's sources as the body: where it could lose rows.
pub const FORECASTS_PATH: &str = "/link/v1/forecasts";
/// Likewise, whether its sources are on one fork, and of its target's chain.
pub const CHAINS_PATH: &str = "/link/v1/chains";
/// How far a run is to read each of its sources.
pub const ENDS_PATH: &str = "/link/v1/ends";
/// A `POST` to `/{run}` below this tells the catalog that the run is about to be resumed.
pub const RESUMES_PATH: &str = "/link/v1/resumes";
/// Whether hashes can serve as a function's keys.
pub const HASHES_PATH: &str = "/link/v1/hashes";
pub const SHARED_HASHES_PATH: &str = "/link/v1/shared-hashes";
pub const MAKERS_PATH: &str = "/link/v1/makers";
pub const REPAIRS_PATH: &str = "/link/v1/repairs";
/// Where the scheduler has the rows checked that an undo would bring back.
pub const UNDOS_PATH: &str = "/link/v1/undos";
pub const STANDINGS_PATH: &str = "/link/v1/standings";
pub const PLACES_PATH: &str = "/link/v1/places";
/// Takes an apply's `Outcome`, and answers with what has been undone of it.
pub const OUTCOMES_PATH: &str = "/link/v1/outcomes";
pub const PLACINGS_PATH: &str = "/link/v1/placings";
pub const STAGES_PATH: &str = "/link/v1/stages";
pub const TABLE_ENDS_PATH: &str = "/link/v1/table-ends";
pub const SEATS_PATH: &str = "/link/v1/seats";
pub const REFRESHES_PATH: &str = "/link/v1/refreshes";
pub const SURVEYS_PATH: &str = "/link/v1/surveys";
pub const AMENDMENTS_PATH: &str = "/link/v1/amendments";
/// Where the scheduler accepts workers.
pub const WORKER_PATH: &str = "/link/v1/worker";

/// Only against a length that makes no sense. What is sent has far lower limits of its own.
const MAX_MESSAGE_BYTES: usize = 1 << 30;
/// A link closes when this many wait to be sent.
const MAX_QUEUED_MESSAGES: usize = 1 << 20;

/// Carries each end's [`crate::witness::Seen`] in the handshake, so that a node whose state has gone
/// back halts before it sends any message.
const SEEN_HEADER: &str = "rebundle-seen";
/// Carries the accepting end's [`crate::StatePlace`].
const STATE_HEADER: &str = "rebundle-state";

fn seen_header(witness: &Witness) -> HeaderValue {
    HeaderValue::from_maybe_shared(json(&witness.seen())).expect("its JSON is printable")
}

fn told(headers: &HeaderMap) -> Result<Seen, Problem> {
    let Some(header) = headers.get(SEEN_HEADER) else { return Ok(Seen::default()) };
    serde_json::from_slice(header.as_bytes())
        .map_err(|error| Problem::invalid(format!("bad `{SEEN_HEADER}`: {error}")))
}

pub struct Link<Out, In> {
    pub tx: Sender<Out>,
    pub rx: Receiver<In>,
}

pub struct Sender<T> {
    queue: mpsc::Sender<T>,
    closed: CancellationToken,
}

impl<T> Sender<T> {
    /// Queues a message without waiting. False if the link is closed.
    pub fn send(&self, message: T) -> bool {
        if !self.closed.is_cancelled()
            && let Err(error) = self.queue.try_send(message)
        {
            if matches!(error, TrySendError::Full(_)) {
                tracing::error!("closing a link whose peer does not keep up");
            }
            self.close();
        }
        !self.closed.is_cancelled()
    }

    /// The messages that wait behind the one that is being sent.
    pub fn waiting(&self) -> usize {
        self.queue.max_capacity() - self.queue.capacity()
    }

    /// Closes the link, after a short try at sending what is queued.
    pub fn close(&self) {
        self.closed.cancel();
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self { queue: self.queue.clone(), closed: self.closed.clone() }
    }
}

/// Dropping it closes the link.
pub struct Receiver<T> {
    inbox: mpsc::Receiver<T>,
    closed: CancellationToken,
}

impl<T> Receiver<T> {
    /// The next message, or None once the link is closed. Safe to cancel.
    pub async fn recv(&mut self) -> Option<T> {
        self.inbox.recv().await
    }
}

impl<T> Drop for Receiver<T> {
    fn drop(&mut self) {
        self.closed.cancel();
    }
}
