//! The live rows of an Iceberg or Delta table's current snapshot, as files to import.
//!
//! Files stay where they are, each with a projection that gives it the table's columns. Only one
//! with deleted rows is copied, without them, so that no reader has to know of deletes.

mod columns;
mod delta;
mod iceberg;
mod objects;

use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::buffer::BooleanBuffer;
use parquet::arrow::parquet_to_arrow_schema;
use rebundle_columnar::Footer;
use rebundle_model::api::drafts::DraftOptions;
use rebundle_model::schema::Column;
use rebundle_model::{Problem, TableName};
use rebundle_sources::draft::Found;
use roaring::RoaringTreemap;
use tempfile::TempDir;

use self::columns::{Fill, TableColumn};
use self::objects::{Object, Stores};
use super::ImportOptions;
use super::copy::{copy_rows, no_rows};
use super::find::MAX_FILES;
use crate::steps::{Progress, for_each_file};
use crate::stores::{Buckets, read_problem};

struct Snapshot {
    /// Of the table, whose field IDs mean nothing in another.
    uuid: Option<String>,
    schema: Vec<Column>,
    /// Those that files may have.
    columns: Vec<TableColumn>,
    files: Vec<LiveFile>,
}

struct LiveFile {
    object: Object,
    bytes: u64,
    fills: Vec<Fill>,
    /// By their positions in the file.
    deleted: RoaringTreemap,
}

/// None if the location is no such table. With the files come options that have the table's columns,
/// and the folder of those that are copies.
pub async fn find(
    access: &dyn Buckets,
    (table, options): (&TableName, &ImportOptions),
    is_lookup: bool,
    progress: &dyn Progress,
) -> anyhow::Result<Option<(Vec<Found>, DraftOptions, TempDir)>> {
    let ImportOptions { location, only, draft, partition_zone, .. } = options;
    let mut stores = Stores::new(access);
    // The search for plain files explains what is wrong with a location.
    let Ok(root) = stores.given(location) else { return Ok(None) };
    let log = match only {
        _ if iceberg::is_metadata(location) => None,
        None if let Some(log) = delta::Log::list(&root).await? => Some(log),
        Some(_) | None => return Ok(None),
    };
    let flags = [
        ("--append", draft.flags.append),
        ("--from-block", draft.flags.from_block.is_some()),
        ("--only", only.is_some()),
    ];
    if let Some((flag, _)) = flags.iter().find(|(_, is_given)| *is_given) {
        let problem = Problem::invalid(format!("a snapshot is imported whole, without `{flag}`"));
        let hint = "leave that out, and pass `--replace` if the table has lost rows";
        return Err(problem.hint(hint).into());
    }
    let Snapshot { uuid, schema, columns, files } = match log {
        Some(log) => delta::read(&mut stores, &root, log).await?,
        None => iceberg::read(&mut stores, &root).await?,
    };
    let identity = |it: &TableColumn| {
        let own = it.id.map(|it| it.to_string()).or_else(|| it.stored_as.first().cloned())?;
        Some((it.name.clone(), format!("{}/{own}", uuid.as_ref()?)))
    };
    let identities = columns.iter().filter_map(identity).collect();
    let (columns, scratch) = (Arc::new(columns), tempfile::tempdir()?);
    let zones = Arc::new(delta::Zones::new(partition_zone.as_deref(), options.command(table))?);
    let open = |file: LiveFile| {
        let (columns, zones, scratch) = (columns.clone(), zones.clone(), scratch.path().to_owned());
        async move { file.open(&columns, &zones, &scratch).await }
    };
    let found = for_each_file("listing", files, progress, open).await?;
    let mut found: Vec<_> = found.into_iter().flatten().collect();
    if found.is_empty() && is_lookup {
        found.push(Found { name: location.clone(), ..no_rows(&schema, scratch.path()).await? });
    } else if found.is_empty() {
        return Err(Problem::invalid(format!("the table at {location} has no rows")).into());
    }
    found.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(Some((found, DraftOptions { schema, identities, ..draft.clone() }, scratch)))
}

impl LiveFile {
    /// None if it has no live row.
    async fn open(
        self,
        columns: &[TableColumn],
        zones: &delta::Zones,
        scratch: &std::path::Path,
    ) -> anyhow::Result<Option<Found>> {
        let (meta, name) = (self.object.head().await?, self.object.to_string());
        let Object { bucket, store, .. } = self.object;
        let (key, etag) = (meta.location.as_ref(), meta.e_tag.as_deref());
        if meta.size != self.bytes {
            let cause = format!("it has {} bytes, and its table says {}", meta.size, self.bytes);
            return Err(unreadable(&name, cause).into());
        }
        let footer = Footer::read(&store, key, meta.size, etag.unwrap_or_default()).await;
        let footer = footer.map_err(read_problem)?;
        if self.deleted.max().is_some_and(|last| last >= footer.rows()) {
            return Err(unreadable(&name, "its table deletes a row that it does not have").into());
        } else if self.deleted.len() == footer.rows() {
            return Ok(None);
        }
        let schema =
            parquet_to_arrow_schema(footer.metadata().file_metadata().schema_descr(), None)?;
        let mut projection = columns::project(&name, &schema, columns, self.fills)?;
        zones.add_offsets(&mut projection.constants, &footer)?;
        let projection = Some(projection.into());
        if self.deleted.is_empty() {
            return Ok(Some(Found { name, bucket, store, meta, projection, csv_digest: None }));
        }
        let is_live = |row: usize| !self.deleted.contains(row as u64);
        let kept = BooleanArray::from(BooleanBuffer::collect_bool(footer.rows() as usize, is_live));
        Ok(Some(Found { name, ..copy_rows(&store, (key, etag), projection, kept, scratch).await? }))
    }
}

fn check_count(files: usize) -> Result<(), Problem> {
    if files <= MAX_FILES {
        return Ok(());
    }
    Err(Problem::invalid(format!("the table has over {MAX_FILES} files")).hint("compact it"))
}

fn unreadable(file: &impl std::fmt::Display, cause: impl std::fmt::Display) -> Problem {
    Problem::invalid(format!("cannot read {file}: {cause}"))
}

fn unsupported(feature: impl std::fmt::Display) -> Problem {
    Problem::invalid(format!("the table uses {feature}, which cannot be imported"))
        .hint("rewrite its files without that, or export it as plain Parquet; nothing was imported")
}
