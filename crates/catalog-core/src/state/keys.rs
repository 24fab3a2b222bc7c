//! Where each record lives. A key carries its record's type, and numbers sort as text.

use std::fmt;
use std::marker::PhantomData;
use std::ops::Range;

use rebundle_model::catalog_link::RequestId;
use rebundle_model::census::Census;
use rebundle_model::chains::BundleChains;
use rebundle_model::declarations::Declarations;
use rebundle_model::digest::DigestKey;
use rebundle_model::hash_keys::{HashColumn, HashFact, IndexPart};
use rebundle_model::layout::Digest;
use rebundle_model::project::Stage;
use rebundle_model::refresh::Choice;
use rebundle_model::row_sums::BlockSums;
use rebundle_model::table::TableVersion;
use rebundle_model::{
    BundleId, BundleSet, RunId, RunSeq, StageName, TableId, TableName, UnixMillis, UserName,
};

use crate::state::censuses::{CensusId, PendingCensus, StampsRecord, Uncounted};
use crate::state::chains::ChainIndex;
use crate::state::doubts::Doubts;
use crate::state::imports::{ColumnNames, Replacers};
use crate::state::ingredients::Ingredients;
use crate::state::listings::{Page, PageRef, PageUse};
use crate::state::marks::MarksRecord;
use crate::state::paged::{Slot, Slots};
use crate::state::provenance::{Holes, Provenance};
use crate::state::pruned::Pruned;
use crate::state::records::{
    Area, Decision, FaultsRecord, FinishedRun, Held, Inherited, Jobs, LoggedEdit, Offer, Progress,
    RefreshedRevisions, Refusal, Reservation, Reserved, Run, Step, Sweep, Table, TableEras,
    UnorderedRun, Upload, Use,
};
use crate::state::remakes::{LastRemakes, Remake};
use crate::state::retractions::Retractions;
use crate::state::succession::Successor;
use crate::state::summaries::RangeSummary;
use crate::state::writers::{Application, Writer};

pub struct Key<T>(String, PhantomData<T>);

/// A range of keys whose records have one type.
pub struct Keys<T>(Range<String>, PhantomData<T>);

impl<T> Clone for Key<T> {
    fn clone(&self) -> Self {
        key(self.0.clone())
    }
}

impl<T> fmt::Display for Key<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl<T> From<Key<T>> for String {
    fn from(key: Key<T>) -> Self {
        key.0
    }
}

impl<T> From<Keys<T>> for Range<String> {
    fn from(keys: Keys<T>) -> Self {
        keys.0
    }
}

impl<T> Keys<T> {
    pub fn starting_at(self, start: Option<String>) -> Self {
        Self(start.unwrap_or(self.0.start)..self.0.end, PhantomData)
    }
}

fn key<T>(text: String) -> Key<T> {
    Key(text, PhantomData)
}

/// Every key that starts with `folder/`. The character after `/` is `0`.
fn under<T>(folder: &str) -> Keys<T> {
    Keys(format!("{folder}/")..format!("{folder}0"), PhantomData)
}

pub(super) fn between<T>(start: Key<T>, end: Key<T>) -> Keys<T> {
    Keys(start.0..end.0, PhantomData)
}

/// Rewritten by every transaction, which is how a deposed process finds out.
pub fn last_write() -> Key<UnixMillis> {
    key("last-write".into())
}

pub fn last_seq() -> Key<RunSeq> {
    key("last-seq".into())
}

pub fn digest_key() -> Key<DigestKey> {
    key("digest-key".into())
}

pub fn faults() -> Key<FaultsRecord> {
    key("faults".into())
}

pub fn last_revision() -> Key<u64> {
    key("last-revision".into())
}

pub fn restored_at() -> Key<UnixMillis> {
    key("restored-at".into())
}

pub fn faults_revision() -> Key<u64> {
    key("faults-revision".into())
}

pub fn name_revision(name: &TableName) -> Key<u64> {
    key(format!("name-revision/{name}"))
}

/// Without it, or once the name's revision has passed it, the last change was a user's.
pub fn refreshed_revisions(name: &TableName) -> Key<RefreshedRevisions> {
    key(format!("refreshed-revisions/{name}"))
}

