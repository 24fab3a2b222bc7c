use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arrow::array::*;
use arrow::buffer::BooleanBuffer;
use arrow::compute::{cast, concat_batches, filter_record_batch};
use arrow::datatypes::{DataType, Int64Type, Schema, UInt32Type};
use arrow::util::display::ArrayFormatter;
use futures::FutureExt;
use parquet::arrow::ArrowSchemaConverter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::{Compression, Encoding, Type};
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterVersion};
use rebundle_columnar::{
    ColumnPredicate, Footer, Input, Keep, Route, Scan, ScanOptions, conform, scan_schema, unify,
};
use rebundle_model::schema::Columns;
use rebundle_model::{BlockRange, Span};
use tokio::time::Instant;

use crate::random::Random;
use crate::support::{Watched, import, read_all, stock_file};

pub fn properties(random: &mut Random, schema: &Schema) -> WriterProperties {
    use Compression::*;
    use Encoding::*;
    let codecs = [
        UNCOMPRESSED,
        SNAPPY,
        LZ4,
        LZ4_RAW,
        GZIP(Default::default()),
        BROTLI(Default::default()),
        ZSTD(Default::default()),
    ];
    let mut properties = WriterProperties::builder()
        .set_writer_version(random.pick(&[WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0]))
        .set_max_row_group_row_count(random.pick(&[Some(150), Some(1000), None]))
        .set_write_batch_size(random.pick(&[7, 1024]))
        .set_data_page_size_limit(random.pick(&[500, 5000, 1 << 20]))
        .set_dictionary_page_size_limit(random.pick(&[300, 1 << 20]))
        .set_write_page_header_statistics(random.pick(&[false, true]))
        .set_statistics_enabled(random.pick(&[EnabledStatistics::None, EnabledStatistics::Page]));
    for column in ArrowSchemaConverter::new().convert(schema).unwrap().columns() {
        let encodings: &[_] = match column.physical_type() {
            Type::BOOLEAN => &[PLAIN, RLE],
            Type::INT32 | Type::INT64 => &[PLAIN, DELTA_BINARY_PACKED, BYTE_STREAM_SPLIT],
            Type::BYTE_ARRAY => &[PLAIN, PLAIN, DELTA_BYTE_ARRAY, DELTA_LENGTH_BYTE_ARRAY],
            Type::FIXED_LEN_BYTE_ARRAY => &[PLAIN, DELTA_BYTE_ARRAY, BYTE_STREAM_SPLIT],
            _ => &[PLAIN, BYTE_STREAM_SPLIT],
        };
        properties = properties
            .set_column_compression(column.path().clone(), random.pick(&codecs))
            .set_column_dictionary_enabled(column.path().clone(), random.pick(&[false, true]))
            .set_column_encoding(column.path().clone(), random.pick(encodings));
    }
    properties.build()
}

pub fn stock_read(file: bytes::Bytes) -> RecordBatch {
    let builder = ParquetRecordBatchReaderBuilder::try_new(file).unwrap();
    let schema = builder.schema().clone();
    concat_batches(&schema, &builder.build().unwrap().map(Result::unwrap).collect::<Vec<_>>())
        .unwrap()
}

/// Passes about one value in `one_in`, of any type, and no null.
pub fn lot(values: &ArrayRef, one_in: u64) -> BooleanBuffer {
    let (shown, nulls) =
        (ArrayFormatter::try_new(values, &Default::default()).unwrap(), values.logical_nulls());
    let draw =
        |row| BuildHasherDefault::<DefaultHasher>::new().hash_one(shown.value(row).to_string());
    BooleanBuffer::collect_bool(values.len(), |row| {
        nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) && draw(row) % one_in == 0
    })
}

