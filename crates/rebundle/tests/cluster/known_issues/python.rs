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
