//! A writer that infers types gives a column of only nulls any type at all. Such a guess gives way
//! wherever it does not go with the column's type in other files.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema};
use rebundle_columnar::Content;
use rebundle_model::Problem;
use rebundle_model::schema::SourceColumn;

use crate::File;
use crate::columns::{self, reads_as};
use crate::stores::footer;

/// The `new` files and the `earlier` columns, which are those of the `kept` files, with no type
/// in the place of each such guess.
pub async fn without<'a>(
    new: &[&'a File],
    earlier: &[SourceColumn],
    kept: &[File],
) -> Result<(Vec<Cow<'a, File>>, Vec<SourceColumn>), Problem> {
    let typed = || new.iter().flat_map(|it| it.contents()).filter(|it| !it.0.data_type().is_null());
    let mut types = HashMap::new();
    for (field, _) in typed().filter(|it| it.1 != Content::Nulls) {
        types.entry(field.name()).or_insert(field.data_type());
    }
    let (before, mut earlier) = (columns::schema(earlier)?, earlier.to_vec());
    for (column, field) in earlier.iter_mut().zip(before.fields()) {
        let ty = field.data_type();
        let may_be_guess = column.ty == ty.to_string() && column.csv_type.is_none();
        if may_be_guess
            && types.get(field.name()).is_some_and(|new| clash(ty, new))
            && have_only_nulls(kept, field.name()).await?
        {
            *column = SourceColumn::new(field.name(), DataType::Null.to_string());
        } else if !ty.is_null() {
            types.entry(field.name()).or_insert(ty);
        }
    }
    for (field, _) in typed() {
        types.entry(field.name()).or_insert(field.data_type());
    }
    let gives_way =
        |field: &Field| types.get(field.name()).is_some_and(|it| clash(it, field.data_type()));
    let file = |file: &&'a File| match file.schema_without_guesses(gives_way) {
        Some(schema) if Some(&schema) != file.schema.as_ref() => {
            Cow::Owned(File { schema: Some(schema), ..File::clone(file) })
        }
        _ => Cow::Borrowed(*file),
    };
    Ok((new.iter().map(file).collect(), earlier))
}

fn clash(known: &DataType, other: &DataType) -> bool {
    let alone = |ty: &DataType| Schema::new(vec![Field::new("", ty.clone(), true)]);
    known != other
        && !reads_as(other, known)
        && !reads_as(known, other)
        && rebundle_columnar::unify([("", &alone(known)), ("", &alone(other))]).is_err()
}

async fn have_only_nulls(files: &[File], column: &str) -> Result<bool, Problem> {
    for file in files.iter().filter(|it| it.input.file.rows > 0) {
        let footer = footer(&file.input).await?;
        let field = footer.schema().field_with_name(column);
        if field.is_ok_and(|it| !it.data_type().is_null()) && !footer.has_only_nulls(column) {
            return Ok(false);
        }
    }
    Ok(true)
}

impl File {
    /// Its schema, with no type for each column of only nulls that `gives_way`.
    pub(crate) fn schema_without_guesses(
        &self,
        gives_way: impl Fn(&Field) -> bool,
    ) -> Option<Arc<Schema>> {
        let is_dropped = |it: &(&FieldRef, Content)| it.1 == Content::Nulls && gives_way(it.0);
        if !self.contents().any(|it| is_dropped(&it)) {
            return self.schema.clone();
        }
        let fields = self.contents().map(|it| match is_dropped(&it) {
            true => Arc::new(Field::new(it.0.name(), DataType::Null, true)),
            false => it.0.clone(),
        });
        Some(Arc::new(Schema::new(fields.collect::<Fields>())))
    }
}
