//! Tables with no blocks, from Parquet or CSV.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use rebundle_model::api::tables::TableDetail;
use rebundle_model::schema::Columns;
use rebundle_testkit::{Cluster, write_parquet};

fn rows(cluster: &Cluster, table: &str) -> serde_json::Value {
    cluster.ok(&format!("query --json 'select * from {table} order by 1'")).json()
}

pub fn types(cluster: &Cluster, table: &str) -> Vec<String> {
    let detail: TableDetail = cluster.json(&format!("table {table}"));
    let Columns::Imported(columns) = detail.summary.pin.columns else { panic!("it is a target") };
    columns.into_iter().map(|it| it.ty).collect()
}

#[test]
fn a_csv_column_is_text_unless_all_its_values_are_plain_numbers_or_times() {
    let cluster = Cluster::start("");
    let long = "9".repeat(38);
    cluster.write(
        "a.csv",
        format!(
            "id,address,code,price,wide,wider,at,day,note\n\
             1,0x1e5,007,1.5,{long},{long}9,2024-01-02T03:04:05+02:00,2024-02-29,\"a, \"\"b\"\"\nc\"\n\
             2,0x00,7,-0.25,1,1,2024-01-02 03:04,,\"\"\n\
             3,,,,,,,,NULL\n\
             4,,,,,,,,\n"
        ),
    );
    cluster.run("import a a.csv --lookup").exits(2).says("`code` (with `007`) and `wider`");
    cluster
        .ok("import a a.csv --lookup --types code=text,wider=text")
        .says("id long, address string, code string, price decimal(38, 2)");
    let (text, time) = ("Utf8View", "Timestamp(µs, \"+00:00\")");
    let (price, wide) = ("Decimal128(38, 2)", "Decimal128(38, 0)");
    assert_eq!(
        types(&cluster, "a"),
        ["Int64", text, text, price, wide, text, time, "Date32", text]
    );
    let tests = format!(
        "address = ''0x1e5'' and code = ''007'' and price = 1.5 and cast(wide as varchar) = ''{long}'' \
         and to_unixtime(at) = 1704157445 and note = ''a, \"b\"'' || chr(10) || ''c''"
    );
    for (test, id) in [
        (&*tests, 1),
        ("note = '''' and day is null and to_unixtime(at) = 1704164640", 2),
        ("note = ''NULL''", 3),
        ("note is null", 4),
    ] {
        let sql = shlex::try_quote(&test.replace("''", "'")).unwrap().into_owned();
        let found = cluster.ok(&format!("query --csv 'select id from a where '{sql}")).stdout;
        assert_eq!(found, format!("id\n{id}\n"), "{test}");
    }
}

#[test]
fn csv_as_people_save_it_is_the_same_lookup_or_is_refused_with_the_cause() {
    let cluster = Cluster::start("");
    cluster.write("a.csv", "name,n\n\"Ltd, é\",1\nb,2\n");
    cluster.ok("import a a.csv --lookup");
    for same in [
        "\u{feff}name,n\r\n\"Ltd, é\",1\r\nb,2",
        "name;n\rLtd, é;1\r\r;\rb;2\r",
        "\nname\tn\t\nLtd, é\t1\t\nb\t2\t\n \n",
        "sep=;\n\"name\";\"n\"\n\"Ltd, é\";\"1\"\n\"b\";\"2\"\n",
    ] {
        cluster.write("a.csv", same);
        cluster.ok("import a a.csv --lookup");
        assert_eq!(crate::swaps(&cluster, "a"), 1, "{same:?}");
    }
    for (other, cause) in [
        (&b"name,n\na,1\nb\n"[..], "line 3: the row has 1 fields"),
        (b"name,n\r\na,1\r\nLtd, b,2\r\n", "line 3: the row has 3 fields"),
        (b"Labels\nname;n\na;1\n", "line 2: the row has 2 fields"),
        (b"name,n\n\"a,1\nb,2\n", "line 2: a quote is never closed"),
        (b"name,n\n\"a\"b,1\n", "after its closing quote"),
        (b"name,n\na,1\n\xe9,2\n", "line 3: it is not UTF-8"),
        (b"n\0,\0", "not UTF-8"),
        (b"name,n\na,1\nname,n\n", "the header is repeated"),
        (b"name\na\nname\nb\n", "the header is repeated"),
        (b"\xef\xbb\xbfname,n\na,1\n\xef\xbb\xbf\"name\",n\nb,2\n", "the header is repeated"),
        (b"name,n\n \"a,b\"\n", "line 2: a field has a stray quote"),
        (b"0xab,spam\n0xcd,spam\n", "no column names"),
        (b"USDC,6\nDAI,18\n", "`6` is a value"),
        (b"USDC,1e6\nDAI,1e18\n", "`1e6` is a value"),
        (b"USDC;-0,5\nDAI;1\n", "`-0,5` is a value"),
        (b"0X1,mainnet\n0xa,optimism\n", "`0X1` is a value"),
        (b"2024-01-02,launch\n2024-02-03,merge\n", "`2024-01-02` is a value"),
        (b"ETH,2024-01-02 03:04:05.000 UTC\n", "UTC` is a value"),
        (b"ETH,1/2/2024\n", "`1/2/2024` is a value"),
        (b"USDC,TRUE\nDAI,FALSE\n", "`TRUE` is a value"),
        (b"name,Name\na,b\n", "is there twice"),
        (b"name,\na,0\n", "column 2 has a value, but no name"),
        (b"a,b;c\n1,2;3\n", "could be the delimiter"),
        (b"", "it is empty"),
    ] {
        cluster.write("b.csv", other);
        cluster.run("import b b.csv --lookup").exits(2).says("b.csv").says(cause);
    }
    cluster.write("c.csv", "1inch,24h,0x_fee,e,nan,2024_total,0x\n1,2,3,4,5,6,7\n");
    cluster.ok("import c c.csv --lookup");
    cluster.run("import b a.csv").exits(2).says("--lookup");
}

