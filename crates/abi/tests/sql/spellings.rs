//! An address or a number is found however it is spelt, under any name and at any depth.

use datafusion::prelude::SessionContext;

use crate::support::*;

const CHECKSUMMED: &str = "0xC02aaA39b223FE8D0A0e5C4F27eAD9083C756Cc2";
const LOWER: &str = "0xc02aaa39b223fe8d0a0e5c4f27ead9083c756cc2";
const PADDED: &str = "0x000000000000000000000000c02aaa39b223fe8d0a0e5c4f27ead9083c756cc2";

/// One row, with one address in each spelling. No column's name says what it holds, but `topics`.
async fn table() -> SessionContext {
    let session = session();
    let sql = format!(
        "SELECT '{LOWER}' AS low, '{CHECKSUMMED}' AS mixed, '{PADDED}' AS long, '{}' AS bare,
         {LOWER} AS short, {PADDED} AS word, [{PADDED}] AS topics, ['x', '{LOWER}'] AS path,
         map {{'{LOWER}': 5}} AS balances, 'Swap' AS label, '0x3e8' AS amount, 1000 AS n,
         0x{} AS ones",
        &LOWER[2..].to_uppercase(),
        "ff".repeat(32),
    );
    session.register_batch("t", query(&session, &sql).await).unwrap();
    session
}

async fn answer(session: &SessionContext, sql: &str) -> String {
    let sql = sql.replace("$low", LOWER).replace("$mixed", CHECKSUMMED).replace("$long", PADDED);
    let sql = sql.replace("$digits", &CHECKSUMMED[2..]);
    outcome(session, &sql).await
}