/// The last number that had been given out when a name was last dropped, published or restored, or
/// that of its last apply.
pub fn name_seq(name: &TableName) -> Key<RunSeq> {
    key(format!("name-seq/{name}"))
}

pub fn stage(name: &StageName) -> Key<Stage> {
    key(format!("stage/{name}"))
}

pub fn stages() -> Keys<Stage> {
    under("stage")
}

pub fn decision(seq: RunSeq, attempt: u64) -> Key<Decision> {
    key(format!("stage-decision/{}/{attempt}", seq.0))
}

/// As [`name_revision`], for a stage's applies, switches and drops.
pub fn stage_revision(name: &StageName) -> Key<u64> {
    key(format!("stage-revision/{name}"))
}

pub fn name(name: &TableName) -> Key<TableId> {
    key(format!("name/{name}"))
}

pub fn names() -> Keys<TableId> {
    under("name")
}

pub fn edit(name: &TableName, edit: &LoggedEdit) -> Key<LoggedEdit> {
    key(format!("edit/{name}/{:020}-{:020}", edit.revision, edit.at.0))
}

pub fn edits(name: &TableName) -> Keys<LoggedEdit> {
    under(&format!("edit/{name}"))
}

pub fn table(table: TableId) -> Key<Table> {
    key(format!("table/{table}"))
}

pub fn tables() -> Keys<Table> {
    under("table")
}

/// All that is left of a dropped or replaced table once its retention time is over.
pub fn purged(table: TableId) -> Key<UnixMillis> {
    key(format!("purged/{table}"))
}

/// The revision of a table's drop, until a restore or its purge.
pub fn dropped(table: TableId) -> Key<u64> {
    key(format!("dropped/{table}"))
}

/// The table that a standing publish has taken from this name.
pub fn departure(name: &TableName, revision: u64) -> Key<TableId> {
    key(format!("departure/{name}/{revision:020}"))
}

pub fn departures_after(name: &TableName, revision: u64) -> Keys<TableId> {
    between(departure(name, revision + 1), departure(name, u64::MAX))
}

/// Of a purged table.
pub fn successor(table: TableId) -> Key<Successor> {
    key(format!("successor/{table}"))
}

pub fn successors() -> Keys<Successor> {
    under("successor")
}

/// The table that a [`successor`] key is of.
pub fn purged_table(key: &str) -> TableId {
    TableId(key.trim_start_matches("successor/").parse().expect("the key ends with an ID"))
}

/// Of a purged import.
pub fn column_names(import: TableId) -> Key<ColumnNames> {
    key(format!("column_names/{import}"))
}

/// Outside [`contents`], so that it is not purged.
pub fn replacers(import: TableId) -> Key<Replacers> {
    key(format!("replacers/{import}"))
}

/// The key from which a purge goes on. A scan from the start would pass all that it has deleted.
pub fn purge_cursor(table: TableId) -> Key<String> {
    key(format!("purging/{table}"))
}

/// Every record below, which goes when its table is purged.
pub fn contents(table: TableId) -> Keys<()> {
    under(&format!("in/{table}"))
}

pub fn partition(table: TableId, bundle: BundleId) -> Slot<Held> {
    Slot { owner: table, place: bundle.0 }
}

pub fn partitions(table: TableId, bundles: Range<BundleId>) -> Slots<Held> {
    Slots { owner: table, places: bundles.start.0..bundles.end.0 }
}

pub fn table_eras(table: TableId) -> Key<TableEras> {
    key(format!("in/{table}/eras"))
}

/// Every bundle that a repair has been opened on.
pub fn repaired(table: TableId) -> Key<BundleSet> {
    key(format!("in/{table}/repaired"))
}

pub fn summary(table: TableId, level: usize, place: u64) -> Key<RangeSummary> {
    key(format!("in/{table}/summary/{level}/{place:020}"))
}

/// The change that made `version`.
pub fn step(table: TableId, version: TableVersion) -> Slot<Step> {
    Slot { owner: table, place: version.0 }
}

