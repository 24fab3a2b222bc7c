//! Whatever the data, a file is about as small as the stock writer's with zstd level 1.

use std::fmt::Display;
use std::sync::Arc;

use arrow::array::*;
use arrow::compute::{cast, concat, nullif, take};
use arrow::datatypes::DataType;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use rebundle_columnar::{FileWriter, Footer, MinEntries, conform, target_schema};

use crate::reader::stock_read;
use crate::support::{own_file, stock_file, write_options};

const ROWS: usize = 200_000;

/// Makes so many values, nearly all of which differ.
type Kind = fn(&mut ChaCha8Rng, usize) -> ArrayRef;
/// Says which of those values a row has.
type Order = fn(&mut ChaCha8Rng, usize) -> usize;

fn binary<T: AsRef<[u8]>>(count: usize, value: impl FnMut(usize) -> T) -> ArrayRef {
    Arc::new(BinaryViewArray::from_iter_values((0..count).map(value)))
}

fn text(count: usize, value: impl FnMut(usize) -> String) -> ArrayRef {
    Arc::new(StringViewArray::from_iter_values((0..count).map(value)))
}

fn longs(count: usize, value: impl FnMut(usize) -> i64) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values((0..count).map(value)))
}

fn doubles(count: usize, value: impl FnMut(usize) -> f64) -> ArrayRef {
    Arc::new(Float64Array::from_iter_values((0..count).map(value)))
}

/// Of any size from one byte to eight.
fn amount(rng: &mut ChaCha8Rng) -> i64 {
    (rng.random::<u64>() >> rng.random_range(1..56)) as i64
}

const KINDS: [(&str, Kind); 14] = [
    ("hashes", |rng, count| binary(count, |_| rng.random::<[u8; 32]>())),
    ("addresses", |rng, count| binary(count, |_| rng.random::<[u8; 20]>())),
    ("words", |rng, count| binary(count, |_| [&[0; 24], &amount(rng).to_be_bytes()[..]].concat())),
    ("hex", |rng, count| text(count, |_| const_hex::encode_prefixed(rng.random::<[u8; 20]>()))),
    ("numerals", |rng, count| text(count, |_| amount(rng).to_string())),
    ("links", |rng, count| {
        text(count, |at| format!("ipfs://collection-{}/{at}.json", rng.random_range(0..40)))
    }),
    ("counters", |_, count| longs(count, |at| at as i64)),
    ("ints", |rng, count| {
        Arc::new(Int32Array::from_iter_values((0..count).map(|_| rng.random_range(0..1 << 20))))
    }),
    ("longs", |rng, count| longs(count, |_| rng.random())),
    ("amounts", |rng, count| longs(count, |_| amount(rng))),
    ("round longs", |rng, count| longs(count, |_| rng.random_range(0..1 << 20) << 32)),
    ("doubles", |rng, count| doubles(count, |_| rng.random())),
    ("prices", |rng, count| doubles(count, |_| f64::from(rng.random_range(0..1 << 20)) / 100.0)),
    ("decimals", |rng, count| {
        cast(&longs(count, |_| amount(rng)), &DataType::Decimal128(38, 6)).unwrap()
    }),
];

const ORDERS: [(&str, Order); 15] = [
    ("distinct", |_, row| row),
    ("one value", |_, _| 0),
    ("short runs", |_, row| row / 3),
    ("long runs", |_, row| row / 500),
    ("four values", |rng, _| rng.random_range(0..4)),
    ("a thousand values", |rng, _| rng.random_range(0..1000)),
    ("50,000 values", |rng, _| rng.random_range(0..50_000)),
    ("skewed", |rng, _| (ROWS as f64).powf(rng.random()) as usize - 1),
    ("rare exceptions", |rng, row| if rng.random_bool(0.02) { row } else { 0 }),
    ("runs that return", |_, row| (row / 20).pow(2) % 1009),
    ("a cycle of 5,000", |_, row| row % 5000),
    ("a cycle of 60,000", |_, row| row % 60_000),
    ("few, then distinct", |rng, row| if row < ROWS / 2 { rng.random_range(0..100) } else { row }),
    ("distinct, then few", |rng, row| if row < ROWS / 10 { row } else { rng.random_range(0..100) }),
    ("one, then a cycle", |_, row| if row < ROWS / 2 { 0 } else { row % 20_000 }),
];

/// A column of each kind whose chunk begins with a dictionary and ends without, and one that is
/// written again with a dictionary.
pub fn changing_table() -> RecordBatch {
    let (rng, rows) = (&mut ChaCha8Rng::seed_from_u64(3), 40_000);
    let orders: [UInt32Array; 2] = [
        (0..rows).map(|row| if row < rows / 2 { rng.random_range(0..100) } else { row }).collect(),
        (0..rows).map(|_| rng.random_range(0..5000)).collect(),
    ];
    let kinds = KINDS.map(|(_, make)| make(rng, rows as usize));
    let ordered = |values| orders.iter().map(move |picks| take(values, picks, None).unwrap());
    table(kinds.iter().map(ArrayRef::as_ref).flat_map(ordered).collect())
}

fn table(columns: Vec<ArrayRef>) -> RecordBatch {
    let block = ("block".to_owned(), longs(columns[0].len(), |_| 7));
    let columns = columns.into_iter().enumerate().map(|(at, column)| (format!("c{at}"), column));
    RecordBatch::try_from_iter([block].into_iter().chain(columns)).unwrap()
}

