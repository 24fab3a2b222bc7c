//! Answers queries for the generator in `../generator`, which starts it and judges the answers.
//!
//! Its arguments are the folder of a running `rebundle up`, and perhaps a dialect. For each line of input, a
//! list of queries in JSON, it prints a list of [`ways::Outcome`]s. The tables are the cluster's.
//! The slot and `query` run in this process, so a query costs no process and no commit.

mod memory_store;
mod slot;
mod ways;

use std::{env, io, thread};

use anyhow::{Context, Result};

use crate::ways::Driver;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Planning recurses over a query.
const STACK_BYTES: usize = 64 << 20;

fn main() -> Result<()> {
    let folder = env::args_os().nth(1).context("run `scripts/fuzz`, which starts this program")?;
    let dialect = env::args().nth(2).map(|it| it.parse()).transpose()?.unwrap_or_default();
    let serve = move || {
        let mut driver = Driver::start(folder.as_ref(), dialect)?;
        for line in io::stdin().lines() {
            let queries: Vec<String> = serde_json::from_str(&line?)?;
            println!("{}", serde_json::to_string(&driver.answer(&queries)?)?);
        }
        Ok(())
    };
    thread::Builder::new().stack_size(STACK_BYTES).spawn(serve)?.join().expect("it does not panic")
}
