"""What a process does to become a template, and to fork. template.rs has the slot's side.

It is imported before the start-up hooks have run, when there is only the standard library.
"""

import ast
import contextlib
import gc
import importlib
import mmap
import os
import pickle
import random
import signal
import site
import sys
import warnings
from collections.abc import Callable, Iterator
from typing import Any

# What these draw as they are imported only seeds hash tables, or generators that a fork reseeds.
LIBRARIES = {"duckdb", "eth_abi", "eth_utils", "numpy", "pandas", "polars", "pyarrow"}
# What these libraries import only in their first call, which every fork would do again.
LATE_IMPORTS = {
    "numpy": ["numpy.random"],
    "pandas": ["pyarrow.pandas_compat"],
    "pyarrow": ["pyarrow.acero", "pyarrow.dataset"],
}
RANDOM_DEVICE = ("libstdc++.so.6", "_ZNSt13random_device9_M_getvalEv")
# Besides those of `time`, the built-in functions that tell one process from another.
CLOCKS_AND_IDS = {"get_native_id", "getpid", "getrusage", "now", "times", "today", "utcnow"}
TIMERS = (signal.ITIMER_REAL, signal.ITIMER_VIRTUAL, signal.ITIMER_PROF)

# Those that imports have made without a seed.
generators: set[random.Random] = set()


def run_hooks(locked_packages: list[str]) -> bool:
    """False if they leave what forks would repeat or lose. The slot sees what they ask the kernel."""
    is_unchanged, readings = unforked_state(), []

    def note(frame: object, event: str, called: Any) -> None:
        if event == "c_call" and (called.__module__ == "time" or called.__name__ in CLOCKS_AND_IDS):
            readings.append(called)

    sys.setprofile(note)
    for folder in locked_packages:
        site.addsitedir(folder)
    if not locked_packages:  # Which hide whatever else the interpreter happens to have.
        site.main()
    if sys.getprofile() is not note:
        return False
    sys.setprofile(None)
    return is_unchanged() and not readings and "_ctypes" not in sys.modules


def warm_up() -> None:
    """pyarrow imports pandas, where that is installed, when it first sees a Python value."""
    import pyarrow as pa
    import pyarrow.compute as pc

    with noting_generators():
        pc.equal(pa.array([1]), 1).cast(pa.int8())
    import_all([])


def set_tripwire() -> int | None:
    """Unmaps the code that tripwire.rs watches, and gives its page. None if it cannot."""
    try:
        import ctypes

        code = ctypes.CDLL(RANDOM_DEVICE[0])[RANDOM_DEVICE[1]]
    except (ImportError, OSError):
        return None
    page = ctypes.c_size_t.from_buffer(code).value // mmap.PAGESIZE
    place = ctypes.c_size_t(page * mmap.PAGESIZE), ctypes.c_size_t(mmap.PAGESIZE)
    # The first makes it a mapping of its own, or a fault nearby would bring it back.
    advice = (mmap.MADV_DONTDUMP, mmap.MADV_DONTNEED)
    return None if any(ctypes.CDLL(None).madvise(*place, it) for it in advice) else page


def leading_modules(text: str) -> list[str]:
    """The libraries that a file imports before it does anything that they could notice."""
    try:
        statements = ast.parse(text.removeprefix("\ufeff")).body
    except (SyntaxError, ValueError, RecursionError, MemoryError):
        return []  # Loading it will say what is wrong.
    names = []
    for statement in statements:
        if isinstance(statement, ast.Import):
            names += [alias.name for alias in statement.names]
        elif isinstance(statement, ast.ImportFrom) and statement.module and not statement.level:
            names.append(statement.module)
        elif not is_constant(statement):
            break
    return [
        name
        for name in dict.fromkeys(names)
        if name not in sys.modules and name.partition(".")[0] in LIBRARIES
    ]


def is_constant(statement: ast.stmt) -> bool:
    acts = (ast.Call, ast.Attribute, ast.Subscript)
    return isinstance(statement, ast.Expr | ast.Assign) and not any(
        isinstance(node, acts) for node in ast.walk(statement)
    )


def import_all(modules: list[str]) -> bool:
    """False if one fails. The file's own `import` will then fail too, with a traceback."""
    with noting_generators():
        try:
            for name in modules:
                importlib.import_module(name)
        except Exception:  # noqa: BLE001
            return False
        wanted = [name for it, late in LATE_IMPORTS.items() if it in sys.modules for name in late]
        for name in wanted:
            with contextlib.suppress(ImportError):
                importlib.import_module(name)
    return True


@contextlib.contextmanager
def noting_generators() -> Iterator[None]:
    original = random.Random.seed

    def seed(self: random.Random, a: Any = None, version: int = 2) -> None:
        (generators.add if a is None else generators.discard)(self)
        original(self, a, version)

    random.Random.seed = seed  # type: ignore[method-assign]
    try:
        yield
    finally:
        random.Random.seed = original  # type: ignore[method-assign]


def unforked_state() -> Callable[[], bool]:
    """Gives a test of whether all that a fork resets is still as it is now.

    If not, a seed or a timer would be lost, or a number that was drawn would be repeated.
    """
    numpy, known = sys.modules.get("numpy.random"), list(generators)

    def state() -> bytes:
        chance = [random.getstate(), *(it.getstate() for it in known)]
        chance += [numpy.get_state(legacy=False)] if numpy else []
        timers = [signal.getitimer(timer) for timer in TIMERS]
        return pickle.dumps((chance, timers))

    before = state()
    return lambda: state() == before


def fork() -> bool:
    """True in the fork."""
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    # Otherwise each fork's collector would write to every object, and so copy its page.
    gc.collect()
    gc.freeze()
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # About threads, which the slot has looked at.
        if os.fork():
            return False
    # Python has seeded the generator of `random` itself.
    for generator in generators:
        generator.seed()
    if numpy := sys.modules.get("numpy.random"):
        numpy.seed()
    return True
