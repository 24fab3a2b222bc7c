use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arrow::array::*;
use arrow::compute::{cast, concat_batches, take};
use arrow::datatypes::DataType;
use object_store::{ObjectStore, ObjectStoreExt};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use parquet::basic::{Encoding, PageType};
use parquet::file::metadata::{ParquetMetaDataOptions, ParquetMetaDataReader};
use parquet::file::statistics::Statistics;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use rebundle_columnar::{Error, FileWriter, Footer, WriteOptions, conform, target_schema};
use rebundle_model::BlockRange;

use crate::random::Random;
use crate::reader::{hashes, stock_read};
use crate::size::changing_table;
use crate::support::{Watched, import, own_file, read_all, write_options};

#[tokio::test]
async fn files_read_back_equal_through_both_readers() {
    for seed in 0..250 {
        let mut random = Random::new(seed);
        let rows = random.pick(&[1, 129, 512, 700, 3000, 9000, 9000, 140_000]);
        let depth = if rows > 9000 { 0 } else { 2 };
        let types: Vec<_> = (0..=random.up_to(2)).map(|_| random.ty(depth)).collect();
        let batch = random.batch(&types, rows);
        let (mut pieces, mut start) = (Vec::new(), 0);
        while start < rows {
            let length = random.pick(&[0, 1, 37, 3000, rows]).min(rows - start);
            pieces.push(batch.slice(start, length));
            start += length;
        }
        let options = write_options(&batch, random.pick(&[200_000, 24 << 20]));
        let (file, schema) = (own_file(&pieces, &options).await, target_schema(&options.columns));
        let expected = conform(&batch, &schema).unwrap();
        assert!(conform(&stock_read(file.clone()), &schema).unwrap() == expected, "{types:?}");
        let (input, scan) = import(Arc::new(Watched::default()), "file", file).await;
        let scanned = read_all(vec![input], scan).await.unwrap();
        assert!(conform(&scanned, &schema).unwrap() == expected, "{types:?}");
    }
}

#[tokio::test]
async fn a_file_has_field_ids_block_statistics_and_encodings_that_suit_its_data() {
    let unique = hashes(50_000).slice(10, 49_000);
    let repeated = UInt32Array::from_iter_values((0..49_000).map(|row| row * row % 1009));
    let repeated = take(&unique["hash"], &repeated, None).unwrap();
    let columns =
        [("block", unique["block"].clone()), ("a", unique["hash"].clone()), ("b", repeated)];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let file = own_file(std::slice::from_ref(&batch), &write_options(&batch, 24 << 20)).await;
    let footer = Footer::parse("file", &file, file.len() as u64).unwrap();

    assert_eq!(footer.block_bounds("block"), Some(BlockRange { start: 10, end: 49_010 }));
    assert_eq!(footer.schema().field(2).metadata()[PARQUET_FIELD_ID_META_KEY], "3");
    let chunks = footer.metadata().row_group(0).columns().iter();
    let dictionaries = chunks.map(|chunk| chunk.encodings_mask().is_set(Encoding::RLE_DICTIONARY));
    assert!(dictionaries.eq([false, false, true]));
    assert!(file.len() < 49_000 * 35, "{}", file.len());
}

/// Text that shares prefixes and repeats, of one width or of many, with nulls or without.
fn text(rng: &mut ChaCha8Rng, rows: usize) -> ArrayRef {
    let width =
        *[0, 1, 4, 8, 12, 13, 16, 20, 32, 33, 42, 66, 80, 81, 150, 300].choose(rng).unwrap();
    let (odd, null) = (*[0.0, 0.0, 0.001, 0.5].choose(rng).unwrap(), rng.random_range(-1.0..0.9));
    let (known, mut seen) = (*[0.0, 0.3, 0.95].choose(rng).unwrap(), vec![String::new()]);
    let value = |_| {
        let mut value = seen[seen.len() - 1].clone();
        if rng.random_bool(known) && seen.len() > 1 {
            value = seen[1..].choose(rng).unwrap().clone();
        } else {
            let width = if rng.random_bool(odd) { rng.random_range(0..=width) } else { width };
            value.truncate(rng.random_range(0..=width));
            value.extend((value.len()..width).map(|_| rng.random_range('a'..='p')));
            seen.push(value.clone());
        }
        (rng.random::<f64>() >= null).then_some(value)
    };
    Arc::new((0..rows).map(value).collect::<StringArray>())
}

