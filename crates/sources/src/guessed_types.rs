//! A writer that infers types gives a column of only nulls any type at all. Such a guess gives way
//! wherever it does not go with the column's type in other files.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::slice;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema};
use itertools::Itertools;
use rebundle_columnar::{Content, Input};
use rebundle_model::Problem;
use rebundle_model::schema::SourceColumn;

use crate::File;
use crate::columns::{self, find, reads_as};
use crate::steps::concurrently;
use crate::stores::{as_problem, footer};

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
    // Text would say that these are text too.
    let with_bytes = all().filter(|it| it.1 >= Content::Bytes).map(|it| it.0);
    let were_bytes = before.fields().iter().filter(|it| it.data_type().is_binary());
    let bytes: HashSet<_> = with_bytes.chain(were_bytes).map(|it| it.name()).collect();
    let gives_way = |field: &Field| {
        field.data_type().is_string() && bytes.contains(field.name())
            || types.get(field.name()).is_some_and(|it| clash(it, field.data_type()))
    };
    let file = |file: &&'a File| match file.schema_without_guesses(gives_way) {
        Some(schema) if Some(&schema) != file.schema.as_ref() => {
            Cow::Owned(File { schema: Some(schema), ..File::clone(file) })
        }
        _ => Cow::Borrowed(*file),
    };
    Ok(new.iter().map(file).collect())
}

/// The `earlier` columns, with the `added` ones in the place of those that an append could not join them to.
/// That is sound only where the earlier files have no values.
pub fn overruled(earlier: &[SourceColumn], added: &[SourceColumn]) -> Vec<SourceColumn> {
    let is_plain = |it: &SourceColumn| it.ty.parse::<DataType>().is_ok();
    let column = |old: &SourceColumn| {
        let new = find(added, &old.name).filter(|new| new.ty != old.ty)?;
        let [ours, theirs] = [old, new].map(slice::from_ref);
        // No file is read again for a type that seems to hold its values.
        let is_held = columns::hold(&*columns::schema(theirs).ok()?, &*columns::schema(ours).ok()?);
        let clashes = !is_held && columns::merge(ours, theirs).is_err();
        (clashes && is_plain(old) && is_plain(new) && !old.raw_bytes).then(|| new.clone())
    };
    earlier.iter().map(|old| column(old).unwrap_or_else(|| old.clone())).collect()
}

/// The [`overruled`] columns if the footers of the earlier `files` count only nulls in them, and else the `earlier` ones.
pub async fn overruled_if_null(
    earlier: &[SourceColumn],
    added: &[SourceColumn],
    files: impl FnOnce() -> Result<Vec<Input>, Problem>,
) -> Result<Vec<SourceColumn>, Problem> {
    let all = overruled(earlier, added);
    let changed = all.iter().zip(earlier).filter(|(new, old)| new != old);
    let names = Arc::new(changed.map(|(it, _)| it.name.clone()).collect_vec());
    if names.is_empty() {
        return Ok(all);
    }
    let look = |input: Input| {
        let names = Arc::clone(&names);
        async move {
            let footer = footer(&input).await?;
            let is_untyped = |name: &str| {
                footer.schema().field_with_name(name).ok().is_none_or(|it| it.data_type().is_null())
            };
            let is_null = |name: &String| is_untyped(name) || footer.has_only_nulls(name);
            Ok(footer.rows() == 0 || names.iter().all(is_null))
        }
    };
    let mut files = files()?;
    // The latest file most often has a value, and then spares reading all the others.
    for files in [files.split_off(files.len().saturating_sub(1)), files] {
        if concurrently(files, || (), look).await.map_err(as_problem)?.contains(&false) {
            return Ok(earlier.to_vec());
        }
    }
    Ok(all)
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
