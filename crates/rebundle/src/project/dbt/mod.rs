//! Reads the `manifest.json` of `dbt compile --full-refresh` as a project. Jinja stays in dbt.
//!
//! A setting that changes the rows of a new build is honoured, or its model is refused.

mod contract;
mod incremental;
mod manifest;
mod relations;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use rebundle_model::api::apply::{Fault, Model};
use rebundle_model::plan::{Dialect, Function, Language};
use rebundle_model::{Problem, TableName};
use rebundle_tables::Seed;
use regex::Regex;

use self::contract::Contract;
use self::incremental::Compilation;
use self::manifest::{Config, Key, Manifest, Node, Results};
use self::relations::{PASSED_OVER, QUOTED, Relation, Relations};
use super::{Project, header};
use crate::output::note;

const COMPILE: &str = "`dbt compile --full-refresh`";

pub fn read(path: &Path, dialect: Option<Dialect>) -> Result<Project, Problem> {
    let manifest: Manifest = manifest::read(path).map_err(|error| {
        Problem::invalid(format!("cannot read {} as dbt's manifest: {error}", path.display()))
            .hint(format!("name a project's folder, or the `target/manifest.json` of {COMPILE}"))
    })?;
    let Manifest { metadata, nodes, macros, .. } = &manifest;
    let results = manifest::read::<Results>(&path.with_file_name("run_results.json")).ok();
    let results = results.filter(|it| it.metadata.invocation_id == metadata.invocation_id);
    let mut reader = Reader {
        dialect: dialect.unwrap_or(match metadata.adapter_type.as_deref() {
            Some("trino" | "athena" | "dune") => Dialect::Trino,
            _ => Dialect::Default,
        }),
        // The manifest is in `target`, in the project's folder.
        root: path.parent().unwrap_or(path).join(".."),
        project_name: metadata.project_name.as_deref(),
        bare_decimal: match metadata.adapter_type.as_deref() {
            Some("duckdb") => Some("decimal(18, 3)"),
            Some("bigquery") => Some("decimal(38, 9)"),
            Some("postgres") => None,
            _ => Some("decimal(38, 0)"),
        },
        relations: Relations::of(&manifest),
        compilation: Compilation { macros, arguments: results.map(|it| it.args) },
        unread_seeds: BTreeMap::new(),
    };
    let mut project = Project::default();
    project.request.origin = reader.project_name.map(|it| format!("dbt's project {it}"));
    let of_type = |ty| nodes.values().filter(move |it| it.is_built() && it.resource_type == ty);
    for node in of_type("seed") {
        match reader.seed(node) {
            Ok(seed) => project.seeds.push(seed),
            // Many seeds serve only dbt's tests, so it stops only the models that read it.
            Err(Problem { message, hint, kind, .. }) => {
                let message =
                    format!("the seed {} is left out: {message}", node.original_file_path);
                note(format_args!("warning: {message}"));
                let problem = Problem { hint, ..Problem::new(kind, message) };
                reader.unread_seeds.insert(Relation::of(node).name, problem);
            }
        }
    }
    for node in of_type("model") {
        let (file, table) = (node.original_file_path.clone(), table_of(node));
        match table.clone().and_then(|into| reader.model(node, into)) {
            Ok(model) => project.request.models.push(model),
            Err(problem) => project.request.faults.push(Fault { file, table: table.ok(), problem }),
        }
    }
    if of_type("model").any(|it| reader.compilation.is_unproven(it)) {
        note(format_args!(
            "warning: the `run_results.json` of this manifest is not beside it, so nothing shows that it is of {COMPILE}"
        ));
    }
    Ok(project)
}

fn table_of(node: &Node) -> Result<TableName, Problem> {
    TableName::new(&node.schema, &node.alias)
}

struct Reader<'a> {
    dialect: Dialect,
    root: PathBuf,
    project_name: Option<&'a str>,
    /// What its warehouse means by a `decimal` without digits. None if that has any number of them.
    bare_decimal: Option<&'a str>,
    relations: Relations,
    compilation: Compilation<'a>,
    /// By their `schema.table`.
    unread_seeds: BTreeMap<String, Problem>,
}

