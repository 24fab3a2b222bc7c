"""Generates a chain into the bucket, and checks tables against it, in shards of a few bundles.

No machine needs all of it. A shard has at most one hot bundle, of 40 times the usual rows. A Corvid
chain has logs for the dozen decoders. With `--set`, it is ../history.py's, which has four tables.
"""

import argparse
import gzip
import heapq
import json
import os
import random
import subprocess
import sys
import tempfile
from collections.abc import Iterator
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


@dataclass
class Shard:
    blocks: range
    is_hot: bool

    def arguments(self, options: argparse.Namespace) -> list[str]:
        place = f"--first-block {self.blocks.start} --bundles {len(self.blocks) // BUNDLE_BLOCKS}"
        kind = f"--hot {int(self.is_hot)}" + (f" --set {options.set}" if options.set else "")
        return f"{place} --seed {options.seed} --mean-rows {options.mean_rows} {kind}".split()


def dealt(options: argparse.Namespace, parts: int) -> list[list[Shard]]:
    """The hot shards go first, each to the part with the least work."""
    end = options.first_block + options.bundles * BUNDLE_BLOCKS
    step = options.shard_bundles * BUNDLE_BLOCKS
    every = [
        Shard(range(start, min(start + step, end)), index % options.hot_every == 0)
        for index, start in enumerate(range(options.first_block, end, step))
    ]
    loads = [(0, it) for it in range(parts)]
    hands: list[list[Shard]] = [[] for _ in range(parts)]
    for shard in sorted(every, key=lambda shard: not shard.is_hot):
        load, taker = loads[0]
        heapq.heapreplace(loads, (load + options.shard_bundles + HOT_COST * shard.is_hot, taker))
        hands[taker].append(shard)
    return hands


def shards(cluster: Cluster, options: argparse.Namespace) -> Iterator[Shard]:
    """This part's, and with `--claims` those that a few other parts have not reached yet."""
    part, parts = map(int, options.part.split("/"))
    hands = dealt(options, parts)

    def claim(shard: Shard) -> bool:
        return cluster.bucket.create(f"claims/{options.claims}/{shard.blocks.start}")

    if options.claims is None:
        yield from hands[part]
        return
    yield from filter(claim, hands[part])
    for hand in random.sample(hands, min(parts, HELPED_PARTS)):
        yield from takewhile(claim, (it for it in reversed(hand) if not it.is_hot))


def generate(cluster: Cluster, options: argparse.Namespace) -> None:
    def one(shard: Shard) -> None:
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

    for shard in shards(cluster, options):
        one(shard)


def list_files(cluster: Cluster, options: argparse.Namespace) -> None:
    names = [function.stem for function in options.functions]
    files = {it: list(cluster.files(f"{options.namespace}.{options.tag}_{it}")) for it in names}
    cluster.bucket.write(f"checks/{options.tag}", gzip.compress(json.dumps(files).encode(), 1))
    print(f"listed {sum(map(len, files.values()))} files")


def check(cluster: Cluster, options: argparse.Namespace) -> None:
    tables = json.loads(gzip.decompress(cluster.bucket.read(f"checks/{options.tag}")))

    def one(shard: Shard) -> tuple[int, int]:
        with tempfile.TemporaryDirectory() as folder:
            wanted = [
                (key, Path(folder, name, str(first_block), f"{number}.parquet"))
                for name, files in tables.items()
                for number, (first_block, key) in enumerate(files)
                if first_block in shard.blocks
            ]
            command = ["corvid-check", folder, *tables, *shard.arguments(options)]
            if options.set:
                answers = f"{options.prefix}/answers/{shard.blocks.start}.json"
                wanted.append((answers, Path(folder, "answers.json")))
                command = [*SHARD, "check", folder]
            for made in {Path(folder, name) for name in tables} | {it.parent for _, it in wanted}:
                made.mkdir(parents=True, exist_ok=True)
            cluster.bucket.get(wanted)
            lines = subprocess.check_output(command, env=ONE_THREAD, text=True)
        rows = sum(int(line.split()[1]) for line in lines.splitlines())
        return len(tables) * len(shard.blocks) // BUNDLE_BLOCKS, rows

    right = list(map(one, shards(cluster, options)))
    print(json.dumps({"jobs": sum(n for n, _ in right), "rows": sum(n for _, n in right)}))
