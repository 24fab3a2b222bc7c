//! Where a table begins and ends: at its lowest source, or in a union of chains by each arm's own.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use rebundle_testkit::{Cluster, write_parquet};

use super::{computed, lose_last_file, stale};

const ETH: i64 = 1_000_000;
const BASE: i64 = 2_000_000;
/// Added to the values of a new fork.
const FORK: i64 = 100_000;

/// What shows an export's chain.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Shown {
    Id,
    Hashes,
    Nothing,
}

/// One row in each block, whose `n` is that much more. Gives the file.
pub(super) fn export(cluster: &Cluster, blocks: Range<i64>, plus: i64, shown: Shown) -> String {
    let file = format!("{plus}-{}/x__{}_to_{}.parquet", shown as u8, blocks.start, blocks.end - 1);
    let each = |value: &dyn Fn(i64) -> i64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(blocks.clone().map(value)))
    };
    let mut columns = vec![("block_number", each(&|it| it)), ("n", each(&|it| it + plus))];
    let hashes = blocks.clone().map(|it| format!("0x{:064x}", it + plus));
    match shown {
        Shown::Id => columns.push(("chain_id", each(&|_| plus / ETH))),
        Shown::Hashes => {
            columns.push(("block_hash", Arc::new(StringArray::from_iter_values(hashes))))
        }
        Shown::Nothing => {}
    }
    write_parquet(&cluster.path(&file), &RecordBatch::try_from_iter(columns).unwrap());
    file
}

fn grow(cluster: &Cluster, name: &str, blocks: Range<i64>, plus: i64) {
    cluster.ok(&format!("import {name} {} --append", export(cluster, blocks, plus, Shown::Id)));
}

/// Retracts from the first of these `blocks`, and brings them on a new fork.
fn reorg(cluster: &Cluster, name: &str, blocks: Range<i64>, plus: i64) {
    std::fs::create_dir_all(cluster.path("nothing")).unwrap();
    let files = match blocks.is_empty() {
        true => "nothing".into(),
        false => export(cluster, blocks.clone(), plus + FORK, Shown::Id),
    };
    cluster.ok(&format!("import {name} {files} --from-block {} --replace", blocks.start));
}

pub(super) fn run(
    cluster: &Cluster,
    table: &str,
    sql: &str,
    options: &str,
) -> rebundle_testkit::Output {
    cluster.write(&format!("{table}.sql"), sql);
    cluster.run(&format!("run {table}.sql --into {table} {options}"))
}

#[track_caller]
pub(super) fn assert_rows(cluster: &Cluster, table: &str, parts: &[(Range<i64>, i64)]) {
    let each =
        parts.iter().flat_map(|(blocks, plus)| blocks.clone().map(move |it| (it, it + plus)));
    let (mut expected, mut found) = (Vec::from_iter(each), cluster.numbers(table));
    expected.sort_unstable();
    found.sort_unstable();
    let first = expected.iter().zip(&found).find(|it| it.0 != it.1);
    assert!(
        found == expected,
        "`{table}` has {} rows for {}: {first:?}",
        found.len(),
        expected.len()
    );
}

const UNION: &str = "select block_number, n from eth union all select block_number, n from base";
const JOINED_ARMS: &str =
    "select block_number, t.n from eth left join eth_txs t using (block_number)
    union all select block_number, t.n from base left join base_txs t using (block_number)";

