//! A project that dbt has compiled.
//!
//! `dbt/compiled/manifest.json` is what dbt-core 1.10.23 and dbt-trino 1.10.6 made of that folder, by
//! `dbt compile --full-refresh --no-introspect --no-populate-cache`, without its macros.

use rebundle_testkit::{Cluster, copy_folder, numbers};

use super::outline;

#[test]
fn models_and_seeds_become_tables_and_an_incremental_branch_is_refused() {
    let cluster = Cluster::start("");
    cluster.import_numbers("raw.numbers", 0..2);
    copy_folder(
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/apply/dbt").as_ref(),
        &cluster.path("shop"),
    );
    let apply = "apply shop/compiled/manifest.json --json";
    cluster
        .run(&format!("{apply} --dry-run"))
        .exits(2)
        .says("models/labelled.sql: there is no table `dex.labels`");
    assert_eq!(
        outline(&cluster.ok(apply)),
        ["dex.twice new done 2", "dex_marts.labelled new done 2"]
    );
    assert_eq!(cluster.numbers("dex_marts.labelled"), numbers(0..2, |n| n * 2));
    // In Trino's dialect, one null makes a `concat` null.
    let labelled = || {
        cluster
            .rows("dex_marts.labelled", &["label"])
            .concat()
            .into_iter()
            .filter(|it| it != "null")
    };
    assert!(labelled().eq(["is four", "is two"]));
    cluster.write("doubles.sql", "select * from dex.twice union all select * from dex.twice");
    cluster.run("run doubles.sql --into dex.twice").exits(1).says("block_number,n");

    cluster.write("shop/seeds/labels.csv", "n,label\n2,two\n4,vier\n");
    cluster.ok(apply);
    assert!(labelled().eq(["is two", "is vier"]));
    assert!(outline(&cluster.ok(apply)).iter().all(|it| it.ends_with("unchanged done 0")));

    let path = "shop/compiled/manifest.json";
    let (text, end) =
        (std::fs::read_to_string(cluster.path(path)).unwrap(), "from __dbt__cte__scaled");
    let branch =
        r#"where block_number > (select max(block_number) from \"hive\".\"dex\".\"twice\")"#;
    cluster.write(path, text.replace(end, &format!("{end} {branch}")));
    cluster
        .run(apply)
        .exits(2)
        .says("models/doubled.sql: it reads its own table")
        .says("--full-refresh");
}
