//! A replayed update is held to what a submit of it would find today.

use rebundle_model::api::refresh::Refreshed;
use rebundle_testkit::numbers;

use super::DAILY;
use crate::with_numbers;

#[test]
fn an_update_reads_no_nulls_from_a_column_that_is_gone() {
    let cluster = with_numbers("", 1);
    cluster.write("tips.sql", "select block_number, n * 3 as n, n * 5 as tip from numbers");
    cluster
        .write("u.sql", "select block_number, f.tip as n from t join fees f using (block_number)");
    cluster.ok("run double.sql --into fees");
    cluster.ok("run tips.sql --into fees --evolve-schema --id tips");
    cluster.ok("run double.sql --into t");
    cluster.ok("run u.sql --into t --id update");
    cluster.ok("rollback tips");
    cluster.run(DAILY).exits(1).says("the update `update` cannot be replayed");
    assert_eq!(cluster.numbers("t"), numbers(0..1, |n| n * 5));
}

#[test]
fn a_check_on_an_updates_column_binds_the_last_step() {
    let cluster = with_numbers("", 1);
    cluster.write("u.sql", "select *, n + 1 as more from t");
    cluster.ok("run double.sql --into t");
    cluster.ok("run u.sql --into t --evolve-schema --check 'more < 40'");
    cluster.import_numbers("numbers", [1]);
    cluster.ok(DAILY);
    cluster.import_numbers("numbers", [2]);
    cluster.run(DAILY).exits(1).says("more < 40");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
}

#[test]
fn an_update_that_is_keyed_by_a_hash_is_replayed_until_two_bundles_share_one() {
    let cluster = with_numbers("", 1);
    let add = |block: u64, hash: u64, options: &str| {
        let sql =
            format!("select {block} as block_number, sha256({hash}::text) as tx_hash, 1 as n");
        cluster.ok(&format!("query '{sql}' --out l{block}.parquet"));
        let end = block + 1000;
        cluster.ok(&format!("import logs l{block}.parquet --blocks {block}:{end} {options}"));
    };
    add(0, 1, "");
    cluster.write("f.sql", "select * from logs");
    let sql = "select block_number, tx_hash, sum(n) over (partition by tx_hash) as n from t";
    cluster.write("u.sql", sql);
    cluster.ok("run f.sql --into t");
    cluster.ok("run u.sql --into t");
    add(1000, 2, "--append");
    cluster.ok("refresh t");
    add(2000, 2, "--append");
    cluster.run("refresh t").exits(1).says("it is keyed by a hash");
    assert_eq!(cluster.numbers("t"), [(0, 1), (1000, 1)]);
}

#[test]
fn a_replayed_join_shortens_with_either_of_its_sources() {
    let cluster = with_numbers("", 1);
    for (t, join, retracted) in
        [("a", "left join", "fees"), ("b", "join", "fees"), ("c", "left join", "logs")]
    {
        let (logs, fees) = (format!("{t}_logs"), format!("{t}_fees"));
        let import = |bundle| [&logs, &fees].map(|it| cluster.import_numbers(it, [bundle]));
        import(0);
        cluster.write("f.sql", format!("select block_number, n from {logs}"));
        cluster.write(
            "u.sql",
            format!("select t.block_number, f.n from {t} t {join} {fees} f using (block_number)"),
        );
        cluster.ok(&format!("run f.sql --into {t}"));
        cluster.ok(&format!("run u.sql --into {t}"));
        import(1);
        cluster.ok(&format!("refresh {t}"));
        cluster.ok(&format!(
            "query 'select * from {logs} where block_number = 1000' --out {t}.parquet"
        ));
        cluster.ok(&format!(
            "import {t}_{retracted} {t}.parquet --from-block 1000 --blocks 1000:1001"
        ));
        cluster.run(&format!("refresh {t}")).exits(1).says("`--blocks` that include 1000:2000");
        let other = if retracted == "fees" { &logs } else { &fees };
        cluster.ok(&format!("import {other} {other} --blocks 0:2000"));
        cluster.ok(&format!("refresh {t}"));
        let table: serde_json::Value = cluster.json(&format!("table {t}"));
        assert_eq!(table["blocks"][0]["end"], 1001, "{join}, {retracted}");
    }
}

