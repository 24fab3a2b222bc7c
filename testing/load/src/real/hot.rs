//! How near a run with hot bundles comes to its total work divided by the slots.

use std::ops::Range;
use std::time::Instant;

use clap::ValueEnum;
use rebundle_corvid::{Chain, Digest, ERC20_TRANSFERS, HotAt};
use rebundle_model::BundleId;

use super::costly;
use crate::report::{at_most, figure, heading, number};
use crate::rig::{Rig, shell};

const HOT_FACTOR: u64 = 40;
const SLOTS_PER_WORKER: u32 = 4;
const PYTHON_DECODER: &str = include_str!("../../../../examples/erc20_transfers.py");

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_enum, num_args = 1.., default_values = ["size", "cpu"])]
    hot_by: Vec<HotBy>,
    #[arg(long, value_enum, num_args = 1.., default_values = ["first", "last"])]
    hot_at: Vec<Place>,
    /// Of four slots each
    #[arg(long, default_value_t = 6)]
    workers: u32,
    #[arg(long, default_value_t = 600)]
    bundles: u64,
    #[arg(long, default_value_t = 20_000)]
    mean_rows: u64,
    /// Roughly the microseconds that an ordinary row costs
    #[arg(long, default_value_t = 40)]
    effort: u64,
    /// Use a Python function that sleeps instead. It shows scheduling alone, on few cores
    #[arg(long)]
    sleep: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum, strum::Display)]
#[strum(serialize_all = "lowercase")]
enum HotBy {
    Size,
    Cpu,
}

#[derive(Clone, Copy, ValueEnum, strum::Display)]
#[strum(serialize_all = "lowercase")]
enum Place {
    First,
    Last,
}

pub fn run(args: &Args, seed: u64) {
    for &by in &args.hot_by {
        for &at in &args.hot_at {
            measure(args, by, at, seed);
        }
    }
}

fn measure(args: &Args, by: HotBy, at: Place, seed: u64) {
    let &Args { workers, bundles, mean_rows, effort, sleep, .. } = args;
    let count = bundles / 100;
    let (hot_at, first) = match at {
        Place::First => (HotAt::First, 0),
        Place::Last => (HotAt::Last, bundles - count),
    };
    let (hot, slow) = match by {
        HotBy::Size => (count, 0..0),
        HotBy::Cpu => (0, BundleId(first).first_block()..BundleId(first + count).first_block()),
    };
    let mut up = format!("--workers {workers} --slots {SLOTS_PER_WORKER}");
    if sleep {
        up += &format!(" --python {}", rebundle_testkit::python());
    }
    let chain = Chain { seed, bundles, mean_rows, hot, hot_at, ..Chain::default() };
    let rig = Rig::start(shell(), &up, chain);

    let (file, text) = if sleep {
        ("hot.py", sleeping(effort, slow))
    } else {
        ("hot.sql", computing(effort, slow))
    };
    rig.write(file, text);
    let began = Instant::now();
    rig.ok(&format!("run {file} --from logs --into hot --id hot --detach"));
    let accepted = began.elapsed().as_secs_f64();
    let status = rig.wait("hot");
    let seconds = began.elapsed().as_secs_f64();

    let slots = workers * SLOTS_PER_WORKER;
    let function = if sleep { "a function that SLEEPS" } else { "SQL" };
    heading(format_args!("Hot by {by}, {at}; {function}; {slots} slots; seed {seed}"));
    let work = (status.work.slot_ms - status.work.redone_ms) as f64 / 1000.0;
    figure("submit to done, s", number(seconds));
    figure("of which the check at submit, s", number(accepted));
    figure("slot time whose results were kept, s", number(work));
    figure("slot time redone, s", number(status.work.redone_ms as f64 / 1000.0));
    at_most("time over work divided by slots", seconds * f64::from(slots) / work, 1.15);
    let equal = if sleep { Digest::equals_but_for_rounding } else { Digest::eq };
    rig.check_with("hot", &rig.chain.expected(&ERC20_TRANSFERS), equal);
}

fn computing(effort: u64, Range { start, end }: Range<u64>) -> String {
    let effort = format!(
        "{effort} * CASE WHEN block_number >= {start} AND block_number < {end}
                         THEN {HOT_FACTOR} ELSE 1 END"
    );
    costly(&ERC20_TRANSFERS, &effort)
}

fn sleeping(effort: u64, Range { start, end }: Range<u64>) -> String {
    let slowed = format!(
        "
import time
decode = transform
def transform(batch):
    is_hot = len(batch) and {start} <= batch['block_number'][0].as_py() < {end}
    time.sleep(len(batch) * {effort}e-6 * ({HOT_FACTOR} if is_hot else 1))
    return decode(batch)
"
    );
    [PYTHON_DECODER, &slowed].concat()
}
