//! An Iceberg table's columns.

use std::collections::HashMap;

use rebundle_model::Problem;
use rebundle_model::schema::{Column, ColumnType};
use serde::Deserialize;
use serde_json::Value;

use super::super::columns::{TableColumn, decimal_type};
use super::super::unsupported;

/// What files without field IDs call each field.
pub type Names = HashMap<i32, Vec<String>>;

#[derive(Deserialize)]
pub struct Struct {
    pub fields: Vec<Field>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Field {
    pub id: i32,
    pub name: String,
    #[serde(rename = "type")]
    ty: Type,
    pub initial_default: Option<Value>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Type {
    Primitive(String),
    Struct(Struct),
    List { element: Box<Type> },
    Map { key: Box<Type>, value: Box<Type> },
}

impl Struct {
    pub fn typed(&self) -> Result<Vec<Column>, Problem> {
        self.fields.iter().map(Field::typed).collect()
    }

    pub fn columns(&self, names: &Names) -> Vec<TableColumn> {
        self.fields.iter().map(|it| it.column(names)).collect()
    }

    /// The fields within its own, at any depth, each with its path.
    pub fn nested(&self) -> Vec<(String, &Field)> {
        let mut found = Vec::new();
        self.fields.iter().for_each(|it| it.add_nested(&it.name, &mut found));
        found
    }
}

impl Field {
    pub fn typed(&self) -> Result<Column, Problem> {
        self.ty.named(&self.name)
    }

    fn column(&self, names: &Names) -> TableColumn {
        TableColumn {
            name: self.name.clone(),
            id: Some(self.id),
            stored_as: names.get(&self.id).cloned().unwrap_or_default(),
            fields: self.ty.fields().into_iter().map(|it| it.column(names)).collect(),
        }
    }

    fn add_nested<'a>(&'a self, path: &str, found: &mut Vec<(String, &'a Self)>) {
        for inner in self.ty.fields() {
            let path = format!("{path}.{}", inner.name);
            inner.add_nested(&path, found);
            found.push((path, inner));
        }
    }
}

impl Type {
    /// Of the structs that it is or holds, through any lists and maps.
    fn fields(&self) -> Vec<&Field> {
        match self {
            Self::Primitive(_) => Vec::new(),
            Self::Struct(it) => it.fields.iter().collect(),
            Self::List { element } => element.fields(),
            Self::Map { key, value } => [key.fields(), value.fields()].concat(),
        }
    }

    fn named(&self, name: &str) -> Result<Column, Problem> {
        let ty = match self {
            Self::Primitive(it) => {
                primitive(it).ok_or_else(|| unsupported(format!("the type `{it}`")))?
            }
            Self::Struct(it) => ColumnType::Struct(it.typed()?),
            Self::List { element } => ColumnType::List(element.named("element")?.into()),
            Self::Map { key, value } => ColumnType::Map {
                key: key.named("key")?.into(),
                value: value.named("value")?.into(),
            },
        };
        Ok(Column::new(name, ty))
    }
}

fn primitive(name: &str) -> Option<ColumnType> {
    Some(match name {
        "boolean" => ColumnType::Boolean,
        "int" => ColumnType::Int,
        "long" => ColumnType::Long,
        "float" => ColumnType::Float,
        "double" => ColumnType::Double,
        "date" => ColumnType::Date,
        "time" => ColumnType::Time,
        // A file's finer unit is kept.
        "timestamp" | "timestamp_ns" => ColumnType::Timestamp,
        "timestamptz" | "timestamptz_ns" => ColumnType::Timestamptz,
        "string" => ColumnType::String,
        "binary" | "uuid" => ColumnType::Binary,
        _ if name.starts_with("fixed[") => ColumnType::Binary,
        _ => decimal_type(name)?,
    })
}
