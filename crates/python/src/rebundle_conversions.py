"""Keeps DuckDB, Polars and pandas from changing values unseen, mostly by refusing those values.

The Arrow data shows no sign of such a change. So each library's conversions are wrapped as it is
imported, and are checked whether the function calls them or leaves that to the runner.
"""

import datetime
import decimal
import functools
import importlib
import inspect
import numbers
import re
import sys
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from importlib.machinery import ModuleSpec, PathFinder
from itertools import compress, islice
from math import isnan
from types import ModuleType, SimpleNamespace
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import rebundle_bytes
import rebundle_decimals
import rebundle_integers
from rebundle_wrapping import UNNAMED, Conversion, Misuse, unstorable, wrap

AS_TEXT = "cast it to text"
# DuckDB gives Arrow these in a form of its own, or without a part of them.
DUCKDB_TYPES = ("bignum", "bit", "time with time zone", "uhugeint", "variant", "varint")
# Each release has some of these, on relations, on connections and in the module.
DUCKDB_FRAMES = (
    "df",
    "fetch_df",
    "fetch_df_chunk",
    "fetchdf",
    "fetchnumpy",
    "tf",
    "to_df",
    "torch",
)
DUCKDB_CONVERSIONS = (
    "__arrow_c_stream__",
    "arrow",
    *DUCKDB_FRAMES,
    "fetch_arrow_reader",
    "fetch_arrow_table",
    "fetch_record_batch",
    "pl",
    "record_batch",
    "to_arrow_reader",
    "to_arrow_table",
)
POLARS_CONVERSIONS = ("__arrow_c_stream__", "to_arrow")
# By a float's width in bytes. From this power of two on, it stands for several integers.
FLOAT_BITS = {2: 11, 4: 24, 8: 53, 16: 53}
TIMES = (datetime.date, datetime.time)
# Of the types that `check_cast` has nothing to say about.
UNCHECKED_TYPES = {it.id for it in (pa.binary(), pa.bool_(), pa.float64(), pa.string())}


def check_conversions() -> None:
    """Call it before any of the libraries is imported."""
    sys.meta_path.insert(0, CheckingFinder())
    # Tables, batches and chunked arrays are made of columns through the second.
    for module in (pa, pa.lib):
        wrap(module, ["array"], of_column)
    wrap(pa, ["scalar"], of_scalar)
    rebundle_integers.adapt_columns()
    if "numpy" in sys.modules:  # pyarrow imports it.
        rebundle_bytes.adapt_numpy(sys.modules["numpy"])


class CheckingFinder:
    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        adapt = {
            "duckdb": adapt_duckdb,
            "numpy": rebundle_bytes.adapt_numpy,
            "pandas.core.algorithms": rebundle_bytes.adapt_pandas_lists,
            "pandas.core.array_algos.replace": rebundle_bytes.adapt_pandas_scalars,
            "pandas.core.arrays.arrow.array": rebundle_integers.adapt_nullable_arrays,
            "pandas.core.arrays.masked": rebundle_integers.adapt_nullable_arrays,
            "pandas.core.common": rebundle_bytes.adapt_pandas_lists,
            "pandas.core.computation.expressions": rebundle_bytes.adapt_pandas_scalars,
            "pandas.core.construction": rebundle_bytes.adapt_pandas_constructors,
            "pandas.core.dtypes.astype": rebundle_integers.adapt_casts,
            "pandas.core.missing": rebundle_bytes.adapt_pandas_scalars,
            "pandas.core.ops.array_ops": rebundle_bytes.adapt_pandas_scalars,
            "pandas.io.sql": adapt_read_sql,
            "polars": adapt_polars,
            "polars._utils.construction.series": rebundle_bytes.adapt_polars_constructors,
            "pyarrow.pandas_compat": adapt_pandas,
        }.get(name)
        if adapt is None or (spec := PathFinder.find_spec(name, path, target)) is None:
            return None

        def load(execute: Conversion, module: ModuleType) -> None:
            execute(module)
            adapt(module)

        wrap(spec.loader, ["exec_module"], load)
        return spec


