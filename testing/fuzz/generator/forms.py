"""Operators, functions, casts and aggregates, each as its text and the types of its arguments."""

from dataclasses import dataclass

from data import ADDRESSES, TEXTS, Type
from tree import Sql, sql

INT, DOUBLE, DECIMAL, TEXT, BOOL = Type.INT, Type.DOUBLE, Type.DECIMAL, Type.TEXT, Type.BOOL
ADDRESS, HASH, DATE, TIME, LIST = Type.ADDRESS, Type.HASH, Type.DATE, Type.TIME, Type.LIST
NUMBERS = [INT, DOUBLE, DECIMAL]


@dataclass(frozen=True)
class Form:
    ours: str
    arguments: tuple[Type, ...]
    duck: str | None


def form(ours: str, *arguments: Type, duck: str | None = None) -> Form:
    return Form(ours, arguments, duck)


def _bytes(value: bytes) -> Sql:
    return sql(f"0x{value.hex()}", duck=f"unhex('{value.hex()}')")


NAMES = {
    INT: "BIGINT",
    DOUBLE: "DOUBLE",
    DECIMAL: "DECIMAL(12, 2)",
    TEXT: "VARCHAR",
    BOOL: "BOOLEAN",
    DATE: "DATE",
    TIME: "TIMESTAMP",
}

CONSTANTS = {
    INT: [sql(it) for it in ("0", "1", "1", "2", "3", "5", "(-1)", "100", "1001")],
    # A number with a point is a double here, and a decimal in DuckDB.
    DOUBLE: [sql(it, duck=f"{it}::DOUBLE") for it in ("0.5", "0.0", "2.0", "2.5", "(-1.25)")],
    DECIMAL: [sql(f"'{it}'::DECIMAL(10, 2)") for it in ("1.25", "0", "1", "-2.5")],
    TEXT: [sql(f"'{it}'") for it in TEXTS],
    BOOL: [sql("true"), sql("false")],
    ADDRESS: [_bytes(it) for it in ADDRESSES],
    HASH: [_bytes((1001).to_bytes(32))],
    DATE: [sql(f"DATE '{it}'") for it in ("2024-02-29", "2024-03-01", "2023-12-31")],
    TIME: [sql(f"TIMESTAMP '{it}'") for it in ("2024-02-29 00:00:00", "2024-02-29 00:30:00")],
    LIST: [sql("[1, 2]")],
}

_PATTERNS = ["s%", "%a%", "_int", "%", "", "swap", "%t_", "mint%"]

