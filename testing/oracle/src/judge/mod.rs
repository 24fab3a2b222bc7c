//! Holds what the product did against what it promises.
//!
//! The judge knows the true chain, and none of the product's records. It takes each answer as it
//! comes, and asks whether the rules allow it. Then it compares every row of
//! every table with its own.

mod content;
mod declarations;
mod imports;
mod losses;
mod moves;
mod names;
mod plain;
mod repairs;
mod replacing;
mod runs;
mod undo;
mod version;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use self::content::Content;
use self::declarations::{Declared, Offer};
use self::losses::Loss;
use self::names::Change;
use self::runs::Run;
use self::version::Version;
use crate::Scenes;
use crate::drivers::{End, Outcome, Tables};
use crate::script::chain::{BUNDLES, Chain, Row};
use crate::script::{Name, RunNo, Step};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Broken {
    RunLostRows,
    PublishLostRows,
    ImportLostRows,
    /// A copy or an update took the place of rows that it had not read.
    ChangeDropped,
    OlderRunWon,
    /// A run or an undo was done, and had left out a bundle.
    BundleLeftOut,
    RanOverAGap,
    RowsDoubled,
    ChangeAppliedTwice,
    WrongRows,
    RepairChangedRows,
    RefusalChangedRows,
    PlainImportRefused,
    PlainDeclarationRefused,
    PlainRunRefused,
    PlainUndoRefused,
    PlainRepairRefused,
    PlainPublishRefused,
    /// A refusal printed no command that lifts it, or one that does not.
    UselessHint,
    /// It was done to a table or a run that is not there.
    NonsenseAccepted,
    Panic,
}

#[derive(Clone, Debug, PartialEq, Eq, derive_more::Display)]
#[display("{broken}: {evidence}")]
pub struct Violation {
    pub broken: Broken,
    pub evidence: String,
}

pub type Verdict = Result<(), Violation>;

macro_rules! ensure {
    ($holds:expr, $broken:ident, $($evidence:tt)+) => {
        if !$holds {
            let (broken, evidence) = ($crate::Broken::$broken, format!($($evidence)+));
            return Err($crate::Violation { broken, evidence });
        }
    };
}
use ensure;

type Bundles = [Option<Rc<Content>>; BUNDLES];

#[derive(Default)]
struct Table {
    /// The last is the one that it has, or had when it was dropped or replaced.
    names: Vec<Name>,
    bundles: Bundles,
    /// For an imported source.
    version: Option<Rc<Version>>,
    declared: Declared,
    /// The block of each `--from-block`, oldest first.
    retractions: Vec<u32>,
    /// The table that was published over it.
    replaced_by: Option<usize>,
    /// The values of the chain's rows that its `publish --allow-shrink` took from each table that it replaced.
    given_up: BTreeMap<usize, BTreeSet<i64>>,
    is_damaged: [bool; BUNDLES],
    was_damaged: bool,
    /// Some of its earlier versions may be gone.
    has_expired: bool,
}

pub struct Judge<'a> {
    chain: &'a Chain,
    /// All that ever were. A table's place here is its identity.
    tables: Vec<Table>,
    names: BTreeMap<Name, usize>,
    changes: BTreeMap<Name, Vec<Change>>,
    runs: BTreeMap<RunNo, Run>,
    offers: Vec<Offer>,
    /// What the tables hold after the step that is being judged.
    seen: Tables,
    pub scenes: Scenes,
}

impl<'a> Judge<'a> {
    pub fn new(chain: &'a Chain) -> Self {
        let (tables, names, changes, runs, offers, seen, scenes) = Default::default();
        Self { chain, tables, names, changes, runs, offers, seen, scenes }
    }

