//! The commands that read a table's files: `import`, `export` and `verify`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use rebundle_model::api::drafts::DraftOptions;
use rebundle_model::api::repair::Repair;
use rebundle_model::api::runs::BlockBounds;
use rebundle_model::api::tables::ImportFlags;
use rebundle_model::schema::{Columns, CsvType};
use rebundle_model::table::NO_BLOCK_COLUMN;
use rebundle_model::{BlockRange, BundleSet, Problem, TableName, list_ranges};
use rebundle_tables::{Damage, ImportOptions, Progress, Verified};

use super::following::{self, FollowingArgs};
use super::waiting::on_workers;
use crate::blocks::{parse_block, parse_bounds};
use crate::exit::{Code, Exit, unless_interrupted};
use crate::global::Global;
use crate::output::{self, counted, note, printable, size};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  rebundle import logs ./cryo --only '*__logs__*'
  rebundle import logs s3://chains/ethereum/logs --block-column block_num
  rebundle import logs ./today --append
  rebundle import logs ./fork --from-block 18000123
  rebundle import logs s3://chains/ethereum/logs --follow --refresh
  rebundle import tokens tokens.csv --lookup
  rebundle import prices prices.csv --lookup --types day=mdy,usd=number

Importing again makes a new version, of exactly the files that are there now. It is refused if that
loses blocks or rows.")]
pub struct ImportArgs {
    /// The source's name: [NAMESPACE.]NAME
    #[arg(value_parser = source_name)]
    name: TableName,
    /// A file or folder, which is uploaded, or a prefix on the cluster's store, read in place
    #[arg(value_name = "PATH_OR_URL")]
    location: String,
    /// What a shell makes of `logs/*.parquet`
    #[arg(hide = true)]
    more_locations: Vec<String>,
    /// The column of block numbers [default: the last import's, or block_number]
    #[arg(long, value_name = "COLUMN")]
    block_column: Option<String>,
    /// A table with no blocks, such as tokens, labels or prices, from Parquet or CSV
    #[arg(long, conflicts_with_all = ["block_column", "blocks"])]
    lookup: bool,
    /// Only files whose name or relative path matches, such as '*__logs__*'
    #[arg(long, value_name = "GLOB")]
    only: Option<String>,
    /// Add these files to the source, but for those that it has already
    #[arg(long, conflicts_with = "replace")]
    append: bool,
    /// Make these files the source, even if it then has fewer blocks or rows
    #[arg(long)]
    replace: bool,
    /// After a reorg: retract the source's blocks from N on, and add these files' rows from there
    #[arg(long, value_name = "N", value_parser = parse_block, conflicts_with_all = ["lookup", "block_column"])]
    from_block: Option<u64>,
    /// All the blocks that the files hold every row of, whatever their names say; repeat for several
    #[arg(long, value_name = "A:B", value_parser = closed_range)]
    blocks: Vec<BlockRange>,
    /// Accept files that hold the same rows
    #[arg(long)]
    allow_duplicates: bool,
    /// Accept columns that look like one column under two names, and are null in each other's files
    #[arg(long)]
    allow_missing_columns: bool,
    /// Accept an export whose folder shows that one of its files is missing
    #[arg(long)]
    allow_missing_shards: bool,
    /// Accept files of another chain, or blocks that do not follow from those before them
    #[arg(long)]
    allow_other_chain: bool,
    /// Columns of little-endian integers, as ClickHouse stores those of 128 and 256 bits
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    little_endian: Vec<String>,
    /// Columns to read as the bytes that are stored: not as such integers, hex text or decimals
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    raw_bytes: Vec<String>,
    /// What columns of CSV hold: text, number, or dates as mdy or dmy. Later imports keep it
    #[arg(long, value_name = "COLUMN=TYPE", value_parser = csv_types)]
    types: Vec<BTreeMap<String, CsvType>>,
    /// The time zone in which a Delta table's partitions were written, such as UTC or Europe/Paris
    #[arg(long, value_name = "ZONE", allow_hyphen_values = true)]
    partition_zone: Option<String>,
    #[command(flatten)]
    following: FollowingArgs,
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  rebundle export swaps ./swaps")]
pub struct ExportArgs {
    /// [NAMESPACE.]NAME
    table: TableName,
    /// A new or empty folder
    dir: PathBuf,
}

fn source_name(text: &str) -> Result<TableName, Problem> {
    text.parse().map_err(|problem: Problem| {
        if text.contains('/') {
            problem.hint("the name comes first: `rebundle import NAME PATH`")
        } else {
            problem
        }
    })
}

/// A comma divides two only after a type, since a column's name may have one.
fn csv_types(text: &str) -> Result<BTreeMap<String, CsvType>, Problem> {
    let (mut all, mut start) = (BTreeMap::new(), 0);
    for end in text.match_indices(',').map(|it| it.0).chain([text.len()]) {
        if let Some((name, ty)) = text[start..end].rsplit_once('=')
            && let Ok(ty) = ty.parse()
        {
            all.insert(name.to_owned(), ty);
            start = end + 1;
        }
    }
    match start > text.len() {
        true => Ok(all),
        false => {
            Err(Problem::invalid("write COLUMN=text, COLUMN=number, COLUMN=mdy or COLUMN=dmy"))
        }
    }
}

fn closed_range(text: &str) -> Result<BlockRange, Problem> {
    match parse_bounds(text)? {
        BlockBounds { start, end: Some(end) } if i64::try_from(end).is_ok() => {
            Ok(BlockRange { start: start.unwrap_or(0), end })
        }
        _ => Err(Problem::invalid(format!("{text:?} does not say at which block the files end"))),
    }
}

/// Drawn only on a terminal.
pub struct Bar(ProgressBar);

impl Bar {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{msg} {wide_bar} {human_pos}/{human_len} files")
            .expect("the template is valid");
        Self(ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear))
    }
}

