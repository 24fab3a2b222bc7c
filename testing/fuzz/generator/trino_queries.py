"""Queries in the Trino dialect, over the tables of `data`. Each has one right answer."""

import re
from dataclasses import dataclass
from random import Random

import data
from data import Type

Columns = list[tuple[str, Type]]

# `{TYPE}` stands for an expression. The first line of each type has its constants.
FORMS: dict[Type, list[list[str]]] = {
    Type.INT: [
        ["0", "1", "2", "3", "(-2)", "7", "BIGINT '100'"],
        ["({INT} + {INT})", "({INT} - {INT})", "({INT} * {INT})", "({INT} / nullif({INT}, 0))"],
        ["TRY({INT} % {INT})", "abs({INT})", "(-{INT})", "sign({INT})", "bitwise_and({INT}, 6)"],
        ["length({TEXT})", "strpos({TEXT}, {TEXT})", "TRY_CAST({TEXT} AS INT)", "length({HASH})"],
        ["TRY_CAST({DOUBLE} AS BIGINT)", "CAST({DECIMAL} AS BIGINT)", "CAST({BOOL} AS INT)"],
        ["cardinality({LIST})", "element_at({LIST}, -1)", "TRY({LIST}[2])", "array_max({LIST})"],
        ["array_position({LIST}, {INT})", "reduce({LIST}, BIGINT '0', (s, x) -> s + x, s -> s)"],
        ["day_of_week({DATE})", "hour({TIME})", "date_diff('month', {DATE}, {DATE})"],
        ["date_diff('hour', {TIME}, {TIME})", "extract(WEEK FROM {TIME})", "ROW({INT}, 1)[1]"],
    ],
    Type.DOUBLE: [
        ["0e0", "0.5e0", "(-2e0)", "1e2"],
        ["({DOUBLE} + {INT})", "({DOUBLE} - {DOUBLE})", "({DOUBLE} * {DOUBLE})", "({INT} / 4e0)"],
        ["floor({DOUBLE})", "ceil({DOUBLE})", "abs({DOUBLE})", "(-{DOUBLE})", "({DOUBLE} % 2)"],
        ["CAST({INT} AS DOUBLE)", "TRY_CAST({TEXT} AS DOUBLE)", "power({INT} % 9, 2)"],
    ],
    Type.DECIMAL: [
        ["1.5", "0.25", "(-3.125)", "DECIMAL '10'"],
        ["({DECIMAL} + {INT})", "({DECIMAL} - {DECIMAL})", "({DECIMAL} * 1.5)", "(-{DECIMAL})"],
        ["TRY({DECIMAL} / {DECIMAL})", "({DECIMAL} / 3)", "round({DECIMAL}, 1)"],
        ["floor({DECIMAL})", "TRY_CAST({DOUBLE} AS DECIMAL(9, 1))", "({DECIMAL} % 0.7)"],
    ],
    Type.TEXT: [
        ["'swap'", "''", "'a'", "'12'", "'0xAA'", "'0xaa'"],
        ["({TEXT} || {TEXT})", "concat({TEXT}, '-', {TEXT})", "concat_ws('/', {TEXT}, {TEXT})"],
        ["upper({TEXT})", "trim({TEXT})", "substr({TEXT}, {INT}, 3)", "replace({TEXT}, 'a')"],
        ["split_part({TEXT}, ' ', 2)", "lpad({TEXT}, 5, '0')", "regexp_replace({TEXT}, '[at]')"],
        ["CAST({INT} AS VARCHAR)", "CAST({DECIMAL} AS VARCHAR)", "CAST({DATE} AS VARCHAR)"],
        ["CAST({TIME} AS VARCHAR)", "to_hex({ADDRESS})", "array_join({LIST}, ',', '?')"],
        ["json_extract_scalar(json_format(CAST({LIST} AS JSON)), '$[1]')"],
        ["date_format({TIME}, '%Y-%m %H:%i')", "CAST({TEXT} AS VARCHAR(2))"],
    ],
    Type.BOOL: [
        ["true", "false"],
        ["({BOOL} AND {BOOL})", "({BOOL} OR {BOOL})", "(NOT {BOOL})", "({TEXT} LIKE '%a%')"],
        ["({INT} < {DECIMAL})", "({DOUBLE} > {INT})", "({DOUBLE} >= 0.5)", "({DATE} <= {TIME})"],
        ["({INT} IN (1, 2, {INT}))", "({TEXT} NOT IN ('swap', {TEXT}))", "contains({LIST}, {INT})"],
        ["any_match({LIST}, x -> x > {INT})", "({INT} BETWEEN 1 AND {INT})"],
        *[
            [f"({{{it.name}}} {sign} {{{it.name}}})" for sign in ("=", "<>", "<", ">=")]
            + [f"({{{it.name}}} IS NULL)", f"({{{it.name}}} IS DISTINCT FROM {{{it.name}}})"]
            for it in (Type.INT, Type.DOUBLE, Type.TEXT, Type.ADDRESS, Type.TIME)
        ],
        ["({LIST} = {LIST})", "({HASH} = {ADDRESS})", "({HASH} < {HASH})"],
    ],
    Type.ADDRESS: [
        ["X'00'", f"X'{'11' * 20}'", f"X'{'00' * 12}{'11' * 20}'", f"X'{'a0' * 20}'"],
        ["substr({HASH}, 13, 20)", "substr({ADDRESS}, {INT})", "({ADDRESS} || X'ff')"],
        ["to_utf8({TEXT})", "reverse({HASH})"],
    ],
    Type.HASH: [[f"X'{'00' * 32}'"], ["sha256({ADDRESS})", "lpad({ADDRESS}, 32, X'00')"]],
    Type.DATE: [
        ["DATE '2024-02-29'", "DATE '2023-12-31'"],
        ["date({TIME})", "({DATE} + INTERVAL '1' MONTH)", "date_trunc('week', {DATE})"],
        ["date_add('day', {INT} % 400, {DATE})", "last_day_of_month({DATE})"],
    ],
    Type.TIME: [
        ["TIMESTAMP '2024-02-29 00:00:00'", "TIMESTAMP '2024-02-29 00:00:12.0004'"],
        ["date_trunc('hour', {TIME})", "({TIME} - INTERVAL '12' SECOND)"],
        ["CAST({DATE} AS TIMESTAMP)", "CAST({TIME} AS TIMESTAMP(0))"],
    ],
    Type.LIST: [
        ["ARRAY[1, 2]", "ARRAY[BIGINT '3', NULL]"],
        ["ARRAY[{INT}, {INT}]", "({LIST} || {LIST})", "array_distinct({LIST})"],
        ["transform({LIST}, x -> x + {INT})", "filter({LIST}, x -> x > 1)", "array_sort({LIST})"],
        ["slice({LIST}, 2, 2)", "sequence(0, {INT} % 3)"],
    ],
}
OF_ANY_TYPE = ["coalesce({T}, {T})", "if({BOOL}, {T})", "CASE WHEN {BOOL} THEN {T} ELSE {T} END"]
OF_ORDERED_TYPES = ["nullif({T}, {T})", "greatest({T}, {T})", "least({T}, {T})"]
# Which of two equal zeros a group keeps is open, and Trino cannot order lists that hold nulls.
KEYS = [it for it in Type if it not in (Type.DOUBLE, Type.LIST)]
AGGREGATES = {
    Type.INT: ["count(*)", "count({TEXT})", "sum({INT})", "count_if({BOOL})", "max({INT})"],
    Type.DOUBLE: ["sum({DOUBLE})", "min({DOUBLE})", "max({DOUBLE})"],
    Type.DECIMAL: ["sum({DECIMAL})", "avg({DECIMAL})", "min({DECIMAL})"],
    Type.TEXT: ["max({TEXT})", "min({TEXT})"],
    Type.BOOL: ["bool_and({BOOL})", "bool_or({BOOL})"],
    Type.ADDRESS: ["max({ADDRESS})"],
    Type.TIME: ["min({TIME})"],
}


