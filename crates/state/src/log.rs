//! What SlateDB takes on trust about its log, and must not.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use slatedb::admin::Admin;
use slatedb::{Db, Error, WalReader};

use crate::objects::Objects;

#[derive(Clone)]
pub(crate) struct Log {
    pub store: Arc<dyn ObjectStore>,
    pub db_path: Path,
}

impl Log {
    /// Refuses a log that has lost a write from its middle. SlateDB may take a missing object for
    /// the log's end and write its fence there, and takes an emptied one for a fence.
    ///
    /// A hole that no later write shows to have held one is filled: a PUT that was cut off can be
    /// seen by a successor, and be gone once that has written its fence behind it. A loss from the
    /// log's end shows in the anchor instead.
    pub async fn check_and_mend(&self, admin: &Admin) -> Result<(), Error> {
        let listing = self.store.list(Some(&self.db_path.clone().join("wal")));
        let listing = listing.try_filter_map(async |object| {
            let name = object.location.filename().and_then(|name| name.strip_suffix(".sst"));
            Ok(name.and_then(|name| name.parse::<u64>().ok()).map(|it| (it, object.size == 0)))
        });
        let listed = listing.try_collect().await;
        let is_empty: BTreeMap<u64, bool> = listed.map_err(unavailable)?;
        // What a flush has covered may be collected, so this is read after the listing.
        let Some(manifest) = admin.read_manifest(None).await? else { return Ok(()) };
        let numbers =
            manifest.replay_after_wal_id() + 1..=is_empty.keys().max().map_or(0, |it| *it);

        let (mut last_write, mut first_blank) = (None, None);
        for number in numbers.clone() {
            if is_empty.get(&number) != Some(&false) {
                first_blank.get_or_insert(number);
                continue;
            }
            if let Some(blank) = first_blank.take() {
                let before = match last_write {
                    Some(last_write) => self.sequence_numbers(last_write).await?.1,
                    None => 0,
                };
                if self.sequence_numbers(number).await?.0 > before.max(manifest.last_l0_seq()) + 1 {
                    return Err(Error::data(
                        match (blank..number).find(|it| !is_empty.contains_key(it)) {
                            Some(hole) => format!("{} is missing", self.path(hole)),
                            None => format!("{} has been emptied", self.path(blank)),
                        },
                    ));
                }
            }
            last_write = Some(number);
        }
        for hole in numbers.filter(|number| !is_empty.contains_key(number)) {
            let _any = rebundle_s3::create(&*self.store, &self.path(hole).into(), "".into())
                .await
                .map_err(unavailable)?;
        }
        Ok(())
    }

    /// Fails if a successor has opened the state. Call it after a change, and before reporting it.
    ///
    /// The successor's fence should have refused that write. But MinIO lets a condition pass if it
    /// cannot read the object, as when its machines are restarted in turn. A successor writes a
    /// manifest before its fence, and an unreadable manifest is an error rather than a 404.
    pub async fn is_still_ours(&self, db: &Db) -> Result<(), Error> {
        let next = format!("{}/manifest/{:020}.manifest", self.db_path, db.manifest().id() + 1);
        match self.store.head(&next.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            Ok(_) | Err(_) => db.refresh_manifest().await,
        }
    }

    /// Those of the first and the last write in one object. Each write takes the next.
    async fn sequence_numbers(&self, object: u64) -> Result<(u64, u64), Error> {
        let objects = Objects::new(self.store.clone(), Arc::default());
        let mut rows = WalReader::new(self.db_path.clone(), objects).get(object).iterator().await?;
        let (mut first, mut last) = (u64::MAX, 0);
        while let Some(row) = rows.next().await? {
            (first, last) = (first.min(row.seq), last.max(row.seq));
        }
        Ok((first, last))
    }

    fn path(&self, object: u64) -> String {
        format!("{}/wal/{object:020}.sst", self.db_path)
    }
}

fn unavailable(error: object_store::Error) -> Error {
    Error::unavailable(error.to_string())
}
