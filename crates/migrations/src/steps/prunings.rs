//! Format 8 kept no marks of the blocks that it pruned, so nothing showed that a table had earlier rows of them.
//!
//! The import's retained versions still have them. Those of a pruning that has expired stay unknown.

use rebundle_model::BundleSet;
use rebundle_model::table::TableVersion;
use serde_json::{Value, json};

use super::{Next, Visit};
use crate::Result;
use crate::records::imports;
use crate::records::marks::{MarkMap, Marks};
use crate::records::tables::Table;
use crate::txn::Txn;

pub fn last_marks(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    let (id, key) = (table.id, format!("in/{}/pruned", table.id));
    if !table.is_import() || !table.is_whole() || txn.has(&key)? {
        return Ok(Next::Record);
    }
    let declared = txn.find::<Value>(&format!("declared/{id}"))?;
    let Some(keep_from) = declared.and_then(|it| it["keep_from"].as_u64()) else {
        return Ok(Next::Record);
    };
    let versions = (table.oldest.0..table.version.0).rev();
    let keys = versions.clone().map(|it| format!("in/{id}/covered/{it:020}"));
    let covered = txn.find_many::<BundleSet>(keys)?;
    // No later version has a block before `start`.
    let (mut last, mut start) = (MarkMap::new(), keep_from);
    for (version, bundles) in versions.map(TableVersion).zip(covered) {
        let first = bundles.and_then(|it| it.ranges().first().map(|it| it.start));
        if let Some(first) = first.filter(|it| *it < start) {
            let mut marks = imports::marks(txn, id, version)?;
            marks.remove(start..u64::MAX);
            last.extend(marks);
            start = first;
        }
    }
    txn.put(key, &json!({ "blocks": [], "marks": Marks(last), "recorded_from": keep_from }));
    Ok(Next::Record)
}
