use crate::python::{run, with_python};

#[test]
#[should_panic(expected = "known issue")]
fn a_zone_that_the_functions_own_conversion_drops_is_noticed() {
    let cluster = with_python("", 1);
    let code = "import duckdb
def transform_bundle(numbers):
    return duckdb.sql(\"SELECT 0 AS block_number, '12:00:00+05'::TIMETZ AS x\").to_arrow_table()";
    let output = run(&cluster, "t", code, "");
    if output.code == 0 {
        assert_eq!(cluster.rows("t", &["x"]), [["07:00:00"]], "known issue: the zone is lost");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn a_function_is_known_again_once_its_source_has_gained_a_column() {
    let cluster = with_python("", 1);
    cluster.ok("run double.sql --into t");
    let code = "import pyarrow as pa, pyarrow.compute as pc
def transform(batch):
    n = pc.add(batch['n'], 100)
    return pa.table({'block_number': batch['block_number'], 'n': n, 'fee': n})";
    cluster.write("add.py", code);
    cluster.write("widen.sql", "select *, 0 * n as fee from t");
    cluster.ok("run add.py --from t --into stage --id trial");
    cluster.ok("run widen.sql --into t --evolve-schema");
    cluster.ok("run add.py --from t --into t");
    assert_eq!(cluster.run("redo trial").code, 2, "known issue: the change is made twice");
}
