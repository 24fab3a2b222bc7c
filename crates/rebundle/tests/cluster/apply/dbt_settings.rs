//! Each of dbt's settings that has a say in a table's rows is honoured, or its model is refused.
//!
//! dbt-core 1.9.11 and dbt-duckdb 1.9.6 compiled `dbt_settings` once its incremental tables existed: into `full`
//! with `--full-refresh`, and into `plain` without. Fields, macros and nodes that no test needs were taken out.

use std::fs;

use rebundle_testkit::{Cluster, Output, copy_folder, numbers};
use serde_json::{Value, json};

fn shop() -> Cluster {
    let cluster = Cluster::start("");
    cluster.import_numbers("raw.numbers", 0..2);
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/apply/dbt_settings");
    copy_folder(folder.as_ref(), &cluster.path("shop"));
    cluster
}

fn apply(cluster: &Cluster, model: &str) -> Output {
    cluster.run(&format!("apply shop/full/manifest.json --dialect trino --select dex.{model}"))
}

fn edit(cluster: &Cluster, file: &str, old: &str, new: &str) {
    let text = fs::read_to_string(cluster.path(file)).unwrap();
    assert!(text.contains(old), "{file} lacks {old}");
    cluster.write(file, text.replace(old, new));
}

#[test]
fn a_seed_has_its_declared_types_and_otherwise_those_that_dbt_infers() {
    let cluster = shop();
    // As a release that guessed other types left it.
    cluster.write("tiers.csv", "n,bps,code,weight\n1,30,10,3.0\n");
    cluster.ok("import dex.tiers tiers.csv --lookup");
    apply(&cluster, "fees").exits(0);
    let rows = || {
        let all = "select fee, is_high, pool, share, label, is_closed from dex.fees order by block_number";
        cluster.ok(&format!("query --csv '{all}'")).stdout
    };
    let (names, second) =
        ("fee,is_high,pool,share,label,is_closed", "0.0005,true,3334,2.0,curve,true");
    let first = "0.003,false,3132,0.3333333333333333,unknown,false";
    assert_eq!(rows(), format!("{names}\n{first}\n{second}\n"));

    // It loses a row, and is saved as a spreadsheet does.
    let saved =
        "\u{feff}n|bps|code|pool|weight|label|is_open\r\n2|5|9|0x3334|0.5|\"curve\"|FALSE\r\n\r\n";
    cluster.write("shop/seeds/tiers.csv", saved);
    apply(&cluster, "fees").exits(0);
    assert_eq!(rows(), format!("{names}\n{second}\n"));

    edit(&cluster, "shop/seeds/tiers.csv", "2|5|", "2|five|");
    apply(&cluster, "fees").exits(2).says("`bps` is `double`, which cannot hold `five`");
    apply(&cluster, "late").exits(0);
}

#[test]
fn a_packages_seed_is_read_from_that_package() {
    let cluster = shop();
    apply(&cluster, "scaled").exits(0);
    assert_eq!(cluster.numbers("dex.scaled").into_iter().map(|it| it.1).collect::<Vec<_>>(), [6]);
}

#[test]
fn a_seed_does_not_replace_an_import_of_blocks() {
    let cluster = shop();
    cluster.import_numbers("dex.tokens", 0..2);
    apply(&cluster, "scaled").exits(1).says("the seed `dex.tokens`").says("were imported");
    apply(&cluster, "scaled").exits(2).says("dex.tokens");
    assert_eq!(cluster.numbers("dex.tokens"), numbers(0..2, |n| n));
}

#[test]
fn a_refusal_exits_2_only_if_no_seed_has_changed() {
    let cluster = shop();
    apply(&cluster, "surrogate").exits(1).says("`dex.tiers`").says("`--unique block_number,n`");
    apply(&cluster, "surrogate").exits(2);
    edit(&cluster, "shop/seeds/tiers.csv", "2|5|", "2|6|");
    apply(&cluster, "surrogate").exits(1).says("the seeds `dex.tiers` were imported");
}

#[test]
fn options_hold_behind_an_ephemeral_model() {
    let cluster = shop();
    apply(&cluster, "late").exits(0);
    assert_eq!(cluster.numbers("dex.late"), numbers(1..2, |n| n));
}

