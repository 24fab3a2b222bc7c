use datafusion::arrow::datatypes::{Field, Schema};

use super::*;

fn assert_verdict(meaning: u32, rest: &str, goes_on: bool) {
    assert_eq!(is_unchanged(meaning, rest), goes_on, "{rest}");
}

fn is_unchanged(meaning: u32, rest: &str) -> bool {
    let bytes = ["topic1", "data", "tx_hash"].map(|name| (name, DataType::Binary));
    let columns = [("b", DataType::Int64), ("text", DataType::Utf8)].into_iter().chain(bytes);
    let fields: Vec<_> = columns.map(|(name, ty)| Field::new(name, ty, true)).collect();
    let (language, text) = (plan::Language::Sql, format!("select {rest}"));
    let function = plan::Function { language, text, abis: Default::default() };
    let sources = [Schema::new(fields).into()];
    let verdict = require_unchanged(&function, meaning, &sources);
    assert_eq!(oldest(&function, &sources) <= meaning, verdict.is_ok(), "{rest}: {verdict:?}");
    verdict.is_ok()
}

#[test]
fn a_run_of_0_4_0_stops_only_at_a_form_that_has_changed() {
    for (rest, goes_on) in [
        ("* from t join t u using (b) where text = '0x0'", true),
        ("b, count(u.text) from t left join t u using (b) group by b", true),
        ("u.b, count(*) from t left join t u using (b) group by t.b, u.b", true),
        ("u.b, count(*) from t left join t u using (b) group by b, u.b", false),
        ("b::float(53), [b]::float[] from t", true),
        ("[b]::float(53)[] from t", false),
        ("b, u.text from t left join t u using (b) where u.b is null and b > 1", true),
        ("b::text as b, sum(b) from t group by 1 order by b, sum(b), 2", true),
        ("sum(b)::text from t group by text order by sum(b)", false),
        ("b, count(u.b) from t left join t u using (b) group by b order by -b", true),
        ("u.b from t left join t u using (b) order by -b", false),
        ("median(b), median(text::double) from t", true),
        ("median(b - 50000) from t", false),
        ("median(text::decimal) from t", false),
        ("array_remove_n(l, text, 1) from t", false),
    ] {
        assert_verdict(2, rest, goes_on);
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_run_of_0_3_0_stops_if_its_data_may_have_a_short_zero() {
    let rest = format!("b from t where text = '0x{}'", "00".repeat(20));
    assert!(!is_unchanged(1, &rest), "known issue: `text` may be `0x0`");
}

#[test]
fn a_run_of_0_3_0_stops_only_at_a_form_that_has_changed() {
    for (rest, goes_on) in [
        ("b, substr(text, -2), ifnull(b, 0) from t where text = 'x' limit 1", true),
        ("b from t -- all\rwhere b > 1", true),
        ("b, t.* from t join t u using (b)", true),
        ("* from t join t u using (b)", false),
        ("* from t v, (t natural join t u)", false),
        ("unnest(l), unnest(m) from t", true),
        ("unnest(l), unnest(l::double[]) from t", false),
        ("to_timestamp(b) from t", true),
        ("to_timestamp(text, '%F %H') from t", false),
        ("percentile_cont(0.9) within group (order by b) from t", false),
        ("text::decimal(38, 0), (b + 1)::numeric, 1.5::decimal from t", true),
        ("(b / 1e6)::decimal(38, 18) from t", false),
        ("text::decimal from (select 0.1 as text from t)", false),
        ("b from t where text = '0x0'", false),
        ("array_remove_all(l, text) from t", false),
        ("try_cast(l as bigint[]) from t", false),
        ("b from t join lateral (select t.b) u using (b)", false),
        ("arrow_cast(b / 1e6, 'Decimal128(38, 18)') from t", false),
        ("unnest([b in (select 1)]), unnest([b in (select 2)]) from t", false),
        ("b::decimal from (select b from t union all select 0.1)", false),
        ("b::decimal from (select 0.1) u(b)", false),
        ("b::decimal from (select * replace (0.1 as b) from t)", false),
        ("cast_to_type(b / 1e6, 1::decimal) from t", false),
        ("\"log\"(b) from t", false),
        ("b from t where text = E'0x0'", false),
        ("b from t where b < 1e18", true),
        ("b from t where b < 1e38", false),
    ] {
        assert_verdict(1, rest, goes_on);
    }
    assert_verdict(0, "* from t join t u using (b)", false);
}

#[test]
fn only_listed_forms_go_on() {
    let (word, address) = ("ab".repeat(32), "ab".repeat(20));
    let decoding = |columns: &str| {
        let call = "decode_call('f(int128 signedOne, uint256 plain)', topic1)";
        format!("b, {columns} from (select *, {call} as e from t) where e is not null")
    };
    for (rest, goes_on) in [
        ("b * 2 as b, 'fixed' as v from t where b % 2 = 0", true),
        ("b, sum(n) as n from (select b, b + 1 as n from t) group by 1 having count(*) > 1", true),
        (&format!("b, hex(topic1) from t where topic1 = 0x{word}"), true),
        (
            "b, e['to'] from (select b, decode_call('f(address to)', topic1) as e from t) where e is not null",
            true,
        ),
        ("b, case when b > 1 then b else 0 end from t join t u using (b)", true),
        (&format!("b from t where topic1 = 0x{address}"), false),
        ("b, to_address(topic1), uint256_to_decimal(topic1, 18) from t", true),
        (&decoding("int256_to_double(e.signed_one), uint256_to_text(e.plain)"), true),
        (&decoding("int256_to_text(e.plain)"), false),
        (&decoding("uint256_to_text(e.signed_one)"), false),
        ("b, uint256_to_text(text) from t", false),
        ("b, substr(text, -2) from t", false),
        ("b, ifnull(b, 0) from t", false),
        ("b, 1_000 from t", false),
        ("b from t where text = '0xAB'", false),
        ("b, max(n) from (select b, topic1 as n from t) group by 1", false),
        ("b from (select text as b from t) where b = 1", false),
        ("b, (select max(b) from t) from t", false),
        ("b, cast(text as bigint) from t", false),
        ("distinct on (1) b from t", false),
        ("b from t -- all\r\nwhere b > 1\r\n", true),
        ("b from t -- all\rwhere b > 1", false),
        ("l.b, l.tx.value from t l join t u using (tx_hash) order by l.b + 1", true),
        ("l.b, l.tx.value from t l join t tx using (b)", false),
        ("l.b, l.tx.value['x'] from t l join t tx using (b)", false),
        ("b from t where tx.b = 1", false),
        ("b % 7 as b from t order by b", true),
        ("b % 7 as b from t order by b % 7", false),
        ("distinct -b as b from t order by -b", false),
        ("b, count(*) over () from t group by b order by b limit 2", false),
        ("* from (select abs(b) as b from t group by b order by b limit 2)", false),
        ("b, power(10, b) from t", false),
        ("t.b from t join t u on t.data = u.data", false),
        ("t.b from t join t u using (data)", false),
        (&format!("b from t where tx_hash = 0x{address:0>64}"), false),
    ] {
        assert_verdict(0, rest, goes_on);
    }
}
