use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::*;
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::take_record_batch;
use arrow::datatypes::{Field, Int32Type};
use rebundle_columnar::output_columns;

use super::*;

const KEY: DigestKey = DigestKey(Digest(7));

fn batch<const N: usize>(columns: [(&str, ArrayRef); N]) -> RecordBatch {
    RecordBatch::try_from_iter(columns).unwrap()
}

fn digester(batch: &RecordBatch, ordered_by: Option<&str>) -> Digester {
    Digester::new(KEY, &output_columns(batch.schema_ref()).unwrap(), ordered_by)
}

fn digest_with(digester: &mut Digester, batch: &RecordBatch) -> RowDigest {
    digester.begin_call();
    digester.add(batch).unwrap();
    digester.take()
}

fn digest(batch: &RecordBatch) -> RowDigest {
    digest_with(&mut digester(batch, None), batch)
}

fn longs(values: &[i64]) -> ArrayRef {
    Arc::new(Int64Array::from(values.to_vec()))
}

#[track_caller]
fn assert_all_differ(digests: impl IntoIterator<Item = RowDigest>) {
    let sums: Vec<_> = digests.into_iter().map(|digest| digest.sum.0).collect();
    assert!(sums.len() > 1);
    assert_eq!(sums.iter().collect::<BTreeSet<_>>().len(), sums.len());
}

/// Each row differs from every other, and each column has nulls.
fn every_type(rows: i32) -> RecordBatch {
    let some = |every| (0..rows).map(move |row| (row % every != 1).then_some(row));
    let ints: ArrayRef = Arc::new(Int32Array::from_iter(some(7)));
    let text = |row: i32| "é".repeat(row as usize % 700);
    let list = some(5).map(|row| row.map(|row| some(3).take(row as usize % 90)));
    let mut map = MapBuilder::new(None, StringBuilder::new(), Int32Builder::new());
    for row in some(11) {
        map.keys().append_value("k");
        map.values().append_option(row);
        map.append(row.is_some()).unwrap();
    }
    let to = |ty| cast(&ints, &ty).unwrap();
    let fields = vec![Field::new("a", DataType::Int32, true)].into();
    let nulls = NullBuffer::from_iter(some(4).map(|row| row.is_some()));
    batch([
        ("block", longs(&(0..rows).map(|row| i64::from(row) / 3).collect::<Vec<_>>())),
        ("row", Arc::new(Int32Array::from_iter_values(0..rows))),
        ("flag", to(DataType::Boolean)),
        ("double", to(DataType::Float64)),
        ("decimal", to(DataType::Decimal128(20, 2))),
        ("date", to(DataType::Date32)),
        ("text", Arc::new(StringArray::from_iter(some(13).map(|row| row.map(text))))),
        ("list", Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(list))),
        ("map", Arc::new(map.finish())),
        ("struct", Arc::new(StructArray::new(fields, vec![ints.clone()], Some(nulls)))),
    ])
}

#[test]
fn parts_add_up_to_the_whole_in_any_order() {
    let all = every_type(3000);
    let parts = [(0, 1), (1, 1026), (1027, 0), (1027, 1973)];
    let sum: RowDigest = parts.iter().map(|(at, rows)| digest(&all.slice(*at, *rows))).sum();
    assert_eq!((sum, sum.rows), (digest(&all), 3000));
    let backwards = take_record_batch(&all, &UInt32Array::from_iter_values((0..3000).rev()));
    assert_eq!(digest(&backwards.unwrap()), sum);
    assert_eq!(digest(&all.project(&[9, 8, 7, 6, 5, 4, 3, 2, 1, 0]).unwrap()), sum);
}

#[test]
fn two_rows_that_trade_any_one_value_differ() {
    let all = every_type(20).slice(0, 4);
    let traded = (0..all.num_columns()).map(|at| {
        let mut columns = all.columns().to_vec();
        let order = UInt32Array::from(vec![3, 1, 2, 0]);
        columns[at] = arrow::compute::take(&columns[at], &order, None).unwrap();
        digest(&RecordBatch::try_new(all.schema(), columns).unwrap())
    });
    assert_all_differ(traded.chain([digest(&all)]));
}

