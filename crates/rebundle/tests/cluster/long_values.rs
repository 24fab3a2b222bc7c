//! Values that are far larger than what they are made from kill no slot.

use crate::with_numbers;

#[test]
fn a_value_that_cannot_fit_is_named_before_it_is_built() {
    let cluster = with_numbers("--workers 1 --slots 1", 1);
    cluster.write("f.sql", "select block_number, unnest(range(100000000)) as x from numbers");
    cluster.run("run f.sql --into t").exits(1).says("one value of `range`");
    cluster
        .run("query 'select cardinality(range(300000000))'")
        .exits(2)
        .says("one value of `range`");
}

#[test]
fn a_sort_key_with_a_draw_builds_its_lists_a_few_at_a_time() {
    let cluster = with_numbers("--workers 1 --slots 1", 1);
    let text = "select block_number from numbers, generate_series(1, 2000) where n = 0
        order by cardinality(range(value + 100000)) + random()";
    cluster.write("f.sql", text);
    cluster.ok("run f.sql --into t");
}

#[test]
fn ten_million_rows_of_a_constant_list_fit_a_slot() {
    let cluster = with_numbers("--workers 1 --slots 1", 1);
    let text = "select block_number, unnest(range(10000000)) as a, unnest(range(1, 10000001)) as b
        from numbers where n = 0";
    cluster.write("f.sql", text);
    cluster.ok("run f.sql --into t");
    assert_eq!(cluster.run("query --csv 'select sum(b - a) as n from t'").stdout, "n\n10000000\n");
}
