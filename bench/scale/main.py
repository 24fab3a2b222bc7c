"""Times decoders on a cluster of many machines, and checks every bundle that they wrote.

`ceiling`, `generate` and `check` are run on many machines at once, the last two each with its own
`--part`. The chain is made of shards, each a small Corvid chain with at most one hot bundle, so
that no machine needs all.
`rebundle` and `corvid-check` must be on the PATH.
"""

import argparse
import gzip
import json
import os
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from ssl import create_default_context
from threading import Event
from typing import Any

from bucket import Bucket
from ceiling import bytes_per_second

BUNDLE_BLOCKS = 1000
COSTLY_HASHES = 24
SMALL_RUN_PAUSE_S = 8
PROGRESS_PAUSE_S = 0.5


class Cluster:
    def __init__(self, file: Path) -> None:
        self.file = file
        self.connection = json.loads(file.read_text())
        self.bucket = Bucket(self.connection["store"])

    def command(self, *arguments: str) -> Any:
        command = ["rebundle", "--cluster", str(self.file), "--json", *arguments]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode:
            raise SystemExit(f"`rebundle {arguments[0]}` exited {done.returncode}:\n{done.stderr}")
        return json.loads(done.stdout)

    def files(self, table: str) -> Iterator[tuple[int, str]]:
        """Each of a target's files, after the first block of its bundle."""
        nodes = self.command("nodes")
        (url,) = [node["url"] for node in nodes if node["role"] == "catalog" and node["active"]]
        headers = {"Authorization": f"Bearer {self.connection['token']}"}
        request = urllib.request.Request(f"{url}/api/v1/tables/{table}/files", headers=headers)
        trusted = create_default_context(cadata=self.connection.get("ca_certificate"))
        with urllib.request.urlopen(request, context=trusted) as reply:
            for partition in json.load(reply)["content"]["target"]:
                first_block = int(partition["job"].split(".")[1])
                yield from ((first_block, file["key"]) for file in partition["files"])


def ceiling(cluster: Cluster, options: argparse.Namespace) -> None:
    rate = bytes_per_second(cluster.bucket, options.streams, options.seconds)
    print(json.dumps({"mb_per_second": round(rate / 1e6)}))


def shards(options: argparse.Namespace) -> Iterator[tuple[range, list[str]]]:
    """This machine's shards: the blocks of each, and the options that make it."""
    part, parts = map(int, options.part.split("/"))
    end = options.first_block + options.bundles * BUNDLE_BLOCKS
    step = options.shard_bundles * BUNDLE_BLOCKS
    for start in range(options.first_block, end, step)[part::parts]:
        blocks = range(start, min(start + step, end))
        hot = int((start - options.first_block) // step % options.hot_every == 0)
        chain = f"--first-block {start} --bundles {len(blocks) // BUNDLE_BLOCKS} --hot {hot}"
        yield blocks, [*chain.split(), "--mean-rows", str(options.mean_rows)]


def generate(cluster: Cluster, options: argparse.Namespace) -> None:
    def one(shard: tuple[range, list[str]]) -> None:
        with tempfile.TemporaryDirectory() as folder:
            subprocess.run(["rebundle", "generate", folder, *shard[1]], check=True)
            files = Path(folder, "logs").iterdir()
            cluster.bucket.put((f"{options.prefix}/{file.name}", file) for file in files)

    with ThreadPoolExecutor(options.at_once) as pool:
        list(pool.map(one, shards(options)))


def costly(sql: str) -> str:
    """Makes a function bound by CPU: it hashes each log of its event, for a true condition."""
    hashed = "keccak256(" * COSTLY_HASHES + "transaction_hash" + ")" * COSTLY_HASHES
    before, after = sql.split("FROM logs\n")
    return f"{before}FROM logs WHERE {hashed} <> transaction_hash\n{after}"


def small_runs(cluster: Cluster, options: argparse.Namespace, ended: Event) -> list[float]:
    """The seconds that the first function takes over a few blocks, again and again."""
    seconds: list[float] = []
    while options.small and not ended.wait(SMALL_RUN_PAUSE_S):
        table, function = f"{options.tag}_small_{len(seconds)}", str(options.functions[0])
        began = time.monotonic()
        cluster.command("run", function, "--into", table, "--blocks", options.small)
        seconds.append(round(time.monotonic() - began, 2))
    return seconds


def progress(cluster: Cluster, ids: set[str], ended: Event) -> list[tuple[float, int]]:
    """How many bundles those runs had committed, after so many seconds."""
    samples: list[tuple[float, int]] = []
    began = time.monotonic()
    while not ended.wait(PROGRESS_PAUSE_S):
        runs = [run for run in cluster.command("runs") if run["run"] in ids]
        committed = sum(run["counts"]["committed"] for run in runs)
        samples.append((round(time.monotonic() - began, 1), committed))
    return samples


def run(cluster: Cluster, options: argparse.Namespace) -> None:
    blocks = ["--blocks", options.blocks] if options.blocks else []

    def one(function: Path) -> Any:
        table, text = f"{options.tag}_{function.stem}", function.read_text()
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, function.name)
            file.write_text(costly(text) if function.stem in options.costly else text)
            return cluster.command("run", str(file), "--into", table, "--id", table, *blocks)

    ended = Event()
    with ThreadPoolExecutor(len(options.functions) + 2) as analysts:
        ids = {f"{options.tag}_{function.stem}" for function in options.functions}
        watching = analysts.submit(progress, cluster, ids, ended)
        small = analysts.submit(small_runs, cluster, options, ended)
        began = time.monotonic()
        try:
            runs = list(analysts.map(one, options.functions))
        finally:
            ended.set()
        seconds = time.monotonic() - began
    report = {"tag": options.tag, "seconds": round(seconds, 2), "small_seconds": small.result()}
    report["jobs"] = sum(run["counts"]["committed"] for run in runs)
    report["seconds_to_percent"] = {
        percent: next(
            (at for at, done in watching.result() if done * 100 >= percent * report["jobs"]),
            report["seconds"],
        )
        for percent in [5, 25, 50, 75, 95, 99]
    }
    report["rows"] = sum(run["rows"] for run in runs)
    for field in ["slot_ms", "redone_ms", "bytes_read", "bytes_written", "ever_unresolved"]:
        report[field] = sum(run["work"][field] for run in runs)
    report["longest_unresolved_ms"] = max(run["work"]["longest_unresolved_ms"] for run in runs)
    print(json.dumps(report))


