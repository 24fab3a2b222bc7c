//! The oracle's histories on real processes, which must do just what its driver in one process does.

use rebundle_oracle::{Product, Script, play};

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
