//! Times the scan alone, on one core and from memory: `scan FOLDER`, which holds files of logs.
//!
//! It prints nanoseconds for each row of the files, the best of five. A route takes one event.

use std::collections::HashMap;
use std::error::Error;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::{ArrayRef, AsArray, Scalar};
use arrow::compute::cast;
use arrow::compute::kernels::cmp::eq;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_columnar::{
    ColumnPredicate, Footer, Input, Route, Scan, ScanOptions, dense_type, is_true, scan_schema,
    unify,
};
use rebundle_model::BlockRange;
use rebundle_model::schema::Columns;
use rebundle_model::table::SourceFile;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const DELIVERED: [&str; 8] = [
    "block_number",
    "log_index",
    "transaction_hash",
    "address",
    "topic1",
    "topic2",
    "topic3",
    "data",
];

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (inputs, schema) = load(&std::env::args().nth(1).ok_or("name a folder")?).await?;
    let events = by_frequency(&inputs[0], &schema, "topic0").await?;
    let sender = by_frequency(&inputs[0], &schema, "topic1").await?.swap_remove(0);
    let dense = |field: &Field| field.clone().with_data_type(dense_type(field.data_type()));
    let delivered = schema.fields().iter().filter(|it| DELIVERED.contains(&it.name().as_str()));
    let delivered = Arc::new(Schema::new(Vec::from_iter(delivered.map(|it| dense(it)))));
    let equals = |column: &str, value: &ArrayRef| {
        let (field, value) = (schema.fields().find(column).unwrap().1, Scalar::new(value.clone()));
        ColumnPredicate::new(field.clone(), move |all| Ok(is_true(&eq(&all, &value).unwrap())))
    };
    let routes = |ranks: Range<usize>, more: Option<ColumnPredicate>| {
        let route = |event| Route {
            schema: delivered.clone(),
            predicates: [equals("topic0", event)].into_iter().chain(more.clone()).collect(),
        };
        events[ranks].iter().map(route).collect::<Vec<_>>()
    };
    for (name, routes) in [
        ("twelve events", routes(0..12, None)),
        ("the commonest", routes(0..1, None)),
        ("the sixth", routes(5..6, None)),
        ("the fortieth", routes(39..40, None)),
        ("two tests", routes(0..1, Some(equals("topic1", &sender)))),
    ] {
        let options =
            ScanOptions { routes, batch_rows: 65_536, ..ScanOptions::new(schema.clone()) };
        let (mut best, mut taken) = (f64::MAX, 0);
        for _ in 0..5 {
            let (began, mut scan) = (Instant::now(), Scan::start(inputs.clone(), options.clone()));
            taken = 0;
            while let Some(batches) = scan.next_routed().await? {
                taken += batches.iter().map(|it| it.batch.num_rows()).sum::<usize>();
            }
            best = best.min(began.elapsed().as_nanos() as f64);
        }
        let rows = inputs.iter().map(|input| input.file.rows).sum::<u64>() as f64;
        println!("{name:14} {:6.1} ns, {:5.2}% of rows", best / rows, 100.0 * taken as f64 / rows);
    }
    Ok(())
}

async fn load(folder: &str) -> Result<(Vec<Input>, SchemaRef)> {
    let store: Arc<dyn ObjectStore> = Arc::new(InMemory::new());
    let (mut inputs, mut columns) = (Vec::new(), Vec::new());
    for (at, entry) in std::fs::read_dir(folder)?.enumerate() {
        let (key, content) = (at.to_string(), std::fs::read(entry?.path())?);
        let bytes = content.len() as u64;
        let footer = Footer::parse(&key, &content, bytes)?;
        let etag = store.put(&key.as_str().into(), content.into()).await?.e_tag.unwrap();
        let (bucket, blocks) = (String::new(), BlockRange { start: 0, end: u64::MAX });
        let file = SourceFile { bucket, key, bytes, rows: footer.rows(), etag, blocks };
        inputs.push(Input { store: store.clone(), file });
        columns = unify([("", footer.schema().as_ref())])?;
    }
    Ok((inputs, scan_schema(&Columns::Imported(columns))?))
}

/// A column's values, the commonest first.
async fn by_frequency(input: &Input, schema: &Schema, column: &str) -> Result<Vec<ArrayRef>> {
    let alone = Arc::new(schema.project(&[schema.index_of(column)?])?);
    let mut scan = Scan::start(vec![input.clone()], ScanOptions::new(alone));
    let mut seen = HashMap::<Vec<u8>, (usize, ArrayRef)>::new();
    while let Some(next) = scan.next().await? {
        let (values, bytes) = (&next.batch[column], cast(&next.batch[column], &DataType::Binary)?);
        for (row, value) in bytes.as_binary::<i32>().iter().enumerate() {
            let Some(value) = value else { continue };
            seen.entry(value.to_vec()).or_insert_with(|| (0, values.slice(row, 1))).0 += 1;
        }
    }
    let mut seen = Vec::from_iter(seen);
    seen.sort_by(|(a, (count, _)), (b, (other, _))| (other, a).cmp(&(count, b)));
    Ok(seen.into_iter().map(|(_, (_, value))| value).collect())
}
