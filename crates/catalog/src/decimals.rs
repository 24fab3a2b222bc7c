//! Has workers check that the columns which are declared decimal have no other values.
//!
//! A column has the kind of decimal text only in a version whose files have all been checked.

use rebundle_catalog_core::{Records, Result, read};
use rebundle_model::api::tables::Import;
use rebundle_model::connection::KeyPair;
use rebundle_model::inspection::{CheckDecimals, NotDecimal};
use rebundle_model::inspection_link::Asker;
use rebundle_model::schema::{ColumnKind, SourceColumn};
use rebundle_model::table::SourceFile;
use rebundle_model::{Problem, TableName};
use rebundle_node::Caller;
use rebundle_sources::digits::{new_files, text_columns};

use crate::inspector::batches;
use crate::{Shared, listings, stored};

/// Before `columns` are declared. The core refuses what is no import, or no column of it.
pub async fn check_declaration(
    shared: &Shared,
    caller: &Caller,
    name: &TableName,
    columns: &[String],
) -> Result<()> {
    if columns.is_empty() {
        return Ok(());
    }
    let _listings = listings::credit(shared, &caller.name(), name).await?;
    let subject = name.clone();
    let files = shared.read(move |records| read::files(records, &subject)).await?;
    let Ok(import) = Import::try_from(files) else { return Ok(()) };
    let text = text_columns(&import.columns)?;
    let named = import.columns.iter().filter(|it| columns.contains(&it.name));
    if let Some(other) = named.clone().find(|it| !text.contains(&it.name)) {
        return Err(Problem::invalid(format!("`{}` of `{name}` is not text", other.name))
            .hint("`--decimal` is only needed for numbers that are written as text"));
    }
    let due = named.filter(|it| !is_checked(it)).map(|it| it.name.clone()).collect();
    match find_other(shared, (None, Asker::User(caller.name())), import.listing.files, due).await? {
        None => Ok(()),
        Some(NotDecimal { column, value }) => Err(Problem::invalid(format!(
            "`{column}` of `{name}` has the value '{value}', which is no decimal number"
        ))
        .hint(format!(
            "in SQL, write `'0x' || {column}` for hex, or `'+' || {column}` for the rows that are decimal"
        ))),
    }
}

/// Gives the declared columns of a source's next version their kind, or refuses it. One that has the kind
/// without a declaration keeps it until it gets another value.
pub async fn check_import(
    shared: &Shared,
    reader: (Option<KeyPair>, Asker),
    name: &TableName,
    import: &mut Import,
    previous: Option<&Import>,
) -> Result<()> {
    let Some(previous) = previous else { return Ok(()) };
    let subject = name.clone();
    // If it has been dropped meanwhile, the import's revision is out of date, and its refusal says so.
    let find = move |it: &dyn Records| {
        read::find_table(it, &subject)?.map(|table| read::declarations(it, table.id)).transpose()
    };
    let declared = stored::read(&shared.state, find).await?.unwrap_or_default().decimal;
    let was_checked =
        |name: &String| previous.columns.iter().any(|it| it.name == *name && is_checked(it));
    if declared.is_empty() && !previous.columns.iter().any(is_checked) {
        return Ok(());
    }
    let mut columns = text_columns(&import.columns)?;
    columns.retain(|it| declared.contains(it) || was_checked(it));
    let files = new_files(import, Some(previous).filter(|_| columns.iter().all(was_checked)));
    while let Some(NotDecimal { column, value }) =
        find_other(shared, reader.clone(), files.clone(), columns.clone()).await?
    {
        if !declared.contains(&column) {
            columns.retain(|it| *it != column);
            continue;
        }
        return Err(Problem::invalid(format!(
            "`{column}` of `{name}` is declared decimal, but the files have the value '{value}'"
        ))
        .hint(format!(
            "mend the export, or import it under another name; if the declaration is wrong and was \
             the last change, `rebundle restore {name}` undoes it"
        )));
    }
    for column in import.columns.iter_mut().filter(|it| columns.contains(&it.name)) {
        column.kind = Some(ColumnKind::DecimalText);
    }
    Ok(())
}

fn is_checked(column: &SourceColumn) -> bool {
    column.kind == Some(ColumnKind::DecimalText)
}

async fn find_other(
    shared: &Shared,
    (keys, asker): (Option<KeyPair>, Asker),
    mut files: Vec<SourceFile>,
    columns: Vec<String>,
) -> Result<Option<NotDecimal>> {
    files.retain(|it| it.rows > 0 && !columns.is_empty());
    let batches = batches(files, |it| it.bytes).into_iter();
    let questions = batches.map(|files| CheckDecimals { files, columns: columns.clone() });
    Ok(shared.inspector.ask_all(keys, asker, questions.collect()).await?.into_iter().next())
}
