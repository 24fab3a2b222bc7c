//! A row group of hundreds of columns is read in the same memory as any other.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::Int64Type;
use rebundle_columnar::{ColumnPredicate, Route, Scan, ScanOptions, conform};
use rebundle_model::Span;

use crate::heap::peak;
use crate::random::Random;
use crate::reader::{lot, properties, stock_read};
use crate::support::{Watched, import, read_all, stock_file};

#[tokio::test]
async fn wide_files_of_any_types_equal_the_stock_reader() {
    for seed in 0..6 {
        let mut random = Random::new(seed);
        let types: Vec<_> = (0..40).map(|_| random.ty(2)).collect();
        let batch = random.batch(&types, 400);
        let file = stock_file(&batch, properties(&mut random, &batch.schema()));
        let (input, options) = import(Arc::new(Watched::default()), "file", file.clone()).await;
        let all = conform(&stock_read(file), &options.schema).unwrap().slice(70, 300);
        let tested = options.schema.fields()[0].clone();
        let predicates = vec![ColumnPredicate::new(tested, |values| Ok(lot(&values, 2)))];
        let routes = vec![Route { schema: options.schema.clone(), predicates }];
        let span = Some(Span { start: 70, end: 370 });
        let options = ScanOptions { routes, span, memory: 4000, batch_rows: 100, ..options };
        let expected = filter_record_batch(&all, &lot(all.column(0), 2).into()).unwrap();
        assert!(read_all(vec![input], options).await.unwrap() == expected, "seed {seed}");
    }
}

#[tokio::test]
async fn the_dictionaries_of_200_columns_are_not_held_at_once() {
    const ROWS: i64 = 20_000;
    const BUDGET: usize = 8 << 20;
    let column = |at: i64| {
        let values = Int64Array::from_iter_values((0..ROWS).map(|row| row * 1000 + at));
        (format!("c{at}"), Arc::new(values) as ArrayRef)
    };
    let batch = RecordBatch::try_from_iter((0..200).map(column)).unwrap();
    let file = stock_file(&batch, Default::default());
    let (input, options) = import(Arc::new(Watched::default()), "file", file).await;
    let read = async {
        let mut row = 0;
        let mut scan = Scan::start(vec![input], ScanOptions { memory: BUDGET, ..options });
        while let Some(next) = scan.next().await.unwrap() {
            for (values, at) in next.batch.columns().iter().zip(0..) {
                let expected = (row..).map(|row| row * 1000 + at).take(values.len());
                assert!(values.as_primitive::<Int64Type>().values().iter().copied().eq(expected));
            }
            row += next.batch.num_rows() as i64;
        }
        row
    };
    let (rows, bytes) = peak(read).await;
    assert_eq!(rows, ROWS);
    assert!(bytes < BUDGET, "{bytes}");
}
