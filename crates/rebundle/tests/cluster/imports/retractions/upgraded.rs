//! Reorgs meet records of format 6.

use rebundle_model::api::nodes::Role;
use rebundle_model::state::Change;
use rebundle_testkit::Cluster;
use serde_json::{Value, json};

use super::joins::load;
use super::rows;
use crate::imports::chains::runs;
use crate::upgrades::edit_state;

#[test]
fn a_join_waits_for_a_reorg_that_one_source_took_before_the_upgrade() {
    let cluster = Cluster::start("");
    for name in ["logs", "txs", "traces"] {
        load(&cluster, name, (0, 1500), 9000, "");
    }
    load(&cluster, "logs", (1436, 2000), 9000, "--from-block 1436");
    for name in ["txs", "traces"] {
        load(&cluster, name, (1500, 2000), 9000, "--append");
        let sql = format!("select block_number, n from logs join {name} using (block_number, n)");
        runs(&cluster, &sql, &format!("with_{name}"));
    }
    for name in ["traces", "logs"] {
        load(&cluster, name, (1990, 2000), 1990, "--from-block 1990");
    }
    forget_witnesses(&cluster);
    cluster.ok("refresh with_traces");
    cluster.run("refresh with_txs").exits(1).says("--from-block 1990");
    load(&cluster, "txs", (1990, 2000), 1990, "--from-block 1990");
    cluster.ok("refresh with_txs");
    assert!(cluster.numbers("with_txs") == cluster.numbers("logs"));
}

#[test]
fn a_join_that_was_replayed_before_the_upgrade_shortens_with_either_source() {
    let cluster = Cluster::start("");
    let import =
        |blocks, options| ["logs", "txs"].map(|name| load(&cluster, name, blocks, 9000, options));
    import((0, 1500), "");
    runs(&cluster, "select block_number, n from logs", "t");
    runs(&cluster, "select block_number, txs.n from t left join txs using (block_number)", "t");
    import((1500, 1800), "--append");
    cluster.ok("refresh t --id replay");
    edit_state(&cluster, Role::Catalog, async |state| {
        let (key, record) = state.scan("provenance/replay").await.unwrap().remove(0);
        let mut record: Value = serde_json::from_slice(&record).unwrap();
        let mut sides = Vec::<[Value; 1]>::new();
        for name in ["name/logs", "name/txs"] {
            sides.push([serde_json::from_slice(&state.get(name).await.unwrap().unwrap()).unwrap()]);
        }
        record["blends"] = json!([[{ "digest": "replay", "sides": sides }, record["bases"][0][1]]]);
        vec![Change::put(key, &record), Change::delete("migration/replayed-arms".to_owned())]
    });
    std::fs::create_dir(cluster.path("none")).unwrap();
    cluster.ok("import txs none --from-block 1300");
    cluster.ok("refresh t");
    assert!(cluster.numbers("t") == rows(0..1300, 1, 0));
}

fn forget_witnesses(cluster: &Cluster) {
    edit_state(cluster, Role::Catalog, async |state| {
        let keys = state.scan("witnessed/").await.unwrap().into_iter().map(|it| it.0);
        let stamps = state.scan("in/").await.unwrap().into_iter();
        let stamps = stamps.filter(|it| it.0.contains("/stamps/")).map(|(key, record)| {
            let record = String::from_utf8(record).unwrap().replace("complete", "vouched");
            Change { key, value: Some(record.into()) }
        });
        keys.chain(["migration/witnesses".into()]).map(Change::delete).chain(stamps).collect()
    });
}

/// Nothing that 0.6.0 stored shows it.
#[test]
fn an_upgrade_finds_no_earlier_reorg_that_changed_no_count() {
    let cluster = Cluster::start("");
    for name in ["logs", "txs"] {
        load(&cluster, name, (0, 2000), 9000, "");
    }
    runs(&cluster, "select block_number, logs.n from logs join txs using (block_number)", "t");
    load(&cluster, "logs", (1990, 2010), 1990, "--from-block 1990");
    forget_witnesses(&cluster);
    cluster.ok("refresh t");
    assert!(cluster.numbers("t") == cluster.numbers("logs")[..2000]);
}
