"""Runs one function inside the sandbox, at the other end of link.rs.

Output is written as it is made, in slices of a few megabytes. Once the shared memory is full, a
write waits while the slot is not reading, which is what suspends a generator.
"""

import ast
import contextlib
import faulthandler
import gc
import importlib.machinery
import inspect
import json
import linecache
import mmap
import os
import re
import site
import socket
import struct
import sys
import threading
import traceback
import types
import weakref
from collections.abc import Generator, Iterable, Iterator, Mapping
from typing import Any

gc.disable()  # Imports leave hardly any garbage, and would be searched for it many times.
for locked_packages in sys.argv[1:-1]:
    site.addsitedir(locked_packages)

import pyarrow as pa
import pyarrow.compute  # Few functions do without it, and a spare process has the time.
import rebundle
import rebundle_state as state

LOAD, BUNDLE, BATCH, END, NEED, FAILED = b"L", b"W", b"B", b"E", b"N", b"F"
SHARED, VACANT, KEPT, RESET, FIND = b"S", b"V", b"K", b"R", b"I"
INPUT_BYTES, OUTPUT_BYTES = 16 << 20, 4 << 20
HEADER = struct.Struct("<cI")
PLACE = struct.Struct("<II")
SLICE_BYTES = 4 << 20
SLICE_ROWS = 32768
GATHER_BYTES = 1 << 20
BATCH_ROWS = 16384
TRACEBACK_CHARS = 3000
FILE_NAME = "function.py"
PANDAS_INDEX = re.compile(r"__index_level_\d+__")


class Misuse(Exception):
    """The function breaks the rules for functions. No traceback would help."""

    def __init__(self, summary: str, hint: str) -> None:
        super().__init__(summary)
        self.hint = hint


