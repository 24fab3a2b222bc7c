//! A scan fetches and decompresses each byte once, and gives long batches.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, RecordBatch, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{Schema, UInt32Type};
use object_store::ObjectStoreExt;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use rebundle_columnar::{
    ColumnPredicate, Footer, Footers, Input, Route, Scan, ScanOptions, chunk_crcs, dense_type,
};

use crate::heap::peak;
use crate::random::Random;
use crate::support::{Watched, import, stock_file};

const MIB: usize = 1 << 20;
const ROWS: usize = 300_000;

/// One row group of about 32 MB, as pyarrow writes a bundle's logs.
struct Logs {
    file: Vec<u8>,
    footer: Footer,
    input: Input,
    options: ScanOptions,
}

async fn logs() -> Logs {
    let mut random = Random::new(1);
    let events: Vec<_> = (0..8).map(|event| [event; 32]).collect();
    let topic0 = BinaryArray::from_iter_values((0..ROWS).map(|_| random.pick(&events)));
    let topic1 = BinaryArray::from_iter_values((0..ROWS).map(|_| random.bytes(32)));
    let data = BinaryArray::from_iter_values((0..ROWS).map(|row| random.bytes(32 * (1 + row % 3))));
    let batch = RecordBatch::try_from_iter([
        ("data", Arc::new(data) as ArrayRef),
        ("block", Arc::new(UInt32Array::from_iter_values(0..ROWS as u32))),
        ("topic1", Arc::new(topic1)),
        ("topic0", Arc::new(topic0)),
    ]);
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
    let file = stock_file(&batch.unwrap(), properties);
    let (mut input, options) = import(Arc::new(Watched::default()), "logs", file.clone()).await;
    let footer = Footer::parse("logs", &file, input.file.bytes).unwrap();
    assert!(file.len() > 32_000_000 && footer.metadata().num_row_groups() == 1);
    input.file.origin.chunk_crcs = chunk_crcs(&input, &footer).await.unwrap();
    Logs {
        file: file.into(),
        footer,
        input,
        options: ScanOptions { batch_rows: 65_536, ..options },
    }
}

impl Logs {
    /// Passes values whose first byte does, and counts all that it is given.
    fn test(&self, column: &str, passes: fn(u8) -> bool) -> (ColumnPredicate, Arc<AtomicUsize>) {
        let (field, seen) =
            (self.options.schema.field_with_name(column), Arc::<AtomicUsize>::default());
        let count = seen.clone();
        let test = move |values: ArrayRef| {
            count.fetch_add(values.len(), Relaxed);
            let values = values.as_binary_view();
            Ok(BooleanBuffer::collect_bool(values.len(), |row| passes(values.value(row)[0])))
        };
        (ColumnPredicate::new(field.unwrap().clone().into(), test), seen)
    }

    fn route(&self, predicates: &[&ColumnPredicate]) -> Route {
        let fields = self.options.schema.fields().iter();
        let dense = fields.map(|it| it.as_ref().clone().with_data_type(dense_type(it.data_type())));
        let predicates = predicates.iter().copied().cloned().collect();
        Route { schema: Arc::new(Schema::new(Vec::from_iter(dense))), predicates }
    }

    fn scan(&self, routes: Vec<Route>, memory: usize) -> Scan {
        let options = ScanOptions { routes, memory, ..self.options.clone() };
        Scan::start(vec![self.input.clone()], options)
    }
}

/// How many batches it gives.
async fn drain(scan: &mut Scan) -> usize {
    let mut batches = 0;
    while scan.next_routed().await.unwrap().is_some() {
        batches += 1;
    }
    batches
}

#[tokio::test]
async fn each_byte_is_fetched_and_decompressed_once_within_the_budget() {
    let logs = logs().await;
    let group = logs.footer.metadata().row_group(0);
    let [topic0, topic1, data] =
        ["topic0", "topic1", "data"].map(|column| logs.test(column, |byte| byte % 2 == 0).0);
    let routes = [&[&topic0, &data][..], &[&topic1], &[]].map(|tests| logs.route(tests));
    for (memory, least_mean_rows) in [(16 * MIB, 8_000), (52 * MIB, 40_000), (256 * MIB, 60_000)] {
        let ((scan, batches), heap) = peak(async {
            let mut scan = logs.scan(routes.to_vec(), memory);
            let batches = drain(&mut scan).await;
            (scan, batches)
        })
        .await;
        let fetched = scan.fetched_bytes() as f64 / group.compressed_size() as f64;
        let decompressed = scan.decompressed_bytes() as f64 / group.total_byte_size() as f64;
        assert!(
            [fetched, decompressed].iter().all(|it| (0.99..1.15).contains(it)),
            "{fetched} {decompressed}"
        );
        assert!(ROWS / batches >= least_mean_rows, "{batches} batches in {memory}");
        assert!(heap < memory + 2 * MIB, "{heap} in {memory}");
    }
}

