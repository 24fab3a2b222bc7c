//! The main job on an S3 server that we did not write: fix a decoder, and rerun it under faults.

use std::fs;
use std::process::Command;

use rebundle_corvid::{Chain, DOZEN, ERC20_TRANSFERS, digest_dir};
use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::{RunState, RunStatus};
use rebundle_model::connection::Connection;
use rebundle_testkit::{
    Deployment, Layout, Minio, STANDARD_FAULTS, Shell, eventually, numbers, python,
};

use crate::real_data;

const BUNDLES: u64 = 40;
const MEAN_ROWS: u64 = 2000;

/// A cluster whose table `transfers` a buggy decoder wrote.
fn with_a_buggy_table(minio: &Minio) -> Deployment {
    let layout = Layout { store: Some(minio.access(0)), ..Layout::default() };
    let cluster = Deployment::start(Shell::default(), layout, |settings| {
        settings.catalog.retention = std::time::Duration::ZERO;
    });
    cluster.ok(&format!("generate chain --bundles {BUNDLES} --mean-rows {MEAN_ROWS}"));
    cluster.ok("import logs chain/logs");
    let swapped =
        ERC20_TRANSFERS.sql.replace("from, address indexed to", "to, address indexed from");
    cluster.write("buggy.sql", swapped);
    cluster.write("fixed.sql", ERC20_TRANSFERS.sql);
    cluster.ok(STANDARD_FAULTS);
    cluster.ok("run buggy.sql --into transfers");
    assert!(!is_right(&cluster));
    cluster
}

fn is_right(cluster: &Deployment) -> bool {
    let chain = Chain { bundles: BUNDLES, mean_rows: MEAN_ROWS, ..Chain::default() };
    digest_dir(cluster.export("transfers").path()).unwrap() == chain.expected(&ERC20_TRANSFERS)
}

fn ends_right(cluster: &Deployment) {
    cluster.ok("wait fixed");
    cluster.ok("gc");
    cluster.ok("verify transfers");
    assert!(is_right(cluster));
}

#[test]
fn the_main_job_passes_on_minio_across_takeovers() {
    let minio = Minio::start(1);
    let cluster = with_a_buggy_table(&minio);
    cluster.ok("run fixed.sql --into transfers --id fixed --detach");
    cluster.active(Role::Scheduler).kill();
    cluster.active(Role::Catalog).kill();
    ends_right(&cluster);
}

#[test]
fn the_main_job_passes_on_four_minio_nodes_while_one_dies_and_returns_empty() {
    let mut minio = Minio::start(4);
    let cluster = with_a_buggy_table(&minio);
    // At this pace the run lasts long enough for each step below to fall inside it.
    cluster.ok(&format!("{STANDARD_FAULTS} --jobs-per-minute 60"));
    cluster.ok("run fixed.sql --into transfers --id fixed --detach");
    let committed_past = |bundles| {
        eventually("more bundles are committed", || {
            match cluster.json::<RunStatus>("status fixed") {
                status if status.counts.committed > bundles => Ok(status),
                status => Err(status.counts),
            }
        })
    };

    let before = committed_past(0).counts.committed;
    minio.kill(3);
    assert_eq!(committed_past(before + 4).state, RunState::Running);
    minio.bring_back_empty(3);
    // A successor reads all its state back, while the returned node has none of it.
    cluster.active(Role::Scheduler).kill();
    cluster.active(Role::Catalog).kill();
    cluster.ok(STANDARD_FAULTS);
    ends_right(&cluster);
}

