//! Compares the hashes of large imports before a submit has to wait for that: those that users have
//! asked about, after each change, and those of logs and their transactions, once.
//!
//! What it guesses decides only when the work is done. A submit still needs the fact of its own versions.

use std::collections::HashMap;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use rebundle_catalog_core::records::{Table, TableKind};
use rebundle_catalog_core::{Result, read};
use rebundle_model::hash_keys::{HashColumn, is_hash};
use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{ProblemKind, TableId};
use tokio::time::{Instant, sleep};

use super::desk::Desk;
use crate::{Shared, stored};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A submit compares fewer in a moment.
const LEAST_ROWS: u64 = 1 << 20;
/// A weekly job keeps its facts current.
const WANTED_FOR: Duration = Duration::from_hours(8 * 24);
/// Tables that are appended to all the time rest so many times as long as their last renewal took.
const REST: u32 = 4;
/// It doubles, since a file may be lost for good, and each try reads those beside it again.
const FIRST_RETRY: Duration = Duration::from_secs(10);
const LONGEST_RETRY: Duration = Duration::from_hours(24);

/// By sorted columns. It is not stored: after a takeover, the next submit's question brings them back.
#[derive(Default)]
pub struct Upkeep(Mutex<HashMap<Vec<HashColumn>, Kept>>);

#[derive(Clone, Default)]
struct Kept {
    /// When a user last asked about them, if one has.
    asked: Option<Instant>,
    /// Which have been seen to, if any have.
    versions: Option<Vec<TableVersion>>,
    rests_until: Option<Instant>,
    /// The rest after the last try, if that failed.
    retry_pause: Option<Duration>,
}

impl Upkeep {
    pub fn note_question(&self, pinned: &[(HashColumn, &TablePin)]) {
        let (columns, versions) = pinned.iter().map(|(it, pin)| (it.clone(), pin.version)).unzip();
        let mut all = self.0.lock();
        let kept = all.entry(columns).or_default();
        kept.asked = Some(Instant::now());
        kept.versions.get_or_insert(versions);
    }

    /// Forgets the columns of all other tables than these `imports`.
    fn due(&self, imports: &HashMap<TableId, Table>) -> Vec<(Vec<HashColumn>, Kept)> {
        let mut all = self.0.lock();
        for columns in likely_joins(imports) {
            all.entry(columns).or_default();
        }
        all.retain(|columns, _| columns.iter().all(|it| imports.contains_key(&it.table)));
        let is_due = |(columns, kept): &(&Vec<HashColumn>, &Kept)| {
            let tables = || columns.iter().map(|it| &imports[&it.table]);
            let is_wanted = kept.asked.is_some_and(|it| it.elapsed() < WANTED_FOR);
            let has_changed = |seen: &Vec<_>| !tables().map(|it| &it.version).eq(seen);
            tables().map(|it| it.totals.rows).sum::<u64>() >= LEAST_ROWS
                && kept.rests_until.is_none_or(|it| it <= Instant::now())
                && kept.versions.as_ref().is_none_or(|seen| is_wanted && has_changed(seen))
        };
        all.iter().filter(is_due).map(|(columns, kept)| (columns.clone(), kept.clone())).collect()
    }
}

pub async fn keep_current(shared: Shared) {
    let upkeep = &shared.hash_checks.upkeep;
    let (mut read_at, mut imports) = (None, HashMap::new());
    loop {
        sleep(LOOK_EVERY).await;
        let Ok(revision) = stored::read(&shared.state, read::revision).await else { continue };
        if read_at != Some(revision) {
            let Ok(mut tables) = stored::read(&shared.state, read::tables).await else { continue };
            tables.retain(|it| matches!(it.kind, TableKind::Imported(_)) && !it.pin().is_lookup());
            imports = tables.into_iter().map(|it| (it.id, it)).collect();
            read_at = Some(revision);
        }
        for (columns, Kept { versions: seen, .. }) in upkeep.due(&imports) {
            let pins = Vec::from_iter(columns.iter().map(|it| imports[&it.table].pin()));
            let began = Instant::now();
            let outcome = see_to(&shared, &columns, &pins, seen.is_some()).await;
            let mut all = upkeep.0.lock();
            let kept = all.entry(columns).or_default();
            let last_pause = kept.retry_pause.take();
            let rest = match &outcome {
                // Trying again would not help if a file is at fault.
                Err(problem) if problem.kind != ProblemKind::Invalid => {
                    let pause = last_pause.map_or(FIRST_RETRY, |it| LONGEST_RETRY.min(it * 2));
                    *kept.retry_pause.insert(pause)
                }
                _ => {
                    kept.versions = Some(pins.iter().map(|it| it.version).collect());
                    if seen.is_some() { began.elapsed() * REST } else { Duration::ZERO }
                }
            };
            if let Err(problem) = outcome {
                let tables = pins.iter().map(|it| &it.name).join(", ");
                tracing::warn!(%tables, %problem, ?rest, "hashes will be compared later");
            }
            kept.rests_until = Some(Instant::now() + rest);
            shared.metrics.hash_upkeeps.inc();
        }
    }
}

async fn see_to(
    shared: &Shared,
    columns: &[HashColumn],
    pins: &[TablePin],
    is_renewal: bool,
) -> Result<()> {
    let desk = Desk::of_upkeep(shared, pins);
    if !is_renewal && desk.fact(columns).await?.is_some() {
        return Ok(());
    }
    let pinned = Vec::from_iter(columns.iter().cloned().zip(pins));
    if pinned.len() > 1 {
        desk.index_each(&pinned).await?;
    }
    desk.repeats(&pinned).await?;
    // Only a table that changes gains by it.
    for (column, pin) in pinned.iter().filter(|_| is_renewal) {
        desk.merge(column, pin).await?;
    }
    Ok(())
}

/// A log lacks its sender and fee, so its table is the one that is most often joined by a hash. That of
/// its transactions has the same name, but for one word.
fn likely_joins(imports: &HashMap<TableId, Table>) -> Vec<Vec<HashColumn>> {
    let by_name: HashMap<_, _> =
        imports.values().map(|it| ((it.name.namespace(), it.name.name().to_owned()), it)).collect();
    let with_its_transactions = |logs: &Table| {
        let (before, after) = logs.name.name().rsplit_once("logs")?;
        let named = |word| by_name.get(&(logs.name.namespace(), format!("{before}{word}{after}")));
        let transactions = named("transactions").or_else(|| named("txs"))?;
        let columns = [transaction_hash(logs)?, transaction_hash(transactions)?];
        Some(columns.into_iter().sorted().collect())
    };
    imports.values().filter_map(with_its_transactions).collect()
}

fn transaction_hash(table: &Table) -> Option<HashColumn> {
    let TableKind::Imported(columns) = &table.kind else { return None };
    let mut hashes = columns.iter().map(|it| &it.name).filter(|it| is_hash(table.name.name(), it));
    let name = hashes.find(|it| !it.to_lowercase().contains("block"))?;
    Some(HashColumn { table: table.id, name: name.clone() })
}
