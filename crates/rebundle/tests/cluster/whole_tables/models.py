"""Makes tables with DuckDB, and compares rows with its answers."""

import sys
from collections import Counter
from pathlib import Path

import duckdb


def make(*pairs: str) -> None:
    for name, sql in zip(pairs[::2], pairs[1::2], strict=True):
        duckdb.sql(sql).write_parquet(f"{name}.parquet")


def compare(sql: str, *outputs: str) -> None:
    for path in Path().glob("*.parquet"):
        duckdb.read_parquet(str(path)).create_view(path.stem)
    wanted = Counter(map(repr, duckdb.sql(sql).fetchall()))
    assert wanted, "DuckDB gives no rows"
    for output in outputs:
        files = [duckdb.read_parquet(str(it)) for it in Path(output).rglob("*.parquet")]
        got = Counter(repr(row) for file in files for row in file.fetchall())
        assert got == wanted, (
            f"{output} lacks {list(wanted - got)[:3]}, adds {list(got - wanted)[:3]}"
        )


def rises(output: str, key: str) -> None:
    paths = list(Path(output).rglob("*.parquet"))
    assert paths, f"{output} has no files"
    for path in paths:
        keys = duckdb.read_parquet(str(path)).project(key).fetchall()
        assert keys == sorted(keys), f"{path} is not in the order of {key}"


globals()[sys.argv[1]](*sys.argv[2:])
