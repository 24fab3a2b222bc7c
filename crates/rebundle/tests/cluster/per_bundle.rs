//! `--per-bundle` says that a function's rows may depend on where bundles end.

use rebundle_testkit::Cluster;

#[test]
fn a_total_is_of_each_bundle_only_with_the_flag_and_a_redo_keeps_it() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..2);
    cluster.write("f.sql", "select min(block_number) as block_number, sum(n) as n from numbers");

    let plan = cluster.run("run f.sql --into one --dry-run").exits(0).stdout;
    assert!(plan.contains("Stage 2, in one task"), "{plan}");
    cluster.ok("run f.sql --into one");
    assert_eq!(cluster.numbers("one"), [(0, 190)]);

    cluster.ok("run f.sql --into t --id total --per-bundle");
    assert_eq!(cluster.numbers("t"), [(0, 45), (1000, 145)]);
    cluster.ok("redo total --into again");
    assert_eq!(cluster.numbers("again"), cluster.numbers("t"));
}