#[test]
fn a_dozen_reruns_beside_real_data_pass_on_four_minio_nodes_while_one_of_each_role_dies() {
    const CHAINS: [&str; 3] = ["ethereum", "base", "arbitrum"];
    let mut minio = Minio::start(4);
    let layout = Layout { store: Some(minio.access(0)), ..Layout::default() };
    let cluster = Deployment::start(Shell::default(), layout, |_| {});
    let chain = Chain { bundles: 20, mean_rows: MEAN_ROWS, ..Chain::default() };
    chain.write(cluster.path("chain")).unwrap();
    cluster.ok("import logs chain/logs");
    let mut functions = DOZEN.map(|decoder| (decoder.name, decoder.sql.to_owned())).to_vec();
    for name in CHAINS {
        let logs = real_data::folder().join(name).join("logs");
        cluster.ok(&format!("import {name}.logs '{}'", logs.display()));
        functions
            .push((name, ERC20_TRANSFERS.sql.replace("FROM logs", &format!("FROM {name}.logs"))));
    }
    let submit = |edition: &str, filter: &str| {
        for (name, sql) in &functions {
            cluster.write("f.sql", format!("SELECT * FROM (\n{sql}\n) WHERE {filter}"));
            cluster
                .ok(&format!("run f.sql --into {name} --id {edition}-{name} --skip-gaps --detach"));
        }
    };
    cluster.ok(STANDARD_FAULTS);
    submit("buggy", "log_index % 3 <> 0");
    functions.iter().for_each(|(name, _)| drop(cluster.ok(&format!("wait buggy-{name}"))));

    // At this pace the runs last long enough for each step below to fall inside them.
    cluster.ok(&format!("{STANDARD_FAULTS} --jobs-per-minute 60"));
    submit("fixed", "true");
    let runs = || cluster.json::<Vec<RunStatus>>("runs");
    let committed = || runs().iter().map(|run| run.counts.committed).sum::<u64>();
    let until_more_commit = || {
        let before = committed();
        eventually("more bundles are committed", || {
            (committed() > before).then_some(()).ok_or(before)
        });
    };
    cluster.node("worker-1").kill();
    minio.kill(3);
    until_more_commit();
    cluster.active(Role::Scheduler).kill();
    until_more_commit();
    minio.bring_back_empty(3);
    cluster.active(Role::Catalog).kill();
    assert!(runs().iter().any(|run| run.state == RunState::Running));
    cluster.ok(STANDARD_FAULTS);

    for (name, _) in &functions {
        cluster.ok(&format!("wait fixed-{name}"));
        cluster.ok(&format!("verify {name}"));
    }
    for decoder in &DOZEN {
        let found = digest_dir(cluster.export(decoder.name).path()).unwrap();
        assert_eq!(found, chain.expected(decoder), "{}", decoder.name);
    }
    for name in CHAINS {
        let answers = real_data::folder().join(name).join("expected_transfers");
        assert_eq!(
            cluster.rows(name, &real_data::COLUMNS),
            real_data::expected_transfers(&answers)
        );
    }
}

#[test]
fn temporary_keys_serve_nodes_slots_uploads_analysts_and_iceberg_readers() {
    let minio = Minio::start(1);
    let (for_nodes, for_readers) = (minio.temporary_access(0), minio.temporary_access(0));
    let layout = Layout { store: Some(for_nodes), ..Layout::default() };
    let cluster = Deployment::start(Shell::default(), layout, |settings| {
        settings.read_only_store = Some(for_readers.clone().into());
    });
    cluster.import_numbers("numbers", 0..2);
    cluster.write("f.sql", "select block_number, n * 2 as n from numbers");
    cluster.ok("run f.sql --into t");
    cluster.ok("gc");
    let expected = numbers(0..2, |n| n * 2);
    assert_eq!(cluster.numbers("t"), expected);

    cluster.ok("user add bob");
    cluster.ok("verify t --cluster bob.json");
    cluster.ok("user add ada --direct --out ada.json");
    cluster.ok("verify t --cluster ada.json");
    // This reader has no keys but those that the catalog gives it.
    let script = "
import json
from pyiceberg.catalog.rest import RestCatalog
ada = json.load(open('ada.json'))
catalog = RestCatalog('rebundle', uri=ada['iceberg_uri'], token=ada['iceberg_token'])
table = catalog.load_table('default.t')
assert table.config['s3.session-token'] == ada['store']['session_token']
print(table.scan().to_arrow().num_rows)";
    let mut reader = Command::new(python());
    reader.args(["-c", script]).current_dir(cluster.path(""));
    let read = reader.env("AWS_EC2_METADATA_DISABLED", "true").output().unwrap();
    let (rows, errors) = (String::from_utf8(read.stdout), String::from_utf8(read.stderr));
    assert_eq!(rows.unwrap().trim(), expected.len().to_string(), "{errors:?}");

    let mut ada: Connection =
        serde_json::from_slice(&fs::read(cluster.path("ada.json")).unwrap()).unwrap();
    ada.store.session_token = None;
    cluster.write("no-token.json", serde_json::to_string(&ada).unwrap());
    cluster.run("export t out --cluster no-token.json").exits(2).says("403");
}
