"""Compares generated queries with Trino, in every way that they can be run."""

import argparse
import json
import math
import re
import secrets
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from hashlib import sha256
from pathlib import Path
from typing import Any

import data
import pyarrow as pa
import trino_server
from judge import BATCH, CRASH, Tally
from product import Outcome, started
from trino_models import MODELS
from trino_queries import generate
from trino_server import Trino, TrinoError

RECORDED = Path(__file__).parents[1] / "tests/trino.jsonl"
RECORDED_SEEDS = [1, 2, 3]
RECORDED_QUERIES = 100
HEADINGS = ["agreed", "refused at submit", "failed here alone", "Trino failed", "compared"]
TYPES = {
    "int32": "INT",
    "double": "DOUBLE",
    "bool": "BOOLEAN",
    "date32[day]": "DATE",
    "timestamp[ms]": "TIMESTAMP(3)",
    "timestamp[us]": "TIMESTAMP(6)",
    "list<item: int64>": "ARRAY(BIGINT)",
}
Answer = list[list[Any]] | str
"""Rows, or why Trino has none."""


def _type(type: pa.DataType) -> str:
    if pa.types.is_decimal(type):
        return f"DECIMAL({type.precision}, {type.scale})"
    others = {"int": "BIGINT", "string": "VARCHAR", "binary": "VARBINARY"}
    return TYPES.get(str(type)) or next(it for part, it in others.items() if part in str(type))


def _constant(value: Any) -> str:
    if isinstance(value, bytes):
        return f"X'{value.hex()}'"
    if isinstance(value, list):
        return f"ARRAY[{', '.join(map(_constant, value))}]"
    if isinstance(value, float):
        return f"'{value}'".replace("nan", "NaN").replace("inf", "Infinity")
    return "NULL" if value is None else str(value) if type(value) is int else f"'{value}'"


def _definition(name: str, table: pa.Table) -> str:
    rows = ", ".join(f"({', '.join(map(_constant, it.values()))})" for it in table.to_pylist())
    casts = ", ".join(f"CAST({it.name} AS {_type(it.type)}) AS {it.name}" for it in table.schema)
    return f"{name} AS SELECT {casts} FROM (VALUES {rows}) t({', '.join(table.column_names)})"


def with_tables(port: int, seed: int, tables: dict[str, pa.Table]) -> Trino:
    """Stored tables spare Trino the planning of their values in each query."""
    trino = Trino(port, f"seed_{seed}_{secrets.token_hex(4)}")
    trino.rows(f"CREATE SCHEMA {trino.schema}")
    for name, table in tables.items():
        trino.rows(f"CREATE TABLE {_definition(name, table)}")
    return trino


def _is_same(ours: str | None, theirs: Any) -> bool:
    """Takes the product's text of a value."""
    if ours is None or theirs is None or ours == theirs:
        return bool(ours == theirs)
    if isinstance(theirs, list):
        return [None if it is None else str(it) for it in json.loads(ours)] == theirs
    if isinstance(theirs, float):
        return math.isclose(float(ours), theirs, rel_tol=1e-13)
    if re.fullmatch(r"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d\.\d{6}", theirs):
        whole, _, fraction = ours.replace("T", " ").removesuffix("Z").partition(".")
        return bool(f"{whole}.{fraction:0<6}" == theirs)
    is_odd_double = theirs in ("nan", "inf", "-inf") and ours.lower().startswith(theirs)
    return is_odd_double or ours == f"0x{theirs}"


def difference(ours: list[list[str | None]], theirs: list[list[Any]]) -> str | None:
    unmatched = list(theirs)
    for row in ours:
        found = (at for at, it in enumerate(unmatched) if all(map(_is_same, row, it)))
        if (at := next(found, None)) is None:
            return f"Trino lacks {row}, and has left {unmatched[:3]}"
        del unmatched[at]
    return f"only Trino has {unmatched[:3]}" if unmatched else None


def answer(trino: Trino, sql: str) -> Answer:
    try:
        return trino.rows(sql)
    except TrinoError as error:
        return str(error)


