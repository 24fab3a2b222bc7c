//! `import --lookup`.

use rebundle_model::TableName;
use rebundle_model::schema::Columns;
use rebundle_tables::ImportOptions;

use super::files::Bar;
use crate::global::Global;
use crate::output::{counted, note, printable, size};

pub async fn import(
    global: &Global,
    name: &TableName,
    options: &ImportOptions,
    text: &[String],
) -> anyhow::Result<()> {
    let client = global.client()?;
    let imported =
        rebundle_tables::import_lookup(&client, name, options, text, &Bar::new()).await?;
    let table = &imported.table;
    if imported.lines_skipped > 0 {
        note(format_args!(
            "Passed over {} above the header",
            counted(imported.lines_skipped, "line")
        ));
    }
    if let Columns::Imported(columns) = &table.pin.columns {
        let columns = columns
            .iter()
            .map(|it| format!("{} {}", it.name, it.ty))
            .collect::<Vec<_>>()
            .join(", ");
        note(format_args!("Columns: {}", printable(&columns)));
    }
    global.show(&imported, |_| {
        format!(
            "Imported {name}: a lookup of {}, {}",
            counted(table.rows, "row"),
            size(table.bytes)
        )
    })
}
