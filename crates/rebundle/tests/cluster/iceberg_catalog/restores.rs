//! What Iceberg's readers have noted stays true when a backup of the state is restored.

use std::collections::BTreeMap;

use object_store::ObjectStoreExt;
use rebundle_model::api::tables::TableDetail;
use rebundle_node::Settings;
use rebundle_testkit::Deployment;
use serde_json::Value;

use crate::lost_files::{forgetful, go_back};

/// The ID of each run's snapshot of `t`.
fn tags(cluster: &Deployment) -> BTreeMap<String, i64> {
    let location =
        cluster.json::<TableDetail>("table t").iceberg.unwrap().metadata_location.unwrap();
    let settings = Settings::read(&cluster.node("catalog-1").config).unwrap();
    let store = rebundle_s3::connect(&settings.store).unwrap();
    let key = location[location.find("tables/").unwrap()..].into();
    let bytes = cluster.block_on(async { store.get(&key).await?.bytes().await }).unwrap();
    let metadata: Value = serde_json::from_slice(&bytes).unwrap();
    let refs = metadata["refs"].as_object().unwrap().iter().filter(|(name, _)| *name != "main");
    refs.map(|(name, it)| (name.clone(), it["snapshot-id"].as_i64().unwrap())).collect()
}

#[test]
fn no_snapshot_id_is_given_out_again_and_the_remembered_ones_stay() {
    let cluster = forgetful();
    cluster.ok("run first.sql --into t --id first");
    let mut noted = tags(&cluster);
    let run = |id: &str, noted: &mut BTreeMap<String, i64>| {
        cluster.ok(&format!("run second.sql --into t --id {id} --rewrite"));
        let now = tags(&cluster);
        assert!(!noted.values().any(|it| *it == now[id]), "{now:?} after {noted:?}");
        assert!(now.iter().all(|(run, it)| noted.entry(run.clone()).or_insert(*it) == it));
        assert!(now.contains_key("first") && now[id] < 1 << 53);
    };
    for round in 0..2 {
        go_back(&cluster, "", || {
            cluster.node("worker-1").start();
            run(&format!("forgotten-{round}"), &mut noted);
        });
        cluster.node("worker-1").start();
        run(&format!("later-{round}"), &mut noted);
    }
}
