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
    let extended = |name| {
        format!(
            "(pa := __import__('pyarrow')).table([[0], [b'7']], schema=pa.schema([('block_number', pa.int64()), \
             pa.field('x', pa.binary(), metadata={{'ARROW:extension:name': '{name}'}})]))"
        )
    };
    let opaque = "(pa := __import__('pyarrow')).table({'block_number': [0], \
        'x': pa.array([b'7'], pa.opaque(pa.binary(), 'number', 'library'))})";
    let give = |result: &str| {
        run(&cluster, "t", &format!("def transform_bundle(numbers): return {result}"), "")
    };
    for (result, cause) in [
        (padded.into(), "`x` holds numpy's padded bytes"),
        (duckdb("[-1000::BIGNUM]"), "DuckDB's BIGNUM"),
        (duckdb("'12:00:00+05'::TIMETZ"), "DuckDB's TIME WITH TIME ZONE"),
        (duckdb("{'a': '101'::BIT}"), "DuckDB's BIT"),
        (duckdb("~0::UHUGEINT"), "a UHUGEINT of 39 digits"),
        (duckdb("7::VARIANT") + ".to_arrow_table()", "DuckDB's VARIANT"),
        (duckdb("7::BIGNUM") + ".to_arrow_table()", "DuckDB's BIGNUM"),
        (extended("arrow.parquet.variant"), "`x` holds variants"),
        (opaque.into(), "private bytes"),
        (format!("{objects}.collect_batches()"), "`x` holds Python objects"),
    ] {
        give(&result).exits(2).says(cause);
    }
    give(&duckdb("7::UHUGEINT")).exits(0);
    assert_eq!(cluster.rows("t", &["x"]), [["7"]]);
}

#[test]
fn a_functions_own_conversion_changes_no_value() {
    let cluster = with_python("", 1);
    let code = r#"import datetime as dt, duckdb, pandas as pd, polars as pl, pyarrow as pa
def transform_bundle(numbers):
    def own():
        return duckdb.connect(config={"threads": 1})
    def default(q):
        duckdb.execute(q)
        return duckdb.to_arrow_table()
    ways = [
        lambda q: own().sql(q).to_arrow_table(),
        lambda q: own().sql(q).arrow().read_all(),
        lambda q: pa.table(own().sql(q)),
        lambda q: own().sql(q).pl().to_arrow(),
        lambda q: own().execute(q).to_arrow_table(),
        default,
    ]
    values = ["'12:00:00+05'::TIMETZ", "~0::UHUGEINT", "7::UHUGEINT"]
    calls = [(way, f"SELECT {x} AS x") for x in values for way in ways]
    objects = pl.DataFrame({"x": [object()]})
    calls += [(pl.DataFrame.to_arrow, objects), (pa.table, objects), (pa.chunked_array, objects["x"])]
    calls += [(pa.table, objects.lazy().collect_batches())]
    calls += [(pa.Table.from_pandas, pd.DataFrame({"x": [dt.time(1, tzinfo=dt.UTC)]}))]
    for block, (convert, value) in enumerate(calls):
        try:
            outcome = str(convert(value)["x"][0])
        except Exception as error:
            outcome = str(error)
        yield pa.table({"block_number": [100 + block], "x": [outcome]})"#;
    run(&cluster, "t", code, "").exits(0);
    let expected =
        [("TIME ZONE", 6), ("39 digits", 6), ("7", 6), ("Python objects", 4), ("a zone", 1)];
    let expected: Vec<_> = expected.iter().flat_map(|(text, count)| vec![text; *count]).collect();
    let rows = cluster.rows("t", &["block_number", "x"]);
    assert_eq!(rows.len(), expected.len());
    for (row, text) in rows.iter().zip(expected) {
        assert!(
            row[1] == *text || row[1].contains("`x` holds") && row[1].contains(text),
            "{row:?}"
        );
    }
}

