//! A target's columns and partitioning, in Iceberg's terms.

use std::sync::Arc;

use iceberg::spec::{
    ListType, MapType, NestedField, NestedFieldRef, PartitionSpec, PrimitiveType, Schema,
    SchemaRef, StructType, Transform, Type,
};
use rebundle_catalog_core::records::{Table, Target};
use rebundle_model::BUNDLE_BLOCKS;
use rebundle_model::schema::{Column, ColumnType, PARTITION_FIELD};
use rebundle_model::table::TableVersion;

use crate::entry::BlockColumn;

/// What never changes about a table, and every schema that it has had.
pub struct Shape {
    /// Each with the version that brought it. A schema's ID is its place here.
    schemas: Vec<(TableVersion, SchemaRef)>,
    pub spec: PartitionSpec,
    /// A table without one has no partitions.
    pub block_column: Option<BlockColumn>,
    pub last_column_id: i32,
}

impl Shape {
    pub fn of(table: &Table, target: &Target) -> iceberg::Result<Self> {
        let schemas = (0..).zip(&target.schemas).map(|(id, schema)| {
            let fields = schema.columns.iter().map(field);
            let built = Schema::builder().with_schema_id(id).with_fields(fields).build()?;
            Ok((schema.since, Arc::new(built)))
        });
        let schemas: Vec<_> = schemas.collect::<iceberg::Result<_>>()?;
        let (_, current) = schemas.last().expect("a target has a schema");
        let block_field = current.as_struct().field_by_name(&table.block_column);
        let mut spec = PartitionSpec::builder(current.clone());
        if let Some(field) = block_field {
            let bundles = Transform::Truncate(BUNDLE_BLOCKS as u32);
            spec = spec.add_partition_field(&field.name, PARTITION_FIELD, bundles)?;
        }
        let spec = spec.build()?;
        let block_column = block_field.map(|field| BlockColumn {
            id: field.id,
            width: if *field.field_type == Type::Primitive(PrimitiveType::Int) { 4 } else { 8 },
        });
        Ok(Self { schemas, spec, block_column, last_column_id: target.last_field_id })
    }

    pub fn schemas(&self) -> impl Iterator<Item = &Schema> {
        self.schemas.iter().map(|(_, schema)| &**schema)
    }

    pub fn schema_at(&self, version: TableVersion) -> &SchemaRef {
        let found = self.schemas.iter().rfind(|(since, _)| *since <= version);
        &found.expect("the first schema is as old as its table").1
    }
}

fn field(column: &Column) -> NestedFieldRef {
    NestedField::optional(column.id, &column.name, type_of(column)).into()
}

fn type_of(column: &Column) -> Type {
    Type::Primitive(match &column.ty {
        ColumnType::Boolean => PrimitiveType::Boolean,
        ColumnType::Int => PrimitiveType::Int,
        ColumnType::Long => PrimitiveType::Long,
        ColumnType::Float => PrimitiveType::Float,
        ColumnType::Double => PrimitiveType::Double,
        ColumnType::Decimal { precision, scale } => {
            PrimitiveType::Decimal { precision: (*precision).into(), scale: (*scale).into() }
        }
        ColumnType::Date => PrimitiveType::Date,
        ColumnType::Time => PrimitiveType::Time,
        ColumnType::Timestamp => PrimitiveType::Timestamp,
        ColumnType::Timestamptz => PrimitiveType::Timestamptz,
        ColumnType::String => PrimitiveType::String,
        ColumnType::Fixed(bytes) => PrimitiveType::Fixed((*bytes).into()),
        ColumnType::Binary => PrimitiveType::Binary,
        ColumnType::List(element) => {
            let element = NestedField::list_element(element.id, type_of(element), false);
            return Type::List(ListType::new(element.into()));
        }
        ColumnType::Map { key, value } => {
            let key = NestedField::map_key_element(key.id, type_of(key));
            let value = NestedField::map_value_element(value.id, type_of(value), false);
            return Type::Map(MapType::new(key.into(), value.into()));
        }
        ColumnType::Struct(fields) => {
            return Type::Struct(StructType::new(fields.iter().map(field).collect()));
        }
    })
}
