use std::ops::Range;

use itertools::Itertools;
use rayon::prelude::*;
use rebundle_catalog_core::{Sabotage, Sabotaged};
use rebundle_oracle::{Broken, Product, Scene, Script, Survey, play, survey};
use strum::IntoEnumIterator;

const SEEDS: Range<u64> = 0..600;
const SOUND: &Product = &Product::InProcess(Sabotaged(None));

#[test]
fn no_row_is_lost_or_doubled_and_no_plain_work_refused_in_any_scene() {
    let Survey { violations, scenes } = survey(SOUND, SEEDS, |_, _| {});
    if let Some((seed, _)) = violations.first() {
        panic!("seed {seed}:\n{}", play(SOUND, Script::new(*seed)).shrunk(SOUND));
    }
    assert_eq!(Scene::iter().filter(|it| scenes.of(*it) == 0).collect_vec(), []);
}

#[test]
fn histories_that_once_broke_a_promise_keep_it() {
    for (name, script) in Script::named() {
        let history = play(SOUND, script);
        assert!(history.violation.is_none(), "{name}:\n{history}");
    }
}

/// It stops failing as soon as one of the `seeds` holds, which a change to the generator also brings.
#[track_caller]
fn assert_one_holds(seeds: &[u64]) {
    let holds = |seed: &u64| play(SOUND, Script::new(*seed)).violation.is_none();
    assert!(seeds.iter().any(holds), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_an_edit_may_make_fewer_rows_while_it_moves_to_a_longer_export() {
    assert_one_holds(&[40_009_716, 40_022_145, 40_037_180, 40_048_743]);
}

#[test]
fn a_table_between_stops_vouching_once_its_import_is_dropped_and_made_fuller() {
    assert_one_holds(&[40_005_373]);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_rerun_does_not_leave_out_an_import_that_gave_only_a_totals_keys() {
    assert_one_holds(&[40_066_795, 40_073_030]);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_new_function_may_read_other_exports_than_its_table_had() {
    assert_one_holds(&[40_006_136, 40_007_177, 40_061_267, 40_084_381, 40_090_129, 40_094_132]);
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
    let verdict = |seed| play(product, Script::new(seed)).violation;
    let is_caught = SEEDS.par_bridge().filter_map(verdict).any(|it| it.broken == broken);
    assert!(is_caught, "no seed notices {bug}");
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