FORMS = {
    INT: [
        *[form(f"({{}} {sign} {{}})", INT, INT) for sign in "++-*"],
        *[form(f"({{}} {sign} nullif({{}}, 0))", INT, INT) for sign in "/%"],
        *[form(f"({{}} {rest})", INT) for rest in ("/ 2", "% 3", "+ 1", "* 0", "/ 1000")],
        form("(- {}::BIGINT)", INT),
        form("({}::BIGINT & {}::BIGINT)", INT, INT),
        form("abs({})", INT),
        form("CAST(signum({}) AS INT)", INT, duck="sign({})"),
        *[form(f"CAST({{}} AS {name})", INT) for name in ("BIGINT", "INT")],
        *[form(f"TRY_CAST({{}} AS {name})", INT) for name in ("SMALLINT", "TINYINT")],
        # A cast to an integer cuts toward zero.
        form("TRY_CAST({} AS BIGINT)", DOUBLE, duck="TRY_CAST(trunc({}) AS BIGINT)"),
        form("CAST({} AS BIGINT)", DECIMAL, duck="CAST(trunc({}) AS BIGINT)"),
        form("CAST({} AS INT)", BOOL),
        # Text with a point is no integer, as in PostgreSQL.
        form("TRY_CAST({} AS BIGINT)", TEXT, duck="TRY_CAST(replace({}, '.', '?') AS BIGINT)"),
        form("length({})", TEXT),
        form("strpos({}, {})", TEXT, TEXT),
        form("octet_length({})", ADDRESS),
        *[form(f"extract({it} FROM {{}})", TIME) for it in ("hour", "day", "dow", "minute")],
        *[form(f"extract({it} FROM {{}})", DATE) for it in ("year", "month", "doy", "week")],
        form("({} - {})", DATE, DATE),
        form("array_length({})", LIST),
        *[form(f"({{}})[{at}]", LIST) for at in (1, 2, -1)],
    ],
    DOUBLE: [
        *[form(f"({{}} {sign} {{}})", DOUBLE, other) for sign in "+-*" for other in (DOUBLE, INT)],
        form("({} / 2)", DOUBLE),
        form("({} / 4.0)", INT, duck="({} / 4.0::DOUBLE)"),
        form("(- {})", DOUBLE),
        *[form(f"{it}({{}})", DOUBLE) for it in ("abs", "floor", "ceil", "round", "trunc")],
        form("CAST({} AS DOUBLE)", INT),
        form("floor(CAST({} AS DOUBLE))", DECIMAL),
        form("TRY_CAST({} AS DOUBLE)", TEXT),
        form("extract(epoch FROM {})", TIME),
    ],
    DECIMAL: [
        *[form(f"({{}} {it} {{}})", DECIMAL, other) for it in "+-" for other in (DECIMAL, INT)],
        form("({} * 3)", DECIMAL),
        form("(- {})", DECIMAL),
        form("abs({})", DECIMAL),
        *[form(f"CAST({it} AS DECIMAL(20, 2))", DECIMAL) for it in ("round({}, 1)", "floor({})")],
        form("CAST(CAST({} AS DECIMAL(20, 1)) AS DECIMAL(20, 2))", DECIMAL),
        form("CAST({} AS DECIMAL(20, 2))", INT),
        form("TRY_CAST({} AS DECIMAL(4, 2))", DECIMAL),
        form("TRY_CAST({} AS DECIMAL(12, 2))", DOUBLE),
        form("TRY_CAST({} AS DECIMAL(12, 2))", TEXT),
    ],
    TEXT: [
        form("({} || {})", TEXT, TEXT),
        form("concat({}, {})", TEXT, TEXT),
        form("concat({}, '-', {})", TEXT, INT),
        form("concat_ws('-', {}, {})", TEXT, TEXT),
        *[form(f"{it}({{}})", TEXT) for it in ("upper", "lower", "trim", "reverse", "md5")],
        *[form(f"{it}({{}}, {n})", TEXT) for it in ("left", "right") for n in (2, -1)],
        *[form(f"substr({{}}, {it})", TEXT) for it in ("2", "1, 3", "0, 2")],
        form("replace({}, 'a', {})", TEXT, TEXT),
        form("lpad({}, 5, '0')", TEXT),
        form("split_part({}, 'a', 2)", TEXT),
        *[form("CAST({} AS VARCHAR)", it) for it in (INT, INT, BOOL, DATE, TEXT)],
        form("CAST(CAST({} AS DECIMAL(20, 2)) AS VARCHAR)", DECIMAL),
        # Of nulls alone it is the empty text, as in PostgreSQL.
        form(
            "array_to_string({}, ',')",
            LIST,
            duck="array_to_string(list_filter({}, lambda it: it IS NOT NULL), ',')",
        ),
    ],
    BOOL: [
        *[form(f"({{}} {it} {{}})", BOOL, BOOL) for it in ("AND", "OR") * 6],
        *[form("(NOT {})", BOOL)] * 4,
        *[form(f"({{}} IS {it})", BOOL) for it in ("TRUE", "NOT TRUE", "FALSE", "NOT FALSE")],
        *[
            form(f"({{}} {('LIKE', 'NOT LIKE', 'ILIKE')[at % 3]} '{it}')", TEXT)
            for at, it in enumerate(_PATTERNS)
        ],
        form("starts_with({}, {})", TEXT, TEXT),
        form("regexp_like({}, '^(swap|mint)$')", TEXT, duck="regexp_matches({}, '^(swap|mint)$')"),
        form("CAST({} AS BOOLEAN)", INT),
        # Looking for a null gives null, even in an empty list.
        form(
            "array_has({}, {})",
            LIST,
            INT,
            duck="CASE WHEN {1} IS NOT NULL THEN array_has({0}, {1}) END",
        ),
    ],
    DATE: [
        form("CAST({} AS DATE)", TIME),
        form("({} + 1)", DATE),
        # A date plus whole days or months is a date here, and a timestamp in DuckDB.
        form("CAST({} - INTERVAL '1 month' AS DATE)", DATE),
        form("CAST(date_trunc('month', {}) AS DATE)", DATE),
    ],
    TIME: [
        form("CAST({} AS TIMESTAMP)", DATE),
        form("CAST({} AS TIMESTAMP)", TIME),
        *[form(f"({{}} {it})", TIME) for it in ("+ INTERVAL '1 hour'", "- INTERVAL '1 day'")],
        *[form(f"date_trunc('{it}', {{}})", TIME) for it in ("hour", "day", "week")],
    ],
    LIST: [form("[{}::BIGINT, {}::BIGINT]", INT, INT)],
}

