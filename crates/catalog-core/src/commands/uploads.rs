//! Decides when a local file that `import` uploaded is no longer needed.
//!
//! A file is held by each page of a listing that has it, and by the offer of a place to upload it
//! to. Its record goes with the last of these, and its key is never given out again: the same
//! content gets a new serial. So a delete, however late, cannot hit a file that an import has since
//! registered, and an import of a file without a record is refused.

use std::collections::BTreeSet;
use std::time::Duration;

use rebundle_model::api::revisions::Collection;
use rebundle_model::layout::{Digest, UploadKey};
use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{Problem, TableName, UnixMillis};

use crate::commands::collect;
use crate::state::keys;
use crate::state::listings::{self, PageRef, Tree};
use crate::state::records::{Area, Offer, Table, Upload};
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

/// Refuses an import that lists an upload which has lost its record.
pub fn check(txn: &mut Txn, files: &[&SourceFile], data_bucket: &str) -> Result<()> {
    let files = files.iter().filter(|file| file.bucket == data_bucket);
    let places: Vec<_> = files.filter_map(|file| UploadKey::parse(&file.key)).collect();
    txn.preload(places.iter().map(|it| keys::upload(&it.table, it.digest)))?;
    for place in places {
        if find(txn, &place)?.is_none() {
            return Err(Problem::conflict(format!("{place} has been given up for collection"))
                .hint("import the local files again, which uploads what is missing"));
        }
    }
    Ok(())
}

fn find(txn: &Txn, place: &UploadKey) -> Result<Option<Upload>> {
    Ok(txn.find(&keys::upload(&place.table, place.digest))?.filter(|it| it.serial == place.serial))
}

/// Gives a version of a source these files, in place of any that it had, and holds their uploads.
pub(crate) fn list(
    txn: &mut Txn,
    table: &Table,
    version: TableVersion,
    files: &Tree,
) -> Result<()> {
    let old = txn.find(&keys::listing(table.id, version))?;
    files.store(txn, table.id, version, |txn, page| hold(txn, &table.name, page))?;
    old.map_or(Ok(()), |root| release_listing(txn, table, root))
}

fn hold(txn: &mut Txn, table: &TableName, files: &[SourceFile]) -> Result<Vec<Digest>> {
    let places: Vec<_> = files.iter().filter_map(|file| UploadKey::parse(&file.key)).collect();
    txn.preload(places.iter().map(|it| keys::upload(&it.table, it.digest)))?;
    let mut own = Vec::new();
    for place in places {
        if let Some(upload) = find(txn, &place)? {
            let upload = Upload { references: upload.references + 1, ..upload };
            txn.put(keys::upload(&place.table, place.digest), &upload);
            // Another source's upload is being imported in place, so that hold is never released.
            own.extend((place.table == *table).then_some(place.digest));
        }
    }
    Ok(own)
}

/// Lets go of what an expired version held.
pub fn release_version(txn: &mut Txn, table: &Table, version: TableVersion) -> Result<()> {
    let root = txn.require(&keys::listing(table.id, version))?;
    txn.delete(keys::listing(table.id, version));
    release_listing(txn, table, root)
}

fn release_listing(txn: &mut Txn, table: &Table, root: PageRef) -> Result<()> {
    let digests = listings::release(txn, table.id, root)?;
    release_all(txn, &table.name, digests)
}

pub fn release_all(txn: &mut Txn, table: &TableName, digests: Vec<Digest>) -> Result<()> {
    txn.preload(digests.iter().map(|digest| keys::upload(table, *digest)))?;
    digests.into_iter().try_for_each(|digest| release(txn, table, digest))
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
