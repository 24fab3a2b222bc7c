use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{ArrayRef, AsArray, BinaryArray, Int64Array, ListArray, RecordBatch};
use arrow::datatypes::{DataType, Int64Type};
use object_store::ObjectStoreExt;
use parquet::file::metadata::ParquetMetaDataReader;
use rebundle_columnar::{Error, FileWriter, Footer, Scan, ScanOptions};

use crate::heap::peak;
use crate::random::Random;
use crate::reader::{hashes, import_hashes, properties};
use crate::support::{Watched, import, own_file, read_all, stock_file, write_options};

/// Without page checksums, a changed value cannot be told from a true one. All else can.
#[tokio::test]
async fn damaged_files_give_an_error_or_valid_arrays_of_the_right_length() {
    let mut refused = 0;
    for seed in 0..150 {
        let mut random = Random::new(seed);
        let types = [random.pick(&[DataType::Binary, DataType::Utf8]), random.ty(2)];
        let batch = random.batch(&types, 120);
        let file = stock_file(&batch, properties(&mut random, &batch.schema()));
        let store = Arc::new(Watched::default());
        let (mut input, options) = import(store.clone(), "file", file.clone()).await;
        for _ in 0..60 {
            let mut damaged = file.to_vec();
            let at = random.up_to(damaged.len() - 5);
            let noise = random.bytes(1);
            let bytes: &[u8] =
                random.pick(&[&noise[..], &noise, &[0], &[0xfe, 0xff, 0xff, 0xff, 0x07]]);
            damaged[at..][..bytes.len()].copy_from_slice(bytes);
            input.file.etag =
                store.put(&"file".into(), damaged.into()).await.unwrap().e_tag.unwrap();
            let (result, heap) = peak(read_all(vec![input.clone()], options.clone())).await;
            assert!(heap < 300 << 20, "{heap} bytes after damage at {at}");
            match result {
                Ok(read) => assert_eq!(read.num_rows(), batch.num_rows()),
                Err(error) => refused += usize::from(!error.is_transient()),
            }
        }
    }
    assert!(refused > 2000, "{refused}");
}

#[tokio::test]
async fn a_flipped_bit_in_any_page_of_our_own_files_fails_its_checksum() {
    let mut random = Random::new(1);
    let lists = (0..500).map(|row| Some([Some(row % 7), Some(row)]));
    let columns: [(&str, ArrayRef); 4] = [
        ("block", Arc::new(Int64Array::from_iter_values(0..500))),
        ("hash", Arc::new(BinaryArray::from_iter_values((0..500).map(|_| random.bytes(32))))),
        ("few", Arc::new(BinaryArray::from_iter_values((0..500).map(|row| [(row % 3) as u8; 20])))),
        ("nested", Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(lists))),
    ];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let file = own_file(std::slice::from_ref(&batch), &write_options(&batch, 16 << 20)).await;
    let metadata = ParquetMetaDataReader::new().parse_and_finish(&file).unwrap();
    for chunk in metadata.row_group(0).columns() {
        let (start, length) = chunk.byte_range();
        let dictionary_end = chunk.dictionary_page_offset().map(|_| chunk.data_page_offset());
        for end in dictionary_end.map(|end| end as u64).into_iter().chain([start + length]) {
            let mut damaged = file.to_vec();
            damaged[end as usize - 1] ^= 1;
            let (input, options) = import(Arc::new(Watched::default()), "f", damaged.into()).await;
            let error = read_all(vec![input], options).await.unwrap_err().to_string();
            assert!(error.contains("fails its checksum"), "{}: {error}", chunk.column_path());
        }
    }
}

/// Writers on the JVM also name that encoding for the levels that a column does not have.
#[tokio::test]
async fn obsolete_levels_are_refused_only_where_a_column_has_levels() {
    let nulls = BinaryArray::from(vec![Some(&b"a"[..]), None, Some(b"b")]);
    let batch = RecordBatch::try_from_iter([("value", Arc::new(nulls) as _)]).unwrap();
    let file = stock_file(&batch, Default::default());
    // In Thrift: the encodings of the definition and the repetition levels, both RLE.
    let at = file.windows(4).position(|bytes| bytes == [0x15, 6, 0x15, 6]).unwrap();
    let read_with_packed = async |offset: usize| {
        let mut file = file.to_vec();
        file[at + offset] = 8;
        let (input, options) = import(Arc::new(Watched::default()), "file", file.into()).await;
        read_all(vec![input], options).await
    };
    assert!(read_with_packed(1).await.unwrap_err().to_string().contains("BIT_PACKED"));
    let read = read_with_packed(3).await.unwrap();
    assert!(read["value"].as_binary_view().iter().eq(batch["value"].as_binary::<i32>()));
}

