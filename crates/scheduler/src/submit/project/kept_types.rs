//! The stored types that a Trino model keeps, though a new build would give it others.
//!
//! A `BIGINT` may be stored as a decimal. So when an input gets that mark, as after an upgrade, the same
//! numbers come with other digits. A refresh casts them to the table's type, and so does an apply.

use rebundle_catalog_core::columns;
use rebundle_model::plan::{Dialect, Language};
use rebundle_model::schema::{Column, ColumnType, Columns};
use rebundle_model::table::TablePin;

use super::drafts::Draft;

/// Those of the `target`'s columns that the model's `output` is cast to. None if it is known to have been
/// edited, or has the target's types.
pub fn of(draft: &Draft, target: &TablePin, output: &[Column]) -> Option<Vec<Column>> {
    let (function, Columns::Target(present)) = (&draft.run.function, &target.columns) else {
        return None;
    };
    let is_edited = !draft.is_as_before && !draft.recipes.is_empty();
    if (function.language, function.dialect) != (Language::Sql, Dialect::Trino)
        || is_edited
        || columns::added(&target.name, present, output, true).is_ok()
    {
        return None;
    }
    let mut kept = present.clone();
    kept.retain(|column| output.iter().any(|it| it.name == column.name && takes(column, it)));
    columns::keep_shared_numbers(&mut kept, &[]);
    Some(kept)
}

/// Whether they differ at most in how many digits their exact numbers have before the point.
fn takes(stored: &Column, made: &Column) -> bool {
    use ColumnType::{Decimal, Int, List, Long, Map, Struct};
    match (&stored.ty, &made.ty) {
        (Decimal { scale, .. }, Decimal { scale: its, .. }) => scale == its,
        (Decimal { scale: 0, .. }, Int | Long) | (Long, Decimal { scale: 0, .. }) => true,
        (List(item), List(its)) => takes(item, its),
        (Map { key, value }, Map { key: its_key, value: its_value }) => {
            takes(key, its_key) && takes(value, its_value)
        }
        (Struct(fields), Struct(its)) => {
            fields.len() == its.len()
                && fields.iter().zip(its).all(|(own, its)| own.name == its.name && takes(own, its))
        }
        (own, its) => own == its,
    }
}
