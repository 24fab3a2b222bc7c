//! Encodes manifests and manifest lists. Nothing here touches the store.
//!
//! A manifest holds the files of one group of bundles. Every entry is `EXISTING`, with the version
//! of its swap as its sequence number, so any snapshot in which the group is unchanged can reuse it.

use bytes::Bytes;
use iceberg::io::FileIO;
use iceberg::spec::{
    FieldSummary, FormatVersion, ManifestFile, ManifestList, ManifestListWriter,
    ManifestWriterBuilder,
};
use rebundle_catalog_core::records::Held;
use rebundle_model::BundleId;
use rebundle_model::stages::WHOLE_TABLE;
use rebundle_model::table::TableVersion;

use crate::document::SnapshotIds;
use crate::entry::Entry;
use crate::schema::Shape;

const BUNDLES_PER_MANIFEST: u64 = 500;

/// The bundles that share a manifest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Group(pub u64);

impl Group {
    pub fn of(bundle: BundleId) -> Self {
        Self(bundle.0 / BUNDLES_PER_MANIFEST)
    }

    /// By the lowest partition value that the manifest holds.
    pub fn of_manifest(manifest: &ManifestFile) -> Option<Self> {
        let Some(field) = manifest.partitions.as_ref()?.first() else {
            return Some(Self::of(WHOLE_TABLE));
        };
        let bound = field.lower_bound.as_ref()?;
        let block = bound.iter().rev().fold(0, |block, byte| block << 8 | u64::from(*byte));
        Some(Self::of(BundleId::of_block(block)))
    }

    pub fn bundles(self) -> std::ops::Range<BundleId> {
        BundleId(self.0 * BUNDLES_PER_MANIFEST)..BundleId((self.0 + 1) * BUNDLES_PER_MANIFEST)
    }
}

pub struct Encoder {
    pub ids: SnapshotIds,
    pub shape: Shape,
    /// `s3://<bucket>/`
    pub bucket_url: String,
}

impl Encoder {
    /// A manifest, and its entry for a list but for the path. `bundles` are in order.
    pub async fn manifest(
        &self,
        version: TableVersion,
        bundles: &[Held],
    ) -> iceberg::Result<(ManifestFile, Bytes)> {
        let memory = FileIO::new_with_memory();
        let writer = ManifestWriterBuilder::new(
            memory.new_output("manifest")?,
            Some(self.ids.of(version)),
            self.shape.schema_at(version).clone(),
            self.shape.spec.clone(),
        )
        .build_v2_data();
        // With no entries, this writes the header and nothing else.
        let empty = writer.write_manifest_file().await?;
        let header = memory.new_input("manifest")?.read().await?;
        let reader = apache_avro::Reader::new(&header[..])?;
        let marker = apache_avro::read_marker(&header);
        let mut rows =
            apache_avro::Writer::append_to(reader.writer_schema(), header.to_vec(), marker);

        let block = self.shape.block_column;
        let (mut files, mut records) = (0, 0);
        for held in bundles {
            let (added_by, sequence) = (self.ids.of(held.version), held.version.0.cast_signed());
            for file in held.content.iter().flat_map(|content| &content.files) {
                let url = format!("{}{}", self.bucket_url, file.key);
                rows.append_ser(Entry::new(
                    url,
                    file,
                    block,
                    self.shape.schema_at(version),
                    added_by,
                    sequence,
                ))?;
                (files, records) = (files + 1, records + file.rows);
            }
        }
        let bytes = rows.into_inner()?;
        let partitions = block.map(|block| {
            let bound = |held: &Held| block.bound(held.job.bundle.first_block()).into();
            FieldSummary {
                contains_null: false,
                contains_nan: Some(false),
                lower_bound: bundles.first().map(bound),
                upper_bound: bundles.last().map(bound),
            }
        });
        let oldest = bundles.iter().map(|held| held.version).min().unwrap_or(version);
        let manifest = ManifestFile {
            manifest_length: bytes.len().try_into()?,
            sequence_number: version.0.cast_signed(),
            min_sequence_number: oldest.0.cast_signed(),
            existing_files_count: Some(files),
            existing_rows_count: Some(records),
            partitions: Some(partitions.into_iter().collect()),
            ..empty
        };
        Ok((manifest, bytes.into()))
    }