#[test]
fn lists_with_zeros_an_index_or_spaces_are_imported() {
    let cluster = Cluster::start("");
    for (table, text, first) in [
        ("zeros", "n,symbol\n6,ONE\0\n", serde_json::json!({"n": 6, "symbol": "ONE\0"})),
        ("pandas", ",n\n0,6\n", serde_json::json!({"unnamed": 0, "n": 6})),
        (
            "spaces",
            "n, a, b\n6 , \"x, y\", \n",
            serde_json::json!({"n": 6, "a": "x, y", "b": null}),
        ),
    ] {
        cluster.write("k.csv", text);
        cluster.ok(&format!("import {table} k.csv --lookup"));
        assert_eq!(rows(&cluster, table)[0], first);
    }
}

#[test]
fn numbers_with_exponents_are_numbers() {
    let cluster = Cluster::start("");
    let import = |text: &str, options: &str| {
        cluster.write("p.csv", format!("price,odd,wei,plain,n,hex,symbol\n{text}"));
        cluster.run(&format!("import p p.csv {options}"))
    };
    let first = "9.5e-06,inf,1E+18,0.5,1,12e45678,INF\n0.00011,2,1000000000000000001,2,2,1,NaN\n";
    import(first, "--lookup").exits(0);
    let (wei, plain, text) = ("Decimal128(38, 0)", "Decimal128(38, 1)", "Utf8View");
    assert_eq!(types(&cluster, "p"), ["Float64", "Float64", wei, plain, "Int64", text, text]);
    import("1e999,,,,,,\n", "--append").exits(2).says("cannot hold `1e999`");
    import("1e-999,,,,,,\n", "--append").exits(2).says("cannot hold `1e-999`");
    import(",,,,15e-1,,\n", "--append").exits(2).says("cannot hold `15e-1`");
    import("1e-300,,-2.5e1,-1e-1,1.2e3,,\n", "--append").exits(0);
    let sums = "select max(price) = 0.00011 a, sum(wei) b, sum(plain) c, sum(n) d from p";
    let sums = cluster.ok(&format!("query --csv '{sums}'")).stdout;
    assert_eq!(sums, "a,b,c,d\ntrue,1999999999999999976,2.4,1203\n");
}

