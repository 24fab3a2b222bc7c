//! Reads a table as an Iceberg engine does: a load, its manifests, and the files that they name.

use std::error::Error;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use iceberg::spec::{
    DataFile, Datum, FormatVersion, Literal, Manifest, ManifestFile, ManifestList, Snapshot,
    TableMetadata,
};
use object_store::{ObjectStore, ObjectStoreExt};
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use rebundle_client::http_client;
use rebundle_model::api::tables::IcebergLocation;
use rebundle_model::connection::Connection;
use rebundle_model::{BUNDLE_BLOCKS, RunId};
use serde::Deserialize;

use crate::record::{Answer, DONE, INVALID, NOT_DONE, UNKNOWN};
use crate::recorder::HTTP_TIMEOUT;

/// The exit code that a command would give, and its message.
type Refusal = (i32, String);
type Failure = Box<dyn Error>;

#[derive(Deserialize)]
struct Loaded {
    metadata: TableMetadata,
}

/// Asks the one catalog process at `url`, whether or not it is the active one.
pub async fn read(connection: &Connection, url: &str, table: &str) -> (Refusal, Answer) {
    let read = async {
        let metadata = load(connection, url, table).await?;
        match Files::of(connection).current(&metadata).await {
            Err(error) if is_missing(&error) && load(connection, url, table).await? != metadata => {
                Err((INVALID, error.to_string()))
            }
            scanned => scanned.map_err(refusal),
        }
    };
    outcome(read.await)
}

/// The same, for a table with any columns.
pub async fn batches(
    connection: &Connection,
    url: &str,
    table: &str,
) -> Result<Vec<RecordBatch>, Refusal> {
    let metadata = load(connection, url, table).await?;
    Files::of(connection).batches(&metadata).await.map_err(refusal)
}

/// A snapshot leaves the metadata before its files go, so this starts again only if that changed.
pub async fn read_tag(
    connection: &Connection,
    url: &str,
    table: &str,
    run: &RunId,
) -> (Refusal, Answer) {
    let read = async {
        loop {
            let metadata = load(connection, url, table).await?;
            let snapshot = metadata.snapshot_for_ref(run.as_str());
            let snapshot = snapshot.ok_or((INVALID, "there is no such tag".into()))?;
            let version = Some(snapshot.sequence_number().cast_unsigned());
            match Files::of(connection).scan(&metadata, snapshot).await {
                Ok(batches) => return Ok(Answer::rows(version, &batches)),
                Err(it) if is_missing(&it) && load(connection, url, table).await? != metadata => {}
                Err(error) => return Err(refusal(error)),
            }
        }
    };
    outcome(read.await)
}

/// Likewise, this starts again only if the hint has moved on.
pub async fn read_hinted(connection: &Connection, place: &IcebergLocation) -> (Refusal, Answer) {
    if place.metadata_location.is_none() {
        return outcome(Ok(Answer::rows(None, &[])));
    }
    let (files, folder) = (Files::of(connection), format!("{}/metadata", place.location));
    let hint = async || files.get(&format!("{folder}/version-hint.text")).await;
    let read = async |generation: &[u8]| {
        let name = format!("{folder}/v{}.metadata.json", str::from_utf8(generation)?);
        files.current(&serde_json::from_slice(&files.get(&name).await?)?).await
    };
    let read = async {
        loop {
            let generation = hint().await?;
            match read(&generation).await {
                Err(error) if is_missing(&error) && hint().await? != generation => {}
                scanned => return scanned,
            }
        }
    };
    outcome(read.await.map_err(refusal))
}

fn outcome(read: Result<Answer, Refusal>) -> (Refusal, Answer) {
    match read {
        Ok(answer) => ((DONE, String::new()), answer),
        Err(refusal) => (refusal, Answer::Nothing),
    }
}

fn is_missing(error: &Failure) -> bool {
    matches!(error.downcast_ref(), Some(object_store::Error::NotFound { .. }))
}

/// Only a store that does not answer is an excuse.
fn refusal(error: Failure) -> Refusal {
    let is_unanswered = error.is::<object_store::Error>() && !is_missing(&error);
    (if is_unanswered { UNKNOWN } else { NOT_DONE }, error.to_string())
}

