"""Times a daily job: an import and the first runs of three tables, then an append and a refresh.

The tables are a filter of the logs, a join of that to a lookup, and a total of the join. Each is
compared with DuckDB's answer.
"""

import argparse
import tempfile
import time
from pathlib import Path

import cluster
import duckdb
from main import Chain
from work import RELEASE

TABLES = {
    "moves": "SELECT block_number, log_index, address FROM logs WHERE topic2 IS NOT NULL",
    "named": "SELECT block_number, log_index, symbol FROM moves JOIN tokens USING (address)",
    "totals": "SELECT symbol, count(*) AS moves FROM named GROUP BY symbol",
}
TOKENS = "SELECT DISTINCT address, left(md5(address), 3) AS symbol FROM logs"


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/run daily",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--seed", type=int, default=1, help="of the chain")
    add("--bundles", type=int, default=200, help="before the append of seven")
    add("--mean-rows", type=int, default=50_000, help="logs in a bundle")
    add("--cores", type=int, default=8, help="how many are measured; the store gets the rest")
    add("--scratch", type=Path, default=Path("/dev/shm"), help="a tmpfs")
    return parser.parse_args()


def measure(args: argparse.Namespace, scratch: Path) -> dict[str, float]:
    def generate(name: str, size: str) -> Path:
        options = f"--seed {args.seed} --mean-rows {args.mean_rows} {size}"
        return Chain(RELEASE, scratch / name, options.split()).generate()

    old = generate("old", f"--bundles {args.bundles} --hot-share 0.015")
    new = generate("new", f"--bundles 7 --first-block {args.bundles * 1000}")
    judge, tokens = duckdb.connect(), scratch / "tokens.parquet"
    judge.read_parquet([f"{old}/*", f"{new}/*"]).create_view("logs")
    judge.sql(TOKENS).create("tokens")
    judge.table("tokens").write_parquet(str(tokens))
    for table, sql in TABLES.items():
        (scratch / f"{table}.sql").write_text(sql)
        judge.sql(sql).create(table)
    steps: dict[str, list[str | Path]] = {
        "import": ["import", "logs", old],
        "lookup": ["import", "tokens", tokens, "--lookup"],
        **{it: ["run", scratch / f"{it}.sql", "--into", it] for it in TABLES},
        "append": ["import", "logs", new, "--append"],
        "refresh": ["refresh", "logs", "--downstream"],
    }
    seconds, cores = {}, cluster.set_aside(args.cores)
    with cluster.running(RELEASE / "rebundle", scratch / "cluster", cores, []) as nodes:
        for step, words in steps.items():
            began = time.monotonic()
            nodes.command(*words)
            seconds[step] = time.monotonic() - began
        for table in TABLES:
            nodes.command("export", table, scratch / table)
            found, right = judge.read_parquet(f"{scratch / table}/**/*.parquet"), judge.table(table)
            if len(found) != len(right) or len(right.except_(found)):
                raise SystemExit(f"`{table}` has wrong rows")
    return seconds


def main() -> None:
    args = arguments()
    with tempfile.TemporaryDirectory(dir=args.scratch) as scratch:
        seconds = measure(args, Path(scratch))
    print(", ".join(f"{step} {it:.2f} s" for step, it in seconds.items()))


if __name__ == "__main__":
    main()
