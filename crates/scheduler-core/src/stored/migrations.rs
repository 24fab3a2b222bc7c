//! Brings the records of earlier formats up to date, at a takeover.
//!
//! Only runs that are not closed change. A takeover holds all of those in memory, so one batch does.

use rebundle_model::RunSeq;
use rebundle_model::state::{Change, Record};

use super::{Corrupt, Header, LIVE_RUNS, decode, put};

/// Each migration that is done has a record here.
pub const DONE: &str = "migration/";
const UNPLACED: &str = "migration/unplaced";

/// Rewrites the records under [`LIVE`](super::LIVE), and returns the batch that stores the change.
pub fn migrate(done: &[Record], live: &mut [Record]) -> Result<Vec<Change>, Corrupt> {
    if done.iter().any(|(key, value)| key == UNPLACED && value == br#""done""#) {
        return Ok(Vec::new());
    }
    let mut changes = vec![Change::put(UNPLACED.into(), &"done")];
    for record in live.iter_mut().filter(|(key, _)| key.starts_with(LIVE_RUNS)) {
        let mut header: Header = decode(&record.0, &record.1)?;
        // Format 1 recorded a submit with no place in the order. Opened now, it would pass runs
        // that were submitted later. So it asks for a number that nobody has reserved, and the
        // catalog refuses it, unless it has opened it already. Its sender never had an answer.
        if header.opened.is_none() && header.reserved.is_none() {
            header.reserved = Some(RunSeq(0));
            let change = put(record.0.clone(), &header);
            record.1 = change.value.clone().expect("it deletes nothing");
            changes.push(change);
        }
    }
    Ok(changes)
}
