"""Writes a few bundles of history.py's chain with a set's answers, or checks tables against those.

scale/main.py runs this on many machines, each for its own bundles.
"""

import argparse
import json
from pathlib import Path

import mainnet
import polars as pl
import sets
from history import History
from work import TABLES, Job

HOT_FACTOR = 40


def generate(args: argparse.Namespace) -> None:
    jobs = [Job(file) for file in sets.Work(sets.SETS[args.set], "binary").files()]
    first = (args.first_block - mainnet.FIRST_BLOCK) // 1000
    answers: dict[str, sets.Digest] = {}
    for index in range(first, first + args.bundles):
        mean_rows = args.mean_rows
        if args.hot and index == first:
            drawn = mainnet.Bundle(args.seed, index, mean_rows).rows
            mean_rows = round(mean_rows * HOT_FACTOR * mean_rows / drawn)
        history = History(args.folder, args.seed, args.bundles, mean_rows)
        history.write_bundle(index, "binary", TABLES, args.folder)
        block = mainnet.FIRST_BLOCK + index * 1000
        bundle = {table: next(args.folder.glob(f"{table}/*__{block}_to_*")) for table in TABLES}
        answers |= {f"{job.name}/{block}": sets.answer("binary", job, bundle) for job in jobs}
    (args.folder / "answers").mkdir()
    (args.folder / "answers" / f"{args.first_block}.json").write_text(json.dumps(answers))


def check(args: argparse.Namespace) -> None:
    """FOLDER/NAME/BLOCK holds the files of a table's bundle. NAME may end in `__` and any word.

    Prints the rows of each.
    """
    answers = json.loads((args.folder / "answers.json").read_text())
    tables = [it.name for it in args.folder.iterdir() if it.is_dir()]
    places = {
        f"{table}/{place.split('/')[1]}": expected
        for table in tables
        for place, expected in answers.items()
        if place.split("/")[0] == table.partition("__")[0]
    }
    for place, expected in places.items():
        files = list((args.folder / place).glob("*.parquet"))
        found = sets.digest(pl.scan_parquet(files, hive_partitioning=False)) if files else (0, 0)
        if list(found) != expected:
            raise SystemExit(f"{place} should be {expected}, but is {found}")
        print(place, found[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    generating, checking = commands.add_parser("generate"), commands.add_parser("check")
    for each, action in [(generating, generate), (checking, check)]:
        each.set_defaults(action=action)
        each.add_argument("folder", type=Path)
    generating.add_argument("--set", required=True, choices=sets.SETS)
    for option in ["--seed", "--first-block", "--bundles", "--mean-rows", "--hot"]:
        generating.add_argument(option, type=int, required=True)
    args = parser.parse_args()
    args.action(args)


if __name__ == "__main__":
    main()
