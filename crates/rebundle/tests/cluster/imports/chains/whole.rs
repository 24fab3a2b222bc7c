//! Tables that are read whole.

use rebundle_testkit::Cluster;

use super::{
    BYTES, HEX, MAIN, N, OTHER, REORGED, changes_nothing, import, import_logs, rows, runs,
};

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
        changes_nothing(&cluster, command, "swaps")
            .says("another chain")
            .says("--allow-other-chain");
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
    cluster.run("run new.sql --into swaps").exits(2).says("`--blocks` that include 2980:3000");
    cluster.ok("import numbers numbers --blocks 0:3000");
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

fn refuses(cluster: &Cluster, cause: &str, commands: &[&str]) {
    for command in commands {
        let mut words = command.split(' ').skip_while(|it| !["--into", "--as"].contains(it));
        changes_nothing(cluster, command, words.nth(1).unwrap())
            .says(cause)
            .says("--allow-other-chain");
    }
}

#[test]
fn a_total_keeps_its_fork_wherever_its_row_lies() {
    for block in ["", "min(block_number) as block_number,"] {
        let cluster = Cluster::start("");
        import(&cluster, "logs", MAIN, BYTES);
        cluster.ok("run logs.sql --into early");
        cluster.write("old.sql", format!("select {block} max(n) as n from early"));
        cluster.write("new.sql", format!("select {block} max(n) as n from logs"));
        cluster.write("copy.sql", "select * from staged");
        cluster.ok("run old.sql --into staged");
        cluster.ok("run copy.sql --into top");

        import(&cluster, "logs", REORGED, BYTES);
        cluster.ok("run new.sql --into top");
        let part = if block.is_empty() { "" } else { " --blocks :1k" };
        let rerun = format!("run old.sql --into top{part}");
        let commands = [&rerun, "run copy.sql --into top", "publish staged --as top"];
        refuses(&cluster, "earlier fork", &commands);
        cluster.ok("run new.sql --into staged");
        cluster.ok("publish staged --as top");
    }
}

#[test]
fn a_table_without_blocks_passes_its_chain_and_fork_on() {
    let cluster = Cluster::start("");
    for (name, chain) in [("logs", MAIN), ("base", OTHER)] {
        import(&cluster, name, chain, HEX);
        cluster.write("f.sql", format!("select n % 2 as k, max(n) as n from {name} group by 1"));
        cluster.ok(&format!("run f.sql --into top_{name}"));
        let join = format!("select block_number, t.n from logs l join top_{name} t on k = l.n % 2");
        cluster.write(&format!("with_{name}.sql"), join);
    }
    cluster.ok("run with_logs.sql --into swaps");
    cluster.write("copy.sql", "select * from top_base");
    let commands = ["run copy.sql --into top_logs", "run with_base.sql --into swaps"];
    refuses(&cluster, "another chain", &commands);
    import(&cluster, "logs", REORGED, HEX);
    cluster.run("run with_logs.sql --into fresh").exits(2).says("different forks");
}

#[test]
fn a_total_of_two_chains_keeps_both() {
    let cluster = Cluster::start("");
    import(&cluster, "logs", MAIN, HEX);
    import(&cluster, "base", OTHER, HEX);
    let both = "(select n from logs union all select n from base)";
    cluster.write("both.sql", format!("select max(n) as n from {both}"));
    cluster.write("one.sql", "select max(n) as n from logs");
    cluster.ok("run one.sql --into top");
    cluster.ok("import base base --blocks 0:3000");
    cluster.ok("run both.sql --into top --allow-other-chain");
    cluster.ok("run both.sql --into top");
    refuses(&cluster, "another chain", &["run one.sql --into top"]);
    cluster.ok("import logs logs --blocks 0:3000");
    cluster.ok("run one.sql --into top --allow-other-chain");
}

#[test]
fn another_chain_that_is_read_whole_may_add_columns_and_overwrites_none() {
    let cluster = Cluster::start("");
    import(&cluster, "logs", MAIN, HEX);
    import(&cluster, "base", OTHER, HEX);
    cluster.ok("run logs.sql --into swaps");
    let top = |name| format!("(select n % 2 as k, max(n) as n from {name} group by 1)");
    let update = |columns: &str, side: &str| {
        let from = format!("swaps s left join {side} t on k = s.n % 2");
        cluster.write("f.sql", format!("select block_number, {columns} from {from}"));
    };
    cluster.write("top.sql", top("base"));
    cluster.ok("run top.sql --into tops");
    for side in [&top("base"), "tops"] {
        update("coalesce(t.n, s.n) as n", side);
        cluster.ok("run f.sql --into staged");
        refuses(
            &cluster,
            "another chain",
            &["run f.sql --into swaps", "publish staged --as swaps"],
        );
    }
    assert_eq!(cluster.numbers("swaps"), rows(0..3000, MAIN));
    update("coalesce(t.n, s.n) as n", &top("logs"));
    cluster.ok("run f.sql --into swaps");
    update("s.n, t.n as far", "tops");
    cluster.ok("run f.sql --into swaps --evolve-schema");
}

