//! Keeps a run from losing nine tenths of the rows that it replaces.
//!
//! The run is judged as a whole, on the table's real counts, before it commits anything. An older
//! run can still add rows after that. The scheduler then asks again, and every swap is judged too:
//! with those before it, or with all that are still to come if it would shrink such rows.
//!
//! A large run can also pass by a [`SpotCheck`], long before it has made a tenth.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_model::catalog_link::{Open, RowCount};
use rebundle_model::digest::DigestKey;
use rebundle_model::spot_check::{DRAWS, SpotCheck};
use rebundle_model::{BundleId, BundleSet, RunId};
use xxhash_rust::xxh3::xxh3_128;

use crate::Result;
use crate::lineage::retracted;
use crate::state::records::{Content, Guard, Held, Table};
use crate::state::store::Typed;
use crate::state::thresholds::lowered;
use crate::state::txn::Txn;
use crate::state::{keys, load, summaries};

/// A smaller run makes its tenth about as soon, since its costliest bundles go first.
const LEAST_SPOT_CHECKED_BUNDLES: u64 = 4096;

/// The secret `key` is all the chance that it needs.
pub fn draw(
    txn: &Txn,
    open: &Open,
    table: &Table,
    key: Option<DigestKey>,
) -> Result<Option<SpotCheck>> {
    let is_due = open.guarded && open.bundles.len() >= lowered(LEAST_SPOT_CHECKED_BUNDLES);
    let Some(DigestKey(key)) = key.filter(|_| is_due) else { return Ok(None) };
    let extents = summaries::split_after(txn, table.id, &open.bundles, table.version)?;
    let rows: u64 = extents.iter().map(|it| it.rows).sum();
    if rows == 0 {
        return Ok(None);
    }
    let seed = [key.0, xxh3_128(open.run.as_str().as_bytes())].map(u128::to_le_bytes);
    let mut chance = ChaCha8Rng::from_seed(seed.as_flattened().try_into().expect("32 bytes"));
    let drawn = (0..DRAWS).map(|_| chance.random_range(0..rows));
    let draws = summaries::locate(txn, table.id, &extents, drawn)?;
    Ok(Some(SpotCheck { version: table.version, draws }))
}

/// Bundles that newer runs hold count on neither side, since this run's rows never land there. Nor do
/// those that have changed since an update read them. Nor does what a refresh has added beside the run, from
/// input that the run lacks. But a ceded bundle's earlier rows count, since it is to get the run's function.
pub fn release(txn: &mut Txn, id: &RunId, made: &[(BundleId, u64)]) -> Result<RowCount> {
    let (run, mut progress) = load::run_and_progress(txn, id)?;
    let Some(table) = txn.find(&keys::table(run.opened.table))? else {
        return Ok(RowCount::default());
    };
    let read = txn.find(&keys::table_use(table.id, id))?.and_then(|it| it.pins);
    let read = read.unwrap_or(table.version);
    let held = summaries::split_after(txn, table.id, &run.bundles, read)?;
    let (replaced, spared): (Vec<_>, Vec<_>) =
        held.iter().partition(|it| it.by.seq < run.opened.seq && it.version <= read);
    let spared = BundleSet::covering(spared.iter().map(|it| it.blocks));
    let Guard { promised, swapped, retracted: was_exempt, .. } = progress.guard.unwrap_or_default();
    let landing: u64 = made.iter().filter(|it| !spared.contains(it.0)).map(|it| it.1).sum();
    let mut count = RowCount {
        before: swapped.before + replaced.iter().map(|it| it.rows).sum::<u64>(),
        after: promised.max(swapped.after + landing),
    };
    let mut exempt = 0;
    if count.shrinks() {
        let bundles = BundleSet::covering(replaced.iter().map(|it| it.blocks));
        exempt = retracted::rows(txn, (table.id, &bundles), (id, made))?.max(was_exempt);
        let ceded = replaced.iter().filter(|it| it.remade().is_some_and(|it| it.is_beside(&run)));
        let grown = count.before.saturating_sub(run.opened.rows_before.unwrap_or(u64::MAX));
        let added_beside = grown.min(ceded.map(|it| it.rows).sum());
        count.before = count.before.saturating_sub(exempt.max(added_beside));
    }
    // Its table's other stale bundles may be about to shrink too, so their rows count as lost.
    if let Some(whole) = run.remakes.map(|it| it.premise.rows) {
        let whole = RowCount {
            before: whole.before.saturating_sub(exempt),
            after: whole.after + count.after,
        };
        return Ok(if count.shrinks() { whole } else { count });
    }
    if let Some(check) = &run.opened.spot_check
        && spared.is_empty()
        && held.iter().all(|it| it.version <= check.version)
        && count.shrinks()
        && check.passes(|bundle| made.iter().find(|it| it.0 == bundle).map(|it| it.1))
    {
        count.after = count.before / 10 + 1;
    }
    // A late copy of an earlier call takes nothing back.
    let may_promise = progress.guard.is_some() || progress.first_swap.is_none();
    if !count.shrinks() && may_promise && !progress.closed {
        let guard = progress.guard.get_or_insert_default();
        guard.promised = guard.promised.max(count.after);
        guard.retracted = guard.retracted.max(exempt);
        guard.counted = Some(table.version);
        txn.put(keys::progress(id), &progress);
    }
    Ok(count)
}

impl Guard {
    /// The guard once `content` has taken the place of what is held.
    pub(crate) fn after_swap(mut self, held: Option<&Held>, content: Option<&Content>) -> Self {
        self.swapped.before += held.and_then(|held| held.content.as_ref()).map_or(0, Content::rows);
        self.swapped.after += content.map_or(0, Content::rows);
        self
    }

    /// Whether `content` would take nine tenths of the rows that an older run has put there since they were counted.
    pub(crate) fn is_outgrown(self, held: &Held, content: Option<&Content>) -> bool {
        let of_a_run = held.content.as_ref().filter(|it| it.remade.is_none());
        let [before, after] = [of_a_run, content].map(|it| it.map_or(0, Content::rows));
        self.counted.is_some_and(|it| it < held.version) && RowCount { before, after }.shrinks()
    }

    /// Why the swaps that led to this may not be made, if the run has `more` rows to replace.
    pub(crate) fn objection(self, more: u64) -> Option<String> {
        let before = (self.swapped.before + more).saturating_sub(self.retracted);
        let count = RowCount { before, after: self.promised.max(self.swapped.after) };
        count.shrinks().then(|| {
            "an older run has filled these blocks meanwhile, and this run would lose nine tenths \
             of its rows; run the function again, with `--allow-shrink` if that is meant"
                .into()
        })
    }
}
