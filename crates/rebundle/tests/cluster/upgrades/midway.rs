//! Each release is upgraded with a union, a doubt and a stopped fix. `formats/make_midway.py` made them.

use std::ops::Range;

use rebundle_testkit::Cluster;
use serde_json::Value;

use super::unpack;

/// The first in which a run recorded that it is a union. An older one ends with its shortest source.
const ARMS_SINCE: u32 = 6;
/// The first in which an import could declare a reorg.
const REORGS_SINCE: u32 = 6;
/// The first in which an import recorded that a column's digits are decimal.
const DECIMALS_SINCE: u32 = 6;
/// The first in which such a fix began only once its imports were declared complete.
const DECLARATIONS_SINCE: u32 = 8;

macro_rules! from_each_format {
    ($($name:ident: $format:literal),+) => {
        const _: () = assert!([$($format),+].len() as u32 + 1 == rebundle_model::FORMAT_VERSION);
        $(#[test]
        fn $name() {
            upgrade_from($format);
        })+
    };
}

from_each_format!(format_1: 1, format_2: 2, format_3: 3, format_4: 4, format_5: 5, format_6: 6, format_7: 7, format_8: 8);

fn upgrade_from(format: u32) {
    let cluster = Cluster::start_in(unpack(&format!("midway-{format}")), "");
    for table in ["both", "tenfold"] {
        assert_eq!(cluster.json::<Value>(&format!("table {table}"))["stale"], Value::Array(vec![]));
    }
    a_union_keeps_its_other_arm(&cluster, format);
    a_join_waits_for_both_sources_to_take_a_reorg(&cluster, format);
    a_fix_that_drops_rows_goes_on_once_its_imports_are_declared_complete(&cluster, format);
    digits_that_were_decimal_stay_so(&cluster, format);
}

/// Each part has a row with its number in every tenth block.
fn rows(parts: &[(Range<i64>, i64)], factor: i64) -> Vec<(i64, i64)> {
    let each = parts
        .iter()
        .flat_map(|(blocks, n)| blocks.clone().step_by(10).map(move |it| (it, n * factor)));
    let mut all = Vec::from_iter(each);
    all.sort_unstable();
    all
}

fn a_union_keeps_its_other_arm(cluster: &Cluster, format: u32) {
    let has = |arms: &[(Range<i64>, i64)]| {
        assert_eq!(cluster.numbers("both"), rows(arms, 1));
        assert_eq!(cluster.numbers("tenfold"), rows(arms, 10));
    };
    has(&[(0..2000, 1), (0..2000, 5)]);
    cluster.ok("import eth files/eth-forked --from-block 500 --replace");
    cluster.ok("refresh tenfold");
    has(&[(0..500, 1), (500..700, 2), (0..2000, 5)]);
    cluster.ok("import base files/base-later --append");
    if format < ARMS_SINCE {
        cluster.ok("refresh tenfold");
        has(&[(0..500, 1), (500..700, 2), (0..2000, 5)]);
        cluster.ok("run both.sql --into both");
    }
    cluster.ok("refresh tenfold");
    has(&[(0..500, 1), (500..700, 2), (0..3000, 5)]);
}

fn a_join_waits_for_both_sources_to_take_a_reorg(cluster: &Cluster, format: u32) {
    if format < REORGS_SINCE {
        cluster.ok("import logs files/logs-forked --from-block 1500");
    }
    cluster.run("refresh joined").exits(1).says("--from-block 1500");
    assert_eq!(cluster.numbers("joined"), rows(&[(0..2000, 11)], 1));
    cluster.ok("import txs files/txs-forked --from-block 1500");
    cluster.ok("refresh joined");
    assert_eq!(cluster.numbers("joined"), rows(&[(0..1500, 11), (1500..2000, 22)], 1));
}

fn a_fix_that_drops_rows_goes_on_once_its_imports_are_declared_complete(
    cluster: &Cluster,
    format: u32,
) {
    let fixed_until = |end| {
        Vec::from_iter((0..3000).map(|it| (it, it % 100)).filter(|it| it.0 >= end || it.1 > 0))
    };
    assert_eq!(cluster.numbers("paid"), fixed_until(2000));
    if format < DECLARATIONS_SINCE {
        cluster.ok("resume fix");
        cluster.run("wait fix").exits(1).says("--complete");
        assert_eq!(cluster.numbers("paid"), fixed_until(2000));
        cluster.ok("declare trades --complete");
        cluster.ok("declare fees --complete");
    }
    cluster.ok("resume fix");
    cluster.ok("wait fix");
    assert_eq!(cluster.numbers("paid"), fixed_until(3000));
    cluster.ok("refresh paid");
    assert_eq!(cluster.numbers("paid"), fixed_until(3000));
}

fn digits_that_were_decimal_stay_so(cluster: &Cluster, format: u32) {
    let query =
        "query --csv 'select block_number from fees where to_uint256(fee) = to_uint256(12)'";
    if format < DECIMALS_SINCE {
        cluster.run(query).exits(2).says("--decimal");
        cluster.ok("declare fees --decimal fee");
    }
    assert_eq!(cluster.ok(query).stdout, "block_number\n2\n");
}
