//! A change to a table that is read whole has only those bundles computed that looked for what changed.

use object_store::ObjectStoreExt;
use rebundle_model::api::refresh::Refreshed;
use rebundle_model::api::tables::TableDetail;
use rebundle_model::{BundleId, layout};
use rebundle_testkit::{Cluster, python};

const BY_MINUTE: &str = ", p.price as n from swaps s left join prices p \
    on p.minute = date_trunc('minute', s.time) and p.token = s.token";
const AS_OF: &str = ", p.price as n from swaps s asof join prices p \
    match_condition (s.time >= p.minute) on s.token = p.token";
const TOKENS: &str = ", k.decimals as n from swaps s left join tokens k using (token)";

fn import(cluster: &Cluster, table: &str, rows: &str, options: &str) {
    let file =
        format!("{}/{table}.parquet", "x".repeat(cluster.path("").read_dir().unwrap().count()));
    std::fs::create_dir(cluster.path(&file).parent().unwrap()).unwrap();
    cluster.ok(&format!("query \"{rows}\" --out {file}"));
    cluster.ok(&format!("import {table} {file} {options}"));
}

/// A block takes 12 s. Block 3,500 has a token, and 7,500 a pool, that only a later day lists.
fn swaps(cluster: &Cluster, start: u64, end: u64, options: &str) {
    let rows = format!(
        "select value as block_number, to_timestamp_millis(value * 12000) as time, \
         if(value = 3500, 77, value % 5) as token, if(value = 7500, 2050, value / 10 - value % 7) as pool \
         from range({start}, {end})"
    );
    import(cluster, "swaps", &rows, &format!("--blocks {start}:{end} {options}"));
}

fn pools(cluster: &Cluster, start: u64, end: u64, options: &str) {
    let rows = format!(
        "select value as block_number, value / 10 as pool, value % 9 as fee from range({start}, {end}, 10)"
    );
    import(cluster, "created", &rows, &format!("--blocks {start}:{end} {options}"));
}

fn prices(minutes: (u64, u64), tokens: u64) -> String {
    let [start, end] = [minutes.0, minutes.1].map(|it| it * tokens);
    format!(
        "select to_timestamp_millis(value / {tokens} * 60000) as minute, value % {tokens} as token, \
         value % 1001 as price from range({start}, {end})"
    )
}

fn tokens(cluster: &Cluster, rows: &str, options: &str) {
    let rows = format!("select * from (values {rows}) v(token, decimals)");
    import(cluster, "tokens", &rows, &format!("--lookup {options}"));
}

fn sql(rest: &str) -> String {
    format!("select s.block_number{rest}")
}

fn run(cluster: &Cluster, functions: &[(&str, &str)]) {
    for (table, rest) in functions {
        cluster.write("f.sql", sql(rest));
        cluster.ok(&format!("run f.sql --into {table}"));
    }
}

/// Gives each table in which bundles were computed, with their number. All end up with one query's rows.
fn refresh(cluster: &Cluster, functions: &[(&str, &str)]) -> String {
    let Refreshed { tables, .. } = cluster.json("refresh swaps --downstream");
    let differences = functions.iter().flat_map(|(table, rest)| {
        let [made, due] = [table.to_string(), format!("({})", sql(rest))];
        [(&made, &due), (&due, &made)].map(|(a, b)| {
            format!("select '{table}' from (select * from {a} except select * from {b})")
        })
    });
    let differences = Vec::from_iter(differences).join(" union ");
    let wrong = cluster.ok(&format!("query --csv \"{differences}\"")).stdout;
    assert!(wrong.lines().count() <= 1, "{wrong}");
    let computed = tables.iter().filter(|it| it.bundles > 0);
    Vec::from_iter(computed.map(|it| format!("{} {}", it.table, it.bundles))).join(", ")
}

#[test]
fn a_days_new_pools_tokens_and_prices_remake_only_the_old_bundles_that_they_change() {
    let cluster = Cluster::start(&format!("--python {}", python()));
    swaps(&cluster, 0, 20_000, "");
    pools(&cluster, 0, 20_000, "");
    tokens(&cluster, "(0, 18), (1, 6), (2, 8)", "");
    // They lag the chain by ten minutes.
    import(&cluster, "prices", &prices((0, 3990), 5), "--lookup");
    run(&cluster, &[("pools", ", pool, fee from created s")]);
    let functions = [
        ("as_of", AS_OF),
        ("by_minute", BY_MINUTE),
        ("pooled", ", p.fee as n from swaps s join pools p using (pool)"),
        ("units", TOKENS),
        ("unlisted", ", token as n from swaps s where token not in (select token from tokens)"),
        ("via_python", TOKENS),
    ];
    run(&cluster, &functions[..5]);
    cluster
        .write("f.py", format!("SOURCE = {:?}\ndef transform(batch): return batch", sql(TOKENS)));
    cluster.ok("run f.py --into via_python --unique block_number --check 'block_number >= 0'");

    swaps(&cluster, 20_000, 21_000, "--append");
    pools(&cluster, 20_000, 21_000, "--append");
    tokens(&cluster, "(77, 9), (78, 9)", "--append");
    import(&cluster, "prices", &prices((3990, 4190), 5), "--append");
    // The new bundle, and one old one.
    let computed = "as_of 2, by_minute 2, pools 1, units 2, unlisted 2, via_python 2, pooled 2";
    assert_eq!(refresh(&cluster, &functions), computed);
    assert_eq!(refresh(&cluster, &functions), "");

    // Token 1 loses the prices of bundles 5 to 7, and then the last one before them is corrected.
    let gap = format!(
        "{} where value % 5 <> 1 or value / 5 not between 1000 and 1599",
        prices((0, 4190), 5)
    );
    import(&cluster, "prices", &gap, "--replace");
    assert_eq!(refresh(&cluster, &functions), "as_of 3, by_minute 3");
    import(
        &cluster,
        "prices",
        &gap.replace("value % 1001", "if(value = 4996, -1, value % 1001)"),
        "",
    );
    assert_eq!(refresh(&cluster, &functions), "as_of 4, by_minute 1");
}

