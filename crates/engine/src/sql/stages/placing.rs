//! Gives each row of a stage its place.

use std::slice;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, UInt64Type};
use arrow::row::{RowConverter, SortField};
use rebundle_model::BundleId;
use rebundle_model::stages::BUCKETS;
use xxhash_rust::xxh3::xxh3_64;

use crate::Fault;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Placing {
    /// In the bucket of these columns' hash. Without any, in bucket 0.
    Hash(Vec<usize>),
    /// At the first block of this column's bundle, so that a bundle's rows keep their order.
    Bundle(usize),
}

impl Placing {
    pub fn places(&self, rows: &RecordBatch) -> Result<Vec<u64>, Fault> {
        match self {
            Self::Hash(keys) => buckets(&rows.project(keys)?),
            Self::Bundle(at) => {
                let blocks = cast(rows.column(*at), &DataType::UInt64)?;
                if blocks.null_count() > 0 {
                    return Err(Fault::failed(
                        "a row's block is null, so it belongs to no bundle\nhint: leave such rows \
                         out, or give the column another name for a table without blocks",
                    ));
                }
                let blocks = blocks.as_primitive::<UInt64Type>().values().iter();
                Ok(blocks.map(|it| BundleId::of_block(*it).first_block()).collect())
            }
        }
    }
}

/// Arrow's row format has the same bytes for equal values, at any depth and on any machine.
/// DataFusion's own hashes promise neither.
fn buckets(keys: &RecordBatch) -> Result<Vec<u64>, Fault> {
    let (mut fields, mut columns) = (Vec::new(), Vec::new());
    for column in keys.columns() {
        let field = SortField::new(column.data_type().clone());
        if RowConverter::supports_fields(slice::from_ref(&field)) {
            fields.push(field);
            columns.push(rebundle_sql::canonical(column.clone())?);
        }
    }
    if columns.is_empty() {
        return Ok(vec![0; keys.num_rows()]);
    }
    let rows = RowConverter::new(fields)?.convert_columns(&columns)?;
    Ok(rows.iter().map(|it| xxh3_64(it.data()) % BUCKETS).collect())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{
        ArrayRef, BinaryArray, Float64Array, Int64Array, IntervalMonthDayNanoArray, StructArray,
    };
    use arrow::datatypes::IntervalMonthDayNano;

    use super::*;

    fn of(column: ArrayRef) -> Vec<u64> {
        buckets(&RecordBatch::try_from_iter([("key", column)]).unwrap()).unwrap()
    }

    #[test]
    fn values_that_sql_holds_equal_share_a_bucket() {
        let doubles = Arc::new(Float64Array::from(vec![0.0, -0.0, f64::NAN, -f64::NAN]));
        let nested = StructArray::try_from(vec![("x", doubles.clone() as ArrayRef)]).unwrap();
        let spans =
            [(1, 0), (0, 30), (2, 0), (1, 30)].map(|(m, d)| IntervalMonthDayNano::new(m, d, 0));
        let nulls =
            Int64Array::new(vec![1, 2, 3, 3].into(), Some(vec![false, false, true, true].into()));
        let spans = IntervalMonthDayNanoArray::from(spans.to_vec());
        for column in [doubles as ArrayRef, Arc::new(nested), Arc::new(spans), Arc::new(nulls)] {
            let [a, b, c, d] = of(column)[..] else { unreachable!() };
            assert!(a == b && c == d && a != c);
        }
    }

    /// If these change, raise `Dialect::meaning`: a run's partials outlast an upgrade.
    #[test]
    fn buckets_are_the_same_in_every_build() {
        assert_eq!(of(Arc::new(Int64Array::from(vec![Some(1), None]))), [766, 887]);
        assert_eq!(of(Arc::new(BinaryArray::from_iter_values([[7; 20]]))), [904]);
    }
}
