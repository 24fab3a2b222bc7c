//! What goes into the catalog's state machine, and what comes out.

use rebundle_model::catalog_link::{Reply, Request};
use rebundle_model::state::{Change, Ticket};

use crate::commands::requests::{Answer, Command};
use crate::state::notes::Note;
use crate::{LongRead, LongReadResult, Lookup, Result, Sighting};

/// Where a reply or an answer goes. The driver chooses the numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Peer(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CheckId(pub(crate) u64);

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// From a scheduler.
    Request(Peer, Request),
    /// From a user or the collector.
    Command(Peer, Command),
    /// One sighting for each file of [`Action::CheckFiles`], in order.
    FilesChecked(CheckId, Vec<Sighting>),
    LongReadEnded(LongReadResult),
    /// This batch and all earlier ones are durable, and the records show them.
    Durable(Ticket),
    /// [`crate::Catalog::next_wake`] has come.
    Wake,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Write these atomically, after all earlier batches, then report [`Event::Durable`].
    Persist(Ticket, Vec<Change>),
    /// Look these files up in the data bucket, then report [`Event::FilesChecked`].
    CheckFiles(CheckId, Vec<Lookup>),
    /// Run this beside the loop, then report [`Event::LongReadEnded`].
    LongRead(LongRead),
    Reply(Peer, Reply),
    Answer(Peer, Result<Answer>),
    Note(Note),
}
