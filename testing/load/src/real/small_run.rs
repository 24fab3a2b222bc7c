//! How long another user's small run takes while a dozen runs hold every slot and active place.

use std::time::Duration;

use rebundle_corvid::{Chain, DOZEN, ERC20_TRANSFERS};
use rebundle_testkit::STANDARD_FAULTS;

use super::{costly, unsplittable};
use crate::report::{at_most, figure, heading, number, percentile};
use crate::rig::{Rig, first_bundles, shell};

const SMALL_BUNDLES: u64 = 20;
const REPEATS: usize = 5;
/// Lets the dozen take back every slot.
const PAUSE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// Of four slots each
    #[arg(long, default_value_t = 2)]
    workers: u32,
    /// Roughly the microseconds that a row costs each of the dozen
    #[arg(long, default_value_t = 1000)]
    effort: u64,
}

pub fn run(&Args { workers, effort }: &Args, seed: u64) {
    let chain = Chain { seed, bundles: 1500, mean_rows: 5000, ..Chain::default() };
    let rig = Rig::start(shell(), &format!("--workers {workers} --slots 4 --max-active 12"), chain);
    let expected = rig.chain.expected_of_each(&DOZEN);
    let analysts = DOZEN.map(|decoder| rig.add_analyst(decoder.name));
    let newcomer = format!("{} {}", rig.add_analyst("newcomer"), first_bundles(SMALL_BUNDLES));
    rig.ok(&format!("{STANDARD_FAULTS} --seed {seed}"));
    let mut small_runs = Vec::new();
    let mut time_small_runs = || -> [f64; REPEATS] {
        std::array::from_fn(|_| {
            std::thread::sleep(PAUSE);
            let run = format!("small_{}", small_runs.len());
            let (seconds, _) = rig.time(&run, ERC20_TRANSFERS.sql, &newcomer);
            small_runs.push(run);
            seconds
        })
    };

    let idle = percentile(&mut time_small_runs(), 0.5);
    let slots = 4 * workers;
    heading(format_args!("{SMALL_BUNDLES} bundles on {slots} slots, standard faults; seed {seed}"));
    figure("idle cluster, median, s", number(idle));
    for (users, splittable) in [(1, true), (12, true), (1, false), (12, false)] {
        let runs = DOZEN.map(|decoder| format!("{}_{users}_{splittable}", decoder.name));
        for (index, (run, decoder)) in runs.iter().zip(&DOZEN).enumerate() {
            let sql = costly(decoder, &effort.to_string());
            let sql = if splittable { sql } else { unsplittable(&sql) };
            rig.submit(run, &sql, &format!("{} --per-bundle", analysts[index % users]));
        }
        let mut seconds = time_small_runs();
        let kind = if splittable { "row-wise" } else { "unsplittable" };
        heading(format_args!("Beside twelve {kind} runs of {users} user(s)"));
        figure("median, s", number(percentile(&mut seconds, 0.5)));
        at_most("slowest, s", percentile(&mut seconds, 1.0), 2.0 * idle + 5.0);

        runs.iter().for_each(|run| drop(rig.ok(&format!("cancel {run}"))));
        for (run, expected) in runs.iter().zip(&expected) {
            rig.run(&format!("wait {run}")).exits(1);
            rig.check_with(run, expected, PartialEq::eq);
        }
    }
    let small = Chain { bundles: SMALL_BUNDLES, ..rig.chain.clone() }.expected(&ERC20_TRANSFERS);
    small_runs.iter().for_each(|run| rig.check_with(run, &small, PartialEq::eq));
}