pub fn steps(table: TableId, after: TableVersion, last: TableVersion) -> Slots<Step> {
    Slots { owner: table, places: after.0 + 1..last.0 + 1 }
}

pub fn finished_run(table: TableId, version: TableVersion, run: &RunId) -> Key<FinishedRun> {
    key(format!("in/{table}/finished/{:020}/{run}", version.0))
}

pub fn finished_runs(table: TableId, versions: Range<TableVersion>) -> Keys<FinishedRun> {
    let bound = |version: TableVersion| key(format!("in/{table}/finished/{:020}", version.0));
    between(bound(versions.start), bound(versions.end))
}

/// Oldest first. They are not among the [`finished_runs`] yet.
pub fn latest_refreshes(table: TableId) -> Key<Vec<FinishedRun>> {
    key(format!("in/{table}/latest-refreshes"))
}

/// Outside [`contents`], so that it is not purged.
pub fn declarations(import: TableId) -> Key<Declarations> {
    key(format!("declared/{import}"))
}

/// The last number that had been given out when an import was last declared complete, or to replace another.
pub fn declared_seq(import: TableId) -> Key<RunSeq> {
    key(format!("in/{import}/declared-seq"))
}

pub fn imported_bundles(table: TableId, version: TableVersion) -> Key<BundleSet> {
    key(format!("in/{table}/covered/{:020}", version.0))
}

pub fn imported_holes(table: TableId, version: TableVersion) -> Key<Holes> {
    key(format!("in/{table}/holes/{:020}", version.0))
}

pub fn stamps(table: TableId, version: TableVersion) -> Key<StampsRecord> {
    key(format!("in/{table}/stamps/{:020}", version.0))
}

/// Outside [`contents`], so that it is not purged.
pub fn census(import: TableId, id: CensusId, bundle: BundleId) -> Key<Census> {
    key(format!("census/{import}/{:x}/{:020}", id.0, bundle.0))
}

/// The first census of its [line](crate::lineage::counted), unless that is itself.
pub fn census_line(import: TableId, id: CensusId, bundle: BundleId) -> Key<CensusId> {
    key(format!("line/{import}/{:x}/{:020}", id.0, bundle.0))
}

pub fn census_lines(import: TableId, id: CensusId) -> Keys<CensusId> {
    under(&format!("line/{import}/{:x}", id.0))
}

/// Those of the versions that restores have undone.
pub fn undone_censuses(import: TableId) -> Key<Vec<CensusId>> {
    key(format!("undone-censuses/{import}"))
}

pub fn block_hashes(import: TableId, id: CensusId, bundle: BundleId) -> Key<BundleChains> {
    key(format!("hashes/{import}/{:x}/{:020}", id.0, bundle.0))
}

pub fn censuses(import: TableId, id: CensusId) -> Keys<Census> {
    under(&format!("census/{import}/{:x}", id.0))
}

pub fn all_block_hashes(import: TableId, id: CensusId) -> Keys<BundleChains> {
    under(&format!("hashes/{import}/{:x}", id.0))
}

pub fn pending_census(id: CensusId) -> Key<PendingCensus> {
    key(format!("pending/{:x}", id.0))
}

pub fn pending_censuses() -> Keys<PendingCensus> {
    under("pending")
}

/// How many [`ChainIndex`]es have been begun.
pub fn last_chain_index() -> Key<u64> {
    key("last-chains".into())
}

pub fn chain_index(import: TableId, id: CensusId) -> Key<ChainIndex> {
    key(format!("chains/{import}/{:x}", id.0))
}

pub fn chain_indexes(import: TableId) -> Keys<ChainIndex> {
    under(&format!("chains/{import}"))
}

/// Outside [`contents`], so that it is not purged.
pub fn retractions(import: TableId) -> Key<Retractions> {
    key(format!("retractions/{import}"))
}

/// The last version of an import that lost blocks, or was made by a restore.
pub fn last_withdrawal(import: TableId) -> Key<u64> {
    key(format!("in/{import}/last-withdrawal"))
}

/// Outside [`contents`], so that it is not purged.
pub fn doubts(import: TableId) -> Key<Doubts> {
    key(format!("witnessed/{import}"))
}

