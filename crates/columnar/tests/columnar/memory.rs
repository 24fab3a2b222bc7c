use std::sync::Arc;
use std::time::Duration;

use arrow::array::*;
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Field};
use parquet::basic::{Compression, Encoding};
use parquet::file::metadata::{ParquetMetaDataReader, ParquetMetaDataWriter};
use parquet::file::properties::{WriterProperties, WriterPropertiesBuilder};
use rebundle_columnar::{Error, FileWriter, Input, Io, Scan, ScanOptions};
use rebundle_model::Span;

use crate::heap::peak;
use crate::random::Random;
use crate::reader::{hashes, import_hashes};
use crate::support::{Watched, import, read_all, stock_file, write_options};

const BUDGET: usize = 16 << 20;

async fn count_rows(input: Input, options: ScanOptions) -> usize {
    let (mut scan, mut rows) =
        (Scan::start(vec![input], ScanOptions { memory: BUDGET, ..options }), 0);
    while let Some(next) = scan.next().await.unwrap() {
        rows += next.batch.num_rows();
    }
    rows
}

#[tokio::test]
async fn a_scan_stays_in_its_budget_whatever_the_row_groups() {
    for group_rows in [20_000, 2_000_000] {
        let (input, options) = import_hashes(&Arc::default(), 2_000_000, group_rows).await;
        assert!(input.file.bytes as usize > 4 * BUDGET);
        for start in [0, 1_900_001] {
            let span = Some(Span { start, end: u64::MAX });
            let (rows, heap) =
                peak(count_rows(input.clone(), ScanOptions { span, ..options.clone() })).await;
            assert_eq!(rows as u64, 2_000_000 - start);
            assert!(heap < BUDGET, "{heap}");
        }
    }
}

#[tokio::test]
async fn wide_rows_come_in_small_batches() {
    let values: ArrayRef =
        Arc::new(BinaryArray::from_iter_values((0..400).map(|row| vec![row as u8; 200_000])));
    let item = Arc::new(Field::new_list_field(DataType::Binary, true));
    let lists = ListArray::new(item, OffsetBuffer::from_lengths([1; 400]), values.clone(), None);
    let batch =
        RecordBatch::try_from_iter([("flat", values), ("nested", Arc::new(lists))]).unwrap();
    let properties =
        WriterProperties::builder().set_write_batch_size(1).set_compression(Compression::SNAPPY);
    let (input, options) =
        import(Arc::new(Watched::default()), "wide", stock_file(&batch, properties.build())).await;
    let (rows, heap) = peak(count_rows(input, options)).await;
    assert_eq!(rows, 400);
    assert!(heap < BUDGET + (4 << 20), "{heap}");
}

/// Each column is one page, as DuckDB writes them.
fn in_large_pages(batch: &RecordBatch, codec: Compression) -> bytes::Bytes {
    let properties = WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_data_page_size_limit(usize::MAX)
        .set_data_page_row_count_limit(usize::MAX)
        .set_max_row_group_row_count(None)
        .set_compression(codec);
    stock_file(batch, properties.build())
}

