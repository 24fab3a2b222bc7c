//! The README's walk-through, read from the README and carried out as printed.

use rebundle_model::api::runs::{RunState, RunStatus};
use rebundle_testkit::{Shell, Signal, python_script};

const README: &str = include_str!("../../../../README.md");

/// The language and text of each code block under a heading.
fn code_blocks(heading: &str) -> impl Iterator<Item = (&'static str, &'static str)> {
    let section = README.split("\n## ").find(|section| section.starts_with(heading)).unwrap();
    section.split("```").skip(1).step_by(2).map(|block| block.split_once('\n').unwrap())
}

#[test]
fn the_walk_through_works_as_printed() {
    let (mut shell, mut up, mut read) = (Shell::default(), None, String::new());
    for (language, text) in code_blocks("Fix a table of your own") {
        match language {
            "sql" => shell.write(text.lines().next().unwrap().trim_start_matches("-- "), text),
            "python" => read = run_python(&shell, text),
            "sh" => {
                for line in text.lines().map(|line| line.split('#').next().unwrap().trim()) {
                    match line.split_once(' ') {
                        // Cargo has built the binary already.
                        None | Some(("cargo", _)) => {}
                        Some(("export", assignment)) => {
                            let (name, value) = assignment.split_once('=').unwrap();
                            let value = value.replace("$PWD", shell.path("").to_str().unwrap());
                            shell = shell.env(name, value);
                        }
                        Some(("rebundle", words)) if let Some(words) = words.strip_suffix('&') => {
                            up.insert(shell.spawn(words)).until_it_says("Ready in");
                        }
                        Some(("rebundle", words)) => drop(shell.ok(words)),
                        Some(_) => panic!("this test cannot run `{line}`"),
                    }
                }
            }
            _ => panic!("this test cannot run {language}"),
        }
    }

    assert!(read.contains("shape: (5, 6)") && read.contains("recipient"), "{read}");
    let runs: Vec<RunStatus> = shell.json("runs");
    let ends: Vec<_> =
        runs.iter().rev().map(|run| (run.state, run.counts.committed, run.rows)).collect();
    // The bug, its fix and the rollback, with the rows that the README gives.
    assert_eq!(ends, [82_862, 76_065, 82_862].map(|rows| (RunState::Done, 20, rows)));
    assert!(README.contains("82,862 rows before, 76,065 rows after"));
    up.expect("the README starts a cluster").stop(Signal::TERM).exits(0);
}

/// What a script prints. It has no cloud credentials to fall back on.
fn run_python(shell: &Shell, script: &str) -> String {
    let mut command = python_script(script);
    command.current_dir(shell.path("")).env_clear();
    command.env("HOME", shell.path("")).env("AWS_EC2_METADATA_DISABLED", "true");
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