#[test]
fn a_file_that_is_cut_short_is_named() {
    let file = stock_file(&hashes(1000), Default::default());
    for cut in [&file[..0], &file[..file.len() - 1], &file[file.len() - 20..], &file[20_000..]] {
        let error = Footer::parse("logs/7.parquet", cut, cut.len() as u64).unwrap_err();
        assert!(
            matches!(error, Error::Corrupt { ref key, .. } if key == "logs/7.parquet"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn a_file_that_changes_or_goes_during_a_scan_fails_it() {
    for replace in [true, false] {
        let store = Arc::default();
        let (input, options) = import_hashes(&store, 100_000, 10_000).await;
        let mut scan = Scan::start(vec![input], ScanOptions { memory: 1 << 20, ..options });
        scan.next().await.unwrap();
        match replace {
            true => drop(import_hashes(&store, 100_000, 10_000).await),
            false => store.delete(&"hashes".into()).await.unwrap(),
        }
        assert!(matches!(failure(&mut scan).await, Error::Changed { .. }));
    }
}

#[tokio::test]
async fn an_outage_is_worth_another_try_but_ends_this_scan() {
    let store = Arc::default();
    let (input, options) = import_hashes(&store, 100_000, 10_000).await;
    let mut scan = Scan::start(vec![input], ScanOptions { memory: 1 << 20, ..options });
    scan.next().await.unwrap();
    store.down.store(true, Relaxed);
    assert!(failure(&mut scan).await.is_transient());
    store.down.store(false, Relaxed);
    assert!(scan.next().await.is_err(), "going on would skip rows");
}

async fn failure(scan: &mut Scan) -> Error {
    loop {
        match scan.next().await {
            Ok(next) => assert!(next.is_some(), "the scan ended well"),
            Err(error) => return error,
        }
    }
}

/// A file of an earlier release has no recorded checksum, so only its names can be checked.
#[tokio::test]
async fn a_damaged_footer_is_not_read_as_other_rows() {
    let column: ArrayRef = Arc::new(Int64Array::from_iter_values(0..9));
    let batch =
        RecordBatch::try_from_iter([("block", column.clone()), ("amount", column)]).unwrap();
    let store = Arc::new(Watched::default());
    let options = write_options(&batch, 16 << 20);
    let mut writer = FileWriter::new(store.clone(), "file".into(), &options).unwrap();
    writer.write(&batch).await.unwrap();
    let recorded = writer.finish().await.unwrap().unwrap().as_source("data");
    let file = store.get(&"file".into()).await.unwrap().bytes().await.unwrap();
    let (mut input, options) = import(store.clone(), "file", file.clone()).await;
    let footer = file.len() - Footer::length("file", &file, recorded.bytes).unwrap() as usize;
    let name = file.windows(6).position(|bytes| bytes == b"amount").unwrap();

    for (footer_crc, places) in [(recorded.footer_crc, footer..file.len()), (None, name..name + 6)]
    {
        input.file.footer_crc = footer_crc;
        for at in places.map(Some).chain([None]) {
            let mut file = file.to_vec();
            at.inspect(|at| file[*at] ^= 1);
            input.file.etag = store.put(&"file".into(), file.into()).await.unwrap().e_tag.unwrap();
            let read = read_all(vec![input.clone()], options.clone()).await;
            assert_eq!(read.is_err(), at.is_some(), "{at:?}: {read:?}");
        }
    }
}

#[tokio::test]
async fn no_damaged_chunk_of_an_imported_file_is_read() {
    let column: ArrayRef = Arc::new(Int64Array::from_iter_values((0..200_000).map(|n| n * n)));
    let batch = RecordBatch::try_from_iter([("amount", column)]).unwrap();
    let mut writer =
        parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    let (mut file, store) = (writer.into_inner().unwrap(), Arc::new(Watched::default()));
    let (mut input, options) = import(store.clone(), "file", file.clone().into()).await;
    let footer = Footer::parse("file", &file, input.file.bytes).unwrap();
    input.file.origin.chunk_crcs = rebundle_columnar::chunk_crcs(&input, &footer).await.unwrap();
    for is_damaged in [false, true] {
        file[1000] ^= u8::from(is_damaged);
        input.file.etag =
            store.put(&"file".into(), file.clone().into()).await.unwrap().e_tag.unwrap();
        // With the footer, in one request, and in windows of which only the first is needed.
        for memory in [256 << 20, 16 << 20, 1 << 20] {
            let span = Some(rebundle_model::Span { start: 0, end: 1000 });
            let options = rebundle_columnar::ScanOptions { memory, span, ..options.clone() };
            assert_eq!(
                read_all(vec![input.clone()], options).await.is_err(),
                is_damaged,
                "{memory}"
            );
        }
    }
}

#[tokio::test]
async fn an_unchecked_file_gives_no_column_that_may_be_backwards() {
    let words = arrow::array::FixedSizeBinaryArray::try_from_iter([[1; 32]].into_iter()).unwrap();
    let batch = RecordBatch::try_from_iter([("value", Arc::new(words) as ArrayRef)]).unwrap();
    let properties =
        parquet::file::properties::WriterProperties::builder().set_created_by("ClickHouse".into());
    let writer =
        parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build()));
    let mut writer = writer.unwrap();
    writer.write(&batch).unwrap();
    let (mut input, options) =
        import(Arc::new(Watched::default()), "file", writer.into_inner().unwrap().into()).await;
    for is_unchecked in [false, true] {
        input.file.origin.is_unchecked = is_unchecked;
        assert_eq!(read_all(vec![input.clone()], options.clone()).await.is_err(), is_unchecked);
    }
}
