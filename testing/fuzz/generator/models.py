"""The shapes of analysts' models: regrouped joins, as-of joins, and a WITH that is read twice."""

from dataclasses import replace

from across import Across
from data import Type
from forms import INT, LIST
from queries import JOINS, MOST_JOINED
from scope import Column, Relation, Scope, Tie
from tree import NOTHING, Sql, listed, sql

# Lower seeds keep the queries that tests name by their numbers.
FIRST_MODEL_SEED = 110_000

BLOCK = Column("block_number", INT, Tie.BLOCK)
ORDERED = [INT, Type.DOUBLE, Type.DECIMAL, Type.TIME, Type.DATE]

# Each has several right answers. They take a block, a key, a value, an order and a FROM.
CHOICES = [
    "SELECT {0} AS b, {1} AS k, {2} AS v {4} ORDER BY {3} LIMIT 3",
    "SELECT {0} AS b, {1} AS k, {2} AS v {4} LIMIT 3",
    (
        "SELECT {0} AS b, {1} AS k, {2} AS v {4} "
        "QUALIFY row_number() OVER (PARTITION BY {1} ORDER BY {3}) = 1"
    ),
    "SELECT {0} AS b, {2} AS k, row_number() OVER (PARTITION BY {1} ORDER BY {3}) AS v {4}",
    "SELECT {0} AS b, {1} AS k, lag({2}) OVER (ORDER BY {3}) AS v {4}",
    "SELECT {0} AS b, {1} AS k, first_value({2}) OVER (PARTITION BY {1} ORDER BY {3}) AS v {4}",
    "SELECT {0} AS b, {1} AS k, last_value({2}) OVER (PARTITION BY {1} ORDER BY {3}) AS v {4}",
    "SELECT {0} AS b, {1} AS k, nth_value({2}, 2) OVER (ORDER BY {3}) AS v {4}",
    "SELECT {0} AS b, {1} AS k, q.id v {4} ASOF JOIN txs q MATCH_CONDITION ({0} > q.block_number)",
    "SELECT DISTINCT ON ({1}) {0} AS b, {1} AS k, {2} AS v {4}",
    "SELECT min({0}) AS b, {1} AS k, any_value({2}) AS v {4} GROUP BY 2",
    "SELECT min({0}) AS b, {1} AS k, max_by({2}, {0}) AS v {4} GROUP BY 2",
]
# Their last digits depend on the order of their rows.
ROUNDED = ["sum({0})", "avg({0})", "stddev_pop({0})", "sum(DISTINCT {0})", "covar_pop({0}, {0})"]
# Each counts the rows in which two uses of `w` differ.
DIFFERENCES = [
    "(SELECT k, v FROM w EXCEPT SELECT k, v FROM w WHERE b >= 0 OR b IS NULL) d",
    "(SELECT v FROM w EXCEPT SELECT v FROM (SELECT DISTINCT b, k, v FROM w) e) d",
    (
        "(SELECT v FROM (SELECT v, 1 AS n FROM w UNION ALL SELECT v, -count(*) FROM w "
        "GROUP BY b, k, v) e GROUP BY v HAVING sum(n) <> 0) d"
    ),
    (
        "w LEFT JOIN (SELECT k, v, 1 AS n FROM w) o ON (o.k IS NOT DISTINCT FROM w.k) "
        "AND (o.v IS NOT DISTINCT FROM w.v) WHERE o.n IS NULL"
    ),
]


