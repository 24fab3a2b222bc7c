"""Generates a chain into the bucket, and checks tables against it, in shards of a few bundles.

No machine needs all of it. A shard has at most one hot bundle, of 40 times the usual rows. A Corvid
chain has logs for the dozen decoders. With `--set`, it is ../history.py's, which has four tables.
"""

import argparse
import gzip
import json
import os
import random
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import takewhile
from pathlib import Path

from cluster import Cluster

BUNDLE_BLOCKS = 1000
# What a hot bundle costs to make or check, in ordinary ones.
HOT_COST = 40
HELPED_PARTS = 20
SHARD = [sys.executable, str(Path(__file__).parent.parent / "shard.py")]
ONE_THREAD = os.environ | {"POLARS_MAX_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
# Every machine reads the listing at once, and an object is on few of the store's.
LISTING_COPIES = 16


@dataclass
class Shard:
    blocks: range
    is_hot: bool

    def arguments(self, options: argparse.Namespace) -> list[str]:
        place = f"--first-block {self.blocks.start} --bundles {len(self.blocks) // BUNDLE_BLOCKS}"
        kind = f"--hot {int(self.is_hot)}" + (f" --set {options.set}" if options.set else "")
        return f"{place} --seed {options.seed} --mean-rows {options.mean_rows} {kind}".split()


def dealt(options: argparse.Namespace) -> list[list[Shard]]:
    """The hot shards go first, each to the part with the least work of those that can hold one."""
    end = options.first_block + options.bundles * BUNDLE_BLOCKS
    step = options.shard_bundles * BUNDLE_BLOCKS
    every = [
        Shard(range(start, min(start + step, end)), index % options.hot_every == 0)
        for index, start in enumerate(range(options.first_block, end, step))
    ]
    hands: list[list[Shard]] = [[] for _ in range(options.parts)]
    loads = [0] * options.parts
    for shard in sorted(every, key=lambda shard: not shard.is_hot):
        takers = loads[: options.hot_parts] if shard.is_hot else loads
        taker = takers.index(min(takers))
        loads[taker] += options.shard_bundles + HOT_COST * shard.is_hot
        hands[taker].append(shard)
    return hands


def each_shard(cluster: Cluster, options: argparse.Namespace, do: Callable[[Shard], None]) -> None:
    """Each part has a thread. It does its own shards, and then some that others have not reached."""
    hands = dealt(options)

    def claim(shard: Shard) -> bool:
        return cluster.bucket.create(f"claims/{options.claims}/{shard.blocks.start}")

    def shards(part: int) -> Iterator[Shard]:
        yield from filter(claim, hands[part])
        if part < options.hot_parts:
            yield from filter(claim, (it for hand in hands for it in hand[1:] if it.is_hot))
        for hand in random.sample(hands, min(options.parts, HELPED_PARTS)):
            yield from takewhile(claim, (it for it in reversed(hand) if not it.is_hot))

    def work(part: int) -> None:
        for shard in shards(part):
            try:
                do(shard)
            except subprocess.CalledProcessError as error:
                failed.append(f"the shard at {shard.blocks.start} failed: {error}")

    failed: list[str] = []
    with ThreadPoolExecutor(len(options.own_parts)) as threads:
        list(threads.map(work, options.own_parts))
    if failed:
        raise SystemExit("\n".join(failed))


def answers_key(options: argparse.Namespace, shard: Shard) -> str:
    return f"{options.prefix}/answers/{shard.blocks.start}.json"


def generate(cluster: Cluster, options: argparse.Namespace) -> None:
    """With new claims, a set's chain gets only the shards that it lacks."""

    def one(shard: Shard) -> None:
        if options.set and cluster.bucket.has(answers_key(options, shard)):
            return
        with tempfile.TemporaryDirectory() as folder:
            program = SHARD if options.set else ["rebundle"]
            command = [*program, "generate", folder, *shard.arguments(options)]
            subprocess.run(command, env=ONE_THREAD, check=True)
            files = {
                f"{options.prefix}/{it.relative_to(folder)}": it for it in Path(folder).glob("*/*")
            }
            # The answers go last, so that they show a whole shard.
            for last in [False, True]:
                cluster.bucket.put(it for it in files.items() if ("/answers/" in it[0]) == last)

    each_shard(cluster, options, one)


def list_files(cluster: Cluster, options: argparse.Namespace) -> None:
    names = [function.stem for function in options.functions]
    tables = [f"{options.namespace}.{options.tag}_{it}" for it in names]
    with ThreadPoolExecutor() as threads:
        files = dict(zip(names, threads.map(cluster.files, tables), strict=True))
        listing = gzip.compress(json.dumps(files).encode(), 1)
        keys = [f"checks/{options.tag}/{copy}" for copy in range(LISTING_COPIES)]
        list(threads.map(lambda key: cluster.bucket.write(key, listing), keys))
    print(f"listed {sum(map(len, files.values()))} files")


def check(cluster: Cluster, options: argparse.Namespace) -> None:
    """Prints a line for each shard as it ends, so that a check which is stopped keeps its counts."""
    listing = cluster.bucket.read(f"checks/{options.tag}/{random.randrange(LISTING_COPIES)}")
    tables = json.loads(gzip.decompress(listing))

    def one(shard: Shard) -> None:
        with tempfile.TemporaryDirectory() as folder:
            wanted = [
                (key, Path(folder, name, str(first_block), f"{number}.parquet"))
                for name, bundles in tables.items()
                for first_block in shard.blocks[::BUNDLE_BLOCKS]
                for number, key in enumerate(bundles.get(str(first_block), []))
            ]
            command = ["corvid-check", folder, *tables, *shard.arguments(options)]
            if options.set:
                wanted.append((answers_key(options, shard), Path(folder, "answers.json")))
                command = [*SHARD, "check", folder]
            for made in {Path(folder, name) for name in tables} | {it.parent for _, it in wanted}:
                made.mkdir(parents=True, exist_ok=True)
            cluster.bucket.get(wanted)
            lines = subprocess.check_output(command, env=ONE_THREAD, text=True)
        jobs = len(tables) * len(shard.blocks) // BUNDLE_BLOCKS
        rows = sum(int(line.split()[1]) for line in lines.splitlines())
        counts = {"shard": shard.blocks.start, "jobs": jobs, "rows": rows}
        print(json.dumps(counts) + "\n", end="", flush=True)

    each_shard(cluster, options, one)
