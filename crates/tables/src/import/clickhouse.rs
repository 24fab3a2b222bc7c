//! Decides what binary columns hold where a file's types do not say, as in ClickHouse's.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, Fields, Schema};
use itertools::Itertools;
use rebundle_columnar::{Content, LITTLE_ENDIAN};
use rebundle_model::Problem;
use rebundle_model::schema::SourceColumn;

use super::ImportOptions;
use super::inspect::Inspected;

/// Makes text of each binary column whose bounds are hex text in all files that have any.
/// Where none has, it is as in the `kept` files.
pub fn find_text(files: &mut [Inspected], kept: &[SourceColumn], options: &ImportOptions) {
    let contents = files.iter().flat_map(Inspected::contents);
    let contents = contents.map(|(field, content)| (field.name().clone(), content));
    let contents = contents.into_grouping_map().max();
    let retype = |field: &FieldRef| {
        let text = match field.data_type() {
            ty if ty.is_binary() => Some(DataType::Utf8View),
            DataType::List(item) if item.data_type().is_binary() => {
                Some(DataType::new_list(DataType::Utf8View, true))
            }
            _ => None,
        };
        let name = field.name();
        let is_text = |text: &DataType| match contents[name] {
            Content::HexText => !options.raw_bytes.contains(name),
            Content::Unknown => kept.iter().any(|it| it.name == *name && it.ty == text.to_string()),
            Content::Bytes | Content::Ambiguous => false,
        };
        match text.filter(is_text) {
            Some(text) => Arc::new(field.as_ref().clone().with_data_type(text)),
            None => Arc::clone(field),
        }
    };
    for file in files {
        let fields: Fields = file.schema.fields().iter().map(retype).collect();
        file.schema = Arc::new(Schema::new(fields));
    }
}

/// Marks the columns of `--little-endian`, and refuses any other that may be so.
pub fn mark_integers(
    columns: &mut [SourceColumn],
    files: &[Inspected],
    options: &ImportOptions,
) -> Result<(), Problem> {
    let ImportOptions { little_endian, raw_bytes, .. } = options;
    let names = || columns.iter().map(|column| column.name.clone());
    let mut named = little_endian.iter().chain(raw_bytes);
    if let Some(unknown) = named.find(|name| !names().contains(*name)) {
        let problem = Problem::invalid(format!("the files have no column `{unknown}`"));
        return Err(problem.suggest(unknown, names()));
    }
    if let Some(name) = little_endian.iter().find(|name| raw_bytes.contains(name)) {
        let message = format!("`{name}` is named by both `--little-endian` and `--raw-bytes`");
        return Err(Problem::invalid(message));
    }
    for file in files {
        let mut undecided = Vec::new();
        for (field, content) in file.contents() {
            let name = field.name();
            if little_endian.contains(name) {
                if !matches!(field.data_type(), DataType::FixedSizeBinary(16 | 32)) {
                    let message = format!("`{name}` in {} is not 16 or 32 fixed bytes", file.name);
                    return Err(Problem::invalid(message).hint(
                        "`--little-endian` takes a plain column of integers; export nested ones \
                         as text, with `toString`",
                    ));
                }
            } else if content == Content::Ambiguous && !raw_bytes.contains(name) {
                undecided.push(name);
            }
        }
        if !undecided.is_empty() {
            return Err(Problem::invalid(format!(
                "ClickHouse wrote {}, and does not record whether `{}` holds integers, which it \
                 stores backwards, or bytes such as a hash",
                file.name,
                undecided.iter().join("`, `"),
            ))
            .hint(format!(
                "name integers of 128 or 256 bits with `--little-endian {}`, and the others with \
                 `--raw-bytes`",
                undecided.iter().join(","),
            )));
        }
    }
    for column in columns.iter_mut().filter(|column| little_endian.contains(&column.name)) {
        LITTLE_ENDIAN.clone_into(&mut column.ty);
    }
    Ok(())
}
