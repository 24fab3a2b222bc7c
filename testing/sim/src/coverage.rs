//! Counts rare paths, to show that they ran.

use std::collections::BTreeMap;

use derive_more::{Display, From};
use strum::{EnumIter, IntoEnumIterator};

use crate::nemesis::Fault;

/// What the cores do not count for themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, EnumIter)]
#[strum(serialize_all = "snake_case")]
pub enum Seen {
    Event,
    SchedulerTakeover,
    CatalogTakeover,
    DeposedSchedulerSent,
    DeposedSchedulerFoundOut,
    DeposedCatalogAsked,
    DeposedCollectorDeleted,
    WriteFenced,
    WriteLostInCrash,
    WriteFailed,
    WriteOfUnknownFate,
    MessageLost,
    MessageDoubled,
    RequestOutlivedItsCatalog,
    RequestOutlivedItsScheduler,
    ReplyOutlivedItsScheduler,
    UploadFailed,
    UploadLost,
    UploadOutlastedItsTurn,
    LateCopyRecreatedFile,
    LateCopyOutlivedCollection,
    UploadDamaged,
    #[strum(serialize = "false_404")]
    False404,
    ZombieUploaded,
    ZombieUploadedUnderNewerRun,
    Checkpoint,
    DroppedResultAcknowledged,
    LeasedBesideStoredResult,
    SlotKilled,
    Committed,
    CommittedFromSeveralAttempts,
    CommittedFromTarget,
    Overwritten,
    Emptied,
    Kept,
    KeptAgain,
    KeptRowsGone,
    KeptFilesBad,
    KeptFilesRestored,
    GuardedRunCommitted,
    Restored,
    RestoreFailed,
    RestoredToRun,
    NothingToRestore,
    RollbacksStacked,
    RollbackConflicted,
    RunConflicted,
    UndoGivenUp,
    Redone,
    HalfRewritten,
    NameRestored,
    Abandoned,
    SubmitRetried,
    SubmitHeldUp,
    SubmitConflicted,
    Published,
    Dropped,
    Purged,
    LoserCollected,
    ReplacedFileCollected,
    ListingExpired,
    LookupRefusedForGood,
    EditRefused,
}

#[derive(Clone, Copy, Debug, Display, From, PartialEq, Eq, PartialOrd, Ord)]
pub enum Path {
    #[display("scheduler.{_0}")]
    Scheduler(rebundle_scheduler_core::Rare),
    #[display("catalog.{_0}")]
    Catalog(rebundle_catalog_core::Rare),
    #[display("fault.{_0}")]
    Fault(Fault),
    #[display("world.{_0}")]
    World(Seen),
}

impl Path {
    pub fn all() -> impl Iterator<Item = Self> {
        (rebundle_scheduler_core::Rare::iter().map(Self::from))
            .chain(rebundle_catalog_core::Rare::iter().map(Self::from))
            .chain(Fault::iter().map(Self::from))
            .chain(Seen::iter().map(Self::from))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<Path, u64>);

impl Coverage {
    pub fn count(&self, path: Path) -> u64 {
        self.0.get(&path).copied().unwrap_or(0)
    }

    pub(crate) fn hit(&mut self, path: impl Into<Path>) {
        self.add(path, 1);
    }

    pub(crate) fn hit_if(&mut self, taken: bool, path: Seen) {
        self.add(path, taken.into());
    }

    pub(crate) fn add(&mut self, path: impl Into<Path>, times: u64) {
        *self.0.entry(path.into()).or_default() += times;
    }

    pub(crate) fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(path, times)| self.add(path, times));
    }
}
