//! A CSV's import asks for `--types` where its values leave their meaning open.

use rebundle_testkit::{Cluster, Output};

use super::lookups::types;

fn start() -> Cluster {
    Cluster::start("--workers 1 --slots 1")
}

/// Types the command of a refusal's hint.
#[track_caller]
fn follow(cluster: &Cluster, refused: Output) {
    let said = refused.exits(2).stderr;
    let command = said.split('`').find_map(|it| it.strip_prefix("rebundle "));
    cluster.ok(command.unwrap_or_else(|| panic!("no command in {said}")));
}

fn column(cluster: &Cluster, table: &str, value: &str) -> String {
    let found =
        cluster.ok(&format!("query --csv 'select {value} v from {table} order by 1'")).stdout;
    Vec::from_iter(found.lines().skip(1)).join(" ")
}

#[test]
fn a_column_that_mostly_looks_like_numbers_or_times_is_refused_until_it_is_named() {
    let (cluster, long) = (start(), "1".repeat(39));
    for (at, (values, answer, ordered)) in [
        ("9\n18\n\"1,500\"", "number", "9 18 1500"),
        ("9\n18\n+1.5\nNA", "number", "1.5 9.0 18.0 "),
        (&*format!("9\n18\n{long}"), "number", &*format!("9 18 {long}")),
        ("9\n010", "number", "9 10"),
        ("9\n18\n\"1,5\"", "text", "\"1,5\" 18 9"),
        ("9\n18\nunknown", "text", "18 9 unknown"),
        ("$9\n$18", "text", "$18 $9"),
        (&*format!("NaN\n9\n{long}"), "text", &*format!("{long} 9 NaN")),
        ("10/1/2024\n9/30/2024", "mdy", "2024-09-30 2024-10-01"),
        ("1.10.2024\n30.9.2024", "dmy", "2024-09-30 2024-10-01"),
        ("10/1/2024 1:05 PM\n9/2/2024 12:00 AM", "mdy", "2024-09-02T00:00:00 2024-10-01T13:05:00"),
    ]
    .into_iter()
    .enumerate()
    {
        cluster.write("k.csv", format!("\"x\"\n{values}\n"));
        let refused = cluster.run(&format!("import k{at} k.csv --lookup"));
        cluster.run(&format!("table k{at}")).exits(2);
        follow(&cluster, refused.says(&format!("--types x={answer}`")));
        assert_eq!(column(&cluster, &format!("k{at}"), "x"), ordered);
    }
}

#[test]
fn dunes_times_are_timestamps_and_a_few_numbers_leave_words_text() {
    let cluster = start();
    let rows = "2024-10-01 00:00:00.000 UTC,404\n2024-10-01 03:00:00 +02:00,DAI\n";
    cluster.write("k.csv", format!("day,symbol\n{rows}"));
    cluster.ok("import k k.csv --lookup");
    assert_eq!(column(&cluster, "k", "day"), "2024-10-01T00:00:00Z 2024-10-01T01:00:00Z");
    cluster.write("k.csv", "day,symbol\n,69\n,NA\n");
    follow(&cluster, cluster.run("import k k.csv --append").says("--append --types symbol=text`"));
    assert_eq!(column(&cluster, "k", "symbol"), "404 69 DAI NA");
}