_PADDED = "'0x' || repeat('0', 24) || substr(hex({}), 3)"

# Lower seeds go without `WIDE_FORMS`, and so keep the queries that tests name by their numbers.
FIRST_WIDE_SEED = 60_000
WIDE_FORMS = {
    INT: [
        form("ifnull({}, {})", INT, INT),
        form("nvl2({}, {}, {})", TEXT, INT, INT, duck="if({0} IS NULL, {2}, {1})"),
        form(
            "named_struct('a', {}, 'b', {})['a']", INT, TEXT, duck="struct_pack(a := {}, b := {}).a"
        ),
        form("map([1, 2], [7, 8])[{}]", INT, duck="CASE {} WHEN 1 THEN 7 WHEN 2 THEN 8 END"),
        # By way of 256-bit numbers, and of their hex. DuckDB must not take one for a key beside it.
        form("(to_int256({}) * 3 - to_int256({}))::BIGINT", INT, INT, duck="({} * 3 - {})"),
        form("to_int256(hex(to_int256({})))::BIGINT", INT, duck="({} * 1)"),
        form("decode_abi('int32 v', to_int256({} % 999))['v']", INT, duck="({} % 999)"),
        form(
            "extract(hour FROM ({}) AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo')",
            TIME,
            duck="extract(hour FROM {} + INTERVAL '9 hours')",
        ),
    ],
    DOUBLE: [
        form(f"floor({it}({{}}, {{}} + 0)::DOUBLE)", DECIMAL, DOUBLE)
        for it in ("coalesce", "least")
    ],
    TEXT: [
        form("rpad({}, {} % 4, '0')", TEXT, INT, duck="rpad({}, ({} % 4)::INT, '0')"),
        form("substr({}, -1 - abs({}::BIGINT % 3))", TEXT, INT, duck="right({}, 1 + abs({} % 3))"),
    ],
    # One address in two spellings.
    BOOL: [
        form(it, ADDRESS, ADDRESS, duck="({} = {} AND true)")
        for it in (
            "(upper(hex({})) = hex({}))",
            f"(hex({{}}) = {_PADDED})",
            f"({{}} = unhex({_PADDED}))",
        )
    ],
    TIME: [form("({} + INTERVAL '1 hour' * ({} % 9))", TIME, INT)],
}

# `@` stands for what follows the call: a FILTER, an OVER, or both.
_COUNTED = (INT, DOUBLE, TEXT, ADDRESS, HASH)
AGGREGATES = {
    INT: [
        *[form("count(*)@")] * 6,
        *[form("sum({})@", INT)] * 6,
        *[form("count({})@", it) for it in _COUNTED],
        *[form("count(DISTINCT {})@", it) for it in _COUNTED],
        form("sum(DISTINCT {})@", INT),
        form("bit_or({}::BIGINT)@", INT),
    ],
    DOUBLE: [
        form("sum({})@", DOUBLE),
        form("sum({})@", DOUBLE),
        form("(floor(avg({})@ * 8 + 0.01) / 8)", INT),
        form("(floor(avg({})@ * 8 + 0.01) / 8)", DOUBLE),
        form("(floor(var_pop({} % 10)@ * 8 + 0.0123) / 8)", INT),
        form("median({}::DOUBLE)@", INT),
    ],
    DECIMAL: [form("sum({})@", DECIMAL)] * 2,
    BOOL: [form("bool_and({})@", BOOL), form("bool_or({})@", BOOL)],
}
