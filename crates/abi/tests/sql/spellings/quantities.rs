//! A number keeps its value as hex text, as bytes and as a word of any width.

use super::*;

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