#[test]
fn later_versions_keep_the_choice_and_only_a_whole_import_changes_it() {
    let cluster = start();
    let import = |rows: &str, options: &str| {
        cluster.write("my prices.csv", format!("\"Date(UTC), d\",usd,code\n{rows}"));
        cluster.run(&format!("import p 'my prices.csv' {options}"))
    };
    let first = "1/2/2024,\"1,500\",007\n";
    let refused = import(first, "--lookup --types code=text");
    follow(&cluster, refused.says("Write `dmy` for `mdy`"));
    import("3/4/2024,\"+2,000\",08\n", "--append").exits(0);
    cluster.write("other.csv", "code\n09\n");
    cluster.ok("import p other.csv --append --allow-missing-columns");
    import("13/4/2024,1,1\n", "--append").exits(2).says("line 2").says("`13/4/2024`");
    import("5/4/2024,\"1,5\",1\n", "--append").exits(2).says("line 2").says("`1,5`");
    import("5/4/2024,1,1\n", "--append --types code=number").exits(2).says("without `--append`");
    let all = "concat_ws(chr(47), \"Date(UTC), d\", usd, code)";
    assert_eq!(column(&cluster, "p", all), "09 2024-01-02/1500/007 2024-03-04/2000/08");

    import(first, "--replace").exits(0);
    assert_eq!(column(&cluster, "p", all), "2024-01-02/1500/007");
    import(first, "--types 'Date(UTC), d=dmy,code=number' --types usd=text").exits(0);
    assert_eq!(column(&cluster, "p", all), "\"2024-02-01/1,500/7\"");
    cluster.ok("restore p");
    import("5/4/2024,1,01\n", "--append").exits(0);
    assert_eq!(column(&cluster, "p", all), "2024-01-02/1500/007 2024-05-04/1/01");
}

#[test]
fn a_choice_waits_for_the_first_values_and_shows_a_total() {
    let cluster = start();
    cluster.write("k.csv", "name,n\na,NA\n");
    cluster.ok("import k k.csv --lookup --types n=number");
    let rows = "name,n\nb,\"1,500\"\nc,\"1,000\"\n";
    cluster.write("k.csv", format!("{rows}Total,\"2,500\"\n"));
    cluster.run("import k k.csv --append").exits(2).says("seems to be a total");
    cluster.write("k.csv", rows);
    cluster.ok("import k k.csv --append");
    assert_eq!(
        (column(&cluster, "k", "sum(n)"), &*types(&cluster, "k")[1]),
        ("2500".into(), "Int64")
    );
}

#[test]
fn a_first_row_of_words_is_a_header_only_if_something_shows_it() {
    let cluster = start();
    let import = |table: &str, text: &str, options: &str| {
        cluster.write("k.csv", text);
        cluster.run(&format!("import {table} k.csv --lookup {options}"))
    };
    for unsure in ["USDC,stable\nWETH,wrapped\n", "ETH,native\nDAI,0x6b\nBTC,wrapped\n"] {
        import("k", unsure, "").exits(2).says("add a row of names");
        import("k", unsure, "--types symbol=text")
            .exits(2)
            .says("no CSV file has the column `symbol`");
    }
    follow(&cluster, import("k", "symbol,kind\nUSDC,stable\nWETH,wrapped\n", ""));
    import("k", "symbol,kind\nUNI,kind\n", "--append").exits(0);
    import("k", "DAI,stable\nMKR,governance\n", "--append").exits(2).says("add a row of names");
    assert_eq!(column(&cluster, "k", "symbol"), "UNI USDC WETH");
    follow(&cluster, import("pools", "id,fee\n", ""));
    import("pools", "id,fee\n9,5\n18,30\n", "--append").exits(0);
    assert_eq!(column(&cluster, "pools", "id"), "9 18");
    import("spam", "address,label\n0xab,fake\n", "").exits(0);
}

#[test]
fn types_are_only_for_csv() {
    let cluster = start();
    super::write_query(&cluster, "k", "select 1 block_number, '007' code");
    cluster.run("import k k.parquet --types code=text").exits(2).says("CSV");
    cluster.run("import k k.parquet --lookup --types code=text").exits(2).says("no CSV file");
    cluster.run("import k k.parquet --lookup --types code=date").exits(2).says("COLUMN=mdy");
    cluster.ok("import k k.parquet --lookup");
    cluster.write("k.csv", "block_number,code\n2,008\n");
    cluster.ok("import k k.csv --append");
    assert_eq!(column(&cluster, "k", "code"), "007 008");
}

#[test]
fn a_last_row_of_sums_is_a_total_without_a_label_too() {
    let cluster = start();
    let rows = "name,n,usd\na,1,10\nb,2,20\nc,4,50\n";
    cluster.write("k.csv", format!("{rows},7,80\n"));
    cluster.run("import k k.csv --lookup").exits(2).says("seems to be a total");
    // Here the name may just be missing.
    for (at, more) in [",8,5\n", ",7,80\nd,1,1\n", ",1,1\n,8,81\n"].into_iter().enumerate() {
        cluster.write("k.csv", format!("{rows}{more}"));
        cluster.ok(&format!("import k{at} k.csv --lookup"));
    }
}

