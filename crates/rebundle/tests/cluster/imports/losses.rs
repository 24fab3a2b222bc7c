//! A refusal names all that a source lacks, or would lose.

use rebundle_model::api::tables::TableDetail;
use rebundle_testkit::Cluster;

use super::{upload_folder, write_query};

/// With these indexes in each of these blocks.
fn logs(blocks: &str, indexes: &str) -> String {
    format!(
        "select b as block_number, i as log_index, i as n from range({blocks}) r(b), range({indexes}) s(i)"
    )
}

#[test]
fn an_overwritten_file_may_not_trade_some_blocks_rows_for_others() {
    let cluster = Cluster::start("");
    let import = |query: &str| {
        write_query(&cluster, "raw/0_to_999", query);
        upload_folder(&cluster, "raw");
        cluster.run("import logs s3://rebundle/raw")
    };
    import(&logs("1000", "1")).exits(0);
    import(&(logs("1000", "2") + " where b < 300 or b >= 700")).exits(2).says("300:700");
    import(&logs("1000", "2")).exits(2).says("can no longer be read");
    import(&logs("1500", "1")).exits(0);
}

#[test]
fn a_new_partition_hides_no_lost_one_and_only_a_lookup_is_corrected_unasked() {
    let cluster = Cluster::start("");
    for (name, key, options) in
        [("keyless", "id", ""), ("keyed", "transaction_hash", ""), ("lookup", "id", "--lookup")]
    {
        let import = |export: u8, file: &str, parts: &[(&str, u8)]| {
            for (token, n) in parts {
                let query = format!(
                    "select b as block_number, '{token}' || b as {key}, {n} as n from range(2000) r(b)"
                );
                write_query(&cluster, &format!("{name}{export}/token={token}/{file}"), &query);
            }
            cluster.run(&format!("import {name} {name}{export} {options}"))
        };
        import(1, "data_0", &[("dai", 1), ("uni", 1)]).exits(0);
        import(2, "data_0", &[("dai", 1), ("weth", 1)]).exits(2).says("token=uni/data_0");
        import(3, "data_0", &[("dai", 2), ("weth", 1)]).exits(2).says("token=uni/data_0");
        let corrected = if name == "lookup" { 0 } else { 2 };
        import(4, "data_0", &[("dai", 1), ("uni", 2)]).exits(corrected);
        import(5, "part_0", &[("dai", 3), ("uni", 3)]).exits(corrected);
        import(6, "part_0", &[("dai", 1), ("uni", 1), ("weth", 1)]).exits(0);
    }
}

#[test]
fn one_refusal_names_a_lost_end_and_a_lost_shard() {
    let cluster = Cluster::start("");
    for (folder, end, shards) in [("all", "3000", 4), ("less", "2000", 3)] {
        for n in 0..shards {
            write_query(
                &cluster,
                &format!("{folder}/data_{n}"),
                &logs(end, &format!("{n}, {}", n + 1)),
            );
        }
    }
    cluster.ok("import logs all");
    cluster.run("import logs less").exits(2).says("blocks 2000:3000").says("2000 of the rows");
}

#[test]
fn a_named_gap_or_end_reaches_to_the_nearest_rows() {
    let cluster = Cluster::start("");
    for (day, blocks) in
        [("monday", "2400"), ("tuesday", "2400, 3600"), ("wednesday", "3600, 4800")]
    {
        write_query(&cluster, &format!("{day}/data_0"), &logs(blocks, "2"));
    }
    cluster.write("t.sql", "select * from logs");
    cluster.ok("import logs monday").says("only blocks 2000:2400");
    assert_eq!(cluster.json::<TableDetail>("table logs").blocks.end(), 2400);
    cluster.ok("import logs wednesday --append").says("blocks 2400:3600");
    cluster.run("run t.sql --into t").exits(2).says("blocks 2400:3600");
    cluster.ok("import logs tuesday --append");
    cluster.ok("run t.sql --into t");
    assert_eq!(cluster.numbers("t").len(), 9600);
}

#[test]
fn the_files_of_a_large_lookup_may_not_share_their_last_and_first_rows() {
    let cluster = Cluster::start("");
    write_query(&cluster, "prices/a", "select * from range(600001) r(minute) order by 1");
    write_query(&cluster, "prices/b", "select * from range(600000, 1200000) r(minute) order by 1");
    cluster.run("import prices prices --lookup").exits(2).says("(600000)");
}

