//! Python functions: their forms, the check at submit, and their processes.

pub mod client;
mod sharing;
mod signed_order;
mod source;

use insta::assert_snapshot;
use rebundle_corvid::{Chain, ERC20_TRANSFERS, digest_dir};
use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::{DryRun, RunLogs};
use rebundle_testkit::processes::{family, is_alive, own_memory};
use rebundle_testkit::{Cluster, Output, eventually, numbers, python};

use crate::with_numbers;

const PRELUDE: &str = "import os, sys, time, pyarrow as pa, pyarrow.compute as pc\n";
pub const SCHEMA: &str = "SCHEMA = pa.schema({'block_number': pa.int64(), 'n': pa.int64()})\n";

/// A cluster with a prepared interpreter, and a source `numbers`.
pub fn with_python(options: &str, bundles: u64) -> Cluster {
    with_numbers(&format!("--python {} {options}", python()), bundles)
}

/// Runs `code`, after some imports, over `numbers`. The table is named as the run is.
pub fn run(cluster: &Cluster, name: &str, code: &str, options: &str) -> Output {
    cluster.write(&format!("{name}.py"), format!("{PRELUDE}{code}\n"));
    cluster.run(&format!("run {name}.py --from numbers --into {name} --id {name} {options}"))
}

#[test]
fn the_example_gives_the_generators_own_transfers() {
    let cluster = Cluster::start(&format!("--python {}", python()));
    let chain = Chain { bundles: 6, mean_rows: 3000, hot: 1, ..Chain::default() };
    chain.write(cluster.path("chain")).unwrap();
    cluster.ok("import logs chain/logs");
    cluster.write("f.py", include_str!("../../../../examples/erc20_transfers.py"));
    cluster.ok("run f.py --from logs --into t");
    let (got, expected) =
        (digest_dir(cluster.export("t").path()).unwrap(), chain.expected(&ERC20_TRANSFERS));
    assert!(got.keys().eq(expected.keys()));
    assert!(got.iter().all(|(bundle, its)| its.equals_but_for_rounding(&expected[bundle])));
}

#[test]
fn every_kind_of_result_gives_the_same_rows_inside_the_sandbox() {
    let cluster = with_python("", 2);
    let forms = [
        ("batch", "return batch"),
        ("table", "return pa.Table.from_batches([batch])"),
        ("reordered", "return batch.select(['n', 'block_number'])"),
        ("yielded", "yield None; yield batch[:0]; yield batch[:3]; yield [batch[3:]]"),
        ("returned", "yield batch[:3]; return batch[3:]"),
        ("mapped", "return map(lambda it: it, pa.Table.from_batches([batch]).to_reader(3))"),
        ("structs", "return batch.to_struct_array()"),
        ("encoded", "return batch.set_column(1, 'n', batch['n'].dictionary_encode())"),
        ("polars", "import polars; return polars.from_arrow(batch).lazy().sort('n').collect()"),
        ("pandas", "return batch.to_pandas().sample(frac=1)"),
        ("indexed", "return batch.to_pandas().set_index('n')"),
        ("twice", "return batch.to_pandas().set_index('n', drop=False)"),
        ("duckdb", "import duckdb; return duckdb.sql('select * from batch')"),
        ("asyncio", "import asyncio; return asyncio.run(asyncio.sleep(0, batch))"),
    ];
    for (name, body) in forms {
        run(&cluster, name, &format!("def transform(batch):\n {body}"), "").exits(0);
        assert_eq!(cluster.numbers(name), numbers(0..2, |n| n), "{name}");
        assert_eq!(cluster.batches(name)[0].num_columns(), 2, "{name}");
    }
    run(&cluster, "batch", "def transform(batch): pass", "--id other").exits(2);
    cluster.write("nothing.py", "\u{feff}def transform(batch):\r\n    pass\r\n");
    cluster.ok("run nothing.py --from numbers --into batch --allow-shrink");
    assert_eq!(cluster.numbers("batch"), []);
}

