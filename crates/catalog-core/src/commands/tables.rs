//! Importing, publishing and dropping tables. Each is checked in full before it changes one.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::tables::Import;
use rebundle_model::catalog_link::RowCount;
use rebundle_model::layout::{Digest, UploadKey};
use rebundle_model::row_sums::BlockSums;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::{Listing, NO_BLOCK_COLUMN, TableVersion};
use rebundle_model::{
    BlockSet, BundleSet, Coverage, Problem, RunId, StageName, TableId, TableName, UserName,
    list_ranges,
};

use crate::commands::{late_counts, pending_censuses, reservations, uploads};
use crate::guards::{checks, frozen, publishing, revisions};
use crate::lineage::doubts;
use crate::lineage::{arms, coverage, half_rewritten, stale};
use crate::state::censuses::{CensusId, Stamps, Trust};
use crate::state::doubts::Renewal;
use crate::state::listings::{PageRef, Tree};
use crate::state::provenance::Holes;
use crate::state::records::{Retired, Run, StepKind, Table, TableKind, Totals};
use crate::state::retractions::{Retraction, Retractions};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::{keys, load, summaries};
use crate::{Records, Result};

/// In a refusal to drop or publish.
const RUNS_NAMED: usize = 10;

/// An import whose files have been cut into pages. That takes time for each, so it is done beside the loop.
#[derive(Clone, Debug, PartialEq)]
pub struct PagedImport {
    pub(crate) columns: Vec<SourceColumn>,
    pub(crate) block_column: String,
    pub(crate) coverage: Coverage,
    pub(crate) files: Tree,
    /// Those that it may have been offered places for.
    pub(crate) uploads: BTreeSet<Digest>,
    /// What it has stored its new censuses under, if it has any.
    pub pending: Option<CensusId>,
    /// A fingerprint of the request, by which [`left_by`] knows a repeat.
    pub request: Option<u128>,
    pub retraction: Option<Retraction>,
    pub renewal: Renewal,
    /// Those of its last blocks, unless they stay as they are.
    pub last_sums: Option<BlockSums>,
}

impl PagedImport {
    pub fn new(import: Import) -> Result<Self> {
        Self::after(&[], import)
    }

    /// Its files follow those of the source's pages `before` its [tip](crate::tip).
    pub fn after(
        before: &[PageRef],
        Import { columns, block_column, listing }: Import,
    ) -> Result<Self> {
        if block_column != NO_BLOCK_COLUMN && !columns.iter().any(|it| it.name == block_column) {
            return Err(Problem::invalid(format!(
                "the files have no block column `{block_column}`"
            ))
            .hint("name it with `--block-column`"));
        }
        let (coverage, files) = (listing.coverage(), listing.files);
        let mut seen = BTreeSet::new();
        if let Some(twice) = files.iter().find(|file| !seen.insert((&file.bucket, &file.key))) {
            return Err(Problem::invalid(format!("the import lists {} twice", twice.key))
                .hint("its rows would be doubled; list each file once"));
        }
        let uploads =
            files.iter().filter_map(|it| Some(UploadKey::parse(&it.key)?.digest)).collect();
        let files = Tree::after(before, Listing::new(&coverage, files).files);
        Ok(Self {
            columns,
            block_column,
            coverage,
            files,
            uploads,
            pending: None,
            request: None,
            retraction: None,
            renewal: Renewal::default(),
            last_sums: None,
        })
    }
}

