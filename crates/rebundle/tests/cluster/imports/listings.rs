//! The catalog believes nothing that an HTTP import says of its files.

use std::fs;

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_client::{Client, Error};
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::tables::{Import, ImportFlags, TableSummary};
use rebundle_model::schema::SourceColumn;
use rebundle_model::{BundleId, Problem, ProblemKind};
use rebundle_testkit::{Cluster, numbers};

use super::upload_folder;

/// With what a sound import of three bundles said.
fn cluster() -> (Cluster, Import) {
    let cluster = Cluster::start("--workers 1 --slots 1");
    cluster.import_numbers("numbers", 0..3);
    let files = cluster.block_on(cluster.client().table_files(&"numbers".parse().unwrap()));
    (cluster, files.unwrap().try_into().unwrap())
}

fn put(
    (cluster, client): (&Cluster, &Client),
    table: &str,
    import: &Import,
    flags: ImportFlags,
) -> Result<TableSummary, Problem> {
    let revision = cluster.block_on(client.revision(Collection::Tables)).unwrap();
    match cluster.block_on(client.import(&table.parse().unwrap(), import, flags, revision)) {
        Ok(table) => Ok(table),
        Err(Error::Refused(problem)) => Err(problem),
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn a_long_listing_goes_in_pages_which_outlast_a_restart_and_go_with_their_import() {
    let (mut cluster, mut long) = cluster();
    for file in &mut long.listing.files {
        file.origin.chain = Some("x".repeat(6 << 20));
    }
    let pages = |cluster: &Cluster| -> Vec<_> {
        let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
        let found = store.list(Some(&"import-pages".into())).map_ok(|it| it.location);
        cluster.block_on(found.try_collect()).unwrap()
    };
    let both = ImportFlags { append: true, replace: true, ..ImportFlags::default() };
    put((&cluster, cluster.client()), "long", &long, both).unwrap_err();
    let left = pages(&cluster);
    assert_eq!(left.len(), 2);

    cluster.kill();
    cluster.up("");
    let (connection, mut rest) = (cluster.connection(), long.clone());
    rest.listing.files.clear();
    let naming = |pages: &str| {
        let revision = cluster.block_on(cluster.client().revision(Collection::Tables)).unwrap();
        let base = &connection.schedulers[0];
        let url = format!("{base}/api/v1/tables/long/import?revision={revision}&pages={pages}");
        let request = rebundle_client::http_client(&url, None).unwrap().put(url).json(&rest);
        let request = request.header("idempotency-key", rebundle_testkit::new_key());
        let request = request.bearer_auth(connection.token.expose());
        cluster.block_on(async { request.send().await }).unwrap().status()
    };
    let names = Vec::from_iter(left.iter().filter_map(|it| it.filename())).join(",");
    assert_eq!(naming(&format!("{names},{:032}", 0)), 404);
    assert_eq!(naming(&names), 200);
    put((&cluster, cluster.client()), "again", &long, ImportFlags::default()).unwrap();
    for table in ["long", "again"] {
        assert_eq!(cluster.numbers(table), numbers(0..3, |n| n));
    }
    assert_eq!(pages(&cluster), []);
}

#[test]
fn a_listing_that_is_untrue_of_its_files_is_refused_even_with_replace() {
    let (cluster, sound) = cluster();
    let operator = (&cluster, cluster.client());
    upload_folder(&cluster, "numbers");
    type Lie = fn(&mut Import);
    let lies: [(&str, Lie); 13] = [
        ("is gone", |it| it.listing.files[1].key = "nowhere.parquet".into()),
        ("has changed", |it| it.listing.files[1].etag = "\"other\" xxh3=0".into()),
        // An upload's key has its checksum. For a file in place, the ETag is all that is known.
        ("has changed", |it| {
            let file = &mut it.listing.files[1];
            (file.key, file.etag) = ("numbers/1000_to_1999.parquet".into(), "\"other\"".into());
        }),
        ("ETag", |it| it.listing.files[1].etag = "*".into()),
        ("size differs", |it| it.listing.files[1].bytes -= 1),
        ("not 11", |it| it.listing.files[1].rows += 1),
        ("not 0", |it| it.listing.files[1].rows = 0),
        ("not only of 1000:1999", |it| it.listing.files[1].blocks.end -= 1),
        ("twice", |it| it.listing.files.push(it.listing.files[0].clone())),
        ("not listed", |it| it.columns.truncate(1)),
        ("not with its type", |it| it.columns[1].ty = "Int8".into()),
        ("no file has the column `N`", |it| {
            it.listing.files[..].iter_mut().for_each(|file| file.blocks.end += 1);
            it.columns.push(SourceColumn::new("N", "Int64"));
        }),
        ("not covered", |it| it.listing.covered = [BundleId(0)].into_iter().collect()),
    ];
    let replace = ImportFlags { replace: true, ..ImportFlags::default() };
    for (cause, lie) in lies {
        let mut import = sound.clone();
        lie(&mut import);
        for table in ["numbers", "new"] {
            let refusal = put(operator, table, &import, replace).expect_err(cause);
            assert!(refusal.message.contains(cause), "{cause}: {refusal}");
        }
    }
    assert_eq!(cluster.json::<Vec<TableSummary>>("tables").len(), 1);
    assert_eq!(cluster.numbers("numbers"), numbers(0..3, |n| n));
}

#[test]
fn an_http_import_loses_and_doubles_rows_only_if_it_says_so() {
    let (cluster, sound) = cluster();
    let put = |import: &Import, flags| put((&cluster, cluster.client()), "numbers", import, flags);
    let plain = ImportFlags::default();
    let (mut first, mut rest) = (sound.clone(), sound.clone());
    rest.listing.files = first.listing.files.split_off(1);
    assert!(put(&first, plain).unwrap_err().message.contains("lacks 20 of the rows"));
    assert_eq!(put(&first, ImportFlags { replace: true, ..plain }).unwrap().rows, 10);
    for _ in 0..2 {
        assert_eq!(put(&rest, ImportFlags { append: true, ..plain }).unwrap().rows, 30);
    }

    upload_folder(&cluster, "numbers");
    cluster.ok("import copy s3://rebundle/numbers");
    let copy = cluster.block_on(cluster.client().table_files(&"copy".parse().unwrap())).unwrap();
    let refusal = put(&copy.try_into().unwrap(), ImportFlags { append: true, ..plain });
    assert!(refusal.unwrap_err().message.contains("two copies"));
}

#[test]
fn an_analyst_imports_no_file_that_their_own_keys_cannot_read() {
    let (cluster, sound) = cluster();
    cluster.ok("user add ann --write 'ann_*'");
    let connection = serde_json::from_slice(&fs::read(cluster.path("ann.json")).unwrap()).unwrap();
    let ann = Client::new(connection).unwrap();
    put((&cluster, &ann), "ann_open", &sound, ImportFlags::default()).unwrap();

    let settings = rebundle_node::Settings::read(&cluster.path("cluster/nodes/catalog-1.toml"));
    let closed = settings.unwrap().state_access().clone();
    let bytes = fs::read(cluster.path("numbers/1000_to_1999.parquet")).unwrap();
    let store = rebundle_s3::connect(&closed).unwrap();
    let stored = cluster.block_on(store.put(&"there.parquet".into(), bytes.into())).unwrap();
    let refusals = ["there.parquet", "absent.parquet"].map(|key| {
        let mut import = sound.clone();
        let file = &mut import.listing.files[1];
        (file.bucket, file.key) = (closed.bucket.clone(), key.into());
        file.etag = stored.e_tag.clone().unwrap();
        put((&cluster, &ann), "ann_open", &import, ImportFlags::default()).unwrap_err()
    });
    assert_eq!(refusals[0].kind, ProblemKind::Forbidden);
    assert_eq!(refusals[0], refusals[1], "the answer tells which files exist");
}

#[test]
fn columns_past_the_limit_are_refused_with_the_limit() {
    let (cluster, mut import) = cluster();
    import.columns.push(SourceColumn::new("x".repeat(4 << 20), "Int64"));
    let refusal = put((&cluster, cluster.client()), "wide", &import, ImportFlags::default());
    assert!(refusal.unwrap_err().message.ends_with("the limit is 4 MiB"));
}

#[test]
fn uploads_whose_names_show_a_missing_shard_are_refused() {
    let (cluster, mut import) = cluster();
    for (part, file) in import.listing.files.iter_mut().enumerate() {
        file.origin.name = Some(format!("export/logs-{part:05}-of-00004.parquet"));
    }
    let put = |flags| put((&cluster, cluster.client()), "new", &import, flags);
    assert!(put(ImportFlags::default()).unwrap_err().message.contains("count 4 parts"));
    put(ImportFlags { allow_missing_shards: true, ..ImportFlags::default() }).unwrap();
}

#[test]
fn a_repeated_import_without_a_key_succeeds_while_it_stands() {
    let (cluster, mut import) = cluster();
    let connection = cluster.connection();
    let url = format!("{}/api/v1/tables/paged/import", connection.schedulers[0]);
    let (http, token) =
        (rebundle_client::http_client(&url, None).unwrap(), connection.token.expose());
    let page = http.post(format!("{url}-pages")).json(&[import.listing.files.remove(0)]);
    let page: String =
        cluster.block_on(async { page.bearer_auth(token).send().await?.json().await }).unwrap();
    let revision = cluster.block_on(cluster.client().revision(Collection::Tables)).unwrap();
    let send = |import: &Import| {
        let request = http.put(format!("{url}?revision={revision}&pages={page}")).json(import);
        let request = request.header("idempotency-key", rebundle_testkit::new_key());
        cluster.block_on(async { request.bearer_auth(token).send().await }).unwrap().status()
    };
    assert_eq!([send(&import), send(&import)], [200, 200]);
    assert_eq!(cluster.numbers("paged"), numbers(0..3, |n| n));
    assert_eq!(send(&Import { block_column: "n".into(), ..import.clone() }), 404);
    cluster.import_numbers("paged", 0..4);
    assert_eq!(send(&import), 404);
}
