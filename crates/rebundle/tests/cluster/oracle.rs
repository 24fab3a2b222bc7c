//! The oracle's histories on real processes, which must do just what its driver in one process does.

use rebundle_oracle::{Product, Script, forks, play};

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

/// `REBUNDLE_FORK_SEEDS=A:B` plays others.
#[test]
fn tables_follow_every_reorg_and_join_no_two_forks() {
    let range = std::env::var("REBUNDLE_FORK_SEEDS").unwrap_or("0:8".into());
    let [first, end] =
        <[_; 2]>::from(range.split_once(':').unwrap()).map(|it| it.parse::<u64>().unwrap());
    let binary = env!("CARGO_BIN_EXE_rebundle").as_ref();
    let broken = std::thread::scope(|threads| {
        let lanes = [0, 1, 2, 3].map(|lane| {
            let seeds = (first + lane..end).step_by(4);
            threads.spawn(|| Vec::from_iter(seeds.filter_map(|it| forks::play(binary, it).err())))
        });
        lanes.map(|it| it.join().unwrap()).concat()
    });
    assert!(broken.is_empty(), "{}", broken.join("\n\n"));
}
