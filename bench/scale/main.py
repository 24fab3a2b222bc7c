"""Times reruns on a cluster of many machines, and checks every bundle that they wrote.

Every machine takes the same steps, and does what its role has to do in each. Begin a step when all
have ended the last. `rebundle`, `minio` and curl must be on the PATH.
"""

import argparse
import json
import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import chains
import timing
from ceiling import bytes_per_second
from fleet import Fleet, until

BENCH = Path(__file__).resolve().parent.parent
# The largest first, since a user gets three imports at once.
SET_TABLES = ["traces", "logs", "transactions", "blocks"]
LOST_REPLIES = "--drop-reply 0.02 --delay-reply 0.02 --duplicate-reply 0.02"
STANDARD_FAULTS = f"{LOST_REPLIES} --requests-per-minute 350".split()
SMALL_RUN_BUNDLES = range(5, 25)
SMALL_FUNCTIONS = ["token_transfers", "erc20_transfers"]
# On one machine at once. Making a hot bundle takes 25 GB of a worker's memory, and others up to 2.
GENERATORS, CHECKERS = 4, 8
Options = argparse.Namespace


def start(fleet: Fleet, options: Options) -> None:
    fleet.start_store()
    if fleet.own.role == "client":
        fleet.init()
    fleet.start_node(options.slots)
    if fleet.own.role == "client":
        workers, cluster = len(fleet.of("worker")), fleet.cluster()
        until(lambda: sum(it["role"] == "worker" for it in cluster.command("nodes")) == workers)


def ceiling(fleet: Fleet, _: Options) -> None:
    rate = bytes_per_second(fleet.cluster().bucket, streams=32, seconds=22)
    print(json.dumps({"mb_per_second": round(rate / 1e6)}))


def in_parts(fleet: Fleet, options: Options, most: int) -> Options:
    """A part for each core, to `most` a machine. Each worker's first part may get hot shards."""
    machines = fleet.of("worker") + fleet.of("store")
    owners = [it for core in range(most) for it in machines if core < it.cores]
    options.parts, options.hot_parts = len(owners), len(fleet.of("worker"))
    options.own_parts = [part for part, it in enumerate(owners) if it == fleet.own]
    return options


def generate(fleet: Fleet, options: Options) -> None:
    options.claims = f"generate/{options.claims}"
    chains.generate(fleet.cluster(), in_parts(fleet, options, GENERATORS))


def tables(options: Options) -> list[str]:
    return SET_TABLES if options.set else ["logs"]


def import_tables(fleet: Fleet, options: Options) -> None:
    cluster, began = fleet.cluster(), time.monotonic()

    def one(table: str) -> None:
        folder = f"{options.prefix}/{table}" if options.set else options.prefix
        cluster.command("import", f"{options.namespace}.{table}", f"s3://data/{folder}")
        print(f"{table} after {time.monotonic() - began:.1f} s", flush=True)

    with ThreadPoolExecutor(3) as threads:
        list(threads.map(one, tables(options)))


def prepare(fleet: Fleet, options: Options) -> None:
    """Until every function could start, and then until the imports have their filters."""
    cluster, began = fleet.cluster(), time.monotonic()

    def one(function: Path) -> None:
        into = ["--into", f"{options.tag}_{function.stem}", "--namespace", options.namespace]
        cluster.command("run", str(function), *into, "--dry-run")
        print(f"{function.stem} after {time.monotonic() - began:.1f} s", flush=True)

    with ThreadPoolExecutor(len(options.functions)) as threads:
        list(threads.map(one, options.functions))
    filtered = [it for it in tables(options) if it != "blocks"]
    lines = [f'filtered_version{{table="{options.namespace}.{it}"}} 1' for it in filtered]
    wanted = {f"rebundle_catalog_{it}" for it in [*lines, "inspections 0"]}
    until(lambda: wanted <= set(cluster.get("catalog", "/metrics").decode().splitlines()))


def run_with_bug(fleet: Fleet, options: Options) -> None:
    fleet.cluster().command("faults", "--clear")
    options.with_bug, options.small = True, None
    save(fleet, "bug", timing.run(fleet.cluster(), options))


