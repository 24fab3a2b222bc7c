"""Sets of functions over the chain of history.py, and the check of their rows.

A SQL set is a folder here with SQL files and a `peer.py`. For each NAME.sql, that has a function
NAME that gives a LazyFrame of the same rows. Its parameters are named for the sources, and get a
`polars_evm.Logs` or `Table`. The SQL is for binary columns. For hex text it is rewritten by
`for_hex_text`, unless the folder has a `hex/NAME.sql`.

A Python set is a folder here with `python` in its name. Its peer calls the same functions. A folder
SET_source has functions of SET, rewritten with a `SOURCE`, and its peer calls the originals.
"""

import contextlib
import functools
import inspect
import json
import os
import re
import runpy
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from multiprocessing.pool import Pool
from pathlib import Path

import history
import polars as pl
import polars_evm
import pool
import python_peer
from polars_peer import scanned
from work import ROOT, Job, Sources, bundles

FOLDERS = [file.parent for file in ROOT.glob("bench/*/peer.py")] + [*ROOT.glob("bench/*python*/")]
SETS = {folder.name: folder for folder in sorted(FOLDERS)}
BYTES_COLUMN = (
    r"(?<![.\w])(?:(?!e\.)\w+\.)?(?:transaction_hash|block_hash|(?:from_|to_|result_)?address"
    r"|topic[0-3]|data|input|author|action_(?:from|to|input)|result_output)\b"
)

Digest = tuple[int, int]
"""A count of rows, and the sum of their hashes."""


@dataclass(frozen=True)
class Work:
    """A whole set, or some of its functions at once, on one form of the sources."""

    folder: Path
    form: str
    chosen: tuple[str, ...] = ()

    @property
    def name(self) -> str:
        return "/".join(filter(None, [self.folder.name, self.form, "+".join(self.chosen)]))

    @property
    def is_python(self) -> bool:
        return "python" in self.folder.name

    def files(self) -> list[Path]:
        files = sorted(self.folder.glob("*.py" if self.is_python else "*.sql"))
        return [file for file in files if file.stem in self.chosen or not self.chosen]

    def peers(self, wanted: list[str]) -> list[str]:
        kinds = ["polars"] if len(self.chosen) == 1 else ["polars", "polars-fused"]
        found = [name for name in wanted if name in kinds]
        return ["pool"] if found and self.is_python else found

    def jobs(self, scratch: Path) -> list[Job]:
        if self.form != "hex":
            return [Job(file) for file in self.files()]
        (folder := scratch / "sql" / self.folder.name).mkdir(parents=True, exist_ok=True)
        for file in self.files():
            own = self.folder / "hex" / file.name
            text = own.read_text() if own.exists() else for_hex_text(file.read_text())
            (folder / file.name).write_text(text)
        return [Job(folder / file.name) for file in self.files()]


def works(name: str) -> list[Work]:
    """What a name that `--work` takes stands for. NAME may be a pattern, as in `each:loop_*`."""
    folder, form, chosen = [*name.split("/", 2), "", ""][:3]
    if folder not in SETS:
        raise LookupError(f"no set is named {folder}; there are {', '.join(SETS)}")
    whole = Work(SETS[folder], form)
    forms = [it for it in history.FORMS if not (whole.is_python and it == "hex")]
    if not form:
        return [Work(whole.folder, it) for it in ("binary", "hex") if it in forms]
    if form not in forms:
        raise LookupError(f"{folder} has the forms {', '.join(forms)}, and no {form}")
    names = [file.stem for file in whole.files()]
    parts: list[tuple[str, ...]]
    if chosen.partition(":")[0] == "each":
        pattern = chosen.partition(":")[2] or "*"
        parts = [(it,) for it in names if Path(it).match(pattern)]
    else:
        parts = [tuple(filter(None, chosen.split("+")))]
    if not parts or not set(parts[0]) <= set(names):
        raise LookupError(f"{folder} has {', '.join(names)}, and no {chosen}")
    return [Work(whole.folder, form, part) for part in parts]


@functools.cache
def functions(folder: Path) -> dict[str, Callable[..., pl.LazyFrame]]:
    return runpy.run_path(str(folder / "peer.py"))


