//! The types of Polars and pandas are stored exactly, at any depth, or refused with the cause.

use rebundle_testkit::{Cluster, Output};

use crate::python::{run, with_python};

/// Gives a frame of `library` with the column `x`.
fn give(cluster: &Cluster, name: &str, library: &str, x: &str) -> Output {
    let code = format!(
        "import pandas as pd, polars as pl, uuid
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
    ] {
        give(&cluster, "f", library, x).exits(2).says(cause);
    }
}