def adapt_duckdb(duckdb: Any) -> None:
    def of_relation(convert: Conversion, relation: Any, *args: Any, **options: Any) -> Any:
        columns = list(zip(relation.columns, relation.types, strict=True))
        return from_duckdb(columns, lambda: convert(relation, *args, **options))

    def of_connection(convert: Conversion, connection: Any, *args: Any, **options: Any) -> Any:
        return from_duckdb(connection.description, lambda: convert(connection, *args, **options))

    def of_module(convert: Conversion, *args: Any, **options: Any) -> Any:
        if is_inward(args):
            return convert(*args, **options)
        columns = duckdb.description(connection=options.get("connection"))
        return from_duckdb(columns, lambda: convert(*args, **options))

    def to_polars(convert: Conversion, result: Any, *args: Any, **options: Any) -> Any:
        """Polars makes a null of the time 24:00, so times are looked at on their way there."""
        kinds = " ".join(str(kind) for _, kind, *_ in result.description or ())
        if not re.search(r"\bTIME(_NS)?\b", kinds):
            return convert(result, *args, **options)
        rows = pa.table(result.arrow())
        for name, column in zip(rows.column_names, rows.columns, strict=True):
            try:
                column.validate(full=True)
            except pa.ArrowInvalid:
                raise unstorable(name, "the time 24:00", AS_TEXT) from None
        frame = importlib.import_module("polars").from_arrow(rows)
        return frame.lazy() if options.get("lazy") else frame

    def to_frame(name: str, convert: Conversion, *args: Any, **options: Any) -> Any:
        if is_inward(args):
            return convert(*args, **options)
        connection = options.pop("connection", None) or duckdb.connect(":default:")
        return getattr(connection, name)(*args, **options)

    for name in DUCKDB_FRAMES:
        wrap(duckdb, [name], functools.partial(to_frame, name))
    whole = [name for name in (*DUCKDB_FRAMES, "map") if name != "fetch_df_chunk"]
    for owner, names, checked in (
        (duckdb.DuckDBPyRelation, whole, rebundle_decimals.checked_relation),
        (duckdb.DuckDBPyRelation, ["fetch_df_chunk"], rebundle_decimals.checked_chunks),
        (duckdb.DuckDBPyConnection, DUCKDB_FRAMES, rebundle_decimals.checked_connection),
    ):
        wrap(owner, names, functools.partial(without_rounding, checked))
    wrap(duckdb.DuckDBPyRelation, ["close", "execute"], rebundle_decimals.rewind)
    wrap(duckdb.DuckDBPyRelation, ["pl"], to_polars)
    wrap(duckdb.DuckDBPyConnection, ["pl"], to_polars)
    wrap(duckdb.DuckDBPyRelation, DUCKDB_CONVERSIONS, of_relation)
    wrap(duckdb.DuckDBPyConnection, DUCKDB_CONVERSIONS, of_connection)
    wrap(duckdb, DUCKDB_CONVERSIONS, of_module)


def without_rounding(
    checked: Conversion, convert: Conversion, result: Any, *args: Any, **options: Any
) -> Any:
    try:
        return convert(checked(result), *args, **options)
    except Exception as error:
        if refusal := rebundle_decimals.REFUSAL.search(str(error)):
            raise Misuse(refusal[0], rebundle_decimals.HINT) from None
        raise


def is_inward(args: Sequence[Any]) -> bool:
    """`duckdb.arrow(table)` and `duckdb.df(frame)` go the other way."""
    return bool(args) and not isinstance(args[0], int)


