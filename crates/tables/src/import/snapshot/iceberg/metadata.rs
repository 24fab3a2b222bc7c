//! What an import needs of a `metadata.json`.

use std::collections::HashMap;
use std::io::Read;

use anyhow::Context;
use bytes::Bytes;
use flate2::bufread::MultiGzDecoder;
use rebundle_model::Problem;
use serde::Deserialize;
use serde_json::Value;

use super::super::objects::MAX_BYTES;
use super::super::unsupported;
use super::schema::{Names, Struct};

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
const NEWEST_FORMAT: u32 = 3;
const NO_SNAPSHOT: i64 = -1;

pub struct Table {
    format: u32,
    pub uuid: Option<String>,
    pub schema: Struct,
    pub names: Names,
    /// By their IDs.
    pub specs: HashMap<i64, Vec<PartitionField>>,
    pub snapshot: Option<Current>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Current {
    pub manifest_list: String,
    key_id: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct PartitionField {
    source_id: Option<i32>,
    transform: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Document {
    format_version: u32,
    table_uuid: Option<String>,
    current_schema_id: Option<i64>,
    schemas: Option<Vec<Value>>,
    partition_specs: Option<Vec<Spec>>,
    /// Format 1 may have these two in place of the lists.
    schema: Option<Value>,
    partition_spec: Option<Vec<PartitionField>>,
    #[serde(default)]
    properties: Value,
    current_snapshot_id: Option<i64>,
    snapshots: Option<Vec<Value>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Spec {
    spec_id: i64,
    fields: Vec<PartitionField>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct MappedField {
    field_id: Option<i32>,
    names: Vec<String>,
    fields: Option<Vec<MappedField>>,
}

impl Table {
    pub fn parse(mut bytes: Bytes) -> anyhow::Result<Self> {
        if bytes.starts_with(&GZIP_MAGIC) {
            let mut plain = Vec::new();
            MultiGzDecoder::new(&*bytes).take(MAX_BYTES).read_to_end(&mut plain)?;
            bytes = plain.into();
        }
        let document: Document = serde_json::from_slice(&bytes)?;
        let find = |all: Option<Vec<Value>>, what: &str, id: i64| {
            let found = all.into_iter().flatten().find(|it| it[format!("{what}-id")] == id);
            found.with_context(|| format!("it lacks its current {what}"))
        };
        let schema = find(document.schemas, "schema", document.current_schema_id.unwrap_or(0))
            .or_else(|error| document.schema.ok_or(error))?;
        let snapshot = document.current_snapshot_id.filter(|it| *it != NO_SNAPSHOT);
        let snapshot = snapshot.map(|id| find(document.snapshots, "snapshot", id)).transpose()?;
        let mut names = Names::new();
        if let Some(mapping) = document.properties["schema.name-mapping.default"].as_str() {
            add_names(serde_json::from_str(mapping)?, &mut names);
        }
        let specs =
            document.partition_specs.into_iter().flatten().map(|it| (it.spec_id, it.fields));
        Ok(Self {
            format: document.format_version,
            uuid: document.table_uuid.map(|it| it.to_ascii_lowercase()),
            schema: serde_json::from_value(schema)?,
            names,
            specs: document.partition_spec.map(|it| (0, it)).into_iter().chain(specs).collect(),
            snapshot: snapshot.map(serde_json::from_value).transpose()?,
        })
    }

    pub fn check(&self) -> Result<(), Problem> {
        if self.format > NEWEST_FORMAT {
            Err(unsupported(format!("Iceberg's format version {}", self.format)))
        } else if self.snapshot.as_ref().is_some_and(|it| it.key_id.is_some()) {
            Err(unsupported("encryption"))
        } else if let Some((path, _)) =
            self.schema.nested().into_iter().find(|(_, it)| it.initial_default.is_some())
        {
            Err(unsupported(format!("a default for the nested field `{path}`")))
        } else {
            Ok(())
        }
    }
}

impl PartitionField {
    /// Whether its value is that of this field in each row.
    pub fn is_identity_of(&self, field: i32) -> bool {
        self.source_id == Some(field) && self.transform == "identity"
    }
}

fn add_names(fields: Vec<MappedField>, all: &mut Names) {
    for MappedField { field_id, names, fields } in fields {
        all.extend(field_id.map(|id| (id, names)));
        add_names(fields.unwrap_or_default(), all);
    }
}
