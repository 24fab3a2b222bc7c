//! The CPU time and peak resident memory of one 512 MiB slot process, case by case.
//!
//! `cargo bench -p rebundle-engine -- [WORD]...` runs the cases whose names hold one of the words.
//! The store and the slot's scratch are in `TMPDIR`, which needs about 15 GB.

#[allow(dead_code)]
#[path = "../tests/slot/harness.rs"]
mod harness;

use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Instant;

use harness::{Run, Slot, Table, World};
use procfs::process::Process;
use rebundle_corvid::{Chain, DOZEN, ERC20_TRANSFERS, UNISWAP_V3_SWAPS};
use rebundle_model::connection::StoreAccess;
use rebundle_model::digest::DigestKey;
use rebundle_model::layout::Digest;
use rebundle_model::slot_link::{FromSlot, ToSlot};
use rebundle_model::worker_link::Digests;
use rebundle_model::worker_link::{Ending, Report, Task};
use rebundle_model::{BundleId, Epoch, JobId, Span, TaskId};
use rebundle_testkit::Condition;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const AS_SLOT: &str = "--be-a-slot";
/// As a worker does: one runs and one waits.
const TASKS_HELD: usize = 2;

const EXPLODE: &str = "SELECT block_number, sha256(concat(log_index, '/', block_number, '/', i)) AS h \
    FROM (SELECT block_number, log_index, unnest(range(ROWS)) AS i FROM logs)";
const SERIES: &str = "SELECT block_number, sha256(concat(log_index, '/', value)) AS h \
    FROM logs, generate_series(1, 10000000)";
const JOIN: &str = "SELECT a.block_number, a.transaction_hash, a.data, b.data AS other \
    FROM logs a JOIN logs b ON a.transaction_hash = b.transaction_hash AND a.log_index = b.log_index";
const ONE_KEY: &str = "SELECT a.block_number, a.transaction_hash, b.transaction_hash AS other \
    FROM logs a JOIN logs b ON a.chain_id = b.chain_id";
const COUNT: &str = "SELECT block_number, address, count(*) AS logs FROM logs GROUP BY 1, 2";
const WINDOW: &str = "SELECT block_number, data, count(*) OVER (PARTITION BY KEY) AS n FROM logs";

struct Case {
    name: &'static str,
    chain: Chain,
    /// How many times a bundle's input lists its file, and how many times each task is run.
    copies: usize,
    rounds: usize,
    /// Bytes a second that the store takes, if it is slowed.
    upload_rate: Option<u64>,
    functions: Vec<String>,
    /// Whether the functions share each scan.
    shared: bool,
}

fn cases() -> Vec<Case> {
    let chain = |bundles, mean_rows| Chain { bundles, mean_rows, ..Chain::default() };
    let exactly = |rows: u64| Chain { hot: 1, ..chain(1, rows / 40) };
    let (usual, tiny, hot) = (chain(12, 600_000), chain(500, 100), exactly(6_000_000));
    let case = |name, chain: &Chain, sql: &str| Case {
        name,
        chain: chain.clone(),
        copies: 1,
        rounds: 1,
        upload_rate: None,
        shared: true,
        functions: vec![sql.to_owned()],
    };
    let dozen = || DOZEN.iter().map(|decoder| decoder.sql.to_owned()).collect();
    let (transfers, swaps) = (ERC20_TRANSFERS.sql, UNISWAP_V3_SWAPS.sql);
    let volume = format!(
        "SELECT block_number, pool, sum(amount0_f64) AS volume FROM ({swaps}) GROUP BY 1, 2"
    );
    let one_row = |sql: &str| sql.replace("FROM logs", "FROM (SELECT * FROM logs LIMIT 1)");
    let by_block = format!("{JOIN} AND a.block_number = b.block_number");
    vec![
        case("speed: transfers", &usual, transfers),
        case("speed: swaps", &usual, swaps),
        Case { functions: dozen(), ..case("speed: dozen", &usual, "") },
        Case { functions: dozen(), shared: false, ..case("speed: twelve scans", &usual, "") },
        case("speed: aggregate", &usual, COUNT),
        case("speed: aggregate of swaps", &usual, &volume),
        case("speed: join by block", &usual, &by_block),
        Case { rounds: 8, ..case("tiny: transfers", &tiny, transfers) },
        Case { rounds: 8, ..case("tiny: aggregate", &tiny, COUNT) },
        Case { functions: dozen(), ..case("tiny: dozen", &tiny, "") },
        case("memory: 0.3 GB bundle", &hot, transfers),
        Case { copies: 13, ..case("memory: 4 GB bundle", &hot, transfers) },
        Case { functions: dozen(), ..case("memory: dozen", &hot, "") },
        Case { upload_rate: Some(1_000_000), ..case("memory: store at 1 MB/s", &hot, transfers) },
        case("memory: hot join by block", &hot, &by_block),
        case("memory: hot join across blocks", &hot, JOIN),
        case("memory: hot sort", &hot, "SELECT block_number, data FROM logs ORDER BY address"),
        case("memory: hot window", &hot, &WINDOW.replace("KEY", "transaction_hash")),
        case("memory: hot window of one key", &hot, &WINDOW.replace("KEY", "chain_id")),
        case("memory: hot unsorted join", &Chain { unsorted: true, ..hot.clone() }, &by_block),
        case("memory: one row group", &Chain { row_group_rows: usize::MAX, ..hot }, transfers),
        case("memory: self-join on one key", &exactly(5000), ONE_KEY),
        case("memory: unnest of a batch", &exactly(1000), &EXPLODE.replace("ROWS", "10000")),
        case("memory: unnest of 40 rows", &exactly(40), &EXPLODE.replace("ROWS", "10000000 / 40")),
        case(
            "memory: unnest of one row",
            &exactly(40),
            &one_row(&EXPLODE.replace("ROWS", "10000000")),
        ),
        case("memory: series for one row", &exactly(40), &one_row(SERIES)),
    ]
}