def from_duckdb(columns: Sequence[Sequence[Any]] | None, convert: Callable[[], Any]) -> Any:
    """Takes each column's name and type. Before DuckDB 1.4, a connection gave only a word for that."""
    unsigned = {}
    for place, (name, kind, *_) in enumerate(columns or ()):
        if str(kind) == "UHUGEINT":
            unsigned[place] = name
        else:
            check_duckdb_type(name, kind)

    def checked(rows: Any) -> Any:
        if isinstance(rows, pa.RecordBatchReader):
            return pa.RecordBatchReader.from_batches(rows.schema, map(checked, rows))
        if type(rows).__name__ == "PyCapsule":
            stream = SimpleNamespace(__arrow_c_stream__=lambda requested_schema=None: rows)
            return checked(pa.RecordBatchReader.from_stream(stream)).__arrow_c_stream__()
        if type(rows).__name__ == "LazyFrame":
            return rows.map_batches(
                checked, streamable=True, predicate_pushdown=False, projection_pushdown=False
            )
        if not isinstance(rows, pa.Table | pa.RecordBatch) and not hasattr(rows, "to_arrow"):
            return rows
        # Arrow is given its bits as a signed decimal.
        for place, name in unsigned.items():
            if (pc.min(pa.table(rows).column(place)).as_py() or 0) < 0:
                raise unstorable(name, "a UHUGEINT of 39 digits", AS_TEXT)
        return rows

    return checked(convert()) if unsigned else convert()


def check_duckdb_type(name: str, kind: Any) -> None:
    if not hasattr(kind, "id"):
        return
    if kind.id in DUCKDB_TYPES:
        raise unstorable(name, f"DuckDB's {kind}", AS_TEXT)
    if kind.id in ("array", "list", "map", "struct", "tuple", "union"):
        for _, child in kind.children:
            check_duckdb_type(name, child)


def adapt_polars(polars: Any) -> None:
    def of_frame(convert: Conversion, frame: Any, *args: Any, **options: Any) -> Any:
        is_series = isinstance(frame, polars.Series)
        for name, kind in (
            {frame.name: frame.dtype} if is_series else frame.collect_schema()
        ).items():
            check_polars_type(polars, name, kind)
        return convert(frame, *args, **options)

    def of_batches(collect: Conversion, frame: Any, *args: Any, **options: Any) -> Any:
        batches = collect(frame, *args, **options)

        def stream(convert: Conversion, *args: Any, **options: Any) -> Any:
            return of_frame(lambda _: convert(*args, **options), frame)

        wrap(batches, POLARS_CONVERSIONS, stream)
        return batches

    for owner in (polars.DataFrame, polars.LazyFrame, polars.Series):
        wrap(owner, POLARS_CONVERSIONS, of_frame)
    wrap(polars.LazyFrame, ["collect_batches"], of_batches)
    rebundle_integers.adapt_polars(polars)


def check_polars_type(polars: Any, name: str, kind: Any) -> None:
    """Polars gives Arrow an object's address in memory, and wide integers in a form of its own."""
    if kind == polars.Object:
        raise unstorable(name, "Python objects", "make them text, bytes or numbers")
    if str(kind) in ("Int128", "UInt128"):
        raise unstorable(name, str(kind), "cast it to `pl.Decimal(38, 0)` or `pl.String`")
    for field in getattr(kind, "fields", ()):
        check_polars_type(polars, f"{name}.{field.name}", field.dtype)
    if hasattr(kind, "inner"):
        check_polars_type(polars, name, kind.inner)


def adapt_pandas(compat: Any) -> None:
    """Takes the module of pyarrow through which every frame of pandas is converted."""

    signature = functools.cache(inspect.signature)

    def of_frame(convert: Conversion, frame: Any, *args: Any, **options: Any) -> Any:
        given = signature(convert).bind(frame, *args, **options).arguments
        columns, schema = list(frame.items()), given.get("schema")
        for level, name in enumerate(frame.index.names):
            if name is not None and given.get("preserve_index") is not False:
                columns.append((name, frame.index.get_level_values(level)))
        chosen = given.get("columns") if schema is None else schema.names
        for name, column in columns:
            if chosen is None or name in chosen:
                check_column(name, column, None if schema is None else schema.field(name).type)
        return convert(frame, *args, **options)

    wrap(compat, ["dataframe_to_arrays"], of_frame)
    rebundle_integers.adapt_frames(compat)


