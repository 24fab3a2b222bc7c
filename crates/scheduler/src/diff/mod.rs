//! Diffs: hands each bundle that may differ to a worker, and adds up the answers.
//!
//! A diff changes nothing, so it is kept only in memory, and only while someone asks about it. After
//! a takeover the same request starts it again. Each bundle is counted once, since it is sent again
//! only when its last try can no longer answer.

mod places;
mod totals;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rebundle_model::api::diff::{Compare, Diff};
use rebundle_model::comparison::{Comparison, ComparisonId, DiffPlan, Difference, Sides};
use rebundle_model::schema::Columns;
use rebundle_model::{Problem, ProblemKind, RunId, UserName};
use rebundle_node::FairSemaphore;
use tokio::sync::{Notify, watch};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use uuid::Uuid;

pub use self::places::Places;
use self::totals::Totals;

/// Diffs at work, and one user's share. Each keeps the list of its files in memory.
const DIFFS_AT_ONCE: (u32, u32) = (16, 4);
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// A diff that nobody has asked about for this long is given up.
const KEPT_UNASKED: Duration = Duration::from_secs(30);
/// For one bundle. A lost worker or a store that is down uses none.
const TRIES: u32 = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub struct Diffs {
    places: Arc<Places>,
    turns: FairSemaphore,
    all: Mutex<HashMap<(UserName, RunId), Arc<Entry>>>,
}

struct Entry {
    compare: Compare,
    totals: Mutex<Totals>,
    /// Set once it has ended.
    outcome: watch::Sender<Option<Result<(), Problem>>>,
    asked: Notify,
}

impl Diffs {
    pub fn new(places: Arc<Places>) -> Arc<Self> {
        let turns = FairSemaphore::new("diffs", DIFFS_AT_ONCE.0, DIFFS_AT_ONCE.1);
        Arc::new(Self { places, turns, all: Mutex::default() })
    }

    /// Starts the diff unless this user has one under this ID, and answers within `wait`.
    pub async fn ask(
        self: &Arc<Self>,
        key: (UserName, RunId),
        compare: &Compare,
        plan: impl Future<Output = Result<DiffPlan, Problem>>,
        wait: Duration,
    ) -> Result<Diff, Problem> {
        let known = self.all.lock().get(&key).cloned();
        let entry = match known {
            Some(entry) => entry,
            None => self.start(key, compare, plan).await?,
        };
        if entry.compare != *compare {
            return Err(Problem::conflict("that ID is another diff's").hint("choose another ID"));
        }
        entry.asked.notify_one();
        let mut outcome = entry.outcome.subscribe();
        let _ = timeout(wait.min(LONGEST_WAIT), outcome.wait_for(Option::is_some)).await;
        outcome.borrow().clone().transpose()?;
        Ok(entry.totals.lock().so_far())
    }

    async fn start(
        self: &Arc<Self>,
        key: (UserName, RunId),
        compare: &Compare,
        plan: impl Future<Output = Result<DiffPlan, Problem>>,
    ) -> Result<Arc<Entry>, Problem> {
        let turn = self.turns.acquire_within(&key.0, 1, Duration::ZERO).await.map_err(|_| {
            let (all, own) = DIFFS_AT_ONCE;
            let message =
                format!("too many diffs are at work: {own} of one user's, or {all} in all");
            Problem::new(ProblemKind::Overloaded, message).hint("try again in a minute")
        })?;
        let plan = plan.await?;
        let mut all = self.all.lock();
        if let Some(rival) = all.get(&key) {
            return Ok(rival.clone());
        }
        let entry = Arc::new(Entry {
            compare: compare.clone(),
            totals: Mutex::new(Totals::new(&plan)),
            outcome: watch::Sender::new(None),
            asked: Notify::new(),
        });
        all.insert(key.clone(), entry.clone());
        let (diffs, own) = (self.clone(), entry.clone());
        tokio::spawn(async move {
            let work = async {
                own.outcome.send_replace(Some(diffs.work(plan, &own.totals).await));
                drop(turn);
                std::future::pending().await
            };
            let unasked =
                async { while timeout(KEPT_UNASKED, own.asked.notified()).await.is_ok() {} };
            tokio::select! { () = work => {}, () = unasked => {} }
            diffs.all.lock().remove(&key);
        });
        Ok(entry)
    }

    /// Waits for one place at a time, so that diffs take turns.
    async fn work(&self, plan: DiffPlan, totals: &Mutex<Totals>) -> Result<(), Problem> {
        let DiffPlan { tables, bundles, .. } = plan;
        let mut queue: VecDeque<_> = bundles.into_iter().map(|sides| (sides, 0)).collect();
        let mut running =
            FuturesUnordered::<JoinHandle<(Sides, u32, Result<Difference, Problem>)>>::new();
        loop {
            while let Some((sides, _)) = queue.front() {
                let samples = totals.lock().room_for(sides.bundle);
                let are_targets = tables.iter().all(|it| matches!(it.columns, Columns::Target(_)));
                let Some(difference) = one_sided(sides, samples).filter(|_| are_targets) else {
                    break;
                };
                totals.lock().add(sides.bundle, difference);
                queue.pop_front();
            }
            tokio::select! {
                biased;
                Some(ended) = running.next() => {
                    let (sides, failures, answer) =                        ended.map_err(crate::driver::stopping)?;
                    match answer {
                        Ok(difference) => totals.lock().add(sides.bundle, difference),
                        Err(problem) if problem.kind == ProblemKind::Unavailable => {
                            queue.push_front((sides, failures));
                        }
                        Err(_) if failures + 1 < TRIES => queue.push_front((sides, failures + 1)),
                        Err(problem) => return Err(failed(&sides, &problem)),
                    }
                }
                place = self.places.take(), if !queue.is_empty() => {
                    let (sides, failures) = queue.pop_front().expect("it is not empty");
                    let comparison = Comparison {
                        id: ComparisonId(Uuid::new_v4()),
                        tables: tables.clone(),
                        samples: totals.lock().room_for(sides.bundle),
                        sides: sides.clone(),
                    };
                    // It outlives a diff that is given up, as its slot is taken until it answers.
                    running.push(tokio::spawn(async move {
                        let answer = place.compare(comparison).await;
                        if let Err(problem) = &answer {
                            tracing::warn!(blocks = %sides.bundle.blocks(), %problem, "cannot compare");
                            sleep(RETRY_PAUSE).await;
                        }
                        (sides, failures, answer)
                    }));
                }
                else => return Ok(()),
            }
        }
    }
}

/// A target's files hold only their bundle's rows. So if one side has none, only samples need a read.
fn one_sided(sides: &Sides, samples: [usize; 2]) -> Option<Difference> {
    let rows = sides.files.each_ref().map(|files| files.iter().map(|file| file.rows).sum::<u64>());
    let is_known = rows.contains(&0) && (0..2).all(|side| rows[side] == 0 || samples[side] == 0);
    is_known.then(|| Difference { rows, ..Difference::default() })
}

fn failed(sides: &Sides, problem: &Problem) -> Problem {
    Problem::conflict(format!("cannot compare blocks {}: {problem}", sides.bundle.blocks())).hint(
        "`rebundle verify` checks a table's files; replaced ones go after `catalog.retention`",
    )
}
