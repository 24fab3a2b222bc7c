//! Keeps a lookup's decimal at the 38 digits that a target can store, while its values fit them.
//!
//! Each CSV file's decimals have all 38, so by their types alone one more place would need a 39th.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use rebundle_model::ProblemKind;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::NO_BLOCK_COLUMN;

use crate::steps::scanning;
use crate::{File, blocks, columns};

/// Narrows each of the `merged` columns that only the append of the `new` files has made wider.
pub async fn narrow(
    merged: &mut [SourceColumn],
    earlier: &[SourceColumn],
    (new, kept): (&[File], &[File]),
) -> anyhow::Result<()> {
    let is_wide = |ty: &DataType| matches!(ty, DataType::Decimal256(..));
    let earlier = columns::schema(earlier)?;
    for column in merged {
        let Ok(DataType::Decimal256(_, scale)) = column.ty.parse() else { continue };
        let schemas = new.iter().filter_map(|it| it.schema.as_ref()).chain([&earlier]);
        let mut fields = schemas.filter_map(|it| it.field_with_name(&column.name).ok());
        if fields.any(|it| is_wide(it.data_type())) {
            continue;
        }
        let ty = DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale).to_string();
        let narrow = SourceColumn { ty, ..column.clone() };
        if holds(&narrow, [new, kept].concat()).await? {
            *column = narrow;
        }
    }
    Ok(())
}

async fn holds(column: &SourceColumn, files: Vec<File>) -> anyhow::Result<bool> {
    let fits = |file: File| {
        let columns = vec![column.clone()];
        async move {
            match blocks::scan(file.input, columns, NO_BLOCK_COLUMN, None, |_, _| Ok(())).await {
                Ok(()) => Ok(true),
                Err(problem) if problem.kind == ProblemKind::Invalid => Ok(false),
                Err(problem) => Err(problem.into()),
            }
        }
    };
    Ok(scanning(files, || (), fits).await?.into_iter().all(|it| it))
}
