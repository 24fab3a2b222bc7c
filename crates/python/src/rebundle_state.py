"""Tells whether a function keeps state: whether a call leaves anything behind for the next.

`Watch` decides it, by comparing all that the function's file can reach with how it was when it
had just been loaded. What it cannot look into counts as state, and so does a library that is not
known to keep none. `suspect` only foretells state, so that the run is planned for it.
"""

import ast
import collections
import functools
import gc
import inspect
import os
import pickle
import re
import shutil
import struct
import sys
import types
import zlib
from collections.abc import Iterator
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
from rebundle_libraries import Uses

CONTAINERS = (dict, list, set, bytearray, collections.deque)
MUTATORS = re.compile(
    r"add|(append|extend|pop)(left)?|clear|discard|insert|popitem|remove|reverse|rotate|"
    r"setdefault|sort|subtract|\w*update"
)
# Nothing that they hold can change a result, so it is enough that each is still the same object.
CONSTANTS = (
    *(pa.Array, pa.ChunkedArray, pa.RecordBatch, pa.Table, pa.Scalar),
    *(pa.Schema, pa.Field, pa.DataType, pc.Expression, pc.FunctionOptions),
    *(type, types.ModuleType, types.GetSetDescriptorType, types.MemberDescriptorType),
    struct.Struct,
)
CACHE = type(functools.cache(print))
CACHES = ("functools.cache", "functools.lru_cache")
# The global random numbers of these modules, which a file can seed.
GENERATORS = {"random": "getstate", "numpy.random": "get_state"}
FOLDER = "files in its working folder"


class Outline:
    """What a function's text names. It is worked out once, however often the file is run."""

    def __init__(self, tree: ast.Module) -> None:
        self.tree = tree
        self.uses = Uses(tree)
        self.paths = sorted({path for path, _ in self.uses.paths})
        self.attributes: set[str] = set()
        self.words = {word for path in self.paths for word in path.split(".")}
        self.assigned: set[str] = set()
        for node in self.uses.nodes:
            if isinstance(node, ast.Attribute):
                (self.words if isinstance(node.ctx, ast.Load) else self.attributes).add(node.attr)
            elif isinstance(node, ast.Name):
                (self.words if isinstance(node.ctx, ast.Load) else self.assigned).add(node.id)

    def is_own(self, name: str) -> bool:
        """Whether a variable of the module is neither an import nor Python's."""
        return name in self.assigned or not (name in self.uses.names or name.endswith("__"))


class Fingerprint(pickle.Pickler):
    """A checksum of an object and all that it holds. Pickling visits it, and nothing is kept."""

    def __init__(self, module: str, alive: list[object]) -> None:
        self.checksum = checksum = Checksum()
        super().__init__(checksum, protocol=5)
        self.module = module
        # So that no other object can take the `id` of one that is known by it.
        self.alive = alive

    def reducer_override(self, value: Any) -> Any:
        if value is tuple:
            return NotImplemented
        parts = self.parts(value)
        if parts is None:
            return NotImplemented
        self.alive.append(value)
        # Given as its state, the parts may refer back to it.
        return tuple, ((id(value),),), parts

    def parts(self, value: Any) -> list[object] | None:
        """What can change in a value that pickling would only name, or would refuse."""
        if isinstance(value, types.FunctionType):
            if self.module not in (value.__module__, value.__globals__.get("__name__")):
                # One that wraps a function of the file, as `singledispatch` does, holds that.
                return [vars(value).get("__wrapped__")]
            return [value.__defaults__, value.__kwdefaults__, value.__closure__, vars(value)]
        if isinstance(value, type) and value.__module__ == self.module:
            members = vars(value).items()
            own = [it for name, it in members if callable(it) or not is_internal(name)]
            return [*own, value.__bases__]
        if isinstance(value, CACHE):
            return [value.__wrapped__, tuple(value.cache_info())]
        if isinstance(value, types.CellType | types.MappingProxyType | classmethod | staticmethod):
            return gc.get_referents(value)
        if isinstance(value, property):
            return [value.fget, value.fset, value.fdel]
        if isinstance(value, functools.cached_property):
            return [value.func]
        if isinstance(value, types.MethodType):
            return [value.__func__, value.__self__]
        if isinstance(value, CONSTANTS) or value is sys.stdout or value is sys.stderr:
            return []
        if inspect.isroutine(value):
            return [getattr(value, "__self__", None)]
        pandas, polars = sys.modules.get("pandas"), sys.modules.get("polars")
        if pandas and isinstance(value, pandas.DataFrame | pandas.Series):
            # Reading one changes how it pickles.
            rows = pandas.util.hash_pandas_object(value).to_numpy()
            return [rows, list(getattr(value, "columns", ()))]
        return [] if polars and isinstance(value, polars.Expr) else None


def is_internal(name: str) -> bool:
    return name.startswith("_abc_") or name[0] == "_" == name[-1]


class Checksum:
    value = 0

    def write(self, data: Any) -> None:
        # Long bytes come as they are, and remember their hash.
        part = hash(data) if type(data) is bytes else zlib.crc32(pickle.PickleBuffer(data).raw())
        self.value = hash((self.value, part))


