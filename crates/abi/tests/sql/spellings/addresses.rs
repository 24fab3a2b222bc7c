//! An address, or a piece of hex, is found in any spelling.

use super::*;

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
