//! Runs the black-box test for as long as asked, or checks a record that it kept.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use rebundle_blackbox::{Options, check, report, run};

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    options: Options,
    /// Check this `record.json`, and run nothing
    #[arg(long, value_name = "FILE")]
    check: Option<PathBuf>,
}

fn main() -> Result<ExitCode, Box<dyn std::error::Error>> {
    let args = Args::parse();
    let record = match args.check {
        Some(file) => serde_json::from_slice(&std::fs::read(file)?)?,
        None => match run(&args.options) {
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
