use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;
use rebundle_catalog_core::{Sabotage, Sabotaged};
use rebundle_oracle::prunings;
use rebundle_oracle::refreshes::{
    FIRST_SEED_BESIDE_RERUNS, FIRST_SEED_WITH_REORGS, Played, play, shrunk,
};

/// `REBUNDLE_REFRESH_SEEDS=A:B` plays others.
fn seeds() -> Range<u64> {
    let range = std::env::var("REBUNDLE_REFRESH_SEEDS").unwrap_or("0:200".into());
    let (first, end) = range.split_once(':').unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn a_refresh_leaves_each_recipes_rows_from_scratch_after_any_history() {
    let with_reorgs =
        (seeds().start / 2..seeds().end / 2).into_par_iter().map(|it| FIRST_SEED_WITH_REORGS + it);
    let scenes = play_all(seeds().into_par_iter().chain(with_reorgs));
    assert!(scenes.contains_key("is unknown") && scenes.values().all(|it| *it > 0), "{scenes:#?}");
}

#[test]
fn new_blocks_come_beside_a_rerun_and_no_bundle_goes_back() {
    let scenes = play_all(seeds().into_par_iter().map(|it| FIRST_SEED_BESIDE_RERUNS + it));
    let mut own = scenes
        .iter()
        .filter(|it| ["rerun", "ceded", "handed"].iter().any(|word| it.0.contains(word)));
    assert!(scenes.contains_key("a bundle ceded") && own.all(|it| *it.1 > 0), "{scenes:#?}");
}

#[test]
fn a_rerun_is_not_refused_for_the_rows_that_its_bundle_gained_beside_it() {
    play_all([431, 2010].into_par_iter().map(|it| FIRST_SEED_BESIDE_RERUNS + it));
}

#[test]
fn an_import_that_is_read_whole_does_not_go_by_a_reorg() {
    play_all([FIRST_SEED_BESIDE_RERUNS + 1121].into_par_iter());
}

#[test]
fn only_a_reorg_of_what_is_read_whole_waits_for_a_rerun() {
    let seeds = [215, 887, 1443, 1629, 1689, 1835, 2037, 2161];
    play_all(seeds.into_par_iter().map(|it| FIRST_SEED_BESIDE_RERUNS + it));
}

#[test]
fn an_update_claims_no_bundle_that_an_older_run_resumes_into_after_a_reorg_elsewhere() {
    play_all([FIRST_SEED_BESIDE_RERUNS + 3555].into_par_iter());
}

#[test]
fn a_source_that_had_a_rollback_may_read_an_import_in_only_some_bundles() {
    play_all([FIRST_SEED_BESIDE_RERUNS + 3817].into_par_iter());
}

#[test]
fn an_update_gives_no_recipe_to_rows_that_have_lost_theirs() {
    play_all([FIRST_SEED_BESIDE_RERUNS + 5428].into_par_iter());
}

#[test]
fn a_pruning_leaves_each_bundle_the_rows_that_its_user_was_promised() {
    let all: Vec<_> = seeds().into_par_iter().map(|seed| (seed, prunings::play(seed))).collect();
    let failed = Vec::from_iter(all.iter().filter(|it| it.1.violation.is_some()));
    let causes = failed.iter().map(|(seed, it)| format!("{seed}: {:?}\n", it.violation));
    if let Some((seed, shortest)) = failed.iter().min_by_key(|it| it.1.commands.len()) {
        panic!("{}\nseed {seed}:\n{}", String::from_iter(causes), shortest.commands);
    }
    let scenes = count_scenes(&all);
    assert!(scenes.len() > 5 && scenes.values().all(|it| *it > 0), "{scenes:#?}");
}

#[test]
fn no_rollback_gives_frozen_bundles_the_rows_from_before_a_fix_that_stands() {
    assert_eq!(prunings::play(935).violation, None);
}

/// Gives the count of each scene.
fn play_all(seeds: impl ParallelIterator<Item = u64>) -> BTreeMap<&'static str, u64> {
    let all: Vec<_> = seeds.map(|seed| (seed, play(seed, Sabotaged(None)))).collect();
    let failed = Vec::from_iter(all.iter().filter(|it| it.1.violation.is_some()).map(|it| it.0));
    let show = |&seed: &u64| {
        let short = shrunk(seed, Sabotaged(None));
        format!("\nseed {seed}:\n{}BROKEN: {}\n", short.commands, short.violation.unwrap())
    };
    assert!(
        failed.is_empty(),
        "seeds {failed:?}{}",
        String::from_iter(failed.iter().take(5).map(show))
    );
    count_scenes(&all)
}

fn count_scenes(all: &[(u64, Played)]) -> BTreeMap<&'static str, u64> {
    let mut scenes = BTreeMap::<_, u64>::new();
    for (scene, count) in all.iter().flat_map(|(_, it)| &it.scenes) {
        *scenes.entry(*scene).or_default() += count;
    }
    scenes
}

#[test]
fn a_refresh_does_so_with_the_code_for_large_tables_too() {
    rebundle_oracle::with_low_thresholds(
        a_refresh_leaves_each_recipes_rows_from_scratch_after_any_history,
    );
}

#[test]
fn a_refresh_that_commits_over_a_users_command_is_caught() {
    let bug = Sabotaged(Some(Sabotage::RemakeOverAnyRows));
    assert!(seeds().par_bridge().any(|seed| play(seed, bug).violation.is_some()));
}

#[test]
fn an_import_of_part_of_a_bundle_can_vouch() {
    let commands = play(FIRST_SEED_WITH_REORGS + 88, Sabotaged(None)).commands;
    assert!(!commands.contains("may have a gap"), "{commands}");
}

#[test]
fn a_refresh_goes_on_once_a_table_between_has_caught_up_with_the_same_rows() {
    assert_eq!(play(9762, Sabotaged(None)).violation, None);
}