#[test]
fn an_update_skips_no_gap_in_a_source_that_it_does_not_read() {
    let cluster = with_numbers("", 1);
    cluster.write("u.sql", "select block_number, n + 1 as n from t");
    cluster.ok("run double.sql --into t");
    cluster.ok("run u.sql --into t --skip-gaps");
    cluster.import_numbers("numbers", [2]);
    cluster.run(DAILY).exits(1).says("1000:2000");
}

#[test]
fn a_replay_has_the_time_of_all_its_steps() {
    let cluster = with_numbers("", 1);
    cluster.write("u.sql", "select block_number, n + 1 as n from t");
    cluster.ok("run double.sql --into t --task-timeout 1m");
    cluster.ok("run u.sql --into t --task-timeout 1h");
    cluster.import_numbers("numbers", [1]);
    let Refreshed { tables, .. } = cluster.json(DAILY);
    let replay = cluster.block_on(cluster.client().function(&tables[0].runs[0])).unwrap();
    assert_eq!(replay.task_timeout.unwrap().as_secs(), 61 * 60);
}

#[test]
fn a_unique_hash_is_judged_in_every_source_that_an_update_takes_it_from() {
    let cluster = with_numbers("", 1);
    let add = |table: &str, block: u64, hash: u64| {
        let sql = format!("select {block} as block_number, sha256({hash}::text) as tx_hash");
        cluster.ok(&format!("query '{sql}' --out {table}{block}.parquet"));
        let (end, mode) = (block + 1000, if block > 0 { "--append" } else { "" });
        cluster.ok(&format!("import {table} {table}{block}.parquet --blocks {block}:{end} {mode}"));
    };
    add("a", 0, 1);
    add("x", 0, 2);
    for (t, first, update) in [
        ("both", "select * from a", "select * from \"both\" union all select * from x"),
        ("wide", "select block_number from a", "select * from wide join x using (block_number)"),
    ] {
        cluster.write("f.sql", first);
        cluster.write("u.sql", update);
        cluster.ok(&format!("run f.sql --into {t}"));
        cluster.ok(&format!("run u.sql --into {t} --evolve-schema --unique tx_hash"));
    }
    add("a", 1000, 3);
    add("x", 1000, 4);
    cluster.ok("refresh both wide");
    add("a", 2000, 5);
    add("x", 2000, 4);
    for t in ["both", "wide"] {
        cluster.run(&format!("refresh {t}")).exits(1).says("a hash both in blocks");
    }
}

#[test]
fn an_update_reads_no_nulls_where_the_function_beneath_has_lost_a_column() {
    let cluster = with_numbers("", 1);
    cluster.write("wide.sql", "select block_number, n, n + 1 as w from numbers");
    cluster.write("copy.sql", "select * from m");
    cluster.write("u.sql", "select * replace (n + w as n) from t");
    for command in
        ["wide.sql --into m", "copy.sql --into t", "u.sql --into t", "double.sql --into next"]
    {
        cluster.ok(&format!("run {command}"));
    }
    cluster.ok("publish next --as m");
    cluster.run(DAILY).exits(1).says("w: long (missing from the output)");
    assert_eq!(cluster.numbers("t"), numbers(0..1, |n| n * 2 + 1));
}

