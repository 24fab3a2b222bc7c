//! Whether a process has taken anything that a new process would get otherwise, and that its
//! forks would therefore repeat.
//!
//! | Source | Recorded by |
//! |---|---|
//! | `getrandom`, and the random devices by any path | The gate |
//! | Native code that it loads or generates, which may ask the processor | The gate |
//! | The clock, its process ID, and C++'s `random_device` | The page tables |
//!
//! The process unmaps the pages of the code that reads the last three. Running that code maps them
//! again, which the slot can see.

use std::os::unix::fs::FileExt;

use serde::Deserialize;

use crate::link::kind;
use crate::{Failure, Print, Session};

/// In an entry of `/proc/PID/pagemap`.
const PRESENT: u64 = 1 << 63;

/// The numbers of the pages that a process has just unmapped.
#[derive(Deserialize)]
pub struct Tripwires {
    clock_and_id: Vec<u64>,
    random_device: Vec<u64>,
}

pub struct Watch {
    draws: Option<u64>,
    /// None if the process cannot set them. It is then taken to have tripped them.
    tripwires: Option<Tripwires>,
}

impl Watch {
    pub async fn start(session: &mut Session, print: Print<'_>) -> Result<Self, Failure> {
        let tripwires = session.ask(kind::WATCH, &(), print).await?;
        Ok(Self { draws: session.draws(), tripwires })
    }

    pub fn saw_nothing(&self, session: &Session) -> bool {
        session.draws() == self.draws
            && self.saw_no_random_device(session)
            && self.tripwires.as_ref().is_some_and(|it| are_unmapped(session, &it.clock_and_id))
    }

    pub fn saw_no_random_device(&self, session: &Session) -> bool {
        self.tripwires.as_ref().is_some_and(|it| are_unmapped(session, &it.random_device))
    }
}

fn are_unmapped(session: &Session, pages: &[u64]) -> bool {
    let Ok(table) = session.child.process().open_relative("pagemap") else { return false };
    pages.iter().all(|page| {
        let mut entry = [0; size_of::<u64>()];
        let at = page.saturating_mul(entry.len() as u64);
        table.read_exact_at(&mut entry, at).is_ok() && u64::from_ne_bytes(entry) & PRESENT == 0
    })
}
