//! The ways to play a script on the product. A driver decides nothing and judges nothing.

mod command_line;
mod compared;
mod files;
mod in_process;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::rc::Rc;

use rebundle_catalog_core::Sabotaged;
use rebundle_model::api::runs::BundleState;

use self::command_line::CommandLine;
use self::compared::Compared;
pub use self::in_process::InProcess;
use crate::script::chain::{BUNDLE_BLOCKS, BUNDLES, Chain, Row};
use crate::script::{Name, Step};

/// With this much room, scratch folders go on the RAM disk.
const FOLDER_BYTES: u64 = 1 << 30;

/// What a script is played on.
#[derive(Clone, Debug)]
pub enum Product {
    /// A new cluster of this binary, through its commands, with Parquet files and SQL.
    Binary(PathBuf),
    /// The imports, catalog and scheduler of this build, in one thread.
    InProcess(Sabotaged),
    /// Both, which must agree on every outcome and row. The binary is of this build.
    Compared(PathBuf),
}

impl Product {
    pub(crate) fn start<'a>(&self, chain: &'a Chain) -> Box<dyn Driver + 'a> {
        match self {
            Self::Binary(binary) => Box::new(CommandLine::start(binary, chain)),
            Self::Compared(binary) => Box::new(Compared::start(binary, chain)),
            Self::InProcess(sabotaged) => Box::new(InProcess::start(*sabotaged, chain)),
        }
    }
}

pub trait Driver {
    /// Returns once every run that the step began has ended.
    fn perform(&mut self, step: &Step) -> Outcome;

    fn read(&mut self) -> Tables;
}

/// Each bundle's rows in order, or nothing if one of its files is gone.
pub type Tables = BTreeMap<Name, [Option<Rc<[Row]>>; BUNDLES]>;

/// What the user is told.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    pub end: End,
    /// All of a run's.
    pub bundles: BTreeSet<usize>,
    /// Those that it has committed so far.
    pub committed: BTreeSet<usize>,
    pub superseded: BTreeSet<usize>,
    /// An import has raised its source's version.
    pub is_new_version: bool,
    /// The cause, unless it is done.
    pub said: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum End {
    #[default]
    Done,
    Refused,
    /// Failed or cancelled, and can be resumed.
    Stopped,
    /// For good.
    Failed,
}

impl Outcome {
    fn refused(said: impl ToString) -> Self {
        Self { end: End::Refused, said: said.to_string(), ..Self::default() }
    }

    /// With each bundle's first block, and its state.
    fn of_run(
        is_done: bool,
        is_resumable: bool,
        states: &[(u64, BundleState)],
        said: String,
    ) -> Self {
        let end = match (is_done, is_resumable) {
            (true, _) => End::Done,
            (false, true) => End::Stopped,
            (false, false) => End::Failed,
        };
        let bundle = |(block, _): &(u64, BundleState)| (block / u64::from(BUNDLE_BLOCKS)) as usize;
        let [committed, superseded] = [BundleState::Committed, BundleState::Superseded]
            .map(|state| states.iter().filter(|it| it.1 == state).map(bundle).collect());
        Self {
            end,
            bundles: states.iter().map(bundle).collect(),
            committed,
            superseded,
            said,
            ..Self::default()
        }
    }

    /// Of several commands, all of which are carried out: the first that is not done.
    fn of_all(outcomes: impl Iterator<Item = Self>) -> Self {
        outcomes.fold(Self::default(), |all, next| if all.end == End::Done { next } else { all })
    }
}

/// The ID of one of a step's repairs. Only the first can be cancelled, and so resumed.
fn repair_id(step: &str, number: usize) -> String {
    if number == 0 { step.to_owned() } else { format!("{step}-{number}") }
}
