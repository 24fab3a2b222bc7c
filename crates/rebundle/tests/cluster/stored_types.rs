//! A column that one model stores means the same to the next.

use rebundle_testkit::{Cluster, Output};

use crate::imports::write_query;

fn with_rows() -> Cluster {
    let cluster = Cluster::start("");
    let rows = "select 5 as block_number, i, arrow_cast(i * 10500 + 21000, 'UInt64') as gas, \
        arrow_cast(i * 60, 'UInt8') as small, to_int256(i * 9 - 14) as word, i * 6 + 6 as n, \
        '0x' || lpad(to_hex(i * 6 + 6), 64, '0') as text, '[' || chr(34) || 'swap' || chr(34) || ']' as args \
        from range(1, 5) r(i)";
    write_query(&cluster, "rows/x__0_to_999", rows);
    cluster.ok("import rows rows");
    cluster
}

fn run(cluster: &Cluster, sql: &str, into: &str, dialect: &str) -> Output {
    cluster.write("f.sql", sql);
    cluster.run(&format!("run f.sql --into {into} --dialect {dialect}"))
}

fn query(cluster: &Cluster, sql: &str, dialect: &str) -> Output {
    cluster.run(&format!("query --csv --dialect {dialect} \"{sql}\""))
}

const FIRST: &str = "SELECT block_number, i, gas, small, place, array_agg(place) OVER (PARTITION BY block_number ORDER BY i) AS places,
        map(ARRAY['k'], ARRAY[varbinary_to_int256(word)]) AS words, json_extract(args, '$[0]') AS kind,
        ARRAY[json_extract(args, '$[0]')] AS kinds, CAST(from_unixtime(i) AS TIMESTAMP(3)) AS seen,
        CAST(ROW(CAST(from_unixtime(i) AS TIMESTAMP(0))) AS ROW(at TIMESTAMP(0))) AS pair,
        abs(varbinary_to_int256(word)) AS size
    FROM (SELECT *, row_number() OVER (PARTITION BY block_number ORDER BY i) AS place FROM rows)";

#[test]
fn two_trino_models_give_what_one_with_a_with_gives() {
    let cluster = with_rows();
    run(&cluster, FIRST, "first", "trino").exits(0);
    run(&cluster, "SELECT * FROM first", "copy", "trino").exits(0);
    let shown = cluster.ok("table copy").stdout;
    assert!(shown.contains("decimal(20, 0) (bigint)"), "{shown}");
    let types =
        ["gas", "small", "place", "places", "words", "kind", "kinds", "seen", "pair", "size"];
    let values = [
        "place / 2",
        "gas / 21000 + gas % 1000",
        "avg(place) OVER ()",
        "sum(gas) OVER (ORDER BY place RANGE 1 PRECEDING)",
        "lag(place, 1, 0) OVER (ORDER BY gas) / 2",
        "max(place) OVER () / 3",
        "CAST(place AS VARCHAR) || format('%d', gas) || to_base(place, 2)",
        "CAST(gas AS DOUBLE) / place",
        "CAST(CAST(gas AS UINT256) * place AS VARCHAR)",
        "place IN (1, i * 2) OR place BETWEEN 4 AND gas",
        "coalesce(nullif(place, 2), -place)",
        "places[place] / 2 + reduce(places, 0, (a, b) -> a + b / 2, a -> a)",
        "TRY(small * small)",
        "CAST(max(words['k']) OVER () AS VARCHAR)",
        "CAST(size - INT256 '20' AS VARCHAR)",
        "CAST(kind AS VARCHAR) || CAST(kinds[1] AS VARCHAR)",
        "CAST(seen AS VARCHAR) || CAST(pair.at AS VARCHAR)",
    ];
    let lists = types.map(|it| format!("typeof({it})")).into_iter().chain(values.map(String::from));
    let others = [
        "SELECT place / 2 AS x, count(*) AS n FROM copy GROUP BY 1 ORDER BY 1",
        "SELECT a.place / 2 AS x FROM copy a JOIN rows b ON a.place = b.i + 1 ORDER BY 1",
        "SELECT place / 2 AS x FROM (SELECT place FROM copy UNION SELECT n FROM rows) ORDER BY 1",
        "SELECT it / 2 AS x FROM copy CROSS JOIN UNNEST(places) AS u(it) ORDER BY 1",
    ];
    let all = lists.map(|it| format!("SELECT {it} AS x FROM copy ORDER BY i"));
    let differences = all.chain(others.map(String::from)).filter_map(|second| {
        let [stored, direct] = [second.clone(), format!("WITH copy AS ({FIRST}) {second}")]
            .map(|it| query(&cluster, &it, "trino"));
        let direct = direct.exits(0).stdout;
        (stored.stdout != direct).then(|| format!("{second}: {stored:?}, not {direct:?}"))
    });
    let differences = Vec::from_iter(differences);
    assert!(differences.is_empty(), "{differences:#?}");
}

