"""Compares generated queries with DuckDB. Exits with 1 if any answer is wrong."""

import argparse
import secrets
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from chains import FIRST_CHAIN_SEED
from judge import Judge, Tally
from product import started

HEADINGS = ["ran", "refused at submit", "failed a bundle", "compared", "DuckDB cannot answer"]
HEADINGS += ["DuckDB's optimiser is wrong", "in play"]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/fuzz", description=__doc__)
    add = parser.add_argument
    add("--queries", type=int, default=2000, help="in all")
    add("--per-seed", type=int, default=500, metavar="N", help="queries on one seed's tables")
    add("--seed", type=int, help="the first; new by default")
    add("--chains", action="store_true", help=f"a new one from {FIRST_CHAIN_SEED}; see chains.py")
    add("--only", type=int, metavar="N", help="only this query of the seed")
    add("--jobs", type=int, default=4, help="each keeps about one core busy")
    add("--by-commands", type=int, default=2, metavar="N", help="of each seed, through the cluster")
    add("--without", metavar="PATCH", help="switch off this patch over DataFusion")
    add("--error", metavar="REGEX", help="count such a refusal or failure as wrong, to shrink it")
    add("--examples", action="store_true", help="show the shortest query of each cause")
    add("--binaries", type=Path, required=True, help="the folder of rebundle and rebundle-fuzz")
    options = parser.parse_args()
    if options.seed is None:
        options.seed = FIRST_CHAIN_SEED * options.chains + secrets.randbelow(10**9)
    return options


def work(options: argparse.Namespace, start: int) -> Tally:
    seed = options.seed + start // options.per_seed
    numbers = range(min(options.per_seed, options.queries - start))
    if options.only is not None:
        numbers = range(options.only, options.only + 1)
    with started(options.binaries) as product:
        judge = Judge(product, seed, options.without, options.error)
        judge.judge(numbers, options.by_commands)
    return judge.tally


def main() -> int:
    options = arguments()
    if options.only is not None:
        options.queries = 1
    starts = range(0, options.queries, options.per_seed)
    print(f"seeds {options.seed} to {options.seed + len(starts) - 1}", flush=True)
    tally = Tally()
    with ProcessPoolExecutor(options.jobs) as pool:
        for part in pool.map(partial(work, options), starts):
            tally.merge(part)
    tally.show(HEADINGS, options.examples)
    return 1 if tally.total("wrong") else 0


if __name__ == "__main__":
    sys.exit(main())
