//! Decides when a local file that `import` uploaded is no longer needed.
//!
//! A file is held by each retained version that lists it, and by the offer of a place to upload it
//! to. Its record goes with the last of these, and its key is never given out again: the same
//! content gets a new serial. So a delete, however late, cannot hit a file that an import has since
//! registered, and an import of a file without a record is refused.

use std::collections::BTreeSet;
use std::time::Duration;

use rebundle_model::api::revisions::Collection;
use rebundle_model::layout::{Digest, UploadKey};
use rebundle_model::table::SourceFile;
use rebundle_model::{Problem, TableName, UnixMillis};

use crate::commands::collect;
use crate::state::keys;
use crate::state::records::{Area, HeldUploads, Offer, Table, Upload};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::{Records, Result};

/// How long an import has to register what it uploads. One that takes longer is refused.
pub const OFFER_LIFE: Duration = Duration::from_hours(7 * 24);

/// Where each file belongs. One that is still held keeps its place, and need not be sent again.
///
/// `seen` is the revision that the import will give.
pub fn offer(
    txn: &mut Txn,
    table: &TableName,
    digests: &[Digest],
    seen: Option<u64>,
) -> Result<Vec<UploadKey>> {
    if let Some(seen) = seen
        && txn.find(&keys::name_revision(table))?.is_some_and(|changed| changed > seen)
    {
        return held_places(txn, table, digests);
    }
    txn.preload(digests.iter().map(|digest| keys::upload(table, *digest)))?;
    txn.preload(digests.iter().map(|digest| keys::offer(table, *digest)))?;
    let serial = txn.find(&keys::last_upload())?.unwrap_or_default() + 1;
    txn.put(keys::last_upload(), &serial);
    let mut places = Vec::new();
    for &digest in digests {
        let (upload_key, offer_key) = (keys::upload(table, digest), keys::offer(table, digest));
        let mut upload = txn.find(&upload_key)?.unwrap_or(Upload { serial, references: 0 });
        if txn.find(&offer_key)?.is_none() {
            upload.references += 1;
            txn.put(upload_key, &upload);
        }
        txn.put(offer_key, &Offer { table: table.clone(), digest, at: txn.now });
        places.push(UploadKey { table: table.clone(), digest, serial: upload.serial });
    }
    Ok(places)
}

/// For a request that has been overtaken, and may be a late copy. No import would end a hold that it
/// took, so it takes none. Its import can still succeed, if another has registered the same files.
fn held_places(txn: &Txn, table: &TableName, digests: &[Digest]) -> Result<Vec<UploadKey>> {
    let uploads = txn.find_many(digests.iter().map(|digest| keys::upload(table, *digest)))?;
    let places = digests.iter().zip(uploads).map(|(&digest, upload)| {
        Some(UploadKey { table: table.clone(), digest, serial: upload?.serial })
    });
    let changed = || Collection::Tables.changed_meanwhile(format_args!("`{table}`"));
    places.collect::<Option<_>>().ok_or_else(changed)
}

pub fn lapsed_offers(records: &dyn Records, now: UnixMillis) -> Result<Vec<Offer>> {
    let mut offers = records.all(keys::offers())?;
    offers.retain(|offer| offer.at + OFFER_LIFE <= now);
    Ok(offers)
}

/// Passes over an offer that has been renewed or withdrawn since it was read.
pub fn withdraw(txn: &mut Txn, offers: &[Offer]) -> Result<()> {
    txn.preload(offers.iter().map(|offer| keys::offer(&offer.table, offer.digest)))?;
    txn.preload(offers.iter().map(|offer| keys::upload(&offer.table, offer.digest)))?;
    for offer in offers {
        let key = keys::offer(&offer.table, offer.digest);
        if txn.find(&key)?.as_ref() == Some(offer) {
            txn.delete(key);
            release(txn, &offer.table, offer.digest)?;
        }
    }
    Ok(())
}

