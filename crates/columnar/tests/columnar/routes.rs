//! Each route of a scan gets the rows that a plain scan and a filter would give.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{ArrayRef, BinaryArray, BooleanArray, RecordBatch, StringArray, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat_batches, filter_record_batch, is_null};
use arrow::datatypes::{DataType, Field, Schema};
use parquet::file::properties::WriterProperties;
use rebundle_columnar::{
    ColumnPredicate, Error, Input, Route, Scan, ScanOptions, conform, dense_type,
};

use crate::heap::peak;
use crate::random::Random;
use crate::reader::{hashes, lot, properties};
use crate::support::{Watched, import, read_all, stock_file};

/// Which columns a route reads, and which it tests.
struct Wish {
    columns: Vec<usize>,
    /// Each with how few values pass, and whether null does.
    tests: Vec<(usize, u64, bool)>,
    is_dense: bool,
}

impl Wish {
    /// A sparse one has more and narrower tests, some of which pass nulls.
    fn new(random: &mut Random, width: usize, is_sparse: bool) -> Self {
        let columns = (0..width).filter(|_| random.up_to(3) > 0).collect();
        let (most, shares) = if is_sparse { (3, &[1, 2, 9, 200][..]) } else { (2, &[1, 2, 9][..]) };
        let tests = (0..random.up_to(most)).map(|_| {
            (random.up_to(width - 1), random.pick(shares), is_sparse && random.up_to(2) == 0)
        });
        Self { tests: tests.collect(), columns, is_dense: random.up_to(3) > 0 }
    }

    fn route(&self, schema: &Schema) -> Route {
        let field = |at: &usize| {
            let (field, ty) = (schema.field(*at).clone(), schema.field(*at).data_type());
            if self.is_dense { field.with_data_type(dense_type(ty)) } else { field }
        };
        let predicate = |&(at, one_in, passes_null): &(usize, u64, bool)| {
            let field = schema.fields()[at].clone();
            let predicate = ColumnPredicate::new(field, move |all| Ok(lot(&all, one_in)));
            if passes_null { predicate.passing_null() } else { predicate }
        };
        let schema = Arc::new(Schema::new(self.columns.iter().map(field).collect::<Vec<_>>()));
        Route { schema, predicates: self.tests.iter().map(predicate).collect() }
    }

    fn expected(&self, all: &RecordBatch) -> RecordBatch {
        let passed = self.tests.iter().map(|&(at, one_in, passes_null)| {
            let (passed, nulls) = (lot(all.column(at), one_in), is_null(all.column(at)).unwrap());
            if passes_null { &passed | nulls.values() } else { passed }
        });
        let passed = passed.fold(BooleanBuffer::new_set(all.num_rows()), |a, b| &a & &b);
        let columns = all.project(&self.columns).unwrap();
        filter_record_batch(&columns, &BooleanArray::new(passed, None)).unwrap()
    }
}

/// Each route's batches, and the most bytes that all held at once.
async fn read_routes(
    input: &Input,
    options: ScanOptions,
) -> Result<(Vec<Vec<RecordBatch>>, usize), Error> {
    let (mut routes, mut most) = (vec![Vec::new(); options.routes.len()], 0);
    let mut scan = Scan::start(vec![input.clone()], options);
    while let Some(next) = scan.next_routed().await? {
        most = most.max(next.iter().map(|read| read.batch.get_array_memory_size()).sum());
        for (route, read) in routes.iter_mut().zip(next) {
            read.batch.columns().iter().for_each(|it| it.to_data().validate_full().unwrap());
            route.push(read.batch);
        }
    }
    Ok((routes, most))
}

fn assert_equal(batches: &[RecordBatch], expected: &RecordBatch, seed: u64) {
    let rows: usize = batches.iter().map(RecordBatch::num_rows).sum();
    assert_eq!(rows, expected.num_rows(), "seed {seed}");
    if expected.num_columns() > 0 {
        let schema = expected.schema();
        let views: Vec<_> = batches.iter().map(|batch| conform(batch, &schema).unwrap()).collect();
        assert!(concat_batches(&schema, &views).unwrap() == *expected, "seed {seed}");
    }
}