    /// `seen` is what the tables hold after the step.
    pub fn judge(&mut self, step: &Step, outcome: &Outcome, seen: &Tables) -> Verdict {
        self.seen = seen.clone();
        match step {
            Step::Import(import) => self.import(import, outcome),
            Step::Declare(declaration) => self.declare(declaration, outcome),
            Step::Run { id, function, into, options } => {
                self.run(*id, function, *into, options, outcome)
            }
            Step::Redo { id, of, options } => self.redo(*id, *of, options, outcome),
            Step::Resume(run) => self.resume(*run, outcome),
            Step::Close(_) => Ok(()),
            Step::Rollback { id, of } => self.rollback(*id, *of, outcome),
            Step::RestoreTo { id, table, to } => self.restore_to(*id, *table, *to, outcome),
            Step::Publish { table, name, allow_shrink } => {
                self.publish(*table, *name, *allow_shrink, outcome)
            }
            Step::Drop(name) => self.drop_name(*name, outcome),
            Step::Restore(name) => self.restore_name(*name, outcome),
            Step::Lose { table, bundle } => self.lose(*table, *bundle, outcome),
            Step::Repair { table, cancel_after, .. } => {
                self.repair(*table, cancel_after.is_some(), outcome)
            }
            Step::Expire => {
                self.tables.iter_mut().for_each(|table| table.has_expired = true);
                Ok(())
            }
        }?;
        let broken = match step {
            Step::Repair { .. } => Broken::RepairChangedRows,
            _ if outcome.end == End::Refused => Broken::RefusalChangedRows,
            Step::Resume(run) if !self.runs.contains_key(run) => Broken::RepairChangedRows,
            _ => Broken::WrongRows,
        };
        self.compare(seen).map_err(|evidence| Violation { broken, evidence })
    }

    fn compare(&mut self, seen: &Tables) -> Result<(), String> {
        if !seen.keys().eq(self.names.keys()) {
            return Err(format!("the tables are {:?}, not {:?}", seen.keys(), self.names.keys()));
        }
        for (name, bundles) in seen {
            let table = &mut self.tables[self.names[name]];
            for (bundle, rows) in bundles.iter().enumerate() {
                let due = rows_of(&table.bundles[bundle]);
                match rows {
                    Some(rows) if **rows == *due => table.is_damaged[bundle] = false,
                    Some(rows) => {
                        let same = rows.iter().zip(due).take_while(|(a, b)| a == b).count();
                        return Err(format!(
                            "bundle {bundle} of {name} has {} rows with {:?}, not {} with {:?}",
                            rows.len(),
                            rows.get(same),
                            due.len(),
                            due.get(same)
                        ));
                    }
                    None if table.is_damaged[bundle] => {}
                    None => return Err(format!("bundle {bundle} of {name} lacks a file")),
                }
            }
        }
        Ok(())
    }

    fn create(&mut self, name: Name) -> usize {
        self.tables.push(Table::default());
        self.name(self.tables.len() - 1, name);
        self.tables.len() - 1
    }

    fn name(&mut self, table: usize, name: Name) {
        self.names.insert(name, table);
        self.tables[table].names.push(name);
        self.tables[table].replaced_by = None;
    }

    /// For a replacement that was carried out.
    fn allow(&mut self, loss: Loss, broken: Broken) -> Verdict {
        match loss {
            Loss::Evident(evidence) => return Err(Violation { broken, evidence }),
            Loss::Excused(assumption) => self.scenes.count(assumption),
            Loss::None => {}
        }
        Ok(())
    }
}

fn rows_of(content: &Option<Rc<Content>>) -> &[Row] {
    content.as_ref().map_or(&[], |content| &content.rows)
}

/// Whether a tenth of the rows is left, or less.
fn shrinks(before: &[Option<Rc<Content>>], after: &[Option<Rc<Content>>]) -> bool {
    let [before, after]: [usize; 2] =
        [before, after].map(|it| it.iter().map(|it| rows_of(it).len()).sum());
    before > 0 && after <= before / 10
}

/// For a step whose table or run is not there.
fn refuse(outcome: &Outcome) -> Verdict {
    ensure!(outcome.end == End::Refused, NonsenseAccepted, "it names something that is not there");
    Ok(())
}
