"""One single-threaded process for each core: the fastest way to run either Polars or DuckDB."""

import contextlib
import multiprocessing
import os
import time
from collections.abc import Callable, Iterable, Iterator
from multiprocessing.pool import Pool
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import Any
from unittest import mock

from work import Timing, cpu_seconds

ONE_THREAD = dict.fromkeys(
    ["POLARS_MAX_THREADS", "TOKIO_WORKER_THREADS", "OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS"], "1"
)

Timed = Callable[[Callable[..., None], Iterable[tuple[Any, ...]]], Timing]
"""Calls a function with each tuple of arguments, starting them in order."""


def largest_first(folder: Path) -> list[Path]:
    return sorted(folder.glob("*.parquet"), key=lambda file: -file.stat().st_size)


def start_worker(cores: set[int], ready: Barrier) -> None:
    for thread in os.listdir("/proc/self/task"):
        os.sched_setaffinity(int(thread), cores)
    ready.wait()


@contextlib.contextmanager
def started(cores: set[int]) -> Iterator[Pool]:
    context = multiprocessing.get_context("spawn")
    ready = context.Barrier(len(cores) + 1)
    # Only the pool may inherit these: rebundle obeys Tokio's too.
    with mock.patch.dict(os.environ, ONE_THREAD):
        pool = context.Pool(len(cores), start_worker, (cores, ready))
    with pool:
        ready.wait(120)
        yield pool


def helpers(tasks: int) -> contextlib.AbstractContextManager[Pool]:
    """For untimed work, on the cores that this process has."""
    return started(set(sorted(os.sched_getaffinity(0))[:tasks]))


@contextlib.contextmanager
def running(cores: set[int]) -> Iterator[Timed]:
    others = set(multiprocessing.active_children())
    with started(cores) as pool:
        pids = [child.pid for child in set(multiprocessing.active_children()) - others if child.pid]

        def timed(function: Callable[..., None], tasks: Iterable[tuple[Any, ...]]) -> Timing:
            cpu, began = cpu_seconds(pids), time.monotonic()
            pool.starmap(function, tasks, chunksize=1)
            return Timing(time.monotonic() - began, cpu_seconds(pids) - cpu)

        yield timed