#[test]
fn a_conversion_with_a_schema_or_by_column_changes_no_value() {
    let cluster = with_python("", 1);
    let cases = [
        ("frame([2.0**60, None], pa.int64())", "2^53 or more"),
        ("frame(np.float32([2**24]), pa.int64())", "2^24 or more"),
        ("dict(x=pa.array(np.float32([3e7]), pa.int64(), safe=False))", "[30000000]"),
        ("frame(objects(1, 2.7), pa.int64())", "fractions as int64"),
        ("frame([np.array([2.0**60])], pa.list_(pa.int64()))", "2^53 or more"),
        ("frame([{'a': 2.0**60}], pa.struct({'a': pa.int64()}))", "`x.a` holds a float"),
        ("frame([[('a', 2.0**60)]], pa.map_(pa.string(), pa.int64()))", "2^53 or more"),
        ("frame(objects(noon.date(), noon), pa.date32())", "(date, datetime)"),
        ("columns(pd.Series([2.0**60, None]), pa.int64())", "2^53 or more"),
        ("columns([2.0**60], pa.int64())", "2^53 or more"),
        ("columns(objects(noon.date(), noon))", "(date, datetime)"),
        ("columns([noon.date(), noon])", "(date, datetime)"),
        (r"columns(np.array([b'a\0b']))", "padded bytes"),
        ("pl.from_pandas(pd.DataFrame({'x': objects(noon.date(), noon)}))", "(date, datetime)"),
        (r#"duckdb.sql("SELECT [TIME '24:00'] AS x").pl()"#, "the time 24:00"),
        (r#"duckdb.sql("SELECT TIME '23:00' AS x").pl().to_arrow()"#, "[datetime.time(23, 0)]"),
        ("frame([2.0**53 - 1, None], pa.int64())", "[9007199254740991, None]"),
        ("frame(objects(2**60 + 1, 2.0, np.nan), pa.int64())", "[1152921504606846977, 2, None]"),
        ("dict(x=pa.array((x / 2 for x in [3]), pa.int64()))", "fractions as int64"),
        ("dict(x=pa.array({1: 1.5}.values(), pa.int64()))", "fractions as int64"),
        ("dict(x=pa.array(pl.Series([2.0**60]), pa.int64()))", "2^53 or more"),
        ("dict(x=pa.repeat(pa.scalar(1.5, pa.int64()), 1))", "fractions as int64"),
        ("columns(pd.Series([Decimal('1.5')], dtype='int64[pyarrow]'))", "fractions as int64"),
        ("columns([Fraction(3, 2)], pa.int64())", "fractions as int64"),
        ("columns(pd.Series([Fraction(3, 2)], dtype='int64[pyarrow]'))", "fractions as int64"),
        ("columns([np.longdouble(1.5)], pa.int64())", "fractions as int64"),
        ("columns([Fraction(4, 2), pa.scalar(3)], pa.int64())", "[2, 3]"),
        ("dict(x=pickled(pa.array)([pickled(pa.scalar)(4)]))", "[4]"),
        ("dict(x=pickled(pa.scalar)(1.5, pa.int64()))", "fractions as int64"),
        ("columns([[noon.date(), noon]])", "(date, datetime)"),
        ("columns([{'at': pd.Timestamp(1)}])", "nanoseconds"),
        ("columns([[('a', 1.5)]], pa.struct({'a': pa.int64()}))", "fractions as int64"),
        ("dict(x=pa.array(iter(int, 1), pa.int64(), size=2))", "[0, 0]"),
        ("columns(pd.Series([1], dtype='int64[pyarrow]') * 1.5)", "[1.5]"),
        ("dict(x=pa.array(np.array([np.inf]), pa.int64(), mask=np.array([True])))", "[None]"),
        ("columns(np.array([b'abc', b'a']), pa.string())", "padded bytes"),
        ("columns(np.array([b'abc']), pa.string())", "['abc']"),
        (
            "pa.table({'x': [2**60 + 1, None]}).to_pandas().sum(numeric_only=True)",
            "`x` holds a null",
        ),
        ("wide.to_pandas().x + 1", "`x` holds a null"),
        ("wide.to_pandas().x.fillna(0) % 1000", "pandas would round"),
        ("wide.to_pandas().x.map(int, na_action='ignore')", "pandas would round"),
        ("wide.to_pandas().groupby([0, 0]).sum()", "pandas would round"),
        ("wide.to_pandas().x.apply(lambda it: it * 2.0)", "pandas would round"),
        ("pa.table(pd.DataFrame(dict(x=[wide.to_pandas().x[0], 1.5])))", "mixed objects"),
        ("np.sort(wide.to_pandas().x)", "pandas would round"),
        ("wide.to_pandas(types_mapper=pd.ArrowDtype).x.to_numpy()", "numpy would round"),
        ("wide.to_pandas(types_mapper=pd.ArrowDtype).values", "numpy would round"),
        ("np.maximum(wide.to_pandas(types_mapper=pd.ArrowDtype).x, 0)", "numpy would round"),
        ("np.asarray(wide.to_pandas().x.astype('Int64'))", "numpy would round"),
        ("pd.DataFrame(wide.to_pylist()).astype('Int64')", "may be rounded integers"),
        ("wide[:1].to_pandas().reindex([0, 1]).convert_dtypes()", "may be rounded integers"),
        (
            "pa.table(pd.DataFrame(wide.to_pylist(), dtype=object).astype('Int64'))",
            "[1152921504606846977, None]",
        ),
        ("pa.table(pd.DataFrame(dict(x=[1e18])).astype('Int64'))", "[1000000000000000000]"),
        (
            "columns(pa.array(pd.Series([1e18, None])).cast(pa.int64()))",
            "[1000000000000000000, None]",
        ),
        ("pl.from_arrow(wide).to_numpy()", "numpy would round"),
        ("pl.from_arrow(wide)['x'].implode().to_numpy()", "numpy would round"),
        ("np.asarray(pl.from_arrow(wide)['x'])", "numpy would round"),
        ("np.sort(pa.chunked_array([[2**60 + 1, None, 5]]).to_numpy())", "numpy would round"),
        ("np.asarray(pa.array([2**60 + 1, None]))", "numpy would round"),
        ("np.asarray(pa.array([[2**60 + 1, None]]))", "numpy would round"),
        ("np.asarray(pa.array([dict(k=2**60 + 1), dict(k=None)]))", "numpy would round"),
        (
            "pa.table(pa.table({'x': [2**60 + 1, None]}).to_pandas(types_mapper=pd.ArrowDtype))",
            "[1152921504606846977, None]",
        ),
        ("pa.table(pa.table({'x': [10**18, None]}).to_pandas())", "[1e+18, None]"),
        (
            r#"frame(duckdb.sql("SELECT [7, NULL] AS x").df().x, pa.list_(pa.int64()))"#,
            "masked arrays",
        ),
        (
            r#"columns(list(duckdb.sql("FROM (VALUES ([1]), ([NULL])) t(x)").df().x))"#,
            "masked arrays",
        ),
        (
            r#"columns([it.tolist() for it in duckdb.sql("SELECT [7, NULL] AS x").df().x])"#,
            "[[7, None]]",
        ),
        (r"pd.DataFrame({'x': np.array([b'a\0', b'bc'])})", "padded bytes"),
        (r"pl.DataFrame({'x': np.array([b'a\0', b'bc'])})", "padded bytes"),
        (r"pa.table(pd.DataFrame({'x': np.array([b'a\0'], dtype=object)}))", r"[b'a\x00']"),
        (r"np.isin(objects(b'a'), np.array([b'a\0']))", "padded bytes"),
        (r"objects(b'a').to_numpy() == np.array([b'a\0'])", "padded bytes"),
        (r"np.isin(objects(b'a\0'), np.array([b'a\0', b'bc']))", "padded bytes"),
        (r"np.isin(objects(b''), np.array([bytes(2), b'bc']))", "padded bytes"),
        (r"columns(np.array(['a\0b']))", "text with a zero"),
        ("columns(np.array(['a', 'bc']))", "['a', 'bc']"),
        ("frame([2.0**60], pa.float64())", "[1.152921504606847e+18]"),
        (r"columns(np.array([b'a\0b']), pa.binary(3))", r"[b'a\x00b']"),
    ];
    let calls: Vec<_> = cases.iter().map(|(call, _)| format!("lambda: {call}")).collect();
    let code = format!(
        "import datetime as dt, duckdb, numpy as np, pandas as pd, polars as pl, pyarrow as pa
import pickle
from decimal import Decimal
from fractions import Fraction
pickled = lambda it: pickle.loads(pickle.dumps(it))
noon = dt.datetime(2024, 1, 1, 12)
wide = pa.table(dict(x=[2**60 + 1, None]))
objects = lambda *values: pd.Series(values, dtype=object)
frame = lambda x, kind: pa.Table.from_pandas(pd.DataFrame(dict(x=x)), pa.schema(dict(x=kind)))
columns = lambda x, kind=None: pa.table(dict(x=x), schema=kind and pa.schema(dict(x=kind)))
def transform_bundle(numbers):
    for block, call in enumerate([{}]):
        try:
            outcome = str(call()['x'].to_pylist())
        except Exception as error:
            outcome = str(error)
        yield pa.table(dict(block_number=[100 + block], x=[outcome]))",
        calls.join(", ")
    );
    run(&cluster, "t", &code, "").exits(0);
    let rows = cluster.rows("t", &["block_number", "x"]);
    assert_eq!(rows.len(), cases.len());
    for (row, (call, outcome)) in rows.iter().zip(cases) {
        assert!(row[1].contains(outcome), "{call}: {}", row[1]);
    }
}

#[test]
fn integers_beside_a_null_reach_pandas_and_numpy_whole_in_lists_and_when_asked() {
    let (calls, expected): (Vec<_>, Vec<_>) = [
        ("t['x'].to_pandas(types_mapper=pd.ArrowDtype)", "[#, <NA>]"),
        ("t['x'].chunk(0).to_pandas(integer_object_nulls=True)", "[#, None]"),
        ("t.to_pandas(integer_object_nulls=True).x", "[#, None]"),
        ("t['x'].fill_null(0).to_numpy()", "[#, 0]"),
        ("np.asarray(t['x'], dtype=float) / 2**60", "[1.0, nan]"),
        ("np.asarray(t['x'].chunk(0), dtype=float) / 2**60", "[1.0, nan]"),
        ("np.asarray(pl.Series(t['x']), dtype=float) / 2**60", "[1.0, nan]"),
        ("np.log2(pl.Series(t['x'])).to_numpy()", "[60.0, nan]"),
        ("np.log2(t['x'].to_pandas(types_mapper=pd.ArrowDtype)).fillna(0)", "[60.0, 0.0]"),
        ("t['x'].to_pandas(types_mapper=pd.ArrowDtype).map(str, 'ignore')[:1]", "['#']"),
        ("t['x'].to_pandas(types_mapper=pd.ArrowDtype).astype('Int64')", "[#, <NA>]"),
        ("t['small'].to_numpy()", "[1.0, nan]"),
        ("t.drop_columns('x').to_pandas().small", "[1.0, nan]"),
        ("t.drop_columns('x').to_pandas().list[0]", "[#, None]"),
        ("t['list'].to_pandas()[0]", "[#, None]"),
        ("t.drop_columns('x').to_pandas().struct", "[{'k': #}, None]"),
        ("t.drop_columns('x').to_pandas().deep[0]", "[{'k': #}, None]"),
        ("t.to_pandas(types_mapper={pa.int64(): pd.Int64Dtype()}.get).list[0]", "[#, None]"),
        (
            "pa.table(t.drop_columns('x').to_pandas().set_index('small')).to_pandas().list.iloc[0]",
            "[#, None]",
        ),
    ]
    .into_iter()
    .map(|(call, expected)| (call, expected.replace('#', "1152921504606846977")))
    .unzip();
    assert_eq!(values_of(&calls), expected);
}

#[test]
fn a_frame_with_integers_beside_a_null_keeps_them_and_gives_the_doubles_that_are_meant() {
    let (calls, expected): (Vec<_>, Vec<_>) = [
        ("t.to_pandas().small", "[1.0, nan]"),
        ("t.to_pandas().apply(lambda row: row.small * 2, axis=1)", "[2.0, nan]"),
        ("np.array([row.small for row in t.to_pandas().itertuples()])", "[1.0, nan]"),
        ("pa.table(t.to_pandas())['x'].chunk(0)", "[#, None]"),
        ("pa.array(t.to_batches()[0].to_pandas().x[::-1])", "[None, #]"),
        ("pa.array(t.select(['x', 'x']).to_pandas().iloc[:, 1])", "[#, None]"),
        ("pa.array(t['x'].to_pandas())", "[#, None]"),
        ("pa.array(t['x'].chunk(0).to_pandas().fillna(B + 2))", "[#, 1152921504606846979]"),
        ("pa.array(pa.chunked_array([[B], [None]], pa.uint64()).to_pandas())", "[#, None]"),
        ("pa.array(pl.from_arrow(t).to_pandas().x)", "[#, None]"),
        (
            "pa.array(t.to_pandas().merge(pd.DataFrame(dict(small=[7, 1.0])), 'right').x)",
            "[None, #]",
        ),
        ("pa.array(pd.concat([t.to_pandas(), t[:1].to_pandas()]).x)", "[#, None, #]"),
        ("t.to_pandas().astype(dict(x='Int64')).x", "[#, <NA>]"),
        ("t.to_pandas().x.fillna(0).astype('int64')", "[#, 0]"),
        ("t.to_pandas().x / 2**60", "[1.0, nan]"),
        ("t.to_pandas().x.apply(lambda it: it / 2**60)", "[1.0, nan]"),
        ("t.to_pandas().x.astype(float) / 2**60", "[1.0, nan]"),
        ("np.log2(t.to_pandas().x)", "[60.0, nan]"),
        ("t.to_pandas().x > B - 1", "[True, False]"),
        ("t.to_pandas().x != B + 1", "[True, True]"),
    ]
    .into_iter()
    .map(|(call, expected)| (call, expected.replace('#', "1152921504606846977")))
    .unzip();
    assert_eq!(values_of(&calls), expected);
}

#[test]
fn such_a_column_and_its_items_give_all_that_needs_no_rounded_integer() {
    let (calls, expected): (Vec<_>, Vec<_>) = [
        ("t.to_pandas().x.apply(lambda it: isinstance(it, float))", "[True, True]"),
        ("t.to_pandas().x.apply(lambda it: it > B - 1)", "[True, False]"),
        ("t.to_pandas().x.apply(lambda it: it * 2**-60)", "[1.0, nan]"),
        ("pa.table(dict(k=[0] * 3, x=[B, None, 5])).to_pandas().sort_values(['k', 'x']).index", "[2, 0, 1]"),
        ("t.to_pandas().x.isin([B])", "[True, False]"),
        ("t.to_pandas().x.isin([B - 1, None])", "[False, True]"),
        ("t.to_pandas().x / t.to_pandas().x.max()", "[1.0, nan]"),
        ("np.array([t.to_pandas().x.mean() / 2**60])", "[1.0]"),
        ("t.to_pandas().x.groupby([0, 0]).mean() / 2**60", "[1.0]"),
        ("pa.array(t.to_pandas().x.groupby([0, 0]).max())", "[#]"),
        ("pa.array(t.to_pandas().x.groupby([0, 1]).first())", "[#, None]"),
        ("pa.array(abs(-t.to_pandas().round(2).x))", "[#, None]"),
        ("pa.table(pd.concat([t[:1].to_pandas(), t.to_pandas(), t[1:].to_pandas()])[['x']])['x'].chunk(0)", "[#, #, None, None]"),
        ("pa.table(pd.DataFrame(t.to_pandas().to_dict('records')))['x'].chunk(0)", "[#, None]"),
        ("pd.Series([t.to_pandas().x.to_json(orient='values')])", "['[#,null]']"),
        ("pd.Series([t.to_pandas()[['x', 'list']].iloc[0].to_json(orient='values')])", "['[#,[#,null]]']"),
    ]
    .into_iter()
    .map(|(call, expected)| (call, expected.replace('#', "1152921504606846977")))
    .unzip();
    assert_eq!(values_of(&calls), expected);
}

#[test]
fn pandas_cannot_compute_with_a_decimal_that_duckdb_would_round() {
    let cluster = with_python("", 1);
    let function = |amount: &str| {
        format!(
            r#"import duckdb, pyarrow as pa
SCHEMA = pa.schema(dict(block_number=pa.int64(), x=pa.decimal128(38, 18)))
def transform_bundle(numbers):
    rows = duckdb.sql("SELECT 100 AS block_number, {amount} AS x").df()
    return rows.assign(x=rows.x * 2)"#
        )
    };
    let almost = "0.999999999999999999::DECIMAL(38, 18)";
    run(&cluster, "rounded", &function(almost), "")
        .exits(1)
        .says("`x` holds 0.999999999999999999, which DuckDB would round")
        .says("`.arrow()`, or cast the column to `DOUBLE`");
    for (table, amount, found) in [
        ("exact", "1.5::DECIMAL(38, 18)", "3.000000000000000000"),
        ("meant", &format!("{almost}::DOUBLE"), "2.000000000000000000"),
    ] {
        run(&cluster, table, &function(amount), "").exits(0);
        assert_eq!(cluster.rows(table, &["x"]), [[found]]);
    }
}

#[test]
fn every_way_from_duckdb_to_doubles_keeps_the_digits_or_fails() {
    let cluster = with_python("", 1);
    run(&cluster, "t", include_str!("python_doubles.py"), "").exits(0);
    assert_eq!(cluster.rows("t", &["wrong"]), [["[]"]]);
}

/// What each expression gives. `s` has an address that ends in a zero byte, and `t` integers that no double holds,
/// each beside a null.
fn values_of(calls: &[&str]) -> Vec<String> {
    let cluster = with_python("", 1);
    let code = format!(
        r"import numpy as np, pandas as pd, pickle, polars as pl, pyarrow as pa
Z, B = b'z\0', 2**60 + 1
def transform_bundle(numbers):
    s, pair = pd.Series([Z, None]), [dict(k=B), None]
    t = pa.table(dict(small=[1, None], x=[B, None], list=[[B, None], None], struct=pair, deep=[pair, []]))
    for block, values in enumerate([{}]):
        yield pa.table(dict(block_number=[100 + block], x=[str(values.tolist())]))",
        calls.join(", ")
    );
    run(&cluster, "t", &code, "").exits(0);
    cluster.rows("t", &["block_number", "x"]).iter().map(|row| row[1].clone()).collect()
}

#[test]
fn pandas_keeps_the_last_zeros_of_an_address_that_it_seeks_or_fills_in() {
    let (calls, expected): (Vec<_>, Vec<_>) = [
        ("s.isin([Z, b'other'])", "[True, False]"),
        ("s.isin({b'z'})", "[False, False]"),
        ("s.fillna(Z)", r"[b'z\x00', b'z\x00']"),
        ("s.to_frame('a').fillna({'a': Z}).a", r"[b'z\x00', b'z\x00']"),
        ("s.where(s.isna(), bytes(2))", r"[b'\x00\x00', None]"),
        ("s.mask(s.isna(), Z)", r"[b'z\x00', b'z\x00']"),
        ("bytes(1) + s[:1] + Z", r"[b'\x00z\x00z\x00']"),
        ("(s[:1].to_frame('a') + Z).a", r"[b'z\x00z\x00']"),
        ("s.replace(Z, b'q')", "[b'q', None]"),
        ("s.replace({Z: b'q'})", "[b'q', None]"),
        ("pd.Series([1, 2], index=[b'z', Z]).loc[[Z]]", "[2]"),
    ]
    .into_iter()
    .unzip();
    assert_eq!(values_of(&calls), expected);
}

#[test]
fn numpy_keeps_the_last_zeros_of_a_constant() {
    let (calls, expected): (Vec<_>, Vec<_>) = [
        ("np.where(s.isna(), Z, s)", "[#, #]"),
        ("np.where(s.isna(), Z, b'other')", "[b'other', #]"),
        ("np.select([s.isna()], [Z], default=s)", "[#, #]"),
        ("s.to_numpy() == Z", "[True, False]"),
        ("Z != s.to_numpy()", "[False, True]"),
        ("s.to_numpy() == [Z, Z]", "[True, False]"),
        ("np.isin(s, [Z, b'other'])", "[True, False]"),
        ("np.full(1, Z, dtype=object)", "[#]"),
        ("np.append(s, Z)", "[#, None, #]"),
        ("np.concatenate([s, [Z]])", "[#, None, #]"),
        ("np.array([Z]) == Z", "[True]"),
        ("np.equal(s.to_numpy(), Z)", "[True, False]"),
        ("np.not_equal(s, Z)", "[False, True]"),
        ("np.array([isinstance(np.equal, np.ufunc), np.equal.reduce([True])])", "[True, True]"),
        ("pickle.loads(pickle.dumps(np.where))([True], 1, 2)", "[1]"),
        // As a library finds its own version of a function.
        (
            "np.where(type('Own', (), dict(__array_function__=lambda _, f, *more: {np.where: np.ones(1)}[f]))())",
            "[1.0]",
        ),
    ]
    .into_iter()
    .map(|(call, expected)| (call, expected.replace('#', r"b'z\x00'")))
    .unzip();
    assert_eq!(values_of(&calls), expected);
}

#[test]
fn numpys_padded_bytes_work_as_they_do_elsewhere() {
    let (calls, expected): (Vec<_>, Vec<_>) = [
        ("memoryview(np.full(2, Z).tobytes())", "[122, 0, 122, 0]"),
        ("memoryview(np.where([True, False], Z, b'a').tobytes())", "[122, 0, 97, 0]"),
        ("np.full(1, Z).view(np.uint8)", "[122, 0]"),
        ("np.frombuffer(np.full(1, Z), np.uint8)", "[122, 0]"),
        ("memoryview(pa.py_buffer(np.full(1, Z)))", "[122, 0]"),
        ("np.isin(pd.Series([b'ETH', Z]), np.array([b'ETH', b'USDC']))", "[True, False]"),
        ("np.isin(pd.Series([b'ab', b'cd']), np.array([Z, b'ab']))", "[True, False]"),
        ("pd.Series([b'a', b'a']).to_numpy() == np.array([b'a', b'bc'])", "[True, False]"),
    ]
    .into_iter()
    .unzip();
    assert_eq!(values_of(&calls), expected);
}

#[test]
fn known_issue_numpy_drops_last_zeros_of_its_own_arrays_and_pandas_rounds_beside_its_own_gaps() {
    let calls =
        ["np.array([Z])", "s.to_numpy()[:1] + Z", "pd.Series([B, None]).fillna(0).astype(int)"];
    assert_eq!(values_of(&calls), ["[b'z']", r"[b'z\x00z']", "[1152921504606846976, 0]"]);
}
