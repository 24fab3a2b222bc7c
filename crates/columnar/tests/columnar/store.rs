use std::sync::Arc;

use object_store::ObjectStoreExt;
use rebundle_columnar::{Error, FileWriter, Input, ScanOptions, conform, scan_schema};
use rebundle_model::BlockRange;
use rebundle_model::schema::Columns;
use rebundle_model::table::SourceFile;
use rebundle_store::{Config, Server};

use crate::reader::hashes;
use crate::support::{read_all, write_options};

#[tokio::test]
async fn small_and_multipart_files_go_through_s3_and_back() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::start(Config::generate(dir.path())).await.unwrap();
    let store = Arc::new(rebundle_s3::connect(&server.access()).unwrap());
    for rows in [10, 500_000] {
        let (batch, key) = (hashes(rows), format!("job/{rows}.parquet"));
        let options = write_options(&batch, 16 << 20);
        let mut writer = FileWriter::new(store.clone(), key.clone(), &options).unwrap();
        writer.write(&batch).await.unwrap();
        let file = writer.finish().await.unwrap().unwrap();

        let stored = store.get(&key.as_str().into()).await.unwrap();
        assert_eq!((stored.meta.size, stored.meta.e_tag.as_ref()), (file.bytes, Some(&file.etag)));
        let checksum = xxhash_rust::xxh3::xxh3_64(&stored.bytes().await.unwrap());
        assert_eq!(file.checksum, format!("{checksum:016x}"));
        assert_eq!(file.blocks, BlockRange { start: 0, end: rows.into() });

        let (bytes, rows, etag, blocks) = (file.bytes, file.rows, file.etag, file.blocks);
        let file = SourceFile {
            bucket: String::new(),
            key: key.clone(),
            bytes,
            rows,
            footer_crc: None,
            origin: Default::default(),
            etag,
            blocks,
        };
        let inputs = vec![Input { store: store.clone(), file }];
        let scan = ScanOptions::new(scan_schema(&Columns::Target(options.columns)).unwrap());
        let read = read_all(inputs.clone(), scan.clone()).await.unwrap();
        assert!(read == conform(&batch, &scan.schema).unwrap());

        store.put(&key.into(), vec![0; bytes as usize].into()).await.unwrap();
        assert!(matches!(read_all(inputs, scan).await, Err(Error::Changed { .. })));
    }
}