#[tokio::test]
async fn scans_equal_the_stock_reader() {
    for seed in 0..400 {
        let mut random = Random::new(seed);
        let types: Vec<_> = (0..=random.up_to(3)).map(|_| random.ty(2)).collect();
        let (store, mut inputs, mut files) = (Arc::new(Watched::default()), Vec::new(), Vec::new());
        for index in 0..=random.up_to(2) {
            let rows = random.pick(&[0, 1, 100, 2500, 2500]);
            let batch = random.batch(&types, rows);
            let file = stock_file(&batch, properties(&mut random, &batch.schema()));
            inputs.push(import(store.clone(), &format!("{index}"), file.clone()).await.0);
            files.push(stock_read(file));
        }
        let columns = unify(files.iter().map(|file| ("", file.schema_ref().as_ref()))).unwrap();
        let schema = scan_schema(&Columns::Imported(columns)).unwrap();
        let files: Vec<_> = files.iter().map(|file| conform(file, &schema).unwrap()).collect();
        let all = concat_batches(&schema, &files).unwrap();

        for _ in 0..3 {
            let mut projection: Vec<_> =
                (0..all.num_columns()).filter(|_| random.up_to(3) > 0).collect();
            let turn = random.up_to(projection.len());
            projection.rotate_left(turn);
            let start = random.up_to(all.num_rows()) * random.up_to(1);
            let rows = (all.num_rows() - start).min(random.up_to(8000));
            let blocks = random.pick(&[None, Some(BlockRange { start: 1000, end: 2000 })]);
            let (tested, one_in) =
                (random.up_to(all.num_columns() - 1), random.pick(&[2, 20, 900]));
            let predicate = ColumnPredicate::new(schema.fields()[tested].clone(), move |values| {
                Ok(lot(&values, one_in))
            });
            let predicates = Vec::from_iter(random.pick(&[None, Some(predicate)]));
            let is_tested = !predicates.is_empty();
            let projected = Arc::new(schema.project(&projection).unwrap());
            let options = ScanOptions {
                routes: vec![Route { schema: projected.clone(), predicates }],
                keep: blocks.map(|blocks| Keep { column: "block".into(), blocks }),
                span: Some(Span { start: start as u64, end: (start + rows) as u64 }),
                memory: random.pick(&[1000, 100_000, 64 << 20]),
                batch_rows: random.pick(&[13, 1000, 8192]),
                ..ScanOptions::new(projected)
            };
            let expected = all.slice(start, rows);
            let block = cast(&expected["block"], &DataType::Int64).unwrap();
            let kept = |block| blocks.is_none() || (1000..2000).contains(&block);
            let kept = BooleanArray::from_unary(block.as_primitive::<Int64Type>(), kept);
            let drawn = lot(expected.column(tested), one_in);
            let kept = if is_tested { kept.values() & &drawn } else { kept.values().clone() };
            let kept = BooleanArray::new(kept, None);
            let expected =
                filter_record_batch(&expected.project(&projection).unwrap(), &kept).unwrap();
            assert!(read_all(inputs.clone(), options).await.unwrap() == expected, "{types:?}");
        }
    }
}

/// `block` counts the rows, and `hash` is 32 random bytes.
pub fn hashes(rows: u32) -> RecordBatch {
    let mut random = Random::new(1);
    let hashes =
        BinaryArray::from_iter_values((0..rows).map(|_| random.bytes(32)).collect::<Vec<_>>());
    let blocks = UInt32Array::from_iter_values(0..rows);
    RecordBatch::try_from_iter([
        ("block", Arc::new(blocks) as ArrayRef),
        ("hash", Arc::new(hashes)),
    ])
    .unwrap()
}

pub async fn import_hashes(
    store: &Arc<Watched>,
    rows: u32,
    group_rows: usize,
) -> (Input, ScanOptions) {
    let properties = WriterProperties::builder().set_max_row_group_row_count(Some(group_rows));
    let imported =
        import(store.clone(), "hashes", stock_file(&hashes(rows), properties.build())).await;
    store.reads.store(0, Relaxed);
    imported
}

#[tokio::test]
async fn positions_count_rows_that_were_filtered_out_or_never_read() {
    let (input, mut options) = import_hashes(&Arc::default(), 1000, 100).await;
    options.keep =
        Some(Keep { column: "block".into(), blocks: BlockRange { start: 150, end: 420 } });
    options.prune = Some(Arc::new(|group| group.ordinal() == Some(2)));
    options.span = Some(Span { start: 0, end: u64::MAX });
    let (mut scan, mut seen) = (Scan::start(vec![input], options), Vec::new());
    while let Some(next) = scan.next().await.unwrap() {
        seen.push((next.batch.num_rows(), next.position));
    }
    assert_eq!(seen, [(50, 200), (100, 400), (20, 500), (0, 1000)]);
}

#[tokio::test]
async fn a_tested_batch_can_be_cut_at_any_position() {
    let (input, mut options) = import_hashes(&Arc::default(), 100_000, 70_000).await;
    let predicate =
        ColumnPredicate::new(options.schema.fields()[1].clone(), |hashes| Ok(lot(&hashes, 7)));
    let route = Route { schema: options.schema.clone(), predicates: vec![predicate] };
    (options.routes, options.batch_rows) = (vec![route], 1000);
    let (mut scan, mut rows) = (Scan::start(vec![input], options), Vec::new());
    while let Some(next) = scan.next().await.unwrap() {
        let positions = next.batch["block"].as_primitive::<UInt32Type>().values();
        for (row, position) in positions.iter().map(|position| u64::from(*position)).enumerate() {
            assert_eq!([position, position + 1].map(|at| next.rows_before(at)), [row, row + 1]);
            assert_eq!(next.position_after(row), position);
        }
        assert_eq!(next.position_after(positions.len()), next.position);
        rows.extend_from_slice(positions);
    }
    let all = cast(&hashes(100_000)["hash"], &DataType::BinaryView).unwrap();
    assert!(rows.into_iter().eq(lot(&all, 7).set_indices_u32()));
}

