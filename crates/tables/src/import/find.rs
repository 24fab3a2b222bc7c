//! Finds the Parquet files under a folder or a prefix, and passes over what else lies there.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::sync::Arc;

use futures::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use rebundle_model::layout::UploadKey;
use rebundle_model::{Problem, TableName};
use rebundle_s3::{ErrorKind, Missing};
use rebundle_sources::draft::Found;
use rebundle_sources::names::is_hidden;
use reqwest::Url;
use walkdir::WalkDir;

use super::wanted::{Naming, Wanted, is_named_parquet};
use super::{Choice, ImportOptions};
use crate::steps::concurrently;
use crate::stores::{Buckets, store_problem};

/// The most files in one source.
pub const MAX_FILES: usize = 1_000_000;
/// What a Parquet file starts with.
const MAGIC: &[u8] = b"PAR1";
const PATTERN_HINT: &str = "name the folder, and give the pattern as `--only`";

pub async fn find(
    access: &dyn Buckets,
    table: &TableName,
    options: &ImportOptions,
    with_csv: bool,
) -> anyhow::Result<Vec<Found>> {
    if let Some(Choice { files, .. }) = &options.choice {
        return Ok(files.clone());
    }
    let wanted = Wanted::new(options.only.as_deref(), with_csv)?;
    let location = &options.location;
    let mut found = at_location(access, location, &wanted).await?;
    if with_csv {
        let all = at_location(access, location, &wanted.widened()).await?;
        found.extend(more_csv(&found, all).await?);
        if options.only.is_none() {
            refuse_odd_names(&found).await?;
        }
    }
    let only_retracts = options.draft.flags.from_block.is_some()
        && options.only.is_none()
        && !location.contains('*');
    if found.is_empty() && !only_retracts {
        let hint = match &options.only {
            _ if location.contains('*') => PATTERN_HINT.into(),
            Some(pattern) => format!("no file's name or relative path matches `{pattern}`"),
            None => "names that start with `.` or `_`, or end like `.tmp`, are passed over".into(),
        };
        let kinds = if with_csv { "Parquet or CSV" } else { "Parquet" };
        return Err(Problem::invalid(format!("no {kinds} file in {location}")).hint(hint).into());
    }
    if !with_csv && location.to_ascii_lowercase().ends_with(".csv") && is_csv(&found[0]).await? {
        let hint = "pass `--lookup` if it has no blocks; otherwise convert it to Parquet";
        return Err(Problem::invalid("only a lookup can be CSV").hint(hint).into());
    }
    super::lakes::refuse(&found, options.only.as_deref()).await?;
    refuse_own_uploads(access, table, &found)?;
    found.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(found)
}

/// Those that a follower may choose among. There may be none yet.
pub async fn all_there(
    access: &dyn Buckets,
    table: &TableName,
    options: &ImportOptions,
) -> anyhow::Result<Vec<Found>> {
    let found =
        at_location(access, &options.location, &Wanted::new(options.only.as_deref(), false)?)
            .await?;
    super::lakes::refuse(&found, options.only.as_deref()).await?;
    refuse_own_uploads(access, table, &found)?;
    Ok(found)
}

/// Whether [`all_there`] gives a Parquet file of that name in the store, as long as it is there.
pub fn would_list(ImportOptions { location, only, .. }: &ImportOptions, name: &str) -> bool {
    let rest = name.strip_prefix(location.trim_end_matches('/'));
    let relative = rest.and_then(|it| if it.is_empty() { rest } else { it.strip_prefix('/') });
    let wanted = Wanted::new(only.as_deref(), false).ok();
    relative.zip(wanted).is_some_and(|(it, wanted)| wanted.judge(it) != Naming::PassedOver)
}

fn refuse_own_uploads(
    access: &dyn Buckets,
    table: &TableName,
    found: &[Found],
) -> Result<(), Problem> {
    let is_own_upload = |file: &&Found| {
        file.bucket.as_deref() == Some(access.data_bucket())
            && UploadKey::parse(file.meta.location.as_ref()).is_some_and(|it| it.table == *table)
    };
    found.iter().find(is_own_upload).map_or(Ok(()), |Found { name, .. }| {
        let message = format!("{name} was uploaded for `{table}`, and is collected with it");
        let hint = "import the local files again, or import these in place under another name";
        Err(Problem::invalid(message).hint(hint))
    })
}

async fn at_location(
    access: &dyn Buckets,
    location: &str,
    wanted: &Wanted,
) -> anyhow::Result<Vec<Found>> {
    let (scheme, rest) = location.split_once("://").unwrap_or(("", location));
    match &*scheme.to_ascii_lowercase() {
        "" => in_folder(rest.as_ref(), wanted).await,
        "file" => {
            let path = Url::parse(location).ok().and_then(|url| url.to_file_path().ok());
            in_folder(path.as_deref().unwrap_or(rest.as_ref()), wanted).await
        }
        "s3" | "s3a" => in_store(access, rest, wanted).await,
        _ => {
            let problem = Problem::invalid(format!("cannot import from a `{scheme}://` address"));
            Err(problem.hint("give a local path, or `s3://bucket/prefix`").into())
        }
    }
}

