//! The commands that describe, rename, drop and restore tables.

use rebundle_client::Client;
use rebundle_model::api::stages::{StageState, SwitchRequest};
use rebundle_model::api::tables::{IcebergLocation, Publish, TableDetail, TableSummary, Written};
use rebundle_model::api::undo::{Restored, Stale};
use rebundle_model::schema::{ColumnKind, Columns};
use rebundle_model::{BlockRange, StageName, TableName, layout, list_ranges};

use super::follow::FollowArgs;
use super::stages;
use super::waiting::on_workers;
use crate::exit::Exit;
use crate::global::Global;
use crate::output::{self, counted, note, number, size};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  rebundle run swaps.sql --into swaps_v2 && rebundle publish swaps_v2 --as swaps
  rebundle publish --stage pr_12")]
pub struct PublishArgs {
    /// The table that holds the new rows
    #[arg(required_unless_present = "stage", requires = "name")]
    new: Option<TableName>,
    /// The name that it takes over
    #[arg(long = "as", value_name = "NAME")]
    name: Option<TableName>,
    /// Catch this stage up, and switch all of its tables in one commit
    #[arg(long, value_name = "NAME", conflicts_with_all = ["new", "name", "allow_other_chain"])]
    stage: Option<StageName>,
    /// Go ahead though it lacks blocks or rows of the table that it replaces, or totals fewer blocks
    #[arg(long)]
    allow_shrink: bool,
    /// Go ahead though the table that it replaces was made from another chain
    #[arg(long)]
    allow_other_chain: bool,
    #[command(flatten)]
    follow: FollowArgs,
}

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  rebundle drop swaps_v1\n  rebundle drop --stage pr_12")]
pub struct DropArgs {
    /// [NAMESPACE.]NAME
    #[arg(required_unless_present = "stage")]
    name: Option<TableName>,
    /// Drop this unpublished stage, with its tables
    #[arg(long, value_name = "NAME", conflicts_with = "name")]
    stage: Option<StageName>,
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
    let client = global.client()?;
    let (detail, mut state) = (client.table(table).await?, None);
    if !global.json && !detail.written.is_empty() {
        state = super::advice::ask(&client, async |it| it.freshness(table).await).await.flatten();
    }
    let advice = state.map(|it| super::advice::describe(&format!("It is {}", it.state), &it.steps));
    global.show(&detail, |it| describe(it) + &advice.unwrap_or_default())
}

pub async fn publish(global: &Global, args: PublishArgs) -> anyhow::Result<()> {
    let PublishArgs { new, name, stage, allow_shrink, allow_other_chain, follow } = args;
    if let Some(stage) = stage {
        let request = SwitchRequest { stage, to: StageState::Published, allow_shrink };
        return stages::switch(global, request, &follow).await;
    }
    let (new, name) = new.zip(name).expect("they are required without a stage");
    let client = global.client()?;
    let replaced = client.tables().await?.into_iter().find(|table| table.pin.name == name);
    let publish = Publish { name: name.clone(), allow_shrink, allow_other_chain };
    let table = (on_workers(&client, client.publish(&new, &publish)).await)
        .map_err(|error| Exit::asking(error, "rebundle tables"))?;
    if let Some(replaced) = replaced {
        note_remains(&client, &replaced);
    }
    global
        .show(&table, |table| format!("Published {new} as {name}: {}", counted(table.rows, "row")))
}

pub async fn drop(global: &Global, DropArgs { name, stage }: DropArgs) -> anyhow::Result<()> {
    if let Some(stage) = &stage {
        return stages::drop(global, stage).await;
    }
    let name = &name.expect("it is required without a stage");
    let client = global.client()?;
    let table =
        (client.drop_table(name).await).map_err(|error| Exit::asking(error, "rebundle tables"))?;
    note_remains(&client, &table);
    global.show(&table, |table| format!("Dropped {name}: {}", counted(table.rows, "row")))
}

pub async fn restore(global: &Global, name: &TableName) -> anyhow::Result<()> {
    let client = global.client()?;
    let restored = on_workers(&client, client.restore(name)).await;
    let restored =
        restored.map_err(|error| Exit::asking(error, &format!("rebundle table {name}")))?;
    global.show(&restored, |Restored { undid, unpublished, table }| {
        let mut lines = vec![format!("Undid the last {undid} of {name}")];
        lines.extend(unpublished.as_ref().map(|it| format!("The published table is {it} again")));
        lines.push(format!("{} has {}", table.pin.name, counted(table.rows, "row")));
        lines.join("\n")
    })
}

