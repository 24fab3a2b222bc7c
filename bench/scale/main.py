"""Times reruns on a cluster of many machines, and checks every bundle that they wrote.

`ceiling`, `generate` and `check` are run on many machines at once, the last two once for each core,
with its own `--part`. `rebundle` and `corvid-check` must be on the PATH.
"""

import argparse
import json
import os
from pathlib import Path
from typing import Any

from ceiling import bytes_per_second
from chains import check, generate, list_files
from cluster import Cluster
from timing import run


def ceiling(cluster: Cluster, options: argparse.Namespace) -> None:
    rate = bytes_per_second(cluster.bucket, options.streams, options.seconds)
    print(json.dumps({"mb_per_second": round(rate / 1e6)}))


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
    running.add_argument("--blocks")
    running.add_argument("--small", metavar="BLOCKS", help="meanwhile, time runs over these")
    running.add_argument("--with-bug", action="store_true", help="leave rows for a rerun to fix")
    for each in [running, listing, checking]:
        each.add_argument("tag")
    for each in [running, listing]:
        each.add_argument("functions", type=Path, nargs="+", help="named as the oracle's are")
        each.add_argument("--namespace", default="default")
    for each in [generating, checking]:
        each.add_argument("--seed", type=int, required=True)
        each.add_argument("--bundles", type=int, required=True)
        each.add_argument("--mean-rows", type=int, required=True)
        each.add_argument("--set", help="a set such as `mixed`, in place of the dozen decoders")
        each.add_argument("--first-block", type=int, default=0, help="a set's is 18000000 or later")
        each.add_argument("--prefix", default="chain", help="where the chain is in the bucket")
        each.add_argument("--shard-bundles", type=int, default=5)
        each.add_argument("--hot-every", type=int, default=20, help="one shard in so many is hot")
        each.add_argument("--part", default="0/1", help="I/N takes the Ith of N equal parts")
        each.add_argument("--claims", help="a new word, under which parts help slower ones")

    options = parser.parse_args()
    if options.cluster is None:
        parser.error("name the connection file with --cluster or REBUNDLE_CLUSTER")
    options.action(Cluster(options.cluster), options)


if __name__ == "__main__":
    main()
