//! Decoded words act as the numbers that they are, wherever a query takes them.

use alloy_primitives::{I256, Signed, U256};
use datafusion::prelude::SessionContext;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

type I512 = Signed<512, 8>;

/// `s` has `i` (1 to 5), the unsigned `u`, the signed `v`, and the list `l`, which is `[v, -1]`.
const VIEW: &str = "WITH s AS (SELECT log_index + 1 AS i, e, e.u AS u, e.v AS v, e.l AS l FROM
    (SELECT *, decode_abi('uint256 u, int256 v, int128[2] l', data) AS e FROM logs))";

fn swaps() -> SessionContext {
    let signed = |value: i128| I256::try_from(value).unwrap().to_be_bytes::<32>().to_vec();
    let log = |(u, v)| (vec![], [word(u), signed(v), signed(v), signed(-1)].concat());
    with_logs(
        &[(0, -5), (7, 3), (10_u128.pow(18), -200), (10_u128.pow(30) + 1, 0), (2, 2)].map(log),
    )
}

async fn check(cases: &[(&str, &str)]) {
    let session = swaps();
    for (select, expected) in cases {
        assert_eq!(
            rows(&session, &format!("{VIEW} {select}")).await.join(" "),
            *expected,
            "{select}"
        );
    }
}

#[tokio::test]
async fn comparisons_are_of_values() {
    for (condition, expected) in [
        ("u = 0", "1"),
        ("u = 0x00", "1"),
        ("0x0 < u", "2 3 4 5"),
        ("u > 0x0de0b6b3a7640000", "4"),
        ("u >= 0xde0b6b3a7640000", "3 4"),
        ("u > 1e30", "4"),
        ("u > power(10, 30)", "4"),
        ("u = 1_000_000_000_000_000_000_000_000_000_001", "4"),
        (
            "u < 115792089237316195423570985008687907853269984665640564039457584007913129639935",
            "1 2 3 4 5",
        ),
        ("u < 1e100 AND u > -1", "1 2 3 4 5"),
        ("u BETWEEN 1.5 AND 7", "2 5"),
        ("u < 6.5::DECIMAL(9, 2)", "1 5"),
        ("u IN (0, 0x07, NULL)", "1 2"),
        ("u NOT IN (-1, 2)", "1 2 3 4"),
        ("u IS DISTINCT FROM 7", "1 3 4 5"),
        ("u > i", "2 3 4"),
        ("v < 0", "1 3"),
        ("v < 0x00", "1 3"),
        (&format!("v < 0x{}", "00".repeat(32)), "1 3"),
        (&format!("v = 0x{}fb", "ff".repeat(31)), "1"),
        ("v > -5.5 AND v < -4.5", "1"),
        ("v = -200", "3"),
        ("v < u", "1 2 3 4"),
        ("v = u", "5"),
        ("e.v BETWEEN -5 AND 0", "1 4"),
        ("l[1] < l[2]", "1 3"),
        ("array_has(l, -5) OR array_has(l, 0x03)", "1 2"),
        ("CASE v WHEN -5 THEN true END", "1"),
        ("v IN (SELECT * FROM (VALUES (-5), (3)))", "1 2"),
        ("v > ALL (SELECT v FROM s WHERE i < 2)", "2 4 5"),
        ("v = (SELECT min(v) FROM s)", "3"),
        ("EXISTS (SELECT 1 FROM s o WHERE o.v < s.v AND o.i = s.i + 1)", "2"),
    ] {
        let sql = format!("SELECT i FROM s WHERE {condition} ORDER BY i");
        check(&[(&sql, expected)]).await;
    }
}

