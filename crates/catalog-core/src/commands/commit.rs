//! Commits and asks.
//!
//! A job gets one outcome, for good. The recorded outcome is looked at first, then the run order,
//! then the files to swap in, and the swap is in the same transaction as all three.

mod ruling;
pub mod trials;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use itertools::chain;
use rebundle_model::catalog_link::{Commit, JobAnswer};
use rebundle_model::job::{Manifest, Outcome};
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleId, JobId, RunId, TableId, UnixMillis};

use self::ruling::Ruling;
use crate::commands::evolution::Makers;
use crate::commands::remake::Setbacks;
use crate::commands::{remake, repair, runs, undo};
use crate::guards::chains::Orphans;
use crate::guards::erasure::Swaps;
use crate::guards::staged::{Checked, ToCheck, Verdict};
use crate::lineage::history::History;
use crate::state::paged::pages_of;
use crate::state::records::{
    Content, Held, Job, Jobs, Progress, Run, Standing, StepKind, Table, TableKind, files_of,
};
use crate::state::store::{Changing, Typed};
use crate::state::summaries::Extent;
use crate::state::txn::Txn;
use crate::state::{keys, load, summaries};
use crate::{Note, Rare, Records, Result, Sabotaged};

/// The runs and tables of one request, each decoded and stored once however many jobs it has.
pub struct CommitTxn<'t, 'a> {
    txn: &'t mut Txn<'a>,
    sabotaged: Sabotaged,
    runs: BTreeMap<RunId, (Run, Progress)>,
    /// Lacks purged tables, whose runs are all closed.
    tables: BTreeMap<TableId, Table>,
    /// Only for tables where one of the commits needs more than the order of two runs.
    histories: BTreeMap<TableId, History>,
    /// For each run that reads its own target, the version that it reads.
    updates: BTreeMap<RunId, TableVersion>,
    makers: Makers,
    setbacks: Setbacks,
    orphans: Orphans,
    erasure: Swaps,
    /// The swaps that their tables' summaries do not show yet.
    swapped: BTreeMap<TableId, BTreeMap<BundleId, Extent>>,
}

impl<'t, 'a> CommitTxn<'t, 'a> {
    pub fn load(
        txn: &'t mut Txn<'a>,
        sabotaged: Sabotaged,
        commits: &[Commit],
        asks: &[JobId],
    ) -> Result<Self> {
        let jobs = || commits.iter().map(|commit| &commit.job).chain(asks);
        let runs = load::runs(txn, jobs().map(|job| &job.run))?;
        let tables = txn.find_many(runs.values().map(|(run, _)| keys::table(run.opened.table)))?;
        let tables: BTreeMap<_, _> =
            tables.into_iter().flatten().map(|table| (table.id, table)).collect();
        let bundles = commits.iter().filter_map(|Commit { job, .. }| {
            Some((runs.get(&job.run)?.0.opened.table, job.bundle))
        });
        let partitions = bundles.clone().map(|(table, it)| keys::partition(table, it));
        let partitions = Vec::from_iter(partitions);
        let outcomes = Vec::from_iter(jobs().map(|job| keys::jobs(&job.run, job.bundle)));
        let next = |it: &Table| keys::step(it.id, TableVersion(it.version.0 + 1));
        let steps = Vec::from_iter(tables.values().filter(|_| !commits.is_empty()).map(next));
        let pages = chain!(pages_of(&outcomes), pages_of(&partitions), pages_of(&steps));
        txn.preload(pages.chain(summaries::keys_above(bundles).map(Into::into)))?;
        txn.open(outcomes)?;
        txn.open(partitions)?;
        txn.open(commits.iter().filter_map(|Commit { job, .. }| {
            let (run, _) = runs.get(&job.run).filter(|(run, _)| run.remakes.is_some())?;
            Some(keys::last_remakes(run.opened.table, job.bundle))
        }))?;
        let (histories, updates, makers, setbacks, erasure, swapped) = Default::default();
        let mut loaded = Self {
            txn,
            sabotaged,
            runs,
            tables,
            histories,
            updates,
            makers,
            setbacks,
            orphans: Orphans::default(),
            erasure,
            swapped,
        };
        loaded.load_histories(commits)?;
        loaded.load_origins(commits)?;
        let jobs =
            commits.iter().filter_map(|it| Some((&it.job, &loaded.runs.get(&it.job.run)?.0)));
        loaded.erasure.preload(loaded.txn, jobs.filter(|(_, run)| run.rolls_back.is_none()))?;
        Ok(loaded)
    }