/// Our file's size over the stock writer's, give or take 4 KB. Ours must read back equal.
async fn size_ratio(columns: Vec<ArrayRef>) -> f64 {
    let (rows, batch) = (columns[0].len(), table(columns));
    let options = write_options(&batch, 24 << 20);
    let schema = target_schema(&options.columns);
    let batch = conform(&batch, &schema).unwrap();

    let starts = (0..rows).step_by(3000);
    let pieces: Vec<_> = starts.map(|start| batch.slice(start, 3000.min(rows - start))).collect();
    let own = own_file(&pieces, &options).await;
    assert!(conform(&stock_read(own.clone()), &schema).unwrap() == batch);
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::try_new(1).unwrap()))
        .set_statistics_enabled(EnabledStatistics::Chunk);
    own.len() as f64 / (stock_file(&batch, properties.build()).len() + 4000) as f64
}

async fn assert_small(shapes: impl IntoIterator<Item = (impl Display, Vec<ArrayRef>)>) {
    let start = |(name, columns)| (name, tokio::spawn(size_ratio(columns)));
    let mut largest = 0.0;
    for (name, ratio) in shapes.into_iter().map(start).collect::<Vec<_>>() {
        let ratio = ratio.await.unwrap();
        println!("{ratio:5.2} {name}");
        largest = ratio.max(largest);
    }
    assert!(largest <= 1.1, "{largest:.2}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_kind_of_value_in_every_order_is_small() {
    let (rng, mut shapes) = (&mut ChaCha8Rng::seed_from_u64(1), Vec::new());
    for (kind, make) in KINDS {
        let values = make(rng, ROWS);
        for (order, pick) in ORDERS {
            let picks = UInt32Array::from_iter_values((0..ROWS).map(|row| pick(rng, row) as u32));
            let column = take(&values, &picks, None).unwrap();
            shapes.push((format!("{kind}: {order}"), vec![column]));
        }
    }
    assert_small(shapes).await;
}

#[tokio::test]
async fn nulls_wide_values_and_wide_rows_are_small() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    let [(_, hashes), _, _, (_, hex), ..] = KINDS;
    let cycle = |values: ArrayRef, rows: u32| {
        let picks = UInt32Array::from_iter_values((0..rows).map(|row| row % values.len() as u32));
        take(&values, &picks, None).unwrap()
    };
    let holed = |values: ArrayRef, is_null: &mut dyn FnMut(usize) -> bool| {
        nullif(&values, &(0..values.len()).map(is_null).collect()).unwrap()
    };
    let noise = |rng: &mut ChaCha8Rng, bytes| rng.random_iter().take(bytes).collect::<Vec<u8>>();
    let code = noise(rng, 20_000);
    let varied = |rng: &mut ChaCha8Rng| [&noise(rng, 100), &code[..], &noise(rng, 100)].concat();
    let shapes = [
        ("half null", vec![holed(cycle(hashes(rng, 5000), 200_000), &mut |_| rng.random())]),
        ("nearly all null", vec![holed(hashes(rng, ROWS), &mut |_| rng.random_bool(0.999))]),
        ("null at first", vec![holed(cycle(hashes(rng, 900), 200_000), &mut |row| row < 150_000)]),
        ("noise, then text", {
            let text = cast(&hex(rng, 5000), &DataType::BinaryView).unwrap();
            vec![concat(&[&hashes(rng, 500), &text]).unwrap()]
        }),
        ("wide values", vec![binary(300, |_| noise(rng, 20_000))]),
        ("wide values that return", vec![cycle(binary(100, |_| noise(rng, 20_000)), 1000)]),
        ("wide values that are alike", vec![binary(1000, |_| varied(rng))]),
        ("wide rows", {
            let columns = KINDS.iter().cycle().zip(1..=100);
            columns.map(|((_, make), n)| cycle(make(rng, 150 * n), 15_000)).collect()
        }),
    ];
    assert_small(shapes).await;
}

#[tokio::test]
async fn a_chunk_changes_its_encoding_with_its_values() {
    let batch = changing_table();
    let file = own_file(std::slice::from_ref(&batch), &write_options(&batch, 24 << 20)).await;
    let footer = Footer::parse("file", &file, file.len() as u64).unwrap();
    let has = |column, encoding| {
        footer.metadata().row_group(0).column(column).encodings_mask().is_set(encoding)
    };
    assert!(has(1, Encoding::RLE_DICTIONARY) && has(1, Encoding::DELTA_BYTE_ARRAY));
    assert!(has(2, Encoding::RLE_DICTIONARY) && !has(2, Encoding::DELTA_BYTE_ARRAY));
}

#[tokio::test]
async fn a_later_file_keeps_its_dictionary_only_while_values_come_back() {
    let addresses = KINDS[1].1(&mut ChaCha8Rng::seed_from_u64(1), 9000);
    let has_dictionary = async |rows: u32, distinct: u32, learnt: &MinEntries| {
        let picks = UInt32Array::from_iter_values((0..rows).map(|row| row % distinct));
        let batch = table(vec![take(&addresses, &picks, None).unwrap()]);
        let (store, options) = (Arc::new(InMemory::new()), write_options(&batch, 24 << 20));
        let writer = FileWriter::new(store.clone(), "file".into(), &options).unwrap();
        let mut writer = writer.with_min_entries(learnt.clone());
        writer.write(&batch).await.unwrap();
        writer.finish().await.unwrap();
        let file = store.get(&"file".into()).await.unwrap().bytes().await.unwrap();
        let metadata = ParquetMetaDataReader::new().parse_and_finish(&file).unwrap();
        metadata.row_group(0).column(1).dictionary_page_offset().is_some()
    };
    let learnt = MinEntries::default();
    assert!(!has_dictionary(4000, 5000, &learnt).await);
    assert!(has_dictionary(40_000, 5000, &learnt).await);
    assert!(has_dictionary(4000, 5000, &learnt).await, "its first values alone made it give up");
    has_dictionary(9000, 9000, &learnt).await;
    assert!(!has_dictionary(4000, 5000, &learnt).await);
}
