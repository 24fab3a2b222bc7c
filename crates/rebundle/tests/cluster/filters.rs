//! Imported files get filters in the background, which follow the import's versions.

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Cluster, Signal, eventually};

use crate::imports::{upload_folder, write_query};

/// A file of over 1 MiB for each bundle. One row in a hundred is of its contract.
fn export(cluster: &Cluster, folder: &str, contracts: [char; 2]) {
    for (start, contract) in [0, 1000].into_iter().zip(contracts) {
        let query = format!(
            "select {start} + i / 40 as block_number, i as n, sha256(i::text) as data, \
             '0x' || repeat(case when i % 100 = 0 then '{contract}' else 'f' end, 40) as address \
             from range(40000) r(i) order by i"
        );
        write_query(cluster, &format!("{folder}/x__{start}_to_{}", start + 999), &query);
    }
}

fn until_filtered(cluster: &Cluster, files: f64) {
    eventually("the files have filters", || {
        let found = cluster.metric(Role::Catalog, "rebundle_catalog_filtered_files");
        (found == files).then_some(()).ok_or(found)
    });
}

/// The bundles that have rows of contract `a`, and the bytes that were read to find them.
fn find(cluster: &Cluster, run: &str) -> (Vec<i64>, u64) {
    let test = format!("address = '0x{}'", "a".repeat(40));
    cluster.write("f.sql", format!("select block_number, n, data from logs where {test}"));
    cluster.ok(&format!("run f.sql --into {run} --id {run}"));
    let mut bundles = Vec::from_iter(cluster.numbers(run).iter().map(|it| it.0 / 1000));
    bundles.dedup();
    (bundles, cluster.status(run).work.bytes_read)
}

#[test]
fn a_join_skips_the_files_that_lack_a_factorys_pairs_until_it_gains_one_of_theirs() {
    let cluster = Cluster::start("");
    export(&cluster, "logs", ['a', 'b']);
    let file = std::fs::metadata(cluster.path("logs/x__0_to_999.parquet")).unwrap().len();
    let import_pairs = |own: &str, options: &str| {
        let query = format!(
            "select '0x' || repeat(c, 40) as pair, strpos('{own}', c) > 0 as is_own \
             from (values ('a'), ('b'), ('c'), ('f')) v(c)"
        );
        write_query(&cluster, &format!("{own}/pairs"), &query);
        cluster.ok(&format!("import pairs {own} --lookup {options}"));
    };
    cluster.ok("import logs logs");
    import_pairs("ac", "");
    until_filtered(&cluster, 2.0);
    let own = "(select pair from pairs where is_own)";
    let functions = [
        ("joined", "join pairs on pair = address where is_own".to_owned(), [400, 800]),
        ("among", format!("where address in {own}"), [400, 800]),
        ("others", format!("where address not in {own} and n % 50 = 0"), [1200, 800]),
        ("outer_joined", format!("left join {own} on pair = address where n % 50 = 0"), [1600; 2]),
    ];
    for (name, rest, rows) in &functions {
        cluster.write("f.sql", format!("select block_number, n, data from logs {rest}"));
        cluster.ok(&format!("run f.sql --into {name} --id {name}"));
        assert_eq!(cluster.numbers(name).len(), rows[0], "{name}");
        assert_eq!(cluster.status(name).work.bytes_read < file * 3 / 2, rows[0] == 400, "{name}");
    }
    import_pairs("abc", "--replace");
    for (name, _, rows) in &functions {
        cluster.ok(&format!("refresh {name} --allow-shrink"));
        assert_eq!(cluster.numbers(name).len(), rows[1], "{name}");
    }
}

/// No filter of 0.8.0 knows its widths either.
#[test]
fn a_join_of_bytes_skips_files_that_may_have_addresses_of_other_widths() {
    let cluster = Cluster::start("");
    for (start, contract) in [(0, 'a'), (1000, 'b')] {
        let query = format!(
            "select {start} + i / 40 as block_number, i as n, sha256(i::text) as data, \
             decode(repeat('{contract}', case when i % 100 = 0 then 40 else 38 end), 'hex') as address \
             from range(40000) r(i) order by i"
        );
        write_query(&cluster, &format!("logs/x__{start}_to_{}", start + 999), &query);
    }
    write_query(&cluster, "pairs/pairs", "select decode(repeat('a', 40), 'hex') as pair");
    cluster.ok("import logs logs");
    cluster.ok("import pairs pairs --lookup");
    until_filtered(&cluster, 2.0);
    cluster.write("f.sql", "select block_number, n, data from logs join pairs on pair = address");
    cluster.ok("run f.sql --into joined --id joined");
    assert_eq!(cluster.numbers("joined").len(), 400);
    let file = std::fs::metadata(cluster.path("logs/x__0_to_999.parquet")).unwrap().len();
    let read = cluster.status("joined").work.bytes_read;
    assert!(read < file * 3 / 2, "{read} of two files of {file}");
}

