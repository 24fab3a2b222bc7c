//! `--per-bundle` says that a function's rows may depend on where bundles end.

use rebundle_testkit::Cluster;

#[test]
fn a_total_across_blocks_needs_the_flag_and_a_redo_keeps_it() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..2);
    cluster.write("f.sql", "select min(block_number) as block_number, sum(n) as n from numbers");

    for options in ["--id total", "--dry-run"] {
        let refused = cluster.run(&format!("run f.sql --into t {options}")).exits(2);
        refused.says("one row for each bundle").says("--per-bundle");
    }
    cluster.run("status total").exits(2);

    cluster.ok("run f.sql --into t --id total --per-bundle");
    assert_eq!(cluster.numbers("t"), [(0, 45), (1000, 145)]);
    cluster.ok("redo total --into again");
    assert_eq!(cluster.numbers("again"), cluster.numbers("t"));
}