/// Beside files that say what they are, a CSV such as `a.csv.1` or `a.prev` has as often been set aside
/// as it is a further part.
async fn refuse_odd_names(found: &[Found]) -> anyhow::Result<()> {
    let judge = |file: Found| async move {
        let is_plain =
            [".csv", ".tsv"].iter().any(|it| file.name.to_ascii_lowercase().ends_with(it));
        Ok((!is_plain && is_csv(&file).await?, file.name))
    };
    let mut names = concurrently(found.to_vec(), || (), judge).await?;
    names.sort();
    let first = |is_odd| names.iter().find(|it| it.0 == is_odd).map(|it| &it.1);
    let Some((odd, plain)) = first(true).zip(first(false)) else { return Ok(()) };
    let only = match std::path::Path::new(plain).extension() {
        Some(ending) => format!("--only '*.{}'", ending.display()),
        None => "--only".into(),
    };
    Err(Problem::invalid(format!(
        "{odd} may be a copy or a draft beside {plain}, or hold more rows"
    ))
    .hint(format!("leave it out with `{only}`, or take both with `--only '*'`"))
    .into())
}

/// Those of `all` that were not `found` by their names, but have the header of a CSV file that was.
async fn more_csv(found: &[Found], mut all: Vec<Found>) -> anyhow::Result<Vec<Found>> {
    let names: HashSet<_> = found.iter().map(|it| &it.name).collect();
    all.retain(|it| !names.contains(&it.name));
    if all.is_empty() {
        return Ok(all);
    }
    let named = found.iter().filter(|it| !is_named_parquet(&it.name)).cloned().collect();
    let headers = concurrently(named, || (), with_first_line).await?;
    let headers: HashSet<_> = headers.into_iter().map(|(_, line)| line).collect();
    let others = concurrently(all, || (), with_first_line).await?.into_iter();
    Ok(others.filter(|(_, line)| headers.contains(line)).map(|(file, _)| file).collect())
}

async fn with_first_line(file: Found) -> anyhow::Result<(Found, String)> {
    const MAX_BYTES: u64 = 4096;
    let start = match file.meta.size.min(MAX_BYTES) {
        0 => Default::default(),
        end => file.store.get_range(&file.meta.location, 0..end).await.map_err(store_problem)?,
    };
    let start = String::from_utf8_lossy(&start).replace(['\u{feff}', '"'], "");
    Ok((file, start.trim_start().split(['\r', '\n']).next().unwrap_or_default().into()))
}

fn push_within_limit<T>(found: &mut Vec<T>, file: T) -> Result<(), Problem> {
    if found.len() == MAX_FILES {
        return Err(Problem::invalid(format!("a source may have at most {MAX_FILES} files"))
            .hint("name a narrower folder or prefix, or use `--only`"));
    }
    found.push(file);
    Ok(())
}

async fn in_folder(root: &std::path::Path, wanted: &Wanted) -> anyhow::Result<Vec<Found>> {
    let store: Arc<dyn ObjectStore> = Arc::new(LocalFileSystem::new());
    let is_skipped = |path: &std::path::Path| {
        path != root && is_hidden(&path.file_name().unwrap_or_default().to_string_lossy())
    };
    let entries = WalkDir::new(root).follow_links(true).into_iter();
    let mut found = Vec::new();
    for entry in entries.filter_entry(|entry| !is_skipped(entry.path())) {
        let entry = match entry {
            Ok(entry) if entry.file_type().is_file() => entry,
            // Editors lock a file with a hidden link to nothing.
            Err(error) if !error.path().is_some_and(is_skipped) => {
                return Err(cannot_walk(root, &error).into());
            }
            Ok(_) | Err(_) => continue,
        };
        let name = entry.path().display().to_string();
        let unreadable = |error: String| Problem::invalid(format!("cannot read {name}: {error}"));
        let counts = match wanted.judge(&entry.path().strip_prefix(root)?.to_string_lossy()) {
            Naming::Data => true,
            Naming::Unsure => has_magic(entry.path()).map_err(|it| unreadable(it.to_string()))?,
            Naming::PassedOver => false,
        };
        if counts {
            let head = async { store.head(&Path::from_filesystem_path(entry.path())?).await };
            let meta = (head.await).map_err(|error| {
                unreadable(error.to_string()).hint("rename the file, or leave it out with `--only`")
            })?;
            let file = Found {
                name,
                bucket: None,
                store: store.clone(),
                meta,
                projection: None,
                csv_digest: None,
            };
            push_within_limit(&mut found, file)?;
        }
    }
    Ok(found)
}

