//! The parts of dbt's `manifest.json` and `run_results.json` that have a say in a table's rows.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

use indexmap::IndexMap;
use serde::Deserialize;
use serde::de::DeserializeOwned;

pub fn read<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    Ok(serde_json::from_reader(BufReader::new(File::open(path)?))?)
}

#[derive(Deserialize)]
pub struct Manifest {
    pub metadata: Metadata,
    pub nodes: BTreeMap<String, Node>,
    #[serde(default)]
    pub sources: BTreeMap<String, Source>,
    #[serde(default)]
    pub macros: BTreeMap<String, Macro>,
}

#[derive(Deserialize)]
pub struct Metadata {
    pub adapter_type: Option<String>,
    pub project_name: Option<String>,
    /// Of the command that wrote the file.
    pub invocation_id: Option<String>,
}

#[derive(Deserialize)]
pub struct Source {
    pub database: Option<String>,
}

#[derive(Deserialize)]
pub struct Macro {
    #[serde(default)]
    pub depends_on: Dependencies,
}

#[derive(Default, Deserialize)]
pub struct Dependencies {
    #[serde(default)]
    pub macros: Vec<String>,
}

#[derive(Deserialize)]
pub struct Node {
    pub resource_type: String,
    pub package_name: Option<String>,
    /// Within its package.
    pub original_file_path: String,
    pub database: Option<String>,
    pub schema: String,
    pub alias: String,
    pub language: Option<String>,
    #[serde(default)]
    pub raw_code: String,
    pub compiled_code: Option<String>,
    /// For a seed, where its package was when it was compiled.
    pub root_path: Option<PathBuf>,
    #[serde(default)]
    pub depends_on: Dependencies,
    pub config: Config,
    /// In the order of its YAML.
    #[serde(default)]
    pub columns: IndexMap<String, Column>,
}

#[derive(Deserialize)]
pub struct Column {
    pub name: String,
    pub data_type: Option<String>,
    pub quote: Option<bool>,
}

impl Node {
    /// Whether dbt would make a table or a view of it.
    pub fn is_built(&self) -> bool {
        matches!(&*self.resource_type, "model" | "seed")
            && self.config.enabled != Some(false)
            && self.config.materialized.as_deref() != Some("ephemeral")
    }
}

#[derive(Deserialize)]
pub struct Config {
    pub enabled: Option<bool>,
    pub materialized: Option<String>,
    pub incremental_strategy: Option<String>,
    /// It beats the command's flag.
    pub full_refresh: Option<bool>,
    pub unique_key: Option<Key>,
    pub sql_header: Option<String>,
    pub delimiter: Option<String>,
    pub column_types: Option<BTreeMap<String, String>>,
    pub contract: Option<ContractConfig>,
}

#[derive(Deserialize)]
pub struct ContractConfig {
    #[serde(default)]
    pub enforced: bool,
}

#[derive(Deserialize)]
#[serde(untagged)]
pub enum Key {
    Text(String),
    Columns(Vec<String>),
}

#[derive(Deserialize)]
pub struct Results {
    pub metadata: Metadata,
    pub args: Arguments,
}

/// Of the command that compiled the manifest.
#[derive(Deserialize)]
pub struct Arguments {
    pub full_refresh: Option<bool>,
    pub empty: Option<bool>,
    pub sample: Option<serde_json::Value>,
}
