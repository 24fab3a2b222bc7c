"""Makes a folder that `upgrades/pipeline.rs` opens: python make_pipeline.py RELEASED_BINARY FORMAT

It has windows and a total below an import that grows. Format 7's also has reorgs that its release misjudged,
and later ones a model in Trino's dialect, a pruned import and an open stage.
Never make an old one again.
"""

import datetime
import os
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import psutil
import pyarrow as pa
import pyarrow.parquet as pq

binary, stored_format = Path(sys.argv[1]).resolve(), int(sys.argv[2])
archive = Path(__file__).resolve().with_name(f"pipeline-{stored_format}.tar.gz")
os.chdir(tempfile.mkdtemp())
os.environ["REBUNDLE_CLUSTER"] = "cluster/cluster.json"


def rebundle(line):
    done = subprocess.run([binary, *line.split()], capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr


def run(table, sql, options=""):
    Path(f"{table}.sql").write_text(f"{sql}\n")
    rebundle(f"run {table}.sql --into {table} --id {table} {options}")


def export(folder, bundles, memo="12"):
    """Has a row in every tenth block."""
    Path("files", folder).mkdir(parents=True)
    for first in (it * 1000 for it in bundles):
        blocks = range(first, first + 1000, 10)
        rows = {"block_number": blocks, "k": [it % 7 for it in blocks], "n": [1] * len(blocks)}
        rows |= {"memo": [memo] * len(blocks), "fee": ["34"] * len(blocks)}
        rows["data"] = [(5 * 10**18 << 128 | 900).to_bytes(32, "big")] * len(blocks)
        pq.write_table(pa.table(rows), f"files/{folder}/{first}_to_{first + 999}.parquet")


def fork(table, blocks, end, chain, columns, options=None):
    """Exports the blocks, and imports them if there are `options`."""
    folder = Path("files", f"{table}-{blocks.start}")
    folder.mkdir()
    rows = {"block_number": blocks, "chain_id": [chain] * len(blocks)}
    rows |= {name: [value(it) for it in blocks] for name, value in columns.items()}
    pq.write_table(pa.table(rows), folder / f"{table}__{blocks.start}_to_{end - 1}.parquet")
    if options is not None:
        rebundle(f"import {table} {folder} {options}")


def misjudged_reorgs():
    for chain, (dense, sparse) in enumerate([("blocks", "pools"), ("heads", "pairs")], 1):
        fork(dense, range(1800), 1800, chain, {"fork": lambda _: 0}, "")
        fork(sparse, range(0, 1800, 50), 1800, chain, {"its": lambda _: 0}, "")
        both = f"{dense} join {sparse} using (block_number)"
        run(f"{sparse}_joined", f"select block_number, fork - its as n from {both}")
        # Of the second pair, both are on the new fork, and the join has followed.
        its = {"its": lambda block, chain=chain: int(chain == 2 and block >= 1790)}
        fork(sparse, range(1750, 2000, 50), 2000, chain, its, "--from-block 1750")
        fork(dense, range(1790, 2000), 2000, chain, {"fork": lambda _: 1}, "--from-block 1790")
    rebundle("refresh pairs_joined")
    fork("heads", range(2000, 2100), 2100, 2, {"fork": lambda _: 1})
    fork("pairs", range(2000, 2100, 50), 2100, 2, {"its": lambda _: 1})
    fork("pools", range(1800, 2000, 50), 2000, 1, {"its": lambda _: 1})

    def stamp(late):
        return {"updated_at": lambda it: datetime.datetime.fromtimestamp(it + late, datetime.UTC)}

    fork("stamped", range(2000), 2000, 3, stamp(0), "")
    run("upserted", "select block_number, updated_at from stamped")
    fork("stamped", range(1990, 2000), 2000, 3, stamp(1), "--from-block 1990")


export("logs", range(2))
export("logs2", [2])
export("logs-3", [3])
export("worded-3", [3], memo="refund")

options = ["--dir", "cluster", "--workers", "1", "--slots", "2", "--retention", "36500d"]
up = subprocess.Popen([binary, "up", *options])
try:
    while not Path("cluster/cluster.json").exists():
        time.sleep(0.1)
    rebundle("import logs files/logs")
    over = "over (partition by k order by block_number) as n from logs"
    run("balances", f"select block_number, sum(n) {over}")
    run("previous", f"select block_number, lag(block_number, 1, -1) {over}")
    run("total", "select k, sum(n) as n from logs group by k")
    # Format 7's release made 0 of this.
    run(
        "low",
        "select block_number, cast(cast(to_uint256(data) % power(2, 128) as double) as bigint) as n "
        "from logs",
    )
    if stored_format >= 8:
        run("trino", "select block_number, n from logs", "--dialect trino")
        rebundle("declare logs --decimal memo")
    rebundle("import logs files/logs2 --append")
    rebundle("refresh logs --downstream")

    if stored_format == 7:
        misjudged_reorgs()
    else:
        rebundle("import pruned files/logs")
        rebundle("import pruned files/logs2 --append")
        Path("project").mkdir()
        for factor, stage in [(2, ""), (3, "--stage pr")]:
            Path("project/model.sql").write_text(
                f"select block_number, n * {factor} as n from logs\n"
            )
            Path("project/below.sql").write_text("select block_number, n + 1 as n from model\n")
            rebundle(f"apply project {stage}")
        run("kept", "select block_number, n * 5 as n from pruned")
        rebundle("declare pruned --keep-from 1000")
finally:
    for process in [psutil.Process(up.pid), *psutil.Process(up.pid).children(recursive=True)]:
        process.kill()
with tarfile.open(archive, "w:gz") as tar:
    later = [*Path("files").glob("*-*"), *Path().glob("*.sql"), *Path().glob("project")]
    for path in ["cluster/up.json", "cluster/store", *later]:
        tar.add(path)