#[test]
fn a_total_keeps_its_chain_though_the_other_has_none_of_its_blocks() {
    let cluster = Cluster::start("");
    import_logs(&cluster, "ethereum", 0..1000, &[("chain_id", |_, _| 1), N]);
    import_logs(&cluster, "base", 5000..6000, &[("chain_id", |_, _| 8453), N]);
    runs(&cluster, "select sum(n) as n from ethereum", "total");
    cluster.write("base.sql", "select sum(n) as n from base");
    refuses(&cluster, "another chain", &["run base.sql --into total"]);
}

#[test]
fn a_total_gains_an_arm_of_another_chain_with_the_option_once() {
    let cluster = Cluster::start("");
    import(&cluster, "logs", MAIN, HEX);
    import(&cluster, "base", OTHER, HEX);
    runs(&cluster, "select max(n) as n from logs", "top");
    let both = "(select n from logs union all select n from base)";
    cluster.write("both.sql", format!("select max(n) as n from {both}"));
    refuses(&cluster, "another chain", &["run both.sql --into top"]);
    cluster.ok("run both.sql --into top --allow-other-chain");
    runs(&cluster, &format!("select min(n) as n from {both}"), "top");
    cluster.ok("refresh top");
    cluster.write("one.sql", "select min(n) as n from base");
    refuses(&cluster, "another chain", &["run one.sql --into top"]);
}

/// `t` was made by this `sql`, before `logs` lost its last bundle to a reorg.
fn retracted_under(sql: &str) -> Cluster {
    let cluster = Cluster::start("");
    super::write(&cluster, "logs", 0..2010, MAIN, HEX);
    cluster.ok("import logs logs");
    runs(&cluster, sql, "t");
    super::write(&cluster, "fork", 1990..2000, OTHER, HEX);
    cluster.ok("import logs fork --from-block 1990");
    cluster
}

#[test]
fn an_edit_after_a_reorg_doubles_no_key() {
    let latest = |n| format!("select max(block_number) as block_number, {n} as n from logs");
    let cluster = retracted_under(&latest("max(n)"));
    cluster.write("edit.sql", latest("min(n)"));
    cluster.run("run edit.sql --into t").exits(2).says("first `rebundle refresh t`");
    cluster.ok("refresh t");
    cluster.ok("run edit.sql --into t");
    assert_eq!(cluster.numbers("t"), [(1999, MAIN(0))]);
}

#[test]
fn a_total_does_not_count_two_forks_of_one_table() {
    let copy = "select block_number, n from logs";
    let cluster = retracted_under(copy);
    runs(&cluster, "select sum(n) as n from t", "of_one_fork");
    runs(&cluster, copy, "t --blocks :2k");
    refuses_two_forks_until_a_refresh(&cluster);
}

fn refuses_two_forks_until_a_refresh(cluster: &Cluster) {
    runs(cluster, "select * from t", "copy");
    let functions = [
        "select sum(n) as n from t",
        "select block_number, sum(n) over (order by block_number) as n from copy",
        "select l.block_number, t.n from logs l join t on t.n = l.n + 1",
    ];
    for sql in functions {
        cluster.write("f.sql", sql);
        cluster.run("run f.sql --into new").exits(2).says("different forks");
    }
    cluster.ok("refresh copy");
    for (at, sql) in functions.iter().enumerate() {
        runs(cluster, sql, &format!("new_{at}"));
    }
}

#[test]
fn a_run_over_either_end_of_a_replaced_fork_leaves_two_in_its_table() {
    for blocks in ["1k:2k", "2k:"] {
        let cluster = Cluster::start("");
        import(&cluster, "logs", MAIN, HEX);
        cluster.ok("run logs.sql --into t");
        import(&cluster, "logs", |it| if it < 1990 { MAIN(it) } else { OTHER(it) }, HEX);
        runs(&cluster, "select sum(n) as n from t", "of_one_fork");
        cluster.ok(&format!("run logs.sql --into t --blocks {blocks}"));
        refuses_two_forks_until_a_refresh(&cluster);
    }
}

#[test]
fn a_bundle_that_a_reorg_left_unchanged_is_on_both_forks() {
    let cluster = retracted_under("select block_number, n from logs where block_number % 1000 < 5");
    runs(&cluster, "select * from t", "copy");
    super::write(&cluster, "monday", 2000..2500, OTHER, HEX);
    super::write(&cluster, "tuesday", 2500..3000, OTHER, HEX);
    for command in ["import logs monday --append", "refresh copy", "import logs tuesday --append"] {
        cluster.ok(command);
    }
    runs(&cluster, "select sum(n) as n from copy", "total");
    super::join(&cluster, "copy", "logs");
    cluster.ok("run join.sql --into joined --blocks :2k");
}

#[test]
fn another_chain_is_read_whole_though_its_blocks_have_lower_numbers() {
    let cluster = super::two_chains();
    super::import_logs(&cluster, "fast", 5000..6000, &[("chain_id", |_, _| 42161), super::N]);
    cluster.write(
        "f.sql",
        "select block_number, n from fast join (select max(n) as top from eth_logs) on n <> top",
    );
    cluster.ok("run f.sql --into t");
    runs(
        &cluster,
        "select count(*) as n from (select n from fast union all select n from eth_logs)",
        "both",
    );
    super::import_logs(&cluster, "slow", 5000..5500, &[("chain_id", |_, _| 42161), super::N]);
    cluster.write("f.sql", "select block_number, n from fast where n <> (select max(n) from slow)");
    cluster.run("run f.sql --into u").exits(2).says("ends at block 5500");
}