fn main() -> anyhow::Result<()> {
    let words: Vec<String> = std::env::args().skip(1).filter(|word| word != "--bench").collect();
    if words == [AS_SLOT] {
        return rebundle_engine::run();
    }
    let mut made: Option<(String, World, Table)> = None;
    for case in cases() {
        if !words.is_empty() && !words.iter().any(|word| case.name.contains(word)) {
            continue;
        }
        let recipe = format!("{:?}", case.chain);
        let (recipe, world, logs) = match made.take().filter(|(made, ..)| *made == recipe) {
            Some(made) => made,
            None => {
                let world = World::new();
                let logs = generate(&world, &case.chain)?;
                (recipe, world, logs)
            }
        };
        println!("{:34} {}", case.name, measure(&world, &logs, &case)?);
        made = Some((recipe, world, logs));
    }
    Ok(())
}

fn generate(world: &World, chain: &Chain) -> anyhow::Result<Table> {
    let dir = tempfile::tempdir()?;
    chain.write(dir.path())?;
    let files = std::fs::read_dir(dir.path().join("logs"))?;
    Ok(world.import("logs", files.map(|file| std::fs::read(file.unwrap().path()).unwrap())))
}

fn access(world: &World, case: &Case) -> StoreAccess {
    let Some(rate) = case.upload_rate else { return world.access() };
    world.access_over(Condition::UploadsAt(rate)).0
}

fn measure(world: &World, logs: &Table, case: &Case) -> anyhow::Result<String> {
    let mut child = Command::new(std::env::current_exe()?)
        .arg(AS_SLOT)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let (input, output) = (child.stdin.take().unwrap(), child.stdout.take().unwrap());
    let mut slot = world.link(input, output, access(world, case), 512 << 20);
    let process = Process::new(child.id().try_into()?)?;
    let runs: Vec<Run> =
        case.functions.iter().map(|sql| world.slot().submit(sql, &[logs])).collect();

    let started = Instant::now();
    let outcome = drive(&mut slot, &runs, logs, case);
    let wall = started.elapsed().as_secs_f64();
    let (stat, status) = (process.stat()?, process.status()?);
    drop(slot);
    child.wait()?;

    let seconds = |ticks| ticks as f64 / procfs::ticks_per_second() as f64;
    Ok(format!(
        "{wall:6.2} s wall {:6.2} s CPU ({:.2} kernel) {:4} MiB peak; {outcome}",
        seconds(stat.utime + stat.stime),
        seconds(stat.stime),
        status.vmhwm.unwrap_or(0) >> 10,
    ))
}

fn drive(slot: &mut Slot, runs: &[Run], logs: &Table, case: &Case) -> String {
    runs.iter().for_each(|run| slot.send(ToSlot::Plan(Arc::new(run.plan.clone()))));
    let files = logs.files.iter().cycle().take(logs.files.len() * case.rounds);
    let crew = if case.shared { runs.len() } else { 1 };
    let work = files.flat_map(|file| runs.chunks(crew).map(move |runs| (file, runs)));
    let mut tasks = (0..).zip(work).map(|(serial, (file, runs))| {
        let (bundle, files) =
            (BundleId::of_block(file.blocks.start), vec![file.clone(); case.copies]);
        let job = |run: &Run| JobId { run: run.plan.run.clone(), bundle, generation: 0 };
        Task {
            id: TaskId { epoch: Epoch(1), serial },
            by_blocks: false,
            tables: Vec::new(),
            digests: Some(Digests {
                key: DigestKey(Digest(1)),
                only: Vec::new(),
                may_spare: Vec::new(),
            }),
            staged: None,
            bundle,
            span: Span { start: 0, end: runs[0].plan.splitting.extent(&files) },
            jobs: runs.iter().map(job).collect(),
            inputs: vec![files],
        }
    });
    let (mut open, mut sent, mut rows, mut read, mut written) = (0, 0, 0, 0, 0);
    loop {
        while open <= (TASKS_HELD - 1) * crew
            && let Some(task) = tasks.next()
        {
            (open, sent) = (open + crew, sent + 1);
            slot.send(ToSlot::Run(task));
        }
        if open == 0 {
            let (read, written) = (read / 1_000_000, written / 1_000_000);
            return format!("{sent} tasks, {read} MB read, {rows} rows and {written} MB written");
        }
        match slot.next() {
            FromSlot::Report(Report::Result(result)) => {
                read += result.bytes_read;
                rows += result.files.iter().map(|file| file.rows).sum::<u64>();
                written += result.files.iter().map(|file| file.bytes).sum::<u64>();
            }
            FromSlot::Report(Report::Ended { ending: Ending::Finished, .. }) => open -= 1,
            FromSlot::Report(Report::Ended { ending, .. }) => return format!("{ending:?}"),
            _ => {}
        }
    }
}