#[test]
fn an_incremental_branch_never_replaces_a_table() {
    let cluster = shop();
    assert!(!apply(&cluster, "branching").exits(0).stderr.contains("run_results.json"));
    let plain = "apply shop/plain/manifest.json --dialect trino";
    cluster.run(plain).exits(2).says("without `--full-refresh`");
    apply(&cluster, "kept").exits(2).says("`full_refresh: false`");
    edit(&cluster, "shop/full/run_results.json", r#""empty": false"#, r#""empty": true"#);
    apply(&cluster, "branching").exits(2).says("`--empty`");
    fs::remove_file(cluster.path("shop/full/run_results.json")).unwrap();
    apply(&cluster, "branching").exits(0).says("run_results.json");
    assert_eq!(cluster.numbers("dex.branching"), numbers(0..2, |n| n));
}

#[test]
fn a_model_that_would_get_other_rows_than_in_dbt_is_refused_by_its_setting() {
    let cluster = shop();
    cluster.import_numbers("raw.logs", 0..2);
    for (model, cause) in [
        ("batched", "microbatch"),
        ("chains", "`base.raw.logs` and `ethereum.raw.logs` would be one table"),
        ("listed", "`members` is declared `array(varchar)`"),
        ("zoned", "`sql_header`"),
    ] {
        apply(&cluster, model).exits(2).says(cause);
        cluster.run(&format!("table dex.{model}")).exits(2);
    }
}

#[test]
fn a_key_is_checked_where_it_must_be_unique_and_a_comment_mends_one_that_cannot_be() {
    let cluster = shop();
    apply(&cluster, "replaced").exits(0);
    assert_eq!(cluster.numbers("dex.replaced").len(), 2 * numbers(0..2, |n| n).len());
    apply(&cluster, "surrogate").exits(2).says("`--unique block_number,n`").says("-- rebundle:");
    apply(&cluster, "computed").exits(2).says("`-- rebundle: --unique COLUMN,COLUMN`");
    let start = r#""compiled_code": ""#;
    let comment = format!(r"{start}-- rebundle: --unique block_number,n\n");
    edit(&cluster, "shop/full/manifest.json", start, &comment);
    for model in ["surrogate", "computed"] {
        apply(&cluster, model).exits(0);
        assert_eq!(cluster.numbers(&format!("dex.{model}")), numbers(0..2, |n| n));
    }
}

/// The shop's manifest, with the seed `dex.own`.
fn with_own_seed(cluster: &Cluster, types: &Value, rows: &str) -> Value {
    let node = json!({
        "resource_type": "seed", "original_file_path": "seeds/own.csv", "schema": "dex", "alias": "own",
        "config": {"enabled": true, "materialized": "seed", "column_types": types},
    });
    let text = fs::read_to_string(cluster.path("shop/full/manifest.json")).unwrap();
    let mut manifest: Value = serde_json::from_str(&text).unwrap();
    manifest["nodes"]["seed.shop.own"] = node;
    cluster.write("shop/seeds/own.csv", rows);
    manifest
}

#[test]
fn a_seed_holds_integers_beyond_a_bigint() {
    let cluster = shop();
    let most = "115792089237316195423570985008687907853269984665640564039457584007913129639935";
    let big = "100000000000000000001";
    let types = json!({"cap": "uint256", "debt": "INT256", "supply": "hugeint"});
    let rows =
        format!("cap,debt,supply,plain,wide\n{most},-{big},{big},{big},{most}\n0,7,1,1,1\n,,,,\n");
    cluster.write("shop/full/manifest.json", with_own_seed(&cluster, &types, &rows).to_string());
    for _ in 0..2 {
        apply(&cluster, "late").exits(0);
    }
    let all = "cap::text a, debt::text b, supply, plain, wide";
    let found = cluster
        .ok(&format!("query --csv 'select {all} from dex.own order by cap desc nulls last'"));
    assert_eq!(Vec::from_iter(found.stdout.lines().skip(1)), Vec::from_iter(rows.lines().skip(1)));

    let sql = "select cast(debt / 2 as varchar) as half from dex.own where cap > 0";
    cluster.write("f.sql", sql);
    cluster.ok("run f.sql --into halves --dialect trino");
    assert_eq!(cluster.rows("halves", &["half"]), [["-50000000000000000000"]]);
}

#[test]
fn a_seed_takes_the_types_of_its_warehouse() {
    let cluster = shop();
    let types = json!({"fee": "numeric", "code": "char(2)", "supply": "ubigint"});
    let mut manifest = with_own_seed(&cluster, &types, "fee,code,supply\n1.5,07,5\n");
    for (adapter, row) in [("duckdb", "1.500,07,5"), ("trino", "2,07,5")] {
        manifest["metadata"]["adapter_type"] = adapter.into();
        cluster.write("shop/full/manifest.json", manifest.to_string());
        apply(&cluster, "late").exits(0);
        assert_eq!(
            cluster.ok("query --csv 'select * from dex.own'").stdout.lines().last(),
            Some(row)
        );
    }
}

#[test]
fn an_unchanged_seed_keeps_its_version_so_that_a_restore_gives_the_earlier_rows() {
    let cluster = shop();
    let manifest = with_own_seed(&cluster, &json!({"cap": "uint256"}), "rate,cap\n2,1\n");
    cluster.write("shop/full/manifest.json", manifest.to_string());
    for (rate, version) in [(2, 1), (2, 1), (999, 2), (999, 2)] {
        cluster.write("shop/seeds/own.csv", format!("rate,cap\n{rate},1\n"));
        apply(&cluster, "late").exits(0);
        assert_eq!(cluster.json::<Value>("table dex.own")["version"], version);
    }
    cluster.ok("restore dex.own");
    assert_eq!(cluster.ok("query --csv 'select rate from dex.own'").stdout, "rate\n2\n");
}

#[test]
fn a_seed_with_a_decimal_comma_is_left_out() {
    let cluster = shop();
    for types in [json!({"price": "double"}), json!({})] {
        let manifest = with_own_seed(&cluster, &types, "price\n\"1800,5\"\n");
        cluster.write("shop/full/manifest.json", manifest.to_string());
        apply(&cluster, "late").exits(0).says("cannot hold `1800,5`");
        cluster.run("table dex.own").exits(2);
    }
}

#[test]
fn an_apostrophe_in_a_columns_name_changes_no_text() {
    let cluster = shop();
    let mut manifest = with_own_seed(&cluster, &json!({}), "n\n1\n");
    manifest["nodes"]["model.shop.odd"] = json!({
        "resource_type": "model", "original_file_path": "models/odd.sql", "database": "hive",
        "schema": "dex", "alias": "odd", "config": {},
        "compiled_code": r#"select block_number, 1 as "it's", 'hive.shop.x' as t from hive.raw.numbers"#,
    });
    cluster.write("shop/full/manifest.json", manifest.to_string());
    apply(&cluster, "odd").exits(0);
    assert_eq!(
        cluster.ok("query --csv 'select distinct t from dex.odd'").stdout,
        "t\nhive.shop.x\n"
    );
}
