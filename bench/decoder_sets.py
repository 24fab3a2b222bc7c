"""Sets of decoders over the logs of mainnet.py, and the check of their rows.

A set is a folder here with SQL files and a `peer.py`. For each NAME.sql, that has a function NAME
from `polars_evm.Logs` to a LazyFrame of the same rows. The SQL is for binary columns. For hex text
it is rewritten by `for_hex_text`, unless the folder has a `hex/NAME.sql`.
"""

import functools
import re
import runpy
from collections.abc import Callable
from dataclasses import dataclass, field
from multiprocessing.pool import Pool
from pathlib import Path

import polars as pl
import pool
from mainnet import FORMS
from polars_evm import Logs
from work import ROOT, Job

SETS = {file.parent.name: file.parent for file in sorted(ROOT.glob("bench/*/peer.py"))}
BYTES_COLUMN = r"(?<![.\w])(?:transaction_hash|address|topic[0-3]|data)\b"

Digest = tuple[int, int]
"""A count of rows, and the sum of their hashes."""


@dataclass(frozen=True)
class Work:
    """A whole set, or one of its decoders, on one form of the source."""

    folder: Path
    form: str
    decoder: str | None = None

    @property
    def name(self) -> str:
        return "/".join(filter(None, [self.folder.name, self.form, self.decoder]))

    def jobs(self, scratch: Path) -> list[Job]:
        files = sorted(self.folder.glob(f"{self.decoder or '*'}.sql"))
        if self.form != "hex":
            return [Job(file) for file in files]
        (folder := scratch / "sql" / self.folder.name).mkdir(parents=True, exist_ok=True)
        for file in files:
            own = self.folder / "hex" / file.name
            text = own.read_text() if own.exists() else for_hex_text(file.read_text())
            (folder / file.name).write_text(text)
        return [Job(folder / file.name) for file in files]


def works() -> dict[str, list[Work]]:
    """What each name that `--work` takes stands for."""
    names = {}
    for name, folder in SETS.items():
        names[name] = [Work(folder, form) for form in FORMS]
        for whole in names[name]:
            each = [Work(folder, whole.form, file.stem) for file in sorted(folder.glob("*.sql"))]
            names |= {work.name: [work] for work in [whole, *each]} | {f"{whole.name}/each": each}
    return names


@functools.cache
def functions(folder: Path) -> dict[str, Callable[[Logs], pl.LazyFrame]]:
    return runpy.run_path(str(folder / "peer.py"))


def rows(form: str, job: Job, logs: pl.LazyFrame) -> pl.LazyFrame:
    """A job's folder is named for its set."""
    function = functions(SETS[job.file.parent.name])[job.name]
    return function(Logs(logs, is_hex=form == "hex"))


def for_hex_text(sql: str) -> str:
    """A source's column needs no `hex`, and the constants that it is compared with need quotes."""
    sql = re.sub(rf"\bhex\(({BYTES_COLUMN})\)", r"\1", sql)
    comparison = rf"{BYTES_COLUMN}\s+(?:(?:=|<>)\s+0x\w+|(?:NOT )?IN \([^)]*\))"
    return re.sub(comparison, lambda found: re.sub(r"0x\w+", r"'\g<0>'", found[0]), sql)


def digest(table: pl.LazyFrame) -> Digest:
    """Of every value, with its column's name and type. Order and integers' widths don't count."""
    frame = table.with_columns(pl.selectors.integer().cast(pl.Int64)).collect()
    schema = str(sorted(frame.schema.items()))
    hashes = frame.select(*sorted(frame.columns), _schema=pl.lit(schema)).hash_rows()
    return len(frame), int(hashes.cast(pl.UInt128).sum())


def answer(form: str, job: Job, source: Path) -> Digest:
    return digest(rows(form, job, pl.scan_parquet(source)))


def stored(file: Path) -> Digest:
    return digest(pl.scan_parquet(file, hive_partitioning=False))


@dataclass
class Judge:
    """Holds an engine's files to what the set's Polars functions give in memory, untimed."""

    logs: Path
    form: str
    helpers: Pool
    answers: dict[Job, Digest] = field(default_factory=dict)

    def total(self, function: Callable[..., Digest], tasks: list[tuple[object, ...]]) -> Digest:
        digests = self.helpers.starmap(function, tasks, chunksize=1)
        return sum(count for count, _ in digests), sum(hashes for _, hashes in digests)

    def check(self, jobs: list[Job], out: Path, _exact: bool) -> int:
        """Stops the benchmark unless every row of every job is exactly right. Returns the rows."""
        for job in jobs:
            if job not in self.answers:
                sources = pool.largest_first(self.logs)
                self.answers[job] = self.total(answer, [(self.form, job, f) for f in sources])
            found = self.total(stored, [(file,) for file in (out / job.name).rglob("*.parquet")])
            if found != self.answers[job]:
                raise SystemExit(
                    f"{job.name} on {self.form}: the {found[0]:,} rows written differ from the "
                    f"{self.answers[job][0]:,} that peer.py gives, in values, names or types"
                )
        return sum(self.answers[job][0] for job in jobs)
