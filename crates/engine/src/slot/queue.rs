//! The compute thread: runs tasks in order, while the first bytes of those that wait are fetched.

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use rebundle_columnar::Io;
use rebundle_model::comparison::Comparison;
use rebundle_model::plan::{self, RunPlan};
use rebundle_model::slot_link::{Check, FromSlot, SlotSetup};
use rebundle_model::worker_link::Ending;
use rebundle_model::{Problem, RunId};
use tokio::sync::Mutex;
use tokio::sync::mpsc::{self, UnboundedReceiver};

use super::Outbox;
use crate::Fault;
use crate::compare::compare;
use crate::language::Languages;
use crate::task::{LeasedTask, Loaded, Runner, Stores, ending};

pub enum Request {
    Sources(plan::Function),
    Check(Box<Check>),
    Compare(Box<Comparison>),
    Plan(Arc<RunPlan>),
    Forget(RunId),
    Run(Arc<LeasedTask>),
    Drain,
    Unreadable(serde_json::Error),
}

pub async fn work(
    setup: SlotSetup,
    mut requests: UnboundedReceiver<Request>,
    outbox: Outbox,
    checkpoint_interval: Duration,
    io: Io,
) -> anyhow::Result<()> {
    let languages = Languages::new(&setup)?;
    let runner = Runner::new(setup.clone(), checkpoint_interval, io);
    // `Runner::prepare` waits for memory, which bounds this queue.
    let (ready, mut waiting) = mpsc::unbounded_channel();

    // Loading a lookup takes the memory and the thread that a running task has.
    let turn = Mutex::new(());

    let prepare = async {
        let ready = ready;
        let mut runs = Runs::default();
        while let Some(request) = requests.recv().await {
            match request {
                Request::Sources(function) => {
                    let sources = planning(async { languages.sources(&function) }).await;
                    outbox.send(&FromSlot::Sources(sources));
                }
                Request::Check(check) => {
                    let checked = planning(languages.check(&check, runner.stores())).await;
                    outbox.send(&FromSlot::Checked(checked));
                }
                Request::Compare(comparison) => {
                    let compared = planning(compare(&comparison, &setup, runner.stores())).await;
                    outbox.send(&FromSlot::Compared(compared));
                }
                Request::Plan(plan) => runs.add(plan),
                Request::Forget(run) => drop(runs.0.remove(&run)),
                Request::Run(lease) => {
                    let consumers = runs.load(&lease, &languages, runner.stores(), &turn).await;
                    if let Some(task) = runner.prepare(lease, consumers).await {
                        ready.send(task).ok().context("the runner has stopped")?;
                    }
                }
                Request::Drain => break,
                Request::Unreadable(error) => return Err(error).context("cannot read a request"),
            }
            if runs.0.is_empty() && requests.is_empty() {
                languages.idle();
            }
        }
        anyhow::Ok(())
    };
    let run = async {
        while let Some(task) = waiting.recv().await {
            let _turn = turn.lock().await;
            runner.run(task).await;
        }
        runner.finish().await;
        Ok(())
    };
    tokio::try_join!(prepare, run).map(drop)
}

/// The runs that the slot knows. A function is loaded when its first task arrives.
#[derive(Default)]
struct Runs(HashMap<RunId, (Arc<RunPlan>, Option<Arc<Loaded>>)>);

impl Runs {
    fn add(&mut self, plan: Arc<RunPlan>) {
        // A plan is sent again on each connection to a scheduler.
        if self.0.get(&plan.run).is_none_or(|(known, _)| *known != plan) {
            self.0.insert(plan.run.clone(), (plan, None));
        }
    }

    /// The function of each job, by its place in the task. A job that has none is ended.
    async fn load(
        &mut self,
        lease: &LeasedTask,
        languages: &Languages,
        stores: &Stores,
        turn: &Mutex<()>,
    ) -> Vec<(usize, Arc<Loaded>)> {
        let mut consumers = Vec::new();
        for (at, job) in lease.task.jobs.iter().enumerate() {
            let Some((plan, loaded)) = self.0.get_mut(&job.run) else {
                lease.end(at, Ending::Released);
                continue;
            };
            if loaded.is_none() {
                let _turn = if plan.lookups.is_empty() { None } else { Some(turn.lock().await) };
                let load = async { Ok(Loaded::new(plan, languages.load(plan, stores).await?)?) };
                match planning(load).await {
                    Ok(run) => *loaded = Some(Arc::new(run)),
                    Err(fault) => lease.end(at, ending(fault, false)),
                }
            }
            consumers.extend(loaded.iter().map(|loaded| (at, Arc::clone(loaded))));
        }
        consumers
    }
}

/// Planning evaluates the function's constants, so it can panic as the function can.
async fn planning<T, E: From<Problem>>(work: impl Future<Output = Result<T, E>>) -> Result<T, E> {
    AssertUnwindSafe(work)
        .catch_unwind()
        .await
        .unwrap_or_else(|panic| Err(Problem::invalid(Fault::panicked(&*panic).to_string()).into()))
}
