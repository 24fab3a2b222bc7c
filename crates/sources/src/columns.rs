//! Tells a column that was added or dropped, which reads as null elsewhere, from one that some
//! files spell differently, whose values would go missing under each of its names.

use std::collections::BTreeMap;

use arrow::datatypes::{DataType, Fields, Schema, SchemaRef};
use itertools::Itertools;
use rebundle_model::Problem;
use rebundle_model::api::tables::Import;
use rebundle_model::schema::{Columns, SourceColumn};

use crate::File;

/// How a message names the files that a version keeps.
const EARLIER: &str = "the files imported earlier";
/// Files of more shapes than this are not one dataset, and would take long to compare.
const MAX_SHAPES: usize = 1000;

/// Each column and nested field, by its path.
type Shape = BTreeMap<String, DataType>;

/// A name without its case and punctuation.
pub(crate) fn plain(name: &str) -> String {
    name.chars().filter(|char| char.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}

/// The columns of a source once files with the `added` ones are appended.
pub fn merge(
    earlier: &[SourceColumn],
    added: &[SourceColumn],
) -> Result<Vec<SourceColumn>, Problem> {
    let schemas = [(EARLIER, &*schema(earlier)?), ("the new files", &*schema(added)?)];
    let mut merged = rebundle_columnar::unify(schemas)?;
    // A type that is not Arrow's says how the bytes are read, which all files must agree on.
    for marked in earlier.iter().chain(added).filter(|it| it.ty.parse::<DataType>().is_err()) {
        let SourceColumn { name, ty } = marked;
        if earlier.iter().chain(added).any(|it| it.name == *name && it != marked) {
            return Err(Problem::invalid(format!("`{name}` is {ty} in only some of the files"))
                .hint("append files with the options that the source was imported with"));
        }
        merged.iter_mut().filter(|it| it.name == *name).for_each(|it| it.ty.clone_from(ty));
    }
    Ok(merged)
}

/// Whether `declared` has each column of `file`, with a type that holds its values. Text holds
/// bytes, which a scan checks.
pub(crate) fn hold(declared: &Schema, file: &Schema) -> bool {
    file.fields().iter().all(|field| {
        let Ok(known) = declared.field_with_name(field.name()) else { return false };
        let [known_alone, alone] = [known, field].map(|field| Schema::new([field.clone().into()]));
        let unified = |other| rebundle_columnar::unify([("", &known_alone), ("", other)]);
        is_text_of(known.data_type(), field.data_type())
            || unified(&alone).is_ok_and(|wider| Ok(wider) == unified(&known_alone))
    })
}

fn is_text_of(declared: &DataType, stored: &DataType) -> bool {
    let is_text = |text: &DataType, bytes: &DataType| text.is_string() && bytes.is_binary();
    match (declared, stored) {
        (DataType::List(text), DataType::List(bytes)) => {
            is_text(text.data_type(), bytes.data_type())
        }
        _ => is_text(declared, stored),
    }
}

pub(crate) fn schema(columns: &[SourceColumn]) -> Result<SchemaRef, Problem> {
    rebundle_columnar::scan_schema(&Columns::Imported(columns.to_vec()))
}

/// Refuses two columns that no file has both of, if their names or their types are alike.
pub(crate) fn refuse_renamed(files: &[File], previous: Option<&Import>) -> Result<(), Problem> {
    let mut shapes = Vec::new();
    if let Some(previous) = previous.filter(|_| files.iter().any(|file| file.schema.is_none())) {
        shapes.push((EARLIER, shape(&*schema(&previous.columns)?)));
    }
    let new = files.iter().filter_map(|file| Some((&*file.name, file.schema.as_ref()?)));
    for (name, columns) in new.unique_by(|(_, schema)| schema.fields()) {
        shapes.push((name, shape(&*schema(&rebundle_columnar::unify([(name, &**columns)])?)?)));
        if shapes.len() > MAX_SHAPES {
            let message = format!("the files have over {MAX_SHAPES} different sets of columns");
            return Err(Problem::invalid(message).hint("choose one dataset with `--only`"));
        }
    }
    // For each column, which shapes have it, and its type in the first.
    let mut holders: BTreeMap<&str, (Vec<usize>, &DataType)> = BTreeMap::new();
    for (place, (_, shape)) in shapes.iter().enumerate() {
        for (path, ty) in shape {
            holders.entry(path).or_insert((Vec::new(), ty)).0.push(place);
        }
    }
    holders.retain(|_, (places, _)| places.len() < shapes.len());
    let apart =
        holders.iter().array_combinations().map(|[a, b]| (a, b)).filter(
            |((_, (a, _)), (_, (b, _)))| a.iter().all(|place| b.binary_search(place).is_err()),
        );
    let alike = |a: &DataType, b: &DataType| a == b || a.is_integer() && b.is_integer();
    let renamed = (apart.clone().find(|((a, _), (b, _))| plain(a) == plain(b)))
        .or_else(|| apart.clone().find(|((_, (_, a)), (_, (_, b)))| alike(a, b)));
    let Some(((a, (with_a, _)), (b, (with_b, _)))) = renamed else { return Ok(()) };
    let (with_a, with_b) = (shapes[with_a[0]].0, shapes[with_b[0]].0);
    let message = format!(
        "a column seems to be spelt in two ways: `{a}` in {with_a}, but `{b}` in {with_b}. Each \
         would read as null in the other files"
    );
    Err(Problem::invalid(message).hint(
        "rename one, or import different datasets one at a time with `--only`; if they are two \
         columns, pass `--allow-missing-columns`",
    ))
}

fn shape(schema: &Schema) -> Shape {
    fn add(shape: &mut Shape, prefix: &str, fields: &Fields) {
        for field in fields {
            let (path, mut ty) = (format!("{prefix}{}", field.name()), field.data_type());
            shape.insert(path.clone(), ty.clone());
            while let DataType::List(item) = ty {
                ty = item.data_type();
            }
            if let DataType::Struct(fields) = ty {
                add(shape, &format!("{path}."), fields);
            }
        }
    }
    let mut shape = Shape::new();
    add(&mut shape, "", schema.fields());
    shape
}