#[test]
fn a_run_skips_the_files_that_lack_its_contract_through_versions_and_restarts() {
    let mut cluster = Cluster::start("");
    export(&cluster, "first", ['a', 'b']);
    export(&cluster, "second", ['b', 'a']);
    cluster.ok("import logs first");
    until_filtered(&cluster, 2.0);
    let file = std::fs::metadata(cluster.path("first/x__0_to_999.parquet")).unwrap().len();
    let (bundles, read) = find(&cluster, "one");
    assert!(bundles == [0] && read < file * 3 / 2, "{bundles:?} {read}");

    // Whether or not the new files have theirs yet, the old ones say nothing of them.
    cluster.ok("import logs second --replace");
    assert_eq!(find(&cluster, "two").0, [1]);
    cluster.kill();
    cluster.up("");
    until_filtered(&cluster, 2.0);
    let (bundles, read) = find(&cluster, "three");
    assert!(bundles == [1] && read < file * 3 / 2, "{bundles:?} {read}");
}

/// Most of each file is a column that filters have. The first has a row group that is large enough for page starts.
#[test]
fn an_import_in_place_makes_the_same_filters_in_its_own_pass_as_a_later_one_does() {
    let cluster = Cluster::start("--workers 1");
    let mut size = 0;
    for (start, rows) in [(0, 1200), (1000, 40), (2000, 40), (3000, 40)] {
        let query = format!(
            "select {start} + i / {rows} as block_number, sha256(i::text) as input \
             from range({rows}000) r(i) order by i"
        );
        let name = format!("in/x__{start}_to_{}", start + 999);
        write_query(&cluster, &name, &query);
        size += std::fs::metadata(cluster.path(format!("{name}.parquet"))).unwrap().len();
    }
    upload_folder(&cluster, "in");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let list = |prefix: &str| {
        let keys = store.list(Some(&prefix.into())).map_ok(|it| it.location);
        cluster.block_on(keys.try_collect::<Vec<_>>()).unwrap()
    };
    let until_written = || {
        eventually("it has all its filters", || {
            let sample = r#"rebundle_catalog_filtered_version{table="calls"}"#;
            (cluster.metric(Role::Catalog, sample) > 0.0).then_some(()).ok_or("it has not")
        });
        Vec::from_iter(list("tables").into_iter().filter(|it| it.as_ref().contains("/filters/")))
    };
    let before = cluster.store_counter("sent_bytes");
    cluster.ok("import calls s3://rebundle/in");
    let keys = until_written();
    let read = cluster.store_counter("sent_bytes") - before;
    assert!(keys.len() == 4 && read < size * 3 / 2, "{read} of {size}, for {keys:?}");
    assert_eq!(list("import-pages"), []);

    let get = |key: &Path| cluster.block_on(async { store.get(key).await?.bytes().await }).unwrap();
    let made_in_the_pass = Vec::from_iter(keys.iter().map(get));
    keys.iter().for_each(|key| cluster.block_on(store.delete(key)).unwrap());
    cluster.signal(cluster.active(Role::Catalog), Signal::KILL);
    eventually("they are made again", || {
        (list("tables").contains(&keys[3])).then_some(()).ok_or("")
    });
    assert!(until_written().iter().map(get).eq(made_in_the_pass));
}

/// Each of five row groups has 250,000 addresses of its own in four columns, so a whole filter would take 20 MB.
/// An import's examination holds it, and one without a bound could refuse the file.
#[test]
fn the_filter_of_a_long_file_of_many_addresses_is_bounded_and_hides_none() {
    let cluster = Cluster::start("--workers 1");
    let address = "decode(lpad(to_hex(i / 1048576 * 250000 + i % 250000), 40, '0'), 'hex')";
    let query = format!(
        "select i / 5000 as block_number, a as address, a as contract_address, a as to_address, \
         a as action_to from (select i, {address} as a from range(5000000) r(i)) order by i"
    );
    write_query(&cluster, "in/x__0_to_999", &query);
    upload_folder(&cluster, "in");
    cluster.ok("import calls s3://rebundle/in");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let filter = eventually("it has its filter", || {
        let all = cluster.block_on(store.list(Some(&"tables".into())).try_collect::<Vec<_>>());
        all.unwrap().into_iter().find(|it| it.location.as_ref().contains("/filters/")).ok_or("no")
    });
    assert!((15 << 20..=16 << 20).contains(&filter.size), "{}", filter.size);

    let sql = "select block_number, block_number as n from calls where address = ";
    cluster.write("last.sql", format!("{sql} 0x{:040x}", 1_000_000));
    cluster.ok("run last.sql --into last");
    assert_eq!(cluster.numbers("last"), [850, 900, 950].map(|it| (it, it)));
}
