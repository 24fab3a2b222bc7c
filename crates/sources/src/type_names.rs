//! Names an import's types as a target's are named.

use arrow::datatypes::{DataType, Field, Schema};
use rebundle_columnar::output_columns;
use rebundle_model::schema::SourceColumn;

/// An unsigned integer keeps its own name, as does a type that no target can store.
pub fn type_name(SourceColumn { name, ty, .. }: &SourceColumn) -> String {
    let parsed = ty.parse::<DataType>().ok().filter(|it| !it.is_unsigned_integer());
    let stored =
        parsed.and_then(|it| output_columns(&Schema::new(vec![Field::new(name, it, true)])).ok());
    stored.map_or_else(|| ty.to_lowercase(), |it| it[0].ty.to_string())
}
