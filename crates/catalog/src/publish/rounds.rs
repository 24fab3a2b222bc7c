//! Publishes a table beside the refreshes that keep it, or the one that it replaces, fresh.
//!
//! The first round reads all files, while refreshes go on. If one has changed either table meanwhile,
//! they are held, and the next round reads the newer files and repeats the guards. A round commits only
//! on the very tables that it has judged, so a hold is needed only to make progress.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rebundle_catalog_core::records::Table;
use rebundle_catalog_core::{
    Edit, Records, Result, coverage, past_refreshes, refuse_if_written_by_users,
};
use rebundle_model::api::tables::{Publish, TableSummary};
use rebundle_model::table::TableVersion;
use rebundle_model::{ProblemKind, TableName};
use rebundle_node::Caller;
use rebundle_node::users::Bearer;
use tokio::time::{Instant, sleep};

use super::{checks, refuse_if_damaged, refuse_other_chain};
use crate::comparisons::Compared;
use crate::{Shared, api, chains, erasure};

/// Each run that was planned before the hold can spoil one.
const MAX_ROUNDS: usize = 6;
/// For the new table to catch up, and again for the runs that are under way.
const LONGEST_WAIT: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// The tables in which refreshes are to start no run. A hold ends with its request.
#[derive(Default)]
pub struct Holds(Mutex<Vec<Weak<TableName>>>);

impl Holds {
    pub fn names(&self) -> BTreeSet<TableName> {
        self.0.lock().iter().filter_map(Weak::upgrade).map(|it| (*it).clone()).collect()
    }

    fn add(&self, name: &TableName) -> Arc<TableName> {
        let (hold, mut all) = (Arc::new(name.clone()), self.0.lock());
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&hold));
        hold
    }
}

/// Both tables at one moment.
#[derive(Default)]
struct Standing {
    /// None if a user has changed either name since the publish was sent.
    revision: Option<u64>,
    /// Of the new table.
    version: TableVersion,
    is_being_refreshed: bool,
    /// The new table ends before the old one, or may once a refresh's run has ended.
    may_be_behind: bool,
}

/// `seen` is the revision that its user has read.
pub async fn publish(
    shared: &Shared,
    (caller, bearer): (&Caller, &Bearer),
    table: TableName,
    Publish { name, allow_shrink, allow_other_chain }: Publish,
    seen: u64,
) -> Result<TableSummary> {
    let (user, names) = (caller.name(), [&table, &name]);
    let look = || standing(shared, names, seen);
    let (mut read_until, mut compared, mut holds) = (None, Compared::new(), Vec::new());
    let (mut before, mut judged, mut rounds_left) = (look().await?, seen, MAX_ROUNDS);
    loop {
        rounds_left -= 1;
        let changes = refuse_other_chain(shared, names, allow_other_chain).await?;
        let gained =
            refuse_if_damaged(shared, &user, names, read_until.unwrap_or_default()).await?;
        checks::refuse_to_publish(shared, user.clone(), names, read_until.and(Some(&gained)))
            .await?;
        read_until = Some(before.version);
        let mut verdict = Ok(());
        if !allow_shrink {
            verdict =
                erasure::refuse_to_publish(shared, &user, names, changes, &mut compared).await;
        }

        // The catalog's own refusal uses the revision up, so it is asked only when that would be final.
        let after = look().await?;
        let is_calm = after.revision == Some(judged) && !after.is_being_refreshed;
        if is_calm || after.revision.is_none() || rounds_left == 0 {
            verdict?;
            let edit = Edit::Publish { table: table.clone(), name: name.clone(), allow_shrink };
            let outcome = api::change(shared, bearer, edit, judged).await;
            let is_refused = outcome.as_ref().is_err_and(|it| it.kind == ProblemKind::Conflict);
            if !is_refused
                || rounds_left == 0
                || look().await?.revision.is_none_or(|it| it == judged)
            {
                return outcome;
            }
        }

        // One refresh may have reached the old table and not yet the new one.
        if holds.is_empty() {
            holds.push(shared.holds.add(&name));
            until(look, |it| allow_shrink || !it.may_be_behind).await?;
            holds.push(shared.holds.add(&table));
        }
        before = until(look, |it| !it.is_being_refreshed).await?;
        judged = before.revision.unwrap_or(seen);
        if before.is_being_refreshed {
            rounds_left = 1;
        }
    }
}

async fn until<F: Future<Output = Result<Standing>>>(
    look: impl Fn() -> F,
    is_ready: impl Fn(&Standing) -> bool,
) -> Result<Standing> {
    let deadline = Instant::now() + LONGEST_WAIT;
    loop {
        let found = look().await?;
        if is_ready(&found) || Instant::now() >= deadline {
            return Ok(found);
        }
        sleep(LOOK_EVERY).await;
    }
}

async fn standing(shared: &Shared, names: [&TableName; 2], seen: u64) -> Result<Standing> {
    let names = names.map(TableName::clone);
    let read = move |records: &dyn Records| {
        let revision = past_refreshes(records, &names, seen)?;
        let [new, old] = names.each_ref().map(|it| chains::target(records, it));
        let (Some(new), old) = (new?, old?) else {
            return Ok(Standing { revision, ..Standing::default() });
        };
        let mut found = Standing { revision, version: new.version, ..Standing::default() };
        if revision.is_some() {
            let end = |it: &Table| Result::Ok(coverage::of(records, it)?.blocks.end());
            found.is_being_refreshed = refuse_if_written_by_users(records, &new)?;
            if let Some(old) = &old {
                let may_grow = refuse_if_written_by_users(records, old)?;
                found.is_being_refreshed |= may_grow;
                found.may_be_behind = may_grow || end(&new)? < end(old)?;
            }
        }
        Ok(found)
    };
    shared.read(read).await
}