def rows(form: str, job: Job, scans: dict[str, pl.LazyFrame]) -> pl.LazyFrame:
    """A job's folder is named for its set."""
    function = functions(SETS[job.file.parent.name])[job.name]
    tables = [
        (polars_evm.Logs if name == "logs" else polars_evm.Table)(scans[name], form == "hex")
        for name in inspect.signature(function).parameters
    ]
    return function(*tables)


def for_hex_text(sql: str) -> str:
    """A source's column needs no `hex`. A constant beside it needs quotes, and a field `hex`."""
    sql = re.sub(rf"\bhex\(({BYTES_COLUMN})\)", r"\1", sql)
    sql = re.sub(rf"({BYTES_COLUMN}\s+(?:=|<>)\s+)(e\.\w+)", r"\1hex(\2)", sql)
    comparison = rf"{BYTES_COLUMN}\s+(?:(?:=|<>)\s+0x\w+|(?:NOT )?IN \([^)]*\))"
    return re.sub(comparison, lambda found: re.sub(r"0x\w+", r"'\g<0>'", found[0]), sql)


def digest(table: pl.LazyFrame) -> Digest:
    """Of every value, with its column's name and type. Order, widths and units don't count."""
    # A table stores an unsigned 64-bit integer as a decimal.
    integers = pl.selectors.integer() | pl.selectors.by_dtype(pl.Decimal(20, 0))
    frame = table.with_columns(
        integers.cast(pl.Int64), pl.selectors.datetime().cast(pl.Datetime("ns"))
    ).collect()
    schema = str(sorted(frame.schema.items()))
    hashes = frame.select(*sorted(frame.columns), _schema=pl.lit(schema)).hash_rows()
    return len(frame), int(hashes.cast(pl.UInt128).sum())


def answer(form: str, job: Job, bundle: Sources) -> Digest:
    if job.is_python:
        return digest(pl.LazyFrame(python_peer.rows(job, bundle)))
    return digest(rows(form, job, scanned(bundle)))


def stored(file: Path) -> Digest:
    return digest(pl.scan_parquet(file, hive_partitioning=False))


@dataclass
class Judge:
    """Holds an engine's files to what the set's peer gives in memory, untimed."""

    sources: Sources
    form: str
    helpers: Pool

    def total(self, function: Callable[..., Digest], tasks: list[tuple[object, ...]]) -> Digest:
        digests = self.helpers.starmap(function, tasks, chunksize=1)
        return sum(count for count, _ in digests), sum(hashes for _, hashes in digests)

    def expected(self, job: Job) -> Digest:
        """Cached beside the sources, for as long as the code that gave it is the same."""
        peer = python_peer.plain(job) if job.is_python else SETS[job.file.parent.name] / "peer.py"
        code = history.fingerprint(peer, Path(__file__), Path(polars_evm.__file__))
        file = next(iter(self.sources.values())).with_name(f"{job.name}-{code}.json")
        if not file.exists():
            tasks = [(self.form, job, bundle) for bundle in bundles(self.sources)]
            draft = file.with_suffix(f".{os.getpid()}")
            draft.write_text(json.dumps(self.total(answer, [*tasks])))
            draft.rename(file)
        count, hashes = json.loads(file.read_text())
        return count, hashes

    def check(self, jobs: list[Job], out: Path, _exact: bool) -> int:
        """Stops the benchmark unless every row of every job is exactly right. Returns the rows."""
        wrong = []
        for job in jobs:
            found = self.total(stored, [(file,) for file in (out / job.name).rglob("*.parquet")])
            if found != (expected := self.expected(job)):
                wrong.append(
                    f"{job.name} on {self.form}: the {found[0]:,} rows written differ from the "
                    f"{expected[0]:,} that the peer gives, in values, names or types"
                )
        if wrong:
            raise SystemExit("\n".join(wrong))
        return sum(self.expected(job)[0] for job in jobs)


@contextlib.contextmanager
def judge(sources: Sources, form: str) -> Iterator[Judge]:
    with pool.helpers(len(bundles(sources))) as helpers:
        yield Judge(sources, form, helpers)
