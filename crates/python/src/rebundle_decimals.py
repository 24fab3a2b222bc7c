"""Keeps DuckDB from rounding the decimals and 128-bit integers that it gives pandas as doubles.

A double shows no sign of the digits that it has lost, so the check is a part of the query.
"""

import re
import sys
import warnings
from collections.abc import Callable, Iterable
from decimal import Decimal
from typing import Any
from weakref import WeakKeyDictionary

import pyarrow as pa

CAUSE = "which DuckDB would round to a double"
HINT = "take the rows with `.arrow()`, or cast the column to `DOUBLE` in the SQL"
REFUSAL = re.compile(f"column `.*` holds \\S+, {CAUSE}")
LONG_INTERVAL = "which `execute` would change beside a sum or a decimal: write `sql` for `execute`"
PENDING = "rebundle_pending_rows"
# Before DuckDB 1.4, a connection gives only a word for each type. These may stand for a decimal.
VAGUE_WORDS = ("NUMBER", "list")
# The checked form of each relation that is being read in chunks, which keeps the reader's place.
IN_CHUNKS: WeakKeyDictionary[Any, Any] = WeakKeyDictionary()


def checked_relation(relation: Any) -> Any:
    """Its rows, in a query that fails where a double would not be the number."""
    if not any(map(may_round, relation.types)):
        return relation
    return relation.project(select_list(relation.columns, relation.types))


def checked_chunks(relation: Any) -> Any:
    if not any(map(may_round, relation.types)):
        return relation
    if relation not in IN_CHUNKS:
        IN_CHUNKS[relation] = checked_relation(relation)
    return IN_CHUNKS[relation]


def rewind(original: Callable[..., Any], relation: Any) -> Any:
    """In place of a relation's `execute` and `close`."""
    IN_CHUNKS.pop(relation, None)
    return original(relation)


def checked_connection(connection: Any) -> Any:
    """Its last query has run, so the rows that are left pass through Arrow into another."""
    columns = connection.description or ()
    names, kinds = [it[0] for it in columns], [it[1] for it in columns]
    if not any(it in VAGUE_WORDS if isinstance(it, str) else may_round(it) for it in kinds):
        return connection
    fetch = getattr(connection, "to_arrow_table", None) or connection.fetch_arrow_table
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Arrow output on a DB-API result")
        rows = fetch().rename_columns([f"c{place}" for place in range(len(names))])
    for name, column in zip(names, rows.columns, strict=True):
        if any(map(has_wrapped_interval, column.chunks)):
            raise ValueError(
                f"column `{name}` holds an interval of over 292 years, {LONG_INTERVAL}"
            )
    connection.register(PENDING, rows)
    query = f"SELECT {', '.join(map(with_its_type, rows.column_names, kinds))} FROM {PENDING}"
    kinds = connection.sql(query).types
    return connection.execute(f"SELECT {select_list(names, kinds)} FROM ({query})")


def has_wrapped_interval(values: pa.Array) -> bool:
    """DuckDB's microseconds overflow Arrow's nanoseconds, which are then no multiple of 1,000."""
    if pa.types.is_interval(values.type):
        present = values.drop_null()
        halves = memoryview(present.buffers()[1] or b"").cast("B")
        halves = halves[16 * present.offset :][: 16 * len(present)].cast("q")
        return any(nanoseconds % 1000 for nanoseconds in halves[1::2])
    if pa.types.is_struct(values.type) or pa.types.is_union(values.type):
        return any(has_wrapped_interval(values.field(at)) for at in range(values.type.num_fields))
    return pa.types.is_nested(values.type) and has_wrapped_interval(values.values)


def with_its_type(column: str, kind: Any) -> str:
    """Arrow has made text or decimals of these."""
    is_changed = re.search(r"\b(ENUM|UUID|U?HUGEINT|TUPLE)\b", str(kind))
    return f"CAST({column} AS {kind})" if is_changed else column


def may_round(kind: Any) -> bool:
    """In a struct, a map or a union, a number stays as it is."""
    if kind.id in ("array", "list"):
        return may_round(kind.children[0][1])
    if kind.id == "decimal":
        return bool(dict(kind.children)["precision"] > sys.float_info.dig)
    return kind.id in ("hugeint", "uhugeint")


def select_list(names: Iterable[str], kinds: Iterable[Any]) -> str:
    columns = []
    for place, (name, kind) in enumerate(zip(names, kinds, strict=True), 1):
        value = as_double(f"#{place}", kind, name) if may_round(kind) else f"#{place}"
        columns.append(value + " AS " + quoted(name, '"'))
    return ", ".join(columns)


def as_double(value: str, kind: Any, name: str, depth: int = 0) -> str:
    """A whole number must be the double exactly, and a fraction must be what the double prints."""
    if kind.id in ("array", "list"):
        item = f"rebundle_item_{depth}"
        return f"[{as_double(item, kind.children[0][1], name, depth + 1)} FOR {item} IN {value}]"
    # DuckDB's own cast misses the nearest double for a quarter of short decimals.
    double = f"{value}::VARCHAR::DOUBLE"
    again = (
        f"CASE WHEN abs({double}) < {2**53} THEN TRY_CAST({double}::VARCHAR AS {kind}) "
        f"ELSE TRY_CAST(TRY_CAST({double} AS HUGEINT) AS {kind}) END"
    )
    start, end = (quoted(it, "'") for it in (f"column `{name}` holds ", f", {CAUSE}: {HINT}"))
    refusal = f"error({start} || {value}::VARCHAR || {end})"
    return f"CASE WHEN {again} IS NOT DISTINCT FROM {value} THEN {double} ELSE {refusal} END"


def keeps_its_digits(value: object) -> bool:
    """The rule of `as_double`, for a value that has left the database."""
    if not isinstance(value, int | Decimal) or not Decimal(value).is_finite():
        return True
    double = float(Decimal(value))
    return value == Decimal(repr(double) if abs(double) < 2**53 else double)


def quoted(text: str, mark: str) -> str:
    return mark + text.replace(mark, mark * 2) + mark
