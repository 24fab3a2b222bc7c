//! No damage is kept, and each kind of file can be mended.

use object_store::ObjectStoreExt;
use rebundle_testkit::Cluster;

use super::{keys, lose, printed, run};
use crate::imports::write_query;
use crate::unchanged::rot;
use crate::with_numbers;

fn import_names(cluster: &Cluster, rows: &str) {
    cluster.write("names.csv", format!("digit,name\n{rows}"));
    cluster.ok("import names names.csv --lookup");
}

#[test]
fn a_refresh_keeps_no_damaged_file() {
    let cluster = with_numbers("", 1);
    cluster.write("a.sql", "select block_number, n, $tag as tag from numbers");
    cluster.write("b.sql", "select block_number, n from a");
    cluster.ok("run a.sql --into a --param tag=1");
    cluster.ok("run b.sql --into b --id first");
    rot(&cluster, "first.0.0");
    cluster.ok("run a.sql --into a --param tag=2");
    cluster.ok("refresh b");
    cluster.run("verify b").exits(0);
}

#[test]
fn a_spared_bundle_with_a_stamp_is_repaired() {
    let cluster = with_numbers("", 1);
    import_names(&cluster, "1,one\n");
    let text = "select block_number, name, now() as made from numbers join names on digit = n";
    cluster.write("t.sql", text);
    cluster.ok("run t.sql --into t");
    import_names(&cluster, "1,one\n-1,none\n");
    cluster.ok("refresh t");
    lose(&cluster, "t", 0);
    let repair = cluster.run(&printed(&cluster, "t"));
    repair.exits(0);
}

#[test]
fn one_repair_gives_each_bundle_of_a_running_balance_its_own_stamp() {
    let cluster = with_numbers("", 3);
    let balance = "select block_number, sum(n) over (order by block_number) as n, now() as made";
    run(&cluster, "first", &format!("{balance} from numbers"), "t");
    for bundles in [3..5, 5..7] {
        cluster.import_numbers("numbers", bundles);
        cluster.ok("refresh t");
    }
    let query = |sql: &str| cluster.ok(&format!("query --csv '{sql}'")).stdout;
    assert_eq!(query("select count(distinct made) as days from t"), "days\n3\n");
    let before = query("select * from t order by 1");
    // The second time, the files are a repair's.
    for _ in 0..2 {
        [0, 1, 3, 6].into_iter().for_each(|bundle| lose(&cluster, "t", bundle));
        cluster.ok(&printed(&cluster, "t"));
        assert_eq!(query("select * from t order by 1"), before);
    }
}

#[test]
fn two_lost_files_of_a_lookup_are_sent_again() {
    let cluster = Cluster::start("");
    cluster.write("monday.csv", "id,name\n1,x\n");
    cluster.write("tuesday.csv", "id,name\n2,y\n");
    cluster.ok("import names monday.csv --lookup");
    cluster.ok("import names tuesday.csv --append");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    for key in keys(&cluster, "names", 0) {
        cluster.block_on(store.delete(&key.into())).unwrap();
    }
    for day in ["monday", "tuesday"] {
        cluster.ok(&format!("import names {day}.csv --append"));
    }
    let query = cluster.run("query 'select * from names'");
    query.exits(0);
}

#[test]
fn a_total_is_repaired_with_its_own_time() {
    let cluster = with_numbers("", 2);
    run(&cluster, "count", "select count(*) as n, now() as made from numbers", "total");
    let before = cluster.ok("query 'select * from total'").stdout;
    lose(&cluster, "total", 0);
    cluster.ok(&printed(&cluster, "total"));
    assert_eq!(cluster.ok("query 'select * from total'").stdout, before);
}

#[test]
fn a_total_whose_input_has_expired_is_made_anew_by_the_redo_that_is_advised() {
    let cluster = with_numbers("--retention 0s", 2);
    let latest = "select max(block_number) as block_number, sum(n) as n from numbers";
    run(&cluster, "sum", "select sum(n) as n from numbers", "total");
    run(&cluster, "last", latest, "latest");
    write_query(
        &cluster,
        "more/x__0_to_1999",
        "select b as block_number, 1::bigint as n from range(2000) r(b)",
    );
    cluster.ok("import numbers more --replace");
    cluster.ok("gc");
    for (table, bundle) in [("total", 0), ("latest", 1)] {
        lose(&cluster, table, bundle);
        let said = cluster.run(&printed(&cluster, table)).exits(1).stderr;
        cluster.ok(said.split('`').find_map(|it| it.strip_prefix("rebundle ")).unwrap());
        assert!(
            cluster
                .ok(&format!("query 'select n = 2000 as is_right from {table}'"))
                .stdout
                .contains("true")
        );
    }
}

