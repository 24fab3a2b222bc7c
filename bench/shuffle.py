"""Times a group across bundles on more and more slots, and counts its requests to the store.

Each key has two rows, half the table apart, so nothing merges before the shuffle.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

import cluster
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from work import RELEASE, cpu_seconds, family


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/run shuffle",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--keys", type=int, default=100_000_000, help="groups in the result")
    add("--bundles", type=int, default=400, help="of the source")
    add("--slots", type=int, nargs="+", default=[2, 4, 8, 16], help="each has a core and 512 MiB")
    add("--by-block", action="store_true", help="give each key a block, and so write bundles")
    add("--binary", type=Path, default=RELEASE / "rebundle", help="the rebundle to time")
    add("--scratch", type=Path, default=Path("/dev/shm"), help="a tmpfs")
    return parser.parse_args()


def write_source(folder: Path, rows: int, bundles: int) -> None:
    folder.mkdir()
    for bundle in range(bundles):
        n = np.arange(rows * bundle // bundles, rows * (bundle + 1) // bundles)
        blocks = bundle * 1000 + np.arange(len(n)) * 1000 // len(n)
        pq.write_table(
            pa.table({"block_number": blocks, "n": n}),
            folder / f"{bundle * 1000}_to_{bundle * 1000 + 999}.parquet",
            use_dictionary=False,
            column_encoding="DELTA_BINARY_PACKED",
        )


def peak_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def measure(ours: cluster.Cluster, function: Path, keys: int) -> str:
    workers = ours.pids("worker")
    requests, cpu, began = ours.store_counter("requests"), cpu_seconds(workers), time.monotonic()
    status = json.loads(ours.command("run", function, "--into", "totals", "--json"))
    wall, cpu = time.monotonic() - began, cpu_seconds(workers) - cpu
    requests = ours.store_counter("requests") - requests
    peak = max(peak_mib(process.pid) for process in family(workers))
    right = f"SELECT count(*), sum(k) FROM totals WHERE total = 2 * k + {keys}"
    found = ours.command("query", "--csv", right).split()[-1]
    if (status["rows"], found) != (keys, f"{keys},{keys * (keys - 1) // 2}"):
        raise SystemExit(f"the totals are wrong: {status['rows']} rows, and {found}")
    return f"{wall:.1f} s, {cpu:.1f} CPU s, {requests} requests, at most {peak} MiB in a slot"


def main() -> None:
    options = arguments()
    cores = sorted(cluster.set_aside(max(options.slots), idlest=True))
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:
        source, function = Path(scratch, "source"), Path(scratch, "totals.sql")
        write_source(source, 2 * options.keys, options.bundles)
        block = ", max(block_number) AS block_number" if options.by_block else ""
        function.write_text(
            f"SELECT n % {options.keys} AS k, sum(n) AS total{block} FROM numbers GROUP BY 1"
        )
        for slots in options.slots:
            with (
                tempfile.TemporaryDirectory(dir=scratch) as folder,
                cluster.running(
                    options.binary, Path(folder), set(cores[:slots]), ["--slot-memory", "512MiB"]
                ) as ours,
            ):
                ours.command("import", "numbers", source)
                print(f"{slots} slots: {measure(ours, function, options.keys)}", flush=True)


if __name__ == "__main__":
    main()