/// Columns of the widths that have kernels of their own, of odd ones, and of several.
fn logs(random: &mut Random, rows: usize) -> RecordBatch {
    let mut columns = vec![Arc::new(UInt32Array::from_iter_values(0..rows as u32)) as ArrayRef];
    for _ in 0..3 {
        let widths = random.pick(&[&[20][..], &[32], &[42], &[66], &[31], &[0], &[0, 5, 32, 160]]);
        let entry = |_| {
            let width = random.pick(widths);
            random.bytes(width)
        };
        let entries: Vec<_> = (0..300).map(entry).collect();
        let reach = random.pick(&[5, 299, 320, 30_000, 1 << 40]);
        let values = (0..rows).map(|_| entries.get(random.up_to(reach)));
        columns.push(Arc::new(values.collect::<BinaryArray>()));
    }
    RecordBatch::try_from_iter(["block", "a", "b", "c"].into_iter().zip(columns)).unwrap()
}

#[tokio::test]
async fn routes_equal_a_plain_scan_and_a_filter_also_on_damaged_pages() {
    let (mut refused, mut altered) = (0, 0);
    for (seed, is_sparse) in (0..600).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut random = Random::new(seed);
        let rows = random.pick(&[1, 100, 2500]);
        let types: Vec<_> = (0..=random.up_to(3)).map(|_| random.ty(2)).collect();
        let batch =
            if seed % 3 == 0 { random.batch(&types, rows) } else { logs(&mut random, rows) };
        let mut file = stock_file(&batch, properties(&mut random, &batch.schema())).to_vec();
        let is_damaged = seed % 3 == 1;
        if is_damaged {
            let footer = u32::from_le_bytes(file[file.len() - 8..][..4].try_into().unwrap());
            let place = 4 + random.up_to(file.len() - footer as usize - 13);
            file[place] ^= 1 << random.up_to(7);
        }
        let (input, options) = import(Arc::new(Watched::default()), "file", file.into()).await;
        let mut fields = options.schema.fields().to_vec();
        fields.push(Arc::new(Field::new("absent", DataType::BinaryView, true)));
        let options = ScanOptions::new(Arc::new(Schema::new(fields)));
        let all = read_all(vec![input.clone()], options.clone()).await;

        let count = random.pick(&[1, 3, 12]);
        let wishes: Vec<_> = (0..count)
            .map(|_| {
                Wish::new(&mut random, batch.num_columns() + usize::from(is_sparse), is_sparse)
            })
            .collect();
        let options = ScanOptions {
            routes: wishes.iter().map(|wish| wish.route(&options.schema)).collect(),
            memory: random.pick(&[1000, 100_000, 64 << 20]),
            batch_rows: random.pick(&[13, 1000, 65_536]),
            ..options
        };
        match (all, read_routes(&input, options).await) {
            (Ok(all), Ok((routes, _))) => {
                altered += usize::from(is_damaged);
                for (wish, batches) in wishes.iter().zip(routes) {
                    assert_equal(&batches, &wish.expected(&all), seed);
                }
            }
            // A route need not read the page that is damaged.
            (Err(_), _) if is_damaged => refused += 1,
            (all, routes) => panic!("seed {seed}: {:?}, {:?}", all.err(), routes.err()),
        }
    }
    assert!(refused > 40 && altered > 40, "{refused} refused and {altered} read");
}