#[tokio::test]
async fn order_follows_the_sign() {
    check(&[
        ("SELECT i FROM s ORDER BY v", "3 1 4 5 2"),
        ("SELECT i FROM s ORDER BY map(['a'], [v])['a']", "3 1 4 5 2"),
        ("SELECT v::BIGINT FROM (SELECT DISTINCT v FROM s ORDER BY 1 DESC LIMIT 2)", "3 2"),
        (
            "SELECT min(v)::BIGINT, max(v)::BIGINT, max(u)::TEXT FROM s",
            "-200,3,1000000000000000000000000000001",
        ),
        ("SELECT i % 2 FROM s GROUP BY 1 HAVING min(v) < 1 ORDER BY max(v) DESC, min(v)", "0 1"),
        (
            "SELECT i % 2, min(v)::INT FROM s GROUP BY ROLLUP (i % 2) ORDER BY 1",
            "0,0 1,-200 null,-200",
        ),
        (
            "SELECT v < 0, count(*) FROM s GROUP BY ROLLUP (v < 0) ORDER BY 1",
            "false,3 true,2 null,5",
        ),
        ("SELECT rank() OVER (ORDER BY v) FROM s ORDER BY i", "2 5 1 3 4"),
        ("SELECT (max(v) OVER (ORDER BY i ROWS 1 PRECEDING))::INT FROM s ORDER BY i", "-5 3 3 0 2"),
        ("SELECT array_agg(i ORDER BY v), first_value(i ORDER BY v) FROM s", "[3, 1, 4, 5, 2],3"),
        ("SELECT DISTINCT ON (i % 2) i FROM s ORDER BY i % 2, v", "4 3"),
        ("SELECT greatest(v, -7)::INT, least(v, u)::INT FROM s WHERE i < 4", "-5,-5 3,3 -7,-200"),
    ])
    .await;
}

#[tokio::test]
async fn a_type_is_kept_through_whatever_carries_a_word() {
    let least = |source: &str| format!("SELECT min(x)::BIGINT FROM ({source})");
    for (source, expected) in [
        ("SELECT unnest(l) AS x FROM s", "-200"),
        ("SELECT CASE WHEN i = 3 THEN 0 ELSE v END AS x FROM s", "-5"),
        ("SELECT CASE WHEN i = 2 THEN -u ELSE u END AS x FROM s", "-7"),
        ("SELECT coalesce(nullif(v, -200), -9) AS x FROM s", "-9"),
        ("SELECT lag(v, 1, -300) OVER (ORDER BY i) AS x FROM s", "-300"),
        ("SELECT u AS x FROM s UNION ALL SELECT -u FROM s WHERE i = 2", "-7"),
        ("SELECT v AS x FROM s UNION SELECT -201", "-201"),
        ("SELECT v AS x FROM s EXCEPT SELECT v FROM s WHERE i = 3", "-5"),
        ("SELECT b.e.v AS x FROM s a LEFT JOIN s b ON a.i = b.i + 1", "-200"),
        ("SELECT array_agg(v ORDER BY i)[3] AS x FROM s UNION ALL SELECT to_int256(1)", "-200"),
        ("SELECT named_struct('a', v)['a'] AS x FROM s", "-200"),
        (
            "SELECT x FROM s, LATERAL (SELECT l AS x FROM (SELECT v AS l FROM s o WHERE o.i = s.i))",
            "-200",
        ),
        (
            "WITH RECURSIVE r AS (SELECT v AS x FROM s WHERE i = 2
             UNION ALL SELECT x - 2 FROM r WHERE x > 0) SELECT x FROM r",
            "-1",
        ),
        ("SELECT to_int256(substr(data, 33, 32)) AS x FROM logs", "-200"),
        (
            "SELECT CAST(u AS INT256) - 100000000000000000000::UINT256 / 1e18::UINT256 AS x FROM s",
            "-100",
        ),
        ("SELECT to_int256(substr(data, 63, 2)) AS x FROM logs", "-200"),
        ("SELECT to_int256(t) AS x FROM (VALUES ('-3'), ('0xff')) v(t)", "-3"),
    ] {
        check(&[(&least(source), expected)]).await;
    }
}

