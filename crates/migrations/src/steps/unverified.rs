//! Format 2 recorded no checksums, and the releases of formats 3 to 6 took them from whatever bytes a
//! file had by then. So each import from before format 6 gets one more round, which marks such files.

use super::{Next, Visit};
use crate::Result;
use crate::records::imports::{Stamps, Uncounted};
use crate::records::keys;
use crate::records::tables::Table;
use crate::txn::Txn;

/// A census that an upgrade took is named after a version. Any other has a random name.
const VERSIONS: u64 = 1 << 32;

pub fn ask_for_a_round(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    let import = table.id;
    if table.is_import()
        && table.retains(table.version)
        && Stamps::load(txn, import, table.version)?.0.iter().any(|it| it.1.census < VERSIONS)
    {
        let unjudged = txn.find::<Uncounted>(&keys::uncounted(import))?.map(|it| it.unjudged);
        let untried =
            Uncounted { import, was_tried: false, unjudged: unjudged.unwrap_or_default() };
        txn.put(keys::uncounted(import), &untried);
    }
    Ok(Next::Record)
}
