"""What is timed, and what one timing records."""

import contextlib
import os
import re
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import psutil

ROOT = Path(__file__).resolve().parent.parent
RELEASE = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "release"
EXAMPLES = ROOT / "examples"
TABLES = ["logs", "transactions", "traces", "blocks"]

Sources = dict[str, Path]
"""The folder of each source, or its file of one bundle."""


@dataclass(frozen=True)
class Job:
    """One function over the sources. Its stem names the rows that it must give."""

    file: Path

    @property
    def name(self) -> str:
        return self.file.stem

    @property
    def is_python(self) -> bool:
        return self.file.suffix == ".py"

    @property
    def words(self) -> set[str]:
        """Among them are the columns that it reads."""
        return set(re.findall(r"\w+", self.file.read_text()))

    @property
    def sources(self) -> set[str]:
        named = set(re.findall(r"(?i)\b(?:from|join)\s+(\w+)", self.file.read_text()))
        return named & set(TABLES) or {"logs"}

    @property
    def options(self) -> list[str]:
        """For `rebundle run`. A query, also one in a Python file, names its own sources."""
        return ["--from", "logs"] if self.is_python and "SOURCE" not in self.words else []

    def with_bug(self, folder: Path, percent: int = 100) -> "Job":
        """Loses an eighth of the blocks in this share of the bundles."""
        is_hit = f"block_number / 1000 * 7 % 20 < {percent // 5} AND block_number % 8 = 0"
        file = folder / self.file.name
        file.write_text(f"SELECT * FROM (\n{self.file.read_text()}\n) WHERE NOT ({is_hit})")
        return Job(file)

    @property
    def is_per_bundle(self) -> bool:
        return self.name.endswith("_by_address")


A = Job(EXAMPLES / "erc20_transfers.sql")
B = Job(EXAMPLES / "uniswap_v3_swaps.sql")
C = Job(EXAMPLES / "erc20_transfers.py")
OTHERS = [Job(file) for file in sorted((ROOT / "bench" / "dozen").glob("*.sql"))]
WORKS = {"A": [A], "B": [B], "C": [C], "dozen": [A, B, *OTHERS]}


@dataclass
class Timing:
    wall_s: float
    cpu_s: float
    """On the measured cores, so without the store's."""
    read_bytes: int | None = None
    """From the store. Peers read local files."""
    output_bytes: int = 0
    rows: int = 0
    bundles: int = 0
    source_bytes: int = 0
    """Of the files of every source that the jobs read."""
    column_bytes: int = 0
    """Of those, the columns that the jobs name."""


def bundles(sources: Sources) -> list[Sources]:
    """Largest first."""
    files = zip(*(sorted(folder.glob("*.parquet")) for folder in sources.values()), strict=True)
    ordered = sorted(files, key=lambda bundle: -sum(file.stat().st_size for file in bundle))
    return [dict(zip(sources, bundle, strict=True)) for bundle in ordered]


def named_by(jobs: list[Job], source: str) -> set[str]:
    """The words of the jobs that read `source`."""
    return {word for job in jobs if source in job.sources for word in job.words}


def family(pids: Iterable[int]) -> list[psutil.Process]:
    """The processes and all their descendants."""
    parents = [psutil.Process(pid) for pid in pids]
    return [process for p in parents for process in [p, *p.children(recursive=True)]]


def cpu_seconds(pids: Iterable[int]) -> float:
    """What the processes and their descendants, living or reaped, have used so far."""
    total = 0.0
    for process in family(pids):
        with contextlib.suppress(psutil.NoSuchProcess):
            total += sum(process.cpu_times()[:4])
    return total
