//! Finds the memos and kept totals that a table's earlier functions have left.
//!
//! They are a cache, so their age may judge them: a store whose clock is behind costs only the work of making some again.

use itertools::Itertools;
use object_store::ObjectMeta;
use rebundle_catalog_core::{Result, collect};
use rebundle_model::layout;

use crate::{Shared, stored};

/// Takes them out of `objects`.
pub async fn take_outdated(
    shared: &Shared,
    objects: &mut Vec<ObjectMeta>,
) -> Result<Vec<ObjectMeta>> {
    let table = |object: &ObjectMeta| layout::table_of_memo(object.location.as_ref());
    let tables = objects.iter().filter_map(table).unique().collect_vec();
    if tables.is_empty() {
        return Ok(Vec::new());
    }
    let changes = move |records: &dyn rebundle_catalog_core::Records| {
        collect::changes_of_function(records, &tables)
    };
    let changes = stored::read(&shared.state, changes).await?;
    let is_outdated = |object: &mut ObjectMeta| {
        let changed_at = table(object).and_then(|it| changes.get(&it));
        changed_at.is_some_and(|at| object.last_modified.timestamp_millis() < at.0.cast_signed())
    };
    Ok(objects.extract_if(.., is_outdated).collect())
}