#[test]
fn a_hash_that_the_first_function_leaves_out_holds_up_no_update() {
    let cluster = with_numbers("", 1);
    let add = |block: u64, hash: u64, options: &str| {
        let sql = format!(
            "select {block} as block_number, sha256(n::text) as tx_hash, n from (values (0), ({hash})) v(n)"
        );
        cluster.ok(&format!("query '{sql}' --out l{block}.parquet"));
        cluster.ok(&format!(
            "import logs l{block}.parquet --blocks {block}:{} {options}",
            block + 1000
        ));
    };
    add(0, 1, "");
    cluster
        .write("f.sql", "select * from logs where n > $least; -- The others are the system's.\n");
    let sql = "select block_number, tx_hash, sum(n) over (partition by tx_hash) as n from t";
    cluster.write("u.sql", sql);
    cluster.ok("run f.sql --into t --param least=0");
    cluster.ok("run u.sql --into t");
    add(1000, 2, "--append");
    cluster.ok("refresh t");
    add(2000, 2, "--append");
    cluster.run("refresh t").exits(1).says("it is keyed by a hash");
    assert_eq!(cluster.numbers("t"), [(0, 1), (1000, 2)]);
}

#[test]
fn a_new_column_that_gives_a_function_another_meaning_blocks_its_table() {
    let cluster = with_numbers("", 1);
    let add = |table: &str, block: u64, columns: &str| {
        cluster.ok(&format!(
            "query 'select {block} as block_number, {columns}' --out {table}{block}.parquet"
        ));
        let (end, mode) = (block + 1000, if block > 0 { "--append" } else { "" });
        cluster.ok(&format!("import {table} {table}{block}.parquet --blocks {block}:{end} {mode}"));
    };
    add("logs", 0, "1 as v");
    add("txs", 0, "1 as n");
    let exists = "exists (select 1 from logs l where l.block_number = t.block_number and n = 1)";
    for (table, sql) in [
        ("joined", "select block_number, n from logs natural join txs".into()),
        ("chosen", format!("select block_number, n from txs t where {exists}")),
        ("sound", "select block_number, t.n from logs join txs t using (block_number)".into()),
    ] {
        cluster.write(&format!("{table}.sql"), sql);
        cluster.ok(&format!("run {table}.sql --into {table}"));
    }
    add("logs", 1000, "1 as v, 1 as n");
    add("txs", 1000, "1 as n");
    cluster.ok("refresh sound");
    for table in ["joined", "chosen"] {
        cluster.run(&format!("refresh {table}")).exits(1).says("`logs` has gained the column `n`");
        cluster.ok(&format!("run {table}.sql --into {table}"));
        cluster.ok(&format!("refresh {table}"));
        assert_eq!(cluster.numbers(table), [(1000, 1)]);
    }
}

#[test]
fn a_lookups_new_column_that_gives_a_function_another_meaning_blocks_its_table() {
    let cluster = with_numbers("", 1);
    cluster.write("tokens.csv", "id,symbol\n1,DAI\n");
    cluster.ok("import tokens tokens.csv --lookup");
    let keyed = "(select *, 1 as id from numbers) l";
    for (table, sql) in [
        ("joined", format!("select block_number, n from {keyed} natural join tokens")),
        (
            "chosen",
            format!(
                "select block_number, n from {keyed} where exists (select 1 from tokens t where t.id = l.id and n >= 0)"
            ),
        ),
        (
            "sound",
            format!(
                "select block_number, l.n from {keyed} join (select distinct * from tokens) t using (id)"
            ),
        ),
    ] {
        cluster.write(&format!("{table}.sql"), sql);
        cluster.ok(&format!("run {table}.sql --into {table}"));
    }
    cluster.write("tokens.csv", "id,symbol,name\n1,DAI,Dai\n");
    cluster.ok("import tokens tokens.csv");
    cluster.ok("refresh tokens --downstream");
    cluster.write("tokens.csv", "id,symbol,name,n\n1,DAI,Dai,-1\n");
    cluster.ok("import tokens tokens.csv");
    cluster.ok("refresh sound");
    for table in ["joined", "chosen"] {
        cluster
            .run(&format!("refresh {table}"))
            .exits(1)
            .says("`tokens` has gained the column `n`");
        assert_eq!(cluster.numbers(table), numbers(0..1, |n| n));
        cluster.ok(&format!("run sound.sql --into {table}"));
        cluster.ok(&format!("refresh {table}"));
    }
}

