//! Reads the `manifest.json` of `dbt compile --full-refresh` as a project. Jinja stays in dbt.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use rebundle_model::api::apply::{Fault, Model};
use rebundle_model::api::runs::FunctionRun;
use rebundle_model::plan::{Dialect, Function, Language};
use rebundle_model::{Problem, TableName};
use regex::{Captures, Regex};
use serde::Deserialize;

use super::{Project, header};

const COMPILE: &str = "`dbt compile --full-refresh`";

#[derive(Deserialize)]
struct Manifest {
    metadata: Metadata,
    nodes: BTreeMap<String, Node>,
    #[serde(default)]
    sources: BTreeMap<String, Source>,
}

#[derive(Deserialize)]
struct Metadata {
    adapter_type: Option<String>,
}

#[derive(Deserialize)]
struct Source {
    database: Option<String>,
}

#[derive(Deserialize)]
struct Node {
    resource_type: String,
    original_file_path: String,
    database: Option<String>,
    schema: String,
    alias: String,
    relation_name: Option<String>,
    language: Option<String>,
    compiled_code: Option<String>,
    /// For a seed, where its package was when it was compiled.
    root_path: Option<PathBuf>,
    config: Config,
}

#[derive(Deserialize)]
struct Config {
    enabled: Option<bool>,
    materialized: Option<String>,
    unique_key: Option<Key>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Key {
    Text(String),
    Columns(Vec<String>),
}

pub fn read(path: &Path, dialect: Option<Dialect>) -> Result<Project, Problem> {
    let unreadable = |error: String| {
        Problem::invalid(format!("cannot read {} as dbt's manifest: {error}", path.display()))
            .hint(format!("name a project's folder, or the `target/manifest.json` of {COMPILE}"))
    };
    let file = File::open(path).map_err(|it| unreadable(it.to_string()))?;
    let Manifest { metadata, nodes, sources } =
        serde_json::from_reader(BufReader::new(file)).map_err(|it| unreadable(it.to_string()))?;
    let dialect = dialect.unwrap_or(match metadata.adapter_type.as_deref() {
        Some("trino" | "athena" | "dune") => Dialect::Trino,
        _ => Dialect::Default,
    });
    let catalogs =
        nodes.values().map(|it| &it.database).chain(sources.values().map(|it| &it.database));
    let catalogs = catalog_names(catalogs.flatten().collect());
    // The manifest is in `target`, in the project's folder.
    let root = path.parent().unwrap_or(path).join("..");
    let mut project = Project::default();
    let is_built = |it: &&Node| {
        it.config.enabled != Some(false) && it.config.materialized.as_deref() != Some("ephemeral")
    };
    for node in nodes.values().filter(is_built) {
        let (file, table) =
            (node.original_file_path.clone(), TableName::new(&node.schema, &node.alias));
        let added = table.clone().and_then(|table| match &*node.resource_type {
            "model" => node.run(table, &catalogs, (dialect, &root)).map(|run| {
                project.request.models.push(Model { file: file.clone(), run });
            }),
            "seed" => {
                let places = [&root].into_iter().chain(&node.root_path).map(|it| it.join(&file));
                project.seeds.push((
                    table,
                    places.clone().find(|it| it.is_file()).unwrap_or_else(|| root.join(&file)),
                ));
                Ok(())
            }
            _ => Ok(()),
        });
        if let Some(problem) =
            added.err().filter(|_| matches!(&*node.resource_type, "model" | "seed"))
        {
            project.request.faults.push(Fault { file, table: table.ok(), problem });
        }
    }
    Ok(project)
}

impl Node {
    fn run(
        &self,
        into: TableName,
        catalogs: &Regex,
        (dialect, root): (Dialect, &Path),
    ) -> Result<FunctionRun, Problem> {
        if self.language.as_deref().is_some_and(|it| it != "sql") {
            return Err(
                Problem::invalid("dbt's Python models cannot be run").hint("disable it in dbt")
            );
        }
        let Some(sql) = &self.compiled_code else {
            return Err(Problem::invalid("it has not been compiled")
                .hint(format!("run {COMPILE}, with no `--select`")));
        };
        let text = without_catalogs(sql, catalogs);
        if self
            .relation_name
            .as_ref()
            .is_some_and(|own| sql.contains(own) && names(&text, &without_catalogs(own, catalogs)))
        {
            return Err(Problem::invalid(
                "it reads its own table, as an incremental model's branch does",
            )
            .hint(format!("run {COMPILE}; a refresh finds the blocks that are new")));
        }
        let folder = root.join(&self.original_file_path).with_file_name("");
        let function = Function { dialect, ..Function::new(Language::Sql, text) };
        let mut run = header::with_options(function, &folder, into, None)?;
        let key = match &self.config.unique_key {
            Some(Key::Text(text)) => text.split(',').collect(),
            Some(Key::Columns(all)) => all.iter().map(String::as_str).collect(),
            None => Vec::new(),
        };
        let column = |name: &str| {
            name.strip_prefix('"')
                .and_then(|it| it.strip_suffix('"'))
                .map_or_else(|| name.to_lowercase(), Into::into)
        };
        run.unique
            .extend((!key.is_empty()).then(|| key.iter().map(|it| column(it.trim())).collect()));
        Ok(run)
    }
}

/// Matches texts and comments, so as to pass over them, and a name of three parts in one of these catalogs.
fn catalog_names(all: BTreeSet<&String>) -> Regex {
    let names = all
        .iter()
        .map(|it| regex::escape(it))
        .flat_map(|it| [format!("\"{it}\""), format!(r"`{it}`"), format!(r"\b{it}")]);
    let (names, part) = (names.chain([r"\b\B".into()]).join("|"), r#"(?:"[^"]*"|`[^`]*`|\w+)"#);
    let pattern = format!(r"(?is){PASSED_OVER}|(?:{names})\s*\.\s*({part}\s*\.\s*{part})");
    Regex::new(&pattern).expect("the names are escaped")
}

const PASSED_OVER: &str = r"'[^']*'|--[^\n]*|/\*.*?\*/";

fn without_catalogs(sql: &str, catalogs: &Regex) -> String {
    let shortened = |found: &Captures| found.get(1).map_or(&found[0], |it| it.as_str()).to_owned();
    catalogs.replace_all(sql, shortened).into_owned()
}

/// Whether it has this table's name, outside its texts and comments.
fn names(sql: &str, table: &str) -> bool {
    let pattern = Regex::new(&format!(r"(?s){PASSED_OVER}|({})(?:\W|$)", regex::escape(table)));
    pattern.expect("the name is escaped").captures_iter(sql).any(|it| it.get(1).is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_known_catalog_is_dropped_and_only_from_a_name() {
        let catalogs = catalog_names([&"hive".to_owned()].into());
        let kept = "select 'hive.a.b', hive.x, beehive.a.b, e.hive.y -- hive.a.b's\n";
        assert_eq!(
            without_catalogs(&format!(r#"{kept}from "hive"."dex"."t" join HIVE.nft.t"#), &catalogs),
            format!(r#"{kept}from "dex"."t" join nft.t"#)
        );
    }
}
