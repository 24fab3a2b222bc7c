//! The positions of a file's deleted rows, as a bitmap in the log or in a file beside the data.

use anyhow::{Context, ensure};
use bytes::Bytes;
use rebundle_model::Problem;
use roaring::RoaringTreemap;
use serde::Deserialize;
use uuid::Uuid;

use super::{Object, Stores, locate, unreadable, unsupported};

const MAGIC: [u8; 4] = 1_681_511_377_u32.to_le_bytes();
/// Of a UUID in Z85.
const UUID_CHARS: usize = 20;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct DeletionVector {
    storage_type: String,
    path_or_inline_dv: String,
    offset: Option<u32>,
    size_in_bytes: u32,
    cardinality: u64,
}

/// With its file, unless it is inline.
pub struct Located(DeletionVector, Option<Object>);

impl DeletionVector {
    pub fn located(self, stores: &mut Stores<'_>, root: &Object) -> Result<Located, Problem> {
        let text = &self.path_or_inline_dv;
        let misnamed = || unreadable(root, format!("{text:?} names no deletion vector"));
        let object = match &*self.storage_type {
            "i" => None,
            "p" => Some(locate(stores, root, text)?),
            "u" => Some(root.below(&relative_path(text).ok_or_else(misnamed)?)?),
            other => return Err(unsupported(format!("deletion vectors of the kind `{other}`"))),
        };
        Ok(Located(self, object))
    }

    /// In a file, it has its size before it and its checksum after it.
    fn cut_from(&self, file: &Bytes) -> anyhow::Result<RoaringTreemap> {
        let start = self.offset.unwrap_or(1) as usize + 4;
        let framed = file.get(start..start + self.size_in_bytes as usize + 4);
        let (bytes, crc) = framed.and_then(<[u8]>::split_last_chunk).context("it is cut short")?;
        ensure!(crc32fast::hash(bytes) == u32::from_be_bytes(*crc), "it fails its checksum");
        self.decode(bytes)
    }

    fn decode(&self, bytes: &[u8]) -> anyhow::Result<RoaringTreemap> {
        let bitmap = bytes.strip_prefix(&MAGIC).context("a deletion vector has an unknown form")?;
        let rows = RoaringTreemap::deserialize_from(bitmap)?;
        ensure!(rows.len() == self.cardinality, "a deletion vector differs from its count");
        Ok(rows)
    }
}

impl Located {
    pub async fn read(self, data: &Object) -> anyhow::Result<RoaringTreemap> {
        let Self(vector, object) = self;
        if let Some(object) = object {
            return object.parse(|file| vector.cut_from(&file)).await;
        }
        let inline = || vector.decode(&z85::decode(&vector.path_or_inline_dv)?);
        Ok(inline().map_err(|error| unreadable(data, error))?)
    }
}

fn relative_path(text: &str) -> Option<String> {
    let (folder, id) = text.split_at_checked(text.len().checked_sub(UUID_CHARS)?)?;
    let id = Uuid::from_slice(&z85::decode(id).ok()?).ok()?;
    Some(format!("{folder}/deletion_vector_{id}.bin").trim_start_matches('/').into())
}
