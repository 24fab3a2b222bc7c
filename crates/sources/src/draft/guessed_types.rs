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

/// The `new` files, with no type in the place of each such guess. The `earlier` columns stay.
pub fn without<'a>(
    new: &[&'a File],
    earlier: &[SourceColumn],
) -> Result<Vec<Cow<'a, File>>, Problem> {
    let before = columns::schema(earlier)?;
    let all = || new.iter().flat_map(|it| it.contents());
    let with_values = all().filter(|it| it.1 != Content::Nulls).map(|it| it.0);
    let by_weight = with_values.chain(before.fields()).chain(all().map(|it| it.0));
    let mut types = HashMap::new();
    for field in by_weight.filter(|it| !it.data_type().is_null()) {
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
    Ok(new.iter().map(file).collect())
}

fn clash(known: &DataType, other: &DataType) -> bool {
    let alone = |ty: &DataType| Schema::new(vec![Field::new("", ty.clone(), true)]);
    known != other
        && !reads_as(other, known)
        && !reads_as(known, other)
        && rebundle_columnar::unify([("", &alone(known)), ("", &alone(other))]).is_err()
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
