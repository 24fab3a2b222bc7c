//! What a Python function calls its sources, and which of their columns it gets.

use std::sync::Arc;

use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use itertools::Itertools;
use rebundle_columnar::dense_type;
use rebundle_model::Problem;
use rebundle_model::table::TablePin;
use rebundle_python::Columns;

/// Each table's name without its namespace, unless another source has the same one.
pub fn keywords(sources: &[TablePin]) -> Result<Vec<String>, Problem> {
    let keyword = |pin: &TablePin| {
        let (namespace, name) = (pin.name.namespace(), pin.name.name());
        let namesakes = sources.iter().filter(|other| other.name.name() == name).count();
        if namesakes > 1 { format!("{namespace}_{name}") } else { name.to_owned() }
    };
    let keywords = sources.iter().map(keyword).collect_vec();
    match keywords.iter().duplicates().next() {
        Some(twice) => Err(Problem::invalid(format!("two sources would both be called `{twice}`"))),
        None => Ok(keywords),
    }
}

/// The names of the columns to read from each source. One that `COLUMNS` omits is read whole.
pub fn reads(sources: &[TablePin], columns: Option<&Columns>) -> Result<Vec<Vec<String>>, Problem> {
    let keywords = keywords(sources)?;
    if let Some(Columns::BySource(lists)) = columns
        && let Some(unknown) = lists.keys().find(|name| !keywords.contains(name))
    {
        return Err(Problem::invalid(format!(
            "`COLUMNS` names `{unknown}`, which is not a source"
        ))
        .hint(format!("the sources are {}", keywords.join(", "))));
    }
    let names = |(pin, keyword): (&TablePin, &String)| {
        let listed = columns.and_then(|columns| match columns {
            Columns::Same(names) => Some(names),
            Columns::BySource(lists) => lists.get(keyword),
        });
        Ok(match listed {
            Some(names) => names.iter().unique().cloned().collect(),
            None => names_of(&*rebundle_columnar::scan_schema(&pin.columns)?),
        })
    };
    sources.iter().zip(&keywords).map(names).collect()
}

pub fn schemas(sources: &[TablePin], reads: &[Vec<String>]) -> Result<Vec<SchemaRef>, Problem> {
    let schema = |(pin, names): (&TablePin, &Vec<String>)| {
        let all = rebundle_columnar::scan_schema(&pin.columns)?;
        let field = |name: &String| {
            all.field_with_name(name).cloned().map_err(|_| {
                Problem::invalid(format!("`COLUMNS` names `{name}`, which {} lacks", pin.name))
                    .hint(format!("its columns are {}", names_of(&all).join(", ")))
                    .suggest(name, names_of(&all))
            })
        };
        Ok(Arc::new(Schema::new(names.iter().map(field).collect::<Result<Vec<_>, _>>()?)))
    };
    sources.iter().zip(reads).map(schema).collect()
}

/// Python takes bytes laid end to end, which is how a scan gathers them.
pub fn dense(schema: &SchemaRef) -> SchemaRef {
    let dense = |it: &FieldRef| it.as_ref().clone().with_data_type(dense_type(it.data_type()));
    Arc::new(Schema::new(schema.fields().iter().map(dense).collect_vec()))
}

fn names_of(schema: &Schema) -> Vec<String> {
    schema.fields().iter().map(|field| field.name().clone()).collect()
}
