//! What users do in one history. A script follows from its seed alone, and never from an answer, so
//! every driver plays the same one, and any of its steps can be left out.

mod builder;
#[cfg(test)]
mod cases;
pub mod chain;
pub mod declarations;
pub mod export;
pub mod function;
mod generate;
mod named;

use std::fmt;
use std::ops::Range;

use itertools::Itertools;

use self::chain::{Chain, Dataset, blocks_of};
use self::declarations::{Declaration, Heeds};
use self::export::{Export, Folder};
use self::function::{Function, Shape};
pub use self::generate::FIRST_SEED_WITH_DECLARATIONS;

#[derive(Clone, Debug)]
pub struct Script {
    pub chain: Chain,
    pub steps: Vec<Step>,
    pub heeds: Heeds,
}

/// Each dataset has two names to be imported under. Runs write the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::EnumString)]
#[strum(serialize_all = "lowercase")]
pub enum Name {
    Logs,
    Logs2,
    Txs,
    Txs2,
    /// Some `txs`, imported as a lookup.
    List,
    S,
    T,
    U,
}

impl Name {
    pub fn dataset(self) -> Option<Dataset> {
        match self {
            Self::Logs | Self::Logs2 => Some(Dataset::Logs),
            Self::Txs | Self::Txs2 | Self::List => Some(Dataset::Txs),
            Self::S | Self::T | Self::U => None,
        }
    }
}