impl Reader<'_> {
    /// As dbt does, it looks where the package is now, and then where it was.
    fn file_of(&self, node: &Node) -> PathBuf {
        let package = match (node.package_name.as_deref(), self.project_name) {
            (Some(package), Some(project)) if package != project => {
                self.root.join("dbt_packages").join(package)
            }
            _ => self.root.clone(),
        };
        let now = package.join(&node.original_file_path);
        let then = node.root_path.as_ref().map(|it| it.join(&node.original_file_path));
        then.filter(|it| !now.is_file() && it.is_file()).unwrap_or(now)
    }

    fn seed(&self, node: &Node) -> Result<(TableName, Seed), Problem> {
        self.relations.refuse_namesakes(&Relation::of(node))?;
        let Config { delimiter, column_types, .. } = &node.config;
        let mut types = column_types.clone().unwrap_or_default();
        for ty in types.values_mut() {
            if ["decimal", "numeric"].iter().any(|it| ty.trim().eq_ignore_ascii_case(it)) {
                *ty = self.bare_decimal.unwrap_or("decimal(38, 18)").into();
            }
        }
        let delimiter = delimiter.as_deref().unwrap_or(",");
        Ok((table_of(node)?, Seed::read(&self.file_of(node), delimiter, &types)?))
    }

    fn model(&self, node: &Node, into: TableName) -> Result<Model, Problem> {
        if node.language.as_deref().is_some_and(|it| it != "sql") {
            return Err(
                Problem::invalid("dbt's Python models cannot be run").hint("disable it in dbt")
            );
        }
        let Some(sql) = &node.compiled_code else {
            return Err(Problem::invalid("it has not been compiled")
                .hint(format!("run {COMPILE}, with no `--select`")));
        };
        let (own, read) = (Relation::of(node), self.relations.read_by(sql));
        if read.contains(&own) {
            return Err(Problem::invalid(
                "it reads its own table, as an incremental model's branch does",
            )
            .hint(format!("run {COMPILE}; a refresh finds the blocks that are new")));
        }
        self.compilation.refuse_a_part(node)?;
        read.iter().chain([&own]).try_for_each(|it| self.relations.refuse_namesakes(it))?;
        if let Some(problem) = read.iter().find_map(|it| self.unread_seeds.get(&it.name)) {
            return Err(problem.clone());
        }
        let header = node.config.sql_header.as_deref().unwrap_or_default().to_lowercase();
        if header.replace([' ', '_'], "").contains("timezone") && !header.contains("'utc'") {
            return Err(Problem::invalid(
                "its `sql_header` sets a time zone, and the only one here is UTC",
            )
            .hint("take that out, and add the zone's offset in the SQL"));
        }
        let text = self.relations.without_catalogs(sql);
        let (injected, rest) = text.split_at(injected_bytes(&text));
        let options = header::parse(&format!("{rest}\n;{injected}"), Language::Sql)?;
        let function = Function { dialect: self.dialect, ..Function::new(Language::Sql, text) };
        let folder = self.file_of(node).with_file_name("");
        let mut run = header::with(options, function, &folder, into, None)?;
        let contract = Contract::of(node, &run, self.bare_decimal)?;
        run.function.text = contract.around(run.function.text);
        run.unique.extend(unique_key(&node.config, &run.unique)?);
        Ok(Model { file: node.original_file_path.clone(), run, contract: contract.families })
    }
}

/// The length of the `WITH` of ephemeral models that dbt has put in front of a model's leading comments.
fn injected_bytes(sql: &str) -> usize {
    static HEAD: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"^\s*(?:with|,)\s*__dbt__cte__\w+ as \(").expect("it is valid")
    });
    static BRACKET: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(&format!("(?s){PASSED_OVER}|{QUOTED}|[()]")).expect("it is valid")
    });
    let mut end = 0;
    while let Some(head) = HEAD.find(&sql[end..]) {
        let (start, mut depth) = (end + head.end(), 1);
        let closing = BRACKET.find_iter(&sql[start..]).find(|it| {
            depth += i32::from(it.as_str() == "(") - i32::from(it.as_str() == ")");
            depth == 0
        });
        let Some(closing) = closing else { return 0 };
        end = start + closing.end();
    }
    end
}

/// The check that stands for its `unique_key`, unless the model's `own` keys do.
fn unique_key(config: &Config, own: &[Vec<String>]) -> Result<Option<Vec<String>>, Problem> {
    // With these, the key names the rows to replace, or has no use.
    let strategy = config.incremental_strategy.as_deref();
    let parts = match &config.unique_key {
        _ if matches!(strategy, Some("delete+insert" | "insert_overwrite" | "append")) => {
            Vec::new()
        }
        Some(Key::Text(text)) => text.split(',').collect(),
        Some(Key::Columns(all)) => all.iter().map(String::as_str).collect(),
        None => Vec::new(),
    };
    let column = |name: &str| match name.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
        Some(quoted) => Some(quoted.to_owned()),
        None => {
            name.chars().all(|it| it.is_alphanumeric() || it == '_').then(|| name.to_lowercase())
        }
    };
    match parts.into_iter().map(|it| column(it.trim())).collect::<Option<Vec<_>>>() {
        Some(key) => {
            let is_widened = own.iter().any(|own| key.iter().all(|it| own.contains(it)));
            Ok((!key.is_empty() && !is_widened).then_some(key))
        }
        None if own.is_empty() => Err(Problem::invalid("its `unique_key` is an expression, which cannot be checked")
            .hint("name the key's columns in the comment `-- rebundle: --unique COLUMN,COLUMN`, at the top of the model")),
        None => Ok(None),
    }
}
