//! Compares a staged table with production's, by the diff of a run that would copy it there.

use itertools::Itertools;
use rebundle_catalog_core::columns;
use rebundle_model::api::runs::{BlockBounds, FunctionRun};
use rebundle_model::api::stages::Comparison;
use rebundle_model::plan::{Function, Language};
use rebundle_model::project::{Seating, Standing};
use rebundle_model::schema::Column;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BundleId, BundleSet, Problem, TableName};
use rebundle_node::now;
use rebundle_scheduler_core::refresh::Recipe;
use rebundle_scheduler_core::{Command, Submission, Submitted};

use super::super::passes::quoted;
use super::super::{Submitter, target_columns};
use super::Standings;

/// The diff that is left to run, and the version of production's table that it was planned for.
pub struct Copying(FunctionRun, TableVersion);

impl Submitter {
    /// What is known without reading rows. Its `removed` includes all that the diff will read of production.
    pub async fn plan_comparison(
        &self,
        table: &TableName,
        staged: &TableName,
    ) -> Result<(Comparison, Option<Copying>), Problem> {
        let mut standings = Standings::new();
        self.add_standings(&mut standings, [table, staged].into_iter()).await?;
        let new = standings
            .get(staged)
            .ok_or_else(|| Problem::conflict(format!("`{staged}` has been dropped")))?;
        let all_new = Comparison {
            added: new.rows,
            bundles_changed: new.bundles.len(),
            ..Comparison::default()
        };
        let Some(old) = standings.get(table) else { return Ok((all_new, None)) };
        let (before, after) = (target_columns(&old.pin)?, target_columns(&new.pin)?);
        let lacking = |own: &[Column], other: &[Column]| {
            let is_in_other =
                |it: &&Column| columns::added(table, &[(*it).clone()], other, true).is_ok();
            own.iter().filter(|it| !is_in_other(it)).map(|it| it.name.clone()).collect_vec()
        };
        let (columns_added, columns_removed) = (lacking(&after, &before), lacking(&before, &after));
        let runs = new.making.as_ref().and_then(|it| it.runs.clone()).unwrap_or_default();
        let recipes: Vec<_> = self.runs.specs(runs).await?.iter().map(Recipe::new).try_collect()?;
        let is_compared = |name: &String| {
            !columns_removed.contains(name) && recipes.iter().all(|it| !it.stamps().contains(name))
        };
        let (compared, others): (Vec<_>, _) =
            before.into_iter().map(|it| it.name).partition(is_compared);

        let (block, blocks) = (&old.pin.block_column, shared_blocks(old, new));
        let is_alike = *block == new.pin.block_column && !columns_removed.contains(block);
        if !is_alike || compared.is_empty() || old.bundles.is_empty() {
            let bundles_changed = old.bundles.union(&new.bundles).len();
            let all = Comparison {
                removed: old.rows,
                bundles_changed,
                columns_added,
                columns_removed,
                ..all_new
            };
            return Ok((all, None));
        }
        let claimed = new.making.as_ref().map(|it| it.claimed()).unwrap_or_default();
        let left_out = old.bundles.difference(&claimed).len();
        let removed = if left_out > 0 { old.rows } else { 0 };
        let known = Comparison {
            added: 0,
            removed,
            bundles_changed: left_out,
            columns_added,
            columns_removed,
        };

        let from = [staged.namespace(), staged.name()].map(quoted).join(".");
        let mut sql =
            format!("SELECT {} FROM {from}", compared.iter().map(|it| quoted(it)).join(", "));
        let mut bounds = Vec::new();
        if !old.pin.is_lookup() {
            sql += &format!(" WHERE {} < {}", quoted(block), old.end);
            let each = blocks.ranges().iter();
            bounds.extend(each.map(|it| BlockBounds { start: Some(it.start), end: Some(it.end) }));
            if bounds.is_empty() {
                return Ok((known, None));
            }
        }
        let run = FunctionRun {
            blocks: bounds,
            null_if_missing: others,
            allow_other_chain: true,
            drop_checks: true,
            diff: true,
            ..FunctionRun::new(Function::new(Language::Sql, sql), table.clone())
        };
        Ok((known, Some(Copying(run, old.pin.version))))
    }

    pub async fn start_comparison(
        &self,
        seating: &Seating,
        Copying(request, version): Copying,
    ) -> Result<(), Problem> {
        let (run, user, submitted_at) = (seating.run.clone(), seating.user.clone(), now().wall);
        let mut examined = self.examine(&user, &request, None, submitted_at, 0).await?;
        // Its later blocks would count as removed.
        if examined.described.target.as_ref().is_none_or(|it| it.version != version) {
            return Err(Problem::outdated(&request.into));
        }
        examined.checked.stamps = request.null_if_missing.clone().into();
        let work = Submitted::Function(examined.into_run(request));
        let submission = Submission { run, seq: None, user, submitted_at, work };
        self.core.call_on_run(Command::Submit(Box::new(submission))).await.map(drop)
    }
}

/// The bundles of the `new` table up to the `old` one's end, but for a last one of which that has more.
fn shared_blocks(old: &Standing, new: &Standing) -> BundleSet {
    let end = if new.end < old.end { BundleId::of_block(new.end).first_block() } else { old.end };
    new.bundles
        .intersection(&BundleSet::covering((end > 0).then_some(BlockRange { start: 0, end })))
}