    /// Reads nothing more for a request of ordinary runs that nothing newer has overtaken.
    fn load_histories(&mut self, commits: &[Commit]) -> Result<()> {
        let (mut entangled, mut newer) = (BTreeSet::new(), BTreeSet::new());
        // A repair that is in the history may take a bundle in this very request, ahead of a run
        // that was sent before it. Any other names the runs behind rows that it cannot make.
        let repairs =
            self.runs.values().filter(|(run, its)| run.repairs.is_some() || its.repairs.is_some());
        entangled.extend(repairs.map(|(run, _)| run.opened.table));
        for (id, (run, _)) in self.runs.iter().filter(|(_, (run, _))| run.builds_on_target()) {
            entangled.insert(run.opened.table);
            let read =
                self.txn.find(&keys::table_use(run.opened.table, id))?.and_then(|it| it.pins);
            self.updates
                .extend(read.filter(|_| run.rolls_back.is_none()).map(|it| (id.clone(), it)));
        }
        let opened =
            || commits.iter().filter_map(|it| Some((&it.job, &self.runs.get(&it.job.run)?.0)));
        let is_newest = |job: &JobId, run: &Run| {
            let kind = self.tables.get(&run.opened.table).map(|table| &table.kind);
            matches!(kind, Some(TableKind::Target(target)) if target.newest_run == job.run)
        };
        for (job, run) in opened().filter(|(job, run)| !is_newest(job, run)) {
            let held = self.txn.find(&keys::partition(run.opened.table, job.bundle))?;
            newer.extend(held.filter(|held| held.seq > run.opened.seq).map(|held| held.job.run));
        }
        for (run, _) in load::runs(self.txn, newer.iter())?.values() {
            let writer = self.txn.find(&keys::writer(run.opened.table, run.opened.seq))?;
            let is_repair = writer.is_some_and(|it| it.recipe().is_some_and(|it| it.is_repair));
            let may_keep_rows = run.builds_on_target() || is_repair || run.remakes.is_some();
            entangled.extend(may_keep_rows.then_some(run.opened.table));
        }
        for table in entangled {
            self.histories.insert(table, History::load(self.txn, table)?);
        }
        let undoing = opened().filter(|(_, run)| run.rolls_back.is_some());
        let due = undoing.map(|(job, run)| (&self.histories[&run.opened.table], job.bundle));
        undo::preload(self.txn, due)
    }

    /// The jobs that staged the files which these commits would keep.
    fn load_origins(&mut self, commits: &[Commit]) -> Result<()> {
        let keeping = commits.iter().filter(|it| matches!(it.manifest, Manifest::Unchanged(_)));
        let partitions = keeping.filter_map(|Commit { job, .. }| {
            Some(keys::partition(self.runs.get(&job.run)?.0.opened.table, job.bundle))
        });
        let held = self.txn.find_many(partitions)?.into_iter().flatten();
        let origins = held.filter_map(|held| Some(held.content?.staged_by));
        self.txn.open(origins.map(|job| keys::jobs(&job.run, job.bundle)))
    }

    /// The files that this commit would swap in, if only they stand between it and a swap.
    pub fn would_swap(&self, commit: &Commit) -> Result<Option<ToCheck>> {
        Ok(match self.rule(commit)? {
            Ruling::Swap { held, content, comparison } => {
                let files = files_of(content.as_ref()).to_vec();
                let is_read = match commit.manifest {
                    Manifest::Unchanged(_) => true,
                    // Files that the bundle has either way cannot make it worse.
                    Manifest::Restore => files != files_of(held.and_then(|it| it.content).as_ref()),
                    Manifest::Files(_) | Manifest::Digested { .. } | Manifest::Yield => false,
                };
                Some(ToCheck { files, is_read, is_seen: false, comparison })
            }
            Ruling::Answer(_) | Ruling::Refuse(_) | Ruling::Cede(_) => None,
        })
    }

