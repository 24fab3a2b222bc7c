//! Decides a request of commits and asks.
//!
//! A request with commits is looked at twice. The first look only picks the files worth checking.
//! The second decides everything afresh, since anything may have happened in between. Most commits
//! have nothing to check, and are spared the first. If one turns out to need it, its request begins again.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use rebundle_model::catalog_link::{Commit, FILES_PER_REQUEST, JobAnswer, ReplyBody, RequestId};
use rebundle_model::job::Manifest;
use rebundle_model::{JobId, Problem, UnixMillis};

use super::{Catalog, Later, Moment};
use crate::commands::commit::CommitTxn;
use crate::guards::staged::{Checked, ToCheck};
use crate::panics::Panics;
use crate::state::store::Changing;
use crate::state::txn::Txn;
use crate::{Action, CheckId, Lookup, Peer, Rare, Records, Result, Sabotaged, Sighting};

/// Past this many, the runs whose commits need a first look are found out anew.
const MAX_WARY_RUNS: usize = 1024;

pub(super) struct JobsRequest {
    peer: Peer,
    id: RequestId,
    commits: Vec<Commit>,
    asks: Vec<JobId>,
    seen: BTreeSet<usize>,
    /// Positions in `commits` of those that are spared the first look.
    spared: BTreeSet<usize>,
    /// Positions of the others that may swap, each with the files that must be sound.
    admitted: Vec<(usize, ToCheck)>,
    /// Positions of those that the limit on swaps keeps out.
    deferred: Vec<usize>,
    /// Positions of those that the first look could not judge without a panic.
    doomed: Vec<usize>,
}

impl JobsRequest {
    pub(super) fn new(
        peer: Peer,
        id: RequestId,
        commits: Vec<Commit>,
        asks: Vec<JobId>,
        seen: BTreeSet<usize>,
    ) -> Self {
        let (spared, admitted, deferred, doomed) = Default::default();
        Self { peer, id, commits, asks, seen, spared, admitted, deferred, doomed }
    }

    /// Whether the commit would swap in no file but those that a worker has seen.
    fn seems_checked(&self, index: usize) -> bool {
        match &self.commits[index].manifest {
            Manifest::Files(files) | Manifest::Digested { files, .. } => {
                files.is_empty() || self.seen.contains(&index)
            }
            Manifest::Unchanged(digest) => digest.rows == 0,
            Manifest::Yield => true,
            Manifest::Restore => false,
        }
    }

    fn first_look(&mut self, txn: &mut Txn, panics: &Panics, sabotaged: Sabotaged) -> Result<()> {
        let due = self.commits.iter().enumerate().filter(|(at, _)| !self.spared.contains(at));
        let (places, due): (Vec<_>, Vec<_>) = due.map(|(at, it)| (at, it.clone())).unzip();
        if due.is_empty() {
            return Ok(());
        }
        let mut look = |commits| panics.contain(txn, |txn| worth_checking(txn, sabotaged, commits));
        if let Some(admitted) = look(&due)? {
            self.admitted = admitted.into_iter().map(|(at, it)| (places[at], it)).collect();
            return Ok(());
        }
        for (index, commit) in places.into_iter().zip(due.chunks(1)) {
            match look(commit)? {
                Some(its) => self.admitted.extend(its.into_iter().map(|(_, it)| (index, it))),
                None => self.doomed.push(index),
            }
        }
        Ok(())
    }
}

impl Catalog {
    pub(super) fn admit(&mut self, at: Moment, mut request: JobsRequest) {
        // Only the first look can count the swaps.
        let is_spared = |index: &usize| {
            !self.faults.limits_swaps()
                && (request.seems_checked(*index) || self.config.spares_any_commit)
                && !self.wary_of.contains(&request.commits[*index].job.run)
        };
        request.spared = (0..request.commits.len()).filter(is_spared).collect();
        let mut txn = Txn::new(at.now.wall, at.records, &self.in_flight);
        let panics = Panics::new(self.config);
        let looked = request.first_look(&mut txn, &panics, self.config.sabotaged);
        self.count(panics);
        if looked.is_err() {
            return self.rare(Rare::RecordsUnreadable);
        }
        for (index, to_check) in &mut request.admitted {
            let staged = request.commits[*index].manifest.files();
            to_check.is_seen = request.seen.contains(index) && to_check.files == staged;
        }
        let (allowed, wait) = self.faults.swaps(at.now.tick, request.admitted.len());
        request.deferred = request.admitted.drain(allowed..).map(|(index, _)| index).collect();
        self.later(at.now.tick + wait, Later::Check(request));
    }

    pub(super) fn check(&mut self, at: Moment, request: JobsRequest) {
        let mut lookups = Vec::new();
        for (index, to_check) in &request.admitted {
            lookups.extend(to_check.lookups(&request.commits[*index].job));
        }
        if lookups.is_empty() {
            return self.decide(at, request, Vec::new(), 0);
        }
        self.serial += 1;
        self.checking.insert(CheckId(self.serial), (at.now.tick, request));
        self.actions.push(Action::CheckFiles(CheckId(self.serial), lookups));
    }