#[test]
fn equal_values_have_one_digest_in_every_layout() {
    let widths = [1, 8, 12, 13, 20, 31, 32, 33, 64, 1024, 1025, 3000];
    for (width, null_every) in widths.into_iter().flat_map(|width| [(width, 9), (width, 99)]) {
        let value = |row| (0..width).map(|at| row + (at % 70) as u8).collect::<Vec<_>>();
        let values = (1..50).map(|row| (row % null_every != 0).then(|| value(row)));
        let fixed = FixedSizeBinaryArray::try_from_sparse_iter_with_size(values, width);
        let fixed: ArrayRef = Arc::new(fixed.unwrap());
        let binary = cast(&fixed, &DataType::Binary).unwrap();
        let text = cast(&binary, &DataType::Utf8).unwrap();
        let coded = |ty| DataType::Dictionary(Box::new(DataType::Int32), Box::new(ty));
        let binaries = [DataType::BinaryView, DataType::LargeBinary, coded(DataType::Binary)];
        let texts = [DataType::Utf8View, DataType::LargeUtf8, coded(DataType::Utf8)];
        for (first, types, more) in [(binary, binaries, Some(fixed)), (text, texts, None)] {
            let plain = batch([("x", first.clone())]);
            for other in types.iter().map(|ty| cast(&first, ty).unwrap()).chain(more) {
                let found = digest_with(&mut digester(&plain, None), &batch([("x", other)]));
                assert_eq!(found, digest(&plain), "at width {width}");
            }
        }
    }
}

#[test]
fn a_value_counts_the_same_among_others_of_any_length() {
    let values: Vec<Vec<u8>> = [20, 32, 0, 5, 40].map(|length| (1..=length).collect()).into();
    let binary: ArrayRef = Arc::new(BinaryArray::from_iter_values(values));
    for array in [cast(&binary, &DataType::BinaryView).unwrap(), binary] {
        let all = batch([("x", array)]);
        assert_eq!((0..5).map(|row| digest(&all.slice(row, 1))).sum::<RowDigest>(), digest(&all));
    }
}

#[test]
fn what_lies_under_a_null_does_not_count() {
    let over = |hidden: i64| {
        let nulls = Some(NullBuffer::from(vec![true, false]));
        digest(&batch([("x", Arc::new(Int64Array::new(vec![1, hidden].into(), nulls)))]))
    };
    assert_eq!(over(0), over(5));
    assert_ne!(over(0), digest(&batch([("x", longs(&[1, 0]))])));
}

#[test]
fn every_length_and_every_bit_counts() {
    let of =
        |value: Option<&[u8]>| digest(&batch([("x", Arc::new(BinaryArray::from(vec![value])))]));
    let zeros = (0..2100).map(|length| of(Some(&vec![0; length])));
    let flipped = [20, 32, 100, 2080].into_iter().flat_map(|length| {
        (0..length).map(move |at| {
            let mut value = vec![0; length];
            value[at] = 1 << (at % 8);
            of(Some(&value))
        })
    });
    assert_all_differ(zeros.chain(flipped).chain([of(None)]));
}

#[test]
fn lists_differ_by_order_nulls_and_where_they_end() {
    type List = Option<Vec<Option<i32>>>;
    let of = |lists: [List; 2]| {
        let lists = ListArray::from_iter_primitive::<Int32Type, _, _>(lists);
        digest(&batch([("x", Arc::new(lists))]))
    };
    let list = |items: &[i32]| Some(items.iter().copied().map(Some).collect());
    assert_all_differ([
        of([list(&[1, 2]), list(&[])]),
        of([list(&[2, 1]), list(&[])]),
        of([list(&[1]), list(&[2])]),
        of([list(&[1, 2]), None]),
        of([list(&[1, 2]), list(&[0])]),
        of([list(&[1, 2]), Some(vec![None])]),
    ]);
}

#[test]
fn lists_and_maps_of_any_type_may_have_no_items() {
    use DataType::*;
    let flat = every_type(1).columns().iter().map(|it| it.data_type().clone()).collect();
    let types = [flat, vec![Binary, BinaryView, Utf8View, FixedSizeBinary(20)]].concat();
    for ty in types {
        let (none, field) = (new_empty_array(&ty), |name| Field::new(name, ty.clone(), true));
        let of = |nulls: Option<NullBuffer>| {
            let offsets = OffsetBuffer::new_zeroed(2);
            let parts = vec![field("key").with_nullable(false), field("value")];
            let pairs = StructArray::new(parts.into(), vec![none.clone(); 2], None);
            let entries = Field::new("entries", pairs.data_type().clone(), false).into();
            let map = MapArray::new(entries, offsets.clone(), pairs, nulls.clone(), false);
            let list = ListArray::new(field("item").into(), offsets, none.clone(), nulls);
            [Arc::new(list) as ArrayRef, Arc::new(map)].map(|it| digest(&batch([("x", it)])))
        };
        assert_all_differ([of(None), of(Some(NullBuffer::new_null(2)))].concat());
    }
}

#[test]
fn repeats_and_equal_sums_do_not_cancel() {
    let sets = [[1, 1, 2, 2], [3, 3, 2, 2], [1, 2, 2, 2], [1, 1, 1, 2], [0, 1, 2, 3], [0, 0, 3, 3]];
    assert_all_differ(sets.map(|rows| digest(&batch([("x", longs(&rows))]))));
}

