//! What the catalog keeps in the store.

mod bundles;
mod collection;
mod edits;
mod inherited;
mod jobs;
mod reservations;
mod runs;
mod tables;

use rebundle_model::catalog_link::RequestId;
use rebundle_model::census::Census;
use rebundle_model::chains::BundleChains;
use rebundle_model::declarations::Declarations;
use rebundle_model::digest::DigestKey;
use rebundle_model::hash_keys::{HashFact, IndexPart};
use rebundle_model::project::Stage;
use rebundle_model::refresh::Choice;
use rebundle_model::row_sums::BlockSums;
use rebundle_model::{BundleSet, RunId, RunSeq, TableId, UnixMillis, stored_records};

use crate::state::censuses::{CensusId, PendingCensus, StampsRecord, Uncounted};
use crate::state::chains::ChainIndex;
use crate::state::doubts::Doubts;
use crate::state::imports::{ColumnNames, Replacers};
use crate::state::ingredients::Ingredients;
use crate::state::listings::{Page, PageRef, PageUse};
use crate::state::marks::MarksRecord;
use crate::state::paged::PageCells;
use crate::state::provenance::{Holes, Provenance};
use crate::state::pruned::Pruned;
use crate::state::remakes::{LastRemakes, Remake};
use crate::state::retractions::Retractions;
use crate::state::succession::Successor;
use crate::state::summaries::RangeSummary;
use crate::state::writers::{Application, Writer};

pub(crate) use bundles::files_of;
pub use bundles::{Content, Held, Step, StepKind};
pub use collection::{Area, Offer, Sweep, Upload};
pub use edits::{EditKind, FaultsRecord, LoggedEdit, RefreshedRevisions};
pub use inherited::{Dependence, Inherited};
pub(crate) use jobs::Standing;
pub use jobs::{Job, Jobs, Replacement};
pub use reservations::{Reservation, Reserved, UnorderedRun};
pub use runs::{Decision, Diffing, FinishedRun, Guard, Progress, Refusal, Run, Use};
pub use tables::{
    InheritedChecks, Retired, Schema, Table, TableEra, TableEras, TableKind, Target, Totals,
};

stored_records![
    Application,
    BlockSums,
    BundleSet,
    BundleChains,
    Census,
    CensusId,
    ChainIndex,
    Choice,
    ColumnNames,
    Decision,
    Declarations,
    DigestKey,
    FaultsRecord,
    FinishedRun,
    HashFact,
    Held,
    Holes,
    IndexPart,
    Ingredients,
    Inherited,
    Jobs,
    LastRemakes,
    LoggedEdit,
    MarksRecord,
    Offer,
    Page,
    PageCells,
    PageRef,
    PageUse,
    PendingCensus,
    Progress,
    Provenance,
    Pruned,
    RangeSummary,
    RefreshedRevisions,
    Refusal,
    Remake,
    Replacers,
    RequestId,
    Reserved,
    Retractions,
    Doubts,
    Run,
    RunId,
    RunSeq,
    Stage,
    StampsRecord,
    Step,
    String,
    Successor,
    Sweep,
    Table,
    TableEras,
    TableId,
    Uncounted,
    UnixMillis,
    UnorderedRun,
    Upload,
    Use,
    Vec<CensusId>,
    Vec<FinishedRun>,
    Vec<Reservation>,
    Writer,
    u64,
];
