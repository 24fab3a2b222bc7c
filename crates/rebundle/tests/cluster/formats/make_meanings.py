"""Makes the folder that `upgrades/meanings.rs` opens: python make_meanings.py BINARY_0_8

Its functions have other rows, types or marks in later releases. Never make it again.
"""

import contextlib
import os
import subprocess
import sys
import tarfile
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import psutil
import pyarrow as pa
import pyarrow.parquet as pq

binary = Path(sys.argv[1]).resolve()
archive = Path(__file__).resolve().with_name("meanings-8.tar.gz")
os.chdir(tempfile.mkdtemp())
os.environ["REBUNDLE_CLUSTER"] = "cluster/cluster.json"
RANKS = "select block_number, row_number() over (partition by block_number order by i) as n from"


def rebundle(line: str) -> str:
    return subprocess.check_output([binary, *line.split()], text=True)


def run(table: str, sql: str, options: str = "") -> None:
    Path(f"{table}.sql").write_text(f"{sql}\n")
    rebundle(f"run {table}.sql --into {table} --id {table} {options}")


@contextlib.contextmanager
def cluster(workers: int) -> Iterator[None]:
    options = f"--dir cluster --workers {workers} --slots 2 --retention 36500d".split()
    up = subprocess.Popen([binary, "up", *options])
    try:
        while subprocess.run([binary, "runs"], capture_output=True, check=False).returncode:
            time.sleep(0.5)
        yield
    finally:
        for process in [psutil.Process(up.pid), *psutil.Process(up.pid).children(recursive=True)]:
            process.kill()
        up.wait()


for bundle in range(3):
    first = bundle * 1000
    Path(f"files/{bundle}").mkdir(parents=True)
    rows = {"block_number": [first] * 3, "i": [0, 1, 2], "v": [18] * 3, "wei": [10**18 + 1] * 3}
    pq.write_table(pa.table(rows), f"files/{bundle}/{first}_to_{first + 999}.parquet")
Path("labels.csv").write_text("v,label\n18,stablecoin\n18,bridged\n2,other\n")
Path("project").mkdir()
for name, sql in {
    "ranked": f"{RANKS} logs",
    "as_bigint": "select block_number, cast(n as bigint) as n from ranked",
    "from_zero": "select block_number, n - 1 as n, array[n * 1.5] as shares from ranked",
}.items():
    Path(f"project/{name}.sql").write_text(f"-- rebundle: --dialect trino\n{sql}\n")

with cluster(workers=1):
    for source in ["logs", "pruned", "late"]:
        rebundle(f"import {source} files/0")
    for source in ["logs", "pruned"]:
        rebundle(f"import {source} files/1 --append")
    rebundle("import labels labels.csv --lookup")
    exact = "uint256_to_text(to_uint256(coalesce(wei, 0.0)))"
    run("amounts", f"select block_number, {exact} as x from logs")
    joined = "from logs join labels using (v)"
    run("first_label", f"select distinct on (block_number) block_number, label as x {joined}")
    run("labelled", f"select block_number, label as x {joined}")
    run("padded", "select block_number, lpad(cast(v as text), 64, '0') as x from logs")
    run("copied", "select * from padded")
    rebundle("apply project")
    run("frozen", f"{RANKS} pruned", "--dialect trino")
    rebundle("declare pruned --keep-from 1000")
    run("unfinished", f"{RANKS} late", "--dialect trino")
    rebundle("import late files/1 --append")
with cluster(workers=0):
    rebundle("refresh unfinished --id daily --detach")
    while "daily-" not in rebundle("runs --json"):
        time.sleep(0.5)

with tarfile.open(archive, "w:gz") as tar:
    for path in ["cluster/up.json", "cluster/store", "files/2", "project"]:
        tar.add(path)