#[tokio::test]
async fn large_pages_are_read_a_part_at_a_time() {
    let (mut random, rows) = (Random::new(0), 1_200_000);
    let length = |row| if row == 500_001 { 3 << 20 } else { row % 40 };
    let data = (0..rows).map(|row| {
        let has_value = row % 7 > 0 && !(700_000..900_000).contains(&row);
        has_value.then(|| [random.bytes(length(row)), vec![0; 20]].concat())
    });
    let data: ArrayRef = Arc::new(BinaryViewArray::from_iter(data));
    let amounts =
        Decimal128Array::from_iter((0..rows as i128).map(|it| (it % 9 > 0).then_some(it)));
    let batch = RecordBatch::try_from_iter([
        ("data", data),
        ("id", Arc::new(Int64Array::from_iter_values(0..rows as i64))),
        ("amount", Arc::new(amounts)),
    ]);
    let batch = batch.unwrap();
    let (zstd, gzip) =
        (Compression::ZSTD(Default::default()), Compression::GZIP(Default::default()));
    for codec in [Compression::SNAPPY, Compression::UNCOMPRESSED, zstd, gzip] {
        let file = in_large_pages(&batch, codec);
        let (input, options) = import(Arc::new(Watched::default()), "large", file).await;
        let (count, heap) = peak(count_rows(input.clone(), options.clone())).await;
        assert_eq!(count, rows);
        assert!(heap < 2 * BUDGET, "{codec}: {heap}");
        for (memory, start) in [(BUDGET, 0), (1 << 30, 654_321)] {
            let span = Some(Span { start: start as u64, end: u64::MAX });
            let read =
                read_all(vec![input.clone()], ScanOptions { memory, span, ..options.clone() });
            let read = read.await.unwrap();
            assert!(read.columns() == batch.slice(start, rows - start).columns(), "{codec}");
        }
    }
}

#[tokio::test]
async fn a_page_that_must_be_read_whole_fails_where_there_is_no_room() {
    let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(0..2_000_000));
    let file =
        in_large_pages(&RecordBatch::try_from_iter([("id", ids)]).unwrap(), Compression::LZ4_RAW);
    let (input, options) = import(Arc::new(Watched::default()), "large", file).await;
    let read = |io| read_all(vec![input.clone()], ScanOptions { io, ..options.clone() });
    let refused = read(Io::default().asking(|bytes| bytes < 12 << 20)).await;
    assert!(matches!(refused, Err(Error::NoRoom { .. })));
    let rows = read(Io::default().asking(|bytes| bytes < 40 << 20)).await.unwrap();
    assert_eq!(rows.num_rows(), 2_000_000);
}

async fn assert_fits(column: ArrayRef, properties: WriterPropertiesBuilder, most: usize) {
    let batch = RecordBatch::try_from_iter([("input", column)]).unwrap();
    let file = stock_file(&batch, properties.set_compression(Compression::SNAPPY).build());
    let (input, options) =
        import(Arc::new(Watched::default()), "wide", without_sizes(&file).into()).await;
    let (rows, heap) = peak(count_rows(input, options)).await;
    assert_eq!(rows, batch.num_rows());
    assert!(heap < most, "{heap}");
}

/// As DuckDB's, it does not say what its values expand to.
fn without_sizes(file: &[u8]) -> Vec<u8> {
    let metadata =
        ParquetMetaDataReader::new().parse_and_finish(&bytes::Bytes::copy_from_slice(file));
    let mut metadata = metadata.unwrap().into_builder();
    let mut groups = metadata.take_row_groups();
    for chunk in groups.iter_mut().flat_map(|it| it.columns_mut()) {
        *chunk =
            chunk.clone().into_builder().set_unencoded_byte_array_data_bytes(None).build().unwrap();
    }
    let mut file = file.to_vec();
    ParquetMetaDataWriter::new(&mut file, &metadata.set_row_groups(groups).build())
        .finish()
        .unwrap();
    file
}

fn in_struct(values: ArrayRef) -> ArrayRef {
    Arc::new(StructArray::try_from(vec![("data", values)]).unwrap())
}

fn one_wide_value_repeated() -> ArrayRef {
    Arc::new(BinaryArray::from_iter_values((0..3000).map(|_| vec![7; 60_000])))
}

#[tokio::test]
async fn a_wide_entry_of_a_nested_dictionary_comes_in_small_batches() {
    assert_fits(in_struct(one_wide_value_repeated()), WriterProperties::builder(), 3 * BUDGET)
        .await;
}

#[tokio::test]
async fn a_long_shared_prefix_comes_in_small_batches() {
    for column in [one_wide_value_repeated(), in_struct(one_wide_value_repeated())] {
        let deltas = WriterProperties::builder().set_dictionary_enabled(false);
        assert_fits(column, deltas.set_encoding(Encoding::DELTA_BYTE_ARRAY), 3 * BUDGET).await;
    }
}