/// Takes expressions over the table, and a part of each one's value or error.
async fn expect(cases: &[(&str, &str)]) {
    let (session, mut wrong) = (table().await, Vec::new());
    for (expr, expected) in cases {
        let from = "(SELECT *, decode_abi('int256 less', ones) AS s, \
                    decode_abi('uint256 most', ones) AS u FROM t) t";
        let got = answer(&session, &format!("SELECT {expr} FROM {from}")).await;
        if got != *expected
            && !(got.contains("rror") && got.contains(expected) && expected.contains(' '))
        {
            wrong.push(format!("{expr}: {got}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

async fn expect_true(conditions: &[&str]) {
    expect(&conditions.iter().map(|it| (*it, "true")).collect::<Vec<_>>()).await;
}

#[tokio::test]
async fn an_address_equals_itself_in_any_spelling() {
    expect_true(&[
        "long = '$low'",
        "low IN ('$long', 'none')",
        "bare = '$mixed' OR n = 0",
        "low = '$digits'",
        "low = mixed AND low = long AND long = bare",
        "hex(word) = '$low'",
        "hex(word) = mixed",
        "short = $long",
        "word IN ($low, 0x00)",
        "short = word AND NOT short <> topics[1]",
        "short IS NOT DISTINCT FROM $long",
        "CASE word WHEN short THEN true END",
        "[low] = [mixed] AND [short] = topics",
        "named_struct('a', short) = named_struct('a', word)",
        "label <> 'swap' AND label <> lower(label) AND label NOT LIKE 'sw%'",
        "CASE lower(label) WHEN 'Swap' THEN 1 WHEN '$mixed' THEN 2 WHEN 'a9059cbb' THEN 3 END IS NULL",
        "mixed = CASE WHEN n > 0 THEN '$low' ELSE 'native' END",
        "short <> ones AND low <> hex(ones)",
    ])
    .await;
}

#[tokio::test]
async fn tables_are_matched_by_an_address_in_any_spelling() {
    let session = table().await;
    for (a, b) in [("low", "mixed"), ("long", "bare"), ("short", "word")] {
        let (a, b) = (format!("(SELECT {a} AS k FROM t)"), format!("(SELECT {b} AS k FROM t)"));
        for from in [
            format!("{a} a JOIN {b} b ON a.k = b.k"),
            format!("{a} a JOIN {b} b USING (k)"),
            format!("({a} INTERSECT {b})"),
            format!("{a} a WHERE a.k IN {b}"),
            format!("{a} a WHERE EXISTS (SELECT 1 FROM {b} b WHERE a.k = b.k)"),
            format!("{a} a WHERE (SELECT count(*) FROM {b} b WHERE b.k = a.k) = 1"),
        ] {
            assert_eq!(
                answer(&session, &format!("SELECT count(*) FROM {from}")).await,
                "1",
                "{from}"
            );
        }
    }
}

#[tokio::test]
async fn an_address_is_found_in_lists_and_maps() {
    expect_true(&[
        "array_has(path, '$mixed') AND list_contains(['$mixed'], low)",
        "'$mixed' = ANY(path)",
        "array_position(path, long) = 2",
        "array_has_any(path, ['$mixed']) AND path @> [bare]",
        "array_has_any(topics, [$low]) AND array_has_all(topics, [short])",
        "array_has([word], short)",
        "array_to_string(array_remove(path, mixed), '') = 'x'",
        "array_to_string(array_replace([mixed, bare], '$low', 'y'), '') = 'y' || bare",
        "array_length(array_remove([[word], [ones]], [short])) = 1",
        "cardinality(array_except(path, [mixed])) = 1",
        "octet_length(array_intersect(topics, [short])[1]) = 32",
        "balances['$mixed'] = 5 AND balances[long] = 5 AND balances['x'] IS NULL",
        "map {'$mixed': 6}[low] = 6",
        "nullif(low, '$mixed') IS NULL AND nullif(short, word) IS NULL",
        "octet_length(nullif(word, ones)) = 32 AND length(nullif(bare, label)) = 40",
    ])
    .await;
}

#[tokio::test]
async fn a_piece_of_hex_is_found_in_any_case() {
    expect_true(&[
        "long LIKE '%$digits%'",
        "mixed LIKE '0xc02aaa39%'",
        "starts_with(mixed, '0xc02aaa39') AND ends_with(long, '$digits')",
        "contains(bare, 'c02aaa39') AND strpos(low, 'C02AAA39') = 3",
        "substr(mixed, 3, 8) = 'c02aaa39'",
    ])
    .await;
}

#[tokio::test]
async fn hex_text_is_read_as_its_number() {
    let bare = "lpad('1e5', 64, '0')";
    expect(&[
        ("n = '0x3e8' AND n IN ('0x3e8') AND n BETWEEN '0x1' AND '0x3e8'", "true"),
        ("TRY_CAST(amount AS DOUBLE)", "1000.0"),
        ("amount > 999.5", "true"),
        (&format!("to_uint256({bare})::TEXT"), "485"),
        (&format!("{bare}::BIGINT"), "485"),
        (&format!("{bare} || substr(label, 9) = 485"), "true"),
        ("to_uint256('+1' || repeat('0', 63))::TEXT = '1' || repeat('0', 63)", "true"),
        ("to_uint256(substr(long, 3, 6) || '10')", "a decimal or a hex"),
        ("to_uint256('01e00005' || substr(label, 9))", "a decimal or a hex"),
        ("'12e00005' || substr(label, 9) > n", "a decimal or a hex"),
        ("to_uint256('01000005' || substr(label, 9))", "a decimal or a hex"),
        ("to_uint256('1.25e+10' || substr(label, 9))::TEXT", "12500000000"),
        ("to_int256(hex(ones))::TEXT", "-1"),
        ("to_int256(substr(hex(ones), 1, 4))::TEXT", "255"),
        ("to_uint256(substr(amount, 1, 2))", "null"),
        ("to_uint256(hex(ones) || 'ff')", "null"),
    ])
    .await;
}

#[tokio::test]
async fn a_word_keeps_its_value_and_its_sign() {
    let q96 = "to_uint256('79228162514264337593543950336')";
    expect(&[
        (&format!("{q96} = power(2, n - 904)"), "true"),
        (&format!("to_uint256(power(2, 96)) = {q96}"), "true"),
        ("to_uint256(power(10, n - 976))::TEXT", "1000000000000000000000000"),
        ("int256_to_double(u.most) > 0", "true"),
        ("[s.less] = [u.most]", "signed words would meet"),
        ("named_struct('a', s.less) = named_struct('a', u.most)", "signed words would meet"),
        ("array_has_any([s.less], [u.most])", "signed words would meet"),
        ("array_intersect([s.less], [u.most])", "signed words would meet"),
        ("[s.less] = [s.less] AND array_has_any([u.most], [u.most])", "true"),
    ])
    .await;
}

#[tokio::test]
async fn no_cast_takes_bytes_for_text_or_text_for_bytes() {
    let (as_text, as_bytes) = ("take its bytes for text", "bytes of its characters");
    expect(&[
        ("TRY_CAST(to_address(word) AS TEXT)", as_text),
        ("topics[1]::TEXT", as_text),
        ("[s.less]::TEXT[]", as_text),
        ("s::TEXT", as_text),
        ("(map {'k': s.less})['k']::TEXT", "-1"),
        ("arrays_zip([s.less], [n])[1]['1']::TEXT", "-1"),
        ("arrow_cast(s.less, 'Utf8')", "-1"),
        ("low::BYTEA", as_bytes),
        ("'$digits'::BYTEA", as_bytes),
        ("arrow_cast('$low', 'Binary')", as_bytes),
        ("('Swap'::BYTEA)::TEXT = unhex(encode(label, 'hex'))::TEXT", "true"),
    ])
    .await;
}

#[tokio::test]
async fn an_amount_is_compared_with_a_double_by_its_exact_value() {
    let (above, text) = ("'+1000000000000000001' || substr(label, 9)", "substr(label, 9) || ");
    expect(&[
        (&format!("{above} > 1e18 AND {above} <> 1e18"), "true"),
        (&format!("{above} = '1000000000000000001'::DOUBLE AND {above} < 2e18"), "true"),
        (&format!("{text}'0.2' BETWEEN 0.5 AND 10"), "false"),
        (&format!("{text}'-0.25' BETWEEN -0.3 AND -0.2 AND {text}'-0.25' > -0.251"), "true"),
        (&format!("{text}'1e-3' = 0.001 AND {text}'0.10' = 0.1 AND {text}'2e-3' < 0.01"), "true"),
        (&format!("{text}'+1e100' < 1e200 AND {text}'-1e100' > -1e200"), "true"),
        (&format!("nullif(to_uint256({above}), 1e18) IS NULL"), "false"),
        (&format!("nullif({above}, 1e18) IS NULL"), "false"),
        ("nullif(to_uint256(n), 1e3)", "null"),
        ("1 / nullif(to_uint256(n), 0.0)", "0.001"),
    ])
    .await;
}

#[tokio::test]
async fn a_piece_of_hex_is_found_in_any_case_however_it_is_made() {
    expect(&[
        ("low LIKE '%' || '$digits' || '%'", "true"),
        ("contains(low, substr('$mixed', 3)) AND ends_with(low, substr(mixed, 9))", "true"),
        ("substr(low, 3, 8) IN ('C02AAA39', '70876543', NULL)", "true"),
        ("CASE substr(low, 3, 8) WHEN 'Swap' THEN 1 WHEN 'C02AAA39' THEN 2 END", "2"),
        ("substr(low, 3, 8) = substr(mixed, 3, 8)", "true"),
        ("label IN ('C02AAA39', 'swap') OR label LIKE lower(label) || '%'", "false"),
    ])
    .await;
}

#[tokio::test]
async fn a_try_cast_gives_no_nulls_for_an_address_under_any_name() {
    expect(&[
        ("TRY_CAST(short AS TEXT)", "would be null"),
        ("TRY_CAST([substr(word, 1, 32)] AS TEXT[])", "would be null"),
        ("TRY_CAST(unhex(hex(short)) AS TEXT)", "null"),
    ])
    .await;
}

/// The last of these words, as bare hex, read beside the others.
async fn read_bare(words: &str) -> String {
    let sql = format!("SELECT to_int256(x) < 0 FROM (SELECT unnest([{words}]) AS x)");
    answer(&session(), &sql.replace("$least", &format!("'{:0<64}'", 8))).await
}

#[tokio::test]
async fn decimal_digits_among_words_of_bare_hex_are_not_read_as_decimal() {
    assert!(read_bare("lpad('1', 64, '0'), $least").await.contains("a decimal or a hex"));
}

#[tokio::test]
async fn sixty_four_digits_are_read_only_if_their_base_is_known() {
    for unclear in ["'1e05'", "$least", "'12', $least"] {
        assert!(read_bare(unclear).await.contains("a decimal or a hex"), "{unclear}");
    }
    let made = "to_uint256('+' || $least)::TEXT";
    let patched = format!("coalesce({made}, '0'), 7::TEXT");
    for decimal in [made, &patched, "'+' || $least", "'1e+05'", "'1e5'"] {
        assert!(read_bare(decimal).await.split(' ').all(|it| it == "false"), "{decimal}");
    }
    assert_eq!(read_bare("substr('0xa9059cbb' || $least, 11, 64)").await, "true");
    let text = "rpad('8', n - 936, '0')";
    let made = format!("uint256_to_text(to_uint256('+' || {text}))");
    for form in [
        "#::DOUBLE > 7e63",
        "TRY_CAST(# AS DOUBLE) < 9e63",
        "([#]::DOUBLE[])[1] < 9e63",
        "# < 9e63",
    ] {
        expect(&[
            (&form.replace('#', text), "a decimal or a hex"),
            (&form.replace('#', &made), "true"),
        ])
        .await;
    }
    let digits = format!("{:0<64}", 8);
    expect(&[
        (&format!("to_int256('0x{digits}') < 0"), "true"),
        (&format!("to_uint256(n) < {digits}"), "true"),
    ])
    .await;
}

#[tokio::test]
async fn a_conversion_reads_digits_only_if_their_base_is_known() {
    let text = |digits: usize| format!("rpad('1', n - {}, '0')", 1000 - digits);
    for function in ["uint256_to_text", "int256_to_text", "uint256_to_double", "int256_to_decimal"]
    {
        for unclear in [text(64), format!("'{:0<64}'", 1)] {
            expect(&[(&format!("{function}({unclear})"), "a decimal or a hex")]).await;
        }
    }
    for digits in [1, 4, 63, 64, 65] {
        let (text, number) = (text(digits), format!("{:0<digits$}", 1));
        expect(&[
            (&format!("uint256_to_text('+' || {text})"), &number),
            (&format!("int256_to_text('-' || {text})"), &format!("-{number}")),
            (&format!("uint256_to_text('-' || {text})"), "out of range"),
        ])
        .await;
    }
    expect(&[
        (&format!("uint256_to_double('0x' || {}) = power(2.0, 252)", text(64)), "true"),
        ("uint256_to_text(lpad('10', n - 936, '0'))", "16"),
        ("int256_to_text(repeat('f', n - 936))", "-1"),
        ("int256_to_text('+' || rpad('6', n - 923, '0'))", "out of range"),
        (&format!("u.most = {}", text(64)), "compared with the text"),
    ])
    .await;
}

#[tokio::test]
async fn hex_text_is_cast_to_a_number_at_any_depth() {
    expect_true(&[
        "TRY_CAST([amount, 'x', NULL] AS BIGINT[]) = [1000, NULL, NULL]",
        "([[amount]]::DECIMAL(38, 0)[][])[1][1] = 1000",
        "TRY_CAST({'a': amount, 'b': amount} AS STRUCT<b TEXT, a BIGINT>)['a'] = 1000",
        "TRY_CAST({'a': amount, 'b': amount} AS STRUCT<b TEXT, a BIGINT>)['b'] LIKE '0x3e8'",
    ])
    .await;
}

#[tokio::test]
async fn the_zero_address_may_be_written_short() {
    let zero = "('0x' || repeat('0', n / 25))";
    expect_true(&[
        &format!("{zero} = '0x0'"),
        &format!("{zero} IN ('0x0', '$low')"),
        &format!("array_has([low, {zero}], '0x0')"),
        "low <> '0x0'",
        &format!("unhex({zero}) = 0x0 AND unhex({zero}) IN (0x00, $low) AND short <> 0x0"),
    ])
    .await;
}

#[tokio::test]
async fn a_word_equals_itself_without_its_leading_zeros() {
    for digits in [63, 62, 61, 50] {
        let digits = format!("{:c<digits$}", 4);
        let (short, padded) = (format!("'0x{digits}'"), format!("'0x{digits:0>64}'"));
        let stored = |text: &str| format!("({text} || substr(label, 9))");
        expect_true(&[
            &format!("{0} = {short} AND {0} = {padded}", stored(&short)),
            &format!("{} IN ({}, '$low')", stored(&padded), short.replace('c', "C")),
            &format!("hex(unhex({})) = {padded}", stored(&short)),
            &format!("{} <> {}", stored(&padded), short.replace('4', "5")),
        ])
        .await;
    }
    expect(&[(&format!("long = '{}'", &PADDED[..65]), "63 hex digits")]).await;
}

#[tokio::test]
async fn a_quantity_is_read_in_any_width() {
    let text = |digits: &str| format!("('{digits}' || substr(label, 9))");
    let node = text("0xde0b6b3a7640000");
    let sixteen = format!("unhex({})", text("00000000000000000de0b6b3a7640000"));
    for ether in [&node, &format!("unhex({node})"), &sixteen, "(n * 1000000000000000)::TEXT"] {
        expect(&[
            (&format!("uint256_to_decimal({ether}, 18)"), "1.000000000000000000"),
            (&format!("int256_to_text({ether})"), "1000000000000000000"),
            (&format!("uint256_to_double({ether})"), "1e18"),
        ])
        .await;
    }
    let (byte, number) = (format!("unhex({})", text("c8")), "to_uint256(n / 5)");
    let two_signs = "a positive or a negative";
    expect(&[
        (&format!("{sixteen} = 0x0de0b6b3a7640000 AND {sixteen} = to_uint256(1e18)"), "true"),
        (&format!("{byte} IN ({number}) AND ones || ones <> {number}"), "true"),
        (&format!("array_has([{byte}], {number}) AND array_has([{number}], {byte})"), "true"),
        (&format!("to_int256({byte})"), two_signs),
        (&format!("int256_to_double({byte})"), two_signs),
        (&format!("{byte} = s.less"), two_signs),
        (&format!("to_int256(to_uint256({byte}))::TEXT"), "200"),
        (&format!("to_int256(substr({byte}, 1, 1))::TEXT"), "-56"),
        (&format!("uint256_to_text({})", text("1000")), "a decimal or a hex"),
        (&format!("uint256_to_text({})", text("none")), "null"),
        // A word that ends early is no quantity.
        ("uint256_to_text(substr(ones, 5, 32))", "null"),
        ("uint256_to_text('0x' || substr(long, 11, 64))", "null"),
    ])
    .await;
    let (a, b) =
        (format!("(SELECT {byte} AS k FROM t) a"), format!("(SELECT {number} AS k FROM t) b"));
    for from in [
        format!("{a} JOIN {b} USING (k)"),
        format!("{b} WHERE (SELECT count(*) FROM {a} WHERE a.k = b.k) = 1"),
    ] {
        assert_eq!(answer(&table().await, &format!("SELECT count(*) FROM {from}")).await, "1");
    }
}

#[tokio::test]
async fn every_spelling_of_an_item_is_taken_out_of_a_list() {
    let list = "[mixed, label, long, low]";
    expect(&[
        (&format!("array_remove_all({list}, bare)"), "[Swap]"),
        (&format!("array_except({list}, [bare, 'x'])"), "[Swap]"),
        (&format!("array_replace_all({list}, '$low', '-')"), "[-, Swap, -, -]"),
        (&format!("array_replace_n({list}, low, '-', 2)[1:3]"), "[-, Swap, -]"),
        (&format!("array_remove_n({list}, low, 2)[1]"), "Swap"),
        (&format!("array_remove_n({list}, low, 1)[2] LIKE long"), "true"),
        (&format!("array_replace_n({list}, low, '-', 1)[3] LIKE long"), "true"),
        (&format!("array_remove({list}, low)[2] LIKE long"), "true"),
        (&format!("array_remove_all({list}, 'Swap')[1] ~ '^0xC02'"), "true"),
        ("array_remove_all([[mixed], [label], [long]], [low])", "[[Swap]]"),
        ("cardinality(array_remove_all([short, word, ones], word))", "1"),
    ])
    .await;
}

#[tokio::test]
async fn several_digits_are_decimal_only_if_that_is_known() {
    let (unclear, stored) = ("a decimal or a hex", "('12' || substr(label, 9))");
    for text in [
        stored,
        "(' 12' || substr(label, 9))",
        "right(hex(unhex('0x0012')), 2)",
        "left(n::TEXT, 2)",
        "((n / 1000)::TEXT || (n / 500)::TEXT)",
        &format!("coalesce({stored}, n::TEXT)"),
        &format!("substr('0x' || {stored}, 3, 64)"),
    ] {
        for form in [
            "to_uint256(#)",
            "#::INT256",
            "# > 15",
            "# IN (12, 18)",
            "# < 1.5e1",
            "# < 15::DECIMAL(9, 2)",
        ] {
            expect(&[(&form.replace('#', text), unclear)]).await;
        }
    }
    expect(&[
        (&format!("{stored} BETWEEN 11 AND 19 AND {stored} <> 5 AND 1e18 > {stored}"), "true"),
        ("to_uint256('12')::TEXT", "12"),
        (&format!("to_uint256('{:0<50}') > 1e48", 1), "true"),
        ("to_uint256(coalesce(trim(n::TEXT), '0'))::TEXT", "1000"),
        ("to_uint256(([n]::TEXT[])[1])::TEXT", "1000"),
        ("to_uint256('007' || substr(label, 9))::TEXT", "7"),
        (&format!("to_uint256('0x' || {stored})::TEXT"), "18"),
        (&format!("to_uint256('+' || {stored})::TEXT"), "12"),
        (&format!("to_int256('+' || '-' || {stored})::TEXT"), "-12"),
        ("to_uint256('ff' || substr(label, 9))", "write `'0x' || x` for hex"),
        (&format!("{stored}::INT"), "12"),
    ])
    .await;
}

#[tokio::test]
async fn a_piece_of_hex_is_not_cast_as_decimal() {
    let hex = "hex(unhex('0x0012' || substr(label, 9)))";
    for piece in [
        "right(#, 2)",
        "substr(#, 3)",
        "ltrim(substr(#, 3), '0')",
        "ltrim(upper(#), '0X')",
        "replace(#, '0x', '')",
        "split_part(#, 'x', 2)",
        "regexp_replace(#, '^0x0*', '')",
        "string_to_array(#, 'x')[2]",
        "substr(#, 3, 2) || substr(#, 5, 2)",
        "concat('00', right(#, 2))",
        "right(substr(#, 3, 64), 2)",
        "right(coalesce(#, label), 2)",
        "right('0x' || right(#, 2), 2)",
        "CASE WHEN n > 0 THEN right(#, 2) ELSE '0' END",
        "encode(unhex(#), 'hex')",
    ] {
        let piece = format!("({})", piece.replace('#', hex));
        let refusal = "is hex without `0x`";
        expect(&[
            (&format!("{piece}::BIGINT"), refusal),
            (&format!("TRY_CAST({piece} AS DOUBLE)"), refusal),
            (&format!("[{piece}]::DECIMAL(38, 0)[]"), refusal),
            (&format!("('0x' || {piece})::BIGINT"), "18"),
            (&format!("('+' || {piece})::DECIMAL(38, 0)"), "12"),
        ])
        .await;
    }
    expect(&[
        (&format!("{hex}::BIGINT + left({hex}, 6)::BIGINT + length({hex})::BIGINT"), "42"),
        (&format!("split_part(n || '-' || {hex}, '-', 1)::BIGINT"), "1000"),
        ("substr(hex(word), 3, 64)::DOUBLE > 1e47", "true"),
    ])
    .await;
}

/// As a table's text, of which nothing is known.
fn unmarked(text: &str) -> String {
    format!("(CASE WHEN n > 0 THEN '{text}' ELSE label END)")
}

#[tokio::test]
async fn a_cast_fails_on_digits_that_were_cut_out_of_unmarked_hex() {
    let doubt = "a decimal or a hex";
    for whole in ["0x0012", "0012", "ab12", r"\x0012", "tx 0x0012", "0x7-0x12", "5-00000012"] {
        let whole = unmarked(whole);
        for piece in [
            "right(#, 2)",
            "substr(upper(#), length(#) - 1)",
            "right(right(#, 3), 2)",
            "reverse(left(reverse(#), 2))",
            "regexp_replace(#, '^.*(..)$', '\\1')",
            "regexp_match(#, '(..)$')[1]",
            "left(right(#, 2), 1) || right(#, 1)",
            "concat_ws('', left(right(#, 2), 1), right(#, 1))",
            "array_to_string([left(right(#, 2), 1), right(#, 1)], '')",
            "coalesce(right(#, 2), '0')",
            "CASE WHEN n < 0 THEN hex(short) ELSE right(#, 2) END",
            "(SELECT max(right(#, 2)) FROM t)",
            "(WITH a AS (SELECT right(#, 2) AS p FROM t GROUP BY 1) SELECT max(p) FROM a)",
            "(SELECT max(p) FROM (SELECT unnest([right(#, 2)]) AS p FROM t UNION SELECT '0'))",
        ] {
            let piece = format!("({})", piece.replace('#', &whole));
            expect(&[
                (&format!("{piece}::BIGINT"), doubt),
                (&format!("TRY_CAST({piece} AS DOUBLE)"), doubt),
                (&format!("[{piece}]::INT[]"), doubt),
                (&format!("('0x' || {piece})::BIGINT"), "18"),
                (&format!("('+' || {piece})::BIGINT"), "12"),
            ])
            .await;
        }
    }
    let rounds = "WITH RECURSIVE r AS (SELECT label AS p, 0 AS i, 0 AS v FROM t UNION ALL \
                  SELECT right(CASE WHEN i >= 0 THEN '0x0012' ELSE p END, 2), i + 1, TRY_CAST(p AS INT) FROM r \
                  WHERE i < 2) SELECT max(v) FROM r";
    assert!(answer(&table().await, rounds).await.contains(doubt));
    expect(&[("coalesce(substr('0012' || substr(label, 9), 3, 64), '0')::INT", doubt)]).await;
}

#[tokio::test]
async fn a_cast_takes_the_pieces_that_owe_nothing_to_hex() {
    for (whole, piece, expected) in [
        ("2024-10-01", "substr(#, 1, 4)", "2024"),
        ("2024-10-01", "substr(#, 3, 2)", "24"),
        ("2020-10-20T12:30:00Z", "substr(#, 12, 2)", "12"),
        ("2024-10-01", "replace(#, '-', '')", "20241001"),
        ("12_0_3", "split_part(#, '_', 1)", "12"),
        ("12", "split_part(#, '_', 1)", "12"),
        ("0xab12cd-12", "split_part(#, '-', 2)", "12"),
        ("0xab12cd-12", "substr(#, 10)", "12"),
        ("0xab12cd-12", "regexp_match(#, '-(.*)')[1]", "12"),
        ("0xab12cd-34", "replace(#, '0xab12cd-', '')", "34"),
        ("1,234,567", "replace(#, ',', '')", "1234567"),
        ("1234", "replace(#, ',', '')", "1234"),
        ("12", "lpad(#, 4, '0')", "12"),
        ("[123456789]", "substr(#, 2, 9)", "123456789"),
        ("0x0001", "right(#, 2)", "1"),
        ("12", "split_part('0xab-' || #, '-', 2)", "12"),
        ("", "left(left(n::TEXT, 3), 2) || #", "10"),
        ("", "left(to_char(DATE '2024-10-01', '%Y%m%d'), 4) || #", "2024"),
    ] {
        let piece = piece.replace('#', &unmarked(whole));
        let later = format!("(SELECT max(p::BIGINT) FROM (SELECT {piece} AS p FROM t))");
        expect(&[(&format!("({piece})::BIGINT"), expected), (&later, expected)]).await;
    }
}

#[tokio::test]
async fn words_take_masks_and_shifts_and_bytes_are_reversed() {
    let (range, packed) = ("is out of range", "((to_uint256(n) << 160) | 4660)");
    expect(&[
        (&format!("({packed} >> 160)::INT"), "1000"),
        (&format!("({packed} & 65535)::INT + ({packed} & 0xff)::INT"), "4712"),
        (&format!("({packed} & (power(2, 160) - 1))::INT"), "4660"),
        ("(u.most & 340282366920938463463374607431768211455) >> 127 = 1", "true"),
        ("(u.most XOR (u.most - 5))::INT", "5"),
        ("((s.less * 7) >> 1)::INT", "-4"),
        ("((s.less << 8) & -3)::INT + (s.less & 255)::INT", "-1"),
        ("u.most << 1", range),
        ("u.most >> 256", range),
        ("u.most >> -1", range),
        ("ones & 255", "not known to be a signed"),
        ("to_uint256(reverse(substr(short, 1, 2)))::INT", "10944"),
        ("to_int256(reverse(substr(short, 1, 1)))::INT", "-64"),
    ])
    .await;
}

#[tokio::test]
async fn an_address_may_have_spaces_around_it_or_the_prefix_of_postgresql() {
    for spelt in ["' ' || low", "mixed || chr(9)", "bare || chr(160)", r"'\x' || bare"] {
        let spelt = format!("({spelt})");
        expect_true(&[
            &format!("to_address({spelt}) = short AND unhex({spelt}) = short"),
            &format!("{spelt} = low AND {spelt} = '$mixed' AND {spelt} IN (long, label)"),
            &format!("array_has([{spelt}], low)"),
            &format!(
                "(SELECT count(*) FROM t a JOIN (SELECT {spelt} AS low FROM t) b USING (low)) = 1"
            ),
        ])
        .await;
    }
    expect_true(&[
        r"to_uint256('\x' || substr(amount, 3)) = 1000 AND uint256_to_double(' ' || amount) = 1000",
        "label <> label || ' '",
    ])
    .await;
}

#[tokio::test]
async fn the_hint_for_short_bytes_keeps_their_sign() {
    let (session, half) = (table().await, "substr(ones, 1, 16)");
    for (value, hint) in [
        ("int256_to_decimal(#)", "put it in `to_int256"),
        ("int256_to_text(#)", "put it in `to_int256"),
        ("uint256_to_double(#)", "put it in `to_uint256"),
        ("# < to_int256(n)", "`to_int256(x)` reads fewer with a sign"),
    ] {
        let sql = format!("SELECT {} FROM t", value.replace('#', half));
        let refusal = refusal(&session, &sql).await;
        assert!(refusal.contains(hint), "{refusal}");
    }
    expect(&[(&format!("int256_to_decimal(to_int256({half}))"), "-1")]).await;
}