#[tokio::test]
async fn a_dictionary_of_large_values_is_copied_only_as_far_as_memory_allows() {
    let mut random = Random::new(1);
    let entries = [random.bytes(100_000), random.bytes(3)];
    let values = BinaryArray::from_iter_values((0..600).map(|row| &entries[row % 2]));
    let batch = RecordBatch::try_from_iter([("value", Arc::new(values) as ArrayRef)]).unwrap();
    let file = stock_file(&batch, Default::default());
    let (input, options) = import(Arc::new(Watched::default()), "file", file).await;
    let all = read_all(vec![input.clone()], options.clone()).await.unwrap();
    let route = Wish { columns: vec![0], tests: Vec::new(), is_dense: true }.route(&options.schema);
    let options = ScanOptions { routes: vec![route; 4], memory: 4 << 20, ..options };
    let (routes, most) = read_routes(&input, options).await.unwrap();
    routes.iter().for_each(|batches| assert_equal(batches, &all, 1));
    assert!(most < 12 << 20, "{most}");
}

#[tokio::test]
async fn a_column_that_is_tested_and_delivered_is_fetched_once_and_not_held_whole() {
    let file = stock_file(&hashes(1_000_000), Default::default());
    let (input, options) = import(Arc::new(Watched::default()), "file", file).await;
    let wish = Wish { columns: vec![1], tests: vec![(1, 1000, false)], is_dense: true };
    let (bytes, memory) = (input.file.bytes, 4 << 20);
    let options = ScanOptions { routes: vec![wish.route(&options.schema)], memory, ..options };
    let read = async {
        let (mut scan, mut rows) = (Scan::start(vec![input], options), 0);
        while let Some(next) = scan.next().await.unwrap() {
            rows += next.batch.num_rows();
        }
        (rows, scan.fetched_bytes())
    };
    let ((rows, fetched), heap) = peak(read).await;
    assert!((900..1100).contains(&rows), "{rows}");
    assert!(fetched < bytes && heap < memory, "{fetched} of {bytes}, in {heap}");
}

#[tokio::test]
async fn a_larger_column_is_tested_only_where_a_smaller_one_left_rows() {
    for is_coded in [false, true] {
        let properties = WriterProperties::builder().set_dictionary_enabled(is_coded);
        let file = stock_file(&hashes(20_000), properties.build());
        let (input, options) = import(Arc::new(Watched::default()), "file", file).await;
        let mut route = Wish { columns: vec![0], tests: vec![(0, 50, false)], is_dense: true }
            .route(&options.schema);
        let seen = Arc::new(AtomicUsize::new(0));
        let counter = seen.clone();
        let count = move |all: ArrayRef| {
            counter.fetch_add(all.len(), Relaxed);
            Ok(BooleanBuffer::new_set(all.len()))
        };
        route.predicates.insert(0, ColumnPredicate::new(options.schema.fields()[1].clone(), count));
        let (routes, _) =
            read_routes(&input, ScanOptions { routes: vec![route], ..options }).await.unwrap();
        let rows: usize = routes[0].iter().map(RecordBatch::num_rows).sum();
        assert!((300..500).contains(&rows), "{rows}");
        assert_eq!(seen.load(Relaxed), rows);
    }
}

#[tokio::test]
async fn dense_text_is_refused_unless_each_value_is_utf8() {
    let values = StringArray::from(vec!["ascii", "one~", "^two", "três"]);
    let batch = RecordBatch::try_from_iter([("text", Arc::new(values) as ArrayRef)]).unwrap();
    let file = stock_file(&batch, Default::default());
    let at = file.windows(4).position(|bytes| bytes == b"one~").unwrap() + 3;
    // The last two bytes are one character, which two values would share.
    for (end, start, is_sound) in [(b'~', b'^', true), (0xff, b'^', false), (0xc3, 0xa9, false)] {
        let mut file = file.to_vec();
        (file[at], file[at + 5]) = (end, start);
        let (input, options) = import(Arc::new(Watched::default()), "file", file.into()).await;
        let route = Wish { columns: vec![0], tests: vec![], is_dense: true }.route(&options.schema);
        let read = read_routes(&input, ScanOptions { routes: vec![route], ..options }).await;
        assert_eq!(read.is_ok(), is_sound);
    }
}
