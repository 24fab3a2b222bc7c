//! How fast twelve runs of small bundles settle through the users' catalog.

use std::time::Instant;

use rebundle_corvid::{Chain, DOZEN, Digest};
use rebundle_model::api::runs::Work;
use rebundle_testkit::STANDARD_FAULTS;

use crate::report::{at_least, at_most, figure, heading, number};
use crate::rig::{Rig, shell};

#[derive(clap::Args)]
pub struct Args {
    /// In each run
    #[arg(long, default_value_t = 42_000)]
    bundles: u64,
    /// Of four slots each
    #[arg(long, default_value_t = 2)]
    workers: u32,
}

pub fn run(&Args { bundles, workers }: &Args, seed: u64) {
    let chain = Chain { seed, bundles, mean_rows: 60, ..Chain::default() };
    let rig = Rig::start(shell(), &format!("--workers {workers} --slots 4"), chain);
    let analysts = DOZEN.map(|decoder| rig.add_analyst(decoder.name));
    rig.ok(&format!("{STANDARD_FAULTS} --seed {seed}"));

    let began = Instant::now();
    for (decoder, analyst) in DOZEN.iter().zip(&analysts) {
        rig.submit(decoder.name, decoder.sql, analyst);
    }
    let work = DOZEN.map(|decoder| rig.wait(decoder.name).work);
    let seconds = began.elapsed().as_secs_f64();
    let pressure = rig.block_on(rig.client().pressure()).expect("the scheduler answers");

    heading(format_args!("Twelve runs of {bundles} small bundles, standard faults; seed {seed}"));
    let worst = |ms: fn(&Work) -> u64| work.iter().map(ms).max().unwrap_or(0) as f64 / 1000.0;
    figure("first submit to last run done, s", number(seconds));
    at_least("bundles settled a second", 12.0 * bundles as f64 / seconds, 700.0);
    figure("requests to the catalog", pressure.requests_sent);
    let refused = pressure.requests_refused as f64 / pressure.requests_sent as f64;
    at_most("of which refused, %", 100.0 * refused, 5.0);
    figure("bundles ever unresolved", work.iter().map(|work| work.ever_unresolved).sum::<u64>());
    at_most("unresolved for, worst run's p99, s", worst(|work| work.p99_unresolved_ms), 15.0);
    figure("unresolved for, longest, s", number(worst(|work| work.longest_unresolved_ms)));

    let expected = rig.chain.expected_of_each(&DOZEN);
    for (decoder, expected) in DOZEN.iter().zip(&expected) {
        rig.check_with(decoder.name, expected, Digest::eq);
    }
    let digests = expected.iter().flat_map(|digests| digests.values());
    figure("rows found right", digests.map(|digest| digest.rows).sum::<u64>());
}