    pub(super) fn decide(
        &mut self,
        at: Moment,
        request: JobsRequest,
        sightings: Vec<Sighting>,
        lookup_ms: u64,
    ) {
        let JobsRequest { peer, id, commits, asks, seen, spared, admitted, deferred, doomed } =
            request;
        let mut sightings = sightings.into_iter().chain(std::iter::repeat(Sighting::StoreError));
        let mut checked = BTreeMap::new();
        self.suspects.forget_old(at.now.tick);
        for (index, to_check) in admitted {
            checked.insert(index, self.suspects.check(at.now.tick, to_check, &mut sightings));
        }
        for &index in &spared {
            let files = if seen.contains(&index) { commits[index].manifest.files() } else { &[] };
            checked.insert(index, Checked::sound(files));
        }
        let (sabotaged, misjudged) = (self.config.sabotaged, RefCell::new(BTreeSet::new()));
        let answer = |txn: &mut Txn, part: Range<usize>, asks: &[JobId]| {
            let mut commit_txn = CommitTxn::load(txn, sabotaged, &commits[part.clone()], asks)?;
            let mut answers = Vec::new();
            for (index, commit) in part.map(|index| (index, &commits[index])) {
                let answer = match commit_txn.commit(commit, checked.get(&index))? {
                    JobAnswer::Open if spared.contains(&index) => {
                        misjudged.borrow_mut().insert(commit.job.run.clone());
                        JobAnswer::Open
                    }
                    JobAnswer::Open if deferred.contains(&index) => JobAnswer::Deferred,
                    answer => answer,
                };
                answers.push((commit.job.clone(), answer));
            }
            for job in asks {
                answers.push((job.clone(), commit_txn.ask(job)?));
            }
            commit_txn.store()?;
            Ok(answers)
        };
        let answer_all = |txn: &mut Txn, panics: &Panics| -> Result<_> {
            if doomed.is_empty()
                && let Some(all) =
                    panics.contain(txn, |txn| answer(txn, 0..commits.len(), &asks))?
            {
                return Ok(all);
            }
            // A job that the reply leaves out stays unresolved.
            let mut answers = Vec::new();
            for (index, commit) in commits.iter().enumerate() {
                if !doomed.contains(&index)
                    && let Some(one) =
                        panics.contain(txn, |txn| answer(txn, index..index + 1, &[]))?
                {
                    answers.extend(one);
                } else {
                    answers.extend(panics.give_up(txn, commit)?.map(|it| (commit.job.clone(), it)));
                }
            }
            for ask in asks.chunks(1) {
                answers.extend(
                    panics.contain(txn, |txn| answer(txn, 0..0, ask))?.into_iter().flatten(),
                );
            }
            Ok(answers)
        };
        let replied = self.reply_after(at, peer, id, lookup_ms, |txn, panics| {
            let answers = answer_all(txn, panics)?;
            match misjudged.borrow().is_empty() {
                true => Ok(ReplyBody::Jobs(answers)),
                false => Err(Problem::unavailable("a commit needs its first look")),
            }
        });
        let misjudged = misjudged.into_inner();
        if !misjudged.is_empty() {
            self.rare(Rare::FirstLookMissed);
            if self.wary_of.len() > MAX_WARY_RUNS {
                self.wary_of.retain(|run| commits.iter().any(|it| it.job.run == *run));
            }
            self.wary_of.extend(misjudged);
            self.admit(at, JobsRequest::new(peer, id, commits, asks, seen));
        } else if replied.is_err() {
            self.rare(Rare::RecordsUnreadable);
        }
    }
}

/// What these commits would wait for, if they were sent now. It is only advice, and needs no snapshot.
pub fn lookups_ahead(records: &dyn Records, commits: &[Commit]) -> Result<Vec<Lookup>> {
    let (records, in_flight) = (Changing(records), VecDeque::new());
    let mut txn = Txn::new(UnixMillis::default(), &records, &in_flight);
    let due = worth_checking(&mut txn, Sabotaged::default(), commits)?;
    Ok(due.iter().flat_map(|(index, it)| it.lookups(&commits[*index].job)).collect())
}

/// A rollback's commits list no files, so the scheduler cannot bound them. The rest stay open.
fn worth_checking(
    txn: &mut Txn,
    sabotaged: Sabotaged,
    commits: &[Commit],
) -> Result<Vec<(usize, ToCheck)>> {
    let commit_txn = CommitTxn::load(txn, sabotaged, commits, &[])?;
    let (mut admitted, mut count) = (Vec::new(), 0);
    for (index, commit) in commits.iter().enumerate() {
        if count < FILES_PER_REQUEST
            && let Some(to_check) = commit_txn.would_swap(commit)?
        {
            count += to_check.files.len();
            admitted.push((index, to_check));
        }
    }
    Ok(admitted)
}