def adapt_read_sql(sql: Any) -> None:
    """Unless told otherwise, `pd.read_sql` makes doubles of decimals, and of integers beside a null."""

    def of_rows(convert: Conversion, data: Any, *args: Any, **options: Any) -> Any:
        frame = convert(data, *args, **options)
        for place, (name, kind) in enumerate(frame.dtypes.items()):
            for row in data if kind.kind == "f" else ():
                value = (list(row.values()) if isinstance(row, dict) else row)[place]
                if not rebundle_decimals.keeps_its_digits(value):
                    raise Misuse(
                        f"column `{name}` holds {value}, which `read_sql` would round to a double",
                        'pass `coerce_float=False, dtype_backend="pyarrow"`, or cast the column '
                        "to `DOUBLE` in the SQL",
                    )
        return frame

    wrap(sql, ["_convert_arrays_to_dataframe"], of_rows)


def of_column(convert: Conversion, obj: Any, type: Any = None, *args: Any, **options: Any) -> Any:
    """In place of `pa.array`, whose parameters these are."""
    if obj.__class__ is list and not args and not options and is_plainly_exact(obj, type):
        return convert(obj, type)
    given = dict(zip(("mask", "size"), args, strict=False)) | options
    kind = pa.lib.ensure_type(type, allow_none=True)
    if isinstance(obj, Iterator):
        obj = list(islice(obj, given.get("size")))
    caller = sys._getframe(2).f_globals.get("__name__", "")
    if caller.startswith("pandas."):
        # It tries conversions to learn which of them work, so only what would pass unseen is refused.
        if kind is not None and pa.types.is_integer(kind) and holds_objects(obj):
            check_numbers(UNNAMED, [it for it in obj if is_exact_fraction(it.__class__)], kind)
    elif options.get("safe") is False and str(getattr(obj, "dtype", None)) == "float32":
        pass  # The cast is asked for, and a null makes no such float of a large integer.
    elif caller != "pyarrow.pandas_compat":  # A whole frame has been checked.
        check_values(obj, kind, given.get("mask"))
    return convert(obj, type, *args, **options)


def is_plainly_exact(values: list[Any], kind: Any) -> bool:
    """Spares the usual columns of a loop over rows the checks that could find nothing in them."""
    if kind.__class__ is not pa.DataType:
        return False
    if kind.id in UNCHECKED_TYPES:
        return True
    return pa.types.is_integer(kind) and set(map(type, values)) <= {int, type(None)}


def of_scalar(convert: Conversion, value: Any, type: Any = None, **options: Any) -> Any:
    caller = sys._getframe(2).f_globals.get("__name__", "")
    if type is not None and not caller.startswith("pandas."):
        check_cast(UNNAMED, [value], pa.lib.ensure_type(type))
    return convert(value, type, **options)


def holds_objects(obj: Any) -> bool:
    """Whether pyarrow takes its values one by one."""
    if hasattr(obj, "__arrow_array__") or hasattr(obj, "__arrow_c_array__"):
        return False
    is_plain = isinstance(obj, Collection) and not isinstance(obj, pa.ChunkedArray)
    return is_plain and getattr(getattr(obj, "dtype", None), "kind", "O") == "O"


def check_values(obj: Any, kind: pa.DataType | None, mask: Any) -> None:
    shown = None if mask is None else pc.invert(pa.array(mask, pa.bool_()))
    if hasattr(getattr(obj, "dtype", None), "kind"):
        if getattr(obj, "ndim", 0) == 1:
            column = obj if shown is None else obj[shown.to_numpy(zero_copy_only=False)]
            check_column(getattr(obj, "name", None) or UNNAMED, column, kind)
    elif holds_objects(obj) and (kind is not None or needs_a_look(obj)):
        values = list(obj if shown is None else compress(obj, shown.to_pylist()))
        if kind is None:
            check_alike(UNNAMED, values)
        else:
            check_cast(UNNAMED, values, kind)


