//! Keeps a panic to the call or the job that met it.
//!
//! Each try has a transaction of its own, which is dropped with the panic. So a panic changes no
//! outcome. What panics twice is given up, but only once the records show that it has not happened.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rebundle_model::catalog_link::{Call, CallAnswer, Commit, JobAnswer};
use rebundle_model::{Problem, ProblemKind};

use crate::commands::commit::CommitTxn;
use crate::state::keys;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::{Config, Result};

const CAUSE: &str = "the catalog met a bug of its own";

pub fn problem(kind: ProblemKind) -> Problem {
    Problem::new(kind, CAUSE).hint("its log has the panic; please report it")
}

pub struct Panics {
    config: Config,
    caught: Cell<usize>,
}

impl Panics {
    pub fn new(config: Config) -> Self {
        Self { config, caught: Cell::new(0) }
    }

    pub fn caught(self) -> usize {
        self.caught.get()
    }

    /// None if `work` has panicked, and then it has written nothing.
    pub fn contain<T>(
        &self,
        txn: &mut Txn,
        work: impl FnOnce(&mut Txn) -> Result<T>,
    ) -> Result<Option<T>> {
        if !self.config.catches_panics {
            return work(txn).map(Some);
        }
        txn.close_pages();
        let in_flight = Default::default();
        let mut inner = Txn::new(txn.now, &*txn, &in_flight);
        let Ok(done) = catch_unwind(AssertUnwindSafe(|| work(&mut inner))) else {
            self.caught.update(|it| it + 1);
            return Ok(None);
        };
        let changes = inner.finish();
        txn.absorb(changes);
        done.map(Some)
    }

    /// The outer error is a failed read.
    pub fn call(
        &self,
        txn: &mut Txn,
        call: &Call,
        mut answer: impl FnMut(&mut Txn) -> Result<Result<CallAnswer>>,
    ) -> Result<Result<CallAnswer>> {
        for _ in 0..2 {
            if let Some(answer) = self.contain(txn, &mut answer)? {
                return Ok(answer);
            }
        }
        let refusal = self.contain(txn, |txn| refuse(txn, call))?.flatten();
        Ok(Err(refusal.unwrap_or_else(|| problem(ProblemKind::Unavailable))))
    }

    /// For a commit that has panicked twice. None leaves its job unresolved.
    pub fn give_up(&self, txn: &mut Txn, commit: &Commit) -> Result<Option<JobAnswer>> {
        self.contain(txn, |txn| {
            let job = std::slice::from_ref(&commit.job);
            let reason = format!("{CAUSE}, and left the bundle as it was");
            CommitTxn::load(txn, self.config.sabotaged, &[], job)?.refuse_if_open(commit, reason)
        })
    }
}

/// None for a call that can only be put off.
fn refuse(txn: &mut Txn, call: &Call) -> Result<Option<Problem>> {
    let refusal = problem(ProblemKind::Conflict);
    match call {
        Call::Describe { .. } | Call::Digests { .. } => Ok(Some(refusal)),
        Call::Open(open) => {
            if txn.find(&keys::run(&open.run))?.is_some_and(|run| run.submit == open.submit) {
                return Ok(None);
            }
            txn.put(keys::refusal(&open.run, open.submit), &refusal.clone().into());
            Ok(Some(refusal))
        }
        _ => Ok(None),
    }
}
