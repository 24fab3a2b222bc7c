"""One single-threaded process for each core: the fastest way to run either Polars or DuckDB."""

import contextlib
import multiprocessing
import os
import time
from collections.abc import Callable, Iterable, Iterator
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import Any
from unittest import mock

from work import Timing, cpu_seconds

ONE_THREAD = {"POLARS_MAX_THREADS": "1", "TOKIO_WORKER_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}

Timed = Callable[[Callable[..., None], Iterable[tuple[Any, ...]]], Timing]
"""Calls a function with each tuple of arguments, starting them in order."""


def largest_first(folder: Path) -> list[Path]:
    return sorted(folder.glob("*.parquet"), key=lambda file: -file.stat().st_size)


def start_worker(cores: set[int], ready: Barrier) -> None:
    for thread in os.listdir("/proc/self/task"):
        os.sched_setaffinity(int(thread), cores)
    ready.wait()


@contextlib.contextmanager
def running(cores: set[int]) -> Iterator[Timed]:
    context = multiprocessing.get_context("spawn")
    ready, others = context.Barrier(len(cores) + 1), set(multiprocessing.active_children())
    # Only the pool may inherit these: rebundle obeys Tokio's too.
    with mock.patch.dict(os.environ, ONE_THREAD):
        pool = context.Pool(len(cores), start_worker, (cores, ready))
    with pool:
        ready.wait(120)
        pids = [child.pid for child in set(multiprocessing.active_children()) - others if child.pid]

        def timed(function: Callable[..., None], tasks: Iterable[tuple[Any, ...]]) -> Timing:
            cpu, began = cpu_seconds(pids), time.monotonic()
            pool.starmap(function, tasks, chunksize=1)
            return Timing(time.monotonic() - began, cpu_seconds(pids) - cpu)

        yield timed
