"""Runs the `rebundle` binary, which owns every retry and so keeps requests exactly once."""

import json
import logging
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import timedelta
from decimal import Decimal
from importlib import metadata
from numbers import Integral, Rational, Real
from typing import IO, Any

from .errors import (
    ApplyFailed,
    Error,
    OutcomeUnknown,
    Overloaded,
    RefreshFailed,
    Refused,
    RunFailed,
)

log = logging.getLogger("rebundle")

ERRORS = {2: Refused, 3: Overloaded, 4: OutcomeUnknown, 130: OutcomeUnknown, None: OutcomeUnknown}
# A list that happened to be empty would give no flag, and so take everything.
ALL_IF_ABSENT = {"blocks": "blocks", "select": "models", "address": "contracts", "only": "files"}
Binary = bytes | bytearray | memoryview


def find_binary() -> str:
    """Prefers this package's own, since a notebook's environment is often not on the PATH."""
    for package in metadata.distributions(name="rebundle"):
        for file in package.files or []:
            if file.name == "rebundle" and os.path.isfile(path := str(file.locate())):
                return path
    if found := shutil.which("rebundle"):
        return found
    raise Error("the `rebundle` binary is not installed; name it with `connect(binary=...)`")


def flags(options: Mapping[str, object]) -> Iterator[str]:
    for name, given in options.items():
        flag = "--from" if name == "sources" else "--" + name.replace("_", "-")
        if given is True:
            yield flag
        elif given is not None and given is not False:
            yield from (f"{flag}={value}" for value in spell_all(name, given))


def spell_all(name: str, given: object) -> list[str]:
    if isinstance(given, Mapping):
        values = [f"{key}=" + as_text(f"{name}[{key!r}]", value) for key, value in given.items()]
    elif isinstance(given, Sequence) and not isinstance(given, str | range | Binary):
        values = [spell(name, value) for value in given]
    else:
        values = [spell(name, given)]
    if not values and name in ALL_IF_ABSENT:
        raise Refused(f"`{name}` is empty; leave it out to mean all {ALL_IF_ABSENT[name]}")
    return values


def spell(name: str, value: object) -> str:
    """As the command's flags take it."""
    match value:
        case range():
            return f"{value.start}:{value.stop}" if value.step == 1 else str(value)
        case timedelta():
            return f"{value // timedelta(milliseconds=1)}ms"
        case os.PathLike():
            return os.fsdecode(value)
        case _:
            return as_text(name, value)


def as_text(name: str, value: object) -> str:
    """Refuses what `str` would only describe, such as `None` or a list."""
    if isinstance(value, Binary):
        raise Refused(f"`{name}` is bytes; give it as text, such as `'0x' + value.hex()`")
    if value is None or (isinstance(value, Iterable) and not isinstance(value, str)):
        raise Refused(f"`{name}` must be one text or number, not {value!r:.80}")
    if isinstance(value, Decimal):
        return format(value, "f")
    if isinstance(value, Real) and not isinstance(value, Integral):
        return plain_float(value)
    return str(value)


def plain_float(value: Real) -> str:
    """SQL takes only plain digits for a number, and without a point for an integer."""
    number = Decimal(str(float(value) if isinstance(value, Rational) else value))
    if not number.is_finite():
        return str(value)
    digits = format(number, "f")
    return digits if "." in digits else digits + ".0"


def exit_code(child: "subprocess.Popen[str]") -> int | None:
    """`None` if it was lost, as when this program ignores SIGCHLD. `Popen.wait` would give 0."""
    try:
        child.returncode = os.waitstatus_to_exitcode(os.waitpid(child.pid, 0)[1])
    except ChildProcessError:
        return None
    return child.returncode


def start(arguments: Sequence[str], given: str, stdout: IO[bytes]) -> "subprocess.Popen[str]":
    environment = {name: value for name, value in os.environ.items() if name != "CLICOLOR_FORCE"}
    with tempfile.TemporaryFile() as stdin:
        stdin.write(given.encode())
        stdin.seek(0)
        try:
            return subprocess.Popen(
                arguments,
                stdin=stdin,
                stdout=stdout,
                stderr=subprocess.PIPE,
                env=environment,
                encoding="utf-8",
                errors="replace",
            )
        except OSError as error:
            raise Error(f"cannot start `rebundle`: {error}") from error


def call(arguments: Sequence[str], given: str) -> Any:
    """Returns what the command printed, and logs its progress. `given` is its standard input."""
    failure: list[str] = []
    # A second pipe could fill up while the first is read.
    with tempfile.TemporaryFile() as stdout, start(arguments, given, stdout) as child:
        assert child.stderr is not None
        try:
            for line in child.stderr:
                if failure or line.startswith("error: "):
                    failure.append(line)
                else:
                    log.info("%s", line.rstrip())
            code = exit_code(child)
        except BaseException:
            # Such as a task's timeout. The run goes on.
            child.kill()
            raise
        stdout.seek(0)
        printed = stdout.read()

    if printed and (code == 0 or code is None and not failure):
        return json.loads(printed)
    if not failure:
        raise OutcomeUnknown(f"`rebundle` ended with code {code} before it gave an answer")
    message = "".join(failure).removeprefix("error: ").rstrip()
    if code in (1, None) and printed:
        ended = json.loads(printed)
        if "others" in ended:
            raise ApplyFailed(message, ended)
        raise (RefreshFailed if "tables" in ended else RunFailed)(message, ended)
    raise ERRORS.get(code, Error)(message)
