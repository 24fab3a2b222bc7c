//! What users do. Like the real client, they repeat a request until it has a definite answer.

use std::collections::BTreeMap;

use rebundle_catalog_core::{Command, Edit, PagedImport, read, restore};
use rebundle_model::api::tables::Import;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::{Listing, SourceFile};
use rebundle_model::{BlockRange, BundleId, BundleSet, Problem, ProblemKind, RunSeq, TableId};

use crate::coverage::Seen;
use crate::dice::Dice;
use crate::env::{Env, Event, Role};
use crate::function::BLOCK_COLUMN;
use crate::histories::HELD_UP;
use crate::nodes::{catalog, scheduler};
use crate::scenario::{Deed, SOURCE, Scenario, name};

#[derive(Default)]
pub struct Users {
    /// Each deed, until it is answered.
    deeds: Vec<Option<Deed>>,
    tried: Vec<bool>,
    /// The revision that each cancel, resume and close names.
    revisions: BTreeMap<usize, u64>,
    /// The number that each submit names in every try.
    reserved: BTreeMap<usize, RunSeq>,
}

impl Users {
    pub fn are_waiting(&self) -> bool {
        self.deeds.iter().any(Option::is_some)
    }

    pub fn first_revision(&mut self, deed: usize, seen: u64) -> u64 {
        *self.revisions.entry(deed).or_insert(seen)
    }

    pub fn reserved(&self, deed: usize) -> RunSeq {
        self.reserved[&deed]
    }

    pub fn waiting(&self) -> Vec<&Deed> {
        self.deeds.iter().flatten().collect()
    }
}

impl Env<'_> {
    pub fn plan(&mut self, ms: u64, deed: Deed) {
        self.after(ms, Event::Try(self.users.deeds.len()));
        self.users.deeds.push(Some(deed));
        self.users.tried.push(false);
    }

    pub fn try_deed(&mut self, index: usize) {
        let Some(deed) = self.users.deeds[index].clone() else { return };
        self.note(format_args!("    {deed:?}"));
        let is_retry = std::mem::replace(&mut self.users.tried[index], true);
        let patience = self.dice.spread(500..=8000);
        self.after(patience, Event::Try(index));
        let edit = match deed {
            Deed::Submit { run, user, .. } if !self.users.reserved.contains_key(&index) => {
                // Some submits name no number, and the scheduler reserves one when they arrive.
                // They may be refused, and a crowd needs all its runs, as the last refresh needs the last fixes.
                let on_arrival = (self.scenario.seed + index as u64).is_multiple_of(8)
                    && !self.scenario.is_crowd()
                    && !self.scenario.is_before_last_refresh(&run);
                self.oracle.submit_began(index);
                if on_arrival {
                    self.oracle.submit_sent(index);
                }
                let ms = if on_arrival { self.submit_travels() } else { 1 };
                return self.tell_catalog(
                    ms,
                    index,
                    Command::Reserve { run, user, on_arrival, key: None },
                );
            }
            Deed::Submit { .. } => {
                self.oracle.coverage.hit_if(is_retry, Seen::SubmitRetried);
                return self.send_submit(index, deed);
            }
            Deed::Cancel(_) | Deed::Resume(_) | Deed::Close(_) | Deed::Refresh(_) => {
                return self.tell_scheduler(1, index, deed);
            }
            Deed::Withdraw(run) => {
                self.oracle.withdrawing(index, &run);
                return self.tell_catalog(
                    1,
                    index,
                    Command::Withdraw { run, owner: None, up_to: None },
                );
            }
            Deed::Import { .. } | Deed::Append => Edit::Import {
                name: name(SOURCE),
                import: PagedImport::new(match deed {
                    Deed::Import { edition } => source(self.scenario, edition),
                    _ => appended(self.scenario, &self.catalog_state.records),
                })
                .expect("it is sound")
                .into(),
                stamps: Default::default(),
                new_table: TableId(self.dice.uuid()),
                data_bucket: "data".into(),
            },
            Deed::Publish { table, name } => {
                Edit::Publish { table, name, allow_shrink: !index.is_multiple_of(4) }
            }
            Deed::Drop(table) => Edit::Drop(table),
            Deed::Restore(name) => {
                let other = restore::other_name(&self.catalog_state.records, &name)
                    .expect("it can be read");
                Edit::Restore { name, other, data_bucket: "data".into() }
            }
            // A late retry must not bring the faults back.
            Deed::SetFaults(_) if !self.is_stormy() => Edit::SetFaults(Default::default()),
            Deed::SetFaults(faults) => Edit::SetFaults(faults),
        };
        let seen = read::revision(&self.catalog_state.records).expect("it can be read");
        self.tell_catalog(1, index, Command::Edit(edit, seen));
    }

    fn tell_catalog(&mut self, ms: u64, index: usize, command: Command) {
        if let Some(pid) = self.any_process(Role::Catalog) {
            self.post(ms, pid, catalog::Input::Deed(index, command));
        }
    }

    fn tell_scheduler(&mut self, ms: u64, index: usize, deed: Deed) {
        if let Some(pid) = self.any_process(Role::Scheduler) {
            self.post(ms, pid, scheduler::Input::Deed(index, deed));
        }
    }

    /// The user sends the submit, unless an earlier try has brought a number.
    pub fn reserved(&mut self, index: usize, seq: RunSeq) {
        if let Some(deed @ Deed::Submit { run, .. }) = &self.users.deeds[index].clone()
            && *self.users.reserved.entry(index).or_insert(seq) == seq
        {
            self.oracle.reserved(index, run, seq);
            self.send_submit(index, deed.clone());
        }
    }

    fn send_submit(&mut self, index: usize, deed: Deed) {
        self.oracle.submit_sent(index);
        let is_held_up = matches!(&deed, Deed::Submit { run, .. } if run.as_str() == HELD_UP);
        let until = if is_held_up { self.scenario.storm_ms * 3 / 4 } else { 0 };
        let ms = self.submit_travels().max(until.saturating_sub(self.now));
        self.tell_scheduler(ms, index, deed);
    }

    /// Some are held up, at most until the faults end. The last run into a crowd must come last.
    fn submit_travels(&mut self) -> u64 {
        if !self.is_stormy() || self.scenario.is_crowd() || !self.dice.chance(0.2) {
            return 1;
        }
        self.hit(Seen::SubmitHeldUp);
        self.dice.spread(100..=10_000).min(self.scenario.storm_ms - self.now)
    }

    /// An answer is on its way to the user. It may not get there.
    pub fn answer(&mut self, index: usize, refusal: Option<&Problem>) {
        let kind = refusal.map(|problem| problem.kind);
        let sets_faults = matches!(self.users.deeds[index], Some(Deed::SetFaults(_)));
        let tries_again = match kind {
            Some(ProblemKind::Unavailable) => true,
            // The call that ends the faults may have been overtaken by one that set them.
            Some(ProblemKind::Conflict) if sets_faults => true,
            Some(_) => self.is_stormy() && self.dice.chance(0.6),
            None => false,
        };
        if !tries_again && !self.dice.chance(self.rates.lost_message) {
            self.users.deeds[index] = None;
        }
    }
}

