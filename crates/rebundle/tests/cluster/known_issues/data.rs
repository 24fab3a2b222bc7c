use rebundle_testkit::numbers;

use crate::unchanged::rot_at;
use crate::upgrades::left_in_format;

#[test]
#[should_panic(expected = "known issue")]
fn damage_to_a_source_that_an_earlier_release_imported_is_not_committed() {
    let cluster = left_in_format(2);
    cluster.ok("faults --clear");
    for run in ["unanswered", "unheard"] {
        cluster.ok(&format!("wait {run}"));
    }
    // In each of that folder's files, this byte is part of a value of `n`.
    rot_at(&cluster, &cluster.objects("uploads/default/numbers").remove(0).into(), |_| 177);
    cluster.run("run double.sql --into fresh");
    let (rows, right) = (cluster.numbers("fresh"), numbers(0..4, |n| n * 2));
    assert!(rows.iter().all(|row| right.contains(row)), "known issue: a wrong value is committed");
}
