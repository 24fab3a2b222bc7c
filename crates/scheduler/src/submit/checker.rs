//! Asks slot children about submitted functions, so that none is ever parsed or run in this process.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::Mutex;
use rebundle_model::plan::{Function, Language};
use rebundle_model::slot_link::{Check, Checked, FromSlot, Hashes, ToSlot};
use rebundle_model::table::Listing;
use rebundle_model::{Problem, TableName, UserName};
use rebundle_node::{FairPermit, FairSemaphore};
use rebundle_slot::{Exit, Launcher, Slot};
use tokio::time::timeout;

/// How many users can each have one check under way, whatever the others send.
const FIRST_CHECKS: u32 = 5;
/// The further checks at once, in all and of one user.
const FURTHER_CHECKS: (u32, u32) = (3, 2);
/// How long a user waits for a first check, while none of the others' ends.
const PATIENCE: Duration = Duration::from_secs(30);
const SQL_DEADLINE: Duration = Duration::from_secs(2 * 60);
const PYTHON_DEADLINE: Duration = Duration::from_secs(10 * 60);
/// A check of hashes reads whole tables, so each file and each byte add to its deadline.
const TIME_PER_FILE: Duration = Duration::from_secs(1);
const SLOWEST_BYTES_PER_SECOND: u64 = 5 << 20;
const SHORTER_CHECK: &str = "add the block column to the keys of each join, group and window that \
    has only a hash: the tables' hashes then need no check";

pub struct Checker {
    launcher: Launcher,
    pub sample_time: Duration,
    /// Started children with nothing to do. There are never more than could be busy at once.
    warm: Mutex<Vec<Slot>>,
    /// Python's checks may wait minutes for dependencies, and SQL's should not wait behind them.
    sql: Places,
    python: Places,
    /// Nor should any wait behind those that read whole tables.
    hashes: Places,
}

struct Places {
    first: FairSemaphore,
    further: FairSemaphore,
}

impl Places {
    fn new() -> Self {
        Self {
            first: FairSemaphore::new("checks", FIRST_CHECKS, 1),
            further: FairSemaphore::new("checks", FURTHER_CHECKS.0, FURTHER_CHECKS.1),
        }
    }

    async fn take(&self, user: &UserName) -> Result<FairPermit, Problem> {
        tokio::select! {
            biased;
            place = self.first.acquire_unless_stuck(user, 1, PATIENCE) => place,
            place = self.further.acquire(user, 1) => place,
        }
    }
}

impl Checker {
    pub fn new(launcher: Launcher, sample_time: Duration) -> Self {
        // If it cannot start now, the first check says why.
        let warm = Mutex::new(launcher.start().into_iter().collect());
        Self {
            launcher,
            sample_time,
            warm,
            sql: Places::new(),
            python: Places::new(),
            hashes: Places::new(),
        }
    }

    pub async fn sources(
        &self,
        user: &UserName,
        function: &Function,
    ) -> Result<Vec<TableName>, Problem> {
        match self.ask(user, function.language, ToSlot::Sources(function.clone())).await? {
            FromSlot::Sources(sources) => sources,
            other => Err(unexpected(&other)),
        }
    }

    pub async fn check(
        &self,
        user: &UserName,
        check: Check,
        listings: &[Arc<Listing>],
    ) -> Result<Checked, Problem> {
        let question = ToSlot::Check(Box::new(check.clone()));
        let checked = match self.ask(user, check.function.language, question).await? {
            FromSlot::Checked(checked) => checked?,
            other => return Err(unexpected(&other)),
        };
        if let Some(hashes) = check.hashes(&checked, listings.iter().map(|it| it.files.clone())) {
            self.check_hashes(user, hashes).await?;
        }
        Ok(checked)
    }

    async fn check_hashes(&self, user: &UserName, hashes: Box<Hashes>) -> Result<(), Problem> {
        let time = |bytes| TIME_PER_FILE + Duration::from_secs(bytes / SLOWEST_BYTES_PER_SECOND);
        let times = hashes.files.iter().flatten().map(|file| time(file.bytes));
        let deadline = SQL_DEADLINE + times.sum::<Duration>();
        let cause =
            match self.exchange(user, &self.hashes, ToSlot::Hashes(hashes), deadline).await? {
                Some(Ok(FromSlot::Hashes(verdict))) => return verdict,
                Some(Ok(other)) => return Err(unexpected(&other)),
                Some(Err(exit)) => exit.failure().ok_or_else(|| died(exit))?.cause,
                None => format!("it did not finish in {}", humantime::format_duration(deadline)),
            };
        let message =
            format!("the scheduler cannot check that each hash is in one bundle: {cause}");
        Err(Problem::invalid(message).hint(SHORTER_CHECK))
    }

    async fn ask(
        &self,
        user: &UserName,
        language: Language,
        question: ToSlot,
    ) -> Result<FromSlot, Problem> {
        let (turns, deadline) = match language {
            Language::Sql => (&self.sql, SQL_DEADLINE),
            Language::Python => (&self.python, PYTHON_DEADLINE),
        };
        let answer = self.exchange(user, turns, question, deadline).await?;
        answer.ok_or_else(|| too_slow(language, deadline))?.map_err(died)
    }

    /// None once the deadline has passed.
    async fn exchange(
        &self,
        user: &UserName,
        turns: &Places,
        question: ToSlot,
        deadline: Duration,
    ) -> Result<Option<Result<FromSlot, Exit>>, Problem> {
        let _turn = turns.take(user).await?;
        let mut slot = self.slot()?;
        let asked = Instant::now();
        slot.control().send(question);
        let answer = timeout(deadline, slot.next()).await.ok();
        // An abandoned sample must not meet the next function. Python's process ends with its check.
        if matches!(answer, Some(Ok(_))) && asked.elapsed() < self.sample_time {
            self.warm.lock().push(slot);
        }
        Ok(answer)
    }

    fn slot(&self) -> Result<Slot, Problem> {
        // One that died while it was idle must not be blamed on the next function.
        while let Some(mut slot) = self.warm.lock().pop() {
            if slot.next().now_or_never().is_none() {
                return Ok(slot);
            }
        }
        self.launcher.start().map_err(|error| {
            Problem::unavailable(format!("cannot start a process to check the function: {error}"))
                .hint("ask the operator to look at the scheduler's machine")
        })
    }
}

fn too_slow(language: Language, deadline: Duration) -> Problem {
    let deadline = humantime::format_duration(deadline);
    Problem::invalid(format!("the check of the function did not finish in {deadline}")).hint(
        match language {
            Language::Sql => "split the query into runs that each write a table",
            Language::Python => "look for slow work at import time, or for a loop that never ends",
        },
    )
}

fn died(exit: Exit) -> Problem {
    let Some(failure) = exit.failure() else {
        return Problem::unavailable("the check of the function was interrupted").hint("try again");
    };
    let detail = failure.detail.map(|detail| format!("\n{detail}")).unwrap_or_default();
    Problem::invalid(format!("on a small sample, {}{detail}", failure.cause))
        .hint("it would fail the same way on a worker; try a change with `rebundle run --dry-run`")
}

fn unexpected(answer: &FromSlot) -> Problem {
    tracing::error!(?answer, "a slot answered another question than it was asked");
    Problem::unavailable("the check of the function gave no usable answer").hint("try again")
}
