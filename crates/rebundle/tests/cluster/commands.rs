//! The command line's manners.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use insta::assert_snapshot;
use rebundle_model::api::nodes::Faults;
use rebundle_testkit::{Cluster, STANDARD_FAULTS, Shell};

use crate::with_numbers;

#[test]
fn mistakes_are_explained_without_a_cluster() {
    let shell = Shell::default();
    shell.write("f.sql", "select 1");
    shell.write("latin1.sql", b"select\n'caf\xe9'");
    let transcript = [
        "staus r",
        "runs",
        "runs --cluster f.sql",
        "run f.txt --into t",
        "run missing.sql --into t",
        "run latin1.sql --into t",
        "run f.sql --into 't;'",
        "run f.sql --into t --id a.b",
        "run f.sql --into t --blocks 18M-19M",
        "job r.17001.0",
        "faults --drop-reply 2",
    ]
    .map(|line| shell.run(line).exits(2).to_string());
    assert_snapshot!(transcript.join("\n"), @r#"
    $ rebundle staus r
    exit code 2
    --- stdout
    --- stderr
    error: unrecognized subcommand 'staus'

      tip: some similar subcommands exist: 'tables', 'faults', 'stale', 'stages', 'status'

    Usage: rebundle [OPTIONS] <COMMAND>

    For more information, try '--help'.

    $ rebundle runs
    exit code 2
    --- stdout
    --- stderr
    error: no cluster is named
    hint: `rebundle up --dir DIR` starts a local cluster and writes DIR/cluster.json; name that file with `--cluster` or REBUNDLE_CLUSTER

    $ rebundle runs --cluster f.sql
    exit code 2
    --- stdout
    --- stderr
    error: f.sql is not a connection file: expected value at line 1 column 1
    hint: `rebundle up --dir DIR` starts a local cluster and writes DIR/cluster.json; name that file with `--cluster` or REBUNDLE_CLUSTER

    $ rebundle run f.txt --into t
    exit code 2
    --- stdout
    --- stderr
    error: f.txt is neither SQL nor Python
    hint: a function's file name ends in `.sql` or `.py`

    $ rebundle run missing.sql --into t
    exit code 2
    --- stdout
    --- stderr
    error: cannot read missing.sql: No such file or directory (os error 2)

    $ rebundle run latin1.sql --into t
    exit code 2
    --- stdout
    --- stderr
    error: latin1.sql is not UTF-8 text: line 2 has an invalid byte
    hint: save the file with the UTF-8 encoding

    $ rebundle run f.sql --into 't;'
    exit code 2
    --- stdout
    --- stderr
    error: "t;" is not a valid table name
    hint: use 1 to 128 letters, digits, `-` and `_`

    $ rebundle run f.sql --into t --id a.b
    exit code 2
    --- stdout
    --- stderr
    error: "a.b" is not a valid run ID
    hint: use 1 to 128 letters, digits, `-` and `_`

    $ rebundle run f.sql --into t --blocks 18M-19M
    exit code 2
    --- stdout
    --- stderr
    error: "18M-19M" is not a block range: it has no `:`
    hint: write START:END, with END left out of the range: `18M:18.1M`, `18_000_000:`, `:5k`

    $ rebundle job r.17001.0
    exit code 2
    --- stdout
    --- stderr
    error: "r.17001.0" is not a job ID
    hint: a job ID is `<run>.<first block>.<generation>`, such as `fix-swaps.17000.0`

    $ rebundle faults --drop-reply 2
    exit code 2
    --- stdout
    --- stderr
    error: invalid value '2' for '--drop-reply <P>': a probability is a number from 0 to 1, such as 0.02

    For more information, try '--help'.
    "#);
}

#[test]
fn a_usage_error_asks_only_for_what_is_missing() {
    let shell = Shell::default().env("REBUNDLE_CLUSTER", "cluster.json");
    shell.run("status").exits(2).says("Usage: rebundle status <RUN>\n");
    Shell::default().env("REBUNDLE_CLUSTER", "").run("runs").exits(2).says("no cluster is named");
}

#[test]
fn completions_know_the_commands_and_a_closed_pipe_is_quiet() {
    let shell = Shell::default();
    assert!(shell.ok("completions bash").stdout.contains("--evolve-schema"));

    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let output = shell.command("completions bash").stdout(writer).stderr(Stdio::piped()).output();
    let output = output.unwrap();
    assert_eq!((output.status.code(), output.stderr), (Some(0), Vec::new()));
}

#[test]
fn piped_output_is_plain_and_a_proxy_is_not_used_for_loopback() {
    let mut shell = Shell::default();
    // A proxy that would refuse every connection: a port of our own that nothing listens on.
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    for variable in ["http_proxy", "HTTP_PROXY", "ALL_PROXY"] {
        shell = shell.env(variable, format!("http://{}", closed.local_addr().unwrap()));
    }
    let cluster = Cluster::start_in(shell.env("NO_PROXY", "").env("no_proxy", ""), "");
    cluster.import_numbers("numbers", 0..2);
    cluster.write("f.sql", "select * from numbers");
    for line in ["run f.sql --into t --id r", "status r --bundles", "runs", "nodes", "tables"] {
        let output = cluster.ok(line);
        assert!(!output.to_string().contains(['\u{1b}', '\r']), "{output}");
    }
    assert_eq!(cluster.ok("run f.sql --into t --id r --detach").stdout, "r\n");
}

#[test]
fn faults_are_replaced_shown_and_cleared() {
    let cluster = Cluster::start("--workers 0");
    cluster.ok("faults --drop-request 1 --seed 7");
    cluster.ok(STANDARD_FAULTS);
    assert_eq!(cluster.json::<Faults>("faults"), Faults::STANDARD);
    cluster.run("faults --clear --drop-reply 1").exits(2);
    assert_eq!(cluster.ok("faults --clear").stdout, "No faults\n");
}

#[test]
fn an_analysts_file_is_private_and_works_until_it_is_revoked() {
    let cluster = with_numbers("", 1);
    cluster.ok("user add dex-team --write 'dex.*'");
    let mode = fs::metadata(cluster.path("dex-team.json")).unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o600);
    cluster.run("user add other --out dex-team.json").exits(2).says("cannot create");
    cluster
        .run("user add operator")
        .exits(2)
        .says("`operator` is the name of one of the cluster's own");
    cluster.run("user revoke nobody").exits(2).says("rebundle user list");
    assert_eq!(cluster.json::<Vec<serde_json::Value>>("user list").len(), 1);

    cluster.ok("run double.sql --into dex.swaps --cluster dex-team.json");
    cluster.run("run double.sql --into swaps --cluster dex-team.json").exits(2);
    cluster.ok("user revoke dex-team");
    cluster.run("tables --cluster dex-team.json").exits(2);
}

