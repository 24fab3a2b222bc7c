"""Turns what a function gives into plain Arrow batches, with every value exact, or refuses it."""

import re
import sys
import traceback
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from typing import Any, TypeVar

import pyarrow as pa
import pyarrow.compute as pc
from rebundle_conversions import AS_TEXT, check_column
from rebundle_wrapping import Misuse, unstorable

SLICE_BYTES = 4 << 20
SLICE_ROWS = 32768
PANDAS_INDEX = re.compile(r"__index_level_\d+__")
# An extension type is stored as what it extends, which for these is not the value.
EXTENSION_TYPES = {
    "pandas.period": ("pandas periods", "convert them with `.dt.to_timestamp()`"),
    "arrow.opaque": ("a library's private bytes", AS_TEXT),
    "arrow.parquet.variant": ("variants", AS_TEXT),
}

T = TypeVar("T")


def batches_of(result: Any) -> Iterator[pa.RecordBatch]:
    """Whatever a function may return or yield, as batches. An empty table still shows its types."""
    if result is None:
        return
    if isinstance(result, pa.RecordBatch):
        yield result
    elif type(result) is pa.Table:
        yield from result.to_batches() or [no_rows(result.schema)]
    elif is_from("polars", result) and isinstance(result, Iterator):
        # Only its frames show their types. Its Arrow stream has an object's address for bytes.
        for frame in result:
            yield from batches_of(frame)
            del frame
    elif hasattr(result, "__arrow_c_stream__"):
        reader = reader_of(result)
        if not (yield from some_of(reader)):
            yield no_rows(reader.schema)
    elif hasattr(result, "__arrow_c_array__"):
        yield pa.record_batch(result)
    elif isinstance(result, Iterable) and not isinstance(result, Mapping | str | bytes):
        for part in with_return_value(result):
            yield from batches_of(part)
            del part  # Or it would stay in memory while the next one is made.
    else:
        raise Misuse(
            f"the function gave a value of type {type(result).__name__}, which is not Arrow data",
            "give a batch, a table or a data frame, such as `pa.table({...})`; "
            "`collect()` a lazy frame first",
        )


def is_from(library: str, value: object) -> bool:
    return type(value).__module__.lstrip("_").partition(".")[0] == library


def some_of(reader: pa.RecordBatchReader) -> Generator[pa.RecordBatch, None, bool]:
    """Its batches, and then whether it had any."""
    has_any = False
    for batch in reader:
        has_any = True
        yield batch
        del batch
    return has_any


def reader_of(result: Any) -> pa.RecordBatchReader:
    pandas = sys.modules.get("pandas")
    if pandas and isinstance(result, pandas.DataFrame):
        return pandas_reader(pandas, result)
    if pandas and isinstance(result, pandas.Series):
        check_column(str(result.name), result)
    return pa.RecordBatchReader.from_stream(result)


def pandas_reader(pandas: Any, frame: Any) -> pa.RecordBatchReader:
    # An index of evenly spaced numbers is kept as a range, which Arrow makes no column of.
    index = frame.index
    if isinstance(index, pandas.RangeIndex) and index.name in frame.columns:
        frame = frame.set_axis(pandas.Index(index.to_numpy(), name=index.name))
    elif isinstance(index, pandas.RangeIndex) and index.name is not None:
        frame = frame.reset_index()
    try:
        if type(frame) is pandas.DataFrame and index.names == [None] and len(frame.columns):
            # That index would be converted only to be dropped.
            return pa.Table.from_pandas(frame, preserve_index=False).to_reader()
        return pa.RecordBatchReader.from_stream(frame)
    except (pa.ArrowException, OverflowError, TypeError):
        for name, column in frame.items():  # Not every error says which it was.
            try:
                pa.array(column)
            except (pa.ArrowException, OverflowError, TypeError) as error:
                raise Misuse(
                    f"column `{name}` ({column.dtype}) cannot become Arrow data: {error}",
                    "give all its values one plain type; an integer beyond 63 bits must be a "
                    "`Decimal`, text or bytes",
                ) from None
        raise


def with_return_value(parts: Any) -> Iterator[object]:
    """A loop would drop the rows that a generator gives with `return`."""
    parts = iter(parts)
    while True:
        try:
            yield next(parts)
        except StopIteration as end:
            check_end(parts, end)
            yield end.value
            return


def check_end(parts: Iterator[object], end: StopIteration) -> None:
    """`map` and its like end early if their function raises this. A generator would fail instead."""
    raisers = [frame.f_code.co_name for frame, _ in traceback.walk_tb(end.__traceback__)][1:]
    is_built_in = type(parts).__module__ in ("builtins", "itertools")
    if is_built_in and raisers and not raisers[0].endswith("__next__"):
        raise RuntimeError(f"`{raisers[0]}` raised StopIteration, which would drop rows") from end


def remembering(make: Callable[[pa.Schema], T]) -> Callable[[pa.Schema], T]:
    """Keeps the last answer, since most functions give one schema every time."""
    last: list[tuple[pa.Schema, T]] = []

    def remembered(schema: pa.Schema) -> T:
        if not last or not last[0][0].equals(schema, check_metadata=True):
            last[:] = [(schema, make(schema))]
        return last[0][1]

    return remembered


@remembering
def no_rows(schema: pa.Schema) -> pa.RecordBatch:
    return pa.RecordBatch.from_arrays([pa.nulls(0, field.type) for field in schema], schema=schema)