#[test]
fn a_rerun_stops_at_the_lowest_end_unless_the_table_has_later_blocks() {
    let cluster = Cluster::start("");
    let join = |txs: &str| {
        format!("select block_number, t.n from logs left join {txs} t using (block_number)")
    };
    grow(&cluster, "logs", 0..1000, ETH);
    grow(&cluster, "txs", 0..1000, ETH);
    grow(&cluster, "behind", 0..1200, ETH);
    run(&cluster, "t", &join("txs"), "").exits(0);
    grow(&cluster, "logs", 1000..4000, ETH);
    for (start, end) in [(1000, 2000), (2000, 2500)] {
        grow(&cluster, "txs", start..end, ETH);
        run(&cluster, "first", &join("txs"), "").exits(2).says("`txs` has a gap");
        run(&cluster, "t", &join("txs"), "--blocks 0:4000").exits(2).says("`txs` has a gap");
        run(&cluster, "t", &join("txs"), "").exits(0);
        assert_rows(&cluster, "t", &[(0..end, ETH)]);
        assert_eq!(stale(&cluster, "t"), []);
    }
    run(&cluster, "t", &join("behind"), "").exits(2).says("`behind` has a gap");
    assert_rows(&cluster, "t", &[(0..2500, ETH)]);

    grow(&cluster, "txs", 2500..4000, ETH);
    assert_eq!(computed(&cluster, "refresh t"), "t 2");
    assert_rows(&cluster, "t", &[(0..4000, ETH)]);
}

#[test]
fn a_union_keeps_one_arms_rows_in_blocks_that_the_other_was_unsure_of() {
    let cluster = Cluster::start("");
    for (name, start, end) in [("a", 0, 1147), ("a", 2595, 2900), ("b", 0, 2900)] {
        let rows = format!("select b as block_number, b as {name} from range({start}, {end}) r(b)");
        crate::imports::write_query(&cluster, &format!("{name}{start}/data"), &rows);
        cluster.ok(&format!("import {name} {name}{start} --append"));
    }
    let union = "select block_number, a as n from a union all select * from b";
    run(&cluster, "t", union, "--blocks 0:2000").exits(0);
    cluster.ok("restore a");
    run(&cluster, "t", union, "").exits(1).says("the input lacks blocks");
    run(&cluster, "short", "select block_number, a as n from a", "").exits(0);
    cluster.run("publish short --as t").exits(2);
    assert_rows(&cluster, "t", &[(0..1147, 0), (0..2000, 0)]);
}

#[test]
fn a_publish_shortens_no_arm_of_a_union_of_chains() {
    let cluster = Cluster::start("");
    let total =
        |sql: &str| format!("select n % 2 as odd, count(*) as size from ({sql}) group by 1");
    grow(&cluster, "base", 0..4000, BASE);
    grow(&cluster, "eth", 0..1000, ETH);
    run(&cluster, "early", "select * from eth", "").exits(0);
    grow(&cluster, "eth", 1000..2500, ETH);
    grow(&cluster, "eth_txs", 0..2200, ETH);
    run(&cluster, "t", UNION, "").exits(0);
    run(&cluster, "sizes", &total(UNION), "").exits(0);

    let joined = UNION.replace("n from eth", "eth.n from eth join eth_txs using (block_number)");
    run(&cluster, "joined", &joined, "").exits(0);
    cluster.run("publish joined --as t").exits(2).says("lacks blocks 2200:2500 of `eth`");
    run(&cluster, "fewer", &total(&UNION.replace("eth", "early")), "").exits(0);
    cluster.run("publish fewer --as sizes").exits(2).says("has fewer rows of `eth`");

    grow(&cluster, "eth_txs", 2200..2500, ETH);
    cluster.ok("refresh joined fewer");
    cluster.ok("publish joined --as t");
    cluster.ok("publish fewer --as sizes");
    assert_rows(&cluster, "t", &[(0..2500, ETH), (0..4000, BASE)]);
    assert_eq!(cluster.ok("query --csv 'select sum(size) as n from sizes'").stdout, "n\n6500\n");
}

