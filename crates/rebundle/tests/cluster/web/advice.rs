//! What the page advises overwrites no fix and repeats no update, and its commands work as given.

use rebundle_testkit::{Browser, Cluster, eventually, numbers, python};

use super::signed_in;
use crate::with_numbers;

/// The commands under "What to do", without the program's name, once there are any.
pub fn advised(browser: &Browser) -> Vec<String> {
    let shown = "[...document.querySelectorAll('#advice pre')].map((it) => it.innerText)";
    let commands = eventually("the page gives a command", || {
        let commands: Vec<String> = serde_json::from_value(browser.evaluate(shown)).unwrap();
        if commands.is_empty() {
            Err(browser.evaluate("document.body.innerText"))
        } else {
            Ok(commands)
        }
    });
    commands.iter().map(|it| it.strip_prefix("rebundle ").unwrap().to_owned()).collect()
}

fn showing(cluster: &Cluster, run: &str) -> Browser {
    let browser = signed_in(cluster);
    browser.click(&format!("a[href='#/runs/{run}']"));
    browser
}

fn until_it_advises(browser: &Browser, command: &str) -> Vec<String> {
    eventually(command, || {
        let commands = advised(browser);
        if commands[0].ends_with(command) { Ok(commands) } else { Err(commands) }
    })
}

#[test]
fn a_browser_advises_nothing_over_a_newer_fix() {
    let cluster = with_numbers("", 4);
    cluster.with_workers_paused(|| {
        cluster.ok("run double.sql --into t --id=-r --detach");
        cluster.ok("cancel -- -r");
        cluster.run("wait -- -r").exits(1);
    });
    cluster.ok("close -- -r");
    let browser = showing(&cluster, "-r");
    let before = advised(&browser).remove(0);
    cluster.ok("run triple.sql --into t --blocks 1000:2000");
    cluster.run(&before).exits(2).says("rows of newer runs");

    cluster.ok(&until_it_advises(&browser, "--blocks 0:1000 --blocks 2000:4000 -- -r")[0]);
    let mixed = [numbers([0], |n| n * 2), numbers([1], |n| n * 3), numbers(2..4, |n| n * 2)];
    assert_eq!(cluster.numbers("t"), mixed.concat());
    browser.until_it_shows("Nothing remains");
    assert!(browser.evaluate("document.querySelector('#advice pre')").is_null());
}

#[test]
fn a_browser_has_a_failed_update_rolled_back_before_it_is_mended() {
    let cluster = with_numbers("", 3);
    cluster.write("bug.sql", "select block_number, n * 100 + 0 / (n - 30) as n from t");
    cluster.write("fix.sql", "select block_number, n * 1000 as n from t");
    cluster.ok("run double.sql --into t");
    cluster.run("run bug.sql --into t --id r").exits(1);
    let browser = showing(&cluster, "r");
    assert_eq!(advised(&browser), ["rollback r"]);
    cluster.ok("rollback r");
    cluster.ok(&until_it_advises(&browser, "--blocks 0:")[0].replace("FILE", "fix.sql"));
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2000));
    browser.until_it_shows("Nothing: it has been undone");
}

#[test]
fn a_browser_gives_a_python_run_its_sources_and_keeps_to_its_blocks() {
    let cluster = with_numbers(&format!("--python {}", python()), 9);
    let function = |factor, bad_block| {
        format!(
            "import pyarrow.compute as pc\ndef transform(batch):\n    \
             assert {bad_block} not in batch['block_number'].to_pylist()\n    \
             return batch.select(['block_number']).append_column('n', pc.multiply(batch['n'], {factor}))\n"
        )
    };
    cluster.write("bug.py", function(4, 4999));
    cluster.write("fix.py", function(5, -1));
    cluster.ok("run double.sql --into t");
    cluster.run("run bug.py --from numbers --into t --id r --blocks 2000:6000").exits(1);
    cluster.ok("run triple.sql --into t --blocks 2000:3000");
    let commands = advised(&showing(&cluster, "r"));
    assert!(commands[0].ends_with(" --blocks 4000:5000"), "{commands:?}");
    cluster.ok(&commands[1].replace("FILE", "fix.py"));
    let factors = [2, 2, 3, 5, 5, 5, 2, 2, 2];
    let rows = (0..).zip(factors).flat_map(|(bundle, factor)| numbers([bundle], |n| n * factor));
    assert_eq!(cluster.numbers("t"), rows.collect::<Vec<_>>());
}

#[test]
fn a_browser_mends_a_run_with_the_options_that_it_had() {
    let cluster = with_numbers("", 2);
    cluster.ok("import base.rows numbers");
    cluster.ok("declare base.rows --replaces numbers");
    cluster.ok("run double.sql --into base.t");
    let function = |n| format!("select block_number, {n} as n from rows where n = $only");
    cluster.write("bug.sql", function("n + 0 / (n - 15)"));
    cluster.write("fix.sql", function("n") + " and n != 15");
    let options = "--namespace base --param only=15 --allow-shrink --blocks 1000:2000";
    let checks = "--unique 'block_number,n' --check 'n > 0'";
    cluster.run(&format!("run bug.sql --into t --id r {options} {checks}")).exits(1);
    let command = advised(&showing(&cluster, "r")).remove(0);
    assert!(command.contains(checks), "{command}");
    cluster.ok(&command.replace("FILE", "fix.sql"));
    assert_eq!(cluster.numbers("base.t"), numbers([0], |n| n * 2));
}

