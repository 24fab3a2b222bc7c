//! The simulator's fixed share of seeds, and the evidence that its checks can fail.

use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Itertools;
use rayon::prelude::*;
use rebundle_catalog_core as catalog;
use rebundle_scheduler_core as scheduler;
use rebundle_sim::{
    Crowd, InspectionEvent, Outcome, Path, Promise, RefreshEvent, Scenario, StageEvent, Survey,
    Violation, replay, simulate, survey,
};
use strum::IntoEnumIterator;

const SHARE: Range<u64> = 0..600;

/// A run is closed only once every commit that was ever sent has its outcome.
const UNREACHABLE: [Path; 1] = [Path::Catalog(catalog::Rare::CommitAfterClose)];

#[track_caller]
fn assert_every_promise_held(survey: &Survey) {
    if let Some(first) = survey.failures.first() {
        panic!(
            "{}\nSee it all with `cargo run -p rebundle-sim -- replay {}`",
            first.with_trace(&Scenario::new(first.seed)),
            first.seed
        );
    }
}

#[test]
fn every_promise_holds_and_every_rare_path_is_taken() {
    let survey = survey(SHARE, Scenario::new);
    assert_every_promise_held(&survey);
    let never_taken = Path::all().filter(|path| survey.coverage.count(*path) == 0).collect_vec();
    assert_eq!(never_taken, UNREACHABLE);
}

/// One seed in 200 is a crowd, so the share alone has too few.
#[test]
fn every_promise_holds_while_long_runs_give_way_to_small_ones() {
    let crowds = (SHARE.end..).filter(|seed| Scenario::new(*seed).is_crowd());
    let survey = survey(crowds.take(30).collect_vec(), Scenario::new);
    assert_every_promise_held(&survey);
    let gave_way = survey.coverage.count(Path::Scheduler(scheduler::Rare::GaveWayToSmallRun));
    assert!(gave_way >= 20, "only {gave_way} runs gave way");
}

#[test]
fn every_promise_holds_while_a_crowd_thins_out() {
    let scenarios = (SHARE.end..).map(|seed| Scenario::with_crowds(seed, Crowd::Quick));
    let mut gave_way = 0;
    for scenario in scenarios.filter(Scenario::is_crowd).take(30) {
        let outcome = simulate(&scenario);
        assert_eq!(outcome.violation, None, "seed {}", scenario.seed);
        gave_way += outcome.coverage.count(Path::Scheduler(scheduler::Rare::GaveWayToSmallRun));
    }
    assert!(gave_way >= 20, "only {gave_way} runs gave way");
}

#[test]
fn every_promise_holds_while_workers_answer_inspections() {
    let events = SHARE.into_par_iter().flat_map(|seed| {
        let mut scenario = Scenario::new(seed);
        scenario.has_inspections = true;
        let outcome = simulate(&scenario);
        assert_eq!(outcome.violation, None, "seed {seed}");
        outcome.inspections
    });
    assert_eq!(events.collect::<BTreeSet<_>>(), InspectionEvent::iter().collect());
}

fn violations(outcomes: &[(u64, Outcome)]) -> String {
    let told =
        |(seed, it): &(_, Outcome)| Some(format!("seed {seed} broke {}", it.violation.as_ref()?));
    outcomes.iter().filter_map(told).join("; ")
}

#[test]
fn every_promise_holds_for_runs_with_stages() {
    let seeds = (SHARE.start..SHARE.end / 2).into_par_iter();
    let outcomes: Vec<_> = seeds.map(|it| (it, simulate(&Scenario::with_stages(it)))).collect();
    assert_eq!(violations(&outcomes), "");
    let events = outcomes.into_iter().flat_map(|(_, it)| it.stages);
    assert_eq!(events.collect::<BTreeSet<_>>(), StageEvent::iter().collect());
}

#[test]
fn every_promise_holds_though_the_scheduler_panics() {
    let seeds = (SHARE.start..SHARE.end / 2).into_par_iter();
    let outcomes: Vec<_> =
        seeds.map(|it| (it, simulate(&Scenario::new(it).and_panics()))).collect();
    assert_eq!(violations(&outcomes), "");
    assert!(outcomes.iter().map(|(_, it)| it.panics).sum::<usize>() > outcomes.len());
}

#[test]
fn a_stage_begun_before_its_input_is_durable_is_caught() {
    assert_breaks(Promise::Stages, |scenario| {
        *scenario = Scenario::with_stages(scenario.seed);
        scenario.scheduler.sabotage = Some(scheduler::Sabotage::StageBeforeDurable);
    });
}

#[test]
fn every_promise_holds_beside_refreshes() {
    let seeds = (SHARE.start..SHARE.end / 2).into_par_iter();
    let both = |it| [Scenario::with_refreshes(it), Scenario::with_appends(it)];
    let outcomes: Vec<_> = seeds.flat_map_iter(both).map(|it| (it.seed, simulate(&it))).collect();
    assert_eq!(violations(&outcomes), "");
    let events = outcomes.into_iter().flat_map(|(_, it)| it.refreshes);
    assert_eq!(events.collect::<BTreeSet<_>>(), RefreshEvent::iter().collect());
}

#[test]
fn a_rerun_that_has_ceded_a_bundle_gets_it_though_an_older_run_has_written_it_since() {
    assert_eq!(simulate(&Scenario::with_appends(7_101_212)).violation, None);
}

#[test]
fn a_run_is_conflicted_where_its_table_has_blocks_that_were_appended_since() {
    for seed in [1015, 2184, 2312, 2615, 2756, 2908] {
        assert_eq!(simulate(&Scenario::with_appends(seed)).violation, None, "seed {seed}");
    }
}

