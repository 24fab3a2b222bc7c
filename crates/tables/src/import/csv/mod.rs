//! Turns a lookup's CSV files into Parquet files, which are then imported as any others.

mod columns;
mod looks;
mod numbers;
mod records;
mod seed;
mod spellings;
mod table;
mod totals;
mod types;

use std::fs::File;
use std::sync::Arc;

use itertools::Itertools;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::api::tables::Import;
use rebundle_model::{Problem, TableName};
use rebundle_sources::draft::Found;

pub use self::columns::Choices;
use self::columns::Typing;
pub use self::seed::Seed;
use self::table::Table;
use super::ImportOptions;
use super::find::is_csv;
use crate::stores::{Buckets, store_problem};

/// They are held in memory.
const MAX_BYTES: u64 = 1 << 30;
const MAX_SHOWN_CHARS: usize = 80;

/// Puts a file in `folder` in the place of each CSV file. Returns what has been chosen for their columns, now or
/// in the `previous` version, which loses the types that they do not keep.
pub async fn convert(
    found: &mut [Found],
    access: &dyn Buckets,
    (name, options): (&TableName, &ImportOptions),
    previous: Option<&mut Import>,
    folder: &std::path::Path,
) -> anyhow::Result<Choices> {
    let mut files = Vec::new();
    for file in found {
        if is_csv(file).await? {
            files.push(file);
        }
    }
    if files.iter().map(|it| it.meta.size).sum::<u64>() > MAX_BYTES {
        let message = format!("the CSV is over the limit of {} GiB", MAX_BYTES >> 30);
        return Err(Problem::invalid(message)
            .hint("convert it to Parquet, or append it in parts")
            .into());
    }
    let mut contents = Vec::new();
    for Found { store, meta, .. } in files.iter().map(|it| &**it) {
        let bytes = async { store.get(&meta.location).await?.bytes().await };
        contents.push(bytes.await.map_err(store_problem)?);
    }
    let tables = files.iter().zip(&contents).map(|(file, bytes)| Table::new(&file.name, bytes));
    let tables: Vec<_> = tables.try_collect()?;

    let earlier = previous.iter().flat_map(|it| &it.columns);
    let mut chosen =
        Choices::from_iter(earlier.filter_map(|it| Some((it.name.clone(), it.csv_type?))));
    chosen.extend(options.types.clone());
    let all = Typing { name, options, access, tables: &tables }.schema(&chosen, previous).await?;
    let store: Arc<dyn ObjectStore> = Arc::new(LocalFileSystem::new());
    for (at, (table, file)) in tables.iter().zip(files).enumerate() {
        let path = folder.join(format!("{at}.parquet"));
        let digest = table.write(&all, &chosen, File::create(&path)?)?;
        let meta = store.head(&Path::from_filesystem_path(path)?).await?;
        *file = Found {
            name: table.name.clone(),
            bucket: None,
            store: Arc::clone(&store),
            meta,
            projection: None,
            csv_digest: Some(format!("{digest:032x}").into()),
        };
    }
    chosen.retain(|name, _| all.field_with_name(name).is_ok());
    Ok(chosen)
}
