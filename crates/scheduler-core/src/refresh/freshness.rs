//! Each table's state, from a refresh's plan and from what the last refreshes met.

use std::collections::BTreeMap;

use rebundle_model::api::advice::{Advice, Condition, Freshness};
use rebundle_model::api::refresh::RefreshStatus;
use rebundle_model::refresh::{PlanQuestion, Surveyed, TablePlan, Work};
use rebundle_model::{Problem, RunId, TableName};

use super::outcomes::{Failure, Outcome};
use super::{blocked_source, subject_of};

/// What only the scheduler knows.
pub struct Circumstances<'a> {
    /// For the caller's right to write.
    pub caller: &'a PlanQuestion,
    pub writers: &'a BTreeMap<RunId, TableName>,
    pub unfinished: &'a [RefreshStatus],
    pub outcomes: Vec<Outcome>,
}

/// The `tables` have their inputs first, and were planned with the right to write all.
pub fn freshness(tables: Vec<Surveyed>, now: Circumstances) -> Vec<Freshness> {
    let Circumstances { caller, writers, unfinished, mut outcomes } = now;
    outcomes.sort_by_key(|it| it.at);
    let last = BTreeMap::from_iter(outcomes.into_iter().map(|it| (it.table, it.failure)));
    let covered =
        unfinished.iter().flat_map(|it| it.progress.tables.iter().zip(std::iter::repeat(&it.run)));
    let refreshes = BTreeMap::from_iter(covered.map(|(it, refresh)| (&it.table, refresh)));
    // For each table, whether it is blocked, and a stale one that it needs and the caller may not write.
    let mut known = BTreeMap::<TableName, (bool, Option<TableName>)>::new();
    let each = tables.into_iter().map(|Surveyed { plan, sources, mut half_rewritten }| {
        let (table, stale) = (plan.name.clone(), plan.stale);
        let inputs = || plan.inputs.iter().filter_map(|it| known.get_key_value(it));
        let failure = last.get(&table).and_then(Option::as_ref);
        let obstacle = inputs().find(|it| it.1.0).map(|it| blocked_source(it.0));
        let obstacle = obstacle.or_else(|| own_obstacle(&plan, failure));
        let own = (stale > 0 && !caller.may_write(&table)).then(|| table.clone());
        let forbidden = inputs().find_map(|it| it.1.1.clone()).or(own);

        half_rewritten.retain(|it| !writers.contains_key(&it.run));
        let state = match () {
            () if writers.values().any(|it| *it == table) => Condition::Running,
            () if obstacle.is_some() => Condition::Blocked,
            () if !half_rewritten.is_empty() => Condition::HalfRewritten,
            () if stale > 0 => Condition::Stale,
            () => Condition::Fresh,
        };
        let refresh = refreshes.get(&table).filter(|_| stale > 0).map(|it| (*it).clone());
        let mut steps = Vec::from_iter(half_rewritten.iter().map(|it| {
            let command = crate::advice::command("status", it.run.as_str(), []);
            Advice::to_run(format!("Run `{}` has left it half rewritten:", it.run), command)
        }));
        if let Some(problem) = obstacle.as_ref().filter(|_| state == Condition::Blocked) {
            steps.push(Advice::new(format!("A refresh would stop here: {}", explained(problem))));
        } else if stale > 0 && refresh.is_none() && state != Condition::Running {
            steps.extend(failure.map(|it| {
                let cause = &it.cause.message;
                Advice::new(format!("It has had changes since its last refresh stopped: {cause}"))
            }));
            steps.push(match &forbidden {
                Some(name) => {
                    Advice::new(format!("Somebody who may write `{name}` can refresh it."))
                }
                None => {
                    Advice::to_run("To bring it up to date:", format!("rebundle refresh {table}"))
                }
            });
        }
        known.insert(table.clone(), (state == Condition::Blocked, forbidden));
        Freshness { table, sources, state, stale, half_rewritten, refresh, steps }
    });
    each.collect()
}

/// A `failure` counts while the plan would try the same functions on the same input.
fn own_obstacle(plan: &TablePlan, failure: Option<&Failure>) -> Option<Problem> {
    let work = match &plan.work {
        _ if plan.deferral.is_some() => return None,
        Ok(work) => work,
        Err(problem) => return Some(problem.clone()),
    };
    let Failure { cause, subjects } = failure?;
    let has_failed = |it: &Work| matches!(it, Work::Pass(it) if subjects.contains(&subject_of(it)));
    work.iter().any(has_failed).then(|| cause.clone())
}

fn explained(Problem { message, hint, .. }: &Problem) -> String {
    hint.as_ref().map_or_else(|| message.clone(), |hint| format!("{message} ({hint})"))
}
