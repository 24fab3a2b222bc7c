//! Whether a process has run C++'s `random_device`, which asks the processor and not the kernel.
//!
//! The process unmaps the page of that code. Running it maps the page again, which the slot can see.

use std::os::unix::fs::FileExt;

use crate::link::kind;
use crate::{Failure, Print, Session};

/// In an entry of `/proc/PID/pagemap`.
const PRESENT: u64 = 1 << 63;

/// The number of that page. One that the process cannot set counts as tripped.
pub struct Tripwire(Option<u64>);

impl Tripwire {
    pub async fn set(session: &mut Session, print: Print<'_>) -> Result<Self, Failure> {
        session.ask(kind::TRIPWIRE, &(), print).await.map(Self)
    }

    pub fn is_intact(&self, session: &Session) -> bool {
        let entry = |page: u64| {
            let mut entry = [0; size_of::<u64>()];
            let at = page.checked_mul(entry.len() as u64)?;
            let table = session.child.process().open_relative("pagemap").ok()?;
            table.read_exact_at(&mut entry, at).ok().map(|()| u64::from_ne_bytes(entry))
        };
        self.0.and_then(entry).is_some_and(|entry| entry & PRESENT == 0)
    }
}