#[test]
fn input_that_a_function_keeps_is_not_overwritten_by_the_next() {
    let cluster = with_python("--workers 1 --slots 1", 4);
    let keepers = [
        ("slices", "batch['n'][:1]"),
        ("arrays", "batch['n'].to_numpy()"),
        ("frames", "polars.from_arrow(batch)['n']"),
    ];
    for (name, keep) in keepers {
        // It lets go now and then, so that the memory is also used again.
        let code = format!(
            "import polars
BATCH_ROWS = 1
kept = []
def transform(batch):
    print(os.getpid())
    assert all(str(part[0]) == first for part, first in kept)
    if len(kept) == 2: kept.clear(); return batch
    kept.append(({keep}, str(batch['n'][0])))
    return batch"
        );
        run(&cluster, name, &code, "").exits(0);
        assert_eq!(cluster.numbers(name), numbers(0..4, |n| n), "{name}");
        assert_eq!(cluster.status(name).errors, [], "{name}");
        let logs: RunLogs = cluster.json(&format!("logs {name}"));
        let pids: Vec<_> = logs.entries.iter().flat_map(|entry| entry.text.lines()).collect();
        let is_one = |bundle: &[&str]| bundle.iter().all(|pid| *pid == bundle[0]);
        assert!(pids.len() == 40 && pids.chunks(10).all(is_one), "{name}: {pids:?}");
    }
}

#[test]
fn pyarrow_knows_the_nulls_of_pandas_however_late_it_is_imported() {
    let cluster = with_python("--workers 0", 1);
    let code = "pa.array([1])
import datetime, pandas
for values in [[float('nan')], [datetime.date.max, pandas.NaT], ['a', pandas.NA]]:
    assert pa.array(pandas.Series(values, dtype=object)).null_count == 1
def transform(batch): return batch";
    run(&cluster, "f", code, "--dry-run").exits(0);
}

#[test]
fn a_wide_value_that_rows_share_crosses_in_slices() {
    let cluster = with_python("", 1);
    let code = "import polars as pl
def transform_bundle(numbers):
    one = pl.DataFrame({'block_number': [0], 'n': [range(32_768)], 'data': [bytes(16_384)]})
    return one.explode('n')";
    run(&cluster, "wide", code, "").exits(0);
    assert_eq!(cluster.status("wide").rows, 32_768);
}

#[test]
fn a_huge_frame_with_views_and_categories_crosses_in_slices() {
    let cluster = with_python("--slot-memory 1GiB", 1);
    let code = "import polars as pl
def transform_bundle(numbers):
    text = pl.col('n').cast(pl.String).str.pad_start(150, '-')
    frame = pl.select(n=pl.int_range(500_000)).with_columns(block_number=7, text=text)
    return frame.with_columns(kind=pl.lit('x').cast(pl.Categorical), list=pl.concat_list('text'))";
    run(&cluster, "huge", code, "").exits(0);
    let rows = cluster.rows("huge", &["n", "text", "kind", "list"]);
    assert_eq!(rows.len(), 500_000);
    for row in rows {
        let text = format!("{:->150}", row[0]);
        assert_eq!(row[1..], [text.clone(), "x".into(), format!("[{text}]")]);
    }
}

#[test]
fn transform_bundle_reads_each_source_by_name_with_its_own_columns() {
    let cluster = with_python("", 3);
    cluster.ok("run triple.sql --into other.triples");
    let code = "COLUMNS = {'triples': ['n']}
def transform_bundle(triples, numbers):
    assert triples.schema.names == ['n'] and isinstance(numbers, pa.RecordBatchReader)
    rows = numbers.read_all().sort_by('n')
    return rows.set_column(1, 'n', pc.add(rows['n'], triples.read_all().sort_by('n')['n']))";
    run(&cluster, "sums", code, "--from other.triples").exits(0);
    assert_eq!(cluster.numbers("sums"), numbers(0..3, |n| n * 4));
    let one = run(&cluster, "one", "def transform(batch): pass", "--from other.triples");
    one.exits(2).says("transform_bundle(numbers, triples)");
}

#[test]
fn decimals_that_are_inferred_for_each_batch_get_a_type_that_holds_them_all() {
    let cluster = with_python("", 2);
    let code = "from decimal import Decimal
def transform(batch):
    blocks = batch['block_number'].to_pylist()
    eth = [Decimal(block * 1000 + (block % 1000 > 900) * block) / 1000 for block in blocks]
    return pa.table({'block_number': blocks, 'eth': eth})";
    for _ in 0..2 {
        cluster.write("f.py", format!("{PRELUDE}{code}\n"));
        cluster.ok("run f.py --from numbers --into t");
    }
    let amounts = cluster.rows("t", &["eth"]).concat();
    assert!(["1000.000", "2000.999"].iter().all(|it| amounts.contains(&it.to_string())));
}

