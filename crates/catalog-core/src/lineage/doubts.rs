//! Keeps the imports' [doubts](crate::state::doubts) up to date with their versions.

use std::collections::BTreeMap;

use rebundle_model::table::TableVersion;
use rebundle_model::{Problem, TableId};

use crate::Result;
use crate::lineage::coverage;
use crate::state::doubts::{Doubts, Ledger, Renewal};
use crate::state::load;
use crate::state::records::Table;
use crate::state::txn::Txn;

/// An import beside this one may have taken a reorg or gained blocks since the `renewal` was checked, so that nobody has
/// compared the two. That is no refusal: the revision is not used up, and the request's next try is checked anew.
pub(crate) fn require_compared(txn: &Txn, import: &Table, renewal: &Renewal) -> Result<()> {
    let mut is_compared = true;
    if let Some(from) = renewal.from {
        let neighbours = Vec::from_iter(renewal.neighbours.iter().map(|it| it.import));
        let leaders = Doubts::leaders(txn, (import.id, from), &neighbours)?;
        is_compared = leaders.iter().all(|it| renewal.leaders.contains(it));
    }
    for &(other, block) in &renewal.behind {
        if let Some(now) = load::whole_table(txn, other)? {
            is_compared &= coverage::of(txn, &now)?.known.end() <= block;
        }
    }
    if is_compared {
        return Ok(());
    }
    let message = format!("another import changed while `{}` was being checked", import.name);
    Err(Problem::unavailable(message).hint("nothing has changed; send the request again"))
}

/// For an `import` that has its present version by the `renewal`.
pub(crate) fn renew(txn: &mut Txn, import: &Table, renewal: &Renewal) -> Result<()> {
    let mut renewal = renewal.clone();
    for it in renewal.neighbours.iter_mut().chain(renewal.rivals.iter_mut().map(|it| &mut it.0)) {
        // An import beside this one may have brought blocks since they were looked for.
        if let Some(now) =
            load::whole_table(txn, it.import)?.filter(|now| now.version != it.version)
        {
            it.end = coverage::of(txn, &now)?.known.end();
        }
    }
    let others = renewal.neighbours.iter().chain(renewal.rivals.iter().map(|it| &it.0));
    let imports = others.map(|it| it.import).chain(renewal.quiet.iter().map(|it| it.import));
    let end = coverage::of(txn, import)?.known.end();
    Ledger::edit(txn, imports.chain([import.id]), |it| {
        it.renew((import.id, import.version), end, &renewal)
    })
}

/// For an `import` that has been given the files of an `earlier` version again.
pub(crate) fn restore(txn: &mut Txn, import: TableId, earlier: TableVersion) -> Result<()> {
    let mut now = BTreeMap::new();
    for it in load::every_table(txn)?.iter().filter(|it| it.is_import()) {
        let end = if it.retains(it.version) { coverage::of(txn, it)?.known.end() } else { 0 };
        now.insert(it.id, (it.version, end));
    }
    Ledger::edit(txn, now.keys().copied(), |it| it.restore((import, earlier), &now))
}
