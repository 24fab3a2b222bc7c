"""A pool of Polars processes that takes the largest files first."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path

import polars as pl
import polars_jobs
import pool
from work import Job, Timing

Run = Callable[[list[Job], Path], Timing]
Rows = Callable[[Job, pl.LazyFrame], pl.LazyFrame]
"""What a job makes of one file of logs."""


def one_file(rows: Rows, jobs: list[Job], source: Path, out: Path) -> None:
    logs = pl.scan_parquet(source)
    if len(jobs) > 1:
        logs = logs.select(*polars_jobs.READ, "transaction_index").collect().lazy()
    for job in jobs:
        rows(job, logs).sink_parquet(
            out / job.name / source.name,
            compression="zstd",
            compression_level=1,
            engine="streaming",
            mkdir=True,
        )


@contextlib.contextmanager
def running(logs: Path, cores: set[int], rows: Rows, fused: bool = False) -> Iterator[Run]:
    """Each job reads each file, as separate analysts' jobs do. With `fused`, one read serves all."""
    files = pool.largest_first(logs)
    with pool.running(cores) as timed:

        def run(jobs: list[Job], out: Path) -> Timing:
            groups = [jobs] if fused else [[job] for job in jobs]
            return timed(one_file, [(rows, group, file, out) for file in files for group in groups])

        yield run
