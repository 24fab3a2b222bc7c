//! The commands that describe, rename and drop tables.

use rebundle_client::Client;
use rebundle_model::api::tables::{IcebergLocation, Publish, TableDetail, TableSummary, Written};
use rebundle_model::schema::Columns;
use rebundle_model::{TableName, layout, list_ranges};

use crate::exit::Exit;
use crate::global::Global;
use crate::output::{self, counted, note, number, size};

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  rebundle run swaps.sql --into swaps_v2
  rebundle publish swaps_v2 --as swaps")]
pub struct PublishArgs {
    /// The table that holds the new rows
    new: TableName,
    /// The name that it takes over
    #[arg(long = "as", value_name = "NAME")]
    name: TableName,
    /// Go ahead though it lacks bundles of the table that it replaces, or nine tenths of its rows
    #[arg(long)]
    allow_shrink: bool,
}

pub async fn list(global: &Global) -> anyhow::Result<()> {
    let row = |table: &TableSummary| {
        [
            table.pin.name.to_string(),
            kind(table).to_owned(),
            number(table.bundles),
            number(table.rows),
            number(table.files),
            size(table.bytes),
        ]
    };
    let heading = ["TABLE", "KIND", "BUNDLES", "ROWS", "FILES", "SIZE"];
    let tables = global.client()?.tables().await?;
    global.show(&tables, |tables| output::table(heading, tables.iter().map(row)))
}

pub async fn show(global: &Global, table: &TableName) -> anyhow::Result<()> {
    global.show(&global.client()?.table(table).await?, describe)
}

pub async fn publish(global: &Global, args: PublishArgs) -> anyhow::Result<()> {
    let PublishArgs { new, name, allow_shrink } = args;
    let client = global.client()?;
    let replaced = client.tables().await?.into_iter().find(|table| table.pin.name == name);
    let table = (client.publish(&new, &Publish { name: name.clone(), allow_shrink }).await)
        .map_err(|error| Exit::asking(error, "rebundle tables"))?;
    if let Some(replaced) = replaced {
        note_remains(&client, &replaced);
    }
    global
        .show(&table, |table| format!("Published {new} as {name}: {}", counted(table.rows, "row")))
}

pub async fn drop(global: &Global, name: &TableName) -> anyhow::Result<()> {
    let client = global.client()?;
    let table =
        (client.drop_table(name).await).map_err(|error| Exit::asking(error, "rebundle tables"))?;
    note_remains(&client, &table);
    global.show(&table, |table| format!("Dropped {name}: {}", counted(table.rows, "row")))
}

/// No command brings a table back, and once its name has gone none shows its location.
fn note_remains(client: &Client, gone: &TableSummary) {
    if let Columns::Target(_) = gone.pin.columns {
        note(format_args!(
            "The old {} had {} in {}. Until its retention ends, Iceberg readers find it at s3://{}/{}",
            gone.pin.name,
            counted(gone.rows, "row"),
            counted(gone.bundles, "bundle"),
            client.connection().store.bucket,
            layout::table(gone.pin.id),
        ));
    }
}

fn kind(table: &TableSummary) -> &'static str {
    match table.pin.columns {
        Columns::Imported(_) => "imported",
        Columns::Target(_) => "target",
    }
}

fn describe(detail: &TableDetail) -> String {
    let table = &detail.summary;
    let facts = output::fields([
        ("table", table.pin.name.to_string()),
        ("kind", kind(table).to_owned()),
        ("version", table.pin.version.0.to_string()),
        ("rows", number(table.rows)),
        ("size", format!("{} in {}", size(table.bytes), counted(table.files, "file"))),
        ("block column", table.pin.block_column.clone()),
        ("bundles", number(table.bundles)),
        ("blocks", list_ranges(detail.blocks.ranges())),
        ("partial", list_ranges(detail.partial.ranges())),
        ("gaps", list_ranges(&detail.gaps)),
    ]);
    let columns: Vec<_> = match &table.pin.columns {
        Columns::Imported(columns) => {
            columns.iter().map(|column| [column.name.clone(), column.ty.clone()]).collect()
        }
        Columns::Target(columns) => {
            columns.iter().map(|column| [column.name.clone(), column.ty.to_string()]).collect()
        }
    };
    let mut sections = vec![facts, output::table(["COLUMN", "TYPE"], columns)];
    if !detail.written.is_empty() {
        let row = |Written { blocks, run, user, digest }: &Written| {
            [blocks.to_string(), run.to_string(), user.to_string(), digest.clone()]
        };
        let heading = ["BLOCKS", "RUN", "USER", "FUNCTION"];
        sections.push(output::table(heading, detail.written.iter().map(row)));
    }
    if let Some(IcebergLocation { location, metadata_location }) = detail.iceberg.clone() {
        let metadata = metadata_location.unwrap_or_else(|| "none until a run finishes".into());
        sections.push(output::fields([("location", location), ("metadata", metadata)]));
    }
    sections.join("\n\n")
}