/// The first edition, whose last bundle has one file of 20 blocks for each version.
fn appended(scenario: &Scenario, records: &dyn rebundle_catalog_core::Records) -> Import {
    let present =
        rebundle_catalog_core::read::find_table(records, &name(SOURCE)).expect("it is readable");
    let (mut import, last) = (source(scenario, 0), BundleId(scenario.bundles - 1).first_block());
    let (mut files, model) = (import.listing.files.clone(), import.listing.files[0].clone());
    files.retain(|it| it.blocks.start < last);
    files.iter_mut().for_each(|it| it.blocks.end = it.blocks.end.min(last));
    let starts = (last..).step_by(20).take(1 + present.map_or(0, |it| it.version.0 as usize));
    files.extend(starts.map(|start| {
        let (key, blocks) =
            (format!("logs/tip/{start}.parquet"), BlockRange { start, end: start + 20 });
        SourceFile { key, bytes: 50_000, rows: 50, blocks, ..model.clone() }
    }));
    let covered = BlockRange { start: 0, end: files[files.len() - 1].blocks.end };
    import.listing = Listing::new(&rebundle_model::Coverage::exactly(covered.into()), files);
    import
}

/// Some files are empty, some bundles have two, and some files reach into the next bundle.
fn source(scenario: &Scenario, edition: u64) -> Import {
    let mut dice = Dice::new(scenario.seed, 2 + edition);
    let mut files = Vec::new();
    for bundle in (0..scenario.bundles).map(BundleId) {
        for part in 0..dice.pick(&[1, 1, 1, 2]) {
            let rows = dice.pick(&[0, 1, 50, 1000, 1000, 1000, 20_000]);
            let BlockRange { start, end } = bundle.blocks();
            files.push(SourceFile {
                bucket: "chain".into(),
                key: format!("logs/{edition}/{bundle}-{part}.parquet"),
                bytes: rows * 1000,
                rows,
                footer_crc: None,
                origin: Default::default(),
                etag: "imported".into(),
                blocks: BlockRange { start, end: end + dice.pick(&[0, 0, 0, 500]) },
            });
        }
    }
    let covered: BundleSet = (0..scenario.bundles).map(BundleId).collect();
    Import {
        columns: vec![SourceColumn::new(BLOCK_COLUMN, "UInt64")],
        block_column: BLOCK_COLUMN.into(),
        listing: Listing::whole(covered, files),
    }
}
