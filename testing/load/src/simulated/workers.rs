//! Child processes full of simulated workers. Each writes on stdout how long its leases took.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use rebundle_model::WorkerId;
use rebundle_model::api::nodes::Role;
use rebundle_model::worker_link::{Report, ToScheduler, ToWorker};
use rebundle_node::link::{Dialer, Link, Receiver, Sender};
use rebundle_node::{Settings, die_with_parent, now};
use rebundle_worker::state::{Action, Event, Identity, WorkerState};
use tokio::sync::Semaphore;
use tokio::time::{Instant, MissedTickBehavior, interval_at};
use uuid::Uuid;

use super::WORKER_SETTINGS;
use super::slot::{Slot, Workshop};
use crate::rig::Rig;

/// During a takeover each holds a socket to every scheduler, and a process may open only so many.
const WORKERS_PER_PROCESS: u32 = 2500;
/// Just often enough for heartbeats. A real worker's ticks would take a core for these 10,000.
const TICK: Duration = Duration::from_millis(335);
const UPLOADS_PER_PROCESS: usize = 64;

#[derive(clap::Args)]
pub struct Args {
    settings: PathBuf,
    count: u32,
    #[arg(value_parser = humantime::parse_duration)]
    job_time: Duration,
    rows_in_every: u64,
}

/// The processes end when this is dropped.
pub struct Workers {
    children: Vec<Child>,
    lease_ms: mpsc::Receiver<f64>,
}

impl Workers {
    /// `count` workers of one slot, which can finish `rate` jobs a second between them. One bundle
    /// in `rows_in_every` has rows, and so a staged object.
    pub fn start(rig: &Rig, count: u32, rate: f64, rows_in_every: u64) -> Self {
        let job_time = humantime::format_duration(Duration::from_secs_f64(f64::from(count) / rate));
        let (leases, lease_ms) = mpsc::channel();
        let start = |first| {
            let mut command = Command::new(std::env::current_exe().expect("it has a path"));
            command.arg("workers").arg(rig.path(WORKER_SETTINGS));
            command.arg(WORKERS_PER_PROCESS.min(count - first).to_string());
            command.args([job_time.to_string(), rows_in_every.to_string()]);
            die_with_parent(&mut command);
            let mut child = command.stdout(Stdio::piped()).spawn().expect("this program starts");
            let lines = BufReader::new(child.stdout.take().expect("it is piped")).lines();
            let leases = leases.clone();
            let mut waits = lines.map_while(Result::ok).map(|line| line.parse().expect("a number"));
            std::thread::spawn(move || waits.try_for_each(|ms| leases.send(ms)));
            child
        };
        let children = (0..count).step_by(WORKERS_PER_PROCESS as usize).map(start).collect();
        Self { children, lease_ms }
    }

    pub fn pids(&self) -> impl Iterator<Item = u32> {
        self.children.iter().map(Child::id)
    }

    /// For each lease since the last call: the milliseconds from a worker's saying that a task had
    /// ended until it received the next.
    pub fn take_lease_ms(&self) -> Vec<f64> {
        self.lease_ms.try_iter().collect()
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        for child in &mut self.children {
            let _already_gone = child.kill().and_then(|()| child.wait());
        }
    }
}

#[tokio::main(worker_threads = 2)]
pub async fn run(&Args { ref settings, count, job_time, rows_in_every }: &Args) {
    rebundle_node::allow_many_connections();
    let settings = Settings::read(settings).expect("the benchmark wrote them");
    let store = rebundle_s3::connect(&settings.store).expect("the settings name a store");
    let uploads = Semaphore::new(UPLOADS_PER_PROCESS);
    let workshop = Arc::new(Workshop { store, uploads, job_time, rows_in_every });
    let workers = (0..count).map(|_| {
        let dialer = Dialer::new(&settings, Role::Scheduler).expect("the settings are valid");
        tokio::spawn(work(dialer, Slot::new(workshop.clone())))
    });
    futures::future::try_join_all(workers).await.expect("no worker stops");
}

enum Connection {
    Dialling(BoxFuture<'static, (Dialer, Link<ToScheduler, ToWorker>)>),
    Up(Option<Dialer>, Sender<ToScheduler>, Receiver<ToWorker>),
}

impl Connection {
    fn dial(mut dialer: Dialer) -> Self {
        let connect = async {
            let link = dialer.connect().await.expect("the token is good");
            (dialer, link)
        };
        Self::Dialling(connect.boxed())
    }

    /// Safe to cancel.
    async fn next(&mut self) -> Event {
        match self {
            Self::Dialling(connect) => {
                let (dialer, Link { tx, rx }) = connect.await;
                *self = Self::Up(Some(dialer), tx, rx);
                Event::Connected
            }
            Self::Up(dialer, _, rx) => match rx.recv().await {
                Some(message) => Event::FromScheduler(message),
                None => {
                    *self = Self::dial(dialer.take().expect("a link closes once"));
                    Event::Disconnected
                }
            },
        }
    }

    fn send(&self, message: ToScheduler) {
        if let Self::Up(_, tx, _) = self {
            tx.send(message);
        }
    }
}

async fn work(dialer: Dialer, mut slot: Slot) {
    let (worker, host) = (WorkerId(Uuid::new_v4()), "simulated".into());
    let mut state = WorkerState::new(Identity { worker, host, pid: std::process::id(), slots: 1 });
    let mut connection = Connection::dial(dialer);
    let mut ticks = interval_at(Instant::now() + TICK.mul_f64(rand::random()), TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut wanting_since = None::<Instant>;
    let mut event = Event::SlotStarted(0);
    loop {
        match event {
            Event::Tick => slot.report_progress(),
            Event::FromScheduler(ToWorker::Lease(_)) => {
                if let Some(since) = wanting_since.take() {
                    println!("{}", since.elapsed().as_secs_f64() * 1000.0);
                }
            }
            _ => {}
        }
        for action in state.step(now().tick, event) {
            match action {
                Action::ToScheduler(message) => {
                    if let ToScheduler::Report(Report::Ended { .. }) = message {
                        wanting_since.get_or_insert_with(Instant::now);
                    }
                    connection.send(message);
                }
                Action::ToSlot(_, message) => slot.hear(message),
                Action::Kill(_) | Action::Stop => unreachable!("the slot neither hangs nor drains"),
                Action::Inspect(..) | Action::StopInspecting(_) => unreachable!("no file is kept"),
            }
        }
        event = tokio::select! {
            biased;
            message = slot.next() => Event::FromSlot(0, message),
            event = connection.next() => event,
            _ = ticks.tick() => Event::Tick,
        };
    }
}
