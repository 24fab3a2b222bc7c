//! Asks slot children about submitted functions, so that none is ever parsed or run in this process.

use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::Mutex;
use rebundle_model::hash_keys::{HashUse, KeyedFunction};
use rebundle_model::plan::{Function, Language};
use rebundle_model::project::{Outline, OutlineQuestion};
use rebundle_model::slot_link::{
    Check, Checked, FootprintQuestion, Footprints, FromSlot, QueryQuestion, ToSlot,
};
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
/// Of a check whose process is killed from outside, which says little of its function.
const TRIES: usize = 3;

pub struct Checker {
    launcher: Launcher,
    pub sample_time: Duration,
    /// Started children with nothing to do. There are never more than could be busy at once.
    warm: Mutex<Vec<Slot>>,
    /// Python's checks may wait minutes for dependencies, and SQL's should not wait behind them.
    sql: Places,
    python: Places,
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
        Self { launcher, sample_time, warm, sql: Places::new(), python: Places::new() }
    }

    pub async fn query(
        &self,
        user: &UserName,
        question: QueryQuestion,
    ) -> Result<Option<String>, Problem> {
        match self.ask(user, Language::Python, ToSlot::Query(question)).await? {
            FromSlot::Query(query) => query,
            other => Err(unexpected(&other)),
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

    pub async fn outlines(
        &self,
        user: &UserName,
        questions: Vec<OutlineQuestion>,
    ) -> Result<Vec<Result<Outline, Problem>>, Problem> {
        match self.ask(user, Language::Sql, ToSlot::Outlines(questions)).await? {
            FromSlot::Outlines(outlines) => Ok(outlines),
            other => Err(unexpected(&other)),
        }
    }

    /// The inner error says why the function cannot be planned, or cut into stages.
    pub async fn footprints(
        &self,
        user: &UserName,
        question: FootprintQuestion,
    ) -> Result<Result<Footprints, Problem>, Problem> {
        match self.ask(user, Language::Sql, ToSlot::Footprints(Box::new(question))).await? {
            FromSlot::Footprints(footprints) => Ok(footprints),
            other => Err(unexpected(&other)),
        }
    }

    pub async fn check(&self, user: &UserName, check: &Check) -> Result<Checked, Problem> {
        let question = ToSlot::Check(Box::new(check.clone()));
        match self.ask(user, check.function.language, question).await? {
            FromSlot::Checked(checked) => checked,
            other => Err(unexpected(&other)),
        }
    }

    pub async fn hash_use(
        &self,
        user: &UserName,
        function: &KeyedFunction,
    ) -> Result<HashUse, Problem> {
        match self.ask(user, Language::Sql, ToSlot::Hashes(Box::new(function.clone()))).await? {
            FromSlot::Hashes(uses) => uses,
            other => Err(unexpected(&other)),
        }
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
        let _turn = turns.take(user).await?;
        let mut answer = self.ask_once(question.clone(), language, deadline).await;
        for _ in 1..TRIES {
            let (Err(problem)
            | Ok(
                FromSlot::Checked(Err(problem))
                | FromSlot::Query(Err(problem))
                | FromSlot::Sources(Err(problem)),
            )) = &answer
            else {
                break;
            };
            if !rebundle_slot::tells_of_a_kill(&problem.message) {
                break;
            }
            tracing::warn!(problem = problem.message, "checking a function again");
            answer = self.ask_once(question.clone(), language, deadline).await;
        }
        answer
    }

    async fn ask_once(
        &self,
        question: ToSlot,
        language: Language,
        deadline: Duration,
    ) -> Result<FromSlot, Problem> {
        let mut slot = self.slot()?;
        let asked = Instant::now();
        slot.control().send(question);
        let answer = timeout(deadline, slot.next()).await.ok();
        // An abandoned sample must not meet the next function. Python's process ends with its check.
        if matches!(answer, Some(Ok(_))) && asked.elapsed() < self.sample_time {
            self.warm.lock().push(slot);
        }
        answer.ok_or_else(|| too_slow(language, deadline))?.map_err(died)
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