#[tokio::test]
async fn text_and_binary_may_lie_differently_in_each_batch() {
    use DataType::*;
    for seed in 0..300 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut batches = Vec::new();
        for _ in 0..rng.random_range(1..4) {
            let (rows, mut start) = (rng.random_range(1..4000), 0);
            let all = text(rng, rows);
            while start < rows {
                let length = rng.random_range(1..=rows - start);
                let lie = |layout| cast(&all, layout).unwrap().slice(start, length);
                let mut bytes = lie([Binary, BinaryView, LargeBinary].choose(rng).unwrap());
                let width = all.as_string::<i32>().value(start).len().max(1) as i32;
                let fixed = cast(&lie(&Binary), &FixedSizeBinary(width)).unwrap();
                if !batches.is_empty() && fixed.null_count() == bytes.null_count() && rng.random() {
                    bytes = fixed;
                }
                let mut columns = [
                    ("block", Arc::new(UInt64Array::from(vec![7; length])) as ArrayRef),
                    ("text", lie([Utf8, Utf8View, LargeUtf8].choose(rng).unwrap())),
                    ("bytes", bytes),
                ];
                columns.shuffle(rng);
                batches.push(RecordBatch::try_from_iter(columns).unwrap());
                start += length;
            }
        }
        let options = write_options(&batches[0], *[200_000, 24 << 20].choose(rng).unwrap());
        let (file, schema) = (own_file(&batches, &options).await, target_schema(&options.columns));
        let expected: Vec<_> = batches.iter().map(|part| conform(part, &schema).unwrap()).collect();
        let expected = concat_batches(&schema, &expected).unwrap();
        assert!(conform(&stock_read(file), &schema).unwrap() == expected, "seed {seed}");
    }
}

/// Iceberg's readers skip a row group by its dictionary if these say that no page does without.
#[tokio::test]
async fn encoding_stats_tell_which_chunks_fell_back() {
    let batch = changing_table();
    let file = own_file(std::slice::from_ref(&batch), &write_options(&batch, 24 << 20)).await;
    let options = ParquetMetaDataOptions::new().with_encoding_stats_as_mask(false);
    let reader = ParquetMetaDataReader::new().with_metadata_options(Some(options));
    let metadata = reader.parse_and_finish(&file).unwrap();
    let pages = |column| {
        let stats = metadata.row_group(0).column(column).page_encoding_stats().unwrap();
        let mut kinds: Vec<_> = stats.iter().map(|kind| (kind.page_type, kind.encoding)).collect();
        kinds.sort();
        kinds
    };
    let indices = (PageType::DATA_PAGE, Encoding::RLE_DICTIONARY);
    let entries = (PageType::DICTIONARY_PAGE, Encoding::PLAIN);
    assert_eq!(pages(1), [(PageType::DATA_PAGE, Encoding::DELTA_BYTE_ARRAY), indices, entries]);
    assert_eq!(pages(2), [indices, entries]);
}

#[tokio::test]
async fn times_dates_short_decimals_and_booleans_have_bounds() {
    let numbers: ArrayRef = Arc::new(Int32Array::from(vec![Some(5), None, Some(-3), Some(9)]));
    let of = |ty| cast(&cast(&numbers, &DataType::Int64).unwrap(), &ty).unwrap();
    let batch = RecordBatch::try_from_iter([
        ("at", of(DataType::Timestamp(arrow::datatypes::TimeUnit::Microsecond, None))),
        ("long", of(DataType::Decimal128(18, 0))),
        ("day", cast(&numbers, &DataType::Date32).unwrap()),
        ("short", of(DataType::Decimal128(9, 0))),
        ("flag", of(DataType::Boolean)),
        ("block", Arc::new(Int32Array::from(vec![1; 4]))),
    ])
    .unwrap();
    let halves = [batch.slice(0, 3), batch.slice(3, 1)];
    let file = own_file(&halves, &write_options(&batch, 24 << 20)).await;
    let metadata = ParquetMetaDataReader::new().parse_and_finish(&file).unwrap();
    let long = Statistics::int64(Some(-3), Some(9), None, Some(1), false);
    let int = Statistics::int32(Some(-3), Some(9), None, Some(1), false);
    let flag = Statistics::boolean(Some(true), Some(true), None, Some(1), false);
    for (chunk, wanted) in
        metadata.row_group(0).columns().iter().zip([&long, &long, &int, &int, &flag])
    {
        let facts = |of: &Statistics| {
            (
                of.min_bytes_opt().map(Vec::from),
                of.max_bytes_opt().map(Vec::from),
                of.null_count_opt(),
            )
        };
        assert_eq!(facts(chunk.statistics().unwrap()), facts(wanted), "{}", chunk.column_path());
    }
}

