"""A pool of Polars processes that takes the largest bundles first."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path

import polars as pl
import pool
from work import Job, Sources, Timing, bundles, named_by

Run = Callable[[list[Job], Path], Timing]
Rows = Callable[[Job, dict[str, pl.LazyFrame]], pl.LazyFrame]
"""What a job makes of one bundle of each source."""
Write = Callable[[list[Job], Sources, Path], None]
"""Writes what the jobs make of one bundle, each into its own folder in the given one."""


def scanned(bundle: Sources) -> dict[str, pl.LazyFrame]:
    return {source: pl.scan_parquet(file) for source, file in bundle.items()}


def one_bundle(rows: Rows, jobs: list[Job], bundle: Sources, out: Path) -> None:
    scans = scanned(bundle)
    for source, scan in scans.items():
        if sum(source in job.sources for job in jobs) > 1:
            named = pl.selectors.by_name(named_by(jobs, source), require_all=False)
            scans[source] = scan.select(named).collect().lazy()
    for job in jobs:
        rows(job, scans).sink_parquet(
            out / job.name / next(iter(bundle.values())).name,
            compression="zstd",
            compression_level=1,
            engine="streaming",
            mkdir=True,
        )


@contextlib.contextmanager
def running(sources: Sources, cores: set[int], write: Write, fused: bool = False) -> Iterator[Run]:
    """Each job reads each file, as separate analysts' jobs do. With `fused`, one read serves all."""
    every = bundles(sources)
    with pool.running(cores) as timed:

        def run(jobs: list[Job], out: Path) -> Timing:
            groups = [jobs] if fused else [[job] for job in jobs]
            return timed(write, [(group, bundle, out) for bundle in every for group in groups])

        yield run
