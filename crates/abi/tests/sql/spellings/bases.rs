//! Digits are read as decimal or as hex only if their base is known.

use super::*;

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
async fn a_cast_that_the_planner_adds_takes_no_hex_for_decimal() {
    let word = "'0x' || lpad(to_hex(n - 982), 64, '0')";
    let source = format!(
        "(SELECT lower(it) AS data, whole FROM (SELECT unnest([{word}, label]) AS it, (n - 982)::TEXT AS whole FROM t) WHERE it <> 'Swap')"
    );
    let session = table().await;
    session
        .register_batch("calls", query(&session, &format!("SELECT * FROM {source} c")).await)
        .unwrap();
    for shape in [
        "coalesce(#, 0)",
        "nullif(#, 0)",
        "greatest(#, 0)",
        "CAST(least(#, 99.5) AS INT)",
        "[#, 0][1]",
        "array_append([#], 0)[1]",
        "coalesce([#], [0])[1]",
        "coalesce(named_struct('a', #), named_struct('a', 0))['a']",
        "18 * CAST(array_has([#], 18) AS INT)",
        "18 * CAST([#] = [18] AS INT)",
    ] {
        for (text, expected) in [
            ("substr(data, 3, 64)", "a decimal or a hex"),
            ("right(data, 2)", "a decimal or a hex"),
            ("'0x' || right(data, 2)", "18"),
            ("whole", "18"),
        ] {
            let sql = format!("SELECT {} FROM calls", shape.replace('#', text));
            let got = answer(&session, &sql).await;
            assert!(
                if expected == "18" { got == expected } else { got.contains(expected) },
                "{sql}: {got}"
            );
        }
    }
}

#[tokio::test]
async fn a_padded_number_is_not_read_as_a_word_of_hex() {
    let zeros = "0".repeat(64);
    for padded in [
        "lpad(n::TEXT, 64, '0')".to_owned(),
        "lpad('0', 32, '0') || lpad(n::TEXT, 32, '0')".to_owned(),
        "right(repeat('0', 64) || n::TEXT, 64)".to_owned(),
        format!("right('{zeros}' || n::TEXT, 64)"),
    ] {
        expect(&[
            (&format!("CAST({padded} AS BIGINT)"), "a decimal or a hex"),
            (&format!("to_uint256({padded})"), "a decimal or a hex"),
            (&format!("CAST('+' || {padded} AS BIGINT)"), "1000"),
            (&format!("CAST(right({padded}, 9) AS BIGINT)"), "1000"),
            (&format!("coalesce({padded}, 0)"), "1000"),
        ])
        .await;
    }
}

#[tokio::test]
async fn a_word_of_zeros_and_the_digits_of_a_date_raise_no_doubt() {
    let session = session();
    let calls = "SELECT lpad('12', 64, '0') AS word, '20241001' AS day";
    session.register_batch("calls", query(&session, calls).await).unwrap();
    let parts = "substr(day, 5, 2), substr(day, 7, 2)";
    for (value, expected) in [
        ("to_uint256(coalesce(word, repeat('0', 64)))::TEXT", "18"),
        ("(CASE WHEN word = '' THEN lpad('0', 64, '0') ELSE word END)::BIGINT", "18"),
        (&format!("make_date(left(day, 4), {parts})"), "2024-10-01"),
        (&format!("make_time(left(day, 2), {parts})"), "20:10:01"),
    ] {
        assert_eq!(answer(&session, &format!("SELECT {value} FROM calls")).await, expected);
    }
}

