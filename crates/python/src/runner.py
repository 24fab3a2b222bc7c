"""Runs one function inside the sandbox, at the other end of link.rs.

Output is written as it is made, in slices of a few megabytes. Once the shared memory is full, a
write waits while the slot is not reading, which is what suspends a generator.
"""

import ast
import contextlib
import faulthandler
import gc
import inspect
import json
import linecache
import mmap
import os
import re
import socket
import struct
import sys
import threading
import time
import traceback
import types
import weakref
from collections.abc import Iterator, Mapping
from typing import Any

import rebundle_template

HEADER = struct.Struct("<cI")


def start() -> None:
    """Runs the start-up hooks while the slot watches. Until then, pyarrow cannot be imported."""
    with socket.socket(fileno=os.dup(0)) as slot:

        def answer_and_wait(value: object) -> None:
            answer = json.dumps(value).encode()
            slot.sendall(HEADER.pack(b"E", len(answer)) + answer)
            slot.recv(HEADER.size + len("null"), socket.MSG_WAITALL)

        answer_and_wait(None)
        answer_and_wait(rebundle_template.run_hooks(sys.argv[1:]))


gc.disable()  # Imports leave hardly any garbage, and would be searched for it many times.
start()

import pyarrow as pa
from rebundle_conversions import check_conversions
from rebundle_integers import COLUMN_FILE
from rebundle_output import SLICE_BYTES, SLICE_ROWS, batches_of, no_rows, slices_of
from rebundle_wrapping import Misuse

LOAD, BUNDLE, BATCH, END, NEED, FAILED = b"L", b"W", b"B", b"E", b"N", b"F"
SHARED, VACANT, PULSE = b"S", b"V", b"P"
MODULES, IMPORT, FORK, MEMORY, TRIPWIRE = b"M", b"I", b"K", b"H", b"T"
INPUT_BYTES, OUTPUT_BYTES = 16 << 20, 4 << 20
START, PLACE = struct.Struct("<I"), struct.Struct("<II")
GATHER_BYTES = 1 << 20
PULSE_SECONDS = 0.1
BATCH_ROWS = 65536
TRACEBACK_CHARS = 3000
FILE_NAME = "function.py"
QUERY = re.compile(r"(?is)(\s|\(|--[^\n]*\n|/\*((?!\*/).)*\*/)*(select|with|from)[\s*(]")
# Which a label such as "From Uniswap" lacks.
SECOND_CLAUSE = re.compile(
    r"(?i)\b(select|from|where|join|qualify)\b|\b(group|order|limit)\b\s*(by\b|all\b|[-/\d$(])"
)
OWN_MODULES = [module for name, module in sys.modules.items() if name.startswith("rebundle_")]
OWN_FILES = (__file__, str(COLUMN_FILE), *(str(module.__file__) for module in OWN_MODULES))


def open_empty_stdin() -> None:
    nothing = os.open(os.devnull, os.O_RDONLY)
    os.dup2(nothing, 0)
    os.close(nothing)


class Link:
    """The socket to the slot, and the memory that they share.

    Libraries read their input from other threads, hence the lock.
    """

    def __init__(self) -> None:
        self.socket = socket.socket(fileno=os.dup(0))
        open_empty_stdin()
        self.incoming = self.socket.makefile("rb")
        self.outgoing = self.socket.makefile("wb")
        self.lock = threading.RLock()
        self.inputs = self.outputs = memoryview(bytearray())
        # Each shared batch's bytes. Whatever is made of them without a copy keeps them alive.
        self.loans: dict[int, weakref.ref[memoryview]] = {}
        self.unread_bytes = 0

    def receive_files(self, count: int) -> list[int]:
        files = socket.recv_fds(self.socket, 1, count)[1]
        if len(files) < count:
            os._exit(0)
        return files

    def move_to_fork(self) -> None:
        """Replaces each of the template's open files, whose flags the next fork would share."""
        link, prints = self.receive_files(2)
        for ours, number in ((link, self.socket.fileno()), (prints, 1), (prints, 2)):
            os.dup2(ours, number)
        os.close(link)
        os.close(prints)
        open_empty_stdin()

    def map_memory(self) -> None:
        self.send(END)
        [shared] = self.receive_files(1)
        self.inputs = memoryview(mmap.mmap(shared, INPUT_BYTES, access=mmap.ACCESS_READ))
        self.outputs = memoryview(mmap.mmap(shared, OUTPUT_BYTES, offset=INPUT_BYTES))
        os.close(shared)

    def receive(self) -> tuple[bytes, Any]:
        kind, length = HEADER.unpack(self.read(HEADER.size))
        self.unread_bytes = 0  # The slot speaks only once it has read all that was sent.
        if kind == SHARED:
            at, length = PLACE.unpack(self.read(length))
            view = self.inputs[at : at + length]
            stream, self.loans[at] = pa.py_buffer(view), weakref.ref(view)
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
        self.write(kind, json.dumps(value, ensure_ascii=False).encode(errors="replace"))

    def write(self, kind: bytes, payload: bytes) -> None:
        with self.lock:
            for at in [at for at, view in self.loans.items() if view() is None]:
                del self.loans[at]
                self.outgoing.write(HEADER.pack(VACANT, START.size) + START.pack(at))
            self.outgoing.write(HEADER.pack(kind, len(payload)) + payload)
            self.outgoing.flush()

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


def write_stream(batch: pa.RecordBatch, sink: object) -> None:
    with pa.ipc.new_stream(sink, batch.schema) as writer:
        writer.write_batch(batch)


