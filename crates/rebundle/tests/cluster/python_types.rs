//! The types of Polars, pandas and DuckDB are stored exactly, at any depth, or refused with the cause.

use rebundle_testkit::{Cluster, Output};

use crate::python::{run, with_python};

/// Gives a frame of `library` with the column `x`.
fn give(cluster: &Cluster, name: &str, library: &str, x: &str) -> Output {
    let code = format!(
        "import datetime as dt, numpy as np, pandas as pd, polars as pl, uuid
def transform_bundle(numbers):
    kinds = pl.Series('k', ['b', None, 'a name of some length'], pl.Categorical)
    return {library}.DataFrame({{'block_number': [1, 2, 3], 'x': {x}}})[1:]"
    );
    run(cluster, name, &code, "")
}

#[test]
fn categories_are_stored_as_their_values_at_any_depth() {
    let cluster = with_python("", 1);
    for (name, x, expected) in [
        ("structs", "pl.struct(kinds)", ["{k: null}", "{k: *}"]),
        ("lists", "pl.concat_list(kinds, kinds.reverse())", ["[null, null]", "[*, b]"]),
        (
            "deep",
            "pl.concat_arr(pl.struct(kinds.cast(pl.String).cast(pl.Enum(kinds.drop_nulls().to_list()))))",
            ["[{k: null}]", "[{k: *}]"],
        ),
    ] {
        give(&cluster, name, "pl", &format!("pl.select({x}).to_series()")).exits(0);
        let rows = ["2", "3"].into_iter().zip(expected);
        let rows = rows.map(|(block, x)| [block.into(), x.replace('*', "a name of some length")]);
        assert_eq!(cluster.rows(name, &["block_number", "x"]), rows.collect::<Vec<_>>());
    }
}

#[test]
fn a_column_that_would_lose_its_meaning_is_refused_by_name() {
    let cluster = with_python("--workers 0", 1);
    for (library, x, cause) in [
        ("pl", "[uuid.uuid4() for _ in range(3)]", "`x` holds Python objects"),
        ("pl", "pl.select(pl.struct(a=pl.Series([2**100] * 3))).to_series()", "`x.a` holds Int128"),
        ("pd", "pd.period_range('2024-01', periods=3, freq='M')", "`x` holds pandas periods"),
        ("pd", "[1, 2, 2**70]", "`x` (object) cannot become Arrow data"),
        ("pd", "pd.Series([1, 2, np.float16(1.5)], dtype=object)", "(float16, number)"),
        ("pd", "pd.Series([1, 2, np.longdouble(1.5)], dtype=object)", "`x` holds mixed objects"),
        ("pd", "pd.Series([1, 2, np.complex64(2j)], dtype=object)", "`x` holds mixed objects"),
        ("pd", "[0, dt.date(2024, 1, 1), dt.datetime(2024, 1, 2, 3)]", "(date, datetime)"),
        ("pd", "[[], [{'a': dt.datetime.min}], [{'a': 5}]]", "`x.a` holds mixed objects"),
        ("pd", "pd.Series([pd.Timestamp(999)] * 3, dtype=object)", "`x` holds nanoseconds"),
    ] {
        give(&cluster, "f", library, x).exits(2).says(cause);
    }
}

#[test]
fn values_that_arrow_would_change_are_refused_or_stored_exactly() {
    let cluster = with_python("", 1);
    let duckdb = |x| format!("__import__('duckdb').sql(\"SELECT 0 AS block_number, {x} AS x\")");
    let objects = "(pl := __import__('polars')).LazyFrame({'block_number': [0], 'x': [object()]})";
    // What `.astype(bytes)` makes in pandas 2.
    let padded = "(pd := __import__('pandas.api.internals')).api.internals.create_dataframe_from_blocks(\
        [((np := __import__('numpy')).array([[b'a\\0b']]), np.array([0]))], \
        pd.RangeIndex(1), pd.Index(['x'])).assign(block_number=0)";
    let give = |result: &str| {
        run(&cluster, "t", &format!("def transform_bundle(numbers): return {result}"), "")
    };
    for (result, cause) in [
        (padded.into(), "`x` holds numpy's padded bytes"),
        (duckdb("[-1000::BIGNUM]"), "DuckDB's BIGNUM"),
        (duckdb("'12:00:00+05'::TIMETZ"), "DuckDB's TIME WITH TIME ZONE"),
        (duckdb("{'a': '101'::BIT}"), "DuckDB's BIT"),
        (duckdb("~0::UHUGEINT"), "a UHUGEINT of 39 digits"),
        (duckdb("7::VARIANT") + ".to_arrow_table()", "`x` holds variants"),
        (duckdb("7::BIGNUM") + ".to_arrow_table()", "private bytes"),
        (format!("{objects}.collect_batches()"), "`x` holds Python objects"),
    ] {
        give(&result).exits(2).says(cause);
    }
    give(&duckdb("7::UHUGEINT")).exits(0);
    assert_eq!(cluster.rows("t", &["x"]), [["7"]]);
}
