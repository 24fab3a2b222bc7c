//! Compares a run's unique hashes with the rest of its table, which may be made from other input.

use std::collections::HashSet;

use itertools::Itertools;
use rebundle_model::api::runs::{FunctionRun, RunStatus};
use rebundle_model::checks::{Checks, CopiedHashes};
use rebundle_model::hash_keys::{Makers, SharedHashes};
use rebundle_model::plan::Function;
use rebundle_model::table::{SourceFile, TablePin};
use rebundle_model::{BlockRange, BundleSet, Problem, ProblemKind, UserName};
use rebundle_node::link::MAKERS_PATH;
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
        let keys = checks.hash_keys(&examined.block_column).cloned().sorted().collect_vec();
        if keys.is_empty() {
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
        let mut makers = Makers::default();
        if let Some(target) = examined.described.target.as_ref().filter(|_| !others.is_empty()) {
            makers = self.targets.ask(MAKERS_PATH, &target.id).await?;
        }
        // In this order, it has the rows of any run that has ended since the check began.
        let target = self.core.describe(Vec::new(), run.request).await?.target;
        for keys in keys.chunk_by(|a, b| a[0] == b[0]).collect_vec() {
            let name = &keys[0][0];
            let read = run.hashes[name]
                .iter()
                .map(|(at, it)| (run.sources[*at].clone(), it.clone()))
                .collect_vec();
            for (RunStatus { run: other, state, held_back, .. }, records) in &others {
                let (bundles, origins) = column_origins(other, records, name)?;
                let past = makers.past.get(other).cloned().unwrap_or_default();
                let its = bundles.difference(&examined.chosen.bundles.union(&past));
                let meets =
                    self.meets(run.user, (&read, &examined.chosen.bundles), (&origins, &its));
                // A run whose input is gone can write only what it has computed.
                if unless_lost(meets.await)?.unwrap_or(*held_back > 0 || !state.has_ended()) {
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
                self.compare_with_target(run, &read, (target, keys), examined).await?;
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
        for other @ (pin, _) in others.iter().filter(|_| !its.is_empty()) {
            let may_meet = match own.iter().find(|it| it.0.id == pin.id) {
                Some((own, _)) => !self.has_files_of(own, pin, its).await?,
                None => is_shared(self.linked(user, own, other.clone(), None).await?),
            };
            if may_meet && is_shared(self.linked(user, own, other.clone(), Some(its)).await?) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether one version of a table has all the files that an `other` has in these `bundles`.
    async fn has_files_of(
        &self,
        own: &TablePin,
        other: &TablePin,
        bundles: &BundleSet,
    ) -> Result<bool, Problem> {
        fn identity(file: &SourceFile) -> impl std::hash::Hash + Eq {
            (&file.bucket, &file.key, file.version())
        }
        let (own, other) = (self.listings.of(own).await?, self.listings.of(other).await?);
        let own: HashSet<_> =
            own.files.iter().filter(|it| bundles.overlaps(it.blocks)).map(identity).collect();
        let mut due = other.files.iter().filter(|it| it.rows > 0 && bundles.overlaps(it.blocks));
        Ok(due.all(|it| own.contains(&identity(it))))
    }

    /// Those of the `kept` bundles whose input shows that they have none of a run's hashes.
    async fn cleared_by_input(
        &self,
        user: &UserName,
        run: (&Columns, &BundleSet),
        (target, name): &(TablePin, String),
        kept: &BundleSet,
    ) -> Result<BundleSet, Problem> {
        let Makers { made, .. } = self.targets.ask(MAKERS_PATH, &target.id).await?;
        let mut cleared = BundleSet::default();
        for (maker, its) in made {
            let its = its.intersection(kept);
            for (status, records) in
                unless_lost(self.runs.specs(vec![maker]).await)?.unwrap_or_default()
            {
                let (_, origins) = column_origins(&status.run, &records, name).unwrap_or_default();
                if !origins.is_empty()
                    && unless_lost(self.meets(user, run, (&origins, &its)).await)? == Some(false)
                {
                    cleared = cleared.union(&its);
                }
            }
        }
        Ok(cleared)
    }

    async fn compare_with_target(
        &self,
        Newcomer { user, request: FunctionRun { into: table, .. }, function, pass, .. }: &Newcomer<
            '_,
        >,
        read: &Columns,
        (target, keys): (&TablePin, &[Vec<String>]),
        examined: &mut Examined,
    ) -> Result<(), Problem> {
        let name = &keys[0][0];
        let (own, written) = ((target.clone(), name.clone()), &examined.chosen.bundles);
        // The run may be about to replace the file that cannot be read.
        if self.linked(user, read, own.clone(), None).await.is_ok_and(|it| !it.intersects(written))
        {
            return Ok(());
        }
        // A hash that moves would be there twice if only its new bundle were committed.
        examined.watched = written.clone();
        // A refresh's other passes may fail, so a hash has to leave their bundles first.
        let kept = pass.map_or_else(every_bundle, |it| it.others().clone());
        let mut kept = kept.difference(&written.union(&examined.removed));
        if kept.is_empty() {
            return Ok(());
        }
        let mut linked = self.linked(user, read, own.clone(), Some(&kept)).await;
        if unless_lost(linked.clone())?.is_none() {
            kept =
                kept.difference(&self.cleared_by_input(user, (read, written), &own, &kept).await?);
            linked = self.linked(user, read, own, Some(&kept)).await;
        }
        let linked = linked?;
        let (made, kept) = (linked.intersection(written), linked.intersection(&kept));
        if made.is_empty() {
            return Ok(());
        }
        // The function may leave those rows out.
        if let Some(function) = function {
            let block = quoted(&examined.block_column);
            let columns = keys.iter().flatten().unique().map(|it| quoted(it)).join(", ");
            let rows = |from: String, bundles: &BundleSet| {
                let mut each = bundles
                    .ranges()
                    .iter()
                    .map(|it| format!("{block} BETWEEN {} AND {}", it.start, it.end - 1));
                format!(
                    "SELECT CAST({block} AS BIGINT) AS {block}, {columns} FROM {from} WHERE {}",
                    each.join(" OR ")
                )
            };
            let new = rows(format!("({}\n) AS new", unterminated(&function.text)), &made);
            let old = rows(table.to_string().split('.').map(quoted).join("."), &kept);
            let both = function.with_sql(&format!("{new} UNION ALL {old}"));
            let (both, examined) = (&both, &*examined);
            let keeps_apart =
                |key| self.keeps_apart(user, (both, examined), Some(target), key, now().wall);
            if keeps_apart(&keys[0][..1]).await? {
                return Ok(());
            }
            // Or the rest of each key may differ.
            let mut are_apart = true;
            for key in keys {
                are_apart = are_apart && key.len() > 1 && keeps_apart(key).await?;
            }
            if are_apart {
                return Ok(());
            }
        }
        let way_on = match pass {
            Some(_) => {
                format!("`rebundle run` one function with `{}`", made.union(&kept).as_options())
            }
            None => format!("make those blocks again too: add `{}`", kept.as_options()),
        };
        Err(Problem::invalid(format!(
            "the sources have a `{name}` that `{table}` has in another bundle, and it is to be unique"
        ))
        .hint(format!("if it has moved, {way_on}")))
    }

    /// The bundles that share a hash of these columns and an `other`, of whose files only those `within` count.
    async fn linked(
        &self,
        user: &UserName,
        own: &Columns,
        other: (TablePin, String),
        within: Option<&BundleSet>,
    ) -> Result<BundleSet, Problem> {
        let question = SharedHashes {
            user: user.clone(),
            columns: [own, &[other]].concat(),
            within: within.cloned(),
        };
        Ok(self.targets.shared_hashes(&question).await?.bundles)
    }
}

/// None if a file, a version or a record is gone or damaged.
fn unless_lost<T>(found: Result<T, Problem>) -> Result<Option<T>, Problem> {
    use ProblemKind::{Conflict, Invalid, NotFound, Outdated};
    match found {
        Err(Problem { kind: Conflict | Invalid | NotFound | Outdated, .. }) => Ok(None),
        found => found.map(Some),
    }
}

fn every_bundle() -> BundleSet {
    BundleSet::covering([BlockRange { start: 0, end: u64::MAX }])
}
