//! Awkward values reach a reader exactly or are refused, and how input is typed changes nothing.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryArray, Decimal256Array, RecordBatch, TimestampNanosecondArray, UInt32Array,
    UInt64Array,
};
use arrow::datatypes::i256;
use rebundle_model::api::runs::RunStatus;
use rebundle_testkit::{Cluster, numbers, write_parquet};
use serde_json::{Value, json};

use crate::iceberg_readers::Readers;

/// A source `odd` with this column `v`, and one row in each bundle.
fn with_column(values: impl arrow::array::Array + 'static) -> Cluster {
    let cluster = Cluster::start("");
    let blocks = UInt32Array::from_iter_values((0..values.len() as u32).map(|row| row * 1000));
    let columns = [("block_number", Arc::new(blocks) as ArrayRef), ("v", Arc::new(values))];
    write_parquet(&cluster.path("odd.parquet"), &RecordBatch::try_from_iter(columns).unwrap());
    cluster.ok("import odd odd.parquet");
    cluster
}

fn select(cluster: &Cluster, value: &str, into: &str) -> rebundle_testkit::Output {
    cluster.write("f.sql", format!("select block_number, {value} as v from odd"));
    cluster.run(&format!("run f.sql --into {into}"))
}

/// Column `v`, as pyiceberg and Polars both read it. Decimals come as text.
fn read(readers: &mut Readers, table: &str) -> Value {
    let rows = readers.rows(json!({ "table": format!("default.{table}") }));
    rows.iter().map(|row| row["v"].clone()).collect()
}

#[test]
fn unsigned_integers_keep_their_top_bit() {
    let cluster = with_column(UInt64Array::from(vec![(1 << 53) + 1, 1 << 63, u64::MAX]));
    let mut readers = Readers::start(&cluster);
    select(&cluster, "v", "t").exits(0);
    let exact = json!(["9007199254740993", "9223372036854775808", "18446744073709551615"]);
    assert_eq!(read(&mut readers, "t"), exact);

    // A signed column takes the value that fits. The other bundles fail, and keep their rows.
    select(&cluster, "cast(7 as bigint)", "signed").exits(0);
    select(&cluster, "v", "signed").exits(1).says("`v`").says("1000:3000").says("hint: ");
    assert_eq!(read(&mut readers, "signed"), json!([9_007_199_254_740_993_u64, 7, 7]));
}

#[test]
fn nanoseconds_are_never_cut_off() {
    let cluster = with_column(TimestampNanosecondArray::from(vec![1_000, 1_001]));
    let mut readers = Readers::start(&cluster);
    select(&cluster, "v", "t").exits(1).says("1000:2000").says("store it as an integer");
    assert_eq!(read(&mut readers, "t"), json!(["1970-01-01 00:00:00.000001"]));
    select(&cluster, "cast(v as bigint)", "whole").exits(0);
    assert_eq!(read(&mut readers, "whole"), json!([1000, 1001]));
}

#[test]
fn a_decimal_past_38_digits_is_refused_and_is_exact_as_text() {
    let digits = format!("{}1", "9".repeat(75));
    let wide = Decimal256Array::from(vec![i256::from_string(&digits).unwrap()]);
    let cluster = with_column(wide.with_precision_and_scale(76, 0).unwrap());
    select(&cluster, "v", "t").exits(2).says("hint: decimals hold 38 digits");
    select(&cluster, "cast(v as varchar)", "t").exits(0);
    assert_eq!(read(&mut Readers::start(&cluster), "t"), json!([digits]));
}

#[test]
fn decoded_amounts_and_strings_have_one_type_and_read_back_exactly() {
    use alloy_primitives::U256;
    let encode = |amount: U256, text: &[u8]| {
        let head =
            [amount, U256::from(64), U256::from(text.len())].map(|it| it.to_be_bytes::<32>());
        [head.as_flattened(), text, &[0; 32][text.len()..]].concat()
    };
    let amounts = [U256::from((1_u64 << 53) + 1), U256::ONE << 255, U256::MAX];
    let texts: [&[u8]; 3] = [b"a\0b", b"\xff\xfe", b""];
    let data = amounts.into_iter().zip(texts).map(|(amount, text)| encode(amount, text));
    let cluster = with_column(BinaryArray::from_iter_values(data.chain([b"junk".to_vec()])));
    let mut readers = Readers::start(&cluster);
    let decoded = "decode_abi('uint256 amount, string note', v)";

    select(&cluster, &format!("uint256_to_text({decoded}['amount'])"), "amounts").exits(0);
    let [small, half, max] = amounts.map(|amount| amount.to_string());
    assert_eq!(read(&mut readers, "amounts"), json!([small, half, max, null]));
    select(&cluster, &format!("{decoded}['note']"), "notes").exits(0);
    assert_eq!(read(&mut readers, "notes"), json!(["a\0b", "\u{fffd}\u{fffd}", "", null]));
}

