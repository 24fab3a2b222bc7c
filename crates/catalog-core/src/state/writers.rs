//! The record of each run that has written a target. [`crate::lineage::history`] says what they add up to.

use rebundle_model::flow::Drift;
use rebundle_model::plan::Dialect;
use rebundle_model::refresh::Ask;
use rebundle_model::{BundleSet, RunId, RunSeq, TableId, TableName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::keys;
use crate::state::keys::Key;
use crate::state::marks::Input;
use crate::state::records::Run;
use crate::state::remakes::Remade;

/// One run in its target's history. It outlasts the table, and only its meaning can change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Writer {
    pub run: RunId,
    pub seq: RunSeq,
    pub bundles: BundleSet,
    pub act: Act,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "nearly every run has a function")]
pub enum Act {
    Function(Recipe),
    /// Undoes that run. If it was a rollback or a restore, that brings back what it undid.
    Rollback(RunSeq),
    /// Undoes all that has happened since that run.
    Restore(RunSeq),
}

/// What a function run makes its rows with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Recipe {
    pub digest: String,
    /// Whether `--per-bundle` had a say in its rows. None if that is not known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub per_bundle: Option<bool>,
    /// It reads its own target, so its rows rest on those that they replace.
    pub is_update: bool,
    pub inputs: Vec<Input>,
    /// The tables that it read whole, with the marks of all their rows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub whole: Vec<Input>,
    /// Of its `inputs`. None if they were not recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Vec<TableId>>>)]
    pub arms: Option<rebundle_model::ends::Arms>,
    /// The run of this table whose function it applies again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub redo_of: Option<RunSeq>,
    /// The run that it redoes, if that is known to have written another table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub redo_from: Option<RunId>,
    /// It makes that run's damaged rows again, and so its own are no newer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_repair: bool,
    #[serde(default, skip_serializing_if = "Dialect::is_default")]
    pub dialect: Dialect,
    /// The [meaning](Dialect::meaning) that its rows were made under.
    #[serde(default)]
    pub meaning: u32,
    /// None if that is not known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asked: Option<Ask>,
    /// Without an ask, whether `now()` may have a say in its rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub may_read_clock: Option<bool>,
    /// Its last bundle was the last that one of its sources had.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_at_tip: bool,
    /// Though at that tip, it named an end that the table's earlier sources passed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stops_short: bool,
    /// Though not at that tip, it named an end that neither the table nor its earlier sources passed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_at_former_tip: bool,
    /// Of its rows' blocks.
    #[serde(default, skip_serializing_if = "Drift::is_unknown")]
    pub drift: Drift,
    /// Those of the `whole` tables that are known only to have chosen its rows, and to have given them no values.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub filters: Vec<TableName>,
    /// None if they were not recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edges: Option<Edges>,
    /// The later bundles that its table had lost by then, or had only from retracted blocks.
    #[serde(default, skip_serializing_if = "BundleSet::is_empty")]
    pub gone: BundleSet,
    /// It could write nothing before this block, since a source had been pruned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pruned_until: Option<u64>,
    /// The table's other bundles that it found stale in an input that moves rows.
    #[serde(default, skip_serializing_if = "BundleSet::is_empty")]
    pub left_behind: BundleSet,
    /// The bundles that a source whose rows move had yet to write, when it was read.
    #[serde(default, skip_serializing_if = "BundleSet::is_empty")]
    pub unwritten_input: BundleSet,
    /// For an update, the remakes whose rows it read.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub builds_on: Vec<Remade>,
}

/// Why a run's bundles may begin and end where they do, whatever its user wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Edges {
    /// One of its sources had no earlier bundle.
    pub is_at_start: bool,
    /// It could not have written the next bundle, since one input lagged behind another.
    pub is_held_up: bool,
}

/// A function run, kept under its function's digest. Unlike its [`Writer`], it outlasts its table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Application {
    pub table: TableId,
    pub seq: RunSeq,
    pub bundles: BundleSet,
}

impl Application {
    /// With each of its keys. None for an undo.
    pub(crate) fn of(run: &Run) -> impl Iterator<Item = (Key<Self>, Self)> {
        let (table, seq) = (run.opened.table, run.opened.seq);
        let hashes =
            hashes(&run.digest).filter(|_| run.rolls_back.is_none() && run.remakes.is_none());
        hashes.map(move |it| {
            (keys::application(it, seq), Self { table, seq, bundles: run.bundles.clone() })
        })
    }
}

/// The parts of a run's digest. The first covers its function and all that the check fixed for it.
/// If the check fixed anything, a second may cover its function alone, a third its packages, and a fourth
/// what the first would have in stored format 6.
pub(crate) fn hashes(digest: &str) -> impl Iterator<Item = &str> {
    digest.split('+')
}

/// Whether runs with these digests have one function, whatever columns and packages each got.
pub(crate) fn is_one_function(digest: &str, other: &str) -> bool {
    hashes(digest).any(|own| hashes(other).any(|its| own == its))
}

/// Whether they also got the same columns and packages, and so make the same rows.
pub(crate) fn is_one_build(digest: &str, other: &str) -> bool {
    let was = |new, old| hashes(old).count() == 2 && hashes(new).nth(3) == hashes(old).next();
    hashes(digest).next() == hashes(other).next() || was(digest, other) || was(other, digest)
}

impl Recipe {
    /// Whether this release gives its function the meaning that made its rows.
    pub fn has_present_meaning(&self) -> bool {
        self.meaning == self.dialect.meaning()
    }

    /// Whether just one of the two took each bundle by itself. Where that was not recorded, it shows in
    /// the tables that they read whole.
    pub(crate) fn has_another_scope(&self, other: &Self) -> bool {
        let reads_more = |a: &Self, b: &Self| {
            let has = |all: &[Input], own: &Input| all.iter().any(|it| it.name == own.name);
            b.per_bundle != Some(false)
                && a.whole.iter().any(|it| has(&b.inputs, it) && !has(&b.whole, it))
        };
        match self.per_bundle.zip(other.per_bundle) {
            Some((own, its)) => own != its,
            None => reads_more(self, other) || reads_more(other, self),
        }
    }

    /// However it read them. A table that it read in both ways comes twice.
    pub fn tables(&self) -> impl Iterator<Item = &Input> + Clone {
        self.inputs.iter().chain(&self.whole)
    }

    /// Each with whether it was read whole.
    pub(crate) fn reads(&self) -> impl Iterator<Item = (&Input, bool)> {
        self.tables().enumerate().map(|(at, it)| (it, at >= self.inputs.len()))
    }
}

impl Writer {
    /// An undo has none.
    pub fn inputs(&self) -> &[Input] {
        self.recipe().map_or(&[], |it| &it.inputs)
    }

    pub fn recipe(&self) -> Option<&Recipe> {
        match &self.act {
            Act::Function(recipe) => Some(recipe),
            Act::Rollback(_) | Act::Restore(_) => None,
        }
    }
}
