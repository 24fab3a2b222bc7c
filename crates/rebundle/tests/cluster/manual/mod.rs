//! The README and the guides, carried out as printed.

mod guides;
mod links;
mod readme;

use std::fs;
use std::path::{Path, PathBuf};

use rebundle_testkit::{Shell, python_script};

fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

/// Read when the test runs, so that an edit of the manual needs no build.
fn page(path: &str) -> String {
    fs::read_to_string(in_repository(path)).expect(path)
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

/// Returns what the page's Python prints. `up` is given the words that start the cluster.
fn carry_out(shell: &Shell, page: &str, mut up: impl FnMut(&str)) -> String {
    let mut read = String::new();
    for block in page.split("```").skip(1).step_by(2) {
        let (language, text) = block.split_once('\n').unwrap();
        let first_line = text.lines().next().unwrap();
        match language {
            "sql" => shell.write(first_line.trim_start_matches("-- "), text),
            "python" if let Some(name) = first_line.strip_prefix("# ") => shell.write(name, text),
            "python" => read = run_python(shell, text),
            "sh" => {
                for line in text.lines().map(without_comment) {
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
            "console" => check_transcript(shell, text),
            // A listing, or code that needs what a test lacks, such as a node, dbt or Airflow.
            "text" | "shell" | "py" => {}
            _ if let Some(name) = language.strip_prefix("csv ") => shell.write(name, text),
            _ => panic!("this test cannot run {language}"),
        }
    }
    read
}

fn without_comment(line: &str) -> &str {
    line.split('#').next().unwrap().trim()
}

/// Each command must print the lines below it, in which `...` stands for any text. It must succeed,
/// unless its comment says `exits N`.
fn check_transcript(shell: &Shell, transcript: &str) {
    let spaced = |text: &str| text.split_whitespace().collect::<Vec<_>>().join(" ");
    let commands = transcript.strip_prefix("$ rebundle ").expect(transcript);
    for command in commands.split("\n$ rebundle ") {
        let mut lines = command.lines();
        let line = lines.next().unwrap();
        let code = line.split_once("# exits ").map_or(0, |(_, code)| code.parse().unwrap());
        let output = shell.run(without_comment(line)).exits(code);
        let printed = spaced(&format!("{} {}", output.stdout, output.stderr));
        for piece in lines.flat_map(|line| line.split("...")) {
            assert!(printed.contains(&spaced(piece)), "the page shows {piece:?}\n{output}");
        }
    }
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