/// The listing is kept in the records, not in an object that could be damaged or overwritten.
pub fn import(
    txn: &mut Txn,
    name: TableName,
    import: &PagedImport,
    stamps: &Stamps,
    new_table: TableId,
    data_bucket: &str,
    seen: u64,
) -> Result<Table> {
    let (kind, block_column) =
        (TableKind::Imported(import.columns.clone()), import.block_column.clone());
    let (covered, PageRef { files, rows, bytes, .. }) =
        (import.coverage.blocks.bundles(), import.files.root);
    let totals = Totals { bundles: covered.len(), files, rows, bytes };
    let old = load::find_table(txn, &name)?;
    old.iter().try_for_each(|it| doubts::require_compared(txn, it, &import.renewal))?;
    let is_current = revisions::claim(txn, &[keys::name_revision(&name)], seen)?;
    let mut offers = txn.all(keys::offers_for(&name))?;
    let declared = import.retraction.as_ref().filter(|it| it.is_declared());
    let retracted = declared.map(|it| it.blocks).filter(|it| it.start < it.end);
    let last = match old.as_ref().filter(|_| retracted.is_some()) {
        Some(old) => Retractions::load(txn, old.id)?.of_version(old.version).map(|it| it.blocks),
        None => None,
    };
    // No table can have read those blocks since the same retraction took them.
    let is_first_try =
        is_current && last.is_none_or(|it| Some(it.start) != retracted.map(|it| it.start));
    match &old {
        Some(Table { kind: TableKind::Target(_), .. }) => {
            return Err(Problem::conflict(format!("`{name}` is a target, which runs write"))
                .hint("import under another name"));
        }
        // Whatever its revision, so that the second try of an import succeeds too.
        Some(old)
            if (&old.kind, &old.block_column, old.totals) == (&kind, &block_column, totals)
                && Tree::of_version(txn, old.id, old.version)?.root == import.files.root
                && coverage::of_import(txn, old.id, old.version)? == import.coverage
                && !(is_first_try && retracted.is_some())
                && is_stamped_alike(
                    &Stamps::load(txn, old.id, old.version)?,
                    stamps,
                    is_first_try,
                ) =>
        {
            // Another import may be under way, and keeps its other offers.
            offers.retain(|offer| import.uploads.contains(&offer.digest));
            uploads::withdraw(txn, &offers)?;
            if is_current {
                doubts::renew(txn, old, &import.renewal)?;
                note_request(txn, old, import);
            }
            return Ok(old.clone());
        }
        _ if !is_current => {
            return Err(Collection::Tables.changed_meanwhile(format_args!("`{name}`")));
        }
        _ => {}
    }
    let added = import.files.new_files(txn, old.as_ref().map_or(new_table, |it| it.id))?;
    uploads::check(txn, &added, data_bucket)?;
    if let Some(id) = import.pending {
        pending_censuses::keep(txn, id)?;
    }
    let table = match old {
        Some(old) => {
            // Its targets keep those bundles, until a later retraction takes them.
            let lost =
                txn.require(&keys::imported_bundles(old.id, old.version))?.difference(&covered);
            if let Some(last) = lost.ranges().last().filter(|_| declared.is_none()) {
                let end = txn.find(&keys::former_end(old.id))?.unwrap_or(0).max(last.end);
                txn.put(keys::former_end(old.id), &end);
            }
            let mut table = Table { kind, block_column, totals, ..old };
            txn.advance(&mut table, StepKind::Import)?;
            table
        }
        None => {
            txn.put(keys::name(&name), &new_table);
            let version = TableVersion(1);
            Table {
                id: new_table,
                name,
                kind,
                block_column,
                version,
                changed_at: txn.now,
                oldest: version,
                totals,
                retired: None,
            }
        }
    };
    txn.put(keys::imported_bundles(table.id, table.version), &covered);
    let holes = Holes { missing: import.coverage.missing(), unsure: import.coverage.unsure() };
    txn.put(keys::imported_holes(table.id, table.version), &holes);
    if let Some(retraction) = import.retraction.clone() {
        let mut all = Retractions::load(txn, table.id)?;
        all.push(retraction, table.version);
        txn.put(keys::retractions(table.id), &all);
    }
    doubts::renew(txn, &table, &import.renewal)?;
    note_request(txn, &table, import);
    if let Some(sums) = &import.last_sums {
        txn.put(keys::last_sums(table.id), sums);
    }
    late_counts::store_stamps(txn, &table, stamps)?;
    uploads::list(txn, &table, table.version, &import.files)?;
    // Any other import that is under way will be refused, since the source has moved on.
    uploads::withdraw(txn, &offers)?;
    txn.put(keys::table(table.id), &table);
    Ok(table)
}

fn receipt(source: &Table, request: u128) -> String {
    format!("{}/{request:032x}", source.version.0)
}

fn note_request(txn: &mut Txn, source: &Table, import: &PagedImport) {
    if let Some(request) = import.request {
        txn.put(keys::last_request(source.id), &receipt(source, request));
    }
}

/// The source, if it is still as the import with this fingerprint left it.
pub fn left_by(records: &dyn Records, name: &TableName, request: u128) -> Result<Option<Table>> {
    let Some(source) = load::find_table(records, name)? else { return Ok(None) };
    let stands = records.find(&keys::last_request(source.id))? == Some(receipt(&source, request));
    Ok(stands.then_some(source))
}

