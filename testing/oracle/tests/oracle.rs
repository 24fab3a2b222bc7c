use std::ops::Range;

use itertools::Itertools;
use rayon::prelude::*;
use rebundle_catalog_core::{Sabotage, Sabotaged};
use rebundle_oracle::{
    Broken, FIRST_SEED_WITH_DECLARATIONS, Product, Scene, Script, Survey, play, survey,
};
use strum::IntoEnumIterator;

const SEEDS: Range<u64> = 0..600;
const LATER_SEEDS: Range<u64> = FIRST_SEED_WITH_DECLARATIONS..FIRST_SEED_WITH_DECLARATIONS + 600;
const SOUND: &Product = &Product::InProcess(Sabotaged(None));

#[test]
fn no_row_is_lost_or_doubled_and_nothing_refused_without_a_rule_in_any_scene() {
    let Survey { violations, scenes } = survey(SOUND, SEEDS.chain(LATER_SEEDS), |_, _| {});
    if let Some((seed, _)) = violations.first() {
        panic!("seed {seed}:\n{}", play(SOUND, Script::new(*seed)).shrunk(SOUND));
    }
    assert_eq!(Scene::iter().filter(|it| scenes.of(*it) == 0).collect_vec(), []);
}

#[test]
fn the_code_for_large_tables_loses_doubles_and_refuses_nothing_either() {
    let seeds = SEEDS.take(200).chain(LATER_SEEDS.take(100));
    let survey = rebundle_oracle::with_low_thresholds(|| survey(SOUND, seeds, |_, _| {}));
    assert!(survey.violations.is_empty(), "{:?}", survey.violations);
}

#[test]
fn histories_that_once_broke_a_promise_keep_it() {
    for (name, script) in Script::named() {
        let history = play(SOUND, script);
        assert!(history.violation.is_none(), "{name}:\n{history}");
    }
}

#[test]
fn seeds_that_once_broke_a_promise_keep_it() {
    let seeds = [
        3268, 9870, 29542, 43709, 79923, 98945, 66795, 73030, 31728, 91016, 5373, 12308, 4082,
        4863, 9949, 13807, 16559, 36508, 40751, 50686, 67072, 67445, 70554, 77718, 82254, 86720,
        89821, 95728, 100456, 102461, 9716, 22145, 37180, 48743, 75512, 83413, 6136, 7177, 61267,
        84381, 90129, 94132,
    ];
    let verdict = |seed| Some(format!("{seed}: {}", play(SOUND, Script::new(seed)).violation?));
    let later = [
        50_006_222,
        50_007_057,
        50_024_386,
        51_000_351,
        51_014_106,
        51_019_132,
        51_021_412,
        51_041_165,
        52_020_954,
        52_021_702,
        52_056_920,
        52_072_913,
        52_073_861,
        52_083_330,
        52_087_640,
        53_008_615,
        53_012_035,
        53_038_935,
        53_048_767,
        54_011_404,
        62_010_694,
        62_027_842,
        62_034_274,
        71_001_702,
        80_006_595,
        80_007_057,
        80_013_740,
        91_001_281,
        190_001_254,
    ];
    let seeds = [&seeds.map(|it| 40_000_000 + it)[..], &later].concat();
    let broken: Vec<_> = seeds.into_par_iter().filter_map(verdict).collect();
    assert!(broken.is_empty(), "{}", broken.join("\n"));
}

#[track_caller]
fn assert_holds(seed: u64) {
    let history = play(SOUND, Script::new(seed));
    assert!(history.violation.is_none(), "{history}");
}

#[test]
fn an_append_of_empty_files_under_other_names_adds_their_blocks() {
    assert_holds(51_022_289);
}

#[test]
fn a_repeated_rollback_does_not_mark_a_redo_that_is_resumed_later() {
    assert_holds(52_084_507);
}

#[test]
fn an_edit_may_move_to_a_longer_export_beside_one_that_was_longer_already() {
    assert_holds(52_084_979);
}

#[test]
fn a_whole_export_may_replace_small_shards_that_were_appended() {
    assert_holds(97_000_533);
}

#[test]
fn a_new_table_may_take_the_name_of_a_dropped_one_behind_its_source() {
    assert_holds(97_002_969);
}

#[test]
fn a_filter_may_be_added_while_one_of_two_left_joins_is_dropped() {
    assert_holds(53_033_368);
}

#[test]
fn an_edit_may_make_fewer_rows_while_it_drops_one_of_two_equal_joins() {
    assert_holds(64_005_927);
}

#[test]
fn an_edit_does_not_move_to_another_dataset_with_the_same_counts() {
    assert_holds(8562);
}

#[test]
fn no_partition_makes_up_for_anothers_small_file() {
    assert_holds(80_007_997);
}

#[test]
fn an_overlap_is_taken_once_though_both_exports_have_a_file_in_common() {
    [101_002_655, 101_002_781, 101_003_461].into_iter().for_each(assert_holds);
}

#[test]
fn a_seed_has_one_history() {
    for seed in 0..10 {
        let [first, second] = [(); 2].map(|()| play(SOUND, Script::new(seed)).to_string());
        assert_eq!(first, second);
    }
}