#[tokio::test]
async fn a_step_comes_in_one_batch_and_equal_routes_share_it() {
    let logs = logs().await;
    let (even, _) = logs.test("topic0", |event| event % 2 == 0);
    let routes = [&[&even][..], &[], &[&even]].map(|tests| logs.route(tests));
    let mut scan = logs.scan(routes.into(), 4 * MIB);
    scan.lend(12 * MIB);
    for end in (35_000..ROWS as u64).step_by(35_000) {
        let read = scan.next_until(end).await.unwrap().unwrap();
        assert_eq!((read[0].position, read[1].batch.num_rows()), (end, 35_000));
        assert!(Arc::ptr_eq(&read[0].batch["data"], &read[2].batch["data"]));
        assert!(scan.next_until(end).await.unwrap().is_none());
    }
}

#[tokio::test]
async fn a_large_column_is_tested_once_and_only_in_the_rows_that_are_left() {
    let logs = logs().await;
    let (data, seen) = logs.test("data", |_| true);
    let [(first, entries), (second, _)] =
        [logs.test("topic0", |event| event == 0), logs.test("topic0", |event| event <= 1)];
    let routes = [[&data, &first], [&data, &second]].map(|tests| logs.route(&tests));
    drain(&mut logs.scan(routes.into(), 52 * MIB)).await;
    assert_eq!(entries.load(Relaxed), 8);
    // The first of its values are in a dictionary, whose entries are all tested.
    assert!((ROWS / 5..ROWS / 3).contains(&seen.load(Relaxed)), "{seen:?}");
}

#[tokio::test]
async fn rows_are_tested_once_though_the_pages_of_two_large_columns_do_not_fit() {
    let logs = logs().await;
    let [(topic1, seen), (data, _)] = ["topic1", "data"].map(|it| logs.test(it, |_| true));
    let batches = drain(&mut logs.scan(vec![logs.route(&[&topic1, &data])], 20 * MIB)).await;
    assert!(seen.load(Relaxed) < ROWS * 3 / 2, "{seen:?} in {batches} batches");
}

#[tokio::test]
async fn no_row_comes_from_a_damaged_window_whichever_release_imported_it() {
    let mut logs = logs().await;
    let (start, length) = logs.footer.metadata().row_group(0).column(1).byte_range();
    assert!(length > MIB as u64);
    let recorded = logs.input.file.origin.chunk_crcs.clone();
    for (crcs, at) in [&recorded[..], &recorded[..4]].into_iter().flat_map(|crcs| {
        [9000, 700_000, length - 1]
            .map(|at| (crcs, Some((start + at) as usize)))
            .into_iter()
            .chain([(crcs, None)])
    }) {
        let mut file = logs.file.clone();
        at.inspect(|at| file[*at] ^= 1);
        let stored = logs.input.store.put(&"logs".into(), file.into()).await.unwrap();
        (logs.input.file.etag, logs.input.file.origin.chunk_crcs) =
            (stored.e_tag.unwrap(), crcs.into());
        let (mut scan, mut row) = (logs.scan(Vec::new(), 16 * MIB), 0);
        let failure = loop {
            match scan.next().await {
                Ok(Some(read)) => {
                    let blocks = read.batch["block"].as_primitive::<UInt32Type>().values();
                    assert!(blocks.iter().copied().eq(row..read.position as u32));
                    row = read.position as u32;
                }
                ended => break ended.err(),
            }
        };
        let is_named =
            failure.map(|it| it.to_string().contains("checksum that its import recorded"));
        assert_eq!(is_named, at.map(|_| true), "{at:?}");
    }
}

#[tokio::test]
async fn scans_that_share_their_footers_fetch_each_once() {
    let mut logs = logs().await;
    logs.options.footers = Footers::default();
    let mut fetched = Vec::new();
    for _ in 0..2 {
        let no_columns = Route { schema: Schema::empty().into(), predicates: Vec::new() };
        let mut scan = logs.scan(vec![no_columns], 16 * MIB);
        drain(&mut scan).await;
        fetched.push(scan.fetched_bytes() > 0);
    }
    assert_eq!(fetched, [true, false]);
}