def rerun(fleet: Fleet, options: Options) -> None:
    fleet.cluster().command("faults", *STANDARD_FAULTS)
    ends = (SMALL_RUN_BUNDLES.start, SMALL_RUN_BUNDLES.stop)
    small = ":".join(str(options.first_block + it * chains.BUNDLE_BLOCKS) for it in ends)
    options.with_bug, options.small = False, small
    save(fleet, f"rerun-{options.tag}", timing.run(fleet.cluster(), options))
    fleet.cluster().command("faults", "--clear")


def save(fleet: Fleet, name: str, report: dict[str, object]) -> None:
    (fleet.folder / f"{name}.json").write_text(json.dumps(report))
    print(
        json.dumps({key: it for key, it in report.items() if key not in ["progress", "requests"]})
    )


def check(fleet: Fleet, options: Options) -> None:
    options.claims = f"check/{options.tag}/{options.claims}"
    chains.check(fleet.cluster(), in_parts(fleet, options, CHECKERS))


@dataclass
class Step:
    action: Callable[[Fleet, Options], None]
    roles: list[str] | None
    deadline_s: int


STEPS = {
    "start": Step(start, None, 180),
    "ceiling": Step(ceiling, ["worker"], 60),
    "generate": Step(generate, ["worker", "store"], 540),
    "import": Step(import_tables, ["client"], 540),
    "prepare": Step(prepare, ["client"], 240),
    "bug": Step(run_with_bug, ["client"], 300),
    "rerun": Step(rerun, ["client"], 400),
    "list": Step(lambda fleet, it: chains.list_files(fleet.cluster(), it), ["client"], 90),
    "check": Step(check, ["worker", "store"], 300),
    "stop": Step(lambda fleet, _: fleet.stop(), None, 60),
}


def end_after(seconds: int) -> None:
    """Ends this process and its commands then, but not the servers."""

    def end(*_: object) -> None:
        print(f"not done after {seconds} s", file=sys.stderr, flush=True)
        os.killpg(os.getpid(), signal.SIGKILL)

    if os.getpgrp() != os.getpid():
        os.setpgrp()
    signal.signal(signal.SIGALRM, end)
    signal.alarm(seconds)


def arguments() -> Options:
    formatter = argparse.ArgumentDefaultsHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("step", choices=STEPS)
    add("--machines", type=Path, required=True, help="a line for each: host, role and cores")
    add("--index", type=int, required=True, help="this machine's line, from 0")
    add("--folder", type=Path, required=True, help="for data and logs; the same on every store")
    add("--deadline", type=int, help="seconds, in place of the step's own")
    add("--slots", type=int, default=16, help="on each worker")
    add("--tag", default="full", help="begins the tables' names")
    add("--claims", default="first", help="a new word repeats `generate` or `check`")
    add("--set", default="mixed", help="of functions; or nothing, for the dozen decoders")
    add("--seed", type=int, default=70241, help="of the chain")
    add("--bundles", type=int, default=42_000, help="from the first")
    add("--blocks", help="to rerun, as A:B, in place of all")
    add("--mean-rows", type=int, default=215_000, help="logs in a bundle")
    add("--shard-bundles", type=int, default=5, help="made and checked together")
    add("--hot-every", type=int, default=132, help="one shard in so many has a hot bundle")
    options = parser.parse_args()
    decoders = [*BENCH.parent.glob("examples/*_swaps.sql"), *BENCH.glob("dozen/*.sql")]
    decoders.append(BENCH.parent / "examples/erc20_transfers.sql")
    functions = BENCH.glob(f"{options.set}/*.sql") if options.set else decoders
    # The first is also the small runs'.
    options.functions = sorted(functions, key=lambda it: (it.stem not in SMALL_FUNCTIONS, it))
    options.first_block = 18_000_000 if options.set else 0
    options.prefix = options.namespace = "chain"
    return options


def main() -> None:
    options = arguments()
    step, temporary = STEPS[options.step], options.folder / "tmp"
    temporary.mkdir(parents=True, exist_ok=True)
    os.environ["TMPDIR"] = tempfile.tempdir = str(temporary)
    fleet = Fleet(options.machines, options.index, options.folder, os.environ["FLEET_SECRET"])
    if step.roles is None or fleet.own.role in step.roles:
        began = time.monotonic()
        end_after(options.deadline or step.deadline_s)
        step.action(fleet, options)
        print(f"{options.step}: {time.monotonic() - began:.0f} s", file=sys.stderr)


if __name__ == "__main__":
    main()
