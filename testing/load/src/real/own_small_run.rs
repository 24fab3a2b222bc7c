//! How long a small run takes beside its own user's dozen, and what that costs the dozen.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use rebundle_corvid::{Chain, DOZEN, Digest, ERC20_TRANSFERS};
use rebundle_testkit::{STANDARD_FAULTS, Shell};

use crate::report::{figure, heading, number};
use crate::rig::{Rig, first_bundles, shell};

const SMALL_BUNDLES: u64 = 20;
/// Lets the dozen take every slot.
const PAUSE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// Of four slots each
    #[arg(long, default_value_t = 2)]
    workers: u32,
    #[arg(long, default_value_t = 200)]
    bundles: u64,
    /// A row takes about 55 bytes
    #[arg(long, default_value_t = 300_000)]
    mean_rows: u64,
    /// The `rebundle` to measure [default: the one beside this program]
    #[arg(long, value_parser = |path: &str| std::fs::canonicalize(path))]
    binary: Option<PathBuf>,
    /// The options of `up` that make the store distant or narrow
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    store: String,
}

pub fn run(args: &Args, seed: u64) {
    let &Args { workers, bundles, mean_rows, .. } = args;
    let shell = args.binary.as_ref().map_or_else(shell, Shell::with_binary);
    let chain = Chain { seed, bundles, mean_rows, ..Chain::default() };
    let mut rig = Rig::start(shell, &format!("--workers {workers} --slots 4"), chain);
    rig.cluster.kill();
    rig.cluster.up(&args.store);
    rig.ok(&format!("{STANDARD_FAULTS} --seed {seed}"));
    let small = |run| rig.time(run, ERC20_TRANSFERS.sql, &first_bundles(SMALL_BUNDLES)).0;
    let idle = small("idle");

    let began = Instant::now();
    DOZEN.iter().for_each(|decoder| rig.submit(decoder.name, decoder.sql, ""));
    std::thread::sleep(PAUSE);
    let beside = small("beside");
    let work = DOZEN.map(|decoder| rig.wait(decoder.name).work);
    let seconds = began.elapsed().as_secs_f64();

    let slots = 4 * workers;
    heading(format_args!(
        "One user's dozen and {SMALL_BUNDLES} bundles; {slots} slots; seed {seed}"
    ));
    figure("the small run on an idle cluster, s", number(idle));
    figure("the small run beside the dozen, s", number(beside));
    figure("first submit until all were done, s", number(seconds));
    figure("the dozen read, MB", work.iter().map(|work| work.bytes_read).sum::<u64>() / 1_000_000);

    rig.cluster.kill();
    rig.cluster.up("");
    for (decoder, expected) in DOZEN.iter().zip(rig.chain.expected_of_each(&DOZEN)) {
        rig.check_with(decoder.name, &expected, Digest::eq);
    }
    let expected = Chain { bundles: SMALL_BUNDLES, ..rig.chain.clone() }.expected(&ERC20_TRANSFERS);
    ["idle", "beside"].iter().for_each(|run| rig.check_with(run, &expected, Digest::eq));
}