#[test]
fn the_key_and_each_columns_name_and_type_count() {
    let rows = batch([("x", longs(&[0]))]);
    let columns = output_columns(rows.schema_ref()).unwrap();
    assert_all_differ([
        digest(&rows),
        digest_with(&mut Digester::new(DigestKey(Digest(8)), &columns, None), &rows),
        digest(&batch([("x", longs(&[1]))])),
        digest(&batch([("y", longs(&[0]))])),
        digest(&batch([("x", Arc::new(Float64Array::from(vec![0.0])))])),
        digest(&batch([("x", Arc::new(Float64Array::from(vec![-0.0])))])),
        digest(&batch([("x", longs(&[0])), ("y", new_null_array(&DataType::Int64, 1))])),
    ]);
}

#[test]
fn an_order_counts_only_where_it_is_asked_for() {
    let rows = |blocks: &[i64], values| batch([("block", longs(blocks)), ("x", longs(values))]);
    let ordered = |rows: &RecordBatch| digest_with(&mut digester(rows, Some("block")), rows);
    let sorted = rows(&[1, 1, 2, 2], &[5, 6, 7, 8]);
    let others = [
        rows(&[1, 1, 2, 2], &[6, 5, 7, 8]),
        rows(&[2, 2, 1, 1], &[7, 8, 5, 6]),
        rows(&[1, 2, 1, 2], &[5, 7, 6, 8]),
    ];
    assert!(others.iter().all(|other| digest(other) == digest(&sorted)));
    assert_all_differ(others.iter().map(ordered).chain([ordered(&sorted), digest(&sorted)]));
    assert_eq!(ordered(&sorted.slice(0, 2)) + ordered(&sorted.slice(2, 2)), ordered(&sorted));
}

#[test]
fn an_ordered_digest_still_knows_its_rows_in_any_order() {
    let rows = |values| batch([("block", longs(&[1, 1, 2])), ("x", longs(values))]);
    let ordered = |rows: &RecordBatch| digest_with(&mut digester(rows, Some("block")), rows);
    let (first, shuffled) = (ordered(&rows(&[5, 6, 7])), rows(&[6, 5, 7]));
    assert!(first.has_same_rows(ordered(&shuffled)) && !first.is_identical(ordered(&shuffled)));
    assert!(first.has_same_rows(digest(&shuffled)));
    assert!(!first.has_same_rows(ordered(&rows(&[5, 7, 6]))));

    let stored_earlier = RowDigest { unordered: None, ..first };
    assert!(stored_earlier.is_identical(first) && stored_earlier.has_same_rows(first));
    assert!(!stored_earlier.has_same_rows(ordered(&shuffled)));
}

/// If this changed by accident, every stored digest would stop matching.
#[test]
fn the_digest_is_the_same_in_every_release() {
    assert_eq!(digest(&every_type(3000)).sum.to_string(), "a9ec2b157c3a9ec50bd4b3bb11c3e679");
}

#[test]
#[ignore = "a measurement"]
fn cost_of_a_row_of_transfers() {
    const ROWS: usize = 4096;
    let fixed = |width| -> ArrayRef {
        let values = (0..ROWS).map(|row| vec![row as u8; width]);
        Arc::new(FixedSizeBinaryArray::try_from_iter(values).unwrap())
    };
    let views =
        |width| cast(&cast(&fixed(width), &DataType::Binary).unwrap(), &DataType::BinaryView);
    let dense = |width| Ok(fixed(width));
    let offsets = |width| cast(&fixed(width), &DataType::Binary);
    let layouts: [(_, &dyn Fn(_) -> _); 3] =
        [("fixed", &dense), ("offsets", &offsets), ("views", &views)];
    for (layout, bytes) in layouts {
        let (long, bytes) = (longs(&[1; ROWS]), |width| bytes(width).unwrap());
        let rows = batch([
            ("block", long.clone()),
            ("index", long.clone()),
            ("hash", bytes(32)),
            ("token", bytes(20)),
            ("from", bytes(20)),
            ("to", bytes(20)),
            ("amount", bytes(32)),
            ("double", long),
        ]);
        let mut digester = digester(&rows, None);
        let times = (0..2000).map(|_| {
            let started = Instant::now();
            std::hint::black_box(digest_with(&mut digester, &rows));
            started.elapsed().as_nanos() as f64 / ROWS as f64
        });
        let mut times: Vec<_> = times.collect();
        times.sort_by(f64::total_cmp);
        println!("{layout}: best {:.1} ns a row, median {:.1}", times[0], times[times.len() / 2]);
    }
}