/// A second try that was planned before the first took effect has censuses of its own.
fn is_stamped_alike(old: &Stamps, new: &Stamps, is_current: bool) -> bool {
    old == new || !is_current && old.with_trust(Trust::Vouched) == new.with_trust(Trust::Vouched)
}

/// Gives a target another name, in one step with retiring the table that had it.
///
/// Runs that read either table go on, since they pinned its identity. No run may have anything left
/// to write in either: its work would be missing if the publish were undone.
pub fn publish(
    txn: &mut Txn,
    from: &TableName,
    name: TableName,
    allow_shrink: bool,
    seen: u64,
) -> Result<Table> {
    if !revisions::claim(txn, &[from, &name].map(keys::name_revision), seen)? {
        return Err(Collection::Tables.changed_meanwhile(format_args!("`{from}` or `{name}`")));
    }
    let is_source = |name: &TableName| {
        Problem::invalid(format!("`{name}` is an imported source"))
            .hint("only a table that runs wrote can be published or replaced")
    };
    let mut table = load::table(txn, from)?;
    let TableKind::Target(target) = &table.kind else { return Err(is_source(from)) };
    if *from == name {
        return Err(Problem::invalid(format!("`{from}` cannot be published as itself"))
            .hint("give `--as` the name of the table to replace"));
    }
    refuse_if_written(txn, &table)?;
    if !allow_shrink {
        half_rewritten::refuse_to_publish(txn, &table)?;
    }
    let replaced = load::find_table(txn, &name)?;
    if replaced.is_some() || StageName::around(from).is_some() {
        frozen::refuse_moving_rows(txn, &table)?;
    }
    if let Some(mut replaced) = replaced {
        if matches!(replaced.kind, TableKind::Imported(_)) {
            return Err(is_source(&name));
        }
        refuse_if_written(txn, &replaced)?;
        frozen::refuse_publish(txn, [&table, &replaced], allow_shrink)?;
        if !allow_shrink {
            refuse_to_shrink(txn, &table, &replaced)?;
        }
        publishing::refuse_to_lose_a_change(txn, &table, &replaced)?;
        replaced.retired =
            Some(Retired { at: txn.now, successor: Some(target.newest_run.clone()) });
        txn.put(keys::table(replaced.id), &replaced);
        checks::inherit(txn, &mut table, &replaced)?;
    }
    [from, &name].into_iter().try_for_each(|name| reservations::fence(txn, name))?;
    txn.delete(keys::name(from));
    txn.put(keys::name(&name), &table.id);
    table.name = name;
    txn.put(keys::table(table.id), &table);
    stale::inherit(txn, &table)?;
    Ok(table)
}

/// A trial over a few blocks, or a function that matches nothing, must not replace a full table.
fn refuse_to_shrink(txn: &Txn, new: &Table, old: &Table) -> Result<()> {
    let (before, after) = (coverage::of(txn, old)?, coverage::of(txn, new)?);
    let absent = before.blocks.bundles().difference(&after.blocks.bundles());
    let absent = summaries::at(txn, old, old.version, &absent)?;
    let with_rows: BlockSet = absent.iter().filter(|it| it.rows > 0).map(|it| it.blocks).collect();
    // Where one source was unsure, another may have given rows.
    let cut = before.unsure().intersection(&after.missing()).bundles();
    let cut = txn.find_many(cut.iter().map(|it| keys::partition(old.id, it)))?;
    let cut = cut.into_iter().filter_map(|it| it?.content);
    let with_rows = cut.fold(with_rows, |all, it| all.union(&it.blocks()));
    let lacking =
        before.known.union(&with_rows.intersection(&before.blocks)).difference(&after.blocks);
    let lacking = lacking.difference(&arms::gone(txn, old.id, &lacking)?);
    let (from, name, rows, rows_before) = (&new.name, &old.name, new.totals.rows, old.totals.rows);
    let message = if !lacking.is_empty() {
        format!("`{from}` lacks blocks {}, which `{name}` has", list_ranges(lacking.ranges()))
    } else if (RowCount { before: rows_before, after: rows }).shrinks() {
        format!("`{from}` has {rows} rows, where `{name}` has {rows_before}")
    } else {
        return Ok(());
    };
    Err(Problem::conflict(message).hint(format!(
        "make the missing rows in `{from}` first, or pass `--allow-shrink` if `{name}` is meant to \
         lose them"
    )))
}

