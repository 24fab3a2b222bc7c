//! Which namespaces are stages, and which table a name stands for in one.

use rebundle_model::project::Stage;
use rebundle_model::{StageName, TableName};

use crate::state::keys;
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::{Records, Result};

/// The unpublished stage that owns the table of this name, whether that has been made or not.
pub fn around(records: &dyn Records, name: &TableName) -> Result<Option<Stage>> {
    Ok(of_namespace(records, name)?.filter(|it| it.owns(name)))
}

/// The unpublished stage whose namespace this name is in.
pub(crate) fn of_namespace(records: &dyn Records, name: &TableName) -> Result<Option<Stage>> {
    let found = StageName::around(name).map(|it| records.find(&keys::stage(&it))).transpose()?;
    Ok(found.flatten().filter(|it| it.published_until.is_none()))
}

/// Whether a `table` is staged to take this `name`.
pub(crate) fn stands_for(records: &dyn Records, table: &Table, name: &TableName) -> Result<bool> {
    let staged_as = StageName::around(&table.name).and_then(|it| it.table(name).ok());
    Ok(table.retired.is_none()
        && staged_as.as_ref() == Some(&table.name)
        && of_namespace(records, &table.name)?.is_some_and(|it| it.staged_as(name).is_some()))
}
