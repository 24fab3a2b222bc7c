//! Releases before 0.3.0 took a file to hold every row from its lowest block to its highest.
//!
//! So the files of a version that one of them imported are surveyed before it is next used. The
//! holes that this finds are unsure from then on, and never replace a target's rows. A file that
//! cannot be read vouches for nothing until it can. [`crate::lineage::tracing_back`] passes all this on to
//! the tables that were made from those files.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{BlockSet, RunSeq, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::lineage::coverage;
use crate::lineage::inputs::{self, Marks};
use crate::lineage::tracing_back::Tracer;
use crate::state::keys;
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::views::read;
use crate::{Records, Result};

/// One version of a source.
pub type Version = (TableId, TableVersion);

/// What is known of a version's files. Like the tables that were made from them, it outlasts the
/// version and its source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Survey {
    pub version: TableVersion,
    pub is_of_format_1: bool,
    pub marks: Marks,
    pub unsure: BlockSet,
    /// Blocks that are or were unsure, and were not seen to have no rows.
    pub unseen: BlockSet,
    /// As in [`Findings`].
    pub unread: Vec<usize>,
}

/// What one pass over a version's files shows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// Blocks that no file's name or rows vouch for.
    pub doubts: BlockSet,
    /// The places in the listing of the files that could not be read.
    pub unread: Vec<usize>,
}

/// What a version's survey still takes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Need {
    Nothing,
    /// Release 0.3.0 or later has judged every file, so no [`Findings`] are needed for its record.
    Record,
    /// 0.3.0 did not tell a hole from a file that it could not read, so its doubts need this too.
    Pass,
    /// Another pass, once one of these files can be read.
    Retry(Vec<usize>),
}

pub fn need(records: &dyn Records, (id, version): Version) -> Result<Need> {
    let is_there = |it: &Table| matches!(it.kind, TableKind::Imported(_)) && it.retains(version);
    if !read::table_with_id(records, id)?.is_some_and(|it| is_there(&it)) {
        return Ok(Need::Nothing);
    }
    Ok(match records.find(&keys::survey(id, version))? {
        Some(survey) if survey.unread.is_empty() => Need::Nothing,
        Some(survey) => Need::Retry(survey.unread),
        None => match records.find(&keys::imported_doubts(id, version))? {
            Some(doubts) if doubts.is_empty() => Need::Record,
            Some(_) | None => Need::Pass,
        },
    })
}

/// Each source as it is, and as it was in the versions that unclosed runs read.
pub fn versions_in_use(records: &dyn Records) -> Result<BTreeSet<Version>> {
    let mut found = BTreeSet::new();
    for table in read::every_table(records)? {
        let Some(table) = coverage::whole_import(records, table.id)? else { continue };
        let pins = records.all(keys::uses(table.id))?.into_iter().filter_map(|it| it.pins);
        found.extend(pins.chain([table.version]).map(|version| (table.id, version)));
    }
    Ok(found)
}

/// The versions whose surveys would tell more of what earlier releases made these tables from.
pub fn behind(
    records: &dyn Records,
    tables: impl IntoIterator<Item = TableId>,
) -> Result<BTreeSet<Version>> {
    let mut tracer = Tracer::new(records);
    for id in tables {
        let has_unchecked_origins = tracer.has_unchecked_origins(id)?;
        for writer in records.all(keys::writers_after(id, RunSeq(0)))? {
            // 0.3.0, which recorded no meanings, may have doubted a file that it could not read.
            if has_unchecked_origins || writer.recipe().is_some_and(|it| it.meanings.is_none()) {
                tracer.doubts(&writer.run)?;
            }
        }
    }
    Ok(tracer.awaited.into_iter().chain(tracer.unread).collect())
}

/// Files do not change, so what any pass has vouched for stays so.
pub(crate) fn record(txn: &mut Txn, (id, version): Version, found: Findings) -> Result<()> {
    let need = need(txn, (id, version))?;
    if need == Need::Nothing {
        return Ok(());
    }
    let (key, earlier) =
        (keys::imported_doubts(id, version), txn.find(&keys::survey(id, version))?);
    let (declared, doubted) = (coverage::declared(txn, id, version)?.unsure, txn.find(&key)?);
    let doubts = doubted.as_ref().map_or(found.doubts.clone(), |it| it.intersection(&found.doubts));
    let unsure = declared.union(&doubts);

    let mut unread = found.unread;
    if let Some(earlier) = &earlier {
        unread.retain(|file| earlier.unread.binary_search(file).is_ok());
    }
    let files = txn.all(keys::imported_pages(id, version))?.concat();
    let of_unread: BlockSet = unread.iter().map(|file| files[*file].blocks).collect();
    // A run may have recorded these as unsure, and yet have had rows from them.
    let cleared =
        doubted.unwrap_or_default().union(&earlier.map(|it| it.unseen).unwrap_or_default());
    let unseen = of_unread.intersection(&unsure).union(&cleared.difference(&unsure));

    if need != Need::Record {
        txn.put(key, &unsure);
    }
    let is_of_format_1 = coverage::is_of_format_1(txn, id, version)?;
    let marks = Marks::of(&inputs::import_marks(txn, id, version)?);
    let survey = Survey { version, is_of_format_1, marks, unsure, unseen, unread };
    txn.put(keys::survey(id, version), &survey);
    Ok(())
}

/// Gives a version's files the checksums of these, which have the same keys.
pub(crate) fn add_checksums(
    txn: &mut Txn,
    id: TableId,
    version: TableVersion,
    files: &[SourceFile],
) -> Result<()> {
    if !txn.find(&keys::table(id))?.is_some_and(|it| it.retains(version)) {
        return Ok(());
    }
    let read: BTreeMap<_, _> = files.iter().map(|it| ((&it.bucket, &it.key), it)).collect();
    for (number, mut page) in txn.all(keys::imported_pages(id, version))?.into_iter().enumerate() {
        let mut has_changed = false;
        for file in page.iter_mut().filter(|file| file.origin.chunk_crcs.is_empty()) {
            let Some(&read) = read.get(&(&file.bucket, &file.key)) else { continue };
            let (footer_crc, chunk_crcs) = (read.footer_crc, read.origin.chunk_crcs.clone());
            (file.footer_crc, file.origin.chunk_crcs, has_changed) = (footer_crc, chunk_crcs, true);
        }
        if has_changed {
            txn.put(keys::imported_page(id, version, number), &page);
        }
    }
    Ok(())
}

/// For a `table` that has just been given the files of its version `before` again. Any doubts about
/// them are found anew, since some may be only for a file that was away.
pub(crate) fn inherit(txn: &mut Txn, table: &Table, before: TableVersion) -> Result<()> {
    let Table { id, version, .. } = *table;
    let is_judged = txn.find(&keys::imported_doubts(id, before))?.is_some_and(|it| it.is_empty());
    if !is_judged && txn.find(&keys::survey(id, version))?.is_none() {
        let declared = coverage::declared(txn, id, before)?;
        txn.put(keys::imported_holes(id, version), &declared);
        txn.delete(keys::imported_doubts(id, version));
    }
    Ok(())
}
