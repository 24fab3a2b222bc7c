//! `--from-block` changes no row before its block unseen.

use rebundle_model::api::tables::{Import, TableFiles};
use rebundle_testkit::Cluster;
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use super::{DAILY, rows, two_levels, write};
use crate::http_api::ask;
use crate::imports::chains::runs;
use crate::imports::upload_folder;

#[test]
fn a_refresh_follows_all_of_a_file_that_was_overwritten_in_place() {
    let cluster = Cluster::start("");
    let extract = |rows: &[_], options| {
        write(&cluster, "logs/logs__0_to_2999.parquet", rows, false);
        upload_folder(&cluster, "logs");
        cluster.run(&format!("import logs s3://rebundle/logs {options}"))
    };
    extract(&rows(0..3000, 1, 0), "").exits(0);
    runs(&cluster, "select * from logs", "t");
    let chain = [rows(0..1998, 1, 0), rows(1998..3000, 1, 1)].concat();
    extract(&chain, "--from-block 2001").exits(2).says("--from-block 1998");
    extract(&chain, "--from-block 2001 --replace").exits(0);
    cluster.ok(DAILY);
    assert!(cluster.numbers("t") == chain);
}

#[test]
fn the_catalog_compares_the_earlier_rows_whoever_copied_them() {
    let cluster = two_levels("logs/logs__0_to_3199.parquet", false);
    for (fork, expected) in [(2995, StatusCode::CONFLICT), (3000, StatusCode::OK)] {
        let earlier = [rows(0..fork, 1, 0), rows(fork..3000, 1, 1)].concat();
        write(&cluster, "new/logs__0_to_2999.parquet", &earlier, false);
        write(&cluster, "new/logs__3000_to_3199.parquet", &rows(3000..3200, 1, 1), false);
        upload_folder(&cluster, "new");
        cluster.ok("import new s3://rebundle/new --replace");
        let get = |path| ask(&cluster, Method::GET, path, &Value::Null).1.parse::<Value>().unwrap();
        let files: TableFiles = serde_json::from_value(get("/api/v1/tables/new/files")).unwrap();
        let revision = get("/api/v1/revisions/tables");
        let path = format!("/api/v1/tables/logs/import?revision={revision}&from_block=3000");
        let import = json!(Import::try_from(files).unwrap());
        let (status, answer) = ask(&cluster, Method::PUT, &path, &import);
        assert_eq!(status, expected, "{answer}");
        assert_eq!(answer.contains("--from-block 2995"), fork == 2995, "{answer}");
    }
}