class Output:
    """Sends the output of consecutive calls. Small pieces go together, since each frame has a cost.

    They are copied at once: the function may write over a piece as soon as it runs again.
    """

    def __init__(self, link: Link) -> None:
        self.link = link
        self.schema: pa.Schema | None = None
        self.sink = pa.BufferOutputStream()
        self.writer: Any = None
        self.pulse_due = time.monotonic() + PULSE_SECONDS

    def add(self, batches: Iterator[pa.RecordBatch]) -> None:
        for batch in batches:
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
        self.pulse()
        if self.sink.tell() > GATHER_BYTES:
            self.flush()
        return True

    def pulse(self) -> None:
        """Shows that the function is not hung, although nothing may have been sent."""
        if time.monotonic() >= self.pulse_due:
            self.link.send(PULSE)
            self.pulse_due = time.monotonic() + PULSE_SECONDS

    def flush(self) -> None:
        if self.writer is None:
            return
        self.writer.close()
        pieces = pa.ipc.open_stream(self.sink.getvalue()).read_all()
        self.sink, self.writer = pa.BufferOutputStream(), None
        for batch in pieces.combine_chunks().to_batches(SLICE_ROWS):
            self.link.send_batch(batch)


class Function:
    """An analyst's file, run as a module of its own."""

    def __init__(self, text: str, sources: list[str], may_query: bool) -> None:
        text = text.removeprefix("\ufeff")
        lines = [line + "\n" for line in re.split(r"\r\n?|\n", text)]
        linecache.cache[FILE_NAME] = (len(text), None, lines, FILE_NAME)
        module = sys.modules["function"] = types.ModuleType("function")
        module.__file__ = FILE_NAME
        exec(compile(text, FILE_NAME, "exec"), vars(module))  # noqa: S102
        self.query = query_of(module, text) if may_query else None
        self.module, self.sources = module, ["rows"] if self.query else sources
        self.entry = entry_of(module, self.sources, by_name=not self.query)
        self.schema = schema_of(module)
        self.facts = {
            "entry": self.entry,
            "columns": columns_of(module),
            "query": self.query,
            "rows": batch_rows_of(module),
            "is_stateless": getattr(module, "STATEFUL", None) is False,
        }

    def call(self, *batch: pa.RecordBatch, **sources: pa.RecordBatchReader) -> object:
        if self.query:
            return getattr(self.module, self.entry)(*batch, *sources.values())
        return getattr(self.module, self.entry)(*batch, **sources)


def query_of(module: types.ModuleType, text: str) -> str | None:
    """A file may well use the name for something else, such as a label."""
    source = getattr(module, "SOURCE", None)
    if not isinstance(source, str):
        return None
    start = QUERY.match(source)
    if not start or not SECOND_CLAUSE.search(source, start.end()):
        return None
    if reads_source(ast.parse(text)):
        raise Misuse(
            "`SOURCE` holds a query, which gives the function its rows, and the file also reads it",
            "rename the variable if the function runs that query itself, or it would apply twice",
        )
    return source


def reads_source(node: ast.AST) -> bool:
    """Other than to build it, as in `SOURCE = SOURCE.format(...)`."""
    if isinstance(node, ast.Name):
        return node.id == "SOURCE" and isinstance(node.ctx, ast.Load)
    if isinstance(node, ast.Assign) and [ast.unparse(it) for it in node.targets] == ["SOURCE"]:
        return False
    return any(map(reads_source, ast.iter_child_nodes(node)))


def entry_of(module: types.ModuleType, sources: list[str], by_name: bool) -> str:
    forms = {"transform": "batch", "transform_bundle": ", ".join(sources)}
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
        if name == "transform" or not by_name:
            inspect.signature(function).bind(None)
        elif sources:  # Otherwise the slot only asks for `SOURCE`.
            inspect.signature(function).bind(**dict.fromkeys(sources))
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
        part.stack[:] = [frame for frame in part.stack if frame.filename not in OWN_FILES]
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
        output.add(batches_of(function.call(batch)))
        output.pulse()
    output.flush()


def transform_bundle(link: Link, function: Function) -> None:
    with readers(link, function.sources) as sources:
        for batch in batches_of(function.call(**sources)):
            for piece in slices_of(batch):
                link.send_batch(piece)
            del batch, piece


def serve(link: Link) -> None:
    function: Function | None = None
    link.send(END)
    while True:
        kind, request = link.receive()
        answer: tuple[bytes, object] = (END, None)
        try:
            if kind == MODULES:
                answer = (END, rebundle_template.leading_modules(request))
            elif kind == TRIPWIRE:
                answer = (END, rebundle_template.set_tripwire())
            elif kind == IMPORT:
                is_unchanged = rebundle_template.unforked_state()
                answer = (END, rebundle_template.import_all(request) and is_unchanged())
            elif kind == FORK:
                if rebundle_template.fork():
                    link.move_to_fork()
            elif kind == MEMORY:
                link.map_memory()
            elif kind == LOAD:
                function = Function(**request)
                if function.schema is not None:
                    link.send_batch(no_rows(function.schema))
                answer = (END, function.facts)
            elif function is None:
                raise RuntimeError("no function is loaded")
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
    del sys.argv[1:]
    faulthandler.enable()
    sys.stdout = open(1, "w", buffering=1, errors="backslashreplace", closefd=False)  # noqa: SIM115
    check_conversions()
    for own_file in OWN_FILES:
        os.remove(own_file)
    rebundle_template.warm_up()
    gc.freeze()
    gc.enable()
    serve(Link())