#[test]
fn the_demo_finds_the_bug_and_checks_the_fix_and_leaves_nothing_behind() {
    let shell = Shell::default();
    fs::create_dir(shell.path("tmp")).unwrap();
    let tmp = shell.path("tmp");
    let shell = shell.env("TMPDIR", &tmp).env("REBUNDLE_CLUSTER", "someone-elses.json");
    let verdict: serde_json::Value = shell.json("demo");
    assert_eq!(verdict["wrong_bundles_before"], verdict["bundles"]);
    assert!(verdict["rows"].as_u64() > Some(10_000));
    assert_eq!(fs::read_dir(tmp).unwrap().count(), 0);
}

#[test]
fn a_newcomers_mistakes_are_named() {
    let cluster = crate::with_numbers("", 1);
    cluster.run("import logs nowhere").exits(2).says("cannot read nowhere: No such file");
    cluster.run("import logs logs/*.parquet").exits(2).says("`--only`");
    cluster.run("import logs a.parquet b.parquet").exits(2).says("`--only`");
    cluster.run("export numbers s3://bucket/out").exits(2).says("a local folder");
    cluster.run("query double.sql").exits(2).says(r#""$(cat double.sql)""#);
    cluster.run("import ./chain/logs").exits(2).says("the name comes first");
    cluster.run("query 'describe numbers'").exits(2).says("`rebundle table NAME`");
    let sum = cluster.run("query \"select sum('a')\"").exits(2).says("sum(BIGINT)");
    assert!(!sum.stderr.contains("Error during planning"), "{sum}");

    assert!(!cluster.ok("run double.sql --into t --id r").stderr.contains("already"));
    cluster.ok("run double.sql --into t --id r").says("is not run again");
    assert!(cluster.ok("resume r").stdout.contains("is done already"));
    assert!(cluster.ok("cancel r").stdout.contains("`rebundle rollback r`"));
    cluster.ok("logs r").says("printed nothing");

    cluster.write("mangled.json", r#"{"store": "misplaced-key"}"#);
    let mangled = cluster.run("tables --cluster mangled.json").exits(2).says("on line 1");
    assert!(!mangled.stderr.contains("misplaced-key"), "{mangled}");
}

#[test]
fn the_list_of_runs_does_not_count_failed_bundles_as_progress() {
    let cluster = with_numbers("", 4);
    cluster.write("f.sql", "select block_number, 1 / (n - 25) as n from numbers");
    cluster.run("run f.sql --into t --id r").exits(1);
    let list = cluster.ok("runs").stdout;
    assert!(list.contains(" 3/4 "), "{list}");
}

#[test]
fn a_cancel_that_is_refused_part_way_exits_1_and_names_the_runs_that_are_left() {
    let cluster = with_numbers("", 1);
    cluster.with_workers_paused(|| {
        for id in ["a", "b"] {
            cluster.ok(&format!("run double.sql --into {id} --id {id} --detach"));
        }
        cluster.run("cancel unknown a b").exits(2).says("`rebundle cancel a b` stops");
        cluster.run("cancel a unknown b").exits(1).says("`rebundle cancel b` stops");
        cluster.ok("cancel b");
    });
    for id in ["a", "b"] {
        cluster.run(&format!("wait {id}")).exits(1);
    }
}

#[test]
fn a_cancelled_run_says_that_it_is_stopping_while_it_settles() {
    let cluster = with_numbers("", 1);
    cluster.ok("faults --drop-reply 1");
    cluster.ok("run double.sql --into t --id r --detach");
    cluster.until("r", "its commit is unresolved", |status| status.counts.unresolved == 1);
    let stopping = |line| cluster.json::<serde_json::Value>(line)["stopping"].clone();
    assert_eq!(stopping("cancel r"), true);
    assert!(cluster.ok("status r").stdout.contains("stopping"));
    assert_eq!(stopping("resume r"), false);
}
