"""Keeps pyarrow, Polars and pandas' nullable types from rounding integers beside a null.

They make doubles of those. Where that would change one, numpy is refused the column, and pandas gets
it in a type of ours. In a list or a struct, which pandas holds as objects, it gets Python's integers.
"""

import functools
import sys
from pathlib import Path
from types import ModuleType
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
from rebundle_wrapping import UNNAMED, Conversion, Misuse, wrap

# It needs pandas, so it is run late, when the runner has removed its file.
COLUMN_FILE = Path(__file__).with_name("rebundle_wide_column.py")
COLUMN_SOURCE = COLUMN_FILE.read_bytes()
WIDE = (pa.int64().id, pa.uint64().id)
PASSING_ON = ("<genexpr>", "<listcomp>", "__array__", "as_array", "to_numpy", "values")
FOR_PANDAS = (
    "write `to_pandas(types_mapper=pd.ArrowDtype)` to compute with the integers, "
    "or `.astype(float)` on the column to accept the rounding"
)
FOR_CASTS = (
    'give it the dtype "Int64" where it is made, and before any merge. '
    "If it was computed as doubles, write `pa.array(column).cast(pa.int64())`"
)
FOR_NUMPY = (
    "make a list of it, or first fill its nulls. To accept the rounding of plain integers, "
    "write `np.asarray(column, dtype=float)`"
)


def adapt_columns() -> None:
    def to_series(convert: Conversion, column: Any, choices: Any, **options: Any) -> Any:
        if not has_inexact_doubles(column):
            return convert(column, choices, **options)
        if column.type.num_fields:
            return convert(column, choices | {"integer_object_nulls": True}, **options)
        series = convert(column, choices, **options)
        if series.dtype.kind == "f":
            return type(series)(wide_column(column, series.name), name=series.name)
        return series

    def to_array(convert: Conversion, column: Any, *args: Any, **options: Any) -> Any:
        array = convert(column, *args, **options)
        may_be_rounded = array.dtype.kind in "fO" and not is_of(sys._getframe(2), "pandas")
        if may_be_rounded and has_inexact_doubles(column):
            raise rounded(getattr(column, "_name", None), "numpy", FOR_NUMPY)
        return array

    def as_asked(
        convert: Conversion, column: Any, dtype: Any = None, *args: Any, **options: Any
    ) -> Any:
        if wants_doubles(dtype) and column.type.id in WIDE and column.null_count:
            column = column.cast(pa.float64(), safe=False)
        return convert(column, dtype, *args, **options)

    for owner in (pa.Array, pa.ChunkedArray):
        wrap(owner, ["_to_pandas"], to_series)
        wrap(owner, ["to_numpy"], to_array)
        wrap(owner, ["__array__"], as_asked)


def adapt_nullable_arrays(module: Any) -> None:
    """Takes the module of pandas for `ArrowDtype`, or that for `Int64` and the like."""

    def to_array(
        convert: Conversion, column: Any, dtype: Any = None, *args: Any, **more: Any
    ) -> Any:
        array = convert(column, dtype, *args, **more)
        may_be_rounded = dtype is None and array.dtype.kind == "f" and column.dtype.kind in "iu"
        if not may_be_rounded or not has_inexact_doubles(column.__arrow_array__()):
            return array
        asker = first_asker()
        if not is_of(asker, "pandas") or gives_integers(asker.f_locals.get("ufunc")):
            raise rounded(None, "numpy", FOR_NUMPY)
        return convert(column, object) if asker.f_code.co_name in ("astype", "map") else array

    owner = getattr(module, "ArrowExtensionArray", None) or module.BaseMaskedArray
    wrap(owner, ["to_numpy"], to_array)


def adapt_casts(module: Any) -> None:
    """pandas itself makes doubles of integers beside a gap, in a list or a merge. A cast would hide that."""

    def cast(convert: Conversion, values: Any, dtype: Any, *args: Any, **options: Any) -> Any:
        may_hide = values.dtype == "float64" and getattr(dtype, "kind", None) in ("i", "u")
        if may_hide and sys.modules["numpy"].isnan(values).any() and (abs(values) >= 2**53).any():
            what = "a null and doubles of 2^53 or more, which may be rounded integers"
            raise Misuse(f"a column that is cast to {dtype} holds {what}", FOR_CASTS)
        return convert(values, dtype, *args, **options)

    wrap(module, ["astype_array"], cast)