impl Progress for Bar {
    fn begin(&self, step: &'static str, files: usize) {
        self.0.reset();
        self.0.set_length(files as u64);
        self.0.set_message(step);
    }

    fn file_done(&self) {
        self.0.inc(1);
    }
}

pub async fn import(global: &Global, args: ImportArgs) -> anyhow::Result<()> {
    let ImportArgs {
        name,
        location,
        more_locations,
        block_column,
        only,
        little_endian,
        raw_bytes,
        ..
    } = args;
    let ImportArgs { blocks, append, replace, allow_duplicates, allow_missing_columns, .. } = args;
    if !more_locations.is_empty() {
        let message = format!("an import takes one path, not {}", more_locations.len() + 1);
        let hint = "name the folder, and give a pattern in quotes as `--only`";
        return Err(Problem::invalid(message).hint(hint).into());
    }
    let flags = ImportFlags {
        append,
        replace,
        allow_duplicates,
        allow_missing_columns,
        allow_missing_shards: args.allow_missing_shards,
        allow_other_chain: args.allow_other_chain,
        from_block: args.from_block,
        vouch: true,
        ..ImportFlags::default()
    };
    let block_column = block_column.or(args.lookup.then(|| NO_BLOCK_COLUMN.into()));
    let draft = DraftOptions {
        block_column,
        blocks,
        little_endian,
        raw_bytes,
        flags,
        ..Default::default()
    };
    let (types, partition_zone) = (args.types.into_iter().flatten().collect(), args.partition_zone);
    let options =
        ImportOptions { location, only, types, partition_zone, draft, ..Default::default() };
    if args.following.follow {
        return following::follow(global, name, options, args.following).await;
    }
    let client = global.client()?.with_live_store().await?;
    let imported =
        on_workers(&client, rebundle_tables::import(&client, &name, &options, &Bar::new())).await?;
    if let Some(first) = imported.unplaced.first() {
        let files = counted(imported.unplaced.len() as u64, "file");
        let first = printable(first);
        note(format_args!(
            "Left out {files} with no rows, naming no blocks of this dataset: {first}"
        ));
    }
    for file in &imported.passed_over {
        note(format_args!(
            "Left out {}, which a `--from-block` has retracted or cut",
            printable(file)
        ));
    }
    if !imported.retracted.is_empty() {
        let rows = counted(imported.retracted_rows, "row");
        note(format_args!(
            "Retracted {rows} of blocks {}",
            list_ranges(imported.retracted.ranges())
        ));
    }
    if !imported.gaps.is_empty() {
        note(format_args!("No file covers blocks {}", list_ranges(imported.gaps.ranges())));
    }
    if !imported.partial.is_empty() {
        let partial = list_ranges(imported.partial.ranges());
        note(format_args!("Some bundles are partial, with only blocks {partial}"));
    }
    if !imported.partial_columns.is_empty() {
        note(format_args!(
            "warning: some files lack `{}`, and give null there. If they are different datasets, \
             import one with `--only`",
            printable(&imported.partial_columns.join("`, `"))
        ));
    }
    if let Columns::Imported(columns) = &imported.table.pin.columns
        && imported.table.pin.is_lookup()
    {
        // One stray value makes a column of CSV text, which should not come as a surprise later.
        let columns: Vec<_> = columns
            .iter()
            .map(|it| format!("{} {}", it.name, rebundle_tables::type_name(it)))
            .collect();
        note(format_args!("Its columns are {}", printable(&columns.join(", "))));
    }
    if imported.bundles_dropped > 0 {
        let bundles = counted(imported.bundles_dropped, "bundle");
        note(format_args!("This version leaves out {bundles} that the last one had"));
    }
    global.show(&imported, |imported| {
        let table = &imported.table;
        format!("Imported {name}: {}, {}", super::tables::extent(table), size(table.bytes))
    })
}

