"""Keeps pyarrow from rounding the integers that it gives pandas and numpy.

It makes doubles of integers beside a null. Where that would change one, the conversion is refused.
Only in a list or a struct, which pandas holds as objects anyway, it gets Python's own integers.
"""

import sys
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
from rebundle_wrapping import UNNAMED, Conversion, Misuse, wrap

WIDE = (pa.int64().id, pa.uint64().id)
FOR_PANDAS = (
    "write `to_pandas(types_mapper=pd.ArrowDtype)`, or first leave the column out, "
    "fill its nulls or write `cast(pa.float64(), safe=False)`"
)
FOR_NUMPY = (
    "use `to_pylist()`, or first `fill_null(0)`. To accept the rounding of plain integers, "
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
            raise rounded(series.name, "pandas", FOR_PANDAS)
        return series

    def to_array(convert: Conversion, column: Any, *args: Any, **options: Any) -> Any:
        array = convert(column, *args, **options)
        caller = sys._getframe(2).f_globals.get("__name__", "")
        may_be_rounded = array.dtype.kind in "fO" and not caller.startswith("pandas.")
        if may_be_rounded and has_inexact_doubles(column):
            raise rounded(getattr(column, "_name", None), "numpy", FOR_NUMPY)
        return array

    def as_asked(
        convert: Conversion, column: Any, dtype: Any = None, *args: Any, **options: Any
    ) -> Any:
        wants_doubles = dtype is not None and sys.modules["numpy"].dtype(dtype).kind == "f"
        if wants_doubles and column.type.id in WIDE and column.null_count:
            column = column.cast(pa.float64(), safe=False)
        return convert(column, dtype, *args, **options)

    for owner in (pa.Array, pa.ChunkedArray):
        wrap(owner, ["_to_pandas"], to_series)
        wrap(owner, ["to_numpy"], to_array)
        wrap(owner, ["__array__"], as_asked)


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
                raise rounded(names[at], "pandas", FOR_PANDAS)
            if kind == "object" and at_risk[at].type.num_fields:
                exact = at_risk[at]._to_pandas(choices | {"self_destruct": False})
                frame.isetitem(place, exact.set_axis(frame.index))
        return frame

    wrap(compat, ["table_to_dataframe"], to_frame)


def has_inexact_doubles(column: pa.Array | pa.ChunkedArray) -> bool:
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
    if not column.null_count:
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