async fn load(connection: &Connection, url: &str, table: &str) -> Result<TableMetadata, Refusal> {
    let unknown = |error: reqwest::Error| (UNKNOWN, error.to_string());
    let (namespace, table) = table.split_once('.').unwrap_or(("default", table));
    let request = http_client(url, None)
        .unwrap()
        .get(format!("{url}/iceberg/v1/namespaces/{namespace}/tables/{table}"));
    let request = request.bearer_auth(connection.iceberg_token.expose()).timeout(HTTP_TIMEOUT);
    let response = request.send().await.map_err(unknown)?;
    let (status, body) = (response.status().as_u16(), response.text().await.map_err(unknown)?);
    match status {
        200 => match serde_json::from_str::<Loaded>(&body) {
            Ok(loaded) => Ok(loaded.metadata),
            Err(error) => Err((NOT_DONE, error.to_string())),
        },
        404 => Err((INVALID, "there is no such table".into())),
        503 => Err((UNKNOWN, body)),
        _ => Err((NOT_DONE, body)),
    }
}

/// The data bucket.
struct Files {
    store: Box<dyn ObjectStore>,
    prefix: String,
}

impl Files {
    fn of(connection: &Connection) -> Self {
        let store = Box::new(rebundle_s3::connect(&connection.store).unwrap());
        Self { store, prefix: format!("s3://{}/", connection.store.bucket) }
    }

    async fn current(&self, metadata: &TableMetadata) -> Result<Answer, Failure> {
        let batches = self.batches(metadata).await?;
        Ok(Answer::rows(Some(metadata.last_sequence_number().cast_unsigned()), &batches))
    }

    async fn batches(&self, metadata: &TableMetadata) -> Result<Vec<RecordBatch>, Failure> {
        match metadata.current_snapshot() {
            Some(snapshot) => self.scan(metadata, snapshot).await,
            None => Ok(Vec::new()),
        }
    }

    async fn scan(
        &self,
        metadata: &TableMetadata,
        snapshot: &Snapshot,
    ) -> Result<Vec<RecordBatch>, Failure> {
        let has_blocks = metadata.current_schema().field_by_name("block_number").is_some();
        let block = has_blocks.then(|| metadata.default_partition_spec().fields()[0].source_id);
        let list = self.get(snapshot.manifest_list()).await?;
        let mut batches = Vec::new();
        for listed in ManifestList::parse_with_version(&list, FormatVersion::V2)?.entries() {
            let manifest = Manifest::parse_avro(&self.get(&listed.manifest_path).await?)?;
            for entry in manifest.entries().iter().filter(|entry| entry.is_alive()) {
                let bytes = self.get(entry.file_path()).await?;
                let size = bytes.len() as u64;
                let file = ParquetRecordBatchReader::try_new(bytes, 8192)?;
                let file = file.collect::<Result<Vec<_>, _>>()?;
                if size != entry.file_size_in_bytes()
                    || block
                        .is_some_and(|block| !describes(listed, entry.data_file(), block, &file))
                {
                    return Err(format!("a manifest is wrong about {}", entry.file_path()).into());
                }
                batches.extend(file);
            }
        }
        Ok(batches)
    }

    async fn get(&self, location: &str) -> Result<Bytes, Failure> {
        let key = location.strip_prefix(&self.prefix).ok_or("a file is in another bucket")?;
        Ok(self.store.get(&key.into()).await?.bytes().await?)
    }
}

/// Whether an engine may count rows by a file's entry, and skip it by its bounds, its partition or
/// its manifest's range of partitions. `block` is the block column's field ID.
fn describes(manifest: &ManifestFile, entry: &DataFile, block: i32, file: &[RecordBatch]) -> bool {
    let blocks = || file.iter().flat_map(|it| it["block_number"].as_primitive::<Int64Type>());
    let admits = |number: i64| {
        let partition = number - number % BUNDLE_BLOCKS.cast_signed();
        let summary = manifest.partitions.as_ref()?.first()?;
        let [first, last] = [&summary.lower_bound, &summary.upper_bound]
            .map(|bound| Some(i64::from_le_bytes(*bound.as_ref()?.first_chunk()?)));
        let bounds = entry.lower_bounds().get(&block)?..=entry.upper_bounds().get(&block)?;
        Some(
            bounds.contains(&&Datum::long(number))
                && entry.partition().fields() == [Some(Literal::long(partition))]
                && (first?..=last?).contains(&partition),
        )
    };
    blocks().count() as u64 == entry.record_count()
        && [blocks().min(), blocks().max()]
            .iter()
            .all(|it| it.flatten().and_then(admits) == Some(true))
}