#[test]
fn a_total_is_found_by_a_label_in_any_field_and_after_a_subtotal_of_one_row() {
    let cluster = start();
    for (text, line) in [
        (",token,n\n0,a,100\n1,b,250\n2,Total,350\n", 4),
        ("n,token\n100,a\n300,b\n400,TOTAL:\n", 4),
        ("chain,token,n\neth,a,100\neth,b,250\neth Total,,350\n", 4),
        ("chain,n\neth,100\nSubtotal,100\nbase,120\nbase,180\nSubtotal,300\n", 6),
    ] {
        cluster.write("k.csv", text);
        cluster
            .run("import k k.csv --lookup")
            .exits(2)
            .says(&format!("line {line}: the row seems"));
    }
    cluster.write("k.csv", "n,name\n6,a\n12,b\n18,Opossum\n18,Total\n");
    cluster.ok("import k k.csv --lookup");
}

#[test]
fn an_append_that_is_meant_twice_never_exits_0_without_its_rows() {
    let cluster = start();
    let rows = "ann,5\nbob,7\n";
    for week in ["first.csv", "second.csv"] {
        cluster.write(week, format!("who,n\n{rows}"));
    }
    cluster.ok("import k first.csv --lookup");
    cluster.ok("import k first.csv --append --allow-duplicates");
    for option in ["", "--allow-duplicates"] {
        cluster.run(&format!("import k second.csv --append {option}")).exits(2).says("in one file");
    }
    cluster.write("both.csv", format!("who,n\n{rows}{rows}"));
    cluster.ok("import k both.csv");
    assert_eq!(cluster.ok("query --csv 'select sum(n) as n from k'").stdout, "n\n24\n");
}

#[test]
fn ids_and_decimals_that_add_up_by_chance_make_no_total() {
    let cluster = start();
    let import = |text: &str| {
        cluster.write("k.csv", text);
        cluster.run("import k k.csv --lookup")
    };
    for sound in [
        "n,name,kind\n1,price,mean\n2,size,max\n3,count,sum\n",
        "name,chainId\nOne,1\nTen,10\nZero Sum,11\n",
        "symbol,decimals\nUSDC,6\nGEM,12\nSUM,18\n",
    ] {
        import(sound).exits(0);
        assert_eq!(column(&cluster, "k", "count(*)"), "3");
        cluster.ok("drop k");
    }
    for total in [
        "symbol,decimals,held\nUSDC,6,5\nGEM,12,7\nSUM,18,12\n",
        "n,name,paid\n1,a,10\n2,b,5\n3,sum,15\n",
        "chain,name,n\neth,a,1\neth,b,2\neth,Total,3\n",
        "Row Labels,Count of tx_id\na,5\nb,6\nGrand Total,11\n",
        "Kette,Anzahl von ID\na,5\nb,6\nGesamtergebnis,11\n",
        "chain,count_id\na,5\nb,6\nTotal,11\n",
    ] {
        import(total).exits(2).says("line 4: the row seems to be a total");
    }
}

#[test]
fn a_double_that_is_filled_with_zeros_is_one_among_doubles() {
    let cluster = start();
    let first = "id,x\n1,1.5e-7\n2,0.30000000000000004\n3,1.2345e+21\n";
    cluster.write("k.csv", first);
    cluster.ok("import earlier k.csv --lookup");
    cluster.write("k.csv", format!("{first}4,123456789012345680000\n"));
    for table in ["earlier", "fresh"] {
        cluster.ok(&format!("import {table} k.csv --lookup"));
        assert_eq!(types(&cluster, table)[1], "Float64");
        assert_eq!(column(&cluster, table, "count_if(x = 1.2345678901234568e20)"), "1");
    }
    cluster.write("k.csv", format!("{first}4,123456789012345680001\n"));
    cluster.run("import earlier k.csv").exits(2).says("cannot hold");
}
