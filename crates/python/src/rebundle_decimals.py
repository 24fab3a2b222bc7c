"""Records the decimals that DuckDB rounds when it makes doubles of them for pandas or numpy."""

import re
import sys
import warnings
from collections import deque
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

# The doubles that are not their decimals, of the latest columns that DuckDB converted.
ROUNDED: deque[pa.Array] = deque(maxlen=32)
# In a struct or a map, a decimal stays one.
DECIMAL = re.compile(r"(?P<type>DECIMAL\((?P<digits>\d+), ?\d+\))(?P<lists>(\[\d*\])*)")
# The function may declare decimals. That is unknown while its file is loaded.
is_needed = True


def declare(schema: pa.Schema | None) -> None:
    global is_needed
    is_needed = any(holds_decimals(field.type) for field in schema or ())


def holds_decimals(kind: pa.DataType) -> bool:
    while hasattr(kind, "value_field"):
        kind = kind.value_type
    return bool(pa.types.is_decimal(kind))


def items(column: pa.Array) -> pa.Array:
    while hasattr(column.type, "value_field") and not pa.types.is_map(column.type):
        column = pc.list_flatten(column)
    return column


def has_rounded(column: pa.Array, declared: pa.DataType) -> bool:
    if not (ROUNDED and holds_decimals(declared)):
        return False
    values = items(column)
    return values.type == pa.float64() and any(pc.is_in(it, values).true_count for it in ROUNDED)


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
        for place in wide:
            record(frame.iloc[:, place])
        return frame
    if hasattr(result, "from_arrow"):
        return getattr(pending_rows(result), name)(*args, **options)
    added = {f"__rounded_{at}": rounded(f"#{at + 1}", kind) for at, kind in wide.items()}
    both = result.project(", ".join(["*", *(f"{sql} AS {it}" for it, sql in added.items())]))
    frame = convert(both, *args, **options)
    for column in added:
        record(frame.pop(column))
    return frame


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


def rounded(column: str, kind: re.Match[str]) -> str:
    """SQL for those doubles of the column whose shortest digits are not their decimal."""

    def double(it: str) -> str:
        again = f"TRY_CAST({it}::DOUBLE::VARCHAR AS {kind['type']})"
        return f"CASE WHEN {again} IS DISTINCT FROM {it} THEN {it}::DOUBLE END"

    depth = kind["lists"].count("[")
    if not depth:
        return double(column)
    flat = "flatten(" * (depth - 1) + f"{column}::{kind['type']}{'[]' * depth}" + ")" * (depth - 1)
    return f"list_distinct([{double('it')} FOR it IN {flat}])"


def record(column: Any) -> None:
    if len(found := items(pa.array(column, from_pandas=True)).drop_null()):
        ROUNDED.append(found)
