//! How soon one large bundle spreads over an idle cluster, when nothing is known of its cost.

use rebundle_corvid::{Chain, Digest, ERC20_TRANSFERS};

use crate::report::{figure, heading, number, percentile};
use crate::rig::{Rig, shell};

const REPEATS: usize = 7;

#[derive(clap::Args)]
pub struct Args {
    /// A row takes about 55 bytes
    #[arg(long, default_value_t = 7_200_000)]
    rows: u64,
    #[arg(long, default_value_t = 8)]
    slots: u32,
}

pub fn run(&Args { rows, slots }: &Args, seed: u64) {
    // Unlike an ordinary bundle's, a hot one's size is not left to chance.
    let chain = Chain { seed, bundles: 1, hot: 1, mean_rows: rows / 40, ..Chain::default() };
    let rig = Rig::start(shell(), &format!("--workers 1 --slots {slots}"), chain);
    let expected = rig.chain.expected(&ERC20_TRANSFERS);
    let (mut seconds, mut slot_seconds, mut attempts) = (Vec::new(), Vec::new(), Vec::new());
    for run in (0..REPEATS).map(|run| format!("lone_{run}")) {
        let (took, status) = rig.time(&run, ERC20_TRANSFERS.sql, "");
        seconds.push(took);
        slot_seconds.push(status.work.slot_ms as f64 / 1000.0);
        attempts.extend(rig.status(&run).bundles.iter().flatten().map(|bundle| bundle.attempts));
        rig.check_with(&run, &expected, Digest::eq);
    }
    heading(format_args!("One bundle of {rows} rows on {slots} idle slots; seed {seed}"));
    figure("submit to done, median, s", number(percentile(&mut seconds, 0.5)));
    figure("slot time, median, s", number(percentile(&mut slot_seconds, 0.5)));
    figure("pieces", format_args!("{attempts:?}"));
}