#[tokio::test]
async fn huge_neighbours_in_a_struct_come_one_at_a_time() {
    let value = |row: usize| vec![row as u8; if row < 5000 { 8 } else { 6 << 20 }];
    let values = Arc::new(BinaryArray::from_iter_values((0..5020).map(value)));
    let properties = WriterProperties::builder().set_write_batch_size(1);
    assert_fits(in_struct(values), properties.set_dictionary_enabled(false), 4 * BUDGET).await;
}

#[tokio::test]
async fn a_burst_of_wide_values_in_a_struct_comes_in_small_batches() {
    let value = |row: usize| vec![row as u8; if row < 100_000 { 8 } else { 100_000 }];
    let values: ArrayRef = Arc::new(BinaryArray::from_iter_values((0..100_600).map(value)));
    let call = StructArray::try_from(vec![("data", values)]).unwrap();
    let batch = RecordBatch::try_from_iter([("call", Arc::new(call) as ArrayRef)]).unwrap();
    let properties = WriterProperties::builder().set_write_batch_size(8);
    let properties = properties.set_dictionary_enabled(false).set_compression(Compression::SNAPPY);
    let (input, options) =
        import(Arc::new(Watched::default()), "burst", stock_file(&batch, properties.build())).await;
    let (rows, heap) = peak(count_rows(input, options)).await;
    assert_eq!(rows, 100_600);
    assert!(heap < 2 * BUDGET, "{heap}");
}

/// The most that a writer holds, when its store is slow.
async fn writer_heap(batch: &RecordBatch, memory: usize) -> usize {
    let (store, options) =
        (Watched::with_latency(Duration::from_secs(5)), write_options(batch, memory));
    let (file, heap) = peak(async {
        let mut writer = FileWriter::new(store, "file".into(), &options).unwrap();
        for start in (0..batch.num_rows()).step_by(10_000) {
            writer.write(&batch.slice(start, 10_000.min(batch.num_rows() - start))).await.unwrap();
        }
        writer.finish().await.unwrap().unwrap()
    })
    .await;
    assert_eq!(file.rows as usize, batch.num_rows());
    heap
}

#[tokio::test(start_paused = true)]
async fn a_slow_store_holds_a_writer_to_its_budget() {
    let narrow = hashes(2_000_000);
    // Every row is a view of one value, so the batch is small and its file is not.
    let shared = BinaryViewArray::from_iter_values([vec![7; 100_000]]);
    let shared = arrow::compute::take(&shared, &UInt32Array::from(vec![0; 3000]), None).unwrap();
    let wide =
        RecordBatch::try_from_iter([("block", narrow["block"].slice(0, 3000)), ("blob", shared)])
            .unwrap();
    // These addresses repeat often enough for a dictionary, which then keeps growing.
    let skewed = (0..2_000_000).map(|row| if row % 2 == 0 { row } else { row % 100 });
    let skewed = arrow::compute::take(&narrow["hash"], &skewed.collect::<UInt32Array>(), None);
    let skewed = [("block", narrow["block"].clone()), ("address", skewed.unwrap())];
    let item = Arc::new(Field::new_list_field(DataType::Binary, true));
    let lists = ListArray::new(
        item,
        OffsetBuffer::from_repeated_length(4, 500_000),
        narrow["hash"].clone(),
        None,
    );
    let nested = [("block", narrow["block"].slice(0, 500_000)), ("topics", Arc::new(lists))];
    let [skewed, nested] =
        [skewed, nested].map(|columns| RecordBatch::try_from_iter(columns).unwrap());
    // Only a second lap shows that a dictionary pays, and then the chunk is written again.
    let laps = [40_000, 100_000, 250_000].map(|lap| {
        let picks: UInt32Array = (0..800_000).map(|row| row % lap).collect();
        let hashes = arrow::compute::take(&narrow["hash"], &picks, None).unwrap();
        [("block", narrow["block"].slice(0, 800_000)), ("hash", hashes)]
    });
    let mut random = Random::new(0);
    let blobs = BinaryViewArray::from_iter_values((0..600).map(|_| random.bytes(100_000)));
    let blobs = [("block", narrow["block"].slice(0, 600)), ("blob", Arc::new(blobs))];
    let others = laps.into_iter().chain([blobs]).map(RecordBatch::try_from_iter);
    let mut batches = vec![skewed, nested, narrow, wide];
    batches.extend(others.map(Result::unwrap));
    for (batch, memory) in batches.iter().flat_map(|batch| [(batch, 12 << 20), (batch, 32 << 20)]) {
        let heap = writer_heap(batch, memory).await;
        assert!(heap < memory, "{heap}");
    }
}

