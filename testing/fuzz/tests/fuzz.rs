//! The quick set of generated queries. `scripts/fuzz` runs more, on new seeds.

use std::path::Path;
use std::process::Command;

/// Whether no answer was wrong, and the report.
fn fuzz(options: &str) -> (bool, String) {
    judged("main.py", options)
}

fn judged(main: &str, options: &str) -> (bool, String) {
    let binaries = Path::new(env!("CARGO_BIN_EXE_rebundle-fuzz")).parent().unwrap();
    assert!(binaries.join("rebundle").exists(), "build the tests of the whole workspace");
    let output = Command::new(rebundle_testkit::python())
        .args(["-B", &format!("{}/generator/{main}", env!("CARGO_MANIFEST_DIR")), "--binaries"])
        .arg(binaries)
        .args(options.split(' '))
        .output()
        .unwrap();
    let report = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (output.status.success(), report)
}

#[test]
fn generated_queries_get_duckdbs_answers() {
    let (right, report) = fuzz("--seed 1 --queries 800 --per-seed 100 --by-commands 1");
    assert!(right && report.contains("0 wrong of 800 queries"), "{report}");
    for way in ["alone", "split", "shared", "mixed", "query", "cluster"] {
        assert!(report.contains(&format!(" {way}\n")), "{report}");
    }
}

#[test]
fn queries_on_words_maps_and_spellings_get_duckdbs_answers() {
    let (right, report) = fuzz("--seed 60000 --queries 400 --per-seed 100 --by-commands 0");
    assert!(right && report.contains("0 wrong of 400 queries"), "{report}");
}

#[test]
fn the_first_rows_of_groups_and_windows_are_duckdbs() {
    let (right, report) = fuzz("--seed 70000 --queries 300 --per-seed 100 --by-commands 0");
    assert!(right && report.contains("0 wrong of 300 queries"), "{report}");
}

#[test]
fn keys_of_using_are_bound_as_in_duckdb() {
    let (right, report) = fuzz("--seed 80000 --queries 400 --per-seed 100 --by-commands 0");
    assert!(right && report.contains("0 wrong of 400 queries"), "{report}");
}

#[test]
fn what_is_borrowed_from_duckdb_gives_its_answers() {
    let (right, report) = fuzz("--seed 90000 --queries 400 --per-seed 100 --by-commands 0");
    assert!(right && report.contains("0 wrong of 400 queries"), "{report}");
}

#[test]
fn groups_and_windows_across_bundles_are_duckdbs() {
    let (right, report) = fuzz("--seed 100000 --queries 400 --per-seed 100 --by-commands 2");
    assert!(right && report.contains("0 wrong of 400 queries"), "{report}");
    assert!(report.contains(" stages\n"), "{report}");
}

#[test]
fn regrouped_joins_as_of_joins_and_repeated_reads_are_duckdbs() {
    let (right, report) = fuzz("--seed 1100000 --queries 400 --per-seed 100 --by-commands 1");
    assert!(right && report.contains("0 wrong of 400 queries"), "{report}");
}

#[test]
fn models_over_a_chain_with_filters_prices_and_wide_scans_are_duckdbs() {
    let (right, report) = fuzz("--seed 3000000000 --queries 150 --per-seed 50 --by-commands 1");
    assert!(right && report.contains("0 wrong of 150 queries"), "{report}");
    for path in ["a wide scan", "a bundle that filters spared"] {
        assert!(report.contains(&format!(" {path}\n")), "{report}");
    }
}

#[test]
fn the_operators_of_a_second_try_give_duckdbs_answers() {
    let (right, report) = fuzz("--seed 1100004 --queries 300 --per-seed 75 --without first_try");
    assert!(right && report.contains("0 wrong of 300 queries"), "{report}");
}

#[test]
fn models_and_generated_queries_get_trinos_recorded_answers() {
    let (right, report) = judged("trino_main.py", "--replay");
    assert!(right && report.contains("0 wrong of 360 queries"), "{report}");
    assert!(report.contains("failed here alone: 0 "), "{report}");
    for way in ["alone", "split", "shared", "mixed", "query", "stages"] {
        assert!(report.contains(&format!(" {way}\n")), "{report}");
    }
}

/// `query` names a seed and a number that `scripts/fuzz --without PATCH` has printed. A change to the
/// generator may call for new ones.
fn is_found_only_without(patch: &str, query: &str) {
    let (right, report) = fuzz(&format!("{query} --by-commands 0 --without {patch}"));
    assert!(!right && report.contains(&format!("WRONG {query}: alone")), "{report}");
    let (right, report) = fuzz(&format!("{query} --by-commands 0"));
    assert!(right && report.contains("ran: 1 "), "{report}");
}

#[test]
fn twin_subqueries_are_found_without_their_patch() {
    is_found_only_without("twin_subqueries", "--seed 1 --only 100");
}

#[test]
fn ties_to_the_wrong_table_are_found_without_their_patch() {
    is_found_only_without("same_names", "--seed 1 --only 261");
}

#[test]
fn sorts_by_the_wrong_output_are_found_without_their_patch() {
    is_found_only_without("binder", "--seed 1040 --only 27");
}

#[test]
fn lost_subtotals_are_found_without_their_patch() {
    is_found_only_without("no_dependencies", "--seed 1085 --only 45");
}

#[test]
fn equal_nulls_are_found_without_their_patch() {
    is_found_only_without("null_keys", "--seed 1117 --only 193");
}

#[test]
fn a_limit_over_unnested_sorted_rows_keeps_the_same_in_each_use() {
    let (right, report) = fuzz("--seed 1303005 --only 453 --by-commands 0");
    assert!(right && report.contains("ran: 1 "), "{report}");
}