/// The uploaded files among an import's, all of which still have their records.
pub struct Listed(Vec<(UploadKey, Upload)>);

impl Listed {
    pub fn check(txn: &Txn, files: &[SourceFile], data_bucket: &str) -> Result<Self> {
        let files = files.iter().filter(|file| file.bucket == data_bucket);
        let places: Vec<_> = files.filter_map(|file| UploadKey::parse(&file.key)).collect();
        let uploads = txn.find_many(places.iter().map(|it| keys::upload(&it.table, it.digest)))?;
        let checked = places.into_iter().zip(uploads).map(|(place, upload)| match upload {
            Some(upload) if upload.serial == place.serial => Ok((place, upload)),
            _ => Err(Problem::conflict(format!("{place} has been given up for collection"))
                .hint("import the local files again, which uploads what is missing")),
        });
        checked.collect::<Result<_>>().map(Self)
    }

    /// Makes the table's new version hold the files.
    pub fn hold(self, txn: &mut Txn, table: &Table) -> Result<()> {
        let mut digests = Vec::new();
        for (place, upload) in self.0 {
            let upload = Upload { references: upload.references + 1, ..upload };
            txn.put(keys::upload(&place.table, place.digest), &upload);
            // Another source's upload is being imported in place, so that hold is never released.
            digests.extend((place.table == table.name).then_some(place.digest));
        }
        if !digests.is_empty() {
            let version = table.version;
            txn.put(keys::held_uploads(table.id, version), &HeldUploads { version, digests });
        }
        // Any other import that is under way will be refused, since the source has moved on.
        let offers = txn.all(keys::offers_for(&table.name))?;
        withdraw(txn, &offers)
    }
}

/// For an import that changed nothing. Another may be under way, and keeps its other offers.
pub fn withdraw_listed(txn: &mut Txn, table: &TableName, files: &[SourceFile]) -> Result<()> {
    let places = files.iter().filter_map(|file| UploadKey::parse(&file.key));
    let listed: BTreeSet<_> = places.map(|place| place.digest).collect();
    let mut offers = txn.all(keys::offers_for(table))?;
    offers.retain(|offer| listed.contains(&offer.digest));
    withdraw(txn, &offers)
}

/// Lets go of what an expired version held.
pub fn release_version(txn: &mut Txn, table: &Table, held: HeldUploads) -> Result<()> {
    txn.delete(keys::held_uploads(table.id, held.version));
    txn.preload(held.digests.iter().map(|digest| keys::upload(&table.name, *digest)))?;
    held.digests.into_iter().try_for_each(|digest| release(txn, &table.name, digest))
}

fn release(txn: &mut Txn, table: &TableName, digest: Digest) -> Result<()> {
    let key = keys::upload(table, digest);
    let upload = txn.require(&key)?;
    if upload.references > 1 {
        txn.put(key, &Upload { references: upload.references - 1, ..upload });
    } else {
        txn.delete(key);
        collect::schedule(txn, Area::Uploads(table.clone()));
    }
    Ok(())
}

/// Those of `object_keys` that are uploaded files which nothing holds, or ever can again.
pub fn garbage<'a>(records: &dyn Records, object_keys: &[&'a str]) -> Result<BTreeSet<&'a str>> {
    let places = object_keys.iter().filter_map(|key| Some((*key, UploadKey::parse(key)?)));
    let places: Vec<_> = places.collect();
    if places.is_empty() {
        return Ok(BTreeSet::new());
    }
    // A later serial has no record here only because it was given out after this snapshot.
    let last_serial = records.find(&keys::last_upload())?.unwrap_or_default();
    let uploads =
        records.find_many(places.iter().map(|(_, it)| keys::upload(&it.table, it.digest)));
    let garbage = places.iter().zip(uploads?).filter(|((_, place), upload)| {
        place.serial <= last_serial && upload.is_none_or(|upload| upload.serial != place.serial)
    });
    Ok(garbage.map(|((key, _), _)| *key).collect())
}