def without_spare_index(batch: pa.RecordBatch) -> pa.RecordBatch:
    """pyarrow numbers a level of an index that has no name, and one that has a column's."""
    levels = [name for name in batch.schema.names if PANDAS_INDEX.fullmatch(name)]
    for column in batch.schema.pandas_metadata.get("columns", ()):
        level, name = column.get("field_name"), column.get("name")
        if level in levels and batch.schema.names.count(name) == 1:
            ours, theirs = batch[level], batch[name]
            if not ours.equals(theirs) and ours.to_pylist() != theirs.to_pylist():
                raise Misuse(
                    f"the pandas index and a column are both named `{name}`, and differ",
                    "rename one, or drop the index with `.reset_index(drop=True)`",
                )
    return batch.select([at for at, name in enumerate(batch.schema.names) if name not in levels])


@remembering
def plain_schema(schema: pa.Schema) -> pa.Schema:
    for field in schema:
        check_arrow_type(field.name, field)
    return pa.schema([plain(field) for field in schema])


def slices_of(batch: pa.RecordBatch) -> Iterator[pa.RecordBatch]:
    if any(map(PANDAS_INDEX.fullmatch, batch.schema.names)) and batch.schema.pandas_metadata:
        batch = without_spare_index(batch)
    schema = plain_schema(batch.schema)
    for start in range(0, max(batch.num_rows, 1), SLICE_ROWS):
        piece = batch.slice(start, SLICE_ROWS)
        # `send_batch` halves a plain one that is too large, which costs nothing.
        yield from [piece] if schema == batch.schema else plain_slices(piece, schema)


def plain_slices(batch: pa.RecordBatch, schema: pa.Schema) -> Iterator[pa.RecordBatch]:
    if batch.num_rows > 1 and sum(map(plain_bytes, batch.columns)) > SLICE_BYTES:
        yield from plain_slices(batch.slice(0, batch.num_rows // 2), schema)
        yield from plain_slices(batch.slice(batch.num_rows // 2), schema)
    else:
        columns = [plain_array(c, f.type) for c, f in zip(batch.columns, schema, strict=True)]
        yield pa.RecordBatch.from_arrays(columns, schema=schema)


def plain_bytes(array: pa.Array) -> int:
    """About its size once each row has its own copy of the values that rows share."""
    kind, rows = array.type, len(array)
    if not rows:
        return 0
    if pa.types.is_binary_view(kind) or pa.types.is_string_view(kind):
        views = memoryview(array.buffers()[1])[16 * array.offset : 16 * (array.offset + rows)]
        lengths = views.cast("B").cast("I")[::4]
        numpy = sys.modules.get("numpy")
        return int(numpy.asarray(lengths).sum() if numpy else sum(lengths)) + 8 * rows
    if pa.types.is_dictionary(kind):
        values = plain_array(array.dictionary, plain(pa.field("", kind.value_type)).type)
        try:
            return int(pc.sum(pc.binary_length(values).take(array.indices)).as_py() or 0)
        except pa.ArrowNotImplementedError:
            return int(values.nbytes * rows // max(len(values), 1))
    if pa.types.is_struct(kind):
        return sum(plain_bytes(array.field(index)) for index in range(kind.num_fields))
    if pa.types.is_fixed_size_list(kind):
        return plain_bytes(array.values.slice(array.offset * kind.list_size, rows * kind.list_size))
    if pa.types.is_list(kind) or pa.types.is_large_list(kind) or pa.types.is_map(kind):
        return plain_bytes(array.values[array.offsets[0].as_py() : array.offsets[rows].as_py()])
    return int(array.nbytes)


def check_arrow_type(name: str, field: pa.Field) -> None:
    kind = field.type
    # pyarrow leaves the name of one that it does not know in the metadata.
    unknown = (field.metadata or {}).get(b"ARROW:extension:name", b"").decode()
    if refusal := EXTENSION_TYPES.get(getattr(kind, "extension_name", unknown)):
        raise unstorable(name, *refusal)
    if pa.types.is_dictionary(kind):
        check_arrow_type(name, field.with_type(kind.value_type))
    for index in range(kind.num_fields):
        check_arrow_type(name, kind.field(index))


def plain(field: pa.Field) -> pa.Field:
    """The field without views or dictionaries, whose every slice would carry all their values."""
    kind = field.type
    if pa.types.is_binary_view(kind):
        kind = pa.large_binary()
    elif pa.types.is_string_view(kind):
        kind = pa.large_string()
    elif pa.types.is_dictionary(kind):
        kind = plain(field.with_type(kind.value_type)).type
    elif pa.types.is_struct(kind):
        kind = pa.struct([plain(member) for member in kind])
    elif pa.types.is_map(kind):
        kind = pa.map_(plain(kind.key_field), plain(kind.item_field), kind.keys_sorted)
    elif pa.types.is_list(kind):
        kind = pa.list_(plain(kind.value_field))
    elif pa.types.is_large_list(kind):
        kind = pa.large_list(plain(kind.value_field))
    elif pa.types.is_fixed_size_list(kind):
        kind = pa.list_(plain(kind.value_field), kind.list_size)
    return field.with_type(kind)


def plain_array(array: pa.Array, kind: pa.DataType) -> pa.Array:
    """pyarrow's own cast cannot look values up among views, so this takes the array apart."""
    if array.type == kind:
        return array
    if pa.types.is_dictionary(array.type):
        return plain_array(array.dictionary, kind).take(array.indices)
    if not kind.num_fields:
        return array.cast(kind)
    array = pa.concat_arrays([array])  # A slice would still have all the values of its whole.
    is_struct = pa.types.is_struct(kind)
    parts = [
        plain_array(array.field(index) if is_struct else array.values, kind.field(index).type)
        for index in range(kind.num_fields)
    ]
    own_buffers = array.buffers()[: kind.num_buffers]
    return pa.Array.from_buffers(kind, len(array), own_buffers, children=parts)