def adapt_polars(polars: Any) -> None:
    def to_array(convert: Conversion, data: Any, *args: Any, **options: Any) -> Any:
        asker = sys._getframe(2)
        if asker.f_code.co_name == "__array__":
            is_asked = wants_doubles(asker.f_locals.get("dtype"))
        else:
            is_asked = is_of(asker, "polars")
        columns = [data] if isinstance(data, polars.Series) else data.get_columns()
        for column in () if is_asked or options.get("masked") else columns:
            may_be_rounded = "Int64" in str(column.dtype) and (
                column.dtype.is_nested() or column.null_count()
            )
            if may_be_rounded and has_inexact_doubles(column.to_arrow()):
                raise rounded(column.name, "numpy", FOR_NUMPY)
        return convert(data, *args, **options)

    for owner in (polars.Series, polars.DataFrame):
        wrap(owner, ["to_numpy"], to_array)


def first_asker() -> Any:
    """The frame that wants an array, above those of pandas that only pass its request on."""
    frame: Any = sys._getframe(3)
    while is_of(frame, "pandas") and frame.f_code.co_name in PASSING_ON:
        frame = frame.f_back
    return frame


def is_of(frame: Any, library: str) -> bool:
    return bool(frame.f_globals.get("__name__", "").startswith(f"{library}."))


def gives_integers(ufunc: Any) -> bool:
    return not {"l->l", "ll->l"}.isdisjoint(getattr(ufunc, "types", ()))


def wants_doubles(dtype: Any) -> bool:
    return dtype is not None and sys.modules["numpy"].dtype(dtype).kind == "f"


def wide_column(column: pa.Array | pa.ChunkedArray, name: Any) -> Any:
    integers = column.combine_chunks() if isinstance(column, pa.ChunkedArray) else column
    return column_module().WideColumn(integers, name)


@functools.cache
def column_module() -> ModuleType:
    module = sys.modules[COLUMN_FILE.stem] = ModuleType(COLUMN_FILE.stem)
    exec(compile(COLUMN_SOURCE, COLUMN_FILE, "exec"), vars(module))  # noqa: S102
    return module


def rounded(name: Any, library: str, hint: str) -> Misuse:
    what = f"a null and integers beyond 2^53, which {library} would round"
    return Misuse(f"column `{name or UNNAMED}` holds {what}", hint)


def adapt_frames(compat: Any) -> None:
    """Takes the module of pyarrow through which every table is converted."""

    def to_frame(convert: Conversion, choices: Any, table: Any, *args: Any, **options: Any) -> Any:
        # The conversion may destroy the table.
        names = table.column_names
        at_risk = {at: it for at, it in enumerate(table.columns) if has_inexact_doubles(it)}
        frame = convert(choices, table, *args, **options)
        if not at_risk:
            return frame
        # Those that have become its index are left out. An index without a name comes last.
        is_whole = frame.shape[1] == len(names)
        kept = [at for at, name in enumerate(names) if is_whole or name not in frame.index.names]
        for place, at in enumerate(kept[: frame.shape[1]]):
            kind = str(frame.dtypes.iloc[place]) if at in at_risk else None
            if kind == "float64":
                frame.isetitem(place, wide_column(at_risk[at], names[at]))
            if kind == "object" and at_risk[at].type.num_fields:
                exact = at_risk[at]._to_pandas(choices | {"self_destruct": False})
                frame.isetitem(place, exact.set_axis(frame.index))
        return frame

    def of_frame(convert: Conversion, frame: Any, *args: Any, **options: Any) -> Any:
        if COLUMN_FILE.stem in sys.modules:
            frame = column_module().with_wide_columns(frame)
        return convert(frame, *args, **options)

    wrap(compat, ["table_to_dataframe"], to_frame)
    wrap(compat, ["dataframe_to_arrays"], of_frame)


def has_inexact_doubles(column: pa.Array | pa.ChunkedArray, needs_a_null: bool = True) -> bool:
    """Whether it has integers beside a null at any depth, and a double would change one."""
    kind = column.type
    if not has_wide_integers(kind):
        return False
    if pa.types.is_struct(kind):
        return any(map(has_inexact_doubles, column.flatten()))
    if kind.num_fields:
        # A null list has no items, but the items of all chunks get one type.
        chunks = [it.values for it in getattr(column, "chunks", [column])]
        return has_inexact_doubles(pa.chunked_array(chunks, kind.field(kind.num_fields - 1).type))
    if needs_a_null and not column.null_count:
        return False
    if all(abs(it or 0) <= 2**53 for it in pc.min_max(column).as_py().values()):
        return False
    doubles = column.cast(pa.float64(), safe=False)
    return bool(pc.any(pc.not_equal(doubles.cast(kind, safe=False), column)).as_py())


def has_wide_integers(kind: pa.DataType) -> bool:
    if not kind.num_fields:
        return kind.id in WIDE
    fields = (kind.field(at).type for at in range(kind.num_fields))
    return not pa.types.is_union(kind) and any(map(has_wide_integers, fields))
