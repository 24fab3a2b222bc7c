//! A slot in a process of its own.
//!
//! A slot measures its whole process. On a thread it is charged for the test's data and for other
//! slots, and ends its Python processes to make room.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{env, thread};

use crate::harness::{Slot, World};

const CHECKPOINT_MS: &str = "REBUNDLE_TEST_CHECKPOINT_MS";
/// Ends what the test runner prints.
const READY: &str = "the slot speaks from here on";

/// Ends the slot by closing its input.
struct Input(Child);

impl Write for Input {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.stdin.as_ref().unwrap().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Input {
    fn drop(&mut self) {
        let _ = self.0.wait();
    }
}

impl World {
    pub fn slot_apart(&self, memory: u64, checkpoints: Duration) -> Slot {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--exact", "apart::be_a_slot", "--ignored", "--nocapture"]);
        command.env(CHECKPOINT_MS, checkpoints.as_millis().to_string());
        let mut input =
            Input(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        let mut output = BufReader::new(input.0.stdout.take().unwrap());
        assert!(output.by_ref().lines().any(|line| line.unwrap().ends_with(READY)));
        self.link(input, output, self.access(), memory)
    }
}

#[test]
#[ignore = "not a test, but what `slot_apart` starts"]
fn be_a_slot() {
    let Ok(millis) = env::var(CHECKPOINT_MS) else { return };
    let checkpoints = Duration::from_millis(millis.parse().unwrap());
    println!("{READY}");
    let serve =
        move || rebundle_engine::serve(BufReader::new(io::stdin()), io::stdout(), checkpoints);
    thread::Builder::new().stack_size(32 << 20).spawn(serve).unwrap().join().unwrap().unwrap();
    std::process::exit(0);
}