    pub async fn list(
        &self,
        version: TableVersion,
        manifests: impl Iterator<Item = ManifestFile>,
    ) -> iceberg::Result<Bytes> {
        let file = FileIO::new_with_memory().new_output("list")?;
        let (id, sequence) = (self.ids.of(version), version.0.cast_signed());
        let mut writer = ManifestListWriter::v2(file.writer().await?, id, None, sequence);
        writer.add_manifests(manifests)?;
        writer.close().await?;
        file.to_input_file().read().await
    }
}

pub fn parse_list(bytes: &[u8]) -> iceberg::Result<Vec<ManifestFile>> {
    let list = ManifestList::parse_with_version(bytes, FormatVersion::V2)?;
    Ok(list.consume_entries().into_iter().collect())
}

#[cfg(test)]
mod tests {
    use iceberg::spec::{Datum, Literal, Manifest, TableMetadata};
    use rebundle_catalog_core::records::{Table, TableKind};
    use serde_json::{from_value, json};

    use super::*;
    use crate::document::Document;

    fn table(block_type: &str) -> (Table, Shape) {
        let columns = json!([
            { "id": 1, "name": "note", "type": "string" },
            { "id": 2, "name": "block no.", "type": block_type },
        ]);
        let schemas = json!([{ "since": 0, "columns": columns }]);
        let table: Table = from_value(json!({
            "id": uuid::Uuid::new_v4(), "name": "t", "block_column": "block no.",
            "kind": { "target": { "schemas": schemas, "last_field_id": 2, "newest_run": "r" } },
            "version": 9, "oldest": 0, "changed_at": 1, "retired": null,
            "totals": { "bundles": 0, "files": 0, "rows": 0, "bytes": 0 },
        }))
        .unwrap();
        let TableKind::Target(target) = &table.kind else { unreachable!() };
        let shape = Shape::of(&table, target).unwrap();
        (table, shape)
    }

    fn held(first_block: u64, version: u64) -> Held {
        let job = format!("r.{first_block}.0");
        let blocks = json!({ "start": first_block + 5, "end": first_block + 1000 });
        let file = json!({
            "key": job, "bytes": 70, "rows": 3, "checksum": "", "etag": "", "blocks": blocks,
        });
        let content = json!({ "staged_by": job, "files": [file] });
        from_value(json!({ "job": job, "seq": 1, "version": version, "content": content })).unwrap()
    }

    #[tokio::test]
    async fn the_iceberg_crate_reads_back_what_was_encoded_whatever_the_block_column() {
        let as_int: fn(i32) -> Datum = |block| Datum::int(block);
        for (block_type, datum) in [("int", as_int), ("long", |block| Datum::long(block))] {
            let (table, shape) = table(block_type);
            let document =
                Document::new(&table, &shape, "s3://b/t".into(), vec![], std::iter::empty());
            serde_json::from_slice::<TableMetadata>(&serde_json::to_vec(&document).unwrap())
                .unwrap();

            let ids = SnapshotIds { table: table.id, eras: Default::default() };
            let encoder = Encoder { ids, shape, bucket_url: "s3://b/".into() };
            let bundles = [held(17_000_000, 8), held(17_499_000, 4)];
            let (listed, bytes) = encoder.manifest(table.version, &bundles).await.unwrap();
            let manifest = Manifest::parse_avro(&bytes).unwrap();
            let [_, entry] = manifest.entries() else { panic!("{manifest:?}") };
            let file = entry.data_file();
            assert_eq!((entry.sequence_number(), entry.is_alive()), (Some(4), true));
            let mut rows = apache_avro::Reader::new(&bytes[..]).unwrap();
            let row = serde_json::Value::try_from(rows.next().unwrap().unwrap()).unwrap();
            assert_eq!(row["data_file"]["column_sizes"], json!([]), "pyiceberg cannot take a null");
            assert_eq!(file.file_path(), "s3://b/r.17499000.0");
            assert_eq!((file.record_count(), file.file_size_in_bytes()), (3, 70));
            assert_eq!(file.partition()[0], Some(Literal::from(datum(17_499_000))));
            assert_eq!(file.lower_bounds()[&2], datum(17_499_005));
            assert_eq!(file.upper_bounds()[&2], datum(17_499_999));

            let list = encoder.list(table.version, [listed].into_iter()).await.unwrap();
            let [listed] = &parse_list(&list).unwrap()[..] else { panic!("one was listed") };
            assert_eq!((listed.sequence_number, listed.min_sequence_number), (9, 4));
            assert_eq!(listed.manifest_length as usize, bytes.len());
            assert!(Group::of_manifest(listed) == Some(Group(34)));
        }
    }
}