#[test]
fn no_file_with_a_lookups_rows_is_passed_over_for_its_name() {
    let cluster = Cluster::start("");
    std::fs::create_dir_all(cluster.path("k")).unwrap();
    let shards = ["a.csv", "a.csv.1", "b.CSV.txt", "part-00000", "c.txt"];
    let others = ["a.csv.bak", "a.csv.old", "a.csv~", "a.csv.md5"];
    for (n, name) in shards.iter().chain(&others).enumerate() {
        cluster.write(&format!("k/{name}"), format!("name,n\n{name},{n}\n"));
    }
    cluster.write("k/README", "Prices, by month\n");
    cluster.run("import k k --lookup").exits(2).says("a.csv.1 may be a copy").says("--only '*'");
    assert!(cluster.ok("import one k --lookup --only '*.csv'").stdout.contains(": 1 row"));
    cluster.ok("import k k --lookup --only '*'");
    let names = cluster.ok("query --csv 'select name from k order by n'").stdout;
    assert_eq!(names.lines().skip(1).collect::<Vec<_>>(), shards);
    cluster.write("k/d.csv.gz", b"\x1f\x8b\x08\0");
    cluster.run("import k k --only '*'").exits(2).says("d.csv.gz").says("uncompressed");
}

#[test]
fn a_csv_that_may_have_been_set_aside_is_not_taken_unasked() {
    let cluster = Cluster::start("");
    for (at, name) in ["a.prev", "b.csv.disabled", "b.txt", "b.csv.rejected"].iter().enumerate() {
        std::fs::create_dir(cluster.path(format!("k{at}"))).unwrap();
        match at {
            3 => super::write_query(&cluster, "k3/a", "select 1 id, 6 n"),
            _ => cluster.write(&format!("k{at}/a.csv"), "id,n\n1,6\n"),
        }
        cluster.write(&format!("k{at}/{name}"), "id,n\n1,18\n");
        let said = cluster.run(&format!("import k k{at} --lookup")).exits(2).says(name).stderr;
        let ways: Vec<_> = said.split('`').filter(|it| it.starts_with("--only")).collect();
        for (only, rows) in [(ways[0], ": 1 row"), (ways[1], ": 2 rows")] {
            let done = cluster.ok(&format!("import k{at} k{at} --lookup {only}"));
            assert!(done.stdout.contains(rows), "{name} with {only}");
        }
    }
}

#[test]
fn a_decimal_that_is_written_with_an_exponent_stays_one() {
    let cluster = Cluster::start("");
    let rows = "0E-18,1E-8,0.00000000e+00,1.50,+Inf,<NA>\n5,0.10000000,1e-07,9.5e-06,1.5,9\n";
    cluster.write("k.csv", format!("a,b,c,d,e,f\n{rows}"));
    cluster.ok("import k k.csv --lookup");
    let double = "Float64";
    assert_eq!(
        types(&cluster, "k"),
        ["Decimal128(38, 18)", "Decimal128(38, 8)", double, double, double, "Int64"]
    );
}

#[test]
fn known_issue_a_decimal_may_gain_39_places_by_an_append() {
    let cluster = Cluster::start("");
    cluster.write("a.csv", "id,price\n1,1.25\n");
    cluster.write("b.csv", "id,price\n2,5.551115123125783e-26\n");
    cluster.ok("import k a.csv --lookup");
    cluster.run("import k b.csv --append").exits(2).says("`price`");
    assert_eq!(rows(&cluster, "k").as_array().unwrap().len(), 1);
}

#[test]
fn a_lookup_keeps_its_types_and_loses_or_repeats_no_row_unasked() {
    let cluster = Cluster::start("");
    let import = |text: &str, options: &str| {
        cluster.write("k.csv", format!("n,code,price\n{text}"));
        cluster.run(&format!("import k k.csv {options}"))
    };
    import("1,007,1.5\n2,8,2\n", "--lookup --types code=text").exits(0);
    let first = rows(&cluster, "k");
    import("1,7,1.5\n", "--lookup").exits(2).says("1 rows, where the lookup has 2");
    import("1,007,1.5\n2,8,2\n", "--append").exits(2).says("has these files already");
    import("3,9,1\n2,8,2.0\n", "--append").exits(2).says("the row (2, 8, 2.0)");
    import("3,9,1\nx,8,2\n", "--append")
        .exits(2)
        .says("line 3: `n` is Int64, which cannot hold `x`");
    import("3.5,9,1\n", "--append").exits(2).says("cannot hold `3.5`");
    assert_eq!(rows(&cluster, "k"), first);

    import("3,9,0.125\n", "--append").exits(0);
    let sums = "query --csv 'select sum(n) n, max(code) c, sum(cast(price as double)) p from k'";
    assert_eq!(cluster.ok(sums).stdout, "n,c,p\n6,9,3.625\n");
    import("4,5,1\n", "--replace").exits(0);
    assert_eq!(types(&cluster, "k")[..2], ["Int64", "Utf8View"]);
    cluster.ok("restore k");
    cluster.ok("restore k");
    cluster.ok("drop k");
    cluster.ok("restore k");
    cluster.ok("gc");
    assert_eq!(rows(&cluster, "k"), first);
    assert!(cluster.ok("table k").stdout.contains("lookup"));
    cluster.run("verify k").exits(2).says("imported source");
}

