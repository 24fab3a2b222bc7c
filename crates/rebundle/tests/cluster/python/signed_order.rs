//! The order of a `SOURCE` that has signed 256-bit numbers, and no `ORDER BY`.

use super::with_python;

#[test]
fn a_source_without_an_order_gives_negative_words_first() {
    let cluster = with_python("", 1);
    for (table, key) in [("plain", "to_int256(value)"), ("nested", "[{'x': to_int256(value)}]")] {
        let code = format!(
            "SOURCE = \"select distinct block_number, {key} as k, value from numbers, range(-2, 3)\"
BATCH_ROWS = 1
def transform(batch): return batch.slice(0, 1)"
        );
        cluster.write("f.py", &code);
        cluster.ok(&format!("run f.py --into {table}"));
        let firsts = cluster.run(&format!("query --csv 'select distinct value from {table}'"));
        assert_eq!(firsts.stdout, "value\n-2\n");
    }
}