fn has_magic(path: &std::path::Path) -> io::Result<bool> {
    let mut start = Vec::new();
    File::open(path)?.take(MAGIC.len() as u64).read_to_end(&mut start)?;
    Ok(start == MAGIC)
}

fn cannot_walk(root: &std::path::Path, error: &walkdir::Error) -> Problem {
    let path = error.path().unwrap_or(root);
    let cause = error.io_error().map_or("it leads round in a circle".into(), ToString::to_string);
    match fs::read_link(path) {
        Ok(target) => {
            let (path, target) = (path.display(), target.display());
            Problem::invalid(format!("cannot follow the link {path} to {target}: {cause}"))
                .hint("mend the link or remove it; nothing was imported")
        }
        Err(_) => Problem {
            hint: root.to_string_lossy().contains('*').then(|| PATTERN_HINT.into()),
            ..Problem::invalid(format!("cannot read {}: {cause}", path.display()))
        },
    }
}

async fn in_store(access: &dyn Buckets, url: &str, wanted: &Wanted) -> anyhow::Result<Vec<Found>> {
    let (bucket, prefix) = url.split_once('/').unwrap_or((url, ""));
    let store = access.open(bucket)?;
    let prefix = Path::parse(prefix).map_err(|error| Problem::invalid(error.to_string()))?;
    let file = |meta: ObjectMeta| Found {
        name: format!("s3://{bucket}/{}", meta.location),
        bucket: Some(bucket.into()),
        store: store.clone(),
        meta,
        projection: None,
        csv_digest: None,
    };
    let unlistable = |error: object_store::Error| {
        if ErrorKind::of(&error) == ErrorKind::Missing(Missing::Bucket) {
            Problem::not_found(format!("the cluster's store has no bucket `{bucket}`"))
        } else {
            store_problem(error)
        }
    };
    let mut listed = Vec::new();
    let mut listing = rebundle_s3::list(&*store, &prefix);
    while let Some(meta) = listing.try_next().await.map_err(unlistable)? {
        let relative = meta.location.as_ref()[prefix.as_ref().len()..].trim_start_matches('/');
        match wanted.judge(relative) {
            Naming::PassedOver => {}
            naming => push_within_limit(&mut listed, (file(meta), naming))?,
        }
    }
    let look = |(file, naming)| async move { Ok(is_parquet(&file, naming).await?.then_some(file)) };
    let mut found: Vec<_> =
        concurrently(listed, || (), look).await?.into_iter().flatten().collect();
    if found.is_empty() && !prefix.is_root() {
        match store.head(&prefix).await {
            Ok(meta) => found.push(file(meta)),
            Err(object_store::Error::NotFound { .. }) => {}
            Err(error) => return Err(store_problem(error).into()),
        }
    }
    let own = |file: &&Found| rebundle_model::layout::is_managed(file.meta.location.as_ref());
    if let Some(file) = found.iter().find(own).filter(|_| bucket == access.data_bucket()) {
        let problem = format!("{} belongs to the cluster, which may collect it", file.name);
        let hint = "a run can read another run's target by its name, with no import";
        return Err(Problem::invalid(problem).hint(hint).into());
    }
    Ok(found)
}

/// Takes a file that [`find`] has given.
pub async fn is_csv(file: &Found) -> Result<bool, Problem> {
    Ok(!is_named_parquet(&file.name) && !is_parquet(file, Naming::Unsure).await?)
}

async fn is_parquet(file: &Found, naming: Naming) -> Result<bool, Problem> {
    let ObjectMeta { location, size, .. } = &file.meta;
    match naming {
        Naming::Data if *size > 0 => Ok(true),
        // Spark marks its folder `logs.parquet/` with an empty object, listed without the slash.
        Naming::Data => match file.store.head(location).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(store_problem(error)),
        },
        Naming::Unsure if *size >= MAGIC.len() as u64 => {
            let start = file.store.get_range(location, 0..MAGIC.len() as u64).await;
            Ok(start.map_err(store_problem)? == MAGIC)
        }
        Naming::Unsure | Naming::PassedOver => Ok(false),
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn a_folders_marker_is_passed_over_but_an_empty_file_is_not() {
        let (store, empty) = (Arc::new(InMemory::new()), Path::from("empty.parquet"));
        store.put(&empty, "".into()).await.unwrap();
        let meta = store.head(&empty).await.unwrap();
        let mut found = Found {
            name: String::new(),
            bucket: None,
            store,
            meta,
            projection: None,
            csv_digest: None,
        };
        assert!(is_parquet(&found, Naming::Data).await.unwrap());
        found.meta.location = Path::parse("logs.parquet/").unwrap();
        assert!(!is_parquet(&found, Naming::Data).await.unwrap());
    }
}
