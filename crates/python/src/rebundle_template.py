"""What a process does to become a template, and to fork. template.rs has the slot's side."""

import ast
import contextlib
import gc
import importlib
import os
import pickle
import random
import signal
import sys
import warnings
from collections.abc import Callable, Iterator
from typing import Any

import pyarrow as pa
import pyarrow.compute
from rebundle_conversions import wrap

# What these libraries import only in their first call, which every fork would do again.
LATE_IMPORTS = {
    "numpy": ["numpy.random"],
    "pandas": ["pyarrow.pandas_compat"],
    "pyarrow": ["pyarrow.acero", "pyarrow.dataset"],
}
DEVICES = ("/dev/random", "/dev/urandom")
TIMERS = (signal.ITIMER_REAL, signal.ITIMER_VIRTUAL, signal.ITIMER_PROF)

# Those that imports have made without a seed.
generators: set[random.Random] = set()


def warm_up() -> None:
    """pyarrow imports pandas, where that is installed, when it first sees a Python value."""

    def drawing(original: Callable[..., Any], *args: Any, **options: Any) -> Any:
        os.urandom(1)
        return original(*args, **options)

    def calling(original: Callable[..., Any], name: str, *args: Any, **options: Any) -> Any:
        if name == "random":
            os.urandom(1)
        return original(name, *args, **options)

    def audit(event: str, args: tuple[Any, ...]) -> None:
        if event == "open" and is_entropy(args[0]):
            os.urandom(1)

    # The slot counts calls of `getrandom`, and would not see the device being read.
    sys.addaudithook(audit)
    # It takes its seed from the processor, where the slot would not see it.
    wrap(pyarrow.compute, ["random"], drawing)
    wrap(pyarrow.compute, ["call_function"], calling)
    with noting_generators():
        pyarrow.compute.equal(pa.array([1]), 1).cast(pa.int8())
    import_all([])


def is_entropy(file: object) -> bool:
    return isinstance(file, str | bytes | os.PathLike) and os.fsdecode(file) in DEVICES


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
