//! A Python function that names its input in a `SOURCE` query.

use rebundle_model::api::runs::DryRun;
use rebundle_testkit::{Cluster, Output, numbers};

use super::{python, with_python};
use crate::add_numbers;
use crate::dry_runs::with_whole_samples;

const SAME: &str = "def transform(batch): return batch";

fn run(cluster: &Cluster, name: &str, code: &str, options: &str) -> Output {
    cluster.write(&format!("{name}.py"), code);
    cluster.run(&format!("run {name}.py --into {name} --id {name} {options}"))
}

#[test]
fn a_computed_query_needs_no_from_and_can_be_redone() {
    let cluster = with_python("", 3);
    let code = format!(
        "K = 2\nSOURCE = f'''\n-- doubled\nSELECT block_number, n * {{K}} AS n FROM numbers'''\n{SAME}"
    );
    let dry: DryRun = run(&cluster, "t", &code, "--dry-run --json").exits(0).json();
    assert!(dry.plan.contains("TableScan") && dry.sample.len() == 10, "{}", dry.plan);
    run(&cluster, "t", &code, "").exits(0);
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
    cluster.ok("redo t");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
    run(&cluster, "label", &format!("SOURCE = 'selected logs'\n{SAME}"), "--from numbers").exits(0);
}

#[test]
fn a_variable_that_the_file_has_for_itself_is_not_taken_for_its_input() {
    let cluster = with_python("--workers 0", 1);
    let query = "SOURCE = 'SELECT block_number, n * 2 AS n FROM numbers'";
    let own = "import duckdb\ndef transform(numbers): return duckdb.sql(SOURCE).arrow()";
    let output = run(&cluster, "f", &format!("{query}\n{own}"), "--from numbers --dry-run");
    output.exits(2).says("`SOURCE`").says("rename the variable");
    let output = run(&cluster, "f", &format!("{query}\n{SAME}"), "--from numbers --dry-run");
    output.exits(2).says("both `--from` and the file's `SOURCE`");
    let built = format!("{query}\nSOURCE = SOURCE.replace('2', '3')\n{SAME}");
    run(&cluster, "f", &built, "--dry-run").exits(0);
    for label in
        ["From Uniswap", "From 1inch Limit Order Protocol", "With fees (v3)", "Select pools"]
    {
        let code = format!("SOURCE = {label:?}\nprint(SOURCE)\n{SAME}");
        run(&cluster, "f", &code, "--from numbers --dry-run").exits(0);
    }
}

#[test]
fn a_query_joins_tables_and_lookups_and_shares_its_scan() {
    let cluster = with_python("--workers 1 --slots 1", 4);
    cluster.ok("run triple.sql --into triples");
    cluster.ok("export triples out");
    cluster.ok("import known out --lookup");
    let queries = [
        ("joined", "SELECT block_number, t.n FROM numbers s JOIN triples t USING (block_number)"),
        ("looked", "SELECT s.block_number, k.n FROM numbers s JOIN known k ON k.n = 3 * s.n"),
    ];
    cluster.with_workers_paused(|| {
        cluster.ok("run triple.sql --into plain --id plain --detach");
        for (name, query) in queries {
            run(&cluster, name, &format!("SOURCE = {query:?}\n{SAME}"), "--detach").exits(0);
        }
    });
    for name in ["plain", "joined", "looked"] {
        cluster.ok(&format!("wait {name}"));
        assert_eq!(cluster.numbers(name), numbers(0..4, |n| n * 3), "{name}");
    }
}

#[test]
fn a_query_is_refused_as_sql_would_be() {
    let cluster = with_python("--workers 0", 2);
    let total = "SELECT block_number, sum(n) OVER (PARTITION BY n % 2) AS n FROM numbers";
    for (query, more, options, cause) in [
        ("SELECT block_number, m FROM numbers", "", "", "`m`"),
        ("SELECT block_number FROM absent", "", "", "absent"),
        ("SELECT n FROM numbers", "", "", "`SOURCE` gives no integer `block_number`"),
        ("SELECT * FROM numbers", "COLUMNS = ['n']", "", "both `SOURCE` and `COLUMNS`"),
        ("SELECT * FROM numbers", "", "--from other", "the query reads `numbers`"),
        (total, "", "", "--per-bundle"),
    ] {
        run(&cluster, "f", &format!("SOURCE = {query:?}\n{more}\n{SAME}"), options)
            .exits(2)
            .says(cause);
    }
    run(&cluster, "f", &format!("SOURCE = {total:?}\n{SAME}"), "--per-bundle --dry-run").exits(0);
    run(&cluster, "f", SAME, "").exits(2).says("add `--from TABLE`, or a query");
}

#[test]
fn a_submit_advises_no_batches_that_only_its_sample_bears_out() {
    let code = "import time
def transform(batch):
    until = time.process_time() + 0.005
    while time.process_time() < until: pass
    return batch.slice(0, 1) if batch['block_number'][0].as_py() // 1000 == 1 else batch";
    let cluster = add_numbers(with_whole_samples(&format!("--python {} --workers 0", python())), 9);
    let output = run(&cluster, "f", code, "--from numbers --detach").exits(0);
    assert!(!output.stderr.contains("BATCH_ROWS"), "{output}");
}

#[test]
fn a_file_that_is_too_large_is_refused_however_soon_its_loading_ends() {
    let cluster = with_python("--workers 0", 1);
    let code = "import mmap
table = mmap.mmap(-1, 310 << 20, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)";
    for _ in 0..10 {
        let output = run(&cluster, "t", &format!("{code}\n{SAME}"), "--from numbers --dry-run");
        output.exits(2).says("cannot load the function: the function used most");
    }
}

#[test]
fn a_query_takes_no_memory_from_the_loading_of_its_file() {
    let cluster = with_python("--workers 0", 1);
    let loads = |mib: usize, source: &str, from: &str| {
        let code =
            format!("import time\n{source}\ntable = b'x' * ({mib} << 20); time.sleep(0.2)\n{SAME}");
        let output = run(&cluster, "t", &code, &format!("{from} --dry-run"));
        !output.stderr.contains("cannot load the function: the function used most")
    };
    let sizes = Vec::from_iter((256..384).step_by(8));
    let most = sizes[sizes.partition_point(|mib| loads(*mib, "", "--from numbers")) - 1];
    assert!(loads(most - 16, "SOURCE = 'SELECT * FROM numbers'", ""), "{most} MiB without it");
}

#[test]
fn joined_text_arrives_as_plain_text_in_parts_that_fit() {
    let cluster = with_python("--workers 1", 1);
    let code = "SOURCE = \"\"\"select block_number, string_agg(repeat('x', 4000000), '') as s
    from numbers group by 1\"\"\"
BATCH_ROWS = 100
def transform(batch):
    assert batch['s'].type == pa.string() and len(batch) <= 3 or '/worker-' not in os.getcwd()
    return batch.select(['block_number'])";
    run(&cluster, "t", &format!("import os, pyarrow as pa\n{code}"), "").exits(0);
}
