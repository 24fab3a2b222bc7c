//! Counts what the histories came upon, so that a quiet oracle is known not to be an idle one.

use std::collections::BTreeMap;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, strum::Display, strum::EnumIter,
)]
#[strum(serialize_all = "snake_case")]
pub enum Scene {
    PlainFirstFill,
    FreeRerun,
    FreeEditOnOneImport,
    FreeOnCompleteImports,
    FreeOnADeclaredReplacement,
    ComparedAndKept,
    PlainPublish,
    EditOnIncompleteImportsRefused,
    IncompleteImportRefused,
    SecondExportRefused,
    OutdatedSourceRefused,
    HintLiftedARunsRefusal,
    HintLiftedAPublishsRefusal,
    HintLiftedAnImportsRefusal,
    DeclarationUndone,
    DoublingImportRefused,
    ShortImportRefused,
    PlaceholdersRefused,
    OverlapTakenOnce,
    Retracted,
    LosingCopyRefused,
    LosingTotalRefused,
    LosingUnionRefused,
    LosingJoinRefused,
    LosingLeftJoinRefused,
    LosingUpdateRefused,
    LossThroughATableRefused,
    LosingBundleSkipped,
    LosingPublishRefused,
    LossByTheUsersWord,
    LossByAnExportThatWasReadBefore,
    OutdatedCopyRefused,
    StoppedHalfway,
    ResumedRunCommitted,
    Redone,
    SecondApplicationRefused,
    RolledBack,
    RestoredToARun,
    UndoUndone,
    UndoneAfterDamage,
    ImportUndone,
    PublishUndone,
    Repaired,
    UpdatesRepaired,
    RepairedAfterItsSourceChanged,
    RepairedAfterExpiry,
    RepairWithoutInputFailed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Scenes(BTreeMap<Scene, u64>);

impl Scenes {
    pub fn of(&self, scene: Scene) -> u64 {
        self.0.get(&scene).copied().unwrap_or(0)
    }

    pub(crate) fn count(&mut self, scene: Scene) {
        self.count_if(true, scene);
    }

    pub(crate) fn count_if(&mut self, happened: bool, scene: Scene) {
        *self.0.entry(scene).or_default() += u64::from(happened);
    }

    pub(crate) fn add(&mut self, other: Self) {
        other.0.into_iter().for_each(|(scene, count)| *self.0.entry(scene).or_default() += count);
    }
}
