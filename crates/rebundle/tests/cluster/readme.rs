//! The README's walk-through and the guide's recipes, carried out as printed.

use object_store::ObjectStoreExt;
use rebundle_model::api::runs::{RunState, RunStatus};
use rebundle_model::connection::UploadChecksum;
use rebundle_testkit::{Deployment, Layout, Seaweed, Shell, Signal, copy_folder, python_script};
use serde_json::Value;

const README: &str = include_str!("../../../../README.md");
const GUIDE: &str = include_str!("../../../../docs/guide.md");
const PROJECTS: &str = include_str!("../../../../docs/projects.md");

/// The info string and text of each code block.
fn code_blocks(page: &str) -> impl Iterator<Item = (&str, &str)> {
    page.split("```").skip(1).step_by(2).map(|block| block.split_once('\n').unwrap())
}

/// A shell with the variables that a page exports.
fn shell_for(page: &str) -> Shell {
    let mut shell = Shell::default();
    for assignment in page.lines().filter_map(|line| line.strip_prefix("export ")) {
        let (name, value) = assignment.split_once('=').unwrap();
        let value = value.replace("$PWD", shell.path("").to_str().unwrap());
        shell = shell.env(name, value);
    }
    shell
}

#[test]
fn the_walk_through_works_as_printed() {
    let (shell, mut up) = (shell_for(README), None);
    walk_through(&shell, |words| up.insert(shell.spawn(words)).until_it_says("Ready in"));
    up.expect("the README starts a cluster").stop(Signal::TERM).exits(0);
}

#[test]
fn the_guides_recipes_work_as_printed() {
    let (shell, mut up) = (shell_for(GUIDE), None);
    let mut follow = |text| {
        carry_out(&shell, text, |words| up.insert(shell.spawn(words)).until_it_says("Ready in"))
    };
    let count = |sql: &str| shell.json::<Value>(&format!("query \"{sql}\""))[0]["n"].as_u64();
    let in_volume = || count("select sum(transfers) as n from volume").unwrap();
    let in_logs = || {
        count(
            "select count(*) as n from logs where topic3 is null and length(data) = 32 \
             and topic0 = event_topic('Transfer(address,address,uint256)') \
             and address in (select to_address(address) from tokens)",
        )
        .unwrap()
    };
    let (models, rest) = GUIDE.split_once("## The daily job").unwrap();
    let (daily, rest) = rest.split_once("## Check a fix").unwrap();
    let (fix, undo) = rest.split_once("## Undo one").unwrap();

    follow(models);
    let yesterday = in_volume();
    assert_eq!(yesterday, in_logs());
    let amounts =
        "select count(amount) as n from transfers join tokens on to_address(address) = token";
    assert_eq!(count("select count(usd) as n from dollars").unwrap(), count(amounts).unwrap());
    follow(daily);
    let today = in_volume();
    assert!(today > yesterday && today == in_logs());
    follow(fix);
    assert!((1..today).contains(&in_volume()));
    follow(undo);
    assert_eq!(in_volume(), today);
    up.expect("the guide starts a cluster").stop(Signal::TERM).exits(0);
}