#[test]
fn a_file_and_a_range_as_people_type_them_give_the_clean_result() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 17_999..18_102);
    let sql = "\u{feff}-- Doubles n; that's all.\r\n/* from elsewhere; */\r\n\
               select block_number, -- the block\r\n\tn * 2 as n\r\nfrom numbers; -- done\r\n\r\n";
    cluster.write("f.sql", sql);
    for (table, blocks, end) in [("a", "18M:18.1M", 18_100), ("b", "18_000_000:", 18_102)] {
        let status: RunStatus =
            cluster.json(&format!("run f.sql --into {table} --blocks {blocks}"));
        assert_eq!(status.counts.committed, end - 18_000);
        assert_eq!(cluster.numbers(table), numbers(18_000..end, |n| n * 2));
    }
}

#[test]
fn a_window_sees_the_rows_that_a_later_limit_leaves_out() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..1);
    let inputs = "WITH few AS (SELECT block_number, n AS k FROM numbers ORDER BY k LIMIT 3), \
                  twice AS (SELECT * FROM few UNION ALL SELECT * FROM few)";
    let cases = [
        ("count(*) OVER () AS n FROM few WHERE k <> 1 ORDER BY k LIMIT 1", 2),
        ("count(*) OVER () AS n FROM twice ORDER BY k LIMIT 1", 6),
        ("sum(k) OVER () AS n FROM twice WHERE k <> 1 ORDER BY k LIMIT 1 OFFSET 1", 4),
        (
            "n FROM (SELECT *, count(*) OVER () AS n FROM twice) WHERE n > k + 2 ORDER BY k LIMIT 1",
            6,
        ),
    ];
    for (at, (rest, n)) in cases.into_iter().enumerate() {
        let sql = format!("{inputs} SELECT block_number, {rest}");
        let answer: Value = cluster.json(&format!("query '{sql}'"));
        assert_eq!(answer, json!([{ "block_number": 0, "n": n }]), "{sql}");
        cluster.write("f.sql", &sql);
        cluster.ok(&format!("run f.sql --into t{at} --per-bundle"));
        assert_eq!(cluster.numbers(&format!("t{at}")), [(0, n)], "{sql}");
    }
}

#[test]
fn a_limit_that_is_read_twice_chooses_once() {
    let cluster = with_column(UInt32Array::from(vec![7, 5, 3, 100, 1, 90, 2]));
    let last = "(select block_number as id, v from odd order by id desc limit 4) c";
    for (at, select) in [
        "id as b, v from # cross join unnest([id, id]) with ordinality u(x, y)",
        "id as b, unnest([v, id]) as v from #",
        "block_number as b, unnest([v, block_number]) as v from (select * from odd order by 1 desc)",
        "rank() over (order by v) as b, v from #",
        "rank() over (order by v desc) as b, id as v from #",
        "count(*) over (partition by v) as b, id as v from #",
        "row_number() over () as b, v from #",
        "row_number() over () as b, v from # cross join unnest([id, id]) u(x)",
    ]
    .into_iter()
    .enumerate()
    {
        let function = format!(
            "with w as (select {} limit 3) select block_number,
                 (select sum(v::bigint) from w) - (select sum(v::bigint + b::bigint) - sum(b::bigint) from w) as n
             from odd",
            select.replace('#', last)
        );
        cluster.write("f.sql", &function);
        cluster.ok(&format!("run f.sql --into t{at}"));
        assert_eq!(cluster.rows(&format!("t{at}"), &["n"]), [["0"]; 7], "{select}");
    }
}
