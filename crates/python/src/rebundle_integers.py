"""Keeps pyarrow from rounding the integers that it gives pandas and numpy.

It makes doubles of integers beside a null, also in a list or a struct. Where that would change one,
the column gets Python's own integers instead.
"""

import math
import sys
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
from rebundle_wrapping import Conversion, wrap

WIDE = (pa.int64().id, pa.uint64().id)


def adapt_columns() -> None:
    def to_series(convert: Conversion, column: Any, choices: Any, **options: Any) -> Any:
        exact = {"integer_object_nulls": True} if has_inexact_doubles(column) else {}
        return convert(column, choices | exact, **options)

    def to_array(convert: Conversion, column: Any, *args: Any, **options: Any) -> Any:
        array = convert(column, *args, **options)
        caller = sys._getframe(2).f_globals.get("__name__", "")
        if array.dtype.kind not in "fO" or caller.startswith("pandas."):
            return array
        if not has_inexact_doubles(column):
            return array
        # With NaN for a null, as among doubles, arithmetic still works.
        absent = math.nan if array.dtype.kind == "f" else None
        values = (absent if it is None else it for it in column.to_pylist())
        return sys.modules["numpy"].fromiter(values, dtype=object, count=len(column))

    for owner in (pa.Array, pa.ChunkedArray):
        wrap(owner, ["_to_pandas"], to_series)
        wrap(owner, ["to_numpy"], to_array)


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
            if at in at_risk and str(frame.dtypes.iloc[place]) in ("float64", "object"):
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
        return has_inexact_doubles(pa.chunked_array(chunks, kind.field(0).type))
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