#[test]
fn the_example_project_works_as_printed() {
    let (shell, mut up) = (shell_for(PROJECTS), None);
    copy_folder(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples").as_ref(), &shell.path(""));
    let mut follow = |text| {
        carry_out(&shell, text, |words| up.insert(shell.spawn(words)).until_it_says("Ready in"))
    };
    let count =
        |sql: &str| shell.json::<Value>(&format!("query \"{sql}\""))[0]["n"].as_u64().unwrap();
    let counted = || count("select sum(transfers) as n from tokens.activity");
    let (first, fix) = PROJECTS.split_once("## Change a model").unwrap();
    follow(first);
    assert_eq!(counted(), 76_065);
    let empty = count("select count(*) as n from tokens.transfers where amount = 0");
    let (fix, review) = fix.split_once("## Review in a stage").unwrap();
    follow(fix);
    assert!(empty > 0 && counted() == 76_065 - empty);
    let (review, undo) = review.split_once("### Undo it").unwrap();
    follow(review);
    assert!(counted() < 76_065 - empty);
    follow(undo);
    assert_eq!(counted(), 76_065 - empty);
    assert_eq!(count("select count(*) as n from erc20.erc20_evt_transfer"), 76_065);
    up.expect("the page starts a cluster").stop(Signal::TERM).exits(0);
}

#[test]
fn the_walk_through_works_on_seaweedfs() {
    let seaweed = Seaweed::start();
    let store = Some(seaweed.access());
    let layout = Layout { schedulers: 1, catalogs: 1, store, ..Layout::default() };
    let cluster = Deployment::start(Shell::default(), layout, |settings| {
        settings.read_only_store = Some(seaweed.read_only_keys());
    });
    let store = &cluster.client().connection().store;
    assert_eq!(store.upload_checksum, UploadChecksum::Md5);
    walk_through(&cluster, |_| copy_folder(&cluster.path("init"), &cluster.path("cluster")));
    cluster.ok("gc");
    cluster.ok("user add ada");
    cluster.ok("verify transfers");
    cluster.ok("export transfers out --cluster ada.json");

    // No file above is large enough to go in parts.
    let (store, path) = (rebundle_s3::connect(store).unwrap(), "in-parts".into());
    let read = cluster.block_on(async {
        let mut upload = store.put_multipart(&path).await?;
        for byte in [1, 2] {
            upload.put_part(vec![byte; 5 << 20].into()).await?;
        }
        upload.complete().await?;
        store.get_range(&path, (5 << 20) - 1..(5 << 20) + 1).await
    });
    assert_eq!(*read.unwrap(), [1, 2]);
}

/// Returns what the page's Python prints. `up` is given the words that start the cluster.
fn carry_out(shell: &Shell, page: &str, mut up: impl FnMut(&str)) -> String {
    let mut read = String::new();
    for (language, text) in code_blocks(page) {
        match language {
            "sql" => shell.write(text.lines().next().unwrap().trim_start_matches("-- "), text),
            "python" => read = run_python(shell, text),
            "sh" => {
                for line in text.lines().map(|line| line.split('#').next().unwrap().trim()) {
                    match line.split_once(' ') {
                        // Cargo has built the binary already, and the shell has its variables.
                        None | Some(("cargo" | "export", _)) => {}
                        Some(("rebundle", words)) if let Some(words) = words.strip_suffix('&') => {
                            up(words);
                        }
                        Some(("rebundle", words)) => drop(shell.ok(words)),
                        Some(_) => panic!("this test cannot run `{line}`"),
                    }
                }
            }
            // A third party's program, or a listing.
            "console" | "text" => {}
            _ if let Some(name) = language.strip_prefix("csv ") => shell.write(name, text),
            _ => panic!("this test cannot run {language}"),
        }
    }
    read
}

fn walk_through(shell: &Shell, up: impl FnMut(&str)) {
    let read = carry_out(shell, README, up);
    assert!(read.contains("shape: (5, 6)") && read.contains("recipient"), "{read}");
    let runs: Vec<RunStatus> = shell.json("runs");
    let ends: Vec<_> =
        runs.iter().rev().map(|run| (run.state, run.counts.committed, run.rows)).collect();
    // The bug, its fix and the rollback, with the rows that the README gives.
    assert_eq!(ends, [82_862, 76_065, 82_862].map(|rows| (RunState::Done, 20, rows)));
    assert!(README.contains("82,862 rows before, 76,065 rows after"));
}

/// What a script prints. It has no cloud credentials to fall back on.
pub fn run_python(shell: &Shell, script: &str) -> String {
    let mut command = python_script(script);
    command.current_dir(shell.path("")).env_clear();
    command.env("HOME", shell.path("")).env("AWS_EC2_METADATA_DISABLED", "true");
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
