//! Connects the state machine to the scheduler's link, the slots' pipes, the clock and the signals.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use rebundle_model::api::nodes::Role;
use rebundle_model::inspection_link::{InspectJob, Inspected};
use rebundle_model::worker_link::{Ending, Report, ToScheduler, ToWorker};
use rebundle_model::{TaskId, WorkerId};
use rebundle_node::link::{Dialer, Link, Sender};
use rebundle_node::settings::memory::{inspections_of_a_kind, memory_limit};
use rebundle_node::{Halt, NodeArgs, Settings, StatePlace, checks, host_name, logs, now};
use rebundle_slot::{ExitCause, Inspectors, Launcher, SlotControl};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until, timeout};
use uuid::Uuid;

use crate::cache::Cache;
use crate::looks::Looks;
use crate::monitoring::Metrics;
use crate::state::{Action, Event, Identity, TICK, WorkerState};

/// Messages read ahead of the state machine. Past this, their sources wait.
const INBOX: usize = 256;
/// The least time between two starts of one slot, in case it dies at once every time.
const RESTART_PAUSE: Duration = Duration::from_millis(200);
/// How long a worker waits for the trial of its role before it joins. The trial goes on.
const TRIAL_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
}

#[expect(clippy::large_enum_variant, reason = "most events are a slot's")]
enum Input {
    Event(Event),
    Connected(Sender<ToScheduler>),
    SlotIsDue(usize),
    Inspected(TaskId, Inspected),
    Fatal(anyhow::Error),
}

/// Works until SIGTERM or Ctrl-C, then drains.
pub async fn run(mut args: Args) -> anyhow::Result<()> {
    // The setting `listen` is the other roles', and a worker may share their file.
    let listen = args.node.listen.take();
    let settings = args.node.load()?;
    logs::init(&settings.log);
    let metrics = Metrics::default();
    // First, so that a worker which waits for its store is not taken for dead.
    if let Some(address) = listen.or(settings.worker.listen) {
        metrics.serve(address).await?;
    }
    checks::verify_identity(&settings).await?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;

    let identity = Identity {
        worker: WorkerId(Uuid::new_v4()),
        host: host_name(),
        pid: std::process::id(),
        slots: settings.worker.slots,
    };
    tracing::info!(worker = %identity.worker, slots = identity.slots, "started");
    let (post, mut inbox) = mpsc::channel(INBOX);
    let mut launcher = Launcher::from_settings(&settings)?;
    let inspections =
        inspections_of_a_kind(memory_limit(), identity.slots, settings.worker.slot_memory);
    let mut worker = Worker {
        slots: vec![None; identity.slots as usize],
        state: WorkerState::new(identity),
        inspectors: Inspectors::new(launcher.clone(), inspections),
        inspection_room: inspections,
        cache: Cache::start(&settings, &mut launcher, metrics.cache_bytes.clone()),
        launcher,
        inspections: HashMap::new(),
        scheduler: None,
        post: post.clone(),
        metrics,
        drained: false,
    };
    for slot in 0..worker.slots.len() {
        worker.start_slot(slot)?;
    }
    let looks = Looks::new(rebundle_s3::connect(&settings.store)?);
    tokio::spawn(stay_connected(Dialer::new(&settings, Role::Scheduler)?, settings, looks, post));

    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while !worker.drained {
        tokio::select! {
                    biased;
                    _ = terminate.recv() => worker.step(Event::Drain),
                    _ = interrupt.recv() => worker.step(Event::Drain),
                    _ = ticks.tick() => {
        worker.step(Event::Tick);
        worker.metrics.copy_from(worker.state.load());
        }
                    Some(input) = inbox.recv() => worker.take(input)?,
                }
    }
    tracing::info!("drained");
    Ok(())
}

struct Worker {
    state: WorkerState,
    launcher: Launcher,
    inspectors: Inspectors,
    inspection_room: usize,
    cache: Option<Cache>,
    slots: Vec<Option<SlotControl>>,
    inspections: HashMap<TaskId, AbortHandle>,
    scheduler: Option<Sender<ToScheduler>>,
    post: mpsc::Sender<Input>,
    metrics: Metrics,
    drained: bool,
}

impl Worker {
    fn take(&mut self, input: Input) -> anyhow::Result<()> {
        match input {
            Input::Event(event) => self.step(event),
            Input::Connected(scheduler) => {
                self.scheduler = Some(scheduler.clone());
                self.step(Event::Connected);
                scheduler.send(ToScheduler::InspectionRoom(self.inspection_room));
            }
            Input::SlotIsDue(_) if self.state.is_draining() => {}
            Input::SlotIsDue(slot) => {
                self.metrics.slot_restarts.inc();
                self.start_slot(slot)?;
            }
            Input::Inspected(task, inspected) => {
                self.inspections.remove(&task);
                self.step(Event::Inspected(task, inspected));
            }
            Input::Fatal(error) => return Err(error),
        }
        Ok(())
    }