/// A run's ID. A later step has a higher one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, derive_more::Display)]
#[display("r{_0}")]
pub struct RunNo(pub usize);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Import(Import),
    Declare(Declaration),
    Run {
        id: RunNo,
        function: Function,
        into: Name,
        options: RunOptions,
    },
    Redo {
        id: RunNo,
        of: RunNo,
        options: RunOptions,
    },
    Resume(RunNo),
    Close(RunNo),
    Rollback {
        id: RunNo,
        of: RunNo,
    },
    RestoreTo {
        id: RunNo,
        table: Name,
        to: RunNo,
    },
    Publish {
        table: Name,
        name: Name,
        allow_shrink: bool,
    },
    Drop(Name),
    Restore(Name),
    /// The store loses a file of this bundle.
    Lose {
        table: Name,
        bundle: usize,
    },
    /// `verify`, and then the commands that it prints. If the first is cancelled, no other follows.
    Repair {
        id: RunNo,
        table: Name,
        cancel_after: Option<usize>,
    },
    /// The retention time passes, and the collector runs. Stopped runs can still be resumed.
    Expire,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Import {
    pub name: Name,
    pub export: Export,
    pub mode: Mode,
    /// Names the export's blocks with `--blocks`.
    pub declares_blocks: bool,
    pub allow_missing_shards: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Plain,
    Append,
    Replace,
    /// With `--replace`, from the first block of its export.
    Retract,
    /// Its export may begin before this block.
    FromBlock(u32),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunOptions {
    pub bundles: Option<Range<usize>>,
    pub skip_gaps: bool,
    pub allow_shrink: bool,
    /// The run is cancelled when at most so many bundles have been computed.
    pub cancel_after: Option<usize>,
}

fn flags<const N: usize>(blocks: Option<Range<u32>>, switches: [(bool, &str); N]) -> String {
    let blocks = blocks.map(|it| format!(" --blocks {}:{}", it.start, it.end));
    let switches = switches.into_iter().filter(|it| it.0).map(|it| format!(" --{}", it.1));
    blocks.into_iter().chain(switches).collect()
}

impl Import {
    pub fn dataset(&self) -> Dataset {
        self.name.dataset().expect("only datasets are imported")
    }

    pub fn retracts_from(&self) -> Option<u32> {
        match self.mode {
            Mode::Retract => Some(self.export.blocks.start),
            Mode::FromBlock(block) => Some(block),
            Mode::Plain | Mode::Append | Mode::Replace => None,
        }
    }

    pub fn folder(&self, chain: &Chain) -> Folder {
        self.export.folder(chain, self.dataset())
    }
}

impl RunOptions {
    fn flags(&self, per_bundle: bool) -> String {
        let switches = [
            (self.skip_gaps, "skip-gaps"),
            (self.allow_shrink, "allow-shrink"),
            (per_bundle, "per-bundle"),
        ];
        flags(self.bundles.clone().map(blocks_of), switches)
    }
}

impl Step {
    /// What follows `rebundle`, with `path` for an export's folder or a function's file.
    pub fn command(&self, path: &str) -> Option<String> {
        Some(match self {
            Self::Declare(declaration) => declaration.to_string(),
            Self::Import(import) => {
                let Import { name, export, mode, declares_blocks, allow_missing_shards } = import;
                let from = import.retracts_from();
                let switches = [
                    (*mode == Mode::Append, "append"),
                    (matches!(mode, Mode::Replace | Mode::Retract), "replace"),
                    (from.is_some(), &format!("from-block {}", from.unwrap_or_default())),
                    (*name == Name::List, "lookup"),
                    (*allow_missing_shards, "allow-missing-shards"),
                ];
                let blocks = declares_blocks.then(|| export.blocks.clone());
                format!("import {name} {path}{}", flags(blocks, switches))
            }
            Self::Run { id, function, into, options } => {
                let flags = options.flags(function.shape == Shape::BundleTotal);
                format!("run {path} --into {into} --id {id}{flags}")
            }
            Self::Redo { id, of, options } => {
                format!("redo {of} --id {id}{}", options.flags(false))
            }
            Self::Resume(run) => format!("resume {run}"),
            Self::Close(run) => format!("close {run}"),
            Self::Rollback { id, of } => format!("rollback {of} --id {id}"),
            Self::RestoreTo { id, table, to } => format!("restore {table} --to {to} --id {id}"),
            Self::Publish { table, name, allow_shrink } => {
                let flags = flags(None, [(*allow_shrink, "allow-shrink")]);
                format!("publish {table} --as {name}{flags}")
            }
            Self::Drop(name) => format!("drop {name}"),
            Self::Restore(name) => format!("restore {name}"),
            Self::Repair { table, .. } => format!("verify {table}"),
            Self::Expire => "gc".into(),
            Self::Lose { .. } => return None,
        })
    }

    /// The run that it starts, and the earlier one that it names.
    pub fn runs_mut(&mut self) -> (Option<&mut RunNo>, Option<&mut RunNo>) {
        match self {
            Self::Run { id, .. } | Self::Repair { id, .. } => (Some(id), None),
            Self::Redo { id, of, .. }
            | Self::Rollback { id, of }
            | Self::RestoreTo { id, to: of, .. } => (Some(id), Some(of)),
            Self::Resume(run) | Self::Close(run) => (None, Some(run)),
            _ => (None, None),
        }
    }

    /// The run that it cancels, and after how many bundles at most.
    pub fn cancels(&self) -> Option<(RunNo, usize)> {
        match self {
            Self::Run { id, options: RunOptions { cancel_after, .. }, .. }
            | Self::Redo { id, options: RunOptions { cancel_after, .. }, .. }
            | Self::Repair { id, cancel_after, .. } => Some((*id, (*cancel_after)?)),
            _ => None,
        }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let path = match self {
            Self::Import(Import {
                export: Export { blocks, layout, files, load, flaw }, ..
            }) => {
                let flaw = flaw.iter().map(|flaw| format!(", {flaw:?}")).join("");
                format!("<{blocks:?} in {files} x {layout:?}, load {load}{flaw}>")
            }
            Self::Run { function: Function { shape, sources, plus }, .. } => {
                format!("<{shape:?} of {} + {plus}>", sources.iter().join(", "))
            }
            _ => String::new(),
        };
        f.write_str(&self.command(&path).unwrap_or_default())?;
        match self {
            Self::Lose { table, bundle } => write!(f, "# {table} loses a file of bundle {bundle}")?,
            Self::Repair { id, .. } => write!(f, "  # and its repairs, the first as {id}")?,
            Self::Expire => write!(f, "  # once the retention time has passed")?,
            _ => {}
        }
        self.cancels().map_or(Ok(()), |(_, after)| write!(f, "  # cancelled after {after} bundles"))
    }
}