#[test]
fn parquet_with_or_without_blocks_is_a_lookup_whose_export_imports_again() {
    let cluster = crate::with_numbers("", 1);
    for (file, values) in [("a", [1, 2]), ("b", [3, 3])] {
        let n: ArrayRef = Arc::new(Int64Array::from(values.to_vec()));
        let batch = RecordBatch::try_from_iter([("n", n)]).unwrap();
        std::fs::create_dir_all(cluster.path("k")).unwrap();
        write_parquet(&cluster.path(format!("k/{file}.parquet")), &batch);
        cluster.ok("import k k --lookup --append");
    }
    assert_eq!(rows(&cluster, "k").as_array().unwrap().len(), 4);
    cluster.ok("export k out");
    cluster.ok("import again out --lookup");
    assert_eq!(rows(&cluster, "again"), rows(&cluster, "k"));

    cluster.run("import plain k").exits(2).says("--lookup");
    cluster.run("import numbers k --lookup --replace").exits(2).says("no lookup");
    cluster.run("import k k --block-column n --replace").exits(2).says("is a lookup");
    cluster.run("run double.sql --into k").exits(2).says("imported source");
    cluster.ok("export numbers blocks");
    cluster.ok("import flat blocks --lookup");
    assert_eq!(rows(&cluster, "flat"), rows(&cluster, "numbers"));
}

#[test]
fn a_column_without_values_takes_the_type_of_its_first_ones() {
    let cluster = crate::with_numbers("", 1);
    cluster.write("k.csv", "id,places\n1,\n");
    cluster.ok("import k k.csv --lookup");
    cluster.write("f.sql", "select block_number, k.* from numbers join k on n = id");
    cluster.ok("run f.sql --into t");
    cluster.write("k.csv", "id,places\n2,9\n3,18\n");
    cluster.ok("import k k.csv --append");
    assert_eq!(cluster.ok("query --csv 'select max(places) m from k'").stdout, "m\n18\n");
}

#[test]
fn a_column_without_values_is_exported_as_text() {
    let cluster = Cluster::start("");
    cluster.write("k.csv", "id,note\n1,\n");
    cluster.ok("import k k.csv --lookup");
    cluster.ok("export k out");
    let exported = rebundle_testkit::read_parquet(&cluster.path("out"));
    assert!(exported[0]["note"].data_type().is_string(), "{exported:?}");
}

#[test]
fn every_exported_file_of_a_source_has_the_same_columns() {
    let cluster = crate::with_numbers("", 1);
    cluster.write("a.csv", "token,price\nDAI,1.00\n");
    cluster.write("b.csv", "token,price,id\nSHIB,0.000012,2\n");
    cluster.ok("import p a.csv --lookup");
    cluster.ok("import p b.csv --append");
    cluster.ok("export p out");
    cluster.ok("import part out/part000000.parquet --lookup");
    cluster.ok("import rest out/part000001.parquet --lookup");
    let rows =
        ["part", "rest"].map(|it| cluster.ok(&format!("query --csv 'select * from {it}'")).stdout);
    assert_eq!(rows, ["token,price,id\nDAI,1.000000,\n", "token,price,id\nSHIB,0.000012,2\n"]);
}

#[test]
fn a_word_for_null_among_numbers_or_times_is_null() {
    let cluster = Cluster::start("");
    let rows = "NA,NULL,\\N,NA\nNULL,9.5,2024-01-02,NA\nDAI,10,#N/A,NA\n";
    cluster.write("k.csv", format!("symbol,price,day,country\n{rows}"));
    cluster.ok("import k k.csv --lookup");
    cluster.write("more.csv", "symbol,price,day,country\nNone,NA,null,DE\n");
    cluster.ok("import k more.csv --append");
    let sql = "select count(symbol), max(price), count(price), count(day), count(country) from k";
    assert!(cluster.ok(&format!("query --csv '{sql}'")).stdout.ends_with("\n4,10.0,2,1,4\n"));
}

