//! Compares a run's unique hashes with the rest of its table, which may be made from other input.

use itertools::Itertools;
use rebundle_model::api::runs::{FunctionRun, RunStatus};
use rebundle_model::checks::{Checks, CopiedHashes};
use rebundle_model::hash_keys::SharedHashes;
use rebundle_model::plan::Function;
use rebundle_model::table::TablePin;
use rebundle_model::{BlockRange, BundleSet, Problem, TableId, UserName};
use rebundle_node::{Turn, now};
use rebundle_scheduler_core::refresh::{PreparedPass, column_origins};

use super::examine::Examined;
use super::passes::{quoted, unterminated};
use super::{Submitter, target_columns};

/// A run that is being submitted.
pub(super) struct Newcomer<'a> {
    pub user: &'a UserName,
    pub request: &'a FunctionRun,
    pub checks: &'a Checks,
    pub hashes: &'a CopiedHashes,
    pub sources: &'a [TablePin],
    /// None if further steps follow it.
    pub function: Option<&'a Function>,
    pub pass: Option<&'a PreparedPass>,
}

type Columns = [(TablePin, String)];

impl Submitter {
    /// For a run of one step.
    pub(super) async fn keep_run_unique(
        &self,
        user: &UserName,
        request: &FunctionRun,
        pass: Option<&PreparedPass>,
        examined: &mut Examined,
    ) -> Result<Option<Turn>, Problem> {
        let run = Newcomer {
            user,
            request,
            checks: &request.checks(&examined.described.checks),
            hashes: &examined.checked.hashes.clone(),
            sources: &examined.described.sources.clone(),
            function: Some(&request.function),
            pass,
        };
        self.keep_unique(&run, examined).await
    }

    /// The turn is to be kept until the run is accepted, so that the next one is compared with it.
    pub(super) async fn keep_unique(
        &self,
        run: &Newcomer<'_>,
        examined: &mut Examined,
    ) -> Result<Option<Turn>, Problem> {
        let checks = run.checks.clone().led_by(run.hashes, &examined.block_column)?;
        let names = checks
            .hash_keys(&examined.block_column)
            .map(|key| key[0].clone())
            .unique()
            .collect_vec();
        if names.is_empty() {
            return Ok(None);
        }
        let turn = self.keyed_tables.take(&run.request.into).await;
        let others = self.core.query(|core, now| core.runs(now)).await?;
        let may_write = |it: &RunStatus| {
            it.table == run.request.into
                && it.diff.is_none()
                && it.repairs.is_none()
                && (it.resumable || !it.state.has_ended())
        };
        let others = self
            .runs
            .specs(others.into_iter().filter(may_write).map(|it| it.run).collect())
            .await?;
        // In this order, it has the rows of any run that has ended since the check began.
        let target = self.core.describe(Vec::new(), run.request).await?.target;
        for name in &names {
            let read = run.hashes[name]
                .iter()
                .map(|(at, it)| (run.sources[*at].clone(), it.clone()))
                .collect_vec();
            for (RunStatus { run: other, .. }, records) in &others {
                let (bundles, origins) = column_origins(other, records, name)?;
                let its = bundles.difference(&examined.chosen.bundles);
                if self.meets(run.user, (&read, &examined.chosen.bundles), (&origins, &its)).await?
                {
                    return Err(Problem::conflict(format!(
                        "the sources have a `{name}` that run `{other}` may write to another bundle, and it is to be unique"
                    ))
                    .hint(format!("try again once that is done, or after `rebundle close {other}`")));
                }
            }
            if let Some(target) = &target
                && target_columns(target)?.iter().any(|it| it.name == *name)
                && !read.iter().any(|it| it.0.id == target.id && it.1 == *name)
            {
                self.compare_with_target(run, &read, (target, name), examined).await?;
            }
        }
        Ok(Some(turn))
    }

    /// Whether two runs, each of some bundles, read a hash in different ones.
    async fn meets(
        &self,
        user: &UserName,
        (own, written): (&Columns, &BundleSet),
        (others, its): (&Columns, &BundleSet),
    ) -> Result<bool, Problem> {
        let is_shared = |linked: BundleSet| linked.intersects(written) && linked.intersects(its);
        for other in others {
            if its.is_empty() || own.iter().any(|it| it.0.id == other.0.id) {
                continue;
            }
            let unread = Some((other.0.id, every_bundle().difference(its)));
            if is_shared(self.linked(user, own, other.clone(), None).await?)
                && is_shared(self.linked(user, own, other.clone(), unread).await?)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn compare_with_target(
        &self,
        Newcomer { user, request: FunctionRun { into: table, .. }, function, pass, .. }: &Newcomer<
            '_,
        >,
        read: &Columns,
        (target, name): (&TablePin, &String),
        examined: &mut Examined,
    ) -> Result<(), Problem> {
        let (own, written) = ((target.clone(), name.clone()), &examined.chosen.bundles);
        // The run may be about to replace the file that cannot be read.
        if self.linked(user, read, own.clone(), None).await.is_ok_and(|it| !it.intersects(written))
        {
            return Ok(());
        }
        // A hash that moves would be there twice if only its new bundle were committed.
        examined.watched = written.clone();
        // A refresh's other passes replace the other stale bundles.
        let kept = pass.map_or_else(
            || every_bundle().difference(&written.union(&examined.removed)),
            |it| it.others().clone(),
        );
        if kept.is_empty() {
            return Ok(());
        }
        let linked = self
            .linked(user, read, own, Some((target.id, every_bundle().difference(&kept))))
            .await?;
        let (made, kept) = (linked.intersection(written), linked.intersection(&kept));
        if made.is_empty() {
            return Ok(());
        }
        // The function may leave those rows out.
        if let Some(function) = function {
            let (block, hash) = (quoted(&examined.block_column), quoted(name));
            let rows = |from: String, bundles: &BundleSet| {
                let mut each = bundles
                    .ranges()
                    .iter()
                    .map(|it| format!("{block} BETWEEN {} AND {}", it.start, it.end - 1));
                format!(
                    "SELECT CAST({block} AS BIGINT) AS {block}, {hash} FROM {from} WHERE {}",
                    each.join(" OR ")
                )
            };
            let new = rows(format!("({}\n) AS new", unterminated(&function.text)), &made);
            let old = rows(table.to_string().split('.').map(quoted).join("."), &kept);
            let both = function.with_sql(&format!("{new} UNION ALL {old}"));
            if self.keeps_apart(user, (&both, examined), Some(target), name, now().wall).await? {
                return Ok(());
            }
        }
        Err(Problem::invalid(format!(
            "the sources have a `{name}` that `{table}` has in another bundle, and it is to be unique"
        ))
        .hint(format!("if it has moved, make those blocks again too: add `{}`", kept.as_options())))
    }

    /// The bundles that share a hash of these columns and an `other`, unless it is `replaced` there.
    async fn linked(
        &self,
        user: &UserName,
        own: &Columns,
        other: (TablePin, String),
        replaced: Option<(TableId, BundleSet)>,
    ) -> Result<BundleSet, Problem> {
        let question =
            SharedHashes { user: user.clone(), columns: [own, &[other]].concat(), replaced };
        Ok(self.targets.shared_hashes(&question).await?.bundles)
    }
}

fn every_bundle() -> BundleSet {
    BundleSet::covering([BlockRange { start: 0, end: u64::MAX }])
}
