//! Each route of a scan gets the rows that a plain scan and a filter would give.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, BooleanArray, RecordBatch, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::Schema;
use rebundle_columnar::{
    ColumnPredicate, Error, Input, Route, Scan, ScanOptions, conform, dense_type,
};

use crate::random::Random;
use crate::reader::{lot, properties};
use crate::support::{Watched, import, read_all, stock_file};

/// Which columns a route reads, and which it tests.
struct Wish {
    columns: Vec<usize>,
    /// Each passes one in so many values, and perhaps null.
    tests: Vec<(usize, u64, bool)>,
    is_dense: bool,
}

impl Wish {
    fn new(random: &mut Random, width: usize) -> Self {
        let columns = (0..width).filter(|_| random.up_to(3) > 0).collect();
        let tests = (0..random.up_to(2))
            .map(|_| (random.up_to(width - 1), random.pick(&[1, 2, 9]), random.up_to(3) == 0));
        Self { tests: tests.collect(), columns, is_dense: random.up_to(3) > 0 }
    }

    fn route(&self, schema: &Schema) -> Route {
        let field = |at: &usize| {
            let (field, ty) = (schema.field(*at).clone(), schema.field(*at).data_type());
            if self.is_dense { field.with_data_type(dense_type(ty)) } else { field }
        };
        let predicate = |&(at, one_in, passes_null): &(usize, u64, bool)| {
            let test =
                ColumnPredicate::new(schema.fields()[at].clone(), move |all| Ok(lot(&all, one_in)));
            if passes_null { test.passing_null() } else { test }
        };
        let schema = Arc::new(Schema::new(self.columns.iter().map(field).collect::<Vec<_>>()));
        Route { schema, predicates: self.tests.iter().map(predicate).collect() }
    }

    fn expected(&self, all: &RecordBatch) -> RecordBatch {
        let passed = self.tests.iter().map(|&(at, one_in, passes_null)| {
            let nulls = all.column(at).logical_nulls().filter(|_| passes_null);
            let drawn = lot(all.column(at), one_in);
            nulls.map_or(drawn.clone(), |valid| &!valid.inner() | &drawn)
        });
        let passed = passed.fold(BooleanBuffer::new_set(all.num_rows()), |a, b| &a & &b);
        let columns = all.project(&self.columns).unwrap();
        filter_record_batch(&columns, &BooleanArray::new(passed, None)).unwrap()
    }
}

/// Each route's batches, and the most bytes that all held at once.
pub async fn read_routes(
    input: &Input,
    options: ScanOptions,
) -> Result<(Vec<Vec<RecordBatch>>, usize), Error> {
    let (mut routes, mut most) = (vec![Vec::new(); options.routes.len()], 0);
    let mut scan = Scan::start(vec![input.clone()], options);
    // Steps of all lengths, each of which must end where it was told to.
    let (mut position, mut end) = (0, 1);
    while let Some(next) = scan.next_until(end).await? {
        assert!((position + 1..=end).contains(&next[0].position));
        position = next[0].position;
        end = if position == end { 5 * end } else { end };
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
        let reach = random.pick(&[5, 299, 320, 30_000]);
        let values = (0..rows).map(|_| entries.get(random.up_to(reach)));
        columns.push(Arc::new(values.collect::<BinaryArray>()));
    }
    RecordBatch::try_from_iter(["block", "a", "b", "c"].into_iter().zip(columns)).unwrap()
}

#[tokio::test]
async fn routes_equal_a_plain_scan_and_a_filter_also_on_damaged_pages() {
    let (mut refused, mut altered) = (0, 0);
    for seed in 0..600 {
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
        let all = read_all(vec![input.clone()], options.clone()).await;

        let count = random.pick(&[1, 3, 12]);
        let wishes: Vec<_> =
            (0..count).map(|_| Wish::new(&mut random, batch.num_columns())).collect();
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
    assert!(refused > 20 && altered > 20, "{refused} refused and {altered} read");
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
    // With predicates of their own, they share no arrays.
    let wish = Wish { columns: vec![0], tests: vec![(0, 1, false)], is_dense: true };
    let routes = (0..4).map(|_| wish.route(&options.schema)).collect();
    let options = ScanOptions { routes, memory: 4 << 20, ..options };
    let (routes, most) = read_routes(&input, options).await.unwrap();
    routes.iter().for_each(|batches| assert_equal(batches, &all, 1));
    assert!(most < 12 << 20, "{most}");
}
