"""Random queries: joins, groups, windows, set operations and subqueries, inside one another.

Names of tables and columns come from short lists, so that they often repeat and hide one another.
"""

from collections.abc import Callable
from dataclasses import replace
from random import Random

from data import COLUMNS, KEYS, Type
from expressions import COMPARISONS, TRUE, Expressions
from forms import BOOL, INT, LIST
from scope import TIES, Column, Relation, Scope, Tie
from tree import NOTHING, Sql, listed, sql

TABLES = ["logs", "logs", "logs", "txs", "txs", "blocks", "blocks", "pools"]
ALIASES = ["a", "b", "c", "l", "t"]
NAMES = ["id", "value", "gas", "kind", "address", "n", "x", "y", "total", "z", "k", "m"]
JOINS = ["JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
SET_OPERATIONS = ["UNION ALL", "UNION ALL", "UNION", "EXCEPT", "INTERSECT"]
# Ties to the block that do not keep to one bundle.
NEAR_TIES = ["{} = {} + 1", "{} <= {}", "{} / 10 = {} / 10", "{} % 1000 = {} % 1000", "{} <> {}"]
MOST_JOINED = 3

Output = tuple[Sql, Column]


class Queries(Expressions):
    def __init__(self, rng: Random, wide: bool) -> None:
        super().__init__(rng, wide)
        # The joins and inner queries that it may still have.
        self.room = rng.choice([0, 1, 1, 2, 2, 2, 3, 3, 4, 5])
        self.subqueries = rng.choice([0.0, 0.2, 0.5])
        self.tables = rng.choice([TABLES, TABLES, rng.sample(TABLES, 2)])
        self.named: list[Relation] = []
        # Ways to write an earlier scalar subquery again with another WHERE.
        self.twins: list[tuple[Scope | None, Type, Callable[[], Sql]]] = []

    def grow(self, probability: float) -> bool:
        if self.room == 0 or not self.chance(probability):
            return False
        self.room -= 1
        return True

    def whole(self) -> Relation:
        definitions = []
        while self.grow(0.15):
            name, inner = f"w{len(self.named)}", self.query()
            definitions.append(sql(f"{name} AS ({{}})", inner.sql).optional())
            self.named.append(replace(inner, sql=sql(name)))
        query = self.query()
        if not query.ordered and self.chance(0.1):
            rest = [sql(str(at + 1)) for at in range(1, len(query.columns))]
            ordered = sql("{} ORDER BY {}", query.sql, listed([sql("1"), self.order(rest)]))
            query = replace(query, sql=ordered, ordered=True)
        elif len(query.columns) > 2 and self.chance(0.04):
            query = self.swap_names(query)
        else:
            query = replace(query, ordered=False)
        if definitions:
            start = sql("WITH {} ", listed(definitions)).optional()
            query = replace(query, sql=sql("{}{}", start, query.sql))
        return query

    def swap_names(self, query: Relation) -> Relation:
        """Sorts outputs that have one another's names, from a subquery that has none."""
        block, *names = [it.name for it in query.columns]
        pairs = zip(names, [*names[1:], names[0]], strict=True)
        items = ", ".join(f"{old} AS {new}" for old, new in pairs)
        form = f"SELECT {block}, {items} FROM ({{}}) ORDER BY {block}, {{}}"
        order = self.order([sql(it) for it in names])
        return replace(query, sql=sql(form, query.sql, order), ordered=True)

    def query(self, types: list[Type] | None = None) -> Relation:
        """`types` are those of the columns after the block."""
        query = self.select(types)
        if self.grow(0.15):
            right = self.query([it.type for it in query.columns[1:]])
            operation = self.rng.choice(SET_OPERATIONS)
            both = sql(f"({{}}) {operation} ({{}})", query.sql, right.sql)
            pairs = zip(query.columns, right.columns, strict=True)
            columns = [it if it.tie == other.tie else replace(it, tie=None) for it, other in pairs]
            key = None if operation == "UNION ALL" else [it.name for it in columns]
            size = max(query.size, right.size)
            query = Relation(both.or_just(query.sql, right.sql), columns, key, size=size)
        if not self.chance(self.tied) and self.chance(0.3):
            keys = [
                sql(self.rng.choice([it.name, str(at)])) for at, it in enumerate(query.columns, 1)
            ]
            self.rng.shuffle(keys)
            limit = self.rng.choice(["LIMIT 1", "LIMIT 4", "LIMIT 3 OFFSET 2", "OFFSET 1"])
            limited = sql(f"{{}} ORDER BY {{}} {limit}", query.sql, self.order(keys))
            query = replace(query, sql=limited.or_just(query.sql), ordered=True)
        return query

    def table(self, taken: set[str]) -> tuple[Sql, Scope]:
        name = self.rng.choice(self.tables)
        columns = [Column(it, type, TIES.get(it)) for it, type in COLUMNS[name].items()]
        relation = Relation(sql(name), columns, KEYS[name])
        alias = self.rng.choice([it for it in ALIASES if it not in taken] or [f"t{len(taken)}"])
        if self.named and self.chance(0.6):
            relation = self.rng.choice(self.named)
        elif self.grow(0.22):
            inner = self.query()
            relation = replace(inner, sql=sql("({})", inner.sql).or_just(relation.sql))
        elif name not in taken and self.chance(0.25):
            return relation.sql, self.scope_of(relation, name)
        return sql(f"{{}} {alias}", relation.sql), self.scope_of(relation, alias)

    def scope_of(self, relation: Relation, alias: str) -> Scope:
        columns = [replace(it, table=alias, value=None) for it in relation.columns]
        key = [it for it in columns if it.name in (relation.key or [])]
        return Scope(columns, sql(f"{alias}.{columns[0].name}"), key or None, relation.size)

    def source(self, outer: Scope | None = None, joins: float = 0.4) -> tuple[Sql, Scope]:
        """A FROM clause."""
        taken = {it.table for it in outer.columns} if outer and self.chance(0.9) else set()
        text, scope = self.table(taken)
        while scope.size < MOST_JOINED and self.grow(joins):
            text, scope = self.join(text, scope, taken | {it.table for it in scope.columns})
        return text, scope.inside(outer) if outer else scope

    def join(self, text: Sql, left: Scope, taken: set[str]) -> tuple[Sql, Scope]:
        if self.chance(0.1):
            return self.join_generated(text, left, f"g{len(taken)}")
        table, right = self.table(taken)
        if left.size + right.size > MOST_JOINED:
            return text, left
        kind = self.rng.choice(JOINS)
        blocks = {
            "RIGHT JOIN": right.block,
            "FULL JOIN": sql("coalesce({}, {})::BIGINT", left.block, right.block),
        }
        key = left.key and right.key and left.key + right.key
        columns = left.columns + right.columns
        scope = Scope(columns, blocks.get(kind, left.block), key, left.size + right.size)

        shared = [
            it
            for it in right.columns
            if [old.type for old in left.columns if old.name == it.name] == [it.type] != [LIST]
        ]
        if shared and self.chance(0.12):
            names = {self.rng.choice(shared).name}
            names |= {it.name for it in shared if it.tie == Tie.BLOCK and self.chance(self.tied)}
            kind = self.rng.choice(["JOIN", "LEFT JOIN"])
            using = sql(f"{{}} {kind} {{}} USING ({', '.join(sorted(names))})", text, table)
            return using.or_just(text), replace(scope, block=left.block)
        terms = self.ties(scope, left.columns, right.columns)
        if self.chance(0.3):
            terms.append(self.filter(scope, self.subqueries / 4))
        on = listed(terms or [TRUE], " AND ")
        if self.chance(0.04):
            kind = self.rng.choice(["SEMI", "ANTI"])
            return sql(f"{{}} {kind} JOIN {{}} ON {{}}", text, table, on).or_just(text), left
        joined = sql("{} {} {} ON {}", text, sql(kind).or_just(sql("JOIN")), table, on)
        return joined.or_just(text, table), scope

    def join_generated(self, text: Sql, left: Scope, alias: str) -> tuple[Sql, Scope]:
        """A join to constants, or a lateral one."""
        column = Column(self.rng.choice(NAMES), INT, table=alias)
        scope = replace(left, columns=[*left.columns, column], key=None)
        if self.chance(0.5):
            rows = self.rng.choice(["(VALUES (1), (2), (2), (NULL))", "generate_series(0, 2)"])
            on = sql(f"{alias}.{column.name} = {{}}", self.leaf(scope, INT)).or_just(TRUE)
            form = f"{{}} {self.rng.choice(JOINS[:5])} {rows} {alias}({column.name}) ON {{}}"
            return sql(form, text, on).or_just(text), scope
        source, inner = self.source(left)
        value = self.aggregate(inner, INT) if self.chance(0.5) else self.value(inner, INT, 1)
        select = sql(
            f"SELECT {{}} AS {column.name} FROM {{}}{{}}", value, source, self.tie_in(inner)
        )
        form = self.rng.choice(["CROSS JOIN LATERAL ({}) %s", "LEFT JOIN LATERAL ({}) %s ON true"])
        lateral = sql("{} " + form % alias, text, select).or_just(text)
        return lateral, replace(scope, size=left.size + inner.size)

    def ties(self, scope: Scope, ones: list[Column], others: list[Column]) -> list[Sql]:
        """Conditions between two sets of columns."""
        pairs = [(a, b) for a in ones for b in others if a.type == b.type != LIST]
        tying = [(a, b) for a, b in pairs if a.tie is not None and a.tie == b.tie]
        blocks = [(a, b) for a, b in tying if a.tie == Tie.BLOCK]
        plain = [(a, b) for a, b in pairs if a.tie is None and b.tie is None]
        alike = [(a, b) for a, b in plain if a.name == b.name]

        def term(form: str, choices: list[tuple[Column, Column]]) -> Sql:
            sides = [self.name(scope, it) for it in self.rng.choice(choices)]
            self.rng.shuffle(sides)
            return sql(form, *sides)

        terms = []
        if tying and self.chance(self.tied):
            equal = "({} IS NOT DISTINCT FROM {})" if self.chance(0.05) else "{} = {}"
            terms += [term(equal, tying) for _ in range(self.rng.choice([1, 1, 2, 3]))]
        elif blocks and self.chance(0.3):
            terms.append(term(self.rng.choice(NEAR_TIES), blocks))
        elif tying and plain and self.chance(0.15):
            terms.append(sql("({} OR {})", term("{} = {}", tying), term("{} = {}", plain)))
        if plain and self.chance(0.4 if terms else 0.85):
            sign = self.rng.choice(["="] * 20 + COMPARISONS + ["IS NOT DISTINCT FROM"])
            terms.append(
                term(f"({{}} {sign} {{}})", alike if alike and self.chance(0.7) else plain)
            )
        self.rng.shuffle(terms)
        return [it.optional() for it in terms]

    def where(self, terms: list[Sql]) -> Sql:
        return sql(" WHERE {}", listed(terms, " AND ")).optional() if terms else NOTHING

    def tie_in(self, inner: Scope, filtered: float = 0.4) -> Sql:
        """A subquery's WHERE."""
        terms = self.ties(inner, inner.columns, inner.outer)
        if self.chance(filtered):
            terms.append(self.filter(inner, self.subqueries))
        return self.where(terms)

    def subquery(self, scope: Scope, type: Type) -> Sql | None:
        twins = [make for at, its, make in self.twins if its == type and at in (None, scope)]
        if twins and self.chance(0.6):
            return self.rng.choice(twins)()
        if type == LIST or not self.grow(1.0):
            return None
        correlated = self.chance(max(self.tied * 0.85, 0.3))
        source, inner = self.source(scope, joins=0.5)
        inner = inner if correlated else inner.alone()
        if type == BOOL and self.chance(0.85):
            return self.test(scope, source, inner)

        if inner.outer and inner.key and len(inner.key) <= 2 and self.chance(0.25):
            return self.lookup(source, inner, type)

        value, tail = self.aggregate(inner, type), NOTHING
        match self.rng.randrange(12):
            case 0:
                value = sql("coalesce({}, {})", value, self.constant(type)).or_just(value)
            case 1 if type == INT:
                value = sql("{} + {}", value, self.aggregate(inner, INT)).or_just(value)
            case 2:
                other = self.aggregate(inner, INT), self.constant(type)
                value = sql("CASE WHEN {1} > 1 THEN {0} ELSE {2} END", value, *other).or_just(value)
            case 3:
                tail = sql(" HAVING {} > 1", self.aggregate(inner, INT)).optional()
            case 4 if not correlated or self.chance(0.2):
                value = self.key(inner, type)
                tail = sql(
                    " ORDER BY {} LIMIT 1", self.order([*self.some_keys(inner, 0), sql("1")])
                )

        def make() -> Sql:
            where = self.tie_in(inner, 0.5 if correlated else 0.9)
            return sql("(SELECT {} FROM {}{}{})", value, source, where, tail)

        self.twins.append((scope if correlated else None, type, make))
        if self.chance(0.2 if correlated else 0.5):
            first, second = make(), make()
            form = "({} - {})" if type == INT else "nullif({}, {})"
            return sql(form, first, second).or_just(first, second)
        return make()

    def lookup(self, source: Sql, inner: Scope, type: Type) -> Sql:
        """A subquery that finds at most one row, by its key."""
        terms = []
        for key in inner.key or []:
            alike = [it for it in inner.outer if (it.type, it.tie) == (key.type, key.tie)]
            other = self.name(inner, self.rng.choice(alike)) if alike else self.constant(key.type)
            terms.append(sql("{} = {}", self.name(inner, key), other))
        value, rest = self.value(inner, type, 1), self.ties(inner, inner.columns, inner.outer)
        return sql("(SELECT {} FROM {} WHERE {})", value, source, listed(terms + rest, " AND "))

    def test(self, scope: Scope, source: Sql, inner: Scope) -> Sql:
        """EXISTS, IN, ANY or ALL."""
        no = self.rng.choice(["", "NOT "])
        rest = sql("FROM {}{}", source, self.tie_in(inner))
        if self.chance(0.45):
            what = sql(self.rng.choice(["1", "1", "*"]))
            tail = NOTHING
            if self.chance(0.12):
                by, total = (
                    self.key(inner.alone(), self.some_type(inner)),
                    self.aggregate(inner, INT),
                )
                what, tail = sql("1"), sql(" GROUP BY {} HAVING {} > 1", by, total).optional()
            elif self.chance(0.05):
                tail = sql(self.rng.choice([" LIMIT 1", " LIMIT 0", " OFFSET 1"])).optional()
            return sql(f"({no}EXISTS (SELECT {{}} {{}}{{}}))", what, rest, tail)

        type = self.some_type(inner)
        left, right = self.value(scope, type, 1), self.value(inner, type, 1)
        pairs = [(a, b) for a in scope.columns for b in inner.columns if a.tie and a.tie == b.tie]
        if pairs and self.chance(0.3):
            one, other = self.rng.choice(pairs)
            keys = self.name(scope, one), self.name(inner, other)
            rest = sql("FROM {}{}", source, self.tie_in(inner.alone(), 0.9))
            if self.chance(0.3):
                form = f"(({{}}, {{}}) {no}IN (SELECT {{}}, {{}} {{}}))"
                return sql(form, keys[0], left, keys[1], right, rest)
            (left, right), type = keys, one.type
        select = sql("SELECT {}{} {}", sql("DISTINCT " * self.chance(0.1)).optional(), right, rest)
        if self.chance(0.1):
            key = self.key(inner.alone(), self.some_type(inner))
            left = self.value(scope, type, 1)
            select = sql("SELECT {} {} GROUP BY {}", self.aggregate(inner, type), rest, key)
        elif self.grow(0.15):
            source, inner = self.source(scope)
            where = self.tie_in(inner.alone())
            second = sql("SELECT {} FROM {}{}", self.value(inner.alone(), type, 1), source, where)
            both = sql(f"{{}} {self.rng.choice(SET_OPERATIONS)} {{}}", select, second)
            select = both.or_just(select, second)
        if self.chance(0.2):
            sign = f"{self.rng.choice(COMPARISONS)} {self.rng.choice(['ANY', 'ALL'])}"
            return sql(f"({{}} {sign} ({{}}))", left, select)
        return sql(f"({{}} {no}IN ({{}}))", left, select)

    def select(self, types: list[Type] | None) -> Relation:
        source, scope = self.source()
        filters = self.rng.choice([0, 0, 0, 1, 1, 1, 1, 2])
        where = self.where([self.filter(scope, self.subqueries) for _ in range(filters)])
        rest = sql("FROM {}{}", source, where)
        if types is None and self.chance(0.06):
            table = scope.columns[0].table
            columns = [it for it in scope.columns if it.table == table]
            if scope.block.text() == f"{table}.block_number" and LIST not in {
                it.type for it in columns
            }:
                star = "*" if columns == scope.columns else f"{table}.*"
                return Relation(sql(f"SELECT {star} {{}}", rest), columns, None, size=scope.size)
        if types is None and self.chance(0.06):
            return self.short_group(rest, scope)
        if self.chance(0.3):
            rest, scope = self.group(rest, scope)

        windows = self.rng.choice([0.0, 0.0, 0.0, 0.6])
        outputs = [(scope.block, Column("block_number", INT, Tie.BLOCK))]
        for type in types or [self.some_type(scope) for _ in range(self.rng.randint(1, 3))]:
            outputs.append(self.output(scope, type, windows))
        key: range | None = None
        if types is None and scope.key and len(scope.key) < 4 and self.chance(0.5):
            key = range(len(outputs), len(outputs) + len(scope.key))
            outputs += [(self.name(scope, it), it) for it in scope.key]
        elif types is None and not windows and scope.of(LIST) and self.chance(0.15):
            outputs.append((sql("unnest({})", self.leaf(scope, LIST)), Column("tag", INT)))
        items, columns = self.name_outputs(outputs)

        start = NOTHING
        if self.chance(windows / 3):
            qualify = sql(" QUALIFY {} <= 2", self.window(scope, INT))
            rest = sql("{}{}", rest, qualify.optional())
        if self.chance(0.1):
            start, key = sql("DISTINCT ").optional(), range(len(columns))
        select = sql("SELECT {}{} {}", start, listed(items), rest)
        if start is NOTHING and self.chance(0.04):
            names = [sql(it.name) for it in columns]
            names = names if self.chance(self.tied) else names[::-1]
            on = listed(names[: self.rng.randint(1, 2)])
            form = "SELECT DISTINCT ON ({}) * FROM ({}) d ORDER BY {}"
            select = sql("SELECT * FROM ({}) d", sql(form, on, select, self.order(names))).or_just(
                select
            )
        return Relation(
            select, columns, key and [columns[at].name for at in key] or None, size=scope.size
        )

    def qualified(self, scope: Scope) -> Scope:
        """Gives each column one spelling, so that grouping sets often repeat a key."""
        columns = [
            replace(it, value=sql(self.name(scope, it).ours, duck=f"{it.table}.{it.name}"))
            for it in scope.columns
        ]
        key = scope.key and [columns[scope.columns.index(it)] for it in scope.key]
        return replace(scope, columns=columns, key=key)

    def output(self, scope: Scope, type: Type, windows: float) -> Output:
        if self.chance(windows):
            return self.window(scope, type).or_just(self.leaf(scope, type)), Column("", type)
        if scope.of(type) and self.chance(0.35):
            column = self.rng.choice(scope.of(type))
            return self.name(scope, column), column
        return self.value(scope, type, 2, self.subqueries), Column("", type)

    def name_outputs(self, outputs: list[Output]) -> tuple[list[Sql], list[Column]]:
        items: list[Sql] = []
        columns: list[Column] = []
        for value, column in outputs:
            used = {it.name for it in columns}
            name = column.name
            if not name or name in used or (items and self.chance(0.2)):
                name = self.rng.choice([it for it in NAMES if it not in used])
            bare = value.text().split(".")[-1] == name and self.chance(0.8)
            item = value if bare else sql(f"{{}} AS {name}", value)
            items.append(item.optional() if items else item)
            columns.append(Column(name, column.type, column.tie))
        return items, columns

    def short_group(self, rest: Sql, rows: Scope) -> Relation:
        """Its keys are given by position, by their names as outputs, or as ALL."""
        type = self.some_type(rows)
        column = self.rng.choice(rows.of(type) or rows.of(INT))
        value = self.name(rows, column)
        key = sql("coalesce({}, {})", value, self.value(rows, column.type, 1)).or_just(value)
        total = self.aggregate(rows, INT)
        by = self.rng.choice(["1, 2", "ALL", "1, key", "1, ROLLUP (2)"])
        form = f"SELECT {{}} AS block_number, {{}} AS key, {{}} AS total {{}} GROUP BY {by}{{}}"
        having = sql(" HAVING {} > 1", total).optional() if self.chance(0.3) else NOTHING
        columns = [
            Column("block_number", INT, Tie.BLOCK),
            Column("key", column.type),
            Column("total", INT),
        ]
        return Relation(
            sql(form, rows.block, key, total, rest, having), columns, None, size=rows.size
        )

    def group(self, rest: Sql, rows: Scope) -> tuple[Sql, Scope]:
        """Gives what the groups' SELECT list can name: their keys, and some totals."""
        sets = self.chance(0.25)
        rows = self.qualified(rows) if sets else rows
        keys = []
        if tie := self.tie_key(rows):
            keys.append(replace(tie, value=self.name(rows, tie)))
        for _ in range(self.rng.choice([0, 1, 1, 2])):
            type = self.some_type(rows)
            keys.append(Column("", type, value=self.key(rows, type)))
        values = [it.value for it in keys if it.value]
        totals = [
            Column("", type, value=self.aggregate(rows, type).or_just(sql("count(*)")))
            for type in [INT, INT, self.some_type(rows), self.some_type(rows)]
        ]
        block = sql(self.rng.choice(["min({})", "max({})"]), rows.block)
        by, key, having = listed(values), keys or totals[:1], []
        if len(keys) > 1 and sets:
            first, others = values[0], listed(values[1:])
            forms = ["{}, ROLLUP ({})", "{}, CUBE ({})", "GROUPING SETS (({0}, {1}), ({0}))"]
            if not self.chance(self.tied):
                forms = ["ROLLUP ({}, {})", "GROUPING SETS (({}), ({}))", "CUBE ({}, {})"]
            by, key = sql(self.rng.choice(forms), first, others).or_just(by), []
            totals.append(Column("", INT, value=sql("grouping({})", values[-1])))
            having.append(sql("count(*) > 0"))
        elif tie and tie.tie == Tie.BLOCK and rows.block.text() == f"{tie.table}.{tie.name}":
            block = values[0]
        if keys:
            rest = sql("{} GROUP BY {}", rest, by)
        else:
            having.append(sql("count(*) > 0"))
        scope = Scope(keys + totals, block, key or None, rows.size)
        if self.chance(0.3):
            having.append(self.filter(scope, self.subqueries))
        if having:
            rest = sql("{}{}", rest, sql(" HAVING {}", listed(having, " AND ")).optional())
        return rest, scope
