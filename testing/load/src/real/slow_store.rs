//! The dozen on a store that is its limit: what is wasted, what another user waits, and what the cache spares.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use rebundle_corvid::{Chain, DOZEN, Digest, ERC20_TRANSFERS};
use rebundle_testkit::Shell;

use crate::report::{at_least, at_most, figure, heading, number, percentile};
use crate::rig::{Rig, first_bundles, shell};

const SMALL_BUNDLES: u64 = 20;
const MB: f64 = 1e6;

#[derive(clap::Args)]
pub struct Args {
    /// Of eight slots each
    #[arg(long, default_value_t = 4)]
    workers: u32,
    #[arg(long, default_value_t = 200)]
    bundles: u64,
    /// A row takes about 55 bytes
    #[arg(long, default_value_t = 40_000)]
    mean_rows: u64,
    /// The store's MB a second
    #[arg(long, default_value_t = 25)]
    total: u32,
    /// More options of `up`, such as `--store-backends 16 --store-slow-backend 10`
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    store: String,
    /// The `rebundle` to measure [default: the one beside this program]
    #[arg(long, value_parser = |path: &str| std::fs::canonicalize(path))]
    binary: Option<PathBuf>,
}

pub fn run(args: &Args, seed: u64) {
    let &Args { workers, bundles, mean_rows, total, .. } = args;
    let shell = args.binary.as_ref().map_or_else(shell, Shell::with_binary);
    let shell = shell.env("REBUNDLE_WORKER__CACHE_SIZE", "64GB");
    let chain = Chain { seed, bundles, mean_rows, ..Chain::default() };
    let mut rig = Rig::start(shell, &format!("--workers {workers} --slots 8"), chain);
    let few = Chain { seed, bundles: SMALL_BUNDLES, mean_rows: 40, ..Chain::default() };
    few.write(rig.path("few")).expect("the chain is written");
    rig.ok("import few few/logs");
    let small_sql = ERC20_TRANSFERS.sql.replace("FROM logs", "FROM few");
    let newcomer = format!("{} {}", rig.add_analyst("newcomer"), first_bundles(SMALL_BUNDLES));
    rig.cluster.kill();
    rig.cluster.up(&format!("--store-total {total} {}", args.store));

    let (mut small_runs, mut first_sent) = (Vec::new(), None);
    for pass in ["cold", "warm"] {
        let moved = || ["sent_bytes", "received_bytes"].map(|it| rig.store_counter(it) as f64 / MB);
        let (runs, before, began) =
            (DOZEN.map(|it| format!("{}_{pass}", it.name)), moved(), Instant::now());
        let mut waits = Vec::new();
        std::thread::scope(|threads| {
            let rig = &rig;
            let one = |(run, sql)| threads.spawn(move || rig.time(run, sql, ""));
            let all = Vec::from_iter(
                runs.iter().map(String::as_str).zip(DOZEN.map(|it| it.sql)).map(one),
            );
            while !all.iter().all(|it| it.is_finished()) {
                small_runs.push(format!("small_{}", small_runs.len()));
                waits.push(rig.time(&small_runs[small_runs.len() - 1], &small_sql, &newcomer).0);
                std::thread::sleep(Duration::from_millis(500));
            }
        });
        let (seconds, after) = (began.elapsed().as_secs_f64(), moved());
        let [sent, received] = [0, 1].map(|at| after[at] - before[at]);
        let work = runs.each_ref().map(|run| rig.wait(run).work);
        let read = work.iter().map(|it| it.bytes_read).sum::<u64>() as f64 / MB;

        heading(format_args!("The dozen, {pass}, on a store of {total} MB/s; seed {seed}"));
        figure("until all were done, s", number(seconds));
        figure("the store sent; the dozen used, MB", format_args!("{sent:.0}; {read:.0}"));
        figure("slot time redone, s", work.iter().map(|it| it.redone_ms).sum::<u64>() / 1000);
        let useful = (sent.min(read) + received) / seconds / f64::from(total);
        at_least("useful bytes, of the ceiling", useful, 0.9);
        figure("another user's small run, median, s", number(percentile(&mut waits, 0.5)));
        at_most("the slowest of those, s", percentile(&mut waits, 1.0), 5.0);
        if let Some(first) = first_sent.replace(sent) {
            at_most("bytes from the store, of the first time's", sent / first, 0.1);
        }
    }

    rig.cluster.kill();
    rig.cluster.up("");
    for (decoder, expected) in DOZEN.iter().zip(rig.chain.expected_of_each(&DOZEN)) {
        for pass in ["cold", "warm"] {
            rig.check_with(&format!("{}_{pass}", decoder.name), &expected, Digest::eq);
        }
    }
    let expected = few.expected(&ERC20_TRANSFERS);
    small_runs.iter().for_each(|run| rig.check_with(run, &expected, Digest::eq));
}
