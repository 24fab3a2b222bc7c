//! Which names a table has had, by the logs of their edits.

use std::collections::BTreeSet;

use rebundle_model::{TableId, TableName};

use crate::state::records::{EditKind, LoggedEdit};
use crate::state::store::Typed;
use crate::state::{keys, load};
use crate::{Records, Result};

/// The revision at which a table last took or lost `name`, if a log shows that it had it. A move
/// aside is logged under the name that it took, which may be one of `others`.
pub(crate) fn last_borne(
    records: &dyn Records,
    table: TableId,
    name: &TableName,
    others: &BTreeSet<TableName>,
) -> Result<Option<u64>> {
    let present = load::table_with_id(records, table)?.map(|it| it.name);
    let mut names: BTreeSet<_> = others.iter().chain(&present).chain([name]).cloned().collect();
    let (mut revisions, mut pending) = (Vec::new(), Vec::from_iter(names.clone()));
    while let Some(ref logged) = pending.pop() {
        let shows_it = |edit: &LoggedEdit| match &edit.kind {
            EditKind::Published { from, .. } if edit.table == table => {
                from == name || logged == name
            }
            EditKind::Published { replaced, .. } => *replaced == Some(table) && logged == name,
            _ => edit.table == table && logged == name,
        };
        let edits = records.all(keys::edits(logged))?;
        for edit in edits.iter().filter(|it| it.table == table) {
            if let EditKind::Published { from, .. } = &edit.kind
                && names.insert(from.clone())
            {
                pending.push(from.clone());
            }
        }
        revisions.extend(edits.into_iter().filter(shows_it).map(|it| it.revision));
    }
    Ok(revisions.into_iter().max())
}