#[test]
fn no_number_of_a_csv_loses_digits() {
    let cluster = Cluster::start("");
    cluster.write(
        "k.csv",
        format!("a,b,c\n1e18,NaN,1e18\n5,1234567890123456789,{}\n", "1".repeat(78)),
    );
    for (column, value) in [("b", "NaN"), ("c", "11111")] {
        let other = if column == "b" { "c" } else { "b" };
        let import = format!("import k k.csv --lookup --types {column}=number,{other}=text");
        cluster.run(&import).exits(2).says(&format!("cannot hold `{value}"));
    }
    cluster.ok("import k k.csv --lookup --types b=text,c=text");
    assert_eq!(types(&cluster, "k"), ["Float64", "Utf8View", "Utf8View"]);
    cluster.write("k.csv", "a,b,c\n123456789012345678901,,\n");
    cluster.run("import k k.csv --append").exits(2).says("cannot hold `123456789012345678901`");
}

#[test]
fn an_appended_decimal_keeps_38_digits_unless_a_value_needs_more() {
    let cluster = crate::with_numbers("", 1);
    let append = |row: &str| {
        cluster.write("p.csv", format!("id,price\n{row}\n"));
        cluster.run("import p p.csv --lookup --append")
    };
    append("1,1.5").exits(0);
    append("2,1.25").exits(0);
    append("1,1.500").exits(2).says("would double rows");
    append("3,0.125").exits(0);
    assert_eq!(types(&cluster, "p")[1], "Decimal128(38, 3)");
    cluster.write("f.sql", "select block_number, price from numbers join p on n = id");
    cluster.ok("run f.sql --into t");
    let prices = |table: &str| {
        cluster.ok(&format!("query --csv 'select distinct price from {table} order by 1'")).stdout
    };
    assert_eq!(prices("t"), "price\n0.125\n1.250\n1.500\n");

    let large = "9".repeat(35);
    append(&format!("4,{large}")).exits(0);
    append("5,0.0625").exits(0);
    assert_eq!(prices("p"), format!("price\n0.0625\n0.1250\n1.2500\n1.5000\n{large}.0000\n"));
}

#[test]
fn a_line_is_not_split_into_more_fields_than_a_table_may_have() {
    let (cluster, commas) = (Cluster::start(""), ",".repeat(1 << 20));
    for (text, line) in [(format!("a{commas}\n"), 1), (format!("a,b\n1{commas}\n"), 2)] {
        cluster.write("k.csv", text);
        let cause = format!("line {line}: the row has over the limit of 10000 columns");
        cluster.run("import k k.csv --lookup").exits(2).says(&cause);
    }
    cluster.write("k.csv", format!("a;b\n1;{commas}\n"));
    cluster.ok("import k k.csv --lookup");
}

#[test]
fn a_row_that_adds_up_those_above_is_refused() {
    let cluster = Cluster::start("");
    let import = |rows: &str| {
        cluster.write("k.csv", format!("name,n,share\n{rows}"));
        cluster.run("import k k.csv --lookup --replace")
    };
    for total in [
        "Total,3,",
        "Grand Total,,0.3",
        "TOTAL:,3,0.15\n,,",
        "Summe,3,",
        "Suma,3,",
        "Soma:,3,",
        "\"\",Total,0.3",
        "Итого,3,",
        "Total,,0.4",
        "Total,3,\nAs of May,,",
        "Subtotal,3,\nc,4,\nSubtotal,4,\nGrand Total,7,",
    ] {
        let refused = import(&format!("a,1,0.1\nb,2,0.2\n{total}\n")).exits(2);
        refused.says("line 4: the row seems to be a total");
    }
    import("a,1,\nSubtotal,1,\nb,2,\nSubtotal,2,\nTotal,3,\n").exits(2).says("line 6");
    for sound in [
        "Total,3,\na,1,\nb,2,\n",
        "a,1,\nb,2,\nc,3,\n",
        "USDC,6,0\nDAI,18,0\nTOTAL,18,0\n",
        "USDC,9,\nUSDT,9,\nSOMA,18,\n",
        "usdc,9,\nusdt,9,\nsoma,18,\n",
        "NFT,0,\nDAI,18,\nTOTAL,18,\n",
    ] {
        import(sound).exits(0);
        assert_eq!(rows(&cluster, "k").as_array().unwrap().len(), 3);
    }
}

