//! Decides at submit whether a function has stages. Its run records that.

use datafusion::execution::runtime_env::RuntimeEnv;
use itertools::Itertools;
use rebundle_model::slot_link::{FootprintQuestion, Footprints};
use rebundle_model::{Problem, TableName};

use super::Staged;
use crate::sql::cross_bundle::prove;
use crate::sql::function::Planned;
use crate::sql::whole::{self, Whole, regrouped_whole};

/// Each slot may compute for itself a join's total of so many rows.
const MAX_REGROUPED_ROWS: u64 = 10_000_000;

/// Any bundled table that `whole` has may turn out to be read whole, unless there are stages.
pub async fn footprints(
    question: &FootprintQuestion,
    whole: Whole,
    runtime: &RuntimeEnv,
) -> Result<Footprints, Problem> {
    let FootprintQuestion { function, tables, rows, submitted_at: now, .. } = question;
    let whole = if question.per_bundle { whole.only_lookups() } else { whole };
    let sources = tables.iter().filter(|it| !it.is_lookup()).cloned().collect_vec();
    let plan = Planned::new(function, &sources, &whole, *now, runtime).await?.plan;
    let plain = whole::footprints(&plan, &sources);
    let is_right = plan.schema().has_column_with_unqualified_name(&question.block_column)
        && prove(&plan).is_ok()
        && whole.check(&plan).is_ok();
    let rows = |name: &TableName| rows.get(tables.iter().position(|it| it.name == *name)?);
    let is_light =
        regrouped_whole(&plan).iter().filter_map(rows).sum::<u64>() <= MAX_REGROUPED_ROWS;
    if !question.may_stage || is_right && is_light {
        return Ok(plain);
    }
    let lookups = whole.only_lookups();
    let planned = Planned::new(function, &sources, &lookups, *now, runtime).await?;
    let staged = whole::footprints(&planned.plan, &sources);
    match Staged::new(planned, &sources, &lookups).map(|it| it.stages()) {
        Ok(stages) if !stages.is_empty() => Ok(Footprints { stages, ..staged }),
        Err(problem) if !is_right => Err(problem),
        _ => Ok(plain),
    }
}
