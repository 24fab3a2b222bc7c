"""The plain way to run a Python function: read a file, call it once, and write a file."""

import functools
import runpy
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from work import Job, Sources


def plain(job: Job) -> Path:
    """A pool has no `SOURCE`, so it runs the original that such a function was rewritten from."""
    if "SOURCE" not in job.words:
        return job.file
    return job.file.parent.with_name(job.file.parent.name.removesuffix("_source")) / job.file.name


@functools.cache
def loaded(job: Job) -> dict[str, Any]:
    return runpy.run_path(str(plain(job)))


def rows(job: Job, bundle: Sources) -> pa.Table:
    function, file = loaded(job), pq.ParquetFile(bundle["logs"])
    (batch,) = file.iter_batches(file.metadata.num_rows, None, function.get("COLUMNS"), False)
    table, schema = pa.table(function["transform"](batch)), function.get("SCHEMA")
    return table if schema is None else table.select(schema.names).cast(schema)


def one_bundle(jobs: list[Job], bundle: Sources, out: Path) -> None:
    for job in jobs:
        (out / job.name).mkdir(parents=True, exist_ok=True)
        file = out / job.name / bundle["logs"].name
        pq.write_table(rows(job, bundle), file, compression="zstd", compression_level=1)
