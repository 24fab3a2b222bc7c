//! Reads a project: a folder in which `dex/trades.sql` makes `dex.trades`, or dbt's manifest.

mod dbt;
pub mod decoding;
mod header;
mod origin;

use std::collections::BTreeMap;
use std::path::Path;

use rebundle_model::api::apply::{ApplyRequest, Fault, Model};
use rebundle_model::plan::{Dialect, Function};
use rebundle_model::{Problem, TableName};
use rebundle_tables::Seed;
use walkdir::{DirEntry, WalkDir};

pub use self::origin::origin;
use crate::text_file::{language_of, read_function};

#[derive(Default)]
pub struct Project {
    /// A file that gives no model is among its faults.
    pub request: ApplyRequest,
    /// The lookups that dbt would load.
    pub seeds: Vec<(TableName, Seed)>,
}

/// `namespace` holds the files at the top, and bare names. `dialect` is that of the files which name none.
pub fn read(
    path: &Path,
    namespace: Option<&str>,
    dialect: Option<Dialect>,
) -> Result<Project, Problem> {
    if path.is_dir() {
        let request = read_folder(path, namespace, dialect.unwrap_or_default())?;
        Ok(Project { request, seeds: Vec::new() })
    } else if path.extension().is_none_or(|it| it != "json") {
        Err(Problem::invalid(format!("{} is neither a folder nor dbt's manifest", path.display()))
            .hint("name the project's folder; `--select TABLE` takes a part of it"))
    } else if namespace.is_some() {
        Err(Problem::invalid("dbt has given each model its namespace")
            .hint("leave out `--namespace`, and set the target's schema"))
    } else {
        dbt::read(path, dialect)
    }
}

fn read_folder(
    folder: &Path,
    namespace: Option<&str>,
    dialect: Dialect,
) -> Result<ApplyRequest, Problem> {
    let is_shown =
        |it: &DirEntry| it.depth() == 0 || !it.file_name().as_encoded_bytes().starts_with(b".");
    let walk = WalkDir::new(folder).follow_links(true).sort_by_file_name();
    let mut request = ApplyRequest::default();
    for entry in walk.into_iter().filter_entry(is_shown) {
        let entry =
            entry.map_err(|it| Problem::invalid(format!("cannot read the project: {it}")))?;
        if entry.file_type().is_dir() || language_of(entry.path()).is_none() {
            continue;
        }
        let relative = entry.path().strip_prefix(folder).expect("it was found there");
        let (file, table) = (relative.display().to_string(), table_of(relative, namespace));
        let run = table.clone().and_then(|into| {
            let function = Function { dialect, ..read_function(entry.path(), &[])? };
            let options = header::parse(&function.text, function.language)?;
            header::with(options, function, &entry.path().with_file_name(""), into, namespace)
        });
        match run {
            Ok(run) => request.models.push(Model { file, run, contract: BTreeMap::new() }),
            Err(problem) => request.faults.push(Fault { file, table: table.ok(), problem }),
        }
    }
    Ok(request)
}

fn table_of(file: &Path, namespace: Option<&str>) -> Result<TableName, Problem> {
    let name = file.file_stem().unwrap_or_default().to_string_lossy();
    let folder = file.parent().and_then(|it| it.iter().next()).map(|it| it.to_string_lossy());
    match (folder, namespace) {
        (Some(_), Some(_)) => Err(Problem::invalid(
            "it is in a subfolder, so every `--namespace` would share its table",
        )
        .hint("move it to the top, or to another project")),
        (Some(folder), None) => TableName::new(&folder, &name),
        (None, _) => TableName::new(namespace.unwrap_or(TableName::DEFAULT_NAMESPACE), &name),
    }
}

pub fn checksum(text: &str) -> u32 {
    crc32fast::hash(text.as_bytes())
}