#[tokio::test]
async fn large_dictionaries_of_any_width_give_the_rows_that_pass() {
    let mut random = Random::new(5);
    for widths in [&[20][..], &[32], &[50], &[0, 5, 32, 160]] {
        let entry = |_| {
            let width = random.pick(widths);
            random.bytes(width)
        };
        let entries: Vec<_> = (0..30_000).map(entry).collect();
        let value = |_| entries.get(random.up_to(31_000));
        let values: ArrayRef = Arc::new((0..150_000).map(value).collect::<BinaryViewArray>());
        let blocks: ArrayRef = Arc::new(UInt32Array::from_iter_values(0..150_000));
        let all = RecordBatch::try_from_iter([("block", blocks), ("value", values)]).unwrap();
        let file = stock_file(&all, Default::default());
        let (input, options) = import(Arc::new(Watched::default()), "file", file).await;
        for (tested, one_in, memory) in
            [(0, 1, 64 << 20), (0, 3, 1 << 20), (1, 2, 64 << 20), (1, 50, 8 << 20)]
        {
            let field = options.schema.fields()[tested].clone();
            let predicates =
                vec![ColumnPredicate::new(field, move |values| Ok(lot(&values, one_in)))];
            let routes = vec![Route { schema: options.schema.clone(), predicates }];
            let read =
                read_all(vec![input.clone()], ScanOptions { routes, memory, ..options.clone() });
            let passing = BooleanArray::new(lot(all.column(tested), one_in), None);
            let expected = filter_record_batch(&all, &passing).unwrap();
            assert!(read.await.unwrap().columns() == expected.columns(), "{widths:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_is_interrupted_and_stopped_early_loses_no_row() {
    let store = Watched::with_latency(Duration::from_millis(30));
    let (input, options) = import_hashes(&store, 100_000, 60_000).await;
    let mut scan = Scan::start(vec![input], ScanOptions { memory: 1 << 20, ..options });
    let (mut blocks, mut position) = (Vec::<u32>::new(), 0);
    scan.stop_at(70_001);
    while position < 70_001 {
        match tokio::time::timeout(Duration::from_millis(7), scan.next()).await {
            Ok(next) => {
                let read = next.unwrap().unwrap();
                blocks.extend(read.batch["block"].as_primitive::<UInt32Type>().values());
                position = read.position;
                assert_eq!(position, blocks.len() as u64);
            }
            Err(_) => assert!(scan.next().now_or_never().is_none()),
        }
    }
    assert!(scan.next().await.unwrap().is_none());
    assert!(blocks.into_iter().eq(0..70_001));
}

#[tokio::test(start_paused = true)]
async fn requests_are_few_and_overlap() {
    let latency = Duration::from_millis(30);
    for (rows, group_rows, most_reads, round_trips) in [(10_000, 100, 1, 1), (400_000, 2000, 6, 2)]
    {
        let store = Watched::with_latency(latency);
        let (input, options) = import_hashes(&store, rows, group_rows).await;
        let started = Instant::now();
        assert_eq!(read_all(vec![input], options).await.unwrap().num_rows(), rows as usize);
        assert!(store.reads.load(Relaxed) <= most_reads, "{:?}", store.reads);
        assert_eq!(started.elapsed(), latency * round_trips);
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_started_early_waits_for_nothing_and_fetches_only_its_columns() {
    let store = Watched::with_latency(Duration::from_millis(30));
    let (input, options) = import_hashes(&store, 400_000, 100_000).await;
    let (bytes, schema) = (input.file.bytes, Arc::new(options.schema.project(&[0]).unwrap()));
    let mut scan = Scan::start(vec![input], ScanOptions::new(schema));
    tokio::time::sleep(Duration::from_secs(1)).await;
    let started = Instant::now();
    while scan.next().await.unwrap().is_some() {}
    assert_eq!(started.elapsed(), Duration::ZERO);
    assert!(scan.fetched_bytes() < bytes / 4);
}

#[tokio::test]
async fn files_that_spell_their_columns_differently_read_as_one_source() {
    let old = RecordBatch::try_from_iter([
        ("block", Arc::new(Int16Array::from(vec![1])) as ArrayRef),
        ("hash", Arc::new(FixedSizeBinaryArray::try_from_iter([b"ab"].iter()).unwrap())),
    ]);
    let new = RecordBatch::try_from_iter([
        ("hash", Arc::new(LargeBinaryArray::from_vec(vec![b"cde"])) as ArrayRef),
        ("note", Arc::new(StringArray::from(vec!["x"]))),
        ("block", Arc::new(UInt32Array::from(vec![4_000_000_000]))),
    ]);
    let (store, files) =
        (Arc::new(Watched::default()), [("a b%.parquet", old.unwrap()), ("c", new.unwrap())]);
    let mut inputs = Vec::new();
    for (name, batch) in &files {
        inputs.push(import(store.clone(), name, stock_file(batch, Default::default())).await.0);
    }
    let columns =
        unify(files.iter().map(|(name, batch)| (*name, batch.schema_ref().as_ref()))).unwrap();
    let options = ScanOptions::new(scan_schema(&Columns::Imported(columns)).unwrap());
    let all = read_all(inputs, options).await.unwrap();
    assert_eq!(all["block"].as_ref(), &Int64Array::from(vec![1, 4_000_000_000]));
    assert_eq!(all["hash"].as_ref(), &BinaryViewArray::from(vec![&b"ab"[..], b"cde"]));
    assert_eq!(all["note"].as_ref(), &StringViewArray::from(vec![None, Some("x")]));
}

#[test]
fn statistics_give_block_bounds_only_where_they_prove_them() {
    let bounds = |blocks: ArrayRef, statistics| {
        let batch = RecordBatch::try_from_iter([("block", blocks)]).unwrap();
        let file = stock_file(
            &batch,
            WriterProperties::builder().set_statistics_enabled(statistics).build(),
        );
        Footer::parse("file", &file, file.len() as u64).unwrap().block_bounds("block")
    };
    let large = Arc::new(UInt32Array::from(vec![4_000_000_000, 7]));
    assert_eq!(
        bounds(large.clone(), EnabledStatistics::Chunk),
        Some(BlockRange { start: 7, end: 4_000_000_001 })
    );
    assert_eq!(bounds(large, EnabledStatistics::None), None);
    for (other, end) in [(300, Some(301)), (-1, None), (1 << 70, None)] {
        let decimals = arrow::array::Decimal128Array::from(vec![7, other]);
        let decimals = Arc::new(decimals.with_precision_and_scale(38, 0).unwrap());
        let expected = end.map(|end| BlockRange { start: 7, end });
        assert_eq!(bounds(decimals, EnabledStatistics::Chunk), expected);
    }
    for blocks in [vec![], vec![Some(1), None], vec![Some(-1), Some(5)]] {
        assert_eq!(bounds(Arc::new(Int64Array::from(blocks)), EnabledStatistics::Chunk), None);
    }
}

#[tokio::test]
async fn a_short_page_of_deltas_takes_no_room_for_a_full_batch() {
    let numbers: ArrayRef = Arc::new(Int64Array::from(vec![1, 2, 3, 4]));
    let batch = RecordBatch::try_from_iter([("block", numbers)]).unwrap();
    let deltas = (WriterProperties::builder().set_dictionary_enabled(false))
        .set_encoding(Encoding::DELTA_BINARY_PACKED);
    let file = stock_file(&batch, deltas.build());
    let input = import(Arc::new(Watched::default()), "0", file).await.0;
    let mut scan = Scan::start(vec![input], ScanOptions::new(batch.schema()));
    let read = scan.next().await.unwrap().unwrap().batch;
    assert_eq!(read.columns(), batch.columns());
    assert!(read.get_array_memory_size() < 1000, "{}", read.get_array_memory_size());
}

#[test]
fn a_footer_shows_whether_row_groups_share_their_blocks() {
    let shuffles = |block: fn(i64) -> i64| {
        let blocks: ArrayRef = Arc::new(Int64Array::from_iter_values((0..4000).map(block)));
        let properties = WriterProperties::builder().set_max_row_group_row_count(Some(500));
        let file = stock_file(
            &RecordBatch::try_from_iter([("block", blocks)]).unwrap(),
            properties.build(),
        );
        Footer::parse("file", &file, file.len() as u64).unwrap().shuffles_blocks("block")
    };
    assert!(shuffles(|row| row * 7919 % 1000) && shuffles(|row| row % 2000 / 2));
    assert!(!shuffles(|row| row / 4) && !shuffles(|row| 1000 - row / 4));
    assert!(!shuffles(|row| row / 2000) && !shuffles(|_| 5));
}
