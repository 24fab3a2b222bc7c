"""What a process does to become a template, and to fork. template.rs has the slot's side.

It is imported before the start-up hooks have run, when there is only the standard library.
"""

import ast
import contextlib
import functools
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

# What these libraries import only in their first call, which every fork would do again.
LATE_IMPORTS = {
    "numpy": ["numpy.random"],
    "pandas": ["pyarrow.pandas_compat"],
    "pyarrow": ["pyarrow.acero", "pyarrow.dataset"],
}
RANDOM_DEVICE = ("libstdc++.so.6", "_ZNSt13random_device9_M_getvalEv")
AT_SYSINFO_EHDR = 33
# In an ELF image, the place of the size of its first segment.
SEGMENT_SIZE_AT = 104
TIMERS = (signal.ITIMER_REAL, signal.ITIMER_VIRTUAL, signal.ITIMER_PROF)

# Those that imports have made without a seed.
generators: set[random.Random] = set()


def run_hooks(locked_packages: list[str]) -> bool:
    """Locked packages hide whatever else the interpreter happens to have."""
    is_unchanged = unforked_state()
    for folder in locked_packages:
        site.addsitedir(folder)
    if not locked_packages:
        site.main()
    return is_unchanged()


def warm_up() -> None:
    """pyarrow imports pandas, where that is installed, when it first sees a Python value."""
    import pyarrow as pa
    import pyarrow.compute as pc

    with noting_generators():
        pc.equal(pa.array([1]), 1).cast(pa.int8())
    import_all([])


def set_tripwires() -> dict[str, list[int]] | None:
    """Unmaps the code that entropy.rs watches, and gives its pages. None if it cannot."""
    try:
        import ctypes
    except ImportError:
        return None

    def page_of(function: Any) -> list[int]:
        page = ctypes.c_size_t.from_buffer(function).value // mmap.PAGESIZE
        # That makes it a mapping of its own, or a fault nearby would bring it back.
        advise([page], mmap.MADV_DONTDUMP)
        return advise([page], mmap.MADV_DONTNEED)

    def advise(pages: list[int], advice: int) -> list[int]:
        start, length = (ctypes.c_size_t(it * mmap.PAGESIZE) for it in (pages[0], len(pages)))
        if libc.madvise(start, length, advice):
            raise OSError
        return pages

    libc = loaded_library(None)
    libc.getauxval.restype = ctypes.c_size_t
    if not (vdso := libc.getauxval(AT_SYSINFO_EHDR)):
        return None
    end = vdso + ctypes.c_size_t.from_address(vdso + SEGMENT_SIZE_AT).value
    clock = [at // mmap.PAGESIZE for at in range(vdso, end, mmap.PAGESIZE)]
    devices = []
    with contextlib.suppress(OSError):  # To load it is to load native code, which the slot sees.
        devices = [loaded_library(RANDOM_DEVICE[0])[RANDOM_DEVICE[1]]]
    try:
        return {
            "clock_and_id": advise(clock, mmap.MADV_DONTNEED) + page_of(libc.getpid),
            "random_device": [page for device in devices for page in page_of(device)],
        }
    except OSError:
        return None


@functools.cache
def loaded_library(name: str | None) -> Any:
    import ctypes

    return ctypes.CDLL(name, os.RTLD_NOLOAD)


def leading_modules(text: str) -> list[str]:
    """The packages that a file imports before it does anything that they could notice."""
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
        if name not in sys.modules and name.partition(".")[0] not in sys.stdlib_module_names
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
        return pickle.dumps((chance, timers, may_have_seeded_duckdb()))

    before = state()
    return lambda: state() == before


def may_have_seeded_duckdb() -> bool:
    """Before 2.0, several releases seed their default connection as they are imported."""
    return getattr(sys.modules.get("duckdb"), "__version__", "").startswith(("0.", "1."))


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
