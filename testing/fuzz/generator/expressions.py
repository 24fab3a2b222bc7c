"""Random expressions of a wanted type. Each has one right value, whatever order rows come in."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from random import Random

from data import Type
from forms import (
    AGGREGATES,
    BOOL,
    CONSTANTS,
    FORMS,
    INT,
    LIST,
    NAMES,
    NUMBERS,
    TEXT,
    WIDE_FORMS,
    Form,
    form,
)
from scope import Column, Scope, Tie
from tree import NOTHING, Sql, listed, sql

COMPARISONS = ["=", "=", "<>", "<>", "<", "<=", ">", ">="]
DIRECTIONS = ["", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
TRUE = sql("true")


class Expressions(ABC):
    def __init__(self, rng: Random, wide: bool) -> None:
        self.rng, self.wide = rng, wide
        # How often a join, group, window or subquery keeps to one block.
        self.tied = rng.choice([1.0, 1.0, 1.0, 0.85, 0.6, 0.1])

    @abstractmethod
    def subquery(self, scope: Scope, type: Type) -> Sql | None:
        """An expression with a subquery, unless the query is large enough."""

    def chance(self, probability: float) -> bool:
        return self.rng.random() < probability

    def some_type(self, scope: Scope) -> Type:
        type = self.rng.choice(scope.columns).type
        return INT if type == LIST or self.chance(0.4 if type == Type.HASH else 0.15) else type

    def name(self, scope: Scope, column: Column) -> Sql:
        if column.value is not None:
            return column.value
        near = scope.columns if column in scope.columns else scope.columns + scope.outer
        bare = sum(it.name == column.name for it in near) == 1 and self.chance(0.5)
        full = f"{column.table}.{column.name}"
        # DuckDB would take an output's name before a column's, in HAVING or a subquery.
        return sql(column.name if bare else full, duck=full)

    def constant(self, type: Type) -> Sql:
        if type in NAMES and self.chance(0.04):
            return sql(f"CAST(NULL AS {NAMES[type]})")
        return self.rng.choice(CONSTANTS[type])

    def leaf(self, scope: Scope, type: Type) -> Sql:
        columns = scope.of(type)
        if self.chance(0.05):
            columns = [it for it in scope.outer if it.type == type] or columns
        if self.chance(0.8):
            columns = [it for it in columns if it.tie != Tie.BLOCK] or columns
        if columns and self.chance(0.93):
            return self.name(scope, self.rng.choice(columns))
        return self.constant(type)

    def value(self, scope: Scope, type: Type, depth: int = 2, subqueries: float = 0.0) -> Sql:
        if self.chance(subqueries) and (found := self.subquery(scope, type)):
            return found.or_just(self.leaf(scope, type))
        if type == BOOL and self.chance(0.65 if depth > 0 else 0.95 - 0.5 * bool(scope.of(BOOL))):
            return self.comparison(scope, max(depth - 1, 0), subqueries).or_just(TRUE)
        if depth == 0 or self.chance(0.45 if scope.of(type) else 0.03):
            return self.leaf(scope, type)
        forms = FORMS.get(type, []) + WIDE_FORMS.get(type, []) * self.wide
        if type != LIST and (not forms or self.chance(0.3)):
            forms = self.choices(scope, type)
        present = {it.type for it in scope.columns} | {BOOL}
        fitting = [it for it in forms if present.issuperset(it.arguments)]
        chosen = self.rng.choice(fitting or forms)
        parts = [self.value(scope, it, depth - 1, subqueries / 2) for it in chosen.arguments]
        alike = [part for part, its in zip(parts, chosen.arguments, strict=True) if its == type]
        return sql(chosen.ours, *parts, duck=chosen.duck).or_just(self.leaf(scope, type), *alike)

    def choices(self, scope: Scope, type: Type) -> list[Form]:
        tested = self.some_type(scope)
        return [
            form("CASE WHEN {} THEN {} END", BOOL, type),
            form("CASE WHEN {} THEN {} ELSE {} END", BOOL, type, type),
            form("CASE WHEN {} THEN {} WHEN {} THEN {} ELSE {} END", BOOL, type, BOOL, type, type),
            form("CASE ({}) WHEN {} THEN {} ELSE {} END", tested, tested, type, type),
            form("coalesce({}, {})", type, type),
            form("coalesce({}, {})", type, type),
            form("nullif({}, {})", type, type),
            form(self.rng.choice(["greatest({}, {})", "least({}, {})"]), type, type),
        ]

    def comparison(self, scope: Scope, depth: int, subqueries: float) -> Sql:
        type = self.some_type(scope)
        left = self.value(scope, type, depth, subqueries / 2)
        other = self.rng.choice(NUMBERS) if type in NUMBERS and self.chance(0.15) else type

        def right() -> Sql:
            if self.chance(0.5):
                return self.constant(other)
            return self.value(scope, other, depth, subqueries)

        no = self.rng.choice(["", "NOT "])
        match self.rng.randrange(10):
            case 0:
                return sql(f"({{}} IS {no}NULL)", left)
            case 1:
                return sql(f"({{}} IS {no}DISTINCT FROM {{}})", left, right())
            case 2:
                return sql(f"({{}} {no}BETWEEN {{}} AND {{}})", left, right(), right())
            case 3 | 4:
                items = [right() if self.chance(0.1) else self.constant(other) for _ in range(5)]
                # DuckDB reads `x IN ((y IN (SELECT ...)))` as `x IN (SELECT ...)`.
                items = [sql("{}", it, duck="coalesce({})") for it in items]
                items = [it.optional() for it in items[: self.rng.randint(1, 5)]]
                return sql(f"({{}} {no}IN ({{}}))", left, listed(items))
        return sql(f"({{}} {self.rng.choice(COMPARISONS)} {{}})", left, right())

    def condition(self, scope: Scope, subqueries: float = 0.0) -> Sql:
        return self.value(scope, BOOL, self.rng.choice([1, 1, 2, 2, 3]), subqueries)

    def filter(self, scope: Scope, subqueries: float) -> Sql:
        """Often one that keeps most rows, or few queries would give any."""
        condition = self.condition(scope, subqueries)
        if self.chance(0.3):
            return sql("({} IS NOT TRUE)", condition).or_just(condition).optional()
        return condition.optional()

    def order(self, keys: Sequence[Sql]) -> Sql:
        return listed(sql("{}" + self.rng.choice(DIRECTIONS), key) for key in keys)

    def some_keys(self, scope: Scope, least: int) -> list[Sql]:
        count = self.rng.randint(least, max(least, self.rng.randint(1, 2)))
        return [self.key(scope, self.some_type(scope)) for _ in range(count)]

    def key(self, scope: Scope, type: Type) -> Sql:
        """Never a bare constant, which in some clauses is a position."""
        for _ in range(5):
            value = self.value(scope, type, self.rng.choice([0, 0, 1]))
            if value not in CONSTANTS[type]:
                return sql("{}", Sql(value.ours, value.duck, value.parts))
        return sql("coalesce({0}, {0})", self.constant(type))

    def total_order(self, scope: Scope) -> Sql | None:
        if scope.key is None:
            return None
        return self.order([*self.some_keys(scope, 0), *[self.name(scope, it) for it in scope.key]])

    def tie_key(self, scope: Scope) -> Column | None:
        """A column by which to group or partition, to keep to one block."""
        ties = [it for it in scope.columns if it.tie is not None]
        return self.rng.choice(ties) if ties and self.chance(self.tied) else None

    def aggregate(self, scope: Scope, type: Type, over: Sql = NOTHING) -> Sql:
        scope = scope.alone()
        only = NOTHING
        if self.chance(0.15):
            only = sql(" FILTER (WHERE {})", self.condition(scope)).optional()
        after = sql("{}{}", only, over)
        if over is NOTHING and self.chance(0.12) and (order := self.total_order(scope)):
            value = self.value(scope, type, 1)
            texts = ["first_value({} ORDER BY {}){}", "last_value({} ORDER BY {}){}"]
            texts += ["array_element(array_agg({} ORDER BY {}){}, 2)"]
            texts += ["string_agg({}, ',' ORDER BY {}){}"] * 3 * (type == TEXT)
            text = self.rng.choice(texts)
            duck = text.replace("_value", "").replace("array_element", "list_extract")
            return sql(text, value, order, after, duck=duck)
        extremes = [form("min({})@", type), form("max({})@", type)]
        chosen = self.rng.choice(AGGREGATES.get(type, []) + extremes * (1 + 2 * (type == INT)))
        parts = [
            self.value(scope, it, self.rng.choice([0, 0, 1, 2]), 0.02) for it in chosen.arguments
        ]
        return sql(chosen.ours.replace("@", "{}"), *parts, after)

    def window(self, scope: Scope, type: Type) -> Sql:
        scope = scope.alone()
        keys = [it.optional() for it in self.some_keys(scope, 0)[:1]]
        if tie := self.tie_key(scope):
            keys.insert(self.rng.randint(0, len(keys)), self.name(scope, tie))
        partition = sql("PARTITION BY {} ", listed(keys)).optional() if keys else NOTHING

        def over(order: Sql, frame: str = "") -> Sql:
            return sql(" OVER ({}ORDER BY {}{})", partition, order, sql(frame).optional())

        total = self.total_order(scope)
        loose = self.order(self.some_keys(scope, 1))
        match self.rng.randrange(9):
            case 0 | 1 if type == INT and total:
                return sql(self.rng.choice(["row_number(){}"] * 3 + ["ntile(3){}"]), over(total))
            case 0 | 1 | 2 if type == INT:
                return sql(self.rng.choice(["rank(){}", "dense_rank(){}"]), over(loose))
            case 2 if type == Type.DOUBLE:
                call = self.rng.choice(["percent_rank", "cume_dist"])
                return sql(f"floor({call}(){{}} * 64 + 0.01)", over(loose))
            case 0 | 3 if total:
                call = self.rng.choice(["lag", "lead"])
                rest = self.rng.choice(["", "", ", 2", ", 0", ", 1, {2}"])
                nulls = self.rng.choice(["", "", " IGNORE NULLS"])
                parts = self.value(scope, type, 1), over(total), self.constant(type)
                duck = f"{call}({{0}}{rest}{nulls}){{1}}"
                return sql(f"{call}({{0}}{rest}){nulls}{{1}}", *parts, duck=duck)
            case 1 | 4 if total:
                call = self.rng.choice(["first_value({}", "last_value({}", "nth_value({}, 2"])
                nulls = self.rng.choice(["", "", " IGNORE NULLS"])
                pair = self.value(scope, type, 1), over(total, self.frame("ROWS"))
                return sql(f"{call}){nulls}{{}}", *pair, duck=f"{call}{nulls}){{}}")
            case 5 if total:
                return self.aggregate(scope, type, over(total, self.frame("ROWS")))
            case 6:
                by = self.order([self.key(scope, self.rng.choice([INT, INT, Type.DOUBLE]))])
                return self.aggregate(scope, type, over(by, self.frame("RANGE")))
            case 7:
                return self.aggregate(scope, type, over(loose, self.frame("GROUPS")))
        return self.aggregate(scope, type, sql(" OVER ({})", partition))

    def frame(self, unit: str) -> str:
        if self.chance(0.25):
            return ""
        edges = ["UNBOUNDED PRECEDING", "3 PRECEDING", "1 PRECEDING", "CURRENT ROW"]
        edges += ["1 FOLLOWING", "2 FOLLOWING", "UNBOUNDED FOLLOWING"]
        start = self.rng.choice([0, 0, 1, 2, 3, 4])
        return f" {unit} BETWEEN {edges[start]} AND {edges[self.rng.randint(max(start, 1), 6)]}"
