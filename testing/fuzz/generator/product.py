"""The product under test: a cluster of real processes, and the driver that works beside it."""

import json
import os
import random
import select
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import chains
import data
import pyarrow as pa

Outcome = dict[str, Any]
"""An `Outcome` of ../src/ways.rs."""

PATIENCE_SECONDS = 120
EXIT_REFUSED = 2
PARTITIONS = 4


class Product:
    def __init__(self, binaries: Path, folder: Path, dialect: str) -> None:
        self.binaries, self.folder, self.dialect = binaries, folder, dialect
        self.cluster = folder / "cluster"
        self.driver: subprocess.Popen[str] | None = None
        self.serial = 0

    def command(
        self, *arguments: str | Path, check: bool = True
    ) -> subprocess.CompletedProcess[str]:
        line = [self.binaries / "rebundle", "--cluster", self.cluster, *arguments]
        done = subprocess.run(
            line, check=False, capture_output=True, text=True, timeout=PATIENCE_SECONDS
        )
        if check and done.returncode != 0:
            raise RuntimeError(f"{arguments}: {done.stderr}")
        return done

    def load(self, seed: int, tables: dict[str, pa.Table]) -> None:
        with TemporaryDirectory(dir=self.folder) as files:
            write = chains.write if seed >= chains.FIRST_CHAIN_SEED else data.write
            write(seed, tables, Path(files))
            for name, table in tables.items():
                lookup = ["--lookup"] * ("block_number" not in table.column_names)
                self.command("import", name, Path(files, name), *lookup)

    def answer(self, queries: list[str]) -> list[Outcome]:
        """Queries that are asked together share scans."""
        if self.driver is None:
            line: list[str | Path] = [self.binaries / "rebundle-fuzz", self.cluster, self.dialect]
            pipe, quiet = subprocess.PIPE, subprocess.DEVNULL
            self.driver = subprocess.Popen(line, stdin=pipe, stdout=pipe, stderr=quiet, text=True)
            # `query` plans a partition for each core that it may use.
            cores = list(os.sched_getaffinity(0))
            os.sched_setaffinity(self.driver.pid, random.sample(cores, min(len(cores), PARTITIONS)))
        assert self.driver.stdin and self.driver.stdout
        print(json.dumps(queries), file=self.driver.stdin, flush=True)
        ready, _, _ = select.select([self.driver.stdout], [], [], PATIENCE_SECONDS)
        if ready and (reply := self.driver.stdout.readline()):
            outcomes: list[Outcome] = json.loads(reply)
            return outcomes
        self.stop_driver()
        if len(queries) > 1:
            return [self.answer([query])[0] for query in queries]
        crash = {"Err": "the driver crashed" if ready else "the driver hung"}
        return [{"refused": None, "per_bundle": False, "bundles": [], "answers": {"alone": crash}}]

    def answer_by_commands(self, query: str) -> Outcome:
        """As a user gets it, through the scheduler, a worker and the catalog."""
        self.serial += 1
        name, file = f"out{self.serial}", self.folder / "function.sql"
        file.write_text(query)
        submit: list[str | Path] = ["run", file, "--into", name, "--id", name]
        done = self.command(*submit, check=False)
        per_bundle = done.returncode == EXIT_REFUSED and "--per-bundle" in done.stderr
        if per_bundle:
            done = self.command(*submit, "--per-bundle", check=False)
        outcome: Outcome = {"refused": None, "per_bundle": per_bundle}
        if done.returncode == EXIT_REFUSED:
            return outcome | {"refused": {"message": done.stderr}, "answers": {}}
        if done.returncode != 0:
            answer: Any = {"Err": "the run failed"}
        else:
            rows = json.loads(self.command("query", "--json", f"SELECT * FROM {name}").stdout)
            answer = {"Ok": [[_text(it) for it in row.values()] for row in rows]}
        return outcome | {"answers": {"cluster": answer}}

    def stop_driver(self) -> None:
        if self.driver is not None:
            self.driver.kill()
            self.driver.communicate()
            self.driver = None


def _text(value: Any) -> str | None:
    return value if value is None or isinstance(value, str) else json.dumps(value)


@contextmanager
def started(binaries: Path, dialect: str = "default") -> Iterator[Product]:
    with TemporaryDirectory(prefix="rebundle-fuzz-") as folder:
        product = Product(binaries, Path(folder), dialect)
        line: list[str | Path] = [binaries / "rebundle", "--json", "up", "--dir", product.cluster]
        line += ["--workers", "1", "--slots", "2"]
        with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as up:
            try:
                if up.stdout is None or not up.stdout.readline():
                    raise RuntimeError("the cluster did not start")
                yield product
            finally:
                product.stop_driver()
                up.terminate()
