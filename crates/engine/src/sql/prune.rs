//! Skips row groups whose statistics show that no row passes the filters on a scan.
//!
//! Only bounds of integers, times, text and bytes are trusted, and only where a file stores the column as
//! the function sees it. Bounds of floats leave out NaN, and old writers ordered bytes as signed.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, UInt64Array};
use arrow::compute::concat;
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use datafusion::common::pruning::PruningStatistics;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Cast, Expr, TryCast};
use datafusion::physical_optimizer::pruning::PruningPredicateBuilder;
use parquet::basic::{ConvertedType, LogicalType, SortOrder, TimeUnit};
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};
use parquet::file::statistics::{Statistics, ValueStatistics};
use rebundle_columnar::Prune;

/// `None` unless statistics can say something about these conditions on the columns of `scan`.
pub fn row_groups(conditions: &[Expr], scan: &SchemaRef, session: &SessionState) -> Option<Prune> {
    let schema = DFSchema::try_from(Arc::clone(scan)).ok()?;
    let conditions = conditions.iter().filter(|it| keeps_order(it)).cloned();
    let predicate = session.create_physical_expr(conjunction(conditions)?, &schema).ok()?;
    let predicate = PruningPredicateBuilder::new()
        .with_file_schema(Arc::clone(schema.inner()))
        .try_build(predicate)
        .ok()?;
    if predicate.always_true() {
        return None;
    }
    Some(Arc::new(move |group| {
        let may_match = predicate.prune(&Group { group, schema: predicate.schema() });
        may_match.is_ok_and(|answers| answers == [false])
    }))
}

/// The lowest value of a column in a row group, and the highest.
pub fn bounds(group: &RowGroupMetaData, field: &FieldRef) -> Option<ArrayRef> {
    let (schema, column) =
        (Arc::new(Schema::new([Arc::clone(field)])), Column::from_name(field.name()));
    let group = Group { group, schema: &schema };
    concat(&[&*group.bound(&column, false)?, &*group.bound(&column, true)?]).ok()
}

/// DataFusion casts a group's bounds as it would cast its values. But -1 and 1 are both true, and
/// the 0 between them is not.
fn keeps_order(condition: &Expr) -> bool {
    let reorders = condition.exists(|expr| {
        Ok(matches!(expr, Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. })
            if !field.data_type().is_numeric()))
    });
    reorders.is_ok_and(|reorders| !reorders)
}

struct Group<'a> {
    group: &'a RowGroupMetaData,
    schema: &'a SchemaRef,
}

impl Group<'_> {
    fn chunk(&self, column: &Column) -> Option<&ColumnChunkMetaData> {
        self.group.columns().iter().find(|chunk| {
            let leaf = chunk.column_descr();
            leaf.path().parts() == [column.name.as_str()] && leaf.max_rep_level() == 0
        })
    }

    fn bound(&self, column: &Column, highest: bool) -> Option<ArrayRef> {
        fn pick<T>(statistics: &ValueStatistics<T>, highest: bool) -> Option<&T> {
            if highest { statistics.max_opt() } else { statistics.min_opt() }
        }
        use ConvertedType::*;
        let seen_as = self.schema.field_with_name(&column.name).ok()?.data_type();
        let chunk = self.chunk(column)?;
        let (leaf, statistics) = (chunk.column_descr(), chunk.statistics()?);
        let signed = leaf.sort_order() == SortOrder::SIGNED;
        if !signed && statistics.is_min_max_deprecated() {
            return None;
        }
        let plain = leaf.converted_type() == NONE && leaf.logical_type_ref().is_none();
        let integer = seen_as.is_integer()
            && (plain
                || matches!(
                    leaf.converted_type(),
                    INT_8 | INT_16 | INT_32 | INT_64 | UINT_8 | UINT_16 | UINT_32 | UINT_64
                ));
        let bytes = plain && *seen_as == DataType::BinaryView;
        let text = leaf.converted_type() == UTF8 && *seen_as == DataType::Utf8View;
        let value: ScalarValue = match statistics {
            Statistics::Int32(s) if integer && signed => (*pick(s, highest)?).into(),
            Statistics::Int32(s) if integer => pick(s, highest)?.cast_unsigned().into(),
            Statistics::Int64(s) if integer && signed => (*pick(s, highest)?).into(),
            Statistics::Int64(s) if integer => pick(s, highest)?.cast_unsigned().into(),
            Statistics::Int32(s)
                if leaf.converted_type() == DATE && *seen_as == DataType::Date32 =>
            {
                ScalarValue::Date32(Some(*pick(s, highest)?))
            }
            Statistics::Int64(s) if let DataType::Timestamp(_, zone) = seen_as => {
                let (time, zone) = (Some(*pick(s, highest)?), zone.clone());
                match (leaf.converted_type(), leaf.logical_type_ref()) {
                    (TIMESTAMP_MILLIS, _) => ScalarValue::TimestampMillisecond(time, zone),
                    (TIMESTAMP_MICROS, _) => ScalarValue::TimestampMicrosecond(time, zone),
                    (NONE, Some(LogicalType::Timestamp(it))) if it.unit == TimeUnit::NANOS => {
                        ScalarValue::TimestampNanosecond(time, zone)
                    }
                    _ => return None,
                }
            }
            Statistics::ByteArray(s) if text => pick(s, highest)?.as_utf8().ok()?.into(),
            Statistics::ByteArray(s) if bytes => {
                ScalarValue::BinaryView(Some(pick(s, highest)?.data().to_vec()))
            }
            Statistics::FixedLenByteArray(s) if bytes => {
                ScalarValue::BinaryView(Some(pick(s, highest)?.data().to_vec()))
            }
            _ => return None,
        };
        value.cast_to(seen_as).ok()?.to_array().ok()
    }
}

impl PruningStatistics for Group<'_> {
    fn min_values(&self, column: &Column) -> Option<ArrayRef> {
        self.bound(column, false)
    }

    fn max_values(&self, column: &Column) -> Option<ArrayRef> {
        self.bound(column, true)
    }

    fn num_containers(&self) -> usize {
        1
    }

    fn null_counts(&self, column: &Column) -> Option<ArrayRef> {
        // Some writers put zero where they did not count.
        let nulls = self.chunk(column)?.statistics()?.null_count_opt().filter(|n| *n > 0)?;
        Some(Arc::new(UInt64Array::from(vec![nulls])))
    }

    fn row_counts(&self) -> Option<ArrayRef> {
        Some(Arc::new(UInt64Array::from(vec![u64::try_from(self.group.num_rows()).ok()?])))
    }

    fn contained(&self, _: &Column, _: &HashSet<ScalarValue>) -> Option<BooleanArray> {
        None
    }
}