    pub fn commit(&mut self, commit: &Commit, checked: Option<&Checked>) -> Result<JobAnswer> {
        let (job, ruling) = (&commit.job, self.rule(commit)?);
        // What is held, or what a rollback would put back, may have changed during the check.
        let verdict = match (&ruling, checked) {
            (
                Ruling::Swap { content, comparison: due, .. },
                Some(Checked { files, comparison, verdict }),
            ) if files == files_of(content.as_ref()) && comparison == due => verdict,
            _ => &Verdict::Unchecked,
        };
        let (outcome, content) = match (ruling, verdict) {
            (Ruling::Answer(answer), _) => {
                match &answer {
                    JobAnswer::Rejected(why) => {
                        self.txn.note(Note::Rejected(job.clone(), why.clone()));
                    }
                    JobAnswer::Recorded(Outcome::Abandoned) => {
                        self.txn.rare(Rare::CommitAfterClose);
                    }
                    JobAnswer::Recorded(_)
                    | JobAnswer::Open
                    | JobAnswer::Deferred
                    | JobAnswer::Doubted => self.txn.rare(Rare::CommitRepeated),
                }
                return Ok(answer);
            }
            (Ruling::Refuse(outcome), _) => (outcome, None),
            (Ruling::Cede(by), _) => {
                let (run, progress) = self.runs.get_mut(&job.run).expect("the run was ruled on");
                progress.first_swap.get_or_insert(self.tables[&run.opened.table].version);
                (Outcome::Superseded { by }, None)
            }
            (Ruling::Swap { .. }, Verdict::Bad(why)) => {
                (Outcome::Failed { reason: why.clone() }, None)
            }
            (Ruling::Swap { .. }, Verdict::Hidden(why)) => {
                (Outcome::Unverified { reason: why.clone() }, None)
            }
            (Ruling::Swap { .. }, Verdict::Short(why)) => {
                (Outcome::Conflicted { reason: why.clone() }, None)
            }
            (Ruling::Swap { .. }, Verdict::Suspect) => {
                self.txn.rare(Rare::FileSuspected);
                return Ok(JobAnswer::Doubted);
            }
            (Ruling::Swap { .. }, Verdict::Unchecked) => {
                self.txn.rare(Rare::FileUnchecked);
                return Ok(JobAnswer::Open);
            }
            (Ruling::Swap { held, mut content, .. }, Verdict::Sound) => {
                self.swap(job, held, &mut content)?;
                (Outcome::Committed { rows: content.as_ref().map_or(0, Content::rows) }, content)
            }
        };
        self.record(commit, outcome.clone(), content)?;
        Ok(JobAnswer::Recorded(outcome))
    }

    pub fn ask(&mut self, job: &JobId) -> Result<JobAnswer> {
        let Some((run, progress)) = self.runs.get(&job.run) else { return Ok(unknown_run(job)) };
        let jobs = self.txn.find(&keys::jobs(&job.run, job.bundle))?;
        Ok(match run.standing(progress, jobs.as_ref(), job) {
            Standing::Recorded(recorded) => JobAnswer::Recorded(recorded.outcome.clone()),
            Standing::Abandoned => JobAnswer::Recorded(Outcome::Abandoned),
            Standing::Unknown(why) => JobAnswer::Rejected(why),
            Standing::Open => {
                self.txn.rare(Rare::AskedWhileOpen);
                JobAnswer::Open
            }
        })
    }

    /// Writes back what the commits changed.
    pub fn store(mut self) -> Result<()> {
        for (id, (_, progress)) in &self.runs {
            self.txn.put(keys::progress(id), progress);
        }
        for table in self.tables.values() {
            self.txn.put(keys::table(table.id), table);
        }
        self.summarise()
    }

    fn summarise(&mut self) -> Result<()> {
        let swapped = std::mem::take(&mut self.swapped);
        swapped.iter().try_for_each(|(table, its)| summaries::update(self.txn, *table, its))
    }

