"""The stand-in as a real object store: far away, and with a heavy tail."""

import contextlib
import os
import subprocess
import sys
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

import cluster

STORES = ["near", "30ms", "100ms"]
MEGABYTES_PER_SECOND = 80
LATE_SHARE = 0.01


def options(store: str) -> list[str]:
    """For `rebundle up`."""
    distant = f"--store-delay {store} --store-rate {MEGABYTES_PER_SECOND} --store-late {LATE_SHARE}"
    return [] if store == "near" else distant.split()


def emulating(settings: str, store: str) -> str:
    """Any version's store settings, for today's stand-in to play `store`."""
    old = tomllib.loads(settings)
    kept = {name: old[name] for name in old if isinstance(old[name], str)} | {"delay": store}
    if "private_access_key" not in kept:
        old["buckets"].append(kept.pop("private_bucket"))
    lines = [f"{name} = {value!r}" for name, value in {**kept, "buckets": old["buckets"]}.items()]
    rates = [f"megabytes_per_second = {MEGABYTES_PER_SECOND}", f"late_share = {LATE_SHARE}"]
    return "\n".join([*lines, "[emulation]", *rates])


@contextlib.contextmanager
def baseline(
    binary: Path, stand_in: Path, store: str, folder: Path, cores: set[int], up: list[str]
) -> Iterator[cluster.Cluster]:
    """An older `up` cannot play that store. So it only sets up nodes, which then run on ours."""
    with cluster.running(binary, folder, cores, up) as nodes:
        if store == "near":
            yield nodes
            return
        connection = nodes.connection.read_text()
    nodes.connection.write_text(connection)
    settings = folder / "nodes" / "store.toml"
    settings.write_text(emulating(settings.read_text(), store))
    files = [settings, *folder.glob("nodes/*-*.toml")]
    with contextlib.ExitStack() as stack:
        for file in files:
            role = file.stem.split("-")[0]
            program, on = (
                (stand_in, os.sched_getaffinity(0)) if role == "store" else (binary, cores)
            )
            taskset = ["taskset", "--cpu-list", ",".join(map(str, on))]
            log = stack.enter_context((folder / "logs" / f"{file.stem}.log").open("a"))
            command = [*taskset, str(program), role, "--config", str(file)]
            node = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
            stack.callback(node.terminate)
        print("Waiting for the baseline's nodes", file=sys.stderr)
        deadline = time.monotonic() + cluster.START_SECONDS
        while len(answering(nodes)) < len(files):
            if time.monotonic() > deadline:
                raise SystemExit("the baseline did not start")
            time.sleep(0.5)
        yield nodes


def answering(nodes: cluster.Cluster) -> list[int]:
    try:
        return nodes.pids("store", "catalog", "scheduler", "worker")
    except SystemExit:
        return []
