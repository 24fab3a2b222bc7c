//! The Avro files that list a snapshot's manifests, and their files.

use anyhow::{Context, bail};
use apache_avro::types::Value;
use apache_avro::validator::{RecordFieldNameValidator, set_record_field_name_validator};
use apache_avro::{AvroResult, Reader};
use arrow::temporal_conversions::{date32_to_datetime, timestamp_us_to_datetime};
use bytes::Bytes;
use rebundle_model::Problem;
use rebundle_model::schema::ColumnType;
use rebundle_model::table::Constant;

use super::super::columns::Fill;
use super::super::unsupported;
use super::metadata::{PartitionField, Table};
use super::schema::Field;

const DELETED: i64 = 2;
const DATA: i64 = 0;
const POSITION_DELETES: i64 = 1;

/// A manifest, as its snapshot lists it.
pub struct Listed {
    pub address: String,
    sequence: i64,
    spec: Option<i64>,
}

pub struct Manifest {
    spec: Option<Vec<PartitionField>>,
    live: Vec<File>,
}

struct File {
    address: String,
    content: i64,
    format: String,
    is_encrypted: bool,
    bytes: u64,
    sequence: Option<i64>,
    /// In the order of its spec's fields, whose names each writer escapes in its own way.
    partition: Vec<Value>,
}

/// A live entry of a manifest.
pub struct Entry {
    pub address: String,
    pub has_deletes: bool,
    pub bytes: u64,
    pub sequence: i64,
    pub fills: Vec<Fill>,
}

impl Listed {
    pub fn parse(bytes: Bytes) -> anyhow::Result<Vec<Self>> {
        let listed = |record: AvroResult<Value>| {
            let record = record?;
            Ok(Self {
                address: text(&record, "manifest_path")?,
                sequence: number(&record, "sequence_number")?.unwrap_or(0),
                spec: number(&record, "partition_spec_id")?,
            })
        };
        reader(&bytes)?.map(listed).collect()
    }
}

impl Manifest {
    pub fn parse(bytes: Bytes) -> anyhow::Result<Self> {
        let (records, mut live) = (reader(&bytes)?, Vec::new());
        let spec = records.user_metadata().get("partition-spec");
        let spec = spec.and_then(|it| serde_json::from_slice(it).ok());
        for record in records {
            let record = record?;
            if number(&record, "status")?.context("an entry has no status")? != DELETED {
                live.push(File::parse(&record)?);
            }
        }
        Ok(Self { spec, live })
    }

    pub fn entries(self, listed: &Listed, table: &Table) -> Result<Vec<Entry>, Problem> {
        let spec = self.spec.as_ref().or_else(|| table.specs.get(&listed.spec?));
        let (spec, nested) = (spec.map_or(&[][..], |it| it), table.schema.nested());
        let entry = |file: File| {
            file.check(spec)?;
            let own = table.schema.fields.iter().filter_map(|it| file.fill(it, spec));
            let nested = nested.iter().filter_map(|(path, field)| {
                file.value_of(field, spec).filter(|it| **it != Value::Null)?;
                Some(Fill { column: path.clone(), constant: constant(path, field, |_| None) })
            });
            Ok(Entry {
                fills: own.chain(nested).collect(),
                has_deletes: file.content != DATA,
                bytes: file.bytes,
                sequence: file.sequence.unwrap_or(listed.sequence),
                address: file.address,
            })
        };
        self.live.into_iter().map(entry).collect()
    }
}

impl File {
    fn parse(entry: &Value) -> anyhow::Result<Self> {
        let file = field(entry, "data_file");
        let bytes = number(file, "file_size_in_bytes")?.context("a file has no size")?;
        Ok(Self {
            address: text(file, "file_path")?,
            content: number(file, "content")?.unwrap_or(DATA),
            format: text(file, "file_format")?.to_ascii_lowercase(),
            is_encrypted: *field(file, "key_metadata") != Value::Null,
            bytes: bytes.try_into()?,
            sequence: number(entry, "sequence_number")?,
            partition: match field(file, "partition") {
                Value::Record(fields) => fields.iter().map(|(_, it)| plain(it).clone()).collect(),
                _ => Vec::new(),
            },
        })
    }