#[test]
fn a_new_column_gives_no_total_and_no_python_source_another_meaning() {
    let cluster = with_numbers(&format!("--python {}", rebundle_testkit::python()), 1);
    cluster.write("tokens.csv", "n,name\n1,Dai\n");
    cluster.ok("import tokens tokens.csv --lookup");
    for (table, join) in
        [("natural", "natural left join tokens t"), ("sound", "left join tokens t using (n)")]
    {
        let source = format!(
            "with k as (select name from tokens) select l.*, t.name as token_name from numbers l {join} -- a natural key"
        );
        cluster.write("f.py", format!("SOURCE = '{source}'\ndef transform(b): return b.select(['block_number', 'token_name'])"));
        cluster.write("f.sql", format!("select count(t.name) as names from numbers {join}"));
        cluster.ok(&format!("run f.py --into {table}_python"));
        cluster.ok(&format!("run f.sql --into {table}_total"));
    }
    cluster
        .ok("query \"select 1000 as block_number, 1 as n, 'Transfer' as name\" --out more.parquet");
    cluster.ok("import numbers more.parquet --append --blocks 1k:2k");
    for kind in ["python", "total"] {
        cluster.ok(&format!("refresh sound_{kind}"));
        cluster
            .run(&format!("refresh natural_{kind}"))
            .exits(1)
            .says("has gained the column `name`");
    }
}

#[test]
fn a_natural_join_gains_no_key_in_an_update_and_loses_none_by_a_rename() {
    let cluster = with_numbers("", 2);
    let run = |sql: &str, into: &str| {
        cluster.write("f.sql", sql);
        cluster.ok(&format!("run f.sql --into {into}"));
    };
    let import = |table: &str, rows: &str| {
        cluster.write("in.csv", rows);
        cluster.ok(&format!("import {table} in.csv --lookup --replace"));
    };
    import("tokens", "n,fee\n1,5\n2,6\n");
    import("fees", "n,fee\n1,5\n2,6\n");
    run("select block_number, numbers.n, fee from numbers natural left join tokens", "joined");
    import("tokens", "id,fee\n1,5\n2,6\n");
    cluster.run("refresh joined").exits(1).says("`tokens` has lost the column `n`");
    run("select block_number, n, fee from numbers left join tokens on n = id", "joined");
    cluster.ok("refresh joined");
    assert_eq!(cluster.numbers("joined"), numbers(0..2, |n| n));

    run("select * from numbers", "t");
    run("select t.* from t natural join fees", "t --allow-shrink");
    cluster.ok("query 'select 2000 as block_number, 1 as n, 7 as fee' --out more.parquet");
    cluster.ok("import numbers more.parquet --append --blocks 2k:3k");
    run("select * from numbers", "t --evolve-schema --blocks 0:1k");
    cluster.run("refresh t").exits(1).says("`t` has gained the column `fee`");
}

#[test]
fn a_bare_name_neither_falls_to_an_outer_table_nor_is_taken_beside_a_union_by_name() {
    let cluster = with_numbers("", 1);
    let both = "(select * from numbers union all by name select * from numbers)";
    for (lookup, [old, new], change) in [("a", ["n", "m"], "lost"), ("b", ["m", "n"], "gained")] {
        let import = |column: &str| {
            cluster.write("in.csv", format!("id,{column}\n1,1\n"));
            cluster.ok(&format!("import {lookup} in.csv --lookup"));
        };
        import(old);
        cluster.write(
            "f.sql",
            format!(
                "select * from {both} where exists (--listed\nselect 1 from {lookup} where id <= n)"
            ),
        );
        cluster.ok(&format!("run f.sql --into {change}"));
        import(new);
        let cause = format!("`{lookup}` has {change} the column `n`");
        cluster.run(&format!("refresh {change}")).exits(1).says(&cause);
    }
}

