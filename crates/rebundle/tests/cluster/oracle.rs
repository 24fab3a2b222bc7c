//! The oracle's histories on real processes, which must do just what its driver in one process does.

use std::collections::BTreeSet;
use std::path::Path;

use rebundle_oracle::{Product, Script, forks, play, projects};

#[test]
fn a_cluster_loses_no_row_and_agrees_with_the_oracle_in_one_process() {
    let product = &Product::Compared(env!("CARGO_BIN_EXE_rebundle").into());
    std::thread::scope(|threads| {
        for seed in 0..4 {
            threads.spawn(move || {
                let history = play(product, Script::new(seed));
                assert!(history.violation.is_none(), "seed {seed}:\n{history}");
            });
        }
    });
}

/// Plays the seeds that a variable gives as `A:B`, or else the `usual` ones, in so many `lanes`.
fn play_all<T: Send>(
    variable: &str,
    (usual, lanes): (&str, usize),
    play: fn(&Path, u64) -> Result<T, String>,
) -> Vec<T> {
    let range = std::env::var(variable).unwrap_or(usual.into());
    let [first, end] =
        <[_; 2]>::from(range.split_once(':').unwrap()).map(|it| it.parse::<u64>().unwrap());
    let binary = env!("CARGO_BIN_EXE_rebundle").as_ref();
    let all = std::thread::scope(|threads| {
        let lanes = Vec::from_iter((0..lanes as u64).map(|lane| {
            let seeds = (first + lane..end).step_by(lanes);
            threads.spawn(move || Vec::from_iter(seeds.map(|it| play(binary, it))))
        }));
        Vec::from_iter(lanes.into_iter().flat_map(|it| it.join().unwrap()))
    });
    let broken = Vec::from_iter(all.iter().filter_map(|it| it.as_ref().err().cloned()));
    assert!(broken.is_empty(), "{}", broken.join("\n\n"));
    all.into_iter().flatten().collect()
}

#[test]
fn tables_follow_every_reorg_and_join_no_two_forks() {
    play_all("REBUNDLE_FORK_SEEDS", ("0:8", 4), forks::play);
}

#[test]
fn an_apply_gives_a_new_build_and_a_stage_switches_whole_after_any_history() {
    let scenes =
        play_all("REBUNDLE_PROJECT_SEEDS", ("0:8", 8), projects::play).into_iter().flatten();
    let seen = BTreeSet::from_iter(scenes.filter(|it| it.1 > 0).map(|it| it.0));
    assert_eq!(seen.len(), projects::SCENES, "{seen:#?}");
}
