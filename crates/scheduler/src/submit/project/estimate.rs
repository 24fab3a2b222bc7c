//! What an apply might compute, for its dry run.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use itertools::Itertools;
use rebundle_model::api::apply::{DryApply, DryModel};
use rebundle_model::api::refresh::RefreshRequest;
use rebundle_model::refresh::{Ask, PlanQuestion};
use rebundle_model::{BundleSet, Problem, TableName, UserName};
use rebundle_node::now;

use super::super::Submitter;
use super::staging::Place;
use super::{CHECKS_AT_ONCE, Judged, Survey};

impl Submitter {
    pub(super) async fn estimate(
        &self,
        user: &UserName,
        survey: &Survey,
    ) -> Result<DryApply, Problem> {
        let Survey { models, standings, stage, .. } = survey;
        let refreshed =
            models.iter().filter_map(|judged @ Judged { draft, place, .. }| match stage {
                Some(_) => {
                    survey.staged_as(&draft.run.into, *place).filter(|_| *place == Place::Kept)
                }
                None => (!judged.needs_run()).then(|| draft.run.into.clone()),
            });
        let tables = refreshed.collect();
        let request = RefreshRequest { tables, ..RefreshRequest::default() };
        let plan = self
            .plan_refresh(&PlanQuestion {
                request,
                at: now().wall,
                stage: stage.clone(),
                ..Default::default()
            })
            .await?;
        let stale = BTreeMap::from_iter(plan.tables.iter().map(|it| (&it.name, it.stale)));

        // A sample knows which columns are read. It fails where an input is not yet what it will be.
        let samples = models.iter().map(|judged @ Judged { draft, place, .. }| async move {
            let is_run = judged.needs_run() && *place != Place::Kept;
            if is_run { self.dry_run(user, &draft.run).await.ok() } else { None }
        });
        let samples: Vec<_> =
            stream::iter(samples.collect_vec()).buffered(CHECKS_AT_ONCE).collect().await;

        // The bundles that each will have, and whether all of them may change.
        let mut future = BTreeMap::<&TableName, (BundleSet, bool)>::new();
        future.extend(standings.iter().map(|(name, it)| (name, (it.bundles.clone(), false))));
        let mut tables = Vec::new();
        for (judged @ Judged { file, draft, change, place, order }, sample) in
            models.iter().zip(samples)
        {
            let (table, inputs) = (&draft.run.into, &draft.inputs);
            let is_remade = match stage {
                Some(_) => *place == Place::Built,
                None => judged.needs_run() || inputs.iter().any(|it| future[it].1),
            };
            let staged_as = survey.staged_as(table, *place);
            let has_blocks =
                |it: &&TableName| standings.get(*it).is_none_or(|it| !it.pin.is_lookup());
            let read = inputs.iter().filter(has_blocks).map(|it| future[it].0.clone());
            let all = match (&sample, read.reduce(|all, it| all.intersection(&it))) {
                (Some(sample), _) => sample.bundles.clone(),
                (None, Some(read)) if has_blocks(&table) => {
                    read.intersection(&Ask::of(&draft.run).blocks)
                }
                (None, _) => BundleSet::default(),
            };
            let bundles = if is_remade {
                all.len().max(1)
            } else {
                stale.get(staged_as.as_ref().unwrap_or(table)).copied().unwrap_or(0)
            };
            let share = (bundles as f64 / all.len().max(1) as f64).min(1.0);
            let bytes = inputs.iter().map(|it| Some(standings.get(it)?.bytes)).sum::<Option<u64>>();
            tables.push(DryModel {
                table: table.clone(),
                file: file.clone(),
                change: *change,
                bundles,
                bytes_to_read: (sample.map(|it| it.bytes_to_read))
                    .or(bytes.map(|it| (it as f64 * share) as u64)),
                slot_ms: draft.recipes.last().and_then(|it| it.slot_ms(bundles)),
                staged_as,
            });
            future.insert(table, (all, is_remade || !order.is_empty()));
        }
        Ok(DryApply { tables })
    }
}