#[test]
fn a_repair_reads_the_mended_files_of_what_was_read_whole() {
    let cluster = with_numbers("", 3);
    import_names(&cluster, "1,one\n");
    run(
        &cluster,
        "join",
        "select block_number, name from numbers join names on digit = n",
        "named",
    );
    run(&cluster, "copy", "select * from numbers", "events --blocks 0:2000");
    run(&cluster, "count", "select sum(n) as n from events", "total");
    run(&cluster, "more", "select * from numbers", "events --blocks 2000:3000");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let key = keys(&cluster, "names", 0).remove(0).into();
    cluster.block_on(store.put(&key, "damaged".into())).unwrap();
    import_names(&cluster, "1,one\n");
    for table in ["events", "total", "named"] {
        lose(&cluster, table, 0);
        cluster.ok(&printed(&cluster, table));
        cluster.ok(&format!("verify {table}"));
    }
}

#[test]
fn repeated_appends_mend_the_copy_that_a_reorg_made_and_the_file_beside_it() {
    let cluster = Cluster::start("");
    for (file, blocks, n) in
        [("first/x__0_to_1799", "1800", 1), ("fork/x__1700_to_1999", "1700, 2000", 2)]
    {
        write_query(
            &cluster,
            file,
            &format!("select b as block_number, {n} as n from range({blocks}) r(b)"),
        );
    }
    cluster.ok("import logs first");
    cluster.ok("import logs fork --from-block 1700");
    let before = cluster.numbers("logs");
    lose(&cluster, "logs", 0);
    lose(&cluster, "logs", 1);
    for folder in ["first", "fork", "first"] {
        cluster.ok(&format!("import logs {folder} --append"));
    }
    assert!(cluster.numbers("logs") == before);
}

#[test]
fn two_lost_files_of_one_bundle_are_sent_again() {
    let cluster = Cluster::start("");
    for (day, blocks, option) in [("monday", "500", ""), ("tuesday", "500, 1000", "--append")] {
        let query = format!("select b as block_number, b as n from range({blocks}) r(b)");
        write_query(&cluster, &format!("{day}/x"), &query);
        cluster.ok(&format!("import logs {day} {option}"));
    }
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    for key in keys(&cluster, "logs", 0) {
        cluster.block_on(store.put(&key.into(), "damaged".into())).unwrap();
    }
    cluster.ok("import logs monday --append");
    cluster.ok("import logs tuesday --append");
    run(&cluster, "copy", "select * from logs", "t");
    assert_eq!(cluster.numbers("t").len(), 1000);
}

#[test]
fn a_lost_csv_is_sent_again_after_one_with_more_places() {
    let cluster = Cluster::start("");
    cluster.write("monday.csv", "id,price\n1,1.5\n");
    cluster.write("tuesday.csv", "id,price\n2,1.25\n");
    cluster.ok("import prices monday.csv --lookup");
    cluster.ok("import prices tuesday.csv --append");
    lose(&cluster, "prices", 0);
    cluster.ok("import prices monday.csv --append");
    assert_eq!(cluster.ok("query --csv 'select sum(price) s from prices'").stdout, "s\n2.75\n");
}

#[test]
fn a_total_is_repaired_from_a_new_export_only_if_the_old_one_is_lost() {
    let cluster = Cluster::start("");
    let export = |folder: &str, n: &str, order: &str| {
        let rows =
            format!("select b as block_number, {n} as n from range(2000) r(b) order by b {order}");
        write_query(&cluster, &format!("{folder}/x__0_to_1999"), &rows);
        cluster.ok(&format!("import logs {folder} --replace"));
    };
    export("first", "b", "asc");
    run(&cluster, "sum", "select sum(n) as n from logs", "total");
    let old = keys(&cluster, "logs", 0).remove(0).into();
    export("other", "b + 1", "asc");
    lose(&cluster, "total", 0);
    cluster.ok(&printed(&cluster, "total"));

    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    cluster.block_on(store.delete(&old)).unwrap();
    lose(&cluster, "total", 0);
    cluster.run(&printed(&cluster, "total")).exits(1);
    export("again", "b", "desc");
    cluster.ok(&printed(&cluster, "total"));
    assert_eq!(cluster.ok("query --csv 'select n from total'").stdout, "n\n1999000\n");
}