#[tokio::test]
async fn arithmetic_is_exact() {
    let huge = "1000000000001000000000000000010";
    check(&[
        ("SELECT (u + 1)::TEXT, (-u)::TEXT, abs(v)::INT, signum(v) FROM s WHERE i = 1", "1,0,5,-1"),
        (
            "SELECT (v - u)::INT, (u * v)::INT, (u / 2)::INT, (-u % 4)::INT FROM s WHERE i = 2",
            "-4,21,3,-3",
        ),
        ("SELECT u / 1e18, v * 0.5, sqrt(u) FROM s WHERE i = 3", "1.0,-100.0,1000000000.0"),
        ("SELECT uint256_to_text(v - 1), uint256_to_double(-u) FROM s WHERE i = 5", "1,-2.0"),
        ("SELECT sum(u)::TEXT, sum(v)::INT, avg(v) FROM s", &format!("{huge},-200,-40.0")),
        ("SELECT (sum(v) FILTER (WHERE v > 0))::INT, sum(v) FILTER (WHERE i > 9) FROM s", "5,null"),
        ("SELECT i % 2 FROM s GROUP BY 1 HAVING sum(v) < 9 ORDER BY sum(v)", "1 0"),
        ("SELECT i % 2 AS k, sum(v) < 0 FROM s GROUP BY ALL ORDER BY k", "0,false 1,true"),
        (
            "SELECT (sum(v) OVER (ORDER BY i ROWS 1 PRECEDING))::INT FROM s ORDER BY i",
            "-5 -2 -197 -200 2",
        ),
        ("SELECT i FROM (SELECT i, sum(v) AS t FROM s GROUP BY i ORDER BY sum(v) LIMIT 1)", "3"),
    ])
    .await;
}

/// Against 512-bit arithmetic, on the edges of both ranges and on words of every size.
#[tokio::test]
async fn every_result_is_right_or_fails() {
    let mut rng = ChaCha8Rng::seed_from_u64(7);
    let top = U256::ONE << 255;
    let mut words = vec![U256::ZERO, U256::ONE, U256::MAX, top, top - U256::ONE, U256::ONE << 128];
    words.extend([40, 127, 200].map(|shift| U256::from_be_bytes::<32>(rng.random()) >> shift));
    let wide = |word: U256, signed: bool| match signed {
        true => I256::from_raw(word).to_string().parse::<I512>().unwrap(),
        false => word.to_string().parse().unwrap(),
    };
    let fits = |value: &I512, signed: bool| match signed {
        true => (wide(top, true)..wide(top, false)).contains(value),
        false => (I512::ZERO..=wide(U256::MAX, false)).contains(value),
    };
    let name = |signed| if signed { "int256" } else { "uint256" };
    for (a, b) in words.iter().flat_map(|a| words.iter().map(move |b| (*a, *b))) {
        let session = with_data(&[[a.to_be_bytes_vec(), b.to_be_bytes_vec()].concat()]);
        for (left, right) in [(false, false), (true, false), (true, true)] {
            let (x, y, signed) = (wide(a, left), wide(b, right), left || right);
            let pair = format!(
                "WITH p AS (SELECT e.a AS a, e.b AS b FROM (SELECT decode_abi('{} a, {} b', data) AS e FROM t))",
                name(left),
                name(right)
            );
            let order = rows(&session, &format!("{pair} SELECT a < b, a = b FROM p")).await;
            assert_eq!(order, [format!("{},{}", x < y, x == y)], "{x} {y}");
            let both = "sum(x) AS r FROM (SELECT a AS x FROM p UNION ALL SELECT b FROM p)";
            for (select, exact, signed) in [
                ("a + b AS r FROM p", x.checked_add(y), signed),
                ("a - b AS r FROM p", x.checked_sub(y), signed),
                ("a * b AS r FROM p", x.checked_mul(y), signed),
                ("a / b AS r FROM p", x.checked_div(y), signed),
                ("-b AS r FROM p", Some(-y), true),
                ("abs(a) AS r FROM p", Some(x.abs()), false),
                (both, Some(x + y).filter(|_| fits(&y, signed)), signed),
            ] {
                let sql = format!("{pair} SELECT r::TEXT FROM (SELECT {select})");
                match exact.filter(|exact| fits(exact, signed)) {
                    Some(exact) => {
                        assert_eq!(rows(&session, &sql).await, [exact.to_string()], "{sql}")
                    }
                    None => {
                        let error =
                            frame(&session, &sql).await.unwrap().collect().await.unwrap_err();
                        assert!(
                            error.to_string().contains("out of range") || y.is_zero(),
                            "{x} {y} {sql}: {error}"
                        );
                    }
                }
            }
        }
    }
}

