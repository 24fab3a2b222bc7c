"""Records the decimals that DuckDB rounds when it makes doubles of them for pandas or numpy."""

import re
import sys
import warnings
from collections import deque
from contextlib import suppress
from decimal import ROUND_HALF_UP, Context, Decimal
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc


class Rounded(NamedTuple):
    """The values of one column that DuckDB has rounded."""

    name: str
    doubles: pa.Array
    # As text.
    decimals: pa.Array
    # Those of the doubles that another column had by right.
    shared: set[float]


# Of the latest columns that DuckDB converted.
ROUNDED: deque[Rounded] = deque(maxlen=32)
FORMS = ("DOUBLE", "VARCHAR")
# In a struct or a map, a decimal stays one.
DECIMAL = re.compile(r"(?P<type>DECIMAL\((?P<digits>\d+), ?\d+\))(?P<lists>(\[\d*\])*)")
NUMBER = re.compile(r"(U?(TINY|SMALL|BIG|HUGE)?INT(EGER)?|FLOAT|DOUBLE|DECIMAL\(.*\))(\[\d*\])*")
# The function may give decimals. Only its schema rules that out.
is_needed = True


def declare(schema: pa.Schema | None) -> None:
    global is_needed
    is_needed = schema is None or any(scale_of(field.type) is not None for field in schema)


def scale_of(kind: pa.DataType) -> int | None:
    """Of a decimal, or of those in a list."""
    while hasattr(kind, "value_field"):
        kind = kind.value_type
    return getattr(kind, "scale", None)


def items(column: pa.Array) -> pa.Array:
    while hasattr(column.type, "value_field") and not pa.types.is_map(column.type):
        column = pc.list_flatten(column)
    return column


def has_rounded(column: pa.Array, declared: pa.Field) -> bool:
    if not ROUNDED or (scale := scale_of(declared.type)) is None:
        return False
    values = items(column)
    is_cast = pa.types.is_decimal(values.type)
    if values.type != pa.float64() and not is_cast:
        return False
    scale = min(scale, values.type.scale) if is_cast else scale
    unit, stored = Decimal(1).scaleb(-scale), Context(200, ROUND_HALF_UP).quantize
    for name, doubles, decimals, shared in ROUNDED:
        if is_cast and decimals.null_count:
            continue
        given = doubles.cast(values.type, safe=False)
        found = pc.is_in(given, values)
        for row in zip(*(it.filter(found) for it in (doubles, given, decimals)), strict=True):
            double, value, decimal = (Decimal(str(it) if it.is_valid else "nan") for it in row)
            if float(value) != float(double):
                continue  # The cast has dropped the digits in doubt, or has overflowed.
            # Another column may have a short double by chance.
            is_long = len(double.normalize().as_tuple().digits) > sys.float_info.dig
            is_shared = name != declared.name and float(double) in shared
            is_its_own = is_long or not is_shared
            if is_its_own and stored(value, unit) != stored(decimal, unit):
                return True
    return False


def to_frame(name: str, convert: Any, result: Any, *args: Any, **options: Any) -> Any:
    """In place of the method `name` of a relation or a connection."""
    columns = result.description or () if is_needed else ()
    kinds = {place: DECIMAL.fullmatch(str(it[1])) for place, it in enumerate(columns)}
    wide = {at: it for at, it in kinds.items() if it and int(it["digits"]) > sys.float_info.dig}
    if not wide:
        return convert(result, *args, **options)
    if name == "fetch_df_chunk":
        # A chunk's decimals cannot be seen, so any of them may be rounded.
        frame = convert(result, *args, **options)
        found = {at: present(frame.iloc[:, at]) for at in wide}
        record(frame, {at: (it, pa.nulls(len(it))) for at, it in found.items()}, columns)
        return frame
    if hasattr(result, "from_arrow"):
        return getattr(pending_rows(result), name)(*args, **options)
    added = [
        f"{rounded(f'#{at + 1}', kind, form)} AS __{form}_{at}"
        for at, kind in wide.items()
        for form in FORMS
    ]
    frame = convert(result.project(", ".join(["*", *added])), *args, **options)

    def pop(form: str, at: int) -> pa.Array:
        return present(frame.pop(f"__{form}_{at}"))

    record(frame, {at: (pop("DOUBLE", at), pop("VARCHAR", at)) for at in wide}, columns)
    return frame


def record(frame: Any, found: dict[int, tuple[pa.Array, pa.Array]], columns: Any) -> None:
    """Takes the rounded doubles and their decimals, by their columns' places."""
    found = {at: it for at, it in found.items() if len(it[0])}
    exact = {}
    for at, name in enumerate(frame if found else ()):
        if not NUMBER.fullmatch(str(columns[at][1])):
            continue
        # pyarrow or our checks of it refuse some, such as a list with nulls.
        with suppress(Exception):
            exact[at] = present(frame[name]).cast(pa.float64(), safe=False)
        if at in exact and at in found:
            exact[at] = exact[at].filter(pc.invert(pc.is_in(exact[at], found[at][0])))
    for at, (doubles, decimals) in found.items():
        others = (it.filter(pc.is_in(it, doubles)) for place, it in exact.items() if place != at)
        shared = {double for it in others for double in it.unique().to_pylist()}
        ROUNDED.append(Rounded(columns[at][0], doubles, decimals, shared))


def pending_rows(connection: Any) -> Any:
    """Its last query's rows, as a relation with the same names and types."""
    casts = [
        f'CAST(c{place} AS {kind}) AS "' + name.replace('"', '""') + '"'
        for place, (name, kind, *_) in enumerate(connection.description)
    ]
    fetch = getattr(connection, "to_arrow_table", None) or connection.fetch_arrow_table
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Arrow output on a DB-API result")
        rows = fetch().rename_columns([f"c{it}" for it in range(len(casts))])
    return connection.from_arrow(rows).project(", ".join(casts))


def rounded(column: str, kind: re.Match[str], form: str) -> str:
    """SQL for those decimals of the column that the shortest digits of their doubles are not."""

    def shown(it: str) -> str:
        again = f"TRY_CAST({it}::DOUBLE::VARCHAR AS {kind['type']})"
        return f"CASE WHEN {again} IS DISTINCT FROM {it} THEN {it}::{form} END"

    depth = kind["lists"].count("[")
    if not depth:
        return shown(column)
    flat = "flatten(" * (depth - 1) + f"{column}::{kind['type']}{'[]' * depth}" + ")" * (depth - 1)
    return f"[{shown('it')} FOR it IN {flat} IF {shown('it')} IS NOT NULL]"


def present(column: Any) -> pa.Array:
    return items(pa.array(column, from_pandas=True)).drop_null()