#[test]
fn a_marker_may_use_the_older_name_of_the_implementation() {
    let cluster = with_python("", 1);
    let code = |sign: &str| {
        let wanted = format!("pyarrow<2; python_implementation {sign} 'CPython'");
        format!(
            "# /// script\n# dependencies = [{wanted:?}]\n# ///\ndef transform(batch): return batch"
        )
    };
    run(&cluster, "f", &code("=="), "").exits(2).says("asks for pyarrow <2");
    run(&cluster, "f", &code("!="), "").exits(0);
}

#[test]
fn mistakes_are_refused_at_submit_and_leave_nothing() {
    let cluster = with_python("--workers 0", 2);
    let same = "\ndef transform(batch): return batch";
    let mistakes = [
        ("def transform(batch:".to_owned(), "SyntaxError"),
        ("def other(batch): pass".into(), "neither `transform` nor `transform_bundle`"),
        ("def transform(a, b): pass".into(), "write `def transform(batch)`"),
        ("def transform_bundle(logs): pass".into(), "write `def transform_bundle(numbers)`"),
        (format!("import absent{same}"), "add the package that has `absent`"),
        (format!("{SCHEMA}def transform(batch): import absent"), "No module named 'absent'"),
        (format!("{SCHEMA}def transform(batch): return btach"), "every call raised"),
        (format!("{SCHEMA}def transform_bundle(numbers): numbers.raed()"), "every call raised"),
        (
            format!("# /// script\n# dependencies = ['pyarrow<2']\n# ///{same}"),
            "asks for pyarrow <2",
        ),
        (format!("# /// script\n# requires-python = '<3'\n# ///{same}"), "asks for Python <3"),
        (
            format!(
                "# /// script\n# dependencies = [\"numpy<1; python_version >= '3'\", \
                 \"numpy>=1; python_version < '3'\"]\n# ///{same}"
            ),
            "asks for numpy <1",
        ),
        (
            "def transform(batch):\n df = batch.to_pandas()\n \
             return df.groupby(['block_number', df.n + 7])[['n']].sum()"
                .into(),
            "both named `n`",
        ),
        (
            "def transform(batch): return (batch.to_pandas() + [0, 7]).rename_axis('n')".into(),
            "both named `n`",
        ),
        (format!("os._exit(3){same}"), "exited with code 3"),
        (format!("COLUMNS = ['blocknumber']{same}"), "did you mean `block_number`?"),
        (format!("COLUMNS = 'n'{same}"), "`COLUMNS` is not a list"),
        (format!("COLUMNS = ['n']{same}"), "block_number"),
        (format!("SCHEMA = 5{same}"), "`SCHEMA` is not an Arrow schema"),
        (format!("SCHEMA = [('block_number', 'int64')]{same}"), "differ from `SCHEMA`: `n` is new"),
        ("def transform(batch): return batch.to_pydict()".into(), "type dict, which is not Arrow"),
        (
            "def transform_bundle(numbers): return map(lambda _: next(iter([])), numbers)".into(),
            "`<lambda>` raised StopIteration",
        ),
        ("def transform(batch): pass".into(), "declare the columns"),
    ];
    for (code, cause) in mistakes {
        run(&cluster, "f", &code, "").exits(2).says(cause);
    }
    let code = "def look(batch):\n    raise KeyError('absent')\ndef transform(batch):\n    yield look(batch)";
    assert_snapshot!(run(&cluster, "f", code, "").stderr.lines().filter(|line| !line.contains("^^")).collect::<Vec<_>>().join("\n"), @r#"
    error: on a small sample, the function gave no output:
    Traceback (most recent call last):
      File "function.py", line 5, in transform
        yield look(batch)
      File "function.py", line 3, in look
        raise KeyError('absent')
    KeyError: 'absent'
    hint: fix that, or if only some bundles are affected, declare the columns, as in `SCHEMA = pa.schema([("block_number", pa.int64()), ...])`
    "#);
    cluster.run("status f").exits(2);
    cluster.run("table f").exits(2);
}

#[test]
fn a_transform_that_depends_on_its_cuts_is_pointed_to_transform_bundle() {
    let cluster = with_python("--workers 0", 1);
    let with = |values: &str| format!("return batch.append_column('x', pa.array({values}))");
    let attempt = |body: &str| {
        let top = "import itertools, random\ncounter = itertools.count()\n";
        run(&cluster, "f", &format!("{top}def transform(batch):\n {body}"), "--dry-run")
    };
    let noise = "batch = batch.append_column('noise', pc.random(len(batch)))";
    for dependent in [
        "return batch[:1]".to_owned(),
        with("range(len(batch))"),
        with("[next(counter)] * len(batch)"),
        with("batch['n'].to_pylist()[::-1]"),
        format!("{noise}; {}", with("pc.cumulative_sum(batch['n'])")),
    ] {
        attempt(&dependent).exits(2).says("where its batches are cut").says("transform_bundle(");
    }
    for row_wise in [
        "return batch.sort_by([('n', 'descending')])".to_owned(),
        format!("{noise}; return batch"),
        with("[time.time()] * len(batch)"),
        with("[next(counter) for _ in batch['n']]"),
        with("[n if n > 6 else None for n in batch['n'].to_pylist()]"),
    ] {
        attempt(&row_wise).exits(0);
    }
}

#[test]
fn a_slow_or_empty_sample_refuses_no_function_whose_schema_is_known() {
    let cluster = with_python("--workers 0", 1);
    for (name, body) in [("slow", "time.sleep(1000)"), ("empty", "return None")] {
        run(&cluster, name, &format!("{SCHEMA}def transform(batch): {body}"), "--detach").exits(0);
    }
    run(&cluster, "typed", "def transform(batch): return batch[:0]", "--detach").exits(0);
}

#[test]
fn a_dry_run_shows_the_plan_and_rows_in_the_order_of_the_schema() {
    let cluster = with_python("--workers 0", 2);
    let code = format!("{SCHEMA}COLUMNS = ['n', 'block_number']\ndef transform(b): return b");
    let dry: DryRun = run(&cluster, "f", &code, "--dry-run --json --blocks 1k:").exits(0).json();
    assert!(dry.plan.contains("Reads numbers: n, block_number"), "{}", dry.plan);
    assert_eq!(dry.sample.len(), 10);
    assert_eq!(dry.sample[0], [Some("1000".to_owned()), Some("10".to_owned())]);
    cluster.run("table f").exits(2);
}

#[test]
fn logs_show_what_python_and_c_print_up_to_a_cap() {
    let cluster = with_python("", 2);
    let code = "import ctypes
def transform_bundle(numbers):
    print('from Python é'); print('to stderr', file=sys.stderr); ctypes.CDLL(None).puts(b'from C')
    assert sys.stdin.read() == ''
    os.write(1, b'\\xff\\0' * 4_000_000)
    return numbers";
    run(&cluster, "chatty", code, "").exits(0);
    assert_eq!(cluster.numbers("chatty"), numbers(0..2, |n| n));
    let logs: RunLogs = cluster.json("logs chatty");
    let text: String = logs.entries.iter().map(|entry| entry.text.as_str()).collect();
    assert!(text.starts_with("from Python é\nto stderr\nfrom C\n"), "{:?}", text.get(..60));
    assert!(text.len() <= 1 << 20);
}

/// Puts its process's ID in `n`, and takes `ballast` MiB.
fn marking(ballast: u32) -> String {
    format!(
        "ballast = b'x' * ({ballast} << 20)
def transform(batch):
    return batch.set_column(1, 'n', pc.add(pc.multiply(batch['n'], 0), os.getpid()))"
    )
}

fn processes(cluster: &Cluster, table: &str) -> std::collections::BTreeSet<i64> {
    cluster.numbers(table).into_iter().map(|(_, pid)| pid).collect()
}

#[test]
fn a_process_serves_one_bundle() {
    let cluster = with_python("--workers 1 --slots 1", 3);
    for name in ["a", "b"] {
        run(&cluster, name, &marking(0), "").exits(0);
        assert_eq!(processes(&cluster, name).len(), 3);
    }
    assert!(processes(&cluster, "a").is_disjoint(&processes(&cluster, "b")));
}

#[test]
fn a_run_is_forked_from_the_interpreter_that_the_last_one_was() {
    let cluster = with_python("--workers 1 --slots 1", 1);
    let worker = cluster.node(Role::Worker, |_| true).pid;
    run(&cluster, "a", &format!("pa.trace = 1; open('trace', 'w')\n{}", marking(0)), "").exits(0);
    let interpreter = family(worker)[2];
    // A file that draws a random number is run by its task's own process.
    let code = "assert not hasattr(pa, 'trace') and not os.path.exists('trace') and os.urandom(1)";
    run(&cluster, "b", &format!("{code}\n{}", marking(0).replace("getpid", "getppid")), "")
        .exits(0);
    assert_eq!(processes(&cluster, "b"), [interpreter.into()].into());
}

#[test]
fn a_dozen_runs_on_one_slot_each_load_their_file_once() {
    let cluster = with_python("--workers 1 --slots 1 --max-active 12 --lease 5m", 4);
    let names = || (0..12).map(|run| format!("r{run}"));
    let code = format!("import polars\n{}", marking(1).replace("getpid", "getppid"));
    cluster.with_workers_paused(|| {
        names().for_each(|name| drop(run(&cluster, &name, &code, "--detach").exits(0)));
    });
    for name in names() {
        cluster.ok(&format!("wait {name}"));
        assert_eq!(processes(&cluster, &name).len(), 1, "{name}");
    }
}

#[test]
fn pages_that_a_process_shares_with_its_template_count_once() {
    let cluster = with_python("--workers 1 --slots 1", 3);
    // Twice its size is more than the slot has.
    let code = marking(220).replace("    return", "    time.sleep(0.03)\n    return");
    let code = code.replace("ballast = ", "ballast = '/scratch/worker-' in os.getcwd() and ");
    run(&cluster, "t", &code, "").exits(0);
    let attempts = cluster.status("t").bundles.unwrap().into_iter().map(|it| it.attempts);
    assert_eq!(Vec::from_iter(attempts), [1; 3]);
}

#[test]
fn a_dozen_runs_share_one_slot_within_its_memory() {
    const BUNDLES: usize = 2;
    let cluster = with_python("--workers 1 --slots 1 --max-active 12 --lease 5m", BUNDLES as u64);
    let names = || (0..12).map(|run| format!("r{run}"));
    let worker = cluster.node(Role::Worker, |_| true).pid;
    let slot = eventually("the slot starts", || family(worker).get(1).copied().ok_or(()));
    cluster.with_workers_paused(|| {
        names().for_each(|name| drop(run(&cluster, &name, &marking(40), "--detach").exits(0)));
    });
    for name in names() {
        cluster.ok(&format!("wait {name}"));
        assert_eq!(cluster.numbers(&name).len(), 10 * BUNDLES);
    }
    assert_eq!(family(worker)[1], slot, "the slot was ended");
}

#[test]
fn a_slot_keeps_nothing_of_the_bundles_that_it_has_served() {
    const BUNDLES: u64 = 40;
    let cluster = with_python("--workers 1 --slots 1 --lease 5m", BUNDLES);
    let worker = cluster.node(Role::Worker, |_| true).pid;
    let slot = eventually("the slot starts", || family(worker).get(1).copied().ok_or(()));
    run(&cluster, "warm", &marking(40), "--blocks :4k").exits(0);
    let before = own_memory(slot);
    run(&cluster, "long", &marking(40), "").exits(0);
    // At this rate, 40 bundles of a dozen runs would fill half of the slot.
    let most = before + BUNDLES * (512 << 10);
    eventually("the slot is as small as it was", || {
        let (memory, processes) = (own_memory(slot), family(slot).len());
        // It keeps the interpreter, which waits for its last fork only as it makes the next.
        let living = family(slot).into_iter().filter(|pid| is_alive(*pid)).count();
        if memory <= most && living <= 2 && processes <= 3 {
            Ok(())
        } else {
            Err((before, memory, processes))
        }
    });
}

#[test]
fn a_function_is_known_again_once_its_source_has_gained_a_column() {
    let cluster = with_python("", 1);
    cluster.ok("run double.sql --into t");
    let code = "import pyarrow as pa, pyarrow.compute as pc
def transform(batch):
    n = pc.add(batch['n'], 100)
    return pa.table({'block_number': batch['block_number'], 'n': n, 'fee': n})";
    cluster.write("add.py", code);
    cluster.write("widen.sql", "select *, 0 * n as fee from t");
    cluster.ok("run add.py --from t --into stage --id trial");
    cluster.ok("run widen.sql --into t --evolve-schema");
    cluster.ok("run add.py --from t --into t");
    cluster.run("redo trial").exits(2).says("twice");
}
