//! Rate, fairness, backlog and estimates when the catalog limits the swaps themselves.
//!
//! Six users have one run each, all of different lengths. Three can share a scan and three cannot.

use std::time::{Duration, Instant};

use rebundle_corvid::{Chain, DOZEN};
use rebundle_model::api::runs::RunStatus;

use super::unsplittable;
use crate::report::{at_least, at_most, figure, heading, number};
use crate::rig::{Rig, first_bundles, shell};

const RUNS: usize = 6;
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The catalog's first burst, and the runs' staggered starts, are left out of the figures.
const WARM_UP_SECONDS: f64 = 10.0;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 350)]
    jobs_per_minute: u32,
    /// In the shortest run. Each of the others has a quarter of this more than the one before
    #[arg(long, default_value_t = 120)]
    bundles: u64,
}

struct Look {
    seconds: f64,
    runs: Vec<RunStatus>,
    backlog: u64,
}

pub fn run(&Args { jobs_per_minute, bundles }: &Args, seed: u64) {
    let lengths: [u64; RUNS] = std::array::from_fn(|run| bundles + run as u64 * bundles / 4);
    let chain = Chain { seed, bundles: lengths[RUNS - 1], mean_rows: 500, ..Chain::default() };
    let rig = Rig::start(shell(), "--workers 2 --slots 2", chain);
    rig.ok(&format!("faults --jobs-per-minute {jobs_per_minute} --seed {seed}"));
    let decoders = &DOZEN[..RUNS];
    let analysts: Vec<_> = decoders.iter().map(|decoder| rig.add_analyst(decoder.name)).collect();
    for (run, decoder) in decoders.iter().enumerate() {
        let sql = if run % 2 == 0 { decoder.sql.to_owned() } else { unsplittable(decoder.sql) };
        let options = format!("{} {} --per-bundle", analysts[run], first_bundles(lengths[run]));
        rig.submit(decoder.name, &sql, &options);
    }

    let (began, mut looks) = (Instant::now(), Vec::<Look>::new());
    while looks.last().is_none_or(|look| look.runs.iter().any(|run| !run.state.has_ended())) {
        std::thread::sleep(LOOK_EVERY);
        looks.push(Look {
            seconds: began.elapsed().as_secs_f64(),
            runs: decoders.iter().map(|decoder| rig.look(decoder.name, Duration::ZERO)).collect(),
            backlog: rig.block_on(rig.client().pressure()).expect("the scheduler answers").backlog,
        });
    }
    heading(format_args!("Runs of {lengths:?}, {jobs_per_minute} swaps a minute; seed {seed}"));
    show(&looks, jobs_per_minute);
    for decoder in decoders {
        rig.wait(decoder.name);
        rig.check(decoder.name, decoder);
    }
}

fn show(looks: &[Look], jobs_per_minute: u32) {
    let at = |seconds| looks.iter().find(|look| look.seconds >= seconds).expect("it ran that long");
    let end_of = |run: usize| {
        looks.iter().find(|look| look.runs[run].state.has_ended()).expect("every run ended")
    };
    let warm = at(WARM_UP_SECONDS);
    let gains = |look: &Look| -> [f64; RUNS] {
        let committed = |look: &Look, run: usize| look.runs[run].counts.committed as f64;
        std::array::from_fn(|run| committed(look, run) - committed(warm, run))
    };

    let last = looks.last().expect("there was a look");
    let per_minute = 60.0 * gains(last).iter().sum::<f64>() / (last.seconds - warm.seconds);
    figure("all done after, s", number(last.seconds));
    at_least("share of the limit used, %", 100.0 * per_minute / f64::from(jobs_per_minute), 90.0);

    let first_end = (0..RUNS).map(end_of).min_by(|a, b| a.seconds.total_cmp(&b.seconds));
    let shares = gains(first_end.expect("there are runs"));
    figure("swaps of each run, until the first ended", format_args!("{shares:?}"));
    figure("largest backlog, jobs", looks.iter().map(|look| look.backlog).max().unwrap_or(0));

    for percent in [25, 50, 75] {
        let error = |run: usize| {
            let end = end_of(run).seconds;
            let look = at(end * f64::from(percent) / 100.0);
            let estimate = look.runs[run].seconds_left.unwrap_or(f64::INFINITY);
            100.0 * (estimate / (end - look.seconds) - 1.0).abs()
        };
        let worst = (0..RUNS).map(error).fold(0.0, f64::max);
        at_most(&format!("worst error of the time left, {percent}% in, %"), worst, 20.0);
    }
}