#[test]
fn prices_that_are_too_many_to_index_are_compared_by_the_files_that_a_bundle_reaches() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    swaps(&cluster, 0, 3000, "");
    import(&cluster, "prices", &prices((0, 590), 5), "--lookup");
    import(&cluster, "prices", &prices((1000, 2001), 10_000), "--append");
    let functions = [("as_of", AS_OF), ("by_minute", BY_MINUTE)];
    run(&cluster, &functions);
    import(&cluster, "prices", &prices((590, 1000), 5), "--append");
    assert_eq!(super::computed(&cluster, "refresh swaps --downstream"), "as_of 1, by_minute 1");
    for (table, _) in functions {
        assert_eq!(cluster.numbers(table), Vec::from_iter((0..3000).map(|it| (it, it % 1001))));
    }
}

#[test]
fn a_bundle_is_computed_if_all_rows_count_or_its_input_or_memo_is_not_as_it_was() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    swaps(&cluster, 0, 3000, "");
    tokens(&cluster, "(0, 18), (50, 6)", "");
    let functions = [
        ("clock", ", k.decimals as n from swaps s join tokens k using (token) where time < now()"),
        ("counted", ", (select count(*) from tokens) as n from swaps s"),
        ("crossed", ", k.n from swaps s, (select max(token) as n from tokens) k"),
        (
            "nulls",
            ", token as n from swaps s where token not in (select token from tokens) or token = 1",
        ),
        (
            "one",
            ", k.decimals as n from (select *, 51 as own from swaps) s left join tokens k on k.token = own",
        ),
        ("units", TOKENS),
    ];
    run(&cluster, &functions);
    tokens(&cluster, "(51, 9), (null, 9)", "--append");
    assert_eq!(refresh(&cluster, &functions), "clock 3, counted 3, crossed 3, nulls 3, one 3");

    functions[..5].iter().for_each(|(table, _)| drop(cluster.ok(&format!("drop {table}"))));
    let table = cluster.json::<TableDetail>("table units").summary.pin.id;
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let [first, second] = [0, 1].map(|it| layout::memo(table, BundleId(it), 0).into());
    let memo = cluster.block_on(async { store.get(&first).await?.bytes().await }).unwrap();
    cluster.block_on(store.put(&first, memo.slice(..memo.len() / 2).into())).unwrap();
    cluster.block_on(store.put(&second, memo.into())).unwrap();
    tokens(&cluster, "(52, 9)", "--append");
    assert_eq!(refresh(&cluster, &functions[5..]), "units 2");

    import(
        &cluster,
        "swaps",
        "select block_number, time, 4 - token as token, pool from swaps",
        "--replace",
    );
    assert_eq!(refresh(&cluster, &functions[5..]), "units 3");
}

#[test]
fn a_join_that_gives_no_column_is_computed_again_once_its_keys_repeat() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    swaps(&cluster, 0, 3000, "");
    tokens(&cluster, "(0, 18), (1, 6)", "");
    let rest = ", token as n from (select * from swaps left join tokens using (token)) s";
    run(&cluster, &[("unused", rest)]);
    tokens(&cluster, "(2, 9)", "--append");
    assert_eq!(refresh(&cluster, &[("unused", rest)]), "");
    tokens(&cluster, "(0, 9)", "--append");
    assert_eq!(refresh(&cluster, &[("unused", rest)]), "unused 3");
    assert_eq!(cluster.numbers("unused").len(), 3600);
}

#[test]
fn the_time_in_a_source_is_an_input_and_a_stamp_in_sql_is_none() {
    let cluster = Cluster::start(&format!("--workers 1 --slots 1 --python {}", python()));
    swaps(&cluster, 0, 3000, "");
    tokens(&cluster, "(0, 18), (1, 6)", "");
    let stamped = format!(", now() as made{TOKENS}");
    run(&cluster, &[("stamped", &stamped)]);
    let source = sql(&stamped);
    cluster.write("f.py", format!("SOURCE = {source:?}\ndef transform(batch): return batch"));
    cluster.ok("run f.py --into aged");
    swaps(&cluster, 3000, 4000, "--append");
    tokens(&cluster, "(50, 9)", "--append");
    assert_eq!(super::computed(&cluster, "refresh swaps --downstream"), "aged 4, stamped 1");
    let times = cluster.ok("query --csv 'select count(distinct made) as n from aged'").stdout;
    assert_eq!(times, "n\n1\n");
}

#[test]
fn memos_are_collected_once_their_table_has_another_function() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    swaps(&cluster, 0, 3000, "");
    tokens(&cluster, "(0, 18), (1, 6)", "");
    let memos = || {
        cluster.ok("gc");
        cluster.objects("tables/").iter().filter(|it| it.contains("/memos/")).count()
    };
    run(&cluster, &[("units", TOKENS), ("others", TOKENS), ("units", TOKENS)]);
    assert_eq!(memos(), 6);
    run(&cluster, &[("units", ", token as n from swaps s")]);
    assert_eq!(memos(), 3);
}
