"""A column for pandas of integers beside a null, some of which a double would round.

pandas would have doubles there, with NaN for a null. This keeps the integers, so the column can be
left alone, or filtered, joined and stored. Arithmetic that gives doubles or truths anyway is done as
on doubles. All that would show a rounded integer is refused.
"""

import contextlib
import operator
from collections.abc import Callable, Sequence
from typing import Any, NoReturn

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
from pandas.api.extensions import ExtensionArray, ExtensionDtype, take
from rebundle_integers import FOR_PANDAS, has_inexact_doubles, rounded
from rebundle_wrapping import Conversion, wrap

# These give one of the values, and the others a double.
PICKS = ("first", "last", "max", "min")
STATISTICS = ("mean", "median", "sem", "std", "var")


def comparison(compare: Callable[[Any, Any], Any]) -> Any:
    return lambda it, other: compare(
        it.value, other.item() if isinstance(other, np.generic) else other
    )


class WideInteger:
    """One that no double holds. It is no `int`, since pandas makes doubles of those beside a NaN."""

    def __init__(self, value: int) -> None:
        self.value = value

    def __float__(self) -> float:
        return float(self.value)

    @property  # type: ignore[misc]
    def __class__(self) -> Any:
        """A function that asks must take it as it takes the column's other items."""
        return float

    def __reduce_ex__(self, _: object) -> Any:
        return WideInteger, (self.value,)

    __eq__, __lt__, __le__ = map(comparison, (operator.eq, operator.lt, operator.le))
    __gt__, __ge__ = map(comparison, (operator.gt, operator.ge))

    def __hash__(self) -> int:
        return hash(self.value)

    def __repr__(self) -> str:
        return str(self.value)

    def __truediv__(self, other: float) -> float:
        return float(self) / other

    def __rtruediv__(self, other: float) -> float:
        return other / float(self)

    def __mul__(self, other: object) -> float:
        """A whole float may be the item of another column of integers."""
        if isinstance(other, WideInteger) or not isinstance(other, float) or other.is_integer():
            self.refuse()
        return float(self) * other

    __rmul__ = __mul__

    def __neg__(self) -> "WideInteger":
        return WideInteger(-self.value)

    def __abs__(self) -> "WideInteger":
        return WideInteger(abs(self.value))

    def refuse(self, *_: object) -> NoReturn:
        raise rounded(None, "pandas", FOR_PANDAS)

    __add__ = __radd__ = __sub__ = __rsub__ = __floordiv__ = __mod__ = __int__ = refuse


class WideType(ExtensionDtype):  # type: ignore[misc]
    name, type, na_value = "integers beside a null", WideInteger, np.nan
    # So `numeric_only` does not pass over it.
    _is_numeric = True

    @classmethod
    def construct_array_type(cls) -> Any:
        return WideColumn

    def _get_common_dtype(self, dtypes: Sequence[Any]) -> Any:
        """As when the frames of several batches are joined end to end."""
        is_plain = [it == self or isinstance(it, np.dtype) and it.kind in "iu" for it in dtypes]
        return self if all(is_plain) else None