#[tokio::test]
async fn another_event_cannot_overflow_a_calculation() {
    let approval =
        (vec![topic("Approval(address,address,uint256)"), word(1), word(2)], vec![0xff; 32]);
    let mut logs = vec![transfer(1, 2, word(3)); 9];
    logs.push(approval);
    let sql = format!(
        "SELECT count(*) FROM (SELECT e.value AS amount
         FROM (SELECT decode_event({TRANSFER}, {LOG}) AS e FROM logs) WHERE e IS NOT NULL)
         WHERE -amount < 0"
    );
    assert_eq!(rows(&with_logs(&logs), &sql).await, ["9"]);
}

#[tokio::test]
async fn what_has_no_known_type_is_refused() {
    let session = swaps();
    for (select, reason) in [
        ("SELECT data > 0 FROM logs", "write `to_uint256(data)`"),
        ("SELECT data > 0x01 FROM logs", "as bytes, and not as a number"),
        ("SELECT nullif(data, 0x00) FROM logs", "as bytes, and not as a number"),
        ("SELECT substr(data, 1, 32) > 0x00 FROM logs", "as bytes, and not as a number"),
        ("SELECT unhex(hex(data)) > 0x00 FROM logs", "as bytes, and not as a number"),
        ("SELECT sum(data) FROM logs", "write `to_uint256(data)`"),
        ("SELECT -data FROM logs", "write `to_uint256(data)`"),
        ("SELECT data::BIGINT FROM logs", "write `to_uint256(data)`"),
        ("SELECT coalesce(data, 0) FROM logs", "write `to_uint256(data)`"),
        ("SELECT v < data FROM s, logs", "write `to_uint256(data)`"),
        ("SELECT max(coalesce(v, data)) FROM s, logs", "not known to be"),
        ("SELECT i FROM s ORDER BY map(['a'], [v])", "holds signed words"),
        ("SELECT i FROM s ORDER BY l", "holds signed words"),
        ("SELECT array_max(l) FROM s", "holds signed words"),
        ("SELECT u * 1.5::DECIMAL(9, 2) FROM s", "is a decimal"),
        ("SELECT sum(DISTINCT u) FROM s", "DISTINCT"),
        ("SELECT u FROM s INTERSECT SELECT v FROM s", "differ in type"),
        ("SELECT 0 UNION ALL SELECT u FROM s", "only part of a UNION"),
    ] {
        let refusal = refusal(&session, &format!("{VIEW} {select}")).await;
        assert!(refusal.contains(reason), "{select}: {refusal}");
    }
}

#[tokio::test]
async fn no_name_but_a_hashs_lets_untyped_numbers_be_ordered_as_bytes() {
    let names = ["data", "input", "output", "x_hash", "topic2", "address", "amount"];
    let unclear = [[word(4), vec![0xff; 32]], [vec![9], vec![1, 0]], [vec![0; 16], vec![0xff; 16]]];
    let table = |name: &str, values: &[Vec<u8>]| {
        let column = std::sync::Arc::new(arrow::array::BinaryViewArray::from_iter_values(values));
        let batch = arrow::array::RecordBatch::try_from_iter([(name, column as _)]).unwrap();
        let session = session();
        session.register_batch("t", batch).unwrap();
        session
    };
    for name in names {
        for sql in [
            "SELECT max(_) FROM t",
            "SELECT 1 FROM t ORDER BY _",
            "SELECT a._ < b._ FROM t a, t b",
            "SELECT least(a._, b._) FROM t a, t b",
            "SELECT min(substr(_, 1, 32)) FROM t",
            "SELECT min(unhex(hex(_))) FROM t",
            "SELECT max(coalesce(_, to_uint256(0))) FROM t",
        ] {
            let sql = sql.replace("_)", &format!("{name})")).replace("_,", &format!("{name},"));
            let sql = sql.replace("_ ", &format!("{name} ")).replace(" _", &format!(" {name}"));
            for values in &unclear {
                let result = frame(&table(name, values), &sql).await.unwrap().collect().await;
                let error = result.expect_err(&sql).to_string();
                assert!(error.contains("is unclear") && error.contains("`hex(x)`"), "{error}");
            }
        }
        // Values of one width, and those that can be no number, have one order.
        let session = table(name, &[vec![], vec![1; 20], vec![0xff; 20], vec![0xff; 33]]);
        assert_eq!(rows(&session, &format!("SELECT max({name}) FROM t")).await, ["ff".repeat(33)]);
    }
}

