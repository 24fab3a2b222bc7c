//! Whatever takes rows of two forks together is refused, in a run and in a query alike.

use rebundle_testkit::Cluster;

use super::joins::load;
use super::{rows, write};
use crate::imports::chains::runs;
use crate::imports::write_query;

const UNION: &str = "select block_number, n from logs union all select block_number, n from txs";

/// Each gives 2,000 rows on one fork. `{}` stands for a union.
const OVER_A_UNION: [&str; 4] = [
    "select block_number, n, count(*) as copies from {} group by 1, 2",
    "select distinct block_number, n from {}",
    "select block_number, n from {} qualify row_number() over (partition by block_number, n) = 1",
    "select min(block_number) as block_number, n from {} group by n",
];

#[test]
fn rows_of_two_forks_are_neither_grouped_nor_joined_until_both_imports_have_the_reorg() {
    let cluster = Cluster::start("");
    for name in ["logs", "txs"] {
        load(&cluster, name, (0, 2000), 9000, "");
    }
    write_query(&cluster, "one/one", "select 1 as chain_id");
    cluster.ok("import one one --lookup");
    load(&cluster, "logs", (1990, 2000), 1990, "--from-block 1990");
    runs(&cluster, UNION, "united");

    let over = |from: &str| OVER_A_UNION.map(|it| it.replace("{}", from));
    let mut combining = over(&format!("({UNION})")).to_vec();
    combining.push(UNION.replace("union all", "union"));
    combining.push("select block_number, n from logs join txs using (block_number, n)".into());
    let hint = "`rebundle import txs PATH --from-block 1990`";
    for sql in combining.iter().chain(&over("united")) {
        cluster.write("f.sql", sql);
        cluster.run("run f.sql --into t").exits(2).says("different forks").says(hint);
    }
    let mut queries = combining.clone();
    queries.extend(
        [
            "select n from logs where n in (select n from txs)",
            "select txs.n from one left join logs using (chain_id) left join txs on logs.n = txs.n",
        ]
        .map(String::from),
    );
    let count = |sql: &str, options: &str| {
        cluster.ok(&format!("query --csv '{sql}' {options}")).stdout.lines().count() - 1
    };
    for sql in &queries {
        cluster.run(&format!("query '{sql}'")).exits(2).says("different forks").says(hint);
    }
    assert_eq!(count(&queries[0], "--allow-other-chain"), 2010);
    let early = "select 1 from logs join txs using (block_number, n) where block_number < ";
    assert_eq!(count(&format!("{early} 1990"), ""), 1990);
    cluster.run(&format!("query '{early} 1991'")).exits(2);
    assert_eq!(count(UNION, ""), 4000);
    assert_eq!(count("select distinct n from united", ""), 2010);
    assert_eq!(count("select count(*) from logs union all select count(*) from txs", ""), 2);
    runs(&cluster, "select * from united where n > 0", "copy");

    load(&cluster, "txs", (1990, 2000), 1990, "--from-block 1990");
    cluster.write("f.sql", &over("united")[0]);
    cluster.run("run f.sql --into t").exits(2).says("`rebundle refresh united`");
    cluster.ok("refresh united");
    for (at, sql) in combining.iter().chain(&over("united")).enumerate() {
        runs(&cluster, sql, &format!("t{at}"));
        assert_eq!(cluster.numbers(&format!("t{at}")), cluster.numbers("logs"), "{sql}");
    }
    queries.iter().for_each(|sql| assert_eq!(count(sql, ""), 2000, "{sql}"));
}

#[test]
fn a_query_joins_no_tables_whose_hashes_differ() {
    let cluster = Cluster::start("");
    for (name, fork) in [("logs", 1), ("txs", 0)] {
        let rows = [rows(0..1990, 1, 0), rows(1990..2000, 1, fork)].concat();
        write(&cluster, &format!("{name}/x__0_to_1999.parquet"), &rows, true);
        cluster.ok(&format!("import {name} {name}"));
    }
    let join = "query 'select count(*) from logs join txs using (block_number)'";
    cluster.run(join).exits(2).says("block hashes differ in blocks 1990:2000");
    cluster.ok(&format!("query '{UNION}'"));
    write(&cluster, "fork/x__1990_to_1999.parquet", &rows(1990..2000, 1, 1), true);
    cluster.ok("import txs fork --from-block 1990");
    cluster.ok(join);
}
