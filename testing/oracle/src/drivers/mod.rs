//! The ways to play a script on the product. A driver decides nothing and judges nothing.

mod command_line;
mod files;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::rc::Rc;

use self::command_line::CommandLine;
use crate::script::chain::{BUNDLES, Chain, Row};
use crate::script::{Name, Step};

/// With this much room, scratch folders go on the RAM disk.
const FOLDER_BYTES: u64 = 1 << 30;

/// What a script is played on.
#[derive(Clone, Debug)]
pub enum Product {
    /// A new cluster of this binary, through its commands, with Parquet files and SQL.
    Binary(PathBuf),
}

impl Product {
    pub(crate) fn start<'a>(&self, chain: &'a Chain) -> Box<dyn Driver + 'a> {
        match self {
            Self::Binary(binary) => Box::new(CommandLine::start(binary, chain)),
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
    /// The bundles that a run has committed so far.
    pub committed: BTreeSet<usize>,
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

    fn of_run(is_done: bool, is_resumable: bool, committed: BTreeSet<usize>, said: String) -> Self {
        let end = match (is_done, is_resumable) {
            (true, _) => End::Done,
            (false, true) => End::Stopped,
            (false, false) => End::Failed,
        };
        Self { end, committed, said, ..Self::default() }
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
