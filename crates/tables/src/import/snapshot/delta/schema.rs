//! A Delta table's columns, and the values that only its log has.

use std::collections::HashMap;

use rebundle_model::Problem;
use rebundle_model::schema::{Column, ColumnType};
use rebundle_model::table::Constant;
use serde::Deserialize;

use super::super::columns::{Fill, TableColumn, decimal_type};
use super::{Object, unreadable, unsupported};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Metadata {
    /// A pipeline's first commit has none.
    schema_string: Option<String>,
    partition_columns: Vec<String>,
    id: Option<String>,
    #[serde(default)]
    configuration: HashMap<String, Option<String>>,
}

#[derive(Deserialize)]
struct Struct {
    fields: Vec<Field>,
}

#[derive(Deserialize)]
struct Field {
    name: String,
    #[serde(rename = "type")]
    ty: Type,
    #[serde(default)]
    metadata: Physical,
}

#[derive(Default, Deserialize)]
struct Physical {
    #[serde(rename = "delta.columnMapping.id")]
    id: Option<i32>,
    #[serde(rename = "delta.columnMapping.physicalName")]
    name: Option<String>,
}

#[derive(Deserialize)]
#[serde(untagged, rename_all_fields = "camelCase")]
enum Type {
    Primitive(String),
    Struct(Struct),
    Array { element_type: Box<Type> },
    Map { key_type: Box<Type>, value_type: Box<Type> },
}

#[derive(Clone, Copy, PartialEq)]
enum Mapping {
    None,
    ByName,
    ById,
}

pub struct Table {
    pub id: Option<String>,
    pub schema: Vec<Column>,
    stored: Vec<Field>,
    /// The log has their values. Any in a file do not count.
    partitions: Vec<Field>,
    mapping: Mapping,
}

impl Table {
    pub fn of(metadata: Metadata, root: &Object) -> Result<Self, Problem> {
        let mode = metadata.configuration.get("delta.columnMapping.mode").cloned().flatten();
        let mapping = match mode.map(|it| it.to_ascii_lowercase()).as_deref() {
            None | Some("none") => Mapping::None,
            Some("name") => Mapping::ByName,
            Some("id") => Mapping::ById,
            Some(mode) => return Err(unsupported(format!("the column mapping `{mode}`"))),
        };
        let schema = metadata.schema_string.as_ref();
        let schema = schema.ok_or_else(|| unreadable(root, "its log has no schema yet"))?;
        let schema = serde_json::from_str::<Struct>(schema);
        let fields = schema.map_err(|it| unreadable(root, format!("its schema: {it}")))?.fields;
        let schema = typed(&fields);
        let (partitions, stored) = fields.into_iter().partition(|field| {
            metadata.partition_columns.iter().any(|it| it.eq_ignore_ascii_case(&field.name))
        });
        Ok(Self { id: metadata.id.clone(), schema, stored, partitions, mapping })
    }

    pub fn columns(&self) -> Result<Vec<TableColumn>, Problem> {
        self.stored.iter().map(|it| self.column(it)).collect()
    }

    pub fn fills(&self, values: &HashMap<String, Option<String>>) -> Vec<Fill> {
        let fill = |field: &Field| {
            let (name, key) = (field.name.clone(), self.stored_as(field));
            let value = values.iter().find(|(it, _)| it.eq_ignore_ascii_case(key));
            let value = value.and_then(|(_, it)| it.clone()).filter(|it| !it.is_empty());
            let constant = match partition_type(&field.ty) {
                Some(ty) => Ok(Constant { name, ty, value }),
                None => Err(unsupported(format!("the type of the partition column `{name}`"))),
            };
            Fill { column: field.name.clone(), constant }
        };
        self.partitions.iter().map(fill).collect()
    }

    fn stored_as<'a>(&self, field: &'a Field) -> &'a String {
        field
            .metadata
            .name
            .as_ref()
            .filter(|_| self.mapping != Mapping::None)
            .unwrap_or(&field.name)
    }

    fn column(&self, field: &Field) -> Result<TableColumn, Problem> {
        Ok(TableColumn {
            name: field.name.clone(),
            id: field.metadata.id.filter(|_| self.mapping == Mapping::ById),
            stored_as: vec![self.stored_as(field).clone()],
            fields: self.within(&field.ty)?,
        })
    }

    fn within(&self, ty: &Type) -> Result<Vec<TableColumn>, Problem> {
        match ty {
            Type::Primitive(name) if name == "variant" => Err(unsupported("the type `variant`")),
            Type::Primitive(_) => Ok(Vec::new()),
            Type::Struct(it) => it.fields.iter().map(|it| self.column(it)).collect(),
            Type::Array { element_type } => self.within(element_type),
            Type::Map { key_type, value_type } => {
                Ok(self.within(key_type)?.into_iter().chain(self.within(value_type)?).collect())
            }
        }
    }
}

/// Leaves out a field of the type `void`, which no file has.
fn typed(fields: &[Field]) -> Vec<Column> {
    fields.iter().filter_map(|it| column_with(&it.name, &it.ty)).collect()
}

fn column_with(name: &str, ty: &Type) -> Option<Column> {
    let inner = |name, ty| column_with(name, ty).map(Box::new);
    let ty = match ty {
        Type::Primitive(it) if it == "binary" => ColumnType::Binary,
        Type::Primitive(_) => partition_type(ty)?,
        Type::Struct(it) => ColumnType::Struct(typed(&it.fields)),
        Type::Array { element_type } => ColumnType::List(inner("element", element_type)?),
        Type::Map { key_type, value_type } => {
            ColumnType::Map { key: inner("key", key_type)?, value: inner("value", value_type)? }
        }
    };
    Some(Column::new(name, ty))
}

fn partition_type(ty: &Type) -> Option<ColumnType> {
    let Type::Primitive(name) = ty else { return None };
    Some(match &**name {
        "boolean" => ColumnType::Boolean,
        "byte" | "short" | "integer" => ColumnType::Int,
        "long" => ColumnType::Long,
        "float" => ColumnType::Float,
        "double" => ColumnType::Double,
        "date" => ColumnType::Date,
        "timestamp" => ColumnType::Timestamptz,
        "timestamp_ntz" => ColumnType::Timestamp,
        "string" => ColumnType::String,
        other => decimal_type(other)?,
    })
}