class Watch:
    """A module that has just been run, with its working folder."""

    def __init__(self, module: types.ModuleType, outline: Outline, home: str) -> None:
        self.module, self.outline, self.home = module, outline, home
        self.alive: list[object] = []
        self.doubt = outline.uses.doubt()
        self.inside = self.fingerprints(self.own(), self.alive)
        self.outside = self.fingerprints(self.borrowed(), self.alive)

    def opaque(self) -> str | None:
        """Something that cannot be looked into, and so may always have changed."""
        values = (self.inside | self.outside).items()
        return self.doubt or next((name for name, it in values if it is None), None)

    def changed(self) -> str | None:
        """Where a call has left something."""
        return self.changed_outside() or difference(self.inside, self.fingerprints(self.own(), []))

    def changed_outside(self) -> str | None:
        """Running the file again might not undo this."""
        return self.opaque() or difference(self.outside, self.fingerprints(self.borrowed(), []))

    def own(self) -> Iterator[tuple[str, object]]:
        for name, value in list(vars(self.module).items()):
            if self.outline.is_own(name):
                yield f"`{name}`", value
        if "seed" in self.outline.words:
            for name, getter in GENERATORS.items():
                if name in sys.modules:
                    yield f"the seeded `{name}`", getattr(sys.modules[name], getter)()
        yield FOLDER, sorted(files_in(self.home))

    def borrowed(self) -> Iterator[tuple[str, object]]:
        """The libraries' containers that the file names, and what it may set on their members."""
        if "environ" in self.outline.words:
            yield "`os.environ`", dict(os.environ)
        for path in self.outline.paths:
            library, *names = path.split(".")
            owner = sys.modules.get(library)
            for name in names:
                owner = getattr(owner, "__dict__", {}).get(name)
                if isinstance(owner, CONTAINERS):
                    yield f"`{path}`", owner
                members = getattr(owner, "__dict__", {})
                for attribute in self.outline.attributes.intersection(members):
                    yield f"`{name}.{attribute}`", members[attribute]

    def fingerprints(
        self, values: Iterator[tuple[str, object]], alive: list[object]
    ) -> dict[str, int | None]:
        found: dict[str, int | None] = {}
        for name, value in values:
            pickler = Fingerprint(self.module.__name__, alive)
            try:
                pickler.dump(value)
                found[name] = pickler.checksum.value
            except Exception:  # noqa: BLE001
                found[name] = None
        return found

    def clear(self) -> None:
        """Lets go of the module's tables, since two copies may not fit, and of its files."""
        self.alive.clear()
        vars(self.module).clear()
        empty(self.home)


def difference(before: dict[str, int | None], now: dict[str, int | None]) -> str | None:
    names = sorted(before.keys() | now.keys())
    return next((it for it in names if now.get(it) is None or now[it] != before.get(it)), None)


def files_in(folder: str) -> Iterator[tuple[str, int, int]]:
    with os.scandir(folder) as entries:
        for entry in entries:
            if entry.is_dir(follow_symlinks=False):
                yield entry.path, 0, 0
                yield from files_in(entry.path)
            else:
                facts = entry.stat(follow_symlinks=False)
                yield entry.path, facts.st_size, facts.st_mtime_ns


def empty(folder: str) -> None:
    os.chdir(folder)
    with os.scandir(folder) as entries:
        for entry in entries:
            (shutil.rmtree if entry.is_dir(follow_symlinks=False) else os.remove)(entry.path)


def suspect(outline: Outline, variables: dict[str, object]) -> str | None:
    """A variable that `transform`, or code that it names, would change if it ran."""
    for cache in CACHES:
        if cache in outline.paths:
            return f"`{cache}`"
    kinds = ast.FunctionDef | ast.ClassDef
    unread = {node.name: node for node in outline.tree.body if isinstance(node, kinds)}
    pending = ["transform"]
    while pending:
        name = pending.pop()
        # An instance stands for its class.
        node = unread.pop(name, None) or unread.pop(type(variables.get(name)).__name__, None)
        if node is None:
            continue
        pending += [it.id for it in ast.walk(node) if isinstance(it, ast.Name)]
        for function in node.body if isinstance(node, ast.ClassDef) else [node]:
            if isinstance(function, ast.FunctionDef):
                for changed in changed_by(function, variables):
                    return f"`{changed}`"
    return None


def changed_by(function: ast.FunctionDef, variables: dict[str, object]) -> Iterator[str]:
    nodes = [node for statement in function.body for node in ast.walk(statement)]
    shared = {name for node in nodes if isinstance(node, ast.Global) for name in node.names}
    stored = {n.id for n in nodes if isinstance(n, ast.Name) and not isinstance(n.ctx, ast.Load)}
    yield from sorted(shared & stored)
    local = stored | {node.arg for node in ast.walk(function) if isinstance(node, ast.arg)}
    for node in nodes:
        match node:
            case ast.Attribute() | ast.Subscript() if not isinstance(node.ctx, ast.Load):
                name = root(node)
            case ast.Call(func=ast.Name("next"), args=[ast.Name(name), *_]):
                pass
            case ast.Call(func=ast.Attribute(owner, method)) if MUTATORS.fullmatch(method):
                name = root(owner)
                if not isinstance(variables.get(name), CONTAINERS):
                    continue
            case _:
                continue
        if name in variables and name not in local:
            yield name


def root(node: ast.expr) -> str:
    while isinstance(node, ast.Attribute | ast.Subscript):
        node = node.value
    return node.id if isinstance(node, ast.Name) else ""