class Models(Across):
    def whole(self) -> Relation:
        self.room = min(self.room, 2)
        match self.rng.randrange(4):
            case 0:
                return self.read_twice()
            case 1:
                self.room += 1
                return super().whole()
        first = self.regrouped()
        self.room = self.rng.randint(0, 2)
        self.named.append(replace(first, sql=sql("r")))
        query = self.query()
        return replace(query, sql=sql("WITH r AS ({}) {}", first.sql, query.sql), ordered=False)

    def column(self, scope: Scope, types: list[Type] | None = None) -> Column:
        fitting = [it for it in scope.columns if it.type in (types or Type) and it.type != LIST]
        return self.rng.choice(fitting or scope.of(INT))

    def regrouped(self) -> Relation:
        """A subquery's key tells its rows apart, but not those of a join that is grouped again."""
        table, rows = self.table({"g"})
        inner, grouped = self.table(set())
        key = self.column(grouped, [it.type for it in rows.columns])
        form = "SELECT {} AS k, count(*) AS n FROM {} GROUP BY 1"
        form = self.rng.choice([form, form, "SELECT DISTINCT {} AS k, 1 AS n FROM {}"])
        sides = [sql(f"({form}) g", self.name(grouped, key), inner), table]
        self.rng.shuffle(sides)
        tie, other = self.column(rows, [key.type]), self.column(rows)
        joined = f"{{}} {self.rng.choice(JOINS[:5])} {{}} ON g.k = {tie.table}.{tie.name}"
        form = (
            f"SELECT coalesce(min({{}}), 999)::BIGINT AS block_number, g.k, "
            f"{other.table}.{other.name} AS x, sum(g.n) AS total FROM {joined} GROUP BY 2, 3"
        )
        columns = [BLOCK, Column("k", key.type), Column("x", other.type), Column("total", INT)]
        return Relation(sql(form, rows.block, *sides), columns, ["k", "x"])

    def join(self, text: Sql, left: Scope, taken: set[str]) -> tuple[Sql, Scope]:
        """The right side of an as-of join is grouped, so that one row of it is the nearest."""
        if self.chance(0.4) or left.size >= MOST_JOINED:
            return super().join(text, left, taken)
        table, rows = self.table(set())
        alias, types = f"p{len(taken)}", [it.type for it in left.columns]
        time = self.column(rows, [it for it in ORDERED if it in types])
        equated: list[Type] = [it for it in types if it != Type.DOUBLE]
        key = self.column(rows, equated) if self.chance(0.7) else None
        items = [sql("{} AS since", self.name(rows, time))]
        items += [sql("{} AS token", self.name(rows, key))] if key else []
        form = f"(SELECT {{}}, {{}} AS worth FROM {{}} GROUP BY ALL) {alias}"
        right = sql(form, listed(items), self.aggregate(rows, INT), table)

        def compared(column: Column, sign: str, name: str) -> Sql:
            own = self.column(left, [column.type])
            return sql(f"{own.table}.{own.name} {sign} {alias}.{name}")

        nearest = compared(time, self.rng.choice([">=", ">=", ">", "<=", "<"]), "since")
        on = sql(" ON {}", compared(key, "=", "token"), duck=" AND {}") if key else NOTHING
        ours, duck = "{} ASOF JOIN {} MATCH_CONDITION ({}){}", "{} ASOF LEFT JOIN {} ON {}{}"
        added = [Column("since", time.type, table=alias), Column("worth", INT, table=alias)]
        joined = sql(ours, text, right, nearest, on, duck=duck).or_just(text)
        return joined, replace(left, columns=left.columns + added)

    def read_twice(self) -> Relation:
        """Whichever rows it has, it has the same in each use. DuckDB is told to compute it once."""
        source, rows = self.source()
        rows = self.qualified(rows)
        key, value = (self.name(rows, self.column(rows)) for _ in range(2))
        form = self.rng.choice(CHOICES)
        if self.chance(0.3):
            number = sql("({}::DOUBLE / 7 + {}::DOUBLE / 3)", self.leaf(rows, INT), rows.block)
            value = sql(self.rng.choice(ROUNDED), number)
            form = "SELECT min({0}) AS b, {1} AS k, {2} AS v {4} GROUP BY 2"
        by = self.column(rows)
        order = self.order([sql(f"{by.table}.{by.name}")])
        chosen = sql(
            form,
            rows.block,
            key,
            value,
            order,
            sql("FROM {}", source),
            duck=form.replace("MATCH_CONDITION", "ON"),
        )
        counted = f"(SELECT count(*) FROM {self.rng.choice(DIFFERENCES)})"
        form = f"WITH w AS ({{}}) SELECT block_number, {counted} AS n FROM blocks"
        text = sql(form, chosen, duck=form.replace(" AS (", " AS MATERIALIZED (", 1))
        return Relation(text, [BLOCK, Column("n", INT)], None)