    fn step(&mut self, event: Event) {
        if let Some(cache) = &self.cache {
            cache.forget(self.state.failed_inputs(&event));
        }
        for action in self.state.step(now().tick, event) {
            match action {
                Action::ToScheduler(message) => {
                    note_failure(&message, &self.metrics);
                    self.scheduler.as_ref().expect("it was connected").send(message);
                }
                Action::ToSlot(slot, message) => self.slot(slot).send(message),
                Action::Kill(slot) => self.slot(slot).kill(),
                Action::Inspect(task, job) => self.inspect(task, job),
                Action::StopInspecting(task) => {
                    self.inspections.remove(&task).expect("it was started").abort();
                }
                Action::Stop => self.drained = true,
            }
        }
    }

    fn inspect(&mut self, task: TaskId, job: InspectJob) {
        let (id, inspectors, post) = (job.id, self.inspectors.clone(), self.post.clone());
        let inspection = tokio::spawn(async move {
            let inspected = inspectors.inspect(job).await;
            if let Inspected::Crashed(problem) | Inspected::Unfit(problem) = &inspected {
                tracing::warn!(inspection = %id, %task, %problem, "an inspection failed");
            }
            post.send(Input::Inspected(task, inspected)).await
        });
        self.inspections.insert(task, inspection.abort_handle());
    }

    fn slot(&self, slot: usize) -> &SlotControl {
        self.slots[slot].as_ref().expect("it was started")
    }

    /// A worker that cannot start a process stops, rather than hold leases that it cannot run.
    fn start_slot(&mut self, index: usize) -> anyhow::Result<()> {
        let mut slot = self.launcher.start().context("cannot start a slot process")?;
        self.slots[index] = Some(slot.control().clone());
        self.step(Event::SlotStarted(index));
        let (post, restart_at) = (self.post.clone(), Instant::now() + RESTART_PAUSE);
        tokio::spawn(async move {
            let exit = loop {
                match slot.next().await {
                    Ok(message) => post.send(Input::Event(Event::FromSlot(index, message))).await?,
                    Err(exit) => break exit,
                }
            };
            tracing::info!(slot = index, cause = ?exit.cause, stderr = exit.stderr, "a slot ended");
            let event = match (exit.unfitness(), exit.failure()) {
                (Some(failure), _) => Event::SlotUnfit(index, failure),
                (None, Some(failure)) if matches!(exit.cause, ExitCause::OutOfMemory { .. }) => {
                    Event::SlotOutgrown(index, failure)
                }
                (None, failure) => Event::SlotDied(index, failure),
            };
            post.send(Input::Event(event)).await?;
            sleep_until(restart_at).await;
            post.send(Input::SlotIsDue(index)).await
        });
        Ok(())
    }
}

fn note_failure(message: &ToScheduler, metrics: &Metrics) {
    if let ToScheduler::Report(Report::Ended { attempt, ending }) = message
        && let Ending::Failed(failure) | Ending::Unfit(failure) = ending
    {
        metrics.failed_attempts.inc();
        let (job, task) = (&attempt.job, attempt.task);
        tracing::warn!(run = %job.run, %job, %task, cause = failure.cause, "an attempt failed");
    }
}

async fn stay_connected(
    mut dialer: Dialer,
    settings: Settings,
    looks: Arc<Looks>,
    post: mpsc::Sender<Input>,
) -> Result<(), mpsc::error::SendError<Input>> {
    let mut untried = Some(settings);
    loop {
        let Link { tx, mut rx } = match dialer.connect::<ToScheduler, ToWorker>().await {
            Ok(link) => link,
            Err(halt) => return post.send(Input::Fatal(halt.into())).await,
        };
        if let Some(state) = dialer.state_place()
            && let Some(settings) = untried.take()
        {
            let trial = tokio::spawn(try_role(state.clone(), settings, post.clone()));
            let _goes_on = timeout(TRIAL_PATIENCE, trial).await;
        }
        post.send(Input::Connected(tx.clone())).await?;
        while let Some(message) = rx.recv().await {
            match message {
                ToWorker::LookUp(jobs) => {
                    drop(tokio::spawn(looks.clone().answer(jobs, tx.clone())))
                }
                message => post.send(Input::Event(Event::FromScheduler(message))).await?,
            }
        }
        tracing::warn!("lost the scheduler; working on while looking for the active one");
        post.send(Input::Event(Event::Disconnected)).await?;
    }
}

async fn try_role(state: StatePlace, settings: Settings, post: mpsc::Sender<Input>) {
    if let Some(breach) = state.breach_by_role(&settings).await {
        let _has_ended = post.send(Input::Fatal(Halt::from(breach).into())).await;
    }
}
