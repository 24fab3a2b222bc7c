//! Spares a refresh the bundles that a change to a table which is read whole cannot touch.
//!
//! Beside each result, a job leaves a *memo* in the store: what it [looked for](crate::sql::Witness), and
//! the digest of its rows. A later job that finds the same there reports that digest, and reads no input.
//!
//! Memos are a cache. Each is sealed with all that it rests on, so one that is outdated, overwritten,
//! damaged or lost only has its bundle computed.

use std::sync::Arc;

use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::digest::RowDigest;
use rebundle_model::plan::{RunPlan, Splitting};
use rebundle_model::{Span, layout};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{LeasedTask, Loaded};
use crate::sealed::PATIENCE;
use crate::sql::{Sought, Witness, fingerprint};

#[derive(Serialize, Deserialize)]
struct Memo {
    span: Span,
    by_blocks: bool,
    sought: Sought,
    rows: RowDigest,
    keys_differ: bool,
}

/// Those of one job.
#[derive(Clone)]
pub struct Memos {
    lease: Arc<LeasedTask>,
    run: Arc<Loaded>,
    witness: Arc<Witness>,
    store: Arc<dyn ObjectStore>,
}

impl Memos {
    pub fn of(
        lease: &Arc<LeasedTask>,
        run: &Arc<Loaded>,
        store: &Arc<dyn ObjectStore>,
    ) -> Option<Self> {
        let is_whole_job = lease.file_prefix.is_empty() && lease.task.staged.is_none();
        let witness =
            Arc::clone(run.function.witness().filter(|_| is_whole_job && !run.plan.is_diff)?);
        Some(Self {
            lease: Arc::clone(lease),
            run: Arc::clone(run),
            witness,
            store: Arc::clone(store),
        })
    }

    /// Forgets what the calls since the last memo have looked for.
    pub fn discard(&self) {
        self.witness.take();
    }

    /// For the calls since the last memo, which made these `rows` of that `span`.
    pub fn write(
        &self,
        span: Span,
        rows: Option<RowDigest>,
        keys_differ: bool,
    ) -> impl Future<Output = Option<()>> + use<> {
        let (memos, sought) = (self.clone(), self.witness.take());
        async move {
            let memo = Memo {
                span,
                by_blocks: memos.lease.task.by_blocks,
                sought: sought?,
                rows: rows?,
                keys_differ,
            };
            let bytes = rmp_serde::to_vec(&(memos.seal(&memo)?, &memo)).ok()?;
            let path = memos.path(span.start);
            timeout(PATIENCE, memos.store.put(&path, bytes.into())).await.ok()?.ok().map(drop)
        }
    }

    /// The digest of the rows that the job would make, if its memos still hold and cover its bundle.
    pub async fn recall(&self) -> Option<RowDigest> {
        let (task, plan) = (&self.lease.task, &self.run.plan);
        let unit = |by_blocks| plan.splitting.unit(by_blocks);
        let files = || task.inputs_of(plan).into_iter().flat_map(|at| &task.inputs[at]);
        if task.span.len() < unit(task.by_blocks).extent(files()) {
            return None;
        }
        let checks = plan.checks.as_ref().map(|it| &it.checks);
        let has_hash_key =
            checks.is_some_and(|it| it.hash_keys(&plan.block_column).next().is_some());
        let Memo { mut span, by_blocks, mut rows, mut keys_differ, .. } = self.read(0).await?;
        while span.end < unit(by_blocks).extent(files()) {
            let next =
                self.read(span.end).await.filter(|it| unit(it.by_blocks) == unit(by_blocks))?;
            (span, rows) = (next.span, rows + next.rows);
            keys_differ &=
                next.keys_differ && unit(by_blocks) == Splitting::Blocks && !has_hash_key;
        }
        (keys_differ || checks.is_none_or(|it| it.unique.is_empty())).then_some(rows)
    }

    async fn read(&self, start: u64) -> Option<Memo> {
        let get = async { self.store.get(&self.path(start)).await?.bytes().await };
        let (seal, memo): (u128, Memo) =
            rmp_serde::from_slice(&timeout(PATIENCE, get).await.ok()?.ok()?).ok()?;
        (memo.span.start == start && !memo.span.is_empty() && self.seal(&memo)? == seal)
            .then_some(memo)
    }

    fn seal(&self, memo: &Memo) -> Option<u128> {
        let (task, Loaded { plan, recipe, .. }) = (&self.lease.task, &*self.run);
        let files = Vec::from_iter(task.inputs_of(plan).into_iter().map(|at| &task.inputs[at]));
        let (key, found) = (task.digests.as_ref()?.key, self.witness.digest(&memo.sought).ok()?);
        Some(fingerprint(&(recipe, task.bundle, files, key, memo, found)))
    }

    fn path(&self, start: u64) -> Path {
        layout::memo(self.run.plan.target, self.lease.task.bundle, start).into()
    }
}

/// Stands for a plan, whichever run has it and whichever versions that reads.
pub fn recipe(plan: &RunPlan) -> u128 {
    let mut plan = plan.clone();
    (plan.run, plan.submitted_at) = ("any".parse().expect("it is an ID"), Default::default());
    plan.checks.iter_mut().for_each(|it| it.now = plan.submitted_at);
    plan.whole.iter_mut().for_each(|it| it.files.clear());
    for pin in plan.sources.iter_mut().chain(plan.whole.iter_mut().map(|it| &mut it.pin)) {
        (pin.id, pin.version) = (plan.target, Default::default());
    }
    fingerprint(&(env!("CARGO_PKG_VERSION"), plan))
}
