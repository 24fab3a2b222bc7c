"""A local rebundle cluster, driven only through its command line, so that any version can be timed."""

import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import psutil
from work import Job, Timing, cpu_seconds, family

STANDARD_FAULTS = (
    "--drop-reply 0.02 --delay-reply 0.02 --duplicate-reply 0.02 --requests-per-minute 350"
)
START_SECONDS = 120
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass
class Cluster:
    binary: Path
    connection: Path
    tables_made: int = 0

    def command(self, *arguments: str | Path) -> str:
        environment = os.environ | {"REBUNDLE_CLUSTER": str(self.connection)}
        done = subprocess.run(
            [self.binary, *arguments], env=environment, capture_output=True, text=True, check=False
        )
        if done.returncode:
            raise SystemExit(f"`rebundle {arguments[0]}` exited {done.returncode}:\n{done.stderr}")
        return done.stdout

    def pids(self, *roles: str) -> list[int]:
        nodes = json.loads(self.command("nodes", "--json"))
        return [node["pid"] for node in nodes if node["role"] in roles]

    def bytes_read(self) -> int:
        return self.store_counter("sent_bytes")

    def store_counter(self, name: str) -> int:
        endpoint = json.loads(self.connection.read_text())["store"]["endpoint"].rstrip("/")
        metrics = DIRECT.open(f"{endpoint}/_/metrics").read().decode()
        (count,) = re.findall(rf"^rebundle_store_{name}_total (\d+)", metrics, re.MULTILINE)
        return int(count)

    def rare_paths(self) -> Counter[str]:
        """How often the scheduler has met each, such as a split or a job that left its scan."""
        nodes = json.loads(self.command("nodes", "--json"))
        url = next(it["url"] for it in nodes if it["role"] == "scheduler" and it["active"])
        token = {"Authorization": f"Bearer {json.loads(self.connection.read_text())['token']}"}
        metrics = DIRECT.open(urllib.request.Request(f"{url}/metrics", headers=token))
        found = re.findall(r'rare_paths_total\{path="(\w+)"\} (\d+)', metrics.read().decode())
        return Counter({path: int(count) for path, count in found})

    def wait_for_upkeep(self) -> None:
        """Until the workers have read nothing for some seconds, as once imports have their filters."""
        read = None
        while read != (read := self.bytes_read()):
            time.sleep(3)

    def run_all(self, jobs: list[Job], tables: list[str], submit_over_s: float = 0) -> None:
        def run(index: int) -> None:
            time.sleep(submit_over_s * index / max(1, len(jobs) - 1))
            self.command("run", jobs[index].file, "--into", tables[index], *jobs[index].options)

        with ThreadPoolExecutor(len(jobs)) as analysts:
            list(analysts.map(run, range(len(jobs))))

    def time(
        self,
        jobs: list[Job],
        out: Path,
        submit_over_s: float = 0,
        rerun: bool = False,
        exports: bool = True,
    ) -> Timing:
        """From the first submit until every run is settled. Then exports each to `out`/NAME.

        With `rerun`, the tables already have rows, which differ in every bundle.
        """
        self.tables_made += 1
        tables = [f"{job.name}_{self.tables_made}" for job in jobs]
        if rerun:
            with tempfile.TemporaryDirectory(dir=out.parent) as folder:
                self.run_all([job.with_bug(Path(folder)) for job in jobs], tables)
        nodes = self.pids("worker", "scheduler", "catalog")
        read, cpu, began = self.bytes_read(), cpu_seconds(nodes), time.monotonic()
        self.run_all(jobs, tables, submit_over_s)
        wall = time.monotonic() - began
        timing = Timing(wall, cpu_seconds(nodes) - cpu, self.bytes_read() - read)
        if exports:
            self.at_once([["export", t, out / it.name] for it, t in zip(jobs, tables, strict=True)])
        self.discard(*tables)
        return timing

    def at_once(self, commands: list[list[str | Path]]) -> None:
        with ThreadPoolExecutor(len(commands)) as users:
            list(users.map(lambda words: self.command(*words), commands))

    def discard(self, *tables: str) -> None:
        self.at_once([["drop", table] for table in tables])
        self.command("gc")


def set_aside(count: int, idlest: bool = False) -> set[int]:
    """The cores to measure on. This process keeps the others."""
    available = sorted(os.sched_getaffinity(0))
    if idlest:
        available.sort(key=psutil.cpu_percent(0.1, percpu=True).__getitem__)
    os.sched_setaffinity(0, available[count:])
    return set(available[:count])


def pin(processes: list[psutil.Process], cores: set[int]) -> None:
    """Affinity belongs to threads, and new threads and children inherit it."""
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            for thread in process.threads():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, cores)


@contextlib.contextmanager
def running(binary: Path, folder: Path, cores: set[int], options: list[str]) -> Iterator[Cluster]:
    """Workers, scheduler and catalog get `cores`. The store gets those that this process has."""
    cluster = Cluster(binary, folder / "cluster.json")
    defaults = {"--workers": "1", "--slots": str(len(cores)), "--max-active": "12"}
    defaults["--retention"] = "0s"
    unset = [word for pair in defaults.items() if pair[0] not in options for word in pair]
    # Started on the measured cores, so that nodes size their thread pools for those.
    taskset = ["taskset", "--cpu-list", ",".join(map(str, cores))]
    command = [*taskset, str(binary), "up", "--dir", str(folder), *unset, *options]
    with subprocess.Popen(command, stdout=sys.stderr) as up:
        try:
            deadline = time.monotonic() + START_SECONDS
            while not cluster.connection.exists():
                if up.poll() is not None or time.monotonic() > deadline:
                    raise SystemExit("the cluster did not start")
                time.sleep(0.05)
            pin([psutil.Process(up.pid), *family(cluster.pids("store"))], os.sched_getaffinity(0))
            pin(family(cluster.pids("worker", "scheduler", "catalog")), cores)
            yield cluster
        finally:
            up.terminate()