#[test]
fn a_reader_is_refreshed_when_equal_values_get_another_type() {
    let cluster = with_rows();
    run(&cluster, "SELECT block_number, gas FROM rows", "first", "default").exits(0);
    run(&cluster, "SELECT block_number, gas / 21000 AS n FROM first", "second", "trino").exits(0);
    run(&cluster, "SELECT block_number, gas FROM rows", "first", "trino").exits(0);
    cluster.ok("refresh second");
    assert_eq!(
        query(&cluster, "SELECT n FROM second ORDER BY 1", "default").stdout,
        "n\n1\n2\n2\n3\n"
    );
}

#[test]
fn a_map_keeps_its_numbers_in_the_default_dialect() {
    let cluster = with_rows();
    let first = "SELECT block_number, map(['k'], [to_int256(word)]) AS words FROM rows";
    run(&cluster, first, "first", "default").exits(0);
    let least = query(&cluster, "SELECT min(words['k'])::TEXT AS x FROM first", "default");
    assert_eq!(least.exits(0).stdout, "x\n-5\n");
}

#[test]
fn no_cast_in_the_next_model_reads_digits_in_the_wrong_base() {
    let cluster = with_rows();
    // Each is of 18, with the prefix that its hint asks for, if it needs one.
    let texts = [
        ("trino", "to_hex(substr(from_hex(substr(text, 3)), 32, 1))", "0x"),
        ("trino", "to_base(n, 16)", "0x"),
        ("trino", "lower(substr(text, 65, 2))", "0x"),
        ("trino", "TRY(split_part(text, '0000', 16))", "0x"),
        ("trino", "element_at(ARRAY[substr(text, 65)], 1)", "0x"),
        ("trino", "lpad(CAST(n AS VARCHAR), 64, '0')", "+"),
        ("trino", "format('%064d', n)", "+"),
        ("trino", "to_base(n, 10)", ""),
        ("trino", "lower(text)", ""),
        ("trino", "split_part('a:' || CAST(n AS VARCHAR), ':', 2)", ""),
        ("default", "lpad(n::TEXT, 64, '0')", "+"),
        ("default", "right(repeat('0', 64) || n::TEXT, 64)", "+"),
        ("default", "coalesce(lpad(n::TEXT, 64, '0'), args)", "+"),
        ("default", "lpad(n::TEXT, 78, '0')", ""),
    ];
    for (at, (dialect, text, prefix)) in texts.into_iter().enumerate() {
        let first = format!("SELECT block_number, {text} AS x FROM rows WHERE n = 18");
        run(&cluster, &first, &format!("t{at}"), dialect).exits(0);
        let cast = |it: &str| {
            query(&cluster, &format!("SELECT ({it})::BIGINT AS n FROM t{at}"), "default")
        };
        let read = match prefix {
            "" => cast("x"),
            _ => {
                cast("x").says("may be a decimal or a hex number");
                cast(&format!("'{prefix}' || x"))
            }
        };
        assert_eq!(read.exits(0).stdout, "n\n18\n", "{text}");
    }
}

#[test]
fn a_written_cast_stores_a_marked_decimal_as_a_bigint() {
    let cluster = with_rows();
    run(&cluster, FIRST, "first", "trino").exits(0);
    let second = "SELECT block_number, CAST(place AS BIGINT) AS n, CAST(places AS ARRAY(BIGINT)) AS all_n FROM first";
    run(&cluster, second, "second", "trino").exits(0);
    let shown = cluster.ok("table second").stdout;
    assert!(shown.contains("list<long>") && !shown.contains("decimal"), "{shown}");
    let read = query(&cluster, "SELECT n + all_n[1] AS n FROM second ORDER BY 1", "default");
    assert_eq!(read.exits(0).stdout, "n\n2\n3\n4\n5\n");
}