#[tokio::test(start_paused = true)]
async fn small_row_groups_do_not_pile_up_for_a_slow_store() {
    let numbers = Random::new(0).bytes(2_000_000);
    let numbers = numbers.as_chunks().0.iter().map(|pair| u16::from_le_bytes(*pair).into());
    let numbers: ArrayRef = Arc::new(Int32Array::from_iter_values(numbers));
    let batch = RecordBatch::try_from_iter([("block", numbers)]).unwrap();
    let store = Watched::with_latency(Duration::from_secs(5));
    let (file, heap) = peak(async {
        let options = write_options(&batch, 32 << 20);
        let mut writer = FileWriter::new(store, "file".into(), &options).unwrap();
        for start in (0..batch.num_rows()).step_by(10_000).cycle().take(2000) {
            writer.write(&batch.slice(start, 10_000)).await.unwrap();
        }
        writer.finish().await.unwrap().unwrap()
    })
    .await;
    assert!(file.bytes > 32 << 20 && heap < 18 << 20, "{heap} for a file of {}", file.bytes);
}

#[tokio::test(start_paused = true)]
async fn dictionaries_that_all_grow_at_once_stay_in_the_budget() {
    let narrow = hashes(400_000);
    let skewed = (0..400_000).map(|row| if row % 3 == 0 { row } else { row % 100 });
    let skewed = arrow::compute::take(&narrow["hash"], &skewed.collect::<UInt32Array>(), None);
    let skewed = arrow::compute::cast(&skewed.unwrap(), &DataType::BinaryView).unwrap();
    let mut heaps = Vec::new();
    for (count, memory) in
        [(4, 12), (6, 17), (10, 12), (10, 17), (16, 24), (30, 17), (30, 32), (100, 17)]
    {
        let columns = (0..count).map(|at| (format!("c{at}"), skewed.clone()));
        let columns = columns.chain([("block".to_owned(), narrow["block"].clone())]);
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        let batch = batch.slice(0, batch.num_rows().min(4_000_000 / count));
        heaps.push(writer_heap(&batch, memory << 20).await as f64 / (memory << 20) as f64);
    }
    assert!(heaps.iter().all(|share| *share < 1.0), "{heaps:.2?}");
}

/// The budget leaves out the footer, and what each column takes to try a dictionary.
#[tokio::test(start_paused = true)]
async fn five_hundred_columns_take_little_more_than_the_budget() {
    let (mut random, rows) = (Random::new(0), 30_000);
    let mut column = |at| {
        let numbers = random.bytes(8 * rows);
        let numbers = numbers.as_chunks().0.iter().map(|number| i64::from_le_bytes(*number) >> 24);
        (format!("c{at}"), Arc::new(Int64Array::from_iter_values(numbers)) as ArrayRef)
    };
    let block = ("block".to_owned(), hashes(rows as u32)["block"].clone());
    let batch = RecordBatch::try_from_iter((0..500).map(&mut column).chain([block])).unwrap();
    let heap = writer_heap(&batch, 32 << 20).await;
    assert!(heap < 40 << 20, "{heap}");
}
