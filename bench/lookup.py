"""Times job A alone, and with a join to a lookup of tokens, by turns.

The lookup has every token of the chain, among made-up ones. Each timed run gets a new version of
it, so that fetching and indexing it are timed too. The rows of every run are checked.
"""

import argparse
import shlex
import shutil
import statistics
import sys
import tempfile
from pathlib import Path

import cluster
import duckdb
from main import Chain
from work import RELEASE, A, Job, Timing

TRANSFER = "ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef"
WITH_A = f"FROM (\n{A.file.read_text()}\n) a"
JOINS = {
    "left_join": f"SELECT a.*, symbol, decimals {WITH_A} LEFT JOIN tokens ON address = token",
    "join": f"SELECT a.*, symbol, decimals {WITH_A} JOIN tokens ON address = token",
    "in": f"SELECT a.* {WITH_A} WHERE token IN (SELECT address FROM tokens)",
}


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/run lookup",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--tokens", type=int, default=100_000, help="rows of the lookup, 50,000 or more")
    add("--joins", nargs="+", choices=JOINS, default=list(JOINS))
    add("--repeats", type=int, default=5, help="timed runs of each")
    add("--seed", type=int, default=1, help="of the chain and the faults")
    add("--bundles", type=int, default=200)
    add("--mean-rows", type=int, default=190_000, help="logs in a bundle")
    add("--hot-share", type=float, default=0.015, help="of bundles that hold 40 times the mean")
    add("--cores", type=int, default=8, help="how many are measured; the store gets the rest")
    add("--binary", type=Path, default=RELEASE / "rebundle", help="the rebundle to time")
    add("--tools", type=Path, default=RELEASE, help="holds the generator and checker to use")
    add("--up", type=shlex.split, default=[], help="for `rebundle up`, as in --up='--workers 2'")
    add("--scratch", type=Path, default=Path("/dev/shm"), help="a tmpfs")
    return parser.parse_args()


def write_tokens(logs: Path, count: int, file: Path) -> None:
    """In no useful order, so that the busy tokens are not neighbours."""
    duckdb.execute(f"""
        COPY (
            WITH used AS (
                SELECT DISTINCT address FROM read_parquet('{logs}/*.parquet')
                WHERE topic0 = unhex('{TRANSFER}')
            ), others AS (
                SELECT unhex(sha1(n::VARCHAR)) FROM range({count}) r(n)
                WHERE n >= (SELECT count(*) FROM used)
            )
            SELECT address, upper(left(md5(address), (3 + hash(address) % 4)::INT)) AS symbol,
                   [18, 18, 18, 6, 8, 9][(1 + hash(symbol) % 6)::INT]::BIGINT AS decimals
            FROM (FROM used UNION ALL FROM others) ORDER BY address
        ) TO '{file}'
    """)


def check(chain: Chain, out: Path, job: Job, tokens: Path) -> None:
    """Job A's columns against the chain's own answers, and the others against the lookup."""
    files = f"read_parquet('{out / job.name}/**/*.parquet')"
    if "symbol" in job.file.read_text():
        wrong = f"FROM {files} a ANTI JOIN '{tokens}' t"
        wrong += " ON (a.token, a.symbol, a.decimals) = (t.address, t.symbol, t.decimals)"
        if duckdb.execute(f"{wrong} LIMIT 1").fetchall():
            raise SystemExit(f"{job.name} gave a token the wrong symbol or decimals")
        (out / A.name).mkdir()
        own = f"SELECT * EXCLUDE (symbol, decimals) FROM {files}"
        duckdb.execute(f"COPY ({own}) TO '{out / A.name}/all.parquet'")
    else:
        (out / job.name).rename(out / A.name)
    chain.check([A], out, exact=True)
    shutil.rmtree(out)


def measure(args: argparse.Namespace, scratch: Path) -> dict[str, list[Timing]]:
    cores = cluster.set_aside(args.cores)
    size = f"--bundles {args.bundles} --mean-rows {args.mean_rows} --hot-share {args.hot_share}"
    chain = Chain(args.tools, scratch / "chain", ["--seed", str(args.seed), *size.split()])
    logs, tokens, out = chain.generate(), scratch / "tokens.parquet", scratch / "out"
    write_tokens(logs, args.tokens, tokens)
    jobs = [A]
    for name in args.joins:
        jobs.append(Job(scratch / f"with_{name}.sql"))
        jobs[-1].file.write_text(JOINS[name])
    timings: dict[str, list[Timing]] = {job.name: [] for job in jobs}
    with cluster.running(args.binary.resolve(), scratch / "cluster", cores, args.up) as nodes:
        nodes.command("import", "logs", logs)
        nodes.command("faults", *cluster.STANDARD_FAULTS.split(), "--seed", str(args.seed))
        for job in jobs * (args.repeats + 1):
            nodes.command("import", "tokens", tokens, "--lookup")
            timings[job.name].append(nodes.time([job], out))
            check(chain, out, job, tokens)
            nodes.discard("tokens")
            print(f"{job.name}: {timings[job.name][-1]}", file=sys.stderr)
    return {name: runs[1:] for name, runs in timings.items()}


def main() -> None:
    args = arguments()
    with tempfile.TemporaryDirectory(dir=args.scratch) as scratch:
        timings = measure(args, Path(scratch))
    alone = statistics.median(run.cpu_s for run in timings[A.name])
    print("| Function | Wall s | CPU s, every run | Median | Over job A |\n|---|---|---|---|---|")
    for name, runs in timings.items():
        wall = statistics.median(run.wall_s for run in runs)
        cpu = statistics.median(run.cpu_s for run in runs)
        each = " ".join(f"{run.cpu_s:.2f}" for run in runs)
        print(f"| {name} | {wall:.2f} | {each} | {cpu:.2f} | {cpu / alone - 1:+.0%} |")


if __name__ == "__main__":
    main()