@dataclass
class Rows:
    sql: str
    columns: Columns


class Generator:
    def __init__(self, seed: int, number: int) -> None:
        self.rng, self.names = Random(f"trino {seed} {number}"), 0

    def name(self, letter: str) -> str:
        self.names += 1
        return f"{letter}{self.names}"

    def fill(self, form: str, scope: Columns, depth: int) -> str:
        return re.sub(r"{(\w+)}", lambda it: self.expr(Type[it[1]], scope, depth), form)

    def expr(self, type: Type, scope: Columns, depth: int = 2) -> str:
        rng, (constants, *groups) = self.rng, FORMS[type]
        columns = [name for name, its in scope if its == type]
        if depth <= 0 or (columns and rng.random() < 0.25):
            return rng.choice(columns if columns and rng.random() < 0.8 else constants)
        forms = rng.choice(groups)
        if rng.random() < 0.15:
            forms = OF_ANY_TYPE + OF_ORDERED_TYPES * (type != Type.LIST)
        return self.fill(rng.choice(forms).replace("{T}", f"{{{type.name}}}"), scope, depth - 1)

    def table(self, depth: int) -> tuple[str, Columns, str]:
        """Its text, its columns and its block column."""
        alias = self.name("t")
        if depth > 0 and self.rng.random() < 0.5:
            rows = self.rows(depth - 1, True)
            text, columns = f"({rows.sql})", rows.columns
        else:
            text = self.rng.choice(list(data.COLUMNS))
            columns = list(data.COLUMNS[text].items())
        named = [(f"{alias}.{name}", type) for name, type in columns]
        return f"{text} {alias}", named, f"{alias}.block_number"

    def source(self, depth: int) -> tuple[str, Columns, str]:
        rng = self.rng
        text, scope, block = self.table(depth)
        if rng.random() < 0.4:
            other, more, its_block = self.table(depth)
            kind = rng.choice(["", "", "LEFT ", "LEFT ", "FULL "])
            tests = [f"{block} = {its_block}"] * (rng.random() < 0.8)
            type = rng.choice([Type.INT, Type.TEXT, Type.ADDRESS, Type.HASH, Type.DOUBLE])
            if not tests or rng.random() < 0.5:
                tests.append(f"{self.expr(type, scope, 1)} = {self.expr(type, more, 0)}")
            scope = scope + more
            tests += [self.expr(Type.BOOL, scope, 1)] * (rng.random() < 0.3)
            text += f" {kind}JOIN {other} ON {' AND '.join(tests)}"
            block = f"coalesce({block}, {its_block})" if kind == "FULL " else block
        if rng.random() < 0.15:
            alias, items = self.name("u"), self.expr(Type.LIST, scope, 1)
            text += f" CROSS JOIN UNNEST({items}) WITH ORDINALITY {alias}(item, place)"
            scope = [*scope, (f"{alias}.item", Type.INT), (f"{alias}.place", Type.INT)]
        tests = [self.expr(Type.BOOL, scope)] * (rng.random() < 0.5)
        if rng.random() < 0.15:
            other, more, its_block = self.table(0)
            type = rng.choice([Type.INT, Type.TEXT, Type.ADDRESS])
            own, its = self.expr(type, scope, 1), self.expr(type, more, 1)
            exists = f"EXISTS (SELECT 1 FROM {other} WHERE {its_block} = {block} AND {its} = {own})"
            within = f"IN (SELECT {its} FROM {other})"
            forms = [exists, f"NOT {exists}", f"{own} {within}", f"{own} NOT {within}"]
            tests.append(rng.choice(forms))
        return text + (f" WHERE {' AND '.join(tests)}" if tests else ""), scope, block

    def window(self, scope: Columns, block: str) -> tuple[str, Type]:
        rng, type = self.rng, self.rng.choice(list(AGGREGATES))
        keys = [block] * (rng.random() < 0.7) + [self.expr(rng.choice(KEYS), scope, 0)]
        key = self.expr(type if type in KEYS else Type.INT, scope, 1)
        direction = rng.choice(["", " DESC", " DESC NULLS FIRST"])
        partition = f"PARTITION BY {', '.join(keys[: rng.randint(1, 2)])}"
        over = f"OVER ({partition} ORDER BY {key}{direction})"
        if type in KEYS and rng.random() < 0.3:
            return f"first_value({key}) {over}", type
        if rng.random() < 0.3:
            return f"{rng.choice(['rank', 'dense_rank'])}() {over}", Type.INT
        call = self.fill(rng.choice(AGGREGATES[type]), scope, 1)
        return f"{call} {rng.choice([over, f'OVER ({partition})'])}", type

    def aggregate(self, scope: Columns, block: str) -> tuple[str, Type]:
        rng, type = self.rng, self.rng.choice(list(AGGREGATES))
        value = self.expr(Type.INT, scope, 1)
        if rng.random() < 0.3:
            forms = [
                (f"array_agg({value} ORDER BY {value} DESC)", Type.LIST),
                (f"max_by({value} % 2, {value})", Type.INT),
                # Trino 434 ignores the `DISTINCT` of a constant.
                (f"count(DISTINCT {value} * sign({block}))", Type.INT),
            ]
            return rng.choice(forms)
        test = f" FILTER (WHERE {self.expr(Type.BOOL, scope, 1)})" * (rng.random() < 0.2)
        return self.fill(rng.choice(AGGREGATES[type]), scope, 1) + test, type

    def rows(self, depth: int, needs_blocks: bool) -> Rows:
        rng = self.rng
        source, scope, block = self.source(depth)
        kind = rng.choice(["plain", "plain", "window", "group", "group", "distinct", "union"])
        has_blocks = needs_blocks or kind not in ("group", "distinct") or rng.random() < 0.6
        types = rng.choices(KEYS if kind in ("group", "distinct") else list(Type), k=3)
        items = [(self.expr(it, scope), it) for it in types[: 1 if kind == "group" else 3]]
        tail = f" GROUP BY {'1, 2' if has_blocks else '1'}" if kind == "group" else ""
        if kind == "group":
            items += [self.aggregate(scope, block) for _ in range(2)]
            tail += " HAVING count(*) > 1" * (rng.random() < 0.2)
        if kind == "window":
            items.append(self.window(scope, block))
        items = [(block, Type.INT)] * has_blocks + items
        names = ["block_number"] * has_blocks + [self.name("c") for _ in items[has_blocks:]]
        listed = ", ".join(
            f"{text} AS {name}" for (text, _), name in zip(items, names, strict=True)
        )
        sql = f"SELECT {'DISTINCT ' * (kind == 'distinct')}{listed} FROM {source}{tail}"
        if kind == "union":
            source, scope, block = self.source(0)
            others = ", ".join(self.expr(it, scope, 1) for it in types)
            words = ["UNION ALL"] * 3 + ["UNION", "EXCEPT"] * all(it in KEYS for it in types)
            sql += f" {rng.choice(words)} SELECT {block}, {others} FROM {source}"
        return Rows(sql, [(name, it[1]) for name, it in zip(names, items, strict=True)])


def generate(seed: int, number: int) -> str:
    return Generator(seed, number).rows(1, False).sql