#[test]
fn a_number_beyond_a_floats_range_does_not_become_infinite() {
    let cluster = Cluster::start("");
    super::write_query(&cluster, "k", "select cast(1.5 as float) x");
    cluster.ok("import k k.parquet --lookup");
    cluster.write("k.csv", "x\n1e60\n");
    cluster.run("import k k.csv --append").exits(2).says("cannot hold `1e60`");
}

#[test]
fn words_for_null_do_not_make_later_numbers_text() {
    let cluster = Cluster::start("");
    let import = |table: &str, rows: &str, options: &str| {
        cluster.write("k.csv", format!("id,x\n{rows}"));
        cluster.run(&format!("import {table} k.csv --lookup {options}"))
    };
    let most = |table| cluster.ok(&format!("query --csv 'select max(x) m from {table}'")).stdout;
    for (table, first) in [("a", "1,NA\n"), ("b", "1,\"\"\n")] {
        import(table, first, "").exits(0);
        import(table, "1,\"9,5\"\n", "").exits(2).says("`x` (with `9,5`)");
        import(table, "2,9\n3,18\n", "--append").exits(2).says("without `--append`");
        import(table, &format!("{first}2,9\n3,18\n"), "").exits(0);
        assert_eq!(most(table), "m\n18\n");
    }
    import("doubles", "1,NaN\n", "").exits(0);
    import("doubles", "1,NaN\n2,9.5\n", "").exits(0);
    assert_eq!(types(&cluster, "doubles")[1], "Float64");
    import("codes", "1,NA\n", "").exits(0);
    import("codes", "2,DE\n", "--append").exits(0);
    import("codes", "3,18\n", "--append").exits(0);
    import("codes", "1,NA\n2,9\n3,18\n", "--replace").exits(2).says("--types x=number");
    import("codes", "1,NA\n2,9\n3,18\n", "--replace --types x=text").exits(0);
    assert_eq!(most("codes"), "m\nNA\n");
}

#[test]
fn a_pivot_may_have_a_column_named_null() {
    let cluster = Cluster::start("");
    cluster.write("k.csv", "day,NULL,usdc\na,1,\nb,3,4\n");
    cluster.ok("import k k.csv --lookup");
    assert_eq!(rows(&cluster, "k")[1], serde_json::json!({ "day": "b", "NULL": 3, "usdc": 4 }));
}

#[test]
fn a_column_of_only_nulls_takes_the_type_of_its_first_values() {
    let cluster = Cluster::start("");
    cluster.write("k.csv", "A,NULL\nB,<nil>\n");
    cluster.run("import k k.csv --lookup").exits(2).says("`NULL` is a value");
    cluster.write("k.csv", "token,price\nA,NULL\nB,<nil>\n");
    cluster.ok("import k k.csv --lookup --types token=text");
    cluster.write("more.csv", "token,price\nC,9\nD,10\n");
    cluster.ok("import k more.csv --append");
    assert_eq!(cluster.ok("query --csv 'select max(price) as p from k'").stdout, "p\n10\n");
}

#[test]
fn an_append_knows_a_folders_earlier_csv_though_a_type_has_changed() {
    let cluster = Cluster::start("");
    for (table, first, second) in [("a", "NULL", "word"), ("b", "", "word"), ("c", "1.5", "1.25")] {
        std::fs::create_dir(cluster.path(table)).unwrap();
        cluster.write(&format!("{table}/1.csv"), format!("id,x\n1,{first}\n"));
        cluster.ok(&format!("import {table} {table} --lookup"));
        cluster.write(&format!("{table}/2.csv"), format!("id,x\n2,{second}\n"));
        cluster.ok(&format!("import {table} {table} --append"));
        assert_eq!(rows(&cluster, table).as_array().unwrap().len(), 2);
    }
}

#[test]
fn a_file_that_has_gained_a_column_is_not_appended_to_its_own_rows() {
    let cluster = Cluster::start("");
    for (table, before) in [("a", "id\n1\n"), ("b", "id,symbol\n1,NULL\n")] {
        cluster.write("k.csv", before);
        cluster.ok(&format!("import {table} k.csv --lookup"));
        cluster.write("k.csv", "id,symbol\n1,NULL\n2,DAI\n");
        cluster
            .run(&format!("import {table} k.csv --append"))
            .exits(2)
            .says("has the row (1) already");
        cluster.ok(&format!("import {table} k.csv"));
        assert_eq!(rows(&cluster, table).as_array().unwrap().len(), 2);
    }
}

