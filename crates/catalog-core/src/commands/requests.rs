//! What users and the catalog's own tasks can ask for, and the answers.

use rebundle_model::api::nodes::Faults;
use rebundle_model::api::reservations::Withdrawal;
use rebundle_model::api::stages::StageSummary;
use rebundle_model::api::tables::TableSummary;
use rebundle_model::api::undo::Restored;
use rebundle_model::declarations::{Declarations, Declare};
use rebundle_model::digest::{DigestKey, RowDigest};
use rebundle_model::layout::{Digest, UploadKey};
use rebundle_model::project::{Placing, Seat, Seating, StagePlacing};
use rebundle_model::refresh::Amendment;
use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{JobId, RunId, RunSeq, TableId, TableName, UserName};

use crate::PagedImport;
use crate::commands::block_hashes::NewHashes;
use crate::commands::censuses::{NewCensus, Stamps};
use crate::commands::hash_keys::HashRecord;
use crate::commands::late_counts::Counted;
use crate::state::censuses::CensusId;
use crate::state::records::{Offer, Sweep};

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
    /// Likewise for an apply, and one more for each of its models.
    ReserveApply {
        apply: RunId,
        user: UserName,
        models: u64,
        key: Option<String>,
    },
    Place(Placing),
    PlaceStage(Box<StagePlacing>),
    Seat(Seating),
    /// Publishes or restores a stage, if production's tables have these versions.
    Switch(Box<super::stages::CheckedSwitch>),
    /// Voids this owner's reservations under the ID, or with none everybody's.
    Withdraw {
        run: RunId,
        owner: Option<UserName>,
        up_to: Option<RunSeq>,
    },
    /// The run is about to be resumed, so an undo of it that was sent earlier must be refused.
    Resume(RunId, rebundle_model::catalog_link::RequestId),
    /// Refused if its subject has changed since this [`crate::views::read::revision`].
    Edit(Edit, u64),
    /// Part of a refresh.
    Amend(Amendment),
    /// Gives up some of what the table need no longer retain. Files may be deleted only afterwards.
    Expire(TableId),
    /// Gives up on the imports that these were made for.
    WithdrawOffers(Vec<Offer>),
    /// An import is about to store censuses and hashes under this ID.
    BeginCensus(TableId, CensusId),
    /// Deletes some of those, unless a version has named them.
    AbandonCensus(CensusId),
    /// Stores censuses that a version of this import is about to name.
    RecordCensuses(TableId, Vec<NewCensus>),
    RecordHashes(NewHashes),
    RecordHashKeys(HashRecord),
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
    /// Both are from [`crate::plan_declaration`].
    Declare(TableName, Declare),
    Prune(TableName, Declare, Box<super::declare::prune::Pruning>),
    Drop(TableName),
    DropStage(rebundle_model::StageName),
    /// Undoes the name's last drop, publish, import or declaration.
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
    Declared(Declarations),
    Restored(Restored),
    /// One for each digest, in order.
    Uploads(Vec<UploadKey>),
    Reserved(RunSeq),
    /// As [`Placing`] says.
    Moved(Vec<TableName>),
    Seated(Seat),
    Stage(StageSummary),
    DigestKey(Option<DigestKey>),
    Withdrawal(Withdrawal),
    Expired {
        versions: u64,
        /// The same command may expire more.
        more: bool,
    },
    Done,
}
