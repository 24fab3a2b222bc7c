//! A scan's requests are few, and fetch little that is not wanted.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, RecordBatch};
use arrow::compute::concat_batches;
use parquet::file::properties::WriterProperties;
use rebundle_columnar::{Footer, Footers, Input, Scan, ScanOptions, chunk_crcs, conform};

use crate::random::Random;
use crate::support::{Watched, import, read_all, stock_file};

const MIB: u64 = 1 << 20;
const ROWS: usize = 100_000;

struct File {
    store: Arc<Watched>,
    rows: RecordBatch,
    input: Input,
    options: ScanOptions,
}

impl File {
    /// Its columns have about so many tenths of a MB, in all its row groups together.
    async fn new(tenths: &[usize], groups: usize) -> Self {
        let mut random = Random::new(1);
        let column = |(at, width): (usize, &usize)| {
            let values = BinaryArray::from_iter_values((0..ROWS).map(|_| random.bytes(width - 4)));
            (format!("c{at}"), Arc::new(values) as ArrayRef)
        };
        let rows = RecordBatch::try_from_iter(tenths.iter().enumerate().map(column)).unwrap();
        let properties = WriterProperties::builder().set_dictionary_enabled(false);
        let file =
            stock_file(&rows, properties.set_max_row_group_row_count(Some(ROWS / groups)).build());
        let store = Arc::new(Watched::default());
        let (mut input, options) = import(store.clone(), "file", file.clone()).await;
        let footer = Footer::parse("file", &file, input.file.bytes).unwrap();
        input.file.origin.chunk_crcs = chunk_crcs(&input, &footer).await.unwrap();
        store.ranges.lock().unwrap().clear();
        let options = ScanOptions { footers: Footers::default(), ..options };
        Self { store, rows, input, options }
    }

    fn options(&self, columns: &[usize], memory: u64) -> ScanOptions {
        let schema = self.options.schema.project(columns).unwrap().into();
        ScanOptions { schema, memory: memory as usize, ..self.options.clone() }
    }

    fn assert_holds(&self, columns: &[usize], read: &RecordBatch) {
        assert!(*read == conform(&self.rows.project(columns).unwrap(), &read.schema()).unwrap());
    }

    /// Those since the last call, but for the footer's.
    fn requests(&self) -> Vec<Range<u64>> {
        let mut ranges = std::mem::take(&mut *self.store.ranges.lock().unwrap());
        ranges.retain(|it| it.end < self.input.file.bytes);
        ranges
    }

    async fn read(&self, columns: &[usize], memory: u64) -> Vec<Range<u64>> {
        let read = read_all(vec![self.input.clone()], self.options(columns, memory)).await;
        self.assert_holds(columns, &read.unwrap());
        self.requests()
    }
}

#[tokio::test]
async fn a_broad_scan_reads_across_gaps() {
    let file = File::new(&[25, 6, 32, 25, 5, 33, 5, 5], 1).await;
    let requests = file.read(&[0, 2, 3, 5], 128 * MIB).await;
    assert_eq!(requests.len(), 2, "{requests:?}");
}

#[tokio::test]
async fn a_narrow_scan_fetches_little_that_it_does_not_want() {
    let file = File::new(&[5, 9, 5, 9, 5, 9, 5, 9], 1).await;
    let requests = file.read(&[0, 2, 4, 6], 128 * MIB).await;
    let bytes: u64 = requests.iter().map(|it| it.end - it.start).sum();
    assert!(bytes < 2_020_000, "{requests:?}");
}

#[tokio::test]
async fn a_row_group_that_nearly_fits_has_only_its_longest_column_in_windows() {
    let file = File::new(&[20, 20, 20, 20, 105, 5], 1).await;
    let options =
        ScanOptions { fetch_memory: 12 << 20, ..file.options(&[0, 1, 2, 3, 4], 16 * MIB) };
    file.assert_holds(
        &[0, 1, 2, 3, 4],
        &read_all(vec![file.input.clone()], options).await.unwrap(),
    );
    let requests = file.requests();
    assert!(
        requests.len() == 7 && requests.iter().all(|it| it.end - it.start <= 8 * MIB),
        "{requests:?}"
    );
}

async fn rows_of(mut scan: Scan) -> RecordBatch {
    let mut batches = Vec::new();
    while let Some(read) = scan.next().await.unwrap() {
        batches.push(read.batch);
    }
    concat_batches(&batches[0].schema(), &batches).unwrap()
}

/// Reads the narrow scan of a pair to its end before the broad one, and gives the requests of both.
async fn read_pair(file: &File, memory: u64) -> Vec<Range<u64>> {
    let (broad, narrow) = (file.options(&[0, 1, 2], memory), file.options(&[1], memory));
    let (broad, narrow) = Scan::start_pair(vec![file.input.clone()], broad, narrow);
    file.assert_holds(&[1], &rows_of(narrow).await);
    file.assert_holds(&[0, 1, 2], &rows_of(broad).await);
    file.requests()
}

#[tokio::test]
async fn the_second_scan_of_a_pair_takes_its_bytes_from_the_first() {
    for (groups, memory) in [(1, 128 * MIB), (4, 128 * MIB), (1, 16 * MIB)] {
        let file = File::new(&[105, 5, 105, 5], groups).await;
        let alone = file.read(&[0, 1, 2], memory).await;
        assert_eq!(read_pair(&file, memory).await.len(), alone.len(), "{groups} in {memory}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_second_scan_goes_on_while_the_first_waits_for_memory_or_is_gone() {
    let file = File::new(&[105, 5, 105, 5], 10).await;
    let never = std::time::Duration::from_secs(3600);
    tokio::time::timeout(never, read_pair(&file, 16 * MIB)).await.unwrap();

    let (broad, narrow) = (file.options(&[0, 1, 2], 16 * MIB), file.options(&[1], 16 * MIB));
    let (broad, narrow) = Scan::start_pair(vec![file.input.clone()], broad, narrow);
    drop(broad);
    file.assert_holds(&[1], &tokio::time::timeout(never, rows_of(narrow)).await.unwrap());
}
