"""Queries that also have what is taken from DuckDB and Trino: `unnest` in FROM, `if`, `max_by`..."""

from dataclasses import replace

from data import Type
from forms import ADDRESS, BOOL, DATE, INT, LIST, TIME, Form, form
from queries import NAMES, Queries
from scope import Column, Scope
from tree import NOTHING, Sql, sql

# Lower seeds keep the queries that tests name by their numbers.
FIRST_BORROWED_SEED = 90_000

UNITS = ["year", "quarter", "month", "week", "day", "hour", "minute", "second"]


class Borrowed(Queries):
    def choices(self, scope: Scope, type: Type) -> list[Form]:
        forms = [form("if({}, {}, {})", BOOL, type, type)] * 3
        if type == INT:
            span = f"date_diff('{self.rng.choice(UNITS)}', {{}}, {{}})"
            forms += [form(span, TIME, TIME), form(span, DATE, DATE), form(span, TIME, DATE)]
            forms += [form("length({})", ADDRESS, duck="(octet_length({}) + 0)")]
        return super().choices(scope, type) + forms

    def aggregate(self, scope: Scope, type: Type, over: Sql = NOTHING) -> Sql:
        if type != INT or self.chance(0.5):
            return super().aggregate(scope, type, over)
        scope = scope.alone()
        only = sql(" FILTER (WHERE {})", self.condition(scope)) if self.chance(0.2) else NOTHING
        if "ORDER BY" in over.ours or self.chance(0.4):
            return sql("count_if({}){}{}", self.condition(scope), only.optional(), over)
        # Rows that tie have one value.
        call = self.rng.choice(["max_by", "min_by"])
        text = call + "({0}, {1}::BIGINT * 1000003 + coalesce({0}, 0)::BIGINT){2}{3}"
        value, key = self.value(scope, INT, 1), self.value(scope, INT, 1)
        return sql(text, value, key, only.optional(), over)

    def join(self, text: Sql, left: Scope, taken: set[str]) -> tuple[Sql, Scope]:
        if self.chance(0.5):
            return super().join(text, left, taken)
        alias, is_numbered = f"u{len(taken)}", self.chance(0.5)
        names = self.rng.sample(NAMES, 1 + is_numbered)
        added = [Column(it, INT, table=alias) for it in names]
        key = left.key + added[1:] if left.key and is_numbered else None
        scope = replace(left, columns=left.columns + added, key=key)
        items = f"unnest({{}}){' WITH ORDINALITY' * is_numbered} {alias}({', '.join(names)})"
        join = self.rng.choice(["CROSS JOIN %s", "CROSS JOIN LATERAL %s", "LEFT JOIN %s ON true"])
        return sql("{} " + join % items, text, self.value(left, LIST, 1)).or_just(text), scope