class WideColumn(np.lib.mixins.NDArrayOperatorsMixin, ExtensionArray):  # type: ignore[misc]
    dtype = WideType()

    def __init__(self, integers: Any, name: Any = None) -> None:
        self.integers, self.name = integers, name

    def refuse(self, *_: object, **__: object) -> NoReturn:
        raise rounded(self.name, "pandas", FOR_PANDAS)

    _accumulate = _quantile = _rank = interpolate = refuse

    def round(self, decimals: int = 0, *_: object, **__: object) -> Any:
        return self.copy() if decimals >= 0 else self.refuse()

    def _reduce(self, name: str, *, keepdims: bool = False, **options: Any) -> Any:
        if name in PICKS:
            pick = getattr(pc, name)(self.integers, skip_nulls=options.get("skipna", True))
            picked = WideColumn(pa.array([pick.as_py()], pick.type), self.name)
            return picked if keepdims else picked[0]
        if name not in (*STATISTICS, "all", "any"):
            self.refuse()
        result = getattr(pd.Series(self.astype(float)), name)(**options)
        return np.array([result]) if keepdims else result

    def _groupby_op(self, *, how: str, **options: Any) -> Any:
        if how in PICKS:
            integers = pd.arrays.IntegerArray(self._values_for_argsort().copy(), self.isna())
            return WideColumn(integers._groupby_op(how=how, **options).__arrow_array__(), self.name)
        if how not in STATISTICS:
            self.refuse()
        doubles = pd.arrays.FloatingArray(self.astype(float).copy(), self.isna())
        return doubles._groupby_op(how=how, **options).to_numpy(float, na_value=np.nan)

    def isin(self, values: Any) -> Any:
        sought = set(values.tolist())
        is_found = np.array([it in sought for it in self], dtype=bool)
        return np.where(self.isna(), pd.isna(values).any(), is_found)

    def _values_for_json(self) -> Any:
        """pandas crashes if this raises."""
        return np.array(self.integers.to_pylist(), dtype=object)

    @classmethod
    def _from_sequence(cls, values: Any, *, dtype: Any = None, copy: bool = False) -> Any:
        if isinstance(values, cls):
            return values.copy()
        whole = [None if pd.isna(it) else whole_number(it) for it in values]
        is_unsigned = max(filter(None, whole), default=0) >= 2**63
        return cls(pa.array(whole, pa.uint64() if is_unsigned else pa.int64()))

    @classmethod
    def _from_factorized(cls, values: Any, original: Any) -> Any:
        return cls._from_sequence(values)

    @classmethod
    def _concat_same_type(cls, parts: Sequence[Any]) -> Any:
        kind = pa.uint64() if any(it.integers.type == pa.uint64() for it in parts) else pa.int64()
        return cls(pa.concat_arrays([it.integers.cast(kind) for it in parts]), parts[0].name)

    def __len__(self) -> int:
        return len(self.integers)

    @property
    def nbytes(self) -> int:
        return int(self.integers.nbytes)

    def __arrow_array__(self, type: Any = None) -> Any:
        return self.integers if type is None else self.integers.cast(type, type != pa.float64())

    def isna(self) -> Any:
        return self.integers.is_null().to_numpy(zero_copy_only=False)

    def map(self, *args: Any, **options: Any) -> Any:
        return pd.Series(self.astype(object)).map(*args, **options).array

    def _values_for_argsort(self) -> Any:
        return self.integers.fill_null(0).to_numpy()

    def copy(self) -> Any:
        return WideColumn(self.integers, self.name)

    def take(self, indices: Any, *, allow_fill: bool = False, fill_value: Any = None) -> Any:
        places = take(np.arange(len(self)), indices, allow_fill=allow_fill, fill_value=-1)
        taken = WideColumn(self.integers.take(pa.array(places, mask=places < 0)), self.name)
        if not pd.isna(fill_value):
            taken[places < 0] = fill_value
        return taken

    def __getitem__(self, key: Any) -> Any:
        if pd.api.types.is_integer(key):
            return as_item(self.integers[key].as_py())
        return self.take(np.arange(len(self))[pd.api.indexers.check_array_indexer(self, key)])

    def __setitem__(self, key: Any, value: Any) -> None:
        items = self.astype(object)
        items[pd.api.indexers.check_array_indexer(self, key)] = value
        self.integers = self._from_sequence(items).integers

    def __iter__(self) -> Any:
        return map(as_item, self.integers.to_pylist())

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Any:
        if dtype is None and has_inexact_doubles(self.integers, needs_a_null=False):
            self.refuse()
        kind = np.dtype(dtype).kind
        if kind == "f":
            return np.asarray(self.integers, dtype=dtype or float)
        if kind == "O":
            return np.array(list(self), dtype=object)
        if kind not in "iub" or self.integers.null_count:
            self.refuse()
        return self.integers.cast(pa.from_numpy_dtype(dtype)).to_numpy(False, writable=True)

    def astype(self, dtype: Any, copy: bool = True) -> Any:
        dtype = pd.api.types.pandas_dtype(dtype)
        if isinstance(dtype, np.dtype):
            return np.asarray(self, dtype=dtype)
        if dtype == self.dtype:
            return self.copy()
        return pd.arrays.ArrowExtensionArray(self.integers).astype(dtype)

    def __array_ufunc__(self, ufunc: Any, method: str, *given: Any, **options: Any) -> Any:
        if any(isinstance(it, pd.Series | pd.Index | pd.DataFrame) for it in given):
            return NotImplemented
        if method != "__call__" or options or ufunc.nout > 1:
            self.refuse()
        if sign := {np.absolute: pc.abs_checked, np.negative: pc.negate_checked}.get(ufunc):
            return WideColumn(sign(self.integers.cast(pa.int64())), self.name)
        given = tuple(it.value if type(it) is WideInteger else it for it in given)

        def of(convert: Any) -> Any:
            return ufunc(*(convert(it) if isinstance(it, WideColumn) else it for it in given))

        with np.errstate(all="ignore"):
            exact = of(lambda it: it.integers.fill_null(0).to_numpy())
        if exact.dtype.kind not in "bf":
            self.refuse()
        is_null = np.logical_or.reduce([it.isna() for it in given if isinstance(it, WideColumn)])
        return np.where(is_null, of(lambda it: it.astype(float)), exact)


def with_wide_columns(frame: Any) -> Any:
    """pandas makes objects of such a column's items, as in a loop over rows or beside a batch of small ones."""
    frame = frame.copy(deep=False)
    for place, (_, column) in enumerate(list(frame.items())):
        if column.dtype == "object" and WideInteger in set(map(type, column.to_numpy())):
            # If it has other values too, it is refused as mixed.
            with contextlib.suppress(TypeError, ValueError, OverflowError):
                frame.isetitem(place, WideColumn._from_sequence(column))
    return frame


def to_json(convert: Conversion, data: Any, **options: Any) -> Any:
    """pandas would write the attributes of an item that is among objects."""
    is_of_pandas = isinstance(data, pd.Series | pd.DataFrame)
    if is_of_pandas and WideInteger in set(map(type, data.to_numpy(object).flat)):
        of_other = options.get("default_handler") or vars
        options["default_handler"] = lambda it: (
            it.value if type(it) is WideInteger else of_other(it)
        )
    return convert(data, **options)


wrap(pd.io.json._json, ["ujson_dumps"], to_json)


def as_item(value: int | None) -> Any:
    if value is None:
        return np.nan
    return float(value) if float(value) == value else WideInteger(value)


def whole_number(value: Any) -> int:
    if isinstance(value, WideInteger):
        return value.value
    if not (pd.api.types.is_integer(value) or isinstance(value, float) and value.is_integer()):
        raise TypeError(f"a column of integers beyond 2^53 cannot hold {value!r}: {FOR_PANDAS}")
    return int(value)