pub fn drop(txn: &mut Txn, name: &TableName, seen: u64) -> Result<Table> {
    if !revisions::claim(txn, &[keys::name_revision(name)], seen)? {
        return Err(Collection::Tables.changed_meanwhile(format_args!("`{name}`")));
    }
    let mut table = load::table(txn, name)?;
    refuse_if_needed(txn, &table)?;
    table.retired = Some(Retired { at: txn.now, successor: None });
    reservations::fence(txn, name)?;
    txn.delete(keys::name(name));
    txn.put(keys::table(table.id), &table);
    Ok(table)
}

pub fn refuse_if_written(txn: &dyn Records, table: &Table) -> Result<()> {
    let writers = unfinished_users(txn, table.id, |run| run.opened.table == table.id)?;
    refuse_if_any(&writers, ["has", "have"], &format!("not finished writing `{}`", table.name))
}

/// Likewise, but for the runs of refreshes, which end by themselves. It says whether there are any of those.
pub fn refuse_if_written_by_users(txn: &dyn Records, table: &Table) -> Result<bool> {
    let written = crate::unless_unreadable(refuse_if_written(txn, table))?;
    if written.is_err() && !is_written_by_users(txn, table)? {
        return Ok(true);
    }
    written.map(|()| false)
}

pub(crate) fn refuse_while_undone(txn: &dyn Records, table: &Table) -> Result<()> {
    let undoes = |run: &Run| run.opened.table == table.id && run.rolls_back.is_some();
    let what = format!("not finished undoing rows of `{}`", table.name);
    refuse_if_any(&unfinished_users(txn, table.id, undoes)?, ["has", "have"], &what)
}

/// Whether a user's run may yet change its rows.
pub(crate) fn is_written_by_users(txn: &dyn Records, table: &Table) -> Result<bool> {
    let writes = |run: &Run| run.opened.table == table.id && run.remakes.is_none();
    Ok(!unfinished_users(txn, table.id, writes)?.is_empty())
}

pub fn refuse_if_needed(txn: &Txn, table: &Table) -> Result<()> {
    let users = unfinished_users(txn, table.id, |_| true)?;
    refuse_if_any(&users, ["still needs", "still need"], &format!("`{}`", table.name))
}

/// Names the runs that are in the way. Only the scheduler knows which of them have stopped.
fn refuse_if_any(runs: &[(RunId, UserName)], [one, many]: [&str; 2], what: &str) -> Result<()> {
    let named = || runs.iter().take(RUNS_NAMED);
    let ids = named().map(|(id, _)| format!("`{id}`")).join(", ");
    let message = match runs.len() {
        0 => return Ok(()),
        1 => format!("run {ids} {one} {what}"),
        2..=RUNS_NAMED => format!("runs {ids} {many} {what}"),
        _ => format!("runs {ids} and others {many} {what}"),
    };
    let closes = named().map(|(id, user)| format!("`rebundle close {id}` (owner `{user}`)"));
    Err(Problem::conflict(message).hint(format!(
        "wait for a run that is at work. If one has failed or was cancelled, resume it, redo its \
         remaining blocks, or give them up as its owner or the operator: {}",
        closes.format(", ")
    )))
}

/// The table's users that `counts` and could still change their own targets, with their owners.
/// It stops once it has more than a refusal names.
///
/// One that has settled every bundle cannot, though its close may still be on its way. Nor can one
/// whose remaining bundles newer runs hold. Either keeps what it has pinned until it is closed.
fn unfinished_users(
    txn: &dyn Records,
    table: TableId,
    counts: impl Fn(&Run) -> bool,
) -> Result<Vec<(RunId, UserName)>> {
    let uses = txn.all(keys::uses(table))?;
    let mut found = Vec::new();
    for (id, (run, progress)) in load::runs(txn, uses.iter().map(|using| &using.run))? {
        if found.len() <= RUNS_NAMED
            && run.repairs.is_none()
            && counts(&run)
            && progress.settled < run.bundles.len()
            && could_swap(txn, &run)?
        {
            found.push((id, run.user));
        }
    }
    Ok(found)
}

fn could_swap(txn: &dyn Records, run: &Run) -> Result<bool> {
    let held = summaries::held(txn, run.opened.table, &run.bundles)?;
    let taken = held.iter().filter(|it| it.by.seq >= run.opened.seq).map(|it| it.blocks);
    Ok(BundleSet::covering(taken) != run.bundles)
}