pub async fn export(global: &Global, args: ExportArgs) -> anyhow::Result<()> {
    let ExportArgs { table, dir } = args;
    let (client, bar) = (global.client()?.with_live_store().await?, Bar::new());
    let exported = unless_interrupted(rebundle_tables::export(&client, &table, &dir, &bar)).await?;
    drop(bar);
    global.show(&exported, |exported| {
        let (rows, files) = (counted(exported.rows, "row"), counted(exported.files as u64, "file"));
        format!("Exported {table}: {rows} in {files}, {}", size(exported.bytes))
    })
}

pub async fn verify(global: &Global, table: &TableName) -> anyhow::Result<()> {
    let client = global.client()?;
    let verified =
        on_workers(&client, rebundle_tables::verify(&client, table, &Bar::new())).await?;
    if verified.metadata_mended {
        note(format_args!(
            "The Iceberg metadata of {table} was damaged, and has been written anew"
        ));
    }
    global.show(&verified, describe_verified)?;
    if verified.damaged.is_empty() {
        return Ok(());
    }
    let bundles: BundleSet = verified.damaged.iter().map(|damage| damage.job.bundle).collect();
    let message = format!("{table} has {}", counted(bundles.len(), "damaged bundle"));
    let hint = match client.table(table).await {
        Ok(detail) => {
            let repairs = Repair::of_damage(table, &detail.written, &bundles);
            let commands: Vec<_> = repairs.iter().map(Repair::command).collect();
            format!(
                "to make those files again, with the same rows, run:\n  {}",
                commands.join("\n  ")
            )
        }
        Err(error) => format!("verify it again for the command that repairs them: {error}"),
    };
    Err(Exit::new(Code::Failed, message, hint).into())
}

fn describe_verified(verified: &Verified) -> String {
    if verified.damaged.is_empty() {
        let files = counted(verified.files as u64, "file");
        return format!("Verified {files} in {}", counted(verified.bundles as u64, "bundle"));
    }
    let row = |Damage { job, cause, .. }: &Damage| {
        [job.bundle.blocks().to_string(), job.to_string(), cause.clone()]
    };
    output::table(["BLOCKS", "JOB", "DAMAGE"], verified.damaged.iter().map(row))
}
