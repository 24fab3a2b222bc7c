//! Digits without `0x` are decimal only by a declaration, and a piece of hex is never cast as decimal.

use rebundle_testkit::{Cluster, python_script};

const UNCLEAR: &str = "a decimal or a hex number";
const PIECE: &str = "is hex without `0x`";

fn with_files() -> Cluster {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let mut write = python_script(include_str!("digits.py"));
    write.current_dir(cluster.path(""));
    assert!(write.status().unwrap().success());
    cluster
}

fn query(value: &str, table: &str) -> String {
    format!("query --csv \"select {value} as n from {table} order by block_number\"")
}

#[test]
fn a_declared_column_is_decimal_until_that_is_undone() {
    let cluster = with_files();
    let read = |table| cluster.run(&query("coalesce(to_int256(x)::text, '-')", table));
    let amounts = format!("n\n12\n-3\n-\n-\n{:0<64}\n", 8);
    cluster.ok("import t amounts");
    cluster.write("f.sql", "select block_number, x, to_int256(x) as amount from t");
    let refusal = cluster.run("run f.sql --into copy").exits(1).says(UNCLEAR);
    let refusal = refusal.says("`'0x' || x`").says("`'+' || x`");
    let signed = query("coalesce(to_int256('+' || x)::text, '-')", "t");
    assert_eq!(cluster.run(&signed).stdout, amounts);
    let command = refusal.stderr.split('`').find_map(|it| it.strip_prefix("rebundle ")).unwrap();
    assert_eq!(command, "declare t --decimal x");
    cluster.ok(command);
    cluster.ok("run f.sql --into copy");
    for table in ["t", "copy"] {
        assert_eq!(read(table).stdout, amounts);
        cluster.run(&query("to_uint256(left(x, 2))", table)).exits(2).says(UNCLEAR);
    }

    cluster.ok("import t more --append");
    let all = format!("{amounts}1000000000000000000\n7\n");
    for (folder, value) in [("letters", "'ff'"), ("prefixed", "'0x12'"), ("padded", "0012'")] {
        for how in ["--append", "--replace"] {
            let refusal = cluster.run(&format!("import t {folder} {how}"));
            refusal.exits(2).says("`x` of `t` is declared decimal").says(value);
        }
    }
    assert_eq!(read("t").stdout, all);
    cluster.ok("restore t");
    assert_eq!(read("t").stdout, amounts);
    cluster.ok("restore t");
    read("t").exits(2).says(UNCLEAR);
    cluster.ok("import t letters --append");
    cluster.run("declare t --decimal x").exits(2).says("'ff', which is no decimal number");
    read("t").exits(2).says(UNCLEAR);
}

#[test]
fn a_piece_of_imported_hex_is_not_cast_as_decimal_also_once_it_is_stored() {
    let cluster = with_files();
    cluster.ok("import t calls/a.parquet");
    cluster.ok("import t calls/b.parquet --append");
    cluster.ok("import t words --append");
    cluster.run("declare t --decimal topics").exits(2).says("is not text");
    cluster.write("f.sql", "select *, right(x, 2) as piece from t");
    cluster.ok("run f.sql --into copy");
    for (piece, table) in [
        ("right(x, 2)", "t"),
        ("right(topics[1], 2)", "t"),
        ("right(x, 2)", "copy"),
        ("right(topics[1], 2)", "copy"),
        ("piece", "copy"),
    ] {
        let from = format!("{table} where block_number = 2");
        let of = |value: &str| cluster.run(&query(&value.replace('#', piece), &from));
        of("cast(# as bigint)").exits(2).says(PIECE);
        of("to_uint256(#)").exits(2).says(UNCLEAR);
        assert_eq!(of("cast('0x' || # as bigint)").stdout, "n\n18\n");
        assert_eq!(of("cast('+' || # as bigint)").stdout, "n\n12\n");
        assert_eq!(of("cast(substr(day, 9) as bigint)").stdout, "n\n2\n");
    }
}