#[tokio::test]
async fn an_address_is_not_ordered_against_words() {
    let address = format!("0x{}", "11".repeat(20));
    for test in [format!("data < {address}"), format!("{address} >= data")] {
        let sql = format!("SELECT {test} FROM t");
        let words = frame(&with_data(&[word(u128::MAX)]), &sql).await.unwrap();
        let error = words.collect().await.unwrap_err().to_string();
        assert!(error.contains("values of 20 and of 32 bytes"), "{error}");
        assert_eq!(rows(&with_data(&[vec![1; 20], vec![0xff; 20]]), &sql).await, ["true", "false"]);
    }
    let sql = format!("SELECT decode_abi('bytes32 b', data)['b'] > {address} FROM t");
    assert!(refusal(&with_data(&[word(1)]), &sql).await.contains("ordered against 20"));
}

#[tokio::test]
async fn untyped_words_are_ordered_only_while_their_top_bits_agree() {
    let (low, high) = (vec![0x1c; 32], vec![0x9c; 32]);
    let constant = |word: &[u8]| format!("data < {}", const_hex::encode_prefixed(word));
    for (values, expr, expected) in [
        ([&word(3), &high], "max(data)".into(), "is unclear"),
        ([&low, &high], "max(data)".into(), "is unclear"),
        ([&low, &high], "max(substr(data, 17, 16))".into(), "is unclear"),
        ([&low, &high], "max(coalesce(substr(data, 1, 32), keccak256(data)))".into(), "is unclear"),
        ([&low, &low], constant(&high), "is unclear"),
        ([&high, &high], constant(&low), "is unclear"),
        ([&high, &high], format!("({}) = ({})", constant(&high), constant(&low)), "is unclear"),
        ([&high, &high], "data > to_uint256(5)".into(), "is unclear"),
        ([&high, &vec![0xff; 32]], "min(data)".into(), "9c9c"),
        ([&word(3), &low], constant(&low), "true false"),
        ([&low, &high], "max(substr(data, 1, 4))".into(), "9c9c9c9c"),
        ([&low, &high], "max(decode_abi('bytes32 id', data)['id'])".into(), "9c9c"),
    ] {
        let session = with_data(&values.map(Vec::clone));
        let got = outcome(&session, &format!("SELECT {expr} FROM t")).await;
        assert!(
            got.starts_with(expected) || got.contains("is unclear") && expected == "is unclear",
            "{expr}: {got}"
        );
    }
}

#[tokio::test]
async fn a_chains_own_hashes_are_ordered_as_bytes() {
    for name in ["hash", "topic0", "transaction_hash", "evt_tx_hash", "\"parentHash\""] {
        let session = with_data(&[vec![0x9c; 32], vec![0x1c; 32]]);
        let named = query(&session, &format!("SELECT data AS {name} FROM t")).await;
        session.register_batch("u", named).unwrap();
        let sorted = rows(&session, &format!("SELECT * FROM u ORDER BY {name}")).await;
        assert_eq!(sorted, ["1c".repeat(32), "9c".repeat(32)]);
    }
}