#[test]
fn an_append_to_a_lookup_takes_no_overwritten_file() {
    let cluster = Cluster::start("");
    let put = |file: &str, keys: &str| {
        write_query(
            &cluster,
            file,
            &format!("select k as block_number, k as n from range({keys}) r(k)"),
        );
        upload_folder(&cluster, "tokens");
    };
    put("tokens/all", "10");
    put("tokens/new", "10, 20");
    let import = "import tokens s3://rebundle/tokens --lookup";
    cluster.ok(import);
    put("tokens/new", "20, 35");
    cluster
        .run(&format!("{import} --append"))
        .exits(2)
        .says("tokens/new.parquet has been overwritten");
    put("tokens/yesterday", "10, 20");
    cluster.ok(import);
    assert_eq!(cluster.numbers("tokens").len(), 35);
}

#[test]
fn new_names_for_all_files_hide_no_lost_partition() {
    let cluster = Cluster::start("");
    for (name, options) in [("lookup", "--lookup"), ("keyless", "")] {
        let import = |export: u8, tokens: &[&str]| {
            for token in tokens {
                let query = format!(
                    "select b as block_number, '{token}' || b as id, {export} as n from range(2000) r(b)"
                );
                let file = format!("{name}{export}/token={token}/{}", "x".repeat(export.into()));
                write_query(&cluster, &file, &query);
            }
            cluster.run(&format!("import {name} {name}{export} {options}"))
        };
        import(1, &["dai", "uni"]).exits(0);
        import(2, &["dai", "usdc", "weth"]).exits(2).says("token=uni/x");
        import(3, &["dai", "uni", "weth"]).exits(if name == "lookup" { 0 } else { 2 });
    }
}

#[test]
fn the_rows_of_a_lookups_partition_may_move_to_another_while_their_prices_change() {
    let cluster = Cluster::start("");
    let import = |day: usize, partitions: [(&str, &str); 2]| {
        for (status, ids) in partitions {
            let file = format!("day{day}/status={status}/{}", "x".repeat(day));
            write_query(
                &cluster,
                &file,
                &format!("select id, {day} as price from range({ids}) r(id)"),
            );
        }
        cluster.run(&format!("import tokens day{day} --lookup"))
    };
    import(1, [("listed", "50"), ("pending", "50, 55")]).exits(0);
    import(2, [("listed", "54"), ("dead", "60, 70")]).exits(2).says("status=pending");
    import(3, [("listed", "60"), ("dead", "60, 61")]).exits(0);
}

#[test]
fn a_new_export_neither_fills_in_nor_pads_its_keys_unasked() {
    let cluster = Cluster::start("");
    let (short, padded) = ("'0x' || to_hex(i)", "'0x' || lpad(to_hex(i), 4, '0')");
    let codes = [
        ("chains", [("0", "null::bigint"), ("0", "1")]),
        ("indexes", [(short, "1"), (padded, "1")]),
    ]
    .map(|(name, [old, new])| {
        let import = |file: &str, (index, chain): (&str, &str), indexes: &str| {
            let query = format!(
                "select b as block_number, {index} as log_index, i as transaction_index, \
                 {chain} as chain_id from range(1000) r(b), range({indexes}) s(i)"
            );
            write_query(&cluster, &format!("{name}_{file}/{file}"), &query);
            cluster.run(&format!("import {name} {name}_{file}")).code
        };
        [import("old", old, "3"), import("other", new, "1, 4"), import("new", new, "3")]
    });
    assert_eq!(codes, [[0, 2, 2]; 2]);
}

#[test]
fn row_numbers_hide_no_lost_file_of_a_lookup() {
    let cluster = Cluster::start("");
    for (file, ids, address) in
        [("old/dex", "100", "id"), ("old/cex", "100, 110", "-id"), ("new/dex", "114", "id + 1")]
    {
        write_query(
            &cluster,
            file,
            &format!("select id, {address} as address from range({ids}) r(id)"),
        );
    }
    cluster.ok("import labels old --lookup");
    cluster.run("import labels new --lookup").exits(2).says("cex");
}

#[test]
fn a_corrected_file_hides_no_lost_one() {
    let cluster = Cluster::start("");
    for (at, file) in ["old/usdc", "old/dai", "new/usdc", "new/weth"].iter().enumerate() {
        let query =
            format!("select b as block_number, b / 100 as day, {at} as n from range(2000) r(b)");
        write_query(&cluster, file, &query);
    }
    cluster.ok("import prices old --allow-duplicates");
    cluster.run("import prices new --allow-duplicates").exits(2).says("dai");
}
