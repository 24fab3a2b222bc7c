//! An append that overlaps its source drops no value, and is offered only a way on that keeps each row once.

use rebundle_testkit::{Cluster, Output};

use crate::imports::write_query;

/// Four logs in each block, on another fork from block 995 on if that is not 0.
fn export(cluster: &Cluster, file: &str, (blocks, fork): (&str, u8), more: &str, filter: &str) {
    let query = format!(
        "select b as block_number, i as log_index, sha256((b * 10 + if(b < 995, 0, {fork}))::text) as block_hash{more} \
         from range({blocks}) r(b), range(4) s(i) where {filter}"
    );
    write_query(cluster, file, &query);
}

fn hinted_block(refusal: &Output) -> &str {
    let (_, rest) = refusal.stderr.split_once("`--from-block ").expect(&refusal.stderr);
    rest.split('`').next().unwrap()
}

fn count(cluster: &Cluster, what: &str) -> String {
    cluster
        .ok(&format!("query --csv 'select count({what}) n from logs'"))
        .stdout
        .replace(['n', '\n'], "")
}

#[test]
fn an_overlap_with_a_further_column_is_refused_and_its_hint_takes_the_values() {
    let cluster = Cluster::start("--workers 1");
    export(&cluster, "monday/x", ("0, 150", 0), "", "true");
    export(&cluster, "tuesday/x", ("100, 200", 0), ", 7 as gas", "true");
    cluster.ok("import logs monday");
    let refusal = cluster.run("import logs tuesday --append").exits(2).says("values of `gas`");
    cluster.ok(&format!("import logs tuesday --from-block {}", hinted_block(&refusal)));
    assert_eq!([count(&cluster, "*"), count(&cluster, "gas")], ["800", "400"]);
}

#[test]
fn an_overlap_may_have_a_further_column_that_is_null_there() {
    let cluster = Cluster::start("--workers 1");
    export(&cluster, "monday/x", ("0, 150", 0), "", "true");
    export(
        &cluster,
        "tuesday/x",
        ("100, 200", 0),
        ", case when b >= 150 then 7 end as gas",
        "true",
    );
    cluster.ok("import logs monday");
    cluster.ok("import logs tuesday --append");
    assert_eq!([count(&cluster, "*"), count(&cluster, "gas")], ["800", "200"]);
}

#[test]
fn an_overlap_that_completes_a_block_is_not_offered_duplicates() {
    let cluster = Cluster::start("--workers 1");
    export(&cluster, "monday/x", ("0, 100", 0), "", "b < 99 or i < 2");
    export(&cluster, "tuesday/x", ("99, 200", 0), "", "true");
    cluster.ok("import logs monday");
    let refusal = cluster.run("import logs tuesday --append").exits(2);
    assert!(
        !refusal.stderr.contains("--allow-duplicates") && !refusal.stderr.contains("reorg"),
        "{refusal}"
    );
    cluster.ok(&format!("import logs tuesday --from-block {}", hinted_block(&refusal)));
    assert_eq!(count(&cluster, "*"), "800");
}

#[test]
fn another_hash_is_no_stamp_and_no_further_row_and_may_hide_a_deeper_reorg() {
    let cluster = Cluster::start("--workers 1");
    export(&cluster, "monday/x", ("0, 1000", 0), "", "true");
    export(&cluster, "short/x", ("999, 1100", 1), "", "true");
    export(&cluster, "long/x", ("990, 1100", 1), "", "true");
    cluster.ok("import logs monday");
    let refusal = cluster.run("import logs short --append").exits(2).says("may be deeper");
    assert!(
        !refusal.stderr.contains("--stamps") && !refusal.stderr.contains("--allow-duplicates"),
        "{refusal}"
    );
    // Whether or not this is accepted, the hash still counts.
    cluster.run("declare logs --stamps block_hash");
    let refusal = cluster.run("import logs long --append").exits(2);
    assert!(!refusal.stderr.contains("deeper"), "{refusal}");
    assert_eq!(hinted_block(&refusal), "995");
}