#[test]
fn a_grown_file_is_known_under_any_name_and_beside_one_that_has_its_column() {
    let cluster = Cluster::start("");
    let append = |name: &str, text: &str| {
        cluster.write(name, text);
        cluster.run(&format!("import k {name} --lookup --append"))
    };
    append("k.csv", "id\n1\n2\n").exits(0);
    append("renamed.csv", "id,chain\n1,a\n2,a\n3,a\n").exits(2).says("has the row (1) already");
    append("k.csv", "id,chain\n3,a\n").exits(0);
    append("k.csv", "id,chain\n1,a\n4,a\n").exits(2).says("has the row (1) already");
    append("other.csv", "id,chain\n1,b\n3,b\n").exits(0);
    append("plain.csv", "id\n5\n").exits(0);
    assert_eq!(rows(&cluster, "k").as_array().unwrap().len(), 6);
}

#[test]
fn quoted_blanks_and_bare_fractions_leave_a_column_numbers() {
    let cluster = Cluster::start("");
    cluster.write("k.csv", "id,price,note\n1,\"\",\"\"\n2,9.5,\"\"\n3,-.5,\"\"\n");
    cluster.ok("import k k.csv --lookup").says("price decimal(38, 1), note string");
    let found =
        cluster.ok("query --csv 'select sum(price) s, count(price) p, count(note) n from k'");
    assert_eq!(found.stdout, "s,p,n\n9.0,2,3\n");
}

#[test]
fn known_issue_a_reader_takes_the_first_type_of_a_column_without_values() {
    let cluster = crate::with_numbers("", 1);
    cluster.write("k.csv", "id,note\n1,\n");
    cluster.ok("import k k.csv --lookup");
    cluster.write("f.sql", "select block_number, k.* from numbers left join k on n = id");
    cluster.ok("run f.sql --into t");
    cluster.write("k.csv", "id,note\n1,2024\n");
    cluster.ok("import k k.csv");
    let before = rows(&cluster, "t");
    cluster.run("refresh t").exits(1).says("`note`");
    assert_eq!(rows(&cluster, "t"), before);
}

#[test]
fn an_append_cannot_swap_a_columns_day_and_month() {
    let cluster = Cluster::start("");
    std::fs::create_dir(cluster.path("days")).unwrap();
    cluster.write("days/a.csv", "day,n\n2/4/2024,2\n");
    cluster.ok("import days days --lookup --types day=mdy");
    cluster.write("days/b.csv", "day,n\n13/4/2024,13\n");
    cluster.run("import days days --append --types day=dmy").exits(2).says("without `--append`");
    cluster.ok("import days days --types day=dmy");
    let expected =
        serde_json::json!([{"day": "2024-04-02", "n": 2}, {"day": "2024-04-13", "n": 13}]);
    assert_eq!(rows(&cluster, "days"), expected);
}

#[test]
fn a_csv_value_keeps_its_digits_and_an_invisible_first_character() {
    let cluster = Cluster::start("");
    cluster.write("a.csv", "symbol,wei\nUSDT,1E+18\n\u{feff}USDT,123456789012345680000\n");
    cluster.ok("import a a.csv --lookup");
    let all = "query --csv 'select length(symbol), cast(wei as decimal(38, 0)) from a order by 1'";
    let found = cluster.ok(all).stdout;
    assert!(found.ends_with("\n4,1000000000000000000\n5,123456789012345680000\n"), "{found}");
    cluster.write("joined.csv", "symbol,n\na,1\n\u{feff}symbol,n\nb,2\n");
    cluster.run("import joined joined.csv --lookup").exits(2).says("the header is repeated");

    super::write_query(&cluster, "floats/x", "select 1 as id, 1.5::float as price");
    cluster.ok("import floats floats --lookup");
    cluster.write("floats.csv", "id,price\n1,64123.456789\n");
    cluster.run("import floats floats.csv").exits(2).says("cannot hold `64123.456789`");
    cluster.write("floats.csv", "id,price\n1,0.1\n");
    cluster.ok("import floats floats.csv");
}