#[test]
fn digits_that_may_turn_out_hex_are_never_committed_as_decimal() {
    for digits in ["12", "012"] {
        let cluster = with_numbers("", 1);
        let add = |block: u64, amount: &str, mode: &str| {
            let select = format!("select {block} as block_number, '{amount}' as amount");
            cluster.ok(&format!("query \"{select}\" --out {amount}.parquet"));
            let end = block + 1000;
            cluster.ok(&format!("import logs {amount}.parquet --blocks {block}:{end} {mode}"));
        };
        let run = |amount: &str| {
            let n = format!("cast(to_uint256({amount}) as bigint) as n");
            cluster.write("f.sql", format!("select block_number, {n} from logs"));
            cluster.run("run f.sql --into t")
        };
        add(0, digits, "");
        assert_ne!(run("amount").says("a decimal or a hex number").code, 0);
        run("'0x' || amount").exits(0);
        add(1000, "ff", "--append");
        cluster.ok("refresh t");
        assert_eq!(cluster.numbers("t"), [(0, 18), (1000, 255)]);
    }
}

#[test]
fn columns_that_are_added_again_in_another_order_make_a_union_stale() {
    let cluster = with_numbers("", 1);
    let run = |columns: &str, options: &str| {
        cluster.write("f.sql", format!("select block_number{columns} from numbers"));
        cluster.ok(&format!("run f.sql {options}"));
    };
    run(", 1 as a, 2 as b", "--into one");
    run("", "--into other");
    run(", 2 as b, 1 as a", "--into other --evolve-schema --id swapped");
    cluster.write("u.sql", "select * from one union all select * from other");
    cluster.ok("run u.sql --into u");
    cluster.ok("rollback swapped");
    run(", 1 as a, 2 as b", "--into other --evolve-schema");
    cluster.ok("refresh u");
    assert_eq!(cluster.ok("query --csv 'select max(a) as a from u'").stdout, "a\n1\n");
}

#[test]
fn an_update_passes_on_the_column_of_a_run_that_is_put_back_beneath_it() {
    let cluster = with_numbers("", 1);
    cluster.write("widen.sql", "select *, 7 as fee from t");
    cluster.write("u.sql", "select * replace (n + 1 as n) from t");
    cluster.ok("run double.sql --into t");
    cluster.ok("run widen.sql --into t --evolve-schema --id widen");
    cluster.ok("rollback widen --id undo");
    cluster.import_numbers("numbers", 1..4);
    for command in [DAILY, "run u.sql --into t --blocks 2k:3k", "rollback undo", DAILY] {
        cluster.ok(command);
    }
    assert_eq!(cluster.ok("query --csv 'select count(fee) as n from t'").stdout, "n\n40\n");
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n * 2 + i64::from(n / 10 == 2)));
}

#[test]
fn a_python_update_is_not_replayed_without_a_column_that_its_table_has_gained() {
    let cluster = with_numbers(&format!("--python {}", rebundle_testkit::python()), 3);
    cluster.write("f.sql", "select * from numbers");
    cluster.write(
        "u.py",
        "SOURCE = 'select * replace (n + 1 as n) from t'\ndef transform(b): return b",
    );
    let both = ["run f.sql --into t --evolve-schema", "run u.py --into t --blocks 1k:2k"];
    both.iter().for_each(|it| _ = cluster.ok(it));
    cluster.ok("query 'select *, 7 as fee from numbers' --out wide.parquet");
    cluster.ok("import numbers wide.parquet --replace --blocks 0:3k");
    for _ in 0..2 {
        cluster.run(DAILY).exits(1).says("the column `fee`").says("then each later update");
    }
    both.iter().chain([&DAILY]).for_each(|it| _ = cluster.ok(it));
    assert_eq!(cluster.ok("query --csv 'select count(fee) as n from t'").stdout, "n\n30\n");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n + i64::from(n / 10 == 1)));
}
