//! Runs the black-box test for as long as asked, or checks a record that it kept.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use rebundle_blackbox::{Options, Violation, check, pipeline, report, run};

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    options: Options,
    /// The scenario of lookups, totals and refreshes. It needs `--python` and `faketime`
    #[arg(long, conflicts_with_all = ["bundles", "rounds"])]
    pipeline: bool,
    /// Run that on four MinIO nodes, from `REBUNDLE_TEST_MINIO`
    #[arg(long, requires = "pipeline")]
    minio: bool,
    /// Check this `record.json`, and run nothing
    #[arg(long, value_name = "FILE")]
    check: Option<PathBuf>,
}

fn main() -> Result<ExitCode, Box<dyn std::error::Error>> {
    let Args { options, pipeline, minio, check: file } = Args::parse();
    match pipeline {
        true => judge(file, || pipeline::run(&options, minio), pipeline::check, pipeline::report),
        false => judge(file, || run(&options), check, report),
    }
}

fn judge<R: serde::de::DeserializeOwned>(
    file: Option<PathBuf>,
    run: impl FnOnce() -> Result<R, String>,
    check: fn(&R) -> Vec<Violation>,
    report: fn(&R, &[Violation]) -> String,
) -> Result<ExitCode, Box<dyn std::error::Error>> {
    let record = match file {
        Some(file) => serde_json::from_slice(&std::fs::read(file)?)?,
        None => match run() {
            Ok(record) => record,
            Err(failure) => {
                println!("{failure}");
                return Ok(ExitCode::FAILURE);
            }
        },
    };
    let violations = check(&record);
    print!("{}", report(&record, &violations));
    Ok(if violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
