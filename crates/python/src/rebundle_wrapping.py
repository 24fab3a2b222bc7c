"""Puts checks around the functions and methods of other libraries."""

import contextlib
import ctypes
import functools
from collections.abc import Callable, Iterator, Sequence
from types import ModuleType
from typing import Any

UNNAMED = "(unnamed)"
# CPython's flag for a type whose attributes cannot be set, as a native one's.
IMMUTABLE = 1 << 8

Conversion = Callable[..., Any]


class Misuse(Exception):
    """The function breaks the rules for functions. No traceback would help."""

    def __init__(self, summary: str, hint: str) -> None:
        super().__init__(summary)
        self.hint = hint


def unstorable(column: str, what: str, hint: str) -> Misuse:
    return Misuse(f"column `{column}` holds {what}, which a table cannot store", hint)


def wrap(owner: object, names: Sequence[str], around: Conversion) -> None:
    """Has `around` called in place of each, with the original before its arguments."""

    def wrapped(original: Conversion) -> Conversion:
        return functools.wraps(original)(
            lambda *args, **options: around(original, *args, **options)
        )

    for name in names:
        if hasattr(owner, name):
            function = wrapped(getattr(owner, name))
            if isinstance(owner, ModuleType):  # `pickle` looks it up by these.
                function.__module__, function.__qualname__ = owner.__name__, name
            with mutable(owner):
                setattr(owner, name, function)


@contextlib.contextmanager
def mutable(owner: object) -> Iterator[None]:
    """Lets the methods of a native type be set. Python then also redirects its operators."""
    if not isinstance(owner, type) or not owner.__flags__ & IMMUTABLE:
        yield
        return
    # Where the flags lie differs between builds.
    size = ctypes.sizeof(ctypes.c_ulong)
    places = range(id(owner), id(owner) + type.__sizeof__(owner), size)
    words = map(ctypes.c_ulong.from_address, places)
    [flags] = [word for word in words if word.value == owner.__flags__]
    flags.value &= ~IMMUTABLE
    try:
        yield
    finally:
        flags.value |= IMMUTABLE