#[test]
fn a_browser_advises_no_write_after_a_failed_diff() {
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into t");
    cluster.write("bug.sql", "select block_number, n - 1 + 0 / (n - 15) as n from numbers");
    cluster.run("run bug.sql --into t --id r --diff").exits(1);
    let browser = showing(&cluster, "r");
    browser.until_it_shows("It was a diff, so it has changed nothing");
    browser.until_it_shows("a diff that stopped, and has no result");
    assert_eq!(browser.evaluate("document.body.innerText.includes('would add')"), false);
    assert!(browser.evaluate("document.querySelector('#advice pre')").is_null());
}

#[test]
fn a_browser_mends_a_first_run_with_its_query_and_without_an_end() {
    let cluster = with_numbers(&format!("--python {}", python()), 2);
    let function = |n| {
        format!(
            "SOURCE = 'select block_number, {n} as n from numbers'\ndef transform(rows): return rows"
        )
    };
    cluster.write("bug.py", function("-1 + n * 0"));
    cluster.write("fix.py", function("n"));
    cluster.run("run bug.py --into t --id r --check 'n >= 0' --drop-checks").exits(1);
    let command = advised(&showing(&cluster, "r")).remove(0);
    assert!(command.contains("--drop-checks"), "{command}");
    cluster.ok(&command.replace("FILE", "fix.py"));
    cluster.import_numbers("numbers", 0..3);
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
}

#[test]
fn a_browser_shows_the_check_that_a_diff_would_fail() {
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into t");
    cluster.ok("run triple.sql --into t --id r --diff --check 'n < 0'");
    let browser = showing(&cluster, "r");
    browser.until_it_shows("would fail a check");
    browser.until_it_shows("n < 0");
    browser.until_it_shows("would add 19 rows, and remove 19");
    browser.until_it_shows("2 compared");
}

#[test]
fn a_browser_mends_a_first_run_with_the_blocks_that_its_source_has_yet_to_get() {
    let cluster = with_numbers("", 1);
    cluster.import_numbers("late", [1, 3]);
    cluster.write("bug.sql", "select block_number, -1 + n * 0 as n from late");
    cluster.write("fix.sql", "select block_number, n from late");
    cluster.run("run bug.sql --into t --id r --check 'n >= 0' --skip-gaps").exits(1);
    cluster.ok(&advised(&showing(&cluster, "r"))[0].replace("FILE", "fix.sql"));
    cluster.import_numbers("late", 0..5);
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), numbers(0..5, |n| n));
}

#[test]
fn a_browser_and_status_give_the_same_command_for_a_run_whose_abi_files_are_elsewhere() {
    let cluster = with_numbers("", 3);
    cluster.write("token.sol", "interface Token { event Ping(uint8 n); }");
    let function = |n| {
        format!(
            "select block_number, {n} as n from numbers \
             where decode_event('token.Ping', X'00', null, null, null, X'00') is null"
        )
    };
    cluster.write("bug.sql", function("n + 0 / (n - 15)"));
    cluster.write("fix.sql", function("n"));
    cluster.run("run bug.sql --into t --id r --abi token.sol").exits(1);
    std::fs::remove_file(cluster.path("token.sol")).unwrap();
    let (commands, status) = (advised(&showing(&cluster, "r")), cluster.ok("status r").stdout);
    let printed = status.lines().filter_map(|it| it.strip_prefix("    rebundle "));
    assert_eq!(Vec::from_iter(printed), commands);
    cluster.ok(&commands[0].replace("FILE", "fix.sql"));
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
}

#[test]
fn a_browser_gives_new_blocks_the_fixed_function_wherever_the_first_run_failed() {
    let cluster = with_numbers("", 5);
    cluster.write("bug.sql", "select block_number, n + 0 / (n % 50 - 15) as n from numbers");
    cluster.write("fix.sql", "select block_number, n from numbers");
    for table in ["t", "u"] {
        cluster.run(&format!("run bug.sql --into {table} --id {table}")).exits(1);
    }
    let browser = showing(&cluster, "t");
    let first = until_it_advises(&browser, "--blocks 0:").remove(0);
    cluster.ok(&first.replace("FILE", "fix.sql"));
    browser.until_it_shows("Nothing remains");
    assert!(browser.evaluate("document.querySelector('#advice pre')").is_null());

    cluster.ok("run fix.sql --into u --blocks 1000:2000");
    let browser = showing(&cluster, "u");
    browser.until_it_shows("may still get its function");
    cluster.ok("run fix.sql --into u");
    cluster.import_numbers("numbers", 5..7);
    cluster.ok("refresh t u");
    for table in ["t", "u"] {
        assert_eq!(cluster.numbers(table), numbers(0..7, |n| n));
    }
}

#[test]
fn a_browser_mends_a_running_total_whose_source_has_grown_and_keeps_its_dialect() {
    let cluster = with_numbers("", 4);
    let total = "select block_number, sum(n) over (order by block_number)";
    cluster.write("bug.sql", format!("{total} + 0 / (n - 15) as n from numbers"));
    cluster.write("fix.sql", format!("{total} as n from numbers"));
    cluster.run("run bug.sql --into t --id r --dialect trino").exits(1);
    cluster.import_numbers("numbers", 4..6);
    let command = advised(&showing(&cluster, "r")).remove(0);
    assert!(command.contains("--dialect trino"), "{command}");
    cluster.ok(&command.replace("FILE", "fix.sql"));
    assert_eq!(cluster.numbers("t"), numbers(0..6, |n| n * (n + 1) / 2));
}
