//! Format 2 kept nothing of a table when one that was made from it was published in its place.

use std::collections::BTreeSet;

use rebundle_model::TableId;

use super::{Next, Visit};
use crate::Result;
use crate::lineage::stale;
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::{keys, load};

pub(super) fn inherit(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let heir: Table = visit.record(txn)?;
    if heir.retains(heir.version) {
        complete(txn, &heir, &mut BTreeSet::new())?;
    }
    Ok(Next::Record)
}

/// The table that it replaced goes first, since that passes on what it has inherited itself.
fn complete(txn: &mut Txn, heir: &Table, seen: &mut BTreeSet<TableId>) -> Result<()> {
    if !seen.insert(heir.id) {
        return Ok(());
    }
    for input in stale::direct_of(txn, heir)?.into_iter().map(|it| it.input) {
        let key = || keys::inherited(heir.id, input.id);
        if let Some(old) = load::whole_table(txn, input.id)?
            && txn.find(&key())?.is_none()
            && [stale::successor(txn, &old)?, input.table_now(txn)?.map(|it| it.id)]
                .contains(&Some(heir.id))
        {
            complete(txn, &old, seen)?;
            let inherited = stale::bequest(txn, &old)?;
            txn.put(key(), &inherited);
        }
    }
    Ok(())
}