#[test]
fn a_union_of_chains_follows_each_as_it_grows_or_reorgs_however_it_is_worded() {
    let cluster = Cluster::start("");
    let both = |chain: &str, change: &dyn Fn(&str)| {
        [chain.into(), format!("{chain}_txs")].iter().for_each(|it: &String| change(it));
    };
    both("eth", &|it| grow(&cluster, it, 1200..2500, ETH));
    both("base", &|it| grow(&cluster, it, 0..4000, BASE));
    run(&cluster, "eth_copy", "select * from eth", "").exits(0);
    run(&cluster, "base_copy", "select * from base", "").exits(0);
    let unions = "with l as (select * from eth union all select * from base),
        t as (select * from eth_txs union all select * from base_txs)";
    let tables = [
        ("plain", UNION, ""),
        ("by_bundle", UNION, "--per-bundle"),
        (
            "of_tables",
            "select * from (select * from eth_copy union all select * from base_copy) where n > 0",
            "",
        ),
        ("joined_arms", JOINED_ARMS, ""),
        (
            "joined_unions",
            &format!(
                "{unions} select block_number, t.n from l left join t using (block_number, chain_id)"
            ),
            "",
        ),
        (
            "grouped",
            &format!(
                "select block_number, max(n) as n from ({UNION}) group by block_number, n / {ETH}"
            ),
            "",
        ),
        (
            "staged",
            &format!(
                "select block_number, n from ({UNION}) qualify row_number() over (partition by n order by block_number) = 1"
            ),
            "",
        ),
        ("below", "select * from plain", ""),
        (
            "joined_below",
            "select block_number, coalesce(e.n, b.n) as n from plain p left join eth e using (block_number, n) left join base b using (block_number, n)",
            "",
        ),
        ("both_below", "select * from below union select * from plain", ""),
    ];
    tables
        .iter()
        .for_each(|(table, sql, options)| drop(run(&cluster, table, sql, options).exits(0)));
    run(&cluster, "total", &format!("select count(*) as n from ({UNION})"), "").exits(0);
    let check = |parts: &[(Range<i64>, i64)]| {
        cluster.ok("refresh eth base --downstream");
        for (table, ..) in &tables {
            assert_rows(&cluster, table, parts);
            assert_eq!(stale(&cluster, table), [], "{table}");
        }
        let rows = parts.iter().map(|it| it.0.end - it.0.start).sum::<i64>();
        assert_eq!(cluster.rows("total", &["n"]), [[rows.to_string()]]);
    };
    check(&[(1200..2500, ETH), (0..4000, BASE)]);

    both("eth", &|it| grow(&cluster, it, 2500..3200, ETH));
    assert_eq!(stale(&cluster, "plain"), [(2000, 4000)]);
    check(&[(1200..3200, ETH), (0..4000, BASE)]);
    both("base", &|it| grow(&cluster, it, 4000..6500, BASE));
    check(&[(1200..3200, ETH), (0..6500, BASE)]);
    both("eth", &|it| reorg(&cluster, it, 2800..2900, ETH));
    let eth = [(1200..2800, ETH), (2800..2900, ETH + FORK)];
    check(&[&eth[..], &[(0..6500, BASE)]].concat());
    // The higher chain becomes the lower one.
    both("base", &|it| reorg(&cluster, it, 2300..2300, BASE));
    check(&[&eth[..], &[(0..2300, BASE)]].concat());
    both("base", &|it| grow(&cluster, it, 2300..5000, BASE + FORK));
    tables
        .iter()
        .for_each(|(table, sql, options)| drop(run(&cluster, table, sql, options).exits(0)));
    check(&[&eth[..], &[(0..2300, BASE), (2300..5000, BASE + FORK)]].concat());
}