def needs_a_look(values: Iterable[Any]) -> bool | None:
    """Whether it has times or numpy's arrays. Goes by the first value at each level, as pyarrow does.

    None if there is none.
    """
    for value in values:
        if isinstance(value, dict):
            rows = [it for it in values if isinstance(it, dict)]
            return any(needs_a_look([it.get(key) for it in rows]) for key in set().union(*rows))
        if isinstance(value, list | tuple):
            if (found := needs_a_look(value)) is not None:
                return found
        elif value is not None:
            return isinstance(value, TIMES) or type(value).__name__ in ("MaskedArray", "ndarray")
    return None


def check_column(name: str, column: Any, kind: pa.DataType | None = None) -> None:
    """Takes a column of pandas or numpy, and the type that it is to become, if one was given."""
    column = getattr(column.dtype, "categories", column)
    # pyarrow ends each value at its first zero byte, and numpy has dropped those at its end.
    if column.dtype.kind == "S" and kind != pa.binary(column.dtype.itemsize):
        is_text = kind in (pa.string(), pa.large_string())
        if not is_text or b"\0" in column.__array__().tobytes():
            raise rebundle_bytes.padded(name)
    if type(column).__name__ == "ndarray" and column.dtype.kind == "U" and column.size:
        is_zero = column.copy().view("uint32").reshape(len(column), -1) == 0
        if (is_zero[:, :-1] & ~is_zero[:, 1:]).any():
            raise unstorable(name, "numpy's text with a zero", "keep them as objects")
    if column.dtype == "object" and kind is None:
        check_alike(name, column.tolist())
    elif column.dtype == "object":
        check_cast(name, column.tolist(), kind)
    elif column.dtype.kind == "f" and kind is not None and is_exact(kind):
        width = column.dtype.itemsize
        if (abs(column) >= 2.0 ** FLOAT_BITS[width]).any():
            raise rounded(name, width)


def is_exact(kind: pa.DataType) -> bool:
    return bool(pa.types.is_integer(kind) or pa.types.is_decimal(kind))


def rounded(name: str, width: int) -> Misuse:
    return Misuse(
        f"column `{name}` holds a float of 2^{FLOAT_BITS[width]} or more, which may be rounded",
        "keep integers as integers: beside a null, pandas needs "
        "`to_pandas(types_mapper=pd.ArrowDtype)`",
    )


def check_cast(name: str, values: Sequence[Any], kind: pa.DataType) -> None:
    """pyarrow forces objects into the type that it is given."""
    if is_exact(kind):
        check_numbers(name, values, kind)
    elif pa.types.is_date(kind) or pa.types.is_time(kind):
        check_alike(name, [it for it in values if isinstance(it, TIMES)])
    elif pa.types.is_timestamp(kind) and kind.unit != "ns":
        check_nanoseconds(name, present(values))
    elif pa.types.is_map(kind):
        pairs = [it.items() if isinstance(it, dict) else it for it in present(values)]
        entry = pa.struct([kind.key_field, kind.item_field])
        check_cast(name, [pair for some in pairs for pair in some], entry)
    elif pa.types.is_struct(kind):
        rows = [it for it in values if isinstance(it, dict | tuple)]
        rows += [dict(it) for it in values if isinstance(it, list)]
        for place, field in enumerate(kind):
            parts = [it.get(field.name) if isinstance(it, dict) else it[place] for it in rows]
            check_cast(f"{name}.{field.name}", parts, field.type)
    elif kind.num_fields == 1:
        lists = [it for it in values if isinstance(it, Collection)]
        check_masks(name, lists)
        check_cast(name, [item for some in lists for item in some], kind.field(0).type)


