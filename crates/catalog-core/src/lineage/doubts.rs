//! Keeps the imports' [doubts](crate::state::doubts) up to date with their versions.

use std::collections::BTreeMap;

use rebundle_model::TableId;
use rebundle_model::table::TableVersion;

use crate::Result;
use crate::lineage::coverage;
use crate::state::doubts::{Ledger, Renewal};
use crate::state::load;
use crate::state::records::Table;
use crate::state::txn::Txn;

/// For an `import` that has its present version by the `renewal`.
pub(crate) fn renew(txn: &mut Txn, import: &Table, renewal: &Renewal) -> Result<()> {
    let mut renewal = renewal.clone();
    for it in &mut renewal.neighbours {
        // An import beside this one may have brought blocks since they were looked for.
        if let Some(now) =
            load::whole_table(txn, it.import)?.filter(|now| now.version != it.version)
        {
            it.end = coverage::of(txn, &now)?.known.end();
        }
    }
    let imports = renewal.neighbours.iter().map(|it| it.import).chain([import.id]);
    let end = coverage::of(txn, import)?.known.end();
    Ledger::edit(txn, imports, |it| it.renew((import.id, import.version), end, &renewal))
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
