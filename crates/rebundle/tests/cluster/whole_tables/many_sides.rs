//! The sides of many joins share one slot's memory.

use rebundle_testkit::{Cluster, python_script};

/// Half of the tokens have no price after day 4, so theirs comes from an opening.
const PRICES: &str = "select i % 12000 as token, timestamp '2024-01-01' + to_days(i // 12000) as day, \
    i // 12000 + i % 12000 as price, 100 + i % 7 as volume from range(960000) t(i) \
    where i % 2 = 0 or i < 60000";
const SWAPS: &str = "select i // 30 as block_number, i as id, i * 7 % 12000 as token, \
    timestamp '2024-01-01' + to_days(76 + i // 30000) as time from range(120000) t(i)";

#[test]
fn the_latest_prices_of_many_as_of_joins_leave_room_for_a_sort() {
    let cluster = Cluster::start("--workers 1 --slots 1 --slot-memory 128MiB");
    for (name, sql, options) in
        [("prices", PRICES, "--lookup"), ("swaps", SWAPS, "--blocks 0:4000")]
    {
        let mut script = python_script(include_str!("models.py"));
        let made = script.args(["make", name, sql]).current_dir(cluster.path("")).status();
        assert!(made.unwrap().success());
        cluster.ok(&format!("import {name} {name}.parquet {options}"));
    }
    let joins = (0..16).map(|n| {
        format!(
            "asof join (select * from prices where volume > {n}) p{n} \
             match_condition (s.time >= p{n}.day) on s.token = p{n}.token "
        )
    });
    let total = Vec::from_iter((0..16).map(|n| format!("p{n}.price"))).join(" + ");
    let sql = format!(
        "select block_number, s.token, {total} as total, \
         sum({total}) over (partition by block_number order by id) as running from swaps s {}",
        String::from_iter(joins)
    );
    cluster.write("f.sql", sql);
    cluster.ok("run f.sql --into t");
    let right = "select count(*) as n from t \
        where total = 16 * (token + if(token % 2 = 0, 76 + floor(block_number / 1000), 4))";
    assert_eq!(cluster.ok(&format!("query --csv '{right}'")).stdout, "n\n120000\n");
}