pub fn pruned(import: TableId) -> Key<Pruned> {
    key(format!("in/{import}/pruned"))
}

/// The furthest end of a bundle that an import has lost without a retraction.
pub fn former_end(import: TableId) -> Key<u64> {
    key(format!("in/{import}/former-end"))
}

/// The sums of each of an import's last blocks, while it has files that could be overwritten.
pub fn last_sums(import: TableId) -> Key<BlockSums> {
    key(format!("in/{import}/last-sums"))
}

/// The version that an import's last request left, and that request's fingerprint.
pub fn last_request(import: TableId) -> Key<String> {
    key(format!("in/{import}/last-request"))
}

/// The last version of an import that did more than append or retract.
pub fn last_replacement(import: TableId) -> Key<u64> {
    key(format!("in/{import}/last-replacement"))
}

pub fn ingredients(run: &RunId) -> Key<Ingredients> {
    key(format!("ingredients/{run}"))
}

pub fn uncounted(import: TableId) -> Key<Uncounted> {
    key(format!("uncounted/{import}"))
}

pub fn all_uncounted() -> Keys<Uncounted> {
    under("uncounted")
}

/// The root of a source's version.
pub fn listing(table: TableId, version: TableVersion) -> Key<PageRef> {
    key(format!("in/{table}/listing/{:020}", version.0))
}

pub fn page(table: TableId, page: Digest) -> Key<Page> {
    key(format!("in/{table}/page/{page}"))
}

pub fn page_use(table: TableId, page: Digest) -> Key<PageUse> {
    key(format!("in/{table}/page-use/{page}"))
}

pub fn page_uses(table: TableId) -> Keys<PageUse> {
    under(&format!("in/{table}/page-use"))
}

pub fn index_part(column: &HashColumn, part: &IndexPart) -> Key<IndexPart> {
    key(format!("in/{}/hash-index/{}/{:016x}", column.table, column.name, part.files[0]))
}

pub fn hash_index(column: &HashColumn) -> Keys<IndexPart> {
    under(&format!("in/{}/hash-index/{}", column.table, column.name))
}

pub fn hash_indexes(table: TableId) -> Keys<IndexPart> {
    under(&format!("in/{table}/hash-index"))
}

/// It is kept with the first column's table.
pub fn hash_fact(columns: &[HashColumn]) -> Key<HashFact> {
    let names = Vec::from_iter(columns.iter().map(|it| format!("{}.{}", it.table, it.name)));
    key(format!("in/{}/hash-fact/{}", columns[0].table, names.join(",")))
}

pub fn import_marks(table: TableId, version: TableVersion) -> Key<MarksRecord> {
    key(format!("in/{table}/marks/{:020}", version.0))
}

/// Outside [`contents`], so that it is not purged.
pub fn writer(table: TableId, run: RunSeq) -> Key<Writer> {
    key(format!("writer/{table}/{:020}", run.0))
}

pub fn writers_after(table: TableId, run: RunSeq) -> Keys<Writer> {
    between(writer(table, RunSeq(run.0.saturating_add(1))), writer(table, RunSeq(u64::MAX)))
}

/// Outside [`contents`], so that it is not purged.
pub fn remake(table: TableId, run: RunSeq) -> Key<Remake> {
    key(format!("remake/{table}/{:020}", run.0))
}

pub fn remakes_between(table: TableId, after: RunSeq, before: RunSeq) -> Keys<Remake> {
    between(remake(table, RunSeq(after.0.saturating_add(1))), remake(table, before))
}

pub fn remakes(table: TableId) -> Keys<Remake> {
    under(&format!("remake/{table}"))
}

pub fn last_remakes(table: TableId, bundle: BundleId) -> Slot<LastRemakes> {
    Slot { owner: table, place: bundle.0 }
}

pub fn application(digest: &str, run: RunSeq) -> Key<Application> {
    key(format!("function/{digest}/{:020}", run.0))
}

pub fn applications(digest: &str) -> Keys<Application> {
    under(&format!("function/{digest}"))
}

pub fn inherited(table: TableId, from: TableId) -> Key<Inherited> {
    key(format!("in/{table}/inherited/{from}"))
}