def check_masks(name: str, lists: Sequence[Any]) -> None:
    """DuckDB gives pandas a list with a null as a masked array, and pyarrow drops such a mask."""
    if any(type(it).__name__ == "MaskedArray" and it.mask.any() for it in lists):
        hint = "take DuckDB's rows with `.arrow()`, or make a list of each with `.tolist()`"
        raise unstorable(name, "numpy's masked arrays", hint)


@functools.cache
def is_exact_fraction(kind: type) -> bool:
    is_number = issubclass(kind, decimal.Decimal | numbers.Rational)
    return is_number and not issubclass(kind, numbers.Integral)


def check_numbers(name: str, values: Sequence[Any], kind: pa.DataType) -> None:
    types = set(map(type, values))
    floats = {it for it in types if it.__name__.startswith(("float", "longdouble"))}
    for value in [it for it in values if type(it) in floats] if floats else ():
        if abs(value) >= 2 ** FLOAT_BITS[width := getattr(value, "itemsize", 8)]:
            raise rounded(name, width)
    cut = floats | set(filter(is_exact_fraction, types)) if pa.types.is_integer(kind) else set()
    if cut and any(type(it) in cut and not isnan(it) and it != int(it) for it in values):
        raise unstorable(name, f"fractions as {kind}", "round them first")


def absent_types() -> tuple[type, ...]:
    pandas = sys.modules.get("pandas")
    return (type(None), type(pandas.NA), type(pandas.NaT)) if pandas else (type(None),)


def present(values: Sequence[Any]) -> list[Any]:
    absent = absent_types()
    return [v for v in values if not (isinstance(v, absent) or isinstance(v, float) and isnan(v))]


def check_nanoseconds(name: str, values: Sequence[Any]) -> None:
    if any(getattr(value, "nanosecond", 0) for value in values):
        raise unstorable(name, "nanoseconds", "round them, or store them as integers")


def check_alike(name: str, values: Sequence[Any]) -> None:
    """pyarrow gives objects the type of the first, and forces the others into it."""
    # The usual columns need no loop in Python.
    if set(map(type, values)).difference(absent_types()) in (
        {bytes},
        {str},
        {int},
        {decimal.Decimal},
    ):
        return
    values = present(values)
    kinds = {kind_of(kind) for kind in set(map(type, values))}
    if kinds in ({"datetime"}, {"time"}):
        check_nanoseconds(name, values)
        zones = {" with a zone" if value.tzinfo else "" for value in values}
        kinds = {kind + zone for kind in kinds for zone in zones}
    if len(kinds) > 1:
        what = f"mixed objects ({', '.join(sorted(kinds))})"
        raise unstorable(name, what, "give all its values one plain type")
    if kinds == {"time with a zone"}:
        raise unstorable(name, "times of day with a zone", "convert them to UTC, or to text")
    if kinds == {"list"}:
        check_masks(name, values)
        check_alike(name, [item for value in values for item in value])
    if kinds == {"dict"}:
        for key in {key for value in values for key in value}:
            check_alike(f"{name}.{key}", [value.get(key) for value in values])


def kind_of(kind: type) -> str:
    """Types of one kind become one Arrow type without loss, or pyarrow raises."""

    def of_numpy(*names: str) -> list[type]:
        return [getattr(sys.modules["numpy"], name) for name in names if "numpy" in sys.modules]

    kinds: dict[str, Any] = {
        "bool": (bool, *of_numpy("bool_")),
        "number": (int, float, decimal.Decimal, *of_numpy("integer", "float32")),
        "text": str,
        "bytes": (bytes, bytearray, memoryview),
        "datetime": datetime.datetime,
        "date": datetime.date,
        "time": datetime.time,
        "list": (list, tuple, set, *of_numpy("ndarray")),
        "dict": dict,
    }
    return next((name for name, some in kinds.items() if issubclass(kind, some)), kind.__name__)