#[test]
fn a_refresh_that_commits_over_any_rows_is_caught() {
    let mut broken = broken(|scenario| {
        *scenario = Scenario::with_refreshes(scenario.seed);
        in_catalog(catalog::Sabotage::RemakeOverAnyRows)(scenario);
    });
    assert_eq!(broken.find(|it| *it == Promise::P7), Some(Promise::P7));
}

#[test]
fn a_seed_replays_exactly() {
    let trace = |seed| replay(&Scenario::new(seed)).trace;
    for seed in 0..20 {
        let scenario = Scenario::new(seed);
        let (first, untraced) = (replay(&scenario), simulate(&scenario));
        assert!(first.trace == trace(seed), "seed {seed} has two traces");
        assert!(first.trace != trace(seed + 1), "seed {seed} has the trace of the next");
        assert_eq!(first.coverage, untraced.coverage, "tracing changed seed {seed}");
    }
}

/// The first seed of the share that notices the bug breaks this promise.
#[track_caller]
fn assert_breaks(promise: Promise, switch_on: impl Fn(&mut Scenario)) {
    assert_eq!(broken(switch_on).next(), Some(promise));
}

/// The first promise that each seed of the share breaks, if any, once the bug is switched on.
fn broken(switch_on: impl Fn(&mut Scenario)) -> impl Iterator<Item = Promise> {
    first_violations(switch_on).map(|it| it.promise)
}

fn first_violations(switch_on: impl Fn(&mut Scenario)) -> impl Iterator<Item = Violation> {
    SHARE.filter_map(move |seed| {
        let mut scenario = Scenario::new(seed);
        switch_on(&mut scenario);
        let violation = simulate(&scenario).violation?;
        println!("seed {seed} broke {violation}");
        Some(violation)
    })
}

fn in_catalog(bug: catalog::Sabotage) -> impl Fn(&mut Scenario) {
    move |scenario| scenario.catalog.sabotaged = catalog::Sabotaged(Some(bug))
}

fn in_scheduler(bug: scheduler::Sabotage) -> impl Fn(&mut Scenario) {
    move |scenario| scenario.scheduler.sabotage = Some(bug)
}

#[test]
fn no_run_order_check_is_caught() {
    // An older run that gets this far can meet the guard against shrinking first, which breaks rule 4.
    let mut broken = broken(in_catalog(catalog::Sabotage::NoRunOrder));
    assert_eq!(broken.find(|promise| *promise != Promise::Rule4), Some(Promise::P3));
}

#[test]
fn run_order_checked_before_the_recorded_outcome_is_caught() {
    assert_breaks(Promise::Rule4, in_catalog(catalog::Sabotage::RunOrderBeforeOutcome));
}

#[test]
fn an_answer_before_its_write_is_durable_is_caught() {
    assert_breaks(Promise::Rule4, in_catalog(catalog::Sabotage::AnswerBeforeDurable));
}

#[test]
fn collecting_an_open_jobs_files_is_caught() {
    assert_breaks(Promise::Rule8, in_catalog(catalog::Sabotage::CollectOpenJobs));
}

#[test]
fn an_update_over_rows_that_it_has_not_seen_is_caught() {
    assert_breaks(Promise::Updates, in_catalog(catalog::Sabotage::UpdateOverChangedRows));
}

#[test]
fn open_taken_as_failure_is_caught() {
    assert_breaks(Promise::P2, in_scheduler(scheduler::Sabotage::OpenTakenAsFailure));
}

#[test]
fn a_commit_sent_before_its_manifest_is_durable_is_caught() {
    assert_breaks(Promise::Rule3, in_scheduler(scheduler::Sabotage::CommitBeforeDurable));
}

#[test]
fn accepting_overlapping_results_is_caught() {
    // A result that overlaps a waiting span has that span leased though it is stored, which breaks P4 first.
    let mut found = first_violations(in_scheduler(scheduler::Sabotage::AcceptOverlaps));
    let first = found.find(|it| !it.detail.contains("is redone, though"));
    assert_eq!(first.map(|it| it.promise), Some(Promise::P1));
}

#[test]
fn ordering_runs_by_their_arrival_is_caught() {
    assert_breaks(Promise::Rule1, in_catalog(catalog::Sabotage::OrderByArrival));
}

#[test]
fn letting_a_submit_with_no_number_overwrite_is_caught() {
    assert_breaks(Promise::Rule1, in_catalog(catalog::Sabotage::TrustArrival));
}

#[test]
fn opening_a_withdrawn_run_is_caught() {
    assert_breaks(Promise::Rule7, in_catalog(catalog::Sabotage::IgnoreWithdrawal));
}

#[test]
fn keeping_files_whatever_their_rows_is_caught() {
    assert_breaks(Promise::P1, in_catalog(catalog::Sabotage::KeepAnyRows));
}

#[test]
fn sealing_a_changed_bundle_without_its_digested_rows_is_caught() {
    assert_breaks(Promise::P1, in_scheduler(scheduler::Sabotage::SealWithoutDigestedRows));
}

#[test]
fn acknowledging_a_changed_bundles_files_before_they_are_recorded_is_caught() {
    assert_breaks(Promise::Rule3, in_scheduler(scheduler::Sabotage::AcknowledgeRewriteEarly));
}

#[test]
fn holding_nothing_back_is_caught() {
    assert_breaks(Promise::Shrink, in_scheduler(scheduler::Sabotage::NoHoldBack));
}

#[test]
fn losing_the_guard_at_a_takeover_or_resume_is_caught() {
    assert_breaks(Promise::Shrink, in_scheduler(scheduler::Sabotage::GuardLostOnRecovery));
}
