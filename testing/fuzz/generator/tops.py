"""The first rows by one key, of groups, windows and joins: where an optimiser moves a LIMIT down.

Other queries order by all their columns, to have one right answer. These drop every column in which
rows that tie on the key could differ.
"""

from random import Random

from across import FIRST_ACROSS_SEED, Across
from borrowed import FIRST_BORROWED_SEED, Borrowed
from chains import FIRST_CHAIN_SEED, Chains
from forms import FIRST_WIDE_SEED, INT
from merged_keys import FIRST_KEY_SEED, MergedKeys
from models import FIRST_MODEL_SEED, Models
from queries import Queries
from scope import Column, Relation, Scope
from tree import NOTHING, Sql, sql

# Lower seeds keep the queries that tests name by their numbers.
FIRST_TOP_SEED = 70_000

GROUPS = [
    "SELECT DISTINCT {0} AS x {2}",
    "SELECT {0} AS x {2} GROUP BY ALL",
    "SELECT {0} AS x {2} GROUP BY ROLLUP (1) HAVING count(*) > 0",
    "SELECT {0} AS x {2} UNION SELECT {1} {2}",
    "SELECT {0} AS x {2} UNION ALL SELECT {1} {2}",
    "SELECT max({0}) AS x {2} GROUP BY {1}",
    "SELECT min({0}) AS x {2} GROUP BY {1}",
    "SELECT {0} AS x {2}",
]
WINDOWS = [
    "count(*) OVER ()",
    "max(x) OVER ()",
    "rank() OVER (ORDER BY {})",
    "count(*) OVER (PARTITION BY x)",
    "count(*) OVER (ORDER BY {} GROUPS BETWEEN CURRENT ROW AND 1 FOLLOWING)",
]
# Under these, `n` can differ between rows with one `x`, but the set of pairs cannot.
ROW_WINDOWS = [
    "row_number() OVER (ORDER BY {})",
    "ntile(3) OVER (ORDER BY {})",
    "lead(x, 2) OVER (ORDER BY {})",
    "lag(x, -2) OVER (ORDER BY {})",
    "count(*) OVER (ORDER BY {} ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING)",
]
SORTED_SELECTS = [
    "SELECT {} AS x FROM ({}) g",
    "SELECT DISTINCT {} AS x FROM ({}) g",
    "SELECT {} AS x FROM ({}) g GROUP BY ALL",
    "SELECT {} AS x FROM ({}) g GROUP BY x",
    "SELECT {} AS x FROM ({}) g GROUP BY 1",
    "SELECT {} AS x FROM ({}) g GROUP BY ROLLUP (x) HAVING count(*) > 0",
]
LIMITS = ["LIMIT 1", "LIMIT 2", "LIMIT 2 OFFSET 1"]


def generate(seed: int, number: int) -> Relation:
    rng = Random(f"query {seed} {number}")
    if seed >= FIRST_CHAIN_SEED:
        return Chains(rng, seed).whole()
    if seed >= FIRST_MODEL_SEED and rng.random() < 0.4:
        return Models(rng).whole()
    if seed >= FIRST_ACROSS_SEED and rng.random() < 0.35:
        return Across(rng).whole()
    if seed >= FIRST_KEY_SEED and rng.random() < 0.25:
        return MergedKeys(rng).whole()
    if seed >= FIRST_BORROWED_SEED and rng.random() < 0.3:
        return Borrowed(rng, True).whole()
    kind = Tops if seed >= FIRST_TOP_SEED and rng.random() < 0.2 else Queries
    return kind(rng, seed >= FIRST_WIDE_SEED).whole()


def grouped(form: str, *parts: Sql) -> Sql:
    """DuckDB's `GROUP BY ALL` leaves out an output that names no column."""
    return sql(form, *parts, duck=form.replace("GROUP BY ALL", "GROUP BY 1"))


class Tops(Queries):
    def whole(self) -> Relation:
        self.room = min(self.room, 1)
        source, scope = self.source()
        type = self.some_type(scope)
        key, other = self.key(scope, type), self.key(scope, type)
        rows = grouped(self.rng.choice(GROUPS), key, other, sql("FROM {}", source))
        top = Scope([Column("x", type, value=sql("x"))], NOTHING, None)
        if self.chance(0.3):
            rows = sql("{} ORDER BY {} LIMIT 4", rows, self.order([sql("1")])).or_just(rows)
        last = self.rng.choice([self.windowed, self.recomputed, self.joined])(rows, top)
        block = "(SELECT min(block_number) FROM blocks) AS block_number"
        text = sql(f"SELECT {block}, * FROM ({{}} {self.rng.choice(LIMITS)}) few", last)
        return Relation(text, [Column("block_number", INT), *top.columns], None)

    def windowed(self, rows: Sql, top: Scope) -> Sql:
        order, form = self.order([sql("x")]), self.rng.choice(WINDOWS + ROW_WINDOWS)
        if form in ROW_WINDOWS:
            rows = sql("SELECT DISTINCT x FROM ({}) d", rows)
        window = sql(form, order if self.chance(0.5) else self.order([sql("x")]))
        return sql("SELECT x, {} AS n FROM ({}) g ORDER BY {}", window, rows, order)

    def recomputed(self, rows: Sql, top: Scope) -> Sql:
        """An output that has its input's name, sorted by that name or by its own expression."""
        value = self.key(top, top.columns[0].type)
        select = grouped(self.rng.choice(SORTED_SELECTS), value, rows)
        key = sql("{}", value, duck="1") if self.chance(0.5) else sql("x")
        return sql("{} ORDER BY {}", select, self.order([key]))

    def joined(self, rows: Sql, top: Scope) -> Sql:
        kind = self.rng.choice(["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
        on = f"g.x {self.rng.choice(['=', '<', '>'])} h.x"
        form = f"SELECT g.x FROM ({{0}}) g {kind} ({{0}}) h ON {on} ORDER BY {{1}}"
        return sql(form, rows, self.order([sql("g.x")]))