def judge(sql: str, outcome: Outcome, expected: Answer, tally: Tally) -> str | None:
    # Each bundle's own rows are not those of one query.
    whole = ("query", "stages") if outcome["per_bundle"] else outcome["answers"]
    answers = {way: it for way, it in outcome["answers"].items() if way in whole}
    failures = [it["Err"] for it in outcome["answers"].values() if "Err" in it]
    tally.add("queries")
    if crashes := [it for it in failures if CRASH.search(it)]:
        return str(crashes[0])
    if isinstance(expected, str):
        # Which rows a failing expression meets is each planner's choice.
        tally.add("Trino failed", expected, sql)
        return None
    for way, ours in answers.items():
        if "Ok" in ours:
            tally.add("compared", way)
            if wrong := difference(ours["Ok"], expected):
                return f"{way}: {wrong}"
    if outcome["refused"] and "stages" not in answers:
        tally.add("refused at submit", outcome["refused"]["message"], sql)
    elif failures:
        tally.add("failed here alone", failures[0], sql)
    else:
        tally.add("agreed")
    return None


def queries(seed: int, count: int) -> list[str]:
    return [*MODELS, *(generate(seed, number) for number in range(count))]


def _key(seed: int, sql: str) -> str:
    return f"{seed} {sha256(sql.encode()).hexdigest()[:12]}"


def work(binaries: Path, count: int, port: int | None, seed: int) -> Tally:
    """Without a `port`, the answers are the recorded ones."""
    tally, tables, texts = Tally(), data.make(seed), queries(seed, count)
    lines = [] if port else RECORDED.read_text().splitlines()
    recorded = dict(map(json.loads, lines))
    trino = with_tables(port, seed, tables) if port else None
    with started(binaries, "trino") as product:
        product.load(seed, tables)
        for start in range(0, len(texts), BATCH):
            batch = texts[start : start + BATCH]
            for sql, outcome in zip(batch, product.answer(batch), strict=True):
                expected = answer(trino, sql) if trino else recorded[_key(seed, sql)]
                passed = tally.total("agreed") + tally.total("Trino failed")
                wrong = judge(sql, outcome, expected, tally)
                has_run = tally.total("agreed") + tally.total("Trino failed") > passed
                if wrong or (sql in MODELS and not has_run):
                    tally.add("wrong")
                    print(f"WRONG --seed {seed}: {wrong or outcome}\n  {sql}\n", flush=True)
    return tally


def record(port: int) -> None:
    with RECORDED.open("w") as file:
        for seed in RECORDED_SEEDS:
            trino = with_tables(port, seed, data.make(seed))
            for sql in queries(seed, RECORDED_QUERIES):
                both = [_key(seed, sql), answer(trino, sql)]
                print(json.dumps(both, separators=(",", ":")), file=file)


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/fuzz --dialect trino", description=__doc__)
    add = parser.add_argument
    add("--queries", type=int, default=2000, help="in all")
    add("--per-seed", type=int, default=250, metavar="N", help="queries on one seed's tables")
    add("--seed", type=int, default=secrets.randbelow(10**9), help="the first; new by default")
    add("--jobs", type=int, default=4, help="each keeps about one core busy")
    add("--examples", action="store_true", help="show the shortest query of each cause")
    add("--replay", action="store_true", help="the recorded queries, which need no Trino")
    add("--record", action="store_true", help="only record those again")
    add("--binaries", type=Path, help="the folder of rebundle and rebundle-fuzz")
    options, tally = parser.parse_args(), Tally()
    with nullcontext() if options.replay else trino_server.started() as trino:
        if trino and options.record:
            record(trino.port)
            return 0
        first, count = options.seed, options.per_seed if trino else RECORDED_QUERIES
        seeds = (
            range(first, first + math.ceil(options.queries / count)) if trino else RECORDED_SEEDS
        )
        print(f"seeds {seeds[0]} to {seeds[-1]}", flush=True)
        job = partial(work, options.binaries, count, trino.port if trino else None)
        with ProcessPoolExecutor(options.jobs) as pool:
            for part in pool.map(job, seeds):
                tally.merge(part)
    tally.show(HEADINGS, options.examples)
    return 1 if tally.total("wrong") else 0


if __name__ == "__main__":
    sys.exit(main())
