"""Measures the workers' CPU time for the ERC-20 decoder, with each kind of check and as a diff."""

import argparse
import json
import statistics
import subprocess
import tempfile
from pathlib import Path

import cluster
from work import RELEASE, cpu_seconds

DECODER = Path(__file__).parent.parent / "examples" / "erc20_transfers.sql"
KEY = ["--unique", "block_number,log_index"]
CONDITIONS = ["--check", "amount_f64 >= 0", "--check", "token <> 0x0 AND sender IS NOT NULL"]
CASES = {
    "no checks": [],
    "a key with the block": KEY,
    "a key with a hash": ["--unique", "transaction_hash,log_index"],
    "two conditions": CONDITIONS,
    "the first key and both conditions": KEY + CONDITIONS,
}


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/run checks",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--seed", default="1", help="of the chain")
    add("--bundles", default="40")
    add("--hot-share", default="0.025", help="of bundles that hold 40 times the mean")
    add("--repeats", type=int, default=9, help="runs of each case, in turn")
    add("--binary", type=Path, default=RELEASE / "rebundle", help="the rebundle to time")
    add("--scratch", type=Path, default=Path("/dev/shm"), help="a tmpfs")
    return parser.parse_args()


def one_round(nodes: cluster.Cluster, fix: Path) -> dict[str, float]:
    workers, times = nodes.pids("worker"), {}

    def run(case: str, *words: str | Path) -> dict[str, int]:
        before = cpu_seconds(workers)
        status = json.loads(nodes.command("run", *words, "--into", "t", "--json"))
        times[case] = cpu_seconds(workers) - before
        return dict(status)

    rows = set()
    for case, options in CASES.items():
        rows.add(run(case, DECODER, *options)["rows"])
        if not options:
            same = run("a diff that changes nothing", DECODER, "--diff")
            fixed = run("a diff that changes every bundle", fix, "--diff")
            rows |= {it["rows"] + it["removed"] + it["added"] for it in (same, fixed)}
        nodes.discard("t")
    if len(rows) != 1:
        raise SystemExit(f"the runs disagree on the table's rows: {rows}")
    return times


def main() -> None:
    args = arguments()
    binary, cores = args.binary.resolve(), cluster.set_aside(4, idlest=True)
    with tempfile.TemporaryDirectory(dir=args.scratch) as scratch:
        chain, fix = Path(scratch, "chain"), Path(scratch, "fix.sql")
        size = ["--seed", args.seed, "--bundles", args.bundles, "--hot-share", args.hot_share]
        size += ["--mean-rows", "100000"]
        subprocess.run([binary, "generate", chain, *size], check=True, capture_output=True)
        fix.write_text(f"{DECODER.read_text()} AND log_index % 50 <> 0")
        with cluster.running(binary, Path(scratch, "cluster"), cores, []) as nodes:
            nodes.command("import", "logs", chain / "logs")
            # The first round indexes the hashes.
            rounds = [one_round(nodes, fix) for _ in range(args.repeats + 1)][1:]
    print("| Case | CPU s | Against no checks |\n|---|--:|--:|")
    for case in rounds[0]:
        seconds = statistics.median(it[case] for it in rounds)
        ratio = statistics.median(it[case] / it["no checks"] for it in rounds)
        print(f"| {case} | {seconds:.2f} | {ratio - 1:+.1%} |")


if __name__ == "__main__":
    main()