#[tokio::test]
async fn no_rows_give_no_file() {
    let (store, batch) = (Arc::new(Watched::default()), hashes(0));
    let mut writer =
        FileWriter::new(store.clone(), "file".into(), &write_options(&batch, 0)).unwrap();
    writer.write(&batch).await.unwrap();
    assert_eq!(writer.finish().await.unwrap(), None);
    assert!(store.list_with_delimiter(None).await.unwrap().objects.is_empty());
}

#[tokio::test]
async fn a_row_outside_the_bundle_is_refused() {
    for (block, says) in [(Some(2000), "is 2000, outside"), (Some(-5), "is -5"), (None, "is null")]
    {
        let blocks = Arc::new(Int64Array::from(vec![Some(1000), block])) as ArrayRef;
        let batch = RecordBatch::try_from_iter([("block", blocks)]).unwrap();
        let blocks = BlockRange { start: 1000, end: 2000 };
        let options = WriteOptions { blocks, ..write_options(&batch, 1 << 20) };
        let mut writer =
            FileWriter::new(Arc::new(Watched::default()), "file".into(), &options).unwrap();
        let error = writer.write(&batch).await.unwrap_err();
        assert!(matches!(error, Error::Output(_)) && error.to_string().contains(says), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_is_dropped_or_loses_a_part_is_aborted() {
    let batch = hashes(400_000);
    for down in [false, true] {
        let store = Arc::new(Watched::default());
        store.down.store(down, Relaxed);
        let mut writer =
            FileWriter::new(store.clone(), "file".into(), &write_options(&batch, 8 << 20)).unwrap();
        let written = writer.write(&batch).await;
        if down {
            assert!(written.unwrap_err().is_transient());
            assert!(writer.finish().await.is_err(), "a part is missing");
        } else {
            drop(writer);
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert!(store.aborted.load(Relaxed));
        assert!(store.head(&"file".into()).await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn a_jobs_upload_in_parts_leaves_a_mark_for_collection() {
    let (batch, store) = (hashes(400_000), Arc::new(Watched::default()));
    let key = "tables/00000000-0000-0000-0000-000000000001/0/data/r.0.0/1-1/0.parquet";
    let options = write_options(&batch, 8 << 20);
    let mut writer = FileWriter::new(store.clone(), key.into(), &options).unwrap();
    writer.write(&batch).await.unwrap();
    writer.finish().await.unwrap();
    store.head(&format!("{key}{}", rebundle_model::layout::BEGUN).into()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_file_that_the_store_completes_without_one_of_its_parts_fails() {
    let (batch, store) = (hashes(400_000), Watched { loses_parts: true, ..Watched::default() });
    let options = write_options(&batch, 8 << 20);
    let mut writer = FileWriter::new(Arc::new(store), "file".into(), &options).unwrap();
    writer.write(&batch).await.unwrap();
    assert!(matches!(writer.finish().await, Err(Error::Store { .. })));
}

#[tokio::test(start_paused = true)]
async fn all_parts_of_a_file_but_the_last_have_one_size() {
    for memory in [8 << 20, 32 << 20] {
        let (batch, store) = (hashes(400_000), Watched::with_latency(Duration::from_millis(50)));
        let options = write_options(&batch, memory);
        let mut writer = FileWriter::new(store.clone(), "file".into(), &options).unwrap();
        for _ in 0..4 {
            writer.write(&batch).await.unwrap();
        }
        let file = writer.finish().await.unwrap().unwrap();
        let sizes = store.part_sizes.lock().unwrap();
        let (last, others) = sizes.split_last().unwrap();
        assert!(others.len() > 1 && others.iter().all(|size| *size == sizes[0]), "{sizes:?}");
        assert!(sizes[0] >= 5 << 20 && (1..=sizes[0]).contains(last), "{sizes:?}");
        assert_eq!(sizes.iter().sum::<usize>() as u64, file.bytes);
    }
}
