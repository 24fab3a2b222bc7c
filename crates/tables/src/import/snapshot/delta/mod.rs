//! The newest version of a Delta table.

mod deletion_vector;
mod log;
mod schema;
mod zones;

use std::collections::HashMap;

use object_store::path::Path;
use rebundle_model::Problem;
use serde::Deserialize;

use self::deletion_vector::DeletionVector;
pub use self::log::Log;
use self::schema::Table;
pub use self::zones::Zones;
use super::objects::{Object, Stores};
use super::{LiveFile, Snapshot, check_count, unreadable, unsupported};
use crate::steps::concurrently;

/// A column of the variant type is refused by itself.
const READER_FEATURES: [&str; 7] = [
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantType",
    "variantType-preview",
];

/// A line of a commit, or a row of a checkpoint. The protocol has readers ignore all else.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Action {
    protocol: Option<Protocol>,
    meta_data: Option<schema::Metadata>,
    add: Option<Add>,
    remove: Option<Named>,
    /// More of a checkpoint.
    sidecar: Option<Named>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Protocol {
    min_reader_version: u32,
    reader_features: Option<Vec<String>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Add {
    path: String,
    size: u64,
    #[serde(default)]
    partition_values: HashMap<String, Option<String>>,
    deletion_vector: Option<DeletionVector>,
}

#[derive(Deserialize)]
struct Named {
    path: String,
}

pub(super) async fn read(
    stores: &mut Stores<'_>,
    root: &Object,
    log: Log,
) -> anyhow::Result<Snapshot> {
    let (mut protocol, mut metadata, mut live) = (None, None, HashMap::new());
    for actions in log.replay().await? {
        // A commit that gives a file a new deletion vector both removes and adds it, in any order.
        for Named { path } in actions.iter().filter_map(|it| it.remove.as_ref()) {
            live.remove(&locate(stores, root, path)?.to_string());
        }
        for action in actions {
            (protocol, metadata) = (action.protocol.or(protocol), action.meta_data.or(metadata));
            if let Some(add) = action.add {
                let object = locate(stores, root, &add.path)?;
                live.insert(object.to_string(), (object, add));
            }
        }
    }
    let lacking = || unreadable(root, "its log has no protocol, or no schema");
    let (protocol, metadata) = protocol.zip(metadata).ok_or_else(lacking)?;
    protocol.check()?;
    check_count(live.len())?;
    let (table, mut files) = (Table::of(metadata, root)?, Vec::new());
    for (object, add) in live.into_values() {
        let vector = add.deletion_vector.map(|it| it.located(stores, root)).transpose()?;
        let (fills, deleted) = (table.fills(&add.partition_values), Default::default());
        files.push((LiveFile { object, bytes: add.size, fills, deleted }, vector));
    }
    let with_deletes = |(file, vector): (LiveFile, Option<deletion_vector::Located>)| async move {
        let Some(vector) = vector else { return Ok(file) };
        Ok(LiveFile { deleted: vector.read(&file.object).await?, ..file })
    };
    Ok(Snapshot {
        columns: table.columns()?,
        schema: table.schema,
        uuid: table.id,
        files: concurrently(files, || (), with_deletes).await?,
    })
}

impl Protocol {
    fn check(&self) -> Result<(), Problem> {
        let mut features = self.reader_features.iter().flatten();
        match (self.min_reader_version, features.find(|it| !READER_FEATURES.contains(&it.as_str())))
        {
            (..=3, None) => Ok(()),
            (..=3, Some(feature)) => Err(unsupported(format!("Delta's feature `{feature}`"))),
            (version, _) => Err(unsupported(format!("Delta's reader version {version}"))),
        }
    }
}

/// The log names a file by a URI, usually from the table's folder.
fn locate(stores: &mut Stores<'_>, root: &Object, uri: &str) -> Result<Object, Problem> {
    let decode = |path| Path::from_url_path(path).map_err(|error| unreadable(&uri, error));
    match uri.split_once(":/").filter(|(scheme, _)| !scheme.contains(['/', '='])) {
        Some((scheme, rest)) => {
            stores.named(root, &format!("{scheme}://{}", decode(rest.trim_start_matches('/'))?))
        }
        None if uri.starts_with('/') => stores.named(root, &format!("/{}", decode(uri)?)),
        None => root.below(decode(uri)?.as_ref()),
    }
}
