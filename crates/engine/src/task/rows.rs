//! Feeds row-wise functions: any rows will do for a call, and a position is a row's ordinal.

use rebundle_columnar::Scan;

use super::crew::{Crew, Load};
use super::source::{Reader, Source};
use super::{Halt, Lease};
use crate::Input;

pub fn scan(source: &Source, lease: &Lease) -> Scan {
    source.scan(lease.task.bundle.blocks(), |options| options.span = Some(lease.unclaimed()))
}

pub async fn feed(crew: &mut Crew<'_>, first: Scan) -> Result<(), Halt> {
    let lease = crew.lease;
    let mut reader = Reader::new(first, lease);
    loop {
        let unclaimed = lease.unclaimed();
        if unclaimed.is_empty() {
            return Ok(());
        }
        reader.scan.stop_at(unclaimed.end);
        let Some(read) = lease.stop.run_until_cancelled(reader.next()).await else { return Ok(()) };
        let Some(read) = read? else {
            // Whatever is left holds no rows for the functions.
            if let Some(rest) = lease.claim(unclaimed.end) {
                crew.reach(rest.end).await;
            }
            return Ok(());
        };
        // A split may come at any time, and leave the rest of the batch to another task.
        let mut fed = 0_usize;
        while let Some(span) =
            lease.claim(read.position_after(fed.saturating_add(crew.pace() as usize)))
        {
            let rows = read.rows_before(span.end) - fed;
            if rows > 0 {
                let inputs = [Input::of(vec![read.batch.slice(fed, rows)])];
                crew.feed(&inputs, Load::Rows(rows as u64)).await?;
            }
            crew.reach(span.end).await;
            fed += rows;
        }
    }
}
