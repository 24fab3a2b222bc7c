//! Tables that are read whole.

use rebundle_testkit::Cluster;

use super::{BYTES, HEX, MAIN, OTHER, REORGED, import, rows};

/// Writes `NAME.sql`, which gives each block of `logs` the `n` that `pools` has 2,999 blocks less it.
fn mirror(cluster: &Cluster, name: &str, (logs, pools): (&str, &str)) {
    let on = "p.block_number = 2999 - l.block_number";
    let sql = format!("select l.block_number, p.n from {logs} l join {pools} p on {on}");
    cluster.write(&format!("{name}.sql"), sql);
}

#[test]
fn a_fork_in_any_block_of_a_table_that_is_read_whole_refuses_the_run() {
    let cluster = Cluster::start("");
    import(&cluster, "logs", MAIN, BYTES);
    cluster.ok("run logs.sql --into pools");
    mirror(&cluster, "f", ("logs", "pools"));
    cluster.ok("run f.sql --into swaps");

    import(&cluster, "logs", REORGED, BYTES);
    for into in ["fresh", "swaps --skip-gaps", "fresh --blocks :1k", "swaps --allow-other-chain"] {
        let refused = cluster.run(&format!("run f.sql --into {into}"));
        refused.exits(2).says("`pools` (made from `logs`)").says("blocks 2980:3000");
    }
    cluster.ok("run logs.sql --into pools --blocks 2k:");
    cluster.ok("run f.sql --into swaps");
    assert_eq!(cluster.numbers("swaps"), rows(0..3000, |it| REORGED(2999 - it)));
}

#[test]
fn a_second_chain_is_read_whole_in_the_place_of_the_first_only_if_that_is_meant() {
    let cluster = Cluster::start("");
    for (name, chain) in [("logs", MAIN), ("pools", MAIN), ("moved", MAIN), ("base", OTHER)] {
        import(&cluster, name, chain, HEX);
        mirror(&cluster, name, ("logs", name));
    }
    cluster.ok("run pools.sql --into swaps");
    cluster.ok("run moved.sql --into swaps");
    cluster.ok("run base.sql --into bridge");
    cluster.ok("run base.sql --into bridge");
    cluster.write("copy.sql", "select * from bridge");
    mirror(&cluster, "update", ("swaps", "base"));
    for command in [
        "run base.sql --into swaps",
        "run base.sql --into swaps --blocks 1k:2k",
        "run update.sql --into swaps",
        "run copy.sql --into swaps",
        "publish bridge --as swaps",
    ] {
        cluster.run(command).exits(2).says("another chain").says("--allow-other-chain");
    }
    assert_eq!(cluster.numbers("swaps"), rows(0..3000, |it| MAIN(2999 - it)));
    cluster.ok("run base.sql --into swaps --allow-other-chain");
    cluster.ok("run base.sql --into swaps");
    assert_eq!(cluster.numbers("swaps"), rows(0..3000, |it| OTHER(2999 - it)));
}

#[test]
fn a_table_is_on_the_fork_of_what_it_read_whole() {
    let cluster = crate::with_numbers("", 3);
    import(&cluster, "logs", MAIN, BYTES);
    cluster.ok("run logs.sql --into pools");
    mirror(&cluster, "old", ("numbers", "pools"));
    mirror(&cluster, "new", ("numbers", "logs"));
    cluster.ok("run old.sql --into swaps");

    import(&cluster, "logs", REORGED, BYTES);
    super::join(&cluster, "swaps", "logs");
    cluster.run("run join.sql --into joined").exits(2).says("different forks");
    cluster.ok("run new.sql --into swaps");
    cluster.run("run old.sql --into swaps").exits(2).says("earlier fork");
    cluster.ok("run join.sql --into joined");
}

#[test]
fn a_table_without_blocks_keeps_its_chain_too() {
    let cluster = Cluster::start("");
    for (name, chain) in [("logs", MAIN), ("moved", MAIN), ("base", OTHER)] {
        import(&cluster, name, chain, HEX);
        cluster.write(&format!("{name}.sql"), format!("select max(n) as n from {name}"));
    }
    cluster.ok("run logs.sql --into top");
    cluster.ok("run moved.sql --into top");
    cluster.ok("run base.sql --into staged");
    for command in ["run base.sql --into top", "publish staged --as top"] {
        cluster.run(command).exits(2).says("another chain");
    }
    cluster.ok("run base.sql --into top --allow-other-chain");
}
