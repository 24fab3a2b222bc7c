//! The second scenario: teams of analysts keep pipelines of tables fresh while the cluster breaks.
//!
//! Each pipeline has lookups, totals, windows and Python ([`model`]). Appends, reorgs, reruns, undos
//! and refreshes race in [`rounds`], and [`check`] holds every read against the rows that are due.

mod check;
mod faults;
mod imports;
mod model;
pub mod record;
mod rounds;
mod team;
mod upkeep;

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_model::api::nodes::Role;
use rebundle_node::Settings;
use rebundle_testkit::{Deployment, Layout, Minio};

use crate::backup::Backup;
use crate::faults::Faults;
use crate::recorder::Recorder;
use crate::{Options, VIOLATIONS_SHOWN, Violation, audit, keep_evidence, stand_ins_read_only_keys};
pub use check::check;
use model::{Reach, Table};
use record::Record;
use rounds::{Errand, at_once};
use team::Team;

/// Each team's first round, and the table that it then repairs. So even a short run has every kind of work.
const OPENINGS: [(&[Errand], Table); 3] = {
    use {Errand::*, Reach::*, Table::*};
    [
        (&[Append, ListTokens, Widen(Priced, Update), BreakACheck(Swaps)], Shares),
        (&[Reorg, Run(Swaps, Bundle(1)), Refresh(Logs)], Totals),
        (&[Append, Widen(Totals, All), Run(Scaled, All), CancelledRefresh], Scaled),
    ]
};

/// Runs the scenario, on the stand-in or on four MinIO nodes. The error names the violations and the evidence.
pub fn run(options: &Options, on_minio: bool) -> Result<Record, String> {
    let rng = &mut ChaCha8Rng::seed_from_u64(options.seed);
    let retention = Duration::from_secs(*[5, 60, 600].choose(rng).unwrap());
    let mut minio = on_minio.then(|| Minio::start(4));
    let cluster = deploy(options, minio.as_ref(), rng);
    let recorder = &Recorder::new(&cluster);
    let (teams, faults) = (OPENINGS.map(|_| Team::new(recorder)), &Faults::new(recorder));

    thread::scope(|scope| {
        let prepare = || {
            at_once(rng, &teams, |rng, team| {
                team.build(rng);
                team.diff(Table::Swaps);
            });
            go_back_to_a_backup(&teams, options.retention.unwrap_or(retention), rng);
        };
        recorder.wait_for(&[scope.spawn(prepare)]);
    });
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for (team, (errands, damaged)) in teams.iter().zip(OPENINGS) {
            let mut rng = ChaCha8Rng::from_rng(rng);
            threads.push(scope.spawn(move || {
                team.round(&mut rng, errands);
                team.repair(&mut rng, damaged);
                team.replace_the_analyst();
                while recorder.pause(0) {
                    team.random_round(&mut rng);
                }
            }));
        }
        for fault in Faults::loops(options.seed) {
            let mut rng = ChaCha8Rng::from_rng(rng);
            threads.push(scope.spawn(move || fault(faults, &mut rng)));
        }
        let mut for_clocks = ChaCha8Rng::from_rng(rng);
        threads.push(scope.spawn(move || faults::move_clocks(recorder, &mut for_clocks)));

        let began = Instant::now();
        while began.elapsed() < options.duration && recorder.pause(1000) {
            if let Some(minio) = minio.as_mut().filter(|_| rng.random_bool(0.03)) {
                faults::wipe_a_minio_node(recorder, minio, rng);
            }
        }
        recorder.wind_down(&threads);
    });

    let mut incidents = Vec::from_iter(recorder.hang());
    at_once(rng, &teams, |rng, team| _ = team.daily_job(rng));
    incidents.extend(audit::crashes(&cluster));
    let teams = teams.map(|team| team.memory.into_inner().calls).into();
    let faults = recorder.faults.lock().clone();
    let record = Record { seed: options.seed, teams, faults, incidents };
    match &check(&record)[..] {
        [] => Ok(record),
        found => Err(report(&record, found) + &keep_evidence(&cluster, options.seed, &record)),
    }
}

fn deploy(options: &Options, minio: Option<&Minio>, rng: &mut ChaCha8Rng) -> Deployment {
    let lease = Duration::from_millis(rng.random_range(1000..5000));
    let shell = faults::with_own_clocks(options.shell());
    let store_file = shell.path("store.toml");
    let for_readers = minio.map(|minio| minio.temporary_access(0));
    let layout = Layout {
        workers: options.workers.into(),
        store: minio.map(|minio| minio.access(0)),
        private_state: minio.is_none(),
        ..Layout::default()
    };
    Deployment::start(shell, layout, |settings| {
        settings.scheduler.lease = lease;
        settings.catalog.gc_interval = Duration::from_secs(2);
        settings.python.interpreter = options.python.clone();
        let keys = for_readers.clone().map(Into::into);
        settings.read_only_store = keys.or_else(|| Some(stand_ins_read_only_keys(&store_file)));
    })
    .audited_elsewhere()
}

/// The backup is taken while refreshes are under way. Until the restore nothing expires, so that
/// the older state finds all its files. From then on `retention` holds.
fn go_back_to_a_backup(teams: &[Team<'_>], retention: Duration, rng: &mut ChaCha8Rng) {
    let cluster = teams[0].recorder.cluster;
    at_once(rng, teams, |rng, team| team.import(rng, Table::Logs, false));
    let refreshes = teams.iter().map(Team::start_a_refresh).collect_vec();
    let memories = teams.iter().map(|team| team.memory.lock().clone()).collect_vec();
    let backup = Backup::take(cluster);
    at_once(rng, teams, |rng, team| {
        team.go_on(rng, Errand::Reorg);
        team.refresh(Table::Swaps, false);
        team.go_on(rng, Errand::Widen(Table::Swaps, Reach::All));
        team.refresh(Table::Totals, false);
    });
    for node in cluster.of(Role::Catalog) {
        let mut settings = Settings::read(&node.config).unwrap();
        settings.catalog.retention = retention;
        settings.save(&node.config).unwrap();
    }
    backup.restore(cluster);
    at_once(rng, itertools::izip!(teams, memories, refreshes), |rng, (team, memory, finish)| {
        *team.memory.lock() = memory;
        team.survey(rng);
        finish(false);
        team.daily_job(rng);
    });
}

/// What a record holds, and what is wrong with it.
pub fn report(record: &Record, violations: &[Violation]) -> String {
    let mut codes = BTreeMap::<&str, BTreeMap<i32, u64>>::new();
    for call in record.teams.iter().flatten() {
        *codes.entry((&call.act).into()).or_default().entry(call.code).or_default() += 1;
    }
    let shown = violations.iter().take(VIOLATIONS_SHOWN);
    let shown = shown.map(|it| format!("{:?}: {}\n", it.promise, it.detail)).join("");
    let (seed, faults, violations) = (record.seed, record.faults.len(), violations.len());
    let calls = record.teams.iter().flatten().count();
    format!(
        "Calls by exit code: {codes:?}\n{shown}Seed {seed}: {calls} calls, {faults} faults, {violations} violations\n"
    )
}