#[track_caller]
fn assert_caught(bug: Sabotage, broken: Broken) {
    let product = &Product::InProcess(Sabotaged(Some(bug)));
    let named = Script::named().into_iter().map(|it| it.1);
    let verdicts =
        named.chain(LATER_SEEDS.map(Script::new)).par_bridge().map(|it| play(product, it));
    let is_caught = verdicts.filter_map(|it| it.violation).any(|it| it.broken == broken);
    assert!(is_caught, "no history notices {bug}");
}

#[test]
fn a_swap_that_ignores_its_input_is_caught() {
    assert_caught(Sabotage::NoInputRule, Broken::RunLostRows);
}

#[test]
fn a_swap_that_ignores_its_output_is_caught() {
    assert_caught(Sabotage::NoOutputRule, Broken::RunLostRows);
}

#[test]
fn an_update_that_drops_a_change_is_caught() {
    assert_caught(Sabotage::UpdateOverChangedRows, Broken::ChangeDropped);
}

#[test]
fn a_repair_that_makes_other_rows_is_caught() {
    assert_caught(Sabotage::RepairWithAnyRows, Broken::RepairChangedRows);
}

#[test]
fn a_count_of_parts_does_not_vouch_for_an_export_with_a_short_hole() {
    [102_000_107, 102_000_689, 102_005_373].into_iter().for_each(assert_holds);
}

#[test]
fn a_move_to_a_short_export_is_compared_in_retracted_blocks_too() {
    [102_003_697, 102_004_250, 102_007_140].into_iter().for_each(assert_holds);
}

#[test]
fn a_filter_of_the_very_rows_that_were_read_before_loses_none_to_an_export() {
    assert_holds(102_008_179);
}

#[test]
fn a_move_after_a_filter_does_not_answer_for_a_table_that_was_made_before_it() {
    assert_holds(102_008_170);
}

#[test]
fn an_import_is_complete_at_its_end_beside_one_that_is_unsure_of_later_blocks() {
    [130_000_144, 130_002_261].into_iter().for_each(assert_holds);
}

#[test]
fn a_repair_is_not_cut_short_by_a_later_version_of_its_source() {
    [130_002_780, 130_008_911].into_iter().for_each(assert_holds);
}

#[test]
fn rows_in_blocks_that_one_source_was_unsure_of_are_not_cut_off() {
    assert_holds(131_003_995);
}

#[test]
fn a_move_to_a_stale_table_is_refused_in_retracted_blocks_too() {
    assert_holds(131_010_868);
}

#[test]
fn shards_are_not_complete_in_a_bundle_for_having_no_rows_there() {
    assert_holds(131_011_454);
}

#[test]
fn a_second_export_is_found_whichever_imports_count_as_the_old_ones() {
    assert_holds(131_013_645);
}

#[test]
fn an_overlap_that_adds_nothing_is_refused_for_its_missing_part() {
    assert_holds(130_015_165);
}

#[test]
fn an_import_that_has_given_up_a_bundle_still_has_a_second_export_there() {
    assert_holds(130_019_287);
}

#[test]
fn a_stale_table_does_not_pass_for_one_of_the_import_that_replaces_its_own() {
    assert_holds(130_012_419);
}

#[test]
fn the_judge_knows_of_files_passed_over_bundles_removed_and_moves_after_an_edit() {
    let seeds = [
        110_002_091,
        130_003_043,
        130_008_892,
        130_004_337,
        130_007_548,
        130_004_888,
        130_012_719,
        130_023_426,
        130_027_019,
    ];
    seeds.into_iter().for_each(assert_holds);
}

#[test]
fn an_edit_does_not_lose_the_rows_that_one_of_its_sources_had_only_by_another() {
    [140_026_983, 130_024_887].into_iter().for_each(assert_holds);
}

#[test]
fn a_table_from_before_a_replacement_or_a_reorg_is_outdated_whatever_its_counts() {
    [140_011_800, 140_020_567, 140_003_563].into_iter().for_each(assert_holds);
}

#[test]
fn a_resumed_run_is_not_freed_by_a_declaration_of_other_files() {
    assert_holds(140_007_495);
}

#[test]
fn a_reorg_of_one_source_does_not_let_a_rerun_end_with_another() {
    [140_001_182, 140_007_538, 140_028_776].into_iter().for_each(assert_holds);
}

#[test]
fn the_judge_takes_the_last_end_that_gives_a_tables_rows() {
    assert_holds(140_023_623);
}

#[test]
fn names_vouch_after_an_overlap_without_rows() {
    [140_003_634, 140_023_301, 140_025_930, 150_005_913].into_iter().for_each(assert_holds);
}

#[test]
fn an_overlap_is_compared_with_the_files_of_its_export_that_are_passed_over() {
    [140_005_341, 140_022_075, 150_004_799].into_iter().for_each(assert_holds);
}

#[test]
fn the_judge_knows_that_a_retraction_without_rows_ends_its_source() {
    assert_holds(150_004_007);
}

#[test]
fn a_short_source_is_not_read_as_empty_where_no_other_keeps_the_tables_rows() {
    assert_holds(150_009_585);
}

#[test]
fn an_overlapping_append_fills_a_hole_without_rows() {
    assert_holds(130_010_073);
}

#[test]
fn the_judge_knows_of_empty_arms_named_parts_and_rows_that_a_source_gave_up() {
    [150_024_052, 150_025_596, 150_030_963, 150_034_963].into_iter().for_each(assert_holds);
}

#[test]
fn the_judge_knows_that_a_source_must_be_sure_of_a_retracted_files_blocks() {
    assert_holds(150_041_329);
}
