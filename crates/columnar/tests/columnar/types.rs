use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::DataType::*;
use arrow::datatypes::{DataType, Field, Int64Type, Schema, TimeUnit};
use rebundle_columnar::{
    check_fits, conform, output_columns, output_columns_with_block, target_schema, unify,
};
use rebundle_model::schema::ColumnType;

fn schema(columns: &[(&str, DataType)]) -> Schema {
    Schema::new(
        columns.iter().map(|(name, ty)| Field::new(*name, ty.clone(), true)).collect::<Vec<_>>(),
    )
}

/// Casts a column `x` to the target type that `declared` maps to.
fn stored(array: impl Array + 'static, declared: DataType) -> Result<ArrayRef, String> {
    let target = target_schema(&output_columns(&schema(&[("x", declared)])).unwrap());
    let batch = RecordBatch::try_from_iter([("x", Arc::new(array) as ArrayRef)]).unwrap();
    conform(&batch, &target).map(|batch| batch["x"].clone()).map_err(|problem| problem.message)
}

#[test]
fn unsigned_integers_are_stored_exactly() {
    assert_eq!(
        stored(UInt32Array::from(vec![u32::MAX]), UInt32).unwrap().as_ref(),
        &Int64Array::from(vec![4_294_967_295])
    );
    let expected =
        Decimal128Array::from(vec![i128::from(u64::MAX)]).with_data_type(Decimal128(20, 0));
    assert_eq!(stored(UInt64Array::from(vec![u64::MAX]), UInt64).unwrap().as_ref(), &expected);
    let columns = output_columns_with_block(&schema(&[("n", UInt64)]), "n").unwrap();
    assert_eq!(columns[0].ty, ColumnType::Long);
}

#[test]
fn a_double_is_stored_in_a_decimal_by_its_own_digits() {
    let doubles = Float64Array::from(vec![Some(123_456_789.0), Some(-0.1), None]);
    let digits = vec![Some(123_456_789 * 10_i128.pow(18)), Some(-(10_i128.pow(17))), None];
    let expected = Decimal128Array::from(digits).with_data_type(Decimal128(38, 18));
    assert_eq!(stored(doubles, Decimal128(38, 18)).unwrap().as_ref(), &expected);
}

#[test]
fn what_lies_under_a_null_is_not_narrowed() {
    let values = vec![arrow::datatypes::i256::MIN, 5.into()];
    let wide = arrow::array::Decimal256Array::new(values.into(), Some(vec![false, true].into()));
    let expected = Decimal128Array::from(vec![None, Some(5)]).with_data_type(Decimal128(38, 0));
    let narrow = stored(wide.with_data_type(Decimal256(38, 0)), Decimal128(38, 0));
    assert_eq!(narrow.unwrap().as_ref(), &expected);
}

#[test]
fn a_value_that_would_change_is_named() {
    let nanoseconds = Timestamp(TimeUnit::Nanosecond, None);
    assert!(stored(TimestampNanosecondArray::from(vec![5000]), nanoseconds.clone()).is_ok());
    let decimal = |value, ty| Decimal128Array::from(vec![value]).with_data_type(ty);
    let list =
        ListArray::from_iter_primitive::<Int64Type, _, _>([Some([Some(1 << 40)]), Some([Some(1)])]);
    assert!(stored(list.slice(1, 1), DataType::new_list(Int32, true)).is_ok());
    let time = Time64(TimeUnit::Microsecond);
    let values = Int64Array::from(vec![1, 2, 3]);
    let map = |offsets| {
        MapArray::new_from_strings(["a", "b", "b"].into_iter(), &values, offsets).unwrap()
    };
    assert!(stored(map(&[0, 2, 3]), map(&[0]).data_type().clone()).is_ok());
    for (result, value) in [
        (stored(TimestampNanosecondArray::from(vec![5001]), nanoseconds.clone()), ".000005001"),
        (stored(TimestampSecondArray::from(vec![i64::MAX]), nanoseconds), "holds"),
        (stored(UInt64Array::from(vec![1, u64::MAX]), Int64), "18446744073709551615"),
        (stored(Int64Array::from(vec![(1 << 53) + 1]), Float64), "9007199254740993"),
        (stored(Int64Array::from(vec![100_000]), Decimal128(5, 0)), "100000"),
        (stored(Float64Array::from(vec![1.5]), Int64), "1.5"),
        (stored(Float64Array::from(vec![1e18]), Int64), "1e18"),
        (stored(Float64Array::from(vec![1e18]), Decimal128(20, 0)), "1e18"),
        (stored(Float32Array::from(vec![16_777_216.0]), Int64), "16777216"),
        (stored(Float64Array::from(vec![0.125]), Decimal128(9, 2)), "0.125"),
        (stored(Float64Array::from(vec![f64::NAN]), Decimal128(9, 2)), "NaN"),
        (stored(Float64Array::from(vec![1000.0]), Decimal128(5, 2)), "1000"),
        (stored(Time64MicrosecondArray::from(vec![86_400_000_000]), time), "86400000000"),
        (stored(map(&[0, 1, 3]), map(&[0]).data_type().clone()), "the key b twice"),
        (stored(Float64Array::from(vec![0.1]), Float32), "0.1"),
        (stored(decimal(125, Decimal128(9, 2)), Decimal128(9, 1)), "1.25"),
        (stored(decimal(123_456, Decimal128(3, 0)), Decimal128(3, 0)), "123456"),
        (stored(Date64Array::from(vec![1]), Date32), "1970-01-01T00:00:00.001"),
        (stored(BinaryArray::from_vec(vec![b"ab", b"abc"]), FixedSizeBinary(2)), "616263"),
        (stored(list, DataType::new_list(Int32, true)), "1099511627776"),
        (stored(StringArray::from(vec!["1"]), Int64), "is string, not int64"),
    ] {
        let message = result.unwrap_err();
        assert!(message.starts_with("column `x`") && message.contains(value), "{message}");
    }
}

#[test]
fn output_that_iceberg_cannot_hold_is_refused_with_a_hint() {
    for columns in [
        vec![("x", Decimal256(76, 0))],
        vec![("x", DataType::new_list(Duration(TimeUnit::Second), true))],
        vec![("x", Null)],
        vec![("x", Int32), ("X", Int32)],
    ] {
        let problem = output_columns(&schema(&columns)).unwrap_err();
        assert!(problem.message.contains("`x") && problem.hint.is_some(), "{problem}");
    }
    assert!(output_columns_with_block(&schema(&[("x", Int32)]), "block").is_err());
    assert!(output_columns_with_block(&schema(&[("block", Float64)]), "block").is_err());
}

#[test]
fn output_fits_a_target_in_any_order_and_width_and_no_other_way() {
    let target = output_columns(&schema(&[("a", Int64), ("b", Binary), ("c", Utf8)])).unwrap();
    check_fits(&schema(&[("c", LargeUtf8), ("b", FixedSizeBinary(20)), ("a", UInt8)]), &target)
        .unwrap();
    let problem =
        check_fits(&schema(&[("a", Float64), ("b", Binary), ("d", Utf8)]), &target).unwrap_err();
    assert!(
        problem.message.ends_with("`a` is float64, not int64; `c` is missing; `d` is new"),
        "{problem}"
    );
}

#[test]
fn conflicting_files_are_named() {
    let (old, new) = (schema(&[("hash", Binary)]), schema(&[("hash", Utf8)]));
    let problem =
        unify([("1.parquet", &old), ("2.parquet", &old), ("3.parquet", &new)]).unwrap_err();
    assert_eq!(problem.message, "column `hash` is binary in 1.parquet but string in 3.parquet");
}
