//! The compute thread: runs tasks in order, while the first bytes of those that wait are fetched.

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use rebundle_columnar::Io;
use rebundle_model::hash_keys::KeyedFunction;
use rebundle_model::inspection_link::Encoded;
use rebundle_model::plan::{self, RunPlan};
use rebundle_model::project::OutlineQuestion;
use rebundle_model::slot_link::{Check, FootprintQuestion, FromSlot, QueryQuestion, SlotSetup};
use rebundle_model::stages::StageTask;
use rebundle_model::worker_link::Ending;
use rebundle_model::{Problem, RunId, UnixMillis};
use tokio::sync::mpsc::{self, UnboundedReceiver};

use super::Outbox;
use super::inspecting::Inspecting;
use crate::language::Languages;
use crate::task::{LeasedTask, Loaded, LoadedStage, Prepared, Runner, Stores, ending};
use crate::{Fault, Room};

pub enum Request {
    Query(QueryQuestion),
    Sources(plan::Function),
    Outlines(Vec<OutlineQuestion>),
    Footprints(Box<FootprintQuestion>),
    Check(Box<Check>),
    Hashes(Box<KeyedFunction>),
    Inspect(Encoded),
    Plan(Arc<RunPlan>),
    Forget(RunId),
    Run(Arc<LeasedTask>),
    Drain,
    Unreadable(serde_json::Error),
}

/// A task that waits for its turn.
enum Ready {
    Prepared(Box<Prepared>),
    Replay(Arc<RunPlan>),
    Stage(LoadedStage),
}

pub async fn work(
    setup: SlotSetup,
    mut requests: UnboundedReceiver<Request>,
    outbox: Outbox,
    checkpoint_interval: Duration,
    io: Io,
) -> anyhow::Result<()> {
    let languages = Languages::new(&setup)?;
    let mut inspecting = Inspecting::new(setup.store.clone(), Room::of(&setup));
    let runner = Runner::new(setup, checkpoint_interval, io);
    // `Runner::prepare` waits for memory, which bounds this queue.
    let (ready, mut waiting) = mpsc::unbounded_channel();

    let prepare = async {
        let ready = ready;
        let mut runs = Runs::default();
        while let Some(request) = requests.recv().await {
            match request {
                Request::Query(question) => {
                    outbox.send(&FromSlot::Query(planning(languages.query(&question)).await));
                }
                Request::Sources(function) => {
                    let sources = planning(async { languages.sources(&function) }).await;
                    outbox.send(&FromSlot::Sources(sources));
                }
                Request::Outlines(questions) => {
                    let each = questions
                        .into_iter()
                        .map(|it| planning(async { rebundle_sql::outline(it) }));
                    outbox.send(&FromSlot::Outlines(futures::future::join_all(each).await));
                }
                Request::Footprints(question) => {
                    let found = planning(languages.footprints(&question, runner.stores())).await;
                    outbox.send(&FromSlot::Footprints(found));
                }
                Request::Check(check) => {
                    let checked = planning(languages.check(&check, runner.stores())).await;
                    outbox.send(&FromSlot::Checked(checked));
                }
                Request::Hashes(question) => {
                    let uses = planning(languages.hash_use(&question, runner.stores())).await;
                    outbox.send(&FromSlot::Hashes(uses));
                }
                Request::Inspect(question) => inspecting.answer(question, &outbox).await?,
                Request::Plan(plan) => runs.add(plan),
                Request::Forget(run) => drop(runs.0.remove(&run)),
                Request::Run(lease) => {
                    let task = match runs.replay_for(&lease) {
                        Some(plan) => Some(Ready::Replay(plan)),
                        None if lease.task.staged.is_some() => {
                            let stage = runs.load_stage(&lease, &languages, runner.stores()).await;
                            stage.map(Ready::Stage)
                        }
                        None => {
                            let consumers = runs.load(&lease, &languages, runner.stores()).await;
                            let prepared = runner.prepare(Arc::clone(&lease), consumers).await;
                            prepared.map(Box::new).map(Ready::Prepared)
                        }
                    };
                    if let Some(task) = task {
                        ready.send((lease, task)).ok().context("the runner has stopped")?;
                    }
                }
                Request::Drain => break,
                Request::Unreadable(error) => return Err(error).context("cannot read a request"),
            }
        }
        anyhow::Ok(())
    };
    let run = async {
        while let Some((lease, task)) = waiting.recv().await {
            match task {
                Ready::Prepared(task) => runner.run(*task).await,
                Ready::Stage(stage) => runner.stage(&lease, &stage).await,
                Ready::Replay(plan) => {
                    let load = async |step: &_| load(&languages, step, runner.stores()).await;
                    runner.replay(&lease, &plan, load).await
                }
            }
            lease.note_returned();
        }
        runner.finish().await;
        Ok(())
    };
    tokio::try_join!(prepare, run).map(drop)
}