/// Once a table's name has gone, no command shows its location.
fn note_remains(client: &Client, gone: &TableSummary) {
    let name = &gone.pin.name;
    note(format_args!(
        "The old {name} had {}. Until its retention ends, `rebundle restore {name}` brings it back",
        extent(gone),
    ));
    if let Columns::Target(_) = gone.pin.columns {
        let (bucket, folder) = (&client.connection().store.bucket, layout::table(gone.pin.id));
        note(format_args!("Iceberg readers still find it at s3://{bucket}/{folder}"));
    }
}

pub fn extent(table: &TableSummary) -> String {
    let rows = counted(table.rows, "row");
    if table.pin.is_lookup() {
        rows
    } else {
        format!("{rows} in {}", counted(table.bundles, "bundle"))
    }
}

fn kind(table: &TableSummary) -> &'static str {
    match table.pin.columns {
        Columns::Imported(_) if table.pin.is_lookup() => "lookup",
        Columns::Imported(_) => "imported",
        Columns::Target(_) if table.pin.is_lookup() => "whole",
        Columns::Target(_) => "target",
    }
}

fn describe(detail: &TableDetail) -> String {
    let table = &detail.summary;
    let mut facts = vec![
        ("table", table.pin.name.to_string()),
        ("kind", kind(table).to_owned()),
        ("version", table.pin.version.0.to_string()),
        ("rows", number(table.rows)),
        ("size", format!("{} in {}", size(table.bytes), counted(table.files, "file"))),
    ];
    if !table.pin.is_lookup() {
        facts.extend([
            ("block column", table.pin.block_column.clone()),
            ("bundles", number(table.bundles)),
            ("blocks", list_ranges(detail.blocks.ranges())),
            ("partial", list_ranges(detail.partial.ranges())),
            ("gaps", list_ranges(&detail.gaps)),
        ]);
        if !detail.unsure.is_empty() {
            facts.push(("unsure", list_ranges(detail.unsure.ranges())));
        }
    }
    facts.extend(detail.unverified.iter().map(|it| ("unverified", it.clone())));
    facts.extend(super::declare::facts(&detail.declared));
    facts.extend(detail.checks.unique.iter().map(|key| ("unique", key.join(","))));
    facts.extend(detail.checks.check.iter().map(|it| ("check", it.clone())));
    let row = |name: &String, ty: String, kind: Option<ColumnKind>| match kind {
        Some(kind) => [name.clone(), format!("{ty} ({kind})")],
        None => [name.clone(), ty],
    };
    let columns: Vec<_> = match &table.pin.columns {
        Columns::Imported(columns) => columns
            .iter()
            .map(|it| row(&it.name, rebundle_tables::type_name(it), it.kind))
            .collect(),
        Columns::Target(columns) => {
            columns.iter().map(|it| row(&it.name, it.ty.to_string(), it.kind)).collect()
        }
    };
    let mut sections = vec![output::fields(facts), output::table(["COLUMN", "TYPE"], columns)];
    let show =
        |blocks: &BlockRange| if table.pin.is_lookup() { "all".into() } else { blocks.to_string() };
    if !detail.written.is_empty() {
        let row = |Written { blocks, run, user, digest, inputs, restored_by, .. }: &Written| {
            let restored = restored_by.as_ref().map(|by| format!(", put back by {by}"));
            let inputs: Vec<_> =
                inputs.iter().map(|it| format!("{} v{}", it.table, it.version.0)).collect();
            let run = format!("{run}{}", restored.unwrap_or_default());
            [show(blocks), run, user.to_string(), digest.clone(), inputs.join(", ")]
        };
        let heading = ["BLOCKS", "RUN", "USER", "FUNCTION", "INPUTS"];
        sections.push(output::table(heading, detail.written.iter().map(row)));
    }
    if !detail.stale.is_empty() {
        let row = |Stale { blocks, reason }: &Stale| [show(blocks), reason.clone()];
        sections.push(output::table(["STALE", "BECAUSE"], detail.stale.iter().map(row)));
    }
    if let Some(IcebergLocation { location, metadata_location }) = detail.iceberg.clone() {
        let metadata = metadata_location.unwrap_or_else(|| "none".into());
        sections.push(output::fields([("location", location), ("metadata", metadata)]));
    }
    sections.join("\n\n")
}