class Link:
    """The socket to the slot, and the memory that they share.

    Libraries read their input from other threads, hence the lock.
    """

    def __init__(self, shared: int) -> None:
        connection = socket.socket(fileno=os.dup(0))
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        self.incoming = connection.makefile("rb")
        self.outgoing = connection.makefile("wb")
        self.lock = threading.RLock()
        self.inputs = memoryview(mmap.mmap(shared, INPUT_BYTES, access=mmap.ACCESS_READ))
        self.outputs = memoryview(mmap.mmap(shared, OUTPUT_BYTES, offset=INPUT_BYTES))
        os.close(shared)
        # The shared batch's bytes. Whatever is made of them without a copy keeps them alive.
        self.lent: weakref.ref[memoryview] | None = None
        self.unread_bytes = 0

    def receive(self) -> tuple[bytes, Any]:
        kind, length = HEADER.unpack(self.read(HEADER.size))
        self.unread_bytes = 0  # The slot speaks only once it has read all that was sent.
        if kind == SHARED:
            at, length = PLACE.unpack(self.read(length))
            view = self.inputs[at : at + length]
            stream, self.lent = pa.py_buffer(view), weakref.ref(view)
        elif kind == BATCH:
            stream = pa.allocate_buffer(length)
            if self.incoming.readinto(stream) < length:
                os._exit(0)
        else:
            return kind, json.loads(self.read(length) or "null")
        return BATCH, pa.ipc.open_stream(stream)

    def read(self, length: int) -> bytes:
        payload = self.incoming.read(length)
        if len(payload) < length:
            os._exit(0)
        return payload

    def send(self, kind: bytes, value: object = None) -> None:
        text = "" if value is None else json.dumps(value, ensure_ascii=False)
        self.write(kind, text.encode(errors="replace"))

    def write(self, kind: bytes, payload: bytes) -> None:
        with self.lock:
            if self.lent is not None and self.lent() is None:
                self.lent = None
                self.outgoing.write(HEADER.pack(VACANT, 0))
            self.outgoing.write(HEADER.pack(kind, len(payload)) + payload)
            self.outgoing.flush()

    def find(self, lookup: int, keys: pa.RecordBatch) -> pa.RecordBatch:
        stream = pa.BufferOutputStream()
        stream.write(struct.pack("<I", lookup))
        write_stream(keys, stream)
        with self.lock:
            self.write(FIND, stream.getvalue().to_pybytes())
            return self.receive()[1].read_next_batch()

    def share(self, batch: pa.RecordBatch) -> bool:
        """Sends it by shared memory, unless it does not fit."""
        with self.lock:
            at = self.unread_bytes
            room = pa.FixedSizeBufferWriter(pa.py_buffer(self.outputs[at:]))
            try:
                write_stream(batch, room)
            except OSError:
                return False
            self.unread_bytes += room.tell()
            self.write(SHARED, PLACE.pack(at, room.tell()))
            return True

    def send_batch(self, batch: pa.RecordBatch) -> None:
        """Halves one that is too large."""
        if self.share(batch):
            return
        counter = pa.MockOutputStream()
        write_stream(batch, counter)
        if counter.size() > 2 * SLICE_BYTES and batch.num_rows > 1:
            self.send_batch(batch.slice(0, batch.num_rows // 2))
            self.send_batch(batch.slice(batch.num_rows // 2))
            return
        with self.lock:
            self.outgoing.write(HEADER.pack(BATCH, min(counter.size(), 2**32 - 1)))
            write_stream(batch, self.outgoing)
            self.outgoing.flush()


class Output:
    """Sends the output of consecutive calls. Small pieces go together, since each frame has a cost.

    They are copied at once: the function may write over a piece as soon as it runs again.
    """

    def __init__(self, link: Link) -> None:
        self.link = link
        self.schema: pa.Schema | None = None
        self.sink = pa.BufferOutputStream()
        self.writer: Any = None

    def add(self, result: object) -> None:
        for batch in batches_of(result):
            if not self.gather(batch):
                for piece in slices_of(batch):
                    self.put(piece)
                del piece
            del batch

    def put(self, piece: pa.RecordBatch) -> None:
        if self.gather(piece):
            return
        self.flush()
        self.link.send_batch(piece)
        self.schema = piece.schema

    def gather(self, batch: pa.RecordBatch) -> bool:
        """False unless it is small, and of the columns that were last sent."""
        if self.schema is None or not self.schema.equals(batch.schema):
            return False
        if not batch.num_rows:
            return True
        if batch.num_rows > SLICE_ROWS or pa.ipc.get_record_batch_size(batch) > GATHER_BYTES // 4:
            return False
        if self.writer is None:
            self.writer = pa.ipc.new_stream(self.sink, self.schema)
        self.writer.write_batch(batch)
        if self.sink.tell() > GATHER_BYTES:
            self.flush()
        return True

    def flush(self) -> None:
        if self.writer is None:
            return
        self.writer.close()
        pieces = pa.ipc.open_stream(self.sink.getvalue()).read_all()
        self.sink, self.writer = pa.BufferOutputStream(), None
        for batch in pieces.combine_chunks().to_batches(SLICE_ROWS):
            self.link.send_batch(batch)


def write_stream(batch: pa.RecordBatch, sink: object) -> None:
    with pa.ipc.new_stream(sink, batch.schema) as writer:
        writer.write_batch(batch)


def batches_of(result: Any) -> Iterator[pa.RecordBatch]:
    """Whatever a function may return or yield, as batches. An empty table still shows its types."""
    if result is None:
        return
    if isinstance(result, pa.RecordBatch):
        yield result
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


def some_of(reader: pa.RecordBatchReader) -> Generator[pa.RecordBatch, None, bool]:
    """Its batches, and then whether it had any."""
    has_any = False
    for batch in reader:
        has_any = True
        yield batch
        del batch
    return has_any


def reader_of(result: Any) -> pa.RecordBatchReader:
    pandas, polars = sys.modules.get("pandas"), sys.modules.get("polars")
    if pandas and isinstance(result, pandas.DataFrame):
        return pandas_reader(pandas, result)
    if polars and isinstance(result, polars.Series):
        check_polars_type(polars, result.name, result.dtype)
    elif polars and isinstance(result, polars.DataFrame | polars.LazyFrame):
        for name, kind in result.collect_schema().items():
            check_polars_type(polars, name, kind)
    return pa.RecordBatchReader.from_stream(result)


def pandas_reader(pandas: Any, frame: Any) -> pa.RecordBatchReader:
    # An index of evenly spaced numbers is kept as a range, which Arrow makes no column of.
    index = frame.index
    if isinstance(index, pandas.RangeIndex) and index.name not in (None, *frame.columns):
        frame = frame.reset_index()
    try:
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


def unstorable(column: str, what: str, hint: str) -> Misuse:
    return Misuse(f"column `{column}` holds {what}, which a table cannot store", hint)


def with_return_value(parts: Any) -> Iterator[object]:
    """A loop would drop the rows that a generator gives with `return`."""
    yield (yield from parts)


def no_rows(schema: pa.Schema) -> pa.RecordBatch:
    return pa.RecordBatch.from_arrays([pa.nulls(0, field.type) for field in schema], schema=schema)


def slices_of(batch: pa.RecordBatch) -> Iterator[pa.RecordBatch]:
    if batch.schema.pandas_metadata:
        batch = batch.select([n for n in batch.schema.names if not PANDAS_INDEX.fullmatch(n)])
    for field in batch.schema:
        check_arrow_type(field.name, field.type)
    schema = pa.schema([plain(field) for field in batch.schema])
    if schema == batch.schema:
        rows = SLICE_ROWS  # `send_batch` halves what is too large, which costs nothing.
    else:
        fitting = batch.num_rows * SLICE_BYTES // max(batch.get_total_buffer_size(), 1)
        rows = max(min(fitting, SLICE_ROWS), 1024)
    for start in range(0, max(batch.num_rows, 1), rows):
        piece = batch.slice(start, rows)
        if schema != batch.schema:
            columns = [plain_array(c, f.type) for c, f in zip(piece.columns, schema, strict=True)]
            piece = pa.RecordBatch.from_arrays(columns, schema=schema)
        yield piece


def check_arrow_type(name: str, kind: pa.DataType) -> None:
    """An extension type is stored as what it extends, and a period would be a bare count."""
    if getattr(kind, "extension_name", None) == "pandas.period":
        raise unstorable(name, "pandas periods", "convert them with `.dt.to_timestamp()`")
    if pa.types.is_dictionary(kind):
        check_arrow_type(name, kind.value_type)
    for index in range(kind.num_fields):
        check_arrow_type(name, kind.field(index).type)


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


class PandasOnDemand:
    """Keeps pandas out of a process until the function imports it.

    pyarrow imports it, if it is installed, to look at the first Python value that it is given.
    That is most of a process's start and nearly half of its memory. So pyarrow's first look is
    made to miss, and it is made to look again as soon as pandas is imported.
    """

    def install(self) -> None:
        sys.meta_path.insert(0, self)
        self.is_hiding = True
        pa.scalar(0)
        self.is_hiding = False

    def find_spec(self, name: str, *_: Any) -> importlib.machinery.ModuleSpec | None:
        if name != "pandas":
            return None
        if self.is_hiding:
            raise ImportError(name)
        spec: Any = importlib.machinery.PathFinder.find_spec(name)
        if spec is not None:
            execute = spec.loader.exec_module

            def execute_and_tell(module: types.ModuleType) -> None:
                execute(module)
                pa.nulls(0).to_pandas()

            spec.loader.exec_module = execute_and_tell
        return spec  # type: ignore[no-any-return]


class Function:
    """An analyst's file, run as a module of its own."""

    def __init__(self, text: str, sources: list[str], lookups: list[str], files: list[str]) -> None:
        text = text.removeprefix("\ufeff")
        lines = [line + "\n" for line in re.split(r"\r\n?|\n", text)]
        linecache.cache[FILE_NAME] = (len(text), None, lines, FILE_NAME)
        self.code = compile(text, FILE_NAME, "exec")
        self.outline = state.Outline(ast.parse(text))
        self.sources, self.lookups = sources, lookups
        rebundle._tables = [pa.ipc.open_stream(pa.memory_map(file)).read_all() for file in files]
        self.home = os.getcwd()
        state.empty(self.home)
        module = self.run_file()
        self.columns = columns_of(module)
        self.schema = schema_of(module)
        self.batch_rows = batch_rows_of(module)
        self.is_stateful = None if (it := getattr(module, "STATEFUL", None)) is None else bool(it)

    def run_file(self) -> types.ModuleType:
        module = sys.modules["function"] = types.ModuleType("function")
        module.__file__ = FILE_NAME
        exec(self.code, vars(module))  # noqa: S102
        self.entry = entry_of(module, self.sources, self.lookups)
        self.watch = state.Watch(module, self.outline, self.home)
        self.is_as_loaded = True
        return module

    def call(self, *batch: pa.RecordBatch, **sources: pa.RecordBatchReader) -> object:
        self.is_as_loaded = False
        lookups = dict(zip(self.lookups, rebundle._tables, strict=True))
        return getattr(self.watch.module, self.entry)(*batch, **sources, **lookups)

    def foretell(self) -> str | None:
        """Where calls are likely to leave something."""
        if self.is_stateful is not None:
            return "ways of its own (`STATEFUL`)" if self.is_stateful else None
        return self.watch.opaque() or state.suspect(self.outline, vars(self.watch.module))

    def kept(self) -> str | None:
        """Where calls have left something."""
        if self.is_as_loaded:
            return None
        changed = self.watch.changed() if self.is_stateful is None else self.foretell()
        self.is_as_loaded = changed is None
        return changed

    def reset(self) -> bool:
        """Forgets all calls. False if only a new process can."""
        if self.kept():
            if self.is_stateful or self.watch.changed_outside():
                return False
            self.watch.clear()
            gc.collect(1)
            self.run_file()
        return True


def entry_of(module: types.ModuleType, sources: list[str], lookups: list[str]) -> str:
    forms = {
        "transform": ", ".join(["batch", *lookups]),
        "transform_bundle": ", ".join(sources + lookups),
    }
    defined = [name for name in forms if callable(getattr(module, name, None))]
    if len(defined) != 1:
        amount = "both `transform` and" if defined else "neither `transform` nor"
        choices = " or ".join(f"`def {name}({forms[name]})`" for name in forms)
        raise Misuse(f"it defines {amount} `transform_bundle`", f"define either {choices}")
    [name] = defined
    function, hint = getattr(module, name), f"write `def {name}({forms[name]})`"
    if inspect.iscoroutinefunction(function) or inspect.isasyncgenfunction(function):
        raise Misuse(f"`{name}` is async", hint)
    try:
        if name == "transform":
            inspect.signature(function).bind(None, **dict.fromkeys(lookups))
        else:
            inspect.signature(function).bind(**dict.fromkeys(sources + lookups))
    except TypeError as error:
        raise Misuse(f"`{name}` cannot be called with ({forms[name]}): {error}", hint) from None
    return name


def columns_of(module: types.ModuleType) -> list[str] | dict[str, list[str]] | None:
    def names(value: object) -> list[str]:
        if isinstance(value, list | tuple) and all(isinstance(name, str) for name in value):
            return list(value)
        raise Misuse(
            "`COLUMNS` is not a list of names",
            'write `COLUMNS = ["block_number", "data"]`, or a dict of such lists by source',
        )

    columns = getattr(module, "COLUMNS", None)
    if isinstance(columns, Mapping):
        return {str(source): names(value) for source, value in columns.items()}
    return None if columns is None else names(columns)


def batch_rows_of(module: types.ModuleType) -> int | None:
    rows = getattr(module, "BATCH_ROWS", None)
    if rows is not None and not (isinstance(rows, int) and 1 <= rows <= BATCH_ROWS):
        raise Misuse(
            f"`BATCH_ROWS` is not a whole number from 1 to {BATCH_ROWS}",
            "leave it out to get one block in each call",
        )
    return rows


def schema_of(module: types.ModuleType) -> pa.Schema | None:
    schema = getattr(module, "SCHEMA", None)
    try:
        return None if schema is None else pa.schema(schema)
    except (TypeError, ValueError) as error:
        raise Misuse(
            f"`SCHEMA` is not an Arrow schema: {error}",
            'write `SCHEMA = pa.schema([("block_number", pa.int64()), ...])`',
        ) from None


@contextlib.contextmanager
def readers(link: Link, sources: list[str]) -> Iterator[dict[str, pa.RecordBatchReader]]:
    """A reader for each source. One that is kept past its call can never see another bundle."""
    is_open = True

    def batches(source: int) -> Iterator[pa.RecordBatch]:
        while True:
            with link.lock:
                if not is_open:
                    raise RuntimeError("this reader's bundle is over")
                link.send(NEED, source)
                kind, stream = link.receive()
            if kind == END:
                return
            yield from stream

    schemas = [link.receive()[1].schema for _ in sources]
    try:
        yield {
            name: pa.RecordBatchReader.from_batches(schemas[source], batches(source))
            for source, name in enumerate(sources)
        }
    finally:
        with link.lock:
            is_open = False


def failure(error: BaseException) -> dict[str, str | None]:
    if isinstance(error, Misuse):
        return {"summary": str(error), "hint": error.hint}
    report = traceback.TracebackException.from_exception(error)
    pending = [report]
    while pending:
        part = pending.pop()
        part.stack[:] = [frame for frame in part.stack if frame.filename != __file__]
        pending += [earlier for earlier in (part.__cause__, part.__context__) if earlier]
    # A long message must not push the frames out.
    text = "".join(shortened(entry, TRACEBACK_CHARS // 3) for entry in report.format())
    message = str(error).partition("\n")[0]
    summary = f"{type(error).__name__}: {message}" if message else type(error).__name__
    if isinstance(error, SystemExit):
        summary = f"the function exited by calling sys.exit({error.code!r})"
    sandboxed = isinstance(error, OSError) and error.errno in (1, 13, 38, -3)
    return {
        "summary": shortened(summary, 300),
        "detail": shortened(text.rstrip(), TRACEBACK_CHARS),
        "hint": "a function has no network, no other processes, and no files outside its "
        "working folder"
        if sandboxed
        else None,
        "missing_module": error.name if isinstance(error, ModuleNotFoundError) else None,
    }


def shortened(text: str, most: int) -> str:
    return text if len(text) <= most else f"{text[: most // 2]} … {text[-most // 2 :]}"


def transform_each(link: Link, function: Function, batches: pa.RecordBatchReader) -> None:
    output = Output(link)
    for batch in batches:
        output.add(function.call(batch))
    output.flush()


def transform_bundle(link: Link, function: Function) -> None:
    with readers(link, function.sources) as sources:
        for batch in batches_of(function.call(**sources)):
            for piece in slices_of(batch):
                link.send_batch(piece)
            del batch, piece


def serve(link: Link) -> None:
    function: Function | None = None
    rebundle._ask = link.find
    while True:
        kind, request = link.receive()
        answer: tuple[bytes, object] = (END, None)
        try:
            if kind == LOAD:
                function = Function(**request)
                if function.schema is not None:
                    link.send_batch(no_rows(function.schema))
                facts = {"entry": function.entry, "columns": function.columns}
                answer = (END, facts | {"rows": function.batch_rows, "keeps": function.foretell()})
            elif function is None:
                raise RuntimeError("no function is loaded")
            elif kind == KEPT:
                answer = (END, function.kept())
            elif kind == RESET:
                answer = (END, function.reset())
            elif kind == BUNDLE:
                transform_bundle(link, function)
            else:
                transform_each(link, function, request)
        except BaseException as error:  # noqa: BLE001
            answer = (FAILED, failure(error))
        del request
        with contextlib.suppress(Exception):  # The function may have closed or replaced it.
            sys.stdout.flush()
        link.send(*answer)


if __name__ == "__main__":
    shared_memory = int(sys.argv[-1])
    del sys.argv[1:]
    faulthandler.enable()
    PandasOnDemand().install()
    sys.stdout = open(1, "w", buffering=1, errors="backslashreplace", closefd=False)  # noqa: SIM115
    gc.freeze()
    gc.enable()
    serve(Link(shared_memory))
