"""A key of USING or NATURAL, bare and with its table, in every mix of brackets, aliases and clauses.

The tables differ in their keys, so that a name which is bound to the wrong side changes the rows.
"""

from dataclasses import dataclass
from random import Random

from forms import INT
from scope import Column, Relation
from tree import Sql, listed, sql

# Lower seeds keep the queries that tests name by their numbers.
FIRST_KEY_SEED = 80_000

ALIASES = ["a", "b", "c", "d"]
OTHER_ALIASES = ["a", "b", "p", "q", "r", "s"]
JOINS = ["LEFT JOIN", "LEFT JOIN", "LEFT JOIN", "JOIN"]
FORMS = ["{}", "-{}", "coalesce({}, 3)", "{} % 3", "{}::INT", "-CAST({} AS INTEGER)"]


@dataclass(frozen=True)
class Tables:
    """A FROM clause in which the bare `k` is clear."""

    sql: Sql
    names: list[str]
    """Those that have a `k`."""
    width: int
    """The columns of its `*`."""


class MergedKeys:
    def __init__(self, rng: Random) -> None:
        self.rng, self.serial = rng, 0

    def chance(self, probability: float) -> bool:
        return self.rng.random() < probability

    def whole(self) -> Relation:
        query, width = self.query()
        names = [f"c{at}" for at in range(width)]
        rows = sql(f"({{}}) q({', '.join(names)})", query)
        if self.chance(0.15):
            # A further `k` for a subquery to be bound to by mistake.
            form = "(SELECT (SELECT sum(c0) FROM {}) AS c0 FROM (VALUES (2), (9)) o(k)) q"
            rows, names = sql(form, rows), ["c0"]
        block = "(SELECT min(block_number) FROM blocks) AS block_number"
        columns = [Column(it, INT) for it in ["block_number", *names]]
        return Relation(sql(f"SELECT {block}, * FROM {{}}", rows), columns, None)

    def table(self, name: str) -> Tables:
        self.serial += 1
        keys = self.rng.sample(["1", "2", "2", "3", "4", "5", "NULL"], self.rng.randint(3, 5))
        rows = ", ".join(f"({key}, {at})" for at, key in enumerate(keys))
        table = sql(f"(VALUES {rows}) {name}(k, v{self.serial})")
        if self.chance(0.15):
            key = self.rng.choice(["k", "k + 0 AS k"])
            return Tables(sql(f"(SELECT {key}, v{self.serial} FROM {{}})", table), [], 2)
        return Tables(table, [name], 2)

    def tables(self, names: list[str]) -> Tables:
        if len(names) == 1:
            return self.table(names[0])
        cut = self.rng.randint(1, len(names) - 1)
        left, right = self.tables(names[:cut]), self.tables(names[cut:])
        left = self.bracketed(left) if cut > 1 and self.chance(0.4) else left
        right = self.bracketed(right) if len(names) - cut > 1 else right
        if self.chance(0.1):
            self.serial += 1
            form = f"{{}} LEFT JOIN (VALUES (1), (4)) x{self.serial}(v{self.serial})"
            other = sql(f"{form} ON v{self.serial} = {{}}", left.sql, self.key(left))
            left = Tables(other, left.names, left.width + 1)
        if self.chance(0.05):
            form = f"{{}} {self.rng.choice(['SEMI', 'ANTI'])} JOIN {{}} USING (k)"
            return Tables(sql(form, left.sql, right.sql), left.names, left.width)
        kind = self.rng.choice(JOINS)
        form = f"{{}} NATURAL {kind} {{}}" if self.chance(0.25) else f"{{}} {kind} {{}} USING (k)"
        width = left.width + right.width - 1
        return Tables(sql(form, left.sql, right.sql), left.names + right.names, width)

    def bracketed(self, join: Tables) -> Tables:
        if join.names and self.chance(0.2):
            name = self.rng.choice(join.names)
            return Tables(sql(f"({{}}) {name}", join.sql), [name], join.width)
        return Tables(sql("({})", join.sql), join.names, join.width)

    def key(self, tables: Tables) -> Sql:
        if tables.names and self.chance(0.5):
            return sql(f"{self.rng.choice(tables.names)}.k")
        return sql("k")

    def value(self, key: Sql) -> Sql:
        return sql(self.rng.choice(FORMS), key)

    def subquery(self, tables: Tables) -> Sql:
        """A count, whose bare `k` is its own if it has one."""
        if self.chance(0.6):
            form = "(SELECT count(*) FROM (VALUES (1), (2), (4)) u(n) WHERE n = {})"
            return sql(form, self.key(tables))
        inner = self.tables(self.rng.sample(OTHER_ALIASES, self.rng.randint(1, 2)))
        form = "(SELECT count(*) FROM {} WHERE {} = {})"
        return sql(form, inner.sql, self.key(inner), self.key(tables))

    def query(self) -> tuple[Sql, int]:
        tables = self.tables(self.rng.sample(ALIASES, self.rng.choice([2, 2, 3, 3, 4])))
        tables = self.bracketed(tables) if self.chance(0.2) else tables
        rest = sql("FROM {}", tables.sql)
        if self.chance(0.4):
            tested = self.subquery(tables) if self.chance(0.5) else self.value(self.key(tables))
            rest = sql("{} WHERE {} IS DISTINCT FROM 1", rest, tested).or_just(rest)
        keys = [self.key(tables) for _ in range(4)]
        if is_grouped := self.chance(0.35):
            by = self.rng.choice(["{}, {}", "{}, {}", "ROLLUP ({})"])
            keys = keys[: by.count("{}")]
            rest = sql(f"{{}} GROUP BY {by}", rest, *keys)
            keys.append(sql("sum({})", self.key(tables)))
            if self.chance(0.5):
                having = sql(" HAVING {} IS DISTINCT FROM 2", self.rng.choice(keys))
                rest = sql("{}{}", rest, having.optional())

        def value() -> Sql:
            return self.value(self.rng.choice(keys))

        if self.chance(0.2):
            forms = [" QUALIFY rank() OVER (ORDER BY {}) <= 2"]
            forms += [" WINDOW w AS (PARTITION BY {}) QUALIFY count(*) OVER w = 1"]
            forms += [" QUALIFY count(*) OVER () > 0 AND {} IS DISTINCT FROM 2"]
            rest = sql("{}{}", rest, sql(self.rng.choice(forms), value()).optional())
        first = [keys[0], sql("{} AS k", keys[0]), sql("{} AS k", value()), sql("{} AS m", value())]
        items, width = [self.rng.choice(first), sql("{} AS n", value())], 2
        if not is_grouped and self.chance(0.15):
            items[0], width = sql("*"), tables.width + 1
        elif not is_grouped and self.chance(0.1):
            items[1] = sql("{} AS n", self.subquery(tables))
        sort = [value(), *(sql(str(at + 1)) for at in range(width))]
        if self.chance(0.2):
            sort[0] = sql("{} - {}", sort[0], self.rng.choice([sql("n"), value()]))
        start = self.rng.choice(["SELECT"] * 8 + ["SELECT DISTINCT", "SELECT DISTINCT ON ({2})"])
        select = sql(f"{start} {{0}} {{1}}", listed(items), rest, sort[0])
        forms = ["{}", "{}", "({})", "(({}))", "(WITH w AS (SELECT 1) {})"]
        select = sql(self.rng.choice(forms), select).or_just(select)
        if "ON" in start or self.chance(0.7):
            select = sql("{} ORDER BY {} LIMIT 2", select, listed(sort))
        return select, width