    fn swap(
        &mut self,
        job: &JobId,
        replaced: Option<Held>,
        content: &mut Option<Content>,
    ) -> Result<()> {
        if let Some((Run { repairs: Some(of), opened, .. }, progress)) = self.runs.get_mut(&job.run)
        {
            let table = self.tables.get_mut(&opened.table).expect("an open job has a table");
            repair::swap(self.txn, table, of, replaced, content.clone().expect("it offers files"))?;
            progress.first_swap.get_or_insert(table.version);
            return Ok(());
        }
        let old = replaced.as_ref().and_then(|held| held.content.as_ref());
        if let Some((old, new)) = old.zip(content.as_mut().filter(|it| it.made_by() == job))
            && new.same_since.is_some()
            && self.makers.differ_in_type(self.txn, [old, new])?
        {
            (new.same_since, new.same_since_remake) = (None, None);
        }
        let content = content.clone();
        let (run, progress) = self.runs.get_mut(&job.run).expect("the run was ruled on");
        let table = self.tables.get_mut(&run.opened.table).expect("an open job has a table");
        progress.guard =
            progress.guard.map(|it| it.after_swap(replaced.as_ref(), content.as_ref()));
        table.totals.swap(replaced.as_ref().and_then(|it| it.content.as_ref()), content.as_ref());
        let mut seq = run.opened.seq;
        if let (None, TableKind::Target(target)) = (&content, &mut table.kind) {
            target.note_cleared(seq, job.bundle.blocks());
        }
        if let Some(terms) = &run.remakes {
            seq = replaced.iter().map(|it| it.seq).fold(terms.remade.recipe[0], Ord::max);
            remake::note_swap(self.txn, table.id, job, &terms.remade)?;
        }
        // The replaced content's reference moves from the partition to this step.
        self.txn.advance(table, StepKind::Swap { bundle: job.bundle, replaced })?;
        progress.first_swap.get_or_insert(table.version);
        content.iter().try_for_each(|content| self.makers.admit(self.txn, table, content))?;
        let held = Held { job: job.clone(), seq, version: table.version, content };
        self.swapped.entry(table.id).or_default().insert(job.bundle, Extent::of(&held));
        self.txn.set(keys::partition(table.id, job.bundle), held)
    }

    /// `content` is what the job has just put in its bundle.
    fn record(
        &mut self,
        Commit { job, manifest }: &Commit,
        outcome: Outcome,
        content: Option<Content>,
    ) -> Result<()> {
        let key = keys::jobs(&job.run, job.bundle);

        let mut jobs = self.txn.find(&key)?.unwrap_or(Jobs::none(job.bundle));
        let mut restored = Vec::new();
        let own = content.as_ref().filter(|content| content.made_by() == job);
        let same_since = own.and_then(|content| content.same_since.clone());
        let same_since_remake = own.and_then(|content| content.same_since_remake);
        let remade = own.and_then(|content| content.remade.clone());
        let kept_from = own.map(|content| content.staged_by.clone()).filter(|it| it != job);
        match content {
            Some(content) if content.staged_by == *job => jobs.references = 1,
            Some(Content { staged_by, files, .. }) => {
                let key = keys::jobs(&staged_by.run, staged_by.bundle);
                let mut origin = self.txn.require(&key)?;
                assert!(origin.references > 0, "{job} restores collected files of {staged_by}");
                origin.references += 1;
                self.txn.set(key, origin)?;
                restored = files;
            }
            None => {}
        }
        jobs.generations.push(Job {
            manifest: manifest.clone(),
            outcome: outcome.clone(),
            restored,
            kept_from,
            same_since,
            same_since_remake,
            remade,
        });
        self.txn.set(key, jobs)?;

        if !outcome.allows_successor() && !matches!(outcome, Outcome::Conflicted { .. }) {
            let (run, progress) = self.runs.get_mut(&job.run).expect("the run was ruled on");
            progress.settled += 1;
            if let Some(TableKind::Target(target)) =
                self.tables.get_mut(&run.opened.table).map(|it| &mut it.kind)
            {
                // Until its end, a rerun changes the recipes of only the bundles that it swaps.
                let is_under_way = run.is_rerun() && progress.settled < run.bundles.len();
                target.turn +=
                    u64::from(run.repairs.is_none() && run.remakes.is_none() && !is_under_way);
            }
            if let Some(history) = self.histories.get_mut(&run.opened.table) {
                history.take_effect(run.opened.seq);
            }
            if progress.settled == run.bundles.len() {
                self.summarise()?;
                let (run, progress) = &self.runs[&job.run];
                let table =
                    self.tables.get_mut(&run.opened.table).expect("an open job has a table");
                runs::finish(self.txn, &job.run, run, progress, table)?;
            }
        }
        if job.generation > 0 {
            self.txn.rare(Rare::LaterGeneration);
        }
        self.txn.note(Note::Recorded(job.clone(), outcome));
        Ok(())
    }
}

/// Reads the records that deciding these jobs will read, so that a store's cache has them by then.
pub fn read_ahead(records: &dyn Records, commits: &[Commit], asks: &[JobId]) -> Result<()> {
    let (records, in_flight) = (Changing(records), VecDeque::new());
    let mut txn = Txn::new(UnixMillis::default(), &records, &in_flight);
    CommitTxn::load(&mut txn, Sabotaged::default(), commits, asks).map(drop)
}

fn unknown_run(job: &JobId) -> JobAnswer {
    JobAnswer::Rejected(format!("run `{}` was never opened", job.run))
}