#[tokio::test]
async fn a_maps_key_and_each_test_of_lists_take_no_hex_for_decimal() {
    let session = session();
    let calls = "SELECT '0x12' AS data, '18' AS whole, '2018-10-01' AS day";
    session.register_batch("calls", query(&session, calls).await).unwrap();
    let mut faults = Vec::new();
    for test in [
        "map([18], [true])[#]",
        "map_extract(map([18], [true]), #)[1]",
        "CASE [#] WHEN [18] THEN true END",
        "CASE [18] WHEN [#] THEN true END",
        "CASE named_struct('a', #) WHEN named_struct('a', 18) THEN true END",
        "[#] BETWEEN [18] AND [18]",
        "[#] IN ([18], [19])",
        "[#] IN (SELECT [18])",
        "[18] IN (SELECT [#] FROM calls)",
        "[18] = ANY (SELECT [#] FROM calls)",
        "[#] >= ALL (SELECT [18])",
        "# IN (SELECT 18)",
        "18 IN (SELECT # FROM calls)",
        "(SELECT max(k) = 18 FROM (SELECT # AS k FROM calls) a FULL JOIN (SELECT 18 AS k) b USING (k))",
        "(SELECT count(*) = 0 FROM (SELECT # FROM calls EXCEPT SELECT 18))",
        "(SELECT count(*) = 1 FROM (SELECT [#] AS k FROM calls) a JOIN (SELECT [18] AS k) b USING (k))",
        "(SELECT count(*) = 1 FROM (SELECT # AS k FROM calls) a JOIN (SELECT 18 AS k) b USING (k))",
        "(SELECT count(*) = 1 FROM (SELECT [#] FROM calls INTERSECT SELECT [18]))",
        "(SELECT count(*) = 1 FROM (SELECT # FROM calls INTERSECT SELECT 18))",
        "(CASE WHEN data <> '' THEN [#] ELSE [0] END)[1] = 18",
        "(SELECT bool_or(k[1] = 18) FROM (SELECT [#] AS k FROM calls UNION ALL SELECT [0]))",
    ] {
        for text in ["right(data, 2)", "('0x' || right(data, 2))", "('+' || whole)"] {
            let sql = format!("SELECT {} FROM calls", test.replace('#', text));
            let got = answer(&session, &sql).await;
            let is_right = match text.starts_with("right") {
                true => got.contains("a decimal or a hex"),
                false => got == "true",
            };
            faults.extend((!is_right).then(|| format!("{sql}: {got:.150}")));
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
    for test in ["map([18], [true])[#]", "[#] IN (SELECT [18])", "coalesce(#, 0) = 18"] {
        for text in ["whole", "substr(day, 3, 2)"] {
            let sql = format!("SELECT {} FROM calls", test.replace('#', text));
            assert_eq!(answer(&session, &sql).await, "true", "{sql}");
        }
    }
}

#[tokio::test]
async fn a_cast_of_a_choice_among_doubles_keeps_an_integers_digits() {
    let session = session();
    let fees = "SELECT 1234567890123456789 AS wei, 100 AS small, 0.29::DOUBLE AS rate, \
                NULL::BIGINT AS absent";
    session.register_batch("fees", query(&session, fees).await).unwrap();
    for (value, expected) in [
        ("CAST(coalesce(wei, 0.0) AS DECIMAL(38, 0))", "#"),
        ("CAST(coalesce(wei, 0.0) AS DECIMAL(38, 2))", "#.00"),
        ("CAST(CASE WHEN wei > 0 THEN wei ELSE 0.0 END AS BIGINT)", "#"),
        ("CAST(greatest(wei, 0.0) AS BIGINT)", "#"),
        ("CAST(least(-wei, 1e30) AS BIGINT)", "-#"),
        ("CAST(round(coalesce(absent, wei, 0.5)) AS BIGINT)", "#"),
        ("CAST(coalesce(wei, 0.0) / 7 AS DECIMAL(38, 2))", "176366841446208112.71"),
        ("TRY_CAST(nullif(wei, 0.5) AS BIGINT)", "#"),
        ("TRY_CAST(coalesce(wei, 0.5) AS INT) IS NULL", "true"),
        ("CAST(coalesce(absent, NULL, rate * absent) AS BIGINT) IS NULL", "true"),
        ("CAST(coalesce(absent, rate) AS DECIMAL(9, 2))", "0.29"),
        ("CAST(coalesce(absent, small * rate) AS BIGINT) = CAST(small * rate AS BIGINT)", "true"),
    ] {
        let got = answer(&session, &format!("SELECT ({value})::TEXT FROM fees")).await;
        assert_eq!(got, expected.replace('#', "1234567890123456789"), "{value}");
    }
    let got = answer(&session, "SELECT CAST(coalesce(wei, 0.5) AS INT) FROM fees").await;
    assert!(got.contains("Int32"), "{got}");
}

#[tokio::test]
async fn known_issue_a_cast_rounds_an_integer_that_has_become_a_double() {
    let session = session();
    let fees = query(&session, "SELECT 1234567890123456789 AS wei").await;
    session.register_batch("fees", fees).unwrap();
    for (sql, expected) in [
        (
            "CAST(x AS BIGINT) FROM (SELECT coalesce(wei, 0.0) AS x FROM fees)",
            "1234567890123456768",
        ),
        (
            "CAST(coalesce(wei::DECIMAL(38, 0), (wei % 2)::DOUBLE) AS BIGINT) FROM fees",
            "1234567890123456768",
        ),
        ("CAST(coalesce(wei, exp(wei % 2)) AS BIGINT) FROM fees", "1234567890123456768"),
        ("CAST(coalesce(wei, 0.0) - coalesce(wei - 1, 0.0) AS BIGINT) FROM fees", "0"),
    ] {
        assert_eq!(answer(&session, &format!("SELECT {sql}")).await, expected, "{sql}");
    }
}

#[tokio::test]
async fn an_integer_that_is_chosen_among_doubles_keeps_its_digits_or_fails() {
    let session = session();
    let fees = "SELECT 1234567890123456789 AS wei, 1152921504606846976::DOUBLE AS stored, \
                'inf'::DOUBLE AS endless";
    session.register_batch("fees", query(&session, fees).await).unwrap();
    let united = |a: &str, b: &str| {
        format!("(SELECT max(x) FROM (SELECT {a} AS x FROM fees UNION ALL SELECT {b}) u)")
    };
    for value in [
        "least(wei, 5e18)",
        "coalesce(wei, 0.0)",
        "nullif(wei, 0.5)",
        "CASE WHEN wei > 0 THEN wei ELSE 0.0 END",
        "CASE WHEN wei < 0 THEN 0.0 ELSE wei END",
        "least(1234567890123456789, 5e18)",
        "greatest(wei, stored, NULL, wei - 1)",
        "least(wei + 1, wei, endless)",
        "coalesce(NULL, least(wei, 5e18), stored)",
        "coalesce(wei - 1, 0.0) + 1",
    ] {
        let got = answer(&session, &format!("SELECT to_uint256({value})::TEXT FROM fees")).await;
        assert_eq!(got, "1234567890123456789", "{value}");
    }
    for (test, expected) in [
        ("to_uint256(wei) = coalesce(wei, 0.0)", "true"),
        ("to_uint256(wei) > least(wei - 1, 5e18)", "true"),
        ("to_uint256(wei) < greatest(wei, endless)", "true"),
        ("to_uint256(wei) < greatest(wei, endless) - 1", "true"),
        ("to_uint256(wei) < wei / greatest(wei, endless) + wei + 1", "true"),
        ("to_uint256(wei) = wei / endless + wei", "true"),
        ("to_uint256(wei) = wei / -endless + wei % abs(-endless)", "true"),
        ("to_uint256(wei) = wei / power(10, wei % 1000) + wei", "true"),
        ("to_uint256(wei) = 1 / (wei / (stored - stored)) + wei", "true"),
        ("to_uint256(wei) = least(wei + 1, wei / endless + wei)", "true"),
        ("to_uint256(wei) > wei - endless", "true"),
        ("to_uint256(0) = wei / greatest(wei, endless)", "true"),
        ("to_uint256(nullif(wei, wei::DOUBLE)) IS NULL", "true"),
    ] {
        assert_eq!(answer(&session, &format!("SELECT {test} FROM fees")).await, expected, "{test}");
    }
    for value in [
        "coalesce(NULL::BIGINT + wei, exp(wei % 100 / 2))",
        "array_append([0.5], wei)[2]",
        "coalesce(wei::TEXT, 0.5)",
        "coalesce(named_struct('a', wei), named_struct('a', 0.5))['a']",
        &united("wei", "0.5"),
    ] {
        let got = answer(&session, &format!("SELECT to_uint256({value})::TEXT FROM fees")).await;
        assert!(got.contains("may have been rounded"), "{value}: {got}");
    }
    // A stored double counts by its own value.
    for value in [
        "coalesce(stored, 0)",
        "coalesce(stored, wei)",
        "nullif(stored, wei)",
        "[stored][wei % 2]",
        &united("stored", "0"),
    ] {
        let got = answer(&session, &format!("SELECT to_uint256({value})::TEXT FROM fees")).await;
        assert_eq!(got, "1152921504606846976", "{value}");
    }
}
