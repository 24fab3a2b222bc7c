"""What is timed, and what one timing records."""

import contextlib
import os
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import psutil

ROOT = Path(__file__).resolve().parent.parent
RELEASE = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "release"
EXAMPLES = ROOT / "examples"


@dataclass(frozen=True)
class Job:
    """One function over the source `logs`. Its stem names the rows that it must give."""

    file: Path

    @property
    def name(self) -> str:
        return self.file.stem

    @property
    def is_python(self) -> bool:
        return self.file.suffix == ".py"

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
