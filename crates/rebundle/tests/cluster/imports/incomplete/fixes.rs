//! A fix that adds, drops or swaps joins needs no option on named files, and one declaration for each
//! import of others.

use super::*;

/// Each table is made from the import of its name, which has that many rows in a block and a column of its own.
const TABLES: [(&str, i64); 3] = [("logs", 4), ("txs", 3), ("blocks", 1)];

fn load(cluster: &Cluster, (chain, name): (i64, &str), blocks: Range<i64>, is_named: bool) {
    let (_, per_block) = TABLES.into_iter().find(|it| it.0 == name).unwrap();
    let (import, Range { start, end }) = (format!("{name}{chain}"), blocks);
    let folder = format!("{import}_{end}");
    let file = if is_named { format!("x__{start}_to_{}", end - 1) } else { format!("export{end}") };
    let own = ["a", "b", "c"].map(|it| format!("0 as {name}_{it}")).join(", ");
    let query = format!(
        "select b as block_number, {chain} as chain_id, b * 10 + i as n, {own} \
         from range({start}, {end}) r(b), range({per_block}) s(i) order by b"
    );
    super::super::write_query(cluster, &format!("{folder}/{file}"), &query);
    cluster.ok(&format!("import {import} {folder} {}", if start > 0 { "--append" } else { "" }));
}

fn start(chains: &[i64], is_named: bool) -> Cluster {
    let cluster = Cluster::start("--workers 1 --slots 2");
    for (&chain, (name, _)) in chains.iter().cartesian_product(TABLES) {
        load(&cluster, (chain, name), 0..1500, is_named);
        runs(&cluster, &format!("{COPY} {name}{chain}"), &format!("of_{name}{chain}"));
    }
    runs(&cluster, &fix(chains, &["txs"], 0), "t");
    cluster
}

/// The rows of `logs` that the `others` have too. No two versions share a row.
fn fix(chains: &[i64], others: &[&str], version: usize) -> String {
    let arm = |chain| {
        let joins = others.iter().map(|it| format!("join of_{it}{chain} using (block_number, n)"));
        format!("select block_number, n, {version} as v from of_logs{chain} {}", joins.format(" "))
    };
    chains.iter().map(arm).join(" union all ")
}

/// A comparison would stop each of them, since they all lose every old row.
fn takes_every_fix(cluster: &Cluster, chains: &[i64], first: usize) {
    let fixes: [&[&str]; 4] = [&["txs", "blocks"], &["blocks"], &[], &["txs"]];
    for (version, others) in (first..).zip(fixes) {
        replaces(cluster, &fix(chains, others, version), "t");
    }
}

#[test]
fn named_files_need_no_option_also_over_two_chains_and_while_a_source_lags() {
    for chains in [&[1][..], &[1, 10]] {
        let cluster = start(chains, true);
        takes_every_fix(&cluster, chains, 1);
        load(&cluster, (1, "logs"), 1500..2500, true);
        takes_every_fix(&cluster, chains, 5);
    }
}

#[test]
fn other_files_need_one_declaration_each_which_outlasts_appends() {
    let (cluster, chains) = (start(&[1], false), &[1]);
    let refusal = spares(&cluster, &fix(chains, &["txs"], 1), "t")
        .exits(2)
        .says("`rebundle declare logs1 --complete` and `rebundle declare txs1 --complete`");
    // A diff shows what the fix would do before anything is declared.
    cluster.ok("run f.sql --into t --diff");
    follow(&cluster, &refusal);
    replaces(&cluster, &fix(chains, &["txs"], 1), "t");
    needs_declarations(&cluster, &fix(chains, &["blocks"], 2), "t");
    TABLES.iter().for_each(|it| load(&cluster, (1, it.0), 1500..2000, false));
    TABLES.iter().for_each(|it| _ = cluster.ok(&format!("refresh of_{}1", it.0)));
    takes_every_fix(&cluster, chains, 3);
    load(&cluster, (1, "logs"), 2000..3000, false);
    takes_every_fix(&cluster, chains, 7);

    cluster.ok("restore logs1");
    cluster.ok("restore logs1");
    cluster.ok("restore logs1");
    cluster.ok("import logs1 logs1_2000 --append");
    spares(&cluster, &fix(chains, &["txs"], 11), "t").says("declare logs1 --complete");
}

#[test]
fn an_import_is_not_complete_through_a_table_that_was_made_before_it_gained_rows() {
    let cluster = decoded();
    let export =
        |rows: &[_]| write_logs(&cluster, "gas/data", rows, &[("place", INDEX.1), ("gas", N.1)]);
    export(&without(HOLE));
    cluster.ok("import gas gas");
    runs(&cluster, "select block_number, gas as n from gas", "spent");
    export(&whole());
    cluster.ok("import gas gas");
    ["logs", "gas"].iter().for_each(|it| _ = cluster.ok(&format!("declare {it} --complete")));
    let sql = "select block_number, n + 1 as n from logs join spent using (block_number, n)";
    cluster.write("f.sql", sql);
    let refusal = changes_nothing(&cluster, "run f.sql --into t", "t");
    follow(&cluster, &refusal.says("`gas` has gained rows since `spent` was made"));
    cluster.ok("run f.sql --into t");
    assert_eq!(cluster.numbers("t").len(), whole().len());
}
