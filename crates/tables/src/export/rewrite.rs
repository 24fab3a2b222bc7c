//! Writes a source's files anew, where their own bytes would not read as the source does.

use std::fs::File;

use arrow::datatypes::DataType;
use itertools::Itertools;
use rebundle_columnar::{Input, Scan, ScanOptions, little_endian_columns, scan_schema, unify};
use rebundle_model::schema::{Columns, SourceColumn};

use crate::query::PortableWriter;
use crate::steps::for_each_file;
use crate::stores::{footer, read_problem};

/// Whether the files' columns differ from each other, or from their Iceberg or Delta table's, or
/// lack a type that the source gives them.
pub async fn is_needed(inputs: &[Input], columns: &[SourceColumn]) -> anyhow::Result<bool> {
    let projections =
        inputs.iter().filter_map(|it| it.file.origin.projection.as_ref()).collect_vec();
    if projections.iter().any(|it| !it.is_empty()) {
        return Ok(true);
    }
    let own = for_each_file("inspecting", inputs.to_vec(), &(), |input| async move {
        anyhow::Ok(unify([(&*input.file.key, &**footer(&input).await?.schema())])?)
    });
    let own = own.await?;
    let null = DataType::Null.to_string();
    let is_typed = |name: &str| columns.iter().any(|it| it.name == name && it.ty != null);
    if own.iter().flatten().any(|it| it.ty == null && is_typed(&it.name)) {
        return Ok(true);
    }
    let declared = (!projections.is_empty()).then_some(columns);
    Ok(!own.iter().map(Vec::as_slice).chain(declared).all_equal())
}

/// Writes the rows that a query gets of this file.
pub async fn as_read(input: Input, columns: &Columns, out: File) -> anyhow::Result<()> {
    let little_endian = little_endian_columns(columns);
    let options = ScanOptions { little_endian, ..ScanOptions::new(scan_schema(columns)?) };
    let mut writer = PortableWriter::new(out, &options.schema)?;
    let mut scan = Scan::start(vec![input], options);
    while let Some(read) = scan.next().await.map_err(read_problem)? {
        writer.write(&read.batch)?;
    }
    writer.close()
}
