//! Lookups and `--whole` tables in Python functions.

use rebundle_model::api::runs::DryRun;
use rebundle_model::plan::Splitting;
use rebundle_testkit::{Cluster, numbers, python};

use crate::lookups::{USDC, import, import_tokens, import_usdc_logs, rightly_joined};
use crate::python::{SCHEMA, run, with_python};

#[test]
fn a_lookup_arrives_as_a_table_in_either_form_and_the_function_stays_splittable() {
    let cluster = with_python("", 3);
    import(&cluster, "factors", "factor,unread\n2,x\n5,y\n");
    let scaled = "b.set_column(1, 'n', pc.multiply(b['n'], pc.sum(factors['factor'])))";
    let transform = format!(
        "COLUMNS = {{'factors': ['factor']}}\ndef transform(b, factors):\n    \
         assert factors.column_names == ['factor']\n    return {scaled}"
    );
    let dry: DryRun = run(&cluster, "a", &transform, "--from factors --dry-run --json").json();
    assert_eq!((dry.splitting, dry.sample.len()), (Splitting::Blocks, 10));
    run(&cluster, "a", &transform, "--from factors").exits(0);
    let bundle =
        format!("def transform_bundle(numbers, factors): return ({scaled} for b in numbers)");
    run(&cluster, "b", &bundle, "--whole factors").exits(0);
    for table in ["a", "b"] {
        assert_eq!(cluster.numbers(table), numbers(0..3, |n| n * 7));
    }
    let unaware = run(&cluster, "c", "def transform(b): return b", "--from factors");
    unaware.exits(2).says("write `def transform(batch, factors)`");
}

#[test]
fn find_gives_each_keys_row_of_a_whole_table_or_fails_where_keys_repeat() {
    let cluster = with_python("", 3);
    cluster.ok("run double.sql --into doubled");
    let finding = |keys| {
        format!(
            "from rebundle import find\n{SCHEMA}def transform(b, doubled):\n    \
             found = find(doubled, {keys})['n']\n    \
             return b.set_column(1, 'n', found.fill_null(-1))"
        )
    };
    run(&cluster, "a", &finding("n=b['n'].cast('uint8')"), "--whole doubled").exits(0);
    assert_eq!(cluster.numbers("a"), numbers(0..3, |n| if n % 2 == 0 { n } else { -1 }));
    let both = "block_number=b['block_number'], n=[2 * n for n in b['n'].to_pylist()]";
    run(&cluster, "b", &finding(both), "--whole doubled").exits(0);
    assert_eq!(cluster.numbers("b"), numbers(0..3, |n| 2 * n));

    cluster.write("zeros.sql", "select block_number, n * 0 as n from numbers");
    cluster.ok("run zeros.sql --into doubled");
    run(&cluster, "c", &finding("n=b['n']"), "--whole doubled")
        .exits(1)
        .says("several with one `n`");
}

const SYMBOLS: &str = "import pyarrow as pa\nfrom rebundle import find\n\
    def transform(batch, tokens):\n    \
    token = find(tokens, address=batch['address'])\n    \
    return batch.append_column('symbol', token['symbol']).append_column('decimals', token['decimals'])";

#[test]
fn find_does_not_compare_text_with_bytes() {
    let cluster = Cluster::start(&format!("--python {}", python()));
    import_usdc_logs(&cluster);
    import(&cluster, "tokens", &format!("address,symbol,decimals\n{USDC},USDC,6\n"));
    cluster.write("f.py", SYMBOLS);
    cluster.ok("run f.py --from logs --from tokens --into t");
    assert_eq!(cluster.rows("t", &["symbol", "decimals"]), [["USDC", "6"]]);
    let refused = cluster.run("run f.py --from hex_logs --from tokens --into u").exits(2);
    refused.says("is given Utf8 for `address` of `tokens`, which is Binary");
}

#[test]
fn find_ignores_the_capitals_of_an_address_as_text_and_of_no_other_text() {
    let cluster = Cluster::start(&format!("--python {}", python()));
    import_usdc_logs(&cluster);
    cluster.write("t.csv", format!("address\n{USDC}\nEther\n"));
    cluster.ok("import tokens t.csv --lookup --text address");
    let function = format!(
        "from rebundle import find\ndef transform(batch, tokens):\n    \
         keys = batch['address'].to_pylist() + ['{USDC}', 'Ether', 'ether']\n    \
         found = find(tokens, address=keys)['address'].to_pylist()\n    \
         return batch.append_column('found', [' '.join(map(str, found))])"
    );
    cluster.write("f.py", function);
    cluster.ok("run f.py --from hex_logs --from tokens --into t");
    assert_eq!(cluster.rows("t", &["found"]), [[format!("{USDC} {USDC} Ether None")]]);
}

#[test]
fn five_million_tokens_fit_beside_an_interpreter() {
    let cluster = Cluster::start(&format!("--python {} --workers 1 --slots 2", python()));
    import_tokens(&cluster, 5_000_000);
    let schema = "SCHEMA = pa.schema(dict(block_number='int64', address='binary', n='int64', \
                  symbol='string', decimals='int64'))";
    cluster.write("f.py", format!("{SYMBOLS}\n{schema}"));
    cluster.ok("run f.py --from logs --from tokens --into t");
    assert_eq!(rightly_joined(&cluster, "t"), ["1000000,1000000"]);
}