/// The runs that the slot knows. A function is loaded when its first task arrives.
#[derive(Default)]
struct Runs(HashMap<RunId, Known>);

struct Known {
    plan: Arc<RunPlan>,
    loaded: Option<Arc<Loaded>>,
    /// The stage of its latest task, by its number and its time.
    stage: Option<((usize, UnixMillis), LoadedStage)>,
}

impl Runs {
    fn add(&mut self, plan: Arc<RunPlan>) {
        // A plan is sent again on each connection to a scheduler.
        if self.0.get(&plan.run).is_none_or(|known| known.plan != plan) {
            self.0.insert(plan.run.clone(), Known { plan, loaded: None, stage: None });
        }
    }

    /// A replay shares its task with no other run.
    fn replay_for(&self, lease: &LeasedTask) -> Option<Arc<RunPlan>> {
        let Known { plan, .. } = self.0.get(&lease.task.jobs.first()?.run)?;
        (!plan.replay.is_empty()).then(|| Arc::clone(plan))
    }

    /// A task that gets none is ended.
    async fn load_stage(
        &mut self,
        lease: &LeasedTask,
        languages: &Languages,
        stores: &Stores,
    ) -> Option<LoadedStage> {
        let StageTask { stage: at, now, .. } = *lease.task.staged.as_ref()?;
        let Some(Known { plan, stage, .. }) = self.0.get_mut(&lease.task.jobs[0].run) else {
            lease.end(0, Ending::Released);
            return None;
        };
        let now = now.unwrap_or(plan.submitted_at);
        stage.take_if(|(loaded, _)| *loaded != (at, now));
        if stage.is_none() {
            let loaded = planning(async {
                let function = Arc::new(languages.load_stage(plan, at, now, stores).await?);
                let run = Arc::new(Loaded::new(plan, Arc::clone(&function) as _)?);
                Ok(((at, now), LoadedStage::new(run, function)))
            });
            *stage = loaded.await.map_err(|it| lease.end(0, ending(it.into(), false))).ok();
        }
        stage.as_ref().map(|(_, it)| it.clone())
    }

    /// The function of each job, by its place in the task. A job that has none is ended.
    async fn load(
        &mut self,
        lease: &LeasedTask,
        languages: &Languages,
        stores: &Stores,
    ) -> Vec<(usize, Arc<Loaded>)> {
        let mut consumers = Vec::new();
        for (at, job) in lease.task.jobs.iter().enumerate() {
            let Some(Known { plan, loaded, .. }) = self.0.get_mut(&job.run) else {
                lease.end(at, Ending::Released);
                continue;
            };
            if loaded.is_none() {
                match load(languages, plan, stores).await {
                    Ok(run) => *loaded = Some(Arc::new(run)),
                    Err(problem) => lease.end(at, ending(problem.into(), false)),
                }
            }
            consumers.extend(loaded.iter().map(|loaded| (at, Arc::clone(loaded))));
        }
        consumers
    }
}

async fn load(
    languages: &Languages,
    plan: &Arc<RunPlan>,
    stores: &Stores,
) -> Result<Loaded, Problem> {
    planning(async { Loaded::new(plan, languages.load(plan, stores).await?) }).await
}

/// Planning evaluates the function's constants, so it can panic as the function can.
async fn planning<T>(work: impl Future<Output = Result<T, Problem>>) -> Result<T, Problem> {
    AssertUnwindSafe(work)
        .catch_unwind()
        .await
        .unwrap_or_else(|panic| Err(Problem::invalid(Fault::panicked(&*panic).to_string())))
}