#[test]
fn an_arm_ends_with_its_lowest_source_but_not_before_the_rows_that_the_table_has() {
    let cluster = Cluster::start("");
    grow(&cluster, "eth", 0..3000, ETH);
    grow(&cluster, "eth_txs", 0..1500, ETH);
    grow(&cluster, "base", 0..5000, BASE);
    grow(&cluster, "base_txs", 0..5000, BASE);
    run(&cluster, "t", JOINED_ARMS, "").exits(0);
    assert_rows(&cluster, "t", &[(0..1500, ETH), (0..5000, BASE)]);
    grow(&cluster, "eth_txs", 1500..2200, ETH);
    assert_eq!(computed(&cluster, "refresh t"), "t 2");
    let rows = [(0..2200, ETH), (0..5000, BASE)];
    assert_rows(&cluster, "t", &rows);
    assert_eq!(computed(&cluster, "refresh t"), "t 0");
    cluster.ok(&lose_last_file(&cluster, 2000));
    assert_rows(&cluster, "t", &rows);

    grow(&cluster, "behind", 0..1000, ETH);
    let added = JOINED_ARMS.replacen("from eth ", "from eth join behind using (block_number) ", 1);
    let swapped = JOINED_ARMS.replace("eth_txs", "behind");
    let alone = JOINED_ARMS.replace("eth left join eth_txs t using (block_number)", "behind t");
    for sql in [added, swapped, alone] {
        run(&cluster, "t", &sql, "").exits(2);
        let refused = run(&cluster, "t", &sql, "--allow-other-chain");
        refused.exits(2).says("`behind` has a gap").says("1000:2200");
    }
    cluster.ok("restore eth_txs");
    cluster.run("refresh t").exits(1).says("`eth_txs` has a gap").says("1500:2200");
    assert_rows(&cluster, "t", &rows);

    // One source's reorg ends its whole arm, here the one that the table ends with.
    grow(&cluster, "eth_txs", 1500..2200, ETH);
    reorg(&cluster, "base_txs", 3500..3500, BASE);
    reorg(&cluster, "base", 3500..5000, BASE);
    cluster.ok("refresh t");
    assert_rows(&cluster, "t", &[(0..2200, ETH), (0..3500, BASE)]);
    assert_eq!(stale(&cluster, "t"), []);
}

#[test]
fn only_arms_of_known_different_chains_end_apart_and_their_holes_stay_gaps() {
    let cluster = Cluster::start("");
    let import = |name: &str, blocks, plus, shown| {
        cluster.ok(&format!("import {name} {} --append", export(&cluster, blocks, plus, shown)));
    };
    let union = |a: &str, b: &str| UNION.replace("eth", a).replace("base", b);
    import("hashed_a", 0..1500, ETH, Shown::Hashes);
    import("hashed_b", 0..3000, BASE, Shown::Hashes);
    import("hashed_c", 0..3000, ETH, Shown::Hashes);
    run(&cluster, "hashed", &union("hashed_a", "hashed_b"), "").exits(0);
    assert_rows(&cluster, "hashed", &[(0..1500, ETH), (0..3000, BASE)]);
    run(&cluster, "t", &union("hashed_a", "hashed_c"), "").exits(2).says("`hashed_a` has a gap");
    let join = "select block_number, a.n from hashed_a a join hashed_b using (block_number)";
    run(&cluster, "t", join, "").exits(2).says("`hashed_a` has a gap");

    // A declaration also reaches a table that was made before it.
    import("eth", 0..1000, ETH, Shown::Nothing);
    import("base", 0..1000, BASE, Shown::Id);
    run(&cluster, "earlier", UNION, "").exits(0);
    import("base", 1000..3000, BASE, Shown::Id);
    run(&cluster, "t", UNION, "").exits(2).says("`rebundle declare eth --chain ID`");
    assert_eq!(computed(&cluster, "refresh earlier"), "earlier 0");
    cluster.run("declare eth --chain ethereum").exits(2).says("no chain ID");
    cluster.run("declare base --chain 1").exits(2).says("its files name `2`");
    cluster.ok("declare eth --chain 1");
    run(&cluster, "t", UNION, "").exits(0);
    assert_eq!(computed(&cluster, "refresh earlier"), "earlier 2");
    for table in ["t", "earlier"] {
        assert_rows(&cluster, table, &[(0..1000, ETH), (0..3000, BASE)]);
    }
    let other = export(&cluster, 1000..2000, BASE, Shown::Id);
    cluster.run(&format!("import eth {other} --append")).exits(2).says("another chain");

    import("eth", 2000..2500, ETH, Shown::Nothing);
    run(&cluster, "t", UNION, "").exits(2).says("`eth` has a gap").says("1000:2000");
    import("far", 5000..6000, ETH, Shown::Id);
    run(&cluster, "apart", &union("far", "base"), "").exits(0);
    run(&cluster, "below", "select * from apart", "").exits(0);
    assert_rows(&cluster, "below", &[(5000..6000, ETH), (0..3000, BASE)]);
}
