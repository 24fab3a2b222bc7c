//! What goes into the catalog's state machine, and what comes out.

use rebundle_model::api::nodes::Faults;
use rebundle_model::api::reservations::Withdrawal;
use rebundle_model::api::tables::TableSummary;
use rebundle_model::api::undo::Restored;
use rebundle_model::catalog_link::{Reply, Request};
use rebundle_model::digest::{DigestKey, RowDigest};
use rebundle_model::job::Outcome;
use rebundle_model::layout::{Digest, UploadKey};
use rebundle_model::schema::Digits;
use rebundle_model::state::{Change, Ticket};
use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{JobId, Problem, RunId, RunSeq, TableId, TableName, UserName};

use crate::commands::block_hashes::NewHashes;
use crate::commands::censuses::{NewCensus, Stamps};
use crate::commands::late_counts::Counted;
use crate::state::records::{Offer, Sweep};
use crate::{LongRead, LongReadResult, Lookup, PagedImport, Rare, Result, Sighting};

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

#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    /// Asks where to upload local files to, for an import.
    OfferUploads(TableName, Vec<Digest>, Option<u64>),
    /// Takes a sequence number for a submit that is about to be sent, or has just arrived.
    Reserve {
        run: RunId,
        user: UserName,
        on_arrival: bool,
        key: Option<String>,
    },
    /// Voids this owner's reservations under the ID, or with none everybody's.
    Withdraw {
        run: RunId,
        owner: Option<UserName>,
        up_to: Option<RunSeq>,
    },
    /// The run is about to be resumed, so an undo of it that was sent earlier must be refused.
    Resume(RunId),
    /// Refused if its subject has changed since this [`crate::views::read::revision`].
    Edit(Edit, u64),
    /// Gives up some of what the table need no longer retain. Files may be deleted only afterwards.
    Expire(TableId),
    /// Gives up on the imports that these were made for.
    WithdrawOffers(Vec<Offer>),
    /// Stores censuses that a version of this import is about to name.
    RecordCensuses(TableId, Vec<NewCensus>),
    RecordHashes(NewHashes),
    /// Some bundles that were imported without censuses have them now.
    Counted(Counted),
    /// All such bundles of an import have had their turn.
    EndCount {
        import: TableId,
        is_done: bool,
    },
    /// Files of this version, with the checksums that an earlier release did not record.
    AddChecksums(TableId, TableVersion, Vec<SourceFile>),
    /// Draws the key of all digests, unless there is one.
    DigestKey,
    /// The digests of the rows in the files that these jobs staged.
    AddDigests(Vec<(JobId, RowDigest)>),
    /// What all files of this version show of its text columns.
    AddKinds(TableId, TableVersion, Digits),
    /// The collector has been through these areas.
    Swept(Vec<Sweep>),
}

/// A user's change, which could undo a later one if it came late.
#[derive(Clone, Debug, PartialEq)]
pub enum Edit {
    Import {
        name: TableName,
        import: Box<PagedImport>,
        /// From [`crate::censuses::plan`].
        stamps: Stamps,
        /// The table's identity, if this import creates it.
        new_table: TableId,
        /// The bucket that uploads go to.
        data_bucket: String,
    },
    Publish {
        table: TableName,
        name: TableName,
        allow_shrink: bool,
    },
    Drop(TableName),
    /// Undoes the name's last drop, publish or import.
    Restore {
        name: TableName,
        /// Its [`crate::commands::restore::other_name`], which the caller may write too.
        other: Option<TableName>,
        data_bucket: String,
    },
    SetFaults(Faults),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Table(TableSummary),
    Restored(Restored),
    /// One for each digest, in order.
    Uploads(Vec<UploadKey>),
    Reserved(RunSeq),
    DigestKey(Option<DigestKey>),
    Withdrawal(Withdrawal),
    Expired {
        versions: u64,
        /// The same command may expire more.
        more: bool,
    },
    Done,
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

/// For logs, metrics and checkers. A note about a change comes once the change is durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Note {
    Opened(RunId, RunSeq),
    Refused(RunId, Problem),
    /// The run has changed this table, and can change it no more.
    Finished(RunId, TableId),
    Closed(RunId),
    Recorded(JobId, Outcome),
    Rejected(JobId, String),
    Rare(Rare),
}