    fn check(&self, spec: &[PartitionField]) -> Result<(), Problem> {
        let feature = match (self.content, &*self.format) {
            _ if self.is_encrypted => "encryption".into(),
            (DATA, _) if self.partition.len() != spec.len() => {
                "a partition that its metadata does not describe".into()
            }
            (DATA | POSITION_DELETES, "parquet") => return Ok(()),
            (POSITION_DELETES, "puffin") => "Iceberg's deletion vectors".into(),
            (DATA | POSITION_DELETES, format) => format!("{format} files"),
            _ => "equality deletes".into(),
        };
        Err(unsupported(format!("{feature} ({})", self.address)))
    }

    /// None unless the file is partitioned by this field.
    fn value_of(&self, field: &Field, spec: &[PartitionField]) -> Option<&Value> {
        self.partition.get(spec.iter().position(|it| it.is_identity_of(field.id))?)
    }

    fn fill(&self, field: &Field, spec: &[PartitionField]) -> Option<Fill> {
        let name = &field.name;
        let constant = match self.value_of(field, spec) {
            Some(Value::Null) => constant(name, field, |_| Some(None)),
            Some(value) => constant(name, field, |ty| spelt(value, ty).map(Some)),
            None => {
                let default = field.initial_default.as_ref()?;
                let text = default.as_str().map_or_else(|| default.to_string(), Into::into);
                constant(name, field, |_| Some(Some(text)))
            }
        };
        Some(Fill { column: name.clone(), constant })
    }
}

/// `value` gives its text or a null, unless it cannot be read.
fn constant(
    name: &str,
    field: &Field,
    value: impl FnOnce(&ColumnType) -> Option<Option<String>>,
) -> Result<Constant, Problem> {
    use ColumnType::{Binary, List, Map, Struct};
    let ty = field.typed()?.ty;
    match value(&ty).filter(|_| !matches!(ty, Binary | List(_) | Map { .. } | Struct(_))) {
        Some(value) => Ok(Constant { name: name.into(), ty, value }),
        None => {
            Err(unsupported(format!("a value of the {ty} `{name}` that only its metadata has")))
        }
    }
}

/// As text that casts to `ty`. A value has the type that its column had when it was written.
fn spelt(value: &Value, ty: &ColumnType) -> Option<String> {
    use ColumnType as T;
    Some(match (value, ty) {
        (Value::Boolean(it), T::Boolean) => it.to_string(),
        (Value::String(it), T::String) => it.clone(),
        (Value::Int(it), T::Int | T::Long) => it.to_string(),
        (Value::Long(it), T::Int | T::Long) => it.to_string(),
        (Value::Date(days) | Value::Int(days), T::Date | T::Timestamp) => {
            date32_to_datetime(*days)?.date().to_string()
        }
        (
            Value::TimestampMicros(it) | Value::LocalTimestampMicros(it) | Value::Long(it),
            T::Timestamp | T::Timestamptz,
        ) => {
            let zone = if *ty == T::Timestamptz { "+00:00" } else { "" };
            format!("{}{zone}", timestamp_us_to_datetime(*it)?.format("%Y-%m-%dT%H:%M:%S%.f"))
        }
        _ => return None,
    })
}

fn reader(bytes: &[u8]) -> AvroResult<Reader<'_, &[u8]>> {
    /// Writers leave letters such as `é` in a partition's name, though Avro allows only ASCII.
    struct AnyName;
    impl RecordFieldNameValidator for AnyName {
        fn validate(&self, _: &str) -> AvroResult<()> {
            Ok(())
        }
    }
    // It fails once it has been set.
    drop(set_record_field_name_validator(Box::new(AnyName)));
    Reader::new(bytes)
}

fn plain(value: &Value) -> &Value {
    if let Value::Union(_, inner) = value { inner } else { value }
}

/// Null if the record lacks it.
fn field<'a>(record: &'a Value, name: &str) -> &'a Value {
    static NULL: Value = Value::Null;
    let Value::Record(fields) = record else { return &NULL };
    fields.iter().find(|(it, _)| it == name).map_or(&NULL, |(_, it)| plain(it))
}

fn number(record: &Value, name: &str) -> anyhow::Result<Option<i64>> {
    match field(record, name) {
        Value::Null => Ok(None),
        Value::Int(it) => Ok(Some((*it).into())),
        Value::Long(it) => Ok(Some(*it)),
        _ => bail!("`{name}` is no integer"),
    }
}

fn text(record: &Value, name: &str) -> anyhow::Result<String> {
    let Value::String(text) = field(record, name) else { bail!("it lacks `{name}`") };
    Ok(text.clone())
}
