//! Damage that is kept, or cannot be mended.

use object_store::ObjectStoreExt;
use rebundle_testkit::Cluster;

use crate::repairs::{lose, printed};
use crate::unchanged::rot;
use crate::with_numbers;

fn import_names(cluster: &Cluster, rows: &str) {
    cluster.write("names.csv", format!("digit,name\n{rows}"));
    cluster.ok("import names names.csv --lookup");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_refresh_keeps_no_damaged_file() {
    let cluster = with_numbers("", 1);
    cluster.write("a.sql", "select block_number, n, $tag as tag from numbers");
    cluster.write("b.sql", "select block_number, n from a");
    cluster.ok("run a.sql --into a --param tag=1");
    cluster.ok("run b.sql --into b --id first");
    rot(&cluster, "first.0.0");
    cluster.ok("run a.sql --into a --param tag=2");
    cluster.ok("refresh b");
    assert_eq!(cluster.run("verify b").code, 0, "known issue: the kept file was not read");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_spared_bundle_with_a_stamp_is_repaired() {
    let cluster = with_numbers("", 1);
    import_names(&cluster, "1,one\n");
    let text = "select block_number, name, now() as made from numbers join names on digit = n";
    cluster.write("t.sql", text);
    cluster.ok("run t.sql --into t");
    import_names(&cluster, "1,one\n-1,none\n");
    cluster.ok("refresh t");
    lose(&cluster, "t", 0);
    let repair = cluster.run(&printed(&cluster, "t"));
    assert_eq!(repair.code, 0, "known issue: the repair takes the sparing run's time");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_two_lost_files_of_a_lookup_are_sent_again() {
    let cluster = Cluster::start("");
    cluster.write("monday.csv", "id,name\n1,x\n");
    cluster.write("tuesday.csv", "id,name\n2,y\n");
    cluster.ok("import names monday.csv --lookup");
    cluster.ok("import names tuesday.csv --append");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    for key in super::stored(&cluster, "uploads") {
        cluster.block_on(store.delete(&key)).unwrap();
    }
    for day in ["monday", "tuesday", "monday"] {
        cluster.run(&format!("import names {day}.csv --append"));
    }
    let query = cluster.run("query 'select * from names'");
    assert_eq!(query.code, 0, "known issue: each append is refused for the other's file");
}
