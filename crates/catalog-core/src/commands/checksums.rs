//! Gives imported files the checksums that they were recorded without, and knows which of those may be of
//! damaged bytes.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::layout::UploadKey;
use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{BUNDLE_BLOCKS, BlockSet, BundleSet, TableId};

use crate::commands::uploads;
use crate::lineage::coverage;
use crate::state::censuses::Stamps;
use crate::state::listings::Tree;
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::{keys, load};
use crate::{Command, Records, Result};

const FILES_NAMED: usize = 100;

/// Each source as it is, and as it was in the versions that unclosed runs read.
pub fn versions_in_use(records: &dyn Records) -> Result<BTreeSet<(TableId, TableVersion)>> {
    let mut found = BTreeSet::new();
    for table in records.all(keys::tables())? {
        if matches!(table.kind, TableKind::Imported(_)) && table.retains(table.version) {
            let pins = records.all(keys::uses(table.id))?.into_iter().filter_map(|it| it.pins);
            found.extend(pins.chain([table.version]).map(|version| (table.id, version)));
        }
    }
    Ok(found)
}

/// The bundles that no import has changed since releases began to count them. A census that an upgrade took
/// is named after a version, and any other at random.
fn from_before_censuses(
    records: &dyn Records,
    id: TableId,
    version: TableVersion,
) -> Result<BundleSet> {
    let stamps = Stamps::load(records, id, version)?;
    Ok(BundleSet::covering(stamps.iter().filter(|it| it.1.census.0 < 1 << 32).map(|it| it.0)))
}

/// For an upgrade: the command that marks those files of a version that may have been recorded by their ETags alone.
pub fn doubt(records: &dyn Records, id: TableId, version: TableVersion) -> Result<Option<Command>> {
    let end = BlockSet::from(&from_before_censuses(records, id, version)?).end();
    let mut files = coverage::import_listing(records, id, version)?.files;
    // An append may have changed their last bundle since.
    let is_old = |it: &SourceFile| {
        it.origin.chunk_crcs.is_empty() || end > 0 && it.blocks.start < end + BUNDLE_BLOCKS
    };
    files.retain(|it| it.rows > 0 && UploadKey::parse(&it.key).is_none() && is_old(it));
    files.iter_mut().for_each(|it| it.origin.is_unverified = true);
    Ok((!files.is_empty()).then_some(Command::AddChecksums(id, version, files)))
}

/// The first of a table's files that are [unverified](rebundle_model::table::Origin::is_unverified).
pub(crate) fn unverified(records: &dyn Records, table: &Table) -> Result<Vec<String>> {
    let (id, version) = (table.id, table.version);
    if !matches!(table.kind, TableKind::Imported(_))
        || from_before_censuses(records, id, version)?.is_empty()
    {
        return Ok(Vec::new());
    }
    let files = coverage::import_listing(records, id, version)?.files.into_iter();
    let files = files.filter(|it| it.origin.is_unverified).take(FILES_NAMED);
    Ok(files.map(|it| format!("s3://{}/{}", it.bucket, it.key)).collect())
}

/// Has their readers refuse the unverified files that they cannot prove, unless the user vouches for those.
pub fn demand_proofs(records: &dyn Records, id: TableId, files: &mut [SourceFile]) -> Result<()> {
    let mut unverified = files.iter_mut().filter(|it| it.origin.is_unverified).peekable();
    if unverified.peek().is_some() && !load::declarations(records, id)?.intact {
        let name = Box::new(records.require(&keys::table(id))?.name);
        unverified.for_each(|it| it.origin.needs_proof = Some(name.clone()));
    }
    Ok(())
}

/// Gives a version's files the checksums of these, which have the same keys, and what is known of them.
pub(crate) fn add(
    txn: &mut Txn,
    id: TableId,
    version: TableVersion,
    files: &[SourceFile],
) -> Result<()> {
    let Some(table) = txn.find(&keys::table(id))?.filter(|it| it.retains(version)) else {
        return Ok(());
    };
    let read: BTreeMap<_, _> =
        files.iter().map(|it| ((it.bucket.clone(), it.key.clone()), it)).collect();
    let add = |file: &mut SourceFile| {
        let read = read.get(&(file.bucket.clone(), file.key.clone()));
        let is_open = file.origin.chunk_crcs.is_empty() || file.origin.is_unverified;
        if let Some(read) = read.filter(|it| is_open || it.origin.is_unverified) {
            file.origin.is_unverified = read.origin.is_unverified;
            (file.footer_crc, file.origin.chunk_crcs) =
                (read.footer_crc, read.origin.chunk_crcs.clone());
        }
    };
    let bundles = BundleSet::covering(files.iter().map(|it| it.blocks));
    let files = Tree::of_version(txn, id, version)?.amended(txn, id, &bundles, &add)?;
    uploads::list(txn, &table, version, &files)
}
