"""Keeps numpy from dropping the last zeros of bytes, as of one address in 256.

numpy makes padded bytes of a constant or a list, and nothing then tells its zeros from the padding.
So it is given objects instead, and padded bytes that may have lost zeros are refused. Whoever asks
for the memory of such objects gets that of the padded bytes, and not pointers.
"""

import functools
import sys
from typing import Any

import pyarrow as pa
from rebundle_wrapping import UNNAMED, Conversion, Misuse, unstorable, wrap

COMPARISONS = ("__eq__", "__ge__", "__gt__", "__le__", "__lt__", "__ne__")
# Each release has most of these. They take values, or lists of them.
OF_VALUES = (
    "append",
    "array_equal",
    "copyto",
    "equal",
    "full",
    "full_like",
    "in1d",
    "insert",
    "intersect1d",
    "isin",
    "not_equal",
    "place",
    "putmask",
    "searchsorted",
    "setdiff1d",
    "setxor1d",
    "union1d",
    "unique",
    "where",
)
# These take lists of such arguments.
OF_COLUMNS = ("choose", "concatenate", "hstack", "select")
# These give only truths, so no padded value leaves them.
TESTS = ("array_equal", "equal", "in1d", "isin", "not_equal")
CONSTANTS = (bytes, list, tuple)


def adapt_numpy(numpy: Any) -> None:
    def compare(convert: Conversion, array: Any, other: Any) -> Any:
        if isinstance(other, CONSTANTS):
            other = unpadded(other) if array.dtype.kind == "O" else other
        elif isinstance(other, numpy.ndarray) and "O" in (array.dtype.kind, other.dtype.kind):
            check_compared([array, other])
        return convert(array, other)

    def of_memory(convert: Conversion, *args: Any, **options: Any) -> Any:
        return convert(*map(repadded, args[:1]), *args[1:], **options)

    def view(convert: Conversion, array: Any, *args: Any, **options: Any) -> Any:
        try:
            return convert(array, *args, **options)
        except TypeError:
            return convert(repadded(array), *args, **options)

    wrap(numpy.ndarray, COMPARISONS, compare)
    wrap(numpy.ndarray, ["view"], view)
    for owner, name in ((numpy.ndarray, "tobytes"), (numpy, "frombuffer"), (pa, "py_buffer")):
        wrap(owner, [name], of_memory)
    for name in (*OF_VALUES, *OF_COLUMNS):
        if hasattr(numpy, name):
            setattr(numpy, name, WithWholeBytes(getattr(numpy, name), name in OF_COLUMNS))


class WithWholeBytes:
    """A function of numpy. It equals the original, by which other libraries find their own version."""

    def __init__(self, original: Any, takes_columns: bool) -> None:
        functools.update_wrapper(self, original)
        self.original, self.takes_columns = original, takes_columns

    def __call__(self, *args: Any, **options: Any) -> Any:
        given = [*args, *options.values()]
        values = [value for it in given for value in self.parts(it)]
        kinds = {getattr(getattr(it, "dtype", None), "kind", None) for it in values}
        if "S" in kinds:
            # Padded bytes are compared rightly with each other, and with a constant.
            if "O" in kinds and self.original.__name__ in TESTS:
                check_compared(values)
            elif "O" in kinds:
                for value in values:
                    check_padding(UNNAMED, value)
        elif any(map(would_lose_zeros, values)):
            args = tuple(map(self.whole, args))
            options = {name: self.whole(it) for name, it in options.items()}
        return self.original(*args, **options)

    def parts(self, argument: Any) -> Any:
        return argument if self.takes_columns and type(argument) in (list, tuple) else [argument]

    def whole(self, argument: Any) -> Any:
        parts = self.parts(argument)
        return list(map(unpadded, parts)) if parts is argument else unpadded(argument)

    @property  # type: ignore[misc]
    def __class__(self) -> Any:
        """Libraries ask whether it is a ufunc."""
        return type(self.original)

    def __eq__(self, other: object) -> bool:
        return other is self or other is self.original

    def __hash__(self) -> int:
        return hash(self.original)

    def __getattr__(self, name: str) -> Any:
        return getattr(self.original, name)

    def __reduce__(self) -> str:
        return str(self.original.__name__)


def would_lose_zeros(value: Any) -> bool:
    if isinstance(value, list | tuple):
        return bool(value) and isinstance(value[0], bytes) and any(map(ends_in_zero, value))
    return ends_in_zero(value)


