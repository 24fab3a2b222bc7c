//! Words to text, decimals and doubles, and the hex and hash helpers.

use alloy_primitives::{I256, U256};
use arrow::array::AsArray;
use arrow::datatypes::Float64Type;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

#[tokio::test]
async fn doubles_are_what_parsing_the_exact_text_gives() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut values = vec![U256::ZERO, U256::MAX];
    for shift in 0..256 {
        // Ties to an even and to an odd neighbour, and their nearest neighbours.
        for base in [1_u64, (1 << 53) + 1, (1 << 53) + 3, (1 << 54) - 1] {
            let tie = U256::from(base).wrapping_shl(shift);
            values.extend([tie, tie.wrapping_add(U256::ONE), tie.wrapping_sub(U256::ONE)]);
        }
        values.extend((0..20).map(|_| U256::from_be_bytes::<32>(rng.random()) >> shift));
    }
    values.extend(values.clone().into_iter().map(U256::wrapping_neg));
    let words: Vec<_> = values.iter().map(U256::to_be_bytes_vec).collect();
    let sql = "SELECT uint256_to_double(data), int256_to_double(data) FROM t";
    let batch = query(&with_data(&words), sql).await;
    let found =
        |column, row| batch.column(column).as_primitive::<Float64Type>().value(row).to_bits();
    for (row, value) in values.iter().enumerate() {
        for (column, text) in
            [value.to_string(), I256::from_raw(*value).to_string()].iter().enumerate()
        {
            assert_eq!(found(column, row), text.parse::<f64>().unwrap().to_bits(), "{text}");
        }
    }
}

#[tokio::test]
async fn decimals_are_exact_or_null() {
    let most = 10_u128.pow(38) - 1;
    let session =
        with_data(&[word(1_500_000), word(most), word(most + 1), vec![0xff; 32], vec![1; 33]]);
    let sql =
        "SELECT uint256_to_decimal(data, 6), int256_to_decimal(data), int256_to_text(data) FROM t";
    let nines = "9".repeat(38);
    assert_eq!(
        rows(&session, sql).await,
        [
            "1.500000,1500000,1500000".into(),
            format!("{}.999999,{nines},{nines}", &nines[..32]),
            format!("null,null,1{}", "0".repeat(38)),
            "null,-1,-1".into(),
            "null,null,null".into(),
        ]
    );
}

#[tokio::test]
async fn helpers_give_known_answers() {
    let empty = "c5d2460186f7233c927e7db2dcc703c0e500b653ca82273b7bfad8045d85a470";
    let transfer = "ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef";
    for (expr, expected) in [
        ("hex(X'00ff')", "0x00ff"),
        ("hex('0xABcd')", "0xabcd"),
        ("unhex('0xABcd')", "abcd"),
        ("unhex(lower('abc'))", "null"),
        ("unhex(lower('0xzz'))", "null"),
        ("hex(NULL)", "null"),
        ("uint256_to_double(NULL)", "null"),
        ("keccak256('')", empty),
        ("keccak256('Transfer(address,address,uint256)')", transfer),
        ("event_topic('E((uint a, int[] b)[] c)') = keccak256('E((uint256,int256[])[])')", "true"),
        (&format!("event_topic({TRANSFER})"), transfer),
        (
            "call_selector('function transfer(address to, uint amount) external returns (bool)')",
            "a9059cbb",
        ),
    ] {
        assert_eq!(rows(&session(), &format!("SELECT {expr}")).await, [expected], "{expr}");
    }
}

#[tokio::test]
async fn a_scale_may_be_a_column() {
    let session = with_data(&[word(1_500_000)]);
    let sql = "SELECT uint256_to_decimal(data, d), int256_to_decimal(data, d, 2) FROM t,
               (VALUES (0), (6), (23), (24), (-1), (255), (NULL)) v(d) ORDER BY d";
    assert_eq!(
        rows(&session, sql).await,
        [
            "null,null",
            "1500000.000000000000000000,1500000.00",
            "1.500000000000000000,1.50",
            "0.000000000000000015,null",
            "null,null",
            "null,null",
            "null,null"
        ]
    );
    // The optimiser finds this one to be constant.
    let sql = "SELECT uint256_to_decimal(data, d) FROM (SELECT data, 6 AS d FROM t)";
    assert_eq!(rows(&session, sql).await, ["1.500000000000000000"]);
}