pub fn choice(table: TableId, turn: u64) -> Key<Choice> {
    key(format!("in/{table}/choice/{turn:020}"))
}

pub fn choices(table: TableId) -> Keys<Choice> {
    under(&format!("in/{table}/choice"))
}

pub fn all_inherited(table: TableId) -> Keys<Inherited> {
    under(&format!("in/{table}/inherited"))
}

pub fn table_use(table: TableId, run: &RunId) -> Key<Use> {
    key(format!("in/{table}/use/{run}"))
}

pub fn uses(table: TableId) -> Keys<Use> {
    under(&format!("in/{table}/use"))
}

pub fn unordered_run(table: TableId, seq: RunSeq) -> Key<UnorderedRun> {
    key(format!("in/{table}/unordered/{:020}", seq.0))
}

pub fn unordered_runs_after(table: TableId, seq: RunSeq) -> Keys<UnorderedRun> {
    between(unordered_run(table, RunSeq(seq.0 + 1)), unordered_run(table, RunSeq(u64::MAX)))
}

/// Oldest first, and never empty. They go when the run opens.
pub fn reservations(run: &RunId) -> Key<Vec<Reservation>> {
    key(format!("reservations/{run}"))
}

/// How many reservations a user has made.
pub fn reservations_made(user: &UserName) -> Key<u64> {
    key(format!("reserved-by/{user}"))
}

/// One of a ring of a user's latest reservations.
pub fn recent_reservation(user: &UserName, place: u64) -> Key<Reserved> {
    key(format!("reserved-by/{user}/{place}"))
}

pub fn run(run: &RunId) -> Key<Run> {
    key(format!("run/{run}"))
}

/// Is there until the run is closed.
pub fn open_run(run: &RunId) -> Key<RunId> {
    key(format!("open/{run}"))
}

pub fn open_runs() -> Keys<RunId> {
    under("open")
}

/// The last number that had been given out when a run was last resumed.
pub fn resume_seq(run: &RunId) -> Key<RunSeq> {
    key(format!("resume-seq/{run}"))
}

/// The scheduler's newest request that has set [`resume_seq`].
pub fn resume_request(run: &RunId) -> Key<rebundle_model::catalog_link::RequestId> {
    key(format!("resume-request/{run}"))
}

pub fn run_holes(run: &RunId) -> Key<Holes> {
    key(format!("holes/{run}"))
}

pub fn provenance(run: &RunId) -> Key<Provenance> {
    key(format!("provenance/{run}"))
}

pub fn progress(run: &RunId) -> Key<Progress> {
    key(format!("progress/{run}"))
}

/// Keyed by the submit, so that a later one may take the same run ID.
pub fn refusal(run: &RunId, submit: RequestId) -> Key<Refusal> {
    key(format!("refusal/{run}/{}-{}", submit.epoch, submit.serial))
}

pub fn jobs(run: &RunId, bundle: BundleId) -> Slot<Jobs> {
    Slot { owner: run.clone(), place: bundle.0 }
}

pub fn jobs_in(run: &RunId, bundles: Range<BundleId>) -> Slots<Jobs> {
    Slots { owner: run.clone(), places: bundles.start.0..bundles.end.0 }
}

pub fn jobs_of(run: &RunId) -> Slots<Jobs> {
    Slots { owner: run.clone(), places: 0..u64::MAX }
}

pub fn last_upload() -> Key<u64> {
    key("last-upload".into())
}

pub fn upload(table: &TableName, digest: Digest) -> Key<Upload> {
    key(format!("upload/{table}/{digest}"))
}

pub fn offer(table: &TableName, digest: Digest) -> Key<Offer> {
    key(format!("offer/{table}/{digest}"))
}

pub fn offers_for(table: &TableName) -> Keys<Offer> {
    under(&format!("offer/{table}"))
}

pub fn offers() -> Keys<Offer> {
    under("offer")
}

pub fn sweep(area: &Area) -> Key<Sweep> {
    key(format!("sweep/{}", area.prefix()))
}

pub fn sweeps() -> Keys<Sweep> {
    under("sweep")
}
