"""DuckDB's answers, and whether ours are the same."""

import math
from collections import Counter
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from datetime import datetime
from decimal import Decimal
from typing import Any

import duckdb
import pyarrow as pa
from data import BUNDLES

Row = tuple[Hashable, ...]
TextRows = list[list[str | None]]

# Both are as in PostgreSQL, and as here.
DIALECT = "SET integer_division = true; SET default_null_order = 'nulls_last_on_asc_first_on_desc'"


class Unanswered(Exception):
    """DuckDB cannot run the query."""


def _number(value: Any) -> Hashable:
    """A double has been rounded, and an integer or a decimal has not."""
    if isinstance(value, float):
        return "NaN" if math.isnan(value) else float(f"{value:.13g}")
    return Decimal(value)


def _reader(type: str) -> Callable[[Any], Hashable]:
    """Makes one value of DuckDB's and of our text for it."""
    if type in ("DOUBLE", "FLOAT"):
        return lambda it: _number(float(it))
    if "INT" in type or type.startswith("DECIMAL"):
        return _number
    if type == "BLOB":
        return lambda it: f"0x{it.hex()}" if isinstance(it, bytes) else it
    if type == "BOOLEAN":
        return lambda it: str(it).lower()
    if type == "DATE" or type.startswith("TIMESTAMP"):
        return lambda it: datetime.fromisoformat(str(it)).replace(tzinfo=None)
    return str


@dataclass
class Expected:
    types: list[str]
    rows: list[Any]

    def read(self, rows: list[Any]) -> list[Row]:
        readers = [_reader(it) for it in self.types]
        return [
            tuple(None if it is None else read(it) for read, it in zip(readers, row, strict=True))
            for row in rows
        ]

    def difference(self, rows: TextRows, ordered: bool) -> str | None:
        try:
            wanted, got = self.read(self.rows), self.read(rows)
        except (ValueError, ArithmeticError):
            return f"the types should be {self.types}, but a row is {rows[0]}"
        missing, extra = Counter(wanted) - Counter(got), Counter(got) - Counter(wanted)
        if missing or extra:
            return (
                f"{len(got)} rows for {len(wanted)}; "
                f"missing {_show(missing)}; not wanted {_show(extra)}"
            )
        return "the rows are out of order" if ordered and wanted != got else None


def _show(rows: Counter[Row]) -> str:
    return " ".join(f"({', '.join(map(str, row))})" for row in list(rows.elements())[:3]) or "none"


class Oracle:
    def __init__(self, tables: dict[str, pa.Table]) -> None:
        settings: dict[str, Any] = {"threads": 1, "autoinstall_known_extensions": False}
        self.database = duckdb.connect(config=settings | {"memory_limit": "1GB"})
        self.sessions: dict[tuple[str, bool], duckdb.DuckDBPyConnection] = {}
        parts = {"whole": "true"} | {f"b{it}": f"block_number // 1000 = {it}" for it in BUNDLES}
        for schema, condition in parts.items():
            self.database.execute(f"CREATE SCHEMA {schema}")
            for name, table in tables.items():
                # With wide integers DuckDB answers where we must be exact or fail.
                wide = [
                    it.with_type(pa.int64()) if pa.types.is_integer(it.type) else it
                    for it in table.schema
                ]
                self.database.register("given", table.cast(pa.schema(wide)))
                rows = f"TABLE {schema}.{name} AS FROM given"
                if "block_number" in table.column_names:
                    rows += f" WHERE {condition}"
                elif schema != "whole":
                    rows = f"VIEW {schema}.{name} AS FROM whole.{name}"
                self.database.execute(f"CREATE {rows}")
            for optimised in (True, False):
                session = self.sessions[schema, optimised] = self.database.cursor()
                session.execute(f"{DIALECT}; USE {schema}")
                session.execute(f"PRAGMA {'enable' if optimised else 'disable'}_optimizer")

    def answer(self, text: str, bundles: list[int] | None, optimised: bool) -> Expected:
        """Over the whole tables, or over each of these bundles in turn."""
        expected = Expected([], [])
        try:
            [statement] = self.sessions["whole", True].extract_statements(text)
            for schema in ["whole"] if bundles is None else [f"b{it}" for it in bundles]:
                result = self.sessions[schema, optimised].execute(statement)
                expected.types = [str(column[1]) for column in result.description]
                expected.rows += result.fetchall()
        except duckdb.Error as error:
            raise Unanswered(str(error)) from error
        return expected
