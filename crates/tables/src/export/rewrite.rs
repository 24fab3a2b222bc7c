//! Writes a source's files anew, where their own bytes would not read as the source does.

use std::fs::File;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray};
use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema, SchemaRef};
use itertools::Itertools;
use rebundle_columnar::{
    Input, LITTLE_ENDIAN, Scan, ScanOptions, little_endian_columns, scan_schema, unify,
};
use rebundle_model::schema::{Columns, SourceColumn};

use crate::query::{PortableWriter, properties_of_copy};
use crate::steps::for_each_file;
use crate::stores::{footer, read_problem};

pub struct Rewrite {
    columns: Vec<SourceColumn>,
    /// Of every file that is written.
    schema: Schema,
}

impl Rewrite {
    /// None unless the files' columns differ from each other, or from their Iceberg or Delta table's,
    /// or lack a name, a place or a type that the source gives them.
    pub async fn of(inputs: &[Input], columns: &[SourceColumn]) -> anyhow::Result<Option<Self>> {
        let stored = for_each_file("inspecting", inputs.to_vec(), &(), |input| async move {
            anyhow::Ok(footer(&input).await?.schema().clone())
        });
        let stored = stored.await?.into_iter().unique_by(|it| it.fields().clone()).collect_vec();
        if !is_needed(inputs, &stored, columns)? {
            return Ok(None);
        }
        // An import takes little-endian integers only with their width.
        let field = |(field, column): (&FieldRef, &SourceColumn)| {
            let own = stored.iter().filter_map(|it| it.field_with_name(&column.name).ok());
            match own.map(Field::data_type).filter(|it| !it.is_null()).all_equal_value() {
                Ok(ty) if column.ty == LITTLE_ENDIAN => Field::new(&column.name, ty.clone(), true),
                Ok(_) | Err(_) => Field::clone(field),
            }
        };
        let read = scan_schema(&Columns::Imported(columns.to_vec()))?;
        let fields: Fields = read.fields().iter().zip(columns).map(field).collect();
        Ok(Some(Self { columns: columns.to_vec(), schema: Schema::new(fields) }))
    }

    /// Writes the rows that a query gets of this file. Little-endian columns of one width stay so.
    pub async fn write(&self, input: Input, out: File) -> anyhow::Result<()> {
        let columns = Columns::Imported(self.columns.clone());
        let little_endian = little_endian_columns(&columns);
        let options = ScanOptions { little_endian, ..ScanOptions::new(scan_schema(&columns)?) };
        let original = footer(&input).await?;
        let properties = properties_of_copy(original.metadata());
        let mut writer = PortableWriter::new(out, &self.schema, properties)?;
        let mut scan = Scan::start(vec![input], options);
        while let Some(read) = scan.next().await.map_err(read_problem)? {
            let values = read.batch.columns().iter().zip(self.schema.fields());
            writer.write(&values.map(|(it, field)| as_stored(it, field)).collect_vec())?;
        }
        writer.close()
    }
}

fn is_needed(
    inputs: &[Input],
    stored: &[SchemaRef],
    columns: &[SourceColumn],
) -> anyhow::Result<bool> {
    let projections =
        inputs.iter().filter_map(|it| it.file.origin.projection.as_ref()).collect_vec();
    let own: Vec<_> = stored.iter().map(|it| unify([("a file", &**it)])).try_collect()?;
    let null = DataType::Null.to_string();
    let is_typed = |name: &str| columns.iter().any(|it| it.name == name && it.ty != null);
    let declared = (!projections.is_empty()).then_some(columns);
    // Other readers cast to the first file's types, such as bytes of one length.
    let are_spelt_alike = stored.iter().tuple_windows().all(|(a, b)| {
        a.fields().iter().zip(b.fields()).all(|(a, b)| a.data_type().equals_datatype(b.data_type()))
    });
    Ok(projections.iter().any(|it| !it.is_empty())
        || own.iter().flatten().any(|it| it.ty == null && is_typed(&it.name))
        || !own.iter().map(Vec::as_slice).chain(declared).all_equal()
        || own
            .iter()
            .any(|all| all.iter().map(|it| &it.name).ne(columns.iter().map(|it| &it.name)))
        || !are_spelt_alike)
}

/// Only a column that stays little-endian is written in another type than it is read in.
fn as_stored(read: &ArrayRef, field: &Field) -> ArrayRef {
    if field.data_type() == read.data_type() {
        return read.clone();
    }
    let backward = |value: &[u8]| value.iter().rev().copied().collect_vec();
    Arc::new(read.as_binary_view().iter().map(|it| it.map(backward)).collect::<BinaryArray>())
}