def unpadded(value: Any) -> Any:
    return as_objects(value) if would_lose_zeros(value) else value


def repadded(array: Any) -> Any:
    """The padded bytes that `unpadded` kept numpy from making. Anything else is left as it is."""
    is_of_objects = type(array).__name__ == "ndarray" and array.dtype.kind == "O"
    is_of_bytes = is_of_objects and all(isinstance(it, bytes) for it in array.flat)
    return array.astype(bytes) if is_of_bytes else array


def adapt_pandas_constructors(construction: Any) -> None:
    def of_values(convert: Conversion, data: Any, *args: Any, **options: Any) -> Any:
        check_padding(UNNAMED, data)
        return convert(data, *args, **options)

    wrap(construction, ["sanitize_array"], of_values)


def adapt_pandas_lists(module: Any) -> None:
    """`isin` and `loc` make padded bytes of a list, and would then miss those that end in a zero."""

    def of_list(convert: Conversion, values: Any, *args: Any, **options: Any) -> Any:
        array = convert(values, *args, **options)
        is_padded = isinstance(values, list | tuple) and array.dtype.kind == "S"
        return as_objects(values) if is_padded and any(map(ends_in_zero, values)) else array

    wrap(module, ["_ensure_arraylike", "asarray_tuplesafe"], of_list)


def adapt_pandas_scalars(module: Any) -> None:
    """`fillna`, `where`, `replace` and `+` give numpy a single value, whose last zeros it would drop."""

    def whole(value: Any, beside: Any) -> Any:
        return as_objects(value) if ends_in_zero(value) and beside.dtype == "object" else value

    def choose(
        convert: Conversion, mask: Any, own: Any, other: Any, *args: Any, **more: Any
    ) -> Any:
        return convert(mask, own, whole(other, own), *args, **more)

    def compare(
        convert: Conversion, values: Any, value: Any, regex: bool, *args: Any, **more: Any
    ) -> Any:
        return convert(values, value if regex else whole(value, values), regex, *args, **more)

    def find(convert: Conversion, values: Any, value: Any) -> Any:
        if whole(value, values) is value:
            return convert(values, value)
        found = [isinstance(it, bytes) and it == value for it in values.flat]
        return sys.modules["numpy"].array(found, dtype=bool).reshape(values.shape)

    def compute(convert: Conversion, own: Any, other: Any, *args: Any, **more: Any) -> Any:
        return convert(own, whole(other, own), *args, **more)

    wrap(module, ["where"], choose)
    wrap(module, ["_na_arithmetic_op"], compute)
    wrap(module, ["compare_or_regex_search"], compare)
    wrap(module, ["mask_missing"], find)


def ends_in_zero(value: Any) -> bool:
    return isinstance(value, bytes) and value.endswith(b"\0")


def as_objects(values: Any) -> Any:
    return sys.modules["numpy"].array(values, dtype=object)


def adapt_polars_constructors(construction: Any) -> None:
    def of_values(convert: Conversion, name: str, values: Any, *args: Any, **options: Any) -> Any:
        check_padding(name or UNNAMED, values)
        return convert(name, values, *args, **options)

    wrap(construction, ["numpy_to_pyseries"], of_values)


def check_padding(name: str, values: Any) -> None:
    """Nothing tells the zeros that a value of numpy's ended in from its padding, so both are dropped."""
    if getattr(getattr(values, "dtype", None), "kind", None) == "S":
        width = values.dtype.itemsize
        if b"\0" in values.__array__().tobytes()[width - 1 :: width]:
            raise padded(name)


def check_compared(values: list[Any]) -> None:
    """Refuses objects that padded bytes may equal, if there is a sign that those have lost zeros."""
    arrays = [it.__array__() for it in values if hasattr(getattr(it, "dtype", None), "kind")]
    for array in (it for it in arrays if it.dtype.kind == "S"):
        stripped = set(array.flat)
        is_all_short = all(len(it) < array.itemsize for it in stripped)
        for item in (item for it in arrays if it.dtype.kind == "O" for item in it.flat):
            is_alike = isinstance(item, bytes) and item.rstrip(b"\0") in stripped
            if is_alike and (is_all_short or not item or ends_in_zero(item)):
                raise padded(UNNAMED)


def padded(name: str) -> Misuse:
    hint = "keep them as objects, as `np.array(values, dtype=object)` does: no `.astype(bytes)`"
    return unstorable(name, "numpy's padded bytes", hint)