def list_files(cluster: Cluster, options: argparse.Namespace) -> None:
    names = [function.stem for function in options.functions]
    files = {name: list(cluster.files(f"{options.tag}_{name}")) for name in names}
    cluster.bucket.write(f"checks/{options.tag}", gzip.compress(json.dumps(files).encode(), 1))
    print(f"listed {sum(map(len, files.values()))} files")


def check(cluster: Cluster, options: argparse.Namespace) -> None:
    tables = json.loads(gzip.decompress(cluster.bucket.read(f"checks/{options.tag}")))

    def one(shard: tuple[range, list[str]]) -> tuple[int, int]:
        blocks, chain = shard
        with tempfile.TemporaryDirectory() as folder:
            for name in tables:
                Path(folder, name).mkdir()
            cluster.bucket.get(
                (key, Path(folder, name, f"{number}.parquet"))
                for name, files in tables.items()
                for number, (first_block, key) in enumerate(files)
                if first_block in blocks
            )
            lines = subprocess.check_output(["corvid-check", folder, *tables, *chain], text=True)
        rows = sum(int(line.split()[1]) for line in lines.splitlines())
        return len(tables) * len(blocks) // BUNDLE_BLOCKS, rows

    with ThreadPoolExecutor(options.at_once) as pool:
        right = list(pool.map(one, shards(options)))
    print(json.dumps({"jobs": sum(n for n, _ in right), "rows": sum(n for _, n in right)}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, default=os.environ.get("REBUNDLE_CLUSTER"))
    commands = parser.add_subparsers(required=True)

    def command(name: str, action: Any, text: str) -> argparse.ArgumentParser:
        added = commands.add_parser(name, help=text)
        added.set_defaults(action=action)
        return added

    probing = command("ceiling", ceiling, "measure the store with curl; add up the machines' rates")
    generating = command("generate", generate, "write a part of the chain into the bucket")
    running = command("run", run, "run functions at once, each into the table TAG_NAME")
    listing = command("list", list_files, "put the names of those tables' files in the bucket")
    checking = command("check", check, "compare a part of the listed tables with the oracle")
    probing.add_argument("--streams", type=int, default=8)
    probing.add_argument("--seconds", type=float, default=15)
    generating.add_argument("--prefix", default="chain")
    running.add_argument("--blocks")
    running.add_argument("--small", metavar="BLOCKS", help="meanwhile, time runs over these")
    running.add_argument("--costly", action="append", default=[], help="a NAME to slow by hashing")
    for each in [running, listing, checking]:
        each.add_argument("tag")
    for each in [running, listing]:
        each.add_argument("functions", type=Path, nargs="+", help="named as the oracle's decoders")
    for each in [generating, checking]:
        each.add_argument("--bundles", type=int, required=True)
        each.add_argument("--mean-rows", type=int, required=True)
        each.add_argument("--first-block", type=int, default=0)
        each.add_argument("--shard-bundles", type=int, default=100)
        each.add_argument("--hot-every", type=int, default=1, help="one shard in so many is hot")
        each.add_argument("--part", default="0/1", help="I/N takes every Nth shard, from the Ith")
        each.add_argument("--at-once", type=int, default=2, help="shards in TMPDIR at a time")

    options = parser.parse_args()
    if options.cluster is None:
        parser.error("name the connection file with --cluster or REBUNDLE_CLUSTER")
    options.action(Cluster(options.cluster), options)


if __name__ == "__main__":
    main()
